//! The trailer of a pack. It only detects damage, so its SHA-1 needs no collision detection.

use anyhow::{Result, ensure};
use aws_lc_rs::digest::{Context, SHA1_FOR_LEGACY_USE_ONLY, SHA256};
use refquorum_types::ObjectFormat;

pub(super) fn create_pack_hasher(object_format: ObjectFormat) -> Context {
    Context::new(match object_format {
        ObjectFormat::Sha1 => &SHA1_FOR_LEGACY_USE_ONLY,
        ObjectFormat::Sha256 => &SHA256,
    })
}

/// Verifies a pack whose length is unknown in advance.
pub(super) struct ChecksumVerifier {
    hasher: Context,
    /// The last bytes, which are not hashed because they may be the trailer.
    suffix: Vec<u8>,
}

impl ChecksumVerifier {
    pub fn new(object_format: ObjectFormat) -> Self {
        Self { hasher: create_pack_hasher(object_format), suffix: Vec::new() }
    }

    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.suffix.extend_from_slice(bytes);
        let length = self.suffix.len().saturating_sub(self.hasher.algorithm().output_len());
        self.hasher.update(self.suffix.drain(..length).as_slice());
    }

    pub fn check_trailer(self) -> Result<()> {
        ensure!(self.hasher.finish().as_ref() == self.suffix, "the received pack differs from its checksum");
        Ok(())
    }
}
