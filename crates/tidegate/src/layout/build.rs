//! From a plan to a layout.

mod dynamic;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use rustc_hash::{FxHashMap, FxHashSet};
use tidegate_node::link::MTU_RANGE;
use tidegate_proto::{
    ActorId, ActorSpec, ActorType, Cluster, EndpointId, EndpointSpec, NodeId, NodeSpec, Pool, ShardId,
    ShardSpec, Span, name_hash,
};

use super::{
    Actors, Endpoints, Layout, Members, Node, Placement, Plan, PlanError, Retired, placement, plan::Entry,
};
use crate::Directory;

/// Every node holds the whole directory, so a slip of the finger must not fill its memory.
const ACTORS_MAX: usize = 1_000_000;
const _: () = assert!(ACTORS_MAX <= tidegate_proto::FIRST_SPAWNED_SLOT as usize);
const NAME_BYTES_MAX: usize = 64;
const PORTS: u16 = 3;

type Checked<T = ()> = Result<T, PlanError>;

pub(super) fn wrong(key: &'static str, problem: impl Into<String>, fix: impl Into<String>) -> PlanError {
    PlanError { entry: None, key, problem: problem.into(), fix: fix.into() }
}

pub(super) fn build(plan: &Plan) -> Checked<Layout> {
    check_settings(plan)?;
    let mut builder = Builder { placement: plan.placement, ..Builder::default() };
    let places = plan
        .entries
        .iter()
        .filter_map(|entry| if let Entry::Node(node) = entry { Some(&node.address) } else { None });
    let places: Vec<_> = places.collect();
    builder.addresses = super::address::resolve(&places);
    let names =
        (0..).map(NodeId).zip(places).filter_map(|(node, place)| Some((node, place.host_name()?.clone())));
    let host_names = names.collect();
    builder.cluster.settings = plan.settings.clone();
    let mut pass = |step: &dyn Fn(&mut Builder, &Entry) -> Checked| {
        let mut entries = plan.entries.iter().enumerate();
        entries.try_for_each(|(at, entry)| {
            step(&mut builder, entry).map_err(|why| PlanError { entry: Some(at), ..why })
        })
    };
    // Whatever is numbered depends only on the entries before it. Memberships may look ahead.
    pass(&|builder, entry| match entry {
        Entry::Node(node) => builder.add_node(node),
        Entry::Actors(actors) => builder.add_actors(actors),
        Entry::Endpoints(endpoints) => builder.add_endpoints(endpoints),
        Entry::Retired(retired) => builder.retire_zone(retired),
        Entry::Set(_) => Ok(()),
    })?;
    pass(&|builder, entry| match entry {
        Entry::Set(set) => builder.check_set_name("name", &set.name).and_then(|()| builder.add_members(set)),
        Entry::Actors(actors) => actors.sets.iter().try_for_each(|set| builder.check_set_name("sets", set)),
        Entry::Node(_) | Entry::Endpoints(_) | Entry::Retired(_) => Ok(()),
    })?;
    for step in dynamic::STEPS {
        pass(&|builder, entry| {
            if let Entry::Set(members) = entry { step(builder, members) } else { Ok(()) }
        })?;
    }
    pass(&|builder, entry| {
        if let Entry::Endpoints(named) = entry { builder.add_senders(named) } else { Ok(()) }
    })?;
    pass(&|builder, entry| if let Entry::Retired(named) = entry { builder.retire(named) } else { Ok(()) })?;
    builder.require_three_nodes()?;
    let Builder { mut cluster, addresses, .. } = builder;
    for (endpoint, spec) in (0..).map(EndpointId).zip(&cluster.endpoints) {
        if spec.actor.is_some_and(|it| cluster.retirements.actors.contains(&it)) {
            cluster.retirements.endpoints.insert(endpoint);
        }
    }
    for members in cluster.sets.values_mut() {
        members.sort_unstable();
        members.dedup();
    }
    Ok(Layout {
        directory: Arc::new(Directory::new(Arc::new(cluster))),
        addresses: addresses.into(),
        host_names,
        name: plan.name.clone(),
        mtu: plan.mtu,
        source: None,
    })
}

