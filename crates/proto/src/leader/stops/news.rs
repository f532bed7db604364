//! What a shard learns of a set's stops and resumes, and so owes the [primary owner](super::primary_owner).
//!
//! # Why it is safe
//!
//! A stop is noted on every way by which it can brake: where it leaves, where it arrives or is adopted as an alarm, on
//! a replica's word, and with a gateway's default stop. A resume is noted only with a turn for it that counts, and only
//! if its sender may resume the whole set. Each member is *held* from a stop until a resume of its own counts, so one
//! that a resume has passed by keeps the set stopped. Senders may not know of an actor that is still entering, so that one
//! counts as a member only for a resume that reaches it.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    primary_owner::{fact, note_fact},
    standing,
    table::{self, unknown_stop},
};
use crate::leader::sets::{is_granted, is_in, is_member, moves, spec};
use crate::{
    ActorId, Address, EndpointId, Kind, Moment, Part, Priority, Reason, SAFETY_BYTES_MAX, SetId, Span, Terms,
    UpperTime,
    leader::{
        context::{Context, View},
        schedule::{Item, Work},
    },
    sets::{self, FOR_MEMBER, HolderNews, KeptStop, Listing, Stop, Stopper, sent_before},
    state::{Alarm, Chore, Fact, Op, Presence, SetChange, SetHold, Via},
    stream::{Message, MessageId, Party, Slot},
    wire::stop::OwedStop,
};

/// An actor's slot, a set and a stop.
type HoldKey = (u32, SetId, Kind);

/// The changes for a safety broadcast that was given or decided then, if it is a declared stop, or a resume that nobody here takes.
pub(in crate::leader) fn set_news(
    view: View,
    (set, kind, payload): (SetId, Kind, &[u8]),
    from: &Stopper,
    sent: Moment,
    ops: &mut Vec<Op>,
) {
    match view.host.rules.trips().is_stop(kind) {
        Some(true) => {
            let stop =
                Stop { kind, from: from.clone(), payload: payload.into(), scope: Some(set), given: sent };
            stop_news(view, set, &stop, came_now(view, sent), ops);
        }
        Some(false) => {
            ops.extend(owe(view, Chore::Unheard { set, kind }, sent));
            standing::tell_resume(view, set, (kind, from, payload), (HolderNews::Unheard, sent), ops);
        }
        None => {}
    }
}

/// The changes for a set's stop. Only a resume that was sent after it `came` ends it.
fn stop_news(
    view: View,
    set: SetId,
    stop @ &Stop { kind, ref payload, .. }: &Stop,
    came: Moment,
    ops: &mut Vec<Op>,
) {
    // No member can have had one that is too large.
    let is_kept = !crate::sizes::exceeds(SAFETY_BYTES_MAX, kind, payload);
    let is_new = view.state.added.set_payloads.get(&(set, kind)) != Some(payload);
    if is_new && is_kept && view.host.rules.trips().lacks_default(kind) {
        ops.push(Op::Set(SetChange::Payload { key: (set, kind), payload: Some(payload.clone()) }));
    }
    ops.extend(owe(view, Chore::Tell { set, kind, is_stop: true }, came));
    let kept = if is_kept { stop.kept(table::wall_time(view)) } else { unknown_stop(view, kind) };
    standing::tell_stop(view, set, kept, (no_later_than_now(view, stop.given), came), ops);
}

/// Likewise for the broadcast of a turn that started then. A resume that has recipients is left to them.
pub(in crate::leader) fn broadcast_news(
    view: View,
    (slot, wrapped, terms): (u32, &[u8], &Terms),
    started: Moment,
    is_for_nobody: bool,
    ops: &mut Vec<Op>,
) {
    if let Some(broadcast @ (_, kind, _)) = declared(view, FOR_MEMBER[0], wrapped, terms.priority)
        && (is_for_nobody && !super::restarted::has_unreleased_loss(view) || is_stop(view, kind))
    {
        let earlier = if is_stop(view, kind) { Span::ZERO } else { terms.backdate.max(terms.decided_before) };
        let sent = started + (Span::ZERO - earlier);
        set_news(view, broadcast, &Stopper::Actor(view.actor(slot)), sent, ops);
    }
}

