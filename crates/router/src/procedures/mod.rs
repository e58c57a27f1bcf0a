//! Operations that take several requests. Each may be dropped, or its node may crash, at any step.

mod fork;
mod listing;
mod messages;
mod overload;
mod pending_tasks;
mod removal;
mod results;

use tailwater_types::{
    ForkStep, Operation, Outcome, Query, SourceState, StreamError, StreamName, StreamReport,
};

pub use self::fork::ForkRequest;
pub use self::listing::{Listing, MAX_LISTING_COUNT};
pub use self::pending_tasks::PendingTaskRunner;
use self::results::FromAnswer;
pub use self::results::{AppendResult, CreateResult, DeleteResult, FromOutcome};
use crate::{RouteError, RouterHandle};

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

impl RouterHandle {
    /// Describes the row of `name`, also if it is a soft-deleted stream or an incomplete fork.
    pub async fn inspect_stream(&self, name: &StreamName) -> Result<StreamReport> {
        let report: Option<StreamReport> = self.query_stream(name, Query::Inspect(name.clone())).await?;
        Ok(report.ok_or(StreamError::NotFound)?)
    }

    async fn describe_source(&self, name: &StreamName) -> Result<SourceState> {
        let source: Option<SourceState> =
            self.query_stream(name, Query::DescribeSource(name.clone())).await?;
        Ok(source.ok_or(StreamError::NotFound)?)
    }

    async fn query_stream<T: FromAnswer>(&self, name: &StreamName, query: Query) -> Result<T> {
        let group = self.inspect_router(|router| router.requests.get_group(name))?;
        Ok(T::from_answer(self.submit_query(group, query).await?)?)
    }

    /// Like [`Self::submit_write`], but a rejection is an error, and overload delays the operation.
    async fn execute_operation(&self, name: &StreamName, operation: Operation) -> Result<Outcome> {
        // Only the start of a fork is new load. Any other step continues work that was admitted.
        let is_new_load = matches!(&operation, Operation::Fork(step) if matches!(**step, ForkStep::Begin(_)));
        let submit = || self.submit_write(name.clone(), operation.clone());
        match if is_new_load { submit().await } else { self.retry_while_overloaded(submit).await }? {
            Outcome::Rejected(rejection) => Err(rejection.into()),
            outcome => Ok(outcome),
        }
    }

    async fn execute_step(&self, name: &StreamName, step: ForkStep) -> Result<Outcome> {
        self.execute_operation(name, Operation::Fork(Box::new(step))).await
    }
}
