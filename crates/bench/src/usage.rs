//! CPU time, resident memory and disk use, from `/proc` and the file system.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::Serialize;

#[derive(Clone, Debug, Default, Serialize)]
pub struct ProcessUsage {
    pub name: String,
    #[serde(skip)]
    pub pid: u32,
    pub cpu_seconds: f64,
    pub resident_bytes: Option<u64>,
    pub peak_resident_bytes: Option<u64>,
}

impl ProcessUsage {
    /// Returns `None` if the process has exited.
    pub fn read_process(name: &str, pid: u32) -> Option<Self> {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let find_bytes = |key: &str| {
            let value = status.lines().find_map(|line| line.strip_prefix(key))?;
            Some(value.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
        };
        Some(Self {
            name: name.to_owned(),
            pid,
            cpu_seconds: read_cpu_seconds(pid, 14)?,
            resident_bytes: find_bytes("VmRSS:"),
            peak_resident_bytes: find_bytes("VmHWM:"),
        })
    }

    /// Returns the CPU time of this process's children that have exited.
    pub fn read_children(name: &str) -> Option<Self> {
        let cpu_seconds = read_cpu_seconds(std::process::id(), 16)?;
        Some(Self { name: name.to_owned(), cpu_seconds, ..Self::default() })
    }

    /// Returns this sample with the CPU time since `earlier`, or since the process started.
    pub fn subtract_earlier(&self, earlier: &[Self]) -> Self {
        let earlier = earlier.iter().find(|other| other.name == self.name && other.pid == self.pid);
        Self {
            cpu_seconds: self.cpu_seconds - earlier.map_or(0.0, |other| other.cpu_seconds),
            ..self.clone()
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
