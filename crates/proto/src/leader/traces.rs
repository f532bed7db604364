//! What a leader notes for observers: why each failure failed, and how long each stop took.
//!
//! A note counts once its entry is committed. A leader that wakes from a pause finds messages expired which
//! its successor has delivered, and must not report those.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

use rustc_hash::FxHashSet;

use super::{
    LogWriter,
    schedule::{Item, Schedule, Stage},
};
use crate::{
    ActorId, Address, Instant, Kind, Part, Priority, Reason, ShardId, Span, Terms, UpperTime,
    brake::Line,
    net::{Net, frame::Submit},
    observe::{Failure, Fate, Hold, Observer, Route, Trace},
    rules::Rules,
    sets::as_written,
    stream::{Message, MessageId, Party, Slot, Status, StreamKey},
    wire::line::DEFAULT_STOP_SENDER,
};

/// Beyond this many uncommitted failures, a further one is only counted with the last of its sort.
const UNCOMMITTED_MAX: usize = 32;
const RUN_NOTED_MAX: u32 = 16;
const MARKS_MAX: usize = 2048;
const COUNTED_MAX: usize = 4096;

#[derive(Debug)]
struct Pending {
    index: u64,
    sent: UpperTime,
    failure: Failure,
    /// The turn of a stop, or the one that sent a safety command.
    turn: Option<Turn>,
}

/// When a turn began and when it ended, each with its actor's slot. Its commands bear the first time, and a "go safe"
/// in their place the second.
type Turn = [(UpperTime, u32); 2];

#[derive(Debug)]
pub(super) struct Traces {
    shard: ShardId,
    failures: Vec<Pending>,
    /// Delivered safety messages, each as the failure that it is if it commits late.
    stops: VecDeque<Pending>,
    led_from: UpperTime,
    /// The steps in which waiting messages were accepted: the next arrival number after each, and its time.
    /// So no message has to carry that time itself.
    marks: VecDeque<(u64, UpperTime)>,
    /// Earlier arrivals have no mark.
    marked_from: u64,
    /// The latest turns that have counted as a failed stop, the oldest first.
    counted: BTreeSet<(UpperTime, u32)>,
}

impl Traces {
    pub(super) fn new(shard: ShardId) -> Self {
        let (failures, stops, led_from, marks, marked_from, counted) = Default::default();
        Self { shard, failures, stops, led_from, marks, marked_from, counted }
    }

    pub(super) fn check_invariants(&self) {
        assert!(self.marks.len() <= MARKS_MAX);
        assert!(
            self.stops.iter().rev().take(8).is_sorted_by(|a, b| a.index >= b.index),
            "stops commit in order"
        );
    }

    fn accepted(&self, arrival: u64, now: UpperTime) -> Option<UpperTime> {
        let mark = self.marks.get(self.marks.partition_point(|&(end, _)| end <= arrival));
        (arrival >= self.marked_from).then(|| mark.map_or(now, |&(_, at)| at))
    }

    pub(super) fn begin(&mut self, log: &LogWriter) {
        (self.led_from, self.marked_from) = (log.now().upper, log.state().next_arrival());
    }

    /// Ends a step.
    pub(super) fn mark_arrivals(&mut self, log: &LogWriter, schedule: &Schedule) {
        let end = log.state().next_arrival();
        if schedule.messages() == 0 {
            self.marks.clear();
        } else if self.marks.back().is_none_or(|&(last, _)| last < end) {
            if self.marks.len() == MARKS_MAX {
                self.marked_from = self.marks.pop_front().map_or(0, |(end, _)| end);
            }
            self.marks.push_back((end, log.now().upper));
        }
    }

    /// Call it after logging a refusal. Gives the failure to note, unless it has been counted with another.
    pub(super) fn count_rejected(
        &mut self,
        log: &LogWriter,
        id: MessageId,
        count: u32,
        message: Option<&Message>,
        status: &Status,
    ) -> Option<Failure> {
        let is_default_stop = is_default_stop(log, id, message);
        let mut failure = self.failure(id.stream.track.priority(), status);
        // A set's stop also goes to members that have yet to come to life, and will start stopped.
        if failure.reason == Some(Reason::NoSuchTarget)
            && failure.priority == Priority::Safety
            && message.is_some_and(|it| log.state().is_declaration_due(it.target))
        {
            failure.reason = Some(Reason::NotAMember);
        }
        let failure = Failure { count: count.into(), is_default_stop, ..failure };
        (!self.is_folded(log, &failure)).then_some(failure)
    }

