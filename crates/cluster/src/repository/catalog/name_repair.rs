//! Gives a name again to each repository whose catalog entry a recovery has lost.
//!
//! The entry and the root of a renamed repository can be in different groups, of which a recovery may roll back one.
//! After each recovery, every voter therefore compares the roots of its groups with the catalog. A repair is a rename
//! or a swap of one root, so it is safe beside the operations of clients and the repairs of the other voters.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use refquorum_membership::View;
use refquorum_replication::{SeatCopy, Value};
use refquorum_storage::Storage;
use refquorum_types::{Epoch, GroupId, RefName, RepositoryId, RepositoryKey, RepositoryName};
use xxhash_rust::xxh3::xxh3_64;

use super::build_contention_error;
use super::resolution::{FreeName, ObservedRoot};
use crate::encoding::{decode_value, encode_value};
use crate::job::{Job, JobResult, JobSpec, NextStep};
use crate::tables::registers::catalog::{
    CatalogEntry, MutableSettings, ROOT_NAME, RepositoryState, Root, RootRecord,
};
use crate::tables::registers::records::read_stored_seat_copy;
use crate::{Credential, Error, Repositories, Result};

/// The node's metadata has such a key for each group, with the recovery epoch under which it was last checked.
const CHECK_KEY_PREFIX: &[u8] = b"checked_repositories/";
/// The delay is random, because concurrent repairs of one repository can fail each other.
const POLL_INTERVAL: std::ops::Range<Duration> = Duration::from_millis(100)..Duration::from_millis(500);
const PAGE_LENGTH: usize = 512;
/// Leaves room for the suffix of a substitute name.
const MAX_STEM_LENGTH: usize = 72;
/// Only the entry has the default branch of a repository whose root has no record.
const SUBSTITUTE_DEFAULT_BRANCH: &str = "refs/heads/main";
pub(crate) const NAME_REPAIR_JOB: JobSpec = JobSpec::new("name_repair");

/// Returns the groups in which the node votes, and whose names it has not checked since the latest recovery.
pub(crate) fn list_unchecked_groups(storage: &Storage, view: &View) -> io::Result<Vec<GroupId>> {
    let Some(recovery_epoch) = view.recovery_epoch else { return Ok(Vec::new()) };
    let entries = storage.scan_metadata(CHECK_KEY_PREFIX)?.into_iter();
    let epochs: BTreeMap<GroupId, Epoch> =
        entries.map(|(_, value)| decode_value(&value)).collect::<io::Result<_>>()?;
    Ok(view
        .voting_groups
        .iterate_groups()
        .filter(|group| epochs.get(group) != Some(&recovery_epoch))
        .collect())
}

/// Returns the record of a repository that has had a rename, a deletion or a change of its settings, until its erasure.
fn find_record(repository: &RepositoryId, root: &Root) -> Option<RootRecord> {
    match root {
        Root::Named { name, .. } => Some(build_substitute_record(repository, name.clone())),
        root => root.get_record().cloned(),
    }
}

/// Returns the record of a live repository whose entry is lost, and whose root has no record.
pub(super) fn build_substitute_record(repository: &RepositoryId, name: RepositoryName) -> RootRecord {
    let entry = CatalogEntry {
        name,
        repository: repository.clone(),
        default_branch: RefName::from_trusted(SUBSTITUTE_DEFAULT_BRANCH),
        rename_nonce: None,
        predecessor: None,
        undelete_count: 0,
        undelete_nonce: 0,
        rename_count: 0,
        has_only_valid_objects: false,
        initial_transfer_state: None,
        former_names: None,
        is_fork: false,
        created_at: None,
    };
    RootRecord {
        entry,
        state: RepositoryState::Live,
        settings: MutableSettings::default(),
        receipt: None,
        deletion_position: None,
        write_count: 0,
    }
}

/// Returns the stored value of the register `name`, and those of the votes for it.
pub(super) fn iterate_values<'a>(
    copy: &'a SeatCopy,
    name: &'a RefName,
) -> impl Iterator<Item = Option<&'a Value>> {
    let registers = copy.registers.iter().map(|(name, register)| (name, &register.value));
    let writes =
        copy.votes.iter().flat_map(|vote| &vote.transaction.writes).map(|write| (&write.name, &write.value));
    registers.chain(writes).filter(move |(other, _)| *other == name).map(|(_, value)| value.as_ref())
}

