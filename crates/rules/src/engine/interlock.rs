//! The memory of `interlock`: who has closed it and not yet opened it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{cell::Timing, keys::NOBODY, rule::Role};
use tidegate_base::{HORIZON, Span, UpperTime};

/// About what the holders of one key may take. Beyond it, a new one waits.
pub(super) const HOLDERS_BYTES_MAX: usize = 24 << 10;
/// The same where safety messages close it, which cannot wait. Beyond it, they go into a [further cell](super::overflow).
pub(super) const SAFETY_HOLDERS_BYTES_MAX: usize = 80 << 10;
/// Closes it for all that found no room and no further cell, as under 0.5.0. Nobody can say when the last of them has
/// opened it, so no message does.
const TOO_MANY: &str = "too many holders";
/// Closes it while its further cell is closed.
const MORE: &str = "\0more holders";

/// Added to the places of a holder that closed the interlock before it counted. That may stand for any number.
const UNCOUNTED: u64 = 1 << 40;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Holders(BTreeMap<Box<str>, Hold>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Hold {
    places: u64,
    /// Where turns may be logged out of order: the end of the latest closing turn and the start of the latest opening
    /// one. Once it has opened, `closed` is the last moment at which it had not. Elsewhere there is only `closed`,
    /// which is when the closing message was sent.
    closed: Option<UpperTime>,
    opened: Option<UpperTime>,
}

impl Holders {
    pub(super) fn count(&self) -> u64 {
        self.0.values().map(|hold| hold.places).sum()
    }

    pub(super) fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|(_, hold)| hold.places > 0).map(|(name, _)| &**name)
    }

    pub(super) fn remove(&mut self, name: &str) {
        self.0.remove(name);
    }

    pub(super) fn with_several_places(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter(|(_, hold)| ![0, 1, UNCOUNTED].contains(&hold.places)).map(|(name, _)| &**name)
    }

    /// Gives each holder the places that it has among the `others`, if those are more.
    pub(super) fn join(&mut self, others: &Self) {
        for (name, other) in &others.0 {
            if self.0.get(name).is_none_or(|own| own.places < other.places) {
                self.0.insert(name.clone(), *other);
            }
        }
    }

    /// The interlock may have begun to count. Each holder keeps it closed until its next `until`, as it would have.
    pub(super) fn mark_uncounted(&mut self) {
        let held = self.0.values_mut().filter(|hold| (1..UNCOUNTED).contains(&hold.places));
        held.for_each(|hold| hold.places += UNCOUNTED - 1);
    }

    /// Whether each of these holders has since opened that other key.
    pub(super) fn have_opened(&self, other: Option<&Self>) -> bool {
        self.0.iter().filter(|(_, hold)| hold.places > 0).all(|(holder, hold)| {
            let other = other.and_then(|other| other.0.get(holder));
            &**holder != MORE && other.is_some_and(|other| other.opened > hold.closed)
        })
    }

    pub(super) fn was_closed_since(&self, time: UpperTime) -> bool {
        self.0.values().any(|hold| hold.closed >= Some(time))
    }

    pub(super) fn is_held_by(&self, holder: &str) -> bool {
        self.0.get(holder).is_some_and(|hold| hold.places > 0)
    }

    /// Whether its further cell is closed.
    pub(super) fn has_more(&self) -> bool {
        self.is_held_by(MORE)
    }

    /// A turn has left the further cell closed or open.
    pub(super) fn note_more(&mut self, is_closed: bool, turn: &Timing) {
        if is_closed != self.has_more() {
            let hold = self.0.entry(MORE.into()).or_default();
            (hold.places, hold.closed) =
                (if is_closed { UNCOUNTED } else { 0 }, Some(turn.started.upper - Span(1)));
            hold.opened = (!is_closed).then_some(turn.started.upper);
        }
    }

    pub(super) fn has_room_for(&self, holder: &str, room: usize) -> bool {
        self.0.contains_key(holder) || holder == NOBODY || fit(self.names(), room)
    }

    /// Forgets those who have opened it, longest ago first. That can only leave it closed.
    fn make_room(&mut self) {
        while !fit(self.0.keys().map(|name| &**name), HOLDERS_BYTES_MAX)
            && let Some((name, _)) =
                self.0.iter().filter(|(_, it)| it.places == 0).min_by_key(|(_, it)| it.opened)
        {
            self.0.remove(&name.clone());
        }
    }

    /// No safety message triggers a counted interlock, so its turns come in order.
    pub(super) fn record(
        &mut self,
        counted: bool,
        role: Role,
        holder: &str,
        turn: &Timing,
        out_of_order: bool,
    ) {
        if role == Role::Gated {
            return;
        }
        let (closes, holder) = (role == Role::Starts, if holder == MORE { TOO_MANY } else { holder });
        let holder = match self
            .has_room_for(holder, if closes { SAFETY_HOLDERS_BYTES_MAX } else { HOLDERS_BYTES_MAX })
        {
            true if closes || holder != TOO_MANY => holder,
            false if closes => TOO_MANY,
            _ => return,
        };
        if !self.0.contains_key(holder) {
            self.make_room();
        }
        let hold = self.0.entry(holder.into()).or_default();
        if counted {
            let freed = if hold.places >= UNCOUNTED { UNCOUNTED } else { 1 };
            hold.places = if closes { hold.places + 1 } else { hold.places.saturating_sub(freed) };
            // One did before an edit, and its key could not be read. This lifts that hold.
            hold.opened = hold.opened.max((out_of_order && !closes).then_some(turn.started.upper));
        } else if !out_of_order {
            hold.places = closes.into();
            hold.closed = closes.then(|| turn.sent.upper.min(turn.started.upper)).max(hold.closed);
        } else if closes {
            hold.closed = hold.closed.max(Some(turn.ended.upper));
            hold.places = (hold.closed >= hold.opened).into();
        } else {
            let was_closed = hold.places > 0;
            hold.opened = hold.opened.max(Some(turn.started.upper));
            hold.places = (hold.closed > hold.opened).into();
            if was_closed && hold.places == 0 {
                hold.closed = hold.opened.map(|opened| opened - Span(1));
            }
        }
    }

    /// Returns until when something here matters. Forgetting an opening can only leave it closed.
    pub(super) fn prune(&mut self, now: UpperTime) -> Option<UpperTime> {
        let matters_until = |hold: &Hold| match hold.places {
            0 => hold.opened.map_or(UpperTime::LONG_AGO, |opened| opened + HORIZON),
            _ => UpperTime::NEVER,
        };
        self.0.retain(|_, hold| now < matters_until(hold));
        self.0.values().map(matters_until).max()
    }
}

/// Whether they leave room for one more.
fn fit<'a>(holders: impl Iterator<Item = &'a str>, room: usize) -> bool {
    holders.map(|holder| holder.len() + 24).sum::<usize>() < room
}
