//! Invalid input ends a command with a message that names the cause.

use std::net::TcpListener;

use crate::support::{create_command, expect_error, write_file};

/// Returns a listener that never accepts, and its address.
fn bind_idle_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

#[test]
fn invalid_flags_are_named() {
    let (_listener, address) = bind_idle_listener();
    let node = format!("node --name a --listen 127.0.0.1:0 --memory 64MiB --membership embedded://{address}");
    for (arguments, expected_cause) in [
        ("up --nodes 0".into(), "--nodes"),
        ("up --memory lots".into(), "--memory"),
        ("up --node-count 3".into(), "--node-count"),
        ("up --base-port 0 --memory 512".into(), "512 B"),
        ("up --base-port 0 --memory 64MiB -- --weight 0".into(), "--weight"),
        ("up --nodes 4096 --memory 1GiB".into(), "cannot start 4096 nodes with 1.0 GiB"),
        ("up --base-port 0 --secret-file /nonexistent".into(), "secret file /nonexistent"),
        (format!("{node} --memory 1PiB"), "1.0 PiB"),
        (format!("{node} --membership http://{address}"), "expected embedded://"),
        (format!("{node} --listen 0.0.0.0:0"), "--secret-file"),
        (format!("{node} --tls-key-file key.pem"), "--tls-certificate-file"),
        (format!("{node} --log a=b=c"), "not a valid filter"),
        (format!("{node} --log warning"), "in place of \"warning\""),
        (format!("{node} --config a.toml --config b.toml"), "\"a.toml\", \"b.toml\"}; expected one"),
        ("token --tenant a --secret-file a --secret-file b".into(), "'--secret-file <FILE>' cannot"),
        ("coordinator --listen 0.0.0.0:0".into(), "--secret-file"),
        ("status".into(), "--seeds"),
        ("status --seeds localhost".into(), "localhost"),
        (format!("status --seeds {address} --timeout 100ms"), "no answer within 100ms"),
        (format!("top --seeds {address}"), "not a terminal"),
        (format!("purge --seeds {address} --tenant a --model-version="), "--model-version"),
        (format!("purge --seeds {address} --timeout 1s --tenant a --tenant b"), "'--tenant <NAME>' cannot"),
        (
            format!("purge --seeds {address} --timeout 1s --tenant a --model-version 1 --model-version 2"),
            "'--model-version <VERSION>' cannot",
        ),
        ("token --secret-file secret --tenant a,b".into(), "separate tenants with spaces"),
        ("token --secret-file secret --tenant *".into(), "--all-tenants"),
        (format!("status --seeds {address} --token-file /nonexistent"), "token file /nonexistent"),
        ("token --secret-file secret".into(), "--tenant"),
        ("token --secret-file secret --tenant a --admin --read-only".into(), "cannot be used with"),
    ] {
        expect_error(&mut create_command(&arguments), expected_cause);
    }
    expect_error(
        create_command(&format!("status --seeds {address}")).env("KVFENCE_TOKEN", "x"),
        "KVFENCE_TOKEN",
    );
    let mut command = create_command(&format!("{node} --memory 1PiB --tenant-max-age globex=1h"));
    expect_error(command.env("KVFENCE_TENANT_MAX_AGE", "acme=2s"), "omits its tenant \"acme\"");
}

#[test]
fn port_in_use_is_named() {
    let (listener, address) = bind_idle_listener();
    let node = format!("node --name a --memory 64MiB --membership embedded://{address}");
    for arguments in [
        format!("coordinator --listen {address}"),
        format!("{node} --listen {address}"),
        format!("{node} --listen 127.0.0.1:0 --admin-listen {address}"),
        format!("up --memory 64MiB --base-port {}", listener.local_addr().unwrap().port()),
    ] {
        expect_error(&mut create_command(&arguments), &format!("{address}: Address already in use"));
    }
}

#[test]
fn invalid_files_are_named() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, content, expected_cause) in [
        ("node --config", "memroy = '1GiB'", "unknown key \"memroy\""),
        ("node --config", "name = ", "line 1"),
        ("token --tenant a --secret-file", "short\n", "at least 16"),
        ("token --tenant a --secret-file", "\n", "found 0 secrets"),
    ] {
        let path = write_file(directory.path(), "input", content);
        expect_error(create_command(arguments).arg(path), expected_cause);
    }
}

#[test]
fn fatal_error_is_json_in_the_json_log_format() {
    let output = create_command("coordinator --listen 0.0.0.0:0 --log-format json").output().unwrap();
    let event: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!(event["level"], "ERROR");
    assert!(event["message"].as_str().unwrap().contains("cannot listen on 0.0.0.0:0"));
}
