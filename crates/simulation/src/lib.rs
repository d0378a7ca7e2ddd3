//! Deterministic simulation of the replication protocol.
