//! The rules that the settings of a repository impose on an update.
//!
//! The settings are part of the root, which guards every transaction. A change of them therefore makes the update
//! take another snapshot and check the rules again, without another validation of its pack.

use refquorum_git::Error as GitError;
use refquorum_replication::{Command, Value};
use refquorum_types::{ObjectId, RefPattern};

use super::fast_forward::BranchMove;
use super::{RefError, Update};
use crate::repository::confirmed::MAX_STORED_SIZE_NAME;
use crate::{MutableSettings, Result};

/// Returns the old and the new value if `command` changes an existing ref that matches one of `patterns`.
fn find_protected_change(command: &Command, patterns: &[RefPattern]) -> Option<(ObjectId, Option<ObjectId>)> {
    let (old_oid, new_oid) =
        (command.expected.as_ref()?.get_oid()?, command.new.as_ref().and_then(Value::get_oid));
    let is_protected = patterns.iter().any(|pattern| pattern.is_match(command.name.as_str()));
    (is_protected && new_oid != Some(old_oid)).then_some((old_oid, new_oid))
}

impl Update<'_> {
    /// Fails the commands that violate `settings`. Their new values are stored and pinned, so a rule may read them.
    pub(super) async fn enforce_policy(&mut self, settings: &MutableSettings) -> Result<()> {
        self.check_stored_size(settings).await?;
        self.fail_commands(self.find_violations(settings));
        let moves = self.list_unverified_moves(settings);
        if !moves.is_empty() {
            let error = RefError::Protected { action: "make a non-fast-forward update" };
            let indexes = Box::pin(self.find_forced_updates(moves)).await?;
            self.fail_commands(indexes.into_iter().map(|index| (index, error.clone())).collect());
        }
        Ok(())
    }

    /// Returns whether the commands evidently pass [`Self::enforce_policy`] although their pack is not stored. Each
    /// rule that needs stored objects must make this false. The caller also proves [`Self::list_unverified_moves`].
    pub(super) fn allows_unstored_objects(&self, settings: &MutableSettings) -> bool {
        self.find_violations(settings).is_empty()
    }

    /// Returns the commands, by index, that violate a rule which needs no object. The admission checks these too.
    pub(super) fn find_violations(&self, settings: &MutableSettings) -> Vec<(usize, RefError)> {
        let default_branch = settings.default_branch.as_ref().unwrap_or(self.repository.get_default_branch());
        let patterns = self.list_protected_patterns(settings);
        let check_command = |command: &Command| match find_protected_change(command, &patterns) {
            _ if settings.read_only && !self.writer.is_admin => Some(RefError::ReadOnly),
            Some((_, None)) => Some(RefError::Protected { action: "delete it" }),
            Some(_) if !command.name.as_str().starts_with("refs/heads/") => {
                Some(RefError::Protected { action: "change it" })
            }
            _ => (command.new.is_none() && command.name == *default_branch)
                .then_some(RefError::DeletesDefaultBranch),
        };
        let commands = self.commands.iter().enumerate();
        commands.filter_map(|(index, (_, command))| Some((index, check_command(command)?))).collect()
    }

    /// Returns the commands that `settings` allow only as fast-forwards, if none is in [`Self::find_violations`].
    pub(super) fn list_unverified_moves(&self, settings: &MutableSettings) -> Vec<BranchMove> {
        let patterns = self.list_protected_patterns(settings);
        let find_move = |(command_index, (result_index, command)): (usize, &(usize, Command))| {
            let (old_oid, new_oid) = find_protected_change(command, &patterns)?;
            let is_verified = self.fast_forward_indexes.contains(result_index);
            (!is_verified).then_some(BranchMove { command_index, old_oid, new_oid: new_oid? })
        };
        self.commands.iter().enumerate().filter_map(find_move).collect()
    }

    fn list_protected_patterns(&self, settings: &MutableSettings) -> Vec<RefPattern> {
        if self.writer.is_admin { Vec::new() } else { settings.protected_refs.list_patterns() }
    }

    /// Repeats the check of the pack's insertion if `max_stored_size` has been lowered since.
    async fn check_stored_size(&self, settings: &MutableSettings) -> Result<()> {
        if let Some((limit, checked_limit)) =
            settings.max_stored_size.zip(self.stored_pack.checked_size_limit)
            && limit < checked_limit
        {
            let actual = Box::pin(self.repository.read_stored_bytes()).await?;
            if actual > limit {
                return Err(GitError::LimitExceeded { name: MAX_STORED_SIZE_NAME, limit, actual }.into());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use refquorum_git::{ObjectKind, PackData, PackWriter, hash_object};
    use refquorum_types::{ObjectFormat, RefName};

    use super::*;
    use crate::test_node::{TestNode, push_blob_to_ref, wait_until};
    use crate::{Credential, Error, MAX_INLINE_PACK_SIZE, RefUpdate, Repository};

    /// With this many refs, an update waits for `update_bytes` between the insertion of its pack and its commit.
    const TAG_COUNT: usize = 20;

    async fn change_settings(repository: &Repository, edit_settings: impl Fn(&mut MutableSettings)) {
        let (repositories, name) = (&repository.repositories, repository.get_name());
        repositories.update_settings(Credential::for_node(), name, None, edit_settings).await.unwrap();
    }

    /// Deletes the absent `refs/heads/new` and creates tags of a large blob. The settings change once that is stored.
    async fn update_across_change(
        edit_settings: impl Fn(&mut MutableSettings),
    ) -> Result<Vec<Result<(), RefError>>> {
        let nodes = TestNode::start_cluster().await;
        let (repository, writer) = (&TestNode::create_repository(&nodes).await[0], TestNode::build_writer());
        let blob: Vec<u8> = std::iter::repeat_with(rand::random).take(2 * MAX_INLINE_PACK_SIZE).collect();
        let oid = hash_object(ObjectFormat::Sha1, ObjectKind::Blob, &blob).unwrap();
        let mut pack_writer = PackWriter::new(ObjectFormat::Sha1);
        pack_writer.add_object(ObjectKind::Blob, &blob);
        let pack = PackData::Memory(pack_writer.finish_pack().unwrap().into());
        let build_update =
            |name: &str, new_oid| RefUpdate { name: RefName::from_trusted(name), old_oid: None, new_oid };
        let mut updates = vec![build_update("refs/heads/new", None)];
        updates.extend((0..TAG_COUNT).map(|index| build_update(&format!("refs/tags/{index}"), Some(oid))));

        let semaphore = &repository.handle.admission.update_bytes;
        let permits = semaphore.acquire_many(semaphore.available_permits() as u32).await.unwrap();
        let change = async {
            let is_stored = || repository.get_reader().find_header(&oid).unwrap().is_some();
            wait_until("the pack is stored", is_stored).await;
            change_settings(repository, edit_settings).await;
            drop(permits);
        };
        tokio::join!(repository.update_refs(&writer, &updates, false, Some(pack)), change).0
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn commits_a_push_whose_default_branch_changes_before_its_validation() {
        let nodes = TestNode::start_cluster().await;
        let repository = &TestNode::create_repository(&nodes).await[0];
        let push =
            push_blob_to_ref(repository, RefName::from_trusted("refs/tags/a"), 2 * MAX_INLINE_PACK_SIZE);
        let mut push = std::pin::pin!(push);
        assert!((&mut push).now_or_never().is_none());
        let branch = RefName::from_trusted("refs/heads/new");
        change_settings(repository, |settings| settings.default_branch = Some(branch.clone())).await;
        push.await.unwrap();
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn protects_the_default_branch_of_the_commit() {
        let branch = RefName::from_trusted("refs/heads/new");
        let results =
            update_across_change(|settings| settings.default_branch = Some(branch.clone())).await.unwrap();
        assert_eq!(results[0], Err(RefError::DeletesDefaultBranch));
        assert_eq!(results[1..], vec![Ok(()); TAG_COUNT]);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn rejects_an_update_whose_repository_becomes_read_only_before_the_commit() {
        let results = update_across_change(|settings| settings.read_only = true).await;
        assert_eq!(results.unwrap(), vec![Err(RefError::ReadOnly); 1 + TAG_COUNT]);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn applies_the_size_limit_of_the_commit() {
        let results = update_across_change(|settings| settings.max_stored_size = Some(1 << 20)).await;
        assert_eq!(results.unwrap(), vec![Ok(()); 1 + TAG_COUNT]);
        let result = update_across_change(|settings| settings.max_stored_size = Some(1000)).await;
        let is_rejected =
            matches!(result, Err(Error::Git(GitError::LimitExceeded { name: MAX_STORED_SIZE_NAME, .. })));
        assert!(is_rejected, "result={result:?}");
    }
}
