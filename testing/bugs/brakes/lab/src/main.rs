//! A node binary on the public API. One actor type, `rig`, whose handlers do what their message's `then` says.
//!
//! `then` is a list of steps, split by `;`. What follows a `|` is the `then` of the messages that those steps send.
//!   send TO KIND PRIORITY MS [RELEASE_MS] | broadcast SET KIND PRIORITY MS | timer KIND MS
//!   join SET | leave SET | spend MS | fail | retire | drive MS | note TEXT
//! TO is an actor, or `@` and an endpoint. KIND may end in `:ZONE`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidegate::{Address, Priority, Turn, prelude::*};

macro_rules! kinds {
    ($($ty:ident = $name:literal),*) => {
        $(#[derive(Serialize, Deserialize)]
        struct $ty { #[serde(default)] zone: String, #[serde(default)] then: String })*
        messages!($($ty = $name),*);
        macro_rules! with_kind {
            ($kind:expr, $then:expr, $m:ident => $body:expr) => {{
                let (kind, zone) = $kind.split_once(':').unwrap_or(($kind, ""));
                match kind {
                    $($name => { let $m = $ty { zone: zone.into(), then: $then.into() }; $body; })*
                    other => return Err(Failure::new(format_args!("no kind {other}"))),
                }
            }};
        }
    };
}
kinds!(
    Stop = "stop",
    Resume = "resume",
    Halt = "halt",
    Go = "go",
    Urgent = "urgent",
    Plain = "plain",
    Drive = "drive",
    Beat = "beat"
);

#[derive(Serialize, Deserialize)]
struct Where;
#[derive(Serialize, Deserialize)]
struct Status {
    stopped: BTreeSet<String>,
    turns: Vec<String>,
    notes: Vec<String>,
}
messages!(Where = "where", Status = "status");

#[derive(Default, Serialize, Deserialize)]
struct Rig {
    notes: Vec<String>,
    on_joined: String,
}

/// One flag for each zone, as docs/changing.md advises.
#[derive(Default, Serialize, Deserialize)]
struct Latch {
    stopped: BTreeSet<String>,
    turns: Vec<String>,
}

fn keep(list: &mut Vec<String>, text: String) {
    list.push(text);
    list.drain(..list.len().saturating_sub(24));
}

fn terms(words: &[&str]) -> Result<Terms, Failure> {
    let priority = match words[0] {
        "safety" => Priority::Safety,
        "control" => Priority::Control,
        "bulk" => Priority::Bulk,
        _ => Priority::Normal,
    };
    let terms = Terms::new(priority, millis(words[1].parse()?));
    Ok(match words.get(2) {
        Some(release) => terms.release(millis(release.parse()?)),
        None => terms,
    })
}

fn steps(then: &str) -> (impl Iterator<Item = Vec<&str>>, &str) {
    let (now, later) = then.split_once('|').unwrap_or((then, ""));
    (
        now.split(';').map(|step| step.split_whitespace().collect::<Vec<_>>()).filter(|it| !it.is_empty()),
        later,
    )
}

fn any_step(cx: &Turn, step: &[&str], later: &str) -> Handled {
    match step {
        ["send", to, kind, rest @ ..] => {
            let to: Address = match to.strip_prefix('@') {
                Some(endpoint) => cx.directory().endpoint(endpoint)?.into(),
                None => Address::Actor(cx.directory().actor(to)?),
            };
            with_kind!(*kind, later, m => cx.send(to, &m, terms(rest)?))
        }
        ["broadcast", set, kind, rest @ ..] => {
            with_kind!(*kind, later, m => cx.broadcast(cx.directory().set(set)?, &m, terms(rest)?))
        }
        ["timer", kind, after] => {
            let (timer, (kind, zone)) =
                (Timer::after(millis(after.parse()?)), kind.split_once(':').unwrap_or((kind, "")));
            let (zone, then) = (zone.to_string(), later.to_string());
            match kind {
                "stop" => cx.set_safety_timer::<Rig, _>(timer, &Stop { zone, then }),
                "resume" => cx.set_safety_timer::<Rig, _>(timer, &Resume { zone, then }),
                _ => cx.set_safety_timer::<Rig, _>(timer, &Urgent { zone, then }),
            }
        }
        ["spend", time] => cx.spend(millis(time.parse()?)),
        _ => return Err(Failure::new(format_args!("failed at {step:?}"))),
    }
    Ok(())
}

fn safety_steps(cx: &SafetyContext, then: &str) -> Handled {
    let (mut steps, later) = steps(then);
    steps.try_for_each(|step| any_step(cx, &step, later))
}

impl Rig {
    fn run(&mut self, cx: &mut Context<Self>, then: &str) -> Handled {
        let (steps, later) = steps(then);
        for step in steps {
            match step[..] {
                ["join", set] => {
                    cx.join(cx.directory().set(set)?)?;
                    self.on_joined = later.into()
                }
                ["leave", set] => cx.leave(cx.directory().set(set)?)?,
                ["retire"] => cx.retire(),
                ["note", text] => keep(&mut self.notes, text.into()),
                ["drive", within] if cx.latch()?.stopped.is_empty() => {
                    let drive = Drive { zone: String::new(), then: later.into() };
                    cx.send(cx.own_endpoint("motor")?, &drive, Terms::control(millis(within.parse()?)));
                }
                ["drive", _] => keep(&mut self.notes, "stopped, so no drive".into()),
                ["timer", "plain", after] => cx.set_timer(
                    Timer::after(millis(after.parse()?)),
                    &Plain { zone: String::new(), then: later.into() },
                ),
                _ => any_step(cx, &step, later)?,
            }
        }
        Ok(())
    }
}

impl Actor for Rig {
    const NAME: &str = "rig";
    type Latch = Latch;

    fn joined(&mut self, _: Set, cx: &mut Context<Self>) -> Handled {
        keep(&mut self.notes, format!("joined stopped={}", !cx.latch()?.stopped.is_empty()));
        let then = std::mem::take(&mut self.on_joined);
        self.run(cx, &then)
    }

    fn outcome(&mut self, report: Report, cx: &mut Context<Self>) -> Handled {
        keep(
            &mut self.notes,
            format!("report {} {:?}", cx.directory().name(report.to).unwrap_or("?"), report.outcome),
        );
        Ok(())
    }
}

macro_rules! ordinary {
    ($($ty:ident),*) => {$(impl Handle<$ty> for Rig {
        const BUDGET: Duration = micros(30);
        fn handle(&mut self, message: $ty, cx: &mut Context<Self>) -> Handled { self.run(cx, &message.then) }
    })*};
}
ordinary!(Plain, Beat);

/// Moves the machine, unless the latch is set. `then` is the command's life in ms.
impl Handle<Drive> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, drive: Drive, cx: &mut Context<Self>) -> Handled {
        if !cx.latch()?.stopped.is_empty() {
            return Err(Failure::new("it is stopped"));
        }
        cx.send(cx.own_endpoint("motor")?, &drive, Terms::control(millis(drive.then.parse().unwrap_or(200))));
        Ok(())
    }
}

