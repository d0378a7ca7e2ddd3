//! Decides how much of the disk reserve a change of registers may use. See `docs/disk-space.md`.

use std::io;

use refquorum_replication::{Command, Value, estimate_size};
use refquorum_storage::{DiskSpace, SpaceUse};
use refquorum_types::{GroupId, NodeId, RefName, RepositoryId, RepositoryKey};

use super::ReplicaHost;
use crate::NodeContext;
use crate::tables::registers::catalog::is_deletion_marker;
use crate::tables::registers::horizon::HORIZON_NAME;
use crate::tables::registers::receipts::RECEIPT_PREFIX;
use crate::tables::registers::version_horizon::VERSION_HORIZON_NAME;
use crate::tables::registers::{GUARD_NAME, LOCK_NAME};

/// A write takes this multiple of its register's size, for the vote, the register and the history in log and index.
const WRITE_AMPLIFICATION: u64 = 4;

/// In the order in which changes are refused as the disk fills, last first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum ChangeKind {
    /// A purge, a horizon or the cluster map. It is small, and the node cannot free space without it.
    #[default]
    Essential,
    /// A deletion of refs or names, or another write of a root.
    Deletion,
    /// A new value of a ref or name.
    Growth,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct RegisterChange {
    kind: ChangeKind,
    byte_count: u64,
}

impl RegisterChange {
    pub fn from_writes<'a>(
        repository: &RepositoryId,
        writes: impl Iterator<Item = (&'a RefName, Option<&'a Value>)>,
    ) -> Self {
        let mut writes_horizon = false;
        writes.fold(Self::default(), |change, (name, value)| {
            let is_horizon = matches!(name.as_str(), HORIZON_NAME | VERSION_HORIZON_NAME);
            writes_horizon |= is_horizon;
            // The second write of a truncation only orders it with the root.
            let is_truncation = is_horizon || (writes_horizon && [&*GUARD_NAME, &*LOCK_NAME].contains(&name));
            let kind = match (&repository.key, value) {
                (RepositoryKey::Git { .. }, Some(Value::Object(_))) => ChangeKind::Growth,
                (RepositoryKey::Git { .. }, _) if is_truncation || is_deletion_marker(name, value) => {
                    ChangeKind::Essential
                }
                // A purge first publishes the receipt in the root.
                (RepositoryKey::CatalogEntry(_), _) if name.as_str().starts_with(RECEIPT_PREFIX) => {
                    ChangeKind::Essential
                }
                (RepositoryKey::CatalogEntry(_), Some(_)) => ChangeKind::Growth,
                (RepositoryKey::Git { .. } | RepositoryKey::CatalogEntry(_), _) => ChangeKind::Deletion,
                _ => ChangeKind::Essential,
            };
            let byte_count = change.byte_count + WRITE_AMPLIFICATION * estimate_size(name, value) as u64;
            Self { kind: change.kind.max(kind), byte_count }
        })
    }

    pub fn from_commands<'a>(
        repository: &RepositoryId,
        commands: impl IntoIterator<Item = &'a Command>,
    ) -> Self {
        Self::from_writes(
            repository,
            commands.into_iter().map(|command| (&command.name, command.new.as_ref())),
        )
    }

    /// `growth_use` applies to a change with new values, and to every urgent one.
    fn check_space(self, space: DiskSpace, growth_use: SpaceUse) -> io::Result<()> {
        match self.kind {
            ChangeKind::Essential => Ok(()),
            ChangeKind::Deletion if !matches!(growth_use, SpaceUse::UrgentRefUpdate) => {
                space.check_room(self.byte_count, SpaceUse::Maintenance)
            }
            ChangeKind::Deletion | ChangeKind::Growth => space.check_room(self.byte_count, growth_use),
        }
    }

    /// Like [`Self::check_local_space`], for a seat copy.
    pub fn check_import_space(self, context: &NodeContext, repository: &RepositoryId) -> io::Result<()> {
        match repository.key {
            RepositoryKey::CatalogEntry(_) if self.byte_count > 0 => {
                context.storage.check_write(self.byte_count, SpaceUse::UrgentRefUpdate)
            }
            _ => self.check_local_space(context, SpaceUse::Maintenance),
        }
    }

    pub fn check_local_space(self, context: &NodeContext, growth_use: SpaceUse) -> io::Result<()> {
        self.check_space(context.storage.measure_before_write(self.byte_count), growth_use)
    }
}

impl NodeContext {
    /// Returns whether this node stores the updates of its replicas. Otherwise they fall behind without a notification.
    pub(crate) fn has_space_for_updates(&self) -> bool {
        self.storage.check_write(0, SpaceUse::ReplicatedRefUpdate).is_ok()
    }
}

impl ReplicaHost {
    fn find_disk_space(&self, node: NodeId) -> Option<DiskSpace> {
        match node == self.context.node_id {
            true => Some(self.context.storage.get_disk_space()),
            false => self.transfer.find_low_disk(node),
        }
    }

    /// Returns the voters of `group`. Those that may be behind for lack of space come last.
    pub(crate) fn list_coordinators_by_space(&self, group: GroupId) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.context.list_coordinators(group).collect();
        nodes.sort_by_cached_key(|node| {
            self.find_disk_space(*node).is_some_and(|space| !space.has_room(0, SpaceUse::RefUpdate))
        });
        nodes
    }

    /// Returns whether an update may depend on the vote of `node`. The limit is above that of an urgent vote, because
    /// the node can use more space before the Accept arrives.
    pub(super) fn has_space_for_deciding_vote(&self, node: NodeId) -> bool {
        self.find_disk_space(node).is_none_or(|space| space.has_room(0, SpaceUse::Maintenance))
    }

    /// Fails unless this node and enough peers for a majority of `group` have the space for a new `change`.
    pub(crate) fn check_update_space(&self, group: GroupId, change: RegisterChange) -> io::Result<()> {
        change.check_local_space(&self.context, SpaceUse::RefUpdate)?;
        self.transfer.check_peer_space(group, |space| change.check_space(space, SpaceUse::RefUpdate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::TestNode;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn exempts_only_the_horizon_and_its_guard_from_the_space_check() {
        let nodes = TestNode::start_cluster().await;
        let repository = &TestNode::create_repository(&nodes).await[0];
        let space = DiskSpace { available_bytes: 0, capacity_bytes: 1 << 30, reserve_bytes: 1 << 20 };
        for (names, expected) in [
            (&[HORIZON_NAME, "refs/.lock"][..], true),
            (&[HORIZON_NAME, "refs/.guard"], true),
            (&["refs/.lock"], false),
            // A seat copy lists all registers in the order of their names.
            (&[HORIZON_NAME, "refs/.lock", "refs/.receipts/heads/a"], false),
        ] {
            let names: Vec<_> = names.iter().copied().map(RefName::from_trusted).collect();
            let change =
                RegisterChange::from_writes(repository.get_id(), names.iter().map(|name| (name, None)));
            assert_eq!(change.check_space(space, SpaceUse::Maintenance).is_ok(), expected, "names={names:?}");
        }
    }
}
