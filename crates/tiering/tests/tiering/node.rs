//! A node that commits every proposal at once. Each group has one stream.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tailwater_replica_store::{
    Checkpoint, GroupAction, GroupCheckpoint, GroupView, ReplicaStore, StoreConfig,
};
use tailwater_storage::{MemoryDisk, MemoryRowStore};
use tailwater_streams::*;
use tailwater_testkit::{FaultyStore, take_fault};
use tailwater_tiering::*;
use tailwater_types::*;
use tailwater_types::{LogIndex, StreamOffset, Term, UnixMillis};
use tokio::time::{Instant, timeout};

pub const GROUP: GroupId = GroupId(0);

/// The state that the test and the tiering loop share.
pub struct Shard {
    machines: RefCell<StateMachines>,
    replicas: Arc<ReplicaStore>,
    group_count: u32,
    start: Instant,
    last_index: Cell<LogIndex>,
    pub term: Cell<Term>,
    /// This many commits and replacements of objects are applied and answered `Unknown`.
    pub lost_reply_count: RefCell<usize>,
    /// Commits and replacements of objects apply after this delay.
    pub commit_delay: Cell<Duration>,
    /// Expiries apply after this delay.
    pub expiry_delay: Cell<Duration>,
    /// Unless this is zero, revivals apply after this delay and are answered `Unknown`.
    pub revival_delay: Cell<Duration>,
    /// Each check of the bucket's heartbeat takes this long.
    pub verification_delay: Cell<Duration>,
    pub ignores_checkpoint_requests: Cell<bool>,
    /// Whether leaders know the service time, which the archiver needs.
    has_service_time: Cell<bool>,
    /// Whether writes have a condition. Without one, a group keeps the rules of release 0.1.
    has_conditions: bool,
    /// How far the upper time bound is ahead.
    pub clock_error_ms: Cell<u64>,
    pub write_access: Cell<WriteAccess>,
    /// No majority has confirmed this segment or a later one.
    pub first_unverified_segment: Cell<SegmentId>,
}

impl Shard {
    fn list_groups(&self) -> impl Iterator<Item = GroupId> {
        (0..self.group_count).map(GroupId)
    }

    pub fn get_time(&self) -> QuorumTime {
        QuorumTime {
            earliest: UnixMillis(1_800_000_000_000) + self.start.elapsed().as_millis() as u64,
            spread_ms: self.clock_error_ms.get(),
        }
    }

    fn run_with_rows<T>(&self, operation: impl Fn(&mut StateMachines) -> Result<T, RowMiss>) -> T {
        let machines = &mut *self.machines.borrow_mut();
        loop {
            if let Ok(result) = operation(machines) {
                return result;
            }
            let loads = machines.take_row_loads();
            let values = self.replicas.load_rows(&loads).unwrap();
            loads.into_iter().zip(values).for_each(|(load, value)| machines.complete_row_load(load, value));
        }
    }

    fn allocate_position(&self) -> LogPosition {
        self.last_index.set(self.last_index.get() + 1);
        LogPosition { term: self.term.get(), index: self.last_index.get() }
    }

    /// Returns whether `command` was accepted.
    pub fn apply_command(&self, group: GroupId, command: Command) -> bool {
        let position = self.allocate_position();
        let record = LogRecord { time: self.get_time().into(), command };
        self.run_with_rows(|machines| machines.apply_record(group, position, &record)).result
    }

    fn apply_write(&self, group: GroupId, name: StreamName, operation: Operation) -> WriteResult {
        let (position, time) = (self.allocate_position(), self.get_time().into());
        // A leader's first write has a condition, which selects the rules of version 3.
        let condition =
            self.has_conditions.then_some(IncarnationCondition::NotRemovedAfter(LogIndex(u64::MAX)));
        let command = StreamCommand { name, session: None, condition, operation };
        self.run_with_rows(|machines| machines.apply_write(group, position, time, &command)).result
    }

    pub fn apply_operation(&self, group: GroupId, operation: Operation) -> WriteResult {
        self.apply_write(group, get_name(), operation)
    }

    pub fn apply_named_operation(&self, name: &str, operation: Operation) -> WriteResult {
        self.apply_write(GROUP, StreamName::parse(name).unwrap(), operation)
    }

