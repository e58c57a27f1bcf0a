//! `HEAD`, and reads of bytes that already exist.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tailwater_types::{
    ClusterId, MediaType, ReadPage, ReadRequest, ReadStart, StreamInfo, StreamName, StreamOffset,
};

use super::boundary_search::BoundarySearch;
use super::deadline::Deadline;
use super::page_reader::{InitialReader, PageReader};
use super::page_stream::{BodyEncoder, PageStream};
use super::read_ahead::{Page, PageSource};
use super::ttl_renewal::TtlRenewal;
use super::{Response, ResponseBody, StreamService};
use crate::client::Client;
use crate::protocol::entity_tag::{ConditionalHeaders, format_entity_tag};
use crate::protocol::gzip::{MIN_BODY_BYTES, is_compressible};
use crate::protocol::json;
use crate::protocol::problem::Problem;
use crate::protocol::request::{ReadMode, ReadQuery};
use crate::protocol::response::{CachePolicy, ResponseHead, build_token};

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
        let reader = InitialReader { router: &self.router, query, deadline, client };
        let page = reader.read_page(start, query.get_first_page_bytes()).await?;
        let end = page.info.tail_offset;
        self.respond_with_page(query, page, end, client).await
    }

    /// Answers with the bytes from the start of `page` to `end`, or as many as `query` allows.
    pub(super) async fn respond_with_page(
        &self,
        query: &ReadQuery,
        mut page: ReadPage,
        end: StreamOffset,
        client: &Rc<Client>,
    ) -> Result<Response, Problem> {
        let is_json = MediaType::Json.matches_content_type(&page.info.content_type);
        if is_json {
            json::check_message_start(&page.data)?;
        }
        let mut range = page.offset..end;
        if query.get_max_bytes().is_some() || (query.is_paged && end - page.offset > RESPONSE_TARGET_BYTES) {
            // A long-poll gets here after its wait, which the request's own deadline does not allow for.
            let deadline = Deadline::new(Duration::ZERO);
            let reader = InitialReader { router: &self.router, query, deadline, client };
            range.end = Box::pin(deadline.limit_read(find_response_end(reader, &mut page, end))).await?;
        }
        let (ReadPage { info, offset, mut data }, byte_count) = (page, range.end - range.start);
        data.truncate(byte_count as usize);
        let mut head = build_read_head(self.config.cluster_id, query, &info, &range);
        self.metrics.reads.add(1);
        query.conditions.evaluate_stream_read(&mut head, self.config.cluster_id, &info)?;
        let is_gzip = head.varies_by_encoding
            && query.accepts_gzip
            && byte_count >= MIN_BODY_BYTES
            && (!self.worker.scheduler.has_live_traffic()
                || self.compression_share.try_charge_body(byte_count))
            && is_compressible(&data);
        if is_gzip {
            // The compressed bytes depend on how the body is divided into parts.
            head.entity_tag.iter_mut().for_each(|tag| tag.insert_str(0, "W/"));
        }
        if head.status == 304 {
            return Ok(head.into());
        }
        head.is_gzip = is_gzip;
        let mut encoder = BodyEncoder::new(is_json, is_gzip);
        let body = if data.len() <= MAX_COMPLETE_BODY_BYTES && data.len() as u64 == byte_count {
            self.metrics.delivered_bytes.add(data.len());
            self.worker.load_sampler.record_delivery(
                query.name.as_str(),
                client.get_client_id(query),
                data.len(),
            );
            ResponseBody::Complete(encoder.encode_part(data, true))
        } else {
            let (stream_id, client_id) = (info.stream_id, client.get_client_id(query));
            let source =
                PageSource { router: self.router.clone(), name: query.name.clone(), stream_id, client_id };
            let ttl_renewal = TtlRenewal::start_renewals(info.expiry, source.clone());
            let (pages, first_page) = (PageReader::new(source, client.clone()), Page { offset, data });
            ResponseBody::Pages(Box::new(PageStream::new(pages, range, first_page, encoder, ttl_renewal)))
        };
        Ok(Response { head, body })
    }
}

/// Returns where a response that starts with `page` ends, which is `end` at the latest.
async fn find_response_end(
    reader: InitialReader<'_>,
    page: &mut ReadPage,
    end: StreamOffset,
) -> Result<StreamOffset, Problem> {
    let (start, query) = (page.offset, reader.query);
    // The page waits while the search reads others. Without memory, only its start does, and the rest is read again.
    let reservation = reader.client.get_budgets().read_ahead.try_reserve_bytes(page.data.len());
    if reservation.is_none() && page.data.len() > MAX_COMPLETE_BODY_BYTES {
        page.data = Bytes::copy_from_slice(&page.data[..MAX_COMPLETE_BODY_BYTES]);
    }
    let mut search =
        BoundarySearch::new(reader, &page.info, end, Page { offset: start, data: page.data.clone() });
    let end = search.find_limited_end(start, query.get_max_bytes().unwrap_or(u64::MAX)).await?;
    if query.is_paged && end - start > RESPONSE_TARGET_BYTES {
        return Ok(end.min(search.round_up(start + RESPONSE_TARGET_BYTES).await?));
    }
    Ok(end)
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
        first_offset: query.bounds.as_ref().map(|_| build_token(info, range.start)),
        start_offset: (query.start == ReadStart::Beginning || query.bounds.is_some())
            .then(|| build_token(info, info.start_offset.min(range.start))),
        varies_by_encoding: query.mode == ReadMode::CatchUp,
        is_up_to_date,
        close_reason,
        content_type: Some(info.content_type.clone()),
        ..ResponseHead::new(200)
    }
}
