//! Writes the base with postcard's primitives, and collects the added fields for the table.

use postcard_core::ser as primitives;
use serde::Serialize;
use serde::ser::{self, Error};

use super::{
    ADDED_FIELD_NAME, CodecError, FieldKey, TABLE_MARKER, TableEntry, UNKNOWN_FIELDS_NAME, decode_value,
};

type Result<T = ()> = std::result::Result<T, CodecError>;

struct Encoder {
    output: Vec<u8>,
    container_count: u64,
    /// The field whose value is encoded next.
    field_key: FieldKey,
    /// Unsorted. Of two entries with one key, the later one is used.
    table: Vec<TableEntry>,
}

pub(super) fn append_value(value: &(impl Serialize + ?Sized), output: &mut Vec<u8>) -> Result {
    let start = output.len();
    let mut encoder = Encoder {
        output: std::mem::take(output),
        container_count: 0,
        field_key: FieldKey::default(),
        table: Vec::new(),
    };
    value.serialize(&mut encoder)?;
    *output = encoder.output;
    // An empty table escapes a base that starts with the marker.
    if !encoder.table.is_empty() || output[start..].starts_with(&TABLE_MARKER) {
        insert_table(encoder.table, output, start)?;
    }
    Ok(())
}

fn insert_table(mut table: Vec<TableEntry>, output: &mut Vec<u8>, offset: usize) -> Result {
    table.reverse();
    table.sort_by_key(|entry| entry.key);
    table.dedup_by_key(|entry| entry.key);
    let mut bytes = TABLE_MARKER.to_vec();
    append_value(&table, &mut bytes)?;
    output.splice(offset..offset, bytes);
    Ok(())
}

fn encode_separately(value: &(impl Serialize + ?Sized)) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    append_value(value, &mut bytes).map(|()| bytes)
}

impl Encoder {
    #[inline]
    fn begin_container(&mut self) -> Container<'_> {
        let next_key = FieldKey { container_number: self.container_count, field_index: 0 };
        self.container_count += 1;
        Container { encoder: self, next_key }
    }

    #[inline]
    fn begin_variant(&mut self, variant_index: u32) -> Container<'_> {
        let Ok(()) = primitives::try_push_discriminant(&mut self.output, variant_index);
        self.begin_container()
    }

    #[inline]
    fn begin_collection(&mut self, length: Option<usize>) -> Result<&mut Self> {
        let length = length.ok_or_else(|| CodecError::custom("the length of a collection is unknown"))?;
        let Ok(()) = primitives::try_push_length(&mut self.output, length);
        Ok(self)
    }
}

struct Container<'a> {
    encoder: &'a mut Encoder,
    next_key: FieldKey,
}

impl Container<'_> {
    #[inline]
    fn encode_field(&mut self, value: &(impl Serialize + ?Sized)) -> Result {
        self.encoder.field_key = self.next_key;
        self.next_key.field_index += 1;
        value.serialize(&mut *self.encoder)
    }
}

macro_rules! encode_primitives {
    ($($method:ident($type:ty) => $function:ident,)*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Result {
            let Ok(()) = primitives::$function(&mut self.output, value);
            Ok(())
        }
    )*};
}

impl<'a> ser::Serializer for &'a mut Encoder {
    type Ok = ();
    type Error = CodecError;
    type SerializeSeq = Self;
    type SerializeMap = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Container<'a>;
    type SerializeTupleVariant = Container<'a>;
    type SerializeStruct = Container<'a>;
    type SerializeStructVariant = Container<'a>;

