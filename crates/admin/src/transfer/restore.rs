//! Recreates repositories from the generations of an export directory.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use refquorum_types::RepositoryName;
use serde::de::IgnoredAny;

use super::chain_objects::ChainObjects;
use super::checkpoint::{compute_generation_hash, compute_id_hash};
use super::clock::parse_time;
use super::generation::{Chain, Manifest};
use super::generation_store::{ExportedName, GenerationStore, list_exported_names};
use super::git::RefListing;
use super::import::{DestinationArguments, Import, build_outcome};
use super::marker::{TransferKind, check_transfer_finished};
use super::push::ObjectSource;
use super::revocations::restore_revocations;
use crate::bulk::{Outcome, Selection, Selector};
use crate::client::{Client, RepositoryDescription, RequestError, allow_missing_repository};
use crate::output::Output;
use crate::verification::describe_unclonable_refs;

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[arg(value_name = "EXPORT_DIR")]
    export_directory: PathBuf,
    #[command(flatten)]
    selection: Selection,
    /// Restore the newest generation that was complete at this RFC 3339 time
    #[arg(long = "at", value_name = "TIME", value_parser = parse_time)]
    time: Option<SystemTime>,
    /// Restore this generation of one repository
    #[arg(long = "generation", value_name = "NUMBER", conflicts_with = "time")]
    generation_number: Option<u64>,
    /// Also restore the names whose repositories an export has found deleted or renamed
    #[arg(long)]
    include_deleted: bool,
    #[command(flatten)]
    destination: DestinationArguments,
}

enum Action {
    /// Has the number of the generation.
    Restore(u64),
    Skip(String),
    Fail(String),
}

struct RestoreItem {
    name: RepositoryName,
    /// The name of the store. It differs from `name` for a superseded generation of a renamed repository.
    path_name: RepositoryName,
    action: Action,
}

impl RestoreArguments {
    /// An unreadable generation that may have been complete at `time` is an error, because an older one would silently
    /// lack updates. So is a `time` that a pruned generation may have covered.
    fn select_generation(&self, store: &GenerationStore) -> Result<Option<u64>> {
        let numbers = store.list_numbers()?;
        let Some(time) = self.time else {
            let is_selected =
                |number: &u64| self.generation_number.is_none_or(|expected| *number == expected);
            return Ok(numbers.into_iter().rfind(is_selected));
        };
        // The oldest unreadable generation so far. If it was incomplete at `time`, so were all later ones.
        let mut unreadable = None;
        for (index, &number) in numbers.iter().enumerate().rev() {
            let generation = match store.read_generation(number) {
                Ok(generation) => generation,
                Err(error) => {
                    let message = format!(
                        "generation {number} may have been complete at the time of --at: pass --generation instead"
                    );
                    unreadable = Some((number, error.context(message)));
                    continue;
                }
            };
            if !generation.is_complete_at(time)? {
                // Only a modification time dates a generation without a manifest file.
                if generation.manifest_xxh3_128.is_some() && generation.manifest.earliest_completed_at > time
                {
                    unreadable = None;
                }
                continue;
            }
            if let Some((unreadable_number, error)) = unreadable
                && !store.is_written_after(unreadable_number, time, &generation)?
            {
                return Err(error);
            }
            ensure!(
                numbers.get(index + 1).is_none_or(|next_number| *next_number == number + 1),
                "generation {} was deleted, and may have been complete at the time of --at: pass --generation instead",
                number + 1
            );
            // Release 0.7.0 has moved outdated files of an earlier release into the next number.
            if generation.manifest_xxh3_128.is_none() && index > 0 {
                ensure!(
                    store.read_generation(numbers[index - 1])?.manifest.completed_at
                        <= generation.manifest.completed_at,
                    "generation {number} is dated before its predecessor: pass --generation instead of --at"
                );
            }
            return Ok(Some(number));
        }
        if let Some((_, error)) = unreadable {
            return Err(error);
        }
        if let Some(&number) = numbers.first() {
            let manifest = store.read_generation(number)?.manifest;
            ensure!(
                !manifest.has_predecessor,
                "--at precedes generation {number} with completed_at={}, and the earlier ones were deleted",
                humantime::format_rfc3339_nanos(manifest.completed_at)
            );
        }
        Ok(None)
    }