/// Likewise for an alarm that another shard has handed over, and may be unable to tell the primary owner of.
pub(in crate::leader) fn adopted_news(view: View, alarm: &Alarm, raised: Moment, ops: &mut Vec<Op>) {
    if let Some(set) =
        alarm.via.dynamic().filter(|_| alarm.priority == Priority::Safety && is_stop(view, alarm.kind))
    {
        set_news(view, (set, alarm.kind, &alarm.payload), &Stopper::Alarm(alarm.from), raised, ops);
    }
    alarm_offer(view, alarm, raised, ops);
}

/// The changes for an alarm, if it is a set's resume for one of this shard's actors.
pub(in crate::leader) fn alarm_offer(view: View, alarm: &Alarm, raised: Moment, ops: &mut Vec<Op>) {
    if let (Some(set), Address::Actor(to), Priority::Safety) = (alarm.via.dynamic(), alarm.to, alarm.priority)
        && to.shard == view.shard
        && view.host.rules.trips().is_stop(alarm.kind) == Some(false)
        && view.host.program.handler(view.state.actor_type(to.slot), alarm.kind).is_some()
    {
        offer(view, (to.slot, set), alarm.kind, raised, ops);
    }
}

/// The changes for a set's resume that has reached this actor, if that is still entering.
fn offer(view: View, (slot, set): (u32, SetId), resume: Kind, sent: Moment, ops: &mut Vec<Op>) {
    if !is_entering(view, slot, set) {
        return;
    }
    let at = no_later_than_now(view, sent);
    ops.push(Op::Set(SetChange::Owe { chore: Chore::Offered { set, kind: resume }, at }));
    for spec in view.host.rules.trips().of(view.actor(slot)).filter(|spec| spec.resume == resume) {
        if let Some(stopped) = fact(view, Fact::StoppedEntering(set, spec.actor, spec.stop)) {
            let (key, old) = ((slot, set, spec.stop), hold_of(view, (slot, set, spec.stop)));
            let stopped = old.stopped.into_iter().chain([stopped]).max_by_key(|it| it.lower);
            ops.push(Op::Set(SetChange::Hold { key, hold: SetHold { stopped, ..old } }));
        }
    }
}

pub(super) fn is_entering(view: View, slot: u32, set: SetId) -> bool {
    view.state.place(slot, set).is_some_and(|place| place.standing == Presence::Entering)
}

/// For an actor that has left, or has been given the stops that stand.
pub(in crate::leader) fn end_entering(cx: &mut Context, slot: u32, set: SetId) {
    let (rules, actor) = (cx.host.rules.clone(), cx.view().actor(slot));
    let stopped = rules.trips().of(actor).map(|spec| Fact::StoppedEntering(set, actor, spec.stop));
    for ended in stopped.chain([Fact::Resuming(set, actor)]) {
        if fact(cx.view(), ended).is_some() {
            note_fact(cx, ended, None);
        }
    }
}

