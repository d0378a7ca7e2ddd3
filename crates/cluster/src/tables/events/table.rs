//! The events as a derived table.

use std::io;

use refquorum_storage::{StateBatch, Storage};
use refquorum_types::{ClusterVersion, RepositoryKey};

use super::pruning::has_purged_events;
use super::rows::{append_events, get_register_prefix, put_bucket_entry, put_event};
use crate::NodeContext;
use crate::encoding::{decode_value, encode_value};
use crate::event_log::event::Event;
use crate::retention::{Observation, RunningTime};
use crate::tables::keys::EVENT_PREFIX;
use crate::tables::{
    DerivedTable, ReplicaView, Row, RowPage, RowRange, RowSummary, Snapshots, Step, list_version_ranges,
};

pub(crate) struct EventTable;

impl DerivedTable for EventTable {
    fn get_prefix(&self) -> &'static [u8] {
        EVENT_PREFIX
    }

    /// The rows get a log record of their own, which precedes the step's. A crash between the two leaves the event of a
    /// committed change, which the replica then records again.
    fn record_step(&self, _: &mut StateBatch, step: &Step<'_>) {
        if !step.event_recorder.is_importing && step.context.has_version(ClusterVersion::V7) {
            let replica = &step.event_recorder.replica;
            let generation = step.context.membership.get_generation(replica.group);
            append_events(step.context, replica, step.event_recorder.derive_events(step.records, generation));
        }
    }

    fn summarize_row(&self, (_, value): &Row) -> io::Result<RowSummary> {
        Ok(RowSummary {
            observed_at: decode_value::<Event>(value)?.observed_at,
            oid: None,
            had_majority: false,
        })
    }

    /// A source may be a backup from before a purge that this node has completed.
    fn redact_copied_row(&self, storage: &Storage, (key, value): Row) -> io::Result<Option<Row>> {
        let event: Event = decode_value(&value)?;
        Ok(match has_purged_events(storage, &event.repository)? {
            true => event.redact_for_purge().map(|event| (key, encode_value(&event))),
            false => Some((key, value)),
        })
    }

    fn put_row(
        &self,
        batch: &mut StateBatch,
        (_, value): &Row,
        observed_at: RunningTime,
        context: &NodeContext,
    ) -> io::Result<()> {
        let event = Event { observed_at, ..decode_value(value)? };
        let replica = &event.id.replica.clone();
        if context.membership.get_voting_group(replica.group).is_some() {
            // The copy of a missing repository begins no new occupancy, so no cursor would return to the source's stamp.
            append_events(context, replica, [event]);
        } else if event.stamp > context.event_log.get_pruned_stamp() {
            context.event_log.recent.record_copied_event(replica, event.stamp);
            put_bucket_entry(&context.storage, &event);
            put_event(batch, &event);
        }
        Ok(())
    }

    fn observe_row(&self, replica: &ReplicaView<'_>, (key, _): &Row) -> io::Result<Observation> {
        let Some(value) = replica.storage.get_state(replica.repository, key)? else {
            return Ok(Observation::Unknown);
        };
        Ok(Observation::Age(decode_value::<Event>(&value)?.observed_at.compute_age(replica.now)))
    }

    fn list_ranges(
        &self,
        snapshots: Snapshots<'_>,
        is_incremental: bool,
        context: &NodeContext,
    ) -> Vec<RowRange> {
        match context.has_version(ClusterVersion::V7) && snapshots.0.get_id().key != RepositoryKey::System {
            true => list_version_ranges(EVENT_PREFIX, snapshots, is_incremental),
            false => Vec::new(),
        }
    }

    /// Skips the events of each register that precede `range.min_version`.
    fn scan_rows(&self, storage: &Storage, range: RowRange, budget: &mut usize) -> io::Result<RowPage> {
        let min_version = range.min_version;
        range.scan_rows(storage, budget, |(key, value)| {
            let build_end_key = || [get_register_prefix(key), &[u8::MAX; size_of::<u64>() + 1]].concat();
            Ok((decode_value::<Event>(value)?.id.version < min_version).then(build_end_key))
        })
    }
}
