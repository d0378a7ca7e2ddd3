//! Imports repositories. It keeps no state: a second run compares the refs and sends what is missing.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use refquorum_config::read_text;
use refquorum_types::RepositoryName;

use super::TransferArguments;
use super::git::{GitCommand, Head, RefListing, UNKNOWN_BRANCH, list_source, list_source_refs};
use super::push::{Push, is_push_retryable};
use super::source::{Source, parse_source_list};
use super::upload::{Upload, is_staging_ref};
use crate::bulk::Outcome;
use crate::client::{Client, RefMap, RepositoryDescription, RepositorySettings};
use crate::output::Output;
use crate::repository::parse_object_format;

/// Limits nothing, but tells an interrupted restore from a repository whose limit was removed after its restore.
pub(super) const PENDING_SIZE_LIMIT: u64 = i64::MAX as u64;
/// The default branch of a repository that a restore has created, until it has its refs.
pub(super) const PENDING_BRANCH: &str = "restore-in-progress";

pub(super) fn is_restore_unfinished(description: &RepositoryDescription) -> bool {
    description.settings.default_branch == PENDING_BRANCH
        || description.max_stored_size == Some(PENDING_SIZE_LIMIT)
}

#[derive(clap::Args)]
pub struct ImportArguments {
    #[arg(value_name = "OWNER/NAME", value_parser = RepositoryName::parse_str)]
    #[arg(required_unless_present = "list_file", requires = "source")]
    name: Option<RepositoryName>,
    /// A path, a bundle or a Git URL
    source: Option<String>,
    /// A file with one `OWNER/NAME SOURCE` per line. Relative paths resolve against its directory
    #[arg(long = "list", value_name = "FILE", conflicts_with = "name")]
    list_file: Option<PathBuf>,
    #[command(flatten)]
    destination: DestinationArguments,
}

#[derive(clap::Args)]
pub(super) struct DestinationArguments {
    /// Make an existing repository equal to its source, by forced updates, deletions of refs and a change of the
    /// default branch
    #[arg(long)]
    pub overwrite: bool,
    /// Omit refs whose names the cluster does not accept, such as refs/stash, instead of failing
    #[arg(long)]
    skip_invalid_refs: bool,
    #[command(flatten)]
    pub transfer: TransferArguments,
}

/// The import of one repository.
pub(super) struct Import<'a> {
    pub client: &'a Client,
    pub name: &'a RepositoryName,
    pub destination: &'a DestinationArguments,
    pub bar: &'a ProgressBar,
    /// The caller sets a size limit afterwards, so a repository with [`PENDING_BRANCH`] and without one first gets [`PENDING_SIZE_LIMIT`].
    pub precedes_limit: bool,
    /// The `max_stored_size` that the caller sets afterwards, if any. An existing repository gets [`PENDING_SIZE_LIMIT`]
    /// before its refs change, with `--overwrite`, or if it is empty and neither it nor the export has a limit.
    pub recorded_limit: Option<Option<u64>>,
    /// A new repository first gets [`PENDING_BRANCH`].
    pub is_restore: bool,
}

pub(crate) fn import_repositories(
    client: &Client,
    output: Output,
    arguments: &ImportArguments,
) -> Result<()> {
    let entries = match (&arguments.list_file, &arguments.name, &arguments.source) {
        (Some(path), ..) => parse_source_list(&read_text(path)?, path.parent().unwrap_or(path))
            .with_context(|| format!("invalid file {}", path.display()))?,
        (None, Some(name), Some(source)) => vec![(name.clone(), Source::parse_str(source, Path::new("."))?)],
        _ => bail!("expected OWNER/NAME SOURCE, or --list"),
    };
    let destination = &arguments.destination;
    destination.transfer.parallelism.process_repositories(
        output,
        &entries,
        |(name, _)| name,
        |(name, source), bar| {
            Import {
                client,
                name,
                destination,
                bar,
                precedes_limit: false,
                recorded_limit: None,
                is_restore: false,
            }
            .import_source(source, None, || Ok(()))
        },
    )
}

