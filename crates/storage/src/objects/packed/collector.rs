//! Removes the packed objects that no root, pin or young object reaches, concurrently with pushes.
//!
//! The trace stops at the segments whose tips a root reaches. The other packs are then rewritten one at a time,
//! youngest first, so that the remaining objects are closed under links and delta bases after each.

use std::io;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use refquorum_git::packed::{PackPlan, UnpackedCommits};
use refquorum_git::{EntrySource, ObjectKind, ReachableSet, StoredEntry};
use refquorum_types::ObjectId;

use super::MaintenanceSource;
use super::marks::{PackMarks, Phase};
use super::writer::{ManifestUpdate, update_locators};
use crate::objects::census::Census;
use crate::objects::collector::{CollectionResult, PACED_GROWTH_DIVISOR};
use crate::objects::duplicates::DuplicateVerifier;
use crate::objects::{ObjectStore, OidSet, convert_git_error};
use crate::pacing::Urgency;
use crate::{RootSource, SpaceUse};

struct PackCollection<'a> {
    source: &'a MaintenanceSource<'a>,
    packed_roots: &'a Mutex<OidSet>,
    reachable: ReachableSet<PackMarks<'a>>,
}

impl ObjectStore {
    /// The caller holds `maintenance_lock`, and has tracked `untraced_pack_roots` since before it listed `roots`.
    pub(in crate::objects) fn collect_packs(
        &self,
        roots: &dyn RootSource,
        urgency: Urgency,
        result: &mut CollectionResult,
    ) -> io::Result<()> {
        let (mut source, packs) = (MaintenanceSource::new(self, urgency), self.load_packs()?);
        source.packed_roots = Some(Mutex::default());
        // The trace of the young tier stops at packed objects, so only this one can tell whether a root reaches the
        // object of a repaired copy. It lists the unreachable ones again.
        for oid in std::mem::take(&mut result.pinned_garbage) {
            source.pace_step()?;
            if source.find_packed_entry(&packs, &oid)?.is_none() {
                result.pinned_garbage.insert(oid);
            }
        }
        let object_count = self.engine.index.get_object_usage(&self.repository)?.branch_packs.object_count;
        source.pacer = source.pacer.expire_after(object_count / PACED_GROWTH_DIVISOR);
        let mut start_index = 0;
        if let Some(root) = roots.get_first_root()
            && source.find_entry(&root)?.is_some_and(|entry| entry.header.kind == ObjectKind::Commit)
            && packs.manifest.count_segments() > 0
        {
            let commits = UnpackedCommits::list_commits(&source.get_reader(), &*packs, root);
            start_index = commits.map_err(convert_git_error)?.segment_count;
        }
        if start_index == packs.count_packs() {
            return Ok(());
        }
        self.engine.block_until_all_indexed()?;
        let census = Census::scan_store(self, &source.pacer)?;
        let mut collection = PackCollection {
            source: &source,
            packed_roots: source.packed_roots.as_ref().expect("it was set above"),
            reachable: ReachableSet::from_marks(PackMarks::new(&source, packs, start_index, &census)),
        };
        roots.visit_roots(&mut |page| collection.mark_roots(page.iter().copied()))?;
        let oids = (urgency != Urgency::Background).then(OidSet::default);
        collection.reachable.get_marks_mut().phase = Phase::Pins { marked_count: 0, oids };
        collection.protect_young_tier(&census)?;
        let marks = collection.reachable.get_marks();
        for pack_index in (marks.start_index..marks.end_index).rev() {
            let mut update = ManifestUpdate::begin_update(&source, SpaceUse::Maintenance)?;
            let removed_count = match collection.sweep_pack(pack_index, &mut update, urgency) {
                // The garbage of this pack may link to that of older ones, so those stay too.
                Err(error) if update.is_shared && error.kind() == io::ErrorKind::StorageFull => {
                    result.postponement_cause = Some(error);
                    break;
                }
                result => result?,
            };
            result.removed_count += removed_count;
            self.engine.removed_object_count.fetch_add(removed_count, Ordering::Relaxed);
            let marks = collection.reachable.get_marks_mut();
            (marks.packs, marks.end_index) = (self.load_packs()?, pack_index);
        }
        collection.reachable.get_marks().check_lookups()?;
        if let Phase::Pins { marked_count: 1.., oids } = &mut collection.reachable.get_marks_mut().phase {
            result.has_pinned_garbage = true;
            result.pinned_garbage.extend(oids.take().into_iter().flatten());
        }
        Ok(())
    }
}

