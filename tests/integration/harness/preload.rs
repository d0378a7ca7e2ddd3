//! A node whose time of day, disk and sockets a test controls, through the `LD_PRELOAD` library in `preload.c`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;

use tempfile::TempDir;

use super::{NodeProcess, TIMEOUT, TestCluster, create_command, create_directory, expect_success};

const SOURCE_FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/integration/harness/preload.c");
/// The size of `struct faults`.
const FAULT_FILE_SIZE: u64 = 40;

/// Mirrors `enum disk_state`.
pub enum DiskState {
    Healthy,
    /// Every `fsync` and `fdatasync` fails with `EIO`.
    FailingSyncs,
    BlockedSyncs,
    /// Every write that would extend a file fails with `ENOSPC`.
    Full,
}

/// Mirrors `enum process_fault`.
#[derive(Clone, Copy)]
pub enum ProcessFault {
    /// Every read of stored objects blocks.
    BlockedReads = 1,
    /// The process dies at a read of stored objects.
    FatalReads,
    /// The process dies when it merges a file of 20,000 lines.
    FatalMerges,
    /// The process accepts connections, but can open none.
    RefusedConnections,
}

pub struct PreloadedNode {
    pub process: NodeProcess,
    fault_file: File,
    _directory: TempDir,
}

/// Makes `command` load the library, and returns its fault file and the directory of both.
pub fn preload_faults(command: &mut Command, fatal_sync_number: i64) -> (File, TempDir) {
    let directory = create_directory();
    let [library_path, fault_path] = ["preload.so", "faults"].map(|name| directory.path().join(name));
    expect_success(Command::new("cc").args(["-shared", "-fPIC", SOURCE_FILE, "-o"]).arg(&library_path));
    let fault_file = File::create(&fault_path).unwrap();
    fault_file.set_len(FAULT_FILE_SIZE).unwrap();
    fault_file.write_all_at(&fatal_sync_number.to_ne_bytes(), 16).unwrap();
    command.env("LD_PRELOAD", library_path).env("FAULT_FILE", fault_path);
    (fault_file, directory)
}

impl PreloadedNode {
    /// Replaces the process of a node, and waits until the node is ready.
    pub fn replace_process(cluster: &TestCluster, node_name: &str) -> Self {
        let node = Self::spawn_process(cluster, node_name, 0);
        cluster.wait_until_ready(node_name, TIMEOUT).unwrap();
        node
    }

    /// Replaces the process of a node by one that is killed at its sync `fatal_sync_number`, unless that is 0.
    pub fn spawn_process(cluster: &TestCluster, node_name: &str, fatal_sync_number: i64) -> Self {
        let mut command = create_command(&["node", "--config"]);
        command.arg(cluster.get_config_file(node_name));
        let (fault_file, directory) = preload_faults(&mut command, fatal_sync_number);
        cluster.kill_node(node_name).unwrap();
        let process = NodeProcess::spawn_node(command, &cluster.get_node(node_name).log_file);
        Self { process, fault_file, _directory: directory }
    }

    pub fn set_clock_offset(&self, seconds: i64) {
        self.fault_file.write_all_at(&seconds.to_ne_bytes(), 0).unwrap();
    }

    /// Blocks the reads of each socket that receives more than `max_received_bytes` from now on. `None` resumes them.
    pub fn set_receive_limit(&self, max_received_bytes: Option<i64>) {
        self.fault_file.write_all_at(&max_received_bytes.unwrap_or(0).to_ne_bytes(), 24).unwrap();
    }

    pub fn set_process_fault(&self, fault: ProcessFault) {
        self.fault_file.write_all_at(&(fault as i64).to_ne_bytes(), 32).unwrap();
    }

    pub fn set_disk_state(&self, state: DiskState) {
        self.fault_file.write_all_at(&(state as i64).to_ne_bytes(), 8).unwrap();
    }
}
