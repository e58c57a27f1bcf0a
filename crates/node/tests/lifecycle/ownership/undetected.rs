//! Known issues: each test is expected to fail. journal/bugs/undetectable-copies.md shows why.

use std::time::Duration;

use tailwater_tiering::{
    Arbiter, Continuity, Lineage, OwnerListing, OwnerSessionId, Ownership, OwnershipAction,
};
use tailwater_types::{OffsetToken, Outcome};
use tokio::time::sleep;

use super::{
    STREAM_COUNT, copy_machines, create_cluster_without_heartbeats, create_tiered_cluster, wait_for_ownership,
};
use crate::cluster::{Process, run_test};
use crate::failover::build_append;
use crate::forced_recovery::{get_stream_info, recover_groups};
use crate::store_binding::connect_faulty_store;
use crate::{build_name, create_streams};

/// Returns the end of the append if it is acknowledged.
async fn append_text(process: &Process, text: &'static str) -> Option<OffsetToken> {
    match process.wait_for_router().await.submit_write(build_name(0), build_append(text)).await {
        Ok(Outcome::Appended(acknowledgement)) => Some(acknowledgement.end),
        _ => None,
    }
}

#[test]
#[should_panic(expected = "an offset has two values")]
fn refuse_appends_on_running_old_machines_without_bucket() {
    run_test(async |mut launcher| {
        let store = connect_faulty_store(&mut launcher);
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        store.state.lock().is_down = true;
        launcher.switch_to_new_network();
        launcher.node_stores.clear();
        let moved = launcher.start_nodes(&copy_machines(&machines));
        let end = append_text(&moved[0], "new").await.unwrap();
        assert_ne!(append_text(&originals[0], "old").await, Some(end), "an offset has two values");
    });
}

#[test]
#[should_panic(expected = "an offset has two values")]
fn refuse_appends_on_snapshots_newer_than_all_evidence_in_bucket() {
    run_test(async |mut launcher| {
        let (machines, originals) = create_tiered_cluster(&mut launcher).await;
        let snapshots = copy_machines(&machines);
        let end = append_text(&originals[0], "new").await.unwrap();
        drop(originals);
        let copies = launcher.start_nodes(&snapshots);
        assert_ne!(append_text(&copies[0], "old").await, Some(end), "an offset has two values");
    });
}

#[test]
#[should_panic(expected = "two copies own the bucket")]
fn notice_copy_of_coordinator_with_its_memory() {
    let write_heartbeat = |arbiter: &mut Arbiter, lineage: Lineage, listing: &mut OwnerListing| match arbiter
        .plan_action(lineage, Continuity::Running, listing, true)
    {
        OwnershipAction::Heartbeat(lineage, ownership) => {
            listing.heartbeats.push(lineage.get_last_heartbeat());
            (lineage, ownership)
        }
        action => panic!("{action:?}"),
    };
    let (mut original, mut listing) = (Arbiter::new(0, Duration::MAX, OwnerSessionId(1)), Default::default());
    let (lineage, _) = write_heartbeat(&mut original, Lineage::default(), &mut listing);
    // Both copies act on the same listing, and so write the same key.
    let (mut copy, mut copy_listing) = (original.clone(), listing.clone());
    let (copy_lineage, _) = write_heartbeat(&mut copy, lineage.clone(), &mut copy_listing);
    write_heartbeat(&mut original, lineage, &mut listing);
    let (_, ownership) = write_heartbeat(&mut copy, copy_lineage, &mut listing);
    assert_ne!(ownership, Ownership::Owner, "two copies own the bucket");
}

/// An idle cluster of release 0.1 sends no request to the bucket, so this test needs no process for it.
#[test]
#[should_panic(expected = "the copy owns the bucket")]
fn refuse_claim_beside_idle_release_0_1() {
    run_test(async |mut launcher| {
        let machines = create_cluster_without_heartbeats(&mut launcher).await;
        let copies = launcher.start_nodes(&copy_machines(&machines));
        wait_for_ownership(&copies, Ownership::Unclaimed).await;
        copies[0].node.claim_intact_bucket().await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert_ne!(copies[0].node.get_bucket_ownership(), Some(Ownership::Owner), "the copy owns the bucket");
    });
}

#[test]
#[should_panic(expected = "the original is fenced")]
fn serve_original_after_recovery_of_its_copy() {
    run_test(async |mut launcher| {
        let (machines, _) = create_tiered_cluster(&mut launcher).await;
        let copy = launcher.start_node(1, &copy_machines(&machines)[0]).unwrap();
        sleep(Duration::from_secs(2)).await;
        recover_groups(&launcher, &copy).await;
        drop(copy);
        let originals = launcher.start_nodes(&machines);
        assert!(append_text(&originals[0], "more").await.is_some(), "the original is fenced");
    });
}

#[test]
#[should_panic(expected = "an acknowledged append is cut")]
fn keep_acknowledged_append_whose_commit_survivor_has_not_saved() {
    run_test(async |mut launcher| {
        let (machines, mut processes) = launcher.create_cluster().await;
        // Every quorum includes node 1.
        processes.pop();
        create_streams(&processes[0], 0..STREAM_COUNT).await;
        sleep(Duration::from_secs(6)).await;
        let end = append_text(&processes[0], "last").await.unwrap();
        drop(processes);
        let survivor = launcher.start_node(1, &machines[0]).unwrap();
        sleep(Duration::from_secs(2)).await;
        recover_groups(&launcher, &survivor).await;
        assert_eq!(
            get_stream_info(&survivor, 0).await.tail_offset,
            end.offset,
            "an acknowledged append is cut"
        );
    });
}
