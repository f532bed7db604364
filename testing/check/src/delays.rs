//! How much time the drill's faults and the machine's stalls can have taken from a shard, a client or a gateway.
//!
//! Every excuse rests on this. Nothing that the runtime believes or does adds to it: a node that was busy,
//! or a timer that rang late, has lost no time.

use std::ops::Range;

use rustc_hash::FxHashMap;
use tidegate_scenario::Effect;

use crate::{
    Author, FaultEvent, MILLISECOND, Nanos, Plan, Run,
    excuses::CATCH_UP,
    losses::{Loss, Losses, lost_by_two},
    nanos,
};

/// What had only just been logged can be lost with its leader.
const UNCOMMITTED: Nanos = 50 * MILLISECOND;
/// For followers to notice that an idle leader has gone, besides some ticks.
const NOTICE: Nanos = 200 * MILLISECOND;
const TICKS_TO_NOTICE: Nanos = 5;
/// For one replica to take the lead from another that is there, besides a tick.
const HAND_OVER: Nanos = 40 * MILLISECOND;
/// For a node to catch up after an absence.
const RETURN: Nanos = 1000 * MILLISECOND;
/// For one to start, and to be found again by its gateways.
const RESTART: Nanos = 1100 * MILLISECOND;
/// A gateway must be served again this long after it could hear again.
pub(crate) const REATTACH: Nanos = 500 * MILLISECOND;
/// Nothing waits for more packets or syncs than this, one after another.
const STEPS: Nanos = 10;
/// The runtime's, where the scenario names none.
const TICK: Nanos = 10 * MILLISECOND;
/// Longer than the runtime's, so that stand-ins' stalls excuse nothing unless the scenario names its own.
const REPLACE_AFTER: Nanos = 30_000 * MILLISECOND;

/// What is held to have taken time. Each takes in those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    Fault,
    /// By other programs, or by a virtual machine's host.
    Stall,
    /// A stall that the drill's own load may have caused. It proves nothing either way.
    Load,
}

impl Cause {
    pub(crate) const ALL: [Self; 3] = [Self::Fault, Self::Stall, Self::Load];
}

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) struct Stall {
    pub author: Author,
    pub loss: Loss,
    pub is_outside: bool,
}

fn by_author(stalls: &[Stall], cause: Cause) -> FxHashMap<Author, Losses> {
    let mut all = FxHashMap::<_, Vec<_>>::default();
    for stall in stalls.iter().filter(|it| cause >= if it.is_outside { Cause::Stall } else { Cause::Load }) {
        all.entry(stall.author).or_default().push(stall.loss.clone());
    }
    all.into_iter().map(|(author, losses)| (author, Losses::from_iter(losses))).collect()
}

/// What faults did to one node.
struct Harm {
    /// It was no use to a quorum.
    absent: Losses,
    /// It held up the shards that it led, until another took over.
    leading: Losses,
    /// Its packets were lost or late.
    link: Losses,
}

/// What faults did to everyone.
struct Harms {
    nodes: Vec<Harm>,
    /// When each zone's client was dead or cut off, and the gateways of each node's equipment.
    clients: Vec<Losses>,
    gateways: Vec<Losses>,
}

pub(crate) struct Delays<'a> {
    plan: &'a Plan,
    /// By cause, since stalls prolong faults.
    harms: [Harms; 3],
    /// By zone: from when its shards can have other nodes than at first, and which.
    moves: Vec<(Nanos, Vec<u32>)>,
    /// By cause.
    stalls: [FxHashMap<Author, Losses>; 3],
}

impl<'a> Delays<'a> {
    pub(crate) fn new(plan: &'a Plan, run: &Run, stalls: &[Stall]) -> Self {
        let stalls = Cause::ALL.map(|cause| by_author(stalls, cause));
        let harms = |stalls| {
            let faults = run.faults.iter().map(|fault| prolonged(plan, fault, stalls)).collect();
            Harms::new(plan, &Run { epoch: run.epoch, faults })
        };
        Self {
            plan,
            harms: stalls.each_ref().map(harms),
            moves: (0..plan.scenario.terminal.zones).map(|zone| moves(plan, run, zone)).collect(),
            stalls,
        }
    }

    /// What the machine took from a node, a client or a gateway.
    pub(crate) fn stalled(&self, author: Author, cause: Cause, span: &Range<Nanos>) -> Nanos {
        self.stalls[cause as usize].get(&author).map_or(0, |stalls| stalls.within(span))
    }

    /// From the shards of this home. Any of their nodes may have been the leader.
    pub(crate) fn of_shard(&self, home: u32, cause: Cause, span: &Range<Nanos>) -> Nanos {
        let [leader, _] = self.worst(home, cause, span, |harm| &harm.leading);
        leader.max(self.of_quorum(home, cause, span))
    }

