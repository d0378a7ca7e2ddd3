//! A replica of release 0.6.0 requests a pushed pack by its new values, and only if it lacks them.

use foldhash::HashSet;

use super::fetch::{Boundary, PackRequest};
use super::pushed_pack::PushedPack;

impl PushedPack {
    /// Returns whether the pack has all wants of `request` and needs only its haves.
    pub(super) fn satisfies_request(&self, request: &PackRequest) -> bool {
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

#[cfg(test)]
mod tests {
    use std::io::Write;

    use refquorum_git::{CacheKey, Limits, MemorySource, ObjectCache, ObjectKind, ObjectReader, PackWriter};
    use refquorum_git::{PackData, PackManifest, delta::create_delta, index_pack, read_peer_pack};
    use refquorum_types::{ObjectFormat, ObjectId, RepositoryId};

    use super::*;
    use crate::object_transfer::pushed_pack::{PushedPackId, PushedPacks};

    #[test]
    fn offers_a_pack_only_to_requests_that_it_satisfies() {
        let (source, cache) = (MemorySource::new(ObjectFormat::Sha1), ObjectCache::new(1 << 20));
        let base = source.insert_object(ObjectKind::Blob, b"base").unwrap();
        let mut writer = PackWriter::new(ObjectFormat::Sha1);
        for index in 0..2048usize {
            writer.add_ref_delta(&base, &create_delta(b"base", &index.to_le_bytes()));
        }
        let mut file = refquorum_git::SpoolFile::create_named(&std::env::temp_dir()).unwrap();
        file.write_all(&writer.finish_pack().unwrap()).unwrap();
        let reader = ObjectReader::new(&source, &cache, CacheKey(0));
        let indexed = index_pack(PackData::File(file), &reader, &Limits::default()).unwrap();
        let (tip, repository, packs) =
            (indexed.manifest.entries[0].oid, RepositoryId::SYSTEM, PushedPacks::default());
        let pack = packs
            .register_pack(PushedPackId(1), &repository, &indexed, &[tip, base], &std::env::temp_dir())
            .unwrap();
        let is_offered = |wants: &[ObjectId], haves: &[ObjectId], boundary| {
            let request = PackRequest {
                is_throttled: false,
                repository: repository.clone(),
                wants: wants.into(),
                haves: haves.into(),
                boundary,
            };
            packs.find_pack(|pack| pack.satisfies_request(&request)).is_some()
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
