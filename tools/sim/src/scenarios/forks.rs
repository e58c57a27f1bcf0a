//! Forks, deletions, purges and writer timeouts under random faults, with requests abandoned at any step.
//!
//! A name always has the same content, so every page has one right value. After the faults, each pin
//! must belong to an existing fork, and each fork must have its pin.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tailwater_router::{ForkRequest, ProcedureError, RouteError, RouterHandle, UnavailableCause};
use tailwater_types::{
    Bytes, Create, Expiry, OffsetToken, Operation, Outcome, ReadRequest, ReadStart, StreamError, StreamId,
    StreamName, StreamOffset, StreamReport, Visibility,
};
use tokio::time::{Instant, sleep, timeout};

use crate::client::Client;
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::faults::inject_random_faults;
use crate::random::{draw_chance, draw_duration, draw_magnitude, draw_option, draw_range};
use crate::run_state::{count_path, verify};
use crate::settings::Settings;

const CHECK: &str = "forks";
const CLIENT_COUNT: usize = 4;
/// Clients choose among this many of the newest names, so that their requests collide.
const ACTIVE_NAME_COUNT: usize = 6;
const UNREACHABLE: RouteError = RouteError::Unavailable(UnavailableCause::NoLeader);

type Result<T> = std::result::Result<T, ProcedureError>;

/// What clients know about one name.
struct Entry {
    name: StreamName,
    source: Option<Rc<Entry>>,
    fork_offset: usize,
    content: Bytes,
    writer_timeout_seconds: Option<u32>,
    first_request_time: Instant,
    /// The creations that are running, or whose outcome is unknown.
    open_creation_count: Cell<u32>,
    is_created: Cell<bool>,
    is_deletion_requested: Cell<bool>,
    is_purge_requested: Cell<bool>,
    /// Whether a deletion was acknowledged that no creation can follow.
    is_deleted: Cell<bool>,
}

impl Entry {
    fn may_be_purged(&self) -> bool {
        self.is_purge_requested.get() || self.source.as_ref().is_some_and(|source| source.may_be_purged())
    }
}

#[derive(Clone)]
struct ForkClient {
    client: Client,
    entries: Rc<RefCell<Vec<Rc<Entry>>>>,
}

pub(super) async fn run_forks() {
    let cluster = Cluster::bootstrap(Settings::draw_swarm()).await;
    cluster.add_stream(Expiry::Retention, false);
    let client = ForkClient { client: Client::new(&cluster), entries: Rc::default() };
    client.add_entry(None);
    (0..CLIENT_COUNT).for_each(|_| cluster.spawn_client(client.clone().run_requests()));
    cluster.spawn_fault(inject_random_faults(cluster.clone()));
    sleep(cluster.settings.fault_duration).await;
    cluster.verify_recovery().await;

    let entries = client.entries.borrow().clone();
    wait_until_true(async || client.check_pins(&entries).await).await;
    for entry in &entries {
        wait_until_true(async || client.read_entry(entry).await.map_err(|error| error.to_string())).await;
    }
    for root in entries.iter().filter(|entry| entry.source.is_none()) {
        wait_until_true(async || match client.purge_entry(root).await {
            Err(ProcedureError::Route(error)) => Err(format!("purge of {}: {error}", root.name)),
            _ => Ok(()),
        })
        .await;
    }
    wait_until_true(async || match client.inspect_entries(&entries).await?.first_key_value() {
        Some((name, report)) => Err(format!("{name} survived the purge: {report:?}")),
        None => Ok(()),
    })
    .await;
}

async fn wait_until_true(check: impl AsyncFn() -> std::result::Result<(), String>) {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while let Err(message) = check().await {
        verify!(CHECK, Instant::now() < deadline, "after {RECOVERY_TIMEOUT:?}: {message}");
        sleep(Duration::from_secs(1)).await;
    }
}

impl ForkClient {
    async fn run_requests(self) {
        while self.client.wait_for_turn().await {
            let entry = {
                let entries = self.entries.borrow();
                draw_option(&entries[entries.len().saturating_sub(ACTIVE_NAME_COUNT)..])
            };
            match draw_range(0..20) {
                0 => self.create_entry(&self.add_entry(None)).await,
                1..5 if entry.is_created.get() => self.create_entry(&self.add_entry(Some(entry))).await,
                1..10 if !entry.is_deletion_requested.get() => self.create_entry(&entry).await,
                10 | 11 => self.delete_entry(&entry).await,
                12 if draw_chance(0.3) => _ = self.purge_entry(&entry).await,
                _ => _ = self.read_entry(&entry).await,
            }
        }
    }

