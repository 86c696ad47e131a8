//! Structured logs on the standard error.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal};

use anyhow::{Context, Result, ensure};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::log_format::LogFormat;
use crate::log_queue::LogQueue;

/// The exit code after a panic, as for a panic of Rust's main thread.
const PANIC_EXIT_CODE: i32 = 101;

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub struct LogOptions {
    /// Level, or a list such as warn,kvfence_membership=debug [default: info; warn for up]
    #[arg(long, env = "KVFENCE_LOG", value_name = "FILTER")]
    log: Option<String>,
    /// Format of the log on the standard error
    #[arg(long, env = "KVFENCE_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
}

#[derive(clap::Args)]
pub struct WithLogging<T: clap::Args> {
    #[command(flatten)]
    pub options: T,
    #[command(flatten)]
    pub logging: LogOptions,
}

impl LogOptions {
    /// Returns the flags that give a child process the same settings.
    pub fn format_arguments(&self) -> Vec<String> {
        let format = matches!(self.log_format, LogFormat::Json).then(|| "--log-format=json".to_owned());
        self.log.iter().map(|filter| format!("--log={filter}")).chain(format).collect()
    }

    /// Sends this process's log to `queue`.
    pub fn install_subscriber(&self, default_filter: &str, queue: LogQueue) -> Result<()> {
        let directives = self.log.as_deref().unwrap_or(default_filter);
        check_directives(directives)
            .with_context(|| format!("--log {directives:?} is not a valid filter"))?;
        // The leading directive keeps errors visible when the filter names only some modules.
        let filter = EnvFilter::try_new(format!("error,{directives}"))
            .with_context(|| format!("--log {directives:?} is not a valid filter"))?;
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .log_internal_errors(false)
            .with_writer(move || queue.clone());
        match self.log_format {
            LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

/// `EnvFilter` takes any unknown word, such as `warning`, as the name of a module, and then hides the rest.
fn check_directives(directives: &str) -> Result<()> {
    for word in directives.split(',').filter(|directive| !directive.contains(['=', ':', '['])) {
        ensure!(
            word.starts_with("kvfence") || word.parse::<LevelFilter>().is_ok(),
            "expected off, error, warn, info, debug, trace or MODULE=LEVEL in place of {word:?}"
        );
    }
    Ok(())
}

/// Makes a panic in any thread or task end the process. A server that has lost one may look healthy and
/// do nothing, or hold a broken invariant.
pub fn exit_on_panic(format: LogFormat, queue: LogQueue) {
    std::panic::set_hook(Box::new(move |panic| {
        let thread = std::thread::current();
        let mut message = format!("thread {:?} {panic}", thread.name().unwrap_or("unnamed"));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            message = format!("{message}\n{backtrace}");
        }
        queue.finish(Some(format.format_error(&message)));
        std::process::exit(PANIC_EXIT_CODE);
    }));
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Runs itself in a child process, where a task of an I/O thread panics.
    #[test]
    fn panic_in_a_task_ends_the_process() {
        const CHILD_VARIABLE: &str = "KVFENCE_TEST_IS_CHILD";
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            exit_on_panic(LogFormat::Json, LogQueue::start(io::stderr(), LogFormat::Json).unwrap());
            let workers = kvfence_net::WorkerPool::new("essential", 1).unwrap();
            _ = workers.get_handle(0).block_on(workers.spawn(async { panic!("broken invariant") }));
            return;
        }
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", "logging::tests::panic_in_a_task_ends_the_process"])
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(PANIC_EXIT_CODE));
        let event: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
        let message = event["message"].as_str().unwrap();
        assert!(message.contains("\"essential\"") && message.contains("broken invariant"), "{message}");
    }
}
