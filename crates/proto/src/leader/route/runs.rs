//! Takes packed messages from the intake as a [run](crate::leader::execute::Runner), or leaves them to admission.

use super::Router;
use crate::{
    ActorType, Blob, Job, Part, Span,
    cache::Prefetch,
    job::{
        Batch, Crashed,
        run::{MARGIN, Run, RunFrame, RunPlan, RunTurn},
    },
    leader::{
        admission::{self, stops},
        context::Context,
        execute::{Lent, Returned, RunDraft, Runner, Running, Stretch, stretches},
        forgetting, link_share,
        schedule::{Cost, Queue, WorkerId},
    },
    meter,
    sets::Listing,
    state::{Alarm, Op},
    stream::{Cursor, Message, MessageId, PACKED_MIN, Packed, Party, Record, Status, StreamKey, Track},
    wire::line::DEFAULT_STOP,
};

/// A run may pass the bytes that it was planned with by this part of them, and still fits one entry.
const EXCESS_ONE_IN: usize = 3;
/// With less time left, a message is admitted at once, while it can still be accepted.
const WAITS_FROM: Span = Span::millis(40);
const RECORDS_AHEAD: usize = 12;

/// A stream, while a run is planned.
struct Source {
    /// Its next message, and the first that its quota has no room for.
    next: MessageId,
    end: u64,
    frame: Option<OpenFrame>,
    /// Its next message must be admitted alone, or is not here.
    is_over: bool,
}

struct OpenFrame {
    packed: Packed,
    /// The number of its first record, and its own place in the plan once it has one.
    first: u64,
    place: Option<u16>,
    cursor: Cursor,
    /// At the next whose actor is to be fetched.
    ahead: Cursor,
}

impl Router {
    /// Whether a stream's packed messages should wait for a run.
    pub(super) fn may_run(&mut self, cx: &Context, id @ MessageId { stream, .. }: MessageId) -> bool {
        let (runner, now) = (&self.executor.runner, cx.host.net.now());
        let is_run_near = self.schedule.is_nearly_idle() && !runner.has_given_way(now);
        !runner.is_paused(now)
            && self.backlog.is_empty()
            && !self.intake.has_deferred(stream.party)
            && self.raised(cx, stream).is_none()
            && (is_run_near || self.may_outwait_backlog(cx, id))
    }

    /// Whether they are cheap enough for a run, and have the time to wait for one. Admitted one by one they would cost
    /// several times as much, and so could keep up the very backlog that kept them from a run.
    #[cold]
    fn may_outwait_backlog(&mut self, cx: &Context, id: MessageId) -> bool {
        let Some((first, ..)) = self.intake.peek(id, cx.host.net.now(), cx.now) else { return false };
        let may_wait = first.expires() - cx.now.upper > (first.deadline / 2).max(WAITS_FROM)
            && self.schedule.has_one_short_worker()
            && cx.state().actors.contains_key(&first.target)
            && !cx.host.rules.records(first.kind)
            && self.is_clear_for(cx, first.target, first.kind)
            && self.schedule.is_at_first_worker(first.target)
            && Runner::may_take(self.costs.plan(cx.view(), first.target, first.kind).1);
        if may_wait {
            self.executor.expect_pressing(cx.host.net.now());
        }
        may_wait
    }

    /// Whether the streams on offer should run before the items that are ready, which are due later and can wait.
    #[inline]
    pub(super) fn is_run_next(&self, cx: &Context) -> bool {
        let first = |stream: StreamKey| {
            let id = MessageId { stream, seq: cx.state().inbox.end(stream) };
            Some((self.intake.peek(id, cx.host.net.now(), cx.now)?.0.expires(), stream.track.priority()))
        };
        self.executor.runner.offered().len() > 0
            && self.executor.plain.is_empty()
            && self.schedule.is_free(WorkerId::FIRST)
            && !self.schedule.is_nearly_idle()
            && (self.executor.runner.offered().filter_map(first).min()).is_some_and(|(due, priority)| {
                self.schedule.lets_pass(cx.now.upper, due, priority, Job::BRIEF)
            })
    }

    /// Whether every message of this stream would be refused as overloaded now.
    pub(super) fn is_shut_to(&self, cx: &Context, stream: StreamKey) -> bool {
        let priority = stream.track.priority();
        let is_short = cx.host.net.shedder.refuses_arrival(stream, priority)
            || !cx.host.room.admits(cx.shard, priority)
            || link_share::is_lost_on(cx, priority, 1)
            || cx.host.net.shedder.bars(cx.host.net.now(), priority);
        // A rule may give a message another priority.
        is_short && self.raised(cx, stream).is_none()
    }

