//! Reads and atomically writes small text files.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::ConfigError;

/// Starts the name of a file that is not complete yet. No repository name contains `@`.
pub const TEMPORARY_FILE_PREFIX: &str = ".refquorum@";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileAccess {
    /// Mode 0644.
    Public,
    /// Mode 0600.
    Secret,
}

/// Reads a UTF-8 file without its byte order mark.
pub fn read_text(path: &Path) -> Result<String, ConfigError> {
    let text = fs::read_to_string(path).map_err(|cause| ConfigError::Read { path: path.into(), cause })?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Atomically and durably creates or replaces the file at `path`.
pub fn replace_file(path: &Path, contents: &str, access: FileAccess) -> Result<(), ConfigError> {
    write_atomically(path, contents, access, true)
        .map_err(|cause| ConfigError::Write { path: path.into(), cause })
}

/// Like [`replace_file`], but fails if `path` exists, so that no key is overwritten.
pub(crate) fn create_file(path: &Path, contents: &str, access: FileAccess) -> Result<(), ConfigError> {
    write_atomically(path, contents, access, false)
        .map_err(|cause| ConfigError::Write { path: path.into(), cause })
}

fn write_atomically(path: &Path, contents: &str, access: FileAccess, may_replace: bool) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    fs::create_dir_all(directory)?;
    let mode = match access {
        FileAccess::Public => 0o644,
        FileAccess::Secret => 0o600,
    };
    let mut file = tempfile::Builder::new()
        .prefix(TEMPORARY_FILE_PREFIX)
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(directory)?;
    file.write_all(contents.as_bytes())?;
    file.as_file().sync_all()?;
    if may_replace { file.persist(&path) } else { file.persist_noclobber(&path) }
        .map_err(|error| error.error)?;
    File::open(directory)?.sync_all()
}
