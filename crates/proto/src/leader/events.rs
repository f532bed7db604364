//! Keeps the leader's schedule in step with the shard's state, at a takeover and after each change.

use super::{
    Leading,
    commits::AfterCommit,
    owed::{Debt, Owed},
    schedule::{Item, Stage},
};
use crate::{
    Lane, Part, Priority, Reason, Span, UpperTime,
    net::SendBy,
    state::{Event, Op},
    stream::{Inbound, MessageId, Status},
};

impl Leading<'_> {
    /// Opens the term, and takes on all that earlier leaders left unfinished.
    pub(crate) fn begin(&mut self, lane: Lane) {
        self.leader.owed = Owed::new(self.state.time());
        self.leader.first_arrival = self.state.next_arrival();
        self.begin_schedule();
        self.begin_traces();
        self.record(Op::Begin);
        self.with_log(|leader, log, _| {
            leader.sender.begin_epoch(log, &mut leader.outbound, leader.leadership)
        });
        self.seal_by(self.host.net.step.at_once(lane));
        self.resume_rules();
        self.resume_lives();
        self.begin_backlog();
        self.resume_sets();
        for id in self.state.provisionals.keys().copied().collect::<Vec<_>>() {
            self.on_provisional(id);
        }
        self.resume_owed();
        self.with_log(|leader, log, host| {
            leader.sender.resume(log, &mut leader.outbound, &host.net.cluster.settings)
        });
        self.resume_lines();
        self.resume_guards();
        self.resume_groups();
    }

    pub(super) fn handle_event(&mut self, event: Event) {
        match event {
            Event::Admitted { id, inbound, arrival } => {
                let (step, expires) = (self.host.net.step, inbound.message.expires());
                if id.stream.track.is_safety() {
                    // Its turn is about to run, and one entry should carry both.
                    self.seal_by(SendBy { lane: Lane::Safety, at: step.now + Span::millis(1) });
                    self.after_commit(AfterCommit::Receipt {
                        stream: id.stream,
                        range: id.seq..id.seq + 1,
                        needed: expires,
                    });
                } else {
                    self.report(id.stream, id.seq..id.seq + 1, self.outcome_needed(expires));
                }
                if !step.is_lazy(expires - self.now.upper)
                    || self.leader.rules.is_perishable(inbound.message.kind)
                {
                    self.press();
                }
                self.on_scheduled(id, &inbound, arrival);
                if !inbound.waitlisted || !step.strained {
                    self.start_unless_lazy(expires);
                }
            }
            Event::Decided { id, arrival, status } => self.on_decided(id, arrival, &status),
            Event::Posted { id } => self.with_log(|leader, log, host| {
                leader.sender.post(log, &mut leader.outbound, &leader.rules, &host.net.cluster.settings, id)
            }),
            Event::Issued { line, expired } => self.on_issued(line, expired),
            Event::Unattached { line, command } => {
                let (command, status) = (&command.outgoing.message, &Status::refused(Reason::NotAttached));
                self.note_unbraked(line, command, status);
                let to = (line.endpoint, Priority::Safety);
                self.with_log(|leader, log, host| {
                    leader.recorder.handle_command(log, host, to, command, status)
                });
            }
            Event::OutboxFloor { stream, floor } => self.after_commit(AfterCommit::Floor { stream, floor }),
            Event::Noticed { slot, seq } => {
                self.schedule_soon(slot, Some(seq));
                let (step, settings) = (self.host.net.step, &self.host.net.cluster.settings);
                // The news may have come at the last moment. A tick for the turn and one for its entry must still fit.
                if step.tick * 2 > settings.report_bound - settings.give_up_after() {
                    (self.leader.eager, self.leader.unfinished) = (true, true);
                    self.seal_by(step.at_once(Lane::Prompt));
                }
            }
            Event::Finished { slot, notice } => {
                self.on_settled(notice.map_or(Debt::Start { slot }, |seq| Debt::PendingReport { slot, seq }));
            }
            Event::Timer { id, old } => self.on_timer(id, old),
            Event::AlarmOwed { key, failed } => self.on_alarm_owed(key, failed),
            Event::AlarmDone { key } => self.on_alarm_done(key),
            Event::Withdrawn { id } => self.leader.outbound.withdraw(id),
            Event::Restless { slot } => self.leader.sets.stir(slot),
            Event::Spawned { slot } => self.schedule_soon(slot, None),
            Event::Joined { id } => self.on_joined(id),
            Event::Cell { slot, fingerprint } => self.wake_gated(slot, fingerprint..=fingerprint),
            Event::Provisional { id } => self.on_provisional(id),
        }
    }

    /// A message's time was reserved from now, however short of processor time the node is.
    fn start_unless_lazy(&mut self, due: UpperTime) {
        let (step, slack) = (self.host.net.step, due - self.now.upper);
        // An entry that also delivers a message need not carry it, which spares a short link.
        self.leader.eager |= !step.is_lazy(slack) || slack < step.tick * 2 || self.host.net.window.is_short();
    }

    /// Wakes items whose time has come, and misses those whose time has gone.
    pub(super) fn ring_alarms(&mut self) {
        let step = self.host.net.step;
        self.leader.agenda.wind_alarms(step, &self.leader.timeline);
        while let Some((number, exact)) = self.leader.agenda.poll_alarm(step) {
            let Some(item) = self.leader.agenda.get(number) else { continue };
            let late_by =
                item.message().map_or(Span(-1), |(_, inbound)| self.now.upper - inbound.message.expires());
            match item.stage {
                Stage::Provisional => {}
                _ if late_by < Span::ZERO => {
                    if exact {
                        self.press();
                    }
                    self.leader.agenda.wake(number);
                }
                // Its turn did end in time, and is being logged in pieces. A group or a rule cannot wait for that.
                Stage::Running
                    if item.ran.is_some() && item.footprint.is_none() && self.round_of(number).is_none() => {}
                // Its turn may have ended in time, with the result still on its way here.
                Stage::Running if late_by < step.tick => {
                    self.leader.agenda.set_alarm(number, step.now + step.tick / 2, false)
                }
                // An alarm that rings much later says that the whole node stood still.
                Stage::Running if late_by < step.tick * 5 / 2 && self.runs_alone(number) => {
                    self.miss(number, Reason::HandlerFailed("it was still running at the deadline".into()))
                }
                _ => {
                    if exact {
                        self.press();
                    }
                    self.expire(number);
                }
            }
        }
    }

    pub(super) fn miss(&mut self, number: u64, reason: Reason) {
        self.end(number, Status::missed(reason));
    }

    /// Ends a message without a turn.
    pub(super) fn end(&mut self, number: u64, status: Status) {
        if let Some((first, _)) = self.leader.agenda.get(number).and_then(Item::message) {
            self.record(Op::Decide { first, count: 1, status });
        }
    }

    /// For a message that has joined the schedule.
    pub(super) fn on_scheduled(&mut self, id: MessageId, inbound: &Inbound, arrival: u64) {
        if inbound.message.group.is_some() {
            self.join_group(id, inbound, arrival, arrival < self.leader.first_arrival);
        } else {
            self.leader.participant.stir(inbound.message.target);
            self.host.counters.waitlisted += u64::from(inbound.waitlisted);
        }
        if self.leader.rules.is_perishable(inbound.message.kind)
            && let Some(previous) = self.leader.agenda.get(arrival).and_then(|item| item.previous)
        {
            self.expire_promptly(previous);
        }
        if inbound.priority == Priority::Safety {
            self.on_safety_admitted(inbound.message.target, arrival);
        }
        let peak = &mut self.host.counters.peak_backlog;
        *peak = self.leader.agenda.messages().max(*peak);
    }

    fn on_decided(&mut self, id: MessageId, arrival: u64, status: &Status) {
        let Some(item) = self.leader.agenda.remove(arrival) else { return };
        let Some((_, inbound)) = item.message() else { return };
        let (message, delivered) = (&inbound.message, matches!(status, Status::Delivered { .. }));
        let counts = match status {
            Status::Delivered { .. } => &mut self.host.counters.delivered,
            Status::Refused(_) => &mut self.host.counters.refused,
            _ => &mut self.host.counters.missed,
        };
        counts[inbound.priority as usize] += 1;
        if !delivered {
            let sent = Some((id.stream.party.address(message.sender), message));
            self.with_log(|it, log, host| {
                it.recorder.handle_failed(log, host, (inbound.priority, 1), sent, status)
            });
        }
        if !delivered || item.part == Part::Latch {
            self.note_decided(arrival, &item, status);
        }
        if let Some(due) = item.next.and_then(|next| Some(self.leader.agenda.get(next)?.due)) {
            // It may have come during this one's turn, with nothing to start then.
            self.start_unless_lazy(due);
        }
        self.report(id.stream, id.seq..id.seq + 1, self.outcome_needed(message.expires()));
        if item.part == Part::Latch {
            self.on_safety_decided(item.slot, arrival);
        }
        if message.group.is_some() {
            self.leave_group(id, message, arrival, status);
        }
        self.conclude(arrival, &item, delivered);
    }
}
