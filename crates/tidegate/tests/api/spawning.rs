//! Actors that are spawned and retired while the cluster runs.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidegate::{
    ActorId, HandleSafety, NodeId, Session, Span,
    prelude::*,
    proto::Peer,
    testing::{Simulation, World},
};

use crate::faults::Fault;

#[derive(Default, Serialize, Deserialize)]
struct Gate {
    visits: Vec<(u32, Addr<Visit>)>,
    alarms: u32,
    ticks: u32,
}

#[derive(Default, Serialize, Deserialize)]
struct Visit {
    number: u32,
    gate: Option<Addr<Gate>>,
    starts: u32,
    pings: u32,
}

#[derive(Serialize, Deserialize)]
struct Arrive {
    number: u32,
    bytes: usize,
    fails: bool,
}

macro_rules! signals {
    ($($name:ident),*) => {$(
        #[derive(Serialize, Deserialize)]
        struct $name;
        impl Message for $name { const NAME: &str = stringify!($name); }
    )*};
}
signals!(Ping, Depart, Tick, Alarm, Pay, Pass, Halt, Close, Dawdle);
messages!(Arrive = "Arrive", Load = "Load");

#[derive(Serialize, Deserialize)]
struct Load(String);

impl Actor for Gate {
    const NAME: &str = "gate";
    type Latch = ();
}

impl Actor for Visit {
    const NAME: &str = "visit";
    type Latch = bool;

    fn start(&mut self, _: &mut Context<Self>) -> Handled {
        self.starts += 1;
        Ok(())
    }
}

macro_rules! handle {
    ($actor:ty, $message:ty, |$this:ident, $m:pat_param, $cx:pat_param| $body:expr) => {
        impl Handle<$message> for $actor {
            const BUDGET: Duration = micros(20);
            fn handle(&mut self, $m: $message, $cx: &mut Context<Self>) -> Handled {
                let $this = self;
                let () = $body;
                Ok(())
            }
        }
    };
}

handle!(Gate, Arrive, |gate, Arrive { number, bytes, fails }, cx| {
    let visit = cx.spawn(&Visit { number, gate: Some(cx.me()), ..Visit::default() })?;
    gate.visits.push((number, visit));
    cx.send(visit, &Ping, Terms::control(secs(5)));
    cx.send(visit, &Load("x".repeat(bytes)), Terms::bulk(secs(5)));
    if fails {
        return Err(Failure::new("the barrier is stuck"));
    }
});
handle!(Gate, Alarm, |gate, _, _| gate.alarms += 1);
handle!(Gate, Tick, |gate, _, _| gate.ticks += 1);
handle!(Gate, Dawdle, |_gate, _, cx| cx.spend(millis(390)));
handle!(Gate, Close, |_gate, _, cx| cx.retire());
handle!(Visit, Ping, |visit, _, _| visit.pings += 1);
handle!(Visit, Load, |_visit, _, _| ());
handle!(Visit, Pay, |_visit, _, _| ());
handle!(Visit, Pass, |_visit, _, cx| cx.set_timer(Timer::after(millis(300)), &Tick));
handle!(Visit, Tick, |visit, _, cx| _ = cx.send(visit.gate.unwrap(), &Tick, soon()));
handle!(Visit, Depart, |_visit, _, cx| {
    cx.retire();
    cx.spend(millis(1));
    // It is refused, and nobody is left to hear of that.
    cx.send(cx.me(), &Ping, Terms::control(secs(1)));
});

impl HandleSafety<Halt> for Visit {
    const BUDGET: Duration = micros(5);
    fn handle(halted: &mut bool, _: Halt, cx: &mut SafetyContext) -> Handled {
        cx.spend(micros(500));
        *halted = true;
        Ok(())
    }
}

const ENTRIES: &str = r#"actors = [{ type = "gate", count = 3, equipment = true }]"#;
const RULES: &str = r#"
[[synchronizer]]
name = "toll"
scope = ["visit"]
requires = [{ message = "Pass", after = "Pay", within = "1s" }]
demand = [{ after = "Pass", expect = "Pay", within = "300ms", otherwise = { send = "Alarm", to = "gate/0", deadline = "1s" } }]
"#;

fn app_with(visit: ActorDef<Visit>) -> App {
    let gate = ActorDef::<Gate>::default()
        .handles::<Arrive>()
        .handles::<Alarm>()
        .handles::<Tick>()
        .handles::<Close>()
        .handles_as::<Dawdle>("Dawdle", millis(400));
    let visit =
        visit.handles::<Ping>().handles::<Load>().handles::<Pay>().handles::<Pass>().handles::<Tick>();
    App::new().actor(gate).actor(visit.handles::<Depart>().handles_safety::<Halt>())
}

