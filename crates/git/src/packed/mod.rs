//! The contents of a store's immutable packs. See `docs/packs.md`.

mod history;
mod plan;
mod sample;
mod scan;
mod writer;

pub use history::{EntryRange, PackRanges, PackedHistory, Segment};
pub use plan::{PackPlan, PackSize, UnpackedCommits};
pub use sample::{SampleSpacing, SampledCommit};
pub use scan::scan_stored_pack;
pub use writer::{WrittenPack, write_planned_pack};
