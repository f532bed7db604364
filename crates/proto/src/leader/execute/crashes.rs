//! Turns that would have taken the node down. The shell has halted their threads, and names them here.
//!
//! Each is failed in the log, so no leader tries it again. A run's messages are not in the log, so there the blame is
//! logged under the message's number, and whichever leader comes to that fails it. But each also costs a thread for good, and a sender
//! that retries could wear out one node after another. So turns like it are paused, for ever longer.
//!
//! Nothing tells which other actors would crash alike, so theirs are paused only to save a node that is wearing out. Those
//! that have run such a turn well are then judged apart from those that have not.

use rustc_hash::FxHashMap;

use super::{Executor, Failed, jobs::Running, plain};
use crate::{
    ActorType, Instant, Kind, Part, Reason, Span,
    job::{Cause, Crashed, run},
    leader::{
        context::{Context, View},
        owed::{self, Again},
        schedule::{Schedule, Work},
    },
    observe::Trouble,
    state::{Blame, Op, StreamChange},
    stream::Party,
};

/// This many crashes of one source cause no pause.
const TOLERATED: u32 = 2;
/// Nor do this many more actors or senders pause the work of their neighbours, once the node is wearing out.
const ACTORS_TOLERATED: u32 = 8;
const PAUSE: Span = Span::millis(250);
/// By [`Part`].
const PAUSE_MAX: [Span; 2] = [Span::secs(60), Span::secs(1)];
const FORGOTTEN_AFTER: Span = Span::secs(600);
/// The next leader judges a message's age anew, so the blame outlasts its deadline by this.
const BLAME_OUTLASTS: Span = Span::secs(60);

const HANDLER_CRASHED: Trouble = Trouble::event(
    "handler_crashed",
    "fix the handler; `tidegate explain` has the turn. Restart the node if the handler may have held a lock",
);

/// Turns that are likely to crash alike.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Source {
    actor_type: ActorType,
    kind: Option<Kind>,
    party: Option<Party>,
    /// The actor or the sender within that party.
    sender: Option<u32>,
    part: Part,
    /// Only ordinary messages are alike whichever actor they are for.
    actor: Option<u32>,
    /// Only of kin: whether it stands for the actors whose last such turn returned.
    is_proven: bool,
}

impl Source {
    fn new(
        actor_type: ActorType,
        kind: Option<Kind>,
        from: Option<(Party, u32)>,
        part: Part,
        slot: u32,
    ) -> Self {
        let actor = (part == Part::Latch || from.is_none()).then_some(slot);
        let (party, sender) = from.unzip();
        Self { actor_type, kind, party, sender, part, actor, is_proven: false }
    }

    /// The same ordinary work of all actors, or of all a party's senders, whose crashes could wear a node out between them.
    fn kin(self, is_proven: bool) -> Option<Self> {
        (self.part == Part::Body).then_some(Self { actor: None, sender: None, is_proven, ..self })
    }
}

struct Record {
    crashes: u32,
    paused_until: Instant,
}

#[derive(Default)]
pub(super) struct Crashes {
    records: FxHashMap<Source, Record>,
    /// By handler, when the last pause of any source ends.
    pauses: FxHashMap<Handler, Instant>,
}

type Handler = (ActorType, Option<Kind>);

impl Crashes {
    /// Whether some turns of this handler are paused now.
    #[inline]
    pub(super) fn may_pause(&self, now: Instant, handler: impl FnOnce() -> Handler) -> bool {
        !self.pauses.is_empty() && self.pauses.get(&handler()).is_some_and(|&until| now < until)
    }

    fn note(&mut self, now: Instant, source: Source, kin: Option<Source>) {
        self.records.retain(|_, record| now - record.paused_until < FORGOTTEN_AFTER);
        if let Some(kin) = kin.filter(|_| !self.records.contains_key(&source)) {
            self.count(now, kin, ACTORS_TOLERATED);
        }
        self.count(now, source, TOLERATED);
    }

    fn count(&mut self, now: Instant, source: Source, tolerated: u32) {
        let record = self.records.entry(source).or_insert(Record { crashes: 0, paused_until: now });
        record.crashes += 1;
        let pause =
            record.crashes.checked_sub(tolerated + 1).map_or(Span::ZERO, |n| PAUSE * (1 << n.min(16)));
        record.paused_until = now + pause.min(PAUSE_MAX[source.part as usize]);
        let last = self.pauses.entry((source.actor_type, source.kind)).or_insert(now);
        *last = record.paused_until.max(*last);
    }

    fn paused_until(&self, now: Instant, source: Source, kin: Option<Source>) -> Option<Instant> {
        let records = kin.into_iter().chain([source]).filter_map(|it| self.records.get(&it));
        records.map(|record| record.paused_until).max().filter(|&until| now < until)
    }
}

