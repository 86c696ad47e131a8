//! Measures the engines' noise, and then compares their answers after hits with the reference's.

use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};

use super::api::{Answer, Engine};
use super::distance::compute_distance;
use super::document::Document;
use super::metrics::CacheMetrics;
use crate::output::print_line;

const ANSWER_TOKENS: usize = 8;
/// Above the default block, so that the next turn loads state of generated tokens.
const CONVERSATION_ANSWER_TOKENS: usize = 288;
/// The checks compare more answers than the noise measurement, so their largest distance can be larger.
const NOISE_FACTOR: f64 = 3.0;
/// One rounding step of a bfloat16 logit between 16 and 32.
const MIN_TOLERANCE: f64 = 0.125;
const SAMPLE_RECORD_COUNT: usize = 8;
const METRICS_INTERVAL: Duration = Duration::from_millis(300);
/// The longest wait for background stores, in reads of the metrics.
const MAX_METRICS_READ_COUNT: usize = 30;

type Scenario<'a> = fn(&mut Checker<'a>) -> Result<()>;

/// The results of the running scenario.
#[derive(Default)]
struct ScenarioResult {
    answer_count: usize,
    hit_count: u64,
    max_distance: f64,
    /// The description of the answer with `max_distance`.
    worst_answer: String,
    problems: Vec<String>,
}

struct Checker<'a> {
    engines: &'a [Engine; 2],
    reference: &'a Engine,
    record_count: usize,
    /// The time that an engine needs for a new document.
    cold_latency: Duration,
    result: ScenarioResult,
}

