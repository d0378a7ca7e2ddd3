//! A certificate authority for tests.

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use refquorum_transport::Credentials;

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
