//! What a leader notes for observers: why each failure failed, and how long each stop took.
//!
//! A note counts once its entry is committed. A leader that wakes from a pause finds messages expired which
//! its successor has delivered, and must not report those.

use std::{collections::VecDeque, ops::Range};

use rustc_hash::FxHashSet;

use super::{
    Leading,
    schedule::{Item, Stage},
};
use crate::{
    Address, Instant, Kind, Part, Priority, Reason, Span, Terms, UpperTime,
    brake::Line,
    net::frame::Submit,
    observe::{Failure, Fate, Hold, Route, Trace},
    stream::{Message, MessageId, Party, Slot, Status, StreamKey},
};

/// Beyond this many uncommitted failures, a further one is only counted with the last of its sort.
const UNCOMMITTED_MAX: usize = 32;
const MARKS_MAX: usize = 2048;

#[derive(Debug)]
struct Pending {
    index: u64,
    sent: UpperTime,
    failure: Failure,
}

#[derive(Debug, Default)]
pub(super) struct Traces {
    failures: Vec<Pending>,
    /// Delivered safety messages, each as the failure that it is if it commits late.
    stops: VecDeque<Pending>,
    led_from: UpperTime,
    /// The steps in which waiting messages were accepted: the next arrival number after each, and its time.
    /// So no message has to carry that time itself.
    marks: VecDeque<(u64, UpperTime)>,
    /// Earlier arrivals have no mark.
    marked_from: u64,
}

impl Traces {
    fn accepted(&self, arrival: u64, now: UpperTime) -> Option<UpperTime> {
        let mark = self.marks.get(self.marks.partition_point(|&(end, _)| end <= arrival));
        (arrival >= self.marked_from).then(|| mark.map_or(now, |&(_, at)| at))
    }
}

