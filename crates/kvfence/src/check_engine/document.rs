//! Prompts that no engine has seen, and whose answers depend on a chosen part of the prefix.

use rand::Rng;
use rand::seq::IndexedRandom;

const COLORS: [&str; 8] = ["red", "green", "blue", "yellow", "black", "white", "orange", "purple"];
const ANIMALS: [&str; 12] =
    ["fox", "owl", "bear", "wolf", "horse", "tiger", "whale", "mouse", "eagle", "snake", "goat", "frog"];
const CITIES: [&str; 12] = [
    "Paris", "Tokyo", "London", "Berlin", "Rome", "Madrid", "Boston", "Sydney", "Moscow", "Dublin", "Cairo",
    "Delhi",
];

/// One line of a document.
#[derive(Clone)]
struct Record {
    subject: String,
    value: String,
}

impl Record {
    fn generate() -> Self {
        let mut generator = rand::rng();
        let [color, animal, city] =
            [&COLORS[..], &ANIMALS, &CITIES].map(|words| words.choose(&mut generator).unwrap());
        let (number, code) = (generator.random_range(100..1000), generator.random_range(1000..10_000));
        Self {
            subject: format!("The {color} {animal} {number} lives in"),
            value: format!("{city} at {code}"),
        }
    }
}

/// A list of random records. A query repeats the start of one, and a language model copies the rest.
#[derive(Clone)]
pub struct Document(Vec<Record>);

impl Document {
    pub fn generate(record_count: usize) -> Self {
        Self(std::iter::repeat_with(Record::generate).take(record_count).collect())
    }

    pub fn count_records(&self) -> usize {
        self.0.len()
    }

    pub fn take_prefix(&self, record_count: usize) -> Self {
        Self(self.0[..record_count].to_vec())
    }

    /// Returns a copy in which only the value of record `index` differs.
    pub fn replace_value(&self, index: usize) -> Self {
        let mut records = self.0.clone();
        while records[index].value == self.0[index].value {
            records[index].value = Record::generate().value;
        }
        Self(records)
    }

    pub fn format_records(&self) -> String {
        self.0.iter().map(|Record { subject, value }| format!("{subject} {value}.\n")).collect()
    }

    /// Returns the text that asks for the value of record `index`. A small model copies reliably only if the
    /// text includes the previous record.
    pub fn format_query(&self, index: usize) -> String {
        let previous_record = Self(self.0[index.saturating_sub(1)..index].to_vec()).format_records();
        format!("\nTo repeat:\n{previous_record}{}", self.0[index].subject)
    }

    pub fn format_prompt(&self, index: usize) -> String {
        self.format_records() + &self.format_query(index)
    }
}
