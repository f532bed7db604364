//! Turns that would have taken the node down. The shell has halted their threads, and names them here.
//!
//! Each is failed in the log, so no leader tries it again. But each also costs a thread for good, and a sender
//! that retries could wear out one node after another. So turns like it are paused, for ever longer.

use std::sync::atomic::Ordering;

use rustc_hash::FxHashMap;

use super::{Leading, owed::Again, schedule::Work};
use crate::{ActorType, Instant, Kind, Part, Reason, Span, job::Crashed, observe::Trouble, stream::Party};

/// This many crashes of one source cause no pause.
const TOLERATED: u32 = 2;
const PAUSE: Span = Span::millis(250);
/// By [`Part`].
const PAUSE_MAX: [Span; 2] = [Span::secs(60), Span::secs(1)];
const FORGOTTEN_AFTER: Span = Span::secs(600);

const HANDLER_CRASHED: Trouble = Trouble::event(
    "handler_crashed",
    "fix the handler; `tidegate explain` has the turn. Restart the node if the handler may have held a lock",
);

/// Turns that are likely to crash alike.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Source {
    actor_type: ActorType,
    kind: Option<Kind>,
    sender: Option<Party>,
    /// One actor's safety handler is never paused for another's crash.
    latch: Option<u32>,
}

struct Record {
    crashes: u32,
    paused_until: Instant,
}

#[derive(Default)]
pub(super) struct Crashes(FxHashMap<Source, Record>);

impl Crashes {
    fn note(&mut self, now: Instant, source: Source) {
        self.0.retain(|_, record| now - record.paused_until < FORGOTTEN_AFTER);
        let record = self.0.entry(source).or_insert(Record { crashes: 0, paused_until: now });
        record.crashes += 1;
        let pause =
            record.crashes.checked_sub(TOLERATED + 1).map_or(Span::ZERO, |n| PAUSE * (1 << n.min(16)));
        record.paused_until = now + pause.min(PAUSE_MAX[usize::from(source.latch.is_some())]);
    }

    fn paused_until(&self, now: Instant, source: Source) -> Option<Instant> {
        self.0.get(&source).map(|record| record.paused_until).filter(|&until| now < until)
    }
}

impl Leading<'_> {
    pub(crate) fn handle_crash(&mut self, Crashed { turns, item, how }: Crashed) {
        let at = self.leader.jobs.iter().position(|job| job.number == turns.number);
        let job = at.map(|at| self.leader.jobs.remove(at));
        self.leader.agenda.release(turns.number);
        // If its job was written off, the turn may have been run again since, and may count.
        let is_open = |&number: &u64| {
            self.leader.agenda.get(number).is_some_and(|item| job.is_some() || item.ran.is_none())
        };
        let culprit = item.filter(is_open);
        match culprit.and_then(|number| Some((number, self.source_of(number)?))) {
            Some((number, (slot, source))) => {
                let name = self.name_of(slot);
                self.host.report_trouble(HANDLER_CRASHED, format_args!("a turn of {name} {how}"));
                self.host.counters.failed_turns += 1;
                self.leader.crashes.note(self.host.net.now(), source);
                self.fail_turn(number, Reason::HandlerFailed(format!("it {how}").into()), Again::Never);
            }
            None => {
                let shard = self.leader.shard.0;
                self.host.report_trouble(HANDLER_CRASHED, format_args!("a turn in shard {shard} {how}"));
            }
        }
        self.seal_by(self.host.net.step.at_once(crate::Lane::Prompt));
        let Some(job) = job else {
            let actors = self.leader.actors.values_mut();
            return actors.for_each(|actor| actor.hung.retain(|(hung, _)| *hung != turns.number));
        };
        job.cancelled.store(true, Ordering::Relaxed);
        for &number in job.items.iter().filter(|_| culprit.is_none()) {
            // They run one to a job, and with nothing else, until one crashes alone.
            if let Some(slot) = self.leader.agenda.get(number).map(|item| item.slot) {
                let actor = self.occupancy(slot);
                actor.suspect_turns[job.part() as usize] += 1;
                actor.redoable_in = None;
            }
        }
        self.put_back_running(&job.items);
        job.slots.iter().for_each(|&slot| self.vacate(slot, job.part()));
    }

    /// Whether an item may not run now. A message is then missed, and what is owed waits.
    pub(super) fn is_paused_for_crashes(&mut self, number: u64) -> bool {
        if self.leader.crashes.0.is_empty() {
            return false;
        }
        let Some((_, source)) = self.source_of(number) else { return false };
        let Some(until) = self.leader.crashes.paused_until(self.host.net.now(), source) else { return false };
        if source.sender.is_some() {
            let why = "it was not run, since this sender's last ones of its kind crashed their handler";
            self.miss(number, Reason::HandlerFailed(why.into()));
        } else {
            self.leader.agenda.set_alarm(number, until, false);
        }
        true
    }

    /// With the actor's slot.
    fn source_of(&self, number: u64) -> Option<(u32, Source)> {
        let item = self.leader.agenda.get(number)?;
        let (kind, sender) = match &item.work {
            Work::Message { id, inbound } => (Some(inbound.message.kind), Some(id.stream.party)),
            work => (self.cause_of(number, item.slot, work.clone()).and_then(|cause| cause.kind()), None),
        };
        let actor_type = self.state.actors.get(&item.slot)?.actor_type;
        Some((
            item.slot,
            Source { actor_type, kind, sender, latch: (item.part == Part::Latch).then_some(item.slot) },
        ))
    }

    fn name_of(&self, slot: u32) -> String {
        let shard = self.leader.shard;
        let spec = self.host.net.cluster.shard(shard).and_then(|spec| spec.actors.get(slot as usize));
        spec.map_or_else(|| format!("actor {}.{slot}", shard.0), |spec| spec.name.clone())
    }
}
