//! A server without a configured name reloads only a certificate with the names that its clients use.

use std::path::PathBuf;
use std::time::Duration;

use kvfence_net::{
    ClientSecurity, ClientTls, Connection, NetError, ServerSecurity, ServerTls, count_unusable_files,
};
use rcgen::{CertificateParams, CertifiedIssuer, KeyPair};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Held by each test that reloads a file, because `count_unusable_files` covers the whole process.
static RELOAD_LOCK: Mutex<()> = Mutex::const_new(());

struct Server {
    directory: TempDir,
    issuer: CertifiedIssuer<'static, KeyPair>,
    security: ServerSecurity,
}

fn create_parameters(names: &str) -> CertificateParams {
    CertificateParams::new(Vec::from_iter(names.split(' ').map(str::to_owned))).unwrap()
}

impl Server {
    fn new(parameters: CertificateParams) -> Self {
        let issuer = CertifiedIssuer::self_signed(CertificateParams::default(), KeyPair::generate().unwrap());
        let (directory, security) = (tempfile::tempdir().unwrap(), ServerSecurity::default());
        let mut server = Self { directory, issuer: issuer.unwrap(), security };
        server.replace_file("authority", server.issuer.pem());
        let key_file = server.replace_file("key", server.issuer.key().serialize_pem());
        server.security.tls =
            Some(ServerTls::load(&server.replace_certificate(parameters), &key_file).unwrap());
        server
    }

    fn replace_file(&self, name: &str, text: String) -> PathBuf {
        let [temporary_path, path] = ["temporary", name].map(|name| self.directory.path().join(name));
        std::fs::write(&temporary_path, text).unwrap();
        std::fs::rename(&temporary_path, &path).unwrap();
        path
    }

    fn replace_certificate(&self, parameters: CertificateParams) -> PathBuf {
        self.replace_file("certificate", parameters.signed_by(self.issuer.key(), &self.issuer).unwrap().pem())
    }

    /// Returns both ends of a connection to 127.0.0.1 whose client expects `name`.
    async fn connect_client(&self, name: &str) -> Result<[Connection; 2], NetError> {
        let tls = Some(ClientTls::load(&self.directory.path().join("authority"), Some(name)).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, security) =
            (listener.local_addr().unwrap().to_string(), ClientSecurity { tls, ..Default::default() });
        let accepting =
            async { kvfence_net::accept(listener.accept().await.unwrap().0, &self.security).await };
        let (client, server) = tokio::join!(kvfence_net::connect(&address, &security), accepting);
        Ok([client?, server?.0])
    }

    async fn wait_for_name(&self, name: &str) {
        while self.connect_client(name).await.is_err() || count_unusable_files() > 0 {
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn expect_refusal(&self, names: &str) {
        self.replace_certificate(create_parameters(names));
        while count_unusable_files() == 0 {
            sleep(POLL_INTERVAL).await;
        }
    }
}

#[tokio::test]
async fn reloaded_certificate_needs_exactly_the_names_in_use() {
    let _guard = RELOAD_LOCK.lock().await;
    let steps = async {
        // 192.0.2.1 stands for an address that is translated to 127.0.0.1.
        for (name, other_names) in
            [("a", "unused 127.0.0.1"), ("127.0.0.1", "unused ::1"), ("192.0.2.1", "unused")]
        {
            let server = Server::new(create_parameters("wrong 192.0.2.9"));
            assert!(server.connect_client(name).await.is_err());
            server.replace_certificate(create_parameters(&format!("{name} {other_names}")));
            server.wait_for_name(name).await;

            // Without an open connection, the last request counts.
            server.expect_refusal(other_names).await;
            let connections = server.connect_client(name).await.unwrap();
            server.replace_certificate(create_parameters(&format!("{name} b")));
            server.wait_for_name("b").await;

            // An open connection counts, whatever the last request is.
            server.expect_refusal("b c").await;
            assert!(server.connect_client(name).await.is_ok());
            drop(connections);
            server.wait_for_name("c").await;
        }
    };
    timeout(TIMEOUT, steps).await.expect("a certificate is wrongly accepted or refused");
}

/// A known issue: the handshake does not show which IP address the client expects.
#[tokio::test]
#[should_panic(expected = "the server uses the misnamed certificate")]
async fn server_behind_address_translation_refuses_a_certificate_that_keeps_only_an_unused_address() {
    let _guard = RELOAD_LOCK.lock().await;
    let server = Server::new(create_parameters("192.0.2.1 192.0.2.2"));
    let _connections = server.connect_client("192.0.2.1").await.unwrap();
    server.replace_certificate(create_parameters("192.0.2.2"));
    let steps = async {
        while count_unusable_files() == 0 {
            assert!(
                server.connect_client("192.0.2.1").await.is_ok(),
                "the server uses the misnamed certificate"
            );
            sleep(POLL_INTERVAL).await;
        }
        server.replace_certificate(create_parameters("192.0.2.1 a"));
        server.wait_for_name("a").await;
    };
    timeout(TIMEOUT, steps).await.unwrap();
}

#[tokio::test]
async fn expired_certificate_differs_from_a_misnamed_one() {
    let error = Server::new(create_parameters("a")).connect_client("b").await.err().unwrap();
    assert!(!error.is_expired_certificate(), "{error}");
    let mut parameters = create_parameters("a");
    parameters.not_after = rcgen::date_time_ymd(2000, 1, 1);
    let error = Server::new(parameters).connect_client("a").await.err().unwrap();
    assert!(error.is_expired_certificate(), "{error}");
}
