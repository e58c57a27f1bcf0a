//! Creates and deletes feeds. The registry group accepts a change, and then every group installs it. If the
//! request ends in between, the registry group's leader continues.

mod delivery;
mod message;
mod runner;

use std::cmp::max_by_key;

use futures::{StreamExt, TryStreamExt, stream};
use tailwater_types::{
    ByteString, ClusterVersion, FEED_CONTENT_TYPE, Feed, FeedConfig, FeedSerial, FeedSet, FeedStep, GroupId,
    GroupStep, MAX_FEED_COUNT, Operation, PartitionStep, Query, SourceState, StreamError, StreamName,
    build_registry_name,
};

pub use self::runner::FeedTaskRunner;
use super::{FromAnswer, ProcedureError, Result};
use crate::{RouteError, RouterHandle};

/// Most groups that one propagation waits for at a time.
const MAX_CONCURRENT_INSTALL_COUNT: usize = 128;

/// What the node's state and settings allow for feeds.
#[derive(Debug, Clone, Copy)]
pub struct FeedLimits {
    /// The version that the node knows the cluster to have.
    pub cluster_version: ClusterVersion,
    /// False while the node may have missed a finalization, as after a start with an empty or old disk.
    pub is_version_current: bool,
    /// Events are trimmed after this long, even if their feed has a longer retention.
    pub max_retention_seconds: u32,
}

impl Default for FeedLimits {
    fn default() -> Self {
        Self {
            cluster_version: ClusterVersion::default(),
            is_version_current: false,
            max_retention_seconds: u32::MAX,
        }
    }
}

/// Why a request for feeds failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    /// The cluster version is below [`ClusterVersion::FEEDS`].
    #[error("feeds need cluster version {}; run `tailwater cluster finalize-upgrade`", ClusterVersion::FEEDS)]
    UpgradeNotFinalized,
    /// See [`FeedLimits::is_version_current`].
    #[error("this node has not yet learned the cluster version")]
    VersionUnknown,
    /// No feed has the ID.
    #[error("the feed does not exist")]
    NotFound,
    /// A feed with the ID has other settings.
    #[error("the feed exists with another configuration")]
    ConfigurationMismatch,
    /// The set of feeds no longer has the version that a creation requires.
    #[error("the feeds have changed since the requested version")]
    VersionMismatch,
    /// The cluster has [`MAX_FEED_COUNT`] feeds.
    #[error("the cluster already has the maximum of {MAX_FEED_COUNT} feeds")]
    TooManyFeeds,
    /// Another feed or a client's stream has this partition's name.
    #[error("the name {0} belongs to another feed or stream")]
    DestinationInUse(StreamName),
    /// A step has failed. The change may still take effect.
    #[error(transparent)]
    Procedure(#[from] ProcedureError),
}

/// Whether [`RouterHandle::create_feed`] has added the feed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FeedCreation {
    /// It has.
    Created,
    /// The feed existed with the same configuration.
    Exists,
}

/// The registry has changed, so a request that fails afterwards has had an effect.
fn report_unknown_outcome<E>(_: E) -> FeedError {
    ProcedureError::Route(RouteError::Unknown).into()
}

impl RouterHandle {
    /// Replaces the limits. Until the first call, every request for feeds is refused.
    pub fn set_feed_limits(&self, limits: FeedLimits) {
        self.update_router(|router| {
            (router.feed_limits, router.requests.cluster_version) = (limits, limits.cluster_version);
        });
    }

    /// Returns the last argument of [`Self::set_feed_limits`].
    pub fn get_feed_limits(&self) -> FeedLimits {
        self.inspect_router(|router| router.feed_limits)
    }

    /// Returns the cluster's feeds, including those that some groups may still lack.
    pub async fn list_feeds(&self) -> std::result::Result<FeedSet, FeedError> {
        match self.get_feed_limits() {
            limits if limits.cluster_version >= ClusterVersion::FEEDS => Ok(self.read_registry().await?),
            limits if limits.is_version_current => Err(FeedError::UpgradeNotFinalized),
            _ => Err(FeedError::VersionUnknown),
        }
    }

