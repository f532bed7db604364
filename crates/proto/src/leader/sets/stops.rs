//! An actor that joins a stopped [set](crate::sets) gets the default stop before `joined`.
//!
//! A set's first keeper is its *warden*, and knows which of its declared stops have had no resume. Nobody waits for
//! it to learn that. Each shard that a broadcast reaches or leaves logs the news with it, and repeats it until the
//! warden has committed it. A client's broadcast always has some recipient, so some shard hears of it.
//!
//! A joiner asks once no sender's roll can lack it any more, so a later stop reaches it directly. Before it answers,
//! the warden [canvasses](crate::sets::Canvasses) every shard to which an earlier one had to go. A stop that had reached none
//! of those by then has the warden *recall* those who have asked since.

use std::collections::BTreeSet;

use super::Sets;
use crate::{
    ActorId, Address, Kind, Moment, Priority, SetId, ShardId, Span, Terms,
    group::GroupMessage,
    leader::{
        commits::AfterCommit,
        context::{Context, View},
    },
    net::frame::Stamp,
    sets::{self, CanvassId, StopWord, sent_before},
    state::{Alarm, Chore, Fact, Op, Raisings, SetChange},
    stream::{Message, MessageId, Party},
};

const REPEAT: Span = Span::millis(50);
/// How urgent a joiner's default stop is. It is owed until it counts.
const STOP_WITHIN: Span = Span::millis(20);
/// A stop can still be on its way to an actor that left this long ago.
const IN_FLIGHT: Span = Span::secs(10);

impl Sets {
    pub(in crate::leader) fn tend_set_stops(&mut self, cx: &mut Context) {
        let now = cx.host.net.now();
        if cx.state().added.set_chores.is_empty() || now < self.repeat_chores_at {
            return;
        }
        self.repeat_chores_at = now + REPEAT;
        for (chore, at) in
            cx.state().added.set_chores.iter().map(|(&chore, &at)| (chore, at)).collect::<Vec<_>>()
        {
            match chore {
                Chore::Tell { set, .. } if warden(cx.view(), set).is_some() => {
                    tell_warden(cx, set, vec![(chore, at)], None)
                }
                Chore::Recall { set, actor }
                    if let stops @ [_, ..] = &stops_for(cx.view(), set, actor)[..] =>
                {
                    say_of_stops(cx, actor.shard, StopWord::Recall { set, actor, stops: stops.into(), at });
                }
                _ => cx.log.record(Op::Set(SetChange::Done(chore))),
            }
        }
    }

    pub(in crate::leader) fn handle_stop_word(&mut self, cx: &mut Context, word: StopWord) {
        match word {
            StopWord::News { chores, from, stamp, answers } => {
                let theirs = stamp.timeline(cx.host.net.drift_ppm()).at(cx.host.net.now());
                for (chore, at) in chores {
                    let ours = cx.now.before(theirs.since(at));
                    match chore {
                        Chore::Tell { set, kind, is_stop: true } => hear_of_stop(cx, set, kind, ours),
                        Chore::Tell { set, kind, is_stop: false } => hear_of_resume(cx, set, kind, ours),
                        Chore::Recall { .. } => continue,
                    }
                    say_of_stops(cx, from, StopWord::Done { chore, at });
                }
                answers.into_iter().for_each(|id| self.hear_canvassed(cx, id, from));
            }
            StopWord::Ask { set, actor, version } => {
                let (shards, now) = (witnesses(cx.view(), set), (cx.leadership.term, cx.now));
                let canvass = self.canvasses.ask((set, actor, version), now, shards);
                let (id, unheard) = (canvass.id, canvass.unheard.clone());
                unheard.into_iter().for_each(|shard| say_of_stops(cx, shard, StopWord::Canvass(id)));
            }
            StopWord::Canvass(id) => {
                let chores = cx.state().added.set_chores.iter().map(|(&chore, &at)| (chore, at));
                let chores = chores
                    .filter(|(chore, _)| matches!(*chore, Chore::Tell { set, .. } if set == id.set))
                    .collect();
                // A deposed leader might not know of a stop, but it cannot commit even nothing.
                cx.log.record(Op::Nothing);
                tell_warden(cx, id.set, chores, Some(id));
            }
            StopWord::Answer { set, slot, version, stops } => self.hear_warden((slot, set), version, stops),
            StopWord::Recall { set, actor, stops, at } => {
                let spec = cx.host.net.cluster.changing_sets.get(&set);
                let is_news = cx.state().actors.contains_key(&actor.slot)
                    && self.recalled.insert((actor.slot, set), at) != Some(at);
                if is_news && cx.state().is_member(actor, set, spec, Some((cx.now, cx.now))) {
                    stop_joiner(cx, actor, &stops);
                }
                say_to_warden(cx, set, StopWord::Done { chore: Chore::Recall { set, actor }, at });
            }
            StopWord::Done { chore, at } => {
                if cx.state().added.set_chores.get(&chore) == Some(&at) {
                    cx.log.record(Op::Set(SetChange::Done(chore)));
                }
            }
        }
    }

