//! A tail of every stream on every node, while leaders change and one node at a time falls behind.
//!
//! A router repairs a gap when the next event arrives. So each stream gets its next append only once the tails have
//! the previous one, and a skipped event stays visible.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join_all, pending, poll_fn};
use tailwater_node::Budgets;
use tailwater_replication::ShardStats;
use tailwater_router::{ClientClass, TailItem};
use tailwater_types::{
    Bytes, Expiry, IncarnationCondition, MetadataUpdate, MetadataVersion, NodeId, OffsetToken, Operation,
    Outcome, ReadStart, StreamName, StreamOffset,
};
use tokio::time::{Instant, sleep};

use crate::client::{Client, build_create};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::{Resource, hang_disk, slow_down_resource, transfer_leadership};
use crate::model::{DURABILITY, Stream};
use crate::process::Process;
use crate::random::{draw_chance, draw_duration, draw_option, draw_range};
use crate::run_state::{add_path_count, count_path, verify};
use crate::settings::Settings;
use crate::signal::FaultGuard;
use crate::workloads::{TailReader, append_record, retry_until_answered};

/// Far below the interval of heartbeats, so only a commit notice can meet it.
const HEALTHY_DELIVERY_TIMEOUT: Duration = Duration::from_millis(100);
/// Covers a follower's lease of 3.8 s, one attempt of 1.5 s at it, and [`MAX_INPUT_DELAY_MS`] at a leader.
const FAULTY_DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_INPUT_DELAY_MS: u64 = 3000;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Covers the first route map, or the return of all groups to their preferred leaders.
const SETTLING_TIME: Duration = Duration::from_secs(3);
const FAULT_COUNT: usize = 3;

struct TailedStream {
    stream: Rc<Stream>,
    /// The next offset of each node's tail.
    tail_offsets: Vec<(NodeId, Rc<Cell<StreamOffset>>)>,
}

pub(super) async fn run_replica_tails() {
    let cluster = Cluster::bootstrap(draw_settings()).await;
    sleep(SETTLING_TIME).await;
    let streams = join_all((0..cluster.settings.stream_count).map(|_| open_tails(&cluster))).await;
    let processes = cluster.list_serving_processes();
    verify_delivery(&cluster, &streams, &processes, FAULTY_DELIVERY_TIMEOUT).await;
    verify_transfers(&cluster).await;
    verify_delivery(&cluster, &streams, &processes, HEALTHY_DELIVERY_TIMEOUT).await;
    for _ in 0..FAULT_COUNT {
        verify_fault(&cluster, &streams).await;
        verify_delivery(&cluster, &streams, &processes, FAULTY_DELIVERY_TIMEOUT).await;
    }
    let read_count = sum_shard_stats(&cluster, |stats| stats.follower_read_count).await;
    verify!("coverage", read_count > 0, "no follower has served a read");
    cluster.verify_recovery().await;
}

fn draw_settings() -> Settings {
    let (node_count, replica_count) = draw_option(&[(3, 3), (3, 3), (4, 3), (6, 3), (6, 3), (5, 5)]);
    let mut settings = Settings {
        node_count,
        replica_count,
        group_count: draw_range(1..=4),
        stream_count: draw_range(1..=4),
        ..Settings::create_production_like()
    };
    if draw_chance(0.5) {
        // A follower then needs a snapshot before its lease ends.
        settings.node.tuning.budgets = Some(Budgets { log_bytes: 16 << 10, ..settings.node.get_budgets() });
    }
    settings
}

fn create_client(cluster: &Rc<Cluster>, process: &Rc<Process>) -> Client {
    Client { process: Some(process.clone()), ..Client::new(cluster) }
}

async fn append_with_retries(client: &Client, stream: &Stream) {
    retry_until_answered("availability", stream, RECOVERY_TIMEOUT, async || {
        append_record(client, stream).await
    })
    .await;
}

async fn sum_shard_stats(cluster: &Cluster, get_count: impl Fn(&ShardStats) -> u64) -> u64 {
    let mut sum = 0;
    for process in cluster.list_serving_processes() {
        sum += process.get_node().get_stats().await.shards.iter().map(&get_count).sum::<u64>();
    }
    sum
}

