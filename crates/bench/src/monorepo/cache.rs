//! The large repository on disk: its thin packs, its snapshot and, on demand, a bare Git repository.

use std::fmt;
use std::fs::File;
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use aws_lc_rs::digest::{self, SHA1_FOR_LEGACY_USE_ONLY};
use refquorum_git::pack::{PACK_HEADER_LENGTH, encode_pack_header, read_pack_header};
use refquorum_types::ObjectId;
use tempfile::TempDir;

use super::large::COMMITS_PER_PACK;
use super::snapshot::Snapshot;
use super::{OID_LENGTH, create_pack_writer, finish_pack, format_agent_ref};
use crate::ref_table::MAIN_REF;
use crate::stock::{configure_repository, repack_repository, run_git, run_git_with_input};

/// Part of the name of a cache entry and of its repository. It increases when the generated data changes.
const GENERATOR_VERSION: u32 = 1;
const SNAPSHOT_FILE_NAME: &str = "snapshot";

/// Everything that determines the history of a large repository.
#[derive(Clone, Copy)]
pub struct LargeParameters {
    pub seed: u64,
    pub file_count: usize,
    pub commit_count: usize,
}

impl fmt::Display for LargeParameters {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(output, "large-v{GENERATOR_VERSION}-{}-{}-{}", self.seed, self.file_count, self.commit_count)
    }
}

pub struct CachedRepository {
    pub directory: PathBuf,
    pub snapshot: Snapshot,
    parameters: LargeParameters,
}

fn get_pack_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("{index:04}.pack"))
}

/// Unless `directory` exists, calls `fill_directory` with a temporary one and renames that.
fn create_directory_once(directory: &Path, fill_directory: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    if directory.exists() {
        return Ok(());
    }
    eprintln!("generating {}", directory.display());
    let parent = directory.parent().context("the path has no parent")?;
    let create_directory = || {
        std::fs::create_dir_all(parent)?;
        let temporary = TempDir::with_prefix_in("incomplete-", parent)?;
        fill_directory(temporary.path())?;
        // A concurrent process can have created the same content.
        std::fs::rename(temporary.path(), directory)
            .or_else(|error| directory.exists().then_some(()).ok_or(error))?;
        anyhow::Ok(())
    };
    create_directory().with_context(|| format!("cannot create {}", directory.display()))
}

impl CachedRepository {
    pub fn open_or_generate(cache_directory: &Path, parameters: LargeParameters) -> Result<Self> {
        let directory = cache_directory.join(parameters.to_string());
        create_directory_once(&directory, |output_directory| {
            let write_pack =
                |index, pack: &[u8]| Ok(std::fs::write(get_pack_path(output_directory, index), pack)?);
            let snapshot = parameters.generate_history(write_pack)?;
            Ok(std::fs::write(output_directory.join(SNAPSHOT_FILE_NAME), snapshot.encode_snapshot()?)?)
        })?;
        let path = directory.join(SNAPSHOT_FILE_NAME);
        let read_snapshot = || Snapshot::decode_snapshot(&std::fs::read(&path)?);
        let snapshot = read_snapshot().with_context(|| {
            format!("cannot read {}; delete its directory to generate it again", path.display())
        })?;
        Ok(Self { directory, snapshot, parameters })
    }

