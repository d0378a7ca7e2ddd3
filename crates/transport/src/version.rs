//! Negotiates the protocol version of a connection with TLS's ALPN, which authenticates it and adds no round trip.

use std::io;
use std::ops::RangeInclusive;

use futures_util::future::BoxFuture;
use refquorum_types::ClusterVersion;
use tokio::sync::watch;

/// The versions of the peer protocol that this release speaks. See `docs/formats.md`.
pub const PROTOCOL_VERSIONS: RangeInclusive<u16> = 6..=ClusterVersion::NEWEST.0;

const NAME_PREFIX: &str = "refquorum/";

/// Returns the ALPN names, newest first. The server selects its first one that the client offers.
pub(crate) fn list_protocol_names(versions: &RangeInclusive<u16>) -> Vec<Vec<u8>> {
    versions.clone().rev().map(|version| format!("{NAME_PREFIX}{version}").into_bytes()).collect()
}

/// Returns the version that a completed handshake has selected.
pub(crate) fn get_negotiated_version(tls: &rustls::CommonState) -> io::Result<u16> {
    let parse_name = |name| str::from_utf8(name).ok()?.strip_prefix(NAME_PREFIX)?.parse().ok();
    let version = tls.alpn_protocol().and_then(parse_name);
    version.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "the peer named no protocol version"))
}

/// Completes with `revocation`, or once `versions` no longer contains the `version` of a connection.
pub(crate) fn add_version_check(
    revocation: impl Future<Output = io::Error> + Send + 'static,
    versions: &watch::Sender<RangeInclusive<u16>>,
    version: u16,
) -> BoxFuture<'static, io::Error> {
    let mut versions = versions.subscribe();
    Box::pin(async move {
        tokio::select! {
            biased;
            Ok(_) = versions.wait_for(|versions| !versions.contains(&version)) => {
                io::Error::other(format!("this node no longer speaks protocol_version={version}"))
            }
            error = revocation => error,
        }
    })
}

/// Explains a handshake that failed for lack of a common version, and returns any other `error` unchanged.
pub(crate) fn explain_handshake_error(error: io::Error, versions: &RangeInclusive<u16>) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol),
        ) => {
            let (first, last) = (versions.start(), versions.end());
            let message = format!(
                "the peer speaks none of this node's protocol versions, {first} to {last}: \
                 see CHANGELOG.md for the releases that can run together"
            );
            io::Error::new(io::ErrorKind::InvalidData, message)
        }
        _ => error,
    }
}