    /// From a zone's client, on its way to the nodes.
    pub(crate) fn of_client(&self, zone: u32, cause: Cause, span: &Range<Nanos>) -> Nanos {
        self.harms[cause as usize].clients[zone as usize].within(span)
            + self.stalled(Author::Client(zone), cause, span)
    }

    /// From a command on its way to this machine. One node that has failed or stalled takes nothing.
    pub(crate) fn of_brake(&self, machine: u32, cause: Cause, span: &Range<Nanos>) -> Nanos {
        let home = self.plan.roster.home(machine);
        let [link, _] = self.worst(home, Cause::Fault, span, |harm| &harm.link);
        let own = self.harms[cause as usize].gateways[home as usize].within(span)
            + self.stalled(Author::Gateway(machine), cause, span);
        own + link + self.of_quorum(home, cause, span)
    }

    pub(crate) fn of_quorum(&self, home: u32, cause: Cause, span: &Range<Nanos>) -> Nanos {
        let absent = |node: u32| &self.harms[cause as usize].nodes[node as usize].absent;
        let by_turns = lost_by_two(self.plan.scenario.replicas_of(home).into_iter().map(absent), span);
        self.worst(home, cause, span, |harm| &harm.absent)[1].max(by_turns)
    }

    /// The least that faults took from any replica of this home.
    pub(crate) fn of_full_outage(&self, home: u32, span: &Range<Nanos>) -> Nanos {
        let absent = |node: u32| self.harms[Cause::Fault as usize].nodes[node as usize].absent.within(span);
        self.plan.scenario.replicas_of(home).into_iter().map(absent).min().unwrap_or(0)
    }

    /// The two largest losses among the nodes of a home's shards.
    fn worst(&self, home: u32, cause: Cause, span: &Range<Nanos>, of: fn(&Harm) -> &Losses) -> [Nanos; 2] {
        let (moved_at, anywhere) = &self.moves[self.plan.scenario.zone_of(home) as usize];
        let nodes = if span.end > *moved_at { anywhere } else { &self.plan.scenario.replicas_of(home)[..] };
        let lost = |&node: &u32| {
            of(&self.harms[cause as usize].nodes[node as usize]).within(span)
                + self.stalled(Author::Node(node), cause, span)
        };
        nodes.iter().map(lost).fold([0; 2], |[first, second], it| [first.max(it), second.max(it.min(first))])
    }
}

impl Harms {
    fn new(plan: &Plan, run: &Run) -> Self {
        let (nodes, zones) = (0..plan.scenario.cluster.nodes, 0..plan.scenario.terminal.zones);
        // What is put off gains this much at each end of a loss.
        let out = |fault: &FaultEvent| Loss::whole(fault.from..back_by(fault, REATTACH - 2 * CATCH_UP));
        let client = |zone| run.faults.iter().filter(|it| strikes_client(plan, it, zone)).map(out).collect();
        let gateway =
            |home| run.faults.iter().filter(|it| strikes_gateways(plan, it, home)).map(out).collect();
        Self {
            nodes: nodes.clone().map(|node| Harm::new(plan, run, node)).collect(),
            clients: zones.map(client).collect(),
            gateways: nodes.map(gateway).collect(),
        }
    }
}

impl Harm {
    fn new(plan: &Plan, run: &Run, node: u32) -> Self {
        let tick = plan.scenario.cluster.tick.map_or(TICK, nanos);
        let (takeover, hand_over) = (NOTICE + TICKS_TO_NOTICE * tick, HAND_OVER + tick);
        let (mut absent, mut leading, mut link) = (Vec::new(), Vec::new(), Vec::new());
        for fault in run.faults.iter().filter(|fault| fault.nodes.contains(&node)) {
            let (from, back) = (fault.from - UNCOMMITTED, back_by(fault, RESTART));
            let slowed = |by: Nanos, is_unbounded| Loss {
                during: from..back.saturating_add(by),
                lost: if is_unbounded { Nanos::MAX } else { STEPS * by },
            };
            // Whatever deposed it, it takes its shards back when it has caught up.
            let handed_back =
                Loss { during: fault.until..fault.until.saturating_add(RETURN), lost: hand_over };
            match fault.effect {
                Effect::KillClient | Effect::KillGateway | Effect::PauseGateway => continue,
                Effect::ClockStep { .. } | Effect::ClockDrift { .. } | Effect::Add => continue,
                Effect::SlowHandler { .. } => leading.push(Loss::whole(fault.from..back)),
                Effect::SlowDisk { delay, bytes_per_s } => {
                    absent.push(slowed(nanos(delay), bytes_per_s.is_some()));
                    leading.push(slowed(nanos(delay), bytes_per_s.is_some()));
                }
                Effect::SlowLink { delay, jitter, loss, .. } => {
                    link.push(slowed(nanos(delay + jitter), loss > 0.0));
                    leading.push(slowed(nanos(delay + jitter), loss > 0.0));
                }
                Effect::Move { .. } | Effect::Drain => {
                    leading.push(Loss { during: fault.from..fault.from + RETURN, lost: hand_over });
                }
                _ => {
                    absent.push(Loss::whole(fault.from..back.max(rejoined_by(plan, run, node, fault))));
                    leading
                        .push(Loss::whole(from..back.saturating_add(hand_over).min(fault.from + takeover)));
                }
            }
            leading.push(handed_back);
        }
        let [absent, leading, link] = [absent, leading, link].map(Losses::from_iter);
        Self { absent, leading, link }
    }
}

