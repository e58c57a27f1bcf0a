//! A resume ticket replaces the signature check, and nothing else.

use std::rc::Rc;
use std::sync::Arc;

use serde_json::{Value, json};
use tailwater_access::{
    Denial, Grant, KeySet, ResumeTicket, SharedKeys, TicketUse, TokenIssuer, TokenVerifier,
};

const EXPIRY_SECONDS: u64 = 1 << 40;

fn create_issuer() -> TokenIssuer {
    TokenIssuer::parse(&TokenIssuer::generate_key()).unwrap()
}

fn build_secret(character: &str) -> Value {
    json!({ "kty": "oct", "k": character.repeat(44) })
}

fn parse_keys(keys: &[&Value]) -> KeySet {
    KeySet::parse(json!({ "keys": keys }).to_string().as_bytes()).unwrap()
}

fn sign_token(issuer: &TokenIssuer, mut claims: Value) -> Vec<u8> {
    claims["exp"] = EXPIRY_SECONDS.into();
    claims["tailwater"] = json!([{ "stream": "a", "operations": ["read"] }]);
    issuer.sign_claims(&claims).into()
}

fn verify_signature(keys: KeySet, token: &[u8]) -> Rc<Grant> {
    TokenVerifier::new(SharedKeys::new(keys), 0).verify_token(token, 0).unwrap()
}

/// Returns `None` if a worker that has not seen `token` needs its signature.
fn redeem_ticket(
    keys: &Arc<SharedKeys>,
    token: &[u8],
    ticket: Option<ResumeTicket>,
    now_ms: u64,
) -> Option<Result<Rc<Grant>, Denial>> {
    let (result, ticket_use) = TokenVerifier::new(keys.clone(), 0).try_verify_token(token, ticket, now_ms);
    result.filter(|_| ticket_use == TicketUse::Accepted)
}

#[test]
fn grant_the_same_scopes_at_another_node_until_the_expiry() {
    let issuer = create_issuer();
    let create_keys = || parse_keys(&[&build_secret("A"), &issuer.build_public_key()]);
    let token = sign_token(&issuer, json!({ "sub": "user" }));
    let (expected, keys) = (verify_signature(create_keys(), &token), SharedKeys::new(create_keys()));
    let ticket = ResumeTicket::parse(&expected.resume_ticket.unwrap().to_ascii());
    let grant = redeem_ticket(&keys, &token, ticket, EXPIRY_SECONDS * 1000 - 1).unwrap().unwrap();
    assert_eq!(Grant { validity: expected.validity.clone(), ..(*grant).clone() }, *expected);
    assert_eq!(redeem_ticket(&keys, &token, ticket, EXPIRY_SECONDS * 1000), Some(Err(Denial::Expired)));
}

#[test]
fn ignore_the_ticket_after_any_change_to_it_or_its_token() {
    let issuer = create_issuer();
    let create_keys = || parse_keys(&[&build_secret("A"), &issuer.build_public_key()]);
    let (token, keys) = (sign_token(&issuer, json!({})), SharedKeys::new(create_keys()));
    let ticket = verify_signature(create_keys(), &token).resume_ticket;
    let list_variants = |text: &[u8]| -> Vec<Vec<u8>> {
        let replace_byte = |index: usize| {
            [&text[..index], if text[index] == b'A' { b"Q" } else { b"A" }, &text[index + 1..]].concat()
        };
        let variants = (0..text.len()).flat_map(|index| [replace_byte(index), text[..index].to_vec()]);
        variants.chain([[text, b"A"].concat(), [text, b"AAAA"].concat()]).collect()
    };
    assert!(redeem_ticket(&keys, &token, ticket, 0).is_some());
    for token in list_variants(&token) {
        assert_eq!(redeem_ticket(&keys, &token, ticket, 0), None);
    }
    for text in list_variants(&ticket.unwrap().to_ascii()) {
        assert_eq!(redeem_ticket(&keys, &token, ResumeTicket::parse(&text), 0), None);
    }
}

#[test]
fn accept_a_ticket_only_with_its_secret_public_key_and_issuer() {
    let issuer = create_issuer();
    let (public_key, other_public_key) = (issuer.build_public_key(), create_issuer().build_public_key());
    let (secret, new_secret, token) =
        (build_secret("A"), build_secret("B"), sign_token(&issuer, json!({ "iss": "a" })));
    let ticket = verify_signature(parse_keys(&[&secret, &public_key]), &token).resume_ticket;
    for (index, (keys, is_accepted)) in [
        (parse_keys(&[&other_public_key, &public_key, &new_secret, &secret]), true),
        (parse_keys(&[&new_secret, &public_key]), false),
        (parse_keys(&[&public_key]), false),
        (parse_keys(&[&secret, &other_public_key]), false),
        (parse_keys(&[&secret, &public_key]).with_issuer(Some("b")), false),
    ]
    .into_iter()
    .enumerate()
    {
        let result = redeem_ticket(&SharedKeys::new(keys), &token, ticket, 0);
        // The new secret does not renew it.
        assert_eq!(
            result.map(|grant| grant.unwrap().resume_ticket),
            is_accepted.then_some(ticket),
            "case {index}"
        );
    }
}

#[test]
fn revoke_the_grant_of_a_ticket_with_either_of_its_keys() {
    let issuer = create_issuer();
    let (secret, new_secret, public_key) = (build_secret("A"), build_secret("B"), issuer.build_public_key());
    let token = sign_token(&issuer, json!({}));
    let ticket = verify_signature(parse_keys(&[&secret, &public_key]), &token).resume_ticket;
    for remaining_key in [&secret, &public_key] {
        let keys = SharedKeys::new(parse_keys(&[&secret, &public_key]));
        let grant = redeem_ticket(&keys, &token, ticket, 0).unwrap().unwrap();
        keys.replace_keys(parse_keys(&[&new_secret, &secret, &public_key]));
        assert_eq!(grant.validity.check_token(|| 0), Ok(()));
        keys.replace_keys(parse_keys(&[&new_secret, remaining_key]));
        assert_eq!(grant.validity.check_token(|| 0), Err(Denial::TicketRevoked));
    }
}

#[test]
fn check_nbf_by_the_clock_of_the_node_that_gets_the_ticket() {
    let issuer = create_issuer();
    let create_keys = || parse_keys(&[&build_secret("A"), &issuer.build_public_key()]);
    let (token, keys) = (sign_token(&issuer, json!({ "nbf": 1000 })), SharedKeys::new(create_keys()));
    let ticket = verify_signature(create_keys(), &token).resume_ticket;
    assert_eq!(redeem_ticket(&keys, &token, ticket, 939_999), None);
    assert!(matches!(redeem_ticket(&keys, &token, ticket, 940_000), Some(Ok(_))));
}

#[test]
fn issue_no_ticket_without_a_secret_or_for_a_token_of_a_secret() {
    let issuer = create_issuer();
    let keys = parse_keys(&[&issuer.build_public_key()]);
    assert!(keys.lacks_ticket_secret());
    assert_eq!(verify_signature(keys, &sign_token(&issuer, json!({}))).resume_ticket, None);
    let keys = parse_keys(&[&build_secret("A"), &issuer.build_public_key()]);
    assert!(!keys.lacks_ticket_secret());
    let token = keys.sign_token(Vec::new(), EXPIRY_SECONDS).unwrap();
    assert_eq!(verify_signature(keys, token.as_bytes()).resume_ticket, None);
}
