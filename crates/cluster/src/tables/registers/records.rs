//! The stored form of a replica: one state key per register, vote and cursor.

use std::io;

use refquorum_replication::{Record, SeatCopy, StoredRegister, StoredState, Value, Vote};
use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{GroupId, RefName, RepositoryId};
use serde::Serialize;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128;

use super::catalog::ROOT_NAME;
use crate::NodeContext;
use crate::context::diverged_names::list_ever_diverged_repositories;
use crate::encoding::{decode_value, encode_value};
use crate::tables::deletion::record_root_change;
use crate::tables::keys::REPLICA_STATE_PREFIX as STATE_PREFIX;

/// One of these tags follows [`STATE_PREFIX`].
const REGISTER_TAG: u8 = b'r';
const VOTE_TAG: u8 = b'v';
const CURSOR_TAG: u8 = b'p';
/// The cursors of version 0.1.0 are ignored, because they may have passed a diverged register.
const UNCHECKED_CURSOR_TAG: u8 = b'c';
const DIVERGENCE_TAG: u8 = b'd';

/// Holds a usual key without an allocation.
type Buffer = SmallVec<[u8; 256]>;

fn build_key(tag: u8, suffix: &[u8]) -> Buffer {
    let mut key = Buffer::from_slice(&[STATE_PREFIX, tag]);
    key.extend_from_slice(suffix);
    key
}

/// Deletes `key` if `value` is `None`.
fn write_entry(batch: &mut StateBatch, key: Buffer, value: Option<&impl Serialize>) {
    match value {
        Some(value) => batch.put_key(&key, &encode_value(value)),
        None => batch.delete_key(&key),
    }
}

pub(crate) fn encode_records(records: &[Record], digest: Option<u128>, context: &NodeContext) -> StateBatch {
    let mut batch = StateBatch::new();
    for record in records {
        match record {
            Record::Register { name, new, .. } => {
                write_entry(&mut batch, build_key(REGISTER_TAG, name.as_str().as_bytes()), new.as_ref());
            }
            Record::Vote { transaction, vote } => {
                write_entry(&mut batch, build_key(VOTE_TAG, &encode_value(transaction)), vote.as_ref());
            }
            Record::Divergence(divergence) => {
                write_entry(&mut batch, build_key(DIVERGENCE_TAG, &[]), divergence.as_ref());
            }
            Record::Cursor { seat, cursor } => {
                write_entry(&mut batch, build_key(CURSOR_TAG, &[*seat as u8]), Some(cursor));
            }
            Record::Applied(_) | Record::Replaced(_) => {}
        }
        if let Record::Register { name, old, new } = record
            && *name == *ROOT_NAME
        {
            let values = [old, new].map(|stored| stored.as_ref()?.register.value.as_ref());
            record_root_change(&mut batch, values, context);
        }
    }
    if let Some(digest) = digest {
        batch.set_digest(digest);
    }
    batch
}

/// Reads the state of a replica, or returns `None` if it has `key_limit` keys or more.
pub(crate) fn load_state(
    storage: &Storage,
    repository: &RepositoryId,
    key_limit: usize,
) -> io::Result<Option<StoredState>> {
    let entries = storage.scan_state(repository, &[STATE_PREFIX], None, key_limit)?;
    if entries.len() == key_limit {
        return Ok(None);
    }
    let mut state = StoredState::default();
    for (key, value) in entries {
        match key[1..] {
            [REGISTER_TAG, ref name @ ..] => {
                let name = str::from_utf8(name)
                    .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
                state.registers.push((RefName::from_trusted(name), decode_value(&value)?));
            }
            [VOTE_TAG, ..] => state.votes.push(decode_value(&value)?),
            [DIVERGENCE_TAG] => state.divergence = Some(decode_value(&value)?),
            [UNCHECKED_CURSOR_TAG, _] => {}
            [CURSOR_TAG, seat] if usize::from(seat) < state.cursors.len() => {
                state.cursors[usize::from(seat)] = decode_value(&value)?;
            }
            _ => {
                let message = format!("unknown state key \"{}\" in {repository:?}", key.escape_ascii());
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
    }
    Ok(Some(state))
}

/// Reads one register from the index, without loading its replica. The value may be outdated.
pub(crate) fn read_stored_value(
    storage: &Storage,
    repository: &RepositoryId,
    name: &RefName,
) -> io::Result<Option<Value>> {
    let Some(bytes) = storage.get_state(repository, &build_key(REGISTER_TAG, name.as_str().as_bytes()))?
    else {
        return Ok(None);
    };
    Ok(decode_value::<StoredRegister>(&bytes)?.register.value)
}

/// Reads the votes from the index, without loading the replica.
pub(crate) fn read_stored_votes(storage: &Storage, repository: &RepositoryId) -> io::Result<Vec<Vote>> {
    let entries = storage.scan_state(repository, &[STATE_PREFIX, VOTE_TAG], None, usize::MAX)?;
    entries.iter().map(|(_, value)| decode_value(value)).collect()
}

/// Reads one snapshot of the registers and votes from the index, without loading the replica.
pub(crate) fn read_stored_seat_copy(storage: &Storage, repository: &RepositoryId) -> io::Result<SeatCopy> {
    let state = load_state(storage, repository, usize::MAX)?.expect("no replica has usize::MAX keys");
    let registers = state.registers.into_iter().map(|(name, stored)| (name, stored.register)).collect();
    Ok(SeatCopy { registers, votes: state.votes, divergence: state.divergence })
}

/// Lists repositories of `group`, each with a digest of what [`read_stored_seat_copy`] would return and of the
/// keys with `hashed_prefix`, or `None` if it has neither. Without such keys, the digest is that of release 0.7.0.
pub(crate) fn list_seat_digests(
    storage: &Storage,
    group: GroupId,
    start_after: Option<&RepositoryId>,
    limit: usize,
    hashed_prefix: &[u8],
) -> io::Result<Vec<(RepositoryId, Option<u128>)>> {
    let key_prefixes: [&[u8]; 2] = [&[STATE_PREFIX, DIVERGENCE_TAG], &[STATE_PREFIX, VOTE_TAG]];
    let digests = storage
        .summarize_repositories(group, start_after, limit, &key_prefixes, Some(hashed_prefix))?
        .into_iter()
        .map(|summary| {
            let state = (summary.entries, summary.digest.unwrap_or(0) ^ summary.key_hash);
            (summary.repository, (state != Default::default()).then(|| xxh3_128(&encode_value(&state))))
        });
    Ok(digests.collect())
}

/// Lists the repositories of `group` that have a stored vote.
pub(crate) fn list_voted_repositories(storage: &Storage, group: GroupId) -> io::Result<Vec<RepositoryId>> {
    let summaries =
        storage.summarize_repositories(group, None, usize::MAX, &[&[STATE_PREFIX, VOTE_TAG]], None)?;
    Ok(summaries
        .into_iter()
        .filter(|summary| !summary.entries.is_empty())
        .map(|summary| summary.repository)
        .collect())
}

/// Lists the repositories whose stored state has a divergence.
pub(crate) fn list_diverged_repositories(storage: &Storage) -> io::Result<Vec<RepositoryId>> {
    let mut repositories = Vec::new();
    for repository in list_ever_diverged_repositories(storage)? {
        if storage.get_state(&repository, &build_key(DIVERGENCE_TAG, &[]))?.is_some() {
            repositories.push(repository);
        }
    }
    Ok(repositories)
}
