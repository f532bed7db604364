//! Reads what postcard writes, for the protocol's own types.
//!
//! Postcard inlines a loop and three ways to fail for each number. Here a number that cannot be read counts as zero,
//! and only leaves a mark that is looked at before a list's next item, and once the whole value is read.

use std::slice;

use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeSeed, IntoDeserializer, Visitor},
};

/// It has no size, so that a number and its failure are returned in registers.
#[derive(Debug, thiserror::Error)]
#[error("malformed bytes")]
pub struct Error;

type Result<T> = std::result::Result<T, Error>;

impl de::Error for Error {
    fn custom<T>(_: T) -> Self {
        Self
    }
}

pub struct Reader<'a> {
    rest: slice::Iter<'a, u8>,
    has_failed: bool,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes.iter(), has_failed: false }
    }

    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.rest.as_slice()
    }

    #[inline]
    pub fn read<T: Deserialize<'a>>(&mut self) -> postcard::Result<T> {
        match T::deserialize(&mut *self) {
            Ok(value) if !self.has_failed => Ok(value),
            _ => Err(postcard::Error::DeserializeBadEncoding),
        }
    }

    /// Likewise to the end of a list, which spares a large value some moves.
    #[inline]
    pub fn read_into<'l, T: Deserialize<'a>>(&mut self, list: &'l mut Vec<T>) -> Option<&'l mut T> {
        list.push(T::deserialize(&mut *self).ok()?);
        list.pop_if(|_| self.has_failed).map_or(list.last_mut(), |_| None)
    }

    #[cold]
    fn fail(&mut self) -> u64 {
        (self.rest, self.has_failed) = ([].iter(), true);
        0
    }

    #[inline]
    fn byte(&mut self) -> u8 {
        self.rest.next().copied().unwrap_or_else(|| self.fail() as u8)
    }

    /// Seven bits to a byte, the lowest first. The eighth says that more follow.
    #[inline(never)]
    fn number(&mut self) -> u64 {
        let Some(word) = self.rest().first_chunk().map(|word| u64::from_le_bytes(*word)) else {
            return self.number_by_bytes();
        };
        let ends = !word & 0x8080_8080_8080_8080;
        if ends == 0 {
            return self.long_number(word);
        }
        self.rest = self.rest()[ends.trailing_zeros() as usize / 8 + 1..].iter();
        join_sevens(word & (ends ^ (ends - 1)))
    }

    /// One that goes on after this word, as a client's id or a digest does.
    #[inline(never)]
    fn long_number(&mut self, word: u64) -> u64 {
        let (top, rest) = match self.rest()[8..] {
            [ninth @ ..0x80, ref rest @ ..] => (ninth, rest),
            [ninth, tenth @ ..2, ref rest @ ..] => (ninth & 0x7f | tenth << 7, rest),
            _ => return self.fail(),
        };
        self.rest = rest.iter();
        join_sevens(word) | u64::from(top) << 56
    }

    #[inline(never)]
    fn number_by_bytes(&mut self) -> u64 {
        let mut number = 0;
        for (at, &byte) in self.rest().iter().take(10).enumerate() {
            number |= u64::from(byte & 0x7f) << (7 * at);
            if byte < 0x80 && (at < 9 || byte < 2) {
                self.rest = self.rest()[at + 1..].iter();
                return number;
            }
        }
        self.fail()
    }

    /// For a number that nearly always fits a byte.
    #[inline]
    fn small(&mut self) -> u32 {
        let mut rest = self.rest.clone();
        match rest.next() {
            Some(&byte @ ..0x80) => {
                self.rest = rest;
                byte.into()
            }
            _ => self.not_small(),
        }
    }

    #[inline(never)]
    fn not_small(&mut self) -> u32 {
        u32::try_from(self.number()).unwrap_or_else(|_| self.fail() as u32)
    }

    #[inline]
    fn flag(&mut self) -> bool {
        match self.byte() {
            byte @ ..2 => byte == 1,
            _ => self.fail() == 1,
        }
    }

    /// Of a list, whose items each take a byte at least.
    #[inline]
    fn length(&mut self) -> usize {
        let length = self.small() as usize;
        if length <= self.rest.len() { length } else { self.fail() as usize }
    }

    #[inline]
    fn bytes(&mut self) -> &'a [u8] {
        let length = self.small() as usize;
        let Some((bytes, rest)) = self.rest().split_at_checked(length) else {
            self.fail();
            return &[];
        };
        self.rest = rest.iter();
        bytes
    }

    #[cold]
    fn otherwise<T: Deserialize<'a>>(&mut self) -> Result<T> {
        let (value, rest) = postcard::take_from_bytes(self.rest()).map_err(|_| Error)?;
        self.rest = rest.iter();
        Ok(value)
    }

    #[inline]
    fn items(&mut self) -> Items<'_, 'a> {
        Items { left: self.length(), reader: self }
    }
}

type Name = &'static str;

/// The low seven bits of each byte, the first byte's lowest.
#[inline]
fn join_sevens(bytes: u64) -> u64 {
    let quarters = bytes & 0x007f_007f_007f_007f | (bytes & 0x7f00_7f00_7f00_7f00) >> 1;
    let halves = quarters & 0x0000_3fff_0000_3fff | (quarters & 0x3fff_0000_3fff_0000) >> 2;
    halves & 0x0fff_ffff | (halves & 0x0fff_ffff_0000_0000) >> 4
}

#[inline]
fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

macro_rules! methods {
    ($this:ident, $visitor:ident; $($method:ident($($argument:tt: $type:ty),*) => $body:expr;)*) => {$(
        #[inline]
        fn $method<V: Visitor<'a>>($this, $($argument: $type,)* $visitor: V) -> Result<V::Value> {
            $body
        }
    )*};
}

