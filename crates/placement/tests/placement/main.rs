//! Tests of the cluster map through its public interface.

mod creation;
mod edits;
mod fixture;
mod properties;
mod rebalancing;
