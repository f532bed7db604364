//! Makes time for the reports of very many messages that wait for shards which do not answer.
//!
//! A message that may have arrived cannot be given up before its deadline, so those are started on as early as can
//! be. One that has never left can be refused at any time, so those are refused in slices ahead of their deadlines.
//! And no more leave for shards that have not answered than there would be time to report.
//!
//! # Why it is safe
//!
//! Only a message of this sender's own epoch is refused, so no earlier leader has sent it. If its stream goes on, a
//! tombstone takes its place. A leader's refusal counts only once it is committed, and then no later leader sends it.

use std::collections::VecDeque;

use super::{GIVEN_UP_MAX, Outbound};
use crate::{
    Instant, Reason, Span,
    net::Net,
    stream::{
        MessageId, Party, Status, StreamKey,
        outflow::{Flight, Outflow, Told},
        report_book::{BOOKED_DEADLINE_MAX, REPORT_TAKES},
    },
};

/// A tick looks at this many times as many messages as it may refuse.
const LOOKS_PER_REFUSAL: usize = 8;
/// A stream may have so many messages unanswered, however many others have left.
const UNANSWERED_MIN: u64 = 128;

#[derive(Debug, Default)]
pub(super) struct Stalls {
    /// Each with the number from which to look on.
    streams: VecDeque<(StreamKey, u64)>,
    /// What it would take to report all that they hold. Those that are refused are freed only with those ahead.
    pub reports_take: Span,
    /// How many sends with no booked report have left lately, and when it counts afresh.
    unbooked: (i64, Instant),
}

impl Stalls {
    /// False for nearly every stream.
    #[inline]
    pub(super) fn may_hold(flow: &Outflow) -> bool {
        flow.published > flow.unanswered + UNANSWERED_MIN
    }

    /// The number below which a leader's stream may send now. A far deadline books no report, since a burst has mostly
    /// settled by then. So once a bound's worth has left, each stream waits to hear that its shard is there.
    #[inline(never)]
    pub(super) fn may_leave_until(&mut self, net: &Net, flow: &Outflow) -> u64 {
        let (now, bound, end) = (net.now(), net.cluster.settings.report_bound, flow.published);
        let least = (flow.unanswered + UNANSWERED_MIN).max(flow.never_sent().start);
        let is_booked = |it: &Flight| it.message.deadline <= BOOKED_DEADLINE_MAX;
        if end <= least || now - flow.answered_at < bound || flow.flight(least).is_none_or(is_booked) {
            return end;
        } else if flow.backed_up.is_some() || flow.is_stalled() {
            return least;
        } else if self.unbooked.1 <= now {
            self.unbooked = (0, now + bound);
        }
        // One more must leave in any case, to ask for a prompt answer.
        let more = (end - least).min((bound.0 / REPORT_TAKES.0 - self.unbooked.0).max(1) as u64);
        self.unbooked.0 += more as i64;
        least + more
    }

    /// Call it when a stream has been tried again.
    pub(super) fn note(&mut self, stream: StreamKey, flow: &mut Outflow) {
        let is_ordinary = matches!(stream.party, Party::Shard(_)) && !stream.track.is_safety();
        if is_ordinary && flow.is_stalled() && !std::mem::replace(&mut flow.is_listed_as_stalled, true) {
            self.streams.push_back((stream, 0));
        }
    }
}

impl Outbound {
    /// Call it once in each tick.
    pub(super) fn tend_stalls(&mut self, net: &Net, tell: &mut impl FnMut(MessageId, &Flight, &Status)) {
        let (settings, mut open, mut held) = (&net.cluster.settings, 0, 0);
        self.stalls.streams.retain(|(stream, _)| {
            let Some(flow) = self.flows.get_mut(stream) else { return false };
            flow.is_listed_as_stalled = flow.is_stalled() && flow.untold() > 0;
            if flow.is_listed_as_stalled {
                open += flow.untold();
                held += flow.untold().max((flow.end() - flow.closed) as usize);
            }
            flow.is_listed_as_stalled
        });
        self.stalls.reports_take = REPORT_TAKES * held as i64;
        let left = settings.report_bound - settings.give_up_after();
        if REPORT_TAKES * open as i64 > left {
            self.refuse_unsent(net, open, tell);
        }
        if self.stalls.reports_take > left {
            for at in 0..self.stalls.streams.len() {
                self.schedule_check(self.stalls.streams[at].0, settings);
            }
        }
    }

    /// Refuses a slice of those that expire before so many `open` ones could all have been refused.
    fn refuse_unsent(&mut self, net: &Net, open: usize, tell: &mut impl FnMut(MessageId, &Flight, &Status)) {
        let (settings, now) = (&net.cluster.settings, self.timeline.at(net.now()));
        let mut left = ((settings.tick.0 / REPORT_TAKES.0) as usize).clamp(1, GIVEN_UP_MAX);
        let mut looks = left * LOOKS_PER_REFUSAL;
        // Half that pace leaves time for the reports of those that have left.
        let until = now.upper + settings.report_bound + settings.tick * 2 * open.div_ceil(left) as i64;
        let status = Status::refused(Reason::Overloaded { retry_after: settings.retry_after() });
        for _ in 0..self.stalls.streams.len() {
            let (stream, next) = &mut self.stalls.streams[0];
            let flow = self.flows.get_mut(stream).expect("it is stalled");
            for seq in flow.never_sent().start.max(*next)..flow.never_sent().end {
                if left == 0 || looks == 0 {
                    *next = seq;
                    return;
                }
                looks -= 1;
                let flight = flow.flight_mut(seq).expect("it has that number");
                let is_booked = self.leader.is_some() && flight.message.deadline <= BOOKED_DEADLINE_MAX;
                // A group's members get their outcome together.
                let may_refuse = flight.told == Told::Nothing
                    && flight.epoch == self.epoch
                    && flight.message.group.is_none();
                if may_refuse && !is_booked && flight.message.expires() <= until {
                    (flight.withdrawn, left) = (true, left - 1);
                    tell(MessageId { stream: *stream, seq }, flow.mark(seq, Told::Final, settings), &status);
                }
            }
            *next = 0;
            self.stalls.streams.rotate_left(1);
        }
    }
}
