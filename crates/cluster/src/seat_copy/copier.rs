//! Copies a group: compares pages of digests with the sources, and imports the repositories that differ.
//!
//! A merge after a reboot, the second pass of a planned move and a copy that resumes after a crash therefore
//! transfer only what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use rand::seq::SliceRandom;
use refquorum_membership::{CopyKind, CopyTask, Occupancy, Phase, SourceAssumption, SourceRole, Sources};
use refquorum_replication::SeatCopy;
use refquorum_types::{NodeId, RepositoryId, RepositoryKey};
use tokio::time::Instant;

use super::export::{DigestPage, Export, ExportSeat, ListDigests};
use super::import::{Copies, Importer};
use crate::membership::MembershipDriver;
use crate::object_transfer::ROUND_TRIP_RESOLUTION;
use crate::object_transfer::disk_space::is_storage_full;
use crate::rpc::{Rpc, RpcResult, Service};

const MAX_BATCH_LENGTH: usize = 512;
/// A repository is unreadable after this many consecutive failed imports that have stored no object.
const MAX_STALLED_IMPORT_COUNT: usize = 4;
/// Bounds all failed imports of a repository, because new pushes can supply objects beside a damaged one forever.
const MAX_FAILED_IMPORT_COUNT: usize = 64;
/// A busy repository is copied again before the node votes, so that clients do not wait for its catch-up.
/// These bound the number of such repositories, and the repetitions that take longer than `MAX_LAG`.
const MAX_BUSY_REPOSITORY_COUNT: usize = 64;
const MAX_REFRESH_COUNT: usize = 16;
const MAX_LAG: Duration = Duration::from_millis(200);

struct SeatCopier<'a> {
    driver: &'a Arc<MembershipDriver>,
    /// Its result collects the repositories that cannot be read.
    task: CopyTask,
    /// Each with the time of its snapshot.
    busy_repositories: Vec<(RepositoryId, Instant)>,
}

impl MembershipDriver {
    /// Prefers near voters, and lists the nearest source first.
    pub(crate) fn select_sources(&self, task: &CopyTask) -> Option<Sources> {
        let get_distance = |node: NodeId| {
            let round_trip = self.context.transport.get_round_trip(node);
            round_trip.map(|time| time.as_micros() / ROUND_TRIP_RESOLUTION.as_micros())
        };
        let mut voters = self.context.list_responsive_replicas(task.group);
        voters.retain(|node| self.context.is_node_available(*node));
        voters.shuffle(&mut self.context.create_generator());
        voters.sort_by_cached_key(|node| get_distance(*node));
        self.context.peer_connectivity.sort_nodes(&mut voters, None);
        let mut sources =
            self.context.membership.view.load().select_sources(&*self.context, task, &voters)?;
        sources.assumptions.sort_by_cached_key(|(node, _)| get_distance(*node));
        Some(sources)
    }

    pub(crate) async fn copy_group(self: &Arc<Self>, task: CopyTask) -> RpcResult<()> {
        let mut copier = SeatCopier { driver: self, task, busy_repositories: Vec::new() };
        let is_retry = copier.task.kind == CopyKind::MissingRepositories;
        if is_retry {
            let repositories = copier.get_occupancy().into_iter().flat_map(|own| own.missing_repositories);
            copier.import_repositories(&copier.require_sources()?, &repositories.collect::<Vec<_>>()).await?;
        } else {
            copier.copy_pages().await?;
        }
        // Exports and listings read the index.
        self.context.storage.wait_until_indexed(self.context.storage.get_last_position()).await;
        let (missing_count, task) = (copier.task.result.missing_repositories.len(), copier.task);
        self.update_state(move |state| state.finish_copy(task)).await;
        match is_retry && missing_count > 0 {
            true => Err(format!("{missing_count} repositories are still missing").into()),
            false => Ok(()),
        }
    }

