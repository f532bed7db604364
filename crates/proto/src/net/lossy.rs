//! Which links lose so many datagrams that large envelopes go in [`slices`].
//!
//! Slices cost far more processor time than whole envelopes, and a full socket looks like a lossy link. So a
//! suspicion buys only a trial. Slicing goes on for as long as the receiver says that parity saves envelopes.

use rustc_hash::FxHashMap;

use super::{
    Malformed, Step,
    frame::{Frame, Header},
    halts::Halts,
    slices::{self, Gathering, Slice, WHOLE_BYTES_MAX},
};
use crate::{Instant, Lane, NodeId, Peer, Span, codec};

const TRIAL_BYTES: usize = 512 << 10;
/// After a trial that saved nothing.
const TRIALS_APART: Span = Span::secs(2);
/// Each byte that was saved pays for slicing this many.
const REWARD: usize = 4;
const ALLOWANCE_BYTES_MAX: usize = 8 << 20;
const ALLOWANCE_LASTS: Span = Span::secs(5);

/// How much more of a link's traffic is sliced.
#[derive(Clone, Copy, Debug)]
struct Allowance {
    bytes: usize,
    until: Instant,
    next_trial: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Lossy {
    allowances: FxHashMap<Peer, Allowance>,
    sliced: u32,
    gatherings: FxHashMap<NodeId, Gathering>,
}

impl Lossy {
    pub(super) fn suspect(&mut self, now: Instant, peer: Peer) {
        if self.allowances.get(&peer).is_none_or(|it| it.next_trial <= now) {
            self.allow(now, peer, now + TRIALS_APART, |left| left.max(TRIAL_BYTES));
        }
    }

    pub(super) fn confirm(&mut self, now: Instant, peer: Peer, saved: u32) {
        self.allow(now, peer, now, |left| (left + saved as usize * REWARD).min(ALLOWANCE_BYTES_MAX));
    }

    fn allow(&mut self, now: Instant, peer: Peer, next_trial: Instant, raise: impl FnOnce(usize) -> usize) {
        let left = self.allowances.get(&peer).filter(|it| now < it.until).map_or(0, |it| it.bytes);
        self.allowances
            .insert(peer, Allowance { bytes: raise(left), until: now + ALLOWANCE_LASTS, next_trial });
    }

    /// Another run of the peer counts its envelopes afresh.
    pub(super) fn forget(&mut self, peer: Peer) {
        if let Peer::Node(node) = peer {
            self.gatherings.remove(&node);
        }
    }

    /// Where time is short the losses may be the load's own doing, and more packets would add to them. But
    /// where commits have halted, whole envelopes would only be lost again, under one leader after another.
    pub(super) fn may_slice(&mut self, step: Step, halts: &Halts, to: Peer, bytes: usize) -> bool {
        if bytes > WHOLE_BYTES_MAX
            && (!step.strained || halts.limit(step.now).is_some())
            && let Some(allowance) = self.allowances.get_mut(&to)
            && step.now < allowance.until
            && bytes <= allowance.bytes
        {
            allowance.bytes -= bytes;
            return true;
        }
        false
    }

    /// The envelopes that carry this one.
    pub(super) fn slice(
        &mut self,
        envelope: &[u8],
        has_parity: bool,
    ) -> impl DoubleEndedIterator<Item = Vec<u8>> + use<> {
        let (header, _) = postcard::take_from_bytes::<Header>(envelope).expect("it was sealed here");
        // What asks for action is heard once, when the envelope is whole.
        let header = Header { marks: 0, contradicted: false, yours_waited: None, lane: Lane::Lazy, ..header };
        self.sliced = self.sliced.wrapping_add(1);
        let count = if has_parity { usize::MAX } else { envelope.len().div_ceil(slices::SLICE_BYTES) };
        slices::slice(self.sliced, envelope).take(count).map(move |slice| {
            let mut bytes = Vec::with_capacity(WHOLE_BYTES_MAX);
            codec::append(&(header, Frame::Slice(slice)), &mut bytes);
            bytes
        })
    }

    pub(super) fn gather(
        &mut self,
        now: Instant,
        from: NodeId,
        slice: &Slice,
    ) -> Result<Option<Vec<u8>>, Malformed> {
        self.gatherings.entry(from).or_default().add(now, slice)
    }

    /// Forgets old slices, and gives the nodes whose envelopes parity has saved, with their size.
    pub(super) fn tidy(&mut self, now: Instant) -> Vec<(NodeId, u32)> {
        let mut saved = Vec::new();
        self.gatherings.retain(|&node, gathering| {
            saved.extend(Some((node, gathering.tidy(now))).filter(|&(_, bytes)| bytes > 0));
            !gathering.is_empty()
        });
        saved
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_suspected_link_has_a_trial_and_then_only_what_parity_has_earned() {
        let step = Step::first(Instant(0), Span::millis(10));
        let (mut lossy, to, size) = (Lossy::default(), Peer::Node(NodeId(1)), TRIAL_BYTES / 8);
        let calm = Halts::default();
        let sliced = |lossy: &mut Lossy| (0..99).filter(|_| lossy.may_slice(step, &calm, to, size)).count();
        lossy.suspect(step.now, to);
        assert!(!lossy.may_slice(step, &calm, Peer::Node(NodeId(2)), size));
        assert!(!lossy.may_slice(step, &calm, to, WHOLE_BYTES_MAX));
        assert!(!lossy.may_slice(Step { strained: true, ..step }, &calm, to, size));
        assert!(!lossy.may_slice(Step { now: step.now + ALLOWANCE_LASTS, ..step }, &calm, to, size));
        assert_eq!(sliced(&mut lossy), 8);
        lossy.suspect(step.now, to);
        assert_eq!(sliced(&mut lossy), 0);
        lossy.confirm(step.now, to, size as u32);
        assert_eq!(sliced(&mut lossy), REWARD);
    }
}
