//! Prunes the ages of registers, and selects the registers that have expired.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_replication::Value;
use refquorum_types::{QUORUM_SIZE, RefName, RepositoryId};

use super::Collector;
use crate::ImportCheckpoint;
use crate::retention::{Observation, Observations};
use crate::tables::Row;
use crate::tables::register_ages::{
    COPIED_SUFFIX, RegisterAgeTable, build_checkpoint_key_prefix, build_key, build_key_prefix, decode_key,
    read_current_start_time,
};

impl Collector {
    /// Deletes the rows of a seat copy whose values the replica has not imported.
    pub(crate) async fn prune_register_ages(&self, repository: &RepositoryId) -> io::Result<()> {
        let (storage, id, now) =
            (self.context.storage.clone(), repository.clone(), self.context.get_running_time());
        let is_outdated = move |(key, _): &Row| {
            let (name, key_prefix) = decode_key(key)?;
            Ok(key.ends_with(&[COPIED_SUFFIX])
                && read_current_start_time(&storage, &id, &name, key_prefix, now)?.is_none())
        };
        self.delete_selected_rows(repository, &RegisterAgeTable, is_outdated).await
    }

    /// Returns the highest age of `checkpoint` among three voters, or `None` if fewer answer. A history entry expires once
    /// three have observed its age, and one of any three has then stored an earlier checkpoint for as long.
    pub(crate) async fn observe_checkpoint_age(
        self: &Arc<Self>,
        repository: &RepositoryId,
        checkpoint: &ImportCheckpoint,
    ) -> Option<Duration> {
        let row = (build_key(&build_checkpoint_key_prefix(checkpoint), COPIED_SUFFIX), Vec::new());
        let is_final = |result: &Observations| result.0.len() >= QUORUM_SIZE;
        let result = self.observe_rows(repository, vec![row], is_final).await.pop().filter(is_final)?;
        let stored_age = result.iterate_ages().max().unwrap_or_default();
        Some(stored_age.saturating_add(Duration::from_millis(checkpoint.initial_age_milliseconds)))
    }

    /// Returns those of `registers` whose values three replicas have each had for `retention`.
    pub(crate) async fn select_expired_registers(
        self: &Arc<Self>,
        repository: &RepositoryId,
        mut registers: Vec<(RefName, Value)>,
        retention: Duration,
    ) -> Vec<(RefName, Value)> {
        let build_row =
            |(name, value): &_| (build_key(&build_key_prefix(name, value), COPIED_SUFFIX), Vec::new());
        let is_final = |result: &Observations| {
            let is_young =
                |observation: &&_| matches!(observation, Observation::Age(age) if *age < retention);
            result.has_proven_age(retention) || result.0.iter().filter(is_young).count() >= QUORUM_SIZE
        };
        let rows = registers.iter().map(build_row).collect();
        let mut results = self.observe_rows(repository, rows, is_final).await.into_iter();
        registers.retain(|_| results.next().is_some_and(|result| result.has_proven_age(retention)));
        registers
    }
}
