//! What a receipt tells a sender, and which of it the sender may believe.

use super::{Outbound, patience_for_outcomes};
use crate::{
    Instant, Lane, Peer, Reason, Span,
    net::{
        Net,
        frame::{Advice, Path, Receipt},
    },
    stream::{
        Epoch, MessageId, Status,
        outflow::{Flight, Listener, Told},
    },
};

/// A receipt that was hurried may pass an earlier one by this much.
const RECEIPTS_CROSS_WITHIN: Span = Span::millis(50);

impl Outbound {
    pub(crate) fn handle_receipt(
        &mut self,
        net: &mut Net,
        from: Peer,
        receipt: Receipt,
        listener: &mut impl Listener,
    ) {
        let stream = receipt.stream.at_sender();
        let Some(flow) = self.flows.get_mut(&stream) else { return };
        let now = self.timeline.at(net.now());
        let theirs = receipt.stamp.timeline(net.drift_ppm()).at(net.now());
        let settle_within = net.cluster.settings.settle_within;
        // The receiver may have forgotten a message this old, and takes it for a new one.
        let is_forgotten = |flight: &Flight| flight.message.expired() + settle_within <= now.lower;
        let (unanswered, mut refused, mut answered_until) = (flow.unanswered, None, 0);
        let (closed, mut settled, mut refusers) = (flow.closed, false, Vec::new());
        let mut turned_away = 0;
        for mut run in receipt.runs {
            run.status.convert(theirs, now);
            let range = run.range();
            if matches!(run.status, Status::Refused(_)) {
                turned_away += range.end.saturating_sub(range.start.max(unanswered));
            }
            if matches!(&run.status, Status::Refused(reason) if matches!(**reason, Reason::Overloaded { .. }))
            {
                flow.spill(range.end, &net.cluster.settings);
                refused = refused.max(Some(range.end));
                let flights = flow.numbers(range.clone()).filter_map(|seq| flow.flight(seq));
                refusers.extend(flights.map(|flight| flight.message.target));
            }
            let (mut first, end) = (range.start, range.end.min(flow.published));
            // Most outcomes come in order, and only move the cursors.
            if first == flow.base && run.status.is_final() && receipt.vouched.is_none() {
                first = flow.finish_first(stream, end, &mut self.room, |seq, flight| {
                    let (settings, message) = (&net.cluster.settings, &flight.message);
                    let is_news = flight.epoch == receipt.seen.epochs.at(seq) && !is_forgotten(flight);
                    if is_news {
                        self.late.note(MessageId { stream, seq }, flight, &run.status);
                        listener.tell(MessageId { stream, seq }, flight, &run.status);
                        self.reports.cancel(settings, message.deadline, message.expires());
                        self.open_groups.note_ended(message);
                        (answered_until, settled) = (seq, true);
                    }
                    is_news
                });
                if flow.tail.is_some() {
                    let (from, room) = (flow.base, (&mut self.room, now.lower - settle_within));
                    first = flow.settle_tail((stream, range.end, &run.status), room, listener);
                    if first > from {
                        (answered_until, settled) = (first - 1, true);
                    }
                }
            }
            if flow.end() < range.end.min(flow.next()) {
                flow.spill(range.end, &net.cluster.settings);
            }
            for seq in flow.numbers(first..range.end.min(flow.published)) {
                let flight = flow.flight_mut(seq).expect("it has that number");
                let is_another = flight.epoch != receipt.seen.epochs.at(seq);
                if is_another && receipt.vouched.is_some() {
                    continue;
                }
                let is_new = flight.epoch == self.epoch && self.epoch != Epoch::default();
                let instead = is_another.then(|| displaced(&run.status, is_new));
                let status = instead.as_ref().unwrap_or(&run.status);
                if let (Some(term), Peer::Node(node)) = (receipt.vouched, from) {
                    let second =
                        flight.voucher.as_ref().is_some_and(|first| first.0 == term && first.1 != node);
                    if !second || !run.status.is_final() {
                        flight.voucher =
                            run.status.is_final().then(|| Box::new((term, node))).max(flight.voucher.take());
                        continue;
                    }
                }
                let forgotten = is_forgotten(flight);
                let news = if status.is_final() {
                    flight.told != Told::Final
                } else {
                    !flight.answered && flight.told == Told::Nothing && *status != Status::BestEffort
                };
                (flight.answered, answered_until) = (true, seq);
                if news && !forgotten {
                    let id = MessageId { stream, seq };
                    self.late.note(id, flight, status);
                    listener.tell(id, flight, status);
                    if status.is_final() {
                        let (settings, message) = (&net.cluster.settings, &flight.message);
                        self.reports.cancel(settings, message.deadline, message.expires());
                        self.open_groups.note_ended(message);
                        if seq != flow.base
                            || flow.finish_first(stream, seq + 1, &mut self.room, |_, _| true) == seq
                        {
                            flow.mark(seq, Told::Final, settings);
                        }
                        settled = true;
                    }
                }
            }
        }
        // After a restore the receiver may have another message under that number.
        if let Some(&Advice::Date(seq, sent)) = receipt.advice.as_deref()
            && flow.flight(seq).is_some_and(|it| it.epoch == receipt.seen.epochs.at(seq))
            && matches!(from, Peer::Node(_))
        {
            flow.date(seq, now.lower - (theirs.lower - sent), now);
        }
        flow.tidy(stream, &mut self.room, now.lower);
        // What waits for the process's window says nothing of the receiver, and stops never give way.
        if let Some(backed_up) =
            flow.backed_up.filter(|_| self.leader.is_none() && !flow.is_held && !stream.track.is_safety())
        {
            let taken = (flow.unanswered - unanswered).saturating_sub(turned_away);
            flow.pace.get_or_insert_default().note(net.now(), backed_up.since, taken);
        }
        flow.await_outcomes(net.now() + patience_for_outcomes(self.me), flow.closed > closed);
        flow.doubt_hole(answered_until, net.now() + RECEIPTS_CROSS_WITHIN);
        if flow.unanswered > unanswered || settled {
            (flow.tries, flow.back_off, flow.quiet_until) = (0, 0, Instant::LONG_AGO);
            flow.answered_at = net.now();
        }
        if settled && stream.track.is_safety() {
            self.wide.note_outcome(net.now(), stream);
        }
        self.chores.note(stream, flow, self.leader.is_none());
        flow.throttle.take_if(|throttle| throttle.is_over(net.now()));
        let credit =
            if let Some(&Advice::Credit(credit)) = receipt.advice.as_deref() { Some(credit) } else { None };
        let is_pushed_back = refused.is_some() || credit.is_some();
        if is_pushed_back && flow.throttle.is_none() && !stream.track.is_safety() {
            flow.throttle = Some(Box::default());
            if !self.throttled.contains(&stream) {
                self.throttled.push(stream);
            }
        }
        let answered = (unanswered..flow.unanswered, flow.next());
        if let Some(throttle) = &mut flow.throttle {
            throttle.adjust((net.now(), stream.track.priority()), answered, refused, refusers);
            credit.into_iter().for_each(|credit| throttle.set_credit(net.now(), credit));
        }
        // A shard's messages that only wait for the tick should wake nobody. Clients are few.
        let is_wanted = flow.backed_up.is_some() || self.leader.is_none();
        let has_credit = flow.has_credit();
        if is_wanted && flow.sent < flow.published && flow.unanswered > unanswered {
            self.list(net.step, stream, net.step.at_once(Lane::Prompt));
        }
        if let Some(wanted) = receipt.wanted {
            self.spill(stream, wanted.end, &net.cluster.settings);
            // A flooded receiver's own queues put frames out of order, and echoes would add to those.
            if !has_credit {
                self.echoes.note_loss();
            }
            net.retransmissions += 1;
            self.submit(net, stream, wanted, net.step.at_once(Lane::Prompt), Path::Leader, Vec::new());
        }
        self.schedule_check(stream, &net.cluster.settings);
    }
}

/// The outcome of a message whose number the receiver has under another epoch, with this status.
fn displaced(status: &Status, is_new: bool) -> Status {
    match status {
        // These are said of messages that were never looked at, so with no epoch.
        Status::Refused(why) if matches!(**why, Reason::Expired | Reason::Overloaded { .. }) => {
            status.clone()
        }
        // The receiver has forgotten the number. An older message may have had it there, and have run.
        Status::Unconfirmed { .. } if !is_new => status.clone(),
        _ => Status::refused(Reason::Restored),
    }
}
