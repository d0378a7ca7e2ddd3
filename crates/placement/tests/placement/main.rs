//! Tests of the cluster map through its public interface.

mod cells;
mod creation;
mod edits;
mod fixture;
mod properties;
mod rebalancing;
mod repairs;
