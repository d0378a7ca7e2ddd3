//! The paths that the answer to a conflict names.

use std::collections::BTreeSet;

use super::tree_edits::Path;
use super::{MergeError, MergeResult};

const MAX_PATH_COUNT: usize = 100;
/// A longer path is truncated. Linux cannot open it either.
const MAX_PATH_LENGTH: usize = 4096;
const MAX_TOTAL_LENGTH: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Conflicts {
    paths: BTreeSet<Vec<u8>>,
    total_length: usize,
}

impl Conflicts {
    /// Ignores `path` if the list is full.
    pub fn add_path(&mut self, path: &Path) {
        if self.paths.len() < MAX_PATH_COUNT && self.total_length + MAX_PATH_LENGTH <= MAX_TOTAL_LENGTH {
            let bytes = path.iter().flat_map(|name| b"/".iter().chain(name)).skip(1);
            let path = Vec::from_iter(bytes.take(MAX_PATH_LENGTH).copied());
            self.total_length += path.len();
            self.paths.insert(path);
        }
    }

    pub fn check_empty(self) -> MergeResult<()> {
        if self.paths.is_empty() { Ok(()) } else { Err(MergeError::Conflict(Vec::from_iter(self.paths))) }
    }
}