fn check_settings(plan: &Plan) -> Checked {
    fn within<T: PartialOrd + std::fmt::Debug>(key: &'static str, value: T, least: T, most: T) -> Checked {
        if value < least || value > most {
            return Err(wrong(
                key,
                format!("{key} cannot be {value:?}"),
                format!("use {least:?} to {most:?}"),
            ));
        }
        Ok(())
    }
    let settings = &plan.settings;
    check_name("name", &plan.name)?;
    within("mtu", plan.mtu, *MTU_RANGE.start(), *MTU_RANGE.end())?;
    within("drift_ppm", settings.drift_ppm, 1, 10_000)?;
    // A third of it must do for logging an actor's report.
    within("report_bound", settings.report_bound, Span::millis(20), Span::secs(60))?;
    // Contact that has returned takes up to a second to be noticed.
    within("settle_within", settings.settle_within, settings.report_bound + Span::secs(1), Span::secs(3600))?;
    within("tick", settings.tick, Span::micros(100), Span::millis(100))?;
    within("takeover_delay", settings.takeover_delay, Span::micros(100), Span::secs(10))?;
    within("replace_after", settings.replace_after, Span::secs(1), Span::secs(24 * 3600))?;
    if let Some(time) = settings.keep_ids_for {
        within("keep_ids_for", time, Span::secs(1), Span::secs(366 * 24 * 3600))?;
    }
    within("keep_records_for", settings.keep_records_for, Span::secs(1), Span::secs(366 * 24 * 3600))?;
    // The largest record must fit several times, and a snapshot's copy of the rest must not hold up a stop.
    within("topic_mib", settings.topic_bytes >> 20, 4, 1 << 20)?;
    within("planning_workers", settings.planning_workers, 1, 256)?;
    within("shard_memory_mib", settings.shard_memory >> 20, 16, 1 << 20)
}

fn check_name(key: &'static str, name: &str) -> Checked {
    let allowed = |c: char| c.is_alphanumeric() || "-_./".contains(c);
    if name.starts_with(char::is_alphanumeric) && name.len() <= NAME_BYTES_MAX && name.chars().all(allowed) {
        return Ok(());
    }
    let fix = format!(
        "use up to {NAME_BYTES_MAX} letters, digits and `-_./` (no spaces), starting with a letter or digit"
    );
    Err(wrong(key, format!("{name:?} cannot be a name"), fix))
}

/// Node names become file names, and a type's name is followed by a slash and an index.
pub(crate) fn check_plain_name(key: &'static str, name: &str) -> Checked {
    check_name(key, name)?;
    if name.contains('/') {
        Err(wrong(key, format!("{name:?} has a slash"), "use `-` instead"))
    } else {
        Ok(())
    }
}

/// Whether a socket can be bound there, and be the only one that hears what is sent there.
pub(super) fn is_one_host(address: SocketAddr) -> bool {
    let has_interface = matches!(address, SocketAddr::V6(address) if address.scope_id() != 0);
    match address.ip().to_canonical() {
        IpAddr::V4(ip) => !(ip.is_multicast() || matches!(ip.octets(), [0, ..] | [127 | 255, 255, 255, 255])),
        IpAddr::V6(ip) => {
            !(ip.is_unspecified() || ip.is_multicast() || ip.is_unicast_link_local() && !has_interface)
        }
    }
}

fn listed<'a>(names: impl Iterator<Item = &'a String>) -> String {
    names.take(12).map(String::as_str).collect::<Vec<_>>().join(", ")
}

#[derive(Default)]
struct Builder {
    placement: Placement,
    cluster: Cluster,
    addresses: Vec<SocketAddr>,
    nodes: FxHashMap<String, NodeId>,
    /// By host, as the file has it.
    ports: FxHashMap<(String, u16), NodeId>,
    zones: BTreeMap<String, Vec<NodeId>>,
    shards: FxHashMap<(NodeId, Pool), ShardId>,
    /// Each type's actors, in order of index.
    types: BTreeMap<String, Vec<ActorId>>,
    actor_count: usize,
    set_hashes: FxHashMap<u32, String>,
    endpoints: FxHashMap<String, usize>,
    /// For each family of endpoints, the actor type that it follows.
    families: FxHashMap<String, String>,
}

