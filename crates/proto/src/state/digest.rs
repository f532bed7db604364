//! A hash of all that a snapshot would hold, whatever the order of its hash maps.
//!
//! It follows `Serialize`, so a new table or field is covered without being listed here.

use std::{fmt, hash::Hasher};

use rustc_hash::FxHasher;
use serde::{
    Serialize, Serializer,
    ser::{self, SerializeMap},
};

use super::Window;

/// Numbers of which only the order matters. They are never undone, so replicas may differ in them.
const UNSHARED: [(&str, &str); 3] = [("State", "counter"), ("Pending", "arrival"), ("Unsettled", "order")];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    pub hash: u64,
    /// How many numbers and strings went into it.
    pub values: u64,
    /// The length of those strings.
    pub bytes: u64,
}

/// The digest of each field of a struct.
pub(super) fn of_fields(value: &impl Serialize) -> Vec<(&'static str, Digest)> {
    let mut digester = Digester { fields: Some(Vec::new()), ..Digester::default() };
    digester.add(value);
    digester.fields.unwrap_or_default()
}

pub(super) fn of(value: &(impl Serialize + ?Sized)) -> Digest {
    let mut digester = Digester::default();
    digester.add(value);
    Digest { hash: digester.hasher.finish(), values: digester.values, bytes: digester.bytes }
}

#[derive(Default)]
struct Digester {
    hasher: FxHasher,
    values: u64,
    bytes: u64,
    fields: Option<Vec<(&'static str, Digest)>>,
}

impl Digester {
    fn add(&mut self, value: &(impl Serialize + ?Sized)) {
        value.serialize(self).expect("the protocol's own types always encode");
    }

    fn number(&mut self, number: u64) -> fmt::Result {
        // The hasher stays at zero for as long as it is given zeros.
        self.hasher.write_u64(!number);
        self.values += 1;
        Ok(())
    }

    fn open(&mut self, name: &'static str, number: u64) -> Result<Parts<'_>, fmt::Error> {
        self.number(number)?;
        Ok(Parts { of: self, name })
    }
}

macro_rules! numbers {
    ($($method:ident: $type:ty,)*) => {
        $(fn $method(self, value: $type) -> fmt::Result {
            self.number(value as u64)
        })*
    };
}

type Name = &'static str;

impl<'a> Serializer for &'a mut Digester {
    type Ok = ();
    type Error = fmt::Error;
    type SerializeSeq = Parts<'a>;
    type SerializeTuple = Parts<'a>;
    type SerializeTupleStruct = Parts<'a>;
    type SerializeTupleVariant = Parts<'a>;
    type SerializeStruct = Parts<'a>;
    type SerializeStructVariant = Parts<'a>;
    type SerializeMap = Rows<'a>;

    numbers! {
        serialize_bool: bool, serialize_char: char,
        serialize_i8: i8, serialize_i16: i16, serialize_i32: i32, serialize_i64: i64,
        serialize_u8: u8, serialize_u16: u16, serialize_u32: u32, serialize_u64: u64,
    }

    fn serialize_u128(self, value: u128) -> fmt::Result {
        self.serialize_bytes(&value.to_le_bytes())
    }

    fn serialize_f32(self, value: f32) -> fmt::Result {
        self.serialize_f64(value.into())
    }

    fn serialize_f64(self, value: f64) -> fmt::Result {
        self.number(value.to_bits())
    }

    fn serialize_str(self, text: &str) -> fmt::Result {
        self.serialize_bytes(text.as_bytes())
    }

    fn serialize_bytes(self, bytes: &[u8]) -> fmt::Result {
        self.hasher.write(bytes);
        self.bytes += bytes.len() as u64;
        self.number(bytes.len() as u64)
    }

