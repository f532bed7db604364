//! The rules of `rules.toml`, checked against the turns that counted.

use super::delivery::{in_turn, is_in_date, whole};
use super::history::{Delivery, History, Life, Message, delivery};
use super::{Check, Verdict};
use crate::clock::{MS, Stamp};
use crate::order::{Party, Verb};
use crate::record::{Run, Word};
use std::collections::HashMap;

const FRESH: i64 = 150 * MS;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    for (&actor, life) in &history.lives {
        requires(history, life, verdict);
        interlock(history, actor, life, verdict);
        spacing(history, life, verdict);
        limits(history, life, verdict);
    }
    let timed = history.messages.iter().filter(|message| message.order.verb == Verb::Timed);
    for message in timed.filter(|message| !message.to.is_endpoint()) {
        for turn in &message.deliveries {
            let story = || format!("{message:?}");
            verdict.check(
                Check::RuleDeadline,
                !history.clocks.before(message.sent.1 + 80 * MS, turn.end),
                story,
            );
            verdict.check(
                Check::RuleWindow,
                !history.clocks.before(turn.start, message.sent.0 + 40 * MS),
                story,
            );
        }
    }
    for messages in by_key(history, [Verb::Enter, Verb::Leave]) {
        let (enters, leaves) = (turns(&messages, Verb::Enter), turns(&messages, Verb::Leave));
        exclusion(history, &enters, &leaves, Check::RuleSharedInterlock, verdict);
    }
    for messages in by_key(history, [Verb::Clear, Verb::Cross]) {
        let (clears, crosses) = (turns(&messages, Verb::Clear), turns(&messages, Verb::Cross));
        for cross in &crosses {
            let permitted =
                crosses.len() <= clears.len() && clears.iter().any(|c| follows(history, c, cross, 0));
            verdict.check(Check::RuleSharedRequires, permitted, || format!("{messages:?}"));
        }
    }
    for members in by_key(history, [Verb::Tandem, Verb::Tandem]) {
        gathered(history, &members, 50 * MS, Check::RuleAtomic, verdict);
    }
    for mut members in by_key(history, [Verb::Open, Verb::Pass]) {
        members.sort_by_key(|member| member.order.verb != Verb::Open);
        gathered(history, &members, 80 * MS, Check::RuleOrdered, verdict);
        in_turn(history, &members, Check::RuleOrdered, verdict);
    }
}

/// The messages of these kinds for each key, except for keys that went to an actor of unknown history.
pub(super) fn by_key<'a>(history: &'a History, verbs: [Verb; 2]) -> impl Iterator<Item = Vec<&'a Message>> {
    let mut keys: HashMap<u32, Vec<&Message>> = HashMap::new();
    for message in history.messages.iter().filter(|message| verbs.contains(&message.order.verb)) {
        keys.entry(message.order.key).or_default().push(message);
    }
    keys.into_values()
        .filter(|messages| messages.iter().all(|message| history.lives.contains_key(&message.to)))
}

pub(super) fn turns(messages: &[&Message], verb: Verb) -> Vec<Delivery> {
    messages.iter().filter(|message| message.order.verb == verb).flat_map(|m| m.deliveries.clone()).collect()
}

/// Whether `turn` may have come at least this long after `permit`, and while that was fresh.
pub(super) fn follows(history: &History, permit: &Delivery, turn: &Delivery, at_least: i64) -> bool {
    !history.clocks.before(turn.start, permit.end + at_least)
        && !history.clocks.before(permit.start + FRESH, turn.end)
}

fn requires(history: &History, life: &Life, verdict: &mut Verdict) {
    let mut permits: HashMap<u32, Vec<Delivery>> = HashMap::new();
    let mut newest: HashMap<u32, Delivery> = HashMap::new();
    for (run, turn) in life.turns.iter().filter_map(|run| Some((run, delivery(run)?))) {
        let key = turn.order.key;
        match turn.order.verb {
            Verb::Locked => {
                permits.entry(key).or_default().push(turn);
                newest.insert(key, turn);
            }
            Verb::Unlock => _ = permits.remove(&key),
            Verb::Lift => {
                let permits = permits.entry(key).or_default();
                let sent_lately = |permit: &Delivery| {
                    let message = history.message(permit.order.id, permit.to);
                    message.is_none_or(|message| !history.clocks.before(message.sent.1 + 200 * MS, turn.end))
                };
                let usable: Vec<usize> = (0..permits.len())
                    .filter(|&at| follows(history, &permits[at], &turn, 2 * MS) && sent_lately(&permits[at]))
                    .collect();
                let story = || format!("{turn:?} after {:?}", newest.get(&key));
                verdict.check(Check::RuleRequires, !usable.is_empty(), story);
                // Using the one that ends first leaves the most for later lifts.
                let end = |permit: &Delivery| {
                    let message = history.message(permit.order.id, permit.to);
                    let by_sending =
                        message.and_then(|m| history.clocks.least(turn.end, m.sent.1 + 200 * MS));
                    history.clocks.least(turn.end, permit.start + FRESH).into_iter().chain(by_sending).min()
                };
                if let Some(used) = usable.into_iter().min_by_key(|&at| end(&permits[at])) {
                    permits.remove(used);
                }
                if let Some(permit) = newest.get(&key) {
                    bound_by(history, run, permit.start + FRESH, verdict);
                }
            }
            _ => {}
        }
    }
}

