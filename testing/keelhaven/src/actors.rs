//! Carriers, cranes and planners. Each sends its share of the traffic from a timer, equipment its stops
//! from a safety timer, and records every turn in a chain in its state.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tidegate::{
    Actor, ActorDef, Address, App, Context, Failure, Handle, HandleSafety, Handled, Message, Report,
    SafetyContext, Terms, Timer, Turn, secs,
};
use tidegate_check::{
    Author, Chain, Cursor, Event, MessageId, Moves, Nanos, Part, Passed, Record, Schedule, nanos,
};
use tidegate_scenario::{Arrival, Kind, Priority, Sender, Target, Traffic};

use crate::{
    filler::Filler,
    messages::{Order, Present, Raise, Relayed, RollCall, Step, Wake},
    sending::{Alarm, Dispatch, OPERATIONS_AT_ONCE, duration, terms},
    site::{Site, micros, recorded},
};

/// The drift budget makes a timer this long up to 1 ms late.
const PRECISE_WAIT_MAX: Nanos = 500_000_000;
/// Each actor type's name, and what scenarios call it.
const ROLES: [(&str, Sender, Target); 3] = [
    ("carrier", Sender::Carrier, Target::Carrier),
    ("crane", Sender::Crane, Target::Crane),
    ("planner", Sender::Planner, Target::Planner),
];
const EQUIPMENT_STATE_BYTES: usize = 256;
/// What the runtime saves beside a state, and a [`Worker`]'s trail and epoch.
const STATE_OVERHEAD_BYTES: usize = 37;
/// What a handler takes to read or write one small message and record it.
const MESSAGE_COST: Duration = Duration::from_nanos(500);
/// A cautious speed for filling or checking a payload.
const BYTES_PER_NANOSECOND: u32 = 2;

pub(crate) fn app(site: &Arc<Site>) -> App {
    let app = App::new().actor(define::<0>(site)).actor(define::<1>(site)).actor(define::<2>(site));
    app.command::<Relayed>().command::<Present>().provide(site.clone())
}

fn define<const ROLE: usize>(site: &Arc<Site>) -> ActorDef<Worker<ROLE>> {
    let (_, sender, target) = ROLES[ROLE];
    let shared = site.clone();
    let mut def = ActorDef::new(move |birth| Worker::new(&shared, shared.number(birth.id)))
        .handles::<RollCall>()
        .handles_as::<Wake>(Wake::NAME, wake_budget(site, sender, Part::Body) + timer_work(site, sender));
    if target != Target::Planner {
        def = def.handles_safety_as::<Raise>(Raise::NAME, wake_budget(site, sender, Part::Latch));
    }
    let takes = |to| to == target || to == Target::Equipment && target != Target::Planner;
    for (index, traffic) in site.plan.scenario.traffic.iter().enumerate().filter(|(_, it)| takes(it.to)) {
        // Such a turn writes its command as JSON too.
        let passes_on = match traffic.kind {
            Kind::Stop { .. } => site.plan.scenario.terminal.gateways,
            kind => matches!(kind, Kind::Lift { .. }),
        };
        let budget = traffic.work + message_cost(traffic) * if passes_on { 4 } else { 1 };
        for name in Step::all_of(traffic).iter().map(|step| step.name(index)) {
            def = match traffic.priority {
                Priority::Safety => def.handles_safety_as::<Order>(&name, budget),
                _ => def.handles_as::<Order>(&name, budget),
            };
        }
    }
    def
}

fn message_cost(traffic: &Traffic) -> Duration {
    MESSAGE_COST + Duration::from_nanos((traffic.bytes.1 / BYTES_PER_NANOSECOND).into())
}

fn timer_work(site: &Site, sender: Sender) -> Duration {
    let own = site.plan.scenario.traffic.iter().filter(|it| it.from == sender);
    own.map(|it| it.timer_work).max().unwrap_or_default()
}