    fn serialize_none(self) -> fmt::Result {
        self.number(0)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> fmt::Result {
        self.serialize_newtype_variant("", 1, "", value)
    }

    fn serialize_unit(self) -> fmt::Result {
        Ok(())
    }

    fn serialize_unit_struct(self, _: Name) -> fmt::Result {
        Ok(())
    }

    fn serialize_unit_variant(self, _: Name, variant: u32, _: Name) -> fmt::Result {
        self.number(variant.into())
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: Name, value: &T) -> fmt::Result {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: Name,
        variant: u32,
        _: Name,
        value: &T,
    ) -> fmt::Result {
        self.number(variant.into())?;
        value.serialize(self)
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Parts<'a>, fmt::Error> {
        self.open("", length.unwrap_or(0) as u64)
    }

    fn serialize_tuple(self, _: usize) -> Result<Parts<'a>, fmt::Error> {
        Ok(Parts { of: self, name: "" })
    }

    fn serialize_tuple_struct(self, name: Name, _: usize) -> Result<Parts<'a>, fmt::Error> {
        Ok(Parts { of: self, name })
    }

    fn serialize_tuple_variant(
        self,
        _: Name,
        variant: u32,
        name: Name,
        _: usize,
    ) -> Result<Parts<'a>, fmt::Error> {
        self.open(name, variant.into())
    }

    fn serialize_struct(self, name: Name, _: usize) -> Result<Parts<'a>, fmt::Error> {
        Ok(Parts { of: self, name })
    }

    fn serialize_struct_variant(
        self,
        _: Name,
        variant: u32,
        name: Name,
        _: usize,
    ) -> Result<Parts<'a>, fmt::Error> {
        self.open(name, variant.into())
    }

    fn serialize_map(self, _: Option<usize>) -> Result<Rows<'a>, fmt::Error> {
        Ok(Rows { of: self, key: Digest::default(), sum: 0 })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The items or fields of something, in order.
struct Parts<'a> {
    of: &'a mut Digester,
    name: Name,
}

macro_rules! parts {
    ($($trait:ident::$method:ident($($field:ident)?),)*) => {
        $(impl ser::$trait for Parts<'_> {
            type Ok = ();
            type Error = fmt::Error;

            fn $method<T: Serialize + ?Sized>(&mut self, $($field: Name,)? value: &T) -> fmt::Result {
                $(if UNSHARED.contains(&(self.name, $field)) {
                    return Ok(());
                } else if let Some(fields) = &mut self.of.fields {
                    fields.push(($field, of(value)));
                    return Ok(());
                })?
                value.serialize(&mut *self.of)
            }

            fn end(self) -> fmt::Result {
                Ok(())
            }
        })*
    };
}

parts! {
    SerializeSeq::serialize_element(),
    SerializeTuple::serialize_element(),
    SerializeTupleStruct::serialize_field(),
    SerializeTupleVariant::serialize_field(),
    SerializeStruct::serialize_field(field),
    SerializeStructVariant::serialize_field(field),
}

/// The rows of a map, in any order.
struct Rows<'a> {
    of: &'a mut Digester,
    key: Digest,
    sum: u64,
}

impl SerializeMap for Rows<'_> {
    type Ok = ();
    type Error = fmt::Error;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> fmt::Result {
        self.key = of(key);
        Ok(())
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> fmt::Result {
        let (key, value) = (self.key, of(value));
        // An empty window that starts at zero is the same as none, and an undo drops it.
        if value != of(&Window::<()>::default()) {
            let row = of(&(key.hash, value.hash)).hash;
            // Squared, or two rows could swap their values unseen.
            self.sum = self.sum.wrapping_add(row.wrapping_mul(row | 1));
            self.of.values += key.values + value.values;
            self.of.bytes += key.bytes + value.bytes;
        }
        Ok(())
    }

    fn end(self) -> fmt::Result {
        self.of.hasher.write_u64(self.sum);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rustc_hash::FxHashMap;

    use super::*;

    #[test]
    fn maps_with_the_same_rows_are_equal_and_no_others() {
        let rows = || (0..100u64).map(|key| (key, key * 7));
        let plain: FxHashMap<_, _> = rows().collect();
        let mut other = FxHashMap::with_capacity_and_hasher(5000, Default::default());
        other.extend(rows().rev());
        assert!(!plain.iter().eq(&other));
        assert_eq!(of(&plain), of(&other));
        other.extend([(1, 14), (2, 7)]);
        assert_ne!(of(&plain), of(&other));
    }
}
