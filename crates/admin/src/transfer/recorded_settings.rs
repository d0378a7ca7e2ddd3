//! The settings that an export records besides the default branch and the object format.
//!
//! Every pattern over them is exhaustive, so a new one does not compile until the export and the restore handle it.

use serde::{Deserialize, Serialize};

use crate::client::{RepositoryDescription, WriteRules};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct RecordedSettings {
    /// A restore sets it last, because the objects may exceed it.
    pub max_stored_size: Option<u64>,
    /// `None` for an export of a release up to 0.6.0, whose restore leaves the rules unchanged.
    pub write_rules: Option<WriteRules>,
    #[serde(default)]
    pub allow_fsck_errors: bool,
    /// `None` if the repository is its own origin, or for an export of a release up to 0.7.0. An existing repository gets it as a further one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub origin_id: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added_origin_ids: Vec<String>,
    /// See [`RepositoryDescription::get_restored_id_hash`]. A restore replaces it by the hash of the manifest's `id`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restored_id_hash: Option<String>,
    /// See [`RepositoryDescription::get_restored_generation_hash`]. A restore replaces it likewise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restored_generation_hash: Option<String>,
}

impl RepositoryDescription {
    pub(super) fn has_origin(&self, origin_id: &String) -> bool {
        self.origin_id.as_ref() == Some(origin_id) || self.added_origin_ids.contains(origin_id)
    }
}

impl RecordedSettings {
    pub fn from_description(description: &RepositoryDescription) -> Self {
        let RepositoryDescription {
            max_stored_size,
            ref write_rules,
            allow_fsck_errors,
            ref id,
            ref origin_id,
            ref added_origin_ids,
            settings: _,
            settings_version: _,
            erasure_version: _,
            transfer_state: _,
            import_checkpoint: _,
        } = *description;
        let origin_id = origin_id.clone().filter(|origin_id| origin_id != id);
        Self {
            max_stored_size,
            write_rules: write_rules.clone(),
            allow_fsck_errors,
            origin_id,
            added_origin_ids: added_origin_ids.clone(),
            restored_id_hash: description.get_restored_id_hash().map(String::from),
            restored_generation_hash: description.get_restored_generation_hash().map(String::from),
        }
    }

    /// Returns both hashes in the format of a checkpoint.
    pub fn join_restored_hashes(&self) -> Option<String> {
        Some(self.restored_id_hash.clone()? + self.restored_generation_hash.as_ref()?)
    }

    /// Returns whether an export of `description` would record the same settings.
    pub fn matches_description(&self, description: &RepositoryDescription) -> bool {
        let Self {
            max_stored_size,
            write_rules,
            allow_fsck_errors,
            origin_id,
            added_origin_ids,
            restored_id_hash: _,
            restored_generation_hash: _,
        } = Self::from_description(description);
        self.max_stored_size == max_stored_size
            && self.write_rules.clone().unwrap_or_default() == write_rules.unwrap_or_default()
            && self.allow_fsck_errors == allow_fsck_errors
            && self.added_origin_ids == added_origin_ids
            && origin_id.is_none_or(|origin_id| self.origin_id == Some(origin_id))
    }

    /// Returns whether a setting has its default value in `description`, and another one here.
    pub fn has_additional_setting(&self, description: &RepositoryDescription) -> bool {
        let Self {
            max_stored_size,
            write_rules,
            allow_fsck_errors,
            origin_id: _,
            added_origin_ids: _,
            restored_id_hash: _,
            restored_generation_hash: _,
        } = Self::from_description(description);
        let has_rules =
            |rules: &Option<WriteRules>| rules.as_ref().is_some_and(|rules| *rules != WriteRules::default());
        (self.max_stored_size.is_some() && max_stored_size.is_none())
            || (has_rules(&self.write_rules) && !has_rules(&write_rules))
            || (self.allow_fsck_errors && !allow_fsck_errors)
    }

    /// Returns whether a restore has nothing to change in `description`. Nothing clears `allow_fsck_errors`.
    pub fn is_restored(&self, description: &RepositoryDescription) -> bool {
        let Self {
            max_stored_size,
            write_rules,
            allow_fsck_errors,
            origin_id: _,
            added_origin_ids: _,
            restored_id_hash: _,
            restored_generation_hash: _,
        } = Self::from_description(description);
        self.max_stored_size == max_stored_size
            && self.write_rules.as_ref().is_none_or(|rules| *rules == write_rules.unwrap_or_default())
            && (allow_fsck_errors || !self.allow_fsck_errors)
            && self.added_origin_ids.iter().all(|origin_id| description.has_origin(origin_id))
    }
}
