//! Reads with `tail_bytes`, `tail_messages`, `before` or `max_bytes`.

use std::rc::Rc;

use tailwater_types::{MediaType, ReadPage, ReadStart, StreamError};

use super::boundary_search::BoundarySearch;
use super::deadline::Deadline;
use super::page_reader::InitialReader;
use super::read_ahead::Page;
use super::{Response, StreamService};
use crate::client::Client;
use crate::protocol::json;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::read_bounds::{ReadBounds, TailLength};
use crate::protocol::request::{ReadMode, ReadQuery};

/// Returns an empty page at `before`, or else at the tail.
async fn locate_end(reader: InitialReader<'_>, before: Option<ReadStart>) -> Result<ReadPage, Problem> {
    let position = before.unwrap_or(ReadStart::Tail);
    let page = reader.read_page(position, matches!(position, ReadStart::At(_)).into()).await?;
    if MediaType::Json.matches_content_type(&page.info.content_type) {
        json::check_message_start(&page.data)?;
    }
    Ok(ReadPage { data: Default::default(), ..page })
}

impl StreamService {
    pub(super) async fn serve_bounded_read(
        &self,
        query: &ReadQuery,
        bounds: ReadBounds,
        deadline: Deadline,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        let reader = InitialReader { router: &self.router, query, deadline, client };
        let mut response = match (bounds.tail_length, bounds.before) {
            (Some(length), before) => {
                let end = deadline.limit_read(locate_end(reader, before)).await?;
                self.read_tail_before(reader, length, &end).await?
            }
            (None, Some(before)) => deadline.limit_read(self.read_until(reader, before)).await?,
            (None, None) => self.serve_read(query, deadline, client).await?,
        };
        // A long-poll without bytes starts where it ends.
        response.head.first_offset = response.head.first_offset.or(response.head.next_offset);
        Ok(response)
    }

    async fn read_tail_before(
        &self,
        reader: InitialReader<'_>,
        length: TailLength,
        end: &ReadPage,
    ) -> Result<Response, Problem> {
        let InitialReader { query, deadline, client, .. } = reader;
        let mut search = BoundarySearch::new(reader, &end.info, end.offset, Page::default());
        // Boxed, because a waiting long-poll holds this future.
        let start = Box::pin(deadline.limit_read(search.find_tail_start(length))).await?;
        let start_token = end.info.build_token(start);
        let query = ReadQuery { start: ReadStart::At(start_token), ..query.clone() };
        if query.mode == ReadMode::CatchUp {
            let respond = async {
                self.respond_with_page(&query, search.read_first_page(start).await?, end.offset, client).await
            };
            return Box::pin(deadline.limit_read(respond)).await;
        }
        drop(search);
        let mut response = self.serve_read(&query, deadline, client).await?;
        response.head.first_offset = Some(start_token);
        response.head.start_offset = Some(end.info.build_token(end.info.start_offset));
        Ok(response)
    }

    async fn read_until(&self, reader: InitialReader<'_>, before: ReadStart) -> Result<Response, Problem> {
        let (query, end) = (reader.query, locate_end(reader, Some(before)).await?);
        if (query.start, before) == (ReadStart::Tail, ReadStart::Tail) {
            // A second read would start after any append since the first.
            let end_offset = end.offset;
            return self.respond_with_page(query, end, end_offset, reader.client).await;
        }
        let min_start =
            if let ReadStart::At(token) = query.start { token.offset } else { end.info.start_offset };
        let max_bytes = end.offset.saturating_distance_from(min_start).min(query.get_first_page_bytes());
        let page = reader.read_page(query.start, max_bytes).await?;
        if page.info.stream_id != end.info.stream_id {
            return Err(StreamError::IncarnationMismatch.into());
        }
        if page.info.start_offset > end.offset {
            return Err(StreamError::OffsetTrimmed(page.info.build_token(page.info.start_offset)).into());
        }
        if page.offset > end.offset {
            let detail = format!("offset is at byte {}, after before at byte {}", page.offset, end.offset);
            return Err(Problem::new(ErrorCode::InvalidOffset, detail));
        }
        // A forced recovery can shorten the stream between the two reads.
        if end.offset > page.info.tail_offset {
            return Err(StreamError::OffsetBeyondTail(page.info.build_token(page.info.tail_offset)).into());
        }
        self.respond_with_page(query, page, end.offset, reader.client).await
    }
}