    /// Sends a request to every source, and returns the values and their occupancies if these are sufficient. This
    /// node has then adopted the map and the revocations of every source.
    async fn call_sources<T: Sync, R: Rpc<Service = Self, Response = Export<T>> + Sync>(
        self: &Arc<Self>,
        sources: &Sources,
        build_request: impl Fn(SourceAssumption) -> R,
    ) -> RpcResult<(Vec<T>, Vec<Option<Occupancy>>)> {
        let requests = sources
            .assumptions
            .iter()
            .map(|&(node, assumption)| self.call_node(node, build_request(assumption)));
        let exports = try_join_all(requests).await?;
        for ((node, _), export) in sources.assumptions.iter().zip(&exports) {
            self.context.import_log_bounds(export.log_bounds);
            let is_outdated = || {
                let membership = &self.context.membership;
                membership.view.load().state.get_map_version() < export.map_version
                    || membership.get_revocation_version() < export.revocation_version
            };
            if is_outdated() {
                self.fetch_state(*node).await?;
            }
            if is_outdated() && self.context.has_version(refquorum_types::ClusterVersion::V7) {
                self.fetch_revocations(*node).await?;
            }
            if is_outdated() {
                return Err(format!("source {node} has lost its state").into());
            }
        }
        let (values, occupancies): (_, Vec<_>) =
            exports.into_iter().map(|export| (export.value, export.occupancy)).unzip();
        if !sources.is_sufficient(&self.context.membership.view.load(), &occupancies, None) {
            return Err(
                "the group has fewer than three intact replicas; see `refquorum cluster recover`".into()
            );
        }
        Ok((values, occupancies))
    }

    /// Returns the snapshots of at least the first of `repositories`. `None` means that too many sources lack one.
    pub(crate) async fn fetch_snapshots(
        self: &Arc<Self>,
        sources: &Sources,
        repositories: &[RepositoryId],
    ) -> RpcResult<Vec<Option<Copies>>> {
        let build_request = |assumption| ExportSeat { assumption, repositories: repositories.to_vec() };
        let (responses, occupancies) = self.call_sources(sources, build_request).await?;
        let lengths = responses.iter().map(Vec::len).filter(|length| *length > 0);
        let repositories = &repositories[..lengths.fold(repositories.len(), usize::min)];
        let mut responses: Vec<_> = responses.into_iter().map(Vec::into_iter).collect();
        let view = self.context.membership.view.load();
        let take_copies = |repository| {
            let copies: Copies =
                responses.iter_mut().map(|copies| copies.next().unwrap_or_default()).collect();
            sources.is_sufficient(&view, &occupancies, Some(repository)).then_some(copies)
        };
        Ok(repositories.iter().map(take_copies).collect())
    }
}

impl<'a> SeatCopier<'a> {
    fn require_sources(&self) -> RpcResult<Sources> {
        Ok(self.driver.select_sources(&self.task).ok_or("too few sources are reachable")?)
    }

    fn get_occupancy(&self) -> Option<Occupancy> {
        self.driver.context.membership.view.load().state.occupancies.get(&self.task.group).cloned()
    }

    /// Returns whether the local history is that of the task's seat, up to the local registers.
    fn has_seat_history(&self) -> bool {
        self.get_occupancy().is_none_or(|own| own.seat_index == self.task.result.seat_index)
    }

