//! Metadata updates and listings that are newest first, under random faults, and then their erasure and restore.
//!
//! Each append has one byte and each update raises the version by one, so a listed stream shows exactly which writes it
//! contains. The history has the interval of each acknowledged one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tailwater_router::{ClientClass, NewestStreams, RouterHandle};
use tailwater_segment::Footer;
use tailwater_tiering::parse_object_path;
use tailwater_types::{
    ByteString, Bytes, Expiry, IncarnationCondition, ListedStream, MetadataUpdate, MetadataVersion,
    Operation, Outcome, RunAttributes, StreamError, StreamId, StreamName, UnixMillis,
};
use tokio::time::{Instant, sleep};

use super::lifecycle::{restore_under_faults, wait_for_uploads};
use crate::client::{Client, build_append, build_create};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::inject_random_faults;
use crate::random::{draw_chance, draw_element, draw_option, draw_range};
use crate::recoveries::STREAM_IDS_PER_EPOCH;
use crate::run_state::{count_path, verify};
use crate::settings::Settings;
use crate::signal::wait_until;

const CHECK: &str = "metadata";
const PREFIX: &str = "user/7/~/";
const NAME_COUNT: usize = 8;
const CLIENT_COUNT: usize = 4;
/// None of them ends during a run.
const EXPIRIES: [Expiry; 3] =
    [Expiry::Retention, Expiry::IdleSeconds(1 << 30), Expiry::At(UnixMillis(1 << 43))];

/// The number of a request's start or end, among those of all clients.
type Tick = u64;
type Metadata = (ByteString, Expiry);

/// What clients know about one incarnation.
struct History {
    name: StreamName,
    creation: Option<Range<Tick>>,
    /// The acknowledged appends, by their end offset.
    appends: BTreeMap<u64, Range<Tick>>,
    /// The acknowledged updates, by their version.
    updates: BTreeMap<u64, Range<Tick>>,
    /// Every update that was sent.
    attempts: Vec<MetadataUpdate>,
    /// The metadata of each version that was acknowledged or listed, with the first tick at which that was known.
    versions: BTreeMap<u64, (Metadata, Tick)>,
    is_deletion_requested: bool,
    deletion_tick: Option<Tick>,
}

impl History {
    fn new(name: StreamName, tick: Tick) -> Self {
        let versions = BTreeMap::from([(0, ((ByteString::new(), Expiry::Retention), tick))]);
        let (creation, appends, updates, attempts, is_deletion_requested, deletion_tick) = Default::default();
        Self { name, creation, appends, updates, attempts, versions, is_deletion_requested, deletion_tick }
    }

    /// Returns the metadata after `update`. One is sent only for a version that is known.
    fn apply_update(&self, update: &MetadataUpdate) -> Metadata {
        let previous_attributes = &self.versions[&update.expected_version.0].0.0;
        (update.attributes.as_ref().unwrap_or(previous_attributes).clone(), update.expiry)
    }

    fn record_version(&mut self, version: u64, metadata: Metadata, tick: Tick) {
        let known_metadata = &self.versions.entry(version).or_insert((metadata.clone(), tick)).0;
        verify!(
            CHECK,
            *known_metadata == metadata,
            "{}: version {version} is {metadata:?} and {known_metadata:?}",
            self.name
        );
    }

    fn observe_stream(&mut self, stream: &ListedStream, request: &Range<Tick>, epoch_start: u64) {
        let (version, metadata) =
            (stream.metadata_version.0, (stream.attributes.clone(), stream.info.expiry));
        // A forced recovery gives the last metadata before it the first version of its epoch.
        let is_epoch_start = version % STREAM_IDS_PER_EPOCH == 0 || version == epoch_start;
        let (&previous_version, (previous_metadata, _)) =
            self.versions.range(..version.max(1)).next_back().expect("version zero is known");
        let is_source = |update: &MetadataUpdate| {
            update.expected_version.0 == previous_version && self.apply_update(update) == metadata
        };
        let is_written = match is_epoch_start {
            true => *previous_metadata == metadata || self.attempts.iter().any(is_source),
            false => previous_version + 1 == version && self.attempts.iter().any(is_source),
        };
        verify!(CHECK, is_written, "no client has written {stream:?}");
        if !is_epoch_start && !self.versions.contains_key(&version) {
            count_path("unacknowledged update listed");
        }
        self.record_version(version, metadata, request.end);
        let is_stale = self.versions.range(version + 1..).any(|(_, (_, tick))| *tick < request.start)
            || self
                .appends
                .range(stream.info.tail_offset.0 + 1..)
                .any(|(_, append)| append.end < request.start)
            || self.deletion_tick.is_some_and(|tick| tick < request.start);
        verify!(CHECK, !is_stale, "{stream:?} lacks a write that preceded the listing");
    }

