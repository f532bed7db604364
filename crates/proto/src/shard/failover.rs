//! Takeover driven by deadlines.
//!
//! A safety message goes to all three replicas. A follower that sees no record of it passes it on, and
//! then takes over and runs it itself. A crash, a pause and a bad link are thus the same event, and a wrong
//! guess costs only a few packets. All three vouch for outcomes straight to the sender, so that a
//! receipt rests on no one node either.
//!
//! A new leader needs the same disks as the old one, and one sync more. So a follower holds no wait for a commit
//! against its leader until it has synced the entry itself.

use std::ops::Range;

use super::{Shard, feed::IDLE_HEARTBEAT};
use crate::{
    Instant, Lane, NodeId, Peer, Position, Role, Span,
    host::Host,
    net::frame::{Frame, Note, Path, Receipt, Stamp, Submit},
    state::Window,
    stream::{Party, Slot, StreamKey, runs},
};

const WATCHES_MAX: usize = 256;
const EXPIRED_AHEAD_MAX: u64 = 16_384;
const COOLING: Span = Span::millis(200);
/// A longer `takeover_delay` is patience with a leader, and must not keep a shard that has none from voting.
const VOTE_TAKES: Span = Span::millis(4);
const PROBE_EVERY: Span = Span::millis(40);
/// A leader that is heard but commits nothing for this long cannot hear its followers.
const STALLED_AFTER: Span = Span::millis(250);
/// A node that was deposed waits this long before it leads again, and twice as long each further time.
const REST: Span = Span::millis(500);
const REST_MAX: Span = Span::secs(16);
/// A replica whose program may not run the shard could only hand over, so it gives the other this long to win.
const CARETAKER_AFTER: Span = Span::millis(200);

/// A frame that reached this follower, until the log has dealt with it.
#[derive(Debug)]
struct Watch {
    submit: Submit,
    /// When the present leader's chance began.
    since: Instant,
    expires: Instant,
    /// The longest delay after which a takeover still has time to save it.
    affords: Span,
    forwarded: bool,
    /// Its entry was last seen waiting for this follower's disk.
    syncing: bool,
    vouched: bool,
    /// In any term.
    first_vouched: Option<Instant>,
}

/// How far the log has got with some messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum LogProgress {
    Unseen,
    /// This follower has the leader's entry, but not yet on its disk.
    Syncing,
    Uncommitted,
    Accepted,
    Decided,
}

#[derive(Debug)]
pub(super) struct Failover {
    watches: Vec<Watch>,
    /// Why this replica last bid.
    pub cause: Note,
    bid_at: Instant,
    /// When its present series of bids began, until a new term ends that.
    bidding_since: Instant,
    term_began: Instant,
    heard: Instant,
    idle: bool,
    committed: u64,
    progressed: Instant,
    /// Terms since anything was committed. Takeovers that do not help come less and less often.
    fruitless: u32,
    /// Each term adds [`COOLING`] to this. When all three nodes are short of processor time, takeovers only
    /// add to the load, so they come less often while it lies far ahead.
    cool_at: Instant,
    heat: u32,
    probe_at: Instant,
    rest: Span,
    rested_at: Instant,
    wake: Instant,
}

