//! The program: a cart with one flag for each kind of stop, which any resume of that kind clears.
//!
//! So only the runtime can keep it still for a second holder. It tells the foreman of its joins and of its sends' outcomes.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use serde::{Deserialize, Serialize};
use tidegate::{ActorId, Address, Ticket, Turn, prelude::*};

/// A kind of stop, with its resume.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Family {
    /// `stop` and `resume`, which most rules files declare as a trip.
    Stop,
    /// `halt` and `go`, which are listed in `stops` and `resumes`.
    Halt,
    /// `pause` and `proceed`, which are listed too, and have ordinary handlers.
    Pause,
}

impl Family {
    pub(super) fn kind(self, is_stop: bool) -> &'static str {
        [["resume", "stop"], ["go", "halt"], ["proceed", "pause"]][self as usize][usize::from(is_stop)]
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Scope {
    Cart(u32),
    Set(String),
}

macro_rules! with_holders {
    ($($kind:ident = $name:literal),*) => {
        $(#[derive(Serialize, Deserialize)]
        pub(super) struct $kind {
            pub by: String,
            #[serde(default)]
            pub padding: String,
        })*
        messages!($($kind = $name),*);
    };
}
with_holders!(
    Stop = "stop",
    Resume = "resume",
    Halt = "halt",
    Go = "go",
    Pause = "pause",
    Proceed = "proceed"
);

/// Has a cart send `stop` or `resume`. As a message of its own it has a safety handler.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Raise {
    pub call: usize,
    pub is_stop: bool,
    pub scope: Scope,
    pub by: String,
    pub within: Duration,
}

/// What the foreman asks of a cart in an ordinary turn.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Task {
    Cross {
        join: Option<(String, usize)>,
        leave: Option<String>,
    },
    Raise(Raise),
    /// From an ordinary timer.
    RaiseAfter(Duration, Raise),
    /// From a safety timer.
    RaiseUrgentlyAfter(Duration, Raise),
    /// The timer itself is the cart's own stop or resume.
    SetTimer(Duration, Raise),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Do(pub Task);
/// Moves the machine unless a flag is set. No rule names it.
#[derive(Serialize, Deserialize)]
pub(super) struct Creep;
/// The message that interlocks and permits hold.
#[derive(Serialize, Deserialize)]
pub(super) struct Drive {
    pub by: String,
    pub heeds_flags: bool,
}
/// Moves the machine whatever the flags say, so only being superseded keeps it from that. It has the number of the
/// stop that its client sends next.
#[derive(Serialize, Deserialize)]
pub(super) struct Job(pub usize);
#[derive(Serialize, Deserialize)]
pub(super) struct Heartbeat;
/// Arms the alarm that stops.
#[derive(Serialize, Deserialize)]
pub(super) struct Watch;
/// Arms the alarm that resumes.
#[derive(Serialize, Deserialize)]
pub(super) struct Wake;
/// What those demands expect, and never get. It does nothing, so the foreman sends it to see whether a new cart lives.
#[derive(Serialize, Deserialize)]
pub(super) struct Answer;

/// The only command.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Move {
    Creep,
    Drive {
        by: String,
    },
    /// What every safety resume's handler sends.
    Unbrake,
    Job(usize),
}

/// What a cart tells the foreman.
#[derive(Serialize, Deserialize)]
pub(super) enum Notice {
    Joined { stay: usize },
    Raised { call: usize, ticket: Ticket },
    Delivered { ticket: Ticket, to: ActorId },
}
messages!(
    Raise = "raise",
    Do = "do",
    Creep = "creep",
    Drive = "drive",
    Job = "job",
    Heartbeat = "heartbeat",
    Watch = "watch",
    Wake = "wake",
    Answer = "answer",
    Move = "move",
    Notice = "notice"
);

/// The address of the client that gets the notices.
#[derive(Clone, Default)]
pub(super) struct Foreman(pub Arc<Mutex<Option<Address>>>);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Cart {
    is_paused: bool,
    /// The stay that each open join would begin.
    joining: BTreeMap<String, usize>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Latch {
    is_stopped: bool,
    is_halted: bool,
}

fn notify(notice: Notice, cx: &Turn) -> Handled {
    let foreman =
        cx.resource::<Foreman>()?.0.lock().unwrap().ok_or_else(|| Failure::new("there is no foreman"))?;
    cx.send(foreman, &notice, Terms::control(secs(9)));
    Ok(())
}

fn command(what: &Move, terms: Terms, cx: &Turn) -> Handled {
    let boom = cx.directory().endpoint(&format!("boom-{}", cx.index())).ok();
    boom.into_iter().chain([cx.own_endpoint("motor")?]).for_each(|to| _ = cx.send(to, what, terms));
    Ok(())
}

fn raise(Raise { call, is_stop, scope, by, within }: Raise, cx: &Turn) -> Handled {
    fn send(message: &impl Message, scope: Scope, terms: Terms, cx: &Turn) -> Result<Ticket, Failure> {
        let names = cx.directory();
        Ok(match scope {
            Scope::Cart(cart) => cx.send(Address::from(names.nth::<Cart>(cart)?), message, terms),
            Scope::Set(set) => cx.broadcast(names.set(&set)?, message, terms),
        })
    }
    let (terms, padding) = (Terms::safety(within), String::new());
    let ticket = match is_stop {
        true => send(&Stop { by, padding }, scope, terms.report_success(), cx)?,
        false => send(&Resume { by, padding }, scope, terms, cx)?,
    };
    notify(Notice::Raised { call, ticket }, cx)
}

impl Cart {
    fn is_stopped(&self, cx: &Context<Self>) -> Result<bool, Failure> {
        let latch = cx.latch()?;
        Ok(self.is_paused || latch.is_stopped || latch.is_halted)
    }