impl Handle<Where> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Where, cx: &mut Context<Self>) -> Handled {
        let Latch { stopped, turns } = cx.latch()?;
        cx.answer(&Status { stopped, turns, notes: self.notes.clone() })?;
        Ok(())
    }
}

macro_rules! safety {
    ($ty:ident, $flag:literal, $on:literal) => {
        impl HandleSafety<$ty> for Rig {
            const BUDGET: Duration = micros(30);
            fn handle(latch: &mut Latch, message: $ty, cx: &mut SafetyContext) -> Handled {
                let flag = format!("{}:{}", $flag, message.zone);
                keep(&mut latch.turns, format!("{}:{}", <$ty as Message>::NAME, message.zone));
                if $on {
                    latch.stopped.insert(flag);
                    cx.send(cx.own_endpoint("motor")?, &message, Terms::safety(millis(20)));
                } else if message.zone == "*" {
                    latch.stopped.retain(|it| !it.starts_with($flag));
                } else {
                    latch.stopped.remove(&flag);
                }
                safety_steps(cx, &message.then)
            }
        }
    };
}
safety!(Stop, "stop", true);
safety!(Resume, "stop", false);
safety!(Halt, "halt", true);
safety!(Go, "halt", false);

impl HandleSafety<Urgent> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(_: &mut Latch, message: Urgent, cx: &mut SafetyContext) -> Handled {
        safety_steps(cx, &message.then)
    }
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

/// `again HOW`: a gateway that attaches twice on one client, and prints what the second attachment is handed.
fn again(how: &str) -> Result<(), Box<dyn std::error::Error>> {
    let client = tidegate::Client::open("cluster.toml", "keys/operator.key")?;
    let (motor, rig) = (client.directory().endpoint("motor/0")?, client.directory().find::<Rig>("rig/0")?);
    let mut first = client.attach(motor);
    first.blocking_next()?;
    std::thread::sleep(millis(300));
    let mut kept = None;
    match how {
        "drop" => drop(first),
        "drop-and-wait" => {
            drop(first);
            std::thread::sleep(millis(300))
        }
        "keep" => kept = Some(first),
        _ => {
            let then = "send @motor/0 drive safety 2000".into();
            client
                .send(rig, &Urgent { zone: String::new(), then }, Terms::safety(millis(200)))?
                .blocking_outcome();
            std::thread::sleep(millis(100));
            kept = Some(first);
        }
    }
    let mut second = client.attach(motor).silence_after(millis(700));
    loop {
        match second.blocking_next()? {
            tidegate::Signal::Command(command) => {
                println!("{}", command.json().map(|it| it.0).unwrap_or_default())
            }
            tidegate::Signal::GoSafe(_) => println!("go_safe"),
            tidegate::Signal::Trip(_) => println!("trip"),
            _ => {
                return {
                    drop(kept);
                    Ok(())
                };
            }
        }
    }
}

fn main() -> std::process::ExitCode {
    if let [_, "again", how] =
        std::env::args().collect::<Vec<_>>().iter().map(String::as_str).collect::<Vec<_>>()[..]
    {
        return again(how).map_or(2, |()| 0).into();
    }
    let rig =
        ActorDef::<Rig>::default().handles::<Plain>().handles::<Beat>().handles::<Drive>().handles::<Where>();
    let rig = rig
        .handles_safety::<Stop>()
        .handles_safety::<Resume>()
        .handles_safety::<Halt>()
        .handles_safety::<Go>()
        .handles_safety::<Urgent>();
    let entries = "[[actors]]\ntype = \"rig\"\ncount = 1\nequipment = true\n";
    tidegate::main(App::new().actor(rig).command::<Status>().starter(entries, ""))
}
