//! Probes an unavailable node and readmits it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use crate::connection::ConnectionHandle;
use crate::discovery::refresh_ring;
use crate::peer::Peer;
use crate::router::Router;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A large ring raises the longest interval, so that a client's probes of all nodes have a bounded rate.
const PROBE_INTERVAL_PER_MEMBER: Duration = Duration::from_millis(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a readmission waits for another node's ring version, and then for its ring.
const READMISSION_REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

/// Pings `peer` on `kept_connection`, then opens connections. The first that works carries the calls.
pub(crate) async fn recover_peer(
    router: Arc<Router>,
    peer: Arc<Peer>,
    kept_connection: Option<ConnectionHandle>,
) {
    let member_count = router.get_ring().members.len() as u32;
    let max_interval = MAX_PROBE_INTERVAL.max(PROBE_INTERVAL_PER_MEMBER * member_count);
    let readmit = async |connection| {
        confirm_ring(&router, &peer, max_interval / 5).await;
        peer.readmit(connection)
    };
    if let Some(connection) = kept_connection
        && let Ok(Ok(_)) = timeout(PROBE_TIMEOUT, connection.send_ping()).await
        && readmit(connection).await
    {
        return;
    }
    let mut interval = MIN_PROBE_INTERVAL;
    loop {
        sleep(interval.mul_f64(rand::random_range(0.5..1.0))).await;
        interval = (interval * 2).min(max_interval);
        let (connection, handshake) = ConnectionHandle::spawn(&router, &peer, peer.first_thread_index);
        let Ok(Ok(result)) = timeout(PROBE_TIMEOUT, handshake).await else { continue };
        if let Err(failure) = result {
            peer.record_probe_failure(failure);
        } else if readmit(connection).await {
            return;
        }
    }
}

/// Checks the ring with another node than `peer`, unless a readmission did so within `max_age`. A node
/// whose clock stood still believes in its lease; the other nodes know better.
async fn confirm_ring(router: &Arc<Router>, peer: &Peer, max_age: Duration) {
    let mut confirmed_at = router.readmission_refresh.lock().await;
    if confirmed_at.is_some_and(|time| time.elapsed() <= max_age) {
        return;
    }
    // `peer` is unavailable, so it takes no ping.
    let pong = router.get_view().peers.choose(&mut rand::rng()).and_then(|other| other.send_ping());
    let version = timeout(READMISSION_REFRESH_TIMEOUT, async { pong?.await.ok()? }).await;
    if version != Ok(Some(router.get_ring().version)) {
        _ = timeout(READMISSION_REFRESH_TIMEOUT, refresh_ring(router, Some(&peer.member.address))).await;
    }
    *confirmed_at = Some(Instant::now());
}
