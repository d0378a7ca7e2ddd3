//! Git's similarity index of two files: the bytes of their common chunks, relative to the larger file.

use super::FileVersion;
use crate::chunk_lengths::ChunkLengths;
use crate::{MAX_BUFFERED_OBJECT_SIZE, ObjectKind, ObjectReader, Result};

/// The score of identical files.
pub(super) const MAX_SCORE: u64 = 60_000;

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
        let common_size =
            self.load_chunk_lengths(reader)?.compute_common_size(other.load_chunk_lengths(reader)?);
        Ok(Some(common_size * MAX_SCORE / max_size).filter(|score| *score >= min_score))
    }

    fn load_size(&mut self, reader: &ObjectReader<'_>) -> Result<u64> {
        match self.size {
            Some(size) => Ok(size),
            None => Ok(*self.size.insert(reader.get_entry(&self.version.oid)?.header.size)),
        }
    }

    fn load_chunk_lengths(&mut self, reader: &ObjectReader<'_>) -> Result<&ChunkLengths> {
        Ok(match &mut self.chunk_lengths {
            Some(lengths) => lengths,
            absent => {
                let lengths =
                    ChunkLengths::from_content(&reader.load_data(&self.version.oid, ObjectKind::Blob)?);
                reader.charge_bytes(lengths.estimate_memory())?;
                absent.insert(lengths)
            }
        })
    }
}
