//! `kvfence clear-host-cache`.

use kvfence_client::{BlockSource, ClientConfig};

use crate::support::*;

#[test]
fn clear_host_cache_removes_the_copies_of_a_running_client() {
    let (cluster, directory) = (start_cluster(1), tempfile::tempdir().unwrap());
    let client = create_client(ClientConfig {
        host_cache_bytes: Some(64 << 20),
        host_cache_directory: Some(directory.path().into()),
        ..ClientConfig::new(cluster.get_seeds())
    });
    let keys = derive_keys("acme", "model");
    assert_eq!(store_blocks(&client, &keys), keys.len());
    let restore_first_block = || {
        let outcome = client.restore(&keys, &mut vec![0; keys.len() * BLOCK_BYTES], TIMEOUT).unwrap();
        assert_eq!(outcome.prefix_blocks, keys.len());
        outcome.blocks[0].source
    };
    let mut command = create_command("clear-host-cache");
    command.env("KVFENCE_HOST_CACHE_DIRECTORY", directory.path());
    assert!(expect_success(&mut command).starts_with("Nothing was removed"));

    wait_until("a block is cached", || restore_first_block() == Some(BlockSource::HostCache));
    assert!(expect_success(&mut command).starts_with("Removed 1 cache file"));
    assert_eq!(restore_first_block(), Some(BlockSource::Node));

    let file = write_file(directory.path(), "file", "");
    expect_error(command.args(["--host-cache-directory", &file]), "Not a directory");
}