impl Executor {
    /// Gives the turn that crashed, if that is known. `job` is none if it had been written off.
    pub(in crate::leader) fn blame_crash(
        &mut self,
        cx: &mut Context,
        schedule: &Schedule,
        job: Option<&Running>,
        crashed: &Crashed,
    ) -> Option<Failed> {
        let how = crashed.how;
        // If its job was written off, the turn may have been run again since, and may count.
        let is_open =
            |&number: &u64| schedule.get(number).is_some_and(|item| job.is_some() || item.ran.is_none());
        let (mut culprit, first) = (crashed.item, self.plain.take_first_number(crashed.turns.number));
        culprit.iter_mut().zip(first).for_each(|(number, first)| plain::renumber(number, first));
        let culprit = culprit.filter(is_open);
        let Some((item, (slot, source))) =
            culprit.and_then(|number| Some((number, source_of(cx.view(), schedule, number)?)))
        else {
            let shard = cx.shard.0;
            cx.host.report_trouble(HANDLER_CRASHED, format_args!("a turn in shard {shard} {how}"));
            return None;
        };
        Some(Failed { item, reason: self.report_crash(cx, slot, source, crashed), again: Again::Never })
    }

    /// If a turn of a run has crashed, gives the change that keeps its message from any further turn.
    pub(in crate::leader) fn blame_run(
        &mut self,
        cx: &mut Context,
        job: Option<&Running>,
        crashed: &Crashed,
    ) -> Option<Op> {
        let (turn, id, slot) =
            self.runner.turn_of(crashed.turns.number, job, run::place_of(crashed.item?)?)?;
        let (actor_type, from) = (cx.state().actors.get(&slot)?.actor_type, (id.stream.party, turn.sender));
        let source = Source::new(actor_type, Some(turn.kind), Some(from), Part::Body, slot);
        let keep = cx.now.lower + (turn.expires() - cx.now.upper).max(Span::ZERO) + BLAME_OUTLASTS;
        let blame = Blame { reason: self.report_crash(cx, slot, source, crashed), keep };
        Some(Op::Stream(StreamChange::Blame { id, blame: Some(blame.into()) }))
    }

    /// Gives the reason for which the turn fails.
    fn report_crash(&mut self, cx: &mut Context, slot: u32, source: Source, crashed: &Crashed) -> Reason {
        let (name, how) = (name_of(cx.view(), slot), crashed.how);
        cx.host.report_trouble(HANDLER_CRASHED, format_args!("a turn of {name} {how}"));
        cx.host.counters.failed_turns += 1;
        self.note_crash(cx.host.net.now(), slot, source, crashed.is_wearing);
        Reason::HandlerFailed(format!("it {how}").into())
    }

    fn note_crash(&mut self, now: Instant, slot: u32, source: Source, is_wearing: bool) {
        self.crashes.note(now, source, self.kin_of(slot, source).filter(|_| is_wearing));
        self.occupancy(slot).proven.retain(|kind| *kind != source.kind);
    }

    /// A turn has returned.
    #[inline]
    pub(super) fn note_sound(&mut self, slot: u32, cause: &Cause) {
        if !matches!(cause, Cause::Message { .. } | Cause::Start { .. })
            && let proven = &mut self.occupancy(slot).proven
            && !proven.contains(&cause.kind())
        {
            proven.push(cause.kind());
        }
    }

    fn kin_of(&self, slot: u32, source: Source) -> Option<Source> {
        let is_proven = self.actors.get(&slot).is_some_and(|actor| actor.proven.contains(&source.kind));
        source.kin(is_proven && source.sender.is_none())
    }

    fn paused_for_crashes(&self, now: Instant, slot: u32, source: Source) -> Option<Instant> {
        self.crashes.paused_until(now, source, self.kin_of(slot, source))
    }

    /// Follows once that turn has been failed. With none to blame, they run alone until one crashes alone.
    pub(in crate::leader) fn clear_crash(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        job: Option<Running>,
        number: u64,
        is_blamed: bool,
    ) {
        let Some(job) = job else {
            return self.actors.values_mut().for_each(|actor| actor.hung.retain(|hung| hung.job != number));
        };
        schedule.release(job.number);
        job.slots.iter().filter(|_| !is_blamed).for_each(|&slot| self.occupancy(slot).redoable_in = None);
        self.abandon(cx, schedule, &job, !is_blamed);
    }

