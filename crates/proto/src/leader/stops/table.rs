//! Writes each actor's [table of stops](crate::state::StopTable): a row for every stop, and its end with a resume.
//!
//! # Why it is safe
//!
//! A row ends only with a later resume that [may end it](Resume::may_end). Every resume runs its handler, which may clear
//! the latch and command the machine. So a resume that leaves a row moves nothing, and opens no rule that the row has
//! closed. Once it has passed a row over, only a stop's commands leave the actor until that row ends.
//!
//! A resume shares its batch with no other safety turn of its actor, so the table that it reads has every stop that has
//! run. One that was decided before a stop's turn mostly [has no turn](crate::leader::rules), and otherwise leaves its row.

use std::sync::Arc;

use super::{gone::was_gone, late, news};
use crate::leader::sets::{is_granted, is_in, lists};
use crate::{
    Address, Kind, Moment, Part, Priority, Reason, SetId, Span, UpperTime,
    history::RESUME,
    leader::{
        context::{Context, View},
        rules,
        schedule::{Item, Work},
    },
    rules::{BY_SENDER, Decided, Mark, READ_AT_ONCE_MAX, Reopening, Rules, digest},
    sets::{KeptStop, MemberStops, Stop, Stopper},
    state::{
        Alarm, AlarmSort, Holders, KeptResume, Op, Paired, Progress, Raisings, ResumeTurn, RowDate,
        RulebookChange, Scope, SetChange, StopChange, StopRow, Via,
    },
    stream::Message,
    wire::{gateway::TripWord, line::DEFAULT_STOP_SENDER},
};

/// The name under which barred commands are refused. A rule's name has a slash, so it is never this.
const HOLDERS: &str = "holders";
/// A stop's time can seem this much later once other shards have passed it on.
const BLUR: Span = Span::millis(20);

