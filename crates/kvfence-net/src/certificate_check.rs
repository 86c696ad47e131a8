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
    /// The name that clients expect. A new certificate needs it only if the one of the start had it.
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
        Ok(())
    }

    /// Checks that `certificate` is valid for `server_name`, if that is set.
    pub(crate) fn verify_name(
        &self,
        certificate: &CertificateDer<'_>,
    ) -> Result<(), Box<dyn std::error::Error>> {
        if let Some(name) = &self.server_name {
            verify_server_name(
                &ParsedCertificate::try_from(certificate)?,
                &ServerName::try_from(name.as_str())?,
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
