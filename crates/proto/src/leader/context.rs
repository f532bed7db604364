//! What a leader lends a component for one call: the log, the node's services, and where to note what happened. One
//! that needs another component is given that by name.

use super::{
    LogWriter,
    recorder::Recorder,
    schedule::{Item, Schedule},
    traces::Traces,
};
use crate::{
    ActorId, Lane, Moment, Pool, Reason, ShardId, Timeline, UpperTime,
    brake::presence::Presence,
    group::GroupMessage,
    host::Services,
    net::frame::{Frame, Leadership},
    state::{Op, State},
    stream::{Party, Status},
};

/// For a call that changes nothing.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub shard: ShardId,
    pub pool: Pool,
    pub now: Moment,
    pub timeline: &'a Timeline,
    pub state: &'a State,
    pub host: &'a Services<'a>,
}

/// For one that may log and send. It calls no component: the leader routes the log's events afterwards.
pub(crate) struct Context<'a> {
    pub(super) shard: ShardId,
    pub(super) pool: Pool,
    pub(super) leadership: Leadership,
    pub(super) now: Moment,
    pub(super) timeline: &'a Timeline,
    pub(super) log: LogWriter<'a>,
    pub(super) host: Services<'a>,
    pub(super) presence: &'a Presence,
    pub(super) traces: &'a mut Traces,
    pub(super) recorder: &'a mut Recorder,
    pub(super) urgency: &'a mut Urgency,
}

/// What components ask of the leader's rhythm.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Urgency {
    pub eager: bool,
    pub unfinished: bool,
    pub pressed: bool,
}

impl Urgency {
    /// Ordinary turns should start without waiting for the tick.
    pub(super) fn hurry(&mut self) {
        self.eager = true;
    }

    /// Work has come that cannot wait for a tick, so long batches also end with the turn that they are in.
    pub(super) fn press(&mut self) {
        (self.eager, self.pressed) = (true, true);
    }

    pub(super) fn hurry_if(&mut self, wanted: bool) {
        self.eager |= wanted;
    }

    /// Another step should follow at once, as when a bounded slice of work was cut short.
    pub(super) fn again(&mut self) {
        self.unfinished = true;
    }

    pub(super) fn again_if(&mut self, wanted: bool) {
        self.unfinished |= wanted;
    }
}

impl View<'_> {
    pub(super) fn actor(self, slot: u32) -> ActorId {
        ActorId { shard: self.shard, slot }
    }
}

impl Context<'_> {
    pub(super) fn state(&self) -> &State {
        self.log.state()
    }

    pub(super) fn view(&self) -> View<'_> {
        View {
            shard: self.shard,
            pool: self.pool,
            now: self.now,
            timeline: self.timeline,
            state: self.log.state(),
            host: &self.host,
        }
    }

    /// Whether anything but safety work may add to the log.
    pub(super) fn has_log_room(&self) -> bool {
        self.log.has_share(100) && !self.host.room.is_exhausted()
    }

    /// When a sender should have the outcome of a message with this deadline.
    pub(super) fn outcome_needed(&self, expires: UpperTime) -> UpperTime {
        expires + self.host.net.cluster.settings.ask_after()
    }

    /// Ends a message without a turn. It leaves the schedule once the events are routed.
    pub(super) fn miss(&mut self, schedule: &Schedule, number: u64, reason: Reason) {
        self.end(schedule, number, Status::missed(reason));
    }

    pub(super) fn end(&mut self, schedule: &Schedule, number: u64, status: Status) {
        if let Some((first, _)) = schedule.get(number).and_then(Item::message) {
            self.log.record(Op::Decide { first, count: 1, status });
        }
    }

    /// Says what rests on no commit, to a shard's leader or to all its replicas.
    pub(super) fn tell(&mut self, to: ShardId, message: GroupMessage, to_all: bool) {
        let need = message.need();
        let (net, frame) = (&mut self.host.net, Frame::Group { to, forwarded: false, message });
        let send_by = net.step.at_once(Lane::Prompt);
        if to_all {
            net.repeat_to_replicas(to, send_by, &frame, need);
        } else {
            net.send_to(Party::Shard(to), send_by, frame);
        }
    }
}
