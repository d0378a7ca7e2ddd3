//! Writes the tombstones of the generations whose repositories were deleted or renamed.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use refquorum_types::RepositoryName;
use serde::Deserialize;

use super::clock::Clocks;
use super::export_locks::DirectoryLock;
use super::generation::{Generation, Manifest};
use super::generation_store::{ExportedName, GenerationStore, StoreWriter, list_selected_names};
use super::marker::check_transfer_finished;
use super::tombstone::{Timestamp, Tombstone};
use crate::bulk::Selector;
use crate::client::{Client, RepositoryDescription};

/// The name of each repository id.
type NameMap = HashMap<String, RepositoryName>;

/// Returns an id that each recovery changes, because that can lose repositories which nobody has deleted. Returns `None`
/// for a node of release 0.7.0, which does not report all recoveries.
fn read_cluster_id(client: &Client) -> Result<Option<String>> {
    #[derive(Deserialize)]
    struct ClusterStatus {
        cluster_id: Option<String>,
        group_generations: Option<Vec<String>>,
    }
    let status: ClusterStatus = client.get_json("cluster").context("cannot read the cluster's id")?;
    let parts = status.cluster_id.zip(status.group_generations);
    Ok(parts.map(|(id, generations)| [vec![id], generations].concat().join("-")))
}

/// The state of one run of an export.
pub(super) struct FormerNames<'a> {
    client: &'a Client,
    export_directory: &'a Path,
    clocks: &'a Clocks,
    /// The result of [`read_cluster_id`] at the start of the run. Without one, the export records no deletion.
    pub cluster_id: Option<String>,
    /// The latest listing of the whole cluster, if the run has needed one.
    listed_names: Mutex<Option<NameMap>>,
    /// The repositories that the run has exported or found unchanged.
    exported_names: Mutex<NameMap>,
}

impl<'a> FormerNames<'a> {
    pub fn new(client: &'a Client, export_directory: &'a Path, clocks: &'a Clocks) -> Result<Self> {
        let cluster_id = read_cluster_id(client)?;
        let (listed_names, exported_names) = Default::default();
        Ok(Self { client, export_directory, clocks, cluster_id, listed_names, exported_names })
    }

    fn list_names(&self) -> Result<NameMap> {
        let listing = self.client.list_repository_ids(&[]).context("cannot list the renamed repositories")?;
        Ok(listing.into_iter().map(|(name, id)| (id, name)).collect())
    }

    pub fn record_export(&self, name: &RepositoryName, id: &str) {
        self.exported_names.lock().insert(id.into(), name.clone());
    }

    /// Precedes a generation of the repository with `description` under `name`. If that supersedes the generation of a renamed
    /// repository, a restore and a pruning need to know it, whatever happens to the rest of the run.
    pub fn prepare_generation(
        &self,
        writer: &StoreWriter,
        name: &RepositoryName,
        description: &RepositoryDescription,
    ) -> Result<()> {
        let id = &description.id;
        let Some(number) = writer.store.list_numbers()?.pop() else { return Ok(()) };
        // No restore can use a generation without a readable manifest.
        let Ok(Generation { manifest, .. }) = writer.store.read_generation(number) else { return Ok(()) };
        let Some(old_id) = manifest.id.filter(|old_id| old_id != id) else { return Ok(()) };
        let old_tombstone = writer.store.read_tombstone(number).ok().flatten().unwrap_or_default();
        if old_tombstone.is_obsolete_at(None) {
            return Ok(());
        }
        let mut listed_names = self.listed_names.lock();
        // A listing in which `id` has the name follows the rename or the deletion of `old_id`.
        let is_current = |names: &NameMap| names.get(id) == Some(name) && names.get(&old_id) != Some(name);
        if !listed_names.as_ref().is_some_and(is_current) {
            *listed_names = Some(self.list_names()?);
        }
        let new_name = listed_names.as_ref().and_then(|names| names.get(&old_id)).map(ToString::to_string);
        drop(listed_names);
        // A restore gives the newest generation its former name, which undoes the rename.
        let origin_id = manifest.recorded_settings.origin_id.as_ref().unwrap_or(&old_id);
        if new_name.is_some() || (old_tombstone.new_name.is_some() && description.has_origin(origin_id)) {
            writer.write_tombstone(number, &Tombstone { new_name, obsolete_at: None })?;
        }
        Ok(())
    }

    /// Ends the run. `listed_ids` has the id that the run expects under each name.
    pub fn update_tombstones(
        &self,
        directory_lock: &DirectoryLock,
        selectors: &[Selector],
        listed_ids: &HashMap<RepositoryName, String>,
        has_failure: bool,
    ) -> Result<()> {
        let mut candidates = Vec::new();
        for entry in list_selected_names(self.export_directory, selectors)? {
            let store = GenerationStore::new(self.export_directory, &entry.path_name);
            let generations = list_candidates(&store, listed_ids.get(&entry.name), has_failure);
            if !generations.is_empty() {
                candidates.push((entry, generations));
            }
        }
        if candidates.is_empty() {
            return Ok(());
        }
        // It follows the reads of the generations, so it has each of their repositories that still exists.
        let (names, mut result) = (self.list_names()?, Ok(()));
        // After a recovery during the run, the listing may lack a repository that nobody has deleted. The listing has no
        // id of a diverged repository.
        let proves_deletions = !names.contains_key("") && read_cluster_id(self.client)? == self.cluster_id;
        for (ExportedName { name, path_name }, generations) in &candidates {
            let store = GenerationStore::new(self.export_directory, path_name);
            let is_listed = |generation: &Generation| {
                generation.manifest.id.as_ref().is_some_and(|id| names.contains_key(id))
            };
            for generation in
                generations.iter().filter(|generation| proves_deletions || is_listed(generation))
            {
                let update_result = self.update_tombstone(&store, directory_lock, name, generation, &names);
                result = result.and(update_result.with_context(|| {
                    format!("cannot write the tombstone of generation {} of {name}", generation.number)
                }));
            }
        }
        result
    }

