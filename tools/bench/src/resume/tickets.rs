//! The TLS session tickets of many clients.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tailwater_tls::rustls::NamedGroup;
use tailwater_tls::rustls::client::{ClientSessionStore, Tls12ClientSessionValue, Tls13ClientSessionValue};
use tailwater_tls::rustls::pki_types::ServerName;

/// Offers each ticket once, the oldest first and to any endpoint, as clients behind a load balancer do.
#[derive(Debug, Default)]
pub struct TicketQueue {
    tickets: Mutex<VecDeque<Tls13ClientSessionValue>>,
    pub offers_tickets: AtomicBool,
}

impl ClientSessionStore for TicketQueue {
    fn insert_tls13_ticket(&self, _: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        self.tickets.lock().push_back(ticket);
    }

    fn take_tls13_ticket(&self, _: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        self.tickets.lock().pop_front_if(|_| self.offers_tickets.load(Ordering::Relaxed))
    }

    fn set_kx_hint(&self, _: ServerName<'static>, _: NamedGroup) {}

    fn kx_hint(&self, _: &ServerName<'_>) -> Option<NamedGroup> {
        None
    }

    fn set_tls12_session(&self, _: ServerName<'static>, _: Tls12ClientSessionValue) {}

    fn tls12_session(&self, _: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        None
    }

    fn remove_tls12_session(&self, _: &ServerName<'static>) {}
}