    /// There is no message if its sender gave up before it arrived. With one come its cost and the spent budget.
    pub(super) fn note_rejected(
        &mut self,
        log: &LogWriter,
        schedule: &Schedule,
        mut failure: Failure,
        id: MessageId,
        refused: Option<(&Message, Span, Option<Hold>)>,
    ) {
        if let Some((message, cost, hold)) = refused {
            let part = if failure.priority == Priority::Safety { Part::Latch } else { Part::Body };
            failure.route = Some(self.inbound_route(log, id, message));
            failure.kind_name = name_of(message);
            failure.trace = Some(Trace { hold, ..self.trace(log, schedule, message, part, cost) });
        }
        let sent = refused.map_or(log.now().upper, |(message, ..)| message.sent.upper);
        self.failures.push(pending(log, sent, failure));
    }

    /// For a safety message, or one that was not delivered. With `is_busy`, a job or a group has its actor.
    pub(super) fn note_decided(
        &mut self,
        (log, rules): (&LogWriter, &Rules),
        schedule: &Schedule,
        arrival: u64,
        item: &Item,
        status: &Status,
        is_busy: bool,
    ) {
        let Some((id, inbound)) = item.message() else { return };
        let (message, sent) = (&inbound.message, inbound.message.sent.upper);
        let mut failure = self.failure(inbound.priority, status);
        let delivered = failure.fate == Fate::Late;
        failure.is_stale_resume = failure.reason == Some(Reason::Superseded)
            && rules.resumes(ActorId { shard: self.shard, slot: item.slot }, message.kind);
        failure.is_default_stop = is_default_stop(log, id, Some(message));
        if !delivered && self.is_folded(log, &failure) {
            return;
        }
        failure.route = Some(self.inbound_route(log, id, message));
        failure.trace = Some(Trace {
            accepted: self.accepted(arrival, log.now().upper).map(|at| at - sent),
            ran: item.ran.map(|(started, ended)| (started.upper - sent, ended.upper - sent)),
            hold: (!delivered).then(|| hold(log, is_busy, item, message, failure.reason.as_ref())),
            ..self.trace(log, schedule, message, item.part, item.cost)
        });
        let turn = item
            .ran
            .filter(|_| delivered)
            .map(|(started, ended)| [started, ended].map(|at| (at.upper, item.slot)));
        if failure.is_default_stop {
            self.counted.extend(turn.into_iter().flatten());
        }
        let pending = Pending { turn, ..pending(log, sent, failure) };
        if delivered { self.stops.push_back(pending) } else { self.failures.push(pending) }
    }

    /// Stops that the last leader ran and could not commit are the slow ones, so its successor times them.
    /// Their entries do not carry them; the frames that this node was watching do. One that it vouched for
    /// in time was finished then, however long the takeover took.
    pub(super) fn note_inherited(
        &mut self,
        log: &LogWriter,
        schedule: &Schedule,
        net: &Net,
        observer: &mut Observer,
        waiting: &[Submit],
        vouchings: &[(StreamKey, Range<u64>, Instant)],
    ) {
        let mut timed = FxHashSet::default();
        for submit in waiting.iter().filter(|submit| submit.stream.track.is_safety()) {
            let stream = submit.stream.at_receiver();
            let theirs = submit.stamp.timeline(net.drift_ppm()).at(net.now());
            for (seq, item) in submit.range().zip(&submit.items) {
                let id = MessageId { stream, seq };
                let is_inherited = matches!(log.state().inbox.item(stream, seq),
                    Some(Slot::Done { status: Status::Delivered { .. }, index }) if *index > log.committed());
                if is_inherited && timed.insert(id) {
                    let sent = log.now().before(theirs.since(item.message.sent));
                    let vouched =
                        vouchings.iter().find(|(of, range, _)| *of == stream && range.contains(&seq));
                    let took = vouched.map(|&(.., at)| log.now().upper - sent.upper - (net.now() - at));
                    if let Some(took) = took.filter(|&took| took <= item.message.deadline) {
                        observer.stops.record(took);
                        continue;
                    }
                    let message = Message { sent, ..item.message.clone() };
                    let (route, trace) = (
                        Some(self.inbound_route(log, id, &message)),
                        Some(self.trace(log, schedule, &message, Part::Latch, Span::ZERO)),
                    );
                    let is_default_stop = is_default_stop(log, id, Some(&message));
                    let failure =
                        Failure { route, trace, is_default_stop, ..self.bare(Priority::Safety, Fate::Late) };
                    let pending = pending(log, sent.upper, failure);
                    self.stops.push_back(pending);
                }
            }
        }
    }

    /// An actor's send was refused before it left.
    pub(super) fn note_unsent(
        &mut self,
        log: &LogWriter,
        slot: u32,
        (to, kind, payload): (Address, Kind, &[u8]),
        terms: &Terms,
        reason: &Reason,
    ) {
        let failure = Failure { reason: Some(reason.clone()), ..self.bare(terms.priority, Fate::Refused) };
        let from = Party::Shard(self.shard).address(slot);
        let route = self.route(log, from, to, kind, terms.deadline, terms.release);
        self.note_at_sender(log, failure, route, payload);
    }

