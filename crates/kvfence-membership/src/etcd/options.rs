//! The flags that apply when the membership store is etcd.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};

use super::wire::AuthenticateRequest;

pub(super) const DEFAULT_PREFIX: &str = "/kvfence";

/// Whether nodes discard etcd's old revisions. Compaction affects every user of an etcd cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum CompactionMode {
    /// Only while etcd holds no keys of other applications
    Auto,
    /// Also when etcd is shared
    Always,
    /// Never; etcd must run with --auto-compaction-retention
    Never,
}

/// How a node uses etcd.
#[derive(Args, Clone, Debug)]
pub struct EtcdOptions {
    /// The cluster's keys in etcd start with PREFIX/CLUSTER_NAME/
    #[arg(long, env = "KVFENCE_ETCD_PREFIX", value_name = "PREFIX", default_value = DEFAULT_PREFIX)]
    pub etcd_prefix: String,
    /// Whether nodes compact etcd's history, which every heartbeat extends
    #[arg(long, env = "KVFENCE_ETCD_COMPACTION", value_name = "MODE", default_value = "auto")]
    pub etcd_compaction: CompactionMode,
    /// Connect to etcd with TLS, and trust the authorities in this PEM file
    #[arg(long, env = "KVFENCE_ETCD_AUTHORITY_FILE", value_name = "FILE")]
    pub etcd_authority_file: Option<PathBuf>,
    /// The client certificate for etcd, in PEM
    #[arg(long, env = "KVFENCE_ETCD_CERTIFICATE_FILE", value_name = "FILE")]
    pub etcd_certificate_file: Option<PathBuf>,
    /// The private key of the client certificate, in PEM
    #[arg(long, env = "KVFENCE_ETCD_KEY_FILE", value_name = "FILE")]
    pub etcd_key_file: Option<PathBuf>,
    /// The etcd user
    #[arg(long, env = "KVFENCE_ETCD_USER", value_name = "NAME")]
    pub etcd_user: Option<String>,
    /// A file with the etcd user's password
    #[arg(long, env = "KVFENCE_ETCD_PASSWORD_FILE", value_name = "FILE")]
    pub etcd_password_file: Option<PathBuf>,
}

impl EtcdOptions {
    /// Reads the TLS files on each call, so that new connections use rotated certificates.
    pub(super) fn create_endpoint(&self, address: &str) -> Result<Endpoint> {
        let identity = match (&self.etcd_certificate_file, &self.etcd_key_file, &self.etcd_authority_file) {
            (None, None, _) => None,
            (Some(certificate), Some(key), Some(_)) => {
                Some(Identity::from_pem(read_file(certificate)?, read_file(key)?))
            }
            _ => anyhow::bail!(
                "a client certificate needs --etcd-certificate-file, --etcd-key-file and --etcd-authority-file"
            ),
        };
        let Some(authority_file) = &self.etcd_authority_file else {
            return Ok(Endpoint::from_shared(format!("http://{address}"))?);
        };
        let mut tls =
            ClientTlsConfig::new().ca_certificate(Certificate::from_pem(read_file(authority_file)?));
        if let Some(identity) = identity {
            tls = tls.identity(identity);
        }
        Endpoint::from_shared(format!("https://{address}"))?
            .tls_config(tls)
            .context("cannot use the etcd TLS files")
    }

    pub(super) fn read_credentials(&self) -> Result<Option<AuthenticateRequest>> {
        match (&self.etcd_user, &self.etcd_password_file) {
            (None, None) => Ok(None),
            (Some(name), Some(path)) => {
                let password = parse_password(&read_file(path)?)
                    .with_context(|| format!("cannot use password file {}", path.display()))?;
                Ok(Some(AuthenticateRequest { name: name.clone(), password }))
            }
            _ => anyhow::bail!("--etcd-user and --etcd-password-file must be given together"),
        }
    }
}

fn read_file(path: &Path) -> Result<String> {
    kvfence_net::read_text_file(path).with_context(|| format!("cannot read {}", path.display()))
}

/// A password may start with `#` or contain spaces, so the file has no comments.
fn parse_password(text: &str) -> Result<String> {
    match text.lines().filter(|line| !line.trim().is_empty()).collect::<Vec<_>>()[..] {
        [] => Ok(String::new()),
        [password] => Ok(password.to_owned()),
        ref lines => anyhow::bail!("found {} lines; expected only the password", lines.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn password_file_has_at_most_one_line() {
        assert_eq!(parse_password("\n#pass word\r\n\r\n").unwrap(), "#pass word");
        assert!(parse_password("# rotated in January\npassword\n").is_err());
    }
}