    /// Whether an item may not run now. A message is then missed, and what is owed waits.
    pub(in crate::leader) fn is_paused_for_crashes(
        &self,
        cx: &mut Context,
        schedule: &mut Schedule,
        number: u64,
    ) -> bool {
        if self.crashes.pauses.values().all(|&until| until <= cx.host.net.now()) {
            return false;
        }
        let Some((slot, source)) = source_of(cx.view(), schedule, number) else { return false };
        let Some(until) = self.paused_for_crashes(cx.host.net.now(), slot, source) else { return false };
        if source.sender.is_some() {
            let is_own = self.crashes.records.get(&source).is_some_and(|record| record.paused_until == until);
            let whose = if is_own { "this sender's" } else { "many other senders'" };
            let why = format!("it was not run, since {whose} last ones of its kind crashed their handler");
            cx.miss(schedule, number, Reason::HandlerFailed(why.into()));
        } else {
            schedule.set_alarm(number, until, false);
        }
        true
    }
}

/// With the actor's slot.
fn source_of(view: View, schedule: &Schedule, number: u64) -> Option<(u32, Source)> {
    let item = schedule.get(number)?;
    let (kind, sender) = match &item.work {
        Work::Message { id, inbound } => {
            (Some(inbound.message.kind), Some((id.stream.party, inbound.message.sender)))
        }
        work => (
            owed::cause_of(view, schedule, number, item.slot, work.clone()).and_then(|cause| cause.kind()),
            None,
        ),
    };
    let actor_type = view.state.actors.get(&item.slot)?.actor_type;
    Some((item.slot, Source::new(actor_type, kind, sender, item.part, item.slot)))
}

fn name_of(view: View, slot: u32) -> String {
    let shard = view.shard;
    let spec = view.host.net.cluster.shard(shard).and_then(|spec| spec.actors.get(slot as usize));
    spec.map_or_else(|| format!("actor {}.{slot}", shard.0), |spec| spec.name.clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timer(slot: u32) -> Source {
        Source::new(ActorType::default(), Some(Kind(1)), None, Part::Body, slot)
    }

    #[test]
    fn a_senders_messages_are_paused_for_its_own_crashes_or_for_those_of_many_beside_it() {
        let from = |sender| Some((Party::Shard(crate::ShardId(1)), sender));
        let message =
            |sender, slot| Source::new(ActorType::default(), Some(Kind(1)), from(sender), Part::Body, slot);
        let (mut executor, now) = (Executor::new(0), Instant(0));
        (0..20).for_each(|slot| executor.note_crash(now, slot, message(0, slot), true));
        assert_eq!(executor.paused_for_crashes(now, 99, message(0, 99)), Some(now + PAUSE_MAX[0]));
        assert_eq!(executor.paused_for_crashes(now, 0, message(99, 0)), None);
        (1..=ACTORS_TOLERATED).for_each(|sender| executor.note_crash(now, 0, message(sender, 0), true));
        assert_eq!(executor.paused_for_crashes(now, 0, message(99, 0)), Some(now + PAUSE));
    }

    #[test]
    fn an_actors_timers_are_paused_for_its_own_crashes_or_for_those_of_many_actors() {
        let (mut executor, now) = (Executor::new(0), Instant(0));
        (0..20).for_each(|_| executor.note_crash(now, 0, timer(0), true));
        (1..ACTORS_TOLERATED).for_each(|slot| executor.note_crash(now, slot, timer(slot), true));
        assert_eq!(executor.paused_for_crashes(now, 0, timer(0)), Some(now + PAUSE_MAX[0]));
        assert_eq!(executor.paused_for_crashes(now, 99, timer(99)), None);
        executor.note_crash(now, ACTORS_TOLERATED, timer(ACTORS_TOLERATED), true);
        assert_eq!(executor.paused_for_crashes(now, 99, timer(99)), Some(now + PAUSE));
    }

    #[test]
    fn no_neighbour_is_paused_while_the_node_can_bear_the_crashes() {
        let (mut executor, now) = (Executor::new(0), Instant(0));
        (0..90).for_each(|slot| executor.note_crash(now, slot, timer(slot), false));
        assert_eq!(executor.paused_for_crashes(now, 99, timer(99)), None);
    }

    #[test]
    fn a_timer_that_has_run_well_is_paused_only_for_the_crashes_of_others_that_had() {
        let (mut executor, now) = (Executor::new(0), Instant(0));
        let rung = Cause::Timer { key: 0, kind: Kind(1), payload: Default::default() };
        (50..100).for_each(|slot| executor.note_sound(slot, &rung));
        (0..50 + ACTORS_TOLERATED).for_each(|slot| executor.note_crash(now, slot, timer(slot), true));
        assert_eq!(executor.paused_for_crashes(now, 100, timer(100)), Some(now + PAUSE_MAX[0]));
        assert_eq!(executor.paused_for_crashes(now, 99, timer(99)), None);
        executor.note_crash(now, 98, timer(98), true);
        assert_eq!(executor.paused_for_crashes(now, 99, timer(99)), Some(now + PAUSE));
    }
}
