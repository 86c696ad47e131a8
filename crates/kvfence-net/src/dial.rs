//! Connects to the first address of a name that works.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::NetError;
use crate::resolver::resolve_address;
use crate::socket::open_stream;

/// The time between two connection attempts to the addresses of one name.
const ATTEMPT_DELAY: Duration = Duration::from_millis(50);

/// Opens a TCP connection to `address` (`HOST:PORT`) for another protocol, with the name resolution of
/// [`connect`](crate::connect). The caller sets the timeout.
pub async fn connect_stream(address: &str) -> Result<TcpStream, NetError> {
    try_addresses(address, |target| async move { Ok(open_stream(target).await?) }).await
}

/// Returns the first success of `attempt` for the addresses of `address`. Their order is random, so that
/// retries get past silent addresses however many there are.
pub(crate) async fn try_addresses<T: Send + 'static, F>(
    address: &str,
    attempt: impl Fn(SocketAddr) -> F,
) -> Result<T, NetError>
where
    F: Future<Output = Result<T, NetError>> + Send + 'static,
{
    let mut targets = resolve_address(address).await?;
    if let [target] = targets[..] {
        return attempt(target).await;
    }
    targets.shuffle(&mut rand::rng());
    race_targets(targets, attempt).await
}

/// Starts the next attempt when one fails or after `ATTEMPT_DELAY`.
pub(crate) async fn race_targets<T: Send + 'static, F>(
    targets: Vec<SocketAddr>,
    attempt: impl Fn(SocketAddr) -> F,
) -> Result<T, NetError>
where
    F: Future<Output = Result<T, NetError>> + Send + 'static,
{
    let (mut targets, mut attempts, mut errors) = (targets.into_iter(), JoinSet::new(), Vec::new());
    loop {
        if let Some(target) = targets.next() {
            attempts.spawn(attempt(target));
        }
        match tokio::time::timeout(ATTEMPT_DELAY, attempts.join_next()).await {
            Ok(Some(result)) => match result.map_err(io::Error::other)? {
                Ok(connection) => return Ok(connection),
                Err(error) => errors.push(error),
            },
            Ok(None) => break,
            Err(_) => {}
        }
    }
    // Membership takes a refusal as proof of an exit, so any address that may hide a live server outranks it.
    let error = errors.into_iter().max_by_key(|error| match error {
        NetError::Io(error) if error.kind() == io::ErrorKind::AddrNotAvailable => 0,
        NetError::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused => 1,
        NetError::Io(_) => 2,
        _ => 3,
    });
    Err(error.unwrap_or_else(|| io::Error::other("the name has no address").into()))
}
