//! Moves after a change of `--run-length`.

use std::sync::Arc;

use kvfence_core::message::Purpose;

use super::SECOND;
use super::cluster::Cluster;
use crate::test_support::create_key;

/// See `journal/bug-moves-after-run-length-change.md`.
#[test]
#[should_panic(expected = "known issue")]
fn blocks_that_were_stored_again_with_another_run_length_move_with_their_new_runs() {
    let mut cluster = Cluster::new(1);
    let chain_starts = || (0..40).map(|index| 8 * index);
    chain_starts().for_each(|start| _ = cluster.put_run(0, start..start + 8));
    Arc::make_mut(&mut cluster.ring).run_layout.run_length = 4;
    cluster.run_for(SECOND);
    let is_held = |cluster: &Cluster, index: usize, number| {
        let store = &cluster.nodes[index].store;
        store.probe(&cluster.namespace, &create_key(number), Purpose::Recheck, cluster.now).is_some()
    };
    for start in chain_starts().filter(|start| !is_held(&cluster, 0, start + 4)) {
        cluster.put_run(0, start + 4..start + 8);
    }
    cluster.add_node();
    cluster.run_for(5 * SECOND);
    let reachable = (0..320).filter(|&number| is_held(&cluster, cluster.find_owner(number / 4 * 4), number));
    assert_eq!(reachable.count(), 320, "known issue: blocks moved with their old runs");
}

#[test]
fn longer_runs_that_contain_the_old_ones_keep_all_blocks() {
    let mut cluster = Cluster::new(1);
    cluster.put_run(0, 0..8);
    Arc::make_mut(&mut cluster.ring).run_layout.run_length = 16;
    cluster.run_for(SECOND);
    assert_eq!(cluster.count_blocks(0), 8);
}

#[test]
fn run_length_that_changes_back_keeps_all_blocks() {
    let mut cluster = Cluster::new(1);
    cluster.put_run(0, 0..8);
    for run_length in [4, 8] {
        Arc::make_mut(&mut cluster.ring).run_layout.run_length = run_length;
        cluster.run_for(SECOND);
    }
    assert_eq!(cluster.count_blocks(0), 8, "blocks were removed");
}

/// A node that stores the block again asks for this age.
#[test]
fn block_keeps_its_age_after_a_change_of_the_run_length() {
    let mut cluster = Cluster::new(1);
    let keys = cluster.put_run(0, 0..8);
    Arc::make_mut(&mut cluster.ring).run_layout.run_length = 4;
    cluster.run_for(2 * SECOND);
    for key in keys {
        let age = cluster.nodes[0].store.find_age(&cluster.namespace, &key, cluster.now);
        assert!(age >= Some(2 * SECOND), "the age is {age:?}");
    }
}
