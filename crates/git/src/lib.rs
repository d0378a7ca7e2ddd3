//! Git objects, packs and the server side of the Git protocol. Every function is synchronous.
//!
//! [`index_pack`] validates a pack for an object store, [`ObjectReader`] reads the store, and
//! [`write_pack`] generates a pack from it. [`receive_pack`] and [`upload_pack`] are the wire protocol.

mod advertisement;
mod archive;
mod audit;
mod cache;
mod cancellation;
mod chunk_lengths;
mod commit_builder;
mod commit_graph;
mod content;
pub mod delta;
pub mod diff;
mod entry;
mod error;
mod generate;
mod ingest;
mod memory;
mod memory_source;
pub mod merge;
pub mod object;
pub mod pack;
mod pack_chain;
mod pack_overlay;
pub mod packed;
pub mod pkt_line;
mod reachability;
mod reader;
pub mod receive_pack;
mod space_check;
mod spool_file;
mod substitute_bases;
mod temporary_file;
pub mod trailers;
pub mod upload_pack;
mod zlib;

pub use archive::{Archive, ArchiveFormat};
pub use audit::{Auditor, Defect};
pub use cache::{CacheKey, ObjectCache};
pub use cancellation::CancellationGuard;
pub use commit_builder::{BuiltCommit, CommitRequest, FileChange, build_commit};
pub use commit_graph::{CommitGraph, LogPage, LogPosition, LogQuery};
pub use content::Content;
pub use entry::{
    Delta, EntryHeader, EntryScanner, EntrySource, IndexedPack, MAX_DELTA_DEPTH, MAX_TOLERATED_DELTA_DEPTH,
    MIN_DELTA_SIZE, ObjectKind, PackData, PackEntry, PackManifest, STALE_ENTRY_ERROR_KIND, StoredEntry,
};
pub use error::{Error, Result, SyntaxError};
pub use generate::{
    Filter, HistoryNode, PackOptions, SNAPSHOT_FILE_PREFIX, SnapshotOptions, SpooledEntries, SpooledPeerPack,
    charge_peer_pack, list_history, read_peer_pack, write_pack, write_peer_pack, write_scanned_peer_pack,
};
pub use ingest::{CheckLevel, CheckedPack, IncompletePack, Limits, index_pack, try_index_pack};
pub use memory::{MemoryBudget, Reservation, ShortagePolicy, compute_max_deltified_size};
pub use memory_source::MemorySource;
pub use object::{Object, hash_object};
pub use pack::PackWriter;
pub use pack_chain::{PackChain, PackChainBuilder};
pub use pack_overlay::IndexedPackOverlay;
pub use reachability::{MarkSet, ReachableSet};
pub use reader::{MAX_BUFFERED_OBJECT_SIZE, ObjectReader};
pub use space_check::SpaceCheck;
pub use spool_file::{SpoolContent, SpoolFile};
pub use substitute_bases::SubstituteBases;
pub use temporary_file::TemporaryFile;

type OidMap<V> = foldhash::HashMap<refquorum_types::ObjectId, V>;
type OidSet = foldhash::HashSet<refquorum_types::ObjectId>;
/// The memory of one element of an `OidSet` or a small `OidMap`, with the free slots and the copy during growth.
const BYTES_PER_OID: usize = 96;
