//! Checks the whole-file checksums that the LSM tree stores but never verifies.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::{Index, convert_error};
use crate::error::create_corruption_error;

/// Checks the list of tables against the version number and checksum in the file `current`.
pub fn verify_manifest(index_path: &Path) -> io::Result<()> {
    let read_file = |name: &str| fs::read(index_path.join(name)).map_err(|error| convert_error(error.into()));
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

impl Index {
    /// Reads every table and passes the length of each chunk to `consume_bytes`.
    pub fn verify_tables(&self, mut consume_bytes: impl FnMut(u64) -> io::Result<()>) -> io::Result<()> {
        let mut buffer = vec![0; 256 << 10];
        let table_ids: Vec<_> = self.get_view().tables.iterate_tables().map(|table| table.id()).collect();
        for table_id in table_ids {
            // Compaction verifies the blocks of each table that it replaces.
            let table = self.get_view().tables.iterate_tables().find(|table| table.id() == table_id).cloned();
            let Some(table) = table else { continue };
            let mut file = File::open(&*table.path).map_err(|error| self.report_error(error.into()))?;
            let mut hasher = Xxh3Default::new();
            while let length @ 1.. = file.read(&mut buffer)? {
                hasher.update(&buffer[..length]);
                consume_bytes(length as u64)?;
            }
            if hasher.digest128() != table.checksum().into_u128() {
                let error = create_corruption_error(format!("index table {table_id} failed its checksum"));
                return Err(self.health.inspect_index_error(error));
            }
        }
        Ok(())
    }
}
