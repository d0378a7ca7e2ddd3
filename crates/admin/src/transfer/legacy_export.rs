//! The export of a repository by a release up to 0.6.0: `STEM.json` describes it, and `STEM.bundle` has all its refs.
//!
//! An interrupted export may have left `STEM.bundle.new`. The checksum in `STEM.json` tells which bundle is valid.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use refquorum_config::read_text;
use serde::Deserialize;

use super::generation::{Chain, FORMAT_VERSION, FileEntry, Generation, Manifest, compute_checksum};
use super::recorded_settings::RecordedSettings;
use super::{is_path_present, read_modification_time};
use crate::client::RepositorySettings;
use crate::synced_file::write_and_sync;

/// Has one export directory per repository whose name another one had taken. It is not a valid owner.
pub(super) const REPLACED_DIRECTORY: &str = "@replaced";
/// The stem of the files after their move into a generation.
const MIGRATED_STEM: &str = "export";
/// In a generation, this file has the modification time of `export.json` after the move. Release 0.7.0 wrote none.
const TIME_EXTENSION: &str = "time";
/// The first file is removed last, because only it shows that the others belong to a generation.
const EXTENSIONS: [&str; 3] = ["json", "bundle", "bundle.new"];

/// Releases before 0.3.0 wrote none of the optional fields.
#[derive(Deserialize)]
struct Metadata {
    name: Option<String>,
    id: Option<String>,
    #[serde(flatten)]
    settings: RepositorySettings,
    max_stored_size: Option<u64>,
    /// False for a repository without refs.
    has_bundle: bool,
    bundle_xxh3_128: Option<String>,
}

pub(super) struct LegacyExport<'a> {
    pub directory: &'a Path,
    pub stem: &'a str,
}

impl<'a> LegacyExport<'a> {
    pub fn from_generation_directory(directory: &'a Path) -> Self {
        Self { directory, stem: MIGRATED_STEM }
    }

    pub fn get_path(&self, extension: &str) -> PathBuf {
        self.directory.join(format!("{}.{extension}", self.stem))
    }

    pub fn has_metadata(&self) -> Result<bool> {
        is_path_present(&self.get_path("json"))
    }

    pub fn has_bundle(&self) -> Result<bool> {
        is_path_present(&self.get_path("bundle"))
    }

    /// The modification time of `STEM.json` dates the generation.
    pub fn read_generation(&self, number: u64) -> Result<Generation> {
        let path = self.get_path("json");
        let Metadata { name, id, settings, max_stored_size, has_bundle, bundle_xxh3_128 } =
            serde_json::from_str(&read_text(&path)?)
                .with_context(|| format!("invalid file {}", path.display()))?;
        // The size is unused, because no generation extends this one.
        let [bundle, new_bundle] = ["bundle", "bundle.new"].map(|extension| FileEntry {
            name: format!("{}.{extension}", self.stem),
            size: 0,
            xxh3_128: bundle_xxh3_128.clone(),
        });
        let is_new_bundle_valid =
            bundle_xxh3_128.is_some() && new_bundle.open_verified(self.directory).is_ok();
        let bundle = if is_new_bundle_valid { new_bundle } else { bundle };
        let completed_at = self.read_modification_time()?;
        let manifest = Manifest {
            format_version: FORMAT_VERSION,
            name,
            id,
            cluster_id: None,
            settings,
            recorded_settings: RecordedSettings { max_stored_size, ..RecordedSettings::default() },
            erasure_version: None,
            completed_at,
            earliest_completed_at: completed_at,
            parent: None,
            parent_xxh3_128: None,
            has_predecessor: number > 0,
            ref_changes: None,
            all_refs_xxh3_128: None,
            bundles: has_bundle.then_some(bundle).into_iter().collect(),
        };
        let bundle_count =
            usize::from(self.has_bundle()?) + usize::from(is_path_present(&self.get_path("bundle.new"))?);
        let has_unlisted_bundle = bundle_count > manifest.bundles.len();
        let directory = self.directory.into();
        Ok(Generation {
            number,
            directory,
            manifest,
            manifest_xxh3_128: None,
            has_checksum: false,
            has_unlisted_bundle,
        })
    }

