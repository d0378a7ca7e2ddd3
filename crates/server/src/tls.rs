//! The TLS handshakes of the client listener.

use std::fmt::Display;
use std::io;
use std::path::Path;
use std::sync::Arc;

use refquorum_config::HttpsConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::Acceptor;
use rustls::{NamedGroup, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::error::NodeError;

/// Selected whenever the client supports it.
const POST_QUANTUM_GROUP: NamedGroup = NamedGroup::X25519MLKEM768;

/// Has one configuration per classical key exchange group. Given several, rustls selects P-384, for which few clients
/// send a key share, so that the handshake takes another round trip.
#[derive(Clone)]
pub(crate) struct TlsAcceptor(Arc<[(NamedGroup, Arc<ServerConfig>)]>);

impl TlsAcceptor {
    /// Without [`POST_QUANTUM_GROUP`], the handshake uses the first supported group in the client's order.
    pub async fn accept_connection<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<TlsStream<S>> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        crate::connection::wake_idle_worker().await;
        let find_config = |name: &NamedGroup| self.0.iter().find(|(group, _)| group == name);
        let entry =
            handshake.client_hello().named_groups().and_then(|names| names.iter().find_map(find_config));
        handshake.into_stream(entry.unwrap_or(&self.0[0]).1.clone()).await
    }
}

fn build_error(path: &Path, reason: impl Display) -> NodeError {
    NodeError::Tls { path: path.into(), reason: reason.to_string() }
}

pub(crate) fn load_acceptor(config: &HttpsConfig) -> Result<TlsAcceptor, NodeError> {
    let chain: Vec<_> = CertificateDer::pem_file_iter(&config.certificate_file)
        .and_then(Iterator::collect)
        .map_err(|error| build_error(&config.certificate_file, error))?;
    if chain.is_empty() {
        return Err(build_error(&config.certificate_file, "expected at least one PEM certificate"));
    }
    // A PEM syntax error quotes the line, which may be part of the key.
    let key_pem = std::fs::read(&config.key_file).map_err(|error| build_error(&config.key_file, error))?;
    let key = PrivateKeyDer::from_pem_slice(&key_pem)
        .map_err(|_| build_error(&config.key_file, "expected a PEM private key"))?;
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    let build_config = |name| {
        let mut kx_groups = provider.kx_groups.clone();
        kx_groups.retain(|group| [POST_QUANTUM_GROUP, name].contains(&group.name()));
        let mut server_config =
            ServerConfig::builder_with_provider(CryptoProvider { kx_groups, ..provider.clone() }.into())
                .with_safe_default_protocol_versions()
                .and_then(|builder| {
                    builder.with_no_client_auth().with_single_cert(chain.clone(), key.clone_key())
                })
                .map_err(|error| build_error(&config.key_file, error))?;
        if refquorum_types::trace::has_experiment('t') { server_config.send_tls13_tickets = 0; }
        server_config.ignore_client_order = refquorum_types::trace::has_experiment('c');
        server_config.alpn_protocols = vec![b"http/1.1".into()];
        Ok((name, Arc::new(server_config)))
    };
    let names =
        provider.kx_groups.iter().map(|group| group.name()).filter(|name| *name != POST_QUANTUM_GROUP);
    names.map(build_config).collect::<Result<_, _>>().map(TlsAcceptor)
}
