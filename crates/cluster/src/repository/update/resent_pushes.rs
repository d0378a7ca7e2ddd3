//! Keeps a push that libcurl has resent from committing again, and from being rejected. Needs cluster version 8.
//!
//! The actor of a push has a digest of its commands, so the history of each ref shows whether an equal push of the token
//! has committed. If it has, the outcome is unknown, unless the push is provably new. Git echoes no nonce of its
//! advertisement, but a new push follows one that has its old values, whereas a ref returns to its old value only after
//! the advertisement of a resent push. The rule is the same for every command, whether it would commit or fail.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use quick_cache::sync::Cache;
use refquorum_replication::{Command, Registers, Selector, Sequence, Value};
use refquorum_types::{Actor, ClusterVersion, NodeId, ObjectId, QUORUM_SIZE, RefName, RepositoryId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::validate::MAX_INLINE_UPDATE_COUNT;
use super::{RefError, RefUpdate, Update, Writer};
use crate::environment::BlockingPool;
use crate::replica_host::ReadOptions;
use crate::retention::RunningTime;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::history::entries::scan_entries;
use crate::{Credential, Error, Repositories, Repository, Result};

const CACHED_TOKEN_COUNT: usize = 65_536;
/// The search of a ref's history reads pages of this many changes, until one has the old value of the push.
const CHANGES_PER_PAGE: usize = 64;
/// Bounds the search for an old value that the ref has never had.
const MAX_SEARCHED_CHANGE_COUNT: usize = 4096;
const MAX_REFS_PER_SEARCH: usize = 1024;
/// Bounds the wait of a refusal for the index, because a stalled disk may be its cause.
const REFUSAL_INDEX_TIMEOUT: Duration = Duration::from_secs(1);

type TokenId = [u8; 16];

/// When this node has last advertised the refs of a repository to a token.
pub(crate) struct AdvertisementTimes(Cache<(RepositoryId, TokenId), (Sequence, RunningTime)>);

impl Default for AdvertisementTimes {
    fn default() -> Self {
        Self(Cache::new(CACHED_TOKEN_COUNT))
    }
}

/// A ref of a push, as the coordinator has it.
#[derive(Clone, Serialize, Deserialize)]
struct SearchedRef {
    name: RefName,
    old_oid: Option<ObjectId>,
    version: u64,
    has_old_value: bool,
    /// Identifies the change to `version` if that has skipped versions, as in a transaction of several refs.
    change_time: Option<SystemTime>,
}

impl SearchedRef {
    fn new(registers: &Registers, name: &RefName, old_oid: Option<ObjectId>) -> Self {
        let has_old_value = registers.get_value(name.as_str()).and_then(Value::get_oid) == old_oid;
        let version = registers.get_version(name.as_str());
        Self { name: name.clone(), old_oid, version, has_old_value, change_time: None }
    }
}

/// What a replica knows of an equal push that has changed a ref. Of several results, the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum SearchResult {
    /// The replica has no trace of one, but may have missed a change.
    Incomplete,
    /// The replica has voted for one, which may have failed.
    Voted,
    /// The replica has every searched change, and none is of an equal push.
    Absent,
    Committed,
    /// The ref has the old value, and the replica has sent an advertisement to the token since the ref's last change.
    Advertised,
}

/// Asks a voter for the [`SearchResult`] of each of `refs`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SearchPush {
    repository: RepositoryId,
    actor: Arc<Actor>,
    refs: Vec<SearchedRef>,
}

impl Rpc for SearchPush {
    const PATH: &'static str = "/search-push";
    const TIMEOUT: Duration = Duration::from_secs(5);
    type Service = Repositories;
    type Response = Vec<SearchResult>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let (Repositories { context, replicas, .. }, id) = (&**repositories, self.repository.clone());
        let handle = replicas.open_voting_replica(&id).await?;
        let names = Vec::from_iter(self.refs.iter().map(|searched| searched.name.clone()));
        let (votes, registers, last_position) = replicas
            .call_replica(&handle, 0, move |replica| {
                (
                    replica.list_voted_values(&names),
                    replica.get_registers().clone(),
                    replica.get_last_position(),
                )
            })
            .await;
        let equal_votes = votes.into_iter().filter(|vote| vote.actor.as_ref() == Some(&self.actor));
        let voted_names = foldhash::HashSet::from_iter(equal_votes.map(|vote| vote.name));
        context.storage.wait_until_indexed(last_position).await;
        let mut results = self.search_locally(repositories, &registers).await?;
        for (result, searched) in results.iter_mut().zip(&self.refs) {
            if voted_names.contains(&searched.name) {
                *result = SearchResult::Voted.max(*result);
            }
        }
        // A node that has lost its seat meanwhile may have removed entries.
        replicas.open_voting_replica(&id).await?;
        Ok(results)
    }
}

