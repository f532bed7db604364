//! The promises about single messages, their order and their groups.

use super::history::{Connection, Delivery, History, Message, Origin};
use super::yards::is_member;
use super::{Check, Verdict};
use crate::clock::{MS, SECOND, Stamp};
use crate::load::QUIET;
use crate::mix::{FAR, LARGEST_SAFETY_PAYLOAD, WIDE};
use crate::order::{Party, Shape, Verb};
use crate::record::Word;
use std::collections::{HashMap, HashSet};

const REPORT_BOUND: i64 = 50 * MS;
const SETTLE_WITHIN: i64 = 60 * SECOND;
/// For the way from the client's thread to the audit's, and for stalls too short to be recorded.
const GRACE: i64 = 5 * MS;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    for message in &history.messages {
        timing(history, message, verdict);
        truth(history, message, verdict);
        reporting(history, message, verdict);
        refusals(message, verdict);
    }
    for session in history.sessions.values() {
        for &(from, to) in &session.waits {
            let told = to.ns - from.ns <= QUIET + session.stalled(from, to) + GRACE;
            verdict
                .check(Check::Silence, told, || format!("a gateway heard nothing from {from:?} to {to:?}"));
        }
        for &(from, to) in &session.lingerings {
            let ended = to.ns - from.ns <= REPORT_BOUND + session.stalled(from, to);
            verdict.check(Check::EndlessWait, ended, || {
                format!("it ended at {from:?}, and a wait lasted to {to:?}")
            });
        }
    }
    replies(history, verdict);
    send_order(history, verdict);
    stop_order(history, verdict);
    for group in history.messages.chunk_by(|a, b| a.order.id == b.order.id) {
        if matches!(group[0].shape, Shape::Atomic | Shape::Ordered) {
            let members: Vec<&Message> = group.iter().collect();
            if members.len() >= WIDE as usize {
                let fate = if group[0].deliveries.is_empty() { "not delivered" } else { "delivered" };
                verdict.count(format!("wide groups {fate}"), 1);
                let again = group.iter().filter(|member| member.runs > 1 && !member.deliveries.is_empty());
                verdict
                    .count("members of wide groups that counted only when run again", again.count() as u64);
            }
            whole(history, &members, Check::TornGroup, verdict);
            if group[0].shape == Shape::Ordered {
                in_turn(history, &members, Check::GroupOrder, verdict);
            }
        }
    }
}

fn timing(history: &History, message: &Message, verdict: &mut Verdict) {
    let (clocks, story) = (&history.clocks, || format!("{message:?}"));
    for delivery in &message.deliveries {
        verdict.check(Check::Duplicate, message.deliveries.len() == 1, story);
        verdict.check(Check::Early, !clocks.before(delivery.start, message.sent.0 + message.release), story);
        if message.to.is_endpoint() {
            verdict.check(Check::ExpiredCommand, is_in_date(history, delivery, message.due()), story);
        } else if message.shape != Shape::Timer || message.deadline > 0 {
            verdict.check(Check::Late, !clocks.before(message.due(), delivery.end), story);
        }
    }
    if message.order.verb == Verb::Fail {
        verdict.check(Check::FailureCounted, message.deliveries.is_empty(), story);
    }
}

/// Whether an endpoint could act on a command only until `limit`. One that had expired by the time the gateway
/// looked must have been handed over just before.
pub(super) fn is_in_date(history: &History, command: &Delivery, limit: Stamp) -> bool {
    if let Some(expiry) = command.expiry {
        return !history.clocks.before(limit, expiry);
    }
    let overdue = history.clocks.least(limit, command.start).unwrap_or(0);
    let gateways = history.gateways(command.to);
    let gateways = gateways.filter(|session| session.began.clock == command.start.clock);
    let stalled =
        gateways.map(|session| session.stalled(command.start - overdue, command.start)).sum::<i64>();
    overdue <= stalled + GRACE
}

