//! The stored history of one replica: a state key for each value that a ref has lost.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use refquorum_replication::{ReplacementCause, TransactionId};
use refquorum_storage::{RootVisitor, StateBatch, Storage};
use refquorum_types::{Actor, Epoch, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use crate::NodeContext;
use crate::encoding::{decode_value, encode_value};
use crate::retention::RunningTime;
use crate::tables::keys::HISTORY_PREFIX;
use crate::tables::registers::version_horizon::Truncations;

/// Ends each key, except those that version 0.1.0 wrote.
const KEY_SUFFIX: u8 = 1;
const PAGE_SIZE: usize = 1024;

/// The value that a ref had at `version`. The replica learned at `time` that a later version has replaced it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HistoryEntry {
    pub version: u64,
    pub oid: Option<ObjectId>,
    pub time: SystemTime,
    /// Only in an entry of version 0.1.0: the value at `version + 1`. After a catch-up, the `oid` of such an
    /// entry is that of an unknown earlier version.
    pub next_oid: Option<Option<ObjectId>>,
    /// The time of the transaction's Accept, which is equal on all replicas. Disk formats 2 and 3 lack it.
    pub transaction_time: Option<SystemTime>,
    /// The value that replaced `oid`, if the replica has applied the transaction.
    pub new_oid: Option<Option<ObjectId>>,
    /// The truncations of the whole history that preceded the transaction.
    #[serde(rename = "purge_count")]
    pub truncation_count: u128,
    /// The value that replaces `oid` in a transaction for which the replica has voted, and which may have failed.
    #[serde(with = "refquorum_types::added_field")]
    pub voted_oid: Option<Option<ObjectId>>,
    /// That of the latest recovery when the replica recorded the entry.
    #[serde(with = "refquorum_types::added_field")]
    pub recovery_epoch: Option<Epoch>,
    /// The token of the transaction that replaces `oid`.
    #[serde(with = "refquorum_types::added_field")]
    pub actor: Option<Arc<Actor>>,
    /// The votes of other replicas for other transactions that replace `oid`, unless the entry has a `new_oid`.
    #[serde(with = "refquorum_types::added_field")]
    pub other_votes: Vec<VotedChange>,
    /// The transactions that wrote `oid` and `new_oid`. They reveal missed transactions that have restored a value.
    /// Releases up to 0.7.0 store neither.
    #[serde(with = "refquorum_types::added_field")]
    pub old_transaction: Option<TransactionId>,
    #[serde(with = "refquorum_types::added_field")]
    pub new_transaction: Option<TransactionId>,
    /// The start of the age of a decoded entry, on the replica that has stored it.
    #[serde(skip)]
    pub observed_at: RunningTime,
}

/// The `voted_oid`, `transaction_time` and `actor` of an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VotedChange {
    oid: Option<ObjectId>,
    time: Option<SystemTime>,
    actor: Option<Arc<Actor>>,
}

/// The value of a key without [`KEY_SUFFIX`].
#[derive(Serialize, Deserialize)]
struct FirstReleaseEntry {
    oid: Option<ObjectId>,
    next_oid: Option<ObjectId>,
    time: SystemTime,
    #[serde(with = "refquorum_types::added_field")]
    observed_at: RunningTime,
}

#[cfg(test)]
refquorum_golden::register_type!("first-release-history-entry", FirstReleaseEntry);

/// The value of a key with [`KEY_SUFFIX`].
#[derive(Serialize, Deserialize)]
struct StoredEntry {
    oid: Option<ObjectId>,
    time: SystemTime,
    #[serde(with = "refquorum_types::added_field")]
    transaction_time: Option<SystemTime>,
    #[serde(with = "refquorum_types::added_field")]
    new_oid: Option<Option<ObjectId>>,
    #[serde(rename = "purge_count")]
    #[serde(with = "refquorum_types::added_field")]
    truncation_count: u128,
    #[serde(with = "refquorum_types::added_field")]
    observed_at: RunningTime,
    #[serde(with = "refquorum_types::added_field")]
    voted_oid: Option<Option<ObjectId>>,
    #[serde(with = "refquorum_types::added_field")]
    recovery_epoch: Option<Epoch>,
    #[serde(with = "refquorum_types::added_field")]
    actor: Option<Arc<Actor>>,
    #[serde(with = "refquorum_types::added_field")]
    other_votes: Vec<VotedChange>,
    #[serde(with = "refquorum_types::added_field")]
    old_transaction: Option<TransactionId>,
    #[serde(with = "refquorum_types::added_field")]
    new_transaction: Option<TransactionId>,
}