    fn update_tombstone(
        &self,
        store: &GenerationStore,
        directory_lock: &DirectoryLock,
        name: &RepositoryName,
        generation: &Generation,
        names: &NameMap,
    ) -> Result<()> {
        let (number, Some(id)) = (generation.number, &generation.manifest.id) else { return Ok(()) };
        let select_tombstone = || -> Result<Option<Tombstone>> {
            let (numbers, stored) = (store.list_numbers()?, store.read_tombstone(number));
            let is_newest = numbers.last() == Some(&number);
            // Only a renamed repository needs a first tombstone in a superseded generation.
            let is_hidden = !is_newest && matches!(stored, Ok(None));
            let old = stored.ok().flatten().unwrap_or_default();
            let is_obsolete = match names.get(id) {
                Some(new_name) => self.has_later_export(generation, id, new_name),
                // Another cluster, such as a new one before its restore, proves no deletion.
                None if self.cluster_id.as_ref().is_some_and(|id| store.is_from_cluster(generation, id)) => {
                    true
                }
                None if self.has_restored_export(generation, &old) => true,
                None => return Ok(None),
            };
            let new = match is_obsolete {
                true => {
                    Tombstone { obsolete_at: Some(Timestamp(self.clocks.read_latest_time())), ..old.clone() }
                }
                false => Tombstone { new_name: names.get(id).map(ToString::to_string), obsolete_at: None },
            };
            let is_unneeded = old.is_obsolete_at(None)
                || (is_hidden && is_obsolete)
                || (is_newest && names.get(id) == Some(name));
            Ok((!is_unneeded && new != old && numbers.contains(&number)).then_some(new))
        };
        if select_tombstone()?.is_none() {
            return Ok(());
        }
        let writer = store.lock_store(directory_lock, &ProgressBar::hidden())?;
        let Some(tombstone) = select_tombstone()? else { return Ok(()) };
        // Another run may have found the generation unchanged since the listing, as after an undeletion. And the
        // repetition of an unfinished restore needs the generation of a deleted repository.
        if store.list_numbers()?.last() == Some(&number)
            && self.client.find_description(name)?.is_some_and(|description| {
                description.id == *id
                    || (!names.contains_key(id) && check_transfer_finished(&description).is_err())
            })
        {
            return Ok(());
        }
        writer.migrate_legacy_export().context("cannot move the files of an earlier release")?;
        writer.write_tombstone(number, &tombstone)
    }

    /// Returns whether the newest generation of `name` replaces `generation` of the repository `id`.
    fn has_later_export(&self, generation: &Generation, id: &String, name: &RepositoryName) -> bool {
        self.read_current_manifest(name).is_some_and(|current| {
            current.id.as_ref() == Some(id)
                && (self.exported_names.lock().get(id) == Some(name)
                    || current.completed_at > generation.manifest.completed_at)
        })
    }

    /// Returns whether the new name in `tombstone` has a later export of a repository that is restored from `generation`.
    fn has_restored_export(&self, generation: &Generation, tombstone: &Tombstone) -> bool {
        let Ok(Some(name)) = tombstone.parse_required_name(None) else { return false };
        let manifest = &generation.manifest;
        let origin_id = manifest.recorded_settings.origin_id.as_ref().or(manifest.id.as_ref());
        self.read_current_manifest(&name).is_some_and(|current| {
            current.cluster_id == self.cluster_id
                && current.recorded_settings.origin_id.as_ref() == origin_id
                && current.completed_at > manifest.completed_at
        })
    }

    /// Returns the manifest of the newest generation of `name`, if that is readable and has no tombstone.
    fn read_current_manifest(&self, name: &RepositoryName) -> Option<Manifest> {
        let store = GenerationStore::new(self.export_directory, name);
        let number = store.list_numbers().ok()?.pop()?;
        store.read_tombstone(number).ok()?.is_none().then_some(store.read_generation(number).ok()?.manifest)
    }
}

/// Returns the generations whose tombstones may be missing or outdated. Omits what no restore can read either.
fn list_candidates(
    store: &GenerationStore,
    listed_id: Option<&String>,
    has_failure: bool,
) -> Vec<Generation> {
    let (mut candidates, mut next_id) = (Vec::new(), listed_id.cloned());
    for (index, number) in store.list_numbers().unwrap_or_default().into_iter().rev().enumerate() {
        let tombstone = store.read_tombstone(number);
        // An earlier release has superseded generations without a tombstone. That matters only after a failure.
        if index > 0 && !has_failure && matches!(tombstone, Ok(None)) {
            continue;
        }
        let Ok(generation) = store.read_generation(number) else { continue };
        let is_last_of_id = std::mem::replace(&mut next_id, generation.manifest.id.clone()) != next_id;
        let is_candidate = match tombstone {
            Ok(Some(tombstone)) => {
                !tombstone.is_obsolete_at(None) && (index == 0 || tombstone.new_name.is_some())
            }
            Ok(None) => is_last_of_id,
            Err(_) => true,
        };
        candidates.extend(is_candidate.then_some(generation));
    }
    candidates
}
