//! A node at its connection limit has descriptors left.

use std::process::Command;

use kvfence_client::{ClientConfig, Identity};
use kvfence_core::message::redirects::Redirection;
use kvfence_core::message::{Batch, Reply, Request, Response};
use kvfence_net::{ClientSecurity, connect};

use crate::support::{EXECUTABLE, TIMEOUT, create_client, spawn_server, start_cluster};

const DESCRIPTOR_LIMIT: usize = 256;
/// More than the socket buffers hold, so a send to a client that does not read keeps its pipe.
const BLOCK_BYTES: usize = 32 << 20;

#[test]
fn stalled_readers_up_to_the_connection_limit_leave_descriptors_free() {
    let store = start_cluster(0);
    let mut command = Command::new("/bin/sh");
    command.env_clear().args([
        "-c",
        &format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$@\""),
        "sh",
        EXECUTABLE,
    ]);
    command.args("node --name cache-0 --listen 127.0.0.1:0 --memory 64MiB --threads 1".split(' '));
    command.args(["--membership", &store.membership_url]);
    let (process, announcement) = spawn_server(command);
    let address = announcement["address"].as_str().unwrap();

    let identity = Identity::builder("acme", "v1", "layout").block_bytes(BLOCK_BYTES).build().unwrap();
    let keys = identity.derive_keys(&[1; 256]).unwrap();
    let client = create_client(ClientConfig::new([address.to_owned()]));
    assert_eq!(client.store(&keys, &vec![7; BLOCK_BYTES], TIMEOUT).unwrap().prefix_blocks, 1);

    let start_stalled_reader = async || {
        let mut connection = connect(address, &ClientSecurity::default()).await.ok()?;
        let Reply::Ring { ring, .. } = connection.call::<Response>(&Request::GetRing).await.unwrap().reply
        else {
            panic!("expected a ring")
        };
        let (namespace, keys) = (identity.namespace().clone(), keys.keys().to_vec());
        let batch =
            Batch { epoch: ring.members[0].epoch, namespace, keys, context_count: 0, timeout: TIMEOUT };
        let request =
            Request::Get { batch, max_wait: TIMEOUT, is_probed: false, redirection: Redirection::Forbidden };
        connection.sender.queue(2, &request, 0);
        connection.sender.flush().await.unwrap();
        // Notices and the admission precede the block.
        while connection.receiver.receive::<Response>().await.unwrap().payload_bytes == 0 {}
        Some(connection)
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut readers = Vec::new();
        while readers.len() < DESCRIPTOR_LIMIT
            && let Some(reader) = tokio::time::timeout(TIMEOUT, start_stalled_reader()).await.unwrap()
        {
            readers.push(reader);
            let open_count = std::fs::read_dir(format!("/proc/{}/fd", process.pid())).unwrap().count();
            assert!(
                open_count < DESCRIPTOR_LIMIT - 64,
                "{} readers leave {open_count} of {DESCRIPTOR_LIMIT} descriptors open",
                readers.len()
            );
        }
        assert!(readers.len() >= 32, "the node accepted only {} readers", readers.len());
    });
}
