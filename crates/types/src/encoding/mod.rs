//! The encoding of stored records, register values and peer messages. See `docs/formats.md`.
//!
//! A value is the postcard encoding of its original fields, which is called its base. If an [`added_field`] at any
//! depth differs from its default, a table of those fields precedes the base. The table identifies a field by the
//! number of its container, so a decoder can ignore entries that it does not know. Structs, tuples, enum values and
//! units are containers, and are numbered in the order in which they start in the base.

pub mod added_field;
mod decoder;
mod encoder;
#[cfg(test)]
mod tests;
mod unknown_fields;

use std::{fmt, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::unknown_fields::UnknownFields;

/// Starts a table. It is an overlong varint, so only a base that starts with a byte array can equal it.
const TABLE_MARKER: [u8; 2] = [0x80, 0];

/// The names of the newtype structs through which the field types address the encoder and the decoder.
pub const ADDED_FIELD_NAME: &str = "$added";
pub const UNKNOWN_FIELDS_NAME: &str = "$unknown";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct FieldKey {
    container_number: u64,
    field_index: u32,
}

/// A table is a sequence of entries in the order of their keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TableEntry {
    key: FieldKey,
    /// A complete encoded value, which may have a table of its own.
    value: Vec<u8>,
}

/// The error type that the serde traits require.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct CodecError(io::Error);

impl serde::de::Error for CodecError {
    #[cold]
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self(io::Error::new(io::ErrorKind::InvalidData, message.to_string()))
    }
}

impl serde::ser::Error for CodecError {
    fn custom<T: fmt::Display>(message: T) -> Self {
        serde::de::Error::custom(message)
    }
}

#[cold]
fn create_decoding_error<T>(kind: io::ErrorKind, cause: impl fmt::Display) -> io::Error {
    io::Error::new(kind, format!("cannot decode {}: {cause}", std::any::type_name::<T>()))
}

/// Appends the encoding of `value` to `output`. Equal values have equal encodings.
pub fn encode_into(value: &(impl Serialize + ?Sized), output: &mut Vec<u8>) {
    encoder::append_value(value, output).expect("every encoded type has a fixed sequence of fields");
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut output = Vec::with_capacity(128);
    encode_into(value, &mut output);
    output
}

/// Decodes a value that fills `bytes`, and skips the fields that a newer version added.
///
/// The error kind is `Unsupported` for an unknown enum variant, and otherwise `InvalidData`.
pub fn decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<T> {
    decoder::decode_exactly(bytes, &mut false).map_err(add_type_name::<T>)
}

/// Like [`decode_value`], and returns the bytes that follow the value, which must not be a unit or a `u8`.
pub fn decode_prefix<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> io::Result<(T, &'a [u8])> {
    let value = decoder::take_value(&mut bytes, &mut false).map_err(add_type_name::<T>)?;
    Ok((value, bytes))
}

/// Like [`decode_value`], for a shared value that the caller will replace. Fails with the error kind `Unsupported`
/// if it has a field of a newer version, which the replacement would lose or contradict.
pub fn decode_for_update<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let mut has_unknown_fields = false;
    let value = decoder::decode_exactly(bytes, &mut has_unknown_fields).map_err(add_type_name::<T>)?;
    if has_unknown_fields {
        let cause = "it has a field of a newer version, so only an upgraded node can change it";
        return Err(create_decoding_error::<T>(io::ErrorKind::Unsupported, cause));
    }
    Ok(value)
}

fn add_type_name<T>(CodecError(error): CodecError) -> io::Error {
    create_decoding_error::<T>(error.kind(), error)
}
