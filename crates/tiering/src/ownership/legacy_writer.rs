//! Finds objects that a release 0.1 cluster has written after this copy of it stopped running that release.

use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::ObjectMeta;
use tailwater_types::{GroupId, ObjectKey, Term};

use super::{OwnerRecords, OwnerSessionId};
use crate::{RequestError, TieringContext, format_object_path, parse_object_path, retry_with_limit};

/// Release 0.1 counts attempts from zero. Later releases start at a random 63-bit number.
const MAX_LEGACY_ATTEMPT: u64 = u32::MAX as u64;
/// Release 0.1 counts as running for this many flush intervals after an upload, and for at least the minimum.
const ACTIVITY_FLUSH_INTERVAL_COUNT: u32 = 10;
const MIN_ACTIVITY_DURATION: Duration = Duration::from_secs(30);
const CONCURRENT_LISTING_COUNT: usize = 64;

impl TieringContext {
    /// Returns whether release 0.1 has uploaded recently, by the store's clock. It answers no ownership probe, so nothing
    /// else shows that it is running. The ownership probe of `session_id` is written only for its modification time.
    pub async fn find_recent_legacy_upload(
        &self,
        group_count: u32,
        flush_interval: Duration,
        session_id: OwnerSessionId,
    ) -> Result<bool, RequestError> {
        let records = OwnerRecords::new(self);
        records.put_ownership_probe(session_id).await?;
        let listing = self.bucket.list_prefix(&records.build_prefix()).await?;
        let store_time = listing.iter().map(|object| SystemTime::from(object.last_modified)).max();
        let max_age = MIN_ACTIVITY_DURATION.max(flush_interval * ACTIVITY_FLUSH_INTERVAL_COUNT);
        let is_recent_upload = |object: &ObjectMeta| {
            Some(SystemTime::from(object.last_modified) + max_age) > store_time
                && parse_object_path(&object.location)
                    .is_some_and(|(_, _, key)| key.attempt <= MAX_LEGACY_ATTEMPT)
        };
        // A forced recovery of this copy leaves release 0.1 in an earlier epoch.
        let list_epochs = |group| (0..=self.get_local_epoch(group)).map(move |epoch| (group, epoch));
        let prefixes: Vec<_> = (0..group_count).map(GroupId).flat_map(list_epochs).collect();
        stream::iter(prefixes)
            .map(|(group, epoch)| {
                retry_with_limit(move || self.bucket.contains_object_matching(group, epoch, is_recent_upload))
            })
            .buffer_unordered(CONCURRENT_LISTING_COUNT)
            .try_any(future::ready)
            .await
    }

    /// Returns zero if this node has no replica of `group`.
    fn get_local_epoch(&self, group: GroupId) -> u32 {
        self.replicas.open_view(group).get_header().map_or(0, |header| header.epoch)
    }

    /// Returns whether release 0.1 has uploaded an object of one of the groups, in its given term or a later one.
    pub async fn find_legacy_objects(&self, terms: Vec<(GroupId, Term)>) -> Result<bool, RequestError> {
        stream::iter(terms)
            .map(|(group, term)| retry_with_limit(move || self.find_legacy_object(group, term)))
            .buffer_unordered(CONCURRENT_LISTING_COUNT)
            .try_any(future::ready)
            .await
    }

    async fn find_legacy_object(&self, group: GroupId, term: Term) -> Result<bool, RequestError> {
        let epoch = self.get_local_epoch(group);
        let offset = format_object_path(self.bucket.cluster_id, group, ObjectKey { epoch, term, attempt: 0 });
        let page = self.bucket.list_objects(group, epoch, Some(&offset)).await?;
        Ok(page.objects.iter().any(|(key, _)| key.term >= term && key.attempt <= MAX_LEGACY_ATTEMPT))
    }
}
