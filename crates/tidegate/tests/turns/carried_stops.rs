//! A trip's stop keeps its sender, fields, scope and time on whichever way it comes, and comes however late.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidegate::{
    Address, ClusterFile, Deployment, Directory, Grant, NodeId, Reason, Session, Signal,
    prelude::*,
    proto::{ClientId, Peer},
    testing::Simulation,
};
use tidegate_sim::{Conditions, Impairment};

#[derive(Default, Serialize, Deserialize)]
struct Rig {
    /// How many of its sends were.
    superseded: u32,
    spawned: Option<Addr<Rig>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Latch {
    is_stopped: bool,
    is_lowered: bool,
    /// The field of each stop.
    stops: Vec<String>,
}

#[derive(Serialize, Deserialize)]
enum Do {
    Join,
    /// Works for this many milliseconds, and then stops rig 3.
    StopAfterWork(u64),
    /// Has its timer's handler resume this rig or set in a second.
    PlanResume(String),
    Resume(String),
    Arm,
    Spawn,
    Leave,
}
#[derive(Serialize, Deserialize)]
struct Drive;
#[derive(Serialize, Deserialize)]
struct Lower;
#[derive(Serialize, Deserialize)]
struct Stop {
    by: String,
}
#[derive(Serialize, Deserialize)]
struct Resume {
    by: String,
}
messages!(Do = "do", Drive = "drive", Lower = "lower", Stop = "stop", Resume = "resume");

impl Actor for Rig {
    const NAME: &str = "rig";
    type Latch = Latch;

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        self.superseded += u32::from(report.outcome == Outcome::Missed(Reason::Superseded));
        Ok(())
    }
}

impl Handle<Do> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, step: Do, cx: &mut Context<Self>) -> Handled {
        match step {
            Do::Join => cx.join(cx.directory().set("yard")?)?,
            Do::StopAfterWork(work) => {
                cx.spend(millis(work));
                cx.send(Address::Actor(cx.directory().actor("rig/3")?), &stop("rig"), urgent());
            }
            Do::PlanResume(to) => cx.set_timer(Timer::after(secs(1)), &Do::Resume(to)),
            Do::Resume(to) => match cx.directory().set(&to) {
                Ok(set) => _ = cx.broadcast(set, &resume("rig"), Terms::safety(secs(1))),
                Err(_) => {
                    _ = cx.send(
                        Address::Actor(cx.directory().actor(&to)?),
                        &resume("rig"),
                        Terms::safety(secs(1)),
                    )
                }
            },
            Do::Leave => cx.leave(cx.directory().set("yard")?)?,
            Do::Arm => {}
            Do::Spawn => self.spawned = Some(cx.spawn(&Self::default())?),
        }
        Ok(())
    }
}

impl Handle<Drive> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Drive, cx: &mut Context<Self>) -> Handled {
        if !cx.latch()?.is_stopped {
            cx.send(cx.own_endpoint("motor")?, &Drive, Terms::control(millis(100)));
        }
        Ok(())
    }
}

impl HandleSafety<Stop> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(latch: &mut Latch, Stop { by }: Stop, _: &mut SafetyContext) -> Handled {
        latch.is_stopped = true;
        latch.stops.push(by);
        Ok(())
    }
}

impl HandleSafety<Lower> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(latch: &mut Latch, _: Lower, _: &mut SafetyContext) -> Handled {
        latch.is_lowered = true;
        Ok(())
    }
}

impl HandleSafety<Resume> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(latch: &mut Latch, _: Resume, _: &mut SafetyContext) -> Handled {
        *latch = Latch::default();
        Ok(())
    }
}

fn stop(by: &str) -> Stop {
    Stop { by: by.into() }
}

fn resume(by: &str) -> Resume {
    Resume { by: by.into() }
}

fn urgent() -> Terms {
    Terms::safety(millis(20))
}

fn node(number: u32) -> Peer {
    Peer::Node(NodeId(number))
}

fn trip(scope: &str, default: &str) -> String {
    format!(
        "[[synchronizer]]\nname = '{default}'\nscope = ['{scope}']
         trips = [{{ message = 'stop', default = {{ by = '{default}' }}, resume = 'resume' }}]\n"
    )
}

fn plain() -> String {
    trip("rig", "default")
}

fn paired(scope: &str, by: &str) -> String {
    let interlock = "interlock = [{ message = 'drive', after = 'stop', until = 'resume'";
    format!("{}{interlock}, paired_by = '{by}' }}]\n", trip(scope, "default"))
}

/// Rig `n` is led from node `n`. Nodes 0 to 2 are one zone, and 3 to 5 another. Rigs 0 and 3 are in the dynamic `yard`,
/// and rigs 3 and 4 in the fixed `quay` and `berth`.
struct Port {
    sim: Simulation,
    buttons: [ClientId; 2],
    directory: Arc<Directory>,
}

impl Port {
    fn new(rules: &str) -> Self {
        Self::in_zones(2, rules)
    }

