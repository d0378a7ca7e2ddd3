//! The operations on one repository, indexed by the values that they wrote and observed.

use std::collections::{BTreeSet, HashMap};
use std::slice;

use crate::feed::Event;
use crate::history::{Operation, Refs, Request, Response, Time, Transaction, Update, WATCH_TIMEOUT};

/// A ref name and an oid.
pub type RefValue<'a> = (&'a str, &'a str);

/// A transaction that was acknowledged or has an unknown outcome.
pub struct Write<'a> {
    pub operation_index: usize,
    pub transaction: &'a Transaction,
    pub start: Time,
    /// The time of the acknowledgement, or of the first read that proves the effect.
    pub end: Option<Time>,
}

pub struct Read<'a> {
    pub operation_index: usize,
    pub operation: &'a Operation,
    /// The earliest time at which the answer can have been read.
    pub start: Time,
    pub patterns: &'a [String],
    pub refs: &'a Refs,
}

#[derive(Default)]
pub struct RepositoryHistory<'a> {
    pub operations: Vec<&'a Operation>,
    /// Every name in a transaction.
    pub names: BTreeSet<&'a str>,
    pub writes: Vec<Write<'a>>,
    pub reads: Vec<Read<'a>>,
    /// Those of all feeds.
    pub events: Vec<&'a Event>,
    /// Indexes of `writes`, with the update that sets the value.
    pub writers: HashMap<RefValue<'a>, Vec<(usize, &'a Update)>>,
    /// The earliest end and the latest start of the reads that returned a value.
    pub read_times: HashMap<RefValue<'a>, (Time, Time)>,
}

impl<'a> RepositoryHistory<'a> {
    pub fn new(operations: Vec<&'a Operation>, events: Vec<&'a Event>) -> Self {
        let mut history = Self { events, ..Self::default() };
        for (operation_index, operation) in operations.iter().copied().enumerate() {
            match (&operation.request, &operation.response) {
                (Request::UpdateRefs(transaction), _) => {
                    history.add_write(operation_index, operation, transaction)
                }
                (Request::ReadRefs(patterns), Response::Refs(refs)) => {
                    history.add_read(Read {
                        operation_index,
                        operation,
                        start: operation.start,
                        patterns,
                        refs,
                    });
                }
                (Request::WatchRef { name, known_oid }, Response::Refs(refs)) => {
                    // After its timeout, a long poll reads the ref again before it returns the known value.
                    let deadline = operation.start + WATCH_TIMEOUT;
                    let has_timed_out = refs.get(name) == Some(known_oid) && operation.end >= deadline;
                    let start = if has_timed_out { deadline } else { operation.start };
                    let patterns = slice::from_ref(name);
                    history.add_read(Read { operation_index, operation, start, patterns, refs });
                }
                _ => {}
            }
        }
        history.operations = operations;
        history.resolve_unknown_writes();
        history
    }

    /// Returns the write and update that set `value`, unless several may have.
    pub fn find_only_writer(&self, value: RefValue<'_>) -> Option<(&Write<'a>, &'a Update)> {
        match self.writers.get(&value)?[..] {
            [(index, update)] => Some((&self.writes[index], update)),
            _ => None,
        }
    }

    fn add_write(&mut self, operation_index: usize, operation: &Operation, transaction: &'a Transaction) {
        self.names.extend(transaction.updates.iter().map(|update| update.name.as_str()));
        if operation.response.is_success() || operation.response.is_indefinite() {
            for update in &transaction.updates {
                if let Some(oid) = &update.new_oid {
                    self.writers.entry((&update.name, oid)).or_default().push((self.writes.len(), update));
                }
            }
            let end = operation.response.is_success().then_some(operation.end);
            self.writes.push(Write { operation_index, transaction, start: operation.start, end });
        }
    }

    fn add_read(&mut self, read: Read<'a>) {
        let (start, end) = (read.start, read.operation.end);
        for (name, oid) in read.refs {
            let times = self.read_times.entry((name, oid)).or_insert((end, start));
            *times = (times.0.min(end), times.1.max(start));
        }
        self.reads.push(read);
    }

    /// Once a read or an event has shown a value that only one transaction sets, that whole transaction has committed.
    fn resolve_unknown_writes(&mut self) {
        let reads = self.read_times.iter().map(|(value, (end, _))| (*value, end));
        let events = self.events.iter().filter_map(|event| Some((event.get_value()?, &event.time)));
        for (value, read_end) in reads.chain(events) {
            if let Some([(index, _)]) = self.writers.get(&value).map(Vec::as_slice) {
                let write = &mut self.writes[*index];
                if *read_end >= write.start {
                    write.end = Some(write.end.map_or(*read_end, |end| end.min(*read_end)));
                }
            }
        }
    }
}
