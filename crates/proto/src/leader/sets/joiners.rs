//! An actor that joins a stopped [set](crate::sets) gets the default stop before `joined`.
//!
//! The set's [primary owner](mod@primary_owner) knows which of its stops stand. Nobody waits for it to learn that. Each
//! shard logs its [news], and repeats it until the primary owner has committed it. A client's broadcast always has some
//! recipient, so some shard hears of it.
//!
//! A joiner asks once no sender's roll can lack it any more, so a later stop reaches it directly. Before it answers,
//! the primary owner [queries](crate::sets::StopQueries) every shard to which an earlier one had to go. A stop that had
//! reached none of those by then has the primary owner *recall* those who have asked since.

use std::collections::{BTreeMap, BTreeSet};

use super::Sets;
use crate::leader::stops::{
    defaults, late, news,
    primary_owner::{self, note_fact, stops_for},
    restarted, standing, table,
};
use crate::{
    ActorId, Moment, SetId, ShardId, Span,
    group::GroupMessage,
    leader::{
        commits::AfterCommit,
        context::{Context, View},
    },
    net::frame::Stamp,
    sets::{
        Asking, JoinerDefault, KeptStop, MemberStops, SetStop, StopQuery, StopQueryId, StopWord, Stopper,
    },
    state::{Chore, Fact, Op, SetChange},
    stream::Slot,
};

const REPEAT: Span = Span::millis(50);
/// A stop can still be on its way to an actor that left this long ago.
const IN_FLIGHT: Span = Span::secs(10);

/// A shard's answer to a query, with the stops that its members are still under.
type Answer = (StopQueryId, MemberStops);

impl Sets {
    pub(in crate::leader) fn tend_set_stops(&mut self, cx: &mut Context) {
        let (now, added) = (cx.host.net.now(), &cx.state().added);
        if added.set_chores.is_empty() && added.set_broadcasts.is_empty()
            || now < self.repeat_chores_at
            || self.survey.is_some()
        {
            return;
        }
        self.repeat_chores_at = now + REPEAT;
        let chores: Vec<_> = added.set_chores.iter().map(|(&chore, &at)| (chore, at)).collect();
        let mut ended: Vec<_> = added.set_broadcasts.keys().copied().collect();
        ended.retain(|id| !matches!(cx.state().inbox.item(id.stream, id.seq), Some(Slot::Pending { .. })));
        ended.into_iter().for_each(|id| cx.log.record(Op::Set(SetChange::Broadcast { id, set: None })));
        let (mut news, mut spreads) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (chore, at) in chores {
            if let Chore::Recall { set, .. } = chore {
                primary_owner::follow_edits(cx, set);
            }
            match chore {
                _ if let Some((set, _)) =
                    chore.subject().filter(|it| primary_owner(cx.view(), it.0).is_some()) =>
                {
                    news.entry(set).or_default().push((chore, at))
                }
                Chore::Spread { set, shard } if primary_owner(cx.view(), set).is_some() => {
                    spreads.push((set, shard, at))
                }
                Chore::Recall { set, actor }
                    if let stops @ [_, ..] = &recalled_stops(cx.view(), set, actor)[..] =>
                {
                    let (stops, stopped) = (stops.into(), primary_owner::latest_stop(cx.view(), set, actor));
                    let stamp = Stamp { at: now, moment: cx.now };
                    say_of_stops(cx, actor.shard, StopWord::Recall { set, actor, stops, stopped, stamp, at });
                }
                _ => end_chore(cx, chore),
            }
        }
        news.into_iter().for_each(|(set, chores)| tell_primary_owner(cx, set, chores, None));
        standing::spread_stops(&mut self.spread_at, cx, spreads);
    }

