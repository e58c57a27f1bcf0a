//! A store on simulated storage, and a network between snapshot services.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tailwater_replica_store::{
    Checkpoint, GroupAction, GroupCheckpoint, Recovered, ReplicaStore, SnapshotConfig, SnapshotService,
    StagedSnapshot, StoreConfig, StoreError,
};
use tailwater_storage::{
    Disk, MemoryDisk, MemoryRowStore, RowChange, RowImport, RowSnapshot, RowStore, RowUsage,
};
use tailwater_types::{
    Bytes, GroupId, InlineExecutor, LogIndex, Message, NodeId, RunId, SegmentId, UnixMillis,
};
use tokio::task::JoinSet;

pub const GROUP: GroupId = GroupId(0);
pub const SOURCE: NodeId = NodeId(0);
pub const RECEIVER: NodeId = NodeId(1);

/// Returns settings under which small tests fill files and exhaust each limit.
pub fn build_config() -> StoreConfig {
    StoreConfig {
        hot_retention: Duration::ZERO,
        min_available_bytes: 0,
        hot_file_bytes: 16 << 10,
        sparse_file_delay: Duration::from_secs(2),
        max_trimmed_age: Duration::from_secs(5),
        staging_buffer_bytes: 512,
        maintenance_row_count: 8,
        change_retention: Duration::ZERO,
        ..StoreConfig::default()
    }
}

#[derive(Clone, Default)]
pub struct Storage {
    pub disk: Arc<MemoryDisk>,
    pub rows: Arc<MemoryRowStore>,
    /// The rows that the store's scans have returned.
    pub scanned_row_count: Arc<AtomicUsize>,
}

struct CountingSnapshot(Arc<dyn RowSnapshot>, Arc<AtomicUsize>);

impl RowSnapshot for CountingSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.0.get(key)
    }

    fn try_get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.0.get(key).ok()
    }

    fn scan(&self, range: Range<&[u8]>, limit: usize) -> io::Result<Vec<(Bytes, Bytes)>> {
        self.0.scan(range, limit).inspect(|rows| _ = self.1.fetch_add(rows.len(), Ordering::Relaxed))
    }
}

/// Syncs the disk's root around each commit, so that injected errors strike before and after it too.
impl RowStore for Storage {
    fn commit_with_imports(
        &self,
        changes: Vec<RowChange>,
        imports: Vec<Box<dyn RowImport>>,
    ) -> io::Result<()> {
        self.disk.sync_directory("")?;
        self.rows.commit_with_imports(changes, imports)?;
        self.disk.sync_directory("")
    }

    fn start_import(&self) -> Box<dyn RowImport> {
        self.rows.start_import()
    }

    fn snapshot(&self) -> Arc<dyn RowSnapshot> {
        Arc::new(CountingSnapshot(self.rows.snapshot(), self.scanned_row_count.clone()))
    }

    fn drop_ranges(&self, ranges: &[Range<Bytes>]) -> io::Result<()> {
        self.disk.sync_directory("")?;
        self.rows.drop_ranges(ranges)?;
        self.disk.sync_directory("")
    }

    fn get_usage(&self) -> RowUsage {
        self.rows.get_usage()
    }

    fn compact(&self) -> io::Result<bool> {
        self.rows.compact()
    }
}

impl Storage {
    pub fn try_open(&self, config: StoreConfig) -> Result<(Arc<ReplicaStore>, Recovered), StoreError> {
        ReplicaStore::open(self.disk.clone(), Arc::new(self.clone()), config)
    }

    pub fn open(&self, config: StoreConfig) -> Arc<ReplicaStore> {
        self.try_open(config).unwrap().0
    }

    pub fn list_hot_files(&self) -> Vec<String> {
        let names = self.disk.list_files("hot").unwrap().into_iter();
        names.filter(|name| name.ends_with(".hot")).map(|name| format!("hot/{name}")).collect()
    }

    pub fn count_rows(&self) -> usize {
        self.rows.snapshot().scan(&[0][..]..&[0xff][..], usize::MAX).unwrap().len()
    }
}

/// Confirms all present and future segments.
pub fn confirm_all_segments(store: &ReplicaStore, groups: impl Iterator<Item = GroupId>) {
    for view in groups.chain(store.list_unchecked_groups()).map(|group| store.open_view(group)) {
        store.confirm_segments(&view, SegmentId(0)..SegmentId(u64::MAX));
    }
}

