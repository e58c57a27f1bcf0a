//! What clients have sent to a stream name and seen of it, checked against the promises.
//!
//! Every append is a unique *record* that names itself, so returned bytes show which append they came
//! from, even if its outcome was unknown. Two checks together give linearizability: all responses
//! agree on one content for each incarnation, and no response is older than the *floor*, the newest
//! state that any client had seen when the request started.

mod barriers;
mod content;
mod outages;
mod reads;
mod records;
mod ttl;
mod writes;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tailwater_types::{Expiry, StreamId, StreamInfo, StreamName, StreamOffset, UnixMillis};

use self::content::Incarnation;
use self::outages::Outages;
pub(crate) use self::outages::record_availability;
use self::records::Record;
use self::ttl::TtlHistory;
use crate::cluster::Cluster;
use crate::host::get_true_time;
use crate::recoveries::is_before_epoch;
use crate::run_state::{count_path, verify};

pub(crate) const DURABILITY: &str = "promise 1: acknowledged bytes read back";
pub(crate) const ORDER: &str = "promise 2: dense, immutable offsets";
pub(crate) const IDEMPOTENCE: &str = "promise 3: stored at most once";
pub(crate) const FRESHNESS: &str = "promise 4: reads see acknowledged writes";
pub(crate) const REFUSAL: &str = "promise 5: refusals are clean";
pub(crate) const REJOIN: &str = "promise 6: catch up before voting";
pub(crate) const BARRIER: &str = "no earlier attempt follows a barrier";
pub(crate) const PROTOCOL: &str = "unjustified response";

/// Nodes learn each other's clocks from heartbeats, so a deadline can start early by their delay.
const CLOCK_TOLERANCE_MS: u64 = 1000;

/// One stream name.
pub(crate) struct Stream {
    pub name: StreamName,
    /// Every incarnation is created with this expiry.
    pub expiry: Expiry,
    /// Whether workloads may close, trim and delete the stream.
    pub is_mutable: bool,
    /// Whether the first incarnation must stay complete and open until the end of the run.
    pub is_permanent: bool,
    pub model: RefCell<StreamModel>,
}

impl Cluster {
    /// Adds a name that all workloads use. It is created by the first client that finds it missing.
    pub fn add_stream(&self, expiry: Expiry, is_mutable: bool) -> Rc<Stream> {
        let index = self.streams.borrow().len() as u32;
        let name = StreamName::parse(&format!("stream-{index}")).expect("the name is valid");
        let retention_ms = self.settings.node.lifecycle.retention.as_millis() as u64;
        let is_permanent = !is_mutable && expiry == Expiry::Retention && !self.settings.has_short_retention();
        let model = RefCell::new(StreamModel {
            name: name.to_string(),
            index,
            expiry,
            retention_ms,
            ..StreamModel::default()
        });
        let stream = Rc::new(Stream { name, expiry, is_mutable, is_permanent, model });
        self.streams.borrow_mut().push(stream.clone());
        stream
    }
}

/// A state of a name. Later states compare greater.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Version {
    /// Zero before the first creation.
    pub stream_id: StreamId,
    pub is_deleted: bool,
    pub tail_offset: StreamOffset,
    pub is_closed: bool,
}

impl Version {
    fn create_live(stream_id: StreamId, tail_offset: StreamOffset, is_closed: bool) -> Self {
        Self { stream_id, is_deleted: false, tail_offset, is_closed }
    }

    pub fn is_live(&self) -> bool {
        self.stream_id.0 > 0 && !self.is_deleted
    }
}

/// The newest state that any client has seen.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Floor {
    pub version: Version,
    pub start_offset: StreamOffset,
    /// The incarnation existed at some time after this event.
    live_event: u64,
    /// The incarnation was created or appended to at or after this time.
    write_time: UnixMillis,
}

/// The start of a request.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Invocation {
    pub floor: Floor,
    event: u64,
    time: UnixMillis,
}