    /// With one zone there are no fallback nodes.
    fn in_zones(zones: usize, rules: &str) -> Self {
        let each = |text: &dyn Fn(usize) -> String| (0..6).map(text).collect::<String>();
        let node = |n| {
            format!("{{ name = 'n{n}', address = '127.0.0.1:{}', zone = 'z{}' }},", 1 + 3 * n, n / 3 % zones)
        };
        let (nodes, rigs) = (
            each(&node),
            each(&|n| format!("{{ type = 'rig', count = 1, equipment = true, node = 'n{n}' }},")),
        );
        let file = format!(
            "node = [{nodes}]\nactors = [{rigs}]\nendpoint = [{{ name = 'motor', each = 'rig' }}]
             set = [{{ name = 'yard', members = ['rig/0', 'rig/3'], may_join = ['rig'], kept_by = ['rig/0'] }},
                    {{ name = 'quay', members = ['rig/3', 'rig/4'] }}, {{ name = 'berth', members = ['rig/3', 'rig/4'] }}]"
        );
        let rig = ActorDef::<Rig>::default().spawnable().handles::<Do>().handles::<Drive>();
        let app = App::new()
            .actor(rig.handles_safety::<Stop>().handles_safety::<Resume>().handles_safety::<Lower>());
        let layout = ClusterFile::parse("cluster.toml", &file).unwrap().layout;
        let directory = layout.directory().clone();
        let mut sim = Simulation::of(&Deployment::new(layout, &app, rules).unwrap(), 0);
        let key = || Grant { operator: false, ..Grant::everything() };
        let buttons = [0, 1].map(|n| sim.world().add_client_with_key(&format!("button-{n}"), key()));
        sim.run_for(secs(3));
        sim.broadcast(sim.set("yard"), &resume("default"), Terms::safety(secs(1)));
        sim.run_for(secs(1));
        Self { sim, buttons, directory }
    }

    fn rig(&self, number: u32) -> Addr<Rig> {
        self.sim.find(&format!("rig/{number}"))
    }

    /// Sends to a set, or to a single rig.
    fn send(&mut self, button: usize, to: &str, message: &impl Message, terms: Terms) {
        let directory = self.directory.clone();
        self.sim.world().with_client(self.buttons[button], |client, now| {
            let mut session = Session::new(client, &directory, now);
            match directory.set(to) {
                Ok(set) => session.broadcast(set, message, terms).unwrap(),
                Err(_) => session.send(Address::Actor(directory.actor(to).unwrap()), message, terms).unwrap(),
            }
        });
    }

    /// The button's own name is its field.
    fn stop(&mut self, button: usize, to: &str, terms: Terms) {
        self.send(button, to, &stop(&button.to_string()), terms);
    }

    fn resume(&mut self, button: usize, to: &str) {
        self.send(button, to, &resume(&button.to_string()), Terms::safety(millis(100)));
        self.sim.run_for(millis(200));
    }

    fn tell(&mut self, rig: u32, step: Do) {
        assert!(self.sim.deliver(self.rig(rig), &step, Terms::control(secs(5))).is_delivered());
    }

    fn stops(&mut self, rig: u32) -> Vec<String> {
        self.sim.latch(self.rig(rig)).stops
    }

    fn moves(&mut self, rig: u32) -> bool {
        let motor = format!("motor/{rig}");
        self.sim.commands(&motor);
        self.sim.deliver(self.rig(rig), &Drive, Terms::control(millis(100)));
        self.sim.run_for(millis(150));
        !self.sim.commands(&motor).is_empty()
    }

    fn trips(&mut self, rig: u32) -> usize {
        self.sim.brakes(&format!("motor/{rig}")).iter().filter(|it| matches!(it, Signal::Trip(_))).count()
    }

    /// The first button reaches only these nodes.
    fn reach_only(&mut self, nodes: &'static [u32]) -> Impairment {
        let button = Peer::Client(self.buttons[0]);
        self.sim.world().impair_each(move |from, to| match (from, to) {
            (Peer::Node(NodeId(it)), client) | (client, Peer::Node(NodeId(it)))
                if client == button && !nodes.contains(&it) =>
            {
                Conditions::CUT
            }
            _ => Conditions::PERFECT,
        })
    }

    /// This node hears clients, but no other node.
    fn isolate(&mut self, number: u32) -> Impairment {
        self.sim.world().impair_each(move |from, to| match (from, to) {
            (Peer::Node(a), Peer::Node(b)) if (a.0 == number) != (b.0 == number) => Conditions::CUT,
            _ => Conditions::PERFECT,
        })
    }

    /// Rig 3's gateway ends as if it had crashed.
    fn displace_gateway(&mut self) {
        let (directory, motor) = (self.directory.clone(), self.directory.endpoint("motor/3").unwrap());
        self.sim
            .world()
            .with_client(self.buttons[1], |it, now| Session::new(it, &directory, now).attach(motor));
        self.sim.run_for(secs(3));
    }