    /// A try at a timer, hook, report or alarm has failed. Some change must be logged next.
    pub(super) fn note_missed(
        &mut self,
        (log, rules): (&LogWriter, &Rules),
        (from, to, kind): (Address, Address, Kind),
        part: Part,
        reason: &Reason,
    ) {
        let priority = if part == Part::Latch { Priority::Safety } else { Priority::Control };
        let is_stale_resume =
            *reason == Reason::Superseded && matches!(to, Address::Actor(to) if rules.resumes(to, kind));
        let failure =
            Failure { reason: Some(reason.clone()), is_stale_resume, ..self.bare(priority, Fate::Missed) };
        self.note_at_sender(log, failure, self.route(log, from, to, kind, Span::ZERO, Span::ZERO), &[]);
    }

    /// Call it before logging this outcome of some sends. It notes the failures that no other shard does.
    pub(super) fn note_settled(&mut self, log: &LogWriter, first: MessageId, count: u32, status: &Status) {
        let priority = first.stream.track.priority();
        let failure = match (status, first.stream.party) {
            (Status::Unconfirmed { last: false }, _) => self.bare(priority, Fate::Unconfirmed),
            (Status::Refused(_) | Status::Missed(_), Party::Client(_)) => {
                Failure { is_at_client: true, ..self.failure(priority, status) }
            }
            _ => return,
        };
        // Only the last few would be kept, so the first of those stands for all before it.
        let mut noted = first.seq;
        for seq in first.seq + u64::from(count.saturating_sub(RUN_NOTED_MAX))..first.seq + u64::from(count) {
            let Some(Some(unsettled)) = log.state().outbox.item(first.stream, seq) else { continue };
            let message @ &Message { sender, target, deadline, release, .. } = &unsettled.outgoing.message;
            let (from, to) = (Party::Shard(self.shard).address(sender), first.stream.party.address(target));
            let failure =
                Failure { count: seq + 1 - std::mem::replace(&mut noted, seq + 1), ..failure.clone() };
            let route = self.route(log, from, to, kind_of(message), deadline, release);
            self.note_at_sender(log, failure, route, &message.payload);
        }
    }

    /// A safety command did not reach a gateway in time, or none has said so.
    pub(super) fn note_unbraked(&mut self, log: &LogWriter, line: Line, command: &Message, status: &Status) {
        let failure = match status {
            Status::Unconfirmed { .. } => self.bare(Priority::Safety, Fate::Unconfirmed),
            _ => self.failure(Priority::Safety, status),
        };
        let (from, to) = (Party::Shard(self.shard).address(line.slot), Address::Endpoint(line.endpoint));
        let route = Some(self.route(log, from, to, kind_of(command), command.deadline, Span::ZERO));
        // It is folded with no other, since each has its own turn.
        let (failure, turn) = (
            Failure { route, kind_name: name_of(command), ..failure },
            Some([(command.sent.upper, line.slot); 2]),
        );
        self.failures.push(Pending { index: log.index(), sent: log.now().upper, failure, turn });
    }

    pub(super) fn publish(&mut self, log: &LogWriter, observer: &mut Observer) {
        let (committed, local, now) = (log.committed(), log.step().now, log.now().upper);
        let mut publish = |Pending { sent, mut failure, turn, .. }| {
            if failure.is_default_stop || turn.iter().flatten().any(|at| self.counted.contains(at)) {
                observer.failures.repeats += failure.count;
            }
            self.counted.extend(turn.into_iter().flatten());
            failure.trace.iter_mut().for_each(|trace| trace.committed = now - sent);
            if let Some(Route { to: Address::Actor(to), actor_type: Some(_), .. }) = failure.route {
                let times = Some((log.now() + (sent - now), log.now()));
                let sets = log.state().places.get(&to.slot).into_iter().flatten().map(|place| place.set);
                failure.memberships =
                    sets.map(|set| (set, log.state().is_member(to, set, None, times))).collect();
            }
            observer.failures.record(local, failure);
        };
        self.failures.extract_if(.., |pending| pending.index <= committed).for_each(&mut publish);
        while let Some(stop) = self.stops.pop_front_if(|stop| stop.index <= committed) {
            observer.stops.record(now - stop.sent);
            if stop.failure.route.is_some_and(|route| now - stop.sent > route.deadline) {
                publish(stop);
            }
        }
        while self.counted.len() > COUNTED_MAX {
            self.counted.pop_first();
        }
    }

