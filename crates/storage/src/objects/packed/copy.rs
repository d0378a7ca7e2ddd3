//! Copies the files of packs to a new replica. Each prefix of one manifest's packs is closed under links and
//! delta bases, so a copy can end or resume after any pack.

use std::io::{self, Read, Write};

use refquorum_git::TemporaryFile;
use refquorum_types::{ObjectId, RefName};
use serde::{Deserialize, Serialize};

use super::MaintenanceSource;
use super::writer::{ManifestUpdate, update_locators};
use crate::SpaceUse;
use crate::objects::{COPY_CHUNK_BYTES, ObjectStore};
use crate::pacing::Urgency;
use crate::packs::{PackKey, PackRecord, PackSet};

/// One pack of another replica.
#[derive(Clone, Serialize, Deserialize)]
pub struct OfferedPack {
    hash_seed: u64,
    branch: Option<RefName>,
    record: PackRecord,
    /// See [`crate::packs::Manifest::promoted_bytes`].
    #[serde(with = "refquorum_types::added_field")]
    promoted_bytes: Option<u64>,
    /// The hash at the end of the pack. Only [`ObjectStore::offer_resumable_packs`] reads it.
    #[serde(with = "refquorum_types::added_field")]
    trailer: Vec<u8>,
}

impl OfferedPack {
    pub fn get_tip(&self) -> Option<ObjectId> {
        self.record.tip
    }

    pub fn count_objects(&self) -> u64 {
        self.record.ranges.count_objects()
    }
}

/// The verified files of an [`OfferedPack`].
pub struct ReceivedPack {
    offer: OfferedPack,
    data: TemporaryFile,
    index: TemporaryFile,
}

/// The data files of the packs that one copy has installed.
#[derive(Default)]
pub struct InstalledPacks(Vec<u64>);

impl InstalledPacks {
    pub fn count_packs(&self) -> usize {
        self.0.len()
    }
}

impl ObjectStore {
    /// Returns the packs, oldest first.
    pub fn offer_packs(&self) -> io::Result<Vec<OfferedPack>> {
        let manifest = &self.load_packs()?.manifest;
        let create_offer = |record: PackRecord| OfferedPack {
            hash_seed: manifest.hash_seed,
            branch: manifest.branch.clone(),
            promoted_bytes: manifest.promoted_bytes.get(&record.data.number).copied(),
            record,
            trailer: Vec::new(),
        };
        Ok(manifest.packs.iter().cloned().map(create_offer).collect())
    }

    /// Like [`Self::offer_packs`], for [`Self::find_installed_packs`]. Blocks for one read per pack.
    pub fn offer_resumable_packs(&self) -> io::Result<Vec<OfferedPack>> {
        let (_pin, mut offers) = (self.register_pin([].into()), self.offer_packs()?);
        for offer in &mut offers {
            offer.trailer = self.read_trailer(&offer.record)?;
        }
        Ok(offers)
    }

    fn read_trailer(&self, PackRecord { data, .. }: &PackRecord) -> io::Result<Vec<u8>> {
        let mut trailer = vec![0; self.repository.get_object_format().to_hash_kind().len_in_bytes()];
        let offset = data.length.saturating_sub(trailer.len() as u64);
        self.engine.data_files.read_data(data.number, offset, &mut trailer).map(|()| trailer)
    }

    pub fn has_packs(&self) -> io::Result<bool> {
        Ok(self.load_packs()?.count_packs() > 0)
    }

    /// Returns the local packs if they are a prefix of `offers`, as after an interrupted copy. Blocks.
    pub fn find_installed_packs(&self, offers: &[OfferedPack]) -> io::Result<Option<InstalledPacks>> {
        let local_packs = self.offer_resumable_packs()?;
        let is_equal = |(local, offer): (&OfferedPack, &OfferedPack)| {
            (local.hash_seed, local.record.tip, &local.trailer)
                == (offer.hash_seed, offer.record.tip, &offer.trailer)
        };
        let is_prefix = local_packs.len() <= offers.len() && local_packs.iter().zip(offers).all(is_equal);
        Ok(is_prefix
            .then(|| InstalledPacks(local_packs.iter().map(|local| local.record.data.number).collect())))
    }

    /// Writes a pack and then its index. Fails if the pack has been replaced since the offer. Blocks.
    pub fn send_pack_files(&self, offer: &OfferedPack, output: &mut dyn Write) -> io::Result<()> {
        let (_pin, packs, PackRecord { data, index, .. }) =
            (self.register_pin([].into()), self.load_packs()?, &offer.record);
        let is_offered =
            |pack: &PackRecord| PackRecord { tip: offer.record.tip, ..pack.clone() } == offer.record;
        let pack_index = packs.manifest.packs.iter().position(is_offered);
        let pack_index =
            pack_index.ok_or_else(|| io::Error::other(format!("pack {} has been replaced", data.number)))?;
        if !packs.copy_bytes(pack_index, 0..data.length, |chunk| output.write_all(chunk))? {
            return Err(io::Error::other(format!("pack {} is damaged", data.number)));
        }
        let mut buffer = vec![0; COPY_CHUNK_BYTES as usize];
        (0..index.length).step_by(buffer.len()).try_for_each(|offset| {
            let chunk = &mut buffer[..(index.length - offset).min(COPY_CHUNK_BYTES) as usize];
            self.engine
                .data_files
                .read_data(index.number, offset, chunk)
                .and_then(|()| output.write_all(chunk))
        })
    }