/// Takes note of a message for a member of a set, whether its target is one or not. A sender hears nothing of those
/// that are none, so a stop or resume that counts for nothing is refused here.
#[inline]
pub(in crate::leader) fn overhear(cx: &mut Context, id: MessageId, message: &Message) -> Result<(), Reason> {
    if Listing::of(message.kind) == Some(Listing::Fixed) {
        moves::check_stop(cx.view(), id, message)?;
        note_set(cx, id, message);
        return Ok(());
    }
    let (view, slot, priority) = (cx.view(), message.target, id.stream.track.priority());
    let Some(broadcast @ (set, kind, _)) = declared(view, message.kind, &message.payload, priority) else {
        return if sets::unwrap(message.kind, &message.payload).is_some() {
            check_takers(view, id, message).map(|()| note_set(cx, id, message))
        } else {
            Ok(())
        };
    };
    let (is_stop, actor_type) = (is_stop(view, kind), view.state.actor_type(slot));
    let has_right = match id.stream.party {
        Party::Shard(_) => true,
        Party::Client(client) => view.host.permit(client).is_some_and(|permit| {
            let is_in = |of| of == set || is_granted(view, of, None, message);
            permit.may_tell_set(set, kind, is_stop)
                || is_stop && permit.may_send(Priority::Safety, kind, view.actor(slot), actor_type, is_in)
        }),
    };
    let mut ops = Vec::new();
    if !has_right {
        if Listing::of(message.kind) == Some(Listing::Witness) || is_stop && !is_member(view, set, message) {
            return Err(Reason::Forbidden);
        }
    } else if is_stop {
        let from = sender_to_set(view, (set, kind), id, message);
        set_news(view, broadcast, &from, message.given(), &mut ops);
        if from != Stopper::Nobody && is_member(view, set, message) {
            ops.push(Op::Set(SetChange::Broadcast { id, set: Some(set) }));
        }
        hold(view, (slot, set, kind), Some(id), came_now(view, message.given()), &mut ops);
    } else if is_member(view, set, message) && view.host.program.handler(actor_type, kind).is_some() {
        ops.push(Op::Set(SetChange::Broadcast { id, set: Some(set) }));
        offer(view, (slot, set), kind, message.decided(), &mut ops);
        if view.state.place(slot, set).is_some_and(|it| it.owed_word || it.standing == Presence::Entering) {
            let (fact, at) = (Fact::Resuming(set, view.actor(slot)), Some(message.sent + message.deadline));
            ops.push(Op::Set(SetChange::Fact { fact, at }));
        }
    } else if message.expires() > view.now.upper {
        set_news(
            view,
            broadcast,
            &sender_to_set(view, (set, kind), id, message),
            message.decided(),
            &mut ops,
        );
    }
    ops.into_iter().for_each(|op| cx.log.record(op));
    Ok(())
}

/// For a broadcast of which no primary owner is told. A stop's row has its set, and a paired resume must fit that.
fn note_set(cx: &mut Context, id: MessageId, message: &Message) {
    if let Some((set, kind, payload)) = sets::unwrap(message.kind, &message.payload)
        && let kind = cx.host.program.true_kind(kind, payload)
        && (cx.host.rules.is_stop(kind)
            || cx.host.rules.has_holders(kind)
            || cx.host.rules.trips().is_stop(kind).is_some() && spec(cx.view(), set).is_none())
    {
        cx.log.record(Op::Set(SetChange::Broadcast { id, set: Some(set) }));
    }
}

/// A key that reaches only some members is no holder of the whole set, since its resume could not end such a stop.
fn sender_to_set(view: View, (set, kind): (SetId, Kind), id: MessageId, message: &Message) -> Stopper {
    match id.stream.party.address(message.sender) {
        Address::Actor(actor) => Stopper::Actor(actor),
        Address::Client { client, .. }
            if let Some(permit) = view.host.permit(client).filter(|it| it.covers(set)) =>
        {
            permit.stopper(
                view.host.rules.trips().resumes_of(kind).chain((!is_stop(view, kind)).then_some(kind)),
            )
        }
        _ => Stopper::Nobody,
    }
}

/// Refuses a client's broadcast that no candidate could take, such as a stop at an ordinary priority. It would pass for a
/// success while the set is empty. One letter of each broadcast is enough for that.
fn check_takers(view: View, id: MessageId, message: &Message) -> Result<(), Reason> {
    let Some((set, kind, payload)) = sets::unwrap(message.kind, &message.payload) else { return Ok(()) };
    let (Party::Client(_), Some(_)) = (id.stream.party, spec(view, set)) else { return Ok(()) };
    let cluster = &view.host.net.cluster;
    let Some(first) = cluster.recipients(set).next() else { return Ok(()) };
    let is_first = first == view.actor(message.target);
    if !is_first && Listing::of(message.kind) != Some(Listing::Witness) || is_member(view, set, message) {
        return Ok(());
    }
    let kind = view.host.program.true_kind(kind, payload);
    let part = if id.stream.track.is_safety() { Part::Latch } else { Part::Body };
    let takes = |actor| {
        let handler = cluster.actor(actor).and_then(|it| view.host.program.handler(it.actor_type, kind));
        handler.is_some_and(|it| it.part == part || view.host.rules.raises(kind))
    };
    if cluster.recipients(set).any(takes) { Ok(()) } else { Err(Reason::NoHandler) }
}

