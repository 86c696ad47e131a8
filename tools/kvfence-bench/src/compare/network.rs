//! A private network namespace, so that TCP settings are the same for all systems and affect no
//! other program.

use std::fs;
use std::process::Command;

use anyhow::{Context, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};

const SEND_BUFFER_PATH: &str = "/proc/sys/net/ipv4/tcp_wmem";

/// The network that the systems run on.
pub struct Network {
    /// The namespace's initial `tcp_wmem`, or `None` on the host's network.
    default_send_buffer: Option<String>,
}

impl Network {
    /// Moves the calling thread, and every thread and process that it starts later, into a new
    /// namespace with only a loopback interface and CUBIC. Without the privilege for that, stays on
    /// the host's network and changes nothing.
    pub fn isolate() -> anyhow::Result<Self> {
        #[allow(unsafe_code)]
        // SAFETY: the hazard of `unshare` is a separate descriptor table, which NEWNET does not create.
        let result = unsafe { unshare_unsafe(UnshareFlags::NEWNET) };
        if let Err(error) = result {
            eprintln!("warning: no network namespace ({error}); all systems use the host's TCP settings");
            return Ok(Self { default_send_buffer: None });
        }
        run_ip("link set lo up")?;
        run_ip(
            "route replace local 127.0.0.1 dev lo table local proto kernel scope host src 127.0.0.1 congctl cubic",
        )?;
        Ok(Self { default_send_buffer: Some(fs::read_to_string(SEND_BUFFER_PATH)?) })
    }

    pub fn is_isolated(&self) -> bool {
        self.default_send_buffer.is_some()
    }

    /// Sets the namespace's maximum of `tcp_wmem`, or restores the default.
    pub fn set_send_buffer_limit(&self, limit_bytes: Option<u64>) -> anyhow::Result<()> {
        let Some(default) = &self.default_send_buffer else { return Ok(()) };
        let setting = limit_bytes.map_or(default.clone(), |limit| format!("4096 16384 {limit}"));
        fs::write(SEND_BUFFER_PATH, &setting).with_context(|| format!("cannot set tcp_wmem to {setting}"))
    }
}

fn run_ip(arguments: &str) -> anyhow::Result<()> {
    let status =
        Command::new("ip").args(arguments.split(' ')).status().context("cannot execute ip (iproute2)")?;
    ensure!(status.success(), "`ip {arguments}` ended with {status}");
    Ok(())
}