pub(in crate::leader) fn holders(view: View<'_>) -> Holders<'_> {
    Holders { shard: view.shard, state: view.state, rules: view.host.rules, program: &**view.host.program }
}

pub(super) fn change(change: StopChange) -> Op {
    Op::Set(SetChange::Stops(Box::new(change)))
}

pub(super) fn wall_time(view: View) -> crate::history::WallTime {
    view.host.observer.wall_time(view.host.net.now())
}

pub(in crate::leader) fn unknown_stop(view: View, kind: Kind) -> KeptStop {
    KeptStop::new(kind, Stopper::Nobody, Default::default(), wall_time(view))
}

/// Adds the changes for a turn that has run, if it is a stop or a resume. False for a resume after which the actor may
/// be under a set's stop that no row names.
pub(in crate::leader) fn note_turn(view: View, item: &mut Item, ops: &mut Vec<Op>) -> bool {
    let (slot, rules) = (item.slot, view.host.rules);
    let Some((kind, (started, ended))) = kind_of(view, item).zip(item.ran) else { return true };
    if let Some(resumes) = holders(view).resumes_of(slot, kind) {
        let Some((stop, set)) = message_of(view, item, &resumes) else { return true };
        let is_replay = alarm_of(view, item).is_some_and(Alarm::is_replay);
        let sets = match set {
            None if stop.from == Stopper::Nobody => sets_of_default_stop(view, slot, &stop),
            set => Vec::from_iter(set),
        };
        if late::default_of(view, slot, kind, None).is_some() {
            ops.push(late::note_turn(view, item, (set, &stop), ended));
        }
        let own = sets.is_empty().then_some(None);
        for set in sets.into_iter().map(Some).chain(own) {
            let mut row = new_row(view, (slot, set), &stop, resumes[0]);
            // One that is entering is given a stop again only once no resume can pass it by.
            row.speaks_for_set |= is_replay && set.is_some_and(|it| news::is_entering(view, slot, it));
            (row.progress, row.date.ran) = (Progress::Latched, ended);
            ops.push(change(StopChange::Add(slot, row)));
        }
        return true;
    }
    let is_remembered = rules.trips().is_resume(view.actor(slot), kind)
        || rules.trips().spawned_pairs(view.actor(slot)).any(|it| it.1 == kind);
    let rows = view.state.stop_rows(slot);
    let concerns_rows = || {
        rows.iter().any(|it| belongs(view, slot, it, kind))
            || !rows.is_empty() && holders(view).ends_any_stop(slot, kind)
    };
    if item.opening.as_ref().is_some_and(|it| it.stale.is_some()) || !is_remembered && !concerns_rows() {
        return true;
    }
    let Some((mut message, set)) = message_of(view, item, &[kind]) else { return true };
    let opened = holders(view).opening_marks(slot, &message);
    if !rules.has_holders(kind) && message.payload.len() > TripWord::FIELDS_BYTES_MAX {
        message.payload = Default::default();
    }
    let decision = rules::decided(view, item);
    let decided = decision.earliest.min(started.upper);
    let is_for_own_stops = is_beyond_its_key(view, item, set);
    let kept = KeptResume { message, set, decided, is_for_own_stops, ended: Vec::new(), joined: Vec::new() };
    let (mut turn, reopening, has_overflow) =
        Resume { view, slot, kept: &kept, opened }.run(&decision, started);
    if is_remembered {
        let of_sets = view.state.stop_rows(slot).iter().filter(|it| it.scope.set().is_some());
        let ended =
            of_sets.filter(|it| turn.ended.contains(&(it.id, it.date))).map(|it| (it.id, it.date.ran));
        turn.resume = Some(KeptResume { ended: ended.collect(), ..kept });
    }
    ops.push(change(StopChange::Resume(slot, turn)));
    item.reopening = reopening.map(Box::new);
    !is_for_own_stops && !has_overflow
}

/// It stands for the stop of each set that the actor is noted to be under, unless it has another set's fields.
fn sets_of_default_stop(view: View, slot: u32, stop: &KeptStop) -> Vec<SetId> {
    let (trips, actor) = (view.host.rules.trips(), view.actor(slot));
    let is_declared =
        trips.of(actor).any(|it| it.stop == stop.kind && it.has_default && it.default == stop.payload);
    let is_its_own = |&set: &SetId| {
        trips.in_set((actor, None), stop.kind, |it| it == set).is_some_and(|it| it.default == stop.payload)
    };
    news::stopped_in(view, slot, stop.kind)
        .into_iter()
        .filter(|set| !is_declared || is_its_own(set))
        .collect()
}

/// The row of a stop that has yet to have its turn.
pub(super) fn new_row(
    view: View,
    (slot, set): (u32, Option<SetId>),
    stop: &KeptStop,
    resume: Kind,
) -> StopRow {
    let scope =
        set.map_or(if stop.from == Stopper::Nobody { Scope::Unknown } else { Scope::Actor }, Scope::Set);
    let marks = holders(view).pairing_marks(slot, stop);
    let paired = |it: &Mark| if it.is_whole { Paired::Wholly } else { Paired::ByKey };
    let mut fields = holders(view).paired_fields(slot, stop);
    fields.retain(|it| it.0 != BY_SENDER);
    // An actor's own stop must not take the place of its alarm's, which others may end.
    let sender = (stop.from.address(), stop.from.locks_out(), matches!(stop.from, Stopper::Alarm(_)));
    StopRow {
        id: digest(&(stop.kind, scope, sender, fields)),
        stop: stop.clone(),
        scope,
        paired: marks.iter().filter(|it| it.binds).map(paired).max().unwrap_or(Paired::No),
        resume,
        speaks_for_set: set.is_some_and(|it| is_in(view, slot, it) || lists::is_fixed(view, it)),
        is_overflow: false,
        progress: Progress::Inherited,
        date: RowDate { ran: view.now, late: None },
    }
}

/// Gives each of a holder's stops a row of its own, where an edit has begun to pair them by a field. Call it before a
/// new leader's first turn.
pub(in crate::leader) fn follow_edits(cx: &mut Context) {
    let view = cx.view();
    let slots = view.state.stopped_actors().filter(|_| view.host.rules.has_any_holders());
    let rows = slots.flat_map(|slot| view.state.stop_rows(slot).iter().map(move |row| (slot, row)));
    let split = rows.filter(|(_, row)| !row.stop.earlier.is_empty()).filter_map(|(slot, row)| {
        let copy = |stop: KeptStop| {
            let new = new_row(view, (slot, row.scope.set()), &stop, row.resume);
            StopRow { id: new.id, stop, ..*row }
        };
        let mut copies = Vec::from_iter(row.stop.copies().map(copy));
        let has_fields = holders(view).paired_fields(slot, &row.stop).iter().any(|it| it.0 != BY_SENDER);
        if !has_fields || copies.iter().all(|it| it.id == row.id) {
            return None;
        }
        copies.extend(row.stop.earlier.is_cut.then(|| row.as_overflow()));
        Some(change(StopChange::Replace(slot, row.id, copies)))
    });
    Vec::from_iter(split).into_iter().for_each(|op| cx.log.record(op));
}

/// Whether this kind is a resume of the row's stop.
fn belongs(view: View, slot: u32, row: &StopRow, kind: Kind) -> bool {
    let (rules, actor) = (view.host.rules, view.actor(slot));
    row.resume == kind
        || holders(view).resumes_of(slot, row.stop.kind).map_or_else(
            // An edit has made it no stop, and may have dropped its resume.
            || rules.trips().is_resume(actor, kind) || kind == RESUME,
            |all| all.contains(&kind),
        )
}

/// A resume at one actor.
struct Resume<'a> {
    view: View<'a>,
    slot: u32,
    kept: &'a KeptResume,
    opened: Vec<Mark>,
}

