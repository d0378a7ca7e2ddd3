//! The reference model: the history of each name, as one unreplicated server would have it.
//!
//! A transaction enters the model when it is chosen, that is, when three votes for it under one ballot are
//! durable. That moment is its linearization point. The model shares no logic with the protocol.

use std::sync::Arc;

use refquorum_replication::{Transaction, TransactionId, Value};

/// The register that holds a repository's rename and deletion state.
pub(crate) const ROOT_NAME: &str = "refs";
/// Every name that a simulation may write.
pub(crate) const NAMES: [&str; 6] = [ROOT_NAME, "refs/a", "refs/a/b", "refs/a/c", "refs/d", "refs/e"];

/// One item for each of [`NAMES`].
pub(crate) type ByName<T> = [T; NAMES.len()];

pub(crate) fn get_name_index(name: &str) -> usize {
    NAMES.iter().position(|other| *other == name).unwrap_or_else(|| panic!("{name} is not one of {NAMES:?}"))
}

/// Returns whether `name` is `directory` or lies in it. No name in [`NAMES`] extends another's component.
pub(crate) fn is_in_directory(name: &str, directory: &str) -> bool {
    name.starts_with(directory)
}

pub(crate) fn are_overlapping(left: &str, right: &str) -> bool {
    is_in_directory(left, right) || is_in_directory(right, left)
}

/// Returns whether `transaction` writes `name` or one of its directories.
pub(crate) fn is_affected(name: &str, transaction: &Transaction) -> bool {
    transaction.iterate_names().any(|written| is_in_directory(name, written.as_str()))
}

/// Returns two refs of which one is a directory prefix of the other.
pub(crate) fn find_name_conflict(values: ByName<Option<&Value>>) -> Option<(&'static str, &'static str)> {
    let refs = NAMES.into_iter().zip(values).filter(|(_, value)| matches!(value, Some(Value::Object(_))));
    let mut pairs = refs.clone().flat_map(|(left, _)| refs.clone().map(move |(right, _)| (left, right)));
    pairs.find(|(left, right)| left != right && is_in_directory(right, left))
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Revision {
    pub version: u64,
    pub value: Option<Value>,
    /// The last transaction that named this name in its writes.
    pub writer: Option<TransactionId>,
    /// The transaction that created this revision.
    pub transaction: Option<Arc<Transaction>>,
}

pub(crate) struct Model {
    pub histories: ByName<Vec<Revision>>,
}

impl Default for Model {
    fn default() -> Self {
        Self { histories: NAMES.map(|_| vec![Revision::default()]) }
    }
}

impl Model {
    pub fn get_latest(&self, name: &str) -> &Revision {
        self.histories[get_name_index(name)].last().expect("a history begins with version 0")
    }

    /// Returns the index of each name's latest revision.
    pub fn get_revision_indexes(&self) -> ByName<usize> {
        self.histories.each_ref().map(|history| history.len() - 1)
    }

    /// Applies a chosen transaction, which must have read the latest version of every overlapping name.
    pub fn apply_transaction(&mut self, transaction: &Arc<Transaction>) -> Result<(), String> {
        for name in NAMES {
            let read_set =
                transaction.read_set.iter().filter(|(read, _)| is_in_directory(name, read.as_str()));
            let read_version = read_set.map(|(_, version)| *version).max().unwrap_or(0);
            let version = self.get_latest(name).version;
            if transaction.iterate_names().any(|written| are_overlapping(name, written.as_str()))
                && (read_version != version || transaction.version <= version)
            {
                return Err(format!("agreement: {transaction:?} is chosen, but {name} is at {version}"));
            }
        }
        for name in NAMES.into_iter().filter(|name| is_affected(name, transaction)) {
            let latest = self.get_latest(name);
            let (value, writer) = match transaction.writes.iter().find(|write| write.name.as_str() == name) {
                Some(write) => (write.value.clone(), Some(transaction.id)),
                None => (latest.value.clone().filter(|_| !transaction.removes_descendants), latest.writer),
            };
            let revision = Revision {
                version: transaction.version,
                value,
                writer,
                transaction: Some(transaction.clone()),
            };
            self.histories[get_name_index(name)].push(revision);
        }
        match find_name_conflict(NAMES.map(|name| self.get_latest(name).value.as_ref())) {
            Some(names) => Err(format!("directory/file rule: {transaction:?} leaves both of {names:?}")),
            None => Ok(()),
        }
    }
}
