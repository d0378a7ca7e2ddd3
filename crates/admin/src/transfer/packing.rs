//! Packs the objects of an import with `git pack-objects`.
//!
//! Its traversal uses one core and takes most of its time, so the objects of a large history are listed in parallel.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::Result;
use indicatif::ProgressBar;

use super::git::GitCommand;
use super::mirror::measure_packs;

const PACK_OPTIONS: [&str; 3] = ["--stdout", "--delta-base-offset", "--all-progress"];
/// The packs of a smaller source are traversed in one process.
const MIN_PARALLEL_SOURCE_SIZE: u64 = 8 << 20;
/// Each process also lists the whole tree of its first commit.
const MAX_PROCESS_COUNT: usize = 8;
/// Deltas are searched only if the loose objects exceed this fraction of the packs.
const MAX_LOOSE_SIZE_DIVISOR: u64 = 10;

pub(super) struct Packer<'a> {
    pub clone: &'a Path,
    pub bar: &'a ProgressBar,
}

impl Packer<'_> {
    /// `git pack-objects` ignores replacements, and the traversal must see the same links.
    fn create_command(&self, subcommand: &'static str, options: &[&str]) -> GitCommand {
        GitCommand::new(subcommand, options)
            .with_repository(self.clone)
            .with_setting("core.useReplaceRefs", "false")
    }

    /// Packs what `new_oids` reach, without the history of `remote_oids`, which the repository already has.
    pub fn create_pack<'a>(
        &self,
        new_oids: impl Iterator<Item = &'a str>,
        remote_oids: impl Iterator<Item = &'a String>,
    ) -> Result<File> {
        let mut revisions: String = new_oids.map(|oid| format!("{oid}\n")).collect();
        let lookups: String = remote_oids.map(|oid| format!("{oid}\n")).collect();
        if !lookups.is_empty() {
            let command = self.create_command("cat-file", &["--batch-check=%(objectname)", "--buffer"]);
            let lines = command.with_input(lookups)?.read_text(self.bar)?;
            revisions.extend(
                lines.lines().filter(|line| !line.ends_with(" missing")).map(|oid| format!("^{oid}\n")),
            );
        } else if self.is_large_and_packed()? {
            let command = self.create_command("pack-objects", &PACK_OPTIONS).with_argument("--window=0");
            return command.with_input_file(self.list_objects(revisions)?).write_output(self.bar);
        }
        let command = self.create_command("pack-objects", &PACK_OPTIONS).with_argument("--revs");
        command.with_input(revisions)?.write_output(self.bar)
    }

    fn is_large_and_packed(&self) -> Result<bool> {
        // A local clone uses the objects of its source.
        let alternates = fs::read_to_string(self.clone.join("objects/info/alternates")).unwrap_or_default();
        let directory = alternates.lines().last().map_or_else(|| self.clone.join("objects"), Into::into);
        let packed_size = measure_packs(&directory).unwrap_or(0);
        if packed_size < MIN_PARALLEL_SOURCE_SIZE {
            return Ok(false);
        }
        let mut loose_size = 0;
        for files in
            (0..=u8::MAX).filter_map(|prefix| fs::read_dir(directory.join(format!("{prefix:02x}"))).ok())
        {
            loose_size += files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum::<u64>();
        }
        Ok(loose_size <= packed_size / MAX_LOOSE_SIZE_DIVISOR)
    }

    /// Lists the objects that `tips` reach, some of them repeatedly.
    fn list_objects(&self, tips: String) -> Result<File> {
        let list_from_stdin = |options: &[&str], input: String| {
            self.create_command("rev-list", options).with_argument("--stdin").with_input(input)
        };
        let commits = list_from_stdin(&[], tips.clone())?.read_text(self.bar)?;
        let commits: Vec<_> = commits.lines().collect();
        let process_count =
            std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(MAX_PROCESS_COUNT);
        let slices =
            commits.chunks(commits.len().div_ceil(process_count).max(1)).map(|slice| slice.join("\n") + "\n");
        // A tip may also be a tag, a tree or a blob.
        let listings = std::thread::scope(|scope| {
            let list_slice =
                |input| list_from_stdin(&["--objects", "--no-walk=unsorted"], input)?.write_output(self.bar);
            let threads: Vec<_> =
                slices.chain([tips]).map(|input| scope.spawn(move || list_slice(input))).collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("a traversal panicked"))
                .collect::<Result<Vec<_>>>()
        })?;
        let mut output = tempfile::tempfile_in(self.clone)?;
        listings.into_iter().try_for_each(|mut listing| io::copy(&mut listing, &mut output).map(drop))?;
        output.rewind()?;
        Ok(output)
    }
}
