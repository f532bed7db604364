//! A stop that the rules file declares has a row like a trip's, and only its own resume touches that.

use serde::{Deserialize, Serialize};
use tidegate::{
    ActorId, Address, ClusterFile, Deployment, Grant, Session,
    prelude::*,
    proto::{
        ClientId,
        inquiry::{Finding, Freshness, Query},
    },
    testing::Simulation,
};

use super::zone::urgent;

#[derive(Default, Serialize, Deserialize)]
struct Hoist;

#[derive(Serialize, Deserialize)]
struct Brake;
#[derive(Serialize, Deserialize)]
struct Release;
#[derive(Serialize, Deserialize)]
struct Beat;
#[derive(Serialize, Deserialize)]
struct Halt;
#[derive(Serialize, Deserialize)]
struct Go;
#[derive(Serialize, Deserialize)]
struct Lift;
/// Moves unless the latch is set. No rule sees it.
#[derive(Serialize, Deserialize)]
struct Sway;
messages!(
    Brake = "brake",
    Release = "release",
    Beat = "beat",
    Halt = "halt",
    Go = "go",
    Lift = "lift",
    Sway = "sway"
);

impl Actor for Hoist {
    const NAME: &str = "hoist";
    type Latch = bool;
}

impl Handle<Lift> for Hoist {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Lift, cx: &mut Context<Self>) -> Handled {
        Handle::<Sway>::handle(self, Sway, cx)
    }
}

impl Handle<Sway> for Hoist {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Sway, cx: &mut Context<Self>) -> Handled {
        if !cx.latch()? {
            cx.send(cx.own_endpoint("winch")?, &Sway, Terms::control(millis(100)));
        }
        Ok(())
    }
}

macro_rules! latching {
    ($($kind:ty => $latch:expr),*) => {$(
        impl HandleSafety<$kind> for Hoist {
            const BUDGET: Duration = micros(30);
            fn handle(is_braked: &mut bool, _: $kind, cx: &mut SafetyContext) -> Handled {
                *is_braked = Option::unwrap_or($latch, *is_braked);
                if $latch == Some(false) {
                    cx.send(cx.own_endpoint("winch")?, &Release, urgent());
                }
                Ok(())
            }
        }
    )*};
}
latching!(Brake => Some(true), Release => Some(false), Beat => None, Halt => Some(true), Go => Some(false));

struct Crane {
    sim: Simulation,
    deployment: Deployment,
    hoist: Addr<Hoist>,
    buttons: [ClientId; 2],
}

impl Crane {
    fn new(rule: &str) -> Self {
        let nodes: String =
            (0..3).map(|n| format!("{{ name = 'n{n}', address = '127.0.0.1:{}' }},", 1 + 3 * n)).collect();
        let file = format!(
            "node = [{nodes}]\nactors = [{{ type = 'hoist', count = 1, equipment = true }}]
             endpoint = [{{ name = 'winch', each = 'hoist' }}]"
        );
        let rules = format!(
            "stops = ['brake', 'halt']\nresumes = ['release', 'go']\n[[synchronizer]]\nname = 'crane'\nscope = ['hoist']\n{rule}"
        );
        let hoist = ActorDef::<Hoist>::default().handles::<Lift>().handles::<Sway>();
        let hoist = hoist.handles_safety::<Brake>().handles_safety::<Release>().handles_safety::<Beat>();
        let hoist = hoist.handles_safety::<Halt>().handles_safety::<Go>();
        let layout = ClusterFile::parse("cluster.toml", &file).unwrap().layout;
        let deployment = Deployment::new(layout, &App::new().actor(hoist), &rules).unwrap();
        let mut sim = Simulation::of(&deployment, 0);
        let grant = Grant { operator: false, reads: true, ..Grant::everything() };
        let buttons =
            ["button-0", "button-1"].map(|name| sim.world().add_client_with_key(name, grant.clone()));
        sim.run_for(secs(2));
        Self { hoist: sim.find("hoist/0"), sim, deployment, buttons }
    }

    fn press(&mut self, button: usize, message: &impl Message) {
        let (names, to) = (self.deployment.layout().directory(), Address::from(self.hoist));
        let send = |it: &mut _, now| Session::new(it, names, now).send(to, message, urgent()).unwrap();
        self.sim.world().with_client(self.buttons[button], send);
        self.sim.run_for(millis(100));
    }

    fn frees_brake(&mut self, button: usize, resume: &impl Message) -> bool {
        self.sim.commands("winch/0");
        self.press(button, resume);
        !self.sim.commands("winch/0").is_empty()
    }

    fn moves(&mut self, message: &impl Message) -> bool {
        self.sim.commands("winch/0");
        self.sim.send(Address::from(self.hoist), message, Terms::control(millis(100)));
        self.sim.run_for(millis(200));
        !self.sim.commands("winch/0").is_empty()
    }

    fn listed(&mut self) -> usize {
        let (ActorId { shard, .. }, client) = (self.hoist.id(), self.buttons[0]);
        self.sim.world().with_client(client, |it, _| it.inquire(shard, Query::Holders, Freshness::Current));
        self.sim.run_for(millis(200));
        let (_, reply) = self.sim.world().with_client(client, |it, _| it.poll_reply()).unwrap();
        let Finding::Holders(all) = reply.unwrap().finding else { panic!("that is no list of stops") };
        all.len()
    }
}

const PAIRED: &str =
    "interlock = [{ message = 'lift', after = 'brake', until = 'release', paired_by = '@sender' }]";
const WATCHED: &str =
    "requires = [{ message = 'lift', after = 'beat', within = '5s', revoked_by = 'brake' }]";

#[test]
fn each_is_listed_and_holds_the_machine_until_its_own_resume() {
    for rule in [PAIRED, WATCHED] {
        let mut crane = Crane::new(rule);
        (0..2).for_each(|button| crane.press(button, &Brake));
        assert_eq!(crane.listed(), 2, "{rule}");
        crane.press(0, &Release);
        assert_eq!((crane.listed(), crane.moves(&Sway)), (1, false), "{rule}");
        crane.press(1, &Release);
        assert_eq!((crane.listed(), crane.moves(&Sway)), (0, true), "{rule}");
    }
}

#[test]
fn a_heartbeat_ends_no_stop_and_no_stop_keeps_it_from_renewing_its_permit() {
    let mut crane = Crane::new(WATCHED);
    crane.press(0, &Brake);
    [0, 1].into_iter().for_each(|button| crane.press(button, &Beat));
    assert_eq!(crane.listed(), 1);
    crane.press(0, &Release);
    assert!(crane.moves(&Lift));
}

#[test]
fn the_resume_of_another_kind_moves_nothing() {
    let mut crane = Crane::new(
        "interlock = [{ message = 'lift', after = 'brake', until = 'release' },
            { name = 'halted', message = 'lift', after = 'halt', until = 'go' }]",
    );
    crane.press(0, &Brake);
    assert!(!crane.frees_brake(0, &Go));
    crane.press(1, &Go);
    assert_eq!((crane.listed(), crane.moves(&Sway)), (1, false), "another button has cleared the latch");
    assert!(crane.frees_brake(0, &Release) && crane.moves(&Sway));
}

#[test]
fn a_stop_that_closes_no_rule_ends_with_a_listed_resume() {
    let mut crane = Crane::new("trips = [{ message = 'halt', resume = 'go' }]");
    (0..2).for_each(|button| crane.press(button, &Brake));
    assert!(!crane.frees_brake(0, &Release));
    assert!(crane.frees_brake(1, &Release) && crane.listed() == 0);
}
