//! Finds the refs that stock Git cannot clone, and the values of the ref history that lack an object.
//!
//! Version 0.1.0 accepted them, and 0.2.0 could lose an object of one, so a node audits each of its repositories once, in the background. That
//! misses the refs which the node copies later, so only an audit after a read barrier proves a repository clonable.
//! An update cannot make an unreachable defect reachable again: see `Update::audit_new_values`.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use refquorum_git::{Auditor, CacheKey, CheckLevel, ObjectCache, ObjectReader, Reservation, ShortagePolicy};
use refquorum_storage::Storage;
use refquorum_types::{ObjectId, RefName, RefTarget, RepositoryId};
use serde::{Deserialize, Serialize};

use super::catalog::allows_fsck_errors;
use crate::encoding::{decode_value, encode_value};
use crate::replica_host::ReplicaHandle;
use crate::tables::history::entries::{decode_name, visit_entries};
use crate::{Error, Repositories, Repository, Result};

/// Followed by a repository. The value is its list of [`UnclonableRef`].
pub(crate) const FINDINGS_KEY_PREFIX: &[u8] = b"unclonable_refs/";
/// Followed by a repository in which an audit after a read barrier had no finding. The value is [`AUDIT_VERSION`].
const CLONABLE_KEY_PREFIX: &[u8] = b"clonable/";
/// An audit with another version is repeated. Before this one, it omitted the ref history.
pub(crate) const AUDIT_VERSION: u8 = 4;
const MAX_FINDING_COUNT: usize = 100;
const OBJECT_CACHE_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnclonableRef {
    pub name: RefName,
    pub oid: ObjectId,
    pub reason: String,
    /// An object that the ref reaches and this replica lacks. It is copied once a peer has it.
    #[serde(with = "refquorum_types::added_field")]
    pub absent_oid: Option<ObjectId>,
    /// Set if `oid` is not the current value, but that of the history entry with this version.
    #[serde(with = "refquorum_types::added_field")]
    pub history_version: Option<u64>,
}

pub(crate) fn list_absent_oids(findings: &[UnclonableRef]) -> Vec<ObjectId> {
    findings.iter().filter_map(|finding| finding.absent_oid).collect()
}

fn build_findings_key(repository: &RepositoryId) -> Vec<u8> {
    [FINDINGS_KEY_PREFIX, &encode_value(repository)].concat()
}

pub(crate) fn count_unclonable_repositories(storage: &Storage) -> usize {
    storage.scan_metadata(FINDINGS_KEY_PREFIX).map_or(0, |items| items.len())
}

impl Repository {
    fn build_clonable_key(&self) -> Vec<u8> {
        [CLONABLE_KEY_PREFIX, &encode_value(&self.handle.id)].concat()
    }

    /// Returns the result of [`Self::audit_refs`], which is not repeated once it had no finding on this node.
    pub async fn list_unclonable_refs(&self) -> Result<Vec<UnclonableRef>> {
        match self.repositories.context.storage.get_metadata(&self.build_clonable_key())? {
            Some(value) if value[..] == [AUDIT_VERSION] => Ok(Vec::new()),
            _ => self.audit_refs().await,
        }
    }

    /// Needs no audit if a stored finding is still current.
    pub(crate) async fn has_unclonable_ref(&self) -> Result<bool> {
        let (findings, refs) = (self.read_findings()?, self.get_local_refs());
        let is_current = |finding: &UnclonableRef| {
            refs.get_ref(finding.name.as_str()).is_some_and(|target| target.oid == finding.oid)
        };
        Ok(findings.iter().any(is_current)
            || self.list_unclonable_refs().await?.iter().any(|finding| finding.history_version.is_none()))
    }

    fn read_findings(&self) -> Result<Vec<UnclonableRef>> {
        let value = self.repositories.context.storage.get_metadata(&build_findings_key(&self.handle.id))?;
        Ok(value.map(|value| decode_value(&value)).transpose()?.unwrap_or_default())
    }

    /// Returns whether the last audit has found a value of the ref history that lacks an object, and no ref that does.
    pub(crate) fn has_only_incomplete_history(&self) -> Result<bool> {
        let mut findings = self.read_findings()?;
        findings.retain(|finding| finding.absent_oid.is_some());
        Ok(!findings.is_empty() && findings.iter().all(|finding| finding.history_version.is_some()))
    }