/// A rule's deadline binds its turn's commands too.
fn limits(history: &History, life: &Life, verdict: &mut Verdict) {
    for run in &life.turns {
        let timed = delivery(run).filter(|turn| turn.order.verb == Verb::Timed);
        if let Some(message) = timed.and_then(|turn| history.message(turn.order.id, turn.to)) {
            bound_by(history, run, message.sent.1 + 80 * MS, verdict);
        }
    }
}

/// All that this turn sent ends by its limit: commands always, and messages since it passes the limit on.
fn bound_by(history: &History, run: &Run, limit: Stamp, verdict: &mut Verdict) {
    let sends = run.sends.iter().filter_map(|(_, sent)| history.message(sent.id(), sent.members[0].0));
    for taken in sends.flat_map(|message| &message.deliveries) {
        let in_date = if taken.to.is_endpoint() {
            is_in_date(history, taken, limit)
        } else {
            !history.clocks.before(limit, taken.end)
        };
        verdict.check(Check::OutlivedPermit, in_date, || format!("{taken:?} outlived {limit:?}: {run:?}"));
    }
}

fn interlock(history: &History, actor: Party, life: &Life, verdict: &mut Verdict) {
    let safety: Vec<Delivery> = life.safety_turns.iter().filter_map(|run| delivery(run)).collect();
    for drive in life.deliveries().filter(|turn| turn.order.verb == Verb::Drive) {
        let seen = (drive.latch as usize).checked_sub(1).and_then(|last| safety.get(last));
        let halted = seen.is_some_and(|turn| turn.order.verb == Verb::Halt);
        verdict.check(Check::RuleInterlock, !halted, || format!("{drive:?} after {seen:?}"));
    }
    // The check above rests on the latch, so the latch must be no older than what senders had been told.
    for turn in life.deliveries() {
        if let Some(unseen) =
            safety.get(turn.latch as usize).and_then(|next| history.message(next.order.id, actor))
        {
            let mut confirmations =
                unseen.told.iter().filter(|told| matches!(told.word, Word::Delivered { .. }));
            let stale = confirmations.any(|told| history.clocks.before(told.at, turn.opened));
            verdict.check(Check::StaleLatch, !stale, || format!("{turn:?} did not see {unseen:?}"));
        }
    }
}

/// The separation of pulses, and the recurring window of ticks.
fn spacing(history: &History, life: &Life, verdict: &mut Verdict) {
    let clocks = &history.clocks;
    let (mut pulse, mut cycle) = (None::<Delivery>, None::<Delivery>);
    for turn in life.deliveries() {
        match turn.order.verb {
            Verb::Pulse => {
                if let Some(last) = pulse.replace(turn) {
                    let apart = !clocks.before(turn.start, last.end + 30 * MS);
                    verdict.check(Check::RuleSeparation, apart, || format!("{turn:?} after {last:?}"));
                }
            }
            Verb::Cycle => cycle = Some(turn),
            Verb::Tick => {
                let open = cycle.is_some_and(|cycle| {
                    let mut openings = (0..).map(|round| (20 + 100 * round) * MS);
                    let opening =
                        openings.find(|&opening| !clocks.before(cycle.end + opening + 30 * MS, turn.end));
                    opening.is_some_and(|opening| !clocks.before(turn.start, cycle.opened + opening))
                });
                verdict.check(Check::RuleRecurring, open, || format!("{turn:?} after {cycle:?}"));
            }
            _ => {}
        }
    }
}

/// Of any two that entered, one had left before the other came.
pub(super) fn exclusion(
    history: &History,
    enters: &[Delivery],
    leaves: &[Delivery],
    check: Check,
    verdict: &mut Verdict,
) {
    let left_before = |holder: &Delivery, next: &Delivery| {
        let own = leaves.iter().filter(|leave| leave.to == holder.to && history.precedes(holder, leave));
        own.into_iter().any(|leave| !history.clocks.before(next.start, leave.end))
    };
    for (at, a) in enters.iter().enumerate() {
        for b in &enters[..at] {
            let apart = left_before(a, b) || left_before(b, a);
            verdict.check(check, apart, || format!("{a:?} and {b:?}, with {leaves:?}"));
        }
    }
}

/// A group that a rule gathers from two messages.
fn gathered(history: &History, members: &[&Message], within: i64, check: Check, verdict: &mut Verdict) {
    whole(history, members, check, verdict);
    let turns: Vec<&Delivery> = members.iter().flat_map(|member| &member.deliveries).collect();
    for turn in &turns {
        let partnered = members.iter().any(|other| other.to != turn.to);
        let together = turns.iter().all(|other| !history.clocks.before(turn.start + within, other.end));
        verdict.check(check, partnered && together, || format!("{members:?}"));
    }
}
