//! No actor commands a held machine, whichever shard it is in and however it sends.

use serde::{Deserialize, Serialize};
use tidegate::{ClusterFile, Deployment, NodeId, prelude::*, testing::Simulation};
use tidegate_proto::{Grant, Peer};
use tidegate_sim::Conditions;

use crate::yard::patient;

const WEST: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];
/// The belt is rig 0's machine, in the west. The others may command it too: a clerk of the same zone, and a rig and a
/// clerk of the east.
const SENDERS: [&str; 4] = ["rig/0", "clerk/0", "rig/1", "clerk/1"];

#[derive(Default, Serialize, Deserialize)]
struct Rig;
#[derive(Default, Serialize, Deserialize)]
struct Clerk;
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Drive {
    Now,
    Urgently,
    /// The command waits in the gateway for this many seconds.
    After(u64),
}
#[derive(Serialize, Deserialize)]
struct Stop;
messages!(Drive = "drive", Stop = "stop");

macro_rules! driver {
    ($actor:ty, $name:literal) => {
        impl Actor for $actor {
            const NAME: &str = $name;
            type Latch = ();
        }

        impl Handle<Drive> for $actor {
            const BUDGET: Duration = micros(30);
            fn handle(&mut self, how: Drive, cx: &mut Context<Self>) -> Handled {
                let terms = match how {
                    Drive::Now => Terms::control(millis(500)),
                    Drive::Urgently => Terms::safety(millis(500)),
                    Drive::After(wait) => Terms::control(secs(wait + 1)).release(secs(wait)),
                };
                cx.send(cx.directory().endpoint("belt")?, &how, terms);
                Ok(())
            }
        }
    };
}

driver!(Rig, "rig");
driver!(Clerk, "clerk");

impl HandleSafety<Stop> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(_: &mut (), _: Stop, cx: &mut SafetyContext) -> Handled {
        cx.send(cx.directory().endpoint("belt")?, &Stop, Terms::safety(millis(200)));
        Ok(())
    }
}

struct Belt(Simulation);

impl Belt {
    fn new() -> Self {
        let node =
            |n| format!("{{ name = 'n{n}', address = '127.0.0.1:{}', zone = 'z{}' }},", 1 + 3 * n, n / 3);
        let actors = |n| {
            format!(
                "{{ type = 'rig', count = 1, equipment = true, node = 'n{n}' }}, {{ type = 'clerk', count = 1, node = 'n{n}' }},"
            )
        };
        let file = format!(
            "node = [{}]\nactors = [{}]\nendpoint = [{{ name = 'belt', from = ['rig', 'clerk'] }}]",
            String::from_iter((0..6).map(node)),
            [0, 3].map(actors).concat()
        );
        let app = App::new().actor(ActorDef::<Rig>::default().handles::<Drive>().handles_safety::<Stop>());
        let app = app.actor(ActorDef::<Clerk>::default().handles::<Drive>());
        let layout = ClusterFile::parse("cluster.toml", &file).unwrap().layout;
        let mut sim = Simulation::of(&Deployment::new(layout, &app, "").unwrap(), 0);
        sim.dismiss_operator();
        sim.run_for(secs(3));
        Self(sim)
    }

    fn ask(&mut self, sender: &str, how: Drive) {
        let mut send = || match sender.starts_with("rig") {
            true => self.0.deliver(self.0.find::<Rig>(sender), &how, patient()),
            false => self.0.deliver(self.0.find::<Clerk>(sender), &how, patient()),
        };
        // A client that has run on through a restore can have its first message refused.
        assert!((0..3).any(|_| send().is_delivered()), "{sender}");
    }

    fn has_moved(&mut self) -> bool {
        self.0.run_for(secs(1));
        self.0.commands("belt").iter().any(|it| it.message::<Drive>().is_some())
    }

