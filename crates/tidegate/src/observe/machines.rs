//! How many of each zone's machines are stopped, by the word of the replicas that answered.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidegate_proto::{ActorId, Cluster, Pool};

use super::{GatewayView, gateways::best_informed, overview::zone_of, watcher::Reading};

/// Of a zone's equipment actors.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[non_exhaustive]
pub struct MachineCounts {
    /// Those in service.
    pub all: usize,
    /// Those that are [stopped](super::ActorView::is_stopped).
    pub stopped: usize,
    /// Those for which no replica can say.
    pub unknown: usize,
}

/// Whether each equipment actor is stopped, if a replica can say.
pub(super) struct Machines(BTreeMap<ActorId, Option<bool>>);

impl Machines {
    pub(super) fn new(cluster: &Cluster, readings: &[Option<&Reading>], gateways: &[GatewayView]) -> Self {
        let best = best_informed(readings);
        let at_gateway: BTreeSet<_> =
            gateways.iter().filter(|it| it.stops_its_machine()).filter_map(|it| it.actor.as_ref()).collect();
        let is_equipment = |id: ActorId| cluster.shard(id.shard).is_some_and(|it| it.pool == Pool::Equipment);
        let machines = cluster.actors().filter(|&(id, _)| is_equipment(id) && !cluster.is_retired(id));
        let is_stopped = |id: ActorId, name| {
            Some(best.get(&id.shard)?.stopped.contains(id.slot) || at_gateway.contains(name))
        };
        Self(machines.map(|(id, spec)| (id, is_stopped(id, &spec.name))).collect())
    }

    pub(super) fn by_zone<'a>(&self, cluster: &'a Cluster) -> BTreeMap<&'a str, MachineCounts> {
        let mut zones = BTreeMap::<_, MachineCounts>::new();
        for (id, &is_stopped) in &self.0 {
            let counts = zones.entry(zone_of(cluster, id.shard)).or_default();
            counts.all += 1;
            counts.stopped += usize::from(is_stopped == Some(true));
            counts.unknown += usize::from(is_stopped.is_none());
        }
        zones
    }

    /// The fixed sets that have machines, all of which are stopped.
    pub(super) fn stopped_sets(&self, cluster: &Cluster) -> Vec<String> {
        let are_stopped = |members: &[ActorId]| {
            let mut machines = members.iter().filter_map(|id| self.0.get(id)).peekable();
            machines.peek().is_some() && machines.all(|&is_stopped| is_stopped == Some(true))
        };
        cluster
            .sets
            .iter()
            .filter(|(_, members)| are_stopped(members))
            .map(|(name, _)| name.clone())
            .collect()
    }
}
