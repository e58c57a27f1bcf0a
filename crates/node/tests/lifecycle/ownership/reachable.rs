//! Copies that have been in contact with their running original, and then split off.

use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use tailwater_node::MessageDispatcher;
use tailwater_testkit::FaultyStore;
use tailwater_tiering::{Ownership, format_object_path};
use tailwater_types::{GroupId, NodeId, ObjectKey, Term};
use tokio::time::sleep;

use super::undetected::append_text;
use super::{STREAM_COUNT, snapshot_machines, wait_for_ownership};
use crate::cluster::{Launcher, Machine, Process, run_test};
use crate::create_streams;
use crate::restore::copy_objects;
use crate::store_binding::{connect_faulty_store, wait_until_trimmed};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Contact {
    /// Two copies in turn receive the messages for their originals.
    Announcements,
    /// The copy of node 3 exchanges messages with the original of node 1.
    BesideRunningNode,
    /// The same, while the connections of both processes replace each other.
    ResetsLinks,
    /// The same, after the original of node 3 has stopped.
    ReplacesStoppedNode,
    /// The same, with copies of the files instead of snapshots.
    FileCopyReplacesStoppedNode,
}

/// Returns the originals, their view of the store, and copies whose links are still cut.
pub async fn start_copies_with_contact(
    launcher: &mut Launcher,
    contact: Contact,
) -> (Vec<Process>, Arc<FaultyStore>, Vec<Process>) {
    let store = connect_faulty_store(launcher);
    let (machines, mut originals) = launcher.create_cluster().await;
    create_streams(&originals[0], 0..STREAM_COUNT).await;
    wait_until_trimmed(&originals).await;
    sleep(Duration::from_secs(6)).await;
    let status = originals[0].node.get_cluster_status().await;

    let original_network = launcher.switch_to_new_network();
    launcher.node_stores.clear();
    launcher.lifecycle.gc_interval = Duration::from_millis(100);
    let links = (1..=3).flat_map(|source| (1..=3).map(move |destination| (source, destination)));
    launcher.add_faults(|faults| faults.cut_links.extend(links));
    let copies = launcher.start_nodes(&match contact {
        Contact::FileCopyReplacesStoppedNode => machines.each_ref().map(Machine::copy_files),
        _ => snapshot_machines(&machines),
    });
    if contact == Contact::Announcements {
        for index in (0..3).filter(|&index| Some(index as u32 + 1) != status.coordinator) {
            original_network.route_address(&copies[index]);
            wait_for_ownership(&copies[index..=index], Ownership::Owner).await;
            originals[index].claim_address();
            sleep(Duration::from_secs(3)).await;
        }
        return (originals, store, copies);
    }
    if matches!(contact, Contact::ReplacesStoppedNode | Contact::FileCopyReplacesStoppedNode) {
        originals.pop();
    }
    sleep(Duration::from_secs(2)).await;
    launcher.network.route_address(&originals[0]);
    launcher.add_faults(|faults| faults.cut_links.retain(|&link| link != (3, 1)));
    original_network.route_address(&copies[2]);
    for _ in 0..1000 {
        if contact == Contact::ResetsLinks {
            MessageDispatcher::new(originals[0].node.get_mailboxes().clone(), 0).report_link_reset(NodeId(3));
        }
        sleep(Duration::from_millis(1)).await;
    }
    copies[0].claim_address();
    originals.iter().for_each(Process::claim_address);
    if contact == Contact::ReplacesStoppedNode {
        let copy_network = std::mem::replace(&mut launcher.network, original_network);
        launcher.add_faults(|faults| faults.cut_links.extend([(1, 3), (2, 3)]));
        launcher.network = copy_network;
    }
    (originals, store, copies)
}

#[test]
fn delete_nothing_in_copy_that_has_heard_its_original() {
    for (contact, expected) in [
        (Contact::Announcements, Ownership::Superseded),
        (Contact::ReplacesStoppedNode, Ownership::Contested),
    ] {
        run_test(async |mut launcher| {
            let (originals, store, copies) = start_copies_with_contact(&mut launcher, contact).await;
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
            wait_for_ownership(&copies, expected).await;
            sleep(Duration::from_secs(5)).await;
            assert_eq!(
                Vec::from_iter(copy_objects(&launcher, 0).await.keys()),
                Vec::from_iter(objects.keys())
            );
        });
    }
}

/// The copy has started in isolation, and then reaches node 1.
#[test]
fn keep_address_of_running_node_beside_its_copy() {
    run_test(async |mut launcher| {
        let (machines, originals) = launcher.create_cluster().await;
        launcher.switch_to_new_network();
        let copy = launcher.start_node_at(3, "copy", &snapshot_machines(&machines)[2]).unwrap();
        copy.wait_for_router().await;
        launcher.network.route_address(&originals[0]);
        while !copy.task.is_finished() {
            assert_eq!(originals[0].node.get_addresses().find_address(NodeId(3)).unwrap(), "a3");
            sleep(Duration::from_millis(10)).await;
        }
        assert!(originals.iter().all(|process| !process.task.is_finished()));
    });
}

#[test]
fn refuse_appends_on_copy_that_has_heard_its_original() {
    for contact in [Contact::Announcements, Contact::BesideRunningNode, Contact::ResetsLinks] {
        run_test(async |mut launcher| {
            let (originals, _, copies) = start_copies_with_contact(&mut launcher, contact).await;
            append_text(&originals[0], "new").await.unwrap();
            launcher.clear_faults();
            assert_eq!(append_text(&copies[0], "old").await, None, "{contact:?}");
        });
    }
}
