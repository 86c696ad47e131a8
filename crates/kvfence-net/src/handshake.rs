//! Opens a connection: checks protocol version, cluster name and credential in both directions.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kvfence_core::credential::{Claims, Rights, Side, Terms};
use kvfence_core::frame::{FrameError, may_begin_connection};
use kvfence_core::limits::MAX_RESPONSE_BYTES;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::net::TcpStream;

use crate::arrival::TimestampedReader;
use crate::capabilities::Capabilities;
use crate::credential::Credential;
use crate::dial::try_addresses;
use crate::low_water_mark::LowWaterMark;
use crate::receiver::Receiver;
use crate::sender::Sender;
use crate::socket::{
    configure_socket, limit_retransmission_time, limit_same_host_receive_buffer, limit_same_host_send_buffer,
    open_stream,
};
use crate::{ClientSecurity, Connection, HandshakeRefusal, NetError, SendQueue, ServerSecurity};

/// The messages that open a connection, in their order. Without a token, `Welcome` follows `Hello`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Handshake {
    /// The client's cluster, the claims and terms of its token, a random nonce and the optional features that it has.
    Hello {
        cluster_name: String,
        claims: Option<Claims>,
        nonce: [u8; 32],
        role: Role,
        capabilities: Capabilities,
        terms: Option<Terms>,
    },
    /// The server's random nonce.
    Challenge { nonce: [u8; 32] },
    /// The client's proofs that it holds the token's key.
    Answer { proofs: Vec<[u8; 32]> },
    /// The server's proofs that it can derive that key, and the features that both sides have.
    Welcome { proofs: Vec<[u8; 32]>, capabilities: Capabilities },
    /// The server ends the handshake.
    Refused(HandshakeRefusal),
}

/// The kind of process that opens a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// A client or a command.
    Client,
    /// Another node. With `Rights::Member`, it is accepted above the connection limit.
    Node,
}

const UNEXPECTED_MESSAGE: NetError = NetError::Protocol("unexpected handshake message");

async fn send(connection: &mut Connection, message: &Handshake) -> Result<(), NetError> {
    connection.sender.queue(0, message, 0);
    Ok(connection.sender.flush().await?)
}

async fn exchange(connection: &mut Connection, message: &Handshake) -> Result<Handshake, NetError> {
    send(connection, message).await?;
    receive_answer(connection).await
}

async fn receive_answer(connection: &mut Connection) -> Result<Handshake, NetError> {
    match connection.receiver.receive().await?.message {
        Handshake::Refused(refusal) => Err(refusal.into()),
        message => Ok(message),
    }
}

/// Connects to `address` (`HOST:PORT`) and completes the handshake. The caller sets the timeout.
///
/// If the host has several addresses, the first one to complete the handshake is used, because a paused
/// node still accepts TCP connections. A name lookup that outlasts the timeout serves the next call.
pub async fn connect(address: &str, security: &ClientSecurity) -> Result<Connection, NetError> {
    let attempt = |target| connect_target(target, address.to_owned(), security.clone(), Role::Client, None);
    Ok(try_addresses(address, attempt).await?.0)
}

impl Connection {
    /// Like [`connect`], for a node. Another node accepts it above its connection limit.
    pub async fn open_as_node(address: &str, security: &ClientSecurity) -> Result<Self, NetError> {
        let attempt = |target| connect_target(target, address.to_owned(), security.clone(), Role::Node, None);
        Ok(try_addresses(address, attempt).await?.0)
    }

    /// Like [`connect`], but only to `target`, which is one of the addresses that `address` resolves to.
    pub async fn open_to_target(
        target: SocketAddr,
        address: &str,
        security: &ClientSecurity,
    ) -> Result<Self, NetError> {
        Ok(connect_target(target, address.to_owned(), security.clone(), Role::Client, None).await?.0)
    }

    /// Like [`connect`], but sets `has_progress` after each round trip before the last, and also returns the send queue.
    ///
    /// Closing this connection, also by the exit of the process, discards unsent data and sends one reset. An orderly
    /// close takes up to four segments and repeats them, which saturates the nodes when thousands of clients exit.
    pub async fn open_observed(
        address: &str,
        security: &ClientSecurity,
        has_progress: &Arc<AtomicBool>,
    ) -> Result<(Self, SendQueue), NetError> {
        let attempt = |target| {
            connect_target(
                target,
                address.to_owned(),
                security.clone(),
                Role::Client,
                Some(has_progress.clone()),
            )
        };
        try_addresses(address, attempt).await
    }
}