    /// Returns one item for each of `names`, and one for each renamed repository whose last generation is superseded.
    fn plan_restore(&self, names: &[ExportedName]) -> Vec<RestoreItem> {
        let (mut items, mut renamed_items) = (Vec::new(), Vec::new());
        for entry @ ExportedName { name, path_name } in names {
            let action = self.select_action(entry).unwrap_or_else(|error| Action::Fail(format!("{error:#}")));
            items.push(RestoreItem { name: name.clone(), path_name: path_name.clone(), action });
            if let Err(error) = self.add_renamed_items(entry, &mut renamed_items) {
                let action =
                    Action::Fail(format!("an older generation may have a renamed repository: {error:#}"));
                items.push(RestoreItem { name: name.clone(), path_name: path_name.clone(), action });
            }
        }
        // An export that is killed, or runs in another shard, can leave a tombstone beside a later generation.
        let read_manifest = |item: &RestoreItem| {
            let Action::Restore(number) = item.action else { return None };
            let store = GenerationStore::new(&self.export_directory, &item.path_name);
            Some(store.read_generation(number).ok()?.manifest)
        };
        let renamed_indexes = self.select_renamed_indexes(&items);
        if renamed_items.is_empty() && renamed_indexes.is_empty() {
            return items;
        }
        let (mut latest_times, mut restored_times) = (HashMap::new(), HashMap::new());
        for item in items.iter().chain(&renamed_items) {
            let Some(Manifest { id: Some(id), completed_at: time, recorded_settings, .. }) =
                read_manifest(item)
            else {
                continue;
            };
            let latest_time = latest_times.entry(id).or_insert(time);
            *latest_time = time.max(*latest_time);
            restored_times
                .extend(recorded_settings.restored_id_hash.map(|hash| ((item.name.to_string(), hash), time)));
        }
        let has_later_export = |item: &RestoreItem| {
            let Some(Manifest { id: Some(id), completed_at: time, .. }) = read_manifest(item) else {
                return false;
            };
            // A restored repository replaces the exported one only under the new name, because both can exist.
            let restored_time =
                self.read_new_name(item).and_then(|name| restored_times.get(&(name, compute_id_hash(&id))));
            latest_times.get(&id).max(restored_time) > Some(&time)
        };
        for index in renamed_indexes {
            if has_later_export(&items[index]) {
                items[index].action = Action::Skip(
                    "renamed, and exported under its new name: name it, or pass --include-deleted".into(),
                );
            }
        }
        let used_items = items.iter().filter(|item| !matches!(item.action, Action::Skip(_)));
        let mut used_names: HashSet<_> = used_items.map(|item| item.name.clone()).collect();
        for mut item in renamed_items {
            if has_later_export(&item) {
                continue;
            }
            if let Action::Restore(number) = item.action
                && !used_names.insert(item.name.clone())
            {
                item.action = Action::Fail(format!(
                    "another repository was renamed to this name, and its last export is generation {number} of {}: \
                     restore that with --generation, rename it, and delete its tombstone.json",
                    item.path_name
                ));
            }
            items.push(item);
        }
        items
    }

    /// Returns the indexes of the renamed `items` whose new name has a later generation. One under a third name can have
    /// an older state, because an export that finds a generation unchanged keeps its `completed_at`.
    fn select_renamed_indexes(&self, items: &[RestoreItem]) -> Vec<usize> {
        let items_by_name: HashMap<_, _> = items.iter().rev().map(|item| (&item.name, item)).collect();
        let read_completion_time = |item: &RestoreItem| {
            let Action::Restore(number) = item.action else { return None };
            let store = GenerationStore::new(&self.export_directory, &item.path_name);
            Some(store.read_generation(number).ok()?.manifest.completed_at)
        };
        let find_new_item = |item: &RestoreItem| {
            let Action::Restore(number) = item.action else { return None };
            let store = GenerationStore::new(&self.export_directory, &item.path_name);
            items_by_name.get(&store.read_tombstone(number).ok()??.parse_required_name(self.time).ok()??)
        };
        let is_selected = |item: &RestoreItem| {
            self.is_renamed(item)
                && find_new_item(item)
                    .is_some_and(|new_item| read_completion_time(new_item) > read_completion_time(item))
        };
        (0..items.len()).filter(|index| is_selected(&items[*index])).collect()
    }

    /// Returns whether `item` is restored only as the last export of a renamed repository. `select_action` has reported
    /// an unreadable tombstone.
    fn is_renamed(&self, item: &RestoreItem) -> bool {
        !self.include_deleted
            && !self.selection.names_repository(&item.name)
            && self.read_new_name(item).is_some()
    }

    fn read_new_name(&self, item: &RestoreItem) -> Option<String> {
        let Action::Restore(number) = item.action else { return None };
        GenerationStore::new(&self.export_directory, &item.path_name).read_tombstone(number).ok()??.new_name
    }

