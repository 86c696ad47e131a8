//! Sends membership messages to other nodes.

use kvfence_core::frame::FrameError;
use kvfence_core::membership::{PeerCall, PeerReply};
use kvfence_core::message::{Reply, Request, Response};
use kvfence_net::{ClientSecurity, Connection, HandshakeRefusal, NetError};

/// Performs `call` on `idle` or on a new connection. Returns the reply and a connection to reuse.
pub(crate) async fn call_peer(
    call: &PeerCall,
    idle: Option<Connection>,
    security: &ClientSecurity,
) -> Result<(PeerReply, Connection), NetError> {
    let mut connection = match idle {
        Some(connection) => connection,
        None => Connection::open_as_node(&call.address, security).await?,
    };
    Ok((exchange_messages(&mut connection, call).await?, connection))
}

/// Performs the address check `call` on a new connection. An error means that the address does not lead
/// to a node of this cluster.
pub(crate) async fn check_address(call: &PeerCall, security: &ClientSecurity) -> Result<PeerReply, NetError> {
    match Connection::open_as_node(&call.address, security).await {
        Ok(mut connection) => exchange_messages(&mut connection, call).await.or(Ok(PeerReply::Declined)),
        Err(error) if may_come_from_member(&error) => Ok(PeerReply::Declined),
        Err(error) => Err(error),
    }
}

/// Performs `call` at a former member's address, which may belong to another cluster by now.
pub(crate) async fn ask_former_member(
    call: &PeerCall,
    security: &ClientSecurity,
) -> Result<PeerReply, NetError> {
    match call_peer(call, None, security).await {
        Err(NetError::Refused(HandshakeRefusal::ClusterMismatch { .. })) => Ok(PeerReply::Absent),
        result => result.map(|(reply, _)| reply),
    }
}

async fn exchange_messages(connection: &mut Connection, call: &PeerCall) -> Result<PeerReply, NetError> {
    match connection.call::<Response>(&Request::Peer(call.request.clone())).await?.reply {
        Reply::Peer(reply) => Ok(reply),
        _ => Err(NetError::Protocol("the node did not accept a membership message")),
    }
}

/// Whether `error` is a refusal that a member sends during an upgrade or a rotation of credentials, or at its connection
/// limit. A member that closes a connection without one knows that, and reports it in [`NodeHooks::take_refusal`].
///
/// [`NodeHooks::take_refusal`]: crate::NodeHooks::take_refusal
pub fn may_come_from_member(error: &NetError) -> bool {
    match error {
        NetError::Refused(HandshakeRefusal::ClusterMismatch { .. }) => false,
        NetError::Frame(error) => matches!(error, FrameError::VersionMismatch(_)),
        NetError::Io(_) => false,
        error => !error.is_closed_by_peer(),
    }
}

#[cfg(test)]
mod tests {
    use kvfence_core::frame::{HEADER_BYTES, Header, PROTOCOL_VERSION, encode_frame, seal_header};
    use kvfence_core::membership::PeerRequest;
    use kvfence_core::time::Timestamp;
    use kvfence_net::{Handshake, Role};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    /// Checks the address of a server that answers the first message with `response` and closes.
    async fn check_server(response: &[u8]) -> Result<PeerReply, NetError> {
        check_recording_server(response, &mut Vec::new()).await
    }

    async fn check_recording_server(
        response: &[u8],
        request_bytes: &mut Vec<u8>,
    ) -> Result<PeerReply, NetError> {
        request_bytes.reserve(4096);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string().into();
        let request =
            PeerRequest::CheckAddress { incarnation: 1, checker: 2, generation: Default::default() };
        let (call, security) =
            (PeerCall { address, request, sent_at: Timestamp::ZERO }, ClientSecurity::default());
        let serve = async {
            let (mut stream, _) = listener.accept().await.unwrap();
            assert!(stream.read_buf(request_bytes).await.unwrap() > 0);
            stream.write_all(response).await.unwrap();
        };
        tokio::join!(check_address(&call, &security), serve).0
    }

    fn encode_refusal(refusal: HandshakeRefusal, protocol_version: u32) -> Vec<u8> {
        let mut frame = Vec::new();
        encode_frame(&mut frame, 0, &Handshake::Refused(refusal), 0);
        seal_header(&mut frame[..HEADER_BYTES], protocol_version);
        frame
    }

    #[tokio::test]
    async fn refusal_that_a_member_can_send_passes_the_address_check() {
        for response in [
            encode_refusal(HandshakeRefusal::VersionMismatch, PROTOCOL_VERSION - 1),
            encode_refusal(HandshakeRefusal::VersionMismatch, PROTOCOL_VERSION + 1),
            encode_refusal(HandshakeRefusal::InvalidToken, PROTOCOL_VERSION),
        ] {
            assert_eq!(check_server(&response).await.unwrap(), PeerReply::Declined);
        }
    }

    /// Only a node may connect above the receiver's connection limit.
    #[tokio::test]
    async fn address_check_connects_as_a_node() {
        let mut hello = Vec::new();
        _ = check_recording_server(&[], &mut hello).await;
        let (header, bytes) = hello.split_first_chunk().unwrap();
        let message = Header::decode(header, bytes.len()).unwrap().decode_message(bytes).unwrap();
        assert!(matches!(message, Handshake::Hello { role: Role::Node, .. }));
    }

    #[tokio::test]
    async fn other_cluster_other_service_or_closing_proxy_fails_the_address_check() {
        assert!(check_server(&[]).await.is_err());
        assert!(!may_come_from_member(&NetError::Tls(std::io::ErrorKind::UnexpectedEof.into())));
        let mismatch = HandshakeRefusal::ClusterMismatch { server: "other".into(), client: "default".into() };
        assert!(check_server(&encode_refusal(mismatch, PROTOCOL_VERSION)).await.is_err());
        assert!(check_server(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n").await.is_err());
    }
}