fn start() -> (Simulation, [Addr<Gate>; 3]) {
    let sim = Simulation::new(&app_with(ActorDef::spawned()), ENTRIES, RULES).unwrap();
    let gates = [0, 1, 2].map(|index| sim.directory().nth(index).unwrap());
    (sim, gates)
}

fn soon() -> Terms {
    Terms::control(millis(200))
}

fn arrive(number: u32) -> Arrive {
    Arrive { number, bytes: 0, fails: false }
}

fn spawn(sim: &mut Simulation, gate: Addr<Gate>) -> Addr<Visit> {
    assert!(sim.deliver(gate, &arrive(7), soon()).is_delivered());
    sim.state(gate).visits.last().unwrap().1
}

/// How many actors live among the first slots that a gate's shard hands out.
fn living(sim: &mut Simulation, gate: Addr<Gate>) -> usize {
    let first = tidegate::proto::FIRST_SPAWNED_SLOT;
    let visit = |slot| Addr::<Visit>::assume(ActorId { slot, ..gate.id() });
    let tickets: Vec<_> =
        (first..first + 64).map(|slot| sim.send(visit(slot), &Pay, Terms::control(secs(1)))).collect();
    tickets.into_iter().filter(|&ticket| sim.outcome(ticket).is_delivered()).count()
}

#[test]
fn spawned_actors_are_exactly_those_of_the_turns_that_count() {
    let mut undone = 0;
    for (fault, step) in Fault::ALL.into_iter().flat_map(|fault| (0..24).map(move |step| (fault, step))) {
        let (mut sim, [gate, other, _]) = start();
        let home = sim.home(if step % 3 == 0 { other } else { gate });
        fault.plan(&mut sim, home, Span::micros(700 * step), Span::millis(150));
        let mut sent = Vec::new();
        for number in 0..12 {
            let message =
                Arrive { number, bytes: if number == 4 { 100_000 } else { 0 }, fails: number % 5 == 1 };
            let group = Group::atomic()
                .with(gate, &message)
                .with(other, &Arrive { fails: number % 4 == 0, ..arrive(number) });
            if number % 2 == 0 {
                sim.session(|session| session.sender(2 + number).send_group(group, soon())).unwrap();
            } else {
                sent.push((number, sim.send(gate, &message, soon())));
            }
            sim.run_for(millis(1));
        }
        sim.run_for(secs(3));
        spawn(&mut sim, gate);
        let (visits, others) = (sim.state(gate).visits, sim.state(other).visits);
        let counts = |visits: &[(u32, _)], number| visits[..].iter().any(|(counted, _)| *counted == number);
        for (number, ticket) in sent {
            let before_last = &visits[..visits.len() - 1];
            assert_eq!(sim.outcome(ticket).is_delivered(), counts(before_last, number), "{fault:?} {step}");
        }
        for number in (0..12).step_by(2) {
            assert_eq!(counts(&visits, number), counts(&others, number), "{fault:?} {step}");
        }
        assert_eq!(BTreeSet::from_iter(visits.iter().map(|visit| visit.1)).len(), visits.len());
        sim.run_for(millis(50));
        for &(number, visit) in visits.iter().chain(&others) {
            let state = sim.state(visit);
            assert_eq!((state.number, state.starts, state.pings), (number, 1, 1), "{fault:?} {step}");
        }
        assert_eq!((living(&mut sim, gate), living(&mut sim, other)), (visits.len(), others.len()));
        undone += 13 - visits.len();
    }
    assert!(undone > 0);
}

#[test]
fn a_slot_of_an_undecided_turn_is_not_handed_out_by_the_next_leader() {
    let entries = r#"actors = [{ type = "gate", count = 2, equipment = true, node = "node-0" },
                               { type = "gate", count = 1, equipment = true, node = "node-1" }]"#;
    for step in 0..40 {
        let mut sim = Simulation::new(&app_with(ActorDef::spawned()), entries, "").unwrap();
        let [first, neighbour, far] = [0, 1, 2].map(|index| sim.directory().nth::<Gate>(index).unwrap());
        // The far member keeps the group undecided while the first one's shard changes leader.
        let group = Group::ordered().with(first, &arrive(1)).with(far, &Dawdle);
        sim.session(|session| session.send_group(group, Terms::control(secs(2)))).unwrap();
        sim.run_for(millis(4 * step));
        sim.world().kill(Peer::Node(NodeId(0)));
        let moved = |world: &mut World| world.leaders(first.id().shard).iter().any(|&node| node != NodeId(0));
        assert!(sim.world().run_until(Span::millis(300), moved));
        for _ in 0..20 {
            sim.send(neighbour, &arrive(2), soon());
            sim.run_for(millis(2));
        }
        sim.run_for(secs(2));
        for (number, visit) in sim.state(first).visits.into_iter().chain(sim.state(neighbour).visits) {
            assert_eq!(sim.state(visit).number, number, "{step}");
        }
    }
}

