//! Restarts groups that have permanently lost their majority, and saves the data that a restart excludes.

pub(crate) mod bundle_files;
pub(crate) mod command;
pub(crate) mod erased_refs;
pub(crate) mod excluded_data;
pub(crate) mod excluded_history;
pub(crate) mod restart;
pub(crate) mod reversion_plans;
pub(crate) mod reverted_values;
pub(crate) mod unreadable_refs;
