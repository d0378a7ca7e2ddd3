//! The failures of cluster operations.

use std::io;
use std::path::PathBuf;

use refquorum_membership::MembershipError;
use refquorum_replication::ReadError;
use refquorum_types::{ClusterVersion, NodeId, QUORUM_SIZE, RepositoryName, SEAT_COUNT};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Every message is one line and may be shown to the client. Only after [`Error::OutcomeUnknown`]
/// may a write have happened.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("repository {0} not found")]
    RepositoryNotFound(RepositoryName),
    #[error("no deleted repository {0} is retained")]
    DeletedRepositoryNotFound(RepositoryName),
    #[error("repository {0} already exists")]
    RepositoryExists(RepositoryName),
    /// This node cannot answer. The caller passes the nodes, best first, to `Cluster::forward_request`.
    #[error("no quorum: no current replica of the repository is reachable from this node")]
    Elsewhere(Vec<NodeId>),
    /// The repository was renamed, deleted or moved to other nodes after it was opened. The caller opens it again.
    #[error("overloaded: the repository was renamed, deleted or moved during the request")]
    Moved,
    #[error("the cursor has expired: {0}; request a new one without the parameter cursor")]
    CursorExpired(String),
    #[error("the token has been revoked")]
    RevokedToken,
    /// The token has become invalid during the request.
    #[error("{0}")]
    InvalidToken(String),
    #[error("no quorum: {0}")]
    NoQuorum(String),
    #[error("overloaded: {0}")]
    Overloaded(String),
    #[error("outcome unknown: {0}")]
    OutcomeUnknown(String),
    #[error("{0}")]
    InvalidRequest(String),
    #[error("{feature} requires cluster_version={version}: run `refquorum cluster upgrade`")]
    UpgradeRequired { feature: &'static str, version: ClusterVersion },
    /// See `refquorum_git::Error::is_client_error`.
    #[error(transparent)]
    Git(#[from] refquorum_git::Error),
    #[error("I/O error: {0}")]
    Io(#[from] io::Error),
}

impl From<refquorum_placement::PlacementError> for Error {
    fn from(error: refquorum_placement::PlacementError) -> Self {
        Self::InvalidRequest(error.to_string())
    }
}

impl From<MembershipError> for Error {
    fn from(error: MembershipError) -> Self {
        match error {
            MembershipError::Invalid(message) => Self::InvalidRequest(message),
            MembershipError::Conflict(message) => Self::Overloaded(message),
        }
    }
}

impl Error {
    /// Returns whether a diverged replica has refused the request. A peer reports that cause as text.
    pub fn is_divergence(&self) -> bool {
        matches!(self, Self::NoQuorum(cause) if cause.contains(&ReadError::Diverged.to_string()))
    }

    pub(crate) fn from_refused_update() -> Self {
        Self::NoQuorum(Self::describe_refused_update())
    }

    pub(crate) fn describe_refused_update() -> String {
        format!("fewer than {QUORUM_SIZE} of {SEAT_COUNT} replicas accepted the update in time")
    }

    pub(crate) fn from_unknown_update() -> Self {
        Self::OutcomeUnknown("the update was proposed, but no majority confirmed its result in time".into())
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Storage(#[from] refquorum_storage::OpenError),
    #[error(transparent)]
    Transport(#[from] refquorum_transport::TransportError),
    #[error(transparent)]
    Placement(#[from] refquorum_placement::PlacementError),
    #[error("only node {0:?}, the first of peers by name, creates the cluster")]
    NotFirstFounder(String),
    #[error(
        "cannot read the generation counter {path}: {source}; let the node's user read it, as deploy/60-refquorum.rules does"
    )]
    GenerationCounter { path: PathBuf, source: io::Error },
    #[error("cannot access {path}: {source}")]
    File { path: PathBuf, source: io::Error },
    #[error("I/O error: {0}")]
    Io(#[from] io::Error),
}
