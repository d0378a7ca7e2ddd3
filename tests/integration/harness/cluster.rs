//! Five-node clusters, shared between tests that inject no fault.

use std::cell::RefCell;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Weak};

use parking_lot::{Condvar, Mutex};
use refquorum_dev::{ClusterDescription, ClusterProcess, DevCluster, NodeDescription};
use tempfile::TempDir;

use super::{EXECUTABLE, TIMEOUT, create_command, create_directory, expect_success, wait_until};

pub const EAST_1: &str = "east-1";
pub const EAST_2: &str = "east-2";
pub const WEST_1: &str = "west-1";
pub const WEST_2: &str = "west-2";
pub const FAR_1: &str = "far-1";
pub const NODES: [&str; 5] = [EAST_1, EAST_2, WEST_1, WEST_2, FAR_1];

const LOG_TAIL_LINE_COUNT: usize = 15;

static PRIVATE_CLUSTER_COUNT: Mutex<usize> = Mutex::new(0);
static PRIVATE_CLUSTER_STOPPED: Condvar = Condvar::new();

/// Bounds the number of tests that run private clusters at once.
pub(super) struct Permit;

impl Permit {
    /// The clusters of one test share its permit. A test that waited for a second one could deadlock.
    pub fn acquire_permit() -> Arc<Self> {
        thread_local!(static THREAD_PERMIT: RefCell<Weak<Permit>> = const { RefCell::new(Weak::new()) });
        if let Some(permit) = THREAD_PERMIT.with_borrow(Weak::upgrade) {
            return permit;
        }
        let max_count = (std::thread::available_parallelism().unwrap().get() / 3).clamp(1, 10);
        let mut count = PRIVATE_CLUSTER_COUNT.lock();
        PRIVATE_CLUSTER_STOPPED.wait_while(&mut count, |count| *count >= max_count);
        *count += 1;
        let permit = Arc::new(Self);
        THREAD_PERMIT.set(Arc::downgrade(&permit));
        permit
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *PRIVATE_CLUSTER_COUNT.lock() -= 1;
        PRIVATE_CLUSTER_STOPPED.notify_one();
    }
}

pub struct TestCluster {
    pub process: ClusterProcess,
    /// `cluster.json` as of the first start.
    pub description: ClusterDescription,
    directory: TempDir,
    _permit: Option<Arc<Permit>>,
}

/// The name makes the path too long for a Unix socket address, and needs quoting.
fn get_cluster_directory(parent: &TempDir) -> PathBuf {
    parent.path().join(format!("a cluster {}", "x".repeat(100)))
}

pub fn is_audit_line(line: &str) -> bool {
    line.contains(r#""target":"audit""#)
}

fn start_process(directory: &TempDir, arguments: &[&str]) -> ClusterProcess {
    ClusterProcess::start_cluster(
        Path::new(EXECUTABLE),
        &get_cluster_directory(directory),
        arguments,
        TIMEOUT,
    )
    .unwrap()
}

impl TestCluster {
    /// Returns the cluster that running tests share. It stops when the last of them ends.
    pub fn get_shared() -> Arc<Self> {
        static SHARED_CLUSTER: Mutex<Weak<TestCluster>> = Mutex::new(Weak::new());
        let mut shared_cluster = SHARED_CLUSTER.lock();
        shared_cluster.upgrade().unwrap_or_else(|| {
            let cluster = Arc::new(Self::start_cluster(&[], None));
            *shared_cluster = Arc::downgrade(&cluster);
            cluster
        })
    }

    /// Starts a cluster for one test, with additional `dev up` arguments.
    pub fn start_private(arguments: &[&str]) -> Self {
        Self::start_cluster(arguments, Some(Permit::acquire_permit()))
    }

    fn start_cluster(arguments: &[&str], permit: Option<Arc<Permit>>) -> Self {
        let directory = create_directory();
        let process = start_process(&directory, &[&["--set", "worker_threads=2"], arguments].concat());
        Self { description: process.read_description().unwrap(), process, directory, _permit: permit }
    }

    /// Runs `dev up` again in the same directory, after the previous one has ended.
    pub fn reopen_cluster(&mut self) {
        self.process = start_process(&self.directory, &[]);
    }

    pub fn get_node(&self, node_name: &str) -> &NodeDescription {
        self.description.get_node(node_name).unwrap()
    }

    /// Creates a `cluster`, `repo` or `token` command for this cluster from space-separated arguments.
    pub fn create_admin_command(&self, line: &str) -> Command {
        let mut command = create_command(&line.split(' ').collect::<Vec<_>>());
        command.arg("--dir").arg(self.get_directory());
        command
    }

    #[track_caller]
    pub fn run_admin(&self, line: &str) -> String {
        expect_success(&mut self.create_admin_command(line))
    }

    /// Returns an admin token other than that of the description.
    pub fn sign_admin_token(&self) -> String {
        expect_success(create_command(&["keys", "admin-token", "--file"]).arg(self.get_token_key_file()))
    }

    pub fn kill_nodes(&self, node_names: &[&str]) {
        node_names.iter().for_each(|node_name| self.kill_node(node_name).unwrap());
    }

    /// Kills the nodes and removes their data directories.
    pub fn erase_nodes(&self, node_names: &[&str]) {
        self.kill_nodes(node_names);
        for node_name in node_names {
            std::fs::remove_dir_all(&self.get_node(node_name).data_directory).unwrap();
        }
    }

    /// Starts the nodes and waits until they are ready.
    pub fn restart_nodes(&self, node_names: &[&str]) {
        node_names.iter().for_each(|node_name| self.start_node(node_name).unwrap());
        node_names.iter().for_each(|node_name| self.wait_until_ready(node_name, TIMEOUT).unwrap());
    }

    pub fn wait_until_stopped(&self, node_name: &str) {
        wait_until("the node has exited", || {
            self.read_description().unwrap().get_node(node_name).unwrap().pid.is_none()
        });
    }

    /// Omits the audit lines, which repeat the ids and errors of requests.
    pub fn read_log(&self, node_name: &str) -> String {
        let log = std::fs::read_to_string(&self.get_node(node_name).log_file).unwrap();
        log.split_inclusive('\n').filter(|line| !is_audit_line(line)).collect()
    }

    /// Prints the end of every node's log if the test is failing.
    pub fn print_logs_on_panic(&self) {
        for node in self.description.nodes.iter().filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(&node.log_file).unwrap_or_default();
            let lines: Vec<_> = log.lines().filter(|line| !is_audit_line(line)).collect();
            let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..];
            eprintln!("--- log of {}\n{}", node.name, tail.join("\n"));
        }
    }
}

impl Deref for TestCluster {
    type Target = DevCluster;

    fn deref(&self) -> &DevCluster {
        &self.process
    }
}
