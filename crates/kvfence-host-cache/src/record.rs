//! The record that describes a slot's content, and its encoding.
//!
//! A claim writes the whole record, with a new claim id. Every other change writes only the part from
//! [`STATE_OFFSET`] on, whose checksum also covers the part before it. A change that arrives after another claim
//! therefore gives a damaged record, whose slot is erased, and never a record that describes other bytes.

use std::cell::RefCell;

use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Commit, CommitId};
use kvfence_core::ring::{Epoch, Generation};
use kvfence_core::time::Timestamp;

use crate::clock::convert_to_ms;

const LABEL_WORDS: usize = 9;
const RECORD_WORDS: usize = LABEL_WORDS + 8;
pub(crate) const RECORD_BYTES: usize = RECORD_WORDS * 8;
/// The start of the fields that change within one claim.
pub(crate) const STATE_OFFSET: usize = (LABEL_WORDS + 2) * 8;

/// Each step is a bijection, so a change of one word changes the result. Zeros give 0.
fn hash_words(words: &[u64]) -> u64 {
    words.iter().fold(0, |hash, word| (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29))
}

/// A tenant chooses its model version, so this hash must be cryptographic.
fn compute_namespace_hash(namespace: &Namespace) -> u64 {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&namespace.tenant.len().to_le_bytes());
    hasher.update(namespace.tenant.as_bytes()).update(namespace.model_version.as_bytes());
    u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
}

/// Remembers the thread's last result, because all blocks of a call have one namespace.
pub(crate) fn hash_namespace(namespace: &Namespace) -> u64 {
    thread_local! {
        static LAST_HASH: RefCell<Option<(Namespace, u64)>> = const { RefCell::new(None) };
    }
    let hash = LAST_HASH.try_with(|last| {
        let mut last = last.borrow_mut();
        last.take_if(|(last_namespace, _)| last_namespace != namespace);
        last.get_or_insert_with(|| (namespace.clone(), compute_namespace_hash(namespace))).1
    });
    // An exit handler runs after the destructors of its thread's storage.
    hash.unwrap_or_else(|_| compute_namespace_hash(namespace))
}

/// The key, the epoch and the namespace of a copy.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Label([u64; LABEL_WORDS]);

impl Label {
    pub(crate) fn new(namespace: &Namespace, key: &BlockKey, epoch: &Epoch) -> Self {
        Self::create_without_epoch(namespace, key).replace_epoch(epoch)
    }

    pub(crate) fn create_without_epoch(namespace: &Namespace, key: &BlockKey) -> Self {
        let mut words = [0, 0, 0, 0, 0, 0, 0, 0, hash_namespace(namespace)];
        words
            .iter_mut()
            .zip(key.0.as_chunks().0)
            .for_each(|(word, bytes)| *word = u64::from_le_bytes(*bytes));
        Self(words)
    }

    pub(crate) fn replace_epoch(mut self, epoch: &Epoch) -> Self {
        let get_word = |index: usize| u64::from_le_bytes(epoch.generation.0.as_chunks().0[index]);
        self.0[4..8].copy_from_slice(&[get_word(0), get_word(1), epoch.revision, epoch.incarnation]);
        self
    }

    /// Returns a hash of the key alone, which a store knows before its node has answered.
    pub(crate) fn compute_key_hash(&self) -> u64 {
        hash_words(&self.0[..4])
    }

    pub(crate) fn decode(&self) -> (Epoch, BlockKey) {
        let get_byte = |index: usize| self.0[index / 8].to_le_bytes()[index % 8];
        let generation = Generation(std::array::from_fn(|index| get_byte(32 + index)));
        (
            Epoch { generation, revision: self.0[6], incarnation: self.0[7] },
            BlockKey(std::array::from_fn(get_byte)),
        )
    }

    pub(crate) fn get_namespace_hash(&self) -> u64 {
        self.0[8]
    }

    pub(crate) fn compute_hash(&self) -> u64 {
        hash_words(&self.0)
    }
}

/// What a slot holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    /// No memory.
    #[default]
    Unallocated,
    /// Zeros.
    Free,
    /// Claimed by a writer.
    Writing,
    /// A complete copy.
    Valid,
    /// Claimed for allocation or erasure.
    Changing,
    /// Bytes that must be erased or overwritten. A damaged record has this phase too.
    Stale,
}

