//! Runs the workload `agents` on an LRU memory and the tier's decisions, and prints the amplification.
//!
//! `simulate_disk DISK_FACTOR LIMIT_FACTOR SINGLE_USE_FACTOR BURST_SECONDS SEED`: the disk is a multiple of the
//! memory, and the write limit and the single-use rate are multiples of the rate of first-seen blocks. Writes take no
//! time. The load and the memory are those of one of 48 nodes with 48 GiB and blocks of 2 MiB.

use std::error::Error;
use std::time::Duration;

use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::keys::BlockKey;
use kvfence_core::message::CommitId;
use kvfence_core::time::Timestamp;
use kvfence_disk::block::{AgeOrigin, BlockInfo, BlockName, TenantLimits};
use kvfence_disk::layout::{DriveLayout, PAGE_BYTES};
use kvfence_disk::state::{Config, DiskState, WriteCause, WriteOutcome, WriteStep};
use kvfence_standin::{Agents, InfiniteCache, LruModel, Request};

const SCALE: f64 = 1.0 / 48.0;
const MEMORY_BYTES: u64 = 48 << 30;
const FIRST_SEEN_PER_SECOND: f64 = 4000.0 * SCALE;
const DURATION: Duration = Duration::from_secs(12 * 3600);

/// Returns the request's prefix, of which memory has the first `memory_blocks`, and offers the blocks without a record.
fn serve_request(state: &mut DiskState, request: &Request, memory_blocks: usize) -> usize {
    let (now, limits) = (Timestamp::from_origin(request.arrival), TenantLimits::default());
    let tenant = request.identity.tenant.as_str().into();
    let namespace = Namespace { tenant, model_version: "model".into(), block_bytes: PAGE_BYTES };
    let mut prefix_blocks = 0;
    for position in 0..request.count_blocks() {
        let mut key = BlockKey([0; 32]);
        key.0[..16]
            .copy_from_slice([request.segments[0].id, position as u64].map(u64::to_le_bytes).as_flattened());
        let name = BlockName { namespace: &namespace, key: &key };
        let (is_in_memory, has_record) = (position < memory_blocks, state.probe(name, limits).is_some());
        prefix_blocks += usize::from(position == prefix_blocks && (is_in_memory || has_record));
        state.record_use(name, is_in_memory);
        if !has_record {
            let info = BlockInfo {
                commit_id: CommitId(0),
                checksum: Checksum(0),
                age_origin: AgeOrigin::new(Duration::ZERO, now),
                placement: Default::default(),
                first_child: Default::default(),
                position: position as u32,
            };
            state.offer(
                name,
                info,
                if is_in_memory { WriteCause::Reuse } else { WriteCause::Commit },
                limits,
                now,
            );
        }
    }
    loop {
        match state.poll_write(0, now) {
            WriteStep::Write(mut job) => {
                job.records_mut().iter_mut().for_each(|record| record.outcome = WriteOutcome::Written);
                state.finish_write(job, now);
            }
            WriteStep::Yield => {}
            WriteStep::Idle => return prefix_blocks,
        }
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = std::env::args().skip(1).map(|text| text.parse()).collect::<Result<Vec<f64>, _>>()?;
    let [disk_factor, limit_factor, single_use_factor, burst_seconds, seed] = arguments[..] else {
        return Err(
            "usage: simulate_disk DISK_FACTOR LIMIT_FACTOR SINGLE_USE_FACTOR BURST_SECONDS SEED".into()
        );
    };
    let bytes_per_second = limit_factor * FIRST_SEEN_PER_SECOND * PAGE_BYTES as f64;
    let config = Config {
        write_bytes_per_second: bytes_per_second as u64,
        write_burst_bytes: (bytes_per_second * burst_seconds) as u64,
        ..Config::new(
            vec![DriveLayout::from_size((disk_factor * MEMORY_BYTES as f64) as u64)],
            MEMORY_BYTES,
            0,
        )
    };
    let mut state =
        DiskState::new(config.clone(), Box::new(vec![0; config.count_key_bytes()]), Timestamp::ZERO)?;
    let mut memory = LruModel::new(MEMORY_BYTES as usize / PAGE_BYTES);
    let mut disk_sized_lru = LruModel::new(config.drives[0].count_bytes() as usize / PAGE_BYTES);
    let (mut infinite_cache, mut missed_counts) = (InfiniteCache::default(), [0; 4]);
    let single_use_blocks_per_second = single_use_factor * FIRST_SEEN_PER_SECOND;
    let workload = Agents { single_use_blocks_per_second, ..Agents::new(SCALE, seed as u64) };
    for request in workload.generate_requests(DURATION)? {
        let memory_blocks = memory.serve_request(&request);
        let prefixes = [
            request.count_blocks() - infinite_cache.count_first_seen_blocks(&request),
            memory_blocks,
            serve_request(&mut state, &request, memory_blocks),
            disk_sized_lru.serve_request(&request),
        ];
        // The single-use blocks would dilute the other tenants' amplification.
        if request.arrival >= DURATION / 2 && !request.identity.tenant.starts_with("single-use") {
            missed_counts
                .iter_mut()
                .zip(prefixes)
                .for_each(|(count, prefix)| *count += request.count_blocks() - prefix);
        }
    }
    let [_, memory, tier, lru] = missed_counts.map(|count| count as f64 / missed_counts[0] as f64);
    let counters = state.get_counters();
    let [written, copied] = [counters.written_bytes, counters.copied_bytes].map(|byte_count| {
        byte_count as f64 / PAGE_BYTES as f64 / DURATION.as_secs_f64() / FIRST_SEEN_PER_SECOND
    });
    println!(
        "amplification: memory={memory:.3} tier={tier:.3} lru={lru:.3}; writes: new={written:.2} copies={copied:.2}"
    );
    Ok(())
}
