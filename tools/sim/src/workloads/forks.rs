//! Trees of forks. One client owns each tree and repeats every request until it is answered, so it
//! knows the exact content of each stream. A client timeout or a crash abandons a fork at any step.

use std::time::Duration;

use tailwater_router::{ForkRequest, ProcedureError, RouterHandle};
use tailwater_types::limits::REQUEST_TIMEOUT;
use tailwater_types::{
    Bytes, Expiry, OffsetToken, Operation, Outcome, ProducerTuple, ReadRequest, ReadStart, StreamError,
    StreamId, StreamName, StreamOffset,
};
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Client, build_append, build_create};
use crate::cluster::RECOVERY_TIMEOUT;
use crate::model::{DURABILITY, ORDER};
use crate::random::{draw_chance, draw_duration, draw_magnitude, draw_range, draw_seed};
use crate::run_state::{count_path, verify};

const CHECK: &str = "forks";
const RETRY_DELAY: Duration = Duration::from_millis(100);
const COPY_TIMEOUT_SECONDS: u32 = 3;
const MAX_LIVE_COUNT: usize = 6;

struct Branch {
    name: StreamName,
    content: Vec<u8>,
    next_sequence: u64,
}

struct Tree {
    client: Client,
    live_branches: Vec<Branch>,
    /// Forks whose only request had no answer. Each is either complete or invisible.
    abandoned_branches: Vec<Branch>,
    names: Vec<StreamName>,
}

pub(crate) async fn run_fork_tree(client: Client) {
    if client.cluster.settings.has_short_retention() {
        return;
    }
    let mut tree =
        Tree { client, live_branches: Vec::new(), abandoned_branches: Vec::new(), names: Vec::new() };
    tree.create_root().await;
    while tree.client.wait_for_turn().await {
        let (index, live_count) = (draw_range(0..tree.live_branches.len()), tree.live_branches.len());
        match draw_range(0..10) {
            0 if live_count < MAX_LIVE_COUNT && tree.client.cluster.settings.omits_fork_offsets => {
                tree.create_fork_at_tail(index).await
            }
            0 | 1 if live_count < MAX_LIVE_COUNT => tree.create_fork(index).await,
            2 if live_count > 1 => tree.delete_branch(index).await,
            3 | 4 => tree.verify_content(&tree.live_branches[index], true).await,
            _ => tree.append_bytes(index).await,
        }
    }
    tree.client.timeout = None;
    for branch in &tree.live_branches {
        tree.verify_content(branch, true).await;
    }
    for branch in &tree.abandoned_branches {
        tree.verify_content(branch, false).await;
    }
    tree.remove_all().await;
}

/// Returns `None` if the request must be repeated.
async fn send_fork(router: RouterHandle, request: ForkRequest) -> Option<Result<Outcome, ProcedureError>> {
    let fork = router.fork_stream(&request, |_| Ok::<_, ProcedureError>(Bytes::new()));
    // The gateway, which is not simulated, cancels the procedure after `REQUEST_TIMEOUT` and answers 504.
    match timeout(REQUEST_TIMEOUT, fork).await.ok()? {
        Err(ProcedureError::Route(_) | ProcedureError::Rejected(StreamError::ForkInProgress)) => None,
        result => Some(result),
    }
}

impl Tree {
    /// Repeats `request` through any node until it returns a value.
    async fn retry_request<T: 'static, Reply: Future<Output = Option<T>> + 'static>(
        &self,
        request: impl Fn(RouterHandle) -> Reply,
    ) -> T {
        let mut client = self.client.clone();
        loop {
            if let Some((process, router)) = client.draw_router()
                && let Some(Some(value)) = client.send_request(&process, request(router)).await
            {
                return value;
            }
            client.timeout = client.timeout.map(|timeout| RECOVERY_TIMEOUT.min(timeout * 2));
            sleep(RETRY_DELAY).await;
        }
    }

    async fn write_stream(&self, name: &StreamName, operation: Operation) -> Outcome {
        self.retry_request(|router| {
            let (name, operation) = (name.clone(), operation.clone());
            async move { router.submit_write(name, operation).await.ok() }
        })
        .await
    }

