//! A small cluster and program for rules to be about, and one shard's cells.

use tidegate_base::*;
use tidegate_rules::engine::*;
use tidegate_rules::{ActorTypeInfo, Catalogue, Compiled, Error, KindInfo};

const CRANE_KINDS: [&str; 5] = ["Lift", "Locked", "Unlock", "Beat", "Lower"];
const SAFETY_KINDS: [&str; 2] = ["Stop", "Resume"];

fn kind(name: &str, fields: &[&str], encode: fn(toml::Table) -> Result<Vec<u8>, String>) -> KindInfo {
    KindInfo {
        name: name.into(),
        fields: fields.iter().map(|&field| field.into()).collect(),
        key_type: |_| tidegate_rules::KeyType::Text,
        encode,
        own_kind: |_| None,
        nameless: None,
    }
}

fn with_container(fields: toml::Table) -> Result<Vec<u8>, String> {
    Ok(fields.get("container").ok_or("missing field `container`")?.to_string().into())
}

fn hoist(slot: u32) -> EndpointSpec {
    EndpointSpec { name: format!("hoist/{slot}"), shards: vec![ShardId(0)], actor: Some(crane(slot)) }
}

pub(crate) fn compile(text: &str) -> Result<Compiled, Error> {
    let actor = |name: &str, of| ActorSpec { name: name.into(), actor_type: ActorType(name_hash(of)) };
    let actors = vec![actor("crane-0", "Crane"), actor("crane-1", "Crane"), actor("carrier-0", "Carrier")];
    let cluster = Cluster {
        shards: vec![ShardSpec { pool: Pool::Equipment, members: [0, 1, 2].map(NodeId), actors }],
        endpoints: vec![
            EndpointSpec { name: "siren".into(), shards: vec![ShardId(0)], actor: None },
            hoist(0),
            hoist(1),
        ],
        sets: [("quay".into(), vec![crane(0)])].into(),
        ..Cluster::default()
    };
    let actor_type = |name: &str, ordinary: &[&str]| ActorTypeInfo {
        name: name.into(),
        ordinary: ordinary.iter().map(|&kind| kind.into()).collect(),
        safety: SAFETY_KINDS.map(String::from).into(),
        spawnable: false,
    };
    let boxed = CRANE_KINDS.iter().chain(&["Drive"]).map(|name| kind(name, &["container"], with_container));
    let catalogue = Catalogue {
        actor_types: vec![actor_type("Crane", &CRANE_KINDS), actor_type("Carrier", &["Drive"])],
        kinds: boxed.chain(SAFETY_KINDS.map(|name| kind(name, &[], |_| Ok(Vec::new())))).collect(),
    };
    tidegate_rules::compile(text, &cluster, &catalogue)
}

/// A file whose one synchronizer, over the cranes, has these rules. They start on line 4.
pub(crate) fn file(rules: &str) -> String {
    format!("[[synchronizer]]\nname = 'quay'\nscope = 'Crane'\n{rules}")
}

pub(crate) fn crane(slot: u32) -> ActorId {
    ActorId { shard: ShardId(0), slot }
}

/// Its payloads are the container's name.
struct Plain;

impl Program for Plain {
    fn handler(&self, _: ActorType, _: Kind) -> Option<HandlerSpec> {
        None
    }

    fn field(&self, _: Kind, _: &str, payload: &[u8]) -> Option<String> {
        String::from_utf8(payload.into()).ok()
    }

    fn load(&self, _: ActorId, _: ActorType, _: Part, _: &[u8]) -> Result<Box<dyn Live>, String> {
        Err("rules run no handlers".into())
    }
}

pub(crate) fn at(ms: i64) -> Moment {
    Moment::default() + Span::millis(ms)
}

pub(crate) fn message<'a>(kind: &str, container: &'a str) -> Subject<'a> {
    Subject {
        from: Address::Client { client: ClientId(1), sender: 0 },
        to: crane(0),
        actor_type: ActorType(name_hash("Crane")),
        kind: Kind(name_hash(kind)),
        payload: container.as_bytes(),
        sent: at(0),
        deadline: Span::secs(1),
        ties: &Settled,
        fields: None,
    }
}

/// No actor has joined or left a set.
#[derive(Debug)]
struct Settled;

impl Ties for Settled {
    fn key_name(&self, client: ClientId) -> Option<&str> {
        ["none", "first", "second"].get(client.0 as usize).copied()
    }

    fn tie(&self, _: u32, _: SetId) -> Option<Tie> {
        None
    }
}

pub(crate) struct Shard {
    pub rules: Rules,
    pub cells: Cells,
    pub sent: Vec<(Address, Kind)>,
}

impl Shard {
    pub(crate) fn new(rules: &str) -> Self {
        Self { rules: compile(&file(rules)).unwrap().rules, cells: Cells::default(), sent: Vec::new() }
    }

    pub(crate) fn gate(&self, subject: Subject<'_>, now: Moment) -> Gate {
        self.rules.gate(&self.cells, &subject, &self.rules.footprint(&Plain, &subject), now)
    }

    /// Until which millisecond the gate is open, if it is.
    pub(crate) fn open(&self, kind: &str, container: &str, ms: i64) -> Option<i64> {
        match self.gate(message(kind, container), at(ms)) {
            Gate::Open { until } => Some(until.0 / 1_000_000),
            Gate::Closed { .. } => None,
        }
    }

    pub(crate) fn deliver(&mut self, subject: Subject<'_>, started: i64, ended: i64) {
        let timing = Timing { sent: subject.sent, started: at(started), ended: at(ended) };
        self.apply(self.rules.delivered(&self.cells, &self.rules.footprint(&Plain, &subject), &timing));
    }

    pub(crate) fn turn(&mut self, kind: &str, container: &str, started: i64, ended: i64) {
        self.deliver(message(kind, container), started, ended);
    }

    pub(crate) fn tick(&mut self, now: Moment) {
        let due = self.cells.take_due(now.upper);
        self.apply(
            due.iter().flat_map(|key| self.rules.due(key, self.cells.get(key).unwrap(), now)).collect(),
        );
        let is_due = |key| self.cells.get(key).unwrap().due() <= now.upper;
        assert!(!self.cells.keys().any(is_due), "a cell stayed due");
    }

    fn apply(&mut self, changes: Vec<Change>) {
        for change in changes {
            match change {
                Change::Set(key, cell) => drop(self.cells.put(key, cell)),
                Change::Send { to: Recipient::One(to), kind, .. } => self.sent.push((to, kind)),
                Change::Send { .. } => unreachable!("the yard has no dynamic set, and no paired alarm"),
            }
        }
    }
}
