//! Fills nodes and host caches directly, which takes no simulated time.

use kvfence_core::checksum::Checksum;
use kvfence_core::identity::Namespace;
use kvfence_core::location::{Placement, list_targets};
use kvfence_core::message::{Batch, Purpose, ReserveRequest};
use kvfence_core::rendezvous::Ranking;

use crate::checker::{PAYLOAD_BYTES, generate_payload};
use crate::context::parse_address;
use crate::host_cache::CachedBlock;
use crate::world::World;

impl World {
    /// Commits a group's prompts on a converged cluster, and fills the host caches with the most popular ones.
    pub fn prefill_prompts(&mut self, group_index: usize) {
        let (ring, context) = (self.read_ring(), &mut self.context);
        let (ranking, now) = (Ranking::new(&ring), context.network.now);
        let mut cached_count = 0;
        for chain in Vec::from_iter(context.groups[group_index].iter_prompts()) {
            let namespace = Namespace { block_bytes: PAYLOAD_BYTES, ..chain.identity().namespace().clone() };
            for run in ring.run_layout.split_chain(&chain) {
                let placement = Placement::from_run_key(&chain.keys()[run.start]);
                let host = parse_address(&ring.members[list_targets(&ranking, placement)[0]].address);
                let (node, clock) = (&self.nodes[&host], context.network.read_clock(host));
                let (blocks, grant) =
                    node.state.get_store().zip(node.state.get_grant(clock)).expect("the node serves");
                let (epoch, keys) = (grant.epoch, chain.keys()[run.clone()].to_vec());
                let batch =
                    Batch { epoch, namespace: namespace.clone(), keys, context_count: 0, timeout: now };
                let first_position = Some(run.start as u32);
                let request =
                    ReserveRequest { batch, placement, first_position, store_id: 0, may_split: true };
                let reserved = blocks.reserve_run(&request, clock, || true).expect("the node is a target");
                for (reservation, key) in reserved.results.into_iter().zip(request.batch.keys) {
                    let mut reservation = reservation.expect("the key is new and the arena has room");
                    let attempt_id = context.checker.record_attempt(&namespace, key, epoch, now);
                    let (attempt, payload) =
                        (&mut context.checker.attempts[attempt_id], generate_payload(attempt_id));
                    (attempt.is_commit_possible, attempt.committed_at) = (true, Some(now));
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
