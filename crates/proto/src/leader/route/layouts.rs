//! Takes a later layout up within a term, so that what was accepted or booked keeps its time.
//!
//! # Why it is safe
//!
//! It happens between two turns: no job is out, and no turn is half logged. All that was derived from the last layout
//! is then dropped or derived again, by the calls with which a [term begins](Router::begin). What remains is the
//! schedule's bookings and the groups' votes, and the gate is asked afresh before any of their turns.

use super::Router;
use crate::{
    Live,
    leader::{context::Context, owed::Debt, steps::Steps},
};

impl Router {
    /// Whether nothing is under way that was begun with the present layout.
    pub(crate) fn is_between_turns(&self) -> bool {
        !self.has_jobs()
            && self.staging.is_idle()
            && !self.staging.has_work()
            && self.lenders.is_empty()
            && !self.owed.has_unread()
            && !self.rules.is_reading_keys()
    }

    /// `cx` has the later layout already. Gives the decoded actors, which hold the earlier one, for a worker to free.
    pub(crate) fn follow_layout(&mut self, cx: &mut Context) -> Vec<Box<dyn Live>> {
        self.admit_plain(cx);
        self.owed.schedule_plain(cx.view(), &mut self.schedule, |_| true);
        self.steps = self.call(cx, |_, cx| Steps::begin(cx));
        self.call(cx, |it, cx| it.rules.follow_layout(cx, &mut it.schedule));
        self.owed.follow_rules(cx.view(), &mut self.schedule, &mut self.costs, &self.rules);
        self.begin_sets(cx, true);
        for slot in Steps::unstarted(cx) {
            if self.owed.number(Debt::Start { slot }).is_none() {
                self.owed.schedule_soon(cx.view(), &mut self.schedule, &mut self.costs, slot, None);
            }
        }
        self.call(cx, |_, cx| Steps::stop_machines(cx));
        cx.urgency.hurry();
        self.executor.unload_actors(&mut self.schedule)
    }

    pub(super) fn begin_sets(&mut self, cx: &mut Context, has_run: bool) {
        self.sets.resume_sets(cx.view());
        Steps::joiners(cx).into_iter().for_each(|(actor, set)| self.sets.enlist(cx, set, actor));
        self.sets.begin_checks(cx, has_run);
        self.route(cx);
    }
}