/// One operation of the costliest traffic, on top of what falls due while an operation is held.
fn wake_budget(site: &Site, sender: Sender, part: Part) -> Duration {
    let scenario = &site.plan.scenario;
    let (mut costliest, mut meanwhile) = (MESSAGE_COST, Duration::ZERO);
    let sends = |&(index, (traffic, _)): &(usize, (&Traffic, _))| {
        traffic.from == sender && site.plan.sending_part(index) == part
    };
    for (_, (traffic, pace)) in scenario.traffic.iter().zip(&site.paces).enumerate().filter(sends) {
        let messages = match traffic.kind {
            Kind::Message { .. } | Kind::Lift { .. } => 1,
            Kind::Stop { zones, .. } => zones,
            Kind::Group { members, .. } | Kind::Sequence { members, .. } => members,
        };
        let cost = message_cost(traffic) * messages;
        let burst = if let Arrival::Burst(size) = traffic.arrival { size } else { 1 };
        costliest = costliest.max(cost * burst.min(OPERATIONS_AT_ONCE));
        let rate = traffic.rate / f64::from(scenario.terminal.senders(sender));
        let operations = rate * duration(pace.hold + pace.slack).as_secs_f64();
        meanwhile += cost.mul_f64(operations.min(OPERATIONS_AT_ONCE.into()));
    }
    costliest + meanwhile
}

/// A carrier, crane or planner. They differ in what the scenario has them send and take.
///
/// What a turn changes has a fixed width and sits together, so that few bytes are shipped.
#[derive(Serialize, Deserialize)]
struct Worker<const ROLE: usize> {
    memory: Filler,
    /// The true time at which the warm-up began.
    epoch: Option<Nanos>,
    cursor: Cursor,
    trail: Trail,
}

/// What a body or a latch keeps of its turns. A latch, which records every stop, is just this.
#[derive(Default, Serialize, Deserialize)]
struct Trail {
    chain: Chain,
    moves: Moves,
}

impl Trail {
    fn record(&mut self, site: &Site, author: Author, at: Nanos, event: Event) {
        self.moves.note(site.process, self.chain);
        site.record(&mut self.chain, author, at, event);
    }
}

fn site<'a>(turn: &Turn<'a>) -> Result<&'a Site, Failure> {
    Ok(turn.resource::<Arc<Site>>()?)
}

impl<const ROLE: usize> Worker<ROLE> {
    fn new(site: &Site, me: u32) -> Self {
        let cursor = Schedule::new(&site.plan, me).of_part(Part::Body).start();
        let bytes = match ROLES[ROLE].2 {
            Target::Planner => site.plan.scenario.terminal.planner_state_bytes as usize,
            _ => EQUIPMENT_STATE_BYTES,
        };
        let memory = Filler::taking(bytes.saturating_sub(STATE_OVERHEAD_BYTES + cursor.bytes()));
        Self { trail: Trail::default(), cursor, epoch: None, memory }
    }

    fn record(&mut self, site: &Site, me: u32, at: Nanos, event: Event) {
        self.trail.record(site, Author::Actor(me, Part::Body), at, event);
    }
}

/// One part of an actor, as a sender.
struct Outbox<'a> {
    site: &'a Site,
    me: u32,
    part: Part,
    /// The true time at which the warm-up began.
    epoch: Nanos,
    dispatch: Dispatch,
}

impl<'a> Outbox<'a> {
    fn new(turn: &Turn<'a>, part: Part, epoch: Nanos) -> Result<Self, Failure> {
        let site = site(turn)?;
        Ok(Self { site, me: site.number(turn.id()), part, epoch, dispatch: dispatch(site, turn) })
    }

