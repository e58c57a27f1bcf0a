//! Session tickets, with which a client skips the certificate in its next handshake. See `journal/mass-resume.md`.
//!
//! The keys of TLS 1.3 tickets derive from the certificate's private key and the time, so every node with that
//! certificate accepts them, also after a restart. A resumed TLS 1.3 session has a key exchange of its own, so these keys
//! decrypt no recorded traffic. A TLS 1.2 ticket contains its session's secret. Its key is therefore random, and stays in
//! the memory of one process.

use std::sync::Arc;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use ring::rand::{SystemRandom, generate};
use rustls::ProtocolVersion;
use rustls::pki_types::{PrivateKeyDer, UnixTime};
use rustls::server::ProducesTickets;

/// Tickets get a new key at each multiple of this Unix time, and are accepted until the end of the next period.
const PERIOD_SECONDS: u32 = 6 * 60 * 60;
/// Each ticket's key also derives from this many random bytes, so that no key is used twice.
const SALT_BYTES: usize = 16;

/// A TLS 1.3 ticket is its period as 8 bytes, its salt, and the encrypted session.
#[derive(Debug)]
pub(crate) struct Ticketer {
    shared_secret: Prk,
    local_ticketer: Arc<dyn ProducesTickets>,
}

impl Ticketer {
    pub fn new(private_key: &PrivateKeyDer<'_>) -> Result<Self, rustls::Error> {
        Ok(Self {
            shared_secret: Salt::new(HKDF_SHA256, b"tailwater session tickets")
                .extract(private_key.secret_der()),
            local_ticketer: rustls::crypto::ring::Ticketer::new()?,
        })
    }

    fn derive_key(&self, period: u64, salt: &[u8; SALT_BYTES]) -> Option<(LessSafeKey, Nonce)> {
        let context = [&period.to_be_bytes()[..], salt];
        let key = self.shared_secret.expand(&context, &CHACHA20_POLY1305).ok()?;
        Some((LessSafeKey::new(key.into()), Nonce::assume_unique_for_key([0; NONCE_LEN])))
    }

    fn seal_ticket(&self, session: &[u8], period: u64) -> Option<Vec<u8>> {
        let salt = generate(&SystemRandom::new()).ok()?.expose();
        let ((key, nonce), mut content) = (self.derive_key(period, &salt)?, session.to_vec());
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut content).ok()?;
        Some([&period.to_be_bytes()[..], &salt, &content].concat())
    }

    /// Also accepts the next period, for a node whose clock is ahead.
    fn open_ticket(&self, ticket: &[u8], current_period: u64) -> Option<Vec<u8>> {
        let (period, remainder) = ticket.split_first_chunk()?;
        let (salt, content) = remainder.split_first_chunk()?;
        let period =
            Some(u64::from_be_bytes(*period)).filter(|period| period.abs_diff(current_period) <= 1)?;
        let (key, nonce) = self.derive_key(period, salt)?;
        Some(key.open_in_place(nonce, Aad::empty(), &mut content.to_vec()).ok()?.to_vec())
    }
}

fn get_current_period() -> u64 {
    UnixTime::now().as_secs() / u64::from(PERIOD_SECONDS)
}

/// rustls does not pass the version. Its encoding of a session begins with an optional server name and the version,
/// which `resume_only_tls13_sessions_at_another_node` checks.
fn is_tls13_session(session: &[u8]) -> bool {
    let fields = match session {
        [0, fields @ ..] => Some(fields),
        [1, name_length, remainder @ ..] => remainder.get(usize::from(*name_length)..),
        _ => None,
    };
    fields.is_some_and(|fields| fields.starts_with(&u16::from(ProtocolVersion::TLSv1_3).to_be_bytes()))
}

impl ProducesTickets for Ticketer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        PERIOD_SECONDS
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        if is_tls13_session(session) {
            self.seal_ticket(session, get_current_period())
        } else {
            self.local_ticketer.encrypt(session)
        }
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        self.open_ticket(ticket, get_current_period()).or_else(|| self.local_ticketer.decrypt(ticket))
    }
}

#[cfg(test)]
mod tests {
    use rustls::version::{TLS12, TLS13};
    use rustls::{ClientConfig, ClientConnection, Connection, HandshakeKind, ServerConnection};

    use super::*;
    use crate::{HttpServerConfig, build_http_server_config, build_provider, build_root_store};

    fn transfer_records(sender: &mut Connection, receiver: &mut Connection) {
        let mut records = Vec::new();
        while sender.wants_write() {
            sender.write_tls(&mut records).unwrap();
        }
        let mut unread = &records[..];
        while !unread.is_empty() {
            receiver.read_tls(&mut unread).unwrap();
            receiver.process_new_packets().unwrap();
        }
    }

    fn is_resumed(client: &Arc<ClientConfig>, host: &'static str, server: &HttpServerConfig) -> bool {
        let mut client = ClientConnection::new(client.clone(), host.try_into().unwrap()).unwrap().into();
        let mut server = ServerConnection::new(server.without_p384.clone()).unwrap().into();
        for _ in 0..3 {
            transfer_records(&mut client, &mut server);
            transfer_records(&mut server, &mut client);
        }
        assert!(!server.is_handshaking());
        server.handshake_kind() == Some(HandshakeKind::Resumed)
    }

    #[test]
    fn resume_only_tls13_sessions_at_another_node() {
        const HOSTS: [&str; 2] = ["localhost", "127.0.0.1"];
        let identities =
            [(); 2].map(|()| rcgen::generate_simple_self_signed(HOSTS.map(String::from)).unwrap());
        let [node, other_node, renewed_node] = [0, 0, 1].map(|index| {
            let (certificate, key) =
                (identities[index].cert.pem(), identities[index].signing_key.serialize_pem());
            build_http_server_config(certificate.as_bytes(), key.as_bytes()).unwrap()
        });
        let roots = build_root_store(identities.iter().map(|identity| identity.cert.der().clone()).collect());
        for (version, is_shared) in [(&TLS12, false), (&TLS13, true)] {
            for host in HOSTS {
                let builder = ClientConfig::builder_with_provider(build_provider());
                let builder = builder.with_protocol_versions(&[version]).unwrap();
                let client = builder.with_root_certificates(roots.clone()).with_no_client_auth().into();
                let results =
                    [&node, &node, &other_node, &renewed_node].map(|node| is_resumed(&client, host, node));
                assert_eq!(results, [false, true, is_shared, false], "{version:?} at {host}");
            }
        }
    }

    #[test]
    fn refuse_expired_modified_and_truncated_tickets() {
        let ticketer = Ticketer::new(&PrivateKeyDer::Pkcs8(vec![7; 32].into())).unwrap();
        let ticket = ticketer.seal_ticket(b"session", 10).unwrap();
        for period in 8..=12 {
            let expected_session = (9..=11).contains(&period).then(|| b"session".to_vec());
            assert_eq!(ticketer.open_ticket(&ticket, period), expected_session, "period {period}");
        }
        for index in 0..ticket.len() {
            let mut modified_ticket = ticket.clone();
            modified_ticket[index] ^= 1;
            assert_eq!(ticketer.open_ticket(&modified_ticket, 10), None, "byte {index}");
            assert_eq!(ticketer.open_ticket(&ticket[..index], 10), None, "length {index}");
        }
    }
}