    encode_primitives! {
        serialize_bool(bool) => try_push_bool,
        serialize_u8(u8) => try_push_u8,
        serialize_u16(u16) => try_push_u16,
        serialize_u32(u32) => try_push_u32,
        serialize_u64(u64) => try_push_u64,
        serialize_u128(u128) => try_push_u128,
        serialize_i8(i8) => try_push_i8,
        serialize_i16(i16) => try_push_i16,
        serialize_i32(i32) => try_push_i32,
        serialize_i64(i64) => try_push_i64,
        serialize_i128(i128) => try_push_i128,
        serialize_f32(f32) => try_push_f32,
        serialize_f64(f64) => try_push_f64,
        serialize_char(char) => try_push_char,
        serialize_str(&str) => try_push_str,
        serialize_bytes(&[u8]) => try_push_bytes,
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline]
    fn serialize_none(self) -> Result {
        let Ok(()) = primitives::try_push_option_none(&mut self.output);
        Ok(())
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        let Ok(()) = primitives::try_push_option_some(&mut self.output);
        value.serialize(self)
    }

    #[inline]
    fn serialize_unit(self) -> Result {
        self.begin_container();
        Ok(())
    }

    #[inline]
    fn serialize_unit_struct(self, name: &'static str) -> Result {
        if name == ADDED_FIELD_NAME { Ok(()) } else { self.serialize_unit() }
    }

    #[inline]
    fn serialize_unit_variant(self, _: &str, variant_index: u32, _: &str) -> Result {
        self.begin_variant(variant_index);
        Ok(())
    }

    /// Inlining resolves the match on `name` at compile time.
    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: &'static str, value: &T) -> Result {
        match name {
            ADDED_FIELD_NAME => {
                self.table.push(TableEntry { key: self.field_key, value: encode_separately(value)? });
            }
            UNKNOWN_FIELDS_NAME => {
                let entries: Vec<TableEntry> =
                    decode_value(&encode_separately(value)?).map_err(CodecError)?;
                for mut entry in entries {
                    entry.key.container_number += self.field_key.container_number;
                    self.table.push(entry);
                }
            }
            _ => return self.begin_container().encode_field(value),
        }
        Ok(())
    }

    #[inline]
    fn serialize_newtype_variant<T>(self, _: &str, variant_index: u32, _: &str, value: &T) -> Result
    where
        T: Serialize + ?Sized,
    {
        self.begin_variant(variant_index).encode_field(value)
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Self> {
        self.begin_collection(length)
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Self> {
        self.begin_collection(length)
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Self> {
        Ok(self.begin_container().encoder)
    }

    #[inline]
    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Container<'a>> {
        Ok(self.begin_container())
    }

    #[inline]
    fn serialize_struct(self, _: &str, _: usize) -> Result<Container<'a>> {
        Ok(self.begin_container())
    }

    #[inline]
    fn serialize_tuple_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Container<'a>> {
        Ok(self.begin_variant(index))
    }

    #[inline]
    fn serialize_struct_variant(self, _: &str, index: u32, _: &str, _: usize) -> Result<Container<'a>> {
        Ok(self.begin_variant(index))
    }
}

impl Encoder {
    #[inline]
    fn encode_element(&mut self, value: &(impl Serialize + ?Sized)) -> Result {
        value.serialize(self)
    }
}

/// Implements one of serde's traits for compound values, whose `$method`s all call `$encode`.
macro_rules! implement_compound {
    ($trait:ident for $type:ty: $encode:ident, $($method:ident($($name_type:ty)?)),+) => {
        impl ser::$trait for $type {
            type Ok = ();
            type Error = CodecError;

            $(
                #[inline]
                fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name_type,)? value: &T) -> Result {
                    self.$encode(value)
                }
            )+

            #[inline]
            fn end(self) -> Result {
                Ok(())
            }
        }
    };
}

implement_compound!(SerializeSeq for &mut Encoder: encode_element, serialize_element());
implement_compound!(SerializeTuple for &mut Encoder: encode_element, serialize_element());
implement_compound!(SerializeMap for &mut Encoder: encode_element, serialize_key(), serialize_value());
implement_compound!(SerializeTupleStruct for Container<'_>: encode_field, serialize_field());
implement_compound!(SerializeTupleVariant for Container<'_>: encode_field, serialize_field());
implement_compound!(SerializeStruct for Container<'_>: encode_field, serialize_field(&'static str));
implement_compound!(SerializeStructVariant for Container<'_>: encode_field, serialize_field(&'static str));