/// The changes that count with a safety turn. Unless it `frees_sets`, a resume leaves its actor under their stops.
pub(in crate::leader) fn turn_news(view: View, item: &Item, frees_sets: bool, ops: &mut Vec<Op>) {
    if let Work::Alarm { key, .. } = item.work {
        ops.extend(super::restored::note_stop_for_loss(view, item, key));
    }
    if view.host.net.cluster.dynamic_sets.is_empty() {
        return;
    }
    let (added, slot) = (&view.state.added, item.slot);
    let (kind, sent, set) = match &item.work {
        Work::Message { id, inbound } => {
            (inbound.message.kind, inbound.message.decided(), added.set_broadcasts.get(id).copied())
        }
        Work::Alarm { key, carried } => {
            let set = added.alarms.get(key).and_then(|owed| match owed.alarm.via {
                Via::NoSet => None,
                Via::Dynamic(set) => Some(set),
                // Only a paired one differs from one to the actor alone.
                Via::Fixed(set) => view.host.rules.has_holders(carried.message.kind).then_some(set),
            });
            (carried.message.kind, view.state.raised(*key), set)
        }
        // A timer that crosses a stop does not run.
        Work::Timer { key, .. } if let Some(timer) = view.state.timers.get(&(slot, *key)) => {
            (timer.kind, view.now, None)
        }
        _ => return,
    };
    match (view.host.rules.trips().is_stop(kind), set.filter(|&it| spec(view, it).is_some())) {
        // A message was noted when it came.
        (Some(true), Some(set)) if item.message().is_none() => {
            hold(view, (slot, set, kind), None, view.now, ops)
        }
        (Some(false), Some(set)) => {
            ops.extend(owe(view, Chore::Tell { set, kind, is_stop: false }, sent));
            if let Some((KeptStop { from, payload, .. }, _)) = &table::message_of(view, item, &[kind]) {
                standing::tell_resume(view, set, (kind, from, payload), (HolderNews::Resumed, sent), ops);
            }
        }
        _ => {}
    }
    // An unpaired resume of a fixed set counts as one to the actor alone here.
    let set = set.filter(|&it| spec(view, it).is_some() || view.host.rules.has_holders(kind));
    // One that is sent to the actor alone frees it in all its sets, but resumes none.
    let (sent, trips) = (no_later_than_now(view, sent), view.host.rules.trips());
    for spec in trips.of(view.actor(slot)).filter(|spec| spec.resume == kind) {
        for &of in view.host.net.cluster.dynamic_sets.keys().filter(|&&of| set.is_none_or(|set| set == of)) {
            let key = (slot, of, spec.stop);
            let old = hold_of(view, key);
            if old.stopped.map_or(set.is_some(), |stopped| !sent_before(sent, stopped, view.now)) {
                let hold =
                    SetHold { stopped: old.stopped.filter(|_| !frees_sets), resumed: Some(sent), ..old };
                ops.push(Op::Set(SetChange::Hold { key, hold }));
            }
            let entering = Fact::StoppedEntering(of, spec.actor, spec.stop);
            if fact(view, entering).is_some_and(|stopped| !sent_before(sent, stopped, view.now)) {
                ops.push(Op::Set(SetChange::Fact { fact: entering, at: None }));
            }
        }
    }
}

/// The default stops that stand for any trip which a gateway may have had. That may have come from any of its
/// actor's sets, and one set's resume must not end another's stop.
pub(in crate::leader) fn possible_stops(
    view: View,
    actor: ActorId,
    endpoint: EndpointId,
) -> Vec<(u32, Kind, Option<SetId>)> {
    let (trips, mut stops) = (view.host.rules.trips(), Vec::new());
    for stop in
        trips.of(actor).filter(|it| it.endpoint == endpoint).map(|it| it.stop).collect::<BTreeSet<_>>()
    {
        let has_own = trips.of(actor).any(|it| it.stop == stop && !it.sets.is_empty());
        let is_member = |set| view.state.is_member(actor, set, spec(view, set), Some((view.now, view.now)));
        let dynamic = view.host.net.cluster.dynamic_sets.keys().filter(|&&set| has_own && is_member(set));
        let sets = trips.of(actor).filter(|it| it.stop == stop).flat_map(|it| &it.fixed_sets).chain(dynamic);
        let default =
            |set| trips.in_set((actor, Some(endpoint)), stop, |it| it == set).map(|it| &it.default[..]);
        let defaults: BTreeMap<_, _> = sets.map(|&set| (default(set), set)).collect();
        match defaults.len() {
            0 => stops.push((actor.slot, stop, None)),
            _ => stops.extend(defaults.into_values().map(|set| (actor.slot, stop, Some(set)))),
        }
    }
    stops
}

