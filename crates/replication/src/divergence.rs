//! Two registers with one name and version and different transaction ids prove that the replicas have diverged.
//!
//! A replica that knows of a divergence logs it, tells its peers, and neither votes, answers nor merges. An operator
//! ends that on one replica, which moves every register to the next *era* of versions. The others merge that state.

use std::collections::{BTreeMap, BTreeSet};

use refquorum_types::{ObjectId, RefName, iterate_ancestors};
use serde::{Deserialize, Serialize};

use crate::name_index::iterate_covering_names;
use crate::transaction::Status;
use crate::{
    Host, Message, Record, Register, Registers, Replica, SeatCopy, Transaction, TransactionId, Value, Vote,
    Write,
};

/// The era of a version is the part above this many bits.
pub(crate) const ERA_SHIFT: u32 = 40;

/// The proof of a divergence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Divergence {
    pub name: RefName,
    pub version: u64,
    /// Both are zero if the proof is from a history, which has no transaction ids.
    pub transactions: [TransactionId; 2],
}

/// A register that has not diverged, but whose last transaction a resolution discards for another of its names.
#[derive(Clone, Debug)]
pub struct DiscardedWrite {
    pub name: RefName,
    pub version: u64,
    /// The resolving replica's value, or `None` if it has merged the discarded write.
    pub own_value: Option<Option<Value>>,
}

/// A write that the host's history attributes to a discarded transaction.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KnownWrite {
    pub name: RefName,
    pub version: u64,
    pub oid: Option<ObjectId>,
}

impl Divergence {
    pub(crate) fn get_era(&self) -> u64 {
        self.version >> ERA_SHIFT
    }

    fn is_resolved_by(&self, version: u64) -> bool {
        version >> ERA_SHIFT > self.get_era()
    }

    pub(crate) fn is_resolved_in(&self, registers: &Registers) -> bool {
        self.is_resolved_by(registers.get_version(self.name.as_str()))
    }
}

impl Registers {
    /// Compares the register `name` with another replica's, which has `version` and `transaction`.
    pub(crate) fn check_register(
        &self,
        name: &RefName,
        version: u64,
        transaction: TransactionId,
    ) -> Option<Divergence> {
        let own = self.get_register(name.as_str())?;
        (own.version == version && own.transaction != transaction).then(|| Divergence {
            name: name.clone(),
            version,
            transactions: [own.transaction, transaction],
        })
    }

    pub(crate) fn find_divergences<'a>(
        &'a self,
        others: &'a [(RefName, Register)],
    ) -> impl Iterator<Item = Divergence> {
        others.iter().filter_map(|(name, other)| self.check_register(name, other.version, other.transaction))
    }
}

/// Returns the divergences between any two of `registers` and `copies`, and those that the copies report.
pub(crate) fn collect_divergences(registers: &Registers, copies: &[SeatCopy]) -> Vec<Divergence> {
    let mut divergences = Vec::new();
    for (index, copy) in copies.iter().enumerate() {
        divergences.extend(registers.find_divergences(&copy.registers).chain(copy.divergence.clone()));
        let mut different =
            copies[..index].iter().filter(|other| other.registers != copy.registers).peekable();
        if different.peek().is_some() {
            let mut snapshot = Registers::default();
            snapshot.merge_registers(copy.registers.clone());
            divergences.extend(different.flat_map(|other| snapshot.find_divergences(&other.registers)));
        }
    }
    divergences
}

/// An acknowledged update may exist as votes only.
fn apply_ready_votes(merged: &mut Registers, votes: &[Vote]) {
    for vote in votes {
        if vote.transaction.get_status(merged) == Status::Ready {
            merged.merge_registers(vote.transaction.compute_changes(merged));
        }
    }
}

impl<H: Host> Replica<H> {
    pub fn get_divergence(&self) -> Option<&Divergence> {
        self.divergence.as_ref()
    }

    /// Stops this replica as a peer's report of `divergence` would.
    pub fn report_divergence(&mut self, divergence: Divergence) {
        self.run_step(|replica| replica.record_divergence(divergence));
    }

