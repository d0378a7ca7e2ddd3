//! Cluster version 6 has no `transfer_state`, so a reserved default branch or size limit marks an unfinished transfer.
//! Release 0.6.0 sets and obeys the same values, and a repository keeps them through the upgrade.

use anyhow::{Result, ensure};

use super::marker::TransferMarker;
use super::push::is_rejected_with;
use crate::client::{RepositoryDescription, RepositorySettings};

/// The default branch of a repository that a transfer has created, until it has its refs.
const MARKER_BRANCH: &str = "restore-in-progress";
/// Limits nothing.
const MARKER_LIMIT: u64 = i64::MAX as u64;

/// A current node answers `upgrade_required`, and one of release 0.6.0 reports an unknown field. Both name the field.
pub(super) fn is_transfer_state_rejected(error: &anyhow::Error) -> bool {
    is_rejected_with(error, "transfer_state")
}

pub(super) fn find_marker_branch(default_branch: &str) -> Option<&'static str> {
    (default_branch == MARKER_BRANCH).then_some(MARKER_BRANCH)
}

/// Only a restore sets it.
pub(super) fn has_marker_limit(description: &RepositoryDescription) -> bool {
    description.max_stored_size == Some(MARKER_LIMIT)
}

pub(super) fn check_no_marker(description: &RepositoryDescription) -> Result<()> {
    ensure!(
        description.settings.default_branch != MARKER_BRANCH && !has_marker_limit(description),
        "an import or restore of this repository has not finished, so it is not exported: repeat that command, or set \
         the default branch and the size limit"
    );
    Ok(())
}

pub(super) fn is_limit_pending(description: &RepositoryDescription) -> bool {
    match description.max_stored_size {
        Some(limit) => limit == MARKER_LIMIT,
        None => description.settings.default_branch == MARKER_BRANCH,
    }
}

pub(super) fn create_marked_repository(marker: &TransferMarker) -> Result<()> {
    let settings = RepositorySettings { default_branch: MARKER_BRANCH.into(), ..*marker.settings };
    marker.client.create_repository(marker.name, &settings).map(drop)
}

/// The marker replaces the size limit, so only a transfer that may set the limit afterwards can use it.
pub(super) fn mark_repository(
    marker: &TransferMarker,
    description: &RepositoryDescription,
    is_empty: bool,
) -> Result<()> {
    let is_unused = is_empty && description.max_stored_size.is_none();
    let may_set_limit = marker
        .recorded_settings
        .is_some_and(|recorded| marker.overwrite || (is_unused && recorded.max_stored_size.is_none()));
    if may_set_limit && !is_limit_pending(description) {
        marker.client.set_size_limit(marker.name, Some(MARKER_LIMIT))?;
    }
    Ok(())
}
