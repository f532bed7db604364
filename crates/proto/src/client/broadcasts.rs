//! Makes sure that a broadcast skips no member which a change of the layout has added to its set.
//!
//! # Why it is safe
//!
//! No added member runs before every shard has committed that change's fence, and it is stopped when it begins to. Each
//! receipt names the latest fence that its shard has logged. So one committed outcome, from any shard that has no fence
//! beyond the client's step when it sent, shows that each member which the client lacked is stopped after that send.
//!
//! Otherwise the client is *stale*. It holds the outcomes back until it has the newer layout, sends to those that it
//! skipped on the terms and with the time of the first send, and reports them first. If the layout does not come in time,
//! it reports a failure for [the other members](ActorId::OTHER_MEMBERS). A stop still follows then, and can only trip.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rustc_hash::FxHashMap;

use super::ClientEvent;
use crate::{
    ActorId, Address, Blob, Cluster, Instant, Kind, Letter, Moment, Outcome, Priority, Reason, Report, SetId,
    Span, Terms, Ticket, name_hash,
    sets::{self, Listing},
    timeouts::TRIP_AGE_MAX,
};

/// Word of checks that the program has not taken is dropped beyond this.
const CHECKED_MAX: usize = 1 << 16;
/// Of a stop that follows when the program has been told of the failure already.
const UNREPORTED: Ticket = Ticket::RUNTIME;

/// What a broadcast was, and under which layout it was sent.
#[derive(Debug)]
pub(super) struct Broadcast {
    pub set: SetId,
    pub kind: Kind,
    pub payload: Blob,
    pub terms: Terms,
    pub sender: u32,
    pub called: Instant,
    pub cluster: Arc<Cluster>,
    /// The client's key allows it for whoever is in the set.
    pub is_granted: bool,
}

/// A letter for a member that a broadcast has skipped.
pub(super) struct FollowUp {
    pub ticket: Ticket,
    pub sender: u32,
    pub called: Instant,
    pub letter: Letter,
    pub terms: Terms,
}

#[derive(Debug, PartialEq)]
enum Check {
    Unanswered,
    /// A shard has logged the fence of this step.
    Stale(u32),
    /// Likewise, and the program has been told of the failure.
    Failed(u32),
    /// These skipped members have no outcome yet.
    Widened(Vec<ActorId>),
    Passed,
}

#[derive(Debug)]
struct Open {
    sent: Broadcast,
    check: Check,
    unsettled: usize,
    /// Each with when it was made.
    held: Vec<(Moment, Report)>,
}

#[derive(Debug, Default)]
pub(super) struct Broadcasts {
    /// The client's present layout.
    pub cluster: Arc<Cluster>,
    open: BTreeMap<Ticket, Open>,
    /// Those that may yet get follow-ups, oldest first.
    unchecked: Vec<Ticket>,
    /// Some of those are stale.
    has_stale: bool,
    /// Each sender's latest send to each actor, since the oldest of those. No follow-up may run after it.
    latest: FxHashMap<(u32, ActorId), Ticket>,
    /// Broadcasts whose recipients are now all known, and how many more they have than at first.
    pub checked: VecDeque<(Ticket, usize)>,
}

impl Broadcasts {
    pub(super) fn add(&mut self, ticket: Ticket, sent: Broadcast, recipients: usize) {
        self.open
            .insert(ticket, Open { sent, check: Check::Unanswered, unsettled: recipients, held: Vec::new() });
        self.unchecked.push(ticket);
    }

    #[inline]
    pub(super) fn note_letter(&mut self, ticket: Ticket, sender: u32, to: Address) {
        if let (true, Address::Actor(actor)) =
            (self.unchecked.first().is_some_and(|&first| first < ticket), to)
        {
            let latest = self.latest.entry((sender, actor)).or_default();
            *latest = ticket.max(*latest);
        }
    }

    /// A recipient that a change of the layout has just taken out of the set is no failure.
    #[inline]
    pub(super) fn excuse_lost_member(&self, report: &mut Report) {
        if matches!(report.outcome, Outcome::Refused(_) | Outcome::Missed(_))
            && let Some(open) = self.open.get(&report.ticket)
        {
            open.sent.excuse_lost_member(&self.cluster, report);
        }
    }

    /// Passes a report on to the program, unless it must wait. One from a receipt comes with that shard's `fence`.
    #[inline]
    pub(super) fn report(
        &mut self,
        now: Moment,
        report: Report,
        fence: Option<u32>,
        queue: &mut VecDeque<ClientEvent>,
    ) {
        if self.open.contains_key(&report.ticket) {
            self.report_recipient(now, report, fence, queue);
        } else if report.ticket != UNREPORTED {
            queue.push_back(ClientEvent::Report(report));
        }
    }