    fn assert_moves(&mut self, senders: &[&str], is_expected: bool) {
        for (sender, how) in senders.iter().flat_map(|it| [(it, Drive::Now), (it, Drive::Urgently)]) {
            self.ask(sender, how);
            assert_eq!(self.has_moved(), is_expected, "{sender} {how:?}");
        }
    }

    fn restart_the_west(&mut self, is_restore: bool) {
        let world = self.0.world();
        for node in WEST {
            world.cut_power(node);
            if is_restore {
                let copy = world.copy_disk(node).restored();
                world.replace_disk(node, copy);
            }
        }
        WEST.into_iter().for_each(|node| world.restart(node));
    }

    fn attach_anew(&mut self) {
        let belt = self.0.directory().endpoint("belt").unwrap();
        self.0.session(|session| session.detach(belt));
        self.0.run_for(secs(1));
        self.0.session(|session| session.attach(belt));
        self.0.run_for(secs(2));
    }

    fn release(&mut self, name: &str) {
        let (operator, shard) =
            (self.0.world().add_client(Grant::everything()), self.0.find::<Rig>("rig/0").id().shard);
        self.0.run_for(secs(1));
        self.0.world().release(operator, shard, name);
        self.0.run_for(millis(200));
    }
}

#[test]
fn nobody_commands_a_machine_whose_shard_has_restarted() {
    for (has_commanded, is_new_gateway) in [(true, false), (false, false), (true, true)] {
        let mut belt = Belt::new();
        if has_commanded {
            belt.assert_moves(&SENDERS, true);
        }
        belt.restart_the_west(false);
        belt.0.run_for(secs(3));
        if is_new_gateway {
            belt.attach_anew();
        }
        belt.assert_moves(&SENDERS, false);
        assert!(belt.0.deliver(belt.0.find::<Rig>("rig/1"), &Stop, Terms::safety(secs(1))).is_delivered());
        belt.0.run_for(secs(1));
        assert!(belt.0.commands("belt").iter().any(|it| it.message::<Stop>().is_some()), "a stop passes");
        belt.0.release_restart();
        belt.0.run_for(millis(150));
        belt.assert_moves(&SENDERS, true);
    }
}

#[test]
fn nor_one_that_a_restore_has_held() {
    let mut belt = Belt::new();
    belt.restart_the_west(true);
    belt.0.run_for(secs(5));
    belt.0.release_restart();
    belt.assert_moves(&SENDERS, false);
    belt.release("machines");
    belt.assert_moves(&["rig/0", "rig/1", "clerk/1"], true);
}

#[test]
fn nor_does_a_command_from_before_the_restart_follow_the_release() {
    for sender in SENDERS {
        let mut belt = Belt::new();
        belt.ask(sender, Drive::After(6));
        belt.0.run_for(millis(100));
        belt.restart_the_west(false);
        belt.0.run_for(secs(3));
        belt.0.release_restart();
        belt.0.run_for(secs(4));
        assert!(!belt.has_moved(), "{sender}");
    }
}

#[test]
fn a_new_gateway_takes_no_command_until_the_machines_own_shard_has_welcomed_it() {
    let mut belt = Belt::new();
    belt.restart_the_west(false);
    belt.0.run_for(secs(3));
    belt.0.world().impair_each(|from, to| match (from, to) {
        (Peer::Client(_), Peer::Node(node)) | (Peer::Node(node), Peer::Client(_)) if WEST.contains(&node) => {
            Conditions::CUT
        }
        _ => Conditions::PERFECT,
    });
    belt.attach_anew();
    belt.assert_moves(&SENDERS[2..], false);
}

#[test]
fn a_machine_that_went_safe_in_a_long_outage_does_not_start_as_its_shard_returns() {
    let mut belt = Belt::new();
    WEST.into_iter().for_each(|node| belt.0.world().cut_power(node));
    belt.0.run_for(secs(12));
    WEST.into_iter().for_each(|node| belt.0.world().restart(node));
    for _ in 0..200 {
        belt.ask("clerk/1", Drive::Now);
        belt.0.run_for(millis(10));
    }
    assert!(!belt.has_moved());
}
