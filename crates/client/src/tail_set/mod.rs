//! Many tails on few connections.
//!
//! Each stream is in at most one response. Added streams, and those that have failed, get a further response, so
//! that they restart no other stream.

mod item;
mod response;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use http::Method;
use tailwater_types::limits::MAX_MULTI_TAIL_COUNT;
use tailwater_types::{CloseReason, ReadStart, StreamName};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use self::item::{Item, ItemEvent, ItemState};
use self::response::{ResponseMessage, build_failure, run_response};
use crate::activity::ActivityTime;
use crate::batch::parse_result;
use crate::client::Client;
use crate::endpoint::Endpoint;
use crate::error::ClientError;
use crate::message::Request;
use crate::reader::Page;
use crate::retry::{AttemptFailure, check_retryable_status};
use crate::running::wait_for_earlier_appends;

/// With more responses than this beyond the necessary ones, all are replaced by as few as possible.
const MAX_SPARE_RESPONSE_COUNT: usize = 3;
const MAX_QUEUED_MESSAGE_COUNT: usize = 4;
const MAX_HEARTBEAT_SECONDS: u64 = 15;

/// What has happened to one stream of a [`TailSet`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TailEvent {
    /// Its next bytes.
    Page(Page),
    /// It is closed, and has left the set.
    Closed(CloseReason),
    /// It cannot be read, and has left the set. Adding it again at this position continues without a gap.
    Failed(ClientError, ReadStart),
}

#[derive(Debug)]
struct OpenResponse {
    /// By index.
    names: Vec<StreamName>,
    endpoint: Arc<Endpoint>,
    task: JoinHandle<()>,
    /// Whether an event has arrived.
    is_connected: bool,
}

impl Drop for OpenResponse {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Follows many streams through `POST /v1/read`, each without gaps or repeats across connection and node failures.
///
/// ```no_run
/// # use tailwater_client::{Client, ReadStart, StreamName, TailEvent};
/// # async fn run(client: Client, names: Vec<StreamName>) -> Result<(), tailwater_client::ClientError> {
/// let mut tails = client.open_tails();
/// for name in &names {
///     tails.add_stream(name, ReadStart::Beginning);
/// }
/// while let Some((name, event)) = tails.read_event().await? {
///     if let TailEvent::Page(page) = event {
///         println!("{name} has {} new bytes", page.data.len());
///     }
/// }
/// # Ok(())
/// # }
/// ```
#[derive(Debug)]
pub struct TailSet {
    client: Client,
    items: HashMap<StreamName, Item>,
    responses: HashMap<u64, OpenResponse>,
    last_response_id: u64,
    sender: mpsc::Sender<(u64, ResponseMessage)>,
    receiver: mpsc::Receiver<(u64, ResponseMessage)>,
    events: VecDeque<(StreamName, TailEvent)>,
    /// Whether some item may be `Added` or `Ready`.
    needs_request: bool,
    /// When the delayed items become ready.
    retry_time: Option<Instant>,
}

impl Client {
    /// Returns an empty set of tails, which sends nothing until it is read.
    pub fn open_tails(&self) -> TailSet {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
        let (items, responses, last_response_id, events, needs_request, retry_time) = Default::default();
        let client = self.clone();
        TailSet {
            client,
            items,
            responses,
            last_response_id,
            sender,
            receiver,
            events,
            needs_request,
            retry_time,
        }
    }
}

impl TailSet {
    /// Follows `name` from `start`, instead of any earlier position. One trailing slash of `name` is ignored, and
    /// its events have the name without it.
    pub fn add_stream(&mut self, name: &StreamName, start: ReadStart) {
        self.remove_stream(name);
        let stream = self.client.get_stream(name);
        self.items.insert(stream.name.clone(), Item::new(stream, start));
        self.needs_request = true;
    }

    /// Ends the events of `name`. The streams that shared its response reconnect.
    pub fn remove_stream(&mut self, name: &StreamName) {
        let name = self.client.get_stream(name).name;
        self.events.retain(|(event_name, _)| *event_name != name);
        if let Some(Item { state: ItemState::Requested(response_id), .. }) = self.items.remove(&name) {
            self.end_response(response_id);
        }
    }

