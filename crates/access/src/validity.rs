//! How long a verified token remains valid.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::Denial;

/// Set once a key has left the node's key set. Clones share the flag.
#[derive(Debug, Clone, Default)]
pub(crate) struct RevocationFlag(Arc<Revocation>);

#[derive(Debug, Default)]
struct Revocation {
    is_revoked: AtomicBool,
    is_ticket_key: bool,
}

impl RevocationFlag {
    pub fn create_for_tickets() -> Self {
        Self(Arc::new(Revocation { is_ticket_key: true, ..Revocation::default() }))
    }

    pub fn mark_revoked(&self) {
        self.0.is_revoked.store(true, Ordering::Relaxed);
    }
}

impl PartialEq for RevocationFlag {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for RevocationFlag {}

/// What ends a verified token: its expiry, or the removal of the key that has verified it. The default never ends.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TokenValidity {
    /// The first Unix time, in milliseconds, at which the token is refused.
    pub expiry_time_ms: u64,
    pub(crate) revocation: Option<RevocationFlag>,
}

impl Default for TokenValidity {
    fn default() -> Self {
        Self { expiry_time_ms: u64::MAX, revocation: None }
    }
}

impl TokenValidity {
    /// Refuses the token if it has ended. `read_time_ms` returns the Unix time.
    pub fn check_token(&self, read_time_ms: impl FnOnce() -> u64) -> Result<(), Denial> {
        match &self.revocation {
            Some(RevocationFlag(flag)) if flag.is_revoked.load(Ordering::Relaxed) => {
                Err(match flag.is_ticket_key {
                    true => Denial::TicketRevoked,
                    false => Denial::Invalid("its key has been removed".into()),
                })
            }
            Some(_) if read_time_ms() >= self.expiry_time_ms => Err(Denial::Expired),
            _ => Ok(()),
        }
    }
}
