//! Frames with no message, which let a receiver forget outcomes or ask it for old ones. They wait for a tick.

use std::ops::Range;

use super::Outbound;
use crate::{
    LowerTime, Span,
    net::{Net, frame::Path},
    stream::{Sieve, StreamKey, outflow::Outflow},
};

#[derive(Debug, Default)]
pub(super) struct Chores {
    streams: Vec<StreamKey>,
    /// What a leader should make sieves over.
    unsieved: Vec<(StreamKey, Range<u64>)>,
}

impl Chores {
    /// A client `forgets` at once what it has heard. A leader must first commit it.
    pub(super) fn note(&mut self, stream: StreamKey, flow: &mut Outflow, forgets: bool) {
        if forgets {
            flow.floor = flow.first();
        }
        if !flow.has_chores && (flow.asks_aside || flow.needs_sieve() || flow.owes_floor(stream.track)) {
            flow.has_chores = true;
            self.streams.push(stream);
        }
    }
}

impl Outbound {
    pub(super) fn do_chores(&mut self, net: &mut Net) {
        for stream in std::mem::take(&mut self.chores.streams) {
            let Some(flow) = self.flows.get_mut(&stream) else { continue };
            flow.has_chores = false;
            let mut asks = Vec::new();
            if flow.asks_aside && flow.published >= flow.base {
                (asks, flow.asks_aside) = (flow.asks(flow.base, LowerTime::NEVER), false);
            }
            let speaks = !asks.is_empty() || flow.owes_floor(stream.track);
            if flow.needs_sieve() {
                let range = flow.sieve_from..flow.base;
                flow.unsieved = 0;
                if self.leader.is_some() {
                    self.chores.unsieved.push((stream, range));
                } else {
                    let sieve = Sieve::over(range.clone(), flow.aside_from(range.start));
                    self.send_sieve(net, stream, sieve);
                }
            }
            if speaks {
                self.submit(net, stream, 0..0, net.step.within(Span::ZERO), Path::Leader, asks);
            }
        }
    }

    /// A stream has moved up to the end of this range, and its receiver should be sent a sieve over it.
    pub(crate) fn poll_unsieved(&mut self) -> Option<(StreamKey, Range<u64>)> {
        self.chores.unsieved.pop()
    }

    /// Sieves go round all that is set aside, so a later one makes up for any that is lost.
    pub(crate) fn send_sieve(&mut self, net: &mut Net, stream: StreamKey, sieve: Sieve) {
        let Some(flow) = self.flows.get_mut(&stream) else { return };
        flow.sieve_from = if sieve.kept.len() == Sieve::KEPT_MAX { sieve.range.end } else { 0 };
        flow.sieve = Some(Box::new(sieve));
        self.submit(net, stream, 0..0, net.step.within(Span::ZERO), Path::Leader, Vec::new());
    }
}
