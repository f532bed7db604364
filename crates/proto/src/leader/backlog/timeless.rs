//! Messages that were waiting when the shard lost the time, until their senders have said how old they are.
//!
//! Such a message looks expired. Its sender may have run on, so it is kept off the schedule and the sender is asked.
//! An answer is logged as a new time of sending. A message that gets none is missed, with the time lost.
//! While its sender is silent, a member that was away may return and say instead.
//!
//! # Why it is safe
//!
//! The new time comes from the sender's timeline, exactly as the first did. Send order holds because the party's
//! further messages are not taken meanwhile, except for its safety messages, and those first end the waiting
//! messages that they could overtake. A declared stop is passed instead, but by no resume.
//! A message with a provisional turn holds its actor, so it is not kept back.
//!
//! A message that waited before the shard lost turns may have run or been cancelled in those. So nobody is asked about it.
//! For a loss that the shard does not know of, a sender gives no time for a message whose outcome it has.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::{Backlog, Streams};
use crate::{
    HORIZON, Instant, Lane, LowerTime, Moment, Reason, Span,
    leader::context::{Context, View},
    net::frame::{Frame, SendTimes, Stamp, StreamId, Submit},
    state::{Fact, Op, State},
    stream::{Message, MessageId, Party, Slot, Status, StreamKey},
};

const ASK_EVERY: Span = Span::millis(40);

#[derive(Debug)]
pub(super) struct Inquiry {
    backlog: Streams,
    /// Those that had provisional turns when the term began, and so are on the schedule.
    running: FxHashSet<MessageId>,
    /// What is still to be asked. It goes from the back, so a next leader can tell by the front whether it ended.
    unasked: Streams,
    ask_at: Instant,
    /// By then all have expired, however short the full outage was.
    until: LowerTime,
}

