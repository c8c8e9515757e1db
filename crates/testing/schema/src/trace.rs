//! Finding out a type's shape, by letting it deserialize itself from a source that only takes notes.
//!
//! One pass sees one variant of each enum that it meets. Each enum is given its variants in turn, so repeated passes
//! see them all. The idea is that of the `serde-reflection` crate, which cannot be used here because it tells types
//! apart by their bare names, and so confuses `Signed<FetchCapability>` with `Signed<Commitment>`.

use std::{any::type_name, collections::BTreeMap};

use serde::de::{
    self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor,
    value::{Error, U32Deserializer},
};

use crate::schema::{Definition, Member, ROOTS, Schema};

/// Far more than the product of the sizes of any nest of enums that we have.
const PASSES_MAX: usize = 1_000_000;

/// Returns the shape of `T`, and adds every type that it contains to the schema. None of them may contain itself.
pub(crate) fn shape_of<T: DeserializeOwned>(schema: &mut Schema) -> String {
    let mut tracer = Tracer { schema, visits: BTreeMap::new(), shapes: Vec::new() };
    for _ in 0..PASSES_MAX {
        T::deserialize(&mut tracer).unwrap_or_else(|why| panic!("cannot trace {}: {why}", type_name::<T>()));
        let shape = tracer.pop();
        if tracer.schema.0.values().flat_map(|it| &it.members).all(|member| !member.shape.is_empty()) {
            return shape;
        }
    }
    panic!("some variants of {} were never reached", type_name::<T>())
}

struct Tracer<'a> {
    schema: &'a mut Schema,
    /// How often each enum has been met.
    visits: BTreeMap<String, usize>,
    /// A stack. Deserializing any value leaves its shape on top.
    shapes: Vec<String>,
}

impl Tracer<'_> {
    fn pop(&mut self) -> String {
        self.shapes.pop().expect("every value leaves a shape")
    }

    /// Lets `visit` read some values, and returns their shapes.
    fn collect<T>(
        &mut self,
        visit: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<(T, Vec<String>), Error> {
        let start = self.shapes.len();
        let value = visit(self)?;
        Ok((value, self.shapes.split_off(start)))
    }

    /// Leaves the shape `word`, followed by those of the values that `visit` reads.
    fn wrap<T>(&mut self, word: &str, visit: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        let (value, inner) = self.collect(visit)?;
        self.shapes.push(format!("{word} {}", inner.join(" ")));
        Ok(value)
    }

    fn define_struct<'de, V: Visitor<'de>>(
        &mut self,
        name: String,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, shapes) = self.collect(|tracer| visitor.visit_seq(Elements(tracer, fields.len())))?;
        let members = fields.iter().zip(shapes).map(|(&name, shape)| Member { name: name.into(), shape });
        self.schema.0.insert(name.clone(), Definition { is_enum: false, members: members.collect() });
        self.shapes.push(name);
        Ok(value)
    }
}

/// A name that is one word, and differs for each type.
fn name_of<T>() -> String {
    type_name::<T>().replace(' ', "").replace("assay_", "")
}

/// Numbers are 1, which more types accept than 0.
macro_rules! leaves {
    ($($method:ident $word:literal $visit:ident($($sample:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.shapes.push($word.into());
            visitor.$visit($($sample)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Tracer<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool "bool" visit_bool(true);
        deserialize_u8 "u8" visit_u8(1);
        deserialize_u16 "u16" visit_u16(1);
        deserialize_u32 "u32" visit_u32(1);
        deserialize_u64 "u64" visit_u64(1);
        deserialize_u128 "u128" visit_u128(1);
        deserialize_i8 "i8" visit_i8(1);
        deserialize_i16 "i16" visit_i16(1);
        deserialize_i32 "i32" visit_i32(1);
        deserialize_i64 "i64" visit_i64(1);
        deserialize_f32 "f32" visit_f32(1.0);
        deserialize_f64 "f64" visit_f64(1.0);
        deserialize_char "char" visit_char('1');
        deserialize_str "str" visit_str("1");
        deserialize_string "str" visit_str("1");
        deserialize_bytes "bytes" visit_bytes(&[1]);
        deserialize_byte_buf "bytes" visit_bytes(&[1]);
        deserialize_unit "unit" visit_unit();
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("postcard cannot read {}", type_name::<V::Value>())))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.wrap("option", |tracer| visitor.visit_some(tracer))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.wrap("seq", |tracer| visitor.visit_seq(Elements(tracer, 1)))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.wrap("map", |tracer| visitor.visit_map(Elements(tracer, 1)))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        let (value, mut shapes) = self.collect(|tracer| visitor.visit_seq(Elements(tracer, length)))?;
        let is_array = shapes.windows(2).all(|pair| pair[0] == pair[1]);
        shapes.truncate(if is_array { 1 } else { length });
        self.shapes.push(format!(
            "{} {length} {}",
            if is_array { "array" } else { "tuple" },
            shapes.join(" ")
        ));
        Ok(value)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.define_struct(name_of::<V::Value>(), fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = name_of::<V::Value>();
        let visits = self.visits.entry(name.clone()).and_modify(|visits| *visits += 1).or_default();
        let index = *visits % variants.len();
        let value = visitor.visit_enum(Variant {
            tracer: self,
            index,
            name: format!("{name}::{}", variants[index]),
        })?;
        let shape = self.pop();
        let untraced = variants.iter().map(|&name| Member { name: name.into(), shape: String::new() });
        let definition = self.schema.0.entry(name.clone());
        definition.or_insert_with(|| Definition { is_enum: true, members: untraced.collect() }).members
            [index]
            .shape = shape;
        self.shapes.push(name);
        Ok(value)
    }
}

/// A sequence or a map with so many elements left.
struct Elements<'a, 'b>(&'a mut Tracer<'b>, usize);

impl<'de> de::SeqAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Elements<'_, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

/// The variant whose turn it is.
struct Variant<'a, 'b> {
    tracer: &'a mut Tracer<'b>,
    index: usize,
    name: String,
}

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        let index: U32Deserializer<Error> = (self.index as u32).into_deserializer();
        Ok((seed.deserialize(index)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        de::Deserialize::deserialize(self.tracer)
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self.tracer, length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &'static [&str], visitor: V) -> Result<V::Value, Error> {
        self.tracer.define_struct(self.name, fields, visitor)
    }
}

impl Schema {
    /// Adds a type with which a message or a file begins. Roots are matched by `name`, so it must never change.
    pub fn with<T: DeserializeOwned>(mut self, name: &str) -> Self {
        let shape = shape_of::<T>(&mut self);
        self.0.entry(ROOTS.into()).or_default().members.push(Member { name: name.into(), shape });
        self
    }
}
