//! Recreates repositories from the generations of an export directory.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use indicatif::ProgressBar;

use super::chain_objects::ChainObjects;
use super::clock::parse_time;
use super::generation::Chain;
use super::generation_store::{ExportedName, GenerationStore, list_exported_names};
use super::git::RefListing;
use super::import::{DestinationArguments, Import, build_outcome};
use super::push::ObjectSource;
use super::revocations::restore_revocations;
use crate::bulk::{Outcome, Selection, Selector};
use crate::client::{Client, allow_missing_repository};
use crate::output::Output;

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
    #[command(flatten)]
    destination: DestinationArguments,
}

impl RestoreArguments {
    /// An unreadable generation is an error, because an older one would silently lack updates. So is a `time`
    /// that a pruned generation may have covered, because the restore would silently lack the repository.
    fn select_generation(&self, store: &GenerationStore) -> Result<Option<u64>> {
        let numbers = store.list_numbers()?;
        for &number in numbers.iter().rev() {
            let is_selected = match self.time {
                Some(time) => store.read_generation(number)?.manifest.completed_at <= time,
                None => self.generation_number.is_none_or(|expected| number == expected),
            };
            if is_selected {
                return Ok(Some(number));
            }
        }
        if let (Some(_), Some(&number)) = (self.time, numbers.first()) {
            let manifest = store.read_generation(number)?.manifest;
            ensure!(
                !manifest.has_predecessor,
                "--at precedes generation {number} with completed_at={}, and the earlier ones were deleted",
                humantime::format_rfc3339_nanos(manifest.completed_at)
            );
        }
        Ok(None)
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
    restore_revocations(client, export_directory)?;
    let has_generation = AtomicBool::new(false);
    let restore_repository = |ExportedName { name, path_name }: &ExportedName, bar: &ProgressBar| {
        let store = GenerationStore::new(export_directory, path_name);
        let Some(number) = arguments.select_generation(&store)? else {
            ensure!(!selection.names_repository(name), arguments.describe_absence());
            return Ok(Outcome::from_success("absent", arguments.describe_absence()));
        };
        has_generation.store(true, Ordering::Relaxed);
        let chain = store.read_chain(number)?;
        let manifest = &chain.get_last().manifest;
        let mut settings = manifest.recorded_settings.clone();
        settings.origin_id = settings.origin_id.or(manifest.id.clone());
        let recorded_settings = manifest.id.is_some().then_some(&settings);
        restore_chain(
            &Import { client, name, destination, bar, recorded_settings, allows_fast_forwards: false },
            &chain,
        )
    };
    let parallelism = &destination.transfer.parallelism;
    parallelism.process_repositories(output, &names, |entry| &entry.name, restore_repository)?;
    ensure!(has_generation.into_inner(), arguments.describe_absence());
    Ok(())
}

fn restore_chain(import: &Import, chain: &Chain) -> Result<Outcome> {
    let (generation, listing) = (chain.get_last(), RefListing::from_refs(&chain.read_refs()?));
    import.check_ref_names(&listing)?;
    let settings = &generation.manifest.settings;
    let mut outcome = if import.is_imported(&listing.refs, |existing| existing == settings)? {
        chain.verify_bundles()?;
        build_outcome(false, &listing.refs)
    } else {
        let objects = ChainObjects {
            bundles: chain.iterate_bundles().collect(),
            object_format: settings.object_format,
            transfer: &import.destination.transfer,
            bar: import.bar,
        };
        let remote_refs = allow_missing_repository(import.client.list_refs(import.name))?;
        if remote_refs.is_none_or(|refs| refs.is_empty()) {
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
    outcome.detail += &format!(", generation {}", generation.number);
    let warnings =
        import.client.find_description(import.name)?.map(|description| description.list_warnings());
    Ok(outcome.with_omissions(listing.invalid_names).with_warnings(warnings.unwrap_or_default()))
}
