//! The keys that sign and verify tokens, stored as a JWK Set (RFC 7517).

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk};
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::ticket::TicketKey;
use crate::validity::RevocationFlag;
use crate::{Denial, Grant, ResumeTicket, Scope, TokenValidity};

/// The size of the HS256 hash, which RFC 7518 requires of a secret.
const MIN_SECRET_BYTES: usize = 32;
/// Required by RFC 7518.
const MIN_RSA_BITS: usize = 2048;
const MAX_TOKEN_BYTES: usize = 8 << 10;
/// A token with an `aud` claim must name this audience.
const AUDIENCE: &str = "tailwater";
/// Allowed for an issuer whose clock is ahead. It applies to `nbf`, never to `exp`.
const CLOCK_SKEW_SECONDS: u64 = 60;

/// Why a key file cannot be used. No message contains a secret.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    /// The text is not a JWK Set.
    #[error("expected a JWK Set such as {{\"keys\": [...]}}; it is invalid at line {0}")]
    Syntax(usize),
    /// One key is unusable.
    #[error("the key at index {index} {cause}")]
    Key {
        /// The key's index in `keys`.
        index: usize,
        /// What is wrong.
        cause: &'static str,
    },
    /// There is no key for signatures.
    #[error("the JWK Set has no signature key")]
    Empty,
    /// Public keys cannot sign.
    #[error("the JWK Set has no HS256 secret to sign with")]
    NoSecret,
}

#[derive(Serialize, Deserialize)]
struct Claims {
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    iss: Option<String>,
    #[serde(default, skip_serializing)]
    sub: Value,
    #[serde(default, skip_serializing)]
    nbf: Value,
    exp: serde_json::Number,
    tailwater: Vec<Scope>,
}

impl Claims {
    fn into_grant(
        self,
        token: &[u8],
        revocation: &RevocationFlag,
        resume_ticket: Option<ResumeTicket>,
    ) -> Grant {
        // The cast saturates: a negative time has expired.
        let expiry_time_ms = (self.exp.as_f64().unwrap_or(0.0) * 1e3) as u64;
        let subject_hash = Some(xxhash_rust::xxh3::xxh3_64(self.sub.as_str().map_or(token, str::as_bytes)));
        Grant {
            scopes: self.tailwater,
            validity: TokenValidity { expiry_time_ms, revocation: Some(revocation.clone()) },
            subject_hash,
            subject: self.sub.as_str().map(Into::into),
            resume_ticket,
        }
    }
}

#[derive(Default, Deserialize)]
struct KeyFile {
    keys: Vec<Value>,
}

struct Key {
    id: Option<String>,
    decoding_key: DecodingKey,
    encoding_key: Option<EncodingKey>,
    /// Names the key's only algorithm, so that a token cannot choose another.
    validation: Validation,
    /// Identifies the key in a later key file.
    jwk: Jwk,
    revocation: RevocationFlag,
    /// A public key has one for each secret, in their order.
    ticket_keys: Vec<TicketKey>,
}

/// Every key verifies tokens, and every HS256 secret verifies tickets. The first secret signs both.
pub struct KeySet {
    keys: Vec<Key>,
    ignored_keys: Vec<KeyError>,
    issuer: Option<String>,
}

impl KeySet {
    /// Parses a JWK Set. It ignores unusable public keys, as RFC 7517 recommends, because an identity
    /// provider's set also serves other programs. An unusable secret is an error.
    pub fn parse(text: &[u8]) -> Result<Self, KeyError> {
        crate::provider::install_provider();
        let (mut keys, mut ignored_keys) = (Vec::new(), Vec::new());
        let values = parse_json::<KeyFile>(text)?.keys.into_iter().enumerate();
        for (index, value) in values.filter(|(_, value)| value["use"] != "enc") {
            match Key::parse(&value) {
                // Each key has one `revocation`.
                Ok(key) if keys.iter().any(|earlier_key: &Key| earlier_key.jwk == key.jwk) => {}
                Ok(key) => keys.push(key),
                Err(cause) if value["kty"] == "oct" => return Err(KeyError::Key { index, cause }),
                Err(cause) => ignored_keys.push(KeyError::Key { index, cause }),
            }
        }
        if keys.is_empty() {
            return Err(ignored_keys.into_iter().next().unwrap_or(KeyError::Empty));
        }
        Ok(Self { keys, ignored_keys, issuer: None }.with_ticket_keys())
    }

    /// Given an `issuer`, requires it as the `iss` claim of every token, and signs tokens with it.
    pub fn with_issuer(mut self, issuer: Option<&str>) -> Self {
        let Some(issuer) = issuer else { return self };
        for key in &mut self.keys {
            key.validation.set_issuer(&[issuer]);
            key.validation.set_required_spec_claims(&["iss"]);
        }
        Self { issuer: Some(issuer.into()), ..self }.with_ticket_keys()
    }

