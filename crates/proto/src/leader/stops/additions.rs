//! A machine that an edit of the cluster file adds to a stopped set is stopped too, also where no
//! [primary owner](super::primary_owner) knows of the stop: in a fixed set, or if the stop is no trip.
//!
//! # Why it is safe
//!
//! Such a stop leaves its mark on the members, and on the set if they [leave](super::leavers). Each shard
//! [logs](crate::leader::sets::lists) whom the file lists. An actor that its log lacks has no ordinary turn until every shard that has
//! ever had members has answered that it knows of no stop, or until it has its default stops and its [hold](super::holds).
//!
//! A shard that has never run cannot tell an edit from a first start. So it first asks whether the set once had other
//! members. The set's lowest shard knows that, unless it is new too. Then the lowest that has run does.

use std::collections::{BTreeMap, BTreeSet};

use super::{defaults, holds, leavers, table};
use crate::leader::sets::{
    REPEAT,
    lists::{is_edited, is_fixed, members, note_list, note_shards, shards, shards_ever, slots},
    moves, say,
};
use crate::{
    ActorId, DynamicSet, Instant, LowerTime, SetId, ShardId,
    leader::context::{Context, View},
    sets::{Addition, KeptStop, SetWord, Stopper},
};

/// The waits between questions grow up to this one, about two seconds in. From then on operators are shown the wait.
const PATIENT_TRIES: i64 = 7;

#[derive(Debug, Default)]
pub(in crate::leader) struct Additions {
    open: BTreeMap<SetId, Question>,
    /// Machines that no longer wait, until their turns are woken.
    pub freed: Vec<u32>,
    tries: i64,
    repeat_at: Instant,
}

/// Whether a set is stopped, on behalf of its new machines in this shard.
#[derive(Debug, Default)]
struct Question {
    machines: BTreeSet<u32>,
    unheard: BTreeSet<ShardId>,
    /// Those that have answered since it was known to be an edit.
    heard: BTreeSet<ShardId>,
    /// They are known to have come by an edit.
    is_edit: bool,
    asked_at: LowerTime,
    /// Some shard knows of a stop.
    is_stopped: bool,
    /// Those that have holders.
    kept: Vec<KeptStop>,
    /// Only a default stop can stand for some others.
    has_others: bool,
}

/// What the search of each set needs to know of the shard.
pub(in crate::leader) struct Search {
    has_run: bool,
    has_endpoints: bool,
    /// The lowest shard that has run, if it is below this one.
    eldest: Option<ShardId>,
}

impl Search {
    pub(in crate::leader) fn new(view: View, has_run: bool) -> Self {
        let eldest = (0..view.shard.0).map(ShardId).find(|&shard| view.host.register.has_run(shard));
        Self { has_run, has_endpoints: holds::has_endpoints(view), eldest }
    }
}

impl Additions {
    /// Opens a question if the set has new machines here. `listed` are its members in the file, and `all` who may be any.
    pub(in crate::leader) fn search(
        &mut self,
        cx: &mut Context,
        search: &Search,
        set: SetId,
        (listed, all): (&[ActorId], &[ActorId]),
    ) {
        let &Search { has_run, has_endpoints, eldest } = search;
        let own = born(cx.view(), set, listed);
        crate::meter::add(own.len() * 4);
        let known = cx.state().added.set_lists.get(&set).cloned();
        let before = known.iter().flat_map(|it| it.slots.iter().flatten().cloned().flatten());
        leavers::note_leavers(cx, set, before.filter(|slot| own.binary_search(slot).is_err()));
        let primary_owner = crate::leader::sets::spec(cx.view(), set).map(DynamicSet::primary_owner);
        note_shards(cx, set, shards(all).chain(primary_owner));
        let is_lowest = all.first().is_some_and(|it| it.shard == cx.shard);
        let is_edit = known.as_ref().is_some_and(|it| it.slots.is_some()) || is_edited(cx.view(), set);
        let is_new =
            |slot| known.as_ref().map_or(!has_run && (!is_lowest || eldest.is_some()), |it| !it.has(slot));
        let is_machine = |slot| {
            cx.state().actors.contains_key(&slot)
                && (holds::needs_hold(cx.view(), slot) || needs_default_stops(cx.view(), set, slot))
        };
        let (new, old): (Vec<_>, Vec<_>) =
            own.into_iter().partition(|&slot| is_new(slot) && is_machine(slot));
        note_list(cx, set, (is_edit || new.is_empty() || !has_endpoints).then_some(&old));
        // Without an endpoint they move nothing, and stay new until an edit brings one.
        if has_endpoints && !new.is_empty() {
            let unheard = match is_edit {
                true => shards_ever(cx.view(), set).collect(),
                false => shards(all).take(1).chain(eldest).collect(),
            };
            let (machines, asked_at) = (new.into_iter().collect(), cx.now.lower);
            self.open.insert(set, Question { machines, unheard, is_edit, asked_at, ..Question::default() });
        }
        // Those that have started first need not wait for their next question.
        for shard in shards(all).skip(1).filter(|_| is_lowest && !has_run) {
            answer(cx, set, shard);
        }
    }

    #[inline]
    pub(in crate::leader) fn holds(&self, slot: u32) -> bool {
        !self.open.is_empty() && self.open.values().any(|it| it.machines.contains(&slot))
    }

    pub(in crate::leader) fn is_settled(&self, set: SetId) -> bool {
        !self.open.contains_key(&set)
    }

    pub(in crate::leader) fn has_questions(&self) -> bool {
        !self.open.is_empty()
    }

    pub(in crate::leader) fn has_waited_long(&self) -> bool {
        !self.open.is_empty() && self.tries == PATIENT_TRIES
    }

