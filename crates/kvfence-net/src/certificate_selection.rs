//! Selects a server's certificate by the name that the client verifies.
//!
//! A server cannot know all names under which it is reached, so a reload cannot tell a renamed certificate from a wrong
//! one. Each client therefore sends its name, and gets the newest certificate that is valid for it.

use std::sync::{Arc, Once};

use rustls::client::verify_server_name;
use rustls::pki_types::ServerName;
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;

/// The most certificates that a server keeps, with the current one.
const MAX_CERTIFICATE_COUNT: usize = 16;
/// SNI carries only DNS names, so an IP address follows this prefix in an ALPN protocol that no server selects.
const ADDRESS_PREFIX: &str = "kvfence-address:";

/// Returns the ALPN protocols of a client that verifies `name`.
pub(crate) fn list_alpn_protocols(name: &ServerName<'_>) -> Vec<Vec<u8>> {
    let is_address = matches!(name, ServerName::IpAddress(_));
    Vec::from_iter(is_address.then(|| format!("{ADDRESS_PREFIX}{}", name.to_str()).into_bytes()))
}

fn find_verified_name<'a>(hello: &'a ClientHello<'_>) -> Option<ServerName<'a>> {
    let find_address =
        || hello.alpn()?.find_map(|bytes| str::from_utf8(bytes).ok()?.strip_prefix(ADDRESS_PREFIX));
    hello.server_name().or_else(find_address)?.try_into().ok()
}

fn is_valid_for(key: &CertifiedKey, name: &ServerName<'_>) -> bool {
    let certificate = key.end_entity_cert().and_then(ParsedCertificate::try_from);
    certificate.and_then(|certificate| verify_server_name(&certificate, name)).is_ok()
}

/// A server's current certificate and its predecessors.
#[derive(Debug)]
pub(crate) struct Certificates {
    /// Newest first, and not empty.
    keys: Vec<Arc<CertifiedKey>>,
    fallback_report: Once,
}

impl Certificates {
    pub(crate) fn new(current: CertifiedKey, previous: Option<&Self>) -> Self {
        let mut keys = previous.map(|previous| previous.keys.clone()).unwrap_or_default();
        keys.retain(|key| key.cert != current.cert);
        keys.truncate(MAX_CERTIFICATE_COUNT - 1);
        keys.insert(0, Arc::new(current));
        Self { keys, fallback_report: Once::new() }
    }

    pub(crate) fn get_current(&self) -> &CertifiedKey {
        &self.keys[0]
    }
}

impl ResolvesServerCert for Certificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let name = find_verified_name(&hello);
        let index = name.as_ref().and_then(|name| self.keys.iter().position(|key| is_valid_for(key, name)));
        if let (Some(name), Some(1..)) = (name, index) {
            self.fallback_report.call_once(|| {
                tracing::error!(
                    name = &*name.to_str(),
                    "the certificate file lacks this name, so some clients would reject it; they get an earlier \
                     certificate until that expires or this process restarts"
                );
            });
        }
        Some(self.keys[index.unwrap_or(0)].clone())
    }
}
