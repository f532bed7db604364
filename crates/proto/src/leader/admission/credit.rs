//! Grants credit to the streams that send more than this leader gets through, so that their senders refuse the excess.
//!
//! A message that has arrived has cost most of what it ever will, so no refusal here can save a flooded node. Instead
//! the leader tells such a stream up to which number it may send. That is a *window* ahead of what has been taken, and
//! the window follows how long the stream's messages wait here.
//!
//! Only a queue of this node's own counts: the time from its socket to admission, and only for as long as every step
//! has left arrivals waiting. A slow network, a late wake-up or a stall therefore limits nobody.
//!
//! Credit costs a packet every second tick for each stream. A *thin* stream sends fewer messages than that, and so gets
//! none. Otherwise the credit for hundreds of them would by itself keep the node short of time, and so never end.
//!
//! # Why it is safe
//!
//! Credit only chooses what a sender refuses before it has left. It is never granted to a safety stream, it is not
//! logged, and it lapses at the sender unless it is renewed.

use std::{collections::BTreeMap, ops::Range};

use crate::{
    Instant, Priority, Span,
    net::{
        Net,
        frame::{Credit, Submit},
    },
    shedder::BARS_FOR,
    stream::{Intake, Party, StreamKey, Wait},
};

/// How a stream's window follows its queue.
#[derive(Clone, Copy, Debug)]
struct Tuning {
    /// A message should wait here for about its deadline divided by this. The rest is for batching, its turn and a stall.
    waits_one_in: i64,
    /// The part of a window's error that is mended in the time that the change takes to show. More would make it swing.
    gain: f64,
    /// The least part of a window that one round leaves.
    kept: f64,
}

impl Tuning {
    const CLIENT: Self = Self { waits_one_in: 3, gain: 0.5, kept: 0.5 };
    /// A shard's message has spent half of its time on being committed. Shards' windows all swing together, and a cut
    /// shows only three rounds later, in which a client's would be made three times.
    const SHARD: Self = Self { waits_one_in: 6, gain: 0.125, kept: 0.85 };

    fn of(party: Party) -> Self {
        if let Party::Shard(_) = party { Self::SHARD } else { Self::CLIENT }
    }
}

/// What lies unread holds up every other stream and the followers' answers, so it should do so for only this many
/// half ticks. Lazy traffic does for a tick in any case.
const UNREAD_HALF_TICKS: i64 = 3;
/// A leader that is behind with less than this has only stalled.
const FLOOD_BYTES_MIN: usize = 256 << 10;
/// Windows gain this many messages in that time, so that those which share one queue become equal.
const EVENING: f64 = 0.5;
/// A window of under one message gets one now and then, and at least once in about ten ticks.
const WINDOW_MIN: f64 = 0.1;
/// A modest stream may have had none taken while its pace was measured.
const FIRST_WINDOW_MIN: f64 = 8.0;
/// A window grows only up to this many times what is being used, or to that many messages.
const UNUSED_MAX: f64 = 1.5;
const UNUSED_MESSAGES: f64 = 32.0;
/// While messages wait too long, it falls at once toward this many times that.
const UNUSED_MAX_IN_QUEUE: f64 = 1.25;
/// Credit that has not changed is repeated after this many ticks, since its sender may be waiting for a lost copy.
const REPEAT_TICKS: i64 = 2;
/// A stream is thin until it has sent this many messages more than it would have had packets of credit.
const THIN_MESSAGES_MAX: i64 = 3;
/// A smaller window moves on only once a tick. Its senders may be many, and each packet costs as much as many messages.
const OFTEN_ABOVE: f64 = 128.0;
/// A stream is free again once its messages have not queued for this long, and the node has time to spare. Until then
/// its window may be all that holds a flood back.
const CALM_FOR: Span = Span::millis(500);

