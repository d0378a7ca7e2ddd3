//! Distinguishes a failed connection attempt from the same error on an established connection.

use std::io;

use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{ConnectionDetails, Connector, DefaultConnector, NextTimeout, Transport};
use ureq::{Error, Timeout};

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct ConnectError(io::Error);

/// A certificate error, which has the kind `InvalidData`, stays final.
fn classify_error(error: Error) -> Error {
    match error {
        Error::Io(error) if error.kind() != io::ErrorKind::InvalidData => {
            Error::Io(io::Error::new(error.kind(), ConnectError(error)))
        }
        error => error,
    }
}

/// Wraps the I/O errors of the TCP and TLS handshakes in [`ConnectError`]. The same kinds occur on an established
/// connection, when the node may have executed the request.
#[derive(Debug, Default)]
pub(crate) struct ClassifyingConnector(DefaultConnector);

impl Connector for ClassifyingConnector {
    type Out = Box<dyn Transport>;

    fn connect(&self, details: &ConnectionDetails, chained: Option<()>) -> Result<Option<Self::Out>, Error> {
        self.0.connect(details, chained).map_err(classify_error)
    }
}

/// Wraps the errors of a DNS lookup in [`ConnectError`].
#[derive(Debug)]
pub(crate) struct ClassifyingResolver<R>(pub R);

impl<R: Resolver> Resolver for ClassifyingResolver<R> {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, Error> {
        self.0.resolve(uri, config, timeout).map_err(classify_error)
    }
}

/// Returns whether an agent of [`create_agent`](crate::create_agent) reached no node, and so sent nothing.
pub fn is_connect_error(error: &Error) -> bool {
    match error {
        Error::Io(error) => error.get_ref().is_some_and(|cause| cause.is::<ConnectError>()),
        _ => {
            matches!(
                error,
                Error::ConnectionFailed
                    | Error::HostNotFound
                    | Error::Timeout(Timeout::Resolve | Timeout::Connect)
            )
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[derive(Debug)]
    struct FailingResolver;

    impl Resolver for FailingResolver {
        fn resolve(&self, _: &Uri, _: &Config, _: NextTimeout) -> Result<ResolvedSocketAddrs, Error> {
            Err(io::Error::other("failed to lookup address information").into())
        }
    }

    #[test]
    fn failed_lookup_and_closed_tls_handshake_are_connect_errors() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}/", listener.local_addr().unwrap());
        std::thread::spawn(move || drop(listener.accept()));
        let failing_agent = ureq::Agent::with_parts(
            Config::default(),
            ClassifyingConnector::default(),
            ClassifyingResolver(FailingResolver),
        );
        for agent in [failing_agent, crate::create_agent(None).unwrap()] {
            let error = agent.post(&url).send_empty().unwrap_err();
            assert!(is_connect_error(&error), "error={error:?}");
        }
    }
}