impl Builder {
    fn add_node(&mut self, node: &Node) -> Checked {
        let Node { name, address: place, zone, domain, retired } = node.clone();
        check_plain_name("name", &name)?;
        check_name("zone", &zone)?;
        self.check_in_service("zone", &zone)?;
        domain.iter().try_for_each(|domain| check_name("domain", domain))?;
        let id = NodeId(self.cluster.nodes.len() as u32);
        if self.nodes.insert(name.clone(), id).is_some() {
            return Err(wrong("name", format!("two nodes are named {name:?}"), "rename this one"));
        }
        let address = self.addresses[id.0 as usize];
        // Where a name leads just now is no mistake in the file. A dead node's may lead to another's address.
        let host = place.host().map_or_else(|| address.ip().to_string(), String::from);
        if place.host().is_none() && !is_one_host(address)
            || !(1..=u16::MAX - PORTS + 1).contains(&address.port())
        {
            let fix = "give the IP address that other nodes use for it, and a port from 1 to 65533";
            return Err(wrong("address", format!("nobody can reach a node at {address}"), fix));
        }
        if self.addresses.first().is_some_and(|first| first.is_ipv4() != address.is_ipv4()) {
            return Err(wrong(
                "address",
                "IPv4 and IPv6 nodes cannot reach each other",
                "use one kind for all",
            ));
        }
        for port in address.port()..=address.port() + (PORTS - 1) {
            if let Some(other) = self.ports.insert((host.clone(), port), id) {
                let other = &self.cluster.nodes[other.0 as usize].name;
                let fix = "a node uses its port and the next two, so keep ports at least 3 apart";
                return Err(wrong("address", format!("{name} and {other} would both use port {port}"), fix));
            }
        }
        self.zones.entry(zone.clone()).or_default().push(id);
        self.cluster.retired.extend(retired.then_some(id));
        self.cluster.nodes.push(NodeSpec { name, zone, domain });
        Ok(())
    }

    fn require_three_nodes(&self) -> Checked {
        match self.cluster.nodes.len() {
            3.. => Ok(()),
            found => Err(wrong(
                "node",
                format!("actors are kept on three nodes, but there are only {found} so far"),
                "list at least three nodes, before any actors",
            )),
        }
    }

    fn add_actors(&mut self, actors: &Actors) -> Checked {
        let name = &actors.actor_type;
        check_plain_name("type", name)?;
        self.require_three_nodes()?;
        self.actor_count += actors.count as usize;
        if self.actor_count > ACTORS_MAX {
            return Err(wrong("count", format!("a cluster has at most {ACTORS_MAX} actors"), "use fewer"));
        }
        let actor_type = ActorType(name_hash(name));
        if let Some(other) =
            self.types.keys().find(|other| *other != name && name_hash(other) == actor_type.0)
        {
            return Err(wrong("type", format!("{name:?} and {other:?} have the same hash"), "rename one"));
        }
        let pool = if actors.equipment { Pool::Equipment } else { Pool::Planning };
        let load = |node| {
            self.shards.get(&(node, pool)).map_or(0, |id| self.cluster.shards[id.0 as usize].actors.len())
        };
        let mut emptiest: BinaryHeap<_> =
            self.homes(actors)?.into_iter().map(|node| Reverse((load(node), node))).collect();
        let first = self.types.get(name).map_or(0, Vec::len);
        let mut added = Vec::new();
        for index in first..first + actors.count as usize {
            let mut next = emptiest.peek_mut().expect("a zone has a node");
            let Reverse((load, home)) = &mut *next;
            *load += 1;
            let shard = self.shard(*home, pool);
            let slots = &mut self.cluster.shards[shard.0 as usize].actors;
            added.push(ActorId { shard, slot: slots.len() as u32 });
            slots.push(ActorSpec { name: format!("{name}/{index}"), actor_type });
        }
        for set in &actors.sets {
            self.set("sets", set)?.extend(&added);
        }
        self.types.entry(name.clone()).or_default().extend(added);
        Ok(())
    }

    fn homes(&self, actors: &Actors) -> Checked<Vec<NodeId>> {
        match (&actors.zone, &actors.node) {
            (None, None) => Ok((0..self.cluster.nodes.len() as u32).map(NodeId).collect()),
            (Some(zone), None) => self.check_in_service("zone", zone).and_then(|()| self.zone(zone).cloned()),
            (None, Some(node)) => self.nodes.get(node).map(|&id| vec![id]).ok_or_else(|| {
                wrong(
                    "node",
                    format!("no earlier node is named {node:?}"),
                    "list that node before these actors",
                )
            }),
            (Some(_), Some(_)) => Err(wrong("node", "these actors have both a zone and a node", "keep one")),
        }
    }

