//! Git's similarity index of two files: the bytes of their common chunks, relative to the larger file.

use super::FileVersion;
use super::cost::TraversalCost;
use crate::chunk_lengths::ChunkLengths;
use crate::{MAX_BUFFERED_OBJECT_SIZE, ObjectKind, ObjectReader, Result};

/// The score of identical files.
pub(super) const MAX_SCORE: u64 = 60_000;
/// Comparing this many bytes of [`ChunkLengths`] has a traversal cost of 1.
const TABLE_BYTES_PER_COST_UNIT: usize = 64;

/// A file whose size and content are read at most once.
pub(super) struct ScoredFile {
    pub(super) version: FileVersion,
    size: Option<u64>,
    chunk_lengths: Option<ChunkLengths>,
}

impl ScoredFile {
    pub(super) fn new(version: FileVersion) -> Self {
        Self { version, size: None, chunk_lengths: None }
    }

    /// Returns the similarity of two regular files, if it is at least `min_score`.
    pub(super) fn compute_score(
        &mut self,
        other: &mut Self,
        reader: &ObjectReader<'_>,
        cost: &mut TraversalCost,
        min_score: u64,
    ) -> Result<Option<u64>> {
        reader.check_cancellation()?;
        if !self.version.is_regular_file() || !other.version.is_regular_file() {
            return Ok(None);
        }
        let (size, other_size) = (self.load_size(reader)?, other.load_size(reader)?);
        let (min_size, max_size) = (size.min(other_size), size.max(other_size));
        if !(1..=MAX_BUFFERED_OBJECT_SIZE).contains(&max_size) || min_size * MAX_SCORE < max_size * min_score
        {
            return Ok(None);
        }
        let (left, right) = (self.load_chunk_lengths(reader, cost)?, other.load_chunk_lengths(reader, cost)?);
        cost.charge_units((left.estimate_memory() + right.estimate_memory()) / TABLE_BYTES_PER_COST_UNIT)?;
        let common_size = left.compute_common_size(right);
        Ok(Some(common_size * MAX_SCORE / max_size).filter(|score| *score >= min_score))
    }

    fn load_size(&mut self, reader: &ObjectReader<'_>) -> Result<u64> {
        match self.size {
            Some(size) => Ok(size),
            None => Ok(*self.size.insert(reader.get_entry(&self.version.oid)?.header.size)),
        }
    }

    fn load_chunk_lengths(
        &mut self,
        reader: &ObjectReader<'_>,
        cost: &mut TraversalCost,
    ) -> Result<&ChunkLengths> {
        Ok(match &mut self.chunk_lengths {
            Some(lengths) => lengths,
            absent => {
                let content = reader.load_data(&self.version.oid, ObjectKind::Blob)?;
                cost.charge_units(content.len())?;
                let lengths = ChunkLengths::from_content(&content);
                reader.charge_bytes(lengths.estimate_memory())?;
                absent.insert(lengths)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use refquorum_types::ObjectFormat;

    use super::*;
    use crate::object::FileMode;
    use crate::{CacheKey, MemorySource, ObjectCache};

    #[test]
    fn charges_each_file_once_and_each_pair() {
        let (source, cache) = (MemorySource::new(ObjectFormat::Sha1), ObjectCache::new(1 << 20));
        let content: String = ('a'..='p').map(|letter| format!("{letter}\n")).collect();
        let oid = source.insert_object(ObjectKind::Blob, content.as_bytes()).unwrap();
        let (reader, mut cost) = (ObjectReader::new(&source, &cache, CacheKey(1)), TraversalCost::default());
        let [mut left, mut right] = [(); 2].map(|()| ScoredFile::new(FileVersion::new(FileMode::FILE, oid)));
        for pair_count in 1..=2 {
            assert_eq!(left.compute_score(&mut right, &reader, &mut cost, 0).unwrap(), Some(MAX_SCORE));
            assert_eq!(cost.0, 2 * content.len() + 4 * pair_count);
        }
    }
}
