//! Logs what releases up to 0.6.0 did not: whom their file listed in each set, and who may be under a stop with no date.
//!
//! # Why it is safe
//!
//! With that in the log, an edit that comes with the upgrade is [like any other](crate::leader::stops::additions). If the node does not
//! know the [former files](crate::FormerFiles), every member counts as added, and every actor as having left.

use std::collections::BTreeSet;

use super::lists;
use crate::leader::stops::{leavers, primary_owner::note_fact};
use crate::{
    FIRST_SPAWNED_SLOT, Kind, Part, ShardId,
    history::{Ending, Happened, Ring},
    leader::context::{Context, View},
    name_hash,
    state::{Fact, Op, SetChange, SetList},
};

/// For a shard that has run. A leader logs that it dates every stop only after it has looked at its sets.
pub(in crate::leader) fn is_under_way(view: View) -> bool {
    !view.state.added.dates_every_stop.contains_key(&())
}

/// Call it before a leader of a shard that has run looks at its sets.
pub(super) fn note_former_sets(cx: &mut Context) {
    if !is_under_way(cx.view()) {
        return;
    }
    for slot in with_undated_stops(cx.view()) {
        note_fact(cx, Fact::UndatedStop(cx.view().actor(slot)), Some(cx.now));
    }
    let (cluster, former) = (cx.host.net.cluster.clone(), cx.host.former.as_ref().map(|it| &it.cluster));
    let actors = cluster.shard(cx.shard).map_or(0, |it| it.actors.len() as u32);
    for (set, listed, all) in lists::sets(former.unwrap_or(&cluster)) {
        if cx.state().added.set_lists.contains_key(&set) {
            continue;
        }
        let own = Vec::from_iter(lists::slots(listed, cx.shard).filter(|_| former.is_some()));
        if former.is_some() {
            let present = BTreeSet::from_iter(lists::present(cx.view(), set));
            let was_member =
                |&slot: &u32| own.binary_search(&slot).is_ok() || cx.state().place(slot, set).is_some();
            let gone = Vec::from_iter((0..actors).filter(was_member).filter(|it| !present.contains(it)));
            leavers::note_leavers(cx, set, gone);
            lists::note_shards(cx, set, lists::shards(all));
        } else {
            leavers::note_leavers(cx, set, 0..actors);
            lists::note_shards(cx, set, (0..cluster.shards.len() as u32).map(ShardId));
        }
        // Any shard that has never run has come by an edit.
        cx.log.record(Op::Set(SetChange::List(set, SetList::new(0, Some(&own)))));
    }
}

/// The listed actors that may have had a turn which would now be dated as a stop, and which the history pairs with no resume.
fn with_undated_stops(view: View) -> BTreeSet<u32> {
    let (rules, program, added) = (view.host.rules, view.host.program, &view.state.added);
    let is_unpaired = |slot, kind, part| {
        program.handler(view.state.actor_type(slot), kind).is_some_and(|it| it.part == part)
            && !rules.resumes(view.actor(slot), kind)
            && !leavers::is_trip_or_usual(view, slot, kind)
    };
    let ring = added.history.ring(Ring::Safety);
    let recorded =
        BTreeSet::from_iter(ring.rows_from(0).filter_map(|(_, row)| match postcard::from_bytes(row.what) {
            Ok(Happened::Message { letter, ending: Ending::Delivered, .. }) => Some((row.slot?, letter.kind)),
            _ => None,
        }));
    let kinds = BTreeSet::from_iter(program.manifest().forms().map(|form| Kind(name_hash(&form.name))));
    let listed = view.state.actors.iter().filter(|(slot, _)| **slot < FIRST_SPAWNED_SLOT);
    let stopped = listed.filter(|&(&slot, actor)| {
        // A full ring drops its oldest records.
        let may_have_had =
            |kind| recorded.contains(&(slot, kind)) || ring.start().next > 0 && actor.latch_version > 0;
        kinds.iter().any(|&kind| may_have_had(kind) && is_unpaired(slot, kind, Part::Latch))
            // Not every ordinary stop had a record or a date.
            || view.state.has_started(slot)
                && rules.named_stops().any(|kind| is_unpaired(slot, kind, Part::Body))
    });
    stopped.map(|(&slot, _)| slot).collect()
}