impl Leading<'_> {
    pub(super) fn begin_traces(&mut self) {
        let traces = &mut self.leader.traces;
        (traces.led_from, traces.marked_from) = (self.now.upper, self.state.next_arrival());
    }

    /// Ends a step.
    pub(super) fn mark_arrivals(&mut self) {
        let (traces, end) = (&mut self.leader.traces, self.state.next_arrival());
        if self.leader.agenda.messages() == 0 {
            traces.marks.clear();
        } else if traces.marks.back().is_none_or(|&(last, _)| last < end) {
            if traces.marks.len() == MARKS_MAX {
                traces.marked_from = traces.marks.pop_front().map_or(0, |(end, _)| end);
            }
            traces.marks.push_back((end, self.now.upper));
        }
    }

    /// Call it after logging the refusal. There is no message if its sender gave up before it arrived.
    pub(super) fn note_rejected(
        &mut self,
        id: MessageId,
        count: u32,
        message: Option<&Message>,
        status: &Status,
    ) {
        let priority = id.stream.track.priority();
        let mut failure = Failure { count: count.into(), ..self.failure(priority, status) };
        if self.is_folded(&failure) {
            return;
        }
        if let Some(message) = message {
            let part = if priority == Priority::Safety { Part::Latch } else { Part::Body };
            let hold = matches!(failure.reason, Some(Reason::Overloaded { .. }))
                .then(|| self.spent_share(id.stream.party, message, priority));
            let cost = self.plan(message.target, message.kind).1;
            failure.route = Some(self.inbound_route(id, message));
            failure.trace = Some(Trace { hold, ..self.trace(message, part, cost) });
        }
        let pending = self.pending(message.map_or(self.now.upper, |message| message.sent.upper), failure);
        self.leader.traces.failures.push(pending);
    }

    /// For a safety message, or one that was not delivered.
    pub(super) fn note_decided(&mut self, arrival: u64, item: &Item, status: &Status) {
        let Some((id, inbound)) = item.message() else { return };
        let (message, sent) = (&inbound.message, inbound.message.sent.upper);
        let mut failure = self.failure(inbound.priority, status);
        let delivered = failure.fate == Fate::Late;
        if !delivered && self.is_folded(&failure) {
            return;
        }
        failure.route = Some(self.inbound_route(id, message));
        failure.trace = Some(Trace {
            accepted: self.leader.traces.accepted(arrival, self.now.upper).map(|at| at - sent),
            ran: item.ran.map(|(started, ended)| (started.upper - sent, ended.upper - sent)),
            hold: (!delivered).then(|| self.hold(item, message, failure.reason.as_ref())),
            ..self.trace(message, item.part, item.cost)
        });
        let (pending, traces) = (self.pending(sent, failure), &mut self.leader.traces);
        if delivered { traces.stops.push_back(pending) } else { traces.failures.push(pending) }
    }

    /// Stops that the last leader ran and could not commit are the slow ones, so its successor times them.
    /// Their entries do not carry them; the frames that this node was watching do. One that it vouched for
    /// in time was finished then, however long the takeover took.
    pub(crate) fn note_inherited(
        &mut self,
        waiting: &[Submit],
        vouchings: &[(StreamKey, Range<u64>, Instant)],
    ) {
        let mut timed = FxHashSet::default();
        for submit in waiting.iter().filter(|submit| submit.stream.track.is_safety()) {
            let stream = submit.stream.at_receiver();
            let theirs = submit.stamp.timeline(self.host.net.drift_ppm()).at(self.host.net.now());
            for (seq, item) in submit.range().zip(&submit.items) {
                let id = MessageId { stream, seq };
                let is_inherited = matches!(self.state.inbox.item(stream, seq),
                    Some(Slot::Done { status: Status::Delivered { .. }, index }) if *index > self.replica.committed());
                if is_inherited && timed.insert(id) {
                    let sent = self.now.before(theirs.since(item.message.sent));
                    let vouched =
                        vouchings.iter().find(|(of, range, _)| *of == stream && range.contains(&seq));
                    let took =
                        vouched.map(|&(.., at)| self.now.upper - sent.upper - (self.host.net.now() - at));
                    if let Some(took) = took.filter(|&took| took <= item.message.deadline) {
                        self.host.observer.stops.record(took);
                        continue;
                    }
                    let message = Message { sent, ..item.message.clone() };
                    let (route, trace) = (
                        Some(self.inbound_route(id, &message)),
                        Some(self.trace(&message, Part::Latch, Span::ZERO)),
                    );
                    let failure = Failure { route, trace, ..self.bare(Priority::Safety, Fate::Late) };
                    let pending = self.pending(sent.upper, failure);
                    self.leader.traces.stops.push_back(pending);
                }
            }
        }
    }

    /// An actor's send was refused before it left.
    pub(super) fn note_unsent(
        &mut self,
        slot: u32,
        (to, kind): (Address, Kind),
        terms: &Terms,
        reason: &Reason,
    ) {
        let failure = Failure { reason: Some(reason.clone()), ..self.bare(terms.priority, Fate::Refused) };
        let from = Party::Shard(self.leader.shard).address(slot);
        self.note_at_sender(failure, self.route(from, to, kind, terms.deadline, terms.release));
    }

    /// A try at a timer, hook, report or alarm has failed. Some change must be logged next.
    pub(super) fn note_missed(
        &mut self,
        (from, to, kind): (Address, Address, Kind),
        part: Part,
        reason: &Reason,
    ) {
        let priority = if part == Part::Latch { Priority::Safety } else { Priority::Control };
        let failure = Failure { reason: Some(reason.clone()), ..self.bare(priority, Fate::Missed) };
        self.note_at_sender(failure, self.route(from, to, kind, Span::ZERO, Span::ZERO));
    }

    /// Call it before logging that these sends are unconfirmed.
    pub(super) fn note_unconfirmed(&mut self, first: MessageId, count: u32) {
        let Some(Some(unsettled)) = self.state.outbox.item(first.stream, first.seq) else { return };
        let Message { sender, target, kind, deadline, release, .. } = unsettled.outgoing.message;
        let (from, to) =
            (Party::Shard(self.leader.shard).address(sender), first.stream.party.address(target));
        let failure =
            Failure { count: count.into(), ..self.bare(first.stream.track.priority(), Fate::Unconfirmed) };
        self.note_at_sender(failure, self.route(from, to, kind, deadline, release));
    }

    /// A safety command did not reach a gateway in time, or none has said so.
    pub(super) fn note_unbraked(&mut self, line: Line, command: &Message, status: &Status) {
        let failure = match status {
            Status::Unconfirmed { .. } => self.bare(Priority::Safety, Fate::Unconfirmed),
            _ => self.failure(Priority::Safety, status),
        };
        let (from, to) =
            (Party::Shard(self.leader.shard).address(line.slot), Address::Endpoint(line.endpoint));
        self.note_at_sender(failure, self.route(from, to, command.kind, command.deadline, Span::ZERO));
    }

    pub(super) fn publish_traces(&mut self) {
        let (committed, local, now) = (self.replica.committed(), self.host.net.now(), self.now.upper);
        let (traces, observer) = (&mut self.leader.traces, &mut self.host.observer);
        let mut publish = |Pending { sent, mut failure, .. }| {
            failure.trace.iter_mut().for_each(|trace| trace.committed = now - sent);
            observer.failures.record(local, failure);
        };
        traces.failures.extract_if(.., |pending| pending.index <= committed).for_each(&mut publish);
        while let Some(stop) = traces.stops.pop_front_if(|stop| stop.index <= committed) {
            observer.stops.record(now - stop.sent);
            if stop.failure.route.is_some_and(|route| now - stop.sent > route.deadline) {
                publish(stop);
            }
        }
    }

    /// Its change is yet to be logged, at the earliest in the open entry.
    fn note_at_sender(&mut self, failure: Failure, route: Route) {
        if !self.is_folded(&failure) {
            let failure = Failure { route: Some(route), ..failure };
            let pending = Pending { index: self.index(), sent: self.now.upper, failure };
            self.leader.traces.failures.push(pending);
        }
    }

    fn pending(&self, sent: UpperTime, failure: Failure) -> Pending {
        Pending { index: self.last_change(), sent, failure }
    }

    /// Keeps a flood of failures cheap.
    fn is_folded(&mut self, failure: &Failure) -> bool {
        let (index, sort, failures) = (self.last_change(), failure.sort(), &mut self.leader.traces.failures);
        let is_full = failures.len() >= UNCOMMITTED_MAX;
        let alike =
            failures.iter_mut().rev().take_while(|_| is_full).find(|last| last.failure.sort() == sort);
        alike
            .map(|last| (last.index, last.failure.count) = (index, last.failure.count + failure.count))
            .is_some()
    }

    fn bare(&self, priority: Priority, fate: Fate) -> Failure {
        let (reason, route, trace, ago) = Default::default();
        Failure { shard: self.leader.shard, priority, fate, reason, route, trace, count: 1, ago }
    }

    fn failure(&self, priority: Priority, status: &Status) -> Failure {
        let (fate, reason) = match status {
            Status::Refused(reason) => (Fate::Refused, Some(reason)),
            Status::Missed(reason) => (Fate::Missed, Some(reason)),
            _ => (Fate::Late, None),
        };
        Failure { reason: reason.map(|reason| (**reason).clone()), ..self.bare(priority, fate) }
    }

    fn inbound_route(&self, id: MessageId, message: &Message) -> Route {
        let (from, to) = (
            id.stream.party.address(message.sender),
            Party::Shard(self.leader.shard).address(message.target),
        );
        self.route(from, to, message.kind, message.deadline, message.release)
    }

    fn route(&self, from: Address, to: Address, kind: Kind, deadline: Span, release: Span) -> Route {
        let actor_type = match to {
            Address::Actor(actor) if actor.shard == self.leader.shard => {
                self.state.actors.get(&actor.slot).map(|actor| actor.actor_type)
            }
            _ => None,
        };
        Route { from, to, actor_type, kind, deadline, release }
    }

    fn trace(&self, message: &Message, part: Part, cost: Span) -> Trace {
        let (age, schedule) = (self.now.since(message.sent), &self.leader.agenda);
        Trace {
            doubt: age.width(),
            led_from: self.leader.traces.led_from - message.sent.upper,
            accepted: None,
            ran: None,
            decided: age.most,
            committed: age.most,
            hold: None,
            cost,
            backlog: schedule.messages(),
            booked: schedule.booked(part),
        }
    }

    fn hold(&self, item: &Item, message: &Message, reason: Option<&Reason>) -> Hold {
        let actor = self.leader.actors.get(&item.slot);
        let is_busy =
            actor.is_some_and(|actor| actor.job.iter().any(Option::is_some) || actor.provisional.is_some());
        match (item.stage, reason) {
            (_, Some(Reason::Constraint { .. })) => Hold::Rule,
            _ if message.group.is_some() => Hold::Group,
            (Stage::Running, _) => Hold::Handler,
            _ if message.opens() > self.now.lower => Hold::Release,
            _ if item.previous.is_some() => Hold::Predecessor,
            _ if is_busy => Hold::Actor,
            _ => Hold::Worker,
        }
    }
}