    /// Returns bounds of the tick at which the last of the writes in `stream` took effect.
    fn find_update_bounds(&self, stream: &ListedStream) -> Range<Tick> {
        let (tail, version) = (stream.info.tail_offset.0, stream.metadata_version.0);
        let later_writes =
            self.appends.range(..=tail).chain(self.updates.range(..=version)).map(|(_, write)| write);
        let writes: Vec<_> = later_writes.chain(&self.creation).collect();
        // The creation precedes the others, and so does each write of a kind precede the next.
        let has_last_writes = (tail == 0 || self.appends.contains_key(&tail))
            && (version == 0 || self.updates.contains_key(&version))
            && (tail + version > 0 || self.creation.is_some());
        let end = writes.iter().map(|write| write.end).max().filter(|_| has_last_writes);
        writes.iter().map(|write| write.start).max().unwrap_or(0)..end.unwrap_or(Tick::MAX)
    }

    /// Returns the latest start of a write that was acknowledged before `tick`.
    fn find_last_start(&self, tick: Tick) -> Option<Tick> {
        let writes = self.appends.values().chain(self.updates.values()).chain(&self.creation);
        writes.filter(|write| write.end < tick).map(|write| write.start).max()
    }
}

#[derive(Default)]
struct Model {
    last_tick: Tick,
    streams: BTreeMap<StreamId, History>,
    /// The random first version of each epoch after a recovery, which all streams share.
    epoch_starts: BTreeMap<u64, u64>,
}

impl Model {
    fn advance_tick(&mut self) -> Tick {
        self.last_tick += 1;
        self.last_tick
    }

    fn get_history(&mut self, stream_id: StreamId, name: &StreamName) -> &mut History {
        self.streams.entry(stream_id).or_insert_with(|| History::new(name.clone(), self.last_tick))
    }

    /// Returns the first version of the epoch of `version`. A client updates only versions that it knows, so that is the
    /// first one which a listing shows.
    fn record_epoch_start(&mut self, MetadataVersion(version): MetadataVersion) -> u64 {
        match (version / STREAM_IDS_PER_EPOCH, version % STREAM_IDS_PER_EPOCH) {
            (0, _) | (_, 0) => 0,
            (epoch, _) => *self.epoch_starts.entry(epoch).or_insert(version),
        }
    }

    fn check_listing(&mut self, NewestStreams { streams, has_more }: &NewestStreams, request: &Range<Tick>) {
        // No later entry, and no omitted stream, may have been updated after this.
        let mut max_tick = Tick::MAX;
        for stream in streams {
            let epoch_start = self.record_epoch_start(stream.metadata_version);
            let history = self.get_history(stream.info.stream_id, &stream.name);
            history.observe_stream(stream, request, epoch_start);
            let bounds = history.find_update_bounds(stream);
            verify!(
                CHECK,
                bounds.start < max_tick,
                "{} is listed after an older stream: {streams:#?}",
                stream.name
            );
            if max_tick < Tick::MAX {
                count_path("listing order checked");
            }
            max_tick = max_tick.min(bounds.end);
        }
        for (stream_id, history) in self.streams.iter().filter(|(_, history)| !history.is_deletion_requested)
        {
            let is_listed = streams.iter().any(|stream| stream.info.stream_id == *stream_id);
            let may_be_omitted =
                history.find_last_start(request.start).is_none_or(|tick| *has_more && tick < max_tick);
            verify!(CHECK, is_listed || may_be_omitted, "{} is missing from {streams:#?}", history.name);
        }
    }
}

#[derive(Clone)]
struct MetadataClient {
    client: Client,
    model: Rc<RefCell<Model>>,
}

