//! A node binary on the public API. Its actor, `rig`, does what its message's `then` says.
//!
//! `then` is a list of steps, split by `;`. What follows a `|` is the `then` of the messages and timers of those steps.
//!   any turn:  send TO KIND PRIORITY MS [RELEASE_MS] | broadcast SET KIND PRIORITY MS | timer SAFETY_KIND MS [OPTION..]
//!              spend MS | hang | abort | panic | fail
//!   ordinary:  timer KIND MS [OPTION..] | tick MS | note TAG | grow BYTES | drive MS | join SET | retire
//!              on-report STEP | open-job | take-lease | flush-at-drop MS
//! TO is an actor, or `@` and an endpoint. An OPTION is `key=N`, `slack=MS` or `deadline=MS`.
//! Notes and safety turns are kept with their times, in ms on the host's monotonic clock.

use serde::{Deserialize, Serialize};
use tidegate::{
    Address, Priority, Turn,
    prelude::*,
    proto::{Kind, name_hash},
};

macro_rules! kinds {
    ($($ty:ident = $name:literal),*) => {
        $(#[derive(Serialize, Deserialize)]
        struct $ty { #[serde(default)] then: String })*
        messages!($($ty = $name),*);
        macro_rules! with_kind {
            ($kind:expr, $then:expr, $m:ident => $body:expr) => {
                match $kind {
                    $($name => { let $m = $ty { then: $then.into() }; $body; })*
                    other => return Err(Failure::new(format_args!("no kind {other}"))),
                }
            };
        }
    };
}
kinds!(
    Stop = "stop",
    Resume = "resume",
    Urgent = "urgent",
    Plain = "plain",
    Drive = "drive",
    Beat = "beat",
    Hoist = "hoist",
    Enter = "enter",
    Exit = "exit",
    Slow = "slow"
);

/// One type under two names, `brake` and `release`.
#[derive(Serialize, Deserialize)]
struct Switch {
    #[serde(default)]
    on: bool,
}
impl Message for Switch {
    const NAME: &str = "brake";
    fn kind(&self) -> Kind {
        Kind(name_hash(if self.on { "brake" } else { "release" }))
    }
}

type Notes = Vec<(String, f64)>;

#[derive(Serialize, Deserialize)]
struct Where;
#[derive(Serialize, Deserialize)]
struct Status {
    stopped: bool,
    turns: Notes,
    notes: Notes,
}
messages!(Where = "where", Status = "status");

#[derive(Default, Serialize, Deserialize)]
struct Rig {
    ballast: String,
    notes: Notes,
    on_report: String,
    has_job: bool,
    #[serde(skip)]
    has_lease: bool,
    #[serde(skip)]
    flush_ms: u64,
}

/// What a guard does: it flushes, and checks that nothing is left open.
impl Drop for Rig {
    fn drop(&mut self) {
        if self.flush_ms > 0 {
            std::thread::sleep(millis(self.flush_ms));
        }
        assert!(
            std::thread::panicking() || !self.has_job && !self.has_lease,
            "a rig was dropped with work open"
        );
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Latch {
    stopped: bool,
    turns: Notes,
}

fn now_ms() -> f64 {
    unsafe extern "C" {
        fn clock_gettime(clock: i32, out: *mut [i64; 2]) -> i32;
    }
    let mut time = [0; 2];
    unsafe { clock_gettime(1, &mut time) };
    time[0] as f64 * 1e3 + time[1] as f64 / 1e6
}

fn keep(list: &mut Notes, text: &str) {
    list.push((text.into(), now_ms()));
    list.drain(..list.len().saturating_sub(200));
}

fn terms(words: &[&str]) -> Result<Terms, Failure> {
    let priority = match words[0] {
        "safety" => Priority::Safety,
        "normal" => Priority::Normal,
        _ => Priority::Control,
    };
    let terms = Terms::new(priority, millis(words[1].parse()?));
    Ok(match words.get(2) {
        Some(release) => terms.release(millis(release.parse()?)),
        None => terms,
    })
}

fn timer(words: &[&str]) -> Result<Timer, Failure> {
    words[1..].iter().try_fold(Timer::after(millis(words[0].parse()?)), |timer, option| {
        match option.split_once('=') {
            Some(("key", key)) => Ok(timer.key(key.parse()?)),
            Some(("slack", slack)) => Ok(timer.slack(millis(slack.parse()?))),
            Some(("deadline", within)) => Ok(timer.deadline(millis(within.parse()?))),
            _ => Err(Failure::new("no such option")),
        }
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
        ["timer", "stop", rest @ ..] => {
            cx.set_safety_timer::<Rig, _>(timer(rest)?, &Stop { then: later.into() })
        }
        ["timer", "resume", rest @ ..] => {
            cx.set_safety_timer::<Rig, _>(timer(rest)?, &Resume { then: later.into() })
        }
        ["timer", "urgent", rest @ ..] => {
            cx.set_safety_timer::<Rig, _>(timer(rest)?, &Urgent { then: later.into() })
        }
        ["spend", time] => std::thread::sleep(millis(time.parse()?)),
        ["hang"] => loop {
            std::thread::park()
        },
        ["abort"] => std::process::abort(),
        ["panic"] => panic!("told to panic"),
        _ => return Err(Failure::new(format_args!("failed at {step:?}"))),
    }
    Ok(())
}

impl Rig {
    fn run(&mut self, cx: &mut Context<Self>, then: &str) -> Handled {
        let (steps, later) = steps(then);
        for step in steps {
            match step[..] {
                ["timer", "plain", ref rest @ ..] => {
                    cx.set_timer(timer(rest)?, &Plain { then: later.into() })
                }
                ["timer", "beat", ref rest @ ..] => cx.set_timer(timer(rest)?, &Beat { then: later.into() }),
                ["tick", every] => {
                    keep(&mut self.notes, "tick");
                    cx.set_timer(timer(&[every])?, &Plain { then: format!("tick {every}") })
                }
                ["note", tag] => keep(&mut self.notes, tag),
                ["grow", bytes] => {
                    self.ballast = format!("{:016x}", now_ms().to_bits().wrapping_mul(0x9e3779b97f4a7c15))
                        .repeat(bytes.parse::<usize>()? / 16)
                }
                ["drive", within] if !cx.latch()?.stopped => {
                    cx.send(
                        cx.own_endpoint("motor")?,
                        &Drive { then: String::new() },
                        terms(&["control", within])?,
                    );
                }
                ["drive", _] => keep(&mut self.notes, "stopped, so no drive"),
                ["join", set] => cx.join(cx.directory().set(set)?)?,
                ["retire"] => cx.retire(),
                ["on-report", ref step @ ..] => self.on_report = step.join(" "),
                ["open-job"] => self.has_job = true,
                ["flush-at-drop", time] => self.flush_ms = time.parse()?,
                ["take-lease"] => self.has_lease = true,
                _ => any_step(cx, &step, later)?,
            }
        }
        Ok(())
    }
}

impl Actor for Rig {
    const NAME: &str = "rig";
    type Latch = Latch;

    fn joined(&mut self, _: Set, _: &mut Context<Self>) -> Handled {
        keep(&mut self.notes, "joined");
        Ok(())
    }

    fn outcome(&mut self, report: Report, cx: &mut Context<Self>) -> Handled {
        keep(
            &mut self.notes,
            &format!("report {} {:?}", cx.directory().name(report.to).unwrap_or("?"), report.outcome),
        );
        let then = std::mem::take(&mut self.on_report);
        self.run(cx, &then)
    }
}

macro_rules! ordinary {
    ($($ty:ident $budget:literal),*) => {$(impl Handle<$ty> for Rig {
        const BUDGET: Duration = micros($budget);
        fn handle(&mut self, message: $ty, cx: &mut Context<Self>) -> Handled { self.run(cx, &message.then) }
    })*};
}
ordinary!(Plain 30, Beat 30, Drive 30, Hoist 30, Enter 30, Exit 30, Slow 400_000);

impl Handle<Where> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Where, cx: &mut Context<Self>) -> Handled {
        let Latch { stopped, turns } = cx.latch()?;
        cx.answer(&Status { stopped, turns, notes: self.notes.clone() })?;
        Ok(())
    }
}

macro_rules! safety {
    ($($ty:ident $stops:expr),*) => {$(impl HandleSafety<$ty> for Rig {
        const BUDGET: Duration = micros(30);
        fn handle(latch: &mut Latch, message: $ty, cx: &mut SafetyContext) -> Handled {
            keep(&mut latch.turns, <$ty as Message>::NAME);
            let stops: Option<bool> = $stops;
            latch.stopped = stops.unwrap_or(latch.stopped);
            if stops == Some(true) {
                cx.send(cx.own_endpoint("motor")?, &message, Terms::safety(millis(200)));
            }
            let (mut steps, later) = steps(&message.then);
            steps.try_for_each(|step| any_step(cx, &step, later))
        }
    })*};
}
safety!(Stop Some(true), Resume Some(false), Urgent None);

impl HandleSafety<Switch> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(latch: &mut Latch, Switch { on }: Switch, _: &mut SafetyContext) -> Handled {
        keep(&mut latch.turns, if on { "brake" } else { "release" });
        latch.stopped = on;
        Ok(())
    }
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let rig =
        ActorDef::<Rig>::default().handles::<Plain>().handles::<Beat>().handles::<Drive>().handles::<Hoist>();
    let rig = rig.handles::<Enter>().handles::<Exit>().handles::<Slow>().handles::<Where>();
    let rig = rig.handles_safety::<Stop>().handles_safety::<Resume>().handles_safety::<Urgent>();
    let rig = rig
        .handles_safety_as::<Switch>("brake", micros(30))
        .handles_safety_as::<Switch>("release", micros(30));
    let entries = "[[actors]]\ntype = \"rig\"\ncount = 1\nequipment = true\n";
    tidegate::main(App::new().actor(rig).command::<Status>().starter(entries, ""))
}
