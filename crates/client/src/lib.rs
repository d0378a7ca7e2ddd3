//! HTTP and TLS clients for the commands that call a cluster.

mod connector;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::client::Resumption;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, NamedGroup, RootCertStore};
use ureq::Agent;
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::resolver::DefaultResolver;

pub use crate::connector::is_connect_error;
use crate::connector::{ClassifyingConnector, ClassifyingResolver};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the certificates in `ca_file`, or else the system's.
fn load_root_certificates(ca_file: Option<&Path>) -> Result<Vec<CertificateDer<'static>>> {
    let Some(path) = ca_file else { return Ok(rustls_native_certs::load_native_certs().certs) };
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let certificates: Result<Vec<_>, _> =
        CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes()).collect();
    let certificates = certificates.ok().filter(|certificates| !certificates.is_empty());
    certificates.with_context(|| format!("{}: expected at least one PEM certificate", path.display()))
}

/// Creates an HTTP client that trusts the certificates in `ca_file`, or else the system's. It uses no proxy,
/// follows no redirect, and returns every status as a response.
pub fn create_agent(ca_file: Option<&Path>) -> Result<Agent> {
    let certificates = load_root_certificates(ca_file)?;
    let roots = certificates.iter().map(|certificate| Certificate::from_der(certificate).to_owned());
    let tls_config = TlsConfig::builder()
        .root_certs(RootCerts::Specific(Arc::new(roots.collect())))
        .unversioned_rustls_crypto_provider(Arc::new(default_provider()));
    let config = Agent::config_builder()
        .tls_config(tls_config.build())
        .timeout_connect(Some(CONNECT_TIMEOUT))
        // A node takes the default of `ureq` for a command of an earlier release.
        .user_agent(concat!("refquorum/", env!("CARGO_PKG_VERSION")))
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false);
    Ok(Agent::with_parts(
        config.build(),
        ClassifyingConnector::default(),
        ClassifyingResolver(DefaultResolver::default()),
    ))
}

/// Creates a configuration with the same trust as [`create_agent`], under which every connection makes a full
/// handshake, as a new Git process does.
pub fn create_tls_config(ca_file: Option<&Path>) -> Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(load_root_certificates(ca_file)?);
    // The first classical group gets a key share. That of X25519 is a part of the hybrid one, and costs nothing.
    let mut provider = default_provider();
    provider.kx_groups.sort_by_key(|group| group.name() == NamedGroup::secp384r1);
    let mut config = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}
