//! A seed name that resolves to several nodes.

use std::net::TcpStream;
use std::process::Command;

use kvfence_local::{Process, allocate_address};

use crate::support::{
    EXECUTABLE, SHORT_MEMBER_TIMEOUT, create_command, expect_success, start_cluster, wait_until, write_file,
};

#[test]
fn status_uses_the_serving_node_of_a_name_whose_other_nodes_have_no_ring() {
    let (cluster, directory) = (start_cluster(1), tempfile::tempdir().unwrap());
    let (host, port) = cluster.nodes[0].address.rsplit_once(':').unwrap();
    let unused_address = allocate_address();
    let _other_node = Process::spawn(create_command(&format!(
        "node --name other --listen {}:{port} --memory 2MiB --threads 1 --membership embedded://{unused_address} \
         {SHORT_MEMBER_TIMEOUT}",
        unused_address.ip()
    ))).unwrap();
    wait_until("the other node listens", || {
        TcpStream::connect(format!("{}:{port}", unused_address.ip())).is_ok()
    });
    let hosts = format!("{host} cache.test\n{} cache.test\n", unused_address.ip());
    let hosts_file = write_file(directory.path(), "hosts", &hosts);
    let script = format!(
        "mount --bind {hosts_file} /etc/hosts; \
         for _ in $(seq 20); do {EXECUTABLE} status --timeout 20s --seeds cache.test:{port}; done"
    );
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-ec", &script]).env("RESOLV_MULTI", "on");
    assert_eq!(expect_success(&mut command).matches("1 of 1 members serving").count(), 20);
}