/// The default is encoded as zeros.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Record {
    pub(crate) label: Label,
    pub(crate) commit_id: u64,
    /// Random for each claim.
    pub(crate) claim_id: u64,
    pub(crate) phase: Phase,
    /// For a free slot, the popularity that a block needs to be admitted.
    pub(crate) popularity: u32,
    /// When the request was sent whose answer last confirmed the copy. For a slot without a copy, its claim's time.
    pub(crate) time_ms: u64,
    /// When the sweep must erase the slot, unless it is free or unallocated.
    pub(crate) deadline_ms: u64,
    /// Until when the copy outranks the unprotected ones, whatever their popularity.
    pub(crate) protected_until_ms: u64,
    /// The digest of the first piece of a complete copy, or 0 if it has no digests.
    pub(crate) first_digest: u64,
}

impl Record {
    /// Returns the record of a new claim.
    pub(crate) fn new(phase: Phase, label: Label, commit_id: CommitId) -> Self {
        Self { label, commit_id: commit_id.0, claim_id: rand::random(), phase, ..Self::default() }
    }

    /// Takes what the owner said, unless the record has the answer to a later request. The age counts from the request,
    /// however late the answer was read.
    pub(crate) fn apply_answer(self, commit: &Commit, sent_at: Timestamp) -> Self {
        let time_ms = convert_to_ms(sent_at);
        let deadline_ms = commit.remaining_age.map_or(u64::MAX, |age| convert_to_ms(sent_at + age));
        if time_ms < self.time_ms {
            self
        } else {
            Self { popularity: commit.popularity, time_ms, deadline_ms, ..self }
        }
    }

    pub(crate) fn encode(&self) -> [u8; RECORD_BYTES] {
        let mut words = [0; RECORD_WORDS];
        let state = u64::from(self.popularity) << 32 | self.phase as u64;
        let fields = [
            self.commit_id,
            self.claim_id,
            state,
            self.time_ms,
            self.deadline_ms,
            self.protected_until_ms,
            self.first_digest,
        ];
        words.iter_mut().zip(self.label.0.iter().chain(&fields)).for_each(|(word, field)| *word = *field);
        words[RECORD_WORDS - 1] = hash_words(&words[..RECORD_WORDS - 1]);
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("a record has whole words")
    }

    /// A record with a wrong checksum, which a concurrent write can also cause, is stale and past its deadline.
    pub(crate) fn decode(bytes: &[u8; RECORD_BYTES]) -> Self {
        let ([fields @ .., checksum], record) = (split_words(bytes), Self::decode_unverified(bytes));
        if checksum == hash_words(&fields) { record } else { record.mark_damaged() }
    }

    /// Like [`Self::decode`] without the checksum, which takes most of its time. The result can only rank slots.
    #[inline]
    pub(crate) fn decode_unverified(bytes: &[u8; RECORD_BYTES]) -> Self {
        let [
            label @ ..,
            commit_id,
            claim_id,
            state,
            time_ms,
            deadline_ms,
            protected_until_ms,
            first_digest,
            _,
        ] = split_words(bytes);
        let phases =
            [Phase::Unallocated, Phase::Free, Phase::Writing, Phase::Valid, Phase::Changing, Phase::Stale];
        let (label, popularity, phase) =
            (Label(label), (state >> 32) as u32, phases.get(state as u32 as usize));
        let record = Self {
            label,
            commit_id,
            claim_id,
            phase: phase.copied().unwrap_or_default(),
            popularity,
            time_ms,
            deadline_ms,
            protected_until_ms,
            first_digest,
        };
        if phase.is_some() { record } else { record.mark_damaged() }
    }

    fn mark_damaged(self) -> Self {
        let Self { label, commit_id, claim_id, .. } = self;
        Self { label, commit_id, claim_id, phase: Phase::Stale, ..Self::default() }
    }
}

fn split_words(bytes: &[u8; RECORD_BYTES]) -> [u64; RECORD_WORDS] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_of_an_earlier_claim_of_the_same_block_makes_a_record_stale() {
        let create_record =
            || Record { deadline_ms: 5, ..Record::new(Phase::Valid, Label([3; LABEL_WORDS]), CommitId(1)) };
        let (earlier, later) = (create_record(), create_record());
        let mut bytes = later.encode();
        assert!(Record::decode(&bytes) == later);
        bytes[STATE_OFFSET..].copy_from_slice(&earlier.encode()[STATE_OFFSET..]);
        let record = Record::decode(&bytes);
        assert_eq!((record.phase, record.deadline_ms), (Phase::Stale, 0));
    }
}
