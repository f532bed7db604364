//! Accepts a message only if time can be reserved for it without breaking an earlier promise.

use std::sync::Arc;

use smallvec::smallvec;

use super::{
    Leading, commits::AfterCommit, dispatch::BATCH_TURNS_MAX, log::UNIT_BYTES_MAX, pacing::PILED_UP,
    schedule::Cost,
};
use crate::{
    BYTES_MAX, HORIZON, Part, Priority, Reason, SAFETY_BYTES_MAX, Span, UpperTime,
    net::frame::Submit,
    observe::Hold,
    state::{Op, Window},
    stream::{
        Arrival, Inbound, MEMORY_SHARE, Message, MessageId, Party, Share, Slot, Status, StreamKey, Track,
    },
};

/// From the release of a group to its verdict, with room for one round that has to be repeated.
pub(super) const VERDICT_WAIT: Span = Span::millis(30);
/// Arrivals handled in one step, so that the node soon looks at its safety socket again.
const SLICE: usize = 384;
/// A step takes only what one batch can run, since an entry need not carry a message that it also delivers. If
/// arrivals have queued for this many ticks it takes a whole slice, so that the excess piles up and is refused.
const KEEPS_STEP_TICKS: i64 = 5;
/// Likewise for each safety stream in one pass, whatever the others have used.
const SAFETY_SLICE: usize = 512;
/// A message that joins a long backlog finds nothing in the cache, and counts as this many.
const PACED_WEIGHT: usize = 3;
/// A stop that overtakes its sender's other messages can take a pass for each recipient.
const PASSES_MAX: usize = 1024;
/// Turning away this many messages that never came costs about as much as one arrival.
const EXPIRED_PER_ARRIVAL: usize = 64;
/// Most frames raise their stream's floor by a message or two, which is not worth a change in the log.
const FLOOR_STEP: u64 = 8;
/// The most messages that one frame may ask about.
const ASKED_MAX: u64 = 4096;
/// The share of the log's allowance that each priority may fill, in percent.
const LOG_SHARE: [usize; 4] = [100, 100, 80, 60];