    pub fn open_view(&self) -> GroupView {
        self.replicas.open_view(GROUP)
    }

    pub fn has_proven_corruption(&self) -> bool {
        self.replicas.has_proven_corruption(GROUP)
    }

    pub fn get_status(&self, group: GroupId) -> TieringStatus {
        self.machines.borrow().get_tiering_status(group)
    }

    pub fn write_checkpoint(&self) {
        self.write_edited_checkpoint(|_| {});
    }

    /// Calls `edit` with each group's changes after they were verified.
    pub fn write_edited_checkpoint(&self, edit: impl Fn(&mut GroupChanges)) {
        let machines = &mut *self.machines.borrow_mut();
        let groups = self.list_groups().filter_map(|group| {
            let mut changes = machines.capture_changes(group)?.encode().unwrap();
            edit(&mut changes);
            let action = GroupAction::Update(Some(changes));
            Some(GroupCheckpoint { group, raft_state: Bytes::new(), applied_index: LogIndex::ZERO, action })
        });
        let checkpoint = Checkpoint { groups: groups.collect(), ..Checkpoint::default() };
        let changed_groups: Vec<_> = checkpoint.groups.iter().map(|entry| entry.group).collect();
        self.replicas.write_checkpoint(checkpoint, self.get_time().earliest).unwrap();
        changed_groups.into_iter().for_each(|group| machines.finish_checkpoint(group));
    }
}

struct Host(Rc<Shard>);

impl TieringHost for Host {
    async fn load_group_epochs(&self, _: ClusterId, _: GroupId) -> Result<GroupEpochs, String> {
        Ok(GroupEpochs::default())
    }

    async fn list_led_groups(&self) -> Vec<LedGroup> {
        let term = self.0.term.get();
        self.0
            .list_groups()
            .map(|group| {
                let status = self.0.get_status(group);
                LedGroup {
                    group,
                    term,
                    status,
                    first_unverified_segment: status.open_segment.min(self.0.first_unverified_segment.get()),
                }
            })
            .collect()
    }

    async fn propose(&self, group: GroupId, term: Term, command: Command) -> ProposalResult {
        let is_commit = matches!(command, Command::CommitObject(_) | Command::ReplaceObjects(_));
        let is_revival = matches!(&command, Command::Archive(command) if matches!(**command, archive::ArchiveCommand::Revive(..)));
        let delay = match command {
            Command::Expire { .. } => self.0.expiry_delay.get(),
            _ if is_commit => self.0.commit_delay.get(),
            _ if is_revival => self.0.revival_delay.get(),
            _ => Duration::ZERO,
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        if term != self.0.term.get() {
            return ProposalResult::Rejected;
        }
        match self.0.apply_command(group, command) {
            _ if is_commit && take_fault(&mut self.0.lost_reply_count.borrow_mut()) => {
                ProposalResult::Unknown
            }
            _ if is_revival && !delay.is_zero() => ProposalResult::Unknown,
            true => ProposalResult::Accepted,
            false => ProposalResult::Rejected,
        }
    }

    fn get_write_access(&self) -> WriteAccess {
        self.0.write_access.get()
    }

    async fn verify_access(&self, _: WriteAccess) -> Result<bool, RequestError> {
        let delay = self.0.verification_delay.get();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        Ok(true)
    }

    fn get_time(&self) -> QuorumTime {
        self.0.get_time()
    }

    async fn read_group_time(&self, _group: GroupId) -> Option<tailwater_streams::GroupTime> {
        let wall = self.get_time();
        Some(GroupTime { service: self.0.has_service_time.get().then_some(wall.earliest), ..wall.into() })
    }

    fn get_peer_retention_ms(&self) -> u64 {
        0
    }

    fn request_checkpoint(&self) {
        if !self.0.ignores_checkpoint_requests.get() {
            self.0.write_checkpoint();
        }
    }
}

fn get_name() -> StreamName {
    StreamName::parse("chat").unwrap()
}

pub fn build_create(data: Bytes) -> Operation {
    let create = Create {
        writer_timeout_seconds: None,
        content_type: "text/plain".into(),
        expiry: Expiry::Retention,
        data,
        close: None,
    };
    Operation::Create(create)
}

pub fn build_append(producer_id: &str, sequence: u64, data: Bytes) -> Operation {
    let producer = Some(ProducerTuple { id: producer_id.into(), epoch: 0, sequence });
    let media_type = Some(MediaType::PlainText);
    let append = Append { media_type, data, producer, stream_sequence: None, close: None };
    Operation::Append(append)
}

/// Returns the default settings with a `flush_interval` of one second.
pub fn build_config() -> TieringConfig {
    TieringConfig { flush_interval: Duration::from_secs(1), ..TieringConfig::default() }
}

pub struct TestNode {
    pub shard: Rc<Shard>,
    pub store: Arc<FaultyStore>,
    pub reader: StoredReader,
    /// Each group's expected stream content.
    pub contents: Vec<Vec<u8>>,
    /// Each group's end offset after each append.
    pub end_offsets: Vec<Vec<StreamOffset>>,
    pub context: Arc<TieringContext>,
    tiering: Pin<Box<dyn Future<Output = ()>>>,
    random: SmallRng,
}

impl TestNode {
    /// Starts a node with a `hot_retention` of zero.
    pub fn start(group_count: u32, config: TieringConfig) -> Self {
        Self::start_with_conditions(group_count, config, true)
    }

