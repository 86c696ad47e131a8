//! One network namespace for each machine, linked to a router in this process's namespace.
//!
//! Only descriptors and child processes refer to the namespaces and to the private `/dev/shm`, and
//! the children die with this process. The kernel therefore removes everything, however it exits.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsFd, AsRawFd};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

use super::delay_line::{DelayLine, Impairment};
use super::options::LinksOptions;
use crate::parallel::map_in_parallel;

pub const ROUTER_ADDRESS: &str = "10.255.0.1";
/// A tmpfs that only this process and its children see.
pub const SCRATCH_DIRECTORY: &str = "/dev/shm";
/// The share of a link's rate that is TCP payload, with an MTU of 1,500 bytes.
pub const PAYLOAD_FRACTION: f64 = 1448.0 / 1514.0;
/// A token bucket holds this much of its link's time, to make up for late timers.
const BURST_SECONDS: f64 = 0.0005;
/// The kernel's default maximum of `tcp_rmem`.
const RECEIVE_BUFFER_BYTES: u64 = 32 << 20;
/// TCP segments in the largest packet.
const PACKET_SEGMENT_COUNT: u32 = 46;
/// Hosts that share one thread for the delay of `--round-trip`.
const HOSTS_PER_DELAY_LINE: usize = 8;
/// The routing tables of the delay lines, and the priorities of their rules, count from these numbers.
/// The main table has the priority 32,766.
const ROUND_TRIP_TABLE_BASE: usize = 1_000;
const FAULT_TABLE_BASE: usize = 10_000;
static NEXT_FAULT_TABLE: AtomicUsize = AtomicUsize::new(FAULT_TABLE_BASE);
const ROUTER_MAC_ADDRESS: &str = "02:00:00:00:00:01";
const MACHINE_MAC_ADDRESS: &str = "02:00:00:00:00:02";

/// The state of both directions of a link.
#[derive(Clone, Copy)]
pub enum LinkState {
    Unthrottled,
    /// Bytes per second, including headers.
    Limited(f64),
    /// Drops every packet.
    Cut,
}

/// A node or a client host.
pub struct Machine {
    index: usize,
    namespace: File,
    /// The largest packet that TCP hands to the link, which serializes it in one step.
    packet_bytes: u64,
    /// The link's nominal rate, in bytes per second.
    pub link_rate: f64,
}

pub struct Network {
    /// The machines of the nodes, including those that join later. With `--colocate`, they are the hosts.
    pub nodes: Vec<Arc<Machine>>,
    pub hosts: Vec<Arc<Machine>>,
    /// Each machine once, the nodes first.
    machines: Vec<Arc<Machine>>,
    _round_trip_lines: Vec<ImpairedRoute>,
}

/// Routing rules that send some of the router's packets through a delay line, until it is dropped.
pub struct ImpairedRoute {
    rules: Vec<String>,
    _line: DelayLine,
}

impl ImpairedRoute {
    /// Each of `selectors` is the selector of an `ip rule`. The router tries tables with lower numbers first.
    fn create(table: usize, selectors: Vec<String>, impairment: Impairment) -> Result<Self> {
        let device = format!("line{table}");
        let line = DelayLine::start(&device, impairment)?;
        // Its packets arrive with the source addresses of other ports.
        for name in ["all", &device] {
            fs::write(format!("/proc/sys/net/ipv4/conf/{name}/rp_filter"), "0")?;
        }
        let mut rules = Vec::from_iter(
            selectors.iter().map(|selector| format!("priority {table} {selector} lookup {table}")),
        );
        if table >= FAULT_TABLE_BASE {
            // A packet that has passed a fault's line must not enter it again.
            rules.push(format!("priority {} iif {device} lookup main", FAULT_TABLE_BASE - 1));
        }
        let additions: String = rules.iter().rev().map(|rule| format!("rule add {rule}\n")).collect();
        let setup =
            format!("link set {device} txqueuelen 30000 up\nroute add default dev {device} table {table}\n");
        run_batch(Command::new("ip"), &(setup + &additions))?;
        Ok(Self { rules, _line: line })
    }

    /// A delay applies to what `machine` sends, and a loss to both directions.
    pub fn impair_machine(machine: &Machine, impairment: Impairment) -> Result<Self> {
        let mut selectors = vec![format!("iif port{}", machine.index)];
        if matches!(impairment, Impairment::Loss(_)) {
            selectors.push(format!("to {}", machine.get_address()));
        }
        Self::create(NEXT_FAULT_TABLE.fetch_add(1, Ordering::Relaxed), selectors, impairment)
    }

