//! Marks a field that was added to a released type: `#[serde(with = "refquorum_types::added_field")]`.
//!
//! The field follows all earlier fields. It is encoded only if it differs from its default, so that default must
//! never change. Human-readable formats treat it as an ordinary field.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::ADDED_FIELD_NAME;

pub fn serialize<T, S>(value: &T, serializer: S) -> Result<S::Ok, S::Error>
where
    T: Serialize + Default + PartialEq,
    S: Serializer,
{
    let is_encoded = serializer.is_human_readable() || *value != T::default();
    match is_encoded {
        true => serializer.serialize_newtype_struct(ADDED_FIELD_NAME, value),
        false => serializer.serialize_unit_struct(ADDED_FIELD_NAME),
    }
}

pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
where
    T: Deserialize<'de> + Default,
    D: Deserializer<'de>,
{
    deserializer.deserialize_newtype_struct(ADDED_FIELD_NAME, FieldVisitor(PhantomData))
}

/// Accepts a newtype struct as the value of a field, and a unit as its absence.
struct FieldVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de> + Default> Visitor<'de> for FieldVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an added field")
    }

    fn visit_unit<E: Error>(self) -> Result<T, E> {
        Ok(T::default())
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, deserializer: D) -> Result<T, D::Error> {
        T::deserialize(deserializer)
    }
}
