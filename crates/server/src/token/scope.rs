//! The refs that a token may write.

use std::sync::Arc;

use refquorum_types::RefName;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RefPattern {
    Name(RefName),
    /// Matches every name that starts with these bytes.
    Prefix(Arc<str>),
}

impl RefPattern {
    /// Parses a full ref name, or a prefix of at least `refs/` followed by `*`.
    pub fn parse_str(text: &str) -> Result<Self> {
        let pattern = match text.strip_suffix('*') {
            Some(prefix) => {
                RefName::parse_bytes(format!("{prefix}x/x").as_bytes()).map(|_| Self::Prefix(prefix.into()))
            }
            None => RefName::parse_bytes(text.as_bytes()).map(Self::Name),
        };
        pattern.map_err(|error| {
            Error::from_invalid(format_args!(
                "invalid write pattern {text:?}, expected a full ref name or a prefix with one final *: {}",
                error.reason
            ))
        })
    }

    fn as_str(&self) -> &str {
        match self {
            Self::Name(name) => name.as_str(),
            Self::Prefix(prefix) => prefix,
        }
    }

    fn is_match(&self, name: &str) -> bool {
        match self {
            Self::Name(own_name) => own_name.as_str() == name,
            Self::Prefix(prefix) => name.starts_with(&**prefix),
        }
    }
}

/// Sorted and disjoint patterns, so that their matches follow each other in byte order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WriteScope(Vec<RefPattern>);

impl WriteScope {
    pub fn new(mut patterns: Vec<RefPattern>) -> Self {
        let is_name = |pattern: &RefPattern| matches!(pattern, RefPattern::Name(_));
        patterns.sort_by(|left, right| (left.as_str(), is_name(left)).cmp(&(right.as_str(), is_name(right))));
        patterns.dedup_by(|pattern, earlier_pattern| earlier_pattern.is_match(pattern.as_str()));
        Self(patterns)
    }

    pub fn get_patterns(&self) -> &[RefPattern] {
        &self.0
    }

    pub fn has_match(&self, name: &str) -> bool {
        self.0.iter().any(|pattern| pattern.is_match(name))
    }

    /// Returns the names and directories for which a push advertisement can prepare a ballot.
    pub fn list_ballot_scopes(&self) -> Vec<RefName> {
        let get_scope = |pattern: &RefPattern| match pattern {
            RefPattern::Name(name) => Some(name.clone()),
            RefPattern::Prefix(prefix) => prefix.strip_suffix('/').map(RefName::from_trusted),
        };
        self.0.iter().filter_map(get_scope).collect()
    }

    pub fn estimate_size(&self) -> usize {
        self.0.iter().map(|pattern| 2 * size_of::<RefPattern>() + pattern.as_str().len()).sum()
    }
}
