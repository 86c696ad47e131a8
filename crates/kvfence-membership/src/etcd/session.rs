//! A connection to one etcd member.

use std::error::Error;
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

use super::wire::{
    AUTHENTICATE_METHOD, AuthenticateRequest, AuthenticateResponse, KeyRange, RANGE_METHOD, RequestOp,
    TXN_METHOD, TxnRequest,
};

/// Above the member list of the largest ring with the longest names.
const MAX_RESPONSE_BYTES: usize = 16 << 20;

/// Parts of etcd's refusals of a user or token. Its gRPC proxy, and for some of them etcd itself, sends the code `Unknown`.
const AUTHENTICATION_MESSAGES: [&str; 6] = [
    "user name is empty",
    "invalid auth token",
    "permission denied",
    "authentication failed",
    "auth store",
    "auth: revision in header is old",
];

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
    pub async fn fetch_token(
        &self,
        credentials: AuthenticateRequest,
    ) -> Result<Option<AsciiMetadataValue>, Status> {
        match self.call::<AuthenticateResponse>(AUTHENTICATE_METHOD, credentials).await {
            Ok(response) => {
                response.token.parse().map(Some).map_err(|_| Status::internal("etcd's token is not ASCII"))
            }
            Err(status) if status.message().contains("authentication is not enabled") => Ok(None),
            Err(status) => Err(status),
        }
    }

    /// Reads `probe` on the member itself. etcd's gRPC proxy would answer a
    /// plain read from its cache, so it is a transaction.
    pub async fn read_locally(&self, probe: &KeyRange) -> Result<(), Status> {
        let read = RequestOp {
            request_range: Some(KeyRange { serializable: true, ..probe.clone() }),
            ..RequestOp::default()
        };
        self.call(TXN_METHOD, TxnRequest { success: vec![read], ..TxnRequest::default() }).await
    }
}

/// Returns an error unless a working member has produced `result`.
pub fn require_answer<T>(result: Result<T, Status>) -> Result<()> {
    match result {
        Err(status) if !is_request_error(&status) => Err(describe_status(status)),
        _ => Ok(()),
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
    require_answer(session.call::<()>(RANGE_METHOD, KeyRange { serializable: true, ..probe }).await)?;
    Ok(session.channel)
}

/// Whether a working etcd member produced `status`, as opposed to a broken connection or a member
/// without a leader.
pub fn is_request_error(status: &Status) -> bool {
    matches!(status.code(), Code::InvalidArgument | Code::Unauthenticated | Code::PermissionDenied)
        || AUTHENTICATION_MESSAGES
            .iter()
            .any(|message| status.message().contains(message) && status.source().is_none())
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
