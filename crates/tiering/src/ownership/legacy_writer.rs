//! Finds objects that a release 0.1 cluster has written after this copy of it stopped running that release.

use tailwater_types::{GroupId, ObjectKey, Term};

use crate::{RequestError, TieringContext, format_object_path};

/// Release 0.1 counts attempts from zero. Later releases start at a random 63-bit number.
const MAX_LEGACY_ATTEMPT: u64 = u32::MAX as u64;

impl TieringContext {
    /// Returns whether release 0.1 has uploaded an object of `group` in `term` or a later one.
    pub async fn find_legacy_object(&self, group: GroupId, term: Term) -> Result<bool, RequestError> {
        let epoch = self.replicas.open_view(group).get_header().map_or(0, |header| header.epoch);
        let offset = format_object_path(self.bucket.cluster_id, group, ObjectKey { epoch, term, attempt: 0 });
        let page = self.bucket.list_objects(group, epoch, Some(&offset)).await?;
        Ok(page.objects.iter().any(|(key, _)| key.term >= term && key.attempt <= MAX_LEGACY_ATTEMPT))
    }
}
