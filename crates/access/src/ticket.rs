//! Resume tickets, which replace a token's public-key signature check. See `journal/resume-tickets.md`.
//!
//! A ticket is a MAC of the whole token. Its key derives from an HS256 secret, the public key that has verified the
//! token, and the rules that the token has passed. Whoever can forge a ticket can therefore already sign any token.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::hmac;
use subtle::ConstantTimeEq;

use crate::validity::RevocationFlag;

/// The prefix that selects a ticket's key, so that a wrong ticket costs one MAC however many keys there are.
const KEY_ID_BYTES: usize = 2;
const MAC_BYTES: usize = 16;
const TICKET_BYTES: usize = KEY_ID_BYTES + MAC_BYTES;

/// Proves that a node has verified one token. It grants nothing without that token.
#[derive(Clone, Copy, Eq)]
pub struct ResumeTicket([u8; TICKET_BYTES]);

impl ResumeTicket {
    /// The length of [`Self::to_ascii`].
    pub const TEXT_BYTES: usize = TICKET_BYTES / 3 * 4;

    /// Returns `None` unless `text` has the format of [`Self::to_ascii`].
    pub fn parse(text: &[u8]) -> Option<Self> {
        let mut bytes = [0; TICKET_BYTES];
        (BASE64_URL_SAFE_NO_PAD.decode_slice(text, &mut bytes) == Ok(TICKET_BYTES)).then_some(Self(bytes))
    }

    /// Returns the ticket in base64url.
    pub fn to_ascii(self) -> [u8; Self::TEXT_BYTES] {
        let mut text = [0; Self::TEXT_BYTES];
        BASE64_URL_SAFE_NO_PAD.encode_slice(self.0, &mut text).expect("text has the encoded length");
        text
    }
}

/// Takes constant time.
impl PartialEq for ResumeTicket {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl std::fmt::Debug for ResumeTicket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("ResumeTicket").finish_non_exhaustive()
    }
}

/// The key of the tickets of one secret and one public key.
pub(crate) struct TicketKey {
    /// Identifies the key in a later key set. The key cannot be derived from it.
    pub fingerprint: [u8; 32],
    mac_key: hmac::Key,
    /// Set once either of its two keys has been removed.
    pub revocation: RevocationFlag,
}

impl TicketKey {
    /// `context` names the public key and the rules of its tokens.
    pub fn derive(secret: &[u8], context: &str) -> Self {
        // The signed part of a JWT has no spaces, so no token's signature equals a derived value.
        let derive_bytes = |purpose: &str| {
            let message = format!("tailwater resume ticket 1 {purpose} {context}");
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), message.as_bytes())
        };
        Self {
            fingerprint: derive_bytes("fingerprint").as_ref().try_into().expect("SHA-256 has 32 bytes"),
            mac_key: hmac::Key::new(hmac::HMAC_SHA256, derive_bytes("key").as_ref()),
            revocation: RevocationFlag::create_for_tickets(),
        }
    }

    pub fn compute_ticket(&self, token: &[u8]) -> ResumeTicket {
        let mut bytes = [0; TICKET_BYTES];
        bytes[..KEY_ID_BYTES].copy_from_slice(&self.fingerprint[..KEY_ID_BYTES]);
        bytes[KEY_ID_BYTES..].copy_from_slice(&hmac::sign(&self.mac_key, token).as_ref()[..MAC_BYTES]);
        ResumeTicket(bytes)
    }

    pub fn has_issued(&self, ticket: ResumeTicket, token: &[u8]) -> bool {
        ticket.0[..KEY_ID_BYTES] == self.fingerprint[..KEY_ID_BYTES] && self.compute_ticket(token) == ticket
    }
}
