//! Long-poll, and the start of an SSE response.

use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use tailwater_router::{Chunk, Tail, TailItem};
use tailwater_types::{
    ClusterVersion, MediaType, ReadPage, ReadStart, StreamError, StreamInfo, StreamOffset,
};
use tokio::time::{Instant, timeout_at};

use super::deadline::Deadline;
use super::event_stream::EventStream;
use super::page_reader::start_read;
use super::{Response, ResponseBody, SMALL_BODY_BYTES, StreamService};
use crate::client::Client;
use crate::guard::get_tail_deadline;
use crate::protocol::cursor::CursorGenerator;
use crate::protocol::event_source::ReconnectHints;
use crate::protocol::json;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::ReadQuery;
use crate::protocol::response::{CachePolicy, Header, ResponseHead, build_token};
use crate::protocol::sse::{EventEncoder, Framing, MAX_CHARACTER_BYTES, starts_with_invalid_text};

pub const TEXT_EVENT_HEADERS: &[(Header, &str)] = &[(Header::AccelBuffering, "no")];
const BASE64_EVENT_HEADERS: &[(Header, &str)] =
    &[(Header::AccelBuffering, "no"), (Header::DataEncoding, "base64")];

impl StreamService {
    async fn open_tail(
        &self,
        query: &ReadQuery,
        deadline: Deadline,
        client: &Client,
    ) -> Result<Tail, Problem> {
        let context = deadline.build_read_context(client.get_client_id(query));
        Ok(self.router.open_client_tail(query.name.clone(), query.start, context).await??)
    }

    pub(super) async fn serve_long_poll(
        &self,
        query: &ReadQuery,
        deadline: Deadline,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        let mut response = self.wait_for_bytes(query, deadline, client).await?;
        if response.head.close_reason.is_none() {
            response.head.cursor = Some(CursorGenerator::new(query.cursor).get_cursor());
        }
        Ok(response)
    }

    fn get_poll_deadline(&self, query: &ReadQuery) -> Instant {
        let max_wait =
            query.heartbeat_seconds.map_or(Duration::MAX, |seconds| Duration::from_secs(seconds.into()));
        let deadline = Instant::now() + self.config.get_long_poll_timeout().min(max_wait);
        get_tail_deadline(&query.token).map_or(deadline, |token_deadline| token_deadline.min(deadline))
    }

    /// Each reader of a large audience holds this future, so it has one timer at a time and boxes rare paths.
    async fn wait_for_bytes(
        &self,
        query: &ReadQuery,
        deadline: Deadline,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        let mut tail = deadline.limit_read(self.open_tail(query, deadline, client)).await?;
        let (info, offset) = (tail.get_info(), tail.get_offset());
        let item = match info.tail_offset.saturating_distance_from(offset) as usize {
            0 if info.close_reason.is_some() => return Ok(build_empty_poll_response(info, offset)),
            0 => match timeout_at(self.get_poll_deadline(query), wait_for_append(&mut tail)).await {
                Err(_) | Ok(TailItem::Draining) => return Ok(build_empty_poll_response(info, offset)),
                Ok(item) => item,
            },
            // Readers that are slightly behind share a chunk, instead of reading from the leader.
            1..=SMALL_BODY_BYTES => deadline.limit_read(wait_for_item(&mut tail).map(Ok)).await?,
            _ => {
                let read =
                    self.read_range(query, ReadStart::At(build_token(&info, offset)), deadline, client);
                return Box::pin(deadline.limit_read(read)).await;
            }
        };
        let chunk = extract_chunk(item, &tail)?;
        let info = tail.get_info();
        if chunk.data.is_empty() {
            return Ok(build_empty_poll_response(info, offset));
        }
        let (end, page) =
            (info.tail_offset, ReadPage { info, offset: chunk.offset, data: chunk.data.clone() });
        self.respond_with_page(query, page, end, client).await
    }