    /// Delays what `hosts` send, which is far less than what they receive.
    fn delay_hosts(hosts: &[Arc<Machine>], impairment: Impairment) -> Result<Self> {
        let selectors = hosts.iter().map(|host| format!("iif port{}", host.index)).collect();
        Self::create(ROUND_TRIP_TABLE_BASE + hosts[0].index, selectors, impairment)
    }
}

impl Drop for ImpairedRoute {
    fn drop(&mut self) {
        let deletions: String = self.rules.iter().map(|rule| format!("rule delete {rule}\n")).collect();
        _ = run_batch(Command::new("ip"), &deletions);
    }
}

fn enter_namespaces(flags: UnshareFlags) -> Result<()> {
    #[allow(unsafe_code)]
    // SAFETY: the hazard of `unshare` is a separate descriptor table, which no caller asks for.
    unsafe { unshare_unsafe(flags) }.context("cannot create a namespace; `links` needs root")
}

/// Runs `lines` in one call of `ip` or `tc`.
fn run_batch(mut command: Command, lines: &str) -> Result<()> {
    command.args(["-batch", "-"]).stdin(Stdio::piped());
    let mut child = command
        .spawn()
        .with_context(|| format!("cannot execute {command:?}; install iproute2 and util-linux"))?;
    let written = child.stdin.take().expect("the input is piped").write_all(lines.as_bytes());
    let status = child.wait()?;
    ensure!(status.success(), "{command:?} ended with {status}");
    Ok(written?)
}

impl Machine {
    /// Moves the calling thread into the new namespace.
    fn create(index: usize, gbit: f64, options: &LinksOptions) -> Result<Self> {
        enter_namespaces(UnshareFlags::NEWNET)?;
        let packet_bytes = (2 * options.get_block_bytes()).clamp(16 << 10, 64 << 10);
        if options.divisor > 1 {
            // Slow start and small packets would cost CPU time for each block, however small it is.
            fs::write("/proc/sys/net/ipv4/tcp_slow_start_after_idle", "0")?;
            fs::write("/proc/sys/net/ipv4/tcp_min_tso_segs", PACKET_SEGMENT_COUNT.to_string())?;
        }
        for (name, initial_bytes, full_bytes) in
            [("tcp_wmem", 16 << 10, options.send_buffer.0), ("tcp_rmem", 128 << 10, RECEIVE_BUFFER_BYTES)]
        {
            // With fewer than four packets in a buffer, a connection cannot keep a link busy.
            let max_bytes = (full_bytes / options.divisor).max(4 * packet_bytes).max(initial_bytes);
            fs::write(format!("/proc/sys/net/ipv4/{name}"), format!("4096 {initial_bytes} {max_bytes}"))?;
        }
        let namespace = File::open("/proc/thread-self/ns/net")?;
        Ok(Self { index, namespace, packet_bytes, link_rate: options.scale_rate(gbit) })
    }

    fn get_subnet(&self) -> String {
        format!("10.{}.{}", self.index / 250, self.index % 250)
    }

    pub fn get_address(&self) -> String {
        format!("{}.2", self.get_subnet())
    }

    fn get_namespace_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.namespace.as_raw_fd())
    }

    /// Moves the calling thread to this machine.
    pub fn enter_namespace(&self) -> Result<()> {
        Ok(move_into_link_name_space(self.namespace.as_fd(), Some(LinkNameSpaceType::Network))?)
    }

    /// Returns a command that runs `program` on this machine and is killed when this process exits.
    pub fn create_command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = crate::worker::create_bound_command("nsenter");
        command.arg(format!("--net={}", self.get_namespace_path())).arg(program);
        command
    }

    // Neighbors are permanent, because all namespaces share one small table of learned ones.
    fn format_router_setup(&self) -> String {
        let (index, subnet, path) = (self.index, self.get_subnet(), self.get_namespace_path());
        format!(
            "link add port{index} address {ROUTER_MAC_ADDRESS} type veth peer name eth0 address {MACHINE_MAC_ADDRESS} netns {path}\n\
             address add {subnet}.1/24 dev port{index}\n\
             link set port{index} up\n\
             neighbor add {subnet}.2 lladdr {MACHINE_MAC_ADDRESS} dev port{index}\n"
        )
    }

    fn format_own_setup(&self, options: &LinksOptions) -> String {
        let congestion_control = &options.congestion_control;
        let window = if options.divisor > 1 { PACKET_SEGMENT_COUNT + 4 } else { 10 };
        let (subnet, packet_bytes) = (self.get_subnet(), self.packet_bytes);
        format!(
            "link set lo up\n\
             address add {subnet}.2/24 dev eth0\n\
             link set eth0 gso_max_size {packet_bytes} up\n\
             neighbor add {subnet}.1 lladdr {ROUTER_MAC_ADDRESS} dev eth0\n\
             route add default via {subnet}.1 congctl {congestion_control} initcwnd {window}\n"
        )
    }

    /// The queues are deep, so that the fabric loses no packet.
    fn format_queue(&self, device: &str, state: LinkState) -> String {
        let queue = match state {
            LinkState::Unthrottled => "pfifo limit 100000".to_owned(),
            LinkState::Cut => "pfifo limit 0".to_owned(),
            LinkState::Limited(rate) => {
                let burst_bytes =
                    (rate * BURST_SECONDS).max(2.0 * self.packet_bytes as f64 / PAYLOAD_FRACTION);
                format!("tbf rate {:.0}bit burst {burst_bytes:.0} limit 1gb", rate * 8.0)
            }
        };
        format!("qdisc replace dev {device} root {queue}\n")
    }
}