impl MetadataClient {
    async fn run_requests(self) {
        while self.client.wait_for_turn().await {
            let list_ids =
                |model: &Model| model.streams.keys().rev().take(NAME_COUNT).copied().collect::<Vec<_>>();
            let stream_id = draw_element(list_ids(&self.model.borrow()));
            match (draw_range(0..20), stream_id) {
                (0..3, _) | (_, None) => self.create_stream().await,
                (3, Some(stream_id)) => self.delete_stream(stream_id).await,
                (4..7, Some(stream_id)) => self.append_byte(stream_id).await,
                (7..14, Some(stream_id)) => self.update_metadata(stream_id).await,
                _ => _ = self.list_streams(draw_range(1..=NAME_COUNT + 2)).await,
            }
        }
    }

    /// Returns the request's interval and result, unless it has none.
    async fn send_request<T: 'static, Request: Future<Output = Option<T>> + 'static>(
        &self,
        start_request: impl FnOnce(RouterHandle) -> Request + 'static,
    ) -> Option<(Range<Tick>, T)> {
        let (process, router) = self.client.draw_router()?;
        let start_tick = self.model.borrow_mut().advance_tick();
        let result = self.client.send_request(&process, async move { start_request(router).await }).await??;
        Some((start_tick..self.model.borrow_mut().advance_tick(), result))
    }

    async fn send_write(&self, stream_id: StreamId, operation: Operation) -> Option<(Range<Tick>, Outcome)> {
        let (name, condition) =
            (self.model.borrow().streams[&stream_id].name.clone(), IncarnationCondition::Equals(stream_id));
        self.send_request(async move |router| {
            router.submit_conditional_write(name, operation, Some(condition), ClientClass::Busy).await.0.ok()
        })
        .await
    }

    fn change_history<T>(&self, stream_id: StreamId, change: impl FnOnce(&mut History) -> T) -> T {
        change(self.model.borrow_mut().streams.get_mut(&stream_id).expect("no history is removed"))
    }

    async fn create_stream(&self) {
        let name =
            StreamName::parse(&format!("{PREFIX}{}", draw_range(0..NAME_COUNT))).expect("the name is valid");
        let (sent_name, create) = (name.clone(), build_create(Expiry::Retention, Bytes::new()));
        let result =
            self.send_request(async move |router| router.submit_write(sent_name, create).await.ok()).await;
        if let Some((request, Outcome::Created(info))) = result {
            self.model.borrow_mut().get_history(info.stream_id, &name).creation = Some(request);
        }
    }

    async fn delete_stream(&self, stream_id: StreamId) {
        self.change_history(stream_id, |history| history.is_deletion_requested = true);
        if let Some((request, Outcome::Deleted)) = self.send_write(stream_id, Operation::Delete).await {
            self.change_history(stream_id, |history| history.deletion_tick = Some(request.end));
        }
    }

    async fn append_byte(&self, stream_id: StreamId) {
        let append = build_append(Bytes::from_static(b"a"), None, None);
        if let Some((request, Outcome::Appended(acknowledgement))) = self.send_write(stream_id, append).await
        {
            self.change_history(stream_id, |history| {
                history.appends.insert(acknowledgement.end.offset.0, request)
            });
        }
    }

    /// Sends a new update, or a late attempt of any earlier one.
    async fn update_metadata(&self, stream_id: StreamId) {
        let (update, known_version) = self.change_history(stream_id, |history| {
            let known_version = *history.versions.keys().next_back().expect("version zero is known");
            let late_attempt = draw_element(history.attempts.clone()).filter(|_| draw_chance(0.3));
            let text = format!("{{\"title\":\"{stream_id}-{}\"}}", history.attempts.len());
            let attributes =
                draw_option(&[None, Some(""), Some(&text), Some(&text), Some(&text)]).map(ByteString::from);
            let expected_version = MetadataVersion(known_version);
            let update = late_attempt.unwrap_or(MetadataUpdate {
                expected_version,
                attributes,
                expiry: draw_option(&EXPIRIES),
            });
            history.attempts.push(update.clone());
            (update, known_version)
        });
        let Some((request, outcome)) =
            self.send_write(stream_id, Operation::UpdateMetadata(update.clone())).await
        else {
            return;
        };
        let expected_version = update.expected_version.0;
        self.change_history(stream_id, |history| match outcome {
            Outcome::MetadataUpdated(MetadataVersion(version)) => {
                let is_first = history.updates.insert(version, request.clone()).is_none();
                let is_next = version == expected_version + 1 && version > known_version;
                verify!(CHECK, is_first && is_next, "{}: {update:?} gave version {version}", history.name);
                history.record_version(version, history.apply_update(&update), request.end);
            }
            Outcome::Rejected(StreamError::StaleMetadataVersion(MetadataVersion(version))) => {
                verify!(
                    CHECK,
                    version > expected_version && version >= known_version,
                    "{update:?} found version {version}"
                );
                if expected_version < known_version {
                    count_path("late update refused");
                }
            }
            Outcome::Rejected(StreamError::NotFound | StreamError::IncarnationMismatch) => {
                verify!(CHECK, history.is_deletion_requested, "{} is gone", history.name);
            }
            outcome => {
                verify!(
                    CHECK,
                    outcome == Outcome::Rejected(StreamError::SessionExpired),
                    "{update:?} gave {outcome:?}"
                );
            }
        });
    }

