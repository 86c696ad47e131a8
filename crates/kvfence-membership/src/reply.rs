//! Tells a reply that waits in the queue of a slow link from one that is lost. `journal/incoming-queue.md` has the
//! measurements.
//!
//! A link delivers in order, so a handshake that began after the request cannot pass a queued reply. **A transaction is
//! abandoned early only once a new connection works.** Behind a queue, that would take several times as long as the reply.
//! etcd can also be slow only in its commits, so there a connection works once it has committed an empty transaction.

use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::sleep;

/// Returns the output of `reply`. From the end of `overdue` on, it also calls `connect` until that succeeds. It then
/// fails, and leaves the new connection in `replacement`.
pub(crate) async fn wait_for_reply<Reply, Connection, Attempt: Future<Output = Result<Connection>>>(
    reply: impl Future<Output = Reply>,
    overdue: impl Future<Output = ()>,
    mut connect: impl FnMut() -> Attempt,
    replacement: &mut Option<Connection>,
    request_timeout: Duration,
) -> Result<Reply> {
    // The lease of the previous heartbeat ends this long after the next one is due.
    let max_wait = request_timeout * 9 / 2;
    let reconnect = async {
        overdue.await;
        loop {
            if let Ok(connection) = connect().await {
                return connection;
            }
            sleep(request_timeout / 5).await;
        }
    };
    tokio::select! {
        biased;
        reply = reply => Ok(reply),
        connection = reconnect => {
            *replacement = Some(connection);
            bail!("a new connection was opened first");
        }
        () = sleep(max_wait) => bail!("timed out after {max_wait:?}"),
    }
}

#[cfg(test)]
mod tests {
    use anyhow::ensure;
    use tokio::time::Instant;

    use super::*;

    /// The reply is overdue after 1 s. Returns whether it arrived, whether a new connection did, and the wait in ms.
    async fn run_wait(reply_ms: u64, connectable_ms: u64) -> (bool, bool, u128) {
        let (started_at, second, mut replacement) = (Instant::now(), Duration::from_secs(1), None);
        let connect = || async {
            ensure!(started_at.elapsed() >= Duration::from_millis(connectable_ms), "no connection");
            Ok(())
        };
        let reply = sleep(Duration::from_millis(reply_ms));
        let result = wait_for_reply(reply, sleep(second), connect, &mut replacement, second).await;
        (result.is_ok(), replacement.is_some(), started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_new_connection_or_the_end_of_the_lease_ends_the_wait() {
        assert_eq!(run_wait(900, 0).await, (true, false, 900));
        assert_eq!(run_wait(3700, 3700).await, (true, false, 3700));
        assert_eq!(run_wait(9000, 0).await, (false, true, 1000));
        assert_eq!(run_wait(9000, 2900).await, (false, true, 3000));
        assert_eq!(run_wait(9000, 9000).await, (false, false, 4500));
    }
}
