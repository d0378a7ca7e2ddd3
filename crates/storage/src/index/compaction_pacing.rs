//! Paces the compactions of the tree through a filter that keeps every item.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use lsm_tree::compaction::filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict};

use crate::pacing::{Pacer, Urgency, WriteLoad};

#[derive(Clone)]
pub struct CompactionPacing {
    pub write_load: WriteLoad,
    /// While this is set, compactions do not pause.
    pub is_behind: Arc<AtomicBool>,
}

struct PacingFilter {
    pacer: Pacer,
    is_behind: Arc<AtomicBool>,
}

impl Factory for CompactionPacing {
    fn name(&self) -> &str {
        "pacing"
    }

    fn make_filter(&self, _context: &Context) -> Box<dyn CompactionFilter> {
        Box::new(PacingFilter {
            pacer: self.write_load.create_pacer(Urgency::Background),
            is_behind: self.is_behind.clone(),
        })
    }
}

impl CompactionFilter for PacingFilter {
    fn filter_item(&mut self, _item: ItemAccessor<'_>, _context: &Context) -> lsm_tree::Result<Verdict> {
        if !self.is_behind.load(Ordering::Relaxed) {
            self.pacer.pace_task();
        }
        Ok(Verdict::Keep)
    }
}
