//! Writes the same bytes as postcard, for the protocol's own types.
//!
//! Those are nearly all numbers. Postcard inlines a loop and a copy for each, which a node that has just woken must
//! fetch and mispredict. Here each is a call of one short function that has no loop.

use std::fmt::Display;

use serde::{Serialize, Serializer, ser};

use super::{Appender, Buffer};

/// The protocol's own types always encode. So there is no such value, and no field's writing is checked.
#[derive(Debug, thiserror::Error)]
pub(super) enum Error {}

type Result<T> = std::result::Result<T, Error>;

impl ser::Error for Error {
    fn custom<T: Display>(why: T) -> Self {
        panic!("one of the protocol's own types does not encode: {why}")
    }
}

pub(super) struct Writer<'a, B>(pub &'a mut B);

/// Seven bits to a byte, the lowest first. The eighth says that more follow.
#[inline(never)]
fn push_number(out: &mut impl Buffer, number: u64) {
    if number >> 56 != 0 || out.spare() < 8 {
        return push_long_number(out, number);
    }
    // A seventh of its bits, rounded down.
    let further = ((number | 1).ilog2() as usize * 37) >> 8;
    let bytes = split_sevens(number) | 0x8080_8080_8080_8080 & !(u64::MAX << (8 * further));
    out.push_first(bytes.to_le_bytes(), 1 + further);
}

/// For one that takes more than a word, as a client's id or a digest does, or more than the buffer has left.
#[inline(never)]
fn push_long_number(out: &mut impl Buffer, number: u64) {
    let top = (number >> 56) as u8;
    if top == 0 {
        let Ok(()) = push_otherwise(out, &number);
        return;
    }
    out.push_first((split_sevens(number << 8 >> 8) | 0x8080_8080_8080_8080).to_le_bytes(), 8);
    out.push_byte(top);
    if top >= 0x80 {
        out.push_byte(1);
    }
}

/// Gives each seven of 56 bits a byte. Each step moves the upper half of every part up, by adding a multiple of it.
#[inline]
fn split_sevens(number: u64) -> u64 {
    let halves = number + (number & !0x0fff_ffff) * 15;
    let quarters = halves + (halves & 0x0fff_c000_0fff_c000) * 3;
    quarters + (quarters & 0x3f80_3f80_3f80_3f80)
}

#[cold]
fn push_otherwise(out: &mut impl Buffer, value: &impl Serialize) -> Result<()> {
    postcard::serialize_with_flavor(value, Appender(out)).map_err(ser::Error::custom)
}

impl<B: Buffer> Writer<'_, B> {
    #[inline]
    fn number(self, number: u64) -> Result<Self> {
        push_number(self.0, number);
        Ok(self)
    }

    /// For a number that nearly always fits a byte.
    #[inline]
    fn small(self, number: u64) -> Result<Self> {
        if number < 0x80 { self.byte(number as u8) } else { self.number(number) }
    }

    #[inline]
    fn byte(self, byte: u8) -> Result<Self> {
        self.0.push_byte(byte);
        Ok(self)
    }

    #[inline]
    fn length(self, length: Option<usize>) -> Result<Self> {
        self.small(length.expect("the protocol's lists know their lengths") as u64)
    }
}

type Name = &'static str;

macro_rules! methods {
    ($this:ident -> $output:ty; $($method:ident($($argument:tt: $type:ty),*) => $body:expr;)*) => {$(
        #[inline]
        fn $method($this, $($argument: $type),*) -> Result<$output> {
            $body
        }
    )*};
}

#[inline]
fn zigzag(number: i64) -> u64 {
    (number << 1 ^ number >> 63) as u64
}