    fn schedule(&self) -> Schedule<'a> {
        Schedule::new(&self.site.plan, self.me).of_part(self.part)
    }

    fn send_due(&self, turn: &mut Turn<'_>, cursor: &mut Cursor, trail: &mut Trail) -> Handled {
        let Self { site, me, part, epoch, dispatch } = *self;
        let (schedule, now) = (self.schedule(), dispatch.at - epoch);
        let mut record = |event| trail.record(site, Author::Actor(me, part), dispatch.at, event);
        let (first, mut count) = (cursor.position(), 0);
        while count < OPERATIONS_AT_ONCE
            && let Some(operation) = schedule.pop(cursor, now)
        {
            let message = operation.id;
            dispatch.send(site, turn, (message, epoch + operation.due), |ticket, _| {
                if site.plan.hears_of_success(message) {
                    record(Event::Ticket { ticket: ticket.0, message });
                }
                site.naming(message, site.address(me), ticket).into_iter().for_each(&mut record);
            })?;
            count += 1;
        }
        record(Event::Sent { first, count });
        Ok(())
    }

    /// For when more is due. `None` when nothing is left to send.
    fn timer(&self, cursor: &Cursor) -> Option<Timer> {
        let Alarm { earliest, latest } = Alarm::of(self.site, self.schedule(), cursor)?;
        let turn_began = self.dispatch.at - self.dispatch.doubt - self.epoch;
        // A timer is late by a share of its wait, so a long one is set short, and then again.
        let wait = earliest - turn_began;
        let timer = Timer::after(duration(if wait > PRECISE_WAIT_MAX { wait - wait / 16 } else { wait }));
        Some(timer.slack(duration(latest - earliest.max(turn_began))))
    }
}

/// Reads the true clock, and how long before that the turn may have begun.
fn dispatch(site: &Site, turn: &Turn<'_>) -> Dispatch {
    let at = site.now();
    let elapsed = turn.elapsed();
    Dispatch { at, doubt: (elapsed + elapsed / 1000).0 }
}

/// Does an order's work, records its turn, and passes it on if it is for the machine.
fn carry_out(
    site: &Site,
    turn: &Turn<'_>,
    (order, message): (&Order, MessageId),
    (part, trail): (Part, &mut Trail),
    latch_turns: u32,
) -> Handled {
    let start = site.now();
    if !order.filler.intact {
        return Err(Failure::new("the payload was damaged on its way"));
    }
    let work = site.plan.traffic(message).work;
    let mut took = 0;
    if !work.is_zero() {
        turn.spend(work);
        took = site.now() - start;
    }
    let event = Event::Delivery { message, stamp: order.stamp, took, latch_turns };
    let me = site.number(turn.id());
    trail.record(site, Author::Actor(me, part), start, event);
    if let Some(machine) = site.machine_for(me, message) {
        let passed = Passed { message, turn: trail.chain.length, stamp: Record::stamp(start) };
        turn.send(machine, &Relayed(passed), terms(site.plan.traffic(message)));
    }
    Ok(())
}

impl<const ROLE: usize> Actor for Worker<ROLE> {
    const NAME: &str = ROLES[ROLE].0;
    type Latch = Trail;

    fn outcome(&mut self, report: Report, cx: &mut Context<'_, Self>) -> Handled {
        let site = site(cx)?;
        // What becomes of a command or of an answer to a roll call is judged where it arrives.
        let (Address::Actor(to), Some(outcome)) = (report.to, recorded(&report.outcome)) else {
            return Ok(());
        };
        let (me, at, target, ticket) = (site.number(cx.id()), site.now(), site.number(to), report.ticket.0);
        // The checker believes either wait only as far as something can have held the actor.
        let waited_us = micros(nanos(report.held + report.before_takeover));
        let Some(message) = report.message::<Order>().map(|order| order.id()) else {
            self.record(site, me, at, Event::TicketReport { ticket, target, outcome, waited_us });
            return Ok(());
        };
        self.record(site, me, at, Event::Report { message, target, outcome, accepted: false, waited_us });
        if !report.outcome.is_final() {
            self.record(site, me, at, Event::Ticket { ticket, message });
        }
        Ok(())
    }
}