    fn report_recipient(
        &mut self,
        now: Moment,
        mut report: Report,
        fence: Option<u32>,
        queue: &mut VecDeque<ClientEvent>,
    ) {
        let ticket = report.ticket;
        let (Some(open), Address::Actor(actor)) = (self.open.get_mut(&ticket), report.to) else { return };
        if actor.slot == ActorId::OTHER_MEMBERS.slot {
            report.to = Address::Actor(ActorId::OTHER_MEMBERS);
        }
        open.unsettled -= usize::from(report.outcome.is_final());
        let is_answer =
            open.check == Check::Unanswered && !matches!(report.outcome, Outcome::Unconfirmed { .. });
        let answer = fence.filter(|_| is_answer);
        if let Some(fence) = answer {
            open.check = if fence > open.sent.cluster.step { Check::Stale(fence) } else { Check::Passed };
            self.has_stale |= open.check != Check::Passed;
        }
        match &mut open.check {
            _ if report.outcome == Outcome::Accepted => queue.push_back(ClientEvent::Report(report)),
            Check::Widened(awaited) if let Ok(at) = awaited.binary_search(&actor) => {
                awaited.remove(at);
                queue.push_back(ClientEvent::Report(report));
                open.release_if_whole(now, queue);
            }
            Check::Stale(_) | Check::Widened(_) => open.held.push((now, report)),
            Check::Unanswered | Check::Failed(_) | Check::Passed => {
                queue.push_back(ClientEvent::Report(report))
            }
        }
        let (has_passed, is_over) = (answer.is_some() && open.check == Check::Passed, open.is_over());
        if has_passed {
            note_checked(&mut self.checked, ticket, 0);
        }
        if is_over {
            self.open.remove(&ticket);
        }
        if has_passed || is_over {
            self.end_check(ticket);
        }
    }

    fn end_check(&mut self, ticket: Ticket) {
        if let Ok(at) = self.unchecked.binary_search(&ticket) {
            self.unchecked.remove(at);
        }
        if self.unchecked.is_empty() {
            self.latest.clear();
        }
    }

    /// When a stale broadcast is next due to fail, or to be given up.
    #[inline]
    pub(super) fn next_wake(&self) -> Instant {
        let stale = self.unchecked.iter().take_while(|_| self.has_stale);
        stale.filter_map(|ticket| self.open[ticket].waits_until()).fold(Instant::NEVER, Instant::min)
    }

    /// Ends the wait of the stale broadcasts for which the layout has come, or cannot come in time.
    pub(super) fn advance(
        &mut self,
        now: Instant,
        moment: Moment,
        queue: &mut VecDeque<ClientEvent>,
    ) -> Vec<FollowUp> {
        let mut follow_ups = Vec::new();
        if !std::mem::take(&mut self.has_stale) {
            return follow_ups;
        }
        let cluster = &self.cluster.clone();
        for ticket in self.unchecked.clone() {
            let open = self.open.get_mut(&ticket).expect("an unchecked broadcast is open");
            let (Check::Stale(fence) | Check::Failed(fence)) = open.check else { continue };
            let (has_layout, has_failed) = (cluster.step >= fence, open.check == Check::Failed(fence));
            let is_late = open.waits_until().is_some_and(|until| until <= now);
            let skipped = if has_layout { open.sent.skipped(cluster) } else { Vec::new() };
            if !has_failed || open.sent.terms.priority == Priority::Safety {
                let (sent, latest) = (&open.sent, &self.latest);
                let is_overtaken = |to| latest.get(&(sent.sender, to)).is_some_and(|&later| later > ticket);
                let ticket = if has_failed { UNREPORTED } else { ticket };
                follow_ups
                    .extend(skipped.iter().map(|&to| sent.follow_up(cluster, ticket, to, is_overtaken(to))));
            }
            if has_failed && (has_layout || is_late) {
                open.check = Check::Passed;
            } else if has_layout {
                note_checked(&mut self.checked, ticket, skipped.len());
                open.held.iter_mut().for_each(|(_, report)| open.sent.excuse_lost_member(cluster, report));
                (open.unsettled, open.check) = (open.unsettled + skipped.len(), Check::Widened(skipped));
                open.release_if_whole(moment, queue);
            } else {
                if is_late {
                    note_checked(&mut self.checked, ticket, 1);
                    queue.push_back(ClientEvent::Report(open.sent.failure(ticket)));
                    open.check = Check::Failed(fence);
                    open.release(moment, queue);
                }
                self.has_stale = true;
                continue;
            }
            if open.is_over() {
                self.open.remove(&ticket);
            }
            self.end_check(ticket);
        }
        follow_ups
    }

