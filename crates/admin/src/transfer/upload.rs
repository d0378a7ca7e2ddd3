//! Makes the refs of a repository equal to those of a source, in pushes that fit the limits of the cluster.

use std::collections::HashSet;
use std::ops::Bound;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use refquorum_types::iterate_ancestors;
use serde_json::{Value, json};
use ureq::http::Method;

use super::push::{ObjectSource, Push, RefUpdate, is_push_too_large, is_rejected_with};
use crate::client::RefMap;

/// The refs in one push or transaction. An interrupted import resumes after its last complete push.
const BATCH_REF_COUNT: usize = 5000;
/// A ref `STAGING_PREFIX` + oid keeps objects whose ref cannot be written yet. The end of the upload deletes it.
const STAGING_PREFIX: &str = "refs/import-staging/";
/// With a number, this names an absent branch that is the default one while the upload deletes the actual one.
const TEMPORARY_BRANCH_PREFIX: &str = "import-staging-";
/// In the rejection by `max_refs_size`, this precedes the number of bytes.
const REFS_LIMIT_MESSAGE: &str = "refs exceed the limit of ";
/// What a ref counts towards `max_refs_size` besides its name.
const REF_OVERHEAD_SIZE: usize = 64;
/// A rejection starts a purge only above 7/8 of `max_refs_size`. So many refs are less than the rest of any limit.
const RETRY_BATCH_REF_COUNT: usize = 500;
const PURGE_TIMEOUT: Duration = Duration::from_mins(5);
const PURGE_POLL_INTERVAL: Duration = Duration::from_secs(3);

/// Returns whether `error` is a rejection by `max_refs_size`, although `refs` alone fit in that limit.
fn is_limit_transient(error: &anyhow::Error, refs: &RefMap) -> bool {
    let parse_limit = || error.to_string().split_once(REFS_LIMIT_MESSAGE)?.1.split(' ').next()?.parse().ok();
    let size: usize = refs.keys().map(|name| name.len() + REF_OVERHEAD_SIZE).sum();
    parse_limit().is_some_and(|max_size| size <= max_size)
}

pub(super) fn is_staging_ref(name: &str, oid: &str) -> bool {
    name.strip_prefix(STAGING_PREFIX) == Some(oid)
}

pub(super) fn has_directory_conflict(refs: &RefMap, name: &str) -> bool {
    let prefix = format!("{name}/");
    let mut later_refs = refs.range::<str, _>((Bound::Included(&*prefix), Bound::Unbounded));
    later_refs.next().is_some_and(|(other, _)| other.starts_with(&prefix))
        || iterate_ancestors(name).any(|ancestor| refs.contains_key(ancestor))
}

pub(super) struct Upload<'a> {
    pub push: Push<'a>,
    /// The refs of the repository. Each change of the upload is applied to them.
    pub remote_refs: RefMap,
    /// Without `refs/heads/`.
    pub remote_default_branch: String,
}

