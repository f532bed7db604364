//! Forgets outcomes that nobody will ask for, and the streams of clients that have gone.
//!
//! A client that was only cut off repeats what it has not heard about. So a stream is kept until the client has
//! stopped asking about every message in it, which the log records as its [`Horizon`]. Where that is hours away
//! and the room is needed, the outcomes go first. What is left still tells a repeat from a new message.
//!
//! A stream whose client has heard of everything goes sooner, though not within [`SHORT_DEADLINE_MAX`]. Copies of its
//! frames can outlast that, in a paused node or in the network, so no frame that may be as old begins a stream.

use std::cmp::Reverse;

use super::{context::Context, execute::Executor};
use crate::{
    HORIZON, Span,
    net::frame::Frame,
    state::{Horizon, Op, StreamChange},
    stream::{Intake, OUTCOMES_LEFT_MAX, Party, SHORT_DEADLINE_MAX, Sieve, Slot, StreamKey},
};

pub(super) const SWEEP_EVERY: Span = Span::secs(5);
/// A client that runs and can be heard is never silent for this long.
const SILENT_FOR: Span = Span::secs(5);
/// The changes that one look makes, and the outcomes that they may drop.
const CHANGES_SLICE: usize = 1024;
const OUTCOMES_SLICE: usize = 32 << 10;

/// A wait, as long as any client's clock may take over it.
fn with_drift(wait: Span) -> Span {
    wait + wait / 8
}

pub(super) fn is_a_client_s(stream: &StreamKey) -> bool {
    matches!(stream.party, Party::Client(_))
}

/// Drops outcomes above the floor.
pub(super) fn sift(cx: &mut Context, stream: StreamKey, mut sieve: Box<Sieve>) {
    let Some(inbox) = cx.state().inbox.get(&stream) else { return };
    // What has never come is still to be refused.
    sieve.range.end = sieve.range.end.min(inbox.end());
    if inbox.range(sieve.range.clone()).any(|(seq, slot)| slot.is_done() && sieve.drops(seq)) {
        cx.log.record(Op::Stream(StreamChange::Sift { stream, sieve }));
    }
}

/// Call it before a message with this deadline is logged or turned away.
pub(super) fn extend_horizon(cx: &mut Context, executor: &Executor, stream: StreamKey, deadline: Span) {
    if !stream.track.is_long() || !matches!(stream.party, Party::Client(_)) {
        return;
    }
    let known = cx.state().added.horizons.get(&stream).filter(|known| known.end == u64::MAX);
    let is_logged = || cx.state().inbox.get(&stream).is_some_and(|inbox| !inbox.is_empty());
    let unknown = known.is_none() && (is_logged() || executor.plain.end_of(stream).is_some());
    let wait = with_drift(if unknown { HORIZON } else { deadline.min(HORIZON) });
    if known.is_none_or(|known| known.until < cx.now.lower + wait) {
        // Further than needed, so that the next messages need no change of their own.
        let horizon = Horizon { end: u64::MAX, until: cx.now.lower + with_drift(wait) };
        cx.log.record(Op::Stream(StreamChange::Horizon { stream, horizon }));
    }
}

/// A floor that empties an inbox ends its horizon, though plain messages that are in no inbox yet may need it. So this
/// puts it back after `raise_floor`.
pub(super) fn keep_horizon<T>(
    cx: &mut Context,
    stream: StreamKey,
    raise_floor: impl FnOnce(&mut Context) -> T,
) -> T {
    let before = cx.state().added.horizons.get(&stream).copied();
    let result = raise_floor(cx);
    if let Some(horizon) = before.filter(|_| !cx.state().added.horizons.contains_key(&stream)) {
        cx.log.record(Op::Stream(StreamChange::Horizon { stream, horizon }));
    }
    result
}

/// A shard tells its floor once when a stream falls idle. If that was lost, this asks again.
pub(super) fn ask_for_floors(cx: &mut Context, intake: &mut Intake) {
    let net = &mut *cx.host.net;
    for (&stream, inbox) in
        cx.log.state().inbox.iter().filter(|(_, it)| it.items.len() as u64 >= OUTCOMES_LEFT_MAX)
    {
        let is_idle = intake.flow(stream).is_none_or(|flow| net.now() - flow.heard > SILENT_FOR);
        if let Party::Shard(shard) = stream.party
            && is_idle
            && inbox.items.front().is_some_and(Slot::is_done)
        {
            // Word of a new leader may have been lost too.
            net.send_to_replicas(shard, net.step.within(Span::ZERO), &Frame::Where(shard));
            intake.ask_for(net, stream, inbox.end()..inbox.end(), net.step.within(Span::ZERO));
        }
    }
}

/// Frees up to `excess` outcomes early. False if it has left some for the next look.
pub(super) fn forget_clients(cx: &mut Context, intake: &mut Intake, mut excess: u64) -> bool {
    let (now, net) = (cx.now.lower, &*cx.host.net);
    let is_silent = |stream: StreamKey| {
        matches!(stream.party, Party::Client(_))
            && intake.flow(stream).is_none_or(|flow| net.now() - flow.heard > SILENT_FOR)
    };
    let (mut ops, mut gone, mut outcomes) = (Vec::new(), Vec::new(), 0);
    let is_full = |ops: &[Op], outcomes| ops.len() >= CHANGES_SLICE || outcomes >= OUTCOMES_SLICE;
    for (&stream, inbox) in cx.state().inbox.iter().filter(|(stream, _)| is_silent(**stream)) {
        match cx.state().added.horizons.get(&stream).filter(|horizon| inbox.end() <= horizon.end) {
            _ if is_full(&ops, outcomes) => break,
            None => {
                let is_far = stream.track.is_long() && !inbox.is_empty();
                let (end, wait) =
                    if is_far { (u64::MAX, HORIZON) } else { (inbox.end(), SHORT_DEADLINE_MAX) };
                let horizon = Horizon { end, until: now + with_drift(wait) };
                ops.push(Op::Stream(StreamChange::Horizon { stream, horizon }));
            }
            Some(horizon) if horizon.until + with_drift(net.cluster.settings.settle_within) <= now => {
                outcomes += inbox.len();
                if inbox.iter().all(|(_, slot)| slot.is_done()) {
                    ops.push(Op::Forget { stream });
                }
            }
            Some(_) if !inbox.items.is_empty() && !net.has_heard(stream.party, SILENT_FOR) => {
                gone.push((Reverse(inbox.len()), stream, inbox.end()));
            }
            Some(_) => {}
        }
    }
    // A leader may have ended between a horizon and the message that it was for.
    let unused =
        cx.state().added.horizons.keys().filter(|it| !cx.state().inbox.contains_key(it) && is_silent(**it));
    ops.extend(unused.take(CHANGES_SLICE).map(|&stream| Op::Forget { stream }));
    if excess > 0 {
        gone.sort_unstable();
    }
    for (Reverse(count), stream, end) in gone {
        if excess == 0 || is_full(&ops, outcomes) {
            break;
        }
        (excess, outcomes) = (excess.saturating_sub(count as u64), outcomes + count);
        let sieve = Box::new(Sieve { range: 0..end, kept: Vec::new() });
        ops.push(Op::Stream(StreamChange::Sift { stream, sieve }));
    }
    let is_done = !is_full(&ops, outcomes);
    for op in ops {
        if let Op::Forget { stream } = op {
            intake.forget(stream);
        }
        cx.log.record(op);
    }
    is_done
}
