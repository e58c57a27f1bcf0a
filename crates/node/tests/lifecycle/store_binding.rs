//! Nodes whose settings name another object store than their cluster's, or that cannot use it.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tailwater_node::InitError;
use tailwater_testkit::{FaultyStore, StoreState};
use tailwater_tiering::{CatalogError, Ownership, parse_object_path};
use tailwater_types::{Operation, ReadRequest, ReadStart, StreamName};
use tokio::time::{sleep, timeout};

use crate::cluster::{Launcher, Machine, Process, run_test, wait_until};
use crate::failover::build_append;
use crate::restore::{copy_objects, enable_frequent_erasure};
use crate::{build_name, check_streams, create_streams};

const STREAM_COUNT: usize = 40;

/// Makes the next runs of node `id` use `objects`.
pub fn connect_store(launcher: &mut Launcher, id: u32, objects: InMemory) -> Arc<FaultyStore> {
    let store = Arc::new(FaultyStore { objects, ..FaultyStore::default() });
    launcher.node_stores.insert(id, store.clone());
    store
}

/// Makes the next runs of the nodes 1 to 3 reach the bucket through the returned store.
pub fn connect_faulty_store(launcher: &mut Launcher) -> Arc<FaultyStore> {
    let store = connect_store(launcher, 1, (*launcher.object_store).clone());
    launcher.node_stores.extend([2, 3].map(|id| (id, store.clone() as Arc<dyn ObjectStore>)));
    store
}

/// Waits until the bytes written so far are only in the bucket.
pub async fn wait_until_trimmed(processes: &[Process]) {
    sleep(Duration::from_secs(3)).await;
    for process in processes {
        wait_until(async || process.node.get_stats().await.store.live_bytes == 0).await;
    }
}

pub async fn copy_bucket(source: &InMemory, target: &InMemory) {
    for object in source.list(None).map(Result::unwrap).collect::<Vec<_>>().await {
        let bytes = source.get(&object.location).await.unwrap().bytes().await.unwrap();
        target.put(&object.location, bytes.into()).await.unwrap();
    }
}

async fn count_led_groups(process: &Process) -> usize {
    process.node.get_stats().await.shards.iter().map(|shard| shard.leader_count).sum()
}

fn start_with_other_store(
    launcher: &mut Launcher,
    id: u32,
    machine: &Machine,
) -> (Process, Arc<dyn ObjectStore>) {
    let other_store = Arc::default();
    let cluster_store = std::mem::replace(&mut launcher.object_store, Arc::clone(&other_store));
    let cluster_url = std::mem::replace(&mut launcher.store_url, "s3://other");
    let process = launcher.start_node(id, machine).unwrap();
    (launcher.object_store, launcher.store_url) = (cluster_store, cluster_url);
    (process, other_store)
}

async fn check_not_starting((process, store): (Process, Arc<dyn ObjectStore>)) {
    assert!(timeout(Duration::from_secs(20), process.wait_for_router()).await.is_err());
    assert!(process.node.get_descriptor().is_some());
    assert_eq!(store.list(None).count().await, 0);
}

#[test]
fn keep_initial_voter_with_other_store_from_starting() {
    run_test(async |mut launcher| {
        let machines: [Machine; 3] = Default::default();
        let processes = [1, 2].map(|id| launcher.start_node(id, &machines[id as usize - 1]).unwrap());
        let initial_voter = start_with_other_store(&mut launcher, 3, &machines[2]);
        processes[0].node.initialize_cluster(8, None).await.unwrap();
        check_not_starting(initial_voter).await;
        create_streams(&processes[0], 0..8).await;
        check_streams(&launcher.start_node(3, &machines[2]).unwrap(), 8).await;
    });
}

#[test]
fn keep_restarted_or_replaced_node_with_other_store_from_starting() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..8).await;
        processes.remove(0);
        for machine in [&machines[0], &Machine::default()] {
            check_not_starting(start_with_other_store(&mut launcher, 1, machine)).await;
        }
        launcher.store_url = "s3://renamed";
        check_streams(&launcher.start_node(1, &machines[0]).unwrap(), 8).await;
    });
}

