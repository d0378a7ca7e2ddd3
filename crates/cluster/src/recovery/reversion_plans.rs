//! Applies the reversions that the sources of a recovery have selected.
//!
//! The merge of the sources prefers the newest register of a name. But a source keeps the writes of directories, which
//! supersede every older register in them, so it must itself store the newest readable value if that is older.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use refquorum_replication::{Register, TransactionId};
use refquorum_storage::StateBatch;
use refquorum_types::{NodeId, ObjectId, RefName, RepositoryId, iterate_ancestors};
use serde::{Deserialize, Serialize};

use super::reverted_values::Findings;
use crate::membership::MembershipDriver;
use crate::rpc::{Rpc, RpcResult, Service};
use crate::tables::history::fallback_values::delete_fallback_value;

/// The newest state of a name that one source keeps. The default stands for none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct KeptValue {
    pub version: u64,
    pub register: Option<Register>,
    /// `false` if the register is built from a history entry, which lacks the `transaction`. Beside the real register
    /// of its version, it would look diverged.
    pub is_exact: bool,
}

impl KeptValue {
    fn get_priority(&self) -> impl Ord + use<> {
        (self.version, self.is_exact, self.register.as_ref().map(|register| register.transaction))
    }

    /// Returns the register to store, and the first version of the history that it undoes. `newest` is the kept value of
    /// all sources with the highest priority.
    fn select_register(self, newest: Self, directory_version: u64) -> (Option<Register>, u64) {
        if newest.version <= directory_version {
            let live_register = newest.register.filter(|register| register.value.is_some());
            (
                live_register.map(|register| Register { version: directory_version, ..register }),
                newest.version,
            )
        } else if newest.version == self.version {
            (newest.register, newest.version)
        } else if self.is_exact && self.version >= directory_version {
            (self.register, self.version)
        } else {
            (None, newest.version)
        }
    }
}

/// What all sources have for one name.
#[derive(Clone, Default, Serialize, Deserialize)]
struct SourceValues {
    /// The kept value with the highest priority.
    newest: KeptValue,
    /// The transactions of the registers before the reversion, by version. The sources report those to each other, and
    /// take another transaction at the same version for a divergence.
    transactions: BTreeMap<u64, TransactionId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReversionPlan {
    pub values: BTreeMap<RefName, KeptValue>,
    pub lost_oids: BTreeSet<ObjectId>,
}

/// Asks for the current registers of names, whether or not the receiver votes.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadKeptValues(RepositoryId, Vec<RefName>);

impl Rpc for ReadKeptValues {
    const PATH: &'static str = "/read-kept-values";
    type Service = MembershipDriver;
    type Response = Vec<KeptValue>;

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<Self::Response> {
        let registers = driver.replicas.open_replica(&self.0).await?.get_registers().clone();
        let get_value = |name: &RefName| KeptValue {
            version: registers.get_version(name.as_str()),
            register: registers.get_register(name.as_str()).cloned(),
            is_exact: true,
        };
        Ok(self.1.iter().map(get_value).collect())
    }
}

/// Returns the refs of `plan` to earlier values, and deletes the unreadable votes and history.
#[derive(Serialize, Deserialize)]
pub(crate) struct RevertRefs {
    repository: RepositoryId,
    plan: ReversionPlan,
    /// Has one element for each name of `plan`.
    source_values: Vec<SourceValues>,
}

impl Rpc for RevertRefs {
    const PATH: &'static str = "/revert-refs";
    const TIMEOUT: Duration = Duration::from_hours(2);
    type Service = MembershipDriver;
    type Response = ();

