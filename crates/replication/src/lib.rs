//! Per-ref quorum replication as a state machine without I/O.
