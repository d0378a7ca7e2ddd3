//! The generations of one name, in `OWNER/NAME@generations/NUMBER/`. One rename adds or removes each, so a visible
//! generation is complete. Their numbers order them, and no clock does.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use refquorum_config::TEMPORARY_FILE_PREFIX;
use refquorum_types::RepositoryName;
use serde::Serialize;

use super::checked_json::format_checked_json;
use super::export_locks::{DirectoryLock, ItemLock, create_shared_directory};
use super::generation::{Chain, FileEntry, Generation, MANIFEST_FILE, REF_CHANGES_FILE};
use super::legacy_export::LegacyExport;
use super::{is_path_present, read_modification_time};
use crate::bulk::Selector;

/// No repository name has an `@`.
const DIRECTORY_SUFFIX: &str = "@generations";
/// A manifest that was modified later than this after its `completed_at` is a copy without the original times.
const MAX_MANIFEST_WRITE_DELAY: Duration = Duration::from_mins(1);

/// Returns the modification time of the manifest, unless that is the time of a later copy.
fn read_original_manifest_time(generation: &Generation) -> Result<Option<SystemTime>> {
    let time = read_modification_time(&generation.directory.join(MANIFEST_FILE))?;
    Ok((time <= generation.manifest.completed_at + MAX_MANIFEST_WRITE_DELAY).then_some(time))
}

fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// The padding makes a shell sort the directories by number.
fn format_number(number: u64) -> String {
    format!("{number:08}")
}

/// Returns the sorted names in the paths of an export directory. Reads only the owners of `selectors`, if there are any.
fn list_path_names(export_directory: &Path, selectors: &[Selector]) -> Result<Vec<RepositoryName>> {
    let mut names = Vec::new();
    for owner in fs::read_dir(export_directory)? {
        let owner = owner?;
        let owner_name = owner.file_name().to_string_lossy().into_owned();
        let has_owner = |selector: &Selector| {
            selector.as_str().split('/').next().is_some_and(|owner| owner.eq_ignore_ascii_case(&owner_name))
        };
        let describe_error = || format!("cannot read its entry {owner_name}");
        if !RepositoryName::is_valid_owner(&owner_name)
            || !(selectors.is_empty() || selectors.iter().any(has_owner))
            || !fs::metadata(owner.path()).with_context(describe_error)?.is_dir()
        {
            continue;
        }
        for file in fs::read_dir(owner.path()).with_context(describe_error)? {
            let path = format!("{owner_name}/{}", file?.file_name().to_string_lossy());
            let stem =
                [DIRECTORY_SUFFIX, ".json", ".bundle"].iter().find_map(|suffix| path.strip_suffix(suffix));
            names.extend(stem.and_then(|stem| RepositoryName::parse_str(stem).ok()));
        }
    }
    names.sort();
    names.dedup();
    Ok(names)
}

/// The two names differ in letter case if the export was written to a file system that ignores it.
pub(super) struct ExportedName {
    pub name: RepositoryName,
    pub path_name: RepositoryName,
}

/// Returns the names that match any of `selectors`, or all without a selector.
pub(super) fn list_selected_names(
    export_directory: &Path,
    selectors: &[Selector],
) -> Result<Vec<ExportedName>> {
    let mut path_names = list_path_names(export_directory, selectors)
        .with_context(|| format!("cannot read {}", export_directory.display()))?;
    let may_match = |selector: &Selector, path_name: &RepositoryName| match selector {
        Selector::Owner(_) => true,
        Selector::Repository(name) => name.as_str().eq_ignore_ascii_case(path_name.as_str()),
    };
    path_names.retain(|path_name| {
        selectors.is_empty() || selectors.iter().any(|selector| may_match(selector, path_name))
    });
    let read_name = |path_name| ExportedName {
        name: GenerationStore::new(export_directory, &path_name).read_recorded_name(),
        path_name,
    };
    let mut names: Vec<_> = path_names.into_iter().map(read_name).collect();
    names.sort_by_key(|entry| (entry.name.clone(), entry.name != entry.path_name));
    names.dedup_by(|later, earlier| later.name == earlier.name);
    names.retain(|entry| {
        selectors.is_empty() || selectors.iter().any(|selector| selector.matches_name(&entry.name))
    });
    Ok(names)
}

