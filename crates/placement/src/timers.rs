//! What one planner hands to the next, so that a change of the coordinator does not restart its timeouts.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tailwater_types::NodeId;

use crate::MapVersion;

/// Durations that planners have measured on their monotonic clocks. They omit the time without a planner.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannerTimers {
    /// The admission version of each silent, active member, and how long it has been silent.
    pub(crate) silences: BTreeMap<NodeId, (MapVersion, Duration)>,
    /// The version of the latest recent departure, and how long the triples have waited since.
    pub(crate) departure_wait: Option<(MapVersion, Duration)>,
}
