//! Receipts make a ref update idempotent. See `journal/idempotency.md`.
//!
//! Each ref has one internal register with its newest receipts. It is written in the same transaction as
//! the ref, so of two updates with one request digest at most one commits, whatever value the ref has.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use refquorum_git::{ObjectKind, PackData, hash_object};
use refquorum_replication::{Command, Registers, Value};
use refquorum_types::{ObjectFormat, ObjectId, RefName};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode_for_update, decode_value, encode_value};
use crate::{RefError, RefUpdate, Repository, Result};

/// No ref is in this directory, because a component of a ref name cannot start with a period.
const RECEIPT_PREFIX: &str = "refs/.receipts/";
const MAX_RECEIPTS_PER_REF: usize = 32;
const RECEIPT_RETENTION: Duration = Duration::from_hours(24);
/// The creation of a register deletes the expired ones among this many that follow it, which bounds the
/// number of registers without a background task.
const SWEPT_REGISTER_COUNT: usize = 8;

/// Identifies a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestDigest([u8; 16]);

impl RequestDigest {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let oid = hash_object(ObjectFormat::Sha256, ObjectKind::Blob, bytes).expect("SHA-256 cannot fail");
        Self(*oid.as_bytes().first_chunk().expect("a SHA-256 digest has 32 bytes"))
    }
}

/// Records that a request has moved a ref to the commit `oid`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub digest: RequestDigest,
    pub oid: ObjectId,
    pub tree: ObjectId,
    pub time: SystemTime,
}

fn build_register_name(ref_name: &RefName) -> RefName {
    let digest = u128::from_be_bytes(RequestDigest::from_bytes(ref_name.as_str().as_bytes()).0);
    RefName::from_trusted(&format!("{RECEIPT_PREFIX}{digest:032x}"))
}

/// Returns the receipts in a register, newest first.
fn decode_receipts(value: Option<&Value>) -> Result<Vec<Receipt>> {
    Ok(value.and_then(Value::get_data).map(|data| decode_value(data)).transpose()?.unwrap_or_default())
}

/// Iterates over the live registers of receipts, from `name` on.
fn iterate_registers<'a>(
    registers: &'a Registers,
    name: &RefName,
) -> impl Iterator<Item = (&'a RefName, &'a Value)> + use<'a> {
    let following = registers.iterate_from(name.as_str());
    let following = following.take_while(|(name, _)| name.as_str().starts_with(RECEIPT_PREFIX));
    following.filter_map(|(name, register)| Some((name, register.value.as_ref()?)))
}

/// Returns the commands that add `receipt` to the register `name`, or `None` if its request already has one.
/// `registers` is the result of [`iterate_registers`].
fn build_commands<'a>(
    name: &RefName,
    registers: impl Iterator<Item = (&'a RefName, &'a Value)>,
    receipt: Receipt,
) -> Result<Option<Vec<Command>>> {
    let is_retained = |other: &Receipt| other.time + RECEIPT_RETENTION > receipt.time;
    let mut registers = registers.peekable();
    let expected = registers.next_if(|(other, _)| *other == name).map(|(_, value)| value.clone());
    let earlier = decode_receipts(expected.as_ref())?;
    if earlier.iter().any(|other| other.digest == receipt.digest) {
        return Ok(None);
    }
    if let Some(data) = expected.as_ref().and_then(Value::get_data) {
        decode_for_update::<Vec<Receipt>>(data)?;
    }
    let mut commands = Vec::new();
    if expected.is_none() {
        for (name, value) in registers.take(SWEPT_REGISTER_COUNT) {
            if !decode_receipts(Some(value))?.iter().any(is_retained) {
                commands.push(Command { name: name.clone(), expected: Some(value.clone()), new: None });
            }
        }
    }
    let receipts: Vec<_> =
        [receipt].into_iter().chain(earlier).filter(is_retained).take(MAX_RECEIPTS_PER_REF).collect();
    commands.push(Command {
        name: name.clone(),
        expected,
        new: Some(Value::Data(encode_value(&receipts).into())),
    });
    Ok(Some(commands))
}

