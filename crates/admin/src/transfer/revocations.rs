//! Exports and restores the revocations, so that a new cluster with the same token key rejects the revoked tokens.

use std::collections::HashSet;
use std::fs;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use refquorum_config::{FileAccess, replace_file};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use ureq::http::Method;

use super::checked_json::{CheckedJson, format_checked_json};
use super::clock::Clocks;
use super::export_locks::DirectoryLock;
use super::generation_store::{ExportedName, GenerationStore};
use super::is_path_present;
use crate::client::Client;

/// In the export directory. No owner has such a name.
const FILE_NAME: &str = "@revocations.json";
const LIST_PATH: &str = "tokens/revocations";
const MAX_BATCH_LENGTH: usize = 1000;
/// An entry of the file outlives its token by this many seconds, in case the local clock is ahead.
const EXPIRY_MARGIN_SECONDS: u64 = 24 * 3600;

#[derive(PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Revocation {
    id: String,
    expires_at: u64,
}

#[derive(Serialize, Deserialize)]
struct RevocationList {
    revocations: Vec<Revocation>,
}

/// Keeps the unexpired entries of the file, because the cluster may be a new one that has not been restored yet.
pub(super) fn export_revocations(
    client: &Client,
    export_directory: &Path,
    directory_lock: &DirectoryLock,
    clocks: &Clocks,
) -> Result<()> {
    let _lock = directory_lock.lock_item(FILE_NAME, &ProgressBar::hidden())?;
    let mut list: RevocationList = client.get_json(LIST_PATH).context("cannot list the revoked tokens")?;
    let path = export_directory.join(FILE_NAME);
    if is_path_present(&path)? {
        let now = clocks.read_confirmed_time().unwrap_or(UNIX_EPOCH).min(SystemTime::now());
        let now = now.duration_since(UNIX_EPOCH)?.as_secs();
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        // A damaged file is replaced, like a damaged bundle.
        let stored = CheckedJson::<RevocationList>::parse_text(&String::from_utf8_lossy(&bytes))
            .inspect_err(|error| {
                eprintln!("{} is replaced by this cluster's revocations: {error}", path.display())
            })
            .map_or(Vec::new(), |stored| stored.value.revocations);
        let is_unexpired =
            |stored: &Revocation| stored.expires_at.saturating_add(EXPIRY_MARGIN_SECONDS) >= now;
        list.revocations.extend(stored.into_iter().filter(is_unexpired));
    }
    list.revocations.sort_unstable();
    list.revocations.dedup();
    let text = format_checked_json(&list)?;
    Ok(replace_file(&path, &text, FileAccess::Public)?)
}

/// Adds the exported revocations that the cluster lacks. The exports of releases up to 0.3.0 have none, so their file is
/// optional unless one of `names` has a manifest.
pub(super) fn restore_revocations(
    client: &Client,
    export_directory: &Path,
    names: &[ExportedName],
) -> Result<()> {
    let path = export_directory.join(FILE_NAME);
    if !is_path_present(&path)? {
        for ExportedName { path_name, .. } in names {
            ensure!(
                !GenerationStore::new(export_directory, path_name).has_manifest()?,
                r#"{} is missing, so revoked tokens could read {path_name}: copy it from the export, or replace the token key and write {{"revocations":[]}} to it"#,
                path.display()
            );
        }
        eprintln!("note: the export has no revocations, so a new cluster needs a new token key");
        return Ok(());
    }
    let restore_file = || -> Result<()> {
        let RevocationList { mut revocations } = CheckedJson::read_file(&path)?.value;
        if !revocations.is_empty() {
            let existing: HashSet<_> =
                client.get_json::<RevocationList>(LIST_PATH)?.revocations.into_iter().collect();
            revocations.retain(|revocation| !existing.contains(revocation));
        }
        for batch in revocations.chunks(MAX_BATCH_LENGTH) {
            client.call_api::<Value>(Method::POST, "tokens/revoke", &json!({"revocations": batch}))?;
        }
        Ok(())
    };
    restore_file().with_context(|| format!("cannot revoke the tokens in {}", path.display()))?;
    eprintln!(
        "note: the export lacks later revocations; if there were any, a new cluster needs a new token key"
    );
    Ok(())
}