#[derive(Debug)]
pub(in crate::leader) struct Credits {
    /// For how long every step that took messages has found some that the step before had left, and the bytes that
    /// have been read meanwhile.
    behind: Span,
    bytes: usize,
    /// When the last such step began, and the earliest arrival among what the present one has taken.
    stepped_at: Instant,
    oldest: Instant,
    /// Every step since then has left messages in the intake.
    is_backed_up: bool,
    /// The most that the present step has taken from one stream, and at which priority.
    heaviest: (u64, Priority),
    accounts: BTreeMap<StreamKey, Account>,
    /// By priority, when one of its streams last queued although it was limited.
    pressed_at: [Instant; 4],
    reviewed_at: Instant,
}

/// Of a stream whose messages queue.
#[derive(Debug)]
struct Account {
    /// `None` while it is only watched.
    window: Option<f64>,
    /// When the window was last adjusted, how long a message had then waited, and how many have been taken since.
    round: (Instant, Span, u64),
    limited_at: Instant,
    /// Of the latest message.
    arrived: Instant,
    waited: Span,
    /// The longest that any of the round waited in this node's queue, and what that should be.
    queued: Span,
    target: Span,
    has_news: bool,
    pressed_at: Instant,
    /// The credit that was last sent, and when.
    told: (u64, Instant),
    /// When a window of under one message last got one.
    turn_at: Instant,
    volume: Volume,
}

/// How much a stream has lately sent.
#[derive(Clone, Copy, Debug)]
struct Volume {
    /// Of the messages that have been seen.
    end: Option<u64>,
    /// Until then those messages outnumber the packets of credit that it could have been sent.
    covered_until: Instant,
}

impl Default for Credits {
    fn default() -> Self {
        Self {
            behind: Span::ZERO,
            bytes: 0,
            stepped_at: Instant::LONG_AGO,
            oldest: Instant::NEVER,
            is_backed_up: false,
            heaviest: (0, Priority::Safety),
            accounts: BTreeMap::new(),
            pressed_at: [Instant::LONG_AGO; 4],
            reviewed_at: Instant::LONG_AGO,
        }
    }
}

impl Credits {
    /// A message of an ordinary stream has been read or looked at after this wait, and `count` have been taken from
    /// there on. True if the stream queues.
    #[inline]
    pub(in crate::leader) fn note(&mut self, net: &Net, stream: StreamKey, count: u64, wait: Wait) -> bool {
        let (now, tick) = (net.now(), net.step.tick);
        self.oldest = self.oldest.min(wait.arrived);
        self.note_taken(stream, count);
        if self.bytes < FLOOD_BYTES_MIN && !self.accounts.contains_key(&stream) {
            return false;
        }
        let (waited, behind) = (now - wait.arrived, self.behind);
        let (mut queued, mut target) =
            (waited.min(behind), (wait.deadline / Tuning::of(stream.party).waits_one_in).max(tick / 4));
        let (unread, unread_max) = (wait.unread.min(behind), tick * UNREAD_HALF_TICKS / 2);
        if unread > tick && ratio(unread, unread_max) > ratio(queued, target) {
            (queued, target) = (unread, unread_max);
        }
        if let Some(account) = self.accounts.get_mut(&stream) {
            if !std::mem::replace(&mut account.has_news, true)
                || ratio(queued, target) > ratio(account.queued, account.target)
            {
                (account.queued, account.target) = (queued, target);
            }
            (account.waited, account.arrived) = (waited, wait.arrived);
        } else if queued > target / 2 {
            self.accounts.insert(stream, Account { waited, queued, ..Account::new(now, waited, target) });
        }
        queued > target / 2
    }

    #[inline]
    pub(in crate::leader) fn note_taken(&mut self, stream: StreamKey, count: u64) {
        self.heaviest = self.heaviest.max((count, stream.track.priority()));
        self.accounts.get_mut(&stream).into_iter().for_each(|account| account.round.2 += count);
    }

