//! The validated packs of the pushes in progress that no attachment carries.
//!
//! Each replica downloads the whole pack, even if it has the new values, so that its insertion verifies every object
//! that the push has brought. A generated pack would omit the stored ones, and hold a list of its objects per replica.

use std::path::Path;
use std::sync::{Arc, Weak};

use foldhash::HashSet;
use parking_lot::Mutex;
use refquorum_git::{IndexedPack, Result, SpooledPeerPack};
use refquorum_types::{ObjectId, RepositoryId};
use serde::{Deserialize, Serialize};

pub(super) const PUSHED_PACK_PATH: &str = "/pushed-pack";
/// The prerequisites travel as haves, unless there are more.
const MAX_PREREQUISITE_COUNT: usize = 4096;

/// Random, so that it differs between the runs of a node.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PushedPackId(pub u64);

pub(crate) struct PushedPack {
    pub id: PushedPackId,
    pub(super) repository: RepositoryId,
    pub data: SpooledPeerPack,
    pub prerequisites: Vec<ObjectId>,
    /// The new ref values that are in the pack. This and `prerequisites` are empty above [`MAX_PREREQUISITE_COUNT`].
    pub(super) tips: HashSet<ObjectId>,
}

#[derive(Default)]
pub(crate) struct PushedPacks(Mutex<Vec<Weak<PushedPack>>>);

impl PushedPacks {
    /// Offers `pack` to the replicas until the result is dropped.
    pub fn register_pack(
        &self,
        id: PushedPackId,
        repository: &RepositoryId,
        pack: &IndexedPack,
        new_oids: &[ObjectId],
        temporary_directory: &Path,
    ) -> Result<Arc<PushedPack>> {
        let (mut prerequisites, mut tips) = (Vec::new(), HashSet::default());
        if pack.manifest.prerequisites.len() <= MAX_PREREQUISITE_COUNT {
            let new_oids: HashSet<_> = new_oids.iter().collect();
            prerequisites.clone_from(&pack.manifest.prerequisites);
            tips.extend(
                pack.manifest.entries.iter().map(|entry| entry.oid).filter(|oid| new_oids.contains(oid)),
            );
        }
        let data = SpooledPeerPack::from_pack(pack, temporary_directory)?;
        let pack = Arc::new(PushedPack { id, repository: repository.clone(), data, prerequisites, tips });
        let mut packs = self.0.lock();
        packs.retain(|other| other.strong_count() > 0);
        packs.push(Arc::downgrade(&pack));
        Ok(pack)
    }

    pub(super) fn find_pack(&self, is_match: impl Fn(&PushedPack) -> bool) -> Option<Arc<PushedPack>> {
        self.0.lock().iter().filter_map(Weak::upgrade).find(|pack| is_match(pack))
    }
}
