//! Determines which objects reach a damaged one.

use std::io;

use foldhash::HashMap;
use refquorum_git::object::visit_links;
use refquorum_git::{CacheKey, EntrySource, ObjectCache, ObjectKind, ObjectReader, StoredEntry};
use refquorum_types::ObjectId;

use super::{ObjectStore, OidSet, convert_git_error};
use crate::pacing::Urgency;

const OBJECT_CACHE_BYTES: u64 = 32 << 20;

/// Objects that reach none of those that were damaged at `version` of the damage table.
#[derive(Default)]
pub(super) struct IntactRoots {
    version: u64,
    oids: OidSet,
}

/// An object whose links are being visited.
struct Frame {
    oid: ObjectId,
    links: Vec<ObjectId>,
    is_intact: bool,
}

impl ObjectStore {
    pub(super) fn are_known_intact(&self, oids: &[ObjectId]) -> bool {
        oids.is_empty() || !self.has_damaged_objects() || {
            let roots = self.intact_roots.lock();
            roots.version == self.engine.damage_table.get_version()
                && oids.iter().all(|oid| roots.oids.contains(oid))
        }
    }

    /// Makes [`Self::touch_objects`] accept those of `roots` that reach no damaged object. Blocks while the store has
    /// damaged objects, for a time in proportion to what `roots` reach.
    pub fn trace_damage(&self, roots: &[ObjectId]) -> io::Result<()> {
        if self.are_known_intact(roots) {
            return Ok(());
        }
        let version = self.engine.damage_table.get_version();
        let results = self.trace_roots(roots, false)?;
        let mut intact_roots = self.intact_roots.lock();
        if intact_roots.version < version {
            *intact_roots = IntactRoots { version, oids: OidSet::default() };
        }
        if intact_roots.version == version {
            intact_roots.oids.extend(roots.iter().filter(|oid| results.get(*oid) == Some(&true)));
        }
        Ok(())
    }

    /// Verifies the hash of every object that `roots` reach, reports the damaged ones, and returns the roots that reach
    /// a damaged or absent object. Blocks.
    pub fn list_unreadable_roots(&self, roots: &[ObjectId]) -> io::Result<Vec<ObjectId>> {
        let results = self.trace_roots(roots, true)?;
        Ok(roots.iter().copied().filter(|oid| !results[oid]).collect())
    }

    /// Returns whether the closure of each visited object is intact. Without `verifies_content`, it leaves a closure at
    /// its first damaged object, and omits the remaining roots once the repairs have ended.
    fn trace_roots(&self, roots: &[ObjectId], verifies_content: bool) -> io::Result<HashMap<ObjectId, bool>> {
        let (_pin, cache) = (self.register_pin(roots.into()), ObjectCache::new(OBJECT_CACHE_BYTES));
        let reader = ObjectReader::new(self, &cache, CacheKey::from_repository(&self.repository));
        let pacer = self.engine.write_load.create_pacer(Urgency::Requested);
        let (mut results, mut stack) = (HashMap::default(), Vec::<Frame>::new());
        let mut roots = roots.iter().copied();
        while verifies_content || self.has_damaged_objects() {
            pacer.pace_task();
            let next_oid = match stack.last_mut() {
                Some(frame) => frame.links.pop().filter(|_| frame.is_intact || verifies_content),
                None => roots.next(),
            };
            let (oid, is_intact) = match next_oid {
                Some(oid) if let Some(&is_intact) = results.get(&oid) => (oid, is_intact),
                Some(oid) if !verifies_content && self.are_known_intact(&[oid]) => (oid, true),
                Some(oid) => {
                    let links = self.read_intact_links(&reader, &oid, verifies_content)?;
                    stack.push(Frame { oid, is_intact: links.is_some(), links: links.unwrap_or_default() });
                    continue;
                }
                None if let Some(frame) = stack.pop() => (frame.oid, frame.is_intact),
                None => break,
            };
            results.insert(oid, is_intact);
            stack.last_mut().into_iter().for_each(|parent| parent.is_intact &= is_intact);
        }
        Ok(results)
    }

    /// Returns `None` if `oid` or one of its bases is damaged or absent.
    fn read_intact_links(
        &self,
        reader: &ObjectReader<'_>,
        oid: &ObjectId,
        verifies_content: bool,
    ) -> io::Result<Option<Vec<ObjectId>>> {
        let Some(entry) = self.find_entry(oid)? else { return Ok(None) };
        if verifies_content && !self.verify_entry(reader, &entry, |_| Ok(()))? {
            self.report_if_current(&entry)?;
        }
        let (kind, mut links) = (entry.header.kind, Vec::new());
        let object = (kind != ObjectKind::Blob).then(|| reader.read_object(oid));
        if self.has_damaged_chain(entry)? {
            return Ok(None);
        }
        if let Some(object) = object {
            visit_links(
                self.get_object_format(),
                kind,
                &object.map_err(convert_git_error)?.data,
                |link, _| links.push(link),
            )
            .map_err(io::Error::other)?;
        }
        Ok(Some(links))
    }

    /// Returns whether `entry` or one of its bases is damaged or absent.
    pub fn has_damaged_chain(&self, mut entry: StoredEntry) -> io::Result<bool> {
        let mut visited_oids = OidSet::default();
        while !self.is_object_damaged(&entry.oid) {
            let Some(delta) = entry.header.delta else { return Ok(false) };
            let Some(base) = self.find_base(&delta.base)?.filter(|base| visited_oids.insert(base.oid)) else {
                break;
            };
            entry = base;
        }
        Ok(true)
    }
}
