//! Receipts make a ref update idempotent. See `journal/idempotency.md`.
//!
//! Each ref has one internal register with its newest receipts. It is written in the same transaction as
//! the ref, so of two updates with one request digest at most one commits, whatever value the ref has.
//! The older receipts are in the [archive](crate::tables::receipt_archive).

use std::time::SystemTime;

use refquorum_git::{BuiltCommit, PackData};
use refquorum_replication::{Command, Guard, Registers, Value};
use refquorum_types::{ClusterVersion, RefName};

use super::rejected_keys::KeyCheck;
use crate::encoding::{decode_for_update, encode_value};
use crate::tables::registers::receipts::{
    MAX_RECEIPTS_PER_REF, RECEIPT_PREFIX, RECEIPT_RETENTION, Receipt, ReceiptKind, RequestDigest,
    convert_to_unix_seconds, decode_receipts, list_next_evictions,
};
use crate::{Error, RefError, RefUpdate, Repository, Result, Writer};

/// The creation of a register deletes the expired ones among this many others, in round-robin order, which
/// bounds the number of registers without a background task.
pub(super) const SWEPT_REGISTER_COUNT: usize = 8;

/// Returns the common prefix of the registers of the refs that start with `ref_prefix`.
pub(super) fn build_register_prefix(ref_prefix: &str) -> String {
    format!("{RECEIPT_PREFIX}{ref_prefix}")
}

/// No ref name contains a colon, so no register is in the directory of another.
pub(super) fn build_register_name(ref_name: &RefName) -> RefName {
    RefName::from_trusted(&(build_register_prefix(ref_name.as_str()) + ":"))
}

/// Returns the name under which version 0.1.0 stored the receipts. That register never changes until its deletion.
fn build_hashed_name(ref_name: &RefName) -> RefName {
    RequestDigest::from_bytes(ref_name.as_str().as_bytes()).build_register_name()
}

fn find_receipt(registers: &Registers, ref_name: &RefName, digest: RequestDigest) -> Result<Option<Receipt>> {
    let decode_register = |name: RefName| decode_receipts(registers.get_value(name.as_str()));
    let receipts =
        [decode_register(build_register_name(ref_name))?, decode_register(build_hashed_name(ref_name))?];
    Ok(receipts
        .into_iter()
        .flatten()
        .find(|receipt| receipt.digest == digest && receipt.is_valid_for(ref_name)))
}

/// Returns the receipts in `value` if a release that may have had no archive has filled it, and the evicted ones may be valid.
fn decode_unarchived_register(value: Option<&Value>, now: SystemTime) -> Result<Option<Vec<Receipt>>> {
    let receipts = decode_receipts(value)?;
    let has_valid_evictions =
        receipts.get(MAX_RECEIPTS_PER_REF - 1).is_some_and(|oldest| now < oldest.time + RECEIPT_RETENTION);
    Ok((has_valid_evictions && receipts[0].max_parent_time.is_none()).then_some(receipts))
}

/// Fails if a commit to `update.name` may be the duplicate of one whose receipt a release before 0.4.0 has discarded. Such a
/// request precedes all of that release's remaining receipts, and so does its parent.
fn check_discarded_receipts(
    registers: &Registers,
    update: &RefUpdate,
    parent_time: i64,
    now: SystemTime,
) -> Result<()> {
    let values = [build_register_name(&update.name), build_hashed_name(&update.name)]
        .map(|name| registers.get_value(name.as_str()));
    for value in values {
        if let Some(receipts) = decode_unarchived_register(value, now)?
            && parent_time <= convert_to_unix_seconds(receipts[MAX_RECEIPTS_PER_REF - 1].time)
            && !decode_receipts(values[0])?
                .iter()
                .chain(&receipts)
                .any(|other| Some(other.oid) == update.old_oid)
        {
            return Err(Error::OutcomeUnknown(format!(
                "an earlier release has discarded receipts of {} within the last 24 hours, and this request may repeat one \
                 of them; read the history of the ref, and send the commit without a key if it is still needed",
                update.name
            )));
        }
    }
    Ok(())
}

