//! The only ways in which a request stores objects in a repository or proposes a transaction to it: after a barrier,
//! or subject to endorsements.

mod version_6;

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use refquorum_git::{Error as GitError, IndexedPack};
use refquorum_replication::{
    Authorization, Command, Guard, ReadError, Registers, UpdateOutcome, UpdateRequest,
};
use refquorum_storage::{InsertError, Pin};
use refquorum_types::RefName;

use crate::encoding::encode_value;
use crate::replica_host::endorsements::Conditions;
use crate::tables::registers::catalog::ROOT_NAME;
use crate::{Credential, Error, MutableSettings, Repository, Result};

pub(super) const MAX_STORED_SIZE_NAME: &str = "max_stored_size";

/// A repository for which a majority has confirmed, after the arrival of a request, that it has the requested name
/// and that the request's credential is valid. Either can change afterwards, so each proposal checks both again.
#[derive(Clone)]
pub struct ConfirmedRepository {
    repository: Repository,
    credential: Credential,
    other_credentials: Vec<Credential>,
}

/// Local registers in which the repository has the requested name.
pub(crate) struct GuardedSnapshot {
    registers: Registers,
    guard_name: &'static RefName,
    pub settings: MutableSettings,
}

/// A request that is rejected if the root changes after its [`GuardedSnapshot`].
pub(crate) struct GuardedRequest {
    /// [`ConfirmedRepository::propose_update`] sets its `guard` and its `authorization`.
    pub update: UpdateRequest,
    guard: Guard,
}

impl GuardedSnapshot {
    pub fn get_registers(&self) -> &Registers {
        &self.registers
    }

    pub fn build_request(&self, mut commands: Vec<Command>) -> GuardedRequest {
        // Only a transaction that writes a name in the root's directory is ordered with the writes of the root.
        if !commands.iter().any(|command| ROOT_NAME.covers_name(command.name.as_str())) {
            let value = self.registers.get_value(self.guard_name.as_str()).cloned();
            commands.push(Command { name: self.guard_name.clone(), expected: value.clone(), new: value });
        }
        let guard = Guard {
            name: ROOT_NAME.clone(),
            expected: self.registers.get_value(ROOT_NAME.as_str()).cloned(),
        };
        GuardedRequest { update: UpdateRequest { commands, ..UpdateRequest::default() }, guard }
    }
}

impl Repository {
    /// Confirms the name and `credential`. That needs a barrier only if no read has followed the opening.
    pub async fn confirm_write(&self, credential: Credential) -> Result<ConfirmedRepository> {
        self.confirm_root().await?;
        let confirmed =
            ConfirmedRepository { repository: self.clone(), credential, other_credentials: Vec::new() };
        confirmed.check_credential().await?;
        Ok(confirmed)
    }

    /// Like [`Self::confirm_write`], with [`Self::confirm_local_root`].
    pub async fn confirm_local_write(&self, credential: Credential) -> Result<ConfirmedRepository> {
        self.confirm_local_root().await?;
        self.confirm_write(credential).await
    }

    /// Fails with [`Error::Moved`] if this replica has applied a rename or deletion since the opening.
    pub(crate) fn take_snapshot(&self) -> Result<GuardedSnapshot> {
        let registers = self.handle.get_registers();
        let guard_name = version_6::select_guard_name(&self.repositories.context);
        Ok(GuardedSnapshot { settings: self.check_name(&registers)?, registers, guard_name })
    }

    /// Proposes an update that no barrier has preceded. No replica stores any of it before three have checked the
    /// root and `conditions`. If a check fails, the outcome is [`UpdateOutcome::Superseded`].
    pub(super) fn propose_unconfirmed_update(
        &self,
        request: GuardedRequest,
        conditions: &Conditions,
    ) -> impl Future<Output = UpdateOutcome> {
        let (context, credential) = (self.repositories.context.clone(), conditions.credential);
        let authorization = Authorization(Arc::new(move || context.check_credential(credential).is_ok()));
        let update = UpdateRequest { conditions: Some(encode_value(conditions).into()), ..request.update };
        self.submit_request(GuardedRequest { update, ..request }, Some(authorization))
    }

