//! Validates a pack.
use crate::*;
use std::path::PathBuf;
/// Start from `Limits::default()`: more fields will follow.
#[derive(Clone, Debug)]
pub struct Limits {
    pub max_pack_size: u64,
    pub max_object_count: u64,
    pub max_blob_size: u64,
    /// Directory for temporary files, including a [`PackData::File`] that replaces a memory pack.
    pub temporary_directory: PathBuf,
}
impl Default for Limits {
    fn default() -> Self {
        Self {
            max_pack_size: 16 << 30,
            max_object_count: 16_000_000,
            max_blob_size: 4 << 30,
            temporary_directory: std::env::temp_dir(),
        }
    }
}
/// Validates a pack against the store. The returned data may have whole entries appended after the trailer.
pub fn index_pack(data: PackData, reader: &ObjectReader<'_>, limits: &Limits) -> Result<IndexedPack> {
    todo!()
}
