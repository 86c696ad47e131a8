//! Cluster secrets, the tokens derived from them and the handshake's proofs.
//!
//! A token is its claims, its terms and a key, which is a MAC of both under a cluster secret. A node
//! recomputes the key from them, so both sides prove that they hold it and neither sends it.

mod token;

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

pub use self::token::{Claims, Nonces, Rights, Side, Terms, Token, TokenId};

/// Shortest cluster secret.
pub const MIN_SECRET_BYTES: usize = 16;
/// Number of secrets that are valid at once, during a rotation.
pub const MAX_SECRET_COUNT: usize = 2;

/// Starts a line with a key and its checksum. A line without it is a plain secret, from which the key is derived.
const SECRET_PREFIX: &str = "kvfs1.";
/// Marks the rest of a line as a secret, whatever it looks like.
const LITERAL_PREFIX: &str = "literal:";

/// A secret file or token that cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CredentialError {
    #[error("found {0} secrets; expected one, or two lines during a rotation (`#` starts a comment line)")]
    SecretCount(usize),
    #[error("a secret has {0} bytes; expected at least {MIN_SECRET_BYTES}")]
    ShortSecret(usize),
    #[error("the token is malformed; expected the output of `kvfence token`")]
    MalformedToken,
    #[error("expected a token's id of 16 hexadecimal digits, as `kvfence token --inspect` prints it")]
    MalformedTokenId,
    #[error("found {0} lines that are not comments; expected one token")]
    TokenCount(usize),
    #[error(
        "line {0} may be a comment or a secret; start a comment with `#`, or a secret with `{LITERAL_PREFIX}`"
    )]
    AmbiguousLine(usize),
    #[error(
        "line {0} contains a carriage return; end lines with LF or CRLF, or start such a secret with `{LITERAL_PREFIX}`"
    )]
    CarriageReturn(usize),
    #[error("the secret in line {0} is incomplete or damaged; expected the output of `kvfence secret`")]
    DamagedSecret(usize),
    #[error(
        "line {0} does not start with `{SECRET_PREFIX}`, but another line does; start a comment with `#`, and convert \
         a file of plain secrets with `kvfence secret --convert` before you add one"
    )]
    MixedFormats(usize),
}

/// Returns the trimmed lines of a credential file with their numbers, without blank lines, comment
/// lines and byte order marks.
fn list_content_lines(text: &str) -> Vec<(usize, &str)> {
    let lines = text.lines().map(|line| line.trim_start_matches('\u{feff}').trim());
    (1..).zip(lines).filter(|(_, line)| !line.is_empty() && !line.starts_with('#')).collect()
}

/// Whether `line` may be a comment in another syntax, a separator or a label. Anyone can guess those.
fn may_be_comment(line: &str, is_beside_other_line: bool) -> bool {
    let has_marker = !line.starts_with(char::is_alphanumeric);
    let has_words = line.contains(char::is_whitespace);
    !line.contains(char::is_alphanumeric) || (has_words && (has_marker || is_beside_other_line))
}

fn compute_secret_checksum(key: &[u8; 32]) -> [u8; 4] {
    let [a, b, c, d, ..] = blake3::derive_key("kvfence v1 secret checksum", key);
    [a, b, c, d]
}

/// Returns the key of a line of [`Secrets::encode`].
fn decode_secret(line_number: usize, line: &str) -> Result<[u8; 32], CredentialError> {
    let encoded = line.strip_prefix(SECRET_PREFIX).ok_or(CredentialError::MixedFormats(line_number))?;
    match URL_SAFE_NO_PAD.decode(encoded).unwrap_or_default().split_first_chunk() {
        Some((key, checksum)) if checksum == compute_secret_checksum(key) => Ok(*key),
        _ => Err(CredentialError::DamagedSecret(line_number)),
    }
}

/// The cluster secrets. The first one signs new tokens; both are accepted.
#[derive(Clone)]
pub struct Secrets(Vec<[u8; 32]>);

impl FromStr for Secrets {
    type Err = CredentialError;

    /// Parses one secret per line. Surrounding white space, blank lines, `#` comment lines and a byte
    /// order mark are ignored.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let lines = list_content_lines(text);
        let has_checksums = lines.iter().any(|(_, line)| line.starts_with(SECRET_PREFIX));
        // A comment would hide all lines of a file that has only carriage returns.
        if (has_checksums || lines.is_empty())
            && let Some(index) = text.lines().position(|line| line.trim().contains('\r'))
        {
            return Err(CredentialError::CarriageReturn(index + 1));
        }
        let keys = lines.iter().map(|&(line_number, line)| {
            if has_checksums {
                return decode_secret(line_number, line);
            }
            let secret = match line.strip_prefix(LITERAL_PREFIX) {
                Some(secret) => secret.trim_start(),
                None if line.contains('\r') => return Err(CredentialError::CarriageReturn(line_number)),
                None if may_be_comment(line, lines.len() > 1) => {
                    return Err(CredentialError::AmbiguousLine(line_number));
                }
                None => line,
            };
            match secret.len() {
                ..MIN_SECRET_BYTES => Err(CredentialError::ShortSecret(secret.len())),
                _ => Ok(blake3::derive_key("kvfence v1 cluster secret", secret.as_bytes())),
            }
        });
        let keys: Vec<_> = keys.collect::<Result<_, _>>()?;
        match keys.len() {
            1..=MAX_SECRET_COUNT => Ok(Self(keys)),
            count => Err(CredentialError::SecretCount(count)),
        }
    }
}

