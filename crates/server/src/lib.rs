//! Threads, sockets, settings and metrics of a node process.
//!
//! | Threads | Work |
//! |---|---|
//! | `worker-N` | One shard and one router, with client and peer connections |
//! | `wal` | Group commit |
//! | `service` | Listeners, control calls and the object store's connections |
//! | `maintenance`, `stored-reads`, `tiering`, `cluster` | One [`tailwater_node::Service`] each |
//! | `memory` | Compares resident memory with the budget |
//! | `log` | Writes to standard error |
//! | `credentials` | Reloads keys and certificates |
//! | `read-N`, `checkpoint-0`, `background-N`, `compaction-0` | Blocking disk and CPU work, by priority |

mod admin;
mod admin_tasks;
mod allocation_cache;
mod batch_clock;
mod blocking;
mod client_tls;
mod cluster_settings;
mod container_limit;
mod cpu_pressure;
mod credentials;
mod forecast;
mod health_checks;
mod listeners;
mod log_writer;
mod memory;
mod metrics;
mod pacing;
mod process;
mod quarantine;
mod recover;
mod resume;
mod scheduling;
mod settings;
mod startup_http;
mod stop_signals;
mod top;
mod transport;
mod trust_disk;
mod upgrade;
mod wiring;
mod worker_thread;

pub use allocation_cache::CachingAllocator;
#[doc(hidden)]
pub use cluster_settings::normalize_cluster_settings;
pub use memory::ReleaseFreeMemory;
pub use process::run_server;
pub use settings::{Settings, SettingsError};
pub use tailwater_node::{
    ClusterLayout, ClusterStatus, NodeState, NodeStatus, RecoveryPlan, get_report_interval,
};
pub use tailwater_tiering::{MISSING_SEGMENTS_MESSAGE, Ownership};
pub use top::{ClusterLoad, LoadEntry};
