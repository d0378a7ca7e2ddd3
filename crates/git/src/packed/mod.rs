//! The contents of a store's immutable packs. See `docs/packs.md`.

mod commit_walk;
mod history;
mod plan;
mod sample;
mod scan;
mod writer;

pub use history::{EntryRange, PackRanges, PackedHistory, Segment};
pub use plan::{PackPlan, PackSize, SegmentPlan, UnpackedCommits};
pub use sample::{SampleSpacing, SampledCommit};
pub use scan::scan_stored_pack;
pub use writer::{WrittenPack, write_planned_pack};
