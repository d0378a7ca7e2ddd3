//! Caps and measures the memory of nodes.

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use super::{NODES, TestCluster};

/// The allocator reserves address space in large steps, so the kernel's cap is looser.
const MAX_ADDED_DATA_SEGMENT_SIZE: u64 = 2 << 30;

/// Returns a size from `/proc/PID/status` in bytes.
fn read_memory_size(cluster: &TestCluster, node_name: &str, field: &str) -> u64 {
    let path = format!("/proc/{}/status", cluster.get_node(node_name).pid.unwrap());
    let status = std::fs::read_to_string(path).expect("the node is running");
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
    value.expect("the node is running").trim().parse::<u64>().unwrap() << 10
}

/// Runs `action` while the memory of every node is capped, and checks the peak afterwards.
pub fn run_with_memory_cap(cluster: &TestCluster, max_added_size: u64, action: impl FnOnce()) {
    let initial_sizes = NODES.map(|name| {
        let limit = Some(read_memory_size(cluster, name, "VmData:") + MAX_ADDED_DATA_SEGMENT_SIZE);
        let pid = Pid::from_raw(cluster.get_node(name).pid.unwrap() as i32);
        prlimit(pid, Resource::Data, Rlimit { current: limit, maximum: limit }).unwrap();
        read_memory_size(cluster, name, "VmRSS:")
    });
    action();
    let added_sizes: Vec<_> = NODES
        .into_iter()
        .zip(initial_sizes)
        .map(|(name, initial_size)| {
            (name, read_memory_size(cluster, name, "VmHWM:").saturating_sub(initial_size))
        })
        .collect();
    println!("added peak resident bytes: {added_sizes:?}");
    assert!(added_sizes.iter().all(|(_, size)| *size <= max_added_size), "{added_sizes:?}");
}
