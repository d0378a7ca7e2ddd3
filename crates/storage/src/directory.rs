//! The layout, lock and format marker of the data directory.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use refquorum_git::SNAPSHOT_FILE_PREFIX;
use tempfile::NamedTempFile;

use crate::OpenError;
use crate::error::{create_corruption_error, is_device_error, is_inode_damage};

/// The format of a new directory, to which a start raises older ones. See `docs/formats.md`.
pub const DISK_FORMAT_VERSION: u16 = 6;
/// The newest format that this release reads. Only `Storage::raise_format` writes it.
const MAX_DISK_FORMAT_VERSION: u16 = refquorum_types::ClusterVersion::NEWEST.0;
/// The oldest format that this release reads.
const MIN_DISK_FORMAT_VERSION: u16 = 2;

const MAGIC: &[u8] = b"refquorum";
const FORMAT_FILE: &str = "FORMAT";
/// Exists during the creation, which ends with its renaming to `FORMAT_FILE`.
const NEW_FORMAT_FILE: &str = "FORMAT.new";
const DAMAGE_FILE: &str = "DAMAGED";
const UNREADABLE_FILE: &str = "UNREADABLE";
const LOCK_FILE: &str = "LOCK";
/// Holds the storage if its parent has an entry with a damaged inode, which can be neither moved nor replaced. If it becomes
/// unreadable itself, its successors are `relocated-1`, `relocated-2` and so on.
const RELOCATED_DIRECTORY: &str = "relocated";
const SUBDIRECTORIES: [&str; 4] = ["log", "index", "data", "spool"];

pub struct Directory {
    /// The data directory, which has the lock.
    pub outer_root: PathBuf,
    pub root: PathBuf,
    pub log: PathBuf,
    pub index: PathBuf,
    pub data: PathBuf,
    pub spool: PathBuf,
    /// The spool files of earlier processes that are not deleted yet.
    leftover_spool_files: Mutex<Vec<PathBuf>>,
}

/// The contents of the format marker.
#[derive(Clone, Copy)]
pub struct Format {
    pub version: u16,
    /// The seed of the log checksums.
    pub checksum_seed: u64,
}

pub struct DirectoryLock(Vec<File>);

impl Drop for DirectoryLock {
    /// Closing the file is not enough: a forked child shares the lock until it executes its program.
    fn drop(&mut self) {
        self.0.iter().rev().for_each(|file| _ = file.unlock());
    }
}

impl Directory {
    pub fn new(root: &Path) -> io::Result<Self> {
        let (directory, result) = Self::locate_storage(root)?;
        result.map(|()| directory)
    }

    /// Also returns the result of listing the innermost directory. After an error, the storage may be anywhere below it.
    pub fn locate_storage(root: &Path) -> io::Result<(Self, io::Result<()>)> {
        fs::create_dir_all(root)?;
        let outer_root = root.canonicalize()?;
        let (mut root, mut relocations) = (outer_root.clone(), Ok(list_relocations(&outer_root)?));
        while let Some((_, path)) = relocations.as_mut().ok().and_then(BTreeMap::pop_last) {
            (relocations, root) = (list_relocations(&path), path);
        }
        let [log, index, data, spool] = SUBDIRECTORIES.map(|name| root.join(name));
        let leftover_spool_files = Mutex::default();
        Ok((Self { outer_root, root, log, index, data, spool, leftover_spool_files }, relocations.map(drop)))
    }