    fn end_button(&mut self) {
        self.sim.world().kill(Peer::Client(self.buttons[0]));
    }
}

#[test]
fn a_stop_that_only_trips_keeps_its_holder() {
    for (by, to) in ["@sender", "by"].into_iter().flat_map(|by| ["rig/3", "quay", "yard"].map(|to| (by, to)))
    {
        // Through fallback nodes, and through a follower that only the gateway hears.
        for reached in [&[0, 1, 2][..], &[5]] {
            let mut port = Port::new(&paired("rig", by));
            port.stop(1, to, urgent());
            port.sim.run_for(millis(100));
            let cuts = [port.reach_only(reached), port.isolate(if reached == [5] { 5 } else { 9 })];
            port.stop(0, to, urgent());
            port.sim.run_for(millis(500));
            port.resume(1, to);
            assert!(!port.moves(3), "{by} {to} {reached:?}");
            cuts.into_iter().for_each(|cut| port.sim.world().heal(cut));
            port.sim.run_for(secs(3));
            port.resume(0, to);
            port.sim.run_for(secs(3));
            assert!(port.moves(3), "{by} {to} {reached:?}");
        }
    }
}

#[test]
fn a_stop_that_has_had_no_turn_gets_exactly_one_with_its_own_fields() {
    for to in ["rig/3", "quay", "yard"] {
        let mut port = Port::new(&[trip("quay", "quay"), trip("yard", "yard")].concat());
        [3, 4].into_iter().for_each(|it| port.sim.world().pause(node(it)));
        port.stop(0, to, urgent());
        port.sim.run_for(millis(500));
        assert_eq!(port.trips(3), 1);
        [3, 4].into_iter().for_each(|it| port.sim.world().resume(node(it)));
        port.sim.run_for(secs(5));
        assert_eq!(port.stops(3), ["0"], "{to}");
        port.resume(0, to);
        port.sim.run_for(secs(5));
        assert!(port.moves(3), "{to}");
    }
}

#[test]
fn fields_that_are_too_large_for_a_trip_come_with_a_witness_after_the_default_of_their_scope() {
    let (mut port, large) =
        (Port::new(&[trip("quay", "quay"), trip("berth", "berth")].concat()), "x".repeat(4000));
    let cuts = [port.reach_only(&[5]), port.isolate(5)];
    port.send(0, "quay", &stop(&large), urgent());
    port.sim.run_for(millis(500));
    assert_eq!(port.stops(3), ["quay"]);
    port.end_button();
    cuts.into_iter().for_each(|cut| port.sim.world().heal(cut));
    port.sim.run_for(secs(3));
    assert_eq!(port.stops(3), ["quay", &large]);
}

#[test]
fn a_crashed_gateway_leaves_the_default_stop_of_each_fixed_set() {
    let mut port = Port::new(&[trip("quay", "quay"), trip("berth", "berth")].concat());
    port.displace_gateway();
    let mut stops = port.stops(3);
    stops.sort();
    assert_eq!(stops, ["berth", "quay"]);
}

#[test]
fn a_default_stop_closes_a_rule_that_names_the_stops_sender() {
    let rule =
        "interlock = [{ message = 'do', after = { kind = 'stop', from = ['rig/0'] }, until = 'resume' }]";
    let mut port = Port::new(&[&plain(), rule].concat());
    port.displace_gateway();
    assert!(!port.sim.deliver(port.rig(3), &Do::Arm, Terms::control(millis(200))).is_delivered());
    port.resume(0, "rig/3");
    port.tell(3, Do::Arm);
}

const WATCHDOG: &str = "[[synchronizer]]\nname = 'watchdog'\nscope = ['rig/0']
    [[synchronizer.demand]]\nafter = 'do'\nexpect = 'drive'\nwithin = '100ms'
    otherwise = { send = 'stop', with = { by = 'watchdog' }, to = ['SET'], deadline = '20ms' }";

#[test]
fn a_safety_alarm_trips_with_no_quorum() {
    for (set, down) in ["quay", "yard"].into_iter().flat_map(|set| [(set, 3..5), (set, 3..6)]) {
        let mut port = Port::new(&(plain() + &WATCHDOG.replace("SET", set)));
        down.clone().for_each(|it| port.sim.world().pause(node(it)));
        port.tell(0, Do::Arm);
        port.sim.run_for(millis(160));
        assert_eq!(port.trips(3), 1, "{set} {down:?}");
    }
}

#[test]
fn an_alarms_turn_closes_its_trip() {
    let mut port = Port::new(&(plain() + &WATCHDOG.replace("SET", "quay")));
    port.tell(0, Do::Arm);
    port.sim.run_for(secs(2));
    assert_eq!((port.trips(3), port.stops(3)), (1, vec!["watchdog".into()]));
    port.resume(0, "quay");
    assert!(port.moves(3));
}

