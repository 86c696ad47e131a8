//! Checks a server's certificate as its clients will.

use std::path::PathBuf;
use std::time::Duration;

use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, RootCertStore};

/// A certificate that expires sooner would fail its next clients, or any whose clock is ahead.
const MIN_VALIDITY: Duration = Duration::from_secs(30);

/// What a server knows of its clients' settings. A certificate's period of validity is always checked.
#[derive(Clone, Debug, Default)]
pub struct CertificateCheck {
    /// The authorities that clients trust.
    pub authority_file: Option<PathBuf>,
    /// The name that clients expect. Without it, a certificate must share a name with the one that it replaces.
    pub server_name: Option<String>,
}

impl CertificateCheck {
    /// `chain` is not empty. `roots` has the contents of the authority file.
    pub(crate) fn verify_chain(
        &self,
        chain: &[CertificateDer<'_>],
        roots: &RootCertStore,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let certificate = ParsedCertificate::try_from(&chain[0])?;
        let algorithms = rustls::crypto::aws_lc_rs::default_provider().signature_verification_algorithms.all;
        let now = UnixTime::now();
        let later = UnixTime::since_unix_epoch(Duration::from_secs(now.as_secs()) + MIN_VALIDITY);
        for (time, message) in
            [(now, "it has expired, or is not valid yet"), (later, "it expires within seconds")]
        {
            match verify_server_cert_signed_by_trust_anchor(
                &certificate,
                roots,
                &chain[1..],
                time,
                algorithms,
            ) {
                // The issuer is checked after the certificate's own properties.
                Err(rustls::Error::InvalidCertificate(CertificateError::UnknownIssuer))
                    if roots.is_empty() => {}
                // These messages name the current time, so each poll would log a new one.
                Err(rustls::Error::InvalidCertificate(
                    CertificateError::ExpiredContext { .. } | CertificateError::NotValidYetContext { .. },
                )) => return Err(message.into()),
                result => result?,
            }
        }
        if let Some(name) = &self.server_name {
            verify_server_name(&certificate, &ServerName::try_from(name.as_str())?)?;
        }
        Ok(())
    }

    /// Without `server_name`, fails if `current` has names and `replacement` is valid for none of them.
    pub(crate) fn verify_shared_name(
        &self,
        current: &CertificateDer<'_>,
        replacement: &CertificateDer<'_>,
    ) -> Result<(), Box<dyn std::error::Error>> {
        let (current_names, names) = (list_names(current), list_names(replacement));
        let is_accepted = self.server_name.is_some()
            || current_names.is_empty()
            || current_names.iter().any(|name| names.contains(name) || is_valid_for_name(replacement, name))
            // A wildcard of `current` can cover a name of `replacement`.
            || names.iter().any(|name| is_valid_for_name(current, name));
        if !is_accepted {
            return Err(format!("it has none of the current certificate's names {current_names:?}").into());
        }
        Ok(())
    }
}

fn is_valid_for_name(certificate: &CertificateDer<'_>, name: &str) -> bool {
    ServerName::try_from(name).is_ok_and(|name| verify_name(certificate, &name).is_ok())
}

fn verify_name(certificate: &CertificateDer<'_>, name: &ServerName<'_>) -> Result<(), rustls::Error> {
    verify_server_name(&ParsedCertificate::try_from(certificate)?, name)
}

/// Returns the DNS names and IP addresses of `certificate`. rustls lists them only in the error for a mismatch.
fn list_names(certificate: &CertificateDer<'_>) -> Vec<String> {
    let reserved_name = ServerName::try_from("kvfence.invalid").expect("this is a valid DNS name");
    let Err(rustls::Error::InvalidCertificate(CertificateError::NotValidForNameContext {
        presented, ..
    })) = verify_name(certificate, &reserved_name)
    else {
        return Vec::new();
    };
    let names =
        presented.iter().filter_map(|name| name.strip_prefix("DnsName(").or(name.strip_prefix("IpAddress(")));
    names.map(|name| name.trim_matches(['"', ')']).to_ascii_lowercase()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replacement_shares_a_name_with_the_current_certificate_unless_the_server_name_is_known() {
        let create_certificate = |names: &str| {
            let names = Vec::from_iter(names.split_whitespace().map(str::to_owned));
            CertificateDer::from(rcgen::generate_simple_self_signed(names).unwrap().cert)
        };
        let named_check = CertificateCheck { server_name: Some("b".into()), authority_file: None };
        for (current_names, names, expected) in [
            ("a", "b", false),
            ("a", "", false),
            ("127.0.0.1", "127.0.0.2", false),
            ("*.a.test", "*.b.test", false),
            ("", "a", true),
            ("a b", "b c", true),
            ("a ::1", "::1", true),
            ("*.a.test", "*.a.test", true),
            ("*.a.test", "b.a.test", true),
            ("b.a.test", "*.a.test", true),
        ] {
            let [current, replacement] = [current_names, names].map(create_certificate);
            let result = CertificateCheck::default().verify_shared_name(&current, &replacement);
            assert_eq!(result.is_ok(), expected, "{names:?} after {current_names:?}");
            assert!(named_check.verify_shared_name(&current, &replacement).is_ok());
        }
    }

    #[test]
    fn certificate_that_expires_within_seconds_is_refused() {
        let is_accepted = |validity: Duration| {
            let mut parameters = rcgen::CertificateParams::default();
            parameters.not_after = (std::time::SystemTime::now() + validity).into();
            let certificate = parameters.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap();
            CertificateCheck::default().verify_chain(&[certificate.into()], &RootCertStore::empty()).is_ok()
        };
        assert_eq!([MIN_VALIDITY / 2, MIN_VALIDITY * 100].map(is_accepted), [false, true]);
    }
}
