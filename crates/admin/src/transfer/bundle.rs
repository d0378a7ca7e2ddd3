//! Reads and writes Git bundles. `git bundle create` cannot write an incremental one that has every changed ref: it
//! omits the refs whose objects the prerequisites reach, and those with ambiguous names.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, SeekFrom, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use refquorum_types::ObjectFormat;

use super::generation::FileEntry;
use super::git::GitCommand;
use crate::client::{RefMap, RepositorySettings};

const BUNDLE_FILE: &str = "0.bundle";

/// Parses `OID NAME` into the name and the oid.
pub(super) fn parse_ref_line(line: &str) -> Result<(String, String)> {
    let (oid, name) = line.split_once(' ').with_context(|| format!("expected OID NAME, found {line:?}"))?;
    Ok((name.into(), oid.into()))
}

/// Returns the refs in the header, and moves the position of `bundle` from its start to its pack.
pub(super) fn read_bundle_header(mut bundle: &File) -> Result<RefMap> {
    let (mut reader, mut refs) = (BufReader::new(bundle), RefMap::new());
    loop {
        let mut line = String::new();
        ensure!(reader.read_line(&mut line)? > 0, "the bundle ends within its header");
        match line.trim_end_matches('\n') {
            "" => break,
            // The signature, a capability or a prerequisite.
            line if line.starts_with(['#', '@', '-']) => {}
            line => refs.extend([parse_ref_line(line)?]),
        }
    }
    refs.remove("HEAD");
    bundle.seek(SeekFrom::Start(reader.stream_position()?))?;
    Ok(refs)
}

/// The objects that `refs` reach in `clone`, except the history of `parent_refs`.
pub(super) struct BundleContents<'a> {
    pub clone: &'a Path,
    pub settings: &'a RepositorySettings,
    pub refs: &'a RefMap,
    pub parent_refs: &'a RefMap,
}

impl BundleContents<'_> {
    /// Writes no file if no ref has a new value.
    pub fn write_bundle(&self, directory: &Path, bar: &ProgressBar) -> Result<Option<FileEntry>> {
        let changed_refs: Vec<_> =
            self.refs.iter().filter(|(name, oid)| self.parent_refs.get(*name) != Some(oid)).collect();
        if changed_refs.is_empty() {
            return Ok(None);
        }
        let mut header = String::from(match self.settings.object_format {
            ObjectFormat::Sha1 => "# v2 git bundle\n",
            ObjectFormat::Sha256 => "# v3 git bundle\n@object-format=sha256\n",
        });
        let mut revisions = String::new();
        let parent_oids: BTreeSet<_> = self.parent_refs.values().collect();
        let lookups = GitCommand::new("cat-file", &["--batch-check=%(objectname) %(objecttype)", "--buffer"])
            .with_repository(self.clone)
            .with_input(parent_oids.iter().map(|oid| format!("{oid}\n")).collect())?
            .read_text(bar)?;
        // The clone lacks the values that no ref reaches any more.
        for (oid, kind) in
            lookups.lines().filter_map(|line| line.split_once(' ')).filter(|(_, kind)| *kind != "missing")
        {
            revisions += &format!("^{oid}\n");
            if kind == "commit" {
                header += &format!("-{oid} \n");
            }
        }
        for (name, oid) in changed_refs {
            revisions += &format!("{oid}\n");
            header += &format!("{oid} {name}\n");
            if name.strip_prefix("refs/heads/") == Some(&self.settings.default_branch) {
                header += &format!("{oid} HEAD\n");
            }
        }
        let options = ["--revs", "--thin", "--delta-base-offset", "--stdout", "--all-progress"];
        let command = GitCommand::new("pack-objects", &options).with_repository(self.clone);
        let mut pack = command.with_input(revisions)?.write_output(bar)?;
        let mut bundle = File::create_new(directory.join(BUNDLE_FILE))?;
        writeln!(bundle, "{header}")?;
        io::copy(&mut pack, &mut bundle)?;
        FileEntry::describe_file(directory, BUNDLE_FILE).map(Some)
    }
}
