//! A leader's part in [changing sets](crate::sets): for its own actors, and as a keeper.

use std::collections::{BTreeMap, BTreeSet};

use super::{Leading, commits::AfterCommit};
use crate::{
    ActorId, Blob, ChangingSet, HORIZON, Instant, JOINED, Kind, LowerTime, Moment, Peer, Reason, SetId,
    ShardId, Span,
    group::GroupMessage,
    net::frame::Frame,
    program::Effect,
    sets::{self, Canvasses, LEASE, SetWord},
    state::{Enrolment, Op, Place, SetChange, Standing, Timer},
    stream::{Message, Party},
};

const REPEAT: Span = Span::millis(100);
/// What a stop that was sent on the last roll without the joiner is given to reach a member.
const NEWS_WITHIN: Span = Span::millis(150);

#[derive(Debug, Default)]
pub(super) struct Sets {
    /// Actors whose places are not yet as they want them.
    pub restless: BTreeSet<u32>,
    announcements: BTreeMap<(u32, SetId), Announcement>,
    pub canvasses: Canvasses,
    pub repeat_chores_at: Instant,
    /// The time of each actor's last recall, by which its copies are known.
    pub recalled: BTreeMap<(u32, SetId), Moment>,
}

/// Tells the keepers of one version of a place. A new leader starts it afresh.
#[derive(Debug)]
struct Announcement {
    version: u64,
    unaware: Vec<ShardId>,
    repeat_at: Instant,
    /// By then every roll that is older than the last keeper's answer has run out.
    leases_end: LowerTime,
    /// The warden's word on which stops the set is under.
    stops: Option<Vec<Kind>>,
}

