//! Only a trip has a default stop. So a machine that may lack any other stop, after a [restore](super::restored) or as
//! a [new member](super::additions) of a set, is *held* instead. Its gateways are told to go safe, and its commands are
//! refused until it is resumed or an operator releases it. Only those of a stop's turn pass.
//!
//! Another actor may command the machine on its behalf, so a hold also covers the endpoints that it may stand for.

use super::{
    parking,
    primary_owner::{fact, note_fact},
    restarted, table, visitors,
};
use crate::{
    ActorId, Address, Cluster, EndpointId, EndpointSpec, FIRST_SPAWNED_SLOT, Held, Kind, LowerTime, Moment,
    Part, Pool, Reason, ShardId, Span,
    brake::Line,
    history::{RESUME, STOP},
    job::Cause,
    leader::{
        context::{Context, View},
        gateways, owed, rules,
        schedule::Item,
    },
    name_hash,
    observe::Trouble,
    state::{Fact, GuardChange, Op, PendingReport, SafetyCommand, SetChange, State, StopSort},
    stream::{Message, Status},
};

/// The kind of stop as which a hold is dated.
pub(super) const HOLD: Kind = Kind(name_hash("tidegate/hold"));

/// The sender of a hold's "go safe" that is on no actor's line.
const HOLDER: u32 = u32::MAX - 2;

/// The rules take both spellings for a resume.
const USUAL_RESUMES: [Kind; 2] = [RESUME, Kind(name_hash("Resume"))];

const MACHINE_HELD: Trouble = Trouble::condition(
    "machine_held",
    "it may have missed a stop, so its commands are refused; check the yard, then resume it or run `tidegate \
     release machines`",
);

/// A shard with no endpoint holds its machines too, since an edit may bring one.
pub(super) fn hold_machines(cx: &mut Context) {
    let view = cx.view();
    let mut held =
        Vec::from_iter(view.state.actors.iter().map(|(&slot, _)| slot).filter(|&it| needs_hold(view, it)));
    held.sort_unstable();
    held.iter().for_each(|&slot| hold(cx, slot));
    // This shard never hears of the resumes of those machines.
    if !is_equipment(cx.view(), cx.shard) {
        for (endpoint, spec) in unowned_endpoints(&cx.host.net.cluster.clone(), cx.shard) {
            if spec.shards.iter().any(|&shard| is_equipment(cx.view(), shard)) {
                note_hold(cx, Fact::HeldEndpoint(endpoint));
            }
        }
    }
}

fn unowned_endpoints(cluster: &Cluster, shard: ShardId) -> impl Iterator<Item = (EndpointId, &EndpointSpec)> {
    let all = (0..).map(EndpointId).zip(&cluster.endpoints);
    all.filter(move |(_, spec)| spec.actor.is_none() && spec.shards.contains(&shard))
}

pub(super) fn is_equipment(view: View, shard: ShardId) -> bool {
    view.host.net.cluster.shard(shard).is_some_and(|it| it.pool == Pool::Equipment)
}

pub(in crate::leader) fn has_endpoints(view: View) -> bool {
    view.host.net.cluster.endpoints.iter().any(|spec| spec.shards.contains(&view.shard))
}

/// Whether something can stop this actor for which it has no default stop.
pub(super) fn needs_hold(view: View, slot: u32) -> bool {
    let (actor, rules) = (view.actor(slot), view.host.rules);
    let handles = |kind| view.host.program.handler(view.state.actor_type(slot), kind).is_some();
    let mut stops = rules.named_stops().chain([STOP]);
    if rules.trips().of(actor).next().is_none() {
        return is_equipment(view, view.shard) || stops.any(handles);
    }
    let is_of_no_trip = |kind: &Kind| rules.trips().of(actor).all(|it| ![it.stop, it.resume].contains(kind));
    stops.chain(rules.closers()).filter(is_of_no_trip).any(handles)
}

