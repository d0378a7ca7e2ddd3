//! Reads and writes Git bundles. `git bundle create` cannot write an incremental one that has every changed ref: it
//! omits the refs whose objects the prerequisites reach, and those with ambiguous names.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use refquorum_types::ObjectFormat;

use super::fetch::Fetch;
use super::generation::FileEntry;
use crate::client::RefMap;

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

/// The refs that differ from `parent_refs`, with the objects that `fetch` returns for them.
pub(super) struct BundleContents<'a> {
    pub fetch: Fetch<'a>,
    /// Without `refs/heads/`.
    pub default_branch: &'a str,
    pub refs: &'a RefMap,
    pub parent_refs: &'a RefMap,
}

impl BundleContents<'_> {
    /// Writes no file if no ref has a new value.
    pub fn write_bundle(&self, directory: &Path) -> Result<Option<FileEntry>> {
        let changed_refs: Vec<_> =
            self.refs.iter().filter(|(name, oid)| self.parent_refs.get(*name) != Some(oid)).collect();
        if changed_refs.is_empty() {
            return Ok(None);
        }
        let mut header = String::from(match self.fetch.object_format {
            ObjectFormat::Sha1 => "# v2 git bundle\n",
            ObjectFormat::Sha256 => "# v3 git bundle\n@object-format=sha256\n",
        });
        // The header precedes the pack, so it cannot list the exact boundary. The manifest's `parent` is authoritative.
        let default_ref = format!("refs/heads/{}", self.default_branch);
        let names = changed_refs.iter().map(|(name, _)| *name).chain([&default_ref]);
        let branches = names.filter(|name| name.starts_with("refs/heads/"));
        let prerequisites: BTreeSet<_> = branches.filter_map(|name| self.parent_refs.get(name)).collect();
        header.extend(prerequisites.iter().map(|oid| format!("-{oid} \n")));
        for &(name, oid) in &changed_refs {
            header += &format!("{oid} {name}\n");
            if *name == default_ref {
                header += &format!("{oid} HEAD\n");
            }
        }
        let entry = FileEntry::create_file(directory, BUNDLE_FILE, |output| {
            writeln!(output, "{header}")?;
            self.fetch.write_pack(&changed_refs.iter().map(|(_, oid)| *oid).collect(), output)
        });
        entry.map(Some)
    }
}