impl SearchPush {
    async fn search_locally(
        &self,
        repositories: &Arc<Repositories>,
        registers: &Registers,
    ) -> io::Result<Vec<SearchResult>> {
        if self.refs.len() <= MAX_INLINE_UPDATE_COUNT {
            return self.search_refs(repositories, registers);
        }
        let (request, task_repositories, registers) = (self.clone(), repositories.clone(), registers.clone());
        let search_refs = move || request.search_refs(&task_repositories, &registers);
        repositories.context.run_in_pool(BlockingPool::NormalPriority, search_refs).await
    }

    fn search_refs(
        &self,
        repositories: &Repositories,
        registers: &Registers,
    ) -> io::Result<Vec<SearchResult>> {
        let search_ref = |searched| match self.has_later_advertisement(repositories, registers, searched)? {
            true => Ok(SearchResult::Advertised),
            false => self.search_history(repositories, searched),
        };
        self.refs.iter().map(search_ref).collect()
    }

    fn has_later_advertisement(
        &self,
        repositories: &Repositories,
        registers: &Registers,
        SearchedRef { name, version, has_old_value, change_time, .. }: &SearchedRef,
    ) -> io::Result<bool> {
        let key = (self.repository.clone(), self.actor.token_id);
        let advertisement = repositories.advertisement_times.0.get(&key).filter(|_| *has_old_value);
        let Some((sequence, advertised_at)) = advertisement else { return Ok(false) };
        if registers.get_version(name.as_str()) >= *version
            && registers.find_change_sequence(name.as_str()) < Some(sequence)
        {
            return Ok(true);
        }
        // The version can have changed since without a new value, as by the vacuum of a tombstone.
        let entry = scan_entries(&repositories.context.storage, &self.repository, name, *version, 1)?.pop();
        Ok(entry.is_some_and(|entry| {
            (entry.version + 1 == *version || Some(entry.get_change_time()) == *change_time)
                && entry.observed_at <= advertised_at
        }))
    }

    fn search_history(
        &self,
        repositories: &Repositories,
        searched: &SearchedRef,
    ) -> io::Result<SearchResult> {
        let (storage, actor) = (&repositories.context.storage, Some(&self.actor));
        let (mut end_version, mut is_contiguous, mut has_vote) = (searched.version, true, false);
        for _ in 0..MAX_SEARCHED_CHANGE_COUNT / CHANGES_PER_PAGE {
            let entries =
                scan_entries(storage, &self.repository, &searched.name, end_version, CHANGES_PER_PAGE)?;
            for entry in &entries {
                if entry.new_oid.is_some() && entry.actor.as_ref() == actor {
                    return Ok(SearchResult::Committed);
                }
                has_vote |= entry.has_vote_of(&self.actor);
                is_contiguous &= entry.new_oid.is_some() && entry.version + 1 == end_version;
                end_version = entry.version;
            }
            if entries.len() < CHANGES_PER_PAGE {
                is_contiguous &= end_version == 0;
                break;
            }
            if searched.has_old_value || entries.iter().any(|entry| entry.oid == searched.old_oid) {
                break;
            }
        }
        Ok(match (is_contiguous, has_vote) {
            (true, _) => SearchResult::Absent,
            (false, true) => SearchResult::Voted,
            (false, false) => SearchResult::Incomplete,
        })
    }

