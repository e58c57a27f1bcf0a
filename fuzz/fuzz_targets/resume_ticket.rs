//! The text of a resume ticket, and changes to a valid ticket and its token.

#![no_main]

use std::sync::{Arc, LazyLock};

use tailwater_access::{
    KeySet, ResumeTicket, Scope, Selector, SharedKeys, TokenIssuer, TokenVerifier, rotate_keys,
};

/// A key set, a token with a public-key signature, and the text of its ticket.
static FIXTURE: LazyLock<(Arc<SharedKeys>, Vec<u8>, Vec<u8>)> = LazyLock::new(|| {
    let issuer = TokenIssuer::parse(&TokenIssuer::generate_key()).unwrap();
    let key_file = rotate_keys(Some(format!(r#"{{"keys":[{}]}}"#, issuer.build_public_key()).as_bytes()), 0);
    let keys = SharedKeys::new(KeySet::parse(key_file.unwrap().as_bytes()).unwrap());
    let token =
        issuer.sign_token("a", &Scope { selector: Selector::Prefix("a".into()), actions: Vec::new() }, 1);
    let grant = TokenVerifier::new(keys.clone(), 0).verify_token(token.as_bytes(), 0).unwrap();
    (keys, token.into(), grant.resume_ticket.unwrap().to_ascii().into())
});

fn apply_mask(text: &[u8], mask: &[u8]) -> Vec<u8> {
    let get_byte = |bytes: &[u8], index: usize| bytes.get(index).copied().unwrap_or(0);
    (0..text.len().max(mask.len())).map(|index| get_byte(text, index) ^ get_byte(mask, index)).collect()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (keys, valid_token, valid_text) = &*FIXTURE;
    for (token, text) in [
        (valid_token.clone(), input.to_vec()),
        (valid_token.clone(), apply_mask(valid_text, input)),
        (apply_mask(valid_token, input), valid_text.clone()),
    ] {
        let ticket = ResumeTicket::parse(&text);
        assert!(ticket.is_none_or(|ticket| ticket.to_ascii() == *text), "a ticket has two encodings");
        let (result, _) = TokenVerifier::new(keys.clone(), 0).try_verify_token(&token, ticket, 0);
        assert_eq!(matches!(result, Some(Ok(_))), token == *valid_token && text == *valid_text);
    }
});
