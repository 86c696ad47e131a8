//! A server's security settings, which follow their files.

use std::io;
use std::path::Path;

use anyhow::{Context, ensure};
use kvfence_core::credential::Secrets;
use kvfence_net::{ServerSecurity, Watched, read_text_file};

use crate::config::flags::SecurityOptions;

/// The secret file changes independently of the TLS files, so a bad certificate cannot delay a revocation.
pub struct SecurityFiles {
    /// Its TLS settings follow their files by themselves.
    without_secrets: ServerSecurity,
    secrets: Option<Watched<Secrets>>,
}

impl SecurityFiles {
    /// Reads the files of `options` and keeps following them.
    pub fn load(options: &SecurityOptions) -> anyhow::Result<Self> {
        let without_secrets =
            SecurityOptions { secret_file: None, ..options.clone() }.load_server_security()?;
        let secrets = options.secret_file.as_deref().map(|path| {
            Watched::load(&[path], |paths, previous| {
                load_secrets(&paths[0], previous).map_err(|error| io::Error::other(format!("{error:#}")))
            })
        });
        Ok(Self { without_secrets, secrets: secrets.transpose()? })
    }

    /// Returns the current settings.
    pub fn get_security(&self) -> ServerSecurity {
        let secrets = self.secrets.as_ref().map(|secrets| Secrets::clone(&secrets.get()));
        ServerSecurity { secrets, ..self.without_secrets.clone() }
    }

    /// Returns the settings after the next change of the secrets.
    pub async fn wait_for_change(&self) -> ServerSecurity {
        match &self.secrets {
            Some(secrets) => secrets.wait_for_change().await,
            None => std::future::pending().await,
        }
        self.get_security()
    }
}

/// A file that ends after any whole secret is accepted, because a revocation must not wait.
fn load_secrets(path: &Path, previous: Option<&Secrets>) -> anyhow::Result<Secrets> {
    let read = || {
        let text = read_text_file(path)?;
        let secrets = text.parse()?;
        ensure!(
            !previous.is_some_and(|previous| previous.may_be_truncated(&text)),
            "it may be incomplete, because its last line is a new secret without a line end; end that line, or \
             convert the file with `kvfence secret --convert`"
        );
        Ok(secrets)
    };
    read().with_context(|| format!("cannot use secret file {}", path.display()))
}
