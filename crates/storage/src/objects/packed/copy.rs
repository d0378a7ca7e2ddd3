//! Copies the files of packs to a replica that has none. Each prefix of one manifest's packs is closed under links and
//! delta bases, so a copy can end after any pack.

use std::io::{self, BufReader, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use refquorum_types::{ObjectId, RefName};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::MaintenanceSource;
use super::writer::{ManifestUpdate, update_locators};
use crate::SpaceUse;
use crate::objects::spool_writeback::GradualWriteback;
use crate::objects::{COPY_CHUNK_BYTES, ObjectStore};
use crate::pacing::Urgency;
use crate::packs::PackRecord;

const PART_BYTES: u64 = 16 << 20;

/// One pack of another replica.
#[derive(Clone, Serialize, Deserialize)]
pub struct OfferedPack {
    hash_seed: u64,
    branch: Option<RefName>,
    record: PackRecord,
}

impl OfferedPack {
    pub fn get_tip(&self) -> Option<ObjectId> {
        self.record.tip
    }

    pub fn list_parts(&self) -> Vec<PackPart> {
        let split_file = |(is_index, length): (bool, u64)| {
            let starts = (0..length).step_by(PART_BYTES as usize);
            starts.map(move |start| PackPart { is_index, bytes: start..length.min(start + PART_BYTES) })
        };
        [(false, self.record.data.length), (true, self.record.index.length)]
            .into_iter()
            .flat_map(split_file)
            .collect()
    }

    pub fn count_objects(&self) -> u64 {
        self.record.ranges.count_objects()
    }
}

/// A byte range of a pack or of its index. One stream is slower than a disk, so the parts travel in parallel.
#[derive(Clone, Serialize, Deserialize)]
pub struct PackPart {
    is_index: bool,
    bytes: Range<u64>,
}

/// The files of an [`OfferedPack`] while its parts arrive.
pub struct IncomingPack {
    pub offer: OfferedPack,
    data: NamedTempFile,
    index: NamedTempFile,
}

/// The verified files of an [`OfferedPack`].
pub struct ReceivedPack(IncomingPack);

/// The data files of the packs that one copy has installed.
#[derive(Default)]
pub struct InstalledPacks(Vec<u64>);

impl ObjectStore {
    /// Returns the packs, oldest first.
    pub fn offer_packs(&self) -> io::Result<Vec<OfferedPack>> {
        let manifest = &self.load_packs()?.manifest;
        let create_offer =
            |record| OfferedPack { hash_seed: manifest.hash_seed, branch: manifest.branch.clone(), record };
        Ok(manifest.packs.iter().cloned().map(create_offer).collect())
    }

    /// Fails if the pack has been replaced since the offer. Blocks.
    pub fn send_pack_part(
        &self,
        offer: &OfferedPack,
        part: &PackPart,
        output: &mut dyn Write,
    ) -> io::Result<()> {
        let (_pin, packs, PackRecord { data, index, .. }) =
            (self.register_pin([].into()), self.load_packs()?, &offer.record);
        let is_offered =
            |pack: &PackRecord| PackRecord { tip: offer.record.tip, ..pack.clone() } == offer.record;
        let pack_index = packs.manifest.packs.iter().position(is_offered);
        let pack_index =
            pack_index.ok_or_else(|| io::Error::other(format!("pack {} has been replaced", data.number)))?;
        if part.bytes.end > if part.is_index { index.length } else { data.length } {
            return Err(io::Error::other(format!("pack {} has no bytes {:?}", data.number, part.bytes)));
        }
        if part.is_index {
            return visit_chunks(part.bytes.clone(), |offset, chunk| {
                self.engine.data_files.read_data(index.number, offset, chunk)?;
                output.write_all(chunk)
            });
        }
        let is_intact = packs.copy_bytes(pack_index, part.bytes.clone(), |chunk| output.write_all(chunk))?;
        is_intact.then_some(()).ok_or_else(|| io::Error::other(format!("pack {} is damaged", data.number)))
    }

    pub fn create_incoming_pack(&self, offer: OfferedPack) -> io::Result<IncomingPack> {
        let spool = &self.engine.directory.spool;
        Ok(IncomingPack { offer, data: NamedTempFile::new_in(spool)?, index: NamedTempFile::new_in(spool)? })
    }

    /// Reads the output of [`Self::send_pack_part`]. Blocks.
    pub fn receive_pack_part(
        &self,
        pack: &IncomingPack,
        part: &PackPart,
        input: &mut dyn Read,
    ) -> io::Result<()> {
        let file = if part.is_index { &pack.index } else { &pack.data }.as_file();
        let mut writeback = GradualWriteback::new(file, &self.engine.log, part.bytes.start);
        visit_chunks(part.bytes.clone(), |offset, chunk| {
            input.read_exact(chunk)?;
            file.write_all_at(chunk, offset)?;
            writeback.write_chunks_before(offset + chunk.len() as u64)
        })
    }

    /// Verifies the hash of the pack and the checksums of its index. Blocks.
    pub fn verify_incoming_pack(&self, pack: IncomingPack) -> io::Result<ReceivedPack> {
        let (record, hash_kind) = (&pack.offer.record, self.repository.get_object_format().to_hash_kind());
        let (mut hasher, mut trailer) = (gix_hash::hasher(hash_kind), hash_kind.null());
        let content_length = record.data.length.saturating_sub(hash_kind.len_in_bytes() as u64);
        visit_chunks(0..content_length, |offset, chunk| {
            pack.data.as_file().read_exact_at(chunk, offset).map(|()| hasher.update(chunk))
        })?;
        pack.data.as_file().read_exact_at(trailer.as_mut_slice(), content_length)?;
        if hasher.try_finalize().ok() != Some(trailer) {
            let file = record.data.number;
            return Err(io::Error::other(format!(
                "the copy of pack {file} does not have the hash {trailer}"
            )));
        }
        record
            .verify_index(&mut BufReader::with_capacity(COPY_CHUNK_BYTES as usize, pack.index.as_file()))?;
        Ok(ReceivedPack(pack))
    }

    /// Appends `pack`, which must follow the `installed` ones in their offer. Fails unless the repository has exactly
    /// those packs. Blocks.
    pub fn install_pack(
        &self,
        ReceivedPack(pack): ReceivedPack,
        mut installed: InstalledPacks,
    ) -> io::Result<InstalledPacks> {
        // A collection in progress does not know the links of the new pack.
        let _collection_guard = self.collection_lock.lock();
        let (_guard, source) =
            (self.maintenance_lock.lock(), MaintenanceSource::new(self, Urgency::Requested));
        let mut update = ManifestUpdate::begin_update(&source, SpaceUse::Maintenance)?;
        if !update.manifest.packs.iter().map(|pack| &pack.data.number).eq(&installed.0) {
            return Err(io::Error::other("the local packs have changed during the copy"));
        }
        let OfferedPack { hash_seed, branch, record } = pack.offer;
        let (data, index) = (update.adopt_file(pack.data)?, update.adopt_file(pack.index)?);
        (update.manifest.hash_seed, update.manifest.branch) = (hash_seed, branch);
        update.manifest.packs.push(PackRecord { data, index, ..record });
        self.schedule_collection();
        update.commit_update()?;
        installed.0.push(data.number);
        Ok(installed)
    }

    /// Must follow the last [`Self::install_pack`], or lookups probe every pack until the next packing. Blocks.
    pub fn locate_packs(&self) -> io::Result<()> {
        let _guard = self.maintenance_lock.lock();
        update_locators(&MaintenanceSource::new(self, Urgency::Requested))
    }
}

/// Passes the offset of each chunk of `bytes`, and a buffer of its length, to `visit_chunk`.
fn visit_chunks(
    bytes: Range<u64>,
    mut visit_chunk: impl FnMut(u64, &mut [u8]) -> io::Result<()>,
) -> io::Result<()> {
    let (mut buffer, end) = (vec![0; COPY_CHUNK_BYTES as usize], bytes.end);
    bytes.step_by(buffer.len()).try_for_each(|offset| {
        visit_chunk(offset, &mut buffer[..(end - offset).min(COPY_CHUNK_BYTES) as usize])
    })
}
