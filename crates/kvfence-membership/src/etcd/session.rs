//! A connection to one etcd member.

use std::future::ready;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use hyper_util::rt::TokioIo;
use prost::Message;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio_util::io::InspectReader;
use tonic::client::Grpc;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

use super::wire::{
    AUTHENTICATE_METHOD, AuthenticateRequest, AuthenticateResponse, HEALTH_METHOD, KeyRange, RANGE_METHOD,
};

/// Above the member list of the largest ring with the longest names.
const MAX_RESPONSE_BYTES: usize = 16 << 20;
const MAX_PARTITION_DURATION: Duration = Duration::from_secs(3600);
/// Keeps an idle connection in the tables of firewalls, and lets it outlast a partition of an hour. Linux permits
/// no more probes.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(30))
    .with_retries(127);

#[derive(Clone)]
pub struct Session {
    pub channel: Channel,
    pub token: Option<AsciiMetadataValue>,
}

impl Session {
    /// Performs one unary call. A member without a leader fails it at once.
    pub async fn call<R: Message + Default + 'static>(
        &self,
        method: &'static str,
        message: impl Message + 'static,
    ) -> Result<R, Status> {
        let mut request = Request::new(message);
        request.metadata_mut().insert("hasleader", AsciiMetadataValue::from_static("true"));
        if let Some(token) = &self.token {
            request.metadata_mut().insert("token", token.clone());
        }
        let mut client = Grpc::new(self.channel.clone()).max_decoding_message_size(MAX_RESPONSE_BYTES);
        client.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        let path = method.parse().expect("method names are valid paths");
        Ok(client.unary(request, path, ProstCodec::default()).await?.into_inner())
    }

    /// Returns a token, or `None` if etcd has authentication disabled. Each member expires a token separately.
    pub async fn fetch_token(&self, credentials: AuthenticateRequest) -> Result<Option<AsciiMetadataValue>> {
        match self.call::<AuthenticateResponse>(AUTHENTICATE_METHOD, credentials).await {
            Ok(response) => Ok(Some(response.token.parse()?)),
            Err(status) if status.message().contains("authentication is not enabled") => Ok(None),
            Err(status) => Err(describe_status(status)),
        }
    }
}

/// A channel that fails once its TCP connection ends. By default a channel reconnects silently, which
/// would hide a restart of etcd from the protocol.
#[derive(Clone)]
pub struct MemberConnection {
    pub channel: Channel,
    pub endpoint: Arc<Endpoint>,
    pub target: SocketAddr,
    /// Owned by the stream, which the HTTP/2 task drops when the connection ends.
    stream_guard: Weak<()>,
}

impl MemberConnection {
    /// Connects, and checks that the member answers `probe`.
    pub async fn open(endpoint: Endpoint, target: SocketAddr, probe: KeyRange) -> Result<Self> {
        let connection = Self::connect(endpoint, target).await?;
        tokio::try_join!(
            probe_member(connection.channel.clone(), probe),
            refuse_grpc_proxy(connection.channel.clone())
        )?;
        Ok(connection)
    }

    /// Connects without a request.
    pub async fn connect(endpoint: Endpoint, target: SocketAddr) -> Result<Self> {
        let stream = open_stream(target).await?;
        let guard = Arc::new(());
        let stream_guard = Arc::downgrade(&guard);
        let mut stream =
            Some(TokioIo::new(InspectReader::new(stream, move |_| _ = Arc::strong_count(&guard))));
        let connector = tower::service_fn(move |_| {
            ready(stream.take().ok_or(io::Error::from(io::ErrorKind::ConnectionReset)))
        });
        let channel = endpoint.connect_with_connector(connector).await?;
        Ok(Self { channel, endpoint: Arc::new(endpoint), target, stream_guard })
    }

    /// Whether the connection has not ended. This sends nothing.
    pub fn is_open(&self) -> bool {
        self.stream_guard.strong_count() > 0
    }
}

async fn open_stream(target: SocketAddr) -> Result<TcpStream> {
    let stream = kvfence_net::connect_stream(&target.to_string()).await?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    kvfence_net::retransmit_until(&stream, MAX_PARTITION_DURATION)?;
    Ok(stream)
}

/// etcd's gRPC proxy keeps its connections open through a restore, and so hides it. Unlike a member, it has no health service.
async fn refuse_grpc_proxy(channel: Channel) -> Result<()> {
    let result = Session { channel, token: None }.call::<()>(HEALTH_METHOD, ()).await;
    ensure!(
        !result.is_err_and(|status| status.code() == Code::Unimplemented),
        "this is a gRPC proxy, which would hide a restore of etcd; set --membership to the members or to a TCP proxy"
    );
    Ok(())
}

/// Checks that the member answers a local read of `range` while it has a leader.
pub async fn probe_member(channel: Channel, range: KeyRange) -> Result<()> {
    let session = Session { channel, token: None };
    match session.call::<()>(RANGE_METHOD, KeyRange { serializable: true, ..range }).await {
        Err(status) if !is_request_error(&status) => Err(describe_status(status)),
        _ => Ok(()),
    }
}

/// Whether a working etcd member produced `status`, as opposed to a broken connection or a member
/// without a leader.
pub fn is_request_error(status: &Status) -> bool {
    matches!(status.code(), Code::InvalidArgument | Code::Unauthenticated | Code::PermissionDenied)
        || status.message().contains("auth store")
        || status.message().contains("auth: revision in header is old")
}

pub fn describe_status(status: Status) -> anyhow::Error {
    let causes = anyhow::Chain::new(&status).skip(1).map(|cause| format!(": {cause}"));
    anyhow!("{}{}", status.message(), causes.collect::<String>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn kernel_keeps_an_idle_connection_through_a_partition_of_an_hour() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = open_stream(listener.local_addr().unwrap()).await.unwrap();
        let socket = SockRef::from(&stream);
        let timeout = socket.tcp_keepalive_interval().unwrap() * socket.tcp_keepalive_retries().unwrap();
        assert!(timeout >= Duration::from_secs(3600), "{timeout:?}");
        assert_eq!(socket.tcp_user_timeout().unwrap(), Some(Duration::from_secs(3600)));
    }

    #[test]
    fn outdated_json_web_token_is_a_request_error() {
        // etcd 3.4.16 and 3.5.0 send the first message, and later releases the second.
        for message in ["auth: revision in header is old", "etcdserver: revision of auth store is old"] {
            assert!(is_request_error(&Status::unknown(message)), "{message}");
        }
        assert!(!is_request_error(&Status::unknown("transport error")));
    }
}
