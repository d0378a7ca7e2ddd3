//! Adds a generation of each changed repository to an export directory.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use refquorum_types::RepositoryName;
use tempfile::TempDir;

use super::TransferArguments;
use super::bundle::{BundleContents, parse_ref_line};
use super::clock::Clocks;
use super::export_locks::DirectoryLock;
use super::generation::{Chain, FORMAT_VERSION, Manifest, compute_refs_checksum, write_ref_changes};
use super::generation_store::{GenerationStore, StoreWriter};
use super::git::{GitCommand, RefListing};
use super::marker::check_transfer_finished;
use super::recorded_settings::RecordedSettings;
use super::revocations::export_revocations;
use super::shard::Shard;
use crate::bulk::{Outcome, Selection};
use crate::client::{Client, RefMap, RepositoryDescription, allow_missing_repository, is_missing_repository};
use crate::output::Output;
use crate::verification::describe_unclonable_refs;

const MAX_LISTING_COUNT: usize = 10;
/// Covers the requests of one clone. The transfer of its pack may take longer.
const CLONE_TOKEN_TTL: Duration = Duration::from_hours(6);

#[derive(clap::Args)]
pub struct ExportArguments {
    #[arg(value_name = "EXPORT_DIR")]
    export_directory: PathBuf,
    #[command(flatten)]
    selection: Selection,
    /// Export only one of COUNT disjoint parts of the repositories. INDEX starts at 0
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1", value_parser = Shard::parse_str)]
    shard: Shard,
    #[command(flatten)]
    transfer: TransferArguments,
}

/// Lists the repositories again after a pass, until each of the first listing is exported or no longer exists.
pub(crate) fn export_repositories(
    client: &Client,
    output: Output,
    arguments: &ExportArguments,
) -> Result<()> {
    let ExportArguments { export_directory, selection, shard, transfer } = arguments;
    let listing = selection.list_owned_ids(client)?;
    let mut required_ids: HashSet<_> = listing.iter().map(|(_, id)| id.clone()).collect();
    // A diverged repository has no id. The first pass reports it.
    required_ids.remove("");
    let mut pending_ids: BTreeMap<_, _> = listing.into_iter().collect();
    selection.add_named_repositories(&mut pending_ids)?;
    // A rename between the listings of two shards does not change the id. Every shard reports a diverged repository.
    required_ids.retain(|id| shard.contains_key(id));
    pending_ids.retain(|name, id| match selection.names_repository(name) {
        true => shard.contains_key(name.as_str()),
        false => id.is_empty() || shard.contains_key(id),
    });
    let clocks = &Clocks::measure_cluster(client)?;
    let directory_lock = DirectoryLock::lock_directory(export_directory)?;
    // A killed run must not leave repositories without the revocations. The last step reports a failure.
    _ = export_revocations(client, export_directory, &directory_lock, clocks);
    // The repository that was exported, or has failed, under each name.
    let (processed_ids, mut result) = (Mutex::new(HashMap::new()), Ok(()));
    let export_if_present = |(name, listed_id): &(RepositoryName, String), bar: &ProgressBar| {
        let result = Export { client, arguments, clocks, name, bar }.export_repository(&directory_lock);
        let result = if selection.names_repository(name) {
            result.map(Some)
        } else {
            allow_missing_repository(result)
        };
        let record_id = |id: &String| _ = processed_ids.lock().insert(name.clone(), id.clone());
        let Some((id, outcome)) = result.inspect_err(|_| record_id(listed_id))? else {
            // The rename may have followed the addition of the generation.
            processed_ids.lock().remove(name);
            return Ok(Outcome::from_success("absent", "deleted or renamed after the listing".into()));
        };
        record_id(&id);
        Ok(outcome)
    };
    for listing_count in 2.. {
        let items: Vec<_> = pending_ids.into_iter().collect();
        let parallelism = &transfer.parallelism;
        result =
            result.and(parallelism.process_repositories(output, &items, |(name, _)| name, export_if_present));

        let covered_ids: HashSet<_> = processed_ids.lock().values().cloned().collect();
        if required_ids.is_subset(&covered_ids) {
            break;
        }
        let listing = selection.list_owned_ids(client)?.into_iter();
        pending_ids =
            listing.filter(|(_, id)| required_ids.contains(id) && !covered_ids.contains(id)).collect();
        let Some((name, _)) = pending_ids.first_key_value() else { break };
        ensure!(listing_count < MAX_LISTING_COUNT, "{name} has no export, because it is renamed repeatedly");
    }
    result.and(export_revocations(client, export_directory, &directory_lock, clocks))
}

