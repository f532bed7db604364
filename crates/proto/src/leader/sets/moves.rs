//! Present actors that `apply` moves between fixed sets.
//!
//! # Why it is safe
//!
//! Such an actor is parked before any sender has the new lists, and cannot be unparked until its shard has
//! [finished](super::growth) the move. By then no stop of its new set can pass it by and be confirmed.
//!
//! The shard may hear of the move late, so it first commits a *pin*, which names the version of the layout that the command
//! starts from. The command can have only the very next version agreed, and no leader unparks the actor before it runs that
//! one or a later one. In case the command has died, an order to unpark has the nodes agree on a version that changes
//! nothing. Only one of the two can be the next. The same holds for an actor that retires.
//!
//! A sender that has missed the move still reaches it by the old set. A stop does no harm, but a resume could undo the new
//! set's stop. A broadcast or an alarm names its set, so the leaver's shard refuses that resume.

use super::{fences, growth::grown, is_in, lists};
use crate::leader::stops::parking;
use crate::{
    Kind, LayoutNews, Order, Reason, SetId,
    leader::context::{Context, View},
    sets,
    state::{Op, SetChange},
    stream::{Message, MessageId, Party},
};

/// True if that has changed anything.
pub(in crate::leader) fn pin(cx: &mut Context, slot: u32, version: u32) -> bool {
    let is_new = cx.state().is_parked(slot) && cx.state().added.pins.get(&slot) < Some(&version);
    if is_new {
        cx.log.record(Op::Set(SetChange::Pin { slot, version: Some(version) }));
    }
    is_new
}

pub(in crate::leader) fn drop_pin(cx: &mut Context, slot: u32) {
    if cx.state().added.pins.contains_key(&slot) {
        cx.log.record(Op::Set(SetChange::Pin { slot, version: None }));
    }
}

/// Asks for the next version of the layout, if a pin waits for that.
pub(in crate::leader) fn may_unpark(cx: &mut Context, slot: u32) -> bool {
    let (edition, growth) = (cx.host.net.edition(), &cx.host.net.cluster.growth);
    let has_finished = growth.last_move_of(cx.shard) <= finished(cx.view());
    match cx.state().added.pins.get(&slot) {
        Some(&version) if edition.number <= version => {
            cx.host.net.add_news(LayoutNews::Abandoned(edition.number));
            false
        }
        Some(_) => has_finished && growth.step >= edition.step,
        None => has_finished,
    }
}

/// A shard that has gone back to a backup may lack their parking.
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

/// Tells whether an actor, which the fixed set lists, may be one that has yet to finish joining it.
pub(in crate::leader) fn joiners(view: View<'_>, set: SetId) -> impl Fn(u32) -> bool {
    let is_joined = view.host.net.cluster.growth.joined_after(view.shard, finished(view)).any(|it| it == set);
    let list = view.state.added.set_lists.get(&set);
    move |slot| is_joined && list.is_none_or(|list| !list.has(slot))
}

/// Turns away a stop for a fixed set that its target has left, if the sender's key reached it only as a member. `Forbidden`
/// would fail a stop that has reached the whole set.
pub(in crate::leader) fn check_stop(view: View, id: MessageId, message: &Message) -> Result<(), Reason> {
    let (cluster, slot) = (&view.host.net.cluster, message.target);
    if let Some((set, kind, payload)) = sets::unwrap(message.kind, &message.payload)
        && cluster.growth.has_left(view.shard, set)
        && !lists::is_in_fixed(view, slot, set)
        && let Party::Client(client) = id.stream.party
        && let Some((permit, (name, _))) = view.host.permit(client).zip(cluster.fixed_set(set))
        && permit.grant.targets.as_ref().is_some_and(|it| it.contains(name))
        && !permit.reaches(view.actor(slot), view.state.actor_type(slot), |of| is_in(view, slot, of))
        && !view.host.rules.resumes(view.actor(slot), view.host.program.true_kind(kind, payload))
        && fences::reaches_some(view, set)
    {
        return Err(Reason::NotAMember);
    }
    Ok(())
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
        return Err(layout_refusal("a sender that has the newest layout, since this actor has left the set"));
    }
    Ok(())
}

/// For a broadcast whose sender has another layout. `NotAMember` would be hidden, and so pass for a success.
pub(super) fn layout_refusal(waited_for: &str) -> Reason {
    Reason::Constraint { rule: "layout".into(), waited_for: waited_for.into() }
}
