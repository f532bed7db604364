//! The turns that the runtime owes: timers, reports, hooks and alarms. They have one life cycle.
//!
//! Each is in the replicated state from the entry that causes it, and only one change removes it, which is
//! [`Leading::settling`]. That change is logged with its turn, or with the report of its failure. Whatever else
//! befalls a try (a pause, a takeover, a batch that is undone) leaves it owed.
//!
//! | a try has failed | who is told | tried again |
//! |---|---|---|
//! | timer, `joined`, `unanswered` | the actor, once | until it counts |
//! | `start` | the actor, after the last try | [`START_TRIES`] times, since all else waits for it |
//! | report | the operator | [`NOTICE_TRIES`] times, since its room is wanted |
//! | alarm | the operator | until it counts |

mod alarms;
mod ledger;
mod timers;

pub(super) use self::ledger::{Debt, Ledger};
use super::{
    Leading,
    across::A_PASS,
    schedule::Costs,
    schedule::{Item, Stage, Work},
};
use crate::{
    ActorId, Address, Blob, Part, Reason, Report, START, Span, Ticket, UpperTime,
    job::Cause,
    observe::Trouble,
    state::{AlarmChange, Op, PendingReport},
    stream::Status,
};

/// How soon an actor should see an outcome, or have its first turn.
const NOTICE_WITHIN: Span = Span::millis(5);
const START_TRIES: u32 = 4;
const NOTICE_TRIES: u32 = 10;

const REPORT_FAILED: Trouble = Trouble::event(
    "report_failed",
    "an actor's `outcome` keeps failing, so it has not heard a report; `tidegate explain` has the error",
);

/// Whether a turn that has failed may be tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Again {
    Later,
    Never,
}

impl Item {
    pub(super) fn debt(&self) -> Option<Debt> {
        let slot = self.slot;
        match self.work {
            Work::Message { .. } => None,
            Work::Start => Some(Debt::Start { slot }),
            Work::PendingReport { seq, .. } => Some(Debt::PendingReport { slot, seq }),
            Work::Timer { key, .. } => Some(Debt::Timer((slot, key))),
            Work::Alarm { key, .. } => Some(Debt::Alarm { key }),
        }
    }
}

