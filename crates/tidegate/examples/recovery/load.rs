//! Offers stops and writes until standard input ends, and prints the latest outcomes as a line of JSON ten times a second.
//!
//! The last line compares every planner with what its writer was told.

use std::{
    collections::BTreeMap,
    process::ExitCode,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Instant,
};

use clap::Parser;
use tidegate::{Client, Command, Sent, Signal, prelude::*};

use super::{Grow, Look, Planner, Seen, Stop, Write, random_bytes};

const STOP_DEADLINE: Duration = millis(20);
/// Each has one stop out at a time.
const BUTTONS: usize = 8;

#[derive(Parser)]
struct Options {
    /// First gives each planner this many bytes
    #[arg(long)]
    grow: Option<usize>,
    /// A second, at random moments
    #[arg(long, default_value_t = 50.0)]
    stops: f64,
    /// A second, likewise
    #[arg(long, default_value_t = 0.0)]
    writes: f64,
    #[arg(long, default_value_t = 200)]
    bytes: usize,
    /// Each write makes its planner one byte longer or shorter
    #[arg(long)]
    resize: bool,
}

struct Load {
    options: Options,
    began: Instant,
    client: Client,
    planners: Vec<Addr<Planner>>,
    tally: Mutex<BTreeMap<String, u64>>,
    is_over: AtomicBool,
}

fn connect() -> Client {
    Client::open("cluster.toml", "keys/operator.key").expect("the cluster is up")
}

fn name_of(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Delivered(_) => "delivered".into(),
        Outcome::Refused(why) => format!("refused {}", <&str>::from(why)),
        Outcome::Missed(why) => format!("missed {}", <&str>::from(why)),
        _ => "unconfirmed".into(),
    }
}

impl Load {
    fn count(&self, what: impl Into<String>) {
        *self.tally.lock().expect("no holder panics").entry(what.into()).or_default() += 1;
    }