    pub(super) fn handle_stop_word(&mut self, cx: &mut Context, word: StopWord) {
        match word {
            StopWord::News { chores, from, stamp, stops, answers } => {
                let ours = Vec::from_iter(chores.iter().map(|it| (it.0, our_time(cx.view(), stamp, it.1))));
                standing::hear_of_holders(
                    &mut self.spread_at,
                    cx,
                    ours,
                    &in_our_time(cx.view(), stamp, stops),
                );
                for (chore, at, payload) in chores {
                    let Some((set, kind)) = chore.subject() else { continue };
                    let ours = our_time(cx.view(), stamp, at);
                    primary_owner::follow_edits(cx, set);
                    if payload.is_some()
                        && cx.state().added.set_payloads.get(&(set, kind)) != payload.as_ref()
                    {
                        cx.log.record(Op::Set(SetChange::Payload { key: (set, kind), payload }));
                    }
                    match chore {
                        Chore::Tell { is_stop: true, .. } => primary_owner::hear_of_stop(cx, set, kind, ours),
                        Chore::Unheard { .. } => primary_owner::hear_of_unheard(cx, set, kind, ours),
                        Chore::Offered { .. } => primary_owner::hear_of_offer(cx, set, kind, ours),
                        Chore::Holder { .. } => {}
                        _ => primary_owner::hear_of_resume(cx, set, kind, ours),
                    }
                    say_of_stops(cx, from, StopWord::Done { chore, at });
                }
                answers.into_iter().for_each(|answer| self.hear_queried(cx, answer, from));
            }
            StopWord::Seen { stops, stamp, by } => late::take_witnessed(cx, stops, stamp, by),
            // The joiner asks again.
            StopWord::Ask { .. } if restarted::awaits_release(cx.state()) => {}
            StopWord::Ask { set, actor, asking } => {
                let mut pairs = cx.host.rules.trips().pairs_in(set, actor);
                let is_paired = pairs.any(|(stop, _)| standing::is_paired(cx.view(), set, stop));
                drop(pairs);
                if let Some(mut stop_query) = self.stop_queries.give_up((set, actor), is_paired, cx.now) {
                    // The silent shards may know of any stop.
                    stop_query.held.lacking.extend(cx.host.rules.trips().pairs_in(set, actor));
                    return answer_joiner(cx, stop_query);
                }
                let (shards, now) = (witnesses(cx.view(), set), (cx.leadership.term, cx.now));
                let stop_query = self.stop_queries.ask((set, actor, asking), now, shards);
                let (id, unheard) = (stop_query.id, stop_query.unheard.clone());
                unheard.into_iter().for_each(|shard| say_of_stops(cx, shard, StopWord::StopQuery(id)));
            }
            StopWord::StopQuery(id) => {
                let is_news = |chore: Chore| chore.subject().is_some_and(|(set, _)| set == id.set);
                let chores = cx.state().added.set_chores.iter().map(|(&chore, &at)| (chore, at));
                let chores = chores.filter(|(chore, _)| is_news(*chore)).collect();
                // A deposed leader might not know of a stop.
                cx.log.confirm_leadership();
                tell_primary_owner(cx, id.set, chores, Some((id, table::member_stops(cx.view(), id.set))));
            }
            StopWord::Answer { set, slot, asking, stops } => {
                self.hear_primary_owner((slot, set), asking, stops)
            }
            StopWord::Recall { set, actor, mut stops, stopped, stamp, at } => {
                // The primary owner may have yet to hear of that resume.
                let stopped = our_time(cx.view(), stamp, stopped);
                stops.retain(|(stop, _)| {
                    !news::is_resumed_since(cx.view(), (actor.slot, set, *stop), stopped)
                });
                let spec = cx.host.net.cluster.dynamic_sets.get(&set);
                let is_news = cx.state().actors.contains_key(&actor.slot)
                    && self.recalled.insert((actor.slot, set), at) != Some(at);
                if is_news && cx.state().is_member(actor, set, spec, Some((cx.now, cx.now))) {
                    stop_joiner(cx, set, actor, &stops);
                }
                say_to_primary_owner(cx, set, StopWord::Done { chore: Chore::Recall { set, actor }, at });
            }
            StopWord::Done { chore, at } if cx.state().added.set_chores.get(&chore) == Some(&at) => {
                end_chore(cx, chore);
                if let Chore::Tell { set, kind, .. } = chore
                    && primary_owner(cx.view(), set) != Some(cx.shard)
                    && cx.state().added.set_payloads.contains_key(&(set, kind))
                {
                    cx.log.record(Op::Set(SetChange::Payload { key: (set, kind), payload: None }));
                }
            }
            StopWord::Spread { set, stops, stamp, at } => {
                let (stops, now) = (in_our_time(cx.view(), stamp, stops), cx.now);
                let is_announced =
                    |slot| self.announcements.get(&(slot, set)).is_some_and(|it| it.has_reached_senders(now));
                standing::take_spread(cx, set, &stops, is_announced);
                if let Some(at) = at {
                    // A deposed leader might not know of a member.
                    cx.log.confirm_leadership();
                    say_to_primary_owner(
                        cx,
                        set,
                        StopWord::Done { chore: Chore::Spread { set, shard: cx.shard }, at },
                    );
                }
            }
            StopWord::Done { .. } | StopWord::Noted(_) => {}
        }
    }

    fn hear_queried(&mut self, cx: &mut Context, answer: Answer, from: ShardId) {
        if let Some(stop_query) = self.stop_queries.hear(answer, from, cx.now) {
            answer_joiner(cx, stop_query);
        }
    }
}

