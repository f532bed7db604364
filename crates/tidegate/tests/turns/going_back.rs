//! Whatever becomes of a shard's disks, a machine that was stopped does not move until somebody says so.

use serde::{Deserialize, Serialize};
use tidegate::{ClusterFile, Deployment, Grant, NodeId, prelude::*, testing::Simulation};
use tidegate_proto::{Order, Peer, ShardId, Wait};
use tidegate_sim::{Conditions, DiskImage, Rng};

use crate::yard::{synchronizer, trip};

const SHARD: ShardId = ShardId(0);
const NODES: u32 = 4;

#[derive(Default, Serialize, Deserialize)]
struct Rig;
#[derive(Serialize, Deserialize)]
struct Drive;
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Resume;
messages!(Drive = "drive", Stop = "stop", Resume = "resume");

impl Actor for Rig {
    const NAME: &str = "rig";
    type Latch = bool;
}

impl Handle<Drive> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Drive, cx: &mut Context<Self>) -> Handled {
        if !cx.latch()? {
            cx.send(cx.own_endpoint("motor")?, &Drive, Terms::control(secs(1)));
        }
        Ok(())
    }
}

impl HandleSafety<Stop> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(is_stopped: &mut bool, _: Stop, _: &mut SafetyContext) -> Handled {
        *is_stopped = true;
        Ok(())
    }
}

impl HandleSafety<Resume> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(is_stopped: &mut bool, _: Resume, _: &mut SafetyContext) -> Handled {
        *is_stopped = false;
        Ok(())
    }
}

/// One rig on nodes 0 to 2, and a spare node.
struct Quay {
    sim: Simulation,
    rig: Addr<Rig>,
}

impl Quay {
    fn new(seed: u64, rules: &str) -> Self {
        let node = |n| format!("{{ name = 'n{n}', address = '127.0.0.1:{}' }},", 1 + 3 * n);
        let file = format!(
            "node = [{}]\nactors = [{{ type = 'rig', count = 1, equipment = true, node = 'n0' }}]
            endpoint = [{{ name = 'motor', each = 'rig' }}]",
            String::from_iter((0..NODES).map(node))
        );
        let rig = ActorDef::<Rig>::default().handles::<Drive>().handles_safety::<Stop>();
        let app = App::new().actor(rig.handles_safety::<Resume>());
        let layout = ClusterFile::parse("cluster.toml", &file).unwrap().layout;
        let mut sim = Simulation::of(&Deployment::new(layout, &app, rules).unwrap(), seed);
        sim.run_for(secs(1));
        Self { rig: sim.find("rig/0"), sim }
    }

    fn cut_power(&mut self) {
        (0..NODES).for_each(|node| self.sim.world().cut_power(NodeId(node)));
    }

    fn start(&mut self, nodes: impl IntoIterator<Item = u32>) {
        nodes.into_iter().for_each(|node| self.sim.world().restart(NodeId(node)));
    }

    fn back_up(&mut self) -> Vec<DiskImage> {
        self.cut_power();
        let copies = (0..NODES).map(|node| self.sim.world().copy_disk(NodeId(node)).restored()).collect();
        self.start(0..NODES);
        self.sim.run_for(secs(3));
        copies
    }

    /// Nodes beyond the copies keep their disks.
    fn restore(&mut self, copies: &[DiskImage]) {
        self.cut_power();
        (0..).zip(copies).for_each(|(node, copy)| self.sim.world().replace_disk(NodeId(node), copy.clone()));
        self.start(0..NODES);
        self.sim.run_for(secs(3));
    }

    fn stop(&mut self) {
        assert!(self.sim.deliver(self.rig, &Stop, Terms::safety(millis(500))).is_delivered());
    }

    fn order(&mut self, order: Order) {
        let operator = self.sim.world().add_client(Grant::everything());
        self.sim.run_for(millis(500));
        self.sim.world().with_client(operator, |it, now| it.order(now, SHARD, order));
    }

    /// What the replicas wait for, the graver waits first.
    fn waits(&mut self) -> Vec<(Wait, NodeId)> {
        let statuses = (0..NODES).filter_map(|node| self.sim.world().status(NodeId(node)));
        let shards = statuses.flat_map(|status| status.shards);
        let mut waits = Vec::from_iter(shards.filter_map(|it| Some((it.wait, *it.waiting_for.last()?))));
        waits.sort_by_key(|(wait, _)| *wait == Wait::Replicas);
        waits
    }

    /// Whether a gateway is handed `drive` when the rig is told to. `None` if the shard does not serve.
    fn drives(&mut self) -> Option<bool> {
        let motor = self.sim.directory().endpoint("motor/0").unwrap();
        self.sim.session(|session| session.attach(motor));
        self.sim.run_for(secs(2));
        self.sim.commands("motor/0");
        // A client that has run on through a restore has its first message refused.
        let serves =
            (0..3).any(|_| self.sim.deliver(self.rig, &Drive, Terms::control(secs(1))).is_delivered());
        self.sim.run_for(secs(1));
        serves.then(|| !self.sim.commands("motor/0").is_empty())
    }

