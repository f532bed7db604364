//! What the faults of the moment mean for each party and link, however they overlap.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Effect, Network, Party, Scenario};

/// The incidents that have begun and not ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InForce {
    incidents: BTreeMap<usize, (Effect, Vec<u32>)>,
}

/// One direction of a link: the scenario's network, made worse by faults. A cut has a `loss` of 1.
pub type Link = Network;

impl InForce {
    pub fn begin(&mut self, incident: usize, effect: Effect, mut nodes: Vec<u32>) {
        nodes.sort_unstable();
        self.incidents.insert(incident, (effect, nodes));
    }

    /// Gives back the incident's nodes. An `add` or `apply` is never undone.
    pub fn end(&mut self, incident: usize) -> Vec<u32> {
        if let Some((Effect::Add | Effect::Apply, nodes)) = self.incidents.get(&incident) {
            return nodes.clone();
        }
        self.incidents.remove(&incident).map(|(_, nodes)| nodes).unwrap_or_default()
    }

    /// The effects that name this node.
    pub fn on(&self, node: u32) -> impl Iterator<Item = Effect> + '_ {
        self.incidents.values().filter(move |(_, nodes)| has(nodes, node)).map(|&(effect, _)| effect)
    }

    pub fn is_down(&self, scenario: &Scenario, party: Party) -> bool {
        match party {
            Party::Node(node) => self.on(node).any(|effect| effect.kills_nodes()),
            Party::Client(zone) => {
                scenario.nodes_of(zone).flat_map(|node| self.on(node)).any(|e| e == Effect::KillClient)
            }
            Party::Gateways { home, .. } => self.has(home, Effect::KillGateway),
        }
    }

    pub fn is_paused(&self, party: Party) -> bool {
        match party {
            Party::Node(node) => self.has(node, Effect::Pause),
            Party::Client(_) => false,
            Party::Gateways { home, .. } => self.has(home, Effect::PauseGateway),
        }
    }

    pub fn has(&self, node: u32, effect: Effect) -> bool {
        self.on(node).any(|other| other == effect)
    }

    /// How many nodes the cluster file has.
    pub fn listed(&self, scenario: &Scenario) -> u32 {
        if self.has(scenario.founders(), Effect::Add) { scenario.cluster.nodes } else { scenario.founders() }
    }

    /// The nodes of each `apply` so far.
    pub fn purchases(&self) -> Vec<Vec<u32>> {
        self.incidents
            .values()
            .filter(|(effect, _)| *effect == Effect::Apply)
            .map(|(_, nodes)| nodes.clone())
            .collect()
    }

    pub fn sync_delay(&self, node: u32) -> Duration {
        self.on(node)
            .map(|e| if let Effect::SlowDisk { delay, .. } = e { delay } else { Duration::ZERO })
            .sum()
    }

    pub fn disk_bytes_per_s(&self, node: u32) -> Option<u64> {
        self.on(node)
            .filter_map(|e| if let Effect::SlowDisk { bytes_per_s, .. } = e { bytes_per_s } else { None })
            .min()
    }

    pub fn handler_factor(&self, node: u32) -> f64 {
        self.on(node).map(|e| if let Effect::SlowHandler { factor } = e { factor } else { 1.0 }).product()
    }

    /// On top of the node's own [`ClockError`](crate::ClockError).
    pub fn extra_drift_ppm(&self, node: u32) -> f64 {
        self.on(node).map(|e| if let Effect::ClockDrift { ppm } = e { ppm } else { 0.0 }).sum()
    }

    pub fn link(&self, scenario: &Scenario, from: Party, to: Party) -> Link {
        scenario.network.then(self.harm(scenario, from, to))
    }

    /// What the faults alone do to a link.
    pub fn harm(&self, scenario: &Scenario, from: Party, to: Party) -> Link {
        let is_named = |nodes, party| matches!(party, Party::Node(node) if has(nodes, node));
        let harms = self.incidents.values().filter_map(|(effect, nodes)| match *effect {
            Effect::Partition { one_way } => {
                let (sends, gets) = (is_cut_off(scenario, nodes, from), is_cut_off(scenario, nodes, to));
                (sends != gets && (sends || !one_way)).then(|| Link { loss: 1.0, ..Link::default() })
            }
            Effect::SlowLink { delay, jitter, loss, one_way } => {
                let applies = is_named(nodes, from) || (is_named(nodes, to) && !one_way);
                applies.then_some(Link { delay, jitter, loss, duplicate: 0.0 })
            }
            _ => None,
        });
        harms.fold(Link::default(), Link::then)
    }
}

impl Link {
    /// One after the other.
    #[must_use]
    pub fn then(self, next: Self) -> Self {
        let either = |a: f64, b: f64| 1.0 - (1.0 - a) * (1.0 - b);
        Self {
            delay: self.delay + next.delay,
            jitter: self.jitter + next.jitter,
            loss: either(self.loss, next.loss),
            duplicate: either(self.duplicate, next.duplicate),
        }
    }
}

fn has(nodes: &[u32], node: u32) -> bool {
    nodes.binary_search(&node).is_ok()
}

fn is_cut_off(scenario: &Scenario, nodes: &[u32], party: Party) -> bool {
    match party {
        Party::Node(node) => has(nodes, node),
        client => scenario.cuts_off_clients(nodes, scenario.zone_around(client)),
    }
}