/// Returns whether the stored root, or a vote for it, has a name that a recovery may have affected.
fn is_affected(view: &View, repository: &RepositoryId, copy: &SeatCopy) -> bool {
    let Some(map) = &view.state.map else { return false };
    let mut records = iterate_values(copy, &ROOT_NAME)
        .filter_map(|value| find_record(repository, &Root::decode_register(value).ok()?));
    records.any(|record| {
        let groups = [repository.group, map.get_group_for_name(&record.entry.name)];
        // A deleted repository is reached through those that were deleted later, which can be in any group.
        record.state != RepositoryState::Live || groups.iter().any(|group| map.recoveries.contains_key(group))
    })
}

/// Returns a name of the same owner that is unique to `entry`.
fn build_substitute_name(entry: &CatalogEntry) -> RepositoryName {
    let (owner, stem) = entry.name.as_str().split_once('/').expect("a name has an owner");
    let (stem, hash) = (&stem[..stem.len().min(MAX_STEM_LENGTH)], xxh3_64(&encode_value(entry)));
    RepositoryName::parse_str(&format!("{owner}/{stem}-recovered-{hash:016x}")).expect("the name is valid")
}

/// The repositories that have passed the check, with its recovery epoch. A repetition after a failure skips them.
type Progress = BTreeSet<(Option<Epoch>, RepositoryId)>;

impl Repositories {
    pub(crate) async fn repair_names(self: &Arc<Self>, job: &mut Job<(Option<u64>, Progress)>) -> JobResult {
        let (checked_revision, progress) = &mut job.state;
        let mut delay = POLL_INTERVAL.end;
        let view = self.context.membership.get_view();
        if let Some(recovery_epoch) = view.recovery_epoch
            && *checked_revision != Some(view.revision)
        {
            delay = self.context.create_generator().random_range(POLL_INTERVAL);
            let check_names = async {
                self.context.record_name_check(!self.has_confirmed_name_check(recovery_epoch)?).await?;
                self.repair_groups(&view, progress).await?;
                // Afterwards, a purge or undeletion through this node does not depend on unrelated groups.
                self.confirm_name_check().await?;
                Result::<()>::Ok(self.context.record_name_check(false).await?)
            };
            match check_names.await {
                Ok(()) => job.state = (Some(view.revision), Progress::default()),
                Err(error) => {
                    job.count_failure();
                    tracing::info!(%error, "cannot check the names of all repositories yet");
                }
            }
        }
        Ok(NextStep::After(delay))
    }

    async fn repair_groups(self: &Arc<Self>, view: &Arc<View>, progress: &mut Progress) -> Result<()> {
        let (storage, mut result) = (&self.context.storage, Ok(()));
        storage.wait_until_indexed(storage.get_last_position()).await;
        for group in list_unchecked_groups(storage, view)? {
            let mut group_result = self.repair_group(view, group, progress).await;
            if view.state.map.as_ref().is_some_and(|map| map.recoveries.contains_key(&group)) {
                group_result = group_result.and(self.repair_nameless_repositories(group).await);
            }
            // A node that has lost the seat meanwhile may have removed repositories.
            if group_result.is_ok() && self.context.membership.get_voting_group(group).is_some() {
                let value = view.recovery_epoch.map(|epoch| encode_value(&(group, epoch)));
                storage.put_metadata(&[CHECK_KEY_PREFIX, &encode_value(&group)].concat(), value.as_deref());
            }
            result = result.and(group_result);
        }
        storage.wait_until_indexed(storage.get_last_position()).await;
        result
    }

    /// Continues after the failure of a repository, and returns the first error.
    async fn repair_group(&self, view: &Arc<View>, group: GroupId, progress: &mut Progress) -> Result<()> {
        let (recovery_epoch, mut start_after, mut result) = (view.recovery_epoch, None, Ok(()));
        loop {
            let (storage, view) = (self.context.storage.clone(), view.clone());
            let read_page = move || {
                let page = storage.list_repositories(group, start_after.as_ref(), PAGE_LENGTH)?;
                let mut affected_repositories = Vec::new();
                for repository in page.iter().filter(|id| matches!(id.key, RepositoryKey::Git { .. })) {
                    if is_affected(&view, repository, &read_stored_seat_copy(&storage, repository)?) {
                        affected_repositories.push(repository.clone());
                    }
                }
                io::Result::Ok((affected_repositories, page.get(PAGE_LENGTH - 1).cloned()))
            };
            let repositories;
            (repositories, start_after) = self.context.run_blocking(read_page).await?;
            for key in repositories.into_iter().map(|repository| (recovery_epoch, repository)) {
                if !progress.contains(&key) {
                    let mut reachable = Vec::new();
                    let repair_result = self.repair_name(&key.1, &mut reachable).await;
                    progress.extend(reachable.into_iter().map(|repository| (recovery_epoch, repository)));
                    result = result.and(repair_result.map(|()| _ = progress.insert(key)));
                }
            }
            if start_after.is_none() {
                return result;
            }
        }
    }

