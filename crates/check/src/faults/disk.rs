//! Damages the data directory of a stopped node.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

const FLIPPED_FILE_COUNT: usize = 3;
const BLOCK_SIZE: usize = 64 << 10;

pub fn erase_directory(directory: &Path) -> Result<()> {
    fs::remove_dir_all(directory)
        .and_then(|()| fs::create_dir(directory))
        .with_context(|| format!("cannot erase {}", directory.display()))
}

fn get_copy_path(directory: &Path) -> PathBuf {
    directory.with_extension("copy")
}

pub fn save_directory(directory: &Path) -> Result<()> {
    let status =
        Command::new("cp").args(["-aT", "--"]).args([directory, &get_copy_path(directory)]).status()?;
    ensure!(status.success(), "cannot copy {}: cp ended with {status}", directory.display());
    Ok(())
}

pub fn restore_directory(directory: &Path) -> Result<()> {
    fs::remove_dir_all(directory)
        .and_then(|()| fs::rename(get_copy_path(directory), directory))
        .with_context(|| format!("cannot restore {}", directory.display()))
}

fn list_files(directory: &Path, files: &mut Vec<PathBuf>) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match entry.metadata()? {
            metadata if metadata.is_dir() => list_files(&entry.path(), files)?,
            metadata if metadata.len() > 0 => files.push(entry.path()),
            _ => {}
        }
    }
    Ok(())
}

/// Returns the length of the file without the zero blocks that were written in advance.
fn find_used_length(file: &File) -> Result<u64> {
    let (mut block, mut length) = (vec![0; BLOCK_SIZE], 0);
    loop {
        let read_length = file.read_at(&mut block, length)?;
        match block[..read_length].iter().rposition(|byte| *byte != 0) {
            Some(_) if read_length == BLOCK_SIZE => length += BLOCK_SIZE as u64,
            last_index => return Ok(length + last_index.map_or(0, |index| index as u64 + 1)),
        }
    }
}

/// Inverts one byte in each of a few files, and returns their locations.
pub fn flip_bytes(directory: &Path, random: &mut StdRng) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    list_files(directory, &mut paths)?;
    paths.sort();
    let mut files = Vec::new();
    for path in paths {
        let file = File::options().read(true).write(true).open(&path)?;
        files.push((find_used_length(&file)?, file, path));
    }
    files.retain(|(length, ..)| *length > 0);
    let mut locations = Vec::new();
    for _ in 0..random.random_range(1..=FLIPPED_FILE_COUNT) {
        // The square root favors files with data, and still selects small metadata files.
        let (length, file, path) = files.choose_weighted(random, |(length, ..)| (*length as f64).sqrt())?;
        let (offset, mut byte) = (random.random_range(0..*length), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[!byte[0]], offset)?;
        locations.push(format!("{}@{offset}", path.strip_prefix(directory)?.display()));
    }
    Ok(locations)
}
