//! Keeps a step short although a group has thousands of members in one shard.
//!
//! Most of so many are *plain*: their actors have no other group, and nothing waits for them. All that a review finds
//! of one plain member it finds of the others, so it looks only at the first few, and at those that are *notable*.
//! What must be done for each member is done in slices.
//!
//! # Why it is safe
//!
//! A member is notable from when its actor has a second group, so no grant passes over a rival. A review that is put
//! off, or an action that waits, is no more than a slow coordinator. So is a verdict that has reached only some members,
//! since none of the group runs or votes until it has reached all.

use super::{Member, Part, Participant, Surroundings, Turn, WORKER};
use crate::{
    Address, Span,
    group::GroupId,
    leader::group::{Present, action::Action},
    meter::{self, CHANGE, Slice},
};

/// A group with more members than this in one shard is large there.
pub(super) const LARGE: usize = 128;
/// What a review takes for each notable member, and an action for any.
const LOOK_COST: usize = CHANGE;
pub(super) const ACTION_COST: usize = 4 * CHANGE;
/// After a review a large group rests for so long for each member that it looked at, which is three times what that took.
const REST_PER_MEMBER: Span = Span::micros(2);
/// Each arrival voids the last offer, so a large group makes none until its members have paused for this long.
pub(super) const ARRIVALS_PAUSE: Span = Span::millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Regard {
    Plain,
    /// It is new, or something has happened at its actor.
    Unknown,
    Notable,
}

impl Part {
    pub(super) fn is_large(&self) -> bool {
        self.members.len() > LARGE
    }

    /// The members that a review looks at. They stand for all.
    pub(super) fn reviewed(&self) -> impl Iterator<Item = &Member> + Clone {
        let all = self.members.iter().enumerate();
        all.filter(|(at, it)| *at < LARGE || it.regard != Regard::Plain).map(|(_, it)| it)
    }

    /// Likewise of its [places](Self::places).
    pub(super) fn reviewed_places(&self) -> impl Iterator<Item = (u32, u64, Option<Address>)> {
        let dear = self.members.iter().filter(|it| it.is_dear()).map(|it| (WORKER, it.number, None));
        self.reviewed().map(|it| (it.actor, it.number, Some(it.sender))).chain(dear.take(1))
    }
}

impl Participant {
    /// Has this actor's members of large groups looked at again.
    pub(super) fn note_change(&mut self, actor: u32) {
        if self.large.is_empty() {
            return;
        }
        let members = self.calendars.get(&actor).into_iter().flat_map(|it| it.members());
        for (group, number) in members.filter(|it| self.large.contains(&it.0)) {
            let Some(part) = self.parts.get_mut(&group) else { continue };
            if let Some(at) = part.position(number) {
                part.members[at].regard = Regard::Unknown;
            }
        }
    }

    /// Finds out which members of a large group are notable. False if its review must wait, and has an alarm.
    pub(super) fn prepare_review(
        &mut self,
        group: GroupId,
        around: &impl Surroundings,
        at: &Present,
    ) -> bool {
        let (now, slice) = (at.now.upper, Slice::begin());
        let Some(part) = self.parts.get_mut(&group).filter(|it| it.is_large()) else { return true };
        let is_due = part.rests_until <= now;
        let wanted = if is_due { [Regard::Unknown, Regard::Notable] } else { [Regard::Unknown; 2] };
        for regard in wanted {
            for member in slice.of(LOOK_COST, part.members.iter_mut().filter(|it| it.regard == regard)) {
                let is_alone = self.calendars.get(&member.actor).is_none_or(|it| it.len() <= 1);
                let is_plain = is_alone && around.outlook(member.number).is_plain();
                member.regard = if is_plain { Regard::Plain } else { Regard::Notable };
            }
        }
        // Arrivals may keep coming, so a slice's worth of them need not be sorted out first.
        let has_many_unknown = part.members.iter().filter(|it| it.regard == Regard::Unknown).nth(2 * LARGE);
        if !is_due || has_many_unknown.is_some() {
            let again = if is_due { now + Span::micros(1) } else { part.rests_until };
            self.alarms.replace(group, &mut part.alarm, super::Alarm::at(again));
            return false;
        }
        let count = part.reviewed().count();
        meter::add(count * LOOK_COST);
        part.rests_until = now + REST_PER_MEMBER * count as i64;
        true
    }

    /// Wants the turns of the members that may run now.
    pub(super) fn hurry_cleared(&mut self, group: GroupId) {
        let Some(part) = self.parts.get(&group) else { return };
        let runs = part.cleared_members().map(Action::Run);
        if !part.is_large() {
            return self.actions.extend(runs);
        }
        // The word to go is repeated while the members run.
        self.put_off.retain(|(of, action)| *of != group || !matches!(action, Action::Run(_)));
        self.put_off.extend(runs.map(|it| (group, it)));
    }

    /// Whether a step has left work for the next.
    pub fn is_behind(&self) -> bool {
        !self.put_off.is_empty() || !self.following.is_empty()
    }

    /// The next action that has waited for a step with room, if this one has any.
    pub(crate) fn poll_put_off(&mut self, slice: Slice) -> Option<Action> {
        while !self.put_off.is_empty() && slice.takes(ACTION_COST) {
            let (group, action) = self.put_off.pop_front()?;
            let (Action::Run(number) | Action::Reserve { member: number, .. }) = action else { continue };
            let Some(part) = self.parts.get(&group) else { continue };
            let Some(member) = part.position(number).map(|at| &part.members[at]) else { continue };
            if member.turn == Turn::None && (action != Action::Run(number) || part.is_cleared(member)) {
                return Some(action);
            }
        }
        None
    }
}

impl super::Outlook {
    /// Whether it says nothing of its member that it does not say of all on that worker.
    fn is_plain(&self) -> bool {
        let Self { wait, is_blocked, awaits_set, has_large_turn, cannot_pass, ref promises, timers, .. } =
            *self;
        !(is_blocked || awaits_set || has_large_turn || cannot_pass)
            && promises.is_empty()
            && (wait, timers) == (Span::ZERO, Span::ZERO)
    }
}