    /// See [`Shard::has_conditions`].
    pub fn start_with_conditions(group_count: u32, config: TieringConfig, has_conditions: bool) -> Self {
        Self::start_with_retention(group_count, config, has_conditions, Duration::ZERO)
    }

    pub fn start_with_retention(
        group_count: u32,
        config: TieringConfig,
        has_conditions: bool,
        hot_retention: Duration,
    ) -> Self {
        let store_config = StoreConfig { hot_retention, ..StoreConfig::default() };
        let (disk, rows) = (Arc::new(MemoryDisk::default()), Arc::new(MemoryRowStore::default()));
        let (replicas, _) = ReplicaStore::open(disk, rows, store_config).unwrap();
        let store = Arc::new(FaultyStore::default());
        let context = TieringContext::new(
            config,
            ClusterId(1),
            store.clone(),
            replicas.clone(),
            Arc::new(InlineExecutor),
        );
        let shard = Rc::new(Shard {
            machines: RefCell::new(StateMachines::new(MachineConfig { cache_budget_bytes: 1 << 20 })),
            replicas,
            group_count,
            start: Instant::now(),
            last_index: Cell::new(LogIndex::ZERO),
            term: Cell::new(Term(1)),
            lost_reply_count: RefCell::new(0),
            commit_delay: Cell::default(),
            expiry_delay: Cell::default(),
            revival_delay: Cell::default(),
            verification_delay: Cell::default(),
            ignores_checkpoint_requests: Cell::new(false),
            has_service_time: Cell::new(false),
            has_conditions,
            clock_error_ms: Cell::new(0),
            write_access: Cell::new(WriteAccess::Delete),
            first_unverified_segment: Cell::new(SegmentId(u64::MAX)),
        });
        for group in shard.list_groups() {
            shard.machines.borrow_mut().open_group(group, None);
            shard.apply_operation(group, build_create(Bytes::new()));
        }
        Self {
            tiering: Box::pin(run_tiering(Host(shard.clone()), context.clone())),
            reader: StoredReader::new(context.clone()),
            contents: vec![Vec::new(); group_count as usize],
            end_offsets: vec![Vec::new(); group_count as usize],
            random: SmallRng::seed_from_u64(1),
            shard,
            store,
            context,
        }
    }

    /// Returns a context for a reader with other settings.
    #[allow(dead_code, reason = "only the example uses it")]
    pub fn create_context(&self, config: TieringConfig) -> Arc<TieringContext> {
        self.create_context_with_executor(config, Arc::new(InlineExecutor))
    }

    pub fn create_context_with_executor(
        &self,
        config: TieringConfig,
        executor: Arc<dyn tailwater_types::BlockingExecutor>,
    ) -> Arc<TieringContext> {
        TieringContext::new(config, ClusterId(1), self.store.clone(), self.shard.replicas.clone(), executor)
    }

    /// Must precede the first run of the tiering loop.
    pub fn enable_archive(&self) {
        self.context.enable_archive(Arc::new(MemoryDisk::default()));
        self.shard.has_service_time.set(true);
        self.shard.apply_command(GROUP, Command::ActivateVersion(ClusterVersion::ROW_ARCHIVE));
    }

