//! The default memory budget.

use std::fs::read_to_string;
use std::path::Path;

const MAX_DEFAULT_BUDGET: u64 = 8 << 30;
pub(crate) const MIN_MEMORY_BUDGET: u64 = 64 << 20;

/// The other half of the memory is for the caches, the refs and the storage.
pub(crate) fn compute_default_budget() -> u64 {
    let system = rustix::system::sysinfo();
    let memory_size =
        (system.totalram * u64::from(system.mem_unit)).min(read_cgroup_limit().unwrap_or(u64::MAX));
    (memory_size / 2).clamp(MIN_MEMORY_BUDGET, MAX_DEFAULT_BUDGET)
}

/// Returns the smallest `memory.max` of the version 2 cgroup of this process and its ancestors.
fn read_cgroup_limit() -> Option<u64> {
    let membership = read_to_string("/proc/self/cgroup").ok()?;
    let cgroup = Path::new(membership.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let read_limit = |cgroup: &Path| {
        read_to_string(Path::new("/sys/fs/cgroup").join(cgroup).join("memory.max")).ok()?.trim().parse().ok()
    };
    cgroup.ancestors().filter_map(read_limit).min()
}