    /// When the latest question began that is still open.
    pub(in crate::leader) fn asked_at(&self) -> Option<LowerTime> {
        self.open.values().map(|it| it.asked_at).max()
    }

    pub(in crate::leader) fn ask(&mut self, cx: &mut Context) {
        if self.open.is_empty() || cx.host.net.now() < self.repeat_at {
            return;
        }
        if self.tries == PATIENT_TRIES {
            self.give_up(cx);
        }
        self.tries = PATIENT_TRIES.min(self.tries + 1);
        self.repeat_at = cx.host.net.now() + REPEAT * self.tries;
        for (&set, question) in &self.open {
            question.unheard.iter().for_each(|&to| say(cx, to, SetWord::Adding { set, from: cx.shard }));
        }
    }

    pub(in crate::leader) fn hear(&mut self, cx: &mut Context, answer: Addition) {
        let Addition { set, from, is_edited, is_stopped, kept, has_others, others } = answer;
        let Some(question) = self.open.get_mut(&set).filter(|it| it.unheard.contains(&from)) else { return };
        question.unheard.remove(&from);
        question.is_edit |= is_edited;
        if question.is_edit {
            question.heard.insert(from);
            for shard in shards_ever(cx.view(), set).chain(others) {
                if !question.heard.contains(&shard) && question.unheard.insert(shard) {
                    (self.tries, self.repeat_at) = (0, Instant::LONG_AGO);
                }
            }
        }
        if is_stopped && question.is_edit {
            (question.is_stopped, question.has_others) = (true, question.has_others || has_others);
            let is_same =
                |a: &KeptStop, b: &KeptStop| (a.kind, &a.from, &a.payload) == (b.kind, &b.from, &b.payload);
            let new = Vec::from_iter(
                kept.into_iter().filter(|new| question.kept.iter().all(|it| !is_same(it, new))),
            );
            question.kept.extend(new);
        }
        // Another shard may know of another holder.
        if question.unheard.is_empty() {
            self.settle(cx, set);
        }
    }

    /// Lets the new machines of a stopped set do without the silent shards. No stop can stand for a paired one, but any
    /// key's lock-out has a stand-in.
    fn give_up(&mut self, cx: &mut Context) {
        let stopped = self.open.iter().filter(|(_, it)| it.is_stopped && !cx.host.rules.has_any_holders());
        for set in Vec::from_iter(stopped.map(|(&set, _)| set)) {
            let unknown = |kind| KeptStop { from: Stopper::Unknown, ..table::unknown_stop(cx.view(), kind) };
            let stops = Vec::from_iter(cx.host.rules.named_stops().map(unknown));
            self.open.entry(set).and_modify(|it| it.kept.extend(stops));
            self.settle(cx, set);
        }
    }

    /// Takes an operator's word that the machines may move.
    pub(in crate::leader) fn release(&mut self, cx: &mut Context) {
        let open = Vec::from_iter(self.open.keys().copied());
        open.iter().for_each(|&set| self.settle(cx, set));
    }

    fn settle(&mut self, cx: &mut Context, set: SetId) {
        let Some(Question { machines, is_stopped, kept, has_others, .. }) = self.open.remove(&set) else {
            return;
        };
        for &slot in machines.iter().filter(|_| is_stopped) {
            if holds::needs_hold(cx.view(), slot) {
                holds::hold(cx, slot);
            }
            let (actor, trips) = (cx.view().actor(slot), cx.host.rules.trips());
            let all = BTreeSet::from_iter(trips.of(actor).map(|spec| spec.stop));
            let needs_defaults = has_others || kept.iter().any(|it| !all.contains(&it.kind));
            if needs_defaults && needs_default_stops(cx.view(), set, slot) {
                for stop in all {
                    let Some(spec) = trips.in_set((actor, None), stop, |_| false) else { continue };
                    defaults::owe_default_stop(cx, actor, stop, spec.default.clone());
                }
            }
            kept.iter().for_each(|stop| table::inherit(cx, (slot, set), stop, needs_defaults));
        }
        if is_stopped {
            holds::warn_shared_gateways(cx);
        }
        let own = born(cx.view(), set, members(&cx.host.net.cluster, set).0);
        note_list(cx, set, Some(&own));
        self.freed.extend(machines);
    }
}

/// One that `apply` has added or moved counts as new once its shard has [finished](crate::leader::sets::growth) that.
fn born(view: View, set: SetId, actors: &[ActorId]) -> Vec<u32> {
    let is_joining = moves::joiners(view, set);
    let is_in = |&slot: &u32| !view.state.is_unborn(slot) && !is_joining(slot);
    slots(actors, view.shard).filter(is_in).collect()
}

pub(in crate::leader) fn answer(cx: &mut Context, set: SetId, to: ShardId) {
    let view = cx.view();
    let is_edited = is_edited(view, set);
    let in_file = BTreeSet::from_iter(shards(members(&view.host.net.cluster, set).1));
    let others = shards_ever(view, set).filter(|it| !in_file.contains(it)).collect();
    let is_stopped = leavers::knows_of_stop(view, set);
    let listed = if is_stopped { leavers::kept_stops(view, set) } else { Some((Vec::new(), true)) };
    // The new machines wait until enough holders have resumed.
    let Some((kept, has_others)) = listed else { return };
    // A deposed leader might not know of a stop.
    cx.log.confirm_leadership();
    say(
        cx,
        to,
        SetWord::Added(Addition { set, from: cx.shard, is_edited, is_stopped, kept, has_others, others }),
    );
}

/// A dynamic set's primary owner sees to its trips.
fn needs_default_stops(view: View, set: SetId, slot: u32) -> bool {
    is_fixed(view, set) && view.host.rules.trips().of(view.actor(slot)).next().is_some()
}
