//! A dynamic set is stopped while any of its stops stands. Its [primary owner](super::primary_owner) lists them by holder.
//!
//! # Why it is safe
//!
//! News of a holder travels with the [news](super::news) of its stop or resume, so a query that finds one finds the
//! other. A listed stop ends only with a resume that was surely sent later, from its own holder or one who may stand
//! in for that. A paired one whose holder is unknown is listed without a name, and any resume ends it.
//! If the list has no room, nobody joins until an operator
//! says so.
//!
//! A stop can pass a member by, or reach it only as a default stop, which another holder's resume would end. So the
//! primary owner *spreads* the list to the members' shards after each stop, and each gives its members what they lack.

use std::collections::BTreeSet;

use super::{
    news,
    primary_owner::{self, fact, note_fact},
    table::{self, holders, unknown_stop},
};
use crate::leader::sets::{is_in, joiners::say_of_stops, lists, recipients, spec};
use crate::{
    ActorId, Instant, Kind, LowerTime, Moment, SetId, ShardId, Span,
    leader::context::{Context, View},
    net::frame::Stamp,
    observe::Trouble,
    rules::{BY_SENDER, digest},
    sets::{
        Holder, HolderNews, JoinerStops, KeptStop, MemberStops, SetStop, Stop, StopWord, Stopper, sent_before,
    },
    state::{Chore, Fact, HolderChange, Op, Scope, SetChange, State, StopList},
};

/// A stop is spread once it is this old, so that members have had its own broadcast. Repeats are as far apart.
const SPREAD_AFTER: Span = Span::millis(250);
/// A shard owes the primary owner news of at most so many holders of one set.
const UNTOLD_MAX: usize = 256;
/// Stands for all holders beyond those. No stop is kept under it.
const TOO_MANY: Option<u64> = Some(0);

const TOO_MANY_STOPS: Trouble = Trouble::condition(
    "too_many_stops",
    "a set has had more stops at once than it can remember, so nobody joins it; resume them, check the yard, then \
     run `tidegate release stops`",
);

pub(super) fn change(change: HolderChange) -> Op {
    Op::Set(SetChange::Holders(Box::new(change)))
}

/// The set's trips that its rules pair, and that have this stop or resume.
fn paired(view: View, set: SetId, kind: Kind) -> Vec<(Kind, Kind)> {
    let (rules, cluster) = (view.host.rules, &view.host.net.cluster);
    if !rules.has_holders(kind) {
        return Vec::new();
    }
    let own = primary_owner::pairs_of(view, set).filter(|&(stop, resume)| stop == kind || resume == kind);
    own.filter(|&pair| rules.pairs_in_set(pair, |target| target.is_in_set(cluster, set))).collect()
}

pub(in crate::leader) fn is_paired(view: View, set: SetId, kind: Kind) -> bool {
    !paired(view, set, kind).is_empty()
}

/// A stop or a resume.
type Sent<'a> = (Kind, &'a Stopper, &'a [u8]);

/// What a set's rules read of a stop or a resume, for one of its trips.
struct Reading {
    pair: (Kind, Kind),
    is_paired: bool,
    /// No rule has a `paired_by`, so a key's stop is a lock-out.
    has_lock_outs: bool,
    /// The name of each key, and its value. `None` if they cannot be read.
    values: Option<Vec<(String, String)>>,
}

impl Reading {
    fn all(view: View, set: SetId, message @ (kind, from, _): Sent) -> Vec<Self> {
        let (cluster, paired) = (&view.host.net.cluster, paired(view, set, kind));
        let read = |pair| {
            let (is_paired, is_known) =
                (paired.contains(&pair), !matches!(from, Stopper::Nobody | Stopper::Unknown));
            let values = || {
                if is_paired {
                    holders(view).holder_in_set(cluster, set, pair, message)
                } else {
                    Some(Vec::new())
                }
            };
            let has_lock_outs = !is_paired || !holders(view).names_holder_in_set(cluster, set, pair);
            Self { pair, is_paired, has_lock_outs, values: is_known.then(values).flatten() }
        };
        primary_owner::pairs_of(view, set).filter(|it| it.0 == kind || it.1 == kind).map(read).collect()
    }

    fn is_by_sender(&self) -> bool {
        self.values.iter().flatten().any(|it| it.0 == BY_SENDER)
    }

    fn holder(&self, name: Option<u64>) -> Holder {
        Holder { stop: self.pair.0, resume: self.pair.1, name }
    }

