//! Caches the `.have` lines of push advertisements.

use std::sync::Arc;

use parking_lot::Mutex;
use refquorum_cluster::Repository;
use refquorum_git::object::Commit;
use refquorum_git::receive_pack::{HaveList, PackedHaveList};
use refquorum_types::ObjectId;

use crate::budget::Reservation;
use crate::error::Result;
use crate::state::Server;

/// The list follows this many new commits without a blocking thread.
const MAX_INLINE_COMMIT_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct HaveCache {
    list: Mutex<Option<(Arc<HaveList>, Reservation)>>,
    packed_list: Mutex<Option<(Arc<PackedHaveList>, Reservation)>>,
    update_lock: tokio::sync::Mutex<()>,
}

impl HaveCache {
    pub fn get_cached_list(&self) -> Option<Arc<HaveList>> {
        self.list.lock().as_ref().map(|(list, _)| list.clone())
    }

    pub fn get_packed_list(
        &self,
        server: &Server,
        repository: &Repository,
    ) -> Result<Option<Arc<PackedHaveList>>> {
        let previous = self.packed_list.lock().as_ref().map(|(list, _)| list.clone());
        let list = PackedHaveList::update_list(&repository.get_reader(), previous.clone())?;
        if list.as_ref().map(Arc::as_ptr) != previous.as_ref().map(Arc::as_ptr) {
            *self.packed_list.lock() = list.clone().and_then(|list| {
                let mut reservation = server.budgets.response_cache.create_reservation();
                let size = list.dense_lines.len() + list.sparse_lines.len() + list.fallback_lines.len();
                reservation.set_size(size).ok().map(|()| (list, reservation))
            });
        }
        Ok(list)
    }

    /// Returns the list for `tip` or for a later value of the default branch. An earlier value could name
    /// commits that a forced update has made garbage.
    pub async fn get_list(
        &self,
        server: &Server,
        repository: &Repository,
        tip: ObjectId,
    ) -> Result<Option<Arc<HaveList>>> {
        if let Some(list) = self.get_cached_list().filter(|list| list.get_tip() == tip) {
            return Ok(Some(list));
        }
        let _update_guard = self.update_lock.lock().await;
        // The local value only moves forward, whereas concurrent requests arrive here in any order.
        let local_tip = repository.get_local_refs().get_ref(repository.get_default_branch().as_str());
        let (tip, previous) = (local_tip.map_or(tip, |target| target.oid), self.get_cached_list());
        if previous.as_ref().is_some_and(|list| list.get_tip() == tip) {
            return Ok(previous);
        }
        let pin = repository.pin_objects(vec![tip]).await?;
        if !pin.is_complete() {
            return Ok(None);
        }
        let is_cheap =
            previous.as_ref().is_some_and(|list| is_near_descendant(repository, tip, list.get_tip()));
        let repository = repository.clone();
        let build_list = move || {
            let _pin = pin;
            Ok(Arc::new(HaveList::build_list(&repository.get_reader(), &tip, previous.as_deref())?))
        };
        let list = if is_cheap { build_list()? } else { server.blocking_tasks.run_task(build_list).await? };

        let mut reservation = server.budgets.response_cache.create_reservation();
        let mut cached_list = self.list.lock();
        *cached_list = None;
        if reservation.set_size(list.get_dense_lines().len() + list.get_sparse_lines().len()).is_ok() {
            *cached_list = Some((list.clone(), reservation));
        }
        Ok(Some(list))
    }
}

/// Returns whether a short chain of commits without a merge leads from `tip` to `ancestor`.
fn is_near_descendant(repository: &Repository, tip: ObjectId, ancestor: ObjectId) -> bool {
    let find_parent = |oid: &ObjectId| {
        let object = repository.get_reader().read_object(oid).ok()?;
        let parents = Commit::parse_bytes(repository.get_object_format(), &object.data).ok()?.parents;
        parents.first().copied().filter(|_| parents.len() == 1)
    };
    let mut oid = Some(tip);
    (0..MAX_INLINE_COMMIT_COUNT).any(|_| {
        oid = oid.as_ref().and_then(find_parent);
        oid == Some(ancestor)
    })
}
