//! `kvfence diagnose` on a cluster whose tenants have different faults.

use std::ops::Range;
use std::process::Command;

use kvfence_client::{Client, ClientConfig, Identity};
use kvfence_core::identity::IdentityBuilder;
use kvfence_local::{ClusterConfig, LocalCluster};
use serde_json::Value;

use crate::support::{
    BLOCK_BYTES, TIMEOUT, create_client, create_cluster_config, create_command, expect_error, expect_json,
    expect_success, fetch_members, start_cluster, store_blocks, wait_until, write_file,
};

const PROMPT_BLOCKS: u32 = 16;

fn create_identity(tenant: &str) -> IdentityBuilder {
    Identity::builder(tenant, "v1", "fp8").block_tokens(2).block_bytes(BLOCK_BYTES)
}

/// Restores each prompt and stores the rest, as an engine does. Returns the number of restored blocks.
fn serve_prompts(client: &Client, identity: IdentityBuilder, prompts: Range<u32>) -> u64 {
    let (identity, mut buffer) = (identity.build().unwrap(), vec![0; PROMPT_BLOCKS as usize * BLOCK_BYTES]);
    let counts = prompts.map(|prompt| {
        let keys = identity.derive_keys(&vec![prompt; 2 * PROMPT_BLOCKS as usize]).unwrap();
        let count = client.restore(&keys, &mut buffer, TIMEOUT).unwrap().prefix_blocks;
        store_blocks(client, &keys.slice(count..));
        count as u64
    });
    counts.sum()
}

fn create_diagnosis(cluster: &LocalCluster, tenant: &str) -> Command {
    create_command(&format!(
        "diagnose --timeout 60s --tenant {tenant} --seeds {}",
        cluster.get_seeds().join(",")
    ))
}

/// Clients report in the background.
fn wait_for_cause(command: &mut Command, expected_cause: &str) -> Value {
    let mut diagnosis = Value::Null;
    command.arg("--json");
    wait_until(&format!("{command:?} prints {expected_cause}"), || {
        diagnosis = expect_json(command);
        diagnosis["cause"] == expected_cause
    });
    diagnosis
}

