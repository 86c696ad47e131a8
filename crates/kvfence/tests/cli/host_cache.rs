//! The host cache with real nodes, and `kvfence clear-host-cache`.

use kvfence_client::{BlockSource, ClientConfig, Identity};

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

#[test]
fn client_that_restores_its_stores_keeps_them_until_a_purge() {
    let (cluster, directory) = (start_cluster(2), tempfile::tempdir().unwrap());
    let client = create_client(ClientConfig {
        host_cache_bytes: Some(8 << 20),
        host_cache_directory: Some(directory.path().into()),
        ..ClientConfig::new(cluster.get_seeds())
    });
    let identity = Identity::builder("acme", "model", "layout").block_bytes(BLOCK_BYTES).build().unwrap();
    let (mut buffer, mut keys, mut token) = ([0; BLOCK_BYTES], None, 0);
    // Only a kept store can be in the cache at its first restore.
    wait_until("the first restore of a block comes from the host cache", || {
        token += 1;
        let keys = keys.insert(identity.derive_keys(&[token; 256]).unwrap());
        assert_eq!(client.store(keys, &[token as u8; BLOCK_BYTES], TIMEOUT).unwrap().prefix_blocks, 1);
        std::thread::sleep(std::time::Duration::from_millis(5));
        let outcome = client.restore(keys, &mut buffer, TIMEOUT).unwrap();
        assert_eq!((outcome.prefix_blocks, buffer), (1, [token as u8; BLOCK_BYTES]));
        outcome.blocks[0].source == Some(BlockSource::HostCache)
    });
    let keys = keys.unwrap();
    let duplicate = client.store(&keys, &[!token as u8; BLOCK_BYTES], TIMEOUT).unwrap();
    assert_eq!(duplicate.blocks[0].status, kvfence_client::Status::AlreadyPresent);
    assert_eq!(client.restore(&keys, &mut buffer, TIMEOUT).unwrap().prefix_blocks, 1);
    assert_eq!(buffer, [token as u8; BLOCK_BYTES]);

    expect_success(&mut create_command(&format!("purge --seeds {} --tenant acme", cluster.get_seeds()[0])));
    assert_eq!(client.restore(&keys, &mut buffer, TIMEOUT).unwrap().prefix_blocks, 0);
}
