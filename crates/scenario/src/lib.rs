//! Scenario files: a terminal, its traffic and its faults.
//!
//! A [`Scenario`] knows nothing of the runtime. Real and virtual drills both take the timing of
//! faults from [`Scenario::incidents`], and what those faults mean from [`InForce`].

mod error;
mod fault;
mod file;
mod in_force;
mod traffic;
mod values;

use std::{ops::Range, time::Duration};

pub use error::Error;
pub use fault::{Choice, Effect, Fault, Incident, Step, Victims};
pub use in_force::{InForce, Link};
use serde::{Deserialize, Serialize};
pub use traffic::{Arrival, Kind, Priority, Sender, Target, Traffic};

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
}

impl std::fmt::Display for Party {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Node(node) => write!(f, "node-{node}"),
            Self::Client(zone) => write!(f, "client-{zone}"),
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

    /// Every node, then every client.
    pub fn parties(&self) -> impl Iterator<Item = Party> + use<> {
        (0..self.cluster.nodes).map(Party::Node).chain((0..self.terminal.zones).map(Party::Client))
    }

    /// The error that this party draws from `[clocks]`.
    pub fn clock_error(&self, party: Party) -> ClockError {
        let mut rng = match party {
            Party::Node(node) => self.rng(Draw::NodeClock, node.into()),
            Party::Client(zone) => self.rng(Draw::ClientClock, zone.into()),
        };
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
}
