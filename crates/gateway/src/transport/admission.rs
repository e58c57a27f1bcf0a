//! Which requests a connection may carry when the worker is near its connection limit.

use tailwater_budget::Reservation;

use crate::GatewayConfig;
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
    Tailing { _slot: Reservation },
    /// A live read has found no slot. The connection closes, so that it occupies no reserved one either.
    TailRefused,
    /// The connection exceeds `max_connection_count`. It gets one health check, metrics request or refusal.
    BeyondLimit,
}

impl Admission {
    /// Returns the refusal of a request for `path`, if the connection may not carry it.
    pub fn admit_request(
        &mut self,
        service: &StreamService,
        path: &str,
        is_live_read: bool,
    ) -> Result<(), Problem> {
        match self {
            Self::BeyondLimit if is_health_path(path) || path.trim_end_matches('/') == "/metrics" => Ok(()),
            Self::BeyondLimit => Err(refuse_connection(&service.config)),
            Self::Ordinary | Self::TailRefused if is_live_read => {
                let Some(slot) = service.metrics.budgets.tail_connections.try_reserve_bytes(1) else {
                    *self = Self::TailRefused;
                    let limit = service.config.get_max_tail_connection_count();
                    let detail =
                        format!("the limit of {limit} connections with live reads per worker is reached");
                    return Err(Problem::new(ErrorCode::Overloaded, detail));
                };
                *self = Self::Tailing { _slot: slot };
                Ok(())
            }
            Self::Ordinary | Self::TailRefused | Self::Tailing { .. } => Ok(()),
        }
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