impl Resume<'_> {
    /// Whether it has the right to end this row, whichever came first.
    fn may_end(&self, row: &StopRow) -> bool {
        let (&Self { view, slot, .. }, KeptResume { message, set, decided, .. }) = (self, self.kept);
        let (holder, sender) = (&row.stop.from, &message.from);
        let is_own = holder.key_name().is_some() && holder.key_name() == sender.key_name();
        if !belongs(view, slot, row, message.kind) || self.kept.is_for_own_stops && !is_own {
            return false;
        }
        let marks = holders(view).pairing(slot, row);
        let is_resume = holders(view).is_resume(slot, message.kind);
        if is_resume && is_lock_out(row, &marks) && !is_own && !sender.overrides_lock_outs() {
            return false;
        } else if marks.is_empty() {
            let sets = row.scope.set().zip(*set).filter(|_| *holder != Stopper::Nobody);
            return sets.is_none_or(|sets| {
                !view.host.rules.trips().tell_apart(view.actor(slot), row.stop.kind, sets)
            });
        }
        let is_alarm = matches!(holder, Stopper::Alarm(_));
        let fits_scope = match row.scope {
            Scope::Set(own) => set.is_none_or(|it| it == own),
            Scope::Actor => set.is_none() || is_alarm,
            Scope::Unknown => true,
        };
        let stands_in =
            is_alarm || matches!(sender, Stopper::OperatorKey(_)) && was_gone(view, holder, *decided);
        let is_opened = |mark: &Mark| {
            self.opened
                .iter()
                .any(|it| it.is_same(mark) || stands_in && mark.is_by_sender && it.shares_cell(mark))
        };
        let mut own = marks.iter().filter(|it| view.host.rules.can_open(message.kind, it)).peekable();
        fits_scope && own.peek().is_some() && own.all(is_opened)
    }

    /// What its turn does to the table and to the rules, and whether it leaves stops that have no rows of their own.
    fn run(&self, decision: &Decided, started: Moment) -> (ResumeTurn, Option<Reopening>, bool) {
        let (&Self { view, slot, .. }, kind) = (self, self.kept.message.kind);
        let is_later = |row: &StopRow| {
            row.date.ran.upper <= started.upper
                && row.date.late.is_none_or(|it| is_after(view, self.kept.decided, it))
                && self.knew_of(row, decision)
        };
        let rows = view.state.stop_rows(slot).iter();
        let (mut ended, mut left): (Vec<_>, Vec<_>) = rows.partition(|it| self.may_end(it) && is_later(it));
        let is_last = left.iter().all(|it| !belongs(view, slot, it, kind));
        left.extend(ended.extract_if(.., |it| it.is_overflow && (!is_last || self.leaves_holder(it))));
        // Another kind's resume is not meant to clear the latch, so only a holder's stop does not trust it there.
        let has_holder = |row: &StopRow| {
            let sender = &self.kept.message.from;
            row.stop.from.locks_out()
                && row.stop.from.key_name() != sender.key_name()
                && !sender.overrides_lock_outs()
                || !holders(view).pairing(slot, row).is_empty()
        };
        // A message that only closes a rule holds no more than that rule does, until its own resume has run.
        let is_stop = |row: &StopRow| !view.host.rules.is_implied_stop(row.stop.kind);
        // A new member gets no turn for a stop that is no trip, so its latch cannot hold it.
        let is_unlatched =
            |row: &StopRow| row.progress == Progress::Inherited && !is_trip(view, slot, row.stop.kind);
        let is_passed_over = |row: &&&StopRow| {
            row.progress != Progress::PassedOver
                && (belongs(view, slot, row, kind) || is_stop(row) && (has_holder(row) || is_unlatched(row)))
        };
        let turn = ResumeTurn {
            ended: ended.iter().map(|it| (it.id, it.date)).collect(),
            passed_over: left.iter().filter(is_passed_over).map(|it| it.id).collect(),
            moves_nothing: left.iter().any(|it| is_stop(it) && !is_held_by_key(view, slot, it)),
            resume: None,
        };
        let has_overflow = left.iter().any(|it| it.is_overflow);
        (turn, self.reopening(&ended, &left), has_overflow)
    }

    /// Whether it was decided after the row's turn. A rule that it opens for that very holder has judged that already.
    fn knew_of(&self, row: &StopRow, decision: &Decided) -> bool {
        let Self { view, slot, ref opened, .. } = *self;
        let dates = view.state.stop_dates(slot).iter().filter(|it| it.kind == row.stop.kind);
        let closed = || holders(view).closing_marks(slot, &row.stop);
        dates.filter_map(|it| it.date.unknown_to(decision.pair)).all(|it| decision.follows(&it, view.now))
            || closed().iter().any(|mark| opened.iter().any(|it| it.is_same(mark)))
    }

    /// Whether an interlock still has a holder for which an overflow row may stand.
    fn leaves_holder(&self, row: &StopRow) -> bool {
        let closed = holders(self.view).whole_marks(self.slot, row.stop.kind);
        closed.iter().any(|mark| self.opened.iter().all(|it| !it.is_same(mark)))
    }

    fn reopening(&self, ended: &[&StopRow], left: &[&StopRow]) -> Option<Reopening> {
        let Self { view, slot, ref opened, .. } = *self;
        if opened.is_empty() {
            return None;
        }
        // The rules let any resume undo a default stop by themselves.
        let has_sender = |row: &&&StopRow| !matches!(row.stop.from, Stopper::Nobody | Stopper::Unknown);
        let closed = |row: &&StopRow| holders(view).closing_marks(slot, &row.stop);
        let is_kept = |row: &&&StopRow| belongs(view, slot, row, self.kept.message.kind);
        let kept = Vec::from_iter(left.iter().filter(has_sender).filter(is_kept).flat_map(closed));
        let is_foreign = |mark: &Mark| {
            opened.iter().any(|it| it.shares_cell(mark)) && opened.iter().all(|it| !it.is_same(mark))
        };
        let freed = Vec::from_iter(ended.iter().filter(has_sender).flat_map(closed).filter(is_foreign));
        (!kept.is_empty() || !freed.is_empty()).then_some(Reopening { kept, freed })
    }
}

