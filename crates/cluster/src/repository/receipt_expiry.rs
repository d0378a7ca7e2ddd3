//! Finds the registers whose receipts have all expired.

use std::io;

use refquorum_replication::{Command, Value};
use refquorum_types::{RefName, RepositoryId};

use crate::environment::BlockingPool;
use crate::tables::register_ages::read_start_time;
use crate::tables::registers::receipts::{RECEIPT_PREFIX, RECEIPT_RETENTION};
use crate::{Repositories, Result};

/// Bounds the request to the voters.
const MAX_REGISTER_COUNT: usize = 1024;

impl Repositories {
    /// Returns the deletions of those of `registers` whose receipts have all expired, or of the first of them. It asks no
    /// peer unless a register has reached the retention on this replica.
    pub(super) async fn select_expired_receipts(
        &self,
        repository: &RepositoryId,
        mut registers: Vec<(RefName, Value)>,
    ) -> Result<Vec<Command>> {
        registers.retain(|(name, _)| name.as_str().starts_with(RECEIPT_PREFIX));
        if registers.is_empty() || !self.context.uses_running_time() {
            return Ok(Vec::new());
        }
        let (storage, id, now) =
            (self.context.storage.clone(), repository.clone(), self.context.get_running_time());
        let select_overdue = move || {
            let mut overdue_registers = Vec::new();
            for (name, value) in registers {
                if overdue_registers.len() < MAX_REGISTER_COUNT
                    && read_start_time(&storage, &id, &name, &value, now)?.compute_age(now)
                        >= RECEIPT_RETENTION
                {
                    overdue_registers.push((name, value));
                }
            }
            io::Result::Ok(overdue_registers)
        };
        let registers = self.context.run_in_pool(BlockingPool::NormalPriority, select_overdue).await?;
        let registers =
            self.collector.select_expired_registers(repository, registers, RECEIPT_RETENTION).await;
        Ok(registers
            .into_iter()
            .map(|(name, value)| Command { name, expected: Some(value), new: None })
            .collect())
    }
}
