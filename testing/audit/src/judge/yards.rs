//! The promises about sets that change, and about the rules whose scope they are.

use super::delivery::listening;
use super::history::{Delivery, History, Life, Message};
use super::rules::{by_key, exclusion, follows, turns};
use super::{Check, Verdict};
use crate::clock::{MS, SECOND, Stamp};
use crate::order::{Party, Shape, Verb};
use crate::record::{Cause, Run};
use crate::site::first_yard;
use std::collections::HashMap;

/// A join takes longer than this, so no winch crosses twice within it.
const SHORTER_THAN_A_JOIN: i64 = 500 * MS;
/// How long a join is given once the faults have ended.
const JOIN_WITHIN: i64 = 2 * SECOND;

/// The time in which a winch was certainly in one yard, and had not asked for the other.
#[derive(Debug)]
pub(super) struct Stay<'a> {
    yard: u32,
    joined: Option<&'a Run>,
    roamed: Option<&'a Run>,
}

pub(super) fn stays<'a>(actor: Party, turns: &[&'a Run]) -> Vec<Stay<'a>> {
    let Party::Winch(number) = actor else { return Vec::new() };
    let mut stays = vec![Stay { yard: first_yard(number), joined: None, roamed: None }];
    for &run in turns {
        match run.cause {
            Cause::Joined(yard) => stays.push(Stay { yard, joined: Some(run), roamed: None }),
            Cause::Order(order) if order.verb == Verb::Roam => {
                stays.last_mut().map(|stay| stay.roamed.get_or_insert(run));
            }
            _ => {}
        }
    }
    stays
}

/// The stay that certainly covers the time between two stamps.
fn stay_during<'a>(history: &'a History, actor: Party, (from, to): (Stamp, Stamp)) -> Option<&'a Stay<'a>> {
    history.lives.get(&actor)?.stays.iter().find(|stay| {
        stay.joined.is_none_or(|run| history.clocks.before(run.start, from))
            && match stay.roamed {
                Some(run) => history.clocks.before(to, run.start - run.lead),
                None => history.is_closed_after(actor, to),
            }
    })
}

pub(super) fn is_member(history: &History, actor: Party, yard: u32, during: (Stamp, Stamp)) -> bool {
    stay_during(history, actor, during).is_some_and(|stay| stay.yard == yard)
}

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    for (&actor, life) in &history.lives {
        joins(history, actor, life, verdict);
        berths(history, life, verdict);
    }
    let mut calls: HashMap<(u32, Party), Vec<&Message>> = HashMap::new();
    for message in &history.messages {
        let Shape::Yard(yard) = message.shape else { continue };
        calls.entry((message.order.key, message.to)).or_default().push(message);
        // Clocks whose error passes its deadline would have had it refused.
        let during = (message.sent.0 - message.deadline, message.due());
        if let Some(stay) = stay_during(history, message.to, during).filter(|stay| stay.yard != yard) {
            let story = || format!("{message:?} during {stay:?}");
            verdict.check(Check::NotAMember, message.deliveries.is_empty(), story);
        }
    }
    for call in calls.values() {
        if let [first, _, last] = call[..]
            && last.sent.1.ns - first.sent.0.ns < SHORTER_THAN_A_JOIN
            && listening(history, last).0
        {
            let heard = call.iter().any(|message| !message.told.is_empty());
            verdict.check(Check::InNeither, heard, || format!("{call:?}"));
        }
    }
    for messages in by_key(history, [Verb::Dock, Verb::Undock]) {
        let mut docks = turns(&messages, Verb::Dock);
        docks.retain(|dock| is_member(history, dock.to, 0, (dock.opened, dock.end)));
        exclusion(history, &docks, &turns(&messages, Verb::Undock), Check::RuleYardInterlock, verdict);
    }
}

/// Each join that was asked for is confirmed once, and no other.
fn joins(history: &History, actor: Party, life: &Life, verdict: &mut Verdict) {
    for pair in life.stays.windows(2) {
        let asked = pair[0].roamed.is_some() && pair[0].yard != pair[1].yard;
        verdict.check(Check::LostJoin, asked, || format!("nothing asked for the second of {pair:?}"));
    }
    if let Some(run) = life.stays.last().and_then(|stay| stay.roamed) {
        let overdue = history.is_closed_after(actor, run.start + JOIN_WITHIN);
        verdict.check(Check::LostJoin, !overdue, || format!("{run:?} was never confirmed"));
    }
}

/// Both yards require a permit, and a winch is always in one.
fn berths(history: &History, life: &Life, verdict: &mut Verdict) {
    let mut permits: HashMap<u32, Delivery> = HashMap::new();
    for turn in life.deliveries() {
        match turn.order.verb {
            Verb::Permit => _ = permits.insert(turn.order.key, turn),
            Verb::Berth => {
                let permit = permits.get(&turn.order.key);
                let permitted = permit.is_some_and(|permit| follows(history, permit, &turn, 0));
                verdict.check(Check::RuleRoaming, permitted, || format!("{turn:?} after {permit:?}"));
            }
            _ => {}
        }
    }
}