async fn open_tails(cluster: &Rc<Cluster>) -> TailedStream {
    let stream = cluster.add_stream(Expiry::Retention, false);
    append_with_retries(&Client::new(cluster), &stream).await;
    let start_tail = |process: Rc<Process>| {
        let offset = Rc::<Cell<StreamOffset>>::default();
        process.spawn(follow_stream(create_client(cluster, &process), stream.clone(), offset.clone()));
        (process.node_id, offset)
    };
    TailedStream {
        tail_offsets: cluster.list_serving_processes().into_iter().map(start_tail).collect(),
        stream,
    }
}

/// Resumes at `offset` after a failure, as a client does.
async fn follow_stream(client: Client, stream: Rc<Stream>, offset: Rc<Cell<StreamOffset>>) {
    let stream_id = stream.model.borrow().floor.version.stream_id;
    let read_items = async {
        while let Some((_, router)) = client.draw_router() {
            let start = ReadStart::At(OffsetToken { stream_id, offset: offset.get() });
            if let Some(mut reader) = TailReader::open(&router, &stream, start).await {
                while reader.read_item().await {
                    offset.set(reader.get_next_offset());
                }
            }
            sleep(10 * POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        () = client.cluster.clients_ended.wait_until_raised() => {}
        () = read_items => {}
    }
}

/// Appends to each stream. A read on each of `processes` must see that, and their tails within `max_delay`.
async fn verify_delivery(
    cluster: &Rc<Cluster>,
    streams: &[TailedStream],
    processes: &[Rc<Process>],
    max_delay: Duration,
) {
    let verify_stream = async |TailedStream { stream, tail_offsets }: &TailedStream| {
        sleep(draw_duration(1, 300)).await;
        append_with_retries(&create_client(cluster, &draw_option(processes)), stream).await;
        let (end_offset, deadline) =
            (stream.model.borrow().floor.version.tail_offset, Instant::now() + max_delay);
        // A read also brings the commit to its follower.
        let readers = processes.iter().filter(|_| draw_chance(0.3)).map(async |process| {
            create_client(cluster, process).submit_read(stream, ReadStart::Tail, 0).await.ok();
        });
        let is_checked = |node| processes.iter().any(|process| process.node_id == node);
        let wait_for_tails = async {
            while let Some((node, offset)) =
                tail_offsets.iter().find(|(node, offset)| is_checked(*node) && offset.get() < end_offset)
            {
                verify!(
                    "bounded delivery",
                    Instant::now() < deadline,
                    "{}: the tail on node {node} is at {} of {end_offset} after {max_delay:?}",
                    stream.name,
                    offset.get()
                );
                sleep(POLL_INTERVAL).await;
            }
        };
        futures::join!(join_all(readers), wait_for_tails);
    };
    join_all(streams.iter().map(verify_stream)).await;
}

/// All tails are idle, so any read would be a resubscription.
async fn verify_transfers(cluster: &Cluster) {
    sleep(SETTLING_TIME).await;
    let read_count = sum_shard_stats(cluster, |stats| stats.read_count).await;
    let election_count = sum_shard_stats(cluster, |stats| stats.won_election_count).await;
    for _ in 0..draw_range(10..30) {
        transfer_leadership(cluster);
        sleep(draw_duration(20, 1000)).await;
    }
    sleep(SETTLING_TIME).await;
    let election_count = sum_shard_stats(cluster, |stats| stats.won_election_count).await - election_count;
    let read_count = sum_shard_stats(cluster, |stats| stats.read_count).await - read_count;
    verify!("no resubscription", read_count == 0, "{election_count} transfers caused {read_count} reads");
    add_path_count("transfer under idle tails", election_count);
}

/// The tails must recover while the fault lasts. Those on the victim must too, if only its disk is faulty.
async fn verify_fault(cluster: &Rc<Cluster>, streams: &[TailedStream]) {
    let mut processes = cluster.list_serving_processes();
    let victim = processes.swap_remove(draw_range(0..processes.len()));
    let client = create_client(cluster, &draw_option(&processes));
    let keep_ttl_streams = async {
        futures::join!(tail_ttl_stream(&client, &victim), tail_stream_with_new_ttl(&client, &victim));
        pending().await
    };
    let filler_stream = cluster.add_stream(Expiry::Retention, false);
    let (has_load, think_time) = (draw_chance(0.5), draw_duration(5, 50));
    let append_continuously = async {
        loop {
            append_record(&client, &filler_stream).await.ok();
            sleep(think_time).await;
        }
    };
    let inject_fault = async {
        sleep(draw_duration(50, 2000)).await;
        let (_fault, is_disk_fault) = start_fault(cluster, &victim);
        processes.extend(is_disk_fault.then(|| victim.clone()));
        if draw_chance(0.3) {
            return sleep(draw_duration(500, 3000)).await;
        }
        let end_time = Instant::now() + draw_duration(1000, 12_000);
        while Instant::now() < end_time {
            verify_delivery(cluster, streams, &processes, FAULTY_DELIVERY_TIMEOUT).await;
        }
        count_path("tails delivered during a fault");
    };
    tokio::select! {
        biased;
        () = keep_ttl_streams => {}
        () = append_continuously, if has_load => {}
        () = async { inject_fault.await; sleep(SETTLING_TIME).await } => {}
    }
}

/// Returns the fault, and whether it concerns only the disk.
fn start_fault(cluster: &Rc<Cluster>, victim: &Process) -> (FaultGuard, bool) {
    let (node, kind) = (victim.node_id, draw_range(0..7));
    let machine = cluster.find_machine(node).expect("the process has a machine");
    tracing::info!(%node, kind, "follower fault");
    let inbound_paths = cluster.list_paths(|_, destination| destination == node);
    match kind {
        0 => (cluster.isolate_node(node), false),
        1 => (cluster.block_paths(inbound_paths), false),
        2 => (cluster.delay_paths(inbound_paths, draw_duration(300, MAX_INPUT_DELAY_MS)), false),
        3 => {
            let leader = cluster.draw_leader().id;
            let is_blocked =
                |source, destination| [(node, leader), (leader, node)].contains(&(source, destination));
            (cluster.block_paths(cluster.list_paths(is_blocked)), false)
        }
        4 => (hang_disk(machine), true),
        5 => (slow_down_resource(cluster, machine, Resource::Disk, draw_duration(30, 1500)), true),
        _ => {
            // That is less than the node reserves.
            let files = machine.get_drive().files.clone();
            files.set_capacity(files.get_used_bytes() + (64 << 20));
            (FaultGuard::new(move || files.set_capacity(u64::MAX)), true)
        }
    }
}

/// Keeps a stream from expiring with only a tail on `victim`. The model checks that.
async fn tail_ttl_stream(client: &Client, victim: &Rc<Process>) -> Option<()> {
    let stream = client.cluster.add_stream(Expiry::IdleSeconds(draw_range(2..=4)), false);
    append_with_retries(client, &stream).await;
    let (process, router) = create_client(&client.cluster, victim).draw_router()?;
    let mut reader = TailReader::open(&router, &stream, ReadStart::Tail).await?;
    reader.count_toward_ttl(process, Duration::ZERO);
    while reader.read_item().await {}
    Some(())
}

/// Gives a short TTL to a stream whose only tail is on `victim`, so that its leader may know of no subscriber.
async fn tail_stream_with_new_ttl(client: &Client, victim: &Rc<Process>) -> Option<()> {
    let (_, router) = client.draw_router()?;
    let name = StreamName::parse(&format!("updated-{}", draw_range(0..u32::MAX))).expect("the name is valid");
    let create = build_create(Expiry::Retention, Bytes::new());
    let Ok(Outcome::Created(info)) = router.submit_write(name.clone(), create).await else { return None };
    let (_, tail_router) = create_client(&client.cluster, victim).draw_router()?;
    let mut tail = tail_router.open_tail(name.clone(), ReadStart::Tail).await.ok()?.ok()?;
    let update_ttl = async {
        sleep(draw_duration(1, 3000)).await;
        let update = MetadataUpdate {
            expected_version: MetadataVersion(0),
            attributes: None,
            expiry: Expiry::IdleSeconds(1),
        };
        let (operation, condition) =
            (Operation::UpdateMetadata(update), IncarnationCondition::Equals(info.stream_id));
        let (result, _) = router
            .submit_conditional_write(name.clone(), operation, Some(condition), ClientClass::Busy)
            .await;
        if let Ok(Outcome::MetadataUpdated(_)) = result {
            count_path("short TTL given under a tail");
        }
    };
    let read_item = async {
        let item = poll_fn(|context| tail.poll_next(context)).await;
        verify!(DURABILITY, matches!(item, TailItem::Failed(_)), "{name}: the tail got {item:?}");
    };
    futures::join!(update_ttl, read_item);
    Some(())
}
