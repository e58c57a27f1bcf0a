//! Full snapshot transfers between two stores.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tailwater_replica_store::{
    Checkpoint, FetchError, ReplicaStore, SnapshotConfig, SnapshotRates, StoreConfig, StoreError,
};
use tailwater_storage::DiskOperation;
use tailwater_types::{Bytes, GroupId, NodeId, ObjectDescriptor, ObjectKey, SegmentId, UnixMillis, codec};

use crate::harness::*;
use crate::model::GroupModel;

/// The key of the manifest row of an object that ends with segment 0.
const MANIFEST_KEY: &[u8] = b"m\0";
const ROW_VERSION: u8 = 1;
/// A snapshot message's version and checksum.
const MESSAGE_PREFIX_BYTES: usize = 5;

/// A source whose group needs many pages, and an empty receiver.
struct Scenario {
    source_storage: Storage,
    source: Arc<ReplicaStore>,
    receiver_storage: Storage,
    receiver: Arc<ReplicaStore>,
    model: GroupModel,
}

impl Scenario {
    fn new() -> Self {
        let (source_storage, receiver_storage) = (Storage::default(), Storage::default());
        let source = source_storage.open(build_config());
        let mut model = GroupModel::default();
        for index in 0..30u8 {
            model.append(1, 200);
            model.change_row(vec![index], Some(vec![index; 100].into()));
            match index {
                5 | 20 => model.seal_segment(),
                10 => model.commit_sealed_segments(),
                _ => {}
            }
            write_groups(&source, vec![model.take_checkpoint(GROUP)], 0);
        }
        Self {
            source_storage,
            source,
            receiver: receiver_storage.open(build_config()),
            receiver_storage,
            model,
        }
    }

    /// The source has three committed segments, and has confirmed only the first.
    fn create_with_unconfirmed_segments() -> Self {
        let (source_storage, mut model) = (Storage::default(), GroupModel::default());
        let source = source_storage.open(build_config());
        for _ in 0..3 {
            model.append(1, 20_000);
            model.seal_segment();
            model.commit_sealed_segments();
            let checkpoint =
                Checkpoint { groups: vec![model.take_checkpoint(GROUP)], ..Checkpoint::default() };
            source.write_checkpoint(checkpoint, UnixMillis(0)).unwrap();
        }
        source.confirm_segments(&source.open_view(GROUP), SegmentId(0)..SegmentId(1));
        Self { source_storage, source, model, ..Self::new() }
    }

    fn list_received_segments(&self) -> Vec<u64> {
        (0..3)
            .filter(|&segment| self.receiver.open_view(GROUP).is_segment_local(SegmentId(segment)))
            .collect()
    }

    fn connect(&self, filter: impl FnMut(NodeId, Bytes) -> Option<Bytes> + Send + 'static) -> Network {
        Network::connect([&self.source, &self.receiver], build_snapshot_config(), filter)
    }

    async fn assert_transfer_succeeds(&self, network: &Network) {
        let snapshot = network.receiver.fetch_snapshot(SOURCE, GROUP).await.unwrap();
        assert_eq!(snapshot.raft_state, self.model.get_raft_state());
        write_groups(&self.receiver, vec![build_install(snapshot)], 0);
        self.model.assert_matches(&self.receiver.open_view(GROUP));
    }

    fn assert_receiver_is_empty(&self) {
        finish_maintenance(&self.receiver, 0);
        assert_eq!((self.receiver_storage.count_rows(), self.receiver_storage.list_hot_files()), (1, vec![]));
    }
}

#[tokio::test(start_paused = true)]
async fn replace_state_and_continue_from_snapshot() {
    let mut scenario = Scenario::new();
    let mut stale_model = GroupModel::default();
    stale_model.change_row("stale", Some("value".into()));
    stale_model.append(9, 100);
    write_groups(&scenario.receiver, vec![stale_model.take_checkpoint(GROUP)], 0);
    scenario.assert_transfer_succeeds(&scenario.connect(|_, payload| Some(payload))).await;
    assert_eq!(scenario.receiver.get_stats().untiered_bytes, scenario.source.get_stats().untiered_bytes);

    scenario.model.append(1, 50);
    scenario.model.seal_segment();
    write_groups(&scenario.receiver, vec![scenario.model.take_checkpoint(GROUP)], 0);
    scenario.model.assert_matches(&scenario.receiver.open_view(GROUP));
}