    fn with_ticket_keys(mut self) -> Self {
        let secrets: Vec<_> = self.keys.iter().filter_map(|key| key.encoding_key.clone()).collect();
        for key in self.keys.iter_mut().filter(|key| key.encoding_key.is_none()) {
            // It has all that decides whether a token is valid, except the time.
            let context = json!([AUDIENCE, self.issuer, key.jwk]).to_string();
            key.ticket_keys =
                secrets.iter().map(|secret| TicketKey::derive(secret.as_bytes(), &context)).collect();
        }
        self
    }

    /// Returns whether it has a public key, but no secret for the tickets of its tokens.
    pub fn lacks_ticket_secret(&self) -> bool {
        self.keys.iter().all(|key| key.encoding_key.is_none())
    }

    /// Becomes `successor`, and revokes the tokens of the keys that it lacks.
    pub(crate) fn replace_keys(&mut self, mut successor: Self) {
        for key in &self.keys {
            match successor.keys.iter_mut().find(|kept_key| kept_key.jwk == key.jwk) {
                Some(kept_key) => kept_key.revocation = key.revocation.clone(),
                None => key.revocation.mark_revoked(),
            }
        }
        for key in self.keys.iter().flat_map(|key| &key.ticket_keys) {
            let mut kept_keys = successor.keys.iter_mut().flat_map(|key| &mut key.ticket_keys);
            match kept_keys.find(|kept_key| kept_key.fingerprint == key.fingerprint) {
                Some(kept_key) => kept_key.revocation = key.revocation.clone(),
                None => key.revocation.mark_revoked(),
            }
        }
        *self = successor;
    }

    /// Returns why each ignored key is unusable.
    pub fn get_ignored_keys(&self) -> &[KeyError] {
        &self.ignored_keys
    }

    /// Returns a token that allows `scopes` until the Unix time `expiry_seconds`.
    pub fn sign_token(&self, scopes: Vec<Scope>, expiry_seconds: u64) -> Result<String, KeyError> {
        let signing_key = self.keys.iter().find_map(|key| Some((key.id.clone(), key.encoding_key.as_ref()?)));
        let (kid, secret) = signing_key.ok_or(KeyError::NoSecret)?;
        let claims = Claims {
            iss: self.issuer.clone(),
            sub: Value::Null,
            nbf: Value::Null,
            exp: expiry_seconds.into(),
            tailwater: scopes,
        };
        Ok(jsonwebtoken::encode(&Header { kid, ..Header::default() }, &claims, secret)
            .expect("an HS256 secret signs any claims"))
    }

    /// Returns whether verifying `token` can take a public-key operation, which costs as much as dozens of appends.
    pub(crate) fn needs_public_key(&self, token: &[u8]) -> bool {
        self.keys.iter().any(|key| key.encoding_key.is_none())
            && token.len() <= MAX_TOKEN_BYTES
            && jsonwebtoken::decode_header(token).is_ok_and(|header| header.alg != Algorithm::HS256)
    }

    /// Like [`Self::verify_token`] at the Unix time `now_ms`, without a public-key operation. Returns `None` if the
    /// signature must decide.
    pub(crate) fn verify_ticket(&self, token: &[u8], ticket: ResumeTicket, now_ms: u64) -> Option<Grant> {
        let token = Some(token).filter(|token| token.len() <= MAX_TOKEN_BYTES)?;
        let key =
            self.keys.iter().flat_map(|key| &key.ticket_keys).find(|key| key.has_issued(ticket, token))?;
        let claims: Claims = jsonwebtoken::dangerous::insecure_decode_claims(token).ok()?;
        // The clock of the ticket's issuer can be ahead.
        let is_early =
            claims.nbf.as_f64().is_some_and(|time| time > (now_ms / 1000 + CLOCK_SKEW_SECONDS) as f64);
        // A ticket is never renewed under a newer secret, or a forged one would outlive a leaked secret.
        (!is_early).then(|| claims.into_grant(token, &key.revocation, Some(ticket)))
    }

