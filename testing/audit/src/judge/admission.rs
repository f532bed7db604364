//! What may become of a message once it is accepted.

use super::gateways::Tenure;
use super::history::{Delivery, History, Message, Origin, delivery, lost_between};
use super::restarts::is_crossed;
use super::{Check, Verdict};
use crate::clock::{MS, SECOND, Stamp};
use crate::order::{ALARM_STOP, DEFAULT_STOP, Party, Verb};
use crate::record::{Event, Run, Sign, Word};
use crate::site::has_trip;
use std::collections::{HashMap, HashSet};
use tidegate::Priority;

/// A worker's plan has an eighth to spare, so a loss of less than that of a window makes nothing miss.
const SPARE: i64 = 8;
/// A stop that is owed runs at once, unless a fault comes between.
const OWED_STOP_WITHIN: i64 = 2 * SECOND;
/// A shard knows a late stop's date no worse than this, on the audit's links.
const LATE_STOP_DOUBT: i64 = 20 * MS;
/// A machine that is held has some command refused this near to any other.
const HOLD_SHOWS_WITHIN: i64 = 2 * SECOND;
pub(super) const EXCUSED: &str =
    "accepted sends that missed, excused since a node on their way was not running";

pub(super) fn check(history: &History, processes: &[Vec<Event>], verdict: &mut Verdict) {
    supersession(history, verdict);
    let least_stall = |event: &Event| match *event {
        Event::Orderly { least_stall } => Some(least_stall),
        _ => None,
    };
    if let Some(least_stall) = processes.iter().flatten().find_map(least_stall) {
        no_accepted_message_misses(history, processes, least_stall, verdict);
    }
}

/// All its processes are on one machine.
fn no_accepted_message_misses(
    history: &History,
    processes: &[Vec<Event>],
    least_stall: i64,
    verdict: &mut Verdict,
) {
    let (mut placed, mut stalls) = (HashMap::new(), HashMap::<u32, Vec<_>>::new());
    for events in processes {
        let mut watched = None;
        for event in events {
            match (event, watched) {
                (&Event::Placed { actor, nodes }, _) => drop(placed.insert(actor, nodes)),
                (&Event::Watched { node }, _) => watched = Some(node),
                (&Event::Stalled { from, to, lost }, Some(node)) => {
                    stalls.entry(node).or_default().push((from, to, lost));
                }
                _ => {}
            }
        }
    }
    let sends = || history.messages.chunk_by(|a, b| a.order.id == b.order.id);
    // The most that a node on its way lost of its time, and the least that can have made it miss.
    let weigh = |send: &[Message]| {
        let (from, to) = (send[0].sent.0, send[0].due());
        // A group may have held one of its actors, until the group's slowest shard had spoken.
        let is_in_the_way = |group: &&[Message]| {
            group.len() > 1
                && (group[0].sent.0.ns + group[0].release < to.ns && from.ns < group[0].due().ns)
                && group.iter().any(|member| send.iter().any(|own| own.to == member.to))
        };
        let members = send.iter().chain(sends().filter(is_in_the_way).flatten());
        let nodes: HashSet<_> = members.filter_map(|member| placed.get(&member.to)).flatten().collect();
        let lost = nodes.into_iter().filter_map(|node| Some(lost_between(stalls.get(node)?, from, to))).max();
        // A sender that is not run leaves its message less time.
        let held_up = match send[0].origin {
            Origin::Client { process, .. } => history.sessions[&process].stalled(from, to),
            Origin::Actor { .. } => 0,
        };
        (lost.unwrap_or(0), ((send[0].deadline - send[0].release.max(held_up)) / SPARE).max(least_stall))
    };
    for send in sends() {
        let message = &send[0];
        if message.told.iter().any(|told| told.word == Word::Accepted) {
            let missed = message.told.iter().any(|told| matches!(told.word, Word::Missed(_)));
            let (lost, enough) = if missed { weigh(send) } else { (0, 0) };
            verdict.count(EXCUSED, (missed && lost >= enough).into());
            verdict.check(Check::AcceptedMissed, lost >= enough, || {
                format!("{} ms lost, {} ms needed: {message:?} of {}", lost / MS, enough / MS, send.len())
            });
        }
    }
}

/// A message gives way only to a later safety message of its own sender, and an opening to a closing.
fn supersession(history: &History, verdict: &mut Verdict) {
    let mut stops: HashMap<(Origin, Party), Vec<(Stamp, Stamp)>> = HashMap::new();
    for stop in history.messages.iter().filter(|message| message.order.verb.is_safety()) {
        stops.entry((stop.origin.sender(), stop.to)).or_default().push(stop.sent);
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
            let displaced = !message.to.is_endpoint()
                && message.priority != Priority::Safety
                && members.any(|member| {
                    stops
                        .get(&(member.origin.sender(), member.to))
                        .is_some_and(|stops| stops.iter().any(is_later))
                        || is_just_after_late_stop(history, member)
                });
            let right = displaced
                || is_resumed_again(history, message, told.at)
                || is_crossed(history, message, told.at)
                || is_barred(history, message, told.at)
                || is_between_gateways(history, message, told.at)
                || is_revoked(history, message, told.at)
                || is_held(history, message, told.at);
            verdict.check(Check::FalseSupersession, right, || format!("{message:?}"));
        }
    }
}