    /// Succeeds once every group emits the feed's events, and its partition streams exist.
    ///
    /// With `known_version`, the feed is only added to that version of the set.
    pub async fn create_feed(
        &self,
        id: ByteString,
        config: FeedConfig,
        outbox_capacity: u32,
        known_version: Option<u64>,
    ) -> std::result::Result<FeedCreation, FeedError> {
        let mut creation = FeedCreation::Exists;
        let (set, feed) = loop {
            let mut set = self.list_feeds().await?;
            match set.feeds.iter().find(|feed| feed.id == id).cloned() {
                Some(feed) if feed.config == config => break (set, feed),
                Some(_) => return Err(FeedError::ConfigurationMismatch),
                None if known_version.is_some_and(|version| version != set.version) => {
                    return Err(FeedError::VersionMismatch);
                }
                None if set.feeds.len() >= MAX_FEED_COUNT => return Err(FeedError::TooManyFeeds),
                None => self.check_destination(&set, &config).await?,
            }
            set.feeds.push(Feed {
                id: id.clone(),
                serial: FeedSerial(0),
                config: config.clone(),
                outbox_capacity,
            });
            if self.register_feeds(set).await? {
                creation = FeedCreation::Created;
            }
        };
        self.install_everywhere(&set).await.map_err(report_unknown_outcome)?;
        if let Some(name) = self.maintain_partitions(&feed).await.map_err(report_unknown_outcome)? {
            // A client has taken the name since `check_destination`. A refused creation must leave no feed.
            if creation == FeedCreation::Created {
                self.remove_feed(|other| other.serial == feed.serial)
                    .await
                    .map_err(report_unknown_outcome)?;
            }
            return Err(FeedError::DestinationInUse(name));
        }
        self.complete_propagation(&set).await.map_err(report_unknown_outcome)?;
        Ok(creation)
    }

    /// Succeeds once no group emits the feed's events. Its undelivered events are dropped, and its streams are removed.
    ///
    /// A feed that was created after `known_version` of the set is not found. [`FeedError::NotFound`] also awaits the
    /// end of earlier deletions, because it is the answer to a repeated attempt.
    pub async fn delete_feed(
        &self,
        id: &str,
        known_version: Option<u64>,
    ) -> std::result::Result<(), FeedError> {
        self.remove_feed(|feed| feed.id == id && known_version.is_none_or(|version| feed.serial.0 <= version))
            .await
    }

    async fn remove_feed(&self, is_selected: impl Fn(&Feed) -> bool) -> std::result::Result<(), FeedError> {
        let feed = loop {
            let mut set = self.list_feeds().await?;
            let Some(index) = set.feeds.iter().position(&is_selected) else {
                self.wait_for_deletions(&set).await.map_err(report_unknown_outcome)?;
                return Err(FeedError::NotFound);
            };
            let feed = set.feeds.remove(index);
            if self.register_feeds(set).await? {
                break feed;
            }
        };
        self.propagate_feeds().await.map_err(report_unknown_outcome)?;
        self.maintain_partitions(&feed).await.map(drop).map_err(report_unknown_outcome)
    }

    /// Succeeds once no group has an outbox that accepts events, or a partition, of a feed that `set` has removed.
    /// A group answers [`Query::ListFeeds`] only after it has removed such partitions.
    async fn wait_for_deletions(&self, set: &FeedSet) -> Result<()> {
        // No feed has ever existed.
        if set.version == 0 {
            return Ok(());
        }
        let wait_for_group = async |group| -> Result<()> {
            if self.read_installed_set(group).await?.version < set.version {
                self.execute_group_step(group, GroupStep::Install { set: set.clone(), epoch: None }).await?;
                self.read_installed_set(group).await?;
            }
            Ok(())
        };
        let groups = stream::iter(0..self.get_group_count()).map(GroupId);
        groups.map(wait_for_group).buffer_unordered(MAX_CONCURRENT_INSTALL_COUNT).try_collect().await
    }

    async fn check_destination(
        &self,
        set: &FeedSet,
        config: &FeedConfig,
    ) -> std::result::Result<(), FeedError> {
        for name in (0..config.partition_count).map(|index| config.build_partition_name(index)) {
            let source: Option<SourceState> =
                self.query_stream(&name, Query::DescribeSource(name.clone())).await?;
            if set.feeds.iter().any(|feed| feed.config.is_partition_name(&name))
                || source.is_some_and(|source| {
                    source.is_soft_deleted || source.info.content_type != FEED_CONTENT_TYPE
                })
            {
                return Err(FeedError::DestinationInUse(name));
            }
        }
        Ok(())
    }

    async fn read_registry(&self) -> Result<FeedSet> {
        self.query_stream(&build_registry_name(), Query::ListFeeds).await
    }

    async fn read_installed_set(&self, group: GroupId) -> Result<FeedSet> {
        Ok(FeedSet::from_answer(self.submit_query(group, Query::ListFeeds).await?)?)
    }

    /// Returns false if the registry no longer has the version of `set`.
    async fn register_feeds(&self, set: FeedSet) -> Result<bool> {
        match self.execute_feed_step(&build_registry_name(), FeedStep::Register(set)).await {
            Err(ProcedureError::Rejected(StreamError::PreconditionFailed)) => Ok(false),
            result => result.map(|()| true),
        }
    }

    async fn propagate_feeds(&self) -> Result<()> {
        let set = self.read_registry().await?;
        self.install_everywhere(&set).await?;
        self.complete_propagation(&set).await
    }

