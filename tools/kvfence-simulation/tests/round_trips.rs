//! The round trips of a hit, counted on a link whose delay exceeds all other times.

mod support;

use std::time::Duration;

use kvfence_client::{Identity, Operation};
use kvfence_simulation::{Link, Settings, Workload};
use support::{Cluster, SECOND};

const ROUND_TRIP: Duration = Duration::from_millis(10);

#[test]
fn hit_on_the_first_targets_takes_one_round_trip() {
    let client_link = Link { delay: ROUND_TRIP / 2, ..Link::from_gigabits(100.0) };
    let mut cluster = Cluster::start(
        0,
        Settings { client_count: 0, host_cache_blocks: 0, client_link, ..Settings::new(12) },
    );
    let world = &mut cluster.world;
    let [writer, reader] = [(); 2].map(|()| world.add_clients(1, Workload::FEW_BLOCKS));
    [writer, reader].into_iter().for_each(|group| world.set_load_factor(group, 0.0));
    world.run_for(SECOND);
    let builder = Identity::builder("acme", "v1", "layout").block_tokens(1);
    let identity = builder.block_bytes(Workload::FEW_BLOCKS.block_bytes).build().unwrap();
    let derive_keys = |token, block_count| identity.derive_keys(&vec![token; block_count]).unwrap();
    let warmup_keys = derive_keys(0, 400);
    assert_eq!(world.run_call(writer, Operation::Store, warmup_keys.clone()).successful_blocks, 400);
    // This opens the reader's connections, and lets TCP's windows grow.
    (0..8).for_each(|_| _ = world.run_call(reader, Operation::Restore, warmup_keys.clone()));
    for (token, block_count) in (1..).zip([1, 8, 12, 80]) {
        let keys = derive_keys(token, block_count);
        world.run_call(writer, Operation::Store, keys.clone());
        for keys in [keys.clone(), keys.slice(block_count / 3..)] {
            for operation in [Operation::Lookup, Operation::Restore] {
                let record = world.run_call(reader, operation, keys.clone());
                let round_trip_count = record.latency.div_duration_f64(ROUND_TRIP).round();
                assert_eq!(
                    (record.successful_blocks, round_trip_count),
                    (keys.len(), 1.0),
                    "{operation:?}: {record:?}"
                );
            }
        }
    }
}