    /// Lists the subdirectories that [`Self::move_contents`] had to leave.
    pub fn list_abandoned_directories(&self) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for parent in self.root.ancestors().skip(1).take_while(|parent| parent.starts_with(&self.outer_root))
        {
            paths.extend(SUBDIRECTORIES.map(|name| parent.join(name)));
            paths.extend(list_relocations(parent)?.into_values().filter(|path| !self.root.starts_with(path)));
        }
        paths.retain(|path| !matches!(path.try_exists(), Ok(false)));
        Ok(paths)
    }

    /// Locks the data directory itself. Releases up to 0.5.0 lock only `LOCK_FILE`, and do not start if it is unreadable.
    pub fn acquire_lock(&self) -> Result<DirectoryLock, OpenError> {
        let mut files = vec![File::open(&self.outer_root)?];
        let path = self.outer_root.join(LOCK_FILE);
        match File::options().write(true).create(true).truncate(false).open(&path) {
            // The kernel caches the inode while another process has the file open, so the probe then succeeds.
            Err(error) if is_unreadable_entry(&error) && probe_entry(&path).is_err() => {
                tracing::error!(%error, "cannot open the file {LOCK_FILE}; check the file system");
            }
            result => files.push(result?),
        }
        let mut lock = DirectoryLock(Vec::new());
        for file in files {
            match file.try_lock() {
                Ok(()) => lock.0.push(file),
                Err(TryLockError::WouldBlock) => return Err(OpenError::Locked(self.outer_root.clone())),
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
        Ok(lock)
    }

    /// Returns `None` for a new directory.
    pub fn read_format(&self) -> Result<Option<Format>, OpenError> {
        let format_file = self.root.join(FORMAT_FILE);
        let format = match fs::read(&format_file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => decode_format(&result?),
        };
        // Another format may have another layout, so nothing else can be judged before the version.
        let supported = MIN_DISK_FORMAT_VERSION..=MAX_DISK_FORMAT_VERSION;
        if let Some((actual, _)) = format.filter(|(version, _)| !supported.contains(version)) {
            return Err(OpenError::UnsupportedFormat { supported, actual });
        }
        if self.root.join(DAMAGE_FILE).try_exists()? {
            let detail = fs::read(self.root.join(DAMAGE_FILE)).unwrap_or_default();
            return Err(OpenError::Corrupt(String::from_utf8_lossy(&detail).into_owned()));
        }
        let required = [&format_file, &self.log, &self.index, &self.data];
        let missing: Vec<_> = required.iter().filter(|path| matches!(path.try_exists(), Ok(false))).collect();
        if missing.len() == required.len() {
            return Ok(None);
        }
        if let Some(path) = missing.first() {
            return Err(OpenError::Corrupt(format!("{} is missing", path.display())));
        }
        let (version, checksum_seed) =
            format.ok_or_else(|| create_corruption_error(format!("{FORMAT_FILE} failed its checksum")))?;
        Ok(Some(Format { version, checksum_seed }))
    }

    /// Creates the subdirectories and deletes leftover spool files. Clone snapshots stay if `keeps_snapshots`.
    pub fn prepare_subdirectories(&self, keeps_snapshots: bool) -> io::Result<()> {
        [&self.log, &self.data, &self.spool].into_iter().try_for_each(fs::create_dir_all)?;
        for entry in fs::read_dir(&self.spool)? {
            let entry = entry?;
            if keeps_snapshots && entry.file_name().to_string_lossy().starts_with(SNAPSHOT_FILE_PREFIX) {
                continue;
            }
            let path = entry.path();
            if let Err(error) = remove_unused_file(&path) {
                ignore_device_error(&path, error)?;
                self.leftover_spool_files.lock().push(path);
            }
        }
        Ok(())
    }

    /// Repeats the deletions that have failed in [`Self::prepare_subdirectories`].
    pub fn repeat_failed_deletions(&self) -> io::Result<()> {
        let mut paths = self.leftover_spool_files.lock();
        while let Some(path) = paths.last() {
            remove_unused_file(path).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot delete {}: {error}", path.display()))
            })?;
            paths.pop();
        }
        Ok(())
    }

    /// Fails if a data or spool file has a damaged inode. A repair of the file system can restore its bytes.
    /// `is_used` selects the data files that have no need of the check, by their numbers.
    pub fn check_leftover_files(&self, is_used: impl Fn(u64) -> bool) -> io::Result<()> {
        for entry in fs::read_dir(&self.data)?.chain(fs::read_dir(&self.spool)?) {
            let entry = entry?;
            let number = entry.file_name().to_str().and_then(|name| name.parse().ok());
            if !number.is_some_and(&is_used)
                && let Err(error) = File::open(entry.path()).and_then(|file| file.read_at(&mut [0], 0))
                && is_inode_damage(&error)
            {
                return Err(io::Error::other(format!(
                    "cannot remove {} before fsck: {error}",
                    entry.path().display()
                )));
            }
        }
        Ok(())
    }

    /// Makes the files durable that another program has written, such as those of a copied or restored directory.
    ///
    /// A dedicated volume takes one `syncfs`, whatever its file count. On a shared one, that would wait for the writes of other programs.
    pub fn sync_contents(&self) -> io::Result<()> {
        let parent = self.outer_root.parent().unwrap_or(&self.outer_root);
        if self.outer_root.metadata()?.dev() != parent.metadata()?.dev() {
            return Ok(rustix::fs::syncfs(File::open(&self.outer_root)?)?);
        }
        // The recovery of the log syncs its segments.
        for path in [&self.root.join(FORMAT_FILE), &self.index, &self.data] {
            sync_recursively(path)?;
        }
        [&self.log, &self.root].into_iter().try_for_each(|path| sync_directory(path))
    }

    /// Deletes what an interrupted creation has left, which contains no record.
    pub fn revert_creation(&self) -> io::Result<()> {
        if self.root.join(NEW_FORMAT_FILE).try_exists()? && !self.root.join(FORMAT_FILE).try_exists()? {
            let ignore_absence = |error: io::Error| match error.kind() {
                io::ErrorKind::NotFound => Ok(()),
                _ => Err(error),
            };
            fs::remove_file(self.root.join(DAMAGE_FILE)).or_else(ignore_absence)?;
            for path in [&self.log, &self.index, &self.data] {
                fs::remove_dir_all(path).or_else(ignore_absence)?;
            }
        }
        Ok(())
    }

    /// Precedes every other change of a new directory.
    pub fn begin_creation(&self, checksum_seed: u64) -> io::Result<()> {
        fs::create_dir_all(&self.spool)?;
        self.write_file(
            NEW_FORMAT_FILE,
            &encode_format(Format { version: DISK_FORMAT_VERSION, checksum_seed }),
        )
    }

    pub fn finish_creation(&self) -> io::Result<()> {
        fs::rename(self.root.join(NEW_FORMAT_FILE), self.root.join(FORMAT_FILE))?;
        sync_directory(&self.root)?;
        self.root.parent().map_or(Ok(()), sync_directory)
    }

    /// Atomically completes the upgrade of the directory.
    pub fn write_format(&self, format: Format) -> io::Result<()> {
        self.write_file(FORMAT_FILE, &encode_format(format))
    }

    /// Moves the stored data into `destination`. After an interruption, the remainder still opens as corrupt.
    /// `listing_result` is that of [`Self::locate_storage`].
    pub fn move_contents(&self, destination: &Path, listing_result: io::Result<()>) -> io::Result<()> {
        fs::create_dir(destination)?;
        match listing_result {
            Err(error) if is_unreadable_entry(&error) => {
                return create_relocation(self.root.parent().expect("root is below outer_root"));
            }
            result => result?,
        }
        let mut has_damaged_inode = false;
        for path in &self.list_entries() {
            match probe_entry(path) {
                Ok(true) if let Some(name) = path.file_name() => {
                    fs::rename(path, destination.join(name))?;
                    sync_directory(&self.root)?;
                }
                Err(error) if is_unreadable_entry(&error) => has_damaged_inode = true,
                result => _ = result?,
            }
        }
        sync_directory(destination)?;
        if has_damaged_inode { create_relocation(&self.root) } else { Ok(()) }
    }

    /// Lists the paths that an open looks up, in the order in which [`Self::move_contents`] moves them.
    pub fn list_entries(&self) -> Vec<PathBuf> {
        let files =
            [FORMAT_FILE, DAMAGE_FILE, UNREADABLE_FILE, NEW_FORMAT_FILE].map(|name| self.root.join(name));
        [&self.index, &self.log, &self.data, &self.spool].into_iter().cloned().chain(files).collect()
    }

    /// Makes every later open fail with [`OpenError::Corrupt`].
    pub fn mark_damaged(&self, detail: &str) -> io::Result<()> {
        self.write_file(DAMAGE_FILE, detail.as_bytes())
    }

    pub fn get_format_path(&self) -> PathBuf {
        self.root.join(FORMAT_FILE)
    }

    /// Makes the next open run [`Self::check_sectors`].
    pub fn mark_unreadable(&self, detail: &str) -> io::Result<()> {
        self.write_file(UNREADABLE_FILE, detail.as_bytes())
    }

    /// Removes the marker of [`Self::mark_unreadable`], and returns whether there was one.
    pub fn take_unreadable_marker(&self) -> io::Result<bool> {
        match fs::remove_file(self.root.join(UNREADABLE_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result.map(|()| true),
        }
    }

    fn write_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(&self.spool)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(self.root.join(name))?;
        sync_directory(&self.root)
    }
}

