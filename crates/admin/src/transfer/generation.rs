//! The files of one generation, and the chain of generations that its restore reads. See `docs/backups.md`.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::bundle::{parse_ref_line, read_bundle_header};
use super::checked_json::{CheckedJson, format_checked_json};
use super::clock::{CLOCK_TOLERANCE, rfc3339};
use super::recorded_settings::RecordedSettings;
use crate::client::{RefMap, RepositorySettings};
use crate::synced_file::write_and_sync;

/// A reader ignores unknown fields of the manifest, so one that it must obey needs a new version.
pub(super) const FORMAT_VERSION: u32 = 1;
pub(super) const MANIFEST_FILE: &str = "manifest.json";
pub(super) const REF_CHANGES_FILE: &str = "refs";
/// Replaces the oid in a line of `REF_CHANGES_FILE`.
const DELETED_VALUE: &str = "deleted";
const BUFFER_SIZE: usize = 1 << 20;
/// So many `have` lines fit in the default `max_request_size` of a node.
const MAX_HAVE_COUNT: usize = 400_000;
const MAX_CHAIN_LENGTH: usize = 256;
/// The increments of a chain may always have this many bytes, even if its first generation is smaller.
const MIN_INCREMENT_BUDGET: u64 = 1 << 20;

/// A file in the directory of a generation.
#[derive(Serialize, Deserialize)]
pub(super) struct FileEntry {
    pub name: String,
    pub size: u64,
    /// Releases before 0.3.0 recorded none.
    pub xxh3_128: Option<String>,
}

pub(super) fn compute_checksum(file: &File) -> Result<String> {
    let (mut reader, mut hasher) = (BufReader::with_capacity(BUFFER_SIZE, file), Xxh3::new());
    while let buffer @ [_, ..] = reader.fill_buf()? {
        hasher.update(buffer);
        let length = buffer.len();
        reader.consume(length);
    }
    reader.rewind()?;
    Ok(format!("{:032x}", hasher.digest128()))
}

struct HashingWriter<'a> {
    file: &'a File,
    hasher: Xxh3,
}

