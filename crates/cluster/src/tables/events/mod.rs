//! The rows that record the changes of refs and repositories. See `docs/events.md`.

pub(crate) mod pruning;
pub(crate) mod recorder;
pub(crate) mod rows;
pub(crate) mod table;