/// Like [`list_selected_names`], but fails if a selector, or the whole directory, has no export.
pub(super) fn list_exported_names(
    export_directory: &Path,
    selectors: &[Selector],
) -> Result<Vec<ExportedName>> {
    let (names, directory_name) =
        (list_selected_names(export_directory, selectors)?, export_directory.display());
    ensure!(
        !names.is_empty() || !selectors.is_empty(),
        "{directory_name} has no file OWNER/NAME.json and no OWNER/NAME{DIRECTORY_SUFFIX}"
    );
    for selector in selectors {
        let has_match = names.iter().any(|entry| selector.matches_name(&entry.name));
        ensure!(has_match, "{directory_name} has no export of {}", selector.as_str());
    }
    Ok(names)
}

pub(super) struct GenerationStore<'a> {
    export_directory: &'a Path,
    name: &'a RepositoryName,
    /// `name` without its owner.
    stem: &'a str,
    owner_directory: PathBuf,
    pub directory: PathBuf,
}

impl<'a> GenerationStore<'a> {
    pub fn new(export_directory: &'a Path, name: &'a RepositoryName) -> Self {
        let (owner, stem) = name.as_str().split_once('/').expect("a name has an owner");
        let owner_directory = export_directory.join(owner);
        let directory = owner_directory.join(format!("{stem}{DIRECTORY_SUFFIX}"));
        Self { export_directory, name, stem, owner_directory, directory }
    }

