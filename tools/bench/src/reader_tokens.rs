//! An ES256 token for each reader, as an application's backend would issue it.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tailwater_access::{Action, Scope, Selector, TokenIssuer};

use crate::BenchError;

const TOKEN_VALIDITY: Duration = Duration::from_hours(24);

/// Writes a new private key to `path`, and returns its public key as a JWK.
pub fn create_signing_key(path: &Path) -> Result<String, BenchError> {
    let key = TokenIssuer::generate_key();
    let file = std::fs::OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    file.and_then(|mut file| file.write_all(&key)).map_err(|error| BenchError::for_file(path, error))?;
    Ok(TokenIssuer::parse(&key).expect("a generated key is valid").build_public_key().to_string())
}

pub(crate) struct ReaderTokens {
    issuer: TokenIssuer,
    expiry_time: Duration,
}

impl ReaderTokens {
    pub fn load(key_path: &Path) -> Result<Self, BenchError> {
        let key = std::fs::read(key_path).map_err(|error| BenchError::for_file(key_path, error))?;
        let issuer = TokenIssuer::parse(&key)
            .ok_or_else(|| BenchError::for_file(key_path, "expected a key from `bench signing-key`"))?;
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Ok(Self { issuer, expiry_time: now + TOKEN_VALIDITY })
    }

    /// Returns a token with which `subject` may read `stream_name`.
    pub fn sign_token(&self, subject: &str, stream_name: String) -> String {
        let scope = Scope { selector: Selector::Stream(stream_name), actions: vec![Action::Read] };
        self.issuer.sign_token(subject, &scope, self.expiry_time.as_secs())
    }
}
