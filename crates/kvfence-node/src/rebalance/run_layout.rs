//! The removal of the blocks whose placement hash a new run layout has invalidated.

use kvfence_core::ring::RunLayout;

use crate::store::BlockStore;

/// Deeper blocks are removed without a comparison.
const COMPARED_POSITION_COUNT: usize = 1 << 16;

/// Removes the blocks whose run begins later in `layout` than in `previous`. Their placement hash can belong to a key
/// before their new run, so a move would take them to a member that no reader asks.
pub(super) fn remove_misplaced_blocks(store: &BlockStore, previous: RunLayout, layout: RunLayout) {
    let list_run_starts =
        |layout: RunLayout| layout.iterate_runs().flat_map(|run| std::iter::repeat_n(run.start, run.len()));
    let run_starts = list_run_starts(previous).zip(list_run_starts(layout)).take(COMPARED_POSITION_COUNT);
    let is_valid: Vec<_> = run_starts.map(|(previous_start, start)| start <= previous_start).collect();
    for handle in store.select_blocks(|_, position| is_valid.get(position as usize) != Some(&true)) {
        store.remove_block(handle);
    }
}
