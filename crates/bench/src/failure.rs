//! The ways in which a request does not succeed.

use std::io;

/// Every variant counts as a miss in the percentiles. Only `Wrong` changes the exit code.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The server declined the request, and guarantees that it had no effect.
    #[error("refused: {0}")]
    Refused(String),
    /// No usable answer arrived: a timeout, a closed connection or a server error.
    #[error("failed: {0}")]
    Failed(String),
    /// The answer violates a guarantee or the protocol.
    #[error("wrong answer: {0}")]
    Wrong(String),
}

impl Failure {
    /// Classifies an HTTP status that the request does not define.
    pub fn from_status(status: u16, body: &[u8]) -> Self {
        let message = format!("HTTP {status}: {}", format_excerpt(body));
        match status {
            429 | 503 => Self::Refused(message),
            408 | 500.. => Self::Failed(message),
            _ => Self::Wrong(message),
        }
    }

    /// Returns the message if the server answered with an `ERR` packet, as it does to an unknown oid.
    pub fn get_error_packet(&self) -> Option<&str> {
        if let Self::Failed(message) = self { message.strip_prefix("ERR ") } else { None }
    }

    pub fn from_malformed(subject: &str, bytes: &[u8]) -> Self {
        Self::Wrong(format!("malformed {subject}: {}", format_excerpt(bytes)))
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

/// Returns the start of `bytes` with control characters escaped.
pub fn format_excerpt(bytes: &[u8]) -> String {
    bytes[..bytes.len().min(240)].trim_ascii().escape_ascii().to_string().replace("\\\"", "\"")
}