    fn select_action(&self, ExportedName { name, path_name }: &ExportedName) -> Result<Action> {
        let store = GenerationStore::new(&self.export_directory, path_name);
        let is_named = self.selection.names_repository(name);
        let Some(number) = self.select_generation(&store)? else {
            ensure!(!is_named, self.describe_absence());
            return Ok(Action::Skip(self.describe_absence()));
        };
        let tombstone = if is_named || self.include_deleted { None } else { store.read_tombstone(number)? };
        Ok(match tombstone.is_some_and(|tombstone| tombstone.is_obsolete_at(self.time)) {
            true => Action::Skip(format!(
                "deleted or renamed after generation {number}: name it, or pass --include-deleted"
            )),
            false => Action::Restore(number),
        })
    }

    /// Adds the superseded generations of `entry` that are the last export of a repository with another selected name.
    fn add_renamed_items(&self, entry: &ExportedName, items: &mut Vec<RestoreItem>) -> Result<()> {
        let store = GenerationStore::new(&self.export_directory, &entry.path_name);
        // `select_action` reports that error.
        let Ok(Some(selected_number)) = self.select_generation(&store) else { return Ok(()) };
        let selectors = &self.selection.selectors;
        // Only the selection of an owner covers repositories that have no export under their name.
        let is_selected = |name: &RepositoryName| {
            let has_owner =
                |selector: &Selector| matches!(selector, Selector::Owner(_)) && selector.matches_name(name);
            selectors.is_empty() || selectors.iter().any(has_owner)
        };
        if !is_selected(&entry.name) {
            return Ok(());
        }
        for number in store.list_numbers()?.into_iter().filter(|number| *number < selected_number) {
            let name = store.read_tombstone(number)?.unwrap_or_default().parse_required_name(self.time)?;
            let (path_name, action) = (entry.path_name.clone(), Action::Restore(number));
            items.extend(name.filter(is_selected).map(|name| RestoreItem { name, path_name, action }));
        }
        Ok(())
    }

    fn describe_absence(&self) -> String {
        match (self.time, self.generation_number) {
            (Some(_), _) => "no generation was complete at the time of --at".into(),
            (None, Some(number)) => format!("generation {number} does not exist"),
            (None, None) => "no generation is complete".into(),
        }
    }
}

pub(crate) fn restore_repositories(
    client: &Client,
    output: Output,
    arguments: &RestoreArguments,
) -> Result<()> {
    let RestoreArguments { export_directory, selection, destination, .. } = arguments;
    ensure!(
        arguments.generation_number.is_none() || matches!(selection.selectors[..], [Selector::Repository(_)]),
        "--generation needs exactly one OWNER/NAME"
    );
    let names = list_exported_names(export_directory, &selection.selectors)?;
    // No revoked token may see a restored repository.
    restore_revocations(client, export_directory, &names)?;
    let items = arguments.plan_restore(&names);
    let restore_repository = |RestoreItem { name, path_name, action }: &RestoreItem, bar: &ProgressBar| {
        let number = match action {
            Action::Restore(number) => *number,
            Action::Skip(reason) => return Ok(Outcome::from_success("absent", reason.clone())),
            Action::Fail(reason) => bail!("{reason}"),
        };
        let store = GenerationStore::new(export_directory, path_name);
        let chain = store.read_chain(number)?;
        let manifest = &chain.get_last().manifest;
        let mut settings = manifest.recorded_settings.clone();
        settings.origin_id = settings.origin_id.or(manifest.id.clone());
        settings.restored_id_hash = manifest.id.as_deref().map(compute_id_hash);
        settings.restored_generation_hash = Some(compute_generation_hash(manifest));
        let recorded_settings = manifest.id.is_some().then_some(&settings);
        // The directory of its new owner may have a later export of a moved repository.
        let owner = Selector::Owner(name.as_str().split('/').next().unwrap_or_default().into());
        if name != path_name
            && !names.iter().any(|entry| owner.matches_name(&entry.name))
            && let Some(existing) = client.find_description(name)?
            && check_transfer_finished(&existing).is_ok()
            && (manifest.id.as_ref() == Some(&existing.id)
                || settings.origin_id.as_ref().is_some_and(|origin_id| existing.has_origin(origin_id)))
        {
            let reason = format!(
                "it exists, and the directory has no export of its owner: generation {number} of {path_name} is not restored"
            );
            return Ok(Outcome::from_success("absent", reason));
        }
        let import =
            Import { client, name, destination, bar, recorded_settings, kind: TransferKind::Restore };
        let outcome = restore_chain(&import, &chain)?;
        Ok(outcome.with_warnings(add_earlier_origins(&import, &store, &chain)?))
    };
    let parallelism = &destination.transfer.parallelism;
    parallelism.process_repositories(output, &items, |item| &item.name, restore_repository)?;
    if !items.iter().any(|item| matches!(item.action, Action::Restore(_))) {
        let reasons = items.iter().filter_map(|item| match &item.action {
            Action::Skip(reason) => Some(reason.as_str()),
            _ => None,
        });
        bail!("no repository is restored: {}", reasons.min().unwrap_or_default());
    }
    Ok(())
}

