//! Keeps the tables of this node's replicas on its disk while there is space, and removes replaced ones.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tailwater_archive::{TableCache, TableId};
use tailwater_replica_store::GroupView;
use tailwater_storage::Disk;
use tailwater_streams::archive::{ArchiveVersion, TableDescriptor, list_live_tables, list_tables};
use tailwater_types::{GroupId, Priority};
use tokio::time::{Instant, sleep};

use super::Chunk;
use crate::TieringContext;
use crate::bucket::get_transfer_timeout;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The cache takes at most the disk's spare space divided by this, so that growing files never wait for it to shrink.
const SPARE_SPACE_DIVISOR: u64 = 2;
/// Small tables are downloaded together, because each takes a round trip.
const MAX_CONCURRENT_DOWNLOADS: usize = 16;
const MAX_BATCH_BYTES: u64 = 1 << 20;

/// The table cache, and what its budget follows.
pub(crate) struct LocalTables {
    pub(super) cache: TableCache,
    /// The space that the disk would have beyond its reserves without the cache, once it is measured.
    spare_bytes: Mutex<Option<u64>>,
}

impl TieringContext {
    /// Lets this node archive the rows of the groups that have activated the archive's cluster version, and cache
    /// their tables on `disk`. Call it before [`crate::run_tiering`]. It blocks.
    pub fn enable_archive(&self, disk: Arc<dyn Disk>) {
        self.local_tables
            .get_or_init(|| LocalTables { cache: TableCache::open(disk), spare_bytes: Mutex::default() });
    }

    /// Reports the disk's free space, of which the table cache leaves at least `reserved_bytes`.
    pub fn set_free_disk_bytes(&self, free_bytes: u64, reserved_bytes: u64) {
        if let Some(tables) = self.local_tables.get() {
            let spare_bytes =
                free_bytes.saturating_add(tables.cache.get_byte_count()).saturating_sub(reserved_bytes);
            *tables.spare_bytes.lock() = Some(spare_bytes);
        }
    }

    /// Returns the verified bytes of `chunk`, if its table is cached.
    pub(crate) async fn read_local_chunk(
        self: &Arc<Self>,
        group: GroupId,
        chunk: &Chunk,
        priority: Priority,
    ) -> Option<Bytes> {
        let id = (group, chunk.table.key);
        self.local_tables.get().filter(|tables| tables.cache.has_table(id))?;
        let chunk = chunk.clone();
        self.run_on_cache(priority, move |cache| {
            cache.read_range(id, chunk.get_byte_range(), |bytes| chunk.verify_bytes(bytes))
        })
        .await
    }

    pub(super) async fn run_on_cache<T: Send + 'static>(
        self: &Arc<Self>,
        priority: Priority,
        task: impl FnOnce(&TableCache) -> T + Send + 'static,
    ) -> T {
        let context = self.clone();
        self.executor
            .run(priority, move || task(&context.local_tables.get().expect("the archive is enabled").cache))
            .await
    }
}

/// The tables of one version of a group's runs.
struct GroupTables {
    version: ArchiveVersion,
    /// Newest run first.
    tables: Vec<TableDescriptor>,
    /// This many of the first ones may displace other tables, once. They are of a new run of recent streams.
    preferred_count: usize,
}

fn read_group_tables(view: &GroupView, is_change: bool) -> io::Result<GroupTables> {
    let header = view.get_header().cloned().unwrap_or_default();
    let preferred_count = match header.get_archive_runs() {
        [_, .., newest] if is_change => list_tables(view, newest.run_id)?.len(),
        _ => 0,
    };
    Ok(GroupTables {
        version: header.get_archive_version(),
        tables: list_live_tables(view, Some(&header))?,
        preferred_count,
    })
}