/// Prints one line for each scenario, and fails if any scenario did.
pub fn run_scenarios<'a>(
    engines: &'a [Engine; 2],
    reference: &'a Engine,
    prompt_tokens: usize,
) -> Result<()> {
    for engine in engines {
        read_stable_metrics(engine)?;
    }
    let sample = reference.complete_prompt(&Document::generate(SAMPLE_RECORD_COUNT).format_records(), 1)?;
    let record_count =
        (prompt_tokens * SAMPLE_RECORD_COUNT).div_ceil(sample.prompt_token_count.max(1)).max(8);
    let mut checker = Checker {
        engines,
        reference,
        record_count,
        cold_latency: Duration::ZERO,
        result: ScenarioResult::default(),
    };
    let tolerance = checker.measure_tolerance()?;
    let scenarios: [(&str, Scenario<'a>); 5] = [
        ("shared prefixes", Checker::check_shared_prefixes),
        ("near misses", Checker::check_near_misses),
        ("conversations", Checker::check_conversation),
        ("concurrent requests", Checker::check_concurrent_requests),
        ("aborted requests", Checker::check_aborted_requests),
    ];
    let mut failed_names = Vec::new();
    for (name, scenario) in scenarios {
        checker.result = ScenarioResult::default();
        scenario(&mut checker)?;
        let ScenarioResult { answer_count, hit_count, max_distance, worst_answer, problems } =
            &mut checker.result;
        if *max_distance > tolerance {
            problems.push(format!("wrong answer: {worst_answer}"));
        }
        let status = if problems.is_empty() { "ok" } else { "FAILED" };
        print_line(format_args!(
            "{status:6} {name}: {answer_count} answers, {hit_count} blocks from kvfence, largest distance {max_distance:.3}"
        ))?;
        problems.iter().try_for_each(|problem| print_line(format_args!("         {problem}")))?;
        failed_names.extend((!problems.is_empty()).then_some(name));
    }
    // A reference that only loads has no count until it gets a prompt that an engine has stored.
    check_reference(reference)?;
    ensure!(failed_names.is_empty(), "these checks failed: {}", failed_names.join(", "));
    Ok(())
}

fn check_reference(reference: &Engine) -> Result<()> {
    ensure!(
        reference.fetch_metrics()?.total_count == 0,
        "the reference uses kvfence; start it without --kv-transfer-config or --hicache-storage-backend"
    );
    Ok(())
}

/// Returns the metrics once two consecutive reads agree and satisfy `is_complete`, or the last stable ones.
fn wait_for_metrics(engine: &Engine, is_complete: impl Fn(&CacheMetrics) -> bool) -> Result<CacheMetrics> {
    let mut previous = engine.fetch_metrics()?;
    for read_count in 2..=MAX_METRICS_READ_COUNT {
        sleep(METRICS_INTERVAL);
        let metrics = engine.fetch_metrics()?;
        if let Some(series) = metrics.disabled_series.first() {
            bail!("the adapter of {} has turned itself off, and its log says why: {series}", engine.name);
        }
        if metrics == previous && (is_complete(&metrics) || read_count == MAX_METRICS_READ_COUNT) {
            return Ok(metrics);
        }
        previous = metrics;
    }
    bail!(
        "{} keeps using the cache; its hits can be attributed only while it serves no other requests",
        engine.name
    )
}

fn read_stable_metrics(engine: &Engine) -> Result<CacheMetrics> {
    wait_for_metrics(engine, |_| true)
}

/// Runs `action`, and waits for the stores that it causes on `writer`.
fn store_blocks<T>(writer: &Engine, action: impl FnOnce() -> Result<T>) -> Result<T> {
    let initial_count = read_stable_metrics(writer)?.stored_count;
    let result = action()?;
    ensure!(
        wait_for_metrics(writer, |metrics| metrics.stored_count > initial_count)?.stored_count
            > initial_count,
        "{} stored no block of a new prompt, according to {} on its /metrics. Check that it has {}, that it \
         reaches the cluster, and that --prompt-tokens covers three blocks",
        writer.name,
        writer.kind.get_blocks_metric(),
        writer.kind.describe_setup()
    );
    Ok(result)
}

/// Runs `action`, and returns the number of blocks that `reader` loaded from kvfence meanwhile.
fn count_hits<T>(reader: &Engine, action: impl FnOnce() -> Result<T>) -> Result<(T, u64)> {
    let initial_count = reader.fetch_metrics()?.hit_count;
    let result = action()?;
    Ok((result, read_stable_metrics(reader)?.hit_count.saturating_sub(initial_count)))
}

fn complete_sequentially(engine: &Engine, prompts: &[String]) -> Result<Vec<Answer>> {
    prompts.iter().map(|prompt| engine.complete_prompt(prompt, ANSWER_TOKENS)).collect()
}

fn complete_concurrently(engine: &Engine, prompts: &[String]) -> Result<Vec<Answer>> {
    thread::scope(|scope| {
        let spawn_request = |prompt| scope.spawn(move || engine.complete_prompt(prompt, ANSWER_TOKENS));
        let requests: Vec<_> = prompts.iter().map(String::as_str).map(spawn_request).collect();
        requests.into_iter().map(|request| request.join().expect("a request does not panic")).collect()
    })
}

/// Returns prompts that ask for `count` records from all parts of `document`.
fn list_prompts(document: &Document, count: usize) -> Vec<String> {
    let compute_index = |part| (2 * part + 1) * document.count_records() / (2 * count);
    (0..count).map(|part| document.format_prompt(compute_index(part))).collect()
}

impl<'a> Checker<'a> {
    /// Returns the writer and the reader. They alternate with `round`.
    fn select_engines(&self, round: usize) -> (&'a Engine, &'a Engine) {
        (&self.engines[round % 2], &self.engines[(round + 1) % 2])
    }

    fn generate_document(&self) -> Document {
        Document::generate(self.record_count)
    }

    /// Compares `answers` of `engine` with the reference's answers to `prompts`.
    fn compare_answers(&mut self, engine: &Engine, prompts: &[String], answers: &[Answer]) -> Result<()> {
        for (expected, answer) in complete_sequentially(self.reference, prompts)?.iter().zip(answers) {
            self.record_distance(engine, expected, answer);
        }
        Ok(())
    }

    fn record_distance(&mut self, engine: &Engine, expected: &Answer, answer: &Answer) {
        let (result, distance) = (&mut self.result, compute_distance(expected, answer));
        result.answer_count += 1;
        if distance > result.max_distance {
            result.max_distance = distance;
            result.worst_answer = format!(
                "after {} prompt tokens, {} answered {:?} and the reference {:?}; their log probabilities differ by {distance:.3}",
                answer.prompt_token_count,
                engine.name,
                answer.tokens[..answer.tokens.len().min(ANSWER_TOKENS)].concat(),
                expected.tokens.concat(),
            );
        }
    }

    /// Runs `action`, in which `reader` sees a prefix for the first time that the other engine has stored.
    fn expect_hits<T>(&mut self, reader: &Engine, action: impl FnOnce() -> Result<T>) -> Result<T> {
        let (result, hit_count) = count_hits(reader, action)?;
        self.result.hit_count += hit_count;
        if hit_count == 0 {
            self.result.problems.push(format!(
                "no hit: {} loaded none of the other engine's blocks; compare their seeds, and the identities in their logs",
                reader.name
            ));
        }
        Ok(result)
    }

    /// Returns the largest distance that counts as noise. No answer that it measures uses state from kvfence,
    /// so a faulty adapter cannot raise it.
    fn measure_tolerance(&mut self) -> Result<f64> {
        let (reference, mut changed_distances) = (self.reference, Vec::new());
        for engine in self.engines {
            let document = self.generate_document();
            let (prompts, start_time) = (list_prompts(&document, 6), Instant::now());
            let expected = reference.complete_prompt(&prompts[0], ANSWER_TOKENS)?;
            self.cold_latency = start_time.elapsed();
            let answer = store_blocks(engine, || engine.complete_prompt(&prompts[0], ANSWER_TOKENS))?;
            self.record_distance(engine, &expected, &answer);
            // The local prefix cache and the batch change how the reference splits its computation.
            let answers = complete_concurrently(reference, &prompts)?;
            self.record_distance(reference, &expected, &answers[0]);
            self.compare_answers(reference, &prompts, &answers)?;

            let documents = [2, 3, 4, 6, 8, 12].map(Document::generate);
            let prompts = documents.each_ref().map(|document| document.format_prompt(1));
            let expected_answers = complete_sequentially(reference, &prompts)?;
            for (expected, answer) in expected_answers.iter().zip(complete_concurrently(engine, &prompts)?) {
                self.record_distance(engine, expected, &answer);
            }
            let prompts = documents.map(|document| document.replace_value(1).format_prompt(1));
            let pairs = expected_answers.iter().zip(complete_sequentially(reference, &prompts)?);
            changed_distances.extend(pairs.map(|(expected, answer)| compute_distance(expected, &answer)));
        }
        check_reference(reference)?;
        changed_distances.sort_by(f64::total_cmp);
        let changed_distance = changed_distances[changed_distances.len() / 2];
        let ScenarioResult { answer_count, max_distance: noise, worst_answer, .. } = &self.result;
        let tolerance = (NOISE_FACTOR * noise).max(MIN_TOLERANCE);
        print_line(format_args!(
            "Distances of log probabilities: noise {noise:.3} in {answer_count} answers without a hit, tolerance \
             {tolerance:.3}, one changed record {changed_distance:.3}"
        ))?;
        ensure!(
            tolerance < changed_distance,
            "wrong state could pass as noise, because a changed record moves the answer by less than the tolerance. \
             Check that all three servers have the same language model and settings. Without a hit, {worst_answer}"
        );
        Ok(tolerance)
    }

    fn check_shared_prefixes(&mut self) -> Result<()> {
        for round in 0..2 {
            let ((writer, reader), document) = (self.select_engines(round), self.generate_document());
            store_blocks(writer, || complete_sequentially(writer, &list_prompts(&document, 1)))?;
            let mut prompts = list_prompts(&document, 8);
            let mut answers = self.expect_hits(reader, || complete_sequentially(reader, &prompts[..1]))?;
            // Attention does not depend on the order of its pages, so pages in each other's positions show only
            // when a shorter prefix uses some of them. The lengths grow slowly enough for any page size.
            let lengths = std::iter::successors(Some(1_usize), |length| Some((length * 4).div_ceil(3)));
            let lengths = lengths.take_while(|&length| length < self.record_count);
            prompts.extend(
                lengths.flat_map(|length| list_prompts(&document.take_prefix(length), length.min(3))),
            );
            answers.extend(complete_sequentially(reader, &prompts[1..])?);
            self.compare_answers(reader, &prompts, &answers)?;
        }
        Ok(())
    }

    fn check_near_misses(&mut self) -> Result<()> {
        let ((writer, reader), document) = (self.select_engines(0), self.generate_document());
        store_blocks(writer, || complete_sequentially(writer, &list_prompts(&document, 1)))?;
        let indices = [0, self.record_count / 2, self.record_count - 2];
        let prompts = indices.map(|index| document.replace_value(index).format_prompt(index));
        let (mut answers, hit_count) = count_hits(reader, || complete_sequentially(reader, &prompts[..1]))?;
        if hit_count > 0 {
            let problem = format!(
                "wrong hit: {} loaded {hit_count} blocks for a prompt with another first line",
                reader.name
            );
            self.result.problems.push(problem);
        }
        answers.extend(self.expect_hits(reader, || complete_sequentially(reader, &prompts[1..]))?);
        self.compare_answers(reader, &prompts, &answers)
    }

    /// Each turn goes to the engine that has not seen the previous one.
    fn check_conversation(&mut self) -> Result<()> {
        let mut transcript = String::new();
        for turn in 0..2 {
            let (writer, reader) = self.select_engines(turn);
            let document = Document::generate(self.record_count / 2);
            transcript += &document.format_prompt(0);
            let answer =
                store_blocks(writer, || writer.complete_prompt(&transcript, CONVERSATION_ANSWER_TOKENS))?;
            transcript += &(answer.text + "\n" + &document.format_query(document.count_records() / 2));
            let prompts = [transcript.clone()];
            let answers = self.expect_hits(reader, || complete_sequentially(reader, &prompts))?;
            self.compare_answers(reader, &prompts, &answers)?;
        }
        Ok(())
    }

    /// One batch mixes loads of different prefixes, loads of the same prefix, and a prompt that misses.
    fn check_concurrent_requests(&mut self) -> Result<()> {
        let (writer, reader) = self.select_engines(1);
        let documents = [(); 4].map(|()| self.generate_document());
        let stored_prompts: Vec<_> =
            documents[1..].iter().flat_map(|document| list_prompts(document, 1)).collect();
        let answers = store_blocks(writer, || complete_concurrently(writer, &stored_prompts))?;
        self.compare_answers(writer, &stored_prompts, &answers)?;
        let prompts: Vec<_> = documents.iter().flat_map(|document| list_prompts(document, 3)).collect();
        let answers = self.expect_hits(reader, || complete_concurrently(reader, &prompts))?;
        self.compare_answers(reader, &prompts, &answers)
    }

    /// Aborts the writer during and after its prefill, and the reader around its load.
    fn check_aborted_requests(&mut self) -> Result<()> {
        for (round, (write_fraction, read_milliseconds)) in
            [(0.2, 10), (0.6, 30), (1.5, 100)].into_iter().enumerate()
        {
            let (writer, reader) = self.select_engines(round);
            let prompts = list_prompts(&self.generate_document(), 4);
            let written_answers = store_blocks(writer, || {
                writer.abort_completion(&prompts[0], self.cold_latency.mul_f64(write_fraction))?;
                complete_sequentially(writer, &prompts[..1])
            })?;
            self.compare_answers(writer, &prompts[..1], &written_answers)?;
            let answers = self.expect_hits(reader, || {
                reader.abort_completion(&prompts[0], Duration::from_millis(read_milliseconds))?;
                complete_sequentially(reader, &prompts)
            })?;
            self.compare_answers(reader, &prompts, &answers)?;
        }
        Ok(())
    }
}
