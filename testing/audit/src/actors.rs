//! The actors. Against the advice to users, their handlers also write to a file and draw random numbers:
//! that shows the runs that did not count, and makes two runs for one message differ.

use crate::ballast::Ballast;
use crate::clock::{MS, duration, now};
use crate::mix::{Mix, SLACK};
use crate::order::{
    Actuate, Alarm, DEFAULT_STOP, Depart, Dispatch, Droplet, Echoed, Inspect, Letter, Order, Party, Post,
    Shape, Verb, given_back, yard,
};
use crate::record::{Cause, Event, Link, Run, Statement, record};
use crate::site::{Site, first_yard};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use strum::IntoEnumIterator;
use tidegate::prelude::*;
use tidegate::{Address, Message, Priority, QuestionId, Report, Set, Timer, Turn};

const BUDGET: Duration = micros(50);
const FLOODS_REMEMBERED: usize = 4;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ledger<const EQUIPMENT: bool> {
    statement: Statement,
    /// The latest floods, and the last number seen of each.
    floods: VecDeque<(u32, u32)>,
    crossings: u32,
    is_crossing: bool,
    ballast: Ballast,
}

pub(crate) type Winch = Ledger<true>;

/// A spawned actor, which retires at its first message.
#[derive(Serialize, Deserialize)]
struct Guest;

impl Actor for Guest {
    const NAME: &str = "guest";
    type Latch = ();
}

impl Handle<Depart> for Guest {
    const BUDGET: Duration = BUDGET;

    fn handle(&mut self, _: Depart, cx: &mut Context<Self>) -> Handled {
        cx.retire();
        Ok(())
    }
}

/// A number for an opaque name, the same in every process.
pub(crate) fn number(name: impl std::fmt::Debug) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(format!("{name:?}"))
}

pub(crate) fn app() -> App {
    fn ordinary<const E: bool>() -> ActorDef<Ledger<E>> {
        let def = ActorDef::default()
            .handles::<Droplet>()
            .handles::<Alarm>()
            .handles::<Inspect>()
            .handles::<Statement>();
        let verbs = Verb::iter().filter(|verb| !verb.is_safety());
        verbs.fold(def, |def, verb| def.handles_as::<Letter>(verb.into(), BUDGET))
    }
    let safety = Verb::iter().filter(|verb| verb.is_safety());
    let winch = safety
        .fold(ordinary(), |def: ActorDef<Winch>, verb| def.handles_safety_as::<Letter>(verb.into(), BUDGET));
    let guest = ActorDef::<Guest>::spawned().handles::<Depart>();
    App::new()
        .actor(guest)
        .actor(winch)
        .actor(ordinary::<false>())
        .command::<Actuate>()
        .command::<Echoed>()
        .command::<Statement>()
}

/// Records a timer that the caller is to set. A deadline counts from the turn, as a message's does.
fn timer(run: &mut Run, verb: Verb, within: Option<i64>) -> (Timer, Letter) {
    let mut dispatch = Dispatch::new(Shape::Timer, &[run.actor], verb, Priority::Normal, 0);
    dispatch.release = fastrand::i64(1..300);
    let mut timer = Timer::after(duration(dispatch.release * MS)).slack(duration(SLACK * MS));
    if let Some(within) = within {
        dispatch.deadline = dispatch.release + within;
        timer = timer.deadline(duration(within * MS));
    }
    let set = (timer.key(dispatch.id() as u32), Letter::new(dispatch.members[0].1));
    run.sends.push((u64::MAX, dispatch));
    set
}

/// Starts the record of a run, and moves the state's link on.
fn begin(turn: &Turn, head: &mut Link, latch: Link, cause: Cause) -> Run {
    let start = now();
    let lead = turn.elapsed().0;
    let previous = head.id;
    *head = Link { serial: head.serial + 1, id: fastrand::u32(..) };
    let actor = Party::at(Address::Actor(turn.id()), turn.directory());
    Run {
        actor,
        safety: false,
        link: *head,
        previous,
        latch,
        cause,
        start,
        lead,
        took: 0,
        sends: Vec::new(),
        made: None,
        found_damage: false,
        replay: None,
    }
}

fn finish(mut run: Run) -> Handled {
    run.took = now().ns - run.start.ns;
    record(&Event::Ran(run));
    Ok(())
}

