//! Streams that are created, closed, deleted and expire under a feed, and the check of its events.
//!
//! The events of one name must replay to its final state, in a valid order, and include every acknowledged change.

mod consumer;
mod events;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tailwater_raft::get_epoch;
use tailwater_router::{ClientClass, FeedError, RouterHandle};
use tailwater_types::{
    Bytes, CloseReason, ClusterVersion, Create, EventKind, Expiry, FEED_CONTENT_TYPE, FeedConfig, GroupId,
    IncarnationCondition, Operation, Outcome, Query, ReadStart, StreamError, StreamId, StreamName,
    build_registry_name, compute_outbox_capacity, get_close_reason_name,
};
use tokio::time::{Instant, sleep};

use self::consumer::{Consumer, read_page};
use self::events::{Change, Message, NameEvents, NameStatus, Stage};
use crate::client::{Client, build_append};
use crate::cluster::{Cluster, RECOVERY_TIMEOUT};
use crate::random::{draw_chance, draw_duration, draw_magnitude, draw_option, draw_range};
use crate::run_state::{count_path, verify};

const CHECK: &str = "feeds";
const FEED_ID: &str = "main";
const TEMPORARY_FEED_ID: &str = "temporary";
const CONTESTED_FEED_ID: &str = "contested";
const PREFIX: &str = "chat/";
const NAME_COUNT: usize = 12;
const CLIENT_COUNT: usize = 3;

fn parse_name(name: &str) -> StreamName {
    StreamName::parse(name).expect("the name is valid")
}

/// Both destinations are under the prefix, where their own changes would be events. The empty prefix adds the streams of
/// all other workloads.
fn build_config(destination: &str, partition_count: u32) -> FeedConfig {
    FeedConfig {
        prefix: draw_option(&[PREFIX, ""]).into(),
        event_kinds: vec![EventKind::Created, EventKind::Closed, EventKind::Deleted, EventKind::Expired],
        destination: parse_name(&format!("{PREFIX}{destination}")),
        partition_count: partition_count as u16,
        retention_seconds: 86_400,
    }
}

pub(crate) struct FeedWorkload {
    config: FeedConfig,
    outbox_capacity: u32,
    /// One for each partition.
    consumers: Vec<Consumer>,
    /// The changes that have an acknowledgement.
    acknowledged_changes: RefCell<BTreeSet<Change>>,
    /// The closures and deletions that were sent.
    requested_changes: RefCell<BTreeSet<Change>>,
    incarnations: RefCell<BTreeMap<StreamName, StreamId>>,
    is_feed_created: Cell<bool>,
    /// Whether the feed was created before any forced recovery had started.
    precedes_recoveries: Cell<bool>,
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

async fn read_status(client: &Client, name: &StreamName) -> Result<NameStatus, String> {
    match read_page(client, name, ReadStart::Tail).await? {
        Ok(page) => Ok(Some((page.info.stream_id, page.info.close_reason.is_some()))),
        Err(StreamError::NotFound | StreamError::SoftDeleted) => Ok(None),
        Err(error) => Err(format!("reading {name} gives {error:?}")),
    }
}

impl FeedWorkload {
    /// Creates the feed as soon as the cluster can, and then starts its clients.
    pub fn start(cluster: &Rc<Cluster>) -> Rc<Self> {
        let group_count = cluster.settings.group_count;
        let config = build_config("feed", draw_range(1..=group_count));
        let build_consumer =
            |index| Consumer { name: config.build_partition_name(index), log: RefCell::default() };
        let workload = Rc::new(Self {
            consumers: (0..config.partition_count).map(build_consumer).collect(),
            config,
            outbox_capacity: match draw_chance(0.3) {
                true => draw_magnitude(1, 30) as u32,
                false => compute_outbox_capacity(group_count),
            },
            acknowledged_changes: RefCell::default(),
            requested_changes: RefCell::default(),
            incarnations: RefCell::default(),
            is_feed_created: Cell::new(false),
            precedes_recoveries: Cell::new(false),
        });
        cluster.spawn_client(workload.clone().manage_feeds(Client::new(cluster)));
        for index in 0..workload.consumers.len() {
            cluster.spawn_client(workload.clone().run_consumer(Client::new(cluster), index));
        }
        (0..CLIENT_COUNT)
            .for_each(|_| cluster.spawn_client(workload.clone().run_writes(Client::new(cluster))));
        workload
    }

