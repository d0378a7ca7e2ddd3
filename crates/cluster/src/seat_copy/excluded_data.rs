//! Saves the refs that a recovery has excluded as Git bundles, because they may be the only copy of acknowledged updates.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::Duration;

use refquorum_git::{
    CacheKey, Error as GitError, ObjectCache, ObjectReader, PackOptions, ShortagePolicy, TemporaryFile,
    write_pack,
};
use refquorum_placement::ClusterMap;
use refquorum_replication::SeatCopy;
use refquorum_storage::{ObjectStore, SpaceUse, Storage};
use refquorum_types::{GroupId, NodeId, ObjectFormat, ObjectId, RefName, RepositoryId, RepositoryKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::collector::bundle_files::{build_bundle_directory, build_file_name};
use crate::encoding::encode_value;
use crate::membership::MembershipDriver;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::has_history;
use crate::tables::registers::catalog::{find_stored_name, is_deletion_marker};

const PAGE_LENGTH: usize = 512;
const CACHE_SIZE: u64 = 16 << 20;
/// Matches no replica, so that [`CompareRefs`] returns only purged repositories.
const UNMATCHED_HASH: u128 = 0;

pub(crate) type BundleRefs = Vec<(String, ObjectId)>;

/// A value of the ref `name` at `version`.
pub(super) struct RefValue {
    pub name: RefName,
    pub version: u64,
    pub bundle_ref: (String, ObjectId),
}

/// Includes the values of the votes, because an update is acknowledged before its voters learn of the commit.
pub(super) fn list_values(copy: &SeatCopy) -> Vec<RefValue> {
    let values = copy.registers.iter().filter_map(|(name, register)| {
        let bundle_ref = (name.to_string(), register.get_oid()?);
        Some(RefValue { name: name.clone(), version: register.version, bundle_ref })
    });
    let voted_values = copy.votes.iter().enumerate().flat_map(|(index, vote)| {
        vote.transaction.writes.iter().filter_map(move |write| {
            let bundle_ref = (format!("refs/votes/{index}/{}", write.name), write.value.as_ref()?.get_oid()?);
            Some(RefValue { name: write.name.clone(), version: vote.transaction.version, bundle_ref })
        })
    });
    values.chain(voted_values).collect()
}

fn hash_refs(refs: &BundleRefs) -> u128 {
    xxh3_128(&encode_value(refs))
}

/// The versions reveal the updates whose values only the history has.
fn hash_replica(copy: &SeatCopy) -> u128 {
    let registers = copy.registers.iter().filter(|(name, _)| has_history(name));
    let versions: Vec<_> = registers.map(|(name, register)| (name, register.version)).collect();
    let refs: BundleRefs = list_values(copy).into_iter().map(|value| value.bundle_ref).collect();
    xxh3_128(&encode_value(&(refs, versions)))
}

/// Asks which of the caller's repositories need no bundle: the receiver has the same refs and versions, or they are purged. The
/// response is `None` if the receiver has no data of `generation`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CompareRefs {
    group: GroupId,
    generation: u64,
    hashes: Vec<(RepositoryId, u128)>,
}

impl Rpc for CompareRefs {
    const PATH: &'static str = "/compare-refs";
    const TIMEOUT: Duration = Duration::from_mins(2);
    type Service = MembershipDriver;
    type Response = Option<BTreeSet<RepositoryId>>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let view = driver.context.membership.get_view();
        if view.state.get_mergeable_occupancy(self.group).is_none_or(|own| own.generation != self.generation)
        {
            return Ok(None);
        }
        let reader = driver.clone();
        let compare_refs = move || {
            let mut redundant_repositories = BTreeSet::new();
            for (repository, hash) in self.hashes {
                let copy = reader.read_seat_copy(&repository)?;
                let is_purged = copy
                    .registers
                    .iter()
                    .any(|(name, register)| is_deletion_marker(name, register.value.as_ref()));
                if is_purged || hash_replica(&copy) == hash {
                    redundant_repositories.insert(repository);
                }
            }
            Ok(Some(redundant_repositories))
        };
        driver.context.run_blocking(compare_refs).await
    }
}