    pub(super) async fn open_event_stream(
        &self,
        query: &ReadQuery,
        deadline: Deadline,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        let mut tail = start_read(client, self.open_tail(query, deadline, client)).await?;
        let info = tail.get_info();
        let media_type = MediaType::parse(&info.content_type);
        let first_chunk = if has_backlog(&tail) { Some(read_first_chunk(&mut tail).await?) } else { None };
        if let (MediaType::Json, Some(chunk)) = (&media_type, &first_chunk) {
            json::check_message_start(&chunk.data)?;
        }
        let framing = match Framing::select(&media_type, query.requests_base64) {
            // It would take base64 for text, because it cannot see the header.
            Framing::Text if query.event_source.is_some() => Framing::LossyText,
            Framing::Text if first_chunk.as_deref().is_some_and(starts_with_invalid_text) => Framing::Base64,
            framing => framing,
        };
        let encoder = EventEncoder::new(info.stream_id, framing);
        // A node of release 0.4 refuses an ID with a ticket, which would stop the `EventSource` for good.
        let allows_ticket = || self.router.get_feed_limits().cluster_version >= ClusterVersion::REPLICA_READS;
        let hints = (query.event_source.as_ref())
            .map(|options| Box::new(ReconnectHints::new(options.resume_ticket.filter(|_| allows_ticket()))));
        let events = EventStream::new(&self.config, client.clone(), tail, encoder, hints, first_chunk, query);
        let head = ResponseHead {
            heartbeat_seconds: query.heartbeat_seconds,
            static_headers: if framing.is_base64() { BASE64_EVENT_HEADERS } else { TEXT_EVENT_HEADERS },
            ..ResponseHead::build_event_stream()
        };
        Ok(Response { head, body: ResponseBody::Events(Box::new(events)) })
    }
}

/// Builds the 204 for a long-poll that has no bytes after `offset`.
fn build_empty_poll_response(info: StreamInfo, offset: StreamOffset) -> Response {
    let head = ResponseHead {
        cache_policy: Some(CachePolicy::NoStore),
        next_offset: Some(build_token(&info, offset)),
        is_up_to_date: true,
        close_reason: info.close_reason,
        ..ResponseHead::new(204)
    };
    head.into()
}

/// Reads the start of a backlog: enough bytes to show whether its first character is valid.
async fn read_first_chunk(tail: &mut Tail) -> Result<Rc<Chunk>, Problem> {
    let mut chunk = extract_chunk(wait_for_item(tail).await, tail)?;
    while chunk.data.len() < MAX_CHARACTER_BYTES && chunk.close_reason.is_none() && has_backlog(tail) {
        let next = extract_chunk(wait_for_item(tail).await, tail)?;
        chunk = Rc::new(Chunk {
            offset: chunk.offset,
            data: [&chunk.data[..], &next.data].concat().into(),
            is_up_to_date: next.is_up_to_date,
            close_reason: next.close_reason,
            arrival_time: None,
            encodings: Default::default(),
        });
    }
    Ok(chunk)
}

/// Returns whether `tail` has bytes or a closure to deliver without a further append.
fn has_backlog(tail: &Tail) -> bool {
    let info = tail.get_info();
    tail.get_offset() < info.tail_offset || info.close_reason.is_some()
}

fn wait_for_item(tail: &mut Tail) -> impl Future<Output = TailItem> {
    poll_fn(|context| tail.poll_next(context))
}

/// Like [`wait_for_item`] at the stream's tail, where the node can end the wait.
fn wait_for_append(tail: &mut Tail) -> impl Future<Output = TailItem> {
    poll_fn(|context| match tail.poll_next(context) {
        Poll::Pending if tail.claim_reconnect(1) => Poll::Ready(TailItem::Draining),
        poll => poll,
    })
}

pub fn extract_chunk(item: TailItem, tail: &Tail) -> Result<Rc<Chunk>, Problem> {
    match item {
        TailItem::Chunk(chunk) => Ok(chunk),
        TailItem::Deleted => Err(StreamError::NotFound.into()),
        TailItem::SoftDeleted => Err(StreamError::SoftDeleted.into()),
        TailItem::Trimmed => {
            let info = tail.get_info();
            Err(StreamError::OffsetTrimmed(build_token(&info, info.start_offset)).into())
        }
        TailItem::RolledBack => {
            Err(Problem::new(ErrorCode::NoLeader, "the stream's group was recovered during the read"))
        }
        TailItem::Draining => Err(Problem::new(ErrorCode::ShuttingDown, "the node is shutting down")),
        TailItem::Failed(error) => Err(error.into()),
    }
}