    /// The last word on the outcomes that are held back, for a client that ends.
    pub(super) fn abandon(&mut self) -> impl Iterator<Item = Report> {
        let held = self.open.values_mut().flat_map(|open| std::mem::take(&mut open.held));
        let settled = held.filter(|(_, report)| report.outcome.is_final());
        settled.map(|(_, report)| Report { outcome: Outcome::Unconfirmed { last: true }, ..report })
    }
}

fn note_checked(checked: &mut VecDeque<(Ticket, usize)>, ticket: Ticket, more: usize) {
    checked.push_back((ticket, more));
    checked.drain(..checked.len().saturating_sub(CHECKED_MAX));
}

impl Open {
    fn is_over(&self) -> bool {
        self.unsettled == 0 && matches!(self.check, Check::Unanswered | Check::Passed)
    }

    /// For the layout.
    fn waits_until(&self) -> Option<Instant> {
        let Broadcast { called, terms, ref cluster, .. } = self.sent;
        match self.check {
            Check::Stale(_) => Some(
                called + (terms.deadline - terms.backdate.max(Span::ZERO)) + cluster.settings.give_up_after(),
            ),
            Check::Failed(_) => Some(called + TRIP_AGE_MAX),
            _ => None,
        }
    }

    fn release_if_whole(&mut self, now: Moment, queue: &mut VecDeque<ClientEvent>) {
        if self.check == Check::Widened(Vec::new()) {
            self.check = Check::Passed;
            self.release(now, queue);
        }
    }

    fn release(&mut self, now: Moment, queue: &mut VecDeque<ClientEvent>) {
        for (made, mut report) in std::mem::take(&mut self.held) {
            if let Outcome::Delivered(age) = &mut report.outcome {
                *age = now.since(made.before(*age));
            }
            queue.push_back(ClientEvent::Report(report));
        }
    }
}

impl Broadcast {
    fn skipped(&self, cluster: &Cluster) -> Vec<ActorId> {
        let [then, now] =
            [&self.cluster, cluster].map(|it| listed(it, self.set).map_or(&[][..], |(_, all)| all));
        now.iter().copied().filter(|actor| then.binary_search(actor).is_err()).collect()
    }

    fn follow_up(&self, cluster: &Cluster, ticket: Ticket, to: ActorId, is_overtaken: bool) -> FollowUp {
        let Self { set, kind, ref payload, mut terms, sender, called, .. } = *self;
        let letter = match cluster.changing_sets.contains_key(&set) {
            true => sets::letter(to, Listing::Unknown, &sets::wrap(set, kind, payload)),
            false => Letter { to: Address::Actor(to), kind, payload: payload.clone() },
        };
        if is_overtaken {
            // It leaves expired, so it has no turn and can only trip.
            (terms.deadline, terms.release) = (terms.backdate.max(Span::ZERO) + Span(1), Span::ZERO);
        }
        FollowUp { ticket, sender, called, letter, terms }
    }

    fn failure(&self, ticket: Ticket) -> Report {
        Report {
            ticket,
            to: Address::Actor(ActorId::OTHER_MEMBERS),
            kind: self.kind,
            outcome: Outcome::Refused(Reason::Stale),
            payload: Some(self.payload.clone()),
            held: Span::ZERO,
        }
    }

    /// A failure may only show that the actor's shard is at another step of a change, at which it is no member.
    fn excuse_lost_member(&self, cluster: &Cluster, report: &mut Report) {
        let (Outcome::Refused(why) | Outcome::Missed(why), Address::Actor(actor)) =
            (&report.outcome, report.to)
        else {
            return;
        };
        let has_left =
            || listed(cluster, self.set).is_some_and(|(_, all)| all.binary_search(&actor).is_err());
        if (matches!(why, Reason::Retired | Reason::NoSuchTarget)
            || self.is_granted && *why == Reason::Forbidden)
            && (self.cluster.is_moving(self.set, actor) || has_left())
        {
            report.outcome = Outcome::Refused(Reason::NotAMember);
        }
    }
}

/// A set's name, with its members or all who may join it. Those are sorted.
pub(super) fn listed(cluster: &Cluster, set: SetId) -> Option<(&String, &[ActorId])> {
    let changing = cluster.changing_sets.get(&set).map(|spec| (&spec.name, &spec.candidates));
    let (name, actors) =
        changing.or_else(|| cluster.sets.iter().find(|(name, _)| name_hash(name) == set.0))?;
    Some((name, actors))
}
