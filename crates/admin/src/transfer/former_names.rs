//! Writes the tombstones of the generations whose repositories were deleted or renamed.

use std::collections::HashMap;
use std::path::Path;
use std::sync::OnceLock;
use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use refquorum_types::RepositoryName;
use serde::Deserialize;

use super::checkpoint::{compute_generation_hash, compute_id_hash};
use super::clock::Clocks;
use super::export::MAX_LISTING_COUNT;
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
    /// The id of the restored repository for each `restored_id_hash`, if the run has needed that.
    restored_ids: Mutex<Option<HashMap<String, String>>>,
    /// The result of [`Self::read_restored_export_times`], after the last generation of the run.
    restored_export_times: OnceLock<HashMap<String, SystemTime>>,
}

impl<'a> FormerNames<'a> {
    pub fn new(client: &'a Client, export_directory: &'a Path, clocks: &'a Clocks) -> Result<Self> {
        let cluster_id = read_cluster_id(client)?;
        let (listed_names, exported_names, restored_ids, restored_export_times) = Default::default();
        Ok(Self {
            client,
            export_directory,
            clocks,
            cluster_id,
            listed_names,
            exported_names,
            restored_ids,
            restored_export_times,
        })
    }

    fn list_names(&self) -> Result<NameMap> {
        let listing = self.client.list_repository_ids(&[]).context("cannot list the renamed repositories")?;
        Ok(listing.into_iter().map(|(name, id)| (id, name)).collect())
    }

    /// Returns the id of a restored repository for each `restored_id_hash`. Reads the description of each repository that
    /// has no export under its name.
    fn list_restored_ids(&self) -> Result<HashMap<String, String>> {
        let (mut pending_names, mut restored_ids) = (self.list_names()?, HashMap::new());
        // A diverged repository has no id and no description.
        pending_names.remove("");
        for _ in 0..MAX_LISTING_COUNT {
            let mut missed_names = NameMap::new();
            for (id, name) in pending_names {
                let manifest =
                    self.read_current_manifest(&name).filter(|manifest| manifest.id.as_ref() == Some(&id));
                let hash = if let Some(manifest) = manifest {
                    manifest.recorded_settings.restored_id_hash
                } else if let Some(description) =
                    self.client.find_description(&name)?.filter(|found| found.id == id)
                {
                    description.get_restored_id_hash().map(String::from)
                } else {
                    missed_names.insert(id, name);
                    continue;
                };
                restored_ids.extend(hash.map(|hash| (hash, id)));
            }
            if missed_names.is_empty() {
                return Ok(restored_ids);
            }
            pending_names = self.list_names()?;
            pending_names.retain(|id, _| missed_names.contains_key(id));
        }
        bail!("a repository is renamed during each of {MAX_LISTING_COUNT} listings")
    }

    /// Returns the id of a repository that is restored from a generation of the repository `exported_id`.
    fn find_restored_id(&self, exported_id: &str) -> Result<Option<String>> {
        let mut restored_ids = self.restored_ids.lock();
        if restored_ids.is_none() {
            *restored_ids = Some(self.list_restored_ids().context("cannot list the restored repositories")?);
        }
        Ok(restored_ids.as_ref().and_then(|ids| ids.get(&compute_id_hash(exported_id)).cloned()))
    }

