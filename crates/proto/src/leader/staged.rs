//! Changes too large for one entry are logged in pieces, so that a stop can pass between them.
//!
//! Turns and arriving messages each have a queue. A turn holds its actor, its sends and its reports until it is
//! whole, so it does not queue behind the megabytes that others send to the shard.
//!
//! Nobody knows that a turn is large until it has run, so nothing was reserved for logging it. But it does not count
//! until it is whole. If a message that its actor has accepted runs out of time first, the turn is undone and runs
//! again afterwards. Until then the actor promises nothing more that is urgent, so the turn does get its time.

use std::{collections::VecDeque, sync::Arc};

use super::{
    Leader, Leading,
    schedule::Awaited,
    waits::{DELAY_USUAL, STAGING_TAKES},
};
use crate::{
    Instant, Lane, Part, Peer, Priority, Span, codec,
    net::download::widened,
    state::{FragmentQueue, Op},
    stream::{Inbound, MessageId, StreamKey},
};

pub(super) const PIECE_BYTES: usize = 24 << 10;
const PIECES_PER_STEP: usize = 8;
/// Pieces share a socket with all that is urgent at each follower, and this much may queue there.
const IN_FLIGHT_BYTES: usize = 768 << 10;
/// For this long after a piece, a follower that lags is taken to lag by pieces.
const PIECES_LINGER: Span = Span::secs(1);

/// A large change on its way into the log.
#[derive(Debug)]
struct Staged<T> {
    ops: Vec<Op>,
    /// Encoded when its first piece is due.
    bytes: Vec<u8>,
    logged: usize,
    holds: T,
}

/// An actor, the items whose turns these are, and their group's round.
#[derive(Debug)]
pub(super) struct HeldActor {
    pub slot: u32,
    pub items: Vec<u64>,
    pub round: Option<u32>,
}

#[derive(Debug, Default)]
pub(super) struct Staging {
    turns: VecDeque<Staged<HeldActor>>,
    /// Each holds its stream. The most urgent is first, unless one has been begun.
    arrivals: VecDeque<Staged<(MessageId, Arc<Inbound>)>>,
    /// The items whose large turns have given way, with their actors.
    put_off: Vec<(u32, u64)>,
    /// When the last piece was logged, and how many bytes could be in flight then.
    last_piece: Option<(Instant, usize)>,
}

impl<T> Staged<T> {
    fn new(ops: Vec<Op>, holds: T) -> Self {
        Self { ops, bytes: Vec::new(), logged: 0, holds }
    }

    fn bytes_left(&self) -> usize {
        self.ops.iter().map(Op::bytes).sum::<usize>() - self.logged
    }

    fn next_piece(&mut self, queue: FragmentQueue) -> Option<Op> {
        if self.bytes.is_empty() {
            self.bytes.reserve_exact(self.bytes_left());
            codec::append(&self.ops, &mut self.bytes);
        }
        let piece = self.bytes[self.logged..].chunks(PIECE_BYTES).next()?;
        self.logged += piece.len();
        Some(Op::Piece { queue, bytes: piece.into() })
    }
}

impl Staging {
    pub(super) fn add_arrival(&mut self, id: MessageId, inbound: Arc<Inbound>) {
        let urgency = |inbound: &Inbound| (inbound.priority, inbound.message.expires());
        let goes_after =
            |other: &Staged<(_, Arc<_>)>| other.logged == 0 && urgency(&other.holds.1) > urgency(&inbound);
        let at = self.arrivals.iter().position(goes_after).unwrap_or(self.arrivals.len());
        let op = Op::Admit { stream: id.stream, messages: smallvec::smallvec![Some(inbound.clone())] };
        self.arrivals.insert(at, Staged::new(vec![op], (id, inbound)));
    }

    pub(super) fn holds_stream(&self, stream: StreamKey) -> bool {
        self.arrivals.iter().any(|staged| staged.holds.0.stream == stream)
    }

    #[inline]
    pub(super) fn is_idle(&self) -> bool {
        self.turns.is_empty() && self.put_off.is_empty()
    }

    /// Whether a large turn holds this actor, or is about to again.
    pub(super) fn wants_actor(&self, slot: u32) -> bool {
        self.holds_actor(slot) || self.put_off.iter().any(|&(actor, _)| actor == slot)
    }

    /// What is left to log of large turns.
    pub(super) fn turn_bytes(&self) -> usize {
        self.turns.iter().map(Staged::bytes_left).sum()
    }

    pub(super) fn holds_actor(&self, slot: u32) -> bool {
        self.turns.iter().any(|staged| staged.holds.slot == slot)
    }

    /// A control message passes a turn that would take longer.
    fn next_queue(&self) -> Option<FragmentQueue> {
        match (self.turns.front(), self.arrivals.front()) {
            (Some(turn), Some(arrival))
                if arrival.holds.1.priority <= Priority::Control
                    && arrival.bytes_left() * 2 < turn.bytes_left() =>
            {
                Some(FragmentQueue::Arrival)
            }
            (Some(_), _) => Some(FragmentQueue::Turns),
            (None, arrival) => arrival.map(|_| FragmentQueue::Arrival),
        }
    }
}

impl Leader {
    /// How many bytes of pieces may be in flight, if it has logged any lately.
    pub(crate) fn piece_window(&self, now: Instant) -> Option<usize> {
        self.staging.last_piece.filter(|&(at, _)| now - at < PIECES_LINGER).map(|(_, window)| window)
    }
}

