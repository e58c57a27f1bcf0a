//! Reports slow and refused requests to their groups, whose leaders would otherwise take those streams for idle and let
//! their TTLs and writer timeouts fire.
//!
//! Reports overtake the requests on a congested link, so their own bandwidth is bounded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tailwater_types::{AwaitedRetries, ClusterVersion, GroupId, Message, Request, StreamName};

use super::{Entry, Requests, State};
use crate::RouterHandle;
use crate::config::Millis;
use crate::unnamed_waits::UnnamedWaits;

const REPORT_INTERVAL: Millis = 100;
/// A stream is reported once in this time. A report protects it for twice as long.
const REPETITION_INTERVAL: Millis = 2_000;
/// A shorter wait for a leader, for credit or for a reply is not reported.
pub const MIN_REPORTED_WAIT: Millis = 300;
/// The limit for each [`REPETITION_INTERVAL`]. The groups of further streams are reported without names.
const MAX_NAME_BYTES: usize = 64 << 10;
const NAME_OVERHEAD_BYTES: usize = 8;

/// The group, whether the request would restart a writer timeout, and the stream. `None` stands for all streams.
type DelayKey = (GroupId, bool, Option<StreamName>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReportState {
    Due,
    Sent,
    /// The stream was delayed again after its report.
    DueInNextInterval,
}

#[derive(Clone, Copy)]
struct AwaitedRetry {
    /// The stream is reported until this time.
    retry_time: Millis,
    /// The `retry_time` of the last [`AwaitedRetries`] with this stream.
    announced_time: Millis,
}

/// The streams with a delayed request in the current [`REPETITION_INTERVAL`].
#[derive(Default)]
pub(super) struct DelayedStreams {
    states: FxHashMap<DelayKey, ReportState>,
    name_bytes: usize,
    /// The streams that have left `states`, each for one [`REPETITION_INTERVAL`] until the given time. The client of a
    /// refused request may not have retried yet, so a lost report of such a stream is repeated too.
    ended_delays: VecDeque<(Millis, DelayKey)>,
    ended_name_bytes: usize,
    /// Whether the next interval begins after a possible loss of reports.
    is_repetition_requested: bool,
    /// The refused requests whose clients were told to wait.
    awaited_retries: FxHashMap<DelayKey, AwaitedRetry>,
    awaited_name_bytes: usize,
    /// All groups are reported without names until after this time.
    unknown_refusal_end: Option<Millis>,
    /// The `unknown_refusal_end` of the last [`AwaitedRetries`] without names.
    announced_unknown_refusal_end: Millis,
    unnamed_waits: UnnamedWaits,
    next_announcement_time: Millis,
    next_report_time: Millis,
    next_repetition_time: Millis,
}

fn count_name_bytes((_, _, name): &DelayKey) -> usize {
    name.as_ref().map_or(0, |name| name.as_str().len() + NAME_OVERHEAD_BYTES)
}

fn compute_delay_seconds(retry_time: Millis, now: Millis) -> u8 {
    (retry_time - now).div_ceil(1000).try_into().unwrap_or(u8::MAX)
}

impl DelayedStreams {
    pub(super) fn add_request(&mut self, entry: &Entry) {
        match &entry.request {
            Request::Write(command) if command.operation.can_restart_timers() => {
                self.add_key((entry.group, true, Some(command.name.clone())));
            }
            Request::Read(read) if read.renews_ttl => {
                self.add_key((entry.group, false, Some(read.name.clone())))
            }
            _ => {}
        }
    }

    fn add_key(&mut self, key: DelayKey) {
        let byte_count = count_name_bytes(&key);
        match self.states.get_mut(&key) {
            Some(ReportState::Due) => {}
            Some(state) => *state = ReportState::DueInNextInterval,
            None if self.name_bytes + byte_count > MAX_NAME_BYTES => self.add_key((key.0, key.1, None)),
            None => {
                self.name_bytes += byte_count;
                self.states.insert(key, ReportState::Due);
            }
        }
    }

    fn add_awaited_retry(&mut self, key: DelayKey, retry_time: Millis) {
        let byte_count = count_name_bytes(&key);
        match self.awaited_retries.get_mut(&key) {
            Some(retry) => retry.retry_time = retry_time.max(retry.retry_time),
            None if self.awaited_name_bytes + byte_count > MAX_NAME_BYTES => {
                self.add_awaited_retry((key.0, key.1, None), retry_time)
            }
            None => {
                self.awaited_name_bytes += byte_count;
                self.awaited_retries.insert(key, AwaitedRetry { retry_time, announced_time: 0 });
            }
        }
    }

    /// Makes the next report repeat the streams that are or were just delayed, because the last one may have been lost.
    pub(super) fn request_repetition(&mut self) {
        self.is_repetition_requested = true;
        self.next_repetition_time = self.next_repetition_time.min(self.next_report_time + REPORT_INTERVAL);
        self.next_announcement_time = self.next_announcement_time.min(self.next_repetition_time);
    }

    fn begin_interval(&mut self, now: Millis) {
        let mut retries = std::mem::take(&mut self.awaited_retries);
        retries.keys().for_each(|key| self.add_key(key.clone()));
        retries.retain(|_, retry| retry.retry_time > now);
        retries.shrink_to_fit();
        self.awaited_name_bytes = retries.keys().map(count_name_bytes).sum();
        self.awaited_retries = retries;
        while let Some((_, key)) = self.ended_delays.pop_front_if(|(end_time, _)| *end_time <= now) {
            self.ended_name_bytes -= count_name_bytes(&key);
        }
        let has_ended =
            |_: &_, state: &mut _| std::mem::replace(state, ReportState::Due) == ReportState::Sent;
        for (key, _) in self.states.extract_if(has_ended) {
            let byte_count = count_name_bytes(&key);
            if self.ended_name_bytes + byte_count <= MAX_NAME_BYTES {
                self.ended_name_bytes += byte_count;
                self.ended_delays.push_back((now + REPETITION_INTERVAL, key));
            }
        }
        self.ended_delays.shrink_to_fit();
        self.states.shrink_to_fit();
        self.name_bytes = self.states.keys().map(count_name_bytes).sum();
    }

    /// Returns the retries that are later than their streams' leaders know.
    fn take_unannounced_retries(&mut self, now: Millis) -> impl Iterator<Item = AwaitedRetries> + use<> {
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        for ((group, is_write, name), retry) in &mut self.awaited_retries {
            if retry.retry_time > now.max(retry.announced_time + REPETITION_INTERVAL) {
                retry.announced_time = retry.retry_time;
                let delay_seconds = compute_delay_seconds(retry.retry_time, now);
                let key = (*group, *is_write, delay_seconds, name.is_none());
                reports.entry(key).or_default().extend(name.clone());
            }
        }
        reports.into_iter().map(|((group, is_write, delay_seconds, _), names)| AwaitedRetries {
            group,
            is_write,
            delay_seconds,
            names,
        })
    }

    /// Returns the seconds until `unknown_refusal_end`, if that is later than the leaders know.
    fn take_unannounced_unknown_refusal(&mut self, now: Millis) -> Option<u8> {
        let known_time = now.max(self.announced_unknown_refusal_end + REPETITION_INTERVAL);
        self.announced_unknown_refusal_end = self.unknown_refusal_end.filter(|&time| time > known_time)?;
        Some(compute_delay_seconds(self.announced_unknown_refusal_end, now))
    }

    /// Returns the names for each group and kind of request. An empty list stands for all streams.
    fn take_due_names(&mut self, includes_ended_delays: bool) -> Vec<((GroupId, bool), Vec<StreamName>)> {
        let (mut reports, mut unnamed_reports) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let mut add_name = |(group, is_write, name): &DelayKey| match name {
            Some(name) => reports.entry((*group, *is_write)).or_default().push(name.clone()),
            None => unnamed_reports.push(((*group, *is_write), Vec::new())),
        };
        if includes_ended_delays {
            let keys = self.ended_delays.iter().map(|(_, key)| key);
            keys.filter(|key| !self.states.contains_key(key)).for_each(&mut add_name);
        }
        for (key, state) in self.states.iter_mut().filter(|(_, state)| **state == ReportState::Due) {
            *state = ReportState::Sent;
            add_name(key);
        }
        reports.into_iter().chain(unnamed_reports).collect()
    }
}

impl RouterHandle {
    /// Records that a write to `name` was refused before it reached this router.
    pub fn record_refusal(&self, name: &StreamName) {
        self.record_delay(name, true);
    }

    /// Records that a request waits or was refused outside this router. `is_write` is whether it would restart a
    /// writer timeout, and not only a TTL.
    pub fn record_delay(&self, name: &StreamName, is_write: bool) {
        self.update_router(|router| router.requests.record_refusal(name, is_write));
    }

    /// Records a refusal whose client retries within `retry_delay`. `stream` is as in [`Self::record_delay`], or `None`
    /// if it is unknown.
    pub fn record_awaited_retry(&self, stream: Option<(&StreamName, bool)>, retry_delay: Duration) {
        self.update_router(|router| {
            let requests = &mut router.requests;
            // The last report covers the rest.
            let retry_time =
                requests.now + (retry_delay.as_millis() as Millis).saturating_sub(REPETITION_INTERVAL);
            let Some((name, is_write)) = stream else {
                let end_time = &mut requests.delayed_streams.unknown_refusal_end;
                return *end_time = Some(retry_time).max(*end_time);
            };
            requests.record_refusal(name, is_write);
            if retry_time > requests.now
                && let Ok(group) = requests.get_group(name)
            {
                requests.delayed_streams.add_awaited_retry((group, is_write, Some(name.clone())), retry_time);
            }
        });
    }
}

impl Requests {
    pub fn record_refusal(&mut self, name: &StreamName, is_write: bool) {
        if let Ok(group) = self.get_group(name) {
            self.delayed_streams.add_key((group, is_write, Some(name.clone())));
        }
    }

    pub fn is_delay_report_due(&self) -> bool {
        self.now >= self.delayed_streams.next_report_time
    }

    pub fn get_unnamed_waits(&mut self) -> &mut UnnamedWaits {
        &mut self.delayed_streams.unnamed_waits
    }

    /// Makes all leaders probe this node, and so learn the age of its unnamed waits.
    fn announce_unnamed_wait(&mut self) {
        let streams = &mut self.delayed_streams;
        if self.cluster_version < ClusterVersion::RELEASE_0_4_REPAIRS {
            streams.unknown_refusal_end = streams.unknown_refusal_end.max(Some(self.now));
        } else if self.now >= streams.next_announcement_time {
            streams.next_announcement_time = self.now + REPETITION_INTERVAL;
            let nodes: BTreeSet<_> =
                self.routes.iter().flat_map(|route| route.replicas.iter().chain(&route.leader)).collect();
            self.outgoing.extend(nodes.into_iter().map(|&node| (node, Message::UnnamedWait(()))));
        }
    }

    pub fn report_delays(&mut self) {
        if self.delayed_streams.unnamed_waits.find_start_time().is_some() {
            self.announce_unnamed_wait();
        }
        let streams = &mut self.delayed_streams;
        streams.next_report_time = self.now + REPORT_INTERVAL;
        for (_, entry) in &self.entries {
            // A parked append restarts no timer without its predecessor, which is reported itself if it is delayed.
            let is_waiting = !matches!(entry.state, State::Finished) && !entry.is_parked;
            if is_waiting && self.now >= entry.submission_time + MIN_REPORTED_WAIT {
                streams.add_request(entry);
            }
        }
        if streams.unknown_refusal_end.is_some() {
            streams.unknown_refusal_end.take_if(|end_time| *end_time <= self.now);
            (0..self.config.partitioning.group_count)
                .for_each(|id| streams.add_key((GroupId(id), true, None)));
        }
        let mut includes_ended_delays = false;
        if self.now >= streams.next_repetition_time {
            streams.next_repetition_time = self.now + REPETITION_INTERVAL;
            streams.begin_interval(self.now);
            includes_ended_delays = std::mem::take(&mut streams.is_repetition_requested);
        }
        for ((group, is_write), names) in streams.take_due_names(includes_ended_delays) {
            self.send_report(group, &Message::DelayedRequests { group, is_write, names });
        }
        if self.cluster_version >= ClusterVersion::RELEASE_0_4_REPAIRS {
            for retries in self.delayed_streams.take_unannounced_retries(self.now) {
                self.send_report(retries.group, &Message::AwaitedRetries(retries));
            }
            if let Some(delay_seconds) = self.delayed_streams.take_unannounced_unknown_refusal(self.now) {
                for group in (0..self.config.partitioning.group_count).map(GroupId) {
                    let retries = AwaitedRetries { group, is_write: true, delay_seconds, names: Vec::new() };
                    self.send_report(group, &Message::AwaitedRetries(retries));
                }
            }
        }
    }

    fn send_report(&mut self, group: GroupId, report: &Message) {
        let route = &self.routes[group.0 as usize];
        // Only a reply reveals a new leader, and these requests have none.
        let other_leader = route.leader.filter(|leader| !route.replicas.contains(leader));
        let nodes = route.replicas.iter().copied().chain(other_leader);
        self.outgoing.extend(nodes.map(|node| (node, report.clone())));
    }
}
