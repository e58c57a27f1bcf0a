//! Verifies each token once, so that later requests cost a hash and a comparison.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Action, Denial, Grant, KeySet, ResumeTicket};

/// An estimate of the table slot and the allocations of one cached token, beyond its text.
const ENTRY_OVERHEAD_BYTES: usize = 192;

/// A node's current keys.
pub struct SharedKeys {
    keys: RwLock<KeySet>,
    /// Incremented after each replacement.
    version: AtomicU64,
}

impl SharedKeys {
    /// Shares `keys`.
    pub fn new(keys: KeySet) -> Arc<Self> {
        Arc::new(Self { keys: RwLock::new(keys), version: AtomicU64::new(0) })
    }

    /// Replaces the keys, and revokes the grants of those that `keys` lacks. Every verifier discards its cache before its next request.
    pub fn replace_keys(&self, keys: KeySet) {
        self.keys.write().replace_keys(keys);
        self.version.fetch_add(1, Ordering::Release);
    }

    fn get_version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }
}

impl std::fmt::Debug for SharedKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SharedKeys").finish_non_exhaustive()
    }
}

struct CacheEntry {
    token: Box<[u8]>,
    grant: Rc<Grant>,
}

/// What [`TokenVerifier::try_verify_token`] has done with a ticket.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TicketUse {
    /// There was none, or the token was cached.
    Unused,
    /// It has replaced the signature check.
    Accepted,
    /// It is not a current ticket of the token.
    Rejected,
}

/// One thread's cache of verified tokens. Invalid tokens are never cached, so they evict nothing.
///
/// It has two generations. When the newer one reaches half the capacity, the older one is dropped.
pub struct TokenVerifier {
    keys: Arc<SharedKeys>,
    keys_version: u64,
    /// Random, so that the time of a lookup reveals nothing about other clients' tokens.
    hash_seed: u64,
    new_entries: FxHashMap<u64, CacheEntry>,
    old_entries: FxHashMap<u64, CacheEntry>,
    new_entry_bytes: usize,
    capacity_bytes: usize,
}

impl TokenVerifier {
    /// Creates a verifier whose cache uses about `capacity_bytes` at most.
    pub fn new(keys: Arc<SharedKeys>, capacity_bytes: usize) -> Self {
        let (new_entries, old_entries) = Default::default();
        let (keys_version, new_entry_bytes, hash_seed) = (0, 0, rand::random());
        Self { keys, keys_version, hash_seed, new_entries, old_entries, new_entry_bytes, capacity_bytes }
    }

    /// Returns what `token` allows at the Unix time `now_ms`.
    pub fn verify_token(&mut self, token: &[u8], now_ms: u64) -> Result<Rc<Grant>, Denial> {
        self.find_grant(token, now_ms).unwrap_or_else(|| self.verify_signature(token, now_ms))
    }

    /// Like [`Self::verify_token`], but returns `None` instead of verifying a public-key signature. The token's
    /// [`Grant::resume_ticket`] from any node replaces that check, and any other `ticket` is ignored.
    pub fn try_verify_token(
        &mut self,
        token: &[u8],
        ticket: Option<ResumeTicket>,
        now_ms: u64,
    ) -> (Option<Result<Rc<Grant>, Denial>>, TicketUse) {
        if let result @ Some(_) = self.find_grant(token, now_ms) {
            return (result, TicketUse::Unused);
        }
        let ticket_grant =
            ticket.and_then(|ticket| self.keys.keys.read().verify_ticket(token, ticket, now_ms));
        if let Some(grant) = ticket_grant {
            return (Some(self.cache_grant(token, grant, now_ms)), TicketUse::Accepted);
        }
        let needs_public_key = self.keys.keys.read().needs_public_key(token);
        let result = (!needs_public_key).then(|| self.verify_signature(token, now_ms));
        (result, if ticket.is_some() { TicketUse::Rejected } else { TicketUse::Unused })
    }

    /// Returns the grant of `token` if it may read `name`. Otherwise the cache is unchanged, so the time of a later
    /// request does not reveal this call.
    pub fn verify_reader(&mut self, token: &[u8], name: &str, now_ms: u64) -> Option<Rc<Grant>> {
        let cached_grant = self.find_grant(token, now_ms);
        let is_cached = cached_grant.is_some();
        let verify_signature = || check_expiry(Rc::new(self.keys.keys.read().verify_token(token)?), now_ms);
        let grant = cached_grant.unwrap_or_else(verify_signature).ok()?;
        grant.authorize_action(name, Action::Read).ok()?;
        Some(if is_cached { grant } else { self.insert_entry(CacheEntry { grant, token: token.into() }) })
    }