#[tokio::test(start_paused = true)]
async fn keep_unconfirmed_segments_of_snapshot_until_receiver_confirms_them() {
    for is_restarted in [false, true] {
        let mut scenario = Scenario::create_with_unconfirmed_segments();
        scenario.assert_transfer_succeeds(&scenario.connect(|_, payload| Some(payload))).await;
        if is_restarted {
            scenario.receiver = scenario.receiver_storage.open(build_config());
        }
        scenario.receiver.write_checkpoint(Checkpoint::default(), UnixMillis(0)).unwrap();
        assert_eq!(scenario.list_received_segments(), [1, 2]);
        assert_eq!(scenario.receiver.get_stats().untiered_bytes, 0);
        finish_maintenance(&scenario.receiver, 0);
        assert_eq!(
            (scenario.list_received_segments(), scenario.receiver.get_stats().live_bytes),
            (vec![], 0)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn send_only_segments_of_missing_object_whatever_the_hot_budget() {
    for is_trimmed in [false, true] {
        let mut scenario = Scenario::create_with_unconfirmed_segments();
        let config = StoreConfig { hot_budget_bytes: 1000, ..build_config() };
        scenario.source = scenario.source_storage.open(config.clone());
        let view = scenario.source.open_view(GROUP);
        scenario.source.retain_segments(&view, SegmentId(0)..SegmentId(1));
        scenario.source.confirm_segments(&view, SegmentId(1)..SegmentId(3));
        if is_trimmed {
            scenario.source.write_checkpoint(Checkpoint::default(), UnixMillis(0)).unwrap();
            scenario.source = scenario.source_storage.open(config);
        }
        scenario.assert_transfer_succeeds(&scenario.connect(|_, payload| Some(payload))).await;
        scenario.receiver = scenario.receiver_storage.open(build_config());
        scenario.receiver.write_checkpoint(Checkpoint::default(), UnixMillis(0)).unwrap();
        assert_eq!(scenario.list_received_segments(), [0]);
        scenario.model.assert_matches(&scenario.receiver.open_view(GROUP));
        assert!(!scenario.receiver.is_maintenance_due(UnixMillis(0)));

        confirm_all_segments(&scenario.receiver, [GROUP].into_iter());
        finish_maintenance(&scenario.receiver, 0);
        assert_eq!(
            (scenario.list_received_segments(), scenario.receiver.get_stats().live_bytes),
            (vec![], 0)
        );
    }
}

/// Returns a store with the committed `object`, which has segment 0.
fn open_with_object(storage: &Storage, object: ObjectDescriptor) -> (Arc<ReplicaStore>, GroupModel) {
    let (store, mut model) = (storage.open(build_config()), GroupModel::default());
    model.append(1, 20_000);
    model.seal_segment();
    model.commit_sealed_segments();
    model.change_row(MANIFEST_KEY, Some(codec::encode(&(ROW_VERSION, object)).into()));
    let checkpoint = Checkpoint { groups: vec![model.take_checkpoint(GROUP)], ..Checkpoint::default() };
    store.write_checkpoint(checkpoint, UnixMillis(0)).unwrap();
    (store, model)
}

#[tokio::test(start_paused = true)]
async fn keep_own_segments_of_missing_object_that_snapshot_lists_and_omits() {
    let build_object = |footer_checksum| ObjectDescriptor {
        key: ObjectKey::default(),
        first_segment: SegmentId(0),
        last_segment: SegmentId(0),
        byte_count: 1,
        footer_byte_count: 1,
        footer_checksum,
    };
    for (footer_checksum, expected) in [(1, vec![0, 1]), (2, vec![1])] {
        let (source_storage, receiver_storage) = (Storage::default(), Storage::default());
        let (source, model) = open_with_object(&source_storage, build_object(1));
        let (receiver, _) = open_with_object(&receiver_storage, build_object(footer_checksum));
        finish_maintenance(&source, 0);
        receiver.retain_segments(&receiver.open_view(GROUP), SegmentId(0)..SegmentId(1));
        let scenario = Scenario { source_storage, source, receiver_storage, receiver, model };
        let network = scenario.connect(|_, payload| Some(payload));
        // The later checkpoints purge the replaced keyspaces, and copy sparse files.
        for wall_time in [0, 10_000, 20_000] {
            let snapshot = network.receiver.fetch_snapshot(SOURCE, GROUP).await.unwrap();
            let checkpoint = Checkpoint { groups: vec![build_install(snapshot)], ..Checkpoint::default() };
            scenario.receiver.write_checkpoint(checkpoint, UnixMillis(wall_time)).unwrap();
            assert_eq!(scenario.list_received_segments(), expected);
            scenario.model.assert_matches(&scenario.receiver.open_view(GROUP));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn omit_damaged_unconfirmed_segment_from_next_snapshot() {
    let scenario = Scenario::create_with_unconfirmed_segments();
    let network = scenario.connect(|_, payload| Some(payload));
    let path = scenario.source_storage.list_hot_files().remove(1);
    scenario.source_storage.disk.flip_bit(&path, 80).unwrap();
    assert!(matches!(network.receiver.fetch_snapshot(SOURCE, GROUP).await, Err(FetchError::Source(_))));
    assert_eq!(scenario.source.list_corrupt_groups(), []);
    scenario.assert_transfer_succeeds(&network).await;
    assert_eq!(scenario.list_received_segments(), [2]);
}

#[tokio::test(start_paused = true)]
async fn purge_replaced_rows_as_fast_as_snapshots_arrive() {
    let scenario = Scenario::new();
    let network = scenario.connect(|_, payload| Some(payload));
    for _ in 0..20 {
        scenario.assert_transfer_succeeds(&network).await;
    }
    let row_count = scenario.receiver_storage.count_rows();
    finish_maintenance(&scenario.receiver, 0);
    let live_row_count = scenario.receiver_storage.count_rows();
    assert!(row_count < 3 * live_row_count, "{live_row_count} of {row_count} rows are live");
}

#[tokio::test(start_paused = true)]
async fn transfer_one_checkpoint_while_the_source_changes() {
    let scenario = Scenario::new();
    let (source, mut model) = (scenario.source.clone(), scenario.model.clone());
    let network = scenario.connect(move |destination, payload| {
        if destination == RECEIVER {
            model.change_row(vec![29], None);
            model.seal_segment();
            model.commit_sealed_segments();
            write_groups(&source, vec![model.take_checkpoint(GROUP)], 0);
        }
        Some(payload)
    });
    scenario.assert_transfer_succeeds(&network).await;
    tokio::time::sleep(Duration::from_millis(1)).await;
    finish_maintenance(&scenario.source, 0);
    assert!(scenario.source_storage.list_hot_files().is_empty());
}

#[tokio::test(start_paused = true)]
async fn repeat_requests_after_lost_and_corrupt_messages() {
    let scenario = Scenario::new();
    let mut message_count = 0;
    let network = scenario.connect(move |_, payload| {
        message_count += 1;
        match message_count % 14 {
            0 => None,
            7 => Some(payload.slice(..payload.len() - 1)),
            _ => Some(payload),
        }
    });
    scenario.assert_transfer_succeeds(&network).await;
}

/// Each response in turn gets each of its bytes changed, and then a valid checksum.
#[tokio::test(start_paused = true)]
async fn refuse_or_install_pages_with_wrong_rows_and_valid_checksum() {
    let (source, mut model) = (Storage::default().open(build_config()), GroupModel::default());
    (0..60u8).for_each(|index| model.change_row(vec![index / 8, index], Some(vec![index; 4].into())));
    write_groups(&source, vec![model.take_checkpoint(GROUP)], 0);
    let mut refusals = BTreeSet::new();
    for (response_index, byte_index) in
        (1..3).flat_map(|response_index| (0..60).map(move |index| (response_index, index)))
    {
        let (storage, mut response_count) = (Storage::default(), 0);
        let receiver = storage.open(build_config());
        let network =
            Network::connect([&source, &receiver], build_snapshot_config(), move |destination, payload| {
                response_count += usize::from(destination == RECEIVER);
                let mut payload = payload.to_vec();
                if destination == RECEIVER && response_count == response_index + 1 {
                    payload[MESSAGE_PREFIX_BYTES + byte_index] ^= 3;
                    let checksum = codec::compute_checksum(&payload[MESSAGE_PREFIX_BYTES..]);
                    payload[1..MESSAGE_PREFIX_BYTES].copy_from_slice(&checksum.to_le_bytes());
                }
                Some(payload.into())
            });
        match network.receiver.fetch_snapshot(SOURCE, GROUP).await {
            Ok(snapshot) => write_groups(&receiver, vec![build_install(snapshot)], 0),
            Err(error) => {
                refusals.insert(error.to_string());
                finish_maintenance(&receiver, 0);
                assert_eq!(storage.count_rows(), 1);
            }
        }
    }
    for cause in ["row keys do not ascend", "a key's prefix is unknown"] {
        assert!(refusals.contains(&format!("invalid snapshot page: {cause}")), "{refusals:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn tell_receiver_the_minimum_rate_of_its_source() {
    let scenario = Scenario::new();
    let network = scenario.connect(|_, payload| Some(payload));
    network.source.set_rates(SnapshotRates { max_bytes_per_second: 1000, min_send_bytes_per_second: 700 });
    let read_rate = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        network.receiver.get_min_receive_rate()
    };
    assert_eq!(tokio::join!(scenario.assert_transfer_succeeds(&network), read_rate).1, 700);
    assert_eq!(network.receiver.get_min_receive_rate(), 0);
}

#[tokio::test(start_paused = true)]
async fn release_both_sides_after_a_partition() {
    let scenario = Scenario::new();
    let mut message_count = 0;
    let network = scenario.connect(move |_, payload| {
        message_count += 1;
        (message_count < 30).then_some(payload)
    });
    assert!(matches!(network.receiver.fetch_snapshot(SOURCE, GROUP).await, Err(FetchError::Unreachable)));
    assert!(!scenario.receiver_storage.list_hot_files().is_empty());
    scenario.assert_receiver_is_empty();
    tokio::time::sleep(build_snapshot_config().session_timeout).await;
    write_groups(&scenario.source, vec![build_removal(GROUP)], 0);
    finish_maintenance(&scenario.source, 0);
    assert!(scenario.source_storage.list_hot_files().is_empty());
}

#[tokio::test(start_paused = true)]
async fn report_unusable_sources() {
    let scenario = Scenario::new();
    let network = scenario.connect(|_, payload| Some(payload));
    assert!(matches!(
        network.receiver.fetch_snapshot(SOURCE, GroupId(9)).await,
        Err(FetchError::NoCheckpoint)
    ));
    let path = scenario.source_storage.list_hot_files().remove(3);
    scenario.source_storage.disk.flip_bit(&path, 80).unwrap();
    assert!(matches!(network.receiver.fetch_snapshot(SOURCE, GROUP).await, Err(FetchError::Source(_))));
    scenario.assert_receiver_is_empty();
}

#[tokio::test(start_paused = true)]
async fn refuse_snapshot_on_a_nearly_full_disk() {
    let mut scenario = Scenario::new();
    scenario.receiver =
        scenario.receiver_storage.open(StoreConfig { min_available_bytes: 100_000, ..build_config() });
    scenario.receiver_storage.disk.set_capacity(60_000);
    let result = scenario.connect(|_, payload| Some(payload)).receiver.fetch_snapshot(SOURCE, GROUP).await;
    assert!(matches!(result, Err(FetchError::Store(StoreError::DiskFull { .. }))));
    scenario.assert_receiver_is_empty();
}

/// Returns a source with two groups of 1 MB, and a receiver with `free_bytes` beyond its reserve.
fn connect_to_small_disk(free_bytes: u64) -> (Network, Storage, Arc<ReplicaStore>) {
    connect_to_small_disk_with(free_bytes, build_config())
}

fn connect_to_small_disk_with(free_bytes: u64, config: StoreConfig) -> (Network, Storage, Arc<ReplicaStore>) {
    let (source, storage) = (Storage::default().open(build_config()), Storage::default());
    for group in [GroupId(0), GroupId(1)] {
        let mut model = GroupModel::default();
        while source.get_stats().live_bytes < 1_000_000 * (u64::from(group.0) + 1) {
            model.append(1, 10_000);
            write_groups(&source, vec![model.take_checkpoint(group)], 0);
        }
    }
    let receiver = storage.open(StoreConfig { min_available_bytes: 2_000_000, ..config });
    storage.disk.set_capacity(1_000_000 + free_bytes);
    let network = Network::connect([&source, &receiver], build_snapshot_config(), |_, payload| Some(payload));
    (network, storage, receiver)
}

#[tokio::test(start_paused = true)]
async fn repeat_no_copy_that_fills_the_disk_until_space_is_free() {
    let (network, storage, receiver) = connect_to_small_disk(600_000);
    for _ in 0..20 {
        let result = network.receiver.fetch_snapshot(SOURCE, GROUP).await;
        assert!(matches!(result, Err(FetchError::Store(StoreError::DiskFull { .. }))), "{result:?}");
        finish_maintenance(&receiver, 0);
    }
    let received_bytes = network.receiver.get_stats().received_bytes;
    assert!(received_bytes < 1_500_000, "received {received_bytes} bytes");
    storage.disk.set_capacity(3_000_000);
    network.receiver.fetch_snapshot(SOURCE, GROUP).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn finish_one_of_two_copies_that_do_not_fit_together() {
    let (network, _storage, receiver) = connect_to_small_disk(1_600_000);
    let fetch_both = async || {
        let fetches = [0, 1].map(|group| network.receiver.fetch_snapshot(SOURCE, GroupId(group)));
        futures::future::join_all(fetches).await.iter().filter(|result| result.is_ok()).count()
    };
    assert_eq!(fetch_both().await, 0);
    finish_maintenance(&receiver, 0);
    assert_eq!(fetch_both().await, 1);
}

/// Each of the receiver's replicas has `byte_count` untiered bytes.
fn create_replicas(receiver: &ReplicaStore, byte_count: u64) {
    for group in [GroupId(0), GroupId(1)] {
        let mut model = GroupModel::default();
        model.append(1, byte_count);
        write_groups(receiver, vec![model.take_checkpoint(group)], 0);
    }
}

#[tokio::test(start_paused = true)]
async fn replace_one_of_two_replicas_whose_snapshots_do_not_fit_together() {
    let (network, _storage, receiver) = connect_to_small_disk(1_600_000);
    create_replicas(&receiver, 100);
    let fetches = || [0, 1].map(|group| network.receiver.fetch_snapshot(SOURCE, GroupId(group)));
    assert!(futures::future::join_all(fetches()).await.iter().all(Result::is_err));
    finish_maintenance(&receiver, 0);
    assert!(futures::future::join_all(fetches()).await.iter().any(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn free_discarded_snapshot_without_copying_other_fragments() {
    let config = StoreConfig { hot_file_bytes: 64 << 20, ..build_config() };
    let (network, storage, receiver) = connect_to_small_disk_with(900_000, config);
    create_replicas(&receiver, 300_000);
    let used_bytes = storage.disk.get_used_bytes();
    network.receiver.fetch_snapshot(SOURCE, GROUP).await.unwrap_err();
    assert!(storage.disk.get_used_bytes() > used_bytes, "the snapshot has staged no page");
    finish_maintenance(&receiver, 0);
    finish_maintenance(&receiver, 0);
    assert_eq!(storage.disk.get_used_bytes(), used_bytes);
}

#[tokio::test(start_paused = true)]
async fn leave_space_for_the_next_checkpoint() {
    let (network, _storage, receiver) = connect_to_small_disk(1_600_000);
    receiver.set_unsaved_bytes(1_000_000);
    let result = network.receiver.fetch_snapshot(SOURCE, GROUP).await;
    assert!(matches!(result, Err(FetchError::Store(StoreError::DiskFull { .. }))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn accept_snapshot_while_the_disk_is_low_but_not_full() {
    let mut scenario = Scenario::new();
    scenario.receiver =
        scenario.receiver_storage.open(StoreConfig { min_available_bytes: 120 << 20, ..build_config() });
    scenario.receiver_storage.disk.set_capacity(100 << 20);
    scenario.connect(|_, payload| Some(payload)).receiver.fetch_snapshot(SOURCE, GROUP).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn transfer_many_groups_beyond_session_limit_with_one_commit() {
    let config = StoreConfig { min_available_bytes: 0, ..StoreConfig::default() };
    let receiver_storage = Storage::default();
    let (source, receiver) = (Storage::default().open(config.clone()), receiver_storage.open(config));
    let mut model = GroupModel::default();
    model.append(1, 100);
    model.change_row("key", Some("value".into()));
    let groups = || (0..3072).map(GroupId);
    write_groups(&source, groups().map(|group| model.clone().take_checkpoint(group)).collect(), 0);
    // The hot file's directory entry and content, and the harness's two syncs around the commit.
    receiver_storage.disk.inject_error(DiskOperation::Sync, 4);
    let snapshot_config =
        SnapshotConfig { max_session_count: 4, page_bytes: 64, ..SnapshotConfig::default() };
    let network = Network::connect([&source, &receiver], snapshot_config, |_, payload| Some(payload));
    let snapshots =
        try_join_all(groups().map(|group| network.receiver.fetch_snapshot(SOURCE, group))).await.unwrap();
    write_groups(&receiver, snapshots.into_iter().map(build_install).collect(), 0);
    groups().for_each(|group| model.assert_matches(&receiver.open_view(group)));
}

#[tokio::test(start_paused = true)]
async fn replace_abandoned_transfer_at_session_limit() {
    let scenario = Scenario::new();
    let config = SnapshotConfig { max_session_count: 1, ..build_snapshot_config() };
    let mut message_count = 0;
    // The first transfer loses its first page, and then its `Close`.
    let network = Network::connect([&scenario.source, &scenario.receiver], config, move |_, payload| {
        message_count += 1;
        (!(2..=3).contains(&message_count)).then_some(payload)
    });
    assert!(matches!(network.receiver.fetch_snapshot(SOURCE, GROUP).await, Err(FetchError::Unreachable)));
    scenario.assert_transfer_succeeds(&network).await;
}

#[tokio::test(start_paused = true)]
async fn pace_pages_by_spare_rate_without_timeout() {
    for (bytes_per_second, expected_ms) in [(10_000, 300..2000), (1, 4000..60_000)] {
        let scenario = Scenario::new();
        let (network, start_time) =
            (scenario.connect(|_, payload| Some(payload)), tokio::time::Instant::now());
        network.source.set_rates(SnapshotRates {
            max_bytes_per_second: bytes_per_second,
            min_send_bytes_per_second: 0,
        });
        scenario.assert_transfer_succeeds(&network).await;
        assert!(expected_ms.contains(&start_time.elapsed().as_millis()), "{:?}", start_time.elapsed());
    }
}

/// Copies 24 groups of five pages, and repeats failed fetches as a shard does. The link passes a page in `page_seconds`.
async fn assert_slow_link_is_used_efficiently(page_seconds: f64) {
    const PAGE_BYTES: usize = 16 << 10;
    let config = StoreConfig { min_available_bytes: 0, ..StoreConfig::default() };
    let (source, receiver) = (Storage::default().open(config.clone()), Storage::default().open(config));
    let mut model = GroupModel::default();
    (0..80u8).for_each(|index| model.change_row(vec![index], Some(vec![index; 1000].into())));
    let groups = || (0..24).map(GroupId);
    write_groups(&source, groups().map(|group| model.clone().take_checkpoint(group)).collect(), 0);
    let config = SnapshotConfig { page_bytes: PAGE_BYTES, ..SnapshotConfig::default() };
    let rate = (PAGE_BYTES as f64 / page_seconds) as u32;
    let network =
        Network::connect_at_rate([&source, &receiver], config, Some(rate), |_, payload| Some(payload));
    let fetch_group = async |group| while network.receiver.fetch_snapshot(SOURCE, group).await.is_err() {};
    let min_duration = Duration::from_secs(24 * 80_000) / rate;
    let result = tokio::time::timeout(min_duration.mul_f64(1.5), join_all(groups().map(fetch_group))).await;
    assert!(result.is_ok(), "{:?} at {page_seconds} s for a page", network.receiver.get_stats());
}

#[tokio::test(start_paused = true)]
async fn copy_many_groups_over_link_whose_queue_exceeds_request_timeout() {
    for page_seconds in [0.1, 0.9, 3.0] {
        assert_slow_link_is_used_efficiently(page_seconds).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copy_many_groups_although_one_page_exceeds_request_timeout() {
    for page_seconds in [7.0, 15.0] {
        assert_slow_link_is_used_efficiently(page_seconds).await;
    }
}
