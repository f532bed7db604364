//! What a workload was owed beyond its promises: room that was there, and its priority's place.

use tidegate_check::{Event, MILLISECOND, Nanos, Outcome, Packed, Why};

use super::{Flow, Load};
use crate::report::Report;

/// A flow's window must be this many times the longest turn, and as many milliseconds, to be sure of its place.
const TURNS_IN_WINDOW_MIN: i64 = 10;
const WINDOW_MS_MIN: i64 = 10;
/// About what the simulated log takes over a microsecond, if it has to log it in pieces.
const BYTES_PER_US: i64 = 16;
/// Up to this size, a message is owed its place whatever it takes to log.
const SMALL_BYTES_MAX: i64 = 2_000;
/// About how long a group holds its actors beyond its turns, and a sequence for each member.
const HOLD_US: i64 = 5_000;
const HAND_ON_US: i64 = 2_000;
/// A verdict can come this long after its group's deadline.
const VERDICT_WAIT_MS: i64 = 30;
/// With no longer turn, a shard with one planning worker uses only that.
const SHORT_US_MAX: i64 = 1_900;
/// Refusals that are reported this close together keep lower priorities out throughout.
const REFUSALS_GAP_MAX: Nanos = 50 * MILLISECOND;

impl Flow {
    /// For how long one operation keeps an actor from all else.
    fn holds_us(&self) -> i64 {
        let turn = self.work_us + if self.bytes > SMALL_BYTES_MAX { self.bytes / BYTES_PER_US } else { 0 };
        match self.group {
            None => turn,
            Some(("group", members)) => turn * members + HOLD_US,
            Some((_, members)) => (turn + HAND_ON_US) * members + HOLD_US,
        }
    }

    /// Of one worker. A group counts as if it held the whole shard.
    fn thousandths(&self) -> i64 {
        self.rate * self.holds_us() / 1000
    }
}

impl Load {
    /// A sender's timer does the work of all its flows each time, and sends from the shard under load count too.
    fn timer_us(&self) -> i64 {
        let own = self.flows.iter().filter(|it| it.from == self.to);
        own.map(|it| it.timer_us + it.burst * it.bytes / BYTES_PER_US).max().unwrap_or(0)
    }

    /// Whether it, all that is as urgent and all timers would take under half of a worker, and come singly.
    fn has_its_place(&self, flow: &Flow) -> bool {
        let as_urgent = || self.flows.iter().filter(|other| other.priority <= flow.priority);
        let longest_us = self.flows.iter().map(Flow::holds_us).fold(self.timer_us(), i64::max);
        let has_room = |it: &Flow| it.window_ms >= WINDOW_MS_MIN.max(longest_us * TURNS_IN_WINDOW_MIN / 1000);
        // Send order keeps a message behind its sender's earlier ones. Each of a client's flows is a sender.
        let holds_up = |other: &Flow, it: &Flow| {
            other.from == it.from
                && it.from != "client"
                && (other.priority > it.priority
                    || (std::ptr::eq(it, flow) && other.release_ms > it.release_ms)
                    || other.bytes > it.bytes.max(SMALL_BYTES_MAX))
        };
        let is_steady =
            |it: &Flow| it.burst == 1 && !it.is_sudden && !self.flows.iter().any(|other| holds_up(other, it));
        let timers =
            self.flows.iter().filter(|it| it.from == self.to).map(|it| it.rate * self.timer_us() / 1000);
        as_urgent().map(Flow::thousandths).chain(timers).sum::<i64>() < 500
            && as_urgent().all(|it| is_steady(it) && has_room(it))
    }

    /// The manual has a message best-effort if it is due before the verdict on its sender's earlier group must be in.
    fn follows_own_group(&self, flow: &Flow) -> bool {
        let deadline_ms = |it: &Flow| it.release_ms + it.window_ms;
        let is_ahead = |other: &Flow| {
            other.group.is_some()
                && other.from == flow.from
                && deadline_ms(flow) < deadline_ms(other) + VERDICT_WAIT_MS
        };
        flow.group.is_none() && flow.from != "client" && self.flows.iter().any(is_ahead)
    }

