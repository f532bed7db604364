//! A node binary on the public API. A `cell` keeps the id of every `add` that it has run.
//! Features: `v2` migrates the state and the latch; `more` only gives `desk` a handler for `lift`.
use serde::{Deserialize, Serialize};
use tidegate::prelude::*;
use tidegate::{Group, Report, Timer};

#[derive(Serialize, Deserialize)]
struct Add {
    id: u64,
}
#[derive(Serialize, Deserialize)]
struct Fwd {
    id: u64,
    to: String,
    release_ms: u64,
    within_ms: u64,
}
#[derive(Serialize, Deserialize)]
struct Later {
    id: u64,
    ms: u64,
}
#[derive(Serialize, Deserialize)]
struct Pair {
    id: u64,
    a: String,
    b: String,
    release_ms: u64,
    within_ms: u64,
}
#[derive(Serialize, Deserialize)]
struct Dump;
#[derive(Serialize, Deserialize)]
struct Dumped {
    ids: Vec<u64>,
    reports: Vec<String>,
    stopped: bool,
}
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Resume;
#[derive(Serialize, Deserialize)]
struct Lift {
    key: String,
    id: u64,
}
#[derive(Serialize, Deserialize)]
struct Locked {
    key: String,
}
#[derive(Serialize, Deserialize)]
struct Enter {
    key: String,
}
#[derive(Serialize, Deserialize)]
struct Leave {
    key: String,
}
#[derive(Serialize, Deserialize)]
struct Cross {
    join: String,
    leave: String,
}
#[derive(Serialize, Deserialize)]
struct Alarm;
#[derive(Serialize, Deserialize)]
struct Beat;
#[derive(Serialize, Deserialize)]
struct Raise {
    to: String,
    within_ms: u64,
}
#[derive(Serialize, Deserialize)]
struct Fill {
    count: u64,
}
messages!(
    Add = "add",
    Fwd = "fwd",
    Later = "later",
    Pair = "pair",
    Dump = "dump",
    Dumped = "dumped",
    Stop = "stop",
    Resume = "resume",
    Lift = "lift",
    Locked = "locked",
    Enter = "enter",
    Leave = "leave",
    Cross = "cross",
    Alarm = "alarm",
    Beat = "beat",
    Fill = "fill",
    Raise = "raise"
);

#[cfg(feature = "v2")]
#[derive(Serialize, Deserialize)]
struct CellV1 {
    ids: Vec<u64>,
    reports: Vec<String>,
}
#[derive(Default, Serialize, Deserialize)]
struct Cell {
    #[cfg(feature = "v2")]
    extra: String,
    ids: Vec<u64>,
    reports: Vec<String>,
}
#[cfg(feature = "v2")]
#[derive(Default, Serialize, Deserialize)]
struct BrakeV1 {
    on: bool,
}
#[derive(Default, Serialize, Deserialize)]
struct Brake {
    #[cfg(feature = "v2")]
    slow: bool,
    on: bool,
}
const VERSION: u32 = if cfg!(feature = "v2") { 2 } else { 1 };

impl Actor for Cell {
    const NAME: &str = "cell";
    const VERSION: u32 = VERSION;
    const LATCH_VERSION: u32 = VERSION;
    type Latch = Brake;
    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        let id = report.message::<Add>().map(|it| it.id);
        self.reports.push(format!("{id:?} {:?}", report.outcome).chars().take(120).collect());
        Ok(())
    }
    fn joined(&mut self, _: tidegate::Set, _: &mut Context<Self>) -> Handled {
        self.reports.push("joined".into());
        Ok(())
    }
}

