//! One attachment of a gateway: its [`Gate`], and the answers that it owes the replicas for trips and safety commands.

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;

use super::{attention::Attention, holds::Holds};
use crate::{
    ActorId, ClientId, Instant, Moment, NodeId, Peer, ShardId, Span, UpperTime,
    brake::{
        AttachmentEpoch, Commands, FromGateway, HandOver, Shift,
        answers::{ANSWER_WAITS, Losses},
        gate::{Gate, Outcomes, TRIP_AGE_MAX, TripEnd},
    },
    net::Net,
    stream::{MessageId, Status},
    wire::gateway::{Intake, TripIds, Trips},
};

/// A command is usually taken at once, and then one receipt does.
const TAKEN_WITHIN: Span = Span::millis(1);
/// Outcomes are kept past a replica's floor, since that may rest on an entry that is then overruled.
const OUTCOMES_KEPT_MIN: usize = 16;
/// A repeat that comes sooner after its answer has probably crossed that.
const CROSSES_WITHIN: Span = Span::millis(10);
const OUTCOMES_SENT_MAX: usize = 128;

/// A trip, with the node that wants to hear of it.
type Asked = (ShardId, NodeId, MessageId);

/// Where a word came from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Origin {
    pub shard: ShardId,
    pub node: NodeId,
    pub shift: Shift,
    pub is_repeat: bool,
}

/// What an actor is to be told of its safety commands.
#[derive(Debug, Default)]
struct Receipt {
    outcomes: Vec<HandOver>,
    floor: u64,
    /// The replicas that last sent any.
    to: SmallVec<[NodeId; 3]>,
    answered: bool,
    due: Option<Instant>,
}

#[derive(Debug, Default)]
pub(super) struct Attachment {
    pub gate: Gate,
    pub holds: Holds,
    /// When each shard first welcomed it.
    pub welcomed: BTreeMap<ShardId, Instant>,
    /// When a shard last said that it is attached.
    pub heard_at: Option<Instant>,
    /// Its program has been told that it is attached.
    pub is_announced: bool,
    /// Its program is still passing the last signal on to the one that drives the machine, so no replica may hear of it.
    pub is_passing_on: bool,
    /// The last signal, if that was a trip.
    pub last_trip: Option<(ShardId, MessageId)>,
    receipts: BTreeMap<ActorId, Receipt>,
    /// Trips whose replicas wait to hear that they were handed over.
    unanswered: Vec<Asked>,
    /// The latest that were answered, and when.
    answered: VecDeque<(Asked, Instant)>,
    /// Those of them that were handed over, and answered while it could confirm nothing to that node.
    unconfirmed: VecDeque<(Asked, Instant)>,
    /// The last trip's replica, and until when its answer waits for the command.
    tripper: Option<(ShardId, NodeId, Instant)>,
    /// A replica is [waiting](crate::brake::answers) for what is owed.
    is_awaited: bool,
    pub attention: Attention,
    /// What each shard had sent when a call last found nothing waiting.
    taken_until: BTreeMap<ShardId, UpperTime>,
}

impl Attachment {
    pub(super) fn new(gate: Gate) -> Self {
        Self { gate, ..Self::default() }
    }

    pub(super) fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// For a call to this shard.
    pub(super) fn intake(&mut self, (now, moment): (Instant, Moment), shard: ShardId) -> Intake {
        let has_signal = self.gate.has_signal() || self.is_passing_on;
        if self.gate.has_begun() && !has_signal {
            self.taken_until.insert(shard, self.gate.received_until(shard));
        } else if let Some(oldest) = self.gate.oldest_waiting(shard) {
            // One actor's command can arrive after another's later one has been taken.
            self.taken_until.entry(shard).and_modify(|until| *until = (*until).min(oldest - Span(1)));
        }
        Intake {
            taken_until: self.taken_until.get(&shard).copied(),
            is_tripped: self.gate.has_taken_trip() && !self.is_passing_on,
            is_hung: self.attention.is_hung(now, has_signal),
            is_waiting_again: !has_signal && self.attention.is_waiting_again(),
            bars: self.gate.bars_for(shard, moment),
        }
    }

    /// Another gateway has had this shard.
    pub(super) fn lose(&mut self, shard: ShardId) {
        self.gate.lose(shard);
        self.receipts.retain(|from, _| from.shard != shard);
    }