/// Iterates once over the live registers of receipts, from the first after `cursor` and with wraparound.
pub(super) fn iterate_registers<'a>(
    registers: &'a Registers,
    cursor: &'a RefName,
) -> impl Iterator<Item = (&'a RefName, &'a Value)> {
    let following = registers.iterate_from(cursor.as_str()).skip_while(move |(name, _)| *name == cursor);
    let following = following.take_while(|(name, _)| name.as_str().starts_with(RECEIPT_PREFIX));
    let preceding = registers.iterate_prefix(RECEIPT_PREFIX).take_while(move |(name, _)| *name <= cursor);
    following.chain(preceding).filter_map(|(name, register)| Some((name, register.value.as_ref()?)))
}

/// Returns the command that adds `receipt` to the register `name`, whose value is `expected`.
fn build_command(name: &RefName, expected: Option<&Value>, receipt: Receipt) -> Result<Command> {
    let mut receipts = vec![receipt];
    if let Some(data) = expected.and_then(Value::get_data) {
        receipts.extend(decode_for_update::<Vec<Receipt>>(data)?);
        receipts[0].max_parent_time = receipts.iter().map(Receipt::get_max_parent_time).max();
    }
    receipts.truncate(MAX_RECEIPTS_PER_REF);
    let new = Some(Value::Data(encode_value(&receipts).into()));
    Ok(Command { name: name.clone(), expected: expected.cloned(), new })
}

/// The index of the update that has failed a transaction, and the cause.
type RefRejection = (usize, RefError);

/// Returns the result of a transaction, given those of its `ref_count` refs and then those of the registers of
/// receipts. `None` means that only such a register was stale. The rejection has then made the local one current.
fn find_final_result(
    results: Vec<Result<(), RefError>>,
    ref_count: usize,
) -> Option<Result<(), RefRejection>> {
    results.into_iter().enumerate().find_map(|(index, result)| match result {
        Err(RefError::AtomicFailure) => None,
        Err(RefError::Stale { .. }) if index >= ref_count => None,
        result => Some(result.map_err(|error| (if index < ref_count { index } else { 0 }, error))),
    })
}

impl Repository {
    /// Returns the `naming_count` of a new receipt. A node of release 0.7.0 cannot update a register that has one above 0.
    pub(crate) fn get_naming_count(&self) -> u32 {
        if self.repositories.context.has_version(ClusterVersion::V8) {
            self.entry.get_naming_count()
        } else {
            0
        }
    }

    /// Looks for a receipt without a barrier. A receipt that is found is committed. An absence is current
    /// after [`Self::read_all_refs`].
    pub fn find_local_receipt(&self, name: &RefName, digest: RequestDigest) -> Result<Option<Receipt>> {
        find_receipt(&self.handle.get_registers(), name, digest)
    }

    /// Like [`Self::find_local_receipt`], but also finds an evicted receipt. An absence is current after a read of `name`.
    pub async fn find_any_receipt(&self, name: &RefName, digest: RequestDigest) -> Result<Option<Receipt>> {
        let (registers, register_name) = (self.handle.get_registers(), build_register_name(name));
        let is_full =
            !list_next_evictions(&register_name, registers.get_value(register_name.as_str())).is_empty();
        match find_receipt(&registers, name, digest)? {
            None if is_full => {
                Ok(self.find_archived_receipt(digest).await?.filter(|receipt| receipt.is_valid_for(name)))
            }
            // A purge since that read has removed the register.
            None => self.check_name(&registers).map(|_| None),
            receipt => Ok(receipt),
        }
    }

