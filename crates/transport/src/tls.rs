//! TLS configuration and the identity in a node certificate.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use refquorum_types::NodeId;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::ownership::{Confirmations, RegisteredConnection};
use crate::version::list_protocol_names;
use crate::{Credentials, TransportError};

/// rustls reads 4 KiB per call, so a buffer of this length between it and the socket saves system calls.
pub(crate) const READ_BUFFER_LENGTH: usize = 64 << 10;
/// A peer may have a new certificate while a connection still uses its old one. This lets a successor open first.
const REVOCATION_DELAY: Duration = Duration::from_secs(1);

/// The TLS state of a frame connection, for its reader and its writers. The lock is never held during a system call.
pub(crate) type SharedTls = Arc<parking_lot::Mutex<rustls::Connection>>;

pub(crate) struct TlsContext {
    server: ServerConfig,
    client: ClientConfig,
    verifier: Arc<dyn ClientCertVerifier>,
    confirmations: Confirmations,
}

impl TlsContext {
    /// Fails unless the certificate names `node_name`, matches the key and is trusted by the CA bundle.
    pub fn from_credentials(node_name: &str, credentials: &Credentials) -> Result<Self, TransportError> {
        let mut roots = RootCertStore::empty();
        for certificate in parse_certificates("CA bundle", &credentials.ca_bundle_pem)? {
            roots.add(certificate).map_err(|error| create_error("CA bundle", error))?;
        }
        let roots = Arc::new(roots);
        let chain = parse_certificates("node certificate", &credentials.certificate_chain_pem)?;
        let key = PrivateKeyDer::from_pem_slice(credentials.private_key_pem.as_bytes())
            .map_err(|error| create_error("private key", error))?;
        if !has_node_name(&chain[0], NodeId::from_name(node_name)) {
            return Err(create_error(
                "node certificate",
                format!("no DNS name equals node_name={node_name:?}"),
            ));
        }

        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(|error| create_error("CA bundle", error))?;
        verify_chain(&*verifier, &chain).map_err(|error| create_error("node certificate", error))?;

        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| {
                builder
                    .with_client_cert_verifier(verifier.clone())
                    .with_single_cert(chain.clone(), key.clone_key())
            })
            .map_err(|error| create_error("private key", error))?;
        // Without session resumption, every connection verifies both certificates.
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| builder.with_root_certificates(roots).with_client_auth_cert(chain, key))
            .map_err(|error| create_error("private key", error))?;
        Ok(Self { server, client, verifier, confirmations: Confirmations::default() })
    }

    pub fn create_acceptor(&self, protocol_versions: &RangeInclusive<u16>) -> TlsAcceptor {
        let mut server = self.server.clone();
        server.alpn_protocols = list_protocol_names(protocol_versions);
        Arc::new(server).into()
    }

    pub fn create_connector(&self, protocol_versions: &RangeInclusive<u16>) -> TlsConnector {
        let mut client = self.client.clone();
        client.alpn_protocols = list_protocol_names(protocol_versions);
        Arc::new(client).into()
    }
}

/// Returns whether a DNS name of `certificate` is the name of `node`.
pub(crate) fn has_node_name(certificate: &CertificateDer<'_>, node: NodeId) -> bool {
    webpki::EndEntityCert::try_from(certificate)
        .is_ok_and(|certificate| certificate.valid_dns_names().any(|name| NodeId::from_name(name) == node))
}

/// Returns the reason once reloaded credentials no longer trust `chain`, the certificates of a connected peer,
/// unless that peer confirms `connection` under the new credentials.
pub(crate) async fn wait_for_revocation(
    mut contexts: watch::Receiver<Arc<TlsContext>>,
    chain: Vec<CertificateDer<'static>>,
    connection: Option<RegisteredConnection>,
) -> std::io::Error {
    while contexts.changed().await.is_ok() {
        let context = contexts.borrow_and_update().clone();
        if let Err(error) = verify_chain(&*context.verifier, &chain) {
            tokio::time::sleep(REVOCATION_DELAY).await;
            match &connection {
                Some(connection) if connection.confirm_ownership(&context.confirmations).await => {}
                _ => return std::io::Error::other(error),
            }
        }
    }
    std::future::pending().await
}

fn verify_chain(
    verifier: &dyn ClientCertVerifier,
    chain: &[CertificateDer<'_>],
) -> Result<(), rustls::Error> {
    let (certificate, intermediates) = chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
    verifier.verify_client_cert(certificate, intermediates, UnixTime::now()).map(drop)
}

/// Returns at least one certificate.
fn parse_certificates(
    input: &'static str,
    pem: &str,
) -> Result<Vec<CertificateDer<'static>>, TransportError> {
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    match certificates.map_err(|error| create_error(input, error))? {
        certificates if certificates.is_empty() => Err(create_error(input, "no PEM certificate found")),
        certificates => Ok(certificates),
    }
}

fn create_error(input: &'static str, reason: impl Display) -> TransportError {
    TransportError::InvalidCredentials { input, reason: reason.to_string() }
}
