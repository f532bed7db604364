//! Sends a busy stream's messages straight from their encoder's buffer.

use super::Client;
use crate::{
    ActorId, Address, HORIZON, Instant, Kind, Letter, Span, Terms, Ticket, Together,
    sets::Listing,
    stream::{INLINE_BYTES_MAX, Party, Record, StreamKey, Track, local_part},
    time::Age,
};

impl Client {
    /// The same as [`send_called`](Self::send_called) with one letter. Where many are sent, it does not allocate.
    #[inline]
    pub fn send_bytes(
        &mut self,
        (now, called): (Instant, Instant),
        sender: u32,
        (to, kind, payload): (ActorId, Kind, &[u8]),
        terms: &Terms,
    ) -> Ticket {
        self.append_if_usual((now, called), sender, (to, kind, payload), terms).unwrap_or_else(|| {
            let letter = Letter { to: Address::Actor(to), kind, payload: payload.into() };
            self.send_called(now, called, sender, [letter], Together::Independent, *terms)
        })
    }

    /// It refuses nothing. Whatever might be refused, held or urged is left to the usual way.
    fn append_if_usual(
        &mut self,
        (now, called): (Instant, Instant),
        sender: u32,
        (to, kind, payload): (ActorId, Kind, &[u8]),
        terms: &Terms,
    ) -> Option<Ticket> {
        let &Terms { deadline, release, backdate, decided_before, unbatched, priority: _, report_success: _ } =
            terms;
        let is_usual = (Span(1)..=HORIZON).contains(&deadline)
            && (Span::ZERO..=deadline / 2).contains(&backdate)
            && (release, decided_before) == (Span::ZERO, Span::ZERO)
            && !unbatched
            && payload.len() <= INLINE_BYTES_MAX
            && Listing::of(kind).is_none()
            && !self.is_closed
            && !self.net.shedder.is_weighing();
        if !is_usual {
            return None;
        }
        let (ticket, at) = self.next_send(now, called);
        let stream =
            StreamKey { party: Party::Shard(to.shard), track: Track::for_payload(payload.len(), terms) };
        let sender = local_part(Address::Client { client: self.id, sender });
        let sent = at.before(Age { least: backdate, most: backdate });
        let record = Record::new((sender, to.slot, kind), (sent, deadline), payload);
        self.outbound
            .append_unposted(self.net.step, (stream, &record), ticket, &self.net.cluster.settings)
            .then(|| {
                self.tickets = ticket.0;
                ticket
            })
    }
}