impl Import<'_> {
    /// Without `settings`, the default branch and the object format are those of `source`.
    /// `check_source` runs after the last read of `source`, and before the first change of the repository.
    pub fn import_source(
        &self,
        source: &Source,
        settings: Option<RepositorySettings>,
        check_source: impl FnOnce() -> Result<()>,
    ) -> Result<Outcome> {
        let (listing, head) = list_source(source, self.bar)?;
        self.check_ref_names(&listing)?;
        let default_branch = select_default_branch(source, head, &listing.refs);
        if let Some(existing) = self.client.find_description(self.name)? {
            // Equal oids have the same object format.
            let has_same_settings = match &settings {
                Some(settings) => *settings == existing.settings,
                None => {
                    !listing.refs.is_empty()
                        && default_branch.as_ref() == Some(&existing.settings.default_branch)
                }
            };
            if has_same_settings && listing.refs == self.client.list_refs(self.name)? {
                check_source()?;
                return Ok(Outcome::from_success("unchanged", describe_listing(&listing)));
            }
        }
        let directory = self.destination.transfer.create_clone_directory()?;
        let clone = directory.path();
        self.clone_source(source, clone)?;
        check_source()?;
        ensure!(!clone.join("shallow").exists(), "the source is shallow: run `git fetch --unshallow` in it");
        let listing = list_source_refs(&Source::from_path(clone)?, self.bar)?;
        self.check_ref_names(&listing)?;
        let settings =
            settings.map_or_else(|| self.read_settings(clone, default_branch, &listing.refs), Ok)?;
        self.import_clone(clone, &settings, &listing)
    }

    fn clone_source(&self, source: &Source, clone: &Path) -> Result<()> {
        let run_clone = |source| {
            GitCommand::start_clone().with_source(source).with_argument(clone).run_command(self.bar).map(drop)
        };
        if !source.is_bundle() {
            return run_clone(source);
        }
        // Git prefers `PATH.bundle` and `PATH.git` to `PATH`, so it gets a path without such neighbors.
        let directory = self.destination.transfer.create_clone_directory()?;
        let link = directory.path().join("source");
        std::os::unix::fs::symlink(&source.location, &link)?;
        run_clone(&Source::from_path(&link)?)
    }

    pub fn import_empty(&self, settings: &RepositorySettings) -> Result<Outcome> {
        // Without refs, nothing reads the clone.
        self.import_clone(Path::new(""), settings, &RefListing::default())
    }

    fn import_clone(
        &self,
        clone: &Path,
        settings: &RepositorySettings,
        listing: &RefListing,
    ) -> Result<Outcome> {
        let is_created = self.prepare_destination(settings)?;
        let (client, name, object_format, bar) = (self.client, self.name, settings.object_format, self.bar);
        let mut has_changed = is_created;
        client.run_with_failover(is_push_retryable, |url| {
            let remote_refs = client.list_refs(name)?;
            self.check_remote_refs(&remote_refs, &listing.refs)?;
            let description: RepositoryDescription = client.get_json(&format!("repos/{name}"))?;
            let is_starting = description.settings.default_branch == PENDING_BRANCH;
            let needs_pending_limit = match description.max_stored_size {
                None if is_starting => self.precedes_limit,
                Some(PENDING_SIZE_LIMIT) => false,
                limit => {
                    let is_unused = remote_refs.is_empty() && limit.is_none();
                    let may_set_limit = |recorded: Option<u64>| {
                        self.destination.overwrite || (is_unused && recorded.is_none())
                    };
                    remote_refs != listing.refs && self.recorded_limit.is_some_and(may_set_limit)
                }
            };
            if needs_pending_limit {
                client.set_size_limit(name, Some(PENDING_SIZE_LIMIT))?;
            }
            has_changed |= remote_refs != listing.refs || description.settings != *settings;
            let push = Push { client, url, name, object_format, clone, bar };
            Upload { push, remote_refs, remote_default_branch: description.settings.default_branch }
                .upload_refs(&listing.refs, &settings.default_branch)
        })?;
        if let Some(name) = find_difference(&listing.refs, &client.list_refs(name)?) {
            bail!("{name} differs from the source after the push");
        }
        Ok(Outcome::from_success(
            if has_changed { "imported" } else { "unchanged" },
            describe_listing(listing),
        ))
    }

    fn check_ref_names(&self, listing: &RefListing) -> Result<()> {
        if let Some(name) = listing.invalid_names.first().filter(|_| !self.destination.skip_invalid_refs) {
            bail!("the cluster does not accept the ref name {name}: rename it, or pass --skip-invalid-refs");
        }
        Ok(())
    }

    fn read_settings(
        &self,
        clone: &Path,
        default_branch: Option<String>,
        refs: &RefMap,
    ) -> Result<RepositorySettings> {
        let read_output = |subcommand, option| {
            GitCommand::new(subcommand, &[option]).with_repository(clone).read_text(self.bar)
        };
        let object_format = parse_object_format(&read_output("rev-parse", "--show-object-format")?)?;
        // Only a clone learns the branch of an unborn `HEAD`.
        let mut default_branch =
            default_branch.map_or_else(|| read_output("branch", "--show-current"), Ok)?;
        if default_branch.is_empty() || default_branch == UNKNOWN_BRANCH {
            default_branch = find_usual_branch(refs, |_| true).unwrap_or("main").into();
        }
        Ok(RepositorySettings { default_branch, object_format })
    }

    /// Creates the repository, or checks its settings. Returns whether it has created it.
    fn prepare_destination(&self, settings: &RepositorySettings) -> Result<bool> {
        let Some(existing) = self.client.find_description(self.name)?.map(|description| description.settings)
        else {
            let branch = if self.is_restore { PENDING_BRANCH } else { &settings.default_branch };
            // The cluster would strip a prefix `refs/heads/` of the short name.
            let default_branch = format!("refs/heads/{branch}");
            let settings = RepositorySettings { default_branch, ..*settings };
            return self.client.create_repository(self.name, &settings).map(|_| true);
        };
        ensure!(
            existing.object_format == settings.object_format,
            "the repository exists with {}, but the source has {}: delete it first",
            existing.object_format.as_str(),
            settings.object_format.as_str()
        );
        ensure!(
            [&settings.default_branch, PENDING_BRANCH].contains(&&*existing.default_branch)
                || self.destination.overwrite,
            "the repository exists with default branch {}, but the source has {}: pass --overwrite to replace it",
            existing.default_branch,
            settings.default_branch
        );
        Ok(false)
    }

    /// Checks that `remote_refs` are a part of `source_refs`, or that `--overwrite` can make them equal.
    fn check_remote_refs(&self, remote_refs: &RefMap, source_refs: &RefMap) -> Result<()> {
        if let Some(name) = find_difference(remote_refs, source_refs).filter(|_| !self.destination.overwrite)
        {
            bail!(
                "the repository exists, and its {name} differs from the source: pass --overwrite to replace it"
            );
        }
        Ok(())
    }
}

