//! A restart is decided after the stop: what was sent before a closing never opens it, and only that is superseded.

use super::history::{Connection, Delivery, History, Message, delivery};
use super::yards::is_member;
use super::{Check, Verdict};
use crate::clock::{MS, Stamp};
use crate::order::{Party, Verb};
use crate::record::Run;
use crate::site::has_trip;
use std::collections::HashMap;

/// Allowed for the clocks' doubt about whether an opening was sent after a closing.
const DOUBT: i64 = 250 * MS;

/// The closing that this message would undo, by `rules.toml`.
fn undoes(opening: Verb) -> Option<Verb> {
    match opening {
        Verb::Resume => Some(Verb::Halt),
        Verb::Locked => Some(Verb::Unlock),
        Verb::Leave => Some(Verb::Enter),
        Verb::Undock => Some(Verb::Dock),
        _ => None,
    }
}

/// The rule between the safety messages has no key.
fn key(verb: Verb, key: u32) -> Option<u32> {
    (!verb.is_safety()).then_some(key)
}

fn turns<'a>(history: &'a History, actor: Party) -> impl Iterator<Item = Delivery> + 'a {
    let life = history.lives.get(&actor).into_iter();
    life.flat_map(|life| life.safety_turns.iter().chain(&life.turns)).filter_map(|run: &&Run| delivery(run))
}

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    for &actor in history.lives.keys() {
        let mut standing: HashMap<_, Vec<Delivery>> = HashMap::new();
        for turn in turns(history, actor) {
            let (verb, key) = (turn.order.verb, key(turn.order.verb, turn.order.key));
            let Some(closer) = undoes(verb) else {
                // Docking outside the yard takes no place.
                let counts = verb != Verb::Dock || is_member(history, actor, 0, (turn.opened, turn.end));
                standing.entry((verb, key)).or_default().extend(counts.then_some(turn));
                continue;
            };
            let closings = standing.entry((closer, key)).or_default();
            if let Some(opening) = history.message(turn.order.id, actor) {
                for closing in &*closings {
                    let sent = history.message(closing.order.id, actor);
                    let follows = !history.clocks.before(opening.sent.1, closing.opened)
                        || sent.is_some_and(|sent| sent.origin.sender() == opening.origin.sender());
                    verdict.check(Check::OlderOpening, follows, || format!("{opening:?} undid {closing:?}"));
                }
            }
            // A new permit does not end a revocation's hold on older ones.
            closings.retain(|_| verb == Verb::Locked);
        }
    }
}

/// Whether it would undo a closing, and was not surely sent after that closing's turn.
pub(super) fn is_crossed(history: &History, opening: &Message, told: Stamp) -> bool {
    let (verb, to) = (opening.order.verb, opening.to);
    let Some(closer) = undoes(verb) else { return false };
    let is_trips = verb == Verb::Resume && matches!(to, Party::Winch(number) if has_trip(number));
    // The closing's own sender need not wait for its outcome, except with a trip.
    let is_own = |closing: &Message| {
        closing.origin == opening.origin
            && closing.connection == opening.connection
            && closing.connection == Connection::Lasting
            && history.clocks.before(closing.sent.1, opening.sent.0)
    };
    let crosses = |closing: Delivery| {
        (closing.order.verb, key(verb, closing.order.key)) == (closer, key(verb, opening.order.key))
            && !history.clocks.before(closing.end + DOUBT, opening.sent.0)
            && !history.clocks.before(told, closing.start)
            && (is_trips || !history.message(closing.order.id, to).is_some_and(is_own))
    };
    !to.is_endpoint() && (!history.lives.contains_key(&to) || turns(history, to).any(crosses))
}
