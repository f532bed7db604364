//! Turns the records into what happened: the turns that counted, and the story of each message.

use super::clocks::Clocks;
use super::gateways::{Tenure, tenures};
use super::yards::{Stay, stays};
use super::{Check, Verdict};
use crate::clock::{MS, SECOND, Stamp};
use crate::order::{ALARM_STOP, DEFAULT_STOP, Dispatch, Order, Party, Shape, Verb};
use crate::record::{Cause, Event, Link, Run, Sign, Statement, Word};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use tidegate::Priority;

/// A turn that counted, or a command that an endpoint took.
#[derive(Clone, Copy, Debug)]
pub(super) struct Delivery {
    pub to: Party,
    pub order: Order,
    /// The runtime's turn began no earlier than this.
    pub opened: Stamp,
    pub start: Stamp,
    pub end: Stamp,
    /// For an actor: whether it was a safety turn, and its number among those of its sort.
    pub place: Option<(bool, u32)>,
    /// The number of safety turns that it could see.
    pub latch: u32,
    /// For an endpoint: until when it was told that it may act, if it still could.
    pub expiry: Option<Stamp>,
    /// For an endpoint: which attachment took it, and its place among that one's signals.
    pub tenure: Option<(usize, usize)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Origin {
    Client { process: usize, sender: u32 },
    Actor { actor: Party, safety: bool },
}

impl Origin {
    /// An actor's two sorts of turn are one sender.
    pub(super) fn sender(self) -> Origin {
        match self {
            Origin::Actor { actor, .. } => Origin::Actor { actor, safety: false },
            client => client,
        }
    }
}

#[derive(Debug)]
pub(super) struct Told {
    pub word: Word,
    pub at: Stamp,
    pub given_back: Option<Order>,
}

/// The state of the connection on which a message was sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Connection {
    Lasting,
    EndedLater,
    Ended,
}

#[derive(Debug)]
pub(super) struct Message {
    pub origin: Origin,
    /// The turn that sent it, if a message caused that turn.
    pub cause: Option<Delivery>,
    pub to: Party,
    pub order: Order,
    pub shape: Shape,
    pub priority: Priority,
    /// It counts as sent between these two.
    pub sent: (Stamp, Stamp),
    pub release: i64,
    pub deadline: i64,
    pub connection: Connection,
    /// Whether its sender's key rules it out.
    pub forbidden: bool,
    /// What the send returned, unless its sender was killed first.
    pub ticket: Option<u64>,
    /// When its sender was told that the recipient's gateway had been handed it.
    pub braked: Option<Stamp>,
    pub told: Vec<Told>,
    /// How often its handler ran, whether or not that counted.
    pub runs: u32,
    pub deliveries: Vec<Delivery>,
}

impl Message {
    /// Its deadline was no later than this. A timer has none, and is due at its release.
    pub(super) fn due(&self) -> Stamp {
        self.sent.1 + self.deadline.max(self.release)
    }
}

/// An actor whose whole history is known.
pub(super) struct Life<'a> {
    pub turns: Vec<&'a Run>,
    pub safety_turns: Vec<&'a Run>,
    /// The runs of its handlers that did not count.
    pub undone: Vec<&'a Run>,
    pub stays: Vec<Stay<'a>>,
    pub last: Statement,
    /// The history holds everything that was due before any of these.
    pub closings: Vec<Stamp>,
}

impl Life<'_> {
    /// The ordinary turns that messages caused, in order.
    pub(super) fn deliveries(&self) -> impl Iterator<Item = Delivery> {
        self.turns.iter().filter_map(|run| delivery(run))
    }
}

/// One run of a load.
pub(super) struct Session {
    pub hoists: Vec<Party>,
    pub began: Stamp,
    pub last_sign: Stamp,
    pub ended: bool,
    pub stalls: Vec<(Stamp, Stamp, i64)>,
    /// When its gateways waited for a command or for word of silence.
    pub waits: Vec<(Stamp, Stamp)>,
    /// From the end of each connection to the end of the waits on it.
    pub lingerings: Vec<(Stamp, Stamp)>,
    /// The orders to which it has had a reply.
    pub echoes: Vec<u64>,
}

