//! The JSON schema of a type, found by watching what its `Deserialize` asks for. So the crates whose
//! types the API shows need no second derive.
//!
//! Each probe follows one path of fields and variants, notes what is wanted at its end, and fails.
//! No value is ever built, so types that check their input can be probed too.

use std::cell::Cell;

use serde::de::value::{Error, StrDeserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Deserializer, Visitor};
use serde_json::{Map, Value, json};

/// For a type that contains itself.
const MAX_DEPTH: usize = 16;

type Names = &'static [&'static str];

#[derive(Clone, Copy, Default, PartialEq)]
enum Shape {
    #[default]
    Anything,
    Plain(&'static str),
    Optional,
    List,
    Map,
    Struct(Names),
    Enum(Names),
    BareVariant,
}

pub(super) fn of<T: DeserializeOwned>() -> Value {
    describe(&[], &|path| {
        let found = &Cell::default();
        _ = T::deserialize(Probe { path, found });
        found.get()
    })
}

fn describe(path: &[usize], probe: &dyn Fn(&[usize]) -> Shape) -> Value {
    let inner = |step| describe(&[path, &[step]].concat(), probe);
    match probe(path) {
        _ if path.len() > MAX_DEPTH => json!({}),
        Shape::Anything | Shape::BareVariant => json!({}),
        Shape::Plain(name) => json!({ "type": name }),
        Shape::Optional => json!({ "anyOf": [inner(0), { "type": "null" }] }),
        Shape::List => json!({ "type": "array", "items": inner(0) }),
        Shape::Map => json!({ "type": "object", "additionalProperties": inner(0) }),
        Shape::Struct(names) => {
            let fields = names
                .iter()
                .enumerate()
                .map(|(step, &name)| (name.into(), inner(step)));
            json!({ "type": "object", "properties": Map::from_iter(fields) })
        }
        Shape::Enum(names) => {
            let is_bare = |&step: &usize| probe(&[path, &[step]].concat()) == Shape::BareVariant;
            let (bare, laden): (Vec<_>, Vec<_>) = (0..names.len()).partition(is_bare);
            let words = json!({ "type": "string", "enum": Vec::from_iter(bare.iter().map(|&it| names[it])) });
            let object = |step: usize| json!({ "type": "object", "properties": { names[step]: inner(step) } });
            let choices = laden
                .into_iter()
                .map(object)
                .chain((!bare.is_empty()).then_some(words));
            match &Vec::from_iter(choices)[..] {
                [only] => only.clone(),
                choices => json!({ "anyOf": choices }),
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Probe<'a> {
    path: &'a [usize],
    found: &'a Cell<Shape>,
}

/// Offers one name, and then the rest of the probe as its value.
struct Entry<'a>(&'static str, Probe<'a>);

impl Probe<'_> {
    fn end<T>(self, shape: Shape) -> Result<T, Error> {
        self.found.set(shape);
        Err(de::Error::custom(""))
    }

    fn enter(self, shape: Shape) -> Result<(usize, Self), Error> {
        match self.path {
            [step, path @ ..] => Ok((*step, Self { path, ..self })),
            [] => self.end(shape),
        }
    }
}

macro_rules! plain {
    ($($name:literal: $($method:ident)*;)*) => {$($(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
            self.end(Shape::Plain($name))
        }
    )*)*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    plain! {
        "boolean": deserialize_bool;
        "integer": deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128;
        "integer": deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128;
        "number": deserialize_f32 deserialize_f64;
        "string": deserialize_char deserialize_str deserialize_string;
        "array": deserialize_bytes deserialize_byte_buf;
    }
    serde::forward_to_deserialize_any!(unit unit_struct identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        self.end(Shape::Anything)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.enter(Shape::Optional)?.1)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.enter(Shape::List)?.1)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, _: usize, _: V) -> Result<V::Value, Error> {
        self.end(Shape::Plain("array"))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: usize,
        _: V,
    ) -> Result<V::Value, Error> {
        self.end(Shape::Plain("array"))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Entry("", self.enter(Shape::Map)?.1))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (step, rest) = self.enter(Shape::Struct(names))?;
        visitor.visit_map(Entry(names[step], rest))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (step, rest) = self.enter(Shape::Enum(names))?;
        visitor.visit_enum(Entry(names[step], rest))
    }
}

impl<'de> de::SeqAccess<'de> for Probe<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        seed.deserialize(*self).map(|_| None)
    }
}

impl<'de> de::MapAccess<'de> for Entry<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        seed.deserialize(StrDeserializer::new(self.0)).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.1)?;
        self.1.end(Shape::Anything)
    }
}

impl<'de, 'a> de::EnumAccess<'de> for Entry<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Probe<'a>), Error> {
        Ok((seed.deserialize(StrDeserializer::new(self.0))?, self.1))
    }
}

impl<'de> de::VariantAccess<'de> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.end(Shape::BareVariant)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, _: V) -> Result<V::Value, Error> {
        self.end(Shape::Plain("array"))
    }

    fn struct_variant<V: Visitor<'de>>(self, names: Names, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_struct("", names, visitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(serde::Serialize, serde::Deserialize)]
    #[serde(rename_all = "snake_case")]
    enum Sample {
        Bare,
        Laden {
            owners: Vec<candor_mail::Address>,
            node: Option<candor_replica::NodeId>,
        },
    }

    #[test]
    fn it_sees_through_variants_newtypes_and_types_that_check_their_input() {
        let fields = json!({
            "owners": { "type": "array", "items": { "type": "string" } },
            "node": { "anyOf": [{ "type": "integer" }, { "type": "null" }] },
        });
        let laden = json!({ "laden": { "type": "object", "properties": fields } });
        let choices = [
            json!({ "type": "object", "properties": laden }),
            json!({ "type": "string", "enum": ["bare"] }),
        ];
        assert_eq!(of::<Sample>(), json!({ "anyOf": choices }));
    }
}