/// Takes note of a dynamic set's stop that is heard of late. A resume that was sent after it was given has ended it.
pub(super) fn hear_of_late_stop(
    cx: &mut Context,
    &OwedStop { id, slot, ref stop, holds_set, .. }: &OwedStop,
) {
    let (view, mut ops) = (cx.view(), Vec::new());
    let may_join = |&set: &SetId| {
        spec(view, set).is_some_and(|spec| spec.candidates.binary_search(&view.actor(slot)).is_ok())
    };
    let is_news = |&set: &SetId| !view.state.has_noted((slot, set, stop.kind), id);
    let Some(set) = stop.scope.filter(may_join).filter(is_news) else { return };
    let (key, given) = ((slot, set, stop.kind), stop.given);
    if stop.from == Stopper::Nobody {
        return note_stop(cx, key, Some(id), given);
    }
    let from = if holds_set { stop.from.clone() } else { Stopper::Nobody };
    stop_news(view, set, &Stop { from, ..stop.clone() }, given, &mut ops);
    hold(view, key, Some(id), given, &mut ops);
    ops.into_iter().for_each(|op| cx.log.record(op));
}

/// For a stop whose sender and fields are unknown.
pub(in crate::leader) fn note_stop(
    cx: &mut Context,
    key @ (_, set, kind): HoldKey,
    id: Option<MessageId>,
    sent: Moment,
) {
    let mut ops = Vec::from_iter(owe(cx.view(), Chore::Tell { set, kind, is_stop: true }, sent));
    standing::tell_stop(cx.view(), set, unknown_stop(cx.view(), kind), (sent, sent), &mut ops);
    hold(cx.view(), key, id, sent, &mut ops);
    ops.into_iter().for_each(|op| cx.log.record(op));
}

/// For a stop that the set may have had while nobody took note.
pub(in crate::leader) fn assume_stop(cx: &mut Context, set: SetId, kind: Kind) {
    let mut ops = Vec::from_iter(owe(cx.view(), Chore::Tell { set, kind, is_stop: true }, cx.now));
    standing::tell_stop(cx.view(), set, unknown_stop(cx.view(), kind), (cx.now, cx.now), &mut ops);
    ops.into_iter().for_each(|op| cx.log.record(op));
}

/// Holds a joiner, which is about to get the default stop.
pub(in crate::leader) fn hold_joiner(cx: &mut Context, key: HoldKey) {
    let hold = SetHold { stopped: Some(cx.now), ..hold_of(cx.view(), key) };
    cx.log.record(Op::Set(SetChange::Hold { key, hold }));
}

/// Names the latest resume that this actor has taken in the set.
pub(in crate::leader) fn last_resume(view: View, slot: u32, set: SetId) -> Option<UpperTime> {
    let stops = view.host.rules.trips().of(view.actor(slot)).map(|spec| spec.stop);
    stops.filter_map(|stop| hold_of(view, (slot, set, stop)).resumed).map(|sent| sent.upper).max()
}

/// Whether the actor has taken a resume that was surely sent after a stop that came then.
pub(in crate::leader) fn is_resumed_since(view: View, key: HoldKey, stopped: Moment) -> bool {
    hold_of(view, key).resumed.is_some_and(|it| !sent_before(it, stopped, view.now))
}

/// The sets whose stop of this kind the actor is under.
pub(super) fn stopped_in(view: View, slot: u32, stop: Kind) -> Vec<SetId> {
    let sets = view.host.net.cluster.dynamic_sets.keys().copied();
    sets.filter(|&set| hold_of(view, (slot, set, stop)).stopped.is_some()).collect()
}

/// Whether a resume of the set is due at this actor, whose turn may have begun.
pub(in crate::leader) fn is_resuming(view: View, slot: u32, set: SetId) -> bool {
    view.state.added.set_broadcasts.iter().filter(|(_, of)| **of == set).any(|(id, _)| {
        matches!(view.state.inbox.item(id.stream, id.seq), Some(Slot::Pending { inbound, .. })
            if inbound.message.target == slot
                && !is_stop(view, inbound.message.kind)
                && inbound.message.opens() <= view.now.lower)
    })
}