    fn submit_request(
        &self,
        GuardedRequest { update, guard }: GuardedRequest,
        authorization: Option<Authorization>,
    ) -> impl Future<Output = UpdateOutcome> {
        let request = UpdateRequest { guard: Some(guard), authorization, ..update };
        self.repositories.replicas.update_registers(&self.handle, request)
    }
}

impl Deref for ConfirmedRepository {
    type Target = Repository;

    fn deref(&self) -> &Repository {
        &self.repository
    }
}

impl ConfirmedRepository {
    /// Makes each proposal check `credentials` too. The caller has confirmed them.
    pub(super) fn with_other_credentials(self, credentials: &[Credential]) -> Self {
        Self { other_credentials: credentials.to_vec(), ..self }
    }

    /// Stores and pins a validated pack, unless it exceeds `max_stored_size` or the repository is purged. Fails with
    /// [`io::ErrorKind::ResourceBusy`] if other insertions decide whether it fits, and it cannot wait for their end.
    ///
    /// The erasure permit covers only the insertion. An erasure waits for every permit, and must wait neither for a
    /// validation nor for its own request.
    pub(crate) fn insert_pack(
        &self,
        pack: IndexedPack,
        max_stored_size: Option<u64>,
        may_block: bool,
    ) -> Result<Pin, GitError> {
        let _permit = self.handle.transfer.gate.acquire_permit()?;
        let result = match may_block {
            true => self.handle.objects.insert_pushed_pack(pack, max_stored_size),
            false => self.handle.objects.try_insert_pushed_pack(pack, max_stored_size),
        };
        result.map_err(|error| match error {
            error @ InsertError::UndecidedSize { .. } => {
                io::Error::new(io::ErrorKind::ResourceBusy, error).into()
            }
            InsertError::SizeLimit { size, limit } => {
                GitError::LimitExceeded { name: MAX_STORED_SIZE_NAME, limit, actual: size }
            }
            InsertError::Io(error) => error.into(),
            error => io::Error::other(error).into(),
        })
    }

    /// Checks the credential, and again after the replica's own waits for a lock and a ballot. If only the second
    /// check fails, the outcome is [`UpdateOutcome::Superseded`].
    pub(crate) async fn propose_update(&self, request: GuardedRequest) -> Result<UpdateOutcome> {
        self.check_credential().await?;
        Ok(self.submit_request(request, Some(self.build_authorization())).await)
    }

    /// Proposes a write that no client can observe, such as that of a lock, without another check of the credential.
    pub(super) async fn propose_internal_update(&self, request: GuardedRequest) -> UpdateOutcome {
        self.submit_request(request, None).await
    }

    /// Returns once this node's revocation list is current, and fails if the credential is invalid.
    async fn check_credential(&self) -> Result<()> {
        self.repositories.context.confirm_credential(self.credential).await?;
        match self.repositories.replicas.confirm_revocations(&self.handle).await {
            Ok(()) => self.build_credential_check()(),
            Err(ReadError::NotVoter) => Err(Error::Moved),
            Err(error) => Err(self.repositories.context.build_no_quorum_error(error)),
        }
    }

    fn build_credential_check(&self) -> impl Fn() -> Result<()> + use<> {
        let (context, credential, others) =
            (self.repositories.context.clone(), self.credential, self.other_credentials.clone());
        move || {
            others
                .iter()
                .chain([&credential])
                .try_for_each(|credential| context.check_credential(*credential))
        }
    }

    fn build_authorization(&self) -> Authorization {
        let check_credentials = self.build_credential_check();
        let is_valid = move || check_credentials().is_ok();
        self.repositories.replicas.build_authorization(&self.handle, is_valid)
    }
}

#[cfg(test)]
mod tests;
