//! Lets `cluster trust-disk` find out whether a node has served from another data directory.
//!
//! A serving node publishes its WAL position as a key in `<cluster ID>/positions/<node ID>/`, and then deletes the
//! other keys there. The file `runs` holds the last position of each earlier run of the directory. A directory that
//! lacks a published position is outdated.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use tailwater_storage::{Disk, FileFormat, WalPosition};
use tailwater_tiering::{WriteAccess, get_transfer_timeout};
use tailwater_types::{NodeId, RunId, Trust};
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::service::Shared;

const PATH: &str = "runs";
const FORMAT: FileFormat = FileFormat { magic: *b"TWRH", version: 1, corruption_message: "it is damaged" };
/// Exceeds the runs of a crash loop, which publish no position.
const MAX_RUN_COUNT: usize = 4096;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The pause between a node's PUTs is this multiplied by the number of nodes, which bounds the cluster's cost.
const PUBLICATION_INTERVAL_PER_NODE: Duration = Duration::from_secs(5);
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// The last WAL position of each earlier run of the data directory, newest first.
pub(crate) struct RunHistory(Vec<WalPosition>);

impl RunHistory {
    /// Adds the recovered `tip` to the file. Must precede this run's first WAL frame. Blocks on disk.
    ///
    /// A failure can only make `cluster trust-disk` refuse the directory.
    pub fn record_run(disk: &dyn Disk, tip: WalPosition) -> Self {
        if tip.sequence == 0 {
            return Self(Vec::new());
        }
        let content = disk.read_file(PATH).ok().flatten();
        let mut tips: Vec<WalPosition> =
            content.and_then(|content| FORMAT.decode(&content).ok()).unwrap_or_default();
        tips.retain(|earlier| earlier.run_id != tip.run_id);
        tips.truncate(MAX_RUN_COUNT - 1);
        tips.insert(0, tip);
        if let Err(error) = disk.replace_file(PATH, &FORMAT.encode(&tips)) {
            tracing::warn!(%error, "cannot save the file `{PATH}`");
        }
        Self(tips)
    }

    pub fn contains_position(&self, position: WalPosition) -> bool {
        self.0.iter().any(|tip| tip.run_id == position.run_id && tip.sequence >= position.sequence)
    }
}

fn parse_position(path: &Path) -> Option<WalPosition> {
    let mut numbers = path.filename()?.split('-').map(|text| u64::from_str_radix(text, 16).ok());
    Some(WalPosition { run_id: RunId(numbers.next()??), sequence: numbers.next()?? })
}

impl Node {
    fn build_position_prefix(&self, node: NodeId) -> Path {
        let cluster_id = self.get_descriptor().expect("the node has a cluster").cluster_id;
        Path::from(format!("{cluster_id}/positions/{node}"))
    }

    /// An old directory looks verified until a leader refuses it, so the node must be voting in two polls.
    pub(crate) async fn publish_wal_positions(&self, shared: &Shared) {
        let (mut published_sequence, mut was_voting) = (shared.wal.recovered_sequence, false);
        for poll_index in 0u64.. {
            sleep(POLL_INTERVAL).await;
            let sequence = shared.wal.synced_sequence.load(Ordering::Acquire);
            let is_voting = sequence > published_sequence
                && self.get_write_access(Duration::MAX) > WriteAccess::None
                && self.is_voting().await;
            if std::mem::replace(&mut was_voting, is_voting)
                && is_voting
                && let Ok(Ok(())) =
                    timeout(get_transfer_timeout(0), self.publish_position(sequence, poll_index)).await
            {
                (published_sequence, was_voting) = (sequence, false);
                sleep(PUBLICATION_INTERVAL_PER_NODE * self.addresses.count_nodes() as u32).await;
            }
        }
    }

    /// `attempt` keeps a retry from reusing a key.
    async fn publish_position(&self, sequence: u64, attempt: u64) -> object_store::Result<()> {
        let (node, store) = (self.config.node_id, &self.environment.object_store);
        let name = format!("{:016x}-{sequence:016x}-{attempt:x}", self.environment.run_id.0);
        let path = self.build_position_prefix(node).join(name);
        store.put(&path, PutPayload::new()).await?;
        for other_path in self.list_position_paths(node).await?.iter().filter(|&listed| *listed != path) {
            store.delete(other_path).await?;
        }
        Ok(())
    }

    async fn list_position_paths(&self, node: NodeId) -> object_store::Result<Vec<Path>> {
        let listing = self.environment.object_store.list(Some(&self.build_position_prefix(node)));
        listing.map_ok(|object| object.location).try_collect().await
    }

    async fn is_voting(&self) -> bool {
        let results = self.call_workers(|context| {
            let mut statuses = context.shard.iter_group_statuses();
            statuses.any(|status| {
                status.trust == Trust::Verified && (status.is_available || status.has_live_leader)
            })
        });
        results.await.contains(&true)
    }

    /// Returns the positions that `node` has published, or why the bucket cannot tell.
    pub(crate) async fn list_published_positions(&self, node: NodeId) -> Result<Vec<WalPosition>, String> {
        if self.read_catalog(READ_TIMEOUT).await != Some(true) {
            return Err("cannot read cluster.json".into());
        }
        let result =
            timeout(READ_TIMEOUT, self.list_position_paths(node)).await.map_err(|error| error.to_string())?;
        Ok(result.map_err(|error| error.to_string())?.iter().filter_map(parse_position).collect())
    }
}
