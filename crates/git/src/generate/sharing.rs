//! Shares one generated pack between identical requests.

use std::hash::Hash;
use std::io::{self, Write};
use std::sync::Arc;

use quick_cache::sync::GuardResult;
use refquorum_types::{ObjectFormat, ObjectId};

use super::snapshot::write_snapshot_pack;
use super::writer::WAITING_KEEPALIVE_INTERVAL;
use super::{PackSpecification, generate_pack};
use crate::cache::HeapSize;
use crate::zlib::CHUNK_SIZE;
use crate::{CacheKey, ObjectKind, ObjectReader, Result, hash_object};

/// Collects the bytes that `Hash` produces, so that they can be hashed with a collision-resistant function.
struct HashInput(Vec<u8>);

impl std::hash::Hasher for HashInput {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0)
    }
}

/// A pack in chunks. One growing buffer would touch three times as much new memory, which the kernel has to clear.
#[derive(Default)]
pub(crate) struct SharedPack {
    chunks: Vec<Vec<u8>>,
    pub(crate) size: usize,
}

impl SharedPack {
    fn append_bytes(&mut self, mut data: &[u8]) {
        while !data.is_empty() {
            if self.size.is_multiple_of(CHUNK_SIZE) {
                self.chunks.push(Vec::with_capacity(if self.size == 0 { 0 } else { CHUNK_SIZE }));
            }
            let (part, remainder) = data.split_at(data.len().min(CHUNK_SIZE - self.size % CHUNK_SIZE));
            self.chunks[self.size / CHUNK_SIZE].extend_from_slice(part);
            (self.size, data) = (self.size + part.len(), remainder);
        }
    }

    pub(crate) fn write_chunks(&self, output: &mut dyn Write) -> io::Result<()> {
        self.chunks.iter().try_for_each(|chunk| output.write_all(chunk))
    }
}

impl HeapSize for Option<Arc<SharedPack>> {
    fn get_heap_size(&self) -> usize {
        self.as_ref().map_or(0, |pack| size_of::<SharedPack>() + size_of_val(&pack.chunks[..]) + pack.size)
    }
}

/// Holds a pack back until it is complete or too large, so that a slow client never delays the others.
struct PackCapture<'a, F> {
    reader: &'a ObjectReader<'a>,
    output: &'a mut dyn Write,
    pack: SharedPack,
    max_size: usize,
    /// Passes the result to the waiting requests. `None` once that has happened.
    publish_pack: Option<F>,
}

impl<F: FnOnce(Option<Arc<SharedPack>>)> Write for PackCapture<'_, F> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let is_too_large = |_: &mut F| {
            self.pack.size + data.len() > self.max_size
                || self
                    .reader
                    .reservation
                    .is_some_and(|reservation| !reservation.charge_optional_bytes(data.len()))
        };
        if let Some(publish_pack) = self.publish_pack.take_if(is_too_large) {
            publish_pack(None);
            std::mem::take(&mut self.pack).write_chunks(self.output)?;
        }
        if self.publish_pack.is_none() {
            return self.output.write(data);
        }
        self.pack.append_bytes(data);
        Ok(data.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

fn compute_key(reader: &ObjectReader<'_>, specification: &PackSpecification) -> Result<(CacheKey, ObjectId)> {
    let mut hash_input = HashInput(Vec::with_capacity(256));
    specification.hash(&mut hash_input);
    Ok((reader.cache_key, hash_object(ObjectFormat::Sha256, ObjectKind::Blob, &hash_input.0)?))
}

/// Returns the pack if an identical request has generated it. Does not wait for one in progress.
pub(crate) fn find_shared_pack(
    reader: &ObjectReader<'_>,
    specification: &PackSpecification,
) -> Option<Arc<SharedPack>> {
    reader.cache.packs.get(&compute_key(reader, specification).ok()?)?
}

pub(crate) fn write_shared_pack(
    reader: &ObjectReader<'_>,
    specification: &PackSpecification,
    output: &mut dyn Write,
) -> Result<()> {
    let key = compute_key(reader, specification)?;
    if let (Some(reservation), Some(_)) = (reader.reservation, specification.find_depth_one_tip(reader)?) {
        reservation.enable_stream_waits();
    }
    if !matches!(reader.cache.packs.peek(&key), Some(Some(_)))
        && write_snapshot_pack(reader, specification, output)?
    {
        return Ok(());
    }
    let guard = loop {
        match reader.cache.packs.get_value_or_guard(&key, Some(WAITING_KEEPALIVE_INTERVAL)) {
            GuardResult::Value(Some(pack)) => {
                // A slow client keeps the pack in memory after its eviction.
                reader.charge_bytes(pack.size)?;
                return Ok(pack.write_chunks(output)?);
            }
            GuardResult::Value(None) => return generate_pack(reader, specification, output),
            GuardResult::Guard(guard) => break guard,
            GuardResult::Timeout => output.flush()?,
        }
    };
    let publish_pack = Some(|pack: Option<Arc<SharedPack>>| _ = guard.insert(pack));
    let mut capture = PackCapture {
        reader,
        output,
        pack: SharedPack::default(),
        max_size: reader.cache.max_shared_pack_size,
        publish_pack,
    };
    generate_pack(reader, specification, &mut capture)?;
    if let Some(publish_pack) = capture.publish_pack {
        capture.pack.chunks.iter_mut().for_each(Vec::shrink_to_fit);
        let pack = Arc::new(capture.pack);
        publish_pack(Some(pack.clone()));
        pack.write_chunks(capture.output)?;
    }
    Ok(())
}