impl Leading<'_> {
    pub(super) fn handle_submit(&mut self, mut submit: Submit) {
        let stream = submit.stream.at_receiver();
        if matches!(stream.party, Party::Client(client) if self.host.permit(client).is_none()) {
            return;
        }
        if submit.is_urged {
            self.press();
        }
        // What comes again has lost its receipt.
        let (range, seen) = (submit.range(), self.state.inbox.end(stream));
        let asks = std::mem::take(&mut submit.asks)
            .into_iter()
            .chain(std::iter::once(range.start..range.end.min(seen)));
        for range in asks.filter(|range| !range.is_empty()) {
            let range = range.start..range.end.min(range.start.saturating_add(ASKED_MAX));
            self.seal_by(self.host.net.step.within(Span::ZERO));
            self.after_commit(AfterCommit::Receipt { stream, range, needed: self.now.upper });
        }
        self.leader.intake.offer(&self.host.net, submit);
    }

    pub(super) fn admit_arrivals(&mut self) {
        let (now, patience) = (self.host.net.now(), self.host.net.step.tick * KEEPS_STEP_TICKS);
        let keeps_step =
            !self.is_piled_up() && self.leader.behind_since.is_none_or(|since| now - since < patience);
        let mut budget = if keeps_step { BATCH_TURNS_MAX } else { SLICE };
        if self.host.net.step.on_tick {
            self.leader.pacing.paced.clear();
        }
        // Further passes serve the streams that waited for another.
        for _ in 0..PASSES_MAX {
            let before = budget;
            let waiting = self.leader.intake.waiting();
            waiting.iter().for_each(|&stream| self.state.inbox.prefetch_end(stream));
            for &stream in &waiting {
                self.admit_stream(stream, waiting.len(), &mut budget);
            }
            if !self.leader.intake.take_deferred() && budget == before {
                self.leader.unfinished |= budget == 0;
                self.leader.behind_since = (budget == 0).then(|| self.leader.behind_since.unwrap_or(now));
                return;
            }
        }
        self.leader.unfinished = true;
    }

    fn is_piled_up(&self) -> bool {
        self.leader.agenda.booked(Part::Body) > PILED_UP
    }

    fn admit_stream(&mut self, stream: StreamKey, streams: usize, budget: &mut usize) {
        let is_paced = stream.track.priority() == Priority::Bulk
            && self.is_piled_up()
            && !self.leader.intake.is_awaited(stream);
        if is_paced && self.leader.returned {
            // The worker's next batch leaves at the end of this step, and should not wait for more of the same.
            return self.leader.unfinished = true;
        }
        let slice = match self.host.is_safety(stream) {
            true => SAFETY_SLICE,
            false if is_paced => self
                .leader
                .pacing
                .bulk_left(stream, streams, self.host.net.step.tick)
                .min(*budget / PACED_WEIGHT),
            false => *budget,
        };
        // A refusal would cost nearly as much, and throttle the rest of the burst. A pause only slows it.
        let rests = stream.track.priority() > self.host.net.strain.affordable()
            && self.leader.intake.is_patient_burst(stream, self.host.net.now())
            && !self.leader.intake.is_awaited(stream);
        if slice == 0 || rests || !self.is_open_to(stream) || self.leader.staging.holds_stream(stream) {
            return;
        }
        let (floor, sieve) = self.leader.intake.take_floor(stream);
        // A client's outcomes count against its quota.
        let step = if let Party::Shard(_) = stream.party { FLOOR_STEP } else { 1 };
        let can_rise = |inbox: &Window<Slot>| {
            (inbox.base + step).min(inbox.end() + 1) <= floor && inbox.items.front().is_none_or(Slot::is_done)
                || inbox.first() < floor.min(inbox.base)
                    && inbox.get(inbox.first()).is_some_and(Slot::is_done)
        };
        if self.state.inbox.get(&stream).map_or(floor > 0, can_rise) {
            self.within_quota(stream, |this, room| {
                // A floor frees outcomes, but it also makes a stream that is new.
                if room > 0 || this.state.inbox.contains_key(&stream) {
                    this.record(Op::Floor { stream, floor });
                }
            });
        }
        if let Some(sieve) = sieve {
            self.within_quota(stream, |this, _| this.sift(stream, sieve));
        }
        let mut left = slice;
        self.within_quota(stream, |this, room| this.admit_messages(stream, room, &mut left));
        *budget = budget.saturating_sub((slice - left) * if is_paced { PACED_WEIGHT } else { 1 });
        if is_paced {
            self.leader.unfinished |= *budget < PACED_WEIGHT;
            *self.leader.pacing.paced.entry(stream).or_default() += slice - left;
        }
    }

    fn is_open_to(&self, stream: StreamKey) -> bool {
        let priority = stream.track.priority();
        // Less urgent traffic waits until a new leader knows all that has been promised.
        let may_enter = self.leader.unresumed.is_empty() || priority <= Priority::Control;
        may_enter && self.has_log_share(LOG_SHARE[priority as usize]) && self.has_link_share(stream)
            || self.host.is_safety(stream)
    }

    fn admit_messages(&mut self, stream: StreamKey, room: u64, budget: &mut usize) {
        let (mut seq, mut unanswered) = (self.state.inbox.end(stream), 0);
        let (end, mut heard) = (seq.saturating_add(room), None);
        while seq < end && *budget > 0 && self.is_open_to(stream) {
            let (id, inbox) = (MessageId { stream, seq }, &self.state.inbox);
            let next = |track: Track| inbox.end(StreamKey { track, ..stream });
            let Some(arrival) = self.leader.intake.pull(&mut self.host.net, id, self.now, next) else {
                break;
            };
            *budget = budget.saturating_sub(1);
            match arrival {
                Arrival::Expired(count) => {
                    let count =
                        u64::from(count).min(end - seq).min((SLICE * EXPIRED_PER_ARRIVAL) as u64) as u32;
                    self.extend_horizon(stream, Span::ZERO);
                    self.reject(id, count, None, Reason::Expired, self.now.upper);
                    seq += u64::from(count);
                    *budget = budget.saturating_sub(count as usize / EXPIRED_PER_ARRIVAL);
                }
                Arrival::Outrun(message) => {
                    self.extend_horizon(stream, message.deadline);
                    let retry_after = self.host.net.cluster.settings.retry_after();
                    self.refuse(id, &message, Reason::Overloaded { retry_after });
                    seq += 1;
                }
                Arrival::Message { message, overtaken, epoch } => {
                    if heard.replace(epoch) != Some(epoch) {
                        self.hear_epoch(id, epoch);
                    }
                    self.extend_horizon(stream, message.deadline);
                    unanswered += message.window_bytes();
                    if !self.admit(id, message, &overtaken) {
                        break;
                    }
                    seq += 1;
                }
            }
        }
        if unanswered > 0 && self.leader.intake.fills_window(stream, unanswered) {
            // Its sender must not stall for receipts that wait for company.
            self.report(stream, seq.saturating_sub(1)..seq, self.now.upper);
            self.after_commit(AfterCommit::Hurry { stream });
        }
    }

    /// False if the stream must wait while the message is logged in pieces.
    fn admit(&mut self, id: MessageId, mut message: Message, overtaken: &[(Track, u64)]) -> bool {
        if self.adopt_alarm(id, &message) {
            return true;
        }
        self.resume_sender(id.stream.party, message.sender);
        let reserved = self.vet(id, &mut message).and_then(|(priority, cost)| {
            let place = self.reserve(id, &message, priority, cost)?;
            self.reserve_fences(id.stream.party, overtaken.len()).map(|()| (priority, cost, place))
        });
        let (priority, cost, place) = match reserved {
            Ok(reserved) => reserved,
            Err(reason) => {
                self.refuse(id, &message, reason);
                return true;
            }
        };
        let is_doubtful = match self.vet_for_groups(id, &message, cost.time) {
            Ok(is_doubtful) => is_doubtful,
            Err(reason) => {
                self.refuse(id, &message, reason);
                return true;
            }
        };
        self.make_room(message.bytes().min(UNIT_BYTES_MAX) + 128 * (1 + overtaken.len()));
        for &(track, seq) in overtaken {
            self.fence(MessageId { stream: StreamKey { track, ..id.stream }, seq }, &message);
        }
        let waitlisted = priority != Priority::Safety && (is_doubtful || self.is_close_call(&message));
        let small = Op::OVERHEAD + message.bytes() <= UNIT_BYTES_MAX;
        let inbound = Arc::new(Inbound { message, priority, waitlisted });
        if small {
            self.schedule_arrival(id, inbound.clone(), cost, place);
            self.log(Op::Admit { stream: id.stream, messages: smallvec![Some(inbound)] });
        } else {
            self.leader.staging.add_arrival(id, inbound);
        }
        small
    }

    /// Schedules a message that was judged before it was logged in pieces, if it still fits.
    pub(super) fn reserve_again(&mut self, id: MessageId, inbound: &Arc<Inbound>) -> Result<(), Reason> {
        if !self.state.actors.contains_key(&inbound.message.target) {
            return Err(self.state.absence(inbound.message.target));
        }
        let cost = self.cost_of(inbound.message.target, inbound.message.kind).1;
        let place = self.reserve(id, &inbound.message, inbound.priority, cost)?;
        if !inbound.waitlisted && self.is_close_call(&inbound.message) {
            return Err(self.too_short(&inbound.message));
        }
        self.schedule_arrival(id, inbound.clone(), cost, place);
        Ok(())
    }

    pub(super) fn refuse(&mut self, id: MessageId, message: &Message, reason: Reason) {
        if matches!(reason, Reason::Overloaded { .. }) {
            self.leader.intake.note_refused(id.stream);
        }
        // A sender that hears of overload soon stops sending more.
        let soon = self.now.upper + self.host.net.step.tick * 3;
        self.reject(id, 1, Some(message), reason.clone(), self.outcome_needed(message.expires()).min(soon));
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
        self.host.net.strain.observe_refusal(id.stream.track.priority(), &reason);
        let status =
            if reason == Reason::Superseded { Status::missed(reason) } else { Status::refused(reason) };
        self.host.counters.refused[id.stream.track.priority() as usize] += u64::from(count);
        self.record(Op::Reject { stream: id.stream, count, status: status.clone() });
        self.note_rejected(id, count, message, &status);
        let (run, sent) =
            ((id.stream.track.priority(), count), message.map(|it| (id.stream.party.address(it.sender), it)));
        self.with_log(|leader, log, host| leader.recorder.handle_failed(log, host, run, sent, &status));
        self.report(id.stream, id.seq..id.seq + u64::from(count), needed);
    }

    /// Whether the message may be delivered at all. Gives it the terms that the rules demand.
    fn vet(&mut self, id: MessageId, message: &mut Message) -> Result<(Priority, Cost), Reason> {
        if id.stream.track.is_safety() {
            self.overhear(id, message);
        }
        self.unwrap_for_member(message)?;
        message.kind = self.host.program.true_kind(message.kind, &message.payload);
        let is_default_stop = self.unwrap_default_stop(id, message)?;
        if !self.state.actors.contains_key(&message.target) {
            return Err(self.state.absence(message.target));
        }
        let (subject, asked) = (self.subject(id, message), id.stream.track.priority());
        if message.group.is_some() {
            self.leader.rules.bars_from_group(&subject).map_or(Ok(()), Err)?;
        }
        let (tightened, actor_type) = (self.leader.rules.tighten(&subject), subject.actor_type);
        let priority = tightened.priority.map_or(asked, |priority| priority.min(asked));
        if let Party::Client(client) = id.stream.party
            && !is_default_stop
        {
            let claimed = if priority == Priority::Safety { priority } else { asked };
            let permit = self.host.permit(client);
            if !permit.is_some_and(|permit| {
                permit.may_send(claimed, subject.kind, subject.to, subject.actor_type, |set| {
                    self.is_member(set, message)
                })
            }) {
                return Err(Reason::Forbidden);
            }
        }
        message.deadline =
            tightened.deadline.map_or(message.deadline, |deadline| deadline.min(message.deadline));
        message.release = message.release.max(tightened.release.unwrap_or_default());
        let (part, limit) = if priority == Priority::Safety {
            (Part::Latch, SAFETY_BYTES_MAX)
        } else {
            (Part::Body, BYTES_MAX)
        };
        let (handled_by, cost) = self.leader.costs.plan(&*self.host.program, actor_type, message.kind);
        if handled_by != Some(part) {
            Err(Reason::NoHandler)
        } else if message.payload.len() > limit {
            Err(Reason::TooLarge { limit: limit as u32 })
        } else if message.expires() - self.now.upper > HORIZON {
            Err(Reason::DeadlineTooFar)
        } else if part == Part::Latch && (message.group.is_some() || message.release > Span::ZERO) {
            Err(Reason::SafetyCannotWait)
        } else if self.is_fenced(id, message) {
            Err(Reason::Superseded)
        } else {
            self.vet_keys(id, message, part).map(|()| (priority, cost))
        }
    }

    pub(super) fn has_memory_for(&self, from: Party, message: &Message, priority: Priority) -> bool {
        let memory = self.host.net.cluster.settings.shard_memory;
        self.leader.agenda.has_memory_for(memory, Share::received(from, priority, message))
    }

    /// The budget for which a message was refused as overloaded.
    pub(super) fn spent_share(&self, from: Party, message: &Message, priority: Priority) -> Hold {
        if !self.host.room.admits(self.leader.shard, priority) || self.is_lost_on(priority, message.bytes()) {
            Hold::Log
        } else if self.has_memory_for(from, message, priority) {
            Hold::WorkerShare(self.leader.agenda.share(message.target, priority))
        } else {
            Hold::MemoryShare(
                (self.host.net.cluster.settings.shard_memory / 16 * MEMORY_SHARE[priority as usize]) as u64,
            )
        }
    }
}
