//! Present actors that `apply` moves between fixed sets.
//!
//! # Why it is safe
//!
//! Such an actor is parked before any sender has the new lists, and cannot be unparked until its shard has
//! [finished](super::growth) the move. By then no stop of its new set can pass it by and be confirmed.
//!
//! A sender that has missed the move still reaches it by the old set. A stop does no harm, but a resume could undo the new
//! set's stop. A broadcast names its set, so the leaver's shard refuses that resume.

use super::{growth::grown, lists, parking};
use crate::{
    Kind, Order, Reason, SetId,
    leader::context::{Context, View},
};

/// Somebody may have unparked them since the command looked.
pub(super) fn park_movers(cx: &mut Context) {
    let cluster = cx.host.net.cluster.clone();
    let finished = finished(cx.view());
    for (slot, _) in cluster.growth.movers_in(cx.shard).filter(|it| it.1 > finished) {
        parking::obey_parking(cx, Order::Park(slot));
    }
}

/// The step of the last move that this shard has finished.
fn finished(view: View) -> u32 {
    grown(view).map_or(0, |it| it.moved)
}

/// Whether the shard has finished every move that it knows of, and those up to this step.
pub(super) fn has_finished(view: View, step: u32) -> bool {
    view.host.net.cluster.growth.last_move_of(view.shard).max(step) <= finished(view)
}

/// Whether this actor, which the fixed set lists, may be one that has yet to finish joining it.
pub(super) fn is_joining(view: View, set: SetId, slot: u32) -> bool {
    let mut joined = view.host.net.cluster.growth.joined_after(view.shard, finished(view));
    joined.any(|it| it == set) && view.state.added.set_lists.get(&set).is_none_or(|list| !list.has(slot))
}

/// Refuses a resume that was broadcast to a fixed set which its target has left.
#[inline]
pub(super) fn check_resume(
    view: View,
    set: SetId,
    slot: u32,
    (kind, payload): (Kind, &[u8]),
) -> Result<(), Reason> {
    if view.host.net.cluster.growth.has_left(view.shard, set)
        && !lists::is_in_fixed(view, slot, set)
        && view.host.rules.resumes(view.actor(slot), view.host.program.true_kind(kind, payload))
    {
        // `NotAMember` would be hidden, and so a resume of a set that is gone would pass for a success.
        let waited_for = "a sender that has the newest layout, since this actor has left the set".into();
        return Err(Reason::Constraint { rule: "layout".into(), waited_for });
    }
    Ok(())
}
