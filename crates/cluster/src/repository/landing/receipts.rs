//! The receipts of the changes that have landed on a branch. They commit in the same transaction as the branch.
//!
//! The newest are in the branch's head register, which every landing compares and swaps. A full head becomes a page, which
//! never changes. So a batch that commits has seen the receipts of all earlier ones.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use refquorum_replication::{Command, Registers, Sequence, Value};
use refquorum_types::{ObjectId, RefName};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_for_update, decode_value, encode_value};
use crate::{NodeContext, RequestDigest, Result};

const LANDING_PREFIX: &str = "refs/.landings/";
/// Ten minutes on a clock that is 25% fast. The time of day may jump, so a replica counts from its own copy of a receipt.
const RETENTION: Duration = Duration::from_secs(750);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(15);
const MIN_PAGE_LENGTH: usize = 128;
/// Each batch deletes the expired ones among this many registers of any branch, in round-robin order.
const SWEPT_REGISTER_COUNT: usize = 8;

/// A request, and the tip of the branch after it.
pub(super) type LandingReceipt = (RequestDigest, ObjectId);

/// The value of a head or a page.
#[derive(Serialize, Deserialize)]
struct Page {
    /// The batches up to this page, so that no value of a head repeats.
    batch_count: u64,
    receipts: Vec<LandingReceipt>,
}

/// No ref name contains a colon, so the name of a page, which extends this one, is not that of another head.
pub(super) fn build_head_name(target: &RefName) -> RefName {
    RefName::from_trusted(&format!("{LANDING_PREFIX}{target}:"))
}

fn decode_page(value: Option<&Value>, decode: fn(&[u8]) -> Result<Page>) -> Result<Page> {
    let empty_page = Page { batch_count: 0, receipts: Vec::new() };
    value.and_then(Value::get_data).map_or(Ok(empty_page), |data| decode(data))
}

/// The committed receipts of one branch.
#[derive(Default)]
pub(super) struct ReceiptIndex {
    /// Each has the node's uptime in seconds when it was added.
    receipts: HashMap<RequestDigest, (ObjectId, u32)>,
    /// The head and the pages that `receipts` includes.
    head: Option<Value>,
    batch_count: u64,
    page_names: HashSet<RefName>,
    /// The length of `receipts` when the expired ones were last removed.
    retained_count: usize,
    sweep_cursor: Option<RefName>,
}

/// Relates the sequences of a node's changes to its uptime, oldest first.
#[derive(Default)]
pub(crate) struct SequenceSamples(Mutex<VecDeque<(Duration, Sequence)>>);

/// The node's uptime, and a sequence below which its registers have been unchanged for [`RETENTION`].
#[derive(Clone, Copy)]
pub(super) struct Age {
    uptime: Duration,
    expired_sequence: Sequence,
}

impl SequenceSamples {
    pub(in crate::repository) fn new(context: &NodeContext) -> Self {
        let samples = Self::default();
        samples.measure_age(context);
        samples
    }

    pub(super) fn measure_age(&self, context: &NodeContext) -> Age {
        let sequence = context.allocate_sequence();
        self.add_sample(context.started_at.elapsed(), sequence)
    }

    fn add_sample(&self, uptime: Duration, sequence: Sequence) -> Age {
        let samples = &mut *self.0.lock();
        if samples.back().is_none_or(|(time, _)| *time + SAMPLE_INTERVAL <= uptime) {
            samples.push_back((uptime, sequence));
        }
        let expired_count = samples.partition_point(|(time, _)| *time + RETENTION <= uptime);
        samples.drain(..expired_count.saturating_sub(1));
        Age { uptime, expired_sequence: if expired_count > 0 { samples[0].1 } else { Sequence::default() } }
    }
}

impl ReceiptIndex {
    pub fn find_oid(&self, digest: &RequestDigest) -> Option<ObjectId> {
        self.receipts.get(digest).map(|(oid, _)| *oid)
    }

    /// Adds the receipts that other replicas have committed.
    pub fn read_registers(&mut self, target: &RefName, registers: &Registers, age: Age) -> Result<()> {
        let head_name = build_head_name(target);
        let head = registers.get_value(head_name.as_str());
        if head == self.head.as_ref() {
            return Ok(());
        }
        // The head has expired, or an operator has recovered an earlier state.
        if decode_page(head, |data| Ok(decode_value(data)?))?.batch_count <= self.batch_count {
            *self = Self::default();
        }
        let mut page_names = HashSet::default();
        for (name, register) in registers.iterate_prefix(head_name.as_str()) {
            if !self.page_names.contains(name) || *name == head_name {
                self.add_register(name, register.value.as_ref(), age)?;
            }
            page_names.insert(name.clone());
        }
        (self.page_names, self.head) = (page_names, head.cloned());
        Ok(())
    }