/// Writes to a file in the data directory, but not into the disk reserve.
struct ReserveCheckingWriter<'a> {
    storage: &'a Storage,
    file: &'a File,
}

impl Write for ReserveCheckingWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.storage.check_write(bytes.len() as u64, SpaceUse::TemporaryFile)?;
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns those of `refs` that reach no damaged or absent object. No peer is known to have such an object.
fn list_readable_refs(objects: &ObjectStore, refs: &BundleRefs) -> io::Result<BundleRefs> {
    let oids: Vec<_> = refs.iter().map(|(_, oid)| *oid).collect();
    let unreadable_oids = BTreeSet::from_iter(objects.list_unreadable_roots(&oids)?);
    let (unreadable_refs, readable_refs): (Vec<_>, _) =
        refs.iter().cloned().partition(|(_, oid)| unreadable_oids.contains(oid));
    for (name, oid) in unreadable_refs {
        tracing::error!(name, %oid, "cannot save an excluded ref, because it reaches a damaged object");
    }
    Ok(readable_refs)
}

fn write_bundle(
    storage: &Storage,
    reader: &ObjectReader<'_>,
    object_format: ObjectFormat,
    refs: &BundleRefs,
) -> Result<TemporaryFile, GitError> {
    let file = storage.create_spool_file()?.into_named_file()?;
    let mut output = BufWriter::new(ReserveCheckingWriter { storage, file: file.as_file() });
    writeln!(output, "# v3 git bundle\n@object-format={}", object_format.as_str())?;
    refs.iter().try_for_each(|(name, oid)| writeln!(output, "{oid} {name}"))?;
    writeln!(output)?;
    let wants = Vec::from_iter(refs.iter().map(|(_, oid)| *oid).collect::<BTreeSet<_>>());
    write_pack(reader, &wants, &[], &PackOptions::THIN, &mut output)?;
    output.into_inner().map_err(io::IntoInnerError::into_error)?.file.sync_all()?;
    Ok(file)
}

impl MembershipDriver {
    /// Writes a bundle for each repository of `group` whose refs differ from those of the generation in `map`.
    pub(crate) async fn save_excluded_refs(
        self: &Arc<Self>,
        map: &ClusterMap,
        group: GroupId,
    ) -> RpcResult<()> {
        let generation = map.recoveries.get(&group).map_or(0, |recovery| recovery.generation);
        self.context.storage.wait_until_indexed(self.context.storage.get_last_position()).await;
        let mut start_after = None;
        loop {
            let driver = self.clone();
            let hash_page = move || {
                let mut page =
                    driver.context.storage.list_repositories(group, start_after.as_ref(), PAGE_LENGTH)?;
                let (last, mut hashes) = (page.last().cloned(), Vec::new());
                page.retain(|repository| matches!(repository.key, RepositoryKey::Git { .. }));
                for repository in page {
                    let copy = driver.read_seat_copy(&repository)?;
                    let is_empty = copy.registers.is_empty() && copy.votes.is_empty();
                    hashes.extend((!is_empty).then(|| (repository, hash_replica(&copy))));
                }
                io::Result::Ok((hashes, last))
            };
            let hashes;
            (hashes, start_after) = self.context.run_blocking(hash_page).await?;
            if start_after.is_none() {
                return Ok(());
            }
            let (member, repositories) =
                self.list_differing_repositories(map, CompareRefs { group, generation, hashes }).await?;
            for repository in repositories {
                if self.has_later_erasure(&repository, member).await? {
                    continue;
                }
                let (mut refs, may_have_erased_objects) =
                    self.list_unerased_refs(&repository, member).await?;
                refs.extend(self.list_excluded_values(&repository, member).await?);
                let driver = self.clone();
                let save_bundle = move || driver.save_bundle(&repository, refs, may_have_erased_objects);
                self.context.run_blocking(save_bundle).await?;
            }
        }
    }

