//! A shard's leader, for one term: it admits, dispatches, logs, and reports what has been committed.
//!
//! The leader works ahead of the commit. That is safe because nothing leaves it (no send, receipt or
//! vote) except through [`commits`], once the entry behind it is committed. All that is here can be
//! rebuilt from the shard's [`State`], and is dropped when the term ends.

macro_rules! view {
    ($leading:ident) => {
        $crate::leader::context::View {
            shard: $leading.leader.shard,
            now: $leading.now,
            timeline: &$leading.leader.timeline,
            state: $leading.state,
            host: $leading.host,
        }
    };
}

/// Calls a component, and then routes the events and wishes that it has left.
macro_rules! routed {
    ($leading:ident, $cx:ident => $call:expr) => {{
        let $cx = &mut $crate::leader::context::Context {
            shard: $leading.leader.shard,
            leadership: $leading.leader.leadership,
            now: $leading.now,
            timeline: &$leading.leader.timeline,
            log: $leading.tail.writer($leading.state, $leading.replica, $leading.host.net.step, $leading.now),
            host: $leading.host,
            traces: &mut $leading.leader.traces,
            recorder: &mut $leading.leader.recorder,
            urgency: Default::default(),
        };
        let result = $call;
        let urgency = $cx.urgency;
        $leading.leader.eager |= urgency.eager;
        $leading.leader.unfinished |= urgency.unfinished;
        if urgency.pressed {
            $leading.press();
        }
        if $leading.tail.has_news() {
            $leading.route_news();
        }
        result
    }};
}

mod admission;
mod arrivals;
mod backlog;
mod commits;
mod context;
mod crashes;
mod dispatch;
mod effects;
mod events;
mod forgetting;
mod gateways;
mod glue;
pub(crate) mod group;
mod group_routes;
mod invariants;
mod link_share;
mod lives;
mod log;
mod owed;
mod redo;
mod rules;
mod schedule;
mod sending;
mod sets;
mod staged;
mod traces;
mod turns;
mod upkeep;
mod waits;
mod workers;

use std::ops::Range;

use rustc_hash::FxHashMap;

use self::{
    admission::Admission,
    backlog::Backlog,
    commits::{AfterCommit, Receipts},
    crashes::Crashes,
    gateways::Gateways,
    group::{Coordinator, Participant, wide_sends::Settled},
    lives::Lives,
    owed::Owed,
    rules::RuleGate,
    schedule as agenda,
    schedule::{Costs, Schedule},
    sending::Sender,
    sets::Sets,
    staged::Staging,
    traces::Traces,
    upkeep::Upkeep,
    workers::{Occupancy, Running},
};
use crate::{
    Instant, Lane, Moment, Peer, Pool, Priority, ShardId, Span, Timeline, UpperTime,
    group::GroupMessage,
    host::Host,
    net::{
        SendBy, Step, download,
        frame::{Download, Frame, Leadership},
    },
    replication::Replica,
    state::{Op, State},
    stream::{Epoch, Intake, MessageId, Outbound, Party, Status, StreamKey},
};

pub(crate) use self::log::{LogTail, LogWriter};

pub(crate) struct Leader {
    shard: ShardId,
    pool: Pool,
    leadership: Leadership,
    pub timeline: Timeline,
    intake: Intake,
    outbound: Outbound,
    agenda: Schedule,
    unresumed: Backlog,
    admission: Admission,
    costs: Costs,
    crashes: Crashes,
    actors: FxHashMap<u32, Occupancy>,
    owed: Owed,
    /// Messages with lower numbers are of earlier terms.
    first_arrival: u64,
    jobs: Vec<Running>,
    jobs_started: u64,

    /// When work last came that could not wait for a tick.
    pressed_at: Instant,
    /// Ordinary turns should start without waiting for the tick.
    eager: bool,
    /// A bounded slice of work was cut short.
    unfinished: bool,
    staging: Staging,
    receipts: Receipts,
    participant: Participant,
    coordinator: Coordinator,
    sender: Sender,
    rules: RuleGate,
    upkeep: Upkeep,
    lives: Lives,
    sets: Sets,
    gateways: Gateways,
    traces: Traces,
    recorder: crate::history::Recorder,
}

