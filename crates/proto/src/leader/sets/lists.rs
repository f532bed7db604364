//! Whom the cluster file lists in each set, fixed or dynamic, and what a shard logs of that.

use std::collections::BTreeSet;

use super::{is_in_spec, spec};
pub(in crate::leader) use crate::sorted::shards;
use crate::{
    ActorId, Cluster, SetId, ShardId,
    leader::context::{Context, View},
    meter, name_hash,
    rules::digest,
    sorted,
    state::{Op, SetChange, SetList},
};

/// Each set, with the members that the file lists and all who may be members. Both are sorted.
pub(in crate::leader) fn sets(cluster: &Cluster) -> impl Iterator<Item = (SetId, &[ActorId], &[ActorId])> {
    let fixed = cluster.sets.iter().map(|(name, all)| (SetId(name_hash(name)), &all[..], &all[..]));
    fixed.chain(cluster.dynamic_sets.iter().map(|(&set, it)| (set, &it.founders[..], &it.candidates[..])))
}

pub(in crate::leader) fn members(cluster: &Cluster, set: SetId) -> (&[ActorId], &[ActorId]) {
    let dynamic = cluster.dynamic_sets.get(&set).map(|it| (&it.founders[..], &it.candidates[..]));
    dynamic.or_else(|| cluster.fixed_set(set).map(|(_, all)| (&all[..], &all[..]))).unwrap_or_default()
}

pub(in crate::leader) fn slots(actors: &[ActorId], shard: ShardId) -> impl Iterator<Item = u32> {
    sorted::in_shard(actors, shard).iter().map(|it| it.slot)
}

pub(in crate::leader) fn is_fixed(view: View, set: SetId) -> bool {
    spec(view, set).is_none()
}

pub(super) fn is_in_fixed(view: View, slot: u32, set: SetId) -> bool {
    is_fixed(view, set) && members(&view.host.net.cluster, set).0.binary_search(&view.actor(slot)).is_ok()
}

/// This shard's living actors whom the set's broadcasts reach.
pub(in crate::leader) fn present(view: View<'_>, set: SetId) -> impl Iterator<Item = u32> {
    let spec = spec(view, set);
    meter::walk(slots(members(&view.host.net.cluster, set).1, view.shard)).filter(move |&slot| {
        spec.is_none_or(|spec| is_in_spec(view, slot, (set, spec))) && view.state.actors.contains_key(&slot)
    })
}

/// It is never zero.
fn digest_of_listed(view: View, set: SetId) -> u32 {
    ((digest(&members(&view.host.net.cluster, set).0) >> 32) as u32).max(1)
}

/// Whether the file lists other members than when this shard first ran with the set.
pub(in crate::leader) fn is_edited(view: View, set: SetId) -> bool {
    view.state.added.set_lists.get(&set).is_some_and(|it| it.first_listed != digest_of_listed(view, set))
}

pub(in crate::leader) fn note_list(cx: &mut Context, set: SetId, slots: Option<&[u32]>) {
    let known = cx.state().added.set_lists.get(&set);
    let first_listed = known.map_or_else(|| digest_of_listed(cx.view(), set), |it| it.first_listed);
    let list = SetList::new(first_listed, slots);
    if known != Some(&list) {
        cx.log.record(Op::Set(SetChange::List(set, list)));
    }
}

/// The shards that may know of a stop of this set, under any file that this shard has run on.
pub(in crate::leader) fn shards_ever(view: View<'_>, set: SetId) -> impl Iterator<Item = ShardId> {
    view.state.added.set_shards.get(&set).into_iter().flatten().copied()
}

/// Adds to the [`shards_ever`].
pub(in crate::leader) fn note_shards(cx: &mut Context, set: SetId, more: impl Iterator<Item = ShardId>) {
    let all = BTreeSet::from_iter(shards_ever(cx.view(), set).chain(more));
    if all.len() > shards_ever(cx.view(), set).count() {
        cx.log.record(Op::Set(SetChange::Shards(set, Vec::from_iter(all))));
    }
}
