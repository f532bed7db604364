//! The terminal on a simulated cluster: every kind of traffic, and runtimes broken on purpose.

use std::{cell::RefCell, collections::BTreeSet, fs, rc::Rc, sync::Arc};

use keelhaven::{Phase, Terminal};
use tidegate::{
    ActorId, Deployment, Grant, Session, Span,
    proto::{ActorType, Client, HandlerSpec, Input, Instant, Kind, Live, NodeId, Part, Peer, Program, Turn},
};
use tidegate_check::{Author, Event, MemorySink, Packed, Run, Verdict, Violation, check};
use tidegate_scenario::Scenario;
use tidegate_sim::{Setup, TrueClock, World};

const PATIENCE: Span = Span::secs(30);

const EVERY_KIND: &str = r#"
name = "every-kind"
seed = 5
warmup = "300ms"
duration = "2s"
cluster = { nodes = 6 }
terminal = { zones = 2, carriers = 12, cranes = 4, planners = 12, planner_state_bytes = 5000 }
clocks = { drift_ppm = 50 }
traffic = [
  { name = "stop", kind = "stop", from = "client", rate = 20, local = 0.5, priority = "safety", deadline = "20ms", work = "2us" },
  { name = "all-stop", kind = "stop", from = "client", rate = 5, zones = 2, priority = "safety", deadline = "20ms" },
  { name = "node-stop", kind = "stop", from = "crane", rate = 5, target_node = 4, priority = "safety", deadline = "20ms" },
  { name = "position", kind = "message", from = "carrier", to = "planner", rate = 600, arrival = "periodic", zipf = 1.0, priority = "control", deadline = "100ms", bytes = 0 },
  { name = "plans", kind = "message", from = "planner", to = "planner", rate = 100, arrival = "burst", burst = 5, priority = "bulk", deadline = "1s", bytes = [64, 100000], work = "100us" },
  { name = "later", kind = "message", from = "client", to = "equipment", rate = 100, priority = "normal", release = "30ms", deadline = "100ms", start = "500ms", stop = "1s" },
  { name = "lift", kind = "lift", from = "client", rate = 20, local = 1.0, priority = "control", deadline = "100ms", fresh = "150ms", gap = ["-10ms", "180ms"], unconfirmed = 0.1 },
  { name = "quick-lift", kind = "lift", from = "planner", rate = 20, priority = "control", deadline = "50ms", fresh = "60ms", gap = ["0ms", "100ms"] },
  { name = "group", kind = "group", from = "client", to = "equipment", rate = 5, members = 8, span = 5, priority = "normal", release = "40ms", deadline = "200ms" },
  { name = "sequence", kind = "sequence", from = "planner", to = "carrier", rate = 5, members = 3, priority = "control", release = "40ms", deadline = "200ms" },
]
"#;

/// A way to break the runtime, from between it and the actors.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    IgnoresRules,
    RunsTwice,
    SkipsMessages,
    HidesReports,
    /// Saves each latch as it was when it was loaded.
    ForgetsStops,
    /// Its clocks run at a hundredth of the true rate.
    SlowClocks,
}

struct Flawed<T>(T, Flaw);

impl Program for Flawed<Arc<dyn Program>> {
    fn handler(&self, actor_type: ActorType, kind: Kind) -> Option<HandlerSpec> {
        self.0.handler(actor_type, kind)
    }

    fn field(&self, kind: Kind, field: &str, payload: &[u8]) -> Option<String> {
        self.0.field(kind, field, payload)
    }

    fn load(&self, actor: ActorId, of: ActorType, part: Part, saved: &[u8]) -> Result<Box<dyn Live>, String> {
        let live = self.0.load(actor, of, part, saved)?;
        let mut first_state = Vec::new();
        live.save(&mut first_state)?;
        let frozen = (self.1 == Flaw::ForgetsStops && part == Part::Latch).then_some(first_state);
        Ok(Box::new(Flawed((live, frozen), self.1)))
    }
}