    /// Maps those of the pinned `oids` that reach an absent object to that object. Reads all their commits and trees.
    pub(crate) async fn find_absent_objects(
        &self,
        oids: Vec<ObjectId>,
    ) -> Result<HashMap<ObjectId, ObjectId>> {
        let (repository, context) = (self.clone(), &self.repositories.context);
        let reservation = context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
        reservation.hold_while_small(self.handle.admission.validation_threads.clone().acquire_owned().await);
        let find_objects = move || {
            let mut auditor = Auditor::new(repository.get_reader().with_reservation(&reservation))
                .with_check_level(CheckLevel::for_import(true))
                .with_presence_check();
            let mut absent_oids = HashMap::default();
            for oid in oids {
                absent_oids
                    .extend(auditor.find_defect(oid)?.and_then(|defect| Some((oid, defect.absent_oid?))));
            }
            Ok(absent_oids)
        };
        context.run_blocking(find_objects).await
    }

    pub fn has_damaged_objects(&self) -> bool {
        self.handle.objects.has_damaged_objects()
    }

    /// Verifies the hash of every object that the current refs reach, and returns the first 100 refs with a damaged one.
    /// These findings are not stored, because a repair ends them without a change of the ref.
    pub async fn list_damaged_refs(&self) -> Result<Vec<UnclonableRef>> {
        let (refs, objects) = (self.read_all_refs().await?, self.handle.objects.clone());
        let find_refs = move || {
            let mut oids: Vec<_> = refs.iterate_prefix("refs/").map(|(_, target)| target.oid).collect();
            let pin = objects.pin_objects(&oids)?;
            // The audit reports an absent value, unless it has been replaced and collected.
            let missing_oids: HashSet<_> = pin.get_missing().iter().collect();
            oids.retain(|oid| !missing_oids.contains(oid));
            let unreadable_oids: HashSet<_> = objects.list_unreadable_roots(&oids)?.into_iter().collect();
            let damaged_refs =
                refs.iterate_prefix("refs/").filter(|(_, target)| unreadable_oids.contains(&target.oid));
            let build_finding = |(name, target): (&RefName, RefTarget)| {
                UnclonableRef {
                name: name.clone(),
                oid: target.oid,
                reason: "it reaches an object that is damaged on the called replica, until a peer supplies an intact copy".into(),
                absent_oid: None,
                history_version: None,
            }
            };
            Ok(damaged_refs.take(MAX_FINDING_COUNT).map(build_finding).collect())
        };
        self.repositories.context.run_blocking(find_refs).await
    }

    /// Reads every commit, tree and tag that the current refs and the ref history reach, and returns the first 100 findings.
    pub async fn audit_refs(&self) -> Result<Vec<UnclonableRef>> {
        self.read_all_refs().await?;
        let findings = self.repositories.audit_refs(self.handle.clone()).await?;
        // A node that has lost its seat meanwhile may have removed refs or objects.
        self.repositories.replicas.open_voting_replica(&self.handle.id).await.map_err(|_| Error::Moved)?;
        let (storage, value) =
            (&self.repositories.context.storage, findings.is_empty().then_some(&[AUDIT_VERSION][..]));
        storage.wait_until_indexed(storage.put_metadata(&self.build_clonable_key(), value)).await;
        Ok(findings)
    }
}

fn find_unclonable_refs(
    storage: &Storage,
    handle: &ReplicaHandle,
    reservation: &Reservation,
) -> Result<Vec<UnclonableRef>> {
    let cache = ObjectCache::new(OBJECT_CACHE_BYTES);
    let (registers, mut findings) = (handle.get_registers().clone(), Vec::new());
    let mut auditor = Auditor::new(
        ObjectReader::new(&*handle.objects, &cache, CacheKey::from_repository(&handle.id))
            .with_reservation(reservation),
    )
    .with_check_level(CheckLevel::for_import(allows_fsck_errors(&registers)))
    .with_presence_check();
    for (name, register) in registers.iterate_prefix("refs/") {
        let Some(oid) = register.get_oid().filter(|_| findings.len() < MAX_FINDING_COUNT) else { continue };
        let pin = handle.objects.pin_objects(&[oid])?;
        let mut absent_oid = None;
        let reason = match name.check_clonable() {
            Err(error) => Some(format!("invalid ref name: {}", error.reason)),
            Ok(()) if pin.is_complete() => auditor.find_defect(oid)?.map(|defect| {
                absent_oid = defect.absent_oid;
                defect.description.clone()
            }),
            Ok(()) if handle.get_registers().get_register(name.as_str()) == Some(register) => {
                Some(format!("the called replica lacks the object {oid}"))
            }
            // The value has been replaced and collected.
            Ok(()) => None,
        };
        findings.extend(reason.map(|reason| UnclonableRef {
            name: name.clone(),
            oid,
            reason,
            absent_oid,
            history_version: None,
        }));
    }
    storage.block_until_indexed(storage.get_last_position())?;
    visit_entries(storage, &handle.id, |entries| {
        for (key, entry) in entries {
            let Some(oid) = entry.oid.filter(|_| findings.len() < MAX_FINDING_COUNT) else { continue };
            // The replica may never have had the value, or has just collected it.
            let pin = handle.objects.pin_objects(&[oid])?;
            if !pin.is_complete() {
                continue;
            }
            let absent_oid = match auditor.find_defect(oid) {
                // An update rejects the other defects, which no peer can repair.
                Ok(defect) => defect.and_then(|defect| defect.absent_oid),
                // The repair job handles damage, which in a former value must not fail an export.
                Err(_) if handle.objects.has_damaged_objects() => None,
                Err(error) => return Err(std::io::Error::other(error)),
            };
            if let Some(absent) =
                absent_oid.filter(|_| findings.iter().all(|other| other.absent_oid != absent_oid))
            {
                let reason =
                    format!("the called replica lacks the object {absent} of the former value {oid}");
                let (name, history_version) = (decode_name(key)?, Some(entry.version));
                findings.push(UnclonableRef { name, oid, reason, absent_oid, history_version });
            }
        }
        Ok(())
    })?;
    Ok(findings)
}

