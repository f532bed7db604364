//! An alarm is owed to each recipient until its turn counts.

use serde::{Deserialize, Serialize};
use tidegate::{
    Grant, NodeId, Span,
    prelude::*,
    proto::{EndpointId, Peer},
    testing::Simulation,
};

use crate::site::*;

fn watchdog(otherwise: &str) -> String {
    format!(
        "demand = [{{ after = 'permit', expect = 'permit', within = '200ms', otherwise = {{ {otherwise} }} }}]
         interlock = [{{ message = 'drive', after = 'stop', until = 'resume' }}]"
    )
}

type Fault = fn(&mut Site);

const OWN_STOP: &str = "send = 'stop', deadline = '20ms'";
const OTHERS_STOP: &str = "send = 'stop', to = ['machine/1', 'east'], deadline = '20ms'";

#[test]
fn each_recipient_gets_one_stop_whatever_strikes_as_the_alarm_is_raised() {
    let faults: [(&str, Fault); 6] = [
        ("no quorum", |site| site.lose_quorum(secs(2))),
        ("the raiser dies", |site| site.sim.world().kill(node(0))),
        ("a recipient dies", |site| site.sim.world().kill(node(1))),
        ("disks stall", |site| (0..3).for_each(|n| site.sim.world().stall_disk(NodeId(n), Span::millis(60)))),
        ("a full outage", |site| site.black_out(secs(1))),
        ("a long pause", |site| site.lose_quorum(secs(15))),
    ];
    for (otherwise, wanted) in [(OWN_STOP, [1, 0, 0]), (OTHERS_STOP, [0, 1, 1])] {
        for (name, fault) in faults {
            for after in (200_000..230_000).step_by(1_500) {
                let mut site = Site::new(&watchdog(otherwise));
                site.sim.send(site.at[0], &Permit::default(), control(100));
                site.sim.run_for(micros(after));
                fault(&mut site);
                site.sim.run_for(secs(3));
                assert_eq!(
                    [0, 1, 2].map(|machine| site.latch(machine).stops),
                    wanted,
                    "{name} at {after} us"
                );
            }
        }
    }
}

#[test]
fn nothing_that_waited_out_an_outage_gets_ahead_of_the_overdue_alarm() {
    for after in (0..10_000).step_by(1_000) {
        let mut site = Site::new(&watchdog(OWN_STOP));
        assert!(site.passes(0, &Permit::default()));
        (0..3).for_each(|number| site.sim.world().pause(node(number)));
        site.sim.run_for(secs(1) + micros(after));
        let drive = site.sim.send(site.at[0], &Drive::default(), control(900));
        site.sim.run_for(millis(5));
        (0..3).for_each(|number| site.sim.world().resume(node(number)));
        assert!(!site.sim.outcome(drive).is_delivered());
    }
}

#[test]
fn while_a_safety_alarm_fails_only_stops_pass() {
    let mut site = Site::new(&watchdog(OWN_STOP));
    site.defects.set("stop", u32::MAX);
    assert!(site.passes(0, &Permit::default()));
    site.sim.run_for(secs(1));
    assert!(!site.sim.brakes("motor/0").is_empty(), "its equipment goes safe");
    assert!(!site.passes(0, &Chat::default()));
    assert!(!site.sim.deliver(site.at[0], &Resume {}, safety()).is_delivered());
    let resume = site.sim.send(site.at[0], &Resume {}, Terms::safety(secs(5)));
    site.sim.run_for(millis(10));
    assert!(site.sim.deliver(site.at[0], &Shout {}, safety()).is_delivered());
    assert_eq!(site.sim.outcome(resume).failure(), Some(&Reason::Superseded));
    site.defects.set("stop", 0);
    site.sim.run_for(secs(1));
    assert_eq!(site.latch(0).stops, 1);
    assert!(!site.passes(0, &Drive::default()));
}

#[test]
fn an_ordinary_alarm_outlasts_a_rule_and_a_failure() {
    for to in [0, 1] {
        let mut site =
            Site::new(&watchdog(&format!("send = 'drive', to = 'machine/{to}', deadline = '50ms'")));
        site.defects.set("drive", 2);
        assert!(site.sim.deliver(site.at[to], &Stop {}, safety()).is_delivered());
        assert!(site.passes(0, &Permit::default()));
        site.sim.run_for(secs(2));
        assert_eq!(site.state(to).count("drive"), 0);
        assert!(site.sim.deliver(site.at[to], &Resume {}, safety()).is_delivered());
        site.sim.run_for(secs(2));
        assert_eq!(site.state(to).count("drive"), 1);
    }
}

#[test]
fn an_alarm_neither_waits_for_its_actors_mail_nor_supersedes_it() {
    for send in ["park", "stop"] {
        let mut site = Site::new(&watchdog(&format!("send = '{send}', to = 'machine/1', deadline = '50ms'")));
        assert!(site.passes(0, &Permit { steps: vec![Step::Tell { to: 1, release: 3000, limited: false }] }));
        site.sim.run_for(millis(300));
        assert_eq!(site.state(1).count("park") + site.latch(1).stops as usize, 1);
        site.sim.run_for(secs(4));
        assert_eq!(site.state(1).chats, 1);
    }
}

