//! Walks a value before it is encoded, and refuses what its format would change without a word.

use serde::{
    Serialize, Serializer,
    de::value::Error,
    ser::{self, Error as _},
};

type Enums = [(&'static str, &'static [&'static str])];

/// Postcard knows fields and variants only by their places, so none may be left out.
#[inline]
pub(super) fn for_postcard(value: &impl Serialize, enums: &Enums) -> Result<(), String> {
    value.serialize(Vet::Postcard(enums)).map_err(|why| why.to_string())
}

/// JSON text. `serde_json` alone writes NaN and infinity as `null`, which a reader takes for "no value".
pub(crate) fn to_json(value: &impl Serialize) -> Result<String, String> {
    value.serialize(Vet::Json).map_err(|why| why.to_string())?;
    serde_json::to_string(value).map_err(|why| why.to_string())
}

#[derive(Clone, Copy)]
enum Vet<'a> {
    Postcard(&'a Enums),
    Json,
}

impl Vet<'_> {
    #[inline]
    fn number(self, number: f64) -> Result<(), Error> {
        match self {
            Self::Json if !number.is_finite() => {
                Err(Error::custom(format_args!("JSON has no number {number}")))
            }
            _ => Ok(()),
        }
    }

    /// Serde counts a skipped variant when it writes, but not when it reads.
    #[inline]
    fn variant(self, name: &str, number: u32, variant: &str) -> Result<Self, Error> {
        let Self::Postcard(enums) = self else { return Ok(self) };
        // Aliases can only move a name further back.
        let mut places = (enums.iter().filter(|(known, _)| *known == name))
            .filter_map(|(_, variants)| variants.iter().position(|known| *known == variant))
            .peekable();
        if number > 0 && places.peek().is_some() && places.all(|place| place < number as usize) {
            return Err(Error::custom(format_args!("move the skipped variants of {name} to its end")));
        }
        Ok(self)
    }

    #[inline]
    fn skipped(self, field: &str) -> Result<(), Error> {
        match self {
            Self::Postcard(_) => {
                Err(Error::custom(format_args!("remove `skip_serializing_if` from `{field}`")))
            }
            Self::Json => Ok(()),
        }
    }
}

macro_rules! harmless {
    ($($method:ident($($argument:ty),*);)*) => {$(
        #[inline]
        fn $method(self, $(_: $argument),*) -> Result<(), Error> {
            Ok(())
        }
    )*};
}

macro_rules! compound {
    ($($method:ident($($argument:ty),*);)*) => {$(
        #[inline]
        fn $method(self, $(_: $argument),*) -> Result<Self, Error> {
            Ok(self)
        }
    )*};
}

type Name = &'static str;

impl Serializer for Vet<'_> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    fn is_human_readable(&self) -> bool {
        matches!(self, Self::Json)
    }

    harmless! {
        serialize_bool(bool); serialize_char(char); serialize_str(&str); serialize_bytes(&[u8]);
        serialize_i8(i8); serialize_i16(i16); serialize_i32(i32); serialize_i64(i64); serialize_i128(i128);
        serialize_u8(u8); serialize_u16(u16); serialize_u32(u32); serialize_u64(u64); serialize_u128(u128);
        serialize_none(); serialize_unit(); serialize_unit_struct(Name);
    }

    compound! {
        serialize_seq(Option<usize>); serialize_map(Option<usize>); serialize_tuple(usize);
        serialize_tuple_struct(Name, usize); serialize_struct(Name, usize);
    }

    #[inline]
    fn serialize_f32(self, number: f32) -> Result<(), Error> {
        self.number(number.into())
    }

    #[inline]
    fn serialize_f64(self, number: f64) -> Result<(), Error> {
        self.number(number)
    }

    fn collect_str<T: std::fmt::Display + ?Sized>(self, _: &T) -> Result<(), Error> {
        Ok(())
    }

    fn serialize_some<T: Serialize + ?Sized>(self, inner: &T) -> Result<(), Error> {
        inner.serialize(self)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, inner: &T) -> Result<(), Error> {
        inner.serialize(self)
    }

    #[inline]
    fn serialize_unit_variant(self, name: Name, number: u32, variant: Name) -> Result<(), Error> {
        self.variant(name, number, variant).map(drop)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: Name,
        number: u32,
        variant: Name,
        inner: &T,
    ) -> Result<(), Error> {
        inner.serialize(self.variant(name, number, variant)?)
    }

    fn serialize_tuple_variant(
        self,
        name: Name,
        number: u32,
        variant: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.variant(name, number, variant)
    }

    fn serialize_struct_variant(
        self,
        name: Name,
        number: u32,
        variant: Name,
        _: usize,
    ) -> Result<Self, Error> {
        self.variant(name, number, variant)
    }
}

macro_rules! items {
    ($($compound:ident: $($method:ident)+;)*) => {$(
        impl ser::$compound for Vet<'_> {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, item: &T) -> Result<(), Error> {
                item.serialize(*self)
            })+

            harmless!(end(););
        }
    )*};
}

items! {
    SerializeSeq: serialize_element;
    SerializeTuple: serialize_element;
    SerializeTupleStruct: serialize_field;
    SerializeTupleVariant: serialize_field;
    SerializeMap: serialize_key serialize_value;
}

macro_rules! fields {
    ($($compound:ident)*) => {$(
        impl ser::$compound for Vet<'_> {
            type Ok = ();
            type Error = Error;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, _: Name, value: &T) -> Result<(), Error> {
                value.serialize(*self)
            }

            fn skip_field(&mut self, field: Name) -> Result<(), Error> {
                self.skipped(field)
            }

            harmless!(end(););
        }
    )*};
}

fields!(SerializeStruct SerializeStructVariant);
