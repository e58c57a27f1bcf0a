//! Watches: each reports once that a stream has something for a reader that has no tail yet.
//!
//! That reader is not authorized yet. So a watch reads only metadata, renews no `Stream-TTL`, and creates no
//! [`super::Subscription`], whose end releases the TTL holds of real readers. The leader's first push ends it.

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tailwater_types::{
    ClientId, GroupId, NodeId, ReadRequest, ReadResult, ReadStart, RequestClass, RequestContext, StreamName,
    TailEvent,
};

use super::join::resolve_start;
use super::{StreamKey, TailRead, Tails, shrink_sparse_map};
use crate::RouteError;
use crate::config::Millis;
use crate::requests::{Attempt, Owner, Requests};

/// The unfinished reads of watches that are not cold, which includes those of dropped ones.
const MAX_READ_COUNT: usize = 4096;
/// A subscription outlives its last watch by one to two of these intervals, so that the reader's tail takes it over.
const SWEEP_INTERVAL: Millis = 1_000;
/// All watches together get one client's share of the queues for reads.
const CLIENT_ID: ClientId = ClientId(u64::MAX);

/// How [`crate::RouterHandle::watch_stream`] ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WatchOutcome {
    /// A tail at the start position would have bytes, or would end.
    Ready,
    /// The stream does not exist.
    Rejected,
    /// No leader reports the stream's appends. A new watch can succeed.
    Lost,
    /// No leader has answered, for a cause that does not depend on the stream. A new watch can succeed.
    Failed,
}

/// Dropping it means [`WatchOutcome::Failed`].
type WatchSender = oneshot::Sender<WatchOutcome>;

pub(crate) struct WatchRead {
    group: GroupId,
    start: ReadStart,
    sender: WatchSender,
}

impl WatchRead {
    pub(super) fn has_receiver(&self) -> bool {
        !self.sender.is_canceled()
    }
}

struct WatchedStream {
    node: NodeId,
    senders: SmallVec<[WatchSender; 1]>,
}

#[derive(Default)]
pub(super) struct Watches {
    streams: FxHashMap<StreamKey, WatchedStream>,
    pub(super) read_count: usize,
    sweep_time: Millis,
}

impl Watches {
    pub fn handle_push(&mut self, stream: StreamKey, event: &TailEvent) {
        if self.streams.is_empty() {
            return;
        }
        let outcome = match event {
            TailEvent::Appended { data, close_reason: None, .. } if data.is_empty() => return,
            TailEvent::Appended { .. } | TailEvent::Deleted | TailEvent::SoftDeleted => WatchOutcome::Ready,
            TailEvent::Unsubscribed => WatchOutcome::Lost,
        };
        for sender in self.streams.remove(&stream).into_iter().flat_map(|watched| watched.senders) {
            _ = sender.send(outcome);
        }
    }

    /// Ends the watches on `node`: those in `group`, or all.
    pub fn handle_loss(&mut self, node: NodeId, group: Option<GroupId>) {
        let lost_streams = (self.streams).extract_if(|stream, watched| {
            watched.node == node && group.is_none_or(|group| group == stream.group)
        });
        for sender in lost_streams.flat_map(|(_, watched)| watched.senders) {
            _ = sender.send(WatchOutcome::Lost);
        }
    }
}

impl Tails {
    pub fn can_begin_watch(&self) -> bool {
        self.watches.read_count < MAX_READ_COUNT
    }

    pub fn begin_watch(
        &mut self,
        requests: &mut Requests,
        name: StreamName,
        start: ReadStart,
    ) -> oneshot::Receiver<WatchOutcome> {
        let (sender, receiver) = oneshot::channel();
        let watch = WatchRead { group: name.get_group(requests.config.partitioning), start, sender };
        let read =
            ReadRequest { name, start: ReadStart::Tail, max_bytes: 0, renews_ttl: false, subscribes: true };
        let context = RequestContext::new(CLIENT_ID, RequestClass::InitialRead);
        if self.can_begin_watch()
            && requests.submit_read(read, context, Owner::Tails(TailRead::Watch(watch))).is_ok()
        {
            self.watches.read_count += 1;
        }
        receiver
    }

    pub(super) fn finish_watch_read(
        &mut self,
        WatchRead { group, start, sender }: WatchRead,
        result: Result<(ReadResult, Attempt), RouteError>,
    ) {
        let (info, attempt) = match result {
            Ok((Ok(page), attempt)) => (page.info, attempt),
            result => {
                _ = sender.send(if result.is_ok() { WatchOutcome::Rejected } else { WatchOutcome::Failed });
                return;
            }
        };
        let stream = StreamKey { group, stream_id: info.stream_id };
        let watched = (self.watches.streams.entry(stream))
            .or_insert_with(|| WatchedStream { node: attempt.node, senders: SmallVec::new() });
        watched.node = attempt.node;
        if info.close_reason.is_some() || resolve_start(start, &info) != Some(info.tail_offset) {
            _ = sender.send(WatchOutcome::Ready);
        } else if self.attachments.is_superseded(stream, attempt) {
            _ = sender.send(WatchOutcome::Lost);
        } else {
            watched.senders.push(sender);
        }
    }

    /// Ends the subscriptions of dropped watches, unless a tail uses them.
    pub(super) fn sweep_watches(&mut self, requests: &mut Requests) {
        if self.now < self.watches.sweep_time {
            return;
        }
        self.watches.sweep_time = self.now + SWEEP_INTERVAL;
        let mut streams = std::mem::take(&mut self.watches.streams);
        streams.retain(|&stream, watched| {
            if watched.senders.is_empty() {
                self.unsubscribe_if_unused(requests, watched.node, stream);
                return false;
            }
            watched.senders.retain(|sender| !sender.is_canceled());
            true
        });
        shrink_sparse_map(&mut streams);
        self.watches.streams = streams;
    }
}