    fn create_importer<'b>(&self, sources: &'b Sources) -> Importer<'b>
    where
        'a: 'b,
    {
        let is_incremental = self.task.kind == CopyKind::Seat
            && self.has_seat_history()
            && self.get_occupancy().is_some_and(|own| {
                matches!(own.phase, Phase::Prepared | Phase::Complete) && own.missing_repositories.is_empty()
            });
        Importer { driver: self.driver, sources, kind: self.task.kind, is_incremental, is_throttled: true }
    }

    async fn copy_pages(&mut self) -> RpcResult<()> {
        self.prepare_copy().await?;
        let mut start_after = None;
        loop {
            let sources = self.require_sources()?;
            let repositories;
            (repositories, start_after) = self.compare_page(&sources, start_after).await?;
            self.import_repositories(&sources, &repositories).await?;
            if start_after.is_none() {
                if let Err(error) = self.refresh_busy_repositories(&sources).await {
                    tracing::debug!(%error, "leaving a busy repository to the catch-up");
                }
                return Ok(());
            }
        }
    }

    /// Fails cheaply if the sources are insufficient. Data of an earlier generation then remains, because another
    /// recovery may need it.
    async fn prepare_copy(&self) -> RpcResult<()> {
        let (view, group) = (self.driver.context.membership.view.load_full(), self.task.group);
        let (sources, is_obsolete) = (self.require_sources()?, view.state.has_obsolete_data(group));
        if is_obsolete || sources.role == SourceRole::Member {
            self.driver.fetch_snapshots(&sources, &[]).await?;
        }
        if is_obsolete {
            self.driver.remove_group(group, view.state.occupancies.get(&group).cloned()).await?;
        }
        let storage = self.driver.context.storage.clone();
        Ok(self.driver.context.run_blocking(move || storage.resume_removals(group)).await?)
    }

    /// Returns the repositories in which a source differs from this node, and the end of the range that was compared.
    async fn compare_page(
        &self,
        sources: &Sources,
        start_after: Option<RepositoryId>,
    ) -> RpcResult<(Vec<RepositoryId>, Option<RepositoryId>)> {
        let (storage, group, start) =
            (self.driver.context.storage.clone(), self.task.group, start_after.clone());
        let has_seat_history = self.has_seat_history();
        let read_page = move || match has_seat_history {
            true => DigestPage::read_page(&storage, group, start.as_ref()),
            // The digests do not cover the history, so every repository has to be imported.
            false => Ok(DigestPage::default()),
        };
        let permit = self.driver.digest_scan_permits.acquire().await?;
        let own_page = self.driver.context.run_blocking(read_page).await?;
        drop(permit);
        let known_hash = own_page.compute_hash();
        let build_request =
            |assumption| ListDigests { assumption, start_after: start_after.clone(), known_hash };
        let (pages, occupancies) = self.driver.call_sources(sources, build_request).await?;
        let end =
            pages.iter().flatten().chain([&own_page]).filter_map(|page| page.end.as_ref()).min().cloned();

        let own_digests: BTreeMap<_, _> = own_page.digests.into_iter().collect();
        let digests = pages.into_iter().flatten().flat_map(|page| page.digests);
        let different = digests.filter(|(id, digest)| own_digests.get(id) != Some(digest)).map(|(id, _)| id);
        // The digest of a repository that a node lacks proves nothing.
        let missing = occupancies
            .into_iter()
            .chain([self.get_occupancy()])
            .flatten()
            .flat_map(|held| held.missing_repositories);
        let is_in_range =
            |id: &RepositoryId| Some(id) > start_after.as_ref() && end.as_ref().is_none_or(|end| id <= end);
        let repositories: BTreeSet<_> = different.chain(missing).filter(is_in_range).collect();
        Ok((repositories.into_iter().collect(), end))
    }

    async fn import_repositories(
        &mut self,
        sources: &Sources,
        mut repositories: &[RepositoryId],
    ) -> RpcResult<()> {
        let importer = self.create_importer(sources);
        while !repositories.is_empty() {
            self.begin_copy().await?;
            let batch = &repositories[..repositories.len().min(MAX_BATCH_LENGTH)];
            let snapshots = self.driver.fetch_snapshots(sources, batch).await?;
            repositories = &repositories[snapshots.len()..];
            let (mut available, mut remaining) = (Vec::new(), Vec::new());
            for (repository, copies) in batch.iter().cloned().zip(snapshots) {
                if self.busy_repositories.len() < MAX_BUSY_REPOSITORY_COUNT
                    && copies.as_deref().is_some_and(is_busy)
                {
                    self.busy_repositories.push((repository.clone(), Instant::now()));
                }
                match copies {
                    Some(copies) => available.push((repository, copies)),
                    None => remaining.push(repository),
                }
            }
            remaining.extend(importer.import_small_repositories(available).await?);
            for repository in remaining {
                if let Some(error) = self.find_import_failure(&importer, &repository).await? {
                    // A replica that merges must vote for the other repositories, whose deletion may free the space.
                    if is_storage_full(&*error)
                        && !self.driver.context.membership.view.load().has_intact_replica(&repository)
                    {
                        return Err(error);
                    }
                    self.skip_repository(repository.clone(), error.to_string())?;
                    if is_storage_full(&*error) && self.task.kind != CopyKind::FirstPass {
                        match importer.import_without_objects(&repository).await {
                            Ok(()) => _ = self.task.result.acceptor_repositories.insert(repository),
                            Err(error) => tracing::debug!(?repository, %error, "cannot merge the registers"),
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Imports `repository`, or returns the error that persists while all sources answer. Fails if one does not.
    ///
    /// A source aborts the transfer of a damaged object, so one failure does not differ from a lost connection.
    async fn find_import_failure(
        &self,
        importer: &Importer<'_>,
        repository: &RepositoryId,
    ) -> RpcResult<Option<Box<dyn Error + Send + Sync>>> {
        let get_object_count =
            || self.driver.context.storage.get_object_usage(repository).map(|usage| usage.object_count).ok();
        let (mut failure_count, mut stall_count) = (0, 0);
        loop {
            let previous_count = get_object_count();
            let Err(error) = importer.import_repository(repository).await else { return Ok(None) };
            self.driver.fetch_snapshots(importer.sources, &[]).await?;
            failure_count += 1;
            stall_count = if get_object_count() > previous_count { 0 } else { stall_count + 1 };
            if self.task.kind == CopyKind::MissingRepositories
                || is_storage_full(&*error)
                || stall_count == MAX_STALLED_IMPORT_COUNT
                || failure_count == MAX_FAILED_IMPORT_COUNT
            {
                return Ok(Some(error));
            }
            tracing::info!(?repository, %error, "repeating the import of a repository");
        }
    }

    async fn begin_copy(&self) -> RpcResult<()> {
        let (view, task) = (self.driver.context.membership.view.load_full(), self.task.clone());
        if view.state.has_begun_copy(&task)
            || self.driver.update_state(move |state| state.begin_copy(&task)).await
        {
            return Ok(());
        }
        Err("a recovery or a new storage id has superseded the copy".into())
    }

    /// Continues without a repository that cannot be imported.
    fn skip_repository(&mut self, repository: RepositoryId, error: String) -> RpcResult<()> {
        if !matches!(repository.key, RepositoryKey::Git { .. }) {
            return Err(format!("cannot copy {repository:?}: {error}").into());
        }
        if self.task.kind != CopyKind::MissingRepositories {
            tracing::error!(?repository, %error, "cannot copy a repository; continuing without a vote for it");
        }
        self.busy_repositories.retain(|(busy, _)| *busy != repository);
        self.task.result.missing_repositories.insert(repository.clone());
        if self.task.kind == CopyKind::MissingRepositories
            && self.driver.context.membership.get_acceptor_seats(&repository).is_some()
        {
            self.task.result.acceptor_repositories.insert(repository.clone());
        }
        if self.driver.context.membership.view.load().has_intact_replica(&repository) {
            self.task.result.unmerged_repositories.insert(repository);
        } else if self
            .driver
            .context
            .membership
            .view
            .load()
            .state
            .get_mergeable_occupancy(repository.group)
            .is_some_and(|own| own.has_recovery_input(&repository))
        {
            self.task.result.input_repositories.insert(repository);
        }
        Ok(())
    }

    /// Imports newer snapshots while that reduces the lag. It fetches without the throttle, as a voter's catch-up
    /// does, so that the lag shrinks despite the writers.
    async fn refresh_busy_repositories(&self, sources: &Sources) -> RpcResult<()> {
        let importer =
            Importer { is_incremental: true, is_throttled: false, ..self.create_importer(sources) };
        for (repository, copied_at) in &self.busy_repositories {
            let (mut previous_lag, mut copied_at) = (Duration::MAX, *copied_at);
            for _ in 0..MAX_REFRESH_COUNT {
                let lag = copied_at.elapsed();
                if lag <= MAX_LAG || lag > previous_lag / 4 * 3 {
                    break;
                }
                (previous_lag, copied_at) = (lag, Instant::now());
                importer.import_repository(repository).await?;
            }
        }
        Ok(())
    }
}

/// Returns whether an update was in flight during the snapshots.
fn is_busy(copies: &[SeatCopy]) -> bool {
    copies.iter().any(|copy| !copy.votes.is_empty() || copy.registers != copies[0].registers)
}

#[cfg(test)]
mod tests {
    use refquorum_types::{GroupId, ObjectFormat};

    use super::*;
    use crate::test_node::TestNode;

    /// B514
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn skips_any_number_of_unreadable_repositories() {
        let (node, group) = (TestNode::start_node().await, GroupId(0));
        let driver = &node.cluster.membership;
        let result = driver.context.membership.get_view().state.occupancies[&group].clone();
        let task = CopyTask { group, kind: CopyKind::Seat, result };
        let mut copier = SeatCopier { driver, task, busy_repositories: Vec::new() };
        for index in 0..5000u32 {
            let key = RepositoryKey::Git {
                object_format: ObjectFormat::Sha1,
                serial: index.to_le_bytes().repeat(3).try_into().unwrap(),
            };
            copier.skip_repository(RepositoryId { group, key }, "an object is damaged".into()).unwrap();
        }
        assert_eq!(copier.task.result.missing_repositories.len(), 5000);
    }
}
