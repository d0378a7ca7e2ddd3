//! The durable record of the objects and packs that have failed a check and await a repair.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::RwLock;
use refquorum_git::{EntrySource, StoredEntry};
use refquorum_types::{ObjectId, RepositoryId};

use super::{ObjectStore, OidSet};
use crate::engine::Engine;
use crate::index::Index;
use crate::index::keys::{Key, Table, decode_repository};
use crate::pacing::Urgency;
use crate::packs::PackingQueue;
pub use crate::record::Damage;
use crate::record::{Header, decode_value};
use crate::{Corruption, Storage};

/// Mirrors [`Table::Damage`], including the records that are not indexed yet.
pub struct DamageTable {
    /// No set is empty. Each change is appended to the log under this lock.
    by_repository: RwLock<BTreeMap<RepositoryId, BTreeSet<Damage>>>,
    /// Keeps the lock off the path of requests.
    has_entries: AtomicBool,
    /// Rises with each newly damaged object.
    version: AtomicU64,
}

impl DamageTable {
    /// Also requests the repair of the damaged packs.
    pub fn load_table(index: &Index, packing_queue: &PackingQueue) -> io::Result<Self> {
        let (prefix, mut by_repository) = (Key::new(Table::Damage), BTreeMap::<_, BTreeSet<_>>::new());
        for item in index.scan_prefix(&prefix, None) {
            let (key, value) = item?;
            by_repository
                .entry(decode_repository(&key[prefix.len()..])?)
                .or_default()
                .insert(decode_value(&value)?);
        }
        by_repository.keys().for_each(|repository| packing_queue.request_complete_packing(repository));
        Ok(Self {
            has_entries: (!by_repository.is_empty()).into(),
            by_repository: by_repository.into(),
            version: 0.into(),
        })
    }

    pub fn get_version(&self) -> u64 {
        self.version.load(Ordering::SeqCst)
    }

    fn read_set<T: Default>(
        &self,
        repository: &RepositoryId,
        read: impl FnOnce(&BTreeSet<Damage>) -> T,
    ) -> T {
        if !self.has_entries.load(Ordering::SeqCst) {
            return T::default();
        }
        self.by_repository.read().get(repository).map(read).unwrap_or_default()
    }
}

fn has_object(set: &BTreeSet<Damage>) -> bool {
    matches!(set.first(), Some(Damage::Object(_)))
}

impl Engine {
    /// Returns whether the table has changed.
    fn update_damage(&self, repository: &RepositoryId, damage: Damage, is_present: bool) -> bool {
        let table = &self.damage_table;
        let mut by_repository = table.by_repository.write();
        let set = by_repository.entry(repository.clone()).or_default();
        let has_changed = if is_present { set.insert(damage) } else { set.remove(&damage) };
        if set.is_empty() {
            by_repository.remove(repository);
        }
        if has_changed {
            table
                .version
                .fetch_add((is_present && matches!(damage, Damage::Object(_))).into(), Ordering::SeqCst);
            table.has_entries.store(!by_repository.is_empty(), Ordering::SeqCst);
            self.append_header(&Header::UpdateDamage { repository: repository.clone(), damage, is_present });
        }
        has_changed
    }

    /// Records `damage`, and requests its repair.
    pub(crate) fn record_damage(&self, repository: &RepositoryId, damage: Damage) {
        let is_new = self.update_damage(repository, damage, true);
        match damage {
            Damage::Object(oid) => {
                let corruption = Corruption::Object { repository: repository.clone(), oid };
                if is_new {
                    tracing::error!(%corruption, "repairing an object from a peer");
                }
                self.health.report_corruption(corruption);
            }
            Damage::Pack(_) | Damage::PackIndex(_) => {
                self.health.corruption_count.fetch_add(is_new.into(), Ordering::Relaxed);
                self.packing_queue.request_complete_packing(repository);
            }
        }
    }
}

impl Storage {
    /// Returns whether an object of `repository` awaits a repair. It does no I/O.
    pub fn has_damaged_objects(&self, repository: &RepositoryId) -> bool {
        self.engine.damage_table.read_set(repository, has_object)
    }