    /// In a flood most frames may have expired, or follow a gap, and so never be taken.
    #[inline]
    pub(in crate::leader) fn note_frame(&mut self, net: &Net, submit: &Submit) {
        let (stream, unread) = (submit.stream.at_receiver(), net.unread);
        if self.behind > Span::ZERO {
            self.bytes = self.bytes.saturating_add(submit.bulk_bytes());
        }
        let packed = || Some(submit.packed.as_ref()?.records().next()?.deadline);
        if unread > net.step.tick
            && !stream.track.is_safety()
            && let Some(deadline) = submit.items.first().map(|item| item.message.deadline).or_else(packed)
        {
            self.note(net, stream, 0, Wait { arrived: net.now() - unread, unread, deadline });
        }
        if let Some(account) = self.accounts.get_mut(&stream) {
            account.volume.observe(net.now(), net.step.tick, submit.range());
        }
    }

    /// Whether this stream's sender has been told to hold back.
    #[inline]
    pub(in crate::leader) fn limits(&self, stream: StreamKey) -> bool {
        self.accounts.get(&stream).is_some_and(|account| account.window.is_some())
    }

    /// Whether any stream's messages have lately queued here.
    #[inline]
    pub(in crate::leader) fn is_flooded(&self) -> bool {
        !self.accounts.is_empty()
    }

    /// True if credit is due for [review](Self::review).
    #[inline]
    pub(in crate::leader) fn end_step(&mut self, net: &mut Net, has_left_any: bool) -> bool {
        let now = net.now();
        if self.oldest != Instant::NEVER {
            let is_behind =
                std::mem::replace(&mut self.oldest, Instant::NEVER) <= self.stepped_at || self.is_backed_up;
            // A longer step was a stall.
            let took = (now - self.stepped_at).min(net.step.tick / 2);
            (self.behind, self.bytes) =
                if is_behind { (self.behind + took, self.bytes) } else { (Span::ZERO, 0) };
            (self.stepped_at, self.is_backed_up) = (now, true);
            if let (1.., priority) = std::mem::replace(&mut self.heaviest, (0, Priority::Safety))
                && self.behind >= net.step.tick / 2
            {
                net.load.observe_backlog(priority);
            }
        }
        self.is_backed_up &= has_left_any;
        !self.accounts.is_empty() && now - self.reviewed_at >= net.step.tick / 4
    }

    /// Adjusts the windows and tells their senders. `next` gives a stream's first message that has not been taken.
    /// With `spares_modest`, a sender that has no message unanswered may always send one.
    #[cold]
    pub(in crate::leader) fn review(
        &mut self,
        net: &mut Net,
        intake: &Intake,
        spares_modest: bool,
        next: impl Fn(StreamKey) -> u64,
    ) {
        let (now, tick) = (net.now(), net.step.tick);
        self.reviewed_at = now;
        let barring = Priority::ALL.into_iter().find(|&it| now - self.pressed_at[it as usize] < BARS_FOR);
        let is_barred = |stream: &StreamKey| barring.is_some_and(|it| it < stream.track.priority());
        self.accounts.retain(|&stream, account| {
            let waits_for = match stream.party {
                // A shard reads its credit at a tick, and what it then sends is committed first.
                Party::Shard(_) => tick * 3,
                Party::Client(_)
                    if net.step.can_wait_for_ticks(account.target * Tuning::CLIENT.waits_one_in) =>
                {
                    tick
                }
                Party::Client(_) => tick / 4,
            };
            let lag = net.round_trip(stream.party) + waits_for;
            let (was_limited, next) = (account.window.is_some(), next(stream));
            account.volume.observe(now, tick, next..next);
            if !was_limited && account.volume.is_thin(now, tick) {
                let is_watched = account.adjust(now, tick, lag, Tuning::of(stream.party));
                account.window = None;
                return is_watched;
            } else if is_barred(&stream) {
                *account = Account {
                    window: Some(0.0),
                    told: account.told,
                    volume: account.volume,
                    ..Account::new(now, Span::ZERO, account.target)
                };
            } else if !(account.adjust(now, tick, lag, Tuning::of(stream.party))
                || net.load.is_short() && account.holds_back(now))
            {
                if was_limited {
                    intake.grant(net, stream, Credit::UNLIMITED);
                }
                return false;
            } else if account.window.is_some() && account.is_pressed() {
                self.pressed_at[stream.track.priority() as usize] = now;
                net.shedder.note_refusal(now, stream.track.priority());
            }
            if let Some(credit) = account.credit(now, tick, next) {
                intake.grant(net, stream, Credit { spares_modest, ..credit });
            }
            true
        });
    }