    pub fn get_metrics(&self) -> &TieringMetrics {
        self.context.get_metrics()
    }

    pub fn send_append(&self, group: GroupId, sequence: u64, data: Bytes) -> WriteResult {
        self.shard.apply_operation(group, build_append("model", sequence, data))
    }

    /// Appends `byte_count` incompressible bytes to every group's stream.
    pub fn append_bytes(&mut self, byte_count: usize) {
        for index in 0..self.contents.len() {
            let mut data = vec![0; byte_count];
            self.random.fill(&mut data[..]);
            self.contents[index].extend(&data);
            let result =
                self.send_append(GroupId(index as u32), self.end_offsets[index].len() as u64, data.into());
            assert!(matches!(result, WriteResult::Outcome(Outcome::Appended(_))), "{result:?}");
            self.end_offsets[index].push(StreamOffset(self.contents[index].len() as u64));
        }
    }

    /// Runs the tiering loop for this much simulated time.
    pub async fn run_for(&mut self, milliseconds: u64) {
        timeout(Duration::from_millis(milliseconds), &mut self.tiering).await.unwrap_err();
    }

    /// Runs the tiering loop, with two checkpoints in each simulated second.
    pub async fn run_with_checkpoints(&mut self, seconds: u32) {
        for _ in 0..2 * seconds {
            self.run_for(500).await;
            self.shard.write_checkpoint();
        }
    }

    /// Runs until every byte is in a committed object and has left the local disk.
    pub async fn drain_to_store(&mut self) {
        let is_drained = |status: TieringStatus| {
            status.open_since.is_none() && status.first_uncommitted_segment == status.open_segment
        };
        let deadline = Instant::now() + Duration::from_secs(120);
        while !self.shard.list_groups().all(|group| is_drained(self.shard.get_status(group))) {
            assert!(Instant::now() < deadline, "tiering did not drain");
            self.run_for(100).await;
        }
        self.shard.write_checkpoint();
        while !self.shard.replicas.list_unchecked_groups().is_empty() {
            assert!(Instant::now() < deadline, "the objects were not confirmed");
            self.run_for(10).await;
        }
        self.shard.write_checkpoint();
        assert_eq!(self.shard.replicas.get_stats().untiered_bytes, 0);
    }

    pub fn plan_stored_read(&self, group: GroupId, offset: StreamOffset, max_bytes: u32) -> StoredRead {
        self.plan_named_read(group, get_name().as_str(), offset, max_bytes)
    }

    pub fn plan_named_read(
        &self,
        group: GroupId,
        name: &str,
        offset: StreamOffset,
        max_bytes: u32,
    ) -> StoredRead {
        let name = StreamName::parse(name).unwrap();
        let start = ReadStart::At(OffsetToken { stream_id: StreamId(0), offset });
        let request = ReadRequest { name, start, max_bytes, renews_ttl: false, subscribes: false };
        match self
            .shard
            .run_with_rows(|machines| machines.plan_read(group, &request, self.shard.get_time().into()))
        {
            ReadPlan::Stored(read) => read,
            plan => panic!("expected a stored read, got {plan:?}"),
        }
    }

    /// Reads one page, compares it with the expected content, and returns its size.
    pub async fn verify_page(
        &self,
        group: GroupId,
        offset: usize,
        max_bytes: u32,
    ) -> Result<usize, StoredReadError> {
        let page = self
            .reader
            .read_stored_bytes(
                group,
                self.plan_stored_read(group, StreamOffset(offset as u64), max_bytes),
                Default::default(),
                Default::default(),
            )
            .await?;
        assert!(page.offset == StreamOffset(offset as u64) && !page.data.is_empty());
        assert!(
            self.contents[group.0 as usize][offset..].starts_with(&page.data),
            "wrong bytes at offset {offset}"
        );
        Ok(page.data.len())
    }

    /// Reads every stream completely. All their bytes must be checkpointed.
    pub async fn verify_streams(&self) {
        for group in self.shard.list_groups() {
            let mut offset = 0;
            while offset < self.contents[group.0 as usize].len() {
                offset += self.verify_page(group, offset, 1 << 20).await.unwrap();
            }
        }
    }
}
