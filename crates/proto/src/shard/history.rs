//! Reads pages of a shard's history.

use crate::{
    Program, Shown,
    history::{Filter, Found, Gap, Happened, Page, Ring, RingMark, Seam, Told, WallTime},
    state::{History, Position, Row, Seams},
};

/// Keeps a reply to a few hundred kilobytes.
pub(crate) const PAGE_RECORDS: usize = 1000;

/// `history` holds only what is committed, and with `is_current` all of that.
pub(crate) fn turn_page(
    (history, seams): (&History, &Seams),
    program: &dyn Program,
    is_current: bool,
    from: [RingMark; 2],
    filter: Filter,
) -> Page {
    let committed = Ring::ALL.map(|ring| history.ring(ring).end().next);
    let mut page = Page { end: from, committed, ..Page::default() };
    for (ring, mark) in Ring::ALL.into_iter().zip(&mut page.end) {
        let records = history.ring(ring);
        let is_as_far = is_current || mark.next <= records.end().next;
        let unknown = unknown_seam(&seams.0[ring as usize], *mark).filter(|_| is_as_far);
        if unknown.is_some() || records.is_rewritten((*mark).into(), is_current) {
            // Only the times can tell where a rollback began that no node has noticed.
            let was_read = |number, at| unknown.map_or(at <= mark.at, |next| number < next);
            let known = records.rows_from(0).take_while(|(number, row)| was_read(*number, row.at)).last();
            let start =
                Position { next: records.start().next.min(unknown.unwrap_or(u64::MAX)), ..records.start() };
            let kept = known.map_or(start, |(number, row)| Position { next: number + 1, at: row.at });
            let had = std::mem::replace(mark, seams.mark(ring, kept));
            page.found.push((ring, *mark, Found::Gap(Gap::Rewritten(had))));
        }
        if mark.next < records.start().next {
            let first = std::mem::replace(mark, seams.mark(ring, records.start())).next;
            let is_spared = filter.slot.is_some_and(|slot| history.has_all_of(ring, slot, first));
            if !is_spared && filter.since.is_none_or(|since| since.time <= mark.at) {
                page.found.push((ring, *mark, Found::Gap(Gap::Dropped(mark.next - first))));
            }
        }
        page.is_behind |= mark.next > records.end().next;
    }
    let times = in_order(history, [0; 2]).map(|(.., row)| (row.order, row.at));
    let first = filter.since.map_or(0, |since| since.find(times).unwrap_or(u64::MAX));
    for (ring, number, row) in in_order(history, page.end.map(|mark| mark.next)) {
        if page.found.len() >= PAGE_RECORDS {
            page.has_more = true;
            break;
        }
        let mark = seams.mark(ring, Position { next: number + 1, at: row.at });
        page.end[ring as usize] = mark;
        if row.order >= first
            && filter.until.is_none_or(|until| row.at < until)
            && filter.slot.is_none_or(|slot| row.slot == Some(slot))
        {
            let told = Told::new(program, row.at, row.slot, row.what);
            page.found.push((ring, mark, Found::Record(Box::new(told))));
        }
    }
    page
}

/// The rows of both rings from these numbers on, each with its own, in the order of the log.
fn in_order(history: &History, from: [u64; 2]) -> impl Iterator<Item = (Ring, u64, Row<'_>)> {
    let mut rings =
        Ring::ALL.map(|ring| (ring, history.ring(ring).rows_from(from[ring as usize]).peekable()));
    std::iter::from_fn(move || {
        let heads = rings.iter_mut().filter_map(|(ring, rows)| Some((rows.peek()?.1.order, *ring, rows)));
        let (_, ring, rows) = heads.min_by_key(|(order, ..)| *order)?;
        rows.next().map(|(number, row)| (ring, number, row))
    })
}

/// The number from which the reader's records are not the ring's, if a seam lies between the two.
fn unknown_seam(seams: &[Seam], mark: RingMark) -> Option<u64> {
    let next = match mark.seam {
        None => seams.first()?.next,
        Some(own) if let Some(known) = seams.iter().position(|seam| *seam == own) => {
            seams.get(known + 1)?.next
        }
        // The same backup has been restored again.
        Some(own) if seams.iter().any(|seam| seam.next == own.next) => own.next,
        // Nothing says which of the earlier seams the reader has passed, and a repeat is better than a loss.
        Some(own) => seams.first().map_or(own.next, |first| first.next.min(own.next)),
    };
    (next < mark.next).then_some(next)
}

impl Told {
    fn new(program: &dyn Program, at: WallTime, slot: Option<u32>, what: &[u8]) -> Self {
        let what = postcard::from_bytes::<Happened>(what).ok();
        let contents = what.as_ref().and_then(Happened::contents);
        let shown = contents.map(|it| Shown::of(program, it.kind, it.payload.as_deref()));
        Self { at, slot, what, shown }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "vaults-3")]
    fn a_reader_of_a_lost_restore_keeps_what_followed_an_earlier_one() {
        let [first, lost, last] = [(5, 1), (30, 2), (20, 3)].map(|(next, at)| Seam { next, at });
        let mark = Seams([vec![first, lost], Vec::new()]).mark(Ring::ALL[0], Position { next: 35, at: 2 });
        assert_eq!(unknown_seam(&[first, last], mark), Some(last.next), "vaults-3");
    }
}