impl Leading<'_> {
    /// Takes on what earlier leaders left owing. Timers follow in slices.
    pub(super) fn resume_owed(&mut self) {
        let state = &*self.state;
        let notices = state.notices.iter().flat_map(|(&slot, notices)| {
            notices.iter().filter(|(_, notice)| notice.is_some()).map(move |(seq, _)| (slot, Some(seq)))
        });
        let starts = state.actors.iter().filter(|(_, actor)| !actor.started).map(|(&slot, _)| (slot, None));
        for (slot, notice) in notices.chain(starts).collect::<Vec<_>>() {
            self.schedule_soon(slot, notice);
        }
        for key in self.state.added.alarms.keys().copied().collect::<Vec<_>>() {
            self.schedule_alarm(key);
        }
    }

    /// Schedules this notice, or with none the actor's first turn.
    pub(super) fn schedule_soon(&mut self, slot: u32, notice: Option<u64>) {
        let stored = notice.and_then(|seq| self.state.notices.item(slot, seq)?.as_ref());
        let logged = stored.and_then(|notice| notice.logged).unwrap_or(self.now.upper);
        // A failure's report has a bound, so it does not queue behind what is overdue if much of that may be gone.
        let is_last_resort = stored.is_some_and(|notice| match notice.status {
            Status::Unconfirmed { last } => !last,
            Status::Delivered { .. } => false,
            _ => self.host.net.step.strained,
        });
        let within = if is_last_resort { Span::secs(-1) } else { NOTICE_WITHIN };
        let work = notice.map_or(Work::Start, |seq| Work::PendingReport { seq, logged, is_queued: true });
        let cost = self.cost_of(slot, Costs::OTHER).1;
        self.schedule_owed(Item::new(slot, Part::Body, work, cost, self.now.upper + within), true);
    }

    fn schedule_owed(&mut self, item: Item, ready: bool) -> u64 {
        let debt = item.debt().expect("it is no message");
        let number = self.leader.agenda.insert_owed(self.now.upper, item, ready, None);
        self.leader.owed.place(debt, Some(number));
        number
    }

    /// Whether an owed item that dispatch has taken is ready for a turn here.
    pub(super) fn take_owed(&mut self, number: u64, debt: Debt) -> bool {
        self.leader.owed.seen(debt);
        match debt {
            Debt::Alarm { key } => self.take_alarm(number, key),
            Debt::Timer(id) => self.take_timer(number, id),
            Debt::Start { .. } | Debt::PendingReport { .. } => true,
        }
    }

    /// What its turn is run for.
    pub(super) fn cause_of(&self, number: u64, slot: u32, work: Work) -> Option<Cause> {
        Some(match work {
            Work::Message { id, inbound } => {
                Cause::Message { from: id.stream.party.address(inbound.message.sender), inbound }
            }
            Work::Start => Cause::Start,
            Work::Timer { key, .. } => {
                let timer = self.state.timers.get(&(slot, key))?;
                Cause::Timer { key, kind: timer.kind, payload: timer.payload.clone() }
            }
            Work::Alarm { ref carried, .. } => {
                let (kind, payload) = (carried.message.kind, carried.message.payload.clone());
                Cause::Alarm { from: carried.from, kind, payload }
            }
            Work::PendingReport { seq, .. } => {
                let PendingReport { ticket, to, kind, ref status, ref payload, .. } =
                    *self.state.notices.item(slot, seq)?.as_ref()?;
                let payload = (!matches!(status, Status::Delivered { .. })).then(|| payload.clone());
                let (outcome, held) = (status.outcome(self.now), self.leader.agenda.get(number)?.held);
                Cause::Report(Box::new(Report { ticket, to, kind, outcome, payload, held }))
            }
        })
    }

    /// The change that ends a debt.
    pub(super) fn settling(debt: Debt) -> Op {
        match debt {
            Debt::Start { slot } => Op::Started { slot },
            Debt::PendingReport { slot, seq } => Op::Told { slot, seq },
            Debt::Timer((slot, key)) => Op::Timer { slot, key, timer: None },
            Debt::Alarm { key } => Op::Alarm(AlarmChange::Done(key)),
        }
    }

    /// The state no longer has this debt. False if the schedule did not have it either.
    pub(super) fn on_settled(&mut self, debt: Debt) -> bool {
        let Some(number) = self.leader.owed.settle(debt) else { return false };
        let Some(item) = self.leader.agenda.remove(number) else { return true };
        self.conclude(number, &item, true);
        if item.part == Part::Latch {
            self.on_safety_decided(item.slot, number);
        } else if let Debt::Start { slot } = debt {
            self.unpark(slot);
        }
        true
    }

    /// A turn has failed, whatever caused it. A message is missed, and what is owed stays so.
    pub(super) fn fail_turn(&mut self, number: u64, reason: Reason, again: Again) {
        let Some(item) = self.leader.agenda.get(number) else { return };
        let (part, Some(debt)) = (item.part, item.debt()) else {
            return self.miss(number, reason);
        };
        let (failures, wait) = self.leader.owed.fail(debt, part);
        let is_last = again == Again::Never
            || match debt {
                Debt::Start { .. } => failures == START_TRIES,
                Debt::PendingReport { .. } => failures == NOTICE_TRIES,
                Debt::Timer(_) | Debt::Alarm { .. } => false,
            };
        if let Debt::Alarm { key } = debt {
            self.on_alarm_failed(key, failures);
        }
        if is_last {
            return self.give_up(number, reason);
        }
        self.note_owed_failure(number, &reason);
        match debt {
            Debt::Timer(_) if failures == 1 => {
                self.log_together(self.telling(debt, reason).into_iter().collect(), 0)
            }
            // The failure counts for observers once some entry does.
            _ => self.record(Op::Nothing),
        }
        self.end_claim(number, None);
        // Under a new number, so that nothing that was to wake it cuts the wait short.
        let Some(mut item) = self.leader.agenda.remove(number) else { return };
        if let Work::PendingReport { is_queued, .. } = &mut item.work {
            *is_queued = false;
        }
        self.retry_after(item.again(self.now.upper), wait);
    }

    fn retry_after(&mut self, mut item: Item, wait: Span) {
        // Failing work must not press on that which is sound.
        item.due = self.now.upper + wait * 2;
        let exact = item.part == Part::Latch;
        let number = self.schedule_owed(item, false);
        self.leader.agenda.start(number, Stage::Blocked);
        self.leader.agenda.set_alarm(number, self.host.net.now() + wait, exact);
    }

    /// Ends an owed item with a report instead of a turn. Both are in one entry.
    pub(super) fn give_up(&mut self, number: u64, reason: Reason) {
        let Some(item) = self.leader.agenda.get_mut(number) else { return };
        let (slot, Some(debt)) = (item.slot, item.debt()) else { return };
        item.ran = None;
        self.note_owed_failure(number, &reason);
        if let Debt::PendingReport { .. } = debt {
            let shard = self.leader.shard.0;
            self.host.report_trouble(REPORT_FAILED, format_args!("actor {shard}.{slot}"));
        }
        let ops = self.telling(debt, reason).into_iter().chain([Self::settling(debt)]).collect();
        self.log_together(ops, 0);
    }

    /// The change that tells an actor of the failure, if there is one to tell.
    fn telling(&self, debt: Debt, reason: Reason) -> Option<Op> {
        let status = Status::missed(reason);
        let (slot, kind, payload) = match debt {
            Debt::Start { slot } => (slot, START, Blob::default()),
            Debt::Timer(id) => self.state.timers.get(&id).map(|it| (id.0, it.kind, it.payload.clone()))?,
            Debt::PendingReport { .. } => return None,
            Debt::Alarm { key } => {
                let alarm = &self.state.added.alarms.get(&key)?.alarm;
                let is_ours = alarm.from.shard == self.leader.shard;
                return is_ours.then(|| Op::Notify { slot: alarm.from.slot, notice: alarm.notice(status) });
            }
        };
        let notice = PendingReport {
            ticket: Ticket::RUNTIME,
            to: self.address(slot),
            kind,
            status,
            payload,
            logged: None,
        };
        Some(Op::Notify { slot, notice })
    }

    fn note_owed_failure(&mut self, number: u64, reason: &Reason) {
        let Some(item) = self.leader.agenda.get(number) else { return };
        let (from, kind) = match self.cause_of(number, item.slot, item.work.clone()) {
            Some(Cause::Start) => (None, START),
            Some(Cause::Report(report)) => (None, report.kind),
            Some(Cause::Alarm { from, kind, .. }) => (Some(from), kind),
            cause => (None, cause.and_then(|cause| cause.kind()).unwrap_or(Costs::OTHER)),
        };
        let to = self.address(item.slot);
        self.note_missed((from.unwrap_or(to), to, kind), item.part, reason);
    }

    /// Ends an owed item whose actor has retired.
    pub(super) fn forgo(&mut self, number: u64) {
        match self.leader.agenda.get(number).and_then(Item::debt) {
            Some(Debt::Alarm { key }) if !self.is_for_own_actor(key) => {}
            Some(Debt::Alarm { .. }) => self.give_up(number, Reason::Retired),
            Some(Debt::Start { slot }) => _ = self.on_settled(Debt::Start { slot }),
            Some(debt) => self.record(Self::settling(debt)),
            None => {}
        }
    }

    /// A rule holds an owed item. A timer that is still held at `gives_up` is missed.
    pub(super) fn hold_owed(&mut self, number: u64) {
        let Some(item) = self.leader.agenda.get(number) else { return };
        let (Some(carried), Some(reason)) = (item.work.carried(), item.held_by.as_deref()) else { return };
        let waits_for_pass =
            matches!(reason, Reason::Constraint { waited_for, .. } if **waited_for == *A_PASS);
        let gives_up = carried.gives_up[usize::from(waits_for_pass)].min(carried.message.expires());
        if self.now.upper >= gives_up && matches!(item.work, Work::Timer { .. }) {
            return self.give_up(number, reason.clone());
        }
        // Its time is not reserved while it waits.
        self.leader.agenda.start(number, Stage::Blocked);
        if gives_up != UpperTime::NEVER {
            self.leader.agenda.set_alarm(number, self.leader.timeline.when_upper(gives_up), true);
        }
    }

    fn address(&self, slot: u32) -> Address {
        Address::Actor(ActorId { shard: self.leader.shard, slot })
    }
}
