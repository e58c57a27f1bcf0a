//! The WAL positions in `<cluster ID>/positions/`, which show whether a node has served from another data directory.
//!
//! A serving node publishes its position as a key there, and then deletes its other keys, those of earlier runs only once
//! it has all its replicas. A directory whose [`RunHistory`] lacks a published position is outdated. The key's object lists
//! the generations of the node's replicas, which show whether a replica of such a directory has rejoined since.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload};
use tailwater_placement::MemberState;
use tailwater_storage::WalPosition;
use tailwater_tiering::{BranchId, Ownership, WriteAccess, get_transfer_timeout, retry_with_limit};
use tailwater_trust::{PublishedGenerations, ReplicaGenerations, RunGenerations, merge_generations};
use tailwater_types::{Bytes, NodeId, Priority, RunId, Trust};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::ClusterView;
use crate::local_node::LocalNode;
use crate::ownership::{BucketOwnership, ServingPermit};
use crate::retry::retry_request;
use crate::run_history::{GENERATIONS_FORMAT, OBSOLETE_POSITIONS_PATH, RunHistory, set_flag_file};
use crate::store_binding::StoreBinding;
use crate::wal::SharedWal;
use crate::worker_request::WorkerRequest;

/// No directory has this run, so its position shows that all directories of a removed node are outdated. Its
/// sequence number is the map version of the removal.
const REMOVAL_RUN_ID: RunId = RunId(0);
/// See [`PositionRecord::is_complete`].
const COMPLETE_SUFFIX: &str = "-complete";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The pause between a node's PUTs is this multiplied by the number of nodes, which bounds the cluster's cost.
const PUBLICATION_INTERVAL_PER_NODE: Duration = Duration::from_secs(5);
/// An idle node publishes too, which deletes the key of a late PUT.
const IDLE_PUBLICATION_INTERVAL: Duration = Duration::from_secs(60);
/// A stop sends another PUT after each such delay, in case the earlier ones are never answered.
const LAST_PUBLICATION_HEDGE_DELAY: Duration = Duration::from_secs(1);
const LAST_PUBLICATION_CONCURRENCY: u32 = 4;

/// A key in `<cluster ID>/positions/`.
pub(crate) struct PositionRecord {
    path: Path,
    node: NodeId,
    pub position: WalPosition,
    /// The default if no coordinator had announced one.
    pub branch_id: BranchId,
    /// Whether its directory had rejoined every group of the node, and so has replaced all earlier ones.
    pub is_complete: bool,
}

impl PositionRecord {
    fn parse_path(path: Path) -> Option<Self> {
        let mut numbers = path.filename()?.split('-').map(|text| u64::from_str_radix(text, 16).ok());
        let node = NodeId(path.parts().nth(2)?.as_ref().parse().ok()?);
        let position = WalPosition { run_id: RunId(numbers.next()??), sequence: numbers.next()?? };
        let branch_id = BranchId(numbers.next()??);
        let is_complete = path.as_ref().ends_with(COMPLETE_SUFFIX);
        Some(Self { path, node, position, branch_id, is_complete })
    }

    fn is_replaced(&self, records: &[Self]) -> bool {
        let is_same_run =
            |other: &Self| (other.node, other.position.run_id) == (self.node, self.position.run_id);
        records.iter().any(|other| is_same_run(other) && other.path > self.path)
    }
}

/// Reads and writes the WAL positions in the bucket.
pub(crate) struct PositionRecords {
    node: Arc<LocalNode>,
    cluster: Arc<ClusterView>,
    binding: Arc<StoreBinding>,
    /// Whether this run has deleted or adopted the positions of its node's other runs.
    has_replaced_earlier_runs: AtomicBool,
    /// Set by [`Self::request_publication`] until the next publication starts.
    is_publication_requested: AtomicBool,
}

