//! Carriers that cross between two zones while both are being stopped.

use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use tidegate::{
    Address, ClusterFile, Deployment, Event, Grant, NodeId, Priority, Session, Span, Ticket,
    prelude::*,
    proto::{Client, Instant, Peer},
    testing::Simulation,
};
use tidegate_sim::Conditions;

use crate::faults::Fault;

/// The zone of which carrier/0 was last told that it had joined it, the moment that it was told.
type Confirmed = Arc<Mutex<Option<Set>>>;

#[derive(Default, Serialize, Deserialize)]
struct Carrier {
    joined: Vec<Set>,
}

/// Stops both zones in one turn.
#[derive(Default, Serialize, Deserialize)]
struct Tower {
    rounds: Vec<(Option<Set>, [Ticket; 2])>,
    reports: Vec<(Ticket, Address, Outcome)>,
}

#[derive(Serialize, Deserialize)]
struct Cross(Set, Set);
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Stop(u32);
#[derive(Serialize, Deserialize)]
struct Alert;
#[derive(Serialize, Deserialize)]
struct Jam;
messages!(Cross = "cross", Stop = "stop", Alert = "alert", Jam = "jam");

impl Actor for Carrier {
    const NAME: &str = "carrier";
    type Latch = Vec<u32>;

    fn joined(&mut self, zone: Set, cx: &mut Context<Self>) -> Handled {
        *cx.resource::<Confirmed>()?.lock().unwrap() = Some(zone);
        self.joined.push(zone);
        Ok(())
    }
}

impl Handle<Cross> for Carrier {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, Cross(from, to): Cross, cx: &mut Context<Self>) -> Handled {
        cx.leave(from)?;
        cx.join(to)
    }
}

impl HandleSafety<Stop> for Carrier {
    const BUDGET: Duration = micros(5);
    fn handle(stops: &mut Vec<u32>, Stop(number): Stop, _: &mut SafetyContext) -> Handled {
        stops.push(number);
        Ok(())
    }
}

impl Actor for Tower {
    const NAME: &str = "tower";
    type Latch = ();

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        assert_eq!(report.kind, Stop(0).kind());
        self.reports.push((report.ticket, report.to, report.outcome));
        Ok(())
    }
}

impl Handle<Alert> for Tower {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Alert, cx: &mut Context<Self>) -> Handled {
        let zones = ZONES.map(|zone| cx.directory().set(zone).unwrap());
        let tickets = zones.map(|zone| cx.broadcast(zone, &Stop(0), urgent().report_success()));
        self.rounds.push((*cx.resource::<Confirmed>()?.lock().unwrap(), tickets));
        Ok(())
    }
}

impl Handle<Jam> for Tower {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Jam, _: &mut Context<Self>) -> Handled {
        Err(Failure::new("jammed"))
    }
}

const ZONES: [&str; 2] = ["quay", "yard"];
/// tower/0 shares a shard with a first member of the yard. tower/1 does not.
const ENTRIES: &str = r#"
actors = [
    { type = "carrier", count = 3, equipment = true, zone = "quay" },
    { type = "carrier", count = 3, equipment = true, zone = "yard" },
    { type = "tower", count = 1, equipment = true, node = "n3" },
    { type = "tower", count = 1, node = "n1" },
]
set = [
    { name = "quay", members = ["carrier"], zone = "quay", may_join = ["carrier"] },
    { name = "yard", members = ["carrier"], zone = "yard", may_join = ["carrier"] },
    { name = "fixed-yard", members = ["carrier"], zone = "yard" },
]"#;

