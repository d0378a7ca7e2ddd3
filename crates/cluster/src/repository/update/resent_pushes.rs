//! Keeps a push that libcurl has resent from committing again, and from being rejected. Needs cluster version 8.
//!
//! Git echoes nothing of its advertisement, so a resent push has the same bytes as a new one. But a new push follows an
//! advertisement that has its old value, whereas the ref returns to that value only after the advertisement of a resent one.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use quick_cache::sync::Cache;
use refquorum_replication::{Command, Registers, Sequence, Value};
use refquorum_types::{Actor, ClusterVersion, NodeId, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::Update;
use crate::retention::RunningTime;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::history::entries::scan_entries;
use crate::{Credential, Error, Repositories, Repository, Result};

const CACHED_TOKEN_COUNT: usize = 65_536;
/// The search for an earlier copy of a push covers this many changes of its ref.
const SEARCHED_CHANGE_COUNT: usize = 64;

type TokenId = [u8; 16];

/// When this node has last advertised the refs of a repository to a token.
pub(crate) struct AdvertisementTimes(Cache<(RepositoryId, TokenId), (Sequence, RunningTime)>);

impl Default for AdvertisementTimes {
    fn default() -> Self {
        Self(Cache::new(CACHED_TOKEN_COUNT))
    }
}

/// Asks whether the receiver has sent an advertisement to a token after the ref `name` had reached `version`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindAdvertisement {
    repository: RepositoryId,
    token_id: TokenId,
    name: RefName,
    version: u64,
    /// Identifies the change to `version` if that has skipped versions, as in a transaction of several refs.
    change_time: Option<SystemTime>,
}

impl Rpc for FindAdvertisement {
    const PATH: &'static str = "/find-advertisement";
    const TIMEOUT: Duration = Duration::from_secs(1);
    type Service = Repositories;
    type Response = bool;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<bool> {
        let handle = repositories.replicas.open_voting_replica(&self.repository).await?;
        Ok(self.search_locally(repositories, &handle.get_registers()).await?)
    }
}

impl FindAdvertisement {
    async fn search_locally(
        &self,
        repositories: &Repositories,
        registers: &Registers,
    ) -> std::io::Result<bool> {
        let (key, name) = ((self.repository.clone(), self.token_id), self.name.as_str());
        let Some((sequence, advertised_at)) = repositories.advertisement_times.0.get(&key) else {
            return Ok(false);
        };
        if registers.get_version(name) >= self.version
            && registers.find_change_sequence(name) < Some(sequence)
        {
            return Ok(true);
        }
        // The version can have changed since without a new value, as by the vacuum of a tombstone.
        let storage = &repositories.context.storage;
        let find_change_time = || {
            let entry = scan_entries(storage, &self.repository, &self.name, self.version, 1)?.pop();
            let entry = entry.filter(|entry| {
                entry.version + 1 == self.version || Some(entry.get_change_time()) == self.change_time
            });
            std::io::Result::Ok(entry.map(|entry| entry.observed_at))
        };
        let mut changed_at = find_change_time()?;
        if changed_at.is_none() {
            storage.wait_until_indexed(storage.get_last_position()).await;
            changed_at = find_change_time()?;
        }
        Ok(changed_at.is_some_and(|changed_at| changed_at <= advertised_at))
    }
}

fn is_by_token(actor: Option<&Actor>, token_id: TokenId) -> bool {
    actor.is_some_and(|actor| actor.token_id == token_id)
}

fn get_oids(command: &Command) -> (Option<ObjectId>, Option<ObjectId>) {
    let get_oid = |value: &Option<Value>| value.as_ref()?.get_oid();
    (get_oid(&command.expected), get_oid(&command.new))
}

fn build_resend_error(name: &RefName) -> Error {
    Error::OutcomeUnknown(format!(
        "an equal push of this token has already updated {name}, so Git has probably resent it after a lost response; \
         fetch, and push again if that is still needed"
    ))
}

impl Repository {
    fn find_token_id(&self, credential: Credential) -> Option<TokenId> {
        let context = &self.repositories.context;
        context
            .build_actor(&credential)
            .filter(|_| context.has_version(ClusterVersion::V8))
            .map(|actor| actor.token_id)
    }

    /// Call it after the read of a push advertisement.
    pub fn record_advertisement_time(&self, credential: Credential) {
        if let Some(token_id) = self.find_token_id(credential) {
            let Repositories { context, advertisement_times, .. } = &*self.repositories;
            let time = (context.allocate_sequence(), context.get_running_time());
            advertisement_times.0.insert((self.handle.id.clone(), token_id), time);
        }
    }

