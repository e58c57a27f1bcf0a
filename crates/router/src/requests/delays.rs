//! Reports slow and refused requests to their groups, whose leaders would otherwise take those streams for idle and let their
//! TTLs and writer timeouts fire.

use std::collections::{BTreeMap, BTreeSet};

use tailwater_types::{GroupId, Message, Request, StreamName};

use super::{Entry, Requests, State};
use crate::RouterHandle;
use crate::config::Millis;

const REPORT_INTERVAL: Millis = 250;
/// A report of unknown streams goes to every group, and stops its timers for twice this long.
const BROADCAST_INTERVAL: Millis = 2_000;
/// A shorter wait for a leader, for credit or for a reply is not reported.
const MIN_REPORTED_WAIT: Millis = 300;
/// Further groups are reported without names, and so are those with a further name.
const MAX_NAME_BYTES: usize = 256 << 10;
const NAME_OVERHEAD_BYTES: usize = 64;

/// The streams with a delayed request since the last report.
#[derive(Default)]
pub(super) struct DelayedStreams {
    /// By group, and by whether the request would restart a writer timeout. An empty set stands for all streams.
    names: BTreeMap<(GroupId, bool), BTreeSet<StreamName>>,
    name_bytes: usize,
    next_report_time: Millis,
    has_unknown_streams: bool,
    next_broadcast_time: Millis,
}

impl DelayedStreams {
    pub(super) fn add_request(&mut self, entry: &Entry) {
        match &entry.request {
            Request::Write(command) if command.operation.can_restart_timers() => {
                self.add_stream(entry.group, &command.name, true);
            }
            Request::Read(read) if read.renews_ttl => self.add_stream(entry.group, &read.name, false),
            _ => {}
        }
    }

    fn add_stream(&mut self, group: GroupId, name: &StreamName, is_write: bool) {
        if self.names.get(&(group, is_write)).is_some_and(|names| names.is_empty() || names.contains(name)) {
            return;
        }
        let names = self.names.entry((group, is_write)).or_default();
        self.name_bytes += name.as_str().len() + NAME_OVERHEAD_BYTES;
        if self.name_bytes <= MAX_NAME_BYTES {
            names.insert(name.clone());
        } else {
            names.clear();
        }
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

    /// Like [`Self::record_refusal`], for writes whose names have not arrived.
    pub fn record_unknown_refusal(&self) {
        self.update_router(|router| router.requests.delayed_streams.has_unknown_streams = true);
    }
}

impl Requests {
    pub(super) fn record_refusal(&mut self, name: &StreamName, is_write: bool) {
        if let Ok(group) = self.get_group(name) {
            self.delayed_streams.add_stream(group, name, is_write);
        }
    }

    pub fn report_delays(&mut self) {
        let streams = &mut self.delayed_streams;
        if self.now < streams.next_report_time {
            return;
        }
        for (_, entry) in &self.entries {
            if !matches!(entry.state, State::Finished)
                && self.now >= entry.submission_time + MIN_REPORTED_WAIT
            {
                streams.add_request(entry);
            }
        }
        if streams.has_unknown_streams && self.now >= streams.next_broadcast_time {
            (streams.has_unknown_streams, streams.next_broadcast_time) =
                (false, self.now + BROADCAST_INTERVAL);
            streams.names =
                (0..self.config.group_count).map(|id| ((GroupId(id), true), BTreeSet::new())).collect();
        }
        (streams.name_bytes, streams.next_report_time) = (0, self.now + REPORT_INTERVAL);
        for ((group, is_write), names) in std::mem::take(&mut streams.names) {
            let route = &self.routes[group.0 as usize];
            // Only a request reveals a new leader, and these may all have been refused here.
            let other_leader = route.leader.filter(|leader| !route.replicas.contains(leader));
            for node in route.replicas.iter().copied().chain(other_leader) {
                let names = names.iter().cloned().collect();
                self.outgoing.push((node, Message::DelayedRequests { group, is_write, names }));
            }
        }
    }
}
