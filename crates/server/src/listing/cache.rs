//! The cached listings of one repository.

use std::sync::Arc;

use parking_lot::Mutex;
use refquorum_cluster::RefSnapshot;

use super::chunks::{ChunkedListing, ListingKey};
use super::segments::Segment;
use crate::budget::Reservation;
use crate::error::Result;
use crate::state::Server;

const MAX_LISTING_COUNT: usize = 16;
/// A chunk takes about 80 µs to encode. A larger update runs on a blocking thread.
const MAX_INLINE_CHUNK_COUNT: usize = 12;
const MAX_INLINE_DIFFERENCE_COUNT: usize = 64;

type SharedListing = Arc<tokio::sync::Mutex<(ChunkedListing<RefSnapshot>, Reservation)>>;

/// The least recently used listing comes first.
#[derive(Default)]
pub(crate) struct ListingCache(Mutex<Vec<(ListingKey, SharedListing)>>);

impl ListingCache {
    fn get_listing(&self, server: &Server, key: &ListingKey) -> SharedListing {
        let mut listings = self.0.lock();
        let listing = match listings.iter().position(|(other_key, _)| other_key == key) {
            Some(index) => listings.remove(index).1,
            None => {
                let reservation = server.budgets.response_cache.create_reservation();
                Arc::new((ChunkedListing::new(key.clone()), reservation).into())
            }
        };
        if listings.len() == MAX_LISTING_COUNT {
            listings.remove(0);
        }
        listings.push((key.clone(), listing.clone()));
        listing
    }

    /// Appends the refs that `key` selects in `snapshot`, except the first.
    pub(super) async fn append_segments(
        &self,
        server: &Server,
        key: ListingKey,
        snapshot: &RefSnapshot,
        segments: &mut Vec<Segment>,
    ) -> Result<()> {
        let mut guard = self.get_listing(server, &key).lock_owned().await;
        match guard.0.find_changed_chunks(snapshot, MAX_INLINE_DIFFERENCE_COUNT) {
            Some(indexes) if indexes.len() <= MAX_INLINE_CHUNK_COUNT => {
                guard.0.replace_chunks(snapshot, &indexes)
            }
            _ => {
                let snapshot = snapshot.clone();
                let update_listing = move || {
                    guard.0.update_listing(&snapshot);
                    Ok(guard)
                };
                guard = server.blocking_tasks.run_task(update_listing).await?;
            }
        }
        let (listing, reservation) = &mut *guard;
        segments.extend(listing.iterate_segments().cloned());
        if reservation.set_size(listing.iterate_segments().map(|segment| segment.data.len()).sum()).is_err() {
            self.0.lock().retain(|(other_key, _)| *other_key != key);
        }
        Ok(())
    }
}
