//! The export of a large repository: a bare repository that receives one pack per export.
//!
//! Every link of a pack is checked before the pack is added, and `packed-refs` is replaced afterwards. The directory
//! is therefore a complete repository at every instant.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use refquorum_config::{FileAccess, replace_file};
use refquorum_types::ObjectFormat;

use super::git::GitCommand;
use crate::client::{RefMap, RepositorySettings};

/// Further packs are merged with those of similar size.
const MAX_PACK_COUNT: usize = 32;
const MAX_ANCESTOR_COUNT: usize = 4096;

pub(super) struct Mirror<'a> {
    pub directory: &'a Path,
    pub bar: &'a ProgressBar,
}

pub(super) fn list_packs(object_directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(object_directory.join("pack"))?.map(|entry| Ok(entry?.path()));
    let paths: Vec<_> = paths.collect::<io::Result<_>>()?;
    Ok(paths
        .into_iter()
        .filter(|path| path.extension().is_some_and(|extension| extension == "pack"))
        .collect())
}

pub(super) fn measure_packs(object_directory: &Path) -> io::Result<u64> {
    list_packs(object_directory)?.iter().map(|path| Ok(path.metadata()?.len())).sum()
}

impl Mirror<'_> {
    fn create_command(&self, subcommand: &'static str, options: &[&str]) -> GitCommand {
        GitCommand::new(subcommand, options).with_repository(self.directory).with_setting("core.fsync", "all")
    }

    /// Creates the layout of `gitrepository-layout`. `git init` would apply the user's templates and ref format.
    pub fn create_layout(&self, settings: &RepositorySettings) -> Result<()> {
        for path in ["objects/pack", "refs"] {
            fs::create_dir_all(self.directory.join(path))?;
        }
        let format = match settings.object_format {
            ObjectFormat::Sha1 => "repositoryformatversion = 0",
            ObjectFormat::Sha256 => "repositoryformatversion = 1\n[extensions]\n\tobjectformat = sha256",
        };
        self.replace_file("config", &format!("[core]\n\tbare = true\n\t{format}\n"))?;
        self.write_head(settings)
    }

    fn replace_file(&self, name: &str, text: &str) -> Result<()> {
        Ok(replace_file(&self.directory.join(name), text, FileAccess::Public)?)
    }

    pub fn write_head(&self, settings: &RepositorySettings) -> Result<()> {
        self.replace_file("HEAD", &format!("ref: refs/heads/{}\n", settings.default_branch))
    }

    pub fn read_refs(&self) -> Result<RefMap> {
        let text = fs::read_to_string(self.directory.join("packed-refs"))?;
        let lines = text.lines().filter(|line| !line.starts_with('#'));
        Ok(lines
            .filter_map(|line| line.split_once(' '))
            .map(|(oid, name)| (name.into(), oid.into()))
            .collect())
    }

    /// Returns one oid per line.
    pub fn list_recent_ancestors<'a>(&self, oids: impl Iterator<Item = &'a String>) -> Result<String> {
        self.create_command("rev-list", &["--stdin", &format!("--max-count={MAX_ANCESTOR_COUNT}")])
            .with_input(oids.map(|oid| format!("{oid}\n")).collect())?
            .read_text(self.bar)
    }

    /// Fails unless every ref has its object.
    pub fn write_refs(&self, refs: &RefMap) -> Result<()> {
        let lookups = self
            .create_command("cat-file", &["--batch-check=%(objectname)", "--buffer"])
            .with_input(refs.values().map(|oid| format!("{oid}\n")).collect())?
            .read_text(self.bar)?;
        let missing_oid = lookups.lines().find_map(|line| line.strip_suffix(" missing"));
        ensure!(missing_oid.is_none(), "the pack lacks the object {}", missing_oid.unwrap_or_default());
        self.replace_file(
            "packed-refs",
            &refs.iter().map(|(name, oid)| format!("{oid} {name}\n")).collect::<String>(),
        )
    }

    /// Checks the hash and the links of every object in `pack`, and returns the path of its copy.
    pub fn add_pack(&self, pack: File) -> Result<PathBuf> {
        // The status 1 means that a link leads to an earlier pack.
        let output = self
            .create_command("index-pack", &["--stdin", "-v", "--check-self-contained-and-connected"])
            .with_input_file(pack)
            .allow_status(1)
            .read_text(self.bar)?;
        let hash = output.strip_prefix("pack\t").context("invalid output of git index-pack")?;
        let pack_directory = self.directory.join("objects/pack");
        File::open(&pack_directory)?.sync_all()?;
        Ok(pack_directory.join(format!("pack-{hash}.pack")))
    }

    /// Bounds the number of packs. The time follows the size of the small ones.
    pub fn merge_small_packs(&self) -> Result<()> {
        if list_packs(&self.directory.join("objects"))?.len() > MAX_PACK_COUNT {
            let options = ["-d", "-n", "--geometric=2", "--no-write-bitmap-index"];
            self.create_command("repack", &options).run_command(self.bar)?;
        }
        Ok(())
    }
}
