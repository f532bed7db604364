//! Random faults within the fault model, some of them aimed at the worst moments.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use tidegate_proto::{NodeId, Order, Peer, Role, ShardId, Span, Wait};
use tidegate_scenario::Effect;
use tidegate_sim::{Conditions, DiskImage, Ends, Impairment, Rng, Sign, up_to};

use crate::simulated::stage::Stage;

/// How long an aim waits for its moment.
const PATIENCE: Span = Span::millis(150);
/// Long enough for an election of all members.
const EXILE: Span = Span::millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub(super) enum Blow {
    Kill,
    PowerLoss,
    Wipe,
    StaleDisk,
    CorruptLog,
    FailedSync,
    KillClient,
    /// A kill that lasts until the node has been replaced in its shards.
    Absence,
    /// Its replicas move away while it runs, so the node that leaves a shard still talks.
    Drain,
    Terminate,
    /// Of a zone, or of all nodes.
    Blackout,
    /// Likewise, but the hosts keep their boots.
    PlannedStop,
    /// Two nodes are drained. Then they and a third are given old or empty disks, and cut off.
    Exodus,
    Pause,
    /// Between a clock read and a handler, or in the middle of one.
    PauseInJob,
    /// Every node is paused briefly again and again, as on a machine with too few cores.
    Stutter,
    Isolate,
    Split,
    CutOneLink,
    /// Loss, duplicates and long stragglers on every link.
    BadNetwork,
    SlowLink,
    SlowDisk,
    SlowHandler,
    /// To any rate within the budget, and often to its limit.
    Drift,
    /// Only in a terminal with gateways.
    KillGateway,
    PauseGateway,
}

impl Blow {
    pub(super) const ON_GATEWAYS: [Self; 2] = [Self::KillGateway, Self::PauseGateway];

