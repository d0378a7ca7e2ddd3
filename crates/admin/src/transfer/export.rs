//! Adds a generation of each changed repository to an export directory.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use refquorum_types::RepositoryName;

use super::TransferArguments;
use super::bundle::BundleContents;
use super::chain_objects::{ChainObjects, is_verification_failure};
use super::clock::Clocks;
use super::export_locks::DirectoryLock;
use super::fetch::Fetch;
use super::former_names::FormerNames;
use super::generation::{Chain, FORMAT_VERSION, Manifest, compute_refs_checksum, write_ref_changes};
use super::generation_store::{GenerationStore, StoreWriter};
use super::git::RefListing;
use super::marker::check_transfer_finished;
use super::recorded_settings::RecordedSettings;
use super::revocations::export_revocations;
use super::shard::Shard;
use super::volumes::VolumeRecords;
use crate::bulk::{Outcome, Selection};
use crate::client::{Client, RefMap, RepositoryDescription, allow_missing_repository, is_missing_repository};
use crate::output::Output;
use crate::verification::describe_unclonable_refs;

pub(super) const MAX_LISTING_COUNT: usize = 10;
/// Covers the requests of one attempt. The transfer of its pack may take longer.
const READER_TOKEN_TTL: Duration = Duration::from_hours(6);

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
    let listed_ids = required_ids.clone();
    let mut expected_ids: HashMap<_, _> = listing.iter().cloned().collect();
    let mut pending_ids: BTreeMap<_, _> = listing.into_iter().collect();
    selection.add_named_repositories(&mut pending_ids)?;
    // A rename between the listings of two shards does not change the id. Every shard reports a diverged repository.
    required_ids.retain(|id| shard.contains_key(id));
    pending_ids.retain(|name, id| match selection.names_repository(name) {
        true => shard.contains_key(name.as_str()),
        false => id.is_empty() || shard.contains_key(id),
    });
    let clocks = &Clocks::measure_cluster(client)?;
    let former_names = &FormerNames::new(client, export_directory, clocks)?;
    let volumes = VolumeRecords::from_environment();
    volumes.check_mounted(export_directory)?;
    let directory_lock = DirectoryLock::lock_directory(export_directory)?;
    if let Err(error) = volumes.record_volume(export_directory) {
        eprintln!("warning: a later export will not detect that this volume is unmounted: {error:#}");
    }
    // A killed run must not leave repositories without the revocations. The last step reports a failure.
    _ = export_revocations(client, export_directory, &directory_lock, clocks);
    // The repository that was exported, or has failed, under each name.
    let (processed_ids, mut result) = (Mutex::new(HashMap::new()), Ok(()));
    let former_ids = &Mutex::new(HashSet::new());
    let export_if_present = |(name, listed_id): &(RepositoryName, String), bar: &ProgressBar| {
        let result = Export { client, arguments, clocks, name, bar, former_ids, former_names }
            .export_repository(&directory_lock);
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

        // Another shard may have exported such a repository before its rename, and only under the name that it has lost.
        required_ids.extend(former_ids.lock().drain().filter(|id| listed_ids.contains(id)));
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
    expected_ids.extend(processed_ids.into_inner());
    let has_failure = result.is_err();
    result = result.and(former_names.update_tombstones(
        &directory_lock,
        &selection.selectors,
        &expected_ids,
        has_failure,
    ));
    // The lock does not prevent a lazy unmount.
    volumes.check_mounted(export_directory)?;
    result.and(export_revocations(client, export_directory, &directory_lock, clocks))
}

/// The newest generation of a name. Its whole chain has valid checksums.
struct PreviousExport {
    chain: Chain,
    refs: RefMap,
    /// A tombstone is never removed, so a repository that has its name again needs a new generation.
    has_tombstone: bool,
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
            && !self.has_tombstone
            && !self.chain.get_last().has_unlisted_bundle
            // A generation without a parent has only what its refs reach.
            && (manifest.parent.is_none() || self.has_erasure_version(description))
    }
}

