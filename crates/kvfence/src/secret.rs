//! `kvfence secret`.

use std::path::PathBuf;

use anyhow::Result;
use kvfence_core::credential::Secrets;

use crate::output::print_line;

#[derive(clap::Args)]
pub struct SecretOptions {
    /// Print the secrets of this file with checksums, instead of a new one; their tokens stay valid
    #[arg(long, value_name = "FILE")]
    convert: Option<PathBuf>,
}

pub fn print_secrets(options: SecretOptions) -> Result<()> {
    let secrets = match options.convert {
        Some(path) => kvfence_node::read_secrets(&path)?,
        None => Secrets::from_key(rand::random()),
    };
    let lines = secrets.encode();
    if lines.len() > 1 {
        // After the conversion, a note that counted as a plain secret looks like a random one.
        eprintln!(
            "The file has {} secrets. If one is a note, start it with `#` and convert again.",
            lines.len()
        );
    }
    print_line(lines.join("\n"))
}
