//! Whom a set's broadcast is for. A set's lists also name actors that have retired or are yet to join, so senders and
//! shards both ask here.

use super::Cluster;
use crate::{ActorId, SetId};

impl Cluster {
    /// The members of a fixed set, or all who may be in a dynamic one, without those that broadcasts pass by.
    pub fn recipients(&self, set: SetId) -> impl Iterator<Item = ActorId> {
        self.listed(set).iter().copied().filter(move |&actor| self.is_recipient(set, actor))
    }

    /// For an actor that the set lists.
    #[inline]
    pub fn is_recipient(&self, set: SetId, actor: ActorId) -> bool {
        !self.is_yet_to_join(set, actor) && !self.retirements.actors.contains(&actor)
    }

    pub fn has_recipients(&self, set: SetId) -> bool {
        self.recipients(set).next().is_some()
    }

    /// Where a broadcast goes that would otherwise go nowhere, since only a shard's answer can make it a success or a
    /// failure. `None` only if the set lists nobody.
    ///
    /// It may have retired. So senders with different versions of the layout name the same one, if any of the set's
    /// actors [is as old](Self::is_founded) as the cluster. One in the primary owner's shard is best.
    pub fn witness(&self, set: SetId) -> Option<ActorId> {
        let primary_owner = self.dynamic_sets.get(&set).map(|it| it.primary_owner());
        let rank = |&it: &ActorId| {
            (self.is_yet_to_join(set, it), !self.is_founded(it), Some(it.shard) != primary_owner)
        };
        self.listed(set).iter().copied().min_by_key(rank)
    }

    /// Whether it was there before `apply` added any actor.
    pub fn is_founded(&self, actor: ActorId) -> bool {
        actor.slot < self.founded_actors(actor.shard)
    }

    pub(super) fn listed(&self, set: SetId) -> &[ActorId] {
        let fixed = || self.fixed_set(set).map(|(_, members)| members);
        self.dynamic_sets.get(&set).map(|it| &it.candidates).or_else(fixed).map_or(&[], Vec::as_slice)
    }
}