    /// Ends a divergence. `copies` are from at least two other voters, each taken after
    /// [`Self::report_divergence`]. The names that have diverged keep this replica's values, those in
    /// `previous_values` get these, and all others get the newest. Returns the refs that the directory/file rule
    /// deletes. The error is that of [`Self::import_seat_copies`].
    pub fn resolve_divergence(
        &mut self,
        copies: &[SeatCopy],
        previous_values: &BTreeMap<RefName, Option<Value>>,
    ) -> Result<BTreeSet<RefName>, Vec<ObjectId>> {
        self.run_step(|replica| {
            let Some(divergence) = replica.divergence.clone() else { return Ok(BTreeSet::new()) };
            let (resolved, deleted_names) = replica.compute_resolution(&divergence, copies, previous_values);
            let mut registers = resolved.collect_registers();
            replica.committed.registers.retain_newer(&mut registers);
            let oids: Vec<_> = registers.iter().filter_map(|(_, register)| register.get_oid()).collect();
            if !replica.host.touch_objects(&oids) {
                return Err(oids);
            }
            replica.change_registers(registers, None);
            Ok(deleted_names)
        })
    }

    /// Returns the registers that [`Self::resolve_divergence`] would store without `previous_values`.
    pub fn preview_resolution(&mut self, copies: &[SeatCopy]) -> Registers {
        match self.divergence.clone() {
            Some(divergence) => self.compute_resolution(&divergence, copies, &BTreeMap::new()).0,
            None => self.committed.registers.clone(),
        }
    }

    /// Returns the other writes of the transactions that a resolution discards: those that are the last of a diverged
    /// name, and those of `known_writes` that are still the last of their names.
    pub fn list_discarded_writes(
        &self,
        copies: &[SeatCopy],
        known_writes: &[KnownWrite],
    ) -> Vec<DiscardedWrite> {
        let Some(divergence) = &self.divergence else { return Vec::new() };
        let (own, (mut merged, votes)) = (&self.committed.registers, self.combine_seat_copies(copies));
        if divergence.is_resolved_in(&merged) {
            return Vec::new();
        }
        apply_ready_votes(&mut merged, &votes);
        let divergences = collect_divergences(own, copies);
        let min_versions: BTreeMap<_, _> = divergences
            .iter()
            .chain([divergence])
            .map(|Divergence { name, version, .. }| (name, own.get_version(name.as_str()).max(*version)))
            .collect();
        // A write of a directory raises the version and keeps the transaction, which both sides may have applied.
        let is_lifted = |name: &RefName, register: &Register| {
            merged.find_registers(iterate_ancestors(name.as_str())).any(|(_, directory)| {
                directory.version >= register.version && directory.transaction != register.transaction
            })
        };
        let is_discarded = |(name, register): &(&RefName, &Register)| {
            min_versions.get(name).is_some_and(|min_version| register.version >= *min_version)
                && own.get_register(name.as_str()).is_none_or(|own| own.transaction != register.transaction)
                && !is_lifted(name, register)
        };
        let copied = copies.iter().flat_map(|copy| &copy.registers).map(|(name, register)| (name, register));
        let discarded = copied.chain(merged.iterate_prefix("")).filter(is_discarded);
        let find_known_register = |KnownWrite { name, version, oid }: &KnownWrite| {
            let register = merged.get_register(name.as_str())?;
            let has_version =
                register.version == *version || (register.version > *version && is_lifted(name, register));
            (has_version && register.get_oid() == *oid && !min_versions.contains_key(name))
                .then_some(register)
        };
        let registers = discarded
            .map(|(_, register)| register)
            .chain(known_writes.iter().filter_map(find_known_register));
        let ids: BTreeSet<_> = registers.map(|register| register.transaction).collect();
        let describe_write = |(name, register): (&RefName, &Register)| {
            let is_merged = own.get_register(name.as_str()).is_some_and(|own| ids.contains(&own.transaction));
            let own_value = (!is_merged).then(|| own.get_value(name.as_str()).cloned());
            DiscardedWrite { name: name.clone(), version: register.version, own_value }
        };
        merged
            .iterate_prefix("")
            .filter(|(name, register)| {
                ids.contains(&register.transaction) && !min_versions.contains_key(name)
            })
            .map(describe_write)
            .collect()
    }