/// Returns whether a generation without a parent may avoid `error`. The request for an increment is larger by its haves.
fn needs_new_chain(error: &anyhow::Error) -> bool {
    is_verification_failure(error) || error.to_string().contains(" max_request_size=")
}

fn is_file_system_failure(error: &anyhow::Error) -> bool {
    error.is::<std::io::Error>() || matches!(error.downcast_ref(), Some(refquorum_git::Error::Io(_)))
}

/// The export of the repository that has `name`.
struct Export<'a> {
    client: &'a Client,
    arguments: &'a ExportArguments,
    clocks: &'a Clocks,
    name: &'a RepositoryName,
    bar: &'a ProgressBar,
    /// Receives the ids that have a generation under `name`, if there are other shards.
    former_ids: &'a Mutex<HashSet<String>>,
    former_names: &'a FormerNames<'a>,
}

impl Export<'_> {
    /// Returns the id of the repository, and the outcome.
    fn export_repository(&self, directory_lock: &DirectoryLock) -> Result<(String, Outcome)> {
        let store = GenerationStore::new(&self.arguments.export_directory, self.name);
        let writer = store.lock_store(directory_lock, self.bar)?;
        writer.migrate_legacy_export().context("cannot move the files of an earlier release")?;
        if self.arguments.shard.has_siblings() {
            let read_id = |number| store.read_generation(number).ok()?.manifest.id;
            let ids: HashSet<_> = store.list_numbers()?.into_iter().filter_map(read_id).collect();
            self.former_ids.lock().extend(ids);
        }
        let (newest_name, previous) = (store.read_recorded_name(), self.read_previous_export(&store)?);
        // The requests of an attempt use a token that is bound to one repository, so a rename cannot mix two.
        let export_from_url = |url: &str| {
            let reader = self.client.create_repository_reader(self.name, READER_TOKEN_TTL)?;
            let description = self.read_description(&reader)?;
            let refs = reader.list_refs(self.name)?;
            // These errors do not depend on the node, so they are the result of a successful attempt.
            let result = check_transfer_finished(&description).and_then(|()| {
                ensure!(
                    newest_name == *self.name
                        || previous.as_ref().is_some_and(|previous| previous.has_id(&description)),
                    "{} is the export of {newest_name}, because the file system ignores letter case: export one of \
                     them to another directory",
                    store.directory.display()
                );
                Ok(())
            });
            let is_unchanged =
                previous.as_ref().is_some_and(|previous| previous.has_state(self.name, &description, &refs));
            if is_unchanged || result.is_err() {
                return Ok(result.map(|()| (description, refs, None)));
            }
            self.confirm_description(&reader, &description)?;
            if let Err(error) = self.former_names.prepare_generation(&writer, self.name, &description) {
                return Ok(Err(error));
            }
            let write_generation =
                |parent| self.write_generation(&writer, &reader, url, &description, &refs, parent);
            let parent = previous.as_ref().filter(|previous| previous.is_extensible(&description));
            let number = match write_generation(parent) {
                Err(error) if parent.is_some() && needs_new_chain(&error) => {
                    self.bar
                        .suspend(|| eprintln!("the export of {} starts a new chain: {error:#}", self.name));
                    write_generation(None)
                }
                result => result,
            };
            Ok(Ok((description, refs, Some(number.context("cannot write the generation")?))))
        };
        let is_retryable =
            |error: &anyhow::Error| !is_missing_repository(error) && !is_file_system_failure(error);
        let (description, refs, new_number) =
            self.client.run_with_failover(is_retryable, export_from_url)??;
        if let Some(previous) = previous.as_ref().filter(|_| new_number.is_none())
            && let Some(cluster_id) = &self.former_names.cluster_id
            && let Err(error) = writer.record_cluster(previous.chain.get_last(), cluster_id)
        {
            self.bar.suspend(|| {
                eprintln!("warning: no export will record a deletion of {}: {error:#}", self.name)
            });
        }
        self.former_names.record_export(self.name, &description.id);
        let number = new_number.or(previous.map(|previous| previous.chain.get_last().number)).unwrap_or(0);
        let mut defects = describe_unclonable_refs(self.client, self.name, false)?;
        let invalid_names = RefListing::from_refs(&refs).invalid_names;
        defects.extend(invalid_names.iter().map(|name| format!("{name}: invalid ref name")));
        let outcome = match defects.is_empty() {
            true => {
                let status = if new_number.is_some() { "exported" } else { "unchanged" };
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

    fn read_description(&self, reader: &Client) -> Result<RepositoryDescription> {
        reader.get_json(&format!("repos/{}", self.name))
    }

    /// Returns `None` if the newest generation is damaged, so that the export starts a new chain.
    fn read_previous_export(&self, store: &GenerationStore) -> Result<Option<PreviousExport>> {
        let Some(number) = store.list_numbers()?.pop() else { return Ok(None) };
        let result = store.read_chain(number).and_then(|chain| {
            chain.verify_bundles()?;
            let has_tombstone = !matches!(store.read_tombstone(number), Ok(None));
            Ok(PreviousExport { refs: chain.read_refs()?, chain, has_tombstone })
        });
        if let Err(error) = &result {
            self.bar
                .suspend(|| eprintln!("generation {number} of {} cannot be restored: {error:#}", self.name));
        }
        Ok(result.ok())
    }

    /// Checks that `description` was valid when the refs were listed.
    fn confirm_description(&self, reader: &Client, description: &RepositoryDescription) -> Result<()> {
        let current = self.read_description(reader)?;
        ensure!(
            current.id == description.id && current.settings == description.settings,
            "the repository or its default branch has changed during the listing of its refs"
        );
        // A restore changes the settings before the refs, and may have finished since the listing of those.
        ensure!(
            current.settings_version == description.settings_version,
            "the repository's settings_version has changed during the listing of its refs"
        );
        Ok(())
    }

    /// Returns the number of the new generation.
    fn write_generation(
        &self,
        writer: &StoreWriter,
        reader: &Client,
        url: &str,
        description: &RepositoryDescription,
        refs: &RefMap,
        parent: Option<&PreviousExport>,
    ) -> Result<u64> {
        let (name, bar, object_format) = (self.name, self.bar, description.settings.object_format);
        let haves = &parent.map(|parent| parent.chain.read_exported_oids()).transpose()?.unwrap_or_default();
        let empty_refs = RefMap::new();
        let parent_refs = parent.map_or(&empty_refs, |parent| &parent.refs);
        let fetch = Fetch { client: reader, url, name, object_format, haves, bar };
        let contents =
            BundleContents { fetch, default_branch: &description.settings.default_branch, refs, parent_refs };
        writer.add_generation(|directory| {
            let bundle = contents.write_bundle(directory)?;
            // Without a bundle, every value is one of the parent, whose export has verified it.
            if let Some(bundle) = &bundle {
                let old_bundles = parent.into_iter().flat_map(|parent| parent.chain.iterate_bundles());
                let bundles = old_bundles.chain([(directory, bundle)]).collect();
                ChainObjects { bundles, object_format, transfer: &self.arguments.transfer, bar }
                    .verify_objects(refs, parent.is_none())?;
            }
            let ref_changes = Some(write_ref_changes(directory, parent_refs, refs)?);
            let parent_generation = parent.map(|parent| parent.chain.get_last());
            let manifest = Manifest {
                format_version: FORMAT_VERSION,
                name: Some(self.name.to_string()),
                id: Some(description.id.clone()),
                cluster_id: self.former_names.cluster_id.clone(),
                settings: description.settings.clone(),
                recorded_settings: RecordedSettings::from_description(description),
                erasure_version: description.erasure_version.clone(),
                completed_at: self.clocks.read_latest_time(),
                earliest_completed_at: self.clocks.read_confirmed_time().unwrap_or(UNIX_EPOCH),
                parent: parent_generation.map(|parent| parent.number),
                parent_xxh3_128: parent_generation.and_then(|parent| parent.manifest_xxh3_128.clone()),
                has_predecessor: !writer.store.list_numbers()?.is_empty(),
                ref_changes,
                all_refs_xxh3_128: Some(compute_refs_checksum(refs)),
                bundles: Vec::from_iter(bundle),
            };
            manifest.write_file(directory)
        })
    }
}
