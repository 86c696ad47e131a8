//! A connection to one etcd member.

use std::future::ready;
use std::io;
use std::net::SocketAddr;

use anyhow::{Result, anyhow};
use hyper_util::rt::TokioIo;
use prost::Message;
use tonic::client::Grpc;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

use super::wire::{AUTHENTICATE_METHOD, AuthenticateRequest, AuthenticateResponse, KeyRange, RANGE_METHOD};

/// Above the member list of the largest ring with the longest names.
const MAX_RESPONSE_BYTES: usize = 16 << 20;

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

/// Connects to `target`, and checks that it answers a local read of `probe` while it has a leader.
///
/// The channel fails once its TCP connection ends. By default a channel reconnects silently, which would hide a restart
/// of etcd from the protocol.
pub async fn open_channel(endpoint: &Endpoint, target: SocketAddr, probe: KeyRange) -> Result<Channel> {
    let mut stream = Some(TokioIo::new(kvfence_net::connect_stream(&target.to_string()).await?));
    let connector = tower::service_fn(move |_| {
        ready(stream.take().ok_or(io::Error::from(io::ErrorKind::ConnectionReset)))
    });
    let session = Session { channel: endpoint.connect_with_connector(connector).await?, token: None };
    match session.call::<()>(RANGE_METHOD, KeyRange { serializable: true, ..probe }).await {
        Err(status) if !is_request_error(&status) => Err(describe_status(status)),
        _ => Ok(session.channel),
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

    #[test]
    fn outdated_json_web_token_is_a_request_error() {
        // etcd 3.4.16 and 3.5.0 send the first message, and later releases the second.
        for message in ["auth: revision in header is old", "etcdserver: revision of auth store is old"] {
            assert!(is_request_error(&Status::unknown(message)), "{message}");
        }
        assert!(!is_request_error(&Status::unknown("transport error")));
    }
}
