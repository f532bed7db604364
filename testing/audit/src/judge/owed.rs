//! Work that no fault may end: timers, alarms, and accepted messages with time left.

use super::history::{Delivery, History, Life, Message, delivery};
use super::{Check, Verdict};
use crate::clock::MS;
use crate::mix::{FAR, SLACK};
use crate::order::{ALARM_STOP, Party, Shape, Verb};
use crate::record::{Cause, Word};
use std::collections::HashMap;

/// Allowed for the clocks' doubt about when a timer's slack ended.
const DOUBT: i64 = 100 * MS;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    for message in &history.messages {
        if message.shape == Shape::Timer {
            timer(history, message, verdict);
        } else if message.deadline >= FAR * MS {
            far(history, message, verdict);
        }
    }
    for (&actor, life) in &history.lives {
        let alarms = life.turns.iter().filter(|run| matches!(run.cause, Cause::Alarm)).count();
        demand(history, actor, life, [Verb::Ping, Verb::Pong], alarms, Check::RuleDemand, verdict);
        let stops = life.safety_turns.iter().filter_map(|run| delivery(run));
        let alarms = stops.filter(|stop| stop.order.id == ALARM_STOP).count();
        demand(history, actor, life, [Verb::Watch, Verb::Calm], alarms, Check::SafetyAlarm, verdict);
    }
}

/// A timer runs or is reported, once. Only a rule or a deadline makes it miss, and a resume never lets out a stale one.
fn timer(history: &History, timer: &Message, verdict: &mut Verdict) {
    let story = || format!("{timer:?}");
    let may_miss = timer.deadline > 0 || matches!(timer.order.verb, Verb::Drive | Verb::Pulse);
    if history.is_closed(timer) {
        let reports = timer.told.len() * usize::from(may_miss);
        verdict.check(Check::LostTimer, timer.deliveries.len() + reports == 1, story);
    }
    verdict.count("timers that were missed and reported", timer.told.len() as u64);
    let Some(turn) = timer.deliveries.first().filter(|_| timer.order.verb == Verb::Drive) else { return };
    let safety = history.lives[&timer.to].safety_turns.iter().filter_map(|run| delivery(run));
    let (due, stale) = (timer.sent.0 + timer.release, timer.sent.1 + timer.release + SLACK * MS + DOUBT);
    // The last safety turn that can have begun before its slack ended.
    let last = safety.take_while(|turn| !history.clocks.before(stale, turn.opened)).last();
    let held = last.is_some_and(|last| last.order.verb == Verb::Halt && history.clocks.before(last.end, due));
    verdict.check(Check::StaleTimer, !held, || format!("{turn:?} was held by {last:?}: {timer:?}"));
}

/// No host boots during an audit, so someone can always bound the time.
fn far(history: &History, message: &Message, verdict: &mut Verdict) {
    let accepted = message.told.iter().any(|told| told.word == Word::Accepted);
    if accepted && history.is_closed_after(message.to, message.sent.1 + message.release) {
        let superseded = Word::Missed("Superseded".into());
        let displaced = match message.told.last().map(|told| &told.word) {
            // Its sender has not heard yet, or was killed first.
            Some(Word::Accepted) => matches!(message.to, Party::Winch(_)),
            word => word == Some(&superseded),
        };
        verdict
            .check(Check::LostWork, displaced || !message.deliveries.is_empty(), || format!("{message:?}"));
    }
}

/// Each demand that is not met has an alarm that counts, and no demand has two.
fn demand(
    history: &History,
    actor: Party,
    life: &Life,
    [after, expect]: [Verb; 2],
    alarms: usize,
    check: Check,
    verdict: &mut Verdict,
) {
    let (mut open, mut all) = (HashMap::<u32, Delivery>::new(), 0);
    for turn in life.deliveries() {
        let in_time = |first: &Delivery| !history.clocks.before(first.end + 100 * MS, turn.start);
        if turn.order.verb == after {
            open.insert(turn.order.key, turn);
            all += 1;
        } else if turn.order.verb == expect && open.get(&turn.order.key).is_some_and(in_time) {
            open.remove(&turn.order.key);
        }
    }
    open.retain(|_, first| history.is_closed_after(actor, first.end + 700 * MS));
    if all > 0 {
        let story = || format!("{actor:?} had {alarms} alarms for {all} demands, with {open:?} not met");
        verdict.check(check, (open.len()..=all).contains(&alarms), story);
    }
}
