//! Ref names and the directory relation between them.

use std::borrow::Borrow;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Maximum length of a full ref name in bytes.
pub const MAX_REF_NAME_LENGTH: usize = 1024;

/// A full ref name such as `refs/heads/main`, a directory of refs, or the name of an internal register.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RefName(Arc<str>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid ref name {name:?}: {reason}")]
pub struct InvalidRefName {
    pub name: String,
    pub reason: String,
}

impl RefName {
    /// Validates a name from a client. Names that are not UTF-8 are rejected because JSON cannot hold them.
    pub fn parse_bytes(bytes: &[u8]) -> Result<Self, InvalidRefName> {
        let reject = |reason: String| InvalidRefName {
            name: String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_REF_NAME_LENGTH)]).into_owned(),
            reason,
        };
        if bytes.len() > MAX_REF_NAME_LENGTH {
            return Err(reject(format!("length {} exceeds {MAX_REF_NAME_LENGTH} bytes", bytes.len())));
        }
        let name = str::from_utf8(bytes).map_err(|_| reject("not valid UTF-8".into()))?;
        if !name.strip_prefix("refs/").is_some_and(|suffix| suffix.contains('/')) {
            return Err(reject("expected refs/ and at least two components, as in refs/heads/main".into()));
        }
        gix_validate::reference::name(bytes.into()).map_err(|error| reject(error.to_string()))?;
        Ok(Self(name.into()))
    }

    /// Wraps a name that does not come from a client, without validation.
    pub fn from_trusted(name: &str) -> Self {
        Self(name.into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Returns whether `other` is this name or lies in the directory of this name.
    pub fn covers(&self, other: &str) -> bool {
        other.strip_prefix(self.as_str()).is_some_and(|suffix| suffix.is_empty() || suffix.starts_with('/'))
    }

    /// Returns whether the names are equal or one is a directory prefix of the other.
    pub fn overlaps(&self, other: &RefName) -> bool {
        self.covers(other.as_str()) || other.covers(self.as_str())
    }
}

/// Iterates over the directory prefixes of `name`, shortest first: `a` and `a/b` for `a/b/c`.
pub fn iterate_ancestors(name: &str) -> impl Iterator<Item = &str> {
    name.bytes().enumerate().filter(|(_, byte)| *byte == b'/').map(|(index, _)| &name[..index])
}

impl Borrow<str> for RefName {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for RefName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl fmt::Debug for RefName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validates_client_names() {
        let cases: [(&[u8], bool); 10] = [
            (b"refs/heads/main", true),
            ("refs/heads/caf\u{e9}#1+%20\"".as_bytes(), true),
            (b"refs/heads", false),
            (b"HEAD", false),
            (b"heads/a/b", false),
            (b"refs/heads/a..b", false),
            (b"refs/heads/a.lock", false),
            (b"refs/heads/a/", false),
            (b"refs/heads/a\nb", false),
            (b"refs/heads/\xff", false),
        ];
        for (name, expected) in cases {
            assert_eq!(RefName::parse_bytes(name).is_ok(), expected, "name={}", name.escape_ascii());
        }
    }

    #[test]
    fn overlaps_only_at_directory_boundaries() {
        let cases = [
            ("a", "a", true),
            ("a", "a/b", true),
            ("a/b", "a", true),
            ("a", "ab", false),
            ("a/b", "a/c", false),
        ];
        for (left, right, expected) in cases {
            let actual = RefName::from_trusted(left).overlaps(&RefName::from_trusted(right));
            assert_eq!(actual, expected, "left={left}, right={right}");
        }
    }
}