    /// Checks everything except the expiry time.
    pub(crate) fn verify_token(&self, token: &[u8]) -> Result<Grant, Denial> {
        let reject = |cause: &str| Denial::Invalid(cause.to_owned());
        if token.len() > MAX_TOKEN_BYTES {
            return Err(reject(&format!("it exceeds {MAX_TOKEN_BYTES} bytes")));
        }
        let header = jsonwebtoken::decode_header(token).map_err(|_| reject("it is not a signed JWT"))?;
        let is_candidate = |key: &&Key| {
            key.validation.algorithms == [header.alg]
                && (header.kid.is_none() || key.id.is_none() || header.kid == key.id)
        };
        let mut cause = "no key has its kid and alg";
        for key in self.keys.iter().filter(is_candidate) {
            let error = match jsonwebtoken::decode::<Claims>(token, &key.decoding_key, &key.validation) {
                Ok(data) => {
                    let ticket = key.ticket_keys.first().map(|key| key.compute_ticket(token));
                    return Ok(data.claims.into_grant(token, &key.revocation, ticket));
                }
                Err(error) => error,
            };
            match error.kind() {
                ErrorKind::InvalidSignature => cause = "its signature is wrong",
                ErrorKind::ImmatureSignature => return Err(reject("nbf is in the future")),
                ErrorKind::InvalidAudience => return Err(reject(&format!("aud is not {AUDIENCE:?}"))),
                ErrorKind::InvalidIssuer => return Err(reject("iss is not the required issuer")),
                _ => return Err(reject(&error.to_string())),
            }
        }
        Err(reject(cause))
    }
}

impl Key {
    fn parse(value: &Value) -> Result<Self, &'static str> {
        use Algorithm::*;
        const UNSUPPORTED: &str = "is not a complete oct, RSA, P-256, P-384 or Ed25519 key";
        let jwk = Jwk::deserialize(value).map_err(|_| UNSUPPORTED)?;
        let mut encoding_key = None;
        // The first one applies to a key without `alg`.
        let algorithms: &[Algorithm] = match &jwk.algorithm {
            AlgorithmParameters::OctetKey(parameters) => {
                let secret = BASE64_URL_SAFE_NO_PAD.decode(&parameters.value).unwrap_or_default();
                if secret.len() < MIN_SECRET_BYTES {
                    return Err("must have at least 32 bytes in k, as base64url without padding");
                }
                encoding_key = EncodingKey::from_secret(&secret).ok();
                &[HS256]
            }
            AlgorithmParameters::RSA(key) if count_modulus_bits(&key.n) < MIN_RSA_BITS => {
                return Err("is an RSA key of fewer than 2048 bits");
            }
            AlgorithmParameters::RSA(_) => &[RS256, RS384, RS512, PS256, PS384, PS512],
            AlgorithmParameters::EllipticCurve(key) if key.curve == EllipticCurve::P256 => &[ES256],
            AlgorithmParameters::EllipticCurve(key) if key.curve == EllipticCurve::P384 => &[ES384],
            AlgorithmParameters::OctetKeyPair(key) if key.curve == EllipticCurve::Ed25519 => &[EdDSA],
            _ => return Err(UNSUPPORTED),
        };
        let algorithm = match jwk.common.key_algorithm {
            None => algorithms[0],
            Some(name) => (name.to_string().parse().ok().filter(|algorithm| algorithms.contains(algorithm)))
                .ok_or("has an alg that is not supported for its kty")?,
        };
        let mut validation = Validation::new(algorithm);
        validation.set_audience(&[AUDIENCE]);
        validation.required_spec_claims.clear();
        (validation.validate_exp, validation.validate_nbf) = (false, true);
        validation.leeway = CLOCK_SKEW_SECONDS;
        let decoding_key = DecodingKey::from_jwk(&jwk).map_err(|_| "has invalid key material")?;
        let (id, revocation) = (jwk.common.key_id.clone(), RevocationFlag::default());
        Ok(Self { id, decoding_key, encoding_key, validation, jwk, revocation, ticket_keys: Vec::new() })
    }
}

fn count_modulus_bits(modulus: &str) -> usize {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(modulus).unwrap_or_default();
    let first_index = bytes.iter().position(|&byte| byte != 0);
    first_index.map_or(0, |index| 8 * (bytes.len() - index) - bytes[index].leading_zeros() as usize)
}

fn parse_json<T: serde::de::DeserializeOwned>(text: &[u8]) -> Result<T, KeyError> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    serde_json::from_slice(text).map_err(|error| KeyError::Syntax(error.line()))
}

/// Returns a JWK Set with a new signing secret, then the first `kept_secret_count` secrets and all public
/// keys of `previous_text`.
pub fn rotate_keys(previous_text: Option<&[u8]>, kept_secret_count: usize) -> Result<String, KeyError> {
    let previous_keys = previous_text.map(parse_json::<KeyFile>).transpose()?.unwrap_or_default().keys;
    let (secrets, public_keys): (Vec<_>, Vec<_>) =
        previous_keys.into_iter().partition(|key| key["kty"] == "oct");
    let secret = BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; MIN_SECRET_BYTES]>());
    let mut keys = vec![
        json!({ "kty": "oct", "alg": "HS256", "kid": format!("{:08x}", rand::random::<u32>()), "k": secret }),
    ];
    keys.extend(secrets.into_iter().take(kept_secret_count).chain(public_keys));
    Ok(format!("{:#}\n", json!({ "keys": keys })))
}
