//! Endpoint selection. Like a load balancer, it avoids an endpoint from a failure until a probe succeeds.

use rand::Rng;

use super::{Attempt, MILLISECOND, RequestKind, Worker};
use crate::http::{Event, ReceiveMode, Request, ResponseHead, TransportError};
use crate::stream_key::{StreamKey, StreamKind};

const PROBE_INTERVAL: u64 = 200 * MILLISECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EndpointState {
    Available,
    Suspended { probe_time: u64 },
    Probing { attempt: Attempt, deadline: u64 },
}

impl Worker<'_> {
    /// Chooses uniformly among the available endpoints. A retry passes its `failed_index`.
    pub(super) fn choose_endpoint(&mut self, preferred_index: Option<u16>, failed_index: Option<u16>) -> u16 {
        let is_eligible = |index: &u16| {
            Some(*index) != failed_index && self.endpoints[usize::from(*index)] == EndpointState::Available
        };
        let all_indexes = 0..self.endpoints.len() as u16;
        let random_index = self.rng.random_range(all_indexes.clone());
        if let Some(index) = preferred_index.filter(is_eligible).or(Some(random_index).filter(is_eligible)) {
            return index;
        }
        let eligible_count = all_indexes.clone().filter(is_eligible).count();
        let position = self.rng.random_range(0..eligible_count.max(1));
        let is_available = |index: &u16| self.endpoints[usize::from(*index)] == EndpointState::Available;
        all_indexes
            .filter(is_eligible)
            .nth(position)
            .or(failed_index.filter(is_available))
            .unwrap_or(random_index)
    }

    /// Returns the endpoint that a redirect names. Only configured endpoints are followed, and the path is
    /// assumed to be the same.
    pub(super) fn resolve_redirect(&mut self, head: &ResponseHead) -> Option<u16> {
        let location =
            http::Uri::try_from(&head.location[..]).ok().filter(|_| matches!(head.status, 307 | 308))?;
        let authority = location.authority()?.as_str();
        let index = self.run.client.endpoints.iter().position(|endpoint| {
            endpoint.authority.eq_ignore_ascii_case(authority) || authority.parse() == Ok(endpoint.address)
        })?;
        self.report.redirect_count += 1;
        Some(index as u16)
    }

    pub(super) fn handle_transport_error(
        &mut self,
        operation: &str,
        endpoint_index: u16,
        error: TransportError,
    ) {
        self.count_error(operation, error);
        if !matches!(error, TransportError::StreamReset | TransportError::OpenFileLimit) {
            self.suspend_endpoint(endpoint_index);
        }
    }

    pub(super) fn suspend_endpoint(&mut self, index: u16) {
        let state = &mut self.endpoints[usize::from(index)];
        if *state == EndpointState::Available {
            *state = EndpointState::Suspended { probe_time: self.now };
        }
    }

    pub(super) fn probe_endpoints(&mut self) {
        for index in 0..self.endpoints.len() {
            match self.endpoints[index] {
                EndpointState::Suspended { probe_time } if probe_time <= self.now => self.send_probe(index),
                EndpointState::Probing { deadline, .. } if deadline <= self.now => {
                    self.client.disconnect_endpoint(index)
                }
                _ => {}
            }
        }
    }

    /// Reads a stream that does not exist, which works on any server.
    fn send_probe(&mut self, index: usize) {
        let attempt = self.create_attempt(RequestKind::Probe, index);
        self.endpoints[index] =
            EndpointState::Probing { attempt, deadline: self.now + self.get_request_timeout() };
        let number = u64::MAX - u64::from(attempt.serial);
        self.write_stream_path(StreamKey { run_id: self.run.run_id, kind: StreamKind::Idle, number });
        let (id, path) = (attempt.encode(), &self.path_buffer);
        let request =
            Request { id, method: "GET", path, headers: &[], body: &[], receive_mode: ReceiveMode::Normal };
        self.client.send_request(index, &request);
    }

    pub(super) fn handle_probe_event(&mut self, probe: Attempt, event: Event) {
        let state = &mut self.endpoints[probe.index as usize];
        if matches!(*state, EndpointState::Probing { attempt, .. } if attempt == probe) {
            *state = match event {
                Event::Head(head) if head.status < 500 => EndpointState::Available,
                _ => EndpointState::Suspended { probe_time: self.now + PROBE_INTERVAL },
            };
        }
    }
}