#[test]
fn an_actors_stop_that_commits_after_its_deadline_still_trips_and_latches() {
    let mut port = Port::new(&plain());
    port.tell(0, Do::StopAfterWork(80));
    port.sim.run_for(millis(30));
    assert_eq!(port.trips(3), 1);
    port.sim.run_for(secs(2));
    assert_eq!(port.stops(3), ["rig"]);

    port.resume(0, "rig/3");
    [1, 2].into_iter().for_each(|it| port.sim.world().pause(node(it)));
    port.sim.send(port.rig(0), &Do::StopAfterWork(0), Terms::control(secs(5)).unbatched());
    port.sim.run_for(millis(100));
    [1, 2].into_iter().for_each(|it| port.sim.world().resume(node(it)));
    port.sim.run_for(secs(2));
    assert_eq!(port.stops(3), ["rig"]);
}

#[test]
fn a_stop_that_reached_nobody_counts_when_its_link_is_back_however_late() {
    for (to, cut_for) in [("rig/3", 1), ("quay", 20), ("yard", 100)] {
        let mut port = Port::new(&plain());
        let cut = port.reach_only(&[]);
        port.stop(0, to, urgent());
        port.sim.run_for(secs(cut_for));
        port.sim.world().heal(cut);
        port.sim.run_for(secs(5));
        assert_eq!(port.stops(3), ["0"], "{to}");
        assert!(!port.moves(3), "{to}");
    }
}

#[test]
fn a_later_resume_has_ended_such_a_stop_and_a_late_resume_never_runs() {
    let mut port = Port::new(&plain());
    let cut = port.reach_only(&[]);
    port.stop(0, "rig/3", urgent());
    port.sim.run_for(secs(1));
    port.sim.deliver(port.rig(3), &resume("0"), urgent());
    port.sim.deliver(port.rig(4), &stop("operator"), urgent());
    port.resume(0, "rig/4");
    port.sim.world().heal(cut);
    port.sim.run_for(secs(5));
    assert_eq!([3, 4].map(|rig| port.moves(rig)), [true, false]);
}

#[test]
fn a_resume_with_other_fields_voids_no_late_stop() {
    for (stopped, resumed) in
        [("rig/3", "rig/3"), ("quay", "quay"), ("rig/3", "quay"), ("yard", "yard"), ("yard", "rig/3")]
    {
        let mut port = Port::new(&plain());
        let cut = port.reach_only(&[]);
        port.stop(0, stopped, urgent());
        port.sim.run_for(millis(500));
        match port.directory.set(resumed) {
            Ok(set) => _ = port.sim.broadcast(set, &resume("another zone"), urgent()),
            Err(_) => _ = port.sim.deliver(port.rig(3), &resume("another zone"), urgent()),
        }
        port.sim.run_for(millis(100));
        port.sim.world().heal(cut);
        port.sim.run_for(secs(3));
        assert_eq!(port.stops(3), ["0"], "{stopped}, {resumed}");
    }
}

#[test]
fn a_stop_that_has_had_its_turn_gets_no_other_whatever_the_fields_of_its_resume() {
    for outage in [1, 70] {
        let mut port = Port::new(&plain());
        let button = Peer::Client(port.buttons[0]);
        let deaf = port
            .sim
            .world()
            .impair_each(move |_, to| if to == button { Conditions::CUT } else { Conditions::PERFECT });
        for by in ["a", "b"] {
            port.send(0, "rig/3", &stop(by), urgent());
        }
        port.sim.run_for(millis(10));
        assert_eq!(port.stops(3), ["a", "b"]);
        let cut = port.reach_only(&[]);
        port.sim.deliver(port.rig(3), &resume("operator"), urgent());
        port.sim.run_for(secs(outage));
        [deaf, cut].into_iter().for_each(|it| port.sim.world().heal(it));
        port.sim.run_for(secs(5));
        assert!(port.moves(3), "{outage}");
    }
}

#[test]
fn a_late_stop_has_its_turn_beside_its_keys_other_stop_while_the_gateway_is_cut_off() {
    let mut port = Port::new(&plain());
    port.displace_gateway();
    port.sim.deliver(port.rig(3), &resume("default"), urgent());
    let twin =
        port.sim.world().add_client_with_key("button-0", Grant { operator: false, ..Grant::everything() });
    port.sim.run_for(secs(1));
    let (cut, gateway) = (port.reach_only(&[]), std::mem::replace(&mut port.buttons[1], twin));
    port.stop(0, "rig/3", urgent());
    port.sim.run_for(millis(100));
    port.stop(1, "rig/3", urgent());
    port.sim.run_for(millis(300));
    port.sim.world().heal(cut);
    port.sim.world().partition([Peer::Client(gateway)]);
    port.sim.run_for(secs(2));
    assert_eq!(port.stops(3), ["1", "0"]);
}

