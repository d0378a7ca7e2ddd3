//! The cluster's certificate authority and the node certificates that it signs.

use std::fmt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};

use crate::file::{FileAccess, create_file, read_text};
use crate::{ConfigError, validate_name};

const VALIDITY_PERIOD: Duration = Duration::from_hours(10 * 365 * 24);
/// Certificates are valid from this long before their creation, to tolerate clock skew.
const BACKDATE_PERIOD: Duration = Duration::from_hours(24);

/// A certificate and its private key.
#[derive(Clone)]
pub struct KeyAndCertificate {
    pub certificate_pem: String,
    pub key_pem: String,
}

impl fmt::Debug for KeyAndCertificate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("KeyAndCertificate")
            .field("certificate_pem", &self.certificate_pem)
            .finish_non_exhaustive()
    }
}

impl KeyAndCertificate {
    /// Writes both files, the key with mode 0600. Fails without writing if either exists.
    pub fn create_files(&self, certificate_file: &Path, key_file: &Path) -> Result<(), ConfigError> {
        if certificate_file.exists() {
            let cause = std::io::ErrorKind::AlreadyExists.into();
            return Err(ConfigError::Write { path: certificate_file.into(), cause });
        }
        create_file(key_file, &self.key_pem, FileAccess::Secret)?;
        create_file(certificate_file, &self.certificate_pem, FileAccess::Public)
    }
}

#[derive(Clone, Debug)]
pub struct CertificateAuthority(KeyAndCertificate);

impl CertificateAuthority {
    pub fn generate_new() -> Result<Self, ConfigError> {
        let key = generate_key()?;
        let mut parameters = create_parameters("refquorum cluster CA", Vec::new())?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let certificate_pem = parameters.self_signed(&key)?.pem();
        Ok(Self(KeyAndCertificate { certificate_pem, key_pem: key.serialize_pem() }))
    }

    pub fn load_files(certificate_file: &Path, key_file: &Path) -> Result<Self, ConfigError> {
        let pair = KeyAndCertificate {
            certificate_pem: read_text(certificate_file)?,
            key_pem: read_text(key_file)?,
        };
        let invalid_file = |path: &Path, error: rcgen::Error| ConfigError::InvalidFile {
            path: path.into(),
            reason: error.to_string(),
        };
        let key = KeyPair::from_pem(&pair.key_pem).map_err(|error| invalid_file(key_file, error))?;
        Issuer::from_ca_cert_pem(&pair.certificate_pem, key)
            .map_err(|error| invalid_file(certificate_file, error))?;
        Ok(Self(pair))
    }

    pub fn get_key_and_certificate(&self) -> &KeyAndCertificate {
        &self.0
    }

    /// Issues a certificate with the DNS name `node_name`, for both ends of a peer connection.
    pub fn issue_node_certificate(&self, node_name: &str) -> Result<KeyAndCertificate, ConfigError> {
        validate_name(node_name)
            .map_err(|reason| ConfigError::InvalidNodeName { name: node_name.into(), reason })?;
        self.issue_certificate(
            node_name,
            &[ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth],
        )
    }

    /// Issues a certificate for an HTTPS listener at `host`, which is a DNS name or an IP address.
    pub fn issue_https_certificate(&self, host: &str) -> Result<KeyAndCertificate, ConfigError> {
        self.issue_certificate(host, &[ExtendedKeyUsagePurpose::ServerAuth])
    }

    fn issue_certificate(
        &self,
        name: &str,
        usages: &[ExtendedKeyUsagePurpose],
    ) -> Result<KeyAndCertificate, ConfigError> {
        let issuer = Issuer::from_ca_cert_pem(&self.0.certificate_pem, KeyPair::from_pem(&self.0.key_pem)?)?;
        let key = generate_key()?;
        let mut parameters = create_parameters(name, vec![name.to_owned()])?;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = usages.to_vec();
        parameters.use_authority_key_identifier_extension = true;
        let certificate_pem = parameters.signed_by(&key, &issuer)?.pem();
        Ok(KeyAndCertificate { certificate_pem, key_pem: key.serialize_pem() })
    }
}

fn create_parameters(common_name: &str, dns_names: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut parameters = CertificateParams::new(dns_names)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    let now = SystemTime::now();
    parameters.not_before = (now - BACKDATE_PERIOD).into();
    parameters.not_after = (now + VALIDITY_PERIOD).into();
    Ok(parameters)
}

/// A handshake with P-384, the library's default, costs over ten times as much CPU.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
