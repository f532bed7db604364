//! What a scenario offers: every operation's sender, due time, targets and size.
//!
//! All of it follows from the seed, so the checker knows what was offered while a sender was down.
//! Senders are numbered after the actors' own numbers: first the actors, then each zone's client once
//! for each traffic. Times count from the start of the warm-up.

mod roster;
mod schedule;
mod targets;

use std::{ops::Range, sync::OnceLock};

use rand::{Rng, RngExt, SeedableRng};
use rand_xoshiro::SplitMix64;
pub use roster::{Role, Roster};
pub use schedule::{Cursor, Operation, Schedule};
use serde::{Deserialize, Serialize};
use targets::{Targets, Weights};
use tidegate_scenario::{Kind, Priority, Scenario, Sender, Target, Traffic};

use crate::{MILLISECOND, Nanos, Part, nanos};

/// A lift this close to either limit may go either way.
const LIFT_MARGIN: Nanos = 20 * MILLISECOND;
/// Actors ask to hear of the success of one plain message in this many.
const SUCCESS_SAMPLE: u32 = 64;
/// Time for the last reports to arrive after the last deadline.
const DRAIN: Nanos = 300 * MILLISECOND;

#[derive(Debug, thiserror::Error)]
#[error(
    "traffic {traffic:?} needs {members} target(s) on {span} node(s), and has fewer; \
     add actors, or change `target_node`, `members` or `span`"
)]
pub struct PlanError {
    traffic: String,
    members: usize,
    span: usize,
}

/// Names an operation's message to any one of its targets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MessageId(#[serde(with = "postcard::fixint::le")] pub u64);

impl MessageId {
    pub const TRAFFICS_MAX: usize = 1 << (30 - Self::ORIGIN_BITS);
    const ORIGIN_BITS: u32 = 21;
    const CONFIRMATION: u64 = 1 << (32 + Self::ORIGIN_BITS);
    const RESUME: u64 = 1 << 63;
    /// No message is both a confirmation and a resume.
    const REPLAY: u64 = Self::CONFIRMATION | Self::RESUME;
    /// No sender has this number.
    const NOBODY: u32 = (1 << Self::ORIGIN_BITS) - 1;

    fn new(traffic: usize, origin: u32, number: u32) -> Self {
        Self((traffic as u64) << (33 + Self::ORIGIN_BITS) | u64::from(origin) << 32 | u64::from(number))
    }

    pub fn traffic(self) -> usize {
        (self.operation().0 >> (33 + Self::ORIGIN_BITS)) as usize
    }

    /// Which of the traffic's senders the operation belongs to, from 0.
    fn origin(self) -> u32 {
        self.stream() & ((1 << Self::ORIGIN_BITS) - 1)
    }

    /// All but the number.
    pub(crate) fn stream(self) -> u32 {
        (self.0 >> 32) as u32
    }

    pub(crate) fn number(self) -> u32 {
        self.0 as u32
    }

    pub fn is_confirmation(self) -> bool {
        self.0 & Self::REPLAY == Self::CONFIRMATION
    }

    /// The twistlock confirmation that goes with this lift.
    pub fn confirmation(self) -> Self {
        Self(self.0 | Self::CONFIRMATION)
    }

    pub fn is_resume(self) -> bool {
        self.0 & Self::REPLAY == Self::RESUME
    }

    /// The resume that follows this stop.
    pub fn resume(self) -> Self {
        Self(self.0 | Self::RESUME)
    }

    pub fn is_replay(self) -> bool {
        self.0 & Self::REPLAY == Self::REPLAY
    }

    /// A turn that the runtime gives this stop once its message can have none.
    pub fn replay(self) -> Self {
        Self(self.0 | Self::REPLAY)
    }

    /// What a gateway sends when it was tripped by a stop of this traffic, and no turn of that counted.
    pub fn default_stop(traffic: usize) -> Self {
        Self::new(traffic, Self::NOBODY, 0)
    }

    pub fn is_default_stop(self) -> bool {
        self.origin() == Self::NOBODY
    }

    /// The same for a lift and its confirmation, and for a stop, its replays and its resume.
    pub fn operation(self) -> Self {
        Self(self.0 & !Self::REPLAY)
    }
}

