//! The answers to a request to land a change.

use refquorum_git::Error as GitError;
use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};

use crate::{Error, RefError};

/// The final answer. Each variant except for `Landed`, `Unchanged` and `Skipped` is a rejection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LandingResult {
    /// The request has moved the branch. Other changes of its batch may precede `old_oid` and follow `new_oid`.
    Landed {
        old_oid: ObjectId,
        new_oid: ObjectId,
    },
    /// The tip after a repeated request, a dry run, or a change of which the branch had all.
    Unchanged(ObjectId),
    /// The first paths that conflict.
    Conflict(Vec<Vec<u8>>),
    MissingTarget,
    /// Has the message, which names the limit.
    LimitExceeded(String),
    MissingObject(ObjectId),
    /// The tip differs from the request's `old_oid`.
    Stale {
        expected: Option<ObjectId>,
        actual: Option<ObjectId>,
    },
    ReadOnly,
    /// `Landed`, or without `old_oid` `Unchanged`, for a rebase that has omitted commits which the branch had. Needs
    /// cluster version 8.
    Skipped {
        old_oid: Option<ObjectId>,
        new_oid: ObjectId,
        skipped_oids: Vec<ObjectId>,
    },
}

/// An [`Error`] in a form for a peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Failure {
    InvalidRequest(String),
    InvalidToken(String),
    RevokedToken,
    Overloaded(String),
    Moved,
    /// Another replica may be able to land the change.
    Unavailable(String),
    /// Only after this can the request still take effect through the replica.
    Unknown(String),
}

/// The answer of one replica.
pub(super) type Outcome = Result<LandingResult, Failure>;

pub(super) fn convert_error(error: Error) -> Outcome {
    Err(match error {
        Error::Git(GitError::MissingObject { oid }) => {
            return Ok(LandingResult::MissingObject(oid));
        }
        Error::Git(GitError::LimitExceeded { .. }) => {
            return Ok(LandingResult::LimitExceeded(error.to_string()));
        }
        Error::InvalidRequest(message) | Error::Git(GitError::InvalidRequest(message)) => {
            Failure::InvalidRequest(message)
        }
        Error::Git(GitError::MemoryShortage { capacity }) => {
            Failure::Overloaded(format!("other requests use memory_budget={capacity}"))
        }
        Error::Git(error) if error.is_client_error() => Failure::InvalidRequest(error.to_string()),
        Error::InvalidToken(message) => Failure::InvalidToken(message),
        Error::RevokedToken => Failure::RevokedToken,
        Error::Overloaded(message) => Failure::Overloaded(message),
        Error::RepositoryNotFound(_) | Error::Moved => Failure::Moved,
        Error::OutcomeUnknown(message) => Failure::Unknown(message),
        Error::NoQuorum(message) => Failure::Unavailable(message),
        error => Failure::Unavailable(error.to_string()),
    })
}

pub(super) fn convert_rejection(error: RefError) -> Outcome {
    match error {
        RefError::MissingObject { oid } => Ok(LandingResult::MissingObject(oid)),
        RefError::ReadOnly => Ok(LandingResult::ReadOnly),
        RefError::TooManyRefs { .. } | RefError::ScopeFull { .. } => {
            Ok(LandingResult::LimitExceeded(error.to_string()))
        }
        error => Err(Failure::InvalidRequest(error.to_string())),
    }
}

/// Returns whether the cause of `outcome` is the content of a request, and not the state of the cluster or a token.
pub(super) fn is_rejection(outcome: &Outcome) -> bool {
    match outcome {
        Ok(result) => !matches!(
            result,
            LandingResult::Landed { .. } | LandingResult::Unchanged(_) | LandingResult::Skipped { .. }
        ),
        Err(failure) => matches!(failure, Failure::InvalidRequest(_)),
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::InvalidRequest(message) => Self::InvalidRequest(message),
            Failure::InvalidToken(message) => Self::InvalidToken(message),
            Failure::RevokedToken => Self::RevokedToken,
            Failure::Overloaded(message) => Self::Overloaded(message),
            Failure::Moved => Self::Moved,
            Failure::Unavailable(message) => Self::NoQuorum(message),
            Failure::Unknown(message) => Self::OutcomeUnknown(message),
        }
    }
}
