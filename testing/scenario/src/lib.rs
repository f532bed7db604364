//! Scenario files: a terminal, its traffic and its faults.
//!
//! A [`Scenario`] knows nothing of the runtime. Real and virtual drills both take the timing of
//! faults from [`Scenario::incidents`], and what those faults mean from [`InForce`].

mod error;
mod fault;
mod file;
mod in_force;
mod links;
mod processors;
mod traffic;
mod values;

use std::{ops::Range, time::Duration};

pub use error::Error;
pub use fault::{Choice, Effect, Fault, Incident, Step, Victims};
pub use in_force::{InForce, Link};
pub use links::{Capacity, Radio, Reception};
pub use processors::{Processors, Spells, Steal};
use serde::{Deserialize, Serialize};
pub use traffic::{Arrival, Kind, Priority, Sender, Target, Traffic};

const GATEWAYS_PER_PROCESS: usize = 10;

/// A checked scenario. Times of faults and phases count from the end of the warm-up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub warmup: Duration,
    pub duration: Duration,
    pub cluster: Cluster,
    pub terminal: Terminal,
    pub network: Network,
    pub capacity: Capacity,
    /// Only a virtual drill can have these.
    pub processors: Option<Processors>,
    pub radio: Option<Radio>,
    pub clocks: Clocks,
    pub traffic: Vec<Traffic>,
    pub faults: Vec<Fault>,
}

/// A `None` leaves the runtime's default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    pub nodes: u32,
    /// The last of the nodes, which have no actors and are away until an `add`.
    pub spares: u32,
    pub planning_workers: u32,
    pub mtu: Option<u32>,
    pub placement: Option<Placement>,
    pub tick: Option<Duration>,
    pub takeover_delay: Option<Duration>,
    pub replace_after: Option<Duration>,
}

/// Which nodes of its zone follow a node's shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Placement {
    /// Three nodes follow each other.
    Triples,
    /// The next two nodes.
    Ring,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terminal {
    pub zones: u32,
    #[serde(default)]
    pub carriers: u32,
    #[serde(default)]
    pub cranes: u32,
    #[serde(default)]
    pub planners: u32,
    #[serde(default = "usual_state_bytes")]
    pub planner_state_bytes: u32,
    /// Whether each carrier and crane has an endpoint, and a gateway attached to it.
    #[serde(default)]
    pub gateways: bool,
    #[serde(default)]
    trips: Option<bool>,
}

impl Terminal {
    pub fn gateway_count(&self) -> u32 {
        if self.gateways { self.carriers + self.cranes } else { 0 }
    }

    /// Whether stops are declared as trips.
    pub fn has_trips(&self) -> bool {
        self.gateways && self.trips != Some(false)
    }
}

fn usual_state_bytes() -> u32 {
    256
}

/// What is injected on every link, each way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Network {
    pub delay: Duration,
    /// A uniform extra delay of up to this much.
    pub jitter: Duration,
    pub loss: f64,
    pub duplicate: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clocks {
    pub offset: Duration,
    pub drift_ppm: f64,
}

/// A process of a drill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Party {
    Node(u32),
    /// The client of this zone.
    Client(u32),
    /// Up to ten gateways of the equipment whose home is this node.
    Gateways {
        home: u32,
        batch: u32,
    },
}

impl std::fmt::Display for Party {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Node(node) => write!(f, "node-{node}"),
            Self::Client(zone) => write!(f, "client-{zone}"),
            Self::Gateways { home, batch } => write!(f, "gateways-{home}-{batch}"),
        }
    }
}

/// How far one party's clock is from true time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClockError {
    pub offset_ns: i64,
    pub drift_ppm: f64,
}

impl Scenario {
    /// A zone's run of nodes. Each has three or more.
    pub fn nodes_of(&self, zone: u32) -> Range<u32> {
        let first = |zone: u32| zone * self.cluster.nodes / self.terminal.zones;
        first(zone)..first(zone + 1)
    }

    /// The nodes that the cluster starts with.
    pub fn founders(&self) -> u32 {
        self.cluster.nodes - self.cluster.spares
    }

    pub fn zone_of(&self, node: u32) -> u32 {
        ((node + 1) * self.terminal.zones - 1) / self.cluster.nodes
    }

    /// When the last deadline has passed, counted from the end of the warm-up.
    pub fn end(&self) -> Duration {
        self.duration + self.traffic.iter().map(|traffic| traffic.deadline).max().unwrap_or_default()
    }