#[test]
fn an_alarm_to_equipment_does_not_wait_for_one_that_its_last_gateway_left_unconfirmed() {
    let rules = watchdog("send = 'stop', to = 'motor/0', priority = 'safety', deadline = '20ms'");
    let mut site = Site::with("machine/0", &rules, Defects::default());
    let motor = site.sim.directory().endpoint("motor/0").unwrap();
    assert!(site.passes(0, &Permit::default()));
    let cut = site.sim.world().partition((0..3).map(node));
    site.sim.run_for(millis(500));
    // Another gateway takes the endpoint, and dies.
    let other = site.sim.world().add_client(Grant::everything());
    site.sim.world().heal(cut);
    let cut = site.sim.world().partition((0..3).map(node).chain([Peer::Client(other)]));
    site.sim.world().with_client(other, |client, now| client.attach(now, EndpointId(0)));
    site.sim.run_for(secs(1));
    site.sim.world().kill(Peer::Client(other));
    site.sim.world().heal(cut);
    site.sim.run_for(secs(2));
    site.sim.session(|session| session.attach(motor));
    site.watch(0, 2000);
    assert!(site.passes(0, &Permit::default()));
    assert_eq!(site.watch(0, 300).len(), 1);
}

#[test]
fn after_an_outage_every_overdue_alarm_comes_before_ordinary_turns() {
    const MACHINES: u32 = 4500;
    let entries = format!("actors = [{{ type = 'machine', count = {MACHINES}, equipment = true }}]");
    let rules = format!("[[synchronizer]]\nname = 'site'\nscope = ['machine']\n{}", watchdog(OWN_STOP));
    let mut sim = Simulation::new(&app(&Defects::default()), &entries, &rules).unwrap();
    let machines: Vec<_> = (0..MACHINES).map(|n| sim.find::<Machine>(&format!("machine/{n}"))).collect();
    let permits: Vec<_> = machines.iter().map(|&to| sim.send(to, &Permit::default(), control(150))).collect();
    assert!(permits.into_iter().all(|permit| sim.outcome(permit).is_delivered()));
    (0..3).for_each(|number| sim.world().pause(node(number)));
    sim.run_for(secs(1));
    let drives: Vec<_> =
        machines.iter().step_by(50).map(|&to| sim.send(to, &Drive::default(), control(900))).collect();
    sim.run_for(millis(5));
    (0..3).for_each(|number| sim.world().resume(node(number)));
    assert_eq!(drives.into_iter().filter(|&drive| sim.outcome(drive).is_delivered()).count(), 0);
}

#[test]
fn an_alarm_for_an_actor_that_has_retired_is_reported() {
    let mut site = Site::new(&watchdog("send = 'stop', to = 'machine/1', deadline = '20ms'"));
    site.run(1, &[Step::Retire]);
    assert!(site.passes(0, &Permit::default()));
    site.sim.run_for(secs(1));
    assert_eq!(site.state(0).reports, [(true, Outcome::Refused(Reason::Retired))]);
}

#[derive(Default, Serialize, Deserialize)]
struct Depot(Option<Addr<Machine>>);

impl Actor for Depot {
    const NAME: &str = "depot";
    type Latch = ();

    fn start(&mut self, cx: &mut Context<Self>) -> Handled {
        self.0 = Some(cx.spawn(&Machine::default())?);
        Ok(())
    }
}

#[test]
fn a_type_that_is_only_ever_spawned_gets_its_alarm_as_a_safety_message() {
    let app = app(&Defects::default()).actor(ActorDef::<Depot>::default());
    let rules = format!("[[synchronizer]]\nname = 'site'\nscope = ['machine']\n{}", watchdog(OWN_STOP));
    let mut sim =
        Simulation::new(&app, "actors = [{ type = 'depot', count = 1, equipment = true }]", &rules).unwrap();
    let machine = sim.state(sim.find::<Depot>("depot/0")).0.unwrap();
    assert!(sim.deliver(machine, &Permit::default(), control(100)).is_delivered());
    sim.run_for(secs(1));
    assert!(sim.latch(machine).stopped);
}

#[test]
fn no_stuck_turns_move_follows_the_go_safe_for_a_failed_alarm() {
    let mut site = Site::new(&watchdog(OWN_STOP));
    site.defects.set("stop", u32::MAX);
    assert!(site.passes(0, &Permit::default()));
    site.sim.send(site.at[0], &Chat { steps: vec![Step::Spend(900), Step::Command] }, control(5000));
    site.sim.run_for(secs(3));
    assert!(!site.sim.brakes("motor/0").is_empty());
    assert!(site.sim.commands("motor/0").is_empty());
}
