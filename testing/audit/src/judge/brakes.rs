//! A stop ends at the brake: what gateways were told, against the safety turns that counted.

use super::gateways::{Heard, Rank, Tenure, rank};
use super::history::{Delivery, History, Life, Message, Origin, delivery};
use super::{Check, Verdict};
use crate::clock::{MS, SECOND};
use crate::order::{DEFAULT_STOP, Party, Shape, Verb};
use crate::record::Sign;
use crate::site::has_trip;
use std::collections::{HashMap, HashSet};

const OLDEST_TRIP: i64 = 10 * SECOND;
/// Allowed for the clocks' doubt about a trip's age.
const DOUBT: i64 = 500 * MS;

/// A winch and its hoist.
struct Machine<'a> {
    history: &'a History<'a>,
    winch: Party,
    hoist: Party,
    has_trip: bool,
    life: &'a Life<'a>,
    tenures: Vec<&'a Tenure>,
    /// The stops that were sent to it.
    halts: Vec<&'a Message>,
    /// The turns of stops, wherever they came from.
    stops: Vec<Delivery>,
}

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let mut halts: HashMap<Party, Vec<&Message>> = HashMap::new();
    for halt in history.messages.iter().filter(|message| message.order.verb == Verb::Halt) {
        halts.entry(halt.to).or_default().push(halt);
    }
    for (&winch, life) in &history.lives {
        let Party::Winch(number) = winch else { continue };
        let hoist = Party::Hoist(number);
        let turns = life.safety_turns.iter().filter_map(|run| delivery(run));
        let machine = Machine {
            history,
            winch,
            hoist,
            has_trip: has_trip(number),
            life,
            tenures: history.tenures.iter().filter(|tenure| tenure.hoist == hoist).collect(),
            halts: halts.remove(&winch).unwrap_or_default(),
            stops: turns.filter(|turn| turn.order.verb == Verb::Halt).collect(),
        };
        for tenure in &machine.tenures {
            verdict.count("attachments", 1);
            machine.sequence(tenure, verdict);
            machine.brakes(tenure, verdict);
            machine.trips(tenure, verdict);
            machine.succession(tenure, verdict);
        }
        machine.resumes(verdict);
        machine.receipts(verdict);
        let defaults = machine.stops.iter().filter(|stop| stop.order.id == DEFAULT_STOP);
        verdict.count("default stops that counted", defaults.count() as u64);
    }
}

/// A safety turn's number.
fn serial(turn: &Delivery) -> u32 {
    turn.latch + 1
}

