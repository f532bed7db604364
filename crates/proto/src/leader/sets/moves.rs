//! Present actors that `apply` moves between fixed sets.
//!
//! # Why it is safe
//!
//! Such an actor is parked before any sender has the new lists, and cannot be unparked until its shard has
//! [finished](super::growth) the move. By then no stop of its new set can pass it by and be confirmed.
//!
//! A sender that has missed the move still reaches it by the old set, and a message does not say to which set it went. A
//! stop does no harm, but a resume could undo the new set's stop. So each process announces the last leave that all its
//! open broadcasts knew of, and the leaver's shard refuses the resumes of one that is behind.

use super::{growth::grown, parking};
use crate::{
    ActorId, Order, Peer, Reason, SetId, Span,
    leader::context::{Context, View},
    sets,
    state::{Grown, Reports},
    stream::{Message, MessageId, Party},
};

/// Covers the clocks' error, and the way of a message that has just expired.
const MARGIN: Span = Span::secs(1);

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

/// Refuses a resume that may be meant for a set which its target has left.
#[inline]
pub(in crate::leader) fn check_sender(view: View, id: MessageId, message: &Message) -> Result<(), Reason> {
    if view.host.net.cluster.growth.last_leave() > 0 && is_stale_resume(view, id.stream.party, message) {
        let waited_for = "a sender that has the newest layout, since an actor has left a set".into();
        return Err(Reason::Constraint { rule: "layout".into(), waited_for });
    }
    Ok(())
}

fn is_stale_resume(view: View, from: Party, message: &Message) -> bool {
    let (net, left) = (&view.host.net, grown(view).map_or(0, |it| it.left));
    let sender = || match from {
        Party::Client(client) => Some(Peer::Client(client)),
        Party::Shard(shard) if shard == view.shard => Some(net.me),
        Party::Shard(shard) => net.route(shard).map(|route| Peer::Node(route.leader.node)),
    };
    left > 0
        && view.host.rules.resumes(view.actor(message.target), message.kind)
        && sender().is_none_or(|it| net.leave_known_to(it) < left)
}

/// A new leader may have resumes to send that were broadcast under an earlier layout.
pub(super) fn withhold_while_stale(cx: &mut Context, grown: Grown) {
    let view = cx.view();
    if view.host.net.cluster.growth.last_leave() == 0 {
        return;
    }
    let mut left = Span::ZERO;
    for (stream, outbox) in view.state.outbox.iter() {
        let Party::Shard(shard) = stream.party else { continue };
        for outgoing in outbox.iter().filter_map(|(_, it)| Some(&it.as_ref()?.outgoing)) {
            let message @ Message { target, kind, payload, sent, .. } = &outgoing.message;
            let (kind, payload) =
                sets::unwrap(*kind, payload).map_or((*kind, &payload[..]), |it| (it.1, it.2));
            if matches!(outgoing.reports, Reports::OfCopy { .. })
                && grown.reach_at(*sent) < grown.reach
                && view
                    .host
                    .rules
                    .resumes(ActorId { shard, slot: *target }, view.host.program.true_kind(kind, payload))
            {
                left = left.max(message.expires() - view.now.upper + MARGIN);
            }
        }
    }
    if left > Span::ZERO {
        let until = cx.host.net.now() + left;
        cx.host.net.withhold_leaves(until);
    }
}
