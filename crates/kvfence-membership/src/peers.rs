//! Sends membership messages to other nodes.

use std::io::ErrorKind;
use std::net::SocketAddr;

use kvfence_core::membership::{PeerCall, PeerReply};
use kvfence_core::message::{Reply, Request, Response};
use kvfence_net::{ClientSecurity, Connection, NetError, connect};

/// Performs `call` on `idle` or on a new connection. Returns the reply and a connection to reuse.
pub(crate) async fn call_peer(
    call: &PeerCall,
    idle: Option<Connection>,
    security: &ClientSecurity,
) -> Result<(PeerReply, Option<Connection>), NetError> {
    let mut connection = match idle {
        Some(connection) => connection,
        None => match connect(&call.address, security).await {
            Err(NetError::Io(error)) if proves_exit(error.kind(), &call.address) => {
                return Ok((PeerReply::Absent, None));
            }
            result => result?,
        },
    };
    match connection.call::<Response>(&Request::Peer(call.request.clone())).await?.reply {
        Reply::Peer(reply) => Ok((reply, Some(connection))),
        _ => Err(NetError::Protocol("the node did not accept a membership message")),
    }
}

/// A node listens for as long as it serves. Across a network, though, a firewall may refuse the connection.
fn proves_exit(error: ErrorKind, address: &str) -> bool {
    error == ErrorKind::ConnectionRefused
        && address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_refusal_on_loopback_proves_an_exit() {
        assert!(proves_exit(ErrorKind::ConnectionRefused, "127.0.0.1:7401"));
        assert!(!proves_exit(ErrorKind::TimedOut, "127.0.0.1:7401"));
        assert!(!proves_exit(ErrorKind::ConnectionRefused, "192.0.2.1:7401"));
        assert!(!proves_exit(ErrorKind::ConnectionRefused, "cache-0:7401"));
    }
}