/// Whether its sender had only just sent the same actor a trip's stop, which had no turn of its own.
fn is_just_after_late_stop(history: &History, message: &Message) -> bool {
    matches!(message.to, Party::Winch(number) if has_trip(number))
        && history.messages.iter().any(|stop| {
            (stop.order.verb, stop.origin.sender(), stop.to)
                == (Verb::Halt, message.origin.sender(), message.to)
                && stop.deliveries.is_empty()
                && !history.clocks.before(message.sent.1, stop.sent.0)
                && !history.clocks.before(stop.sent.1 + LATE_STOP_DOUBT, message.sent.0)
        })
}

/// Whether it is a resume that had to wait, and behind which its sender has sent the same actor another.
fn is_resumed_again(history: &History, message: &Message, told: Stamp) -> bool {
    let name = |it: &Message| (it.order.verb, it.origin.sender(), it.to);
    message.order.verb == Verb::Resume
        && !message.to.is_endpoint()
        && had_to_wait(history, message, told)
        && history.messages.iter().any(|later| {
            name(later) == name(message)
                && later.order.id != message.order.id
                && !history.clocks.before(later.sent.1, message.sent.0)
                && !history.clocks.before(told, later.sent.0)
        })
}

/// Whether the resume's actor was owed a stop, or had yet to start and so to learn of its sets' stops.
fn had_to_wait(history: &History, resume: &Message, told: Stamp) -> bool {
    let Some(life) = history.lives.get(&resume.to) else { return true };
    let was_owed = |turn: Delivery| {
        [DEFAULT_STOP, ALARM_STOP].contains(&turn.order.id)
            && !history.clocks.before(turn.end, resume.sent.0)
            && !history.clocks.before(told + OWED_STOP_WITHIN, turn.start)
    };
    life.safety_turns.iter().chain(&life.undone).filter_map(|run| delivery(run)).any(was_owed)
        || life.turns.first().is_none_or(|first| !history.clocks.before(first.start, resume.sent.0))
}

fn safety_turns<'a>(history: &'a History, winch: Party) -> impl Iterator<Item = &'a Run> {
    history.lives.get(&winch).into_iter().flat_map(|life| life.safety_turns.iter().copied())
}

fn is_stop(run: &Run) -> bool {
    delivery(run).is_some_and(|turn| turn.order.verb == Verb::Halt)
}

/// Whether it is a command that a later stop or safety command bars. An open trip bars it before that turn has run.
fn is_barred(history: &History, command: &Message, told: Stamp) -> bool {
    let (Party::Hoist(number), Some(cause)) = (command.to, command.cause) else { return false };
    let seen = cause.latch as usize + usize::from(cause.order.verb.is_safety());
    let bars = |run: &Run| run.safety && (is_stop(run) || !run.sends.is_empty());
    safety_turns(history, cause.to)
        .skip(seen)
        .any(|run| bars(run) && !history.clocks.before(told, run.start) || is_stop(run) && has_trip(number))
        || undone_between(history, &cause, told).any(bars)
}

/// The actor's turns since this one that a change of leader has undone. What they withdrew stays withdrawn.
fn undone_between<'a>(history: &'a History, turn: &Delivery, told: Stamp) -> impl Iterator<Item = &'a Run> {
    let undone = history.lives.get(&turn.to).into_iter().flat_map(|life| life.undone.iter().copied());
    let since = turn.opened;
    undone.filter(move |run| {
        !history.clocks.before(run.start + run.took, since) && !history.clocks.before(told, run.start)
    })
}

/// Whether it is a command that a newcomer's "go safe" can have taken the place of, before its first ordinary one.
fn is_between_gateways(history: &History, command: &Message, told: Stamp) -> bool {
    let tenures = || history.tenures.iter().filter(|tenure| tenure.hoist == command.to);
    let is_new = |tenure: &Tenure| {
        let mut earlier =
            tenure.heard.iter().take_while(|heard| history.clocks.before(heard.at, command.sent.0));
        !earlier.any(|heard| match heard.sign {
            Sign::Command { order, .. } => !order.verb.is_safety(),
            sign => matches!(sign, Sign::Leaving | Sign::Detached),
        })
    };
    tenures().count() > 1
        && tenures().any(|tenure| !history.clocks.before(told, tenure.asked()) && is_new(tenure))
}

/// Whether it is a command to a machine under a restart hold, which is the audit's only cause of that refusal.
fn is_held(history: &History, command: &Message, told: Stamp) -> bool {
    let refusal = Word::Refused("Constraint".into());
    command.to.is_endpoint()
        && history.messages.iter().any(|other| {
            other.to == command.to
                && other.told.iter().any(|it| it.word == refusal)
                && !history.clocks.before(other.sent.1 + HOLD_SHOWS_WITHIN, command.sent.0)
                && !history.clocks.before(told + HOLD_SHOWS_WITHIN, other.sent.0)
        })
}

/// Whether it is the command of a lift whose permit was revoked before the report.
fn is_revoked(history: &History, command: &Message, told: Stamp) -> bool {
    let Some(lift) = command.cause.filter(|cause| cause.order.verb == Verb::Lift) else { return false };
    let unlocks = |turn: &Delivery| (turn.order.verb, turn.order.key) == (Verb::Unlock, lift.order.key);
    let is_between =
        |turn: Delivery| history.precedes(&lift, &turn) && !history.clocks.before(told, turn.start);
    command.to.is_endpoint()
        && (history.lives[&lift.to].deliveries().filter(unlocks).any(is_between)
            || undone_between(history, &lift, told).filter_map(delivery).any(|turn| unlocks(&turn)))
}