/// Returns the result of an update, given that of its ref and then those of the registers of receipts. `None`
/// means that only such a register was stale. The rejection has then made the local one current.
fn find_final_result(results: Vec<Result<(), RefError>>) -> Option<Result<(), RefError>> {
    let is_final = |(index, result): &(usize, Result<(), RefError>)| match result {
        Err(RefError::AtomicFailure) => false,
        Err(RefError::Stale { .. }) => *index == 0,
        _ => true,
    };
    results.into_iter().enumerate().find(is_final).map(|(_, result)| result)
}

impl Repository {
    /// Looks for a receipt without a barrier. A receipt that is found is committed. An absence is current
    /// after [`Self::update_ref_once`] has failed, or after [`Self::read_all_refs`].
    pub fn find_local_receipt(&self, name: &RefName, digest: RequestDigest) -> Result<Option<Receipt>> {
        let registers = self.handle.get_registers();
        let receipts = decode_receipts(registers.get_value(build_register_name(name).as_str()))?;
        Ok(receipts.into_iter().find(|receipt| receipt.digest == digest))
    }

    /// Applies `update` and stores `receipt` atomically. Fails with [`RefError::Duplicate`] if the ref has
    /// a receipt with the same digest.
    pub async fn update_ref_once(
        &self,
        update: &RefUpdate,
        pack: Bytes,
        receipt: Receipt,
    ) -> Result<Result<(), RefError>> {
        let name = build_register_name(&update.name);
        loop {
            let commands =
                build_commands(&name, iterate_registers(&self.handle.get_registers(), &name), receipt)?;
            let Some(commands) = commands else {
                return Ok(Err(RefError::Duplicate));
            };
            let (updates, pack) = (std::slice::from_ref(update), Some(PackData::Memory(pack.clone())));
            let results = self.update_refs_and_registers(updates, commands, true, pack).await?;
            if let Some(result) = find_final_result(results) {
                return Ok(result);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Returns false for a duplicate.
    fn add_receipt(registers: &mut BTreeMap<RefName, Value>, name: &str, request: usize, hours: u64) -> bool {
        let (name, oid) = (RefName::from_trusted(name), ObjectFormat::Sha1.to_hash_kind().null());
        let digest = RequestDigest::from_bytes(&request.to_le_bytes());
        let receipt =
            Receipt { digest, oid, tree: oid, time: SystemTime::UNIX_EPOCH + Duration::from_hours(hours) };
        let Some(commands) = build_commands(&name, registers.range(name.clone()..), receipt).unwrap() else {
            return false;
        };
        for Command { name, expected, new } in commands {
            assert_eq!(registers.remove(&name), expected);
            registers.extend(new.map(|value| (name, value)));
        }
        true
    }

    #[test]
    fn repeats_an_update_only_for_a_stale_register_of_receipts() {
        let (stale, atomic) =
            (Err(RefError::Stale { expected: None, actual: None }), Err(RefError::AtomicFailure));
        let full = Err(RefError::TooManyRefs { max_size: 1 });
        assert_eq!(find_final_result(vec![Ok(()), Ok(())]), Some(Ok(())));
        assert_eq!(find_final_result(vec![stale.clone(), atomic.clone()]), Some(stale.clone()));
        assert_eq!(find_final_result(vec![atomic.clone(), stale]), None);
        assert_eq!(find_final_result(vec![atomic, full.clone()]), Some(full));
    }

    #[test]
    fn keeps_the_newest_receipts_until_they_expire() {
        let registers = &mut BTreeMap::new();
        assert!((0..=MAX_RECEIPTS_PER_REF).all(|request| add_receipt(registers, "c", request, 0)));
        assert!(!add_receipt(registers, "c", 1, 0));
        assert!(add_receipt(registers, "c", 0, 0));

        assert!(add_receipt(registers, "b", 0, 23));
        assert!(!add_receipt(registers, "c", 0, 23));
        assert!(add_receipt(registers, "a", 0, 24));
        assert_eq!(registers.keys().map(RefName::as_str).collect::<Vec<_>>(), ["a", "b"]);
    }
}
