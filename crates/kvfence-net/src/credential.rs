//! Decides whether the token of a connection is valid, in its handshake and afterwards.

use std::time::{Duration, SystemTime};

use kvfence_core::credential::{Secrets, Terms, Token, TokenId};

use crate::{HandshakeRefusal, ServerSecurity};

/// What has authenticated a connection.
pub struct Credential {
    /// The secrets whose keys the client has proven to hold.
    secrets: Secrets,
    /// One for each of those secrets.
    ids: Vec<TokenId>,
    terms: Option<Terms>,
}

impl Credential {
    /// `token` is the server's derivation from `secrets`, so a client cannot choose its id.
    pub(crate) fn new(secrets: Secrets, token: &Token) -> Self {
        Self { secrets, ids: token.list_ids(), terms: token.terms() }
    }

    /// Returns the token's id.
    pub fn get_id(&self) -> TokenId {
        self.ids[0]
    }

    /// The token's times, unless it has format 1.
    pub fn terms(&self) -> Option<Terms> {
        self.terms
    }

    /// Returns the time until the token expires, or why it is not valid.
    pub(crate) fn check_validity(
        &self,
        security: &ServerSecurity,
    ) -> Result<Option<Duration>, HandshakeRefusal> {
        if !security.secrets.as_ref().is_some_and(|secrets| secrets.contains_any(&self.secrets)) {
            return Err(HandshakeRefusal::InvalidToken);
        }
        if let Some(id) = self.ids.iter().find(|id| security.revoked_tokens.contains(id)) {
            return Err(HandshakeRefusal::TokenRevoked { id: id.to_string() });
        }
        match self.terms.and_then(|terms| terms.find_remaining_time(SystemTime::now())) {
            Some(Duration::ZERO) => Err(HandshakeRefusal::TokenExpired { id: self.get_id().to_string() }),
            remaining => Ok(remaining),
        }
    }
}
