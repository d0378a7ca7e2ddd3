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
use super::git::{GitCommand, format_revisions};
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

/// The objects that `refs` reach in `clone`, except the history of `exported_oids`.
pub(super) struct BundleContents<'a> {
    pub clone: &'a Path,
    pub settings: &'a RepositorySettings,
    pub refs: &'a RefMap,
    pub parent_refs: &'a RefMap,
    pub exported_oids: &'a BTreeSet<String>,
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
        let new_oids = changed_refs.iter().map(|(_, oid)| oid.as_str());
        let revisions = format_revisions(self.clone, new_oids, self.exported_oids.iter(), bar)?;
        let command = GitCommand::new("rev-list", &["--boundary", "--stdin"]).with_repository(self.clone);
        let commits = command.with_input(revisions.clone())?.read_text(bar)?;
        // A boundary commit has the syntax of a prerequisite.
        header.extend(commits.lines().filter(|line| line.starts_with('-')).map(|line| format!("{line} \n")));
        for (name, oid) in changed_refs {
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
