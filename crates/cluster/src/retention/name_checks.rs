//! The periods after recoveries in which this node has refused undeletions. They are no part of a deletion's age.

use std::io;

use refquorum_storage::Storage;
use serde::{Deserialize, Serialize};

use super::RunningTime;
use crate::NodeContext;
use crate::context::{read_metadata, write_metadata};

/// The metadata key of a list of [`NameCheckPeriod`], oldest first.
const PERIODS_KEY: &[u8] = b"name_check_periods";

#[derive(Serialize, Deserialize)]
struct NameCheckPeriod {
    start_time: RunningTime,
    /// `None` until the check of the names is complete.
    end_time: Option<RunningTime>,
}

#[cfg(test)]
refquorum_golden::register_type!("name-check-periods", Vec<NameCheckPeriod>);

fn read_periods(storage: &Storage) -> io::Result<Vec<NameCheckPeriod>> {
    Ok(read_metadata(storage, PERIODS_KEY)?.unwrap_or_default())
}

/// Returns the `start_time` of a deletion, advanced by the duration of the checks from then until `now`.
pub(crate) fn exclude_name_checks(
    storage: &Storage,
    start_time: RunningTime,
    now: RunningTime,
) -> io::Result<RunningTime> {
    let compute_overlap = |period: &NameCheckPeriod| {
        period.start_time.max(start_time).compute_age(period.end_time.unwrap_or(now))
    };
    Ok(start_time.add_duration(read_periods(storage)?.iter().map(compute_overlap).sum()))
}

impl NodeContext {
    /// Starts or ends a period, unless that has happened. Only the job that checks the names calls this.
    pub(crate) async fn record_name_check(&self, is_running: bool) -> io::Result<()> {
        let (mut periods, now) = (read_periods(&self.storage)?, self.get_running_time());
        match periods.last_mut().filter(|period| period.end_time.is_none()) {
            None if is_running => periods.push(NameCheckPeriod { start_time: now, end_time: None }),
            Some(period) if !is_running => period.end_time = Some(now),
            _ => return Ok(()),
        }
        write_metadata(&self.storage, PERIODS_KEY, &periods).await;
        Ok(())
    }
}
