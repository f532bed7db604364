//! Finds what lies at one place in a type, by steering its `Deserialize` there and stopping.
//!
//! No whole value is built, so a type that checks its values is no obstacle. Only the earlier items of a tuple
//! cannot be passed by, and for those it makes up samples.

use std::{
    any::type_name,
    cell::{Cell, RefCell},
    panic::{AssertUnwindSafe, catch_unwind},
};

use rustc_hash::FxHashMap;
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, Visitor, value::Error,
};

/// Serde's own tuples and arrays end here, so a longer one is an array.
const TUPLE_MAX: usize = 32;
const SAMPLE_DEPTH_MAX: usize = 48;
const ATTEMPTS_MAX: usize = 256;
/// What common types that are kept as text or bytes accept. A new sample could change a fingerprint only where
/// there was a blind spot.
const TEXTS: &[&str] = &[
    "a",
    "1",
    "1970-01-01T00:00:00Z",
    "1970-01-01T00:00:00",
    "1970-01-01",
    "00:00:00",
    "1.0.0",
    "a:a",
    "1s",
    "",
];
const BYTE_COUNTS: &[usize] = &[16, 32, 0];
const NUMBERS: &[u8] = &[1, 0];

#[derive(Clone, Copy, Debug)]
pub(super) enum Form {
    Leaf(&'static str),
    Bytes,
    Newtype,
    Option,
    List,
    Map,
    Array(usize),
    Tuple(usize),
    Struct(&'static [&'static str]),
    Enum(&'static str, &'static [&'static str]),
}

#[derive(Clone, Copy)]
pub(super) struct Sight {
    pub(super) form: Form,
    /// The name of its visitor's type, by which a type that contains itself is known.
    pub(super) visitor: Option<&'static str>,
}

/// Each step of `path` is the number of a field, variant or item. `None` if the place cannot be reached.
pub(super) fn look<T: DeserializeOwned>(path: &[usize]) -> Option<Sight> {
    // A visitor that was written by hand may not take fields by name.
    [true, false].into_iter().find_map(|by_name| {
        let search = Search { by_name, ..Search::default() };
        for _ in 0..ATTEMPTS_MAX {
            let probe = Probe { search: &search, path: Some(path), depth: 0 };
            _ = catch_unwind(AssertUnwindSafe(|| T::deserialize(probe).map(drop)));
            if search.found.get().is_some() || !search.change_last_sample() {
                break;
            }
        }
        search.found.get()
    })
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Sample {
    /// By its place among those of one attempt.
    Value(usize),
    /// One for all of an enum's values, so that an enum that contains itself comes to an end.
    Variant(&'static str),
}

#[derive(Default)]
struct Search {
    by_name: bool,
    found: Cell<Option<Sight>>,
    values_made: Cell<usize>,
    choices: RefCell<FxHashMap<Sample, usize>>,
    /// The sample that was made last, and how many choices it has.
    last: Cell<Option<(Sample, usize)>>,
}

impl Search {
    fn choose(&self, sample: Sample, among: usize) -> usize {
        self.last.set(Some((sample, among)));
        self.choices.borrow().get(&sample).copied().unwrap_or(0)
    }

    fn value<T: Copy>(&self, among: &[T]) -> T {
        let place = self.values_made.replace(self.values_made.get() + 1);
        among[self.choose(Sample::Value(place), among.len()) % among.len()]
    }

    /// False if there is nothing else to try.
    fn change_last_sample(&self) -> bool {
        self.values_made.set(0);
        self.last.take().is_some_and(|(sample, among)| {
            let mut choices = self.choices.borrow_mut();
            let choice = choices.entry(sample).or_default();
            *choice += 1;
            *choice < among
        })
    }
}

/// Follows `path`, or with none makes up a value.
#[derive(Clone, Copy)]
struct Probe<'a> {
    search: &'a Search,
    path: Option<&'a [usize]>,
    depth: usize,
}

fn halt<T>() -> Result<T, Error> {
    Err(de::Error::custom("only probing"))
}

impl<'a> Probe<'a> {
    /// Gives the part that the path leads into, and the probe for it. Fails at the path's end.
    fn enter(self, form: Form, visitor: Option<&'static str>) -> Result<(Option<usize>, Self), Error> {
        match self.path {
            Some([part, rest @ ..]) => Ok((Some(*part), Self { path: Some(rest), ..self })),
            Some([]) => {
                self.search.found.set(Some(Sight { form, visitor }));
                halt()
            }
            None if self.depth < SAMPLE_DEPTH_MAX => Ok((None, Self { depth: self.depth + 1, ..self })),
            None => halt(),
        }
    }

    fn leaf(self, name: &'static str) -> Result<&'a Search, Error> {
        self.enter(Form::Leaf(name), None).map(|_| self.search)
    }

    fn items(self, form: Form, visitor: Option<&'static str>, count: usize) -> Result<Items<'a>, Error> {
        let (wanted, probe) = self.enter(form, visitor)?;
        let is_empty = wanted.is_none() && matches!(form, Form::List | Form::Map);
        Ok(Items { probe, wanted, next: 0, count: if is_empty { 0 } else { count }, field: None })
    }

    fn fields<'de, V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        known_as: Option<&'static str>,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let items = self.items(Form::Struct(names), known_as, names.len())?;
        match items.wanted.filter(|_| self.search.by_name) {
            Some(at) => visitor.visit_map(Items { field: Some(names[at]), ..items }),
            None => visitor.visit_seq(items),
        }
    }
}

struct Items<'a> {
    probe: Probe<'a>,
    wanted: Option<usize>,
    next: usize,
    count: usize,
    /// The only field that is offered, by name.
    field: Option<&'static str>,
}

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.next == self.count {
            return Ok(None);
        }
        let path = self.probe.path.filter(|_| self.wanted == Some(self.next));
        self.next += 1;
        seed.deserialize(Probe { path, ..self.probe }).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        match self.field.take() {
            Some(name) => {
                self.next = self.wanted.unwrap_or_default();
                seed.deserialize(name.into_deserializer()).map(Some)
            }
            None => de::SeqAccess::next_element_seed(self, seed),
        }
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        de::SeqAccess::next_element_seed(self, seed)?.map_or_else(halt, Ok)
    }

    /// Most maps ask for both at once, so their values can be reached without a key.
    fn next_entry_seed<K: DeserializeSeed<'de>, V: DeserializeSeed<'de>>(
        &mut self,
        key: K,
        value: V,
    ) -> Result<Option<(K::Value, V::Value)>, Error> {
        if self.wanted == Some(1) && self.field.is_none() {
            return value.deserialize(self.probe).and_then(|_| halt());
        }
        self.next_key_seed(key)?.map(|key| Ok((key, self.next_value_seed(value)?))).transpose()
    }
}

struct Variant<'a> {
    number: usize,
    probe: Probe<'a>,
}