    fn perform(&mut self, task: Task, cx: &mut Context<Self>) -> Handled {
        let timer = |wait, it: &Raise| Timer::after(wait).key(it.call as u32);
        match task {
            Task::Cross { join, leave } => {
                if let Some((set, stay)) = join {
                    cx.join(cx.directory().set(&set)?)?;
                    self.joining.entry(set).or_insert(stay);
                }
                if let Some(set) = leave {
                    cx.leave(cx.directory().set(&set)?)?;
                    self.joining.remove(&set);
                }
            }
            Task::Raise(it) => raise(it, cx)?,
            Task::RaiseAfter(wait, it) => cx.set_timer(timer(wait, &it), &Do(Task::Raise(it))),
            Task::RaiseUrgentlyAfter(wait, it) => cx.set_safety_timer::<Self, _>(timer(wait, &it), &it),
            Task::SetTimer(wait, it) => {
                let (timer, by, padding) = (timer(wait, &it), it.by, String::new());
                match it.is_stop {
                    true => cx.set_safety_timer::<Self, _>(timer, &Stop { by, padding }),
                    false => cx.set_safety_timer::<Self, _>(timer, &Resume { by, padding }),
                }
            }
        }
        Ok(())
    }
}

impl Actor for Cart {
    const NAME: &str = "cart";
    type Latch = Latch;

    fn joined(&mut self, set: Set, cx: &mut Context<Self>) -> Handled {
        let stay = self.joining.extract_if(.., |name, _| cx.directory().set(name) == Ok(set)).next();
        stay.map_or(Ok(()), |(_, stay)| notify(Notice::Joined { stay }, cx))
    }

    fn outcome(&mut self, report: Report, cx: &mut Context<Self>) -> Handled {
        match report.to {
            Address::Actor(to) if report.is_delivered() && !report.is_timer() => {
                notify(Notice::Delivered { ticket: report.ticket, to }, cx)
            }
            _ => Ok(()),
        }
    }
}

macro_rules! handlers {
    (ordinary: $($kind:ty => |$cart:pat_param, $it:pat_param, $cx:pat_param| $body:expr),*;
     safety: $($urgent:ty => |$latch:pat_param, $its:pat_param, $scx:pat_param| $then:expr),*;) => {
        $(impl Handle<$kind> for Cart {
            const BUDGET: Duration = micros(30);
            fn handle(&mut self, $it: $kind, $cx: &mut Context<Self>) -> Handled {
                let $cart = self;
                $body
            }
        })*

        $(impl HandleSafety<$urgent> for Cart {
            const BUDGET: Duration = micros(30);
            fn handle($latch: &mut Latch, $its: $urgent, $scx: &mut SafetyContext) -> Handled {
                $then
            }
        })*

        pub(super) fn app(foreman: &Foreman) -> App {
            let cart = ActorDef::<Cart>::default()$(.handles::<$kind>())*$(.handles_safety::<$urgent>())*;
            App::new().actor(cart).provide(foreman.clone())
        }
    };
}

fn set(flag: &mut bool, to: bool) -> Handled {
    *flag = to;
    Ok(())
}

fn unbrake(flag: &mut bool, cx: &Turn) -> Handled {
    *flag = false;
    command(&Move::Unbrake, Terms::safety(millis(50)), cx)
}

fn move_unless(is_stopped: bool, what: Move, cx: &Turn) -> Handled {
    if is_stopped { Ok(()) } else { command(&what, Terms::control(millis(300)), cx) }
}

handlers! {
    ordinary:
    Do => |cart, Do(task), cx| cart.perform(task, cx),
    Creep => |cart, _, cx| move_unless(cart.is_stopped(cx)?, Move::Creep, cx),
    Drive => |cart, it, cx| move_unless(it.heeds_flags && cart.is_stopped(cx)?, Move::Drive { by: it.by }, cx),
    Job => |_, Job(number), cx| move_unless(false, Move::Job(number), cx),
    Pause => |cart, _, _| set(&mut cart.is_paused, true),
    Proceed => |cart, _, _| set(&mut cart.is_paused, false),
    Heartbeat => |_, _, _| Ok(()),
    Watch => |_, _, _| Ok(()),
    Wake => |_, _, _| Ok(()),
    Answer => |_, _, _| Ok(());
    safety:
    Raise => |_, it, cx| raise(it, cx),
    Stop => |latch, _, _| set(&mut latch.is_stopped, true),
    Halt => |latch, _, _| set(&mut latch.is_halted, true),
    Resume => |latch, _, cx| unbrake(&mut latch.is_stopped, cx),
    Go => |latch, _, cx| unbrake(&mut latch.is_halted, cx);
}
