//! Sends a shard's safety commands to their gateways, from whichever replica can.
//!
//! The leader sends each as it commits. A replica that has synced one and hears of no commit vouches for it, as it
//! does to the stop's sender. So whenever a sender can be told `Delivered`, the gateway can be handed the command,
//! with no takeover in between. A replica that is left with no leader may know neither the time nor of the commit, and
//! its voucher may be the only one. It tells the gateway to go safe, which needs neither.

use rustc_hash::FxHashMap;

use super::{
    Addressed, CommandId, CommandWord, Commands, Line, Shift, ToGateway,
    answers::{Answers, SLOWLY, Sent, Silence, WAIT_IN_A_CROWD},
    relay::Relay,
};
use crate::{
    Instant, Lane, Moment, ShardId, Span, Term, Timeline, UpperTime,
    net::{Net, frame::Stamp},
    rules::Rules,
    state::{Issued, State, Told, Window},
    stream::Party,
    timeouts::{COMMAND_GRACE, LATE_STOPS_AT_ONCE},
};

/// How long a replica that has synced a command gives the commit, beyond a round trip.
const COMMIT_PATIENCE: Span = Span::micros(1500);
/// A gateway's link is used alone only if it has been heard this lately.
const HEARD_WITHIN: Span = Span::millis(1500);
/// A command that the gateway has but its program has not taken is asked about this often.
const ASK_EVERY: Span = Span::millis(10);
const GO_SAFE_REPEAT: Span = Span::millis(20);
/// Expired commands that are sent one by one. Earlier ones merge, but for a batch of those that close trips.
const EXPIRED_MAX: u64 = 4;
const WORD_BYTES_MAX: usize = 24 << 10;
/// The copy on another lane is kept to about one datagram, so that it passes a link that loses many.
const OTHER_LANE_BYTES_MAX: usize = 1 << 10;

/// What a replica knows of its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct KnownLog {
    /// The last entry that its state reflects.
    pub applied: u64,
    pub committed: u64,
    pub vouched: Option<(Term, u64)>,
    pub leads: bool,
}

pub(crate) struct View<'a> {
    pub shard: ShardId,
    pub state: &'a State,
    pub rules: &'a Rules,
    pub timeline: Option<Timeline>,
    pub standing: KnownLog,
    /// To the nearer of the other replicas.
    pub round_trip: Span,
    pub leader_heard: Instant,
    pub answers: &'a Answers,
    pub relay: &'a Relay,
}

#[derive(Debug)]
struct Delivery {
    /// The gateway has told this replica that it has the commands up to here.
    heard: u64,
    /// That, or what the log says for now. Its entry may yet be overruled.
    received: u64,
    /// The numbers below these have been sent as committed, and seen synced.
    sent: u64,
    synced: u64,
    /// The last word had room only for the commands up to this one.
    cut_after: Option<u64>,
    due: Instant,
    tries: u32,
    /// When the last command first left as committed, if its answer is read at once.
    sent_at: Option<Instant>,
    /// The same if it is a trip's, and went on a wire.
    tripped_at: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct CommandSender {
    deliveries: FxHashMap<Line, Delivery>,
    seen: KnownLog,
    /// Every open command was committed then, so a later sync or commit changes nothing.
    were_committed: bool,
    silence: Silence,
    wake: Option<Instant>,
    /// When a follower next looks for commands that it cannot send.
    warn_at: Option<Instant>,
}

impl CommandSender {
    pub(crate) fn next_wake(&self) -> Instant {
        self.wake.unwrap_or(Instant::NEVER)
    }

    /// Only for the attached gateway's own word.
    pub(crate) fn handle_received(&mut self, now: Instant, answers: &mut Answers, line: Line, number: u64) {
        let Some(delivery) = self.deliveries.get_mut(&line) else { return };
        delivery.heard = delivery.heard.max(number);
        if delivery.received < number {
            (delivery.received, delivery.tries) = (number, 0);
            self.silence.note_answer(now);
            if number + 1 == delivery.sent {
                // Only the leader asks for outcomes.
                delivery.due =
                    now + if self.seen.leads || delivery.synced > delivery.sent { ASK_EVERY } else { SLOWLY };
                delivery.sent_at.take().into_iter().for_each(|sent_at| answers.observe(now - sent_at));
            } else if delivery.cut_after.take_if(|last| *last <= number).is_some() {
                delivery.due = now;
            }
            self.wake = Some(now);
        }
    }

