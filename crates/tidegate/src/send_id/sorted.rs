//! Writes a value in postcard, with each map's entries in the order of their keys.
//!
//! That order is the one that `derive(Ord)` gives. So a `BTreeMap` keeps the bytes, and the id, that 0.8.0 gave it.

use postcard::{Error, Result};
use serde::{Serialize, Serializer, ser};

pub(super) fn postcard(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok(value.serialize(Sorter)?.bytes)
}

/// A value's place among those of its type.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Signed(i128),
    Unsigned(u128),
    Bytes(Vec<u8>),
    Parts(Vec<Written>),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Written {
    rank: Rank,
    bytes: Vec<u8>,
}

impl Written {
    fn leaf(rank: Rank, value: impl Serialize) -> Result<Self> {
        Ok(Self { rank, bytes: postcard::to_extend(&value, Vec::new())? })
    }

    /// Postcard writes a length before a list or a map.
    fn of_parts(parts: Vec<Self>, is_counted: bool) -> Result<Self> {
        let mut bytes = if is_counted { postcard::to_extend(&parts.len(), Vec::new())? } else { Vec::new() };
        parts.iter().for_each(|part| bytes.extend_from_slice(&part.bytes));
        Ok(Self { rank: Rank::Parts(parts), bytes })
    }
}

struct Sorter;

/// The parts so far of a list, a map, a tuple, a struct or a variant.
#[derive(Default)]
struct Parts(Vec<Written>);

impl Parts {
    fn of_variant(number: u32) -> Result<Self> {
        Ok(Self(vec![Sorter.serialize_u32(number)?]))
    }

    fn push(&mut self, part: &(impl Serialize + ?Sized)) -> Result<()> {
        self.0.push(part.serialize(Sorter)?);
        Ok(())
    }
}

macro_rules! leaves {
    ($($method:ident($value:ident: $type:ty) => $rank:expr;)*) => {$(
        fn $method(self, $value: $type) -> Result<Written> {
            Written::leaf($rank, $value)
        }
    )*};
}

impl Serializer for Sorter {
    type Ok = Written;
    type Error = Error;
    type SerializeSeq = Parts;
    type SerializeTuple = Parts;
    type SerializeTupleStruct = Parts;
    type SerializeTupleVariant = Parts;
    type SerializeMap = Parts;
    type SerializeStruct = Parts;
    type SerializeStructVariant = Parts;

    leaves! {
        serialize_bool(it: bool) => Rank::Unsigned(it.into());
        serialize_i8(it: i8) => Rank::Signed(it.into());
        serialize_i16(it: i16) => Rank::Signed(it.into());
        serialize_i32(it: i32) => Rank::Signed(it.into());
        serialize_i64(it: i64) => Rank::Signed(it.into());
        serialize_i128(it: i128) => Rank::Signed(it);
        serialize_u8(it: u8) => Rank::Unsigned(it.into());
        serialize_u16(it: u16) => Rank::Unsigned(it.into());
        serialize_u32(it: u32) => Rank::Unsigned(it.into());
        serialize_u64(it: u64) => Rank::Unsigned(it.into());
        serialize_u128(it: u128) => Rank::Unsigned(it);
        serialize_f32(it: f32) => Rank::Unsigned(it.to_bits().into());
        serialize_f64(it: f64) => Rank::Unsigned(it.to_bits().into());
        serialize_char(it: char) => Rank::Unsigned(it.into());
        serialize_str(it: &str) => Rank::Bytes(it.into());
        serialize_bytes(it: &[u8]) => Rank::Bytes(it.into());
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_none(self) -> Result<Written> {
        self.serialize_unit_variant("", 0, "")
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<Written> {
        self.serialize_newtype_variant("", 1, "", value)
    }

    fn serialize_unit(self) -> Result<Written> {
        Written::of_parts(Vec::new(), false)
    }

    fn serialize_unit_struct(self, _: &str) -> Result<Written> {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: &str, number: u32, _: &str) -> Result<Written> {
        Written::of_parts(Parts::of_variant(number)?.0, false)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<Written> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        number: u32,
        _: &str,
        value: &T,
    ) -> Result<Written> {
        let mut parts = Parts::of_variant(number)?;
        parts.push(value)?;
        Written::of_parts(parts.0, false)
    }

    fn serialize_seq(self, _: Option<usize>) -> Result<Parts> {
        Ok(Parts::default())
    }

    fn serialize_tuple(self, _: usize) -> Result<Parts> {
        Ok(Parts::default())
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Parts> {
        Ok(Parts::default())
    }

    fn serialize_tuple_variant(self, _: &str, number: u32, _: &str, _: usize) -> Result<Parts> {
        Parts::of_variant(number)
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Parts> {
        Ok(Parts::default())
    }

    fn serialize_struct(self, _: &str, _: usize) -> Result<Parts> {
        Ok(Parts::default())
    }

    fn serialize_struct_variant(self, _: &str, number: u32, _: &str, _: usize) -> Result<Parts> {
        Parts::of_variant(number)
    }
}

macro_rules! compounds {
    ($($trait:ident::$method:ident($($name:ty)?), is_counted: $is_counted:expr;)*) => {$(
        impl ser::$trait for Parts {
            type Ok = Written;
            type Error = Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? part: &T) -> Result<()> {
                self.push(part)
            }

            fn end(self) -> Result<Written> {
                Written::of_parts(self.0, $is_counted)
            }
        }
    )*};
}

compounds! {
    SerializeSeq::serialize_element(), is_counted: true;
    SerializeTuple::serialize_element(), is_counted: false;
    SerializeTupleStruct::serialize_field(), is_counted: false;
    SerializeTupleVariant::serialize_field(), is_counted: false;
    SerializeStruct::serialize_field(&'static str), is_counted: false;
    SerializeStructVariant::serialize_field(&'static str), is_counted: false;
}

impl ser::SerializeMap for Parts {
    type Ok = Written;
    type Error = Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<()> {
        self.push(key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<()> {
        let key = self.0.pop().ok_or(Error::SerdeSerCustom)?;
        self.0.push(Written::of_parts(vec![key, value.serialize(Sorter)?], false)?);
        Ok(())
    }

    fn end(mut self) -> Result<Written> {
        self.0.sort_unstable();
        Written::of_parts(self.0, true)
    }
}
