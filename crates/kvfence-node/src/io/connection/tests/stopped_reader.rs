//! An expected failure: the socket of a stopped reader on the node's host refers to pages that the arena has replaced.

use kvfence_core::message::redirects::Redirection;
use std::fs::File;
use std::os::unix::fs::FileExt;

use super::*;

const MARKER: u8 = 0xa5;

/// The kernel has no count of such pages for a process. So the test overwrites the block after the connection has
/// closed, and the reader sees that only if its socket has the page itself instead of a copy.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn eviction_frees_a_block_in_the_socket_of_a_stopped_reader() {
    let (node, namespace) = (TestNode::start(2 * MIB).await, create_namespace("acme", 2 * MIB));
    let mut reader = node.connect().await;
    reader.put(&namespace, 1).await;
    let batch = create_batch(&namespace, &[1; 64]);
    reader
        .send(
            &Request::Get {
                batch,
                max_wait: Duration::MAX,
                is_probed: true,
                redirection: Redirection::Forbidden,
            },
            &[],
        )
        .await;
    node.wait_until(|status| status.connection_count == 0).await;

    let store = node.node.state().get_store().unwrap();
    let (block, _) = store.get(&namespace, &create_key(1), read_clock()).unwrap();
    let address = block.memory().iter_slices().next().unwrap().as_ptr().addr();
    let process_memory = File::options().write(true).open("/proc/self/mem").unwrap();
    process_memory.write_all_at(&vec![MARKER; 2 * MIB], address as u64).unwrap();
    drop(block);
    // This block takes all of the node's memory.
    node.connect().await.put(&namespace, 2).await;

    reader.receive_admissions().await;
    assert!(matches!(reader.receive().await, Reply::Block { .. }));
    let mut bytes = Vec::new();
    // The connection may end within the payload.
    _ = reader.0.receiver.receive_payload(|piece| bytes.extend_from_slice(piece)).await;
    let has_page = bytes.chunks_exact(64).any(|chunk| chunk == [MARKER; 64]);
    assert!(!has_page, "known issue: the evicted block's page is still allocated");
}
