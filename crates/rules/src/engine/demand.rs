//! The memory of `demand`: which triggers still wait for an answer.

use serde::{Deserialize, Serialize};

use super::{cell::Timing, rule::Role};
use tidegate_base::{Span, UpperTime};

/// Beyond this many for one key, triggers share the alarm of an earlier one.
const TRIGGERS_MAX: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Demands {
    unanswered: Vec<Interval>,
    /// The latest answer, if a trigger from before it may yet be logged.
    answer: Option<Interval>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Interval {
    started: UpperTime,
    ended: UpperTime,
}

impl Demands {
    pub(super) fn times_mut(&mut self) -> [Option<&mut i64>; 3] {
        let Some(Interval { started, ended }) = self.unanswered.first_mut() else {
            return [None, None, None];
        };
        [Some(&mut started.0), Some(&mut ended.0), None]
    }

    /// Returns whether a demand has turned out unmet.
    pub(super) fn record(&mut self, within: Span, role: Role, turn: &Timing, out_of_order: bool) -> bool {
        let turn = Interval { started: turn.started.upper, ended: turn.ended.upper };
        if role == Role::Starts {
            let answer = self.answer.filter(|answer| turn.ended < answer.started);
            if answer.is_none_or(|answer| turn.started + within <= answer.ended) {
                self.add(turn);
            }
            return false;
        }
        let late = self.lapse(within, turn.ended);
        self.unanswered.retain(|trigger| out_of_order && turn.started < trigger.ended);
        if out_of_order {
            self.answer = self.answer.max(Some(turn));
        }
        late
    }

    fn add(&mut self, trigger: Interval) {
        match self.unanswered.get_mut(TRIGGERS_MAX - 1) {
            Some(last) => {
                *last = Interval {
                    started: last.started.min(trigger.started),
                    ended: last.ended.max(trigger.ended),
                };
            }
            None => self.unanswered.push(trigger),
        }
    }

    pub(super) fn is_open(&self) -> bool {
        !self.unanswered.is_empty()
    }

    /// These, with every demand that was open then due by then. `None` if that changes nothing.
    pub(super) fn due_by(&self, within: Span, time: UpperTime) -> Option<Self> {
        let was_open = |trigger: &Interval| trigger.started <= time && time < trigger.started + within;
        let mut aged = self.unanswered.iter().any(was_open).then(|| self.clone())?;
        aged.unanswered.iter_mut().filter(|it| was_open(it)).for_each(|it| it.started = time - within);
        Some(aged)
    }

    /// Returns whether a demand's time is up.
    pub(super) fn lapse(&mut self, within: Span, now: UpperTime) -> bool {
        let before = self.unanswered.len();
        self.unanswered.retain(|trigger| now < trigger.started + within);
        self.unanswered.len() < before
    }

    /// When the turn started that opened the first of them.
    pub(super) fn armed(&self) -> Option<UpperTime> {
        self.unanswered.iter().min().map(|trigger| trigger.started)
    }

    pub(super) fn first_due(&self, within: Span) -> Option<UpperTime> {
        self.armed().map(|started| started + within)
    }

    /// Returns when to look again, unless nothing here matters any more.
    pub(super) fn next(&mut self, within: Span, now: UpperTime) -> Option<UpperTime> {
        self.answer = self.answer.filter(|answer| now < answer.started + within);
        self.first_due(within).or(self.answer.map(|turn| turn.started + within))
    }
}
