//! Selects a compaction that fits into the free space. It writes its output before it deletes its input.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use lsm_tree::AbstractTree;
use lsm_tree::compaction::{Choice, CompactionStrategy, Leveled, PullDown};

use super::{Index, MAX_LEVEL_0_RUN_COUNT, MAX_PACED_LEVEL_0_RUN_COUNT};
use crate::space::{SpaceMonitor, SpaceUse};

const TABLE_BYTES: u64 = 16 << 20;

impl Index {
    /// Returns the strategy of the next compaction, or `None` if that must wait for space. The size of the input bounds
    /// that of the output. The remaining reserve covers a table that a checkpoint adds before the compaction starts.
    pub fn select_compaction(&self, space: &SpaceMonitor) -> Option<Arc<dyn CompactionStrategy>> {
        let (version, leveled) =
            (self.tree.current_version(), Leveled::default().with_table_target_size(TABLE_BYTES));
        // Checkpoints continue below the limit of maintenance, so small compactions must too.
        let is_urgent = version.l0().run_count() >= MAX_LEVEL_0_RUN_COUNT;
        let has_room = |byte_count| {
            let space = space.measure_now();
            space.has_room(byte_count, SpaceUse::Maintenance)
                || (is_urgent && byte_count <= space.available_bytes / 2)
        };
        // The caller runs the only compaction, so the default state is the current one.
        let is_fitting = match leveled.choose(&version, self.tree.tree_config(), &Default::default()) {
            Choice::Merge(input) => {
                let tables = version.iter_tables().filter(|table| input.table_ids.contains(&table.id()));
                has_room(tables.map(|table| table.metadata.file_size).sum())
            }
            Choice::DoNothing | Choice::Move(_) | Choice::Drop(_) => true,
        };
        // Level 0 can move to an empty level above all others, into which the later compactions then merge it.
        let empty_level_count = version.iter_levels().skip(1).take_while(|level| level.is_empty()).count();
        let strategy: Option<Arc<dyn CompactionStrategy>> = if is_fitting {
            Some(Arc::new(leveled))
        } else if empty_level_count > 0
            && version.l0().run_count() >= MAX_PACED_LEVEL_0_RUN_COUNT
            && has_room(version.l0().size())
        {
            Some(Arc::new(PullDown(0, empty_level_count as u8)))
        } else {
            None
        };
        if !self.is_compaction_postponed.swap(strategy.is_none(), Ordering::Relaxed) && strategy.is_none() {
            tracing::warn!("the compaction of the index waits for disk space");
        }
        strategy
    }
}
