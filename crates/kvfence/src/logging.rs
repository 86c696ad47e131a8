//! Structured logs on the standard error.

use std::io::{self, IsTerminal};

use anyhow::{Context, Result};
use tracing_subscriber::EnvFilter;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    /// One line of text for each event
    Text,
    /// One JSON object for each event
    Json,
}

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

    pub fn install_subscriber(&self, default_filter: &str) -> Result<()> {
        let directives = self.log.as_deref().unwrap_or(default_filter);
        // The leading directive keeps errors visible when the filter names only some modules.
        let filter = EnvFilter::try_new(format!("error,{directives}"))
            .with_context(|| format!("--log {directives:?} is not a valid filter"))?;
        let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
        match self.log_format {
            LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
            LogFormat::Json => builder.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

impl LogFormat {
    /// Prints the error that ends the process, whatever the filter is.
    pub fn report_fatal_error(self, error: &anyhow::Error) {
        let line = match self {
            Self::Text => format!("error: {error:#}\n"),
            Self::Json => {
                let timestamp = humantime::format_rfc3339_micros(std::time::SystemTime::now()).to_string();
                let message = format!("{error:#}");
                let event = serde_json::json!({"timestamp": timestamp, "level": "ERROR", "message": message});
                format!("{event}\n")
            }
        };
        // One write, so that the errors of nodes that share a standard error do not interleave.
        eprint!("{line}");
    }
}
