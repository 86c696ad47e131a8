//! Tokens, purge, cluster names and TLS.

use kvfence_client::{ClientConfig, Status};

use crate::support::{
    PROMPT_BLOCKS, SHORT_MEMBER_TIMEOUT, TIMEOUT, create_certificate, create_client, create_command,
    derive_keys, expect_error, expect_json, expect_success, get_seeds, spawn_server, store_blocks,
    write_file,
};

const SECRET: &str = "a-secret-that-only-this-test-uses";
const UP: &str = "up --json --base-port 0 --nodes 2 --memory 16MiB --threads 1";

#[test]
fn secret_file_formats_give_the_same_token() {
    let directory = tempfile::tempdir().unwrap();
    let create_token = |content: String| {
        let path = write_file(directory.path(), "secret", &content);
        expect_success(create_command("token --old-format --tenant acme --secret-file").arg(path))
    };
    let expected = create_token(SECRET.into());
    for content in
        [format!("{SECRET}\n"), format!("\u{feff}{SECRET}\r\n\r\n"), format!("{SECRET}\n{SECRET}-2\n")]
    {
        assert_eq!(create_token(content), expected);
    }
    assert_ne!(create_token(format!("{SECRET}-2\n{SECRET}\n")), expected);
}

#[test]
fn secret_command_prints_random_secrets_and_its_conversion_keeps_the_tokens() {
    let directory = tempfile::tempdir().unwrap();
    let run_with_file = |arguments, content: &str| {
        expect_success(create_command(arguments).arg(write_file(directory.path(), "secret", content)))
    };
    let create_token =
        |content: &str| run_with_file("token --old-format --tenant acme --secret-file", content);
    let [first, second] = [(); 2].map(|()| expect_success(&mut create_command("secret")));
    assert_ne!(create_token(&first), create_token(&second));
    assert_eq!(run_with_file("secret --convert", &first), first);

    let converted = run_with_file("secret --convert", &format!("{SECRET}\n{SECRET}-2\n"));
    assert!(converted.lines().all(|line| line.starts_with("kvfs1.")), "{converted}");
    let tokens = Vec::from_iter(converted.lines().map(create_token));
    assert_eq!(tokens, [create_token(SECRET), create_token(&format!("{SECRET}-2"))]);
}

#[test]
fn tokens_limit_tenants_and_rights_and_purge_removes_only_matching_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let secret_file = write_file(directory.path(), "secret", SECRET);
    let up = create_command(&format!("{UP} --secret-file {secret_file} -- {SHORT_MEMBER_TIMEOUT}"));
    let (_process, announcement) = spawn_server(up);
    let seeds = get_seeds(&announcement);
    let create_token =
        |flags| expect_success(&mut create_command(&format!("token --secret-file {secret_file} {flags}")));
    let connect = |flags| {
        create_client(ClientConfig {
            token: Some(create_token(flags).parse().unwrap()),
            ..ClientConfig::new(&seeds)
        })
    };
    let chains = [derive_keys("acme", "v1"), derive_keys("acme", "v2"), derive_keys("globex", "v1")];
    let (writer, reader) = (connect("--tenant acme globex"), connect("--tenant acme --read-only"));
    assert_eq!(store_blocks(&reader, &chains[0]), 0);
    assert_eq!(chains.each_ref().map(|keys| store_blocks(&writer, keys)), [PROMPT_BLOCKS; 3]);
    assert_eq!(reader.lookup(&chains[0], TIMEOUT).prefix_blocks, PROMPT_BLOCKS);
    assert_eq!(reader.lookup(&chains[2], TIMEOUT).blocks[0].status, Status::Denied);
    expect_error(&mut create_command(&format!("status --seeds {}", seeds[0])), "requires a token");

    let count_hits = || chains.each_ref().map(|keys| writer.lookup(keys, TIMEOUT).prefix_blocks);
    let create_purge_command = |token_flags, flags| {
        let mut command = create_command(&format!("purge --seeds {} --tenant acme {flags}", seeds[0]));
        command.env("KVFENCE_TOKEN", create_token(token_flags));
        command
    };
    for token_flags in ["--tenant acme", "--tenant globex --admin"] {
        expect_error(&mut create_purge_command(token_flags, ""), "`kvfence token --admin`");
    }
    assert_eq!(count_hits(), [PROMPT_BLOCKS; 3]);
    let output = expect_success(&mut create_purge_command("--tenant acme --admin", "--model-version V1"));
    assert!(output.starts_with("No block matched model version \"V1\""), "{output}");
    let output = expect_success(&mut create_purge_command("--tenant acme --admin", "--model-version v1"));
    assert!(output.contains(&format!("removed {PROMPT_BLOCKS} blocks")), "{output}");
    assert_eq!(count_hits(), [0, PROMPT_BLOCKS, PROMPT_BLOCKS]);
    expect_success(&mut create_purge_command("--all-tenants --admin", ""));
    assert_eq!(count_hits(), [0, 0, PROMPT_BLOCKS]);
}

#[test]
fn tls_and_cluster_name_reach_every_process() {
    let directory = tempfile::tempdir().unwrap();
    create_certificate(directory.path(), "certificate.pem", "key.pem", "DNS:cache.test");
    let client_flags =
        "--cluster-name blue --tls-authority-file certificate.pem --tls-server-name cache.test";
    let mut up = create_command(&format!(
        "{UP} {client_flags} --tls-certificate-file certificate.pem --tls-key-file key.pem"
    ));
    up.current_dir(&directory);
    let (_process, announcement) = spawn_server(up);
    let create_status_command = |flags: &str| {
        let mut command = create_command(&format!("status --seeds {} {flags}", get_seeds(&announcement)[0]));
        command.current_dir(&directory);
        command
    };

    assert!(expect_success(&mut create_status_command(client_flags)).starts_with("2 of 2 members serving"));
    // The first command has closed its connections, which is no error.
    let status = expect_json(&mut create_status_command(&format!("{client_flags} --json")));
    for node in status["nodes"].as_array().unwrap() {
        assert_eq!(node["status"]["counters"]["connection_errors"]["io"], 0);
    }
    expect_error(&mut create_status_command(&client_flags.replace("blue", "green")), "cluster \"blue\"");
    expect_error(
        &mut create_status_command(&client_flags.replace("cache.test", "other.test")),
        "not valid for",
    );
    expect_error(&mut create_status_command("--cluster-name blue"), "TLS");
}
