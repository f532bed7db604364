//! Every listed actor, with where it is and what holds it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use futures_lite::future::{block_on, zip};
use serde::Serialize;
use tidegate_proto::{
    ActorId, Held, ShardId,
    inquiry::{Finding, Freshness, Membership, Query, Reply, Whereabouts},
};

use super::{
    Contact, JSON_VERSION, Overview, Stops, Watcher, overview::zone_of, table::table, words::printable,
};
use crate::{
    Directory, ReadError,
    client::Inquiries,
    directory::{actors_of, index_in, type_in},
};

/// The actors of the cluster file, without those that have retired.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct Fleet {
    /// Of this format.
    pub version: u32,
    /// By type and number.
    pub actors: Vec<ActorView>,
    /// Shards whose leaders did not answer.
    pub unreached: Vec<u32>,
}

/// Where one actor is, and what holds it.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct ActorView {
    /// Its name.
    pub actor: String,
    /// Of its shard's nodes.
    pub zone: String,
    /// The node that runs it.
    pub node: Option<String>,
    /// The sets whose broadcasts reach it.
    pub sets: Vec<String>,
    /// Its own endpoints, unless it is parked. `None` if no replica can say.
    pub gateways: BTreeMap<String, Option<Contact>>,
    /// Each stop that has had no resume, such as `stop from key button`, and then `parked`, `hold`, `restart` and `trip`.
    pub held_by: Vec<String>,
    /// If not, its shard's leader did not answer, and more may hold it.
    pub is_current: bool,
}

impl Watcher {
    /// Asks every shard, and blocks for some seconds if one is silent. The key must be an operator's, or have been issued
    /// with `--read`. `overview` is [this watcher's](Self::overview).
    pub fn fleet(&self, overview: &Overview) -> Result<Fleet, ReadError> {
        let inquiries = Inquiries::new(&self.client);
        let (results, stops) = block_on(zip(inquiries.ask_all(Query::Fleet), self.client.stops()));
        let (names, stops, mut found) = (self.client.directory(), stops?, BTreeMap::new());
        for result in results {
            match result {
                (shard, Ok(Reply { freshness: Freshness::Current, finding: Finding::Fleet(own), .. })) => {
                    found.insert(shard, BTreeMap::from_iter(own.into_iter().map(|it| (it.slot, it))));
                }
                (_, Ok(_) | Err(ReadError::Silent(_))) => {}
                (_, Err(why)) => return Err(why),
            }
        }
        found.retain(|shard, _| !stops.unreached.contains(&shard.0));
        Ok(Fleet::new(names, overview, &stops, &found))
    }
}

impl Fleet {
    fn new(
        names: &Directory,
        overview: &Overview,
        stops: &Stops,
        found: &BTreeMap<ShardId, BTreeMap<u32, Whereabouts>>,
    ) -> Self {
        let cluster = names.cluster();
        let (mut fixed, mut stopped) = (BTreeMap::<ActorId, Vec<_>>::new(), BTreeMap::<&str, Vec<_>>::new());
        for (name, members) in &cluster.sets {
            members.iter().for_each(|&it| fixed.entry(it).or_default().push(name.clone()));
        }
        for stop in &stops.stops {
            let words = match stop.from.starts_with("default stop") {
                true => stop.from.clone(),
                false => format!("{} from {}", stop.kind, stop.from),
            };
            stop.actors.iter().for_each(|it| stopped.entry(it).or_default().push(words.clone()));
        }
        let mut gateways = BTreeMap::<_, Vec<_>>::new();
        overview.gateways.iter().for_each(|it| gateways.entry(it.actor.as_deref()).or_default().push(it));
        let restarts = overview.holds.iter().filter(|it| it.name == Held::RESTART);
        let restarted = BTreeSet::from_iter(restarts.flat_map(|it| &it.shards));

        let mut actors = Vec::new();
        for (id, spec) in actors_of(cluster) {
            let (shard, name) = (found.get(&id.shard), &*spec.name);
            let known = shard.and_then(|all| all.get(&id.slot));
            if shard.is_some() && known.is_none() || cluster.retirements.actors.contains(&id) {
                continue;
            }
            let own = gateways.remove(&Some(name)).unwrap_or_default();
            let joined = known.iter().flat_map(|it| &it.sets).filter(|(_, is)| *is != Membership::Joining);
            let joined = joined.filter_map(|(set, _)| Some(cluster.dynamic_sets.get(set)?.name.clone()));
            let awaits_release =
                restarted.contains(&id.shard.0) || known.is_some_and(|it| it.is_held_visitor);
            let holds = [
                ("parked", known.is_some_and(|it| it.parking.is_some())),
                ("hold", known.is_some_and(|it| it.is_held)),
                ("restart", awaits_release && !own.is_empty()),
                ("trip", own.iter().any(|it| it.is_tripped)),
            ];
            let holds = holds.into_iter().filter(|it| it.1).map(|it| it.0.into());
            actors.push(ActorView {
                actor: name.into(),
                zone: zone_of(cluster, id.shard).into(),
                node: overview.shards.get(id.shard.0 as usize).and_then(|it| it.leader.clone()),
                sets: fixed.remove(&id).into_iter().flatten().chain(joined).collect(),
                gateways: own.iter().map(|it| (it.endpoint.clone(), it.contact)).collect(),
                held_by: stopped.remove(name).into_iter().flatten().chain(holds).collect(),
                is_current: shard.is_some(),
            });
        }
        actors.sort_by_cached_key(|it| (type_in(&it.actor).to_owned(), index_in(&it.actor)));
        let unreached = (0..cluster.shards.len() as u32).filter(|&it| !found.contains_key(&ShardId(it)));
        Self { version: JSON_VERSION, actors, unreached: unreached.collect() }
    }
}

impl fmt::Display for Fleet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |it: &ActorView| {
            let gateway = |(name, contact): (_, &Option<Contact>)| {
                format!("{name} {}", contact.map_or("unknown", Into::into))
            };
            let gateways = Vec::from_iter(it.gateways.iter().map(gateway)).join(", ");
            let doubt = (!it.is_current).then(|| "NOT KNOWN".to_owned());
            let held_by = Vec::from_iter(it.held_by.iter().cloned().chain(doubt)).join(", ");
            let cells = [
                &it.actor,
                &it.zone,
                it.node.as_deref().unwrap_or(""),
                &it.sets.join(", "),
                &gateways,
                &held_by,
            ];
            cells.map(|cell| if cell.is_empty() { "-".into() } else { printable(cell) }).join("\t")
        };
        let head = std::iter::once("ACTOR\tZONE\tNODE\tSETS\tGATEWAY\tHELD BY".into());
        table(f, head.chain(self.actors.iter().map(row)))
    }
}
