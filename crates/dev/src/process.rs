//! Process creation and limits.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use rustix::process::{
    Resource, Rlimit, Signal, getpid, getppid, getrlimit, set_parent_process_death_signal, setrlimit,
};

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