impl Failover {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            watches: Vec::new(),
            cause: Note::Silence,
            bid_at: Instant::LONG_AGO,
            bidding_since: Instant::LONG_AGO,
            term_began: Instant::LONG_AGO,
            heard: now,
            idle: false,
            committed: 0,
            progressed: now,
            fruitless: 0,
            cool_at: now,
            heat: 0,
            probe_at: now,
            rest: Span::ZERO,
            rested_at: now,
            wake: Instant::NEVER,
        }
    }

    pub(super) fn next_wake(&self) -> Instant {
        self.wake
    }

    pub(super) fn probe_soon(&mut self, now: Instant) {
        self.probe_at = self.probe_at.min(now + PROBE_EVERY / 4);
    }

    pub(super) fn heard_leader(&mut self, now: Instant, committed: u64, tip: u64, idle: bool) {
        (self.heard, self.idle, self.probe_at) = (now, idle, now + IDLE_HEARTBEAT * 3);
        if committed > self.committed || committed == tip {
            (self.committed, self.progressed, self.fruitless) = (committed, now, 0);
        }
    }

    pub(super) fn new_term(&mut self, now: Instant) {
        (self.heard, self.progressed, self.idle) = (now, now, false);
        (self.term_began, self.bidding_since) = (now, Instant::LONG_AGO);
        self.fruitless += 1;
        self.cool_at = (self.cool_at.max(now) + COOLING).min(now + COOLING * 8);
        // An election of all three needs a sync on each, and a probe would start another.
        self.probe_at = now + PROBE_EVERY * (1 << self.fruitless.min(4));
        self.watches
            .iter_mut()
            .for_each(|watch| (watch.since, watch.forwarded, watch.vouched) = (now, false, false));
    }

    pub(super) fn left_office(&mut self, now: Instant, willingly: bool) {
        (self.heard, self.progressed, self.idle, self.fruitless) = (now, now, false, 0);
        if !willingly {
            self.rest = if now - self.rested_at > self.rest * 2 + REST * 4 {
                REST
            } else {
                (self.rest * 2).clamp(REST, REST_MAX)
            };
            self.rested_at = now + self.rest;
        }
    }

    pub(super) fn is_rested(&self, now: Instant) -> bool {
        self.rested_at <= now
    }

    pub(super) fn has_bid(&self, now: Instant) -> bool {
        now - self.bid_at < STALLED_AFTER
    }

    /// When this follower vouched for these messages. A sender that went on asking had no second voucher.
    pub(super) fn vouchings(&self) -> Vec<(StreamKey, Range<u64>, Instant)> {
        let repeats = |stream| {
            self.watches
                .iter()
                .filter(|it| it.submit.stream == stream && it.submit.path == Path::Again)
                .count()
        };
        let vouching = |Watch { submit, first_vouched, .. }: &Watch| {
            let at = first_vouched.filter(|_| repeats(submit.stream) < 2)?;
            Some((submit.stream.at_receiver(), submit.range(), at))
        };
        self.watches.iter().filter_map(vouching).collect()
    }

    pub(super) fn take_waiting(&mut self) -> Vec<Submit> {
        self.wake = Instant::NEVER;
        self.watches.drain(..).map(|watch| watch.submit).collect()
    }

    /// Since when this message has waited for the leader alone, or else when the leader last got anywhere.
    fn waiting_since(&self, now: Instant, stream: StreamKey, seq: u64) -> Instant {
        let has_it = |watch: &&Watch| {
            watch.submit.stream.at_receiver() == stream && watch.submit.range().contains(&seq)
        };
        let since = |watch: &Watch| if watch.syncing { now } else { watch.since };
        self.watches.iter().find(has_it).map_or(self.progressed, since)
    }

    fn backed_off(&self, wait: Span) -> Span {
        wait * (1 << self.fruitless.max(self.heat).saturating_sub(2).min(5))
    }
}

impl Shard {
    /// Takes a frame that was meant for the leader.
    pub(super) fn watch(&mut self, host: &mut Host, submit: Submit) {
        let now = host.net.now();
        self.catch_up();
        let misdirected = matches!(submit.path, Path::Leader | Path::Again);
        if let Some(sender) = host.net.peer_of(submit.stream.from).filter(|_| misdirected) {
            self.redirect(host, sender);
        }
        let forwarded = misdirected && self.pass_on(host, &submit);
        if forwarded && submit.path == Path::Leader {
            return;
        }
        submit.asks.iter().take(16).for_each(|range| self.answer(host, &submit, range.clone(), None));
        let theirs = submit.stamp.timeline(host.net.drift_ppm()).at(now);
        let Some(last) = submit.items.iter().map(|item| item.message.expires()).max() else { return };
        // A recipient that was stopped just in time still owes its sender a receipt.
        let expires = now + (last - theirs.upper).clamp(Span::ZERO, Span::secs(1)) + host.net.step.tick;
        let affords = submit.items.iter().map(|item| item.message.deadline).min().unwrap_or_default() / 4;
        if self.failover.watches.len() == WATCHES_MAX {
            let ordinary =
                self.failover.watches.iter().position(|it| !host.is_safety(it.submit.stream.at_receiver()));
            match ordinary {
                Some(at) => drop(self.failover.watches.remove(at)),
                None if host.is_safety(submit.stream.at_receiver()) => drop(self.failover.watches.remove(0)),
                None => return,
            }
        }
        self.failover.watches.push(Watch {
            submit,
            since: now,
            expires,
            affords,
            forwarded,
            syncing: false,
            vouched: false,
            first_vouched: None,
        });
    }

