//! Writes a file that outlasts the command.

use std::fs::File;

use anyhow::Result;

/// Calls `write_content` with `file`, and syncs the same descriptor. A network file system reports a failed write only
/// there or at its `close`, whose result `File` ignores. A descriptor that is opened later does not get the error.
pub(crate) fn write_and_sync<T>(file: &File, write_content: impl FnOnce(&File) -> Result<T>) -> Result<T> {
    let value = write_content(file)?;
    file.sync_all()?;
    Ok(value)
}