    /// Gives `target` the same files, even if they are damaged. Some backup file systems have no hard links.
    pub fn duplicate_files(&self, target: &LegacyExport) -> Result<()> {
        for extension in EXTENSIONS {
            let (source, target) = (self.get_path(extension), target.get_path(extension));
            if is_path_present(&source)? {
                duplicate_file(&source, &target)
                    .with_context(|| format!("cannot write {}", target.display()))?;
            }
        }
        let time = humantime::format_rfc3339_nanos(target.read_modification_time()?.max(UNIX_EPOCH));
        let name = format!("{}.{TIME_EXTENSION}", target.stem);
        FileEntry::create_verified_file(target.directory, &name, &time.to_string())?;
        self.compare_files(target)
    }

    pub fn read_modification_time(&self) -> Result<SystemTime> {
        read_modification_time(&self.get_path("json"))
    }

    /// Returns whether the recorded time proves that no copy has reset the modification time of a moved `STEM.json`.
    pub fn has_original_time(&self) -> Result<bool> {
        let path = self.get_path(TIME_EXTENSION);
        if !is_path_present(&path)? {
            return Ok(false);
        }
        let recorded_time = humantime::parse_rfc3339(&read_text(&path)?)
            .with_context(|| format!("invalid file {}", path.display()))?;
        // A copy that preserves the time may truncate it.
        Ok(self.read_modification_time()? <= recorded_time)
    }

    /// Fails unless `copy` can replace these files.
    pub fn verify_copy(&self, copy: &LegacyExport) -> Result<()> {
        self.compare_files(copy)?;
        // `copy` has lost such a file, or an interrupted export has added it.
        for extension in EXTENSIONS {
            if is_path_present(&self.get_path(extension))? && !is_path_present(&copy.get_path(extension))? {
                return Chain(vec![copy.read_generation(0)?]).verify_bundles();
            }
        }
        Ok(())
    }

    /// Fails if a file differs from the one with the same extension in `copy`.
    fn compare_files(&self, copy: &LegacyExport) -> Result<()> {
        for extension in EXTENSIONS {
            let (source, target) = (self.get_path(extension), copy.get_path(extension));
            if is_path_present(&source)? && is_path_present(&target)? {
                let is_equal = has_equal_content(&source, &target);
                let (source, target) = (source.display(), target.display());
                ensure!(
                    is_equal.with_context(|| format!("cannot compare {source} with {target}"))?,
                    "{source} differs from its copy {target}"
                );
            }
        }
        Ok(())
    }

    pub fn remove_files(&self) -> Result<()> {
        for path in EXTENSIONS.iter().rev().map(|extension| self.get_path(extension)) {
            if is_path_present(&path)? {
                fs::remove_file(path)?;
                File::open(self.directory)?.sync_all()?;
            }
        }
        Ok(())
    }
}

fn duplicate_file(source: &Path, target: &Path) -> Result<()> {
    let mut source_file = File::open(source)?;
    if fs::hard_link(source.canonicalize()?, target).is_ok() {
        return Ok(source_file.sync_all()?);
    }
    let metadata = source_file.metadata()?;
    write_and_sync(&File::create_new(target)?, |mut file| {
        file.set_permissions(metadata.permissions())?;
        io::copy(&mut source_file, &mut file)?;
        Ok(file.set_modified(metadata.modified()?)?)
    })
}

fn has_equal_content(first_path: &Path, second_path: &Path) -> Result<bool> {
    let (first, second) = (File::open(first_path)?, File::open(second_path)?);
    Ok(compute_checksum(&first)? == compute_checksum(&second)?)
}