    /// Whether a stream must wait for the run that is out. A stop would supersede its sender's messages there.
    #[inline]
    pub(super) fn awaits_run(&mut self, stream: StreamKey) -> bool {
        if self.executor.runner.holds(stream) && self.intake.has_deferred(stream.party) {
            self.executor.call_off_run();
        }
        self.executor.runner.holds(stream)
    }

    /// Gives up on a run that is slow to come back.
    #[inline]
    pub(super) fn watch_run(&mut self, cx: &Context) {
        if self.executor.runner.slow_from() <= cx.host.net.now()
            && let Some(plan) = self.executor.call_off_run()
        {
            self.lose_run(cx, &plan, &plan.turns);
        }
    }

    /// For any job that is written off.
    pub(super) fn write_off_run(&mut self, cx: &Context, job: &Running) {
        if let Some((plan, true)) = self.executor.write_off_run(job) {
            self.lose_run(cx, &plan, &plan.turns);
        }
    }

    /// Call it after all else that could start, unless the run [`is_next`](Self::is_run_next).
    #[inline]
    pub(super) fn dispatch_run(&mut self, cx: &mut Context, is_next: bool) {
        if let Some(offers) = self.executor.runner.take_offers(cx.host.net.now()) {
            self.take_offers(cx, offers, is_next);
        }
    }

    #[inline(never)]
    fn take_offers(&mut self, cx: &mut Context, offers: Vec<(StreamKey, u64)>, is_next: bool) {
        let (step, is_free) = (cx.host.net.step, self.schedule.is_free(WorkerId::FIRST));
        let is_idle =
            self.executor.plain.is_empty() && !self.has_plain() && self.schedule.ready(WorkerId::FIRST) == 0;
        if !is_free || !(is_idle || is_next) || !self.schedule.is_free(WorkerId::SAFETY) {
            // What is ahead of them must not wait for the tick.
            let was_lazy = self.has_ready() && !std::mem::replace(&mut cx.urgency.eager, true);
            cx.urgency.again_if(self.executor.runner.gives_way(step.now, step.tick) || was_lazy);
            return;
        }
        let source = |(stream, end)| {
            let next = MessageId { stream, seq: cx.state().inbox.end(stream) };
            Source { next, end, frame: None, is_over: !self.may_start_body(cx) }
        };
        let mut sources = Vec::from_iter(offers.into_iter().map(source));
        let bytes_max = link_share::bundle_bytes(cx.view(), Part::Body);
        let mut draft = self.executor.runner.draft(cx.view(), &self.schedule, bytes_max);
        self.fill(cx, &mut draft, &mut sources);
        meter::add(draft.plan.turns.len());
        let is_barred = |it: &Source| it.is_over && self.intake.has(it.next);
        // A few turns are not worth a job if admission must go on right behind them.
        let turns = draft.plan.turns.len();
        let is_too_short = turns < PACKED_MIN && sources.iter().any(is_barred);
        let most_urgent = sources.iter().map(|it| it.next.stream.track.priority()).min();
        for Source { next, is_over, .. } in sources {
            let first = cx.state().inbox.end(next.stream);
            // One that more urgent streams keep out must be accepted or refused before it is too late.
            let is_starved = || {
                Some(next.stream.track.priority()) > most_urgent
                    && !self.intake.is_patient(next.stream, step.now)
            };
            let is_stuck = first == next.seq && (is_over || draft.is_full && (turns == 0 || is_starved()));
            if is_stuck || is_too_short {
                // Tiny frames would otherwise take two steps each.
                self.intake.leave_to_admission(next.stream, first..next.seq + PACKED_MIN as u64);
                cx.urgency.again();
            } else if first < next.seq && draft.is_full {
                self.intake.put_back(next.stream);
            }
        }
        self.executor.runner.end_wait();
        if turns > 0 && !is_too_short {
            let draft = self.executor.seat_run(cx.view(), &self.schedule, draft);
            self.start_job(cx, draft, false);
        }
    }

    /// Takes the streams in turn, each up to a message that waits for another's.
    fn fill(&mut self, cx: &mut Context, draft: &mut RunDraft, sources: &mut [Source]) {
        loop {
            let before = draft.plan.turns.len();
            for at in 0..sources.len() {
                while !sources[at].is_over && !draft.is_full && self.fill_from_frame(cx, draft, sources, at) {
                }
            }
            if draft.plan.turns.len() == before {
                return;
            }
        }
    }