    /// A gateway that saw the stop, or lost its cluster, would stop the machine by itself.
    fn detach(&mut self) {
        let motor = self.sim.directory().endpoint("motor/0").unwrap();
        self.sim.session(|session| session.detach(motor));
        self.sim.run_for(secs(1));
        assert!(self.sim.deliver(self.rig, &Resume, Terms::safety(millis(500))).is_delivered());
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    RunsOn,
    Restarts,
    GoesBack,
    IsEmptied,
    Dies,
}

/// Gives whether the shard served in the end.
fn lose_disks_after_a_stop(seed: u64) -> bool {
    use Fate::*;
    let mut rng = Rng::with_seed(seed);
    let rules = trip();
    let mut quay = Quay::new(seed, &rules);
    quay.detach();
    let copies = quay.back_up();
    let absent = Peer::Node(NodeId(rng.u32(..3)));
    let cut = quay.sim.world().impair_each(move |from, to| match [from, to].contains(&absent) {
        true => Conditions::CUT,
        false => Conditions::PERFECT,
    });
    quay.stop();
    let fates = [(); NODES as usize].map(|()| [RunsOn, Restarts, GoesBack, IsEmptied, Dies][rng.usize(..5)]);
    for (node, fate) in (0..NODES).map(NodeId).zip(fates).filter(|(_, fate)| *fate != RunsOn) {
        let world = quay.sim.world();
        world.cut_power(node);
        match fate {
            GoesBack => world.replace_disk(node, copies[node.0 as usize].clone()),
            IsEmptied => world.replace_disk(node, DiskImage::default().restored()),
            _ => {}
        }
    }
    quay.sim.world().heal(cut);
    let living = || (0..NODES).filter(|&node| fates[node as usize] != Dies);
    quay.start(living().filter(|&node| fates[node as usize] != RunsOn));
    for _ in 0..4 {
        quay.sim.run_for(secs(3));
        let Some(&(_, missing)) = quay.waits().first() else { break };
        quay.order(Order::GoOnWithout { missing, new: NodeId(3) });
        if rng.bool() {
            quay.sim.run_for(micros(rng.u64(..150_000)));
            quay.cut_power();
            quay.start(living());
        }
    }
    let drives = quay.drives();
    assert_ne!(drives, Some(true), "seed {seed}: {fates:?} under {rules}");
    drives.is_some()
}

/// `GOING_BACK_SEEDS=1000..4000` runs others.
#[test]
fn no_loss_of_disks_lets_a_stopped_machine_drive() {
    let seeds = std::env::var("GOING_BACK_SEEDS").unwrap_or("0..200".into());
    let (from, to) = seeds.split_once("..").unwrap();
    let served = Vec::from_iter((from.parse().unwrap()..to.parse().unwrap()).map(lose_disks_after_a_stop));
    let count = served.iter().filter(|&&it| it).count();
    assert!(count > served.len() / 2, "only {count} shards served again");
}

#[test]
fn a_power_cut_with_one_bad_disk_at_most_stops_nothing() {
    for rules in [trip(), synchronizer("'rig'", INTERLOCK)] {
        let mut quay = Quay::new(0, &rules);
        quay.detach();
        let copies = quay.back_up();
        quay.restore(&copies[..1]);
        quay.restore(&[DiskImage::default().restored()]);
        assert_eq!(quay.drives(), Some(true));
    }
}

const INTERLOCK: &str = "interlock = [{ message = 'drive', after = 'stop', until = 'resume' }]";

#[test]
fn a_shard_that_the_copies_know_nothing_of_does_not_start_anew() {
    let mut quay = Quay::new(0, &trip());
    quay.restore(&vec![DiskImage::default().restored(); NODES as usize]);
    assert_eq!(quay.waits()[0].0, Wait::Data);
}

#[test]
fn a_node_that_is_left_out_of_a_restore_makes_its_shard_wait_for_a_choice() {
    for (given_up, keeps_stop) in [(2, false), (0, true)] {
        let mut quay = Quay::new(0, "");
        let copies = quay.back_up();
        quay.stop();
        quay.sim.run_for(secs(1));
        quay.restore(&copies[..2]);
        assert_eq!(quay.waits().first().map(|it| it.0), Some(Wait::History));
        quay.order(Order::GoOnWithout { missing: NodeId(given_up), new: NodeId(given_up) });
        quay.sim.run_for(secs(3));
        assert!(quay.drives().is_some());
        assert_eq!(quay.sim.latch(quay.rig), keeps_stop);
    }
}

#[test]
fn a_follower_does_not_name_a_leader_that_has_restarted() {
    let mut quay = Quay::new(0, "");
    [0, 1].into_iter().for_each(|node| quay.sim.world().cut_power(NodeId(node)));
    quay.start([0]);
    quay.sim.run_for(secs(3));
    assert_eq!(quay.sim.world().status(NodeId(2)).unwrap().shards[0].leader, None);
}