    /// Adds to `reachable` the deleted repositories to which the name leads, so that their chain is read only once.
    pub(super) async fn repair_name(
        &self,
        repository: &RepositoryId,
        reachable: &mut Vec<RepositoryId>,
    ) -> Result<()> {
        let read_record = async || {
            let root = self.read_root(repository).await?;
            Ok::<(_, ObservedRoot), Error>((find_record(repository, &root.value), root))
        };
        let (Some(record), _) = read_record().await? else { return Ok(()) };
        if self.is_reachable_by_name(&record, reachable).await? {
            return Ok(());
        }
        let Some((name, free_name)) = self.select_name(&record).await? else { return Ok(()) };
        // Namings never repeat. If this one is still current, it was so while its name did not lead to it. Otherwise a
        // client has reached the repository by a name, or it has been repaired or has expired.
        let (current, root) = read_record().await?;
        let is_unchanged = |current: &RootRecord| {
            current.state == record.state && current.entry.is_equivalent(&record.entry)
        };
        let Some(current) = current.filter(is_unchanged) else { return Ok(()) };
        let entry = CatalogEntry {
            rename_nonce: Some(self.context.environment.generate_random()),
            predecessor: free_name.last_deleted,
            name: name.clone(),
            ..current.entry.clone()
        };
        if !self
            .assign_name(
                Credential::for_node(),
                free_name.entry_bytes,
                &root,
                RootRecord { entry, ..current },
            )
            .await?
        {
            return Err(build_contention_error(&record.entry.name));
        }
        let lost_name = &record.entry.name;
        tracing::warn!(%lost_name, %name, "restored the name of a repository after a recovery or a resolution");
        Ok(())
    }

    /// No operation makes a repository unreachable, so only the result false needs an unchanged name.
    async fn is_reachable_by_name(
        &self,
        record: &RootRecord,
        reachable: &mut Vec<RepositoryId>,
    ) -> Result<bool> {
        let CatalogEntry { name, repository, .. } = &record.entry;
        let Some(resolution) = self.resolve_name(name).await? else { return Ok(false) };
        if record.state == RepositoryState::Live {
            return Ok(resolution.is_valid() && resolution.entry.repository == *repository);
        }
        let stack = self.read_deleted_chain(name, resolution.get_last_deleted().cloned()).await?;
        let is_reachable = stack.iter().any(|(root, _)| root.repository == *repository);
        reachable.extend(stack.into_iter().map(|(root, _)| root.repository));
        match is_reachable || self.is_resolution_current(&resolution).await? {
            true => Ok(is_reachable),
            false => Err(build_contention_error(name)),
        }
    }

    /// Returns the name of `record`, or a substitute if both it and another repository of that name are live.
    /// `last_deleted` is the predecessor under that name. Returns `None` if the repository has become reachable without
    /// a rename.
    async fn select_name(&self, record: &RootRecord) -> Result<Option<(RepositoryName, FreeName)>> {
        let CatalogEntry { name, predecessor, .. } = &record.entry;
        match self.prepare_entry_replacement(Credential::for_node(), name).await {
            Ok(mut free_name) => {
                let top = self.read_deleted(name, free_name.last_deleted.as_ref()).await?;
                let own_chain = self.read_deleted_chain(name, predecessor.clone()).await?;
                let contains_stack = top.is_none_or(|(top, _)| {
                    own_chain.iter().any(|(root, _)| root.repository == top.repository)
                });
                if contains_stack {
                    free_name.last_deleted = predecessor.clone();
                }
                if contains_stack || record.state == RepositoryState::Live {
                    return Ok(Some((name.clone(), free_name)));
                }
            }
            Err(Error::RepositoryExists(_)) => {}
            Err(error) => return Err(error),
        }
        if record.state != RepositoryState::Live {
            return self.link_into_stack(&record.entry).await.map(|()| None);
        }
        if self.is_reachable_by_name(record, &mut Vec::new()).await? {
            return Ok(None);
        }
        let name = build_substitute_name(&record.entry);
        Ok(Some((name.clone(), self.prepare_entry_replacement(Credential::for_node(), &name).await?)))
    }