    /// True if it has taken the rest of this source's frame.
    fn fill_from_frame(
        &mut self,
        cx: &mut Context,
        draft: &mut RunDraft,
        sources: &mut [Source],
        at: usize,
    ) -> bool {
        let Source { next: mut id, end, .. } = sources[at];
        let Some(mut frame) = sources[at].frame.take().or_else(|| self.open_frame(cx, id)) else {
            sources[at].is_over = true;
            return false;
        };
        let (stream @ StreamKey { party, .. }, first) = (id.stream, id.seq);
        let place = frame.place.unwrap_or(draft.plan.frames.len() as u16);
        let has_hindrances = self.schedule.messages() > 0 || cx.state().fences.len() > 0;
        // Whatever a client says, it had sent the message by now.
        let latest = if let Party::Client(_) = party { cx.now.upper } else { crate::UpperTime::NEVER };
        let is_whole = loop {
            if let Some(ahead) = frame.packed.read(&mut frame.ahead).filter(|it| !draft.has_seated(it.target))
            {
                self.executor.prefetch_actor(cx.state(), ahead.target);
            }
            let mut cursor = frame.cursor;
            let Some(mut record) = frame.packed.read(&mut cursor) else { break true };
            let next = |track: Track| {
                let stream = StreamKey { track, ..stream };
                let source = sources.iter().find(|it| it.next.stream == stream);
                source.map_or_else(|| cx.state().inbox.end(stream), |it| it.next.seq)
            };
            if record.after().any(|(track, seq)| seq >= next(track)) {
                break false;
            }
            record.sent.upper = record.sent.upper.min(latest);
            let turn = RunTurn {
                sent: record.sent,
                deadline: record.deadline,
                sender: record.sender,
                kind: record.kind,
                end: cursor.offset() as u32,
                length: record.payload.len() as u16,
                frame: place,
                place: (id.seq - frame.first) as u16,
                batch_actor: 0,
                handler: 0,
            };
            let left = turn.expires() - cx.now.upper;
            let is_added = id.seq < end
                && left > draft.takes() + MARGIN * 2
                && left <= crate::HORIZON
                && cx.state().blame_of(id).is_none()
                && !(has_hindrances && self.is_hindered(cx, id, &record))
                && cx.host.program.true_kind(record.kind, record.payload) == record.kind
                && draft.add((stream, record.target), turn, || self.vet_for_run(cx, id, &record));
            if !is_added {
                sources[at].is_over = !draft.is_full;
                break false;
            }
            (frame.cursor, id.seq) = (cursor, id.seq + 1);
        };
        if frame.place.is_none() && id.seq > first {
            let (first, bytes) = (MessageId { stream, seq: frame.first }, frame.packed.bytes().clone());
            draft.plan.frames.push(RunFrame { first, bytes });
            frame.place = Some(place);
        }
        (sources[at].next, sources[at].frame) = (id, Some(frame).filter(|_| !is_whole));
        is_whole
    }

    fn open_frame(&self, cx: &Context, id: MessageId) -> Option<OpenFrame> {
        let (first, packed, epoch) = self.intake.packed_at(id, cx.host.net.now(), cx.now)?;
        let cursor = packed.cursor_at((id.seq - first) as usize);
        let mut ahead = cursor;
        (0..RECORDS_AHEAD).for_each(|_| _ = packed.read(&mut ahead));
        let frame = OpenFrame { packed, first, place: None, cursor, ahead };
        cx.state().hearing(id, epoch).is_none().then_some(frame)
    }

    /// Whether a message must follow one on the schedule, or a stop has gone ahead of it.
    fn is_hindered(&self, cx: &Context, id: MessageId, record: &Record) -> bool {
        let &Record { sender, target: slot, .. } = record;
        let queue = Queue::Channel { party: id.stream.party, sender, slot, part: Part::Body };
        self.schedule.last_of(queue).is_some() || stops::has_fence(cx.state(), id, (sender, slot))
    }

    /// If this stream's messages of this kind may run at this actor now: its type, the size of its state, and their cost.
    #[inline(never)]
    fn vet_for_run(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        record: &Record,
    ) -> Option<(ActorType, usize, Cost)> {
        let &Record { sender, target, kind, sent, deadline, .. } = record;
        let payload = Blob::default();
        let mut message = Message { sender, target, kind, payload, sent, deadline, ..Message::tombstone() };
        // These are not what they seem, or their turns leave a record.
        let is_special = Listing::of(kind).is_some()
            || kind == DEFAULT_STOP
            || Alarm::is_hand_over(id, &message)
            || cx.host.rules.records(kind);
        if is_special
            || !self.is_clear_for(cx, target, kind)
            || !self.executor.may_seat(cx.view(), target, kind)
            || !self.schedule.is_at_first_worker(target)
        {
            return None;
        }
        let vetted = admission::vet(cx, &mut self.rules, &mut self.costs, id, &mut message);
        self.route(cx);
        self.schedule.note_window(cx.now.upper, target, id.stream.track.priority(), deadline);
        let actor = cx.state().actors.get(&target)?;
        actor.saved[Part::Body as usize].prefetch();
        Some((actor.actor_type, actor.saved[Part::Body as usize].len(), vetted.ok()?.cost))
    }

