//! Terminates the TLS of connections between nodes, so that their moves can be recorded.

use std::sync::Arc;

use anyhow::{Result, ensure};
use rcgen::{CertifiedKey, KeyPair};
use rustls::server::Acceptor;
use tokio::io::AsyncReadExt;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::flow::{READ_BYTES, Reader, Stream};

/// The TLS server name that only nodes send. It distinguishes their connections from those of clients.
pub const PEER_SERVER_NAME: &str = "peer.kvfence.test";

/// Both sides of a terminated connection.
#[derive(Clone)]
pub struct PeerTls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

impl PeerTls {
    /// `certified` is the self-signed certificate of the nodes, and must be valid for [`PEER_SERVER_NAME`].
    pub fn new(certified: &CertifiedKey<KeyPair>) -> Result<Self> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let certificate = certified.cert.der();
        let key = certified.signing_key.serialize_der().try_into().map_err(anyhow::Error::msg)?;
        let server_config = rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![certificate.clone()], key)?;
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certificate.clone())?;
        let client_config = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { acceptor: Arc::new(server_config).into(), connector: Arc::new(client_config).into() })
    }

    /// Returns the plain-text streams of `client` and `server` if `client` is a node, and otherwise the
    /// encrypted streams from their first byte. The flag says whether they are plain text.
    pub(super) async fn terminate_if_peer(
        &self,
        mut client: Stream,
        server: Stream,
    ) -> Result<(Stream, Stream, bool)> {
        let (hello_bytes, is_peer) = read_client_hello(&mut client.reader).await?;
        client.reader = Box::new(std::io::Cursor::new(hello_bytes).chain(client.reader));
        if !is_peer {
            return Ok((client, server, false));
        }
        // The server is first, so that the client's handshake waits for a paused node.
        let server = tokio::io::join(server.reader, server.writer);
        let server = self.connector.connect(PEER_SERVER_NAME.try_into()?, server).await?;
        let client = self.acceptor.accept(tokio::io::join(client.reader, client.writer)).await?;
        Ok((tokio::io::split(client).into(), tokio::io::split(server).into(), true))
    }
}

/// Returns the bytes that were read from `reader`, and whether the ClientHello has [`PEER_SERVER_NAME`].
async fn read_client_hello(reader: &mut Reader) -> Result<(Vec<u8>, bool)> {
    let (mut bytes, mut parsed_bytes, mut acceptor) = (Vec::new(), 0, Acceptor::default());
    loop {
        if parsed_bytes == bytes.len() {
            bytes.reserve(READ_BYTES);
            ensure!(reader.read_buf(&mut bytes).await? > 0, "the connection closed before its ClientHello");
        }
        parsed_bytes += acceptor.read_tls(&mut &bytes[parsed_bytes..])?;
        if let Some(accepted) = acceptor.accept().map_err(|(error, _)| error)? {
            return Ok((bytes, accepted.client_hello().server_name() == Some(PEER_SERVER_NAME)));
        }
    }
}
