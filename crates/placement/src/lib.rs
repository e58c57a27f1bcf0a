//! The cluster map, and the planner that places, repairs and balances replicas.
//!
//! Everything here is deterministic and free of I/O. The leader of the metadata group feeds
//! [`NodeReport`]s to a [`Planner`], and commits each [`ClusterMap`] that it returns.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod assignment;
mod capacity;
mod cells;
mod copysets;
mod descriptor;
mod goal;
mod interim;
mod layout;
mod leaders;
mod map;
mod membership;
mod move_timeouts;
mod moves;
mod observations;
mod planner;
mod progress;
mod quotas;
mod report;
mod timers;
mod triples;
mod zones;

pub use assignment::Placement;
pub use descriptor::{BootstrapLayout, ClusterDescriptor, DescriptorError, NodeDescriptor};
pub use goal::compute_goal;
pub use layout::ClusterLayout;
pub use map::{ClusterMap, GroupPlacement, MapChanges, MapVersion, Member, MemberState};
pub use membership::{MemberChange, MemberChangeError};
pub use planner::{Planner, PlannerConfig};
pub use progress::RemainingSeconds;
pub use report::{GroupReport, NodeReport, NodeUsage, get_report_interval};
pub use timers::PlannerTimers;
