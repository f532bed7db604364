//! When each sender's operations are due, and the order in which it sends them.

use rand::RngExt;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use tidegate_scenario::{Arrival, Kind, Sender};

use super::{Chance, MessageId, Plan};
use crate::{Nanos, Part, nanos};

const NEVER: Nanos = Nanos::MAX;

/// Sorts in send order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Operation {
    #[serde(with = "postcard::fixint::le")]
    pub due: Nanos,
    pub id: MessageId,
}

/// How far one sender has come: the next operation of each of its traffics.
///
/// It lives in an actor's state, so it has a fixed width and few of its bytes change in a turn.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cursor {
    next: Vec<Operation>,
    #[serde(with = "postcard::fixint::le")]
    confirmed: u32,
}

impl Cursor {
    /// Its size when serialized.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.next[..]) + size_of_val(&self.confirmed) + 1
    }

    /// How many operations lie behind it.
    pub fn position(&self) -> u64 {
        self.next.iter().map(|next| u64::from(next.id.number())).sum::<u64>() + u64::from(self.confirmed)
    }
}

/// One sender's operations in send order, which is the order of their due times.
#[derive(Clone, Copy)]
pub struct Schedule<'a> {
    plan: &'a Plan,
    sender: u32,
    confirmations: &'a [Operation],
    /// `None` for both.
    part: Option<Part>,
}

impl<'a> Schedule<'a> {
    pub fn new(plan: &'a Plan, sender: u32) -> Self {
        let of_carrier = plan.confirmations.get(sender as usize);
        let confirmations = of_carrier.map(|list| list.get_or_init(|| plan.confirmations_by(sender)));
        Self { plan, sender, confirmations: confirmations.map_or(&[], |list| list), part: None }
    }

    /// Only what this part of an actor sends. Positions then count within that.
    #[must_use]
    pub fn of_part(self, part: Part) -> Self {
        Self {
            part: Some(part),
            confirmations: if part == Part::Body { self.confirmations } else { &[] },
            ..self
        }
    }

    pub fn start(self) -> Cursor {
        let plan = self.plan;
        let mut next: Vec<_> = match plan.as_client(self.sender) {
            Some((zone, traffic)) if plan.scenario.traffic[traffic].from == Sender::Client => {
                vec![plan.first(traffic, zone)]
            }
            Some(_) => Vec::new(),
            None => {
                let first = |&traffic: &usize| {
                    let actors = plan.flows[traffic].actors.as_ref().expect("actors send it");
                    plan.first(traffic, self.sender - actors.start)
                };
                let traffics = plan.sent_by_role[plan.roster.role(self.sender) as usize].iter();
                traffics
                    .filter(|&&it| self.part.is_none_or(|part| part == plan.sending_part(it)))
                    .map(first)
                    .collect()
            }
        };
        let resumes: Vec<_> = next.iter().filter_map(|&stop| plan.resume_of(stop)).collect();
        next.extend(resumes);
        Cursor { next, confirmed: 0 }
    }

    /// The next operation of each traffic that has one left.
    pub fn upcoming(self, cursor: &'a Cursor) -> impl Iterator<Item = Operation> + 'a {
        let own = cursor.next.iter().filter(|next| next.due != NEVER);
        own.chain(self.confirmations.get(cursor.confirmed as usize)).copied()
    }

    /// Takes the next operation, if it is due by `now`.
    pub fn pop(self, cursor: &mut Cursor, now: Nanos) -> Option<Operation> {
        let operation = self.upcoming(cursor).min().filter(|next| next.due <= now)?;
        match cursor.next.iter_mut().find(|next| next.id == operation.id) {
            Some(next) => *next = self.plan.after(operation),
            None => cursor.confirmed += 1,
        }
        Some(operation)
    }

    pub fn all(self) -> impl Iterator<Item = Operation> + 'a {
        let mut cursor = self.start();
        std::iter::from_fn(move || self.pop(&mut cursor, NEVER))
    }
}

impl Plan {
    fn first(&self, traffic: usize, origin: u32) -> Operation {
        self.arrival(MessageId::new(traffic, origin, 0), self.flows[traffic].phase.start)
    }

    /// All of one traffic's operations, sender by sender, without confirmations and resumes.
    pub(crate) fn operations(&self, traffic: usize) -> impl Iterator<Item = Operation> {
        (0..self.flows[traffic].origins).flat_map(move |origin| self.operations_from(traffic, origin))
    }

    fn operations_from(&self, traffic: usize, origin: u32) -> impl Iterator<Item = Operation> {
        let all = std::iter::successors(Some(self.first(traffic, origin)), |&it| Some(self.after(it)));
        all.take_while(|it| it.due != NEVER)
    }

    fn resume_after(&self, stop: MessageId) -> Option<Nanos> {
        let Kind::Stop { resume_after, .. } = self.traffic(stop).kind else { return None };
        resume_after.map(nanos)
    }

    fn resume_of(&self, stop: Operation) -> Option<Operation> {
        Some(Operation { due: stop.due.saturating_add(self.resume_after(stop.id)?), id: stop.id.resume() })
    }

    fn after(&self, operation: Operation) -> Operation {
        if operation.id.is_resume() {
            let wait = self.resume_after(operation.id).unwrap_or_default();
            let next = self.after(Operation { due: operation.due - wait, id: operation.id.operation() });
            return self.resume_of(next).expect("its traffic has resumes");
        }
        match operation.id.number() {
            u32::MAX => Operation { due: NEVER, ..operation },
            _ => self.arrival(MessageId(operation.id.0 + 1), operation.due),
        }
    }

    fn arrival(&self, id: MessageId, previous: Nanos) -> Operation {
        let flow = &self.flows[id.traffic()];
        let wait = |mean: f64| {
            let wait = mean * self.rng(Chance::Arrival, id).sample::<f64, _>(Exp1);
            previous.saturating_add((wait + 0.5) as Nanos)
        };
        let due = match self.traffic(id).arrival {
            Arrival::Poisson => wait(flow.period),
            Arrival::Periodic => {
                flow.phase.start.saturating_add((flow.period * f64::from(id.number())) as Nanos)
            }
            Arrival::Burst(size) if id.number().is_multiple_of(size) => wait(flow.period * f64::from(size)),
            Arrival::Burst(_) => previous,
        };
        Operation { id, due: if due < flow.phase.end { due } else { NEVER } }
    }

    /// Gaps are drawn for each lift, so confirmations fall due in another order than their lifts.
    fn confirmations_by(&self, carrier: u32) -> Vec<Operation> {
        let mut confirmations = Vec::new();
        for (index, (traffic, flow)) in self.scenario.traffic.iter().zip(&self.flows).enumerate() {
            let is_partner =
                |&origin: &u32| self.sender(MessageId::new(index, origin, 0).confirmation()) == Some(carrier);
            let origins = if matches!(traffic.kind, Kind::Lift { .. }) { flow.origins } else { 0 };
            for origin in (0..origins).filter(is_partner) {
                confirmations.extend(self.operations_from(index, origin).filter_map(|lift| {
                    Some(Operation { due: lift.due - self.gap(lift.id)?, id: lift.id.confirmation() })
                }));
            }
        }
        confirmations.sort_unstable();
        confirmations
    }
}
