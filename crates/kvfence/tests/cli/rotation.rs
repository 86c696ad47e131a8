//! Secrets, tokens, TLS files and the configuration file take effect when they change, without a signal.

use std::fs;
use std::path::Path;

use kvfence_client::ClientConfig;
use kvfence_core::credential::{Claims, Secrets, Token};
use kvfence_core::message::{Request, Response};
use kvfence_net::{ClientSecurity, ClientTls, Connection, TokenFile, connect};
use tokio::runtime::Runtime;

use crate::support::{
    PROMPT_BLOCKS, TIMEOUT, create_certificate, create_client, create_command, derive_keys, fetch_members,
    get_seeds, spawn_server, store_blocks, wait_until, write_file,
};

const OLD_SECRET: &str = "the-old-secret-of-this-test";
const NEW_SECRET: &str = "the-new-secret-of-this-test";
const UP: &str = "up --json --base-port 0 --nodes 1 --memory 16MiB --threads 1 --log-directory .";

fn issue_token(secret: &str) -> Token {
    secret.parse::<Secrets>().unwrap().issue_token(Claims::UNRESTRICTED)
}

fn wait_for_log(directory: &Path, expected_text: &str) {
    let read_log = || fs::read_to_string(directory.join("cache-0.log")).unwrap();
    wait_until("the node reports the file", || read_log().contains(expected_text));
}

#[test]
fn removing_a_secret_closes_only_its_connections() {
    let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let write = |name, content: &str| write_file(directory.path(), name, content);
    write("secret", OLD_SECRET);
    let token_file = TokenFile::load(write("token", &issue_token(OLD_SECRET).encode()).as_ref()).unwrap();
    let mut up = create_command(&format!("{UP} --secret-file secret"));
    up.current_dir(&directory);
    let (_process, announcement) = spawn_server(up);
    let address = &get_seeds(&announcement)[0];
    let coordinator_address = announcement["membership"].as_str().unwrap().trim_start_matches("embedded://");
    let try_connect = |address, security: &ClientSecurity| runtime.block_on(connect(address, security)).ok();
    let is_open = |connection: &mut Connection| {
        runtime.block_on(connection.call::<Response>(&Request::GetRing)).is_ok()
    };
    let [old_security, new_security] = [OLD_SECRET, NEW_SECRET]
        .map(|secret| ClientSecurity { token: Some(issue_token(secret)), ..ClientSecurity::default() });
    let file_security = ClientSecurity { token_file: Some(token_file), ..ClientSecurity::default() };
    let mut old_connection = try_connect(address, &file_security).unwrap();

    write("secret", "too-short");
    wait_for_log(directory.path(), "expected at least 16");
    assert!(is_open(&mut old_connection) && try_connect(address, &old_security).is_some());

    write("secret", &NEW_SECRET[..20]);
    wait_for_log(directory.path(), "a new secret without a line end");
    assert!(is_open(&mut old_connection) && try_connect(address, &old_security).is_some());

    write("secret", &format!("{NEW_SECRET}\n{OLD_SECRET}\n"));
    wait_until("the new secret is valid", || try_connect(address, &new_security).is_some());
    write("token", &issue_token(NEW_SECRET).encode());
    wait_until("the client has the new token", || file_security.get_token_version() == 1);
    let mut new_connection = try_connect(address, &file_security).unwrap();
    assert!(is_open(&mut old_connection));

    write("secret", NEW_SECRET);
    for address in [address, coordinator_address] {
        wait_until("the old secret is invalid", || try_connect(address, &old_security).is_none());
        assert!(try_connect(address, &file_security).is_some());
    }
    assert!(!is_open(&mut old_connection) && is_open(&mut new_connection));
}

#[test]
fn certificates_and_authorities_follow_their_files() {
    let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let join = |name: &str| directory.path().join(name);
    for name in ["old", "new"] {
        create_certificate(directory.path(), &format!("{name}.pem"), &format!("{name}.key"), "IP:127.0.0.1");
    }
    let copy = |source, destination| _ = fs::copy(join(source), join(destination)).unwrap();
    copy("old.pem", "node.pem");
    copy("old.key", "node.key");
    copy("old.pem", "authority.pem");
    let [old, new] = ["old.pem", "new.pem"].map(|name| fs::read_to_string(join(name)).unwrap());
    fs::write(join("peers.pem"), format!("{new}{old}")).unwrap();
    let mut up = create_command(&format!(
        "{UP} --tls-certificate-file node.pem --tls-key-file node.key --tls-authority-file peers.pem"
    ));
    up.current_dir(&directory);
    let (_process, announcement) = spawn_server(up);
    let [old_security, new_security, file_security] = ["old.pem", "new.pem", "authority.pem"].map(|name| {
        ClientSecurity { tls: Some(ClientTls::load(&join(name), None).unwrap()), ..ClientSecurity::default() }
    });
    let can_connect = |security| runtime.block_on(connect(&get_seeds(&announcement)[0], security)).is_ok();

    copy("new.pem", "node.pem");
    wait_for_log(directory.path(), "cannot use TLS file");
    assert!(can_connect(&old_security) && !can_connect(&new_security));

    copy("new.key", "node.key");
    wait_until("the node presents the new certificate", || can_connect(&new_security));
    assert!(!can_connect(&old_security) && !can_connect(&file_security));

    // The byte order mark must not hide the first certificate.
    fs::write(join("authority.pem"), format!("\u{feff}{new}{old}")).unwrap();
    wait_until("the client trusts the new authority", || can_connect(&file_security));
}

