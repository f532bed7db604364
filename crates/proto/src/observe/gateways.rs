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
    /// It calls, and is answered.
    Heard,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShardGateways {
    pub shard: ShardId,
    /// Those that are not absent.
    pub contacts: Vec<(EndpointId, Contact)>,
    /// Those that last said that they brake for a trip which no turn has closed.
    pub tripped: Vec<EndpointId>,
    /// Endpoints that have not had the last safety command of the stopped actor in this slot.
    pub unbraked: Vec<(EndpointId, u32)>,
    /// Those that take no command until a resume, since the shard was restored.
    pub barred: Vec<EndpointId>,
    /// The layout's equipment actors that have had a stop and no resume.
    pub stopped: SlotSet,
}

/// A bit for each slot, so that a node's status fits an envelope when all of its actors are stopped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SlotSet(Vec<u8>);

impl SlotSet {
    pub(crate) fn insert(&mut self, slot: u32) {
        let byte = slot as usize / 8;
        self.0.resize(self.0.len().max(byte + 1), 0);
        self.0[byte] |= 1 << (slot % 8);
    }

    pub fn contains(&self, slot: u32) -> bool {
        self.0.get(slot as usize / 8).is_some_and(|byte| byte & (1 << (slot % 8)) != 0)
    }
}
