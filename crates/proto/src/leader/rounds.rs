//! What a group's round takes, and so whether a member's shard can promise its part of one.

use super::{Leading, roster::Booking};
use crate::{
    Reason, Span,
    group::{GroupId, GroupMembership},
    stream::{Message, MessageId, Party},
};

/// Until a commit has been timed.
const COMMIT_GUESS: Span = Span::micros(1_500);
/// A link's measure grows while it is quiet, so a longer one than this many commits is not believed.
const ROUND_TRIP_COMMITS_MAX: i64 = 3;
/// For a worker that is in the middle of a batch.
const WORKER_BUSY: Span = Span::millis(2);

/// How long this shard has lately taken to commit a provisional turn.
#[derive(Debug)]
pub(super) struct CommitTime(Span);

impl Default for CommitTime {
    fn default() -> Self {
        Self(COMMIT_GUESS)
    }
}

impl CommitTime {
    /// One stall says little of what is to come.
    pub(super) fn observe(&mut self, took: Span) {
        self.0 += (took.min(self.0 * 2) - self.0) / 8;
    }

    /// An estimate so high that every group is refused would never be measured again.
    fn fade(&mut self) {
        self.0 = self.0 - (self.0 - COMMIT_GUESS).max(Span::ZERO) / 16;
    }
}

/// The steps of a round, as one member's shard expects them.
#[derive(Clone, Copy, Debug)]
pub(super) struct Steps {
    pub round_trip: Span,
    commit: Span,
}

impl Steps {
    /// From the end of a turn until the next member, or the decider, has heard of it.
    pub(super) fn hand_on(self) -> Span {
        self.commit + self.round_trip / 2
    }

    /// From the word that the last member is ready to the end of the last turn, if every turn costs this much.
    fn turns(self, membership: &GroupMembership, cost: Span) -> Span {
        let before = if membership.ordered { i64::from(membership.size) - 1 } else { 0 };
        self.round_trip + (cost + self.hand_on()) * before + cost
    }

    /// Likewise until the verdict has come.
    pub(super) fn hold(self, membership: &GroupMembership, cost: Span) -> Span {
        self.turns(membership, cost) + self.hand_on() * 2
    }

    /// What it takes to have a rival let go, or to repeat a lost packet.
    pub(super) fn spare(self) -> Span {
        self.hand_on() * 2 + WORKER_BUSY
    }
}

impl Leading<'_> {
    pub(super) fn steps(&self, membership: &GroupMembership) -> Steps {
        let (commit, net) = (self.leader.commit_time.0, &self.host.net);
        let round_trip = if membership.decider == self.leader.shard {
            commit
        } else {
            net.round_trip(Party::Shard(membership.decider)).min(commit * ROUND_TRIP_COMMITS_MAX)
        };
        Steps { round_trip, commit }
    }

    /// A shard knows only its own members' costs, and takes the others' to be the same. The shard of the dearest
    /// member therefore books enough for all.
    pub(super) fn booking(
        &mut self,
        group: GroupId,
        membership: &GroupMembership,
        message: &Message,
    ) -> Booking {
        let (steps, cost) = (self.steps(membership), self.plan(message.target, message.kind).1);
        let release = if membership.formed.is_some() { Span::ZERO } else { message.release };
        let closes = membership.began(message.sent).upper + membership.deadline;
        Booking {
            group,
            size: membership.size,
            is_slow: membership.is_wide() && !self.is_crowded(),
            rank: Booking::rank(closes, membership.deadline - release),
            opens: self.now.upper + (message.opens() - self.now.lower).max(Span::ZERO),
            last_start: message.expires() - steps.turns(membership, cost) - steps.spare(),
            hold: steps.hold(membership, cost),
        }
    }

    /// Refuses a member whose group has no room at its actor. True if it fits only where other members are
    /// cheaper than this one, which their decider will know.
    pub(super) fn book_member(&mut self, id: MessageId, message: &Message) -> Result<bool, Reason> {
        let Some(membership) = message.group.as_deref() else { return Ok(false) };
        let group = membership.group(id.stream.party.address(message.sender));
        let mut booking = self.booking(group, membership, message);
        let is_doubtful = booking.last_start < booking.opens;
        if is_doubtful {
            let (steps, cost) = (self.steps(membership), self.plan(message.target, message.kind).1);
            booking.last_start += steps.turns(membership, cost) - steps.turns(membership, Span::ZERO) - cost;
        }
        let (now, short_by) = (self.now.upper, booking.opens - booking.last_start);
        if short_by > Span::ZERO {
            self.leader.commit_time.fade();
            Err(Reason::DeadlineTooShort { shortest: (message.deadline + short_by).rounded_up() })
        } else if self.occupancy(message.target).members.fits(&booking, id.stream.track.priority(), now) {
            Ok(is_doubtful)
        } else {
            Err(Reason::Overloaded { retry_after: self.host.net.cluster.settings.retry_after() })
        }
    }
}
