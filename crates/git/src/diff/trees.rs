//! Compares two trees recursively.

use refquorum_types::ObjectId;
use serde::{Deserialize, Serialize};

use super::cost::TraversalCost;
use crate::memory::PeakSize;
use crate::object::{FileMode, TreeDiff};
use crate::{ObjectKind, ObjectReader, Result};

const COST_PER_CHANGE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileVersion {
    /// Normalized, unless the file type is unknown.
    pub mode: FileMode,
    pub oid: ObjectId,
}

impl FileVersion {
    pub(crate) fn new(mode: FileMode, oid: ObjectId) -> Self {
        Self { mode: mode.normalize_mode().unwrap_or(mode), oid }
    }

    pub(crate) fn is_regular_file(&self) -> bool {
        matches!(self.mode, FileMode::FILE | FileMode::EXECUTABLE)
    }
}

/// At least one version is present. A file that becomes a directory is two changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PathChange {
    pub path: Vec<u8>,
    pub old: Option<FileVersion>,
    pub new: Option<FileVersion>,
}

impl PathChange {
    pub fn get_latest_version(&self) -> FileVersion {
        self.new.or(self.old).expect("a change has a version")
    }

    pub fn is_directory(&self) -> bool {
        self.get_latest_version().mode.is_tree()
    }
}

/// The indexes of a change and of its directories among their changed siblings, outermost first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TreePosition(Vec<usize>);

struct Directory {
    /// Their paths are only names.
    changes: Vec<PathChange>,
    next_index: usize,
    /// The length of its path, with the final slash.
    path_length: usize,
    /// The memory of this directory and of those above it.
    total_size: usize,
}

/// Yields each differing file and directory, like `git diff-tree -r -t`. It reads only the trees that differ.
pub struct TreeComparison<'a> {
    reader: ObjectReader<'a>,
    directories: Vec<Directory>,
    /// Starts with the paths of `directories`.
    path: Vec<u8>,
    /// The last result, if it is a directory.
    unexpanded: Option<PathChange>,
    peak_size: PeakSize,
    pub(crate) cost: TraversalCost,
}

impl<'a> TreeComparison<'a> {
    /// `old` and `new` are pinned trees. Without `old`, it lists `new` like `git ls-tree -r -t`.
    pub fn new(reader: ObjectReader<'a>, old: Option<ObjectId>, new: ObjectId) -> Self {
        let [old, new] = [old, Some(new)].map(|oid| oid.map(|oid| FileVersion { mode: FileMode::TREE, oid }));
        let unexpanded = Some(PathChange { path: Vec::new(), old, new });
        Self {
            reader,
            directories: Vec::new(),
            path: Vec::new(),
            unexpanded,
            peak_size: PeakSize::default(),
            cost: TraversalCost::default(),
        }
    }

    /// Makes the change at `position` the first result.
    pub fn start_at(mut self, position: &TreePosition) -> Result<Self> {
        for (depth, index) in position.0.iter().enumerate() {
            if depth > 0 {
                self.find_next_change()?;
            }
            let Some(directory) = self.expand_directory()? else { break };
            directory.next_index = *index;
        }
        Ok(self)
    }

    /// Returns the position of the last result.
    pub fn get_position(&self) -> TreePosition {
        TreePosition(self.directories.iter().map(|directory| directory.next_index - 1).collect())
    }

    /// Returns the number of components in the path of the last result.
    pub fn get_depth(&self) -> usize {
        self.directories.len()
    }

    /// Omits the changes below the last result.
    pub fn skip_directory(&mut self) {
        self.unexpanded = None;
    }

    /// Returns the work so far, in the unit of one byte that is read.
    pub fn get_cost(&self) -> usize {
        self.cost.0
    }

    fn expand_directory(&mut self) -> Result<Option<&mut Directory>> {
        let Some(directory) = self.unexpanded.take() else { return Ok(None) };
        let [old_data, new_data] = [directory.old, directory.new].map(|version| {
            version.map_or(Ok(Default::default()), |version| {
                self.reader.load_data(&version.oid, ObjectKind::Tree)
            })
        });
        let (old_data, new_data, mut changes) = (old_data?, new_data?, Vec::new());
        self.cost.charge_units(old_data.len() + new_data.len())?;
        let mut total_size = self.directories.last().map_or(0, |parent| parent.total_size);
        for change in TreeDiff::new(self.reader.get_object_format(), &old_data, &new_data) {
            let change = change.map_err(|error| {
                error.attach_object(&directory.get_latest_version().oid, ObjectKind::Tree)
            })?;
            let [old, new] = [change.old, change.new]
                .map(|entry| entry.map(|entry| FileVersion::new(entry.mode, entry.oid)));
            let Some(entry) = change.new.or(change.old).filter(|_| old != new) else { continue };
            // A name is also in `path`, in `unexpanded` and in the result.
            total_size += 2 * size_of::<PathChange>() + 4 * entry.name.len();
            self.reader.charge_bytes(self.peak_size.record_size(total_size))?;
            changes.push(PathChange { path: entry.name.to_vec(), old, new });
        }
        self.path = directory.path;
        self.path.extend((!self.directories.is_empty()).then_some(b'/'));
        self.directories.push(Directory { changes, next_index: 0, path_length: self.path.len(), total_size });
        Ok(self.directories.last_mut())
    }

    fn find_next_change(&mut self) -> Result<Option<PathChange>> {
        self.reader.check_cancellation()?;
        self.expand_directory()?;
        while let Some(directory) = self.directories.last_mut() {
            if let Some(change) = directory.changes.get(directory.next_index) {
                directory.next_index += 1;
                let change = PathChange {
                    path: [&self.path[..directory.path_length], &change.path].concat(),
                    ..*change
                };
                self.cost.charge_units(COST_PER_CHANGE + change.path.len())?;
                self.unexpanded = change.is_directory().then(|| change.clone());
                return Ok(Some(change));
            }
            self.directories.pop();
        }
        Ok(None)
    }
}

impl Iterator for TreeComparison<'_> {
    type Item = Result<PathChange>;

    fn next(&mut self) -> Option<Self::Item> {
        self.find_next_change().transpose()
    }
}
