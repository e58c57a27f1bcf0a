//! Describes the binary layout of a type, with all its nested types and enum variants, for golden files.
//!
//! Postcard encodes neither names nor types, so two releases agree on a value only if its layout is equal. The tracer is
//! a deserializer that records which values a type asks for. It deserializes the type once for each enum variant.

use std::any::type_name;
use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs, mem};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

/// If this environment variable is set, [`LayoutTracer::assert_golden_file`] writes its file.
const UPDATE_VARIABLE: &str = "UPDATE_GOLDEN_FILES";
/// Valid for the types that validate their text, such as a partition delimiter.
const SAMPLE_TEXT: &str = "/~/";
/// Valid as an extensible value. The layout of such a value has to be traced separately.
const SAMPLE_BYTES: &[u8] = &[1; 1024];

/// Collects one line for each struct and each enum variant.
#[derive(Default)]
pub struct LayoutTracer {
    lines: BTreeSet<String>,
    /// The layout of the value that was deserialized last.
    layout: String,
    known_enums: BTreeSet<&'static str>,
    /// The variant index of each enum on the way through the current value. Later enums get their first variant.
    variant_path: Vec<u32>,
    visited_enum_count: usize,
    pending_paths: Vec<Vec<u32>>,
}

impl LayoutTracer {
    /// Adds the layout of `T`, which is the content of the message or file `name`.
    pub fn trace_type<T: DeserializeOwned>(&mut self, name: &str) -> &mut Self {
        self.pending_paths.push(Vec::new());
        while let Some(path) = self.pending_paths.pop() {
            (self.variant_path, self.visited_enum_count) = (path, 0);
            if let Err(error) = T::deserialize(&mut *self) {
                panic!(
                    "cannot trace {} with the variants {:?}: {error}",
                    type_name::<T>(),
                    self.variant_path
                );
            }
            self.lines.insert(format!("<{name}> {}", self.layout));
        }
        self
    }

    /// Panics unless `tests/golden/layouts.txt` of the tested crate has exactly the traced lines.
    pub fn assert_golden_file(&self) {
        let path = Path::new("tests/golden/layouts.txt");
        if env::var_os(UPDATE_VARIABLE).is_some() {
            fs::write(path, self.lines.iter().map(|line| format!("{line}\n")).collect::<String>()).unwrap();
        }
        let expected_lines: BTreeSet<_> =
            fs::read_to_string(path).unwrap().lines().map(String::from).collect();
        let format_line = |line| format!("{} {line}\n", if self.lines.contains(line) { '+' } else { '-' });
        let difference: String = self.lines.symmetric_difference(&expected_lines).map(format_line).collect();
        assert!(
            difference.is_empty(),
            "{path:?} differs:\n{difference}If CONTRIBUTING.md allows this change, run the test with {UPDATE_VARIABLE}=1"
        );
    }

    /// Lets `visitor` deserialize `count` values. Returns its result, and their layouts with the given field names.
    fn trace_fields<'de, V: Visitor<'de>>(
        &mut self,
        names: &[&str],
        count: usize,
        visitor: V,
    ) -> Result<(V::Value, String), Error> {
        let mut elements = Elements { tracer: self, count, layouts: Vec::new() };
        let value = visitor.visit_seq(&mut elements)?;
        let format_field = |(index, layout)| match names.get(index) {
            Some(name) => format!("{name}: {layout}"),
            None => layout,
        };
        let fields: Vec<_> = elements.layouts.into_iter().enumerate().map(format_field).collect();
        Ok((value, fields.join(", ")))
    }

    fn set_layout<T>(&mut self, layout: impl Into<String>, value: T) -> Result<T, Error> {
        self.layout = layout.into();
        Ok(value)
    }
}

