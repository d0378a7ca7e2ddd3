//! Writes and restores an export directory.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use refquorum_types::RepositoryName;
use tempfile::{TempDir, TempPath};

use super::TransferArguments;
use super::export_files::{ExportFiles, Metadata, compute_checksum};
use super::export_locks::{DirectoryLock, LOCK_DIRECTORY};
use super::git::{GitCommand, RefListing, list_source_refs};
use super::import::{DestinationArguments, Import, PENDING_SIZE_LIMIT, is_restore_unfinished};
use super::revocations::{export_revocations, restore_revocations};
use super::source::Source;
use crate::bulk::{Outcome, Selection};
use crate::client::{Client, RepositoryDescription, allow_missing_repository, is_missing_repository};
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
    #[command(flatten)]
    transfer: TransferArguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[arg(value_name = "EXPORT_DIR")]
    export_directory: PathBuf,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    destination: DestinationArguments,
}

/// Lists the repositories again after a pass, until each of the first listing is exported or no longer exists.
pub(crate) fn export_repositories(
    client: &Client,
    output: Output,
    arguments: &ExportArguments,
) -> Result<()> {
    let ExportArguments { export_directory, selection, transfer } = arguments;
    let listing = selection.list_owned_ids(client)?;
    let mut required_ids: HashSet<_> = listing.iter().map(|(_, id)| id.clone()).collect();
    // A diverged repository has no id. The first pass reports it.
    required_ids.remove("");
    let mut pending_ids: BTreeMap<_, _> = listing.into_iter().collect();
    selection.add_named_repositories(&mut pending_ids)?;
    let directory_lock = DirectoryLock::lock_directory(export_directory).with_context(|| {
        format!("cannot create or lock {}", export_directory.join(LOCK_DIRECTORY).display())
    })?;
    // A killed run must not leave repositories without the revocations. The last step reports a failure.
    _ = export_revocations(client, export_directory, &directory_lock);
    // The repository that was exported, or has failed, under each name.
    let (processed_ids, mut result) = (Mutex::new(HashMap::new()), Ok(()));
    let export_if_present = |(name, listed_id): &(RepositoryName, String), bar: &ProgressBar| {
        let result = Export { client, arguments, name, bar }.export_repository(&directory_lock);
        let is_named = selection.selectors.iter().any(|selector| selector.as_str() == name.as_str());
        let result = if is_named { result.map(Some) } else { allow_missing_repository(result) };
        let record_id = |id: &String| _ = processed_ids.lock().insert(name.clone(), id.clone());
        let Some((id, outcome)) = result.inspect_err(|_| record_id(listed_id))? else {
            // The rename may have followed the replacement of the files.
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
        // The entries of the owners' directories.
        File::open(export_directory)?.sync_all()?;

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
    result.and(export_revocations(client, export_directory, &directory_lock))
}

/// The export of the repository that has `name`.
struct Export<'a> {
    client: &'a Client,
    arguments: &'a ExportArguments,
    name: &'a RepositoryName,
    bar: &'a ProgressBar,
}

impl Export<'_> {
    /// Returns the id of the repository, and the outcome.
    fn export_repository(&self, directory_lock: &DirectoryLock) -> Result<(String, Outcome)> {
        let _lock = directory_lock.lock_item(self.name.as_str(), self.bar)?;
        let files = ExportFiles::new(&self.arguments.export_directory, self.name);
        // The requests of an attempt use a token that is bound to one repository, so a rename cannot mix two.
        let export_from_url = |url: &str| {
            let (reader, description) = self.open_reader()?;
            let listing = RefListing { refs: reader.list_refs(self.name)?, ..Default::default() };
            let is_unchanged = self.is_stored(&files, &description, &listing);
            let clone = (!is_unchanged).then(|| self.clone_repository(&reader, url)).transpose()?;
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
            Ok((description, listing, clone))
        };
        let (description, mut listing, clone) =
            self.client.run_with_failover(|error| !is_missing_repository(error), export_from_url)?;
        ensure!(
            !is_restore_unfinished(&description),
            "a restore of this repository has not finished, so it is not exported: repeat the restore, or set the \
             default branch and the size limit"
        );
        match &clone {
            // The clone is one atomic view, which may be later than the listing.
            Some(clone) => listing = self.write_files(&files, &description, clone.path())?,
            None => files.recover_files()?,
        }
        let mut defects = describe_unclonable_refs(self.client, self.name, false)?;
        defects.extend(listing.invalid_names.iter().map(|name| format!("{name}: invalid ref name")));
        let outcome = match defects.is_empty() {
            true => {
                let status = if clone.is_some() { "exported" } else { "unchanged" };
                Outcome::from_success(status, format!("{} refs", listing.refs.len()))
            }
            false => Outcome::from_failure(
                "unclonable",
                format!("the bundle is complete, but a restore would reject {}", defects.join("; ")),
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

    fn list_refs(&self, path: &Path) -> Result<RefListing> {
        list_source_refs(&Source::from_path(path)?, self.bar)
    }

    fn build_metadata(
        &self,
        description: &RepositoryDescription,
        bundle_xxh3_128: Option<String>,
    ) -> Metadata {
        Metadata {
            name: Some(self.name.to_string()),
            id: Some(description.id.clone()),
            settings: description.settings.clone(),
            max_stored_size: description.max_stored_size,
            has_bundle: bundle_xxh3_128.is_some(),
            bundle_xxh3_128,
        }
    }

    fn is_stored(
        &self,
        files: &ExportFiles,
        description: &RepositoryDescription,
        listing: &RefListing,
    ) -> bool {
        let Ok(stored) = files.read_metadata() else { return false };
        let list_stored_refs = || self.list_refs(files.find_bundle(&stored)?.path);
        stored == self.build_metadata(description, stored.bundle_xxh3_128.clone())
            && match stored.has_bundle {
                true => list_stored_refs().is_ok_and(|stored| stored.refs == listing.refs),
                false => listing.refs.is_empty(),
            }
    }

    fn clone_repository(&self, reader: &Client, url: &str) -> Result<TempDir> {
        let directory = self.arguments.transfer.create_clone_directory()?;
        let command = GitCommand::start_clone().with_cluster_url(reader, &format!("{url}/{}.git", self.name));
        command.with_argument(directory.path()).run_command(self.bar).map(|_| directory)
    }

    /// Returns the refs of `clone`.
    fn write_files(
        &self,
        files: &ExportFiles,
        description: &RepositoryDescription,
        clone: &Path,
    ) -> Result<RefListing> {
        let listing = self.list_refs(clone)?;
        let has_refs = !listing.refs.is_empty() || !listing.invalid_names.is_empty();
        let bundle = has_refs.then(|| self.write_bundle(files, clone, &listing)).transpose();
        let bundle = bundle.context("cannot write the bundle")?;
        let metadata = self.build_metadata(description, bundle.as_deref().map(compute_checksum).transpose()?);
        let is_superseded = |stored: &Metadata, stored_bundle: &Path| {
            let has_same_refs = || self.list_refs(stored_bundle).is_ok_and(|stored| stored == listing);
            !stored.has_bundle || (stored.settings == metadata.settings && has_same_refs())
        };
        files.replace_files(&metadata, bundle, is_superseded)?;
        Ok(listing)
    }

    fn write_bundle(&self, files: &ExportFiles, clone: &Path, listing: &RefListing) -> Result<TempPath> {
        let bundle = files.create_temporary_file()?;
        GitCommand::new("bundle", &["create", "--progress"])
            .with_repository(clone)
            // Git would omit `refs/heads/main` as ambiguous if `refs/heads/refs/heads/main` exists.
            .with_setting("core.warnAmbiguousRefs", "false")
            .with_argument(&bundle)
            .with_argument("--all")
            .run_command(self.bar)?;
        File::open(&bundle)?.sync_all()?;
        ensure!(self.list_refs(&bundle)? == *listing, "it does not have the refs of the repository");
        Ok(bundle)
    }
}

/// Returns the sorted names that have a metadata file or a bundle.
fn list_exported_names(export_directory: &Path) -> Result<Vec<RepositoryName>> {
    let mut names = Vec::new();
    for owner in fs::read_dir(export_directory)? {
        let owner = owner?;
        let owner_name = owner.file_name().to_string_lossy().into_owned();
        if !RepositoryName::is_valid_owner(&owner_name) || !owner.path().is_dir() {
            continue;
        }
        for file in fs::read_dir(owner.path())? {
            let path = format!("{owner_name}/{}", file?.file_name().to_string_lossy());
            let stem = path.strip_suffix(".json").or_else(|| path.strip_suffix(".bundle"));
            names.extend(stem.and_then(|stem| RepositoryName::parse_str(stem).ok()));
        }
    }
    names.sort();
    names.dedup();
    Ok(names)
}

pub(crate) fn restore_repositories(
    client: &Client,
    output: Output,
    arguments: &RestoreArguments,
) -> Result<()> {
    let RestoreArguments { export_directory, selection: Selection { selectors }, destination } = arguments;
    let directory_name = export_directory.display();
    let file_names =
        list_exported_names(export_directory).with_context(|| format!("cannot read {directory_name}"))?;
    ensure!(!file_names.is_empty(), "{directory_name} has no file OWNER/NAME.json");
    // Each is the name of a repository and that of its files.
    let get_names = |file_name: RepositoryName| {
        let files = ExportFiles::new(export_directory, &file_name);
        let name = files.read_metadata().ok().and_then(|metadata| files.find_other_case(&metadata));
        (name.unwrap_or_else(|| file_name.clone()), file_name)
    };
    let mut names: Vec<_> = file_names.into_iter().map(get_names).collect();
    names.sort_by_key(|(name, file_name)| (name.clone(), name != file_name));
    names.dedup_by(|later, earlier| later.0 == earlier.0);
    for selector in selectors {
        let has_match = names.iter().any(|(name, _)| selector.matches_name(name));
        ensure!(has_match, "{directory_name} has no export of {}", selector.as_str());
    }
    names.retain(|(name, _)| {
        selectors.is_empty() || selectors.iter().any(|selector| selector.matches_name(name))
    });
    // No revoked token may see a restored repository.
    restore_revocations(client, export_directory)?;
    let restore_repository = |(name, file_name): &(RepositoryName, RepositoryName), bar: &ProgressBar| {
        let files = ExportFiles::new(export_directory, file_name);
        let metadata = files.read_metadata()?;
        let import = Import {
            client,
            name,
            destination,
            bar,
            precedes_limit: metadata.max_stored_size.is_some(),
            recorded_limit: metadata.id.is_some().then_some(metadata.max_stored_size),
            is_restore: true,
        };
        let outcome = match metadata.has_bundle {
            true => {
                let bundle = files.find_bundle(&metadata)?;
                import.import_source(&Source::from_path(bundle.path)?, Some(metadata.settings), || {
                    bundle.check_unchanged()
                })
            }
            false => import.import_empty(&metadata.settings),
        }?;
        // The limit comes last, because the repository may have exceeded it before it was set.
        let limit = client.find_description(name)?.and_then(|description| description.max_stored_size);
        // Older exports have no id, and do not record the limit.
        if metadata.id.is_some() && limit != metadata.max_stored_size {
            ensure!(
                destination.overwrite || limit == Some(PENDING_SIZE_LIMIT),
                "the refs are restored, but max_stored_size differs from the export: pass --overwrite to replace it"
            );
            client.set_size_limit(name, metadata.max_stored_size)?;
            return Ok(Outcome { status: "imported", ..outcome });
        }
        Ok(outcome)
    };
    destination.transfer.parallelism.process_repositories(
        output,
        &names,
        |(name, _)| name,
        restore_repository,
    )
}
