//! The memory of `requires`: the deliveries that may permit a message.

use serde::{Deserialize, Serialize};

use super::{
    cell::{Timing, Verdict},
    rule::{Requires, Role},
};
use tidegate_base::{LowerTime, Moment, Span, UpperTime};

/// Beyond this many for one key, permits are merged, which can only permit less.
const PERMITS_MAX: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RulePermits {
    /// In the order of the log.
    live: Vec<RulePermit>,
    /// The end of the latest revocation, if a permit from before it may yet be logged.
    revoked: Option<UpperTime>,
}

/// One or more deliveries, with the least favourable of their times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct RulePermit {
    uses: u64,
    sent: UpperTime,
    started: UpperTime,
    ended: LowerTime,
}

impl RulePermit {
    fn ripens(&self, limits: &Requires) -> LowerTime {
        if limits.at_least == Span::ZERO { LowerTime::LONG_AGO } else { self.ended + limits.at_least }
    }

    fn expires(&self, limits: &Requires) -> UpperTime {
        after(self.started, limits.within).min(after(self.sent, limits.sent_within))
    }

    fn covers(&self, limits: &Requires, turn: &Timing) -> bool {
        self.ripens(limits) <= turn.started.lower && turn.ended.upper <= self.expires(limits)
    }

    fn merged(self, other: Self) -> Self {
        Self {
            uses: self.uses + other.uses,
            sent: self.sent.min(other.sent),
            started: self.started.min(other.started),
            ended: self.ended.max(other.ended),
        }
    }
}

fn after(time: UpperTime, limit: Option<Span>) -> UpperTime {
    limit.map_or(UpperTime::NEVER, |limit| time + limit)
}

impl RulePermits {
    pub(super) fn times_mut(&mut self) -> [Option<&mut i64>; 3] {
        let Some(RulePermit { sent, started, ended, .. }) = self.live.last_mut() else {
            return [None, None, None];
        };
        [&mut started.0, &mut ended.0, &mut sent.0].map(Some)
    }

    pub(super) fn revoked(&self) -> Option<UpperTime> {
        self.revoked
    }

    /// `None` if it has no permit from then or before.
    pub(super) fn after(&self, time: UpperTime) -> Option<Self> {
        let live = || self.live.iter().filter(|permit| permit.started > time);
        (live().count() < self.live.len())
            .then(|| Self { live: live().copied().collect(), revoked: self.revoked })
    }

    pub(super) fn are_all_after(&self, time: UpperTime) -> bool {
        self.live.iter().all(|permit| permit.started > time)
    }

    pub(super) fn verdict(&self, limits: &Requires, now: Moment) -> Verdict {
        let fresh = || self.live.iter().filter(|permit| now.upper < permit.expires(limits));
        let ripe = fresh().filter(|permit| permit.ripens(limits) <= now.lower);
        ripe.map(|permit| permit.expires(limits))
            .max()
            .ok_or_else(|| fresh().map(|permit| permit.ripens(limits)).min().unwrap_or(LowerTime::NEVER))
    }

    pub(super) fn record(&mut self, limits: &Requires, role: Role, turn: &Timing, out_of_order: bool) {
        match role {
            Role::Gated if limits.once => self.spend(limits, turn),
            Role::Ends if out_of_order => {
                self.live.retain(|permit| permit.started > turn.ended.upper);
                self.revoked = self.revoked.max(Some(turn.ended.upper));
            }
            Role::Ends => self.live.clear(),
            Role::Starts if self.revoked.is_none_or(|revoked| revoked <= turn.started.upper) => {
                self.grant(limits, turn);
            }
            _ => {}
        }
    }

    fn grant(&mut self, limits: &Requires, turn: &Timing) {
        let new = RulePermit {
            uses: 1,
            sent: turn.sent.upper,
            started: turn.started.upper,
            ended: turn.ended.lower,
        };
        if !limits.once && limits.at_least == Span::ZERO {
            self.live.retain(|old| old.expires(limits) > new.expires(limits) || old.started > new.started);
        }
        let timeless = limits.at_least == Span::ZERO && new.expires(limits) == UpperTime::NEVER;
        let merge = timeless || self.live.len() >= PERMITS_MAX;
        match self.live.last_mut().filter(|_| merge) {
            Some(last) if limits.once => *last = last.merged(new),
            Some(last) => *last = new,
            None => self.live.push(new),
        }
    }

    /// Uses up the permit that covers the whole turn and expires last, since that one's life was lent to its commands.
    fn spend(&mut self, limits: &Requires, turn: &Timing) {
        let covering = self.live.iter_mut().filter(|permit| permit.covers(limits, turn));
        if let Some(permit) = covering.max_by_key(|permit| permit.expires(limits)) {
            permit.uses -= 1;
        }
    }

    /// If no permit covers the turn, other limits let it run, on any permit that it followed. Those are merged and lose one
    /// use, so what is left is no better than what the turn did not use.
    pub(super) fn spend_unknown(&mut self, limits: &Requires, turn: &Timing) {
        if self.live.iter().any(|permit| permit.covers(limits, turn)) {
            return;
        }
        let earlier = self.live.extract_if(.., |permit| permit.started <= turn.started.upper);
        if let Some(all) = earlier.reduce(RulePermit::merged).filter(|all| all.uses > 1) {
            self.live.insert(0, RulePermit { uses: all.uses - 1, ..all });
        }
    }

    /// Returns until when something here matters.
    pub(super) fn prune(&mut self, limits: &Requires, now: Moment) -> Option<UpperTime> {
        self.live.retain(|permit| permit.uses > 0 && now.upper < permit.expires(limits));
        // A permit from before a revocation would have expired by then anyway.
        let forgotten = |revoked| after(revoked, limits.within).min(after(revoked, limits.sent_within));
        self.revoked = self.revoked.filter(|&revoked| now.upper < forgotten(revoked));
        self.live.iter().map(|permit| permit.expires(limits)).chain(self.revoked.map(forgotten)).max()
    }
}