    /// Removes the refs whose `results` show no resend, and returns the results of the others. Fails if one is stale
    /// after the commit of an equal push, because no advertisement can then show that the push is new.
    fn retain_suspected_refs(&mut self, results: Vec<SearchResult>) -> Result<Vec<SearchResult>> {
        let mut suspected_results = Vec::new();
        for (searched, result) in std::mem::take(&mut self.refs).into_iter().zip(results) {
            match result {
                SearchResult::Absent | SearchResult::Advertised => {}
                SearchResult::Committed if !searched.has_old_value => {
                    return Err(build_resend_error(&searched.name));
                }
                _ => {
                    self.refs.push(searched);
                    suspected_results.push(result);
                }
            }
        }
        Ok(suspected_results)
    }
}

fn build_resend_error(name: &RefName) -> Error {
    Error::OutcomeUnknown(format!(
        "an equal push of this token has already updated {name}, so Git has probably resent it after a lost response; \
         fetch, and push again if that is still needed"
    ))
}

impl Repositories {
    /// Returns the actor with the digest of the push, if `writer` has one that may have been resent.
    fn build_push_actor(&self, writer: &Writer) -> Option<Arc<Actor>> {
        let context = &self.context;
        let is_enabled = context.has_version(ClusterVersion::V8) && !context.config.retention.is_zero();
        let digest = writer.push_digest.filter(|_| is_enabled)?;
        let actor = Arc::unwrap_or_clone(context.build_actor(&writer.credential)?);
        Some(Arc::new(Actor { push_digest: Some(digest.to_short_digest()), ..actor }))
    }

    /// Fails with [`Error::OutcomeUnknown`] if the local history shows that a refused push may repeat a committed one. It
    /// asks no other replica, because a lack of the majority or of capacity has usually caused the refusal.
    pub async fn check_refused_push(
        self: &Arc<Self>,
        id: &RepositoryId,
        writer: &Writer,
        updates: &[RefUpdate],
    ) -> Result<()> {
        let Some(actor) = self.build_push_actor(writer) else { return Ok(()) };
        // Only a voter has the history.
        let Ok(handle) = self.replicas.open_voting_replica(id).await else { return Ok(()) };
        let (registers, storage) = (handle.get_registers(), &self.context.storage);
        let refs = updates.iter().map(|update| SearchedRef::new(&registers, &update.name, update.old_oid));
        let mut request = SearchPush { repository: id.clone(), actor, refs: refs.collect() };
        let mut results = request.retain_suspected_refs(request.search_locally(self, &registers).await?)?;
        if !results.is_empty() && !results.contains(&SearchResult::Committed) {
            _ = timeout(REFUSAL_INDEX_TIMEOUT, storage.wait_until_indexed(storage.get_last_position())).await;
            results = request.search_locally(self, &registers).await?;
        }
        match results.iter().position(|result| *result == SearchResult::Committed) {
            Some(index) => Err(build_resend_error(&request.refs[index].name)),
            None => Ok(()),
        }
    }
}

impl Repository {
    /// Call it after the read of a push advertisement.
    pub fn record_advertisement_time(&self, credential: Credential) {
        let Repositories { context, advertisement_times, .. } = &*self.repositories;
        if let Some(actor) = context.build_actor(&credential) {
            let time = (context.allocate_sequence(), context.get_running_time());
            advertisement_times.0.insert((self.handle.id.clone(), actor.token_id), time);
        }
    }

    /// Returns the greatest results of a majority, or of all voters while a ref has a trace of an equal push.
    async fn search_voters(&self, request: &SearchPush) -> Result<Vec<SearchResult>> {
        let (mut results, mut response_count) = (vec![SearchResult::Incomplete; request.refs.len()], 0);
        let mut responses =
            std::pin::pin!(self.repositories.call_all_voters(self.handle.id.group, request.clone()));
        while let Some(response) = responses.next().await {
            results.iter_mut().zip(response).for_each(|(result, other)| *result = other.max(*result));
            response_count += 1;
            let is_final = |(result, searched): (&SearchResult, &SearchedRef)| match result {
                SearchResult::Absent | SearchResult::Advertised => true,
                SearchResult::Incomplete => response_count >= QUORUM_SIZE,
                SearchResult::Voted | SearchResult::Committed => {
                    response_count >= QUORUM_SIZE && !searched.has_old_value
                }
            };
            if results.iter().zip(&request.refs).all(is_final) {
                return Ok(results);
            }
        }
        if response_count >= QUORUM_SIZE {
            return Ok(results);
        }
        let cause = format!("fewer than {QUORUM_SIZE} replicas searched their history for an equal push");
        Err(self.repositories.context.build_no_quorum_error(cause))
    }

