//! When each stream must next be looked at, in case a receipt is overdue.
//!
//! Nearly every check is called off by its receipt. So those that can wait for a tick are one number for each stream,
//! which is overwritten in place, and a tick reads them all.

use std::{cmp::Reverse, collections::BinaryHeap};

use crate::{Instant, stream::StreamKey};

#[derive(Debug, Default)]
pub(super) struct Checks {
    /// By each stream's place.
    lazy: Vec<Instant>,
    streams: Vec<StreamKey>,
    vacant: Vec<u32>,
    /// Of safety streams, and for reports that fall due. Their streams know which still hold.
    exact: BinaryHeap<Reverse<(Instant, StreamKey)>>,
}

impl Checks {
    /// Gives a new stream its place.
    pub(super) fn add(&mut self, stream: StreamKey) -> u32 {
        if let Some(place) = self.vacant.pop() {
            self.streams[place as usize] = stream;
            return place;
        }
        self.lazy.push(Instant::NEVER);
        self.streams.push(stream);
        self.lazy.len() as u32 - 1
    }

    pub(super) fn remove(&mut self, place: u32) {
        self.set_lazy(place, Instant::NEVER);
        self.vacant.push(place);
    }

    #[inline]
    pub(super) fn set_lazy(&mut self, place: u32, at: Instant) {
        self.lazy[place as usize] = at;
    }

    pub(super) fn add_exact(&mut self, stream: StreamKey, at: Instant) {
        self.exact.push(Reverse((at, stream)));
    }

    /// The lazy checks that are due need wait no longer.
    pub(super) fn tick(&mut self, now: Instant) {
        for (at, stream) in self.lazy.iter_mut().zip(&self.streams).filter(|(at, _)| **at <= now) {
            self.exact.push(Reverse((std::mem::replace(at, Instant::NEVER), *stream)));
        }
    }

    pub(super) fn next_wake(&self) -> Instant {
        self.exact.peek().map_or(Instant::NEVER, |check| check.0.0)
    }

    pub(super) fn poll(&mut self, now: Instant) -> Option<(Instant, StreamKey)> {
        (self.next_wake() <= now).then(|| self.exact.pop()).flatten().map(|check| check.0)
    }
}