    /// Iterates over the grants of the cached tokens.
    pub fn iter_grants(&self) -> impl Iterator<Item = &Grant> {
        self.new_entries.values().chain(self.old_entries.values()).map(|entry| &*entry.grant)
    }

    fn find_grant(&mut self, token: &[u8], now_ms: u64) -> Option<Result<Rc<Grant>, Denial>> {
        let keys_version = self.keys.get_version();
        if keys_version != self.keys_version {
            *self = Self { keys_version, ..Self::new(self.keys.clone(), self.capacity_bytes) };
        }
        let hash = xxh3_64_with_seed(token, self.hash_seed);
        let grant = match self.new_entries.get(&hash) {
            Some(entry) if *entry.token == *token => entry.grant.clone(),
            _ => {
                let entry = self.old_entries.remove(&hash).filter(|entry| *entry.token == *token)?;
                self.insert_entry(entry)
            }
        };
        Some(check_expiry(grant, now_ms))
    }

    fn verify_signature(&mut self, token: &[u8], now_ms: u64) -> Result<Rc<Grant>, Denial> {
        let grant = self.keys.keys.read().verify_token(token)?;
        self.cache_grant(token, grant, now_ms)
    }

    fn cache_grant(&mut self, token: &[u8], grant: Grant, now_ms: u64) -> Result<Rc<Grant>, Denial> {
        check_expiry(self.insert_entry(CacheEntry { grant: Rc::new(grant), token: token.into() }), now_ms)
    }

    fn insert_entry(&mut self, entry: CacheEntry) -> Rc<Grant> {
        if self.new_entry_bytes >= self.capacity_bytes / 2 {
            self.old_entries = std::mem::take(&mut self.new_entries);
            self.new_entry_bytes = 0;
        }
        // The grant's names take less space than the token that encodes them.
        self.new_entry_bytes += 2 * entry.token.len() + ENTRY_OVERHEAD_BYTES;
        let grant = entry.grant.clone();
        self.new_entries.insert(xxh3_64_with_seed(&entry.token, self.hash_seed), entry);
        grant
    }
}

fn check_expiry(grant: Rc<Grant>, now_ms: u64) -> Result<Rc<Grant>, Denial> {
    grant.validity.check_token(|| now_ms).map(|()| grant)
}

#[cfg(test)]
mod tests {
    use base64::Engine;
    use base64::prelude::BASE64_URL_SAFE_NO_PAD;
    use ring::hmac;
    use serde_json::{Value, json};

    use super::*;
    use crate::rotate_keys;

    const SECRET: [u8; 32] = [7; 32];

    fn build_key_file(secret: &[u8]) -> String {
        json!({ "keys": [{ "kty": "oct", "k": BASE64_URL_SAFE_NO_PAD.encode(secret) }] }).to_string()
    }

    fn create_verifier(key_file: &str) -> TokenVerifier {
        TokenVerifier::new(SharedKeys::new(KeySet::parse(key_file.as_bytes()).unwrap()), 16 << 10)
    }