impl Upload<'_> {
    /// Deletes no ref until the repository has all objects of `source_refs`, unless it has no room for new refs. Even
    /// then, some ref keeps each value that `source_refs` reach.
    pub fn upload_refs(&mut self, source_refs: &RefMap, default_branch: &str) -> Result<()> {
        match self.push_exported_pack(source_refs) {
            // The steps below divide the push, or wait for a purge.
            Err(error) if is_push_too_large(&error) || is_rejected_with(&error, REFS_LIMIT_MESSAGE) => {}
            result => result?,
        }
        // The time of the first rejection since the last progress, and the number of missing refs at that time.
        let mut stall = None;
        // Deleted refs count towards `max_refs_size` until their purge, which a rejection starts in the background.
        loop {
            let error = match self.replace_refs(source_refs, default_branch, stall.is_some()) {
                Err(error) if is_limit_transient(&error, source_refs) => error,
                result => return result,
            };
            let missing_count = self.list_missing_refs(source_refs).len();
            match stall.filter(|(_, count)| *count == missing_count) {
                None => stall = Some((Instant::now(), missing_count)),
                Some((start_time, _)) if start_time.elapsed() >= PURGE_TIMEOUT => return Err(error),
                Some(_) => {
                    self.push.bar.set_message("waiting for the purge of deleted refs");
                    std::thread::sleep(PURGE_POLL_INTERVAL);
                }
            }
            self.set_default_branch(&self.select_interim_branch(source_refs, default_branch))?;
            self.delete_redundant_refs(source_refs, false)?;
            self.delete_redundant_refs(source_refs, true)?;
        }
    }

    /// Changes all refs in one push, or none. `source_refs` has every name of the repository, except the staging refs.
    pub fn upload_refs_atomically(&mut self, source_refs: &RefMap) -> Result<()> {
        let refs = self.list_missing_refs(source_refs);
        let result = match refs.is_empty() {
            true => Ok(()),
            false => self.send_refs(&refs, true),
        };
        let result = match result {
            Err(error) if is_push_too_large(&error) => {
                (self.stage_oids(refs.iter().map(|(_, oid)| *oid))).and_then(|()| self.send_refs(&refs, true))
            }
            result => result,
        };
        let deletion_result = self.delete_staging_refs(source_refs);
        result.and(deletion_result.context("the refs are updated, but staging refs remain"))
    }

    /// With `is_full`, a push has already exceeded `max_refs_size`.
    fn replace_refs(&mut self, source_refs: &RefMap, default_branch: &str, is_full: bool) -> Result<()> {
        let (blocked_refs, mut free_refs): (Vec<_>, Vec<_>) = self
            .list_missing_refs(source_refs)
            .into_iter()
            .partition(|(name, _)| has_directory_conflict(&self.remote_refs, name));
        // The new names of renamed refs get the remaining room first, because the old ones can then be deleted.
        let obsolete_refs = self.remote_refs.iter().filter(|(name, _)| !source_refs.contains_key(*name));
        let obsolete_oids: HashSet<_> = obsolete_refs.map(|(_, oid)| oid).collect();
        free_refs.sort_by_key(|(_, oid)| !obsolete_oids.contains(oid));
        self.push_refs(&free_refs, is_full)?;
        self.stage_oids(blocked_refs.iter().map(|(_, oid)| *oid))?;
        self.set_default_branch(&self.select_interim_branch(source_refs, default_branch))?;
        self.delete_refs(|name, oid| !source_refs.contains_key(name) && !is_staging_ref(name, oid))?;
        self.set_default_branch(default_branch)?;
        self.push_refs(&blocked_refs, is_full)?;
        self.delete_staging_refs(source_refs)
    }

    /// Deletes the refs that `source_refs` lacks, except one for each value that a missing ref needs and no other ref
    /// reaches. `is_staging` selects the staging refs, or the others.
    fn delete_redundant_refs(&mut self, source_refs: &RefMap, is_staging: bool) -> Result<()> {
        let is_obsolete = |name: &str, oid: &str| {
            !source_refs.contains_key(name) && is_staging_ref(name, oid) == is_staging
        };
        if !self.remote_refs.iter().any(|(name, oid)| is_obsolete(name, oid)) {
            return Ok(());
        }
        let is_kept = |(name, oid): &(&String, &String)| {
            source_refs.get(*name) == Some(oid) || (!is_staging && is_staging_ref(name, oid))
        };
        let kept_oids: HashSet<_> = self.remote_refs.iter().filter(is_kept).map(|(_, oid)| oid).collect();
        let mut missing_refs = self.list_missing_refs(source_refs);
        missing_refs.retain(|(_, oid)| !kept_oids.contains(oid));
        let commits =
            self.push.list_new_commits(&self.build_updates(&missing_refs), kept_oids.into_iter())?;
        let mut needed_oids: HashSet<_> =
            commits.lines().chain(missing_refs.iter().map(|(_, oid)| oid.as_str())).collect();
        self.delete_refs(|name, oid| is_obsolete(name, oid) && !needed_oids.remove(oid))
    }

    /// Fills a repository without refs from an exported pack, without Git. The first push has all objects.
    fn push_exported_pack(&mut self, source_refs: &RefMap) -> Result<()> {
        let (ObjectSource::Pack(pack), true) = (self.push.source, self.remote_refs.is_empty()) else {
            return Ok(());
        };
        let updates: Vec<_> =
            source_refs.iter().map(|(name, new_oid)| RefUpdate { name, old_oid: None, new_oid }).collect();
        for batch in updates.chunks(BATCH_REF_COUNT) {
            match self.remote_refs.is_empty() {
                true => self.push.send_file(batch, pack.open_pack()?)?,
                false => self.push.send_empty_pack(batch)?,
            }
            self.remote_refs.extend(batch.iter().map(|update| (update.name.into(), update.new_oid.into())));
        }
        Ok(())
    }

    fn delete_staging_refs(&mut self, source_refs: &RefMap) -> Result<()> {
        self.delete_refs(|name, oid| !source_refs.contains_key(name) && is_staging_ref(name, oid))
    }

    /// Returns `default_branch` unless it must be deleted, which the cluster rejects for a default branch.
    fn select_interim_branch(&self, source_refs: &RefMap, default_branch: &str) -> String {
        let is_deleted = |branch: &str| {
            let name = format!("refs/heads/{branch}");
            self.remote_refs.contains_key(&name) && !source_refs.contains_key(&name)
        };
        let temporary_branches = (0_usize..).map(|index| format!("{TEMPORARY_BRANCH_PREFIX}{index}"));
        let mut branches = std::iter::once(default_branch.into()).chain(temporary_branches);
        branches.find(|branch| !is_deleted(branch)).expect("the number of refs is finite")
    }

    fn set_default_branch(&mut self, branch: &str) -> Result<()> {
        if self.remote_default_branch != branch {
            let settings = json!({"default_branch": format!("refs/heads/{branch}")});
            self.push.client.update_settings(self.push.name, &settings)?;
            self.remote_default_branch = branch.into();
        }
        Ok(())
    }

    fn list_missing_refs<'a>(&self, source_refs: &'a RefMap) -> Vec<(&'a String, &'a String)> {
        source_refs.iter().filter(|(name, oid)| self.remote_refs.get(*name) != Some(oid)).collect()
    }

    fn stage_oids<'a>(&mut self, oids: impl Iterator<Item = &'a String>) -> Result<()> {
        let mut refs: RefMap = oids.map(|oid| (format!("{STAGING_PREFIX}{oid}"), oid.clone())).collect();
        refs.retain(|name, _| !self.remote_refs.contains_key(name));
        self.push_refs(&refs.iter().collect::<Vec<_>>(), false)
    }

    fn push_refs(&mut self, refs: &[(&String, &String)], is_full: bool) -> Result<()> {
        let ref_count = if is_full { RETRY_BATCH_REF_COUNT } else { BATCH_REF_COUNT };
        refs.chunks(ref_count).try_for_each(|batch| self.push_batch(batch, is_full))
    }

    fn build_updates<'a>(&'a self, refs: &[(&'a String, &'a String)]) -> Vec<RefUpdate<'a>> {
        let get_old_oid = |name| self.remote_refs.get(name).map(String::as_str);
        refs.iter().map(|&(name, new_oid)| RefUpdate { name, old_oid: get_old_oid(name), new_oid }).collect()
    }

    fn send_refs(&mut self, refs: &[(&String, &String)], allows_deltas: bool) -> Result<()> {
        self.push.send_updates(&self.build_updates(refs), self.remote_refs.values(), allows_deltas)?;
        self.remote_refs.extend(refs.iter().map(|&(name, oid)| (name.clone(), oid.clone())));
        Ok(())
    }

    /// Divides a push that is too large: first by refs, and then by the history of one ref. With `is_full`, it also
    /// divides one that exceeds `max_refs_size`, to use the remaining room.
    fn push_batch(&mut self, refs: &[(&String, &String)], is_full: bool) -> Result<()> {
        match (self.send_refs(refs, true), refs) {
            (Err(error), [(_, new_oid)]) if is_push_too_large(&error) => {
                let commits =
                    self.push.list_new_commits(&self.build_updates(refs), self.remote_refs.values())?;
                let middle_oid = commits.lines().nth(commits.lines().count() / 2).map(String::from);
                if let Some(oid) = middle_oid.filter(|oid| oid != *new_oid) {
                    self.stage_oids(std::iter::once(&oid))?;
                    return self.push_batch(refs, is_full);
                }
                // The deltas within one commit can exceed `max_expanded_size`.
                self.send_refs(refs, false)
            }
            (Err(error), [_, _, ..])
                if is_push_too_large(&error) || (is_full && is_rejected_with(&error, REFS_LIMIT_MESSAGE)) =>
            {
                refs.chunks(refs.len().div_ceil(2)).try_for_each(|half| self.push_batch(half, is_full))
            }
            (result, _) => result,
        }
    }

    fn delete_refs(&mut self, mut should_delete: impl FnMut(&str, &str) -> bool) -> Result<()> {
        let deleted_refs = self.remote_refs.extract_if(.., |name, oid| should_delete(name, oid));
        let deletions: Vec<_> =
            deleted_refs.map(|(name, oid)| json!({"name": name, "old_oid": oid, "new_oid": null})).collect();
        deletions.chunks(BATCH_REF_COUNT).try_for_each(|batch| self.delete_batch(batch))
    }

    fn delete_batch(&self, deletions: &[Value]) -> Result<()> {
        let path = format!("repos/{}/ref-transactions", self.push.name);
        match self.push.client.call_api::<Value>(Method::POST, &path, &json!({"updates": deletions})) {
            Err(error) if deletions.len() > 1 && is_push_too_large(&error) => {
                deletions.chunks(deletions.len().div_ceil(2)).try_for_each(|half| self.delete_batch(half))
            }
            result => result.map(drop),
        }
    }
}