    fn zone(&self, zone: &str) -> Checked<&Vec<NodeId>> {
        self.zones.get(zone).ok_or_else(|| {
            let fix = format!("list its nodes first, or use one of: {}", listed(self.zones.keys()));
            wrong("zone", format!("no earlier node is in zone {zone:?}"), fix)
        })
    }

    fn shard(&mut self, home: NodeId, pool: Pool) -> ShardId {
        let Cluster { nodes, shards, .. } = &mut self.cluster;
        *self.shards.entry((home, pool)).or_insert_with(|| {
            let zone = &self.zones[&nodes[home.0 as usize].zone];
            let members = placement::replicas(self.placement, nodes, zone, home);
            shards.push(ShardSpec { pool, members, actors: Vec::new() });
            ShardId(shards.len() as u32 - 1)
        })
    }

    fn set(&mut self, key: &'static str, name: &str) -> Checked<&mut Vec<ActorId>> {
        check_name(key, name)?;
        let known = self.set_hashes.entry(name_hash(name)).or_insert_with(|| name.into());
        if known != name {
            return Err(wrong(key, format!("{name:?} and {known:?} have the same hash"), "rename one"));
        }
        Ok(self.cluster.sets.entry(name.into()).or_default())
    }

    /// A key names sets, actors and types alike, so one for the set would reach the other too.
    fn check_set_name(&self, key: &'static str, name: &str) -> Checked {
        // An actor of that number may be added later.
        let numbered = name.rsplit_once('/').filter(|(_, index)| index.parse::<u32>().is_ok());
        let actor_type = numbered.map_or(name, |(actor_type, _)| actor_type);
        if !self.types.contains_key(actor_type) {
            return Ok(());
        }
        let what = if numbered.is_some() { "an actor" } else { "an actor type" };
        Err(wrong(key, format!("the set {name:?} has the name of {what}"), "rename the set"))
    }

    /// The actors that a name stands for: a type, one actor, or a set.
    fn select(&self, key: &'static str, name: &str) -> Checked<&[ActorId]> {
        let one = || {
            let (actor_type, index) = name.rsplit_once('/')?;
            self.types.get(actor_type)?.get(index.parse::<usize>().ok()?).map(std::slice::from_ref)
        };
        let found = self.types.get(name).map(Vec::as_slice).or_else(one);
        if found.is_none() && self.cluster.dynamic_sets.values().any(|spec| spec.name == name) {
            return Err(wrong(
                key,
                format!("the members of {name:?} change"),
                "name actors, types or a fixed set",
            ));
        }
        found.or_else(|| self.cluster.sets.get(name).map(Vec::as_slice)).ok_or_else(|| {
            let fix =
                format!("name a set, one actor as TYPE/NUMBER, or a type: {}", listed(self.types.keys()));
            wrong(key, format!("no actor, type or set is named {name:?}"), fix)
        })
    }

    fn add_members(&mut self, set: &Members) -> Checked {
        let zone = set.zone.as_ref().map(|zone| self.zone(zone)).transpose()?;
        let home = |id: &ActorId| &self.cluster.shards[id.shard.0 as usize].members[0];
        let mut members = Vec::<ActorId>::new();
        for name in &set.members {
            // A set that only partly existed yet would silently leave actors out of a stop.
            if self.cluster.sets.contains_key(name) {
                return Err(wrong("members", format!("{name:?} is a set"), "name its actors or their types"));
            }
            let named = self.select("members", name)?.iter();
            members.extend(named.filter(|id| zone.is_none_or(|nodes| nodes.binary_search(home(id)).is_ok())));
        }
        self.set("name", &set.name)?.extend(members);
        for name in &set.without {
            let leavers = FxHashSet::from_iter(self.select("without", name)?.iter().copied());
            let members = self.set("name", &set.name)?;
            if members.extract_if(.., |it| leavers.contains(it)).count() == 0 {
                let problem = format!("{name:?} is not in the set {:?} so far", set.name);
                return Err(wrong("without", problem, "put this entry below the one that adds it"));
            }
        }
        Ok(())
    }

