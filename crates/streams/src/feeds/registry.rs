//! Changes of the feeds in the registry group, and their copy in the stream [`FEED_REGISTRY_NAME`] for a restore.

use base64::prelude::{BASE64_STANDARD, Engine};
use tailwater_types::{
    CloseReason, ClusterVersion, FEED_CONTENT_TYPE, FEED_REGISTRY_NAME, FeedSerial, FeedSet, MetadataVersion,
    RunAttributes, StreamError, StreamId, codec,
};

use super::OutboxEditor;
use super::partition::FAR_EXPIRY;
use crate::descriptor::StreamDescriptor;
use crate::rows::StreamRow;
use crate::transition::Transition;

impl Transition<'_> {
    /// Applies [`tailwater_types::FeedStep::Register`].
    pub fn register_feeds(
        &mut self,
        row: &mut Option<StreamRow>,
        update: &FeedSet,
    ) -> Result<(), StreamError> {
        if update.version != self.get_feed_state().version {
            return Err(StreamError::PreconditionFailed);
        }
        // Other groups may have versions that a forced recovery has lost here.
        let mut set =
            FeedSet { version: update.version.max(self.header.get_epoch_base()) + 1, ..update.clone() };
        for feed in set.feeds.iter_mut().filter(|feed| feed.serial == FeedSerial(0)) {
            feed.serial = FeedSerial(set.version);
        }
        self.install_registered_set(&set);
        self.get_feed_state().is_propagation_due = true;
        if row.is_some() {
            self.remove_stream(row);
        }
        if !set.feeds.is_empty() {
            let stream = row.insert(self.build_row(FEED_CONTENT_TYPE, FAR_EXPIRY, StreamId(0)));
            self.publish_stream(stream, &[], Some(CloseReason::Completed));
            let text = BASE64_STANDARD.encode(codec::encode(&set)).into();
            self.set_attributes(stream, RunAttributes { version: MetadataVersion(1), text });
        }
        Ok(())
    }

    /// Runs for each restored run of the current incarnation of a name.
    pub fn restore_feeds(&mut self, descriptor: &StreamDescriptor) {
        if self.name.as_str() != FEED_REGISTRY_NAME || !self.header.is_active(ClusterVersion::FEEDS) {
            return;
        }
        let saved_set = descriptor
            .attributes
            .as_ref()
            .and_then(|attributes| codec::decode(&BASE64_STANDARD.decode(&attributes.text[..]).ok()?).ok());
        if let Some(set) = descriptor.is_deleted.then(FeedSet::default).or(saved_set) {
            self.install_registered_set(&set);
        }
    }

    fn install_registered_set(&mut self, set: &FeedSet) {
        OutboxEditor { header: self.header, writes: self.writes, time: self.time.wall.earliest }
            .install_set(set);
    }
}