    fn allocate_branch(&mut self, content: Vec<u8>) -> Branch {
        let name = StreamName::parse(&format!("fork-{:x}", draw_seed())).expect("the name is valid");
        self.names.push(name.clone());
        Branch { name, content, next_sequence: 0 }
    }

    /// A repeated creation is refused if a recovery has closed the stream since the first attempt at `start_time`.
    fn is_closed_since_creation(&self, name: &StreamName, start_time: Instant, error: &StreamError) -> bool {
        *error == StreamError::ConfigurationMismatch
            && self.client.cluster.is_recovering_since(name, start_time)
    }

    /// Repeats `request`, which was first sent at `start_time`. Returns `None` if a recovery has closed the fork meanwhile.
    async fn complete_fork(
        &self,
        request: &ForkRequest,
        start_time: Instant,
    ) -> Option<Result<Outcome, ProcedureError>> {
        match self.retry_request(|router| send_fork(router, request.clone())).await {
            Err(ProcedureError::Rejected(error))
                if self.is_closed_since_creation(&request.name, start_time, &error) =>
            {
                None
            }
            result => Some(result),
        }
    }

    async fn create_root(&mut self) {
        let root = self.allocate_branch(Vec::new());
        let start_time = Instant::now();
        let outcome = self.write_stream(&root.name, build_create(Expiry::Retention, Bytes::new())).await;
        verify!(
            CHECK,
            matches!(outcome, Outcome::Created(_) | Outcome::Exists(_))
                || matches!(&outcome, Outcome::Rejected(error) if self.is_closed_since_creation(&root.name, start_time, error)),
            "{}: {outcome:?}",
            root.name
        );
        self.live_branches.push(root);
    }

    async fn append_bytes(&mut self, index: usize) {
        let word_count = draw_magnitude(1, self.client.cluster.settings.max_record_bytes as u64 / 8);
        let data: Vec<u8> = (0..word_count).flat_map(|_| draw_seed().to_le_bytes()).collect();
        let branch = &self.live_branches[index];
        let producer = ProducerTuple { id: "owner".into(), epoch: 0, sequence: branch.next_sequence };
        let outcome =
            self.write_stream(&branch.name, build_append(data.clone().into(), Some(producer), None)).await;
        let branch = &mut self.live_branches[index];
        if self.client.cluster.is_closed_by_recovery(&branch.name, &outcome) {
            // `verify_content` checks that the branch has kept its length.
            return;
        }
        branch.content.extend(data);
        branch.next_sequence += 1;
        let length = branch.content.len() as u64;
        let is_expected = matches!(outcome, Outcome::Appended(ack) | Outcome::Duplicate(ack) if ack.end.offset == StreamOffset(length));
        verify!(ORDER, is_expected, "{}: append to length {length} gave {outcome:?}", branch.name);
    }

    async fn create_fork(&mut self, source_index: usize) {
        let Branch { name: source, content, .. } = &self.live_branches[source_index];
        let (source, length) = (source.clone(), draw_range(0..=content.len()));
        let branch = self.allocate_branch(content[..length].to_vec());
        let request = ForkRequest {
            offset: Some(OffsetToken { stream_id: StreamId(0), offset: StreamOffset(length as u64) }),
            copy_timeout_seconds: COPY_TIMEOUT_SECONDS,
            ..ForkRequest::new(branch.name.clone(), source)
        };
        if draw_chance(0.2) {
            self.abandon_fork(&request, Duration::from_millis(draw_range(1..200))).await;
            return self.abandoned_branches.push(branch);
        }
        let Some(result) = self.complete_fork(&request, Instant::now()).await else {
            return self.live_branches.push(branch);
        };
        let is_expected = matches!(&result, Ok(Outcome::Created(info) | Outcome::Exists(info)) if info.tail_offset == StreamOffset(length as u64));
        verify!(CHECK, is_expected, "{request:?} gave {result:?}");
        count_path("fork created");
        self.live_branches.push(branch);
    }

