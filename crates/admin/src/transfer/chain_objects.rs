//! The verified bundles of a chain, and a temporary repository with their objects.

use std::cell::OnceCell;
use std::fs::File;
use std::path::Path;

use anyhow::Result;
use indicatif::ProgressBar;
use refquorum_types::ObjectFormat;
use tempfile::TempDir;

use super::TransferArguments;
use super::bundle::read_bundle_header;
use super::git::GitCommand;

pub(super) struct ChainObjects<'a> {
    /// In the order of the chain. A pruning cannot remove an open file.
    pub bundles: Vec<File>,
    object_format: ObjectFormat,
    transfer: &'a TransferArguments,
    clone: OnceCell<TempDir>,
}

impl<'a> ChainObjects<'a> {
    pub fn new(bundles: Vec<File>, object_format: ObjectFormat, transfer: &'a TransferArguments) -> Self {
        Self { bundles, object_format, transfer, clone: OnceCell::new() }
    }

    /// Returns a bare repository with the objects and without refs. The first call hashes every object.
    pub fn extract_objects(&self, bar: &ProgressBar) -> Result<&Path> {
        if let Some(clone) = self.clone.get() {
            return Ok(clone.path());
        }
        let clone = self.transfer.create_clone_directory()?;
        GitCommand::new("init", &["--bare", "--template=", "--object-format", self.object_format.as_str()])
            .with_repository(clone.path())
            .run_command(bar)?;
        for bundle in &self.bundles {
            read_bundle_header(bundle)?;
            GitCommand::new("index-pack", &["--stdin", "--fix-thin", "-v"])
                .with_repository(clone.path())
                .with_input_file(bundle.try_clone()?)
                .run_command(bar)?;
        }
        Ok(self.clone.get_or_init(|| clone).path())
    }
}
