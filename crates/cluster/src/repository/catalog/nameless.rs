//! Names the repositories whose refs a recovery has kept without the entry of their creation.
//!
//! Until its root has a record, only that entry has the name of a repository. It is in the repository's own group, and is
//! committed before any ref and replaced only after a write of the root. So if no replica of a majority has it, and the
//! root has no record afterwards, no name leads to the repository.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use refquorum_replication::{SeatCopy, Value};
use refquorum_storage::Storage;
use refquorum_types::{Epoch, GroupId, NodeId, RepositoryId, RepositoryKey, RepositoryName};
use serde::{Deserialize, Serialize};

use super::build_contention_error;
use super::name_repair::{build_substitute_record, iterate_values};
use crate::encoding::decode_value;
use crate::repository::group_query::GroupResponse;
use crate::rpc::{Rpc, RpcResult};
use crate::tables::history::has_history;
use crate::tables::registers::catalog::{CatalogEntry, ENTRY_NAME, ROOT_NAME, Root};
use crate::tables::registers::records::read_stored_seat_copy;
use crate::{Credential, Repositories, Result};

const SUBSTITUTE_OWNER: &str = "refquorum-recovered";

/// Passes each stored or voted entry of a creation in `group` to `visit_entry`, with whether no vote may replace it.
pub(crate) fn visit_creation_entries(
    storage: &Storage,
    group: GroupId,
    mut visit_entry: impl FnMut(CatalogEntry, bool),
) -> io::Result<()> {
    for name in storage.list_catalog_names(group, "", None, usize::MAX)? {
        let catalog_id = RepositoryId { group, key: RepositoryKey::CatalogEntry(name) };
        let copy = read_stored_seat_copy(storage, &catalog_id)?;
        for bytes in iterate_values(&copy, &ENTRY_NAME).flatten().filter_map(Value::get_data) {
            let entry: CatalogEntry = decode_value(bytes)?;
            if Root::ABSENT.validates_entry(&entry) {
                visit_entry(entry, copy.votes.is_empty());
            }
        }
    }
    Ok(())
}

/// Includes deleted and voted refs. The reuse of a name also writes the root of a repository of which nothing is left.
fn has_refs(copy: &SeatCopy) -> bool {
    let voted_names = copy.votes.iter().flat_map(|vote| vote.transaction.iterate_names());
    copy.registers.iter().map(|(name, _)| name).chain(voted_names).any(has_history)
}

/// Returns the repositories of `group` that have had a ref, and whose name the local state does not prove.
fn list_candidates(storage: &Storage, group: GroupId) -> io::Result<BTreeSet<RepositoryId>> {
    let mut repositories = BTreeSet::from_iter(storage.list_repositories(group, None, usize::MAX)?);
    repositories.retain(|repository| matches!(repository.key, RepositoryKey::Git { .. }));
    visit_creation_entries(storage, group, |entry, is_final| {
        if is_final {
            repositories.remove(&entry.repository);
        }
    })?;
    let mut candidates = BTreeSet::new();
    for repository in repositories {
        let copy = read_stored_seat_copy(storage, &repository)?;
        let root = copy.registers.iter().find(|(name, _)| *name == *ROOT_NAME);
        let root = Root::decode_register(root.and_then(|(_, register)| register.value.as_ref()))?;
        if matches!(root, Root::Unchanged { .. }) && has_refs(&copy) {
            candidates.insert(repository);
        }
    }
    Ok(candidates)
}

/// Asks for the names under which the receiver's registers or votes show the creation of one of `repositories`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindCreationNames {
    group: GroupId,
    repositories: BTreeSet<RepositoryId>,
}

impl Rpc for FindCreationNames {
    const PATH: &'static str = "/find-creation-names";
    const TIMEOUT: Duration = Duration::from_mins(5);
    type Service = Repositories;
    type Response = GroupResponse<BTreeSet<RepositoryName>>;

