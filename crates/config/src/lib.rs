//! The node configuration file, and the keys and certificates that it refers to.

mod certificates;
mod error;
mod file;
mod memory;
mod node;
mod request_signature;
mod token_keys;
pub mod units;
mod validation;

pub use certificates::{CertificateAuthority, KeyAndCertificate};
pub use error::ConfigError;
pub use file::{FileAccess, TEMPORARY_FILE_PREFIX, read_text, replace_file};
pub use node::{
    CacheConfig, HttpConfig, HttpsConfig, Limits, LogFormat, NodeConfig, PackingConfig, PeerConfig,
    PeerNetworkConfig,
};
pub use request_signature::SIGNATURE_HEADER;
pub use token_keys::{KeyFingerprint, TokenKey, TokenKeys};
pub use validation::validate_name;

/// `dev up` sets this environment variable for its nodes. Unlike a key of their file, earlier releases ignore it.
pub const DEV_NODE_VARIABLE: &str = "REFQUORUM_DEV_NODE";