    async fn execute(self, driver: &Arc<MembershipDriver>, _caller: NodeId) -> RpcResult<()> {
        let Self { repository, plan: ReversionPlan { values, lost_oids }, source_values } = self;
        let (storage, handle) = (&driver.context.storage, driver.replicas.open_replica(&repository).await?);
        // No entry retains the value before a gap in the history.
        let own_oids = values.values().filter_map(|value| value.register.as_ref()?.get_oid()).collect();
        let pin = driver.transfer.pin_objects(&handle.transfer, own_oids).await?;
        if !pin.is_complete() {
            return Err("a collection has removed an earlier value; repeat the command".into());
        }
        let (task_storage, task_handle) = (storage.clone(), handle.clone());
        let load_findings = move || Findings::load_replica(&task_storage, &task_handle);
        let findings = driver.context.run_blocking(load_findings).await?;
        let (mut batch, mut reversions) = (StateBatch::new(), Vec::new());
        for ((name, own), SourceValues { newest, transactions }) in values.into_iter().zip(source_values) {
            let versions = iterate_ancestors(name.as_str()).map(|name| findings.registers.get_version(name));
            let (mut register, end_version) = own.select_register(newest, versions.max().unwrap_or(0));
            if let Some(register) = &mut register {
                register.transaction = *transactions.get(&register.version).unwrap_or(&register.transaction);
            }
            for (key, _) in findings.iterate_entries(&name).filter(|(_, entry)| entry.version >= end_version)
            {
                batch.delete_key(key);
                delete_fallback_value(&mut batch, key);
            }
            tracing::warn!(?repository, %name, ?register, "reverting a ref for a value that no source can read");
            reversions.push((name, register));
        }
        let is_lost = |oid: ObjectId| lost_oids.contains(&oid);
        let lost_entries = findings.history.iter().filter(|(_, entry)| entry.oid.is_some_and(is_lost));
        lost_entries.for_each(|(key, _)| batch.delete_key(key));
        let (weight, lost_oids) = (reversions.len(), Vec::from_iter(lost_oids));
        driver
            .replicas
            .call_replica(&handle, weight, move |replica| replica.revert_registers(reversions, &lost_oids))
            .await;
        storage.wait_until_indexed(storage.append_batch(&repository, batch)).await;
        Ok(())
    }
}

impl MembershipDriver {
    /// Applies the `plans` that some of the `sources` of `repository` have made.
    pub(crate) async fn apply_reversion_plans(
        self: &Arc<Self>,
        repository: &RepositoryId,
        sources: BTreeSet<NodeId>,
        plans: BTreeMap<NodeId, ReversionPlan>,
    ) -> RpcResult<()> {
        let names = plans.values().flat_map(|plan| plan.values.keys());
        let mut source_values: BTreeMap<_, _> =
            names.map(|name| (name.clone(), SourceValues::default())).collect();
        for node in sources {
            let request = ReadKeptValues(repository.clone(), source_values.keys().cloned().collect());
            let current_values = self.call_node(node, request).await?;
            for ((name, SourceValues { newest, transactions }), current) in
                source_values.iter_mut().zip(&current_values)
            {
                transactions
                    .extend(current.register.iter().map(|register| (register.version, register.transaction)));
                let value = plans.get(&node).and_then(|plan| plan.values.get(name)).unwrap_or(current);
                if value.get_priority() > newest.get_priority() {
                    *newest = value.clone();
                }
            }
        }
        for (node, plan) in plans {
            let source_values = plan.values.keys().map(|name| source_values[name].clone()).collect();
            self.call_node(node, RevertRefs { repository: repository.clone(), plan, source_values }).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use refquorum_replication::{Registers, Value};

    use super::*;

    fn build_value(version: u64) -> KeptValue {
        let (value, transaction) =
            (Some(Value::Data(version.to_string().into())), TransactionId { proposer: 1, counter: version });
        KeptValue { version, register: Some(Register { version, value, transaction }), is_exact: true }
    }

    #[test]
    fn merges_to_the_newest_kept_value_in_either_order_after_a_write_of_the_directory() {
        let [directory, name] = ["refs", "refs/a"].map(RefName::from_trusted);
        let build_snapshot = |directory_version, register: Option<Register>| {
            let root = (directory.clone(), build_value(directory_version).register.unwrap());
            Vec::from_iter([root].into_iter().chain(register.map(|register| (name.clone(), register))))
        };
        for own in [KeptValue::default(), build_value(2)] {
            for (peer_directory_version, peer_version) in [(1, 3), (5, 5), (5, 6)] {
                let peer = build_value(peer_version);
                let own_snapshot = build_snapshot(5, own.clone().select_register(peer.clone(), 5).0);
                let peer_snapshot = build_snapshot(peer_directory_version, peer.register.clone());
                for snapshots in [[&own_snapshot, &peer_snapshot], [&peer_snapshot, &own_snapshot]] {
                    let mut merged = Registers::default();
                    snapshots.into_iter().for_each(|snapshot| merged.merge_registers(snapshot.clone()));
                    let expected =
                        Register { version: peer_version.max(5), ..peer.register.clone().unwrap() };
                    assert_eq!(merged.get_register(name.as_str()), Some(&expected));
                }
            }
        }
    }
}
