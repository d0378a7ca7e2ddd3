//! A deserializer without input, which builds a value of any type from a path through its fields and variants.

use std::any::type_name;
use std::collections::BTreeSet;

use refquorum_types::encoding::{ADDED_FIELD_NAME, UNKNOWN_FIELDS_NAME};
use serde::Deserialize;
use serde::de::value::U32Deserializer;
use serde::de::{self, DeserializeSeed, Deserializer, Visitor};
use serde_json::{Error, Result, Value};

/// The name of a struct that validates itself, that of a field, and a valid value. No path enters such a struct.
pub type FixedField = (&'static str, &'static str, Value);

/// The selection of one of `count` fields or variants.
#[derive(Clone)]
pub(crate) struct Step {
    pub type_name: &'static str,
    /// Set for a field of a variant.
    pub variant_index: Option<usize>,
    pub name: String,
    index: usize,
    count: usize,
}

#[derive(Default)]
pub(crate) struct Trace {
    /// The indexes of the first steps. Later steps select index 0.
    indexes: Vec<usize>,
    fixed_fields: Vec<FixedField>,
    /// The path of the last generated value.
    pub steps: Vec<Step>,
    /// The structs and enums of all generated values.
    pub type_names: BTreeSet<&'static str>,
}

impl Trace {
    pub fn new(fixed_fields: &[FixedField]) -> Self {
        Self { fixed_fields: fixed_fields.to_vec(), ..Self::default() }
    }

    pub fn generate_value<T: Deserialize<'static>>(&mut self) -> Result<T> {
        self.steps.clear();
        T::deserialize(Generator { trace: self, is_selected: true })
    }

    /// Continues in depth-first order. Returns `false` after the last path.
    pub fn select_next_path(&mut self) -> bool {
        let Some(depth) = self.steps.iter().rposition(|step| step.index + 1 < step.count) else {
            return false;
        };
        self.indexes = self.steps[..=depth].iter().map(|step| step.index).collect();
        self.indexes[depth] += 1;
        true
    }
}

struct Generator<'a> {
    trace: &'a mut Trace,
    /// Whether the value is on the path. Otherwise it is zero, empty, absent or the first variant.
    is_selected: bool,
}

impl<'a> Generator<'a> {
    /// Returns which of the `count` parts of a `T` is on the path. A part without an entry in `names` is named by its index.
    fn select_index<T>(&mut self, count: usize, names: &[&str]) -> Option<usize> {
        (self.is_selected && count > 0).then(|| {
            let index = self.trace.indexes.get(self.trace.steps.len()).copied().unwrap_or(0);
            let name = names.get(index).map_or_else(|| index.to_string(), |name| name.to_string());
            self.trace.steps.push(Step {
                type_name: type_name::<T>(),
                variant_index: None,
                name,
                index,
                count,
            });
            index
        })
    }

    fn create_parts(self, count: usize, selected_index: Option<usize>) -> Parts<'a> {
        Parts { trace: self.trace, indexes: 0..count, selected_index, fixed_values: Vec::new() }
    }
}

/// The selected value of each type is outside the range of the next smaller type.
macro_rules! generate_primitives {
    ($($method:ident => $visit:ident($value:expr),)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(if self.is_selected { $value } else { Default::default() })
        }
    )*};
}

impl Deserializer<'static> for Generator<'_> {
    type Error = Error;

