//! What the drill and its children tell each other.

use std::{net::SocketAddr, path::PathBuf};

use serde::{Deserialize, Serialize};
use tidegate_node::link::NodeKeys;
use tidegate_scenario::{InForce, Party, Scenario};

use crate::report::Reading;

/// What all the processes of a drill share.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stage {
    pub(crate) scenario: Scenario,
    /// Of each node.
    pub(crate) addresses: Vec<SocketAddr>,

    pub(crate) keys: NodeKeys,
    pub(crate) data: PathBuf,
    pub(crate) records: PathBuf,
    /// Whether each node serves HTTP at its address.
    pub(crate) serves_metrics: bool,
}

impl Stage {
    pub(super) fn data_of(&self, node: u32) -> PathBuf {
        self.data.join(Party::Node(node).to_string())
    }

    pub(super) fn log_of(&self, party: Party) -> PathBuf {
        self.records.join(format!("{party}.log"))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// Always the first, and only then.
    Start {
        stage: Box<Stage>,
        party: Party,
        clock_offset: i64,
        /// When its process was due to start, in true time.
        launched: i64,
        directions: Directions,
    },
    Direct(Directions),
    Sample,
}

/// All that changes during a drill. It is sent whole, so a restarted child has missed nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Directions {
    pub(super) faults: InForce,
    /// True time less the host's monotonic clock.
    pub(super) true_offset: i64,
    /// The true time at which the warm-up starts.
    pub(super) epoch: Option<i64>,
    /// Whether clients are to collect the actors' final state.
    pub(super) collect: bool,
}

/// What a child says.
#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    Sample(Box<Sample>),
    /// One write or sync has just taken this many nanoseconds.
    SlowCall(i64),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Sample {
    pub(super) reading: Reading,
    /// What keeps it from being ready, or from having collected.
    pub(super) waiting_for: Option<String>,
    /// The `collect` of the directions that it was following.
    pub(super) collect: bool,
}