impl Leading<'_> {
    pub(super) fn resume_sets(&mut self) {
        self.leader.sets.restless = self.state.places.keys().copied().collect();
    }

    fn spec(&self, set: SetId) -> Option<&ChangingSet> {
        self.host.net.cluster.changing_sets.get(&set)
    }

    fn own(&self, slot: u32) -> ActorId {
        ActorId { shard: self.leader.shard, slot }
    }

    /// The change for a turn's wish.
    pub(super) fn want(&self, slot: u32, set: SetId, wanted: bool) -> Op {
        let founder = self.spec(set).is_some_and(|spec| spec.is_founder(self.own(slot)));
        Op::Set(SetChange::Want { slot, set, wanted, founder })
    }

    /// The change that comes first in a turn that leaves sets and joins none.
    pub(super) fn call_off(slot: u32, effects: &[Effect]) -> Option<Op> {
        let mut sets = Vec::new();
        for effect in effects {
            match *effect {
                Effect::GroupMembership { wanted: true, .. } => return None,
                Effect::GroupMembership { set, .. } => sets.push(set),
                _ => {}
            }
        }
        (!sets.is_empty()).then_some(Op::Set(SetChange::CallOff { slot, sets }))
    }

    /// Whether the message's target counts as a member for it.
    pub(super) fn is_member(&self, set: SetId, message: &Message) -> bool {
        self.state.is_member(self.own(message.target), set, self.spec(set), Some((message.sent, self.now)))
    }

    /// Makes an ordinary message of one that is for a member of a set, or turns it away.
    pub(super) fn unwrap_for_member(&self, message: &mut Message) -> Result<(), Reason> {
        let Some((set, kind, payload)) = sets::unwrap(message.kind, &message.payload) else { return Ok(()) };
        if !self.is_member(set, message) {
            return Err(Reason::NotAMember);
        }
        // After a blackout, a leave can seem recent however long ago it was.
        if let Some(Place { standing: Standing::Left { at, .. }, .. }) = self.state.place(message.target, set)
            && self.now.since(at).width() > HORIZON
        {
            return Err(Reason::ClockTooUncertain { width: self.now.since(at).width() });
        }
        (message.kind, message.payload) = (kind, payload.into());
        Ok(())
    }

    /// Whether each candidate may be a member, for a broadcast that was sent then. Only a keeper can say no.
    fn roll<'s>(
        &'s self,
        set: SetId,
        spec: &'s ChangingSet,
        sent: Moment,
    ) -> impl Iterator<Item = bool> + 's {
        let keeps = spec.keepers.contains(&self.leader.shard);
        spec.candidates.iter().map(move |&actor| match self.state.rolls.get(&(set, actor)) {
            Some(known) => known.left.is_none_or(|left| sets::sent_before(sent, left, self.now)),
            None => !keeps || spec.is_founder(actor),
        })
    }

    /// Where a broadcast from a turn that started then has to go.
    pub(super) fn recipients(&self, set: SetId, sent: Moment) -> Vec<ActorId> {
        let Some(spec) = self.spec(set) else { return Vec::new() };
        let listed = spec.candidates.iter().zip(self.roll(set, spec, sent));
        listed.filter_map(|(&actor, listed)| listed.then_some(actor)).collect()
    }

    pub(super) fn answer_roll_call(&mut self, from: Peer, set: SetId, asked: Instant) {
        let (Peer::Client(client), Some(spec)) = (from, self.spec(set)) else { return };
        let mut bits = vec![0; spec.candidates.len().div_ceil(8)];
        for (at, listed) in self.roll(set, spec, self.now).enumerate() {
            bits[at / 8] |= u8::from(listed) << (at % 8);
        }
        // A deposed leader might not know of a join, but it cannot commit even nothing.
        self.record(Op::Nothing);
        self.send_after_commit(Party::Client(client), Frame::Roll { set, asked, bits: bits.into() });
    }

    pub(super) fn handle_set_word(&mut self, word: SetWord) {
        match word {
            SetWord::Enrol { set, actor, version, member } => {
                if self.state.rolls.get(&(set, actor)).is_none_or(|known| known.version < version) {
                    let enrolment = Enrolment { version, left: (!member).then_some(self.now) };
                    self.record(Op::Set(SetChange::Enrol { set, actor, enrolment }));
                }
                let keeper = self.leader.shard;
                self.say(actor.shard, SetWord::Enrolled { set, slot: actor.slot, version, keeper });
            }
            SetWord::Enrolled { set, slot, version, keeper } => {
                let announcement = self.leader.sets.announcements.get_mut(&(slot, set));
                let awaited = |announcement: &&mut Announcement| {
                    announcement.version == version && announcement.unaware.contains(&keeper)
                };
                if let Some(announcement) = announcement.filter(awaited) {
                    announcement.unaware.retain(|&shard| shard != keeper);
                    // A client's clock may run slow.
                    let drift = LEASE * i64::from(2 * self.host.net.drift_ppm()) / 1_000_000;
                    announcement.leases_end = self.now.lower + LEASE + drift;
                }
            }
        }
    }

    fn say(&mut self, shard: ShardId, word: SetWord) {
        self.after_commit(AfterCommit::Repeat { shard, message: Box::new(GroupMessage::Set(word)) });
    }

    pub(super) fn tend_sets(&mut self) {
        if self.leader.sets.restless.is_empty() || !self.has_log_room() {
            return;
        }
        for slot in std::mem::take(&mut self.leader.sets.restless) {
            let places = self.state.places.get(&slot).cloned().unwrap_or_default();
            let joining = places.iter().any(|place| self.state.is_joining(slot, place));
            for place in places {
                let Some(next) = self.next_step(slot, place, joining) else { continue };
                self.leader.sets.restless.insert(slot);
                if next != place {
                    self.leader.sets.announcements.remove(&(slot, place.set));
                    self.record(Op::Set(SetChange::Place { slot, place: next }));
                    self.wake_gated(slot, 0..=u64::MAX);
                }
            }
        }
    }

    /// `None` for a place that is at rest. With `joining`, the actor may not leave any set yet.
    fn next_step(&mut self, slot: u32, place: Place, joining: bool) -> Option<Place> {
        let announced = |standing| Place { standing, version: place.version + 1, ..place };
        Some(match (place.wanted, place.standing) {
            (true, Standing::Never | Standing::Left { .. }) => announced(Standing::Entering),
            (true, Standing::Entering) => match self.run_announcement(slot, place) {
                Some(leases_end) if leases_end <= self.now.lower && self.catch_up_on_stops(slot, place) => {
                    Place { standing: Standing::In, ..place }
                }
                _ => place,
            },
            (true, Standing::In) if place.owed_word => {
                let payload = Blob::from(&place.set.0.to_le_bytes()[..]);
                let timer =
                    Timer { due: self.now.lower, slack: self.host.net.step.tick, kind: JOINED, payload };
                self.make_room(2 * Op::SET_CHANGE_BYTES);
                self.log(Op::Timer { slot, key: sets::joined_key(place.set), timer: Some(timer) });
                Place { owed_word: false, ..place }
            }
            (false, Standing::Entering | Standing::In) if joining => place,
            (false, Standing::Entering | Standing::In) => {
                announced(Standing::Left { at: self.now, keepers_know: false })
            }
            (false, Standing::Left { at, keepers_know: false }) => {
                let keepers_know = self.run_announcement(slot, place).is_some();
                Place { standing: Standing::Left { at, keepers_know }, ..place }
            }
            (true, Standing::In) | (false, Standing::Never | Standing::Left { .. }) => return None,
        })
    }

    /// Whether a joiner whom every roll lists is owed each stop that it has missed. Otherwise the warden is asked.
    fn catch_up_on_stops(&mut self, slot: u32, Place { set, version, .. }: Place) -> bool {
        let (now, actor) = (self.host.net.now(), self.own(slot));
        let Some(announcement) = self.leader.sets.announcements.get_mut(&(slot, set)) else { return false };
        if self.host.rules.trips().of(actor).next().is_none() || !self.state.actors.contains_key(&slot) {
            return true;
        } else if let Some(stops) = announcement.stops.take() {
            self.stop_joiner(actor, &stops);
            return true;
        } else if announcement.repeat_at <= now && announcement.leases_end + NEWS_WITHIN <= self.now.lower {
            announcement.repeat_at = now + REPEAT;
            self.ask_warden(set, actor, version);
        }
        false
    }

    pub(super) fn hear_warden(&mut self, joiner: (u32, SetId), version: u64, stops: Vec<Kind>) {
        let announcement = self.leader.sets.announcements.get_mut(&joiner);
        if let Some(announcement) = announcement.filter(|it| it.version == version) {
            announcement.stops = Some(stops);
        }
    }

    /// Once every keeper has committed this version: when the rolls that lack it will have run out.
    fn run_announcement(
        &mut self,
        slot: u32,
        Place { set, version, standing, .. }: Place,
    ) -> Option<LowerTime> {
        let (now, actor) = (self.host.net.now(), self.own(slot));
        let keepers = &self.host.net.cluster.changing_sets.get(&set)?.keepers;
        let announcement =
            self.leader.sets.announcements.entry((slot, set)).or_insert_with(|| Announcement {
                version,
                unaware: keepers.clone(),
                repeat_at: now,
                leases_end: LowerTime::NEVER,
                stops: None,
            });
        if announcement.unaware.is_empty() {
            return Some(announcement.leases_end);
        }
        if announcement.repeat_at <= now {
            announcement.repeat_at = now + REPEAT;
            let word = SetWord::Enrol { set, actor, version, member: standing == Standing::Entering };
            announcement.unaware.clone().into_iter().for_each(|keeper| self.say(keeper, word));
        }
        None
    }
}