    fn get_legacy_export(&self) -> LegacyExport<'_> {
        LegacyExport { directory: &self.owner_directory, stem: self.stem }
    }

    pub fn get_generation_directory(&self, number: u64) -> PathBuf {
        self.directory.join(format_number(number))
    }

    fn list_directory_numbers(&self) -> Result<Vec<u64>> {
        if !is_path_present(&self.directory)? {
            return Ok(Vec::new());
        }
        let entries = fs::read_dir(&self.directory)
            .with_context(|| format!("cannot read {}", self.directory.display()))?;
        let mut numbers = Vec::new();
        for entry in entries {
            let file_name = entry?.file_name().to_string_lossy().into_owned();
            numbers.extend(file_name.parse().ok().filter(|number| format_number(*number) == file_name));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Returns the number that the files of an earlier release get by their move. It is 0, unless that release has
    /// exported again after a downgrade.
    fn find_legacy_number(&self) -> Result<Option<u64>> {
        let legacy_export = self.get_legacy_export();
        let has_metadata = legacy_export.has_metadata()?;
        if !has_metadata && !legacy_export.has_bundle()? {
            return Ok(None);
        }
        let numbers = self.list_directory_numbers()?;
        let Some(&newest_number) = numbers.last() else { return Ok(Some(0)) };
        // An interrupted move of release 0.7.0 leaves a bundle without metadata.
        if !has_metadata {
            return Ok(None);
        }
        // A copy of the directory that deletes no file keeps the files from before their move.
        let has_newest_state = || {
            legacy_export.read_generation(0)?.has_same_state(&self.read_generation_directory(newest_number)?)
        };
        match (self.find_migrated_directory(&numbers)?.is_some(), self.is_legacy_export_newer(newest_number)?)
        {
            (true, Some(false)) => Ok(None),
            (false, Some(true)) => Ok(Some(newest_number + 1)),
            // That release has exported an unchanged repository again, or the order is unknown but has no effect.
            (true, _) if has_newest_state()? => Ok(None),
            _ => bail!(
                "cannot tell whether {} is older than generation {newest_number}: move it and its bundle to another \
                 export directory",
                legacy_export.get_path("json").display()
            ),
        }
    }

    /// Returns the directory of the one of `numbers` that has the metadata of the earlier release, which includes its bundle's checksum.
    fn find_migrated_directory(&self, numbers: &[u64]) -> Result<Option<PathBuf>> {
        let read_metadata = |export: &LegacyExport| {
            let path = export.get_path("json");
            fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
        };
        let metadata = read_metadata(&self.get_legacy_export())?;
        for directory in numbers.iter().rev().map(|number| self.get_generation_directory(*number)) {
            let migrated_export = LegacyExport::from_generation_directory(&directory);
            if migrated_export.has_metadata()? && read_metadata(&migrated_export)? == metadata {
                return Ok(Some(directory));
            }
        }
        Ok(None)
    }

    /// Returns whether the modification times prove that the files of an earlier release were written after the
    /// directory of `number`, or `None` if they suggest that but may be those of a copy.
    fn is_legacy_export_newer(&self, number: u64) -> Result<Option<bool>> {
        let (time, directory) =
            (self.get_legacy_export().read_modification_time()?, self.get_generation_directory(number));
        let migrated_export = LegacyExport::from_generation_directory(&directory);
        if migrated_export.has_metadata()? {
            return match time > migrated_export.read_modification_time()? {
                true => Ok(migrated_export.has_original_time()?.then_some(true)),
                false => Ok(Some(false)),
            };
        }
        let manifest_time = read_original_manifest_time(&Generation::read_directory(number, directory)?)?;
        Ok(Some(manifest_time.is_some_and(|manifest_time| time > manifest_time)))
    }

    /// Returns whether the modification times prove that the generation `number` was incomplete at `time`, without its
    /// manifest. The `earlier` generation shows whether those times are the original ones, and bounds their error.
    pub fn is_written_after(&self, number: u64, time: SystemTime, earlier: &Generation) -> Result<bool> {
        // An export writes this file before it dates the generation.
        let path = self.get_generation_directory(number).join(REF_CHANGES_FILE);
        Ok(earlier.manifest_xxh3_128.is_some()
            && is_path_present(&path)?
            && read_original_manifest_time(earlier)?.is_some()
            && read_modification_time(&path)? > time + MAX_MANIFEST_WRITE_DELAY)
    }

    /// Returns whether a release from 0.7.0 on has written a generation.
    pub fn has_manifest(&self) -> Result<bool> {
        for number in self.list_directory_numbers()? {
            if is_path_present(&self.get_generation_directory(number).join(MANIFEST_FILE))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the numbers of all generations in ascending order.
    pub fn list_numbers(&self) -> Result<Vec<u64>> {
        let legacy_number = self.find_legacy_number()?;
        let mut numbers = self.list_directory_numbers()?;
        numbers.extend(legacy_number.filter(|number| numbers.last() < Some(number)));
        Ok(numbers)
    }

    /// `number` is from [`Self::list_numbers`], or the parent of such a generation.
    pub fn read_generation(&self, number: u64) -> Result<Generation> {
        if !is_path_present(&self.get_generation_directory(number))?
            && self.find_legacy_number()? == Some(number)
        {
            self.get_legacy_export().read_generation(number)
        } else {
            self.read_generation_directory(number)
        }
    }

    fn read_generation_directory(&self, number: u64) -> Result<Generation> {
        let directory = self.get_generation_directory(number);
        let migrated_export = LegacyExport::from_generation_directory(&directory);
        if migrated_export.has_metadata()? {
            migrated_export.read_generation(number)
        } else {
            Generation::read_directory(number, directory)
        }
    }

    /// Verifies each manifest, and its link to its parent.
    pub fn read_chain(&self, last_number: u64) -> Result<Chain> {
        let mut generations = vec![self.read_generation(last_number)?];
        while let Some(child) = generations.last()
            && let Some(number) = child.manifest.parent
        {
            let (parent, expected) = (self.read_generation(number)?, &child.manifest.parent_xxh3_128);
            ensure!(
                expected.is_none() || *expected == parent.manifest_xxh3_128,
                "the manifest of generation {number} differs from parent_xxh3_128 of {}",
                child.directory.display()
            );
            generations.push(parent);
        }
        generations.reverse();
        Ok(Chain(generations))
    }

    /// Returns the name of the store, in the letter case of its newest generation if that is readable.
    pub fn read_recorded_name(&self) -> RepositoryName {
        let read_name = || self.read_generation(self.list_numbers().ok()?.pop()?).ok()?.manifest.name;
        let name = read_name().filter(|name| name.eq_ignore_ascii_case(self.name.as_str()));
        name.and_then(|name| RepositoryName::parse_str(&name).ok()).unwrap_or_else(|| self.name.clone())
    }

    /// Waits for the other writers of the store.
    pub fn lock_store(
        &'a self,
        directory_lock: &'a DirectoryLock,
        bar: &ProgressBar,
    ) -> Result<StoreWriter<'a>> {
        self.create_writer(Some(directory_lock.lock_item(self.name.as_str(), bar)?))
    }

    /// Waits for the other writers of the store, also on a full disk, and calls `remove_files`.
    pub fn run_removal<T>(
        &'a self,
        directory_lock: &DirectoryLock,
        bar: &ProgressBar,
        remove_files: impl FnOnce(&StoreWriter) -> Result<T>,
    ) -> Result<T> {
        directory_lock
            .run_exclusively_if_full(self.name.as_str(), bar, || remove_files(&self.create_writer(None)?))
    }

    /// An operator may link the directory of an owner to another volume. Any other user who can write to the export
    /// directory could redirect the files with such a link.
    fn check_link_owner(&self) -> Result<()> {
        let path = self.owner_directory.display();
        let metadata = match fs::symlink_metadata(&self.owner_directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            result => result.with_context(|| format!("cannot read {path}"))?,
        };
        let uid = metadata.uid();
        ensure!(
            !metadata.is_symlink() || uid == 0 || uid == rustix::process::geteuid().as_raw(),
            "{path} is a symbolic link with uid={uid}, expected root or the current user: check its target, and run `chown -h`"
        );
        Ok(())
    }

    /// Removes what a killed writer has left. Without `lock`, the caller excludes the other writers.
    fn create_writer(&'a self, lock: Option<ItemLock<'a>>) -> Result<StoreWriter<'a>> {
        self.check_link_owner()?;
        let staging_directory =
            self.owner_directory.join(format!("{TEMPORARY_FILE_PREFIX}{}@staging", self.stem));
        match fs::remove_dir_all(&staging_directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result.with_context(|| format!("cannot remove {}", staging_directory.display()))?,
        }
        // A killed writer may not have synced its last rename, on which this one relies.
        if is_path_present(&self.directory)? {
            sync_path(&self.directory)?;
        }
        Ok(StoreWriter { store: self, staging_directory, _lock: lock })
    }
}

/// The exclusive right to change a [`GenerationStore`].
pub(super) struct StoreWriter<'a> {
    pub store: &'a GenerationStore<'a>,
    /// Holds a generation that is being written or deleted.
    staging_directory: PathBuf,
    _lock: Option<ItemLock<'a>>,
}