impl Live for Flawed<(Box<dyn Live>, Option<Vec<u8>>)> {
    fn run(&mut self, input: Input<'_>, turn: &mut Turn<'_>) -> Result<(), String> {
        let Self((live, _), flaw) = self;
        match (*flaw, &input) {
            (Flaw::RunsTwice, &Input::Message { from, kind, payload }) => {
                live.run(Input::Message { from, kind, payload }, turn)?;
            }
            (Flaw::SkipsMessages, Input::Message { payload, .. }) if payload.len() > 1000 => return Ok(()),
            (Flaw::HidesReports, Input::Report(_)) => return Ok(()),
            _ => {}
        }
        live.run(input, turn)
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        match &self.0 {
            (_, Some(frozen)) => out.extend(frozen),
            (live, None) => live.save(out)?,
        }
        Ok(())
    }
}

fn terminal(scenario: &Scenario, clock: keelhaven::TrueClock, sink: Arc<MemorySink>) -> Terminal {
    Terminal::new(scenario, |node| ([127, 0, 0, 1], 1024 + 3 * node as u16).into(), clock, sink).unwrap()
}

fn drill(flaw: Flaw) -> Verdict {
    let scenario = Scenario::parse("every-kind.toml", EVERY_KIND).unwrap();
    let (true_clock, sink) = (TrueClock::default(), Arc::<MemorySink>::default());
    let (clock, rate) = (true_clock.clone(), if flaw == Flaw::SlowClocks { 100 } else { 1 });
    let terminal = terminal(&scenario, Arc::new(move || clock.now().0 * rate), sink.clone());
    let rules = if flaw == Flaw::IgnoresRules { String::new() } else { terminal.rules() };
    let deployment = Deployment::new(terminal.layout().clone(), &terminal.app(), &rules).unwrap();
    let program = Arc::new(Flawed(deployment.program().clone(), flaw));
    let setup = Setup::new(scenario.seed, terminal.layout().cluster().clone(), program);
    let mut world = World::new(Setup { rules: deployment.rules().clone(), true_clock, ..setup });

    let loads = [0, 1].map(|zone| Rc::new(RefCell::new(terminal.client(zone))));
    let clients = loads.clone().map(|load| {
        let directory = terminal.layout().directory().clone();
        world.add_driven_client(Grant::everything(), move |client: &mut Client, now: Instant| {
            now + (load.borrow_mut().poll(&mut Session::new(client, &directory, now)) - now) / rate
        })
    });
    let all_are = |phase| loads.iter().all(|load| load.borrow().phase() == phase);
    assert!(world.run_until(PATIENCE, |_| all_are(Phase::Ready)));
    let epoch = world.now() + Span::millis(200);
    for (&client, load) in clients.iter().zip(&loads) {
        world.with_client(client, |_, _| load.borrow_mut().begin(epoch.0 * rate));
    }
    world.run_to(epoch + Span(terminal.plan().drained()));

    // What counts is what the disks hold.
    world.nodes().for_each(|node| world.kill(Peer::Node(node)));
    world.nodes().for_each(|node: NodeId| world.restart(node));
    for (&client, load) in clients.iter().zip(&loads) {
        world.with_client(client, |_, _| load.borrow_mut().collect());
    }
    assert!(world.run_until(PATIENCE, |_| all_are(Phase::Done)));
    let records = sink.take();
    assert_last_answers_follow_first(terminal.plan().roster.actors().len() / 2, &records);
    check(terminal.plan(), &Run { epoch: epoch.0 * rate, faults: Vec::new() }, &[&records])
}

/// Only then do the last answers cover the turns that a zone took while it was being asked.
fn assert_last_answers_follow_first(zone_actors: usize, records: &[Packed]) {
    let answers = records.iter().filter_map(Packed::unpack).filter_map(|record| match record.event {
        Event::Head { actor, .. } if record.author == Author::Client(0) => Some(actor),
        _ => None,
    });
    let answers = Vec::from_iter(answers);
    let rounds = Vec::from_iter(answers.chunks(zone_actors).map(BTreeSet::from_iter));
    assert_eq!((rounds.len(), rounds[0].len()), (2, zone_actors));
    assert_eq!(rounds[0], rounds[1]);
}

fn broken(verdict: &Verdict) -> Vec<Violation> {
    verdict.examples.keys().copied().collect()
}