fn send(turn: &Turn, run: &mut Run, dispatch: Dispatch) {
    // A lift passes its permit's limit on to all that it sends.
    let is_lift = matches!(run.cause, Cause::Order(order) if order.verb == Verb::Lift);
    let is_note = !dispatch.members[0].0.is_endpoint();
    let terms = if is_lift && is_note { turn.limited(dispatch.terms()) } else { dispatch.terms() };
    let ticket = match dispatch.post(turn.directory()) {
        Post::One(to, letter) => turn.send(to, &letter, terms),
        Post::Command(to, command) => turn.send(to, &command, terms),
        Post::All(set, letter) => turn.broadcast(set, &letter, terms),
        Post::Group(group) => turn.send_group(group, terms),
    };
    run.sends.push((ticket.0, dispatch));
}

impl<const EQUIPMENT: bool> Actor for Ledger<EQUIPMENT> {
    const NAME: &'static str = if EQUIPMENT { "winch" } else { "vault" };
    type Latch = Link;

    fn outcome(&mut self, report: Report, cx: &mut Context<Self>) -> Handled {
        let cause = match report.to {
            _ if [Inspect.kind(), Echoed(0).kind(), Statement::default().kind()].contains(&report.kind) => {
                return Ok(());
            }
            _ if report.kind == (Droplet { flood: 0, number: 0 }).kind() => {
                self.statement.spray.add(&report.outcome);
                return Ok(());
            }
            to if report.kind == Depart.kind() => {
                Cause::Departed { guest: number(to), word: (&report.outcome).into() }
            }
            _ if report.is_timer() => match given_back(&report) {
                Some(order) => Cause::TimerReport(order, (&report.outcome).into()),
                None => return Ok(()),
            },
            to => {
                let to = Party::at(to, cx.directory());
                let (word, given_back) = ((&report.outcome).into(), given_back(&report));
                Cause::Report { ticket: report.ticket.0, to, word, given_back }
            }
        };
        finish(begin(cx, &mut self.statement.head, cx.latch()?, cause))
    }

    fn unanswered(&mut self, question: QuestionId, cx: &mut Context<Self>) -> Handled {
        finish(begin(cx, &mut self.statement.head, cx.latch()?, Cause::Answered(number(question))))
    }

    fn joined(&mut self, set: Set, cx: &mut Context<Self>) -> Handled {
        (self.crossings, self.is_crossing) = (self.crossings + 1, false);
        let cause = Cause::Joined(u32::from(set == yard(1, cx.directory())));
        finish(begin(cx, &mut self.statement.head, cx.latch()?, cause))
    }
}

impl<const EQUIPMENT: bool> Handle<Letter> for Ledger<EQUIPMENT> {
    const BUDGET: Duration = BUDGET;

    fn handle(&mut self, letter: Letter, cx: &mut Context<Self>) -> Handled {
        let order = letter.open();
        let mut run = begin(cx, &mut self.statement.head, cx.latch()?, Cause::Order(order));
        run.found_damage = self.ballast.is_damaged();
        self.ballast.stir();
        let site = Site::of(cx.directory());
        let mix = Mix::even(site);
        match order.verb {
            Verb::Pay => self.statement.balance += i64::from(order.amount),
            Verb::Dawdle => cx.spend(micros(order.amount as u64)),
            Verb::Lift | Verb::Drive | Verb::Timed => {
                // Longer than any permit lasts, so that the rule has to shorten it.
                let command = Dispatch::one(Party::Hoist(cx.index()), order.verb, Priority::Control, 400);
                send(cx, &mut run, command);
                if order.verb == Verb::Lift {
                    let partner = site.partner(run.actor);
                    send(cx, &mut run, Dispatch::one(partner, Verb::Note, Priority::Control, 400));
                }
                cx.spend(micros(order.amount as u64));
            }
            Verb::Relay if fastrand::u8(..5) == 0 => {
                let (timer, letter) = timer(&mut run, Verb::Ring, fastrand::bool().then_some(40));
                cx.set_timer(timer, &letter);
            }
            Verb::Arm if order.amount == 0 => {
                let (timer, letter) = timer(&mut run, Verb::Halt, None);
                cx.set_safety_timer::<Winch, _>(timer, &letter);
            }
            Verb::Arm => {
                let verb = if order.amount == 1 { Verb::Pulse } else { Verb::Drive };
                let (timer, letter) = timer(&mut run, verb, None);
                cx.set_timer(timer, &letter);
            }
            Verb::Relay => mix.for_actor().into_iter().for_each(|dispatch| send(cx, &mut run, dispatch)),
            Verb::Spray => {
                let partner = site.partner(run.actor);
                let (to, note) = (partner.address(cx.directory()), mix.note(partner));
                // The note shares the droplets' fate, and is recorded in full.
                let (terms, flood) = (note.terms(), 2 * cx.index() + u32::from(EQUIPMENT));
                for _ in 0..order.amount {
                    cx.send(to, &Droplet { flood, number: self.statement.sprayed as u32 }, terms);
                    self.statement.sprayed += 1;
                }
                send(cx, &mut run, note);
            }
            Verb::Muster => send(cx, &mut run, mix.wide_payment(order.key, order.amount.into())),
            Verb::Echo => _ = cx.reply(&Echoed(order.id), Terms::control(millis(order.amount as u64)))?,
            Verb::Ask => {
                let partner = site.partner(run.actor);
                let terms = Terms::control(millis(order.amount as u64));
                run.made = Some(number(cx.ask(partner.address(cx.directory()), &Inspect, terms)));
            }
            Verb::Spawn => {
                let guest = cx.spawn(&Guest)?;
                for _ in 0..2 {
                    cx.send(guest, &Depart, Terms::control(millis(order.amount as u64)).report_success());
                }
                run.made = Some(number(Address::from(guest)));
            }
            Verb::Roam if !self.is_crossing => {
                self.is_crossing = true;
                let from = (first_yard(cx.index()) + self.crossings) % 2;
                cx.join(yard(1 - from, cx.directory()))?;
                cx.leave(yard(from, cx.directory()))?;
            }
            Verb::Fail => {
                self.statement.balance += 1;
                send(cx, &mut run, mix.note(mix.actor()));
                finish(run)?;
                if order.amount == 0 {
                    // Unlike `panic!`, this prints nothing.
                    std::panic::resume_unwind(Box::new("on purpose"));
                }
                return Err(Failure::new("on purpose"));
            }
            _ => {}
        }
        finish(run)
    }
}