#[test]
fn write_nothing_to_other_store_after_failed_check_or_with_unchanged_url() {
    for is_replacement in [true, false] {
        run_test(async |mut launcher| {
            let (machines, mut processes) = launcher.create_cluster().await;
            processes.pop();
            let machine = if is_replacement { Machine::default() } else { machines[2].clone() };
            let other_store = connect_store(&mut launcher, 3, InMemory::new());
            other_store.state.lock().failed_get_count = is_replacement.into();
            let process = launcher.start_node(3, &machine).unwrap();
            sleep(Duration::from_secs(30)).await;
            create_streams(&process, 0..STREAM_COUNT).await;
            wait_until_trimmed(&processes).await;
            assert_eq!(other_store.state.lock().puts, []);

            drop(process);
            launcher.node_stores.clear();
            check_streams(&launcher.start_node(3, &machine).unwrap(), STREAM_COUNT).await;
        });
    }
}

#[test]
fn write_nothing_while_all_nodes_lack_their_mount() {
    run_test(async |mut launcher| {
        let (machines, _) = launcher.create_cluster().await;
        let other_stores = [1, 2, 3].map(|id| connect_store(&mut launcher, id, InMemory::new()));
        let processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(10)).await;
        assert!(processes[0].node.resume_serving().await);
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(60)).await;
        check_streams(&processes[0], STREAM_COUNT).await;
        other_stores.iter().for_each(|store| assert_eq!(store.state.lock().puts, []));
    });
}

#[test]
fn refuse_forced_recovery_with_other_store() {
    run_test(async |mut launcher| {
        let (machines, _) = launcher.create_cluster().await;
        connect_store(&mut launcher, 3, InMemory::new());
        let survivor = launcher.start_node(3, &machines[2]).unwrap();
        survivor.wait_for_router().await;
        let plan_id = survivor.node.plan_recovery().await.unwrap().plan_id;
        let message = survivor.node.force_recovery(&plan_id).await.unwrap_err().to_string();
        assert!(message.ends_with("/cluster.json"), "{message}");
    });
}

