//! Measures snapshot transfers between two stores on a real disk, and the receiver's restart.
//!
//! Usage: `snapshot_cost PARENT_DIRECTORY GROUP_COUNT ROWS_PER_GROUP`.
//! Both sides run on one thread without a network, and without background compaction.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_replica_store::{
    Checkpoint, GroupAction, GroupCheckpoint, ReplicaStore, SnapshotConfig, SnapshotService, StoreConfig,
};
use tailwater_storage::{LocalDisk, LsmConfig, LsmRowStore};
use tailwater_streams::{GroupChanges, RowSource};
use tailwater_types::{Bytes, GroupId, InlineExecutor, LogIndex, Message, NodeId, RunId, UnixMillis};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const ROWS_PER_CHECKPOINT: u32 = 100_000;
const VALUE_BYTES: usize = 150;

fn open_store(directory: &Path) -> Result<Arc<ReplicaStore>> {
    let disk = Arc::new(LocalDisk::open(directory)?);
    let rows = Arc::new(LsmRowStore::open(
        directory.join("rows"),
        LsmConfig { cache_bytes: 32 << 20, ..LsmConfig::default() },
    )?);
    Ok(ReplicaStore::open(disk, rows, StoreConfig::default())?.0)
}

fn build_key(index: u32) -> Bytes {
    format!("conversation/{index:016}").into()
}

fn fill_store(store: &ReplicaStore, group_count: u32, row_count: u32) -> Result<()> {
    let mut random = StdRng::seed_from_u64(1);
    for start in (0..row_count).step_by(ROWS_PER_CHECKPOINT as usize) {
        let groups = (0..group_count).map(|group| {
            let build_row =
                |index| (build_key(index), Some(random.random::<[u8; VALUE_BYTES]>().to_vec().into()));
            let rows = (start..row_count.min(start + ROWS_PER_CHECKPOINT)).map(build_row).collect();
            let action = GroupAction::Update(Some(GroupChanges { rows, ..GroupChanges::default() }));
            GroupCheckpoint {
                group: GroupId(group),
                raft_state: Bytes::new(),
                applied_index: LogIndex(u64::from(start) + 1),
                action,
            }
        });
        store.write_checkpoint(
            Checkpoint { groups: groups.collect(), ..Checkpoint::default() },
            UnixMillis::ZERO,
        )?;
    }
    Ok(())
}

/// Returns the service of `stores[1]`. A store's node ID is its index.
fn connect_stores(stores: [&Arc<ReplicaStore>; 2]) -> SnapshotService {
    let (sender, mut messages) = tokio::sync::mpsc::unbounded_channel();
    let send = Arc::new(move |destination, message| drop(sender.send((destination, message))));
    let services = stores.map(|store| {
        let config = SnapshotConfig::default();
        let (service, server) = SnapshotService::new(
            store.clone(),
            Arc::new(InlineExecutor),
            config,
            RunId(1),
            send.clone(),
            |state| Ok(state.clone()),
        );
        tokio::spawn(server.run());
        service
    });
    let receiver = services[1].clone();
    tokio::spawn(async move {
        while let Some((NodeId(destination), Message::Snapshot(payload))) = messages.recv().await {
            services[destination as usize].receive_message(NodeId(1 - destination), payload);
        }
    });
    receiver
}

async fn copy_groups(
    source: &Arc<ReplicaStore>,
    receiver: Arc<ReplicaStore>,
    group_count: u32,
) -> Result<()> {
    let service = connect_stores([source, &receiver]);
    let snapshots =
        try_join_all((0..group_count).map(|group| service.fetch_snapshot(NodeId(0), GroupId(group)))).await?;
    let groups = snapshots.into_iter().map(|snapshot| GroupCheckpoint {
        group: snapshot.group,
        raft_state: snapshot.raft_state.clone(),
        applied_index: LogIndex::ZERO,
        action: GroupAction::Install(snapshot),
    });
    Ok(receiver.write_checkpoint(
        Checkpoint { groups: groups.collect(), ..Checkpoint::default() },
        UnixMillis::ZERO,
    )?)
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent_directory, group_count, row_count] = &arguments[..] else {
        return Err("expected PARENT_DIRECTORY GROUP_COUNT ROWS_PER_GROUP".into());
    };
    let (group_count, row_count) = (group_count.parse()?, row_count.parse()?);
    let directory = tempfile::tempdir_in(parent_directory)?;
    let source = open_store(&directory.path().join("source"))?;
    fill_store(&source, group_count, row_count)?;

    let receiver_directory = directory.path().join("receiver");
    let receiver = open_store(&receiver_directory)?;
    let start = Instant::now();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    runtime.block_on(copy_groups(&source, receiver, group_count))?;
    drop(runtime);
    println!("transfer and install: {:.2?}", start.elapsed());

    let start = Instant::now();
    let receiver = open_store(&receiver_directory)?;
    println!("open: {:.2?}", start.elapsed());
    for group in (0..group_count).map(GroupId) {
        for key in (0..row_count).step_by(97).map(build_key) {
            assert_eq!(receiver.open_view(group).get(&key)?, source.open_view(group).get(&key)?);
        }
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    Ok(())
}