/// Never returns.
pub(crate) async fn maintain_local_tables(context: &Arc<TieringContext>) {
    let Some(local_tables) = context.local_tables.get() else { return std::future::pending().await };
    let adjust_budget = async {
        loop {
            let spare_bytes = *local_tables.spare_bytes.lock();
            if let Some(spare_bytes) = spare_bytes {
                let max_bytes = context.config.lifecycle.archive_cache_bytes.unwrap_or(u64::MAX);
                let budget_bytes = max_bytes.min(spare_bytes / SPARE_SPACE_DIVISOR);
                context.run_on_cache(Priority::Background, move |cache| cache.set_budget(budget_bytes)).await;
            }
            sleep(CHECK_INTERVAL).await;
        }
    };
    let follow_runs = async {
        let mut groups = BTreeMap::new();
        for round_index in 0.. {
            sleep(CHECK_INTERVAL).await;
            update_groups(context, &mut groups).await;
            remove_replaced_tables(context, &groups).await;
            download_tables(context, &local_tables.cache, &mut groups, round_index).await;
        }
    };
    futures::join!(adjust_budget, follow_runs);
}

async fn update_groups(context: &Arc<TieringContext>, groups: &mut BTreeMap<GroupId, GroupTables>) {
    let mut previous_groups = std::mem::take(groups);
    for group in context.replicas.list_archiving_groups() {
        let (view, known_tables) = (context.replicas.open_view(group), previous_groups.remove(&group));
        let version = view.get_header().map(|header| header.get_archive_version());
        let is_change = known_tables.is_some();
        let tables = match known_tables.filter(|tables| Some(tables.version) == version) {
            Some(tables) => Ok(tables),
            None => {
                context.executor.run(Priority::Background, move || read_group_tables(&view, is_change)).await
            }
        };
        groups.extend(tables.ok().map(|tables| (group, tables)));
    }
}

async fn remove_replaced_tables(context: &Arc<TieringContext>, groups: &BTreeMap<GroupId, GroupTables>) {
    let live_ids: BTreeSet<TableId> = groups
        .iter()
        .flat_map(|(&group, state)| state.tables.iter().map(move |table| (group, table.key)))
        .collect();
    let remove_tables = move |cache: &TableCache| {
        cache
            .list_tables()
            .into_iter()
            .filter(|id| !live_ids.contains(id))
            .for_each(|id| cache.remove_table(id));
    };
    context.run_on_cache(Priority::Background, remove_tables).await;
}

/// Returns after [`CHECK_INTERVAL`] and one more batch, so that replaced tables do not wait for a long download.
async fn download_tables(
    context: &Arc<TieringContext>,
    cache: &TableCache,
    groups: &mut BTreeMap<GroupId, GroupTables>,
    round_index: usize,
) {
    let deadline = Instant::now() + CHECK_INTERVAL;
    // Each group's newest tables come first. A rotation keeps tables that cannot be fetched from blocking other groups.
    let first_index = round_index % groups.len().max(1);
    let mut groups: Vec<_> = groups.iter_mut().collect();
    groups.rotate_left(first_index);
    let (mut batch, mut batch_bytes) = (Vec::new(), 0);
    for (&group, state) in groups {
        let preferred_count = std::mem::take(&mut state.preferred_count);
        for (index, &table) in state.tables.iter().enumerate() {
            let allocated_bytes = TableCache::get_allocated_bytes(table.byte_count);
            if cache.has_table((group, table.key))
                || !cache.has_space_for(batch_bytes + allocated_bytes, index < preferred_count)
            {
                continue;
            }
            batch.push(download_table(context, group, table));
            batch_bytes += allocated_bytes;
            if batch.len() == MAX_CONCURRENT_DOWNLOADS || batch_bytes >= MAX_BATCH_BYTES {
                batch_bytes = 0;
                let results = join_all(batch.drain(..)).await;
                if Instant::now() >= deadline {
                    return;
                } else if !results.contains(&true) {
                    break;
                }
            }
        }
    }
    join_all(batch).await;
}

/// Returns whether the bucket has answered with the table.
async fn download_table(context: &Arc<TieringContext>, group: GroupId, table: TableDescriptor) -> bool {
    let TableDescriptor { key, byte_count } = table;
    context.pacing.rewrites.wait_for_turn(byte_count).await;
    context.metrics.archive_gets.add(1);
    let result = context.bucket.get_range(group, key, 0..byte_count, get_transfer_timeout(byte_count)).await;
    let Ok(bytes) = result else { return false };
    context.run_on_cache(Priority::Background, move |cache| cache.insert_table((group, key), &bytes)).await;
    true
}