/// Returns the path of each relocated directory in `parent` by its number.
fn list_relocations(parent: &Path) -> io::Result<BTreeMap<u64, PathBuf>> {
    let parse_number = |name: &str| match name.strip_prefix(RELOCATED_DIRECTORY)? {
        "" => Some(0),
        suffix => suffix.strip_prefix('-')?.parse().ok(),
    };
    let mut paths = BTreeMap::new();
    for entry in fs::read_dir(parent)? {
        let entry = entry?;
        paths.extend(entry.file_name().to_str().and_then(parse_number).map(|number| (number, entry.path())));
    }
    Ok(paths)
}

fn create_relocation(parent: &Path) -> io::Result<()> {
    let name = match list_relocations(parent)?.pop_last() {
        Some((number, _)) => format!("{RELOCATED_DIRECTORY}-{}", number + 1),
        None => RELOCATED_DIRECTORY.into(),
    };
    fs::create_dir(parent.join(name))?;
    sync_directory(parent)
}

/// Reads the inode of `path`, and its entries if it is a directory. Returns whether it exists.
pub fn probe_entry(path: &Path) -> io::Result<bool> {
    match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Ok(metadata) if metadata.is_dir() => {
            fs::read_dir(path)?.try_for_each(|entry| entry.map(drop)).map(|()| true)
        }
        result => result.map(|_| true),
    }
}

