//! Reads pages of a shard's history.

use crate::{
    Program, Shown,
    history::{Filter, Found, Gap, Happened, Page, Ring, RingMark, Told, WallTime},
    state::History,
};

/// Keeps a reply to a few hundred kilobytes.
pub(crate) const PAGE_RECORDS: usize = 1000;

/// The stops that have had no resume, the oldest first.
pub(crate) fn stops(history: &History, program: &dyn Program, of: Option<u32>) -> Vec<Told> {
    let wanted = history.stops().filter(|(slot, ..)| of.is_none_or(|of| of == *slot));
    let mut stops: Vec<_> = wanted.map(|(slot, at, what)| Told::new(program, at, Some(slot), what)).collect();
    stops.sort_by_key(|stop| (stop.at, stop.slot));
    stops
}

/// `history` holds only what is committed, and with `is_current` all of that.
pub(crate) fn turn_page(
    history: &History,
    program: &dyn Program,
    is_current: bool,
    from: [RingMark; 2],
    filter: Filter,
) -> Page {
    let mut page = Page { end: from, ..Page::default() };
    for (ring, mark) in Ring::ALL.into_iter().zip(&mut page.end) {
        let records = history.ring(ring);
        if records.is_rewritten(*mark, is_current) {
            let had = *mark;
            let known = records.rows_from(0).take_while(|(_, row)| row.at <= mark.at).last();
            *mark = known.map_or(records.start(), |(number, row)| RingMark { next: number + 1, at: row.at });
            page.found.push((ring, *mark, Found::Gap(Gap::Rewritten(had))));
        } else if mark.next < records.start().next {
            let dropped = records.start().next - std::mem::replace(mark, records.start()).next;
            if filter.since.is_none_or(|since| since <= mark.at) {
                page.found.push((ring, *mark, Found::Gap(Gap::Dropped(dropped))));
            }
        }
        page.is_behind |= mark.next > records.end().next;
    }
    let mut rings =
        Ring::ALL.map(|ring| (ring, history.ring(ring).rows_from(page.end[ring as usize].next).peekable()));
    while let Some((_, ring, rows)) = (rings.iter_mut())
        .filter_map(|(ring, rows)| Some((rows.peek()?.1.order, *ring, rows)))
        .min_by_key(|(order, ..)| *order)
    {
        if page.found.len() >= PAGE_RECORDS {
            page.has_more = true;
            break;
        }
        let (number, row) = rows.next().expect("it was just seen");
        let mark = RingMark { next: number + 1, at: row.at };
        page.end[ring as usize] = mark;
        let concerns = |slot| row.slot.map_or_else(|| is_interruption(row.what), |own| own == slot);
        if filter.allows_time(row.at) && filter.slot.is_none_or(concerns) {
            let told = Told::new(program, row.at, row.slot, row.what);
            page.found.push((ring, mark, Found::Record(Box::new(told))));
        }
    }
    page
}

/// Whether a record is of a takeover or an outage, which delays every actor of its shard.
fn is_interruption(what: &[u8]) -> bool {
    use Happened::{Outage, Restart, Takeover};
    matches!(postcard::from_bytes(what), Ok(Takeover { .. } | Outage { .. } | Restart { .. }))
}

impl Told {
    pub(super) fn new(program: &dyn Program, at: WallTime, slot: Option<u32>, what: &[u8]) -> Self {
        let what = postcard::from_bytes::<Happened>(what).ok();
        let contents = what.as_ref().and_then(Happened::contents);
        let shown = contents.map(|it| Shown::of(program, it.kind, it.payload.as_deref()));
        Self { at, slot, what, shown }
    }
}

impl Filter {
    pub(super) fn allows_time(&self, at: WallTime) -> bool {
        self.since.is_none_or(|since| since <= at) && self.until.is_none_or(|until| at < until)
    }
}