    fn hear_canvassed(
        &mut self,
        cx: &mut Context,
        id @ CanvassId { set, actor, .. }: CanvassId,
        from: ShardId,
    ) {
        let Some(canvass) = self.canvasses.hear(id, from) else { return };
        note_fact(cx, Fact::Canvassed(set), Some(canvass.began));
        // A deposed leader might not know of a stop, but it cannot commit this.
        note_fact(cx, Fact::Asked(set, actor), Some(cx.now));
        let (version, stops) = (canvass.version, stops_for(cx.view(), set, actor));
        say_of_stops(cx, actor.shard, StopWord::Answer { set, slot: actor.slot, version, stops });
    }
}

/// The change that owes the warden word of a broadcast, if that is a declared stop or resume.
pub(in crate::leader) fn set_news(view: View, set: SetId, kind: Kind, sent: Moment) -> Option<Op> {
    let is_stop = view.host.rules.trips().is_stop(kind)?;
    // A resume must have been sent after the stop came here, as for a member.
    let at = if is_stop { Moment { lower: view.now.lower, ..sent } } else { sent };
    Some(Op::Set(SetChange::Owe { chore: Chore::Tell { set, kind, is_stop }, at }))
}

/// Likewise for the broadcast of a turn that started then.
pub(in crate::leader) fn broadcast_news(
    view: View,
    wrapped: &[u8],
    terms: &Terms,
    started: Moment,
) -> Option<Op> {
    let unwrapped = sets::unwrap(sets::FOR_MEMBER, wrapped).filter(|_| terms.priority == Priority::Safety);
    let (set, kind, payload) = unwrapped?;
    let sent = started + (Span::ZERO - terms.backdate.max(Span::ZERO));
    set_news(view, set, view.host.program.true_kind(kind, payload), sent)
}

/// Takes note of a safety message for a member of a set, whether its target is one or not.
pub(in crate::leader) fn overhear(cx: &mut Context, id: MessageId, message: &Message) {
    let Some((set, kind, payload)) = sets::unwrap(message.kind, &message.payload) else { return };
    let (kind, slot) = (cx.host.program.true_kind(kind, payload), message.target);
    let has_right = match id.stream.party {
        Party::Shard(_) => true,
        Party::Client(client) => cx.host.permit(client).is_some_and(|permit| {
            permit.may_send(
                Priority::Safety,
                kind,
                cx.view().actor(slot),
                cx.state().actor_type(slot),
                |it| it == set,
            )
        }),
    };
    let Some(op @ Op::Set(SetChange::Owe { chore, at })) = set_news(cx.view(), set, kind, message.sent)
    else {
        return;
    };
    let is_late = matches!(chore, Chore::Tell { is_stop: false, .. }) && message.expires() <= cx.now.upper;
    // The letters of one broadcast come together.
    let is_known = cx.state().added.set_chores.get(&chore).is_some_and(|known| known.lower >= at.lower);
    if has_right && !is_late && !is_known && warden(cx.view(), set).is_some() {
        cx.log.record(op);
    }
}

pub(super) fn ask_warden(cx: &mut Context, set: SetId, actor: ActorId, version: u64) {
    say_to_warden(cx, set, StopWord::Ask { set, actor, version });
}

/// Owes this actor its default stop of each of these kinds. Its ordinary turns wait behind them.
pub(super) fn stop_joiner(cx: &mut Context, actor: ActorId, stops: &[Kind]) {
    for &kind in stops {
        let Some(spec) = cx.host.rules.trips().tripped_by(actor, kind).next() else { continue };
        let alarm = Alarm {
            from: actor,
            to: Address::Actor(actor),
            member_of: None,
            kind,
            payload: spec.default.clone(),
            priority: Priority::Safety,
            deadline: STOP_WITHIN,
            is_default_stop: true,
        };
        cx.log.record(alarm.raise(Raisings::once(cx.now)));
    }
}