/// A leader with all that it works on, at one moment.
pub(crate) struct Leading<'a> {
    pub leader: &'a mut Leader,
    pub tail: &'a mut LogTail,
    pub state: &'a mut State,
    pub replica: &'a mut Replica,
    pub host: &'a mut Host,
    pub now: Moment,
}

impl Leader {
    /// [`Leading::begin`] must follow.
    pub(crate) fn new(shard: ShardId, pool: Pool, leadership: Leadership, timeline: Timeline) -> Self {
        Self {
            shard,
            pool,
            leadership,
            timeline,
            intake: Intake::new(Party::Shard(shard), Some(leadership), timeline),
            outbound: Outbound::new(Party::Shard(shard), Some(leadership), timeline),
            agenda: Schedule::new(1),
            unresumed: Backlog::default(),
            admission: Admission::default(),
            costs: Costs::default(),
            crashes: Crashes::default(),
            actors: FxHashMap::default(),
            owed: Owed::default(),
            first_arrival: 0,
            jobs: Vec::new(),
            jobs_started: 0,

            pressed_at: Instant::LONG_AGO,
            eager: true,
            unfinished: false,
            staging: Staging::default(),
            receipts: Receipts::new(shard, leadership),
            participant: Participant::new(shard, leadership.term),
            coordinator: Coordinator::new(shard, leadership.term),
            sender: Sender::default(),
            rules: RuleGate::new(shard, leadership.term),
            upkeep: Upkeep::default(),
            lives: Lives::default(),
            sets: Sets::default(),
            gateways: Gateways::default(),
            traces: Traces::new(shard),
            recorder: Default::default(),
        }
    }

    pub(crate) fn reroute(&mut self, step: Step, shard: ShardId) {
        self.outbound.reroute(step, shard);
        self.participant.reroute(shard);
    }

    /// How many bytes of pieces may be in flight, if it has logged any lately.
    pub(crate) fn piece_window(&self, now: Instant) -> Option<usize> {
        self.staging.piece_window(now)
    }

    pub(crate) fn has_arrivals(&self) -> bool {
        self.intake.has_waiting()
    }

    pub(crate) fn backlog(&self) -> u64 {
        self.agenda.messages()
    }

    /// Whether any safety message has been accepted and not yet run.
    pub(crate) fn has_safety_work(&self) -> bool {
        self.agenda.has_safety_messages()
    }

    fn next_group_alarm(&self) -> Instant {
        match self.participant.next_alarm(false).min(self.coordinator.next_alarm(false)) {
            _ if self.participant.is_stale() => Instant::LONG_AGO,
            UpperTime::NEVER => Instant::NEVER,
            at => self.timeline.when_upper(at),
        }
    }

    pub(crate) fn next_wake(&self) -> Instant {
        if self.unfinished {
            return Instant::LONG_AGO;
        }
        self.agenda
            .next_alarm()
            .min(self.outbound.next_wake())
            .min(self.next_group_alarm())
            .min(self.next_overdue_job())
            .min(self.owed.next_wake().map_or(Instant::NEVER, |at| self.timeline.when_lower(at)))
    }
}