/// The newest generation of a name. Its whole chain has valid checksums.
struct PreviousExport {
    chain: Chain,
    refs: RefMap,
}

impl PreviousExport {
    fn has_id(&self, description: &RepositoryDescription) -> bool {
        self.chain.get_last().manifest.id.as_ref() == Some(&description.id)
    }

    /// Returns false if the chain may have an object that the cluster has erased.
    fn has_erasure_version(&self, description: &RepositoryDescription) -> bool {
        description.erasure_version.is_some()
            && self.chain.get_last().manifest.erasure_version == description.erasure_version
    }

    fn is_extensible(&self, description: &RepositoryDescription) -> bool {
        self.has_id(description) && self.has_erasure_version(description) && !self.chain.is_at_limit()
    }

    fn has_state(&self, name: &RepositoryName, description: &RepositoryDescription, refs: &RefMap) -> bool {
        let manifest = &self.chain.get_last().manifest;
        self.has_id(description)
            && manifest.name.as_deref() == Some(name.as_str())
            && manifest.settings == description.settings
            && manifest.recorded_settings.matches_description(description)
            && self.refs == *refs
            && !self.chain.get_last().has_unlisted_bundle
            // A generation without a parent has only what its refs reach.
            && (manifest.parent.is_none() || self.has_erasure_version(description))
    }
}

/// The export of the repository that has `name`.
struct Export<'a> {
    client: &'a Client,
    arguments: &'a ExportArguments,
    clocks: &'a Clocks,
    name: &'a RepositoryName,
    bar: &'a ProgressBar,
}

