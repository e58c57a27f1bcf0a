//! Streams that are created, closed, deleted and expire under a feed, and the check of its events.
//!
//! The events of one name must replay to its final state, in a valid order, and include every acknowledged change.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use serde_json::Value;
use tailwater_raft::get_epoch;
use tailwater_router::{ClientClass, FeedError, RouterHandle};
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{
    Bytes, CloseReason, Create, EventKind, Expiry, FeedConfig, GroupId, IncarnationCondition, JSON_SEPARATOR,
    Operation, Outcome, Query, ReadRequest, ReadStart, StreamError, StreamId, StreamName,
    build_registry_name, get_close_reason_name,
};
use tokio::time::{Instant, sleep};

use crate::client::{Client, build_append};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::random::{draw_chance, draw_duration, draw_option, draw_range};
use crate::run_state::{count_path, verify};

const CHECK: &str = "feeds";
const FEED_ID: &str = "main";
const TEMPORARY_FEED_ID: &str = "temporary";
const PREFIX: &str = "chat/";
const NAME_COUNT: usize = 12;
const CLIENT_COUNT: usize = 3;

fn parse_name(name: &str) -> StreamName {
    StreamName::parse(name).expect("the name is valid")
}

/// Both destinations are under the prefix, where their own changes would be events.
fn build_config(destination: &str, partition_count: u32) -> FeedConfig {
    FeedConfig {
        prefix: PREFIX.into(),
        event_kinds: vec![EventKind::Created, EventKind::Closed, EventKind::Deleted, EventKind::Expired],
        destination: parse_name(&format!("{PREFIX}{destination}")),
        partition_count: partition_count as u16,
        retention_seconds: 86_400,
    }
}

/// An event as a check compares it. The last part is the close reason of a `closed` event.
type Change = (StreamName, StreamId, String);

/// Absent if the name is free, and otherwise the incarnation and whether it is closed.
type NameStatus = Option<(StreamId, bool)>;

pub(crate) struct FeedWorkload {
    config: FeedConfig,
    /// The changes that have an acknowledgement.
    acknowledged_changes: RefCell<BTreeSet<Change>>,
    /// The closures and deletions that were sent.
    requested_changes: RefCell<BTreeSet<Change>>,
    incarnations: RefCell<BTreeMap<StreamName, StreamId>>,
    is_feed_created: Cell<bool>,
}

/// Runs `request` on a random router.
async fn send_request<T: 'static>(
    client: &Client,
    request: impl AsyncFnOnce(RouterHandle) -> T + 'static,
) -> Option<T> {
    let (process, router) = client.draw_router()?;
    // A procedure has several steps, and only the gateway limits their total time.
    process.run(tokio::time::timeout(Duration::from_secs(27), request(router))).await?.ok()
}

/// Repeats `attempt` until it succeeds.
async fn retry_until_ok<T>(attempt: impl AsyncFn() -> Result<T, String>) -> T {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(cause) => {
                verify!(CHECK, Instant::now() < deadline, "{cause}");
            }
        }
        sleep(Duration::from_millis(500)).await;
    }
}

/// Returns `None` if the stream does not exist.
async fn read_stream(client: &Client, name: &StreamName) -> Result<Option<(StreamId, bool, Bytes)>, String> {
    let (mut data, mut start) = (Vec::new(), ReadStart::Beginning);
    loop {
        let max_bytes = MAX_READ_PAGE_BYTES as u32;
        let request =
            ReadRequest { name: name.clone(), start, max_bytes, renews_ttl: false, subscribes: false };
        let page = match send_request(client, async |router| router.submit_read(request).await).await {
            Some(Ok(Ok(page))) => page,
            Some(Ok(Err(StreamError::NotFound))) => return Ok(None),
            result => return Err(format!("reading {name} gives {result:?}")),
        };
        data.extend_from_slice(&page.data);
        let end = page.info.build_token(page.offset + page.data.len() as u64);
        if end.offset == page.info.tail_offset {
            return Ok(Some((end.stream_id, page.info.close_reason.is_some(), data.into())));
        }
        start = ReadStart::At(end);
    }
}