#[derive(Default)]
pub(crate) struct StreamModel {
    name: String,
    index: u32,
    expiry: Expiry,
    retention_ms: u64,
    outages: Outages,
    pub floor: Floor,
    records: Vec<Record>,
    incarnations: BTreeMap<StreamId, Incarnation>,
    ttl_histories: RefCell<BTreeMap<StreamId, TtlHistory>>,
    /// Orders the starts of requests and the ends of deletes.
    last_event: u64,
    /// Deletes that are in progress or have an unknown outcome.
    open_delete_count: u32,
    last_delete_event: u64,
    is_close_sent: bool,
    /// A forced recovery may have closed the incarnations from before this epoch.
    pub max_epoch: u32,
}

impl StreamModel {
    pub fn begin_request(&mut self) -> Invocation {
        self.last_event += 1;
        Invocation { floor: self.floor, event: self.last_event, time: get_true_time() }
    }

    fn may_be_closed(&self, stream_id: StreamId) -> bool {
        self.is_close_sent || (self.max_epoch > 0 && is_before_epoch(stream_id, self.max_epoch))
    }

    /// Checks that `version` is not older than the floor of `invocation`.
    fn check_version(&self, invocation: &Invocation, version: Version, check: &'static str) {
        let (name, floor) = (&self.name, invocation.floor.version);
        verify!(check, version >= floor, "{name}: got {version:?} after a client saw {floor:?}");
        if version.stream_id > floor.stream_id {
            self.check_removal(&invocation.floor);
        }
    }

    fn raise_floor(&mut self, invocation: &Invocation, version: Version) {
        if version.stream_id > self.floor.version.stream_id {
            self.floor = Floor::default();
        }
        if version.stream_id >= self.floor.version.stream_id {
            self.floor.version = self.floor.version.max(version);
            self.floor.live_event = self.floor.live_event.max(invocation.event);
        }
        verify!(
            PROTOCOL,
            self.may_be_closed(version.stream_id) || !version.is_closed,
            "{}: closed, but no client closed it",
            self.name
        );
        self.incarnations.entry(version.stream_id).or_default().record_tail(&self.name, version);
    }

    fn observe_info(&mut self, invocation: &Invocation, info: &StreamInfo) {
        let version = Version::create_live(info.stream_id, info.tail_offset, info.close_reason.is_some());
        self.check_version(invocation, version, FRESHNESS);
        self.raise_floor(invocation, version);
        let is_same_incarnation = invocation.floor.version.stream_id == info.stream_id;
        verify!(
            FRESHNESS,
            !is_same_incarnation || info.start_offset >= invocation.floor.start_offset,
            "{}: start_offset {} is before an acknowledged trim",
            self.name,
            info.start_offset,
        );
        self.check_trim(info.stream_id, info.start_offset);
        if self.floor.version.stream_id == info.stream_id {
            self.floor.start_offset = self.floor.start_offset.max(info.start_offset);
        }
    }

    /// Checks that a client has asked to discard the bytes before `offset`.
    pub fn check_trim(&self, stream_id: StreamId, offset: StreamOffset) {
        let limit = self
            .incarnations
            .get(&stream_id)
            .map_or(StreamOffset::ZERO, |incarnation| incarnation.max_trim_offset);
        verify!(
            DURABILITY,
            offset <= limit,
            "{}: trimmed to {offset}, but clients trimmed to {limit}",
            self.name
        );
    }

    /// Records that the incarnation of `floor` is gone, which a delete or its expiry must explain.
    pub fn observe_removal(&mut self, floor: &Floor) {
        self.check_removal(floor);
        self.floor.version = self.floor.version.max(Version { is_deleted: true, ..floor.version });
    }

    fn check_removal(&self, floor: &Floor) {
        if !floor.version.is_live() || self.open_delete_count > 0 || self.last_delete_event > floor.live_event
        {
            return;
        }
        let start_time = floor.write_time + self.outages.get_duration_ms_after(floor.write_time);
        let deadline = match self.expiry {
            Expiry::IdleSeconds(seconds) => start_time + seconds * 1000,
            Expiry::At(time) => time,
            _ => start_time + self.retention_ms,
        };
        count_path("stream expired");
        self.observe_expiry_time(floor.version.stream_id, get_true_time());
        let early_ms = deadline.saturating_distance_from(get_true_time());
        verify!(
            DURABILITY,
            early_ms <= CLOCK_TOLERANCE_MS,
            "{}: {:?} is gone without a delete, {early_ms} ms before its expiry {:?}",
            self.name,
            floor.version,
            self.expiry,
        );
    }
}
