//! A turn that fails leaves no trace, and costs its actor's other turns nothing.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use serde::{Deserialize, Serialize};
use tidegate::{prelude::*, proto::Peer, testing::Simulation};

#[derive(Default, Serialize, Deserialize)]
struct Till {
    /// Of the numbers that it has taken, in their order.
    digest: u64,
    ballast: String,
}

#[derive(Serialize, Deserialize)]
struct Add(u64);
#[derive(Serialize, Deserialize)]
struct Added(u64);
#[derive(Serialize, Deserialize)]
struct Weigh(usize);
/// Sets a timer that fails, every so many microseconds for 100 ms.
#[derive(Serialize, Deserialize)]
struct Wind(u64);
messages!(Wind = "wind", Weigh = "weigh", Add = "add", Added = "added");

#[derive(Clone, Default)]
struct Runs(Arc<AtomicU64>);

fn mixed(digest: u64, number: u64) -> u64 {
    digest.wrapping_mul(31).wrapping_add(number)
}

fn fails(number: u64) -> bool {
    matches!(number % 11, 3 | 7 | 8)
}

impl Actor for Till {
    const NAME: &str = "till";
    type Latch = ();
}

impl Handle<Add> for Till {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, Add(number): Add, cx: &mut Context<Self>) -> Handled {
        cx.resource::<Runs>()?.0.fetch_add(1, Relaxed);
        cx.spend(micros(30));
        self.digest = mixed(self.digest, number);
        cx.send(cx.directory().find::<Till>("till/1")?, &Added(number), Terms::control(secs(5)));
        if fails(number) { Err(Failure::new("it is refused")) } else { Ok(()) }
    }
}

impl Handle<Added> for Till {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, Added(number): Added, _: &mut Context<Self>) -> Handled {
        self.digest = mixed(self.digest, number);
        Ok(())
    }
}

impl Handle<Wind> for Till {
    const BUDGET: Duration = micros(200);
    fn handle(&mut self, Wind(every): Wind, cx: &mut Context<Self>) -> Handled {
        (1..100_000 / every).for_each(|at| {
            cx.set_timer(Timer::after(millis(30) + micros(at * every)).key(at as u32), &Add(3))
        });
        Ok(())
    }
}

impl Handle<Weigh> for Till {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, Weigh(bytes): Weigh, _: &mut Context<Self>) -> Handled {
        self.ballast = "x".repeat(bytes);
        Ok(())
    }
}

fn start(runs: &Runs) -> Simulation {
    let till = ActorDef::<Till>::default().handles::<Add>().handles::<Added>().handles::<Weigh>();
    let app = App::new().actor(till.handles::<Wind>()).provide(runs.clone());
    let mut sim = Simulation::new(&app, "actors = [{ type = 'till', count = 3 }]", "").unwrap();
    sim.run_for(secs(1));
    sim
}

/// Sends 1,000 numbers, and kills the leader after this long. Gives how often the handler ran.
fn runs_with(kill_after: Option<Duration>) -> u64 {
    let runs = Runs::default();
    let mut sim = start(&runs);
    let tills = ["till/0", "till/1"].map(|name| sim.find::<Till>(name));
    let tickets = Vec::from_iter((0..1_000).map(|it| sim.send(tills[0], &Add(it), Terms::control(secs(5)))));
    if let Some(wait) = kill_after {
        sim.run_for(wait);
        let leader = Peer::Node(sim.home(tills[0]));
        sim.world().kill(leader);
    }
    for (number, ticket) in (0..).zip(tickets) {
        match sim.outcome(ticket).outcome {
            Outcome::Missed(Reason::HandlerFailed(_)) if fails(number) => {}
            Outcome::Delivered(_) if !fails(number) => {}
            other => panic!("{number}: {other:?}"),
        }
    }
    sim.run_for(secs(1));
    let digest = (0..1_000).filter(|&it| !fails(it)).fold(0, mixed);
    assert_eq!(tills.map(|it| sim.state(it).digest), [digest; 2]);
    runs.0.load(Relaxed)
}

#[test]
fn only_a_handler_s_first_failure_makes_other_turns_run_again() {
    let runs = runs_with(None);
    assert!(runs <= 1_010, "{runs}");
}

#[test]
fn failures_keep_their_places_in_the_order_through_a_takeover() {
    (2..50).step_by(4).for_each(|wait| _ = runs_with(Some(millis(wait))));
}

/// How many messages expire in a flood of which every tenth later one has this number.
fn expired_with(bytes: usize, tenth: u64) -> usize {
    let mut sim = start(&Runs::default());
    let till = sim.find::<Till>("till/0");
    assert!(sim.deliver(till, &Weigh(bytes), Terms::control(secs(1))).is_delivered());
    let numbers = (0..8_000).map(|at| if at > 2_000 && at % 10 == 9 { tenth } else { 0 });
    let mut tickets = Vec::new();
    for number in numbers {
        tickets.push(sim.send(till, &Add(number), Terms::control(millis(120))));
        sim.run_for(micros(12));
    }
    sim.run_for(secs(1));
    tickets.into_iter().filter(|&it| sim.outcome(it).outcome == Outcome::Missed(Reason::Expired)).count()
}

#[test]
fn errors_of_a_handler_that_sends_make_no_other_accepted_message_miss() {
    assert_eq!([expired_with(3_000, 0), expired_with(0, 0)], [0, 0]);
    assert_eq!([expired_with(3_000, 3), expired_with(0, 3)], [0, 0], "streams-2");
}

#[test]
fn nor_do_errors_beside_a_large_state() {
    assert_eq!([expired_with(5_000, 3), expired_with(30_000, 3)], [0, 0]);
}

#[test]
fn timers_that_fail_make_few_other_turns_run_again() {
    let runs = Runs::default();
    let mut sim = start(&runs);
    let till = sim.find::<Till>("till/0");
    assert!(sim.deliver(till, &Wind(2_000), Terms::control(secs(1))).is_delivered());
    let mut tickets = Vec::new();
    for _ in 0..5_000 {
        tickets.push(sim.send(till, &Add(0), Terms::control(millis(60))));
        sim.run_for(micros(24));
    }
    let outcomes = Vec::from_iter(tickets.into_iter().map(|it| sim.outcome(it).outcome));
    assert!(!outcomes.contains(&Outcome::Missed(Reason::Expired)));
    let delivered = outcomes.iter().filter(|it| matches!(it, Outcome::Delivered(_))).count() as u64;
    assert!(runs.0.load(Relaxed) < delivered + 500, "{} runs for {delivered}", runs.0.load(Relaxed));
}
