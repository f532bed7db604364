//! An owner answers its clients' calls for a set's [roll](crate::sets).
//!
//! Each client calls for each set four times a second. So a roll is made once in a term and then amended, and one that
//! its client has already is only named.

use std::{collections::BTreeMap, sync::Arc};

use super::spec;
use crate::{
    ActorId, Blob, ClientId, Cluster, DynamicSet, Instant, Moment, SetId,
    leader::context::{Context, View},
    meter,
    net::frame::Frame,
    rules::digest,
    sets::{self, RollBits},
    stream::Party,
};

#[derive(Clone, Copy, Debug)]
pub(in crate::leader) struct RollCall {
    pub client: ClientId,
    pub set: SetId,
    pub asked: Instant,
    /// The digest of the roll that it has.
    pub known: u64,
}

#[derive(Debug, Default)]
pub(super) struct Rolls {
    /// The layout that they were made for.
    cluster: Option<Arc<Cluster>>,
    made: BTreeMap<SetId, Roll>,
}

#[derive(Debug)]
struct Roll {
    bits: RollBits,
    encoded: Blob,
    digest: u64,
    /// Candidates whose bits may be out of date: they have enrolled since, or have only just left.
    unsettled: Vec<ActorId>,
}

impl Rolls {
    pub(super) fn note_enrolment(&mut self, set: SetId, actor: ActorId) {
        if let Some(roll) = self.made.get_mut(&set).filter(|it| !it.unsettled.contains(&actor)) {
            roll.unsettled.push(actor);
        }
    }

    pub(in crate::leader) fn answer(
        &mut self,
        cx: &mut Context,
        RollCall { client, set, asked, known }: RollCall,
    ) {
        let view = cx.view();
        if !self.cluster.as_ref().is_some_and(|it| Arc::ptr_eq(it, &view.host.net.cluster)) {
            (self.cluster, self.made) = (Some(view.host.net.cluster.clone()), BTreeMap::new());
        }
        let Some(spec) = spec(view, set) else { return };
        let roll = self.made.entry(set).or_insert_with(|| Roll::new(view, set, spec));
        roll.amend(view, set, spec);
        let bits = if roll.digest == known { Blob::default() } else { roll.encoded.clone() };
        meter::add(meter::CHANGE);
        // A deposed leader might not know of a join.
        cx.log.confirm_leadership();
        cx.log
            .send_after_commit(Party::Client(client), Frame::Roll { set, asked, digest: roll.digest, bits });
    }
}

impl Roll {
    fn new(view: View, set: SetId, spec: &DynamicSet) -> Self {
        let rolls = &view.state.rolls;
        let mut unsettled = match rolls.len() < spec.candidates.len() {
            true => Vec::from_iter(rolls.keys().filter(|it| it.0 == set).map(|it| it.1)),
            false => meter::walk(spec.candidates.iter().copied())
                .filter(|&it| rolls.contains_key(&(set, it)))
                .collect(),
        };
        unsettled.extend(&spec.founders);
        // Only an owner can say no.
        let bits = RollBits::new(spec.candidates.len(), !spec.owners.contains(&view.shard));
        Self { bits, encoded: Blob::default(), digest: 0, unsettled }
    }

    fn amend(&mut self, view: View, set: SetId, spec: &DynamicSet) {
        let mut has_changed = self.encoded.is_empty();
        meter::add(self.unsettled.len());
        self.unsettled.retain(|&actor| {
            let Ok(at) = spec.candidates.binary_search(&actor) else { return false };
            let is_listed = is_listed(view, (set, spec), actor, view.now);
            has_changed |= self.bits.set(at, is_listed);
            is_listed && view.state.rolls.get(&(set, actor)).is_some_and(|it| it.left.is_some())
        });
        if has_changed {
            self.encoded = self.bits.encode();
            self.digest = digest(&&self.encoded[..]).max(1);
            meter::add(self.encoded.len() / 16);
        }
    }
}

/// Whether a candidate may be a member, for a broadcast that was sent then. Only an owner can say no.
pub(in crate::leader) fn is_listed(
    view: View,
    (set, spec): (SetId, &DynamicSet),
    actor: ActorId,
    sent: Moment,
) -> bool {
    match view.state.rolls.get(&(set, actor)) {
        Some(known) => known.left.is_none_or(|left| sets::sent_before(sent, left, view.now)),
        None => !spec.owners.contains(&view.shard) || spec.is_founder(actor),
    }
}
