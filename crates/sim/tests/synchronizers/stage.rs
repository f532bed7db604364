//! Eight actors on six nodes, each with an endpoint, and their messages.

use std::collections::BTreeSet;

use tidegate_proto::*;
use tidegate_rules::{ActorTypeInfo, Catalogue, KindInfo};

pub(crate) const NODES: u32 = 6;
pub(crate) const ACTORS: u32 = 8;
pub(crate) const ORDINARY: [&str; 5] = ["A", "B", "C", "D", "E"];
pub(crate) const SAFETY: [&str; 2] = [STOP, RESUME];
pub(crate) const STOP: &str = "S";
pub(crate) const RESUME: &str = "T";
/// A second name for any message. The payload ends with its true kind.
pub(crate) const ALIAS: &str = "Alias";
/// Its payload is [`COMMAND_MARK`] and its note.
pub(crate) const COMMAND: &str = "Command";
pub(crate) const COMMAND_MARK: &[u8] = b"command ";
/// The members of gathered groups.
pub(crate) const MEMBER: &str = "M";
/// Sent by demands, and named by no rule.
pub(crate) const ALARM: &str = "Alarm";
/// Make an actor join or leave the zone that their key names.
pub(crate) const JOIN: &str = "Join";
pub(crate) const LEAVE: &str = "Leave";
/// Joins that zone and leaves the other.
pub(crate) const CROSS: &str = "Cross";
/// Dynamic sets, which any actor may join.
pub(crate) const ZONES: [&str; 2] = ["quay", "yard"];
/// Makes an actor publish its turns.
pub(crate) const CONFESS: &str = "Confess";

pub(crate) fn actor(number: u32) -> ActorId {
    ActorId { shard: ShardId(number % NODES), slot: number / NODES }
}

pub(crate) fn number_of(actor: ActorId) -> u32 {
    actor.slot * NODES + actor.shard.0
}

pub(crate) fn founds(zone: u32, number: u32) -> bool {
    number % NODES / 3 == zone
}

pub(crate) fn letter(to: u32, kind: &str, note: u32, key: u32) -> Letter {
    let payload = postcard::to_stdvec(&(note, key)).unwrap().into();
    Letter { to: Address::Actor(actor(to)), kind: Kind(name_hash(kind)), payload }
}

pub(crate) fn cluster() -> Cluster {
    let spec = |n| ActorSpec { name: format!("a{n}"), actor_type: ActorType(name_hash("Actor")) };
    let shard = |home: u32| ShardSpec {
        pool: Pool::Equipment,
        members: [0, 1, 2].map(|rank| NodeId(home / 3 * 3 + (home + rank) % 3)),
        actors: (0..ACTORS).filter(|n| n % NODES == home).map(spec).collect(),
    };
    let node = |n| NodeSpec { name: format!("node-{n}"), zone: format!("zone-{}", n / 3), domain: None };
    let zone = |zone: u32| {
        let sorted = |wanted: &dyn Fn(&u32) -> bool| {
            Vec::from_iter(BTreeSet::from_iter((0..ACTORS).filter(wanted).map(actor)))
        };
        let (founders, candidates) = (sorted(&|&n| founds(zone, n)), sorted(&|_| true));
        let (name, owners) = (ZONES[zone as usize].into(), vec![ShardId(3 * zone)]);
        (SetId(zone), DynamicSet { name, founders, candidates, owners })
    };
    let endpoint =
        |n| EndpointSpec { name: format!("e{n}"), shards: vec![actor(n).shard], actor: Some(actor(n)) };
    Cluster {
        endpoints: (0..ACTORS).map(endpoint).collect(),
        dynamic_sets: (0..2).map(zone).collect(),
        nodes: (0..NODES).map(node).collect(),
        shards: (0..NODES).map(shard).collect(),
        ..Cluster::default()
    }
}

pub(crate) fn catalogue() -> Catalogue {
    let ordinary: Vec<String> = ORDINARY.into_iter().chain([MEMBER, ALARM]).map(String::from).collect();
    let safety = Vec::from(SAFETY.map(String::from));
    let kind = |name: &String| KindInfo {
        own_kind: |_| None,
        nameless: None,
        name: name.clone(),
        fields: vec!["note".into(), "key".into()],
        key_type: |_| tidegate_rules::KeyType::Text,
        encode: |fields| {
            Ok(postcard::to_stdvec(&(fields["note"].as_integer().unwrap() as u32, 0_u32)).unwrap())
        },
    };
    let kinds = ordinary.iter().chain(&safety).map(kind).collect();
    Catalogue {
        actor_types: vec![ActorTypeInfo { name: "Actor".into(), ordinary, safety, spawnable: false }],
        kinds,
    }
}
