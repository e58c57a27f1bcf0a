//! The release of pins, with its cascade, and the deletion of a stream with all its forks.

use futures::future::try_join_all;
use tailwater_types::{
    Answer, ForkOutcome, ForkStep, Incarnation, Outcome, PinRelease, Query, StreamError, StreamId, StreamName,
};

use super::{ProcedureError, Result};
use crate::RouterHandle;

/// Forks of one stream that a purge removes concurrently.
const PURGE_BATCH_COUNT: u16 = 64;

impl RouterHandle {
    /// Replaces a retry's [`ForkOutcome::ReleaseQueued`] with the first attempt's outcome, or with
    /// [`Outcome::Deleted`] if the group of `name` has completed the release.
    pub async fn resolve_release(&self, name: &StreamName, outcome: Outcome) -> Result<Outcome> {
        let Outcome::Fork(ForkOutcome::ReleaseQueued(index)) = outcome else { return Ok(outcome) };
        let group = self.find_group(name).ok_or(crate::RouteError::Unknown)?;
        let Ok(Answer::Releases(mut releases)) = self.submit_query(group, Query::FindRelease(index)).await
        else {
            // The fork is removed, so the request has had an effect.
            return Err(crate::RouteError::Unknown.into());
        };
        Ok(match releases.pop() {
            Some((_, release)) => Outcome::Fork(ForkOutcome::Removed(Box::new(release))),
            None => Outcome::Deleted,
        })
    }

    /// Unpins a source, and then the ancestors of every soft-deleted stream that this removes.
    ///
    /// Each release is also queued in a group, so a failure only delays it.
    pub async fn release_pin(&self, mut release: PinRelease) -> Result<()> {
        loop {
            let source = release.source.name.clone();
            match self.execute_step(&source, ForkStep::Unpin(release)).await? {
                Outcome::Fork(ForkOutcome::Removed(next_release)) => release = *next_release,
                _ => return Ok(()),
            }
        }
    }

    /// Deletes a stream, which may be soft-deleted, and all its descendants.
    ///
    /// Streams are deleted from the root down, so none gains a fork meanwhile. After an interruption the
    /// root is soft-deleted, and another call continues. `expected_id` restricts the purge to one incarnation.
    pub async fn purge_stream(&self, name: &StreamName, expected_id: Option<StreamId>) -> Result<()> {
        let stream_id = self.describe_source(name, expected_id).await?.info.stream_id;
        let root = Incarnation { name: name.clone(), stream_id };
        self.remove_incarnation(&root).await?;
        self.remove_descendants(root).await.map_err(|error| match error {
            // The root is deleted, so the request has had an effect.
            ProcedureError::Route(_) => crate::RouteError::Unknown.into(),
            error => error,
        })
    }

    async fn remove_descendants(&self, root: Incarnation) -> Result<()> {
        let mut sources = vec![root];
        while let Some(source) = sources.last() {
            let query = Query::ListPins { source_id: source.stream_id, limit: PURGE_BATCH_COUNT };
            let forks: Vec<Incarnation> = self.query_stream(&source.name, query).await?;
            if forks.is_empty() {
                sources.pop();
                continue;
            }
            let soft_deleted =
                try_join_all(forks.into_iter().map(|fork| self.remove_fork(source, fork))).await?;
            sources.extend(soft_deleted.into_iter().flatten());
        }
        Ok(())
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