    async fn run_consumer(self: Rc<Self>, client: Client, index: usize) {
        while client.cluster.clients_ended.sleep_unless_raised(draw_duration(100, 900)).await {
            self.consumers[index].catch_up(&client).await.ok();
            if check_delays(&client.cluster).is_err() {
                count_path("feed delay reported");
            }
        }
    }

    async fn create_feed(&self, client: &Client) -> Result<(), String> {
        let (config, capacity, cluster) = (self.config.clone(), self.outbox_capacity, &client.cluster);
        match send_request(client, async move |router| {
            router.create_feed(FEED_ID.into(), config, capacity, None).await
        })
        .await
        {
            Some(Ok(_)) if self.is_feed_created.replace(true) => return Ok(()),
            Some(Ok(_)) => {
                // The model lacks the epochs of the commands that a scenario runs itself.
                let is_recovered = |name| cluster.get_max_epoch(&name) > 0 || find_epoch(cluster, &name) > 0;
                self.precedes_recoveries.set(!list_group_names(cluster).any(is_recovered));
                return Ok(());
            }
            Some(Err(FeedError::UpgradeNotFinalized))
                if cluster.settings.node.tuning.supported_versions.newest < ClusterVersion::FEEDS =>
            {
                count_path("feed refused before the finalization")
            }
            None | Some(Err(FeedError::Procedure(_) | FeedError::VersionUnknown)) => {
                count_path("feed creation interrupted")
            }
            Some(Err(error)) => {
                verify!(CHECK, false, "the creation of the feed gives {error}");
            }
        }
        Err("the feed cannot be created".into())
    }