/// Below cluster version 8, a restore gives a repository no origin, so only the generations of its predecessor have that.
/// An unrelated repository that has reused the name lacks their commits. Returns the warnings.
fn add_earlier_origins(import: &Import, store: &GenerationStore, chain: &Chain) -> Result<Vec<String>> {
    let (Import { client, name, .. }, last) = (import, chain.get_last());
    let (mut warnings, mut seen_ids) = (Vec::new(), HashSet::from([last.manifest.id.clone(), None]));
    if last.manifest.recorded_settings.origin_id.is_some() {
        return Ok(warnings);
    }
    for number in store.list_numbers()?.into_iter().rev().filter(|number| *number < chain.0[0].number) {
        let mut add_origins = || -> Result<()> {
            let manifest = store.read_generation(number)?.manifest;
            if !seen_ids.insert(manifest.id.clone()) {
                return Ok(());
            }
            let refs = store.read_chain(number)?.read_refs()?;
            let default_branch = format!("refs/heads/{}", manifest.settings.default_branch);
            let first_branch = refs.iter().find(|(name, _)| name.starts_with("refs/heads/"));
            let Some(oid) = refs.get(&default_branch).or(first_branch.map(|(_, oid)| oid)) else {
                return Ok(());
            };
            let description: RepositoryDescription = client.get_json(&format!("repos/{name}"))?;
            if description.settings.object_format != manifest.settings.object_format {
                return Ok(());
            }
            match client.get_json::<IgnoredAny>(&format!("repos/{name}/commits/{oid}")) {
                Err(error)
                    if matches!(error.downcast_ref(), Some(RequestError::Status { status: 404, .. })) =>
                {
                    return Ok(());
                }
                result => result?,
            };
            let mut settings = manifest.recorded_settings;
            settings.origin_id = settings.origin_id.or(manifest.id);
            Import { recorded_settings: Some(&settings), ..*import }.add_origins(&description)
        };
        // The restore itself does not need this generation.
        if let Err(error) = add_origins() {
            warnings.push(format!("the origin of generation {number} may be missing: {error:#}"));
        }
    }
    Ok(warnings)
}

fn restore_chain(import: &Import, chain: &Chain) -> Result<Outcome> {
    let (generation, listing) = (chain.get_last(), RefListing::from_refs(&chain.read_refs()?));
    import.check_ref_names(&listing)?;
    let settings = &generation.manifest.settings;
    let has_refs =
        allow_missing_repository(import.client.list_refs(import.name))?.is_some_and(|refs| !refs.is_empty());
    let mut outcome = if import.is_imported(&listing.refs, |existing| existing == settings)? {
        chain.verify_bundles()?;
        import.add_origins(&import.client.get_json(&format!("repos/{}", import.name))?)?;
        build_outcome(false, &listing.refs)
    } else {
        let objects = ChainObjects {
            bundles: chain.iterate_bundles().collect(),
            object_format: settings.object_format,
            transfer: &import.destination.transfer,
            bar: import.bar,
        };
        if !has_refs {
            // A release up to 0.6.0 wrote no `ref_changes`, and possibly no checksum.
            let is_exact = chain.0.len() == 1
                && generation.manifest.ref_changes.is_some()
                && listing.invalid_names.is_empty();
            let pack = objects.prepare_pack(&listing.refs, is_exact)?;
            import.import_objects(ObjectSource::Pack(&pack), settings, &listing.refs)?
        } else {
            import.import_objects(
                ObjectSource::Clone(objects.extract_objects()?.path()),
                settings,
                &listing.refs,
            )?
        }
    };
    // The upload omits the history of existing refs, whose stored objects may be damaged.
    if has_refs {
        let defects = describe_unclonable_refs(import.client, import.name, true)
            .context("the refs are restored, but their objects cannot be verified")?;
        ensure!(
            defects.is_empty(),
            "the refs are restored, but cannot be cloned; unless a peer repairs that, run `repo delete` and restore again: {}",
            defects.join("; ")
        );
    }
    outcome.detail += &format!(", generation {}", generation.number);
    let warnings =
        import.client.find_description(import.name)?.map(|description| description.list_warnings());
    Ok(outcome.with_omissions(listing.invalid_names).with_warnings(warnings.unwrap_or_default()))
}
