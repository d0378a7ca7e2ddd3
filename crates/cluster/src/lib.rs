//! Runs the replication protocol on storage and transport.
