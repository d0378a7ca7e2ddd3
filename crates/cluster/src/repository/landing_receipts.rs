//! The receipts of the changes that have landed on a branch.
//!
//! The branch has a second register of [receipts](super::receipts), with those of its latest batch. Each batch compares
//! and swaps it, and thus evicts all of them into the [archive](crate::tables::receipt_archive).

use refquorum_replication::{Command, Selector, Value};
use refquorum_types::{ObjectId, RefName};

use super::receipts::build_register_prefix;
use super::rejected_keys::KeyCheck;
use crate::encoding::encode_value;
use crate::tables::registers::receipts::{ReceiptKind, decode_receipts};
use crate::{Receipt, Repository, RequestDigest, Result};

const REGISTER_SUFFIX: &str = ":landings";

/// A landing cannot do without its register, so that may use the share of `max_refs_size` that receipts leave to refs.
pub(super) fn is_landing_register(name: &RefName) -> bool {
    name.as_str().ends_with(REGISTER_SUFFIX)
}

pub(super) fn build_landing_register_name(branch: &RefName) -> RefName {
    RefName::from_trusted(&(build_register_prefix(branch.as_str()) + REGISTER_SUFFIX))
}

/// A branch and its register of receipts, in one snapshot.
pub(crate) struct BranchState {
    pub tip: Option<ObjectId>,
    register_name: RefName,
    register_value: Option<Value>,
    register_version: u64,
}

impl BranchState {
    /// Returns whether no batch has committed between the two snapshots.
    pub fn has_same_batch(&self, other: &Self) -> bool {
        self.register_value == other.register_value
    }

    /// Returns the check of the keys of `receipts`, for which a search after this snapshot has found no rejection.
    pub fn build_key_check(&self, receipts: &[Receipt]) -> KeyCheck {
        let keyed_receipts = receipts.iter().filter(|receipt| receipt.kind == ReceiptKind::KeyedLanding);
        KeyCheck {
            digests: keyed_receipts.map(|receipt| receipt.digest).collect(),
            searched_register: Some((self.register_name.clone(), self.register_version)),
        }
    }
}

impl Repository {
    pub(crate) async fn read_branch_state(&self, branch: &RefName) -> Result<BranchState> {
        let register_name = build_landing_register_name(branch);
        let selectors = [branch.clone(), register_name.clone()].map(Selector::Name);
        let snapshot = self.read_for_write(selectors.into(), self.get_read_options()).await?;
        let register_value = snapshot.0.get_value(register_name.as_str()).cloned();
        Ok(BranchState {
            tip: snapshot.get_ref(branch.as_str()).map(|target| target.oid),
            register_version: snapshot.0.get_version(register_name.as_str()),
            register_name,
            register_value,
        })
    }

    /// Finds the receipts of those of `digests` that have landed up to `branch`, and possibly later ones.
    pub(crate) async fn find_landing_receipts(
        &self,
        branch: &BranchState,
        digests: Vec<RequestDigest>,
    ) -> Result<Vec<Receipt>> {
        // The register expires only after all receipts of the branch.
        if branch.register_value.is_none() {
            return Ok(Vec::new());
        }
        let mut receipts = decode_receipts(branch.register_value.as_ref())?;
        receipts.retain(|receipt| digests.contains(&receipt.digest));
        receipts.extend(self.find_archived_receipts(digests).await?);
        Ok(receipts)
    }

    /// Returns the commands that store the `receipts` of a batch, unless another one has followed `branch`.
    pub(crate) async fn build_landing_commands(
        &self,
        branch: &BranchState,
        receipts: &[Receipt],
    ) -> Result<Vec<Command>> {
        let (name, expected) = (branch.register_name.clone(), branch.register_value.clone());
        let mut commands = self.sweep_receipts(&self.handle.get_registers(), &name).await?;
        commands.push(Command { name, expected, new: Some(Value::Data(encode_value(&receipts).into())) });
        Ok(commands)
    }
}