#[test]
fn each_stop_of_a_backlog_has_one_turn() {
    for is_paused in [false, true] {
        let mut port = Port::new(&plain());
        let cut = port.reach_only(if is_paused { &[3, 4, 5] } else { &[] });
        (3..6).filter(|_| is_paused).for_each(|it| port.sim.world().pause(node(it)));
        let sent = Vec::from_iter((10..70).map(|it| it.to_string()));
        for by in &sent {
            port.send(0, "quay", &stop(by), urgent());
            port.sim.run_for(millis(10));
        }
        port.sim.run_for(millis(100));
        (3..6).filter(|_| is_paused).for_each(|it| port.sim.world().resume(node(it)));
        port.sim.world().heal(cut);
        port.sim.run_for(secs(3));
        for rig in [3, 4] {
            let mut had = port.stops(rig);
            had.sort();
            assert_eq!(had, sent, "{is_paused}");
        }
    }
}

#[test]
fn a_spawned_actor_has_a_late_stop_unless_a_later_resume_has_ended_it() {
    for is_resumed in [false, true] {
        let mut port = Port::new(&plain());
        port.tell(3, Do::Spawn);
        let (cart, directory) = (port.sim.state(port.rig(3)).spawned.unwrap(), port.directory.clone());
        let cut = port.reach_only(&[]);
        port.sim.world().with_client(port.buttons[0], |client, now| {
            Session::new(client, &directory, now).send(cart, &stop("0"), urgent()).unwrap()
        });
        port.sim.run_for(secs(1));
        if is_resumed {
            assert!(port.sim.deliver(cart, &resume("0"), urgent()).is_delivered());
        }
        port.sim.world().heal(cut);
        port.sim.run_for(secs(3));
        assert_eq!(port.sim.latch(cart).stops, ["0"][usize::from(is_resumed)..]);
    }
}

#[test]
fn a_button_outlasts_the_only_witness_of_its_stop() {
    let mut port = Port::new(&plain());
    let motor = port.sim.directory().endpoint("motor/3").unwrap();
    port.sim.session(|it| it.detach(motor));
    let cuts = [port.reach_only(&[5]), port.isolate(5)];
    port.stop(0, "yard", urgent());
    port.sim.run_for(millis(1));
    port.sim.world().cut_power(NodeId(5));
    port.sim.run_for(secs(1));
    cuts.into_iter().for_each(|cut| port.sim.world().heal(cut));
    port.sim.run_for(secs(3));
    port.tell(1, Do::Join);
    port.sim.run_for(secs(3));
    assert!(!port.moves(1));
}

#[test]
fn a_fallback_node_brings_a_stop_to_a_member_that_its_sender_does_not_know() {
    let mut port = Port::new(&plain());
    port.reach_only(&[1, 2, 0]);
    // The button's roll runs out meanwhile.
    let cut = port.reach_only(&[]);
    port.tell(4, Do::Join);
    port.sim.run_for(secs(3));
    port.sim.world().heal(cut);
    port.stop(0, "yard", urgent());
    port.sim.run_for(millis(20));
    assert_eq!([4, 5].map(|rig| port.trips(rig)), [1, 0]);
    port.sim.run_for(millis(300));
    assert_eq!(port.stops(4), ["0"]);
}

#[test]
fn an_overdue_stop_latches_though_its_gateway_has_attached_since() {
    for backdate in [secs(3), secs(30)] {
        let mut port = Port::new(&plain());
        let motor = port.sim.directory().endpoint("motor/3").unwrap();
        port.sim.session(|it| it.detach(motor));
        port.sim.run_for(millis(300));
        port.sim.session(|it| it.attach(motor));
        port.sim.run_for(secs(1));
        assert!(port.moves(3));
        port.stop(0, "rig/3", urgent().backdate(backdate));
        port.sim.run_for(millis(10));
        assert_eq!(port.trips(3), 1);
        port.sim.run_for(secs(1));
        assert_eq!(port.stops(3), ["0"]);
    }
}

#[test]
fn a_backdated_stop_brakes_a_zone_that_has_just_gone_down() {
    let mut port = Port::new(&plain());
    (3..6).for_each(|it| port.sim.world().kill(node(it)));
    port.sim.run_for(millis(200));
    port.stop(0, "rig/3", urgent().backdate(secs(1)));
    port.sim.run_for(millis(20));
    assert_eq!(port.trips(3), 1);
}

#[test]
fn a_set_keeps_a_stop_that_is_backdated_to_before_its_resume() {
    let mut port = Port::in_zones(1, &plain());
    port.resume(0, "yard");
    let cuts = [port.reach_only(&[5]), port.isolate(5)];
    ["motor/0", "motor/3"].into_iter().for_each(|name| {
        let motor = port.sim.directory().endpoint(name).unwrap();
        port.sim.session(|it| it.detach(motor));
    });
    port.stop(0, "yard", Terms::safety(secs(1) + millis(20)).backdate(secs(1)));
    port.sim.run_for(millis(15));
    port.end_button();
    cuts.into_iter().for_each(|cut| port.sim.world().heal(cut));
    port.sim.run_for(secs(3));
    port.tell(1, Do::Join);
    port.sim.run_for(secs(3));
    assert!(!port.moves(1));
}

