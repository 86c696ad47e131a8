//! `kvfence token`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use kvfence_core::credential::{Claims, Rights, Terms, Token};
use kvfence_core::identity::check_range;
use kvfence_core::limits::MAX_NAME_BYTES;

use crate::output::print_line;

/// With names of the largest length, the claims still fit in a handshake message.
const MAX_TENANT_COUNT: usize = 200;
const MAX_LIFETIME: Duration = Duration::from_secs(100 * 366 * 86_400);
/// The end of the year 9999, in seconds since 1970.
const LAST_PRINTABLE_TIME: u64 = 253_402_300_799;

#[derive(clap::Args)]
pub struct TokenOptions {
    /// File with the cluster secret; during a rotation, the first line signs
    #[arg(long, env = "KVFENCE_SECRET_FILE", value_name = "FILE", required_unless_present = "inspect")]
    secret_file: Option<PathBuf>,
    /// Tenants that the token may use
    #[arg(long = "tenant", value_name = "NAME", num_args = 1..)]
    #[arg(required_unless_present_any = ["all_tenants", "literal_tenants", "inspect"])]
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
    /// Time after which nodes refuse the token, such as 90d [default: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime)]
    expires_in: Option<Duration>,
    /// Print the format of releases up to 0.3.0, which cannot expire and is the same for equal tenants and rights
    #[arg(long, conflicts_with = "expires_in")]
    old_format: bool,
    /// Print the id, tenants, rights and expiry of the token in this file, instead of a new token
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["tenants", "literal_tenants", "all_tenants", "read_only", "admin", "expires_in", "old_format"])]
    inspect: Option<PathBuf>,
}

fn parse_lifetime(text: &str) -> Result<Duration> {
    let lifetime = kvfence_node::parse_duration(text)?;
    ensure!((Duration::from_secs(1)..=MAX_LIFETIME).contains(&lifetime), "expected from 1s to 100 years");
    Ok(lifetime)
}

pub fn print_token(mut options: TokenOptions) -> Result<()> {
    if let Some(path) = &options.inspect {
        return inspect_token(path);
    }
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
    let secrets =
        kvfence_node::read_secrets(&options.secret_file.expect("clap requires it without --inspect"))?;
    let issued_at = SystemTime::UNIX_EPOCH.elapsed().context("the clock is before 1970")?.as_secs();
    let expires_at = options.expires_in.map(|lifetime| issued_at + lifetime.as_secs());
    let terms = (!options.old_format).then(|| Terms { serial: rand::random(), issued_at, expires_at });
    let token = secrets.issue_token_with_terms(Claims { tenants, rights }, terms);
    print_line(token.encode())?;
    // The id is all that a revocation needs once the file has been handed out.
    _ = writeln!(io::stderr(), "Issued token {} (expires: {}).", format_ids(&token), format_expiry(&token));
    Ok(())
}

fn inspect_token(path: &Path) -> Result<()> {
    let read_token = || anyhow::Ok(kvfence_net::read_text_file(path)?.parse::<Token>()?);
    let token = read_token().with_context(|| format!("cannot use token file {}", path.display()))?;
    let Claims { tenants, rights } = token.claims();
    let tenants = tenants.as_ref().map_or("all".into(), |names| format!("{names:?}"));
    let rights = match rights {
        Rights::Read => "restore and look up",
        Rights::ReadWrite => "restore, look up and store",
        Rights::Admin => "restore, look up, store and purge",
        Rights::Member => "those of a node",
    };
    let issued = token.terms().map_or("unknown (old format)".into(), |terms| format_time(terms.issued_at));
    print_line(format_args!(
        "id:      {}\ntenants: {tenants}\nrights:  {rights}\nissued:  {issued}\nexpires: {}",
        format_ids(&token),
        format_expiry(&token)
    ))
}

fn format_ids(token: &Token) -> String {
    Vec::from_iter(token.list_ids().iter().map(ToString::to_string)).join(", ")
}

fn format_time(seconds: u64) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.min(LAST_PRINTABLE_TIME));
    humantime::format_rfc3339_seconds(time).to_string()
}

fn format_expiry(token: &Token) -> String {
    let Some(terms @ Terms { expires_at: Some(seconds), .. }) = token.terms() else { return "never".into() };
    let has_expired = terms.find_remaining_time(SystemTime::now()) == Some(Duration::ZERO);
    format!("{}{}", format_time(seconds), if has_expired { " (expired)" } else { "" })
}