/// Whether only its own key, an operator's or an actor may end this row, which has that pairing.
pub(super) fn is_lock_out(row: &StopRow, pairing: &[Mark]) -> bool {
    row.stop.from.locks_out() && pairing.iter().all(|it| !it.names_holder)
}

/// Whether what was decided then surely came after this moment.
fn is_after(view: View, decided: UpperTime, moment: Moment) -> bool {
    decided > view.now.upper - view.now.since(moment).least
}

/// Whether a key may send this resume to an actor that it does not name, since its own stop stands there. Only an
/// interlock that has left the file may still show that.
pub(in crate::leader) fn holds_stopped(
    view: View,
    in_force: &Rules,
    key: &Arc<str>,
    resume: &Message,
) -> bool {
    let (slot, is_own) = (resume.target, |row: &&StopRow| row.stop.from.key_name() == Some(key));
    let holds_place = || {
        let resume = KeptStop::new(resume.kind, Stopper::Key(key.clone()), resume.payload.clone(), 0);
        let opened = Holders { rules: in_force, ..holders(view) }.opening_marks(slot, &resume);
        opened.iter().any(|it| it.is_by_sender && it.is_closed(&view.state.cells))
    };
    view.state.stop_rows(slot).iter().filter(is_own).any(|row| belongs(view, slot, row, resume.kind))
        || resume.payload.len() <= READ_AT_ONCE_MAX && holds_place()
}

/// Whether only [that](holds_stopped) can have let this resume in. Its key's stop may have ended since.
fn is_beyond_its_key(view: View, item: &Item, broadcast: Option<SetId>) -> bool {
    let Some((Address::Client { client, .. }, message)) = item.work.seen() else { return false };
    let (to, actor_type) = (view.actor(item.slot), view.state.actor_type(item.slot));
    let is_in = |set| broadcast == Some(set) || is_granted(view, set, None, message);
    view.host.permit(client).is_some_and(|permit| !permit.reaches(to, actor_type, is_in))
}

