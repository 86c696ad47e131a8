//! A drive whose file is closed at the import.

use std::sync::Arc;

use kvfence_core::membership::RestartKey;

use super::*;
use crate::io::checkpoint::{ImportedIndex, write_checkpoint};
use crate::shared_state::SharedState;

const BLOCK_COUNT: u64 = 60;

fn create_file(id: u64) -> FileState {
    FileState::Open { id: FileId(id), is_new: false }
}

fn create_fixture(file_states: [FileState; 3]) -> Fixture {
    let config = create_config(10, 8);
    let mut fixture = Fixture::new(Config { drives: config.drives.repeat(3), ..config });
    (0..).zip(file_states).for_each(|(index, file_state)| fixture.state.set_file_state(index, file_state));
    fixture
}

/// Has the tenants `a` and `b` on the files 0 to 2.
fn create_filled_fixture() -> Fixture {
    let mut fixture = create_fixture([0, 1, 2].map(create_file));
    ["a", "b"].into_iter().for_each(|tenant| fixture.store_blocks(tenant, 0..BLOCK_COUNT));
    fixture
}

impl Fixture {
    fn restart_with_files(self, file_states: [FileState; 3]) -> Self {
        let (key, mut bytes, fixture) = (RestartKey([1; 32].into()), Vec::new(), create_fixture(file_states));
        let shared: Arc<SharedState> = self.state.into();
        write_checkpoint(&shared, &mut bytes, &key, AgeOrigin(0), &[]).unwrap();
        let imported = ImportedIndex::read(&bytes[..], &key, fixture.state, AgeOrigin(0), || CommitId(0));
        Self { state: imported.unwrap().into_state(), ..fixture }
    }

    fn count_readable_blocks(&self, tenant: &str) -> u64 {
        let probe_block = |number| self.state.probe(Block::new(tenant, number).name(), NO_LIMITS);
        (0..BLOCK_COUNT).filter_map(probe_block).filter(|probe| probe.is_readable).count() as u64
    }

    fn run_periodic_work(&mut self) {
        for _ in 0..2 {
            _ = self.state.check_health(self.now);
            self.run_maintenance(NO_LIMITS);
        }
    }
}

#[test]
fn late_files_keep_their_records_without_those_of_a_purge() {
    for (early_files, late_files) in
        [([Some(0), None, None], [0, 1, 2]), ([None, Some(0), Some(1)], [2, 0, 1])]
    {
        let file_states = early_files.map(|id| id.map_or(FileState::Closed, create_file));
        let mut fixture = create_filled_fixture().restart_with_files(file_states);
        fixture.state.purge("b", None);
        fixture.run_periodic_work();
        let early_count = fixture.count_readable_blocks("a");
        assert!(early_count < BLOCK_COUNT && fixture.state.count_imported_blocks() == early_count);
        assert_eq!(fixture.list_secrets().len() as u64, BLOCK_COUNT);
        (0..).zip(late_files).for_each(|(index, id)| fixture.state.set_file_state(index, create_file(id)));
        assert_eq!(["a", "b"].map(|tenant| fixture.count_readable_blocks(tenant)), [BLOCK_COUNT, 0]);
        assert_eq!(fixture.state.take_late_record_count(), BLOCK_COUNT - early_count);
    }
}

#[test]
fn records_end_with_another_file_or_the_restart_timeout() {
    const FILES: [FileState; 3] = [
        FileState::Open { id: FileId(0), is_new: false },
        FileState::Open { id: FileId(1), is_new: false },
        FileState::Closed,
    ];
    let end_waits: [fn(Fixture) -> (Fixture, u64); 3] = [
        |fixture| (fixture, 9),
        |mut fixture| {
            fixture.advance_time(DEFAULT_RESTART_TIMEOUT);
            fixture.run_periodic_work();
            (fixture, 2)
        },
        |mut fixture| {
            fixture.advance_time(DEFAULT_RESTART_TIMEOUT);
            _ = fixture.state.check_health(fixture.now);
            (fixture.restart_with_files(FILES), 2)
        },
    ];
    for end_wait in end_waits {
        let mut fixture = create_filled_fixture().restart_with_files(FILES);
        fixture.run_periodic_work();
        let (early_count, kept_count) =
            (fixture.count_readable_blocks("a"), fixture.state.count_imported_blocks());
        let (mut fixture, id) = end_wait(fixture);
        fixture.state.set_file_state(2, create_file(id));
        assert_eq!(fixture.count_readable_blocks("a"), early_count);
        fixture.run_periodic_work();
        assert_eq!(
            (fixture.list_secrets().len() as u64, fixture.state.take_late_record_count()),
            (kept_count, 0)
        );
        assert_eq!(fixture.state.get_drive_health(2), DriveHealth::Healthy);
        fixture.store_blocks("c", 0..BLOCK_COUNT);
        assert_eq!(fixture.count_readable_blocks("c"), BLOCK_COUNT);
    }
}

#[test]
fn late_file_keeps_its_records_through_a_second_restart() {
    let file_states = [create_file(0), create_file(1), FileState::Closed];
    let mut fixture = create_filled_fixture().restart_with_files(file_states);
    fixture.state.purge("b", None);
    let mut fixture = fixture.restart_with_files(file_states);
    fixture.state.set_file_state(2, create_file(2));
    assert_eq!(["a", "b"].map(|tenant| fixture.count_readable_blocks(tenant)), [BLOCK_COUNT, 0]);
}

#[test]
fn late_files_keep_their_records_in_swapped_order() {
    let mut fixture =
        create_filled_fixture().restart_with_files([create_file(0), FileState::Closed, FileState::Closed]);
    let list_drives = |fixture: &Fixture| {
        let probe_block = |number| fixture.state.probe(Block::new("a", number).name(), NO_LIMITS).unwrap();
        Vec::from_iter((0..BLOCK_COUNT).map(|number| probe_block(number).drive_index))
    };
    let expected_drives = Vec::from_iter(list_drives(&fixture).into_iter().map(|index| [0, 2, 1][index]));
    let early_count = fixture.state.count_imported_blocks();
    // The purged entries are still in their segments at the swap.
    fixture.state.purge("b", None);
    [(1, 2), (2, 1)].into_iter().for_each(|(index, id)| fixture.state.set_file_state(index, create_file(id)));
    fixture.run_periodic_work();
    assert_eq!(["a", "b"].map(|tenant| fixture.count_readable_blocks(tenant)), [BLOCK_COUNT, 0]);
    assert_eq!(list_drives(&fixture), expected_drives);
    assert_eq!(fixture.state.take_late_record_count(), 2 * BLOCK_COUNT - early_count);
    let record_count: u64 = fixture.state.drives.iter().map(|drive| drive.log.record_count).sum();
    assert_eq!(record_count, BLOCK_COUNT);
    fixture.state.purge("a", None);
    fixture.run_periodic_work();
    assert!(fixture.state.drives.iter().all(|drive| drive.log.record_count == 0));
}

/// When the replacement opens, either file can still follow.
#[test]
#[should_panic(expected = "the late file has no records")]
fn late_file_keeps_its_records_if_a_late_replacement_has_its_index() {
    let mut fixture =
        create_filled_fixture().restart_with_files([create_file(0), FileState::Closed, FileState::Closed]);
    let early_count = fixture.count_readable_blocks("a");
    [(1, 9), (2, 1)].into_iter().for_each(|(index, id)| fixture.state.set_file_state(index, create_file(id)));
    assert!(fixture.count_readable_blocks("a") > early_count, "the late file has no records");
}