impl Export<'_> {
    /// Returns the id of the repository, and the outcome.
    fn export_repository(&self, directory_lock: &DirectoryLock) -> Result<(String, Outcome)> {
        let store = GenerationStore::new(&self.arguments.export_directory, self.name);
        let writer = store.lock_store(directory_lock, self.bar)?;
        writer.migrate_legacy_export().context("cannot move the files of an earlier release")?;
        let (newest_name, previous) = (store.read_recorded_name(), self.read_previous_export(&store)?);
        // The requests of an attempt use a token that is bound to one repository, so a rename cannot mix two.
        let export_from_url = |url: &str| {
            let (reader, description) = self.open_reader()?;
            let refs = reader.list_refs(self.name)?;
            let is_unchanged =
                previous.as_ref().is_some_and(|previous| previous.has_state(self.name, &description, &refs));
            let needs_clone = !is_unchanged && check_transfer_finished(&description).is_ok();
            let clone = needs_clone.then(|| self.clone_repository(&reader, url)).transpose()?;
            if clone.is_some() {
                // The clone may have outlasted the token of `reader`.
                let (_, current) = self.open_reader()?;
                ensure!(
                    current.id == description.id && current.settings == description.settings,
                    "the repository or its default branch has changed during the clone"
                );
                // A restore changes the settings before the refs, and may have finished since the clone read those.
                ensure!(
                    current.settings_version == description.settings_version,
                    "the repository's settings_version has changed during the clone"
                );
            }
            Ok((description, refs, clone))
        };
        let (description, mut refs, clone) =
            self.client.run_with_failover(|error| !is_missing_repository(error), export_from_url)?;
        check_transfer_finished(&description)?;
        ensure!(
            newest_name == *self.name
                || previous.as_ref().is_some_and(|previous| previous.has_id(&description)),
            "{} is the export of {newest_name}, because the file system ignores letter case: export one of them to \
             another directory",
            store.directory.display()
        );
        let mut number = previous.as_ref().map_or(0, |previous| previous.chain.get_last().number);
        if let Some(clone) = &clone {
            // The clone is one atomic view, which may be later than the listing.
            refs = self.list_refs(clone.path())?;
            let parent = previous.filter(|previous| previous.is_extensible(&description));
            number = self
                .write_generation(&writer, &description, clone.path(), &refs, parent)
                .context("cannot write the generation")?;
        }
        let mut defects = describe_unclonable_refs(self.client, self.name, false)?;
        let invalid_names = RefListing::from_refs(&refs).invalid_names;
        defects.extend(invalid_names.iter().map(|name| format!("{name}: invalid ref name")));
        let outcome = match defects.is_empty() {
            true => {
                let status = if clone.is_some() { "exported" } else { "unchanged" };
                Outcome::from_success(status, format!("{} refs, generation {number}", refs.len()))
                    .with_warnings(description.list_warnings())
            }
            false => Outcome::from_failure(
                "unclonable",
                format!("generation {number} is complete, but a restore may reject {}", defects.join("; ")),
            ),
        };
        Ok((description.id, outcome))
    }

    /// Returns a client with a new token for the repository, and the description of that repository.
    fn open_reader(&self) -> Result<(Client, RepositoryDescription)> {
        let reader = self.client.create_repository_reader(self.name, CLONE_TOKEN_TTL)?;
        let description = reader.get_json(&format!("repos/{}", self.name))?;
        Ok((reader, description))
    }

    /// Returns `None` if the newest generation is damaged, so that the export starts a new chain.
    fn read_previous_export(&self, store: &GenerationStore) -> Result<Option<PreviousExport>> {
        let Some(number) = store.list_numbers()?.pop() else { return Ok(None) };
        let result = store.read_chain(number).and_then(|chain| {
            chain.verify_bundles()?;
            Ok(PreviousExport { refs: chain.read_refs()?, chain })
        });
        if let Err(error) = &result {
            self.bar
                .suspend(|| eprintln!("generation {number} of {} cannot be restored: {error:#}", self.name));
        }
        Ok(result.ok())
    }

    /// Includes the refs with names that a cluster no longer accepts.
    fn list_refs(&self, clone: &Path) -> Result<RefMap> {
        let command = GitCommand::new("for-each-ref", &["--format=%(objectname) %(refname)"]);
        command.with_repository(clone).read_text(self.bar)?.lines().map(parse_ref_line).collect()
    }

    fn clone_repository(&self, reader: &Client, url: &str) -> Result<TempDir> {
        let directory = self.arguments.transfer.create_clone_directory()?;
        let command = GitCommand::start_clone().with_cluster_url(reader, &format!("{url}/{}.git", self.name));
        command.with_argument(directory.path()).run_command(self.bar).map(|_| directory)
    }

    /// Returns the number of the new generation.
    fn write_generation(
        &self,
        writer: &StoreWriter,
        description: &RepositoryDescription,
        clone: &Path,
        refs: &RefMap,
        parent: Option<PreviousExport>,
    ) -> Result<u64> {
        let exported_oids =
            &parent.as_ref().map(|parent| parent.chain.read_exported_oids()).transpose()?.unwrap_or_default();
        let (parent, parent_refs) =
            parent.map(|parent| (parent.chain.get_last().number, parent.refs)).unzip();
        let parent_refs = &parent_refs.unwrap_or_default();
        writer.add_generation(|directory| {
            let contents =
                BundleContents { clone, settings: &description.settings, refs, parent_refs, exported_oids };
            let bundles = contents.write_bundle(directory, self.bar)?.into_iter().collect();
            let ref_changes = Some(write_ref_changes(directory, parent_refs, refs)?);
            let time = self.clocks.read_time();
            let manifest = Manifest {
                format_version: FORMAT_VERSION,
                name: Some(self.name.to_string()),
                id: Some(description.id.clone()),
                settings: description.settings.clone(),
                recorded_settings: RecordedSettings::from_description(description),
                erasure_version: description.erasure_version.clone(),
                completed_at: time.latest,
                earliest_completed_at: time.earliest,
                parent,
                has_predecessor: !writer.store.list_numbers()?.is_empty(),
                ref_changes,
                all_refs_xxh3_128: Some(compute_refs_checksum(refs)),
                bundles,
            };
            manifest.write_file(directory)
        })
    }
}