fn kind_of(view: View, item: &Item) -> Option<Kind> {
    match item.work {
        Work::Timer { key, carried: None } => Some(view.state.timers.get(&(item.slot, key))?.kind),
        _ => Some(item.work.seen()?.1.kind),
    }
}

fn alarm_of<'a>(view: View<'a>, item: &Item) -> Option<&'a Alarm> {
    let key = match crate::leader::owed::stood_in_for(view.state, &item.work).or(item.debt())? {
        crate::leader::owed::Debt::Alarm { key } => key,
        _ => return None,
    };
    Some(&view.state.added.alarms.get(&key)?.alarm)
}

/// A turn's message, timer or alarm, and the set to which that was sent. It is a stop with these `resumes`, or is one.
pub(super) fn message_of(view: View, item: &Item, resumes: &[Kind]) -> Option<(KeptStop, Option<SetId>)> {
    let (slot, since) = (item.slot, wall_time(view));
    if let Some(Alarm { from, via, kind, payload, sort, .. }) = alarm_of(view, item) {
        let (from, since) = match sort {
            AlarmSort::Rule => (Stopper::Alarm(*from), since),
            AlarmSort::DefaultStop => (Stopper::Nobody, since),
            AlarmSort::Replay { from, since } => (from.clone(), *since),
        };
        return Some((KeptStop::new(*kind, from, payload.clone(), since), via.set()));
    }
    let (from, kind, payload) = match item.work {
        Work::Timer { key, carried: None } => {
            let timer = view.state.timers.get(&(slot, key))?;
            (Address::Actor(view.actor(slot)), timer.kind, &timer.payload)
        }
        _ => item.work.seen().map(|(from, it)| (view.state.true_sender(from), it.kind, &it.payload))?,
    };
    let from = match from {
        Address::Actor(actor) => Stopper::Actor(actor),
        Address::Client { sender: DEFAULT_STOP_SENDER, .. } => Stopper::Nobody,
        Address::Client { client, .. } => key_of(view, slot, client, resumes),
        Address::Endpoint(_) => Stopper::Unknown,
    };
    let set = item.message().and_then(|(id, _)| view.state.added.set_broadcasts.get(&id).copied());
    Some((KeptStop::new(kind, from, payload.clone(), since), set))
}

/// A leader may never have met the sender of a message that it inherited. Then that key locks others out, and is no
/// operator's.
fn key_of(view: View, slot: u32, client: crate::ClientId, resumes: &[Kind]) -> Stopper {
    let Some(permit) = view.host.permit(client) else {
        return view.state.added.rulebook.names.get(&client).cloned().map_or(Stopper::Unknown, Stopper::Key);
    };
    sender_with(view, slot, permit, resumes)
}

pub(super) fn sender_with(
    view: View,
    slot: u32,
    permit: &crate::permits::Permit,
    resumes: &[Kind],
) -> Stopper {
    let is_ordinary = |&kind: &Kind| {
        view.host.program.handler(view.state.actor_type(slot), kind).is_some_and(|it| it.part == Part::Body)
    };
    permit.stopper(
        resumes.iter().copied().filter(|it| permit.grant.priority == Priority::Safety || is_ordinary(it)),
    )
}

/// Why this actor may send no command but a stop's, behind these changes of its own.
#[inline]
pub(super) fn refusal(view: View, slot: u32, ops: &[Op]) -> Option<Reason> {
    (!view.state.stop_rows(slot).is_empty() && is_barred(view, slot, ops)).then(|| Reason::Constraint {
        rule: HOLDERS.into(),
        waited_for: "the resume of each stop that `tidegate stops` lists".into(),
    })
}

fn is_barred(view: View, slot: u32, ops: &[Op]) -> bool {
    let turns = || {
        ops.iter().filter_map(|op| match op {
            Op::Set(SetChange::Stops(it)) if let StopChange::Resume(_, turn) = &**it => Some(turn),
            _ => None,
        })
    };
    turns().any(|it| it.moves_nothing)
        || view.state.stop_rows(slot).iter().any(|row| {
            (row.progress == Progress::PassedOver || turns().any(|it| it.passed_over.contains(&row.id)))
                && turns().all(|it| !it.ended.contains(&(row.id, row.date)))
                && !is_held_by_key(view, slot, row)
        })
}

