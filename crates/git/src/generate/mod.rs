//! Generates packs.
use crate::*;
use refquorum_types::ObjectId;
use std::io::Write;
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Filter {}
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PackOptions {
    pub use_thin_pack: bool,
    pub use_offset_deltas: bool,
    pub filter: Filter,
}
impl PackOptions {
    /// The options for a transfer between replicas.
    pub const PEER: Self = Self { use_thin_pack: true, use_offset_deltas: true, filter: Filter {} };
}
/// Writes a pack of what `wants` reach and `haves` do not. Unknown haves are ignored; the caller pins both lists.
pub fn write_pack(
    reader: &ObjectReader<'_>,
    wants: &[ObjectId],
    haves: &[ObjectId],
    options: &PackOptions,
    output: &mut dyn Write,
) -> Result<()> {
    todo!()
}
