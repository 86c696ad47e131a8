//! `kvfence token`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use kvfence_core::credential::{Claims, Rights};
use kvfence_core::identity::check_range;
use kvfence_core::limits::MAX_NAME_BYTES;

use crate::output::print_line;

/// With names of the largest length, the claims still fit in a handshake message.
const MAX_TENANT_COUNT: usize = 200;

#[derive(clap::Args)]
pub struct TokenOptions {
    /// File with the cluster secret; during a rotation, the first line signs
    #[arg(long, env = "KVFENCE_SECRET_FILE", value_name = "FILE")]
    secret_file: PathBuf,
    /// Tenants that the token may use
    #[arg(long = "tenant", value_name = "NAME", num_args = 1..)]
    #[arg(required_unless_present_any = ["all_tenants", "literal_tenants"])]
    tenants: Vec<String>,
    /// A tenant whose name has a comma or an asterisk, or white space at an end
    #[arg(long = "literal-tenant", value_name = "NAME")]
    literal_tenants: Vec<String>,
    /// Permit every tenant
    #[arg(long, conflicts_with_all = ["tenants", "literal_tenants"])]
    all_tenants: bool,
    /// Permit only restore and lookup
    #[arg(long, conflicts_with = "admin")]
    read_only: bool,
    /// Also permit purge
    #[arg(long)]
    admin: bool,
}

pub fn print_token(mut options: TokenOptions) -> Result<()> {
    for tenant in &options.tenants {
        ensure!(
            !tenant.contains([',', '*']) && tenant.trim() == tenant,
            "--tenant {tenant:?} may be meant as a list or a pattern; separate tenants with spaces, or use \
             --all-tenants, or --literal-tenant for exactly this name"
        );
    }
    options.tenants.append(&mut options.literal_tenants);
    check_range("the number of tenants", options.tenants.len(), 0, MAX_TENANT_COUNT)?;
    for tenant in &options.tenants {
        check_range("the length of --tenant", tenant.len(), 1, MAX_NAME_BYTES)?;
    }
    let rights = match (options.read_only, options.admin) {
        (true, _) => Rights::Read,
        (_, true) => Rights::Admin,
        _ => Rights::ReadWrite,
    };
    let tenants = (!options.all_tenants).then_some(options.tenants);
    print_line(
        kvfence_node::read_secrets(&options.secret_file)?.issue_token(Claims { tenants, rights }).encode(),
    )
}