    /// Lists the repositories for which [`Self::has_damaged_objects`] holds.
    pub fn list_damaged_repositories(&self) -> Vec<RepositoryId> {
        let by_repository = self.engine.damage_table.by_repository.read();
        by_repository
            .iter()
            .filter(|(_, set)| has_object(set))
            .map(|(repository, _)| repository.clone())
            .collect()
    }
}

impl ObjectStore {
    pub fn has_damaged_objects(&self) -> bool {
        self.engine.damage_table.read_set(&self.repository, has_object)
    }

    /// Returns whether an object or a file of the packed tier awaits a repair.
    pub fn has_damage(&self) -> bool {
        self.engine.damage_table.read_set(&self.repository, |_| true)
    }

    pub fn list_damaged_objects(&self) -> Vec<ObjectId> {
        let get_oid = |damage| if let Damage::Object(oid) = damage { Some(oid) } else { None };
        self.list_damage().into_iter().filter_map(get_oid).collect()
    }

    pub(super) fn list_damage(&self) -> BTreeSet<Damage> {
        self.engine.damage_table.read_set(&self.repository, Clone::clone)
    }

    pub(super) fn list_recorded_packs(&self) -> BTreeSet<u64> {
        let get_file = |damage: &Damage| if let Damage::Pack(file) = damage { Some(*file) } else { None };
        self.engine
            .damage_table
            .read_set(&self.repository, |set| set.range(Damage::Pack(0)..).filter_map(get_file).collect())
    }

    /// Returns whether a file of the packed tier awaits a repair.
    pub(super) fn has_damaged_files(&self) -> bool {
        self.engine.damage_table.read_set(&self.repository, |set| set.last() >= Some(&Damage::Pack(0)))
    }

    pub(super) fn is_object_damaged(&self, oid: &ObjectId) -> bool {
        self.engine.damage_table.read_set(&self.repository, |set| set.contains(&Damage::Object(*oid)))
    }

    /// The repair of a file may have waited for `damage`.
    pub(super) fn clear_damage(&self, damage: Damage) {
        if self.engine.update_damage(&self.repository, damage, false) && self.has_damaged_files() {
            self.engine.packing_queue.request_complete_packing(&self.repository);
        }
    }

    pub(super) fn clear_damage_of_absent_objects(&self) -> io::Result<()> {
        for oid in self.list_damaged_objects() {
            if self.find_entry(&oid)?.is_none() {
                self.clear_damage(Damage::Object(oid));
            }
        }
        Ok(())
    }

    /// Reports the deltas whose chains have a damaged object. If that one is garbage, no peer may have it, and a
    /// collection can remove it only after the repair of the live deltas. The caller holds `maintenance_lock`.
    pub(super) fn report_dependent_deltas(&self) -> io::Result<()> {
        let mut damaged_oids = OidSet::from_iter(self.list_damaged_objects());
        if damaged_oids.is_empty() {
            return Ok(());
        }
        let get_link = |entry: &StoredEntry| Some((entry.oid, entry.header.delta?.base));
        let mut add_delta = |(oid, base)| damaged_oids.contains(&base) && damaged_oids.insert(oid);
        self.visit_packed_entries(|entry| _ = get_link(entry).map(&mut add_delta))?;
        let (mut young_links, pacer) = (Vec::new(), self.engine.write_load.create_pacer(Urgency::Requested));
        self.engine.block_until_all_indexed()?;
        self.scan_unordered_entries(&pacer, &mut |entry| young_links.extend(get_link(&entry)))?;
        while young_links.extract_if(.., |link| add_delta(*link)).count() > 0 {}
        let mut oids = Vec::from_iter(damaged_oids);
        oids.sort_unstable();
        for oid in oids {
            // A repaired copy in the young tier hides a packed delta.
            for entry in self.list_used_entries(&oid)? {
                if self.has_damaged_chain(entry)? {
                    self.engine.record_damage(&self.repository, Damage::Object(oid));
                }
            }
        }
        Ok(())
    }
}
