//! Ref names and the directory relation between them.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrayvec::ArrayString;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Maximum length of a full ref name in bytes.
pub const MAX_REF_NAME_LENGTH: usize = 1024;
/// Bounds the components of a new name. Every step of a transaction looks up each directory of each name.
pub const MAX_REF_NAME_DEPTH: usize = 32;
/// Git appends `.lock` to the file name of a ref, and file systems allow 255 bytes.
const MAX_COMPONENT_LENGTH: usize = 250;

/// A full ref name such as `refs/heads/main`, a directory of refs, or the name of an internal register.
///
/// It compares, hashes and serializes as its string.
#[derive(Clone)]
pub struct RefName(Representation);

/// A short name is inline, so that a search of a map follows no pointer per comparison.
#[derive(Clone)]
enum Representation {
    Inline(ArrayString<40>),
    Shared(Arc<str>),
}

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
        Ok(Self::from_trusted(name))
    }

    /// Fails if a clone cannot store this name. [`Self::parse_bytes`] accepts such a name, so that a ref that
    /// version 0.1.0 created can be read and deleted.
    pub fn check_clonable(&self) -> Result<(), InvalidRefName> {
        let name = self.as_str();
        let reason = match name.split('/').map(str::len).max() {
            Some(length) if length > MAX_COMPONENT_LENGTH => {
                format!("component length {length} exceeds {MAX_COMPONENT_LENGTH} bytes")
            }
            _ if Self::from_trusted("refs/heads/HEAD").covers_name(name) => {
                "conflicts with refs/remotes/origin/HEAD in a clone".into()
            }
            _ => return Ok(()),
        };
        Err(InvalidRefName { name: name.into(), reason })
    }

    /// Fails for a name that can only be updated or deleted.
    pub fn check_depth(&self) -> Result<(), String> {
        match self.as_str().split('/').nth(MAX_REF_NAME_DEPTH) {
            Some(_) => {
                Err(format!("the components of {self} exceed max_ref_name_depth={MAX_REF_NAME_DEPTH}"))
            }
            None => Ok(()),
        }
    }

    /// Wraps a name that does not come from a client, without validation.
    pub fn from_trusted(name: &str) -> Self {
        Self(
            ArrayString::from(name)
                .map_or_else(|_| Representation::Shared(name.into()), Representation::Inline),
        )
    }

    #[inline]
    pub fn as_str(&self) -> &str {
        match &self.0 {
            Representation::Inline(name) => name,
            Representation::Shared(name) => name,
        }
    }

    /// Returns whether `other` is this name or lies in the directory of this name.
    pub fn covers_name(&self, other: &str) -> bool {
        other.strip_prefix(self.as_str()).is_some_and(|suffix| suffix.is_empty() || suffix.starts_with('/'))
    }

    /// Returns whether the names are equal or one is a directory prefix of the other.
    pub fn overlaps_name(&self, other: &RefName) -> bool {
        self.covers_name(other.as_str()) || other.covers_name(self.as_str())
    }
}

/// Iterates over the directory prefixes of `name`, shortest first: `a` and `a/b` for `a/b/c`.
pub fn iterate_ancestors(name: &str) -> impl Iterator<Item = &str> {
    name.bytes().enumerate().filter(|(_, byte)| *byte == b'/').map(|(index, _)| &name[..index])
}

impl Borrow<str> for RefName {
    #[inline]
    fn borrow(&self) -> &str {
        self.as_str()
    }
}

impl PartialEq for RefName {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}

impl Eq for RefName {}

impl PartialOrd for RefName {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for RefName {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_str().cmp(other.as_str())
    }
}

impl Hash for RefName {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.as_str().hash(hasher);
    }
}

impl Serialize for RefName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

/// Does not validate the name, so it is for peer messages and stored records only.
impl<'de> Deserialize<'de> for RefName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&str>::deserialize(deserializer).map(Self::from_trusted)
    }
}

impl fmt::Display for RefName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

impl fmt::Debug for RefName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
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
            let actual = RefName::from_trusted(left).overlaps_name(&RefName::from_trusted(right));
            assert_eq!(actual, expected, "left={left}, right={right}");
        }
    }
}
