//! A shard's side of its groups: it offers, books, grants, runs its members provisionally, votes, and follows the verdict.
//!
//! **What a vote promises.** A yes is said only of turns that are committed, and names their round. Such a turn
//! goes only by a verdict, or by word of a later round. A member that has none may end at any time, since its group
//! then cannot commit. A member runs only on a word to go that names this leader.
//!
//! **Why what is accepted is never refused.** A client's member is booked only once it is committed. From then on,
//! and under every later leader, it ends as missed unless its coordinator refuses the group or makes it best-effort.
//!
//! **Why a narrow group may go ahead of a wide one.** The wide group's turn can still count whichever way the narrow
//! group ends, as [the log keeps it](crate::state). Its commit is only followed once that is known, as if the verdict
//! had been slow, and the coordinator keeps the verdict until then.
//!
//! Inputs only note facts. [`Participant::advance`] then brings each group that they concern up to date.

mod following;
mod holding;
mod large;
mod offering;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::large::{ARRIVALS_PAUSE, Regard};
use super::{
    Present,
    action::{Action, Committed, Fact, Post, Said},
    alarms::{Alarm, Alarms},
    calendar::{CHEAP, Calendar, GroupClaim, Promise, Readiness},
    pace::Pace,
};
use crate::{
    ActorId, Address, LowerTime, Moment, Priority, Reason, ShardId, Span, Term, UpperTime,
    group::{Attempt, Ballot, Booking, Eras, GroupId, GroupMembership, Layer, Speeds, Verdict, Vote, Word},
    stream::Status,
};

/// Groups with turns that are not cheap also book the worker, as if it were an actor.
const WORKER: u32 = u32::MAX;
const DEAR: Span = Span(CHEAP.0 * 2);
/// A window of fewer ticks has no room beside a slow hold.
const NARROW_TICKS: i64 = 10;
/// A group that has lost its booking needs about this long to get another and to run.
const REBOOKED_IN: Span = Span::millis(20);
const HURRIED_FOR: Span = Span::secs(10);

/// A message that belongs to a group.
#[derive(Clone, Copy, Debug)]
pub struct Joiner {
    pub group: GroupId,
    pub membership: GroupMembership,
    /// Messages are numbered by arrival.
    pub number: u64,
    pub actor: u32,
    pub sender: Address,
    pub priority: Priority,
    pub cost: Span,
    /// The one that this member allows.
    pub layer: Layer,
    /// When the group's window began.
    pub sent: Moment,
    pub opens: LowerTime,
    pub expires: UpperTime,
    /// It was accepted by itself, before it became a member.
    pub is_promised: bool,
    /// An earlier leader logged it, and may have booked it.
    pub is_inherited: bool,
    pub is_stop: bool,
}

/// What the rest of the shard means for one member.
#[derive(Clone, Debug, Default)]
pub struct Outlook {
    /// How long until its sender's earlier messages have run.
    pub wait: Span,
    /// How long its turn may then take to get a worker.
    pub start_up: Span,
    /// Something other than a group keeps it from running now.
    pub is_blocked: bool,
    pub is_held_by_rule: bool,
    /// Its actor has no turn until another shard has said whether its new set is stopped.
    pub awaits_set: bool,
    /// Its worker is running one.
    pub has_long_turn: bool,
    /// Its actor has a turn that is being logged in pieces, or has given way, and that a hold would undo.
    pub has_large_turn: bool,
    /// A wide group's provisional turn holds its actor, and nothing can go ahead of that now.
    pub cannot_pass: bool,
    /// Its actor's, by deadline, apart from those that must follow it.
    pub promises: Vec<Promise>,
    /// For how long its actor's timers may keep it from its booking, since they cannot be refused.
    pub timers: Span,
}

