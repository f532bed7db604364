//! What may become of a message once it is accepted.

use super::history::{Delivery, History, Message, Origin};
use super::{Check, Verdict};
use crate::clock::{MS, Stamp};
use crate::order::{Party, Verb};
use crate::record::{Event, Word};
use std::collections::HashMap;

/// A node that loses this much of a message's time has not had a processor for each busy thread.
const STARVED: i64 = 20 * MS;

pub(super) fn check(history: &History, processes: &[Vec<Event>], verdict: &mut Verdict) {
    supersession(history, verdict);
    if processes.iter().flatten().any(|event| matches!(event, Event::Orderly)) {
        no_accepted_message_misses(history, processes, verdict);
    }
}

fn no_accepted_message_misses(history: &History, processes: &[Vec<Event>], verdict: &mut Verdict) {
    let nodes = processes.iter().enumerate().filter(|(process, _)| !history.sessions.contains_key(process));
    let starved = |message: &Message| {
        let lost = |event: &Event| match *event {
            Event::Stalled { from, to, lost }
                if !history.clocks.before(message.due(), from)
                    && !history.clocks.before(to, message.sent.0) =>
            {
                lost
            }
            _ => 0,
        };
        nodes.clone().any(|(_, events)| events.iter().map(lost).sum::<i64>() >= STARVED)
    };
    for send in history.messages.chunk_by(|a, b| a.order.id == b.order.id) {
        let message = &send[0];
        if message.told.iter().any(|told| told.word == Word::Accepted) {
            let missed = message.told.iter().any(|told| matches!(told.word, Word::Missed(_)));
            let excused = missed && starved(message);
            verdict.count("accepted sends that missed, excused since a node was not running", excused.into());
            verdict.check(Check::AcceptedMissed, !missed || excused, || {
                format!("{message:?} of {}", send.len())
            });
        }
    }
}

/// Only its own sender's later safety message to the same party may displace a message, or an unlock the
/// command of a lift that came before it.
fn supersession(history: &History, verdict: &mut Verdict) {
    let sender = |message: &Message| match message.origin {
        Origin::Actor { actor, .. } => Origin::Actor { actor, safety: false },
        client => client,
    };
    let mut stops: HashMap<(Origin, Party), Vec<(Stamp, Stamp)>> = HashMap::new();
    for stop in history.messages.iter().filter(|message| message.order.verb.is_safety()) {
        stops.entry((sender(stop), stop.to)).or_default().push(stop.sent);
    }
    let mut unlocks: HashMap<_, Vec<&Delivery>> = HashMap::new();
    for turn in history.messages.iter().flat_map(|message| &message.deliveries) {
        if turn.order.verb == Verb::Unlock {
            unlocks.entry((turn.to, turn.order.key)).or_default().push(turn);
        }
    }
    let superseded = Word::Missed("Superseded".into());
    for send in history.messages.chunk_by(|a, b| a.order.id == b.order.id) {
        for message in send {
            let Some(told) = message.told.iter().find(|told| told.word == superseded) else { continue };
            let is_later = |sent: &(Stamp, Stamp)| {
                !history.clocks.before(sent.1, message.sent.0) && !history.clocks.before(told.at, sent.0)
            };
            // A group has one outcome, which any member can cause.
            let mut members =
                send.iter().filter(|member| member.to == message.to || !member.shape.is_broadcast());
            let displaced = members.any(|member| {
                stops.get(&(sender(member), member.to)).is_some_and(|stops| stops.iter().any(is_later))
            });
            let revoked = message.cause.iter().filter(|lift| lift.order.verb == Verb::Lift).any(|lift| {
                let is_between = |unlock: &&Delivery| {
                    !history.clocks.before(unlock.start, lift.end)
                        && !history.clocks.before(told.at, unlock.start)
                };
                matches!(message.to, Party::Hoist(_))
                    && unlocks.get(&(lift.to, lift.order.key)).is_some_and(|all| all.iter().any(is_between))
            });
            verdict.check(Check::FalseSupersession, displaced || revoked, || format!("{message:?}"));
        }
    }
}
