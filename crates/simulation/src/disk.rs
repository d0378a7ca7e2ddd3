//! One node's log. A crash loses a suffix of the entries that are not synced.

use std::collections::{BTreeMap, VecDeque};

use refquorum_replication::{Cursor, Divergence, Record, StoredRegister, StoredState, TransactionId, Vote};
use refquorum_types::{Epoch, Group, LogPosition, NodeId, RefName, SEAT_COUNT};

use crate::objects::{ObjectSet, build_object_set};

#[derive(Clone, Debug)]
pub(crate) enum Entry {
    /// `is_import` is set for the batch of a seat copy, whose votes are not answers to an Accept.
    Records {
        records: Vec<Record>,
        digest: Option<u128>,
        is_import: bool,
    },
    BallotCeiling(u64),
    StoreObjects(ObjectSet),
    DeleteObjects(ObjectSet),
    MayLackObjects(bool),
    AdoptGroup(Group),
    /// The copy for the occupancy that began in this epoch is complete.
    StartVoting(Epoch),
}

/// The result of a prefix of the log.
#[derive(Clone, Debug)]
pub(crate) struct Image {
    pub position: LogPosition,
    pub registers: BTreeMap<RefName, StoredRegister>,
    pub votes: BTreeMap<TransactionId, Vote>,
    pub cursors: [Cursor; SEAT_COUNT],
    pub divergence: Option<Divergence>,
    pub digest: u128,
    pub ballot_ceiling: u64,
    pub objects: ObjectSet,
    pub may_lack_objects: bool,
    pub group: Group,
    pub voting_since: Option<Epoch>,
    /// The number of process starts.
    pub generation: u64,
}

impl Image {
    pub fn new(group: Group, voting_since: Option<Epoch>) -> Self {
        Self {
            position: LogPosition::default(),
            registers: BTreeMap::new(),
            votes: BTreeMap::new(),
            cursors: Default::default(),
            divergence: None,
            digest: 0,
            ballot_ceiling: 0,
            objects: 0,
            may_lack_objects: false,
            group,
            voting_since,
            generation: 0,
        }
    }

    /// Returns the seat in which `node_id` votes according to this image.
    pub fn find_voting_seat(&self, node_id: NodeId) -> Option<usize> {
        let seat = self.group.find_seat(node_id)?;
        (self.voting_since == Some(self.group.seats[seat].since_epoch)).then_some(seat)
    }

    pub fn collect_register_objects(&self) -> ObjectSet {
        build_object_set(self.registers.values().filter_map(|stored| stored.register.get_oid()))
    }

    pub fn build_stored_state(&self) -> StoredState {
        StoredState {
            registers: self.registers.clone().into_iter().collect(),
            votes: self.votes.values().cloned().collect(),
            cursors: self.cursors,
            divergence: self.divergence.clone(),
        }
    }

    fn apply_entry(&mut self, entry: &Entry) {
        self.position.0 += 1;
        match entry {
            Entry::Records { records, digest, .. } => {
                self.digest = digest.unwrap_or(self.digest);
                records.iter().for_each(|record| self.apply_record(record));
            }
            Entry::BallotCeiling(round) => self.ballot_ceiling = *round,
            Entry::StoreObjects(objects) => self.objects |= objects,
            Entry::DeleteObjects(objects) => self.objects &= !objects,
            Entry::MayLackObjects(value) => self.may_lack_objects = *value,
            Entry::AdoptGroup(group) => self.group = *group,
            Entry::StartVoting(since_epoch) => self.voting_since = Some(*since_epoch),
        }
    }

    fn apply_record(&mut self, record: &Record) {
        match record {
            Record::Register { name, new: Some(new), .. } => {
                self.registers.insert(name.clone(), StoredRegister::clone(new));
            }
            Record::Register { name, new: None, .. } => drop(self.registers.remove(name)),
            Record::Vote { transaction, vote: Some(vote) } => {
                self.votes.insert(*transaction, vote.clone());
            }
            Record::Vote { transaction, vote: None } => drop(self.votes.remove(transaction)),
            Record::Cursor { seat, cursor } => self.cursors[*seat] = *cursor,
            Record::Divergence(divergence) => self.divergence = divergence.clone(),
            Record::Applied(_) | Record::Replaced(_) => {}
        }
    }
}

#[derive(Debug)]
pub(crate) struct Disk {
    pub durable: Image,
    /// `durable` with the unsynced entries.
    pub current: Image,
    unsynced_entries: VecDeque<Entry>,
}

impl Disk {
    pub fn new(image: Image) -> Self {
        Self { durable: image.clone(), current: image, unsynced_entries: VecDeque::new() }
    }

    pub fn append_entry(&mut self, entry: Entry) -> LogPosition {
        self.current.apply_entry(&entry);
        self.unsynced_entries.push_back(entry);
        self.current.position
    }

    /// Makes the log durable up to `position`, and returns the answers to Accepts that became durable.
    pub fn sync_entries(&mut self, position: LogPosition) -> Vec<Vote> {
        let mut votes = Vec::new();
        while self.durable.position < position
            && let Some(entry) = self.unsynced_entries.pop_front()
        {
            self.durable.apply_entry(&entry);
            if let Entry::Records { records, is_import: false, .. } = entry {
                votes.extend(records.into_iter().filter_map(|record| match record {
                    Record::Vote { vote, .. } => vote,
                    _ => None,
                }));
            }
        }
        votes
    }

    pub fn discard_unsynced_entries(&mut self) {
        self.unsynced_entries.clear();
        self.current = self.durable.clone();
    }
}