#[cfg(test)]
refquorum_golden::register_type!("history-entry", StoredEntry);

impl HistoryEntry {
    pub fn new(version: u64, oid: Option<ObjectId>, cause: ReplacementCause, time: SystemTime) -> Self {
        let (accept_time, new_oid, voted_oid) = match cause {
            ReplacementCause::Applied { accept_time, new_oid } => (accept_time, Some(new_oid), None),
            ReplacementCause::Voted { accept_time, voted_oid } => (accept_time, None, Some(voted_oid)),
            ReplacementCause::Resolved | ReplacementCause::Missed => (None, None, None),
        };
        let transaction_time =
            Some(accept_time.map_or(time, |accept| SystemTime::UNIX_EPOCH + accept.unix_time));
        let truncation_count = accept_time.unwrap_or_default().truncation_count;
        let (next_oid, recovery_epoch, actor, other_votes, observed_at) = Default::default();
        Self {
            version,
            oid,
            time,
            next_oid,
            transaction_time,
            new_oid,
            truncation_count,
            voted_oid,
            recovery_epoch,
            actor,
            other_votes,
            old_transaction: None,
            new_transaction: None,
            observed_at,
        }
    }

    /// Sets the fields of a new entry that depend on the cluster version and the map.
    pub fn apply_context(self, context: &NodeContext) -> Self {
        match context.uses_running_time() {
            true => Self { recovery_epoch: context.membership.get_recovery_epoch(), ..self },
            false => Self { voted_oid: None, ..self },
        }
    }

    /// Returns whether three replicas have recorded the entry, unless its transaction has failed. The entry of a
    /// divergence may be on fewer.
    pub fn had_majority(&self) -> bool {
        self.transaction_time.is_some()
            && (self.new_oid.or(self.voted_oid).is_some() || self.is_dated_by_vote())
    }

    /// Returns whether two entries of one version prove a divergence. A copy must not replace that proof.
    pub fn contradicts_entry(&self, other: &Self) -> bool {
        self.next_oid.flatten().zip(other.next_oid.flatten()).is_some_and(|(own, other)| own != other)
    }

    /// Returns whether the time is that of a vote, which may have failed. The entry of a resolution has its own time.
    pub fn is_dated_by_vote(&self) -> bool {
        self.new_oid.is_none() && self.transaction_time.is_some_and(|time| time != self.time)
    }

    /// Returns the value that replaced `oid`, if the entry has it.
    pub fn get_new_oid(&self) -> Option<Option<ObjectId>> {
        self.new_oid.or(self.next_oid)
    }

    pub fn get_change_time(&self) -> SystemTime {
        self.transaction_time.unwrap_or(self.time)
    }

    /// Of the entries of one version, that with the highest priority counts. A failed vote can precede the
    /// replacement by any time, and a replica can learn of it at any later time. The resolution of a divergence
    /// must not hide the change that version 0.1.0 has recorded for the other side.
    pub fn get_priority(&self) -> impl Ord + use<> {
        (
            self.new_oid.is_some(),
            self.next_oid.is_some(),
            self.truncation_count,
            self.transaction_time,
            Reverse(self.time),
        )
    }

    fn list_votes(&self) -> Vec<VotedChange> {
        let build_vote = |oid| VotedChange { oid, time: self.transaction_time, actor: self.actor.clone() };
        self.voted_oid.map(build_vote).into_iter().chain(self.other_votes.iter().cloned()).collect()
    }

    pub fn has_vote_of(&self, actor: &Actor) -> bool {
        let actors = self.other_votes.iter().map(|vote| &vote.actor);
        actors.chain([&self.actor]).any(|other| other.as_deref() == Some(actor))
    }

    /// Returns that of two entries of one version with the higher priority. If it has only a vote, it keeps the votes of
    /// the other entry too, because any of them may be the one that has succeeded.
    pub fn merge_entry(self, other: Self) -> Self {
        let (mut merged, other) =
            if other.get_priority() > self.get_priority() { (other, self) } else { (self, other) };
        if merged.voted_oid.is_some() && merged.oid == other.oid {
            for vote in other.list_votes() {
                if !merged.list_votes().iter().any(|own| own.oid == vote.oid && own.actor == vote.actor) {
                    merged.other_votes.push(vote);
                }
            }
        }
        merged
    }

