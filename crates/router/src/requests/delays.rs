//! Reports the requests that this router holds or refuses to their leaders, which would otherwise take those
//! streams for idle and let their TTLs and writer timeouts fire.

use std::collections::{BTreeMap, BTreeSet};

use tailwater_types::{GroupId, Message, ReadRequest, Request, StreamCommand, StreamName};

use super::{Requests, State};
use crate::RouterHandle;
use crate::config::Millis;

const REPORT_INTERVAL: Millis = 500;
/// A shorter wait for a leader or for credit is not reported.
const MIN_REPORTED_WAIT: Millis = 300;
/// Further groups are reported without names, and so are those with a further name.
const MAX_NAME_BYTES: usize = 256 << 10;
const NAME_OVERHEAD_BYTES: usize = 64;

/// The streams with a delayed request since the last report.
#[derive(Default)]
pub(super) struct DelayedStreams {
    /// An empty set stands for all streams of its group.
    names: BTreeMap<GroupId, BTreeSet<StreamName>>,
    name_bytes: usize,
    next_report_time: Millis,
}

impl DelayedStreams {
    fn add_stream(&mut self, group: GroupId, name: &StreamName) {
        if self.names.get(&group).is_some_and(|names| names.is_empty() || names.contains(name)) {
            return;
        }
        let names = self.names.entry(group).or_default();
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
        self.update_router(|router| router.requests.record_refusal(name));
    }
}

impl Requests {
    pub(super) fn record_refusal(&mut self, name: &StreamName) {
        if let Ok(group) = self.get_group(name) {
            self.delayed_streams.add_stream(group, name);
        }
    }

    pub fn report_delays(&mut self) {
        if self.now < self.delayed_streams.next_report_time {
            return;
        }
        let next_report_time = self.now + REPORT_INTERVAL;
        let mut streams = std::mem::replace(
            &mut self.delayed_streams,
            DelayedStreams { next_report_time, ..Default::default() },
        );
        for (_, entry) in &self.entries {
            if let Request::Write(StreamCommand { name, .. })
            | Request::Read(ReadRequest { name, renews_ttl: true, .. }) = &entry.request
                && matches!(entry.state, State::Waiting)
                && self.now >= entry.submission_time + MIN_REPORTED_WAIT
            {
                streams.add_stream(entry.group, name);
            }
        }
        for (group, names) in streams.names {
            let route = &self.routes[group.0 as usize];
            for &node in route.leader.as_ref().map_or(&route.replicas[..], std::slice::from_ref) {
                let names = names.iter().cloned().collect();
                self.outgoing.push((node, Message::DelayedRequests { group, names }));
            }
        }
    }
}
