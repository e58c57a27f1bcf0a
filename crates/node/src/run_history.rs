//! Shows whether a node has served from another data directory.
//!
//! A serving node publishes its WAL position as a key in `<cluster ID>/positions/`, and then deletes its
//! other keys. The file `runs` holds the last position of each earlier run of the directory. A directory that
//! lacks a published position is outdated.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use tailwater_placement::MemberState;
use tailwater_storage::{Disk, FileFormat, WalPosition};
use tailwater_tiering::{BranchId, WriteAccess, get_transfer_timeout};
use tailwater_types::{NodeId, RunId, Trust};
use tokio::time::{Instant, sleep, timeout};

use crate::JoinedNode;
use crate::cluster::{BucketOwnership, ClusterView};
use crate::local_node::LocalNode;
use crate::service::Shared;
use crate::store_binding::StoreBinding;

const PATH: &str = "runs";
const FORMAT: FileFormat = FileFormat { magic: *b"TWRH", version: 1, corruption_message: "it is damaged" };
/// Exceeds the runs of a crash loop, which publish no position.
const MAX_RUN_COUNT: usize = 4096;
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The pause between a node's PUTs is this multiplied by the number of nodes, which bounds the cluster's cost.
const PUBLICATION_INTERVAL_PER_NODE: Duration = Duration::from_secs(5);
/// An idle node publishes too, which deletes the key of a late PUT.
const IDLE_PUBLICATION_INTERVAL: Duration = Duration::from_secs(60);
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// The last WAL position of each earlier run of the data directory, newest first.
pub(crate) struct RunHistory(Vec<WalPosition>);

impl RunHistory {
    /// Adds the recovered `tip` to the file. Must precede this run's first WAL frame. Blocks on disk.
    ///
    /// A failure can only make the directory look outdated.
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

    /// Returns whether `position` is neither of the current `run_id` nor in an earlier run of this directory.
    pub fn lacks_position(&self, run_id: RunId, position: WalPosition) -> bool {
        position.run_id != run_id
            && !self.0.iter().any(|tip| tip.run_id == position.run_id && tip.sequence >= position.sequence)
    }
}

/// A key in `<cluster ID>/positions/`.
pub(crate) struct PositionRecord {
    path: Path,
    node: NodeId,
    pub position: WalPosition,
    /// The default if no coordinator had announced one.
    pub branch_id: BranchId,
}

impl PositionRecord {
    fn parse_path(path: Path) -> Option<Self> {
        let mut numbers = path.filename()?.split('-').map(|text| u64::from_str_radix(text, 16).ok());
        let node = NodeId(path.parts().nth(2)?.as_ref().parse().ok()?);
        let position = WalPosition { run_id: RunId(numbers.next()??), sequence: numbers.next()?? };
        let branch_id = BranchId(numbers.next()??);
        Some(Self { path, node, position, branch_id })
    }

    fn is_replaced(&self, records: &[Self]) -> bool {
        records.iter().any(|other| other.position.run_id == self.position.run_id && other.path > self.path)
    }
}

/// Reads and writes the WAL positions in the bucket.
pub(crate) struct PositionRecords {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    binding: Arc<StoreBinding>,
}

impl PositionRecords {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        binding: &Arc<StoreBinding>,
    ) -> Self {
        Self { node: node.clone(), cluster: cluster.clone(), binding: binding.clone() }
    }

    fn build_position_prefix(&self) -> Path {
        let cluster_id = self.cluster.descriptor.cluster_id;
        Path::from(format!("{cluster_id}/positions"))
    }

    /// `attempt` keeps a retry from reusing a key.
    async fn publish_position(
        &self,
        sequence: u64,
        branch_id: BranchId,
        attempt: u64,
    ) -> object_store::Result<()> {
        let (node, run_id, store) =
            (self.node.config.node_id, self.node.environment.run_id, &self.node.environment.object_store);
        let path = self
            .build_position_prefix()
            .join(node.to_string())
            .join(format!("{:016x}-{sequence:016x}-{branch_id}-{attempt:016x}", run_id.0));
        store.put(&path, PutPayload::new()).await?;
        let (records, map) = (self.list_position_records().await?, self.cluster.get_map());
        let is_removed = |node| map.get_member_state(node) == MemberState::Removed;
        for record in records.iter().filter(|record| record.path != path) {
            if record.node == node || is_removed(record.node) || record.is_replaced(&records) {
                store.delete(&record.path).await?;
            }
        }
        Ok(())
    }

    async fn list_position_records(&self) -> object_store::Result<Vec<PositionRecord>> {
        let listing = self.node.environment.object_store.list(Some(&self.build_position_prefix()));
        let objects: Vec<_> = listing.try_collect().await?;
        Ok(objects.into_iter().filter_map(|object| PositionRecord::parse_path(object.location)).collect())
    }

    /// Returns the positions that `node` has published, or why the bucket cannot tell.
    pub(crate) async fn list_published_positions(&self, node: NodeId) -> Result<Vec<PositionRecord>, String> {
        if self.binding.read_catalog(READ_TIMEOUT).await != Some(true) {
            return Err("cannot read cluster.json".into());
        }
        let result =
            timeout(READ_TIMEOUT, self.list_position_records()).await.map_err(|error| error.to_string())?;
        let records = result.map_err(|error| error.to_string())?;
        Ok(records.into_iter().filter(|record| record.node == node).collect())
    }
}

/// Publishes this node's WAL position while it votes.
pub(crate) struct PositionPublisher {
    node: Arc<LocalNode>,
    ownership: Arc<BucketOwnership>,
    position_records: Arc<PositionRecords>,
    shared: Arc<Shared>,
}

impl PositionPublisher {
    pub(crate) fn new(joined: &JoinedNode, shared: &Arc<Shared>) -> Self {
        Self {
            node: joined.node.clone(),
            ownership: joined.ownership.clone(),
            position_records: joined.position_records.clone(),
            shared: shared.clone(),
        }
    }

    /// An old directory looks verified until a leader refuses it, so the node must be voting in two polls.
    pub(crate) async fn publish_wal_positions(&self) {
        let (mut published, mut was_voting) = ((self.shared.wal.recovered_sequence, Instant::now()), false);
        for poll_index in 0u64.. {
            sleep(POLL_INTERVAL).await;
            let sequence = self.shared.wal.synced_sequence.load(Ordering::Acquire);
            let is_voting = (sequence > published.0 || published.1.elapsed() >= IDLE_PUBLICATION_INTERVAL)
                && self.ownership.get_write_access(Duration::MAX) > WriteAccess::None
                && self.is_voting().await;
            if std::mem::replace(&mut was_voting, is_voting)
                && is_voting
                && let Ok(Ok(())) = timeout(
                    get_transfer_timeout(0),
                    self.position_records.publish_position(
                        sequence,
                        self.ownership.get_branch_id().unwrap_or_default(),
                        poll_index,
                    ),
                )
                .await
            {
                (published, was_voting) = ((sequence, Instant::now()), false);
                sleep(PUBLICATION_INTERVAL_PER_NODE * self.node.addresses.count_nodes() as u32).await;
            }
        }
    }

    async fn is_voting(&self) -> bool {
        let statuses = self.node.workers.list_group_statuses().await;
        statuses
            .iter()
            .any(|status| status.trust == Trust::Verified && (status.is_available || status.has_live_leader))
    }
}
