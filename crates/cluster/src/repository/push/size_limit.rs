//! Bounds by how much pushes through different nodes exceed `max_stored_size`, which each checks against its replica.
//!
//! As in [`crate::admission::growth`], a small pack takes a part of its node's allowance until a read of all refs has
//! followed its push. A larger one holds the lock of large updates from before its check until its commit.

use refquorum_git::PackData;
use tokio::time::timeout;

use super::Push;
use super::large_updates::{SMALL_WAIT_TIMEOUT, build_wait_error};
use crate::Result;

/// The five allowances total a tenth of the limit.
const ALLOWANCE_DIVISOR: u64 = 50;
/// The header and the longest trailer.
const MAX_EMPTY_PACK_SIZE: u64 = 44;

impl Push<'_> {
    /// Returns once the local replica has all stored bytes except those within the allowances.
    pub(super) async fn admit_pack(&mut self, data: &PackData) -> Result<()> {
        let repository = self.repository;
        let Some(limit) = repository.get_settings().max_stored_size else { return Ok(()) };
        let size = match data {
            PackData::Memory(bytes) => bytes.len() as u64,
            PackData::File(file) => file.as_file().metadata()?.len(),
        };
        if size <= MAX_EMPTY_PACK_SIZE {
            return Ok(());
        }
        let (allowance, counter) = (limit / ALLOWANCE_DIVISOR, &repository.handle.admission.stored_growth);
        if size <= allowance / 2 {
            let permit =
                Box::pin(repository.acquire_growth_permit(counter, size as usize, allowance as usize));
            let permit = timeout(SMALL_WAIT_TIMEOUT, permit)
                .await
                .map_err(|_| build_wait_error(size as usize, SMALL_WAIT_TIMEOUT))??;
            let fits_beside_lock = match repository.get_locked_sizes() {
                Some(locked) if locked.pack_size > 0 => {
                    repository.read_stored_bytes().await? + locked.pack_size + size <= limit
                }
                _ => true,
            };
            if fits_beside_lock {
                self.pack_permit = Some(permit);
                return Ok(());
            }
        }
        self.update_permit = Some(repository.lock_updates(self.size, self.compute_growth(), size).await?);
        Ok(())
    }
}
