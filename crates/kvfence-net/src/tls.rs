//! TLS settings, which follow their PEM files.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::UnbufferedServerConnection;
use rustls::sign::CertifiedKey;

use crate::certificate_check::CertificateCheck;
use crate::certificate_selection::{Certificates, list_alpn_protocols};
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
    certificates: Arc<Certificates>,
    /// Whether the certificate of the start had the expected name. Otherwise its clients verify another one.
    is_name_required: bool,
}

impl ServerConfig {
    /// Fails if the key does not belong to the certificate, as between the updates of the two files.
    fn load(
        [certificate_file, key_file]: [&Path; 2],
        check: &CertificateCheck,
        previous: Option<&Self>,
    ) -> io::Result<Self> {
        let (chain, provider) = (load_certificates(certificate_file)?, create_provider());
        let key = PrivateKeyDer::from_pem_slice(&read_pem_file(key_file)?);
        let key = key.map_err(|error| describe_error(key_file, error))?;
        let key = CertifiedKey::from_der(chain, key, &provider);
        let key = key.map_err(|error| describe_error(certificate_file, error))?;
        let is_name_required = match previous {
            Some(previous) => {
                previous.check_replacement(certificate_file, &key.cert, check)?;
                previous.is_name_required
            }
            None => check.verify_name(&key.cert[0]).is_ok(),
        };
        let certificates = Arc::new(Certificates::new(key, previous.map(|previous| &*previous.certificates)));
        let config = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_cert_resolver(certificates.clone());
        Ok(Self { config: Arc::new(config), certificates, is_name_required })
    }

    /// Fails if `chain`, which is in the file `path`, must not replace the current one.
    fn check_replacement(
        &self,
        path: &Path,
        chain: &[CertificateDer<'_>],
        check: &CertificateCheck,
    ) -> io::Result<()> {
        let (length, previous_length) = (chain.len(), self.certificates.get_current().cert.len());
        let roots = match &check.authority_file {
            // A chain that reaches an authority is complete.
            Some(authority_file) => load_authorities(authority_file)?,
            None if length < previous_length => {
                let cause = format!(
                    "it may be incomplete, because its chain has {length} certificates and had {previous_length}; \
                     with --tls-authority-file, a shorter chain is verified instead"
                );
                return Err(describe_error(path, cause));
            }
            None => rustls::RootCertStore::empty(),
        };
        let name_result = if self.is_name_required { check.verify_name(&chain[0]) } else { Ok(()) };
        let result = check.verify_chain(chain, &roots).and(name_result);
        result.map_err(|error| describe_error(path, format_args!("clients would reject it: {error}")))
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
        let protocols = list_alpn_protocols(&name);
        let connection = UnbufferedClientConnection::new_with_alpn(self.config.get(), name, protocols)
            .map_err(io::Error::other)?;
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
        Watched::load(&[certificate_file, key_file], move |paths, previous| {
            ServerConfig::load([&paths[0], &paths[1]], &check, previous)
        })
        .map(Self)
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

    /// Starts a server that expects 127.0.0.1 with a certificate for the first of `names`, and reloads one for each
    /// of the others. Returns whether each reload is accepted.
    fn reload_certificates(names: &[&str]) -> Vec<bool> {
        let directory = tempfile::tempdir().unwrap();
        let [chain_path, key_path] = ["chain", "key"].map(|name| directory.path().join(name));
        let key = rcgen::KeyPair::generate().unwrap();
        fs::write(&key_path, key.serialize_pem()).unwrap();
        let check = CertificateCheck { authority_file: None, server_name: Some("127.0.0.1".to_owned()) };
        let load = |name: &str, previous: Option<&ServerConfig>| {
            let parameters = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
            fs::write(&chain_path, parameters.self_signed(&key).unwrap().pem()).unwrap();
            ServerConfig::load([&chain_path, &key_path], &check, previous)
        };
        let mut current = load(names[0], None).unwrap();
        names[1..].iter().map(|name| load(name, Some(&current)).map(|new| current = new).is_ok()).collect()
    }

    #[test]
    fn new_certificate_needs_the_expected_name_if_the_first_one_had_it() {
        let names = ["127.0.0.1", "localhost", "localhost", "127.0.0.1", "localhost"];
        assert_eq!(reload_certificates(&names), [false, false, true, false]);
    }

    #[test]
    fn original_certificate_is_accepted_after_one_for_the_advertised_address_only() {
        assert_eq!(reload_certificates(&["localhost", "localhost", "127.0.0.1", "localhost"]), [true; 3]);
    }

    #[test]
    fn shorter_chain_is_accepted_only_if_it_reaches_an_authority() {
        let directory = tempfile::tempdir().unwrap();
        let [chain_path, key_path, root_path] =
            ["chain", "key", "root"].map(|name| directory.path().join(name));
        let create_parameters = |name: &str| {
            let mut parameters = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
            parameters.distinguished_name.push(rcgen::DnType::CommonName, name);
            if name != "leaf" {
                parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
            }
            parameters
        };
        let [root_key, intermediate_key, key] = [(); 3].map(|()| rcgen::KeyPair::generate().unwrap());
        let root = rcgen::CertifiedIssuer::self_signed(create_parameters("root"), root_key).unwrap();
        let intermediate =
            rcgen::CertifiedIssuer::signed_by(create_parameters("intermediate"), intermediate_key, &root)
                .unwrap();
        let [leaf, renewed_leaf] = [&intermediate, &root]
            .map(|issuer| create_parameters("leaf").signed_by(&key, issuer).unwrap().pem());
        fs::write(&key_path, key.serialize_pem()).unwrap();
        fs::write(&root_path, root.pem()).unwrap();
        let check = CertificateCheck { authority_file: Some(root_path), server_name: None };
        let load = |chain: &str, previous| {
            fs::write(&chain_path, chain).unwrap();
            ServerConfig::load([&chain_path, &key_path], &check, previous)
        };
        let previous = load(&format!("{leaf}{}", intermediate.pem()), None).unwrap();
        assert_eq!([leaf, renewed_leaf].map(|chain| load(&chain, Some(&previous)).is_ok()), [false, true]);
    }

    #[test]
    fn no_part_of_a_rewritten_chain_or_key_is_accepted_and_an_authority_file_ends_with_a_certificate() {
        let directory = tempfile::tempdir().unwrap();
        let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=a -addext basicConstraints=CA:FALSE \
             -keyout key -out chain";
        let output =
            Command::new("openssl").args(request.split(' ')).current_dir(&directory).output().unwrap();
        assert!(output.status.success());
        let [chain_path, key_path] = ["chain", "key"].map(|name| directory.path().join(name));
        let [certificate, key] = [&chain_path, &key_path].map(|path| fs::read_to_string(path).unwrap());
        let chain = certificate.repeat(2);
        fs::write(&chain_path, &chain).unwrap();
        let load =
            |previous| ServerConfig::load([&chain_path, &key_path], &CertificateCheck::default(), previous);
        let previous = load(None).unwrap();
        for (path, text) in [(&key_path, &key), (&chain_path, &chain)] {
            for length in 0..=text.len() {
                fs::write(path, &text[..length]).unwrap();
                let result = load(Some(&previous));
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
