//! `repo restore`, which imports the repositories of an export directory.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use refquorum_types::RepositoryName;

use super::export_directory::{ExportFiles, Metadata, list_exported_names};
use super::import::{DestinationArguments, Import};
use super::source::Source;
use crate::bulk::Selection;
use crate::client::Client;
use crate::output::Output;

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[arg(value_name = "EXPORT_DIR")]
    export_directory: PathBuf,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    destination: DestinationArguments,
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
        let Metadata { settings, policy, has_bundle, .. } = files.read_metadata()?;
        let import = Import { client, name, destination, skips_invalid_refs: false, bar };
        let outcome = match has_bundle {
            true if files.mirror_directory.try_exists()? => {
                import.import_source(&Source::from_path(&files.mirror_directory)?, Some(settings))
            }
            true => import.import_bundle(&files.bundle_file, settings),
            false => import.import_empty(&settings),
        }?;
        import.restore_policy(policy).map(|()| outcome)
    };
    destination.transfer.parallelism.process_repositories(output, &names, |name| name, restore_repository)
}
