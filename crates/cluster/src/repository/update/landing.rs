//! What a landing needs of the stages: its source without a transaction, and one transaction for several clients.

use std::sync::Arc;

use refquorum_git::PackData;
use refquorum_storage::Pin;
use refquorum_types::{ObjectId, RefName};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{RefError, RefUpdate, Update, Writer};
use crate::{ConfirmedRepository, Credential, NodeContext, Result};

/// A [`Writer`] in a form for a peer.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RemoteWriter {
    pub credential: Credential,
    is_admin: bool,
    limited_prefixes: SmallVec<[Arc<str>; 2]>,
    namespace_prefixes: SmallVec<[Arc<str>; 2]>,
}

impl RemoteWriter {
    pub fn new(Writer { credential, is_admin, limited_prefixes, namespace_prefixes, .. }: Writer) -> Self {
        Self { credential, is_admin, limited_prefixes, namespace_prefixes }
    }

    pub fn estimate_memory(&self) -> usize {
        self.limited_prefixes.iter().chain(&self.namespace_prefixes).map(|prefix| 32 + prefix.len()).sum()
    }
}

impl Writer {
    /// Returns the writer of one update on behalf of all `writers`, of which there is at least one. Each of their
    /// credentials must be valid, and the scope limit is that of the first.
    pub(crate) fn combine_writers(context: &NodeContext, writers: &[&RemoteWriter]) -> Self {
        let RemoteWriter { credential, limited_prefixes, namespace_prefixes, .. } = writers[0].clone();
        let other_credentials: Vec<_> = writers[1..].iter().map(|writer| writer.credential).collect();
        let actor = context.build_actor(&credential);
        let has_one_actor = other_credentials.iter().all(|other| context.build_actor(other) == actor);
        Self {
            limited_prefixes,
            namespace_prefixes,
            is_admin: writers.iter().all(|writer| writer.is_admin),
            actor_override: (!has_one_actor).then_some(None),
            other_credentials,
            ..Self::new(credential, None)
        }
    }
}

/// A commit that this replica has stored and pinned, whether or not a ref reaches it.
pub(crate) struct StagedCommit {
    /// The objects of its pack, unless a majority has them.
    pub unreplicated_oids: Vec<ObjectId>,
    _pins: Vec<Pin>,
}

impl ConfirmedRepository {
    /// Checks, stores and pins `oid` as an update of `branch` to it would. A majority gets a pack that no attachment
    /// can carry, and with `needs_majority` any.
    pub(crate) async fn stage_commit(
        &self,
        writer: &RemoteWriter,
        branch: &RefName,
        oid: ObjectId,
        pack: Option<PackData>,
        needs_majority: bool,
    ) -> Result<Result<StagedCommit, RefError>> {
        let context = &self.repositories.context;
        context.check_load()?;
        let writer = Writer::combine_writers(context, &[writer]);
        let creation = RefUpdate { name: branch.clone(), old_oid: None, new_oid: Some(oid) };
        let mut update = Update::new(self, &writer, &[creation], Vec::new(), true)?;
        update.fail_commands(update.find_violations(&self.take_snapshot()?.settings));
        let has_pack = pack.is_some();
        update.prepare_new_values(self, pack, has_pack).await?;
        if let Err(error) = &update.results[0] {
            return Ok(Err(error.clone()));
        }
        let mut unreplicated_oids = update.stored_pack.attached_oids.clone();
        if needs_majority || update.stored_pack.pushed_pack.is_some() {
            update.replicate_values().await?;
            unreplicated_oids.clear();
        }
        Ok(Ok(StagedCommit { unreplicated_oids, _pins: std::mem::take(&mut update.pins) }))
    }
}
