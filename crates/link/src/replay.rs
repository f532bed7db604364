//! Which of a lane's recent datagrams have been seen (the ring of RFC 6479).

const WORDS: u32 = 64;
/// A datagram that this many others have overtaken is dropped.
const REACH: u32 = (WORDS - 1) * 64;

#[repr(C)]
pub(crate) struct ReplayWindow {
    highest: u32,
    /// The word that has `highest`. Nearly every datagram needs no other, and so no other line of the cache.
    latest: u64,
    earlier: [u64; WORDS as usize],
}

impl Default for ReplayWindow {
    fn default() -> Self {
        Self { highest: 0, latest: 0, earlier: [0; WORDS as usize] }
    }
}

impl ReplayWindow {
    /// Notes an authentic datagram. False if it may have been seen before.
    pub(crate) fn insert(&mut self, counter: u32) -> bool {
        if counter > self.highest {
            for word in (self.highest / 64..counter / 64).take(WORDS as usize + 1) {
                self.earlier[(word % WORDS) as usize] = std::mem::take(&mut self.latest);
            }
            self.highest = counter;
        } else if self.highest - counter >= REACH {
            return false;
        }
        let is_latest = counter / 64 == self.highest / 64;
        let word =
            if is_latest { &mut self.latest } else { &mut self.earlier[(counter / 64 % WORDS) as usize] };
        let bit = 1 << (counter % 64);
        let fresh = *word & bit == 0;
        *word |= bit;
        fresh
    }

    pub(crate) fn prefetch(&self) {
        tidegate_base::cache::fetch(&self.latest);
    }

    pub(crate) fn highest(&self) -> u32 {
        self.highest
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_set(steps in prop::collection::vec(prop_oneof![-3..3, -5000..5000], 1..500)) {
            let (mut window, mut seen, mut counter) = (ReplayWindow::default(), BTreeSet::new(), 0_u32);
            for step in steps {
                counter = counter.saturating_add_signed(step);
                let in_reach = seen.last().is_none_or(|highest| counter + REACH > *highest);
                prop_assert_eq!(window.insert(counter), in_reach && seen.insert(counter));
            }
        }
    }
}