/// Of its operation: the traffic, which of that traffic's senders, and the number.
impl std::fmt::Display for MessageId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "KH-{}-{}-{}", self.traffic(), self.origin(), self.number())
    }
}

impl std::str::FromStr for MessageId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers =
            text.strip_prefix("KH-").and_then(|rest| rest.split('-').map(|it| it.parse().ok()).collect());
        match Option::<Vec<u32>>::as_deref(&numbers) {
            Some(&[traffic, origin, number])
                if (traffic as usize) < Self::TRAFFICS_MAX && origin <= Self::NOBODY =>
            {
                Ok(Self::new(traffic as usize, origin, number))
            }
            _ => Err("expected a container such as KH-1-9-8"),
        }
    }
}

/// One traffic, worked out.
#[derive(Debug)]
struct Flow {
    targets: Targets,
    /// The actors that send it. `None` if clients do.
    actors: Option<Range<u32>>,
    origins: u32,
    /// The mean time between two operations of one sender.
    period: f64,
    phase: Range<Nanos>,
    deadline: Nanos,
}

/// Each use of chance has its own stream.
#[derive(Clone, Copy)]
enum Chance {
    Ranking,
    Arrival,
    Target,
    Size,
    Gap,
}

#[derive(Debug)]
pub struct Plan {
    pub scenario: Scenario,
    pub roster: Roster,
    flows: Vec<Flow>,
    seed: u64,
    /// By zone.
    carriers: Vec<Vec<u32>>,
    /// The traffics that each [`Role`] sends.
    sent_by_role: [Vec<usize>; 3],
    /// By carrier, in order of due time. A process works out only those of the carriers that it runs.
    confirmations: Vec<OnceLock<Vec<Operation>>>,
}

impl Plan {
    pub fn new(scenario: &Scenario) -> Result<Self, PlanError> {
        let roster = Roster::new(scenario);
        let mut carriers = vec![Vec::new(); scenario.terminal.zones as usize];
        roster.targets(Target::Carrier).for_each(|actor| carriers[roster.zone(actor) as usize].push(actor));
        let sent_by =
            |from| (0..scenario.traffic.len()).filter(|&t| scenario.traffic[t].from == from).collect();
        let mut plan = Self {
            scenario: scenario.clone(),
            flows: Vec::new(),
            seed: SplitMix64::seed_from_u64(scenario.seed).next_u64(),
            carriers,
            sent_by_role: [Sender::Carrier, Sender::Crane, Sender::Planner].map(sent_by),
            confirmations: roster.targets(Target::Carrier).map(|_| OnceLock::new()).collect(),
            roster,
        };
        let mut weights = Weights::default();
        for (index, traffic) in scenario.traffic.iter().enumerate() {
            let flow = plan.flow(index, traffic, &mut weights)?;
            plan.flows.push(flow);
        }
        Ok(plan)
    }

    fn flow(&self, index: usize, traffic: &Traffic, weights: &mut Weights) -> Result<Flow, PlanError> {
        let mut rng = self.rng(Chance::Ranking, MessageId::new(index, 0, 0));
        let origins = self.scenario.terminal.senders(traffic.from);
        let measured = self.measured();
        // A confirmation cannot be due before the run begins.
        let earliest = if let Kind::Lift { gap_ns, .. } = traffic.kind { gap_ns.1.max(0) } else { 0 };
        let start = traffic.start.map_or(0, |start| measured.start + nanos(start));
        let stop = traffic.stop.map_or(measured.end, |stop| measured.start + nanos(stop));
        Ok(Flow {
            targets: Targets::new(&self.scenario, &self.roster, traffic, &mut rng, weights)?,
            actors: self.roster.senders(traffic.from),
            origins,
            period: 1e9 * f64::from(origins) / traffic.rate,
            phase: start.max(earliest)..stop.min(measured.end),
            deadline: nanos(traffic.deadline),
        })
    }

    fn rng(&self, chance: Chance, id: MessageId) -> SplitMix64 {
        let stream = SplitMix64::seed_from_u64(self.seed.wrapping_add(chance as u64)).next_u64();
        SplitMix64::seed_from_u64(stream ^ id.0)
    }