    /// Entries have been undone, and their numbers will be used again.
    pub(crate) fn forget_after(&mut self, state: &State) {
        self.were_committed = false;
        for (&line, delivery) in &mut self.deliveries {
            delivery.heard = delivery.heard.min(state.last_issued(line).map_or(0, |(last, _)| last));
        }
    }

    /// Drops its timers if no command is open any more.
    pub(crate) fn forget_closed(&mut self, state: &State) {
        if state.added.open_lines.is_empty() {
            self.deliveries.clear();
            (self.wake, self.warn_at) = (None, None);
        }
    }

    /// Whether [`advance`](Self::advance) may have anything to do.
    pub(crate) fn is_due(&self, now: Instant, state: &State, standing: KnownLog) -> bool {
        let has_news = match self.were_committed {
            true => (self.seen.applied, self.seen.leads) != (standing.applied, standing.leads),
            false => self.seen != standing,
        };
        (self.wake.is_some() || !state.added.open_lines.is_empty()) && (has_news || self.next_wake() <= now)
    }

    pub(crate) fn advance(&mut self, net: &mut Net, view: &View<'_>) {
        let open = &view.state.added.open_lines;
        if self.seen.leads != view.standing.leads && view.standing.leads {
            self.deliveries.values_mut().for_each(|delivery| delivery.due = Instant::LONG_AGO);
        }
        self.deliveries.retain(|line, _| open.contains_key(line));
        let is_follower = !view.standing.leads && !open.is_empty();
        let warns = self.warn_at.take_if(|at| *at <= net.now() || !is_follower).is_some() && is_follower;
        self.warn_at = is_follower.then(|| self.warn_at.unwrap_or(net.now() + SLOWLY));
        (self.seen, self.wake, self.were_committed) = (view.standing, self.warn_at, !open.is_empty());
        for (&line, &logged) in open.iter() {
            let fresh = Delivery {
                heard: 0,
                received: 0,
                sent: 0,
                synced: 0,
                cut_after: None,
                due: Instant::NEVER,
                tries: 0,
                sent_at: None,
                tripped_at: None,
            };
            let delivery = self.deliveries.entry(line).or_insert(fresh);
            delivery.received = delivery.heard.max(logged);
            self.were_committed &= delivery.advance(net, view, line, &mut self.silence);
            if warns {
                delivery.warn(net, view, line);
            }
            self.wake = Some(self.wake.unwrap_or(Instant::NEVER).min(delivery.due(
                net,
                view.answers,
                line,
                &self.silence,
            )));
        }
    }
}

impl Delivery {
    /// A stop makes its own queue, so that is added only now.
    fn due(&self, net: &Net, answers: &Answers, line: Line, silence: &Silence) -> Instant {
        let waits = self.tries.checked_sub(1).filter(|_| self.due != Instant::NEVER);
        waits.map_or(self.due, |tries| {
            silence.delay(self.due + answers.back_off(net, line.endpoint, tries), self.tripped_at)
        })
    }

