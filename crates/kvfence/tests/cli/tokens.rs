//! Tokens that expire or are revoked.

use std::time::SystemTime;

use kvfence_client::{BlockSource, Client, ClientConfig, Reason, Status};
use kvfence_core::credential::{Claims, Rights, Secrets, Terms};
use kvfence_local::{LocalCluster, fetch_page};
use kvfence_net::{ClientSecurity, Connection, TokenFile, connect};
use tempfile::TempDir;

use crate::support::*;

const SECRET: &str = "the-secret-of-the-token-tests";

/// A cluster with a secret, in which each node has its own configuration file.
pub struct Fixture {
    pub cluster: LocalCluster,
    directory: TempDir,
}

impl Fixture {
    pub fn start(node_count: usize) -> Self {
        let (directory, mut config) = (tempfile::tempdir().unwrap(), create_cluster_config(0, ""));
        config.secret_file = Some(write_file(directory.path(), "secret", SECRET).into());
        let mut fixture = Self { cluster: LocalCluster::start(config).unwrap(), directory };
        let create_spec = |index| {
            let mut spec = fixture.cluster.create_node_spec(index).unwrap();
            spec.arguments.push(format!("--config={}", fixture.revoke_tokens(index, &[])));
            spec
        };
        let specs = (0..node_count).map(create_spec).collect();
        fixture.cluster.add_nodes(specs).unwrap();
        (0..node_count).for_each(|index| fixture.cluster.wait_until_ready(index).unwrap());
        fixture.cluster.wait_for_complete_rings().unwrap();
        fixture
    }

    /// Writes the configuration file of the node at `index`, and returns its path.
    pub fn revoke_tokens(&self, index: usize, ids: &[&str]) -> String {
        let text = format!("format = 2\nrevoked_tokens = {ids:?}\n[end]\n");
        write_file(self.directory.path(), &format!("node-{index}.toml"), &text)
    }

    /// Writes a new token to the file `name`, and returns its path.
    fn issue_token(&self, name: &str, flags: &str) -> String {
        let mut command = create_command(&format!("token --secret-file secret --tenant acme {flags}"));
        write_file(self.directory.path(), name, &expect_success(command.current_dir(&self.directory)))
    }

