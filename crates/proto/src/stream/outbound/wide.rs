//! A stop to many shards at once, whose answers all queue at its one sender.
//!
//! Were each stream to repeat by itself, the repeats would queue ahead of the answers that they wait for, and would have
//! fallback nodes trip every machine again. So while answers keep coming, nothing is repeated. While many shards are
//! silent, they are repeated together, through [relays](crate::net::fan). The last few are left to their streams.

use std::collections::BTreeSet;

use super::{Outbound, frames::offer_to_fallbacks};
use crate::{
    Instant, Lane, ShardId, Span,
    net::{
        Net,
        fan::{FANNED_MIN, Relays},
        frame::{Path, Submit},
    },
    stream::{Party, StreamKey, Track},
};

/// About what it takes to send one frame and read its receipts.
const STREAM_COST: Span = Span::micros(25);
/// The same through relays, whose further hops take about that long.
const FANNED_STREAM_COST: Span = Span::micros(5);
const FAN_TAKES: Span = Span::millis(4);
/// A stop to more shards than a usual zone has is *wide*.
const WIDE_MIN: usize = 17;
/// Fewer silent shards are repeated straight.
const REPEATED_TOGETHER_MIN: usize = FANNED_MIN / 2;
/// So are all after this many rounds, of which each doubles the stop's age. The fault may be the relays'.
const ROUNDS_MAX: u32 = 6;
/// Answers are taken to have ended once none has come for this long, if few are left.
const PAUSE_MIN: Span = Span::millis(1);

/// A sender's latest wide stop.
#[derive(Debug, Default)]
pub(super) struct WideStop {
    /// Its streams that have had no outcome, and how many it had in all.
    open: BTreeSet<StreamKey>,
    streams: usize,
    is_fanned: bool,
    sent_at: Instant,
    /// Until then answers count as still coming.
    flows_until: Instant,
    rounds: u32,
    round_at: Instant,
    is_round_due: bool,
    /// Its frames, while they are being made for relays.
    pub frames: Option<Vec<Submit>>,
}

impl WideStop {
    pub(super) fn has(&self, stream: StreamKey) -> bool {
        self.open.contains(&stream)
    }

    /// The stream has a newer message, which must not wait.
    pub(super) fn leave(&mut self, stream: StreamKey) {
        self.open.remove(&stream);
    }

    #[inline]
    pub(super) fn note_outcome(&mut self, now: Instant, stream: StreamKey) {
        if self.open.remove(&stream) {
            self.note_answer(now);
        }
    }

    /// The more shards are left, the likelier it is that they are only slow, and the more their repeats would cost.
    fn note_answer(&mut self, now: Instant) {
        let pause = (now - self.sent_at) * self.open.len() as i64 / (2 * self.streams as i64);
        self.flows_until = now + pause.max(PAUSE_MIN);
    }

    fn is_mostly_open(&self) -> bool {
        self.open.len() * 2 > self.streams
    }

    /// For a stream whose repeat is due: until when it is not to repeat by itself.
    pub(super) fn puts_off(&mut self, now: Instant, stream: StreamKey) -> Option<Instant> {
        if !self.open.contains(&stream) {
            return None;
        }
        let (age, is_repeated) = (now - self.sent_at, self.is_fanned && self.rounds < ROUNDS_MAX);
        let until = if now < self.flows_until {
            self.flows_until
        } else if is_repeated && self.open.len() >= REPEATED_TOGETHER_MIN {
            if self.round_at <= now {
                (self.is_round_due, self.round_at) = (true, now + age);
            }
            self.round_at
        } else {
            return None;
        };
        // By then few may be left.
        Some(until.min(now + (age / 8).max(PAUSE_MIN)))
    }
}

impl Outbound {
    /// A machine of this shard has braked. On slow hosts such word comes well before the receipts.
    pub(crate) fn note_braked(&mut self, now: Instant, shard: ShardId) {
        let is_open = |track| self.wide.open.contains(&StreamKey { party: Party::Shard(shard), track });
        if self.wide.is_mostly_open()
            && self.wide.rounds == 0
            && Track::all().filter(|it| it.is_safety()).any(is_open)
        {
            self.wide.note_answer(now);
        }
    }

    /// Sends the listed streams that are due, and allows for the queue that their stops make here.
    pub(super) fn send_listed_stops(&mut self, net: &mut Net) {
        let stops = || self.listed.iter().copied().filter(|stream| stream.track.is_safety());
        let streams = stops().count();
        self.queueing = STREAM_COST * streams as i64;
        if streams >= WIDE_MIN {
            let fanned =
                stops().filter(|it| streams >= FANNED_MIN && net.has_relays(it.party)).count() as i64;
            if fanned > 0 {
                self.queueing += FAN_TAKES - (STREAM_COST - FANNED_STREAM_COST) * fanned;
            }
            let (is_fanned, sent_at) = (fanned > 0, net.now());
            self.wide = WideStop {
                open: stops().collect(),
                streams,
                is_fanned,
                sent_at,
                // Its streams may be due at once, for earlier stops.
                flows_until: sent_at + self.queueing.max(PAUSE_MIN),
                rounds: 0,
                round_at: sent_at,
                is_round_due: false,
                frames: is_fanned.then(Vec::new),
            };
        }
        self.send_listed(net);
        if let Some(frames) = self.wide.frames.take() {
            net.fan_out(frames, Relays::default());
        }
        self.queueing = Span::ZERO;
    }

    #[inline]
    pub(super) fn tend_wide_stop(&mut self, net: &mut Net) {
        if std::mem::take(&mut self.wide.is_round_due) {
            self.repeat_through_relays(net);
        }
    }

    #[cold]
    fn repeat_through_relays(&mut self, net: &mut Net) {
        let (now, since) = (self.timeline.at(net.now()), self.wide.sent_at);
        self.wide.open.retain(|stream| self.flows.get(stream).is_some_and(|flow| !flow.is_empty()));
        (self.wide.frames, self.wide.rounds) = (Some(Vec::new()), self.wide.rounds + 1);
        for stream in self.wide.open.clone() {
            let Some(flow) = self.flows.get(&stream) else { continue };
            let (range, asks) = (flow.unanswered..flow.sent, flow.asks(u64::MAX, now.lower));
            net.retransmissions += 1;
            self.submit(net, stream, range, net.step.at_once(Lane::Safety), Path::All, asks);
        }
        let frames = self.wide.frames.take().unwrap_or_default();
        // While most shards have yet to answer, the silence of one in a zone that is heard says nothing.
        let are_all_slow = self.wide.is_mostly_open();
        for submit in &frames {
            if !matches!(submit.stream.to, Party::Shard(shard) if are_all_slow && net.has_heard_group(shard, since))
            {
                offer_to_fallbacks(net, submit, false);
            }
        }
        let is_odd = self.wide.rounds % 2 == 1;
        net.fan_out(frames, if is_odd { Relays::other_than_silent(since) } else { Relays::default() });
    }
}
