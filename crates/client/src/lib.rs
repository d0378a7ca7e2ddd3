//! HTTP and TLS clients for the commands that call a cluster.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::client::Resumption;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use ureq::config::ConfigBuilder;
use ureq::http::{Request, Response};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::typestate::AgentScope;
use ureq::{Agent, Body};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_BODY_SIZE: u64 = 1 << 30;
/// Each concurrent job keeps its connection. The default is three per host.
const MAX_IDLE_CONNECTION_COUNT: usize = 256;

/// Returns the certificates in `ca_file`, or else the system's.
fn load_root_certificates(ca_file: Option<&Path>) -> Result<Vec<CertificateDer<'static>>> {
    let Some(path) = ca_file else { return Ok(rustls_native_certs::load_native_certs().certs) };
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let certificates: Result<Vec<_>, _> =
        CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes()).collect();
    let certificates = certificates.ok().filter(|certificates| !certificates.is_empty());
    certificates.with_context(|| format!("{}: expected at least one PEM certificate", path.display()))
}

/// Every client uses no proxy, follows no redirect, and returns every status as a response.
fn create_config_builder() -> ConfigBuilder<AgentScope> {
    Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false)
}

/// Creates a client for plain HTTP, whose requests fail after `timeout`.
pub fn create_plain_agent(timeout: Duration) -> Agent {
    create_config_builder().timeout_global(Some(timeout)).build().into()
}

pub fn read_body(body: Body) -> Result<Vec<u8>, ureq::Error> {
    body.into_with_config().limit(MAX_BODY_SIZE).read_to_vec()
}

/// Sends one request, and returns the response with its whole body.
pub fn send_request(
    agent: &Agent,
    method: &str,
    url: &str,
    headers: &[(&str, &str)],
    body: &[u8],
) -> Result<Response<Vec<u8>>, ureq::Error> {
    let request = Request::builder().method(method).uri(url);
    let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
    let (head, body) = match (method, body) {
        ("GET" | "DELETE", []) => agent.run(request.body(())?)?.into_parts(),
        _ => agent.run(request.body(body)?)?.into_parts(),
    };
    Ok(Response::from_parts(head, read_body(body)?))
}

/// Creates an HTTP client that trusts the certificates in `ca_file`, or else the system's.
pub fn create_agent(ca_file: Option<&Path>) -> Result<Agent> {
    let certificates = load_root_certificates(ca_file)?;
    let roots = certificates.iter().map(|certificate| Certificate::from_der(certificate).to_owned());
    let tls_config = TlsConfig::builder()
        .root_certs(RootCerts::Specific(Arc::new(roots.collect())))
        .unversioned_rustls_crypto_provider(Arc::new(default_provider()));
    let config = create_config_builder()
        .tls_config(tls_config.build())
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .max_idle_connections(MAX_IDLE_CONNECTION_COUNT)
        .max_idle_connections_per_host(MAX_IDLE_CONNECTION_COUNT);
    Ok(config.build().into())
}

/// Creates a configuration with the same trust as [`create_agent`], under which every connection makes a full
/// handshake, as a new Git process does.
pub fn create_tls_config(ca_file: Option<&Path>) -> Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(load_root_certificates(ca_file)?);
    let mut config = ClientConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}
