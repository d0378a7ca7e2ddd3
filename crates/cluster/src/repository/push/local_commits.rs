//! The steps of a push in another order, for commits that one replica has before a ref reaches them.

use std::io::{BufReader, Seek};

use bytes::Bytes;
use refquorum_git::{
    Error as GitError, PackData, Reservation, ShortagePolicy, read_peer_pack, write_peer_pack,
};
use refquorum_replication::Command;
use refquorum_storage::Pin;
use refquorum_types::ObjectId;

use super::objects::Replication;
use super::{Push, PushedPack, RefError, RefUpdate};
use crate::environment::BlockingPool;
use crate::object_transfer::fetch::MAX_LOGGED_PACK_SIZE;
use crate::{Repository, Result};

impl Repository {
    /// Validates and stores `pack` on this replica only, and pins `oid`. Returns the pack as an attachment if it is small.
    pub(in crate::repository) async fn store_local_commit(
        &self,
        oid: ObjectId,
        pack: Option<PushedPack>,
    ) -> Result<(Vec<Pin>, Bytes)> {
        self.repositories.context.check_load()?;
        self.check_token().await?;
        let (mut push, mut attachment) = (Push::new(self, &[], true)?, Bytes::new());
        if let Some(pack) = pack {
            push.admit_pack(&pack.data).await?;
            if let Replication::Attachment(bytes) = push.store_pack(pack).await? {
                attachment = bytes;
            }
        }
        let mut pin = self.pin_objects(vec![oid]).await?;
        if !pin.is_complete() {
            push.run_barrier(true).await?;
            pin = Box::pin(self.pin_retained_objects(&[oid])).await?;
        }
        if !pin.is_complete() {
            return Err(GitError::MissingObject { oid }.into());
        }
        push.pins.push(pin);
        Ok((std::mem::take(&mut push.pins), attachment))
    }

    /// Validates and stores a pack that this replica has built from pinned objects. Blocks.
    pub(in crate::repository) fn store_built_pack(
        &self,
        pack: Bytes,
        reservation: &Reservation,
    ) -> Result<Pin> {
        let pack = self.validate_pack(PackData::Memory(pack), u64::MAX, reservation)?;
        Ok(self.insert_locally(pack.map_err(|pack| GitError::MissingObject { oid: pack.missing_oid })?)?)
    }

    /// Applies `update` and `commands` atomically. The other replicas get what the new value, which the caller has
    /// pinned, reaches before `boundary`.
    pub(in crate::repository) async fn update_to_local_commit(
        &self,
        update: RefUpdate,
        boundary: Vec<ObjectId>,
        commands: Vec<Command>,
    ) -> Result<Vec<Result<(), RefError>>> {
        let (repository, wants) = (self.clone(), Vec::from_iter(update.new_oid));
        let generate_pack = move || {
            let context = &repository.repositories.context;
            let directory = &repository.repositories.transfer.pack_limits.temporary_directory;
            let reservation = context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail);
            let mut output = tempfile::spooled_tempfile_in(MAX_LOGGED_PACK_SIZE, directory);
            write_peer_pack(
                &repository.get_reader().with_reservation(&reservation),
                &wants,
                &boundary,
                true,
                &mut output,
            )?;
            output.rewind()?;
            let pack = read_peer_pack(BufReader::new(output), MAX_LOGGED_PACK_SIZE, directory)?;
            repository.prepare_replication(&pack, None, &wants)
        };
        let replication =
            self.repositories.context.run_in_pool(BlockingPool::NormalPriority, generate_pack).await?;
        let mut push = Push::new(self, &[update], true)?;
        push.add_commands(commands);
        push.replication = Some(replication);
        push.run_to_end(None).await?;
        Ok(std::mem::take(&mut push.results))
    }
}