    /// The holder that the rules name.
    fn named(&self) -> Holder {
        self.holder(self.values.as_ref().map(|all| digest(&Vec::from_iter(all.iter().map(|it| &it.1)))))
    }

    /// That of a key's lock-out. With no key, that of whoever stands in for the sender.
    fn of_key(&self, key: Option<&str>) -> Holder {
        let values =
            self.values.as_ref().map(|all| Vec::from_iter(all.iter().filter(|it| it.0 != BY_SENDER)));
        self.holder(values.map(|all| digest(&(all, key))))
    }
}

/// In whose name a stop stands, for each of the set's trips. A stop that no rule pairs and any resume ends has none.
fn holders_of(view: View, set: SetId, stop @ (_, from, _): Sent) -> Vec<Holder> {
    let holder = |it: &Reading| match from.key_name() {
        Some(key) if it.has_lock_outs && from.locks_out() => Some(it.of_key(Some(key))),
        // Nobody can resume in an alarm's name.
        _ if matches!(from, Stopper::Alarm(_)) && it.is_by_sender() => Some(it.holder(None)),
        _ => it.is_paired.then(|| it.named()),
    };
    Reading::all(view, set, stop).iter().filter_map(holder).collect()
}

/// The holders whose stops a resume ends.
fn holders_resumed_by(view: View, set: SetId, resume @ (_, from, _): Sent) -> Vec<Holder> {
    let holders = |it: Reading| {
        let is_operator = matches!(from, Stopper::OperatorKey(_));
        let lock_out = match from.key_name() {
            _ if it.has_lock_outs && from.overrides_lock_outs() || it.is_by_sender() && is_operator => {
                Some(None)
            }
            Some(key) if it.has_lock_outs => Some(Some(&**key)),
            _ => None,
        };
        [it.is_paired.then(|| it.named()), lock_out.map(|key| it.of_key(key))]
    };
    Reading::all(view, set, resume).into_iter().flat_map(holders).flatten().collect()
}

/// Tells whether a resume in some name, which was sent at some time, ends this stop.
fn enders<'a>(view: View<'a>, set: SetId, own: &'a SetStop) -> impl Fn(Holder, Moment) -> bool + 'a {
    let KeptStop { kind, from, payload, .. } = &own.stop;
    let mut all = Reading::all(view, set, (*kind, from, payload)).into_iter();
    let reading = all.find(|it| it.pair == (own.holder.stop, own.holder.resume) && own.holder.name.is_some());
    let stand_in =
        reading.map(|it| (it.of_key(None), it.has_lock_outs && from.locks_out(), it.is_by_sender()));
    move |holder, sent| {
        let stands_in = stand_in.is_some_and(|(name, is_lock_out, is_by_sender)| {
            name == holder && (is_lock_out || is_by_sender && super::was_gone(view, from, sent.upper))
        });
        (holder == own.holder || stands_in) && !sent_before(sent, own.came, view.now)
    }
}

/// The changes that owe the primary owner word of a stop that was `sent` then, and that `came` here then.
pub(super) fn tell_stop(
    view: View,
    set: SetId,
    stop: KeptStop,
    (sent, came): (Moment, Moment),
    ops: &mut Vec<Op>,
) {
    for holder in holders_of(view, set, (stop.kind, &stop.from, &stop.payload)) {
        let holder = if has_room(view, set, holder) { holder } else { Holder { name: TOO_MANY, ..holder } };
        let Some(owe) = news::owe(view, Chore::Holder { set, holder, news: HolderNews::Stopped }, came)
        else {
            continue;
        };
        if holder.name != TOO_MANY {
            let stop = if holder.name.is_some() { stop.clone() } else { unknown_stop(view, stop.kind) };
            ops.push(change(HolderChange::StopSet(
                StopList::Untold(set),
                SetStop { holder, stop, sent, came },
            )));
        }
        ops.push(owe);
    }
}

/// Likewise for a resume. One that finds no room is dropped, which can only leave the set stopped.
pub(super) fn tell_resume(
    view: View,
    set: SetId,
    resume: (Kind, &Stopper, &[u8]),
    (news, sent): (HolderNews, Moment),
    ops: &mut Vec<Op>,
) {
    let all = holders_resumed_by(view, set, resume).into_iter().filter(|&holder| has_room(view, set, holder));
    ops.extend(all.filter_map(|holder| news::owe(view, Chore::Holder { set, holder, news }, sent)));
}

fn has_room(view: View, set: SetId, own: Holder) -> bool {
    let chores = view.state.added.set_chores.keys();
    let told = || chores.clone().filter_map(|it| it.holder()).filter(|it| it.0 == set);
    told().count() < UNTOLD_MAX || told().any(|it| it.1 == own)
}

