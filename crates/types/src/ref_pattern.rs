//! The patterns of refs in tokens and in the settings of a repository.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{InvalidRefName, RefName};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefPattern {
    Name(RefName),
    /// Matches every name that starts with these bytes.
    Prefix(Arc<str>),
}

impl RefPattern {
    /// Parses a full ref name, or a prefix of at least `refs/` followed by `*`.
    pub fn parse_str(text: &str) -> Result<Self, InvalidRefName> {
        match text.strip_suffix('*') {
            Some(prefix) => {
                RefName::parse_bytes(format!("{prefix}x/x").as_bytes()).map(|_| Self::Prefix(prefix.into()))
            }
            None => RefName::parse_bytes(text.as_bytes()).map(Self::Name),
        }
    }

    /// Returns the name, or the prefix without its `*`.
    pub fn as_str(&self) -> &str {
        match self {
            Self::Name(name) => name.as_str(),
            Self::Prefix(prefix) => prefix,
        }
    }

    pub fn is_match(&self, name: &str) -> bool {
        match self {
            Self::Name(own_name) => own_name.as_str() == name,
            Self::Prefix(prefix) => name.starts_with(&**prefix),
        }
    }
}

impl fmt::Display for RefPattern {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) => name.fmt(formatter),
            Self::Prefix(prefix) => write!(formatter, "{prefix}*"),
        }
    }
}
