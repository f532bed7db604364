//! What one replica knows of the gateways of its endpoints.

use serde::{Deserialize, Serialize};

use crate::{EndpointId, ShardId};

/// How a gateway stands with the cluster, from worst to best. Only one that is heard can be braked.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Contact {
    /// None has attached, or the last has left.
    Absent,
    /// It has not left, and has not called for three seconds.
    Silent,
    /// It calls, and says that it has had no answer for three seconds.
    Deaf,
    /// It calls and is answered, but its program takes nothing of what waits for it, or has let a command expire.
    Hung,
    /// It calls, and is answered.
    Heard,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardGateways {
    pub shard: ShardId,
    /// Those that are not absent.
    pub contacts: Vec<(EndpointId, Contact)>,
    /// Those that call, and say that they brake for a trip which no turn has closed.
    pub tripped: Vec<EndpointId>,
    /// Those that call, and say that none of their fallback nodes answers.
    pub without_fallbacks: Vec<EndpointId>,
    /// Endpoints whose programs have not taken the last safety command of the stopped actor in this slot.
    pub unbraked: Vec<(EndpointId, u32)>,
    /// Those that have taken it, or a trip or "go safe" in its place.
    pub braked: Vec<(EndpointId, u32)>,
    /// Those that have not said yet, or to which the stop sent no command.
    pub unsure: Vec<(EndpointId, u32)>,
    /// The slots of the parked actors. Their own endpoints are in none of the last three lists.
    pub parked: Vec<u32>,
}

impl ShardGateways {
    /// Whether it is the own endpoint of one of the parked actors.
    pub fn parks(&self, cluster: &crate::Cluster, endpoint: EndpointId) -> bool {
        let owner = cluster.endpoints.get(endpoint.0 as usize).and_then(|spec| spec.actor);
        owner.is_some_and(|it| it.shard == self.shard && self.parked.binary_search(&it.slot).is_ok())
            || cluster.retirements.endpoints.contains(&endpoint)
    }
}