impl Repositories {
    pub(crate) async fn audit_refs(&self, handle: Arc<ReplicaHandle>) -> Result<Vec<UnclonableRef>> {
        let (storage, repository) = (&self.context.storage, handle.id.clone());
        // A traversal finds one defect per ref, and a restored tree may link to further absent objects.
        let mut previous_oids = Vec::new();
        let findings = loop {
            let reservation = self.context.memory_budget.create_reservation(ShortagePolicy::WaitOrExceed);
            let (task_handle, erasure_count) = (handle.clone(), handle.transfer.gate.get_erasure_count());
            let task_storage = storage.clone();
            let findings = self
                .context
                .run_blocking(move || find_unclonable_refs(&task_storage, &task_handle, &reservation))
                .await?;
            let absent_oids = list_absent_oids(&findings);
            if std::mem::replace(&mut previous_oids, absent_oids.clone()) == absent_oids
                || !self.transfer.restore_absent_objects(&handle.transfer, absent_oids, erasure_count).await
            {
                break findings;
            }
        };
        for UnclonableRef { name, reason, .. } in &findings {
            tracing::warn!(
                ?repository,
                ?name,
                reason,
                "found an unclonable ref; run `refquorum repo verify`"
            );
        }
        let (key, value) =
            (build_findings_key(&repository), (!findings.is_empty()).then(|| encode_value(&findings)));
        if storage.get_metadata(&key)?.as_deref() != value.as_deref() {
            storage.wait_until_indexed(storage.put_metadata(&key, value.as_deref())).await;
        }
        Ok(findings)
    }
}

#[cfg(test)]
mod tests {
    use refquorum_git::{Limits, ObjectKind, PackData, PackWriter, hash_object, index_pack};
    use refquorum_replication::{Register, Sequence, StoredRegister, TransactionId, Value};
    use refquorum_storage::StateBatch;
    use refquorum_types::{GroupId, ObjectFormat, QUORUM_SIZE, RepositoryKey};

    use super::*;
    use crate::test_node::{TestNode, push_blob_to_ref, wait_until};
    use crate::{RefError, RefUpdate};

    const TAG_NAME: &str = "refs/tags/tree";

    async fn update_tag(
        replica: &Repository,
        old_oid: Option<ObjectId>,
        new_oid: Option<ObjectId>,
    ) -> Result<(), RefError> {
        let update = RefUpdate { name: RefName::from_trusted(TAG_NAME), old_oid, new_oid };
        replica.update_refs(&TestNode::build_writer(), &[update], true, None).await.unwrap().remove(0)
    }

    async fn wait_for_tag(replicas: &[Repository], is_expected: bool) {
        let has_state = |replica: &Repository| {
            replica.handle.get_registers().get_value(TAG_NAME).is_some() == is_expected
        };
        wait_until("all replicas have applied the update", || replicas.iter().all(has_state)).await;
    }