    pub(super) fn watch_leader(&mut self, host: &mut Host) {
        let step = host.net.step;
        self.failover.wake = Instant::NEVER;
        self.failover.heat = ((self.failover.cool_at - step.now).0 / COOLING.0).max(0) as u32;
        if !self.failover.watches.is_empty() {
            self.catch_up();
        }
        let mut watches = std::mem::take(&mut self.failover.watches);
        watches.retain_mut(|watch| watch.expires > step.now && self.tend(host, watch));
        self.failover.watches = watches;
        if self.replica.role() == Role::Recovering {
            if step.on_tick && self.failover.probe_at <= step.now {
                self.failover.probe_at = step.now + PROBE_EVERY + self.round_trip(host) * 2;
                self.replica.probe();
            }
        } else if step.now - self.failover.heard.min(self.failover.progressed) > step.tick * 3 / 4
            && (!self.replica.in_full_election() || self.failover.probe_at <= step.now)
        {
            if self.is_syncing(self.replica.committed() + 1) {
                self.failover.progressed = step.now;
            }
            let rested = self.failover.bid_at + self.failover.backed_off(step.tick) + self.round_trip(host);
            let bid_at =
                rested.max(self.leader_is_gone_at(host) + step.tick / 2 * (1 + 2 * self.place_in_line(host)));
            if bid_at <= step.now {
                self.bid(host, Note::Silence);
            } else {
                self.failover.wake = self.failover.wake.min(bid_at);
            }
        }
    }

    /// Whether to vote for a follower that wants to take over. One that is merely cut off finds no taker.
    pub(super) fn agrees_to_takeover(
        &mut self,
        host: &mut Host,
        candidate: NodeId,
        last: Position,
        cause: Note,
    ) -> bool {
        self.failover.cause = cause;
        self.catch_up();
        if self.leader.is_some() {
            self.reassure(host, candidate, matches!(cause, Note::Waiting { .. }));
            return false;
        }
        match cause {
            // A node that wakes from a pause finds hundreds of bids in its socket. One vote answers them all.
            _ if self.has_unused_vote(
                host,
                candidate,
                host.net.cluster.settings.takeover_delay.min(VOTE_TAKES) / 4,
            ) =>
            {
                false
            }
            _ if self.is_about_to_win(host) && last <= self.replica.log().last() => false,
            Note::Waiting { stream, seq } => match self.log_progress(stream, seq..seq.saturating_add(1)) {
                LogProgress::Unseen => true,
                LogProgress::Syncing => false,
                // The leader has done its part, and its voucher and this one's should be on their way.
                LogProgress::Uncommitted => {
                    let now = host.net.now();
                    now - self.failover.waiting_since(now, stream, seq) > self.takeover_delay(host) * 2
                }
                LogProgress::Accepted => host.net.now() - self.failover.heard > self.takeover_delay(host),
                LogProgress::Decided => false,
            },
            // A node that can send but not hear would take every vote and use none.
            _ => {
                !self.has_unused_vote(host, candidate, self.failover.backed_off(host.net.step.tick * 6))
                    && self.leader_is_gone_at(host) < host.net.now()
            }
        }
    }

    /// When two bids cross, the rival's vote is already on its way, and voting back would only start again.
    fn is_about_to_win(&self, host: &Host) -> bool {
        let vote_takes = self.takeover_delay(host).min(VOTE_TAKES.max(self.round_trip(host) * 3 / 2));
        self.place_in_line(host) == 0 && host.net.now() - self.failover.bidding_since < vote_takes * 3 / 2
    }

    /// Whether this term is the candidate's, has had no leader, and is younger than `age`.
    fn has_unused_vote(&self, host: &Host, candidate: NodeId, age: Span) -> bool {
        self.replica.leader().is_none()
            && self.replica.term_owner() == candidate
            && host.net.now() - self.failover.heard < age
    }