impl Machine<'_> {
    fn command(&self, heard: &Heard) -> Option<Rank> {
        let Sign::Command { order, .. } = heard.sign else { return None };
        rank(self.history, order, self.hoist)
    }

    /// The latest safety turn that this signal shows to have counted.
    fn latest(&self, heard: &Heard) -> Option<u32> {
        match heard.sign {
            Sign::GoSafe { stands_for, .. } => rank(self.history, stands_for?, self.hoist),
            _ => self.command(heard),
        }
        .map(|rank| rank.seen)
    }

    /// The rank of a command that no open trip lets by: any but a stop's.
    fn motion(&self, heard: &Heard) -> Option<Rank> {
        let is_stop = matches!(heard.sign, Sign::Command { order, .. } if order.verb == Verb::Halt);
        self.command(heard).filter(|_| !is_stop)
    }

    /// An attachment begins with "go safe", and no command follows one from a later turn.
    fn sequence(&self, tenure: &Tenure, verdict: &mut Verdict) {
        let mut signals = tenure.heard.iter().enumerate().skip(1);
        if let Some((index, first)) = signals.find(|(_, heard)| !matches!(heard.sign, Sign::Trip { .. })) {
            let safe = matches!(first.sign, Sign::GoSafe { .. } | Sign::Leaving | Sign::Detached);
            verdict.check(Check::UnsafeStart, safe, || tenure.around(index));
        }
        let mut seen = 0;
        for (index, heard) in tenure.heard.iter().enumerate() {
            if let Some(rank) = self.command(heard) {
                verdict.check(Check::AfterStop, rank.seen >= seen, || tenure.around(index));
                seen = seen.max(if rank.safety { rank.seen } else { 0 });
            } else if let Sign::GoSafe { stands_for: Some(order), .. } = heard.sign {
                verdict.count("calls to go safe that stood for a command", 1);
                let rank = rank(self.history, order, self.hoist).filter(|rank| rank.safety);
                verdict.check(Check::Phantom, rank.is_some(), || tenure.around(index));
                seen = seen.max(rank.map_or(0, |rank| rank.seen));
            }
        }
    }

    /// Between a command from before a safety turn and one from after it, or the end, the gateway is handed that
    /// turn's command or told to go safe.
    fn brakes(&self, tenure: &Tenure, verdict: &mut Verdict) {
        let ranks: Vec<Option<Rank>> = tenure.heard.iter().map(|heard| self.command(heard)).collect();
        for run in &self.life.safety_turns {
            let Some(turn) = delivery(run) else { continue };
            let commands = run.sends.iter().any(|(_, sent)| sent.members[0].0 == self.hoist);
            if !(commands || self.has_trip && turn.order.verb == Verb::Halt) {
                continue;
            }
            let Some(from) =
                ranks.iter().rposition(|rank| rank.is_some_and(|rank| rank.seen < serial(&turn)))
            else {
                continue;
            };
            let next = (from + 1..ranks.len()).find(|&index| ranks[index].is_some());
            if next.is_none() && !(tenure.outlasted(self.history, turn.end) && self.is_closed(&turn)) {
                verdict.count("safety commands not judged, since their gateway ended too soon after", 1);
                continue;
            }
            let handed =
                next.and_then(|next| ranks[next]).is_some_and(|r| r.safety && r.seen == serial(&turn));
            let told = tenure.heard[from..next.unwrap_or(ranks.len())].iter().any(|heard| {
                matches!(heard.sign, Sign::GoSafe { .. }) && !self.history.clocks.before(heard.at, turn.start)
            });
            verdict
                .check(Check::LostBrake, handed || told, || format!("{run:?}, but {}", tenure.around(from)));
        }
    }

    fn is_closed(&self, turn: &Delivery) -> bool {
        self.history.is_closed_after(self.winch, turn.end)
    }

    /// The stops that a trip can have been. Clients' tickets are not unique, so there may be several.
    fn sources(&self, heard: &Heard) -> Vec<&Message> {
        let Sign::Trip { actor, ticket, .. } = heard.sign else { return Vec::new() };
        let is_source = |halt: &&Message| {
            let sender = match halt.origin {
                Origin::Actor { actor, .. } => Some(actor),
                Origin::Client { .. } => None,
            };
            sender == actor
                && halt.ticket.is_none_or(|own| own == ticket)
                && halt.shape != Shape::Timer
                && !halt.forbidden
                && !self.history.clocks.before(heard.at, halt.sent.0)
        };
        self.halts.iter().copied().filter(is_source).collect()
    }

    fn trips(&self, tenure: &Tenure, verdict: &mut Verdict) {
        let (clocks, mut known) = (&self.history.clocks, HashSet::new());
        for (index, heard) in tenure.heard.iter().enumerate() {
            let Sign::Trip { sender, ticket, age, .. } = heard.sign else { continue };
            let sources = self.sources(heard);
            let story = || format!("{}, of {sources:?}", tenure.around(index));
            let sent = !sources.is_empty() || !verdict.unknown.is_empty();
            verdict.check(Check::FalseTrip, self.has_trip && sent && known.insert((sender, ticket)), story);
            if sources.is_empty() {
                continue;
            }
            let stalled = self.history.sessions[&tenure.process].stalled(heard.since, heard.at);
            // A trip of unknown age counts as fresh.
            let is_fresh = |halt: &&Message| {
                age.is_none_or(|age| {
                    !clocks.before(halt.sent.1 + age.min(OLDEST_TRIP + DOUBT) + stalled, heard.since)
                })
            };
            verdict.check(Check::StaleTrip, sources.iter().any(is_fresh), story);
            let never_ran = sources.iter().all(|halt| halt.deliveries.is_empty());
            verdict.count("trips whose own stop never ran", never_ran.into());

            // A trip opens as it arrives, which a gateway cannot see. So a default stop can have run before the
            // hand-over, but the gateway cannot have heard of that.
            let heard_of = tenure.heard[..index].iter().filter_map(|heard| self.latest(heard)).max();
            let closes = |stop: &&Delivery| match stop.order.id {
                DEFAULT_STOP => {
                    Some(serial(stop)) > heard_of
                        && sources.iter().any(|halt| !clocks.before(stop.end, halt.sent.0))
                }
                id => sources.iter().any(|halt| halt.order.id == id),
            };
            let closed_at = self.stops.iter().find(closes).map(serial);
            let story = || format!("closed by safety turn {closed_at:?}: {}", story());
            if let Some(rank) = tenure.heard[index..].iter().find_map(|heard| self.motion(heard)) {
                let closed = closed_at.is_some_and(|serial| serial <= rank.seen);
                verdict.check(Check::OpenTrip, closed, || format!("{rank:?} passed; {}", story()));
            }
            if tenure.outlasted(self.history, heard.at)
                && self.history.is_closed_after(self.winch, heard.at + SECOND)
            {
                verdict.check(Check::UnlatchedTrip, closed_at.is_some(), story);
            }
        }
    }

    /// After a gateway that crashed, was replaced or left with a trip open, nothing moves without a default stop.
    fn succession(&self, old: &Tenure, verdict: &mut Verdict) {
        let left_clean = matches!(old.last().sign, Sign::Leaving) && {
            let before = old.heard.iter().rev().nth(1);
            !before.is_some_and(|heard| matches!(heard.sign, Sign::Trip { .. }))
        };
        // Only a command shows that it had become the gateway.
        let last = old.heard.iter().rev().find_map(|heard| Some((heard.at, self.command(heard)?)));
        let Some((at, last)) = last.filter(|_| self.has_trip && !left_clean) else { return };
        for new in self.tenures.iter().filter(|new| self.history.clocks.before(at, new.asked())) {
            let mut signals = new.heard.iter().enumerate();
            let Some((index, rank)) = signals.find_map(|(index, heard)| Some((index, self.motion(heard)?)))
            else {
                continue;
            };
            let mut defaults = self.stops.iter().filter(|stop| stop.order.id == DEFAULT_STOP);
            let stopped = defaults.any(|stop| (last.seen + 1..=rank.seen).contains(&serial(stop)));
            let story = || format!("{}; then {}", old.around(old.heard.len() - 1), new.around(index));
            verdict.check(Check::TrustedSuccessor, stopped, story);
        }
    }

    fn resumes(&self, verdict: &mut Verdict) {
        let turns = self.life.safety_turns.iter().filter_map(|run| delivery(run));
        for resume in turns.filter(|turn| self.has_trip && turn.order.verb == Verb::Resume) {
            let stop = self.stops[..self.stops.partition_point(|stop| stop.latch < resume.latch)].last();
            if let Some((stop, sent)) = stop.zip(self.history.message(resume.order.id, self.winch)) {
                let crossed = self.history.clocks.before(sent.sent.1, stop.end);
                verdict.check(Check::CrossedResume, !crossed, || format!("{sent:?} undid {stop:?}"));
            }
        }
    }

    /// A sender is told that a machine has braked only when its gateway has been handed that stop.
    fn receipts(&self, verdict: &mut Verdict) {
        let clocks = &self.history.clocks;
        for halt in &self.halts {
            let Some(at) = halt.braked else { continue };
            let turn = halt.deliveries.first();
            let is_brake = |heard: &Heard| match heard.sign {
                Sign::Trip { .. } => {
                    self.sources(heard).iter().any(|source| source.order.id == halt.order.id)
                }
                // The stop's command can overtake its trip.
                Sign::GoSafe { .. } => turn.is_some_and(|turn| !clocks.before(heard.at, turn.start)),
                _ => turn.zip(self.command(heard)).is_some_and(|(turn, rank)| rank.seen == serial(turn)),
            };
            let may_have_heard = |tenure: &&Tenure| {
                let from = tenure.heard.partition_point(|heard| clocks.before(heard.at, halt.sent.0));
                let mut signals =
                    tenure.heard[from..].iter().take_while(|heard| !clocks.before(at, heard.since));
                // A gateway that is killed may have been handed it, and not have written that down.
                let session = &self.history.sessions[&tenure.process];
                let killed = !session.ended
                    && from == tenure.heard.len()
                    && !matches!(tenure.last().sign, Sign::Leaving | Sign::Detached)
                    && !clocks.before(session.last_sign + SECOND, halt.sent.0);
                killed || signals.any(is_brake)
            };
            let braked = self.has_trip && self.tenures.iter().any(may_have_heard);
            verdict.check(Check::FalseBraked, braked, || format!("{halt:?}"));
        }
    }
}
