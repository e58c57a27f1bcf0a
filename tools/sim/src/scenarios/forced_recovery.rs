//! `cluster recover` under load and random faults, and the return of the lost nodes.
//!
//! A recovery may discard acknowledged bytes, so this scenario has its own, weaker model of the streams:
//! no offset ever has two values, and only a recovery that announces a loss may cause one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tailwater_node::RecoveryError;
use tailwater_raft::get_epoch;
use tailwater_router::RouteError;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{
    Bytes, Expiry, LogIndex, NodeId, OffsetToken, Outcome, ReadRequest, ReadStart, StreamId, StreamInfo,
    StreamName,
};
use tokio::time::{Instant, sleep};

use crate::client::{Client, build_append, build_create};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::environment::Drive;
use crate::faults::{inject_matching_faults, move_and_return};
use crate::machine::Machine;
use crate::model::DURABILITY;
use crate::random::{draw_chance, draw_duration, draw_element, draw_range, draw_seed};
use crate::recoveries::{AnnouncedLoss, STREAM_IDS_PER_EPOCH};
use crate::run_state::{count_path, verify};
use crate::settings::Settings;
use crate::workloads::FeedWorkload;

const CHECK: &str = "forced recovery";
const APPENDS_PER_STREAM: usize = 12;
const RETRY_DELAY: Duration = Duration::from_millis(300);
/// Extends the faults before and after the recovery, so that a moved survivor publishes a position during them.
const SURVIVOR_RETURN_DELAY: Duration = Duration::from_secs(30);

/// How the survivor moves to a copy of its disk. Except with `Random`, no other node has a second disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SurvivorCopy {
    /// Like `Detectable`, in half of the seeds.
    Random,
    /// It moves unless the faults end before the recovery does, and returns once it has published a position.
    Detectable,
    /// Like `Detectable`, but without the random faults, which delay the recovery or the publication in most seeds.
    Directed,
    /// Like `Detectable`, but it may return before it has published a position.
    Undetectable,
}

/// What clients have seen of one incarnation.
struct Observed {
    name: StreamName,
    /// The byte at each offset, and when it was first seen.
    bytes: BTreeMap<u64, (u8, Instant)>,
}

#[derive(Default)]
struct History {
    streams: RefCell<BTreeMap<StreamId, Observed>>,
}

impl History {
    fn observe_bytes(&self, name: &StreamName, start: OffsetToken, data: &[u8]) {
        let mut streams = self.streams.borrow_mut();
        let create_stream = || Observed { name: name.clone(), bytes: BTreeMap::new() };
        let stream = streams.entry(start.stream_id).or_insert_with(create_stream);
        verify!(CHECK, stream.name == *name, "{name} has the ID of {}", stream.name);
        for (offset, &byte) in (start.offset.0..).zip(data) {
            let (first_byte, _) = *stream.bytes.entry(offset).or_insert((byte, Instant::now()));
            verify!(CHECK, first_byte == byte, "offset {offset} of {name} has had two values");
        }
    }

    /// Reads a whole stream, and returns its metadata if it exists.
    async fn read_stream(
        &self,
        client: &Client,
        name: &StreamName,
    ) -> Result<Option<StreamInfo>, RouteError> {
        let mut start = ReadStart::Beginning;
        loop {
            let (process, router) = client.draw_router().ok_or(RouteError::Unknown)?;
            let max_bytes = MAX_READ_PAGE_BYTES as u32;
            let request =
                ReadRequest { name: name.clone(), start, max_bytes, renews_ttl: false, subscribes: false };
            let result =
                client.send_request(&process, async move { router.submit_read(request).await }).await;
            let Ok(page) = result.ok_or(RouteError::Unknown)?? else { return Ok(None) };
            self.observe_bytes(name, page.info.build_token(page.offset), &page.data);
            let offset = page.offset + page.data.len() as u64;
            if offset == page.info.tail_offset {
                return Ok(Some(page.info));
            }
            start = ReadStart::At(page.info.build_token(offset));
        }
    }
}

/// Writes and reads one stream after another.
async fn run_client(client: Client, history: Rc<History>) {
    loop {
        let name = StreamName::parse(&format!("{:x}", draw_seed())).expect("the name is valid");
        for index in 0..APPENDS_PER_STREAM {
            if !client.wait_for_turn().await {
                return;
            }
            let Some((process, router)) = client.draw_router() else { continue };
            let data = Bytes::copy_from_slice(&draw_seed().to_le_bytes()[draw_range(0..4)..]);
            let operation = match index {
                0 => build_create(Expiry::Retention, data.clone()),
                _ => build_append(data.clone(), None, None),
            };
            let sent_name = name.clone();
            let end = match client
                .send_request(&process, async move { router.submit_write(sent_name, operation).await })
                .await
            {
                Some(Ok(Outcome::Created(info))) => info.build_token(info.tail_offset),
                Some(Ok(Outcome::Appended(acknowledgement))) => acknowledgement.end,
                Some(Ok(Outcome::Rejected(_))) => break,
                _ => continue,
            };
            history.observe_bytes(
                &name,
                OffsetToken { offset: end.offset - data.len() as u64, ..end },
                &data,
            );
            if draw_chance(0.2) {
                history.read_stream(&client, &name).await.ok();
            }
        }
    }
}

