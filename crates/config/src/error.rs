//! Errors of configuration and key files.

use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("invalid file {}: {reason}", path.display())]
    InvalidFile { path: PathBuf, reason: String },
    #[error("invalid file {}: {key} = {value:?}: {reason}", path.display())]
    InvalidValue { path: PathBuf, key: String, value: String, reason: String },
    #[error("invalid node name {name:?}: {reason}")]
    InvalidNodeName { name: String, reason: &'static str },
    #[error("token key {id:?} does not exist; the ids are {known_ids:?}")]
    UnknownTokenKey { id: String, known_ids: Vec<String> },
    #[error("token key {id:?} is the signing key; promote another key before removing it")]
    SigningKeyRemoval { id: String },
    #[error("certificate generation failed: {0}")]
    Certificate(#[from] rcgen::Error),
}
