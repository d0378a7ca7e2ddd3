//! Reads the base with postcard's primitives, and the added fields from the table.

use std::io;

use postcard_core::de::flavors::Slice;
use postcard_core::de::{self as primitives, Flavor};
use serde::Deserialize;
use serde::de::value::U32Deserializer;
use serde::de::{self, DeserializeSeed, Error, Visitor};

use super::{ADDED_FIELD_NAME, CodecError, FieldKey, TABLE_MARKER, UNKNOWN_FIELDS_NAME, encode_value};

type Result<T> = std::result::Result<T, CodecError>;

struct Decoder<'de> {
    input: Slice<'de>,
    container_count: u64,
    /// The field whose value is decoded next.
    field_key: FieldKey,
    table: Vec<BorrowedEntry<'de>>,
}

/// A [`TableEntry`](super::TableEntry) in the input.
#[derive(Deserialize)]
struct BorrowedEntry<'a> {
    key: FieldKey,
    value: &'a [u8],
    /// Set once the field has been decoded, unless it contains an unknown field.
    #[serde(skip)]
    is_known: bool,
}

/// Decodes the value at the start of `input`, and advances `input` past it.
#[inline]
pub(super) fn take_value<'de, T: Deserialize<'de>>(
    input: &mut &'de [u8],
    has_unknown_fields: &mut bool,
) -> Result<T> {
    run_decoder(input, has_unknown_fields, |decoder| T::deserialize(decoder))
}

#[inline]
pub(super) fn decode_exactly<'de, T: Deserialize<'de>>(
    mut input: &'de [u8],
    has_unknown_fields: &mut bool,
) -> Result<T> {
    let value = take_value(&mut input, has_unknown_fields)?;
    check_end(input).map(|()| value)
}

#[inline]
fn check_end(remainder: &[u8]) -> Result<()> {
    match remainder.len() {
        0 => Ok(()),
        length => Err(CodecError::custom(format_args!("{length} bytes follow the value"))),
    }
}

#[inline]
fn run_decoder<'de, T>(
    input: &mut &'de [u8],
    has_unknown_fields: &mut bool,
    decode_base: impl FnOnce(&mut Decoder<'de>) -> Result<T>,
) -> Result<T> {
    let mut decoder = match input.strip_prefix(&TABLE_MARKER) {
        Some(input) => Decoder::from_table(input)?,
        None => Decoder::from_base(input),
    };
    let result = decode_base(&mut decoder);
    *has_unknown_fields = decoder.table.iter().any(|entry| !entry.is_known);
    let Ok(remainder) = decoder.input.finalize();
    *input = remainder;
    result
}

impl<'de> Decoder<'de> {
    #[inline]
    fn from_base(input: &'de [u8]) -> Self {
        Self {
            input: Slice::new(input),
            container_count: 0,
            field_key: FieldKey::default(),
            table: Vec::new(),
        }
    }

    fn from_table(input: &'de [u8]) -> Result<Self> {
        let mut decoder = Self::from_base(input);
        let table = Vec::<BorrowedEntry<'de>>::deserialize(&mut decoder)?;
        if !table.is_sorted_by(|first, second| first.key < second.key) {
            return Err(CodecError::custom("the table of added fields is not sorted"));
        }
        Ok(Self { table, container_count: 0, ..decoder })
    }

    /// Returns the key of the container's first field.
    #[inline]
    fn begin_container(&mut self) -> FieldKey {
        self.container_count += 1;
        FieldKey { container_number: self.container_count - 1, field_index: 0 }
    }

    #[inline]
    fn visit_fields<V: Visitor<'de>>(&mut self, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Fields { next_key: self.begin_container(), decoder: self })
    }

    #[inline]
    fn begin_collection(&mut self) -> Result<Elements<'_, 'de>> {
        let remaining_count = primitives::try_take_length(&mut self.input).map_err(CodecError::custom)?;
        Ok(Elements { decoder: self, remaining_count })
    }

    fn visit_added_field<V: Visitor<'de>>(&mut self, visitor: V) -> Result<V::Value> {
        let Ok(index) = self.table.binary_search_by_key(&self.field_key, |entry| entry.key) else {
            return visitor.visit_unit();
        };
        let (mut input, mut has_unknown_fields) = (self.table[index].value, false);
        let value = run_decoder(&mut input, &mut has_unknown_fields, |decoder| {
            visitor.visit_newtype_struct(decoder)
        })?;
        self.table[index].is_known = !has_unknown_fields;
        check_end(input).map(|()| value)
    }

    /// Returns the encoded table of the unknown fields in the current container and in those that it contains.
    fn encode_unknown_fields(&self) -> Vec<u8> {
        let first_number = self.field_key.container_number;
        let [start, end] = [first_number, self.container_count]
            .map(|number| self.table.partition_point(|entry| entry.key.container_number < number));
        let entries = self.table[start..end].iter().filter(|entry| !entry.is_known).map(|entry| {
            (
                FieldKey { container_number: entry.key.container_number - first_number, ..entry.key },
                entry.value,
            )
        });
        encode_value(&entries.collect::<Vec<_>>())
    }
}

