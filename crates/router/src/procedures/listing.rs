//! Lists streams by prefix. A partition key is in one group. For any other prefix, a page merges a few names from
//! every group.

use std::collections::BTreeMap;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tailwater_types::{
    Answer, ByteString, FEED_REGISTRY_NAME, GroupId, ListedStream, ListingOrder, MAX_QUERY_ENTRY_COUNT,
    Query, StreamError, StreamName,
};

use super::results::{FromAnswer, GroupListing};
use crate::{RouteError, RouterHandle, UnavailableCause};

/// Most streams in a page.
pub const MAX_LISTING_COUNT: usize = 1000;
/// Most groups that one page waits for at a time.
const MAX_CONCURRENT_QUERY_COUNT: usize = 256;
/// Each group is asked for twice its expected share of a page, plus this many names. Among 3,072 groups,
/// one then has more names in the page about once in 10^5 pages, which only makes that page shorter.
const SPARE_NAME_COUNT: usize = 7;

/// One page of streams.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Listing {
    /// In bytewise order of the names. May be shorter than the limit, or empty, before the end.
    pub streams: Vec<ListedStream>,
    /// The `after` of the next page. Absent at the end.
    pub next_after: Option<StreamName>,
}

/// The most recently updated streams under a prefix.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct NewestStreams {
    /// Newest first.
    pub streams: Vec<ListedStream>,
    /// Whether the limit has excluded older ones.
    pub has_more: bool,
}

/// Why streams cannot be listed newest first.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SortError {
    /// No one group has all the streams.
    #[error("the prefix has no partition key")]
    NoPartitionKey,
    /// See [`Answer::TooManyStreams`].
    #[error("the prefix has too many streams")]
    TooManyStreams,
    /// The query had no result.
    #[error(transparent)]
    Route(#[from] RouteError),
}

/// The lowest names of the groups that have answered.
struct Merge {
    limit: usize,
    streams: BTreeMap<StreamName, ListedStream>,
    /// Names above this one may be missing.
    bound: Option<StreamName>,
}

impl Merge {
    fn add_group(&mut self, GroupListing { streams, last_visited }: GroupListing) {
        let streams = streams.into_iter().filter(|stream| stream.name.as_str() != FEED_REGISTRY_NAME);
        self.streams.extend(streams.map(|stream| (stream.name.clone(), stream)));
        self.lower_bound(last_visited);
        if self.streams.len() > self.limit {
            while self.streams.len() > self.limit {
                self.streams.pop_last();
            }
            self.lower_bound(self.streams.keys().next_back().cloned());
        }
    }

    fn lower_bound(&mut self, name: Option<StreamName>) {
        self.bound = self.bound.take().into_iter().chain(name).min();
    }

    fn into_listing(self) -> Listing {
        let Self { streams, bound, .. } = self;
        let is_known = |stream: &ListedStream| bound.as_ref().is_none_or(|bound| stream.name <= *bound);
        Listing { streams: streams.into_values().take_while(is_known).collect(), next_after: bound }
    }
}

impl RouterHandle {
    /// Returns the entry that a listing has for `name`.
    pub async fn read_metadata(&self, name: &StreamName) -> super::Result<ListedStream> {
        let result: Result<ListedStream, StreamError> =
            self.query_stream(name, Query::ReadMetadata(name.clone())).await?;
        Ok(result?)
    }

    /// Returns the `limit` most recently updated streams whose names start with `prefix`.
    pub async fn list_newest_streams(
        &self,
        prefix: ByteString,
        limit: usize,
        includes_deleted: bool,
    ) -> Result<NewestStreams, SortError> {
        let group = self.get_partitioning().find_prefix_group(&prefix).ok_or(SortError::NoPartitionKey)?;
        let (limit, order) = (limit.clamp(1, MAX_LISTING_COUNT) as u16, ListingOrder::NewestFirst);
        match self
            .submit_query(group, Query::ListStreams { prefix, after: None, includes_deleted, limit, order })
            .await?
        {
            Answer::TooManyStreams => Err(SortError::TooManyStreams),
            answer => {
                let GroupListing { streams, last_visited } = GroupListing::from_answer(answer)?;
                Ok(NewestStreams { streams, has_more: last_visited.is_some() })
            }
        }
    }

    /// Returns up to `limit` streams whose names start with `prefix` and are above `after`.
    ///
    /// Each group is read linearizably at its own moment. The page fails if any group that can hold
    /// such names is unavailable.
    pub async fn list_streams(
        &self,
        prefix: ByteString,
        after: Option<StreamName>,
        limit: usize,
        includes_deleted: bool,
    ) -> Result<Listing, RouteError> {
        let (group_count, limit) = (self.get_group_count(), limit.clamp(1, MAX_LISTING_COUNT));
        if group_count == 0 {
            return Err(RouteError::Unavailable(UnavailableCause::NotInitialized));
        }
        let (mut waiting_groups, share) = match self.get_partitioning().find_prefix_group(&prefix) {
            // One more row shows whether the page is the last.
            Some(group) => (vec![group], limit + 1),
            None => (
                (0..group_count).map(GroupId).collect(),
                (2 * limit).div_ceil(group_count as usize) + SPARE_NAME_COUNT,
            ),
        };
        let query = Query::ListStreams {
            prefix,
            after,
            includes_deleted,
            order: ListingOrder::Name,
            limit: share.min(MAX_QUERY_ENTRY_COUNT) as u16,
        };
        let mut merge = Merge { limit, streams: BTreeMap::new(), bound: None };
        let mut queries = FuturesUnordered::new();
        let mut max_query_count = MAX_CONCURRENT_QUERY_COUNT.min(waiting_groups.len());
        loop {
            while queries.len() < max_query_count
                && let Some(group) = waiting_groups.pop()
            {
                let is_alone = max_query_count == 1;
                queries.push(
                    self.submit_query(group, query.clone()).map(move |answer| (group, is_alone, answer)),
                );
            }
            let Some((group, is_alone, answer)) = queries.next().await else { break };
            match answer {
                Ok(answer) => merge.add_group(GroupListing::from_answer(answer)?),
                // The page's own queries may have filled the budget.
                Err(RouteError::Unavailable(UnavailableCause::Overloaded)) if !is_alone => {
                    max_query_count = max_query_count.div_ceil(2);
                    waiting_groups.push(group);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(merge.into_listing())
    }
}
