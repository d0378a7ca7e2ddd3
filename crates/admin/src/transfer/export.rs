//! `repo export`. A small repository is rewritten as a bundle, and a large one receives only its new objects.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use refquorum_git::{CacheKey, Limits, MemorySource, ObjectCache, ObjectReader, PackData, index_pack};
use refquorum_types::RepositoryName;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde::Deserialize;
use tempfile::{SpooledTempFile, TempDir};

use super::TransferArguments;
use super::bundle::{Bundle, write_bundle};
use super::export_directory::{ExportFiles, Metadata};
use super::fetch::Fetch;
use super::mirror::{Mirror, measure_packs};
use crate::bulk::{Outcome, Selection};
use crate::client::{Client, Policy, RefMap, RepositorySettings, allow_missing_repository};
use crate::output::Output;

/// A larger pack becomes a bare repository. Rewriting one of this size costs about as much as an increment.
const MAX_BUNDLED_PACK_SIZE: u64 = 4 << 20;
/// A bare repository is written again once it has grown by this factor, which drops its unreachable objects.
const MAX_GROWTH_FACTOR: u64 = 2;
const TEMPORARY_PREFIX: &str = ".refquorum-";

#[derive(clap::Args)]
pub struct ExportArguments {
    #[arg(value_name = "EXPORT_DIR")]
    export_directory: PathBuf,
    #[command(flatten)]
    selection: Selection,
    /// Write every repository as one bundle file without unreachable objects, however large it is
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    transfer: TransferArguments,
}

#[derive(Deserialize)]
struct Description {
    #[serde(flatten)]
    settings: RepositorySettings,
    #[serde(flatten)]
    policy: Policy,
    #[serde(default)]
    stored_bytes: u64,
}

/// The export of one atomic listing of a repository.
struct Export<'a> {
    client: &'a Client,
    arguments: &'a ExportArguments,
    name: &'a RepositoryName,
    files: ExportFiles,
    description: Description,
    refs: RefMap,
    bar: &'a ProgressBar,
}

pub(crate) fn export_repositories(
    client: &Client,
    output: Output,
    arguments: &ExportArguments,
) -> Result<()> {
    let (names, directory) = (arguments.selection.list_names(client)?, &arguments.export_directory);
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    // A descriptor reports the write errors that follow its opening.
    let directory_file = File::open(directory)?;
    let export_if_present = |name: &RepositoryName, bar: &ProgressBar| {
        // A listed value may have been collected since, so a retry starts with the listing.
        let is_retryable = |error: &anyhow::Error| error.is::<FetchFailure>();
        let result = client.run_with_failover(is_retryable, |url| {
            let (description, refs) = (client.get_json(&format!("repos/{name}"))?, client.list_refs(name)?);
            let files = ExportFiles::new(directory, name);
            Export { client, arguments, name, files, description, refs, bar }.write_files(url)
        });
        if arguments.selection.selectors.iter().any(|selector| selector.as_str() == name.as_str()) {
            return result;
        }
        let outcome = allow_missing_repository(result)?;
        Ok(outcome.unwrap_or_else(|| {
            Outcome::from_success("absent", "deleted or renamed after the listing".into())
        }))
    };
    let result =
        arguments.transfer.parallelism.process_repositories(output, &names, |name| name, export_if_present);
    rustix::fs::syncfs(directory_file).with_context(|| format!("cannot sync {}", directory.display()))?;
    result
}

#[derive(Debug, thiserror::Error)]
#[error("cannot fetch the objects")]
struct FetchFailure;

fn convert_to_file(pack: SpooledTempFile) -> io::Result<File> {
    let mut file = pack.into_file()?;
    file.rewind()?;
    Ok(file)
}

