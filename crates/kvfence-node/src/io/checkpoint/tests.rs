use std::io::IoSliceMut;

use bytesize::ByteSize;
use kvfence_core::membership::{Release, RestartKey};
use kvfence_disk::io::Device;
use kvfence_disk::state::FileId;
use tempfile::TempDir;

use super::*;
use crate::config::disk::DiskOptions;
use crate::io::disk::OpenDisk;
use crate::state::store::{DiskOrigin, Policies};
use crate::test_support::{EPOCH, MIB, create_context};

/// A drive whose calls never return.
struct HungDevice;

impl Device for HungDevice {
    fn read_at(&self, _: &mut [IoSliceMut], _: u64) -> io::Result<usize> {
        self.sync().map(|()| 0)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        self.sync().map(|()| 0)
    }

    fn sync(&self) -> io::Result<()> {
        loop {
            std::thread::park();
        }
    }
}

/// `/tmp` may lack `O_DIRECT`.
fn create_directory() -> TempDir {
    tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap()
}

fn open_node(directory: &TempDir) -> (OpenDisk, Arc<NodeState>) {
    let disk = ["a", "b"].map(|name| DiskFile { path: directory.path().join(name), size: ByteSize::mib(2) });
    let options = DiskOptions { disk: disk.into(), ..DiskOptions::default() };
    let disk = OpenDisk::open(&options, ByteSize::mib(16)).unwrap().unwrap();
    let node =
        NodeState::new(create_context(2 * MIB, Policies::default()).with_disk(disk.state.clone()), 1, None);
    (disk, node)
}

fn create_records() -> RetainedRecords {
    let origin = DiskOrigin { epoch: EPOCH, applied_purge: Default::default(), last_serial: 0 };
    RetainedRecords { origin, key: RestartKey([1; 32].into()) }
}

#[tokio::test]
async fn drive_that_hangs_in_its_flush_does_not_prevent_the_other_drives_copy() {
    for hung_index in 0..2 {
        let directory = create_directory();
        let (mut disk, node) = open_node(&directory);
        disk.devices[hung_index] = Arc::new(HungDevice);
        let checkpoints = disk.checkpoints.clone();
        let wait_for_copy = async {
            while checkpoints.files[1 - hung_index].read_epoch().is_err() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            () = checkpoints.write_copies(create_records(), disk.start(&node).unwrap().into()) => {
                panic!("the write has timed out without a copy; hung_index is {hung_index}")
            }
            () = wait_for_copy => {}
        }
    }
}

#[test]
fn epoch_that_ends_during_its_import_leaves_the_checkpoint_to_the_next_one() {
    let directory = create_directory();
    let (disk, node) = open_node(&directory);
    // These files are new, so no checkpoint matches them until they are reopened.
    for index in 0..2 {
        disk.state.lock().set_file_state(index, FileState::Open { id: FileId(index as u64), is_new: false });
    }
    let files = disk.checkpoints.files;
    assert!(files.iter().all(|file| file.save_records(&disk.state, &create_records())));
    let found_copies = Vec::from_iter(files.iter().map(|file| file.read_epoch().unwrap()));
    // The second copy replaces an incomplete first one.
    File::options().write(true).open(&files[0].0).unwrap().set_len(100).unwrap();
    let checkpoints = Checkpoints { files, devices: disk.devices, found_copies, epoch: Ok(EPOCH) };
    let now = read_clock();
    node.start_retention(Duration::from_secs(900), Ok(EPOCH), now);
    let claim_in_epoch = |revision| {
        node.begin_epoch(Epoch { revision, ..EPOCH }, Arc::default());
        let release = Release { key: create_records().key, requested_at: now, depositor_clock: now };
        node.finish_claim(EPOCH, Ok(release), now)
    };
    let import = claim_in_epoch(2);
    _ = node.end_epoch(now);
    checkpoints.finish_claim(&node, EPOCH, import);
    assert_eq!(node.get_import_history().last_outcome, "pending");
    checkpoints.finish_claim(&node, EPOCH, claim_in_epoch(3));
    assert_eq!(node.get_import_history().last_outcome, "kept");
}

#[test]
fn checkpoint_without_file_ids_is_imported_only_beside_the_first_drive() {
    for (drive_index, expected_outcome) in [(0, "kept"), (1, "bad_checkpoint")] {
        let directory = create_directory();
        let (disk, node) = open_node(&directory);
        (0..2).for_each(|index| disk.state.lock().set_file_state(index, FileState::Unidentified));
        let files = disk.checkpoints.files;
        assert!(files[drive_index].save_records(&disk.state, &create_records()));
        let found_copies = vec![files[drive_index].find_copy().unwrap()];
        let now = read_clock();
        node.start_retention(Duration::from_secs(900), Ok(EPOCH), now);
        node.begin_epoch(Epoch { revision: 2, ..EPOCH }, Arc::default());
        let release = Release { key: create_records().key, requested_at: now, depositor_clock: now };
        let import = node.finish_claim(EPOCH, Ok(release), now);
        Checkpoints { files, devices: disk.devices, found_copies, epoch: Ok(EPOCH) }
            .finish_claim(&node, EPOCH, import);
        assert_eq!(node.get_import_history().last_outcome, expected_outcome);
    }
}

#[tokio::test]
async fn stop_unlocks_the_drives_while_their_files_stay_open() {
    let directory = create_directory();
    let (disk, node) = open_node(&directory);
    // A thread in a hung call keeps the process, and so all of its descriptors.
    let (checkpoints, _open_files) = (disk.checkpoints.clone(), disk.devices.clone());
    checkpoints.save_records(&node, disk.start(&node).unwrap()).await;
    for name in ["a", "b"] {
        File::open(directory.path().join(name)).unwrap().try_lock().unwrap();
    }
}

#[test]
fn start_that_fails_on_another_drive_keeps_the_checkpoint() {
    let directory = create_directory();
    let (disk, _node) = open_node(&directory);
    let checkpoint = disk.checkpoints.files[0].clone();
    assert!(checkpoint.save_records(&disk.state, &create_records()));
    disk.devices[0].unlock().unwrap();
    // The second file is locked, which fails faster than the first one opens and grows.
    let files = ["a", "b"].map(|name| DiskFile { path: directory.path().join(name), size: ByteSize::mib(8) });
    let options = DiskOptions { disk: files.into(), ..DiskOptions::default() };
    assert!(OpenDisk::open(&options, ByteSize::mib(16)).is_err());
    std::thread::sleep(Duration::from_millis(200));
    assert!(checkpoint.find_copy().is_ok());
}
