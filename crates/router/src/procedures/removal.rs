//! The release of pins, with its cascade, and the deletion of a stream with all its forks.

use futures::future::try_join_all;
use rustc_hash::FxHashSet;
use tailwater_types::{
    Answer, ForkOutcome, ForkStep, GroupId, Incarnation, Outcome, PinRelease, Query, SourceState,
    StreamError, StreamId, StreamName, Visibility,
};

use super::{FromAnswer, ProcedureError, Result};
use crate::RouterHandle;
use crate::config::Millis;

/// Forks of one stream that a purge removes concurrently.
const PURGE_BATCH_COUNT: u16 = 64;

/// How a purge with a limited scope has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PurgeResult {
    /// The stream and its descendants are deleted.
    Complete,
    /// A descendant is outside the scope, and remains. Nothing was deleted, unless it was forked during the purge.
    ForkOutsideScope,
}

impl RouterHandle {
    /// Replaces a retry's [`ForkOutcome::ReleaseQueued`] with the first attempt's outcome, or with
    /// [`Outcome::Deleted`] if the group of `name` has completed the release.
    pub async fn resolve_release(&self, name: &StreamName, outcome: Outcome) -> Result<Outcome> {
        let Outcome::Fork(ForkOutcome::ReleaseQueued(index)) = outcome else { return Ok(outcome) };
        let group = self.find_group(name).ok_or(crate::RouteError::Unknown)?;
        Ok(match self.find_release(group, Query::FindRelease(index)).await? {
            Some(release) => Outcome::Fork(ForkOutcome::Removed(Box::new(release))),
            None => Outcome::Deleted,
        })
    }

    async fn find_release(&self, group: GroupId, query: Query) -> Result<Option<PinRelease>> {
        match self.retry_while_overloaded(|| self.submit_query(group, query.clone())).await {
            Ok(Answer::Releases(mut releases)) => Ok(releases.pop().map(|(_, release)| release)),
            // The fork is removed, so the request has had an effect.
            _ => Err(crate::RouteError::Unknown.into()),
        }
    }

    /// Unpins a source, and then the ancestors of every soft-deleted stream that this or a concurrent call removes.
    ///
    /// Each release is also queued in a group, so a failure only delays it. Only that queue raises the pin fence.
    pub async fn release_pin(&self, release: PinRelease) -> Result<()> {
        let missing_source = self.unpin_ancestors(release).await?;
        self.finish_cascade(missing_source, &mut FxHashSet::default()).await
    }

    /// The first part of [`Self::release_pin`]. Returns the source at which it stopped, if that was already removed.
    pub(super) async fn unpin_ancestors(&self, mut release: PinRelease) -> Result<Option<Incarnation>> {
        loop {
            let source = release.source.clone();
            let unpin = ForkStep::Unpin(PinRelease { raises_fence: false, ..release });
            match self.execute_step(&source.name, unpin).await {
                Ok(Outcome::Fork(ForkOutcome::Removed(next_release))) => release = *next_release,
                Err(ProcedureError::Rejected(StreamError::NotFound)) => return Ok(Some(source)),
                result => return result.map(|_| None),
            }
        }
    }

    /// Makes the source of `release` refuse the late pins of all forks that were removed before this call.
    ///
    /// A raise also refuses the pins of concurrent forks, which are repeated. So the call first waits for `delay`, in
    /// which another call's raise serves it too. The raises of all groups are then that far apart, or simultaneous.
    pub(super) async fn fence_late_pins(&self, release: &PinRelease, delay: Millis) -> Result<()> {
        let Incarnation { name, stream_id } = &release.source;
        let group = self.find_group(name).ok_or(crate::RouteError::Unknown)?;
        let read_fence = async || -> Result<Option<u64>> {
            let submit = || self.submit_query(group, Query::DescribeSource(name.clone()));
            let source = Option::<SourceState>::from_answer(self.retry_while_overloaded(submit).await?)?;
            Ok(source.filter(|source| source.info.stream_id == *stream_id).map(|source| source.pin_fence))
        };
        if delay > 0
            && let Some(first_fence) = read_fence().await?
        {
            self.sleep_until(self.get_time() + delay).await;
            if read_fence().await? > Some(first_fence) {
                return Ok(());
            }
        }
        match self.execute_step(name, ForkStep::Unpin(release.clone())).await {
            Err(ProcedureError::Rejected(StreamError::NotFound)) => Ok(()),
            result => result.map(drop),
        }
    }

    /// Returns `missing_source` if its own release is still queued, so that it needs [`Self::finish_cascade`].
    pub(super) async fn filter_queued_source(
        &self,
        missing_source: Option<Incarnation>,
    ) -> Result<Option<Incarnation>> {
        let Some(source) = missing_source else { return Ok(None) };
        let group = self.find_group(&source.name).ok_or(crate::RouteError::Unknown)?;
        Ok(self.find_release(group, Query::FindForkRelease(source.stream_id)).await?.map(|_| source))
    }

    /// Continues the cascade that removed `missing_source`, up to its end or to one of `visited_streams`.
    ///
    /// A group drops a release from its queue only after this call, so the cascade of an absent one has ended.
    pub(super) async fn finish_cascade(
        &self,
        mut missing_source: Option<Incarnation>,
        visited_streams: &mut FxHashSet<(GroupId, StreamId)>,
    ) -> Result<()> {
        while let Some(Incarnation { name, stream_id }) = missing_source.take() {
            let group = self.find_group(&name).ok_or(crate::RouteError::Unknown)?;
            if visited_streams.insert((group, stream_id))
                && let Some(release) = self.find_release(group, Query::FindForkRelease(stream_id)).await?
            {
                missing_source = self.unpin_ancestors(release).await?;
            }
        }
        Ok(())
    }