    fn sign_claims((name, algorithm): (&str, hmac::Algorithm), claims: &Value) -> Vec<u8> {
        let parts =
            [&json!({ "alg": name }), claims].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string()));
        let signature = hmac::sign(&hmac::Key::new(algorithm, &SECRET), parts.join(".").as_bytes());
        format!("{}.{}", parts.join("."), BASE64_URL_SAFE_NO_PAD.encode(signature)).into()
    }

    #[test]
    fn refuse_cached_token_from_its_expiry_time() {
        let mut verifier = create_verifier(&build_key_file(&SECRET));
        let token = sign_claims(
            ("HS256", hmac::HMAC_SHA256),
            &json!({ "exp": 10.5, "sub": "user", "tailwater": [] }),
        );
        assert!(verifier.verify_token(&token, 10_499).is_ok());
        assert_eq!(verifier.verify_token(&token, 10_500), Err(Denial::Expired));
    }

    #[test]
    fn revoke_a_grant_only_when_its_own_key_is_removed() {
        let mut key_file = rotate_keys(None, 0).unwrap();
        let mut verifier = create_verifier(&key_file);
        let token = verifier.keys.keys.read().sign_token(Vec::new(), 10).unwrap();
        let grant = verifier.verify_token(token.as_bytes(), 0).unwrap();
        for (kept_secret_count, is_valid) in [(1, true), (2, true), (2, false)] {
            key_file = rotate_keys(Some(key_file.as_bytes()), kept_secret_count).unwrap();
            verifier.keys.replace_keys(KeySet::parse(key_file.as_bytes()).unwrap());
            assert_eq!(grant.validity.check_token(|| 0).is_ok(), is_valid);
        }
    }

    #[test]
    fn refuse_every_modified_or_truncated_token() {
        let mut verifier = create_verifier(&build_key_file(&SECRET));
        let token = sign_claims(("HS256", hmac::HMAC_SHA256), &json!({ "exp": 10, "tailwater": [] }));
        assert!(verifier.verify_token(&token, 0).is_ok());
        for index in 0..token.len() {
            let mut modified_token = token.clone();
            modified_token[index] = if token[index] == b'A' { b'Q' } else { b'A' };
            assert!(verifier.verify_token(&modified_token, 0).is_err(), "byte {index}");
            assert!(verifier.verify_token(&token[..index], 0).is_err(), "length {index}");
        }
    }

    #[test]
    fn refuse_other_algorithms_and_invalid_claims() {
        let mut verifier = create_verifier(&build_key_file(&SECRET));
        let claims = json!({ "exp": 10, "tailwater": [] });
        let parts =
            [r#"{"alg":"none"}"#, &claims.to_string(), ""].map(|part| BASE64_URL_SAFE_NO_PAD.encode(part));
        let mut tokens = vec![parts.join(".").into(), sign_claims(("HS384", hmac::HMAC_SHA384), &claims)];
        for claims in [
            json!({ "tailwater": [] }),
            json!({ "exp": 10 }),
            json!({ "exp": "10", "tailwater": [] }),
            json!({ "exp": 10, "tailwater": [], "aud": "billing" }),
            json!({ "exp": 10, "tailwater": [], "nbf": 1_u64 << 40 }),
            json!({ "exp": 10, "tailwater": [], "padding": "x".repeat(8 << 10) }),
        ] {
            tokens.push(sign_claims(("HS256", hmac::HMAC_SHA256), &claims));
        }
        for (index, token) in tokens.iter().enumerate() {
            assert!(matches!(verifier.verify_token(token, 0), Err(Denial::Invalid(_))), "token {index}");
        }
    }

    #[test]
    fn refuse_cached_token_after_its_key_is_removed() {
        let mut key_file = rotate_keys(None, 0).unwrap();
        let mut verifier = create_verifier(&key_file);
        let token = KeySet::parse(key_file.as_bytes()).unwrap().sign_token(Vec::new(), 10).unwrap();
        for is_valid in [true, false] {
            assert!(verifier.verify_token(token.as_bytes(), 0).is_ok());
            key_file = rotate_keys(Some(key_file.as_bytes()), 1).unwrap();
            verifier.keys.replace_keys(KeySet::parse(key_file.as_bytes()).unwrap());
            assert_eq!(verifier.verify_token(token.as_bytes(), 0).is_ok(), is_valid);
        }
    }

    #[test]
    fn require_issuer_only_if_configured() {
        let parse_keys =
            |issuer| KeySet::parse(build_key_file(&SECRET).as_bytes()).unwrap().with_issuer(issuer);
        let [mut lenient_verifier, mut verifier] =
            [None, Some("login")].map(|issuer| TokenVerifier::new(SharedKeys::new(parse_keys(issuer)), 0));
        for issuer in [Some("login"), Some("other"), None] {
            let token = parse_keys(issuer).sign_token(Vec::new(), 10).unwrap();
            assert!(lenient_verifier.verify_token(token.as_bytes(), 0).is_ok());
            assert_eq!(verifier.verify_token(token.as_bytes(), 0).is_ok(), issuer == Some("login"));
        }
    }

    #[test]
    fn bound_the_cache() {
        let mut verifier = create_verifier(&build_key_file(&SECRET));
        for expiry_seconds in 1..1000 {
            let token =
                sign_claims(("HS256", hmac::HMAC_SHA256), &json!({ "exp": expiry_seconds, "tailwater": [] }));
            assert_eq!(
                verifier.verify_token(&token, 0).unwrap().validity.expiry_time_ms,
                expiry_seconds * 1000
            );
            assert!(verifier.new_entries.len() + verifier.old_entries.len() < 50);
        }
    }

    #[test]
    fn refuse_weak_or_malformed_keys_without_quoting_them() {
        for key_file in [&build_key_file(b"hidden"), r#"{"keys":[]}"#, r#"{"keys":"aGlkZGVu"}"#, "aGlkZGVu"] {
            let message = KeySet::parse(key_file.as_bytes()).err().expect(key_file).to_string();
            assert!(!message.contains("aGlkZGVu"), "{message}");
        }
    }
}
