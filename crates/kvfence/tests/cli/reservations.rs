//! One tenant's unfinished writes leave room for those of the others.

use kvfence_core::keys::BlockKey;
use kvfence_core::message::{Reply, Request, ReserveOutcome};

use crate::max_age::NodeConnection;
use crate::support::start_cluster_with_flags;

#[test]
fn tenant_with_many_connections_does_not_take_all_reservations() {
    let cluster = start_cluster_with_flags(1, "--memory 512MiB");
    let mut connections = Vec::new();
    let mut reserve_block = |tenant: &str, key: u8| {
        let mut connection = NodeConnection::open(&cluster.nodes[0].address);
        let mut batch = connection.create_batch(BlockKey([key; 32]));
        (batch.namespace.tenant, batch.namespace.block_bytes) = (tenant.into(), 64 << 20);
        let reply = connection.call(Request::Reserve { batch, first_position: None, store_id: 0 });
        connections.push(connection);
        matches!(reply, Reply::Reserved { outcomes, .. } if matches!(outcomes[..], [ReserveOutcome::Granted(_)]))
    };
    let granted_count = (0..6).filter(|&key| reserve_block("acme", key)).count();
    assert!(reserve_block("globex", 0), "acme has {granted_count} reservations");
    assert_eq!(granted_count, 3);
}

#[test]
#[should_panic(expected = "QuotaExceeded")]
fn write_succeeds_while_unfinished_writes_fill_the_quota() {
    let cluster = start_cluster_with_flags(1, "--tenant-quota acme=4KiB");
    let mut connection = NodeConnection::open(&cluster.nodes[0].address);
    for key in 0..2 {
        let batch = connection.create_batch(BlockKey([key; 32]));
        let reply = connection.call(Request::Reserve { batch, first_position: None, store_id: 0 });
        let Reply::Reserved { outcomes, .. } = reply else { panic!("{reply:?}") };
        assert!(matches!(outcomes[..], [ReserveOutcome::Granted(_)]), "{outcomes:?}");
    }
}