fn tell_warden(cx: &mut Context, set: SetId, chores: Vec<(Chore, Moment)>, answers: Option<CanvassId>) {
    let (from, stamp) = (cx.shard, Stamp { at: cx.host.net.now(), moment: cx.now });
    say_to_warden(cx, set, StopWord::News { chores, from, stamp, answers });
}

/// Every stop since the last canvass came from or had to go to one of these shards. Only a keeper can find a set
/// empty and send nothing, and a client then writes to the set's witness.
fn witnesses(view: View, set: SetId) -> BTreeSet<ShardId> {
    let Some(spec) = view.host.net.cluster.changing_sets.get(&set) else { return BTreeSet::new() };
    let last = view.state.added.set_facts.get(&Fact::Canvassed(set)).copied().unwrap_or_default();
    let members =
        super::recipients(view, set, last + (Span::ZERO - IN_FLIGHT)).into_iter().chain(spec.witness());
    members.map(|actor| actor.shard).chain(spec.keepers.iter().copied()).collect()
}

fn hear_of_stop(cx: &mut Context, set: SetId, stop: Kind, at: Moment) {
    let (facts, now) = (&cx.state().added.set_facts, cx.now);
    let ends_it =
        |resume| facts.get(&Fact::Resumed(set, resume)).is_some_and(|&it| !sent_before(it, at, now));
    if cx.host.rules.trips().pairs().any(|(its, resume)| its == stop && ends_it(resume)) {
        return;
    }
    let known = facts.get(&Fact::Stopped(set, stop)).copied();
    let missed_it = |(fact, &asked): (&Fact, &Moment)| match *fact {
        Fact::Asked(its, actor) if its == set && sent_before(at, asked, now) => Some(actor),
        _ => None,
    };
    let recalled: Vec<_> =
        if known.is_none() { facts.iter().filter_map(missed_it).collect() } else { Vec::new() };
    for actor in recalled {
        cx.log.record(Op::Set(SetChange::Owe { chore: Chore::Recall { set, actor }, at: now }));
    }
    if known.is_none_or(|known| known.lower < at.lower) {
        note_fact(cx, Fact::Stopped(set, stop), Some(at));
    }
}

/// The two times are compared now, since a blackout would later hide which came first.
fn hear_of_resume(cx: &mut Context, set: SetId, resume: Kind, at: Moment) {
    let rules = cx.host.rules.clone();
    for (stop, _) in rules.trips().pairs().filter(|pair| pair.1 == resume) {
        let stopped = cx.state().added.set_facts.get(&Fact::Stopped(set, stop));
        if stopped.is_some_and(|&stopped| !sent_before(at, stopped, cx.now)) {
            note_fact(cx, Fact::Stopped(set, stop), None);
        }
    }
    if cx.state().added.set_facts.get(&Fact::Resumed(set, resume)).is_none_or(|known| known.upper < at.upper)
    {
        note_fact(cx, Fact::Resumed(set, resume), Some(at));
    }
}

fn stops_for(view: View, set: SetId, actor: ActorId) -> Vec<Kind> {
    let mut stops: Vec<_> = view.host.rules.trips().of(actor).map(|spec| spec.stop).collect();
    stops.retain(|&stop| view.state.added.set_facts.contains_key(&Fact::Stopped(set, stop)));
    stops.sort_unstable();
    stops.dedup();
    stops
}

fn note_fact(cx: &mut Context, fact: Fact, at: Option<Moment>) {
    cx.log.record(Op::Set(SetChange::Fact { fact, at }));
}

fn warden(view: View, set: SetId) -> Option<ShardId> {
    Some(view.host.net.cluster.changing_sets.get(&set)?.warden())
}

fn say_to_warden(cx: &mut Context, set: SetId, word: StopWord) {
    if let Some(warden) = warden(cx.view(), set) {
        say_of_stops(cx, warden, word);
    }
}

fn say_of_stops(cx: &mut Context, shard: ShardId, word: StopWord) {
    cx.log.after_commit(AfterCommit::Repeat { shard, message: Box::new(GroupMessage::SetStop(word)) });
}