    /// An unavailable group fails the call, but does not keep `set` from the others.
    async fn install_everywhere(&self, set: &FeedSet) -> Result<()> {
        let install = |group| {
            self.execute_group_step(GroupId(group), GroupStep::Install { set: set.clone(), epoch: None })
        };
        let installs = stream::iter(0..self.get_group_count())
            .map(install)
            .buffer_unordered(MAX_CONCURRENT_INSTALL_COUNT);
        installs.fold(Ok(()), async |first_result, result| first_result.and(result)).await
    }

    /// Every group has `set`. A partition that a client's stream blocks is opened by a later delivery.
    async fn complete_propagation(&self, set: &FeedSet) -> Result<()> {
        for feed in &set.feeds {
            self.maintain_partitions(feed).await?;
        }
        let group = self.inspect_router(|router| router.requests.get_group(&build_registry_name()))?;
        self.execute_group_step(group, GroupStep::CompletePropagation(set.version)).await
    }

    /// Catches up `group`, which is in `epoch` after a forced recovery or a restore.
    async fn synchronize_group(
        &self,
        group: GroupId,
        epoch: u64,
        regressed_set: Option<FeedSet>,
    ) -> Result<()> {
        if self.find_group(&build_registry_name()) == Some(group) {
            let set = match regressed_set {
                Some(set) => FeedSet { version: set.version, ..self.find_newest_set(group, set).await? },
                None => self.read_registry().await?,
            };
            // This raises the version above those of all earlier epochs.
            if !self.register_feeds(set).await? {
                return Ok(());
            }
        }
        let set = self.read_registry().await?;
        self.open_partitions(group, &set).await?;
        self.execute_group_step(group, GroupStep::Install { set, epoch: Some(epoch) }).await
    }

    /// Opens the partitions of `set` that belong to `group`, which would report a lost one as absent once it is synchronized.
    async fn open_partitions(&self, group: GroupId, set: &FeedSet) -> Result<()> {
        let mut partitions = Vec::new();
        for feed in &set.feeds {
            let names = (0..feed.config.partition_count).map(|index| feed.config.build_partition_name(index));
            partitions.extend(
                names.filter(|name| self.find_group(name) == Some(group)).map(|name| (feed.serial, name)),
            );
        }
        if !partitions.is_empty() {
            self.execute_group_step(group, GroupStep::Install { set: set.clone(), epoch: None }).await?;
        }
        for (serial, name) in partitions {
            match self.maintain_partition(serial, &name).await {
                // A rejection means that the feed is deleted, or that a client's stream has the name.
                Ok(()) | Err(ProcedureError::Rejected(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns the newest of `own_set` and the sets of all other groups, which have the changes that `own_group` has lost.
    async fn find_newest_set(&self, own_group: GroupId, own_set: FeedSet) -> Result<FeedSet> {
        let read_set = |group| self.read_installed_set(group);
        let groups = (0..self.get_group_count()).map(GroupId).filter(|&group| group != own_group);
        let sets = stream::iter(groups).map(read_set).buffer_unordered(MAX_CONCURRENT_INSTALL_COUNT);
        sets.try_fold(own_set, async |newest, set| Ok(max_by_key(set, newest, |set| set.version))).await
    }

    /// Maintains all partitions of `feed`, and returns a name that a client's stream holds.
    async fn maintain_partitions(&self, feed: &Feed) -> Result<Option<StreamName>> {
        let maintain = async |index| {
            let name = feed.config.build_partition_name(index);
            match self.maintain_partition(feed.serial, &name).await {
                Err(ProcedureError::Rejected(StreamError::ConfigurationMismatch)) => Ok(Some(name)),
                // The feed is deleted.
                Ok(()) | Err(ProcedureError::Rejected(StreamError::NotFound)) => Ok(None),
                Err(error) => Err(error),
            }
        };
        let results =
            stream::iter(0..feed.config.partition_count).map(maintain).buffered(MAX_CONCURRENT_INSTALL_COUNT);
        results.try_fold(None, async |first_name, name| Ok(first_name.or(name))).await
    }

    async fn maintain_partition(&self, serial: FeedSerial, name: &StreamName) -> Result<()> {
        let gap_message = message::encode_gap(self.inspect_router(|router| router.requests.wall_time));
        let FeedLimits { max_retention_seconds, .. } = self.get_feed_limits();
        let step = PartitionStep::Maintain { gap_message, max_retention_seconds };
        self.execute_feed_step(name, FeedStep::Partition(serial, step)).await
    }

    async fn execute_group_step(&self, group: GroupId, step: GroupStep) -> Result<()> {
        self.execute_feed_step(&build_registry_name(), FeedStep::Group(group, step)).await
    }

    async fn execute_feed_step(&self, name: &StreamName, step: FeedStep) -> Result<()> {
        self.execute_operation(name, Operation::Feed(Box::new(step))).await.map(drop)
    }
}
