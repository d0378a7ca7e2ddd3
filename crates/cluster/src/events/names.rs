//! Completes the events of the cluster's feed with their repositories' names, and removes those of purged repositories.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;

use quick_cache::sync::Cache;
use refquorum_types::{GroupId, RepositoryId, RepositoryName};

use super::Events;
use crate::event_log::event::{Event, EventKind};
use crate::repository::catalog::nameless::visit_creation_entries;
use crate::tables::events::pruning::is_purged;
use crate::tables::registers::catalog::{Root, read_stored_root};

const MAX_CACHED_NAME_COUNT: usize = 1 << 19;

/// Until a repository's root has a record, only a catalog entry of its group has its name. The cache stays empty on a
/// node whose log no consumer of the cluster's feed reads. A key has the group's generation, because a recovery can
/// discard a creation.
pub(super) struct CreationNames(Cache<(RepositoryId, u64), RepositoryName>);

impl Default for CreationNames {
    fn default() -> Self {
        Self(Cache::new(MAX_CACHED_NAME_COUNT))
    }
}

fn find_recorded_name(root: &Root) -> Option<RepositoryName> {
    root.get_record().map(|record| record.entry.get_creation_name()).or(root.get_name()).cloned()
}

impl Events {
    /// Fails while the node lacks the catalog entry of an event, which anti-entropy then copies. Blocks.
    pub(super) fn name_events(&self, events: Vec<Event>) -> io::Result<Vec<Event>> {
        let (storage, mut roots, mut named_events) = (&self.context.storage, BTreeMap::new(), Vec::new());
        for event in events {
            let (is_purged, root) = match roots.entry(event.repository.clone()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let root = read_stored_root(storage, &event.repository)?;
                    entry.insert((is_purged(storage, &event.repository, &root)?, root))
                }
            };
            let event = if *is_purged { event.redact_for_purge() } else { Some(event) };
            let Some(mut event) = event else { continue };
            match (event.id.kind, &event.repository_name) {
                (EventKind::Created, Some(name)) => self
                    .creation_names
                    .0
                    .insert((event.repository.clone(), event.id.generation), name.clone()),
                (EventKind::Renamed, _) | (_, Some(_)) => {}
                (_, None) => event.repository_name = self.find_creation_name(&event.repository, root)?,
            }
            if event.repository_name.is_some() || event.id.kind == EventKind::Renamed {
                named_events.push(event);
            } else if event.id.generation == self.context.membership.get_generation(event.repository.group) {
                // Only a recovery can lose the entry.
                return Err(io::Error::other(format!("the node has no name for {:?} yet", event.repository)));
            }
        }
        Ok(named_events)
    }

    fn find_creation_name(
        &self,
        repository: &RepositoryId,
        root: &Root,
    ) -> io::Result<Option<RepositoryName>> {
        let generation = self.context.membership.get_generation(repository.group);
        let find_name = |root: &Root| {
            find_recorded_name(root).or_else(|| self.creation_names.0.get(&(repository.clone(), generation)))
        };
        if let Some(name) = find_name(root) {
            return Ok(Some(name));
        }
        let storage = &self.context.storage;
        storage.block_until_indexed(storage.get_last_position())?;
        let names = self.list_creation_names(repository.group)?;
        let name = names.get(repository).cloned();
        names
            .into_iter()
            .for_each(|(repository, name)| self.creation_names.0.insert((repository, generation), name));
        Ok(name.or(find_name(&read_stored_root(storage, repository)?)))
    }

    /// Scans the catalog entries of `group`. Blocks.
    pub(super) fn list_creation_names(
        &self,
        group: GroupId,
    ) -> io::Result<BTreeMap<RepositoryId, RepositoryName>> {
        let mut names = BTreeMap::new();
        visit_creation_entries(&self.context.storage, group, |entry, _| {
            _ = names.insert(entry.repository, entry.name)
        })?;
        Ok(names)
    }
}