    pub(super) fn handle_trips(&mut self, net: &Net, losses: &mut Losses, origin: Origin, trips: Trips) {
        let (now, Origin { shard, node, shift, is_repeat }) = (net.now(), origin);
        self.is_awaited |= is_repeat;
        for trip in trips {
            // Once its command has come, there is nothing to wait for.
            let (id, is_known) = (trip.id, self.gate.trip_end(shard, trip.id).is_some());
            self.gate.handle_trip(shard, trip, shift);
            let is_new = self.ask(now, (shard, node, id));
            // The command's receipt would go with that answer, and a fallback node could not pass it on.
            let can_wait = net.is_near(Peer::Node(node)) && net.replicas(shard).contains(&node);
            if is_new && !is_known && can_wait && !losses.are_recent(now) {
                self.tripper.get_or_insert((shard, node, now + ANSWER_WAITS + net.link_queue()));
            }
            losses.observe(now, is_new, is_repeat);
        }
    }

    pub(super) fn handle_commands(
        &mut self,
        (now, me): (Instant, ClientId),
        losses: &mut Losses,
        Origin { shard, node, shift, is_repeat }: Origin,
        commands: Commands,
    ) {
        let (from, is_voucher) = (ActorId { shard, slot: commands.slot }, commands.vouched.is_some());
        let are_tripped = commands.commands.iter().all(|it| it.stop.is_some_and(|stop| stop.is_tripped(me)));
        self.is_awaited |= is_repeat || !are_tripped;
        let tripper = self.tripper.take().filter(|it| it.0 == shard && !self.is_awaited);
        let answers_to = tripper.filter(|_| !is_voucher).map_or(node, |(_, tripper, _)| tripper);
        self.receipts.entry(from).or_default().ask(answers_to, commands.floor, now + TAKEN_WITHIN);
        // The sender may be a leader that is about to repeat these stops as trips.
        for id in commands.commands.iter().filter_map(|command| command.stop?.id) {
            self.ask(now, (shard, answers_to, id));
        }
        let before = self.gate.received(from);
        self.change(now, |gate, outcomes| gate.handle_commands((shard, node), commands, shift, outcomes));
        if !is_voucher {
            losses.observe(now, self.gate.received(from) > before, is_repeat);
        }
    }

    /// Has `send` send the answers that are due, each with the moment for its stamp. Gives when the next one is.
    ///
    /// An answer confirms a trip only if the gateway `may_confirm` one to that node. Otherwise it is given again once
    /// the gateway may, since the node stops repeating a trip whose command has counted.
    pub(super) fn answer(
        &mut self,
        (now, moment): (Instant, Moment),
        is_quiet: bool,
        may_confirm: impl Fn(ShardId, NodeId) -> bool,
        mut send: impl FnMut(NodeId, ShardId, Moment, FromGateway),
    ) -> Instant {
        let (is_passing_on, withheld) = (self.is_passing_on, self.last_trip.filter(|_| self.is_passing_on));
        let Self { gate, receipts, unanswered, answered, unconfirmed, tripper, is_awaited, .. } = self;
        tripper.take_if(|(.., until)| !is_quiet || *until <= now);
        let mut wake = tripper.map_or(Instant::NEVER, |(.., until)| until);
        unconfirmed.retain(|&(asked @ (shard, node, _), at)| {
            let is_due = may_confirm(shard, node);
            unanswered.extend((is_due && !unanswered.contains(&asked)).then_some(asked));
            !is_due && now - at <= TRIP_AGE_MAX
        });
        // A receipt that is about to leave takes the answer along.
        let is_due = |&(shard, node, id): &Asked| {
            let follows = |it: &Receipt| it.due > Some(now) && it.to.contains(&node);
            tripper.is_none_or(|it| it.1 != node)
                && withheld != Some((shard, id))
                && !receipts.values().any(follows)
                && gate.trip_end(shard, id).is_some()
        };
        while let Some(&(shard, node, _)) = unanswered.iter().find(|it| is_due(it)) {
            let (mut handed, mut spent) = (TripIds::new(), TripIds::new());
            let epoch = gate.epoch(shard).filter(|_| may_confirm(shard, node));
            for asked @ (.., id) in
                unanswered.extract_if(.., |it| (it.0, it.1) == (shard, node) && is_due(it))
            {
                let is_handed = gate.trip_end(shard, id) == Some(TripEnd::Handed);
                if is_handed { &mut handed } else { &mut spent }.push(id);
                push_bounded(answered, (asked, now));
                if is_handed && epoch.is_none() && unconfirmed.iter().all(|it| it.0 != asked) {
                    push_bounded(unconfirmed, (asked, now));
                }
            }
            send(node, shard, Moment::default(), FromGateway::Tripped { handed, spent, epoch });
        }
        // One that is withheld needs no wake-up, since the end of that brings one.
        let is_withheld = |it: &Receipt| is_passing_on && it.due <= Some(now);
        for (&from, receipt) in receipts.iter_mut().filter(|(_, it)| !is_withheld(it)) {
            if receipt.due.take_if(|due| *due <= now).is_some()
                && let Some(word) = receipt.answer(gate, from)
            {
                receipt.to.iter().for_each(|&node| send(node, from.shard, moment, word.clone()));
            }
            wake = wake.min(receipt.due.unwrap_or(Instant::NEVER));
        }
        *is_awaited &= !unanswered.is_empty() || receipts.values().any(|it| it.due.is_some());
        wake
    }