    fn leader_is_gone_at(&self, host: &Host) -> Instant {
        let failover = &self.failover;
        let heartbeat = if failover.idle {
            IDLE_HEARTBEAT * 2
        } else if self.is_syncing(self.replica.committed() + 1) {
            // Hurry would gain nothing, and the next heartbeat may be lying unread.
            host.net.step.tick * 5 / 2
        } else {
            host.net.step.tick * 3 / 2
        };
        (failover.heard
            + failover.backed_off(heartbeat + self.round_trip(host))
            + host.net.unease()
            + host.net.hiccups())
        .min(failover.progressed + failover.backed_off(STALLED_AFTER))
    }

    /// False if there is no leader to pass it to.
    fn pass_on(&self, host: &mut Host, submit: &Submit) -> bool {
        let lane = if submit.stream.track.is_safety() { Lane::Safety } else { Lane::Prompt };
        self.leadership()
            .inspect(|_| {
                // A leader that ignored a client that it has never met would be deposed for it.
                if let Party::Client(client) = submit.stream.from
                    && host.is_safety(submit.stream.at_receiver())
                    && let Some(permit) = host.permits.get(&client)
                {
                    let grant = Box::new(permit.grant.clone());
                    self.forward(host, lane, Frame::Introduce { client, name: permit.name.clone(), grant });
                }
                self.forward(host, lane, Frame::Submit(Submit { path: Path::Forwarded, ..submit.clone() }))
            })
            .is_some()
    }

    /// False once the watch is over.
    fn tend(&mut self, host: &mut Host, watch: &mut Watch) -> bool {
        let (now, stream, range) = (host.net.now(), watch.submit.stream.at_receiver(), watch.submit.range());
        let (log_progress, safety) = (self.log_progress(stream, range.clone()), host.is_safety(stream));
        if log_progress == LogProgress::Decided || log_progress == LogProgress::Accepted && !safety {
            if watch.submit.path == Path::Again || !watch.vouched {
                self.answer(host, &watch.submit, range, None);
            }
            return false;
        }
        if !safety {
            watch.forwarded = watch.forwarded || self.pass_on(host, &watch.submit);
            return true;
        }
        if std::mem::replace(&mut watch.syncing, log_progress == LogProgress::Syncing) {
            watch.since = now;
        }
        if watch.syncing {
            return true;
        }
        if let Some(synced) = self
            .replica
            .vouched()
            .filter(|&synced| !watch.vouched && self.is_decided(stream, range.clone(), synced))
        {
            watch.vouched = true;
            watch.first_vouched.get_or_insert(now);
            self.answer(host, &watch.submit, range.clone(), Some(synced));
        }
        // A node that is short of processor time waits longer, but never so long that the stop is lost.
        let delay = self.takeover_delay(host).min(self.least_delay(host).max(watch.affords));
        let in_line = self.failover.backed_off(delay) * 6 / 10 * self.place_in_line(host);
        // Where packets often queue, it waits until a takeover can only just be in time.
        let delay = self.failover.backed_off(delay.max(host.net.hiccups().min(watch.affords * 9 / 5)));
        let (forward_at, bid_at) = match log_progress {
            LogProgress::Unseen => (watch.since + delay / 2, watch.since + delay),
            // Any two vouchers suffice, so the sender is probably content.
            LogProgress::Uncommitted => (watch.since + delay * 2, watch.since + delay * 4),
            _ => (Instant::NEVER, watch.since.max(self.failover.heard) + delay * 2),
        };
        if !watch.forwarded && forward_at <= now {
            watch.forwarded = true;
            self.pass_on(host, &watch.submit);
        }
        // A new leader's first entry needs the time for a vote to get there, and for the entry to get here.
        let bid_at = bid_at.max(self.failover.term_began + delay + self.round_trip(host) * 2);
        let again_after = delay / 2;
        let mut bid_at = (bid_at + in_line).max(self.failover.bid_at + again_after);
        if bid_at <= now {
            if log_progress != LogProgress::Unseen || self.could_be_logged(host, &watch.submit) {
                self.bid(host, Note::Waiting { stream, seq: range.end - 1 });
            }
            bid_at = now + again_after;
        }
        self.failover.wake =
            self.failover.wake.min(if watch.forwarded { bid_at } else { bid_at.min(forward_at) });
        true
    }

