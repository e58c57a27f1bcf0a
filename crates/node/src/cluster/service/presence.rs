//! Sends this node's [`Presence`] to its observers.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tailwater_trust::RunGenerations;
use tailwater_types::Trust;
use tokio::time::{Instant, sleep};

use crate::cluster::presence::Presence;
use crate::cluster::{ClusterMessage, ClusterView};
use crate::directory_check::DirectoryCheck;
use crate::local_node::LocalNode;
use crate::positions::PositionPublisher;
use crate::wal::SharedWal;

const SEND_INTERVAL: Duration = Duration::from_millis(100);
/// An unchanged position is repeated, so that an observer which has missed it does not keep a replaced directory's.
const REPEAT_INTERVAL: Duration = Duration::from_secs(2);
const TRUST_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn send_presence(
    node: &LocalNode,
    cluster: &ClusterView,
    wal: &SharedWal,
    directory_check: &DirectoryCheck,
    position_publisher: &PositionPublisher,
) {
    let (run_id, admission_version) = (node.environment.run_id, node.get_admission_version());
    let is_verified = AtomicBool::new(false);
    // The version and the list. The version is zero until the run votes.
    let generations = Mutex::new((0, RunGenerations::default()));
    let update_generations = async || {
        let current = position_publisher.position_records.list_run_generations().await;
        let (version, earlier) = &mut *generations.lock();
        if *version == 0 || current != *earlier {
            (*version, *earlier) = (*version + 1, current);
            cluster.informed_observers.lock().clear();
        }
    };
    let poll_generations = async {
        loop {
            sleep(TRUST_POLL_INTERVAL).await;
            if generations.lock().0 > 0 {
                update_generations().await;
            }
        }
    };
    let wait_for_vote = async {
        directory_check.wait_until_not_stale().await;
        position_publisher.wait_until_voting().await;
        update_generations().await;
        directory_check.wait_for_rejoins().await;
        while !generations.lock().1.is_complete
            || node.workers.list_group_statuses().await.iter().any(|status| status.trust == Trust::Unverified)
        {
            sleep(TRUST_POLL_INTERVAL).await;
        }
        is_verified.store(true, Ordering::Relaxed);
    };
    // Any member may have been an observer of a replaced directory, and become one again.
    let notify_former_observers = async {
        let (earlier_positions, ()) =
            futures::join!(directory_check.list_observed_positions(), wait_for_vote);
        let message = ClusterMessage::Presence(Presence {
            run_id,
            admission_version,
            position: None,
            replaces_earlier_runs: true,
            replaces_heartbeat: false,
            generations_version: 0,
            generations: None,
        });
        let observers = cluster.collect_observers();
        for member in node.addresses.list_nodes().into_iter().filter(|_| !earlier_positions.is_empty()) {
            if member != node.config.node_id && !observers.contains(&member) {
                cluster.send_cluster_message(member, &message);
            }
        }
    };
    let send_messages = async {
        let (mut map_version, mut observers, mut replaces_heartbeat) = (0, BTreeSet::new(), false);
        let (mut sent_state, mut sent_time) = ((None, false), Instant::now());
        loop {
            let current_version = cluster.get_map().version;
            if std::mem::replace(&mut map_version, current_version) != current_version {
                observers = cluster.collect_observers();
                replaces_heartbeat = cluster.collect_replication_peers().is_empty();
            }
            let generations_version = generations.lock().0;
            let position = (generations_version > 0).then(|| wal.get_synced_position(run_id));
            let replaces_earlier_runs = is_verified.load(Ordering::Relaxed);
            let state = (position, replaces_earlier_runs);
            let is_due = replaces_heartbeat || state != sent_state || sent_time.elapsed() >= REPEAT_INTERVAL;
            for &observer in &observers {
                let needs_generations =
                    position.is_some() && cluster.informed_observers.lock().insert(observer);
                if is_due || needs_generations {
                    let message = ClusterMessage::Presence(Presence {
                        run_id,
                        admission_version,
                        position,
                        replaces_earlier_runs,
                        replaces_heartbeat,
                        generations_version,
                        generations: needs_generations.then(|| generations.lock().1.clone()),
                    });
                    cluster.send_cluster_message(observer, &message);
                }
            }
            if is_due {
                (sent_state, sent_time) = (state, Instant::now());
            }
            sleep(SEND_INTERVAL).await;
        }
    };
    futures::join!(notify_former_observers, poll_generations, send_messages);
}
