//! Verifies and unpacks the objects in the bundles of a chain. Only one bundle is open at a time.

use std::cell::OnceCell;
use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::path::Path;

use anyhow::{Context, Result, bail};
use indicatif::ProgressBar;
use refquorum_git::object::parse_oid;
use refquorum_git::pack::read_pack_header;
use refquorum_git::{PackChain, PackChainBuilder};
use refquorum_types::{ObjectFormat, ObjectId};
use tempfile::TempDir;

use super::TransferArguments;
use super::bundle::read_bundle_header;
use super::generation::FileEntry;
use super::git::GitCommand;
use crate::client::RefMap;

pub(super) struct ChainObjects<'a> {
    /// Each bundle with its directory, in the order of the chain.
    pub bundles: Vec<(&'a Path, &'a FileEntry)>,
    pub object_format: ObjectFormat,
    pub transfer: &'a TransferArguments,
    pub bar: &'a ProgressBar,
}

/// Returns whether the bundles are invalid or incomplete, as opposed to a failure of a file system.
pub(super) fn is_verification_failure(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(refquorum_git::Error::is_client_error)
}

impl<'a> ChainObjects<'a> {
    /// Opens each bundle at the start of its pack.
    fn open_packs(&self) -> impl Iterator<Item = Result<File>> {
        self.bundles.iter().map(|(directory, entry)| {
            let bundle = entry.open_verified(directory)?;
            read_bundle_header(&bundle).map(|_| bundle)
        })
    }

    fn count_objects(&self) -> Result<u32> {
        self.bundles.iter().try_fold(0_u32, |total_count, (directory, entry)| {
            let read_count = || {
                let bundle = entry.open_file(directory)?;
                read_bundle_header(&bundle)?;
                anyhow::Ok(read_pack_header(&mut &bundle)?)
            };
            let object_count = read_count()
                .with_context(|| format!("invalid file {}", directory.join(&entry.name).display()))?;
            total_count.checked_add(object_count).context("the chain has 2^32 or more objects")
        })
    }

    fn index_objects(&self) -> Result<PackChain> {
        self.bar.set_message("verifying the objects");
        let work_directory = self.transfer.get_work_directory();
        let mut builder = PackChainBuilder::new(self.object_format, self.count_objects()?, &work_directory)
            .with_context(|| format!("cannot create a file in {}", work_directory.display()))?;
        self.open_packs().try_for_each(|pack| anyhow::Ok(builder.append_pack(&pack?)?))?;
        Ok(builder.index_objects()?)
    }

    fn parse_roots(&self, refs: &RefMap) -> Result<Vec<ObjectId>> {
        let parse_value = |(name, oid): (_, &String)| {
            parse_oid(self.object_format, oid.as_bytes())
                .with_context(|| format!("{name} has the invalid oid {oid:?}"))
        };
        refs.iter().map(parse_value).collect()
    }

    /// Hashes every object, and checks that none is missing that `refs` reach. With `is_exact`, there may be no other.
    pub fn verify_objects(&self, refs: &RefMap, is_exact: bool) -> Result<()> {
        let (chain, roots) = (self.index_objects()?, self.parse_roots(refs)?);
        if !is_exact {
            return Ok(chain.check_roots(&roots)?);
        }
        if let Some(oid) = chain.find_unreachable_object(&roots)? {
            bail!("no ref reaches the received object {oid}");
        }
        Ok(())
    }

    /// Returns a pack of exactly the objects that `refs` reach. With `is_exact`, the bundles are known to have no other.
    pub fn prepare_pack(&self, refs: &RefMap, is_exact: bool) -> Result<ExportedPack<'a>> {
        let (file, offset) = if is_exact && self.bundles.len() == 1 {
            let mut bundle = self.open_packs().next().expect("there is one bundle")?;
            let offset = bundle.stream_position()?;
            (bundle, offset)
        } else {
            let (chain, file) =
                (self.index_objects()?, tempfile::tempfile_in(self.transfer.get_work_directory())?);
            chain.write_reachable_objects(&self.parse_roots(refs)?, &file)?;
            (file, 0)
        };
        Ok(ExportedPack {
            file,
            offset,
            object_format: self.object_format,
            transfer: self.transfer,
            clone: OnceCell::new(),
        })
    }

    pub fn extract_objects(&self) -> Result<TempDir> {
        extract_packs(self.open_packs(), self.object_format, self.transfer, self.bar)
    }
}

/// Creates a bare repository with the objects of `packs` and without refs.
fn extract_packs(
    packs: impl IntoIterator<Item = Result<File>>,
    object_format: ObjectFormat,
    transfer: &TransferArguments,
    bar: &ProgressBar,
) -> Result<TempDir> {
    let clone = transfer.create_clone_directory()?;
    GitCommand::new("init", &["--bare", "--template=", "--object-format", object_format.as_str()])
        .with_repository(clone.path())
        .run_command(bar)?;
    for pack in packs {
        GitCommand::new("index-pack", &["--stdin", "--fix-thin", "-v"])
            .with_repository(clone.path())
            .with_input_file(pack?)
            .run_command(bar)?;
    }
    Ok(clone)
}

/// A self-contained pack at the end of an open file, which a pruning cannot remove.
pub(super) struct ExportedPack<'a> {
    file: File,
    offset: u64,
    object_format: ObjectFormat,
    transfer: &'a TransferArguments,
    clone: OnceCell<TempDir>,
}

impl ExportedPack<'_> {
    /// Returns the file at the start of the pack. All results share one position.
    pub fn open_pack(&self) -> Result<File> {
        let mut file = self.file.try_clone()?;
        file.seek(SeekFrom::Start(self.offset))?;
        Ok(file)
    }

    /// Returns a bare repository with the objects, which the first call creates.
    pub fn extract_objects(&self, bar: &ProgressBar) -> Result<&Path> {
        if let Some(clone) = self.clone.get() {
            return Ok(clone.path());
        }
        let clone = extract_packs([self.open_pack()], self.object_format, self.transfer, bar)?;
        Ok(self.clone.get_or_init(|| clone).path())
    }
}
