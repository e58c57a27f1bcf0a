//! The files of `tailwater keys generate`.

use std::fs;
use std::time::SystemTime;

use rcgen::{CertificateParams, DnType, Issuer, KeyPair};
use tailwater_testkit::ClusterOptions;
use tempfile::TempDir;

use super::run_tailwater;

pub struct KeyDirectory {
    directory: TempDir,
    /// The settings that the command printed.
    settings: toml::Table,
}

impl KeyDirectory {
    pub fn generate() -> Self {
        let mut keys = Self { directory: TempDir::new().unwrap(), settings: toml::Table::new() };
        keys.settings = keys.run_keys_command(&["generate"]).parse().unwrap();
        keys
    }

    pub fn run_keys_command(&self, arguments: &[&str]) -> String {
        let directory = self.get_path("");
        let arguments = [&["keys", "--directory", &directory], arguments].concat();
        String::from_utf8(run_tailwater(&arguments, b"").expect_success()).unwrap()
    }

    pub fn get_path(&self, name: &str) -> String {
        self.directory.path().join(name).display().to_string()
    }

    /// Returns the default options with the printed settings of `tables`.
    pub fn build_options(&self, tables: &[&str]) -> ClusterOptions {
        let mut options = ClusterOptions::default();
        for &table in tables {
            for (key, value) in self.settings[table].as_table().unwrap() {
                options = options.with_setting(&format!("{table}.{key}"), value.as_str().unwrap());
            }
        }
        options
    }

    pub fn add_public_key(&self, key: serde_json::Value) {
        let path = self.get_path("token-keys.json");
        let mut key_set: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        key_set["keys"].as_array_mut().unwrap().push(key);
        fs::write(path, key_set.to_string()).unwrap();
    }

    /// Replaces `peer.pem` by a certificate of the same key that is valid until `expiry_time`.
    pub fn issue_peer_certificate(&self, expiry_time: SystemTime) {
        let read_key = |name| KeyPair::from_pem(&fs::read_to_string(self.get_path(name)).unwrap()).unwrap();
        let mut authority = CertificateParams::default();
        authority.distinguished_name.push(DnType::CommonName, "Tailwater cluster authority");
        let mut parameters = CertificateParams::new([tailwater_tls::PEER_NAME.into()]).unwrap();
        parameters.not_after = expiry_time.into();
        let issuer = Issuer::new(authority, read_key("ca-key.pem"));
        let certificate = parameters.signed_by(&read_key("peer-key.pem"), &issuer).unwrap();
        fs::write(self.get_path("new.pem"), certificate.pem()).unwrap();
        fs::rename(self.get_path("new.pem"), self.get_path("peer.pem")).unwrap();
    }

    /// Runs `tailwater token` with `arguments`, which are separated by spaces.
    pub fn sign_token(&self, arguments: &str) -> String {
        let path = self.get_path("token-keys.json");
        let arguments: Vec<_> = ["token", "--keys", &path].into_iter().chain(arguments.split(' ')).collect();
        String::from_utf8(run_tailwater(&arguments, b"").expect_success()).unwrap().trim().to_owned()
    }
}