    generate_primitives! {
        deserialize_bool => visit_bool(true),
        deserialize_u8 => visit_u8(0xc8),
        deserialize_u16 => visit_u16(1 << 8),
        deserialize_u32 => visit_u32(1 << 16),
        deserialize_u64 => visit_u64(1 << 32),
        deserialize_u128 => visit_u128(1 << 64),
        deserialize_i8 => visit_i8(-2),
        deserialize_i16 => visit_i16(-1 << 8),
        deserialize_i32 => visit_i32(-1 << 16),
        deserialize_i64 => visit_i64(-1 << 32),
        deserialize_i128 => visit_i128(-1 << 64),
        deserialize_f32 => visit_f32(1.5),
        deserialize_f64 => visit_f64(1.5),
        deserialize_char => visit_char('c'),
        deserialize_str => visit_borrowed_str("s"),
        deserialize_string => visit_borrowed_str("s"),
        deserialize_bytes => visit_borrowed_bytes(&[0xc8][..]),
        deserialize_byte_buf => visit_borrowed_bytes(&[0xc8][..]),
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value> {
        Err(de::Error::custom("the encoding is not self-describing"))
    }

    fn deserialize_identifier<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_any(visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_any(visitor)
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        if self.is_selected { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        self.trace.type_names.insert(name);
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        self.trace.type_names.insert(name);
        match name {
            ADDED_FIELD_NAME if !self.is_selected => visitor.visit_unit(),
            UNKNOWN_FIELDS_NAME => visitor.visit_bytes(&[0]),
            _ => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        let count = usize::from(self.is_selected);
        visitor.visit_seq(self.create_parts(count, Some(0)))
    }

    fn deserialize_map<V: Visitor<'static>>(mut self, visitor: V) -> Result<V::Value> {
        let index = self.select_index::<V::Value>(2, &["key", "value"]);
        visitor.visit_map(self.create_parts(index.map_or(0, |_| 2), index))
    }

    fn deserialize_tuple<V: Visitor<'static>>(mut self, length: usize, visitor: V) -> Result<V::Value> {
        let is_array = type_name::<V::Value>().starts_with('[');
        let index = self.select_index::<V::Value>(if is_array { 1 } else { length }, &[]);
        visitor.visit_seq(self.create_parts(length, index))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.trace.type_names.insert(name);
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        mut self,
        name: &'static str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.trace.type_names.insert(name);
        let find_value = |field: &&str| {
            self.trace
                .fixed_fields
                .iter()
                .find(|fixed| (fixed.0, fixed.1) == (name, *field))
                .map(|fixed| fixed.2.clone())
        };
        let fixed_values: Vec<_> = fields.iter().map(find_value).collect();
        self.is_selected &= fixed_values.iter().all(Option::is_none);
        let index = self.select_index::<V::Value>(fields.len(), fields);
        visitor.visit_seq(Parts { fixed_values, ..self.create_parts(fields.len(), index) })
    }

    fn deserialize_enum<V: Visitor<'static>>(
        mut self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.trace.type_names.insert(name);
        let index = self.select_index::<V::Value>(variants.len(), variants).unwrap_or(0);
        visitor.visit_enum(Variant { generator: self, index })
    }
}

struct Variant<'a> {
    generator: Generator<'a>,
    index: usize,
}

impl Variant<'_> {
    fn visit_fields<V: Visitor<'static>>(
        mut self,
        count: usize,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        let index = self.generator.select_index::<V::Value>(count, names);
        if let (Some(_), Some(step)) = (index, self.generator.trace.steps.last_mut()) {
            step.variant_index = Some(self.index);
        }
        visitor.visit_seq(self.generator.create_parts(count, index))
    }
}

impl de::EnumAccess<'static> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.index as u32))?, self))
    }
}

impl de::VariantAccess<'static> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.generator)
    }

    fn tuple_variant<V: Visitor<'static>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.visit_fields(length, &[], visitor)
    }

    fn struct_variant<V: Visitor<'static>>(self, fields: &[&str], visitor: V) -> Result<V::Value> {
        self.visit_fields(fields.len(), fields, visitor)
    }
}

/// The fields of a struct or variant, the elements of a sequence or tuple, or the key and the value of a map.
struct Parts<'a> {
    trace: &'a mut Trace,
    indexes: std::ops::Range<usize>,
    selected_index: Option<usize>,
    fixed_values: Vec<Option<Value>>,
}

impl de::SeqAccess<'static> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(index) = self.indexes.next() else { return Ok(None) };
        let is_selected = self.selected_index == Some(index);
        match self.fixed_values.get_mut(index).and_then(Option::take) {
            Some(value) => seed.deserialize(value).map(Some),
            None => seed.deserialize(Generator { trace: self.trace, is_selected }).map(Some),
        }
    }
}

impl de::MapAccess<'static> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value> {
        Ok(de::SeqAccess::next_element_seed(self, seed)?.expect("a value follows each key"))
    }
}
