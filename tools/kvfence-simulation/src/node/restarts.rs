//! Carries a node's disk to its next epoch, through the production checkpoint if the process exits.

use std::time::Duration;

use kvfence_core::membership::{ClaimError, Release};
use kvfence_core::ring::Epoch;
use kvfence_core::time::Timestamp;
use kvfence_node::retention::DiskLoss;
use kvfence_node::{decode_checkpoint, decode_epoch, encode_checkpoint};
use rand::Rng;

use super::Node;
use crate::context::Context;
use crate::fault::Defect;

/// The default of `--restart-timeout`.
const RESTART_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The probability that an import ends in one interval of the move timer.
const IMPORT_PROBABILITY: f64 = 0.3;

impl Node {
    /// Takes over what the host's last planned exit has left. That stays, so a later process may import it again.
    pub(super) fn start_retention(&mut self, context: &Context) {
        let Some(drive) = &mut self.drive else { return };
        let mut epoch = Err(DiskLoss::NoCheckpoint);
        if let Some((content, checkpoint)) = context.saved_disks.get(&self.host) {
            drive.content = content.clone();
            epoch = Ok(decode_epoch(&mut &checkpoint[..]).expect("the checkpoint is intact"));
        }
        self.state.start_retention(RESTART_TIMEOUT, epoch, context.network.read_clock(self.host));
        self.machine.set_restart_timeout(RESTART_TIMEOUT);
    }

    /// Writes the checkpoint of a node that has left.
    pub fn save_disk(&self, context: &mut Context) {
        if let Some((drive, records)) = self.drive.as_ref().zip(self.state.get_retained_records()) {
            let mut checkpoint = Vec::new();
            encode_checkpoint(&drive.tier, &records, &mut checkpoint).expect("a write to memory succeeds");
            context.saved_disks.insert(self.host, (drive.content.clone(), checkpoint));
        }
    }

    pub(super) fn finish_claim(
        &mut self,
        epoch: Epoch,
        mut result: Result<Release, ClaimError>,
        context: &Context,
    ) {
        let now = context.network.read_clock(self.host);
        if let Some(records) = self.state.get_retained_records()
            && context.has_defect(Defect::ImportWithoutRelease)
        {
            result = Ok(Release { key: records.key, requested_at: now, depositor_clock: now });
        }
        if let Ok(release) = &mut result
            && context.has_defect(Defect::ResetAgeInImport)
        {
            release.depositor_clock = Timestamp::ZERO;
        }
        self.import = self.state.finish_claim(epoch, result, now);
    }

    pub(super) fn poll_import(&mut self, context: &mut Context) {
        let Some(import) = self.import.take_if(|_| context.network.random.random_bool(IMPORT_PROBABILITY))
        else {
            return;
        };
        let (drive, now) =
            (self.drive.as_ref().expect("the node has a disk"), context.network.read_clock(self.host));
        let read_checkpoint = || {
            let checkpoint = &context.saved_disks[&self.host].1[..];
            let mut content =
                decode_checkpoint(&drive.tier, &import, checkpoint, now).expect("the key is right");
            if context.has_defect(Defect::SkipPurgeInImport) {
                content.applied_purge = self.last_purge;
            }
            Some(content)
        };
        if self.state.import_disk(&import, read_checkpoint) {
            let epoch = self.state.get_store().expect("an import needs a store").epoch();
            context.checker.record_import((import.epoch, epoch), drive.list_payloads(), context.network.now);
        }
    }
}