    /// Connects to the first node with a token that is `age_seconds` old and expires in an hour.
    pub fn open_connection(&self, age_seconds: u64) -> Connection {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let terms = Terms { serial: 1, issued_at: now - age_seconds, expires_at: Some(now + 3600) };
        let claims = Claims { tenants: None, rights: Rights::Read };
        let token = SECRET.parse::<Secrets>().unwrap().issue_token_with_terms(claims, Some(terms));
        let security = ClientSecurity { token: Some(token), ..ClientSecurity::default() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(connect(&self.cluster.nodes[0].address, &security)).unwrap()
    }

    pub fn print_status(&self) -> String {
        let (seed, token_file) = (&self.cluster.nodes[0].address, self.issue_token("status.token", ""));
        expect_success(&mut create_command(&format!(
            "status --timeout 60s --seeds {seed} --token-file {token_file}"
        )))
    }

    fn create_client(&self, token_file: &str) -> Client {
        create_client(ClientConfig {
            token_file: Some(TokenFile::load(token_file.as_ref()).unwrap()),
            host_cache_bytes: Some(64 << 20),
            host_cache_directory: Some(self.directory.path().into()),
            ..ClientConfig::new(self.cluster.get_seeds())
        })
    }

    /// Returns a client that has stored a prompt, and restores it from its host cache.
    fn create_cached_client(&self, token_file: &str) -> Client {
        let client = self.create_client(token_file);
        assert_eq!(store_blocks(&client, &derive_keys("acme", "model")), PROMPT_BLOCKS);
        wait_until("a block is cached", || restore_first_block(&client).2 == Some(BlockSource::HostCache));
        client
    }

    fn has_counted_error(&self, reason: &str) -> bool {
        let page = fetch_page(&self.cluster.nodes[0].admin_address, "/metrics").unwrap();
        let series = format!("kvfence_connection_errors_total{{reason=\"{reason}\"}} ");
        page.lines().find_map(|line| line.strip_prefix(&series)).unwrap() != "0"
    }
}

fn restore_first_block(client: &Client) -> (Status, Reason, Option<BlockSource>) {
    let keys = derive_keys("acme", "model");
    let outcome = client.restore(&keys, &mut vec![0; keys.len() * BLOCK_BYTES], TIMEOUT).unwrap();
    (outcome.blocks[0].status, outcome.blocks[0].reason, outcome.blocks[0].source)
}

fn wait_for_refusal(client: &Client, reason: Reason) {
    wait_until("the token is refused", || restore_first_block(client) == (Status::Denied, reason, None));
}

fn inspect_token(token_file: &str) -> String {
    expect_success(&mut create_command(&format!("token --inspect {token_file}")))
}

fn read_token_id(token_file: &str) -> String {
    inspect_token(token_file).split_whitespace().nth(1).unwrap().to_owned()
}

#[test]
fn revocation_ends_the_hits_of_one_token_until_its_file_is_replaced() {
    let mut fixture = Fixture::start(1);
    let files = [("new", ""), ("old", "--old-format"), ("other", "")]
        .map(|(name, flags)| fixture.issue_token(name, flags));
    let [new_client, old_client, other_client] =
        files.each_ref().map(|file| fixture.create_cached_client(file));
    fixture.revoke_tokens(0, &[&read_token_id(&files[0]), &read_token_id(&files[1])]);
    wait_until("the node has the revocations", || {
        fixture.print_status().contains("Revoked tokens: 2, the same on 1 of 1")
    });
    for client in [&new_client, &old_client] {
        assert_ne!(restore_first_block(client).0, Status::Hit);
        wait_for_refusal(client, Reason::TokenRevoked);
    }
    assert_eq!(restore_first_block(&other_client).0, Status::Hit);
    assert!(fixture.has_counted_error("token_revoked") && !fixture.has_counted_error("bad_credential"));

    fixture.issue_token("new", "");
    wait_until("the client uses the new token", || restore_first_block(&new_client).0 == Status::Hit);

    fixture.cluster.restart_node(0).unwrap();
    let status = format!("status --seeds {} --token-file {}", fixture.cluster.nodes[0].address, files[1]);
    expect_error(&mut create_command(&status), "is in the server's `revoked_tokens`");
}

#[test]
fn expiry_ends_the_hits_and_a_new_token_file_restores_them() {
    let fixture = Fixture::start(1);
    let _writer = fixture.create_cached_client(&fixture.issue_token("writer", ""));
    let token_file = fixture.issue_token("token", "--expires-in 3s");
    let client = fixture.create_client(&token_file);
    // This opens the connection that the expiry must close.
    assert!(
        restore_first_block(&client).0 == Status::Hit || inspect_token(&token_file).contains("(expired)")
    );
    wait_for_refusal(&client, Reason::TokenExpired);
    assert!(fixture.has_counted_error("token_expired") && inspect_token(&token_file).contains("(expired)"));
    fixture.issue_token("token", "--expires-in 1h");
    wait_until("the client uses the new token", || restore_first_block(&client).0 == Status::Hit);
}

#[test]
fn inspection_shows_the_terms_of_a_token_and_not_its_key() {
    let directory = tempfile::tempdir().unwrap();
    let token_file = write_file(
        directory.path(),
        "token",
        "\u{feff}# For tests\r\nkvf2.AAAHgKSn2gYBgMes2gYBBJl_te4lhjS783x5_AfAPKQ4Dc-GpQsBpoz95VBvINM\r\n",
    );
    let output = inspect_token(&token_file);
    let expected = "id:      8a6f35b3ea36939f\ntenants: all\nrights:  restore and look up\nissued:  2027-01-15T08:00:00Z\nexpires: 2027-01-16T08:00:00Z";
    assert!(output.starts_with(expected) && output.len() < expected.len() + 12, "{output}");
    let issue = "token --secret-file secret --all-tenants";
    expect_error(&mut create_command(&format!("{issue} --expires-in 0s")), "from 1s to 100 years");
    expect_error(
        &mut create_command(&format!("{issue} --expires-in 1h --old-format")),
        "cannot be used with",
    );
}

#[test]
fn flag_does_not_undo_a_revocation_of_the_configuration_file() {
    let directory = tempfile::tempdir().unwrap();
    let file =
        write_file(directory.path(), "node.toml", "format = 2\nrevoked_tokens = ['0123456789abcdef']\n[end]");
    let node = format!("node --name a --memory 2MiB --membership embedded://127.0.0.1:1 --config {file}");
    expect_error(
        &mut create_command(&format!("{node} --revoked-tokens fedcba9876543210")),
        "omits its entry",
    );
}

#[test]
fn status_names_the_node_whose_revoked_id_differs_in_the_last_digit() {
    let (fixture, id, mistyped_id) = (Fixture::start(3), "0123456789abcdef", "0123456789abcde0");
    for (lists, expected_text) in [
        ([vec![id], vec![id], vec![mistyped_id]], "than cache-1 (1): cache-2 (1)."),
        ([vec![id, mistyped_id], vec![mistyped_id, id], vec![]], "than cache-1 (2): cache-2 (0)."),
        ([vec![id], vec![id], vec![id]], "Revoked tokens: 1, the same on 3 of 3 members."),
    ] {
        for (index, ids) in lists.iter().enumerate() {
            fixture.revoke_tokens(index, ids);
        }
        wait_until(expected_text, || fixture.print_status().contains(expected_text));
    }
}
