//! Cranes with two stops and one resume, whose latches know which stops each resume was decided after.

use serde::{Deserialize, Serialize};
use tidegate::{ClusterFile, Deployment, NodeId, Span, prelude::*, testing::Simulation};

use crate::site::{control, node, synchronizer};

const ENTRIES: &str = "
    actors = [{ type = 'crane', count = 3, equipment = true }]
    endpoint = [{ name = 'motor', each = 'crane' }]
    set = [{ name = 'pair', members = ['crane/1', 'crane/2'] },
           { name = 'berth', members = ['crane/2'], may_join = ['crane/2'] }]";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Crane {
    /// The outcomes of its sends and timers that failed.
    pub(crate) failures: Vec<Outcome>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Latch {
    /// The zone of each stop that it has had, of either kind.
    pub(crate) stops: Vec<u32>,
    /// Each resume that has run, with the number of stops before its turn.
    pub(crate) resumes: Vec<(Resume, usize)>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Stop {
    pub(crate) zone: u32,
}
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Halt {
    pub(crate) zone: u32,
}
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Resume {
    pub(crate) zone: u32,
    /// How many stops the crane had had when this was decided.
    pub(crate) knew: usize,
    pub(crate) number: u32,
}
/// Sets a timer for this resume, to ring after so many milliseconds.
#[derive(Serialize, Deserialize)]
struct Plan(Resume, u64);
#[derive(Serialize, Deserialize)]
pub(crate) struct Drive {
    pub(crate) zone: u32,
}
/// An ordinary message that rules may take for an `until`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Clear {
    pub(crate) zone: u32,
}
/// A safety message that has its crane send `crane/2` an ordinary message, or with `true` a safety message.
#[derive(Serialize, Deserialize)]
pub(crate) struct Beat(pub(crate) bool);
#[derive(Serialize, Deserialize)]
pub(crate) struct Alive;
/// A turn of 100 ms that sends `crane/2` a stop, through this set if one is named, and then a [`Drive`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Hazard(pub(crate) Option<String>);
/// Sets a timer for a [`Clear`].
#[derive(Serialize, Deserialize)]
pub(crate) struct ClearSoon;
messages!(
    ClearSoon = "clear_soon",
    Stop = "stop",
    Halt = "halt",
    Resume = "resume",
    Plan = "plan",
    Drive = "drive",
    Clear = "clear",
    Beat = "beat",
    Alive = "alive",
    Hazard = "hazard"
);

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = Latch;

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        self.failures.push(report.outcome);
        Ok(())
    }
}

impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(latch: &mut Latch, Stop { zone }: Stop, _: &mut SafetyContext) -> Handled {
        latch.stops.push(zone);
        Ok(())
    }
}

impl HandleSafety<Halt> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(latch: &mut Latch, Halt { zone }: Halt, _: &mut SafetyContext) -> Handled {
        latch.stops.push(zone);
        Ok(())
    }
}

impl HandleSafety<Resume> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(latch: &mut Latch, resume: Resume, _: &mut SafetyContext) -> Handled {
        latch.resumes.push((resume, latch.stops.len()));
        Ok(())
    }
}

impl HandleSafety<Beat> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(_: &mut Latch, Beat(is_safety): Beat, cx: &mut SafetyContext) -> Handled {
        let to = cx.directory().nth::<Self>(2)?;
        match is_safety {
            true => cx.send(to, &Alive, Terms::safety(secs(1))),
            false => cx.send(to, &Clear { zone: 0 }, control(1000)),
        };
        Ok(())
    }
}

impl HandleSafety<Alive> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(_: &mut Latch, _: Alive, _: &mut SafetyContext) -> Handled {
        Ok(())
    }
}

impl Handle<Plan> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, Plan(resume, after): Plan, cx: &mut Context<Self>) -> Handled {
        cx.set_safety_timer::<Self, _>(Timer::after(millis(after)).key(resume.number), &resume);
        Ok(())
    }
}

