//! Imports repositories. A second run compares the refs and sends what is missing.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use refquorum_config::read_text;
use refquorum_types::RepositoryName;
use serde_json::json;

use super::checkpoint::{Checkpoint, CheckpointState};
use super::fast_forward::{check_no_reverted_push, merge_refs};
use super::fsck::describe_fsck_findings;
use super::git::{GitCommand, Head, RefListing, UNKNOWN_BRANCH, list_source, list_source_refs};
use super::loose_refs::LooseRefs;
use super::marker::{TransferKind, TransferMarker, check_transfer_finished};
use super::omissions::{describe_lfs_omission, describe_ref_omissions};
use super::push::{ObjectSource, Push, is_fsck_rejection, is_push_retryable, is_rejected_with};
use super::recorded_settings::RecordedSettings;
use super::source::{Source, parse_source_list};
use super::upload::{Upload, is_staging_ref};
use super::{TransferArguments, is_path_present, version_6};
use crate::bulk::Outcome;
use crate::client::{Client, RefMap, RepositoryDescription, RepositorySettings};
use crate::output::Output;
use crate::repository::parse_object_format;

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
    /// Update an existing repository by new refs and fast-forwards, and keep the refs that the source lacks
    #[arg(long, conflicts_with = "overwrite")]
    fast_forward: bool,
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
    /// The settings that the repository gets after its refs. `None` leaves them unchanged.
    pub recorded_settings: Option<&'a RecordedSettings>,
    pub kind: TransferKind,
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
                recorded_settings: None,
                kind: if arguments.fast_forward { TransferKind::FastForward } else { TransferKind::Import },
            }
            .import_source(source)
        },
    )
}

