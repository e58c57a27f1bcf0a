//! Tables that the bucket loses, or that a forced recovery needs although a merge has replaced them.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use tailwater_archive::has_table_trailer;
use tailwater_router::TailItem;
use tailwater_storage::Disk;
use tailwater_types::{Bytes, Expiry, Operation, Outcome, ReadStart, StreamError, StreamName};
use tokio::time::{sleep, timeout};

use super::{
    ArchivedStreams, CHECK, add_streams, check_archived_count, find_archive_state, start_archived_cluster,
    verify_stream,
};
use crate::client::{Client, build_create};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::machine::Machine;
use crate::model::Stream;
use crate::random::{draw_chance, draw_duration, draw_option};
use crate::run_state::{count_path, verify};
use crate::signal::wait_until;
use crate::workloads::{append_record, retry_until_answered};

pub(super) fn list_tables(cluster: &Cluster) -> BTreeSet<Bytes> {
    cluster.bucket.lock_state().objects.values().filter(|bytes| has_table_trailer(bytes)).cloned().collect()
}

fn allow_repairs(cluster: &Cluster) {
    let mut state = cluster.bucket.lock_state();
    state.repairable_objects = state.objects.clone();
    state.repairable_objects.retain(|_, bytes| has_table_trailer(bytes));
}

fn clear_table_cache(machine: &Machine) {
    let files = &machine.get_drive().files;
    for name in files.list_files("archive").unwrap_or_default() {
        files.remove_file(&format!("archive/{name}")).expect("the disk has no fault");
    }
}

async fn accept_loss(cluster: &Cluster) {
    loop {
        let process = draw_option(&cluster.list_serving_processes());
        let node = process.get_node().clone();
        match process.run(async move { node.claim_bucket(true).await }).await {
            Some(Ok(())) => return,
            result => tracing::info!(?result, "cluster claim-bucket --accept-loss"),
        }
        sleep(Duration::from_secs(1)).await;
    }
}

/// Submits `operation` without the model, which knows neither of an accepted loss nor of a discarded entry.
pub(super) async fn submit_unchecked_write(
    client: &Client,
    stream: &Stream,
    operation: Operation,
) -> Outcome {
    retry_until_answered(CHECK, stream, RECOVERY_TIMEOUT, async || {
        let (_, router) = client.draw_router().expect("a node serves");
        router.submit_write(stream.name.clone(), operation.clone()).await
    })
    .await
}

async fn list_names(client: &Client, stream: &Stream) -> BTreeSet<StreamName> {
    let (mut names, mut after) = (BTreeSet::new(), None);
    loop {
        let list_page = async || {
            let (_, router) = client.draw_router().expect("a node serves");
            router.list_streams("".into(), after.clone(), 1000, false).await
        };
        let listing = retry_until_answered(CHECK, stream, RECOVERY_TIMEOUT, list_page).await;
        names.extend(listing.streams.into_iter().map(|stream| stream.name));
        after = listing.next_after;
        if after.is_none() {
            return names;
        }
    }
}

/// The bucket loses all tables, and only one replica has them. No stream is lost, even if the operator accepts that.
pub(in crate::scenarios) async fn run_cached_tables() {
    let (client, streams) = start_archived_cluster(&[Expiry::Retention; 8], |_| {}).await;
    let (cluster, leader) = (&client.cluster, client.cluster.draw_leader());
    verify!(CHECK, !list_tables(cluster).is_empty(), "the bucket has no table");
    allow_repairs(cluster);
    let holder = cluster.draw_machine();
    count_path(if holder.id == leader.id {
        "table repaired by the leader"
    } else {
        "table repaired by a follower"
    });
    let outage = (holder.id != leader.id && draw_chance(0.5)).then(|| cluster.isolate_node(holder.id));
    cluster.bucket.lose_objects(has_table_trailer).await;
    cluster
        .list_machines()
        .iter()
        .filter(|machine| machine.id != holder.id)
        .for_each(|machine| clear_table_cache(machine));
    if outage.is_some() {
        accept_loss(cluster).await;
        sleep(Duration::from_secs(30)).await;
        count_path("loss accepted while the only copy is unreachable");
    }
    drop(outage);
    join_all(streams.iter().map(|(stream, append)| verify_stream(&client, stream, append))).await;
    cluster.verify_recovery().await;
}

/// Returns the streams that are refused, and the others. The model fails a stream that is missing or outdated.
async fn partition_by_refusal(
    client: &Client,
    streams: ArchivedStreams,
) -> (ArchivedStreams, ArchivedStreams) {
    let reads = streams.iter().map(|(stream, _)| client.submit_read(stream, ReadStart::Tail, 0));
    let mut results = join_all(reads).await.into_iter();
    streams.into_iter().partition(|_| results.next().is_some_and(|result| result.is_err()))
}