impl Handle<Hazard> for Crane {
    const BUDGET: Duration = millis(100);
    fn handle(&mut self, Hazard(set): Hazard, cx: &mut Context<Self>) -> Handled {
        let (to, terms) = (cx.directory().nth::<Self>(2)?, Terms::safety(secs(1)));
        cx.spend(millis(100));
        match set {
            Some(set) => _ = cx.broadcast(cx.directory().set(&set)?, &Stop::default(), terms),
            None => _ = cx.send(to, &Stop::default(), terms),
        }
        cx.send(to, &Drive { zone: 0 }, control(1000));
        Ok(())
    }
}

impl Handle<ClearSoon> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: ClearSoon, cx: &mut Context<Self>) -> Handled {
        cx.set_timer(Timer::after(millis(100)), &Clear { zone: 0 });
        Ok(())
    }
}

impl Handle<Drive> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: Drive, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl Handle<Clear> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: Clear, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

fn app() -> App {
    let crane = ActorDef::<Crane>::default().handles::<Plan>().handles::<Hazard>().handles::<ClearSoon>();
    let crane = crane.handles::<Drive>().handles::<Clear>().handles_safety::<Beat>();
    let crane = crane.handles_safety::<Stop>().handles_safety::<Halt>().handles_safety::<Resume>();
    App::new().actor(crane.handles_safety::<Alive>())
}

/// A file with these rules for every crane, in which `halt` is a stop too.
pub(crate) fn file(rules: &str) -> String {
    let rules = if rules.trim().is_empty() { String::new() } else { synchronizer("quay", "crane", rules) };
    format!("stops = ['halt']\n{rules}")
}

pub(crate) struct Quay {
    pub(crate) sim: Simulation,
    pub(crate) cranes: [Addr<Crane>; 3],
    planned: u32,
}

impl Quay {
    pub(crate) fn under(file: &str) -> Self {
        let mut sim = Simulation::new(&app(), ENTRIES, file).unwrap();
        sim.run_for(millis(200));
        let cranes = [0, 1, 2].map(|number| sim.find(&format!("crane/{number}")));
        Self { sim, cranes, planned: 0 }
    }

    /// That of `crane/0`, which the next two are for as well.
    pub(crate) fn latch(&mut self) -> Latch {
        self.sim.latch(self.cranes[0])
    }

    pub(crate) fn plan_resume(&mut self, zone: u32, after: u64) -> Resume {
        self.planned += 1;
        let resume = Resume { zone, knew: self.latch().stops.len(), number: self.planned };
        assert!(self.sim.deliver(self.cranes[0], &Plan(resume, after), control(2000)).is_delivered());
        resume
    }

    pub(crate) fn stop(&mut self, kind: &str, zone: u32) {
        let (to, terms) = (self.cranes[0], Terms::safety(secs(2)));
        let report = match kind {
            "stop" => self.sim.deliver(to, &Stop { zone }, terms),
            _ => self.sim.deliver(to, &Halt { zone }, terms),
        };
        assert!(report.is_delivered(), "{report:?}");
    }

    /// Restarts all nodes under another file.
    pub(crate) fn edit(&mut self, file: &str) {
        let nodes = (0..3).map(|n| format!("{{ name = 'node-{n}', address = '127.0.0.1:{}' }},", 1 + 3 * n));
        let entries = format!("node = [{}]\n{ENTRIES}", nodes.collect::<String>());
        let layout = ClusterFile::parse("c.toml", &entries).unwrap().layout;
        self.sim.world().set_rules(Deployment::new(layout, &app(), file).unwrap().rules().as_ref().clone());
        (0..3).for_each(|number| self.sim.world().kill(node(number)));
        self.restart();
    }

    pub(crate) fn black_out(&mut self, lasts: Duration) {
        (0..3).for_each(|number| self.sim.world().cut_power(NodeId(number)));
        self.sim.run_for(lasts);
        self.restart();
    }

    fn restart(&mut self) {
        (0..3).for_each(|number| self.sim.world().restart(NodeId(number)));
        assert!(self.sim.world().settle(Span::secs(30)));
    }
}
