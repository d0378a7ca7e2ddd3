//! Runs the `refquorum` binary and the real `git` client against clusters of node processes.

mod administration;
mod api;
mod bench;
mod collection;
mod command_line;
mod compatibility;
mod contents;
mod deployment;
mod dev_cluster;
mod disks;
mod failures;
mod fetch;
mod guarantees;
mod harness;
mod invalid_push;
mod limits;
mod membership;
mod node_process;
mod other_clients;
mod proxy;
mod push;
mod smart_http;
mod stored_formats;
mod tokens;
mod transfer;
