//! The encoding in which a coordinator sends a pushed pack to the other replicas while it receives and validates it.
//!
//! | part | encoding |
//! | --- | --- |
//! | The bytes of the upload | A section |
//! | The bytes that validation appended | A section |
//! | The manifest | The header of a [peer pack](crate::read_peer_pack), then a record for each [`PackEntry`] |
//!
//! A section is a sequence of chunks, of which only the last is empty. A chunk starts with its length as a big-endian `u32`.

use std::io::{self, BufRead, Read, Write};
use std::path::Path;

use crate::generate::{copy_stream, encode_header, encode_record, read_bytes, read_record};
use crate::ingest::BYTES_PER_ENTRY;
use crate::{Content, Error, IndexedPack, PackData, PackEntry, PackManifest, Reservation, Result};

pub const END_OF_SECTION: [u8; 4] = [0; 4];
/// Entries are read, and their memory is charged, in batches of this many.
const ENTRY_BATCH_LENGTH: usize = 4096;

pub fn encode_chunk(bytes: &[u8]) -> Vec<u8> {
    let length = u32::try_from(bytes.len()).expect("a chunk has less than 4 GiB");
    [&length.to_be_bytes(), bytes].concat()
}

/// Writes the encoded `manifest` to a temporary file, where it needs no memory while slow replicas receive it.
pub fn spool_manifest(manifest: &PackManifest, temporary_directory: &Path) -> Result<Content> {
    Content::spool_to_file(temporary_directory, |output| {
        let mut record = encode_header(&manifest.prerequisites, manifest.entries.len());
        for entry in &manifest.entries {
            output.write_all(&record)?;
            record.clear();
            encode_record(&mut record, entry);
        }
        Ok(output.write_all(&record)?)
    })
}

/// Copies the chunks of one section to `output`.
pub fn read_section(input: &mut impl BufRead, output: &mut impl Write) -> Result<()> {
    while let length @ 1.. = u64::from(u32::from_be_bytes(read_bytes(input)?)) {
        if io::copy(&mut input.take(length), output)? < length {
            return Err(Error::InvalidPack(format!("a pack stream ends within a chunk of {length} bytes")));
        }
    }
    Ok(())
}

/// Reads the rest of `input`, which is the manifest of `data`, and verifies the CRC of each entry.
pub fn read_manifest(
    input: &mut impl BufRead,
    data: PackData,
    reservation: &Reservation,
) -> Result<IndexedPack> {
    let prerequisite_count = u32::from_be_bytes(read_bytes(input)?);
    let entry_count = u32::from_be_bytes(read_bytes(input)?) as usize;
    let prerequisites = (0..prerequisite_count).map(|_| read_record(input)).collect::<Result<_>>()?;
    let mut entries: Vec<PackEntry> = Vec::new();
    while entries.len() < entry_count {
        let batch_length = ENTRY_BATCH_LENGTH.min(entry_count - entries.len());
        reservation.charge_bytes(BYTES_PER_ENTRY * batch_length)?;
        for _ in 0..batch_length {
            entries.push(read_record(input)?);
        }
    }
    if !input.fill_buf()?.is_empty() {
        return Err(Error::InvalidPack(format!("a pack stream continues after its {entry_count} entries")));
    }
    verify_checksums(&Content::open_pack(&data)?, &entries)?;
    Ok(IndexedPack { manifest: PackManifest { entries, prerequisites }, data })
}

fn verify_checksums(content: &Content, entries: &[PackEntry]) -> Result<()> {
    let mut entries: Vec<_> = entries.iter().collect();
    entries.sort_unstable_by_key(|entry| entry.offset);
    let (mut input, mut position) = (content.open_range(0..content.get_size()), 0);
    for PackEntry { oid, header, offset } in entries {
        let build_error = || Error::InvalidPack(format!("the entry of {oid} in a pack stream fails its CRC"));
        copy_stream(&mut input, offset.checked_sub(position).ok_or_else(build_error)?, &mut io::sink())?;
        if copy_stream(&mut input, header.compressed_size, &mut io::sink())? != header.crc32 {
            return Err(build_error());
        }
        position = offset + header.compressed_size;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use refquorum_types::ObjectFormat;

    use super::*;
    use crate::delta::create_delta;
    use crate::{
        CacheKey, Limits, MemoryBudget, MemorySource, ObjectCache, ObjectKind, ObjectReader, PackWriter,
        ShortagePolicy, index_pack,
    };

    fn read_stream(mut input: &[u8]) -> Result<IndexedPack> {
        let mut data = Vec::new();
        read_section(&mut input, &mut data)?;
        read_section(&mut input, &mut data)?;
        let reservation = MemoryBudget::new(1 << 30).create_reservation(ShortagePolicy::Fail);
        read_manifest(&mut input, PackData::Memory(data.into()), &reservation)
    }

    #[test]
    fn reads_a_whole_stream_and_rejects_a_truncated_or_damaged_one() {
        let (source, cache) = (MemorySource::new(ObjectFormat::Sha1), ObjectCache::new(1 << 20));
        let base = source.insert_object(ObjectKind::Blob, b"base").unwrap();
        let mut writer = PackWriter::new(ObjectFormat::Sha1);
        for index in 0..3u8 {
            writer.add_ref_delta(&base, &create_delta(b"base", &[index; 9]));
        }
        let data = PackData::Memory(writer.finish_pack().unwrap().into());
        let reader = ObjectReader::new(&source, &cache, CacheKey(0));
        let pack = index_pack(data, &reader, &Limits::default()).unwrap();
        let bytes = Content::open_pack(&pack.data).unwrap().read_all().unwrap();
        let manifest = spool_manifest(&pack.manifest, &std::env::temp_dir()).unwrap().read_all().unwrap();
        let (upload, appendix) = (encode_chunk(&bytes[..7]), encode_chunk(&bytes[7..]));
        let mut stream = [&upload[..], &END_OF_SECTION, &appendix, &END_OF_SECTION, &manifest].concat();

        assert_eq!(read_stream(&stream).unwrap().manifest, pack.manifest);
        for length in 0..stream.len() {
            assert!(read_stream(&stream[..length]).is_err(), "length={length}");
        }
        assert!(read_stream(&[&stream[..], b"x"].concat()).is_err());
        stream[pack.manifest.entries[2].offset as usize + 12] ^= 1;
        assert!(read_stream(&stream).unwrap_err().to_string().contains("fails its CRC"));
    }
}
