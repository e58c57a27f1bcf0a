//! The settings for tokens, TLS and browser origins, and the rule against unauthenticated exposure.

use std::path::{Path, PathBuf};

use tailwater_access::AllowedOrigins;

use super::{RawValues, Settings, SettingsError};

/// The files that hold a node's credentials, and the origins that it allows.
#[derive(Clone)]
pub(crate) struct SecuritySettings {
    pub token_keys_file: Option<PathBuf>,
    pub token_issuer: Option<String>,
    /// The certificate chain and its key.
    pub http_tls_files: Option<[PathBuf; 2]>,
    /// The certificate chain, its key and the certificate authorities.
    pub peer_tls_files: Option<[PathBuf; 3]>,
    pub allowed_origins: AllowedOrigins,
    /// `--insecure`. It is not a setting, so that it shows in the process list.
    pub is_insecure: bool,
}

impl SecuritySettings {
    pub(super) fn parse(values: &mut RawValues) -> Result<Self, SettingsError> {
        let token_keys_file = values.take_value("auth.keys_file")?;
        let token_issuer = values.take_nonempty_text("auth.issuer")?;
        if token_issuer.is_some() && token_keys_file.is_none() {
            let cause = "required because auth.issuer is set".into();
            return Err(SettingsError::Value { key: "auth.keys_file", cause });
        }
        Ok(Self {
            token_keys_file,
            token_issuer,
            http_tls_files: take_all_or_none(values, ["http.tls_certificate", "http.tls_key"])?,
            peer_tls_files: take_all_or_none(
                values,
                ["peer.tls_certificate", "peer.tls_key", "peer.tls_ca"],
            )?,
            allowed_origins: values.take_value("http.cors_origins")?.unwrap_or_default(),
            is_insecure: false,
        })
    }
}

fn take_all_or_none<const N: usize>(
    values: &mut RawValues,
    keys: [&'static str; N],
) -> Result<Option<[PathBuf; N]>, SettingsError> {
    let paths = keys.iter().map(|key| values.take_value(key)).collect::<Result<Vec<Option<PathBuf>>, _>>()?;
    match (paths.iter().position(Option::is_none), paths.iter().position(Option::is_some)) {
        (Some(missing_index), Some(given_index)) => Err(SettingsError::Value {
            key: keys[missing_index],
            cause: format!("required because {} is set", keys[given_index]),
        }),
        _ => Ok(paths.into_iter().flatten().collect::<Vec<_>>().try_into().ok()),
    }
}

impl Settings {
    /// Lets the node be reached from other machines, and under any host name, without authentication.
    pub fn allow_insecure_access(&mut self) {
        self.security.is_insecure = true;
    }

    /// Returns `auth.keys_file`.
    pub fn get_token_keys_file(&self) -> Option<&Path> {
        self.security.token_keys_file.as_deref()
    }

    /// Returns `auth.issuer`.
    pub fn get_token_issuer(&self) -> Option<&str> {
        self.security.token_issuer.as_deref()
    }

    /// Returns whether the client port uses TLS.
    pub fn has_http_tls(&self) -> bool {
        self.security.http_tls_files.is_some()
    }

    /// Fails if other machines or arbitrary web pages could use the node without authentication.
    pub(crate) fn check_exposure(&self) -> Result<(), SettingsError> {
        let security = &self.security;
        let has_keys = security.token_keys_file.is_some();
        let is_http_remote = !self.http_listen.ip().to_canonical().is_loopback();
        let is_peer_remote = !self.peer_listen.ip().to_canonical().is_loopback();
        for (key, is_exposed, required_setting) in [
            ("http.listen", is_http_remote && !has_keys, "auth.keys_file"),
            ("http.cors_origins", security.allowed_origins.has_wildcard() && !has_keys, "auth.keys_file"),
            ("peer.listen", is_peer_remote && security.peer_tls_files.is_none(), "peer.tls_certificate"),
        ] {
            if is_exposed && !security.is_insecure {
                let cause = format!(
                    "it opens the node beyond loopback without authentication; set {required_setting} \
                     (see `tailwater keys generate`), or pass --insecure"
                );
                return Err(SettingsError::Value { key, cause });
            } else if is_exposed {
                tracing::warn!(setting = key, "--insecure: whoever can connect can read and change all data");
            }
        }
        if is_http_remote && has_keys && !self.has_http_tls() {
            tracing::warn!("http.tls_certificate is not set: tokens are readable on the network");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_exposure_without_authentication() {
        let peer_tls = "peer.tls_certificate=a peer.tls_key=b peer.tls_ca=c";
        for (assignments, expected_key) in [
            ("http.listen=[::1]:1 peer.listen=127.0.0.2:1", None),
            ("http.listen=0.0.0.0:1", Some("http.listen")),
            ("http.listen=[::]:1 http.tls_certificate=a http.tls_key=b", Some("http.listen")),
            ("http.listen=0.0.0.0:1 auth.keys_file=a", None),
            ("http.cors_origins=*", Some("http.cors_origins")),
            ("peer.listen=192.0.2.1:1 auth.keys_file=a", Some("peer.listen")),
            (&format!("peer.listen=192.0.2.1:1 {peer_tls}"), None),
        ] {
            let assignments: Vec<_> = assignments.split(' ').map(String::from).collect();
            let mut settings = Settings::load(None, [], &assignments).unwrap();
            match settings.check_exposure() {
                Err(SettingsError::Value { key, .. }) => {
                    assert_eq!(Some(key), expected_key, "{assignments:?}")
                }
                result => assert!(result.is_ok() && expected_key.is_none(), "{assignments:?}"),
            }
            settings.allow_insecure_access();
            settings.check_exposure().unwrap();
        }
    }

    #[test]
    fn refuse_empty_values_and_issuer_without_keys() {
        for (assignment, expected) in [
            ("auth.issuer=login", "auth.keys_file: required because auth.issuer"),
            ("auth.issuer=", "auth.issuer: it is set but empty"),
            ("node.zone= ", "node.zone: it is set but empty"),
        ] {
            let error = Settings::load(None, [], &[assignment.into()]).err().unwrap();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }

    #[test]
    fn require_complete_tls_settings() {
        let error = Settings::load(None, [], &["peer.tls_key=a".into()]).err().unwrap();
        assert!(error.to_string().contains("peer.tls_certificate: required because peer.tls_key"), "{error}");
    }
}