#[test]
fn a_set_gives_a_member_the_stop_that_passed_it_by_if_that_is_backdated_or_repeated() {
    for (backdate, presses) in [(secs(1), 1), (secs(0), 20)] {
        let mut port = Port::in_zones(1, &paired("yard", "@sender"));
        port.resume(0, "yard");
        port.reach_only(&[0, 1, 2]);
        for _ in 0..presses {
            port.stop(0, "yard", Terms::safety(backdate + millis(20)).backdate(backdate));
            port.sim.run_for(millis(1000) / presses);
        }
        assert_eq!(port.stops(3).first().map(String::as_str), Some("0"), "{presses}");
    }
}

#[test]
fn a_timer_that_was_set_before_a_stop_sends_no_resume_that_undoes_it() {
    for (planner, to) in [(3, "rig/3"), (0, "rig/3"), (0, "quay"), (0, "yard")] {
        let mut port = Port::new(&plain());
        port.tell(planner, Do::PlanResume(to.into()));
        port.sim.broadcast(port.sim.set(if to == "yard" { to } else { "quay" }), &stop("operator"), urgent());
        port.sim.run_for(secs(2));
        assert!(!port.moves(3), "{planner} {to}");
        assert!(port.sim.state(port.rig(planner)).superseded > 0);
        port.tell(planner, Do::PlanResume(to.into()));
        port.sim.run_for(secs(2));
        assert!(port.moves(3), "{planner} {to}");
    }
}

/// A move that waits for 4 s.
fn job() -> Terms {
    Terms::control(secs(6)).release(secs(4))
}

/// Once rig 3 has had the first button's stop and an operator's resume, and the `cuts` heal, how many moves follow?
fn moves_after_late_stop(port: &mut Port, cuts: Vec<Impairment>) -> usize {
    assert_eq!(port.stops(3), ["0"]);
    assert!(port.sim.deliver(port.rig(3), &resume("0"), Terms::safety(secs(1))).is_delivered());
    port.sim.run_for(millis(300));
    port.sim.commands("motor/3");
    cuts.into_iter().for_each(|cut| port.sim.world().heal(cut));
    port.sim.run_for(secs(5));
    let moves = port.sim.commands("motor/3").len();
    assert!(port.moves(3));
    moves
}

fn stop_late(port: &mut Port) {
    port.sim.run_for(millis(300));
    let cut = port.reach_only(&[]);
    port.stop(0, "rig/3", urgent());
    port.sim.run_for(millis(500));
    port.sim.world().heal(cut);
}

#[test]
fn a_late_stop_supersedes_the_jobs_that_its_sender_has_left_waiting() {
    let mut port = Port::new(&plain());
    port.send(0, "rig/3", &Drive, job());
    stop_late(&mut port);
    port.sim.run_for(secs(1));
    assert_eq!(moves_after_late_stop(&mut port, Vec::new()), 0);
}

#[test]
fn a_late_stop_spares_later_jobs_and_those_of_others() {
    let mut port = Port::new(&plain());
    port.send(1, "rig/3", &Drive, job());
    let cut = port.reach_only(&[]);
    port.stop(0, "rig/3", urgent());
    port.sim.run_for(millis(500));
    port.send(0, "rig/3", &Drive, job());
    port.sim.world().heal(cut);
    port.sim.run_for(secs(1));
    assert_eq!(moves_after_late_stop(&mut port, Vec::new()), 2);
}

#[test]
fn a_late_stop_supersedes_the_jobs_of_its_keys_earlier_run() {
    let mut port = Port::new(&plain());
    let (directory, rig) = (port.directory.clone(), port.rig(3));
    let earlier =
        port.sim.world().add_client_with_key("button-0", Grant { operator: false, ..Grant::everything() });
    port.sim.run_for(secs(1));
    port.sim.world().with_client(earlier, |client, now| {
        Session::new(client, &directory, now).send_with_id("job", rig, &Drive, job()).unwrap()
    });
    stop_late(&mut port);
    port.sim.run_for(secs(1));
    assert_eq!(moves_after_late_stop(&mut port, Vec::new()), 0);
}

#[test]
fn a_late_stop_supersedes_an_earlier_job_that_arrives_after_its_replay() {
    let mut port = Port::new(&plain());
    let cuts = vec![port.reach_only(&[5]), port.isolate(5)];
    port.send(0, "rig/3", &Drive, job());
    port.sim.run_for(millis(100));
    port.stop(0, "rig/3", urgent());
    port.sim.run_for(secs(1));
    assert_eq!(moves_after_late_stop(&mut port, cuts), 0, "the job followed the stop");
}

