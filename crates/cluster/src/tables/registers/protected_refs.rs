//! The setting `protected_refs`.

use refquorum_types::{RefName, RefPattern};
use serde::{Deserialize, Serialize};

/// One pattern per line. Every read decodes the settings, which thus takes one allocation for any number of patterns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProtectedRefs(String);

impl ProtectedRefs {
    pub fn new(patterns: &[RefPattern]) -> Self {
        Self(patterns.iter().map(|pattern| format!("{pattern}\n")).collect())
    }

    pub fn list_patterns(&self) -> Vec<RefPattern> {
        let decode_pattern = |line: &str| match line.strip_suffix('*') {
            Some(prefix) => RefPattern::Prefix(prefix.into()),
            None => RefPattern::Name(RefName::from_trusted(line)),
        };
        self.0.lines().map(decode_pattern).collect()
    }
}