/// The stops that go with these chores.
pub(in crate::leader) fn untold(view: View, set: SetId) -> Vec<SetStop> {
    view.state.set_stops(StopList::Untold(set)).into()
}

/// The primary owner has committed this chore.
pub(in crate::leader) fn note_told(cx: &mut Context, chore: Chore) {
    if let Chore::Holder { set, holder, news: HolderNews::Stopped } = chore {
        cx.log.record(change(HolderChange::EndSetStop(StopList::Untold(set), holder)));
        if cx.state().is_full(StopList::Untold(set)) {
            cx.log.record(change(HolderChange::SetFull(StopList::Untold(set), false)));
        }
    }
}

/// Takes a shard's news of holders, ahead of the rest that came with it. Its times are on this shard's timeline.
pub(in crate::leader) fn hear_of_holders(
    spread_at: &mut Instant,
    cx: &mut Context,
    chores: Vec<(Chore, Moment)>,
    stops: &[SetStop],
) {
    let news = Vec::from_iter(chores.into_iter().filter_map(|(chore, at)| match chore {
        Chore::Holder { set, holder, news } => Some((set, holder, news, at)),
        _ => None,
    }));
    let Some(&(set, ..)) = news.first() else { return };
    list_unnamed(cx, set);
    for (set, holder, news, at) in news {
        match (news, stops.iter().find(|it| it.holder == holder)) {
            (HolderNews::Stopped, Some(stop)) => {
                open(cx, set, SetStop { came: at, ..stop.clone() });
                *spread_at = Instant::LONG_AGO;
            }
            (HolderNews::Stopped, None) => note_fact(cx, Fact::TooManyStops(set), Some(cx.now)),
            (HolderNews::Unheard, _) if primary_owner::had_takers(cx.view(), set, holder.resume, at) => {}
            (HolderNews::Resumed | HolderNews::Unheard, _) => {
                end(cx, set, holder, at);
                if is_paired(cx.view(), set, holder.stop) {
                    end(cx, set, Holder { name: None, ..holder }, at);
                }
            }
        }
    }
}

/// Sends each shard that is owed them the stops that stand.
pub(in crate::leader) fn spread_stops(
    spread_at: &mut Instant,
    cx: &mut Context,
    owed: Vec<(SetId, ShardId, Moment)>,
) {
    let (now, is_due) = (cx.host.net.now(), *spread_at <= cx.host.net.now());
    for (set, shard, at) in owed {
        let named =
            || cx.state().set_stops(StopList::Standing(set)).iter().filter(|it| it.holder.name.is_some());
        // A repeat does not begin the wait again.
        let stood = |it: &SetStop| Span::micros(table::wall_time(cx.view()) - it.stop.since);
        let is_ripe = |it: &&SetStop| cx.now.since(it.sent).most.max(stood(it)) >= SPREAD_AFTER;
        let stops = Vec::from_iter(named().filter(is_ripe).cloned());
        if named().next().is_none() {
            cx.log.record(Op::Set(SetChange::Done(Chore::Spread { set, shard })));
        } else if is_due && !stops.is_empty() {
            let (at, stamp) =
                ((stops.len() == named().count()).then_some(at), Stamp { at: now, moment: cx.now });
            say_of_stops(cx, shard, StopWord::Spread { set, stops, stamp, at });
            *spread_at = now + SPREAD_AFTER;
        }
    }
}

/// Gives this shard's members the set's stops that they lack. Their times are on this shard's timeline.
pub(in crate::leader) fn take_spread(
    cx: &mut Context,
    set: SetId,
    stops: &[SetStop],
    is_announced: impl Fn(u32) -> bool,
) {
    // Any other joiner has yet to ask the primary owner, and a resume could still pass it by.
    let has_asked = |slot| news::is_entering(cx.view(), slot, set) && is_announced(slot);
    let own = lists::slots(primary_owner::candidates(cx.view(), set), cx.shard);
    let members =
        own.filter(|&it| cx.state().actors.contains_key(&it) && (is_in(cx.view(), it, set) || has_asked(it)));
    for slot in Vec::from_iter(members) {
        for SetStop { holder, stop, sent, .. } in stops {
            if has_trip(cx.view(), set, cx.view().actor(slot), *holder) {
                let KeptStop { kind, from, payload, since, .. } = stop.clone();
                let stop = Stop { kind, from, payload, scope: Some(set), given: *sent };
                if table::take_late_stop(cx, slot, (&stop, since), |_, _| true) == table::LateStop::New {
                    table::replay(cx, (slot, Some(set)), &stop.kept(since));
                }
            }
        }
    }
}