    /// Inserts the deleted repository of `entry` and its predecessors into the stack of its name. Each call swaps one
    /// root and hides no repository. It fails if the insertion needs a further swap.
    async fn link_into_stack(&self, entry: &CatalogEntry) -> Result<()> {
        let CatalogEntry { name, repository, .. } = entry;
        let resolution = self.resolve_name(name).await?.ok_or_else(|| build_contention_error(name))?;
        let mut stack = self.read_deleted_chain(name, resolution.get_last_deleted().cloned()).await?;
        let mut own_chain = self.read_deleted_chain(name, Some(repository.clone())).await?;
        if own_chain.is_empty() || stack.iter().any(|(root, _)| root.repository == *repository) {
            return Ok(());
        }
        // The two may end with the same repositories.
        let [stack_ids, own_ids] = [&stack, &own_chain]
            .map(|chain| chain.iter().map(|(root, _)| root.repository.clone()).collect::<BTreeSet<_>>());
        stack.retain(|(root, _)| !own_ids.contains(&root.repository));
        own_chain.retain(|(root, _)| !stack_ids.contains(&root.repository));
        let map = self.context.require_map()?;
        let [name_epoch, own_epoch] = [map.get_group_for_name(name), repository.group]
            .map(|group| map.recoveries.get(&group).map(|recovery| recovery.epoch));
        let is_entry_older = name_epoch.is_some() && name_epoch >= own_epoch;
        let index = find_insertion_index(&stack, &own_chain[0].1, is_entry_older);
        if let Some((older_root, _)) = stack.get(index) {
            let (root, mut record) = own_chain.pop().expect("the chain has the repository of the entry");
            record.entry.predecessor = Some(older_root.repository.clone());
            self.swap_record(Credential::for_node(), &root, record).await?;
            return Err(build_contention_error(name));
        }
        let owner_record = resolution.is_valid().then(|| resolution.build_record());
        let successor = stack.pop().or(owner_record.map(|record| (resolution.root, record)));
        let (root, mut record) = successor.ok_or_else(|| build_contention_error(name))?;
        record.entry.predecessor = Some(repository.clone());
        self.swap_record(Credential::for_node(), &root, record)
            .await?
            .then_some(())
            .ok_or_else(|| build_contention_error(name))
    }
}

/// Returns how many repositories of `stack` stay above the unreachable `record`. Purges and expiry proceed from the
/// bottom, so a purged repository never lies above a retained one.
///
/// Of two deletions without a position, that of `record` is taken as the later one if `is_entry_older`, which means that a
/// recovery may have rolled the entry back behind it. A stack whose bottom has a predecessor has lost earlier deletions.
fn find_insertion_index(
    stack: &[(ObservedRoot, RootRecord)],
    record: &RootRecord,
    is_entry_older: bool,
) -> usize {
    let has_first_deletion = stack.last().is_some_and(|(_, bottom)| bottom.entry.predecessor.is_none());
    let is_later = |other: &RootRecord| match (other.deletion_position, record.deletion_position) {
        (None, None) => !(has_first_deletion && is_entry_older),
        (other_position, position) => other_position > position,
    };
    let is_retained = |record: &RootRecord| record.state == RepositoryState::Retained;
    stack
        .iter()
        .take_while(|(_, other)| is_retained(other) && (!is_retained(record) || is_later(other)))
        .count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PurgeScope;
    use crate::test_node::{TestNode, push_blob_to_ref};

    /// Shows the open bug B1183.
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    #[should_panic(
        expected = "a purge keeps a repository that was deleted under its name: has_substitute_name=true"
    )]
    async fn purge_reaches_a_deleted_repository_with_a_substitute_name() {
        let nodes = TestNode::start_cluster().await;
        for has_substitute_name in [false, true] {
            let deleted = TestNode::create_repository(&nodes).await.remove(0);
            let (repositories, credential) = (&deleted.repositories, Credential::for_node());
            let oid = push_blob_to_ref(&deleted, RefName::from_trusted("refs/tags/a"), 100).await.unwrap();
            repositories.delete_repository(credential, deleted.get_name()).await.unwrap();
            if has_substitute_name {
                // Releases before 0.5.0 repaired an unreachable deleted repository by this write.
                let root = repositories.read_root(deleted.get_id()).await.unwrap();
                let mut record = root.value.get_record().unwrap().clone();
                (record.entry.name, record.entry.rename_nonce) =
                    (build_substitute_name(&record.entry), Some(1));
                assert!(repositories.assign_name(credential, None, &root, record).await.unwrap());
            }
            TestNode::create_repository(&nodes).await;
            repositories.purge_repositories(credential, deleted.get_name(), PurgeScope::All).await.unwrap();
            let objects = nodes[0].cluster.context.storage.open_objects(deleted.get_id());
            assert!(
                !objects.pin_objects(&[oid]).unwrap().is_complete(),
                "a purge keeps a repository that was deleted under its name: has_substitute_name={has_substitute_name}"
            );
        }
    }
}
