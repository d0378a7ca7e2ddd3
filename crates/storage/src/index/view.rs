//! Point lookups that bypass the tree's lock, which the tree holds while it syncs a new table list.

use std::sync::Arc;

use lsm_tree::{AbstractTree, AnyTree, InternalValue, SeqNo, Slice, Table};

use super::memtable::{BufferedMemtable, extract_value, hash_key};

#[derive(Clone)]
pub struct View {
    pub active: Arc<BufferedMemtable>,
    pub sealed: Option<Arc<BufferedMemtable>>,
    pub tables: Arc<Tables>,
}

impl View {
    pub fn iterate_memtables(&self) -> impl Iterator<Item = &Arc<BufferedMemtable>> {
        std::iter::once(&self.active).chain(&self.sealed)
    }

    pub fn get_value(&self, key: &[u8]) -> lsm_tree::Result<Option<Slice>> {
        let hash = hash_key(key);
        match self.iterate_memtables().find_map(|memtable| memtable.find_value(key, hash)) {
            Some(value) => Ok(value),
            None => Ok(self.tables.find_item(key, hash)?.and_then(extract_value)),
        }
    }
}

/// The tables of one version of the tree: sorted runs of disjoint tables, newest run first.
pub struct Tables {
    pub version_id: u64,
    runs: Vec<Vec<Table>>,
}

impl Tables {
    pub fn from_tree(tree: &AnyTree) -> Self {
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec()).collect();
        Self { version_id: version.id(), runs }
    }

    pub fn iterate_tables(&self) -> impl Iterator<Item = &Table> {
        self.runs.iter().flatten()
    }

    fn find_item(&self, key: &[u8], hash: u64) -> lsm_tree::Result<Option<InternalValue>> {
        for run in &self.runs {
            let index = run.partition_point(|table| **table.metadata.key_range.max() < *key);
            if let Some(table) = run.get(index).filter(|table| **table.metadata.key_range.min() <= *key)
                && let Some(item) = table.get(key, SeqNo::MAX, hash)?
            {
                return Ok(Some(item));
            }
        }
        Ok(None)
    }
}