    /// Adds the result of [`Self::build_commands`], which has committed.
    pub fn add_commands(&mut self, commands: &[Command], age: Age) -> Result<()> {
        for Command { name, new, .. } in commands {
            self.add_register(name, new.as_ref(), age)?;
        }
        if let Some(head) = commands.first() {
            self.head = head.new.clone();
        }
        Ok(())
    }

    fn add_register(&mut self, name: &RefName, value: Option<&Value>, age: Age) -> Result<()> {
        if value.is_none() {
            self.page_names.remove(name);
            return Ok(());
        }
        let Page { batch_count, receipts } = decode_page(value, |data| Ok(decode_value(data)?))?;
        let seconds = age.uptime.as_secs() as u32;
        self.receipts.extend(receipts.into_iter().map(|(digest, oid)| (digest, (oid, seconds))));
        self.batch_count = self.batch_count.max(batch_count);
        self.page_names.insert(name.clone());
        Ok(())
    }

    /// Returns the commands that add `receipts` to `head`, of which the first writes the head.
    pub fn build_commands(
        &mut self,
        target: &RefName,
        head: Option<&Value>,
        receipts: &[LandingReceipt],
        registers: &Registers,
        age: Age,
    ) -> Result<Vec<Command>> {
        let head_name = build_head_name(target);
        let mut page = decode_page(head, |data| Ok(decode_for_update(data)?))?;
        page.batch_count += 1;
        page.receipts.extend(receipts);
        let encode_page = |page: &Page| Some(Value::Data(encode_value(page).into()));
        let page_command = (page.receipts.len() >= MIN_PAGE_LENGTH).then(|| {
            // The count starts again if the head expires, which may precede its pages.
            let (count, (_, oid)) = (page.batch_count, page.receipts[page.receipts.len() - 1]);
            let name = RefName::from_trusted(&format!("{head_name}{count:010x}-{}", oid.to_hex_with_len(16)));
            let new = encode_page(&page);
            page.receipts.clear();
            Command { name, expected: None, new }
        });
        let mut commands =
            vec![Command { name: head_name.clone(), expected: head.cloned(), new: encode_page(&page) }];
        commands.extend(page_command);

        let cursor = self.sweep_cursor.take().unwrap_or_else(|| head_name.clone());
        let following = registers.iterate_from(cursor.as_str()).skip_while(|(name, _)| **name == cursor);
        let following = following.take_while(|(name, _)| name.as_str().starts_with(LANDING_PREFIX));
        let preceding = registers.iterate_prefix(LANDING_PREFIX).take_while(|(name, _)| **name <= cursor);
        let others = following.chain(preceding).filter(|(name, _)| **name != head_name);
        let others = others.filter_map(|(name, register)| Some((name, register.value.as_ref()?.get_data()?)));
        for (name, data) in others.take(SWEPT_REGISTER_COUNT) {
            self.sweep_cursor = Some(name.clone());
            if registers.get_sequence(name.as_str()) < Some(age.expired_sequence) {
                commands.push(Command {
                    name: name.clone(),
                    expected: Some(Value::Data(data.clone())),
                    new: None,
                });
            }
        }
        if self.receipts.len() > self.retained_count + self.retained_count / 4 {
            let min_seconds = age.uptime.saturating_sub(RETENTION).as_secs() as u32;
            self.receipts.retain(|_, (_, seconds)| *seconds >= min_seconds);
            self.retained_count = self.receipts.len();
        }
        Ok(commands)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expires_only_sequences_that_are_older_than_the_retention() {
        let samples = SequenceSamples::default();
        for (seconds, expected) in
            [(0, 0), (1, 0), (100, 0), (749, 0), (750, 1), (849, 1), (850, 101), (9000, 850)]
        {
            let age = samples
                .add_sample(Duration::from_secs(seconds), Sequence { generation: 0, counter: seconds + 1 });
            assert_eq!(age.expired_sequence.counter, expected, "seconds={seconds}");
        }
    }
}
