//! Lists streams by prefix. A partition key is in one group. For any other prefix, a page merges a few names from
//! every group, and then asks for more only in the groups that can still add to it.

use std::collections::BTreeMap;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tailwater_types::{
    Answer, ByteString, FEED_REGISTRY_NAME, GroupId, ListedStream, ListingOrder, MAX_QUERY_ENTRY_COUNT,
    Query, StreamError, StreamName,
};

use super::results::{FromAnswer, GroupListing};
use crate::config::Millis;
use crate::{RouteError, RouterHandle, UnavailableCause};

/// Most streams in a page.
pub const MAX_LISTING_COUNT: usize = 1000;
/// Most groups that one page waits for at a time.
const MAX_CONCURRENT_QUERY_COUNT: usize = 256;
/// Each group is first asked for twice its expected share of a page, plus this many names. Without partition keys and
/// with 3,072 groups, one then has more names in the page about once in 10^5 pages.
const SPARE_NAME_COUNT: usize = 7;
/// Each further round asks a group for this many times more names. It fetches about that many pages at most.
const SHARE_GROWTH_FACTOR: usize = 4;
/// These suffice for the largest page, unless most rows are those of deleted or expired streams.
const MAX_ROUND_COUNT: usize = 6;
/// No further round starts after this long, so that a slow object store shortens a page instead of failing it.
const MAX_ROUND_START: Millis = 2_000;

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
    /// Whether the limit has excluded a stream.
    is_truncated: bool,
    /// The last visited name of each group that has more.
    last_visited_names: BTreeMap<GroupId, StreamName>,
}

impl Merge {
    fn add_group(&mut self, group: GroupId, GroupListing { streams, last_visited }: GroupListing) {
        let streams = streams.into_iter().filter(|stream| stream.name.as_str() != FEED_REGISTRY_NAME);
        self.streams.extend(streams.map(|stream| (stream.name.clone(), stream)));
        match last_visited {
            Some(name) => self.last_visited_names.insert(group, name),
            None => self.last_visited_names.remove(&group),
        };
        while self.streams.len() > self.limit {
            self.streams.pop_last();
            self.is_truncated = true;
        }
    }

    /// Returns the groups that may have further names for the page, each with its last visited one.
    fn list_incomplete_groups(&self) -> Vec<(GroupId, Option<StreamName>)> {
        let last_name = self.streams.keys().next_back().filter(|_| self.streams.len() == self.limit);
        let groups =
            self.last_visited_names.iter().filter(|(_, name)| last_name.is_none_or(|last| *name < last));
        groups.map(|(&group, name)| (group, Some(name.clone()))).collect()
    }

    fn into_listing(self) -> Listing {
        let last_name = self.streams.keys().next_back().filter(|_| self.is_truncated).cloned();
        // Names above this one may be missing.
        let bound = self.last_visited_names.into_values().chain(last_name).min();
        let is_known = |stream: &ListedStream| bound.as_ref().is_none_or(|bound| stream.name <= *bound);
        Listing { streams: self.streams.into_values().take_while(is_known).collect(), next_after: bound }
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
    /// Each name is read linearizably, with its neighbors in the same group. The page fails if any group that can hold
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
        let (groups, mut share) = match self.get_partitioning().find_prefix_group(&prefix) {
            // One more row shows whether the page is the last.
            Some(group) => (group.0..group.0 + 1, limit + 1),
            None => (0..group_count, (2 * limit).div_ceil(group_count as usize) + SPARE_NAME_COUNT),
        };
        let build_query = |after, share: usize| Query::ListStreams {
            prefix: prefix.clone(),
            after,
            includes_deleted,
            order: ListingOrder::Name,
            limit: share.min(MAX_QUERY_ENTRY_COUNT) as u16,
        };
        let get_time = || self.inspect_router(|router| router.requests.now);
        let (start_time, has_partition_key) = (get_time(), groups.len() == 1);
        let mut merge = Merge {
            limit,
            streams: BTreeMap::new(),
            is_truncated: false,
            last_visited_names: BTreeMap::new(),
        };
        let groups = groups.map(|group| (GroupId(group), after.clone())).collect();
        self.merge_groups(&mut merge, groups, |after| build_query(after, share)).await?;
        for _ in 1..MAX_ROUND_COUNT {
            let groups = merge.list_incomplete_groups();
            if has_partition_key || groups.is_empty() || get_time() >= start_time + MAX_ROUND_START {
                break;
            }
            share = (share * SHARE_GROWTH_FACTOR).min(limit + 1);
            // The page is valid without these answers.
            if self.merge_groups(&mut merge, groups, |after| build_query(after, share)).await.is_err() {
                break;
            }
        }
        Ok(merge.into_listing())
    }

    /// Adds the names of each of `waiting_groups` that follow its name.
    async fn merge_groups(
        &self,
        merge: &mut Merge,
        mut waiting_groups: Vec<(GroupId, Option<StreamName>)>,
        build_query: impl Fn(Option<StreamName>) -> Query,
    ) -> Result<(), RouteError> {
        let mut queries = FuturesUnordered::new();
        let mut max_query_count = MAX_CONCURRENT_QUERY_COUNT.min(waiting_groups.len());
        loop {
            while queries.len() < max_query_count
                && let Some((group, after)) = waiting_groups.pop()
            {
                let is_alone = max_query_count == 1;
                let query = self.submit_query(group, build_query(after.clone()));
                queries.push(query.map(move |answer| (group, after, is_alone, answer)));
            }
            let Some((group, after, is_alone, answer)) = queries.next().await else { return Ok(()) };
            match answer {
                Ok(answer) => merge.add_group(group, GroupListing::from_answer(answer)?),
                // The page's own queries may have filled the budget.
                Err(RouteError::Unavailable(
                    UnavailableCause::Overloaded | UnavailableCause::ColdReadsOverloaded,
                )) if !is_alone => {
                    max_query_count = max_query_count.div_ceil(2);
                    waiting_groups.push((group, after));
                }
                Err(error) => return Err(error),
            }
        }
    }
}
