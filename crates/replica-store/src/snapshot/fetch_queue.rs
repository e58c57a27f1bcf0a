//! Limits the running fetches, and divides them evenly among their sources.

use std::collections::{BTreeMap, VecDeque};

use futures::channel::oneshot;
use parking_lot::Mutex;
use tailwater_types::NodeId;

use super::congestion::Congestion;

/// A source that has running or waiting fetches.
#[derive(Default)]
struct Source {
    running_count: usize,
    waiters: VecDeque<oneshot::Sender<()>>,
    /// When one of its fetches last started, as a sequence number.
    start_sequence: u64,
    /// From its last page.
    min_bytes_per_second: u64,
}

#[derive(Default)]
struct State {
    sources: BTreeMap<NodeId, Source>,
    /// Outlasts a source's fetches, because a failed one is repeated later.
    congestions: BTreeMap<NodeId, Congestion>,
    start_count: u64,
}

pub(super) struct FetchQueue {
    max_running_count: usize,
    state: Mutex<State>,
}

/// A fetch's entry in the queue, and then its right to run.
pub(super) struct FetchPermit<'a> {
    queue: &'a FetchQueue,
    source: NodeId,
    /// Absent once the fetch has seen that it may run.
    receiver: Option<oneshot::Receiver<()>>,
}

impl FetchQueue {
    pub fn new(max_running_count: usize) -> Self {
        Self { max_running_count, state: Mutex::default() }
    }

    pub async fn acquire_permit(&self, source: NodeId) -> FetchPermit<'_> {
        let (sender, receiver) = oneshot::channel();
        let mut permit = FetchPermit { queue: self, source, receiver: Some(receiver) };
        self.change_source(source, |source| source.waiters.push_back(sender));
        permit
            .receiver
            .as_mut()
            .expect("it was just set")
            .await
            .expect("a waiter stays queued until it runs");
        permit.receiver = None;
        permit
    }

    /// Records the rate at which `source`, from which a fetch is running, must send.
    pub fn set_min_rate(&self, source: NodeId, bytes_per_second: u64) {
        self.change_source(source, |source| source.min_bytes_per_second = bytes_per_second);
    }

    /// Returns the sum of those rates.
    pub fn get_min_rate(&self) -> u64 {
        self.state
            .lock()
            .sources
            .values()
            .fold(0, |sum, source| sum.saturating_add(source.min_bytes_per_second))
    }

    /// Passes the congestion of `source` and its number of running fetches to `access`.
    pub fn access_congestion<T>(
        &self,
        source: NodeId,
        access: impl FnOnce(&mut Congestion, usize) -> T,
    ) -> T {
        let mut state = self.state.lock();
        let running_count = state.sources.get(&source).map_or(0, |source| source.running_count);
        let result = access(state.congestions.entry(source).or_default(), running_count);
        self.start_fetches(&mut state);
        result
    }

    fn change_source(&self, source: NodeId, change: impl FnOnce(&mut Source)) {
        let mut state = self.state.lock();
        change(state.sources.entry(source).or_default());
        self.start_fetches(&mut state);
    }

    fn start_fetches(&self, State { sources, congestions, start_count }: &mut State) {
        // The first source to offer snapshots must leave permits for the others, because a fetch can take minutes.
        let max_source_count = self.max_running_count.div_ceil(2);
        let get_limit = |node| {
            congestions.get(&node).map_or(usize::MAX, Congestion::get_max_running_count).min(max_source_count)
        };
        while sources.values().map(|source| source.running_count).sum::<usize>() < self.max_running_count
            && let Some(source) = (sources.iter_mut())
                .filter(|(node, source)| {
                    !source.waiters.is_empty() && source.running_count < get_limit(**node)
                })
                .map(|(_, source)| source)
                .min_by_key(|source| (source.running_count, source.start_sequence))
        {
            if source.waiters.pop_front().is_some_and(|sender| sender.send(()).is_ok()) {
                *start_count += 1;
                (source.running_count, source.start_sequence) = (source.running_count + 1, *start_count);
            }
        }
        sources.retain(|_, source| source.running_count > 0 || !source.waiters.is_empty());
    }
}

impl Drop for FetchPermit<'_> {
    fn drop(&mut self) {
        // The receiver is dropped under the lock, so no fetch starts after it was found waiting.
        self.queue.change_source(self.source, |source| {
            let is_waiting = self.receiver.take().is_some_and(|mut receiver| receiver.try_recv() == Ok(None));
            source.running_count -= usize::from(!is_waiting);
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::maybe_done;

    use super::*;

    /// Returns the source of each running fetch.
    fn poll_fetches(fetches: &mut [(u32, impl Future<Output = ()> + Unpin)]) -> Vec<u32> {
        fetches.iter_mut().filter_map(|(source, fetch)| fetch.now_or_never().map(|()| *source)).collect()
    }

    #[test]
    fn start_fetches_of_least_served_source_and_survive_cancellations() {
        let queue = FetchQueue::new(4);
        let mut fetches = Vec::new();
        for source in [1, 1, 1, 1, 2, 2, 2, 3, 3, 4] {
            fetches.push((source, Box::pin(maybe_done(queue.acquire_permit(NodeId(source))))));
        }
        assert_eq!(poll_fetches(&mut fetches), [1, 1, 2, 2]);
        queue.set_min_rate(NodeId(1), 5);
        queue.set_min_rate(NodeId(2), 7);
        assert_eq!(queue.get_min_rate(), 12);
        drop(fetches.remove(0));
        assert_eq!(poll_fetches(&mut fetches), [1, 2, 2, 3]);
        // Source 4 gets the permit of the first fetch, and is cancelled before it has seen that.
        drop((fetches.remove(0), fetches.pop()));
        assert_eq!(poll_fetches(&mut fetches), [1, 2, 2, 3]);
        fetches.clear();
        assert_eq!((queue.get_min_rate(), queue.state.lock().sources.len()), (0, 0));
    }
}