    pub(super) fn handle_run(&mut self, cx: &mut Context, batch: Batch, run: &Run) {
        let may_count = self.executor.runner.end(batch.number).is_some_and(|(_, may_count)| may_count);
        let Self { schedule, outbound, staging, executor, costs, .. } = self;
        let Some(mut returned) = executor.take_back(cx, schedule, outbound, staging, batch, usize::MAX)
        else {
            return;
        };
        returned.observe_run(cx, costs, run);
        let (plan, turns) = (&*run.plan, &run.plan.turns[..run.ran]);
        if may_count && run.has_failed {
            // The frames before its own can run again.
            let id = plan.id_of(&plan.turns[run.ran]);
            self.intake.leave_to_admission(id.stream, id.seq..id.seq + 1);
            self.executor.runner.note_lost(cx.host.net.now(), cx.host.net.step.tick);
        } else if may_count && !turns.is_empty() && !self.count_run(cx, &mut returned, run) {
            self.lose_run(cx, plan, turns);
        }
        self.executor.keep_unrun(&mut returned);
        let staged = self.executor.release_job(cx, &mut self.schedule, returned);
        debug_assert!(staged.is_empty());
        self.route(cx);
    }

    /// Logs the turns that have run, if the world still is as they assumed.
    fn count_run(&mut self, cx: &mut Context, returned: &mut Returned, run: &Run) -> bool {
        let (plan, turns) = (&*run.plan, &run.plan.turns[..run.ran]);
        let is_fenced = |turn: &RunTurn| {
            stops::has_fence(cx.state(), plan.id_of(turn), (turn.sender, returned.slot_of(turn.batch_actor)))
        };
        let is_named =
            |turns: &[RunTurn]| self.rules.names(turns[0].kind) || cx.host.rules.records(turns[0].kind);
        let stretches = stretches(plan, turns);
        if stretches.iter().any(|it| cx.state().inbox.end(it.stream) != it.range.start)
            || turns.chunk_by(|a, b| a.kind == b.kind).any(is_named)
            || cx.state().fences.len() > 0 && turns.iter().any(is_fenced)
        {
            return false;
        }
        let Self { schedule, costs, outbound, rules, participant, executor, .. } = self;
        let lent = Lent { schedule, costs, outbound, rules, participant };
        let compiled = executor.compile_run(cx, lent, returned, run);
        let Some((ops, bytes)) = compiled.filter(|it| it.1 <= run.bytes_max + run.bytes_max / EXCESS_ONE_IN)
        else {
            return false;
        };
        self.route(cx);
        for &Stretch { stream, longest_deadline, .. } in &stretches {
            forgetting::extend_horizon(cx, &self.executor, stream, longest_deadline);
            self.route(cx);
        }
        cx.log.make_room(bytes + Op::OVERHEAD * stretches.len());
        let (began, ended) = (cx.timeline.at(run.began), cx.timeline.at(run.ended));
        let status = Status::Delivered { from: began.upper, until: ended.lower };
        for Stretch { stream, range, expires, .. } in &stretches {
            let needed = cx.outcome_needed(*expires);
            self.admission.deliver_at_once(cx, *stream, range.clone(), status.clone(), needed);
        }
        // What a change leads to may end the entry, so all are in it first.
        ops.into_iter().for_each(|op| cx.log.append(op));
        self.route(cx);
        let took = (run.ended - run.began).max(Span::ZERO);
        for Stretch { stream, range, bytes, .. } in stretches {
            let share = took * (range.end - range.start) as i64 / turns.len() as i64;
            self.schedule.start_at_once(stream.track.priority(), share);
            self.admission.credits.note_taken(stream, range.end - range.start);
            admission::note_taken(cx, &mut self.intake, MessageId { stream, seq: range.end }, bytes);
        }
        cx.host.counters.ran_in_runs += turns.len() as u64;
        self.executor.runner.note_counted();
        true
    }

    /// Leaves the frames that these first turns are from to admission.
    fn lose_run(&mut self, cx: &Context, plan: &RunPlan, turns: &[RunTurn]) {
        for Stretch { stream, range, .. } in stretches(plan, turns) {
            self.intake.leave_to_admission(stream, range);
        }
        self.executor.runner.note_lost(cx.host.net.now(), cx.host.net.step.tick);
    }

    /// For any job that has crashed. If it was a run, logs which message is to blame, and then gives true. The node may
    /// be going down, and no step need admit that message or those ahead of it.
    pub(super) fn blame_run(&mut self, cx: &mut Context, job: Option<&Running>, crashed: &Crashed) -> bool {
        let blame = self.executor.blame_run(cx, job, crashed);
        if let Some((plan, true)) = self.executor.runner.end(crashed.turns.number) {
            self.lose_run(cx, &plan, &plan.turns);
        }
        blame.map(|op| self.record(cx, op)).is_some()
    }
}
