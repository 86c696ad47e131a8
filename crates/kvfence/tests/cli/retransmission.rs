//! A node on a kernel without `TCP_RTO_MIN_US`.

use std::fs::{self, File};
use std::io;
use std::mem::offset_of;
use std::os::unix::process::CommandExt;

use kvfence_local::fetch_page;
use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, seccomp_data, sock_filter, sock_fprog};

use crate::support::{
    SHORT_MEMBER_TIMEOUT, create_command, expect_success, spawn_server, start_cluster, wait_until,
};

const TCP_RTO_MIN_US: u32 = 45;

/// Makes `setsockopt` answer as it does before Linux 6.15.
#[allow(unsafe_code, reason = "installs a seccomp filter")]
fn refuse_socket_option() -> io::Result<()> {
    let build = |code: u32, k: u32, jf: u8| sock_filter { code: code as u16, jt: 0, jf, k };
    let load_field = |offset: usize| build(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0);
    let mut filter = [
        load_field(offset_of!(seccomp_data, nr)),
        build(BPF_JMP | BPF_JEQ, libc::SYS_setsockopt as u32, 3),
        load_field(offset_of!(seccomp_data, args) + 2 * size_of::<u64>()),
        build(BPF_JMP | BPF_JEQ, TCP_RTO_MIN_US, 1),
        build(BPF_RET, libc::SECCOMP_RET_ERRNO | libc::ENOPROTOOPT as u32, 0),
        build(BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: the kernel only reads `program` and `filter`, which outlive the call.
    let result = unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &raw const program) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[test]
#[allow(unsafe_code, reason = "changes a setting of the child process before it starts")]
fn refused_retransmission_timeout_is_in_the_log_the_status_and_the_metrics() {
    let (cluster, directory) = (start_cluster(1), tempfile::tempdir().unwrap());
    let log_path = directory.path().join("log");
    // A connection between two loopback addresses counts as one between hosts.
    let mut command = create_command(&format!(
        "node --name old --listen 127.0.0.2:0 --admin-listen 127.0.0.1:0 --memory 2MiB --threads 1 \
         --membership {} {SHORT_MEMBER_TIMEOUT}",
        cluster.membership_url
    ));
    command.stderr(File::create(&log_path).unwrap());
    // SAFETY: the function makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(refuse_socket_option) };
    let (_process, announcement) = spawn_server(command);
    let arguments = format!("status --timeout 30s --seeds {}", announcement["address"].as_str().unwrap());
    let output = expect_success(&mut create_command(&arguments));
    assert!(output.contains("of 2 members cannot lower TCP's retransmission timeout"), "{output}");
    let metrics = fetch_page(announcement["admin_address"].as_str().unwrap(), "/metrics").unwrap();
    assert!(metrics.contains("\nkvfence_retransmission_timeout_refused 1"), "{metrics}");
    let count_warnings = || fs::read_to_string(&log_path).unwrap().matches("rto_min 50ms").count();
    wait_until("the node has logged one warning", || count_warnings() == 1);
}