impl<B: Buffer> Serializer for Writer<'_, B> {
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
        false
    }

    methods! {
        self -> ();
        serialize_bool(value: bool) => self.byte(value.into()).map(drop);
        serialize_u8(value: u8) => self.byte(value).map(drop);
        serialize_i8(value: i8) => self.byte(value as u8).map(drop);
        serialize_u16(value: u16) => self.number(value.into()).map(drop);
        serialize_u32(value: u32) => self.small(value.into()).map(drop);
        serialize_u64(value: u64) => self.number(value).map(drop);
        serialize_i16(value: i16) => self.serialize_i64(value.into());
        serialize_i32(value: i32) => self.serialize_i64(value.into());
        serialize_i64(value: i64) => self.number(zigzag(value)).map(drop);
        serialize_u128(value: u128) => push_otherwise(self.0, &value);
        serialize_i128(value: i128) => push_otherwise(self.0, &value);
        serialize_f32(value: f32) => push_otherwise(self.0, &value);
        serialize_f64(value: f64) => push_otherwise(self.0, &value);
        serialize_char(value: char) => push_otherwise(self.0, &value);
        serialize_str(text: &str) => self.serialize_bytes(text.as_bytes());
        serialize_bytes(bytes: &[u8]) => self.small(bytes.len() as u64).map(|it| it.0.push_bytes(bytes));
        serialize_none() => self.serialize_bool(false);
        serialize_unit() => Ok(());
        serialize_unit_struct(_: Name) => Ok(());
        serialize_unit_variant(_: Name, variant: u32, _: Name) => self.serialize_u32(variant);
    }

    methods! {
        self -> Self;
        serialize_seq(length: Option<usize>) => self.length(length);
        serialize_map(length: Option<usize>) => self.length(length);
        serialize_tuple(_: usize) => Ok(self);
        serialize_tuple_struct(_: Name, _: usize) => Ok(self);
        serialize_struct(_: Name, _: usize) => Ok(self);
        serialize_tuple_variant(_: Name, variant: u32, _: Name, _: usize) => self.small(variant.into());
        serialize_struct_variant(_: Name, variant: u32, _: Name, _: usize) => self.small(variant.into());
    }

    #[inline]
    fn serialize_some<T: Serialize + ?Sized>(self, inner: &T) -> Result<()> {
        inner.serialize(self.byte(1)?)
    }

    #[inline]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, inner: &T) -> Result<()> {
        inner.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        variant: u32,
        _: Name,
        inner: &T,
    ) -> Result<()> {
        inner.serialize(self.small(variant.into())?)
    }
}

macro_rules! parts {
    ($($compound:ident: $($method:ident($($name:ty)?))+;)*) => {$(
        impl<B: Buffer> ser::$compound for Writer<'_, B> {
            type Ok = ();
            type Error = Error;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? part: &T) -> Result<()> {
                part.serialize(Writer(&mut *self.0))
            })+

            #[inline]
            fn end(self) -> Result<()> {
                Ok(())
            }
        }
    )*};
}

parts! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key() serialize_value();
    SerializeStruct: serialize_field(Name);
    SerializeStructVariant: serialize_field(Name);
}

#[cfg(test)]
pub(super) mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    #[derive(Serialize, serde::Deserialize)]
    pub(crate) enum Every {
        Unit,
        Newtype(Option<String>),
        Tuple(i8, u8, bool, char, f32, f64),
        Struct { unsigned: (u16, u32, u64, u128), signed: (i16, i32, i64, i128), map: BTreeMap<u64, ()> },
    }

    pub(crate) fn every(n: u64, bits: u64, text: &Option<String>, letter: char) -> Vec<Every> {
        vec![
            Every::Unit,
            Every::Newtype(text.clone()),
            Every::Tuple(n as i8, n as u8, n.is_multiple_of(2), letter, n as f32, n as f64),
            Every::Struct {
                unsigned: (n as u16, n as u32, n, n.into()),
                signed: (n as i16, n as i32, n as i64, (n as i64).into()),
                map: [(n, ()), (bits, ())].into(),
            },
        ]
    }

    proptest! {
        #[test]
        fn it_writes_what_postcard_writes(bits: u64, text: Option<String>, letter: char, room in 0usize..200) {
            for n in (0..64).flat_map(|shift| [bits >> shift, !(bits >> shift), 1 << shift, (1 << shift) - 1]) {
                let value = every(n, bits, &text, letter);
                let (mut large, mut small) = (Vec::with_capacity(room), smallvec::SmallVec::<[u8; 64]>::new());
                value.serialize(Writer(&mut large)).unwrap();
                value.serialize(Writer(&mut small)).unwrap();
                prop_assert_eq!(&large, &postcard::to_stdvec(&value).unwrap());
                prop_assert_eq!(&large[..], &small[..]);
            }
        }
    }
}
