//! The file in shared memory through which the clients of one user exchange their [`ProgressReport`]s.
//!
//! It has no lock and no mapping, and each exchange opens it anew. A record expires soon, so a client that is killed or
//! stopped delays no other one. Two clients may take the same record, and the first writer then moves.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::time::Duration;

use kvfence_core::ring::Generation;
use kvfence_core::time::Timestamp;
use rustix::fs::OFlags;
use rustix::process::{Resource, geteuid, getrlimit};

use crate::state::{Progress, ProgressReport};

/// The most clients that have a long transfer at once. A further one sees the others, and is not seen.
const RECORD_COUNT: usize = 128;
const WORD_COUNT: usize = 13;
const RECORD_BYTES: usize = 8 * WORD_COUNT;
const FILE_BYTES: usize = RECORD_COUNT * RECORD_BYTES;
/// The age at which a record is free. It outlasts a thread's wait for a core.
const RECORD_LIFETIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct Record {
    client_id: u64,
    /// Equal for clients that have the same network namespace and cluster.
    link_id: u64,
    written_at: Duration,
    report: ProgressReport,
}

impl Record {
    fn encode(&self) -> Vec<u8> {
        let progress_words = self.report.into_iter().flat_map(|progress| {
            let Progress { position, delivered_bytes, in_flight_bytes, needed_rate } =
                progress.unwrap_or_default();
            [progress.is_some().into(), position, delivered_bytes, in_flight_bytes, needed_rate]
        });
        let words = [self.client_id, self.link_id, self.written_at.as_nanos() as u64];
        words.into_iter().chain(progress_words).flat_map(u64::to_le_bytes).collect()
    }

    /// Returns `None` if the record is free at `now`.
    fn decode(bytes: &[u8; RECORD_BYTES], now: Duration) -> Option<Self> {
        let get_word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let written_at = Duration::from_nanos(get_word(2));
        (written_at.abs_diff(now) < RECORD_LIFETIME).then(|| Self {
            client_id: get_word(0),
            link_id: get_word(1),
            written_at,
            report: [3, 8].map(|index| {
                (get_word(index) == 1).then(|| Progress {
                    position: get_word(index + 1),
                    delivered_bytes: get_word(index + 2),
                    in_flight_bytes: get_word(index + 3),
                    needed_rate: get_word(index + 4),
                })
            }),
        })
    }
}

pub(super) struct ProgressFile {
    pub(super) path: PathBuf,
    client_id: u64,
    /// The inode of the network namespace, or 0 without `/proc`.
    namespace_id: u64,
}

impl ProgressFile {
    /// Touches no file in shared memory. The calling thread must be in the client's network namespace.
    pub(super) fn new() -> Self {
        Self {
            path: format!("/dev/shm/kvfence-progress-{}", geteuid().as_raw()).into(),
            // Forked children inherit the state of the thread's generator.
            client_id: super::generate_random_id(),
            namespace_id: std::fs::metadata("/proc/thread-self/ns/net").map_or(0, |metadata| metadata.ino()),
        }
    }

    fn open_file(&self) -> io::Result<File> {
        // A write beyond the limit would raise SIGXFSZ.
        if getrlimit(Resource::Fsize).current.is_some_and(|limit| limit < FILE_BYTES as u64) {
            return Err(io::Error::other(format!("`ulimit -f` is below {FILE_BYTES} bytes")));
        }
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
        let file = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .mode(0o600)
            .custom_flags(flags)
            .open(&self.path)?;
        let metadata = file.metadata()?;
        if !metadata.is_file() || metadata.uid() != geteuid().as_raw() || metadata.mode() & 0o077 != 0 {
            return Err(io::Error::other("it is not a regular file that only this user can access"));
        }
        Ok(file)
    }