/// Whether a rule keeps back just the messages with this row's key, so that the machine may go on with the others.
fn is_held_by_key(view: View, slot: u32, row: &StopRow) -> bool {
    if row.paired != Paired::ByKey || row.is_overflow {
        return row.paired == Paired::ByKey;
    }
    let marks = holders(view).pairing(slot, row);
    let binding = || marks.iter().filter(|it| it.binds);
    binding().all(|it| !it.is_whole) && binding().any(|it| it.is_closed(&view.state.cells))
}

pub(in crate::leader) fn note_joiner(cx: &mut Context, slot: u32, set: SetId) {
    if cx.state().kept_resumes(slot).iter().any(|it| !it.joined.contains(&set)) {
        cx.log.record(change(StopChange::Join(slot, set)));
    }
}

pub(in crate::leader) fn note_leaver(cx: &mut Context, slot: u32, set: SetId) {
    if cx.state().stop_rows(slot).iter().any(|it| it.speaks_for(set)) {
        cx.log.record(change(StopChange::Leave(slot, set)));
    }
}

/// Takes an operator's word that a held machine may move, whatever stops its sets had when it was added.
pub(super) fn release_inherited(cx: &mut Context, slot: u32) {
    let rows = cx.state().stop_rows(slot).iter();
    let inherited =
        rows.filter(|it| it.progress == Progress::Inherited && !is_trip(cx.view(), slot, it.stop.kind));
    let ended = Vec::from_iter(inherited.map(|it| (it.id, it.date)));
    if !ended.is_empty() {
        cx.log.record(change(StopChange::Resume(slot, ResumeTurn { ended, ..ResumeTurn::default() })));
    }
}

pub(super) fn is_trip(view: View, slot: u32, kind: Kind) -> bool {
    view.host.rules.trips().is_tripped_by(view.actor(slot), kind)
}

/// Whether a default stop cannot stand for this row, since not every resume ends it.
pub(super) fn has_holder(view: View, slot: u32, row: &StopRow) -> bool {
    row.stop.from.locks_out() || !holders(view).pairing(slot, row).is_empty()
}

/// Names a row's kind and holder, at whichever actor.
pub(super) fn holder_of(view: View, slot: u32, row: &StopRow) -> u64 {
    let fields = holders(view).paired_fields(slot, &row.stop);
    let lock = is_lock_out(row, &holders(view).pairing(slot, row)).then(|| row.stop.from.address());
    // Any resume ends an alarm's stop, so it cannot stand for its actor's own.
    digest(&(row.stop.kind, fields, lock, matches!(row.stop.from, Stopper::Alarm(_))))
}

/// The stops of a dynamic set that this shard's members are still under.
pub(in crate::leader) fn member_stops(view: View, set: SetId) -> MemberStops {
    let mut all = MemberStops { lacking: news::held(view, set), ..MemberStops::default() };
    let mut known = Vec::new();
    for slot in lists::present(view, set) {
        for row in
            view.state.stop_rows(slot).iter().filter(|it| it.speaks_for(set) && has_holder(view, slot, it))
        {
            let holder = holder_of(view, slot, row);
            if !known.contains(&holder) && !all.is_cut {
                known.push(holder);
                all.kept.push(row.stop.clone());
                all.is_cut = !KeptStop::all_fit(all.kept.iter());
            }
        }
    }
    all
}

/// Whether a copy that was `given` then is of the stop whose turn ended at `ran`, or of an earlier one.
fn has_run(given: Moment, ran: Moment) -> bool {
    // Neither clock can tell alone: a full outage sets the lower one back, and the upper one is as early as can be.
    given.upper <= ran.upper && given.lower <= ran.lower + BLUR
}

/// What a stop that comes late means to its actor's table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LateStop {
    /// A later resume has ended it, or it is no stop.
    Ended,
    /// Its row stands with the same fields, and is as recent.
    Covered,
    /// Its row stood already, but was older or had other fields.
    Further,
    New,
}

