//! The golden bytes of log records, index values and the records of packs.

use refquorum_git::{EntryHeader, StoredEntry};
use refquorum_golden::{Samples, register_type};
use refquorum_types::{LogPosition, RepositoryId};

use crate::index::keys::{Extent, FileUsage, Location, Progress, RepositoryUsage, Schedule};
use crate::packs::Manifest;
use crate::record::{Damage, Header};

register_type!("record-header", Header);
register_type!("state-operation", (&'static [u8], Option<&'static [u8]>));
register_type!("progress", Progress);
register_type!("location", Location);
register_type!("extent", Extent);
register_type!("repository-usage", RepositoryUsage);
register_type!("file-usage", FileUsage);
register_type!("schedule", Schedule);
register_type!("damage", Damage);
register_type!("digest", (LogPosition, u128));
register_type!("change", (RepositoryId, u128));
register_type!("manifest", Manifest);
register_type!("pack-index-entry", (EntryHeader, u64));
register_type!("stored-entry", StoredEntry);

#[test]
fn matches_golden_bytes() {
    let samples = Samples::from_registry(&[], &[]);
    samples.check_file(env!("CARGO_MANIFEST_DIR"));
    // These occur only in peer messages, which the crate `cluster` covers.
    samples.check_sources("src", &["DiskSpace", "ObjectUsage", "OfferedPack"]);
}
