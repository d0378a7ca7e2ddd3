//! Named temporary files that may contain objects. A failed deletion is recorded, so that an erasure can repeat it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tempfile::NamedTempFile;

/// The absolute paths of the dropped files of this process whose deletion has failed.
static UNDELETED_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Deletes its file on drop. It is `None` after a rename.
#[derive(Debug)]
pub(crate) struct TemporaryPath(Option<PathBuf>);

impl TemporaryPath {
    pub fn get_directory(&self) -> Option<&Path> {
        self.0.as_ref()?.parent()
    }
}

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        if let Some(path) = self.0.take()
            && delete_file(&path).is_err()
        {
            UNDELETED_PATHS.lock().insert(path);
        }
    }
}

/// A file that is deleted on drop, unless it has been renamed.
#[derive(Debug)]
pub struct TemporaryFile {
    pub(crate) path: TemporaryPath,
    pub(crate) file: File,
}

impl TemporaryFile {
    pub fn create_file(directory: &Path) -> io::Result<Self> {
        let (file, path) = NamedTempFile::new_in(directory)?.keep()?;
        Ok(Self { path: TemporaryPath(Some(path)), file })
    }

    pub fn as_file(&self) -> &File {
        &self.file
    }

    /// Atomically replaces `destination`, without a sync.
    pub fn rename_file(mut self, destination: &Path) -> io::Result<()> {
        fs::rename(self.path.0.as_ref().expect("a rename consumes the file"), destination)?;
        self.path.0 = None;
        Ok(())
    }

    /// Fails unless every file that has been dropped in the absolute path `directory` is deleted afterwards.
    pub fn repeat_failed_deletions(directory: &Path) -> io::Result<()> {
        let paths = UNDELETED_PATHS.lock().clone();
        for path in paths.iter().filter(|path| path.starts_with(directory)) {
            delete_file(path).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot delete {}: {error}", path.display()))
            })?;
            UNDELETED_PATHS.lock().remove(path);
        }
        Ok(())
    }
}

impl Write for TemporaryFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn delete_file(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