fn answer_joiner(cx: &mut Context, stop_query: StopQuery) {
    let StopQueryId { set, actor, .. } = stop_query.id;
    primary_owner::follow_edits(cx, set);
    // The joiner asks again.
    let Some(mut stops) = standing::stops_for(cx.view(), set, actor, &stop_query.held) else {
        return standing::report_too_many(cx, set);
    };
    if stop_query.unheard.is_empty() {
        note_fact(cx, Fact::Queried(set), Some(stop_query.began));
    } else {
        // Any key may have locked the others out.
        let unknown =
            |it: &JoinerDefault| KeptStop { from: Stopper::Unknown, ..table::unknown_stop(cx.view(), it.0) };
        stops.kept.extend(stops.defaults.iter().map(unknown));
    }
    primary_owner::keep_membership(cx, set, actor);
    // A deposed leader might not know of a stop, but it cannot commit this.
    note_fact(cx, Fact::Asked(set, actor), Some(cx.now));
    let asking = stop_query.asking;
    say_of_stops(cx, actor.shard, StopWord::Answer { set, slot: actor.slot, asking, stops });
}

fn end_chore(cx: &mut Context, chore: Chore) {
    cx.log.record(Op::Set(SetChange::Done(chore)));
    standing::note_told(cx, chore);
}

/// The default stops for an actor whose answer was wrong. Those with holders are spread to all members.
fn recalled_stops(view: View, set: SetId, actor: ActorId) -> Vec<JoinerDefault> {
    let known = standing::stops_for(view, set, actor, &MemberStops::default());
    known.map_or_else(|| stops_for(view, set, actor, &BTreeSet::new()), |it| it.defaults)
}

pub(super) fn ask_primary_owner(cx: &mut Context, set: SetId, actor: ActorId, asking: Asking) {
    say_to_primary_owner(cx, set, StopWord::Ask { set, actor, asking });
}

/// Owes this actor its default stop of each of these kinds. Its ordinary turns wait behind them.
pub(in crate::leader) fn stop_joiner(cx: &mut Context, set: SetId, actor: ActorId, stops: &[JoinerDefault]) {
    for (kind, own) in stops {
        let Some(spec) = cx.host.rules.trips().in_set((actor, None), *kind, |it| it == set) else { continue };
        let is_declared = spec.has_default && (spec.sets.is_empty() || spec.sets.contains(&set));
        let payload = own.as_ref().filter(|_| !is_declared).unwrap_or(&spec.default).clone();
        defaults::owe_default_stop(cx, actor, *kind, payload);
        news::hold_joiner(cx, (actor.slot, set, *kind));
    }
}

fn our_time(view: View, stamp: Stamp, theirs: Moment) -> Moment {
    view.now.before(stamp.timeline(view.host.net.drift_ppm()).at(view.host.net.now()).since(theirs))
}

fn in_our_time(view: View, stamp: Stamp, stops: Vec<SetStop>) -> Vec<SetStop> {
    let ours = |time| our_time(view, stamp, time);
    stops.into_iter().map(|it| SetStop { sent: ours(it.sent), came: ours(it.came), ..it }).collect()
}

fn tell_primary_owner(cx: &mut Context, set: SetId, chores: Vec<(Chore, Moment)>, answers: Option<Answer>) {
    let payload = |chore| match chore {
        Chore::Tell { kind, is_stop: true, .. } => cx.state().added.set_payloads.get(&(set, kind)).cloned(),
        _ => None,
    };
    let chores = chores.into_iter().map(|(chore, at)| (chore, at, payload(chore))).collect();
    let (from, stamp) = (cx.shard, Stamp { at: cx.host.net.now(), moment: cx.now });
    let stops = standing::untold(cx.view(), set);
    say_to_primary_owner(cx, set, StopWord::News { chores, from, stamp, stops, answers });
}

/// Every stop since the last query came from or had to go to one of these shards. Only an owner can find a set
/// empty and send nothing, and a client then writes to the set's witness.
fn witnesses(view: View, set: SetId) -> BTreeSet<ShardId> {
    let cluster = &view.host.net.cluster;
    let Some(spec) = cluster.dynamic_sets.get(&set) else { return BTreeSet::new() };
    let last = view.state.added.set_facts.get(&Fact::Queried(set)).copied().unwrap_or_default();
    let mut members = super::recipients(view, set, last + (Span::ZERO - IN_FLIGHT));
    match cluster.witness(set) {
        Some(witness) if cluster.is_founded(witness) => members.push(witness),
        // `apply` has added all the set's actors, and each may be the witness in some sender's layout.
        _ => members.extend(spec.candidates.iter().filter(|it| it.slot < cluster.joined_actors(it.shard))),
    }
    members.iter().map(|actor| actor.shard).chain(spec.owners.iter().copied()).collect()
}

fn primary_owner(view: View, set: SetId) -> Option<ShardId> {
    Some(view.host.net.cluster.dynamic_sets.get(&set)?.primary_owner())
}

fn say_to_primary_owner(cx: &mut Context, set: SetId, word: StopWord) {
    if let Some(primary_owner) = primary_owner(cx.view(), set) {
        say_of_stops(cx, primary_owner, word);
    }
}

pub(in crate::leader) fn say_of_stops(cx: &mut Context, shard: ShardId, word: StopWord) {
    cx.log.after_commit(AfterCommit::Repeat { shard, message: Box::new(GroupMessage::SetStop(word)) });
}