    async fn fetch_listing(&self, limit: usize) -> Option<(Range<Tick>, NewestStreams)> {
        self.send_request(async move |router| {
            router.list_newest_streams(PREFIX.into(), limit, false).await.ok()
        })
        .await
    }

    async fn list_streams(&self, limit: usize) {
        if let Some((request, listing)) = self.fetch_listing(limit).await {
            self.model.borrow_mut().check_listing(&listing, &request);
        }
    }

    async fn wait_for_listing(&self) -> (Range<Tick>, NewestStreams) {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            if let Some(result) = self.fetch_listing(NAME_COUNT).await {
                return result;
            }
            verify!(CHECK, Instant::now() < deadline, "no listing succeeds after the faults");
            sleep(Duration::from_secs(1)).await;
        }
    }
}

/// Fails if an object has attributes that no listed stream has now.
fn check_erasure(cluster: &Cluster, streams: &[ListedStream]) -> Result<(), String> {
    let bucket = cluster.bucket.lock_state();
    for (path, bytes) in bucket.objects.iter().filter(|(path, _)| parse_object_path(path).is_some()) {
        for run in
            Footer::decode(bytes).and_then(|footer| footer.decode_runs(bytes, u64::MAX)).unwrap_or_default()
        {
            let Some(RunAttributes { text, .. }) = RunAttributes::split_descriptor(&run.descriptor).0 else {
                continue;
            };
            count_path("attributes searched in the bucket");
            if !text.is_empty() && streams.iter().all(|stream| stream.attributes != text) {
                return Err(format!("{path} still has the attributes {text}"));
            }
        }
    }
    Ok(())
}

pub(super) async fn run_metadata() {
    let mut settings = Settings::draw_swarm();
    settings.node.lifecycle.retention = Duration::from_hours(90 * 24);
    let cluster = Cluster::bootstrap(settings).await;
    cluster.add_stream(Expiry::Retention, false);
    let client = MetadataClient { client: Client::new(&cluster), model: Rc::default() };
    (0..CLIENT_COUNT).for_each(|_| cluster.spawn_client(client.clone().run_requests()));
    cluster.spawn_fault(inject_random_faults(cluster.clone()));
    sleep(cluster.settings.fault_duration).await;
    cluster.verify_recovery().await;
    wait_for_uploads(&cluster).await;

    let client = MetadataClient { client: client.client.remove_timeout(), ..client };
    let (request, listing) = client.wait_for_listing().await;
    client.model.borrow_mut().check_listing(&listing, &request);
    if cluster.settings.node.lifecycle.erasure_deadline <= RECOVERY_TIMEOUT {
        wait_until(CHECK, RECOVERY_TIMEOUT, || check_erasure(&cluster, &listing.streams)).await;
    }
    let (restored, _outages) = restore_under_faults(&cluster).await;
    let client = MetadataClient { client: Client::new(&restored).remove_timeout(), ..client };
    let restored_streams = client.wait_for_listing().await.1.streams;
    let describe = |stream: &ListedStream| {
        (stream.name.clone(), stream.attributes.clone(), stream.info.expiry, stream.update_time)
    };
    let is_equal = restored_streams.iter().map(describe).eq(listing.streams.iter().map(describe));
    verify!(CHECK, is_equal, "the restore has changed {listing:#?} to {restored_streams:#?}");
    if restored_streams.iter().any(|stream| !stream.attributes.is_empty()) {
        count_path("attributes restored");
    }
}
