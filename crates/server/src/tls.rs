//! The TLS handshakes of the client listener.

mod handshake_pool;

use std::fmt::Display;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use refquorum_config::HttpsConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{Acceptor, ServerSessionMemoryCache};
use rustls::{CipherSuite, NamedGroup, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use self::handshake_pool::HandshakePool;
use crate::error::NodeError;

/// Selected whenever the client supports it.
const POST_QUANTUM_GROUP: NamedGroup = NamedGroup::X25519MLKEM768;
/// CPUs have instructions for SHA-256 but rarely for SHA-384, which most clients list first. See `journal/tls.md`.
const PREFERRED_CIPHER_SUITE: CipherSuite = CipherSuite::TLS13_AES_128_GCM_SHA256;
/// Git resumes a session after it has built its pack. At 2,000 handshakes/s, a session stays for 8 s.
const MAX_SESSION_COUNT: usize = 16_384;

/// One configuration per classical key exchange group. Given several, rustls selects P-384, for which few clients
/// send a key share, so that the handshake takes another round trip.
type GroupConfigs = Vec<(NamedGroup, Arc<ServerConfig>)>;

pub(crate) struct TlsAcceptor {
    configs: RwLock<GroupConfigs>,
    pool: HandshakePool,
}

impl TlsAcceptor {
    pub fn new(config: &HttpsConfig, worker_count: usize) -> Result<Self, NodeError> {
        let configs = RwLock::new(load_configs(config)?);
        Ok(Self { configs, pool: HandshakePool::start_threads(worker_count).map_err(NodeError::Thread)? })
    }

    /// Also discards the sessions, so that every later client receives the new certificate.
    pub fn reload_certificate(&self, config: &HttpsConfig) -> Result<(), NodeError> {
        load_configs(config).map(|configs| *self.configs.write() = configs)
    }

    /// Without [`POST_QUANTUM_GROUP`], the handshake uses the first supported group in the client's order.
    pub async fn accept_connection<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
        &self,
        socket: S,
    ) -> io::Result<TlsStream<S>> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let config = self.select_config(handshake.client_hello().named_groups().unwrap_or_default());
        // `into_stream` itself computes the key exchange and the signature.
        let stream = self.pool.run_handshake(async { handshake.into_stream(config).await }).await?;
        tracing::debug!(kind = ?stream.get_ref().1.handshake_kind(), "completed a TLS handshake");
        Ok(stream)
    }

    fn select_config(&self, client_groups: &[NamedGroup]) -> Arc<ServerConfig> {
        let configs = self.configs.read();
        let find_config = |name| configs.iter().find(|(group, _)| group == name);
        client_groups.iter().find_map(find_config).unwrap_or(&configs[0]).1.clone()
    }
}

fn build_error(path: &Path, reason: impl Display) -> NodeError {
    NodeError::Tls { path: path.into(), reason: reason.to_string() }
}

fn load_configs(config: &HttpsConfig) -> Result<GroupConfigs, NodeError> {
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
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != PREFERRED_CIPHER_SUITE);
    let sessions = ServerSessionMemoryCache::new(MAX_SESSION_COUNT);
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
        server_config.alpn_protocols = vec![b"http/1.1".into()];
        server_config.ignore_client_order = true;
        server_config.session_storage = sessions.clone();
        // Git opens its connections one after another, and each gets a ticket for the next.
        server_config.send_tls13_tickets = 1;
        Ok((name, Arc::new(server_config)))
    };
    let names =
        provider.kx_groups.iter().map(|group| group.name()).filter(|name| *name != POST_QUANTUM_GROUP);
    names.map(build_config).collect()
}
