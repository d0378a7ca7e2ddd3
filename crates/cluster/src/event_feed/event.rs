//! Events, and the annotations from which every replica derives the same ones.

use std::sync::Arc;

use bytes::Bytes;
use refquorum_replication::Record;
use refquorum_types::{ObjectId, RefName, RepositoryId, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::Stamp;
use crate::NodeContext;
use crate::encoding::{decode_value, encode_value};
use crate::repository::history::has_history;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    Ref,
    RepositoryCreated,
    RepositoryRenamed { previous_name: RepositoryName },
    RepositoryDeleted,
    RepositoryUndeleted,
}

impl EventKind {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Ref => "ref",
            Self::RepositoryCreated => "repository_created",
            Self::RepositoryRenamed { .. } => "repository_renamed",
            Self::RepositoryDeleted => "repository_deleted",
            Self::RepositoryUndeleted => "repository_undeleted",
        }
    }
}

/// What the coordinator of a transaction knows about it. It stays in the registers that the transaction writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Annotation {
    pub kind: EventKind,
    pub repository_name: RepositoryName,
    /// Set if the transaction writes a catalog entry, and not the repository itself.
    pub repository_key: Option<RepositoryKey>,
    pub subject: Option<Arc<str>>,
    /// By the coordinator's clock.
    pub proposed_at: Stamp,
}

impl Annotation {
    pub fn new(context: &NodeContext, kind: EventKind, repository_name: &RepositoryName) -> Self {
        let (repository_name, proposed_at) = (repository_name.clone(), context.get_stamp());
        Self { kind, repository_name, repository_key: None, subject: None, proposed_at }
    }

    pub fn encode_bytes(&self) -> Bytes {
        encode_value(self).into()
    }

    /// Returns `None` for a transaction without an annotation.
    pub fn decode_bytes(bytes: &[u8]) -> Option<Self> {
        (!bytes.is_empty()).then(|| decode_value(bytes).ok())?
    }
}

/// A committed change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub kind: EventKind,
    /// The name of the repository after the change.
    pub repository_name: RepositoryName,
    pub(super) repository: RepositoryId,
    /// That of the group's last recovery, or 0.
    generation: u64,
    /// Set for [`EventKind::Ref`].
    pub ref_name: Option<RefName>,
    pub oid: Option<ObjectId>,
    pub version: u64,
    pub subject: Option<Arc<str>>,
}

impl Event {
    /// Returns a text that is equal for two events if their versions are comparable.
    pub fn format_incarnation(&self) -> String {
        format!("{:032x}", xxh3_128(&encode_value(&(&self.repository, self.generation))))
    }

    /// Returns the event of `record`, if it has one, and when its transaction was proposed.
    pub(super) fn from_record(
        record: &Record,
        repository: &RepositoryId,
        context: &NodeContext,
    ) -> Option<(Self, Stamp)> {
        let Record::Register { name, old, new: Some(new) } = record else { return None };
        let origin = new.register.origin.as_ref()?;
        if old.as_ref().is_some_and(|old| old.register.origin.as_ref() == Some(origin)) {
            return None;
        }
        let Annotation { kind, repository_name, repository_key, subject, proposed_at } =
            Annotation::decode_bytes(&origin.annotation)?;
        let is_ref = kind == EventKind::Ref;
        // An update also writes internal registers, such as receipts.
        if is_ref && !has_history(name) {
            return None;
        }
        let (group, map) = (repository.group, context.membership.get_map()?);
        let event = Self {
            repository_name,
            generation: map.recoveries.get(&group).map_or(0, |recovery| recovery.generation),
            ref_name: is_ref.then(|| name.clone()),
            oid: new.register.get_oid(),
            // The other changes of a repository have the versions of its root, which start at 1.
            version: if kind == EventKind::RepositoryCreated { 0 } else { origin.version },
            repository: RepositoryId { group, key: repository_key.unwrap_or_else(|| repository.key.clone()) },
            kind,
            subject,
        };
        Some((event, proposed_at))
    }
}
