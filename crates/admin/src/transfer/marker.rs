//! Sets a repository's `transfer_state` before an import or a restore changes its refs, and clears it afterwards.

use anyhow::{Result, ensure};
use refquorum_types::{RepositoryName, TransferState};
use serde_json::{Map, Value, json};
use ureq::http::Method;

use super::checkpoint::{Checkpoint, CheckpointState, compute_id_hash};
use super::recorded_settings::RecordedSettings;
use super::version_6;
use crate::client::{Client, RepositoryDescription, RepositorySettings, WriteRules};

pub(super) fn check_transfer_finished(description: &RepositoryDescription) -> Result<()> {
    ensure!(
        description.transfer_state.is_none(),
        "an import or restore of this repository has not finished, so it is not exported: repeat that command, or run \
         `repo update --clear-transfer-state`"
    );
    version_6::check_no_marker(description)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TransferKind {
    Import,
    FastForward,
    Restore,
}

pub(super) struct TransferMarker<'a> {
    pub client: &'a Client,
    pub name: &'a RepositoryName,
    /// The settings of the source.
    pub settings: &'a RepositorySettings,
    /// The other settings of the source, if that records any.
    pub recorded_settings: Option<&'a RecordedSettings>,
    pub kind: TransferKind,
    pub overwrite: bool,
}

impl<'a> TransferMarker<'a> {
    pub fn read_description(&self) -> Result<RepositoryDescription> {
        self.client.get_json(&format!("repos/{}", self.name))
    }

    /// An import completes no restore, because its source lacks the settings, and possibly refs. With `--overwrite`, it
    /// replaces the repository on purpose.
    pub fn check_no_restore(&self, description: &RepositoryDescription) -> Result<()> {
        let is_restoring = description.transfer_state == Some(TransferState::Restoring)
            || version_6::has_marker_limit(description);
        ensure!(
            self.kind == TransferKind::Restore || self.overwrite || !is_restoring,
            "a restore of this repository has not finished: repeat that command, or run `repo update --clear-transfer-state`"
        );
        Ok(())
    }

    /// The cluster would strip a prefix `refs/heads/` of the short name.
    fn format_default_branch(&self) -> String {
        format!("refs/heads/{}", self.settings.default_branch)
    }

