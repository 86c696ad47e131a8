//! Translates transactions to etcd's messages, under one key prefix.

use anyhow::{Context, Result};
use kvfence_core::membership::store::{Condition, Entry, Selector, Transaction, TransactionResult, Write};

use super::wire::{
    Compare, CompareOperand, KeyRange, PutRequest, RequestOp, TARGET_CREATE_REVISION, TARGET_VALUE,
    TxnRequest, TxnResponse,
};

/// A key that no transaction puts.
const UNUSED_KEY: &str = "unused";

/// The keys that start with `prefix`, which is not empty.
#[derive(Clone, Debug)]
pub struct KeySpace {
    pub prefix: String,
}

impl KeySpace {
    /// Escapes `cluster_name`, so that no cluster's prefix contains another's.
    pub fn for_cluster(root: &str, cluster_name: &str) -> Self {
        let escaped_name = cluster_name.replace('%', "%25").replace('/', "%2F");
        Self { prefix: format!("{}/{escaped_name}/", root.trim_end_matches('/')) }
    }

    pub fn encode_transaction(&self, transaction: &Transaction) -> TxnRequest {
        let reads = transaction.reads.iter().map(|selector| RequestOp {
            request_range: Some(self.encode_selector(selector)),
            ..RequestOp::default()
        });
        // A transaction without a write bypasses Raft, and several etcd releases then return stale data
        // after a pause. Deleting an absent key goes through Raft and changes nothing.
        let placeholder =
            transaction.writes.is_empty().then(|| Write::Delete(Selector::Key(UNUSED_KEY.into())));
        let writes = transaction.writes.iter().chain(&placeholder).map(|write| self.encode_write(write));
        TxnRequest {
            compare: transaction
                .conditions
                .iter()
                .map(|condition| self.encode_condition(condition))
                .collect(),
            success: writes.chain(reads.clone()).collect(),
            failure: reads.collect(),
        }
    }

    pub fn decode_result(&self, response: TxnResponse) -> Result<TransactionResult> {
        let ranges = response.responses.into_iter().filter_map(|operation| operation.response_range);
        let entries = ranges.flat_map(|range| range.kvs).map(|pair| {
            let key = pair
                .key
                .strip_prefix(self.prefix.as_bytes())
                .context("etcd returned a key outside the prefix")?;
            Ok(Entry {
                key: String::from_utf8_lossy(key).into_owned(),
                value: pair.value,
                create_revision: pair.create_revision.try_into()?,
                modify_revision: pair.mod_revision.try_into()?,
                put_count: pair.version.try_into()?,
            })
        });
        Ok(TransactionResult {
            succeeded: response.succeeded,
            revision: response.header.context("etcd's response has no header")?.revision.try_into()?,
            entries: entries.collect::<Result<_>>()?,
        })
    }

    pub fn encode_selector(&self, selector: &Selector) -> KeyRange {
        match selector {
            Selector::Key(key) => KeyRange { key: self.encode_key(key), ..KeyRange::default() },
            Selector::Prefix(prefix) => {
                let key = self.encode_key(prefix);
                let mut range_end = key.clone();
                // UTF-8 has no byte 0xff, so the increment does not overflow.
                *range_end.last_mut().expect("the prefix is not empty") += 1;
                KeyRange { key, range_end, ..KeyRange::default() }
            }
            Selector::Range(start, end) => KeyRange {
                key: self.encode_key(start),
                range_end: self.encode_key(end),
                ..KeyRange::default()
            },
            Selector::ModifiedAfter(prefix, revision) => KeyRange {
                min_mod_revision: i64::try_from(*revision).unwrap_or(i64::MAX).saturating_add(1),
                ..self.encode_selector(&Selector::Prefix(prefix.clone()))
            },
        }
    }

    fn encode_condition(&self, condition: &Condition) -> Compare {
        let (target, operand) = match &condition.expected {
            Some(value) => (TARGET_VALUE, CompareOperand::Value(value.clone())),
            None => (TARGET_CREATE_REVISION, CompareOperand::CreateRevision(0)),
        };
        Compare { target, key: self.encode_key(&condition.key), operand: Some(operand) }
    }

    fn encode_write(&self, write: &Write) -> RequestOp {
        let mut operation = RequestOp::default();
        match write {
            Write::Put(key, value) => {
                operation.request_put = Some(PutRequest { key: self.encode_key(key), value: value.clone() });
            }
            Write::Delete(selector) => operation.request_delete_range = Some(self.encode_selector(selector)),
        }
        operation
    }

    fn encode_key(&self, key: &str) -> Vec<u8> {
        [self.prefix.as_bytes(), key.as_bytes()].concat()
    }
}