/// Repeats the command until it has nothing left to do. The operator knows which nodes are lost, and calls
/// `replace_lost_nodes` if the command demands that they start on empty disks.
async fn run_operator(cluster: &Cluster, lost_nodes: &[NodeId], mut replace_lost_nodes: impl FnMut()) {
    let deadline = Instant::now() + 2 * RECOVERY_TIMEOUT;
    loop {
        sleep(RETRY_DELAY).await;
        verify!(CHECK, Instant::now() < deadline, "the recovery did not finish");
        let Some(process) = draw_element(cluster.list_serving_processes()) else { continue };
        let node = process.get_node().clone();
        let plan = match process.run(async move { node.plan_recovery().await }).await {
            Some(Ok(plan)) => plan,
            Some(Err(RecoveryError::DisputedPosition(_))) => {
                replace_lost_nodes();
                continue;
            }
            _ => continue,
        };
        if plan.unreachable_nodes.iter().any(|node| !lost_nodes.contains(node)) {
            continue;
        }
        let losses = plan.groups.iter().filter_map(|planned| {
            let is_cut = planned.committed_index.is_some() || planned.last_entry.index == LogIndex::ZERO;
            if is_cut {
                Some(AnnouncedLoss::new(planned.group, None))
            } else {
                cluster.find_loss_of_old_disk(planned)
            }
        });
        let losses: Vec<_> = losses.collect();
        let is_lossless = losses.is_empty();
        cluster.recoveries.announce_losses(losses);
        let (node, plan_id) = (process.get_node().clone(), plan.plan_id);
        let result = process.run(async move { node.force_recovery(&plan_id).await }).await;
        tracing::info!(?result, ?plan.groups, "cluster recover");
        let Some(Ok(epoch)) = result else {
            count_path("recovery interrupted");
            continue;
        };
        cluster.recoveries.limit_announced_losses(epoch);
        if plan.groups.is_empty() {
            return;
        }
        count_path(if is_lossless { "recovery without loss" } else { "recovery forced" });
    }
}

/// Takes away a majority, or a minority while the others reboot. Then recovers, and lets them return.
async fn lose_quorum(cluster: &Rc<Cluster>, survivor_copy: SurvivorCopy) {
    let copies_survivor = survivor_copy != SurvivorCopy::Random;
    let survivor = Some(cluster.draw_leader()).filter(|leader| !leader.may_lack_data());
    // A node with a second disk is among the lost ones, so an older disk can return after the recovery.
    let (mut lost_machines, mut others): (Vec<_>, Vec<_>) =
        cluster.list_machines().into_iter().partition(|machine| machine.may_lack_data());
    let survivor = survivor.unwrap_or_else(|| others[0].clone());
    others.retain(|machine| machine.id != survivor.id);
    let (is_majority, other_count) = (draw_chance(0.7), lost_machines.len() + others.len());
    let lost_count = if is_majority { draw_range(other_count / 2 + 1..=other_count) } else { 1 };
    while lost_machines.len() < lost_count {
        lost_machines.push(others.swap_remove(draw_range(0..others.len())));
    }
    cluster.surviving_nodes.replace(others.iter().chain([&survivor]).map(|machine| machine.id).collect());
    // A leader that is cut off keeps entries that the others overwrite.
    let isolation = draw_chance(0.6).then(|| cluster.isolate_node(survivor.id));
    sleep(draw_duration(100, 5000)).await;
    let mut outages: Vec<_> = lost_machines.iter().map(Machine::hold_down).collect();
    for machine in &lost_machines {
        if draw_chance(0.5) { machine.cut_power() } else { machine.kill_process() }
    }
    others.iter().filter(|_| !is_majority).for_each(|machine| machine.cut_power());
    drop(isolation);
    sleep(draw_duration(1000, 6000)).await;

    let lost_nodes: Vec<_> = lost_machines.iter().map(|machine| machine.id).collect();
    let end_faults_later = async {
        sleep(cluster.settings.fault_duration).await;
        cluster.faults_ended.raise();
        std::future::pending().await
    };
    let replace_lost_nodes = || {
        for (machine, _outage) in lost_machines.iter().zip(outages.drain(..)) {
            count_path("operator replaces a lost node before the recovery");
            machine.replace_drive(Drive::default());
            machine.require_distrust();
        }
    };
    tokio::select! {
        biased;
        () = run_operator(cluster, &lost_nodes, replace_lost_nodes) => {}
        () = end_faults_later => {}
    }
    if copies_survivor || draw_chance(0.5) {
        let cluster = cluster.clone();
        cluster.clone().spawn_fault(async move { move_and_return(&cluster, &survivor).await });
    }
    sleep(draw_duration(10, 8000)).await;
    if let Some(machine) =
        draw_element(&lost_machines).filter(|_| is_majority && draw_chance(0.3) && !outages.is_empty())
    {
        machine.replace_drive(Drive::default());
        machine.require_distrust();
    }
    drop(outages);
    sleep(if copies_survivor { SURVIVOR_RETURN_DELAY } else { draw_duration(10, 8000) }).await;
}

