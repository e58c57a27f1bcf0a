//! Local multi-process clusters for tests.
//!
//! [`TestCluster`] runs `tailwater dev` in a temporary directory on free loopback ports. Every method
//! blocks, and panics on failure. A test that panics prints the end of each process's log.
//!
//! ```no_run
//! # use tailwater_testkit::{ClusterOptions, TestCluster, send_request};
//! let options = ClusterOptions::default().with_setting("tiering.flush_interval", "1s");
//! let mut cluster = TestCluster::start("target/debug/tailwater", options);
//! let response = send_request("PUT", &cluster.get_stream_url(0, "chat"), &[], b"hello").unwrap();
//! assert_eq!(response.status, 201);
//! cluster.kill_node(0);
//! ```

mod census;
mod cluster;
mod http;
mod ports;
mod probes;
mod process;

use std::time::{Duration, Instant};

pub use census::BucketCensus;
pub use cluster::{ClusterOptions, StoreStats, TestCluster};
pub use http::{HttpResponse, send_request};
pub use ports::PortRange;
pub use probes::{are_groups_available, fetch_json, fetch_metric, fetch_text, set_store_faults};
pub use tailwater_faulty_store::{FaultyStore, StoreState, take_fault};

/// Only detects a hang; it is not a statement about speed.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Polls until `is_satisfied` returns true. Panics with `description` after two minutes.
#[track_caller]
pub fn wait_until(description: &str, mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timeout of {WAIT_TIMEOUT:?} while waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
