//! Changes too large for one entry are logged in pieces, so that a stop can pass between them.
//!
//! Turns and arriving messages each have a queue. A turn holds its actor, its sends and its reports until it is
//! whole, so it does not queue behind the megabytes that others send to the shard.
//!
//! A turn that declares its bytes, or usually has that many, is planned with the time to log them. For any other,
//! nothing was reserved. But it does not count until it is whole. If a message that its actor has accepted runs out of
//! time first, the turn is undone and runs again afterwards. Until then the actor promises nothing more that is
//! urgent, so the turn does get its time.

use std::{collections::VecDeque, sync::Arc};

use super::{
    LogWriter,
    admission::{
        LOG_SHARE,
        claims::{DELAY_USUAL, STAGING_TAKES},
    },
    context::Context,
    schedule::{Awaited, Schedule},
};
use crate::{
    Instant, Lane, Part, Peer, Pool, Priority, Span, UpperTime, codec,
    net::download::widened,
    state::{FragmentQueue, Op, pack_alike},
    stream::{Inbound, MessageId, StreamKey},
};

pub(super) const PIECE_BYTES: usize = 24 << 10;
const PIECES_PER_STEP: usize = 8;
/// Pieces share a socket with all that is urgent at each follower, and this much may queue there.
const IN_FLIGHT_BYTES: usize = 768 << 10;
/// By [`Pool`], this many may be uncommitted beside any other work. Large turns are planned at that pace.
const RESERVED_PIECES: [usize; 2] = [3, 11];
/// Most large turns are whole within a step or two. To undo one sooner would free nothing, and cost its time again.
const SMALL_TURNS_LOGGED_IN: Span = Span::millis(1);
/// Large turns are jammed once the first has waited this long, or more than so many wait.
const JAMMED_AFTER: Span = Span::millis(10);
const JAMMED_TURNS: usize = 3;
/// For this long after a piece, a follower that lags is taken to lag by pieces.
const PIECES_LINGER: Span = Span::secs(1);

/// A large change on its way into the log.
#[derive(Debug)]
struct Staged<T> {
    ops: Vec<Op>,
    /// Encoded when its first piece is due.
    bytes: Vec<u8>,
    logged: usize,
    /// No less than its plain encoding.
    size: usize,
    holds: T,
}

/// An actor, the items whose turns these are, and their group's round.
#[derive(Debug)]
pub(super) struct HeldActor {
    pub slot: u32,
    pub items: Vec<u64>,
    pub round: Option<u32>,
    pub since: UpperTime,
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
    /// The entries of the pieces that may be uncommitted.
    in_flight: Vec<u64>,
}

/// A change whose last piece has been logged. It counts only if the log is told to assemble it.
pub(super) enum Whole {
    Turns(Vec<Op>, HeldActor),
    /// Or one whose deadline has passed.
    Arrival(Arrived),
}

pub(super) struct Arrived {
    pub id: MessageId,
    pub inbound: Arc<Inbound>,
    pub ops: Vec<Op>,
    pub has_pieces: bool,
}

impl<T> Staged<T> {
    fn new(ops: Vec<Op>, holds: T) -> Self {
        Self { size: ops.iter().map(Op::bytes).sum(), ops, bytes: Vec::new(), logged: 0, holds }
    }

    fn bytes_left(&self) -> usize {
        self.size - self.logged
    }