macro_rules! decode_primitives {
    ($($method:ident => $visit:ident($function:ident),)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(primitives::$function(&mut self.input).map_err(CodecError::custom)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Decoder<'de> {
    type Error = CodecError;

    decode_primitives! {
        deserialize_bool => visit_bool(try_take_bool),
        deserialize_u8 => visit_u8(try_take_u8),
        deserialize_u16 => visit_u16(try_take_u16),
        deserialize_u32 => visit_u32(try_take_u32),
        deserialize_u64 => visit_u64(try_take_u64),
        deserialize_u128 => visit_u128(try_take_u128),
        deserialize_i8 => visit_i8(try_take_i8),
        deserialize_i16 => visit_i16(try_take_i16),
        deserialize_i32 => visit_i32(try_take_i32),
        deserialize_i64 => visit_i64(try_take_i64),
        deserialize_i128 => visit_i128(try_take_i128),
        deserialize_f32 => visit_f32(try_take_f32),
        deserialize_f64 => visit_f64(try_take_f64),
        deserialize_char => visit_char(try_take_char),
        deserialize_str => visit_borrowed_str(try_take_str),
        deserialize_string => visit_borrowed_str(try_take_str),
        deserialize_bytes => visit_borrowed_bytes(try_take_bytes),
        deserialize_byte_buf => visit_borrowed_bytes(try_take_bytes),
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(CodecError::custom("the encoding is not self-describing"))
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match primitives::try_take_option_discrim(&mut self.input).map_err(CodecError::custom)? {
            true => visitor.visit_some(self),
            false => visitor.visit_none(),
        }
    }

    #[inline]
    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.begin_container();
        visitor.visit_unit()
    }

    #[inline]
    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        self.deserialize_unit(visitor)
    }

    /// Inlining resolves the match on `name` at compile time.
    #[inline(always)]
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Result<V::Value> {
        match name {
            ADDED_FIELD_NAME => self.visit_added_field(visitor),
            UNKNOWN_FIELDS_NAME => visitor.visit_bytes(&self.encode_unknown_fields()),
            _ => {
                self.field_key = self.begin_container();
                visitor.visit_newtype_struct(self)
            }
        }
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self.begin_collection()?)
    }

    #[inline]
    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_map(self.begin_collection()?)
    }

    #[inline]
    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.begin_container();
        visitor.visit_seq(Elements { decoder: self, remaining_count: length })
    }

    #[inline]
    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, _: usize, visitor: V) -> Result<V::Value> {
        self.visit_fields(visitor)
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        self.visit_fields(visitor)
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_enum(self)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Decoder<'de> {
    type Error = CodecError;
    type Variant = Self;

    #[inline]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let index = primitives::try_take_discriminant(&mut self.input).map_err(CodecError::custom)?;
        match seed.deserialize(U32Deserializer::<CodecError>::new(index)) {
            Ok(variant) => Ok((variant, self)),
            Err(_) => Err(create_variant_error(index)),
        }
    }
}

#[cold]
fn create_variant_error(variant_index: u32) -> CodecError {
    let message = format!("variant_index={variant_index} is unknown to this version");
    CodecError(io::Error::new(io::ErrorKind::Unsupported, message))
}

impl<'de> de::VariantAccess<'de> for &mut Decoder<'de> {
    type Error = CodecError;

    #[inline]
    fn unit_variant(self) -> Result<()> {
        self.begin_container();
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        self.field_key = self.begin_container();
        seed.deserialize(self)
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        self.visit_fields(visitor)
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        self.visit_fields(visitor)
    }
}

/// The fields of a struct or variant. The visitor knows their number.
struct Fields<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    next_key: FieldKey,
}

impl<'de> de::SeqAccess<'de> for Fields<'_, 'de> {
    type Error = CodecError;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.decoder.field_key = self.next_key;
        self.next_key.field_index += 1;
        seed.deserialize(&mut *self.decoder).map(Some)
    }
}

/// The elements of a sequence or tuple, or the entries of a map.
struct Elements<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    remaining_count: usize,
}

impl<'de> de::SeqAccess<'de> for Elements<'_, 'de> {
    type Error = CodecError;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        self.remaining_count -= 1;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    /// The length of the input bounds the allocation for an invalid count.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        self.decoder.input.size_hint().map(|length| length.min(self.remaining_count))
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, 'de> {
    type Error = CodecError;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.decoder)
    }
}