impl FeedWorkload {
    /// Creates the feed as soon as the cluster can, and then starts its clients.
    pub fn start(cluster: &Rc<Cluster>) -> Rc<Self> {
        let workload = Rc::new(Self {
            config: build_config("feed", draw_range(1..=cluster.settings.group_count)),
            acknowledged_changes: RefCell::default(),
            requested_changes: RefCell::default(),
            incarnations: RefCell::default(),
            is_feed_created: Cell::new(false),
        });
        cluster.spawn_client(workload.clone().manage_feeds(Client::new(cluster)));
        (0..CLIENT_COUNT)
            .for_each(|_| cluster.spawn_client(workload.clone().run_writes(Client::new(cluster))));
        workload
    }

    async fn create_feed(&self, client: &Client) -> Result<(), String> {
        let config = self.config.clone();
        match send_request(client, async |router| router.create_feed(FEED_ID.into(), config).await).await {
            Some(Ok(_)) => self.is_feed_created.set(true),
            Some(Err(FeedError::UpgradeNotFinalized)) => count_path("feed refused before the finalization"),
            None | Some(Err(FeedError::Procedure(_))) => count_path("feed creation interrupted"),
            Some(Err(error)) => {
                verify!(CHECK, false, "the creation of the feed gives {error}");
            }
        }
        self.is_feed_created.get().then_some(()).ok_or("the feed cannot be created".into())
    }

    /// Changes of a second feed must not disturb the first.
    async fn manage_feeds(self: Rc<Self>, client: Client) {
        while self.create_feed(&client).await.is_err() && client.wait_for_turn().await {}
        while client.cluster.clients_ended.sleep_unless_raised(draw_duration(200, 4000)).await {
            let (config, is_creation) = (build_config("temporary", 1), draw_chance(0.5));
            let result = send_request(&client, async move |router| match is_creation {
                true => router.create_feed(TEMPORARY_FEED_ID.into(), config).await.map(drop),
                false => router.delete_feed(TEMPORARY_FEED_ID).await,
            });
            if result.await == Some(Ok(())) && !is_creation {
                count_path("feed deleted");
            }
        }
    }

    async fn run_writes(self: Rc<Self>, client: Client) {
        while client.wait_for_turn().await {
            if self.is_feed_created.get() {
                self.write_randomly(&client).await;
            }
        }
    }

    async fn write_randomly(&self, client: &Client) {
        let name = parse_name(&format!("{PREFIX}{}", draw_range(0..NAME_COUNT)));
        let stream_id = self.incarnations.borrow().get(&name).copied().filter(|_| draw_chance(0.7));
        let reason = draw_option(&[CloseReason::Completed, CloseReason::Cancelled]);
        let (operation, description) = match stream_id {
            None => {
                let expiry = draw_option(&[Expiry::Retention, Expiry::IdleSeconds(2)]);
                let (content_type, writer_timeout_seconds) =
                    ("text/plain".into(), draw_option(&[None, Some(1)]));
                let create =
                    Create { content_type, expiry, data: "x".into(), close: None, writer_timeout_seconds };
                (Operation::Create(create), "created")
            }
            Some(_) if draw_chance(0.5) => (Operation::Delete, "deleted"),
            Some(_) => (build_append("y".into(), None, Some(reason)), get_close_reason_name(reason)),
        };
        let build_change = |stream_id| (name.clone(), stream_id, description.to_owned());
        self.requested_changes.borrow_mut().extend(stream_id.map(build_change));
        let (sent_name, condition) = (name.clone(), stream_id.map(IncarnationCondition::Equals));
        let write = async move |router: RouterHandle| {
            router.submit_conditional_write(sent_name, operation, condition, ClientClass::Busy).await.0
        };
        let changed_id = match send_request(client, write).await {
            Some(Ok(Outcome::Created(info))) => {
                self.incarnations.borrow_mut().insert(name.clone(), info.stream_id);
                Some(info.stream_id)
            }
            Some(Ok(Outcome::Deleted | Outcome::Appended(_))) => stream_id,
            _ => None,
        };
        self.acknowledged_changes.borrow_mut().extend(changed_id.map(build_change));
    }