fn waiting<'a>(
    state: &'a State,
    running: &'a FxHashSet<MessageId>,
    (stream, range): &(StreamKey, Range<u64>),
) -> impl Iterator<Item = (MessageId, &'a Message)> + use<'a> {
    let (stream, range) = (*stream, range.clone());
    let slots = state.inbox.get(&stream).into_iter().flat_map(move |inbox| inbox.range(range.clone()));
    let pending = slots.filter_map(move |(seq, slot)| match slot {
        Slot::Pending { inbound, .. } => Some((MessageId { stream, seq }, &inbound.message)),
        _ => None,
    });
    pending.filter(|(id, _)| !running.contains(id))
}

impl Backlog {
    /// Takes a party's ordinary streams out of a new leader's backlog, if its sender should be asked first.
    pub(super) fn set_timeless_aside(&mut self, view: View, party: Party, backlog: &mut Streams) {
        let (state, outages) = (view.state, view.state.outages());
        if outages.time_lost.is_none_or(|last| view.now.lower - last.lower > HORIZON) {
            return;
        }
        let running = state.provisionals.keys().copied().filter(|id| id.stream.party == party).collect();
        let begins_timeless = |part: &(StreamKey, Range<u64>)| {
            let first = waiting(state, &running, part).next().filter(|_| !part.0.track.is_safety());
            first.is_some_and(|(_, message)| outages.lost_time_since(message.sent.upper))
        };
        if party == Party::Shard(view.shard) || !backlog.iter().any(begins_timeless) {
            return;
        }
        let backlog: Streams = backlog.extract_if(.., |(stream, _)| !stream.track.is_safety()).collect();
        let (mut until, mut unasked) = (LowerTime::LONG_AGO, Streams::new());
        let all = backlog.iter().flat_map(|part| waiting(state, &running, part));
        for (MessageId { stream, seq }, message) in all.filter(|(_, message)| is_timeless(view, message)) {
            until = until.max(message.expired());
            match unasked.last_mut() {
                Some((same, range)) if *same == stream && seq - range.start < SendTimes::COUNT_MAX => {
                    range.end = seq + 1
                }
                _ => unasked.push((stream, seq..seq + 1)),
            }
        }
        self.timeless.insert(party, Inquiry { backlog, running, unasked, ask_at: Instant::LONG_AGO, until });
    }

    /// False if the frame must be dropped, so that its sender repeats it after the answer.
    pub(in crate::leader) fn may_pass_timeless(&mut self, cx: &mut Context, submit: &Submit) -> bool {
        let party = submit.stream.from;
        let Some(inquiry) = self.timeless.get(&party) else { return true };
        if !submit.stream.track.is_safety() {
            return false;
        }
        let is_overtaken = |earlier: &Message| {
            let mut later = submit.items.iter().map(|item| &item.message);
            later.any(|later| (later.sender, later.target) == (earlier.sender, earlier.target))
                && !is_stop(cx.view(), earlier)
        };
        let all = inquiry.backlog.iter().flat_map(|part| waiting(cx.state(), &inquiry.running, part));
        let overtaken: Vec<_> = all.filter(|(_, message)| is_overtaken(message)).map(|(id, _)| id).collect();
        for first in overtaken {
            cx.log.record(Op::Decide { first, count: 1, status: Status::missed(Reason::TimeLost) });
            cx.log.report(first.stream, first.seq..first.seq + 1, cx.now.upper);
        }
        true
    }

    /// Whether this safety message is a resume that would pass a released stop of its sender, and then be undone by it.
    pub(in crate::leader) fn passes_timeless_stop(
        &self,
        view: View,
        party: Party,
        message: &Message,
    ) -> bool {
        let Some(inquiry) = self.timeless.get(&party) else { return false };
        let is_due_stop = |it: &Message| {
            (it.sender, it.target) == (message.sender, message.target)
                && it.opens() <= view.now.lower
                && is_stop(view, it)
        };
        let mut all = inquiry.backlog.iter().flat_map(|part| waiting(view.state, &inquiry.running, part));
        view.host.rules.resumes(view.actor(message.target), message.kind)
            && all.any(|(_, it)| is_due_stop(it))
    }

    pub(in crate::leader) fn awaits_old_time(&self) -> bool {
        self.old_time.is_none() && !self.timeless.is_empty()
    }

    pub(in crate::leader) fn take_old_time(&mut self, old_time: Option<Stamp>) {
        self.old_time = Some(old_time);
        for (party, inquiry) in self.timeless.extract_if(.., |_, _| old_time.is_some()).collect::<Vec<_>>() {
            self.take_backlog(party, inquiry.backlog);
        }
    }

    /// Call it before an inherited message is scheduled.
    pub(in crate::leader) fn restore_time(&self, cx: &mut Context, id: MessageId, message: &Message) {
        if let Some(Some(old_time)) = self.old_time
            && is_timeless(cx.view(), message)
            && message.group.is_none()
            && let Some(sent) = convert_send_time(cx.view(), message, message.sent, old_time)
        {
            cx.log.record(Op::Retime { first: id, times: vec![Some(sent)] });
        }
    }

    pub(in crate::leader) fn ask_for_send_times(&mut self, cx: &mut Context) {
        if self.timeless.is_empty() {
            return;
        }
        let (now, lower, me) = (cx.host.net.now(), cx.now.lower, Party::Shard(cx.shard));
        let is_over = |_: &Party, inquiry: &mut Inquiry| inquiry.unasked.is_empty() || inquiry.until <= lower;
        for (party, inquiry) in self.timeless.extract_if(.., is_over).collect::<Vec<_>>() {
            self.take_backlog(party, inquiry.backlog);
        }
        for (&party, inquiry) in self.timeless.iter_mut().filter(|(_, it)| it.ask_at <= now) {
            let (Some((stream, range)), net) = (inquiry.unasked.last().cloned(), &mut *cx.host.net) else {
                continue;
            };
            inquiry.ask_at = now + ASK_EVERY + net.round_trip(party);
            let (stream, send_by) =
                (StreamId { from: party, to: me, track: stream.track }, net.step.at_once(Lane::Prompt));
            let question = Frame::WhenSent { stream, range };
            match party {
                Party::Shard(shard) => {
                    net.repeat_to_replicas(shard, send_by, &question, crate::net::Need::Live)
                }
                Party::Client(_) => net.send_to(party, send_by, question),
            }
        }
    }

    pub(in crate::leader) fn handle_send_times(
        &mut self,
        cx: &mut Context,
        SendTimes { stream, first, stamp, times }: SendTimes,
    ) {
        let Some(inquiry) = self.timeless.get_mut(&stream.from) else { return };
        let asked = (stream.at_receiver(), first..first.saturating_add(times.len() as u64));
        if inquiry.unasked.last() != Some(&asked) {
            return;
        }
        inquiry.ask_at = Instant::LONG_AGO;
        inquiry.unasked.pop();
        let mut ours = vec![None; times.len()];
        for (id, message) in waiting(cx.state(), &inquiry.running, &asked)
            .filter(|(_, message)| is_timeless(cx.view(), message))
        {
            let at = (id.seq - first) as usize;
            ours[at] = times[at].and_then(|sent| convert_send_time(cx.view(), message, sent, stamp));
        }
        if ours.iter().any(Option::is_some) {
            cx.log.record(Op::Retime { first: MessageId { stream: asked.0, seq: first }, times: ours });
        }
        self.ask_for_send_times(cx);
    }
}

fn is_stop(view: View, message: &Message) -> bool {
    view.host.rules.only_stops(view.actor(message.target), message.kind)
}

/// Whether it may only seem to have expired, and no lost turn can have ended it.
fn is_timeless(view: View, message: &Message) -> bool {
    view.state.outages().lost_time_since(message.sent.upper)
        && view.now.lower < message.expired()
        && view.state.added.set_facts.get(&Fact::LastLoss).is_none_or(|loss| loss.upper < message.sent.upper)
}

/// `None` if the sender has lost the time too, or says less than this shard knows to have passed.
fn convert_send_time(view: View, message: &Message, sent: Moment, stamp: Stamp) -> Option<Moment> {
    let net = &*view.host.net;
    let age = stamp.timeline(net.drift_ppm()).at(net.now()).since(sent);
    let Moment { upper, lower } = view.now.before(age);
    let is_sound = age.width() < HORIZON && age.most >= view.now.since(message.sent).least;
    is_sound.then_some(Moment { upper, lower: lower.min(message.sent.lower) })
}
