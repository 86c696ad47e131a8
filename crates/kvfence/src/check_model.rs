//! `kvfence check-model`. The adapters' rules are Python code, so this runs `kvfence.check_model`.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

const INTERPRETER: &str = "python3";

#[derive(clap::Args)]
pub struct CheckModelOptions {
    /// Python interpreter that has vLLM and kvfence [default: python3 beside this command, or else on PATH]
    #[arg(long, value_name = "PATH")]
    python: Option<PathBuf>,
    /// Directory of the model, or its name on the Hugging Face Hub
    model: OsString,
    /// The engine's options, as for `vllm serve`
    #[arg(value_name = "VLLM_OPTION", trailing_var_arg = true, allow_hyphen_values = true)]
    engine_options: Vec<OsString>,
}

/// Replaces this process, and so returns only an error.
pub fn check_model(options: CheckModelOptions) -> Result<()> {
    // pip installs this command into the directory of its environment's interpreter.
    let sibling = std::env::current_exe()?.with_file_name(INTERPRETER);
    let python = options.python.unwrap_or(if sibling.exists() { sibling } else { INTERPRETER.into() });
    let error = Command::new(&python)
        .args(["-P", "-m", "kvfence.check_model"])
        .arg(options.model)
        .args(options.engine_options)
        .exec();
    Err(error).with_context(|| format!("cannot run {}; set --python", python.display()))
}
