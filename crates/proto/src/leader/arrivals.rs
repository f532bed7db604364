//! Routes arriving messages through admission, the groups and the schedule.

use std::sync::Arc;

use super::{
    Leading,
    admission::{
        self, LOG_SHARE, Vetted, Visit,
        claims::{self, Hindrances},
        stops,
    },
    schedule::{Claim, Cost, Place, Schedule},
    staged::{Arrived, Whole},
};
use crate::{
    Job, Kind, Lane, Part, Pool, Priority, Reason, Span, UpperTime,
    observe::Hold,
    state::{FragmentQueue, Op},
    stream::{Arrival, Inbound, Message, MessageId, Party, StreamKey, Track},
};

/// A stop that overtakes its sender's other messages can take a pass for each recipient.
const PASSES_MAX: usize = 1024;

impl Leading<'_> {
    pub(super) fn begin_schedule(&mut self) {
        if self.leader.pool == Pool::Planning {
            self.leader.agenda =
                Schedule::new(self.host.net.cluster.settings.planning_workers.max(1) as usize);
        }
        self.tend_schedule();
    }

    pub(super) fn tend_schedule(&mut self) {
        self.leader
            .agenda
            .fade(self.now.upper, || claims::log_speed(&self.host.net, self.replica, self.leader.pool));
    }

    /// The part that handles this kind, if any does, and the cost to plan with.
    pub(super) fn cost_of(&mut self, slot: u32, kind: Kind) -> (Option<Part>, Cost) {
        self.leader.costs.plan(&*self.host.program, self.state.actor_type(slot), kind)
    }

    pub(super) fn admit_arrivals(&mut self) {
        if !self.leader.intake.has_waiting() {
            return self.leader.admission.rest();
        }
        routed!(self, cx => self.leader.admission.begin_step(cx, &self.leader.agenda));
        // Further passes serve the streams that waited for another.
        for _ in 0..PASSES_MAX {
            let (before, waiting) = (self.leader.admission.left(), self.leader.intake.waiting());
            waiting.iter().for_each(|&stream| self.state.inbox.prefetch_end(stream));
            waiting.iter().for_each(|&stream| self.admit_stream(stream));
            if !self.leader.intake.take_deferred() && self.leader.admission.left() == before {
                return routed!(self, cx => self.leader.admission.end_step(cx));
            }
        }
        self.leader.unfinished = true;
    }

    fn admit_stream(&mut self, stream: StreamKey) {
        if self.is_open_to(stream)
            && !self.leader.staging.holds_stream(stream)
            && let Some(mut visit) =
                routed!(self, cx => self.leader.admission.begin_visit(cx, &mut self.leader.intake, stream))
        {
            self.admit_messages(&mut visit);
            routed!(self, cx => self.leader.admission.end_visit(cx, &mut self.leader.intake, &visit));
        }
    }

    fn is_open_to(&self, stream: StreamKey) -> bool {
        let priority = stream.track.priority();
        // Less urgent traffic waits until a new leader knows all that has been promised.
        let may_enter = self.leader.unresumed.is_empty() || priority <= Priority::Control;
        may_enter && self.has_log_share(LOG_SHARE[priority as usize]) && self.has_link_share(stream)
            || self.host.is_safety(stream)
    }

    fn admit_messages(&mut self, visit: &mut Visit) {
        let mut heard = None;
        while let Some(id @ MessageId { stream, .. }) = visit.next()
            && (heard.is_none() || self.is_open_to(stream))
        {
            let inbox = &self.state.inbox;
            let next = |track: Track| inbox.end(StreamKey { track, ..stream });
            let Some(arrival) = self.leader.intake.pull(&mut self.host.net, id, self.now, next) else {
                return;
            };
            match arrival {
                Arrival::Expired(count) => {
                    self.extend_horizon(stream, Span::ZERO);
                    self.reject(id, visit.pass_expired(count), None, Reason::Expired, self.now.upper);
                }
                Arrival::Outrun(message) => {
                    visit.pass(&message, false);
                    self.extend_horizon(stream, message.deadline);
                    let retry_after = self.host.net.cluster.settings.retry_after();
                    self.refuse(id, &message, Reason::Overloaded { retry_after });
                }
                Arrival::Message { message, overtaken, epoch } => {
                    if heard.replace(epoch) != Some(epoch) {
                        self.hear_epoch(id, epoch);
                    }
                    visit.pass(&message, true);
                    self.extend_horizon(stream, message.deadline);
                    if let Some(large) = self.admit(id, message, &overtaken) {
                        // Its stream waits while it is logged in pieces.
                        return self.leader.staging.add_arrival(id, large);
                    }
                }
            }
        }
    }

    fn admit(
        &mut self,
        id: MessageId,
        mut message: Message,
        overtaken: &[(Track, u64)],
    ) -> Option<Arc<Inbound>> {
        if self.adopt_alarm(id, &message) {
            return None;
        }
        self.resume_sender(id.stream.party, message.sender);
        let vetted = routed!(self, cx => admission::vet(cx, &mut self.leader.rules, &mut self.leader.costs, id, &mut message));
        let judged = vetted.and_then(|vetted| {
            let (claim, place) = self.reserve(id, &message, vetted)?;
            self.leader.admission.reserve_fences(self.state, id.stream.party, overtaken.len())?;
            let is_doubtful = self.vet_for_groups(id, &message, vetted.cost.time)?;
            Ok((vetted, place, vetted.priority != Priority::Safety && (is_doubtful || !claim.is_promised)))
        });
        let (Vetted { priority, cost }, place, waitlisted) = match judged {
            Ok(judged) => judged,
            Err(reason) => {
                self.refuse(id, &message, reason);
                return None;
            }
        };
        let inbound = Inbound { message, priority, waitlisted };
        routed!(self, cx => admission::accept(cx, &mut self.leader.agenda, (id, inbound), (cost, place), overtaken))
    }

    #[inline]
    fn hindrances(&self, message: &Message, priority: Priority) -> Hindrances {
        Hindrances {
            is_actor_logging: !self.leader.staging.is_idle()
                && self.leader.staging.wants_actor(message.target),
            has_groups: self.leader.participant.has_groups(message.target),
            is_log_lossy: self.is_lost_on(priority, message.bytes()),
        }
    }

    #[inline]
    fn reserve(
        &mut self,
        id: MessageId,
        message: &Message,
        vetted: Vetted,
    ) -> Result<(Claim, Place), Reason> {
        let hindrances = self.hindrances(message, vetted.priority);
        let claim = claims::claim(view!(self), id, message, vetted, hindrances);
        Ok((claim, claims::reserve(view!(self), &mut self.leader.agenda, (id, message), &claim, hindrances)?))
    }

    pub(super) fn spent_share(&self, from: Party, message: &Message, priority: Priority) -> Hold {
        claims::spent_share(
            view!(self),
            &self.leader.agenda,
            (from, message),
            priority,
            self.hindrances(message, priority),
        )
    }

    /// For a message that an earlier leader accepted.
    pub(super) fn schedule_message(&mut self, id: MessageId, inbound: Arc<Inbound>, arrival: u64) {
        let (message, priority) = (&inbound.message, inbound.priority);
        let cost = self.cost_of(message.target, message.kind).1;
        let claim = claims::claim(
            view!(self),
            id,
            message,
            Vetted { priority, cost },
            self.hindrances(message, priority),
        );
        let claim = Claim { is_promised: inbound.is_promised(), ..claim };
        let place = self.leader.agenda.place_anyway(self.now.upper, self.host.net.step, &claim);
        self.leader.agenda.insert(self.now.upper, arrival, (id, inbound.clone()), cost, place);
        self.on_scheduled(id, &inbound, arrival);
    }

    pub(super) fn refuse(&mut self, id: MessageId, message: &Message, reason: Reason) {
        if matches!(reason, Reason::Overloaded { .. }) {
            self.leader.intake.note_refused(id.stream);
        }
        let needed = routed!(self, cx => admission::refusal_needed(cx, message));
        self.reject(id, 1, Some(message), reason.clone(), needed);
        self.vote_no(id, message, reason);
    }

    fn reject(
        &mut self,
        id: MessageId,
        count: u32,
        message: Option<&Message>,
        reason: Reason,
        needed: UpperTime,
    ) {
        let status = routed!(self, cx => admission::reject(cx, id, count, reason, needed));
        self.note_rejected(id, count, message, &status);
        let (run, sent) =
            ((id.stream.track.priority(), count), message.map(|it| (id.stream.party.address(it.sender), it)));
        self.with_log(|leader, log, host| leader.recorder.handle_failed(log, host, run, sent, &status));
    }

    /// Logs the next pieces of large changes, and ends those that are whole.
    pub(super) fn feed_staged(&mut self) {
        if !self.leader.staging.has_work() {
            return;
        }
        match routed!(self, cx => self.leader.staging.feed(cx, &self.leader.agenda)) {
            Some(Whole::Arrival(arrived)) => self.finish_arrival(arrived),
            Some(Whole::Turns(ops, actor)) => self.finish_turns(ops, actor),
            None => {}
        }
    }

    /// Logging took time in which nothing was reserved for it, so it is judged again.
    fn finish_arrival(&mut self, Arrived { id, inbound, ops, has_pieces }: Arrived) {
        let (message, priority) = (&inbound.message, inbound.priority);
        let cost = self.cost_of(message.target, message.kind).1;
        self.make_room(Op::OVERHEAD);
        self.leader.admission.count_assembled(id.stream);
        let reserved = match self.state.actors.contains_key(&message.target) {
            true => self.reserve(id, message, Vetted { priority, cost }),
            false => Err(self.state.absence(message.target)),
        };
        let reason = match reserved {
            Ok((claim, place)) if claim.is_promised || inbound.waitlisted => {
                self.leader.agenda.insert(
                    self.now.upper,
                    self.state.next_arrival(),
                    (id, inbound),
                    cost,
                    place,
                );
                return self.log(Op::Assemble { queue: FragmentQueue::Arrival, whole: Some(ops) });
            }
            Ok(_) => claims::too_short(view!(self), message),
            Err(reason) => reason,
        };
        if has_pieces {
            routed!(self, cx => self.leader.staging.drop_pieces(&mut cx.log));
        }
        self.refuse(id, message, reason);
    }

    pub(super) fn on_safety_admitted(&mut self, slot: u32, number: u64) {
        self.occupancy(slot).stops.push(number);
        if self.leader.owed.holds(slot) {
            // Its sender's resume may be waiting for an alarm.
            self.unpark(slot);
        }
        if stops::hurry_predecessors(self.now.upper, &mut self.leader.agenda, number) {
            self.leader.eager = true;
        } else if self.occupancy(slot).job[Part::Body as usize].is_some() {
            // Any turn of this actor that begins from now on would be undone, with its earlier ones.
            self.cut_short(Job::BRIEF);
        }
    }

    pub(super) fn on_safety_decided(&mut self, slot: u32, number: u64) {
        self.seal_by(self.host.net.step.at_once(Lane::Safety));
        self.occupancy(slot).stops.retain(|&stop| stop != number);
        self.unpark(slot);
    }

    /// True once the safety message may run.
    pub(super) fn make_way_for(&mut self, slot: u32, number: u64) -> bool {
        let is_undecided = self.occupancy(slot).provisional.is_some();
        routed!(self, cx => stops::make_way(cx, &mut self.leader.agenda, number, is_undecided))
    }

    /// A stop that waits for a message that a rule now holds need wait no longer, nor keep other turns waiting.
    pub(super) fn wake_stops(&mut self, slot: u32) {
        if !self.occupancy(slot).stops.is_empty() {
            self.unpark(slot);
            self.leader.unfinished = true;
        }
    }
}
