//! Temporary files that return other bytes than were written.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use refquorum_git::ObjectKind::Blob;
use refquorum_git::delta::DeltaEncoder;
use refquorum_git::*;

use crate::support::*;

/// Inverts the byte at `offset` of the open file in `directory` that has `min_size` bytes. Returns whether there is one.
fn damage_open_file(directory: &Path, min_size: u64, offset: u64) -> bool {
    let directory = directory.canonicalize().unwrap();
    let mut paths = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    let Some(path) = paths.find(|path| {
        path.read_link().is_ok_and(|target| target.starts_with(&directory))
            && path.metadata().is_ok_and(|metadata| metadata.len() >= min_size)
    }) else {
        return false;
    };
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
    true
}

#[test]
fn refuses_a_pack_whose_spooled_delta_result_is_damaged() {
    let (repository, directory) = (Repository::new(SHA1), tempfile::tempdir().unwrap());
    let base: Vec<_> =
        (0..1 << 15).flat_map(|index: u32| index.wrapping_mul(0x9e37_79b9).to_le_bytes()).collect();
    let result_size = MAX_BUFFERED_OBJECT_SIZE as usize + base.len();
    let mut encoder = DeltaEncoder::new(base.len(), result_size);
    (0..result_size / base.len()).for_each(|_| encoder.copy_range(0, base.len()));
    let mut writer = PackWriter::new(SHA1);
    writer.add_ref_delta(&repository.source.insert_object(Blob, &base).unwrap(), &encoder.into_bytes());

    // The check runs before each write, so also while the complete result is compressed.
    let is_damaged = Arc::new(AtomicBool::new(false));
    let (path, flag) = (directory.path().to_owned(), is_damaged.clone());
    let space_check = SpaceCheck::new(move |_| {
        let size = result_size as u64;
        flag.fetch_or(
            !flag.load(Ordering::SeqCst) && damage_open_file(&path, size, size - 1),
            Ordering::SeqCst,
        );
        Ok(())
    });
    let limits = Limits { temporary_directory: directory.path().into(), space_check, ..Limits::default() };
    let result =
        index_pack(PackData::Memory(writer.finish_pack().unwrap().into()), &repository.get_reader(), &limits);
    assert!(is_damaged.load(Ordering::SeqCst));
    assert!(matches!(result, Err(Error::Io(_))), "result={:?}", result.map(|pack| pack.manifest));
}

#[test]
fn sends_no_entry_of_a_damaged_spooled_manifest() {
    let (repository, directory) = (Repository::new(SHA1), tempfile::tempdir().unwrap());
    let pack = repository.validate_pack(create_pack(&[(Blob, b"content")])).unwrap();
    let spooled_pack = SpooledPeerPack::from_pack(&pack, directory.path()).unwrap();
    // The byte is in the oid, which the CRC of the entry does not cover.
    assert!(damage_open_file(directory.path(), 1, 16));
    assert!(matches!(spooled_pack.write_pack(&mut Vec::new()), Err(Error::Io(_))));
}
