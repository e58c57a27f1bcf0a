//! Which requests a connection may carry when the worker is near its connection limit.

use tailwater_types::ClientId;

use crate::GatewayConfig;
use crate::fair_share::FairReservation;
use crate::guard::is_health_path;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::service::StreamService;

/// A connection's share of the worker's connection limit.
#[derive(Default)]
pub enum Admission {
    /// The connection has carried no live read.
    #[default]
    Ordinary,
    /// The connection counts against [`GatewayConfig::get_max_tail_connection_count`] until it closes, so that
    /// a reader keeps its slot between two long-polls.
    Tailing { _slot: FairReservation },
    /// A live read has found no slot. The connection closes, so that it occupies no reserved one either.
    TailRefused,
    /// The connection exceeds `max_connection_count`. It gets one health check, metrics request or refusal.
    BeyondLimit,
}

impl Admission {
    /// Returns the refusal of a request for `path`, if the connection is beyond the limit.
    pub fn admit_path(&self, config: &GatewayConfig, path: &str) -> Result<(), Problem> {
        let is_exempt = || is_health_path(path) || path.trim_end_matches('/') == "/metrics";
        if matches!(self, Self::BeyondLimit) && !is_exempt() {
            Err(refuse_connection(config))
        } else {
            Ok(())
        }
    }

    /// Returns the refusal of a live read, if the connection gets no slot. It counts for its first reader's subject.
    pub fn admit_live_read(
        &mut self,
        service: &StreamService,
        subject_id: Option<ClientId>,
    ) -> Result<(), Problem> {
        if matches!(self, Self::Ordinary | Self::TailRefused) {
            *self = Self::TailRefused;
            let slot = service.tail_connections.try_reserve_bytes(subject_id, 1).map_err(|shortage| {
                let count = service.config.get_max_tail_connection_count();
                let limit = format_args!("{count} connections with live reads per worker");
                Problem::new(ErrorCode::Overloaded, shortage.describe_limit(limit))
            })?;
            *self = Self::Tailing { _slot: slot };
        }
        Ok(())
    }

    /// Returns whether the connection closes after its current requests.
    pub fn requires_closure(&self) -> bool {
        matches!(self, Self::TailRefused | Self::BeyondLimit)
    }
}

pub fn refuse_connection(config: &GatewayConfig) -> Problem {
    let detail = format!("the limit of {} connections per worker is reached", config.max_connection_count);
    Problem::new(ErrorCode::Overloaded, detail)
}