    /// Creates a tag of a tree whose blob only the first `holder_count` replicas have. Returns the oids of both.
    async fn create_incomplete_tag(replicas: &[Repository], holder_count: usize) -> (ObjectId, ObjectId) {
        let mut writer = PackWriter::new(ObjectFormat::Sha1);
        let blob_oid = hash_object(ObjectFormat::Sha1, ObjectKind::Blob, b"absent").unwrap();
        let tree = [b"100644 file\0", blob_oid.as_bytes()].concat();
        writer.add_object(ObjectKind::Blob, b"absent");
        writer.add_object(ObjectKind::Tree, &tree);
        let data = bytes::Bytes::from(writer.finish_pack().unwrap());
        let insert_pack = |(index, replica): (usize, &Repository)| {
            let mut pack =
                index_pack(PackData::Memory(data.clone()), &replica.get_reader(), &Limits::default())
                    .unwrap();
            pack.manifest.entries.retain(|entry| index < holder_count || entry.oid != blob_oid);
            replica.handle.objects.insert_pack(pack).unwrap()
        };
        let _pins: Vec<_> = replicas.iter().enumerate().map(insert_pack).collect();
        let tree_oid = hash_object(ObjectFormat::Sha1, ObjectKind::Tree, &tree).unwrap();
        update_tag(&replicas[0], None, Some(tree_oid)).await.unwrap();
        wait_for_tag(replicas, true).await;
        (tree_oid, blob_oid)
    }

    async fn check_restoration(deletes_ref: bool) {
        let nodes = TestNode::start_cluster().await;
        let replicas = TestNode::create_repository(&nodes).await;
        let (tree_oid, blob_oid) = create_incomplete_tag(&replicas, 1).await;
        if deletes_ref {
            update_tag(&replicas[0], Some(tree_oid), None).await.unwrap();
            wait_for_tag(&replicas, false).await;
        }
        // A replica that has missed the Accept has no history entry.
        let has_blob =
            |replica: &&Repository| replica.handle.objects.pin_objects(&[blob_oid]).unwrap().is_complete();
        let min_holder_count = if deletes_ref { QUORUM_SIZE } else { replicas.len() };
        for Repository { repositories, handle, .. } in &replicas[1..] {
            // If the first replica is not reachable yet, the background audit repeats the attempt.
            repositories.audit_refs(handle.clone()).await.unwrap();
        }
        wait_until("the replicas have the blob", || {
            replicas.iter().filter(has_blob).count() >= min_holder_count
        })
        .await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn restores_a_blob_that_is_absent_behind_a_ref() {
        check_restoration(false).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn restores_a_blob_that_is_absent_behind_a_former_value() {
        check_restoration(true).await;
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn reports_and_rejects_a_former_value_whose_blob_no_replica_has() {
        let nodes = TestNode::start_cluster().await;
        let replicas = TestNode::create_repository(&nodes).await;
        let (tree_oid, blob_oid) = create_incomplete_tag(&replicas, 0).await;
        update_tag(&replicas[0], Some(tree_oid), None).await.unwrap();
        assert_eq!(list_absent_oids(&replicas[0].audit_refs().await.unwrap()), [blob_oid]);
        let result = update_tag(&replicas[0], None, Some(tree_oid)).await;
        assert_eq!(result, Err(RefError::MissingObject { oid: blob_oid }));

        let (parent_tree, mut writer) =
            ([b"40000 directory\0", tree_oid.as_bytes()].concat(), PackWriter::new(ObjectFormat::Sha1));
        writer.add_object(ObjectKind::Tree, &parent_tree);
        let new_oid = hash_object(ObjectFormat::Sha1, ObjectKind::Tree, &parent_tree).ok();
        let updates = [RefUpdate { name: RefName::from_trusted(TAG_NAME), old_oid: None, new_oid }];
        let pack = PackData::Memory(writer.finish_pack().unwrap().into());
        let results = replicas[0].update_refs(&TestNode::build_writer(), &updates, true, Some(pack)).await;
        assert_eq!(results.unwrap(), [Err(RefError::MissingObject { oid: blob_oid })]);
        push_blob_to_ref(&replicas[0], RefName::from_trusted("refs/tags/blob"), 100).await.unwrap();
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn reports_a_ref_whose_object_is_absent() {
        let node = TestNode::start_node().await;
        let key = RepositoryKey::Git { object_format: ObjectFormat::Sha1, serial: Default::default() };
        let (repository, oid) = (RepositoryId { group: GroupId(0), key }, ObjectId::from([1; 20]));
        let register = Register {
            version: 1,
            value: Some(Value::Object(RefTarget { oid, peeled: None })),
            transaction: TransactionId { proposer: 0, counter: 1 },
        };
        let (storage, mut batch) = (&node.cluster.context.storage, StateBatch::new());
        let stored = StoredRegister { register, sequence: Sequence::default() };
        batch.put_key(b"srrefs/heads/main", &encode_value(&stored));
        storage.wait_until_indexed(storage.append_batch(&repository, batch)).await;
        let handle = node.cluster.replicas.open_replica(&repository).await.unwrap();
        let findings = node.cluster.repositories.audit_refs(handle).await.unwrap();
        assert_eq!(findings.iter().map(|finding| finding.oid).collect::<Vec<_>>(), [oid]);
    }
}
