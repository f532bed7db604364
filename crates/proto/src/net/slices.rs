//! A large envelope is lost with any of its datagrams. On a link that loses them, it goes in slices with parity.
//!
//! The slices form a grid, and each row and column has one more: the XOR of its members. A line that lacks one
//! member gives it back, which may complete a crossing line in turn.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::Malformed;
use crate::{Blob, ENVELOPE_BYTES_MAX, Instant, Span};

/// With its headers, a slice fits one datagram of 1,500 bytes.
pub(super) const SLICE_BYTES: usize = 1280;
/// A smaller envelope is one datagram already.
pub(super) const WHOLE_BYTES_MAX: usize = 1400;
const WIDTH_MIN: usize = 4;
/// How many envelopes may overtake one before it is given up.
const GATHERED_MAX: usize = 64;
const PATIENCE: Span = Span::millis(100);
/// A slice that has not come this long after its envelope was whole is lost, and not merely overtaken.
const STRAGGLE_MAX: Span = Span::millis(4);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    /// Counts the envelopes that its sender has sliced.
    envelope: u32,
    total: u32,
    /// The envelope's own bytes come first, then each line's parity.
    place: u16,
    bytes: Blob,
}

/// How an envelope of some length is laid out.
#[derive(Clone, Copy)]
struct Grid {
    count: usize,
    width: usize,
}

impl Grid {
    fn of(total: usize) -> Self {
        let count = total.div_ceil(SLICE_BYTES);
        Self { count, width: (count.isqrt() + 1).max(WIDTH_MIN) }
    }

    /// The last of an envelope's own slices is not padded.
    fn length(self, total: u32, place: usize) -> usize {
        if place + 1 == self.count { total as usize - place * SLICE_BYTES } else { SLICE_BYTES }
    }

    fn rows(self) -> usize {
        self.count.div_ceil(self.width)
    }

    /// The columns of a single row would only repeat it.
    fn lines(self) -> usize {
        if self.rows() == 1 { 1 } else { self.rows() + self.width }
    }

    fn places(self) -> usize {
        self.count + self.lines()
    }

    /// The places in a line, with its parity last.
    fn line(self, line: usize) -> impl Iterator<Item = usize> {
        let members = match line.checked_sub(self.rows()) {
            None => (line * self.width..self.count.min((line + 1) * self.width)).step_by(1),
            Some(column) => (column..self.count).step_by(self.width),
        };
        members.chain([self.count + line])
    }

    /// Works out one place of a line from all the others.
    fn fill(self, cells: &mut [[u8; SLICE_BYTES]], line: usize, place: usize) {
        let mut sum = [0; SLICE_BYTES];
        for other in self.line(line).filter(|&other| other != place) {
            sum.iter_mut().zip(&cells[other]).for_each(|(sum, byte)| *sum ^= byte);
        }
        cells[place] = sum;
    }
}

pub(super) fn slice(
    envelope: u32,
    bytes: &[u8],
) -> impl DoubleEndedIterator<Item = Slice> + ExactSizeIterator + use<> {
    let (grid, total) = (Grid::of(bytes.len()), bytes.len() as u32);
    let mut cells = vec![[0; SLICE_BYTES]; grid.places()];
    cells.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
    (0..grid.lines()).for_each(|line| grid.fill(&mut cells, line, grid.count + line));
    let slice = move |(place, cell): (usize, [u8; SLICE_BYTES])| Slice {
        envelope,
        total,
        place: place as u16,
        bytes: cell[..grid.length(total, place)].into(),
    };
    cells.into_iter().enumerate().map(slice)
}

#[derive(Debug)]
struct Partial {
    envelope: u32,
    total: u32,
    kept_until: Instant,
    arrived: Vec<bool>,
    /// Both are empty once it is whole.
    cells: Vec<[u8; SLICE_BYTES]>,
    present: Vec<bool>,
}

impl Partial {
    fn repair(&mut self, grid: Grid) {
        let lone_gap = |present: &[bool], line| {
            let mut gaps = grid.line(line).filter(|&place| !present[place]);
            gaps.next().filter(|_| gaps.next().is_none()).map(|place| (line, place))
        };
        while let Some((line, place)) = (0..grid.lines()).find_map(|line| lone_gap(&self.present, line)) {
            grid.fill(&mut self.cells, line, place);
            self.present[place] = true;
        }
    }
}

/// The latest sliced envelopes from one peer.
#[derive(Debug, Default)]
pub(super) struct Gathering(VecDeque<Partial>);