macro_rules! on {
    ($actor:ty, $message:ty, |$me:pat_param, $it:pat_param, $cx:pat_param| $body:block) => {
        impl Handle<$message> for $actor {
            const BUDGET: Duration = micros(100);
            fn handle(&mut self, $it: $message, $cx: &mut Context<Self>) -> Handled {
                let $me = self;
                $body;
                Ok(())
            }
        }
    };
}
fn terms(release: u64, within: u64) -> Terms {
    Terms::control(millis(within)).release(millis(release)).report_success()
}
on!(Cell, Add, |me, it, _| { me.ids.push(it.id) });
on!(Cell, Fwd, |_, it, cx| {
    cx.send(cx.directory().find::<Cell>(&it.to)?, &Add { id: it.id }, terms(it.release_ms, it.within_ms));
});
on!(Cell, Later, |_, it, cx| {
    cx.set_timer(Timer::after(millis(it.ms)).key(it.id as u32), &Add { id: it.id })
});
on!(Cell, Pair, |_, it, cx| {
    let (a, b) = (cx.directory().find::<Cell>(&it.a)?, cx.directory().find::<Cell>(&it.b)?);
    let add = Add { id: it.id };
    cx.send_group(Group::atomic().with(a, &add).with(b, &add), terms(it.release_ms, it.within_ms));
});
on!(Cell, Dump, |me, _, cx| {
    cx.answer(&Dumped { ids: me.ids.clone(), reports: me.reports.clone(), stopped: cx.latch()?.on })?;
});
on!(Cell, Lift, |me, it, cx| {
    if cx.latch()?.on {
        return Err(Failure::new("stopped"));
    }
    me.ids.push(it.id);
    cx.send(cx.own_endpoint("hoist")?, &it, Terms::control(millis(500)));
});
on!(Cell, Raise, |_, it, cx| {
    cx.send(
        cx.directory().find::<Cell>(&it.to)?,
        &Stop,
        Terms::safety(millis(it.within_ms)).report_success(),
    );
});
on!(Cell, Locked, |_, _, _| {});
on!(Cell, Enter, |_, _, _| {});
on!(Cell, Leave, |_, _, _| {});
on!(Cell, Beat, |_, _, _| {});
on!(Cell, Alarm, |me, _, _| { me.reports.push("alarm".into()) });
on!(Cell, Cross, |_, it, cx| {
    if !it.join.is_empty() {
        let set = cx.directory().set(&it.join)?;
        cx.join(set)?;
    }
    if !it.leave.is_empty() {
        let set = cx.directory().set(&it.leave)?;
        cx.leave(set)?;
    }
});

impl HandleSafety<Stop> for Cell {
    const BUDGET: Duration = micros(20);
    fn handle(brake: &mut Brake, stop: Stop, cx: &mut SafetyContext) -> Handled {
        brake.on = true;
        if let Ok(hoist) = cx.own_endpoint("hoist") {
            cx.send(hoist, &stop, Terms::safety(millis(500)));
        }
        Ok(())
    }
}
impl HandleSafety<Resume> for Cell {
    const BUDGET: Duration = micros(20);
    fn handle(brake: &mut Brake, _: Resume, _: &mut SafetyContext) -> Handled {
        brake.on = false;
        Ok(())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Desk {
    ids: Vec<u64>,
}
impl Actor for Desk {
    const NAME: &str = "desk";
    type Latch = ();
}
on!(Desk, Add, |me, it, _| { me.ids.push(it.id) });
on!(Desk, Dump, |me, _, cx| {
    cx.answer(&Dumped { ids: me.ids.clone(), reports: vec![], stopped: false })?;
});
on!(Desk, Lift, |me, it, _| { me.ids.push(it.id) });
on!(Desk, Fill, |me, it, _| { me.ids.extend((0..it.count).map(|n| n.wrapping_mul(0x9e37_79b9_7f4a_7c15))) });
on!(Desk, Locked, |_, _, _| {});

fn main() -> std::process::ExitCode {
    let cell = ActorDef::new(|_| Cell::default())
        .handles::<Add>()
        .handles::<Fwd>()
        .handles::<Later>()
        .handles::<Pair>()
        .handles::<Dump>()
        .handles::<Lift>()
        .handles::<Locked>()
        .handles::<Enter>()
        .handles::<Leave>()
        .handles::<Cross>()
        .handles::<Alarm>()
        .handles::<Beat>()
        .handles::<Raise>()
        .handles_safety::<Stop>()
        .handles_safety::<Resume>();
    #[cfg(feature = "v2")]
    let cell = cell
        .migrate(1, |old: CellV1| Cell { extra: "new".into(), ids: old.ids, reports: old.reports })
        .migrate_latch(1, |old: BrakeV1| Brake { slow: false, on: old.on });
    let desk = ActorDef::new(|_| Desk::default()).handles::<Add>().handles::<Dump>().handles::<Fill>();
    #[cfg(feature = "more")]
    let desk = desk.handles::<Lift>().handles::<Locked>();
    tidegate::main(App::new().actor(cell).actor(desk))
}
