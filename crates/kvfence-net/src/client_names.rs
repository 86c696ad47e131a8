//! Learns which names a server's clients expect in its certificate, if no setting names them.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};

use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;

/// The DER tag of an IP address among a certificate's alternative names.
const IP_ADDRESS_TAG: u8 = 0x87;

/// What one client asked for, and which certificate it got.
#[derive(Debug)]
struct NameRequest {
    /// A client that expects an IP address sends no name.
    server_name: Option<ServerName<'static>>,
    local_address: IpAddr,
    key: Arc<CertifiedKey>,
    is_authenticated: AtomicBool,
}

impl NameRequest {
    /// Returns the names of which the client expects one, or none if its certificate had no such name.
    fn list_candidate_names(&self) -> Vec<ServerName<'static>> {
        let certificate = &self.key.cert[0];
        let name = self.server_name.clone().unwrap_or_else(|| self.local_address.to_canonical().into());
        if is_valid_for_name(certificate, &name) {
            vec![name]
        } else if self.server_name.is_none() && self.is_authenticated.load(Relaxed) {
            // The client has connected through address translation.
            list_ip_addresses(certificate)
        } else {
            Vec::new()
        }
    }
}

fn is_valid_for_name(certificate: &CertificateDer<'_>, name: &ServerName<'_>) -> bool {
    ParsedCertificate::try_from(certificate).is_ok_and(|parsed| verify_server_name(&parsed, name).is_ok())
}

/// rustls cannot list a certificate's names, so this verifies each byte sequence that is encoded like an address.
fn list_ip_addresses(certificate: &CertificateDer<'_>) -> Vec<ServerName<'static>> {
    let addresses = (0..certificate.len()).filter_map(|offset| match &certificate[offset..] {
        [IP_ADDRESS_TAG, 4, bytes @ ..] => bytes.first_chunk::<4>().copied().map(IpAddr::from),
        [IP_ADDRESS_TAG, 16, bytes @ ..] => bytes.first_chunk::<16>().copied().map(IpAddr::from),
        _ => None,
    });
    addresses.map(ServerName::from).filter(|name| is_valid_for_name(certificate, name)).collect()
}

#[derive(Debug, Default)]
struct Requests {
    /// The requests of authenticated connections. Each connection keeps its own alive.
    authenticated: Vec<Weak<NameRecorder>>,
    /// The last request of any client. It stands in for the clients while none is connected.
    latest: Option<Arc<NameRequest>>,
}

/// The names that one server's clients expect.
#[derive(Debug, Default)]
pub(crate) struct ClientNames(Mutex<Requests>);

impl ClientNames {
    fn lock_requests(&self) -> MutexGuard<'_, Requests> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the certificate resolver for one connection to `local_address`, which must keep it until it closes.
    pub(crate) fn create_recorder(
        self: &Arc<Self>,
        resolver: Arc<dyn ResolvesServerCert>,
        local_address: IpAddr,
    ) -> Arc<NameRecorder> {
        Arc::new(NameRecorder { names: self.clone(), resolver, local_address, request: OnceLock::new() })
    }

    /// Fails if `certificate` lacks a name that a client has found in an earlier certificate and still uses.
    pub(crate) fn verify_names(&self, certificate: &CertificateDer<'_>) -> Result<(), String> {
        for request in self.list_requests() {
            let names = request.list_candidate_names();
            if !names.is_empty() && !names.iter().any(|name| is_valid_for_name(certificate, name)) {
                let names = Vec::from_iter(names.iter().map(ServerName::to_str)).join(" or ");
                return Err(format!("it is not valid for {names}, to which they connect"));
            }
        }
        Ok(())
    }

    fn list_requests(&self) -> Vec<Arc<NameRequest>> {
        let requests = self.lock_requests();
        let open_requests = Vec::from_iter(
            requests.authenticated.iter().filter_map(|recorder| recorder.upgrade()?.request.get().cloned()),
        );
        if open_requests.is_empty() { Vec::from_iter(requests.latest.clone()) } else { open_requests }
    }
}

/// Records the request of one connection, and resolves its certificate through `resolver`.
#[derive(Debug)]
pub(crate) struct NameRecorder {
    names: Arc<ClientNames>,
    resolver: Arc<dyn ResolvesServerCert>,
    local_address: IpAddr,
    request: OnceLock<Arc<NameRequest>>,
}

impl NameRecorder {
    /// Makes the request count for as long as the connection is open.
    pub(crate) fn record_authentication(self: &Arc<Self>) {
        self.request.get().inspect(|request| request.is_authenticated.store(true, Relaxed));
        let mut requests = self.names.lock_requests();
        requests.authenticated.retain(|recorder| recorder.strong_count() > 0);
        requests.authenticated.push(Arc::downgrade(self));
    }
}

impl ResolvesServerCert for NameRecorder {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let server_name = hello.server_name().and_then(|name| ServerName::try_from(name.to_owned()).ok());
        let key = self.resolver.resolve(hello)?;
        let request = self.request.get_or_init(|| {
            let (local_address, is_authenticated) = (self.local_address, AtomicBool::new(false));
            Arc::new(NameRequest { server_name, local_address, key: key.clone(), is_authenticated })
        });
        self.names.lock_requests().latest = Some(request.clone());
        Some(key)
    }
}
