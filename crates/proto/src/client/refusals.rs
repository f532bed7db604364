//! What a client refuses before it has left. In a flood that is most sends, so it must cost far less than sending.

use super::{Client, ClientEvent};
use crate::{
    Address, Blob, Instant, Kind, Letter, Outcome, Priority, Reason, Report, Span, Terms, Ticket, net::Net,
    sets::as_written,
};

/// A program is in arrears once it has offered so many overdue messages, with some in every tick for that many ticks.
/// What a stall leaves behind comes all at once.
const OVERDUE_MIN: u32 = 256;
const OVERDUE_TICKS_MIN: i64 = 2;
const ARREARS_LAST: Span = Span::secs(1);

/// Notices a program that works off a queue of its own more slowly than that fills. It gains only while its sends are
/// refused, so it would settle where each has just enough time left to leave, and too little to arrive.
#[derive(Debug, Default)]
pub(super) struct Arrears {
    /// When the present spell of overdue messages began, when its latest came, and how many it has had.
    spell: Option<(Instant, Instant, u32)>,
    until: Option<Instant>,
}

impl Arrears {
    /// While they last, a message that has used over half of its time is refused, and the program settles there.
    #[inline]
    pub(super) fn vet(&mut self, net: &Net, terms: &Terms) -> Result<(), Reason> {
        if terms.backdate <= terms.deadline / 2 || terms.priority == Priority::Safety {
            return Ok(());
        }
        let (now, tick) = (net.now(), net.step.tick);
        if terms.backdate >= terms.deadline {
            let (began, _, count) = self.spell.filter(|it| now - it.1 < tick).unwrap_or((now, now, 0));
            self.spell = Some((began, now, count.saturating_add(1)));
            if count >= OVERDUE_MIN && now - began >= tick * OVERDUE_TICKS_MIN {
                self.until = Some(now + ARREARS_LAST);
            }
        } else if Some(now) < self.until {
            return Err(Reason::Overloaded { retry_after: net.cluster.settings.retry_after() });
        }
        Ok(())
    }
}

impl Client {
    /// Says if a message would be refused now, so that its program need not encode it. That takes no ticket, and is not
    /// reported. A stop always goes on to be sent, since nodes must hear of one that fails.
    pub fn foresee(
        &mut self,
        now: Instant,
        sender: u32,
        (to, kind): (Address, Kind),
        terms: &Terms,
    ) -> Result<(), Reason> {
        if terms.priority == Priority::Safety {
            return Ok(());
        } else if self.is_closed {
            return Err(Reason::Disconnected);
        }
        self.net.set_now(now);
        let (letter, at) = (Letter { to, kind, payload: Blob::default() }, self.timeline.at(self.net.now()));
        let is_fresh = self.arrears.vet(&self.net, terms);
        is_fresh
            .and_then(|()| self.poster(sender, at).foresee(&letter, terms))
            .inspect_err(|_| self.net.shedder.weigh(std::slice::from_ref(&letter), terms))
    }

    /// The report on the latest send, if that was of one letter and has been refused at once. It is then no event.
    pub fn take_refusal(&mut self, ticket: Ticket) -> Option<Report> {
        let is_own =
            |it: &mut ClientEvent| matches!(it, ClientEvent::Report(report) if report.ticket == ticket);
        match self.events.queue.pop_back_if(is_own)? {
            ClientEvent::Report(report) => Some(report),
            _ => None,
        }
    }

    #[inline]
    pub(super) fn refuse(&mut self, ticket: Ticket, Letter { to, kind, payload }: Letter, reason: Reason) {
        // To share a payload and drop it would cost two locked instructions.
        let is_wrapped = as_written(kind, &payload, false).0 != kind;
        let (kind, payload) =
            if is_wrapped { as_written(kind, &payload, true) } else { (kind, Some(payload)) };
        self.events.queue.push_back(ClientEvent::Report(Report {
            held: Span::ZERO,
            before_takeover: Span::ZERO,
            ticket,
            to,
            kind,
            outcome: Outcome::Refused(reason),
            payload,
        }));
    }
}