impl Session {
    fn new(hoists: Vec<Party>, began: Stamp) -> Session {
        let (stalls, waits, lingerings, echoes) = Default::default();
        Session { hoists, began, last_sign: began, ended: false, stalls, waits, lingerings, echoes }
    }

    /// At most how long it was not running between two readings of its own clock.
    pub(super) fn stalled(&self, from: Stamp, to: Stamp) -> i64 {
        lost_between(&self.stalls, from, to)
    }
}

/// At most how much of these stalls lies between two readings of their clock. No moment is lost twice.
pub(super) fn lost_between(stalls: &[(Stamp, Stamp, i64)], from: Stamp, to: Stamp) -> i64 {
    let (mut sum, mut covered, mut covered_from) = (0, 0, to.ns);
    // They are in the order of their ends.
    for &(began, ended, lost) in stalls.iter().rev().take_while(|stall| stall.1.ns > from.ns) {
        let began = began.ns.max(from.ns);
        sum += (ended.ns.min(to.ns) - began).clamp(0, lost);
        covered += (ended.ns.min(covered_from) - began).max(0);
        covered_from = covered_from.min(began);
    }
    sum.min(covered)
}

#[derive(Default)]
pub(super) struct History<'a> {
    pub clocks: Clocks,
    pub actors: BTreeSet<Party>,
    pub lives: BTreeMap<Party, Life<'a>>,
    pub sessions: HashMap<usize, Session>,
    pub tenures: Vec<Tenure>,
    /// Those of one origin are in the order of sending, and a group's members are together.
    pub messages: Vec<Message>,
    index: HashMap<u64, std::ops::Range<usize>>,
}

pub(super) fn delivery(run: &Run) -> Option<Delivery> {
    let Cause::Order(order) = run.cause else { return None };
    Some(Delivery {
        to: run.actor,
        order,
        opened: run.start - run.lead,
        start: run.start,
        end: run.start + run.took,
        place: Some((run.safety, run.link.serial)),
        latch: run.latch.serial,
        expiry: None,
        tenure: None,
    })
}

