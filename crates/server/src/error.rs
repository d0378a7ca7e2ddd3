//! The failures of a node and of a request, and the HTTP status of each.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use http::StatusCode;
use refquorum_cluster::{Error as ClusterError, RefError};
use refquorum_git::Error as GitError;

use crate::error_message::format_message;

/// Why a node cannot start or reload its files.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Config(#[from] refquorum_config::ConfigError),
    #[error(transparent)]
    Cluster(#[from] refquorum_cluster::StartError),
    #[error("cannot listen on http.listen_address={address}: {reason}")]
    Listen { address: SocketAddr, reason: io::Error },
    #[error("cannot use {path} for HTTPS: {reason}")]
    Tls { path: PathBuf, reason: String },
    #[error("cannot install a signal handler: {0}")]
    Signal(io::Error),
    #[error("cannot start a thread for client connections: {0}")]
    Thread(io::Error),
}

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a request failed. The message is one line, holds no secret and is shown to the client.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error("{message}")]
    Status { status: StatusCode, code: &'static str, message: String },
    #[error("{message}")]
    MergeConflict { message: String, paths: Vec<String> },
}

impl From<GitError> for Error {
    fn from(error: GitError) -> Self {
        Self::Cluster(error.into())
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Cluster(error.into())
    }
}

impl Error {
    pub fn new(status: StatusCode, code: &'static str, message: impl Display) -> Self {
        Self::Status { status, code, message: format_message(message) }
    }