    /// The home of the `index`th of the carriers and cranes, or of the planners.
    pub fn home(&self, index: u32) -> u32 {
        let homes = self.homes_in(index % self.terminal.zones);
        homes.start + index / self.terminal.zones % homes.len() as u32
    }

    fn homes_in(&self, zone: u32) -> Range<u32> {
        self.nodes_of(zone).start..self.nodes_of(zone).end.min(self.founders())
    }

    /// The nodes that hold the shards of this home, until any is moved.
    pub fn replicas_of(&self, home: u32) -> [u32; 3] {
        let mut cell = self.homes_in(self.zone_of(home));
        if self.cluster.placement != Some(Placement::Ring) {
            // Cells of three, with any nodes left over added to the last cells.
            for left in (2..=cell.len() as u32 / 3).rev() {
                let end = cell.start + cell.len() as u32 / left;
                if home < end {
                    cell.end = end;
                    break;
                }
                cell.start = end;
            }
        }
        [0, 1, 2].map(|rank| cell.start + (home - cell.start + rank) % cell.len() as u32)
    }

    /// The carriers and cranes that have this home and a gateway.
    fn machines_at(&self, home: u32) -> impl ExactSizeIterator<Item = u32> + use<> {
        let (zone, zones) = (self.zone_of(home), self.terminal.zones);
        let homes = self.homes_in(zone);
        let end = if homes.contains(&home) { self.terminal.gateway_count() } else { 0 };
        (zone + zones * (home - homes.start)..end).step_by(zones as usize * homes.len())
    }

    /// The processes that run the gateways of this node's equipment.
    pub fn gateways_of(&self, home: u32) -> impl Iterator<Item = Party> + use<> {
        let batches = self.machines_at(home).len().div_ceil(GATEWAYS_PER_PROCESS) as u32;
        (0..batches).map(move |batch| Party::Gateways { home, batch })
    }

    /// The carriers and cranes whose gateways this process runs.
    pub fn machines_of(&self, party: Party) -> Vec<u32> {
        let Party::Gateways { home, batch } = party else { return Vec::new() };
        self.machines_at(home)
            .skip(batch as usize * GATEWAYS_PER_PROCESS)
            .take(GATEWAYS_PER_PROCESS)
            .collect()
    }

    /// The zone in which a process runs.
    pub fn zone_around(&self, party: Party) -> u32 {
        match party {
            Party::Node(node) | Party::Gateways { home: node, .. } => self.zone_of(node),
            Party::Client(zone) => zone,
        }
    }

    /// Every node, then every client, then the gateways.
    pub fn parties(&self) -> impl Iterator<Item = Party> + use<> {
        let (nodes, clients) = (0..self.cluster.nodes, (0..self.terminal.zones).map(Party::Client));
        let gateways: Vec<_> = nodes.clone().flat_map(|home| self.gateways_of(home)).collect();
        nodes.map(Party::Node).chain(clients).chain(gateways)
    }

    /// The error that this party draws from `[clocks]`. Gateways draw [their own](Self::gateway_clock_error).
    pub fn clock_error(&self, party: Party) -> ClockError {
        match party {
            Party::Node(node) => self.draw_clock_error(Draw::NodeClock, node),
            Party::Client(zone) => self.draw_clock_error(Draw::ClientClock, zone),
            Party::Gateways { .. } => ClockError::default(),
        }
    }

    pub fn gateway_clock_error(&self, machine: u32) -> ClockError {
        self.draw_clock_error(Draw::GatewayClock, machine)
    }

    fn draw_clock_error(&self, draw: Draw, index: u32) -> ClockError {
        let mut rng = self.rng(draw, index.into());
        let mut within = |bound: f64| bound * (2.0 * rng.f64() - 1.0);
        ClockError {
            offset_ns: within(self.clocks.offset.as_nanos() as f64) as i64,
            drift_ppm: within(self.clocks.drift_ppm),
        }
    }

    /// A stream of its own for each use, so that adding a fault changes no other draw.
    fn rng(&self, draw: Draw, index: u64) -> fastrand::Rng {
        let base = fastrand::Rng::with_seed(self.seed).u64(..);
        fastrand::Rng::with_seed(base ^ ((draw as u64) << 56) ^ index).fork()
    }
}

#[derive(Clone, Copy)]
enum Draw {
    NodeClock,
    ClientClock,
    Victims,
    GatewayClock,
    Fades,
}