impl Secrets {
    /// Returns one secret with `key`, which must be random.
    pub fn from_key(key: [u8; 32]) -> Self {
        Self(vec![key])
    }

    /// Returns one line for each secret. No part of such a line is a secret.
    pub fn encode(&self) -> Vec<String> {
        let encode_key =
            |key: [u8; 32]| URL_SAFE_NO_PAD.encode([&key[..], &compute_secret_checksum(&key)].concat());
        self.0.iter().map(|&key| format!("{SECRET_PREFIX}{}", encode_key(key))).collect()
    }

    /// Returns a client token of format 1 for `claims`, signed by the first secret.
    pub fn issue_token(&self, claims: Claims) -> Token {
        self.issue_token_with_terms(claims, None)
    }

    /// Like [`Secrets::issue_token`]. With `terms`, the token has format 2.
    pub fn issue_token_with_terms(&self, claims: Claims, terms: Option<Terms>) -> Token {
        Token::derive(&self.0[..1], claims, terms)
    }

    /// Whether a secret of `other` is also one of these.
    pub fn contains_any(&self, other: &Self) -> bool {
        other.0.iter().any(|secret| self.0.contains(secret))
    }

    /// Whether `text` ends in a plain secret that is not one of these and has no line end, so that it may be the
    /// start of a longer one.
    pub fn may_be_truncated(&self, text: &str) -> bool {
        let (_, last_line) = text.rsplit_once('\n').unwrap_or(("", text));
        list_content_lines(last_line).iter().any(|(_, line)| !line.starts_with(SECRET_PREFIX))
            && !last_line.parse().is_ok_and(|secrets| self.contains_any(&secrets))
    }

    /// Returns the secrets for which `proofs` show that a client holds the key for `claims` and `terms`, if there are any.
    pub fn select_proven(
        &self,
        claims: &Claims,
        terms: Option<Terms>,
        nonces: &Nonces,
        proofs: &[[u8; 32]],
    ) -> Option<Self> {
        let is_proven = |secret: &[u8; 32]| {
            Token::derive(&[*secret], claims.clone(), terms).verify_proofs(Side::Client, nonces, proofs)
        };
        let proven: Vec<_> = self.0.iter().copied().filter(is_proven).collect();
        (!proven.is_empty()).then_some(Self(proven))
    }

    /// Returns a token for `claims` with one key for each secret.
    pub fn derive_token(&self, claims: Claims) -> Token {
        self.derive_token_with_terms(claims, None)
    }

