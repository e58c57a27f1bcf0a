//! The signatures of `jsonwebtoken`, computed by `ring`. See `journal/mass-resume.md`.

use jsonwebtoken::crypto::{CryptoProvider, JwtSigner, JwtVerifier, KeyUtils};
use jsonwebtoken::errors::{ErrorKind, Result};
use jsonwebtoken::signature::{Error as SignatureError, Signer, Verifier};
use jsonwebtoken::{Algorithm, DecodingKey, DecodingKeyKind, EncodingKey};
use ring::hmac;
use ring::signature::{self, RsaParameters, RsaPublicKeyComponents, UnparsedPublicKey};

static PROVIDER: CryptoProvider = CryptoProvider {
    signer_factory: create_signer,
    verifier_factory: create_verifier,
    key_utils: KeyUtils::new_unimplemented(),
};

/// Makes `jsonwebtoken` use `ring` in this process. Further calls have no effect.
pub(crate) fn install_provider() {
    _ = PROVIDER.install_default();
}

struct SecretSigner(hmac::Key);

fn create_signer(algorithm: &Algorithm, key: &EncodingKey) -> Result<Box<dyn JwtSigner>> {
    match algorithm {
        Algorithm::HS256 => Ok(Box::new(SecretSigner(hmac::Key::new(hmac::HMAC_SHA256, key.as_bytes())))),
        _ => Err(ErrorKind::InvalidAlgorithm.into()),
    }
}

impl Signer<Vec<u8>> for SecretSigner {
    fn try_sign(&self, message: &[u8]) -> std::result::Result<Vec<u8>, SignatureError> {
        Ok(hmac::sign(&self.0, message).as_ref().to_vec())
    }
}

impl JwtSigner for SecretSigner {
    fn algorithm(&self) -> Algorithm {
        Algorithm::HS256
    }
}

enum VerifyingKey {
    Secret(hmac::Key),
    Curve(UnparsedPublicKey<Vec<u8>>),
    Rsa(RsaPublicKeyComponents<Vec<u8>>, &'static RsaParameters),
}

struct KeyVerifier(Algorithm, VerifyingKey);

fn create_verifier(algorithm: &Algorithm, key: &DecodingKey) -> Result<Box<dyn JwtVerifier>> {
    let build_curve_key = |scheme: &'static dyn signature::VerificationAlgorithm| {
        Result::Ok(VerifyingKey::Curve(UnparsedPublicKey::new(scheme, key.try_get_as_bytes()?.to_vec())))
    };
    let build_rsa_key = |parameters| {
        let DecodingKeyKind::RsaModulusExponent { n, e } = key.kind() else {
            return Result::Err(ErrorKind::InvalidKeyFormat.into());
        };
        // `ring` refuses the leading zero that some identity providers publish.
        let [n, e] = [n, e].map(|bytes| bytes.iter().copied().skip_while(|&byte| byte == 0).collect());
        Ok(VerifyingKey::Rsa(RsaPublicKeyComponents { n, e }, parameters))
    };
    if key.family() != algorithm.family() {
        return Err(ErrorKind::InvalidKeyFormat.into());
    }
    let verifying_key = match algorithm {
        Algorithm::HS256 => VerifyingKey::Secret(hmac::Key::new(hmac::HMAC_SHA256, key.try_get_as_bytes()?)),
        Algorithm::ES256 => build_curve_key(&signature::ECDSA_P256_SHA256_FIXED)?,
        Algorithm::ES384 => build_curve_key(&signature::ECDSA_P384_SHA384_FIXED)?,
        Algorithm::EdDSA => build_curve_key(&signature::ED25519)?,
        Algorithm::RS256 => build_rsa_key(&signature::RSA_PKCS1_2048_8192_SHA256)?,
        Algorithm::RS384 => build_rsa_key(&signature::RSA_PKCS1_2048_8192_SHA384)?,
        Algorithm::RS512 => build_rsa_key(&signature::RSA_PKCS1_2048_8192_SHA512)?,
        Algorithm::PS256 => build_rsa_key(&signature::RSA_PSS_2048_8192_SHA256)?,
        Algorithm::PS384 => build_rsa_key(&signature::RSA_PSS_2048_8192_SHA384)?,
        Algorithm::PS512 => build_rsa_key(&signature::RSA_PSS_2048_8192_SHA512)?,
        _ => return Err(ErrorKind::InvalidAlgorithm.into()),
    };
    Ok(Box::new(KeyVerifier(*algorithm, verifying_key)))
}

impl Verifier<Vec<u8>> for KeyVerifier {
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> std::result::Result<(), SignatureError> {
        match &self.1 {
            VerifyingKey::Secret(key) => hmac::verify(key, message, signature),
            VerifyingKey::Curve(key) => key.verify(message, signature),
            VerifyingKey::Rsa(key, parameters) => key.verify(parameters, message, signature),
        }
        .map_err(|_| SignatureError::new())
    }
}

impl JwtVerifier for KeyVerifier {
    fn algorithm(&self) -> Algorithm {
        self.0
    }
}
