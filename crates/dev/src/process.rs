//! Process creation and limits.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use rustix::process::{
    Resource, Rlimit, Signal, getpid, getppid, getrlimit, set_parent_process_death_signal, setrlimit,
};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const MAX_PREALLOCATED_DESCRIPTOR_COUNT: u64 = 65_536;

/// Raises the soft limit on open descriptors to the hard limit, and returns it.
///
/// Call it before starting threads: it also grows the descriptor table. In a process with several threads,
/// each doubling of that table blocks `accept` for an RCU grace period, which is tens of milliseconds.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let limit = maximum.unwrap_or(u64::MAX);
    let highest_descriptor = limit.min(MAX_PREALLOCATED_DESCRIPTOR_COUNT) as i32 - 1;
    drop(rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest_descriptor));
    Ok(limit)
}

/// Runs `action` on the `index`-th set of `core_count` cores, and its child processes inherit that set.
/// The sets wrap around the cores that this thread may use.
pub(crate) fn run_on_cores<T>(
    index: usize,
    core_count: usize,
    action: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    let (allowed_set, mut selected_set) = (sched_getaffinity(None)?, CpuSet::new());
    let allowed_cores = (0..CpuSet::MAX_CPU).filter(|core| allowed_set.is_set(*core));
    let core_count = core_count.min(allowed_set.count() as usize);
    allowed_cores.cycle().skip(index * core_count).take(core_count).for_each(|core| selected_set.set(core));
    sched_setaffinity(None, &selected_set)?;
    let result = action();
    sched_setaffinity(None, &allowed_set)?;
    result
}

/// Spawns `command` in a new process group. It receives `death_signal` when the calling thread exits.
#[expect(unsafe_code, reason = "only the child can set its parent-death signal")]
pub(crate) fn spawn_dependent_process(command: &mut Command, death_signal: Signal) -> io::Result<Child> {
    let parent_pid = getpid();
    let set_death_signal = move || {
        set_parent_process_death_signal(Some(death_signal))?;
        // The parent may have exited before the signal was set.
        if getppid() == Some(parent_pid) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(set_death_signal) }.process_group(0).spawn()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_distinct_cores_until_all_are_used() {
        let allowed_set = sched_getaffinity(None).unwrap();
        let select_cores =
            |index, count| run_on_cores(index, count, || Ok(sched_getaffinity(None)?)).unwrap();
        let core_count = allowed_set.count() as usize;
        for index in 1..=core_count {
            assert_eq!(select_cores(index, 1).count(), 1);
            assert_eq!(select_cores(index, 1) == select_cores(0, 1), index == core_count, "index={index}");
        }
        assert_eq!(select_cores(1, usize::MAX), allowed_set);
        assert_eq!(sched_getaffinity(None).unwrap(), allowed_set);
    }
}
