//! What a service token permits: some operations on the repositories of some owners.

use refquorum_types::RepositoryName;
use serde::{Deserialize, Serialize};

use super::redact_tokens;
use crate::error::{Error, Result};

/// Stands for all owners. No other element of `owners` covers it.
pub(crate) const ALL_OWNERS: &str = "*";
/// Keeps a token within the header limits of common clients and proxies.
const MAX_OWNER_COUNT: usize = 32;

/// A token holds the index of a variant, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Operation {
    Read,
    Write,
    IssueTokens,
    Create,
    Rename,
    Configure,
    Delete,
}

impl std::fmt::Display for Operation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ServiceScope {
    owners: Vec<String>,
    operations: Vec<Operation>,
}

impl ServiceScope {
    pub fn new(owners: Vec<String>, mut operations: Vec<Operation>) -> Result<Self> {
        operations.sort_unstable();
        operations.dedup();
        let is_invalid = |owner: &&String| *owner != ALL_OWNERS && !RepositoryName::is_valid_owner(owner);
        // A push advertises refs, and every issued token reads.
        let lacks_read = |operation: &&Operation| {
            matches!(operation, Operation::Write | Operation::IssueTokens)
                && !operations.contains(&Operation::Read)
        };
        let message = if !(1..=MAX_OWNER_COUNT).contains(&owners.len()) {
            format!("owners has {} elements, expected 1 to {MAX_OWNER_COUNT}", owners.len())
        } else if let Some(owner) = owners.iter().find(is_invalid) {
            format!("owners has {:?}, expected the name of an owner or {ALL_OWNERS}", redact_tokens(owner))
        } else if operations.is_empty() {
            "operations is empty".into()
        } else if let Some(operation) = operations.iter().find(lacks_read) {
            format!("operations has {operation}, which also needs read")
        } else {
            return Ok(Self { owners, operations });
        };
        Err(Error::from_invalid(message))
    }

    /// Returns `None` if the scope has all owners.
    pub fn get_owners(&self) -> Option<&[String]> {
        (!self.owners.iter().any(|owner| owner == ALL_OWNERS)).then_some(&self.owners)
    }

    pub fn has_operation(&self, operation: Operation) -> bool {
        self.operations.contains(&operation)
    }

    /// Without `owner`, only the operation is checked.
    pub fn check_operation(&self, operation: Operation, owner: Option<&str>) -> Result<()> {
        let is_covered = |owner: &str| self.owners.iter().any(|own| own == ALL_OWNERS || own == owner);
        if !self.has_operation(operation) {
            Err(Error::from_forbidden(format_args!("the service token lacks the operation {operation}")))
        } else if !owner.is_none_or(is_covered) {
            let owners = self.owners.join(", ");
            Err(Error::from_forbidden(format_args!("the service token is only for the owners {owners}")))
        } else {
            Ok(())
        }
    }

    pub fn estimate_size(&self) -> usize {
        self.owners.iter().map(|owner| size_of::<String>() + owner.len()).sum()
    }
}
