//! TLS settings, loaded from PEM files.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

fn describe_error(path: &Path, error: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("cannot use TLS file {}: {error}", path.display()))
}

fn load_certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    match CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(certificates) if certificates.is_empty() => Err(describe_error(path, "it has no certificate")),
        result => result.map_err(|error| describe_error(path, error)),
    }
}

/// Returns the default algorithms with AES-128-GCM first, which is the fastest of them.
fn create_provider() -> Arc<rustls::crypto::CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

/// The authorities that a client trusts.
#[derive(Clone, Debug)]
pub struct ClientTls {
    config: Arc<rustls::ClientConfig>,
    server_name: Option<ServerName<'static>>,
}

impl ClientTls {
    /// Trusts the certificates in `authority_file`. A server's certificate must be valid for
    /// `server_name` or, without one, for the host of its address.
    pub fn load(authority_file: &Path, server_name: Option<&str>) -> io::Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        for certificate in load_certificates(authority_file)? {
            roots.add(certificate).map_err(|error| describe_error(authority_file, error))?;
        }
        let config = rustls::ClientConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self { config: Arc::new(config), server_name: server_name.map(parse_server_name).transpose()? })
    }

    pub(crate) async fn connect(&self, address: &str, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = self.server_name.clone().map_or_else(|| parse_server_name(host), Ok)?;
        Ok(TlsConnector::from(self.config.clone()).connect(name, stream).await?.into())
    }
}

fn parse_server_name(name: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(name.to_owned()).map_err(|error| {
        io::Error::new(io::ErrorKind::InvalidInput, format!("TLS server name {name:?}: {error}"))
    })
}

/// A server's certificate and key.
#[derive(Clone, Debug)]
pub struct ServerTls(Arc<rustls::ServerConfig>);

impl ServerTls {
    /// Loads a certificate chain and its private key.
    pub fn load(certificate_file: &Path, key_file: &Path) -> io::Result<Self> {
        let key = PrivateKeyDer::from_pem_file(key_file).map_err(|error| describe_error(key_file, error))?;
        let config = rustls::ServerConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_single_cert(load_certificates(certificate_file)?, key)
            .map_err(|error| describe_error(certificate_file, error))?;
        Ok(Self(Arc::new(config)))
    }

    pub(crate) async fn accept(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        Ok(TlsAcceptor::from(self.0.clone()).accept(stream).await?.into())
    }
}
