//! Stores a generated repository on disk: its packs, and the state from which its tip gets new commits.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use refquorum_types::ObjectId;
use refquorum_types::encoding::{decode_value, encode_value};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

use super::{Commit, Monorepo};

/// Increase it when the generated objects or the fields of `CachedRepository` change.
const FORMAT_VERSION: u32 = 1;
/// It is written after the packs, so an entry without it is incomplete.
const STATE_FILE_NAME: &str = "state";

#[derive(Serialize, Deserialize)]
pub struct CachedRepository {
    pub monorepo: Monorepo,
    pub tip: Arc<Commit>,
    /// The commit that each pack ends in, oldest first.
    pub pack_tips: Vec<ObjectId>,
}

/// The subdirectory for one size of repository. It is locked against other processes.
pub struct CacheEntry {
    directory: PathBuf,
    _lock: File,
}

impl CacheEntry {
    pub fn open_entry(cache_directory: &Path, name: &str) -> Result<Self> {
        let directory = cache_directory.join(format!("{name}-v{FORMAT_VERSION}"));
        let lock = std::fs::create_dir_all(&directory)
            .and_then(|()| File::open(&directory))
            .and_then(|file| file.lock().map(|()| file))
            .with_context(|| format!("cannot open {}", directory.display()))?;
        Ok(Self { directory, _lock: lock })
    }

    pub fn read_repository(&self) -> Result<Option<CachedRepository>> {
        if !self.directory.join(STATE_FILE_NAME).try_exists()? {
            return Ok(None);
        }
        Ok(Some(decode_value(&self.read_file(STATE_FILE_NAME)?)?))
    }

    pub fn write_repository(&self, repository: &CachedRepository) -> Result<()> {
        self.write_file(STATE_FILE_NAME, &encode_value(repository))
    }

    pub fn read_pack(&self, index: usize) -> Result<Vec<u8>> {
        self.read_file(&format!("pack-{index}"))
    }

    pub fn write_pack(&self, index: usize, pack: &[u8]) -> Result<()> {
        self.write_file(&format!("pack-{index}"), pack)
    }

    /// Verifies the checksum, because corrupt data would be reported as a wrong answer of the server.
    fn read_file(&self, name: &str) -> Result<Vec<u8>> {
        let path = self.directory.join(name);
        let mut bytes = std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let is_valid =
            bytes.split_last_chunk().is_some_and(|(data, checksum)| xxh3_64(data).to_le_bytes() == *checksum);
        ensure!(is_valid, "{} has an invalid checksum; delete {}", path.display(), self.directory.display());
        bytes.truncate(bytes.len() - size_of::<u64>());
        Ok(bytes)
    }

    fn write_file(&self, name: &str, data: &[u8]) -> Result<()> {
        let path = self.directory.join(name);
        let write_atomically = || {
            let mut file = NamedTempFile::new_in(&self.directory)?;
            file.write_all(data)?;
            file.write_all(&xxh3_64(data).to_le_bytes())?;
            anyhow::Ok(file.into_temp_path().persist(&path)?)
        };
        write_atomically().with_context(|| format!("cannot write {}", path.display()))
    }
}