    /// Returns the thin pack that moves main to `snapshot.pack_tips[index]`.
    pub fn read_pack(&self, index: usize) -> Result<Vec<u8>> {
        let path = get_pack_path(&self.directory, index);
        std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Creates a bare repository with the first `pack_count` packs of the history, and the entries of `extra_pack`.
    fn create_git_repository(&self, repository: &Path, pack_count: usize, extra_pack: Vec<u8>) -> Result<()> {
        let options = ["--bare", "--ref-format=reftable", "--object-format=sha1", "--initial-branch=main"];
        run_git(repository, None, &[&["init"], &options[..]].concat())?;
        configure_repository(repository)?;
        let mut object_count = read_pack_header(&mut &extra_pack[..])?;
        for index in 0..pack_count {
            object_count +=
                read_pack_header(&mut BufReader::new(File::open(get_pack_path(&self.directory, index))?))?;
        }
        let packs = (0..pack_count).map(|index| self.read_pack(index)).chain([Ok(extra_pack)]);
        run_git_with_input(repository, &["index-pack", "--stdin"], |input| {
            concatenate_packs(packs, object_count, input)
        })?;
        let tip = self.snapshot.pack_tips[pack_count - 1].to_string();
        run_git(repository, None, &["update-ref", MAIN_REF, &tip]).map(drop)
    }

    /// Returns the path of a bare Git repository with main and `branch_count` agent branches, in one pack with
    /// bitmaps and a commit graph.
    pub fn prepare_git_repository(&self, branch_count: usize) -> Result<PathBuf> {
        let path = self.directory.join(format!("{branch_count}-branches.git"));
        create_directory_once(&path, |repository| {
            let (monorepo, mut writer) = (self.parameters.create_monorepo(), create_pack_writer());
            let mut commands = String::new();
            for number in 0..branch_count {
                let commit = monorepo.build_branch_commit(&self.snapshot.fork_points, number, &mut writer);
                commands += &format!("create {} {}\n", format_agent_ref(number), commit.oid);
            }
            self.create_git_repository(repository, self.snapshot.pack_tips.len(), finish_pack(writer))?;
            run_git_with_input(repository, &["update-ref", "--stdin"], |input| {
                Ok(input.write_all(commands.as_bytes())?)
            })?;
            repack_repository(repository)
        })?;
        Ok(path)
    }

    /// Returns the path of a bare Git repository that lacks at least the last `distance` commits or has only the
    /// root commit, its value of main, and the number of commits that it lacks.
    pub fn prepare_old_clone(&self, distance: usize) -> Result<(PathBuf, ObjectId, usize)> {
        let pack_index = self.parameters.commit_count.saturating_sub(distance + 1) / COMMITS_PER_PACK;
        let commit_count = 1 + pack_index * COMMITS_PER_PACK;
        let path = self.directory.join(format!("{commit_count}-commits.git"));
        create_directory_once(&path, |repository| {
            self.create_git_repository(repository, pack_index + 1, finish_pack(create_pack_writer()))
        })?;
        Ok((path, self.snapshot.pack_tips[pack_index], self.parameters.commit_count - commit_count))
    }
}

/// Writes one pack with the entries of `packs`, which are `object_count` in total.
fn concatenate_packs(
    packs: impl Iterator<Item = Result<Vec<u8>>>,
    object_count: u32,
    output: &mut impl Write,
) -> Result<()> {
    let mut hasher = digest::Context::new(&SHA1_FOR_LEGACY_USE_ONLY);
    let mut write_bytes = |bytes: &[u8]| {
        hasher.update(bytes);
        output.write_all(bytes)
    };
    write_bytes(&encode_pack_header(object_count))?;
    for pack in packs {
        let pack = pack?;
        let entries = pack.get(PACK_HEADER_LENGTH..pack.len().saturating_sub(OID_LENGTH));
        write_bytes(entries.context("a cached pack is truncated")?)?;
    }
    Ok(output.write_all(hasher.finish().as_ref())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caches_a_history_that_git_accepts() {
        let directory = tempfile::tempdir().unwrap();
        let parameters = LargeParameters { seed: 1, file_count: 28_000, commit_count: 400 };
        let cached = CachedRepository::open_or_generate(directory.path(), parameters).unwrap();
        let repository = cached.prepare_git_repository(30).unwrap();
        let run_command =
            |line: &str| run_git(&repository, None, &line.split(' ').collect::<Vec<_>>()).unwrap();
        run_command("fsck --strict");
        let count_objects =
            |options: &str| run_command(&format!("rev-list --count {options}")).parse::<u32>().unwrap();
        assert_eq!((count_objects("main"), count_objects("--all")), (400, 430));
        assert!(count_objects("--merges main") > 10);
        let dates = run_command("log --format=%at-%ct main");
        assert!(dates.lines().filter(|line| line[..10] != line[11..]).count() > 10, "no rebased commits");
        assert_eq!(
            count_objects("--objects --filter=blob:none main"),
            cached.snapshot.get_tip().commit_and_tree_count
        );
        for ancestor in [&cached.snapshot.ancestors[2], cached.snapshot.ancestors.last().unwrap()] {
            assert_eq!(count_objects(&ancestor.oid.to_string()), ancestor.commit_count as u32);
            assert_eq!(count_objects(&format!("--objects {}", ancestor.oid)), ancestor.object_count);
        }

        let path = cached.directory.join(SNAPSHOT_FILE_NAME);
        std::fs::write(&path, &std::fs::read(&path).unwrap()[1..]).unwrap();
        let error = CachedRepository::open_or_generate(directory.path(), parameters).err().unwrap();
        assert!(format!("{error:#}").contains("checksum"), "{error:#}");
    }
}