#[test]
fn retiring_ends_every_message_timer_and_demand_under_any_fault() {
    for (fault, step) in Fault::ALL.into_iter().flat_map(|fault| (0..24).map(move |step| (fault, step))) {
        let (mut sim, [first, gate, _]) = start();
        let (visit, stays) = (spawn(&mut sim, gate), spawn(&mut sim, gate));
        for visit in [visit, stays] {
            sim.send(visit, &Pay, soon());
            assert!(sim.deliver(visit, &Pass, soon()).is_delivered());
        }
        let home = sim.home(gate);
        fault.plan(&mut sim, home, Span::micros(300 * step), Span::millis(100));
        let depart = sim.send(visit, &Depart, soon());
        let behind =
            [sim.send(visit, &Ping, soon()), sim.send(visit, &Ping, Terms::bulk(secs(9)).release(secs(8)))];
        for sender in 2..12 {
            sim.session(|session| session.sender(sender).send(visit, &Halt, Terms::safety(millis(20))))
                .unwrap();
            sim.run_for(micros(400));
        }
        sim.run_for(secs(3));
        assert!(sim.outcome(depart).is_delivered(), "{fault:?} {step}");
        let now = sim.now();
        for ticket in behind {
            assert_eq!(sim.outcome(ticket).failure(), Some(&Reason::Retired), "{fault:?} {step}");
        }
        assert_eq!(sim.now(), now);
        assert_eq!(sim.deliver(visit, &Ping, soon()).outcome, Outcome::Refused(Reason::Retired));
        // The one that stays shows that there would have been a second of each.
        assert_eq!((sim.state(gate).ticks, sim.state(first).alarms), (1, 1), "{fault:?} {step}");
        assert_ne!(spawn(&mut sim, gate), visit);
    }
}

#[test]
fn a_stop_that_runs_beside_the_last_turn_is_delivered_or_told_of_the_retirement() {
    let mut overtaken = 0;
    for step in 0..80 {
        let (mut sim, [gate, ..]) = start();
        let visit = spawn(&mut sim, gate);
        sim.run_for(millis(50));
        let depart = sim.send(visit, &Depart, Terms::control(millis(20)));
        sim.run_for(micros(50 * step));
        let halt = |session: &mut Session| session.sender(2).send(visit, &Halt, Terms::safety(millis(20)));
        sim.session(halt).unwrap();
        let behind = sim.deliver(visit, &Halt, Terms::safety(millis(20)));
        assert!(behind.is_delivered() || behind.failure() == Some(&Reason::Retired), "{behind:?}");
        overtaken += usize::from(behind.outcome == Outcome::Missed(Reason::Retired));
        let departed = sim.outcome(depart);
        assert!(departed.is_delivered(), "{step}: {departed:?}");
    }
    assert!(overtaken > 0);
}

#[test]
fn a_retirement_in_an_aborted_group_does_not_count() {
    let (mut sim, [gate, other, _]) = start();
    let visit = spawn(&mut sim, gate);
    let group = |fails| Group::ordered().with(visit, &Depart).with(other, &Arrive { fails, ..arrive(0) });
    assert!(!sim.deliver_group(group(true), soon()).is_delivered());
    assert!(sim.deliver(visit, &Ping, soon()).is_delivered());
    assert!(sim.deliver_group(group(false), soon()).is_delivered());
    assert_eq!(sim.deliver(visit, &Ping, soon()).failure(), Some(&Reason::Retired));
}

#[test]
fn the_living_and_the_retired_stay_so_through_snapshots_and_a_full_outage() {
    let (mut sim, [gate, closed, _]) = start();
    let (visit, gone) = (spawn(&mut sim, closed), spawn(&mut sim, closed));
    assert!(sim.deliver(gone, &Depart, soon()).is_delivered());
    assert!(sim.deliver(closed, &Close, soon()).is_delivered());
    let away = sim.home(gate);
    sim.world().kill(Peer::Node(away));
    for _ in 0..24 {
        // One that waits for its release is logged whole.
        let terms = Terms::bulk(secs(5)).release(millis(500));
        assert!(sim.deliver(visit, &Load("x".repeat(2 << 20)), terms).is_delivered());
    }
    sim.world().restart(away);
    assert!(sim.world().settle(Span::secs(20)));
    (0..3).for_each(|node| sim.world().cut_power(NodeId(node)));
    (0..3).for_each(|node| sim.world().restart(NodeId(node)));
    assert!(sim.world().settle(Span::secs(20)));
    assert_eq!(sim.state(visit).starts, 1);
    assert_eq!(sim.deliver(gone, &Ping, soon()).failure(), Some(&Reason::Retired));
    assert_eq!(sim.deliver(closed, &Tick, soon()).failure(), Some(&Reason::Retired));
}

