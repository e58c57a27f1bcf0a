//! Copies that have received the announcements of their running original, and then split off.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use tailwater_testkit::FaultyStore;
use tailwater_tiering::{Ownership, format_object_path};
use tailwater_types::{GroupId, ObjectKey, Term};
use tokio::time::sleep;

use super::{STREAM_COUNT, copy_machines, wait_for_ownership};
use crate::cluster::{Launcher, Process, run_test};
use crate::create_streams;
use crate::restore::copy_objects;
use crate::store_binding::{connect_faulty_store, wait_until_trimmed};

/// Returns the originals, their view of the store, and copies whose links are still cut.
pub async fn start_copies_that_hear_originals(
    launcher: &mut Launcher,
) -> (Vec<Process>, Arc<FaultyStore>, Vec<Process>) {
    let store = connect_faulty_store(launcher);
    let (machines, originals) = launcher.create_cluster().await;
    create_streams(&originals[0], 0..STREAM_COUNT).await;
    wait_until_trimmed(&originals).await;
    sleep(Duration::from_secs(6)).await;
    let status = originals[0].node.get_cluster_status().await;

    let original_network = launcher.switch_to_new_network();
    launcher.node_stores.clear();
    launcher.lifecycle.gc_interval = Duration::from_millis(100);
    let links = (1..=3).flat_map(|source| (1..=3).map(move |destination| (source, destination)));
    launcher.add_faults(|faults| faults.cut_links.extend(links));
    let copies = launcher.start_nodes(&copy_machines(&machines));
    for index in (0..3).filter(|&index| Some(index as u32 + 1) != status.coordinator) {
        original_network.route_address(&copies[index]);
        wait_for_ownership(&copies[index..=index], Ownership::Owner).await;
        originals[index].claim_address();
        sleep(Duration::from_secs(3)).await;
    }
    (originals, store, copies)
}

#[test]
fn delete_nothing_in_copy_that_has_heard_its_original() {
    run_test(async |mut launcher| {
        let (originals, store, copies) = start_copies_that_hear_originals(&mut launcher).await;
        // These stand for uploads of the original that no heartbeat reports yet.
        let cluster_id = originals[0].node.get_descriptor().unwrap().cluster_id;
        for group in (0..8).map(GroupId) {
            let path =
                format_object_path(cluster_id, group, ObjectKey { epoch: 0, term: Term(1), attempt: 0 });
            launcher.object_store.put(&path, "".into()).await.unwrap();
        }
        let objects = copy_objects(&launcher, 0).await;
        store.state.lock().list_latency = Duration::from_millis(900);
        launcher.clear_faults();
        wait_for_ownership(&copies, Ownership::Contested).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(Vec::from_iter(copy_objects(&launcher, 0).await.keys()), Vec::from_iter(objects.keys()));
    });
}
