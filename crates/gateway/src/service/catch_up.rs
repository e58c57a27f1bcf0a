//! `HEAD`, and reads of bytes that already exist.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tailwater_types::limits::MAX_READ_PAGE_BYTES;
use tailwater_types::{
    ClusterId, MediaType, ReadPage, ReadRequest, ReadStart, StreamInfo, StreamName, StreamOffset,
};

use super::deadline::Deadline;
use super::page_reader::{PageReader, start_read};
use super::page_stream::PageStream;
use super::read_ahead::{Page, PageSource};
use super::ttl_renewal::TtlRenewal;
use super::{Response, ResponseBody, SMALL_BODY_BYTES, StreamService};
use crate::budgets::REQUEST_BYTES;
use crate::client::Client;
use crate::protocol::entity_tag::{ConditionalHeaders, format_entity_tag};
use crate::protocol::json;
use crate::protocol::problem::{ErrorCode, Problem};
use crate::protocol::request::ReadQuery;
use crate::protocol::response::{CachePolicy, ResponseHead, build_token};
use crate::protocol::sse::{MAX_CHARACTER_BYTES, is_text_type};

/// A paged response ends at the first character or message boundary at or after this many bytes.
const RESPONSE_TARGET_BYTES: u64 = 16 << 20;
/// A longer body is streamed, so that it needs no memory while its client does not read.
const MAX_COMPLETE_BODY_BYTES: usize = 2 << 10;

impl StreamService {
    pub(super) async fn read_metadata(
        &self,
        name: StreamName,
        conditions: ConditionalHeaders,
    ) -> Result<Response, Problem> {
        let request =
            ReadRequest { name, start: ReadStart::Tail, max_bytes: 0, renews_ttl: false, subscribes: false };
        let info = self.router.submit_read(request).await??.info;
        let entity_tag =
            format_entity_tag(self.config.cluster_id, &info, &(info.start_offset..info.tail_offset));
        let mut head =
            ResponseHead { entity_tag: Some(entity_tag), ..ResponseHead::from_info(200, info.clone()) };
        head.cluster_id = Some(self.config.cluster_id);
        conditions.evaluate_stream_read(&mut head, self.config.cluster_id, &info)?;
        Ok(head.into())
    }

    /// Answers with the bytes from `start`. The first of them are read before the head is sent.
    pub(super) async fn read_range(
        &self,
        query: &ReadQuery,
        start: ReadStart,
        deadline: Deadline,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        let request = ReadRequest {
            name: query.name.clone(),
            start,
            max_bytes: MAX_READ_PAGE_BYTES as u32,
            renews_ttl: true,
            subscribes: false,
        };
        let budgets = client.get_budgets();
        let _reservation = (budgets.queued_reads.try_reserve_bytes(REQUEST_BYTES))
            .ok_or_else(|| Problem::new(ErrorCode::Overloaded, "too many reads are waiting"))?;
        let read = async {
            let context = deadline.build_read_context(client.get_client_id(query));
            self.router.submit_client_read(request, context, || ()).await
        };
        let page = start_read(client, read).await??;
        self.respond_with_page(query, page, client).await
    }

    /// Answers with `page` and the bytes that follow it, up to `page.info.tail_offset`.
    pub(super) async fn respond_with_page(
        &self,
        query: &ReadQuery,
        page: ReadPage,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        let ReadPage { info, offset, data } = page;
        let media_type = MediaType::parse(&info.content_type);
        let is_json = media_type == MediaType::Json;
        if is_json {
            json::check_message_start(&data)?;
        }
        let (stream_id, client_id) = (info.stream_id, client.get_client_id(query));
        let create_source =
            || PageSource { router: self.router.clone(), name: query.name.clone(), stream_id, client_id };
        let mut range = offset..info.tail_offset;
        if query.is_paged && range.end - range.start > RESPONSE_TARGET_BYTES {
            // A long-poll gets here after its wait, which the request's own deadline does not allow for.
            let search = find_response_end(create_source(), media_type, range.clone());
            range.end = Box::pin(Deadline::new(Duration::ZERO).limit_read(search)).await?;
        }
        let mut head = build_read_head(self.config.cluster_id, query, &info, &range);
        self.metrics.reads.add(1);
        query.conditions.evaluate_stream_read(&mut head, self.config.cluster_id, &info)?;
        if head.status == 304 {
            return Ok(head.into());
        }
        let body = if data.len() <= MAX_COMPLETE_BODY_BYTES && offset + data.len() as u64 == range.end {
            self.metrics.delivered_bytes.add(data.len());
            ResponseBody::Complete(if is_json {
                json::build_array_part(&data, true, true).into()
            } else {
                data
            })
        } else {
            let pages = PageReader::new(create_source(), client.clone());
            let first_page = Page { offset, data };
            let ttl_renewal = TtlRenewal::start_renewals(&info, create_source);
            ResponseBody::Pages(Box::new(PageStream::new(pages, range, first_page, is_json, ttl_renewal)))
        };
        Ok(Response { head, body })
    }
}

/// Returns where a response for the `available` bytes ends. Clients decode each response separately.
async fn find_response_end(
    source: PageSource,
    media_type: MediaType,
    available: Range<StreamOffset>,
) -> Result<StreamOffset, Problem> {
    let mut end = available.start + RESPONSE_TARGET_BYTES;
    let (search_end, find_boundary): (_, fn(&Bytes) -> Option<usize>) = match media_type {
        MediaType::Json => (available.end, |data| memchr::memchr(json::SEPARATOR, data)),
        _ if is_text_type(&media_type) => {
            (end + MAX_CHARACTER_BYTES as u64 - 1, |data| data.iter().position(|byte| byte & 0xc0 != 0x80))
        }
        _ => (end, |_| None),
    };
    let search_end = search_end.min(available.end);
    let mut page_bytes = 4 * SMALL_BODY_BYTES;
    while end < search_end {
        let data = source.read_page(end..search_end.min(end + page_bytes as u64), || ()).await?;
        page_bytes = MAX_READ_PAGE_BYTES;
        match find_boundary(&data) {
            Some(index) => return Ok(end + index as u64),
            None => end += data.len() as u64,
        }
    }
    Ok(search_end)
}

fn build_read_head(
    cluster_id: ClusterId,
    query: &ReadQuery,
    info: &StreamInfo,
    range: &Range<StreamOffset>,
) -> ResponseHead {
    let is_up_to_date = range.end == info.tail_offset;
    let close_reason = info.close_reason.filter(|_| is_up_to_date);
    let is_cacheable = query.start != ReadStart::Tail;
    ResponseHead {
        cache_policy: Some(if is_cacheable { CachePolicy::Revalidate } else { CachePolicy::NoStore }),
        entity_tag: is_cacheable.then(|| format_entity_tag(cluster_id, info, range)),
        next_offset: Some(build_token(info, range.end)),
        start_offset: (query.start == ReadStart::Beginning).then(|| build_token(info, range.start)),
        is_up_to_date,
        close_reason,
        content_type: Some(info.content_type.clone()),
        ..ResponseHead::new(200)
    }
}