pub trait Surroundings {
    fn round_trip(&self, shard: ShardId) -> Span;
    /// The first time from `from` on, within `width` of which its worker has time for it.
    fn first_room(&self, member: u64, from: UpperTime, width: Span) -> UpperTime;
    /// The first time from `from` on at which a hold of this length makes none of its actor's held messages miss, of
    /// those that its outlook leaves out.
    fn first_lull(&self, member: u64, from: UpperTime, length: Span) -> UpperTime;
    /// Whether its worker could do this work of its group now, ahead of all else.
    fn can_go_first(&self, member: u64, work: Span) -> bool;
    fn outlook(&self, member: u64) -> Outlook;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Turn {
    None,
    Logged { at: UpperTime },
    Committed,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Member {
    number: u64,
    actor: u32,
    sender: Address,
    index: u16,
    next: Option<ShardId>,
    cost: Span,
    is_stop: bool,
    is_committed: bool,
    turn: Turn,
    /// It has had a turn in some round.
    has_run: bool,
    regard: Regard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// Its offer is still to be made.
    Queued,
    Offered,
    Booked,
    Granted,
    Recalled {
        since: UpperTime,
    },
    /// It has been told to go, or with `is_inherited` an earlier leader was.
    Begun {
        since: UpperTime,
        is_inherited: bool,
    },
    /// It only waits for the abort.
    Unbooked,
}

/// A group's members in this shard.
#[derive(Clone, Debug, Hash)]
struct Part {
    group: GroupId,
    membership: GroupMembership,
    members: VecDeque<Member>,
    priority: Priority,
    layer: Layer,
    sent: Moment,
    /// When the window began, as nearly as is known, and by how much that may be out.
    origin: UpperTime,
    doubt: Span,
    opens: LowerTime,
    expires: UpperTime,
    is_promised: bool,
    /// The group may have been accepted.
    was_booked: bool,
    /// An earlier leader logged one of its members.
    is_inherited: bool,
    /// Its last booking promised nothing.
    is_best_effort: bool,

    round: u32,
    attempt: Attempt,
    stage: Stage,
    /// Of this round's turns.
    eras: Eras,
    booking: Option<Booking>,
    booked_at: UpperTime,
    /// Of its last booking that the coordinator has heard of.
    rank: Option<Span>,
    /// The coordinator may have been told of the booking.
    is_firm: bool,
    /// Its offer is also a grant, for a hold of this length with this spare.
    unbooked_grant: Option<(Span, Span)>,
    /// One that the coordinator has asked for, and that has not been looked at.
    proposed: Option<Booking>,
    /// In an ordered group, the members up to this one may run in this attempt.
    cleared: (Attempt, u16),
    /// After a new round other work gets the actors first, and a worker may have no time before then.
    not_before: UpperTime,
    is_blocked: bool,
    /// It has asked for its members to be committed at once.
    has_hurried: bool,
    /// As its actors' calendars have it.
    claim: GroupClaim,

    serial: u32,
    /// The coordinator has not been told how things stand.
    has_news: bool,
    said_at: UpperTime,
    /// An accepted message waits for its verdict.
    is_pressing: bool,
    /// A program waits for its outcome.
    is_urged: bool,
    repeat_at: UpperTime,
    repeats: u32,
    gave_way_at: UpperTime,
    /// In the coordinator's shard: since when a client's group has been accepted, and when the client is next told.
    accepts_at: Option<(UpperTime, UpperTime)>,
    alarm: Alarm,
    /// If it is [large], it is not reviewed before then.
    rests_until: UpperTime,
    /// A verdict has reached only some of its members.
    is_following: bool,
    /// One of them has ended without ever having had a turn.
    is_void: bool,
}

#[derive(Clone, Debug, Hash)]
pub struct Participant {
    shard: ShardId,
    term: Term,
    parts: BTreeMap<GroupId, Part>,
    calendars: BTreeMap<u32, Calendar>,
    pace: Pace,
    /// Until then no hold is slow, since a group has come whose window one would fill.
    hurried_until: UpperTime,
    /// Groups to bring up to date, and actors whose calendars have changed.
    stale: BTreeSet<GroupId>,
    stirred: BTreeSet<u32>,
    /// Groups that wait for the rest of the shard, which does not say when it has changed.
    blocked: BTreeSet<GroupId>,
    /// Wide groups whose commit waits for a narrow one that has gone ahead, with their rounds and verdicts.
    deferred: BTreeMap<GroupId, (u32, Verdict)>,
    /// The groups that are or were [large] here, and those of them that a verdict has yet to reach whole.
    large: BTreeSet<GroupId>,
    following: BTreeMap<GroupId, (u32, Verdict)>,
    alarms: Alarms,
    actions: VecDeque<Action>,
    /// Of large groups. They only hurry members, or move their bookings.
    put_off: VecDeque<(GroupId, Action)>,
}

/// One group, while the participant brings it up to date.
struct Reviewing<'a, S> {
    part: &'a mut Part,
    me: (ShardId, Term),
    calendars: &'a BTreeMap<u32, Calendar>,
    actions: &'a mut VecDeque<Action>,
    put_off: &'a mut VecDeque<(GroupId, Action)>,
    speeds: Speeds,
    may_dawdle: bool,
    around: &'a S,
    at: &'a Present,
    alarm: Alarm,
}

impl Participant {
    pub fn new(shard: ShardId, term: Term) -> Self {
        let (parts, calendars, pace, stale, stirred, blocked, alarms, actions) = Default::default();
        Self {
            shard,
            term,
            parts,
            calendars,
            pace,
            hurried_until: UpperTime::LONG_AGO,
            stale,
            stirred,
            blocked,
            deferred: BTreeMap::new(),
            large: BTreeSet::new(),
            following: BTreeMap::new(),
            alarms,
            actions,
            put_off: VecDeque::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.parts.is_empty() && !self.is_stale() && !self.is_behind()
    }

    pub(crate) fn len(&self) -> usize {
        self.parts.len()
    }

    pub(crate) fn deadlines(&self) -> impl Iterator<Item = UpperTime> {
        self.parts.values().map(|part| part.expires)
    }

    /// A program waits for this group, so its steps do not wait for ticks.
    pub(crate) fn urge(&mut self, group: GroupId) {
        self.parts.get_mut(&group).into_iter().for_each(|part| part.is_urged = true);
    }

    pub fn join(&mut self, new: Joiner, at: &Present) {
        if new.expires - new.sent.upper - (new.opens - new.sent.lower).max(Span::ZERO)
            < at.tick * NARROW_TICKS
        {
            self.hurried_until = at.now.upper + HURRIED_FOR;
        }
        let part = self.parts.entry(new.group).or_insert_with(|| Part::new(&new, at.now));
        // Nobody is told that an actor's group is accepted, so its booking need not outlast this leader.
        let is_committed = new.is_promised || matches!(new.group.from, Address::Actor(_));
        let (Joiner { number, actor, sender, cost, .. }, GroupMembership { index, next, .. }) =
            (new, new.membership);
        let stands_for_worker = cost > DEAR && !part.members.iter().any(Member::is_dear);
        part.members.push_back(Member {
            number,
            actor,
            sender,
            index,
            next,
            cost,
            is_stop: new.is_stop,
            is_committed,
            turn: Turn::None,
            has_run: new.is_inherited,
            regard: Regard::Unknown,
        });
        if part.is_large() {
            self.large.insert(new.group);
            part.rests_until = at.now.upper + ARRIVALS_PAUSE;
        }
        (part.opens, part.expires) = (part.opens.max(new.opens), part.expires.min(new.expires));
        (part.priority, part.has_news) = (part.priority.min(new.priority), true);
        part.is_promised |= new.is_promised;
        part.is_inherited |= new.is_inherited;
        part.was_booked |= new.is_promised || new.is_inherited;
        if !matches!(part.stage, Stage::Begun { .. } | Stage::Unbooked) {
            (part.stage, part.booking, part.proposed) = (Stage::Queued, None, None);
            part.layer = part.layer.with(new.layer);
        }
        let places = [(actor, Some(sender))].into_iter().chain(stands_for_worker.then_some((WORKER, None)));
        for (actor, sender) in places.filter(|_| part.stage != Stage::Unbooked) {
            let calendar = self.calendars.entry(actor).or_default();
            calendar.insert(new.group, number, sender, (part.priority, part.expires), at.now.upper);
            calendar.set(number, part.claim);
            self.stirred.insert(actor);
        }
        part.drop_claim_if_queued(&mut self.calendars, &mut self.stirred);
        if !is_committed {
            self.actions.push_back(Action::AfterCommit(Committed::Fact(
                new.group,
                Fact::Admitted { member: number },
            )));
        }
        self.stale.insert(new.group);
        self.note_change(actor);
    }

    /// Whether this member's end would be the shard's first proof that its group can never commit.
    pub(crate) fn take_void(&mut self, group: GroupId, number: u64) -> bool {
        let Some(part) = self.parts.get_mut(&group).filter(|it| !it.is_void) else { return false };
        part.is_void = part.position(number).is_some_and(|at| !part.members[at].has_run);
        part.is_void
    }

    pub(crate) fn knows(&self, group: GroupId) -> bool {
        self.parts.contains_key(&group)
    }

    /// A member has ended with this status.
    pub fn leave(&mut self, group: GroupId, number: u64, status: &Status, at: &Present) {
        let Some(part) = self.parts.get_mut(&group) else { return };
        let Some(gone) = part.position(number) else { return };
        if let Status::Missed(why) | Status::Refused(why) = status
            && !matches!(**why, Reason::GroupAborted { .. })
        {
            let member = ActorId { shard: self.shard, slot: part.members[gone].actor };
            let refused = !part.was_booked && !matches!(**why, Reason::HandlerFailed(_));
            let no = Ballot::No { member, why: (**why).clone(), refused };
            let said = part.vote((self.shard, self.term), no, Post::of(at.is_strained), false);
            // Its sender was promised more, and should hear why even if the coordinator's leader is changing.
            let again = part.was_booked.then(|| Committed::Say(Said { post: Post::ToAll, ..said.clone() }));
            self.actions.extend([Action::Say(said)].into_iter().chain(again.map(Action::AfterCommit)));
        }
        let stood_for_worker =
            part.members[gone].is_dear() && !part.members.range(..gone).any(Member::is_dear);
        for actor in [part.members[gone].actor].into_iter().chain(stood_for_worker.then_some(WORKER)) {
            self.calendars.entry(actor).or_default().remove(number);
            self.stirred.insert(actor);
        }
        part.members.remove(gone);
        if stood_for_worker
            && part.stage != Stage::Unbooked
            && let Some(next) = part.members.iter().find(|it| it.is_dear())
        {
            let calendar = self.calendars.entry(WORKER).or_default();
            calendar.insert(group, next.number, None, (part.priority, part.expires), at.now.upper);
            calendar.set(next.number, part.claim);
        }
        if part.members.is_empty() {
            self.alarms.replace(group, &mut part.alarm, Alarm::NONE);
            self.parts.remove(&group);
            self.large.remove(&group);
        }
    }

    /// A member was refused as it came. If this word is lost, the group is refused when its time is up.
    pub fn refuse(&mut self, refused: Joiner, why: Reason, at: &Present) {
        let no =
            Ballot::No { member: ActorId { shard: self.shard, slot: refused.actor }, why, refused: true };
        let said =
            Part::new(&refused, at.now).vote((self.shard, self.term), no, Post::of(at.is_strained), false);
        self.actions.push_back(Action::Say(said));
    }

    pub fn round(&self, group: GroupId) -> Option<u32> {
        self.parts.get(&group).map(|part| part.round)
    }

    /// The round in which this member may run now. Otherwise [`Action::Run`] will say when.
    pub fn clearance(&self, group: GroupId, number: u64) -> Option<u32> {
        let part = self.parts.get(&group)?;
        part.is_cleared(&part.members[part.position(number)?]).then_some(part.round)
    }

    /// Whether its members may go ahead of wide groups' provisional turns.
    pub fn may_pass(&self, group: GroupId) -> bool {
        self.parts.get(&group).is_some_and(|part| part.layer == Layer::Upper)
    }

    /// A shard's new leader has heard no votes.
    pub fn reroute(&mut self, shard: ShardId) {
        for (&group, part) in self.parts.iter_mut().filter(|(_, part)| part.membership.coordinator == shard) {
            part.has_news = true;
            self.stale.insert(group);
        }
    }

    /// The actor has a new message, or a member of it may have been let go or held.
    pub fn stir(&mut self, actor: u32) {
        if self.has_groups(actor) {
            self.stirred.insert(actor);
            self.note_change(actor);
        }
    }

    pub fn has_groups(&self, actor: u32) -> bool {
        !self.parts.is_empty() && self.calendars.get(&actor).is_some_and(|calendar| calendar.len() > 0)
    }

    /// Whether a member of this actor has been told to go.
    pub(crate) fn is_held(&self, actor: u32) -> bool {
        self.calendars.get(&actor).is_some_and(Calendar::has_begun)
    }

    /// Whether a member of this actor, other than this one, has been told to go.
    pub(crate) fn has_begun_another(&self, actor: u32, member: u64) -> bool {
        self.calendars.get(&actor).is_some_and(|calendar| calendar.has_begun_another(member))
    }

    /// How much of its window an actor's holds may take from a message. `None` if one is overdue, so nobody can say.
    pub fn delay(&self, actor: u32, promise: &Promise, at: &Present) -> Option<Span> {
        let calendar = self.calendars.get(&actor);
        calendar.map_or(Some(Span::ZERO), |calendar| calendar.delay(promise, None, at.now.upper, at.tick))
    }

    /// If a turn of this cost would now make a group late, when that group should be over.
    pub fn in_the_way(&self, actor: u32, cost: Span, now: UpperTime) -> Option<UpperTime> {
        let calendar = self.calendars.get(&actor).filter(|_| cost > CHEAP)?;
        calendar.in_the_way(now + cost - CHEAP).filter(|&over| now < over)
    }

    /// Likewise for a long turn, and the groups that have booked its worker for one of these members.
    pub(crate) fn in_the_way_on_worker(
        &self,
        is_meant: impl Fn(u64) -> bool,
        cost: Span,
        now: UpperTime,
    ) -> Option<UpperTime> {
        let booked = self.calendars.get(&WORKER)?.booked_before(now + cost - CHEAP);
        let is_met =
            |(group, _): &(GroupId, _)| self.parts[group].members.iter().any(|it| is_meant(it.number));
        booked.filter(is_met).map(|(_, over)| over).filter(|&over| now < over).min()
    }

    /// The first deadline of the accepted groups that would miss if this actor were kept from them until `ends`.
    ///
    /// A new group is accepted only if it can bear its actors' long timers once. So those that cannot have been delayed
    /// already, or were there before the timer, and they do not keep coming.
    pub(crate) fn would_miss(&self, actor: u32, now: UpperTime, ends: UpperTime) -> Option<UpperTime> {
        let cannot_bear = |part: &&Part| {
            let GroupClaim { start, length, spare, .. } = part.claim;
            let needs = match part.booking {
                Some(_) if now <= start + spare => length,
                _ => (length + spare * 2).max(REBOOKED_IN),
            };
            part.was_booked && now < part.expires && part.expires < ends + needs && !part.has_voted()
        };
        let parts = self.calendars.get(&actor)?.members().map(|(group, _)| &self.parts[&group]);
        parts.filter(cannot_bear).map(|part| part.expires).min()
    }

    /// If one of these members may be told to go at any moment, or has been and has not run, when to look again.
    pub(crate) fn expected_until(&self, is_meant: impl Fn(u64) -> bool, now: UpperTime) -> Option<UpperTime> {
        let is_expected = |part: &&Part| {
            matches!(part.stage, Stage::Granted | Stage::Recalled { .. } | Stage::Begun { .. })
                && part.members.iter().any(|it| it.turn == Turn::None && is_meant(it.number))
        };
        self.parts.values().filter(is_expected).map(|part| now + part.claim.length + part.claim.spare).min()
    }

    /// Of one sender's members for an actor.
    pub(crate) fn last_deadline(&self, actor: u32, sender: Address) -> UpperTime {
        self.calendars.get(&actor).and_then(|it| it.last_deadline(sender)).unwrap_or(UpperTime::LONG_AGO)
    }

    /// Brings every group up to date that has news, or whose time has come.
    pub fn advance(&mut self, around: &impl Surroundings, at: &Present) {
        self.stale.append(&mut self.blocked);
        loop {
            if let Some(group) = self.stale.pop_first().or_else(|| self.alarms.ringing(at.now.upper)) {
                self.review(group, around, at);
            } else if !self.stirred.is_empty() {
                // All at once, since a review goes through all of a group's members.
                let calendars =
                    std::mem::take(&mut self.stirred).into_iter().filter_map(|it| self.calendars.get(&it));
                self.stale.extend(calendars.flat_map(|it| it.concerned(at.now.upper)));
            } else {
                return;
            }
        }
    }

    pub fn is_stale(&self) -> bool {
        !self.stale.is_empty() || !self.stirred.is_empty() || !self.actions.is_empty()
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The next time that is worth a wake-up, or with `is_patient` the next that is not.
    pub fn next_alarm(&self, is_patient: bool) -> UpperTime {
        self.alarms.next(is_patient)
    }

    pub(crate) fn tidy(&mut self, now: UpperTime) {
        self.calendars.retain(|_, calendar| !calendar.is_unused(now));
    }

    /// `has_turn` says whether the log has a provisional turn of a member.
    pub fn check_invariants(&self, has_turn: impl Fn(u64) -> bool) {
        let mut places = 0;
        for (&group, part) in &self.parts {
            assert!(self.alarms.has(group, part.alarm), "{part:?}");
            for member in &part.members {
                assert_eq!(member.turn != Turn::None, has_turn(member.number), "{part:?}");
                assert!(member.turn == Turn::None || matches!(part.stage, Stage::Begun { .. }), "{part:?}");
            }
            for (actor, member, _) in part.places().filter(|_| part.stage != Stage::Unbooked) {
                assert_eq!(self.calendars[&actor].claim(member), Some(part.claim), "{part:?}");
                places += 1;
            }
        }
        assert_eq!(
            self.calendars.values().map(Calendar::len).sum::<usize>(),
            places,
            "a calendar keeps a member"
        );
        self.calendars.values().for_each(Calendar::check_invariants);
    }

    fn review(&mut self, group: GroupId, around: &impl Surroundings, at: &Present) {
        if !self.large.is_empty() && !self.prepare_review(group, around, at) {
            return;
        }
        let Some(part) = self.parts.get_mut(&group) else { return };
        if part.is_following {
            return self.alarms.replace(group, &mut part.alarm, Alarm::NONE);
        }
        let speeds = self.pace.speeds(at, &part.membership, around.round_trip(part.membership.coordinator));
        let (me, calendars, actions) = ((self.shard, self.term), &self.calendars, &mut self.actions);
        let mut reviewing = Reviewing {
            part,
            me,
            calendars,
            actions,
            put_off: &mut self.put_off,
            speeds,
            may_dawdle: self.hurried_until < at.now.upper,
            around,
            at,
            alarm: Alarm::NONE,
        };
        let claim = reviewing.review();
        let alarm = reviewing.alarm;
        self.alarms.replace(group, &mut part.alarm, alarm);
        // Its workers may be promised to others before it is told to go.
        let is_early = part.stage == Stage::Granted
            && at.now.upper < claim.start
            && part.members.iter().any(Member::is_dear);
        if part.is_blocked || is_early {
            self.blocked.insert(group);
        }
        if part.claim != claim {
            part.set_claim(claim, &mut self.calendars, &mut self.stirred);
            // It may now be first.
            self.stale.insert(group);
        }
    }
}

impl Member {
    fn is_dear(&self) -> bool {
        self.cost > DEAR
    }
}

impl Part {
    fn new(first: &Joiner, now: Moment) -> Self {
        let doubt = now.since(first.sent).width().max(Span::ZERO) / 2;
        Self {
            group: first.group,
            membership: first.membership,
            members: VecDeque::new(),
            priority: first.priority,
            layer: first.layer,
            sent: first.sent,
            origin: first.sent.upper + doubt,
            doubt,
            opens: first.opens,
            expires: first.expires,
            is_promised: false,
            was_booked: false,
            is_inherited: false,
            is_best_effort: false,
            round: 0,
            attempt: Attempt::default(),
            stage: Stage::Queued,
            eras: Eras::default(),
            booking: None,
            booked_at: UpperTime::LONG_AGO,
            rank: None,
            is_firm: false,
            unbooked_grant: None,
            proposed: None,
            cleared: Default::default(),
            not_before: UpperTime::LONG_AGO,
            is_blocked: false,
            has_hurried: false,
            claim: GroupClaim { layer: first.layer, ..GroupClaim::NEW },
            serial: 0,
            has_news: false,
            said_at: UpperTime::LONG_AGO,
            is_pressing: false,
            is_urged: false,
            repeat_at: UpperTime::NEVER,
            repeats: 0,
            gave_way_at: UpperTime::LONG_AGO,
            accepts_at: None,
            alarm: Alarm::NONE,
            rests_until: UpperTime::LONG_AGO,
            is_following: false,
            is_void: false,
        }
    }

    /// Its entries in calendars: the actor, the member, and the sender whose order binds it there.
    fn places(&self) -> impl Iterator<Item = (u32, u64, Option<Address>)> {
        let dear = self.members.iter().filter(|it| it.is_dear()).map(|it| (WORKER, it.number, None));
        self.members.iter().map(|it| (it.actor, it.number, Some(it.sender))).chain(dear.take(1))
    }

    /// Members are in order of arrival, unless they were gathered.
    fn position(&self, number: u64) -> Option<usize> {
        let found = self.members.binary_search_by_key(&number, |it| it.number).ok();
        found.or_else(|| self.members.iter().position(|it| it.number == number))
    }

    fn set_claim(
        &mut self,
        claim: GroupClaim,
        calendars: &mut BTreeMap<u32, Calendar>,
        stirred: &mut BTreeSet<u32>,
    ) {
        self.claim = claim;
        for (actor, member, _) in self.places() {
            calendars.entry(actor).or_default().set(member, claim);
        }
        stirred.extend(self.reviewed_places().map(|(actor, ..)| actor));
    }

    fn drop_claim_if_queued(&mut self, calendars: &mut BTreeMap<u32, Calendar>, stirred: &mut BTreeSet<u32>) {
        let none = GroupClaim { layer: self.layer, ..GroupClaim::NEW };
        if self.stage == Stage::Queued && self.claim != none {
            self.set_claim(none, calendars, stirred);
        }
    }

    /// The coordinator knows of this booking. Only what it has not accepted becomes best-effort, but a new leader may
    /// be hearing of an older attempt than its predecessor has.
    fn note_booked(&mut self, booking: &Booking) {
        self.is_best_effort = booking.is_best_effort;
        self.was_booked = !booking.is_best_effort || self.is_promised || self.is_inherited;
    }

    fn work(&self) -> Span {
        self.members.iter().fold(Span::ZERO, |sum, it| sum + it.cost)
    }

    /// Of the members that have no turn yet.
    fn work_left(&self) -> Span {
        self.members.iter().filter(|it| it.turn == Turn::None).fold(Span::ZERO, |sum, it| sum + it.cost)
    }

    fn is_slow(&self) -> bool {
        self.booking.is_some_and(|it| it.is_slow)
    }

    fn has_voted(&self) -> bool {
        // They mostly run in order, so the last soon says no.
        self.members.iter().rev().all(|it| it.turn == Turn::Committed)
    }

    fn is_cleared(&self, member: &Member) -> bool {
        matches!(self.stage, Stage::Begun { is_inherited: false, .. })
            && member.turn == Turn::None
            && !self.is_following
            && (!self.membership.ordered || self.cleared.0 == self.attempt && member.index <= self.cleared.1)
    }

    fn cleared_members(&self) -> impl Iterator<Item = u64> {
        self.members.iter().filter(|it| self.is_cleared(it)).map(|it| it.number)
    }

    fn claim_as(&self, standing: Readiness) -> GroupClaim {
        let Some(Booking {
            start, rank, length, spare, standoff, is_slow, is_squeezed, is_best_effort, ..
        }) = self.booking
        else {
            let (length, spare) = self.unbooked_grant.unwrap_or_default();
            return GroupClaim { standing, layer: self.layer, length, spare, ..GroupClaim::NEW };
        };
        GroupClaim {
            standing,
            layer: self.layer,
            start: self.origin + start,
            rank: self.origin + rank,
            length,
            spare,
            standoff,
            is_slow,
            is_squeezed,
            is_best_effort,
            is_firm: self.is_firm,
            booked_at: self.booked_at,
        }
    }

    fn vote(&self, (shard, term): (ShardId, Term), ballot: Ballot, post: Post, patient: bool) -> Said {
        let GroupMembership { size, ordered, deadline, coordinator, .. } = self.membership;
        let (&Self { group, round, attempt, sent, .. }, count) = (self, self.members.len() as u16);
        let said = (term, self.serial);
        let vote = Vote {
            group,
            shard,
            said,
            round,
            attempt,
            size,
            count,
            stops: self.members.iter().filter(|it| it.is_stop).count() as u16,
            ordered,
            patient,
            sent,
            deadline,
            ballot,
        };
        Said { to: coordinator, word: Word::Vote(vote), post }
    }
}