pub(super) fn is_machine(view: View, slot: u32) -> bool {
    needs_hold(view, slot) || view.host.rules.trips().of(view.actor(slot)).next().is_some()
}

pub(in crate::leader) fn note_hold(cx: &mut Context, hold: Fact) {
    if fact(cx.view(), Fact::HasHeld) != Some(cx.now) {
        note_fact(cx, Fact::HasHeld, Some(cx.now));
    }
    note_fact(cx, hold, Some(cx.now));
}

pub(in crate::leader) fn hold(cx: &mut Context, slot: u32) {
    note_hold(cx, Fact::Held(cx.view().actor(slot)));
    brake(cx, slot);
}

pub(in crate::leader) fn brake(cx: &mut Context, slot: u32) {
    // The stop that it may lack would have superseded every resume that was decided before now.
    let (shard, ended, stop) = (cx.shard, cx.now, Box::new((HOLD, StopSort::Whole)));
    cx.log.record(Op::Guard(GuardChange::DateStop {
        shard,
        slot,
        ended,
        lasted: Span::ZERO,
        pair: None,
        stop,
    }));
    for line in gateways::lines_of(cx.view(), slot) {
        gateways::brake_for_hold(cx, line);
    }
}

/// Whether the endpoint's gateway must hand over no command of another shard, which knows nothing of this one's holds.
pub(in crate::leader) fn holds_endpoint(view: View, endpoint: EndpointId) -> bool {
    view.host.net.cluster.may_hold(view.shard, endpoint)
        && (restarted::awaits_release(view.state) || holds_listed_machine(view, |_| true))
        || (parking::is_parked_endpoint(view, endpoint) || visitors::holds_own_endpoint(view, endpoint))
            && view.host.net.cluster.endpoints[endpoint.0 as usize].shards.len() > 1
}

/// Tells the gateways that other shards command too. None of this shard's actors need ever have commanded them.
pub(super) fn warn_shared_gateways(cx: &mut Context) {
    for endpoint in (0..cx.host.net.cluster.endpoints.len() as u32).map(EndpointId) {
        if holds_endpoint(cx.view(), endpoint) {
            brake_endpoint(cx, endpoint);
        }
    }
}

pub(in crate::leader) fn brake_endpoint(cx: &mut Context, endpoint: EndpointId) {
    gateways::brake_for_hold(cx, Line { endpoint, slot: HOLDER });
}

fn holds_listed_machine(view: View, counts: impl Fn(ActorId) -> bool) -> bool {
    let is_listed = |it: ActorId| it.slot < FIRST_SPAWNED_SLOT && view.state.actors.contains_key(&it.slot);
    fact(view, Fact::HasHeld).is_some()
        && holds(view.state).any(|it| matches!(it, Fact::Held(it) if is_listed(it) && counts(it)))
}

/// Refuses the safety commands in `ops` from `first` on, if they are held and neither they nor their `cause` is a stop.
/// One may be a brake all the same, so "go safe" takes its place.
pub(in crate::leader) fn bar_safety_commands(
    cx: &mut Context,
    (slot, cause): (u32, Option<Kind>),
    ops: &mut Vec<Op>,
    first: usize,
) {
    if !ops[first..].iter().any(gateways::is_issue)
        || cause.is_some_and(|kind| kind == STOP || cx.host.rules.stops(cx.view().actor(slot), kind))
    {
        return;
    }
    let by_holder = table::refusal(cx.view(), slot, ops);
    let (mut refusals, is_resumed) = (Vec::new(), ends_hold(ops));
    for (line, command) in ops[first..].iter_mut().filter_map(gateways::issued) {
        let instead = SafetyCommand::go_safe(line, command.ended);
        if command.outgoing.message.kind != instead.outgoing.message.kind
            && !cx.host.rules.is_stop(command.outgoing.message.kind)
            && let Some(reason) = refusal(cx.view(), line, is_resumed).or_else(|| by_holder.clone())
        {
            let refused = std::mem::replace(command, instead).outgoing;
            let notice = PendingReport {
                ticket: refused.ticket,
                to: Address::Endpoint(line.endpoint),
                kind: refused.message.kind,
                status: Status::refused(reason),
                payload: refused.message.payload,
                logged: None,
            };
            refusals.push(Op::Notify { slot, notice });
            report_hold(cx);
        }
    }
    ops.extend(refusals);
}