/// Returns `main`, else `master`, else the first of the branches for whose oid `is_candidate` holds.
fn find_usual_branch(refs: &RefMap, is_candidate: impl Fn(&String) -> bool) -> Option<&str> {
    let usual_refs =
        ["refs/heads/main", "refs/heads/master"].into_iter().filter_map(|name| refs.get_key_value(name));
    let candidates = usual_refs.chain(refs).filter(|(_, oid)| is_candidate(oid));
    candidates.filter_map(|(name, _)| name.strip_prefix("refs/heads/")).next()
}

/// Returns `None` if the source advertises no `HEAD`.
fn select_default_branch(source: &Source, head: Head, refs: &RefMap) -> Option<String> {
    let is_bundle = source.is_bundle();
    let branch = match head {
        Head::Absent => return None,
        Head::Branch(branch) => return Some(branch),
        Head::Oid(head_oid) => find_usual_branch(refs, |oid| is_bundle && *oid == head_oid),
    };
    Some(branch.or_else(|| find_usual_branch(refs, |_| true)).unwrap_or("main").into())
}

/// Returns the first ref of `subset`, other than a staging ref, that is absent from `refs` or has another oid there.
fn find_difference<'a>(subset: &'a RefMap, refs: &RefMap) -> Option<&'a str> {
    subset
        .iter()
        .find(|(name, oid)| refs.get(*name) != Some(oid) && !is_staging_ref(name, oid))
        .map(|(name, _)| name.as_str())
}

fn describe_listing(listing: &RefListing) -> String {
    match listing.invalid_names.as_slice() {
        [] => format!("{} refs", listing.refs.len()),
        names => format!("{} refs, skipped {}", listing.refs.len(), names.join(" ")),
    }
}