impl Import<'_> {
    fn import_source(&self, source: &Source) -> Result<Outcome> {
        let loose_refs = LooseRefs::read_source(source, self.bar)?;
        let (source_listing, head) = list_source(source, self.bar)?;
        self.check_ref_names(&source_listing)?;
        let default_branch = select_default_branch(source, &head, &source_listing.refs);
        let listed_at = Instant::now();
        // Equal oids have the same object format.
        if let Some(branch) = default_branch.as_ref().filter(|_| !source_listing.refs.is_empty())
            && self.is_imported(&source_listing.refs, |settings| settings.default_branch == *branch)?
        {
            let mut omissions = describe_ref_omissions(&source_listing, &head, branch);
            omissions.extend(loose_refs.check_listing(&source_listing)?);
            let checkpoint = Checkpoint::new(&source_listing.refs, listed_at);
            self.renew_checkpoint(&checkpoint, self.kind == TransferKind::FastForward)?;
            return Ok(build_outcome(false, &source_listing.refs).with_omissions(omissions));
        }
        let directory = self.destination.transfer.create_clone_directory()?;
        let clone = directory.path();
        self.clone_source(source, clone)?;
        ensure!(
            !is_path_present(&clone.join("shallow"))?,
            "the source is shallow: run `git fetch --unshallow` in it"
        );
        let mut listing = RefListing {
            symbolic_targets: source_listing.symbolic_targets,
            ..list_source_refs(&Source::from_path(clone)?, self.bar)?
        };
        // The clone lacks the names that Git itself rejects.
        listing.invalid_names.extend(source_listing.invalid_names);
        listing.invalid_names.sort();
        listing.invalid_names.dedup();
        self.check_ref_names(&listing)?;
        let settings = self.read_settings(clone, default_branch, &listing.refs)?;
        let mut omissions = describe_ref_omissions(&listing, &head, &settings.default_branch);
        omissions.extend(loose_refs.check_listing(&listing)?);
        // The search precedes the upload, because a repeated run does not clone a complete repository.
        let lfs_omission = describe_lfs_omission(clone, &listing.refs, self.bar);
        omissions.extend(lfs_omission.context("cannot search for Git LFS pointers")?);
        let warnings = describe_fsck_findings(clone, &listing.refs, self.bar)?;
        Ok(self
            .import_objects(ObjectSource::Clone(clone), &settings, &listing.refs)?
            .with_omissions(omissions)
            .with_warnings(warnings))
    }

    /// With `is_forced`, it also renews an equal checkpoint, so that the next run is within `retention` of it.
    fn renew_checkpoint(&self, checkpoint: &Checkpoint, is_forced: bool) -> Result<()> {
        let description = self.client.get_json(&format!("repos/{}", self.name))?;
        if let Some(state) = CheckpointState::read_state(self.client, self.name, &description)?
            && (is_forced || !checkpoint.is_recorded(&state))
        {
            checkpoint.write_with_settings(self.client, self.name, state, serde_json::Map::new())?;
        }
        Ok(())
    }

    /// Returns whether the repository is complete, and has `refs`, the recorded settings and the expected settings.
    pub fn is_imported(
        &self,
        refs: &RefMap,
        is_expected: impl Fn(&RepositorySettings) -> bool,
    ) -> Result<bool> {
        let has_settings = self.client.find_description(self.name)?.is_some_and(|existing| {
            is_expected(&existing.settings)
                && self.recorded_settings.is_none_or(|recorded| recorded.is_restored(&existing))
                && check_transfer_finished(&existing).is_ok()
        });
        Ok(has_settings && *refs == self.client.list_refs(self.name)?)
    }

    /// Gives the repository each origin of the exported one.
    pub fn add_origins(&self, description: &RepositoryDescription) -> Result<()> {
        let Some(settings) = self.recorded_settings else { return Ok(()) };
        let origin_ids = settings.origin_id.iter().chain(&settings.added_origin_ids);
        for origin_id in origin_ids.filter(|origin_id| !description.has_origin(origin_id)) {
            match self.client.update_settings(self.name, &json!({"origin_id": origin_id})) {
                // The cluster version is below 8.
                Err(error) if is_rejected_with(&error, "origin_id") => break,
                result => drop(result?),
            }
        }
        Ok(())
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

    /// Makes the repository equal to `settings` and `refs`, whose objects are in `source`.
    pub fn import_objects(
        &self,
        source: ObjectSource,
        settings: &RepositorySettings,
        refs: &RefMap,
    ) -> Result<Outcome> {
        let Self { client, name, bar, recorded_settings, kind, .. } = *self;
        let is_fast_forward = kind == TransferKind::FastForward;
        let marker = TransferMarker {
            client,
            name,
            settings,
            recorded_settings,
            kind,
            overwrite: self.destination.overwrite,
        };
        let is_created = self.prepare_destination(&marker)?;
        let (mut has_changed, mut kept_names) = (is_created, Vec::new());
        let mut may_create_refs = is_created || self.destination.overwrite;
        let mut upload_refs = |url: &str| {
            let (listed_at, remote_refs) = (Instant::now(), client.list_refs(name)?);
            let target_refs = &self.select_target_refs(source, &remote_refs, refs)?;
            kept_names = target_refs.keys().filter(|name| !refs.contains_key(*name)).cloned().collect();
            let description = marker.read_description()?;
            if is_fast_forward && !is_created {
                check_no_reverted_push(self, &description, source, &remote_refs, refs)?;
            } else if !may_create_refs {
                check_no_reverted_push(self, &description, source, &remote_refs, refs)
                    .context("the repository exists, and lacks a ref of the source: pass --overwrite to create it anyway")?;
            }
            self.add_origins(&description)?;
            // A concurrent push can make every repetition of a fast-forward fail, which would leave a mark, and so stop
            // the exports.
            let is_atomic = !marker.can_mark_repository(&description)
                || (is_fast_forward
                    && !remote_refs.is_empty()
                    && check_transfer_finished(&description).is_ok());
            if remote_refs != *target_refs && !is_atomic {
                // The ref history must cover a resumption only from here on.
                if !may_create_refs {
                    self.renew_checkpoint(&Checkpoint::new(&remote_refs, listed_at), true)?;
                }
                marker.mark_repository(&description, remote_refs.is_empty())?;
                may_create_refs = true;
            }
            has_changed |= remote_refs != *target_refs || description.settings != *settings;
            let remote_default_branch = description.settings.default_branch;
            let default_branch = marker.select_upload_branch(&remote_default_branch);
            let push = Push { client, url, name, object_format: settings.object_format, source, bar };
            let mut upload = Upload { push, remote_refs, remote_default_branch };
            match is_atomic {
                true => upload.upload_refs_atomically(target_refs)?,
                false => upload.upload_refs(target_refs, default_branch)?,
            }
            Ok(Checkpoint::new(target_refs, listed_at))
        };
        let result = match client.run_with_failover(is_push_retryable, &mut upload_refs) {
            // The setting adds checks to each later push, so only a repository that needs it gets it.
            Err(error) if is_fsck_rejection(&error) => client
                .update_settings(name, &json!({"allow_fsck_errors": true}))
                .with_context(|| format!("{error}; cannot set allow_fsck_errors"))
                .and_then(|_| client.run_with_failover(is_push_retryable, &mut upload_refs)),
            result => result,
        };
        let checkpoint = result.map_err(|error| match is_created {
            true => error.context("the new repository stays unfinished until the command is repeated or `repo delete` removes it"),
            false => error,
        })?;
        // After a fast-forward, clients may already have pushed again.
        if !is_fast_forward && let Some(name) = find_difference(refs, &client.list_refs(name)?) {
            bail!("{name} differs from the source after the push");
        }
        has_changed |= marker.finish_transfer(&checkpoint)?;
        let warning = (kept_names.first())
            .map(|name| format!("kept {} refs that the source lacks, such as {name}", kept_names.len()));
        Ok(build_outcome(has_changed, refs).with_warnings(Vec::from_iter(warning)))
    }

    pub fn check_ref_names(&self, listing: &RefListing) -> Result<()> {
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
    fn prepare_destination(&self, marker: &TransferMarker) -> Result<bool> {
        let Some(description) = self.client.find_description(self.name)? else {
            return marker.create_marked_repository().map(|()| true);
        };
        marker.check_no_restore(&description)?;
        // An import and a restore set the same marker branch.
        ensure!(
            self.kind != TransferKind::FastForward
                || version_6::find_marker_branch(&description.settings.default_branch).is_none(),
            "an import or restore of this repository has not finished: repeat that command, without --fast-forward"
        );
        let (existing, settings) = (description.settings, marker.settings);
        ensure!(
            existing.object_format == settings.object_format,
            "the repository exists with {}, but the source has {}: delete it first",
            existing.object_format.as_str(),
            settings.object_format.as_str()
        );
        ensure!(
            existing.default_branch == marker.select_upload_branch(&existing.default_branch)
                || self.destination.overwrite,
            "the repository exists with default branch {}, but the source has {}: pass --overwrite to replace it",
            existing.default_branch,
            settings.default_branch
        );
        Ok(false)
    }

    /// Returns the refs that the repository gets. Fails if the options do not permit that change of `remote_refs`.
    fn select_target_refs(
        &self,
        source: ObjectSource,
        remote_refs: &RefMap,
        source_refs: &RefMap,
    ) -> Result<RefMap> {
        if self.kind == TransferKind::FastForward {
            return merge_refs(source.prepare_clone(self.bar)?, remote_refs, source_refs, self.bar);
        }
        if let Some(name) = find_difference(remote_refs, source_refs).filter(|_| !self.destination.overwrite)
        {
            bail!(
                "the repository exists, and its {name} differs from the source: pass --overwrite to replace it"
            );
        }
        Ok(source_refs.clone())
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
fn select_default_branch(source: &Source, head: &Head, refs: &RefMap) -> Option<String> {
    let is_bundle = source.is_bundle();
    let branch = match head {
        Head::Absent => return None,
        Head::Branch(branch) => return Some(branch.clone()),
        Head::Oid(head_oid) => find_usual_branch(refs, |oid| is_bundle && oid == head_oid),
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

pub(super) fn build_outcome(has_changed: bool, refs: &RefMap) -> Outcome {
    Outcome::from_success(if has_changed { "imported" } else { "unchanged" }, format!("{} refs", refs.len()))
}