macro_rules! trace_primitives {
    ($($method:ident => $layout:literal, $visit:ident($($sample:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.set_layout($layout, visitor.$visit($($sample)?)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut LayoutTracer {
    type Error = Error;

    trace_primitives! {
        deserialize_bool => "bool", visit_bool(true);
        deserialize_u8 => "u8", visit_u8(1);
        deserialize_u16 => "u16", visit_u16(1);
        deserialize_u32 => "u32", visit_u32(1);
        deserialize_u64 => "u64", visit_u64(1);
        deserialize_u128 => "u128", visit_u128(1);
        deserialize_i8 => "i8", visit_i8(1);
        deserialize_i16 => "i16", visit_i16(1);
        deserialize_i32 => "i32", visit_i32(1);
        deserialize_i64 => "i64", visit_i64(1);
        deserialize_i128 => "i128", visit_i128(1);
        deserialize_f32 => "f32", visit_f32(1.0);
        deserialize_f64 => "f64", visit_f64(1.0);
        deserialize_char => "char", visit_char('a');
        deserialize_str => "text", visit_borrowed_str(SAMPLE_TEXT);
        deserialize_string => "text", visit_borrowed_str(SAMPLE_TEXT);
        deserialize_bytes => "bytes", visit_borrowed_bytes(SAMPLE_BYTES);
        deserialize_byte_buf => "bytes", visit_borrowed_bytes(SAMPLE_BYTES);
        deserialize_unit => "()", visit_unit();
    }

    serde::forward_to_deserialize_any!(identifier ignored_any unit_struct);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("{} has no supported layout", type_name::<V::Value>())))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = visitor.visit_some(&mut *self)?;
        self.set_layout(format!("{}?", self.layout), value)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let (value, element) = self.trace_fields(&[], 1, visitor)?;
        self.set_layout(format!("[{element}]"), value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let mut elements = Elements { tracer: self, count: 2, layouts: Vec::new() };
        let value = visitor.visit_map(&mut elements)?;
        let entry = elements.layouts.join(", ");
        self.set_layout(format!("[({entry})]"), value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        let (value, fields) = self.trace_fields(&[], count, visitor)?;
        self.set_layout(format!("({fields})"), value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        field_names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, fields) = self.trace_fields(field_names, field_names.len(), visitor)?;
        self.lines.insert(format!("{name} {{ {fields} }}"));
        self.set_layout(name, value)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variant_names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.known_enums.insert(type_name::<V::Value>()) {
            let build_path = |index| [&self.variant_path[..], &[index as u32]].concat();
            self.pending_paths.extend((1..variant_names.len()).map(build_path));
        }
        self.visited_enum_count += 1;
        self.variant_path.resize(self.variant_path.len().max(self.visited_enum_count), 0);
        let index = self.variant_path[self.visited_enum_count - 1];
        let value = visitor.visit_enum(Variant { tracer: self, index })?;
        self.lines.insert(format!("{name} {index:02} {} {}", variant_names[index as usize], self.layout));
        self.set_layout(name, value)
    }
}

/// The next `count` values of a sequence, struct or map.
struct Elements<'a> {
    tracer: &'a mut LayoutTracer,
    count: usize,
    layouts: Vec<String>,
}

impl<'de> de::SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        (self.layouts.len() < self.count).then(|| de::MapAccess::next_value_seed(self, seed)).transpose()
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let value = seed.deserialize(&mut *self.tracer)?;
        self.layouts.push(mem::take(&mut self.tracer.layout));
        Ok(value)
    }
}

struct Variant<'a> {
    tracer: &'a mut LayoutTracer,
    index: u32,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.tracer.set_layout("()", ())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self.tracer, count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, fields) = self.tracer.trace_fields(names, names.len(), visitor)?;
        self.tracer.set_layout(format!("{{ {fields} }}"), value)
    }
}

#[cfg(test)]
#[allow(dead_code, reason = "the types are only traced")]
mod tests {
    use std::collections::BTreeMap;

    use serde::Deserialize;

    use super::*;

    #[derive(Deserialize)]
    enum Outer {
        Empty,
        Nested { first: Inner, second: Option<Vec<Record>> },
    }

    #[derive(Deserialize)]
    enum Inner {
        Number(u64),
        Recursive(bool, Box<Outer>),
    }

    #[derive(Deserialize)]
    struct Record {
        results: BTreeMap<String, Result<u8, i16>>,
    }

    #[test]
    fn trace_every_variant_of_nested_and_recursive_enums() {
        let expected_lines = [
            "<message> Outer",
            "Inner 00 Number u64",
            "Inner 01 Recursive (bool, Outer)",
            "Outer 00 Empty ()",
            "Outer 01 Nested { first: Inner, second: [Record]? }",
            "Record { results: [(text, Result)] }",
            "Result 00 Ok u8",
            "Result 01 Err i16",
        ];
        assert_eq!(
            Vec::from_iter(&LayoutTracer::default().trace_type::<Outer>("message").lines),
            expected_lines
        );
    }
}