fn truth(history: &History, message: &Message, verdict: &mut Verdict) {
    let story = || format!("{message:?}");
    let accepted = message.told.iter().any(|told| told.word == Word::Accepted);
    for told in &message.told {
        let is_true = match (&told.word, message.deliveries.first()) {
            (Word::Accepted, _) => continue,
            (Word::Delivered { .. }, None) if !history.is_closed(message) => continue,
            (Word::Delivered { .. }, None) | (Word::Refused(_) | Word::Missed(_), Some(_)) => false,
            // A gateway reads its clock only after the hand-over.
            (Word::Delivered { .. }, Some(_)) if message.to.is_endpoint() => true,
            (Word::Delivered { least_age }, Some(turn)) => {
                verdict.check(Check::WrongAge, !history.clocks.before(told.at - *least_age, turn.end), story);
                !history.clocks.before(told.at, turn.end)
            }
            (Word::Refused(_), None) => {
                !accepted && (told.given_back == Some(message.order) || message.shape != Shape::Single)
            }
            (Word::Missed(_), None) => true,
            (Word::Unconfirmed { .. }, turn) => turn
                .is_none_or(|turn| message.to.is_endpoint() || !history.clocks.before(told.at, turn.start)),
        };
        verdict.check(Check::FalseOutcome, is_true, story);
    }
}

/// A reply comes at most once, to the client that asked for it, from a turn that counts.
fn replies(history: &History, verdict: &mut Verdict) {
    let mut heard = HashSet::new();
    for (&listener, session) in &history.sessions {
        for &id in &session.echoes {
            let message = history.first_member(id);
            let owed = message.is_some_and(|message| {
                matches!(message.origin, Origin::Client { process, .. } if process == listener)
                    && !(message.deliveries.is_empty() && history.is_closed(message))
            });
            verdict.check(Check::Reply, heard.insert(id) && owed, || format!("a reply to {message:?}"));
        }
    }
}

/// The messages that must never be accepted.
fn refusals(message: &Message, verdict: &mut Verdict) {
    let story = || format!("{message:?}");
    let mut words = message.told.iter().map(|told| &told.word);
    let kept_out = message.deliveries.is_empty() && words.clone().all(|word| *word != Word::Accepted);
    let outsized = message.order.size > LARGEST_SAFETY_PAYLOAD || message.release > 0;
    if message.connection == Connection::Ended {
        let refused = words.all(|word| *word == Word::Refused("Disconnected".into()));
        verdict.check(Check::AfterDisconnect, kept_out && refused, story);
    }
    if message.forbidden {
        verdict.check(Check::Forbidden, kept_out, story);
    }
    if message.order.verb.is_safety() && outsized && message.shape != Shape::Timer {
        verdict.check(Check::PastLimit, kept_out, story);
    }
}

fn reporting(history: &History, message: &Message, verdict: &mut Verdict) {
    if message.shape == Shape::Timer {
        return;
    }
    let story = || format!("{message:?}");
    let first = message.told.iter().find(|told| told.word != Word::Accepted);
    if let Origin::Client { process, .. } = message.origin {
        let session = &history.sessions[&process];
        if let Some(first) = first.filter(|first| first.at.ns < session.last_sign.ns) {
            let excuse = session.stalled(message.due(), first.at) + GRACE;
            let overdue = first.at.ns - report_bound(message).ns;
            let story = || format!("{} ms over, {} ms excused: {message:?}", overdue / MS, excuse / MS);
            let excused = (1..=excuse).contains(&overdue);
            verdict
                .count("late reports that are excused, since their client was not running", excused.into());
            verdict.check(Check::LateReport, overdue <= excuse, story);
        }
    }
    let (listened, to_the_end) = listening(history, message);
    let is_open = first.is_none() && !listened && message.deadline >= FAR * MS;
    verdict.count("far messages with no outcome yet, excused since none is due", is_open.into());
    // Only a yard's members are owed an outcome, and only theirs settle.
    if let Shape::Yard(yard) = message.shape {
        if !is_member(history, message.to, yard, message.sent) {
            return;
        }
        if listened {
            verdict.check(Check::LeftOut, first.is_some(), story);
        }
    } else if listened {
        verdict.check(Check::SilentLoss, first.is_some(), story);
    }
    let doubted = message.told.iter().any(|told| matches!(told.word, Word::Unconfirmed { .. }));
    if let Some(last) = message.told.last().filter(|_| doubted && to_the_end && history.is_closed(message)) {
        let settled = match last.word {
            // What was on its way to an endpoint that restarted stays unconfirmed.
            Word::Unconfirmed { .. } if changed_gateway(history, message) => return,
            Word::Unconfirmed { last: true } if message.connection == Connection::EndedLater => true,
            Word::Unconfirmed { last: true } => {
                !history.clocks.before(last.at, message.sent.0 + SETTLE_WITHIN)
            }
            Word::Unconfirmed { last: false } => false,
            _ => true,
        };
        verdict.check(Check::Unsettled, settled, story);
    }
}

