//! Imports repositories. It keeps no state: a second run compares the refs and sends what is missing.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use refquorum_config::read_text;
use refquorum_types::RepositoryName;
use serde_json::{Value, json};
use ureq::http::Method;

use super::TransferArguments;
use super::git::{GitCommand, RefListing, list_source_refs};
use super::push::{Push, RefUpdate, is_push_retryable};
use super::source::{Source, parse_source_list};
use crate::bulk::Outcome;
use crate::client::{Client, RefMap, RepositorySettings};
use crate::output::Output;
use crate::repository::parse_object_format;

/// The refs in one push or transaction. An interrupted import resumes after its last complete push.
const BATCH_REF_COUNT: usize = 5000;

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
    /// Omit refs whose names the cluster does not accept, such as refs/stash, instead of failing
    #[arg(long)]
    skip_invalid_refs: bool,
    #[command(flatten)]
    destination: DestinationArguments,
}

#[derive(clap::Args)]
pub(super) struct DestinationArguments {
    /// Make an existing repository equal to its source, by forced updates and deletions of refs
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    pub transfer: TransferArguments,
}

/// The import of one repository.
pub(super) struct Import<'a> {
    pub client: &'a Client,
    pub name: &'a RepositoryName,
    pub destination: &'a DestinationArguments,
    pub skips_invalid_refs: bool,
    pub bar: &'a ProgressBar,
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
    let (destination, skips_invalid_refs) = (&arguments.destination, arguments.skip_invalid_refs);
    destination.transfer.parallelism.process_repositories(
        output,
        &entries,
        |(name, _)| name,
        |(name, source), bar| {
            Import { client, name, destination, skips_invalid_refs, bar }.import_source(source, None)
        },
    )
}