#[test]
fn certificate_that_clients_would_reject_does_not_replace_a_valid_one() {
    let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let join = |name: &str| directory.path().join(name);
    let key = rcgen::KeyPair::generate().unwrap();
    let certificates = [
        ("valid", "127.0.0.1", 4000),
        ("expired", "127.0.0.1", 2001),
        ("misnamed", "other", 4000),
        ("untrusted", "127.0.0.1", 4000),
    ];
    let [valid, expired, misnamed, untrusted] = certificates.map(|(subject, name, last_year)| {
        let mut parameters = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
        parameters.distinguished_name.push(rcgen::DnType::CommonName, subject);
        parameters.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        parameters.self_signed(&key).unwrap().pem()
    });
    fs::write(join("node.key"), key.serialize_pem()).unwrap();
    fs::write(join("node.pem"), &valid).unwrap();
    fs::write(join("authority.pem"), format!("{valid}{expired}{misnamed}")).unwrap();
    let mut up = create_command(&format!(
        "{UP} --tls-certificate-file node.pem --tls-key-file node.key --tls-authority-file authority.pem"
    ));
    up.current_dir(&directory);
    let (_process, announcement) = spawn_server(up);
    let tls = Some(ClientTls::load(&join("authority.pem"), None).unwrap());
    let security = ClientSecurity { tls, ..ClientSecurity::default() };
    for (certificate, expected_cause) in
        [(expired, "has expired"), (misnamed, "not valid for name"), (untrusted, "UnknownIssuer")]
    {
        fs::write(join("node.pem"), certificate).unwrap();
        wait_for_log(directory.path(), expected_cause);
        assert!(
            runtime.block_on(connect(&get_seeds(&announcement)[0], &security)).is_ok(),
            "{expected_cause}"
        );
    }
}

#[test]
fn node_that_listens_on_a_host_name_checks_a_certificate_against_its_advertised_address() {
    let directory = tempfile::tempdir().unwrap();
    let write_pem = |name, content: &str| write_file(directory.path(), name, content);
    let key = rcgen::KeyPair::generate().unwrap();
    let [valid, renewed, misnamed] = ["127.0.0.1 ::1", "::1 127.0.0.1", "localhost"].map(|names| {
        let names = Vec::from_iter(names.split(' ').map(str::to_owned));
        rcgen::CertificateParams::new(names).unwrap().self_signed(&key).unwrap().pem()
    });
    write_pem("node.key", &key.serialize_pem());
    write_pem("node.pem", &valid);
    write_pem("authority.pem", &valid);
    let mut up = create_command(&format!(
        "{UP} --log info --tls-certificate-file node.pem --tls-key-file node.key --tls-authority-file authority.pem \
         -- --listen localhost:0"
    ));
    up.current_dir(&directory);
    let _cluster = spawn_server(up);
    write_pem("node.pem", &renewed);
    wait_for_log(directory.path(), "reloaded changed files");
    write_pem("node.pem", &misnamed);
    wait_for_log(directory.path(), "not valid for name");
}

#[test]
fn quotas_and_maximum_ages_follow_the_configuration_file() {
    let directory = tempfile::tempdir().unwrap();
    let write_config = |content| write_file(directory.path(), "node.toml", content);
    write_config("format = 2\n[end]");
    let mut up = create_command(&format!("{UP} -- --config node.toml"));
    up.current_dir(&directory);
    let (_process, announcement) = spawn_server(up);
    let seeds = get_seeds(&announcement);
    let (client, keys) = (create_client(ClientConfig::new(&seeds)), derive_keys("acme", "v1"));
    assert_eq!(store_blocks(&client, &keys), PROMPT_BLOCKS);
    let fetch_quota = || fetch_members(&seeds)[0]["status"]["tenants"][0]["quota_bytes"].as_u64();

    write_config("weight = 2\n[tenant_quota]\nacme = '4MiB'");
    wait_until("the quota applies", || fetch_quota() == Some(4 << 20));
    wait_for_log(directory.path(), "need a restart keys={\"weight\"}");

    write_config("[tenant_quota]\nacme = 'plenty'");
    wait_for_log(directory.path(), "acme=plenty");
    assert!(!fs::read_to_string(directory.path().join("cache-0.log")).unwrap().contains("--help"));
    assert_eq!(fetch_quota(), Some(4 << 20));
    assert_eq!(client.lookup(&keys, TIMEOUT).prefix_blocks, PROMPT_BLOCKS);

    write_config("default_tenant_max_age = '1s'");
    wait_for_log(directory.path(), "it removes the quota of tenant");
    assert_eq!(fetch_quota(), Some(4 << 20));

    let new_path = write_file(directory.path(), "new.toml", "format = 2\ndefault_tenant_max_age = '1s'\n");
    fs::rename(new_path, directory.path().join("node.toml")).unwrap();
    wait_for_log(directory.path(), "has no `[end]`");
    assert_eq!(fetch_quota(), Some(4 << 20));

    write_config("format = 2\ndefault_tenant_max_age = '1s'\n[end]");
    wait_until("the blocks expire", || client.lookup(&keys, TIMEOUT).prefix_blocks == 0);
}