    /// Like [`Secrets::derive_token`], for a client's `terms`.
    pub fn derive_token_with_terms(&self, claims: Claims, terms: Option<Terms>) -> Token {
        Token::derive(&self.0, claims, terms)
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Secrets").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: &str = "//c2VjcmV0IG9mIHRoaXMgdGVzdCBvbmx5Cg+AbCdEf=";

    fn parse_keys(text: &str) -> Result<Vec<[u8; 32]>, CredentialError> {
        text.parse::<Secrets>().map(|secrets| secrets.0)
    }

    #[test]
    fn comment_lines_are_not_secrets() {
        let text = format!("\u{feff}# rotated in January\r\n{SECRET}\r\n  #{SECRET}-old\n");
        assert_eq!(parse_keys(&text).unwrap(), parse_keys(SECRET).unwrap());
        assert_eq!(parse_keys("# rotated in January\n"), Err(CredentialError::SecretCount(0)));
    }

    #[test]
    fn lines_that_may_be_comments_are_refused() {
        for line in
            ["// rotated in January", ";rotated in January", "-----BEGIN SECRET-----", "================"]
        {
            assert_eq!(parse_keys(line), Err(CredentialError::AmbiguousLine(1)), "{line}");
        }
        let text = format!("{SECRET}\n\nrotated in January\n");
        assert_eq!(parse_keys(&text), Err(CredentialError::AmbiguousLine(3)));
        let passphrase = "four words of a passphrase";
        let text = format!("{passphrase}\nrotated in January\n");
        assert_eq!(parse_keys(&text), Err(CredentialError::AmbiguousLine(1)));
        assert_eq!(parse_keys(&format!("literal:{passphrase}")).unwrap(), parse_keys(passphrase).unwrap());
    }

    #[test]
    fn lines_that_only_a_carriage_return_separates_are_refused() {
        let line = format!("{SECRET}\ranother-secret-of-this-test");
        let message = parse_keys(&format!("{line}\r")).unwrap_err().to_string();
        assert!(message.contains("line 1 contains a carriage return"), "{message}");
        assert_eq!(parse_keys(&format!("# rotated\r{SECRET}\r")), Err(CredentialError::CarriageReturn(1)));
        let released_key = blake3::derive_key("kvfence v1 cluster secret", line.as_bytes());
        assert_eq!(parse_keys(&format!("literal:{line}\r")).unwrap(), [released_key]);
        assert_eq!(parse_keys(&format!("{SECRET}\r")).unwrap(), parse_keys(SECRET).unwrap());
    }

    #[test]
    fn literal_prefix_keeps_the_tokens_of_version_0_1() {
        let secrets: Secrets = "literal: # rotated in January".parse().unwrap();
        let token = secrets.issue_token(Claims { tenants: None, rights: Rights::Admin });
        assert_eq!(token.encode(), "kvf1.AAIBnvfMuZfCmp08kPRNBG_y2ZGwVUQ12uyp_49hLLRfSa4");
    }

    #[test]
    fn literal_prefix_keeps_the_released_tokens_of_two_passphrases() {
        let (new, old) = ("literal:the new passphrase of a test", "literal:the old passphrase of a test");
        for (text, released_token) in [
            (format!("{new}\n{old}\n"), "kvf1.AAIByhWrK1R9UmfT5Rdzajf_KaRad3kpPzngqOl0qLMiYJY"),
            (format!("{old}\n{new}\n"), "kvf1.AAIBCG3-Wc5iuP4MZf6Cs2U6zAEAfcjFVaqequ63IqlDpwo"),
        ] {
            let secrets: Secrets = text.parse().unwrap();
            let token = secrets.issue_token(Claims { tenants: None, rights: Rights::Admin });
            assert_eq!(token.encode(), released_token);
        }
    }

    #[test]
    fn no_part_of_a_secret_or_a_token_is_accepted_as_a_new_one() {
        let (old, new) = (SECRET, "another-secret-of-this-test-only");
        let previous: Secrets = old.parse().unwrap();
        let keys = parse_keys(&format!("{old}\n{new}")).unwrap();
        for text in [
            format!("{old}\r\n# new\r\nliteral: {new}\r\n"),
            format!("{new}\n{old}"),
            format!("{new}\n# end"),
        ] {
            assert!(!previous.may_be_truncated(&text), "{text:?}");
            for part in
                (0..text.len()).map(|length| &text[..length]).filter(|part| !previous.may_be_truncated(part))
            {
                assert!(
                    parse_keys(part).unwrap_or_default().iter().all(|key| keys.contains(key)),
                    "{part:?}"
                );
            }
        }
        let token = previous
            .issue_token(Claims { tenants: Some(vec!["acme".into()]), rights: Rights::Read })
            .encode();
        assert!((0..token.len()).all(|length| token[..length].parse::<Token>().is_err()));
    }

    #[test]
    fn conversion_keeps_the_keys_in_their_order() {
        let secrets: Secrets = format!("{SECRET}\nliteral: # rotated in January").parse().unwrap();
        let lines = secrets.encode();
        assert_eq!(lines[1], "kvfs1.w_MjKRV22zea0RjGJsxHdY6eSkJ8j8Am1sL_LH01r6-vJV8A");
        assert_eq!(parse_keys(&format!("\u{feff}{}\r\n\r\n", lines.join(" \r\n# old\r\n"))), Ok(secrets.0));
    }

    #[test]
    fn no_part_of_a_file_with_checksums_has_another_key() {
        let secrets = Secrets(vec![[1; 32], [2; 32]]);
        let text = format!("# rotated in January\n{}", secrets.encode().join("\n"));
        assert!(!Secrets::from_key([3; 32]).may_be_truncated(&text));
        for part in (0..text.len()).map(|length| &text[..length]) {
            assert!(parse_keys(part).ok().is_none_or(|keys| keys == [[1; 32]]), "{part:?}");
        }
    }

    #[test]
    fn secret_with_a_checksum_is_refused_after_a_change_or_beside_another_format() {
        let line = Secrets::from_key([1; 32]).encode().concat();
        for index in SECRET_PREFIX.len()..line.len() {
            let changed_line = format!("{}-{}", &line[..index], &line[index + 1..]);
            assert_eq!(parse_keys(&changed_line), Err(CredentialError::DamagedSecret(1)), "{changed_line}");
        }
        assert_eq!(parse_keys(&format!("{line}\nrotated-in-January")), Err(CredentialError::MixedFormats(2)));
        assert_eq!(parse_keys(&format!("literal:{SECRET}\n{line}")), Err(CredentialError::MixedFormats(1)));
    }

    #[test]
    fn token_file_may_have_comments_but_only_one_token() {
        let token = SECRET.parse::<Secrets>().unwrap().issue_token(Claims::UNRESTRICTED).encode();
        let text = format!("\u{feff}# for the chat servers\r\n{token}\r\n\r\n");
        assert_eq!(text.parse::<Token>().unwrap().encode(), token);
        assert_eq!(format!("{token}\n{token}").parse::<Token>().unwrap_err(), CredentialError::TokenCount(2));
    }
}
