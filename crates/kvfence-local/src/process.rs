//! A child process that does not outlive its parent.

use std::io::{self, Read};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getppid, kill_process, set_parent_process_death_signal, waitid,
};

/// Tells a `kvfence` child which process it must not outlive.
const PARENT_PID_VARIABLE: &str = "KVFENCE_PARENT_PID";
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel sends the parent-death signal when the spawning *thread* exits, so one thread that
/// lives as long as the process spawns all children.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<SpawnRequest>();
    thread::spawn(move || {
        for (mut command, reply) in receiver {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

/// In a process that [`Process::spawn`] started, asks the kernel for SIGKILL when the parent exits.
/// In any other process it does nothing.
pub fn bind_lifetime_to_parent() -> Result<()> {
    let Ok(expected_parent) = std::env::var(PARENT_PID_VARIABLE) else { return Ok(()) };
    let is_child = || Pid::as_raw(getppid()).to_string() == expected_parent;
    if is_child() {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    // A later descendant inherits the variable, so another parent alone does not mean an orphan.
    ensure!(
        is_child() || is_running(expected_parent.parse()?),
        "parent process {expected_parent} has exited"
    );
    Ok(())
}

/// Whether process `pid` exists and is not a zombie.
pub fn is_running(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|text| !text.contains(") Z "))
}

/// A child process. Dropping it kills and reaps the process.
#[derive(Debug)]
pub struct Process {
    child: Child,
}

impl Process {
    /// Starts `command` in its own process group, so that a terminal's SIGINT reaches only the parent.
    ///
    /// A `kvfence` child also dies if the parent is killed. To get that for another program, run it
    /// through `setpriv --pdeathsig KILL`.
    pub fn spawn(mut command: Command) -> Result<Self> {
        let program = command.get_program().to_owned();
        command.process_group(0).env(PARENT_PID_VARIABLE, std::process::id().to_string());
        let (reply, result) = mpsc::channel();
        SPAWNER.send((command, reply)).ok().context("the spawner thread has exited")?;
        let child = result.recv()?.with_context(|| format!("cannot execute {}", program.display()))?;
        Ok(Self { child })
    }

    /// The process id.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Sends SIGSTOP and waits until all threads have stopped. Until then, they still answer requests.
    pub fn pause(&mut self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        if self.get_exit_status()?.is_none() {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.child)), options))?;
        }
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&mut self) -> Result<()> {
        self.send_signal(Signal::CONT)
    }

    /// Sends SIGTERM and SIGCONT, without waiting for the exit.
    pub fn request_termination(&mut self) -> Result<()> {
        self.send_signal(Signal::TERM)?;
        self.resume()
    }

    /// Sends SIGKILL, without waiting for the exit.
    pub fn request_kill(&mut self) -> Result<()> {
        self.send_signal(Signal::KILL)
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&mut self) -> Result<()> {
        self.request_kill()?;
        self.child.wait()?;
        Ok(())
    }

    /// Returns the exit status if the process has exited.
    pub fn get_exit_status(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.child.try_wait()?)
    }

    /// Waits for the exit. Fails if the process still runs after `timeout`.
    pub fn wait_for_exit(&mut self, timeout: Duration) -> Result<ExitStatus> {
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(status) = self.get_exit_status()? {
                return Ok(status);
            }
            ensure!(Instant::now() < deadline, "process {} did not exit within {timeout:?}", self.pid());
            thread::sleep(EXIT_POLL_INTERVAL);
        }
    }

    /// Reads one line from the standard output, which must be piped.
    pub fn read_line(&mut self, deadline: Instant) -> Result<String> {
        let stdout = self.child.stdout.as_mut().context("the standard output is not piped")?;
        let mut line = Vec::new();
        loop {
            let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now()))?;
            match poll(&mut [PollFd::new(stdout, PollFlags::IN)], Some(&timeout)) {
                Ok(0) => bail!("timed out waiting for the process's output"),
                Err(rustix::io::Errno::INTR) => continue,
                result => result?,
            };
            let mut byte = [0];
            match (stdout.read(&mut byte)?, byte) {
                (0, _) => bail!("the process ended with {}", self.child.wait()?),
                (_, [b'\n']) => return Ok(String::from_utf8(line)?),
                (_, [byte]) => line.push(byte),
            }
        }
    }

    /// Does nothing once the process is reaped, because its id may then belong to another process.
    fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if self.get_exit_status()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::process::Stdio;

    use super::*;

    fn spawn_shell(script: &str) -> Process {
        let mut command = Command::new("sh");
        command.args(["-c", script]).stdout(Stdio::piped());
        Process::spawn(command).unwrap()
    }

    #[test]
    fn read_line_returns_each_line_and_then_the_exit_status() {
        let mut process = spawn_shell("echo first; echo second; exit 3");
        let deadline = Instant::now() + Duration::from_secs(30);
        assert_eq!(process.read_line(deadline).unwrap(), "first");
        assert_eq!(process.read_line(deadline).unwrap(), "second");
        assert!(process.read_line(deadline).unwrap_err().to_string().contains("exit status: 3"));
    }

    #[test]
    fn read_line_times_out_and_drop_reaps_the_process() {
        let mut process = spawn_shell("exec sleep 60");
        let error = process.read_line(Instant::now() + Duration::from_millis(20)).unwrap_err();
        assert!(error.to_string().contains("timed out"));
        let process_directory = format!("/proc/{}", process.pid());
        drop(process);
        assert!(!Path::new(&process_directory).exists());
    }

    #[test]
    fn termination_reaches_a_paused_process() {
        let mut process = spawn_shell("exec sleep 60");
        for _ in 0..2 {
            process.pause().unwrap();
            assert!(
                std::fs::read_to_string(format!("/proc/{}/stat", process.pid())).unwrap().contains(") T ")
            );
        }
        process.request_termination().unwrap();
        assert!(!process.wait_for_exit(Duration::from_secs(30)).unwrap().success());
    }
}
