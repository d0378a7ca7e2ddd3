//! Reports the values that changes of the registers replace, from which the host keeps a history.

use refquorum_types::{ObjectId, RefName};

use crate::{Host, Record, Replica};

/// The value that a name had at `version`, and that a later version has replaced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplacedValue {
    pub name: RefName,
    pub version: u64,
    pub oid: Option<ObjectId>,
    /// The replica has neither applied nor voted for a write of this value, so it cannot tell how long ago the
    /// value was replaced. The three replicas whose votes replaced it report it without this flag.
    pub is_missed: bool,
}

impl<H: Host> Replica<H> {
    /// Returns the current values of what the local votes that overlap `names` write.
    pub(crate) fn list_voted_values(&self, names: &[RefName]) -> Vec<ReplacedValue> {
        let (registers, votes) = (&self.committed.registers, self.pending.collect_overlapping_votes(names));
        let describe_value = |name: &RefName| ReplacedValue {
            name: name.clone(),
            version: registers.get_version(name.as_str()),
            oid: registers.get_register(name.as_str()).and_then(|register| register.get_oid()),
            is_missed: false,
        };
        votes.iter().flat_map(|vote| vote.transaction.iterate_names()).map(describe_value).collect()
    }

    /// Reports the values that the records from `start_index` on replace. For a merge, `voted_values` is the
    /// result of [`Self::list_voted_values`] before it.
    pub(crate) fn record_replaced_values(
        &mut self,
        start_index: usize,
        voted_values: Option<Vec<ReplacedValue>>,
    ) {
        let is_missed = voted_values.is_some();
        for index in start_index..self.records.len() {
            let Record::Register { name, old, new } = &self.records[index] else { continue };
            let [oid, new_oid] = [old, new].map(|stored| stored.as_ref()?.register.get_oid());
            if oid != new_oid && (oid.is_some() || !is_missed) {
                let [old_version, new_version] =
                    [old, new].map(|stored| Some(stored.as_ref()?.register.version));
                let version = old_version.unwrap_or_else(|| new_version.map_or(0, |version| version - 1));
                self.records.push(Record::Replaced(ReplacedValue {
                    name: name.clone(),
                    version,
                    oid,
                    is_missed,
                }));
            }
        }
        // A merge can skip other values and end at the same one.
        for value in voted_values.into_iter().flatten() {
            if self.committed.registers.get_version(value.name.as_str()) > value.version {
                self.records.push(Record::Replaced(value));
            }
        }
    }
}
