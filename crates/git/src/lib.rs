//! Git objects, packs and the server side of the Git protocol.

mod entry;

pub use entry::{
    Delta, EntryHeader, EntrySource, IndexedPack, ObjectKind, PackData, PackEntry, PackManifest, StoredEntry,
};
