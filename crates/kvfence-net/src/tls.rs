//! TLS settings, which follow their PEM files.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fmt, io};

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::UnbufferedServerConnection;

use crate::certificate_check::CertificateCheck;
use crate::tls_endpoint::{Endpoint, Side};
use crate::watched::{Watched, read_file};

fn describe_error(path: &Path, error: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("cannot use TLS file {}: {error}", path.display()))
}

fn read_pem_file(path: &Path) -> io::Result<Vec<u8>> {
    let bytes = read_file(path).map_err(|error| describe_error(path, error))?;
    // The parser takes a part of a first line for text between the sections.
    let last_line = bytes.trim_ascii_end().rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
    if !last_line.is_empty() && b"-----BEGIN ".starts_with(last_line) {
        return Err(describe_error(path, "it ends in the first line of a section"));
    }
    Ok(bytes)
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

fn load_authorities(authority_file: &Path) -> io::Result<rustls::RootCertStore> {
    let mut roots = rustls::RootCertStore::empty();
    for certificate in load_certificates(authority_file)? {
        roots.add(certificate).map_err(|error| describe_error(authority_file, error))?;
    }
    Ok(roots)
}

fn load_client_config(authority_file: &Path) -> io::Result<rustls::ClientConfig> {
    Ok(rustls::ClientConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_root_certificates(load_authorities(authority_file)?)
        .with_no_client_auth())
}

struct ServerConfig {
    config: Arc<rustls::ServerConfig>,
    chain_length: usize,
}

/// Fails if the key does not belong to the certificate, as between the updates of the two files.
fn load_server_config(
    certificate_file: &Path,
    key_file: &Path,
    previous: Option<&ServerConfig>,
) -> io::Result<ServerConfig> {
    let chain = load_certificates(certificate_file)?;
    let chain_length = chain.len();
    if let Some(previous) = previous.filter(|previous| chain_length < previous.chain_length) {
        let evidence = format!(
            "it may be incomplete, because its chain has {chain_length} certificates and had {}; with \
             --tls-authority-file, a shorter chain is verified instead",
            previous.chain_length
        );
        return Err(describe_error(certificate_file, evidence));
    }
    let key = PrivateKeyDer::from_pem_slice(&read_pem_file(key_file)?);
    let key = key.map_err(|error| describe_error(key_file, error))?;
    let config = rustls::ServerConfig::builder_with_provider(create_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .map_err(|error| describe_error(certificate_file, error))?;
    Ok(ServerConfig { config: Arc::new(config), chain_length })
}

/// Returns a function that loads a certificate file and a key file, and applies `check` after its first call.
fn create_checked_loader(
    check: CertificateCheck,
) -> impl Fn(&[PathBuf], Option<&ServerConfig>) -> io::Result<ServerConfig> {
    let (is_loaded, has_server_name) = (AtomicBool::new(false), AtomicBool::new(false));
    move |paths, previous| {
        // A chain that reaches an authority is complete.
        let previous = previous.filter(|_| check.authority_file.is_none());
        let config = load_server_config(&paths[0], &paths[1], previous)?;
        let chain = load_certificates(&paths[0])?;
        let name_result = check.verify_name(&chain[0]);
        let is_name_valid = name_result.is_ok();
        if is_loaded.swap(true, Relaxed) {
            let roots = check
                .authority_file
                .as_deref()
                .map_or(Ok(rustls::RootCertStore::empty()), load_authorities)?;
            // If the current certificate lacks the name, its clients verify another one.
            let name_result = if has_server_name.load(Relaxed) { name_result } else { Ok(()) };
            check.verify_chain(&chain, &roots).and(name_result).map_err(|error| {
                describe_error(&paths[0], format_args!("clients would reject it: {error}"))
            })?;
        }
        has_server_name.store(is_name_valid, Relaxed);
        Ok(config)
    }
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
        // A file that ends after any certificate is accepted, because the removal of an authority must not wait.
        let config = Watched::load(&[authority_file], |paths, _| load_client_config(&paths[0]))?;
        Ok(Self { config, server_name: server_name.map(parse_server_name).transpose()? })
    }

    pub(crate) fn create_endpoint(&self, address: &str) -> io::Result<Endpoint> {
        let name = self.server_name.clone().map_or_else(|| parse_server_name(extract_host(address)), Ok)?;
        let connection =
            UnbufferedClientConnection::new(self.config.get(), name).map_err(io::Error::other)?;
        Ok(Endpoint::new(Side::Client(connection)))
    }
}

/// Returns the host of `HOST:PORT`, without brackets.
pub fn extract_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

fn parse_server_name(name: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(name.to_owned()).map_err(|error| {
        io::Error::new(io::ErrorKind::InvalidInput, format!("TLS server name {name:?}: {error}"))
    })
}

/// A server's certificate and key.
#[derive(Clone, Debug)]
pub struct ServerTls(Watched<ServerConfig>);

impl ServerTls {
    /// Loads a certificate chain and its private key, and keeps following both files.
    pub fn load(certificate_file: &Path, key_file: &Path) -> io::Result<Self> {
        Self::load_with_check(certificate_file, key_file, CertificateCheck::default())
    }

    /// As [`Self::load`]. A certificate that fails `check` does not replace the current one.
    pub fn load_with_check(
        certificate_file: &Path,
        key_file: &Path,
        check: CertificateCheck,
    ) -> io::Result<Self> {
        Watched::load(&[certificate_file, key_file], create_checked_loader(check)).map(Self)
    }

    pub(crate) fn create_endpoint(&self) -> io::Result<Endpoint> {
        let connection =
            UnbufferedServerConnection::new(self.0.get().config.clone()).map_err(io::Error::other)?;
        Ok(Endpoint::new(Side::Server(connection)))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;

    use super::*;

    #[test]
    fn new_certificate_needs_the_expected_name_only_if_the_current_one_has_it() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["chain", "key"].map(|name| directory.path().join(name));
        let key = rcgen::KeyPair::generate().unwrap();
        fs::write(&paths[1], key.serialize_pem()).unwrap();
        let check = CertificateCheck { authority_file: None, server_name: Some("127.0.0.1".to_owned()) };
        let load = create_checked_loader(check);
        for (name, expected_acceptance) in [
            ("localhost", true),
            ("localhost", true),
            ("127.0.0.1", true),
            ("localhost", false),
            ("localhost", false),
        ] {
            let parameters = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
            fs::write(&paths[0], parameters.self_signed(&key).unwrap().pem()).unwrap();
            let error = load(&paths, None).err();
            assert_eq!(error.is_none(), expected_acceptance, "{name}: {error:?}");
        }
    }

    /// A known issue: the node expects its advertised address, while its clients verify `localhost`.
    #[test]
    #[should_panic(expected = "the original certificate is refused")]
    fn original_certificate_is_accepted_after_one_for_the_advertised_address_only() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["chain", "key"].map(|name| directory.path().join(name));
        let key = rcgen::KeyPair::generate().unwrap();
        fs::write(&paths[1], key.serialize_pem()).unwrap();
        let check = CertificateCheck { authority_file: None, server_name: Some("127.0.0.1".to_owned()) };
        let load = create_checked_loader(check);
        let load_certificate = |name: &str| {
            let parameters = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
            fs::write(&paths[0], parameters.self_signed(&key).unwrap().pem()).unwrap();
            load(&paths, None).map(drop)
        };
        load_certificate("localhost").unwrap();
        // A fix may refuse this certificate.
        _ = load_certificate("127.0.0.1");
        load_certificate("localhost").expect("the original certificate is refused");
    }

    #[test]
    fn no_part_of_a_rewritten_chain_or_key_is_accepted_and_an_authority_file_ends_with_a_certificate() {
        let directory = tempfile::tempdir().unwrap();
        let request =
            "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=a -keyout key -out chain";
        let output =
            Command::new("openssl").args(request.split(' ')).current_dir(&directory).output().unwrap();
        assert!(output.status.success());
        let [chain_path, key_path] = ["chain", "key"].map(|name| directory.path().join(name));
        let [certificate, key] = [&chain_path, &key_path].map(|path| fs::read_to_string(path).unwrap());
        let chain = certificate.repeat(2);
        fs::write(&chain_path, &chain).unwrap();
        let previous = load_server_config(&chain_path, &key_path, None).unwrap();
        for (path, text) in [(&key_path, &key), (&chain_path, &chain)] {
            for length in 0..=text.len() {
                fs::write(path, &text[..length]).unwrap();
                let result = load_server_config(&chain_path, &key_path, Some(&previous));
                assert_eq!(result.is_ok(), length >= text.trim_end().len(), "{length} bytes of {path:?}");
                let has_whole_certificates = text[..length].trim_end().ends_with("-----END CERTIFICATE-----");
                assert_eq!(
                    load_client_config(path).is_ok(),
                    has_whole_certificates,
                    "{length} bytes of {path:?}"
                );
            }
        }
    }
}
