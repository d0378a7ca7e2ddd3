//! The refs that a token may write.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use refquorum_types::{RefName, RefPattern};
use serde::{Deserialize, Serialize};

use super::redact_tokens;
use crate::error::{Error, Result};

const MAX_PATTERN_COUNT: usize = 64;
/// Keeps a token within the header limits of common clients and proxies.
const MAX_TOTAL_PATTERN_LENGTH: usize = 4096;

/// `fields` names the JSON fields that `patterns` are from.
pub(crate) fn check_pattern_limits(fields: &str, patterns: &[String]) -> Result<()> {
    if patterns.len() > MAX_PATTERN_COUNT
        || patterns.iter().map(String::len).sum::<usize>() > MAX_TOTAL_PATTERN_LENGTH
    {
        return Err(Error::from_invalid(format_args!(
            "{fields} exceeds {MAX_PATTERN_COUNT} patterns or {MAX_TOTAL_PATTERN_LENGTH} bytes"
        )));
    }
    Ok(())
}

/// Parses the value of the JSON field `field`.
pub(crate) fn parse_patterns(field: &str, patterns: &[String]) -> Result<Vec<RefPattern>> {
    check_pattern_limits(field, patterns)?;
    let parse_pattern = |text: &String| {
        RefPattern::parse_str(text).map_err(|error| {
            Error::from_invalid(format_args!(
                "invalid {field} pattern {:?}, expected a full ref name or a prefix with one final *: {}",
                redact_tokens(text),
                error.reason
            ))
        })
    };
    patterns.iter().map(parse_pattern).collect()
}

/// Sorted and disjoint patterns, so that their matches follow each other in byte order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

    pub fn iterate_prefixes(&self) -> impl Iterator<Item = &Arc<str>> {
        self.0.iter().filter_map(|pattern| match pattern {
            RefPattern::Prefix(prefix) => Some(prefix),
            RefPattern::Name(_) => None,
        })
    }

    /// Identifies the scope on every node that runs the same build.
    pub fn compute_hash(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.0.iter().for_each(|pattern| pattern.as_str().hash(&mut hasher));
        hasher.finish()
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

    /// Returns the refs that a push with this scope may be racing for: `default_branch` if it is writable, and the
    /// first other one that the scope names exactly.
    pub fn iterate_likely_refs<'a>(
        &'a self,
        default_branch: &'a RefName,
    ) -> impl Iterator<Item = &'a RefName> {
        let exact_name = self.0.iter().find_map(|pattern| match pattern {
            RefPattern::Name(name) if name != default_branch => Some(name),
            _ => None,
        });
        self.has_match(default_branch.as_str()).then_some(default_branch).into_iter().chain(exact_name)
    }

    pub fn estimate_size(&self) -> usize {
        self.0.iter().map(|pattern| 2 * size_of::<RefPattern>() + pattern.as_str().len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_scope(patterns: &[&str]) -> WriteScope {
        WriteScope::new(patterns.iter().map(|pattern| RefPattern::parse_str(pattern).unwrap()).collect())
    }

    #[test]
    fn matches_names_and_byte_prefixes() {
        let cases = [
            ("refs/heads/a/*", "refs/heads/a/b/c", true),
            ("refs/heads/a/*", "refs/heads/a", false),
            ("refs/heads/a/*", "refs/heads/ab/c", false),
            ("refs/heads/a-*", "refs/heads/a-1", true),
            ("refs/heads/a", "refs/heads/a", true),
            ("refs/heads/a", "refs/heads/a/b", false),
            ("refs/*", "refs/tags/v1", true),
        ];
        for (pattern, name, expected) in cases {
            assert_eq!(parse_scope(&[pattern]).has_match(name), expected, "pattern={pattern}, name={name}");
        }
    }

    #[test]
    fn rejects_invalid_patterns() {
        for pattern in
            ["", "*", "main", "heads/*", "refs/heads/", "refs/heads/*/a", "refs/heads/**", "refs/a..b/*"]
        {
            assert!(RefPattern::parse_str(pattern).is_err(), "pattern={pattern}");
        }
    }

    #[test]
    fn sorts_patterns_and_removes_covered_ones() {
        let actual =
            parse_scope(&["refs/h/b", "refs/h/a/x", "refs/h/a", "refs/h/a*", "refs/h/b", "refs/h/b/*"]);
        let actual: Vec<_> = actual.get_patterns().iter().map(RefPattern::as_str).collect();
        assert_eq!(actual, ["refs/h/a", "refs/h/b", "refs/h/b/"]);
        assert!(parse_scope(&["refs/h/a", "refs/h/a*"]).has_match("refs/h/ab"));
    }
}
