//! The objects of a push: validation and storage of its pack, and checks of the new ref values.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use refquorum_git::{Error as GitError, Limits, ObjectKind, PackData, index_pack};
use refquorum_replication::{Command, Value};
use refquorum_storage::{InsertError, Pin};
use refquorum_types::{ObjectId, RefTarget};

use super::{Push, RefError};
use crate::object_transfer::attachment::encode_attachment;
use crate::object_transfer::pushed_pack::PushedPack;
use crate::{Repository, Result};

/// A pack up to this size travels with the Accept and shares the vote's fsync. A larger one would delay
/// the small messages and log records behind it, so it goes to a file and the replicas fetch it.
pub const MAX_INLINE_PACK_SIZE: usize = 128 << 10;
/// An update of more refs reads its objects on a blocking thread.
const MAX_INLINE_UPDATE_COUNT: usize = 16;
/// A pack that inflates to more is validated on the blocking pool, so that it cannot stall an async worker.
const MAX_INLINE_INFLATED_SIZE: u64 = 4 << 20;

struct StoredPack {
    pin: Pin,
    /// The attachment of the Accept, if the pack is small.
    attachment: Option<Bytes>,
    pushed_pack: Option<Arc<PushedPack>>,
}

impl Repository {
    /// Validates and stores a pack. A large one is offered to the replicas that request `new_oids`.
    fn store_pack(
        &self,
        data: PackData,
        max_inflated_size: u64,
        new_oids: &[ObjectId],
    ) -> Result<StoredPack, GitError> {
        self.repositories.context.counters.validated_packs.inc();
        let limits = Limits { max_inflated_size, ..self.repositories.transfer.pack_limits.clone() };
        let pack = index_pack(data, &self.get_reader(), &limits)?;
        let attachment =
            if pack.manifest.entries.is_empty() { Some(Bytes::new()) } else { encode_attachment(&pack) };
        let pushed_pack =
            self.repositories.transfer.pushed_packs.register_pack(&self.handle.id, &pack, new_oids)?;
        match self.handle.objects.insert_pack(pack) {
            Ok(pin) => Ok(StoredPack { pin, attachment, pushed_pack }),
            Err(InsertError::MissingPrerequisites(oids)) => Err(GitError::MissingObject { oid: oids[0] }),
            Err(error) => Err(std::io::Error::other(error).into()),
        }
    }

    fn resolve_targets(&self, oids: &[ObjectId]) -> Result<Vec<Option<(ObjectKind, RefTarget)>>, GitError> {
        let resolve_target = |oid| match self.get_reader().peel_object(oid) {
            Err(GitError::MissingObject { .. }) => Ok(None),
            result => result.map(Some),
        };
        oids.iter().map(resolve_target).collect()
    }
}

impl Push<'_> {
    /// Returns the attachment of the Accept, if the pack is small.
    pub(super) async fn store_pack(&mut self, data: PackData) -> Result<Option<Bytes>> {
        let mut inline_result = None;
        if let PackData::Memory(bytes) = &data
            && bytes.len() <= MAX_INLINE_PACK_SIZE
        {
            let _permit = self.repository.handle.admission.wait_for_worker().await;
            match self.repository.store_pack(PackData::Memory(bytes.clone()), MAX_INLINE_INFLATED_SIZE, &[]) {
                Err(
                    GitError::MissingObject { .. }
                    | GitError::LimitExceeded { name: Limits::MAX_INFLATED_SIZE_NAME, .. },
                ) => {}
                result => inline_result = Some(result?),
            }
        }
        let StoredPack { pin, attachment, pushed_pack } = match inline_result {
            Some(stored) => stored,
            // This validation is the last, so the barrier for a missing object comes first.
            None => {
                if !self.has_full_barrier {
                    self.run_barrier(true).await?;
                }
                let repository = self.repository.clone();
                let quota = &self.repository.handle.admission.validation_quota;
                let (permit, _quota_permit) =
                    repository.repositories.validation_queue.acquire_permit(&data, quota).await?;
                let new_oids = self.list_oids(|command| &command.new);
                let store_pack = move || (repository.store_pack(data, u64::MAX, &new_oids), permit).0;
                self.repository.repositories.context.run_blocking(store_pack).await?
            }
        };
        self.pins.push(pin);
        self.pushed_pack = pushed_pack;
        Ok(attachment)
    }

    /// Pins the new objects, checks their kinds, and adds the peeled targets of tags.
    pub(super) async fn resolve_new_values(&mut self) -> Result<()> {
        let get_new_oid = |(_, command): &(usize, Command)| command.new.as_ref()?.get_oid();
        let oids: Vec<ObjectId> = self.commands.iter().filter_map(get_new_oid).collect();
        let mut pin = self.repository.pin_objects(oids.clone()).await?;
        if !pin.is_complete() && !self.has_full_barrier {
            self.run_barrier(true).await?;
            self.pins.push(std::mem::replace(&mut pin, self.repository.pin_objects(oids.clone()).await?));
        }
        if !pin.is_complete() {
            // The push is probably invalid, so the other pushes of its ref must not wait for the peers' answers.
            self.turn = None;
            self.pins.extend(Box::pin(self.repository.restore_objects(pin.get_missing())).await);
            self.pins.push(std::mem::replace(&mut pin, self.repository.pin_objects(oids.clone()).await?));
        }
        let missing_oids: HashSet<ObjectId> = pin.get_missing().iter().copied().collect();
        self.pins.push(pin);
        let targets = if oids.len() <= MAX_INLINE_UPDATE_COUNT {
            self.repository.resolve_targets(&oids)?
        } else {
            let repository = self.repository.clone();
            self.repository
                .repositories
                .context
                .run_blocking(move || repository.resolve_targets(&oids))
                .await?
        };
        let mut failures = Vec::new();
        let creations = self
            .commands
            .iter_mut()
            .enumerate()
            .filter_map(|(index, entry)| Some((index, get_new_oid(entry)?, &mut entry.1)));
        for ((index, oid, command), target) in creations.zip(targets) {
            match target.filter(|_| !missing_oids.contains(&oid)) {
                None => failures.push((index, RefError::MissingObject { oid })),
                Some((kind, _))
                    if kind != ObjectKind::Commit && command.name.as_str().starts_with("refs/heads/") =>
                {
                    failures.push((index, RefError::NotCommit { oid, kind }));
                }
                Some((_, target)) => command.new = Some(Value::Object(target)),
            }
        }
        self.fail_commands(failures);
        Ok(())
    }
}
