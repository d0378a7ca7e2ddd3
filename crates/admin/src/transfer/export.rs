//! Writes and restores an export directory. `OWNER/NAME.json` describes a repository, and `OWNER/NAME.bundle`
//! is a standard Git bundle of all its refs.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use refquorum_config::{FileAccess, read_text, replace_file};
use refquorum_types::RepositoryName;
use serde::{Deserialize, Serialize};

use super::TransferArguments;
use super::git::{GitCommand, list_source_refs};
use super::import::{DestinationArguments, Import};
use super::source::Source;
use crate::bulk::{Outcome, Selection};
use crate::client::{Client, RepositorySettings, allow_missing_repository};
use crate::output::Output;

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

/// What a bundle cannot express.
#[derive(PartialEq, Serialize, Deserialize)]
struct Metadata {
    #[serde(flatten)]
    settings: RepositorySettings,
    /// False for a repository without refs, of which Git writes no bundle.
    has_bundle: bool,
}

struct ExportFiles {
    metadata_file: PathBuf,
    bundle_file: PathBuf,
}

impl ExportFiles {
    fn new(export_directory: &Path, name: &RepositoryName) -> Self {
        let get_path = |extension| export_directory.join(format!("{name}.{extension}"));
        Self { metadata_file: get_path("json"), bundle_file: get_path("bundle") }
    }

    fn read_metadata(&self) -> Result<Metadata> {
        serde_json::from_str(&read_text(&self.metadata_file)?)
            .with_context(|| format!("invalid file {}", self.metadata_file.display()))
    }

    /// Replaces the bundle atomically. Writing the metadata file afterwards syncs the directory.
    fn write_bundle(&self, clone: &Path, bar: &ProgressBar) -> Result<()> {
        let directory = self.bundle_file.parent().expect("the owner is a directory");
        fs::create_dir_all(directory)?;
        let temporary_file = tempfile::NamedTempFile::new_in(directory)?.into_temp_path();
        GitCommand::new("bundle", &["create", "--progress"])
            .with_repository(clone)
            .with_argument(&temporary_file)
            .with_argument("--all")
            .run_command(bar)?;
        File::open(&temporary_file)?.sync_all()?;
        Ok(temporary_file.persist(&self.bundle_file)?)
    }
}

pub(crate) fn export_repositories(
    client: &Client,
    output: Output,
    arguments: &ExportArguments,
) -> Result<()> {
    let (names, directory) = (arguments.selection.list_names(client)?, &arguments.export_directory);
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    let export_if_present = |name: &RepositoryName, bar: &ProgressBar| {
        let result = export_repository(client, arguments, name, bar);
        if arguments.selection.selectors.iter().any(|selector| selector.as_str() == name.as_str()) {
            return result;
        }
        let outcome = allow_missing_repository(result)?;
        Ok(outcome.unwrap_or_else(|| {
            Outcome::from_success("absent", "deleted or renamed after the listing".into())
        }))
    };
    arguments.transfer.parallelism.process_repositories(output, &names, |name| name, export_if_present)?;
    // The entries of the owners' directories.
    Ok(File::open(directory)?.sync_all()?)
}

fn export_repository(
    client: &Client,
    arguments: &ExportArguments,
    name: &RepositoryName,
    bar: &ProgressBar,
) -> Result<Outcome> {
    let files = ExportFiles::new(&arguments.export_directory, name);
    let (settings, mut refs) = (client.get_json(&format!("repos/{name}"))?, client.list_refs(name)?);
    let mut metadata = Metadata { settings, has_bundle: !refs.is_empty() };
    let list_refs =
        |path: &Path| Ok::<_, anyhow::Error>(list_source_refs(&Source::from_path(path)?, bar)?.refs);
    if files.read_metadata().is_ok_and(|stored| stored == metadata)
        && (refs.is_empty() || list_refs(&files.bundle_file).is_ok_and(|stored| stored == refs))
    {
        return Ok(Outcome::from_success("unchanged", format!("{} refs", refs.len())));
    }

    let clone_from_url = |url: &str| {
        let directory = arguments.transfer.create_clone_directory()?;
        let command = GitCommand::start_clone().with_cluster_url(client, &format!("{url}/{name}.git"));
        command.with_argument(directory.path()).run_command(bar).map(|_| directory)
    };
    let clone = client.run_with_failover(|_| true, clone_from_url)?;
    // The clone is one atomic view, which may be later than the listing.
    refs = list_refs(clone.path())?;
    metadata.has_bundle = !refs.is_empty();
    if metadata.has_bundle {
        let bundle_name = files.bundle_file.display();
        files.write_bundle(clone.path(), bar).with_context(|| format!("cannot write {bundle_name}"))?;
        ensure!(
            list_refs(&files.bundle_file)? == refs,
            "{bundle_name} does not have the refs of the repository"
        );
    }
    replace_file(&files.metadata_file, &(serde_json::to_string(&metadata)? + "\n"), FileAccess::Public)?;
    if !metadata.has_bundle && files.bundle_file.exists() {
        fs::remove_file(&files.bundle_file)?;
    }
    Ok(Outcome::from_success("exported", format!("{} refs", refs.len())))
}

/// Returns the sorted names that have a metadata file or a bundle.
fn list_exported_names(export_directory: &Path) -> Result<Vec<RepositoryName>> {
    let mut names = Vec::new();
    for owner in fs::read_dir(export_directory)? {
        let owner = owner?;
        let owner_name = owner.file_name().to_string_lossy().into_owned();
        if !RepositoryName::is_valid_component(&owner_name) || !owner.path().is_dir() {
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
    let mut names =
        list_exported_names(export_directory).with_context(|| format!("cannot read {directory_name}"))?;
    ensure!(!names.is_empty(), "{directory_name} has no file OWNER/NAME.json");
    for selector in selectors {
        let has_match = names.iter().any(|name| selector.matches_name(name));
        ensure!(has_match, "{directory_name} has no export of {}", selector.as_str());
    }
    names.retain(|name| selectors.is_empty() || selectors.iter().any(|selector| selector.matches_name(name)));
    let restore_repository = |name: &RepositoryName, bar: &ProgressBar| {
        let files = ExportFiles::new(export_directory, name);
        let Metadata { settings, has_bundle } = files.read_metadata()?;
        let import = Import { client, name, destination, skips_invalid_refs: false, bar };
        match has_bundle {
            true => import.import_source(&Source::from_path(&files.bundle_file)?, Some(settings)),
            false => import.import_empty(&settings),
        }
    };
    destination.transfer.parallelism.process_repositories(output, &names, |name| name, restore_repository)
}
