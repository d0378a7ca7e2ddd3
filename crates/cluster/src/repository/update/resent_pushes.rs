//! Keeps a push that libcurl has resent from committing again, and from being rejected. Needs cluster version 8.
//!
//! Git echoes nothing of its advertisement, so a resent push has the same bytes as a new one. But a new push follows an
//! advertisement that has its old value, whereas the ref returns to that value only after the advertisement of a resent one.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use quick_cache::sync::Cache;
use refquorum_replication::{Registers, Value};
use refquorum_types::{Actor, ClusterVersion, NodeId, ObjectId, RefName, RepositoryId};
use serde::{Deserialize, Serialize};

use super::{RefError, RefUpdate, Update, Writer};
use crate::retention::RunningTime;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::history::entries::scan_entries;
use crate::{Credential, Error, Repositories, Repository, Result};

const CACHED_TOKEN_COUNT: usize = 65_536;
const CACHED_VERSION_COUNT: usize = 1024;
/// The search for an earlier copy of a push covers this many changes of its ref.
const SEARCHED_CHANGE_COUNT: usize = 64;

type TokenId = [u8; 16];

pub(crate) struct AdvertisementTimes {
    /// When this node has last advertised the refs of a repository to a token.
    by_token: Cache<(RepositoryId, TokenId), RunningTime>,
    /// When a [`FindAdvertisement`] has first named a version of a ref. That dates a change which the local history
    /// lacks, so that the client's next advertisement counts.
    by_version: Cache<(RepositoryId, RefName, u64), RunningTime>,
}

impl Default for AdvertisementTimes {
    fn default() -> Self {
        Self { by_token: Cache::new(CACHED_TOKEN_COUNT), by_version: Cache::new(CACHED_VERSION_COUNT) }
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
        let AdvertisementTimes { by_token, by_version } = &repositories.advertisement_times;
        let key = (self.repository.clone(), self.name.clone(), self.version);
        let Ok(first_request_at) = by_version
            .get_or_insert_with(&key, || Ok::<_, Infallible>(repositories.context.get_running_time()));
        let advertised_at = by_token.get(&(self.repository.clone(), self.token_id));
        Ok(advertised_at > Some(first_request_at) || self.search_locally(repositories).await?)
    }
}

impl FindAdvertisement {
    async fn search_locally(&self, repositories: &Repositories) -> std::io::Result<bool> {
        let key = (self.repository.clone(), self.token_id);
        let Some(advertised_at) = repositories.advertisement_times.by_token.get(&key) else {
            return Ok(false);
        };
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
            advertisement_times
                .by_token
                .insert((self.handle.id.clone(), token_id), context.get_running_time());
        }
    }

    /// Fails if the first stale one of `updates` has committed as an earlier copy of the push. It reads only the local
    /// history, because the losers of a race must be rejected quickly.
    pub(super) async fn check_stale_push(
        &self,
        writer: &Writer,
        updates: &[RefUpdate],
        results: &[Result<(), RefError>],
    ) -> Result<()> {
        let mut results = updates.iter().zip(results).filter(|_| writer.may_be_resent);
        if let Some((update, Err(RefError::Stale { actual, .. }))) =
            results.find(|(_, result)| matches!(result, Err(RefError::Stale { .. })))
            && let Some(token_id) = self.find_token_id(writer.credential)
        {
            let storage = &self.repositories.context.storage;
            if *actual == update.new_oid {
                storage.wait_until_indexed(storage.get_last_position()).await;
            }
            let entries =
                scan_entries(storage, &self.handle.id, &update.name, u64::MAX, SEARCHED_CHANGE_COUNT)?;
            if entries.iter().any(|entry| {
                (entry.oid, entry.new_oid.or(entry.voted_oid)) == (update.old_oid, Some(update.new_oid))
                    && is_by_token(entry.actor.as_deref(), token_id)
            }) {
                return Err(build_resend_error(&update.name));
            }
        }
        Ok(())
    }
}

impl Update<'_> {
    /// Returns `None` if this replica shows that a transaction from `registers` repeats no push. The other refs of an
    /// earlier copy have committed together with the first.
    pub(super) async fn find_suspected_resend(
        &self,
        registers: &Registers,
    ) -> Result<Option<FindAdvertisement>> {
        let (repository, name) = (self.repository, &self.commands[0].1.name);
        if !self.writer.may_be_resent || repository.repositories.context.config.retention.is_zero() {
            return Ok(None);
        }
        let Some(token_id) = repository.find_token_id(self.writer.credential) else { return Ok(None) };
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
        Ok((!request.search_locally(&repository.repositories).await?).then_some(request))
    }

    /// Fails if a transaction from `registers` may repeat a push.
    pub(super) async fn check_resent_push(&self, registers: &Registers) -> Result<()> {
        let Some(mut request) = self.find_suspected_resend(registers).await? else { return Ok(()) };
        let (repository, (_, command)) = (self.repository, &self.commands[0]);
        let get_oid = |value: &Option<Value>| -> Option<ObjectId> { value.as_ref()?.get_oid() };
        let history = Box::pin(repository.list_history(&command.name, None, SEARCHED_CHANGE_COUNT)).await?;
        let has_equal_change = history.changes.iter().any(|change| {
            (change.old_oid, change.new_oid) == (get_oid(&command.expected), get_oid(&command.new))
                && is_by_token(change.actor.as_deref(), request.token_id)
        });
        if has_equal_change {
            request.change_time = Some(history.changes[0].time);
            let responses = repository.repositories.call_all_voters(repository.handle.id.group, request);
            if !Box::pin(responses).any(std::future::ready).await {
                return Err(build_resend_error(&command.name));
            }
        }
        Ok(())
    }
}
