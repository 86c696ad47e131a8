//! Runs the calling test again in a child process.

use std::env;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::support::wait_until;

const DIRECTORY_VARIABLE: &str = "HOST_CACHE_TEST_DIRECTORY";
const ROLE_VARIABLE: &str = "HOST_CACHE_TEST_ROLE";

/// Returns the cache directory and the role, if this process is a worker.
pub fn get_assignment() -> Option<(PathBuf, String)> {
    Some((env::var_os(DIRECTORY_VARIABLE)?.into(), env::var(ROLE_VARIABLE).ok()?))
}

/// A child process that is killed when this is dropped.
pub struct Worker(Child);

impl Worker {
    pub fn start(directory: &Path, role: &str) -> Self {
        Self::start_with_prefix(directory, role, &["env"])
    }

    /// `prefix` is a command that executes its remaining arguments.
    pub fn start_with_prefix(directory: &Path, role: &str, prefix: &[&str]) -> Self {
        let mut command = Command::new(prefix[0]);
        command.args(&prefix[1..]).arg(env::current_exe().unwrap());
        command.args(["--exact", std::thread::current().name().unwrap(), "--nocapture"]);
        command.env(DIRECTORY_VARIABLE, directory).env(ROLE_VARIABLE, role).stdout(Stdio::null());
        Self(command.spawn().unwrap())
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    pub fn wait_until_stopped(&self) {
        let path = format!("/proc/{}/status", self.0.id());
        wait_until("the worker stops", || std::fs::read_to_string(&path).unwrap().contains("T (stopped)"));
    }

    #[track_caller]
    pub fn assert_running(&mut self) {
        assert_eq!(self.0.try_wait().unwrap(), None, "the worker ended");
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the worker ends", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Stops the calling thread before it executes another instruction, and the process with it.
#[allow(unsafe_code, reason = "rustix cannot signal one thread")]
pub fn stop_process() {
    // SAFETY: SIGSTOP runs no handler.
    unsafe { libc::raise(libc::SIGSTOP) };
}
