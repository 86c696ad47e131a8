use std::path::Path;

use kvfence_local::{Process, fetch_page, is_running};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::support::{
    SHORT_MEMBER_TIMEOUT, TIMEOUT, create_command, fetch_members, get_seeds, spawn_server, start_cluster,
    wait_until,
};

fn spawn_up(arguments: &str) -> (Process, Value) {
    spawn_server(create_command(&format!("up --json --base-port 0 --memory 16MiB --threads 1 {arguments}")))
}

fn list_pids(announcement: &Value) -> Vec<u32> {
    let node_pids = announcement["nodes"].as_array().unwrap().iter().map(|node| &node["pid"]);
    node_pids.chain([&announcement["coordinator_pid"]]).map(|pid| pid.as_u64().unwrap() as u32).collect()
}

fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

#[test]
fn every_seed_has_the_complete_ring_when_48_nodes_are_announced() {
    let (_process, announcement) = spawn_up("--nodes 48 -- --weight 3");
    let seeds = get_seeds(&announcement);
    assert!(announcement["membership"].as_str().unwrap().starts_with("embedded://127.0.0.1:"));
    let members = fetch_members(&seeds[..1]);
    assert_eq!((seeds.len(), members.len()), (48, 48));
    for (index, member) in members.iter().enumerate() {
        let node = &announcement["nodes"][index];
        assert_eq!(member["name"], format!("cache-{index}"));
        assert_eq!((&member["name"], &member["address"]), (&node["name"], &node["address"]));
        assert_eq!(member["weight"], 3);
        assert_eq!(member["status"]["member_count"], 48);
        assert_eq!(fetch_page(node["admin_address"].as_str().unwrap(), "/readyz").unwrap(), "ok\n");
    }
}

#[test]
fn each_stop_signal_ends_all_processes_including_a_paused_one() {
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let (mut process, announcement) = spawn_up("--nodes 2");
        let pids = list_pids(&announcement);
        assert!(pids.iter().copied().all(is_running));
        send_signal(pids[0], Signal::STOP);
        send_signal(process.pid(), signal);
        assert_eq!(process.wait_for_exit(TIMEOUT).unwrap().success(), signal != Signal::KILL);
        wait_until("all processes have exited", || !pids.iter().copied().any(is_running));
    }
}

#[test]
fn killed_node_is_reaped_and_not_restarted() {
    let (mut process, announcement) = spawn_up(&format!("--nodes 3 -- {SHORT_MEMBER_TIMEOUT}"));
    let pid = list_pids(&announcement)[0];
    send_signal(pid, Signal::KILL);
    wait_until("the node is reaped", || !Path::new(&format!("/proc/{pid}")).exists());
    wait_until("the ring has 2 members", || fetch_members(&get_seeds(&announcement)).len() == 2);
    assert_eq!(process.get_exit_status().unwrap(), None);
}

#[test]
fn nodes_leave_an_external_store_and_write_json_logs() {
    let (store, directory) = (start_cluster(0), tempfile::tempdir().unwrap());
    let (url, log_directory) = (&store.membership_url, directory.path().join("logs"));
    let (mut process, announcement) = spawn_up(&format!(
        "--nodes 2 --membership {url} --log info --log-format json --log-directory {} -- {SHORT_MEMBER_TIMEOUT}",
        log_directory.display()
    ));
    assert_eq!(
        (&announcement["membership"], &announcement["coordinator_pid"]),
        (&url.as_str().into(), &Value::Null)
    );
    process.request_termination().unwrap();
    assert!(process.wait_for_exit(TIMEOUT).unwrap().success());

    let log = std::fs::read_to_string(log_directory.join("cache-1.log")).unwrap();
    let events: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().any(|event| event["level"] == "INFO" && event["timestamp"].is_string()), "{log}");
    let (_process, announcement) =
        spawn_up(&format!("--nodes 1 --membership {url} -- {SHORT_MEMBER_TIMEOUT}"));
    assert_eq!(fetch_members(&get_seeds(&announcement)).len(), 1);
}
