//! The records that a flawless runtime would leave, in a form that tests can damage.

use std::collections::HashMap;

use rayon::prelude::*;
use tidegate_check::{
    Author, Chain, Event, MILLISECOND, MessageId, Nanos, Operation, Outcome, Packed, Part, Plan, Record,
    Role, Schedule, Why, nanos,
};
use tidegate_scenario::{Kind, Priority};

pub(crate) const EPOCH: Nanos = 7000 * MILLISECOND;
const TOOK: Nanos = 1600;

/// A record that is not yet in a chain.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Draft {
    pub(crate) author: Author,
    pub(crate) at: Nanos,
    pub(crate) event: Event,
    /// Whether its author's state keeps it.
    pub(crate) counts: bool,
}

/// Each message takes a millisecond, and each report another.
pub(crate) fn drafts(plan: &Plan) -> Vec<Draft> {
    let carriers = plan.roster.actors().filter(|&actor| plan.roster.role(actor) == Role::Carrier);
    let operations =
        carriers.collect::<Vec<_>>().into_par_iter().flat_map_iter(|it| Schedule::new(plan, it).all());
    let confirmations = operations.filter(|it| it.id.is_confirmation()).map(|it| (it.id, it.due)).collect();
    let of_sender = |sender| {
        let mut ideal =
            Sender { plan, sender, confirmations: &confirmations, busy: HashMap::new(), out: Vec::new() };
        let mut positions = [0, 0];
        for operation in Schedule::new(plan, sender).all() {
            let position = &mut positions[plan.sending_part(operation.id.traffic()) as usize];
            ideal.operation(operation, *position);
            *position += 1;
        }
        ideal.out
    };
    plan.senders().into_par_iter().flat_map_iter(of_sender).collect()
}

struct Sender<'a> {
    plan: &'a Plan,
    sender: u32,
    confirmations: &'a HashMap<MessageId, Nanos>,
    /// When its last message to each target ran.
    busy: HashMap<u32, Nanos>,
    out: Vec<Draft>,
}

impl Sender<'_> {
    fn push(&mut self, author: Author, at: Nanos, event: Event) {
        self.out.push(Draft { author, at, event, counts: true });
    }

    fn operation(&mut self, Operation { due, id: message }: Operation, first: u64) {
        let (plan, traffic, due) = (self.plan, self.plan.traffic(message), EPOCH + due);
        let me = match plan.as_client(self.sender) {
            Some(_) => Author::ClientSender(self.sender),
            None => Author::Actor(self.sender, Part::Body),
        };
        let part = if let Author::Actor(actor, _) = me {
            Author::Actor(actor, plan.sending_part(message.traffic()))
        } else {
            me
        };
        self.push(part, due, Event::Sent { first, count: 1 });
        let mut targets = Vec::new();
        plan.targets(message, &mut targets);
        let free = targets.iter().filter_map(|target| self.busy.get(target)).max().copied().unwrap_or(0);
        let mut start = (free + TOOK).max(due + nanos(traffic.kind.release()) + MILLISECOND);
        let mut latest = due + nanos(traffic.deadline) - 2 * MILLISECOND;
        let lift = match traffic.kind {
            Kind::Lift { fresh, .. } if !message.is_confirmation() => Some(nanos(fresh)),
            _ => None,
        };
        if let Some(fresh) = lift {
            let confirmed = self.confirmations.get(&message.confirmation()).map_or(0, |due| EPOCH + due);
            start = start.max(confirmed + 2 * MILLISECOND);
            latest = latest.min(confirmed + fresh - 2 * MILLISECOND);
        }
        let report = |target, outcome, at: Nanos| Event::Report {
            message,
            target,
            outcome,
            accepted: false,
            waited_us: ((at - due) / 1000) as u32,
        };
        if start > latest {
            let (outcome, at) = (Outcome::Missed(Why::Constraint), due + nanos(traffic.deadline));
            return targets.into_iter().for_each(|target| self.push(me, at, report(target, outcome, at)));
        }
        for target in targets {
            let part = if traffic.priority == Priority::Safety { Part::Latch } else { Part::Body };
            let delivery = Event::Delivery { message, stamp: Record::stamp(due), took: TOOK, latch_turns: 0 };
            self.push(Author::Actor(target, part), start, delivery);
            self.busy.insert(target, start);
            let later = start + MILLISECOND;
            if plan.hears_of_success(message) {
                self.push(me, later, report(target, Outcome::Delivered { ago_us: 500 }, later));
            }
            if lift.is_some() {
                let (turn, stamp) = ((start / 1000) as u32, Record::stamp(start));
                let event = Event::HandOver { message, crane: target, turn, stamp };
                self.push(Author::Client(plan.roster.zone(target)), later, event);
            }
            start += TOOK;
        }
    }
}

/// Chains the drafts in order of time, and adds each actor's answer at the end.
pub(crate) fn seal(plan: &Plan, mut drafts: Vec<Draft>) -> Vec<Packed> {
    drafts.par_sort_by_key(|draft| (draft.author, draft.at));
    let chain = |drafts: &[Draft]| {
        let mut kept = Chain::default();
        let append = |draft: &Draft| {
            let mut tried = kept;
            let record = tried.append(draft.author, draft.at, draft.event);
            kept = if draft.counts { tried } else { kept };
            record
        };
        let records: Vec<_> = drafts.iter().map(append).collect();
        ((drafts[0].author, kept), records)
    };
    let (heads, records): (HashMap<_, _>, Vec<_>) =
        drafts.par_chunk_by(|a, b| a.author == b.author).map(chain).unzip();
    drop(drafts);
    let answer = |actor| {
        let [body, latch] = [Part::Body, Part::Latch]
            .map(|part| heads.get(&Author::Actor(actor, part)).copied().unwrap_or_default());
        let (client, at) =
            (Author::Client(plan.roster.zone(actor)), EPOCH + plan.drained() + 10_000 * MILLISECOND);
        Chain::default().append(client, at, Event::Head { actor, body, latch, intact: true })
    };
    records.into_iter().flatten().chain(plan.roster.actors().map(answer)).collect()
}
