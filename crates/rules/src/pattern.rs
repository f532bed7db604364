//! Reads the patterns that say which messages a rule is about.

use crate::engine::{Key, Pattern, Role, Senders, Target};
use tidegate_base::{ActorId, Kind, Part, name_hash};

use crate::{
    Error, KindInfo,
    names::{Names, Selection},
    source::{Value, suggest},
};

/// In `from`, any program outside the cluster.
const CLIENTS: &str = "@client";

/// A pattern, with what the checks and the plain words need beside it.
#[derive(Clone)]
pub(crate) struct Matcher<'a> {
    pub role: Role,
    pub pattern: Pattern,
    pub kind: &'a KindInfo,
    /// All that the file names, whichever kinds this program's actors take.
    pub named: Vec<Target>,
    /// Those of them that are there before anyone joins or leaves a set.
    pub named_at_first: Vec<ActorId>,
    /// Only those that take the kind.
    pub to: Selection,
    /// Whether one of them takes it as a safety message.
    pub safety: bool,
    pub words: String,
    pub line: usize,
}

impl Matcher<'_> {
    pub(crate) fn error(&self, problem: impl Into<String>, fix: impl Into<String>) -> Error {
        Error::new(self.line, problem, fix)
    }

    /// Whether some message matches both.
    pub(crate) fn overlaps(&self, other: &Matcher<'_>) -> bool {
        self.pattern.kind == other.pattern.kind
            && !(self.to.actors.is_disjoint(&other.to.actors) && self.to.types.is_disjoint(&other.to.types))
            && self.pattern.from.as_ref().zip(other.pattern.from.as_ref()).is_none_or(|(a, b)| a.meet(b))
    }

    /// Whether, at some actor, every message that matches `other` matches this too.
    pub(crate) fn covers(&self, other: &Matcher<'_>) -> bool {
        self.overlaps(other) && (self.pattern.from.is_none() || self.pattern.from == other.pattern.from)
    }
}

/// What the patterns of one rule have in common.
pub(crate) struct PatternReader<'a, 's> {
    pub names: &'s Names<'a>,
    pub scope: &'s Selection,
    pub key: Option<Value<'s>>,
}

impl<'a> PatternReader<'a, '_> {
    pub(crate) fn read(&self, role: Role, value: Value<'_>) -> Result<Matcher<'a>, Error> {
        let table = value.is_table().then(|| value.table("a pattern")).transpose()?;
        table.iter().try_for_each(|table| table.allow(&[&["kind", "to", "from", "key"]]))?;
        let part = |name| table.and_then(|table| table.get(name));
        let kind = self.names.kind(table.map_or(Ok(value), |table| table.need("kind", "\"Lift\""))?)?;
        let mut words = kind.name.clone();

        let mut to = self.scope.clone();
        if let Some(value) = part("to") {
            to = self.within_scope(value)?;
            words += &format!(" to {}", to.written.join(" or "));
        }
        let (named, named_at_first) = (self.names.targets(&to), self.names.at_first(&to).collect());
        let handler = |actor_type| self.names.handler(actor_type, &kind.name);
        to.types.retain(|&actor_type| handler(actor_type).is_some());
        to.actors.retain(|&actor| handler(self.names.spec(actor).actor_type).is_some());
        if to.types.is_empty() && to.actors.is_empty() {
            let problem = format!("no actor in {} takes {}", to.written.join(" or "), kind.name);
            return Err(value.error(problem, "name the actors that receive it in `scope`"));
        }
        let safety = self.names.types_in(&to).any(|actor_type| handler(actor_type) == Some(Part::Latch));

        let from = part("from").map(|value| self.senders(value, &mut words)).transpose()?;
        let key = part("key").or(self.key).map_or(Ok(Key::Constant), |value| read_key(value, kind))?;
        let pattern = Pattern { kind: Kind(name_hash(&kind.name)), to: self.names.targets(&to), from, key };
        Ok(Matcher { role, pattern, kind, named, named_at_first, to, safety, words, line: value.line() })
    }

    fn within_scope(&self, value: Value<'_>) -> Result<Selection, Error> {
        let mut to = self.names.select(&value.items()?)?;
        // A type stands for those of its actors that are in scope.
        let whole_types = to.types.clone();
        to.types.retain(|actor_type| self.scope.types.contains(actor_type));
        to.actors.retain(|&actor| {
            self.scope.actors.contains(&actor) || !whole_types.contains(&self.names.spec(actor).actor_type)
        });
        match to.actors.difference(&self.scope.actors).next() {
            Some(&outside) => Err(value.error(
                format!("`{}` is outside this synchronizer's scope", self.names.spec(outside).name),
                "add it to `scope`",
            )),
            None => Ok(Selection { roaming: self.scope.roaming.clone(), ..to }),
        }
    }

    fn senders(&self, value: Value<'_>, words: &mut String) -> Result<Senders, Error> {
        let (clients, actors): (Vec<_>, Vec<_>) =
            value.items()?.into_iter().partition(|item| item.text() == Ok(CLIENTS));
        let mut actors = self.names.select_listed(&actors)?;
        actors.written.extend(clients.first().map(|_| "a client".into()));
        *words += &format!(" from {}", actors.written.join(" or "));
        Ok(Senders { clients: !clients.is_empty(), actors: actors.actors.into_iter().collect() })
    }
}

pub(crate) fn read_key(value: Value<'_>, kind: &KindInfo) -> Result<Key, Error> {
    match value.text()? {
        "@sender" => Ok(Key::Sender),
        "@target" => Ok(Key::Target),
        field if kind.fields.iter().any(|known| known == field) => Ok(Key::Field(field.into())),
        field => Err(value.error(
            format!("{} has no field `{field}`", kind.name),
            suggest(field, kind.fields.iter().map(String::as_str).chain(["@sender", "@target"])),
        )),
    }
}