/// The newest tables are lost, and no node has them. Their streams are refused until the operator accepts the loss, and
/// are then absent, also if an older table has an earlier state. No other stream changes.
pub(in crate::scenarios) async fn run_lost_tables() {
    let (client, mut streams) = start_archived_cluster(&[Expiry::Retention; 24], |node| {
        node.lifecycle.archive_cache_bytes = Some(0);
        // Passes are further apart than the operator waits.
        node.lifecycle.archive_delay = Duration::from_secs(draw_option(&[1, 1, 1, 600]));
    })
    .await;
    let (cluster, older_tables) = (&client.cluster, list_tables(&client.cluster));
    // This must not cover the later loss.
    accept_loss(cluster).await;
    let changed_stream = draw_option(&streams).0;
    retry_until_answered(CHECK, &changed_stream, RECOVERY_TIMEOUT, async || {
        append_record(&client, &changed_stream).await
    })
    .await;
    streams.extend(add_streams(&client, &[Expiry::Retention; 3]).await);
    let (process, router) = client.draw_router().expect("a node serves");
    let tail = router.open_tail(changed_stream.name.clone(), ReadStart::Tail).await;
    let mut tail = tail.expect("the group serves").expect("the stream exists");
    super::wait_until_archived(cluster, streams.len()).await;
    cluster.bucket.lose_objects(|bytes| has_table_trailer(bytes) && !older_tables.contains(bytes)).await;
    let (lost_streams, intact_streams) = partition_by_refusal(&client, streams).await;
    let is_lost = |stream: &Rc<Stream>| lost_streams.iter().any(|(lost, _)| Rc::ptr_eq(lost, stream));
    verify!(CHECK, is_lost(&changed_stream), "{} was read without its table", changed_stream.name);
    sleep(Duration::from_secs(30)).await;
    for (stream, _) in &lost_streams {
        let result = client.submit_write(stream, build_create(stream.expiry, Bytes::new())).await;
        verify!(CHECK, result.is_err(), "the creation of {} gave {result:?}", stream.name);
    }

    accept_loss(cluster).await;
    if draw_chance(0.5) {
        sleep(draw_duration(1, 10_000)).await;
        cluster.draw_leader().kill_process();
    }
    let names = list_names(&client, &changed_stream).await;
    let expected_names: BTreeSet<_> = intact_streams.iter().map(|(stream, _)| stream.name.clone()).collect();
    verify!(CHECK, names == expected_names, "listed {names:?}; expected {expected_names:?}");
    wait_until(CHECK, RECOVERY_TIMEOUT, || check_archived_count(cluster, intact_streams.len())).await;
    let item = timeout(RECOVERY_TIMEOUT, poll_fn(|context| tail.poll_next(context))).await;
    let has_ended = matches!(item, Ok(TailItem::Deleted | TailItem::Failed(_))) || process.exited.is_raised();
    verify!(CHECK, has_ended, "the tail of {} got {item:?}", changed_stream.name);
    drop(tail);
    for (stream, append) in &lost_streams {
        let outcome = submit_unchecked_write(&client, stream, append.clone()).await;
        verify!(CHECK, outcome == Outcome::Rejected(StreamError::NotFound), "{}: {outcome:?}", stream.name);
        let outcome =
            submit_unchecked_write(&client, stream, build_create(stream.expiry, Bytes::new())).await;
        verify!(CHECK, matches!(outcome, Outcome::Created(_)), "{}: {outcome:?}", stream.name);
    }
    cluster.streams.borrow_mut().retain(|stream| !is_lost(stream));
    (!intact_streams.is_empty()).then(|| count_path("stream kept beside a lost table"));
    join_all(intact_streams.iter().map(|(stream, append)| verify_stream(&client, stream, append))).await;
    cluster.verify_recovery().await;
}

/// Two voters merge all runs while the third is down, and are then lost. The third still finds its tables within their
/// grace period. After that, the plan reports them, and its cache brings them back.
pub(in crate::scenarios) async fn run_outdated_survivor() {
    let (archive_delay, is_grace_over) = (Duration::from_secs(40), draw_chance(0.5));
    let (client, streams) = start_archived_cluster(&[Expiry::Retention; 8], |node| {
        node.lifecycle.archive_delay = archive_delay;
        node.lifecycle.archive_cache_bytes = (!is_grace_over).then_some(0);
    })
    .await;
    let (cluster, survivor) = (&client.cluster, client.cluster.draw_machine());
    allow_repairs(cluster);
    let survivor_outage = survivor.hold_down();
    survivor.kill_process();
    for (stream, _) in &streams[..4] {
        submit_unchecked_write(&client, stream, Operation::Delete).await;
    }
    let check_merge = || match find_archive_state(&cluster.list_serving_processes()[0]) {
        archive if archive.merged_marker_count > 0 => Ok(()),
        archive => Err(format!("no merge in {archive:?}")),
    };
    wait_until(CHECK, RECOVERY_TIMEOUT, check_merge).await;
    sleep(archive_delay * if is_grace_over { 3 } else { 1 }).await;
    let mut lost_machines = cluster.list_machines();
    lost_machines.retain(|machine| machine.id != survivor.id);
    let outages: Vec<_> = lost_machines.iter().map(Machine::hold_down).collect();
    lost_machines.iter().for_each(|machine| machine.kill_process());
    cluster.surviving_nodes.replace(vec![survivor.id]);
    drop(survivor_outage);
    sleep(Duration::from_secs(15)).await;

    let process = survivor.get_serving_process().expect("the survivor has started");
    let node = process.get_node().clone();
    let recover = async move {
        let plan = node.plan_recovery().await?;
        node.force_recovery(&plan.plan_id).await.map(|_| plan.missing_objects)
    };
    let result = process.run(recover).await;
    let is_expected = matches!(&result, Some(Ok(paths)) if paths.is_empty() != is_grace_over);
    verify!(CHECK, is_expected, "the recovery gave {result:?} with is_grace_over {is_grace_over}");
    count_path(if is_grace_over { "deleted tables reported" } else { "replaced tables recovered" });
    drop(outages);
    cluster.wait_for_rejoin().await;
    // The deletions are discarded, and every receipt remains.
    for (stream, append) in &streams {
        let outcome = submit_unchecked_write(&client, stream, append.clone()).await;
        verify!(CHECK, matches!(outcome, Outcome::Duplicate(_)), "{}: {outcome:?}", stream.name);
    }
    wait_until(CHECK, RECOVERY_TIMEOUT, || check_archived_count(cluster, streams.len())).await;
    let check_tables = || cluster.invariants.check_archive(cluster);
    wait_until(CHECK, RECOVERY_TIMEOUT, check_tables).await;
}