#[test]
fn keep_segments_that_leader_uploaded_to_replica_of_bucket() {
    run_test(async |mut launcher| {
        let replica = connect_store(&mut launcher, 3, InMemory::new());
        let (source, target) = (launcher.object_store.clone(), replica.objects.clone());
        tokio::task::spawn_local(async move {
            loop {
                copy_bucket(&source, &target).await;
                sleep(Duration::from_millis(100)).await;
            }
        });
        let (_machines, mut processes) = launcher.create_cluster().await;
        wait_until(async || count_led_groups(&processes[2]).await > 0).await;
        create_streams(&processes[2], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(20)).await;
        assert!(!replica.state.lock().puts.is_empty());
        processes.pop();
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn merge_nothing_while_one_node_keeps_the_old_url_of_a_moved_bucket() {
    for id in 1..=3 {
        run_test(async |mut launcher| {
            let (machines, processes) = launcher.create_cluster().await;
            for indexes in [0..STREAM_COUNT, STREAM_COUNT..2 * STREAM_COUNT] {
                create_streams(&processes[0], indexes).await;
                wait_until_trimmed(&processes).await;
            }
            drop(processes);
            enable_frequent_erasure(&mut launcher);
            let old_objects = launcher.object_store.fork();
            connect_store(&mut launcher, id, old_objects);
            let processes = launcher.start_nodes(&machines);
            sleep(Duration::from_secs(40)).await;
            assert_eq!(processes[0].node.get_bucket_ownership(), Some(Ownership::Contested));
            drop(processes);
            launcher.node_stores.clear();
            check_streams(&launcher.start_nodes(&machines)[0], 2 * STREAM_COUNT).await;
        });
    }
}

#[test]
fn yield_leadership_while_only_large_puts_fail() {
    run_test(async |mut launcher| {
        let objects = InMemory::clone(&launcher.object_store);
        let store = connect_store(&mut launcher, 3, objects);
        let (_machines, processes) = launcher.create_cluster().await;
        wait_until(async || count_led_groups(&processes[2]).await > 0).await;
        store.state.lock().max_put_bytes = Some(100);
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        wait_until_trimmed(&processes).await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count_led_groups(&processes[2]).await, 0);
        store.state.lock().max_put_bytes = None;
        wait_until(async || count_led_groups(&processes[2]).await > 0).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// The check after an upload and the confirmation of an object need them.
#[test]
fn yield_leadership_while_only_own_heads_fail() {
    run_test(async |mut launcher| {
        let objects = InMemory::clone(&launcher.object_store);
        let stores = [1, 2, 3].map(|id| connect_store(&mut launcher, id, objects.clone()));
        let (_machines, processes) = launcher.create_cluster().await;
        wait_until(async || count_led_groups(&processes[2]).await > 0).await;
        stores.iter().for_each(|store| store.state.lock().failed_head_path = Some(""));
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(30)).await;
        assert!(count_led_groups(&processes[2]).await > 0);
        stores[..2].iter().for_each(|store| store.state.lock().failed_head_path = None);
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count_led_groups(&processes[2]).await, 0);
        wait_until_trimmed(&processes).await;
        stores[2].state.lock().failed_head_path = None;
        wait_until(async || count_led_groups(&processes[2]).await > 0).await;
    });
}

#[test]
fn yield_leadership_without_store_beside_peers_whose_heads_fail() {
    run_test(async |mut launcher| {
        let objects = InMemory::clone(&launcher.object_store);
        let stores = [1, 2, 3].map(|id| connect_store(&mut launcher, id, objects.clone()));
        let (_machines, processes) = launcher.create_cluster().await;
        wait_until(async || count_led_groups(&processes[2]).await > 0).await;
        sleep(Duration::from_secs(10)).await;
        stores.iter().for_each(|store| store.state.lock().failed_head_path = Some(""));
        stores[2].state.lock().is_down = true;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(count_led_groups(&processes[2]).await, 0);
    });
}

#[test]
fn refuse_to_initialize_unless_majority_reads_the_catalog() {
    for (is_forbidden, expected_cause) in
        [(true, "injected 403"), (false, "the nodes [2, 3] use another bucket")]
    {
        run_test(async |mut launcher| {
            let store = connect_store(&mut launcher, 1, InMemory::new());
            store.state.lock().is_forbidden = is_forbidden;
            let machines = Default::default();
            let processes = launcher.start_nodes(&machines);
            let error = processes[0].node.initialize_cluster(8, None).await.unwrap_err();
            assert!(
                matches!(&error, InitError::Source(CatalogError::Refused(cause)) if cause.contains(expected_cause)),
                "{error}"
            );
            assert_eq!(store.list(None).count().await, 0);

            drop(processes);
            launcher.node_stores.clear();
            launcher.store_url = "s3://corrected";
            let processes = launcher.start_nodes(&machines);
            processes[0].node.initialize_cluster(8, None).await.unwrap();
            create_streams(&processes[0], 0..8).await;
        });
    }
}

#[test]
fn upload_objects_again_once_the_old_url_of_a_moved_bucket_is_corrected() {
    let mut has_uploaded_to_old_bucket = false;
    for id in 1..=3 {
        run_test(async |mut launcher| {
            let (machines, _) = launcher.create_cluster().await;
            let old_objects = launcher.object_store.fork();
            let old_store = connect_store(&mut launcher, id, old_objects);
            let mut processes = launcher.start_nodes(&machines);
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            sleep(Duration::from_secs(20)).await;
            has_uploaded_to_old_bucket |=
                old_store.state.lock().puts.iter().any(|(path, _)| parse_object_path(path).is_some());

            processes.remove(id as usize - 1);
            launcher.node_stores.clear();
            processes.push(launcher.start_node(id, &machines[id as usize - 1]).unwrap());
            wait_until_trimmed(&processes).await;
            check_streams(&processes[2], STREAM_COUNT).await;
        });
    }
    assert!(has_uploaded_to_old_bucket);
}

#[test]
fn report_outdated_copy_of_bucket_until_its_objects_are_copied() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        let outdated_store = Arc::new(launcher.object_store.fork());
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        wait_until_trimmed(&processes).await;
        drop(processes);

        let source = std::mem::replace(&mut launcher.object_store, outdated_store);
        let processes = launcher.start_nodes(&machines);
        let get_remedies = async || processes[0].node.get_cluster_status().await.remedies.concat();
        wait_until(async || get_remedies().await.contains("The bucket lacks")).await;
        copy_bucket(&source, &launcher.object_store).await;
        wait_until(async || get_remedies().await.is_empty()).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

#[test]
fn trim_on_node_that_alone_cannot_reach_the_store() {
    for is_stalled in [false, true] {
        run_test(async |mut launcher| {
            let objects = InMemory::clone(&launcher.object_store);
            let store = connect_store(&mut launcher, 3, objects);
            let (_machines, processes) = launcher.create_cluster().await;
            *store.state.lock() = StoreState { is_stalled, is_down: true, ..StoreState::default() };
            create_streams(&processes[0], 0..STREAM_COUNT).await;
            wait_until(async || processes[2].node.get_stats().await.store.live_bytes > 0).await;
            wait_until_trimmed(&processes).await;
            check_streams(&processes[2], STREAM_COUNT).await;
        });
    }
}

#[test]
fn upload_again_after_acknowledged_put_is_lost() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (_machines, processes) = launcher.create_cluster().await;
        sleep(Duration::from_secs(10)).await;
        store.state.lock().dropped_put_path = Some("/0/");
        create_streams(&processes[0], 0..20).await;
        sleep(Duration::from_secs(4)).await;
        store.state.lock().dropped_put_path = None;
        wait_until_trimmed(&processes).await;
        check_streams(&processes[0], 20).await;
    });
}

