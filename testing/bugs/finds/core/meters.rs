//! Meters, whose handler is cheap enough for runs. `feed` is a client that sends them one burst, and `flood` a steady load.
use std::{collections::BTreeMap, sync::mpsc};

use serde::{Deserialize, Serialize};
use tidegate::{Client, ClientKey, ClusterFile, Event, Priority, Session, Span, prelude::*, proto};

#[derive(Serialize, Deserialize)]
struct Reading {
    text: String,
    /// What is wrong with it, if anything.
    flaw: String,
}
#[derive(Serialize, Deserialize)]
struct Stop;
/// Takes 200 µs.
#[derive(Serialize, Deserialize)]
struct Audit;
messages!(Reading = "reading", Stop = "stop", Audit = "audit");

#[derive(Default, Serialize, Deserialize)]
struct Meter {
    bytes: u64,
    table: String,
}
impl Actor for Meter {
    const NAME: &str = "meter";
    type Latch = bool;
}

unsafe extern "C" {
    safe fn exit(code: i32) -> !;
}

fn descend(depth: u64) -> u64 {
    let room = std::hint::black_box([depth; 4096]);
    if depth == u64::MAX { 0 } else { descend(depth + 1) + std::hint::black_box(room)[7] }
}

impl Handle<Reading> for Meter {
    const BUDGET: Duration = micros(2);
    fn handle(&mut self, it: Reading, _: &mut Context<Self>) -> Handled {
        if !it.flaw.is_empty() {
            eprintln!("the flawed reading runs");
        }
        match &*it.flaw {
            "fault" => unsafe { std::ptr::write_volatile(8 as *mut u8, 1) },
            "exit" => exit(7),
            "abort" => std::process::abort(),
            "overflow" => _ = std::hint::black_box(descend(0)),
            "hang" => loop {
                std::thread::park()
            },
            "table" => self.table = "t".repeat(100_000),
            "clear" => self.table.clear(),
            "error" => return Err(Failure::new("a flawed reading")),
            _ => {}
        }
        self.bytes += it.text.len() as u64;
        Ok(())
    }
}
impl Handle<Audit> for Meter {
    const BUDGET: Duration = micros(210);
    fn handle(&mut self, _: Audit, cx: &mut Context<Self>) -> Handled {
        cx.spend(micros(200));
        Ok(())
    }
}
impl HandleSafety<Stop> for Meter {
    const BUDGET: Duration = micros(20);
    fn handle(is_stopped: &mut bool, _: Stop, _: &mut SafetyContext) -> Handled {
        *is_stopped = true;
        Ok(())
    }
}

/// Sends `count` readings of `bytes`, of which the one at `place` has the flaw, and prints their outcomes.
fn feed(args: &[String]) -> Result<(), Box<dyn std::error::Error>> {
    let number = |at: usize| args[at].parse::<usize>().unwrap();
    let (count, bytes, place, flaw, within) = (number(0), number(1), number(2), &args[3], number(4));
    let client = Client::open("cluster.toml", "keys/operator.key")?;
    let meter = client.directory().find::<Meter>("meter/0")?;
    let (text, terms) = ("x".repeat(bytes), Terms::normal(millis(within as u64)));
    let burst = |flaw: &str| {
        let reading =
            |n| Reading { text: text.clone(), flaw: if n == place { flaw.into() } else { String::new() } };
        let sent: Vec<_> = (0..count).map(|n| client.send(meter, &reading(n), terms).unwrap()).collect();
        std::thread::sleep(millis(100));
        sent.iter().map(|it| it.blocking_outcome().outcome).collect::<Vec<_>>()
    };
    (0..3).for_each(|_| _ = burst(""));
    println!("sending");
    let (outcomes, mut others) = (burst(flaw), BTreeMap::<String, usize>::new());
    for (_, outcome) in outcomes.iter().enumerate().filter(|(n, _)| *n != place) {
        let word =
            if let Outcome::Delivered(_) = outcome { "Delivered".into() } else { format!("{outcome:?}") };
        *others.entry(word).or_default() += 1;
    }
    println!("the flawed one: {:?}; the others: {others:?}", outcomes[place]);
    Ok(())
}

