//! The tokens of the open client connections. The connection limit bounds their number.

use std::collections::BTreeMap;
use std::time::SystemTime;

use kvfence_core::credential::{Claims, Rights, Terms, TokenId};
use parking_lot::Mutex;

use crate::status::TokenStatus;

/// The most tokens in a status or in `/metrics`. Those that expire first are listed.
const MAX_LISTED_COUNT: usize = 64;

struct Entry {
    claims: Claims,
    terms: Option<Terms>,
    connection_count: u64,
}

#[derive(Default)]
pub(crate) struct TokensInUse(Mutex<BTreeMap<TokenId, Entry>>);

/// Counts one connection until it is dropped.
pub(crate) struct TokenUse<'a>(&'a TokensInUse, TokenId);

impl TokensInUse {
    pub(crate) fn insert(&self, id: TokenId, claims: &Claims, terms: Option<Terms>) -> TokenUse<'_> {
        let create_entry = || Entry { claims: claims.clone(), terms, connection_count: 0 };
        self.0.lock().entry(id).or_insert_with(create_entry).connection_count += 1;
        TokenUse(self, id)
    }

    /// Lists the tokens that have no tenant beyond those of `reader`.
    pub(crate) fn list_tokens(&self, reader: &Claims, now: SystemTime) -> Vec<TokenStatus> {
        let is_visible = |entry: &Entry| match &entry.claims.tenants {
            Some(tenants) => tenants.iter().all(|tenant| reader.permits(tenant, Rights::Read)),
            None => reader.tenants.is_none(),
        };
        let entries = self.0.lock();
        let mut visible = Vec::from_iter(entries.iter().filter(|(_, entry)| is_visible(entry)));
        visible.sort_by_key(|(_, entry)| entry.terms.and_then(|terms| terms.expires_at).unwrap_or(u64::MAX));
        let describe_token =
            |(id, Entry { claims, terms, connection_count }): (&TokenId, &Entry)| TokenStatus {
                id: id.to_string(),
                first_tenant: claims.tenants.iter().flatten().next().cloned(),
                connection_count: *connection_count,
                remaining_seconds: terms
                    .and_then(|terms| terms.find_remaining_time(now))
                    .map(|time| time.as_secs()),
                lifetime_seconds: terms
                    .and_then(|terms| Some(terms.expires_at?.saturating_sub(terms.issued_at))),
            };
        visible.into_iter().take(MAX_LISTED_COUNT).map(describe_token).collect()
    }
}

impl Drop for TokenUse<'_> {
    fn drop(&mut self) {
        let mut entries = self.0.0.lock();
        let entry = entries.get_mut(&self.1).expect("each use has an entry");
        entry.connection_count -= 1;
        if entry.connection_count == 0 {
            entries.remove(&self.1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_is_listed_for_its_tenants_until_its_last_connection_ends() {
        let create_claims =
            |tenant: &str| Claims { tenants: Some(vec![tenant.into()]), rights: Rights::Read };
        let (tokens, claims) = (TokensInUse::default(), create_claims("acme"));
        let count_listed = |reader: &Claims| tokens.list_tokens(reader, SystemTime::UNIX_EPOCH).len();
        let [first, second] = [(); 2].map(|()| tokens.insert(TokenId([1; 8]), &claims, None));
        drop(first);
        assert_eq!([&claims, &Claims::UNRESTRICTED, &create_claims("globex")].map(count_listed), [1, 1, 0]);
        drop(second);
        assert_eq!(count_listed(&claims), 0);
    }
}