    /// Fails if `request`, whose refs this replica cannot judge, may repeat a committed push.
    async fn check_suspected_refs(&self, mut request: SearchPush) -> Result<()> {
        let results = self.search_voters(&request).await?;
        let results = request.retain_suspected_refs(results)?;
        for (mut searched, result) in std::mem::take(&mut request.refs).into_iter().zip(results) {
            let limit = match result {
                SearchResult::Incomplete => continue,
                SearchResult::Voted => MAX_SEARCHED_CHANGE_COUNT,
                _ => 1,
            };
            let changes = self.list_history(&searched.name, None, limit).await?.changes;
            if result == SearchResult::Voted
                && changes.iter().all(|change| change.actor.as_ref() != Some(&request.actor))
            {
                continue;
            }
            let name = searched.name.clone();
            searched.change_time = changes.first().map(|change| change.time);
            request.refs = vec![searched];
            if self.search_voters(&request).await? != [SearchResult::Advertised] {
                return Err(build_resend_error(&name));
            }
        }
        Ok(())
    }
}

impl Update<'_> {
    pub(super) fn build_push_actor(&self) -> Option<Arc<Actor>> {
        self.repository.repositories.build_push_actor(self.writer)
    }

    /// Fails if one of `commands` may have committed in an earlier copy of the push, before the state `registers`. It needs
    /// the other voters only if this replica has neither sent a later advertisement nor applied every searched change.
    async fn check_earlier_copy(&self, commands: &[(usize, Command)], registers: &Registers) -> Result<()> {
        let Some(actor) = self.build_push_actor() else { return Ok(()) };
        let Repository { repositories, handle, .. } = self.repository;
        let build_searched_ref = |(_, Command { name, expected, .. }): &(usize, Command)| {
            SearchedRef::new(registers, name, expected.as_ref().and_then(Value::get_oid))
        };
        for commands in commands.chunks(MAX_REFS_PER_SEARCH) {
            let refs = commands.iter().map(build_searched_ref).collect();
            let mut request = SearchPush { repository: handle.id.clone(), actor: actor.clone(), refs };
            request.retain_suspected_refs(request.search_locally(repositories, registers).await?)?;
            // The loser of a race often lacks only the entry of the winner, which is not yet indexed.
            if request.refs.iter().any(|searched| !searched.has_old_value) {
                let storage = &repositories.context.storage;
                storage.wait_until_indexed(storage.get_last_position()).await;
                request.retain_suspected_refs(request.search_locally(repositories, registers).await?)?;
            }
            if !request.refs.is_empty() {
                Box::pin(self.repository.check_suspected_refs(request)).await?;
            }
        }
        Ok(())
    }

    /// Fails if a transaction from `registers` may repeat a push.
    pub(super) async fn check_resent_push(&self, registers: &Registers) -> Result<()> {
        self.check_earlier_copy(&self.commands, registers).await
    }

    /// Fails if one of `unchecked_rejections` may have committed in an earlier copy of the push. Call it before any other
    /// command commits.
    pub(super) async fn check_rejected_push(&mut self) -> Result<()> {
        let commands = std::mem::take(&mut self.unchecked_rejections);
        if commands.is_empty() || self.build_push_actor().is_none() {
            return Ok(());
        }
        // Only a stale command has made this replica current for its ref.
        let is_stale =
            |(index, _): &(usize, Command)| matches!(self.results[*index], Err(RefError::Stale { .. }));
        if !self.has_barrier && !commands.iter().all(is_stale) {
            let selectors =
                commands.iter().map(|(_, command)| Selector::Name(command.name.clone())).collect();
            let options = ReadOptions { waits_while_lagging: true, is_deferrable: false };
            Box::pin(self.repository.read_for_write(selectors, options)).await?;
        }
        self.check_earlier_copy(&commands, &self.repository.handle.get_registers()).await
    }
}
