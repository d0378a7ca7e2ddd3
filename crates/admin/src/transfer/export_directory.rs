//! The layout of an export directory. `OWNER/NAME.json` describes a repository, whose objects and refs are in the
//! Git bundle `OWNER/NAME.bundle` or the bare repository `OWNER/NAME.bundle.git`. Git finds either by the first path.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use refquorum_config::{FileAccess, read_text, replace_file};
use refquorum_types::RepositoryName;
use serde::{Deserialize, Serialize};

use crate::client::{Policy, RepositorySettings};

const EXTENSIONS: [&str; 3] = [".json", ".bundle", ".bundle.git"];

/// What a bundle cannot express.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Metadata {
    #[serde(flatten)]
    pub settings: RepositorySettings,
    #[serde(flatten)]
    pub policy: Policy,
    /// False for a repository without refs, of which Git accepts no bundle.
    pub has_bundle: bool,
    /// The size of the pack with which the bare repository was created.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_size: Option<u64>,
}

pub(super) struct ExportFiles {
    metadata_file: PathBuf,
    pub bundle_file: PathBuf,
    /// If both exist after a crash, this one counts, as for `git clone`.
    pub mirror_directory: PathBuf,
}

impl ExportFiles {
    pub fn new(export_directory: &Path, name: &RepositoryName) -> Self {
        let [metadata_file, bundle_file, mirror_directory] =
            EXTENSIONS.map(|extension| export_directory.join(format!("{name}{extension}")));
        Self { metadata_file, bundle_file, mirror_directory }
    }

    pub fn get_owner_directory(&self) -> &Path {
        self.bundle_file.parent().expect("the owner is a directory")
    }

    pub fn read_metadata(&self) -> Result<Metadata> {
        serde_json::from_str(&read_text(&self.metadata_file)?)
            .with_context(|| format!("invalid file {}", self.metadata_file.display()))
    }

    /// A new file is synced only at the end of the export. If it is torn, the next export writes the repository again.
    pub fn write_metadata(&self, metadata: &Metadata) -> Result<()> {
        let text = serde_json::to_string(metadata)? + "\n";
        match self.metadata_file.try_exists()? {
            true => Ok(replace_file(&self.metadata_file, &text, FileAccess::Public)?),
            false => Ok(fs::write(&self.metadata_file, text)?),
        }
    }
}

/// Returns the sorted names that have any of their files.
pub(super) fn list_exported_names(export_directory: &Path) -> Result<Vec<RepositoryName>> {
    let mut names = Vec::new();
    for owner in fs::read_dir(export_directory)? {
        let owner = owner?;
        let owner_name = owner.file_name().to_string_lossy().into_owned();
        if !RepositoryName::is_valid_owner(&owner_name) || !owner.path().is_dir() {
            continue;
        }
        for file in fs::read_dir(owner.path())? {
            let path = format!("{owner_name}/{}", file?.file_name().to_string_lossy());
            let stem = EXTENSIONS.iter().find_map(|extension| path.strip_suffix(extension));
            names.extend(stem.and_then(|stem| RepositoryName::parse_str(stem).ok()));
        }
    }
    names.sort();
    names.dedup();
    Ok(names)
}
