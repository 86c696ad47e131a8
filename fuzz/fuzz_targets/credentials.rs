//! Parses arbitrary tokens and secret files.

#![no_main]

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use kvfence_core::credential::{Claims, Secrets, Side, Token};

const NONCES: [[u8; 32]; 2] = [[1; 32], [2; 32]];

fn is_accepted(secrets: &Secrets, token: &Token) -> bool {
    let proofs = token.create_proofs(Side::Client, &NONCES);
    secrets.select_proven(token.claims(), token.terms(), &NONCES, &proofs).is_some()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let text = String::from_utf8_lossy(bytes);
    let encoded = URL_SAFE_NO_PAD.encode(bytes);
    for text in [text.to_string(), format!("kvf1.{encoded}"), format!("kvf2.{encoded}")] {
        if let Ok(token) = text.parse::<Token>() {
            assert_eq!(token.encode().parse::<Token>().unwrap().claims(), token.claims());
            assert!(!is_accepted(&"a secret that the input lacks".parse().unwrap(), &token));
        }
    }
    if let Ok(secrets) = text.parse::<Secrets>() {
        let saved_on_windows: Secrets = format!("{}\r\n", text.replace('\n', "\r\n")).parse().unwrap();
        assert!(is_accepted(&saved_on_windows, &secrets.issue_token(Claims::UNRESTRICTED)));
    }
});