/// Writes the row of a trip's stop that has had no turn at this actor. The caller owes it that turn. Only a resume that
/// `is_meant` for it can have ended it.
pub(super) fn take_late_stop(
    cx: &mut Context,
    slot: u32,
    (stop, since): (&Stop, crate::history::WallTime),
    is_meant: impl Fn(View, &KeptStop) -> bool,
) -> LateStop {
    let (view, to, kept) = (cx.view(), (slot, stop.scope), stop.clone().kept(since));
    let Some(resumes) = holders(view).resumes_of(slot, stop.kind) else { return LateStop::Ended };
    let row = new_row(view, to, &kept, resumes[0]);
    let has_ended_it = |kept: &KeptResume| {
        // Another set's resume says nothing of a stop that the latch never had.
        let is_of_its_set = stop.scope.zip(kept.set).is_none_or(|(own, its)| own == its);
        let is_later = is_of_its_set && is_after(view, kept.decided, stop.given)
            || kept.ended.iter().any(|&(id, ran)| id == row.id && has_run(stop.given, ran));
        let knew_of_set = stop.scope.is_none_or(|set| kept.set == Some(set) || !kept.joined.contains(&set));
        let opened = || holders(view).opening_marks(slot, &kept.message);
        is_later
            && knew_of_set
            && Resume { view, slot, kept, opened: opened() }.may_end(&row)
            && is_meant(view, &kept.message)
    };
    if view.state.kept_resumes(slot).iter().any(has_ended_it) {
        return LateStop::Ended;
    }
    match view.state.stop_rows(slot).iter().find(|it| it.id == row.id) {
        Some(old)
            if has_run(stop.given, old.date.ran)
                || old.date.late.is_some_and(|it| has_run(stop.given, it)) =>
        {
            if old.stop.payload == stop.payload { LateStop::Covered } else { LateStop::Further }
        }
        Some(old) => {
            let date = RowDate { late: Some(stop.given), ..old.date };
            cx.log.record(change(StopChange::Add(slot, StopRow { date, ..row })));
            LateStop::Further
        }
        None => {
            cx.log.record(change(StopChange::Add(slot, row)));
            LateStop::New
        }
    }
}

/// Gives a new member of a set one of that set's stops. With `is_braked`, a default stop or a hold comes with it, which
/// can stand for its turn unless a rule pairs it.
pub(in crate::leader) fn inherit(
    cx: &mut Context,
    (slot, set): (u32, SetId),
    stop: &KeptStop,
    is_braked: bool,
) {
    let (view, to) = (cx.view(), (slot, Some(set)));
    let handles = view.host.program.handler(view.state.actor_type(slot), stop.kind).is_some();
    let Some(resumes) = holders(view).resumes_of(slot, stop.kind).filter(|_| handles) else { return };
    // Nobody can say which holders an unknown sender stands for, so a further joiner must ask for itself.
    let row =
        StopRow { speaks_for_set: stop.from != Stopper::Unknown, ..new_row(view, to, stop, resumes[0]) };
    let old = view.state.stop_rows(slot).iter().find(|it| it.id == row.id).map(|it| it.date);
    if old.is_none() && is_trip(view, slot, stop.kind) && (row.paired != Paired::No || !is_braked) {
        replay(cx, to, stop);
    }
    cx.log.record(change(StopChange::Add(slot, StopRow { date: old.unwrap_or(row.date), ..row })));
}

/// Owes an actor a stop as its holder sent it. Its ordinary turns and its resumes wait behind that. Gives the alarm's key.
pub(super) fn replay(cx: &mut Context, (slot, set): (u32, Option<SetId>), stop: &KeptStop) -> u64 {
    let view = cx.view();
    let alarm = Alarm {
        from: view.actor(slot),
        to: Address::Actor(view.actor(slot)),
        via: set.map_or(Via::NoSet, |it| {
            if lists::is_fixed(view, it) { Via::Fixed(it) } else { Via::Dynamic(it) }
        }),
        kind: stop.kind,
        payload: stop.payload.clone(),
        priority: Priority::Safety,
        deadline: super::defaults::STOP_WITHIN,
        sort: match stop.from {
            Stopper::Nobody => AlarmSort::DefaultStop,
            _ => AlarmSort::Replay { from: stop.from.clone(), since: stop.since },
        },
    };
    let key = alarm.key();
    if cx.state().added.alarms.contains_key(&key) {
        return key;
    }
    if let (Some(name), Address::Client { client, .. }) = (stop.from.key_name(), stop.from.address())
        && !cx.state().added.rulebook.names.contains_key(&client)
    {
        cx.log.record(Op::Rulebook(RulebookChange::Name(client, Some(name.clone()))));
    }
    cx.log.record(alarm.raise(Raisings::once(cx.now)));
    key
}
