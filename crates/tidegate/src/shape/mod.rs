//! Fingerprints of whole types.
//!
//! Postcard writes values and nothing of their types, so bytes that are read as another type can give other
//! values and no error. Saved states and typed messages therefore carry the fingerprint of the type that wrote
//! them. It covers every field's and variant's name, place and type, at any depth. It leaves out the names of
//! types, so that a migration can read with a renamed copy. It is part of the disk format.

mod manifest;
mod probe;

/// Whether a type is from one of the crates whose types this one exports.
fn is_tidegate_s_own(type_name: &str) -> bool {
    let home = type_name.split("::").next();
    matches!(home, Some("tidegate_base" | "tidegate_replication" | "tidegate_rules" | "tidegate_proto"))
}

#[cfg(test)]
mod tests;
mod vet;

use std::{any::TypeId, cell::RefCell, rc::Rc};

use rustc_hash::FxHashMap;
use serde::{Serialize, de::DeserializeOwned};
use tidegate_proto::name_hash;

use self::probe::{Form, Sight, look};
pub(crate) use self::{manifest::manifest, vet::to_json};

/// A type with more places than this, or one nested more deeply, is not described.
const PLACES_MAX: usize = 200_000;
const DEPTH_MAX: usize = 128;

#[derive(Debug)]
pub(crate) struct Shape {
    pub(crate) fingerprint: u32,
    /// What keeps the fingerprint from covering the whole type, and how to mend that.
    pub(crate) blind_spot: Option<String>,
    pub(crate) has_map: bool,
    /// Each enum's name, and the names of the variants that it reads.
    enums: Vec<(&'static str, &'static [&'static str])>,
}

impl Shape {
    pub(crate) fn of<T: DeserializeOwned>() -> Self {
        let mut survey = Survey::default();
        let fingerprint = name_hash(&survey.describe(&look::<T>));
        Self { fingerprint, blind_spot: survey.blind_spot, has_map: survey.has_map, enums: survey.enums }
    }

    /// As [`of`](Self::of), but each thread walks a type only once.
    pub(crate) fn cached<T: DeserializeOwned + 'static>() -> Rc<Self> {
        thread_local!(static KNOWN: RefCell<FxHashMap<TypeId, Rc<Shape>>> = RefCell::default());
        let id = TypeId::of::<T>();
        KNOWN.with_borrow(|known| known.get(&id).cloned()).unwrap_or_else(|| {
            let shape = Rc::new(Self::of::<T>());
            KNOWN.with_borrow_mut(|known| known.insert(id, shape.clone()));
            shape
        })
    }

    /// Refuses a value of this shape whose postcard could be read as another value.
    #[inline]
    pub(crate) fn vet(&self, value: &impl Serialize) -> Result<(), String> {
        match &self.blind_spot {
            Some(why) => Err(why.clone()),
            None => vet::for_postcard(value, &self.enums),
        }
    }
}

/// Visits every place in a type, depth first.
#[derive(Default)]
struct Survey {
    path: Vec<usize>,
    /// For each step of the path, the visitor that it was taken from and the name of the step.
    above: Vec<(&'static str, &'static str)>,
    places: usize,
    has_map: bool,
    blind_spot: Option<String>,
    enums: Vec<(&'static str, &'static [&'static str])>,
}

impl Survey {
    fn describe(&mut self, look: &dyn Fn(&[usize]) -> Option<Sight>) -> String {
        self.places += 1;
        if self.places > PLACES_MAX || self.path.len() > DEPTH_MAX {
            return self.give_up("is too intricate to fingerprint; keep a part of it as bytes");
        }
        let Some(Sight { form, visitor }) = look(&self.path) else {
            return self.give_up(
                "has a part that cannot be fingerprinted, since an item before it rejects sample values; \
                 use a struct with named fields in place of the tuple",
            );
        };
        if let Some(up) = self.above.iter().rev().position(|(above, _)| Some(*above) == visitor) {
            return format!("^{up}");
        }
        self.has_map |= matches!(form, Form::Map);
        let visitor = visitor.unwrap_or_default();
        let mut parts = |names: &mut dyn Iterator<Item = &'static str>| {
            let part = |(at, name): (usize, &'static str)| {
                self.path.push(at);
                self.above.push((visitor, name));
                let text = self.describe(look);
                self.above.pop();
                self.path.pop();
                if name.is_empty() { text } else { format!("{name:?}:{text}") }
            };
            names.enumerate().map(part).collect::<Vec<_>>().join(",")
        };
        let unnamed = |count| std::iter::repeat_n("", count);
        match form {
            Form::Leaf(name) => name.into(),
            Form::Newtype => parts(&mut unnamed(1)),
            Form::Option => format!("option({})", parts(&mut unnamed(1))),
            // Postcard writes both alike.
            Form::Bytes => "list(u8)".into(),
            Form::List => format!("list({})", parts(&mut unnamed(1))),
            Form::Map => format!("map({})", parts(&mut unnamed(2))),
            Form::Array(length) => format!("array({length},{})", parts(&mut unnamed(1))),
            Form::Tuple(length) => format!("tuple({})", parts(&mut unnamed(length))),
            Form::Struct(fields) => format!("struct({})", parts(&mut fields.iter().copied())),
            // Releases of Tidegate append to these, which must not change a program's shapes.
            Form::Enum(name, _) if is_tidegate_s_own(visitor) => format!("tidegate::{name}"),
            Form::Enum(..) if visitor.contains("AdjacentlyTagged") => self
                .give_up("has an enum with `#[serde(tag, content)]`, which hides its variants; remove that"),
            Form::Enum(name, variants) => {
                let text = format!("enum({})", parts(&mut variants.iter().copied()));
                if !self.enums.contains(&(name, variants)) {
                    self.enums.push((name, variants));
                }
                text
            }
        }
    }

    fn give_up(&mut self, why: &str) -> String {
        let names: Vec<_> =
            self.above.iter().map(|&(_, name)| name).filter(|name| !name.is_empty()).collect();
        let place = if names.is_empty() {
            "it".into()
        } else {
            format!("`{}`", names[..names.len().min(8)].join("."))
        };
        self.blind_spot.get_or_insert(format!("{place} {why}"));
        "?".into()
    }
}
