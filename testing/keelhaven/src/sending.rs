//! Turns planned operations into sends, for actors and clients alike.

use std::{cell::Cell, time::Duration};

use tidegate::{Address, CodecError, Group, Priority, Session, Set, Span, Terms, Ticket, Turn};
use tidegate_check::{Cursor, MILLISECOND, MessageId, Nanos, Record, Schedule, nanos};
use tidegate_scenario::{self as scenario, Kind, Sender, Traffic};

use crate::{messages::Order, site::Site};

/// A sender that is behind catches up in steps of this many operations.
pub(crate) const OPERATIONS_AT_ONCE: u32 = 256;

/// How promptly a traffic's operations leave. They are backdated, so waiting costs them, not the figures.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// How long an operation waits for others to share its sender's turn.
    pub(crate) hold: Nanos,
    /// How much longer the runtime may take to wake the sender.
    pub(crate) slack: Nanos,
}

impl Pace {
    pub(crate) fn of(traffic: &Traffic) -> Self {
        let tenth = (nanos(traffic.deadline - traffic.kind.release()) / 10).min(50 * MILLISECOND);
        let (hold, slack) = match traffic.kind {
            _ if traffic.priority == scenario::Priority::Safety => (0, 0),
            // A client has few wake-ups to save.
            Kind::Message { .. } if traffic.from == Sender::Client => ((tenth / 4).min(MILLISECOND), 0),
            Kind::Message { .. } => (0, tenth * 2),
            Kind::Group { .. } | Kind::Sequence { .. } => (0, tenth),
            // A late send would move a lift across its margins.
            Kind::Lift { .. } | Kind::Stop { .. } => (0, tenth.min(MILLISECOND)),
        };
        Self { hold, slack }
    }
}

/// When a sender wants to be woken, counted from the start of the warm-up.
#[derive(Clone, Copy)]
pub(crate) struct Alarm {
    pub(crate) earliest: Nanos,
    pub(crate) latest: Nanos,
}

impl Alarm {
    /// `None` when nothing is left to send.
    pub(crate) fn of(site: &Site, schedule: Schedule<'_>, cursor: &Cursor) -> Option<Self> {
        let alarms = schedule.upcoming(cursor).map(|operation| {
            let Pace { hold, slack } = site.paces[operation.id.traffic()];
            Self { earliest: operation.due + hold, latest: operation.due + hold + slack }
        });
        alarms.reduce(|a, b| Self { earliest: a.earliest.min(b.earliest), latest: a.latest.min(b.latest) })
    }
}

pub(crate) fn duration(span: Nanos) -> Duration {
    Span(span).to_duration()
}

pub(crate) fn terms(traffic: &Traffic) -> Terms {
    let priority = match traffic.priority {
        scenario::Priority::Safety => Priority::Safety,
        scenario::Priority::Control => Priority::Control,
        scenario::Priority::Normal => Priority::Normal,
        scenario::Priority::Bulk => Priority::Bulk,
    };
    Terms::new(priority, traffic.deadline)
}

/// What an actor's turn and a client's session have in common.
pub(crate) trait Outlet {
    fn one(&mut self, to: Address, order: &Order, terms: Terms) -> Result<Ticket, CodecError>;
    fn each(&mut self, set: Set, order: &Order, terms: Terms) -> Result<Ticket, CodecError>;
    fn together(&mut self, group: Group, terms: Terms) -> Result<Ticket, CodecError>;
}

impl Outlet for Turn<'_> {
    fn one(&mut self, to: Address, order: &Order, terms: Terms) -> Result<Ticket, CodecError> {
        Ok(self.send(to, order, terms))
    }

    fn each(&mut self, set: Set, order: &Order, terms: Terms) -> Result<Ticket, CodecError> {
        Ok(self.broadcast(set, order, terms))
    }

    fn together(&mut self, group: Group, terms: Terms) -> Result<Ticket, CodecError> {
        Ok(self.send_group(group, terms))
    }
}

impl Outlet for Session<'_> {
    fn one(&mut self, to: Address, order: &Order, terms: Terms) -> Result<Ticket, CodecError> {
        self.send(to, order, terms)
    }

    fn each(&mut self, set: Set, order: &Order, terms: Terms) -> Result<Ticket, CodecError> {
        self.broadcast(set, order, terms)
    }

    fn together(&mut self, group: Group, terms: Terms) -> Result<Ticket, CodecError> {
        self.send_group(group, terms)
    }
}

/// The moment of a batch of sends.
///
/// The runtime counts from a clock reading of its own, which came up to `doubt` before `at`. Backdating
/// from `at` therefore makes a deadline a little early, which is safe. It would make a release early
/// too, so releases are put off by `doubt`.
#[derive(Clone, Copy)]
pub(crate) struct Dispatch {
    pub(crate) at: Nanos,
    pub(crate) doubt: Nanos,
}

impl Dispatch {
    /// Sends an operation that was due at the true time `due`. `sent` hears each ticket, and how many
    /// messages it stands for.
    pub(crate) fn send(
        self,
        site: &Site,
        outlet: &mut impl Outlet,
        (id, due): (MessageId, Nanos),
        mut sent: impl FnMut(Ticket, usize),
    ) -> Result<(), CodecError> {
        thread_local!(static TARGETS: Cell<Vec<u32>> = const { Cell::new(Vec::new()) });
        let (plan, traffic) = (&site.plan, site.plan.traffic(id));
        let order = Order::new(id, Record::stamp(self.at), plan.bytes(id));
        let mut terms = terms(traffic).backdate(duration(self.at - due));
        if !traffic.kind.release().is_zero() {
            terms = terms.release(traffic.kind.release() + duration(self.doubt));
        }
        if plan.hears_of_success(id) {
            terms = terms.report_success();
        }
        let mut targets = TARGETS.take();
        plan.targets(id, &mut targets);
        let join =
            |group| targets.iter().fold(group, |it: Group, &member| it.with(site.address(member), &order));
        match traffic.kind {
            Kind::Message { .. } | Kind::Lift { .. } => {
                sent(outlet.one(site.address(targets[0]), &order, terms)?, 1);
            }
            Kind::Stop { .. } => {
                for zone in targets.chunk_by(|&a, &b| plan.roster.zone(a) == plan.roster.zone(b)) {
                    let set = site.equipment_around(zone[0], traffic.target_node);
                    sent(outlet.each(set, &order, terms)?, zone.len());
                }
            }
            Kind::Group { gathered: true, .. } => {
                for &member in &targets {
                    sent(outlet.one(site.address(member), &order, terms)?, 1);
                }
            }
            Kind::Group { .. } => sent(outlet.together(join(Group::atomic()), terms)?, targets.len()),
            Kind::Sequence { .. } => sent(outlet.together(join(Group::ordered()), terms)?, targets.len()),
        }
        TARGETS.set(targets);
        Ok(())
    }
}