    /// Returns the deletions of some expired registers, if a write of the register `name` would create it.
    pub(super) async fn sweep_receipts(&self, registers: &Registers, name: &RefName) -> Result<Vec<Command>> {
        let mut others = Vec::new();
        if registers.get_value(name.as_str()).is_none() {
            let mut cursor = self.handle.admission.sweep_cursor.lock();
            let start = cursor.clone().unwrap_or_else(|| name.clone());
            for (name, value) in iterate_registers(registers, &start).take(SWEPT_REGISTER_COUNT) {
                others.push((cursor.insert(name.clone()).clone(), value.clone()));
            }
        }
        Box::pin(self.repositories.select_expired_receipts(&self.handle.id, others)).await
    }

    /// Applies `updates`, of which there is at least one, and stores a receipt with the first ref, atomically. `commit`
    /// is that ref's new value if the request has built it. Changes nothing and returns the earlier receipt if that
    /// ref has one with `digest`. A rejection concerns only this attempt until [`Self::finalize_rejection`].
    pub async fn update_refs_once(
        &self,
        writer: &Writer,
        updates: &[RefUpdate],
        commit: Option<BuiltCommit>,
        digest: RequestDigest,
    ) -> Result<Result<Option<Receipt>, RefRejection>> {
        self.repositories.context.require_change_date().await?;
        // The barrier reveals a suspension of this node, after which version 6 would expire the receipt too early.
        if !self.repositories.context.has_version(ClusterVersion::V7) {
            self.confirm_root().await?;
        }
        let time = self.repositories.context.estimate_cluster_time();
        let (update, null_oid) = (&updates[0], self.get_object_format().to_hash_kind().null());
        // Without a parent time, any evicted receipt can be that of a duplicate.
        let (oid, tree, parent_time) = commit
            .as_ref()
            .map_or((null_oid, null_oid, i64::MIN), |commit| (commit.oid, commit.tree, commit.parent_time));
        let receipt = Receipt {
            digest,
            oid,
            tree,
            time,
            max_parent_time: Some(parent_time),
            kind: ReceiptKind::Update,
            naming_count: self.get_naming_count(),
            header_digest: writer.header_digest,
        };
        let name = build_register_name(&update.name);
        let mut rejection: Option<RefRejection> = None;
        loop {
            // The update fails unless the register of receipts is as in this snapshot.
            let registers = self.handle.get_registers();
            if let Some(earlier) = find_receipt(&registers, &update.name, digest)? {
                return self.read_refs([]).await.map(|_| Ok(Some(earlier)));
            }
            let oldest_receipt = list_next_evictions(&name, registers.get_value(name.as_str())).pop();
            if oldest_receipt.is_some_and(|oldest| oldest.may_cover_request(parent_time, time))
                && let Some(earlier) = Box::pin(self.find_any_receipt(&update.name, digest)).await?
            {
                // The caller's check of the token needs a current revocation list.
                self.read_refs([]).await?;
                return Ok(Ok(Some(earlier)));
            }
            if commit.is_some() {
                check_discarded_receipts(&registers, update, parent_time, time)?;
            }
            if let Some(rejection) = rejection {
                return Ok(Err(rejection));
            }
            let expected = registers.get_value(name.as_str());
            let mut commands = self.sweep_receipts(&registers, &name).await?;
            let hashed_name = build_hashed_name(&update.name);
            // `check_discarded_receipts` needs this value until it expires.
            if registers.get_value(hashed_name.as_str()).is_none()
                && decode_unarchived_register(expected, time)?.is_some()
            {
                commands.push(Command { name: hashed_name.clone(), expected: None, new: expected.cloned() });
            }
            commands.push(build_command(&name, expected, receipt)?);
            // A lagging replica may receive the hashed register only when the update makes it catch up.
            let guard =
                Guard { expected: registers.get_value(hashed_name.as_str()).cloned(), name: hashed_name };
            let pack = commit.as_ref().map(|commit| PackData::Memory(commit.pack.clone()));
            let keys = KeyCheck { digests: vec![digest], searched_register: None };
            let results = self.update_keyed_refs(writer, updates, commands, Some(guard), keys, pack).await?;
            match find_final_result(results, updates.len()) {
                // The rejection has made the local receipts current, so they are checked once more.
                Some(Err(error)) => rejection = Some(error),
                Some(Ok(())) => return Ok(Ok(None)),
                None => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::{Duration, UNIX_EPOCH};

    use refquorum_git::{ObjectKind, PackWriter, hash_object};
    use refquorum_types::{ObjectFormat, RepositoryName};

    use super::*;
    use crate::test_node::{TestNode, push_blob_to_ref};
    use crate::{Credential, RepositorySettings};

    /// B1049
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn reports_no_absent_receipt_after_a_purge() {
        let nodes = TestNode::start_cluster().await;
        let repository = &TestNode::create_repository(&nodes).await[0];
        let (name, digest) = (RefName::from_trusted("refs/heads/a"), RequestDigest::from_bytes(b""));
        let updates = [RefUpdate { name: name.clone(), old_oid: None, new_oid: None }];
        repository
            .update_refs_once(&TestNode::build_writer(), &updates, None, digest)
            .await
            .unwrap()
            .unwrap();
        assert!(repository.find_any_receipt(&name, digest).await.unwrap().is_some());
        let (repositories, credential) = (&repository.repositories, Credential::for_node());
        repositories
            .purge_repositories(credential, repository.get_name(), crate::PurgeScope::All)
            .await
            .unwrap();
        let result = repository.find_any_receipt(&name, digest).await;
        assert!(matches!(result, Err(crate::Error::Moved)), "result={result:?}");
    }

    /// Returns false for a duplicate.
    fn add_receipt(registers: &mut BTreeMap<RefName, Value>, name: &str, request: usize, hours: u64) -> bool {
        let (name, oid) =
            (build_register_name(&RefName::from_trusted(name)), ObjectFormat::Sha1.to_hash_kind().null());
        let digest = RequestDigest::from_bytes(&request.to_le_bytes());
        let time = UNIX_EPOCH + Duration::from_hours(hours);
        let receipt = Receipt {
            digest,
            oid,
            tree: oid,
            time,
            max_parent_time: None,
            kind: ReceiptKind::Update,
            naming_count: 0,
            header_digest: None,
        };
        if decode_receipts(registers.get(&name)).unwrap().iter().any(|other| other.digest == digest) {
            return false;
        }
        let Command { name, expected, new } = build_command(&name, registers.get(&name), receipt).unwrap();
        assert_eq!(registers.remove(&name), expected);
        registers.extend(new.map(|value| (name, value)));
        true
    }

    #[test]
    fn repeats_an_update_only_for_a_stale_register_of_receipts() {
        let (stale, atomic) =
            (Err(RefError::Stale { expected: None, actual: None }), Err(RefError::AtomicFailure));
        let full = Err(RefError::TooManyRefs { max_size: 1 });
        let results = vec![atomic.clone(), stale.clone(), atomic.clone()];
        assert_eq!(find_final_result(results, 2), Some(stale.clone().map_err(|error| (1, error))));
        let find_final_result = |results| Some(find_final_result(results, 1)?.map_err(|(_, error)| error));
        assert_eq!(find_final_result(vec![Ok(()), Ok(())]), Some(Ok(())));
        assert_eq!(find_final_result(vec![stale.clone(), atomic.clone()]), Some(stale.clone()));
        assert_eq!(find_final_result(vec![atomic.clone(), stale]), None);
        assert_eq!(find_final_result(vec![atomic, full.clone()]), Some(full));
    }

    #[test]
    fn keeps_the_newest_receipts_whatever_their_dates() {
        let registers = &mut BTreeMap::new();
        assert!((0..=MAX_RECEIPTS_PER_REF).all(|request| add_receipt(registers, "c", request, 0)));
        assert!(!add_receipt(registers, "c", 1, 0));
        assert!(add_receipt(registers, "c", 0, 0));

        assert!(add_receipt(registers, "c", 1, 48));
        assert!(!add_receipt(registers, "c", 0, 48));
    }

    #[test]
    fn receipt_without_a_parent_time_covers_every_request_until_its_expiry() {
        let (oid, time) = (ObjectFormat::Sha1.to_hash_kind().null(), UNIX_EPOCH);
        let receipt = Receipt {
            digest: RequestDigest::from_bytes(b""),
            oid,
            tree: oid,
            time,
            max_parent_time: None,
            kind: ReceiptKind::Update,
            naming_count: 0,
            header_digest: None,
        };
        let expiry = time + RECEIPT_RETENTION;
        assert!(
            [0, 86_400, 86_401].iter().all(|parent_time| receipt.may_cover_request(*parent_time, expiry))
        );
        assert!(!receipt.may_cover_request(86_401, expiry + Duration::from_secs(1)));
    }

    #[test]
    fn keeps_the_registers_of_nested_refs_apart() {
        let [outer, inner] =
            ["refs/a", "refs/a/b"].map(|name| build_register_name(&RefName::from_trusted(name)));
        assert!(!outer.overlaps_name(&inner));
    }

    async fn create_repository(node: &TestNode) -> Repository {
        let name = RepositoryName::parse_str("owner/name").unwrap();
        let default_branch = RefName::from_trusted("refs/heads/main");
        let settings = RepositorySettings { default_branch, object_format: ObjectFormat::Sha1 };
        node.cluster.repositories.create_repository(Credential::for_node(), &name, settings).await.unwrap();
        node.cluster.repositories.open_repository(&name, 0).await.unwrap()
    }

    /// Returns the creation of a register of about `size` bytes.
    fn build_creation(name: RefName, size: usize, time: SystemTime) -> Command {
        let oid = hash_object(ObjectFormat::Sha1, ObjectKind::Commit, b"").unwrap();
        let receipt = Receipt {
            digest: RequestDigest::from_bytes(b""),
            oid,
            tree: oid,
            time,
            max_parent_time: None,
            kind: ReceiptKind::Update,
            naming_count: 0,
            header_digest: None,
        };
        let receipts = vec![receipt; size.div_ceil(encode_value(&receipt).len())];
        Command { name, expected: None, new: Some(Value::Data(encode_value(&receipts).into())) }
    }

    async fn run_command(
        repository: &Repository,
        writer: &Writer,
        command: Command,
        guard: Option<Guard>,
    ) -> Result<(), RefError> {
        repository
            .update_refs_and_registers(writer, &[], vec![command], guard, true, None)
            .await
            .unwrap()
            .remove(0)
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn deletes_only_expired_receipts_of_a_full_scope() {
        let nodes = TestNode::start_cluster_with(async |mut config| {
            (config.limits.max_refs_size, config.limits.max_scope_percent) = (8 << 20, 1);
            crate::Cluster::start_node(config).await.unwrap()
        })
        .await;
        let (replicas, mut writer) = (TestNode::create_repository(&nodes).await, TestNode::build_writer());
        writer.set_write_prefixes(["refs/heads/a/".into()].iter());
        let (now, full) = (SystemTime::now(), Err(RefError::ScopeFull { max_size: (8 << 20) / 100 }));
        for (index, time, expected) in
            [(0, now - RECEIPT_RETENTION, Ok(())), (1, now - RECEIPT_RETENTION, Ok(())), (2, now, full)]
        {
            let name = build_register_name(&RefName::from_trusted(&format!("refs/heads/a/{index}")));
            assert_eq!(
                run_command(&replicas[0], &writer, build_creation(name, 50_000, time), None).await,
                expected,
                "index={index}"
            );
            crate::retention::tests::set_row_ages(&replicas[..3 - index], RECEIPT_RETENTION).await;
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn ignores_a_stored_receipt_of_a_disallowed_name() {
        let nodes = TestNode::start_cluster().await;
        let repository = create_repository(&nodes[0]).await;
        for (name, expected) in [("refs/heads/a", true), ("refs/heads/HEAD", false)] {
            let name = RefName::from_trusted(name);
            let command = build_creation(build_register_name(&name), 1, SystemTime::now());
            run_command(&repository, &TestNode::build_writer(), command, None).await.unwrap();
            let receipt = repository.find_local_receipt(&name, RequestDigest::from_bytes(b"")).unwrap();
            assert_eq!(receipt.is_some(), expected, "name={name}");
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn refuses_a_commit_whose_receipt_an_earlier_release_may_have_discarded() {
        let nodes = TestNode::start_cluster().await;
        let (repository, writer) = (create_repository(&nodes[0]).await, TestNode::build_writer());
        let now = SystemTime::now();
        for (index, (build_name, receipt_count, time, is_refused)) in [
            (build_hashed_name as fn(&RefName) -> RefName, MAX_RECEIPTS_PER_REF, now, true),
            (build_register_name, MAX_RECEIPTS_PER_REF, now, true),
            (build_register_name, MAX_RECEIPTS_PER_REF - 1, now, false),
            (build_register_name, MAX_RECEIPTS_PER_REF, now - 2 * RECEIPT_RETENTION, false),
        ]
        .into_iter()
        .enumerate()
        {
            let name = RefName::from_trusted(&format!("refs/tags/{index}"));
            let oid = push_blob_to_ref(&repository, name.clone(), 10).await.unwrap();
            let mut command = build_creation(build_name(&name), 1, time);
            let receipts = decode_receipts(command.new.as_ref()).unwrap().repeat(receipt_count);
            command.new = Some(Value::Data(encode_value(&receipts).into()));
            run_command(&repository, &writer, command, None).await.unwrap();
            let run_update = async |key: usize, old_oid, new_oid, commit| {
                let (update, digest) = (
                    RefUpdate { name: name.clone(), old_oid, new_oid },
                    RequestDigest::from_bytes(&[index as u8, key as u8]),
                );
                repository.update_refs_once(&writer, &[update], commit, digest).await
            };
            // These evict all receipts of the earlier release, and the last one deletes the ref.
            for key in 0..=MAX_RECEIPTS_PER_REF {
                let new_oid = Some(oid).filter(|_| key < MAX_RECEIPTS_PER_REF);
                assert_eq!(run_update(key, Some(oid), new_oid, None).await.unwrap(), Ok(None));
            }
            let pack = PackWriter::new(ObjectFormat::Sha1).finish_pack().unwrap();
            let build_commit =
                |parent_time| Some(BuiltCommit { oid, tree: oid, parent_time, pack: pack.clone().into() });
            let result = run_update(100, None, Some(oid), build_commit(0)).await;
            assert_eq!(
                matches!(result, Err(Error::OutcomeUnknown(_))),
                is_refused,
                "index={index}, result={result:?}"
            );
            if is_refused {
                let commit = build_commit(convert_to_unix_seconds(now) + 1);
                assert_eq!(run_update(101, None, Some(oid), commit).await.unwrap(), Ok(None));
            }
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn repeats_an_update_that_has_missed_a_hashed_register() {
        let nodes = TestNode::start_cluster().await;
        let (repository, name) = (create_repository(&nodes[0]).await, RefName::from_trusted("refs/heads/a"));
        let guard = Guard { name: build_hashed_name(&name), expected: None };
        run_command(
            &repository,
            &TestNode::build_writer(),
            build_creation(guard.name.clone(), 1, SystemTime::now()),
            None,
        )
        .await
        .unwrap();
        let command = build_creation(build_register_name(&name), 1, SystemTime::now());
        let result = run_command(&repository, &TestNode::build_writer(), command, Some(guard)).await;
        assert_eq!(find_final_result(vec![Err(RefError::AtomicFailure), result], 1), None);
        assert!(repository.find_local_receipt(&name, RequestDigest::from_bytes(b"")).unwrap().is_some());
        // The sweep reaches it by wraparound.
        assert_eq!(
            iterate_registers(&repository.handle.get_registers(), &build_register_name(&name)).count(),
            1
        );
    }
}
