//! The certificate of the client listener.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use refquorum_config::HttpsConfig;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

use crate::error::NodeError;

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
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut server_config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| build_error(&config.key_file, error))?;
    server_config.alpn_protocols = vec![b"http/1.1".into()];
    Ok(Arc::new(server_config).into())
}
