//! Attributes one worker's traffic to streams, prefixes and token subjects, while `cluster top` asks for that.
//! At other times it costs one branch. See `journal/cluster-top.md`.

use std::borrow::Borrow;
use std::cell::RefCell;
use std::hash::Hash;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use tailwater_types::{ClientId, LoadSample, Traffic, rank_traffic};
use tokio::sync::{mpsc, oneshot};

use crate::service::dispatch::RequestDispatcher;

/// A full table drops its less costly half.
const MAX_TABLE_LENGTH: usize = 1024;
/// A name for the traffic of a subject whose tokens have left the cache.
const UNKNOWN_SUBJECT: &str = "(unknown)";

/// Asks a worker for its next sample.
pub type SampleRequest = oneshot::Sender<LoadSample>;

#[derive(Default)]
struct TrafficTable<Key>(FxHashMap<Key, Traffic>);

impl<Key: Hash + Eq> TrafficTable<Key> {
    fn add_traffic<Name: ToOwned<Owned = Key> + Hash + Eq + ?Sized>(&mut self, name: &Name, traffic: Traffic)
    where
        Key: Borrow<Name>,
    {
        if let Some(total) = self.0.get_mut(name) {
            return *total += traffic;
        } else if self.0.len() == MAX_TABLE_LENGTH {
            self.keep_most_costly(MAX_TABLE_LENGTH / 2);
        }
        self.0.insert(name.to_owned(), traffic);
    }

    fn keep_most_costly(&mut self, count: usize) {
        if self.0.len() > count {
            let mut entries: Vec<_> = self.0.drain().collect();
            entries
                .select_nth_unstable_by_key(count, |(_, traffic)| std::cmp::Reverse(traffic.estimate_cost()));
            self.0.extend(entries.into_iter().take(count));
        }
    }
}

#[derive(Default)]
struct Tables {
    total: Traffic,
    streams: TrafficTable<String>,
    prefixes: TrafficTable<String>,
    subjects: TrafficTable<u64>,
}

impl Tables {
    /// A name counts for its prefixes through its first and its last slash.
    #[inline(never)]
    fn add_traffic(&mut self, name: Option<&str>, subject_id: Option<ClientId>, traffic: Traffic) {
        self.total += traffic;
        subject_id.inspect(|id| self.subjects.add_traffic(&id.0, traffic));
        let Some(name) = name else { return };
        self.streams.add_traffic(name, traffic);
        let (first_slash, last_slash) = (name.find('/'), name.rfind('/'));
        for index in first_slash.into_iter().chain(last_slash.filter(|_| last_slash != first_slash)) {
            self.prefixes.add_traffic(&name[..=index], traffic);
        }
    }
}

/// Has tables during a sample.
#[derive(Default)]
pub struct LoadSampler(RefCell<Option<Box<Tables>>>);

impl LoadSampler {
    #[inline]
    pub fn is_active(&self) -> bool {
        self.0.borrow().is_some()
    }

    pub fn record_request(&self, name: Option<&str>, subject_id: Option<ClientId>, body_bytes: usize) {
        let traffic = Traffic { requests: 1, request_bytes: body_bytes as u64, ..Traffic::default() };
        self.0.borrow_mut().iter_mut().for_each(|tables| tables.add_traffic(name, subject_id, traffic));
    }

    pub fn record_delivery(&self, name: &str, client_id: ClientId, byte_count: usize) {
        let traffic = Traffic { deliveries: 1, delivered_bytes: byte_count as u64, ..Traffic::default() };
        self.0
            .borrow_mut()
            .iter_mut()
            .for_each(|tables| tables.add_traffic(Some(name), Some(client_id), traffic));
    }
}

/// Answers `requests`. Those that arrive during a sample share it.
pub async fn run_sampler(dispatcher: Rc<RequestDispatcher>, mut requests: mpsc::Receiver<SampleRequest>) {
    let service = &dispatcher.service;
    while let Some(first_request) = requests.recv().await {
        service.worker.load_sampler.0.replace(Some(Box::default()));
        tokio::time::sleep(LoadSample::DURATION).await;
        let Tables { total, streams, prefixes, mut subjects } =
            *service.worker.load_sampler.0.take().unwrap_or_default();
        // Without tokens, a delivery's client is its connection.
        subjects.keep_most_costly(if service.config.access.keys.is_some() {
            LoadSample::MAX_ENTRY_COUNT
        } else {
            0
        });
        let mut names = service.guard.find_subject_names(|hash| subjects.0.contains_key(&hash));
        let name_subject = |(hash, traffic)| {
            (names.remove(&hash).unwrap_or_else(|| format!("{UNKNOWN_SUBJECT} {hash:016x}")), traffic)
        };
        let sample = LoadSample {
            total,
            streams: rank_traffic(streams.0),
            prefixes: rank_traffic(prefixes.0),
            subjects: rank_traffic(subjects.0.into_iter().map(name_subject)),
        };
        for request in std::iter::once(first_request).chain(std::iter::from_fn(|| requests.try_recv().ok())) {
            request.send(sample.clone()).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_a_stream_with_one_percent_of_the_requests_in_a_bounded_table() {
        let (mut tables, traffic) = (Tables::default(), Traffic { requests: 1, ..Traffic::default() });
        for index in 0..100_000 {
            let name = if index % 100 == 99 { "a/b/hot".into() } else { format!("c/{index}") };
            tables.add_traffic(Some(&name), None, traffic);
            assert!(tables.streams.0.len() <= MAX_TABLE_LENGTH);
        }
        let list_counts = |table: TrafficTable<String>| {
            rank_traffic(table.0)
                .into_iter()
                .map(|(name, traffic)| format!("{name} {}", traffic.requests))
                .collect::<Vec<_>>()
        };
        assert_eq!(list_counts(tables.streams)[0], "a/b/hot 1000");
        assert_eq!(list_counts(tables.prefixes), ["c/ 99000", "a/ 1000", "a/b/ 1000"]);
    }
}