/// Whether a command may go on this line, behind these changes of its actor.
pub(in crate::leader) fn check_hold(view: View, line: Line, ops: &[Op]) -> Result<(), Reason> {
    table::refusal(view, line.slot, ops).map_or(Ok(()), Err)?;
    refusal(view, line, ends_hold(ops)).map_or(Ok(()), Err)
}

fn ends_hold(ops: &[Op]) -> bool {
    ops.iter().any(|op| matches!(op, Op::Set(SetChange::EndHold(..))))
}

/// With `is_resumed`, the sender's own hold is about to end.
fn is_held(view: View, Line { endpoint, slot }: Line, is_resumed: bool) -> bool {
    let sender = view.actor(slot);
    let stands = |actor: ActorId| {
        fact(view, Fact::Held(actor)).is_some()
            && view.state.actors.contains_key(&actor.slot)
            && !(is_resumed && actor == sender)
    };
    // An actor that was not there to be held, or takes no stop, may act for any of the listed machines.
    let acts_for_one = || {
        (slot >= FIRST_SPAWNED_SLOT || !is_machine(view, slot))
            && (fact(view, Fact::HeldEndpoint(endpoint)).is_some() || holds_listed_machine(view, stands))
    };
    stands(sender)
        || match view.host.net.cluster.endpoints.get(endpoint.0 as usize).and_then(|spec| spec.actor) {
            Some(owner) => stands(owner),
            None => acts_for_one(),
        }
}

#[inline]
fn refusal(view: View, line: Line, is_resumed: bool) -> Option<Reason> {
    let may_be_held = fact(view, Fact::HasHeld).is_some() || restarted::may_bar(view.state);
    let held = may_be_held.then(|| hold_refusal(view, line, is_resumed)).flatten();
    held.or_else(|| gateways::awaits_default_stop(view, line).then_some(Reason::NotAttached))
}

fn hold_refusal(view: View, line: Line, is_resumed: bool) -> Option<Reason> {
    if view.host.net.cluster.retirements.endpoints.contains(&line.endpoint) {
        return Some(Reason::Retired);
    } else if view.state.is_parked(line.slot) || parking::is_parked_endpoint(view, line.endpoint) {
        return Some(parking::parked_refusal());
    }
    if fact(view, Fact::HasHeld).is_none() || !is_held(view, line, is_resumed) {
        return restarted::bars(view, line).then(restarted::restart_refusal);
    }
    Some(Reason::Constraint {
        rule: Held::MACHINES.into(),
        waited_for: "a resume or `tidegate release machines`, since a stop may have been lost".into(),
    })
}

pub(in crate::leader) fn report_hold(cx: &mut Context) {
    if holds(cx.state()).next().is_none() {
        return;
    }
    let detail = format_args!("shard {} refuses commands until `tidegate release machines`", cx.shard.0);
    cx.host.report_trouble(MACHINE_HELD, detail);
}

/// Adds what follows from a turn that may be a resume.
#[inline]
pub(in crate::leader) fn note_resume(view: View, item: &Item, ops: &mut Vec<Op>) {
    if fact(view, Fact::HasHeld).is_some() {
        ops.extend(end_of_hold(view, item));
        parking::stop_again(view, item, ops);
    }
}

