//! What a service token permits: some operations on the repositories of some owners.

use refquorum_types::RepositoryName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::{Error, Result};

/// As an owner, it stands for all owners. Nothing else matches it.
pub(crate) const ALL_OWNERS: &str = "*";
/// Keeps a token within the header limits of common clients and proxies.
const MAX_OWNER_COUNT: usize = 32;

/// Tokens hold the index of a variant, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Operation {
    Read,
    Write,
    IssueTokens,
    Create,
    Configure,
    Rename,
    Delete,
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
        let scope = Self { owners, operations };
        let is_valid_owner = |owner: &String| owner == ALL_OWNERS || RepositoryName::is_valid_owner(owner);
        let message = if !(1..=MAX_OWNER_COUNT).contains(&scope.owners.len()) {
            format!("{} owners, expected 1 to {MAX_OWNER_COUNT}", scope.owners.len())
        } else if let Some(index) = scope.owners.iter().position(|owner| !is_valid_owner(owner)) {
            format!("owners[{index}] is neither the name of an owner nor {ALL_OWNERS}")
        } else if scope.operations.is_empty() {
            "operations is empty".into()
        } else if !scope.has_operation(Operation::Read)
            && (scope.has_operation(Operation::Write) || scope.has_operation(Operation::IssueTokens))
        {
            "the operations write and issue_tokens need the operation read".into()
        } else {
            return Ok(scope);
        };
        Err(Error::from_invalid(message))
    }

    pub fn has_operation(&self, operation: Operation) -> bool {
        self.operations.contains(&operation)
    }

    /// Without `owner`, only the operation is checked.
    pub fn check_operation(&self, operation: Operation, owner: Option<&str>) -> Result<()> {
        let is_permitted = |owner: &str| self.owners.iter().any(|own| own == ALL_OWNERS || own == owner);
        if !self.has_operation(operation) {
            let name = serde_json::to_string(&operation).expect("an operation is a string");
            Err(Error::from_forbidden(format_args!("the service token lacks the operation {name}")))
        } else if !owner.is_none_or(is_permitted) {
            Err(Error::from_forbidden(format_args!(
                "the service token is only for the owners {}",
                self.owners.join(", ")
            )))
        } else {
            Ok(())
        }
    }

    pub fn estimate_size(&self) -> usize {
        self.owners.iter().map(|owner| size_of::<String>() + owner.len()).sum()
    }
}
