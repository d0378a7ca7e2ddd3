//! Checks the whole-file checksums that the LSM tree stores but never verifies.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use lsm_tree::AnyTree;
use lsm_tree::coding::Decode;
use lsm_tree::table::block::Header;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use super::{Index, convert_read_error};
use crate::error::{create_corruption_error, is_damage, is_device_error, read_or_prove_damage};

const TABLE_VERSION: u8 = 3;
const TRAILER_BYTES: u64 = 38;

/// Checks the list of tables against the version number and checksum in the file `current`.
pub fn verify_manifest(index_path: &Path) -> io::Result<()> {
    read_or_prove_damage("the index", is_device_error, || check_manifest(index_path))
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
    open_tree().map_err(convert_read_error).or_else(|error| {
        if !is_damage(&error) {
            return Err(error);
        }
        read_or_prove_damage("the index", is_device_error, || {
            // The tree takes a read that ends before a failing sector for a truncated file.
            fs::read_dir(index_path.join("tables"))?
                .try_for_each(|entry| hash_file(&entry?.path(), |_| Ok(())).map(drop))?;
            open_tree().map_err(convert_read_error)
        })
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

/// Returns whether each byte of a table passes the checksum of its block or has the only valid value.
fn verify_blocks(path: &Path, mut consume_bytes: impl FnMut(u64) -> io::Result<()>) -> io::Result<bool> {
    let mut file = BufReader::new(File::open(path)?);
    let archive = sfa::Reader::from_reader(&mut file).map_err(|error| convert_read_error(error.into()))?;
    file.rewind()?;
    for section in archive.toc().iter() {
        let mut input = (&mut file).take(section.len());
        while !input.fill_buf()?.is_empty() {
            let mut data = Vec::new();
            let is_intact = if section.name() == b"table_version" {
                input.read_to_end(&mut data)?;
                data == [TABLE_VERSION]
            } else {
                let header = Header::decode_from(&mut input).map_err(convert_read_error)?;
                (&mut input).take(header.data_length.into()).read_to_end(&mut data)?;
                xxh3_128(&data) == header.checksum.into_u128()
            };
            if !is_intact {
                return Ok(false);
            }
            consume_bytes(data.len() as u64)?;
        }
    }
    // The reader has verified the table of contents and the trailer, except for the length that ends the file.
    let (contents_offset, mut contents_length) = (file.stream_position()?, [0; 8]);
    let file_length = file.seek(SeekFrom::End(-8))? + 8;
    file.read_exact(&mut contents_length)?;
    Ok(file_length.checked_sub(contents_offset + TRAILER_BYTES) == Some(u64::from_le_bytes(contents_length)))
}

impl Index {
    /// Reads the tables from the id `first_table` on. Passes the length of each chunk to `consume_bytes`, and after each
    /// table the next id to `save_cursor`.
    pub fn verify_tables(
        &self,
        first_table: u64,
        mut consume_bytes: impl FnMut(u64) -> io::Result<()>,
        save_cursor: impl Fn(u64),
    ) -> io::Result<()> {
        let mut table_ids: BTreeSet<_> =
            self.get_view().tables.iterate_tables().map(|table| table.id()).collect();
        for table_id in table_ids.split_off(&first_table) {
            // Compaction verifies the blocks of each table that it replaces.
            let table = self.get_view().tables.iterate_tables().find(|table| table.id() == table_id).cloned();
            let Some(table) = table else { continue };
            let verify_table = || {
                // After a short write, the tree records a checksum that covers some bytes twice.
                let is_intact = hash_file(&table.path, &mut consume_bytes)? == table.checksum().into_u128()
                    || verify_blocks(&table.path, &mut consume_bytes)?;
                is_intact
                    .then_some(())
                    .ok_or_else(|| create_corruption_error(format!("table {table_id} failed its checksum")))
            };
            let result = read_or_prove_damage("the index", is_device_error, verify_table);
            if result.as_ref().is_err_and(is_device_error) {
                self.health.inspect_unreadable_table(&table.path);
            }
            result.map_err(|error| self.health.inspect_index_error(error))?;
            save_cursor(table_id + 1);
        }
        Ok(())
    }
}
