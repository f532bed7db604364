//! Which machines can be braked, by the word of the replicas that their gateways call.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidegate_proto::{
    ActorId, Cluster, EndpointId, EndpointSpec, Pool, Role, ShardId,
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
    /// None of its fallback nodes answers it, so no trip would reach it while its own zone is down.
    pub lacks_fallbacks: bool,
    /// The stopped actors whose last safety command it has not had.
    pub not_braked: Vec<String>,
    /// The stopped actors for which its program has taken that, or a trip or "go safe" in its place.
    pub braked: Vec<String>,
    /// The stopped actors of which neither is known.
    pub unsure: Vec<String>,
}

impl GatewayView {
    /// Whether it has not left, and cannot brake its machine.
    pub(super) fn has_failed(&self) -> bool {
        matches!(self.contact, Some(Contact::Silent | Contact::Deaf | Contact::Hung))
    }

    pub(super) fn is_well(&self) -> bool {
        self.contact == Some(Contact::Heard)
            && !self.is_tripped
            && !self.lacks_fallbacks
            && self.not_braked.is_empty()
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
    .filter(|(id, _, shards)| !shards.is_empty() && !cluster.retirements.endpoints.contains(id))
}

/// Gives the parked actors apart, and leaves their endpoints out.
pub(super) fn gateway_views(
    layout: &Layout,
    readings: &[Option<&Reading>],
) -> (Vec<GatewayView>, Vec<String>) {
    let (mut contacts, mut tripped) = (BTreeMap::new(), BTreeSet::<EndpointId>::new());
    let mut without_fallbacks = BTreeSet::<EndpointId>::new();
    // A leader knows of a command first, and a replica that is recovering may have no state at all.
    let mut best = BTreeMap::<ShardId, (_, &ShardGateways)>::new();
    for (status, observation) in readings.iter().flatten() {
        for gateways in &observation.gateways {
            let Some(replica) = status.shards.iter().find(|it| it.shard == gateways.shard) else { continue };
            for &(endpoint, contact) in &gateways.contacts {
                let known = contacts.entry((gateways.shard, endpoint)).or_insert(contact);
                *known = contact.max(*known);
            }
            tripped.extend(&gateways.tripped);
            without_fallbacks.extend(&gateways.without_fallbacks);
            let rank = (replica.committed, replica.role == Role::Leader);
            if replica.role != Role::Recovering
                && best.get(&replica.shard).is_none_or(|(other, _)| *other < rank)
            {
                best.insert(replica.shard, (rank, gateways));
            }
        }
    }
    let by_endpoint = |list: fn(&ShardGateways) -> &[(EndpointId, u32)]| {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (&shard, (_, gateways)) in &best {
            for &(endpoint, slot) in list(gateways) {
                all.entry(endpoint)
                    .or_default()
                    .push(name_of_actor(layout.directory(), ActorId { shard, slot }));
            }
        }
        all
    };
    let (mut not_braked, mut braked, mut unsure) =
        (by_endpoint(|it| &it.unbraked), by_endpoint(|it| &it.braked), by_endpoint(|it| &it.unsure));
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
            lacks_fallbacks: without_fallbacks.contains(&id),
            not_braked: not_braked.remove(&id).unwrap_or_default(),
            braked: braked.remove(&id).unwrap_or_default(),
            unsure: unsure.remove(&id).unwrap_or_default(),
        }
    };
    let is_parked = |id, spec: &EndpointSpec| {
        spec.actor.and_then(|it| best.get(&it.shard)).is_some_and(|(_, it)| it.parks(cluster, id))
    };
    let parked =
        best.iter().flat_map(|(&shard, (_, it))| it.parked.iter().map(move |&slot| ActorId { shard, slot }));
    let views = commanded(cluster).filter(|(id, spec, _)| !is_parked(*id, spec)).map(view).collect();
    (views, parked.map(|it| name_of_actor(layout.directory(), it)).collect())
}