#[test]
fn keep_nodes_from_starting_on_outdated_copy_at_new_url() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        let outdated_store = Arc::new(launcher.object_store.fork());
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        wait_until_trimmed(&processes).await;
        sleep(Duration::from_secs(6)).await;
        drop(processes);

        let source = std::mem::replace(&mut launcher.object_store, outdated_store);
        launcher.store_url = "s3://copy";
        let processes = launcher.start_nodes(&machines);
        for process in &processes {
            assert!(timeout(Duration::from_secs(5), process.wait_for_router()).await.is_err());
        }
        copy_bucket(&source, &launcher.object_store).await;
        check_streams(&processes[0], STREAM_COUNT).await;
    });
}

/// Reads the first `stream_count` streams concurrently.
pub async fn count_failed_reads(process: &Process, stream_count: usize) -> usize {
    let router = process.wait_for_router().await;
    let reads = (0..stream_count).map(build_name).map(|name| {
        let start = ReadStart::Beginning;
        router.submit_read(ReadRequest { name, start, max_bytes: 100, renews_ttl: false, subscribes: false })
    });
    futures::future::join_all(reads).await.iter().filter(|result| !matches!(result, Ok(Ok(_)))).count()
}

#[test]
fn keep_leadership_while_object_is_unreadable_on_every_node() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (_machines, processes) = launcher.create_cluster().await;
        create_streams(&processes[0], 0..1).await;
        wait_until_trimmed(&processes).await;
        sleep(Duration::from_secs(30)).await;
        let count_leaders = || futures::future::join_all(processes.iter().map(count_led_groups));
        let leader_counts = count_leaders().await;
        store.state.lock().unreadable_path = Some("/0/");
        assert_eq!(count_failed_reads(&processes[0], 1).await, 1);
        sleep(Duration::from_secs(15)).await;
        assert_eq!(count_leaders().await, leader_counts);

        let get_count = store.state.lock().get_count;
        sleep(Duration::from_secs(20)).await;
        assert!(store.state.lock().get_count < get_count + 20, "the node still repeats the GET");
    });
}

#[test]
fn yield_leadership_without_the_store_after_gets_have_timed_out_on_every_node() {
    run_test(async |mut launcher| {
        let stores = [1, 2, 3].map(|id| {
            let objects = InMemory::clone(&launcher.object_store);
            connect_store(&mut launcher, id, objects)
        });
        let (_machines, processes) = launcher.create_cluster().await;
        for process in &processes {
            wait_until(async || count_led_groups(process).await > 0).await;
        }
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        wait_until_trimmed(&processes).await;
        for store in &stores {
            // The catalog is smaller.
            let mut state = store.state.lock();
            (state.max_get_bytes, state.stalls_unreadable_gets) = (Some(90), true);
        }
        assert!(count_failed_reads(&processes[0], STREAM_COUNT).await > 0);
        sleep(Duration::from_secs(15)).await;
        assert!(count_led_groups(&processes[2]).await > 0);

        stores[2].state.lock().is_down = true;
        create_streams(&processes[0], STREAM_COUNT..2 * STREAM_COUNT).await;
        wait_until(async || count_led_groups(&processes[2]).await == 0).await;
    });
}