/// Only [`Connection::open_observed`] passes `has_progress`.
async fn connect_target(
    target: SocketAddr,
    address: String,
    security: ClientSecurity,
    role: Role,
    has_progress: Option<Arc<AtomicBool>>,
) -> Result<(Connection, SendQueue), NetError> {
    let record_progress = || has_progress.iter().for_each(|flag| flag.store(true, Ordering::Relaxed));
    let stream = open_stream(target).await?;
    record_progress();
    if has_progress.is_some() {
        SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
    }
    limit_same_host_send_buffer(&stream)?;
    let (low_water_mark, send_queue) = (LowWaterMark::new(&stream), SendQueue::new(&stream));
    let mut connection = match &security.tls {
        Some(tls) => {
            let endpoint = tls.create_endpoint(&address).map_err(NetError::Tls)?;
            let (reader, writer) = stream.into_split();
            Connection::open_tls(endpoint, Box::new(reader), writer).await.inspect(|_| record_progress())?
        }
        None => Connection::from_stream(stream),
    };
    let (client_nonce, token) = (rand::random(), security.get_token());
    let claims = token.as_ref().map(|token| token.claims().clone());
    let hello = Handshake::Hello {
        cluster_name: security.cluster_name.clone(),
        claims,
        nonce: client_nonce,
        role,
        capabilities: Capabilities::SUPPORTED,
        terms: token.as_ref().and_then(|token| token.terms()),
    };
    send(&mut connection, &hello).await?;
    let answer = receive_answer(&mut connection).await.map_err(|error| match error {
        NetError::Closed if security.tls.is_none() => io::Error::new(
            io::ErrorKind::ConnectionAborted,
            "the server closed the connection in the handshake; it may require TLS",
        )
        .into(),
        error => error,
    });
    let capabilities = match (answer?, &token) {
        (Handshake::Welcome { capabilities, .. }, None) => capabilities,
        (Handshake::Challenge { nonce }, Some(token)) => {
            record_progress();
            let nonces = [client_nonce, nonce];
            let answer = Handshake::Answer { proofs: token.create_proofs(Side::Client, &nonces) };
            match exchange(&mut connection, &answer).await? {
                Handshake::Welcome { proofs, capabilities }
                    if token.verify_proofs(Side::Server, &nonces, &proofs) =>
                {
                    capabilities
                }
                _ => return Err(HandshakeRefusal::InvalidToken.into()),
            }
        }
        _ => return Err(UNEXPECTED_MESSAGE),
    };
    connection.receiver.set_capabilities(capabilities);
    connection.receiver.set_message_limit(MAX_RESPONSE_BYTES);
    connection.receiver.set_low_water_mark(low_water_mark);
    Ok((connection, send_queue))
}

async fn open_accepted_stream(stream: TcpStream, security: &ServerSecurity) -> Result<Connection, NetError> {
    configure_socket(&stream)?;
    limit_retransmission_time(&stream);
    limit_same_host_receive_buffer(&stream)?;
    // TLS would give another protocol the same error as a peer without TLS.
    let mut first_byte = [0];
    if security.tls.is_some()
        && stream.peek(&mut first_byte).await? > 0
        && !may_begin_connection(first_byte[0])
    {
        return Err(FrameError::BadMagic.into());
    }
    let low_water_mark = LowWaterMark::new(&stream);
    let (reader, writer) = stream.into_split();
    let (reader, arrival_time) = TimestampedReader::new(reader);
    let mut connection = match &security.tls {
        Some(tls) => {
            let endpoint = tls.create_endpoint().map_err(NetError::Tls)?;
            Connection::open_tls(endpoint, Box::new(reader), writer).await?
        }
        None => Connection { receiver: Receiver::new(Box::new(reader)), sender: Sender::from_plain(writer) },
    };
    connection.receiver.set_arrival_time(arrival_time);
    connection.receiver.set_low_water_mark(low_water_mark);
    Ok(connection)
}

/// Answers the handshake of an accepted stream with `refusal`. The caller sets the timeout.
pub async fn refuse(
    stream: TcpStream,
    security: &ServerSecurity,
    refusal: HandshakeRefusal,
) -> Result<(), NetError> {
    let mut connection = open_accepted_stream(stream, security).await?;
    // Closing a socket with an unread `Hello` would reset the connection and could lose the refusal.
    _ = connection.receiver.receive::<Handshake>().await;
    send(&mut connection, &Handshake::Refused(refusal)).await
}

/// Completes the handshake of an accepted stream and returns the client's verified claims. The
/// caller sets the timeout.
pub async fn accept(stream: TcpStream, security: &ServerSecurity) -> Result<(Connection, Claims), NetError> {
    accept_with_credential(stream, security, false).await.map(|(connection, claims, _)| (connection, claims))
}

