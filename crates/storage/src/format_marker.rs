//! Raises the disk format of an open storage.

use std::io;

use refquorum_types::ClusterVersion;

use crate::Storage;
use crate::directory::Format;

impl Storage {
    /// Returns once no release that lacks `version` can open the directory. It never lowers the format.
    pub fn raise_format(&self, ClusterVersion(version): ClusterVersion) -> io::Result<()> {
        let mut format = self.engine.format.lock();
        if format.version < version {
            self.engine.directory.write_format(Format { version, ..*format })?;
            format.version = version;
            tracing::info!(version, "raised the disk format for the cluster version");
        }
        Ok(())
    }
}
