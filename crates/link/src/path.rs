//! The largest packet that gets through to one peer.
//!
//! A tunnel may drop larger ones without a word. So urgent lanes never pass [`SAFE_MTU`], which nearly every
//! path carries, and a path that changes costs them nothing. The lazy lane uses the configured size, and checks
//! it with a padded probe while it does. A lost probe only makes packets smaller until the next is answered.

use tidegate_base::{Instant, Lane, Span};

use crate::MTU_RANGE;

/// What IPv6 requires of every link.
const SAFE_MTU: usize = 1280;
/// What is tried besides the configured size, once that is in doubt.
const LADDER: [usize; 8] = [9000, 1500, 1450, 1400, 1350, SAFE_MTU, 1024, *MTU_RANGE.start()];
/// While packets over [`SAFE_MTU`] are sent.
const PROBE_EVERY: Span = Span::millis(500);
/// While the largest ones are smaller, or the path is known to be narrow.
const PROBE_SELDOM: Span = Span::secs(2);
/// Most pairs of a large cluster exchange a lazy packet now and then, and a probe for each would double them. What is
/// lost is soon repeated at less than this gap, so only such a run of packets is probed for as often as above.
const REPEATED_WITHIN: Span = Span::millis(50);
const PROBE_SPARSE: Span = Span::secs(30);
/// For an answer, besides twice what the last took. Both ends may leave it unread for a tick.
const PATIENCE: Span = Span::millis(30);
/// After this many rounds in which only smaller probes were answered, it is not mere loss.
const ROUNDS_TO_CONCLUDE: u32 = 12;

#[derive(Debug)]
pub(crate) struct Path {
    /// Of the packets to send, if it is less than the configured size.
    narrowed: Option<usize>,
    probed_at: Instant,
    /// When a packet was last sent that some paths would drop.
    risked_at: Instant,
    round_trip: Span,
    /// While the configured size has not been answered in this round: the largest that has, or zero.
    awaited: Option<usize>,
    /// Rounds in a row in which the configured size was lost, with smaller ones answered and with none.
    narrow_rounds: u32,
    silent_rounds: u32,
}

impl Default for Path {
    fn default() -> Self {
        Self {
            narrowed: None,
            probed_at: Instant::LONG_AGO,
            risked_at: Instant::LONG_AGO,
            round_trip: Span::ZERO,
            awaited: None,
            narrow_rounds: 0,
            silent_rounds: 0,
        }
    }
}

impl Path {
    pub(crate) fn mtu(&self, configured: usize, lane: Lane) -> usize {
        let known = self.narrowed.unwrap_or(configured);
        if lane == Lane::Lazy { known } else { known.min(SAFE_MTU) }
    }

    /// Call it before sending an envelope that takes `bytes` as one packet, with when the peer was last `heard`. Gives the
    /// sizes of the probes to send.
    pub(crate) fn poll_probes(
        &mut self,
        now: Instant,
        configured: usize,
        lane: Lane,
        bytes: usize,
        heard: Instant,
    ) -> Vec<usize> {
        let (waited, patience) = (now - self.probed_at, PATIENCE + self.round_trip * 2);
        match self.awaited.take_if(|_| waited >= patience) {
            Some(0) => {
                self.narrowed = Some(self.mtu(configured, Lane::Safety));
                self.silent_rounds += 1;
            }
            Some(widest) => {
                (self.narrowed, self.silent_rounds) = (Some(widest), 0);
                self.narrow_rounds = self.narrow_rounds.saturating_add(1);
            }
            None => {}
        }
        // A peer that says nothing at all is away, and its path is not to blame. A round is nine large datagrams, and
        // everybody who has sent it anything would make them.
        let is_away = heard < self.probed_at && (self.silent_rounds > 1 || bytes <= *MTU_RANGE.start());
        let gap = match self.narrowed {
            Some(_) if is_away => return Vec::new(),
            Some(_) if self.narrow_rounds < ROUNDS_TO_CONCLUDE => {
                (patience * (1 << self.silent_rounds.min(8)) / 2).min(PROBE_SELDOM)
            }
            _ if bytes.min(configured) <= *MTU_RANGE.start() => return Vec::new(),
            _ if bytes.min(self.mtu(configured, lane)) > SAFE_MTU && self.narrowed.is_none() => PROBE_EVERY,
            _ if lane == Lane::Lazy && self.narrowed.is_none() && now - self.risked_at > REPEATED_WITHIN => {
                PROBE_SPARSE
            }
            _ => PROBE_SELDOM,
        };
        self.risked_at = now;
        if self.awaited.is_some() || waited < gap {
            return Vec::new();
        }
        (self.probed_at, self.awaited) = (now, Some(0));
        let smaller = LADDER.into_iter().filter(|&size| self.narrowed.is_some() && size < configured);
        std::iter::once(configured).chain(smaller).collect()
    }

    pub(crate) fn handle_answer(&mut self, now: Instant, configured: usize, size: usize, probed_at: Instant) {
        self.round_trip = (now - probed_at).clamp(Span::ZERO, PROBE_SELDOM / 4);
        if size >= configured {
            *self = Self { probed_at: self.probed_at, round_trip: self.round_trip, ..Self::default() };
        } else if let Some(widest) = self.awaited.as_mut().filter(|_| LADDER.contains(&size)) {
            *widest = size.max(*widest);
        }
    }

    /// The largest packet that gets through, once it is sure that the configured size does not.
    pub(crate) fn finding(&self) -> Option<usize> {
        self.narrowed.filter(|_| self.narrow_rounds >= ROUNDS_TO_CONCLUDE && self.silent_rounds == 0)
    }
}