#[test]
fn each_tenant_gets_its_own_cause_and_only_with_its_token() {
    let directory = tempfile::tempdir().unwrap();
    let secret_file = write_file(directory.path(), "secret", "a-secret-that-only-this-test-uses");
    let config = create_cluster_config(2, "--tenant-quota=limited=256KiB --tenant-max-age=expiring=1s");
    let cluster =
        LocalCluster::start(ClusterConfig { secret_file: Some(secret_file.clone().into()), ..config })
            .unwrap();
    let create_token = |flags: &str| {
        expect_success(&mut create_command(&format!("token --secret-file {secret_file} {flags}")))
            .trim()
            .to_owned()
    };
    let tenants = ["healthy", "split", "limited", "stamped", "expiring", "purged"];
    let token = create_token(&format!("--admin --tenant {}", tenants.join(" --tenant ")));
    let config = ClientConfig::new(cluster.get_seeds());
    let client = create_client(ClientConfig {
        token: Some(token.parse().unwrap()),
        host_cache_bytes: Some(0),
        ..config
    });
    for dtype in ["hidden-fp16", "hidden-bf16"] {
        client.describe_extra(
            "settings",
            dtype,
            [("dtype".into(), dtype.into()), ("seed".into(), "1".into())].into(),
        );
    }
    for tenant in ["expiring", "purged"] {
        serve_prompts(&client, create_identity(tenant), 0..20);
    }
    let purge = format!("purge --tenant purged --seeds {}", cluster.get_seeds()[0]);
    expect_success(create_command(&purge).env("KVFENCE_TOKEN", &token));
    wait_until("the blocks expire", || serve_prompts(&client, create_identity("expiring"), 0..20) == 0);
    for round in 0..4 {
        for rank in ["0", "1"] {
            serve_prompts(&client, create_identity("healthy").extra("rank", rank), 0..20);
        }
        for dtype in ["hidden-fp16", "hidden-bf16"] {
            serve_prompts(&client, create_identity("split").extra("settings", dtype), 0..20);
        }
        serve_prompts(&client, create_identity("limited"), 0..20);
        serve_prompts(&client, create_identity("purged"), 0..20);
        serve_prompts(&client, create_identity("stamped"), 20 * round..20 * (round + 1));
    }

    let causes =
        ["healthy", "split_identity", "small_quota", "changing_prefix", "short_max_age", "recent_purge"];
    let diagnoses = Vec::from_iter(tenants.iter().zip(causes).map(|(tenant, cause)| {
        let token = create_token(&format!("--read-only --tenant {tenant}"));
        wait_for_cause(create_diagnosis(&cluster, tenant).env("KVFENCE_TOKEN", token), cause)
    }));
    assert_eq!(diagnoses[1]["findings"][0]["fields"], serde_json::json!(["settings.dtype"]));
    assert!(!diagnoses[1].to_string().contains("hidden"), "{}", diagnoses[1]);

    let token = create_token("--tenant healthy");
    expect_error(
        create_diagnosis(&cluster, "limited").env("KVFENCE_TOKEN", &token),
        "does not name the tenant",
    );
    let text = expect_success(create_diagnosis(&cluster, "healthy").env("KVFENCE_TOKEN", &token));
    assert!(text.contains("(healthy)") && text.contains("rank 1"), "{text}");
    let status = format!("status --json --seeds {}", cluster.get_seeds()[0]);
    let status = expect_success(create_command(&status).env("KVFENCE_TOKEN", &token));
    assert!(status.contains(r#""tenant":"healthy""#) && !status.contains(r#""limited""#), "{status}");
}

#[test]
fn tokens_count_once_for_all_shards_and_a_killed_node_is_lost() {
    let mut cluster = start_cluster(3);
    let client =
        create_client(ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(cluster.get_seeds()) });
    let serve_shards = || {
        ["0", "1"].map(|rank| serve_prompts(&client, create_identity("acme").extra("rank", rank), 0..20))[0]
    };
    let hit_count: u64 = (0..4).map(|_| serve_shards()).sum();
    let sum_field = |cluster: &LocalCluster, field: &str| -> u64 {
        let members = fetch_members(&cluster.get_seeds());
        let rows = members.iter().flat_map(|member| member["status"]["prefixes"].as_array().unwrap());
        rows.map(|row| row[field].as_u64().unwrap()).sum()
    };
    wait_until("all restores are reported", || sum_field(&cluster, "restore_hit_blocks") == 2 * hit_count);
    assert_eq!(
        (hit_count, sum_field(&cluster, "served_tokens")),
        (3 * 20 * u64::from(PROMPT_BLOCKS), 2 * hit_count)
    );
    wait_for_cause(&mut create_diagnosis(&cluster, "acme"), "healthy");
    wait_for_cause(&mut create_diagnosis(&cluster, "other"), "no_traffic");

    cluster.kill_node(2).unwrap();
    wait_until("the ring removes the node", || {
        serve_shards();
        client.get_ring().members.len() == 2
    });
    wait_until("the loss is known", || {
        let diagnosis = wait_for_cause(&mut create_diagnosis(&cluster, "acme"), "lost_node");
        diagnosis["lost_nodes"][0]["name"] == "cache-2"
    });
}

#[test]
fn identity_counts_a_lookup_and_its_restore_once() {
    let cluster = start_cluster(3);
    let client =
        create_client(ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new(cluster.get_seeds()) });
    let (identity, mut buffer) = (create_identity("acme").build().unwrap(), vec![0; 5 * BLOCK_BYTES]);
    for prompt in 0..100 {
        let keys = identity.derive_keys(&[prompt; 20]).unwrap();
        store_blocks(&client, &keys.slice(..5));
        assert_eq!(client.lookup(&keys, TIMEOUT).prefix_blocks, 5);
        assert_eq!(client.restore(&keys.slice(..5), &mut buffer, TIMEOUT).unwrap().prefix_blocks, 5);
    }
    wait_until("the tenant and its identity have a hit rate of 0.5", || {
        let diagnosis = expect_json(create_diagnosis(&cluster, "acme").arg("--json"));
        let hit_rates = [&diagnosis["hit_rate"], &diagnosis["identities"][0]["hit_rate"]];
        hit_rates.iter().all(|hit_rate| hit_rate.as_f64().is_some_and(|rate| (rate - 0.5).abs() < 0.02))
    });
}

#[test]
fn explain_is_no_traffic_of_its_tenant() {
    let (cluster, directory) = (start_cluster(1), tempfile::tempdir().unwrap());
    let tokens_file = write_file(directory.path(), "tokens", &"1 ".repeat(1024));
    let seed = &cluster.get_seeds()[0];
    expect_success(&mut create_command(&format!(
        "explain --timeout 60s --seeds {seed} --tokens {tokens_file} --tenant acme --model-version v1 --layout guessed"
    )));
    let client = create_client(ClientConfig { host_cache_bytes: Some(0), ..ClientConfig::new([seed]) });
    for _ in 0..4 {
        serve_prompts(&client, create_identity("acme"), 0..20);
    }
    let diagnosis = wait_for_cause(&mut create_diagnosis(&cluster, "acme"), "healthy");
    assert_eq!(diagnosis["identities"].as_array().unwrap().len(), 1, "{diagnosis}");
}
