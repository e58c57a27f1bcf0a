//! Gateway sessions, which answer a router's retry with the outcome of the attempt that took effect.
//!
//! A group has a fixed number of bucket rows, each with a bounded number of sessions. Eviction depends
//! only on the log. It can turn a retry into [`StreamError::SessionExpired`], never into a second
//! execution: a request that ran at index `i` has `known_index < i`, and evicting its session raises
//! the bucket's `evicted_index` to at least `i`.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize, Serializer};
use tailwater_types::cpu_cache::{prefetch_back_slot, prefetch_value};
use tailwater_types::{ForkOutcome, LogIndex, Outcome, SessionTag, StreamError, UnixMillis};

const MAX_SESSIONS_PER_BUCKET: usize = 16;
const MAX_OUTCOMES_PER_SESSION: usize = 4096;
/// Limits the sum of [`count_outcome_bytes`] in a session.
const MAX_OUTCOME_BYTES_PER_SESSION: usize = 1 << 20;
/// A new session evicts the sessions in its bucket that have been idle this long.
const IDLE_TIMEOUT_MS: u64 = 3_600_000;
/// A request usually drops one outcome, and reads the sequence number of the next.
const PREFETCHED_OUTCOME_COUNT: usize = 2;

/// Returns which of a group's 256 buckets holds `session_id`.
pub(crate) fn get_bucket_index(session_id: u64) -> u8 {
    (session_id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

/// Returns the size of the parts of `outcome` that have a variable length. Equal on every replica.
fn count_outcome_bytes(outcome: &Outcome) -> usize {
    match outcome {
        Outcome::Created(info)
        | Outcome::Exists(info)
        | Outcome::ExistsAfterBarrier(info, _)
        | Outcome::Trimmed(info) => info.content_type.len() + size_of_val(info.lineage.get_ancestors()),
        Outcome::Fork(ForkOutcome::Removed(release)) => {
            release.source.name.as_str().len() + release.fork.name.as_str().len()
        }
        _ => 0,
    }
}

/// Outcomes in ascending order of sequence number. Encoded as `entries` alone.
#[derive(Debug, Deserialize)]
#[serde(from = "VecDeque<(u64, Outcome)>")]
struct OutcomeQueue {
    entries: VecDeque<(u64, Outcome)>,
    /// The sum of [`count_outcome_bytes`].
    byte_count: usize,
}

impl From<VecDeque<(u64, Outcome)>> for OutcomeQueue {
    fn from(entries: VecDeque<(u64, Outcome)>) -> Self {
        Self { byte_count: entries.iter().map(|(_, outcome)| count_outcome_bytes(outcome)).sum(), entries }
    }
}

impl Serialize for OutcomeQueue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.entries.serialize(serializer)
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct ProducerSession {
    session_id: u64,
    /// The bucket's `evicted_index` when this session was added. Later evictions do not affect it.
    minimum_known_index: LogIndex,
    last_index: LogIndex,
    last_time: UnixMillis,
    /// Requests below this sequence number are refused.
    low_water: u64,
    /// All at or above `low_water`.
    outcomes: OutcomeQueue,
}

impl ProducerSession {
    fn raise_low_water(&mut self, low_water: u64) {
        self.low_water = self.low_water.max(low_water);
        while let Some((_, outcome)) = self.outcomes.entries.pop_front_if(|entry| entry.0 < self.low_water) {
            self.outcomes.byte_count -= count_outcome_bytes(&outcome);
        }
        if self.outcomes.entries.is_empty() {
            // Restarts the ring buffer at its first slot, which is more likely to be in the CPU cache.
            self.outcomes.entries.clear();
        }
    }

    #[inline]
    fn find_outcome_index(&self, sequence: u64) -> Result<usize, usize> {
        let entries = &self.outcomes.entries;
        // Most requests are their session's newest, and a binary search would miss the CPU cache at each step.
        if entries.back().is_none_or(|&(last_sequence, _)| last_sequence < sequence) {
            return Err(entries.len());
        }
        entries.binary_search_by_key(&sequence, |&(sequence, _)| sequence)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SessionBucket {
    /// The last log index used by any session evicted from this bucket.
    evicted_index: LogIndex,
    sessions: Vec<ProducerSession>,
}

impl SessionBucket {
    /// Returns the answer to a request that must not be executed. Otherwise the caller executes it and
    /// calls [`Self::record_outcome`].
    pub fn admit_request(&mut self, tag: &SessionTag, index: LogIndex, time: UnixMillis) -> Option<Outcome> {
        const EXPIRED: Option<Outcome> = Some(Outcome::Rejected(StreamError::SessionExpired));
        let session_index = match self.find_session_index(tag) {
            Some(session_index) => session_index,
            None if tag.known_index < self.evicted_index => return EXPIRED,
            None => self.add_session(tag.session_id, time),
        };
        let session = &mut self.sessions[session_index];
        session.last_index = index;
        session.last_time = time;
        session.raise_low_water(tag.low_water);
        match session.find_outcome_index(tag.sequence) {
            Ok(outcome_index) => Some(session.outcomes.entries[outcome_index].1.clone()),
            Err(_) if tag.sequence < session.low_water => EXPIRED,
            Err(_) if tag.known_index < session.minimum_known_index => EXPIRED,
            Err(_) => None,
        }
    }

    /// `limits_bytes` is false for the log entries of releases that limited only the number of outcomes.
    pub fn record_outcome(&mut self, tag: &SessionTag, outcome: Outcome, limits_bytes: bool) {
        let session_index = self.find_session_index(tag).expect("an admitted request has a session");
        let session = &mut self.sessions[session_index];
        let outcome_index =
            session.find_outcome_index(tag.sequence).expect_err("an admitted request has no outcome");
        session.outcomes.byte_count += count_outcome_bytes(&outcome);
        session.outcomes.entries.insert(outcome_index, (tag.sequence, outcome));
        while session.outcomes.entries.len() > MAX_OUTCOMES_PER_SESSION
            || (limits_bytes && session.outcomes.byte_count > MAX_OUTCOME_BYTES_PER_SESSION)
        {
            session.raise_low_water(session.outcomes.entries[0].0 + 1);
        }
    }

    /// Prepares the CPU cache for [`Self::prefetch_outcomes`].
    #[inline]
    pub fn prefetch_sessions(&self) {
        prefetch_value(&self.sessions[..]);
    }

    /// Starts loading the ends of the queue that a request with `tag` changes into the CPU cache.
    #[inline]
    pub fn prefetch_outcomes(&self, tag: &SessionTag) {
        if let Some(session_index) = self.find_session_index(tag) {
            let entries = &self.sessions[session_index].outcomes.entries;
            entries.iter().take(PREFETCHED_OUTCOME_COUNT).chain(entries.back()).for_each(prefetch_value);
            prefetch_back_slot(entries);
        }
    }

    pub fn get_heap_bytes(&self) -> usize {
        let count_bytes = |ProducerSession { outcomes, .. }: &ProducerSession| {
            outcomes.entries.capacity() * size_of::<(u64, Outcome)>() + outcomes.byte_count
        };
        self.sessions.capacity() * size_of::<ProducerSession>()
            + self.sessions.iter().map(count_bytes).sum::<usize>()
    }

    fn find_session_index(&self, tag: &SessionTag) -> Option<usize> {
        self.sessions.iter().position(|session| session.session_id == tag.session_id)
    }

    /// Evicts the idle sessions, and the least recently used one if the bucket is full.
    fn add_session(&mut self, session_id: u64, time: UnixMillis) -> usize {
        let minimum_known_index = self.evicted_index;
        let is_full = self.sessions.len() == MAX_SESSIONS_PER_BUCKET;
        let oldest_index = self.sessions.iter().map(|session| session.last_index).min().filter(|_| is_full);
        self.sessions.retain(|session| {
            let is_evicted = Some(session.last_index) == oldest_index
                || time.saturating_distance_from(session.last_time) > IDLE_TIMEOUT_MS;
            if is_evicted {
                self.evicted_index = self.evicted_index.max(session.last_index);
            }
            !is_evicted
        });
        self.sessions.reserve_exact(1);
        self.sessions.push(ProducerSession {
            session_id,
            minimum_known_index,
            last_index: LogIndex::ZERO,
            last_time: time,
            low_water: 0,
            outcomes: VecDeque::with_capacity(1).into(),
        });
        self.sessions.len() - 1
    }
}