impl PositionRecords {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        cluster: &Arc<ClusterView>,
        binding: &Arc<StoreBinding>,
    ) -> Self {
        Self {
            node: node.clone(),
            cluster: cluster.clone(),
            binding: binding.clone(),
            has_replaced_earlier_runs: AtomicBool::new(false),
            is_publication_requested: AtomicBool::new(false),
        }
    }

    /// Makes the next publication due, even on an idle node.
    pub(crate) fn request_publication(&self) {
        self.is_publication_requested.store(true, Ordering::Relaxed);
    }

    fn build_position_prefix(&self) -> Path {
        let cluster_id = self.cluster.descriptor.cluster_id;
        Path::from(format!("{cluster_id}/positions"))
    }

    /// The random suffix keeps a retry from reusing a key.
    async fn put_position(
        &self,
        node: NodeId,
        WalPosition { run_id, sequence }: WalPosition,
        branch_id: BranchId,
        content: PutPayload,
        is_complete: bool,
    ) -> object_store::Result<Path> {
        let suffix = self.node.generate_random_number();
        let flag = if is_complete { COMPLETE_SUFFIX } else { "" };
        let path = self
            .build_position_prefix()
            .join(node.to_string())
            .join(format!("{:016x}-{sequence:016x}-{branch_id}-{suffix:016x}{flag}", run_id.0));
        self.node.environment.object_store.put(&path, content).await?;
        Ok(path)
    }

    pub(crate) async fn list_own_generations(&self) -> ReplicaGenerations {
        self.node.workers.call_all(WorkerRequest::ListOwnGenerations).await.into_iter().flatten().collect()
    }

    pub(crate) async fn list_run_generations(&self) -> RunGenerations {
        let lists = self.node.workers.call_all(WorkerRequest::ListIntactGenerations).await;
        let replicas = lists.into_iter().flatten().collect();
        RunGenerations { is_complete: !self.has_pending_rejoin(&replicas), replicas }
    }

    /// Returns whether `generations` lacks a replica that has yet to rejoin. Until then, only the position of an
    /// earlier run shows a backup of it as outdated. A sole voter's backup lacks the new position too.
    fn has_pending_rejoin(&self, generations: &ReplicaGenerations) -> bool {
        let node = self.node.config.node_id;
        self.cluster.has_other_replicas()
            && self.cluster.get_map().iter_groups().any(|(group, placement)| {
                !generations.contains_key(&group)
                    && (placement.is_lasting_voter(node) || placement.previous_nodes.contains(&node))
            })
    }

    /// Also returns [`Self::has_pending_rejoin`].
    async fn put_own_position(
        &self,
        position: WalPosition,
        branch_id: BranchId,
    ) -> object_store::Result<(Path, bool)> {
        let RunGenerations { replicas: generations, is_complete } = self.list_run_generations().await;
        // An empty list would look like the result of a claim. An empty object counts against every replica.
        let is_empty_disk = generations.is_empty() && self.list_own_generations().await.is_empty();
        let content =
            if is_empty_disk { PutPayload::new() } else { GENERATIONS_FORMAT.encode(&generations).into() };
        let path =
            self.put_position(self.node.config.node_id, position, branch_id, content, is_complete).await?;
        Ok((path, !is_complete))
    }

    /// Also replaces the positions of each removed node with one of [`REMOVAL_RUN_ID`].
    /// Returns [`Self::has_pending_rejoin`].
    ///
    /// Unless `is_owner`, the cluster may be a drill. So the positions of other branches stay, which invalidate the
    /// original's outdated directories, and `history` adopts them.
    async fn publish_position(
        &self,
        position: WalPosition,
        branch_id: BranchId,
        history: &RunHistory,
        is_owner: bool,
    ) -> object_store::Result<bool> {
        let (path, keeps_earlier_runs) = self.put_own_position(position, branch_id).await?;
        let (mut records, map) = (self.list_position_records().await?, self.cluster.get_map());
        let is_removed =
            |node| map.members.get(&node).is_some_and(|member| member.state == MemberState::Removed);
        for (&node, member) in map.members.iter().filter(|(node, _)| is_removed(**node)) {
            let position = WalPosition { run_id: REMOVAL_RUN_ID, sequence: member.version };
            if !records.iter().any(|record| (record.node, record.position) == (node, position)) {
                let path = self.put_position(node, position, branch_id, PutPayload::new(), false).await?;
                records.extend(PositionRecord::parse_path(path));
            }
        }
        for record in records.iter().filter(|record| record.path != path) {
            let is_replaced = match is_removed(record.node) {
                true => record.position.run_id != REMOVAL_RUN_ID,
                false => record.node == self.node.config.node_id && !keeps_earlier_runs,
            };
            let is_retained = !is_owner && !is_removed(record.node) && record.branch_id != branch_id;
            if record.is_replaced(&records) || (is_replaced && !is_retained) {
                self.node.environment.object_store.delete(&record.path).await?;
            } else if is_replaced && history.lacks_position(position.run_id, record.position) {
                let result = history.adopt_position(&self.node, record.position).await;
                result
                    .map_err(|error| object_store::Error::Generic { store: "runs", source: error.into() })?;
            }
        }
        let had_replaced = self.has_replaced_earlier_runs.fetch_or(!keeps_earlier_runs, Ordering::Relaxed);
        // If an obsolete run publishes again, it has outlived this directory's start, and deletes its positions.
        if !had_replaced && !self.cluster.has_other_replicas() {
            let disk = self.node.environment.disk.clone();
            let remove_file = move || set_flag_file(&*disk, OBSOLETE_POSITIONS_PATH, false);
            self.node.environment.executor.spawn(Priority::Checkpoint, Box::new(remove_file));
        }
        Ok(keeps_earlier_runs)
    }

    /// The objects of removed nodes, of empty disks and of earlier releases have no list.
    pub(crate) async fn load_generations(&self, records: &[PositionRecord]) -> PublishedGenerations {
        let mut highest_generations = ReplicaGenerations::new();
        for record in records {
            match retry_with_limit(|| self.load_record_generations(record)).await {
                Ok(Some(generations)) => merge_generations(&mut highest_generations, &generations),
                Ok(None) => return PublishedGenerations::Absent,
                // A damaged object must not keep `cluster recover` waiting.
                Err(_) => {
                    return match self.read_record(record).await {
                        Ok(content) if GENERATIONS_FORMAT.decode::<ReplicaGenerations>(&content).is_err() => {
                            PublishedGenerations::Absent
                        }
                        _ => PublishedGenerations::Unreadable,
                    };
                }
            }
        }
        PublishedGenerations::Listed(highest_generations)
    }

    /// Returns `None` if the object of `record` is empty.
    pub(crate) async fn load_record_generations(
        &self,
        record: &PositionRecord,
    ) -> Result<Option<ReplicaGenerations>, String> {
        let content = self.read_record(record).await.map_err(|error| error.to_string())?;
        (!content.is_empty()).then(|| GENERATIONS_FORMAT.decode(&content)).transpose()
    }

    async fn read_record(&self, record: &PositionRecord) -> object_store::Result<Bytes> {
        self.node.environment.object_store.get(&record.path).await?.bytes().await
    }

    async fn list_position_records(&self) -> object_store::Result<Vec<PositionRecord>> {
        let listing = self.node.environment.object_store.list(Some(&self.build_position_prefix()));
        let objects: Vec<_> = listing.try_collect().await?;
        Ok(objects.into_iter().filter_map(|object| PositionRecord::parse_path(object.location)).collect())
    }

    /// Returns the positions of this node's ID with one request, and so without a check of the catalog.
    pub(crate) async fn list_own_positions(&self) -> object_store::Result<Vec<WalPosition>> {
        let records = self.list_position_records().await?.into_iter();
        Ok(records
            .filter(|record| record.node == self.node.config.node_id)
            .map(|record| record.position)
            .collect())
    }

    /// Returns the positions that `node` has published, or why the bucket cannot tell.
    pub(crate) async fn list_published_positions(
        &self,
        node: NodeId,
        request_timeout: Duration,
    ) -> Result<Vec<PositionRecord>, String> {
        if self.binding.read_catalog(request_timeout).await != Some(true) {
            return Err("cannot read cluster.json".into());
        }
        let result = timeout(request_timeout, self.list_position_records())
            .await
            .map_err(|error| error.to_string())?;
        let records = result.map_err(|error| error.to_string())?;
        // A removal does not concern a node that has joined with its ID since.
        let member_version = self.cluster.get_map().members.get(&node).map_or(0, |member| member.version);
        let is_obsolete =
            |position: WalPosition| position.run_id == REMOVAL_RUN_ID && position.sequence < member_version;
        Ok(records
            .into_iter()
            .filter(|record| record.node == node && !is_obsolete(record.position))
            .collect())
    }
}