    /// True if all the line's commands are committed, and it can send them.
    fn advance(&mut self, net: &mut Net, view: &View<'_>, line: Line, silence: &mut Silence) -> bool {
        let (now, standing) = (net.now(), view.standing);
        let (Some(window), Some((client, epoch)), Some(timeline)) =
            (view.state.added.commands.get(&line), view.state.attached(line.endpoint), view.timeline)
        else {
            (self.sent, self.synced, self.due) = (0, 0, Instant::NEVER);
            return false;
        };
        let committed = end_at(window, standing.committed);
        let are_committed = committed == window.end();
        let vouched = standing.vouched.filter(|&(_, index)| !are_committed && index > standing.committed);
        let synced = vouched.map_or(committed, |(_, index)| end_at(window, index));
        // An overruled entry takes its numbers with it.
        (self.sent, self.synced) = (self.sent.min(committed), self.synced.min(synced));
        let are_tripped = |numbers| {
            window
                .range(numbers)
                .all(|(_, issued)| issued.command.stop.is_some_and(|stop| stop.is_tripped(client)))
        };
        if self.sent < committed {
            let is_timed = standing.leads && !are_tripped(self.sent..committed);
            (self.sent, self.tries, self.sent_at) = (committed, 0, is_timed.then_some(now));
            // A line that has just opened still has its last command, which has long been settled.
            let is_owed = || self.received + 1 < committed || first_unsettled(window, epoch) < committed;
            self.due = if standing.leads && is_owed() { now } else { now + SLOWLY };
            self.synced = committed;
        }
        if self.synced < synced {
            self.synced = synced;
            // A trip has braked the machine already, so its command can wait for a takeover.
            if !are_tripped(committed..synced) {
                let patience = (COMMIT_PATIENCE + view.round_trip).max(view.answers.patience(line.endpoint));
                self.due = self.due.min(now + patience);
            }
        }
        if now < self.due(net, view.answers, line, silence) {
            return are_committed;
        }
        let has_braked = are_tripped(self.received + 1..synced);
        let (moment, relay_now) = (timeline.at(now), Relay::moment(net));
        let expires = window.get(synced.saturating_sub(1)).map(|it| it.command.outgoing.message.expires());
        let can_be_on_time = expires > Some(moment.upper);
        let is_awaited = standing.leads || synced > committed;
        let sent = match can_be_on_time && is_awaited {
            true if has_braked => Sent::Tripped,
            true => Sent::Untripped,
            false => Sent::Late,
        };
        let lacks = |end: u64| self.received + 1 < end;
        let is_repeat = standing.leads && self.tries > 0;
        let address = |mut commands: Commands| {
            let shift = Shift { theirs: relay_now, ours: moment };
            for command in &mut commands.commands {
                let trip = command.stop.and_then(|stop| view.relay.unanswered(line.endpoint, stop.id?));
                command.trip = trip.map(|trip| shift.trip(trip));
            }
            let (stamp, word) = (Stamp { at: now, moment }, ToGateway::Commands(commands));
            Addressed { shard: view.shard, client, endpoint: line.endpoint, stamp, is_repeat, word }
        };
        let mut send = |end: u64, vouched: Option<Term>, by_all: bool| {
            let numbers = (self.received + 1).min(end)..end;
            let within = |bytes| {
                word(view.rules, window, (line, epoch), numbers.clone(), moment.upper, vouched, bytes)
            };
            if lacks(end) && sent.needs_other_lane(self.tries) {
                address(within(OTHER_LANE_BYTES_MAX)).send_off_safety_lane(net);
            }
            let commands = within(WORD_BYTES_MAX);
            let next = commands.first + commands.commands.len() as u64;
            self.cut_after = (next < end).then(|| next - 1);
            let word = address(commands);
            if vouched.is_none() && (by_all || !net.has_heard(Party::Client(client), HEARD_WITHIN)) {
                word.send_by_all(net, if can_be_on_time { Lane::Safety } else { Lane::Lazy });
            } else if has_braked && net.past_gateway_queue() > Span::ZERO {
                // The next stop's trips come first.
                word.send_on(net, Lane::Prompt);
            } else {
                word.send(net);
            }
        };
        let stands_in = view.is_leaderless(now) && lacks(committed);
        let awaits_outcome = || first_unsettled(window, epoch) < committed;
        if standing.leads && (lacks(committed) || awaits_outcome()) || stands_in {
            send(committed, None, standing.leads && self.tries > 0);
        }
        if synced > committed && lacks(synced) {
            send(synced, standing.vouched.map(|(term, _)| term), false);
        }
        let may_hold = has_braked && lacks(committed) && !view.answers.is_lossy(line.endpoint);
        self.tripped_at = if self.tries == 0 { Some(now) } else { self.tripped_at }.filter(|_| may_hold);
        if let Some(sent) = self.tripped_at.filter(|_| self.tries > 0) {
            silence.note_repeat(now, sent, view.state.added.open_lines.len());
        }
        let mut wait = view.answers.repeat_after(net.load.is_crowded(), line.endpoint, self.tries, sent);
        if is_awaited && !can_be_on_time && lacks(synced) && expires > Some(moment.upper - COMMAND_GRACE) {
            let is_only_slow = has_braked && net.load.is_crowded() && !view.answers.is_lossy(line.endpoint);
            wait = if is_only_slow { WAIT_IN_A_CROWD } else { GO_SAFE_REPEAT };
        }
        (self.due, self.tries) =
            (now + if lacks(synced) { wait } else { wait.max(ASK_EVERY) }, self.tries + 1);
        are_committed
    }