/// The change that ends a hold, if this turn is a resume that somebody else has sent since, or has had the actor
/// [plan](planned_resume). Its other timers and messages, and alarms, know nothing of the lost stop.
fn end_of_hold(view: View, item: &Item) -> Option<Op> {
    let actor = view.actor(item.slot);
    let held_at = fact(view, Fact::Held(actor))?;
    let sent = item.message().filter(|_| owed::stand_in_of(view.state, &item.work).is_none());
    let is_sent = sent.is_some_and(|(id, it)| {
        is_news((actor, held_at), id.stream.party.address(it.message.sender), &it.message)
    });
    let is_planned = || {
        let planned = fact(view, Fact::ResumePlanned(actor)).filter(|it| it.upper >= held_at.upper);
        planned.is_some_and(|it| rules::decided(view, item).turn == Some((view.shard, it.upper)))
    };
    ((is_sent || is_planned()) && resumes_machine(view, actor, item.work.seen()?.1.kind))
        .then_some(Op::Set(SetChange::EndHold(actor, held_at)))
}

/// Whether somebody else has sent this message since the actor's hold began.
fn is_news((actor, held_at): (ActorId, Moment), from: Address, message: &Message) -> bool {
    from != Address::Actor(actor) && message.decided().upper >= held_at.upper
}

/// The change for a turn that started then, and has set a timer of this kind or sent its own actor such a message.
///
/// A stop that plans a resume is a pause, whose end says nothing of the lost stop. Any safety message may be a stop.
#[cold]
pub(in crate::leader) fn planned_resume(
    view: View,
    slot: u32,
    kind: Kind,
    cause: &Cause,
    started: Moment,
) -> Option<Op> {
    let (actor, rules) = (view.actor(slot), view.host.rules);
    let held_at = fact(view, Fact::Held(actor))?;
    let Cause::Message { from, inbound } = cause else { return None };
    let asked = inbound.message.kind;
    let is_ordinary = view.host.program.handler(view.state.actor_type(slot), asked)?.part == Part::Body;
    let is_no_stop = rules.resumes(actor, asked)
        || is_ordinary && rules.named_stops().chain(rules.closers()).all(|it| it != asked);
    let is_asked = view.state.stand_in(*from).is_none() && is_news((actor, held_at), *from, &inbound.message);
    (is_asked && is_no_stop && resumes_machine(view, actor, kind))
        .then_some(Op::Set(SetChange::Fact { fact: Fact::ResumePlanned(actor), at: Some(started) }))
}

/// Rules call all that may move a machine a resume, such as a heartbeat that grants a permit. This leaves those out.
pub(super) fn resumes_machine(view: View, actor: ActorId, kind: Kind) -> bool {
    let rules = view.host.rules;
    let actor_type = view.state.actor_type(actor.slot);
    let handles = |kind| view.host.program.handler(actor_type, kind).is_some();
    let is_own = |(stop, resume)| resume == kind && rules.trips().stops_spawned(actor_type, stop);
    if rules.trips().spawned_pairs(actor).any(is_own) {
        return true;
    } else if USUAL_RESUMES.into_iter().any(handles) || rules.trips().of(actor).next().is_some() {
        return USUAL_RESUMES.contains(&kind) || rules.trips().is_resume(actor, kind);
    }
    let is_until = |&it: &Kind| handles(it) && rules.resumes(actor, it) && rules.opens_after_a_stop(it);
    let untils = || rules.named_resumes().filter(is_until);
    untils().next().is_some() && untils().all(|it| it == kind)
}

/// Takes an operator's word that the machines may move.
pub(in crate::leader) fn release_machines(cx: &mut Context) {
    for hold in Vec::from_iter(holds(cx.state())) {
        if let Fact::Held(actor) = hold {
            table::release_inherited(cx, actor.slot);
        }
        note_fact(cx, hold, None);
    }
}

/// When the latest hold began, if any stands.
pub(in crate::leader) fn held_at(state: &State) -> Option<LowerTime> {
    let began = state.added.set_facts.get(&Fact::HasHeld)?;
    holds(state).next().map(|_| began.lower)
}

fn holds(state: &State) -> impl Iterator<Item = Fact> {
    state.added.set_facts.keys().copied().filter(|fact| matches!(fact, Fact::Held(_) | Fact::HeldEndpoint(_)))
}