    /// Releases the pins that a forced recovery has left without a fork, on the soft-deleted stream `name` and its
    /// soft-deleted descendants. Stops at the first fork that is in use. Returns whether that stream is removed.
    pub async fn release_lost_forks(&self, name: &StreamName) -> Result<bool> {
        let root = self.describe_source(name, None).await?;
        let mut sources = Vec::from_iter(
            root.is_soft_deleted.then(|| Incarnation { name: name.clone(), stream_id: root.info.stream_id }),
        );
        while let Some(source) = sources.last().cloned() {
            let Some(fork) = self.list_forks(&source, None).await?.into_iter().next() else {
                sources.pop();
                continue;
            };
            let report = match self.inspect_stream(&fork.name).await {
                Err(ProcedureError::Rejected(StreamError::NotFound)) => None,
                result => Some(result?).filter(|report| report.info.stream_id == fork.stream_id),
            };
            match report.map(|report| report.visibility) {
                Some(Visibility::SoftDeleted) => sources.push(fork),
                Some(Visibility::Visible | Visibility::Copying) => return Ok(false),
                // A row precedes its pin, and no stream ID is used twice.
                None => self.release_pin(PinRelease { source, fork, raises_fence: false }).await?,
            }
        }
        Ok(root.is_soft_deleted)
    }

    /// Deletes a stream, which may be soft-deleted, and all its descendants.
    ///
    /// Streams are deleted from the root down, so none gains a fork meanwhile. After an interruption the
    /// root is soft-deleted, and another call continues. `expected_id` restricts the purge to one incarnation.
    pub async fn purge_stream(&self, name: &StreamName, expected_id: Option<StreamId>) -> Result<()> {
        self.remove_tree(self.find_root(name, expected_id).await?, &|_| true).await.map(drop)
    }

    /// Like [`Self::purge_stream`], but deletes only forks whose name `is_in_scope`.
    pub async fn purge_within_scope(
        &self,
        name: &StreamName,
        expected_id: Option<StreamId>,
        is_in_scope: &impl Fn(&StreamName) -> bool,
    ) -> Result<PurgeResult> {
        let root = self.find_root(name, expected_id).await?;
        // Each element is a source, and its last fork that was checked.
        let mut pages = vec![(root.clone(), None)];
        while let Some((source, after)) = pages.pop() {
            let forks = self.list_forks(&source, after).await?;
            if !forks.iter().all(|fork| is_in_scope(&fork.name)) {
                return Ok(PurgeResult::ForkOutsideScope);
            }
            pages.extend(
                forks.get(usize::from(PURGE_BATCH_COUNT) - 1).map(|last| (source, Some(last.clone()))),
            );
            pages.extend(forks.into_iter().map(|fork| (fork, None)));
        }
        self.remove_tree(root, is_in_scope).await
    }

    async fn find_root(&self, name: &StreamName, expected_id: Option<StreamId>) -> Result<Incarnation> {
        let stream_id = self.describe_source(name, expected_id).await?.info.stream_id;
        Ok(Incarnation { name: name.clone(), stream_id })
    }

    async fn list_forks(&self, source: &Incarnation, after: Option<Incarnation>) -> Result<Vec<Incarnation>> {
        let query = Query::ListPins { source_id: source.stream_id, after, limit: PURGE_BATCH_COUNT };
        self.query_stream(&source.name, query).await
    }

    async fn remove_tree(
        &self,
        root: Incarnation,
        is_in_scope: &impl Fn(&StreamName) -> bool,
    ) -> Result<PurgeResult> {
        self.remove_incarnation(&root).await?;
        self.remove_descendants(root, is_in_scope).await.map_err(|error| match error {
            // The root is deleted, so the request has had an effect.
            ProcedureError::Route(_) => crate::RouteError::Unknown.into(),
            error => error,
        })
    }

    async fn remove_descendants(
        &self,
        root: Incarnation,
        is_in_scope: &impl Fn(&StreamName) -> bool,
    ) -> Result<PurgeResult> {
        let mut sources = vec![root];
        while let Some(source) = sources.last() {
            let forks = self.list_forks(source, None).await?;
            if !forks.iter().all(|fork| is_in_scope(&fork.name)) {
                return Ok(PurgeResult::ForkOutsideScope);
            }
            if forks.is_empty() {
                sources.pop();
                continue;
            }
            let soft_deleted =
                try_join_all(forks.into_iter().map(|fork| self.remove_fork(source, fork))).await?;
            sources.extend(soft_deleted.into_iter().flatten());
        }
        Ok(PurgeResult::Complete)
    }

    /// Returns `fork` if it is only soft-deleted.
    async fn remove_fork(&self, source: &Incarnation, fork: Incarnation) -> Result<Option<Incarnation>> {
        match self.remove_incarnation(&fork).await {
            Ok(is_released) => Ok((!is_released).then_some(fork)),
            // A row precedes its pin, so the fork was removed and its release is still queued.
            Err(ProcedureError::Rejected(StreamError::NotFound)) => {
                let release = PinRelease { source: source.clone(), fork, raises_fence: false };
                self.release_pin(release).await.map(|()| None)
            }
            Err(error) => Err(error),
        }
    }

    /// Returns whether `stream` was a fork without forks, whose pin is now released.
    async fn remove_incarnation(&self, stream: &Incarnation) -> Result<bool> {
        match self.execute_step(&stream.name, ForkStep::Remove(stream.stream_id)).await? {
            Outcome::Fork(ForkOutcome::Removed(release)) => {
                self.release_pin(*release).await.map_err(|_| crate::RouteError::Unknown)?;
                Ok(true)
            }
            _ => Ok(false),
        }
    }
}
