//! When each group must be looked at again.

use std::collections::BTreeSet;

use crate::{UpperTime, group::GroupId};

/// One group's next time that is worth a wake-up, and its next that can wait for a tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Alarm([UpperTime; 2]);

impl Alarm {
    pub(super) const NONE: Self = Self([UpperTime::NEVER; 2]);

    pub(super) fn at(time: UpperTime) -> Self {
        Self([time, UpperTime::NEVER])
    }

    pub(super) fn add(&mut self, at: UpperTime, is_patient: bool) {
        let next = &mut self.0[usize::from(is_patient)];
        *next = at.min(*next);
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Alarms([BTreeSet<(UpperTime, GroupId)>; 2]);

impl Alarms {
    pub(super) fn replace(&mut self, group: GroupId, kept: &mut Alarm, new: Alarm) {
        for ((alarms, old), new) in self.0.iter_mut().zip(kept.0).zip(new.0) {
            if old != new && old != UpperTime::NEVER {
                alarms.remove(&(old, group));
            }
            if old != new && new != UpperTime::NEVER {
                alarms.insert((new, group));
            }
        }
        *kept = new;
    }

    /// It rings until it is replaced.
    pub(super) fn ringing(&self, now: UpperTime) -> Option<GroupId> {
        self.0.iter().filter_map(BTreeSet::first).find(|(at, _)| *at <= now).map(|&(_, group)| group)
    }

    pub(super) fn next(&self, is_patient: bool) -> UpperTime {
        self.0[usize::from(is_patient)].first().map_or(UpperTime::NEVER, |&(at, _)| at)
    }

    pub(super) fn has(&self, group: GroupId, alarm: Alarm) -> bool {
        self.0.iter().zip(alarm.0).all(|(alarms, at)| at == UpperTime::NEVER || alarms.contains(&(at, group)))
    }
}