/// Publishes this node's WAL position while it votes.
pub(crate) struct PositionPublisher {
    node: Arc<LocalNode>,
    ownership: Arc<BucketOwnership>,
    pub position_records: Arc<PositionRecords>,
    wal: Arc<SharedWal>,
    run_history: Arc<RunHistory>,
    /// Whether this run has tried to publish a position.
    has_voted: AtomicBool,
}

impl PositionPublisher {
    pub(crate) fn new(
        node: &Arc<LocalNode>,
        ownership: &Arc<BucketOwnership>,
        position_records: &Arc<PositionRecords>,
        wal: &Arc<SharedWal>,
        run_history: &Arc<RunHistory>,
    ) -> Self {
        Self {
            node: node.clone(),
            ownership: ownership.clone(),
            position_records: position_records.clone(),
            wal: wal.clone(),
            run_history: run_history.clone(),
            has_voted: AtomicBool::new(false),
        }
    }

    /// An old directory looks verified until a leader refuses it, so the node must be voting in two polls.
    pub(crate) async fn publish_wal_positions(&self) {
        let (mut published, mut was_voting) = ((self.wal.recovered_sequence, Instant::now()), false);
        loop {
            sleep(POLL_INTERVAL).await;
            let position = self.wal.get_synced_position(self.node.environment.run_id);
            let is_requested = &self.position_records.is_publication_requested;
            let is_idle =
                published.1.elapsed() >= IDLE_PUBLICATION_INTERVAL || is_requested.load(Ordering::Relaxed);
            let is_voting = (position.sequence > published.0 || is_idle)
                && self.ownership.get_write_access(Duration::MAX) > WriteAccess::None
                && (self.is_voting().await || (is_idle && self.is_unused_member().await));
            if !std::mem::replace(&mut was_voting, is_voting) || !is_voting {
                continue;
            }
            self.has_voted.store(true, Ordering::Relaxed);
            is_requested.store(false, Ordering::Relaxed);
            let branch_id = self.ownership.get_branch_id().unwrap_or_default();
            let is_owner = self.ownership.get_bucket_ownership() == Some(Ownership::Owner);
            let publication =
                self.position_records.publish_position(position, branch_id, &self.run_history, is_owner);
            if let Ok(Ok(keeps_earlier_runs)) = timeout(get_transfer_timeout(0), publication).await {
                (published, was_voting) = ((position.sequence, Instant::now()), false);
                // The directory looks outdated while those positions remain, so the end of the rejoin ends the pause.
                let records = &self.position_records;
                let wait_for_rejoin = async {
                    while !keeps_earlier_runs && !is_requested.load(Ordering::Relaxed) {
                        sleep(POLL_INTERVAL).await;
                    }
                    while keeps_earlier_runs && !records.list_run_generations().await.is_complete {
                        sleep(POLL_INTERVAL).await;
                    }
                };
                let pause = PUBLICATION_INTERVAL_PER_NODE * self.node.addresses.count_nodes() as u32;
                timeout(pause, wait_for_rejoin).await.ok();
            }
        }
    }