#[test]
fn yield_leadership_while_only_large_gets_fail() {
    run_test(async |mut launcher| {
        let objects = InMemory::clone(&launcher.object_store);
        let store = connect_store(&mut launcher, 3, objects);
        let (_machines, processes) = launcher.create_cluster().await;
        wait_until(async || count_led_groups(&processes[2]).await > 0).await;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        wait_until_trimmed(&processes).await;
        // The catalog is smaller.
        store.state.lock().max_get_bytes = Some(90);
        count_failed_reads(&processes[0], STREAM_COUNT).await;
        sleep(Duration::from_secs(10)).await;
        check_streams(&processes[0], STREAM_COUNT).await;
        store.state.lock().max_get_bytes = None;
        wait_until(async || count_led_groups(&processes[2]).await > 0).await;
    });
}

#[test]
fn merge_nothing_while_disk_is_below_its_reserve() {
    run_test(async |mut launcher| {
        let (machines, processes) = launcher.create_cluster().await;
        for indexes in [0..STREAM_COUNT, STREAM_COUNT..2 * STREAM_COUNT] {
            create_streams(&processes[0], indexes).await;
            wait_until_trimmed(&processes).await;
        }
        drop(processes);
        let objects = copy_objects(&launcher, 0).await;
        enable_frequent_erasure(&mut launcher);
        let _processes = launcher.start_nodes(&machines);
        sleep(Duration::from_secs(2)).await;
        machines.iter().for_each(|machine| machine.disk.set_capacity(64 << 20));
        sleep(Duration::from_secs(15)).await;
        assert_eq!(copy_objects(&launcher, 0).await, objects);
        machines.iter().for_each(|machine| machine.disk.set_capacity(u64::MAX));
        wait_until(async || copy_objects(&launcher, 0).await.len() < objects.len()).await;
    });
}

/// Uploads two streams of `stream_bytes` in each group. Returns one name of each pair.
async fn upload_stream_pairs(processes: &[Process], stream_bytes: usize) -> Vec<StreamName> {
    let router = processes[0].wait_for_router().await;
    let (group_count, mut generator) = (8, StdRng::seed_from_u64(1));
    create_streams(&processes[0], 0..STREAM_COUNT).await;
    let mut second_names = Vec::new();
    for group in 0..group_count {
        let names = (0..STREAM_COUNT).map(build_name).filter(|name| name.get_group(group_count).0 == group);
        for (index, name) in names.take(2).enumerate() {
            let mut data = vec![0; stream_bytes];
            generator.fill_bytes(&mut data);
            router.submit_write(name.clone(), build_append(data)).await.unwrap();
            second_names.extend((index == 1).then_some(name));
        }
    }
    wait_until_trimmed(processes).await;
    sleep(Duration::from_secs(10)).await;
    second_names
}

async fn get_bucket_bytes(launcher: &Launcher) -> u64 {
    let listing = launcher.object_store.list(None).map(Result::unwrap).collect::<Vec<_>>().await;
    let objects = listing.iter().filter(|object| parse_object_path(&object.location).is_some());
    objects.map(|object| object.size).sum()
}

/// The bucket's growth stands for that of a `file://` bucket on the node's disk.
#[test]
fn keep_erasure_within_free_space_of_disk() {
    const FREE_BYTES: u64 = 2 << 20;
    for (store_url, is_local) in [("file:///bucket", true), ("", true), ("s3://bucket", false)] {
        run_test(async |mut launcher| {
            enable_frequent_erasure(&mut launcher);
            (launcher.store_url, launcher.lifecycle.gc_grace) = (store_url, Duration::from_secs(300));
            let (machines, processes) = launcher.create_cluster().await;
            let deleted_names = upload_stream_pairs(&processes, FREE_BYTES as usize / 4).await;
            let max_bucket_bytes = get_bucket_bytes(&launcher).await + FREE_BYTES;
            for Machine { disk, .. } in &machines {
                disk.set_capacity(disk.get_used_bytes() + FREE_BYTES);
            }
            sleep(Duration::from_secs(5)).await;
            assert!(get_bucket_bytes(&launcher).await <= max_bucket_bytes);
            let router = processes[0].wait_for_router().await;
            for name in deleted_names {
                router.submit_write(name, Operation::Delete).await.unwrap();
            }
            sleep(Duration::from_secs(15)).await;
            assert_eq!(get_bucket_bytes(&launcher).await <= max_bucket_bytes, is_local, "{store_url}");
        });
    }
}

