//! What a follower knows of its log and its network, for [`Failover`](super::Failover) to judge by.

use std::ops::Range;

use crate::{
    Instant, Role, Span, Timeline,
    net::{
        Net,
        frame::{Leadership, Receipt, Stamp, Submit},
    },
    permits::Permits,
    replication::Replica,
    state::{State, Window},
    stream::{Party, Slot, StreamKey, runs},
};

const EXPIRED_AHEAD_MAX: u64 = 16_384;

/// Where messages are judged, the state must reflect the whole log.
pub(in crate::shard) struct View<'a> {
    pub replica: &'a Replica,
    pub state: &'a State,
    pub net: &'a Net,
    pub permits: &'a Permits,
    pub timeline: Option<Timeline>,
    pub leader: Option<Leadership>,
    pub round_trip: Span,
    /// This node's disk, clock and processor are good enough to lead.
    pub is_sound: bool,
    /// Its program may run the shard.
    pub may_run: bool,
    /// The other follower comes first in line, and may campaign.
    pub is_second: bool,
}

/// How far the log has got with some messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LogProgress {
    Unseen,
    /// This follower has the leader's entry, but not yet on its disk.
    Syncing,
    Uncommitted,
    Accepted,
    Decided,
}

impl View<'_> {
    pub(super) fn now(&self) -> Instant {
        self.net.now()
    }

    pub(super) fn is_safety(&self, stream: StreamKey) -> bool {
        self.permits.is_safety(self.now(), stream)
    }

    pub(super) fn log_progress(&self, stream: StreamKey, range: Range<u64>) -> LogProgress {
        let Some(inbox) = self.state.inbox.get(&stream).filter(|inbox| inbox.end() >= range.end) else {
            return LogProgress::Unseen;
        };
        let log_progress =
            inbox.range(range).map(|(_, slot)| match slot.index() <= self.replica.committed() {
                false if self.is_syncing(slot.index()) => LogProgress::Syncing,
                false => LogProgress::Uncommitted,
                true if slot.is_done() => LogProgress::Decided,
                true => LogProgress::Accepted,
            });
        log_progress.min().unwrap_or(LogProgress::Decided)
    }

    /// Whether only its own disk keeps this follower from counting toward the commit of this entry.
    pub(super) fn is_syncing(&self, index: u64) -> bool {
        self.replica.leader().is_some()
            && self.replica.synced() < self.replica.log().last().index
            && self.replica.vouched().is_none_or(|vouched| vouched < index)
    }

    pub(super) fn is_decided(&self, stream: StreamKey, range: Range<u64>, index: u64) -> bool {
        let inbox = self.state.inbox.get(&stream).filter(|inbox| inbox.end() >= range.end);
        inbox.is_some_and(|inbox| inbox.range(range).all(|(_, slot)| slot.is_done() && slot.index() <= index))
    }

    /// Whether a sound leader would have logged this frame by now. A broken client's may follow a gap, or
    /// more expired messages than one step turns away, or pass its quota. No takeover would help with those.
    pub(super) fn could_be_logged(&self, submit: &Submit) -> bool {
        let Party::Client(_) = submit.stream.from else { return true };
        let (inbox, range) = (self.state.inbox.get(&submit.stream.at_receiver()), submit.range());
        let (base, end) = inbox.map_or((0, 0), |inbox| (inbox.base, inbox.end()));
        let is_blocked = |inbox: &&Window<Slot>| inbox.items.front().is_some_and(|slot| !slot.is_done());
        let (base, end) = if inbox.filter(is_blocked).is_some() {
            (base, end)
        } else {
            (base.max(submit.floor), end.max(submit.floor))
        };
        range.start <= end.max(submit.floor + submit.closed)
            && range.start.saturating_sub(end) <= EXPIRED_AHEAD_MAX
            && range.end.saturating_sub(base) <= crate::leader::unsettled_max(&self.net.cluster.settings)
    }

    pub(super) fn takeover_delay(&self) -> Span {
        self.least_delay().max(self.round_trip * 3 / 2)
    }

    /// What the network alone calls for.
    pub(super) fn least_delay(&self) -> Span {
        self.net.cluster.settings.takeover_delay.max((self.round_trip - self.net.lag()) * 3 / 2)
    }

    /// Tells the sender what is committed, or else what this follower has synced up to `vouched`.
    pub(super) fn receipt(
        &self,
        submit: &Submit,
        range: Range<u64>,
        vouched: Option<u64>,
    ) -> Option<Receipt> {
        let (Some(inbox), Some(timeline)) =
            (self.state.inbox.get(&submit.stream.at_receiver()), self.timeline)
        else {
            return None;
        };
        let (mut found, index) = (Default::default(), vouched.unwrap_or(self.replica.committed()));
        runs(inbox, range.start..range.end.min(range.start.saturating_add(1024)), index, &mut found);
        found.truncate(128);
        if found.is_empty() || self.replica.role() == Role::Recovering {
            return None;
        }
        Some(Receipt {
            stream: submit.stream,
            leader: self.leader,
            stamp: Stamp::of(&timeline, self.now()),
            vouched: vouched.map(|_| self.replica.term()),
            seen: self.state.seen(submit.stream.at_receiver(), 0, &found),
            runs: found,
            wanted: None,
            advice: None,
        })
    }
}
