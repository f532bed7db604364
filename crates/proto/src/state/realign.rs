//! Compares two states in which insertions and removals have moved the rest.
//!
//! After each difference it looks for where they agree again: first close by, then by searching for pieces of the
//! old state at growing distances. Of the places found it takes the one that agrees for longest, since in repetitive
//! data many agree for a little. The time is linear in the states' size.

use memchr::memmem;

/// Agreement on fewer bytes is not worth an edit.
const MATCH_MIN: usize = 8;
/// How many bytes either state may pass over in the search close by.
const NEAR: usize = 24;
/// Agreement on this many is taken at its word.
const CONVINCING: usize = 2 << 10;
/// Records of one kind agree on fewer by chance. After this many such matches in a row, the whole is searched.
const WEAK: usize = 128;
const WEAK_STREAKS: [u32; 2] = [2, 32];
const ANCHOR_BYTES: usize = 32;
/// The bytes that may be looked at, for each in the states.
const EFFORT_PER_BYTE: usize = 8;
const EFFORT_MIN: usize = 64 << 10;

/// The states agree on `length` bytes, after `dropped` of the old one and `inserted` of the new.
#[derive(Clone, Copy)]
struct Match {
    dropped: usize,
    inserted: usize,
    length: usize,
}

/// Gives each edit: the bytes kept before it, the bytes dropped, and those inserted.
pub(super) fn compare(old: &[u8], new: &[u8], mut edit: impl FnMut(usize, usize, &[u8])) {
    let mut keep = common_start(old, new);
    let (old, new) = (&old[keep..], &new[keep..]);
    let end = common_end(old, new);
    let (mut old, mut new) = (&old[..old.len() - end], &new[..new.len() - end]);
    let mut effort = EFFORT_MIN + EFFORT_PER_BYTE * (old.len() + new.len());
    let mut weak = 0;
    while !old.is_empty() || !new.is_empty() {
        let rest = Match { dropped: old.len(), inserted: new.len(), length: 0 };
        let Match { dropped, inserted, length } = Search { old, new, effort: &mut effort, best: None }
            .run(WEAK_STREAKS.contains(&weak))
            .unwrap_or(rest);
        weak = if length < WEAK { weak + 1 } else { 0 };
        edit(keep, dropped, &new[..inserted]);
        (keep, old, new) = (length, &old[dropped + length..], &new[inserted + length..]);
    }
}

struct Search<'a> {
    old: &'a [u8],
    new: &'a [u8],
    effort: &'a mut usize,
    best: Option<Match>,
}

impl Search<'_> {
    fn run(mut self, is_thorough: bool) -> Option<Match> {
        self.spend(NEAR * NEAR)?;
        self.look_near();
        // If this is the last change of length, the ends line up.
        let shorter = self.old.len().min(self.new.len());
        for skipped in [0, NEAR].into_iter().filter(|&skipped| skipped < shorter) {
            self.consider(self.old.len() - shorter + skipped, self.new.len() - shorter + skipped);
        }
        let mut distance = NEAR;
        // With a place in hand, most of the effort is kept for the differences that follow.
        let reach = if is_thorough { usize::MAX } else { CONVINCING.min(*self.effort / 1024) };
        while distance / 2 < self.old.len().max(self.new.len())
            && self
                .best
                .is_none_or(|best| best.length < CONVINCING && distance < reach || distance < best.inserted)
            && self.spend(ANCHOR_BYTES + distance / 2).is_some()
        {
            [NEAR, distance].into_iter().for_each(|from| self.look_far(from, 3 * distance));
            distance *= 2;
        }
        self.best
    }

    fn spend(&mut self, effort: usize) -> Option<()> {
        *self.effort = self.effort.checked_sub(effort)?;
        Some(())
    }

    /// Tries each small shift, at the first place where it agrees. The smaller shifts come first.
    fn look_near(&mut self) {
        let word = |bytes: &[u8], at: usize| bytes.get(at..)?.first_chunk::<MATCH_MIN>().copied();
        for (old_shift, new_shift) in (0..NEAR).flat_map(|shift| [(shift, 0), (0, shift)]).skip(1) {
            let mut from = 0;
            while from < NEAR {
                let (dropped, inserted) = (old_shift + from, new_shift + from);
                let agrees = word(self.old, dropped).is_some_and(|old| Some(old) == word(self.new, inserted));
                from += 1 + if agrees { self.consider(dropped, inserted) } else { 0 };
            }
        }
    }

    /// Looks for a piece of the old state from this far on, in the new state up to this far.
    fn look_far(&mut self, from: usize, until: usize) {
        // A run of one byte would be found anywhere.
        let pairs = self.old.get(from..).unwrap_or_default().windows(2).take(until);
        let run = pairs.take_while(|pair| pair[0] == pair[1]).count();
        let at = (from + run).min(self.old.len().saturating_sub(ANCHOR_BYTES));
        let Some(anchor) = self.old.get(at..at + ANCHOR_BYTES) else { return };
        if at + ANCHOR_BYTES <= self.new.len() {
            self.consider(at, at);
        }
        if let Some(found) = memmem::find(&self.new[..self.new.len().min(until + run + ANCHOR_BYTES)], anchor)
        {
            self.consider(at, found);
        }
    }

    /// Gives how far the states agree from these places.
    fn consider(&mut self, old_at: usize, new_at: usize) -> usize {
        let ((old_before, old), (new_before, new)) = (self.old.split_at(old_at), self.new.split_at(new_at));
        let ahead = common_start(old, new);
        if ahead < MATCH_MIN {
            return ahead;
        }
        let back = common_end(old_before, new_before);
        // Whole blocks are compared at once, which costs far less than a search.
        *self.effort = self.effort.saturating_sub((back + ahead) / 16);
        let found = Match { dropped: old_at - back, inserted: new_at - back, length: back + ahead };
        // Bytes that are passed over might have agreed too.
        let worth = |it: Match| it.length as f64 / (MATCH_MIN + it.inserted.max(it.dropped.min(NEAR))) as f64;
        if self.best.is_none_or(|best| worth(found) > worth(best)) {
            self.best = Some(found);
        }
        ahead
    }
}

fn common_start(old: &[u8], new: &[u8]) -> usize {
    let blocks = old.as_chunks::<32>().0.iter().zip(new.as_chunks::<32>().0);
    let whole = blocks.take_while(|(old, new)| old == new).count() * 32;
    whole + old[whole..].iter().zip(&new[whole..]).take_while(|(old, new)| old == new).count()
}

fn common_end(old: &[u8], new: &[u8]) -> usize {
    let blocks = old.as_rchunks::<32>().1.iter().rev().zip(new.as_rchunks::<32>().1.iter().rev());
    let whole = blocks.take_while(|(old, new)| old == new).count() * 32;
    let [old, new] = [old, new].map(|bytes| bytes[..bytes.len() - whole].iter().rev());
    whole + old.zip(new).take_while(|(old, new)| old == new).count()
}