/// Gives a coordinator that is reached at 127.0.0.1 a certificate with only `name`.
fn check_coordinator_certificate_reload(name: &str) {
    let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let write_pem = |name, content: &str| write_file(directory.path(), name, content);
    let key = rcgen::KeyPair::generate().unwrap();
    let [valid, misnamed] = [vec!["127.0.0.1".into(), "unused".into()], vec![name.to_owned()]]
        .map(|names| rcgen::CertificateParams::new(names).unwrap().self_signed(&key).unwrap().pem());
    write_pem("node.key", &key.serialize_pem());
    write_pem("node.pem", &valid);
    let authority_file = write_pem("authority.pem", &format!("{valid}{misnamed}"));
    let mut up = create_command(&format!(
        "{UP} --tls-certificate-file node.pem --tls-key-file node.key --tls-authority-file authority.pem"
    ));
    up.current_dir(&directory);
    let (_process, announcement) = spawn_server(up);
    let address = announcement["membership"].as_str().unwrap().trim_start_matches("embedded://");
    let tls = Some(ClientTls::load(authority_file.as_ref(), None).unwrap());
    let security = ClientSecurity { tls, ..ClientSecurity::default() };
    let can_connect = || runtime.block_on(connect(address, &security)).is_ok();
    assert!(can_connect());
    write_pem("node.pem", &misnamed);
    let read_log = || fs::read_to_string(directory.path().join("coordinator.log")).unwrap();
    wait_until("the coordinator reads the file", || {
        read_log().contains("clients would reject it") || !can_connect()
    });
    assert!(can_connect(), "the coordinator uses the misnamed certificate");
}

#[test]
fn coordinator_refuses_a_certificate_without_any_of_its_names() {
    check_coordinator_certificate_reload("other");
}

#[test]
fn coordinator_refuses_a_certificate_that_keeps_only_an_unused_name() {
    check_coordinator_certificate_reload("unused");
}

#[test]
fn coordinator_keeps_its_certificate_for_an_address_that_the_new_one_lacks() {
    check_coordinator_certificate_reload("127.0.0.2");
}

#[test]
fn each_client_gets_the_newest_certificate_with_the_name_that_it_verifies() {
    let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let write_pem = |name: &str, content: &str| write_file(directory.path(), name, content);
    let (key, names) = (rcgen::KeyPair::generate().unwrap(), ["localhost", "127.0.0.1", "localhost"]);
    let certificates = [0, 1, 2].map(|index| {
        let mut parameters = rcgen::CertificateParams::new([names[index].to_owned()]).unwrap();
        parameters.distinguished_name.push(rcgen::DnType::CommonName, index.to_string());
        parameters.self_signed(&key).unwrap().pem()
    });
    write_pem("node.key", &key.serialize_pem());
    write_pem("node.pem", &certificates[0]);
    let mut command = create_command(
        "coordinator --listen 127.0.0.1:0 --tls-certificate-file node.pem --tls-key-file node.key",
    );
    command.current_dir(&directory);
    let (_process, announcement) = spawn_server(command);
    // Each client trusts one certificate, and resumes no session.
    let can_connect = |index: usize| {
        let authority_file = write_pem(&format!("{index}.pem"), &certificates[index]);
        let tls = Some(ClientTls::load(authority_file.as_ref(), Some(names[index])).unwrap());
        let security = ClientSecurity { tls, ..ClientSecurity::default() };
        runtime.block_on(connect(announcement["address"].as_str().unwrap(), &security)).is_ok()
    };
    for (index, expected) in [(1, [true, true, false]), (2, [false, true, true])] {
        write_pem("node.pem", &certificates[index]);
        wait_until("the server has the certificate", || can_connect(index));
        assert_eq!([0, 1, 2].map(can_connect), expected, "after certificate {index}");
    }
}