    fn next_piece(&mut self, queue: FragmentQueue) -> Option<Op> {
        if self.bytes.is_empty() {
            let ops = pack_alike(&self.ops);
            self.bytes.reserve_exact(ops.iter().map(|op| op.bytes()).sum());
            codec::append(&ops, &mut self.bytes);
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

    pub(super) fn arriving(&self) -> impl Iterator<Item = &crate::stream::Message> {
        self.arrivals.iter().map(|staged| &staged.holds.1.message)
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
        self.holds_actor(slot) || self.has_given_way(slot)
    }

    pub(super) fn has_given_way(&self, slot: u32) -> bool {
        self.put_off.iter().any(|&(actor, _)| actor == slot)
    }

    /// What is left to log of large turns.
    pub(super) fn turn_bytes(&self) -> usize {
        self.turns.iter().map(Staged::bytes_left).sum()
    }

    /// Set while large turns queue on a node that is behind. Each more would keep its actor from its accepted messages
    /// and its reports for as long as all of them take.
    #[inline]
    pub(super) fn retry_after(&self, cx: &Context<'_>) -> Option<Span> {
        let (first, net) = (self.turns.front()?, &*cx.host.net);
        let is_jammed = (cx.now.upper - first.holds.since > JAMMED_AFTER || self.turns.len() > JAMMED_TURNS)
            && net.load.slip().is_some();
        (is_jammed && self.turns.len() > 1).then(|| net.cluster.settings.retry_after())
    }

    /// The changes of the turns that are being logged.
    pub(super) fn turn_ops(&self) -> impl Iterator<Item = &Op> {
        self.turns.iter().flat_map(|staged| &staged.ops)
    }

    pub(super) fn holds_actor(&self, slot: u32) -> bool {
        self.turns.iter().any(|staged| staged.holds.slot == slot)
    }

    /// The items of an actor's turns that are being logged.
    pub(super) fn items_of(&self, slot: u32) -> impl Iterator<Item = u64> {
        self.turns
            .iter()
            .filter(move |it| it.holds.slot == slot)
            .flat_map(|it| it.holds.items.iter().copied())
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

    /// How many bytes of pieces may be in flight, if it has logged any lately.
    pub(super) fn piece_window(&self, now: Instant) -> Option<usize> {
        self.last_piece.filter(|&(at, _)| now - at < PIECES_LINGER).map(|(_, window)| window)
    }

    #[inline]
    pub(super) fn has_work(&self) -> bool {
        !self.is_idle() || !self.arrivals.is_empty()
    }

    /// Logs the next pieces, as fast as they commit, until some change is whole.
    pub(super) fn feed(&mut self, cx: &mut Context<'_>, schedule: &Schedule) -> Option<Whole> {
        self.put_off.retain(|&(_, item)| schedule.get(item).is_some());
        let (queue, net) = (self.next_queue()?, &*cx.host.net);
        let widths = cx.log.replica().others().filter_map(|node| net.width(Peer::Node(node)));
        let window = widened(IN_FLIGHT_BYTES, widths.min());
        // What fits the window whole waits for no commit, and asks for a quick one itself if it needs that. Only an
        // equipment shard's log must be kept short, for a stop.
        let size = if queue == FragmentQueue::Arrival { self.arrivals[0].size } else { self.turns[0].size };
        let fits = cx.pool == Pool::Planning && cx.log.uncommitted_bytes() + size < window * 2 / 3;
        let send_by = net.step.at_once(if fits { Lane::Lazy } else { Lane::Prompt });
        cx.log.seal_by(send_by);
        self.in_flight.retain(|&index| index > cx.log.replica().committed());
        for _ in 0..PIECES_PER_STEP {
            let has_room = cx.log.uncommitted_share() < 50 && cx.log.uncommitted_bytes() < window;
            if !has_room && !self.may_use_reserve(cx, queue) {
                return None;
            }
            self.last_piece = Some((net.now(), window));
            let piece = match queue {
                FragmentQueue::Arrival if self.arrivals[0].holds.1.message.expires() <= cx.now.upper => None,
                FragmentQueue::Arrival => self.arrivals[0].next_piece(queue),
                _ => self.turns[0].next_piece(queue),
            };
            let Some(piece) = piece else {
                cx.urgency.again();
                return self.take_first(queue);
            };
            cx.log.record(piece);
            self.in_flight.push(cx.log.last_change());
            cx.log.seal_by(send_by);
        }
        cx.urgency.again();
        None
    }

    /// Whether the next piece may join a log that other work keeps over half full. A turn has been promised its time,
    /// whatever its priority.
    fn may_use_reserve(&self, cx: &Context<'_>, queue: FragmentQueue) -> bool {
        let priority = if queue == FragmentQueue::Arrival {
            // Arrivals are in order of priority, but for one that has been begun, which holds up the rest.
            self.arrivals.iter().take(2).fold(Priority::Bulk, |most, it| most.min(it.holds.1.priority))
        } else {
            Priority::Control
        };
        self.in_flight.len() < RESERVED_PIECES[cx.pool as usize]
            && (priority <= Priority::Control || cx.log.uncommitted_share() < LOG_SHARE[priority as usize])
    }

    fn take_first(&mut self, queue: FragmentQueue) -> Option<Whole> {
        if queue != FragmentQueue::Arrival {
            return self.turns.pop_front().map(|staged| Whole::Turns(staged.ops, staged.holds));
        }
        let Staged { ops, logged, holds: (id, inbound), .. } = self.arrivals.pop_front()?;
        Some(Whole::Arrival(Arrived { id, inbound, ops, has_pieces: logged > 0 }))
    }

    /// Begins to log an actor's turns. What waits for the actor is looked at again, as it may not have that long.
    /// True if there is any.
    pub(super) fn add_turns(&mut self, schedule: &mut Schedule, ops: Vec<Op>, actor: HeldActor) -> bool {
        let has_waiting = schedule.open_line(Awaited::Actor(actor.slot));
        self.turns.push_back(Staged::new(ops, actor));
        has_waiting
    }

    /// Undoes the turns that keep an accepted message from its actor, at the last moment for that. Gives that actor.
    pub(super) fn give_way(
        &mut self,
        cx: &mut Context<'_>,
        schedule: &mut Schedule,
        number: u64,
    ) -> Option<HeldActor> {
        let item = schedule.get(number).filter(|item| item.part == Part::Body)?;
        let (_, inbound) = item.message().filter(|(_, it)| it.is_promised())?;
        let at = self.turns.iter().position(|it| it.holds.slot == item.slot)?;
        let can_wait = |&turn: &u64| {
            let deadline = schedule.get(turn).and_then(|turn| Some(turn.work.seen()?.1.expires()));
            deadline.is_none_or(|deadline| deadline > item.due + STAGING_TAKES)
        };
        let holds = &self.turns[at].holds;
        if holds.round.is_some() || item.previous.is_some() || !holds.items.iter().all(can_wait) {
            return None;
        }
        let window = inbound.message.deadline - inbound.message.release;
        let backlog =
            (item.due - schedule.latest_start(item.slot, item.due)).min(window / 2).max(item.takes());
        let last_moment = (item.due - DELAY_USUAL - backlog).max(holds.since + SMALL_TURNS_LOGGED_IN);
        if cx.now.upper < last_moment {
            schedule.set_alarm(number, cx.timeline.when_upper(last_moment), true);
            return None;
        }
        let again = cx.timeline.when_upper(item.due).max(cx.host.net.now());
        let Staged { holds, logged, .. } = self.turns.remove(at)?;
        if logged > 0 {
            self.drop_pieces(&mut cx.log);
        }
        for &item in &holds.items {
            schedule.put_off(cx.now.upper, item, again);
            self.put_off.push((holds.slot, item));
        }
        Some(holds)
    }

    /// Both queues go, so the other starts again.
    pub(super) fn drop_pieces(&mut self, log: &mut LogWriter<'_>) {
        log.record(Op::Begin);
        self.turns.iter_mut().for_each(|staged| staged.logged = 0);
        self.arrivals.iter_mut().for_each(|staged| staged.logged = 0);
    }
}
