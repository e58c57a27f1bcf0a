//! Snapshots that carry only the changed rows.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tailwater_replica_store::{ReplicaStore, SnapshotConfig, StagedSnapshot, StoreConfig};
use tailwater_types::GroupId;

use crate::harness::*;
use crate::model::{GroupModel, build_payload};

const RETENTION_MS: u64 = 60_000;

fn build_delta_config() -> StoreConfig {
    StoreConfig { change_retention: Duration::from_millis(RETENTION_MS), ..build_config() }
}

/// A source and a receiver that have saved the same checkpoint of [`GROUP`].
struct Replicas {
    source: Arc<ReplicaStore>,
    receiver_storage: Storage,
    receiver: Arc<ReplicaStore>,
    model: GroupModel,
}

impl Replicas {
    fn new(row_count: u32, config: StoreConfig) -> Self {
        let receiver_storage = Storage::default();
        let (source, receiver) = (Storage::default().open(config.clone()), receiver_storage.open(config));
        let mut replicas = Self { source, receiver_storage, receiver, model: GroupModel::default() };
        replicas.change_rows(0..row_count);
        replicas.save_on_both(0);
        replicas
    }

    fn change_rows(&mut self, numbers: std::ops::Range<u32>) {
        for number in numbers {
            let value = build_payload(self.model.checkpoint_count, 0..50);
            self.model.change_row(number.to_be_bytes().to_vec(), Some(value));
        }
    }

    fn save_on_source(&mut self, wall_time: u64) {
        write_groups(&self.source, vec![self.model.take_checkpoint(GROUP)], wall_time);
    }

    fn save_on_both(&mut self, wall_time: u64) {
        write_groups(&self.receiver, vec![self.model.clone().take_checkpoint(GROUP)], wall_time);
        self.save_on_source(wall_time);
    }

    fn connect(&self, config: SnapshotConfig) -> Network {
        Network::connect([&self.source, &self.receiver], config, |_, payload| Some(payload))
    }

    /// Returns whether the snapshot was a delta.
    fn install_snapshot(&self, snapshot: StagedSnapshot) -> bool {
        let is_delta = snapshot.is_delta();
        assert!(self.receiver.can_install(&snapshot));
        write_groups(&self.receiver, vec![build_install(snapshot)], 0);
        self.model.assert_matches(&self.receiver.open_view(GROUP));
        is_delta
    }

    /// Returns whether the snapshot was a delta, and the received bytes.
    async fn catch_up(&self, config: SnapshotConfig) -> (bool, u64) {
        let network = self.connect(config);
        let is_delta = self.install_snapshot(network.receiver.fetch_changes(SOURCE, GROUP).await.unwrap());
        (is_delta, network.receiver.get_stats().received_bytes)
    }
}

