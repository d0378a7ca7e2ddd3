//! The counter that a hypervisor changes before it resumes a virtual machine from a snapshot.
//!
//! Linux exposes it in the page of its vmclock device, whose layout is `include/uapi/linux/vmclock-abi.h`.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::mm::{MapFlags, ProtFlags};

use crate::StartError;

const DEFAULT_FILE: &str = "/dev/vmclock0";
const MAGIC: &[u8] = b"VCLK";
const FLAGS_OFFSET: usize = 24;
/// `VMCLOCK_FLAG_VM_GEN_COUNTER_PRESENT`
const COUNTER_FLAG: u64 = 1 << 8;
const COUNTER_OFFSET: usize = 104;

pub(crate) struct VmGeneration {
    counter: &'static AtomicU64,
    pub start_value: u64,
}

#[expect(unsafe_code, reason = "only a mapping makes the counter readable without a system call")]
fn map_counter(file: &File) -> io::Result<&'static AtomicU64> {
    // SAFETY: the page is never unmapped, and the caller has read the file beyond the counter, which is aligned.
    // It is only loaded with `Ordering::Relaxed`, which read-only memory permits on 64-bit targets.
    unsafe {
        // The driver maps exactly one page.
        let size = rustix::param::page_size();
        let page = rustix::mm::mmap(std::ptr::null_mut(), size, ProtFlags::READ, MapFlags::SHARED, file, 0)?;
        Ok(&*page.byte_add(COUNTER_OFFSET).cast())
    }
}

impl VmGeneration {
    /// Fails unless `vmclock_file` has a counter. Without that setting, a machine need not have one.
    pub fn open_configured(vmclock_file: Option<&Path>) -> Result<Option<Self>, StartError> {
        match vmclock_file {
            Some(path) => Self::open_file(path)
                .map(Some)
                .map_err(|source| StartError::File { path: path.into(), source }),
            None => Self::open_optional(DEFAULT_FILE.as_ref()),
        }
    }

    /// Returns `None` only if the machine has no counter at `path`.
    fn open_optional(path: &Path) -> Result<Option<Self>, StartError> {
        match Self::open_file(path) {
            Ok(generation) => Ok(Some(generation)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::warn!(file = %path.display(), %error, "cannot detect a resumed memory snapshot");
                Ok(None)
            }
            Err(source) => Err(StartError::GenerationCounter { path: path.into(), source }),
        }
    }

    fn open_file(path: &Path) -> io::Result<Self> {
        let (file, mut header) = (File::open(path)?, Vec::new());
        let header_size = COUNTER_OFFSET + size_of::<u64>();
        (&file).take(header_size as u64).read_to_end(&mut header)?;
        let flags =
            header.get(FLAGS_OFFSET..).and_then(<[u8]>::first_chunk).copied().map_or(0, u64::from_le_bytes);
        if header.len() < header_size || !header.starts_with(MAGIC) || flags & COUNTER_FLAG == 0 {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                "expected a vmclock device with a generation counter",
            ));
        }
        let counter = map_counter(&file)?;
        Ok(Self { counter, start_value: counter.load(Ordering::Relaxed) })
    }

    /// Needs no sequence lock, because the counter changes only while no processor of the guest runs.
    pub fn has_changed(&self) -> bool {
        // The load must follow the work whose result the caller is about to release.
        std::sync::atomic::compiler_fence(Ordering::SeqCst);
        self.counter.load(Ordering::Relaxed) != self.start_value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn starts_without_a_counter_only_if_the_machine_has_none() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("vmclock");
        assert!(matches!(VmGeneration::open_optional(&path), Ok(None)));
        std::fs::write(&path, [MAGIC, &[0; 108]].concat()).unwrap();
        assert!(matches!(VmGeneration::open_optional(&path), Ok(None)));
        // Unlike a missing permission, a directory also fails the read for root.
        let result = VmGeneration::open_optional(directory.path());
        assert!(matches!(result, Err(StartError::GenerationCounter { .. })));
    }

    #[test]
    fn rejects_a_configured_file_without_a_counter() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("vmclock");
        assert!(VmGeneration::open_configured(Some(&path)).is_err());
        for (magic, flags, size, expected) in [
            (b"VCLK", 0x100_u64, 0, false),
            (b"VCLK", 0x100, 111, false),
            (b"VCLK", 0x2ff, 112, false),
            (b"KLCV", 0x100, 112, false),
            (b"VCLK", 0x100, 112, true),
        ] {
            std::fs::write(&path, &[&magic[..], &[0; 20], &flags.to_le_bytes(), &[0; 80]].concat()[..size])
                .unwrap();
            let is_accepted = VmGeneration::open_configured(Some(&path)).is_ok();
            assert_eq!(is_accepted, expected, "magic={magic:?}, flags={flags}, size={size}");
        }
    }
}