    fn at_random(&self, rate: f64, mut act: impl FnMut()) {
        let mut due = Instant::now();
        while rate > 0.0 && !self.is_over.load(Relaxed) {
            due += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / rate);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            act();
        }
    }

    fn press_stops(&self) {
        let (button, quay) = (self.client.new_sender(), self.client.directory().set("quay").expect("a set"));
        self.at_random(self.options.stops / BUTTONS as f64, || {
            let pressed = Instant::now();
            let stop = Stop { pressed_us: (pressed - self.began).as_micros() as u64 };
            let stop = button.broadcast(quay, &stop, Terms::safety(STOP_DEADLINE)).expect("it encodes");
            let is_confirmed = stop.blocking_outcomes().iter().all(Report::is_delivered)
                && pressed.elapsed() <= STOP_DEADLINE;
            self.count(if is_confirmed { "stop confirmed" } else { "stop not confirmed" });
        });
    }

    fn send_writes(&self, sent: mpsc::Sender<(usize, Sent)>) {
        let Options { writes, bytes, resize, .. } = self.options;
        self.at_random(writes, || {
            let replaced = if resize { bytes - 1 + 2 * usize::from(fastrand::bool()) } else { bytes };
            let write = Write { at: fastrand::usize(..), replaced, bytes: random_bytes(bytes) };
            let to = fastrand::usize(..self.planners.len());
            let ticket = self.client.send(self.planners[to], &write, Terms::normal(secs(1)));
            sent.send((to, ticket.expect("it encodes"))).expect("the outcomes are awaited");
        });
    }

    /// For each planner, the writes that surely counted, and those that may have.
    fn await_writes(&self, sent: mpsc::Receiver<(usize, Sent)>) -> Vec<(u64, u64)> {
        let mut counts = vec![(0, 0); self.planners.len()];
        for (to, ticket) in sent {
            let report = ticket.blocking_outcome();
            counts[to].0 += u64::from(report.is_delivered());
            counts[to].1 += u64::from(report.failure().is_none());
            self.count(format!("write {}", name_of(&report.outcome)));
        }
        counts
    }

    /// Tries each planner until it gives a result.
    fn ask_all<T: Send>(&self, ask: impl Fn(&tidegate::Sender, Addr<Planner>) -> Option<T> + Sync) -> Vec<T> {
        let ask_some = |planners: &[Addr<Planner>]| {
            let sender = self.client.new_sender();
            let pause = || (thread::sleep(millis(50)), None).1;
            let insist = |&to| (0..600).find_map(|_| ask(&sender, to).or_else(pause)).expect("it answers");
            planners.iter().map(insist).collect::<Vec<_>>()
        };
        thread::scope(|scope| {
            let parts = self.planners.chunks(self.planners.len().div_ceil(32));
            let askers: Vec<_> = parts.map(|part| scope.spawn(|| ask_some(part))).collect();
            askers.into_iter().flat_map(|asker| asker.join().expect("all answer")).collect()
        })
    }

    fn look(&self) -> Vec<Seen> {
        self.ask_all(|sender, to| sender.blocking_ask(to, &Look, Terms::normal(secs(2))).ok())
    }

    /// Each gateway counts each stop once, by what first tells it to brake.
    fn start_gateway(&'static self, crane: usize) {
        let client = connect();
        let mut hoist =
            client.attach(client.directory().endpoint(&format!("hoist/{crane}")).expect("a hoist"));
        hoist.blocking_attached().expect("it is the only one");
        let untripped_age = move |command: &Command| {
            let stop =
                command.message::<Stop>().filter(|stop| stop.pressed_us > 0 && command.trip.is_none())?;
            Some(self.began.elapsed() - micros(stop.pressed_us))
        };
        thread::spawn(move || {
            let _client = client;
            while let Ok(signal) = hoist.blocking_next() {
                let age = match &signal {
                    Signal::Trip(trip) => Some(trip.age.unwrap_or(Duration::MAX)),
                    Signal::Command(command) => untripped_age(command),
                    Signal::GoSafe(go_safe) => go_safe.stands_for().and_then(untripped_age),
                    _ => None,
                };
                if let Some(age) = age {
                    self.count(if age <= STOP_DEADLINE { "brake in time" } else { "brake not in time" });
                }
            }
        });
    }
}

pub(super) fn main() -> ExitCode {
    let (options, client) = (Options::parse_from(std::env::args().skip(1)), connect());
    let planners = client.directory().all().collect();
    let load = Load {
        options,
        began: Instant::now(),
        client,
        planners,
        tally: Mutex::default(),
        is_over: false.into(),
    };
    if let Some(bytes) = load.options.grow {
        load.ask_all(|sender, to| {
            let sent = sender.send(to, &Grow(bytes), Terms::normal(secs(20))).ok()?;
            sent.blocking_outcome().is_delivered().then_some(())
        });
    }
    let load: &'static Load = Box::leak(Box::new(load));
    (0..load.client.directory().all::<super::Crane>().len()).for_each(|crane| load.start_gateway(crane));
    let (before, (sent, awaited)) = (load.look(), mpsc::channel());
    let counts = thread::scope(|scope| {
        (0..BUTTONS).for_each(|_| _ = scope.spawn(|| load.press_stops()));
        scope.spawn(|| load.send_writes(sent));
        scope.spawn(|| {
            while !load.is_over.load(Relaxed) {
                let tally = std::mem::take(&mut *load.tally.lock().expect("no holder panics"));
                println!("{}", serde_json::json!(tally));
                thread::sleep(millis(100));
            }
        });
        let counts = scope.spawn(|| load.await_writes(awaited));
        std::io::stdin().lines().for_each(drop);
        load.is_over.store(true, Relaxed);
        counts.join().expect("it does not panic")
    });
    let planners = before.iter().zip(load.look()).zip(counts);
    let wrong = planners.filter(|((before, after), (least, most))| {
        !after.is_intact || !(before.writes + least..=before.writes + most).contains(&after.writes)
    });
    println!("{}", serde_json::json!({ "planners checked": before.len(), "planners wrong": wrong.count() }));
    ExitCode::SUCCESS
}
