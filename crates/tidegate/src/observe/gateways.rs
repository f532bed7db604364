//! Which machines can be braked, by the word of the replicas that their gateways call.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidegate_proto::{
    ActorId, Cluster, EndpointId, EndpointSpec, Pool, Role, ShardId, ShardStatus,
    observe::{Contact, ShardGateways},
};

use super::watcher::Reading;
use crate::{Layout, history::name_of_actor};

/// The gateway of an endpoint that equipment commands.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct GatewayView {
    /// Its endpoint's name.
    pub endpoint: String,
    /// The actor whose own endpoint that is.
    pub actor: Option<String>,
    /// Of the first shard that commands it.
    pub zone: String,
    /// With the replica that hears it best, of the shard that hears it worst. `None` if that is not known.
    pub contact: Option<Contact>,
    /// It brakes for a trip that no stop's turn has closed.
    pub is_tripped: bool,
    /// The stopped actors whose last safety command it has not had.
    pub not_braked: Vec<String>,
    /// It is handed no command since a restore.
    pub awaits_resume: bool,
}

impl GatewayView {
    /// Whether no ordinary command passes it, whatever its actor's latch says.
    pub(super) fn stops_its_machine(&self) -> bool {
        self.is_tripped || self.awaits_resume
    }

    pub(super) fn is_well(&self) -> bool {
        self.contact == Some(Contact::Heard) && !self.is_tripped && self.not_braked.is_empty()
    }
}

/// Each endpoint, with each shard of equipment that commands it.
pub(super) fn commanded(
    cluster: &Cluster,
) -> impl Iterator<Item = (EndpointId, &EndpointSpec, Vec<ShardId>)> {
    let is_equipment =
        |shard: &ShardId| cluster.shard(*shard).is_some_and(|spec| spec.pool == Pool::Equipment);
    let all = (0..).map(EndpointId).zip(&cluster.endpoints);
    all.map(move |(id, spec)| {
        (id, spec, spec.shards.iter().copied().filter(is_equipment).collect::<Vec<_>>())
    })
    .filter(|(.., shards)| !shards.is_empty())
}

/// Each replica's status, with what it says of gateways.
fn replicas<'a>(
    readings: &[Option<&'a Reading>],
) -> impl Iterator<Item = (&'a ShardStatus, &'a ShardGateways)> {
    readings.iter().flatten().flat_map(|(status, observation)| {
        let with_status =
            |all: &'a ShardGateways| Some((status.shards.iter().find(|it| it.shard == all.shard)?, all));
        observation.gateways.iter().filter_map(with_status)
    })
}

/// The word of each shard's best replica. A leader knows of a command first, and one that is recovering may have no
/// state at all.
pub(super) fn best_informed<'a>(readings: &[Option<&'a Reading>]) -> BTreeMap<ShardId, &'a ShardGateways> {
    let mut all: Vec<_> =
        replicas(readings).filter(|(replica, _)| replica.role != Role::Recovering).collect();
    all.sort_by_key(|(replica, _)| (replica.committed, replica.role == Role::Leader));
    all.into_iter().map(|(replica, gateways)| (replica.shard, gateways)).collect()
}

pub(super) fn gateway_views(layout: &Layout, readings: &[Option<&Reading>]) -> Vec<GatewayView> {
    let (mut contacts, mut tripped) = (BTreeMap::new(), BTreeSet::<EndpointId>::new());
    for (_, gateways) in replicas(readings) {
        for &(endpoint, contact) in &gateways.contacts {
            let known = contacts.entry((gateways.shard, endpoint)).or_insert(contact);
            *known = contact.max(*known);
        }
        tripped.extend(&gateways.tripped);
    }
    let best = best_informed(readings);
    let mut not_braked = BTreeMap::<_, Vec<_>>::new();
    for (&shard, gateways) in &best {
        for &(endpoint, slot) in &gateways.unbraked {
            not_braked
                .entry(endpoint)
                .or_default()
                .push(name_of_actor(layout.directory(), ActorId { shard, slot }));
        }
    }
    let barred = BTreeSet::from_iter(best.values().flat_map(|it| &it.barred));
    let cluster = &**layout.cluster();
    let view = |(id, spec, shards): (EndpointId, &EndpointSpec, Vec<ShardId>)| {
        let contact = |shard: &ShardId| match contacts.get(&(*shard, id)) {
            Some(Contact::Heard) => Some(Contact::Heard),
            known => best.contains_key(shard).then(|| known.copied().unwrap_or(Contact::Absent)),
        };
        // What is known to be wrong outweighs what is not known.
        let contacts = || shards.iter().map(contact);
        let wrong = contacts().flatten().filter(|&it| it != Contact::Heard).min();
        GatewayView {
            endpoint: spec.name.clone(),
            actor: spec.actor.map(|actor| name_of_actor(layout.directory(), actor)),
            zone: super::overview::zone_of(cluster, shards[0]).into(),
            contact: wrong.or(contacts().min().flatten()),
            is_tripped: tripped.contains(&id),
            awaits_resume: barred.contains(&id),
            not_braked: not_braked.remove(&id).unwrap_or_default(),
        }
    };
    commanded(cluster).map(view).collect()
}
