//! The list of a repository's packs, which one log record replaces atomically.

use std::collections::BTreeMap;
use std::ops::Range;

use refquorum_git::packed::{PackRanges, PackSize, SampleSpacing, SampledCommit};
use refquorum_types::{ObjectId, RefName};
use serde::{Deserialize, Serialize};

/// The hash seed, the tip, the length and the checksum of a segment.
pub type SegmentKey = (u64, ObjectId, u64, u32);
/// The hash seed and the trailer of a pack, which determine its files.
pub type PackKey = (u64, Vec<u8>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// An otherwise unused file number, so that no two manifests of a storage share it.
    pub version: u64,
    /// Keeps clients from choosing the blocks of their oids.
    pub hash_seed: u64,
    /// The branch whose history the segments are.
    pub branch: Option<RefName>,
    /// The generations, oldest first, starting with the segments. The links and the delta base of an object are in its
    /// own or an older pack. Of duplicates, the oldest counts.
    pub packs: Vec<PackRecord>,
    pub locators: Vec<LocatorRecord>,
    /// The bytes of each branch pack, by its data file, that a current or demoted segment has copied. The next
    /// collection removes them, as does a merge with that copy.
    #[serde(with = "refquorum_types::added_field")]
    pub promoted_bytes: BTreeMap<u64, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileRecord {
    pub number: u64,
    pub length: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackRecord {
    pub data: FileRecord,
    pub ranges: PackRanges,
    pub index: FileRecord,
    pub layout: IndexLayout,
    /// `None` unless the pack is a segment.
    pub tip: Option<ObjectId>,
    /// Empty unless the pack is a segment.
    pub commit_sample: Vec<SampledCommit>,
    /// Set for a segment that a fork has from its source, also after its demotion. A merge would copy it for each fork.
    #[serde(with = "refquorum_types::added_field")]
    pub is_linked: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexLayout {
    pub table: BlockTable,
    /// The CRC-32 of the remainder of the file, which has the checksums of the pack.
    pub checksums_crc32: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocatorRecord {
    pub file: FileRecord,
    pub table: BlockTable,
    /// The data files of the packs that it covers. Some may have been replaced since.
    pub packs: Vec<u64>,
    pub object_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockTable {
    pub home_block_count: u64,
    pub block_count: u64,
}

impl PackRecord {
    /// Identifies the files of a segment on any node. Two chains with equal keys have equal tips, and so equal objects.
    pub fn build_segment_key(&self, hash_seed: u64) -> Option<SegmentKey> {
        Some((hash_seed, self.tip?, self.data.length, self.layout.checksums_crc32))
    }

    pub fn get_size(&self) -> PackSize {
        PackSize { object_count: self.ranges.count_objects(), byte_count: self.data.length }
    }
}

impl Manifest {
    pub fn count_segments(&self) -> usize {
        self.packs.partition_point(|pack| pack.tip.is_some())
    }

    /// Returns the size of `pack` without its promoted bytes.
    pub fn get_counted_size(&self, pack: &PackRecord) -> PackSize {
        let promoted_bytes = self.promoted_bytes.get(&pack.data.number).copied().unwrap_or(0);
        PackSize { byte_count: pack.data.length.saturating_sub(promoted_bytes), ..pack.get_size() }
    }

    /// Turns the segments from `first_index` on into the oldest branch packs.
    pub fn demote_segments(&mut self, first_index: usize) {
        self.packs[first_index..]
            .iter_mut()
            .for_each(|pack| (pack.tip, pack.commit_sample) = (None, Vec::new()));
    }

    /// Reduces the sample of each segment to the spacing for its distance from the last tip.
    pub fn reduce_commit_samples(&mut self) {
        let last_commit = self.packs.iter().rev().find_map(|pack| pack.commit_sample.last());
        let tip_position = last_commit.map_or(0, |commit| commit.position);
        for pack in &mut self.packs {
            pack.commit_sample = SampleSpacing::STORED.select_commits(&pack.commit_sample, tip_position);
        }
    }

    /// Returns the length of each file by its number.
    pub fn list_files(&self) -> BTreeMap<u64, u64> {
        let files = self.packs.iter().flat_map(|pack| [pack.data, pack.index]);
        let files = files.chain(self.locators.iter().map(|locator| locator.file));
        files.map(|file| (file.number, file.length)).collect()
    }

    /// Returns the index of each pack by the number of its data file.
    pub fn map_pack_indexes(&self) -> BTreeMap<u64, usize> {
        self.packs.iter().enumerate().map(|(index, pack)| (pack.data.number, index)).collect()
    }

    /// Returns adjacent packs of one kind that fit into `max_size`, and of which the first is at most half.
    pub fn select_merge(&self, max_size: PackSize) -> Option<Range<usize>> {
        self.packs.iter().enumerate().filter(|(_, first)| !first.is_linked).find_map(|(start, first)| {
            let (mut end, mut total_size) = (start + 1, first.get_size());
            while let Some(next) = self
                .packs
                .get(end)
                .filter(|next| next.tip.is_some() == first.tip.is_some() && !next.is_linked)
                && let size = [total_size, next.get_size()].into_iter().sum::<PackSize>()
                && size.get_fraction(max_size) <= 1.0
            {
                (end, total_size) = (end + 1, size);
            }
            (2.0 * first.get_size().get_fraction(max_size) <= total_size.get_fraction(max_size))
                .then_some(start..end)
        })
    }
}
