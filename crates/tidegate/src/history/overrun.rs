//! What a reader of latest records that does not follow has found beyond its call.
//!
//! A record from before the call may have been replaced by the time that its page is read, so the reader must go on to
//! the present. Were its program given each of those pages, a slow one would never get there. So they are held back
//! until the last has come, and only each subject's newest is kept.
//!
//! A cursor passes all that precedes it. So a record is left out only if a later one of its subject is given, or if
//! nothing after it is.

use std::collections::HashSet;

use tidegate_proto::topics::Bookmark;

use super::pages::Page;

/// An actor and a topic.
pub(crate) type Subject = (String, String);

pub(super) struct Overrun<T> {
    /// Those of the records from before the call.
    had: HashSet<Subject>,
    held: Vec<(u8, Bookmark, T)>,
}

impl<T> Overrun<T> {
    pub(super) fn new() -> Self {
        Self { had: HashSet::new(), held: Vec::new() }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Takes from a page what follows the first `committed` records. To the last page it gives back what the reader
    /// needs. True if it has left something out there, which the cursor must not pass.
    pub(super) fn sift(
        &mut self,
        page: &mut Page<T>,
        committed: u64,
        subject: impl Fn(&T) -> Option<Subject>,
    ) -> bool {
        let earlier = page.found.iter().take_while(|(_, place, _)| place.mark.next <= committed).count();
        if earlier > 0 {
            // Only a restore takes a reader back, and that has undone whatever is held.
            self.held.clear();
        }
        self.held.extend(page.found.drain(earlier..));
        self.had.extend(page.found.iter().filter_map(|(.., item)| subject(item)));
        let mut newer = HashSet::new();
        self.held.reverse();
        self.held.retain(|(.., item)| subject(item).is_none_or(|it| newer.insert(it)));
        self.held.reverse();
        if page.has_more {
            return false;
        }
        let is_needed =
            |(.., item): &(u8, Bookmark, T)| subject(item).is_none_or(|it| !self.had.contains(&it));
        let (needed, all) =
            (self.held.iter().rposition(is_needed).map_or(0, |last| last + 1), self.held.len());
        page.found.extend(self.held.drain(..).take(needed));
        needed < all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the numbers that a reader gets of these pages, and whether any after those are left. Its call came after 2.
    fn read(pages: &[&[(u64, char)]]) -> (Vec<u64>, bool) {
        let (mut overrun, mut given, mut is_cut) = (Overrun::new(), Vec::new(), false);
        for (at, records) in pages.iter().enumerate() {
            let found = records.iter().map(|&(number, actor)| {
                let mut place = Bookmark::default();
                place.mark.next = number;
                (0, place, actor)
            });
            let (end, has_more) = (Default::default(), at + 1 < pages.len());
            let mut page =
                Page { found: found.collect(), end, committed: [0; 2], has_more, is_behind: false };
            is_cut = overrun.sift(&mut page, 2, |actor| Some((actor.to_string(), String::new())));
            given.extend(page.found.iter().map(|(_, place, _)| place.mark.next));
        }
        (given, is_cut)
    }

    #[test]
    fn a_cursor_passes_no_record_that_has_not_been_given_or_replaced() {
        assert_eq!(read(&[&[(1, 'a')], &[(2, 'b'), (3, 'a')]]), (vec![1, 2], true));
        assert_eq!(read(&[&[(1, 'a')], &[(3, 'a'), (4, 'b')]]), (vec![1, 3, 4], false));
        assert_eq!(read(&[&[(1, 'a')], &[(3, 'a'), (4, 'b')], &[(5, 'b'), (6, 'a')]]), (vec![1, 5], true));
    }
}
