//! Sends membership messages to other nodes.

use std::io::ErrorKind;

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
            // A node listens for as long as it serves.
            Err(NetError::Io(error)) if error.kind() == ErrorKind::ConnectionRefused => {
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