    fn add_entry(&self, source: Option<Rc<Entry>>) -> Rc<Entry> {
        let inherited = source.as_ref().map(|source| &source.content[..draw_range(0..=source.content.len())]);
        let mut content = inherited.unwrap_or_default().to_vec();
        let fork_offset = content.len();
        let own_byte_count = draw_magnitude(1, self.client.cluster.settings.max_record_bytes as u64);
        content.extend((0..own_byte_count).map(|_| draw_range(0..=u8::MAX)));
        let entry = Rc::new(Entry {
            name: StreamName::parse(&format!("forks/{}", self.entries.borrow().len()))
                .expect("the name is valid"),
            source,
            fork_offset,
            content: content.into(),
            writer_timeout_seconds: draw_chance(0.3).then(|| draw_range(1..5)),
            first_request_time: Instant::now(),
            open_creation_count: Cell::new(0),
            is_created: Cell::new(false),
            is_deletion_requested: Cell::new(false),
            is_purge_requested: Cell::new(false),
            is_deleted: Cell::new(false),
        });
        self.entries.borrow_mut().push(entry.clone());
        entry
    }

    /// While faults are active, a request is often dropped after a few of its steps.
    async fn send_request<T: 'static>(
        &self,
        request: impl AsyncFnOnce(RouterHandle) -> Result<T> + 'static,
    ) -> Result<T> {
        let (process, router) = self.client.draw_router().ok_or(UNREACHABLE)?;
        let is_abandoned = self.client.cluster.are_faults_active() && draw_chance(0.3);
        let max_duration = if is_abandoned { draw_duration(1, 400) } else { Duration::from_secs(30) };
        let result = process.run(timeout(max_duration, request(router))).await;
        result.and_then(|result| result.ok()).unwrap_or(Err(RouteError::Unknown.into()))
    }

    async fn create_entry(&self, entry: &Rc<Entry>) {
        entry.open_creation_count.update(|count| count + 1);
        let sent_entry = entry.clone();
        let result = self.send_request(async move |router| send_creation(&router, &sent_entry).await).await;
        let path = match &result {
            Ok(Outcome::Created(info) | Outcome::Exists(info)) => {
                verify!(
                    CHECK,
                    info.tail_offset == StreamOffset(entry.content.len() as u64),
                    "{}: {info:?}",
                    entry.name
                );
                entry.is_created.set(true);
                "fork or source created"
            }
            Err(ProcedureError::Route(RouteError::Unknown)) => return count_path("fork abandoned"),
            _ => "fork refused",
        };
        count_path(path);
        entry.open_creation_count.update(|count| count - 1);
    }

    async fn delete_entry(&self, entry: &Entry) {
        entry.is_deletion_requested.set(true);
        let (name, is_final) = (entry.name.clone(), entry.open_creation_count.get() == 0);
        // The pin is left to the release queue.
        let result = self
            .send_request(async move |router| Ok(router.submit_write(name, Operation::Delete).await?))
            .await;
        if is_final && matches!(result, Ok(Outcome::Deleted | Outcome::Fork(_))) {
            entry.is_deleted.set(true);
        }
    }

    async fn purge_entry(&self, entry: &Entry) -> Result<()> {
        entry.is_purge_requested.set(true);
        let name = entry.name.clone();
        self.send_request(async move |router| router.purge_stream(&name, None).await).await
    }

    async fn read_entry(&self, entry: &Entry) -> Result<()> {
        let (name, was_created, was_deleted) = (&entry.name, entry.is_created.get(), entry.is_deleted.get());
        let start = OffsetToken {
            stream_id: StreamId(0),
            offset: StreamOffset(draw_range(0..entry.content.len() as u64)),
        };
        let request = ReadRequest {
            name: name.clone(),
            start: ReadStart::At(start),
            max_bytes: u32::MAX,
            renews_ttl: false,
            subscribes: false,
        };
        let page = match self.send_request(async move |router| Ok(router.submit_read(request).await?)).await?
        {
            Ok(page) => page,
            Err(rejection) => {
                let may_be_expired = entry.first_request_time.elapsed()
                    >= self.client.cluster.settings.node.lifecycle.retention;
                let may_be_deleted =
                    may_be_expired || entry.is_deletion_requested.get() || entry.may_be_purged();
                let is_explained = match rejection {
                    StreamError::NotFound => may_be_deleted || !was_created,
                    StreamError::SoftDeleted => may_be_deleted,
                    _ => false,
                };
                verify!(CHECK, is_explained, "{name}: unexpected {rejection:?}");
                count_path(if rejection == StreamError::SoftDeleted {
                    "soft-deleted read"
                } else {
                    "absent read"
                });
                return Ok(());
            }
        };
        let may_exist = entry.is_created.get() || entry.open_creation_count.get() > 0;
        verify!(CHECK, may_exist && !was_deleted, "{name} exists after a refusal or a deletion");
        verify!(
            CHECK,
            page.info.tail_offset == StreamOffset(entry.content.len() as u64),
            "{name} is incomplete"
        );
        let expected = entry.content.get(start.offset.0 as usize..).unwrap_or_default();
        verify!(CHECK, expected.starts_with(&page.data), "{name} has wrong bytes after {}", start.offset);
        // A single replica has no quorum of clocks.
        let cluster = &self.client.cluster;
        if page.info.close_reason.is_some()
            && cluster.settings.replica_count > 1
            && !cluster.has_recovery_closed(name, &page.info)
        {
            let age = entry.first_request_time.elapsed();
            let is_due = entry.writer_timeout_seconds.is_some_and(|seconds| age.as_secs() >= seconds.into());
            verify!(CHECK, is_due, "{name} was closed within {age:?}");
            count_path("closed by writer timeout");
        }
        Ok(())
    }

    async fn inspect_entries(
        &self,
        entries: &[Rc<Entry>],
    ) -> std::result::Result<BTreeMap<StreamName, StreamReport>, String> {
        let mut reports = BTreeMap::new();
        for entry in entries {
            let name = entry.name.clone();
            match self.send_request(async move |router| router.inspect_stream(&name).await).await {
                Ok(report) => drop(reports.insert(entry.name.clone(), report)),
                Err(ProcedureError::Rejected(StreamError::NotFound)) => {}
                Err(error) => return Err(format!("inspection of {}: {error}", entry.name)),
            }
        }
        Ok(reports)
    }

    /// Returns the first way in which the rows, pins, timers or the listing are not yet settled.
    async fn check_pins(&self, entries: &[Rc<Entry>]) -> std::result::Result<(), String> {
        let reports = self.inspect_entries(entries).await?;
        let get_source = |report: &StreamReport| report.origin.clone().map(|(source, _)| source);
        for (name, report) in &reports {
            let fork_count = reports.values().filter(|fork| get_source(fork).as_ref() == Some(name)).count();
            let is_settled = match report.visibility {
                Visibility::Visible => {
                    report.info.writer_timeout_seconds.is_some() == report.info.close_reason.is_some()
                        || self.client.cluster.has_recovery_closed(name, &report.info)
                }
                Visibility::Copying => false,
                Visibility::SoftDeleted => {
                    fork_count > 0 && report.info.start_offset == report.info.tail_offset
                }
            };
            let has_source = get_source(report).is_none_or(|source| reports.contains_key(&source));
            if !is_settled || !has_source || report.fork_count != fork_count as u64 {
                return Err(format!("{name} has {fork_count} forks and the state {report:?}"));
            }
        }
        let visible_reports = reports.iter().filter(|(_, report)| report.visibility == Visibility::Visible);
        let expected_names: Vec<_> = visible_reports.map(|(name, _)| name.clone()).collect();
        let names = self.send_request(list_names).await.map_err(|error| error.to_string())?;
        if names == expected_names {
            Ok(())
        } else {
            Err(format!("listed {names:?}; expected {expected_names:?}"))
        }
    }
}

