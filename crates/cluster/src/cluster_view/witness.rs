//! The volatile file that proves to the next process that the data directory has lost no vote.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use refquorum_membership::Mark;
use rustix::fs::{Mode, OFlags};

/// Random for each boot. It invalidates a witness that a disk or an image has preserved.
const BOOT_ID_FILE: &str = "/proc/sys/kernel/random/boot_id";
const MAX_FILE_SIZE: usize = 256;

/// The file holds the boot id and a mark.
pub(crate) struct Witness {
    file: File,
    boot_id: Vec<u8>,
}

impl Witness {
    /// Discards the mark of an earlier boot, or of another `vm_generation`.
    pub fn open_file(path: &Path, vm_generation: u64) -> io::Result<Self> {
        let boot_id = fs::read(BOOT_ID_FILE)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot read {BOOT_ID_FILE}: {error}")))?;
        let generation_prefix = if vm_generation == 0 { String::new() } else { format!("{vm_generation}:") };
        let boot_id = [generation_prefix.into_bytes(), boot_id].concat();
        // The default directory is writable for all users.
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
        let metadata = file.metadata()?;
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.len() > MAX_FILE_SIZE as u64 {
            return Err(io::Error::other("witness_file belongs to another user, or is not a witness"));
        }
        let witness = Self { file, boot_id };
        if witness.read_mark().is_none() {
            witness.file.set_len(0)?;
            witness.file.write_all_at(&witness.boot_id, 0)?;
        }
        Ok(witness)
    }

    pub fn read_mark(&self) -> Option<Mark> {
        let mut bytes = [0; MAX_FILE_SIZE];
        let length = self.file.read_at(&mut bytes, 0).ok()?;
        Mark::decode_bytes(bytes[..length].strip_prefix(&self.boot_id[..])?)
    }

    /// An outdated witness would verify an outdated disk, so after a failure the file is emptied.
    pub fn write_mark(&self, mark: &Mark) {
        let result = self.file.write_all_at(&mark.encode_bytes(), self.boot_id.len() as u64);
        result.or_else(|_| self.file.set_len(0)).expect("witness_file can be neither written nor truncated");
    }
}

#[cfg(test)]
mod tests {
    use refquorum_membership::RunHistory;
    use refquorum_types::LogPosition;

    use super::*;

    #[test]
    fn discards_the_mark_of_another_boot_and_refuses_a_symbolic_link() {
        let (directory, mut history) = (tempfile::tempdir().unwrap(), RunHistory::default());
        history.add_run(1, LogPosition(0));
        let (path, mark) = (directory.path().join("witness"), history.create_mark(2, LogPosition(3)));
        Witness::open_file(&path, 0).unwrap().write_mark(&mark);
        let witness = Witness::open_file(&path, 0).unwrap();
        assert_eq!(witness.read_mark(), Some(mark));
        witness.file.write_all_at(b"other", 0).unwrap();
        for _ in 0..2 {
            assert_eq!(Witness::open_file(&path, 0).unwrap().read_mark(), None);
        }
        std::os::unix::fs::symlink(&path, directory.path().join("link")).unwrap();
        assert!(Witness::open_file(&directory.path().join("link"), 0).is_err());
    }
}