    /// Runs after the faults. Waits until the events agree with the streams.
    pub async fn verify_events(&self, cluster: &Rc<Cluster>) {
        let client = Client::new(cluster).remove_timeout();
        // A forced recovery may have lost the feed.
        let has_feed = retry_until_ok(async || self.find_feed(&client).await).await;
        let has_epoch = list_group_names(cluster).any(|name| is_recovered(cluster, &name));
        verify!(CHECK, has_feed || has_epoch || !self.is_feed_created.get(), "the feed is lost");
        retry_until_ok(async || self.create_feed(&client).await).await;
        if has_feed {
            retry_until_ok(async || self.check_partitions(&client).await).await;
        }
        self.verify_new_event(&client).await;
        retry_until_ok(async || check_temporary_feed(&client).await).await;
    }

    /// `cluster` has restored the one that passed [`Self::verify_events`].
    pub async fn verify_restore(&self, cluster: &Rc<Cluster>) {
        let client = Client::new(cluster).remove_timeout();
        verify!(
            CHECK,
            retry_until_ok(async || self.find_feed(&client).await).await,
            "the restore has lost the feed"
        );
        self.verify_new_event(&client).await;
        for index in 0..self.config.partition_count {
            let messages = retry_until_ok(async || self.read_messages(&client, index).await).await;
            let starts_with_gap = messages.first().is_some_and(|message| message["event"] == "gap");
            verify!(CHECK, starts_with_gap, "restored partition {index} has {messages:?}");
        }
        count_path("feed restored");
    }

    async fn find_feed(&self, client: &Client) -> Result<bool, String> {
        match send_request(client, async |router| router.list_feeds().await).await {
            Some(Ok(set)) => {
                Ok(set.feeds.iter().any(|feed| feed.id == FEED_ID && feed.config == self.config))
            }
            result => Err(format!("listing the feeds gives {result:?}")),
        }
    }

    /// Checks that every group still delivers.
    async fn verify_new_event(&self, client: &Client) {
        for name in list_group_names(&client.cluster) {
            let index = self.config.get_partition_index(name.get_group(client.cluster.settings.group_count));
            retry_until_ok(async || {
                let messages = self.read_messages(client, index).await?;
                if messages.iter().any(|message| message["stream"] == name.as_str()) {
                    return Ok(());
                }
                for operation in
                    [Operation::Delete, crate::client::build_create(Expiry::Retention, Bytes::new())]
                {
                    let name = name.clone();
                    send_request(client, async |router| router.submit_write(name, operation).await).await;
                }
                Err(format!("no event of {name} arrives"))
            })
            .await;
        }
    }

    async fn read_messages(&self, client: &Client, index: u16) -> Result<Vec<Value>, String> {
        let name = self.config.build_partition_name(index);
        let Some((_, false, data)) = read_stream(client, &name).await? else {
            return Err(format!("{name} is not open"));
        };
        let parse_message = |text| serde_json::from_slice(text).expect("a message is JSON");
        Ok(data.split(|&byte| byte == JSON_SEPARATOR).skip(1).map(parse_message).collect())
    }

    /// Fails the run for a wrong event, and returns an error for one that may still arrive.
    async fn check_partitions(&self, client: &Client) -> Result<(), String> {
        let (cluster, group_count) = (&client.cluster, client.cluster.settings.group_count);
        for index in 0..self.config.partition_count {
            let is_source =
                |name: &StreamName| self.config.get_partition_index(name.get_group(group_count)) == index;
            let messages = self.read_messages(client, index).await?;
            let has_gap = messages.iter().any(|message| message["event"] == "gap");
            if has_gap {
                let other_names = [self.config.build_partition_name(index), build_registry_name()];
                let mut names = list_group_names(cluster).filter(is_source).chain(other_names);
                verify!(
                    CHECK,
                    names.any(|name| is_recovered(cluster, &name)),
                    "partition {index} has a gap without a recovery"
                );
                count_path("feed gap");
            }
            let mut replay = Replay { has_gap, ..Replay::default() };
            messages
                .iter()
                .filter(|message| message["event"] != "gap")
                .for_each(|message| replay.add_message(message));
            if let Some(error) = replay.order_error {
                verify!(CHECK, list_group_names(cluster).any(|name| is_recovered(cluster, &name)), "{error}");
                return Err(error);
            }
            for change @ (name, _, description) in &replay.changes {
                let needs_request = ["deleted", "completed", "cancelled"].contains(&&description[..]);
                let is_expected =
                    is_source(name) && (!needs_request || self.requested_changes.borrow().contains(change));
                verify!(CHECK, is_expected, "partition {index} has {change:?}");
            }
            if has_gap {
                continue;
            }
            let is_missing = |change: &&Change| is_source(&change.0) && !replay.changes.contains(change);
            if let Some(change) = self.acknowledged_changes.borrow().iter().find(is_missing) {
                return Err(format!("partition {index} lacks {change:?}"));
            }
            for name in (0..NAME_COUNT).map(|index| parse_name(&format!("{PREFIX}{index}"))).filter(is_source)
            {
                let status =
                    read_stream(client, &name).await?.map(|(stream_id, is_closed, _)| (stream_id, is_closed));
                if status != replay.statuses.get(&name).copied().flatten() {
                    return Err(format!(
                        "{name} is {status:?}, and its events give {:?}",
                        replay.statuses.get(&name)
                    ));
                }
            }
        }
        Ok(())
    }
}