    fn warn(&self, net: &mut Net, view: &View<'_>, line: Line) {
        let (now, Line { endpoint, slot }) = (net.now(), line);
        let (Some((number, last)), Some((client, epoch))) =
            (view.state.last_issued(line), view.state.attached(endpoint))
        else {
            return;
        };
        let cannot_send = view.timeline.is_none_or(|timeline| {
            view.is_leaderless(now)
                && last.index > view.standing.committed
                && last.command.outgoing.message.expires() <= timeline.at(now).upper
        });
        if cannot_send && self.received < number && last.epoch == Some(epoch) {
            let command = CommandId { number, ended: last.command.ended.upper };
            let word = ToGateway::GoSafe { slot, epoch, command };
            let stamp = Stamp { at: now, moment: Moment::default() };
            Addressed { shard: view.shard, client, endpoint, stamp, is_repeat: false, word }.send(net);
        }
    }
}

impl View<'_> {
    fn is_leaderless(&self, now: Instant) -> bool {
        now - self.leader_heard > SLOWLY * 2
    }
}

/// The first command whose outcome this gateway still owes. What its predecessors never reported on is not its to tell.
fn first_unsettled(window: &Window<Issued>, epoch: u64) -> u64 {
    let owed = window.iter().find(|(_, issued)| issued.epoch == Some(epoch) && issued.told != Told::Final);
    owed.map_or(window.end(), |(number, _)| number)
}

/// The number after the last command that is in the log up to this entry.
fn end_at(window: &Window<Issued>, index: u64) -> u64 {
    let mut end = window.end();
    while end > window.base && window.get(end - 1).is_some_and(|issued| issued.index > index) {
        end -= 1;
    }
    end
}

fn word(
    rules: &Rules,
    window: &Window<Issued>,
    (Line { slot, .. }, epoch): (Line, u64),
    numbers: std::ops::Range<u64>,
    now: UpperTime,
    vouched: Option<Term>,
    bytes_max: usize,
) -> Commands {
    let (end, numbers) = (numbers.end, window.clamp(numbers));
    let is_wanted = |(number, issued): &(u64, &Issued)| {
        let closes_trip = issued.command.stop.is_some_and(|it| it.id.is_some());
        let kept = if closes_trip { LATE_STOPS_AT_ONCE as u64 } else { EXPIRED_MAX };
        issued.epoch == Some(epoch)
            && (issued.command.outgoing.message.expires() > now || number + kept >= end)
    };
    let first = window.range(numbers.clone()).find(is_wanted).map_or(numbers.end, |(number, _)| number);
    let (mut commands, mut bytes) = (Vec::new(), 0);
    for (_, Issued { command, opens_epoch, .. }) in window.range(first..numbers.end) {
        let message = &command.outgoing.message;
        if bytes > bytes_max {
            break;
        }
        bytes += message.bytes();
        commands.push(CommandWord {
            kind: message.kind,
            may_move: message.kind != super::GO_SAFE && !rules.is_stop(message.kind),
            payload: message.payload.clone(),
            expires: message.expires(),
            began: message.sent,
            ended: command.ended,
            stop: command.stop,
            trip: None,
            opens_epoch: *opens_epoch,
        });
    }
    let brakes = |it: &Issued| it.command.stop.is_some() || it.command.outgoing.message.expires() <= now;
    let beyond = window.range(first + commands.len() as u64..numbers.end).filter(|(_, it)| brakes(it));
    let brake = beyond.last().map(|(number, it)| (number, it.command.ended));
    Commands { slot, epoch, vouched, floor: first_unsettled(window, epoch), first, commands, brake }
}
