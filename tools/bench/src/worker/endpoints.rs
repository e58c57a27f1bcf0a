//! Endpoint selection. Like a load balancer, it avoids an endpoint from a failure until a probe succeeds.

use rand::Rng;

use super::{Attempt, MILLISECOND, RequestKind, SECOND, Worker, to_micros};
use crate::http::{Event, ReceiveMode, Request, ResponseHead, TransportError};
use crate::options::Routing;
use crate::stream_key::{StreamKey, StreamKind};

const SUSPENDED_PROBE_INTERVAL: u64 = 200 * MILLISECOND;
/// The interval and the timeout of a load balancer's health check.
const READINESS_INTERVAL: u64 = SECOND;
/// With `--routing leader`, an endpoint is probed after this time without input, and suspended if it stays silent
/// for the probe's timeout. These values are those of the Rust client.
const SILENCE_TIMEOUT: u64 = 50 * MILLISECOND;
const PROBE_TIMEOUT: u64 = 150 * MILLISECOND;
/// The same with a route map.
const LEADER_PROBE_TIMEOUT: u64 = 600 * MILLISECOND;

#[derive(Clone, Copy)]
struct Probe {
    attempt: Attempt,
    send_time: u64,
}

#[derive(Clone, Copy, Default)]
pub struct EndpointState {
    is_suspended: bool,
    is_listed_as_unready: bool,
    /// Whether the map lists it as available for all requests except new tails.
    pub is_draining: bool,
    /// Whether its latest probe has got neither a response nor a refusal in time.
    is_silent: bool,
    probe: Option<Probe>,
    next_probe_time: u64,
}