impl Leading<'_> {
    /// Takes a frame that is for this shard's leader.
    pub(crate) fn handle(&mut self, from: Peer, frame: Frame) {
        if let Frame::Submit(submit) = &frame {
            self.state.prefetch_inbox(submit.stream.at_receiver());
            self.leader.intake.prefetch(submit.stream.at_receiver());
        }
        match frame {
            Frame::Submit(submit) if self.may_pass_timeless(&submit) => {
                routed!(self, cx => admission::offer(cx, &mut self.leader.intake, submit))
            }
            Frame::WhenSent { stream, range } => self.leader.outbound.tell_send_times(
                &mut self.host.net,
                &self.leader.timeline,
                from,
                stream,
                range,
            ),
            Frame::SendTimes(answer) => self.handle_send_times(*answer),
            Frame::Receipt(receipt) => {
                let (stream, seen) = (receipt.stream.at_sender(), receipt.seen.end);
                let settled = self.with_log(|leader, log, host| {
                    leader.sender.handle_receipt(log, &mut leader.outbound, &mut host.net, from, receipt)
                });
                self.settle(settled);
                self.with_log(|leader, log, _| {
                    leader.sender.skip_to(log, &mut leader.outbound, stream, seen)
                });
            }
            Frame::Group { message, .. } => match message {
                GroupMessage::Rule { from, stamp, word } => self.handle_word(from, stamp, word),
                GroupMessage::Set(word) => self.handle_set_word(word),
                GroupMessage::SetStop(word) => self.handle_stop_word(word),
                GroupMessage::Vote { vote, stamp, .. } => self.handle_vote(*vote, stamp),
                GroupMessage::Applied { group, shard } => {
                    self.leader.coordinator.handle_applied(group, shard)
                }
                GroupMessage::Call(call) => self.handle_call(*call),
                GroupMessage::Accepted(_) => {}
            },
            Frame::Fetch { what: what @ Download::Payload { stream, seq }, offset } => {
                if let Some(flight) =
                    self.leader.outbound.flight(MessageId { stream: stream.at_sender(), seq })
                {
                    download::serve(&mut self.host.net, from, what, offset, &flight.message.payload);
                }
            }
            Frame::Chunk { what, offset, bytes } => {
                self.leader.intake.handle_chunk(self.host.net.now(), what, offset, bytes)
            }
            Frame::RollCall { set, asked, .. } => self.answer_roll_call(from, set, asked),
            _ => {}
        }
    }

    /// Acts on what has been committed, has arrived or has come due.
    pub(crate) fn work(&mut self) {
        self.leader.unfinished = false;
        self.leader.outbound.send_held(&mut self.host.net);
        self.release_committed();
        self.publish_traces();
        if self.host.net.step.on_tick {
            // Before the turns, so that no actor runs while a report that it is owed waits for the next tick.
            self.tend_sends();
            self.review_lines();
        }
        self.review_cells();
        self.tend_timers();
        self.ring_alarms();
        self.watch_jobs();
        self.resume_backlog();
        self.admit_arrivals();
        self.work_across();
        self.tend_groups();
        self.dispatch();
        self.feed_staged();
        self.tend_groups();
        if self.host.net.step.on_tick {
            self.ask_for_send_times();
            self.clear_retired();
            self.tend_sets();
            self.tend_set_stops();
            self.tend_rules();
            self.upkeep();
        }
        if !self.leader.recorder.is_idle() {
            self.with_log(|leader, log, host| leader.recorder.tend(log, host));
        }
        self.mark_arrivals();
    }

    /// Sends and seals what can wait no longer.
    pub(crate) fn flush(&mut self) {
        self.tend_sends();
        self.with_log(|_, log, _| log.seal_if_due());
    }

    /// Passes on what has waited for a commit.
    fn release_committed(&mut self) {
        let step = self.host.net.step;
        self.with_log(|leader, log, _| leader.sender.prefetch_committed(log, &leader.outbound));
        while let Some(action) = self.tail.poll_committed(self.replica.committed()) {
            let (outbound, net) = (&mut self.leader.outbound, &mut self.host.net);
            match action {
                AfterCommit::Receipt { stream, range, needed } => {
                    self.leader.receipts.owe(step, stream, range, needed - self.now.upper)
                }
                AfterCommit::Publish { stream, end } => outbound.publish(step, stream, end),
                AfterCommit::Hurry { stream } => {
                    self.leader.receipts.hurry(step, stream);
                    outbound.hurry(net, stream)
                }
                AfterCommit::Floor { stream, floor } => outbound.raise_floor(stream, floor),
                AfterCommit::Sieve { stream, sieve } => outbound.send_sieve(net, stream, *sieve),
                AfterCommit::Group(committed) => self.handle_group_commit(*committed),
                AfterCommit::Send { to, lane, frame } => net.send_to(to, step.at_once(lane), *frame),
                AfterCommit::Gateway(word) => word.send_by_all(net, Lane::Prompt),

                AfterCommit::Repeat { shard, message } => self.tell(shard, *message, true),
            }
        }

        self.with_log(|leader, log, host| leader.receipts.send_due(log, &mut host.net));
    }

    pub(crate) fn vouch_after(&mut self, index: u64) {
        self.with_log(|leader, log, host| leader.receipts.vouch_after(log, &mut host.net, index));
    }

    fn tend_sends(&mut self) {
        let settled = self.leader.sender.advance(self.state, &mut self.leader.outbound, &mut self.host.net);
        self.settle(settled);
        self.with_log(|leader, log, _| leader.sender.sift(log, &mut leader.outbound));
    }

    fn settle(&mut self, settled: Vec<Settled>) {
        for (first, count, status) in settled {
            // Only a failure has a bound on its report.
            if !matches!(status, Status::Delivered { .. }) {
                self.seal_by(self.host.net.step.within(Span::ZERO));
            }
            if status == (Status::Unconfirmed { last: false }) {
                self.note_unconfirmed(first, count);
            }
            if let Status::Unconfirmed { .. } = status {
                // Little of the bound is left for the turn that gets the report.
                (self.leader.eager, self.leader.unfinished) = (true, true);
                self.seal_by(self.host.net.step.send_by(Priority::Control, Span::ZERO));
            }
            if first.stream.track.is_safety() {
                // The actor may be waiting to hear that its stop has landed.
                self.press();
                self.leader.unfinished = true;
            }
            let settle = Op::Settle { first, count, status: status.clone() };
            self.with_log(|leader, log, host| {
                log.make_room(settle.bytes());
                leader.recorder.handle_settled(log, host, (first, count), &status);
                log.append(settle);
            });
        }
    }
}

