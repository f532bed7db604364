//! Looks inside users' types through serde.

use std::{
    fmt::Display,
    io::{self, Write},
};

use serde::{
    Deserializer, Serialize, Serializer,
    de::{self, DeserializeOwned, Visitor},
    ser::{self, Impossible},
};

use serde_json::{Value, ser::Formatter};

/// The names of a struct's fields. Any other type has none.
pub(crate) fn field_names<T: DeserializeOwned>() -> &'static [&'static str] {
    let mut names = &[][..];
    // The probe always fails, once it has seen what the type asks for.
    let _ = T::deserialize(Probe(&mut names));
    names
}

struct Probe<'a>(&'a mut &'static [&'static str]);

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = de::value::Error;

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Self::Error> {
        Err(de::Error::custom("only probing"))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        *self.0 = fields;
        self.deserialize_any(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Self::Error> {
        visitor.visit_newtype_struct(self)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit
        unit_struct seq tuple tuple_struct map enum identifier ignored_any
    }
}

pub(crate) enum Picked {
    Value(Value),
    /// The message left the field out.
    Skipped,
}

/// The top-level field whose name and position are `wanted`. `None` if there is none, or JSON cannot hold it.
pub(crate) fn pick(value: &impl Serialize, wanted: &dyn Fn(&str, usize) -> bool) -> Option<Picked> {
    value.serialize(Pick { wanted, at: 0, found: None }).ok()
}

/// Serializes one field of a struct and skips the others, which may be megabytes.
struct Pick<'a> {
    wanted: &'a dyn Fn(&str, usize) -> bool,
    at: usize,
    found: Option<Picked>,
}

impl Pick<'_> {
    fn is_next(&mut self, name: &str) -> bool {
        self.at += 1;
        (self.wanted)(name, self.at - 1)
    }
}

type Outcome<T = Picked> = serde_json::Result<T>;
type Never = Impossible<Picked, serde_json::Error>;

fn absent<T>() -> Outcome<T> {
    Err(ser::Error::custom("no such field"))
}

macro_rules! have_no_fields {
    ($($method:ident $(<$generic:ident>)? ($($argument:ty),*) $(-> $compound:ty)?;)*) => {
        $(fn $method $(<$generic: Serialize + ?Sized>)? (self, $(_: $argument),*) -> Outcome<$($compound)?> {
            absent()
        })*
    };
}

impl Serializer for Pick<'_> {
    type Ok = Picked;
    type Error = serde_json::Error;
    type SerializeStruct = Self;
    type SerializeSeq = Never;
    type SerializeTuple = Never;
    type SerializeTupleStruct = Never;
    type SerializeTupleVariant = Never;
    type SerializeMap = Never;
    type SerializeStructVariant = Never;

    fn serialize_struct(self, _: &'static str, _: usize) -> Outcome<Self> {
        Ok(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &'static str, inner: &T) -> Outcome {
        inner.serialize(self)
    }

    have_no_fields! {
        serialize_bool(bool); serialize_char(char); serialize_str(&str); serialize_bytes(&[u8]);
        serialize_i8(i8); serialize_i16(i16); serialize_i32(i32); serialize_i64(i64); serialize_f32(f32);
        serialize_u8(u8); serialize_u16(u16); serialize_u32(u32); serialize_u64(u64); serialize_f64(f64);
        serialize_none(); serialize_some<T>(&T); serialize_unit(); serialize_unit_struct(&'static str);
        serialize_unit_variant(&'static str, u32, &'static str);
        serialize_newtype_variant<T>(&'static str, u32, &'static str, &T);
        serialize_seq(Option<usize>) -> Never;
        serialize_map(Option<usize>) -> Never;
        serialize_tuple(usize) -> Never;
        serialize_tuple_struct(&'static str, usize) -> Never;
        serialize_tuple_variant(&'static str, u32, &'static str, usize) -> Never;
        serialize_struct_variant(&'static str, u32, &'static str, usize) -> Never;
    }
}

impl ser::SerializeStruct for Pick<'_> {
    type Ok = Picked;
    type Error = serde_json::Error;

    fn serialize_field<T: Serialize + ?Sized>(&mut self, name: &'static str, value: &T) -> Outcome<()> {
        if self.is_next(name) {
            // NaN would read as `null`.
            crate::shape::to_json(&value).map_err(<serde_json::Error as ser::Error>::custom)?;
            self.found =
                Some(Picked::Value(serde_json::to_value(value).or_else(|_| with_wide_numbers(value))?));
        }
        Ok(())
    }

    fn skip_field(&mut self, name: &'static str) -> Outcome<()> {
        if self.is_next(name) {
            self.found = Some(Picked::Skipped);
        }
        Ok(())
    }

    fn end(self) -> Outcome {
        self.found.map_or_else(absent, Ok)
    }
}

/// A [`Value`] has no number of over 64 bits, so those become text.
fn with_wide_numbers(value: &(impl Serialize + ?Sized)) -> Outcome<Value> {
    #[derive(Default)]
    struct Quoting {
        /// As a map's key is.
        is_quoted: bool,
    }

    impl Quoting {
        fn write(&self, out: &mut (impl Write + ?Sized), number: impl Display, fits: bool) -> io::Result<()> {
            if fits || self.is_quoted { write!(out, "{number}") } else { write!(out, "\"{number}\"") }
        }
    }

    impl Formatter for Quoting {
        fn write_u128<W: Write + ?Sized>(&mut self, out: &mut W, number: u128) -> io::Result<()> {
            self.write(out, number, u64::try_from(number).is_ok())
        }

        fn write_i128<W: Write + ?Sized>(&mut self, out: &mut W, number: i128) -> io::Result<()> {
            self.write(out, number, u64::try_from(number).is_ok() || i64::try_from(number).is_ok())
        }

        fn begin_string<W: Write + ?Sized>(&mut self, out: &mut W) -> io::Result<()> {
            self.is_quoted = true;
            out.write_all(b"\"")
        }

        fn end_string<W: Write + ?Sized>(&mut self, out: &mut W) -> io::Result<()> {
            self.is_quoted = false;
            out.write_all(b"\"")
        }
    }

    let mut text = serde_json::Serializer::with_formatter(Vec::new(), Quoting::default());
    value.serialize(&mut text)?;
    serde_json::from_slice(&text.into_inner())
}