    async fn abandon_fork(&self, request: &ForkRequest, timeout: Duration) {
        let client = Client { timeout: Some(timeout), ..self.client.clone() };
        if let Some((process, router)) = client.draw_router() {
            count_path("fork abandoned");
            client.send_request(&process, send_fork(router, request.clone())).await;
        }
    }

    /// Abandons a fork without an offset, appends to its source, and repeats the request. Only a fork that the first
    /// attempt has completed may lack that append.
    async fn create_fork_at_tail(&mut self, source_index: usize) {
        let Branch { name: source, content, .. } = &self.live_branches[source_index];
        let (source, first_length) = (source.clone(), content.len());
        let mut branch = self.allocate_branch(Vec::new());
        let request = ForkRequest {
            copy_timeout_seconds: COPY_TIMEOUT_SECONDS,
            ..ForkRequest::new(branch.name.clone(), source)
        };
        let start_time = Instant::now();
        self.abandon_fork(&request, draw_duration(1, 400)).await;
        self.append_bytes(source_index).await;
        // A closed fork can have either length.
        let Some(result) = self.complete_fork(&request, start_time).await else { return };
        branch.content = self.live_branches[source_index].content.clone();
        if matches!(&result, Ok(Outcome::Exists(info)) if info.tail_offset == StreamOffset(first_length as u64))
        {
            branch.content.truncate(first_length);
        } else {
            count_path("fork repeated after an append");
        }
        let length = StreamOffset(branch.content.len() as u64);
        let is_expected = matches!(&result, Ok(Outcome::Created(info) | Outcome::Exists(info)) if info.tail_offset == length);
        verify!(CHECK, is_expected, "{request:?} on {first_length} and then {length} bytes gave {result:?}");
        self.live_branches.push(branch);
    }

    /// The branch's forks must stay readable.
    async fn delete_branch(&mut self, index: usize) {
        let branch = self.live_branches.swap_remove(index);
        self.write_stream(&branch.name, Operation::Delete).await;
    }

    async fn verify_content(&self, branch: &Branch, must_exist: bool) {
        let (name, mut offset) = (&branch.name, 0);
        loop {
            let start =
                ReadStart::At(OffsetToken { stream_id: StreamId(0), offset: StreamOffset(offset as u64) });
            let request = ReadRequest {
                name: name.clone(),
                start,
                max_bytes: u32::MAX,
                renews_ttl: false,
                subscribes: false,
            };
            let read_page = |router: RouterHandle| {
                let request = request.clone();
                async move { router.submit_read(request).await.ok() }
            };
            let page = match self.retry_request(read_page).await {
                Ok(page) => page,
                Err(rejection) => {
                    let is_invisible = !must_exist && offset == 0 && rejection == StreamError::NotFound;
                    verify!(DURABILITY, is_invisible, "{name}: read at {offset} gave {rejection:?}");
                    return;
                }
            };
            let is_intact = page.info.tail_offset == StreamOffset(branch.content.len() as u64)
                && branch.content[offset..].starts_with(&page.data);
            verify!(
                DURABILITY,
                is_intact,
                "{name}: wrong page at {offset} of {} bytes: {:?}",
                branch.content.len(),
                page.info
            );
            offset += page.data.len();
            if offset >= branch.content.len() {
                return;
            }
        }
    }

    /// Deletes every name. No pin, soft-deleted stream or incomplete fork may stay behind.
    async fn remove_all(&self) {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let mut names = self.names.clone();
        while !names.is_empty() {
            for name in std::mem::take(&mut names) {
                self.write_stream(&name, Operation::Delete).await;
                let inspect_stream = |router: RouterHandle| {
                    let name = name.clone();
                    async move { Some(router.inspect_stream(&name).await) }
                };
                let report = self.retry_request(inspect_stream).await;
                if report != Err(ProcedureError::Rejected(StreamError::NotFound)) {
                    verify!(CHECK, Instant::now() < deadline, "{name} outlives all deletes: {report:?}");
                    names.push(name);
                }
            }
            sleep(5 * RETRY_DELAY).await;
        }
    }
}
