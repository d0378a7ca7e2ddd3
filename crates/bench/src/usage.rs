//! CPU time, resident memory and disk use, from `/proc` and the file system.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use serde::Serialize;

const UTILIZATION_INTERVAL: Duration = Duration::from_millis(500);
/// A busier thread queues requests, and recovers slowly from a delay.
const MAX_UTILIZATION: f64 = 0.65;
const TARGET_UTILIZATION: f64 = 0.5;

/// Measures which fraction of the time the calling thread runs or waits for a core.
pub struct UtilizationMeter {
    start: Instant,
    busy_seconds: f64,
}

impl UtilizationMeter {
    pub fn start_meter() -> Self {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        let nanoseconds: f64 = text.split(' ').take(2).filter_map(|field| field.parse::<f64>().ok()).sum();
        Self { start: Instant::now(), busy_seconds: nanoseconds / 1e9 }
    }

    /// Returns how many threads the work of `thread_count` such threads needs, as measured in the last interval.
    pub fn calculate_thread_count(&mut self, thread_count: usize) -> usize {
        if self.start.elapsed() < UTILIZATION_INTERVAL {
            return thread_count;
        }
        let earlier = std::mem::replace(self, Self::start_meter());
        match (self.busy_seconds - earlier.busy_seconds) / (self.start - earlier.start).as_secs_f64() {
            ..MAX_UTILIZATION => thread_count,
            utilization => (thread_count as f64 * utilization / TARGET_UTILIZATION).ceil() as usize,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ProcessUsage {
    pub name: String,
    #[serde(skip)]
    pub pid: u32,
    pub cpu_seconds: f64,
    /// Bytes that missed the page cache.
    pub disk_read_bytes: u64,
    /// Calls of `read` and its variants, whether or not they reach the disk.
    pub read_call_count: u64,
    pub resident_bytes: Option<u64>,
    pub peak_resident_bytes: Option<u64>,
}

impl ProcessUsage {
    /// Returns `None` if the process has exited.
    pub fn read_process(name: &str, pid: u32) -> Option<Self> {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let io = std::fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
        let find_number = |key: &str| {
            let value = status.lines().chain(io.lines()).find_map(|line| line.strip_prefix(key))?;
            value.split_whitespace().next()?.parse::<u64>().ok()
        };
        let find_bytes = |key: &str| Some(find_number(key)? * 1024);
        Some(Self {
            name: name.to_owned(),
            pid,
            cpu_seconds: read_cpu_seconds(pid, 14)?,
            disk_read_bytes: find_number("read_bytes:").unwrap_or(0),
            read_call_count: find_number("syscr:").unwrap_or(0),
            resident_bytes: find_bytes("VmRSS:"),
            peak_resident_bytes: find_bytes("VmHWM:"),
        })
    }

    /// Returns the CPU time of this process's children that have exited.
    pub fn read_children(name: &str) -> Option<Self> {
        let cpu_seconds = read_cpu_seconds(std::process::id(), 16)?;
        // The counters of a process include those of its children that have exited.
        let usage = Self::read_process(name, std::process::id())?;
        Some(Self { cpu_seconds, resident_bytes: None, peak_resident_bytes: None, ..usage })
    }

    /// Returns this sample with the counters since `earlier`, or since the process started.
    pub fn subtract_earlier(&self, earlier: &[Self]) -> Self {
        let earlier = earlier.iter().find(|other| other.name == self.name && other.pid == self.pid);
        Self {
            cpu_seconds: self.cpu_seconds - earlier.map_or(0.0, |other| other.cpu_seconds),
            disk_read_bytes: self.disk_read_bytes - earlier.map_or(0, |other| other.disk_read_bytes),
            read_call_count: self.read_call_count - earlier.map_or(0, |other| other.read_call_count),
            ..self.clone()
        }
    }

    /// Returns this sample with the counters of `other` added.
    pub fn add_counters(self, other: &Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds + other.cpu_seconds,
            disk_read_bytes: self.disk_read_bytes + other.disk_read_bytes,
            read_call_count: self.read_call_count + other.read_call_count,
            ..self
        }
    }
}

/// Adds the user time in field `field_number` of `stat` (see proc(5)) and the system time after it.
fn read_cpu_seconds(pid: u32, field_number: usize) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(") ")?.1.split(' ').skip(field_number - 3).take(2);
    let tick_count: u64 = fields.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(tick_count as f64 / rustix::param::clock_ticks_per_second() as f64)
}

/// Returns the allocated bytes under `path`. Files that vanish during the scan count as empty.
pub fn measure_disk_bytes(path: &Path) -> u64 {
    let measure_entry = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_disk_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * 512),
    };
    std::fs::read_dir(path).into_iter().flatten().flatten().map(measure_entry).sum()
}

/// Evicts the files under `path` from the page cache. Files that vanish during the scan are skipped.
pub fn evict_files(path: &Path) -> std::io::Result<()> {
    let evict_entry = |entry: std::fs::DirEntry| {
        if entry.file_type()?.is_dir() {
            return evict_files(&entry.path());
        }
        let file = std::fs::File::open(entry.path())?;
        // Dirty pages would stay.
        file.sync_data()?;
        Ok(rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?)
    };
    std::fs::read_dir(path)?.try_for_each(|entry| match evict_entry(entry?) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result,
    })
}