impl Gathering {
    /// Gives the envelope, if this slice completes it.
    pub(super) fn add(&mut self, now: Instant, slice: &Slice) -> Result<Option<Vec<u8>>, Malformed> {
        let &Slice { envelope, total, .. } = slice;
        let (grid, place) = (Grid::of(total as usize), usize::from(slice.place));
        if total as usize > ENVELOPE_BYTES_MAX
            || total as usize <= WHOLE_BYTES_MAX
            || place >= grid.places()
            || slice.bytes.len() != grid.length(total, place)
        {
            return Err(Malformed);
        }
        let mut cell = [0; SLICE_BYTES];
        cell[..slice.bytes.len()].copy_from_slice(&slice.bytes);
        let known = self.0.iter().position(|partial| (partial.envelope, partial.total) == (envelope, total));
        if known.is_none() {
            self.0.truncate(GATHERED_MAX - 1);
            let (cells, present) = (vec![[0; SLICE_BYTES]; grid.places()], vec![false; grid.places()]);
            self.0.push_front(Partial {
                envelope,
                total,
                kept_until: now + PATIENCE,
                arrived: present.clone(),
                cells,
                present,
            });
        }
        let partial = &mut self.0[known.unwrap_or(0)];
        partial.arrived[place] = true;
        if !partial.present.is_empty() {
            partial.kept_until = now + PATIENCE;
        }
        if partial.present.get(place) != Some(&false) {
            return Ok(None);
        }
        (partial.cells[place], partial.present[place]) = (cell, true);
        if place >= grid.count || partial.present[grid.count..].contains(&true) {
            partial.repair(grid);
        }
        if partial.present[..grid.count].contains(&false) {
            return Ok(None);
        }
        partial.present.clear();
        partial.kept_until = now + STRAGGLE_MAX;
        let mut bytes = std::mem::take(&mut partial.cells).into_flattened();
        bytes.truncate(total as usize);
        Ok(Some(bytes))
    }

    /// Forgets old envelopes, and gives the size of those that would have been lost without parity.
    pub(super) fn tidy(&mut self, now: Instant) -> u32 {
        let was_saved = |it: &&Partial| {
            it.present.is_empty() && it.arrived[..Grid::of(it.total as usize).count].contains(&false)
        };
        let saved =
            self.0.iter().filter(|it| it.kept_until <= now).filter(was_saved).map(|it| it.total).sum();
        self.0.retain(|it| it.kept_until > now);
        saved
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::Index};

    use super::*;

    proptest! {
        #[test]
        fn an_envelope_comes_out_once_and_whole_in_any_order_and_with_slices_lost(
            len in prop_oneof![WHOLE_BYTES_MAX + 1..9_000, 9_000..=ENVELOPE_BYTES_MAX],
            lost: [Index; 2],
            swaps: [(Index, Index); 32],
        ) {
            let bytes: Vec<_> = (0..len).map(|at| (at % 251) as u8).collect();
            let mut slices: Vec<_> = slice(7, &bytes).collect();
            for lost in &lost[..Grid::of(len).rows().min(2)] {
                slices.remove(lost.index(slices.len()));
            }
            let count = slices.len();
            swaps.iter().for_each(|(a, b)| slices.swap(a.index(count), b.index(count)));
            let mut gathering = Gathering::default();
            let twice = slices.iter().chain(&slices);
            let whole: Vec<_> = twice.filter_map(|slice| gathering.add(Instant(0), slice).unwrap()).collect();
            prop_assert!(whole == [bytes]);
            let own = slices.iter().filter(|slice| usize::from(slice.place) < Grid::of(len).count).count();
            let saved = if own < Grid::of(len).count { len as u32 } else { 0 };
            prop_assert_eq!((gathering.tidy(Instant(0) + STRAGGLE_MAX), gathering.is_empty()), (saved, true));
        }

        #[test]
        fn slices_that_contradict_each_other_are_survived_in_bounded_memory(
            slices in prop::collection::vec((0..80_u32, 0..140_u32, 0..130_u16, 0..2_usize), 0..400)
        ) {
            let mut gathering = Gathering::default();
            for (envelope, kilobytes, place, short) in slices {
                let bytes = vec![1; SLICE_BYTES - short].into();
                let _ = gathering.add(Instant(0), &Slice { envelope, total: kilobytes << 10, place, bytes });
            }
            prop_assert!(gathering.0.len() <= GATHERED_MAX);
        }
    }
}
