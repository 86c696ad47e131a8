//! Fills nodes and host caches directly, which takes no simulated time.

use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::message::{Batch, Purpose};
use kvfence_core::placement::Placement;
use kvfence_node::store::RunOptions;

use crate::checker::{PAYLOAD_BYTES, generate_payload};
use crate::context::parse_address;
use crate::host_cache::CachedBlock;
use crate::world::World;

impl World {
    /// Commits a group's prompts on a converged cluster, and fills the host caches with the most popular ones.
    pub fn prefill_prompts(&mut self, group_index: usize) {
        let (ring, context) = (self.read_ring(), &mut self.context);
        let (placement, now) = (Placement::new(&ring), context.network.now);
        let mut cached_count = 0;
        for chain in Vec::from_iter(context.groups[group_index].iter_prompts()) {
            let namespace = Namespace { block_bytes: PAYLOAD_BYTES, ..chain.identity().namespace().clone() };
            for run in placement.find_runs(&chain).expect("the ring has members") {
                let host = parse_address(&ring.members[run.owner].address);
                let (node, clock) = (&self.nodes[&host], context.network.read_clock(host));
                let (blocks, grant) =
                    node.state.get_store().zip(node.state.get_grant(clock)).expect("the node serves");
                let (epoch, keys) = (grant.epoch, chain.keys()[run.positions.clone()].to_vec());
                let batch =
                    Batch { epoch, namespace: namespace.clone(), keys, context_count: 0, timeout: now };
                let reserved = blocks.reserve_run(
                    &batch,
                    RunOptions::new(Some(run.positions.start as u32), 0),
                    clock,
                    || true,
                );
                for (reservation, key) in reserved.results.into_iter().zip(batch.keys) {
                    let mut reservation = reservation.expect("the key is new and the arena has room");
                    let attempt_id = context.checker.record_attempt(&namespace, key, epoch, now);
                    let (attempt, payload) =
                        (&mut context.checker.attempts[attempt_id], generate_payload(attempt_id));
                    (attempt.is_commit_possible, attempt.is_committed) = (true, true);
                    reservation.write(&payload);
                    reservation.commit(Checksum::compute(&key, &payload), clock);
                    if cached_count < context.settings.host_cache_blocks {
                        cached_count += 1;
                        let commit = blocks
                            .probe(&namespace, &key, Purpose::Recheck, clock)
                            .expect("the block is committed");
                        let block = CachedBlock { grant, commit, payload, confirmed_at: now };
                        context
                            .host_caches
                            .values_mut()
                            .for_each(|cache| cache.insert(chain.identity().namespace(), key, block));
                    }
                }
            }
        }
    }
}