/// The [`LogWriter`], for what is not a component yet. Each change has its events handled at once.
impl Leading<'_> {
    /// Lets a component log, and then tells the others what its changes mean for them.
    #[inline]
    pub(crate) fn with_log<T>(
        &mut self,
        work: impl FnOnce(&mut Leader, &mut LogWriter<'_>, &mut Host) -> T,
    ) -> T {
        let mut log = self.tail.writer(self.state, self.replica, self.host.net.step, self.now);
        let result = work(self.leader, &mut log, self.host);
        if self.tail.has_news() {
            self.route_news();
        }
        result
    }

    fn route_news(&mut self) {
        self.host.net.window.note_sealed(self.tail.take_sealed_bytes());
        let mut events = self.tail.take_events();
        events.drain(..).for_each(|event| self.handle_event(event));
        self.tail.reuse(events);
    }

    fn writer(&mut self) -> LogWriter<'_> {
        self.tail.writer(self.state, self.replica, self.host.net.step, self.now)
    }

    pub(crate) fn record(&mut self, op: Op) {
        self.with_log(|_, log, _| log.record(op));
    }

    /// Logs a change in an entry that leaves at once.
    pub(crate) fn record_now(&mut self, op: Op) {
        self.record(op);
        self.seal_by(self.host.net.step.at_once(Lane::Prompt));
        self.seal();
    }

    fn make_room(&mut self, bytes: usize) {
        self.with_log(|_, log, _| log.make_room(bytes));
    }

    fn log(&mut self, op: Op) {
        self.with_log(|_, log, _| log.append(op));
    }

    fn seal_by(&mut self, send_by: SendBy) {
        self.writer().seal_by(send_by);
    }

    pub(crate) fn seal(&mut self) {
        self.with_log(|_, log, _| log.seal());
    }

    fn uncommitted_bytes(&self) -> usize {
        log::uncommitted_bytes(self.replica)
    }

    /// Whether anything but safety work may add to the log.
    fn has_log_room(&self) -> bool {
        self.has_log_share(100) && !self.host.room.is_exhausted()
    }

    fn has_log_share(&self, percent: usize) -> bool {
        self.tail.has_share(self.replica, percent)
    }

    fn after_commit(&mut self, action: AfterCommit) {
        self.writer().after_commit(action);
    }

    fn report(&mut self, stream: StreamKey, range: Range<u64>, needed: UpperTime) {
        self.writer().report(stream, range, needed);
    }

    fn hear_epoch(&mut self, id: MessageId, epoch: Epoch) {
        self.with_log(|_, log, _| log.hear_epoch(id, epoch));
    }

    /// When a sender should have the outcome of a message with this deadline.
    fn outcome_needed(&self, expires: UpperTime) -> UpperTime {
        expires + self.host.net.cluster.settings.ask_after()
    }
}
