//! The register of a repository's sources.
//!
//! It starts with the origin: the first repository from which the repository descends through forks and restores. A
//! repository without that register is its own origin. Relatives have the same origin.
//! A restore stores the origin twice, which no chain of forks does: the restored repository is not a fork of it.
//! A restore into an existing repository appends such a pair, so a repository can have several origins.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use refquorum_replication::Value;
use refquorum_storage::Storage;
use refquorum_types::{RepositoryId, RepositoryKey};

use super::catalog::{FORK_SOURCES_NAME, read_stored_root};
use super::records::{read_stored_value, read_stored_votes};

pub type Serial = [u8; 12];

pub(crate) fn find_serial(repository: &RepositoryId) -> Option<Serial> {
    match repository.key {
        RepositoryKey::Git { serial, .. } => Some(serial),
        RepositoryKey::System | RepositoryKey::CatalogEntry(_) => None,
    }
}

/// Returns whether the stored register of the sources of `repository`, or a vote for it, has one of `serials`.
pub(crate) fn has_source(
    storage: &Storage,
    repository: &RepositoryId,
    serials: &BTreeSet<Serial>,
) -> io::Result<bool> {
    let has_serial = |value: &Option<Value>| {
        let data = value.as_ref().and_then(Value::get_data);
        data.is_some_and(|data| data.as_chunks().0.iter().any(|serial| serials.contains(serial)))
    };
    // The votes are read first, because a commit replaces a vote by the register.
    let votes = read_stored_votes(storage, repository)?;
    let mut writes = votes.iter().flat_map(|vote| &vote.transaction.writes);
    Ok(writes.any(|write| write.name == *FORK_SOURCES_NAME && has_serial(&write.value))
        || has_serial(&read_stored_value(storage, repository, &FORK_SOURCES_NAME)?))
}

/// Returns whether `repository` is a fork without stored sources, as after a recovery of a fork of release 0.7.0.
pub(crate) fn lacks_sources(storage: &Storage, repository: &RepositoryId) -> io::Result<bool> {
    Ok(read_stored_value(storage, repository, &FORK_SOURCES_NAME)?.is_none()
        && read_stored_root(storage, repository)?.get_record().is_some_and(|record| record.entry.is_fork))
}

/// Returns the origin of `repository`, given the value of the register of its sources.
pub(crate) fn find_origin(repository: &RepositoryId, sources: Option<&Bytes>) -> Serial {
    let origin = sources.and_then(|sources| sources.first_chunk().copied());
    origin.or(find_serial(repository)).expect("only a Git repository has an origin")
}

/// Returns each serial of the register `sources`, and whether it is the origin of a restore.
fn iterate_sources(sources: &[u8]) -> impl Iterator<Item = (Serial, bool)> {
    sources.as_chunks().0.chunk_by(PartialEq::eq).map(|serials| (serials[0], serials.len() > 1))
}

/// Returns the result of [`find_origin`], and the origins that restores have added.
pub(crate) fn list_origins(repository: &RepositoryId, sources: Option<&Bytes>) -> BTreeSet<Serial> {
    let restored =
        sources.into_iter().flat_map(|data| iterate_sources(data)).filter(|(_, is_restored)| *is_restored);
    restored.map(|(serial, _)| serial).chain([find_origin(repository, sources)]).collect()
}

/// Returns the repositories from which the one with the register `sources` descends through forks alone.
pub(crate) fn get_forked_sources(sources: &[u8]) -> Vec<Serial> {
    iterate_sources(sources).filter(|(_, is_restored)| !is_restored).map(|(serial, _)| serial).collect()
}