#[test]
fn a_member_that_leaves_between_a_late_stop_and_its_repeats_keeps_the_stop() {
    for repeats in 1..=3 {
        let mut port = Port::new(&plain());
        let cut = port.reach_only(&[]);
        port.stop(0, "yard", urgent());
        port.sim.run_for(millis(400));
        port.tell(3, Do::Leave);
        for _ in 0..repeats {
            port.sim.run_for(millis(500));
            port.stop(0, "yard", urgent());
        }
        port.sim.run_for(millis(500));
        port.sim.world().heal(cut);
        port.sim.run_for(secs(3));
        assert_eq!(port.stops(3), ["0"], "{repeats}");
        assert!(!port.moves(3), "{repeats}");
    }
}

#[test]
fn a_witness_fences_off_each_sender_of_like_stops() {
    let mut port = Port::new(&plain());
    let (directory, rig, button) = (port.directory.clone(), port.rig(3), port.buttons[0]);
    for sender in [1, 2] {
        port.sim.world().with_client(button, |client, now| {
            Session::new(client, &directory, now).sender(sender).send(rig, &Drive, job()).unwrap()
        });
    }
    port.sim.run_for(millis(100));
    let motor = directory.endpoint("motor/3").unwrap();
    port.sim.session(|it| it.detach(motor));
    port.sim.run_for(millis(100));
    let cuts = [port.reach_only(&[5]), port.isolate(5)];
    for sender in [1, 2] {
        port.sim.world().with_client(button, |client, now| {
            Session::new(client, &directory, now).sender(sender).send(rig, &stop("0"), urgent()).unwrap()
        });
        port.sim.run_for(millis(50));
    }
    port.end_button();
    cuts.into_iter().for_each(|cut| port.sim.world().heal(cut));
    port.sim.session(|it| it.attach(motor));
    port.sim.run_for(secs(1));
    assert_eq!(moves_after_late_stop(&mut port, Vec::new()), 0);
}

/// While the first button's stops are late, it stops the yard, an operator resumes that, and it stops it again. Rig 3 then
/// leaves, and the button goes on with these fields.
fn leave_between_late_stops(port: &mut Port, repeats: impl Iterator<Item = String>) {
    port.stop(0, "yard", urgent());
    port.sim.run_for(millis(300));
    port.sim.broadcast(port.sim.set("yard"), &resume("0"), Terms::safety(secs(1)));
    port.sim.run_for(millis(300));
    port.stop(0, "yard", urgent());
    port.sim.run_for(millis(300));
    port.tell(3, Do::Leave);
    port.sim.run_for(millis(300));
    for by in repeats {
        port.send(0, "yard", &stop(&by), urgent());
        port.sim.run_for(millis(30));
    }
}

#[test]
fn a_leaver_keeps_a_late_stop_that_lies_between_like_ones() {
    for (repeats, is_varied) in [(1, false), (5, false), (80, true)] {
        let mut port = Port::new(&plain());
        let cut = port.reach_only(&[]);
        leave_between_late_stops(&mut port, (1..=repeats).map(|it| (it * u32::from(is_varied)).to_string()));
        port.sim.run_for(millis(100));
        port.sim.world().heal(cut);
        port.sim.run_for(secs(3));
        assert!(!port.moves(3), "{repeats}");
        port.resume(0, "rig/3");
        port.sim.run_for(secs(3));
        assert!(port.moves(3), "{repeats}");
    }
}

#[test]
fn a_leaver_keeps_such_a_stop_that_only_a_witness_has() {
    let mut port = Port::in_zones(1, &plain());
    let motor = port.directory.endpoint("motor/3").unwrap();
    port.sim.session(|it| it.detach(motor));
    let cuts = [port.reach_only(&[5]), port.isolate(5)];
    leave_between_late_stops(&mut port, (0..3).map(|_| "0".into()));
    port.end_button();
    cuts.into_iter().for_each(|cut| port.sim.world().heal(cut));
    port.sim.run_for(secs(3));
    assert_eq!(port.stops(3), ["0"]);
}

#[test]
fn late_stops_spare_a_machine_that_had_left_before_the_first() {
    let mut port = Port::new(&plain());
    let cut = port.reach_only(&[]);
    port.tell(3, Do::Leave);
    for _ in 0..3 {
        port.sim.run_for(millis(300));
        port.stop(0, "yard", urgent());
    }
    port.sim.run_for(millis(300));
    port.sim.world().heal(cut);
    port.sim.run_for(secs(3));
    assert_eq!([0, 3].map(|rig| port.moves(rig)), [false, true]);
}

#[test]
fn a_lone_replica_trips_for_a_late_stop_though_another_button_has_resumed_since() {
    let mut port = Port::in_zones(1, &plain());
    let cut = port.reach_only(&[]);
    port.stop(0, "rig/3", urgent());
    port.sim.run_for(millis(300));
    port.resume(1, "rig/3");
    port.isolate(5);
    port.reach_only(&[5]);
    port.sim.world().heal(cut);
    port.sim.run_for(secs(3));
    assert!(!port.moves(3));
}