    /// Returns the next event of any stream, or `None` if the set is empty.
    ///
    /// An error concerns a whole request, such as a refused token or no endpoint within `retry_timeout`. After it, or
    /// after a cancellation, call this again.
    pub async fn read_event(&mut self) -> Result<Option<(StreamName, TailEvent)>, ClientError> {
        while self.events.is_empty() && !self.items.is_empty() {
            if self.retry_time.take_if(|time| *time <= Instant::now()).is_some() {
                self.replace_state(ItemState::Delayed, ItemState::Ready);
            }
            if self.needs_request {
                self.complete_barriers().await;
                self.start_requests();
                continue;
            }
            let message = match self.retry_time {
                Some(time) => timeout_at(time, self.receiver.recv()).await.ok().flatten(),
                None => self.receiver.recv().await,
            };
            let Some((id, message)) = message.filter(|(id, _)| self.responses.contains_key(id)) else {
                continue;
            };
            let result = match message {
                ResponseMessage::Lines(lines) => {
                    let events =
                        lines.split(|&byte| byte == b'\n').filter_map(|line| line.strip_prefix(b"data:"));
                    { events }.try_for_each(|event| self.handle_event(id, event))
                }
                ResponseMessage::Ended => {
                    self.retry_response(id, &build_failure("the response ended"), Duration::ZERO)
                }
                ResponseMessage::Failed(failure) => {
                    self.retry_response(id, &failure, self.draw_reconnect_delay(id))
                }
                ResponseMessage::Refused(error) => Err(error),
            };
            result.inspect_err(|_| self.end_response(id))?;
        }
        Ok(self.events.pop_front())
    }

    fn replace_state(&mut self, old_state: ItemState, new_state: ItemState) {
        self.items
            .values_mut()
            .filter(|item| item.state == old_state)
            .for_each(|item| item.state = new_state);
        self.needs_request = true;
    }

    fn end_response(&mut self, response_id: u64) {
        self.responses.remove(&response_id);
        self.replace_state(ItemState::Requested(response_id), ItemState::Ready);
    }

    async fn complete_barriers(&mut self) {
        let added_items = self.items.iter().filter(|(_, item)| item.state == ItemState::Added);
        let (names, stored_names): (Vec<_>, Vec<_>) =
            added_items.map(|(name, item)| (name.clone(), item.stream.name.clone())).unzip();
        wait_for_earlier_appends(&stored_names).await;
        for name in names {
            let item = self.items.get_mut(&name).expect("the name was just listed");
            let (result, position) = (item.stream.complete_pending_barriers().await, item.position);
            item.state = ItemState::Ready;
            if let Err(error) = result {
                self.items.remove(&name);
                self.events.push_back((name, TailEvent::Failed(error, position)));
            }
        }
    }

    fn start_requests(&mut self) {
        if self.responses.len() > self.items.len().div_ceil(MAX_MULTI_TAIL_COUNT) + MAX_SPARE_RESPONSE_COUNT {
            self.responses
                .keys()
                .copied()
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|id| self.end_response(id));
        }
        let state = &self.client.0;
        let heartbeat_seconds = (state.config.attempt_timeout.as_secs() / 3).clamp(1, MAX_HEARTBEAT_SECONDS);
        let target = format!("/v1/read?live=sse&encoding=base64&heartbeat={heartbeat_seconds}");
        let mut items: Vec<_> =
            self.items.iter_mut().filter(|(_, item)| item.state == ItemState::Ready).collect();
        for items in items.chunks_mut(MAX_MULTI_TAIL_COUNT) {
            self.last_response_id += 1;
            let id = self.last_response_id;
            let endpoint = state.routes.choose_tail_set_endpoint(items.iter().map(|&(name, _)| name));
            let activity_time = items.iter().map(|(_, item)| item.activity_time).max();
            let body: String = items.iter_mut().map(|(name, item)| item.begin_request(name, id)).collect();
            let request = Request { body: body.into(), activity_time, ..Request::new(Method::POST, &target) };
            let task = tokio::spawn(run_response(
                self.client.clone(),
                endpoint.clone(),
                request,
                id,
                self.sender.clone(),
            ));
            let names = items.iter().map(|&(name, _)| name.clone()).collect();
            self.responses.insert(id, OpenResponse { names, endpoint, task, is_connected: false });
        }
        self.needs_request = false;
    }

