//! An actor is stopped while any of its stops stands. This notes each holder's stop and resume with its turn.
//!
//! # Why it is safe
//!
//! Every holder's resume runs its handler, which may clear the latch and command the machine. So from a resume that
//! leaves another holder's stop standing until the last resume, only a stop's commands pass. That is decided from the
//! cells as they are before the resume's turn, which shares its batch with no other safety turn of its actor.

use super::{is_in, lists, news, spec};
use crate::{
    Address, Kind, Moment, Priority, Reason, SetId,
    leader::context::{Context, View},
    rules::Mark,
    sets::{KeptStop, MemberStops, Stopper, sent_before},
    state::{
        ActorResume, ActorStop, Alarm, AlarmSort, HolderChange, Holders, Op, Raisings, RulebookChange,
        SetChange, Via,
    },
};

/// The name under which such commands are refused. A rule's name has a slash, so it is never this.
const HOLDERS: &str = "holders";

pub(super) fn holders(view: View<'_>) -> Holders<'_> {
    Holders { shard: view.shard, state: view.state, rules: view.host.rules, program: &**view.host.program }
}

pub(super) fn change(change: HolderChange) -> Op {
    Op::Set(SetChange::Holders(Box::new(change)))
}

pub(super) fn wall_time(view: View) -> crate::history::WallTime {
    view.host.observer.wall_time(view.host.net.now())
}

/// The changes for a safety turn whose message was `sent` then, perhaps to a `set`. True for a resume that
/// leaves a holder of which nothing is kept.
pub(super) fn note_turn(
    view: View,
    (slot, set): (u32, Option<SetId>),
    (message, is_replay): (KeptStop, bool),
    sent: Moment,
    ops: &mut Vec<Op>,
) -> bool {
    let marks = holders(view).marks(slot, &message);
    let pairs = || view.host.rules.stops_and_resumes(view.actor(slot));
    if pairs().any(|(_, resume)| resume == message.kind) {
        ops.extend(resume(view, (slot, set), &marks, sent));
        return holders(view).unlisted(slot).iter().any(|(_, left)| marks.iter().all(|it| !it.is_same(left)));
    } else if !marks.is_empty() {
        let is_entering = set.is_some_and(|it| news::is_entering(view, slot, it));
        let (sets, is_early) = match message.from {
            // A default stop names no set. It stands for the stop of each that the actor is noted to be under.
            Stopper::Nobody => (news::stopped_in(view, slot, message.kind), false),
            // One that is entering is given a stop again only once no resume can pass it by.
            _ => (
                Vec::from_iter(
                    set.filter(|&it| is_entering || is_in(view, slot, it) || lists::is_fixed(view, it)),
                ),
                is_entering && !is_replay,
            ),
        };
        let (holder, own) = (Mark::digest(&marks), sets.is_empty().then_some(None));
        for set in sets.into_iter().map(Some).chain(own) {
            let stop = ActorStop { holder, set, is_early, stop: message.clone() };
            ops.push(change(HolderChange::StopActor(slot, stop)));
        }
    }
    false
}

fn resume(view: View, (slot, set): (u32, Option<SetId>), opened: &[Mark], sent: Moment) -> Option<Op> {
    let (holders, cells) = (holders(view), &view.state.cells);
    let stays = |mark: &Mark| mark.is_closed(cells) && opened.iter().all(|it| !it.is_same(mark));
    let mut left = Vec::from_iter(holders.whole_marks(slot).into_iter().map(|it| it.1).filter(stays));
    let mut ended = Vec::new();
    for stop in view.state.actor_stops(slot) {
        let marks = holders.marks(slot, &stop.stop);
        let is_opened = marks.iter().any(|mark| opened.iter().any(|it| it.is_same(mark)));
        // One holder may have stopped two sets that the actor is in, and each needs its own resume. That cannot be
        // asked once an edit or a new program has changed what the rules read of the stop, or has taken the actor out of the set.
        let awaits_its_set = stop
            .set
            .filter(|&own| spec(view, own).is_some() || lists::is_in_fixed(view, slot, own))
            .is_some_and(|own| !is_opened || set.is_some_and(|it| it != own))
            && Mark::digest(&marks) == stop.holder;
        if marks.iter().any(stays) {
            left.extend(marks.into_iter().filter(|it| it.is_whole && stays(it)));
        } else if awaits_its_set {
            left.extend(marks.into_iter().filter(|it| it.is_whole));
        } else {
            ended.push((stop.holder, stop.set));
        }
    }
    let is_remembered = !opened.is_empty() && !view.host.net.cluster.dynamic_sets.is_empty();
    let resume = is_remembered.then(|| ActorResume { holder: Mark::digest(opened), set, sent });
    let (is_partly_resumed, is_barred) = (!left.is_empty(), left.iter().any(|it| it.binds));
    (is_remembered || is_partly_resumed || view.state.added.actor_stops.contains_key(&slot))
        .then(|| change(HolderChange::ResumeActor { slot, ended, resume, is_partly_resumed, is_barred }))
}

/// Why this actor may send no command but a stop's, behind these changes of its own.
#[inline]
pub(super) fn refusal(view: View, slot: u32, ops: &[Op]) -> Option<Reason> {
    (view.host.rules.has_any_holders() && is_barred(view, slot, ops)).then(|| Reason::Constraint {
        rule: HOLDERS.into(),
        waited_for: "the resume of each stop that `tidegate stops` lists".into(),
    })
}

fn is_barred(view: View, slot: u32, ops: &[Op]) -> bool {
    let holds_all = |mark: &Mark| mark.binds && mark.is_whole;
    let is_held = holders(view).whole_marks(slot).iter().any(|it| holds_all(&it.1))
        || holders(view).standing(slot).any(|it| it.1.iter().any(holds_all));
    let by_this_turn = |op: &Op| match op {
        Op::Set(SetChange::Holders(it)) if let HolderChange::ResumeActor { is_barred, .. } = **it => {
            Some(is_barred)
        }
        _ => None,
    };
    let was_partly_resumed =
        || view.state.added.actor_stops.get(&slot).is_some_and(|it| it.is_partly_resumed);
    is_held && ops.iter().rev().find_map(by_this_turn).unwrap_or_else(was_partly_resumed)
}

pub(super) fn note_leaver(cx: &mut Context, slot: u32, set: SetId) {
    if cx.state().actor_stops(slot).iter().any(|it| it.set == Some(set)) {
        cx.log.record(change(HolderChange::Leave(slot, set)));
    }
}

/// The stops of a dynamic set that this shard's members are still under.
pub(super) fn member_stops(view: View, set: SetId) -> MemberStops {
    let mut all = MemberStops { lacking: news::held(view, set), ..MemberStops::default() };
    let own = spec(view, set).into_iter().flat_map(|spec| spec.candidates_in(view.shard));
    let members = own.filter(|it| view.host.rules.has_any_holders() && is_in(view, it.slot, set));
    let mut known = Vec::new();
    for slot in members.map(|it| it.slot) {
        let listed = holders(view).standing(slot).map(|it| it.0).filter(|it| it.speaks_for(set));
        let listed = listed.map(|it| (it.holder, it.stop.clone()));
        // Only a default stop can stand for a holder of which nothing is kept.
        let unlisted = holders(view).unlisted(slot).into_iter().map(|it| it.0);
        let unlisted = unlisted.filter(|&kind| news::stopped_in(view, slot, kind).contains(&set));
        for (holder, stop) in listed.chain(unlisted.map(|kind| (0, unknown_stop(view, kind)))) {
            if !known.contains(&(holder, stop.kind)) && !all.is_cut {
                known.push((holder, stop.kind));
                all.kept.push(stop);
                all.is_cut = !KeptStop::all_fit(all.kept.iter());
            }
        }
    }
    all
}

pub(super) fn unknown_stop(view: View, kind: Kind) -> KeptStop {
    KeptStop { kind, from: Stopper::Nobody, payload: Default::default(), since: wall_time(view) }
}

/// Whether a set's stop that was `sent` then is for this member still: it has had no later resume of its holder.
pub(super) fn is_due(view: View, (slot, set): (u32, SetId), stop: &KeptStop, sent: Moment) -> bool {
    let marks = holders(view).marks(slot, stop);
    let holder = Mark::digest(&marks);
    let ends_it = |it: &ActorResume| {
        it.holder == holder && it.set.is_none_or(|of| of == set) && !sent_before(it.sent, sent, view.now)
    };
    let is_resumed = view.state.added.actor_stops.get(&slot).is_some_and(|it| it.resumes.iter().any(ends_it));
    // One that no rule pairs is freed by any resume, so it is given a stop only if it has had none since.
    !(is_resumed || marks.is_empty() && news::has_news_since(view, (slot, set, stop.kind), sent))
}

/// Whether the actor is under this holder's stop of the set already, or is about to be.
fn has(view: View, to @ (slot, set): (u32, Option<SetId>), stop: &KeptStop) -> bool {
    let holder = Mark::digest(&holders(view).marks(slot, stop));
    set.is_some_and(|set| {
        view.state.actor_stops(slot).iter().any(|it| it.holder == holder && it.speaks_for(set))
    }) || view.state.added.alarms.contains_key(&replay_of(view, to, stop).key())
}

/// Owes an actor a stop as its holder sent it, if it has that trip and lacks the stop. Its ordinary turns wait behind that.
pub(super) fn replay(cx: &mut Context, to @ (slot, _): (u32, Option<SetId>), stop: &KeptStop) {
    if cx.host.rules.trips().tripped_by(cx.view().actor(slot), stop.kind).next().is_none()
        || has(cx.view(), to, stop)
    {
        return;
    }
    if let (Some(name), Address::Client { client, .. }) = (stop.from.key_name(), stop.from.address())
        && !cx.state().added.rulebook.names.contains_key(&client)
    {
        cx.log.record(Op::Rulebook(RulebookChange::Name(client, Some((**name).into()))));
    }
    cx.log.record(replay_of(cx.view(), to, stop).raise(Raisings::once(cx.now)));
}

fn replay_of(view: View, (slot, set): (u32, Option<SetId>), stop: &KeptStop) -> Alarm {
    Alarm {
        from: view.actor(slot),
        to: Address::Actor(view.actor(slot)),
        via: set.map_or(Via::NoSet, |it| {
            if lists::is_fixed(view, it) { Via::Fixed(it) } else { Via::Dynamic(it) }
        }),
        kind: stop.kind,
        payload: stop.payload.clone(),
        priority: Priority::Safety,
        deadline: super::stops::STOP_WITHIN,
        sort: AlarmSort::Replay { from: stop.from.clone(), since: stop.since },
    }
}
