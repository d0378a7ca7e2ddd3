//! Starves a node of CPU time: all of its threads share one core with threads that never sleep.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Dropping it ends the starvation.
pub(crate) struct Starvation {
    pid: u32,
    original_cores: CpuSet,
    is_ended: Arc<AtomicBool>,
}

/// Sets the cores of every thread of a process. Later threads inherit them.
fn set_process_cores(pid: u32, cores: &CpuSet) -> Result<()> {
    // A thread that is created during a pass can have inherited the old set.
    for _ in 0..2 {
        for entry in std::fs::read_dir(format!("/proc/{pid}/task"))? {
            let thread_id =
                Pid::from_raw(entry?.file_name().to_string_lossy().parse()?).context("thread id 0")?;
            match sched_setaffinity(Some(thread_id), cores) {
                Ok(()) | Err(Errno::SRCH) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
    Ok(())
}

impl Starvation {
    /// `node_index` selects the core, counted from the last one of the node.
    pub fn start_starvation(pid: u32, node_index: usize, competitor_count: u8) -> Result<Self> {
        let original_cores = sched_getaffinity(Pid::from_raw(pid.try_into()?))?;
        let mut core = CpuSet::new();
        let allowed_cores = (0..CpuSet::MAX_CPU).rev().filter(|index| original_cores.is_set(*index));
        core.set(allowed_cores.cycle().nth(node_index).context("the node has no core")?);
        let starvation = Self { pid, original_cores, is_ended: Arc::default() };
        set_process_cores(pid, &core)?;
        for _ in 0..competitor_count {
            let is_ended = starvation.is_ended.clone();
            std::thread::Builder::new().name("competitor".into()).spawn(move || {
                let is_pinned = sched_setaffinity(None, &core).is_ok();
                while is_pinned && !is_ended.load(Ordering::Relaxed) {
                    std::hint::spin_loop();
                }
            })?;
        }
        Ok(starvation)
    }
}

impl Drop for Starvation {
    fn drop(&mut self) {
        self.is_ended.store(true, Ordering::Relaxed);
        // This fails only if the process has exited.
        let _ = set_process_cores(self.pid, &self.original_cores);
    }
}
