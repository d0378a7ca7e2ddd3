//! Compares trees path by path and files line by line, and detects renames.

mod cost;
mod patch;
mod renames;
mod similarity;
mod trees;

pub(crate) use cost::TraversalCost;
pub use patch::{PatchBuilder, PatchOmission};
pub use renames::Renames;
pub use trees::{FileVersion, PathChange, TreeComparison, TreePosition};