/// Changes both directions of each link.
pub fn set_links(links: Vec<(&Machine, LinkState)>) -> Result<()> {
    let ports =
        links.iter().map(|(machine, state)| machine.format_queue(&format!("port{}", machine.index), *state));
    run_batch(Command::new("tc"), &ports.collect::<String>())?;
    map_in_parallel(links, |(machine, state)| {
        run_batch(machine.create_command("tc"), &machine.format_queue("eth0", state))
    })
    .map(drop)
}

impl Network {
    /// Moves this process, which must not have started threads, into the router's namespace, and
    /// creates the machines. Their links are unthrottled.
    pub fn create(options: &LinksOptions) -> Result<Self> {
        enter_namespaces(UnshareFlags::NEWNET | UnshareFlags::NEWNS)?;
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
            .and_then(|()| mount("tmpfs", SCRATCH_DIRECTORY, "tmpfs", MountFlags::empty(), c"size=90%"))
            .with_context(|| format!("cannot mount a private {SCRATCH_DIRECTORY}; `links` needs root"))?;
        fs::write("/proc/sys/net/ipv4/ip_forward", "1")
            .context("cannot enable forwarding; `links` needs root")?;
        let first_host_index =
            if options.colocate { 0 } else { options.count_nodes() + options.count_spare_nodes() };
        let machines = map_in_parallel(0..first_host_index + options.count_hosts(), |index| {
            let gbit = if index < first_host_index { options.node_gbit } else { options.host_gbit };
            Machine::create(index, gbit, options).map(Arc::new)
        })?;
        let ports: String = machines.iter().map(|machine| machine.format_router_setup()).collect();
        run_batch(
            Command::new("ip"),
            &format!("link set lo up\naddress add {ROUTER_ADDRESS}/32 dev lo\n{ports}"),
        )?;
        map_in_parallel(&machines, |machine| {
            run_batch(machine.create_command("ip"), &machine.format_own_setup(options))
        })?;
        let hosts = machines[first_host_index..].to_vec();
        let nodes = if options.colocate { hosts.clone() } else { machines[..first_host_index].to_vec() };
        // Between two hosts, both directions are delayed.
        let delay = options.round_trip / if options.colocate { 2 } else { 1 };
        let groups = hosts.chunks(HOSTS_PER_DELAY_LINE).filter(|_| !delay.is_zero());
        let lines = groups.map(|group| ImpairedRoute::delay_hosts(group, Impairment::Delay(delay)));
        Ok(Self { _round_trip_lines: lines.collect::<Result<_>>()?, nodes, hosts, machines })
    }

    /// Limits every link to its nominal rate, or removes the limits.
    pub fn set_throttled(&self, is_throttled: bool) -> Result<()> {
        let get_state = |machine: &Machine| {
            if is_throttled { LinkState::Limited(machine.link_rate) } else { LinkState::Unthrottled }
        };
        set_links(self.machines.iter().map(|machine| (&**machine, get_state(machine))).collect())
    }

    /// Returns, for each direction of each link, its name and the time that its traffic so far takes
    /// at the nominal rate. The nodes come first, and each machine's sending direction.
    pub fn read_busy_seconds(&self) -> Result<Vec<(String, f64)>> {
        let text = fs::read_to_string("/proc/thread-self/net/dev")?;
        let mut directions = Vec::new();
        for machine in &self.machines {
            let name = match machine.index.checked_sub(self.hosts[0].index) {
                Some(host_index) => format!("host{host_index}"),
                None => format!("node{}", machine.index),
            };
            let (_, counters) =
                text.split_once(&format!("port{}:", machine.index)).context("a port has no counters")?;
            // The counters leave out the headers that segmentation would add.
            for (direction, column) in [("out", 0), ("in", 8)] {
                let byte_count: f64 =
                    counters.split_whitespace().nth(column).context("a counter is missing")?.parse()?;
                directions
                    .push((format!("{name}-{direction}"), byte_count / PAYLOAD_FRACTION / machine.link_rate));
            }
        }
        Ok(directions)
    }
}