    fn handle_event(&mut self, response_id: u64, data: &[u8]) -> Result<(), ClientError> {
        let reject_event =
            |cause: &dyn std::fmt::Display| ClientError::InvalidBody(format!("an event is invalid: {cause}"));
        let event: ItemEvent<'_> = serde_json::from_slice(data).map_err(|error| reject_event(&error))?;
        let OpenResponse { names, endpoint, is_connected, .. } =
            self.responses.get_mut(&response_id).expect("the caller has found the response");
        *is_connected = true;
        let name = names.get(event.index).ok_or_else(|| reject_event(&"its index names no stream"))?;
        let item = self.items.get_mut(name).filter(|item| item.state == ItemState::Requested(response_id));
        let item = item.ok_or_else(|| reject_event(&"its stream has ended"))?;
        let last_event = if event.problem.is_none() {
            self.events.extend(item.apply_event(&event)?.map(|page| (name.clone(), TailEvent::Page(page))));
            let Some(reason) = event.get_close_reason() else { return Ok(()) };
            TailEvent::Closed(reason)
        } else {
            let (_, response) =
                parse_result(data).ok_or_else(|| reject_event(&"its problem has no status"))?;
            let error = match check_retryable_status(response) {
                Ok(response) => response.build_rejection(),
                Err(failure) => match plan_retry(&self.client, endpoint, item, &failure) {
                    Ok(time) => {
                        self.retry_time = Some(self.retry_time.unwrap_or(time).min(time));
                        return Ok(());
                    }
                    Err(error) => error,
                },
            };
            TailEvent::Failed(error, item.position)
        };
        self.events.push_back((name.clone(), last_event));
        self.items.remove(name);
        Ok(())
    }

    /// A response is idle only if all its items are.
    fn draw_reconnect_delay(&self, response_id: u64) -> Duration {
        let items = self.items.values().filter(|item| item.state == ItemState::Requested(response_id));
        let activity_time = items.map(|item| item.activity_time).max();
        (activity_time.filter(|_| self.responses[&response_id].is_connected))
            .map_or(Duration::ZERO, ActivityTime::draw_reconnect_delay)
    }

    /// Delays the unfinished items of a response that has ended, by `extra_delay` beyond their backoff.
    fn retry_response(
        &mut self,
        response_id: u64,
        failure: &AttemptFailure,
        extra_delay: Duration,
    ) -> Result<(), ClientError> {
        let response = self.responses.remove(&response_id).expect("the caller has found the response");
        let mut result = Ok(());
        for item in self.items.values_mut().filter(|item| item.state == ItemState::Requested(response_id)) {
            match plan_retry(&self.client, &response.endpoint, item, failure).map(|time| time + extra_delay) {
                Ok(time) => self.retry_time = Some(self.retry_time.unwrap_or(time).min(time)),
                Err(error) => result = Err(error),
            }
        }
        result
    }
}

/// Delays `item` after its `failure` at `endpoint`, and returns the time of its next attempt. After `retry_timeout`, it
/// returns an error instead, and that timeout restarts.
fn plan_retry(
    client: &Client,
    endpoint: &Arc<Endpoint>,
    item: &mut Item,
    failure: &AttemptFailure,
) -> Result<Instant, ClientError> {
    let (state, (elapsed, failure_count)) = (&client.0, item.record_failure());
    state.routes.record_failure(endpoint);
    let remaining = state.config.retry_timeout.saturating_sub(elapsed);
    let round_count = failure_count / state.routes.configured_endpoints.len() as u32;
    if remaining.is_zero() || (round_count > 0 && !state.has_connected.load(Ordering::Relaxed)) {
        item.clear_failures();
        return Err(failure.build_error(endpoint, false));
    }
    item.state = ItemState::Delayed;
    Ok(Instant::now() + failure.draw_delay(round_count, remaining))
}