/// Like [`accept`], and also returns what has authenticated the client. With `is_above_limit`, it
/// accepts only a node.
pub(crate) async fn accept_with_credential(
    stream: TcpStream,
    security: &ServerSecurity,
    is_above_limit: bool,
) -> Result<(Connection, Claims, Option<Credential>), NetError> {
    let mut connection = open_accepted_stream(stream, security).await?;
    let error = match authenticate_client(&mut connection, security, is_above_limit).await {
        Ok((claims, credential)) => return Ok((connection, claims, credential)),
        Err(error) => error,
    };
    let refusal = match &error {
        NetError::Refused(refusal) => refusal.clone(),
        // The client learns this server's version from the refusal's header.
        NetError::Frame(FrameError::VersionMismatch(_)) => HandshakeRefusal::VersionMismatch,
        _ => return Err(error),
    };
    _ = send(&mut connection, &Handshake::Refused(refusal)).await;
    Err(error)
}

async fn authenticate_client(
    connection: &mut Connection,
    security: &ServerSecurity,
    is_above_limit: bool,
) -> Result<(Claims, Option<Credential>), NetError> {
    let frame = connection.receiver.receive().await?;
    let Handshake::Hello { cluster_name, claims, nonce, role, capabilities, terms } = frame.message else {
        return Err(UNEXPECTED_MESSAGE);
    };
    let has_member_rights = claims.as_ref().is_none_or(|claims| claims.rights >= Rights::Member);
    if is_above_limit && !(role == Role::Node && has_member_rights) {
        return Err(HandshakeRefusal::ConnectionLimit.into());
    }
    if cluster_name != security.cluster_name {
        let server = security.cluster_name.clone();
        return Err(HandshakeRefusal::ClusterMismatch { server, client: cluster_name }.into());
    }
    let (claims, proofs, credential) = match (&security.secrets, claims) {
        (None, None) => (Claims::UNRESTRICTED, Vec::new(), None),
        (None, Some(_)) => return Err(HandshakeRefusal::MissingSecret.into()),
        (Some(_), None) => return Err(HandshakeRefusal::MissingToken.into()),
        (Some(secrets), Some(claims)) => {
            let nonces = [nonce, rand::random()];
            let proven_secrets =
                match exchange(connection, &Handshake::Challenge { nonce: nonces[1] }).await? {
                    Handshake::Answer { proofs } => secrets.select_proven(&claims, terms, &nonces, &proofs),
                    _ => None,
                };
            let secrets = proven_secrets.ok_or(HandshakeRefusal::InvalidToken)?;
            let token = secrets.derive_token_with_terms(claims.clone(), terms);
            let credential = Credential::new(secrets, &token);
            // Only a holder of the token learns that it has expired or is revoked.
            credential.check_validity(security)?;
            (claims, token.create_proofs(Side::Server, &nonces), Some(credential))
        }
    };
    let capabilities = Capabilities(capabilities.0 & Capabilities::SUPPORTED.0);
    connection.receiver.set_capabilities(capabilities);
    send(connection, &Handshake::Welcome { proofs, capabilities }).await?;
    Ok((claims, credential))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::dial::race_targets;

    #[tokio::test]
    async fn name_with_a_silent_and_a_closed_address_connects_to_the_live_one() {
        let [silent, live] =
            [(); 2].map(|()| crate::bind_listener("127.0.0.1:0", &ServerSecurity::default()).unwrap());
        let closed = tokio::net::TcpSocket::new_v4().unwrap();
        closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let targets = [silent.local_addr(), closed.local_addr(), live.local_addr()].map(Result::unwrap);
        let server = async {
            let (stream, _) = tokio::net::TcpListener::from_std(live).unwrap().accept().await.unwrap();
            accept(stream, &ServerSecurity::default()).await
        };
        let attempt = |target| {
            connect_target(target, "cache.test:1".into(), ClientSecurity::default(), Role::Client, None)
        };
        let both = async { tokio::join!(race_targets(targets.into(), attempt), server) };
        let (client, server) = tokio::time::timeout(Duration::from_secs(30), both).await.unwrap();
        assert!(client.is_ok() && server.is_ok());
    }

    #[tokio::test]
    async fn accepted_connection_has_a_timeout_for_unacknowledged_data() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        let socket = socket2::SockRef::from(&stream).try_clone().unwrap();
        let _connection = open_accepted_stream(stream, &ServerSecurity::default()).await.unwrap();
        assert_eq!(socket.tcp_user_timeout().unwrap(), Some(Duration::from_secs(60)));
    }
}