/// Whether a gateway of its endpoint ended while the command can have been on its way there, or its report on the way back.
fn changed_gateway(history: &History, command: &Message) -> bool {
    let mut tenures = history.tenures.iter().filter(|tenure| tenure.hoist == command.to);
    tenures.any(|tenure| {
        !tenure.outlasted(history, command.due()) && !history.clocks.before(command.due(), tenure.asked())
    })
}

fn report_bound(message: &Message) -> Stamp {
    message.due() + REPORT_BOUND + message.deadline / 500
}

/// Whether its sender certainly lived to hear the first outcome, and the last.
pub(super) fn listening(history: &History, message: &Message) -> (bool, bool) {
    let bound = report_bound(message);
    match message.origin {
        Origin::Client { process, .. } => {
            let session = &history.sessions[&process];
            let ran = session.last_sign.ns - bound.ns - session.stalled(message.due(), session.last_sign);
            // The outcome of a far message is not due before the audit ends.
            let ended = session.ended && message.deadline < FAR * MS;
            (ended || ran > SECOND, ended)
        }
        Origin::Actor { actor, .. } => {
            let closed = history.is_closed_after(actor, bound);
            (closed, closed)
        }
    }
}

fn delivered<'a>(history: &'a History) -> impl Iterator<Item = (&'a Message, &'a Delivery)> {
    let messages = history.messages.iter().filter(|message| message.shape != Shape::Timer);
    messages.filter_map(|message| Some((message, message.deliveries.first()?)))
}

fn send_order(history: &History, verdict: &mut Verdict) {
    // The latest ordinary and safety message from each origin to each party.
    let mut latest: HashMap<(Origin, Party), [Option<&Message>; 2]> = HashMap::new();
    for (message, delivery) in delivered(history) {
        let lanes = latest.entry((message.origin, message.to)).or_default();
        for earlier in lanes.iter().flatten() {
            let overtook = history.precedes(delivery, &earlier.deliveries[0]);
            verdict.check(Check::Reordered, !overtook, || format!("{message:?} overtook {earlier:?}"));
        }
        lanes[usize::from(message.order.verb.is_safety())] = Some(message);
    }
}

/// What a turn that had not seen a stop sends to the hoist never arrives after what the stop sends there.
fn stop_order(history: &History, verdict: &mut Verdict) {
    let mut commands: HashMap<Party, Vec<(&Message, Delivery)>> = HashMap::new();
    for (message, _) in delivered(history).filter(|(message, _)| message.to.is_endpoint()) {
        commands.entry(message.to).or_default().extend(message.cause.map(|cause| (message, cause)));
    }
    for commands in commands.values() {
        let (stops, others): (Vec<_>, Vec<_>) =
            commands.iter().partition(|(_, cause)| cause.order.verb.is_safety());
        for (message, cause) in others {
            if let Some((stop, _)) = stops.get(stops.partition_point(|(_, stop)| stop.latch < cause.latch)) {
                let overtook = history.precedes(&stop.deliveries[0], &message.deliveries[0]);
                verdict.check(Check::AfterStop, !overtook, || format!("{message:?} came after {stop:?}"));
            }
        }
    }
}

pub(super) fn whole(history: &History, members: &[&Message], check: Check, verdict: &mut Verdict) {
    if members.iter().any(|member| !member.deliveries.is_empty()) {
        let torn = members.iter().any(|member| member.deliveries.is_empty() && history.is_closed(member));
        verdict.check(check, !torn, || format!("{members:?}"));
    }
}

pub(super) fn in_turn(history: &History, members: &[&Message], check: Check, verdict: &mut Verdict) {
    for pair in members.windows(2) {
        if let (Some(first), Some(second)) = (pair[0].deliveries.first(), pair[1].deliveries.first()) {
            verdict.check(check, !history.clocks.before(second.start, first.end), || format!("{pair:?}"));
        }
    }
}
