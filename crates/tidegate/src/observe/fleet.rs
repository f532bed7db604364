//! Every actor of the layout, with the stops that its shard has and the gateways that the nodes hear.

use std::{collections::BTreeMap, fmt};

use futures_lite::future::block_on;
use serde::Serialize;
use tidegate_node::layout::in_brief;
use tidegate_proto::{
    ActorId, ShardId,
    inquiry::{Finding, Freshness, Query, Reply},
};

use super::{GatewayView, JSON_VERSION, Watcher, overview::zone_of, table::table, words::printable};
use crate::{
    Directory, Error, ReadError,
    client::Inquiries,
    directory::{index_in, type_in},
    history::Event,
};

/// The actors of the cluster file, as they stand now.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct Fleet {
    /// Of this format.
    pub version: u32,
    /// How many are in service.
    pub actor_count: usize,
    /// By type and number, without the unknown ones.
    pub actors: Vec<ActorView>,
    /// The actors of the silent shards, which may or may not be stopped.
    pub unknown: Vec<String>,
    /// No replica of these answered.
    pub silent_shards: Vec<u32>,
    /// A replica of these answered, but no leader.
    pub leaderless_shards: Vec<u32>,
}

/// Whether one actor is stopped, and its machine's gateways.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct ActorView {
    /// Its name.
    pub actor: String,
    /// Of its shard's nodes.
    pub zone: String,
    /// Its shard.
    pub shard: u32,
    /// Whether a leader confirmed that no later turn had counted when it was asked.
    pub is_current: bool,
    /// A stop has had no resume, or one of its gateways is tripped or awaits a resume.
    pub is_stopped: bool,
    /// As [`Inspection`](super::Inspection) has them.
    pub stops: Vec<Event>,
    /// Of its own endpoints.
    pub gateways: Vec<GatewayView>,
}

impl Watcher {
    /// Asks every shard and node at once. It blocks for about three seconds if a shard is silent, and fails if every
    /// node is. The key must be an operator's, or have been issued with `--read`.
    pub fn fleet(&self) -> Result<Fleet, Error> {
        let names = self.directory()?;
        let inquiries = Inquiries::new(&self.client());
        let shards = || names.cluster().shards_in_service();
        shards().for_each(|(shard, _)| inquiries.ask(shard, Query::Stops, Freshness::Current));
        let gateways = self.overview()?.gateways;
        let answer = |_| match block_on(inquiries.next()) {
            (shard, Err(ReadError::Silent(_))) => Ok((shard, None)),
            (shard, reply) => reply.map(|reply| (shard, Some(reply))),
        };
        Ok(Fleet::new(&names, shards().map(answer).collect::<Result<_, _>>()?, gateways))
    }
}

impl Fleet {
    fn new(names: &Directory, replies: BTreeMap<ShardId, Option<Reply>>, gateways: Vec<GatewayView>) -> Self {
        let (mut stops, mut own_gateways) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut silent_shards, mut leaderless_shards) = (Vec::new(), Vec::new());
        for (shard, reply) in replies {
            let Some(Reply { freshness, finding: Finding::Stops { stops: found, .. }, .. }) = reply else {
                silent_shards.push(shard.0);
                continue;
            };
            leaderless_shards.extend((freshness != Freshness::Current).then_some(shard.0));
            for stop in found {
                let actor = stop.slot.map(|slot| ActorId { shard, slot });
                stops.entry(actor).or_default().push(Event::of_stop(names, shard, stop));
            }
        }
        gateways.into_iter().for_each(|it| own_gateways.entry(it.actor.clone()).or_default().push(it));

