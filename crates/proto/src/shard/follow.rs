//! A follower takes its leader's entries, puts them back in order, and acknowledges them.

use std::collections::VecDeque;

use super::Shard;
use crate::{
    Instant, Lane, NodeId, Pool, Span,
    host::Host,
    net::frame::Note,
    replication::{Effect, Message},
    stream::Party,
};

/// A full disk still takes entries this small, so that refusals can be committed.
const REFUSALS_BYTES_MAX: usize = 2 << 10;
const EARLY_MAX: usize = 128;
/// How long an urgent message may wait for one that it overtook.
const URGENT_GAP: Span = Span::micros(400);

#[derive(Debug, Default)]
pub(super) struct Following {
    /// Messages that overtook an earlier one.
    early: Vec<(NodeId, Message, Note)>,
    /// When to say that entries are missing, and on which lane.
    gap: Option<(Instant, Lane)>,
    /// Entries that are acknowledged as soon as they are synced, and on which lane.
    awaited: VecDeque<(u64, Lane)>,
    /// The log or the disk has moved on since the last acknowledgement.
    news: bool,
    /// A heartbeat has come since the last acknowledgement.
    asked: bool,
    /// When its leader last spoke.
    pub heard_at: Instant,
    acknowledged_at: Instant,
    asked_again_at: Instant,
    /// When the message arrived that showed the gap.
    gap_since: Instant,
    /// When it last had all that its leader had committed.
    pub in_step_at: Option<Instant>,
}

impl Following {
    /// Starts afresh, under another term or other seats.
    pub(super) fn after(earlier: &Self) -> Self {
        Self { heard_at: earlier.heard_at, ..Self::default() }
    }

    pub(super) fn synced(&mut self) {
        self.news = true;
    }

    /// What an older run of a node said must not be acted on once a newer has spoken.
    pub(super) fn forget(&mut self, node: NodeId) {
        self.early.retain(|(from, ..)| *from != node);
    }

    pub(super) fn next_wake(&self) -> Instant {
        self.gap.filter(|(_, lane)| *lane != Lane::Lazy).map_or(Instant::NEVER, |(at, _)| at)
    }
}

impl Shard {
    pub(super) fn handle_append(&mut self, host: &mut Host, from: NodeId, message: &Message, note: Note) {
        // Its leader should have stopped by now. The last of the disk is for stops and for a start.
        if self.pool == Pool::Planning
            && host.room.is_exhausted()
            && let Message::Append { entries, .. } = message
            && entries.iter().map(|entry| entry.bytes.len()).sum::<usize>() > REFUSALS_BYTES_MAX
        {
            return;
        }
        let before = self.replica.log().last();
        self.try_append(host, from, message, note);
        if self.following.early.is_empty() || self.replica.log().last() == before {
            return;
        }
        let mut early = std::mem::take(&mut self.following.early);
        early.sort_by_key(
            |(_, message, _)| if let Message::Append { previous, .. } = message { previous.index } else { 0 },
        );
        self.following.gap = None;
        early.into_iter().for_each(|(from, message, note)| self.try_append(host, from, &message, note));
    }

    fn try_append(&mut self, host: &mut Host, from: NodeId, message: &Message, note: Note) {
        let (
            &Message::Append { term, committed, tip, ref entries, .. },
            Note::Log { answer, pace, period, .. },
        ) = (message, note)
        else {
            return;
        };
        let (now, before, has_entries) = (host.net.now(), self.replica.term(), !entries.is_empty());
        let effect = self.replica.handle(from, message);
        self.adopt_time(host, effect, note);
        self.settle(host, answer);
        if self.replica.term() != before {
            self.failover.new_term(now);
            self.following = Following::after(&self.following);
        }
        if self.replica.leaders_term() != term || self.replica.leader() != Some(from) {
            return;
        }
        if self.replica.is_learning() {
            self.learning.hear_leader(now);
        }
        host.net.learn_leader(Party::Shard(self.id), self.leadership());
        host.net.rhythm.follow(period);
        self.failover.heard_leader(now, committed, tip, pace);
        let has_synced_all =
            answer != Lane::Lazy && tip <= self.replica.synced() && self.has_little_uncommitted();
        let following = &mut self.following;
        (following.asked, following.heard_at) = (true, now);
        if self.replica.committed() >= committed {
            following.in_step_at = following.in_step_at.max(Some(host.net.spoke_after(from)));
        }
        if effect == Effect::Gap {
            let at = now + if answer == Lane::Lazy { host.net.step.tick / 4 } else { URGENT_GAP };
            let at = at.max(following.asked_again_at);
            if following.gap.is_none() {
                following.gap_since = now - host.net.unread;
            }
            following.gap =
                Some(following.gap.map_or((at, answer), |(was, lane)| (at.min(was), lane.min(answer))));
            if following.early.len() == EARLY_MAX {
                following.early.remove(0);
            }
            following.early.push((from, message.clone(), note));
        } else if has_entries {
            if answer != Lane::Lazy {
                following.awaited.push_back((self.replica.log().last().index, answer));
            }
            following.news = true;
        } else if has_synced_all && following.awaited.is_empty() {
            // Its acknowledgement may have been lost.
            following.awaited.push_back((tip, answer));
        }
    }

    /// Whether it may have been given something before what must precede it.
    pub(crate) fn has_gap(&self) -> bool {
        self.leader.as_ref().map_or(self.following.gap.is_some(), |leader| leader.router.has_arrivals())
    }

    pub(crate) fn acknowledge(&mut self, host: &mut Host) {
        if self.leader.is_some() {
            return;
        }
        let (step, following) = (host.net.step, &mut self.following);
        // What is missing may lie unread. To ask for it would pass for a loss, and bring repeats, slices and parity.
        if !host.net.reading.is_short_of(following.gap_since)
            && let Some((_, lane)) = following
                .gap
                .take_if(|&mut (at, lane)| at <= step.now && (step.on_tick || lane != Lane::Lazy))
        {
            // The next message that does not fit asks again, once the answer has had time to come.
            following.asked_again_at = step.now + if lane == Lane::Lazy { step.tick } else { URGENT_GAP * 5 };
            following.early.retain(
                |(_, message, _)| matches!(message, Message::Append { entries, .. } if !entries.is_empty()),
            );
            return self.send_ack(host, lane.min(Lane::Prompt), true);
        }
        let synced = self.replica.synced();
        let urgent = std::iter::from_fn(|| following.awaited.pop_front_if(|(index, _)| *index <= synced))
            .map(|(_, lane)| lane)
            .min();
        let due = step.on_tick
            && (following.news
                || following.asked && step.now - following.acknowledged_at > step.tick * 3 / 2);
        if urgent.is_some() || due {
            self.send_ack(host, urgent.unwrap_or(Lane::Lazy), false);
        }
    }

    pub(super) fn send_ack(&mut self, host: &mut Host, lane: Lane, gap: bool) {
        let now = host.net.now();
        (self.following.news, self.following.asked, self.following.acknowledged_at) = (false, false, now);
        if let Some((leader, ack)) = self.replica.ack(gap) {
            let consent = if host.stands_aside() || self.stuck.is_reluctant(now) {
                Note::Reluctant
            } else {
                self.failover.consent(&host.net)
            };
            let willing = host.can_lead() && self.failover.is_rested(now) && self.is_fit(host);
            self.send(host, leader, lane, ack, if willing { consent } else { Note::Unwilling });
        }
    }
}
