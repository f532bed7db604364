//! A new leader goes through all sets to [check](super::checks) its actors' places and to find [additions](crate::leader::stops::additions),
//! and so does one whose actors have come to life. With many sets that takes several steps.
//!
//! # Why it is safe
//!
//! Until it is done nothing is heard or said of any set, and no actor that it may yet hold has a resume or an ordinary
//! turn. Only stops run, and each is then as one that came before the survey began.
//!
//! Some of what a survey needs is known only to the leader that begins it: that the shard is new, restored or being
//! upgraded. Such a survey is not sliced.

use std::{collections::BTreeMap, ops::Range};

use super::{Sets, checks, lists, upgrade};
use crate::leader::stops::{former, primary_owner::fact, takers::Takers};
use crate::{
    ActorId, SetId,
    leader::context::{Context, View},
    meter::{self, CHANGE, Slice},
    state::Fact,
};

/// What one look at one set takes, beside what its members add.
const SET_COST: usize = 4 * CHANGE;

#[derive(Debug)]
pub(super) struct Survey {
    /// The dynamic sets that are yet to be checked, and all that are yet to be searched for additions. The next is last.
    unchecked: Option<Vec<SetId>>,
    unsearched: Vec<SetId>,
    /// The actors that had a place in each set when it began.
    placed: BTreeMap<SetId, Vec<ActorId>>,
    has_run: bool,
    /// It is only for these new actors, so all others run on.
    born: Option<Range<u32>>,
}

impl Sets {
    /// `has_run` is whether the shard has had a leader.
    pub(in crate::leader) fn begin_survey(
        &mut self,
        cx: &mut Context,
        has_run: bool,
        born: Option<Range<u32>>,
    ) {
        former::adopt(cx);
        crate::leader::stops::table::follow_edits(cx);
        let view = cx.view();
        let is_usual = has_run
            && !upgrade::is_under_way(view)
            && fact(view, Fact::Started).is_some()
            && fact(view, Fact::Restored).is_none();
        if has_run {
            upgrade::note_former_sets(cx);
        }
        let cluster = &cx.host.net.cluster;
        let mut unsearched = Vec::from_iter(lists::sets(cluster).map(|it| it.0));
        unsearched.reverse();
        let unchecked = Some(cluster.dynamic_sets.keys().rev().copied().collect());
        self.survey = Some(Survey { unchecked, unsearched, placed: placed(cx.view()), has_run, born });
        self.go_on_with_survey(cx, is_usual.then(Slice::begin));
    }

    pub(super) fn go_on_with_survey(&mut self, cx: &mut Context, slice: Option<Slice>) {
        let Some(mut survey) = self.survey.take() else { return };
        let (cluster, mut takers) = (cx.host.net.cluster.clone(), Takers::default());
        let next = |sets: &mut Vec<SetId>| sets.pop_if(|_| slice.is_none_or(|it| it.takes(SET_COST)));
        while let Some(set) = survey.unchecked.as_mut().and_then(next) {
            if let Some(spec) = cluster.dynamic_sets.get(&set) {
                let placed = survey.placed.remove(&set).unwrap_or_default();
                self.check_set(cx, (set, spec, &placed), &mut takers, survey.has_run);
            }
        }
        if survey.unchecked.take_if(|it| it.is_empty()).is_some() {
            checks::unwatch_fixed(cx);
            self.end_checks(cx);
        }
        let search = survey
            .unchecked
            .is_none()
            .then(|| crate::leader::stops::additions::Search::new(cx.view(), survey.has_run));
        while let Some(search) = &search
            && let Some(set) = next(&mut survey.unsearched)
        {
            self.additions.search(cx, search, set, lists::members(&cluster, set));
        }
        if survey.unchecked.is_some() || !survey.unsearched.is_empty() {
            self.survey = Some(survey);
            return;
        }
        self.rechecks.begin(cx);
        survey.born.into_iter().for_each(|born| self.free_born(born));
    }

    /// Whether no ordinary turn may start, and no resume.
    #[inline]
    pub(in crate::leader) fn holds_all(&self) -> bool {
        self.survey.as_ref().is_some_and(|it| it.born.is_none())
    }

    /// This actor's turns are to be woken afterwards.
    pub(in crate::leader) fn wake_later(&mut self, slot: u32) {
        self.checks.freed.push(slot);
    }
}

fn placed(view: View) -> BTreeMap<SetId, Vec<ActorId>> {
    let mut placed = BTreeMap::<_, Vec<_>>::new();
    for (&slot, places) in view.state.places.iter() {
        meter::add(places.len());
        places.iter().for_each(|it| placed.entry(it.set).or_default().push(view.actor(slot)));
    }
    placed
}