    fn turns_behind_groups(&self, records: &[Packed]) -> u64 {
        let is_behind = |event| match event {
            Event::Delivery { message, .. } => {
                self.flows.get(message.traffic()).is_some_and(|it| self.follows_own_group(it))
            }
            _ => false,
        };
        records.iter().filter_map(Packed::unpack).filter(|record| is_behind(record.event)).count() as u64
    }

    pub(in super::super) fn problems(
        &self,
        report: &Report,
        records: &[Packed],
        best_effort: u64,
    ) -> Vec<String> {
        let mut problems = Vec::new();
        let figures = |name: &str| report.verdict.traffic.get(name).filter(|it| it.on_time < it.valid);
        for (at, _) in self.flows.iter().enumerate().filter(|(_, flow)| self.has_its_place(flow)) {
            if let Some(it) =
                figures(&format!("flow-{at}")).filter(|it| it.valid - it.on_time > it.valid.div_ceil(100))
            {
                let (on_time, valid, reasons) = (it.on_time, it.valid, &it.reasons);
                problems.push(format!(
                    "needless refusals: flow-{at} had {on_time} of {valid} on time; {reasons:?}"
                ));
            }
        }
        if let Some(it) = figures("stop") {
            problems.push(format!("stops: {} of {} were on time; {:?}", it.on_time, it.valid, it.reasons));
        }
        let offered = report.verdict.offered_messages;
        let allowed = offered.div_ceil(100) + self.turns_behind_groups(records);
        if self.flows.iter().all(|flow| self.has_its_place(flow)) && best_effort > allowed {
            problems.push(format!(
                "best-effort: {best_effort} messages, beside {offered} offered after the warm-up"
            ));
        }
        problems.extend(self.inversion(records));
        problems
    }

    /// A message that was sent, accepted and run while a higher priority was being refused as overloaded. It is looked
    /// for only where all have the same worker, and no refusal can have been for another resource.
    fn inversion(&self, records: &[Packed]) -> Option<String> {
        let is_plain =
            |it: &Flow| it.group.is_none() && it.work_us <= SHORT_US_MAX && it.bytes <= SMALL_BYTES_MAX;
        if self.workers > 1 || self.timer_us() > SHORT_US_MAX || !self.flows.iter().all(is_plain) {
            return None;
        }
        let (mut refusals, mut turns) = (<[Vec<Nanos>; 3]>::default(), Vec::new());
        for record in records.iter().filter_map(Packed::unpack) {
            match record.event {
                Event::Report { message, outcome: Outcome::Refused(Why::Overloaded), .. }
                    if message.traffic() < self.flows.len() =>
                {
                    refusals
                        .iter_mut()
                        .skip(self.flows.get(message.traffic())?.priority + 1)
                        .for_each(|it| it.push(record.at));
                }
                Event::Delivery { message, stamp, .. } if message.traffic() < self.flows.len() => {
                    turns.push((
                        message.traffic(),
                        record.at - Nanos::from((record.at as u32).wrapping_sub(stamp)),
                        record.at,
                    ));
                }
                _ => {}
            }
        }
        // By priority, the spans in which it was to be kept out.
        let shut = refusals.map(|mut times| {
            times.sort_unstable();
            times
                .chunk_by(|a, b| b - a <= REFUSALS_GAP_MAX)
                .map(|run| run[0]..run[run.len() - 1])
                .collect::<Vec<_>>()
        });
        let is_inverted = |&&(flow, sent, ran): &&(usize, Nanos, Nanos)| {
            shut[self.flows[flow].priority].iter().any(|span| span.contains(&sent) && span.contains(&ran))
        };
        let (flow, sent, _) = turns.iter().find(is_inverted)?;
        let (count, sent) = (turns.iter().filter(is_inverted).count(), *sent as f64 / 1e9);
        Some(format!(
            "priority inversion ({count}): flow-{flow} was accepted at {sent:.3} s, while a higher priority was refused"
        ))
    }
}
