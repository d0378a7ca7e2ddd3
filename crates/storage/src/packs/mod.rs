//! The files of the packed tier, and lookups in them. See `docs/packs.md`.

mod block_table;
mod locator;
mod manifest;
mod pack_file;
mod pack_set;
mod queue;

pub use locator::{select_located_packs, write_locator};
pub use manifest::{FileRecord, IndexLayout, LocatorRecord, Manifest, PackKey, PackRecord, SegmentKey};
pub use pack_file::{ChecksumWriter, write_pack_index};
pub use pack_set::{PackSet, PackedEntry};
pub use queue::PackingQueue;
