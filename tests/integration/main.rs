//! Runs the `refquorum` binary and the real `git` client against clusters of node processes.

mod administration;
mod api;
mod bench;
mod command_line;
mod contents;
mod deployment;
mod dev_cluster;
mod disks;
mod failures;
mod fetch;
mod guarantees;
mod harness;
mod invalid_push;
mod membership;
mod node_process;
mod push;
mod smart_http;
mod tokens;
mod transfer;