    fn compute_resolution(
        &mut self,
        divergence: &Divergence,
        copies: &[SeatCopy],
        previous_values: &BTreeMap<RefName, Option<Value>>,
    ) -> (Registers, BTreeSet<RefName>) {
        let (mut merged, votes) = self.combine_seat_copies(copies);
        if divergence.is_resolved_in(&merged) {
            return (merged, BTreeSet::new());
        }
        let all_votes = copies.iter().flat_map(|copy| &copy.votes).chain(&votes);
        let versions = merged.iterate_prefix("").map(|(_, register)| register.version);
        let max_version =
            versions.chain(all_votes.map(|vote| vote.transaction.version)).fold(divergence.version, u64::max);
        apply_ready_votes(&mut merged, &votes);

        let own = &self.committed.registers;
        let names = merged.iterate_prefix("").map(|(name, _)| name).chain([&divergence.name]);
        let top_names: BTreeSet<_> =
            names.filter_map(|name| iterate_covering_names(name.as_str()).next()).collect();
        let mut values: BTreeMap<_, _> = top_names
            .into_iter()
            .map(|name| (RefName::from_trusted(name), merged.get_value(name).cloned()))
            .collect();
        for Divergence { name, .. } in collect_divergences(own, copies).iter().chain([divergence]) {
            values.insert(name.clone(), own.get_value(name.as_str()).cloned());
        }
        values.extend(previous_values.clone());
        // Of two refs that break the directory/file rule, this replica's remains, or else the directory name.
        let has_ref = |registers: &Registers, name: &str| {
            registers.get_register(name).and_then(Register::get_oid).is_some()
        };
        let is_ref = |name: &&str| match values.get(*name) {
            Some(value) => value.as_ref().is_some_and(|value| value.get_oid().is_some()),
            None => has_ref(&merged, name),
        };
        let refs = merged
            .iterate_prefix("")
            .map(|(name, _)| name)
            .chain(values.keys())
            .map(RefName::as_str)
            .filter(is_ref);
        let deleted_names: BTreeSet<_> = refs
            .flat_map(|name| {
                let directories = iterate_ancestors(name).filter(is_ref);
                directories.map(move |directory| if has_ref(own, name) { directory } else { name })
            })
            .map(RefName::from_trusted)
            .collect();
        values.extend(deleted_names.iter().map(|name| (name.clone(), None)));

        let transaction = Transaction {
            attached_oids: Vec::new(),
            id: self.allocate_transaction_id(),
            version: ((max_version >> ERA_SHIFT) + 1) << ERA_SHIFT,
            writes: values.into_iter().map(|(name, value)| Write { name, value }).collect(),
            read_set: Vec::new(),
            removes_descendants: false,
            actor: None,
        };
        merged.merge_registers(transaction.compute_changes(&merged));
        (merged, deleted_names)
    }

    pub(crate) fn record_divergence(&mut self, divergence: Divergence) {
        let is_known = self.divergence.as_ref().is_some_and(|known| known.get_era() >= divergence.get_era());
        if is_known || divergence.is_resolved_in(&self.committed.registers) {
            return;
        }
        self.records.push(Record::Divergence(Some(divergence.clone())));
        self.divergence = Some(divergence);
        self.discard_peer_reports();
        self.pending.by_id.values_mut().for_each(|pending| pending.open_accept = None);
        self.proposals.woken_ids.extend(self.proposals.by_id.keys());
        self.restart_reads();
        self.announce_divergence();
    }

    /// Follows every merge.
    pub(crate) fn clear_resolved_divergence(&mut self) {
        if self
            .divergence
            .take_if(|divergence| divergence.is_resolved_in(&self.committed.registers))
            .is_some()
        {
            self.records.push(Record::Divergence(None));
        }
    }

    /// Tells the peers of the divergence, if there is one, and asks whether they have resolved it.
    pub(crate) fn announce_divergence(&mut self) {
        if let Some(divergence) = self.divergence.clone() {
            self.send_message(&self.list_peers(), Message::Diverged(divergence));
            self.request_changes();
        }
    }

    /// Returns whether the replica must ignore `message` because of a divergence.
    pub(crate) fn refuse_while_diverged(&mut self, seat: usize, message: &Message) -> bool {
        let Some(divergence) = &self.divergence else { return false };
        match message {
            Message::Diverged(_) => false,
            Message::BarrierReply(reply) => {
                let mut versions = reply.registers.iter().map(|(_, register)| register.version);
                !versions.any(|version| divergence.is_resolved_by(version))
                    && !divergence.is_resolved_in(&self.catch_up.peers[seat].missing_registers)
            }
            _ => {
                self.send_message(&[self.group.seats[seat].node], Message::Diverged(divergence.clone()));
                true
            }
        }
    }
}
