//! A snapshot's bytes as they come. It can rest for any time, and go on where it was.

use std::{collections::VecDeque, ops::Range};

use crate::net::download::Pacer;

/// How far it runs ahead of a chunk that is missing.
const AHEAD_BYTES_MAX: usize = 2 << 20;

pub(crate) struct Assembly {
    total: usize,
    /// What has not come yet is zero, or beyond the end.
    bytes: Vec<u8>,
    /// What has been asked for and has not come, with its ticket.
    asked: VecDeque<(u64, Range<usize>)>,
    /// In order.
    unasked: VecDeque<Range<usize>>,
}

impl Assembly {
    /// `None` if there is no memory for it.
    pub(crate) fn new(total: usize) -> Option<Self> {
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(total).ok()?;
        let unasked = (total > 0).then_some(0..total).into_iter().collect();
        Some(Self { total, bytes, asked: VecDeque::new(), unasked })
    }

    /// Takes bytes that need not be fetched. They come in order, and before any request.
    pub(crate) fn reuse(&mut self, offset: usize, known: &[u8]) {
        let end = offset + known.len();
        let Some(rest) = self.unasked.pop_back_if(|rest| rest.start <= offset && end <= rest.end) else {
            return;
        };
        self.unasked.extend([rest.start..offset, end..rest.end].into_iter().filter(|part| !part.is_empty()));
        self.put(offset, known);
    }

    /// The next request, if `ask` allows one: its ticket and its bytes.
    pub(crate) fn next(
        &mut self,
        pacer: &mut Pacer,
        ask: impl FnOnce(&mut Pacer) -> Option<(u64, usize)>,
    ) -> Option<(u64, Range<usize>)> {
        let lost = self.asked.iter().position(|(ticket, _)| !pacer.awaits(*ticket));
        let furthest = self.whole_part().len() + AHEAD_BYTES_MAX;
        let wanted = match lost {
            Some(at) => &mut self.asked[at].1,
            None => self.unasked.front_mut().filter(|next| next.start < furthest)?,
        };
        let (ticket, bytes) = ask(pacer)?;
        let range = wanted.start..wanted.end.min(wanted.start + bytes);
        wanted.start = range.end;
        self.asked.retain(|(_, rest)| !rest.is_empty());
        self.unasked.pop_front_if(|rest| rest.start == rest.end);
        self.asked.push_back((ticket, range.clone()));
        Some((ticket, range))
    }

    /// Also takes one that had been given up.
    pub(crate) fn handle_chunk(&mut self, offset: usize, chunk: &[u8]) {
        let (before, end) = (self.asked.len(), offset.saturating_add(chunk.len()));
        if end <= self.total {
            self.asked.retain(|(_, range)| range.start < offset || range.end > end);
        }
        if self.asked.len() < before {
            self.put(offset, chunk);
        }
    }

    fn put(&mut self, offset: usize, chunk: &[u8]) {
        self.bytes.resize(self.bytes.len().max(offset), 0);
        let (over, beyond) = chunk.split_at(chunk.len().min(self.bytes.len() - offset));
        self.bytes[offset..][..over.len()].copy_from_slice(over);
        self.bytes.extend_from_slice(beyond);
    }

    /// Up to the first byte that is missing.
    pub(crate) fn whole_part(&self) -> &[u8] {
        let missing = self.asked.iter().map(|(_, range)| range).chain(self.unasked.front());
        &self.bytes[..missing.map(|range| range.start).min().unwrap_or(self.total)]
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.asked.is_empty() && self.unasked.is_empty()
    }

    pub(crate) fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}