impl Import<'_> {
    /// Without `settings`, the default branch and the object format are those of `source`.
    pub fn import_source(&self, source: &Source, settings: Option<RepositorySettings>) -> Result<Outcome> {
        let existing_settings = self.client.find_settings(self.name)?;
        if existing_settings.is_some() && (settings.is_none() || settings == existing_settings) {
            let listing = self.list_valid_refs(source)?;
            if listing.refs == self.client.list_refs(self.name)? {
                return Ok(Outcome::from_success("unchanged", describe_listing(&listing)));
            }
        }
        let directory = self.destination.transfer.create_clone_directory()?;
        let clone = directory.path();
        GitCommand::start_clone().with_source(source).with_argument(clone).run_command(self.bar)?;
        ensure!(!clone.join("shallow").exists(), "the source is shallow: run `git fetch --unshallow` in it");
        let listing = self.list_valid_refs(&Source::from_path(clone)?)?;
        let settings = settings.map_or_else(|| self.read_settings(clone, &listing.refs), Ok)?;
        self.prepare_destination(&settings, &listing.refs)?;
        let (client, name, object_format, bar) = (self.client, self.name, settings.object_format, self.bar);
        client.run_with_failover(is_push_retryable, |url| {
            self.push_missing_refs(&Push { client, url, name, object_format, clone, bar }, &listing.refs)
        })?;
        if let Some(name) = find_difference(&listing.refs, &self.client.list_refs(self.name)?) {
            bail!("{name} differs from the source after the push");
        }
        Ok(Outcome::from_success("imported", describe_listing(&listing)))
    }

    pub fn import_empty(&self, settings: &RepositorySettings) -> Result<Outcome> {
        let has_changed = self.prepare_destination(settings, &RefMap::new())?;
        Ok(Outcome::from_success(if has_changed { "imported" } else { "unchanged" }, "0 refs".into()))
    }

    fn list_valid_refs(&self, source: &Source) -> Result<RefListing> {
        let listing = list_source_refs(source, self.bar)?;
        if let Some(name) = listing.invalid_names.first().filter(|_| !self.skips_invalid_refs) {
            bail!("the cluster does not accept the ref name {name}: rename it, or pass --skip-invalid-refs");
        }
        Ok(listing)
    }

    fn read_settings(&self, clone: &Path, refs: &RefMap) -> Result<RepositorySettings> {
        let read_output = |subcommand, option| {
            GitCommand::new(subcommand, &[option]).with_repository(clone).read_text(self.bar)
        };
        let object_format = parse_object_format(&read_output("rev-parse", "--show-object-format")?)?;
        let mut default_branch = read_output("branch", "--show-current")?;
        // The source's HEAD is detached.
        if default_branch.is_empty() {
            let usual_names =
                ["refs/heads/main", "refs/heads/master"].into_iter().filter(|name| refs.contains_key(*name));
            let mut names = usual_names.chain(refs.keys().map(String::as_str));
            default_branch = names.find_map(|name| name.strip_prefix("refs/heads/")).unwrap_or("main").into();
        }
        Ok(RepositorySettings { default_branch, object_format })
    }

    /// Creates the repository, or checks that it holds nothing but a part of `source_refs`. With `--overwrite`,
    /// it deletes the other refs instead. Returns whether it has changed anything.
    fn prepare_destination(&self, settings: &RepositorySettings, source_refs: &RefMap) -> Result<bool> {
        let Some(existing) = self.client.find_settings(self.name)? else {
            return self.client.create_repository(self.name, settings).map(|_| true);
        };
        ensure!(
            existing == *settings,
            "the repository exists with default branch {} and {}, but the source has {} and {}: delete it first",
            existing.default_branch,
            existing.object_format.as_str(),
            settings.default_branch,
            settings.object_format.as_str()
        );
        let existing_refs = self.client.list_refs(self.name)?;
        if let Some(name) =
            find_difference(&existing_refs, source_refs).filter(|_| !self.destination.overwrite)
        {
            bail!(
                "the repository exists, and its {name} differs from the source: pass --overwrite to replace it"
            );
        }
        let extra_refs = existing_refs.iter().filter(|(name, _)| !source_refs.contains_key(*name));
        let deletions: Vec<_> =
            extra_refs.map(|(name, oid)| json!({"name": name, "old_oid": oid, "new_oid": null})).collect();
        let path = format!("repos/{}/ref-transactions", self.name);
        for batch in deletions.chunks(BATCH_REF_COUNT) {
            self.client.call_api::<Value>(Method::POST, &path, &json!({"updates": batch}))?;
        }
        Ok(!deletions.is_empty())
    }

    fn push_missing_refs(&self, push: &Push, source_refs: &RefMap) -> Result<()> {
        let mut existing_refs = self.client.list_refs(self.name)?;
        let missing_refs: Vec<_> =
            source_refs.iter().filter(|(name, oid)| existing_refs.get(*name) != Some(oid)).collect();
        for batch in missing_refs.chunks(BATCH_REF_COUNT) {
            let get_old_oid =
                |name| existing_refs.get(name).filter(|_| self.destination.overwrite).map(String::as_str);
            let updates: Vec<_> = batch
                .iter()
                .map(|&(name, new_oid)| RefUpdate { name, old_oid: get_old_oid(name), new_oid })
                .collect();
            push.send_updates(&updates, existing_refs.values())?;
            existing_refs.extend(batch.iter().map(|&(name, oid)| (name.clone(), oid.clone())));
        }
        Ok(())
    }
}

/// Returns the first ref of `subset` that is absent from `refs` or has another oid there.
fn find_difference<'a>(subset: &'a RefMap, refs: &RefMap) -> Option<&'a str> {
    subset.iter().find(|(name, oid)| refs.get(*name) != Some(oid)).map(|(name, _)| name.as_str())
}

fn describe_listing(listing: &RefListing) -> String {
    match listing.invalid_names.as_slice() {
        [] => format!("{} refs", listing.refs.len()),
        names => format!("{} refs, skipped {}", listing.refs.len(), names.join(" ")),
    }
}
