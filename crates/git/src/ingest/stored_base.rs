//! Reads the stored delta base of a thin pack with one lookup per delta in its chain.
//!
//! [`EntrySource::find_base`] also searches the packed tier for each young delta, because only that rules out a cycle.
//! Cycles are rare, so the first attempt omits that search.

use std::io;

use refquorum_types::{ObjectFormat, ObjectId};

use crate::cache::CachedObject;
use crate::{EntrySource, Error, ObjectReader, Result, StoredEntry};

/// Looks up a delta base like any other object.
struct OptimisticSource<'a>(&'a dyn EntrySource);

impl EntrySource for OptimisticSource<'_> {
    fn get_object_format(&self) -> ObjectFormat {
        self.0.get_object_format()
    }

    fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
        self.0.find_entry(oid)
    }

    fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_entry(entry, start, buffer)
    }

    /// A cycle is no damage here. The second attempt reports what is.
    fn report_corruption(&self, _entry: &StoredEntry) {}

    fn report_deep_chain(&self) {
        self.0.report_deep_chain();
    }
}

pub(super) fn read_stored_base(reader: &ObjectReader<'_>, entry: &StoredEntry) -> Result<CachedObject> {
    let source = &OptimisticSource(reader.source);
    match (ObjectReader { source, ..*reader }).resolve_uncached_entry(entry) {
        Err(Error::CorruptEntry { .. } | Error::MissingObject { .. }) => reader.resolve_uncached_entry(entry),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::delta::create_delta;
    use crate::{CacheKey, Limits, MemorySource, ObjectCache, ObjectKind, PackData, PackWriter, index_pack};

    /// Has two objects twice: each is a delta on the other in one store. A lookup returns the delta.
    struct CyclicSource([MemorySource; 2]);

    impl EntrySource for CyclicSource {
        fn get_object_format(&self) -> ObjectFormat {
            ObjectFormat::Sha1
        }

        fn find_entry(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
            let mut entries = self.0.iter().filter_map(|store| store.find_entry(oid).unwrap());
            Ok(entries.find(|entry| entry.header.delta.is_some()))
        }

        fn find_base(&self, oid: &ObjectId) -> io::Result<Option<StoredEntry>> {
            self.0[0].find_entry(oid)
        }

        fn read_entry(&self, entry: &StoredEntry, start: u64, buffer: &mut [u8]) -> io::Result<()> {
            let index = usize::from(self.0[1].find_entry(&entry.oid)? == Some(*entry));
            self.0[index].read_entry(entry, start, buffer)
        }

        fn report_corruption(&self, entry: &StoredEntry) {
            panic!("the intact object {} was reported", entry.oid);
        }
    }

    #[test]
    fn reads_a_base_whose_duplicates_form_a_cycle() {
        let (contents, cache) = (["first", "second"].map(|text| text.repeat(50)), ObjectCache::new(0));
        let stores = [0, 1].map(|index| {
            let (store, mut writer) =
                (MemorySource::new(ObjectFormat::Sha1), PackWriter::new(ObjectFormat::Sha1));
            let [base, result] = [index, 1 - index].map(|index| contents[index].as_bytes());
            writer.add_ref_delta(
                &store.insert_object(ObjectKind::Blob, base).unwrap(),
                &create_delta(base, result),
            );
            let data = PackData::Memory(writer.finish_pack().unwrap().into());
            let pack = index_pack(data, &ObjectReader::new(&store, &cache, CacheKey(0)), &Limits::default());
            store.insert_pack(&pack.unwrap()).unwrap();
            store
        });
        let source = CyclicSource(stores);
        let reader = ObjectReader::new(&source, &cache, CacheKey(1));
        let oid = crate::hash_object(ObjectFormat::Sha1, ObjectKind::Blob, contents[0].as_bytes()).unwrap();
        let base = read_stored_base(&reader, &reader.get_entry(&oid).unwrap()).unwrap();
        assert_eq!(base.object.data, contents[0]);
    }
}
