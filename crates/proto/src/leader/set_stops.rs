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

use super::Leading;
use crate::{
    ActorId, Address, Kind, Moment, Priority, SetId, ShardId, Span, Terms,
    group::GroupMessage,
    leader::commits::AfterCommit,
    net::frame::Stamp,
    sets::{self, CanvassId, StopWord, sent_before},
    state::{Alarm, AlarmChange, Chore, Fact, Op, SetChange},
    stream::{Message, MessageId, Party},
};

const REPEAT: Span = Span::millis(50);
/// How urgent a joiner's default stop is. It is owed until it counts.
const STOP_WITHIN: Span = Span::millis(20);
/// A stop can still be on its way to an actor that left this long ago.
const IN_FLIGHT: Span = Span::secs(10);

impl Leading<'_> {
    /// The change that owes the warden word of a broadcast, if that is a declared stop or resume.
    pub(super) fn set_news(&self, set: SetId, kind: Kind, sent: Moment) -> Option<Op> {
        let is_stop = self.host.rules.trips().is_stop(kind)?;
        // A resume must have been sent after the stop came here, as for a member.
        let at = if is_stop { Moment { lower: self.now.lower, ..sent } } else { sent };
        Some(Op::Set(SetChange::Owe { chore: Chore::Tell { set, kind, is_stop }, at }))
    }

    /// Likewise for the broadcast of a turn that started then.
    pub(super) fn broadcast_news(&self, wrapped: &[u8], terms: &Terms, started: Moment) -> Option<Op> {
        let unwrapped =
            sets::unwrap(sets::FOR_MEMBER, wrapped).filter(|_| terms.priority == Priority::Safety);
        let (set, kind, payload) = unwrapped?;
        let sent = started + (Span::ZERO - terms.backdate.max(Span::ZERO));
        self.set_news(set, self.host.program.true_kind(kind, payload), sent)
    }

    /// Takes note of a safety message for a member of a set, whether its target is one or not.
    pub(super) fn overhear(&mut self, id: MessageId, message: &Message) {
        let Some((set, kind, payload)) = sets::unwrap(message.kind, &message.payload) else { return };
        let (kind, subject) = (self.host.program.true_kind(kind, payload), self.subject(id, message));
        let has_right = match id.stream.party {
            Party::Shard(_) => true,
            Party::Client(client) => self.host.permit(client).is_some_and(|permit| {
                permit.may_send(Priority::Safety, kind, subject.to, subject.actor_type, |it| it == set)
            }),
        };
        let Some(op @ Op::Set(SetChange::Owe { chore, at })) = self.set_news(set, kind, message.sent) else {
            return;
        };
        let is_late =
            matches!(chore, Chore::Tell { is_stop: false, .. }) && message.expires() <= self.now.upper;
        // The letters of one broadcast come together.
        let is_known = self.state.added.set_chores.get(&chore).is_some_and(|known| known.lower >= at.lower);
        if has_right && !is_late && !is_known && self.warden(set).is_some() {
            self.record(op);
        }
    }

    pub(super) fn ask_warden(&mut self, set: SetId, actor: ActorId, version: u64) {
        self.say_to_warden(set, StopWord::Ask { set, actor, version });
    }

    /// Owes this actor its default stop of each of these kinds. Its ordinary turns wait behind them.
    pub(super) fn stop_joiner(&mut self, actor: ActorId, stops: &[Kind]) {
        for &kind in stops {
            let Some(spec) = self.host.rules.trips().tripped_by(actor, kind).next() else { continue };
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
            self.record(Op::Alarm(AlarmChange::Raise(Box::new(alarm))));
        }
    }

    pub(super) fn tend_set_stops(&mut self) {
        let now = self.host.net.now();
        if self.state.added.set_chores.is_empty() || now < self.leader.sets.repeat_chores_at {
            return;
        }
        self.leader.sets.repeat_chores_at = now + REPEAT;
        for (chore, at) in
            self.state.added.set_chores.iter().map(|(&chore, &at)| (chore, at)).collect::<Vec<_>>()
        {
            match chore {
                Chore::Tell { set, .. } if self.warden(set).is_some() => {
                    self.tell_warden(set, vec![(chore, at)], None)
                }
                Chore::Recall { set, actor } if let stops @ [_, ..] = &self.stops_for(set, actor)[..] => {
                    self.say_of_stops(actor.shard, StopWord::Recall { set, actor, stops: stops.into(), at });
                }
                _ => self.record(Op::Set(SetChange::Done(chore))),
            }
        }
    }

    pub(super) fn handle_stop_word(&mut self, word: StopWord) {
        match word {
            StopWord::News { chores, from, stamp, answers } => {
                let theirs = stamp.timeline(self.host.net.drift_ppm()).at(self.host.net.now());
                for (chore, at) in chores {
                    let ours = self.now.before(theirs.since(at));
                    match chore {
                        Chore::Tell { set, kind, is_stop: true } => self.hear_of_stop(set, kind, ours),
                        Chore::Tell { set, kind, is_stop: false } => self.hear_of_resume(set, kind, ours),
                        Chore::Recall { .. } => continue,
                    }
                    self.say_of_stops(from, StopWord::Done { chore, at });
                }
                answers.into_iter().for_each(|id| self.hear_canvassed(id, from));
            }
            StopWord::Ask { set, actor, version } => {
                let (shards, now) = (self.witnesses(set), (self.leader.leadership.term, self.now));
                let canvass = self.leader.sets.canvasses.ask((set, actor, version), now, shards);
                let (id, unheard) = (canvass.id, canvass.unheard.clone());
                unheard.into_iter().for_each(|shard| self.say_of_stops(shard, StopWord::Canvass(id)));
            }
            StopWord::Canvass(id) => {
                let chores = self.state.added.set_chores.iter().map(|(&chore, &at)| (chore, at));
                let chores = chores
                    .filter(|(chore, _)| matches!(*chore, Chore::Tell { set, .. } if set == id.set))
                    .collect();
                // A deposed leader might not know of a stop, but it cannot commit even nothing.
                self.record(Op::Nothing);
                self.tell_warden(id.set, chores, Some(id));
            }
            StopWord::Answer { set, slot, version, stops } => self.hear_warden((slot, set), version, stops),
            StopWord::Recall { set, actor, stops, at } => {
                let spec = self.host.net.cluster.changing_sets.get(&set);
                let is_news = self.state.actors.contains_key(&actor.slot)
                    && self.leader.sets.recalled.insert((actor.slot, set), at) != Some(at);
                if is_news && self.state.is_member(actor, set, spec, Some((self.now, self.now))) {
                    self.stop_joiner(actor, &stops);
                }
                self.say_to_warden(set, StopWord::Done { chore: Chore::Recall { set, actor }, at });
            }
            StopWord::Done { chore, at } => {
                if self.state.added.set_chores.get(&chore) == Some(&at) {
                    self.record(Op::Set(SetChange::Done(chore)));
                }
            }
        }
    }

    fn tell_warden(&mut self, set: SetId, chores: Vec<(Chore, Moment)>, answers: Option<CanvassId>) {
        let (from, stamp) = (self.leader.shard, Stamp { at: self.host.net.now(), moment: self.now });
        self.say_to_warden(set, StopWord::News { chores, from, stamp, answers });
    }

    /// Every stop since the last canvass came from or had to go to one of these shards. Only a keeper can find a set
    /// empty and send nothing, and a client then writes to the set's witness.
    fn witnesses(&self, set: SetId) -> BTreeSet<ShardId> {
        let Some(spec) = self.host.net.cluster.changing_sets.get(&set) else { return BTreeSet::new() };
        let last = self.state.added.set_facts.get(&Fact::Canvassed(set)).copied().unwrap_or_default();
        let members = self.recipients(set, last + (Span::ZERO - IN_FLIGHT)).into_iter().chain(spec.witness());
        members.map(|actor| actor.shard).chain(spec.keepers.iter().copied()).collect()
    }

    fn hear_canvassed(&mut self, id @ CanvassId { set, actor, .. }: CanvassId, from: ShardId) {
        let Some(canvass) = self.leader.sets.canvasses.hear(id, from) else { return };
        self.note_fact(Fact::Canvassed(set), Some(canvass.began));
        // A deposed leader might not know of a stop, but it cannot commit this.
        self.note_fact(Fact::Asked(set, actor), Some(self.now));
        let (version, stops) = (canvass.version, self.stops_for(set, actor));
        self.say_of_stops(actor.shard, StopWord::Answer { set, slot: actor.slot, version, stops });
    }

    fn hear_of_stop(&mut self, set: SetId, stop: Kind, at: Moment) {
        let (facts, now) = (&self.state.added.set_facts, self.now);
        let ends_it =
            |resume| facts.get(&Fact::Resumed(set, resume)).is_some_and(|&it| !sent_before(it, at, now));
        if self.host.rules.trips().pairs().any(|(its, resume)| its == stop && ends_it(resume)) {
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
            self.record(Op::Set(SetChange::Owe { chore: Chore::Recall { set, actor }, at: now }));
        }
        if known.is_none_or(|known| known.lower < at.lower) {
            self.note_fact(Fact::Stopped(set, stop), Some(at));
        }
    }

    /// The two times are compared now, since a blackout would later hide which came first.
    fn hear_of_resume(&mut self, set: SetId, resume: Kind, at: Moment) {
        let rules = self.host.rules.clone();
        for (stop, _) in rules.trips().pairs().filter(|pair| pair.1 == resume) {
            let stopped = self.state.added.set_facts.get(&Fact::Stopped(set, stop));
            if stopped.is_some_and(|&stopped| !sent_before(at, stopped, self.now)) {
                self.note_fact(Fact::Stopped(set, stop), None);
            }
        }
        if self
            .state
            .added
            .set_facts
            .get(&Fact::Resumed(set, resume))
            .is_none_or(|known| known.upper < at.upper)
        {
            self.note_fact(Fact::Resumed(set, resume), Some(at));
        }
    }

    fn stops_for(&self, set: SetId, actor: ActorId) -> Vec<Kind> {
        let mut stops: Vec<_> = self.host.rules.trips().of(actor).map(|spec| spec.stop).collect();
        stops.retain(|&stop| self.state.added.set_facts.contains_key(&Fact::Stopped(set, stop)));
        stops.sort_unstable();
        stops.dedup();
        stops
    }

    fn note_fact(&mut self, fact: Fact, at: Option<Moment>) {
        self.record(Op::Set(SetChange::Fact { fact, at }));
    }

    fn warden(&self, set: SetId) -> Option<ShardId> {
        Some(self.host.net.cluster.changing_sets.get(&set)?.warden())
    }

    fn say_to_warden(&mut self, set: SetId, word: StopWord) {
        if let Some(warden) = self.warden(set) {
            self.say_of_stops(warden, word);
        }
    }

    fn say_of_stops(&mut self, shard: ShardId, word: StopWord) {
        self.after_commit(AfterCommit::Repeat { shard, message: Box::new(GroupMessage::SetStop(word)) });
    }
}
