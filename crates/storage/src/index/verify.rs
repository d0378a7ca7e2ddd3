//! Checks the whole-file checksums that the LSM tree stores but never verifies.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use lsm_tree::AnyTree;
use rustix::io::Errno;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::{Index, convert_read_error};
use crate::error::{create_corruption_error, is_damage, read_or_prove_damage, repeat_failed_read};

/// Checks the list of tables against the version number and checksum in the file `current`.
pub fn verify_manifest(index_path: &Path) -> io::Result<()> {
    read_or_prove_damage("the index", || check_manifest(index_path))
}

fn check_manifest(index_path: &Path) -> io::Result<()> {
    let read_file = |name: &str| fs::read(index_path.join(name));
    let current = read_file("current")?;
    if let Some((version, remainder)) = current.split_first_chunk()
        && let Some(checksum) = remainder.first_chunk()
        && xxh3_128(&read_file(&format!("v{}", u64::from_le_bytes(*version)))?)
            == u128::from_le_bytes(*checksum)
    {
        return Ok(());
    }
    Err(create_corruption_error(format!("the manifest in {} failed its checksum", index_path.display())))
}

/// Runs `open_tree`, and gives damage the kind `InvalidData`.
pub fn open_existing_tree(
    index_path: &Path,
    open_tree: impl Fn() -> lsm_tree::Result<AnyTree>,
) -> io::Result<AnyTree> {
    repeat_failed_read(|| open_tree().map_err(convert_read_error)).or_else(|error| {
        // The open also syncs and deletes files, so only a read can attribute this error to damage.
        if Errno::from_io_error(&error) == Some(Errno::IO) {
            for entry in fs::read_dir(index_path.join("tables"))? {
                let path = entry?.path();
                read_or_prove_damage("the index", || hash_file(&path, |_| Ok(())))?;
            }
        } else if is_damage(&error) {
            return Err(create_corruption_error(format!("cannot open the index: {error}")));
        }
        Err(error)
    })
}

fn hash_file(path: &Path, mut consume_bytes: impl FnMut(u64) -> io::Result<()>) -> io::Result<u128> {
    let (mut file, mut hasher, mut buffer) = (File::open(path)?, Xxh3Default::new(), vec![0; 256 << 10]);
    while let length @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
        consume_bytes(length as u64)?;
    }
    Ok(hasher.digest128())
}

impl Index {
    /// Reads every table and passes the length of each chunk to `consume_bytes`.
    pub fn verify_tables(&self, mut consume_bytes: impl FnMut(u64) -> io::Result<()>) -> io::Result<()> {
        let table_ids: Vec<_> = self.get_view().tables.iterate_tables().map(|table| table.id()).collect();
        for table_id in table_ids {
            // Compaction verifies the blocks of each table that it replaces.
            let table = self.get_view().tables.iterate_tables().find(|table| table.id() == table_id).cloned();
            let Some(table) = table else { continue };
            let verify_table =
                || match hash_file(&table.path, &mut consume_bytes)? == table.checksum().into_u128() {
                    true => Ok(()),
                    false => Err(create_corruption_error(format!("table {table_id} failed its checksum"))),
                };
            read_or_prove_damage("the index", verify_table)
                .map_err(|error| self.health.inspect_index_error(error))?;
        }
        Ok(())
    }
}
