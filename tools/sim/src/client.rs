//! Sends requests through a node's router, as the gateway does, and passes every result to the model.

use std::rc::Rc;
use std::time::Duration;

use tailwater_router::{ClientClass, RouteError, RouterHandle, UnavailableCause};
use tailwater_types::{
    Append, Bytes, CloseReason, Create, Expiry, IncarnationCondition, Operation, Outcome, ProducerTuple,
    ReadRequest, ReadResult, ReadStart, RequestContext, codec,
};
use tokio::time::{Instant, timeout};

use crate::cluster::Cluster;
use crate::environment::CORRUPT_GET_PATH;
use crate::model::{REFUSAL, Stream};
use crate::process::Process;
use crate::random::{draw_element, draw_magnitude, draw_option, draw_range};
use crate::run_state::{count_path, extend_trace, get_path_count, verify};

/// Requests time out after 20 s on their router's clock, which stops while its process does not run.
const MAX_RESPONSE_TIME: Duration = Duration::from_secs(30);
pub(crate) const HOT_BUDGET_PATH: &str = "refused: hot budget exhausted";
const UNREACHABLE: RouteError = RouteError::Unavailable(UnavailableCause::NoLeader);

#[derive(Clone)]
pub(crate) struct Client {
    pub cluster: Rc<Cluster>,
    /// Receives every request. By default, each request goes to a random serving process.
    pub process: Option<Rc<Process>>,
    /// A request is abandoned after this long.
    pub timeout: Option<Duration>,
    pub read_context: RequestContext,
}

pub(crate) fn build_create(expiry: Expiry, data: Bytes) -> Operation {
    let content_type = "application/octet-stream".into();
    Operation::Create(Create { writer_timeout_seconds: None, content_type, expiry, data, close: None })
}

pub(crate) fn build_append(
    data: Bytes,
    producer: Option<ProducerTuple>,
    close: Option<CloseReason>,
) -> Operation {
    Operation::Append(Append { media_type: None, data, producer, stream_sequence: None, close })
}

impl Client {
    pub fn new(cluster: &Rc<Cluster>) -> Self {
        Self {
            cluster: cluster.clone(),
            process: None,
            timeout: cluster.settings.client_timeout,
            read_context: RequestContext::default(),
        }
    }

    pub fn remove_timeout(self) -> Self {
        Self { timeout: None, ..self }
    }

    /// Pauses before the next request. Returns false once clients must finish.
    pub async fn wait_for_turn(&self) -> bool {
        let think_time_ms = draw_range(1..=self.cluster.settings.max_think_time.as_millis() as u64);
        self.cluster.clients_ended.sleep_unless_raised(Duration::from_millis(think_time_ms)).await
    }

    pub fn create_record(&self, stream: &Stream, producer: Option<ProducerTuple>) -> Bytes {
        let byte_count = draw_magnitude(8, self.cluster.settings.max_record_bytes as u64);
        stream.model.borrow_mut().create_record(byte_count as usize, producer)
    }

    /// Returns a serving process and one of its routers.
    pub fn draw_router(&self) -> Option<(Rc<Process>, RouterHandle)> {
        let process = self.process.clone().or_else(|| draw_element(self.cluster.list_serving_processes()))?;
        let router = draw_option(process.routers.get()?);
        Some((process, router))
    }

    pub async fn submit_write(&self, stream: &Stream, operation: Operation) -> Result<Outcome, RouteError> {
        self.submit_conditional_write(stream, operation, None).await
    }