    /// Writes `report`, and returns the id and the report of each other client on the link to the cluster with
    /// `generation`.
    pub(super) fn exchange_reports(
        &self,
        report: ProgressReport,
        generation: Generation,
        now: Timestamp,
    ) -> io::Result<Vec<(u64, ProgressReport)>> {
        let (file, now) = (self.open_file()?, now.duration_since(Timestamp::ZERO));
        let mut bytes = [0; FILE_BYTES];
        // The rest of a shorter file is free.
        _ = file.read_at(&mut bytes, 0)?;
        let records = Vec::from_iter(bytes.as_chunks().0.iter().map(|bytes| Record::decode(bytes, now)));
        let (client_id, link_id) =
            (self.client_id, self.namespace_id ^ u128::from_le_bytes(generation.0) as u64);
        let is_own = |record: &Option<Record>| record.is_some_and(|record| record.client_id == client_id);
        let mut indexes =
            (0..RECORD_COUNT).map(|offset| (client_id as usize % RECORD_COUNT + offset) % RECORD_COUNT);
        let own_index = records.iter().position(is_own);
        if let Some(index) = own_index.or_else(|| indexes.find(|&index| records[index].is_none())) {
            let record = Record { client_id, link_id, written_at: now, report };
            file.write_all_at(&record.encode(), (index * RECORD_BYTES) as u64)?;
        }
        let peers =
            records.iter().flatten().filter(|peer| peer.link_id == link_id && peer.client_id != client_id);
        Ok(peers.map(|peer| (peer.client_id, peer.report)).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{PermissionsExt, symlink};

    use tempfile::TempDir;

    use super::*;

    const GENERATION: Generation = Generation([7; 16]);
    const NOW: Timestamp = Timestamp::from_origin(Duration::from_secs(1));

    fn create_client(directory: &TempDir, client_id: u64) -> ProgressFile {
        ProgressFile { path: directory.path().join("progress"), client_id, namespace_id: 1 }
    }

    fn create_report(client_id: u64) -> ProgressReport {
        let mut report = [
            Some(Progress { position: client_id, delivered_bytes: 2, in_flight_bytes: 3, needed_rate: 4 }),
            None,
        ];
        report.rotate_left(client_id as usize % 2);
        report
    }

    /// Returns the ids of the peers, after checking their reports.
    fn list_peers(client: &ProgressFile, now: Timestamp) -> Vec<u64> {
        let peers = client.exchange_reports(create_report(client.client_id), GENERATION, now).unwrap();
        assert!(peers.iter().all(|&(id, report)| report == create_report(id)), "{peers:?}");
        peers.into_iter().map(|peer| peer.0).collect()
    }

    #[test]
    fn client_sees_only_recent_reports_of_its_namespace_and_cluster() {
        let directory = TempDir::new().unwrap();
        // The first two prefer the same record.
        let [first, second, third] = [1, 1 + RECORD_COUNT as u64, 4].map(|id| create_client(&directory, id));
        assert_eq!(list_peers(&first, NOW), []);
        assert_eq!(list_peers(&second, NOW), [1]);
        assert_eq!(list_peers(&ProgressFile { namespace_id: 2, ..create_client(&directory, 5) }, NOW), []);
        let other_cluster =
            create_client(&directory, 6).exchange_reports([None; 2], Generation([8; 16]), NOW);
        assert_eq!(other_cluster.unwrap(), []);
        assert_eq!(list_peers(&third, NOW + RECORD_LIFETIME / 2), [1, second.client_id]);
        assert_eq!(list_peers(&first, NOW + RECORD_LIFETIME), [4]);
    }

    #[test]
    fn client_beyond_the_record_count_overwrites_no_record() {
        let directory = TempDir::new().unwrap();
        (0..=RECORD_COUNT as u64).for_each(|id| _ = list_peers(&create_client(&directory, id), NOW));
        assert_eq!(list_peers(&create_client(&directory, 0), NOW), Vec::from_iter(1..RECORD_COUNT as u64));
    }

    #[test]
    fn exchanges_continue_after_the_file_is_damaged_truncated_or_removed() {
        let directory = TempDir::new().unwrap();
        let [first, second] = [1, 2].map(|id| create_client(&directory, id));
        list_peers(&first, NOW);
        for content in [Some(vec![0xff; 2 * FILE_BYTES]), Some(vec![1; 5]), None] {
            content
                .map_or_else(|| fs::remove_file(&first.path), |bytes| fs::write(&first.path, bytes))
                .unwrap();
            assert_eq!([list_peers(&first, NOW), list_peers(&second, NOW)], [vec![], vec![1]]);
        }
    }

    #[test]
    fn symbolic_link_or_file_that_other_users_can_access_is_not_written() {
        let directory = TempDir::new().unwrap();
        let (client, target_path) = (create_client(&directory, 1), directory.path().join("target"));
        symlink(&target_path, &client.path).unwrap();
        assert!(client.exchange_reports([None; 2], GENERATION, NOW).is_err() && !target_path.exists());
        fs::remove_file(&client.path).unwrap();
        File::create(&client.path).unwrap().set_permissions(Permissions::from_mode(0o666)).unwrap();
        assert!(client.exchange_reports([None; 2], GENERATION, NOW).is_err());
        assert_eq!(fs::read(&client.path).unwrap(), []);
    }
}
