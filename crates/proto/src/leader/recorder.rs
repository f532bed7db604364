//! Decides what a leader adds to its shard's history.
//!
//! # Why it is safe
//!
//! A record never makes an entry wait or leave early, and only an upgrade reads it. That of a delivered
//! turn is one of the turn's changes. Any other follows its event into the open entry, which has room beyond its usual
//! size for that. Only if an entry is full of them does a record go into the next.
//!
//! A flood of failures must stay cheap. So those that nobody asked for are only counted, and the rest are rationed.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use super::LogWriter;
use rustc_hash::FxHashMap;

use crate::{
    ActorId, Address, Blob, ClientId, EndpointId, Instant, Kind, Letter, LowerTime, Part, Priority, Reason,
    Span, UpperTime, codec,
    history::{Contents, Ending, Happened, Occasion, RESUME, Ring, Source},
    host::Services,
    job::Cause,
    rules::{Rules, Ties},
    sets::as_written,
    state::{Latching, LineChange, Note, Op, SafetyCommand, State, Told},
    wire::{
        Message, MessageId, Party, Status,
        line::{DEFAULT_STOP_SENDER, GO_SAFE, Line, StopMark},
    },
};

const PAYLOAD_BYTES_MAX: usize = 256;
/// With records, an entry may grow to this size. An envelope still holds it.
const ENTRY_BYTES_MAX: usize = 96 << 10;
/// Over time, one failure in this long has a record of its own...
const RATION: Span = Span::millis(20);
/// ...and this many at once.
const BURST: i64 = 200;
/// The same for one endpoint's gateways that come and go, in the safety ring. The rest must push out no stop.
const GATEWAY_RATION: Span = Span::secs(600);
const GATEWAY_BURST: i64 = 20;
const COUNT_FOR: Span = Span::secs(10);
/// A command that has no last record by then has gone with its turn, or its gateway.
const OCCASION_FOR: Span = Span::secs(60);
const TRIPS_KEPT: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Recorder {
    /// For refused safety messages, and for other failures: when the ration will be whole again.
    whole_at: [Instant; 2],
    gateways_whole_at: BTreeMap<EndpointId, Instant>,
    counts: BTreeMap<(Priority, &'static str), u64>,
    counting_since: Instant,
    /// They did not fit their events' entries.
    overflow: Vec<Op>,
    /// Of the safety commands that await their last record, by when each was sent.
    occasions: BTreeMap<(UpperTime, Line), Occasion>,
    /// The latest trips that each endpoint's gateway has taken, and by when.
    trips: FxHashMap<EndpointId, VecDeque<(MessageId, LowerTime)>>,
}

/// Whether an ordinary turn for this cause has a record. Asked for every turn.
#[inline]
pub(crate) fn is_recorded(rules: &Rules, cause: &Cause) -> bool {
    matches!(cause, Cause::Alarm { .. }) || cause.kind().is_some_and(|kind| rules.records(kind))
}

/// The record of a turn that counts, if it is to have one. `age` is the most since its message was sent.
pub(crate) fn note_turn(
    host: &Services,
    state: &State,
    (actor, is_safety): (ActorId, bool),
    cause: &Cause,
    age: impl FnOnce(&Message) -> Span,
) -> Option<Op> {
    let unless_safety = if is_safety { Priority::Safety } else { Priority::Control };
    let (from, letter, took) = match cause {
        Cause::Message { from, inbound } => {
            let Message { kind, payload, .. } = &inbound.message;
            (source(host, state, *from), contents(*kind, inbound.priority, payload), age(&inbound.message))
        }
        Cause::Timer { kind, payload, .. } => {
            (Source::Timer, contents(*kind, unless_safety, payload), Span::ZERO)
        }
        Cause::Alarm { from, kind, payload, is_replay } => (
            alarm_source(host, state, *from, *is_replay),
            contents(*kind, unless_safety, payload),
            Span::ZERO,
        ),
        Cause::Start { .. } | Cause::Report(_) => return None,
    };
    let what = Happened::Message { from, letter, ending: Ending::Delivered, took };
    Some(note(host, if is_safety { Ring::Safety } else { Ring::Other }, Some(actor.slot), &what, None))
}

/// What the stored command still shows of a turn that an earlier leader ran.
fn inherited_occasion(state: &State, host: &Services, line: Line, stop: Option<StopMark>) -> Occasion {
    let is_default = |id| state.latched_stops(line.endpoint).iter().any(|it| it.0 == id);
    let machine = host.net.cluster.endpoints.get(line.endpoint.0 as usize).and_then(|it| it.actor);
    let has_trip =
        machine.is_some_and(|it| it.slot == line.slot && host.rules.trips().of(it).next().is_some());
    match stop {
        Some(StopMark { id: Some(id) }) if is_default(id) => Occasion::DefaultStop,
        // The stops of a machine with a trip are all marked.
        None if has_trip => Occasion::Resume,
        _ => Occasion::Unknown,
    }
}

/// The record of something that concerns the whole shard.
pub(crate) fn of_shard(host: &Services, what: &Happened) -> Op {
    note(host, Ring::Safety, None, what, None)
}

/// The first record after the shard may have lost some.
pub(crate) fn of_restore(host: &Services) -> Op {
    note(host, Ring::Safety, None, &Happened::Restored, Some(Latching::Seam))
}

impl Recorder {
    /// A gateway has said that its program has taken these trips.
    pub(crate) fn note_trips(&mut self, endpoint: EndpointId, handed: &[MessageId], now: LowerTime) {
        let trips = self.trips.entry(endpoint).or_default();
        trips.extend(handed.iter().map(|&id| (id, now)));
        trips.drain(..trips.len().saturating_sub(TRIPS_KEPT));
    }

    /// Notes what a turn was for, until the safety commands among its changes have their records.
    pub(crate) fn note_commands(
        &mut self,
        host: &Services,
        (actor, is_safety): (ActorId, bool),
        cause: &Cause,
        ops: &[Op],
    ) {
        let trips = host.rules.trips();
        let is_resume =
            |kind| trips.is_resume(actor, kind) || kind == RESUME && trips.of(actor).next().is_none();
        for op in ops {
            let Op::Line(change) = op else { continue };
            let LineChange::Issue { line, command, .. } = &**change else { continue };
            let sent = command.outgoing.message.sent;
            let occasion = match cause {
                _ if !is_safety => Occasion::Stop { before: Span::ZERO },
                _ if cause.kind().is_some_and(is_resume) => Occasion::Resume,
                Cause::Message { from: Address::Client { sender: DEFAULT_STOP_SENDER, .. }, .. } => {
                    Occasion::DefaultStop
                }
                Cause::Alarm {
                    from: Address::Client { .. } | Address::Endpoint(_),
                    is_replay: false,
                    ..
                } => Occasion::DefaultStop,
                Cause::Message { inbound, .. } => {
                    Occasion::Stop { before: (sent.lower - inbound.message.sent.lower).max(Span::ZERO) }
                }
                _ => Occasion::Stop { before: Span::ZERO },
            };
            // Two turns can begin within one reading of the clock, and the resume must not hide the stop.
            let known = self.occasions.entry((sent.upper, *line)).or_insert(occasion);
            if *known == Occasion::Resume {
                *known = occasion;
            }
            while let Some(old) =
                self.occasions.first_entry().filter(|it| sent.upper - it.key().0 > OCCASION_FOR)
            {
                old.remove();
            }
        }
    }

    /// Messages were refused or missed, by a change in the open entry. There is none to show if they never arrived.
    pub(crate) fn handle_failed(
        &mut self,
        log: &mut LogWriter<'_>,
        host: &Services,
        (priority, count): (Priority, u32),
        message: Option<(Address, &Message)>,
        status: &Status,
    ) {
        let (Status::Refused(reason) | Status::Missed(reason)) = status else { return };
        let ring = match message {
            _ if **reason == Reason::NotAMember => return,
            Some(_) if priority == Priority::Safety && matches!(status, Status::Missed(_)) => {
                Some(Ring::Safety)
            }
            Some((_, message)) => {
                self.admits(host, priority, message.kind, Some(reason)).then_some(Ring::Other)
            }
            None => None,
        };
        let Some((ring, (from, message))) = ring.zip(message) else {
            return self.count(host, priority, (&**reason).into(), count);
        };
        let what = Happened::Message {
            from: source(host, log.state(), from),
            letter: contents(message.kind, priority, &message.payload),
            ending: ending(status),
            took: log.state().outages().time_taken(message.sent, log.now()),
        };
        self.write(log, note(host, ring, Some(message.target), &what, None));
    }

    /// A try at a timer or an alarm has failed. It may be made again, and so is always rationed.
    pub(crate) fn handle_failed_try(
        &mut self,
        log: &mut LogWriter<'_>,
        host: &Services,
        (slot, part): (u32, Part),
        cause: &Cause,
        reason: &Reason,
    ) {
        let priority = if part == Part::Latch { Priority::Safety } else { Priority::Control };
        let (from, kind, payload) = match cause {
            Cause::Timer { kind, payload, .. } => (Source::Timer, kind, payload),
            Cause::Alarm { from, kind, payload, is_replay } => {
                (alarm_source(host, log.state(), *from, *is_replay), kind, payload)
            }
            _ => return,
        };
        if !self.take_ration(host, priority) {
            return self.count(host, priority, reason.into(), 1);
        }
        let (letter, ending) = (contents(*kind, priority, payload), Ending::Missed(reason.clone()));
        let what = Happened::Message { from, letter, ending, took: Span::ZERO };
        self.write(log, note(host, Ring::Other, Some(slot), &what, None));
    }

    /// An actor's sends are about to be settled. Only those that failed at an endpoint have no record elsewhere.
    #[inline]
    pub(crate) fn handle_settled(
        &mut self,
        log: &mut LogWriter<'_>,
        host: &Services,
        (MessageId { stream, seq }, count): (MessageId, u32),
        status: &Status,
    ) {
        if matches!(stream.party, Party::Shard(_)) || matches!(status, Status::Delivered { .. }) {
            return;
        }
        for seq in seq..seq + u64::from(count) {
            let Some(Some(unsettled)) = log.state().outbox.item(stream, seq) else { continue };
            let command = unsettled.outgoing.message.clone();
            if let Address::Endpoint(to) = stream.party.address(command.target) {
                self.handle_command(log, host, (to, stream.track.priority()), &command, status);
            }
        }
    }

    /// Safety commands are about to be settled.
    pub(crate) fn handle_line(
        &mut self,
        log: &mut LogWriter<'_>,
        host: &Services,
        (line, numbers): (Line, Range<u64>),
        status: &Status,
    ) {
        let is_news = |told| {
            told == Told::Nothing || told == Told::Unconfirmed && ending(status) != Ending::Unconfirmed
        };
        let issued =
            log.state().added.commands.get(&line).into_iter().flat_map(|all| all.range(numbers.clone()));
        let issued: Vec<_> = issued.map(|(_, it)| (it.command.clone(), it.told)).collect();
        for (command, told) in &issued {
            if is_news(*told) {
                self.handle_safety_command(log, host, (line, *told), command, status);
            }
        }
        for (command, _) in issued.iter().filter(|_| status.is_final()) {
            self.occasions.remove(&(command.outgoing.message.sent.upper, line));
        }
    }

    /// A safety command, of which its actor had been `told` this much, has this outcome by a change in the open entry.
    pub(crate) fn handle_safety_command(
        &mut self,
        log: &mut LogWriter<'_>,
        host: &Services,
        (line, told): (Line, Told),
        SafetyCommand { outgoing, stop, .. }: &SafetyCommand,
        status: &Status,
    ) {
        let command = &outgoing.message;
        let mut letter = contents(command.kind, Priority::Safety, &command.payload);
        if letter.kind == GO_SAFE || host.program.kind_name(letter.kind).is_some() {
            letter.payload = None;
        }
        let (to, ending, took) = (line.endpoint, ending(status), time_taken(log, command, status));
        let tripped_after = || {
            let (id, trips) = (stop.as_ref()?.id?, self.trips.get(&to)?);
            trips.iter().find(|trip| trip.0 == id).map(|&(_, at)| at - command.sent.lower)
        };
        let occasion = match self.occasions.get(&(command.sent.upper, line)) {
            Some(&Occasion::Stop { before }) if let Some(after) = tripped_after().filter(|&it| it < took) => {
                Occasion::Tripped { after: before + after }
            }
            Some(&occasion) => occasion,
            // The runtime sent it, with no turn.
            None if letter.kind == GO_SAFE && stop.is_none() => Occasion::Stop { before: Span::ZERO },
            None => inherited_occasion(log.state(), host, line, *stop),
        };
        let what = Happened::SafetyCommand {
            to,
            letter,
            ending,
            took,
            occasion,
            settles: told == Told::Unconfirmed,
        };
        self.write(log, note(host, Ring::Safety, Some(command.sender), &what, None));
    }

    /// An ordinary command has failed, by a change in the open entry.
    fn handle_command(
        &mut self,
        log: &mut LogWriter<'_>,
        host: &Services,
        (to, priority): (EndpointId, Priority),
        command: &Message,
        status: &Status,
    ) {
        let (letter, ending) = (contents(command.kind, priority, &command.payload), ending(status));
        let reason = if let Ending::Refused(why) | Ending::Missed(why) = &ending { Some(why) } else { None };
        if !self.admits(host, priority, letter.kind, reason) {
            return self.count(host, priority, reason.map_or("unconfirmed", Into::into), 1);
        }
        let what = Happened::Command { to, letter, ending, took: time_taken(log, command, status) };
        self.write(log, note(host, Ring::Other, Some(command.sender), &what, None));
    }

    /// A hold, a parking or a stop has kept a turn's command from leaving.
    pub(crate) fn handle_barred(
        &mut self,
        host: &Services,
        slot: u32,
        (command, priority): (&Letter, Priority),
        reason: &Reason,
    ) {
        let Address::Endpoint(to) = command.to else { return };
        if !self.admits(host, priority, command.kind, Some(reason)) {
            return self.count(host, priority, reason.into(), 1);
        }
        let (letter, ending) =
            (contents(command.kind, priority, &command.payload), Ending::Refused(reason.clone()));
        let what = Happened::Command { to, letter, ending, took: Span::ZERO };
        self.overflow.push(note(host, Ring::Other, Some(slot), &what, None));
    }

    /// A gateway has attached, or with `left_clean` has left, by a change in the open entry.
    pub(crate) fn handle_gateway(
        &mut self,
        log: &mut LogWriter<'_>,
        host: &Services,
        (endpoint, client): (EndpointId, ClientId),
        left_clean: Option<bool>,
    ) {
        let key = key_name(host, log.state(), client);
        let what = match left_clean {
            Some(clean) => Happened::Left { endpoint, key, clean },
            None => Happened::Attached { endpoint, key },
        };
        let owner = host.net.cluster.endpoints.get(endpoint.0 as usize).and_then(|spec| spec.actor);
        let (whole_at, now) =
            (self.gateways_whole_at.entry(endpoint).or_insert(Instant::LONG_AGO), host.net.now());
        let is_left = take(whole_at, now, GATEWAY_RATION, GATEWAY_BURST);
        let ring = if is_left { Ring::Safety } else { Ring::Other };
        self.write(log, note(host, ring, owner.map(|actor| actor.slot), &what, None));
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.overflow.is_empty() && self.counts.is_empty()
    }

    /// Call it at the end of a step, unless it is idle.
    pub(crate) fn tend(&mut self, log: &mut LogWriter<'_>, host: &Services) {
        self.overflow.drain(..).for_each(|op| log.record(op));
        let over = host.net.now() - self.counting_since;
        if !self.counts.is_empty() && over >= COUNT_FOR {
            let counts = std::mem::take(&mut self.counts).into_iter();
            let counts = counts.map(|((priority, reason), count)| (priority, reason.into(), count)).collect();
            log.record(note(host, Ring::Other, None, &Happened::Failures { over, counts }, None));
        }
    }

    /// Whether a failure outside the safety ring has a record of its own.
    fn admits(&mut self, host: &Services, priority: Priority, kind: Kind, reason: Option<&Reason>) -> bool {
        let is_of_note =
            priority == Priority::Safety || reason.is_some_and(is_decision) || host.rules.watches(kind);
        host.rules.records(kind) || is_of_note && self.take_ration(host, priority)
    }

    fn take_ration(&mut self, host: &Services, priority: Priority) -> bool {
        let (whole_at, now) = (&mut self.whole_at[usize::from(priority != Priority::Safety)], host.net.now());
        take(whole_at, now, RATION, BURST)
    }

    fn count(&mut self, host: &Services, priority: Priority, reason: &'static str, count: u32) {
        if self.counts.is_empty() {
            self.counting_since = host.net.now();
        }
        *self.counts.entry((priority, reason)).or_default() += u64::from(count);
    }

    fn write(&mut self, log: &mut LogWriter<'_>, op: Op) {
        if self.overflow.is_empty() && log.open_bytes() + op.bytes() <= ENTRY_BYTES_MAX {
            log.append(op);
        } else {
            self.overflow.push(op);
        }
    }
}

fn time_taken(log: &LogWriter<'_>, command: &Message, status: &Status) -> Span {
    match *status {
        Status::Delivered { until, .. } => until - command.sent.lower,
        _ => log.state().outages().time_taken(command.sent, log.now()),
    }
}

/// Takes one from a ration that grows by one in `each`, up to `burst`. False if none is left.
fn take(whole_at: &mut Instant, now: Instant, each: Span, burst: i64) -> bool {
    let is_left = *whole_at < now + each * burst;
    if is_left {
        *whole_at = now.max(*whole_at) + each;
    }
    is_left
}

/// Whether a rule, a handler, a stop or a key decided it, and not load or time.
fn is_decision(reason: &Reason) -> bool {
    match reason {
        Reason::GroupAborted { why, .. } => is_decision(why),
        Reason::Constraint { .. } | Reason::HandlerFailed(_) | Reason::Superseded | Reason::Forbidden => true,
        _ => false,
    }
}

fn note(host: &Services, ring: Ring, slot: Option<u32>, what: &Happened, latch: Option<Latching>) -> Op {
    let at = host.observer.wall_time(host.net.now());
    Op::History(Box::new(Note { ring, at, slot, what: codec::exactly(what), latch }))
}

fn contents(kind: Kind, priority: Priority, payload: &Blob) -> Contents {
    // It may still be wrapped in a few bytes, for a member of a set or for a gateway.
    let (kind, payload) = as_written(kind, payload, payload.len() <= PAYLOAD_BYTES_MAX + 32);
    Contents { kind, priority, payload: payload.filter(|payload| payload.len() <= PAYLOAD_BYTES_MAX) }
}

fn ending(status: &Status) -> Ending {
    match status {
        Status::Delivered { .. } => Ending::Delivered,
        Status::Refused(reason) => Ending::Refused(Reason::clone(reason)),
        Status::Missed(reason) => Ending::Missed(Reason::clone(reason)),
        _ => Ending::Unconfirmed,
    }
}

fn alarm_source(host: &Services, state: &State, from: Address, is_replay: bool) -> Source {
    match from {
        _ if is_replay => Source::Replay(source(host, state, from).into()),
        Address::Actor(from) => Source::Alarm(from),
        _ => Source::StoppedSet,
    }
}

fn source(host: &Services, state: &State, from: Address) -> Source {
    match state.true_sender(from) {
        Address::Actor(actor) => Source::Actor(actor),
        Address::Client { client, sender: DEFAULT_STOP_SENDER } => {
            Source::DefaultStop(key_name(host, state, client))
        }
        Address::Client { client, .. } => Source::Key(key_name(host, state, client)),
        Address::Endpoint(endpoint) => Source::Key(format!("endpoint {}", endpoint.0).into()),
    }
}

/// A leader may never have met the sender of a message that it inherited.
fn key_name(host: &Services, state: &State, client: ClientId) -> Box<str> {
    let name = host
        .permits
        .of_sender(host.net.now(), client)
        .map(|permit| &*permit.name)
        .or_else(|| state.key_name(client));
    name.map_or_else(|| format!("{:x}", client.0).into(), Into::into)
}