    /// Returns the name of the repository `old_id`, from a listing that follows its loss of `name` to the repository `id`.
    fn find_new_name(&self, old_id: &str, name: &RepositoryName, id: &str) -> Result<Option<String>> {
        let mut listed_names = self.listed_names.lock();
        let is_current = |names: &NameMap| names.get(id) == Some(name) && names.get(old_id) != Some(name);
        if !listed_names.as_ref().is_some_and(is_current) {
            *listed_names = Some(self.list_names()?);
        }
        Ok(listed_names.as_ref().and_then(|names| names.get(old_id)).map(ToString::to_string))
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
        let Ok(generation) = writer.store.read_generation(number) else { return Ok(()) };
        let Some(old_id) = generation.manifest.id.as_ref().filter(|old_id| *old_id != id) else {
            return Ok(());
        };
        let old_tombstone = writer.store.read_tombstone(number).ok().flatten().unwrap_or_default();
        if old_tombstone.is_obsolete_at(None) && !old_tombstone.is_deleted {
            return Ok(());
        }
        let is_restored = description.get_restored_id_hash() == Some(compute_id_hash(old_id).as_str());
        let mut new_name = self.find_new_name(old_id, name, id)?;
        // A restore into this cluster has given the repository another id. Only cluster version 8 records that.
        if new_name.is_none()
            && !is_restored
            && description.import_checkpoint.is_some()
            && !self.is_from_this_cluster(writer.store, &generation)
            && let Some(restored_id) = self.find_restored_id(old_id)?
        {
            new_name = self.find_new_name(&restored_id, name, id)?;
        }
        // A restore gives the newest generation its former name, which undoes the rename.
        if new_name.is_some()
            || (old_tombstone.new_name.is_some() && is_restored && !old_tombstone.is_deleted)
        {
            let deletion =
                old_tombstone.obsolete_at.map(|time| (time, Timestamp(self.clocks.read_latest_time())));
            let reverted_deletion = deletion.or(old_tombstone.reverted_deletion);
            writer.write_tombstone(
                number,
                &Tombstone { new_name, reverted_deletion, ..Tombstone::default() },
            )?;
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
                None if self.is_from_this_cluster(store, generation) => true,
                None if self.has_restored_export(generation, id, &old) => true,
                None => return Ok(None),
            };
            let new = match is_obsolete {
                true => Tombstone {
                    obsolete_at: Some(Timestamp(self.clocks.read_latest_time())),
                    is_deleted: !names.contains_key(id) && self.is_from_this_cluster(store, generation),
                    ..old.clone()
                },
                false => Tombstone { new_name: names.get(id).map(ToString::to_string), ..old.clone() },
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

    fn is_from_this_cluster(&self, store: &GenerationStore, generation: &Generation) -> bool {
        self.cluster_id.as_ref().is_some_and(|id| store.is_from_cluster(generation, id))
    }

    /// Returns whether the newest generation of `name` replaces `generation` of the repository `id`.
    fn has_later_export(&self, generation: &Generation, id: &String, name: &RepositoryName) -> bool {
        self.read_current_manifest(name).is_some_and(|current| {
            current.id.as_ref() == Some(id)
                && (self.exported_names.lock().get(id) == Some(name)
                    || current.completed_at > generation.manifest.completed_at)
        })
    }

    /// Returns whether a repository that is restored from the repository `id` has a later export than `generation`: from this
    /// cluster, which lacks `id`, or under the new name in `tombstone`. The former must be restored from `generation` itself,
    /// because the copy of an older one lacks its updates.
    fn has_restored_export(&self, generation: &Generation, id: &str, tombstone: &Tombstone) -> bool {
        let (hash, time) = (compute_id_hash(id), generation.manifest.completed_at);
        let has_export_under = |name: RepositoryName| {
            let store = GenerationStore::new(self.export_directory, &name);
            store.list_numbers().unwrap_or_default().into_iter().any(|number| {
                store.read_generation(number).is_ok_and(|Generation { manifest, .. }| {
                    manifest.recorded_settings.restored_id_hash.as_ref() == Some(&hash)
                        && manifest.completed_at > time
                })
            })
        };
        let hashes = hash.clone() + &compute_generation_hash(&generation.manifest);
        self.restored_export_times.get_or_init(|| self.read_restored_export_times()).get(&hashes)
            > Some(&time)
            || tombstone.parse_required_name(None).ok().flatten().is_some_and(has_export_under)
    }

    /// Returns the latest `completed_at` for each pair of restored hashes among the newest generations that are from
    /// this cluster. Omits what is unreadable, because that replaces no other generation.
    fn read_restored_export_times(&self) -> HashMap<String, SystemTime> {
        let read_entry = |entry: ExportedName| {
            let store = GenerationStore::new(self.export_directory, &entry.path_name);
            let generation = store.read_generation(store.list_numbers().ok()?.pop()?).ok()?;
            let hashes = generation.manifest.recorded_settings.join_restored_hashes()?;
            self.is_from_this_cluster(&store, &generation)
                .then_some((hashes, generation.manifest.completed_at))
        };
        let names = list_selected_names(self.export_directory, &[]).unwrap_or_default();
        let mut entries: Vec<_> = names.into_iter().filter_map(read_entry).collect();
        entries.sort_unstable();
        entries.into_iter().collect()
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
