//! The list of cluster version 6, which each revocation replaces as a whole, and its transfer into the log.

use std::sync::Arc;

use refquorum_membership::{RevocationLog, Revocations, RevokedToken, StateUpdate};
use refquorum_types::{ClusterVersion, RefName, RepositoryId};

use super::sequencer::RevocationRequest;
use crate::cluster_view::REVOCATION_REGISTER;
use crate::encoding::{decode_value, encode_value};
use crate::membership::MembershipDriver;
use crate::replica_host::register::{ReadRegister, SwapRegister};
use crate::{Credential, Error, Result};

impl MembershipDriver {
    fn get_own_list(&self) -> Arc<Revocations> {
        self.context.membership.view.load().state.revocations.clone()
    }

    /// Returns the committed list, which is empty once the log has begun.
    pub(super) async fn read_list(self: &Arc<Self>) -> Result<Arc<Revocations>> {
        let (credential, adopted) = (Credential::for_node(), self.get_own_list());
        self.update_system_register(
            credential,
            REVOCATION_REGISTER,
            adopted,
            |list| list.version,
            |_| Ok(None),
        )
        .await
    }

    /// Adds this node's entries and `tokens` to the register, broadcasts the list, and returns its version. Does
    /// nothing and returns `None` if cluster version 7 is active, which a node knows once it has read the seal.
    pub(super) async fn commit_list(
        self: &Arc<Self>,
        credential: Credential,
        tokens: &[RevokedToken],
        is_restore: bool,
    ) -> Result<Option<u64>> {
        let (context, version) = (&self.context, ClusterVersion::V7);
        if context.has_version(version) {
            return Ok(None);
        }
        let (adopted, now) = (self.get_own_list(), self.get_confirmed_unix_time());
        let bypass_version = context.require_map()?.bypass_version;
        let edit_list = |list: &Revocations| {
            if context.has_version(version) {
                return Err(Error::Moved);
            }
            let (tokens, may_prune) = (tokens.iter().copied(), !context.has_prepared_version(version));
            Ok(list.build_next_version(&adopted, tokens, now, may_prune, bypass_version, is_restore)?)
        };
        let get_version = |list: &Revocations| list.version;
        match self
            .update_system_register(credential, REVOCATION_REGISTER, adopted.clone(), get_version, edit_list)
            .await
        {
            Ok(list) => self.broadcast_update(None, Some(list.clone())).await.map(|()| Some(list.version)),
            Err(Error::Moved) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Durably adds `tokens` to this node's list, from which they are committed once a majority is reachable.
    pub(super) async fn add_to_own_list(self: &Arc<Self>, tokens: &[RevokedToken]) {
        let own_update = self.context.membership.view.load().state.build_update(u64::MAX, u64::MAX);
        let revocations = Some(Arc::new(Revocations::from_tokens(tokens)));
        self.adopt_update(StateUpdate { revocations, ..own_update.unwrap_or_default() }).await;
    }

    /// Adds the committed list to `request`, which becomes the first batch. Returns the swap that commits with that
    /// batch, so that no concurrent change of the list succeeds.
    pub(super) async fn build_list_seal(
        self: &Arc<Self>,
        request: &mut RevocationRequest,
    ) -> Result<SwapRegister> {
        let (repository, name) = (RepositoryId::SYSTEM, RefName::from_trusted(REVOCATION_REGISTER));
        let read = ReadRegister { repository: repository.clone(), name: name.clone() };
        let expected = self.replicas.read_register(read).await?;
        let committed: Option<Arc<Revocations>> = expected.as_deref().map(decode_value).transpose()?;
        for list in committed.into_iter().chain([self.get_own_list()]) {
            request.add_tokens(&list.list_tokens(), list.get_bounds());
        }
        let new = Some(encode_value(&Revocations::default()).into());
        Ok(SwapRegister { repository, name, expected, new, removes_descendants: false })
    }

    /// Commits what only this node's list has. From cluster version 7 on, moves the list into the log.
    pub(super) async fn commit_own_list(self: &Arc<Self>) -> Result<()> {
        let (context, list) = (&self.context, self.get_own_list());
        if list.version == 0 && !list.has_uncommitted_entries {
            return Ok(());
        }
        if context.membership.revocations.has_batch() {
            let source = list.clone();
            let add_list =
                move |log: &mut RevocationLog| log.add_uncommitted(source.list_tokens(), source.get_bounds());
            context.update_revocation_log(context.require_map()?.cluster_id, add_list).await;
            // The version becomes 0 too, or a peer without the log would adopt the empty list as that version.
            self.update_state(move |state| {
                if Arc::ptr_eq(&state.revocations, &list) {
                    state.revocations = Arc::default();
                }
            })
            .await;
        } else if !context.has_version(ClusterVersion::V7) {
            if list.has_uncommitted_entries {
                self.commit_list(Credential::for_node(), &[], false).await?;
            }
        } else if list.has_uncommitted_entries || self.select_sequencer() == context.node_id {
            self.submit_revocation(RevocationRequest::new(Credential::for_node(), &[])).await?;
        }
        Ok(())
    }
}
