//! One send window for a process, over all its peers. It keeps the host's send queue short, so that stops pass.
//!
//! All that leaves is counted. What can wait stays with its owner, who asks here before making a frame. So nothing
//! queues below the retry timers, and nothing that has expired or been answered is sent.
//!
//! The argument:
//! - The host's queue is first in, first out. If a probe that follows a burst is delayed by `d`, the whole burst
//!   had left within `d`. That is a lower bound on the link's rate, and a slow peer can only make it lower.
//! - The window goes by the best such bound, and lowers it only when several probes in a row are late. Loss
//!   changes nothing.
//! - It opens only while the queue, at that rate, is under [`TARGET`]. So a stop waits for that, one more frame,
//!   and what else never waits.
//! - No promise of safety rests on it. It only delays, and every wait ends, since the queue drains with time.

use std::collections::VecDeque;

use crate::{Instant, NodeId, Priority, Span};

/// The queue that waiting traffic may build.
const TARGET: Span = Span::micros(1500);
/// Until the link has shown its limit, the window is this many times as large.
const TRIAL_SIZES: usize = 3;
/// Those who wait are woken when this much is left, so that the link does not idle.
const REFILL: Span = Span::micros(200);
/// The window is taken to be the limit for this long after it last held something back.
const LIMITS_FOR: Span = Span::millis(100);
/// The link is short once it is known to need this many ticks for the entries that wait, and until nothing has
/// waited for so long.
const SHORT_FOR: Span = Span::millis(500);
const SHORT_AFTER_TICKS: i64 = 2;

/// A shorter tick counts as this long here, or any burst would seem a flood.
const TICK_MIN: Span = Span::millis(10);
/// While it is short, normal traffic and bulk are taken on only until all traffic fills this much of it, in percent.
const SHARES: [i64; 2] = [80, 64];

const DATAGRAM_BYTES: usize = 1400;
const DATAGRAM_OVERHEAD: usize = 60;
/// What is assumed until a probe has shown more, and the least that is ever assumed.
const FIRST_RATE: Rate = Rate::datagrams_per_second(3_000.0);
const LEAST_RATE: Rate = Rate::datagrams_per_second(100.0);
/// One sample raises the rate by at most this factor, since a new link's best delay may be a poor one.
const GROWTH_MAX: f64 = 4.0;
/// A delay is measured from the best recent one, which includes a small datagram's own time.
const DELAY_UNSEEN: Span = Span::micros(250);
/// A probe is late if it takes this much longer than expected. So many in a row lower the rate.
const LATE_BY: Span = Span::millis(1);
const LATE_PROBES: u32 = 4;
/// Busy hosts hold up every packet now and then, whatever is sent. Until a link is short, lateness must outlast that.
const SPELL_MAX: Span = Span::millis(200);
/// A limit that nothing has come near for this long may have been a fault's, and must be found again.
const LIMIT_KEPT_FOR: Span = Span::millis(500);
const PROBE_EVERY: Span = Span::millis(10);
/// With room to spare it only checks now and then, after a burst of this many datagrams.
const CHECK_EVERY: Span = Span::millis(250);
const CHECKED_DATAGRAMS_MIN: u64 = 8;
/// A probe leaves in a step of its own, or its lane would overtake the burst.
const PROBE_AFTER: Span = Span::micros(20);
const PROBES_MAX: usize = 32;
/// A host drops what it cannot queue, so a longer queue is never believed.
const QUEUE_MAX: Span = Span::millis(100);

/// What can wait, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// Entries that a commit waits for.
    Log,
    Normal,
    /// Entries that are committed already.
    CatchUp,
    Bulk,
}