impl<'a> Deserializer<'a> for &mut Reader<'a> {
    type Error = Error;

    fn is_human_readable(&self) -> bool {
        false
    }

    methods! {
        self, visitor;
        deserialize_bool() => visitor.visit_bool(self.flag());
        deserialize_u8() => visitor.visit_u8(self.byte());
        deserialize_i8() => visitor.visit_i8(self.byte() as i8);
        deserialize_u32() => visitor.visit_u32(self.small());
        deserialize_u64() => visitor.visit_u64(self.number());
        deserialize_i64() => visitor.visit_i64(unzigzag(self.number()));
        deserialize_u16() => visitor.visit_u16(self.otherwise()?);
        deserialize_i16() => visitor.visit_i16(self.otherwise()?);
        deserialize_i32() => visitor.visit_i32(self.otherwise()?);
        deserialize_u128() => visitor.visit_u128(self.otherwise()?);
        deserialize_i128() => visitor.visit_i128(self.otherwise()?);
        deserialize_f32() => visitor.visit_f32(self.otherwise()?);
        deserialize_f64() => visitor.visit_f64(self.otherwise()?);
        deserialize_char() => visitor.visit_char(self.otherwise()?);
        deserialize_str() => visitor.visit_borrowed_str(self.otherwise()?);
        deserialize_string() => self.deserialize_str(visitor);
        deserialize_bytes() => visitor.visit_borrowed_bytes(self.bytes());
        deserialize_byte_buf() => self.deserialize_bytes(visitor);
        deserialize_option() => if self.flag() { visitor.visit_some(self) } else { visitor.visit_none() };
        deserialize_unit() => visitor.visit_unit();
        deserialize_unit_struct(_: Name) => visitor.visit_unit();
        deserialize_newtype_struct(_: Name) => visitor.visit_newtype_struct(self);
        deserialize_seq() => visitor.visit_seq(self.items());
        deserialize_map() => visitor.visit_map(self.items());
        deserialize_tuple(_: usize) => visitor.visit_seq(Fields(self));
        deserialize_tuple_struct(_: Name, _: usize) => visitor.visit_seq(Fields(self));
        deserialize_struct(_: Name, _: &'static [Name]) => visitor.visit_seq(Fields(self));
        deserialize_enum(_: Name, _: &'static [Name]) => visitor.visit_enum(self);
    }

    methods! {
        self, _visitor;
        deserialize_any() => Err(Error);
        deserialize_identifier() => Err(Error);
        deserialize_ignored_any() => Err(Error);
    }
}

/// Of a struct or a tuple. They are not counted, since its visitor asks for just those that it has.
struct Fields<'r, 'a>(&'r mut Reader<'a>);

impl<'a> de::SeqAccess<'a> for Fields<'_, 'a> {
    type Error = Error;

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'a>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        seed.deserialize(&mut *self.0).map(Some)
    }

    #[inline(always)]
    fn next_element<T: Deserialize<'a>>(&mut self) -> Result<Option<T>> {
        T::deserialize(&mut *self.0).map(Some)
    }
}

/// Of a list or a map.
struct Items<'r, 'a> {
    reader: &'r mut Reader<'a>,
    left: usize,
}

impl<'a> de::SeqAccess<'a> for Items<'_, 'a> {
    type Error = Error;

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'a>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        if self.reader.has_failed {
            return Err(Error);
        }
        self.left = left;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'a> de::MapAccess<'a> for Items<'_, 'a> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'a>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'a>>(&mut self, seed: T) -> Result<T::Value> {
        seed.deserialize(&mut *self.reader)
    }
}

impl<'a> de::EnumAccess<'a> for &mut Reader<'a> {
    type Error = Error;
    type Variant = Self;

    #[inline]
    fn variant_seed<T: DeserializeSeed<'a>>(self, seed: T) -> Result<(T::Value, Self)> {
        Ok((seed.deserialize(self.small().into_deserializer())?, self))
    }
}

impl<'a> de::VariantAccess<'a> for &mut Reader<'a> {
    type Error = Error;

    #[inline]
    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'a>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    methods! {
        self, visitor;
        tuple_variant(_: usize) => visitor.visit_seq(Fields(self));
        struct_variant(_: &'static [Name]) => visitor.visit_seq(Fields(self));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec::writer::tests::{Every, every};

    proptest! {
        #[test]
        fn it_reads_what_postcard_writes_and_no_part_of_it(bits: u64, text: Option<String>, letter: char) {
            for n in (0..64).map(|shift| bits >> shift) {
                let bytes = postcard::to_stdvec(&every(n, bits, &text, letter)).unwrap();
                let mut reader = Reader::new(&bytes);
                prop_assert_eq!(&postcard::to_stdvec(&reader.read::<Vec<Every>>().unwrap()).unwrap(), &bytes);
                prop_assert!(reader.rest().is_empty());
                prop_assert!(Reader::new(&bytes[..n as usize % bytes.len()]).read::<Vec<Every>>().is_err());
            }
        }

        #[test]
        fn it_makes_of_junk_what_postcard_does(
            bytes in prop::collection::vec(prop_oneof![0u8..3, 0x7f_u8..0x82, Just(0xff)], 0..24),
        ) {
            type Numbers = (u64, Option<i64>, bool, Vec<u64>);
            prop_assert_eq!(Reader::new(&bytes).read::<Numbers>().ok(), postcard::from_bytes(&bytes).ok());
        }
    }

    #[test]
    fn a_list_cannot_claim_more_items_than_there_are_bytes() {
        assert!(Reader::new(&[0xff, 0xff, 0xff, 0x7f, 1, 2]).read::<Vec<u64>>().is_err());
    }
}