impl<const ROLE: usize> Handle<Order> for Worker<ROLE> {
    const BUDGET: Duration = MESSAGE_COST;

    fn handle(&mut self, order: Order, cx: &mut Context<'_, Self>) -> Handled {
        let site = site(cx)?;
        let latch_turns = if site.orders_latch_and_body { cx.latch()?.chain.length } else { 0 };
        carry_out(site, cx, (&order, order.id()), (Part::Body, &mut self.trail), latch_turns)
    }
}

impl<const ROLE: usize> HandleSafety<Order> for Worker<ROLE> {
    const BUDGET: Duration = MESSAGE_COST;

    fn handle(latch: &mut Trail, order: Order, cx: &mut SafetyContext<'_>) -> Handled {
        let site = site(cx)?;
        // Only a stop may be given again, so a resume is still judged as its sender's message.
        if !cx.is_replay() || order.id().is_resume() {
            return carry_out(site, cx, (&order, order.id()), (Part::Latch, latch), 0);
        }
        let sender = if let Some(Address::Actor(actor)) = cx.sender() { site.number(actor) + 1 } else { 0 };
        carry_out(site, cx, (&order, order.id().replay()), (Part::Latch, latch), sender)
    }
}

impl<const ROLE: usize> Handle<Wake> for Worker<ROLE> {
    const BUDGET: Duration = MESSAGE_COST;

    fn handle(&mut self, _: Wake, cx: &mut Context<'_, Self>) -> Handled {
        let epoch = self.epoch.ok_or_else(|| Failure::new("woken before the drill began"))?;
        let outbox = Outbox::new(cx, Part::Body, epoch)?;
        outbox.send_due(cx, &mut self.cursor, &mut self.trail)?;
        outbox.timer(&self.cursor).into_iter().for_each(|timer| cx.set_timer(timer, &Wake));
        let work = timer_work(outbox.site, ROLES[ROLE].1);
        if !work.is_zero() {
            cx.spend(work);
        }
        Ok(())
    }
}

impl<const ROLE: usize> HandleSafety<Raise> for Worker<ROLE> {
    const BUDGET: Duration = MESSAGE_COST;

    fn handle(latch: &mut Trail, mut raise: Raise, cx: &mut SafetyContext<'_>) -> Handled {
        let outbox = Outbox::new(cx, Part::Latch, raise.epoch)?;
        outbox.send_due(cx, &mut raise.cursor, latch)?;
        outbox
            .timer(&raise.cursor)
            .into_iter()
            .for_each(|timer| cx.set_safety_timer::<Self, _>(timer, &raise));
        Ok(())
    }
}

impl<const ROLE: usize> Handle<RollCall> for Worker<ROLE> {
    const BUDGET: Duration = Duration::from_micros(3);

    fn handle(&mut self, call: RollCall, cx: &mut Context<'_, Self>) -> Handled {
        let at = site(cx)?.now();
        if let (RollCall::Begin(epoch), None) = (call, self.epoch) {
            self.epoch = Some(epoch);
            Outbox::new(cx, Part::Body, epoch)?
                .timer(&self.cursor)
                .into_iter()
                .for_each(|timer| cx.set_timer(timer, &Wake));
            let stops = Outbox::new(cx, Part::Latch, epoch)?;
            let raise = Raise { epoch, cursor: stops.schedule().start() };
            stops
                .timer(&raise.cursor)
                .into_iter()
                .for_each(|timer| cx.set_safety_timer::<Self, _>(timer, &raise));
        }

        let (latch, intact) = (cx.latch()?, self.memory.intact);
        let moves = [self.trail.moves.chains.clone(), latch.moves.chains];
        let present = Present { call, at, body: self.trail.chain, latch: latch.chain, moves, intact };
        cx.reply(&present, Terms::control(secs(2))).map(drop)
    }
}