impl Rank {
    /// Stops and control messages never wait.
    pub(crate) fn of(priority: Priority) -> Option<Self> {
        match priority {
            Priority::Safety | Priority::Control => None,
            Priority::Normal => Some(Self::Normal),
            Priority::Bulk => Some(Self::Bulk),
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Traffic {
    datagrams: u64,
    bytes: u64,
}

impl Traffic {
    fn of(bytes: usize) -> Self {
        let datagrams = bytes.div_ceil(DATAGRAM_BYTES);
        Self { datagrams: datagrams as u64, bytes: (bytes + datagrams * DATAGRAM_OVERHEAD) as u64 }
    }

    fn since(self, earlier: Self) -> Self {
        Self { datagrams: self.datagrams - earlier.datagrams, bytes: self.bytes - earlier.bytes }
    }
}

/// Nanoseconds for each. A link may be short of either.
#[derive(Clone, Copy, Debug)]
struct Rate {
    datagram: f64,
    byte: f64,
}

impl Rate {
    const fn datagrams_per_second(count: f64) -> Self {
        Self { datagram: 1e9 / count, byte: 1e9 / count / (DATAGRAM_BYTES + DATAGRAM_OVERHEAD) as f64 }
    }

    fn shown_by(traffic: Traffic, took: Span) -> Self {
        let each = |count: u64| took.0 as f64 / count.max(1) as f64;
        Self { datagram: each(traffic.datagrams), byte: each(traffic.bytes) }
    }

    fn best(self, other: Self) -> Self {
        Self { datagram: self.datagram.min(other.datagram), byte: self.byte.min(other.byte) }
    }

    fn at_most(self, factor: f64, other: Self) -> Self {
        Self {
            datagram: self.datagram.max(other.datagram / factor),
            byte: self.byte.max(other.byte / factor),
        }
    }

    fn time(self, traffic: Traffic) -> Span {
        Span((traffic.datagrams as f64 * self.datagram).max(traffic.bytes as f64 * self.byte) as i64)
    }

    fn bytes_in(self, span: Span) -> usize {
        (span.0 as f64 / self.byte.max(self.datagram / DATAGRAM_BYTES as f64)) as usize
    }
}

#[derive(Clone, Copy, Debug)]
struct Probe {
    number: u32,
    to: NodeId,
    sent_at: Instant,
    /// The burst that it follows, and when that began.
    burst: Traffic,
    began: Instant,
    grant: (Instant, Traffic),
    /// All that had ever left, and how long it was expected to queue.
    total: Traffic,
    expected: Span,
}

/// The latest probes have all been late.
#[derive(Clone, Copy, Debug)]
struct Late {
    since: Instant,
    count: u32,
    best: Rate,
}

/// Who waits in one step.
#[derive(Clone, Copy, Debug, Default)]
struct Waiting {
    first: Option<Rank>,
    log_bytes: usize,
    catch_up_bytes: usize,
    stream_bytes: usize,
}

#[derive(Debug)]
pub(crate) struct Window {
    now: Instant,
    tick: Span,
    rate: Rate,
    /// The last probe behind a full window found no more than that rate.
    is_tight: bool,
    /// The bytes of [`TARGET`] at that rate.
    size: usize,
    /// When all that has been counted will have left the host.
    clear_at: Instant,
    /// The same, had the link only the share that normal traffic, or bulk, may fill.
    shares_clear_at: [Instant; 2],
    /// The longest that the queue has been, fading.
    overrun: Span,
    total: Traffic,
    /// Bytes that were let through and have not been counted yet.
    granted: usize,
    /// Any were let through since the links were last flushed.
    has_granted: bool,
    /// Whoever waits asks again in every step, so the last step and this one know them all.
    waited: Waiting,
    waiting: Waiting,
    /// Bytes that this step has added to the logs, for all followers together.
    sealed: usize,
    limits_until: Instant,
    short_until: Instant,

    /// When the queue was last empty or probed, and the total then.
    burst: (Instant, Traffic),
    /// Likewise for the last time that it let something through. A queue that is topped up never seems empty.
    grant: (Instant, Traffic),
    /// The last two nodes that were sent anything.
    peers: [Option<NodeId>; 2],
    probes: VecDeque<Probe>,
    probed: (Instant, Option<NodeId>, u32),
    probe_at: Instant,
    /// What the last probe met, and showed.
    delay: Span,
    shown: Rate,
    late: Option<Late>,
}

impl Window {
    pub(super) fn new(now: Instant, tick: Span) -> Self {
        Self {
            now,
            tick: tick.max(TICK_MIN),
            rate: FIRST_RATE,
            size: FIRST_RATE.bytes_in(TARGET),
            clear_at: now,
            overrun: Span::ZERO,
            shares_clear_at: [now; 2],
            total: Traffic::default(),
            granted: 0,
            has_granted: false,
            waited: Waiting::default(),
            waiting: Waiting::default(),
            sealed: 0,
            is_tight: false,
            limits_until: Instant::LONG_AGO,
            short_until: Instant::LONG_AGO,
            burst: (now, Traffic::default()),
            grant: (now, Traffic::default()),
            peers: [None; 2],
            probes: VecDeque::new(),
            probed: (now, None, 0),
            probe_at: Instant::NEVER,
            delay: Span::ZERO,
            shown: FIRST_RATE,
            late: None,
        }
    }

    pub(super) fn begin_step(&mut self, now: Instant) {
        if self.is_tight && now - self.probed.0 > LIMIT_KEPT_FOR && !self.is_short() {
            (self.is_tight, self.rate) = (false, self.rate.best(FIRST_RATE));
            (self.size, self.clear_at) = (self.rate.bytes_in(TARGET), self.clear_at.min(now));
        }
        if self.overrun > Span::ZERO || self.is_tight {
            let queue = if self.is_tight { (self.clear_at - now).min(self.delay) } else { Span::ZERO };
            self.overrun = (self.overrun - (now - self.now) / 4).max(queue).max(Span::ZERO);
        }
        (self.now, self.waited, self.sealed) = (now, std::mem::take(&mut self.waiting), 0);
        let long = self.tick * SHORT_AFTER_TICKS;
        if self.is_tight && (self.waited.log_bytes > self.rate.bytes_in(long) || self.overrun > long) {
            self.short_until = now + SHORT_FOR;
        }
    }

    /// About how many bytes of this rank may leave now. The frame that crosses the limit may leave whole.
    pub(crate) fn room(&self, rank: Rank) -> usize {
        if [self.waited, self.waiting].iter().any(|it| it.first.is_some_and(|first| first < rank)) {
            return 0;
        }
        let queued = if self.clear_at > self.now { self.rate.bytes_in(self.clear_at - self.now) } else { 0 };
        let size = self.size * if self.is_tight { 1 } else { TRIAL_SIZES };
        // A sliver would cost a frame of its own, and a receiver would not take it for part of a burst.
        Some(size.saturating_sub(queued + self.granted)).filter(|&room| room > size / 4).unwrap_or(0)
    }

    /// These bytes have been put in frames.
    pub(crate) fn take(&mut self, bytes: usize) {
        if !std::mem::replace(&mut self.has_granted, true) && self.probe_at == Instant::NEVER {
            self.grant = (self.now, self.total);
        }
        self.granted += bytes;
    }

    /// These bytes found no room. Their owner is given another step, and must ask again in each.
    pub(crate) fn wait(&mut self, rank: Rank, bytes: usize) {
        let waiting = &mut self.waiting;
        waiting.first = Some(waiting.first.map_or(rank, |first| first.min(rank)));
        *match rank {
            Rank::Log => &mut waiting.log_bytes,
            Rank::CatchUp => &mut waiting.catch_up_bytes,
            Rank::Normal | Rank::Bulk => &mut waiting.stream_bytes,
        } += bytes;
        self.limits_until = self.now + LIMITS_FOR;
        if self.is_short() {
            self.short_until = self.now + SHORT_FOR;
        }
    }

    /// Whether something waits in this step. What was let through must then leave without waiting for a tick.
    pub(super) fn is_full(&self) -> bool {
        self.has_granted && (self.waiting.first.is_some() || self.waited.first.is_some() || self.is_short())
    }

    /// Until when small frames gain nothing by leaving, since they would only queue. Meanwhile they merge.
    pub(super) fn busy_until(&self) -> Option<Instant> {
        (self.is_tight && self.clear_at - self.now > TARGET).then(|| self.clear_at - REFILL)
    }

    /// How long the queue has lately been, if what never waits has made it longer than a tick.
    pub(super) fn overrun(&self) -> Span {
        if self.overrun > self.tick { self.overrun } else { Span::ZERO }
    }

    /// The bytes that take no longer than a stop should wait.
    pub(crate) fn size(&self) -> usize {
        self.size
    }

    /// Whether more is offered than the link carries.
    pub(crate) fn is_short(&self) -> bool {
        self.now < self.short_until
    }

    pub(crate) fn note_sealed(&mut self, bytes: usize) {
        self.sealed += bytes;
    }

    /// While the link is short: how many more bytes may join what waits, for all of it to leave within so many
    /// quarters of a tick.
    /// Catching up counts for at most half of that, so that it shares the link with new work.
    pub(crate) fn spare(&self, priority: Priority, quarters: i64) -> Option<usize> {
        self.is_short().then(|| {
            let class = usize::from(priority == Priority::Bulk);
            let bytes_in = |span: Span| self.rate.bytes_in(span * SHARES[class] / 100);
            let (all, queued) = (
                bytes_in(self.tick * quarters / 4),
                bytes_in(self.shares_clear_at[class].max(self.clear_at) - self.now),
            );
            let Waiting { log_bytes, catch_up_bytes, stream_bytes, .. } = self.waited;
            all.saturating_sub(queued + self.sealed + log_bytes + stream_bytes + catch_up_bytes.min(all / 2))
        })
    }

    /// The links have been flushed, so all that was let through is about to be counted.
    pub(super) fn flushed(&mut self) {
        self.granted = 0;
        if std::mem::take(&mut self.has_granted) {
            let every = if self.is_in_doubt() { PROBE_EVERY } else { CHECK_EVERY };
            if self.now - self.probed.0 >= every {
                self.probe_at = self.probe_at.min(self.now + PROBE_AFTER);
            }
        }
    }

    fn is_in_doubt(&self) -> bool {
        self.now < self.limits_until || self.late.is_some() || self.clear_at - self.now > TARGET
    }

    /// An envelope leaves.
    pub(super) fn count(&mut self, now: Instant, to: Option<NodeId>, bytes: usize) {
        if self.clear_at <= now + REFILL && now > self.burst.0 {
            self.burst = (now, self.total);
        }
        let traffic = Traffic::of(bytes);
        self.granted = self.granted.saturating_sub(bytes);
        self.total.datagrams += traffic.datagrams;
        self.total.bytes += traffic.bytes;
        let takes = self.rate.time(traffic);
        self.clear_at = (self.clear_at.max(now) + takes).min(now + QUEUE_MAX);
        for (clear_at, share) in self.shares_clear_at.iter_mut().zip(SHARES) {
            *clear_at = (now.max(*clear_at) + takes * 100 / share).min(now + QUEUE_MAX);
        }
        if to.is_some() && to != self.peers[0] {
            self.peers = [to, self.peers[0]];
        }
    }

    /// A node to send a probe to now, and the probe's number.
    pub(super) fn poll_probe(&mut self) -> Option<(NodeId, u32)> {
        // The end of a burst may never find room in a full queue, so after a silence any moment will do.
        let is_overdue = (self.waited.first.is_some() || self.clear_at - self.now > TARGET)
            && self.now - self.probed.0 > PROBE_EVERY * 2;
        if self.now < self.probe_at && !is_overdue {
            return None;
        }
        self.probe_at = Instant::NEVER;
        let (began, burst) = (self.burst.0, self.total.since(self.burst.1));
        if burst.datagrams < CHECKED_DATAGRAMS_MIN && !self.is_in_doubt() {
            return None;
        }
        // One slow peer must not pass for a slow link.
        let to = self.peers.into_iter().flatten().min_by_key(|&node| Some(node) == self.probed.1)?;
        let number = self.probed.2.wrapping_add(1);
        (self.probed, self.burst) = ((self.now, Some(to), number), (self.now, self.total));
        if self.probes.len() == PROBES_MAX {
            self.probes.pop_front();
        }
        let expected = (self.clear_at - self.now).max(Span::ZERO);
        self.probes.push_back(Probe {
            number,
            to,
            sent_at: self.now,
            burst,
            began,
            grant: self.grant,
            total: self.total,
            expected,
        });
        Some((to, number))
    }

    /// A probe took this much longer than the best of late.
    pub(super) fn handle_echo(&mut self, now: Instant, from: NodeId, number: u32, delay: Span) {
        let Some(at) = self.probes.iter().position(|it| (it.to, it.number) == (from, number)) else { return };
        let probe = self.probes.drain(..=at).next_back().expect("it was just found");
        let delay = delay.clamp(Span::ZERO, now - probe.sent_at);
        let since = |began, traffic| Rate::shown_by(traffic, probe.sent_at - began + delay + DELAY_UNSEEN);
        let shown =
            since(probe.began, probe.burst).best(since(probe.grant.0, probe.total.since(probe.grant.1)));
        // A peer that has only had queued envelopes of late thinks too little of a delay. So a known limit is
        // raised only as far as two probes agree.
        let before = std::mem::replace(&mut self.shown, shown);
        let proven = if self.is_tight { shown.at_most(1.0, before) } else { shown };
        let grows = proven.time(probe.burst) * 5 < self.rate.time(probe.burst) * 4;
        if grows {
            // There may be more to find.
            self.probed.0 = self.probed.0.min(now - PROBE_EVERY);
        }
        if probe.expected >= TARGET / 2 {
            self.is_tight =
                delay >= probe.expected / 2 && !grows || self.is_tight && delay >= probe.expected / 4;
        }
        self.delay = delay;
        self.rate = self.rate.best(proven.at_most(GROWTH_MAX, self.rate));
        self.late = (delay > probe.expected + LATE_BY).then(|| {
            let first = Late { since: probe.sent_at, count: 0, best: shown };
            let late = self.late.unwrap_or(first);
            Late { count: late.count + 1, best: late.best.best(shown), ..late }
        });
        let patience = if self.is_short() { Span::ZERO } else { SPELL_MAX };
        if let Some(Late { best, .. }) =
            self.late.take_if(|late| late.count >= LATE_PROBES && now - late.since >= patience)
        {
            (self.rate, self.is_tight) = (best.best(LEAST_RATE), true);
            // Those on their way wait in a queue that the old rate built.
            self.probes.clear();
        }
        self.size = self.rate.bytes_in(TARGET).max(1);
        // All that was sent before it has left too.
        let clear_at = probe.sent_at + delay + self.rate.time(self.total.since(probe.total));
        if self.late.is_some() || grows || clear_at.max(now) + TARGET < self.clear_at {
            self.clear_at = clear_at.min(now + QUEUE_MAX);
        }
    }

    pub(super) fn next_wake(&self) -> Instant {
        if self.waiting.first.is_some() { self.probe_at.min(self.clear_at - REFILL) } else { self.probe_at }
    }
}

#[cfg(test)]
mod tests;