    /// Makes the earliest vote for `oid` the entry's own, if there is one. It has no `actor` if those votes disagree.
    pub fn select_vote(&mut self, oid: Option<ObjectId>) {
        let votes = Vec::from_iter(self.list_votes().into_iter().filter(|vote| vote.oid == oid));
        if let Some(earliest) = votes.iter().min_by_key(|vote| vote.time) {
            self.actor =
                earliest.actor.clone().filter(|_| votes.iter().all(|vote| vote.actor == earliest.actor));
            (self.voted_oid, self.transaction_time) = (Some(oid), earliest.time);
        }
    }
}

pub(crate) fn is_expired(start_time: SystemTime, now: SystemTime, retention: Duration) -> bool {
    now.duration_since(start_time).is_ok_and(|age| age >= retention)
}

pub(crate) fn build_key_prefix(name: &RefName) -> Vec<u8> {
    [HISTORY_PREFIX, name.as_str().as_bytes(), b"\0"].concat()
}

/// The version is inverted, so that a scan returns the newest entry of a ref first.
pub(crate) fn build_key(name: &RefName, version: u64) -> Vec<u8> {
    let inverted_version = (!version.saturating_add(1)).to_be_bytes();
    [HISTORY_PREFIX, name.as_str().as_bytes(), b"\0", &inverted_version, &[KEY_SUFFIX]].concat()
}

/// Returns a key that follows all entries of the ref of `key`, and precedes those of the next ref.
pub(crate) fn build_end_key(key: &[u8]) -> Vec<u8> {
    key.iter().copied().take_while(|byte| *byte != 0).chain([1]).collect()
}

/// `observed_at` is a time of the storage that receives the value.
pub(crate) fn encode_entry(entry: &HistoryEntry, observed_at: RunningTime) -> Vec<u8> {
    let HistoryEntry {
        oid,
        time,
        transaction_time,
        new_oid,
        truncation_count,
        voted_oid,
        recovery_epoch,
        ..
    } = *entry;
    match entry.next_oid {
        Some(next_oid) => encode_value(&FirstReleaseEntry { oid, next_oid, time, observed_at }),
        None => encode_value(&StoredEntry {
            oid,
            time,
            transaction_time,
            new_oid,
            truncation_count,
            observed_at,
            voted_oid,
            recovery_epoch,
            actor: entry.actor.clone(),
            other_votes: entry.other_votes.clone(),
            old_transaction: entry.old_transaction,
            new_transaction: entry.new_transaction,
        }),
    }
}

pub(crate) fn decode_name(key: &[u8]) -> io::Result<RefName> {
    let name = key[HISTORY_PREFIX.len()..].split(|byte| *byte == 0).next().unwrap_or_default();
    Ok(RefName::from_trusted(str::from_utf8(name).map_err(io::Error::other)?))
}

pub(crate) fn decode_entry(key: &[u8], value: &[u8]) -> io::Result<HistoryEntry> {
    let tail = key.splitn(2, |byte| *byte == 0).nth(1).and_then(<[u8]>::split_first_chunk);
    let Some((inverted_version, suffix)) = tail else {
        let message = format!("the history key \"{}\" has no version", key.escape_ascii());
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    };
    let version = (!u64::from_be_bytes(*inverted_version)).saturating_sub(1);
    Ok(if suffix.is_empty() {
        let FirstReleaseEntry { oid, next_oid, time, observed_at } = decode_value(value)?;
        let entry = HistoryEntry::new(version, oid, ReplacementCause::Missed, time);
        HistoryEntry { next_oid: Some(next_oid), transaction_time: None, observed_at, ..entry }
    } else {
        let StoredEntry {
            oid,
            time,
            transaction_time,
            new_oid,
            truncation_count,
            observed_at,
            voted_oid,
            recovery_epoch,
            actor,
            other_votes,
            old_transaction,
            new_transaction,
        } = decode_value(value)?;
        HistoryEntry {
            version,
            oid,
            time,
            next_oid: None,
            transaction_time,
            new_oid,
            truncation_count,
            voted_oid,
            recovery_epoch,
            actor,
            other_votes,
            old_transaction,
            new_transaction,
            observed_at,
        }
    })
}