#[test]
fn every_kind_of_traffic_is_sent_delivered_and_still_there_after_a_blackout() {
    let verdict = drill(Flaw::None);
    assert!(verdict.promises_kept(), "{:#?}", verdict.examples);
    assert_eq!(verdict.excused_reports, 0);
    for (name, it) in &verdict.traffic {
        assert!(
            it.valid > 0 && it.on_time * 10 >= it.valid * 9,
            "{name}: {} of {}, {:?}",
            it.on_time,
            it.valid,
            it.reasons
        );
        if it.kind == "lift" {
            assert!(
                it.handed_over >= it.on_time && it.reasons["missed: constraint"] > 0,
                "{name}: {:?}",
                it.reasons
            );
        }
    }
}

#[test]
fn a_runtime_that_ignores_rules_is_caught() {
    assert_eq!(broken(&drill(Flaw::IgnoresRules)), [Violation::Constraint]);
}

#[test]
fn a_runtime_that_runs_messages_twice_is_caught() {
    assert!(broken(&drill(Flaw::RunsTwice)).contains(&Violation::Duplicate));
}

#[test]
fn a_runtime_that_skips_messages_is_caught() {
    let broken = broken(&drill(Flaw::SkipsMessages));
    assert!(broken.contains(&Violation::SilentLoss), "{broken:?}");
}

#[test]
fn a_runtime_that_hides_reports_is_caught() {
    assert_eq!(broken(&drill(Flaw::HidesReports)), [Violation::SilentLoss, Violation::LateReport]);
}

#[test]
fn a_runtime_that_does_not_save_state_is_caught() {
    // Cranes raise stops from their latches, so they are also told of sends that they have forgotten.
    assert_eq!(broken(&drill(Flaw::ForgetsStops)), [Violation::FalseOutcome, Violation::LostState]);
}

#[test]
fn a_runtime_whose_clocks_are_wrong_is_caught() {
    assert!(broken(&drill(Flaw::SlowClocks)).contains(&Violation::Late));
}

#[test]
fn every_shipped_scenario_deploys_with_each_actor_where_the_checker_expects_it() {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    let paths: Vec<_> =
        files.map(|file| file.unwrap().path()).filter(|it| it.extension() == Some("toml".as_ref())).collect();
    assert!(!paths.is_empty());
    for path in paths {
        let scenario = Scenario::load(&path).unwrap();
        let terminal = terminal(&scenario, Arc::new(|| 0), Arc::default());
        let (layout, roster) = (terminal.layout(), &terminal.plan().roster);
        Deployment::new(layout.clone(), &terminal.app(), &terminal.rules()).unwrap();
        for actor in roster.actors() {
            let shard = layout.directory().actor(&roster.name(actor)).unwrap().shard;
            let members = layout.cluster().shard(shard).unwrap().members;
            assert_eq!(members[0], NodeId(roster.home(actor)));
            assert!(members.iter().all(|node| scenario.zone_of(node.0) == roster.zone(actor)));
        }
    }
}

#[test]
fn states_have_about_the_size_that_the_scenario_asks_for() {
    let terminal = terminal(&Scenario::parse("it.toml", EVERY_KIND).unwrap(), Arc::new(|| 0), Arc::default());
    let (layout, program) = (terminal.layout(), terminal.app().program(terminal.layout()).unwrap());
    for (name, bytes) in [("carrier/0", 256), ("crane/0", 256), ("planner/0", 5000)] {
        let id = layout.directory().actor(name).unwrap();
        let actor_type = layout.cluster().shard(id.shard).unwrap().actors[id.slot as usize].actor_type;
        let mut saved = Vec::new();
        program.load(id, actor_type, Part::Body, &[]).unwrap().save(&mut saved).unwrap();
        assert!((bytes - 16..=bytes).contains(&saved.len()), "{name}: {}", saved.len());
    }
}

#[test]
fn the_checker_knows_which_nodes_hold_each_shard() {
    for (nodes, placement) in (6..24).flat_map(|nodes| [(nodes, "triples"), (nodes, "ring")]) {
        let text = EVERY_KIND.replace("nodes = 6", &format!("nodes = {nodes}, placement = '{placement}'"));
        let scenario = Scenario::parse("test", &text.replace("planners = 12", "planners = 24")).unwrap();
        let address = |node: u32| ([127, 0, 0, 1], 1024 + 3 * node as u16).into();
        for shard in &keelhaven::layout(&scenario, address).unwrap().cluster().shards {
            let members = shard.members.map(|node| node.0);
            assert_eq!(members, scenario.replicas_of(members[0]), "{nodes} {placement}");
        }
    }
}
