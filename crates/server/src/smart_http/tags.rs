//! Keeps the tag index of a loaded repository current.

use std::sync::Arc;

use refquorum_cluster::{RefSnapshot, Repository};
use refquorum_git::upload_pack::{TAGS_PREFIX, TagIndex};

use super::{FetchRefs, RepositoryCache};
use crate::budget::Reservation;
use crate::error::Result;
use crate::node::Server;

/// An update that visits more refs runs on a blocking thread.
const MAX_INLINE_REF_COUNT: usize = 256;

struct IndexedRefs {
    snapshot: RefSnapshot,
    index: Arc<TagIndex>,
    reservation: Reservation,
}

#[derive(Default)]
pub(super) struct TagCache(Arc<tokio::sync::Mutex<Option<IndexedRefs>>>);

/// Returns the index of the local refs, which are at least as new as those of any earlier read.
pub(super) async fn load_tag_index(server: &Server, repository: &Repository) -> Result<Arc<TagIndex>> {
    let mut cached = repository.get_cache::<RepositoryCache>().tags.0.clone().lock_owned().await;
    let (snapshot, repository) = (repository.get_local_refs(), repository.clone());
    let is_large = match &*cached {
        Some(cached) => cached.snapshot.iterate_differences(&snapshot).nth(MAX_INLINE_REF_COUNT).is_some(),
        None => snapshot.iterate_prefix(TAGS_PREFIX).nth(MAX_INLINE_REF_COUNT).is_some(),
    };
    let new_reservation = server.budgets.response_cache.create_reservation();
    let update_index = move || {
        let (index, mut reservation) = match cached.take() {
            Some(IndexedRefs { snapshot: old, index, reservation }) => {
                for name in
                    old.iterate_differences(&snapshot).filter(|name| name.as_str().starts_with(TAGS_PREFIX))
                {
                    index.replace_ref(old.get_ref(name.as_str()), snapshot.get_ref(name.as_str()));
                }
                (index, reservation)
            }
            None => (Arc::new(TagIndex::from_refs(&FetchRefs::new(&repository, &snapshot))), new_reservation),
        };
        // Following the changes of the branches costs more than finding that there is no tag.
        let has_tags = snapshot.iterate_prefix(TAGS_PREFIX).next().is_some();
        if has_tags && reservation.set_size(index.get_size_bytes()).is_ok() {
            *cached = Some(IndexedRefs { snapshot, index: index.clone(), reservation });
        }
        Ok(index)
    };
    if is_large { Box::pin(server.blocking_tasks.run_task(update_index)).await } else { update_index() }
}