        let cluster = names.cluster();
        let mut in_service: Vec<_> = cluster.actors().filter(|&(id, _)| !cluster.is_retired(id)).collect();
        in_service.sort_by_cached_key(|(_, spec)| (type_in(&spec.name), index_in(&spec.name)));
        let (actor_count, mut actors, mut unknown) = (in_service.len(), Vec::new(), Vec::new());
        for (id, spec) in in_service {
            if silent_shards.binary_search(&id.shard.0).is_ok() {
                unknown.push(spec.name.clone());
                continue;
            }
            let stops = stops.remove(&Some(id)).unwrap_or_default();
            let gateways = own_gateways.remove(&Some(spec.name.clone())).unwrap_or_default();
            actors.push(ActorView {
                actor: spec.name.clone(),
                zone: zone_of(cluster, id.shard).into(),
                shard: id.shard.0,
                is_current: leaderless_shards.binary_search(&id.shard.0).is_err(),
                is_stopped: !stops.is_empty() || gateways.iter().any(GatewayView::stops_its_machine),
                stops,
                gateways,
            });
        }
        Self { version: JSON_VERSION, actor_count, actors, unknown, silent_shards, leaderless_shards }
    }

    /// Whether the leader of every shard answered.
    pub fn is_complete(&self) -> bool {
        self.silent_shards.is_empty() && self.leaderless_shards.is_empty()
    }

    /// With `clock` to spell a stop's time.
    pub(crate) fn write(&self, f: &mut fmt::Formatter<'_>, clock: impl Fn(&Event) -> String) -> fmt::Result {
        if !self.actors.is_empty() {
            let rows = self.actors.iter().map(|actor| actor.row(&clock));
            table(f, std::iter::once("ACTOR\tZONE\tGATEWAY\tSTATE".into()).chain(rows))?;
        }
        let stopped = self.actors.iter().filter(|actor| actor.is_stopped).count();
        let known = if self.is_complete() { "" } else { "known to be " };
        write!(f, "{stopped} of {} actors are {known}stopped.", self.actor_count)?;
        let numbers = |shards: &[u32]| shards.iter().map(u32::to_string).collect::<Vec<_>>().join(" ");
        if !self.leaderless_shards.is_empty() {
            let shards = numbers(&self.leaderless_shards);
            write!(f, "\nNo leader answered for these shards, so their actors may be OUT OF DATE: {shards}")?;
        }
        if !self.silent_shards.is_empty() {
            write!(f, "\nNo replica answered for these shards: {}", numbers(&self.silent_shards))?;
        }
        if !self.unknown.is_empty() {
            write!(f, "\nIt is NOT KNOWN whether their actors are stopped: {}", in_brief(&self.unknown))?;
        }
        Ok(())
    }
}

impl ActorView {
    fn row(&self, clock: impl Fn(&Event) -> String) -> String {
        let gateway = |it: &GatewayView| {
            let contact = it.contact.map_or("unknown", Into::into);
            format!("{} {contact}{}", it.endpoint, if it.not_braked.is_empty() { "" } else { ", NOT braked" })
        };
        let gateways: Vec<_> = self.gateways.iter().map(gateway).collect();
        let gateways = if gateways.is_empty() { "-".into() } else { gateways.join("; ") };
        let state = match self.stops.first() {
            Some(stop) => {
                let [kind, from] = [&stop.kind, &stop.from].map(|it| it.as_deref().unwrap_or("unknown"));
                format!("STOPPED since {}: {kind} from {from}", clock(stop))
            }
            None if self.gateways.iter().any(|it| it.is_tripped) => {
                "STOPPED by a trip that has had no turn".into()
            }
            None if self.is_stopped => "STOPPED by a restore or by `apply`".into(),
            None => "running".into(),
        };
        let doubt = if self.is_current { "" } else { " (may be out of date)" };
        [&self.actor, &self.zone, &gateways, &(state + doubt)].map(|cell| printable(cell)).join("\t")
    }
}

impl fmt::Display for Fleet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(f, |stop| humantime_serde::re::humantime::format_rfc3339_millis(stop.time).to_string())
    }
}

#[cfg(test)]
mod tests {
    use tidegate_proto::{ActorSpec, ActorType, Cluster, NodeId, NodeSpec, Pool, ShardSpec, history::Told};

    use super::*;

    #[test]
    fn the_actors_of_a_silent_shard_are_called_neither_stopped_nor_running() {
        let shard = |numbers: [u32; 2]| ShardSpec {
            pool: Pool::Equipment,
            members: [NodeId(0); 3],
            actors: numbers
                .map(|it| ActorSpec { name: format!("crane/{it}"), actor_type: ActorType(1) })
                .into(),
        };
        let nodes = vec![NodeSpec { name: "node-0".into(), zone: "north".into(), domain: None }];
        let cluster = Cluster { nodes, shards: vec![shard([10, 2]), shard([0, 1])], ..Cluster::default() };
        let stops = vec![Told { at: 0, slot: Some(0), what: None, shown: None }];
        let finding = Finding::Stops { stops, end: Default::default(), are_declared: true };
        let reply = Reply { from: NodeId(0), freshness: Freshness::Current, finding };
        let replies = [(ShardId(0), Some(reply)), (ShardId(1), None)].into();
        let fleet = Fleet::new(&Directory::new(cluster.into()), replies, Vec::new());

        let states: Vec<_> = fleet.actors.iter().map(|it| (&*it.actor, it.is_stopped)).collect();
        assert_eq!((states, fleet.is_complete()), (vec![("crane/2", false), ("crane/10", true)], false));
        let end = "1 of 4 actors are known to be stopped.\nNo replica answered for these shards: 1\n\
                   It is NOT KNOWN whether their actors are stopped: crane/0, crane/1";
        assert!(fleet.to_string().ends_with(end), "{fleet}");
    }
}