    pub(super) fn restarts(self) -> bool {
        use Blow::*;
        matches!(
            self,
            Kill | PowerLoss
                | Wipe
                | StaleDisk
                | CorruptLog
                | FailedSync
                | KillClient
                | Absence
                | Terminate
                | Blackout
                | PlannedStop
                | Exodus
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
enum Aim {
    Anywhere,
    /// A node has just voted, or won.
    MidVote,
    /// A node is recovering.
    MidRecovery,
    /// A few writes after a member of a group has run: around its votes and the decision.
    MidGroup,
    AfterHandlers,
    AfterSync,
}

pub(super) struct Storm<'a> {
    stage: &'a mut Stage,
    rng: Rng,
    blows: &'a [Blow],
    ends_at: Span,
    /// Long faults soon leave no quorum anywhere, so some storms have only short ones.
    longest_ms: f64,
    struck: usize,
    /// The strikes in force, by when they end, with what the stage knows nothing of.
    standing: BTreeMap<(Span, usize), Option<Impairment>>,
    /// Nodes that have not yet recovered from a bad disk.
    bad_disks: BTreeSet<u32>,
    /// The pauses that wait for a job, by node.
    traps: BTreeMap<u32, Span>,
    older_disks: BTreeMap<u32, DiskImage>,
    log: &'a mut Vec<String>,
}

impl<'a> Storm<'a> {
    pub(super) fn new(
        stage: &'a mut Stage,
        mut rng: Rng,
        blows: &'a [Blow],
        ends_at: Span,
        log: &'a mut Vec<String>,
    ) -> Self {
        let (standing, bad_disks, traps, older_disks) = Default::default();
        let longest_ms = [30.0, 200.0, 1_000.0][rng.usize(..3)];
        Self {
            stage,
            rng,
            blows,
            ends_at,
            longest_ms,
            struck: 0,
            standing,
            bad_disks,
            traps,
            older_disks,
            log,
        }
    }

    /// Returns at the storm's end, with every fault undone.
    pub(super) fn rage(&mut self) {
        let usual_gap = Span::millis([30, 150, 600][self.rng.usize(..3)]);
        if self.blows.contains(&Blow::Exodus) && self.rng.bool() {
            self.exodus();
        }
        loop {
            // A blow that follows another closely lands in the takeover that the first one caused.
            let most = if self.rng.u32(..3) == 0 { Span::millis(10) } else { usual_gap * 2 };
            let gap = up_to(&mut self.rng, most);
            self.wait(gap, |_| None);
            let copied = self.any_node();
            self.older_disks.insert(copied, self.stage.world.copy_disk(NodeId(copied)));
            let aim = *self.rng.choice(<Aim as strum::VariantArray>::VARIANTS).expect("there are aims");
            let victim = self.take_aim(aim);
            if self.now() >= self.ends_at {
                // An aim that hits at the very last instant returns before the strikes have ended.
                self.wait(Span::ZERO, |_| None);
                self.call_operator();
                return self
                    .traps
                    .keys()
                    .for_each(|&node| self.stage.world.cancel_pause_in_job(NodeId(node)));
            }
            let blow = self.blows[self.rng.usize(..self.blows.len())];
            let node = victim.unwrap_or_else(|| self.any_node());
            self.strike(blow, node, victim.map_or(Aim::Anywhere, |_| aim));
        }
    }

    /// One bad disk can leave two members blank, if the other is new to the shard. Going on then loses nothing,
    /// which the checker sees to, but takes an operator's word. It is given in the rest after the storm.
    fn call_operator(&mut self) {
        let operator = self.stage.operator();
        for look in 2..12 {
            self.stage.world.at(self.ends_at + Span::millis(130) * look, move |world| {
                let shards =
                    world.nodes().filter_map(|node| world.status(node)).flat_map(|status| status.shards);
                for shard in shards.filter(|shard| shard.wait == Wait::Data).collect::<Vec<_>>() {
                    let order =
                        Order::GoOnWithout { missing: shard.waiting_for[0], new: shard.waiting_for[0] };
                    world.with_client(operator, |client, now| client.order(now, shard.shard, order));
                }
            });
        }
    }

    /// A shard's former members come back from before it moved, where they cannot hear its present ones.
    fn exodus(&mut self) {
        let anchor = self.any_node();
        let zone = self.zone_around(anchor);
        let shards = self.stage.world.cluster().shards.iter().map(|shard| shard.members.map(|node| node.0));
        let near: Vec<_> = (0..).zip(shards).filter(|(_, members)| zone.contains(&members[0])).collect();
        let Some((shard, mut first)) = self.rng.choice(near).filter(|_| zone.len() >= 5) else { return };
        self.rng.shuffle(&mut first);
        let copies = first.map(|node| self.stage.world.copy_disk(NodeId(node)));
        // Two moves take about as long as a storm, so this one eats into the rest.
        self.ends_at += Span::millis(700);
        let lasts = self.ends_at - self.now();
        self.log_strike(Blow::Exodus, &first[..2], lasts, Aim::Anywhere, ": Drain");
        self.begin(Effect::Drain, first[..2].to_vec(), lasts);
        let has_left = |stage: &Stage| {
            let holds_nothing =
                |&node: &u32| stage.world.status(NodeId(node)).is_some_and(|it| it.shards.is_empty());
            first[..2].iter().all(holds_nothing)
                && zone.clone().all(|node| has_recovered(stage, NodeId(node)))
        };
        while !has_left(self.stage) {
            self.wait(Span::millis(10), |_| None);
            if self.ends_at - self.now() < EXILE {
                return;
            }
        }
        self.bad_disks.insert(first[2]);
        self.log_strike(Blow::Exodus, &first, EXILE, Aim::Anywhere, ": old or empty disks, cut off");
        self.begin(Effect::Partition { one_way: false }, first.to_vec(), EXILE);
        for (node, copy) in first.into_iter().zip(copies) {
            let disk = if self.rng.u32(..4) == 0 { DiskImage::default() } else { copy };
            self.stage.older_disks.insert((self.struck + 1, node), disk);
            self.begin(Effect::StaleDisk { age: Duration::ZERO }, vec![node], Span::millis(1));
        }
        self.wait(EXILE - Span::millis(1), |_| None);
        let leaders = self.stage.world.leaders(ShardId(shard));
        assert!(!leaders.iter().any(|node| first.contains(&node.0)), "shard {shard} has a second copy");
    }

    fn begin(&mut self, effect: Effect, nodes: Vec<u32>, lasts: Span) {
        self.struck += 1;
        self.standing.insert((self.now() + lasts, self.struck), None);
        self.stage.begin(self.struck, effect, nodes);
    }

    fn now(&self) -> Span {
        self.stage.world.now()
    }

    fn any_node(&mut self) -> u32 {
        self.rng.u32(..self.stage.scenario().cluster.nodes)
    }

    fn zone_around(&self, node: u32) -> std::ops::Range<u32> {
        self.stage.scenario().nodes_of(self.stage.scenario().zone_of(node))
    }

    /// Runs the world, ending strikes as they fall due, until `sight` names a victim.
    fn wait(&mut self, most: Span, mut sight: impl FnMut(&Stage) -> Option<NodeId>) -> Option<u32> {
        let limit = self.ends_at.min(self.now() + most);
        loop {
            let next_end = self.standing.keys().next().map_or(limit, |&(at, _)| at.min(limit));
            while self.stage.world.step(next_end) {
                if let Some(&(node, _)) =
                    self.stage.world.signs().iter().find(|(_, sign)| *sign == Sign::PausedInJob)
                {
                    let lasts = self.traps.remove(&node.0).unwrap_or_default();
                    self.stage.note(Effect::Pause, vec![node.0], lasts);
                } else if let Some(node) = sight(self.stage) {
                    return Some(node.0);
                }
            }
            while let Some(strike) = self.standing.first_entry().filter(|strike| strike.key().0 <= next_end) {
                match strike.remove_entry() {
                    (_, Some(impairment)) => self.stage.world.heal(impairment),
                    ((_, incident), None) => self.stage.end(incident),
                }
            }
            if next_end == limit {
                return None;
            }
        }
    }

    fn take_aim(&mut self, aim: Aim) -> Option<u32> {
        let first = |stage: &Stage, wanted: &[Sign]| {
            stage.world.signs().iter().find(|(_, sign)| wanted.contains(sign)).map(|&(node, _)| node)
        };
        match aim {
            Aim::Anywhere => None,
            Aim::AfterHandlers => self.wait(PATIENCE, |stage| first(stage, &[Sign::RanJob])),
            Aim::AfterSync => self.wait(PATIENCE, |stage| first(stage, &[Sign::Synced])),
            Aim::MidGroup => {
                let (turns, mut writes) = (self.stage.sink.group_turns.load(Relaxed), self.rng.u32(..16));
                self.wait(PATIENCE, |stage| {
                    let node = first(stage, &[Sign::WroteEntry])
                        .filter(|_| stage.sink.group_turns.load(Relaxed) > turns)?;
                    writes = writes.saturating_sub(1);
                    (writes == 0).then_some(node)
                })
            }
            Aim::MidVote => {
                let leaders = |stage: &Stage, node| -> Vec<_> {
                    stage
                        .world
                        .status(node)
                        .iter()
                        .flat_map(|status| &status.shards)
                        .map(|shard| shard.leader)
                        .collect()
                };
                let before: Vec<_> = self.stage.world.nodes().map(|node| leaders(self.stage, node)).collect();
                let node = self.wait(PATIENCE, |stage| {
                    first(stage, &[Sign::Woke])
                        .filter(|&node| leaders(stage, node) != before[node.0 as usize])
                })?;
                Some(self.itself_or_neighbour(node))
            }
            Aim::MidRecovery => {
                let mut wakes = self.rng.u32(..12);
                let node = self.wait(PATIENCE, |stage| {
                    let node = first(stage, &[Sign::Woke]).filter(|&node| is_recovering(stage, node))?;
                    wakes = wakes.saturating_sub(1);
                    (wakes == 0).then_some(node)
                })?;
                Some(self.itself_or_neighbour(node))
            }
        }
    }

    fn itself_or_neighbour(&mut self, node: u32) -> u32 {
        if self.rng.bool() { node } else { self.rng.u32(self.zone_around(node)) }
    }

    /// From `least` to `most`, evenly on a logarithmic scale.
    fn length(&mut self, least_ms: f64, most_ms: f64) -> Duration {
        Duration::from_micros((least_ms * (most_ms / least_ms).powf(self.rng.f64()) * 1e3) as u64)
    }

    /// Whether this disk may go bad. A zone has one bad disk at a time, so no shard has two.
    fn may_spoil_disk(&mut self, node: u32) -> bool {
        self.bad_disks.retain(|&node| !has_recovered(self.stage, NodeId(node)));
        let may = self.bad_disks.range(self.zone_around(node)).all(|&other| other == node);
        may && (self.bad_disks.insert(node), true).1
    }

    fn strike(&mut self, blow: Blow, node: u32, aim: Aim) {
        let (least_ms, most_ms) = if matches!(blow, Blow::Absence | Blow::Drain) {
            (600.0, 1_500.0)
        } else {
            (1.0, self.longest_ms)
        };
        let lasts = Span::from(self.length(least_ms, most_ms)).min(self.ends_at - self.now());
        let (one_way, everyone) = (self.rng.bool(), 0..self.stage.scenario().cluster.nodes);
        let mut nodes = vec![node];
        let mut impairment = None;
        let effect = match blow {
            Blow::Wipe | Blow::StaleDisk | Blow::CorruptLog if !self.may_spoil_disk(node) => {
                Effect::PowerLoss
            }
            Blow::Kill | Blow::Absence => Effect::Kill,
            Blow::Drain => Effect::Drain,
            Blow::Terminate => Effect::Terminate,
            Blow::PowerLoss => Effect::PowerLoss,
            Blow::Wipe => Effect::Wipe,
            Blow::StaleDisk => {
                let older = self.older_disks.get(&node).cloned().unwrap_or_default();
                self.stage.older_disks.insert((self.struck + 1, node), older);
                Effect::StaleDisk { age: Duration::ZERO }
            }
            Blow::CorruptLog => Effect::CorruptLog,
            Blow::FailedSync => Effect::FailedSync,
            Blow::KillClient => Effect::KillClient,
            Blow::KillGateway => Effect::KillGateway,
            Blow::PauseGateway => Effect::PauseGateway,
            Blow::Blackout => {
                nodes = if self.rng.bool() { everyone } else { self.zone_around(node) }.collect();
                Effect::PowerLoss
            }
            Blow::PlannedStop => {
                nodes = if self.rng.bool() { everyone } else { self.zone_around(node) }.collect();
                Effect::Terminate
            }
            Blow::Exodus => return,
            Blow::Pause => Effect::Pause,
            Blow::PauseInJob => {
                // It ends before the storm's rest does, even if it is sprung at the last moment.
                let lasts = lasts.min(Span::millis(200));
                self.stage.world.pause_in_job(NodeId(node), self.rng.u32(..12), lasts);
                self.traps.insert(node, lasts);
                return self.log_strike(blow, &nodes, lasts, aim, "");
            }
            Blow::Stutter => {
                let (longest, until) = (self.length(3.0, 60.0).into(), self.now() + lasts);
                for node in self.stage.world.nodes() {
                    self.stage.world.stutter(Peer::Node(node), longest, until);
                }
                self.stage.note(Effect::Pause, everyone.clone().collect(), lasts);
                return self.log_strike(
                    blow,
                    &everyone.collect::<Vec<_>>(),
                    lasts,
                    aim,
                    &format!(": up to {longest:?}"),
                );
            }
            Blow::Isolate => Effect::Partition { one_way },
            Blow::Split => {
                nodes = everyone.filter(|&other| other == node || self.rng.bool()).collect();
                Effect::Partition { one_way }
            }
            Blow::CutOneLink => {
                nodes.push(self.itself_or_neighbour(node));
                let [from, to] = [0, 1].map(|end| Ends::only([Peer::Node(NodeId(nodes[end]))]));
                let to = if nodes[0] == nodes[1] { Ends::all() } else { to };
                impairment = Some(self.stage.world.impair(to, from, one_way, Conditions::CUT));
                Effect::SlowLink { delay: Duration::ZERO, jitter: Duration::ZERO, loss: 1.0, one_way }
            }
            Blow::BadNetwork => {
                nodes = everyone.collect();
                let (loss, straggle_by) = (self.rng.f64() * 0.2, self.length(2.0, 400.0));
                let bad = Conditions {
                    loss,
                    duplicate: 0.2,
                    straggle: 0.2,
                    straggle_by: straggle_by.into(),
                    ..Conditions::PERFECT
                };
                impairment = Some(self.stage.world.impair(Ends::all(), Ends::all(), true, bad));
                Effect::SlowLink { delay: Duration::ZERO, jitter: straggle_by, loss, one_way: false }
            }
            Blow::SlowLink => {
                let (delay, jitter) = (self.length(0.5, 100.0), self.length(0.1, 20.0));
                Effect::SlowLink { delay, jitter, loss: [0.0, 0.3][self.rng.usize(..2)], one_way }
            }
            Blow::SlowDisk => {
                if self.rng.bool() {
                    nodes = self.zone_around(node).collect();
                }
                Effect::SlowDisk { delay: self.length(1.0, 200.0), bytes_per_s: None }
            }
            // Factors that overlap multiply, and such a handler would still be running in the calm.
            Blow::SlowHandler if self.stage.handler_factor(node) > 1.0 => return,
            Blow::SlowHandler => Effect::SlowHandler { factor: self.length(2.0, 200.0).as_secs_f64() * 1e3 },
            Blow::Drift => {
                let limit = f64::from(self.stage.world.cluster().settings.drift_ppm);
                let ppm = if self.rng.bool() { limit } else { (limit * self.rng.f64()).round() };
                Effect::ClockDrift { ppm: if one_way { ppm } else { -ppm } - self.stage.drift_ppm(node) }
            }
        };
        self.log_strike(blow, &nodes, lasts, aim, &format!(": {effect:?}"));
        self.struck += 1;
        // A drift stays, or its end could take the sum of those that overlap past the limit.
        let until = if blow == Blow::Drift { self.ends_at } else { self.now() + lasts };
        self.standing.insert((until, self.struck), impairment);
        match impairment {
            Some(_) => self.stage.note(effect, nodes, lasts),
            None => self.stage.begin(self.struck, effect, nodes),
        }
    }

    fn log_strike(&mut self, blow: Blow, nodes: &[u32], lasts: Span, aim: Aim, detail: &str) {
        let (now, at) = (self.now(), self.now() - self.stage.measured().start);
        self.log
            .push(format!("{at:.3?} (true {now:?}) {blow:?} of {nodes:?} for {lasts:?}, {aim:?}{detail}"));
    }
}

fn is_recovering(stage: &Stage, node: NodeId) -> bool {
    stage.world.status(node).is_some_and(|it| it.shards.iter().any(|shard| shard.role == Role::Recovering))
}

/// A stand-in that lost its disk does not know of its seats, so every node of the zone is asked.
fn has_recovered(stage: &Stage, node: NodeId) -> bool {
    let zone = stage.scenario().nodes_of(stage.scenario().zone_of(node.0));
    let statuses: Option<Vec<_>> = zone.map(|other| stage.world.status(NodeId(other))).collect();
    let (Some(own), Some(statuses)) = (stage.world.status(node), statuses) else { return false };
    let mut seats = statuses.iter().flat_map(|it| &it.shards).filter(|shard| shard.members.contains(&node));
    seats.all(|seat| own.shards.iter().any(|it| it.shard == seat.shard && it.role != Role::Recovering))
}
