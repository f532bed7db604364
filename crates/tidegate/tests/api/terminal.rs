//! A small terminal that uses every part of the actor API.

use serde::{Deserialize, Serialize};
use tidegate::{QuestionId, prelude::*};

pub(crate) const ENTRIES: &str = r#"
[[actors]]
type = "crane"
count = 3
equipment = true
sets = ["quay"]

[[actors]]
type = "planner"
count = 2

[[endpoint]]
name = "hoist"
each = "crane"

[[set]]
name = "nobody"
members = []
"#;

pub(crate) const RULES: &str = r#"[[synchronizer]]
name = "twistlock"
scope = ["crane"]

[[synchronizer.requires]]
message = "lift"
after = "locked"
key = "container"
within = "150ms"
once = true
"#;

pub(crate) fn app() -> App {
    let crane = ActorDef::new(|birth| Crane { berth: 100 + birth.index, ..Crane::default() })
        .handles::<Locked>()
        .handles::<Lift>()
        .handles::<Note>()
        .handles::<Query>()
        .handles::<Order>()
        .handles_safety::<Stop>();
    let planner = ActorDef::<Planner>::default().handles::<Order>().handles::<Notes>().handles::<Note>();
    App::new().actor(crane).actor(planner).provide(Port("Keelhaven"))
}

pub(crate) struct Port(pub(crate) &'static str);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Locked {
    pub(crate) container: String,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lift {
    pub(crate) container: String,
    pub(crate) tonnes: u32,
}

pub(crate) fn lift(container: &str) -> Lift {
    Lift { container: container.into(), tonnes: 20 }
}

pub(crate) fn locked(container: &str) -> Locked {
    Locked { container: container.into() }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stop;

/// Its recipient writes it down.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Note(pub(crate) u32);

/// A crane answers it with its [`Notes`], unless it is stopped.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Query;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notes(pub(crate) Vec<u32>);

/// Makes its recipient do something.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Order {
    Lift(Addr<Crane>, Lift),
    Ask(Addr<Crane>),
    NoteAll(Vec<Addr<Crane>>, u32),
    StopQuay,
    Remind { key: u32, after_ms: u64 },
    Forget { key: u32 },
    Echo(u32),
    NoteThenFail(Addr<Planner>),
    Panic,
}

messages!(
    Locked = "locked",
    Lift = "lift",
    Stop = "stop",
    Note = "note",
    Query = "query",
    Notes = "notes",
    Order = "order",
);

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Crane {
    pub(crate) berth: u32,
    pub(crate) started_as: Vec<String>,
    pub(crate) notes: Vec<u32>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Brake {
    pub(crate) on: bool,
}

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = Brake;

    fn start(&mut self, cx: &mut Context<Self>) -> Handled {
        self.started_as.push(format!("{} of {}", cx.name(), cx.resource::<Port>()?.0));
        Ok(())
    }
}

impl Handle<Locked> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: Locked, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl Handle<Lift> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, lift: Lift, cx: &mut Context<Self>) -> Handled {
        if cx.latch()?.on {
            return Err(Failure::new("the brake is on"));
        }
        cx.send(cx.own_endpoint("hoist")?, &lift, Terms::control(secs(5)));
        Ok(())
    }
}

impl Handle<Note> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, Note(note): Note, _: &mut Context<Self>) -> Handled {
        self.notes.push(note);
        if note == 13 { Err(Failure::new("unlucky")) } else { Ok(()) }
    }
}

impl Handle<Query> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: Query, cx: &mut Context<Self>) -> Handled {
        if !cx.latch()?.on {
            cx.answer(&Notes(self.notes.clone()))?;
        }
        Ok(())
    }
}

impl Handle<Order> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) -> Handled {
        self.notes.push(0);
        let Order::NoteThenFail(planner) = order else { panic!("cranes take no orders") };
        cx.send(planner, &Note(1), Terms::normal(secs(1)));
        Err(Failure::new("second thoughts"))
    }
}

impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(brake: &mut Brake, stop: Stop, cx: &mut SafetyContext) -> Handled {
        brake.on = true;
        cx.send(cx.own_endpoint("hoist")?, &stop, Terms::safety(secs(5)));
        Ok(())
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Planner {
    pub(crate) notes: Vec<u32>,
    pub(crate) outcomes: Vec<(Outcome, Option<Lift>)>,
    pub(crate) asked: Vec<QuestionId>,
    pub(crate) answers: Vec<(QuestionId, Option<Notes>)>,
}

impl Actor for Planner {
    const NAME: &str = "planner";
    type Latch = ();

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        self.outcomes.push((report.outcome.clone(), report.message()));
        Ok(())
    }

    fn unanswered(&mut self, question: QuestionId, _: &mut Context<Self>) -> Handled {
        self.answers.push((question, None));
        Ok(())
    }
}

impl Handle<Order> for Planner {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, order: Order, cx: &mut Context<Self>) -> Handled {
        let terms = Terms::control(millis(100));
        match order {
            Order::Lift(crane, lift) => _ = cx.send(crane, &lift, terms),
            Order::Ask(crane) => self.asked.push(cx.ask(crane, &Query, terms)),
            Order::NoteAll(cranes, note) => {
                let group =
                    cranes.into_iter().fold(Group::atomic(), |group, crane| group.with(crane, &Note(note)));
                cx.send_group(group, terms.report_success());
            }
            Order::StopQuay => {
                cx.broadcast(cx.directory().set("quay")?, &Stop, Terms::safety(millis(20)).report_success());
            }
            Order::Remind { key, after_ms } => {
                cx.set_timer(Timer::after(millis(after_ms)).key(key), &Note(key))
            }
            Order::Forget { key } => cx.cancel_timer::<Note>(key),
            Order::Echo(note) => _ = cx.reply(&Note(note), Terms::normal(secs(5)))?,
            Order::NoteThenFail(_) | Order::Panic => return Err(Failure::new("that is for cranes")),
        }
        Ok(())
    }
}

impl Handle<Notes> for Planner {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, notes: Notes, cx: &mut Context<Self>) -> Handled {
        self.answers.push((cx.answered().ok_or(Failure::new("nobody asked"))?, Some(notes)));
        Ok(())
    }
}

impl Handle<Note> for Planner {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, Note(note): Note, _: &mut Context<Self>) -> Handled {
        self.notes.push(note);
        Ok(())
    }
}