/// Returns whether the group of `name` has left its first epoch.
fn is_recovered(cluster: &Cluster, name: &StreamName) -> bool {
    let group = name.get_group(cluster.settings.group_count);
    let mut samples = cluster.list_serving_processes().into_iter().filter_map(|process| process.get_sample());
    samples
        .any(|sample| sample.groups.iter().any(|status| status.group == group && get_epoch(status.term) > 0))
}

/// Returns one name under the prefix for each group.
fn list_group_names(cluster: &Cluster) -> impl Iterator<Item = StreamName> + use<> {
    let group_count = cluster.settings.group_count;
    (0..group_count).filter_map(move |group| {
        let mut names = (0..).map(|index| parse_name(&format!("{PREFIX}probe/{index}")));
        names.find(|name| name.get_group(group_count) == GroupId(group))
    })
}

/// All groups must have the registry's feeds, and the second feed's stream must exist exactly if that feed does.
async fn check_temporary_feed(client: &Client) -> Result<(), String> {
    let Some(Ok(set)) = send_request(client, async |router| router.list_feeds().await).await else {
        return Err("the feeds cannot be listed".into());
    };
    for group in (0..client.cluster.settings.group_count).map(GroupId) {
        match send_request(client, async move |router| router.submit_query(group, Query::ListFeeds).await)
            .await
        {
            Some(Ok(tailwater_types::Answer::Feeds(group_set))) if group_set.version == set.version => {}
            answer => return Err(format!("group {group} has {answer:?}; expected {set:?}")),
        }
    }
    let has_feed = set.feeds.iter().any(|feed| feed.id == TEMPORARY_FEED_ID);
    let has_stream =
        read_stream(client, &build_config("temporary", 1).build_partition_name(0)).await?.is_some();
    (has_feed == has_stream)
        .then_some(())
        .ok_or(format!("has_feed is {has_feed}, and has_stream is {has_stream}"))
}

/// The state that the messages of one partition describe.
#[derive(Default)]
struct Replay {
    /// Around a gap, events may be missing. None may repeat.
    has_gap: bool,
    changes: BTreeSet<Change>,
    statuses: BTreeMap<StreamName, NameStatus>,
    /// An event that does not follow from the previous one of its name. Only a later gap explains it.
    order_error: Option<String>,
}

impl Replay {
    fn add_message(&mut self, message: &Value) {
        let get_text = |field: &str| message[field].as_str().expect("the field is a string");
        let (name, kind) = (parse_name(get_text("stream")), get_text("event"));
        let stream_id = StreamId(get_text("incarnation").parse().expect("an incarnation is a number"));
        let description = if kind == "closed" { get_text("close_reason") } else { kind };
        count_path(match description {
            "failed" => "feed event: writer timeout",
            "expired" => "feed event: expiry",
            _ => "feed event: request",
        });
        let is_new = self.changes.insert((name.clone(), stream_id, description.into()));
        // A recovery can undo a change, which then happens again.
        let (status, is_closed) =
            (self.statuses.entry(name).or_default(), !message["close_reason"].is_null());
        let (expected_status, next_status) = match kind {
            "created" => (None, Some((stream_id, false))),
            "closed" => (Some((stream_id, false)), Some((stream_id, true))),
            _ => (Some((stream_id, is_closed)), None),
        };
        verify!(CHECK, is_new || kind != "created", "{message} is repeated");
        if !self.has_gap && (!is_new || *status != expected_status) {
            self.order_error.get_or_insert(format!("{message} follows the status {status:?}"));
        }
        *status = next_status;
    }
}
