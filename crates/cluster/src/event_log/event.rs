//! One change of a ref or a repository, as one replica has recorded it.

use refquorum_types::{ObjectId, RefName, RepositoryId, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::clock::Stamp;
use crate::encoding::encode_value;
use crate::retention::RunningTime;

/// The memory of an event without its ref name, including the other names and an entry of a hash map.
const EVENT_BASE_SIZE: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EventKind {
    Ref,
    Created,
    Undeleted,
    Renamed,
    Changed,
    Deleted,
}

impl EventKind {
    /// Returns the `type` of the API.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Ref => "ref",
            Self::Created => "repository_created",
            Self::Renamed => "repository_renamed",
            Self::Deleted => "repository_deleted",
            Self::Undeleted => "repository_undeleted",
            Self::Changed => "repository_changed",
        }
    }
}

/// How a replica has learned of a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Evidence {
    /// It has merged a later version with the value that it already had. That is either a no-op write, or the end of
    /// skipped changes, such as the deletion of a branch whose creation it has missed.
    MergedVersion,
    /// It has merged another value, without the transaction's subject. The version may be that of a later no-op write.
    MergedValue,
    AppliedTransaction,
}

/// Equal for the events that different replicas record for one change.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct EventId {
    /// Has the register and stores the event. For a creation, it is the catalog entry.
    pub replica: RepositoryId,
    pub register: RefName,
    /// That of the group's latest recovery, which may repeat versions, or 0.
    pub generation: u64,
    pub version: u64,
    pub kind: EventKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub(crate) id: EventId,
    /// The Git repository.
    pub(crate) repository: RepositoryId,
    /// The name after the change. `None` stands for the name of the creation, which a replica does not know, or for
    /// the purged name of a rename. An event of a page always has a name.
    pub repository_name: Option<RepositoryName>,
    /// The name before a rename.
    pub previous_name: Option<RepositoryName>,
    pub oid: Option<ObjectId>,
    pub subject: Option<Box<str>>,
    pub(crate) evidence: Evidence,
    pub(crate) stamp: Stamp,
    pub(crate) observed_at: RunningTime,
}

impl Event {
    /// Returns an event without a stamp, whose repository is `id.replica`.
    pub(crate) fn new(id: EventId, repository_name: Option<RepositoryName>, evidence: Evidence) -> Self {
        let (previous_name, oid, subject, stamp, observed_at) = Default::default();
        let repository = id.replica.clone();
        Self { id, repository, repository_name, previous_name, oid, subject, evidence, stamp, observed_at }
    }

    pub fn get_kind(&self) -> EventKind {
        self.id.kind
    }

    pub fn get_ref_name(&self) -> Option<&RefName> {
        (self.id.kind == EventKind::Ref).then_some(&self.id.register)
    }

    /// A creation precedes all versions of the root.
    pub fn get_version(&self) -> u64 {
        if self.id.kind == EventKind::Created { 0 } else { self.id.version }
    }

    /// Identifies the repository until its next recovery, across renames and undeletions.
    pub fn compute_incarnation(&self) -> u128 {
        xxh3_128(&encode_value(&(&self.repository, self.id.generation)))
    }

    /// Returns what a purge leaves of the event. A rename to another owner is a deletion for the readers of the previous
    /// owner, so it loses only its new name.
    pub(crate) fn redact_for_purge(self) -> Option<Self> {
        let [owner, previous_owner] = [&self.repository_name, &self.previous_name]
            .map(|name| name.as_ref().map(RepositoryName::get_owner));
        match self.id.kind {
            EventKind::Deleted => Some(self),
            EventKind::Renamed if owner != previous_owner => Some(Self { repository_name: None, ..self }),
            _ => None,
        }
    }

    pub(crate) fn estimate_size(&self) -> usize {
        EVENT_BASE_SIZE + self.id.register.as_str().len()
    }
}

/// The events that a consumer follows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Scope {
    Cluster,
    /// Excludes the creation, which precedes every cursor.
    Repository(RepositoryId),
}

impl Scope {
    pub fn contains_event(&self, event: &Event) -> bool {
        match self {
            Self::Cluster => true,
            Self::Repository(repository) => event.id.replica == *repository,
        }
    }
}

/// Returns the catalog entry that has created `repository` under `name`.
pub(crate) fn build_creation_replica(repository: &RepositoryId, name: RepositoryName) -> RepositoryId {
    RepositoryId { group: repository.group, key: RepositoryKey::CatalogEntry(name) }
}
