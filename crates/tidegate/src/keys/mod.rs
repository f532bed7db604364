//! A message's fields as rules' keys.
//!
//! A key is text, since cells are stored under it: a string as it is, and anything else as compact JSON with
//! sorted keys. Two values of one [`KeyType`] have the same text exactly if they are equal.

mod kind;

use std::{
    hash::BuildHasher,
    mem::discriminant,
    panic::{AssertUnwindSafe, catch_unwind},
};

use rustc_hash::FxBuildHasher;
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, MapAccess, Visitor, value::Error,
};
use serde_json::Value;
use tidegate_rules::KeyType;

use self::kind::{Findings, Tracer};
use crate::{
    Message, payload,
    reflect::{self, Picked},
};

/// Each name that a struct's fields answer to, aliases too, with the position of that field.
#[derive(Clone, Debug)]
pub(crate) struct Positions(Vec<(&'static str, Option<usize>)>);

impl Positions {
    pub(crate) fn of<M: DeserializeOwned>() -> Self {
        let names = reflect::field_names::<M>();
        let numbered: Vec<_> = (0..names.len()).map(|at| identify::<M>(Field::Number(at as u64))).collect();
        let position = |name| {
            let identity = identify::<M>(Field::Name(name));
            let mut same = (0..names.len()).filter(|&at| identity.is_some() && numbered[at] == identity);
            same.next().filter(|_| same.next().is_none())
        };
        Self(names.iter().map(|&name| (name, position(name))).collect())
    }

    /// Whether the field that is written `written`, in position `at`, is the one that a rule calls `wanted`.
    fn is_same(&self, wanted: &str, written: &str, at: usize) -> bool {
        let position = |name| self.0.iter().find(|(known, _)| *known == name).map(|&(_, position)| position);
        // A field that is renamed only for writing is known by its position alone.
        let is_alias =
            || position(wanted).flatten().is_some_and(|it| position(written).unwrap_or(Some(at)) == Some(it));
        wanted == written || is_alias()
    }
}

/// Always through the type, so that a field reads the same however it was sent.
pub(crate) fn read<M: Message>(payload: &[u8], field: &str, positions: &Positions) -> Option<String> {
    let (message, _) = payload::decode::<M>(payload).ok()?;
    let mut value = match reflect::pick(&message, &|written, at| positions.is_same(field, written, at))? {
        Picked::Value(value) => value,
        Picked::Skipped => trace::<M>(field).optional.then_some(Value::Null)?,
    };
    normalize(&mut value);
    Some(match value {
        // It must differ from `None`, and from the runtime's own keys, which start with a NUL.
        Value::String(text) if text == "null" || text.starts_with('\0') => format!("\0{text}"),
        Value::String(text) => text,
        other => other.to_string(),
    })
}

fn normalize(value: &mut Value) {
    match value {
        Value::Number(number) if number.is_f64() && number.as_f64() == Some(0.0) => *value = 0.0.into(),
        Value::Array(items) => items.iter_mut().for_each(normalize),
        Value::Object(fields) => {
            fields.sort_keys();
            fields.values_mut().for_each(normalize);
        }
        _ => {}
    }
}

pub(crate) fn key_type<M: DeserializeOwned>(field: &str) -> KeyType {
    trace::<M>(field).key_type()
}

fn trace<M: DeserializeOwned>(field: &str) -> Findings {
    Findings::gather(|findings| {
        let probe = Probe { field: Field::Name(field), identity: &mut None, findings: Some(findings) };
        // A user's `Deserialize` need not expect made-up values.
        _ = catch_unwind(AssertUnwindSafe(|| M::deserialize(probe).is_ok()));
    })
}

/// Derived code reads a field's name or number into an enum, whose variant tells the fields apart.
fn identify<M: DeserializeOwned>(field: Field<'_>) -> Option<u64> {
    let mut identity = None;
    _ = M::deserialize(Probe { field, identity: &mut identity, findings: None });
    identity
}

#[derive(Clone, Copy)]
enum Field<'a> {
    Name(&'a str),
    Number(u64),
}

/// Offers a struct one field, and then fails.
struct Probe<'a> {
    field: Field<'a>,
    identity: &'a mut Option<u64>,
    findings: Option<&'a mut Findings>,
}

fn done<T>() -> Result<T, Error> {
    Err(de::Error::custom("only probing"))
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit
        unit_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

impl<'de> MapAccess<'de> for Probe<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let key = match self.field {
            Field::Name(name) => seed.deserialize(IntoDeserializer::<Error>::into_deserializer(name))?,
            Field::Number(at) => seed.deserialize(IntoDeserializer::<Error>::into_deserializer(at))?,
        };
        *self.identity = Some(FxBuildHasher.hash_one(discriminant(&key)));
        Ok(Some(key))
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        if let Some(findings) = self.findings.take() {
            seed.deserialize(Tracer(findings))?;
        }
        done()
    }
}