fn deploy(entries: &str, rules: &str, confirmed: Confirmed) -> Result<Deployment, tidegate::Error> {
    let node = |n: usize| {
        format!(r#"{{ name = "n{n}", address = "127.0.0.1:{}", zone = "{}" }},"#, 1 + 3 * n, ZONES[n / 3])
    };
    let file = format!("node = [{}]\n{entries}", (0..6).map(node).collect::<String>());
    let app = App::new()
        .actor(ActorDef::<Carrier>::default().handles::<Cross>().handles_safety::<Stop>())
        .actor(ActorDef::<Tower>::default().handles::<Alert>().handles::<Jam>())
        .provide(confirmed);
    Deployment::new(ClusterFile::parse("cluster.toml", &file)?.layout, &app, rules)
}

struct Port {
    sim: Simulation,
    zones: [Set; 2],
    carrier: Addr<Carrier>,
    towers: [Addr<Tower>; 2],
    confirmed: Confirmed,
    rounds: Vec<(Option<Set>, [Ticket; 2])>,
}

fn urgent() -> Terms {
    Terms::safety(millis(20))
}

fn patient() -> Terms {
    Terms::control(secs(5))
}

impl Port {
    fn new(seed: u64) -> Self {
        let confirmed = Confirmed::default();
        let mut sim = Simulation::of(&deploy(ENTRIES, "", confirmed.clone()).unwrap(), seed);
        sim.run_for(millis(300 + 37 * seed % 250));
        let (zones, carrier) = (ZONES.map(|zone| sim.set(zone)), sim.find("carrier/0"));
        let towers = ["tower/0", "tower/1"].map(|name| sim.find(name));
        Self { sim, zones, carrier, towers, confirmed, rounds: Vec::new() }
    }

    fn cross(&mut self, from: usize, to: usize) {
        *self.confirmed.lock().unwrap() = None;
        let cross = Cross(self.zones[from], self.zones[to]);
        self.sim.session(|session| session.sender(2).send(self.carrier, &cross, patient())).unwrap();
    }

    /// The client and both towers stop both zones, again and again.
    fn keep_stopping(&mut self, lasts: Duration, every: Duration) {
        let end = self.sim.now() + lasts;
        while self.sim.now() < end {
            let confirmed = *self.confirmed.lock().unwrap();
            self.rounds
                .push((confirmed, self.zones.map(|zone| self.sim.send_broadcast(zone, &Stop(0), urgent()))));
            self.towers
                .iter()
                .for_each(|&tower| _ = self.sim.send(tower, &Alert, Terms::control(millis(50))));
            self.sim.run_for(every);
        }
    }

    /// No round may leave the carrier out in silence. Gives its outcomes in each.
    fn check(&mut self, what: &str) -> Vec<[Option<Outcome>; 2]> {
        self.sim.run_for(secs(1));
        let (me, mut rounds) = (Address::from(self.carrier), Vec::new());
        for (confirmed, tickets) in std::mem::take(&mut self.rounds) {
            let mine = |ticket| self.sim.outcomes(ticket).into_iter().find(|report| report.to == me);
            rounds.push((confirmed, tickets.map(mine).map(|report| report.map(|report| report.outcome))));
        }
        for tower in self.towers.map(|tower| self.sim.state(tower)) {
            let mine = |wanted| {
                let last = tower.reports.iter().rfind(|(ticket, to, _)| (*ticket, *to) == (wanted, me));
                last.map(|(.., outcome)| outcome.clone())
                    .filter(|last| *last != Outcome::Refused(Reason::NotAMember))
            };
            rounds.extend(tower.rounds.iter().map(|&(confirmed, tickets)| (confirmed, tickets.map(mine))));
        }
        for (at, (confirmed, outcomes)) in rounds.iter().enumerate() {
            assert!(outcomes.iter().any(Option::is_some), "{what}: round {at} left it out of both zones");
            let new = self.zones.iter().position(|&zone| Some(zone) == *confirmed);
            assert!(
                new.is_none_or(|new| outcomes[new].is_some()),
                "{what}: round {at} missed a confirmed member"
            );
        }
        rounds.into_iter().map(|(_, outcomes)| outcomes).collect()
    }

    /// The numbers of the carriers that a stop reaches.
    fn reached(&mut self, zone: usize) -> Vec<u32> {
        let reports = self.sim.broadcast(self.zones[zone], &Stop(1), urgent());
        assert!(reports.iter().all(Report::is_delivered), "{reports:?}");
        let is_reached = |&n: &u32| {
            let carrier = self.sim.directory().nth::<Carrier>(n).unwrap();
            reports.iter().any(|report| report.to == carrier.into())
        };
        (0..6).filter(is_reached).collect()
    }
}

#[test]
fn with_no_fault_every_stop_of_a_crossing_carrier_is_delivered() {
    for seed in 0..3 {
        let mut port = Port::new(seed);
        port.cross(0, 1);
        port.keep_stopping(millis(1000), millis(50));
        // Around the moment of leaving, some are on their way.
        port.keep_stopping(millis(250), micros(700));
        port.keep_stopping(millis(500), millis(50));
        for outcome in port.check("calm").into_iter().flatten().flatten() {
            assert!(matches!(outcome, Outcome::Delivered(_)), "{outcome:?}");
        }
        assert_eq!((port.reached(0), port.reached(1)), (vec![1, 2], vec![0, 3, 4, 5]));
        assert_eq!(port.sim.state(port.carrier).joined, [port.zones[1]]);
    }
}

/// Every kind of fault strikes the node, while the owners are being told or as the carrier leaves.
fn cross_under_faults(node: NodeId) {
    let moments = [0, 4, 10, 18, 27, 36, 48, 65, 90, 600, 1040, 1060, 1075, 1090, 1110, 1140];
    for (at, fault) in moments.into_iter().flat_map(|at| Fault::ALL.map(|fault| (at, fault))) {
        let (mut port, what) = (Port::new(at as u64), format!("{fault:?} at {at} ms"));
        fault.plan(&mut port.sim, node, Span::millis(at), Span::millis(400));
        port.cross(0, 1);
        while port.confirmed.lock().unwrap().is_none() {
            assert!(port.rounds.len() < 80, "{what}: the move is not confirmed");
            port.keep_stopping(millis(1), millis(47));
        }
        port.keep_stopping(millis(400), millis(47));
        // The hook may have run in a turn that did not count. Then the next leader waits for the rolls again.
        if port.sim.state(port.carrier).joined.is_empty() {
            port.keep_stopping(secs(1), millis(47));
        }
        port.check(&what);
        assert_eq!((port.reached(0), port.reached(1)), (vec![1, 2], vec![0, 3, 4, 5]), "{what}");
        assert_eq!(port.sim.state(port.carrier).joined, [port.zones[1]], "{what}");
    }
}

#[test]
fn a_crossing_carrier_is_never_left_out_when_its_own_node_fails() {
    cross_under_faults(NodeId(0));
}

#[test]
fn a_crossing_carrier_is_never_left_out_when_an_owner_of_its_old_zone_fails() {
    cross_under_faults(NodeId(1));
}

#[test]
fn a_crossing_carrier_is_never_left_out_when_an_owner_of_its_new_zone_fails() {
    cross_under_faults(NodeId(3));
}

fn lose(lost: impl Fn(Peer, Peer) -> bool + 'static) -> impl Fn(Peer, Peer) -> Conditions + 'static {
    move |from, to| if lost(from, to) || lost(to, from) { Conditions::CUT } else { Conditions::PERFECT }
}

fn in_yard(peer: Peer) -> bool {
    matches!(peer, Peer::Node(NodeId(3..)))
}

#[test]
fn a_client_that_reaches_no_owner_still_stops_a_newcomer_in_time() {
    for seed in 0..12 {
        let mut port = Port::new(seed);
        port.sim.world().impair_each(lose(|a, b| matches!(a, Peer::Client(_)) && in_yard(b)));
        port.cross(0, 1);
        while port.confirmed.lock().unwrap().is_none() {
            port.sim.run_for(micros(500));
        }
        let reports = port.sim.broadcast(port.zones[1], &Stop(7), urgent());
        let delivered: Vec<_> =
            reports.iter().filter(|report| report.is_delivered()).map(|report| report.to).collect();
        assert_eq!((delivered, reports.len()), (vec![port.carrier.into()], 4), "{reports:?}");
        // It was sent the stop too, and is not in the yard.
        assert!(port.sim.latch(port.sim.find::<Carrier>("carrier/1")).is_empty());
    }
}

#[test]
fn a_stop_that_is_on_its_way_when_the_carrier_leaves_is_still_delivered() {
    let mut port = Port::new(0);
    port.cross(0, 1);
    port.sim.run_for(millis(900));
    // Nothing that the client sends arrives until the carrier has left.
    let cut = port.sim.world().impair_each(lose(|a, _| matches!(a, Peer::Client(_))));
    let stop = port.sim.send_broadcast(port.zones[0], &Stop(7), Terms::safety(secs(2)));
    assert_eq!(*port.confirmed.lock().unwrap(), None);
    port.sim.run_for(millis(500));
    assert_eq!(*port.confirmed.lock().unwrap(), Some(port.zones[1]));
    port.sim.world().heal(cut);
    assert_eq!(port.sim.outcomes(stop).iter().filter(|report| report.is_delivered()).count(), 3);
    assert_eq!(port.reached(0), [1, 2]);
}

#[test]
fn a_deposed_owner_gives_out_no_roll() {
    for seed in 0..12 {
        // The client hears only n3 of the yard, which no other node hears.
        let mut port = Port::new(seed);
        let deposed = Peer::Node(NodeId(3));
        port.sim.world().impair_each(lose(move |a, b| match a {
            Peer::Client(_) => in_yard(b) && b != deposed,
            Peer::Node(_) => a != deposed && b == deposed,
        }));
        port.cross(0, 1);
        port.sim.run_for(secs(2));
        assert_eq!(*port.confirmed.lock().unwrap(), Some(port.zones[1]));
        let reports = port.sim.broadcast(port.zones[1], &Stop(7), urgent());
        assert!(reports.iter().any(|report| report.to == port.carrier.into() && report.is_delivered()));
    }
}

#[test]
fn a_carrier_stays_in_its_old_zone_while_the_new_one_cannot_be_told() {
    let mut port = Port::new(0);
    let cut = port.sim.world().partition((3..6).map(|node| Peer::Node(NodeId(node))));
    port.cross(0, 1);
    port.sim.run_for(secs(5));
    assert_eq!(*port.confirmed.lock().unwrap(), None);
    assert_eq!(port.reached(0), [0, 1, 2]);
    port.sim.world().heal(cut);
    port.sim.run_for(secs(3));
    assert_eq!((port.reached(0), port.reached(1)), (vec![1, 2], vec![0, 3, 4, 5]));
}

#[test]
fn a_move_survives_a_full_outage_and_a_change_of_mind() {
    for wait in [0, 30, 500, 1070, 1500] {
        let mut port = Port::new(wait);
        port.cross(0, 1);
        port.keep_stopping(millis(wait), millis(10));
        port.cross(1, 0);
        port.keep_stopping(millis(wait), millis(10));
        port.rounds.iter_mut().for_each(|round| round.0 = None);
        port.cross(0, 1);
        port.sim.run_for(millis(100));
        (0..6).for_each(|node| {
            Fault::CutPower.plan(&mut port.sim, NodeId(node), Span::ZERO, Span::millis(200))
        });
        port.sim.run_for(secs(4));
        for (_, tickets) in std::mem::take(&mut port.rounds) {
            let reports = tickets.map(|ticket| port.sim.outcomes(ticket)).concat();
            assert!(reports.iter().any(|report| report.to == port.carrier.into() && report.is_delivered()));
        }
        assert_eq!((port.reached(0), port.reached(1)), (vec![1, 2], vec![0, 3, 4, 5]));
        assert_eq!(port.sim.state(port.carrier).joined.last(), Some(&port.zones[1]));
    }
}

/// The carrier has crossed to the second zone, and that was confirmed a moment ago.
fn after_a_crossing() -> Port {
    let mut port = Port::new(0);
    port.cross(0, 1);
    while port.confirmed.lock().unwrap().is_none() {
        port.sim.run_for(millis(10));
    }
    port.sim.run_for(millis(100));
    port
}

/// The time that it was down is lost to a shard, so the leave can seem more recent than the broadcast.
#[test]
fn a_full_outage_does_not_bring_a_carrier_the_broadcasts_of_a_zone_that_it_has_left() {
    let mut port = after_a_crossing();
    (0..6).for_each(|node| Fault::CutPower.plan(&mut port.sim, NodeId(node), Span::ZERO, Span::secs(5)));
    port.sim.run_for(secs(3));
    let stop = port.sim.send_broadcast(port.zones[0], &Stop(7), Terms::safety(secs(10)));
    port.sim.run_for(secs(11));
    let reports = port.sim.outcomes(stop);
    assert_eq!(reports.iter().filter(|report| report.is_delivered()).count(), 2, "{reports:?}");
    let mine = reports.iter().find(|report| report.to == port.carrier.into()).unwrap();
    assert!(matches!(mine.outcome, Outcome::Refused(Reason::ClockTooUncertain { .. })), "{mine:?}");
}

#[test]
fn a_broadcast_that_is_sent_after_the_power_is_back_does_not_reach_one_that_left_before() {
    let mut port = after_a_crossing();
    // The nodes are up again, but cannot reach each other for a while.
    let cut = port.sim.world().impair_each(lose(|_, _| true));
    (0..6).for_each(|node| Fault::CutPower.plan(&mut port.sim, NodeId(node), Span::ZERO, Span::millis(200)));
    port.sim.run_for(secs(1));
    let stop = port.sim.send_broadcast(port.zones[0], &Stop(7), Terms::safety(secs(5)));
    port.sim.run_for(millis(1500));
    port.sim.world().heal(cut);
    let reports = port.sim.outcomes(stop);
    let reached: Vec<_> = reports.iter().filter(|report| report.is_delivered()).map(|it| it.to).collect();
    assert!(reached.len() == 2 && !reached.contains(&port.carrier.into()), "{reports:?}");
}

#[test]
fn a_move_in_an_aborted_group_does_not_count() {
    let mut port = Port::new(0);
    let group =
        Group::ordered().with(port.carrier, &Cross(port.zones[0], port.zones[1])).with(port.towers[0], &Jam);
    assert!(!port.sim.deliver_group(group, patient()).is_delivered());
    port.sim.run_for(secs(3));
    assert_eq!((port.reached(0), port.reached(1)), (vec![0, 1, 2], vec![3, 4, 5]));
}

#[test]
fn a_stop_goes_to_the_members_alone_and_is_as_fast_as_for_a_fixed_set() {
    let mut port = Port::new(0);
    let sets = [port.zones[1], port.sim.set("fixed-yard")];
    // Every other candidate is out of reach.
    port.sim.world().partition((0..3).map(|node| Peer::Node(NodeId(node))));
    let mut took = [Duration::ZERO; 2];
    for round in 0..400 {
        port.sim.run_for(millis(13));
        let sent = port.sim.now();
        let reports = port.sim.broadcast(sets[round % 2], &Stop(0), urgent());
        assert!(reports.len() == 3 && reports.iter().all(Report::is_delivered), "{reports:?}");
        took[round % 2] += port.sim.now() - sent;
    }
    println!("mean stop, changing and fixed: {:?}", took.map(|sum| sum / 200));
    assert!(took[0] < took[1] * 11 / 10, "{took:?}");
}

#[test]
fn a_key_for_a_dynamic_set_follows_its_members() {
    let mut port = Port::new(0);
    let grant =
        Grant { priority: Priority::Safety, targets: Some(vec!["quay".into()]), ..Grant::everything() };
    let client = port.sim.world().add_driven_client(grant, |_: &mut Client, _| Instant::NEVER);
    let layout = deploy(ENTRIES, "", Confirmed::default()).unwrap().layout().clone();
    let (leaver, joiner) = (port.carrier, port.sim.find::<Carrier>("carrier/3"));
    let stop = |sim: &mut Simulation, carrier: Addr<Carrier>| {
        sim.run_for(secs(2));
        let act = |client: &mut Client, now| {
            Session::new(client, layout.directory(), now).send(carrier, &Stop(0), urgent())
        };
        sim.world().with_client(client, act).unwrap();
        sim.run_for(millis(50));
        let last = |client: &mut Client, now| {
            let mut session = Session::new(client, layout.directory(), now);
            std::iter::from_fn(|| session.next_event()).last()
        };
        let Some(Event::Report(report)) = sim.world().with_client(client, last) else { panic!("no report") };
        report.failure().cloned()
    };
    assert_eq!([leaver, joiner].map(|carrier| stop(&mut port.sim, carrier)), [None, Some(Reason::Forbidden)]);
    port.cross(0, 1);
    port.sim.send(joiner, &Cross(port.zones[1], port.zones[0]), patient());
    assert_eq!([leaver, joiner].map(|carrier| stop(&mut port.sim, carrier)), [Some(Reason::Forbidden), None]);
}

#[test]
fn a_failed_broadcast_gives_its_message_back() {
    let mut port = Port::new(0);
    for terms in [urgent().release(millis(1)), patient()] {
        let reports = port.sim.broadcast(port.zones[0], &Stop(9), terms);
        assert_eq!(
            reports.iter().filter_map(Report::message).collect::<Vec<Stop>>(),
            [Stop(9), Stop(9), Stop(9)]
        );
    }
}

#[test]
fn what_cannot_follow_a_dynamic_set_is_rejected() {
    let error =
        |entries: &str, rules| format!("{:?}", deploy(entries, rules, Confirmed::default()).err().unwrap());
    let rule = r#"synchronizer = [{ name = "r", scope = ["carrier"],
                                    deadline = [{ message = { kind = "cross", from = "quay" }, within = "1s" }] }]"#;
    assert!(error(ENTRIES, rule).contains("can only be a scope"));
    let endpoint = format!("{ENTRIES}\nendpoint = [{{ name = \"horn\", from = [\"quay\"] }}]");
    assert!(error(&endpoint, "").contains("change"));
    let empty = ENTRIES.replace(r#"members = ["carrier"], zone = "quay""#, "members = []");
    assert!(error(&empty, "").contains("kept_by"));

    let mut port = Port::new(0);
    let report = port.sim.deliver(port.carrier, &Cross(port.zones[0], port.sim.set("fixed-yard")), patient());
    assert!(report.failure().unwrap().to_string().contains("`may_join`"), "{report:?}");
}
