//! Derives events from the changes of a replica's registers.
//!
//! A replica records every value that its registers get, by a transaction or by a merge. Only three replicas that have a
//! value can replace it, so three record each value, whichever versions the others skip.

use std::sync::Arc;

use refquorum_replication::{Record, Register, StoredRegister, StoredState, Transaction, Value};
use refquorum_types::{RepositoryId, RepositoryKey, RepositoryName};

use crate::encoding::decode_value;
use crate::event_log::event::{Event, EventId, EventKind, Evidence};
use crate::tables::history::has_history;
use crate::tables::registers::catalog::{
    CatalogEntry, ENTRY_NAME, ROOT_NAME, RepositoryState, Root, RootRecord,
};
use crate::tables::registers::horizon::{HORIZON_NAME, Horizon};

pub(crate) struct EventRecorder {
    pub(super) replica: RepositoryId,
    /// The name in the root.
    name: Option<RepositoryName>,
    /// Set while a seat copy stores registers. It has copied their events, with their stamps and ages.
    pub is_importing: bool,
}

fn get_register(stored: &Option<Arc<StoredRegister>>) -> Option<&Register> {
    stored.as_ref().map(|stored| &stored.register)
}

fn find_root_name(root: &Register) -> Option<RepositoryName> {
    Root::decode_register(root.value.as_ref()).ok()?.get_name().cloned()
}

fn decode_entry(value: Option<&Value>) -> Option<CatalogEntry> {
    decode_value(value?.get_data()?).ok()
}

/// Returns what has happened between two values of a root. A merge can skip versions, and end at an equal record.
fn list_root_changes(old: &Root, new: &RootRecord, skips_versions: bool) -> Vec<EventKind> {
    let (old_record, entry, is_live) = (old.get_record(), &new.entry, new.state == RepositoryState::Live);
    let is_undeleted = entry.undelete_count != old_record.map_or(0, |old| old.entry.undelete_count);
    let was_live = is_undeleted || old_record.is_none_or(|old| old.state == RepositoryState::Live);
    let is_renamed = match old {
        Root::Named { name, .. } => *name != entry.name,
        _ => entry.rename_nonce != old_record.and_then(|old| old.entry.rename_nonce),
    };
    let changes = [
        (entry.is_fork && matches!(old, Root::Unchanged { .. }), EventKind::Created),
        (is_live && is_undeleted, EventKind::Undeleted),
        (is_live && is_renamed, EventKind::Renamed),
        (
            is_live && (skips_versions || !new.settings.has_same_settings(&old.get_settings(entry))),
            EventKind::Changed,
        ),
        (!is_live && was_live, EventKind::Deleted),
    ];
    changes.into_iter().filter_map(|(has_happened, kind)| has_happened.then_some(kind)).collect()
}

impl EventRecorder {
    pub fn new(replica: RepositoryId, state: &StoredState) -> Self {
        let root = state.registers.iter().find(|(name, _)| *name == *ROOT_NAME);
        Self { replica, name: root.and_then(|(_, root)| find_root_name(&root.register)), is_importing: false }
    }

    /// Follows [`Self::derive_events`] for the same `records`.
    pub fn update_name(&mut self, records: &[Record]) {
        records.iter().for_each(|record| update_name(&mut self.name, record));
    }

    /// Returns the events for `records`, without stamps.
    pub(super) fn derive_events<'a>(
        &'a self,
        records: &'a [Record],
        generation: u64,
    ) -> impl Iterator<Item = Event> {
        let (mut repository_name, mut applied) = (self.name.clone(), None::<&Transaction>);
        records.iter().flat_map(move |record| {
            update_name(&mut repository_name, record);
            let (name, old, new) = match record {
                Record::Register { name, old, new: Some(new) } => (name, get_register(old), &new.register),
                Record::Applied(transaction) => {
                    applied = Some(transaction);
                    return Vec::new();
                }
                _ => return Vec::new(),
            };
            let transaction =
                applied.filter(|applied| (applied.id, applied.version) == (new.transaction, new.version));
            // A write of a directory raises the versions in it, and keeps their transaction ids.
            let skips_versions = transaction.is_none()
                && new.version > old.map_or(0, |old| old.version) + 1
                && old.is_none_or(|old| old.transaction != new.transaction);
            let old_value = old.and_then(|old| old.value.as_ref());
            let evidence = match (old_value == new.value.as_ref(), transaction) {
                (false, Some(_)) => Evidence::AppliedTransaction,
                (false, None) => Evidence::MergedValue,
                (true, _) if skips_versions => Evidence::MergedVersion,
                (true, _) => return Vec::new(),
            };
            let (replica, register) = (self.replica.clone(), name.clone());
            let id = EventId { replica, register, generation, version: new.version, kind: EventKind::Ref };
            let subject = transaction.and_then(|transaction| transaction.actor.as_ref()?.subject.clone());
            let event =
                Event { oid: new.get_oid(), subject, ..Event::new(id, repository_name.clone(), evidence) };
            classify_change(event, [old_value, new.value.as_ref()], skips_versions).unwrap_or_default()
        })
    }
}

fn update_name(repository_name: &mut Option<RepositoryName>, record: &Record) {
    if let Record::Register { name, new: Some(new), .. } = record
        && *name == *ROOT_NAME
    {
        *repository_name = find_root_name(&new.register);
    }
}

/// Returns the events for the change of the register of `event` from `old` to `new`.
fn classify_change(
    event: Event,
    [old, new]: [Option<&Value>; 2],
    skips_versions: bool,
) -> Option<Vec<Event>> {
    let build_event = |kind| Event { id: EventId { kind, ..event.id.clone() }, ..event.clone() };
    match (&event.id.replica.key, &event.id.register) {
        (RepositoryKey::Git { .. }, name) if has_history(name) => Some(vec![event]),
        (RepositoryKey::Git { .. }, name) if *name == *ROOT_NAME => {
            let (old, new) = (Root::decode_register(old).ok()?, Root::decode_register(new).ok()?);
            let record = new.get_record()?;
            let build_root_event = |kind| {
                let names = record.entry.former_names.as_ref().filter(|_| kind == EventKind::Renamed);
                let mut event =
                    Event { previous_name: names.map(|names| names.previous.clone()), ..build_event(kind) };
                if kind == EventKind::Created {
                    event.repository_name = Some(record.entry.get_creation_name().clone());
                }
                event
            };
            Some(list_root_changes(&old, record, skips_versions).into_iter().map(build_root_event).collect())
        }
        (RepositoryKey::Git { .. }, name) if name.as_str() == HORIZON_NAME => {
            let is_erasure = Horizon::from_value(new).erasure_count > Horizon::from_value(old).erasure_count;
            is_erasure.then(|| vec![build_event(EventKind::Changed)])
        }
        (RepositoryKey::CatalogEntry(_), name) if *name == *ENTRY_NAME => {
            let entry = decode_entry(new).filter(|entry| Root::ABSENT.validates_entry(entry))?;
            let is_creation = decode_entry(old).is_none_or(|old| old.repository != entry.repository);
            let (repository, repository_name) = (entry.repository, Some(entry.name));
            is_creation
                .then(|| vec![Event { repository, repository_name, ..build_event(EventKind::Created) }])
        }
        _ => None,
    }
}
