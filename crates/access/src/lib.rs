//! Access tokens, their keys, and the rules for browser origins. See `docs/security.md`.
//!
//! A [`KeySet`] signs and verifies tokens. A verified token is a [`Grant`], which authorizes actions.
//! Each worker thread has a [`TokenVerifier`], which caches grants. A [`ResumeTicket`] saves other nodes the
//! verification of a public-key signature. Nothing here does I/O.

mod grant;
mod issuer;
mod keys;
mod origin;
mod provider;
mod ticket;
mod validity;
mod verifier;

pub use grant::{Action, Denial, Grant, Scope, Selector};
pub use issuer::TokenIssuer;
pub use keys::{KeyError, KeySet, rotate_keys};
pub use origin::{AllowedOrigins, is_local_host};
pub use ticket::ResumeTicket;
pub use validity::TokenValidity;
pub use verifier::{SharedKeys, TicketUse, TokenVerifier};
