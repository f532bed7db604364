//! Serves the commands to a [tapped](crate::leader::taps) endpoint, as pages of the history.
//!
//! Of a reader's two marks, the first is its place among the tap's copies, and the second is the name of that tap.

use super::{Shard, history::PAGE_RECORDS, inquiries::Reading};
use crate::{
    EndpointId,
    history::{Found, Gap, Happened, Page, Ring, RingMark, Told},
    host::Host,
    inquiry::Finding,
};

impl Shard {
    /// `None` if it has nothing new.
    pub(super) fn read_tap(
        &mut self,
        host: &Host,
        endpoint: EndpointId,
        from: [RingMark; 2],
    ) -> Option<Reading> {
        host.net.cluster.endpoints.get(endpoint.0 as usize).filter(|it| it.shards.contains(&self.id))?;
        let (now, [mut place, name]) = (host.net.now(), from);
        let tap = self.leader.as_mut()?.taps().renew(now, endpoint, (self.replica.term(), host.wall_time()));
        let mut page = Page::default();
        if name != tap.name {
            let what = Some(Happened::Tapped { endpoint, after_gap: name != RingMark::default() });
            place = RingMark { next: tap.join(), at: host.wall_time() };
            let told = Told { at: place.at, slot: None, what, shown: None };
            page.found.push((Ring::Other, place, Found::Record(told.into())));
        }
        if place.next < tap.start.next {
            let dropped = tap.start.next - std::mem::replace(&mut place, tap.start).next;
            page.found.push((Ring::Other, place, Found::Gap(Gap::Dropped(dropped))));
        }
        let copies = tap.read(now, self.replica.committed(), place.next, PAGE_RECORDS);
        if copies.is_empty() && page.found.is_empty() {
            return None;
        }
        let (name, program) = (tap.name, host.program().clone());
        Some(Box::new(move || {
            for copy in &copies {
                place = RingMark { next: place.next + 1, at: copy.at };
                let told = Told::new(&*program, copy.at, Some(copy.slot), &copy.what);
                page.found.push((Ring::Other, place, Found::Record(told.into())));
            }
            Finding::History(Page { end: [place, name], has_more: copies.len() == PAGE_RECORDS, ..page })
        }))
    }
}
