//! The validated packs of large pushes in progress. The replicas share one, whereas generating a pack for
//! each of them would hold four lists of all its objects in memory.

use std::sync::{Arc, Weak};

use foldhash::HashSet;
use parking_lot::Mutex;
use refquorum_git::{IndexedPack, PackData, Result, SpooledPeerPack};
use refquorum_types::{ObjectId, RepositoryId};

use super::fetch::{Boundary, PackRequest};

/// Generating a smaller pack needs little memory, and omits the objects that the replica already has.
const MIN_OBJECT_COUNT: usize = 2048;
/// The prerequisites travel as haves, so a pack with more is not shared.
const MAX_PREREQUISITE_COUNT: usize = 4096;

pub(crate) struct PushedPack {
    repository: RepositoryId,
    pub data: SpooledPeerPack,
    pub prerequisites: Vec<ObjectId>,
    /// The new ref values that are in the pack.
    tips: HashSet<ObjectId>,
}

impl PushedPack {
    fn satisfies_request(&self, request: &PackRequest) -> bool {
        // Only the first request of a fetch has a guessed boundary. Later ones ask for parts of the history.
        self.repository == request.repository
            && matches!(request.boundary, Boundary::Guessed)
            && request.wants.iter().all(|oid| self.tips.contains(oid))
            && {
                let haves: HashSet<_> = request.haves.iter().collect();
                self.prerequisites.iter().all(|oid| haves.contains(oid))
            }
    }
}

#[derive(Default)]
pub(crate) struct PushedPacks(Mutex<Vec<Weak<PushedPack>>>);

impl PushedPacks {
    /// Offers a large `pack` to the replicas until the result is dropped.
    pub fn register_pack(
        &self,
        repository: &RepositoryId,
        pack: &IndexedPack,
        new_oids: &[ObjectId],
    ) -> Result<Option<Arc<PushedPack>>> {
        let IndexedPack { manifest, data: PackData::File(file) } = pack else { return Ok(None) };
        if manifest.entries.len() < MIN_OBJECT_COUNT || manifest.prerequisites.len() > MAX_PREREQUISITE_COUNT
        {
            return Ok(None);
        }
        let new_oids: HashSet<_> = new_oids.iter().collect();
        let pack = Arc::new(PushedPack {
            repository: repository.clone(),
            data: SpooledPeerPack::from_pack(pack, file.get_directory().expect("a pack has a name"))?,
            prerequisites: manifest.prerequisites.clone(),
            tips: manifest
                .entries
                .iter()
                .map(|entry| entry.oid)
                .filter(|oid| new_oids.contains(oid))
                .collect(),
        });
        let mut packs = self.0.lock();
        packs.retain(|other| other.strong_count() > 0);
        packs.push(Arc::downgrade(&pack));
        Ok(Some(pack))
    }

    /// Returns a pack that has all wants of `request` and needs only its haves.
    pub fn find_pack(&self, request: &PackRequest) -> Option<Arc<PushedPack>> {
        self.0.lock().iter().filter_map(Weak::upgrade).find(|pack| pack.satisfies_request(request))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use refquorum_git::{CacheKey, Limits, MemorySource, ObjectCache, ObjectKind, ObjectReader, PackWriter};
    use refquorum_git::{PackManifest, delta::create_delta, index_pack, read_peer_pack};
    use refquorum_types::ObjectFormat;

    use super::*;

    #[test]
    fn offers_a_pack_only_to_requests_that_it_satisfies() {
        let (source, cache) = (MemorySource::new(ObjectFormat::Sha1), ObjectCache::new(1 << 20));
        let base = source.insert_object(ObjectKind::Blob, b"base").unwrap();
        let mut writer = PackWriter::new(ObjectFormat::Sha1);
        for index in 0..MIN_OBJECT_COUNT {
            writer.add_ref_delta(&base, &create_delta(b"base", &index.to_le_bytes()));
        }
        let mut file = refquorum_git::SpoolFile::create_named(&std::env::temp_dir()).unwrap();
        file.write_all(&writer.finish_pack().unwrap()).unwrap();
        let reader = ObjectReader::new(&source, &cache, CacheKey(0));
        let indexed = index_pack(PackData::File(file), &reader, &Limits::default()).unwrap();
        let (tip, repository, packs) =
            (indexed.manifest.entries[0].oid, RepositoryId::SYSTEM, PushedPacks::default());
        let pack = packs.register_pack(&repository, &indexed, &[tip, base]).unwrap().unwrap();
        let is_offered = |wants: &[ObjectId], haves: &[ObjectId], boundary| {
            let request = PackRequest {
                repository: repository.clone(),
                wants: wants.into(),
                haves: haves.into(),
                boundary,
            };
            packs.find_pack(&request).is_some()
        };
        assert!(is_offered(&[tip], &[base], Boundary::Guessed));
        assert!(!is_offered(&[tip], &[base], Boundary::Exact));
        assert!(!is_offered(&[tip], &[], Boundary::Guessed));
        assert!(!is_offered(&[tip, base], &[base], Boundary::Guessed));

        let mut output = Vec::new();
        pack.data.write_pack(&mut output).unwrap();
        let received = read_peer_pack(&output[..], usize::MAX, &std::env::temp_dir()).unwrap().manifest;
        assert_eq!(received.prerequisites, [base]);
        let list_headers = |manifest: &PackManifest| -> Vec<_> {
            manifest.entries.iter().map(|entry| (entry.oid, entry.header)).collect()
        };
        assert!(list_headers(&received) == list_headers(&indexed.manifest));
        drop(pack);
        assert!(!is_offered(&[tip], &[base], Boundary::Guessed));
    }
}
