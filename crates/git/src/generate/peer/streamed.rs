//! The manifest of a pack whose data a replica has received before the validation.
//!
//! It has the header of a peer pack, followed by a record with the [`PackEntry`] of each entry.

use std::io::{self, BufRead};

use bytes::Bytes;

use super::{SpooledPeerPack, copy_stream, read_bytes, read_record, reserve_entries};
use crate::content::Content;
use crate::{Error, IndexedPack, PackData, PackEntry, PackManifest, Result};

fn read_part(content: &Content, offset: u64, max_size: u64) -> io::Result<Bytes> {
    content.read_range(offset..content.get_size().min(offset + max_size))
}

impl SpooledPeerPack {
    /// Returns up to `max_size` bytes of the data, and none at its end. `offset` must not exceed the size.
    pub fn read_data(&self, offset: u64, max_size: u64) -> io::Result<Bytes> {
        read_part(&self.data, offset, max_size)
    }

    /// Like [`Self::read_data`], for the input of [`IndexedPack::read_manifest`].
    pub fn read_manifest(&self, offset: u64, max_size: u64) -> io::Result<Bytes> {
        let header = self.header.get(offset as usize..).unwrap_or_default();
        let header = &header[..header.len().min(max_size as usize)];
        let records_offset = offset.saturating_sub(self.header.len() as u64);
        let records = read_part(&self.entries.records, records_offset, max_size - header.len() as u64)?;
        Ok([header, &records].concat().into())
    }
}

impl IndexedPack {
    /// Reads the manifest of `data` from `input`, and verifies the CRC of each entry.
    pub fn read_manifest(mut input: impl BufRead, data: PackData) -> Result<Self> {
        let input = &mut input;
        let prerequisite_count = u32::from_be_bytes(read_bytes(input)?);
        let entry_count = u32::from_be_bytes(read_bytes(input)?);
        let prerequisites = (0..prerequisite_count).map(|_| read_record(input)).collect::<Result<_>>()?;
        let mut entries = Vec::new();
        for _ in 0..entry_count {
            reserve_entries(&mut entries, entry_count);
            entries.push(read_record(input)?);
        }
        if !input.fill_buf()?.is_empty() {
            return Err(Error::InvalidPack(format!("a manifest continues after its {entry_count} entries")));
        }
        verify_entries(&entries, &Content::open_pack(&data))?;
        Ok(Self { manifest: PackManifest { entries, prerequisites }, data })
    }
}

/// Reads `data` once, sequentially.
fn verify_entries(entries: &[PackEntry], data: &Content) -> Result<()> {
    let mut entries: Vec<_> = entries.iter().collect();
    entries.sort_unstable_by_key(|entry| entry.offset);
    let (mut input, mut input_offset) = (data.open_range(0..data.get_size()), 0);
    for PackEntry { oid, header, offset } in entries {
        let reject_entry = |reason| Error::InvalidPack(format!("the streamed entry of {oid} {reason}"));
        let gap_size = offset.checked_sub(input_offset).ok_or_else(|| reject_entry("overlaps another"))?;
        copy_stream(&mut input, gap_size, &mut io::sink())?;
        if copy_stream(&mut input, header.compressed_size, &mut io::sink())? != header.crc32 {
            return Err(reject_entry("fails its CRC"));
        }
        input_offset = offset + header.compressed_size;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use refquorum_types::ObjectFormat;

    use super::*;
    use crate::delta::create_delta;
    use crate::{
        CacheKey, Limits, MemorySource, ObjectCache, ObjectKind, ObjectReader, PackWriter, index_pack,
    };

    #[test]
    fn reads_a_manifest_in_parts_of_any_size_and_rejects_damaged_data() {
        let (source, cache) = (MemorySource::new(ObjectFormat::Sha1), ObjectCache::new(1 << 20));
        let base = source.insert_object(ObjectKind::Blob, b"base").unwrap();
        let mut writer = PackWriter::new(ObjectFormat::Sha1);
        writer.add_ref_delta(&base, &create_delta(b"base", b"result"));
        writer.add_object(ObjectKind::Blob, b"whole");
        let data = PackData::Memory(writer.finish_pack().unwrap().into());
        let reader = ObjectReader::new(&source, &cache, CacheKey(0));
        let expected = index_pack(data, &reader, &Limits::default()).unwrap();
        let pack = SpooledPeerPack::from_pack(&expected, &std::env::temp_dir()).unwrap();
        let data = pack.read_data(0, 1 << 20).unwrap();
        for part_size in [1, 7, 1 << 20] {
            let mut manifest = Vec::new();
            while let part @ [_, ..] = &pack.read_manifest(manifest.len() as u64, part_size).unwrap()[..] {
                assert!(part.len() as u64 <= part_size);
                manifest.extend(part);
            }
            let read_pack = |data| IndexedPack::read_manifest(&manifest[..], PackData::Memory(data));
            let actual = read_pack(data.clone()).unwrap().manifest;
            assert!(actual.entries == expected.manifest.entries && actual.prerequisites == [base]);
            for entry in &expected.manifest.entries {
                let mut damaged_data = data.to_vec();
                damaged_data[entry.offset as usize] ^= 1;
                assert!(read_pack(damaged_data.into()).is_err());
                assert!(read_pack(data.slice(..=entry.offset as usize)).is_err());
            }
        }
    }
}
