//! Logs of different [histories](super::ancestry) among one shard's members.
//!
//! # Why it is safe
//!
//! One disk at most is bad. So a log that disagrees with another is that one if it is known to be old or damaged. So
//! is one that disagrees with two that are not, unless it only has entries that never counted. A member that has voted for
//! one side counts with it, as it would had that side's first entry reached it. If it has voted for both, its later vote
//! counts. Otherwise either may hold what the other lacks, and the shard waits for an operator. No election begins while any disagree.
//!
//! It also waits if one member is a copy, another is a copy or empty, and the third has entries that both lack. That may be
//! the only disk with confirmed turns. Or it was left out of a restore, and would bring back turns that other shards have
//! given up.
//!
//! A replica gives way by *setting its log aside*: it goes on as a blank one, so it cannot make a second bad disk
//! pass. The disk keeps the log until the replica takes a leader's in its place, and a restart finds it again.

use std::cmp::Reverse;

use super::{Action, Log, Message, Replica, Unsynced, meta::Since4, recovery::ProbeAnswer};
use tidegate_base::{Entry, NodeId, Position, Snapshot, Write};

impl Replica {
    /// Deals with members whose logs disagree. True if none do.
    pub(super) fn reconcile(&mut self, all: &[(NodeId, usize, ProbeAnswer)]) -> bool {
        let is_pair = self.seats.out().is_some();
        let weigh = |(node, _, own): &(NodeId, usize, ProbeAnswer)| {
            let against = || all.iter().filter(|(.., other)| !own.log.agrees_with(&other.log));
            // A pair's survivor was in every quorum, unless it has been replaced. Then the other's log is the later.
            let has_survived =
                is_pair && own.healthy && all.iter().all(|(.., it)| it.log.last <= own.log.last);
            let witnesses = against().filter(|(.., other)| other.is_sound()).count();
            let vote = all.iter().filter_map(|(.., it)| it.vote_for(&own.log)).max();
            against().next().map(|_| ((own.is_sound(), Reverse(witnesses), has_survived, vote), *node))
        };
        let mut disputed: Vec<_> = all.iter().filter_map(weigh).collect();
        disputed.sort_unstable();
        match disputed[..] {
            [(least, _), (next, _), ..] if least == next => {
                self.await_choice(all, disputed.into_iter().map(|(_, node)| node).collect())
            }
            [(_, node), ..] if node == self.me => self.set_log_aside(),
            [(_, node), ..] => self.send(node, Message::Nominate),
            [] => {
                self.impasse.left_out = self.left_out_of_restore(all);
                if self.impasse.left_out.is_none() {
                    return true;
                }
                self.await_choice(all, self.seats.seated().collect());
            }
        }
        false
    }

    /// The member that still has an entry which both others have gone back on, unless an operator has chosen. A disk seldom
    /// notes its commit, so any entry may have counted.
    fn left_out_of_restore(&self, all: &[(NodeId, usize, ProbeAnswer)]) -> Option<NodeId> {
        let (node, _, later) = all.iter().find(|(.., it)| it.is_sound() && !it.is_copy)?;
        // Whether it is a copy, if it has gone back.
        let judge = |is_copy: bool, is_lost: bool, last: Position| {
            ((is_copy || is_lost) && last.index < later.log.last.index).then_some(is_copy)
        };
        let seated = all.iter().filter(|(other, ..)| other != node);
        let seated = seated.map(|(other, _, it)| {
            judge(it.is_copy, self.has_lost_data(*other, it), it.log.last)
                .filter(|_| !it.was_weighed_for(&later.log))
        });
        // One bad disk must not make a pair wait, so the member that is out counts only if it has been heard.
        let out = self.seats.out().map(|node| {
            let &(is_copy, last) = self.rivals.gone_back.get(&node)?;
            judge(is_copy, true, last)
        });
        let copies: Vec<_> = seated.chain(out).collect::<Option<_>>()?;
        let is_chosen =
            self.impasse.waives_data.is_some() || all.iter().any(|(.., it)| it.waives_data.is_some());
        (copies.contains(&true) && !is_chosen).then_some(*node)
    }

    /// An operator gives up the later log, which completes the restore, or an earlier one, which undoes it.
    pub(super) fn choose_in_restore(&mut self, given_up: NodeId) {
        if self.impasse.left_out == Some(given_up) {
            if given_up != self.me {
                return;
            }
            self.set_log_aside();
        }
        self.impasse.waives_data = Some(given_up);
    }

    /// Waits for an operator to give up the log of one of these members.
    fn await_choice(&mut self, all: &[(NodeId, usize, ProbeAnswer)], sides: Vec<NodeId>) {
        self.impasse.forks = sides;
        self.impasse.forks.sort_unstable();
        // One that is healthy does not ask by itself, and must know in order to obey an operator.
        if let Some(&(node, ..)) = all.iter().find(|(node, _, it)| it.healthy && *node != self.me) {
            self.send(node, Message::Nominate);
        }
    }

    /// Whether a leader's message shows that what this replica took for committed is not. Only the `tip` of its
    /// first message is sure to be newer than that commit.
    pub(super) fn contradicts_commit(
        &self,
        previous: Position,
        entries: &[Entry],
        tip: Option<Position>,
    ) -> bool {
        let known = self.log.base().index..=self.committed;
        let differs = |it: Position| known.contains(&it.index) && !self.log.holds(it);
        tip.is_some_and(|tip| tip.index < self.committed || differs(tip))
            || differs(previous)
            || entries.iter().any(|entry| differs(entry.position))
    }

    /// Goes on without a log that is of no use, and recovers as a blank replica.
    pub fn set_log_aside(&mut self) {
        self.is_aside |= self.log.last().index > 0;
        (self.log, self.committed, self.coming_seats) = (Log::default(), 0, None);
        self.weighed_in = None;
        self.forget_synced_after(0);
        self.lose_health();
        (self.kept, self.history.outdated) = (Since4 { blank: true, ..Since4::default() }, false);
        self.write_meta(Unsynced::Index(0), self.term.epoch());
        self.actions.push_back(Action::Reseat { emptied: true });
    }

    /// Call it only when a better log is held elsewhere.
    pub(super) fn erase_what_is_aside(&mut self) {
        if std::mem::take(&mut self.is_aside) {
            self.write(Unsynced::Index(0), Write::Install(Snapshot::default()));
        }
    }
}
