//! The end of a generation empties the cache, so only a store that has lost a write may cause it.

mod support;

use std::time::Duration;

use kvfence_simulation::{Fault, Link, STORE_HOST, Settings};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::{Cluster, SECOND, create_etcd_settings};

#[test]
fn delays_pauses_partitions_and_restarts_end_no_generation() {
    for (seed, node_count) in (0..16).zip([2, 3, 4, 10].into_iter().cycle()) {
        let settings = Settings { client_count: 0, ..create_etcd_settings(node_count) };
        let (mut cluster, mut random) = (Cluster::start(seed, settings), SmallRng::seed_from_u64(seed));
        let generation = cluster.world.read_ring().version.generation;
        for _ in 0..40 {
            let host = cluster.hosts[random.random_range(0..node_count)];
            let duration = Duration::from_millis(random.random_range(100..8000));
            let link = Link { delay: duration / 20, ..Settings::new(0).node_link };
            let fault = match random.random_range(0..8) {
                0 => Fault::Pause(host, duration),
                1 => Fault::Cut(vec![host], vec![STORE_HOST], duration),
                2 => Fault::Isolate(vec![host], duration),
                3 => Fault::Isolate(vec![STORE_HOST], duration),
                4 => Fault::SetLink(host, link),
                5 => Fault::SetLink(STORE_HOST, link),
                6 => Fault::Drain(host),
                _ => Fault::Restart(host),
            };
            cluster.apply_fault(fault, SECOND * random.random_range(0..4));
        }
        cluster.world.run_for(SECOND * 10);
        assert_eq!(cluster.world.read_ring().version.generation, generation, "seed {seed}");
    }
}
