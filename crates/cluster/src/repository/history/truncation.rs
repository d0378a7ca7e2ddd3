//! Truncates the history and counts erasures, by raising the horizon registers.

use std::time::Duration;

use bytes::Bytes;
use refquorum_replication::{Command, Selector, UpdateOutcome, Value};
use refquorum_types::{ClusterVersion, RefName, RepositoryId};
use smallvec::smallvec;

use crate::replica_host::ReadOptions;
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::tables::registers::horizon::{HORIZON_NAME, Horizon};
use crate::{ConfirmedRepository, Credential, Error, Repositories, Repository, Result};

/// A concurrent truncation or change of the settings fails an attempt, and at version 6 so does a large update.
const MAX_ATTEMPT_COUNT: usize = 32;

/// With `is_truncated`, a part of the request has taken effect before `error`.
fn convert_error(error: Error, is_truncated: bool) -> Error {
    match is_truncated {
        true => Error::OutcomeUnknown(format!("a part of the history is purged, but {error}")),
        false => error,
    }
}

impl Repositories {
    /// Counts an erasure of a purged repository, so that a restored disk repeats it. Any node can call this.
    pub(crate) async fn count_erasure(
        &self,
        credential: Credential,
        repository: &RepositoryId,
    ) -> Result<()> {
        let (repository, name) = (repository.clone(), RefName::from_trusted(HORIZON_NAME));
        let read = ReadRegister { repository: repository.clone(), name: name.clone() };
        let expected = self.replicas.read_register(read).await?;
        let mut horizon = Horizon::from_data(expected.as_ref());
        horizon.erasure_count += 1;
        let new = Some(horizon.encode_data());
        let swap = SwapRegister { repository, name, expected, new, removes_descendants: false };
        // Only a concurrent truncation fails the swap, and that raises the count too.
        self.replicas.swap_register(credential, swap).await.map(drop)
    }
}

impl Repository {
    /// Returns a horizon that includes every truncation that was acknowledged before the call.
    pub(super) async fn read_horizon(&self) -> Result<Horizon> {
        let (repository, name) = (self.handle.id.clone(), RefName::from_trusted(HORIZON_NAME));
        let data = self.repositories.replicas.read_register(ReadRegister { repository, name }).await?;
        Ok(Horizon::from_data(data.as_ref()))
    }
}

impl ConfirmedRepository {
    /// Reads all refs. Then makes every replica, also a future one, discard the values that refs lost more than
    /// `retention` ago, and with `is_erasure` complete an erasure. Returns whether it has truncated the history.
    pub(crate) async fn truncate_history(
        &self,
        retention: Option<Duration>,
        is_erasure: bool,
    ) -> Result<bool> {
        let (context, replicas) = (&self.repositories.context, &self.repositories.replicas);
        // An observed age can be far below the real one, so the regular expiry does not cover a longer retention either.
        let retention = retention.filter(|_| !context.config.retention.is_zero());
        if retention.is_some() {
            // Every Prepare that follows the new horizon then finds the earlier updates applied.
            self.read_on_majority().await?;
        }
        // Unlike a client's read, this one needs no objects.
        let selectors = smallvec![Selector::Prefix("".into())];
        let read = replicas.read_registers(&self.handle, selectors, ReadOptions::WAITING, Vec::new());
        let registers = read.await.map_err(|error| context.build_no_quorum_error(error))?;
        self.check_name(&registers)?;
        let (mut min_horizon, mut is_truncated) = (Horizon::from_registers(&registers), false);
        if retention == Some(Duration::ZERO) {
            // Acceptors compare with the known count, which can exceed that of the register.
            min_horizon.truncation_count =
                min_horizon.truncation_count.max(self.handle.truncation_count.get_count());
            let group = context.membership.get_voting_group(self.handle.id.group);
            let group = group.ok_or_else(Error::from_refused_update)?;
            min_horizon = min_horizon.advance_truncation_count(group.epoch);
        } else if let Some(retention) = retention {
            if !context.uses_running_time() {
                context.require_version(ClusterVersion::V7, "a collection with a retention above 0")?;
            }
            context.measure_clocks().await;
            let result = self.truncate_old_entries(retention, &mut is_truncated).await;
            result.map_err(|error| convert_error(error, is_truncated))?;
        }
        self.raise_horizon(min_horizon, is_erasure)
            .await
            .map_err(|error| convert_error(error, is_truncated))?;
        if retention == Some(Duration::ZERO) {
            // A majority then refuses the Accepts with a lower count, also after restarts.
            self.read_on_majority()
                .await
                .map_err(|error| Error::OutcomeUnknown(format!("the history is purged, but {error}")))?;
        }
        Ok(retention.is_some())
    }

    async fn raise_horizon(&self, min_horizon: Horizon, is_erasure: bool) -> Result<()> {
        let build_data = |old: Option<Value>| {
            let old_horizon = Horizon::from_value(old.as_ref());
            let mut horizon = old_horizon.merge_horizon(min_horizon);
            horizon.erasure_count += u64::from(is_erasure);
            std::future::ready(Ok((horizon != old_horizon).then(|| horizon.encode_data())))
        };
        self.update_horizon_register(HORIZON_NAME, build_data).await
    }

    /// Replaces the value of the register `name` by the result of `build_data`, unless that is `None`.
    pub(super) async fn update_horizon_register<F: Future<Output = Result<Option<Bytes>>>>(
        &self,
        name: &str,
        build_data: impl Fn(Option<Value>) -> F,
    ) -> Result<()> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let snapshot = self.take_snapshot()?;
            let expected = snapshot.get_registers().get_value(name).cloned();
            let Some(data) = build_data(expected.clone()).await? else { return Ok(()) };
            let commands =
                vec![Command { name: RefName::from_trusted(name), expected, new: Some(Value::Data(data)) }];
            let mut request = snapshot.build_request(commands);
            request.update.ignores_size_limit = true;
            match self.propose_update(request).await? {
                UpdateOutcome::Committed => return Ok(()),
                UpdateOutcome::Rejected(_) | UpdateOutcome::Superseded => {}
                UpdateOutcome::Refused => return Err(Error::from_refused_update()),
                UpdateOutcome::Unknown => return Err(Error::from_unknown_update()),
            }
        }
        Err(Error::Overloaded(format!(
            "other writes conflicted with the purge in max_attempt_count={MAX_ATTEMPT_COUNT} attempts"
        )))
    }
}
