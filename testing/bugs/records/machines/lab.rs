//! Machines whose every command says which turn sent it, and a gateway that prints what it is handed.
//!
//! `gateway ENDPOINT SEED` is that gateway. Any other arguments are Tidegate's standard commands.

use std::{future, io, pin::pin, process::ExitCode, sync::mpsc, thread};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidegate::{Address, Kind, Priority, Signal, Turn, prelude::*, proto::name_hash};

/// CLOCK_MONOTONIC in seconds, which every process of a run shares.
fn now() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Every message to a machine. It goes by many names, for the rules' sake.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Order {
    kind: String,
    /// Who stops or resumes, or the lane of a drive.
    by: String,
    commands: Vec<Step>,
    /// The handler works for this long.
    spend_ms: u64,
    /// The set that a `cross` joins.
    zone: String,
    /// The handler sets a safety timer, which resumes for `by` after this long.
    resume_after_ms: u64,
}

impl Message for Order {
    const NAME: &str = "nudge";
    fn kind(&self) -> Kind {
        Kind(name_hash(&self.kind))
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Step {
    to: String,
    priority: Priority,
    release_ms: u64,
    within_ms: u64,
    /// Otherwise the command moves the machine.
    brakes: bool,
}

/// The set that a machine is surely in: from its `joined` turn until it asks to cross again.
#[derive(Clone, Serialize, Deserialize)]
struct Place {
    zone: String,
    asked: f64,
    joined: f64,
}

#[derive(Serialize, Deserialize)]
struct Act {
    actor: String,
    cause: String,
    by: String,
    brakes: bool,
    /// When the handler began, which is a little after its turn did.
    began: f64,
    place: Option<Place>,
}
messages!(Act = "act");

fn obey(order: &Order, place: Option<&Place>, cx: &Turn) -> Handled {
    let began = now();
    cx.spend(millis(order.spend_ms));
    for step in &order.commands {
        let (actor, cause, by) = (cx.name().into(), order.kind.clone(), order.by.clone());
        let act = Act { actor, cause, by, brakes: step.brakes, began, place: place.cloned() };
        let terms = Terms::new(step.priority, millis(step.release_ms + step.within_ms));
        let to = Address::from(cx.directory().endpoint(&step.to)?);
        cx.send(to, &act, terms.release(millis(step.release_ms)));
    }
    if order.resume_after_ms > 0 {
        let resume = Order { kind: "resume".into(), by: order.by.clone(), ..Order::default() };
        cx.set_safety_timer::<Machine<true>, _>(Timer::after(millis(order.resume_after_ms)), &resume);
    }
    Ok(())
}

/// A carrier has a trip and crosses between zones. A crane has neither.
#[derive(Default, Serialize, Deserialize)]
struct Machine<const CARRIER: bool> {
    place: Option<Place>,
    /// The set that it has asked to join, and when.
    crossing: Option<(String, f64)>,
}

impl<const CARRIER: bool> Actor for Machine<CARRIER> {
    const NAME: &str = if CARRIER { "carrier" } else { "crane" };
    type Latch = ();

    fn joined(&mut self, _: Set, _: &mut Context<Self>) -> Handled {
        self.place = self.crossing.take().map(|(zone, asked)| Place { zone, asked, joined: now() });
        Ok(())
    }
}

impl<const CARRIER: bool> Handle<Order> for Machine<CARRIER> {
    const BUDGET: Duration = micros(100);
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) -> Handled {
        let is_there = self.place.as_ref().is_some_and(|place| place.zone == order.zone);
        if order.kind == "cross" && self.crossing.is_none() && !is_there {
            cx.join(cx.directory().set(&order.zone)?)?;
            if let Some(old) = self.place.take() {
                cx.leave(cx.directory().set(&old.zone)?)?;
            }
            self.crossing = Some((order.zone.clone(), now()));
        }
        obey(&order, self.place.as_ref(), cx)
    }
}

impl<const CARRIER: bool> HandleSafety<Order> for Machine<CARRIER> {
    const BUDGET: Duration = micros(100);
    fn handle(_: &mut (), order: Order, cx: &mut SafetyContext) -> Handled {
        obey(&order, None, cx)
    }
}

fn machine<const CARRIER: bool>() -> ActorDef<Machine<CARRIER>> {
    let mut def = ActorDef::default().handles::<Order>().handles_as::<Order>("haul", millis(41));
    for kind in ["drive", "bar", "cross"] {
        def = def.handles_as::<Order>(kind, micros(100));
    }
    for kind in ["stop", "resume", "halt", "kick"] {
        def = def.handles_safety_as::<Order>(kind, micros(100));
    }
    def
}

/// Prints each signal, which was handed over between `before` and `at`. A line of input is `busy MS`, the most
/// that the machine then takes over a command, or ends the gateway: `leave`, `disconnect` or `exit`.
async fn gateway(endpoint: &str, seed: u64) -> Result<(), Box<dyn std::error::Error>> {
    let client = tidegate::Client::open_async("cluster.toml".as_ref(), "keys/operator.key".as_ref()).await?;
    let mut machine = client.attach(client.directory().endpoint(endpoint)?);
    let (mut rng, mut busy_ms, (tell, lines)) = (fastrand::Rng::with_seed(seed), 0, mpsc::channel());
    thread::spawn(move || io::stdin().lines().map_while(Result::ok).try_for_each(|line| tell.send(line)));
    loop {
        match lines.try_recv().as_deref() {
            Ok("leave") => {
                machine.leave();
                return Ok(client.disconnect()?);
            }
            Ok("disconnect") => return Ok(client.disconnect()?),
            Ok("exit") => std::process::exit(0),
            Ok(line) => busy_ms = line.trim_start_matches("busy ").parse()?,
            Err(_) => {}
        }
        let (mut before, mut next) = (0.0, pin!(machine.next()));
        let timed = future::poll_fn(|cx| {
            before = now();
            next.as_mut().poll(cx)
        });
        let Ok(signal) = tokio::time::timeout(millis(100), timed).await else { continue };
        let (what, more) = match &signal {
            Ok(Signal::Command(command)) => ("command", json!(command.message::<Act>())),
            Ok(Signal::Trip(trip)) => ("trip", json!({"age": trip.age.map(|age| age.as_secs_f64())})),
            Ok(Signal::GoSafe(safe)) => {
                ("go_safe", json!({"stands_for": safe.stands_for().and_then(|it| it.message::<Act>())}))
            }
            Ok(_) => ("silence", Value::Null),
            Err(_) => ("detached", Value::Null),
        };
        println!("{}", json!({"what": what, "before": before, "at": now(), "more": more}));
        signal?;
        if what == "command" {
            tokio::time::sleep(millis(rng.u64(..=busy_ms))).await;
        }
    }
}

fn main() -> ExitCode {
    let args: Vec<String> = std::env::args().collect();
    if args.get(1).is_none_or(|role| role != "gateway") {
        return tidegate::main(
            App::new().actor(machine::<true>()).actor(machine::<false>()).command::<Act>(),
        );
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let ended = runtime.block_on(gateway(&args[2], args[3].parse().unwrap()));
    ended.map_err(|why| eprintln!("{why}")).map_or(2, |()| 0).into()
}