#[test]
fn a_rule_on_a_type_holds_for_its_spawned_actors() {
    let (mut sim, [gate, ..]) = start();
    let visit = spawn(&mut sim, gate);
    assert!(matches!(sim.deliver(visit, &Pass, soon()).failure(), Some(Reason::Constraint { .. })));
    sim.send(visit, &Pay, soon());
    assert!(sim.deliver(visit, &Pass, soon()).is_delivered());
}

#[test]
fn a_rule_across_actors_holds_for_spawned_ones_even_if_its_owner_retires() {
    let rules = r#"synchronizer = [{ name = "lane", scope = ["visit"], interlock = [
        { message = "Pass", after = "Pass", until = "Pay", shared = true, kept_by = "gate/2" }] }]"#;
    let mut sim = Simulation::new(&app_with(ActorDef::spawned()), ENTRIES, rules).unwrap();
    let [one, two, owner] = [0, 1, 2].map(|index| sim.directory().nth::<Gate>(index).unwrap());
    let (one, two) = (spawn(&mut sim, one), spawn(&mut sim, two));
    assert!(sim.deliver(one, &Pass, soon()).is_delivered());
    assert!(sim.deliver(owner, &Close, soon()).is_delivered());
    assert!(matches!(sim.deliver(two, &Pass, soon()).failure(), Some(Reason::Constraint { .. })));
    assert!(sim.deliver(one, &Pay, soon()).is_delivered());
    assert!(sim.deliver(two, &Pass, soon()).is_delivered());
}

#[test]
fn what_would_leave_spawned_actors_out_is_rejected() {
    let error = |entries: &str, rule: &str| {
        let rules = format!(r#"synchronizer = [{{ name = "r", scope = ["visit"], {rule} }}]"#);
        let sim = Simulation::new(
            &app_with(ActorDef::spawned()),
            entries,
            if rule.is_empty() { "" } else { &rules },
        );
        format!("{:?}", sim.err().unwrap())
    };
    let from = r#"requires = [{ message = { kind = "Pass", from = "visit" }, after = "Pay" }]"#;
    assert!(error(ENTRIES, from).contains("a spawned one would be left out"));
    let shared = r#"requires = [{ message = "Pass", after = "Pay", shared = true }]"#;
    assert!(error(ENTRIES, shared).contains("only spawned actors"));
    assert!(error(r#"actors = [{ type = "visit", count = 1 }]"#, "").contains("can only be spawned"));
}

#[test]
fn a_spawn_that_cannot_work_fails_its_turn() {
    let planning = r#"actors = [{ type = "gate", count = 1 }]"#;
    for (visit, entries, why) in
        [(ActorDef::default(), ENTRIES, "`spawnable`"), (ActorDef::spawned(), planning, "only equipment")]
    {
        let mut sim = Simulation::new(&app_with(visit), entries, "").unwrap();
        let report = sim.deliver(sim.find::<Gate>("gate/0"), &arrive(0), soon());
        assert!(report.failure().unwrap().to_string().contains(why), "{report:?}");
    }
}

#[test]
fn retiring_ends_a_shared_demand_that_only_that_actor_could_meet() {
    let rules =
        RULES.replace(r#""300ms","#, r#""300ms", shared = true, key = "@target", kept_by = "gate/0","#);
    let mut sim = Simulation::new(&app_with(ActorDef::spawned()), ENTRIES, &rules).unwrap();
    let [first, gate]: [Addr<Gate>; 2] = [0, 1].map(|index| sim.directory().nth(index).unwrap());
    let visit = spawn(&mut sim, gate);
    sim.send(visit, &Pay, soon());
    assert!(sim.deliver(visit, &Pass, soon()).is_delivered());
    assert!(sim.deliver(visit, &Depart, soon()).is_delivered());
    sim.run_for(secs(1));
    assert_eq!(sim.state(first).alarms, 0);
}

#[test]
fn a_spawned_actor_takes_json_at_its_label() {
    let (mut sim, [gate, ..]) = start();
    let visit = spawn(&mut sim, gate);
    sim.run_for(millis(100));
    let to = sim.directory().any_actor(&sim.directory().label(visit)).unwrap();
    let ticket =
        sim.send_json(tidegate::Address::Actor(to), tidegate::Json { kind: "Ping", text: "null" }, soon());
    assert!(sim.outcome(ticket).is_delivered());
    assert_eq!(sim.state(visit).pings, 2);
}
