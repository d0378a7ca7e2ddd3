//! Distinguishes a failed connection attempt from the same error on an established connection.

use std::io;

use ureq::unversioned::transport::{ConnectionDetails, Connector, DefaultConnector, Transport};
use ureq::{Error, Timeout};

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct ConnectError(io::Error);

/// Wraps the errors of an unreachable address in [`ConnectError`]. Linux also reports them on an established
/// connection whose retransmissions time out, when the node may have executed the request.
#[derive(Debug, Default)]
pub(crate) struct ClassifyingConnector(DefaultConnector);

impl Connector for ClassifyingConnector {
    type Out = Box<dyn Transport>;

    fn connect(&self, details: &ConnectionDetails, chained: Option<()>) -> Result<Option<Self::Out>, Error> {
        use io::ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};
        self.0.connect(details, chained).map_err(|error| match error {
            Error::Io(error)
                if matches!(error.kind(), ConnectionRefused | HostUnreachable | NetworkUnreachable) =>
            {
                Error::Io(io::Error::new(error.kind(), ConnectError(error)))
            }
            error => error,
        })
    }
}

/// Returns whether an agent of [`create_agent`](crate::create_agent) reached no node, and so sent nothing.
pub fn is_connect_error(error: &Error) -> bool {
    match error {
        Error::Io(error) => error.get_ref().is_some_and(|cause| cause.is::<ConnectError>()),
        _ => {
            matches!(error, Error::ConnectionFailed | Error::HostNotFound | Error::Timeout(Timeout::Connect))
        }
    }
}