fn has_trip(view: View, set: SetId, actor: ActorId, holder: Holder) -> bool {
    view.host.rules.trips().pairs_in(set, actor).any(|it| it == (holder.stop, holder.resume))
}

/// A set can be stopped with nothing listed: from its first start, by a restore, an edit or an earlier release. The
/// first stop with a name must not hide that.
fn list_unnamed(cx: &mut Context, set: SetId) {
    primary_owner::follow_edits(cx, set);
    for (stop, resume) in Vec::from_iter(primary_owner::pairs_of(cx.view(), set)) {
        let is_listed = |it: &SetStop| (it.holder.stop, it.holder.resume) == (stop, resume);
        if let Some(came) = fact(cx.view(), Fact::Open(set, stop, resume))
            && is_paired(cx.view(), set, stop)
            && !cx.state().set_stops(StopList::Standing(set)).iter().any(is_listed)
        {
            let since = table::wall_time(cx.view()) - cx.now.since(came).least.0 / 1000;
            let (holder, stop) =
                (Holder { stop, resume, name: None }, KeptStop { since, ..unknown_stop(cx.view(), stop) });
            list_stop(cx, set, SetStop { holder, stop, sent: came, came });
        }
    }
}

/// The primary owner names the holder by its own rules, which an edit may have changed since the stop came.
fn open(cx: &mut Context, set: SetId, new: SetStop) {
    let KeptStop { kind, ref from, ref payload, .. } = new.stop;
    for holder in holders_of(cx.view(), set, (kind, from, payload)) {
        let new = SetStop { holder, ..new.clone() };
        let resumes =
            cx.state().added.set_stops.get(&StopList::Standing(set)).map_or(&[][..], |it| &it.resumes);
        let is_ended_by = enders(cx.view(), set, &new);
        if resumes.iter().any(|&(holder, sent)| is_ended_by(holder, sent)) {
            continue;
        }
        drop(is_ended_by);
        list_stop(cx, set, new);
        if holder.name.is_some() {
            let members =
                BTreeSet::from_iter(recipients(cx.view(), set, cx.now).into_iter().map(|it| it.shard));
            members.into_iter().for_each(|shard| owe_spread(cx, set, shard));
        }
    }
}

fn end(cx: &mut Context, set: SetId, holder: Holder, sent: Moment) {
    let list = StopList::Standing(set);
    let ended = cx.state().set_stops(list).iter().filter(|it| enders(cx.view(), set, it)(holder, sent));
    for ended in Vec::from_iter(ended.map(|it| it.holder)) {
        cx.log.record(change(HolderChange::EndSetStop(list, ended)));
    }
    if resumed(cx.view(), set, holder).is_none_or(|known| known.upper < sent.upper) {
        cx.log.record(change(HolderChange::ResumeSet(set, holder, sent)));
    }
}

fn resumed(view: View, set: SetId, holder: Holder) -> Option<Moment> {
    let all = view.state.added.set_stops.get(&StopList::Standing(set))?;
    all.resumes.iter().find(|it| it.0 == holder).map(|it| it.1)
}

/// For a shard that may lack some of the set's stops.
pub(in crate::leader) fn owe_spread(cx: &mut Context, set: SetId, shard: ShardId) {
    if cx.state().set_stops(StopList::Standing(set)).iter().any(|it| it.holder.name.is_some()) {
        cx.log.record(Op::Set(SetChange::Owe { chore: Chore::Spread { set, shard }, at: cx.now }));
    }
}

/// Names the listed stops by the rules that a primary owner's new leader has. One that they no longer pair is left to
/// any resume.
pub(in crate::leader) fn follow_edits(cx: &mut Context, set: SetId) {
    let list = StopList::Standing(set);
    for old in cx.state().set_stops(list).to_vec() {
        let named = |it: KeptStop| (holders_of(cx.view(), set, (it.kind, &it.from, &it.payload)), it);
        let mut copies = Vec::from_iter(old.stop.copies().map(named));
        if copies.iter().all(|it| it.0.contains(&old.holder)) {
            continue;
        }
        cx.log.record(change(HolderChange::EndSetStop(list, old.holder)));
        if copies.iter().any(|it| it.0.is_empty()) {
            primary_owner::hear_of_stop(cx, set, old.stop.kind, cx.now);
        } else if old.stop.earlier.is_cut && is_paired(cx.view(), set, old.stop.kind) {
            let unknown = KeptStop { since: old.stop.since, ..unknown_stop(cx.view(), old.stop.kind) };
            copies.push((vec![Holder { name: None, ..old.holder }], unknown));
        }
        for (holders, stop) in copies {
            for holder in holders {
                list_stop(cx, set, SetStop { holder, stop: stop.clone(), ..old });
            }
        }
    }
}