    /// Returns once the node has a serving permit and is voting in two polls. Needs no bucket.
    pub(crate) async fn wait_until_voting(&self) {
        let mut was_voting = false;
        loop {
            let is_voting =
                self.ownership.get_serving_permit() == ServingPermit::Granted && self.is_voting().await;
            if std::mem::replace(&mut was_voting, is_voting) && is_voting {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Publishes the end of the closed WAL, which reveals every copy from before a clean stop. Waits until the bucket answers.
    pub(crate) async fn publish_last_position(&self) {
        if self.has_voted.load(Ordering::Relaxed)
            && self.ownership.get_write_access(Duration::MAX) > WriteAccess::None
        {
            let position = self.wal.get_synced_position(self.node.environment.run_id);
            let branch_id = self.ownership.get_branch_id().unwrap_or_default();
            let attempts = (0..LAST_PUBLICATION_CONCURRENCY).map(|index| {
                Box::pin(async move {
                    sleep(LAST_PUBLICATION_HEDGE_DELAY * index).await;
                    retry_request(|| self.position_records.put_own_position(position, branch_id)).await
                })
            });
            futures::future::select_all(attempts).await;
        }
    }

    /// Returns whether this node is active and has no replica. Without a coordinator, its map may be a backup's.
    async fn is_unused_member(&self) -> bool {
        let (cluster, node) = (&self.position_records.cluster, self.node.config.node_id);
        self.node.workers.list_group_statuses().await.is_empty()
            && cluster.find_coordinator().is_some()
            && cluster.get_map().get_member_state(node) == MemberState::Active
            && !cluster.get_map().list_used_nodes().contains(&node)
    }

    /// A drained node counts too, so that its position reveals the copies that still have replicas.
    async fn is_voting(&self) -> bool {
        let statuses = self.node.workers.list_group_statuses().await;
        let (map, node) = (self.position_records.cluster.get_map(), self.node.config.node_id);
        // With one replica, the metadata group leads on any directory, so only other groups show a current one.
        let ignores_metadata_group =
            statuses.len() > 1 && !self.position_records.cluster.has_other_replicas();
        (statuses.is_empty()
            && map.get_member_state(node) == MemberState::Draining
            && !map.list_used_nodes().contains(&node))
            || statuses.iter().any(|status| {
                status.trust == Trust::Verified
                    && (status.is_available || status.has_live_leader)
                    && !(ignores_metadata_group && status.group == map.get_metadata_group())
            })
    }
}
