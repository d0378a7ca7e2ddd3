//! Carries the fields of a newer version through a node that does not know them.

use std::fmt;

use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{TableEntry, UNKNOWN_FIELDS_NAME, decode_value};

/// As the last field of a struct, retains the unknown fields of that struct and of everything in it, so that it is
/// encoded to the bytes that it was decoded from. It has no bytes of its own, and added fields are inserted before it.
///
/// The retained fields are identified by position. A struct that has any must therefore not be modified, which
/// [`decode_for_update`](super::decode_for_update) checks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnknownFields(
    /// The container numbers are relative to that of the struct.
    Vec<TableEntry>,
);

impl Serialize for UnknownFields {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_newtype_struct(UNKNOWN_FIELDS_NAME, &self.0)
    }
}

impl<'de> Deserialize<'de> for UnknownFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(UNKNOWN_FIELDS_NAME, TableVisitor)
    }
}

struct TableVisitor;

impl Visitor<'_> for TableVisitor {
    type Value = UnknownFields;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an encoded table of fields")
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<UnknownFields, E> {
        decode_value(bytes).map(UnknownFields).map_err(E::custom)
    }
}