    /// A stream has messages waiting, which may never be taken while a higher priority is held back.
    #[inline]
    pub(in crate::leader) fn note_waiting(&mut self, net: &Net, stream: StreamKey) {
        if !self.accounts.is_empty() {
            let (now, above) = (net.now(), &self.pressed_at[..stream.track.priority() as usize]);
            if above.iter().any(|&at| now - at < BARS_FOR) {
                self.accounts.entry(stream).or_insert_with(|| Account::new(now, Span::ZERO, net.step.tick));
            }
        }
    }
}

impl Account {
    fn new(now: Instant, waited: Span, target: Span) -> Self {
        Self {
            window: None,
            round: (now, waited, 0),
            limited_at: now,
            arrived: now - waited,
            waited,
            queued: Span::ZERO,
            target,
            has_news: false,
            pressed_at: now,
            told: (0, Instant::LONG_AGO),
            turn_at: now,
            volume: Volume { end: None, covered_until: now },
        }
    }

    /// Whether its window may be all that keeps the stream from flooding. One that is not used soon grows.
    fn holds_back(&self, now: Instant) -> bool {
        self.window.is_some_and(|window| window < FIRST_WINDOW_MIN || now < self.volume.covered_until)
    }

    fn is_pressed(&self) -> bool {
        self.queued > self.target / 2
    }

    /// `lag` is about how long credit takes to come back as messages. False once the stream needs no account.
    fn adjust(&mut self, now: Instant, tick: Span, lag: Span, Tuning { gain, kept, .. }: Tuning) -> bool {
        let (began, waited_then, taken) = self.round;
        let took = now - began;
        if took
            < if self.has_news {
                self.target.clamp(tick / 2, tick)
            } else {
                lag + (self.target * 2).min(BARS_FOR)
            }
        {
            return true;
        } else if !std::mem::take(&mut self.has_news) {
            self.queued = Span::ZERO;
        }
        self.round = (now, self.waited, 0);
        self.pressed_at = if self.is_pressed() { now } else { self.pressed_at };
        // The window with which the present pace would just keep the target.
        let used = taken as f64 * ratio(lag + self.target, took);
        let Some(window) = &mut self.window else {
            // A wait that falls is the rest of a stall, which ends by itself.
            if self.queued > self.target && self.waited >= waited_then {
                (self.window, self.limited_at) = (Some(used.max(FIRST_WINDOW_MIN)), now);
            }
            return self.is_pressed();
        };
        if self.queued > self.target && self.arrived < self.limited_at + lag {
            // That message left before its sender had any credit, and says nothing of the window.
            return true;
        }
        let shows_in = lag + self.queued.max(self.target);
        let (error, part) =
            (ratio(self.target - self.queued, shows_in), ratio(took, lag + self.target).min(1.0));
        let change = if self.queued < self.target / 4 { 1.0 } else { error * gain };
        // A window that its sender has not been using says nothing of the queue, and would take long to come down.
        let most = match self.queued > self.target {
            true => (used * UNUSED_MAX_IN_QUEUE).max(*window * kept).max(WINDOW_MIN),
            false => (used * UNUSED_MAX).max(UNUSED_MESSAGES).max(*window),
        };
        *window = (*window + (*window * change + EVENING * window.min(1.0)) * part).clamp(WINDOW_MIN, most);
        now - self.pressed_at < CALM_FOR
    }