async fn verify_streams(cluster: &Rc<Cluster>, history: &History) {
    let samples = cluster.list_serving_processes().into_iter().filter_map(|process| process.get_sample());
    let statuses = samples.flat_map(|sample| sample.groups.clone());
    let epochs: BTreeMap<_, _> = statuses.map(|status| (status.group, get_epoch(status.term))).collect();
    let describe_stream = |(&stream_id, stream): (&StreamId, &Observed)| {
        (stream_id, stream.name.clone(), stream.bytes.last_key_value().map_or(0, |(offset, _)| offset + 1))
    };
    let streams: Vec<_> = history.streams.borrow().iter().map(describe_stream).collect();
    let client = Client::new(cluster).remove_timeout();
    for (stream_id, name, observed_end) in streams {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let info = loop {
            match history.read_stream(&client, &name).await {
                Ok(info) => break info.filter(|info| info.stream_id == stream_id),
                Err(error) => {
                    verify!("read-back", Instant::now() < deadline, "{name}: {error:?}");
                }
            }
            sleep(RETRY_DELAY).await;
        };
        let group = name.get_group(cluster.settings.group_count);
        let epoch = ((stream_id.0 - 1) / STREAM_IDS_PER_EPOCH) as u32;
        let is_open = info.as_ref().is_some_and(|info| info.close_reason.is_none());
        verify!(CHECK, !is_open || epoch == epochs[&group], "{name} of epoch {epoch} is still open");
        let tail_offset = info.map(|info| info.tail_offset);
        if tail_offset.is_none_or(|offset| offset.0 < observed_end) {
            let streams = history.streams.borrow();
            let mut lost_bytes = streams[&stream_id].bytes.range(tail_offset.map_or(0, |offset| offset.0)..);
            let is_announced =
                lost_bytes.all(|(_, &(_, time))| cluster.recoveries.is_loss_announced(group, epoch, time));
            verify!(
                DURABILITY,
                is_announced && epoch < epochs[&group],
                "{name} of group {group} and epoch {epoch} had {observed_end} bytes, and now has {tail_offset:?}"
            );
            count_path("discarded bytes");
        }
    }
}

pub(super) async fn run_forced_recovery(survivor_copy: SurvivorCopy) {
    run_recovery(survivor_copy, false).await;
}

pub(super) async fn run_recovery_with_feeds() {
    run_recovery(SurvivorCopy::Random, true).await;
}

async fn run_recovery(survivor_copy: SurvivorCopy, has_feeds: bool) {
    let mut settings = Settings::draw_swarm();
    settings.replica_count = settings.replica_count.max(3);
    settings.node_count = settings.node_count.max(3);
    settings.fault_duration += match survivor_copy {
        SurvivorCopy::Random => Duration::ZERO,
        SurvivorCopy::Detectable | SurvivorCopy::Undetectable => SURVIVOR_RETURN_DELAY,
        SurvivorCopy::Directed => RECOVERY_TIMEOUT,
    };
    // The lost voters must not delete an object that the survivor refers to.
    settings.node.lifecycle = Default::default();
    settings.node.lifecycle.compaction_interval = draw_duration(200, 3000);
    let (cluster, history) = (Cluster::bootstrap(settings).await, Rc::new(History::default()));
    cluster.allows_undetectable_copies.set(survivor_copy == SurvivorCopy::Undetectable);
    for _ in 0..draw_range(2..6) {
        cluster.spawn_client(run_client(Client::new(&cluster), history.clone()));
    }
    let feed_workload = has_feeds.then(|| FeedWorkload::start(&cluster));
    let keeps_disks = move |name: &str| {
        let mut words = ["corrupt_file", "corrupt_hot_files", "roll_back", "wipe"]
            .into_iter()
            .chain((survivor_copy != SurvivorCopy::Random).then_some("duplicate"));
        !words.any(|word| name.contains(word))
    };
    if survivor_copy != SurvivorCopy::Directed {
        cluster.spawn_fault(inject_matching_faults(cluster.clone(), keeps_disks));
    }
    sleep(draw_duration(500, 5000)).await;
    lose_quorum(&cluster, survivor_copy).await;
    cluster.end_faults().await;
    // A wiped node, or a reboot while nodes were lost, can have stopped further groups.
    run_operator(&cluster, &[], || ()).await;
    if has_feeds {
        FeedWorkload::remove_blocked_feed(&cluster).await;
    }
    cluster.verify_recovery().await;
    verify_streams(&cluster, &history).await;
    if let Some(workload) = feed_workload {
        workload.verify_events(&cluster).await;
    }
}