impl Leading<'_> {
    /// Logs the next pieces of staged changes, as fast as they commit.
    pub(super) fn feed_staged(&mut self) {
        let schedule = &self.leader.agenda;
        self.leader.staging.put_off.retain(|&(_, item)| schedule.get(item).is_some());
        for _ in 0..PIECES_PER_STEP {
            let Some(queue) = self.leader.staging.next_queue() else { return };
            self.seal_by(self.host.net.step.at_once(Lane::Prompt));
            let widths = self.replica.others().filter_map(|node| self.host.net.width(Peer::Node(node)));
            let window = widened(IN_FLIGHT_BYTES, widths.min());
            if self.uncommitted_share() >= 50 || self.uncommitted_bytes() >= window {
                return;
            }
            let (staging, now) = (&mut self.leader.staging, self.now.upper);
            staging.last_piece = Some((self.host.net.now(), window));
            let piece = match queue {
                FragmentQueue::Arrival if staging.arrivals[0].holds.1.message.expires() <= now => None,
                FragmentQueue::Arrival => staging.arrivals[0].next_piece(queue),
                _ => staging.turns[0].next_piece(queue),
            };
            match (piece, queue) {
                (Some(piece), _) => self.record(piece),
                (None, FragmentQueue::Arrival) => self.finish_arrival(),
                (None, _) => self.finish_turns(),
            }
        }
        self.leader.unfinished = true;
    }

    /// Begins to log an actor's turns. What waits for the actor is looked at again, as it may not have that long.
    pub(super) fn stage_turns(&mut self, ops: Vec<Op>, actor: HeldActor) {
        self.leader.eager |= self.leader.agenda.open_line(Awaited::Actor(actor.slot));
        self.leader.staging.turns.push_back(Staged::new(ops, actor));
    }

    /// Frees the actor of an accepted message from a turn that is being logged, at the last moment for that.
    pub(super) fn make_way_from_staged(&mut self, number: u64) {
        let (schedule, now) = (&self.leader.agenda, self.now.upper);
        let Some(item) = schedule.get(number).filter(|item| item.part == Part::Body) else { return };
        let Some((_, inbound)) = item.message().filter(|(_, it)| it.is_promised()) else { return };
        let Some(at) = self.leader.staging.turns.iter().position(|it| it.holds.slot == item.slot) else {
            return;
        };
        let Staged { holds, logged, .. } = &self.leader.staging.turns[at];
        let can_wait = |&turn: &u64| {
            let deadline = schedule.get(turn).and_then(|turn| Some(turn.work.seen()?.1.expires()));
            deadline.is_none_or(|deadline| deadline > item.due + STAGING_TAKES)
        };
        if holds.round.is_some() || item.previous.is_some() || !holds.items.iter().all(can_wait) {
            return;
        }
        let window = inbound.message.deadline - inbound.message.release;
        let last_moment =
            item.due - DELAY_USUAL - schedule.backlog_at_most(item.slot).min(window / 2).max(item.takes());
        if now < last_moment {
            return self.leader.agenda.set_alarm(number, self.leader.timeline.when_upper(last_moment), true);
        }
        let (has_begun, again) =
            (*logged > 0, self.leader.timeline.when_upper(item.due).max(self.host.net.now()));
        let Some(Staged { holds: HeldActor { slot, items, .. }, .. }) = self.leader.staging.turns.remove(at)
        else {
            return;
        };
        if has_begun {
            self.drop_pieces();
        }
        for item in items {
            self.leader.agenda.put_off(now, item, again);
            self.leader.staging.put_off.push((slot, item));
        }
        self.occupancy(slot).live[Part::Body as usize] = None;
        self.vacate(slot, Part::Body);
    }

    /// Logging took time in which nothing was reserved for it, so it is judged again.
    fn finish_arrival(&mut self) {
        let Some(Staged { ops, logged, holds: (id, inbound), .. }) = self.leader.staging.arrivals.pop_front()
        else {
            return;
        };
        self.leader.unfinished = true;
        self.make_room(Op::OVERHEAD);
        match self.reserve_again(id, &inbound) {
            Ok(()) => self.log(Op::Assemble { queue: FragmentQueue::Arrival, whole: Some(ops) }),
            Err(reason) => {
                if logged > 0 {
                    self.drop_pieces();
                }
                self.refuse(id, &inbound.message, reason);
            }
        }
    }

    fn finish_turns(&mut self) {
        let Some(Staged { ops, holds, .. }) = self.leader.staging.turns.pop_front() else { return };
        let HeldActor { slot, items, round } = holds;
        self.leader.unfinished = true;
        if items.iter().all(|&item| self.leader.agenda.get(item).is_some() && self.round_of(item) == round) {
            let assemble = Op::Assemble { queue: FragmentQueue::Turns, whole: Some(ops) };
            self.log_deliveries(vec![assemble], if round.is_none() { &items } else { &[] });
        } else {
            self.drop_pieces();
        }
        self.put_back_running(&items);
        self.vacate(slot, Part::Body);
    }

    /// Both queues go, so the other starts again.
    fn drop_pieces(&mut self) {
        self.record(Op::Begin);
        let staging = &mut self.leader.staging;
        staging.turns.iter_mut().for_each(|staged| staged.logged = 0);
        staging.arrivals.iter_mut().for_each(|staged| staged.logged = 0);
    }
}
