//! A key file, and a token's header and claims. The token has a valid signature, so that its claims are parsed.

#![no_main]

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::hmac;
use tailwater_access::{KeySet, SharedKeys, TokenVerifier, rotate_keys};

const SECRET: [u8; 32] = [0; 32];
const SECRET_KEY: &str = r#"{"kty":"oct","k":"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"}"#;
const HEADER: &str = r#"{"alg":"HS256"}"#;
const CLAIMS: &str = r#"{"exp":1,"tailwater":[]}"#;

/// Returns whether the token of `header` and `claims` is valid under `key_file` at the time zero.
fn verify_token(key_file: &str, header: &str, claims: &str) -> bool {
    let Ok(keys) = KeySet::parse(key_file.as_bytes()) else { return false };
    let message = [header, claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part)).join(".");
    let signature = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &SECRET), message.as_bytes());
    let token = format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature));
    let mut verifier = TokenVerifier::new(SharedKeys::new(keys), 1 << 20);
    assert!(verifier.verify_token(claims.as_bytes(), 0).is_err(), "unsigned text is a valid token");
    verifier.verify_token(token.as_bytes(), 0).inspect(|grant| drop(grant.describe_subject())).is_ok()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (text, key_file) = (String::from_utf8_lossy(input), format!(r#"{{"keys":[{SECRET_KEY}]}}"#));
    assert!(verify_token(&key_file, HEADER, CLAIMS));
    for header in [text.to_string(), format!(r#"{{"alg":"HS256",{text}}}"#)] {
        verify_token(&key_file, &header, CLAIMS);
    }
    for claims in [
        text.to_string(),
        format!(r#"{{"tailwater":[],"exp":{text}}}"#),
        format!(r#"{{"tailwater":[],"exp":1,"nbf":{text}}}"#),
        format!(r#"{{"exp":1,"tailwater":[{{"operations":["read"],{text}}}]}}"#),
    ] {
        verify_token(&key_file, HEADER, &claims);
    }

    let (material, modulus) = (BASE64_URL_SAFE_NO_PAD.encode(input), "_".repeat(344));
    for (algorithm, fields) in [
        ("HS256", text.to_string()),
        ("HS256", format!(r#""kty":"oct","k":"{material}""#)),
        ("RS256", format!(r#""kty":"RSA","n":"{material}","e":"AQAB""#)),
        ("RS256", format!(r#""kty":"RSA","n":"{modulus}","e":"{material}""#)),
        ("ES256", format!(r#""kty":"EC","crv":"P-256","x":"{material}","y":"{material}""#)),
        ("EdDSA", format!(r#""kty":"OKP","crv":"Ed25519","x":"{material}""#)),
    ] {
        let is_valid = verify_token(
            &format!(r#"{{"keys":[{{{fields}}}]}}"#),
            &HEADER.replace("HS256", algorithm),
            CLAIMS,
        );
        assert!(!is_valid || algorithm == "HS256", "a key for {algorithm} accepts an HMAC");
    }
    _ = rotate_keys(Some(format!(r#"{{"keys":[{text}]}}"#).as_bytes()), 1);
});