pub(in crate::leader) fn release_leaver(cx: &mut Context, slot: u32, set: SetId) {
    let rules = cx.host.rules.clone();
    for key in rules.trips().of(cx.view().actor(slot)).map(|spec| (slot, set, spec.stop)) {
        if let old @ SetHold { stopped: Some(_), .. } = hold_of(cx.view(), key) {
            cx.log.record(Op::Set(SetChange::Hold { key, hold: SetHold { stopped: None, ..old } }));
        }
    }
}

/// The stops that this shard's living members are still under, each with the resume that they lack.
pub(in crate::leader) fn held(view: View, set: SetId) -> Vec<(Kind, Kind)> {
    let own = spec(view, set).into_iter().flat_map(|spec| spec.candidates_in(view.shard));
    let living = own.filter(|it| view.state.actors.contains_key(&it.slot));
    let members = living.filter(|it| is_in(view, it.slot, set) || is_entering(view, it.slot, set));
    let lacking = members.flat_map(|&actor| {
        let pairs = view.host.rules.trips().pairs_in(set, actor);
        pairs.filter(move |&(stop, _)| hold_of(view, (actor.slot, set, stop)).stopped.is_some())
    });
    lacking.collect::<BTreeSet<_>>().into_iter().collect()
}

/// The set, true kind and payload of a broadcast, if that is a declared stop or resume.
#[inline]
fn declared<'a>(
    view: View,
    kind: Kind,
    payload: &'a [u8],
    priority: Priority,
) -> Option<(SetId, Kind, &'a [u8])> {
    let (set, kind, payload) = sets::unwrap(kind, payload)?;
    let kind = view.host.program.true_kind(kind, payload);
    let is_safety = priority == Priority::Safety || view.host.rules.raises(kind);
    (is_safety && view.host.rules.trips().is_stop(kind).is_some() && spec(view, set).is_some())
        .then_some((set, kind, payload))
}

fn is_stop(view: View, kind: Kind) -> bool {
    view.host.rules.trips().is_stop(kind) == Some(true)
}

/// A resume must have been sent after the stop came here, as for a member.
fn came_now(view: View, sent: Moment) -> Moment {
    Moment { lower: view.now.lower, ..sent }
}

/// A sender can claim any time, and one in the future would outlast all that follows.
fn no_later_than_now(view: View, sent: Moment) -> Moment {
    Moment { upper: sent.upper.min(view.now.upper), lower: sent.lower.min(view.now.lower) }
}

pub(super) fn owe(view: View, chore: Chore, at: Moment) -> Option<Op> {
    let at = no_later_than_now(view, at);
    // The letters of one broadcast come together.
    let is_known = view.state.added.set_chores.get(&chore).is_some_and(|known| known.lower >= at.lower);
    (!is_known).then_some(Op::Set(SetChange::Owe { chore, at }))
}

fn hold_of(view: View, key: HoldKey) -> SetHold {
    view.state.added.set_holds.get(&key).map(|(_, hold)| *hold).unwrap_or_default()
}

fn hold(view: View, key @ (slot, set, stop): HoldKey, id: Option<MessageId>, at: Moment, ops: &mut Vec<Op>) {
    if view.host.rules.trips().of(view.actor(slot)).next().is_none() {
        return;
    }
    let (old, at) = (hold_of(view, key), no_later_than_now(view, at));
    let lacks_resume = !is_resumed_since(view, key, at);
    let entering = Fact::StoppedEntering(set, view.actor(slot), stop);
    if lacks_resume
        && is_entering(view, slot, set)
        && fact(view, entering).is_none_or(|it| it.lower < at.lower)
    {
        ops.push(Op::Set(SetChange::Fact { fact: entering, at: Some(at) }));
    }
    let stands = is_in(view, slot, set) && lacks_resume;
    let stopped = old.stopped.into_iter().chain(stands.then_some(at)).max_by_key(|it| it.lower);
    let hold = SetHold { noted: id.or(old.noted), stopped, ..old };
    ops.extend((hold != old).then_some(Op::Set(SetChange::Hold { key, hold })));
}