    /// For a request that cannot be parsed.
    pub fn from_malformed(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "malformed_request", message)
    }

    /// For a request with an invalid value.
    pub fn from_invalid(message: impl Display) -> Self {
        ClusterError::InvalidRequest(format_message(message)).into()
    }

    pub fn from_forbidden(message: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, "forbidden", message)
    }

    pub fn from_not_found(code: &'static str, message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, code, message)
    }

    pub fn from_overload(reason: impl Display) -> Self {
        ClusterError::Overloaded(reason.to_string()).into()
    }

    pub fn from_size_limit(name: &str, limit: u64) -> Self {
        let message = format!("the request exceeds the limit {name}={limit}");
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "limit_exceeded", message)
    }

    pub fn from_ref_error(name: impl Display, error: &RefError) -> Self {
        let (status, code) = match error {
            RefError::Stale { .. } => (StatusCode::CONFLICT, "stale_ref"),
            RefError::NameConflict { .. } | RefError::AtomicFailure => {
                (StatusCode::CONFLICT, "name_conflict")
            }
            RefError::TooManyRefs { .. } | RefError::ScopeFull { .. } => {
                (StatusCode::UNPROCESSABLE_ENTITY, "limit_exceeded")
            }
            RefError::Protected { .. } => (StatusCode::FORBIDDEN, "protected_ref"),
            RefError::ReadOnly => (StatusCode::FORBIDDEN, "read_only"),
            RefError::MissingObject { .. } => (StatusCode::UNPROCESSABLE_ENTITY, "missing_object"),
            RefError::NotCommit { .. }
            | RefError::UnclonableName { .. }
            | RefError::DeletesDefaultBranch
            | RefError::RejectedKey
            | RefError::Duplicate => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_request"),
        };
        Self::new(status, code, format_args!("{name}: {error}"))
    }

    /// Returns the HTTP status and the `code` of the JSON error.
    pub fn classify_error(&self) -> (StatusCode, &'static str) {
        let error = match self {
            Self::Status { status, code, .. } => return (*status, code),
            Self::MergeConflict { .. } => return (StatusCode::CONFLICT, "merge_conflict"),
            Self::Cluster(error) => error,
        };
        match error {
            ClusterError::RepositoryNotFound(_) | ClusterError::DeletedRepositoryNotFound(_) => {
                (StatusCode::NOT_FOUND, "repository_not_found")
            }
            ClusterError::RepositoryExists(_) => (StatusCode::CONFLICT, "repository_exists"),
            ClusterError::StaleSettings(_) => (StatusCode::CONFLICT, "stale_settings"),
            ClusterError::CursorExpired(_) => (StatusCode::GONE, "cursor_expired"),
            ClusterError::UpgradeRequired { .. } => (StatusCode::CONFLICT, "upgrade_required"),
            ClusterError::Elsewhere(_) | ClusterError::NoQuorum(_) => {
                (StatusCode::SERVICE_UNAVAILABLE, "no_quorum")
            }
            ClusterError::Moved
            | ClusterError::Overloaded(_)
            | ClusterError::Git(GitError::MemoryShortage { .. }) => {
                (StatusCode::SERVICE_UNAVAILABLE, "overloaded")
            }
            ClusterError::RevokedToken | ClusterError::InvalidToken(_) => {
                (StatusCode::UNAUTHORIZED, "unauthorized")
            }
            ClusterError::OutcomeUnknown(_) => (StatusCode::GATEWAY_TIMEOUT, "outcome_unknown"),
            ClusterError::Git(GitError::MissingObject { .. }) => {
                (StatusCode::UNPROCESSABLE_ENTITY, "missing_object")
            }
            ClusterError::Git(GitError::LimitExceeded { .. }) => {
                (StatusCode::UNPROCESSABLE_ENTITY, "limit_exceeded")
            }
            _ if self.is_lack_of_space() => (StatusCode::SERVICE_UNAVAILABLE, "overloaded"),
            // The request had no effect, and another node can serve it.
            _ if self.is_internal() => (StatusCode::SERVICE_UNAVAILABLE, "internal_error"),
            _ => (StatusCode::UNPROCESSABLE_ENTITY, "invalid_request"),
        }
    }

    /// Returns the reason for an `ng` line. It has no status, so only its first words mark a push as retryable.
    pub fn format_report_reason(&self) -> String {
        let message = format_message(self);
        let has_refusal_prefix = message.starts_with("overloaded") || message.starts_with("no quorum");
        match self.classify_error().0 {
            StatusCode::SERVICE_UNAVAILABLE if !has_refusal_prefix => format!("overloaded: {message}"),
            _ => message,
        }
    }

    fn is_lack_of_space(&self) -> bool {
        matches!(
            self,
            Self::Cluster(ClusterError::Io(error) | ClusterError::Git(GitError::Io(error)))
                if error.kind() == io::ErrorKind::StorageFull
        )
    }

    fn is_internal(&self) -> bool {
        match self {
            _ if self.is_lack_of_space() => false,
            Self::Cluster(ClusterError::Git(error)) => !error.is_client_error(),
            error => matches!(error, Self::Cluster(ClusterError::Io(_))),
        }
    }

    pub fn is_disconnection(&self) -> bool {
        matches!(
            self,
            Self::Cluster(ClusterError::Git(GitError::Io(error))) if error.kind() == io::ErrorKind::BrokenPipe
        )
    }

    /// Returns whether the error says that the request is wrong, so that no repetition succeeds.
    pub fn is_rejection(&self) -> bool {
        self.classify_error().0.is_client_error()
    }

    pub fn is_outcome_unknown(&self) -> bool {
        self.classify_error().0 == StatusCode::GATEWAY_TIMEOUT
    }

    /// An overload causes many refusals, so only the metrics count them at the default log level.
    pub fn log_error(&self, request_id: &str) {
        if self.is_internal() {
            tracing::error!(request_id, error = %self, "request failed");
        } else if self.is_outcome_unknown() {
            tracing::warn!(request_id, error = %self, "request failed");
        } else {
            tracing::debug!(request_id, error = ?format_message(self), "request failed");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_full_disk_as_a_refusal() {
        let format_reason = |error| Error::Cluster(error).format_report_reason();
        let create_error = || io::Error::from(io::ErrorKind::StorageFull);
        for error in [ClusterError::Io(create_error()), GitError::Io(create_error()).into()] {
            let error = Error::Cluster(error);
            assert!(error.format_report_reason().starts_with("overloaded: "));
            assert!(error.classify_error().1 == "overloaded" && !error.is_internal());
        }
        assert_eq!(format_reason(ClusterError::NoQuorum("cause".into())), "no quorum: cause");
        assert_eq!(format_reason(ClusterError::InvalidRequest("cause".into())), "cause");
    }
}
