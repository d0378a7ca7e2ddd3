//! `refquorum dev`: a local cluster of node processes with injected site delays.
//!
//! `dev up` supervises the nodes and runs the delay proxy. The other commands, and programs that use
//! [`DevCluster`], send it requests over a Unix socket in the cluster's directory.

mod arguments;
mod client;
mod control;
mod description;
mod launcher;
mod layout;
mod node_config;
mod partition;
mod ports;
mod process;
pub mod proxy;
mod readiness;
mod setup;
mod state;
mod supervisor;
mod up;

pub use arguments::{DevArguments, run_dev};
pub use client::DevCluster;
pub use description::{ClusterDescription, NodeDescription};
pub use launcher::ClusterProcess;
pub use partition::Partition;
pub use process::raise_descriptor_limit;