impl<'a> History<'a> {
    pub(super) fn new(processes: &'a [Vec<Event>], verdict: &mut Verdict) -> History<'a> {
        let mut history = History { tenures: tenures(processes), ..History::default() };
        for (process, events) in processes.iter().enumerate() {
            history.add_session(process, events, verdict);
        }
        history.trace_lives(processes, verdict);
        history.add_actor_sends(verdict);
        history.add_deliveries(processes, verdict);
        history.check_replays(verdict);
        history
    }

    pub(super) fn message(&self, id: u64, to: Party) -> Option<&Message> {
        self.messages[self.index.get(&id)?.clone()].iter().find(|message| message.to == to)
    }

    pub(super) fn first_member(&self, id: u64) -> Option<&Message> {
        self.messages.get(self.index.get(&id)?.start)
    }

    pub(super) fn gateways(&self, hoist: Party) -> impl Iterator<Item = &Session> {
        self.sessions.values().filter(move |session| session.hoists.contains(&hoist))
    }

    /// Whether a delivery of this message would certainly be in the history.
    pub(super) fn is_closed(&self, message: &Message) -> bool {
        if !message.to.is_endpoint() {
            let told = message.told.iter().find(|told| matches!(told.word, Word::Delivered { .. }));
            return self.is_closed_after(message.to, message.due())
                || told.is_some_and(|told| self.is_closed_after(message.to, told.at));
        }
        // A gateway that is killed may have taken a command and not yet recorded it.
        let mut gateways = self.gateways(message.to).peekable();
        gateways.peek().is_some()
            && gateways.all(|gateway| {
                gateway.ended
                    || self.clocks.before(message.due() + SECOND, gateway.last_sign)
                    || self.clocks.before(gateway.last_sign + SECOND, message.sent.0)
            })
    }

    pub(super) fn is_closed_after(&self, actor: Party, time: Stamp) -> bool {
        let closings = self.lives.get(&actor).into_iter().flat_map(|life| &life.closings);
        closings.into_iter().any(|&closing| self.clocks.before(time, closing))
    }

    /// Whether one delivery certainly came before another to the same party.
    pub(super) fn precedes(&self, first: &Delivery, second: &Delivery) -> bool {
        if let Some(((tenure, a), (other, b))) = first.tenure.zip(second.tenure) {
            // A gateway that has been replaced can still take a command after its successor has had a stop.
            let is_newer = || !self.clocks.before(self.tenures[tenure].asked(), self.tenures[other].asked());
            if tenure == other || (first.order.verb == Verb::Halt && is_newer()) {
                return tenure == other && a < b;
            }
        }
        match (first.place, second.place) {
            (Some((lane, a)), Some((other_lane, b))) if lane == other_lane => a < b,
            (Some((true, serial)), Some((false, _))) => serial <= second.latch,
            _ => self.clocks.before(first.end, second.opened),
        }
    }

    fn add(&mut self, origin: Origin, cause: Option<Delivery>, dispatch: &Dispatch, sent: (Stamp, Stamp)) {
        let (first, backdate) = (self.messages.len(), dispatch.backdate * MS);
        self.messages.extend(dispatch.members.iter().map(|&(to, order)| Message {
            origin,
            cause,
            to,
            order,
            shape: dispatch.shape,
            priority: dispatch.priority,
            sent: (sent.0 - backdate, sent.1 - backdate),
            release: dispatch.release * MS,
            deadline: dispatch.deadline * MS,
            connection: Connection::Lasting,
            forbidden: false,
            ticket: None,
            braked: None,
            told: Vec::new(),
            runs: 0,
            deliveries: Vec::new(),
        }));
        self.index.insert(dispatch.id(), first..self.messages.len());
    }

    fn members(&mut self, id: u64) -> &mut [Message] {
        &mut self.messages[self.index.get(&id).cloned().unwrap_or_default()]
    }

    fn tell(&mut self, id: u64, to: Option<Party>, word: &Word, at: Stamp, given_back: Option<Order>) {
        for message in self.members(id) {
            if to == Some(message.to) || !message.shape.is_broadcast() {
                message.told.push(Told { word: word.clone(), at, given_back });
            }
        }
    }

    fn add_session(&mut self, process: usize, events: &[Event], verdict: &mut Verdict) {
        let mut calling = 0;
        let (mut connection, mut its_first, mut may_stop) = (Connection::Lasting, self.messages.len(), true);
        for event in events {
            match (event, self.sessions.get_mut(&process)) {
                (Event::Beacon { sent, heard }, _) => self.clocks.add(*sent, *heard),
                (Event::Crashed { what }, _) => verdict.check(Check::Crash, false, || what.clone()),
                (&Event::Began { at, ref hoists, ref actors }, _) => {
                    verdict.check(Check::Crash, true, String::new);
                    self.actors.extend(actors);
                    self.sessions.insert(process, Session::new(hoists.clone(), at));
                }
                (&Event::Stalled { from, to, lost }, Some(session)) => session.stalls.push((from, to, lost)),
                (&Event::Waited { from, to }, Some(session)) => session.waits.push((from, to)),
                (&Event::Lingered { from, to }, Some(session)) => session.lingerings.push((from, to)),
                (&Event::Echoed { id }, Some(session)) => session.echoes.push(id),
                (&Event::Connected { may_stop: may }, _) => {
                    (connection, its_first, may_stop) = (Connection::Lasting, self.messages.len(), may);
                }
                (Event::Disconnected, _) => {
                    connection = Connection::Ended;
                    let sent = &mut self.messages[its_first..];
                    sent.iter_mut().for_each(|message| message.connection = Connection::EndedLater);
                }
                (&Event::Alive { at }, Some(session)) => session.last_sign = at,
                (&Event::Ended { at }, Some(session)) => (session.last_sign, session.ended) = (at, true),
                (&Event::Calling { at, sender, ref dispatch }, _) => {
                    calling = dispatch.id();
                    // Until the call is known to have returned, it may have been made at any later time.
                    self.add(Origin::Client { process, sender }, None, dispatch, (at, at + 3_600 * SECOND));
                    for message in self.members(calling) {
                        message.connection = connection;
                        message.forbidden = !may_stop && message.priority == Priority::Safety;
                    }
                }
                (&Event::Returned { after, ticket }, _) => {
                    for message in self.members(calling) {
                        (message.sent.1, message.ticket) = (message.sent.0 + after, Some(ticket));
                    }
                }
                (&Event::Braked { at, id, ref winches }, _) => {
                    let braked = self.members(id).iter_mut().filter(|message| winches.contains(&message.to));
                    braked.for_each(|message| message.braked = Some(at));
                }
                (&Event::Reported { at, id, to, ref word, given_back }, _) => {
                    self.tell(id, to, word, at, given_back)
                }
                _ => {}
            }
        }
    }

    fn trace_lives(&mut self, processes: &'a [Vec<Event>], verdict: &mut Verdict) {
        let mut runs = HashMap::new();
        let mut reads: HashMap<Party, Vec<(Statement, Option<Stamp>)>> = HashMap::new();
        for event in processes.iter().flatten() {
            match event {
                Event::Ran(run) => _ = runs.insert((run.actor, run.safety, run.link), run),
                Event::Read { actor, statement, closing } => {
                    reads.entry(*actor).or_default().push((*statement, *closing))
                }
                _ => {}
            }
        }
        for &actor in &self.actors {
            let reads = reads.remove(&actor).unwrap_or_default();
            let closing_reads = reads.iter().filter(|read| read.1.is_some()).map(|read| read.0);
            let last = closing_reads
                .max_by_key(|read| (read.head.serial, read.latch.serial, read.drops, read.spray.total()));
            let loads = self.sessions.values().filter(|session| session.ended && !session.hoists.is_empty());
            let (loads, answered) = (loads.count(), reads.iter().filter(|read| read.1.is_some()).count());
            let story = || format!("only {answered} of {loads} loads could read {actor:?} at the end");
            verdict.check(Check::Stuck, answered >= loads, story);
            let trace = |safety, mut link: Link| {
                let mut chain = Vec::new();
                while link.serial > 0 {
                    let run: &Run = runs.get(&(actor, safety, link))?;
                    link = Link { serial: link.serial - 1, id: run.previous };
                    chain.push(run);
                }
                chain.reverse();
                Some(chain)
            };
            let closings = reads.iter().filter_map(|read| read.1).collect();
            let life = last.and_then(|last| {
                let turns = trace(false, last.head)?;
                Some(Life {
                    stays: stays(actor, &turns),
                    turns,
                    safety_turns: trace(true, last.latch)?,
                    undone: Vec::new(),
                    last,
                    closings,
                })
            });
            let Some(mut life) = life else {
                verdict.unknown.push(actor);
                continue;
            };
            let holds = |chain: &[&Run], link: Link| {
                link.serial == 0 || chain.get(link.serial as usize - 1).is_some_and(|run| run.link == link)
            };
            for (read, _) in &reads {
                let kept = holds(&life.turns, read.head) && holds(&life.safety_turns, read.latch);
                verdict.check(Check::LostState, kept, || {
                    format!("{actor:?} showed {read:?}, and later {:?}", life.last)
                });
            }
            for run in &life.turns {
                let counted = holds(&life.safety_turns, run.latch);
                verdict.check(Check::Phantom, counted, || format!("{run:?} saw a latch that did not count"));
            }
            let counted =
                |run: &Run| holds(if run.safety { &life.safety_turns } else { &life.turns }, run.link);
            life.undone = runs.values().copied().filter(|run| run.actor == actor && !counted(run)).collect();
            self.lives.insert(actor, life);
        }
        let counted: usize = self.lives.values().map(|life| life.turns.len() + life.safety_turns.len()).sum();
        verdict.count("handler runs that counted", counted as u64);
        verdict.count("handler runs that did not", (runs.len() - counted) as u64);
    }

    fn add_actor_sends(&mut self, verdict: &mut Verdict) {
        let turns: Vec<&Run> = self
            .lives
            .values()
            .flat_map(|life| [&life.safety_turns, &life.turns])
            .flatten()
            .copied()
            .collect();
        let mut tickets = HashMap::new();
        for run in turns {
            for (ticket, dispatch) in &run.sends {
                let origin = Origin::Actor { actor: run.actor, safety: run.safety };
                self.add(origin, delivery(run), dispatch, (run.start - run.lead, run.start));
                tickets.insert((run.actor, *ticket), dispatch.id());
                self.members(dispatch.id()).iter_mut().for_each(|message| message.ticket = Some(*ticket));
            }
            if let Cause::TimerReport(order, word) = &run.cause {
                self.tell(order.id, None, word, run.start, Some(*order));
            }
            if let Cause::Report { ticket, to, word, given_back } = &run.cause {
                let id = tickets.get(&(run.actor, *ticket));
                verdict.check(Check::Phantom, id.is_some(), || {
                    format!("{run:?} reports on nothing that was sent")
                });
                id.into_iter().for_each(|&id| self.tell(id, Some(*to), word, run.start, *given_back));
            }
        }
    }

    /// A stop that is given again was meant for that actor, and has the fields and the sender that it had.
    fn check_replays(&self, verdict: &mut Verdict) {
        for run in self.lives.values().flat_map(|life| &life.safety_turns) {
            let Some((order, sender)) =
                run.replay.filter(|it| ![DEFAULT_STOP, ALARM_STOP].contains(&it.0.id))
            else {
                continue;
            };
            let actor_of = |origin| if let Origin::Actor { actor, .. } = origin { Some(actor) } else { None };
            let is_true = match self.message(order.id, run.actor) {
                Some(sent) => sent.order == order && actor_of(sent.origin) == sender,
                None => sender.is_some_and(|it| verdict.unknown.contains(&it)),
            };
            verdict.check(Check::Phantom, is_true, || format!("nobody sent what {run:?} was given again"));
        }
    }

    fn add_deliveries(&mut self, processes: &[Vec<Event>], verdict: &mut Verdict) {
        let turns = self.lives.values().flat_map(|life| life.turns.iter().chain(&life.safety_turns));
        let mut deliveries: Vec<Delivery> = turns.filter_map(|run| delivery(run)).collect();
        let (mut undone, mut runs) = (HashSet::new(), Vec::new());
        for event in processes.iter().flatten() {
            if let Event::Ran(run) = event
                && self.lives.contains_key(&run.actor)
            {
                undone.extend(run.sends.iter().map(|(_, dispatch)| dispatch.id()));
                runs.extend(delivery(run));
            }
        }
        for run in runs {
            let members = self.members(run.order.id).iter_mut();
            members.filter(|message| message.to == run.to).for_each(|message| message.runs += 1);
        }
        for (tenure, Tenure { hoist, heard, .. }) in self.tenures.iter().enumerate() {
            for (index, heard) in heard.iter().enumerate() {
                let Sign::Command { order, left } = heard.sign else { continue };
                deliveries.push(Delivery {
                    to: *hoist,
                    order,
                    opened: heard.since,
                    start: heard.at,
                    end: heard.at,
                    place: None,
                    latch: 0,
                    expiry: left.map(|left| heard.at + left),
                    tenure: Some((tenure, index)),
                });
            }
        }
        // Nobody sends the stops that the rules file holds.
        deliveries.retain(|delivery| ![DEFAULT_STOP, ALARM_STOP].contains(&delivery.order.id));
        for delivery in deliveries {
            let id = delivery.order.id;
            match self.members(id).iter_mut().find(|message| message.to == delivery.to) {
                Some(message) => {
                    let intact = message.order == delivery.order;
                    verdict.check(Check::Phantom, intact, || {
                        format!("{delivery:?} was sent as {:?}", message.order)
                    });
                    message.deliveries.push(delivery);
                }
                // Its sender's record may be among those that are missing.
                None if !verdict.unknown.is_empty() && !undone.contains(&id) => {}
                None => {
                    verdict.check(Check::Phantom, false, || format!("nothing that counted sent {delivery:?}"))
                }
            }
        }
    }
}