    /// The due times that count toward the figures.
    pub fn measured(&self) -> Range<Nanos> {
        let warmup = nanos(self.scenario.warmup);
        warmup..warmup + nanos(self.scenario.duration)
    }

    /// By then every deadline has passed and every report is due.
    pub fn drained(&self) -> Nanos {
        let last_deadline = |(flow, traffic): (&Flow, &Traffic)| {
            let lag = match traffic.kind {
                Kind::Lift { gap_ns, .. } => -gap_ns.0.min(0),
                Kind::Stop { resume_after: Some(after), .. } => nanos(after),
                _ => 0,
            };
            flow.phase.end + lag + flow.deadline
        };
        let deadlines = self.flows.iter().zip(&self.scenario.traffic).map(last_deadline);
        deadlines.fold(self.measured().end, Nanos::max) + DRAIN
    }

    pub fn traffic(&self, id: MessageId) -> &Traffic {
        &self.scenario.traffic[id.traffic()]
    }

    /// False for a resume.
    pub fn is_stop(&self, id: MessageId) -> bool {
        matches!(self.traffic(id).kind, Kind::Stop { .. }) && !id.is_resume()
    }

    /// Whether this message's turn sends a command to a gateway of its actor's own.
    pub fn is_passed_to_gateway(&self, id: MessageId) -> bool {
        let kind = self.scenario.traffic.get(id.traffic()).map(|traffic| traffic.kind);
        self.scenario.terminal.gateways
            && matches!(kind, Some(Kind::Stop { .. } | Kind::Lift { .. }))
            && !id.is_confirmation()
    }

    pub(crate) fn message_name(&self, id: MessageId) -> String {
        let name = &self.traffic(id).name;
        let Some(sender) = self.sender(id) else { return format!("the default {name}") };
        let part = [
            (id.is_confirmation(), " confirmation"),
            (id.is_resume(), " resume"),
            (id.is_replay(), " replay"),
        ];
        let part = part.into_iter().find(|it| it.0).map_or("", |it| it.1);
        format!("{name}{part} #{} from {}", id.number(), self.sender_name(sender))
    }

    pub(crate) fn describe(&self, operation: Operation, target: u32) -> String {
        format!(
            "{} to {} (node {}), due at {:.6} s",
            self.message_name(operation.id),
            self.roster.name(target),
            self.roster.home(target),
            (operation.due - self.measured().start) as f64 / 1e9,
        )
    }

    pub(crate) fn deadline(&self, id: MessageId) -> Nanos {
        self.flows[id.traffic()].deadline
    }

    /// How long an actor works each time that its timer has it send.
    pub(crate) fn timer_work(&self, actor: u32) -> Nanos {
        let is_its = |it: &&Traffic| self.roster.senders(it.from).is_some_and(|all| all.contains(&actor));
        self.scenario.traffic.iter().filter(is_its).map(|it| nanos(it.timer_work)).max().unwrap_or(0)
    }

    pub fn senders(&self) -> Range<u32> {
        0..self.client_sender(self.scenario.terminal.zones, 0)
    }

    pub fn client_sender(&self, zone: u32, traffic: usize) -> u32 {
        self.roster.actors().end + zone * self.flows.len() as u32 + traffic as u32
    }

    /// The zone and traffic of a sender that is no actor.
    pub fn as_client(&self, sender: u32) -> Option<(u32, usize)> {
        let (index, traffics) = (sender.checked_sub(self.roster.actors().end)?, self.flows.len() as u32);
        Some((index / traffics, (index % traffics) as usize))
    }

    pub(crate) fn zone_of(&self, sender: u32) -> u32 {
        self.as_client(sender).map_or_else(|| self.roster.zone(sender), |(zone, _)| zone)
    }

    pub(crate) fn sender_name(&self, sender: u32) -> String {
        self.as_client(sender).map_or_else(|| self.roster.name(sender), |(zone, _)| format!("client-{zone}"))
    }

