//! A certificate authority for tests.

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use refquorum_transport::{Credentials, PROTOCOL_VERSIONS};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use tokio_rustls::TlsConnector;

pub struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Authority {
    pub fn new(name: &str) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Self(CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap())
    }

    pub fn issue_credentials(&self, node_name: &str, trusted_authorities: &[&Self]) -> Credentials {
        let key = KeyPair::generate().unwrap();
        let certificate =
            CertificateParams::new([node_name.to_owned()]).unwrap().signed_by(&key, &self.0).unwrap();
        Credentials {
            ca_bundle_pem: trusted_authorities.iter().map(|authority| authority.0.pem()).collect(),
            certificate_chain_pem: certificate.pem(),
            private_key_pem: key.serialize_pem(),
        }
    }
}

pub fn build_connector(credentials: &Credentials) -> TlsConnector {
    let parse_certificate = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(parse_certificate(&credentials.ca_bundle_pem)).unwrap();
    let key = PrivateKeyDer::from_pem_slice(credentials.private_key_pem.as_bytes()).unwrap();
    let mut config =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![parse_certificate(&credentials.certificate_chain_pem)], key)
            .unwrap();
    config.alpn_protocols = vec![format!("refquorum/{}", PROTOCOL_VERSIONS.end()).into()];
    std::sync::Arc::new(config).into()
}