impl HandleSafety<Letter> for Winch {
    const BUDGET: Duration = BUDGET;

    fn handle(latch: &mut Link, letter: Letter, cx: &mut SafetyContext) -> Handled {
        let (mut order, seen) = (letter.open(), *latch);
        // A replay is no delivery of its message. The judge holds it to all that it asks of a default stop.
        // Only a stop may be given again, so anything else is still judged as its sender's message.
        let sender = cx.sender().filter(|it| matches!(it, Address::Actor(_)));
        let replay = (cx.is_replay() && order.verb == Verb::Halt)
            .then(|| (order, sender.map(|it| Party::at(it, cx.directory()))));
        if replay.is_some() {
            order = Order { id: DEFAULT_STOP, key: 0, amount: 0, size: 0, ..order };
        }
        let mut run = Run { safety: true, replay, ..begin(cx, latch, seen, Cause::Order(order)) };
        // Most stops command the hoist, and a few resumes do.
        if (order.verb == Verb::Halt) == (order.amount == 0) {
            let deadline = if fastrand::u8(..4) == 0 { 5 } else { 100 };
            let hoist = Party::Hoist(cx.index());
            send(cx, &mut run, Dispatch::one(hoist, order.verb, Priority::Safety, deadline));
        }
        finish(run)
    }
}

impl<const EQUIPMENT: bool> Handle<Alarm> for Ledger<EQUIPMENT> {
    const BUDGET: Duration = BUDGET;

    fn handle(&mut self, _: Alarm, cx: &mut Context<Self>) -> Handled {
        finish(begin(cx, &mut self.statement.head, cx.latch()?, Cause::Alarm))
    }
}

impl<const EQUIPMENT: bool> Handle<Droplet> for Ledger<EQUIPMENT> {
    const BUDGET: Duration = micros(60);

    fn handle(&mut self, Droplet { flood, number }: Droplet, cx: &mut Context<Self>) -> Handled {
        cx.spend(micros(40));
        self.statement.drops += 1;
        match self.floods.iter_mut().find(|(known, _)| *known == flood) {
            Some((_, last)) => {
                self.statement.drops_out_of_order += u64::from(number <= *last);
                *last = number;
            }
            None => self.floods.push_front((flood, number)),
        }
        self.floods.truncate(FLOODS_REMEMBERED);
        Ok(())
    }
}

impl<const EQUIPMENT: bool> Handle<Inspect> for Ledger<EQUIPMENT> {
    const BUDGET: Duration = BUDGET;

    fn handle(&mut self, _: Inspect, cx: &mut Context<Self>) -> Handled {
        cx.answer(&Statement { latch: cx.latch()?, ..self.statement })?;
        Ok(())
    }
}

impl<const EQUIPMENT: bool> Handle<Statement> for Ledger<EQUIPMENT> {
    const BUDGET: Duration = BUDGET;

    fn handle(&mut self, _: Statement, cx: &mut Context<Self>) -> Handled {
        let cause = Cause::Answered(cx.answered().map_or(0, number));
        finish(begin(cx, &mut self.statement.head, cx.latch()?, cause))
    }
}
