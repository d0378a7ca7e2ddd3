//! Imports repositories. It keeps no state: a second run compares the refs and sends what is missing.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use refquorum_config::read_text;
use refquorum_types::{ObjectFormat, RepositoryName};
use serde_json::{Value, json};
use ureq::http::Method;

use super::TransferArguments;
use super::bundle::Bundle;
use super::git::{GitCommand, RefListing, list_clone_refs, list_source_refs, parse_accepted_name};
use super::mirror::list_packs;
use super::packing::Packer;
use super::push::{Push, RefUpdate, is_push_retryable};
use super::source::{Source, parse_source_list};
use crate::bulk::Outcome;
use crate::client::{Client, Policy, RefMap, RepositorySettings};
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
    /// Make an existing repository equal to its source, by forced updates, deletions of refs and a change of the default branch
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
        if let Some(existing) = existing_settings
            && settings.as_ref().is_none_or(|settings| *settings == existing)
        {
            let listing = self.check_names(list_source_refs(source, self.bar)?)?;
            let follows_head = settings.is_none() && self.destination.overwrite;
            let has_other_head = follows_head
                && listing.head_branch.as_ref().is_some_and(|name| *name != existing.default_branch);
            if !has_other_head && listing.refs == self.client.list_refs(self.name)? {
                return Ok(Outcome::from_success("unchanged", describe_listing(&listing)));
            }
        }
        let directory = self.destination.transfer.create_clone_directory()?;
        let clone = directory.path();
        GitCommand::start_clone().with_source(source).with_argument(clone).run_command(self.bar)?;
        ensure!(!clone.join("shallow").exists(), "the source is shallow: run `git fetch --unshallow` in it");
        let listing = self.check_names(list_clone_refs(clone, self.bar)?)?;
        let settings = settings.map_or_else(|| self.read_settings(clone, &listing.refs), Ok)?;
        self.prepare_destination(&settings, &listing.refs)?;
        // A transfer has packed exactly the objects that the refs reach. A local clone has no pack of its own.
        let is_transferred =
            !clone.join("objects/info/alternates").exists() && listing.invalid_names.is_empty();
        let whole_pack =
            <[_; 1]>::try_from(list_packs(&clone.join("objects"))?).ok().filter(|_| is_transferred);
        self.push_missing_refs(&settings, &listing, |updates, existing_refs| match &whole_pack {
            Some([path]) if existing_refs.is_empty() && updates.len() == listing.refs.len() => {
                Ok(File::open(path)?)
            }
            _ => Packer { clone, bar: self.bar }
                .create_pack(updates.iter().map(|update| update.new_oid), existing_refs.values()),
        })
    }

    /// Sends the pack of an exported bundle as it is, if one push can create the whole repository.
    pub fn import_bundle(&self, path: &Path, settings: RepositorySettings) -> Result<Outcome> {
        let open_bundle =
            || Bundle::open_file(path).with_context(|| format!("cannot read {}", path.display()));
        let mut bundle = open_bundle()?;
        if bundle.refs.len() > BATCH_REF_COUNT
            || bundle.object_format != settings.object_format
            || bundle.refs.keys().any(|name| parse_accepted_name(name.as_bytes()).is_none())
        {
            return self.import_source(&Source::from_path(path)?, Some(settings));
        }
        let listing = RefListing { refs: std::mem::take(&mut bundle.refs), ..RefListing::default() };
        match self.client.find_settings(self.name)? {
            Some(existing) if existing == settings && self.client.list_refs(self.name)? == listing.refs => {
                Ok(Outcome::from_success("unchanged", describe_listing(&listing)))
            }
            Some(_) => self.import_source(&Source::from_path(path)?, Some(settings)),
            None => {
                bundle.verify_checksum().with_context(|| format!("cannot read {}", path.display()))?;
                self.client.create_repository(self.name, &settings)?;
                self.push_missing_refs(&settings, &listing, |_, _| Ok(open_bundle()?.pack))
            }
        }
    }

    pub fn import_empty(&self, settings: &RepositorySettings) -> Result<Outcome> {
        let has_changed = self.prepare_destination(settings, &RefMap::new())?;
        Ok(Outcome::from_success(if has_changed { "imported" } else { "unchanged" }, "0 refs".into()))
    }

    /// Follows the refs, so that a size limit cannot fail their push. Without `--overwrite`, it replaces no setting.
    pub fn restore_policy(&self, exported: Policy) -> Result<()> {
        if exported == Policy::default() {
            return Ok(());
        }
        let existing: Policy = self.client.get_json(&format!("repos/{}", self.name))?;
        if existing != exported && (self.destination.overwrite || existing == Policy::default()) {
            self.client.update_repository(self.name, &serde_json::to_value(exported)?)?;
        }
        Ok(())
    }

    fn check_names(&self, listing: RefListing) -> Result<RefListing> {
        if let Some(name) = listing.invalid_names.first().filter(|_| !self.skips_invalid_refs) {
            bail!("the cluster does not accept the ref name {name}: rename it, or pass --skip-invalid-refs");
        }
        Ok(listing)
    }

    fn read_settings(&self, clone: &Path, refs: &RefMap) -> Result<RepositorySettings> {
        let read_output = |subcommand, option| {
            GitCommand::new(subcommand, &[option]).with_repository(clone).read_text(self.bar)
        };
        let object_format = match refs.values().next().map(String::len) {
            Some(40) => ObjectFormat::Sha1,
            _ => parse_object_format(&read_output("rev-parse", "--show-object-format")?)?,
        };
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
    /// it sets the default branch and deletes the other refs instead. Returns whether it has changed anything.
    fn prepare_destination(&self, settings: &RepositorySettings, source_refs: &RefMap) -> Result<bool> {
        let Some(existing) = self.client.find_settings(self.name)? else {
            return self.client.create_repository(self.name, settings).map(|_| true);
        };
        ensure!(
            existing.object_format == settings.object_format,
            "the repository exists with object format {}, but the source has {}: delete it first",
            existing.object_format.as_str(),
            settings.object_format.as_str()
        );
        let has_other_branch = existing.default_branch != settings.default_branch;
        if has_other_branch {
            ensure!(
                self.destination.overwrite,
                "the repository exists with default branch {}, but the source has {}: pass --overwrite to replace it",
                existing.default_branch,
                settings.default_branch
            );
            self.client.update_repository(self.name, &json!({"default_branch": settings.default_branch}))?;
        }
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
        Ok(has_other_branch || !deletions.is_empty())
    }

    /// `open_pack` gets the updates of one push, and the refs that the repository has before it.
    fn push_missing_refs(
        &self,
        settings: &RepositorySettings,
        listing: &RefListing,
        open_pack: impl Fn(&[RefUpdate], &RefMap) -> Result<File>,
    ) -> Result<Outcome> {
        let (client, name, object_format, bar) = (self.client, self.name, settings.object_format, self.bar);
        client.run_with_failover(is_push_retryable, |url| {
            self.push_batches(&Push { client, url, name, object_format, bar }, &listing.refs, &open_pack)
        })?;
        if let Some(name) = find_difference(&listing.refs, &self.client.list_refs(self.name)?) {
            bail!("{name} differs from the source after the push");
        }
        Ok(Outcome::from_success("imported", describe_listing(listing)))
    }

    fn push_batches(
        &self,
        push: &Push,
        source_refs: &RefMap,
        open_pack: impl Fn(&[RefUpdate], &RefMap) -> Result<File>,
    ) -> Result<()> {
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
            push.send_updates(&updates, open_pack(&updates, &existing_refs)?)?;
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