impl<'de, 'a> de::EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Probe<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Probe<'a>), Error> {
        // Aliases are listed among the variants, so the last numbers may stand for none.
        let variant = seed.deserialize((self.number as u32).into_deserializer());
        Ok((variant.or_else(|_: Error| self.probe.leaf("none").and_then(|_| halt()))?, self.probe))
    }
}

impl<'de> de::VariantAccess<'de> for Probe<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.leaf("unit").map(drop)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(Form::Tuple(count), None, count)?)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.fields(names, None, visitor)
    }
}

macro_rules! leaves {
    ($($method:ident $name:literal |$search:pat_param| $visit:ident($($sample:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            let $search = self.leaf($name)?;
            visitor.$visit($($sample)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Error;

    fn is_human_readable(&self) -> bool {
        false
    }

    leaves! {
        deserialize_bool "bool" |_| visit_bool(false);
        deserialize_u8 "u8" |search| visit_u8(search.value(NUMBERS));
        deserialize_u16 "u16" |search| visit_u16(search.value(NUMBERS).into());
        deserialize_u32 "u32" |search| visit_u32(search.value(NUMBERS).into());
        deserialize_u64 "u64" |search| visit_u64(search.value(NUMBERS).into());
        deserialize_u128 "u128" |search| visit_u128(search.value(NUMBERS).into());
        deserialize_i8 "i8" |search| visit_i8(search.value(NUMBERS).cast_signed());
        deserialize_i16 "i16" |search| visit_i16(search.value(NUMBERS).into());
        deserialize_i32 "i32" |search| visit_i32(search.value(NUMBERS).into());
        deserialize_i64 "i64" |search| visit_i64(search.value(NUMBERS).into());
        deserialize_i128 "i128" |search| visit_i128(search.value(NUMBERS).into());
        deserialize_f32 "f32" |search| visit_f32(search.value(NUMBERS).into());
        deserialize_f64 "f64" |search| visit_f64(search.value(NUMBERS).into());
        deserialize_char "char" |search| visit_char(search.value(&['a', 'A', '1']));
        deserialize_str "text" |search| visit_borrowed_str(search.value(TEXTS));
        deserialize_string "text" |search| visit_borrowed_str(search.value(TEXTS));
        deserialize_unit "unit" |_| visit_unit();
        // Postcard refuses to read these three, so what lies behind them cannot be misread.
        deserialize_any "any" |_| visit_unit();
        deserialize_identifier "any" |_| visit_unit();
        deserialize_ignored_any "any" |_| visit_unit();
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.enter(Form::Bytes, None)?;
        visitor.visit_borrowed_bytes(&[1; 32][..self.search.value(BYTE_COUNTS)])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.enter(Form::Option, Some(type_name::<V>()))? {
            (Some(_), inner) => visitor.visit_some(inner),
            (None, _) => visitor.visit_none(),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self.enter(Form::Newtype, Some(type_name::<V>()))?.1)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(Form::List, Some(type_name::<V>()), 1)?)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.items(Form::Map, Some(type_name::<V>()), 2)?)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        let form = if count > TUPLE_MAX { Form::Array(count) } else { Form::Tuple(count) };
        visitor.visit_seq(self.items(form, Some(type_name::<V>()), count)?)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(Form::Tuple(count), Some(type_name::<V>()), count)?)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.fields(names, Some(type_name::<V>()), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (wanted, probe) = self.enter(Form::Enum(name, variants), Some(type_name::<V>()))?;
        let sample = || self.search.choose(Sample::Variant(type_name::<V>()), variants.len());
        visitor.visit_enum(Variant { number: wanted.unwrap_or_else(sample), probe })
    }
}