    pub async fn submit_conditional_write(
        &self,
        stream: &Stream,
        operation: Operation,
        condition: Option<IncarnationCondition>,
    ) -> Result<Outcome, RouteError> {
        let (process, router) = self.draw_router().ok_or(UNREACHABLE)?;
        let invocation = stream.model.borrow_mut().begin_write(&operation);
        stream.model.borrow_mut().record_barrier_request(&operation, condition);
        let start_time = Instant::now();
        let (name, sent_operation) = (stream.name.clone(), operation.clone());
        let write = async move {
            router.submit_conditional_write(name, sent_operation, condition, ClientClass::Busy).await.0
        };
        let result = self.send_request(&process, write).await.unwrap_or(Err(RouteError::Unknown));
        let (byte_count, producer) = (operation.get_byte_count(), operation.get_producer());
        tracing::debug!(name = %stream.name, via = %process.node_id, byte_count, ?producer, ?result, "write");
        extend_trace(&codec::encode(&result.as_ref().ok()));
        if let Ok(Outcome::Appended(_)) = result {
            // A crash would have to fall into a window of milliseconds to show this from the outside.
            let synced_count = self.cluster.count_synced_machines(start_time);
            let is_durable = synced_count > self.cluster.settings.get_minority_size()
                || (synced_count > 0 && self.cluster.is_recovering_since(&stream.name, start_time));
            verify!(
                "sync before acknowledgement",
                is_durable,
                "{}: acknowledged after {synced_count} nodes synced",
                stream.name
            );
        }
        stream.model.borrow_mut().finish_conditional_write(&invocation, &operation, condition, &result);
        result.inspect_err(|error| check_error(*error))
    }

    pub async fn submit_read(
        &self,
        stream: &Stream,
        start: ReadStart,
        max_bytes: u32,
    ) -> Result<ReadResult, RouteError> {
        let (process, router) = self.draw_router().ok_or(UNREACHABLE)?;
        let invocation = stream.model.borrow_mut().begin_request();
        let renews_ttl = self.cluster.are_faults_active() && max_bytes > 0;
        let request =
            ReadRequest { name: stream.name.clone(), start, max_bytes, renews_ttl, subscribes: false };
        let (sent_request, context) = (request.clone(), self.read_context);
        let read = async move { router.submit_client_read(sent_request, context, || ()).await };
        let result = self.send_request(&process, read).await;
        let result = result.unwrap_or(Err(UNREACHABLE)).inspect_err(|error| check_error(*error));
        let summary = result.as_ref().map(|result| result.as_ref().map(|page| (&page.info, page.data.len())));
        tracing::debug!(name = %stream.name, via = %process.node_id, ?start, ?summary, "read");
        extend_trace(&codec::encode(&summary.ok()));
        let mut model = stream.model.borrow_mut();
        match &result {
            Ok(Ok(page)) => {
                count_path("page read");
                model.observe_page(&invocation, &request, page);
            }
            Ok(Err(rejection)) => model.check_read_rejection(&invocation, start, rejection),
            Err(_) => {}
        }
        result
    }

    /// Returns `None` if the process exits or the client's timeout passes.
    pub async fn send_request<T: 'static>(
        &self,
        process: &Rc<Process>,
        request: impl Future<Output = T> + 'static,
    ) -> Option<T> {
        let (start_time, paused_time) = (Instant::now(), process.paused_time.get());
        let max_duration = self.timeout.unwrap_or(4 * MAX_RESPONSE_TIME);
        let result = process.run(timeout(max_duration, request)).await?;
        let response_time = start_time.elapsed().saturating_sub(process.paused_time.get() - paused_time);
        verify!(
            REFUSAL,
            response_time <= MAX_RESPONSE_TIME,
            "node {} was silent for {response_time:?}",
            process.node_id
        );
        result.ok()
    }
}

/// Counts `error`, and checks that the store explains any corruption. A corrupt file does not, because a
/// majority of the replicas is always intact.
pub(crate) fn check_error(error: RouteError) {
    count_path(match error {
        RouteError::Unavailable(UnavailableCause::HotBudgetExhausted) => HOT_BUDGET_PATH,
        RouteError::Unavailable(UnavailableCause::Overloaded) => "refused: overloaded",
        RouteError::Unavailable(UnavailableCause::StorageUnavailable) => "refused: storage unavailable",
        RouteError::Unavailable(UnavailableCause::ColdReadsOverloaded) => "refused: cold reads overloaded",
        RouteError::Unknown => "write with unknown outcome",
        RouteError::Corrupt => "refused: corrupt",
        _ => "refused: no leader",
    });
    let is_explained = error != RouteError::Corrupt || get_path_count(CORRUPT_GET_PATH) > 0;
    verify!(
        crate::model::DURABILITY,
        is_explained,
        "stored bytes are corrupt, but the store returned none that were"
    );
}