impl Export<'_> {
    fn get_mirror(&self) -> Mirror<'_> {
        Mirror { directory: &self.files.mirror_directory, bar: self.bar }
    }

    fn write_files(&self, url: &str) -> Result<Outcome> {
        let (files, settings, mirror) = (&self.files, &self.description.settings, self.get_mirror());
        let (old_metadata, has_mirror) = (files.read_metadata().ok(), files.mirror_directory.try_exists()?);
        let old_refs = match has_mirror {
            true => mirror.read_refs().ok().filter(|_| !self.arguments.full),
            false if files.bundle_file.try_exists()? => {
                Bundle::open_file(&files.bundle_file).ok().map(|bundle| bundle.refs)
            }
            false => Some(RefMap::new()),
        };
        let old_base_size = old_metadata.as_ref().and_then(|old| old.base_size).filter(|_| has_mirror);
        let mut metadata = Metadata {
            settings: settings.clone(),
            policy: self.description.policy.clone(),
            has_bundle: !self.refs.is_empty(),
            base_size: old_base_size,
        };
        let detail = format!("{} refs", self.refs.len());
        if old_metadata.as_ref() == Some(&metadata) && old_refs.as_ref() == Some(&self.refs) {
            return Ok(Outcome::from_success("unchanged", detail));
        }

        fs::create_dir_all(files.get_owner_directory())?;
        let has_same_format =
            old_metadata.as_ref().is_some_and(|old| old.settings.object_format == settings.object_format);
        let is_extensible = |base_size| {
            measure_packs(&mirror.directory.join("objects"))
                .is_ok_and(|size| size <= MAX_GROWTH_FACTOR * base_size)
        };
        let pack_size = match old_refs.filter(|_| has_same_format && old_base_size.is_some_and(is_extensible))
        {
            _ if self.refs.is_empty() => 0,
            Some(old_refs) => self.write_increment(url, &old_refs)?,
            None => {
                let (pack, pack_size) = self.fetch_pack(url, BTreeSet::new())?;
                let is_bundled = self.arguments.full || pack_size <= MAX_BUNDLED_PACK_SIZE;
                let result = if is_bundled { self.replace_bundle(pack) } else { self.replace_mirror(pack) };
                result.with_context(|| format!("cannot write {}", files.bundle_file.display()))?;
                metadata.base_size = (!is_bundled).then_some(pack_size);
                pack_size
            }
        };
        metadata.base_size = metadata.base_size.filter(|_| metadata.has_bundle);
        if old_metadata.as_ref() != Some(&metadata) {
            files.write_metadata(&metadata)?;
        }
        self.remove_outdated_files(&metadata)?;
        Ok(Outcome::from_success("exported", format!("{detail}, {}", ByteSize(pack_size))))
    }

    /// Returns a pack of the objects that `haves` do not reach, with its size.
    fn fetch_pack(&self, url: &str, haves: BTreeSet<&str>) -> Result<(SpooledTempFile, u64)> {
        let mut fetch = Fetch {
            name: self.name,
            object_format: self.description.settings.object_format,
            wants: self.refs.values().map(String::as_str).collect(),
            haves,
            stored_bytes: self.description.stored_bytes,
        };
        fetch.wants.retain(|oid| !fetch.haves.contains(oid));
        let work_directory = self.arguments.transfer.get_work_directory();
        let mut pack = tempfile::spooled_tempfile_in(MAX_BUNDLED_PACK_SIZE as usize, work_directory);
        if !fetch.wants.is_empty() {
            fetch.write_pack(self.client, url, &mut pack, self.bar).context(FetchFailure)?;
        }
        let pack_size = pack.stream_position()?;
        pack.rewind()?;
        Ok((pack, pack_size))
    }

    fn write_increment(&self, url: &str, old_refs: &RefMap) -> Result<u64> {
        // The cluster may ignore a value that a forced update has replaced, but not its ancestors.
        let mirror = self.get_mirror();
        let replaced_refs = old_refs.iter().filter(|(name, oid)| self.refs.get(*name) != Some(oid));
        let ancestors = mirror.list_recent_ancestors(replaced_refs.map(|(_, oid)| oid))?;
        let haves = old_refs.values().map(String::as_str).chain(ancestors.lines());
        let (pack, pack_size) = self.fetch_pack(url, haves.collect())?;
        if pack_size > 0 {
            mirror.add_pack(convert_to_file(pack)?)?;
        }
        mirror.write_refs(&self.refs)?;
        mirror.write_head(&self.description.settings)?;
        mirror.merge_small_packs()?;
        Ok(pack_size)
    }

    /// Returns whether `pack` passes the checks of a push, and has everything that the refs reach.
    fn is_valid_pack(&self, pack: &[u8]) -> bool {
        let (source, cache) =
            (MemorySource::new(self.description.settings.object_format), ObjectCache::new(1 << 20));
        let limits = Limits { allows_unordered_trees: true, thread_count: 1, ..Limits::default() };
        let reader = ObjectReader::new(&source, &cache, CacheKey(0));
        index_pack(PackData::Memory(pack.to_vec().into()), &reader, &limits).is_ok_and(|pack| {
            let mut tips: HashSet<_> = self.refs.values().cloned().collect();
            pack.manifest.entries.iter().for_each(|entry| _ = tips.remove(&entry.oid.to_string()));
            tips.is_empty()
        })
    }

    /// Fills the empty `directory`, and returns the path of its pack.
    fn create_mirror(&self, directory: &TempDir, pack: SpooledTempFile) -> Result<PathBuf> {
        let mirror = Mirror { directory: directory.path(), bar: self.bar };
        mirror.create_layout(&self.description.settings)?;
        let pack_file = mirror.add_pack(convert_to_file(pack)?)?;
        mirror.write_refs(&self.refs)?;
        Ok(pack_file)
    }

    fn replace_bundle(&self, mut pack: SpooledTempFile) -> Result<()> {
        let (path, settings) = (&self.files.bundle_file, &self.description.settings);
        if !pack.is_rolled() {
            let mut bytes = Vec::new();
            pack.read_to_end(&mut bytes)?;
            if self.is_valid_pack(&bytes) {
                return write_bundle(path, settings, &self.refs, &bytes[..]);
            }
        }
        // Git also accepts the objects that only version 0.1.0 has stored.
        let directory = self.arguments.transfer.create_clone_directory()?;
        write_bundle(path, settings, &self.refs, File::open(self.create_mirror(&directory, pack)?)?)
    }

    fn create_temporary_directory(&self) -> io::Result<TempDir> {
        TempDir::with_prefix_in(TEMPORARY_PREFIX, self.files.get_owner_directory())
    }

    fn replace_mirror(&self, pack: SpooledTempFile) -> Result<()> {
        let (directory, path) = (self.create_temporary_directory()?, &self.files.mirror_directory);
        self.create_mirror(&directory, pack)?;
        File::open(directory.path().join("objects"))?.sync_all()?;
        // The drop of `directory` removes the previous repository.
        let flags = if path.try_exists()? { RenameFlags::EXCHANGE } else { RenameFlags::empty() };
        renameat_with(CWD, directory.path(), CWD, path, flags)?;
        Ok(File::open(self.files.get_owner_directory())?.sync_all()?)
    }

    /// Removes the form that `metadata` does not describe, once its replacement is durable.
    fn remove_outdated_files(&self, metadata: &Metadata) -> Result<()> {
        let (files, has_mirror) = (&self.files, metadata.base_size.is_some());
        let sync_directory = || File::open(files.get_owner_directory())?.sync_all();
        if !has_mirror && files.mirror_directory.try_exists()? {
            sync_directory()?;
            let directory = self.create_temporary_directory()?;
            fs::rename(&files.mirror_directory, directory.path())?;
            sync_directory()?;
        }
        if (has_mirror || !metadata.has_bundle) && files.bundle_file.try_exists()? {
            sync_directory()?;
            fs::remove_file(&files.bundle_file)?;
        }
        Ok(())
    }
}
