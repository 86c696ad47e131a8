//! `kvfence check-model`. The adapters' rules are Python code, so this runs a module of the package.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};

const INTERPRETER: &str = "python3";

#[derive(clap::Args)]
pub struct CheckModelOptions {
    /// Python interpreter that has the engine and kvfence [default: python3 beside this command, or else on PATH]
    #[arg(long, value_name = "PATH")]
    python: Option<PathBuf>,
    /// Engine whose adapter is checked
    #[arg(long, value_name = "NAME", default_value = "vllm", value_parser = ["vllm", "sglang"])]
    engine: String,
    /// Directory of the model, or its name on the Hugging Face Hub
    model: OsString,
    /// The engine's options, as for `vllm serve` or `sglang.launch_server`
    #[arg(value_name = "ENGINE_OPTION", trailing_var_arg = true, allow_hyphen_values = true)]
    engine_options: Vec<OsString>,
}

/// Replaces this process, and so returns only an error.
pub fn check_model(options: CheckModelOptions) -> Result<()> {
    // pip installs this command into the directory of its environment's interpreter.
    let sibling = std::env::current_exe()?.with_file_name(INTERPRETER);
    let python = options.python.unwrap_or(if sibling.exists() { sibling } else { INTERPRETER.into() });
    let module =
        if options.engine == "sglang" { "kvfence.check_sglang_model" } else { "kvfence.check_model" };
    let error = Command::new(&python)
        .args(["-P", "-m", module])
        .arg(options.model)
        .args(options.engine_options)
        .exec();
    Err(error).with_context(|| format!("cannot run {}; set --python", python.display()))
}