    /// Whether a sound leader would have logged this frame by now. A broken client's may follow a gap, or
    /// more expired messages than one step turns away, or pass its quota. No takeover would help with those.
    fn could_be_logged(&self, host: &Host, submit: &Submit) -> bool {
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
            && range.end.saturating_sub(base) <= host.net.cluster.settings.unsettled_max()
    }

    fn bid(&mut self, host: &Host, cause: Note) {
        if !self.is_fit(host) && host.net.now() - self.failover.heard < CARETAKER_AFTER {
            return;
        }
        if !self.failover.has_bid(host.net.now()) || self.failover.bidding_since == Instant::LONG_AGO {
            self.failover.bidding_since = host.net.now();
        }
        (self.failover.bid_at, self.failover.cause) = (host.net.now(), cause);
        self.replica.bid();
    }

    fn log_progress(&self, stream: StreamKey, range: Range<u64>) -> LogProgress {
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
    fn is_syncing(&self, index: u64) -> bool {
        self.replica.leader().is_some()
            && self.replica.synced() < self.replica.log().last().index
            && self.replica.vouched().is_none_or(|vouched| vouched < index)
    }

    fn is_decided(&self, stream: StreamKey, range: Range<u64>, index: u64) -> bool {
        let inbox = self.state.inbox.get(&stream).filter(|inbox| inbox.end() >= range.end);
        inbox.is_some_and(|inbox| inbox.range(range).all(|(_, slot)| slot.is_done() && slot.index() <= index))
    }

    /// Tells the sender what is committed, or else what this follower has synced up to `vouched`.
    fn answer(&self, host: &mut Host, submit: &Submit, range: Range<u64>, vouched: Option<u64>) {
        let (Some(inbox), Some(timeline)) =
            (self.state.inbox.get(&submit.stream.at_receiver()), self.timeline)
        else {
            return;
        };
        let (mut found, index) = (Vec::new(), vouched.unwrap_or(self.replica.committed()));
        runs(inbox, range.start..range.end.min(range.start.saturating_add(1024)), index, &mut found);
        found.truncate(128);
        if found.is_empty() || self.replica.role() == Role::Recovering {
            return;
        }
        let receipt = Receipt {
            stream: submit.stream,
            leader: self.leadership(),
            stamp: Stamp::of(&timeline, host.net.now()),
            vouched: vouched.map(|_| self.replica.term()),
            seen: self.state.seen(submit.stream.at_receiver(), 0, &found),
            runs: found,
            wanted: None,
        };
        let lane = if submit.stream.track.is_safety() { Lane::Safety } else { Lane::Prompt };
        host.net.send_to(submit.stream.from, host.net.step.at_once(lane), Frame::Receipt(receipt));
    }

    /// Followers fire in a fixed order, so that they do not cross. One that should not lead goes last.
    fn place_in_line(&self, host: &Host) -> i64 {
        let first = self.replica.seats().seated().find(|&node| node != self.replica.term_owner());
        if host.is_fit_to_lead() && self.failover.is_rested(host.net.now()) {
            // Nobody waits for a replica that will not bid.
            i64::from(first.is_some_and(|first| first != host.id && !self.is_barred(host, first)))
        } else {
            2
        }
    }

    fn takeover_delay(&self, host: &Host) -> Span {
        self.least_delay(host).max(self.round_trip(host) * 3 / 2)
    }

    /// What the network alone calls for.
    fn least_delay(&self, host: &Host) -> Span {
        host.net.cluster.settings.takeover_delay.max((self.round_trip(host) - host.net.lag()) * 3 / 2)
    }

    /// To the nearer of the other two: a slow link to one of them is a reason to act, not to wait.
    pub(super) fn round_trip(&self, host: &Host) -> Span {
        self.replica.others().filter_map(|node| host.net.width(Peer::Node(node))).min().unwrap_or_default()
            + host.net.lag()
    }
}