    /// Reads the output of [`Self::send_pack_files`], and verifies the hash of the pack and the checksums of its index.
    pub fn receive_pack_files(&self, offer: OfferedPack, input: &mut dyn Read) -> io::Result<ReceivedPack> {
        let (spool, hash_kind) =
            (&self.engine.directory.spool, self.repository.get_object_format().to_hash_kind());
        let (mut data, mut index) = (TemporaryFile::create_file(spool)?, TemporaryFile::create_file(spool)?);
        let (mut hasher, mut trailer) = (gix_hash::hasher(hash_kind), hash_kind.null());
        let content_length = offer.record.data.length.saturating_sub(hash_kind.len_in_bytes() as u64);
        let mut buffer = vec![0; COPY_CHUNK_BYTES as usize];
        for offset in (0..content_length).step_by(buffer.len()) {
            let chunk = &mut buffer[..(content_length - offset).min(COPY_CHUNK_BYTES) as usize];
            input.read_exact(chunk)?;
            hasher.update(chunk);
            data.write_all(chunk)?;
        }
        input.read_exact(trailer.as_mut_slice())?;
        data.write_all(trailer.as_bytes())?;
        if hasher.try_finalize().ok() != Some(trailer) {
            return Err(io::Error::other(format!(
                "the copy of pack {} does not have the hash {trailer}",
                offer.record.data.number
            )));
        }
        let mut output = io::BufWriter::with_capacity(buffer.len(), &mut index);
        offer.record.copy_index(input, &mut output)?;
        output.into_inner()?;
        Ok(ReceivedPack { offer, data, index })
    }

    /// Appends `pack`, which must follow the `installed` ones in their offer. Fails unless the repository has exactly
    /// those packs. Blocks.
    pub fn install_pack(
        &self,
        pack: ReceivedPack,
        mut installed: InstalledPacks,
    ) -> io::Result<InstalledPacks> {
        let (_guard, source) =
            (self.maintenance_lock.lock(), MaintenanceSource::new(self, Urgency::Requested));
        let mut update = ManifestUpdate::begin_update(&source, SpaceUse::Maintenance)?;
        if !update.manifest.packs.iter().map(|pack| &pack.data.number).eq(&installed.0) {
            return Err(io::Error::other("the local packs have changed during the copy"));
        }
        let key = pack.offer.build_key();
        let OfferedPack { hash_seed, branch, record, promoted_bytes, .. } = pack.offer;
        let (data, index) = (update.adopt_file(pack.data)?, update.adopt_file(pack.index)?);
        (update.manifest.hash_seed, update.manifest.branch) = (hash_seed, branch);
        update.manifest.packs.push(PackRecord { data, index, ..record });
        update.manifest.promoted_bytes.extend(promoted_bytes.map(|byte_count| (data.number, byte_count)));
        self.schedule_collection();
        update.commit_update()?;
        installed.0.push(data.number);
        self.engine.stores.pack_owners.insert(key, self.repository.clone());
        update_locators(&source).map(|()| installed)
    }
}

impl OfferedPack {
    /// Returns whether a fork has the pack from its source. A forced update may have demoted it since.
    pub fn is_linked(&self) -> bool {
        self.record.is_linked
    }

    /// The repositories that share a pack have the same seed.
    pub fn get_hash_seed(&self) -> u64 {
        self.hash_seed
    }

    fn build_key(&self) -> PackKey {
        (self.hash_seed, self.trailer.clone())
    }
}

impl ObjectStore {
    /// Links the first of `offers`, as far as an earlier copy has installed the same packs in another repository.
    /// Returns `None` if this repository has a pack. Blocks.
    pub fn link_offered_packs(&self, offers: &[OfferedPack]) -> io::Result<Option<InstalledPacks>> {
        if self.has_packs()? {
            return Ok(None);
        }
        let owners = &self.engine.stores.pack_owners;
        for donor in offers.iter().rev().filter_map(|offer| owners.get(&offer.build_key())) {
            let donor = Self::open_store(&self.engine, &donor);
            let select_packs = |packs: &PackSet| {
                let mut selected = Vec::new();
                for (local, offer) in packs.manifest.packs.iter().zip(offers) {
                    let PackRecord { data, index, ranges, layout, .. } = &offer.record;
                    if (local.data.length, local.index.length) != (data.length, index.length)
                        || (&local.ranges, &local.layout) != (ranges, layout)
                        || (packs.manifest.hash_seed, donor.read_trailer(local)?) != offer.build_key()
                    {
                        break;
                    }
                    // Each repository demotes a segment by itself, so the tip is that of the offer.
                    let record = PackRecord { data: local.data, index: local.index, ..offer.record.clone() };
                    selected.push((record, offer.promoted_bytes));
                }
                Ok(selected)
            };
            if donor.check_intact().is_ok()
                && let Some((records, _pin)) =
                    self.link_packs(&donor, offers[0].branch.clone(), select_packs)?
            {
                for offer in &offers[..records.len()] {
                    owners.insert(offer.build_key(), self.repository.clone());
                }
                return Ok(Some(InstalledPacks(records.iter().map(|record| record.data.number).collect())));
            }
        }
        Ok(Some(InstalledPacks::default()))
    }
}
