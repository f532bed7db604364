//! The places that an actor or a key holds in an interlock, so that an operator can free those of one that is gone.

use super::{Cell, CellKey, Cells, Change, Key, Mark, Role, Rules, Touch, keys::NOBODY};
use tidegate_base::{ActorId, ShardId};

/// Who has a place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Occupant<'a> {
    Actor(ActorId),
    /// A client, by the name of its key.
    Key(&'a str),
}

impl<'a> Occupant<'a> {
    /// Reads what [`Key::Sender`] or [`Key::Target`] has written.
    pub fn parse(text: &'a str) -> Option<Self> {
        match text.split_once(' ')? {
            ("client", name) => Some(Self::Key(name)),
            ("actor", at) => {
                let (shard, slot) = at.split_once('.')?;
                Some(Self::Actor(ActorId { shard: ShardId(shard.parse().ok()?), slot: slot.parse().ok()? }))
            }
            _ => None,
        }
    }
}

impl Rules {
    /// Whether any interlock gives its places to actors or keys that can be gone while it lasts.
    pub fn has_occupants(&self) -> bool {
        self.rules
            .iter()
            .any(|rule| *rule.paired_by() == Key::Sender || rule.is_shared() && rule.is_interlock())
    }

    /// Those who have a place in this cell, each with its name there.
    pub fn occupants<'a>(
        &self,
        key: &CellKey,
        cell: &'a Cell,
    ) -> impl Iterator<Item = (&'a str, Occupant<'a>)> + use<'a> {
        let has_any =
            self.rule(key.rule).is_some_and(|rule| matches!(rule.paired_by(), Key::Sender | Key::Target));
        cell.holder_names().filter(move |_| has_any).filter_map(|name| Some((name, Occupant::parse(name)?)))
    }

    /// What a turn that opens this cell would touch in the name of each who has a place there.
    pub fn openings_for_others<'a>(&self, own: &Touch, cells: &'a Cells) -> Vec<(Occupant<'a>, Touch)> {
        let cell = cells.get(&own.cell).filter(|_| own.role == Role::Ends && !self.is_shared(own.cell.rule));
        let others = cell.into_iter().flat_map(|it| self.occupants(&own.cell, it));
        others.map(|(name, occupant)| (occupant, Touch { holder: name.into(), ..own.clone() })).collect()
    }

    /// For each place that is taken in this cell, and by none of these `stops`, what its `until` must have: each field
    /// or `@sender`, with its value.
    pub fn taken_places(&self, key: &CellKey, cell: &Cell, stops: &[Mark]) -> Vec<Vec<(String, String)>> {
        let Some(rule) = self.rule(key.rule) else { return Vec::new() };
        let until = rule.patterns.iter().find(|(role, _)| *role == Role::Ends).map(|(_, it)| &it.key);
        // Any `until` ends a default stop, and a stop whose key could not be read.
        let named = |(key, value): (Option<&Key>, &str)| {
            let is_known = value != NOBODY && !value.is_empty() && !value.starts_with('\0');
            Some((key?.name().filter(|_| is_known)?.to_owned(), value.to_owned()))
        };
        let holders = cell.holder_names().filter(|&name| stops.iter().all(|it| it.place() != (key, name)));
        let keys = holders.map(|holder| [(until, &*key.key), (Some(rule.paired_by()), holder)]);
        keys.map(|both| both.into_iter().filter_map(named).collect()).collect()
    }
}

/// The changes that free all of one holder's places in a cell.
pub fn free_places(cells: &Cells, key: &CellKey, holder: &str) -> [Change; 2] {
    let left = cells.get(key).map(|cell| cell.without_holder(holder)).filter(Cell::is_closed);
    [Change::Set(key.clone(), left), Change::Set(key.date(holder), None)]
}
