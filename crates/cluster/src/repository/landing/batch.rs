//! Builds a batch of landings on the local replica, and commits it with one transaction.

use std::time::SystemTime;

use refquorum_git::landing::{BatchBuilder, BuiltBatch, ChangeResult};
use refquorum_git::{AncestorMark, AncestorSet, ShortagePolicy};
use refquorum_replication::{Command, Registers, Selector, Value};
use refquorum_storage::Pin;
use refquorum_types::{ObjectId, RefName};

use super::receipts::{Age, LandingReceipt, ReceiptIndex, build_head_name};
use super::{LandingRequest, Outcome};
use crate::{Error, RefError, RefUpdate, Repository, Result};

/// What a replica remembers of a branch between its batches.
#[derive(Default)]
pub(super) struct BranchCache {
    pub ancestors: AncestorSet,
    pub receipts: ReceiptIndex,
}

/// The registers on which the outcomes of a batch depend.
#[derive(Clone, PartialEq)]
pub(super) struct BranchState {
    tip: Option<ObjectId>,
    head: Option<Value>,
}

impl BranchState {
    fn from_registers(target: &RefName, registers: &Registers) -> Self {
        Self {
            tip: registers.get_value(target.as_str()).and_then(Value::get_oid),
            head: registers.get_value(build_head_name(target).as_str()).cloned(),
        }
    }
}

/// The outcomes of some requests, which hold if the branch goes from `old_state` to `new_state`.
pub(super) struct Batch {
    old_state: BranchState,
    new_state: BranchState,
    pub outcomes: Vec<Outcome>,
    receipts: Vec<LandingReceipt>,
    pub commands: Vec<Command>,
    /// Reaches all objects of the new tip that the other replicas have.
    boundary: Vec<ObjectId>,
    pub start_mark: AncestorMark,
    pub age: Age,
    _pins: Vec<Pin>,
}

impl Repository {
    /// Applies the first of `requests` to the result of `previous`, or else to the local registers, and stores the new
    /// objects. Blocks.
    pub(super) fn build_batch(
        &self,
        cache: &mut BranchCache,
        requests: &[&LandingRequest],
        previous: Option<&Batch>,
    ) -> Result<Batch> {
        let (context, registers, target) =
            (&self.repositories.context, self.handle.get_registers(), &requests[0].target);
        let age = self.repositories.sequence_samples.measure_age(context);
        let old_state = match previous {
            Some(previous) => previous.new_state.clone(),
            None => {
                cache.receipts.read_registers(target, &registers, age)?;
                BranchState::from_registers(target, &registers)
            }
        };
        let tip_pin = self.handle.objects.pin_objects(old_state.tip.as_slice())?;
        let mut batch = Batch {
            new_state: old_state.clone(),
            old_state,
            outcomes: Vec::new(),
            receipts: Vec::new(),
            commands: Vec::new(),
            boundary: Vec::new(),
            start_mark: cache.ancestors.get_mark(),
            age,
            _pins: Vec::new(),
        };
        let Some(tip) = batch.old_state.tip else {
            let find_outcome = |request: &&LandingRequest| match cache.receipts.find_oid(&request.digest) {
                Some(oid) => Outcome::Finished(ChangeResult::Landed(oid)),
                None => Outcome::MissingTarget,
            };
            return Ok(Batch { outcomes: requests.iter().map(find_outcome).collect(), ..batch });
        };
        if !tip_pin.is_complete() {
            return Err(Error::Overloaded(format!(
                "{target} was rewritten and collected during the request"
            )));
        }

        let (now, reservation) =
            (context.get_system_time(), context.memory_budget.create_reservation(ShortagePolicy::WaitOrFail));
        let reader = self.get_reader().with_reservation(&reservation);
        let unix_seconds = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let mut builder = BatchBuilder::new(&reader, &mut cache.ancestors, tip, unix_seconds)?;
        batch.start_mark = builder.get_start_mark();
        for request in requests {
            let mut uncommitted =
                previous.iter().flat_map(|previous| &previous.receipts).chain(&batch.receipts);
            let receipt = uncommitted.find(|(digest, _)| *digest == request.digest).map(|(_, oid)| *oid);
            let previous_tip = builder.get_tip();
            let result = match receipt.or_else(|| cache.receipts.find_oid(&request.digest)) {
                Some(oid) => Ok(ChangeResult::Landed(oid)),
                None => builder.add_change(&request.change),
            };
            batch
                .outcomes
                .push(result.map_or_else(|error| Outcome::from_error(&error.into()), Outcome::Finished));
            batch
                .receipts
                .extend((builder.get_tip() != previous_tip).then_some((request.digest, builder.get_tip())));
            if builder.is_full() {
                break;
            }
        }
        batch.new_state.tip = Some(builder.get_tip());
        let built = builder.finish_batch();
        let finish_batch = || {
            let BuiltBatch { pack, boundary } = built?;
            (batch.boundary, batch._pins) = (boundary, vec![tip_pin]);
            if !batch.receipts.is_empty() {
                batch._pins.push(self.store_built_pack(pack, &reservation)?);
                let head = batch.old_state.head.as_ref();
                batch.commands =
                    cache.receipts.build_commands(target, head, &batch.receipts, &registers, age)?;
                batch.new_state.head = batch.commands[0].new.clone();
            }
            Ok(())
        };
        let result: Result<()> = finish_batch();
        if result.is_err() {
            cache.ancestors.rewind_to(batch.start_mark);
        }
        result.map(|()| batch)
    }

    /// Makes the outcomes of `batch` final. Returns false, and has no effect, if another update came first.
    pub(super) async fn commit_batch(&self, target: &RefName, batch: &Batch) -> Result<bool> {
        if batch.commands.is_empty() {
            let snapshot =
                self.read_refs([target.clone(), build_head_name(target)].map(Selector::Name)).await?;
            return Ok(BranchState::from_registers(target, &snapshot.0) == batch.old_state);
        }
        let update =
            RefUpdate { name: target.clone(), old_oid: batch.old_state.tip, new_oid: batch.new_state.tip };
        let results =
            self.update_to_local_commit(update, batch.boundary.clone(), batch.commands.clone()).await?;
        let mut errors =
            results.into_iter().filter_map(Result::err).filter(|error| *error != RefError::AtomicFailure);
        match errors.next() {
            None => Ok(true),
            Some(RefError::Stale { .. }) => Ok(false),
            Some(error) => Err(Error::InvalidRequest(error.to_string())),
        }
    }
}
