//! The layout, lock and format marker of the data directory.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::OpenError;
use crate::error::{create_corruption_error, is_inode_damage};

/// The format that this release writes. See `docs/formats.md`.
pub const DISK_FORMAT_VERSION: u16 = 6;
/// The oldest format that this release reads.
const MIN_DISK_FORMAT_VERSION: u16 = 2;

const MAGIC: &[u8] = b"refquorum";
const FORMAT_FILE: &str = "FORMAT";
/// Exists during the creation, which ends with its renaming to `FORMAT_FILE`.
const NEW_FORMAT_FILE: &str = "FORMAT.new";
const DAMAGE_FILE: &str = "DAMAGED";
const UNREADABLE_FILE: &str = "UNREADABLE";
const LOCK_FILE: &str = "LOCK";
/// Holds the storage if its parent has an entry with a damaged inode, which can be neither moved nor replaced.
const RELOCATED_DIRECTORY: &str = "relocated";
const SUBDIRECTORIES: [&str; 4] = ["log", "index", "data", "spool"];

pub struct Directory {
    /// The data directory, which has the lock.
    outer_root: PathBuf,
    root: PathBuf,
    pub log: PathBuf,
    pub index: PathBuf,
    pub data: PathBuf,
    pub spool: PathBuf,
}

/// The contents of the format marker.
#[derive(Clone, Copy)]
pub struct Format {
    pub version: u16,
    /// The seed of the log checksums.
    pub checksum_seed: u64,
}

pub struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing the file is not enough: a forked child shares the lock until it executes its program.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl Directory {
    pub fn new(root: &Path) -> io::Result<Self> {
        fs::create_dir_all(root)?;
        let outer_root = root.canonicalize()?;
        let mut root = outer_root.clone();
        while root.join(RELOCATED_DIRECTORY).try_exists()? {
            root.push(RELOCATED_DIRECTORY);
        }
        let [log, index, data, spool] = SUBDIRECTORIES.map(|name| root.join(name));
        Ok(Self { outer_root, root, log, index, data, spool })
    }

    /// Lists the subdirectories that [`Self::move_contents`] had to leave.
    pub fn list_abandoned_directories(&self) -> Vec<PathBuf> {
        let parents = self.root.ancestors().skip(1).take_while(|parent| parent.starts_with(&self.outer_root));
        let paths = parents.flat_map(|parent| SUBDIRECTORIES.map(|name| parent.join(name)));
        paths.filter(|path| !matches!(path.try_exists(), Ok(false))).collect()
    }

    pub fn acquire_lock(&self) -> Result<DirectoryLock, OpenError> {
        let file = File::create(self.outer_root.join(LOCK_FILE))?;
        match file.try_lock() {
            Ok(()) => Ok(DirectoryLock(file)),
            Err(TryLockError::WouldBlock) => Err(OpenError::Locked(self.outer_root.clone())),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    /// Returns `None` for a new directory.
    pub fn read_format(&self) -> Result<Option<Format>, OpenError> {
        let format_file = self.root.join(FORMAT_FILE);
        let format = match fs::read(&format_file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => decode_format(&result?),
        };
        // Another format may have another layout, so nothing else can be judged before the version.
        let supported = MIN_DISK_FORMAT_VERSION..=DISK_FORMAT_VERSION;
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

    /// Creates the subdirectories and deletes leftover spool files.
    pub fn prepare_subdirectories(&self) -> io::Result<()> {
        [&self.log, &self.data, &self.spool].into_iter().try_for_each(fs::create_dir_all)?;
        fs::read_dir(&self.spool)?.try_for_each(|entry| remove_unused_file(&entry?.path()))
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
        self.write_file(NEW_FORMAT_FILE, &encode_format(checksum_seed))
    }

    pub fn finish_creation(&self) -> io::Result<()> {
        fs::rename(self.root.join(NEW_FORMAT_FILE), self.root.join(FORMAT_FILE))?;
        sync_directory(&self.root)?;
        self.root.parent().map_or(Ok(()), sync_directory)
    }

    /// Atomically completes the upgrade of the directory.
    pub fn write_format(&self, checksum_seed: u64) -> io::Result<()> {
        self.write_file(FORMAT_FILE, &encode_format(checksum_seed))
    }

    /// Moves the stored data into `destination`. After an interruption, the remainder still opens as corrupt.
    pub fn move_contents(&self, destination: &Path) -> io::Result<()> {
        fs::create_dir(destination)?;
        let [format_file, damage_file] = [FORMAT_FILE, DAMAGE_FILE].map(|name| self.root.join(name));
        let mut has_damaged_inode = false;
        for path in [&self.index, &self.log, &self.data, &self.spool, &format_file, &damage_file] {
            match path.try_exists() {
                Ok(true) if let Some(name) = path.file_name() => {
                    fs::rename(path, destination.join(name))?;
                    sync_directory(&self.root)?;
                }
                Err(error) if is_inode_damage(&error) => has_damaged_inode = true,
                result => _ = result?,
            }
        }
        sync_directory(destination)?;
        if has_damaged_inode {
            fs::create_dir(self.root.join(RELOCATED_DIRECTORY))?;
            sync_directory(&self.root)?;
        }
        Ok(())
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

fn encode_format(checksum_seed: u64) -> Vec<u8> {
    let mut bytes = [MAGIC, &DISK_FORMAT_VERSION.to_le_bytes(), &checksum_seed.to_le_bytes()].concat();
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

pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