    /// Changes of a second feed must not disturb the first.
    async fn manage_feeds(self: Rc<Self>, client: Client) {
        while self.create_feed(&client).await.is_err() && client.wait_for_turn().await {}
        client.cluster.spawn_client(race_for_destination(client.clone()));
        while client.cluster.clients_ended.sleep_unless_raised(draw_duration(200, 4000)).await {
            let (config, is_creation) = (build_config("temporary", 1), draw_chance(0.5));
            let result = send_request(&client, async move |router| match is_creation {
                true => router.create_feed(TEMPORARY_FEED_ID.into(), config, 4, None).await.map(drop),
                false => router.delete_feed(TEMPORARY_FEED_ID, None).await,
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
        let (operation, stage, cause) = match stream_id {
            None => {
                let expiry = draw_option(&[Expiry::Retention, Expiry::IdleSeconds(2)]);
                let (content_type, writer_timeout_seconds) =
                    ("text/plain".into(), draw_option(&[None, Some(1)]));
                let create =
                    Create { content_type, expiry, data: "x".into(), close: None, writer_timeout_seconds };
                (Operation::Create(create), Stage::Created, "created")
            }
            Some(_) if draw_chance(0.5) => (Operation::Delete, Stage::Removed, "deleted"),
            Some(_) => {
                (build_append("y".into(), None, Some(reason)), Stage::Closed, get_close_reason_name(reason))
            }
        };
        let build_change = |stream_id| Change { name: name.clone(), stream_id, stage, cause: cause.into() };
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

    /// An interrupted creation can take effect after its deletion, and a recovery can undo that deletion. The client's
    /// stream then blocks the recovery's gap, so the feed has a real delay, and each retry adds a log entry.
    /// Without that stream the feed stays, and must have no delay.
    pub async fn remove_blocked_feed(cluster: &Rc<Cluster>) {
        let client = Client::new(cluster).remove_timeout();
        let name = build_config(CONTESTED_FEED_ID, 1).build_partition_name(0);
        let result = retry_until_ok(async || read_page(&client, &name, ReadStart::Tail).await).await;
        if result.is_ok_and(|page| &*page.info.content_type != FEED_CONTENT_TYPE) {
            retry_until_ok(async || delete_contested_feed(&client).await).await;
        }
    }

    /// Runs after the faults. Waits until the events agree with the streams.
    pub async fn verify_events(&self, cluster: &Rc<Cluster>) {
        let client = Client::new(cluster).remove_timeout();
        // A forced recovery may have lost the feed.
        let has_feed = retry_until_ok(async || self.find_feed(&client).await).await;
        let has_epoch = list_group_names(cluster).any(|name| find_epoch(cluster, &name) > 0);
        verify!(CHECK, has_feed || has_epoch || !self.is_feed_created.get(), "the feed is lost");
        retry_until_ok(async || self.create_feed(&client).await).await;
        self.verify_new_event(&client).await;
        for consumer in self.consumers.iter().filter(|_| has_feed) {
            retry_until_ok(async || self.check_partition(&client, consumer).await).await;
        }
        retry_until_ok(async || check_temporary_feed(&client).await).await;
        if has_epoch {
            Self::remove_blocked_feed(cluster).await;
        }
        retry_until_ok(async || check_delays(cluster)).await;
        for consumer in self.consumers.iter().filter(|_| has_short_retention(cluster)) {
            retry_until_ok(async || check_trimming(&client, &consumer.name).await).await;
        }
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
        for Consumer { name, log } in &self.consumers {
            let messages = &log.borrow().messages;
            let starts_with_gap = messages.first().is_some_and(|message| message.get_change().is_none());
            verify!(CHECK, starts_with_gap, "the restored {name} has {messages:?}");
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
            let consumer = self.find_consumer(&client.cluster, &name);
            retry_until_ok(async || {
                consumer.catch_up(client).await?;
                if consumer
                    .log
                    .borrow()
                    .messages
                    .iter()
                    .filter_map(Message::get_change)
                    .any(|change| change.name == name)
                {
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

    fn find_consumer(&self, cluster: &Cluster, name: &StreamName) -> &Consumer {
        &self.consumers
            [usize::from(self.config.get_partition_index(name.get_group(cluster.settings.group_count)))]
    }

    /// Fails the run for a wrong event, and returns an error for one that may still arrive.
    async fn check_partition(&self, client: &Client, consumer: &Consumer) -> Result<(), String> {
        let cluster = &client.cluster;
        let is_source = |name: &StreamName| self.find_consumer(cluster, name).name == consumer.name;
        let own_names: BTreeSet<_> =
            (0..NAME_COUNT).map(|index| parse_name(&format!("{PREFIX}{index}"))).collect();
        let mut names: BTreeSet<_> = own_names.iter().filter(|name| is_source(name)).cloned().collect();
        consumer.catch_up(client).await?;
        names.extend(
            consumer
                .log
                .borrow()
                .messages
                .iter()
                .filter_map(Message::get_change)
                .map(|change| change.name.clone()),
        );
        let mut statuses = Vec::new();
        for name in &names {
            let is_expected =
                is_source(name) && name.as_str().starts_with(&*self.config.prefix) && !is_feed_stream(name);
            verify!(CHECK, is_expected, "{} has an event of {name}", consumer.name);
            statuses.push(read_status(client, name).await?);
        }
        let is_partition_recovered =
            [&consumer.name, &build_registry_name()].iter().any(|name| find_epoch(cluster, name) > 0);
        let recovered_count =
            list_group_names(cluster).filter(|name| is_source(name) && find_epoch(cluster, name) > 0).count();
        self.check_gaps(cluster, consumer, is_partition_recovered, recovered_count)?;
        let messages = &consumer.log.borrow().messages;
        for change in
            messages.iter().filter_map(Message::get_change).filter(|change| own_names.contains(&change.name))
        {
            let needs_request = ["deleted", "completed", "cancelled"].contains(&&change.cause[..]);
            verify!(
                CHECK,
                !needs_request || self.requested_changes.borrow().contains(change),
                "no client has sent {change:?}"
            );
        }
        for (name, status) in names.iter().zip(statuses) {
            let (starts_free, source_epoch) = (own_names.contains(name), find_epoch(cluster, name));
            let events = NameEvents { name, messages, starts_free, source_epoch, is_partition_recovered };
            events.verify_order();
            events.check_continuity(status)?;
            let acknowledged_changes = self.acknowledged_changes.borrow();
            acknowledged_changes
                .iter()
                .filter(|change| change.name == *name)
                .try_for_each(|change| events.check_presence(change))?;
        }
        Ok(())
    }

    /// Each gap needs a cause, and each of the `recovered_count` recovered source groups must report one.
    fn check_gaps(
        &self,
        cluster: &Cluster,
        Consumer { name, log }: &Consumer,
        is_partition_recovered: bool,
        recovered_count: usize,
    ) -> Result<(), String> {
        let log = log.borrow();
        let gap_count = log.messages.iter().filter(|message| matches!(message, Message::Gap)).count();
        let is_trimmed = log.messages.iter().any(|message| matches!(message, Message::Trimmed));
        verify!(CHECK, !is_trimmed || has_short_retention(cluster), "{name} was trimmed early");
        verify!(
            CHECK,
            log.stream_ids.len() == 1 || is_partition_recovered,
            "{name} was replaced: {:?}",
            log.stream_ids
        );
        if gap_count > 0 && (is_partition_recovered || recovered_count > 0) {
            count_path("feed gap");
        } else if gap_count > 0 {
            let can_overflow = self.outbox_capacity < compute_outbox_capacity(cluster.settings.group_count);
            verify!(CHECK, can_overflow, "{name} has a gap without a recovery");
            count_path("feed outbox overflow");
        }
        let is_complete = self.precedes_recoveries.get() && !is_partition_recovered && !is_trimmed;
        if is_complete && gap_count < recovered_count {
            return Err(format!("{name} has {gap_count} gaps of {recovered_count} recovered groups"));
        }
        Ok(())
    }
}

fn check_delays(cluster: &Cluster) -> Result<(), String> {
    let mut samples = cluster.list_serving_processes().into_iter().filter_map(|process| process.get_sample());
    let is_delayed =
        samples.any(|sample| sample.stats.routers.iter().any(|router| router.feed_delay_seconds > 0));
    if is_delayed { Err("a node reports a delay".into()) } else { Ok(()) }
}

/// A client creates a partition's name during the creation of its feed. If the client wins, no feed may remain.
async fn race_for_destination(client: Client) {
    let config = FeedConfig { prefix: "unused/".into(), ..build_config(CONTESTED_FEED_ID, 1) };
    let name = config.build_partition_name(0);
    let create_stream = async {
        sleep(draw_duration(1, 100)).await;
        let operation = crate::client::build_create(Expiry::Retention, Bytes::new());
        send_request(&client, async |router| router.submit_write(name, operation).await).await
    };
    let list_feeds = async || send_request(&client, async |router| router.list_feeds().await).await;
    let create_feed =
        async |router: RouterHandle| router.create_feed(CONTESTED_FEED_ID.into(), config, 1, None).await;
    if let (Some(Err(FeedError::DestinationInUse(_))), _) =
        tokio::join!(send_request(&client, create_feed), create_stream)
        && let Some(Ok(set)) = list_feeds().await
        && client.cluster.get_max_epoch(&build_registry_name()) == 0
    {
        verify!(CHECK, set.feeds.iter().all(|feed| feed.id != CONTESTED_FEED_ID), "a refused feed exists");
        count_path("feed refused for a client's stream");
    }
    while delete_contested_feed(&client).await.is_err() {
        sleep(Duration::from_millis(500)).await;
    }
}

async fn delete_contested_feed(client: &Client) -> Result<(), String> {
    match send_request(client, async |router| router.delete_feed(CONTESTED_FEED_ID, None).await).await {
        Some(Ok(()) | Err(FeedError::NotFound)) => Ok(()),
        result => Err(format!("the deletion of the contested feed gives {result:?}")),
    }
}

fn is_feed_stream(name: &StreamName) -> bool {
    *name == build_registry_name()
        || ["feed/", "temporary/"].iter().any(|part| name.as_str().starts_with(&format!("{PREFIX}{part}")))
}

/// Returns whether the erasure deadline limits the retention of events to less than a run.
fn has_short_retention(cluster: &Cluster) -> bool {
    cluster.settings.node.lifecycle.erasure_deadline < RECOVERY_TIMEOUT
}

async fn check_trimming(client: &Client, name: &StreamName) -> Result<(), String> {
    match read_page(client, name, ReadStart::Tail).await? {
        Ok(page) if page.info.start_offset == page.info.tail_offset => count_path("feed trimmed"),
        result => return Err(format!("{name} keeps its events: {result:?}")),
    }
    Ok(())
}

/// Returns the epoch that the group of `name` had at the last samples.
fn find_epoch(cluster: &Cluster, name: &StreamName) -> u32 {
    let group = name.get_group(cluster.settings.group_count);
    let samples: Vec<_> =
        cluster.list_serving_processes().iter().filter_map(|process| process.get_sample()).collect();
    let statuses = samples.iter().flat_map(|sample| &sample.groups).filter(|status| status.group == group);
    statuses.map(|status| get_epoch(status.term)).max().unwrap_or(0)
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
        read_status(client, &build_config("temporary", 1).build_partition_name(0)).await?.is_some();
    (has_feed == has_stream)
        .then_some(())
        .ok_or(format!("has_feed is {has_feed}, and has_stream is {has_stream}"))
}
