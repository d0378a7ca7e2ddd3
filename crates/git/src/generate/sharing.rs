//! Shares one generated pack between identical requests.

use std::hash::Hash;
use std::io::{self, Write};

use bytes::Bytes;
use quick_cache::sync::GuardResult;
use refquorum_types::{ObjectFormat, ObjectId};

use super::writer::KEEPALIVE_INTERVAL;
use super::{PackSpecification, generate_pack};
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

/// Holds a pack back until it is complete or too large, so that a slow client never delays the others.
struct PackCapture<'a, F> {
    output: &'a mut dyn Write,
    buffer: Vec<u8>,
    max_size: usize,
    /// Passes the result to the waiting requests. `None` once that has happened.
    publish_pack: Option<F>,
}

impl<F: FnOnce(Option<Bytes>)> Write for PackCapture<'_, F> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if let Some(publish_pack) =
            self.publish_pack.take_if(|_| self.buffer.len() + data.len() > self.max_size)
        {
            publish_pack(None);
            self.output.write_all(&std::mem::take(&mut self.buffer))?;
        }
        if self.publish_pack.is_some() { self.buffer.write(data) } else { self.output.write(data) }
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
) -> Option<Bytes> {
    reader.cache.packs.get(&compute_key(reader, specification).ok()?)?
}

pub(crate) fn write_shared_pack(
    reader: &ObjectReader<'_>,
    specification: &PackSpecification,
    output: &mut dyn Write,
) -> Result<()> {
    let key = compute_key(reader, specification)?;
    let guard = loop {
        match reader.cache.packs.get_value_or_guard(&key, Some(KEEPALIVE_INTERVAL)) {
            GuardResult::Value(Some(pack)) => return Ok(output.write_all(&pack)?),
            GuardResult::Value(None) => return generate_pack(reader, specification, output),
            GuardResult::Guard(guard) => break guard,
            GuardResult::Timeout => output.flush()?,
        }
    };
    let publish_pack = Some(|pack: Option<Bytes>| _ = guard.insert(pack));
    let mut capture =
        PackCapture { output, buffer: Vec::new(), max_size: reader.cache.max_shared_pack_size, publish_pack };
    generate_pack(reader, specification, &mut capture)?;
    if let Some(publish_pack) = capture.publish_pack {
        let pack = Bytes::from(capture.buffer.into_boxed_slice());
        publish_pack(Some(pack.clone()));
        capture.output.write_all(&pack)?;
    }
    Ok(())
}
