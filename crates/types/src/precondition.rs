//! Operations that depend on the state of their stream: `If-Match` and `If-None-Match`.

use serde::{Deserialize, Serialize};

use crate::{Append, Create, Operation, StreamId, StreamOffset};

/// Identifies a stream's content: every append, closure and re-creation changes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamVersion {
    /// The incarnation.
    pub stream_id: StreamId,
    /// Offset after the last byte.
    pub tail_offset: StreamOffset,
    /// Whether the stream is closed.
    pub is_closed: bool,
}

/// The value of `If-Match` or `If-None-Match`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionSet {
    /// Every version of an existing stream.
    Any,
    /// These versions.
    Listed(Vec<StreamVersion>),
}

/// A condition on a stream's version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precondition {
    /// The stream must exist and have one of these versions.
    pub required: Option<VersionSet>,
    /// The stream must have none of these versions.
    pub excluded: Option<VersionSet>,
}

impl Precondition {
    /// Returns the memory of the listed versions, which exceeds their encoded size.
    pub(crate) fn count_listed_bytes(&self) -> usize {
        let count_bytes = |set: &Option<VersionSet>| match set {
            Some(VersionSet::Listed(versions)) => size_of_val(&versions[..]),
            _ => 0,
        };
        count_bytes(&self.required) + count_bytes(&self.excluded)
    }

    /// Evaluates the condition. `version` is `None` if the stream does not exist.
    pub fn accepts_version(&self, version: Option<StreamVersion>) -> bool {
        let contains_version = |set: &VersionSet| match set {
            VersionSet::Any => version.is_some(),
            VersionSet::Listed(versions) => version.is_some_and(|version| versions.contains(&version)),
        };
        self.required.as_ref().is_none_or(contains_version)
            && !self.excluded.as_ref().is_some_and(contains_version)
    }
}

/// An operation that can have a [`Precondition`]. A separate type, so that conditions cannot nest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mutation {
    /// See [`Operation::Create`].
    Create(Create),
    /// See [`Operation::Append`].
    Append(Append),
    /// See [`Operation::Delete`].
    Delete,
}

impl Mutation {
    /// Returns the operation that performs this mutation if `precondition` holds or is absent.
    #[inline]
    pub fn into_operation(self, precondition: Option<Box<Precondition>>) -> Operation {
        match (self, precondition) {
            (mutation, Some(precondition)) => Operation::Conditional(precondition, Box::new(mutation)),
            (Self::Create(create), None) => Operation::Create(create),
            (Self::Append(append), None) => Operation::Append(append),
            (Self::Delete, None) => Operation::Delete,
        }
    }
}
