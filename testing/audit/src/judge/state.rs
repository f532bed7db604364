//! What the actors' final states must add up to. These checks do not rest on any clock.

use super::history::{History, Life, delivery};
use super::{Check, Verdict};
use crate::order::{Party, Verb};
use crate::record::{Cause, Event, FloodTally, Word};
use crate::site::Site;
use std::collections::HashMap;

pub(super) fn check(history: &History, processes: &[Vec<Event>], verdict: &mut Verdict) {
    // The least and the most droplets that each actor can have had.
    let mut drops: HashMap<Party, (u64, u64)> = HashMap::new();
    let mut settle = |to, sent: u64, tally: FloodTally, what: &str, verdict: &mut Verdict| {
        let (least, most) = drops.entry(to).or_default();
        *least += tally.delivered;
        *most = (*most + sent).saturating_sub(tally.refused + tally.missed);
        let counts = [("Delivered", tally.delivered), ("Refused", tally.refused), ("Missed", tally.missed)];
        for (outcome, count) in counts.into_iter().filter(|count| count.1 > 0) {
            verdict.count(format!("{what}: {outcome}"), count);
        }
    };
    for event in processes.iter().flatten() {
        match *event {
            Event::Flooding { to, count } => settle(to, count, FloodTally::default(), "", verdict),
            Event::Flooded { to, priority, tally } => {
                settle(to, 0, tally, &format!("flood, {priority:?}"), verdict)
            }
            Event::Ran(ref run) => {
                verdict.check(Check::DamagedState, !run.found_damage, || format!("{run:?}"))
            }
            _ => {}
        }
    }
    for (&actor, life) in &history.lives {
        let sprays = life.deliveries().filter(|turn| turn.order.verb == Verb::Spray);
        let sent: u64 = sprays.map(|turn| turn.order.amount as u64).sum();
        if sent + life.last.sprayed + life.last.spray.total() > 0 {
            let right = life.last.sprayed == sent && life.last.spray.total() == sent;
            verdict.check(Check::Spray, right, || format!("{actor:?} sent {sent}: {:?}", life.last));
            let winches = history.actors.iter().filter(|actor| matches!(actor, Party::Winch(_)));
            let partner = Site::with_winches(winches.count()).partner(actor);
            settle(partner, sent, life.last.spray, "flood by an actor", verdict);
        }
    }
    for (actor, life) in &history.lives {
        errands(life, verdict);
        let payments = life.deliveries().filter(|turn| turn.order.verb == Verb::Pay);
        let paid: i64 = payments.map(|turn| i64::from(turn.order.amount)).sum();
        verdict.check(Check::Money, paid == life.last.balance, || {
            format!("{actor:?} was paid {paid}: {:?}", life.last)
        });
        if let Some(&(least, most)) = drops.get(actor) {
            let right = least <= life.last.drops && (life.last.drops <= most || !verdict.unknown.is_empty());
            let story = || format!("{actor:?} should have had {least} to {most}, in order: {:?}", life.last);
            verdict.check(Check::Flood, right && life.last.drops_out_of_order == 0, story);
        }
    }
    if verdict.unknown.is_empty() {
        let total: i64 = history.lives.values().map(|life| life.last.balance).sum();
        verdict.check(Check::Money, total == 0, || format!("the balances add up to {total}"));
    }
}

/// Each question ends once. Each guest has an address of its own, and takes nothing after it has retired.
fn errands(life: &Life, verdict: &mut Verdict) {
    let mut ends: HashMap<u64, Vec<&Cause>> = HashMap::new();
    for run in &life.turns {
        match &run.cause {
            Cause::Departed { word: Word::Unconfirmed { last: false }, .. } => {}
            Cause::Answered(made) | Cause::Departed { guest: made, .. } => {
                ends.entry(*made).or_default().push(&run.cause)
            }
            _ => {}
        }
    }
    for run in &life.turns {
        let Some(made) = run.made else { continue };
        let ends = ends.remove(&made).unwrap_or_default();
        let story = || format!("{run:?} ended in {ends:?}");
        if delivery(run).is_some_and(|turn| turn.order.verb == Verb::Ask) {
            verdict.check(Check::Question, ends.len() == 1, story);
        } else {
            let taken =
                ends.iter().filter(|end| matches!(end, Cause::Departed { word: Word::Delivered { .. }, .. }));
            verdict.check(Check::Guest, ends.len() == 2 && taken.count() <= 1, story);
        }
    }
    verdict.check(Check::Phantom, ends.is_empty(), || format!("nothing that counted led to {ends:?}"));
}