    /// Returns the default branch during the upload, for a repository that has `remote_branch`.
    pub fn select_upload_branch(&self, remote_branch: &str) -> &'a str {
        version_6::find_marker_branch(remote_branch).unwrap_or(&self.settings.default_branch)
    }

    pub fn create_marked_repository(&self) -> Result<()> {
        let state = if self.kind == TransferKind::Restore {
            TransferState::Restoring
        } else {
            TransferState::Importing
        };
        let request = json!({
            "default_branch": self.format_default_branch(),
            "object_format": self.settings.object_format,
            "transfer_state": state,
        });
        let create_repository = |request: &Value| {
            self.client.call_api_once::<Value>(Method::PUT, &format!("repos/{}", self.name), request)
        };
        if let Some(origin_id) = self.recorded_settings.and_then(|settings| settings.origin_id.as_deref()) {
            let mut request = request.clone();
            request["origin_id"] = origin_id.into();
            match create_repository(&request) {
                // The cluster version is below 8.
                Err(error) if super::push::is_rejected_with(&error, "origin_id") => {}
                result => return result.map(drop),
            }
        }
        match create_repository(&request) {
            Err(error) if version_6::is_transfer_state_rejected(&error) => {
                version_6::create_marked_repository(self)
            }
            result => result.map(drop),
        }
    }

    /// Returns false if the mark `restoring` would let a repetition add a setting, which needs `--overwrite`. Any import
    /// would clear the other mark.
    pub fn can_mark_repository(&self, description: &RepositoryDescription) -> bool {
        self.overwrite
            || description.transfer_state == Some(TransferState::Restoring)
            || version_6::is_limit_pending(description)
            || !self.recorded_settings.is_some_and(|recorded| recorded.has_additional_setting(description))
    }

    /// Marks an existing repository. Also removes a size limit that the transfer replaces.
    pub fn mark_repository(&self, description: &RepositoryDescription, is_empty: bool) -> Result<()> {
        let request = match description.transfer_state {
            _ if self.overwrite && self.recorded_settings.is_some() => {
                json!({"transfer_state": TransferState::Restoring, "max_stored_size": null})
            }
            None | Some(TransferState::Importing) if self.kind == TransferKind::Restore => {
                json!({"transfer_state": TransferState::Restoring})
            }
            None => json!({"transfer_state": TransferState::Importing}),
            Some(_) => return Ok(()),
        };
        match self.client.update_settings(self.name, &request) {
            Err(error) if version_6::is_transfer_state_rejected(&error) => {
                version_6::mark_repository(self, description, is_empty)
            }
            result => result.map(drop),
        }
    }

    /// Atomically sets the remaining settings, removes the mark and records `checkpoint`. Returns whether that has
    /// changed a setting.
    pub fn finish_transfer(&self, checkpoint: &Checkpoint) -> Result<bool> {
        let (description, mut request) = (self.read_description()?, Map::new());
        self.check_no_restore(&description)?;
        let (recorded_limit, recorded_rules, needs_fsck_errors) = match self.recorded_settings {
            Some(RecordedSettings {
                max_stored_size,
                write_rules,
                allow_fsck_errors,
                origin_id: _,
                added_origin_ids: _,
                restored_id_hash: _,
                restored_generation_hash: _,
            }) => (
                Some(*max_stored_size),
                write_rules.as_ref(),
                *allow_fsck_errors && !description.allow_fsck_errors,
            ),
            None => (None, None, false),
        };
        let limit = description.max_stored_size;
        let is_limit_pending = (description.transfer_state == Some(TransferState::Restoring)
            && limit.is_none())
            || version_6::is_limit_pending(&description);
        let may_set_limit = self.overwrite || is_limit_pending;
        // An import that takes over from an unfinished restore leaves the repository without a limit.
        let new_limit =
            recorded_limit.or(is_limit_pending.then_some(None)).filter(|new_limit| *new_limit != limit);
        if let Some(new_limit) = new_limit.filter(|_| may_set_limit) {
            request.insert("max_stored_size".into(), json!(new_limit));
        }
        let rules = description.write_rules.clone().unwrap_or_default();
        let is_restoring = description.transfer_state == Some(TransferState::Restoring) || is_limit_pending;
        let may_set_rules = self.overwrite || (is_restoring && rules == WriteRules::default());
        let new_rules = recorded_rules.filter(|new_rules| **new_rules != rules);
        if let Some(WriteRules { protected_refs, read_only }) = new_rules.filter(|_| may_set_rules) {
            request.insert("protected_refs".into(), json!(protected_refs));
            request.insert("read_only".into(), json!(read_only));
        }
        let may_allow_fsck_errors = self.overwrite || is_restoring;
        if needs_fsck_errors && may_allow_fsck_errors {
            request.insert("allow_fsck_errors".into(), true.into());
        }
        if version_6::find_marker_branch(&description.settings.default_branch).is_some() {
            request.insert("default_branch".into(), self.format_default_branch().into());
        }
        if description.transfer_state.is_some() {
            request.insert("transfer_state".into(), Value::Null);
        }
        let has_changes = !request.is_empty();
        if let Some(state) = CheckpointState::read_state(self.client, self.name, &description)? {
            let hashes = self
                .recorded_settings
                .filter(|settings| settings.restored_id_hash != Some(compute_id_hash(&description.id)))
                .and_then(RecordedSettings::join_restored_hashes);
            checkpoint.with_restored_hashes(hashes).write_with_settings(
                self.client,
                self.name,
                state,
                request,
            )?;
        } else if has_changes {
            self.client.update_settings(self.name, &request.into())?;
        }
        ensure!(
            new_limit.is_none() || may_set_limit,
            "the refs are restored, but max_stored_size differs from the export: pass --overwrite to replace it"
        );
        ensure!(
            new_rules.is_none() || may_set_rules,
            "the refs are restored, but protected_refs or read_only differs from the export: pass --overwrite to replace them"
        );
        ensure!(
            !needs_fsck_errors || may_allow_fsck_errors,
            "the refs are restored, but only the export has allow_fsck_errors: pass --overwrite to set it"
        );
        Ok(has_changes)
    }
}
