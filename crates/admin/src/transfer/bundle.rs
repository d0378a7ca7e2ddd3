//! Reads and writes Git bundles without prerequisites, as `gitformat-bundle` specifies them.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use refquorum_types::ObjectFormat;

use crate::client::{RefMap, RepositorySettings};

const SHA256_CAPABILITY: &str = "@object-format=sha256";

pub(super) struct Bundle {
    pub refs: RefMap,
    pub object_format: ObjectFormat,
    /// Positioned at the start of the pack.
    pub pack: File,
}

impl Bundle {
    pub fn open_file(path: &Path) -> Result<Self> {
        let mut reader = BufReader::new(File::open(path)?);
        let (mut refs, mut object_format) = (RefMap::new(), ObjectFormat::Sha1);
        let mut lines = reader.by_ref().lines();
        let mut read_line = || lines.next().transpose()?.context("the header of the bundle is truncated");
        ensure!(["# v2 git bundle", "# v3 git bundle"].contains(&&*read_line()?), "the file is not a bundle");
        loop {
            let line = read_line()?;
            match (line.as_str(), line.split_once(' ')) {
                ("", _) => break,
                (SHA256_CAPABILITY, _) => object_format = ObjectFormat::Sha256,
                ("@object-format=sha1", _) | (_, Some((_, "HEAD"))) => {}
                (_, Some((oid, name))) if !oid.starts_with(['-', '@']) => {
                    _ = refs.insert(name.into(), oid.into())
                }
                _ => bail!("the bundle has a prerequisite or an unknown capability"),
            }
        }
        let offset = reader.stream_position()?;
        let mut pack = reader.into_inner();
        pack.seek(io::SeekFrom::Start(offset))?;
        Ok(Self { refs, object_format, pack })
    }

    /// Fails unless the pack ends with its checksum.
    pub fn verify_checksum(&mut self) -> Result<()> {
        let (kind, offset) = (self.object_format.to_hash_kind(), self.pack.stream_position()?);
        let data_size = self.pack.metadata()?.len().saturating_sub(offset + kind.len_in_bytes() as u64);
        let mut writer = gix_hash::io::Write::new(io::sink(), kind);
        io::copy(&mut BufReader::with_capacity(1 << 16, (&self.pack).take(data_size)), &mut writer)?;
        let mut trailer = Vec::new();
        self.pack.read_to_end(&mut trailer)?;
        ensure!(writer.hash.try_finalize()?.as_slice() == trailer, "the bundle is truncated or damaged");
        self.pack.seek(io::SeekFrom::Start(offset))?;
        Ok(())
    }
}

/// Replaces `path` atomically. The caller syncs its directory.
pub(super) fn write_bundle(
    path: &Path,
    settings: &RepositorySettings,
    refs: &RefMap,
    mut pack: impl Read,
) -> Result<()> {
    let file = tempfile::Builder::new()
        .permissions(std::os::unix::fs::PermissionsExt::from_mode(0o666))
        .tempfile_in(path.parent().expect("the owner is a directory"))?;
    let mut writer = BufWriter::new(file.as_file());
    match settings.object_format {
        ObjectFormat::Sha1 => writeln!(writer, "# v2 git bundle")?,
        ObjectFormat::Sha256 => writeln!(writer, "# v3 git bundle\n{SHA256_CAPABILITY}")?,
    }
    refs.iter().try_for_each(|(name, oid)| writeln!(writer, "{oid} {name}"))?;
    if let Some(oid) = refs.get(&format!("refs/heads/{}", settings.default_branch)) {
        writeln!(writer, "{oid} HEAD")?;
    }
    writeln!(writer)?;
    io::copy(&mut pack, &mut writer)?;
    writer.into_inner().map_err(io::Error::from)?.sync_all()?;
    file.persist(path)?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use refquorum_git::PackWriter;

    use super::*;

    #[test]
    fn reads_a_written_bundle_and_rejects_each_truncation() {
        let directory = tempfile::tempdir().unwrap();
        let (path, object_format) = (directory.path().join("bundle"), ObjectFormat::Sha256);
        let settings = RepositorySettings { default_branch: "main".into(), object_format };
        let refs = RefMap::from([("refs/heads/main".into(), "1".repeat(64))]);
        write_bundle(&path, &settings, &refs, &PackWriter::new(object_format).finish_pack().unwrap()[..])
            .unwrap();
        let read_refs =
            || Bundle::open_file(&path).and_then(|mut bundle| bundle.verify_checksum().map(|()| bundle.refs));
        assert_eq!(read_refs().unwrap(), refs);
        let file = File::options().write(true).open(&path).unwrap();
        for size in (0..file.metadata().unwrap().len()).rev() {
            file.set_len(size).unwrap();
            assert!(read_refs().is_err(), "size={size}");
        }
    }
}