/// Whether a holder may have stopped the set, so that only a query can say what a new member needs.
pub(in crate::leader) fn needs_stop_query(view: View, set: SetId) -> bool {
    let has_had_news = || view.state.added.set_stops.contains_key(&StopList::Standing(set));
    !view.state.set_stops(StopList::Standing(set)).is_empty()
        || primary_owner::pairs_of(view, set).any(|it| is_paired(view, set, it.0))
            && (has_had_news() || lists::is_edited(view, set))
}

/// All that a joiner must get, with what the `members` are still under. `None` if some stops are unknown.
pub(in crate::leader) fn stops_for(
    view: View,
    set: SetId,
    actor: ActorId,
    members: &MemberStops,
) -> Option<JoinerStops> {
    if members.is_cut || fact(view, Fact::TooManyStops(set)).is_some() {
        return None;
    }
    let mut all =
        Vec::from_iter(view.state.set_stops(StopList::Standing(set)).iter().map(|it| (it.holder, &it.stop)));
    for stop in &members.kept {
        for holder in holders_of(view, set, (stop.kind, &stop.from, &stop.payload)) {
            if all.iter().all(|it| it.0 != holder) {
                all.push((holder, stop));
            }
        }
    }
    all.retain(|it| has_trip(view, set, actor, it.0));
    let (named, unnamed): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.0.name.is_some());
    // A default stop can stand for the turn of a lock-out that no rule pairs.
    let unpaired = named.iter().filter(|it| !is_paired(view, set, it.0.stop));
    let unnamed = Vec::from_iter(unnamed.iter().chain(unpaired).map(|it| (it.0.stop, it.0.resume)));
    let lacking = BTreeSet::from_iter(members.lacking.iter().chain(&unnamed).copied());
    let mut defaults = primary_owner::stops_for(view, set, actor, &lacking);
    defaults.retain(|(stop, _)| {
        unnamed.iter().any(|it| it.0 == *stop) || named.iter().all(|it| it.0.stop != *stop)
    });
    let kept = Vec::from_iter(named.into_iter().map(|it| it.1.clone()));
    KeptStop::all_fit(kept.iter()).then_some(JoinerStops { defaults, kept })
}

/// For a shard that has not watched the set's stops. The set may have had those that this member is under.
pub(in crate::leader) fn adopt_stops(cx: &mut Context, slot: u32, set: SetId) {
    let mut ops = Vec::new();
    let may_be_its = |scope| scope == Scope::Unknown || scope == Scope::Set(set);
    for own in cx.state().stop_rows(slot).iter().filter(|it| may_be_its(it.scope)) {
        tell_stop(cx.view(), set, own.stop.clone(), (cx.now, cx.now), &mut ops);
    }
    ops.into_iter().for_each(|op| cx.log.record(op));
}

/// When a set that this shard is the primary owner of last lost count of its stops, unless an operator has released that.
pub(in crate::leader) fn lost_count_at(state: &State) -> Option<LowerTime> {
    let full = state.added.set_facts.iter().filter(|(fact, _)| matches!(fact, Fact::TooManyStops(_)));
    full.map(|(_, at)| at.lower).max()
}

/// Takes an operator's word that the stops which found no room have ended.
pub(in crate::leader) fn release_stops(cx: &mut Context) {
    let full = cx.state().added.set_facts.keys().filter(|it| matches!(it, Fact::TooManyStops(_)));
    Vec::from_iter(full.copied()).into_iter().for_each(|it| note_fact(cx, it, None));
}

pub(in crate::leader) fn report_too_many(cx: &mut Context, set: SetId) {
    let name = spec(cx.view(), set).map(|it| it.name.clone()).unwrap_or_default();
    cx.host.report_trouble(TOO_MANY_STOPS, format_args!("an actor waits to join {name}"));
}

/// Gives a stop its place in the list, if there is room.
fn list_stop(cx: &mut Context, set: SetId, stop: SetStop) {
    cx.log.record(change(HolderChange::StopSet(StopList::Standing(set), stop)));
    if cx.state().is_full(StopList::Standing(set)) {
        note_fact(cx, Fact::TooManyStops(set), Some(cx.now));
        cx.log.record(change(HolderChange::SetFull(StopList::Standing(set), false)));
    }
}
