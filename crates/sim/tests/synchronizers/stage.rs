//! Eight actors on six nodes that do nothing but remember which of their turns counted.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use tidegate_proto::*;
use tidegate_rules::{ActorTypeInfo, Catalogue, KindInfo};
use tidegate_sim::TrueClock;

pub(crate) const NODES: u32 = 6;
pub(crate) const ACTORS: u32 = 8;
pub(crate) const ORDINARY: [&str; 5] = ["A", "B", "C", "D", "E"];
pub(crate) const SAFETY: [&str; 2] = ["S", "T"];
/// The members of gathered groups.
pub(crate) const MEMBER: &str = "M";
/// Sent by demands. Its note is the number of the rule.
pub(crate) const ALARM: &str = "Alarm";
/// Make an actor join or leave the zone that their key names.
pub(crate) const JOIN: &str = "Join";
pub(crate) const LEAVE: &str = "Leave";
/// Changing sets, which any actor may join.
pub(crate) const ZONES: [&str; 2] = ["quay", "yard"];
/// Makes an actor publish its turns.
pub(crate) const CONFESS: &str = "Confess";

pub(crate) fn actor(number: u32) -> ActorId {
    ActorId { shard: ShardId(number % NODES), slot: number / NODES }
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
        let (name, keepers) = (ZONES[zone as usize].into(), vec![ShardId(3 * zone)]);
        (SetId(zone), ChangingSet { name, founders, candidates, keepers })
    };
    Cluster {
        changing_sets: (0..2).map(zone).collect(),
        nodes: (0..NODES).map(node).collect(),
        shards: (0..NODES).map(shard).collect(),
        ..Cluster::default()
    }
}

pub(crate) fn catalogue() -> Catalogue {
    let ordinary: Vec<String> = ORDINARY.into_iter().chain([MEMBER, ALARM]).map(String::from).collect();
    let safety = Vec::from(SAFETY.map(String::from));
    let kind = |name: &String| KindInfo {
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

/// One run of a handler, in true time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Run {
    pub(crate) actor: u32,
    pub(crate) kind: Kind,
    pub(crate) note: u32,
    pub(crate) key: u32,
    pub(crate) started: Span,
    pub(crate) ended: Span,
    /// Whether its actor was in each zone. The judge fills it in, where it can be sure.
    pub(crate) inside: [Option<bool>; 2],
}

#[derive(Default)]
pub(crate) struct Runs {
    all: Vec<Run>,
    /// For each actor, the places in `all` that it last confessed to.
    confessed: [Vec<usize>; ACTORS as usize],
    pub(crate) lost_alarms: usize,
    /// Some shard's time has jumped past every deadline.
    pub(crate) saw_blackout: bool,
}

impl Runs {
    /// By their start.
    pub(crate) fn that_count(&self) -> Vec<Run> {
        let mut runs: Vec<Run> = self.confessed.iter().flatten().map(|&at| self.all[at]).collect();
        runs.sort_by_key(|run| run.started);
        runs
    }
}

#[derive(Clone, Default)]
pub(crate) struct Stage {
    pub(crate) runs: Arc<Mutex<Runs>>,
    pub(crate) true_clock: TrueClock,
}

impl Program for Stage {
    fn handler(&self, _: ActorType, kind: Kind) -> Option<HandlerSpec> {
        let part = if SAFETY.iter().any(|name| name_hash(name) == kind.0) { Part::Latch } else { Part::Body };
        Some(HandlerSpec { part, budget: Span::micros(300) })
    }

    fn field(&self, _: Kind, _: &str, payload: &[u8]) -> Option<String> {
        postcard::from_bytes(payload).ok().map(|(_, key): (u32, u32)| key.to_string())
    }

    fn load(&self, _: ActorId, _: ActorType, _: Part, saved: &[u8]) -> Result<Box<dyn Live>, String> {
        Ok(Box::new(Player { stage: self.clone(), counted: decode(saved) }))
    }
}

fn decode(saved: &[u8]) -> Vec<usize> {
    if saved.is_empty() { Vec::new() } else { postcard::from_bytes(saved).unwrap() }
}

struct Player {
    stage: Stage,
    counted: Vec<usize>,
}

impl Live for Player {
    fn run(&mut self, input: Input<'_>, turn: &mut Turn<'_>) -> Result<(), String> {
        let joined;
        let (kind, payload) = match input {
            Input::Message { kind, payload, .. } => (kind, payload),
            Input::Timer { kind: JOINED, payload } => {
                joined = postcard::to_stdvec(&(u32::MAX, u32::from(payload[0]))).unwrap();
                (JOINED, &joined[..])
            }
            // A demand promises to send its alarm. That has a minute, which only a blackout can use up.
            Input::Report(Report {
                kind,
                outcome: Outcome::Refused(why) | Outcome::Missed(why),
                payload: Some(payload),
                ..
            }) if matches!(
                why,
                Reason::Expired | Reason::DeadlineTooShort { .. } | Reason::ClockTooUncertain { .. }
            ) =>
            {
                self.stage.runs.lock().unwrap().lost_alarms += 1;
                (*kind, &payload[..])
            }
            _ => return Ok(()),
        };
        let actor = turn.actor().slot * NODES + turn.actor().shard.0;
        let mut runs = self.stage.runs.lock().unwrap();
        runs.saw_blackout |= turn.now() > Fast(0) + HORIZON;
        if kind.0 == name_hash(CONFESS) {
            runs.confessed[actor as usize] = [self.counted.clone(), decode(turn.latch())].concat();
            return Ok(());
        }
        let (note, key) = postcard::from_bytes(payload).unwrap();
        if [JOIN, LEAVE].map(name_hash).contains(&kind.0) {
            turn.set_membership(SetId(key), kind.0 == name_hash(JOIN));
        }
        let started = self.stage.true_clock.now();
        turn.clock().spend(Span::micros(20 + i64::from(note % 8) * 40));
        self.counted.push(runs.all.len());
        runs.all.push(Run {
            actor,
            kind,
            note,
            key,
            started,
            ended: self.stage.true_clock.now(),
            inside: [None; 2],
        });
        Ok(())
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        postcard::to_io(&self.counted, out).map(drop).map_err(|error| error.to_string())
    }
}