    /// A replica wants to hear of a trip. True if this is the first that has come from it.
    fn ask(&mut self, now: Instant, asked: Asked) -> bool {
        if self.unanswered.contains(&asked) {
            return false;
        }
        // Most trips are new, and only one that has ended can have been answered.
        let answered =
            self.gate.trip_end(asked.0, asked.2).and_then(|_| self.answered.iter().rfind(|it| it.0 == asked));
        let answered = answered.map(|(_, at)| *at);
        if answered.is_some_and(|at| now - at < CROSSES_WITHIN) {
            return false;
        }
        self.unanswered.drain(..self.unanswered.len().saturating_sub(OUTCOMES_SENT_MAX));
        self.unanswered.push(asked);
        answered.is_none()
    }

    /// What a shard's replicas may not have heard yet. They would repeat those trips to its successor.
    pub(super) fn last_words(&mut self, shard: ShardId, epoch: Option<AttachmentEpoch>) -> Vec<FromGateway> {
        if self.is_passing_on {
            return Vec::new();
        }
        let (handed, spent) =
            (TripIds::from_iter(self.gate.handed(shard).take(OUTCOMES_SENT_MAX)), TripIds::new());
        let tripped = (!handed.is_empty()).then_some(FromGateway::Tripped { handed, spent, epoch });
        let receipts = self.receipts.iter_mut().filter(|(from, _)| from.shard == shard);
        let receipts = receipts.filter_map(|(&from, receipt)| receipt.answer(&self.gate, from));
        tripped.into_iter().chain(receipts).collect()
    }

    /// Changes the gate, and has the outcomes that this gives reported at once.
    pub(super) fn change<R>(
        &mut self,
        now: Instant,
        change: impl FnOnce(&mut Gate, &mut Outcomes) -> R,
    ) -> R {
        let mut outcomes = Outcomes::new();
        let result = change(&mut self.gate, &mut outcomes);
        for (from, outcome) in outcomes {
            self.is_awaited |= !matches!(outcome.run.status, Status::Delivered { .. });
            let receipt = self.receipts.entry(from).or_default();
            receipt.outcomes.push(outcome);
            receipt.due = Some(now);
        }
        result
    }
}

fn push_bounded(all: &mut VecDeque<(Asked, Instant)>, new: (Asked, Instant)) {
    if all.len() == OUTCOMES_SENT_MAX {
        all.pop_front();
    }
    all.push_back(new);
}

impl Receipt {
    fn ask(&mut self, node: NodeId, floor: u64, by: Instant) {
        if std::mem::take(&mut self.answered) {
            self.to.clear();
        }
        if !self.to.contains(&node) {
            self.to.push(node);
        }
        (self.floor, self.due) = (floor, Some(self.due.map_or(by, |due| due.min(by))));
        let spare = self.outcomes.len().saturating_sub(OUTCOMES_KEPT_MIN);
        let settled = self.outcomes[..spare].iter().take_while(|it| it.run.range().end <= floor).count();
        self.outcomes.drain(..settled);
    }

    /// None while the gate has received no command of this actor.
    fn answer(&mut self, gate: &Gate, from: ActorId) -> Option<FromGateway> {
        self.answered = true;
        let (epoch, last) = (gate.epoch(from.shard)?, gate.last_received(from)?);
        let open = self.outcomes.iter().filter(|it| it.run.range().end > self.floor);
        let outcomes = open.take(OUTCOMES_SENT_MAX).cloned().collect();
        Some(FromGateway::Received { slot: from.slot, epoch, last, outcomes })
    }
}
