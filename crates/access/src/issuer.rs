//! Signs ES256 tokens as an identity provider does, for benchmarks and tests.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::rand::SystemRandom;
use ring::signature::{ECDSA_P256_SHA256_FIXED_SIGNING as ALGORITHM, EcdsaKeyPair, KeyPair};
use serde_json::{Value, json};

use crate::Scope;

/// A P-256 private key.
pub struct TokenIssuer(EcdsaKeyPair);

impl TokenIssuer {
    /// Returns a new private key, as PKCS #8 in DER.
    pub fn generate_key() -> Vec<u8> {
        let document = EcdsaKeyPair::generate_pkcs8(&ALGORITHM, &SystemRandom::new());
        document.expect("the system has a random number generator").as_ref().to_vec()
    }

    /// Returns `None` unless `key` has the format of [`Self::generate_key`].
    pub fn parse(key: &[u8]) -> Option<Self> {
        EcdsaKeyPair::from_pkcs8(&ALGORITHM, key, &SystemRandom::new()).ok().map(Self)
    }

    /// Returns the public key as a JWK.
    pub fn build_public_key(&self) -> Value {
        let (x, y) = self.0.public_key().as_ref()[1..].split_at(32);
        let [x, y] = [x, y].map(|coordinate| BASE64_URL_SAFE_NO_PAD.encode(coordinate));
        json!({ "kty": "EC", "crv": "P-256", "alg": "ES256", "x": x, "y": y })
    }

    /// Returns a token of `subject` that allows `scope` until the Unix time `expiry_seconds`. No two are equal.
    pub fn sign_token(&self, subject: &str, scope: &Scope, expiry_seconds: u64) -> String {
        self.sign_claims(&json!({ "sub": subject, "exp": expiry_seconds, "tailwater": [scope] }))
    }

    /// Returns a token with any `claims`.
    pub fn sign_claims(&self, claims: &Value) -> String {
        let parts = [&json!({ "alg": "ES256", "typ": "JWT" }), claims];
        let message = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
        let signature = self.0.sign(&SystemRandom::new(), message.as_bytes());
        let signature = signature.expect("the system has a random number generator");
        format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature))
    }
}
