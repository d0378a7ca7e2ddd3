//! The limit on open descriptors of this process.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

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