    /// Also returns the member that has compared them, unless none has data.
    async fn list_differing_repositories(
        self: &Arc<Self>,
        map: &ClusterMap,
        mut request: CompareRefs,
    ) -> RpcResult<(Option<NodeId>, Vec<RepositoryId>)> {
        let (view, group) = (self.context.membership.get_view(), request.group);
        let mut members = Vec::from_iter(map.list_members(group));
        members.retain(|node| !request.hashes.is_empty() && view.is_reachable(&*self.context, *node));
        let mut complete_members = members.clone();
        complete_members.retain(|node| view.has_complete_copy(&*self.context, group, *node));
        members.sort_by_key(|node| !complete_members.contains(node));
        let mut result = Ok((None, BTreeSet::new()));
        for &node in &members {
            match self.call_node(node, request.clone()).await {
                Ok(Some(redundant_repositories)) => {
                    result = Ok((Some(node), redundant_repositories));
                    break;
                }
                Ok(None) => {}
                Err(error) => result = Err(error),
            }
        }
        let (member, redundant_repositories) = result?;
        request.hashes.retain(|(id, _)| !redundant_repositories.contains(id));
        if let Some(member) = member.filter(|node| !complete_members.contains(node)) {
            members.retain(|node| *node != member);
            self.remove_purged_repositories(&mut request, &members).await;
        }
        Ok((member, request.hashes.into_iter().map(|(id, _)| id).collect()))
    }

    /// Removes from `request` the repositories whose deletion marker one of `members` has. Until a copy is complete, that
    /// may be a single source of the recovery. A failed call removes none, and does not fail the recovery.
    async fn remove_purged_repositories(self: &Arc<Self>, request: &mut CompareRefs, members: &[NodeId]) {
        request.hashes.iter_mut().for_each(|(_, hash)| *hash = UNMATCHED_HASH);
        for &node in members {
            if request.hashes.is_empty() {
                return;
            }
            match self.call_node(node, request.clone()).await.map(Option::unwrap_or_default) {
                Ok(purged_repositories) => request.hashes.retain(|(id, _)| !purged_repositories.contains(id)),
                Err(error) => {
                    tracing::warn!(%node, %error, "cannot check whether excluded repositories are purged")
                }
            }
        }
    }

    /// Blocks. The file name has the hash of the refs, so a repetition keeps the bundle of an interrupted removal.
    fn save_bundle(
        &self,
        repository: &RepositoryId,
        refs: BundleRefs,
        may_have_erased_objects: bool,
    ) -> RpcResult<()> {
        let (storage, data_directory) = (&self.context.storage, &self.context.config.data_directory);
        if refs.is_empty() {
            return Ok(());
        }
        let name = find_stored_name(storage, repository)?;
        let directory = build_bundle_directory(data_directory, repository);
        let path = directory.join(build_file_name(name.as_ref(), hash_refs(&refs) as u64));
        if !path.try_exists()? {
            let (objects, cache) = (storage.open_objects(repository), ObjectCache::new(CACHE_SIZE));
            let _pin = objects.pin_objects(&Vec::from_iter(refs.iter().map(|(_, oid)| *oid)))?;
            let reservation = self.context.memory_budget.create_reservation(ShortagePolicy::WaitOrExceed);
            let reader = ObjectReader::new(&*objects, &cache, CacheKey::from_repository(repository))
                .with_reservation(&reservation);
            let write_refs =
                |refs: &BundleRefs| write_bundle(storage, &reader, repository.get_object_format(), refs);
            let file = match write_refs(&refs) {
                Ok(file) => file,
                Err(error) => {
                    // This rebuilds a damaged pack index, which otherwise only a voter does.
                    if storage.list_due_packings().contains(repository)
                        && let Err(error) = objects.run_due_packing(None)
                    {
                        tracing::warn!(?repository, %error, "cannot pack excluded objects");
                    }
                    match list_readable_refs(&objects, &refs)? {
                        readable_refs if readable_refs.len() == refs.len() => return Err(error.into()),
                        readable_refs if readable_refs.is_empty() => return Ok(()),
                        readable_refs => write_refs(&readable_refs)?,
                    }
                }
            };
            fs::create_dir_all(&directory)?;
            file.rename_file(&path)?;
            tracing::warn!(path = %path.display(), may_have_erased_objects, "saved the refs that a recovery has excluded");
        }
        let mut directories =
            directory.ancestors().take_while(|ancestor| ancestor.starts_with(data_directory));
        Ok(directories.try_for_each(|directory| File::open(directory)?.sync_all())?)
    }
}