#[tokio::test(start_paused = true)]
async fn transfer_the_same_bytes_whatever_the_row_count() {
    let mut results = Vec::new();
    for row_count in [100, 10_000] {
        let mut replicas = Replicas::new(row_count, build_delta_config());
        for index in 0..10u32 {
            replicas.change_rows(0..20);
            replicas.model.change_row((50 + index).to_be_bytes().to_vec(), None);
            replicas.model.append(1, 100);
            replicas.save_on_source(0);
        }
        results.push(replicas.catch_up(build_snapshot_config()).await);
    }
    assert_eq!(results[0], results[1]);
    assert!(results[0].0 && results[0].1 < 6000, "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn omit_sealed_segments_that_the_receiver_has() {
    let mut replicas = Replicas::new(1, build_delta_config());
    replicas.model.append(1, 100_000);
    replicas.model.seal_segment();
    replicas.model.append(1, 100);
    replicas.save_on_both(0);
    for _ in 0..2 {
        replicas.change_rows(0..1);
        replicas.model.append(1, 1000);
        replicas.model.seal_segment();
        replicas.model.append(2, 100);
        replicas.save_on_source(0);
        let (is_delta, received_bytes) = replicas.catch_up(build_snapshot_config()).await;
        assert!(is_delta && received_bytes < 5000, "{received_bytes} bytes");
    }
    // The replaced fragments leave their files, so the moved ones are copied out of them.
    finish_maintenance(&replicas.receiver, 1 << 40);
    replicas.model.assert_matches(&replicas.receiver.open_view(GROUP));
    replicas.model.seal_segment();
    replicas.model.commit_sealed_segments();
    replicas.save_on_both(1 << 40);
    assert_eq!(replicas.receiver.get_stats().untiered_bytes, 0);
}

#[tokio::test(start_paused = true)]
async fn merge_more_changed_keys_than_one_page_holds() {
    let mut replicas = Replicas::new(1, build_delta_config());
    for numbers in [3000..9000, 0..5000, 8000..12_288] {
        replicas.change_rows(numbers);
        replicas.save_on_source(0);
    }
    assert!(replicas.catch_up(SnapshotConfig::default()).await.0);
}

#[tokio::test(start_paused = true)]
async fn send_all_rows_unless_every_change_is_recorded() {
    let short_log_config = StoreConfig { change_budget_bytes: 20, ..build_delta_config() };
    for (config, wall_time, expects_delta) in [
        (build_delta_config(), RETENTION_MS - 1, true),
        (build_delta_config(), RETENTION_MS, false),
        (short_log_config, 0, false),
        (build_config(), 0, false),
    ] {
        let mut replicas = Replicas::new(10, config);
        replicas.change_rows(0..5);
        replicas.save_on_source(0);
        replicas.change_rows(5..6);
        replicas.save_on_source(wall_time);
        assert_eq!(replicas.catch_up(build_snapshot_config()).await.0, expects_delta);
    }
}

#[tokio::test(start_paused = true)]
async fn send_all_rows_if_the_delta_exceeds_its_budget() {
    let mut replicas = Replicas::new(10, build_delta_config());
    replicas.change_rows(0..100);
    replicas.save_on_source(0);
    assert!(
        !replicas.catch_up(SnapshotConfig { delta_budget_bytes: 5000, ..build_snapshot_config() }).await.0
    );
}

#[tokio::test(start_paused = true)]
async fn delay_a_delta_until_another_frees_the_budget() {
    let mut replicas = Replicas::new(10, build_delta_config());
    write_groups(&replicas.receiver, vec![replicas.model.clone().take_checkpoint(GroupId(1))], 0);
    replicas.change_rows(0..20);
    write_groups(&replicas.source, vec![replicas.model.clone().take_checkpoint(GroupId(1))], 0);
    replicas.save_on_source(0);
    let network = replicas.connect(SnapshotConfig { delta_budget_bytes: 4000, ..build_snapshot_config() });
    let first_snapshot = network.receiver.fetch_changes(SOURCE, GROUP).await.unwrap();
    let install_first = async {
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert_eq!(network.receiver.get_stats().delta_count, 1);
        replicas.install_snapshot(first_snapshot)
    };
    let (second_snapshot, is_delta) =
        join(network.receiver.fetch_changes(SOURCE, GroupId(1)), install_first).await;
    assert!(is_delta && second_snapshot.unwrap().is_delta());
}

#[tokio::test(start_paused = true)]
async fn repeat_deltas_that_do_not_fit_together_only_once() {
    let mut replicas = Replicas::new(10, build_delta_config());
    let groups = || (1..=8).map(GroupId);
    let save_groups = |store: &ReplicaStore, model: &GroupModel| {
        write_groups(store, groups().map(|group| model.clone().take_checkpoint(group)).collect(), 0);
    };
    save_groups(&replicas.receiver, &replicas.model);
    save_groups(&replicas.source, &replicas.model);
    replicas.save_on_source(0);
    replicas.change_rows(0..400);
    save_groups(&replicas.source, &replicas.model);
    let config = SnapshotConfig { delta_budget_bytes: 80_000, ..build_snapshot_config() };
    let network = replicas.connect(config);
    let fetch_delta =
        async |group| assert!(network.receiver.fetch_changes(SOURCE, group).await.unwrap().is_delta());
    fetch_delta(GroupId(1)).await;
    let delta_bytes = network.receiver.get_stats().received_bytes;
    futures::future::join_all(groups().map(fetch_delta)).await;
    let received_bytes = network.receiver.get_stats().received_bytes - delta_bytes;
    assert!(
        received_bytes < 12 * delta_bytes,
        "received {received_bytes} bytes for 8 deltas of {delta_bytes}"
    );
}

#[tokio::test(start_paused = true)]
async fn refuse_a_delta_whose_base_was_replaced() {
    let mut replicas = Replicas::new(10, build_delta_config());
    replicas.change_rows(0..5);
    replicas.model.append(1, 100);
    replicas.save_on_source(0);
    let network = replicas.connect(build_snapshot_config());
    let delta = network.receiver.fetch_changes(SOURCE, GROUP).await.unwrap();
    assert!(!replicas.install_snapshot(network.receiver.fetch_snapshot(SOURCE, GROUP).await.unwrap()));
    assert!(!replicas.receiver.can_install(&delta));
    write_groups(&replicas.receiver, vec![build_removal(GROUP)], 0);
    assert!(!replicas.receiver.can_install(&delta));
    drop(delta);
    finish_maintenance(&replicas.receiver, 2 * RETENTION_MS);
    // The metadata row and the group's Raft state.
    assert_eq!(replicas.receiver_storage.count_rows(), 2);
    assert_eq!(replicas.receiver.get_stats().change_log_bytes, 0);
}

/// A third replica copies the receiver, so it also depends on the records that installed deltas leave.
#[tokio::test(start_paused = true)]
async fn agree_after_random_absences_and_restarts() {
    let mut delta_counts = [0; 2];
    for seed in 0..30 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut replicas = Replicas::new(3, build_delta_config());
        let (third_replica, mut wall_time) = (Storage::default().open(build_delta_config()), 0);
        for _ in 0..8 {
            let is_absent = random.random_bool(0.7);
            for _ in 0..random.random_range(1..5) {
                wall_time += random.random_range(0..RETENTION_MS / 2);
                replicas.model.change_randomly(&mut random);
                if is_absent { replicas.save_on_source(wall_time) } else { replicas.save_on_both(wall_time) }
            }
            replicas.receiver = replicas.receiver_storage.open(build_delta_config());
            delta_counts[0] += u32::from(replicas.catch_up(build_snapshot_config()).await.0 && is_absent);
            if random.random_bool(0.5) {
                let stores = [&replicas.receiver, &third_replica];
                let network = Network::connect(stores, build_snapshot_config(), |_, payload| Some(payload));
                let snapshot = network.receiver.fetch_changes(SOURCE, GROUP).await.unwrap();
                delta_counts[1] += u32::from(snapshot.is_delta());
                write_groups(&third_replica, vec![build_install(snapshot)], 0);
                replicas.model.assert_matches(&third_replica.open_view(GROUP));
            }
        }
    }
    assert!(delta_counts.iter().all(|count| *count > 20), "{delta_counts:?}");
}

/// A change record can have megabytes.
#[test]
fn load_no_page_of_change_records_in_a_checkpoint() {
    let mut replicas = Replicas::new(1, StoreConfig { maintenance_row_count: 1000, ..build_delta_config() });
    for number in 0..100 {
        replicas.receiver_storage.scanned_row_count.store(0, Ordering::Relaxed);
        replicas.change_rows(number..number + 1);
        replicas.save_on_both(0);
    }
    assert!(replicas.receiver_storage.scanned_row_count.load(Ordering::Relaxed) < 10);
}