    /// What to tell its sender now, if anything.
    fn credit(&mut self, now: Instant, tick: Span, next: u64) -> Option<Credit> {
        let (window, (before, told_at)) = (self.window?, self.told);
        let has_turn = window >= 1.0 || window > 0.0 && before > next;
        let is_turn = has_turn || window * ratio(now - self.turn_at, tick) >= 1.0 - window;
        self.turn_at = if is_turn { now } else { self.turn_at };
        let until = next + if is_turn { window.max(1.0) as u64 } else { 0 };
        let has_moved =
            until.abs_diff(before) as f64 > window / 8.0 && (now - told_at >= tick || window > OFTEN_ABOVE);
        (has_moved || now - told_at >= tick * REPEAT_TICKS).then(|| {
            self.told = (until, now);
            Credit { until, window: window as u32, spares_modest: false }
        })
    }
}

impl Volume {
    fn observe(&mut self, now: Instant, tick: Span, seen: Range<u64>) {
        let end = self.end.unwrap_or(seen.start);
        let count = u16::try_from(seen.end.saturating_sub(end)).unwrap_or(u16::MAX);
        let (each, from) = (tick * REPEAT_TICKS, self.covered_until.max(now));
        self.end = Some(end.max(seen.end));
        self.covered_until = (from + each * i64::from(count)).min(now + CALM_FOR + each * THIN_MESSAGES_MAX);
    }

    fn is_thin(&self, now: Instant, tick: Span) -> bool {
        self.covered_until - now <= tick * REPEAT_TICKS * THIN_MESSAGES_MAX
    }
}

fn ratio(of: Span, to: Span) -> f64 {
    of.0 as f64 / to.0.max(1) as f64
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Cluster, NodeId, Peer, ShardId, net::frame::Stamp, stream::Track};

    fn stream(shard: u32) -> StreamKey {
        let priority = if shard.is_multiple_of(2) { Priority::Control } else { Priority::Bulk };
        StreamKey { party: Party::Shard(ShardId(shard)), track: Track::of(priority, Span::millis(100)) }
    }

    /// Gives the streams that are limited in each of 300 ticks, on a node that is always short of time and far behind.
    /// `sends` gives a stream's messages in a tick.
    fn limited(streams: u32, sends: impl Fn(u32, i64) -> u64) -> Vec<Vec<u32>> {
        let mut net = Net::new(Instant(0), Peer::Node(NodeId(0)), Arc::new(Cluster::default()));
        let (tick, mut next) = (net.step.tick, vec![0; streams as usize]);
        let timeline = Stamp { at: Instant(0), moment: Default::default() }.timeline(0);
        let intake = Intake::new(Party::Shard(ShardId(0)), None, timeline);
        let mut credits = Credits { behind: Span::secs(1), bytes: FLOOD_BYTES_MIN, ..Credits::default() };
        let step = |number| {
            net.load.observe_turns(100);
            net.load.observe_rest(Span::ZERO, tick, 100);
            net.begin_step(Instant(0) + tick * number);
            let (unread, deadline) = (Span::millis(200), Span::millis(100));
            for shard in (0..streams).filter(|&shard| sends(shard, number) > 0) {
                let wait = Wait { arrived: net.now() - unread, unread, deadline };
                credits.note(&net, stream(shard), sends(shard, number), wait);
                next[shard as usize] += sends(shard, number);
            }
            let next_of = |it| next[(0..streams).position(|shard| stream(shard) == it).unwrap()];
            credits.review(&mut net, &intake, false, next_of);
            Vec::from_iter((0..streams).filter(|&shard| credits.limits(stream(shard))))
        };
        let limited = (0..300).map(step).collect();
        assert!(net.load.is_short());
        limited
    }

    #[test]
    fn thin_streams_beside_a_flood_get_no_credit() {
        let sends = |shard, tick| if shard < 2 { 50 } else { u64::from((i64::from(shard) + tick) % 20 == 0) };
        assert!(limited(100, sends)[10..].iter().all(|limited| limited == &[0, 1]));
    }

    #[test]
    fn credit_ends_with_the_flood_even_if_the_node_stays_short_of_time() {
        let limited = limited(100, |_, tick| if tick < 100 { 50 } else { 0 });
        assert_eq!((limited[99].len(), limited[299].len()), (100, 0));
    }
}