    async fn execute(self, repositories: &Arc<Repositories>, _caller: NodeId) -> RpcResult<Self::Response> {
        let storage = repositories.context.storage.clone();
        let find_names = move |_: &[(GroupId, Epoch)]| {
            let mut names = BTreeSet::new();
            visit_creation_entries(&storage, self.group, |entry, _| {
                names.extend(self.repositories.contains(&entry.repository).then_some(entry.name));
            })?;
            Ok(names)
        };
        repositories.scan_voting_groups(find_names).await
    }
}

impl Repositories {
    /// Returns the names of those of `repositories` whose catalog entries are still those of their creation.
    pub(super) async fn find_creation_names(
        self: &Arc<Self>,
        repositories: BTreeSet<RepositoryId>,
    ) -> Result<BTreeMap<RepositoryId, RepositoryName>> {
        let mut names = BTreeMap::new();
        for group in repositories.iter().map(|repository| repository.group).collect::<BTreeSet<_>>() {
            let request = FindCreationNames { group, repositories: repositories.clone() };
            let responses = self.query_groups(request, Some(&[group].into())).await?;
            for name in responses.into_iter().flatten().collect::<BTreeSet<_>>() {
                let entry = self.read_entry(&name).await?.filter(|entry| Root::ABSENT.validates_entry(entry));
                names.extend(entry.map(|entry| (entry.repository, name)));
            }
        }
        Ok(names)
    }

    /// Continues after the failure of a repository, and returns the first error.
    pub(super) async fn repair_nameless_repositories(self: &Arc<Self>, group: GroupId) -> Result<()> {
        let storage = self.context.storage.clone();
        let mut repositories = self.context.run_blocking(move || list_candidates(&storage, group)).await?;
        let names = self.find_creation_names(repositories.clone()).await?;
        repositories.retain(|repository| !names.contains_key(repository));
        let mut result = Ok(());
        for repository in repositories {
            result = result.and(self.assign_substitute_name(&repository).await);
        }
        result
    }

    async fn assign_substitute_name(&self, repository: &RepositoryId) -> Result<()> {
        let RepositoryKey::Git { serial, .. } = &repository.key else { return Ok(()) };
        let serial: String = serial.iter().map(|byte| format!("{byte:02x}")).collect();
        let name =
            RepositoryName::parse_str(&format!("{SUBSTITUTE_OWNER}/{serial}")).expect("the name is valid");
        let free_name = self.prepare_entry_replacement(Credential::for_node(), &name).await;
        let root = self.read_root(repository).await?;
        if !matches!(root.value, Root::Unchanged { .. }) {
            return Ok(());
        }
        let (free_name, mut record) = (free_name?, build_substitute_record(repository, name.clone()));
        record.entry.rename_nonce = Some(self.context.environment.generate_random());
        record.entry.predecessor = free_name.last_deleted;
        if !self.assign_name(Credential::for_node(), free_name.entry_bytes, &root, record).await? {
            return Err(build_contention_error(&name));
        }
        tracing::warn!(%name, "named a repository whose creation a recovery or a resolution has discarded");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use refquorum_replication::{Ballot, Transaction, TransactionId, Vote, Write};
    use refquorum_types::RefName;

    use super::*;

    #[test]
    fn counts_no_vote_for_the_root_as_a_ref() {
        for (name, expected) in [("refs", false), ("refs/heads/main", true)] {
            let transaction = Arc::new(Transaction {
                id: TransactionId { proposer: 0, counter: 0 },
                version: 1,
                writes: vec![Write { name: RefName::from_trusted(name), value: None }],
                read_set: Vec::new(),
                removes_descendants: false,
                attached_oids: Vec::new(),
                actor: None,
            });
            let ballot = Ballot { epoch: Epoch(1), round: 1, proposer: 0 };
            let votes = vec![Vote { ballot, transaction, accept_time: None }];
            assert_eq!(has_refs(&SeatCopy { votes, ..SeatCopy::default() }), expected, "name={name}");
        }
    }
}