#[test]
fn finish_erasure_in_steps_on_disk_that_holds_the_bucket() {
    const STREAM_BYTES: u64 = 256 << 10;
    run_test(async |mut launcher| {
        enable_frequent_erasure(&mut launcher);
        (launcher.store_url, launcher.lifecycle.gc_grace) = ("file:///bucket", Duration::from_secs(3));
        launcher.seed_count = 1;
        let machine = Machine::default();
        let processes = [launcher.start_node(1, &machine).unwrap()];
        processes[0].node.initialize_cluster(8, Some(1)).await.unwrap();
        let deleted_names = upload_stream_pairs(&processes, STREAM_BYTES as usize).await;
        let (initial_bytes, disk) = (get_bucket_bytes(&launcher).await, &machine.disk);
        // The space above the limit for rewrites holds three of the eight copies.
        let min_available_bytes = processes[0].node.get_config().get_budgets().reserved_disk_bytes / 4;
        let max_bucket_bytes = initial_bytes + 3 * STREAM_BYTES;
        let update_capacity = async || {
            let bucket_bytes = get_bucket_bytes(&launcher).await;
            assert!(bucket_bytes <= max_bucket_bytes, "erasure has used the disk's last free space");
            disk.set_capacity(disk.get_used_bytes() + min_available_bytes + max_bucket_bytes - bucket_bytes);
            bucket_bytes
        };
        update_capacity().await;
        sleep(Duration::from_secs(1)).await;
        let router = processes[0].wait_for_router().await;
        let removed_bytes = deleted_names.len() as u64 * STREAM_BYTES;
        for name in deleted_names {
            router.submit_write(name, Operation::Delete).await.unwrap();
        }
        wait_until(async || update_capacity().await < initial_bytes - removed_bytes + STREAM_BYTES / 2).await;
    });
}

#[test]
fn lead_again_after_outage_of_store_that_refuses_every_head() {
    run_test(async |mut launcher| {
        let objects = InMemory::clone(&launcher.object_store);
        let stores = [1, 2, 3].map(|id| connect_store(&mut launcher, id, objects.clone()));
        let (_machines, processes) = launcher.create_cluster().await;
        wait_until(async || count_led_groups(&processes[2]).await > 0).await;
        sleep(Duration::from_secs(10)).await;
        stores.iter().for_each(|store| store.state.lock().failed_head_path = Some(""));
        stores[2].state.lock().is_down = true;
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        wait_until(async || count_led_groups(&processes[2]).await == 0).await;
        stores[2].state.lock().is_down = false;
        sleep(Duration::from_secs(60)).await;
        assert!(count_led_groups(&processes[2]).await > 0, "the node stays cut off");
    });
}

#[test]
fn refuse_to_initialize_in_store_without_create_only_puts() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let processes = launcher.start_nodes(&Default::default());
        for is_condition_ignored in [false, true] {
            store.state.lock().refuses_put_mode = !is_condition_ignored;
            store.state.lock().ignores_put_mode = is_condition_ignored;
            let error = processes[0].node.initialize_cluster(8, None).await.unwrap_err();
            assert!(error.to_string().contains("If-None-Match"), "{error}");
            assert_eq!(store.list_with_delimiter(None).await.unwrap().common_prefixes, []);
        }
        store.state.lock().ignores_put_mode = false;
        processes[0].node.initialize_cluster(8, None).await.unwrap();
    });
}

#[test]
fn name_other_store_as_obstacle_of_new_node() {
    run_test(async |mut launcher| {
        let (_machines, _processes) = launcher.create_cluster().await;
        connect_store(&mut launcher, 4, InMemory::new());
        let process = launcher.start_node(4, &Machine::default()).unwrap();
        sleep(Duration::from_secs(10)).await;
        assert!(process.node.find_start_obstacle().is_some_and(|cause| cause.contains("object_store.url")));
    });
}