async fn send_creation(router: &RouterHandle, entry: &Entry) -> Result<Outcome> {
    let (data, writer_timeout_seconds) =
        (entry.content.slice(entry.fork_offset..), entry.writer_timeout_seconds);
    let Some(source) = &entry.source else {
        let (content_type, expiry) = ("text/plain".into(), Expiry::Retention);
        let create = Create { content_type, expiry, data, close: None, writer_timeout_seconds };
        return Ok(router.submit_write(entry.name.clone(), Operation::Create(create)).await?);
    };
    let request = ForkRequest {
        offset: Some(OffsetToken { stream_id: StreamId(0), offset: StreamOffset(entry.fork_offset as u64) }),
        writer_timeout_seconds,
        copy_timeout_seconds: draw_range(1..4),
        ..ForkRequest::new(entry.name.clone(), source.name.clone())
    };
    router.fork_stream(&request, |_| Ok(data.clone())).await
}

async fn list_names(router: RouterHandle) -> Result<Vec<StreamName>> {
    let (mut names, mut after) = (Vec::new(), None);
    loop {
        let listing = router.list_streams("forks/".into(), after, draw_range(1..30), false).await?;
        names.extend(listing.streams.into_iter().map(|stream| stream.name));
        after = listing.next_after;
        if after.is_none() {
            return Ok(names);
        }
    }
}
