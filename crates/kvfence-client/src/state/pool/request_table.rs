//! The unanswered requests and the uploads of one connection.

use std::collections::BTreeMap;
use std::time::Duration;

use kvfence_core::message::ReservationId;
use kvfence_core::time::Timestamp;

use super::request::{AwaitedBlocks, Pending, RequestKind, SentRequest, Upload};
use crate::state::action::CallId;

/// Keeps the byte counts equal to the sums over its requests and uploads.
#[derive(Default)]
pub(in crate::state) struct RequestTable {
    last_request_id: u64,
    /// The highest id that a reply had.
    last_answered_id: u64,
    requests: BTreeMap<u64, SentRequest>,
    /// By reservation id.
    uploads: BTreeMap<u64, Upload>,
    /// The payload that gets still expect, and the part of the reservation limit that is in use.
    download_bytes: usize,
    upload_bytes: usize,
}

impl RequestTable {
    pub(in crate::state) fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.uploads.is_empty()
    }

    /// Whether a frame is due. A node also answers a request that was cancelled.
    pub(in crate::state) fn awaits_reply(&self) -> bool {
        !self.is_idle() || self.last_answered_id < self.last_request_id
    }

    pub(in crate::state) fn record_reply(&mut self, request_id: u64) {
        self.last_answered_id = self.last_answered_id.max(request_id);
    }

    pub(in crate::state) fn count_requests(&self) -> usize {
        self.requests.len()
    }

    pub(in crate::state) fn download_bytes(&self) -> usize {
        self.download_bytes
    }

    pub(in crate::state) fn upload_bytes(&self) -> usize {
        self.upload_bytes
    }

    /// Whether a store's payload is being sent, or may not have reached the node's process.
    pub(in crate::state) fn has_payload(&self) -> bool {
        !self.uploads.is_empty() || self.has_request(|pending| matches!(pending, Pending::Commit { .. }))
    }

    pub(in crate::state) fn count_load_bytes(&self) -> usize {
        self.download_bytes + self.upload_bytes
    }

    pub(in crate::state) fn has_issued(&self, request_id: u64) -> bool {
        request_id <= self.last_request_id
    }

    pub(in crate::state) fn find_request(&self, request_id: u64) -> Option<&SentRequest> {
        self.requests.get(&request_id)
    }

    /// Returns the requests with their ids, oldest first.
    pub(in crate::state) fn iter_requests(&self) -> impl Iterator<Item = (u64, &SentRequest)> {
        self.requests.iter().map(|(&request_id, request)| (request_id, request))
    }

    pub(in crate::state) fn has_request(&self, is_match: impl Fn(&Pending) -> bool) -> bool {
        self.requests.values().any(|request| is_match(&request.pending))
    }

    /// Returns the id of the new request.
    pub(in crate::state) fn insert_request(&mut self, pending: Pending, sent_at: Timestamp) -> u64 {
        let (download_bytes, upload_bytes) = pending.count_load_bytes();
        self.download_bytes += download_bytes;
        self.upload_bytes += upload_bytes;
        self.last_request_id += 1;
        self.requests.insert(self.last_request_id, SentRequest { sent_at, pending });
        self.last_request_id
    }

    pub(in crate::state) fn take_request(&mut self, request_id: u64) -> Option<Pending> {
        let pending = self.requests.remove(&request_id)?.pending;
        let (download_bytes, upload_bytes) = pending.count_load_bytes();
        self.download_bytes -= download_bytes;
        self.upload_bytes -= upload_bytes;
        Some(pending)
    }

    /// Removes the breaker's ping, and returns whether there was one.
    pub(in crate::state) fn remove_ping(&mut self) -> bool {
        self.requests.extract_if(.., |_, request| matches!(request.pending, Pending::Ping)).count() > 0
    }

    /// Records that the node queued `block_count` blocks of a get. Returns its call and the block of each key.
    pub(in crate::state) fn admit_get(
        &mut self,
        request_id: u64,
        wait: Duration,
        block_count: usize,
    ) -> Option<(CallId, Vec<Option<usize>>)> {
        let Pending::Get(get) = &mut self.requests.get_mut(&request_id)?.pending else { return None };
        get.admission = Some((wait, block_count * get.block_bytes));
        Some((get.call, get.indexes.clone()))
    }

    /// Marks block `position` of a get as answered, and returns its call and its index there.
    pub(in crate::state) fn take_block(
        &mut self,
        request_id: u64,
        position: usize,
    ) -> Option<(CallId, usize)> {
        let Pending::Get(get) = &mut self.requests.get_mut(&request_id)?.pending else { return None };
        let block = (get.call, get.indexes.get_mut(position)?.take()?);
        get.unanswered_count -= 1;
        self.download_bytes -= get.block_bytes;
        if get.unanswered_count == 0 {
            self.requests.remove(&request_id);
        }
        Some(block)
    }

    /// Returns whether the reservation id is new.
    pub(in crate::state) fn insert_upload(&mut self, reservation: ReservationId, upload: Upload) -> bool {
        self.upload_bytes += upload.charge;
        self.uploads.insert(reservation.0, upload).is_none()
    }

    pub(in crate::state) fn find_upload(&self, reservation: ReservationId) -> Option<&Upload> {
        self.uploads.get(&reservation.0)
    }

    pub(in crate::state) fn take_upload(&mut self, reservation: ReservationId) -> Option<Upload> {
        self.uploads.remove(&reservation.0).inspect(|upload| self.upload_bytes -= upload.charge)
    }

    /// Returns the blocks that wait for this connection, by call.
    pub(in crate::state) fn list_blocks(&self) -> Vec<AwaitedBlocks> {
        let uploads = self.iter_upload_blocks();
        self.requests.values().filter_map(|request| request.pending.list_blocks()).chain(uploads).collect()
    }

    /// Removes the requests of calls other than gets. Returns the blocks that were waiting for them or for an upload,
    /// and the ids of the gets. Uploads stay until they end.
    pub(in crate::state) fn abandon_calls(&mut self) -> (Vec<AwaitedBlocks>, Vec<u64>) {
        let (mut blocks, mut get_ids) = (Vec::new(), Vec::new());
        for request_id in Vec::from_iter(self.requests.keys().copied()) {
            let pending = &self.requests[&request_id].pending;
            if matches!(pending, Pending::Get(_)) {
                get_ids.push(request_id);
            } else if let Some(request_blocks) = pending.list_blocks() {
                blocks.push(request_blocks);
                self.take_request(request_id);
            }
        }
        blocks.extend(self.iter_upload_blocks());
        self.uploads.values_mut().for_each(|upload| upload.is_abandoned = true);
        (blocks, get_ids)
    }

    fn iter_upload_blocks(&self) -> impl Iterator<Item = AwaitedBlocks> {
        self.uploads.values().filter(|upload| !upload.is_abandoned).map(|upload| AwaitedBlocks {
            call: upload.call,
            kind: RequestKind::Upload,
            indexes: vec![upload.index],
        })
    }
}
