//! The security settings of both sides of a connection.

use std::collections::BTreeSet;
use std::sync::Arc;

use kvfence_core::credential::{Secrets, Token, TokenId};

use crate::{ClientTls, ServerTls, TokenFile};

/// The cluster name unless one is configured.
pub const DEFAULT_CLUSTER_NAME: &str = "default";

/// What the connecting side presents and expects.
#[derive(Clone, Debug)]
pub struct ClientSecurity {
    /// The cluster that the server must belong to.
    pub cluster_name: String,
    /// The credential. With one, the server must prove that it holds the cluster secret.
    pub token: Option<Token>,
    /// A credential that can change. It takes precedence over `token`.
    pub token_file: Option<TokenFile>,
    /// Enables TLS.
    pub tls: Option<ClientTls>,
}

impl Default for ClientSecurity {
    fn default() -> Self {
        Self { cluster_name: DEFAULT_CLUSTER_NAME.to_owned(), token: None, token_file: None, tls: None }
    }
}

impl ClientSecurity {
    /// Returns a number that changes with the token. A server closes the connections of an earlier token
    /// when its secret is removed, so a client should replace them first. Blocks only after a fork, for up to 20 ms.
    pub fn get_token_version(&self) -> u64 {
        self.token_file.as_ref().map_or(0, |file| file.0.get_version())
    }

    /// Returns the credential that the next connection presents.
    pub fn get_token(&self) -> Option<Token> {
        self.token_file.as_ref().map(|file| Token::clone(&file.0.get())).or_else(|| self.token.clone())
    }
}

/// What the accepting side requires.
#[derive(Clone, Debug)]
pub struct ServerSecurity {
    /// The cluster that clients must name.
    pub cluster_name: String,
    /// Without secrets, every client is unrestricted.
    pub secrets: Option<Secrets>,
    /// The tokens that are refused although a secret has signed them.
    pub revoked_tokens: Arc<BTreeSet<TokenId>>,
    /// Requires TLS.
    pub tls: Option<ServerTls>,
}

impl Default for ServerSecurity {
    fn default() -> Self {
        Self {
            cluster_name: DEFAULT_CLUSTER_NAME.to_owned(),
            secrets: None,
            revoked_tokens: Arc::default(),
            tls: None,
        }
    }
}