    /// Who sends this message. `None` if no sender of this plan has such messages.
    pub fn sender(&self, id: MessageId) -> Option<u32> {
        let flow = self.flows.get(id.traffic()).filter(|flow| id.origin() < flow.origins)?;
        let sender = match &flow.actors {
            Some(actors) => actors.start + id.origin(),
            None => self.client_sender(id.origin(), id.traffic()),
        };
        if !id.is_confirmation() {
            return Some(sender);
        }
        // Each sender of lifts works with one carrier, of its own zone if there is one.
        let nearby = &self.carriers[self.zone_of(sender) as usize];
        match (id.origin() / self.scenario.terminal.zones).checked_rem(nearby.len() as u32) {
            Some(index) => Some(nearby[index as usize]),
            None => id.origin().checked_rem(self.scenario.terminal.carriers),
        }
    }

    /// Replaces `out` with the actors that a planned operation goes to, in order.
    pub fn targets(&self, id: MessageId, out: &mut Vec<u32>) {
        let id = id.operation();
        let sender = self.sender(id).expect("the operation is planned");
        let mut rng = self.rng(Chance::Target, id);
        out.clear();
        self.flows[id.traffic()].targets.draw(&self.roster, (sender, self.zone_of(sender)), &mut rng, out);
    }

    /// The node that is home to the targets of the most messages a second at `at`, by a sample.
    pub fn busiest_home(&self, at: Nanos) -> u32 {
        const SAMPLE: u32 = 4096;
        let (mut rates, mut targets) = (vec![0.0; self.scenario.cluster.nodes as usize], Vec::new());
        for (index, flow) in self.flows.iter().enumerate().filter(|(_, flow)| flow.phase.contains(&at)) {
            for number in 0..SAMPLE {
                let id = MessageId::new(index, number % flow.origins, number);
                self.targets(id, &mut targets);
                targets.iter().for_each(|&it| rates[self.roster.home(it) as usize] += self.traffic(id).rate);
            }
        }
        (0..).zip(rates).max_by(|a, b| a.1.total_cmp(&b.1)).map_or(0, |(node, _)| node)
    }

    /// The size of the payload.
    pub fn bytes(&self, id: MessageId) -> usize {
        let (least, most) = self.traffic(id).bytes;
        if least == most {
            return least as usize;
        }
        let (least, most) = (least.max(1) as f32, most as f32);
        (least * (most / least).powf(self.rng(Chance::Size, id).random()) + 0.5) as usize
    }

    /// How long before this lift its confirmation is due, if it has one.
    pub(crate) fn gap(&self, lift: MessageId) -> Option<Nanos> {
        let Kind::Lift { gap_ns, unconfirmed, .. } = self.traffic(lift).kind else { return None };
        let mut rng = self.rng(Chance::Gap, lift);
        (rng.random::<f64>() >= unconfirmed).then(|| rng.random_range(gap_ns.0..=gap_ns.1))
    }

    pub(crate) fn is_valid(&self, id: MessageId) -> bool {
        let Kind::Lift { fresh, .. } = self.traffic(id).kind else { return true };
        let valid = LIFT_MARGIN - self.deadline(id)..=nanos(fresh) - LIFT_MARGIN;
        self.gap(id).is_some_and(|gap| valid.contains(&gap))
    }

    /// Whether the sender is told if this message succeeds. Failures are always reported.
    pub fn hears_of_success(&self, id: MessageId) -> bool {
        let traffic = self.traffic(id);
        traffic.from == Sender::Client
            || !matches!(traffic.kind, Kind::Message { .. })
            || id.number().wrapping_add(id.origin()).is_multiple_of(SUCCESS_SAMPLE)
    }

    /// Which part of an actor sends this traffic. Equipment raises stops from its latch, which no group holds.
    pub fn sending_part(&self, traffic: usize) -> Part {
        match self.scenario.traffic[traffic] {
            Traffic {
                from: Sender::Carrier | Sender::Crane,
                kind: Kind::Stop { .. },
                priority: Priority::Safety,
                ..
            } => Part::Latch,
            _ => Part::Body,
        }
    }

    /// Whether some actor sends safety messages. Send order then spans a target's latch and body, and
    /// each turn of a body has to record how many turns of the latch it comes after.
    pub fn orders_latch_and_body(&self) -> bool {
        self.scenario.traffic.iter().any(|it| it.priority == Priority::Safety && it.from != Sender::Client)
    }
}