impl Write for HashingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|&length| self.hasher.update(&bytes[..length]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl FileEntry {
    pub fn create_file(
        directory: &Path,
        name: &str,
        write_content: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<Self> {
        write_and_sync(&File::create_new(directory.join(name))?, |file| {
            let mut writer =
                BufWriter::with_capacity(BUFFER_SIZE, HashingWriter { file, hasher: Xxh3::new() });
            write_content(&mut writer)?;
            writer.flush()?;
            let xxh3_128 = Some(format!("{:032x}", writer.get_ref().hasher.digest128()));
            Ok(Self { name: name.into(), size: file.metadata()?.len(), xxh3_128 })
        })
    }

    /// Writes `text`, and reads it back.
    pub fn create_verified_file(directory: &Path, name: &str, text: &str) -> Result<Self> {
        let entry = Self::create_file(directory, name, |output| Ok(output.write_all(text.as_bytes())?))?;
        entry.open_verified(directory)?;
        Ok(entry)
    }

    pub fn open_file(&self, directory: &Path) -> Result<File> {
        ensure!(!self.name.contains('/'), "invalid file name {:?} in {}", self.name, directory.display());
        let path = directory.join(&self.name);
        File::open(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Verifies the checksum through the returned descriptor, so a replacement of the path cannot bypass it.
    pub fn open_verified(&self, directory: &Path) -> Result<File> {
        let (file, path) = (self.open_file(directory)?, directory.join(&self.name));
        if let Some(expected) = &self.xxh3_128 {
            let actual =
                compute_checksum(&file).with_context(|| format!("cannot read {}", path.display()))?;
            ensure!(
                actual == *expected,
                "{} is damaged: checksum={actual}, expected {expected}",
                path.display()
            );
        }
        Ok(file)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub format_version: u32,
    /// A file system that ignores letter case does not preserve it in the path.
    pub name: Option<String>,
    /// `None` for an export from before 0.3.0, which does not record `max_stored_size` either.
    pub id: Option<String>,
    /// The cluster that has the repository. Release 0.7.0 wrote none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cluster_id: Option<String>,
    #[serde(flatten)]
    pub settings: RepositorySettings,
    #[serde(flatten)]
    pub recorded_settings: RecordedSettings,
    /// Read before the refs.
    pub erasure_version: Option<String>,
    /// By the later of the exporting machine's clock and the cluster's.
    #[serde(with = "rfc3339")]
    pub completed_at: SystemTime,
    /// See [`Generation::get_confirmed_time`]. The Unix epoch stands for none.
    #[serde(with = "rfc3339")]
    pub earliest_completed_at: SystemTime,
    /// The number of the generation that this one extends. `None` starts a chain.
    pub parent: Option<u64>,
    /// The checksum of the parent's manifest file. Release 0.7.0 wrote none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent_xxh3_128: Option<String>,
    /// Whether the name had an earlier generation, in any chain, when this one was added.
    pub has_predecessor: bool,
    /// `None` for an export of a release up to 0.6.0, whose bundle has all refs in its header.
    pub ref_changes: Option<FileEntry>,
    /// The checksum of the refs after all changes of the chain. It detects a wrong parent.
    pub all_refs_xxh3_128: Option<String>,
    /// Each depends only on the earlier ones of the chain.
    pub bundles: Vec<FileEntry>,
}

impl Manifest {
    pub fn write_file(&self, directory: &Path) -> Result<()> {
        let text = format_checked_json(self)?;
        FileEntry::create_verified_file(directory, MANIFEST_FILE, &text).map(drop)
    }
}

pub(super) fn write_ref_changes(directory: &Path, old_refs: &RefMap, new_refs: &RefMap) -> Result<FileEntry> {
    let deletions =
        old_refs.keys().filter(|name| !new_refs.contains_key(*name)).map(|name| (name, DELETED_VALUE));
    let updates = new_refs.iter().filter(|(name, oid)| old_refs.get(*name) != Some(oid));
    let changes = deletions.chain(updates.map(|(name, oid)| (name, oid.as_str())));
    let text: String = changes.map(|(name, value)| format!("{value} {name}\n")).collect();
    FileEntry::create_verified_file(directory, REF_CHANGES_FILE, &text)
}

pub(super) fn compute_refs_checksum(refs: &RefMap) -> String {
    let mut hasher = Xxh3::new();
    refs.iter().for_each(|(name, oid)| hasher.update(format!("{oid} {name}\n").as_bytes()));
    format!("{:032x}", hasher.digest128())
}

pub(super) struct Generation {
    pub number: u64,
    pub directory: PathBuf,
    pub manifest: Manifest,
    /// `None` for an export of a release up to 0.6.0, which has no manifest file.
    pub manifest_xxh3_128: Option<String>,
    /// False for the releases up to 0.7.0.
    pub has_checksum: bool,
    /// An interrupted export of a release up to 0.6.0 leaves the bundle of another state, with unknown objects.
    pub has_unlisted_bundle: bool,
}

impl Generation {
    pub fn read_directory(number: u64, directory: PathBuf) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE);
        let CheckedJson::<Manifest> { value: manifest, has_checksum, text_xxh3_128 } =
            CheckedJson::read_file(&path)?;
        let version = manifest.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "{} has format_version={version}, expected {FORMAT_VERSION}",
            path.display()
        );
        ensure!(
            manifest.parent.is_none_or(|parent| Some(parent) == number.checked_sub(1)),
            "{} has parent={}, expected null or the previous number",
            path.display(),
            manifest.parent.unwrap_or_default()
        );
        let manifest_xxh3_128 = Some(text_xxh3_128);
        Ok(Self { number, directory, manifest, manifest_xxh3_128, has_checksum, has_unlisted_bundle: false })
    }

    /// Returns a time that three clocks of the cluster had reached when the generation was complete. Release 0.7.0 may
    /// have stored the time of one clock.
    pub fn get_confirmed_time(&self) -> Option<SystemTime> {
        Some(self.manifest.earliest_completed_at).filter(|time| self.has_checksum && *time > UNIX_EPOCH)
    }

    /// Returns whether both have the same repository and refs, and the same settings that a release up to 0.6.0 records.
    pub fn has_same_state(&self, other: &Self) -> Result<bool> {
        let (first, second) = (&self.manifest, &other.manifest);
        Ok(first.id == second.id
            && first.name == second.name
            && first.settings == second.settings
            && first.recorded_settings.max_stored_size == second.recorded_settings.max_stored_size
            && self.read_refs_checksum()? == other.read_refs_checksum()?)
    }

    fn read_refs_checksum(&self) -> Result<String> {
        match &self.manifest.all_refs_xxh3_128 {
            Some(checksum) => Ok(checksum.clone()),
            None => Ok(compute_refs_checksum(&self.read_ref_changes()?)),
        }
    }

    /// Fails if the clocks of the export have disagreed about that.
    pub fn is_complete_at(&self, time: SystemTime) -> Result<bool> {
        let Manifest { earliest_completed_at, completed_at, .. } = self.manifest;
        let uncertain_times = if self.has_checksum {
            let confirmed_time = self.get_confirmed_time();
            confirmed_time
                .filter(|time| *time + CLOCK_TOLERANCE < completed_at)
                .map(|time| time..completed_at)
        } else {
            // Release 0.7.0 truncated the cluster's time to seconds, and subtracted the tolerance.
            (earliest_completed_at < completed_at)
                .then(|| earliest_completed_at..completed_at + CLOCK_TOLERANCE + Duration::from_secs(1))
        };
        ensure!(
            uncertain_times.is_none_or(|range| !range.contains(&time)),
            "the clocks of its export date generation {} both before and after --at: pass --generation instead",
            self.number
        );
        Ok(completed_at <= time)
    }

    /// Returns an oid or `DELETED_VALUE` for each ref that differs from the parent.
    fn read_ref_changes(&self) -> Result<RefMap> {
        match (&self.manifest.ref_changes, self.manifest.bundles.first()) {
            (Some(entry), _) => BufReader::new(entry.open_verified(&self.directory)?)
                .lines()
                .map(|line| parse_ref_line(&line?))
                .collect(),
            (None, Some(entry)) => read_bundle_header(&entry.open_verified(&self.directory)?)
                .with_context(|| format!("invalid file {}", self.directory.join(&entry.name).display())),
            (None, None) => Ok(RefMap::new()),
        }
    }

    fn get_size(&self) -> u64 {
        self.manifest.bundles.iter().chain(&self.manifest.ref_changes).map(|entry| entry.size).sum()
    }
}

/// A generation after all of its ancestors. It is never empty.
pub(super) struct Chain(pub Vec<Generation>);

impl Chain {
    pub fn get_last(&self) -> &Generation {
        self.0.last().expect("a chain is never empty")
    }

    /// Pruning cannot delete an ancestor of a generation that it keeps, so every chain must end.
    pub fn is_at_limit(&self) -> bool {
        exceeds_chain_limit(&self.0.iter().map(Generation::get_size).collect::<Vec<_>>())
    }

    pub fn read_refs(&self) -> Result<RefMap> {
        let mut refs = RefMap::new();
        for generation in &self.0 {
            for (name, value) in generation.read_ref_changes()? {
                match value == DELETED_VALUE {
                    true => refs.remove(&name),
                    false => refs.insert(name, value),
                };
            }
        }
        let Generation { directory, manifest, .. } = self.get_last();
        ensure!(
            manifest
                .all_refs_xxh3_128
                .as_ref()
                .is_none_or(|expected| *expected == compute_refs_checksum(&refs)),
            "the refs of {} differ from all_refs_xxh3_128: its chain has a generation of another export",
            directory.display()
        );
        Ok(refs)
    }

    /// Returns the newest `MAX_HAVE_COUNT` values that refs have had in the chain, which has all objects that those reach.
    pub fn read_exported_oids(&self) -> Result<BTreeSet<String>> {
        let mut oids = BTreeSet::new();
        for generation in self.0.iter().rev() {
            let values = generation.read_ref_changes()?.into_values().filter(|value| value != DELETED_VALUE);
            oids.extend(values.take(MAX_HAVE_COUNT - oids.len()));
        }
        Ok(oids)
    }

    /// Returns each bundle with its directory.
    pub fn iterate_bundles(&self) -> impl Iterator<Item = (&Path, &FileEntry)> {
        self.0.iter().flat_map(|generation| {
            generation.manifest.bundles.iter().map(|entry| (&*generation.directory, entry))
        })
    }

    pub fn verify_bundles(&self) -> Result<()> {
        self.iterate_bundles().try_for_each(|(directory, entry)| entry.open_verified(directory).map(drop))
    }
}

fn exceeds_chain_limit(generation_sizes: &[u64]) -> bool {
    generation_sizes.len() >= MAX_CHAIN_LENGTH
        || generation_sizes[1..].iter().sum::<u64>() > generation_sizes[0].max(MIN_INCREMENT_BUDGET)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_the_length_and_the_size_of_a_chain() {
        let cases: [(&[u64], bool); 6] = [
            (&[1; 255], false),
            (&[1; 256], true),
            (&[1, 1 << 20], false),
            (&[1, 1 << 20, 1], true),
            (&[1 << 30, 1 << 30], false),
            (&[1 << 30, 1 << 30, 1], true),
        ];
        for (sizes, expected) in cases {
            assert_eq!(exceeds_chain_limit(sizes), expected, "sizes={sizes:?}");
        }
    }
}
