//! A shard that has gone back, by a restore or by a loss that an operator accepted, may have forgotten any stop.
//!
//! # Why it is safe
//!
//! The first leader after that logs [`Fact::Restored`] in its first entry. Whichever leader finds the fact owes each
//! machine its default stops, and clears it only behind those. Ordinary turns and resumes wait behind such stops.

use std::collections::BTreeSet;

use super::{
    is_in, stops,
    warden::{fact, note_fact},
};
use crate::{leader::context::Context, state::Fact};

pub(in crate::leader) fn note_restore(cx: &mut Context) {
    note_fact(cx, Fact::Restored, Some(cx.now));
    crate::leader::topics::note_restore(cx);
}

pub(in crate::leader) fn stop_restored_machines(cx: &mut Context) {
    if fact(cx.view(), Fact::Restored).is_none() {
        return;
    }
    let (cluster, rules) = (cx.host.cluster.clone(), cx.host.rules.clone());
    let own = rules.trips().iter().filter(|spec| spec.actor.shard == cx.shard);
    let living = own.filter(|spec| cx.state().actors.contains_key(&spec.actor.slot));
    for (actor, stop) in BTreeSet::from_iter(living.map(|spec| (spec.actor, spec.stop))) {
        // Each set may have a default of its own, which only its own resume ends.
        let sets = cluster.changing_sets.keys().copied().filter(|&set| is_in(cx.view(), actor.slot, set));
        let sets = Vec::from_iter(sets);
        sets.iter().for_each(|&set| stops::stop_joiner(cx, set, actor, &[(stop, None)]));
        if let Some(spec) = rules.trips().in_set((actor, None), stop, |_| false).filter(|_| sets.is_empty()) {
            stops::owe_default_stop(cx, actor, stop, spec.default.clone());
        }
    }
    note_fact(cx, Fact::Restored, None);
}