fn is_unreadable_entry(error: &io::Error) -> bool {
    is_inode_damage(error) || is_device_error(error)
}

fn encode_format(Format { version, checksum_seed }: Format) -> Vec<u8> {
    let mut bytes = [MAGIC, &version.to_le_bytes(), &checksum_seed.to_le_bytes()].concat();
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

fn decode_format(bytes: &[u8]) -> Option<(u16, u64)> {
    let (content, checksum) = bytes.split_last_chunk()?;
    let (version, remainder) = content.strip_prefix(MAGIC)?.split_first_chunk()?;
    let seed = u64::from_le_bytes(*remainder.first_chunk()?);
    (crc32fast::hash(content) == u32::from_le_bytes(*checksum)).then(|| (u16::from_le_bytes(*version), seed))
}

/// Removes a file that may be absent. It leaves one with a damaged inode: see [`Directory::check_leftover_files`].
pub fn remove_unused_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) if is_inode_damage(&error) => {
            tracing::error!(path = %path.display(), %error, "cannot remove a damaged file; check the file system");
            Ok(())
        }
        result => result,
    }
}

/// Lets a start continue if the deletion of the unused file `path` has failed with `EIO`. An erasure must repeat it.
pub fn ignore_device_error(path: &Path, error: io::Error) -> io::Result<()> {
    tracing::error!(path = %path.display(), %error, "cannot remove an unused file");
    if is_device_error(&error) { Ok(()) } else { Err(error) }
}

/// Skips an entry that is deleted meanwhile, and an unreadable one, whose damage its readers report.
fn sync_recursively(path: &Path) -> io::Result<()> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_unreadable_entry(&error) => return Ok(()),
        result => result?,
    };
    if file.metadata()?.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_recursively(&entry?.path()))?;
    }
    file.sync_all()
}

pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