    /// Returns the time of the last change of the ref, if a majority's history has `command` of `token_id`.
    async fn find_equal_change(&self, command: &Command, token_id: TokenId) -> Result<Option<SystemTime>> {
        let history = Box::pin(self.list_history(&command.name, None, SEARCHED_CHANGE_COUNT)).await?;
        let has_equal_change = history.changes.iter().any(|change| {
            (change.old_oid, change.new_oid) == get_oids(command)
                && is_by_token(change.actor.as_deref(), token_id)
        });
        Ok(has_equal_change.then(|| history.changes[0].time))
    }

    /// Returns whether the local history has `command` of `token_id`, or `None` if it lacks one of the searched changes.
    fn search_local_history(&self, command: &Command, token_id: TokenId) -> std::io::Result<Option<bool>> {
        let (storage, name) = (&self.repositories.context.storage, &command.name);
        let version = self.handle.get_registers().get_version(name.as_str());
        let mut entries = scan_entries(storage, &self.handle.id, name, version, SEARCHED_CHANGE_COUNT)?;
        entries.retain(|entry| entry.new_oid.is_some());
        let (old_oid, new_oid) = get_oids(command);
        let has_equal_change = entries.iter().any(|entry| {
            (entry.oid, entry.new_oid) == (old_oid, Some(new_oid))
                && is_by_token(entry.actor.as_deref(), token_id)
        });
        let is_contiguous =
            entries.iter().map(|entry| entry.version).eq((0..version).rev().take(SEARCHED_CHANGE_COUNT));
        Ok((has_equal_change || is_contiguous).then_some(has_equal_change))
    }
}

impl Update<'_> {
    fn find_resending_token(&self) -> Option<TokenId> {
        let has_history = !self.repository.repositories.context.config.retention.is_zero();
        (self.writer.may_be_resent && has_history)
            .then(|| self.repository.find_token_id(self.writer.credential))?
    }

    /// Fails if `unchecked_stale_command` has committed as an earlier copy of the push. Call it before any other command
    /// commits. The losers of a race must be rejected quickly, so it needs a majority only for a gap in the local history.
    pub(super) async fn check_stale_push(&mut self) -> Result<()> {
        let Some(command) = self.unchecked_stale_command.take() else { return Ok(()) };
        let Some(token_id) = self.find_resending_token() else { return Ok(()) };
        let (repository, storage) = (self.repository, &self.repository.repositories.context.storage);
        let mut local_result = repository.search_local_history(&command, token_id)?;
        if local_result.is_none() {
            storage.wait_until_indexed(storage.get_last_position()).await;
            local_result = repository.search_local_history(&command, token_id)?;
        }
        let has_equal_change = match local_result {
            Some(has_equal_change) => has_equal_change,
            None => repository.find_equal_change(&command, token_id).await?.is_some(),
        };
        if has_equal_change { Err(build_resend_error(&command.name)) } else { Ok(()) }
    }

    /// Returns `None` if this replica shows that a transaction from `registers` repeats no push. The other refs of an
    /// earlier copy have committed together with the first.
    pub(super) async fn find_suspected_resend(
        &self,
        registers: &Registers,
    ) -> Result<Option<FindAdvertisement>> {
        let (repository, name) = (self.repository, &self.commands[0].1.name);
        let Some(token_id) = self.find_resending_token() else { return Ok(None) };
        let (id, storage) = (repository.handle.id.clone(), &repository.repositories.context.storage);
        // A deleted ref has no register once its tombstone is vacuumed.
        if registers.get_register(name.as_str()).is_none()
            && scan_entries(storage, &id, name, u64::MAX, 1)?.is_empty()
        {
            return Ok(None);
        }
        let version = registers.get_version(name.as_str());
        let request =
            FindAdvertisement { repository: id, token_id, name: name.clone(), version, change_time: None };
        Ok((!request.search_locally(&repository.repositories, registers).await?).then_some(request))
    }

    /// Fails if a transaction from `registers` may repeat a push.
    pub(super) async fn check_resent_push(&self, registers: &Registers) -> Result<()> {
        let Some(mut request) = self.find_suspected_resend(registers).await? else { return Ok(()) };
        let (repository, (_, command)) = (self.repository, &self.commands[0]);
        request.change_time = repository.find_equal_change(command, request.token_id).await?;
        if request.change_time.is_some() {
            let responses = repository.repositories.call_all_voters(repository.handle.id.group, request);
            if !Box::pin(responses).any(std::future::ready).await {
                return Err(build_resend_error(&command.name));
            }
        }
        Ok(())
    }
}