/// `KIND RATE SECONDS PRIORITY WITHIN_MS METERS`, where KIND is `reading`, `audit`, or `pair` for a group of two readings.
/// Prints the outcomes of each second.
fn flood(args: &[String]) -> Result<(), Box<dyn std::error::Error>> {
    let number = |at: usize| args[at].parse::<i64>().unwrap();
    let (kind, rate, seconds, count) = (args[0].clone(), number(1), number(2), number(5));
    let priority = match &*args[3] {
        "control" => Priority::Control,
        "normal" => Priority::Normal,
        _ => Priority::Bulk,
    };
    let (layout, key) =
        (ClusterFile::load("cluster.toml")?.layout, ClientKey::load("keys/operator.key".as_ref())?);
    let (cluster, network, names) = (layout.cluster().clone(), layout.network(), layout.directory().clone());
    // All in one shard.
    let shard = names.actor("meter/0")?.shard;
    let meters =
        Vec::from_iter(names.all::<Meter>().filter(|it| it.id().shard == shard).take(count as usize));
    let (terms, reading) = (
        Terms::new(priority, millis(number(4) as u64)),
        Reading { text: "x".repeat(40), flaw: String::new() },
    );
    let (mut began, mut sent, mut second, mut tally) = (None, 0, 1, BTreeMap::<String, u64>::new());
    let ((done, wait), mut counts) = (mpsc::channel(), [0_u64; 3]);
    let step = move |client: &mut proto::Client, at: proto::Instant| {
        let (mut session, began) =
            (Session::new(client, &names, at), *began.get_or_insert(at + Span::millis(300)));
        while sent < (at - began).0 / 1000 * rate / 1_000_000 {
            let to = |n: i64| meters[n as usize % meters.len()];
            let tried = match kind.as_bytes()[0] {
                b'a' => session.try_send(to(sent), &Audit, terms),
                b'r' => session.try_send(to(sent), &reading, terms),
                _ => {
                    let pair = Group::atomic().with(to(2 * sent), &reading).with(to(2 * sent + 1), &reading);
                    Ok(session.send_group(pair, terms).unwrap())
                }
            };
            (sent, counts[1]) = (sent + 1, counts[1] + u64::from(tried.is_err()));
        }
        while let Some(event) = session.next_event() {
            let Event::Report(report) = event else { continue };
            match &report.outcome {
                Outcome::Delivered(_) => counts[0] += 1,
                Outcome::Refused(_) => counts[1] += 1,
                Outcome::Accepted => counts[2] += 1,
                Outcome::Missed(why) => {
                    *tally.entry(format!("missed {}", <&str>::from(why))).or_default() += 1
                }
                Outcome::Unconfirmed { .. } => *tally.entry("unconfirmed".into()).or_default() += 1,
            }
        }
        if at - began >= Span::secs(second) {
            let ([delivered, refused, accepted], rest) =
                (std::mem::take(&mut counts), std::mem::take(&mut tally));
            println!(
                r#"{{"delivered": {delivered}, "refused": {refused}, "accepted": {accepted}, "rest": {rest:?}}}"#
            );
            second += 1;
            (second > seconds).then(|| done.send(()));
        }
        at + Span::millis(1)
    };
    let _client =
        tidegate_node::run_client(tidegate_node::ClientSetup { cluster, network, key, faults: None }, step)?;
    Ok(wait.recv_timeout(secs(seconds as u64 + 10))?)
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let args: Vec<String> = std::env::args().collect();
    let done = match args.get(1).map(String::as_str) {
        Some("feed") => feed(&args[2..]),
        Some("flood") => flood(&args[2..]),
        _ => {
            let meter = ActorDef::<Meter>::default().handles::<Reading>().handles::<Audit>();
            return tidegate::main(App::new().actor(meter.handles_safety::<Stop>()));
        }
    };
    done.map_err(|why| eprintln!("{why}")).map_or(2, |()| 0).into()
}
