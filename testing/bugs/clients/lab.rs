//! A small node program on the public API, for the scripts here. `lib.py` builds it.
use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

/// Appends a number to a list, so that what ran can be read back.
#[derive(Serialize, Deserialize)]
struct Note {
    by: u32,
    n: u64,
    #[serde(default)]
    pad: String,
}
/// The same, and the actor replies.
#[derive(Serialize, Deserialize)]
struct Job {
    n: u64,
}
#[derive(Serialize, Deserialize)]
struct Done {
    n: u64,
}
#[derive(Serialize, Deserialize)]
struct Dump {
    #[serde(default)]
    from: usize,
}
#[derive(Serialize, Deserialize)]
struct Notes {
    stopped_at: Option<f64>,
    notes: Vec<(u32, u64, f64)>,
    total: usize,
    heard: Vec<(u64, String)>,
    told_delivered: u64,
}
#[derive(Serialize, Deserialize)]
struct Echo {
    n: u64,
    #[serde(default)]
    pad: String,
}
/// A struct with no fields, written with braces.
#[derive(Serialize, Deserialize)]
struct Ping {}
/// Has another desk do the job and reply to the client.
#[derive(Serialize, Deserialize)]
struct Delegate {
    desk: String,
    n: u64,
}
#[derive(Serialize, Deserialize)]
struct JobFor {
    client: tidegate::Address,
    n: u64,
}
#[derive(Serialize, Deserialize)]
struct Open;
#[derive(Serialize, Deserialize)]
struct Move {
    n: u64,
    ms: u64,
    #[serde(default)]
    release_ms: u64,
    #[serde(default)]
    priority: Option<tidegate::Priority>,
    #[serde(default)]
    pad: String,
}
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Resume;
messages!(
    Note = "note",
    Job = "job",
    Done = "done",
    Dump = "dump",
    Notes = "notes",
    Echo = "echo",
    Ping = "ping",
    Delegate = "delegate",
    JobFor = "job_for",
    Open = "open",
    Move = "move",
    Stop = "stop",
    Resume = "resume"
);

#[derive(Default, Serialize, Deserialize)]
struct Desk {
    notes: Vec<(u32, u64, f64)>,
    heard: Vec<(u64, String)>,
    told_delivered: u64,
}
impl Actor for Desk {
    const NAME: &str = "desk";
    type Latch = ();
    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        if report.is_delivered() {
            self.told_delivered += 1
        } else if let Some(Done { n }) = report.message() {
            self.heard.push((n, format!("{:?}", report.outcome)))
        }
        Ok(())
    }
}
/// Only so that a script on the same machine can tell when a turn ran.
fn wall_clock() -> f64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}
macro_rules! handle {
    ($a:ty, $m:ty, |$s:ident, $it:pat_param, $cx:pat_param| $body:expr) => {
        impl Handle<$m> for $a {
            const BUDGET: Duration = micros(30);
            fn handle(&mut self, $it: $m, $cx: &mut Context<Self>) -> Handled {
                let $s = self;
                let _ = &$s;
                let _done = $body;
                Ok(())
            }
        }
    };
}
handle!(Desk, Note, |me, it, _| me.notes.push((it.by, it.n, wall_clock())));
handle!(Desk, Job, |me, it, cx| cx.reply(&Done { n: it.n }, Terms::normal(secs(2)).report_success())?);
handle!(Desk, Dump, |me, it, cx| cx.answer(&Notes {
    stopped_at: None,
    notes: me.notes.iter().skip(it.from).take(20_000).copied().collect(),
    total: me.notes.len(),
    heard: me.heard.clone(),
    told_delivered: me.told_delivered
})?);
handle!(Desk, Echo, |me, it, cx| cx.answer(&it)?);
handle!(Desk, Ping, |me, _, _| ());
handle!(Desk, Delegate, |me, it, cx| cx.send(
    cx.directory().find::<Desk>(&it.desk)?,
    &JobFor { client: cx.sender().unwrap(), n: it.n },
    Terms::normal(secs(1))
));
handle!(Desk, JobFor, |me, it, cx| cx.send(
    it.client,
    &Done { n: it.n },
    Terms::normal(secs(2)).report_success()
));
handle!(Desk, Open, |me, _, cx| cx.spawn(&Visit)?);

#[derive(Serialize, Deserialize)]
struct Visit;
impl Actor for Visit {
    const NAME: &str = "visit";
    type Latch = ();
}
handle!(Visit, Ping, |me, _, _| ());

#[derive(Default, Serialize, Deserialize)]
struct Crane {
    notes: Vec<(u32, u64, f64)>,
    heard: Vec<(u64, String)>,
    told_delivered: u64,
}
impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = Option<f64>; // When its stop ran.
    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        if report.is_delivered() {
            self.told_delivered += 1
        } else if let Some(Move { n, .. }) = report.message() {
            self.heard.push((n, format!("{:?}", report.outcome)))
        }
        Ok(())
    }
}
handle!(Crane, Move, |me, it, cx| {
    if cx.latch()?.is_some() {
        return Err(Failure::new("it is stopped"));
    }
    me.notes.push((0, it.n, wall_clock()));
    cx.send(
        cx.own_endpoint("hoist")?,
        &it,
        Terms::new(it.priority.unwrap_or(tidegate::Priority::Control), millis(it.ms))
            .release(millis(it.release_ms))
            .report_success(),
    )
});
handle!(Crane, Dump, |me, it, cx| cx.answer(&Notes {
    stopped_at: cx.latch()?,
    notes: me.notes.iter().skip(it.from).take(20_000).copied().collect(),
    total: me.notes.len(),
    heard: me.heard.clone(),
    told_delivered: me.told_delivered
})?);
impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(on: &mut Option<f64>, it: Stop, cx: &mut SafetyContext) -> Handled {
        *on = Some(wall_clock());
        cx.send(cx.own_endpoint("hoist")?, &it, Terms::safety(millis(20)));
        Ok(())
    }
}
impl HandleSafety<Resume> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(on: &mut Option<f64>, _: Resume, _: &mut SafetyContext) -> Handled {
        *on = None;
        Ok(())
    }
}

const ENTRIES: &str = "[[actors]]\ntype = \"desk\"\ncount = 6\nsets = [\"desks\"]\n\n[[actors]]\ntype = \"crane\"\ncount = 3\nequipment = true\nsets = [\"quay\"]\n\n[[endpoint]]\nname = \"hoist\"\neach = \"crane\"\n";
const RULES: &str = "[[synchronizer]]\nname = \"brake\"\nscope = [\"crane\"]\ntrips = [{ message = \"stop\", resume = \"resume\" }]\n";

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let desk = ActorDef::<Desk>::default()
        .handles::<Note>()
        .handles::<Job>()
        .handles::<Dump>()
        .handles::<Echo>()
        .handles::<Ping>()
        .handles::<Delegate>()
        .handles::<JobFor>()
        .handles::<Open>();
    let crane = ActorDef::<Crane>::default()
        .handles::<Move>()
        .handles::<Dump>()
        .handles_safety::<Stop>()
        .handles_safety::<Resume>();
    let visit = ActorDef::<Visit>::spawned().handles::<Ping>();
    tidegate::main(
        App::new()
            .actor(desk)
            .actor(crane)
            .actor(visit)
            .command::<Notes>()
            .command::<Done>()
            .starter(ENTRIES, RULES),
    )
}