#[test]
fn a_sender_keeps_as_many_different_stops_if_it_repeats_each() {
    let mut port = Port::new(&plain());
    let cut = port.reach_only(&[]);
    for by in (0..60).chain(0..60) {
        port.send(0, "yard", &stop(&by.to_string()), urgent());
        port.sim.run_for(millis(5));
    }
    port.sim.run_for(millis(100));
    port.sim.world().heal(cut);
    port.sim.run_for(secs(4));
    assert_eq!(std::collections::BTreeSet::from_iter(port.stops(3)).len(), 60);
}

/// The button is cut off as it hears of the refusal, but for the moment in which it sends its next safety message.
#[test]
fn witnesses_keep_a_refused_stop_whose_sender_has_moved_on() {
    for wait in (0..5000).step_by(500) {
        let mut port = Port::in_zones(1, &plain());
        let motor = port.directory.endpoint("motor/3").unwrap();
        port.sim.session(|it| it.detach(motor));
        port.sim.run_for(millis(100));
        let button = Peer::Client(port.buttons[0]);
        let send = |port: &mut Port, to, terms| {
            port.stop(0, to, terms);
            port.sim.run_for(micros(50));
            port.sim.world().impair_each(
                move |from, _| if from == button { Conditions::CUT } else { Conditions::PERFECT },
            )
        };
        port.stop(0, "rig/3", urgent());
        port.sim.run_for(millis(100));
        port.resume(0, "rig/3");
        port.sim.run_for(micros(wait));
        let cut = send(&mut port, "rig/3", urgent().backdate(millis(60)));
        port.sim.run_for(millis(2));
        port.sim.world().heal(cut);
        port.send(0, "rig/3", &resume("0"), urgent().backdate(millis(60)));
        port.sim.run_for(micros(500));
        port.end_button();
        port.sim.run_for(secs(1));
        assert_eq!(port.stops(3), ["0"], "{wait}");
    }
}

#[test]
fn a_job_that_a_late_stop_has_superseded_holds_up_no_later_one() {
    let mut port = Port::new(&plain());
    port.send(0, "rig/3", &Drive, job());
    stop_late(&mut port);
    port.sim.run_for(secs(1));
    port.resume(0, "rig/3");
    port.sim.commands("motor/3");
    port.send(0, "rig/3", &Drive, Terms::control(millis(300)));
    port.sim.run_for(millis(400));
    assert_eq!(port.sim.commands("motor/3").len(), 1);
}

#[test]
fn one_stop_from_many_senders_pushes_no_other_out_of_a_witness() {
    let mut port = Port::in_zones(1, &plain());
    let (directory, rig, button) = (port.directory.clone(), port.rig(3), port.buttons[0]);
    port.sim.session(|it| it.detach(directory.endpoint("motor/3").unwrap()));
    port.sim.run_for(millis(100));
    let cuts = [port.reach_only(&[5]), port.isolate(5)];
    for sender in 0..100 {
        let stop = stop(if sender == 0 { "a" } else { "b" });
        port.sim.world().with_client(button, |client, now| {
            Session::new(client, &directory, now).sender(sender).send(rig, &stop, urgent()).unwrap()
        });
        port.sim.run_for(millis(10));
    }
    port.end_button();
    cuts.into_iter().for_each(|cut| port.sim.world().heal(cut));
    port.sim.run_for(secs(3));
    assert!(port.stops(3).contains(&"a".into()));
}

#[test]
fn a_late_stop_supersedes_its_senders_earlier_safety_message_and_no_later_one() {
    for is_earlier in [true, false] {
        let mut port = Port::new(&plain());
        let cuts = [port.reach_only(&[5]), port.isolate(5)];
        for is_stop in [!is_earlier, is_earlier] {
            match is_stop {
                true => port.stop(0, "rig/3", urgent()),
                false => port.send(0, "rig/3", &Lower, Terms::safety(secs(8))),
            }
        }
        port.sim.run_for(secs(1));
        assert_eq!(port.stops(3), ["0"]);
        cuts.into_iter().for_each(|cut| port.sim.world().heal(cut));
        port.sim.run_for(secs(3));
        assert_eq!(port.sim.latch(port.rig(3)).is_lowered, !is_earlier);
    }
}

#[test]
#[should_panic(expected = "the job outran the stop")]
fn a_job_does_not_outrun_its_senders_late_stop_when_a_link_returns() {
    for outage in (600..2400).step_by(60) {
        let mut port = Port::new(&plain());
        let cut = port.reach_only(&[]);
        port.send(0, "rig/3", &Drive, Terms::control(secs(8)));
        port.sim.run_for(millis(200));
        port.stop(0, "rig/3", urgent());
        port.sim.run_for(millis(outage));
        port.sim.commands("motor/3");
        port.sim.world().heal(cut);
        port.sim.run_for(secs(3));
        assert!(port.sim.commands("motor/3").is_empty(), "the job outran the stop");
    }
}