fn ends_node(effect: Effect) -> bool {
    effect.kills_nodes() || matches!(effect, Effect::Terminate | Effect::FullDisk | Effect::FailedSync)
}

/// When a fault's victim is whole again. One that kept running has no more to make up than it missed.
fn back_by(fault: &FaultEvent, longest: Nanos) -> Nanos {
    let lasted = fault.until.saturating_sub(fault.from);
    let restarts =
        ends_node(fault.effect) || matches!(fault.effect, Effect::KillClient | Effect::KillGateway);
    fault.until.saturating_add(if restarts { longest } else { longest.min(lasted) })
}

/// A process needs a processor to start again. So it was away for as much longer as it stalled in the time allowed.
fn prolonged(plan: &Plan, fault: &FaultEvent, stalls: &FxHashMap<Author, Losses>) -> FaultEvent {
    let allowed = |author: Author| match author {
        Author::Node(node) if ends_node(fault.effect) && fault.nodes.contains(&node) => Some(RESTART),
        Author::Client(zone) if kills_client(plan, fault, zone) => Some(REATTACH),
        Author::Gateway(machine) if fault.effect == Effect::KillGateway => {
            strikes_gateways(plan, fault, plan.roster.home(machine)).then_some(REATTACH)
        }
        _ => None,
    };
    let lost = |(&author, stalls): (&Author, &Losses)| {
        let (back, mut lost) = (fault.until.saturating_add(allowed(author)?), 0);
        loop {
            match stalls.within(&(fault.until..back.saturating_add(lost))) {
                more if more > lost + MILLISECOND => lost = more,
                _ => return Some(lost),
            }
        }
    };
    FaultEvent { until: fault.until + stalls.iter().filter_map(lost).max().unwrap_or(0), ..fault.clone() }
}

/// A node that restarts waits for any of its fellows that is down, however short its own absence.
fn rejoined_by(plan: &Plan, run: &Run, node: u32, fault: &FaultEvent) -> Nanos {
    let zone = plan.scenario.nodes_of(plan.scenario.zone_of(node));
    let is_waited_for = |other: &&FaultEvent| {
        other.from < back_by(fault, RESTART)
            && other.nodes.iter().any(|it| *it != node && zone.contains(it))
            && (ends_node(other.effect) || matches!(other.effect, Effect::Pause | Effect::Partition { .. }))
    };
    let others = run.faults.iter().filter(|_| ends_node(fault.effect)).filter(is_waited_for);
    others.map(|other| back_by(other, RESTART)).max().unwrap_or(Nanos::MIN)
}

fn is_cut(plan: &Plan, fault: &FaultEvent, zone: u32) -> bool {
    matches!(fault.effect, Effect::Partition { .. }) && plan.scenario.cuts_off_clients(&fault.nodes, zone)
}

pub(crate) fn kills_client(plan: &Plan, fault: &FaultEvent, zone: u32) -> bool {
    fault.effect == Effect::KillClient && fault.is_in(plan, zone)
}

fn strikes_client(plan: &Plan, fault: &FaultEvent, zone: u32) -> bool {
    kills_client(plan, fault, zone) || is_cut(plan, fault, zone)
}

/// Whether it kills, pauses or cuts off the gateways of this node's equipment.
pub(crate) fn strikes_gateways(plan: &Plan, fault: &FaultEvent, home: u32) -> bool {
    matches!(fault.effect, Effect::KillGateway | Effect::PauseGateway) && fault.nodes.contains(&home)
        || is_cut(plan, fault, plan.scenario.zone_of(home))
}

fn moves(plan: &Plan, run: &Run, zone: u32) -> (Nanos, Vec<u32>) {
    let replace_after = plan.scenario.cluster.replace_after.map_or(REPLACE_AFTER, nanos);
    let (mut first, mut nodes) = (Nanos::MAX, Vec::from_iter(plan.scenario.nodes_of(zone)));
    for fault in run.faults.iter().filter(|fault| fault.is_in(plan, zone)) {
        let at = match fault.effect {
            Effect::Move { to } => {
                nodes.extend(plan.scenario.nodes_of(plan.scenario.zone_of(to)));
                fault.from
            }
            Effect::Drain | Effect::Add => fault.from,
            _ if back_by(fault, RESTART) > fault.from + replace_after => fault.from + replace_after,
            _ => continue,
        };
        first = first.min(at);
    }
    nodes.sort_unstable();
    nodes.dedup();
    (first, nodes)
}
