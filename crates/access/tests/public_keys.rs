//! Tokens that PyJWT signed with several algorithms. Their private keys were discarded.

use tailwater_access::{Action, KeyError, KeySet, SharedKeys, TokenVerifier};

const FIXTURE: &[u8] = include_bytes!("public_keys.json");

#[test]
fn verify_tokens_of_another_library_with_public_keys() {
    let keys = KeySet::parse(FIXTURE).unwrap();
    assert!(matches!(keys.sign_token(Vec::new(), 10), Err(KeyError::NoSecret)));
    let mut verifier = TokenVerifier::new(SharedKeys::new(keys), 0);
    let fixture: serde_json::Value = serde_json::from_slice(FIXTURE).unwrap();
    for index in 0..6 {
        let mut token = fixture["tokens"][index].as_str().unwrap().as_bytes().to_vec();
        verifier.verify_token(&token, 0).unwrap().authorize_action("a", Action::Read).unwrap();
        let signature_index = token.len() - 10;
        token[signature_index] = if token[signature_index] == b'A' { b'B' } else { b'A' };
        assert!(verifier.verify_token(&token, 0).is_err(), "token {index}");
    }
}

#[test]
fn ignore_weak_and_unsupported_keys() {
    let keys = KeySet::parse(FIXTURE).unwrap();
    assert_eq!(keys.get_ignored_keys().len(), 3);
    let mut verifier = TokenVerifier::new(SharedKeys::new(keys), 0);
    let fixture: serde_json::Value = serde_json::from_slice(FIXTURE).unwrap();
    for index in 0..3 {
        let token = fixture["refused_tokens"][index].as_str().unwrap();
        assert!(verifier.verify_token(token.as_bytes(), 0).is_err(), "token {index}");
    }
    let weak_key_file = serde_json::json!({ "keys": [fixture["keys"][6]] }).to_string();
    let error = KeySet::parse(weak_key_file.as_bytes()).err().unwrap();
    assert_eq!(error.to_string(), "the key at index 0 is an RSA key of fewer than 2048 bits");
}

#[test]
fn defer_only_the_first_verification_of_a_public_key_signature() {
    let mut verifier = TokenVerifier::new(SharedKeys::new(KeySet::parse(FIXTURE).unwrap()), 1 << 20);
    let fixture: serde_json::Value = serde_json::from_slice(FIXTURE).unwrap();
    let token = fixture["tokens"][0].as_str().unwrap().as_bytes();
    assert_eq!(verifier.try_verify_token(token, None, 0).0, None);
    let grant = verifier.verify_token(token, 0).unwrap();
    assert_eq!(verifier.try_verify_token(token, None, 0).0, Some(Ok(grant)));
    assert!(matches!(verifier.try_verify_token(b"text", None, 0).0, Some(Err(_))));
}