/// Returns up to `limit` indexed entries of `name` below `end_version`, newest first.
pub(crate) fn scan_entries(
    storage: &Storage,
    repository: &RepositoryId,
    name: &RefName,
    end_version: u64,
    limit: usize,
) -> io::Result<Vec<HistoryEntry>> {
    let (prefix, start_after) = (build_key_prefix(name), build_key(name, end_version));
    let page = storage.scan_state(repository, &prefix, Some(&start_after), limit)?;
    page.iter().map(|(key, value)| decode_entry(key, value)).collect()
}

/// Returns the newest untruncated entry with the value of `expected`, from its version to below `end_version`.
pub(crate) fn find_retained_entry(
    storage: &Storage,
    repository: &RepositoryId,
    truncations: &Truncations,
    name: &RefName,
    expected: &HistoryEntry,
    mut end_version: u64,
) -> io::Result<Option<HistoryEntry>> {
    loop {
        let limit = PAGE_SIZE.min((end_version - expected.version).try_into().unwrap_or(PAGE_SIZE));
        let entries = scan_entries(storage, repository, name, end_version, limit)?;
        let found = entries.iter().find(|entry| {
            entry.version >= expected.version
                && entry.oid == expected.oid
                && !truncations.is_truncated(name, entry)
        });
        match entries.last() {
            Some(last) if found.is_none() && last.version > expected.version => end_version = last.version,
            _ => return Ok(found.cloned()),
        }
    }
}

/// Passes the indexed entries to `visit_page` with their keys, at most [`PAGE_SIZE`] at a time.
pub(crate) fn visit_entries(
    storage: &Storage,
    repository: &RepositoryId,
    mut visit_page: impl FnMut(&[(&[u8], HistoryEntry)]) -> io::Result<()>,
) -> io::Result<()> {
    let (pacer, mut start_after) = (storage.create_pacer(), None::<Vec<u8>>);
    loop {
        pacer.pace_task();
        let page = storage.scan_state(repository, HISTORY_PREFIX, start_after.as_deref(), PAGE_SIZE)?;
        let entries = page.iter().map(|(key, value)| Ok((&key[..], decode_entry(key, value)?)));
        visit_page(&entries.collect::<io::Result<Vec<_>>>()?)?;
        if page.len() < PAGE_SIZE {
            return Ok(());
        }
        start_after = page.into_iter().next_back().map(|(key, _)| key);
    }
}

/// Passes the objects of the indexed entries to `visit_page`.
pub(crate) fn visit_history_oids(
    storage: &Storage,
    repository: &RepositoryId,
    visit_page: RootVisitor<'_>,
) -> io::Result<()> {
    visit_entries(storage, repository, |entries| {
        visit_page(&entries.iter().filter_map(|(_, entry)| entry.oid).collect::<Vec<_>>())
    })
}

/// The earliest start of the retention among some entries.
#[derive(Default)]
pub(crate) struct EarliestStart(Option<RunningTime>);

impl EarliestStart {
    pub fn add_entry(&mut self, entry: &HistoryEntry) {
        let start = entry.observed_at;
        self.0 = Some(self.0.map_or(start, |other| other.min(start)));
    }

    /// Returns the due time of the next collection, or `None` without entries.
    pub fn compute_due_time(&self, context: &NodeContext) -> Option<SystemTime> {
        self.0.map(|observed_at| context.compute_due_time(observed_at))
    }
}

/// Deletes the indexed entries that are truncated or for which `is_expired` holds. The result covers the other
/// entries that have an object.
pub(crate) fn prune_history(
    storage: &Storage,
    repository: &RepositoryId,
    is_expired: impl Fn(&HistoryEntry) -> bool,
) -> io::Result<EarliestStart> {
    let (mut earliest_start, truncations) =
        (EarliestStart::default(), Truncations::read_stored(storage, repository)?);
    visit_entries(storage, repository, |entries| {
        let mut batch = StateBatch::new();
        for (key, entry) in entries {
            if is_expired(entry) || truncations.is_truncated(&decode_name(key)?, entry) {
                batch.delete_key(key);
            } else if entry.oid.is_some() {
                earliest_start.add_entry(entry);
            }
        }
        if !batch.is_empty() {
            storage.block_until_indexed(storage.append_batch(repository, batch))?;
        }
        Ok(())
    })?;
    Ok(earliest_start)
}