impl Worker<'_> {
    pub(super) fn is_available(&self, index: u16) -> bool {
        let state = &self.endpoints[usize::from(index)];
        !state.is_suspended && !state.is_listed_as_unready
    }

    fn accepts_tails(&self, index: u16) -> bool {
        self.is_available(index) && !self.endpoints[usize::from(index)].is_draining
    }

    pub(super) fn is_silent(&self, index: u16) -> bool {
        self.endpoints[usize::from(index)].is_silent
    }

    /// Returns the endpoint of a stream's leader, if it is known and available.
    pub(super) fn find_leader(&self, name_hash: u64) -> Option<u16> {
        self.routes.get_leader_endpoint(name_hash).filter(|&index| self.is_available(index))
    }

    /// Like [`Self::find_leader`], but falls back on an available peer of the leader.
    pub(super) fn find_leader_or_peer(&self, name_hash: u64) -> Option<u16> {
        self.routes.iter_preferred_endpoints(name_hash).find(|&index| self.is_available(index))
    }

    /// Returns the endpoint that the map names for a stream's tails, or else its leader, if that accepts tails.
    pub(super) fn find_tail_endpoint(&self, name_hash: u64) -> Option<u16> {
        let indexes = [self.routes.get_tail_endpoint(name_hash), self.routes.get_leader_endpoint(name_hash)];
        indexes.into_iter().flatten().find(|&index| self.accepts_tails(index))
    }

    /// Like [`Self::find_tail_endpoint`], but falls back on a peer of the leader.
    pub(super) fn find_tail_endpoint_or_peer(&self, name_hash: u64) -> Option<u16> {
        self.find_tail_endpoint(name_hash).or_else(|| {
            self.routes.iter_preferred_endpoints(name_hash).find(|&index| self.accepts_tails(index))
        })
    }

    /// Chooses uniformly among the ready endpoints. A retry passes its `failed_index`.
    pub(super) fn choose_endpoint(&mut self, preferred_index: Option<u16>, failed_index: Option<u16>) -> u16 {
        let all_indexes = 0..self.endpoints.len() as u16;
        let (random_index, draw) = (self.rng.random_range(all_indexes.clone()), self.rng.random::<u32>());
        let is_eligible = |index: &u16| Some(*index) != failed_index && self.accepts_tails(*index);
        if let Some(index) = preferred_index.filter(is_eligible).or(Some(random_index).filter(is_eligible)) {
            return index;
        }
        let position = draw as usize % all_indexes.clone().filter(is_eligible).count().max(1);
        all_indexes
            .filter(is_eligible)
            .nth(position)
            .or(failed_index.filter(|&index| self.is_available(index)))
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

    /// With a route map, only silence and the map show that a node has failed. The requests of a node that is merely
    /// busy would return to it through its peers, as additional load.
    pub(super) fn handle_request_timeout(&mut self, index: u16) {
        if !self.routes.has_map() {
            self.suspend_endpoint(index);
        }
    }

    pub(super) fn suspend_endpoint(&mut self, index: u16) {
        let state = &mut self.endpoints[usize::from(index)];
        if !std::mem::replace(&mut state.is_suspended, true) {
            state.next_probe_time = self.now;
            self.routes.mark_stale();
        }
    }

    pub(super) fn set_listed_readiness(&mut self, index: u16, is_ready: bool) {
        let was_available = self.is_available(index);
        self.endpoints[usize::from(index)].is_listed_as_unready = !is_ready;
        if was_available && !is_ready {
            self.fail_over_writes(index);
        } else if !was_available {
            self.complete_failovers(index);
        }
    }

    /// Retries the writes that had no alternative until the endpoint `restored_index` became available.
    fn complete_failovers(&mut self, restored_index: u16) {
        if self.run.client.routing == Routing::Leader && self.is_available(restored_index) {
            for index in 0..self.endpoints.len() as u16 {
                if !self.is_available(index) {
                    self.fail_over_writes(index);
                }
            }
        }
    }

    /// Suspends an endpoint whose probe has failed.
    fn eject_endpoint(&mut self, index: u16) {
        let was_available = self.is_available(index);
        self.suspend_endpoint(index);
        if was_available && self.run.client.routing == Routing::Leader {
            self.fail_over_writes(index);
        }
    }

    pub(super) fn probe_endpoints(&mut self) {
        let routing = self.run.client.routing;
        let probe_timeout = if self.routes.has_map() { LEADER_PROBE_TIMEOUT } else { PROBE_TIMEOUT };
        let polls_readiness = routing != Routing::Random && !self.routes.has_map();
        for index in 0..self.endpoints.len() {
            let state = self.endpoints[index];
            let silence = to_micros(self.client.get_silence(index));
            let is_silent = routing == Routing::Leader && silence >= SILENCE_TIMEOUT;
            // A probe waits behind the other input of a busy node, whose responses prove as much.
            let max_probe_age = if self.routes.has_map() { silence } else { u64::MAX };
            let is_due = (state.is_suspended || polls_readiness) && state.next_probe_time <= self.now;
            match state.probe.map(|probe| max_probe_age.min(self.now - probe.send_time)) {
                None if is_due || is_silent && !state.is_suspended => self.send_probe(index),
                Some(age) if age >= self.get_request_timeout() => self.client.disconnect_endpoint(index),
                Some(age) if age >= if is_silent { probe_timeout } else { READINESS_INTERVAL } => {
                    self.endpoints[index].is_silent = true;
                    self.eject_endpoint(index as u16)
                }
                _ => {}
            }
        }
    }

    /// With `--routing random`, it reads a stream that does not exist, which works on any server.
    fn send_probe(&mut self, index: usize) {
        let attempt = self.create_attempt(RequestKind::Probe, index);
        self.endpoints[index].probe = Some(Probe { attempt, send_time: self.now });
        let number = u64::MAX - u64::from(attempt.serial);
        self.write_stream_path(StreamKey { run_id: self.run.run_id, kind: StreamKind::Idle, number });
        let path =
            if self.run.client.routing == Routing::Random { &self.path_buffer[..] } else { b"/readyz" };
        let id = attempt.encode();
        let request =
            Request { id, method: "GET", path, headers: &[], body: &[], receive_mode: ReceiveMode::Normal };
        self.client.send_request(index, &request);
    }

    pub(super) fn handle_probe_event(&mut self, attempt: Attempt, event: Event) {
        let index = attempt.index as usize;
        if self.endpoints[index].probe.take_if(|probe| probe.attempt == attempt).is_none() {
            return;
        }
        self.endpoints[index].is_silent &= !matches!(event, Event::Head(_));
        let is_draining = self.endpoints[index].is_draining;
        let interval = if matches!(event, Event::Head(head) if head.status < 500 || is_draining) {
            if std::mem::take(&mut self.endpoints[index].is_suspended) {
                self.complete_failovers(index as u16);
            }
            READINESS_INTERVAL
        } else {
            self.eject_endpoint(index as u16);
            if self.run.client.routing == Routing::Ready {
                READINESS_INTERVAL
            } else {
                SUSPENDED_PROBE_INTERVAL
            }
        };
        // The jitter desynchronizes the workers.
        self.endpoints[index].next_probe_time =
            self.now + self.rng.random_range(interval * 3 / 4..=interval * 5 / 4);
    }
}