impl PackCollection<'_> {
    fn mark_roots(&mut self, roots: impl IntoIterator<Item = ObjectId>) -> io::Result<()> {
        roots.into_iter().try_for_each(|root| {
            self.source.pace_step()?;
            self.reachable.add_roots(&self.source.get_reader(), [root]).map_err(convert_git_error)
        })
    }

    /// Marks what the objects of `census` reach, and stores those whole whose base is packed garbage. The pin of its
    /// insertion covers the links and the base of a newer object.
    fn protect_young_tier(&mut self, census: &Census) -> io::Result<()> {
        let (source, mut deltas) = (self.source, Vec::new());
        for rank in 0..census.count_objects() {
            let entry = census.entries.read_entry(rank)?;
            self.mark_roots([entry.oid])?;
            let base = entry.header.delta.map(|delta| delta.base);
            deltas.extend(
                base.filter(|base| !self.reachable.contains_object(base)).map(|base| (entry.oid, base)),
            );
        }
        deltas.retain(|(_, base)| !self.reachable.contains_object(base));
        let oids: Vec<_> = deltas.into_iter().map(|(oid, _)| oid).collect();
        source.store.rewrite_deltas(&source.get_reader(), &oids, true, &source.pacer)
    }

    /// Marks what requests have pinned, and returns the entries that this has marked in the pack being swept.
    fn revive_roots(&mut self) -> io::Result<Vec<StoredEntry>> {
        self.source.shrink_untraced_roots(&self.reachable.get_marks().packs)?;
        let mut roots = Vec::from_iter(std::mem::take(&mut *self.packed_roots.lock()));
        roots.sort_unstable();
        self.mark_roots(roots)?;
        Ok(std::mem::take(&mut self.reachable.get_marks_mut().revived_entries))
    }

    /// Returns whether no pin names an unmarked object of a pack. Those of older packs cannot reach one. It never waits.
    fn are_roots_marked(&self, pack_index: usize) -> io::Result<bool> {
        let marks = self.reachable.get_marks();
        self.source.shrink_untraced_roots(&marks.packs)?;
        for oid in self.packed_roots.lock().iter() {
            if let Some(found) = self.source.find_packed_entry(&marks.packs, oid)?
                && found.pack_index == pack_index
                && !marks.is_marked(&found)?
            {
                return Ok(false);
            }
        }
        marks.check_lookups().map(|()| true)
    }

    /// Returns the number of removed objects.
    fn sweep_pack(
        &mut self,
        pack_index: usize,
        update: &mut ManifestUpdate<'_>,
        urgency: Urgency,
    ) -> io::Result<u64> {
        self.revive_roots()?;
        let Some((mut plan, mut removed_count)) = self.plan_rewrite(pack_index)? else { return Ok(0) };
        update.account_for_links(update.manifest.packs[pack_index].data, plan.get_size().byte_count, urgency);
        let was_segment = pack_index < update.manifest.count_segments();
        update.manifest.demote_segments(pack_index);
        let mut replaced = pack_index..pack_index + 1;
        // The objects that are revived during a write go into a further pack. Each repetition shrinks the garbage.
        loop {
            if plan.get_size().object_count > 0 || !replaced.is_empty() {
                let pack = update.write_pack(plan, None, pack_index, |found| {
                    self.reachable.get_marks().is_marked(found)
                })?;
                let end_index = replaced.start + pack.iter().len();
                update.manifest.packs.splice(std::mem::replace(&mut replaced, end_index..end_index), pack);
            } else if update.commit_update_if(|| self.are_roots_marked(pack_index))? {
                break;
            }
            plan = PackPlan::from_unordered_entries(&self.source.get_reader(), self.revive_roots()?)
                .map_err(convert_git_error)?;
            removed_count -= plan.get_size().object_count;
        }
        if was_segment {
            self.source.store.engine.packing_queue.request_complete_packing(&self.source.store.repository);
        }
        update_locators(self.source).map(|()| removed_count)
    }

    /// Returns the marked entries of a pack, and the number of other objects that no older pack has. Returns `None` if
    /// all entries and their bases are marked.
    fn plan_rewrite(&self, pack_index: usize) -> io::Result<Option<(PackPlan, u64)>> {
        let marks = self.reachable.get_marks();
        let (mut plan, mut removed_count, mut needs_rewrite) = (PackPlan::default(), 0, false);
        let damaged_packs = self.source.store.list_damaged_packs()?;
        let verifier = DuplicateVerifier::new(self.source.store);
        for mut found in self.source.list_pack_entries(&marks.packs, pack_index)? {
            self.source.pace_step()?;
            if marks.is_marked(&found)? {
                // The repair of the pack may wait for damaged garbage, which only this rewrite removes.
                if damaged_packs.contains(&found.entry.file) {
                    found.entry = self.source.find_repaired_copy(&found.entry.oid)?.unwrap_or(found.entry);
                }
                let base =
                    found.entry.header.delta.map(|delta| delta.base).filter(|base| !plan.has_object(base));
                needs_rewrite =
                    needs_rewrite || base.is_some_and(|base| !self.reachable.contains_object(&base));
                plan.add_entry(found.entry);
            } else {
                needs_rewrite = true;
                match marks.packs.find_oldest_entry(&found.entry.oid, pack_index)? {
                    None => removed_count += 1,
                    Some(oldest) if marks.is_marked(&oldest)? => {
                        verifier.repair_packed_entry(&oldest.entry, &found.entry)?;
                    }
                    // A young copy of garbage would survive this collection.
                    Some(_) => {}
                }
            }
        }
        Ok(needs_rewrite.then_some((plan, removed_count)))
    }
}
