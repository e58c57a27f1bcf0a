//! Operations that take several requests. Each may be dropped, or its node may crash, at any step.

mod feeds;
mod fork;
mod listing;
mod messages;
mod overload;
mod pending_tasks;
mod removal;
mod results;

use tailwater_types::{
    CreationToken, ForkStep, IncarnationCondition, NameState, Operation, Outcome, Query, RemovalSearch,
    SourceState, StreamError, StreamId, StreamName, StreamReport,
};

pub use self::feeds::{FeedCreation, FeedError, FeedLimits, FeedTaskRunner};
pub use self::fork::ForkRequest;
pub use self::listing::{Listing, MAX_LISTING_COUNT, NewestStreams, SortError};
pub(crate) use self::messages::SavedScans;
pub use self::pending_tasks::PendingTaskRunner;
pub use self::removal::PurgeResult;
use self::results::FromAnswer;
pub use self::results::{AppendResult, BarrierResult, CreateResult, DeleteResult, FromOutcome};
use crate::{ClientClass, RouteError, RouterHandle};

/// Why a procedure did not finish.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProcedureError {
    /// A group refused it, on up-to-date state.
    #[error("rejected: {0:?}")]
    Rejected(StreamError),
    /// A request had no result.
    #[error(transparent)]
    Route(#[from] RouteError),
}

impl From<StreamError> for ProcedureError {
    fn from(rejection: StreamError) -> Self {
        Self::Rejected(rejection)
    }
}

type Result<T> = std::result::Result<T, ProcedureError>;

fn check_rejection(outcome: Outcome) -> Result<Outcome> {
    match outcome {
        Outcome::Rejected(rejection) => Err(rejection.into()),
        outcome => Ok(outcome),
    }
}

impl RouterHandle {
    /// Describes the row of `name`, also if it is a soft-deleted stream or an incomplete fork.
    pub async fn inspect_stream(&self, name: &StreamName) -> Result<StreamReport> {
        let budget_bytes = self.inspect_router(|router| router.requests.config.get_request_budget_bytes());
        let query = Query::build_inspection(name.clone(), budget_bytes / 2);
        let report: Option<StreamReport> = self.query_stream(name, query).await?;
        Ok(report.ok_or(StreamError::NotFound)?)
    }

    /// Returns the current incarnation of `name`, and the token for its creation.
    pub async fn describe_name(&self, name: &StreamName) -> Result<NameState> {
        self.query_stream(name, Query::DescribeName(name.clone())).await
    }

    /// Returns a current token if `name` is free, and none of its streams was removed since `token` was issued. The two
    /// then have one condition: every stream that makes `token` stale later has an ID above both.
    pub async fn renew_creation_token(
        &self,
        name: &StreamName,
        token: CreationToken,
    ) -> Result<Option<CreationToken>> {
        let Some(segment_id) = token.segment_id else { return Ok(None) };
        // The search must cover every removal before this lookup, and so follows it.
        let state = self.describe_name(name).await?;
        if state.stream_id.is_some() || state.creation_token < token.stream_id {
            return Ok(None);
        }
        let mut start = (segment_id, token.stream_id);
        loop {
            let query = Query::FindRemoval { name: name.clone(), creation_token: token.stream_id, start };
            match self.query_stream(name, query).await? {
                RemovalSearch::Absent => return Ok(Some(state.into())),
                RemovalSearch::Possible => return Ok(None),
                RemovalSearch::Incomplete(position) => start = position,
            }
        }
    }

    /// Fails if `expected_id` is present and the stream is another incarnation.
    async fn describe_source(&self, name: &StreamName, expected_id: Option<StreamId>) -> Result<SourceState> {
        let source: Option<SourceState> =
            self.query_stream(name, Query::DescribeSource(name.clone())).await?;
        let source = source.ok_or(StreamError::NotFound)?;
        if expected_id.is_some_and(|stream_id| stream_id != source.info.stream_id) {
            return Err(StreamError::IncarnationMismatch.into());
        }
        Ok(source)
    }

    async fn query_stream<T: FromAnswer>(&self, name: &StreamName, query: Query) -> Result<T> {
        let group = self.inspect_router(|router| router.requests.get_group(name))?;
        Ok(T::from_answer(self.submit_query(group, query).await?)?)
    }

    /// Like [`Self::submit_write`], but a rejection is an error, and overload delays the operation.
    async fn execute_operation(&self, name: &StreamName, operation: Operation) -> Result<Outcome> {
        let submit = || self.submit_write(name.clone(), operation.clone());
        check_rejection(self.retry_while_overloaded(submit).await?)
    }

    /// The start of a fork is new load, which overload refuses. Any other step continues admitted work.
    async fn execute_begin(
        &self,
        name: &StreamName,
        step: ForkStep,
        creation_token: Option<StreamId>,
    ) -> Result<Outcome> {
        let operation = Operation::Fork(Box::new(step));
        let condition = creation_token.map(IncarnationCondition::CreationToken);
        let (result, _) =
            self.submit_conditional_write(name.clone(), operation, condition, ClientClass::Busy).await;
        check_rejection(result?)
    }

    async fn execute_step(&self, name: &StreamName, step: ForkStep) -> Result<Outcome> {
        let outcome = self.execute_operation(name, Operation::Fork(Box::new(step))).await?;
        self.resolve_release(name, outcome).await
    }
}