impl StoreWriter<'_> {
    /// Moves the files of an earlier release into a generation, so that they cannot become stale at their path.
    pub fn migrate_legacy_export(&self) -> Result<()> {
        let legacy_export = self.store.get_legacy_export();
        if let Some(number) = self.store.find_legacy_number()? {
            self.publish_directory(number, |directory| {
                legacy_export.duplicate_files(&LegacyExport::from_generation_directory(directory))
            })?;
        }
        self.remove_migrated_files()
    }

    /// Removes the files of an earlier release that a generation has too. They would outlast its pruning.
    pub fn remove_migrated_files(&self) -> Result<()> {
        let legacy_export = self.store.get_legacy_export();
        let numbers = self.store.list_directory_numbers()?;
        let directory = match legacy_export.has_metadata()? {
            true if self.store.find_legacy_number()?.is_some() => None,
            true => self.store.find_migrated_directory(&numbers)?,
            // Every export completes an interrupted move first, so files beside a later generation are not its remains.
            false => numbers.last().map(|number| self.store.get_generation_directory(*number)),
        };
        let Some(directory) = directory else { return Ok(()) };
        let migrated_export = LegacyExport::from_generation_directory(&directory);
        if migrated_export.has_metadata()? {
            // Release 0.7.0 may have published an incomplete copy.
            legacy_export
                .verify_copy(&migrated_export)
                .context("the files of an earlier release are kept: move them to another export directory")?;
            legacy_export.remove_files()?;
        }
        Ok(())
    }

    /// Adds the files that `write_files` creates and syncs in its argument, and returns the number of the generation.
    pub fn add_generation(&self, write_files: impl FnOnce(&Path) -> Result<()>) -> Result<u64> {
        let number = self.store.list_numbers()?.last().map_or(1, |number| number + 1);
        self.publish_directory(number, write_files).map(|()| number)
    }

    fn publish_directory(&self, number: u64, write_files: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        let Self { store, staging_directory, .. } = self;
        fs::create_dir_all(&store.owner_directory)?;
        let owner_directory = File::open(&store.owner_directory)?;
        // Whoever can write to the owner's directory can add and prune its generations.
        let create_directory =
            |path: &Path| create_shared_directory(&owner_directory, path.file_name().unwrap_or_default());
        create_directory(staging_directory)?;
        // The caller may try again.
        write_files(staging_directory).inspect_err(|_| _ = fs::remove_dir_all(staging_directory))?;
        create_directory(&store.directory)?;
        [staging_directory, &store.owner_directory, store.export_directory]
            .into_iter()
            .try_for_each(sync_path)?;
        fs::rename(staging_directory, store.get_generation_directory(number))?;
        Ok(sync_path(&store.directory)?)
    }

    /// Atomically adds a file to the generation `number`, or replaces one that its manifest does not list.
    pub fn replace_json_file(&self, number: u64, file_name: &str, value: &impl Serialize) -> Result<()> {
        let (staging_directory, directory) =
            (&self.staging_directory, self.store.get_generation_directory(number));
        let replace_file = || -> Result<()> {
            let owner_directory = File::open(&self.store.owner_directory)?;
            create_shared_directory(&owner_directory, staging_directory.file_name().unwrap_or_default())?;
            FileEntry::create_verified_file(staging_directory, file_name, &format_checked_json(value)?)?;
            fs::rename(staging_directory.join(file_name), directory.join(file_name))?;
            Ok(sync_path(&directory)?)
        };
        let result = replace_file();
        let removal_result = fs::remove_dir_all(staging_directory);
        (result.and_then(|()| Ok(removal_result?)))
            .with_context(|| format!("cannot write {}", directory.join(file_name).display()))
    }

    /// The caller removes a generation before its parent.
    pub fn remove_generation(&self, number: u64) -> Result<()> {
        let directory = self.store.get_generation_directory(number);
        let remove_directory = || {
            fs::rename(&directory, &self.staging_directory)?;
            sync_path(&self.store.directory)?;
            fs::remove_dir_all(&self.staging_directory)?;
            sync_path(&self.store.owner_directory)
        };
        remove_directory().with_context(|| format!("cannot remove {}", directory.display()))
    }
}

impl Drop for StoreWriter<'_> {
    /// Frees the space of a failed export. The next writer reports a failure.
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.staging_directory);
    }
}