pub fn write_groups(store: &ReplicaStore, groups: Vec<GroupCheckpoint>, wall_time: u64) {
    confirm_all_segments(store, groups.iter().map(|checkpoint| checkpoint.group));
    store.write_checkpoint(Checkpoint { groups, ..Checkpoint::default() }, UnixMillis(wall_time)).unwrap();
}

pub fn finish_maintenance(store: &ReplicaStore, wall_time: u64) {
    confirm_all_segments(store, std::iter::empty());
    for _ in 0..1000 {
        if !store.is_maintenance_due(UnixMillis(wall_time)) {
            return;
        }
        write_groups(store, Vec::new(), wall_time);
    }
    panic!("maintenance is still due after 1000 checkpoints");
}

pub fn build_install(snapshot: StagedSnapshot) -> GroupCheckpoint {
    GroupCheckpoint {
        group: snapshot.group,
        raft_state: snapshot.raft_state.clone(),
        // The model's Raft state is its applied index.
        applied_index: str::from_utf8(&snapshot.raft_state).unwrap().parse().map_or(LogIndex::ZERO, LogIndex),
        action: GroupAction::Install(snapshot),
    }
}

pub fn build_removal(group: GroupId) -> GroupCheckpoint {
    GroupCheckpoint {
        group,
        raft_state: "removed".into(),
        applied_index: LogIndex::ZERO,
        action: GroupAction::Remove,
    }
}

/// Connects [`SOURCE`] and [`RECEIVER`] until it is dropped.
pub struct Network {
    pub source: SnapshotService,
    pub receiver: SnapshotService,
    _tasks: JoinSet<()>,
}

impl Network {
    /// `filter` gets the destination and the payload of each message, and returns what is delivered.
    pub fn connect(
        stores: [&Arc<ReplicaStore>; 2],
        config: SnapshotConfig,
        filter: impl FnMut(NodeId, Bytes) -> Option<Bytes> + Send + 'static,
    ) -> Self {
        Self::connect_at_rate(stores, config, None, filter)
    }

    /// Like [`Self::connect`], but the responses share a link of `bytes_per_second`.
    pub fn connect_at_rate(
        stores: [&Arc<ReplicaStore>; 2],
        config: SnapshotConfig,
        bytes_per_second: Option<u32>,
        filter: impl FnMut(NodeId, Bytes) -> Option<Bytes> + Send + 'static,
    ) -> Self {
        let (sender, mut messages) = tokio::sync::mpsc::unbounded_channel();
        let filter = Mutex::new(filter);
        let send = Arc::new(move |destination, message| {
            let Message::Snapshot(payload) = message else { panic!("unexpected message {message:?}") };
            if let Some(payload) = filter.lock().unwrap()(destination, payload) {
                let _ = sender.send((destination, payload));
            }
        });
        let mut tasks = JoinSet::new();
        let services = stores.map(|store| {
            let (service, server) = SnapshotService::new(
                store.clone(),
                Arc::new(InlineExecutor),
                config.clone(),
                RunId(1),
                send.clone(),
                |state| Ok(state.clone()),
            );
            tasks.spawn(server.run());
            service
        });
        let [source, receiver] = services.clone();
        let (link, mut responses) = tokio::sync::mpsc::unbounded_channel::<Bytes>();
        let slow_receiver = receiver.clone();
        tasks.spawn(async move {
            while let Some((payload, rate)) = responses.recv().await.zip(bytes_per_second) {
                tokio::time::sleep(Duration::from_secs(payload.len() as u64) / rate).await;
                slow_receiver.receive_message(SOURCE, payload);
            }
        });
        tasks.spawn(async move {
            while let Some((destination, payload)) = messages.recv().await {
                match destination {
                    RECEIVER if bytes_per_second.is_some() => drop(link.send(payload)),
                    RECEIVER => services[RECEIVER.0 as usize].receive_message(SOURCE, payload),
                    _ => services[SOURCE.0 as usize].receive_message(RECEIVER, payload),
                }
            }
        });
        Self { source, receiver, _tasks: tasks }
    }
}

pub fn build_snapshot_config() -> SnapshotConfig {
    SnapshotConfig { page_bytes: 256, ..SnapshotConfig::default() }
}
