//! Finds which values a field can have, by reading made-up ones into it and noting what it asks for.

use std::any::type_name;

use serde::de::{
    self, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess, SeqAccess, VariantAccess,
    Visitor, value::Error,
};
use tidegate_rules::KeyType;

/// A recursive type is followed this far.
const DEPTH_MAX: usize = 8;
const TEXT: &str = "text";

/// What some runs have found. Options and newtypes leave no words, since a key does not show them.
#[derive(Default)]
pub(super) struct Findings {
    words: Vec<String>,
    /// Of the field itself, if it is an enum.
    variants: Option<&'static [&'static str]>,
    pub optional: bool,
    unordered: bool,
    depth: usize,
    /// The variant that each enum takes in this run, and the most that any has.
    choice: usize,
    choices: usize,
}

impl Findings {
    /// `read` gives the field's type to a [`Tracer`]. It is run for each variant of the enums inside.
    pub(super) fn gather(read: impl Fn(&mut Self)) -> Self {
        let mut first = Self::default();
        read(&mut first);
        for choice in 1..first.choices {
            let mut next = Self { choice, ..Self::default() };
            read(&mut next);
            first.unordered |= next.unordered;
        }
        first
    }

    pub(super) fn key_type(self) -> KeyType {
        match (self.variants, self.words.join(" ")) {
            _ if self.unordered => KeyType::Unordered,
            (Some(names), _) => KeyType::Variants(names),
            (None, words) if words == TEXT => KeyType::Text,
            (None, words) => KeyType::Other(words),
        }
    }
}

pub(super) struct Tracer<'a>(pub &'a mut Findings);

impl<'a> Tracer<'a> {
    fn note(self, words: impl Into<String>) -> Self {
        self.0.words.push(words.into());
        self
    }

    fn inner<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.deeper(|tracer| seed.deserialize(tracer))
    }

    fn deeper<T>(&mut self, read: impl FnOnce(Tracer<'_>) -> Result<T, Error>) -> Result<T, Error> {
        if self.0.depth == DEPTH_MAX {
            return Err(de::Error::custom("too deep"));
        }
        self.0.depth += 1;
        read(Tracer(self.0)).inspect(|_| self.0.depth -= 1)
    }

    fn items(self, left: usize) -> Items<'a> {
        Items { tracer: self, left }
    }
}

macro_rules! leaves {
    ($($($method:ident)+ => $words:expr, $visit:ident($($sample:expr)?);)*) => {$(
        leaves!(@each $words, $visit, ($($sample)?), $($method)+);
    )*};
    (@each $words:expr, $visit:ident, $sample:tt, $($method:ident)+) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.note($words);
            visitor.$visit $sample
        }
    )+};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    leaves! {
        deserialize_bool => "true or false", visit_bool(true);
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128 deserialize_u8
            deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128 => "a whole number", visit_u8(1);
        deserialize_f32 => "an f32", visit_f32(1.0);
        deserialize_f64 => "an f64", visit_f64(1.0);
        deserialize_char deserialize_str deserialize_string deserialize_identifier => TEXT, visit_str("1");
        deserialize_bytes deserialize_byte_buf => "a list of a whole number", visit_bytes(&[1]);
        deserialize_unit deserialize_ignored_any => "nothing", visit_unit();
    }

    /// It does not say what it takes, so it is like no other type.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.note(type_name::<V::Value>());
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.0.optional |= self.0.words.is_empty();
        self.deeper(|tracer| visitor.visit_some(tracer))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    /// Serde calls every collection a sequence, so only its name tells a set from a list.
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let name = type_name::<V::Value>().split('<').next().unwrap_or_default();
        let is_sorted = name.ends_with("BTreeSet");
        self.0.unordered |= !is_sorted && (name.ends_with("Set") || name.ends_with("Heap"));
        visitor.visit_seq(self.note(if is_sorted { "a sorted set of" } else { "a list of" }).items(1))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.note(format!("{len} values:")).items(len))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.note("a map of").items(1))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.note(format!("the fields {}:", fields.join(", "))).items(fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.0.words.is_empty() {
            self.0.variants = Some(variants);
        }
        self.0.choices = self.0.choices.max(variants.len());
        let chosen = variants.get(self.0.choice).or(variants.last()).copied().unwrap_or_default();
        visitor.visit_enum(Variant(self.note(format!("one of {}", variants.join(", "))), chosen))
    }
}

struct Items<'a> {
    tracer: Tracer<'a>,
    left: usize,
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        self.tracer.inner(seed).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.tracer.inner(seed)
    }
}

struct Variant<'a>(Tracer<'a>, &'static str);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Tracer<'a>), Error> {
        Ok((seed.deserialize(IntoDeserializer::<Error>::into_deserializer(self.1))?, self.0))
    }
}

impl<'de> VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(mut self, seed: S) -> Result<S::Value, Error> {
        self.inner(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}
