//! A child process that exchanges JSON lines on its standard input and output.

use std::ffi::OsStr;
use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::process::Command;

use anyhow::{Context, ensure};
use kvfence_local::Process;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Returns a command that runs `program` and is killed when this process exits.
pub fn create_bound_command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).arg(program);
    command
}

/// Writes `message` as one line.
pub fn write_message(mut writer: impl Write, message: &impl Serialize) -> anyhow::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    Ok(writer.write_all(&line)?)
}

/// Reads one line as a message.
pub fn read_message<T: DeserializeOwned>(mut reader: impl BufRead) -> anyhow::Result<T> {
    let mut line = String::new();
    ensure!(reader.read_line(&mut line)? > 0, "the process closed its pipe");
    Ok(serde_json::from_str(&line)?)
}

/// The process and its pipes. Dropping it kills the process.
pub struct WorkerProcess {
    process: Process,
    input: PipeWriter,
    output: BufReader<PipeReader>,
}

impl WorkerProcess {
    /// Starts `command`.
    pub fn spawn(mut command: Command) -> anyhow::Result<Self> {
        let ((child_input, input), (output, child_output)) = (io::pipe()?, io::pipe()?);
        command.stdin(child_input).stdout(child_output);
        Ok(Self { process: Process::spawn(command)?, input, output: BufReader::new(output) })
    }

    /// The process id.
    pub fn pid(&self) -> u32 {
        self.process.pid()
    }

    /// Sends one message.
    pub fn send(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        write_message(&self.input, message)
            .with_context(|| format!("cannot write to worker process {}", self.pid()))
    }

    /// Waits for one message.
    pub fn receive<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        read_message(&mut self.output)
            .with_context(|| format!("no answer from worker process {}", self.pid()))
    }
}

/// Runs `command` and returns its trimmed output. A failure names the last line of its error output.
pub fn read_output(command: &mut Command) -> anyhow::Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| format!("cannot execute {program}"))?;
    let errors = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{program} ended with {}: {}",
        output.status,
        errors.lines().last().unwrap_or("")
    );
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
