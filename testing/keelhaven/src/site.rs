//! What all of a process's actors and clients share. It is never saved, and holds no actor's state.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
};

use tidegate::{ActorId, Address, Directory, Endpoint, Outcome, Reason, Set, Ticket, Unknown};
use tidegate_check::{self as check, Author, Chain, Event, MessageId, Nanos, Plan, Sink, Why};
use tidegate_scenario::Kind;

use crate::{TrueClock, cluster, sending::Pace};

pub(crate) struct Site {
    pub(crate) plan: Plan,
    /// By traffic.
    pub(crate) paces: Vec<Pace>,
    pub(crate) orders_latch_and_body: bool,
    /// Tells this process from all others of a drill.
    pub(crate) process: u64,
    clock: TrueClock,
    sink: Arc<dyn Sink>,
    /// By the plan's number.
    ids: Vec<ActorId>,
    /// The plan's numbers, by shard and slot.
    numbers: Vec<Vec<u32>>,
    zone_equipment: Vec<Option<Set>>,
    node_equipment: Vec<Option<Set>>,
    gateways: Vec<Option<Endpoint>>,
    /// By carrier or crane, if they have gateways.
    endpoints: Vec<Endpoint>,
}

impl Site {
    pub(crate) fn new(
        plan: Plan,
        directory: &Directory,
        clock: TrueClock,
        sink: Arc<dyn Sink>,
    ) -> Result<Self, Unknown> {
        let Plan { scenario, roster, .. } = &plan;
        let ids = roster.actors().map(|actor| directory.actor(&roster.name(actor)));
        let ids = ids.collect::<Result<Vec<_>, _>>()?;
        let mut numbers: Vec<_> =
            directory.cluster().shards.iter().map(|it| vec![0; it.actors.len()]).collect();
        for (id, number) in ids.iter().zip(0..) {
            numbers[id.shard.0 as usize][id.slot as usize] = number;
        }
        let (zones, nodes) = (0..scenario.terminal.zones, 0..scenario.cluster.nodes);
        Ok(Self {
            paces: scenario.traffic.iter().map(Pace::of).collect(),
            orders_latch_and_body: plan.orders_latch_and_body(),
            zone_equipment: zones
                .clone()
                .map(|it| directory.set(&cluster::zone_equipment(it)).ok())
                .collect(),
            node_equipment: nodes.map(|it| directory.set(&cluster::node_equipment(it)).ok()).collect(),
            gateways: zones.map(|it| directory.endpoint(&cluster::gateway(it)).ok()).collect(),
            endpoints: (0..scenario.terminal.gateway_count())
                .map(|it| directory.endpoint(&cluster::endpoint(it)))
                .collect::<Result<_, _>>()?,
            // Virtual time begins at zero, in one process. Its packets must not differ from run to run.
            process: if clock() == 0 { 1 } else { clock() as u64 ^ u64::from(std::process::id()) << 32 },
            plan,
            clock,
            sink,
            ids,
            numbers,
        })
    }

    /// The true time.
    pub(crate) fn now(&self) -> Nanos {
        (self.clock)()
    }

    pub(crate) fn record(&self, chain: &mut Chain, author: Author, at: Nanos, event: Event) {
        self.sink.append(chain.append(author, at, event));
    }

    pub(crate) fn address(&self, actor: u32) -> Address {
        Address::Actor(self.ids[actor as usize])
    }

    pub(crate) fn number(&self, id: ActorId) -> u32 {
        self.numbers[id.shard.0 as usize][id.slot as usize]
    }

    /// `None` for a [reserve](crate::reserve).
    pub(crate) fn number_if_planned(&self, id: ActorId) -> Option<u32> {
        self.numbers.get(id.shard.0 as usize)?.get(id.slot as usize).copied()
    }

    /// The set that a stop goes to in this actor's zone, given its traffic's `target_node`.
    pub(crate) fn equipment_around(&self, actor: u32, target_node: Option<u32>) -> Set {
        let set = match target_node {
            Some(node) => self.node_equipment[node as usize],
            None => self.zone_equipment[self.plan.roster.zone(actor) as usize],
        };
        set.expect("the actor is equipment, so the set has a member")
    }

    /// What its sender must record of this send, if that trips gateways.
    pub(crate) fn naming(&self, message: MessageId, from: Address, ticket: Ticket) -> Option<Event> {
        (self.plan.scenario.terminal.has_trips() && self.plan.is_stop(message))
            .then(|| Event::Named { name: trip_name(from, ticket), message })
    }

    /// The endpoint to which an actor passes this message on, if any.
    pub(crate) fn machine_for(&self, actor: u32, message: MessageId) -> Option<Endpoint> {
        match self.plan.traffic(message).kind {
            Kind::Stop { .. } => self.endpoint_of(actor),
            Kind::Lift { .. } if !message.is_confirmation() => {
                self.endpoint_of(actor).or_else(|| self.gateway(self.plan.roster.zone(actor)))
            }
            _ => None,
        }
    }

    /// `None` in a terminal without gateways.
    pub(crate) fn endpoint_of(&self, machine: u32) -> Option<Endpoint> {
        self.endpoints.get(machine as usize).copied()
    }

    /// The endpoint that a zone's client stands in for. Only a zone with cranes and no gateways has one.
    pub(crate) fn gateway(&self, zone: u32) -> Option<Endpoint> {
        self.gateways[zone as usize]
    }
}

/// What the sender of a stop and a gateway that it trips both call it.
pub(crate) fn trip_name(from: Address, ticket: Ticket) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((from, ticket.0))
}

/// An outcome in the checker's words. Acceptance is none.
pub(crate) fn recorded(outcome: &Outcome) -> Option<check::Outcome> {
    Some(match outcome {
        Outcome::Accepted => return None,
        Outcome::Delivered(age) => check::Outcome::Delivered { ago_us: micros(age.least.0) },
        Outcome::Refused(reason) => check::Outcome::Refused(why(reason)),
        Outcome::Missed(reason) => check::Outcome::Missed(why(reason)),
        Outcome::Unconfirmed { .. } => check::Outcome::Unconfirmed,
    })
}

/// Rounded down, and held to what a record has room for.
pub(crate) fn micros(span: Nanos) -> u32 {
    (span / 1000).clamp(0, u32::MAX.into()) as u32
}

fn why(reason: &Reason) -> Why {
    match reason {
        Reason::GroupAborted { why: inner, .. } => why(inner),
        Reason::Overloaded { .. } => Why::Overloaded,
        Reason::DeadlineTooShort { .. } | Reason::Delayed => Why::DeadlineTooShort,
        Reason::ClockTooUncertain { .. } => Why::ClockTooUncertain,
        Reason::Expired => Why::Expired,
        Reason::Constraint { .. } => Why::Constraint,
        Reason::Superseded => Why::Superseded,
        Reason::VotesMissing => Why::VotesMissing,
        Reason::HandlerFailed(_) => Why::HandlerFailed,
        Reason::NoHandler => Why::NoHandler,
        Reason::TooLarge { .. } => Why::TooLarge,
        Reason::SafetyCannotWait => Why::SafetyCannotWait,
        Reason::TimeLost => Why::TimeLost,
        _ => Why::Other,
    }
}