    /// Its change is yet to be logged, at the earliest in the open entry.
    fn note_at_sender(&mut self, log: &LogWriter, failure: Failure, route: Route, payload: &[u8]) {
        if !self.is_folded(log, &failure) {
            let kind_name = route.kind.name_in(payload).map(Into::into);
            let failure = Failure { route: Some(route), kind_name, ..failure };
            let pending = Pending { index: log.index(), sent: log.now().upper, failure, turn: None };
            self.failures.push(pending);
        }
    }

    /// Keeps a flood of failures cheap.
    fn is_folded(&mut self, log: &LogWriter, failure: &Failure) -> bool {
        let (index, sort, failures) = (log.last_change(), failure.sort(), &mut self.failures);
        let is_full = failures.len() >= UNCOMMITTED_MAX;
        let is_alike = |it: &Failure| {
            it.sort() == sort
                && it.is_stale_resume == failure.is_stale_resume
                && it.is_default_stop == failure.is_default_stop
                && it.is_at_client == failure.is_at_client
        };
        let alike = failures.iter_mut().rev().take_while(|_| is_full).find(|last| is_alike(&last.failure));
        alike
            .map(|last| (last.index, last.failure.count) = (index, last.failure.count + failure.count))
            .is_some()
    }

    fn bare(&self, priority: Priority, fate: Fate) -> Failure {
        let (reason, route, trace, ago) = Default::default();
        Failure {
            shard: self.shard,
            priority,
            fate,
            reason,
            route,
            kind_name: None,
            trace,
            is_stale_resume: false,
            is_default_stop: false,
            is_at_client: false,
            memberships: Vec::new(),
            count: 1,
            ago,
        }
    }

    fn failure(&self, priority: Priority, status: &Status) -> Failure {
        let (fate, reason) = match status {
            Status::Refused(reason) => (Fate::Refused, Some(reason)),
            Status::Missed(reason) => (Fate::Missed, Some(reason)),
            _ => (Fate::Late, None),
        };
        Failure { reason: reason.map(|reason| (**reason).clone()), ..self.bare(priority, fate) }
    }

    fn inbound_route(&self, log: &LogWriter, id: MessageId, message: &Message) -> Route {
        let (from, to) =
            (id.stream.party.address(message.sender), Party::Shard(self.shard).address(message.target));
        self.route(log, from, to, kind_of(message), message.deadline, message.release)
    }

    fn route(
        &self,
        log: &LogWriter,
        from: Address,
        to: Address,
        kind: Kind,
        deadline: Span,
        release: Span,
    ) -> Route {
        let actor_type = match to {
            Address::Actor(actor) if actor.shard == self.shard => {
                log.state().actors.get(&actor.slot).map(|actor| actor.actor_type)
            }
            _ => None,
        };
        Route { from, to, actor_type, kind, deadline, release }
    }

    fn trace(
        &self,
        log: &LogWriter,
        schedule: &Schedule,
        message: &Message,
        part: Part,
        cost: Span,
    ) -> Trace {
        let age = log.now().since(message.sent);
        Trace {
            doubt: age.width(),
            led_from: self.led_from - message.sent.upper,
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
}

fn hold(log: &LogWriter, is_busy: bool, item: &Item, message: &Message, reason: Option<&Reason>) -> Hold {
    match (item.stage, reason) {
        (_, Some(Reason::Constraint { .. })) => Hold::Rule,
        _ if message.group.is_some() => Hold::Group,
        (Stage::Running, _) => Hold::Handler,
        _ if message.opens() > log.now().lower => Hold::Release,
        _ if item.previous.is_some() => Hold::Predecessor,
        _ if is_busy => Hold::Actor,
        _ => Hold::Worker,
    }
}

/// A gateway sends one for a stop whose command it has missed, so that stop has been counted.
///
/// A safety message that never arrived is taken for one if it is from a gateway. Were it a stop of the gateway's own
/// program, its client would tell a node of the failure.
fn is_default_stop(log: &LogWriter, id: MessageId, message: Option<&Message>) -> bool {
    let Party::Client(client) = id.stream.party else { return false };
    let is_gateway = || log.state().added.gateways.iter().any(|(_, (_, it))| it.client == Some(client));
    let is_its_sender = |it: &Message| {
        id.stream.party.address(it.sender) == Address::Client { client, sender: DEFAULT_STOP_SENDER }
    };
    id.stream.track.is_safety() && message.map_or_else(is_gateway, is_its_sender)
}

fn name_of(message: &Message) -> Option<Box<str>> {
    kind_of(message).name_in(&message.payload).map(Into::into)
}

fn kind_of(message: &Message) -> Kind {
    as_written(message.kind, &message.payload, false).0
}

fn pending(log: &LogWriter, sent: UpperTime, failure: Failure) -> Pending {
    Pending { index: log.last_change(), sent, failure, turn: None }
}
