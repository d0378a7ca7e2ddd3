//! Repository names and identifiers.

use std::borrow::Borrow;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::GroupId;

const MAX_COMPONENT_LENGTH: usize = 100;

/// The hash algorithm of a repository, fixed at its creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ObjectFormat {
    #[default]
    Sha1,
    Sha256,
}

impl ObjectFormat {
    /// Returns the value of Git's `object-format` capability.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Sha1 => "sha1",
            Self::Sha256 => "sha256",
        }
    }

    pub fn to_hash_kind(self) -> gix_hash::Kind {
        match self {
            Self::Sha1 => gix_hash::Kind::Sha1,
            Self::Sha256 => gix_hash::Kind::Sha256,
        }
    }
}

/// Marks a repository whose import or restore is unfinished. Needs cluster version 7.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TransferState {
    /// The refs may be incomplete.
    Importing,
    /// The refs may be incomplete, and the repository does not have its `max_stored_size` yet.
    Restoring,
}

/// A case-sensitive name of the form `owner/name`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RepositoryName(Arc<str>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid repository name {0:?}: expected owner/name, each of 1 to {MAX_COMPONENT_LENGTH} letters, digits, \
     '-', '_' or '.', not ending in .git; the owner must not start with '.', and the name must not be . or .."
)]
pub struct InvalidRepositoryName(pub String);

impl RepositoryName {
    pub fn parse_str(name: &str) -> Result<Self, InvalidRepositoryName> {
        match name.split_once('/') {
            Some((owner, suffix)) if Self::is_valid_owner(owner) && Self::is_valid_component(suffix) => {
                Ok(Self(name.into()))
            }
            _ => Err(InvalidRepositoryName(name.chars().take(3 * MAX_COMPONENT_LENGTH).collect())),
        }
    }

    pub fn is_valid_owner(owner: &str) -> bool {
        Self::is_valid_component(owner) && !owner.starts_with('.')
    }

    fn is_valid_component(component: &str) -> bool {
        (1..=MAX_COMPONENT_LENGTH).contains(&component.len())
            && !matches!(component, "." | "..")
            && !component.ends_with(".git")
            && component.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
    }

    pub fn get_owner(&self) -> &str {
        self.0.split_once('/').map_or("", |(owner, _)| owner)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl Borrow<str> for RepositoryName {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for RepositoryName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Identifies one replicated set of registers: a Git repository or an internal record.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RepositoryId {
    pub group: GroupId,
    pub key: RepositoryKey,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RepositoryKey {
    /// Cluster-wide registers, such as the cluster map. They are in group 0.
    System,
    /// The register that maps one repository name to its identifier.
    CatalogEntry(RepositoryName),
    /// A Git repository. `serial` is random and never reused.
    Git { object_format: ObjectFormat, serial: [u8; 12] },
}

impl RepositoryId {
    pub const SYSTEM: Self = Self { group: GroupId(0), key: RepositoryKey::System };

    /// Returns the hash algorithm of a Git repository, and the default for internal records.
    pub fn get_object_format(&self) -> ObjectFormat {
        match self.key {
            RepositoryKey::Git { object_format, .. } => object_format,
            RepositoryKey::System | RepositoryKey::CatalogEntry(_) => ObjectFormat::default(),
        }
    }
}
