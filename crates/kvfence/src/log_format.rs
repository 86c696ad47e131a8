//! The formats of the log.

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    /// One line of text for each event
    Text,
    /// One JSON object for each event
    Json,
}

impl LogFormat {
    /// Returns the line for an error that is reported whatever the filter is.
    pub fn format_error(self, message: &str) -> String {
        match self {
            Self::Text => format!("error: {message}\n"),
            Self::Json => {
                let timestamp = humantime::format_rfc3339_micros(std::time::SystemTime::now()).to_string();
                let event = serde_json::json!({"timestamp": timestamp, "level": "ERROR", "message": message});
                format!("{event}\n")
            }
        }
    }
}
