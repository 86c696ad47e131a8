//! TLS settings, which follow their PEM files.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::watched::{Watched, read_file};

fn describe_error(path: &Path, error: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("cannot use TLS file {}: {error}", path.display()))
}

fn read_pem_file(path: &Path) -> io::Result<Vec<u8>> {
    read_file(path).map_err(|error| describe_error(path, error))
}

fn load_certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    match CertificateDer::pem_slice_iter(&read_pem_file(path)?).collect::<Result<Vec<_>, _>>() {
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

fn load_client_config(authority_file: &Path) -> io::Result<rustls::ClientConfig> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in load_certificates(authority_file)? {
        roots.add(certificate).map_err(|error| describe_error(authority_file, error))?;
    }
    Ok(rustls::ClientConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .with_root_certificates(roots)
        .with_no_client_auth())
}

/// Fails if the key does not belong to the certificate, as between the updates of the two files.
fn load_server_config(certificate_file: &Path, key_file: &Path) -> io::Result<rustls::ServerConfig> {
    let key = PrivateKeyDer::from_pem_slice(&read_pem_file(key_file)?);
    let key = key.map_err(|error| describe_error(key_file, error))?;
    rustls::ServerConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .with_no_client_auth()
        .with_single_cert(load_certificates(certificate_file)?, key)
        .map_err(|error| describe_error(certificate_file, error))
}

/// The authorities that a client trusts.
#[derive(Clone, Debug)]
pub struct ClientTls {
    config: Watched<rustls::ClientConfig>,
    server_name: Option<ServerName<'static>>,
}

impl ClientTls {
    /// Trusts the certificates in `authority_file`, and keeps following that file. A server's certificate
    /// must be valid for `server_name` or, without one, for the host of its address.
    pub fn load(authority_file: &Path, server_name: Option<&str>) -> io::Result<Self> {
        let config = Watched::load(&[authority_file], |paths| load_client_config(&paths[0]))?;
        Ok(Self { config, server_name: server_name.map(parse_server_name).transpose()? })
    }

    pub(crate) async fn connect(&self, address: &str, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = self.server_name.clone().map_or_else(|| parse_server_name(host), Ok)?;
        Ok(TlsConnector::from(self.config.get()).connect(name, stream).await?.into())
    }
}

fn parse_server_name(name: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(name.to_owned()).map_err(|error| {
        io::Error::new(io::ErrorKind::InvalidInput, format!("TLS server name {name:?}: {error}"))
    })
}

/// A server's certificate and key.
#[derive(Clone, Debug)]
pub struct ServerTls(Watched<rustls::ServerConfig>);

impl ServerTls {
    /// Loads a certificate chain and its private key, and keeps following both files.
    pub fn load(certificate_file: &Path, key_file: &Path) -> io::Result<Self> {
        Watched::load(&[certificate_file, key_file], |paths| load_server_config(&paths[0], &paths[1]))
            .map(Self)
    }

    pub(crate) async fn accept(&self, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        Ok(TlsAcceptor::from(self.0.get()).accept(stream).await?.into())
    }
}