    fn check_in_service(&self, key: &'static str, zone: &str) -> Checked {
        match self.cluster.retirements.zones.get(zone) {
            Some(heir) => Err(wrong(key, format!("the zone {zone:?} has retired"), format!("use {heir:?}"))),
            None => Ok(()),
        }
    }

    /// Its nodes get no further actors, and are not counted when the heir's are placed.
    fn retire_zone(&mut self, retired: &Retired) -> Checked {
        let (zone, heir) = match (&retired.zone, &retired.into) {
            (None, None) => return Ok(()),
            (Some(zone), Some(heir)) if zone != heir => (zone, heir),
            _ => {
                let fix = "give both `zone` and `into`, the other zone that is to run its shards";
                return Err(wrong("zone", "it is unclear which zone becomes part of which", fix));
            }
        };
        for (key, name) in [("zone", zone), ("into", heir)] {
            self.zone(name).map_err(|why| PlanError { key, ..why })?;
            self.check_in_service(key, name)?;
        }
        let zones = &mut self.cluster.retirements.zones;
        zones.values_mut().filter(|it| *it == zone).for_each(|it| it.clone_from(heir));
        zones.insert(zone.clone(), heir.clone());
        Ok(())
    }

    fn retire(&mut self, retired: &Retired) -> Checked {
        for name in &retired.actors {
            // A type or a set would also retire the actors that it gains later.
            let is_one = !self.types.contains_key(name) && !self.cluster.sets.contains_key(name);
            let (&[actor], true) = (self.select("actors", name)?, is_one) else {
                return Err(wrong(
                    "actors",
                    format!("{name:?} is not one actor"),
                    "name each as TYPE/NUMBER",
                ));
            };
            self.cluster.retirements.actors.insert(actor);
        }
        for name in &retired.endpoints {
            let unknown =
                || wrong("endpoints", format!("no endpoint is named {name:?}"), "name each by itself");
            let &number = self.endpoints.get(name).ok_or_else(unknown)?;
            self.cluster.retirements.endpoints.insert(EndpointId(number as u32));
        }
        Ok(())
    }

    fn add_endpoints(&mut self, endpoints: &Endpoints) -> Checked {
        let name = &endpoints.name;
        check_name("name", name)?;
        let actor_type = match (&endpoints.each, &endpoints.from) {
            (Some(actor_type), None) => actor_type,
            (None, Some(_)) => return self.add_endpoint(name.clone(), None),
            _ => {
                let fix =
                    "give either `from = [SENDERS]` for one endpoint, or `each = TYPE` for one per actor";
                return Err(wrong("name", format!("it is unclear who sends to {name:?}"), fix));
            }
        };
        let actors = self.types.get(actor_type).cloned().ok_or_else(|| {
            let fix = format!("list those actors first, or use one of: {}", listed(self.types.keys()));
            wrong("each", format!("no earlier actors are of type {actor_type:?}"), fix)
        })?;
        let continues = self.families.insert(name.clone(), actor_type.clone()).as_ref() == Some(actor_type);
        for (index, actor) in actors.iter().enumerate() {
            let name = format!("{name}/{index}");
            if !(continues && self.endpoints.contains_key(&name)) {
                self.add_endpoint(name, Some(*actor))?;
            }
        }
        Ok(())
    }

    fn add_endpoint(&mut self, name: String, actor: Option<ActorId>) -> Checked {
        if self.endpoints.insert(name.clone(), self.cluster.endpoints.len()).is_some() {
            return Err(wrong("name", format!("two endpoints are named {name:?}"), "rename this one"));
        }
        self.cluster.endpoints.push(EndpointSpec {
            name,
            shards: actor.iter().map(|actor| actor.shard).collect(),
            actor,
        });
        Ok(())
    }

    fn add_senders(&mut self, endpoint: &Endpoints) -> Checked {
        let Some(from) = &endpoint.from else { return Ok(()) };
        let mut senders = std::collections::BTreeSet::new();
        for name in from {
            senders.extend(self.select("from", name)?.iter().copied());
        }
        // A type may have spawned actors too.
        let is_for_one = senders.len() == 1 && from.iter().all(|name| !self.types.contains_key(name));
        let spec = &mut self.cluster.endpoints[self.endpoints[&endpoint.name]];
        spec.actor = senders.first().copied().filter(|_| is_for_one);
        spec.shards = senders.iter().map(|actor| actor.shard).collect();
        spec.shards.dedup();
        Ok(())
    }
}
