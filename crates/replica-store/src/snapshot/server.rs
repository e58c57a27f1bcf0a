//! The sending side of snapshot transfers.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tailwater_types::{GroupId, Message, NodeId, Priority};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::RaftStateFilter;
use super::page::{Cursor, DeltaBase, Page};
use super::protocol::{Request, Response, SnapshotMessage, TransferId};
use super::service::Context;
use crate::{GroupView, ReplicaStore, StoreError};

type SessionKey = (NodeId, TransferId);

/// A request and its origin.
pub(super) struct IncomingRequest {
    pub key: SessionKey,
    pub page_index: u64,
    pub request: Request,
}

struct SnapshotSession {
    view: GroupView,
    deadline: Instant,
    /// The highest page index that was requested.
    page_index: u64,
    /// When that page was first sent.
    answered_at: Option<Instant>,
}

/// The page that a request asks for.
enum PageStart {
    First(Option<DeltaBase>),
    Next(Cursor),
}

/// An encoded response.
struct FinishedRead {
    key: SessionKey,
    message: Message,
    ends_session: bool,
}

/// Answers the requests that its [`super::SnapshotService`] receives.
pub struct SnapshotServer {
    context: Arc<Context>,
    requests: mpsc::Receiver<IncomingRequest>,
    sessions: BTreeMap<SessionKey, SnapshotSession>,
    reads: FuturesUnordered<BoxFuture<'static, FinishedRead>>,
}

impl SnapshotServer {
    pub(super) fn new(context: Arc<Context>, requests: mpsc::Receiver<IncomingRequest>) -> Self {
        Self { context, requests, sessions: BTreeMap::new(), reads: FuturesUnordered::new() }
    }

    /// Serves snapshots until every clone of the service is dropped.
    pub async fn run(mut self) {
        loop {
            let deadline = self.sessions.values().map(|session| session.deadline).min();
            let can_read = self.reads.len() < self.context.config.max_session_count;
            tokio::select! {
                biased;
                Some(read) = self.reads.next() => {
                    if read.ends_session {
                        self.sessions.remove(&read.key);
                    } else if let Some(session) = self.sessions.get_mut(&read.key) {
                        session.answered_at.get_or_insert_with(Instant::now);
                    }
                    (self.context.send)(read.key.0, read.message);
                }
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                    self.sessions.retain(|_, session| Some(session.deadline) > deadline);
                }
                request = self.requests.recv(), if can_read => match request {
                    Some(request) => self.handle_request(request),
                    None => return,
                },
            }
        }
    }

    fn handle_request(&mut self, IncomingRequest { key, page_index, request }: IncomingRequest) {
        let result = match request {
            Request::Open { group, base } => {
                // An empty delta needs no change record, but a retention of zero turns off all deltas.
                let base = base.filter(|_| !self.context.store.config.change_retention.is_zero());
                self.open_session(key, group).map(|view| (view, PageStart::First(base)))
            }
            Request::Continue { cursor } => {
                self.renew_session(key, page_index).map(|view| (view, PageStart::Next(cursor)))
            }
            Request::Close => return drop(self.sessions.remove(&key)),
        };
        let encode = move |response| {
            SnapshotMessage::Response { transfer_id: key.1, page_index, response: Box::new(response) }
                .encode()
        };
        let (view, start) = match result {
            Ok(start) => start,
            Err(refusal) => return (self.context.send)(key.0, encode(refusal.into())),
        };
        let (context, page_bytes) = (self.context.clone(), self.context.config.page_bytes);
        let (store, filter_raft_state) = (context.store.clone(), context.filter_raft_state);
        let min_bytes_per_second = context.rates.lock().min_send_bytes_per_second;
        let read = move || {
            let mut response = read_response(&store, &view, start, page_bytes, filter_raft_state)
                .unwrap_or_else(|error| {
                    tracing::error!(%error, "cannot read a snapshot page");
                    Response::Failed { message: error.to_string() }
                });
            // A longer transfer stays open until `Close`, because its last page may be requested again.
            let ends_session = match &response {
                Response::Opened { page, .. } => page.is_last(),
                Response::Continued { .. } => false,
                _ => true,
            };
            let byte_count = match &mut response {
                Response::Opened { page, .. } | Response::Continued { page } => {
                    page.min_bytes_per_second = min_bytes_per_second;
                    page.byte_count
                }
                _ => 0,
            };
            (FinishedRead { key, message: encode(response), ends_session }, byte_count)
        };
        self.reads.push(Box::pin(async move {
            let (read, byte_count) = context.executor.run(Priority::Background, read).await;
            context.wait_for_spare_capacity(byte_count).await;
            read
        }));
    }

    fn open_session(&mut self, key: SessionKey, group: GroupId) -> Result<GroupView, SessionError> {
        if self.sessions.len() >= self.context.config.max_session_count {
            let abandoned_key = self.find_abandoned_session().ok_or(SessionError::SessionLimitReached)?;
            self.sessions.remove(&abandoned_key);
        }
        let open_session = || SnapshotSession {
            view: self.context.store.open_view(group),
            deadline: Instant::now(),
            page_index: 0,
            answered_at: None,
        };
        self.sessions.entry(key).or_insert_with(open_session);
        self.renew_session(key, 0)
    }

    /// Returns a session whose receiver has probably crashed, or lost the page or its [`Request::Close`].
    fn find_abandoned_session(&self) -> Option<SessionKey> {
        let answer_times =
            self.sessions.iter().filter_map(|(key, session)| Some((session.answered_at?, *key)));
        let (answered_at, key) = answer_times.min()?;
        (answered_at.elapsed() >= self.context.config.request_timeout / 2).then_some(key)
    }

    fn renew_session(&mut self, key: SessionKey, page_index: u64) -> Result<GroupView, SessionError> {
        let session = self.sessions.get_mut(&key).ok_or(SessionError::Expired)?;
        session.deadline = Instant::now() + self.context.config.session_timeout;
        if page_index > session.page_index {
            (session.page_index, session.answered_at) = (page_index, None);
        }
        Ok(session.view.clone())
    }
}

/// A response that needs no read.
enum SessionError {
    SessionLimitReached,
    Expired,
}

impl From<SessionError> for Response {
    fn from(refusal: SessionError) -> Self {
        match refusal {
            SessionError::SessionLimitReached => Self::SessionLimitReached,
            SessionError::Expired => Self::Expired,
        }
    }
}

fn read_response(
    store: &ReplicaStore,
    view: &GroupView,
    start: PageStart,
    page_bytes: usize,
    filter_raft_state: RaftStateFilter,
) -> Result<Response, StoreError> {
    Ok(match start {
        PageStart::Next(cursor) => Response::Continued { page: Page::read(view, &cursor, page_bytes)? },
        PageStart::First(base) => {
            let Some(raft_state) = view.get_raft_state()? else { return Ok(Response::NoCheckpoint) };
            let segments = store.select_snapshot_segments(view);
            let cursor = Cursor::create_first(view, segments.clone(), base)?;
            Response::Opened {
                raft_state: filter_raft_state(&raft_state)?,
                header: view.get_header().cloned(),
                segments,
                is_delta: cursor.base.is_some(),
                page: Page::read(view, &cursor, page_bytes)?,
            }
        }
    })
}
