//! All that a client or a shard's leader has sent and not yet seen settled.

mod frames;

use std::{cmp::Reverse, collections::BinaryHeap};

use rustc_hash::FxHashMap;

use super::{
    MEMORY_SHARE, Message, MessageId, Party, Status, StreamKey, Track,
    echo::Echoes,
    outflow::{Flight, Outflow, Told},
    throttle::{THROTTLE_LASTS, Throttle},
};
use crate::{
    Fast, Instant, Lane, Peer, Reason, Settings, ShardId, Span, Ticket, Timeline,
    cache::{AHEAD_MAX, Prefetch, fetch},
    net::{
        Affordable, Net, Pace,
        frame::{Leadership, Path, Receipt},
    },
    rations::Rations,
};

/// About what it takes to send one frame and read its receipts.
const STREAM_COST: Span = Span::micros(25);
/// A stop to this many shards has so many receipts that they queue at its sender.
const WIDE_STOP_STREAMS: usize = 32;
/// That queue is taken to be read once none has come for this long.
const RECEIPTS_PAUSE: Span = Span::millis(1);
/// A receipt that was hurried may pass an earlier one by this much.
const RECEIPTS_CROSS_WITHIN: Span = Span::millis(50);
const RETRY_WAIT_MAX: Span = Span::millis(200);

pub(crate) struct Outbound {
    me: Party,
    leader: Option<Leadership>,
    timeline: Timeline,
    flows: FxHashMap<StreamKey, Outflow>,
    /// The tracks in use to each party, as bits.
    tracks: FxHashMap<Party, u16>,
    /// Streams with something to send.
    listed: Vec<StreamKey>,
    send_at: Instant,
    /// Streams that had a throttle or a jam lately.
    throttled: Vec<StreamKey>,
    echoes: Echoes,
    /// Checks that can wait for a tick, and those of safety streams, which cannot.
    checks: [BinaryHeap<Reverse<(Instant, StreamKey)>>; 2],
    bytes: usize,
    affordable: Affordable,
    /// Each step towards a report is slower when processor time is short, so they start this much sooner.
    head_start: Span,
    /// While a wide stop leaves: how long its frames and their receipts will queue at this sender.
    queueing: Span,
    /// The latest that a wide stop's receipts may still be queueing, and when one was last read before then.
    wide_until: Instant,
    wide_receipt_at: Instant,
}

impl Outbound {
    pub(crate) fn new(me: Party, leader: Option<Leadership>, timeline: Timeline) -> Self {
        let (flows, tracks, listed, checks) = Default::default();
        Self {
            me,
            leader,
            timeline,
            flows,
            tracks,
            listed,
            send_at: Instant::NEVER,
            throttled: Vec::new(),
            echoes: Echoes::default(),
            checks,
            bytes: 0,
            affordable: Affordable::ALL,
            head_start: Span::ZERO,
            queueing: Span::ZERO,
            wide_until: Instant::LONG_AGO,
            wide_receipt_at: Instant::LONG_AGO,
        }
    }

    /// Refuses a message that this sender has no memory for, or that its receiver would refuse anyway.
    pub(super) fn make_room(
        &mut self,
        stream: StreamKey,
        message: &Message,
        now: Fast,
        settings: &Settings,
    ) -> Result<(), Reason> {
        let overloaded = Err(Reason::Overloaded { retry_after: settings.retry_after() });
        // An answer or command is the end of work that is already done, and a client would only see silence.
        let sheds = matches!(stream.party, Party::Shard(_))
            && !self.affordable.allows(stream.track.priority(), message.expires() - now);
        if sheds
            || self.bytes + message.bytes()
                > settings.shard_memory / 16 * MEMORY_SHARE[stream.track.priority() as usize]
        {
            return overloaded;
        }
        let Some(flow) = self.flows.get_mut(&stream) else { return Ok(()) };
        // A sender that has fallen behind catches up only by skipping what would come too late anyway.
        if now < flow.sheds_until && message.expires() - now < (message.deadline / 2).min(settings.tick * 2) {
            return overloaded;
        }
        // It would wait behind messages that have already waited too long for the window to open.
        let stuck_for = flow.stuck_since(stream.track, self.me).map(|since| message.sent.slow - since);
        if stuck_for.is_some_and(|waited| waited > message.deadline / 4)
            && !flow.gets_done_in(self.timeline.when_fast(now), message.deadline)
        {
            return overloaded;
        } else if self.leader.is_some() && flow.is_jammed(self.timeline.when_fast(now)) {
            if !self.throttled.contains(&stream) {
                self.throttled.push(stream);
            }
            return overloaded;
        }
        // A stream that has been idle has had no receipt to lift its throttle.
        flow.throttle.take_if(|throttle| throttle.is_over(self.timeline.when_fast(now)));
        let open = flow.unanswered..flow.end();
        if flow.throttle.as_mut().is_none_or(|throttle| throttle.grant(message.sender, open)) {
            Ok(())
        } else {
            overloaded
        }
    }

    /// What a batch that starts now may send, if anything is being held back.
    pub(crate) fn rations(&mut self, net: &Net) -> Option<Box<Rations>> {
        if self.throttled.is_empty() && self.affordable == Affordable::ALL {
            return None;
        }
        let room = |stream: &StreamKey| {
            let flow = self.flows.get(stream)?;
            if flow.is_jammed(net.now()) {
                return Some((*stream, 0));
            }
            let throttle = flow.throttle.as_ref().filter(|throttle| !throttle.is_over(net.now()))?;
            Some((*stream, throttle.room(flow.unanswered..flow.end())))
        };
        let streams: Vec<_> = self.throttled.iter().filter_map(room).collect();
        self.throttled = streams.iter().map(|(stream, _)| *stream).collect();
        let (retry_after, shards) = (net.cluster.settings.retry_after(), net.cluster.shards.len() as u32);
        Some(Box::new(Rations { affordable: self.affordable, streams, retry_after, shards }))
    }

    /// Takes on a message, which leaves once it is published. Pushes are in send order.
    pub(crate) fn push(&mut self, id: MessageId, message: Message, ticket: Ticket, settings: &Settings) {
        let channel = (message.sender, message.target);
        let tracks = self.tracks.entry(id.stream.party).or_default();
        *tracks |= id.stream.track.bit();
        let others = *tracks & !id.stream.track.bit();
        let predecessor = |track: Track| {
            Some((track, self.flows.get_mut(&StreamKey { track, ..id.stream })?.latest(channel)?))
        };
        let mut after = Vec::new();
        Track::among(others).filter_map(predecessor).for_each(|earlier| after.push(earlier));
        let flow = self.flows.entry(id.stream).or_insert_with(|| Outflow::starting_at(id.seq));
        debug_assert_eq!(flow.end(), id.seq);
        let review_at = message.expired() + settings.ask_after();
        let sooner = review_at < flow.review_at;
        flow.review_at = flow.review_at.min(review_at);
        self.bytes += message.bytes();
        let (told, resend_at) = (Told::Nothing, Instant::NEVER);
        flow.push(Flight {
            message,
            ticket,
            after,
            answered: false,
            told,
            withdrawn: false,
            voucher: None,
            resend_at,
        });
        if sooner {
            self.schedule_check(id.stream);
        }
    }

    /// The number that a stream's next message gets, unless this sender took the stream over.
    pub(crate) fn end(&self, stream: StreamKey) -> u64 {
        self.flows.get(&stream).map_or(0, Outflow::end)
    }

    /// After a takeover: the log says that the message just pushed has been reported.
    pub(crate) fn restore_told(&mut self, stream: StreamKey, last: bool) {
        if let Some(flight) = self.flows.get_mut(&stream).and_then(|flow| flow.flights.back_mut()) {
            flight.told = if last { Told::Final } else { Told::Unconfirmed };
        }
    }

    /// No copy that leaves from now on can be delivered.
    pub(crate) fn withdraw(&mut self, id: MessageId) {
        if let Some(flow) = self.flows.get_mut(&id.stream) {
            flow.range_mut(id.seq..id.seq + 1).for_each(|(_, flight)| flight.withdrawn = true);
        }
    }

    /// Lets the messages below `end` leave.
    pub(crate) fn publish(&mut self, pace: Pace, stream: StreamKey, end: u64) {
        let now = self.timeline.at(pace.now);
        let Some(flow) = self.flows.get_mut(&stream) else { return };
        let fresh = flow.range_mut(flow.published..end);
        let Some(expires) = fresh.map(|(_, flight)| flight.message.expires()).min() else { return };
        flow.published = end;
        self.bytes -= flow.tidy();
        self.list(stream, pace.frame_haste(stream.track.priority(), expires - now.fast));
    }

    /// Sends what is published now, behind whatever of the stream already waits on the link.
    pub(crate) fn hurry(&mut self, net: &mut Net, stream: StreamKey) {
        let haste = net.pace.at_once(Lane::Prompt);
        net.hurry(stream.party, haste);
        self.list(stream, haste);
    }

    /// Lets the receiver forget the outcomes below `floor`.
    pub(crate) fn raise_floor(&mut self, stream: StreamKey, floor: u64) {
        if let Some(flow) = self.flows.get_mut(&stream) {
            flow.floor = flow.floor.max(floor);
        }
    }

    /// Fetches a stream, and its next messages that have not left.
    pub(crate) fn prefetch(&self, stream: StreamKey, count: usize) {
        let Some(flow) = self.flows.get(&stream) else { return };
        fetch(flow);
        for flight in (flow.sent..).map_while(|seq| flow.flight(seq)).take(count) {
            fetch(flight);
            flight.message.payload.prefetch();
            flight.message.payload.last().into_iter().for_each(fetch);
        }
    }

    pub(crate) fn flight(&self, id: MessageId) -> Option<&Flight> {
        self.flows.get(&id.stream)?.flight(id.seq)
    }

    /// A shard has a new leader, which knows nothing of what the old one had not logged.
    pub(crate) fn reroute(&mut self, pace: Pace, shard: ShardId) {
        for stream in Track::all().map(|track| StreamKey { party: Party::Shard(shard), track }) {
            if let Some(flow) = self.flows.get_mut(&stream).filter(|flow| flow.unanswered < flow.sent) {
                flow.rewind();
                self.list(
                    stream,
                    pace.at_once(if stream.track.is_safety() { Lane::Safety } else { Lane::Prompt }),
                );
            }
        }
    }

    /// A shard's last leader may have died owing receipts. Otherwise they are asked for only at the deadline.
    pub(crate) fn ask_new_leader(&mut self, net: &mut Net, shard: ShardId) {
        for stream in Track::all().map(|track| StreamKey { party: Party::Shard(shard), track }) {
            if let Some(flow) = self.flows.get(&stream).filter(|flow| flow.base < flow.unanswered) {
                let (accepted, nothing) = (flow.base..flow.unanswered, flow.unanswered..flow.unanswered);
                self.submit(net, stream, nothing, net.pace.within(Span::ZERO), Path::Leader, vec![accepted]);
            }
        }
    }

    pub(crate) fn handle_receipt(
        &mut self,
        net: &mut Net,
        from: Peer,
        receipt: Receipt,
        tell: &mut impl FnMut(MessageId, &Flight, &Status),
    ) {
        let stream = receipt.stream.at_sender();
        let Some(flow) = self.flows.get_mut(&stream) else { return };
        let now = self.timeline.at(net.now());
        if net.now() < self.wide_until && stream.track.is_safety() {
            self.wide_receipt_at = net.now();
        }
        let theirs = receipt.stamp.timeline(net.drift_ppm()).at(net.now());
        let settle_within = net.cluster.settings.settle_within;
        let (unanswered, mut refused, mut answered_until) = (flow.unanswered, None, 0);
        for mut run in receipt.runs {
            run.status.convert(theirs, now);
            let range = run.range();
            if matches!(&run.status, Status::Refused(reason) if matches!(**reason, Reason::Overloaded { .. }))
            {
                refused = refused.max(Some(range.end));
            }
            if matches!(&run.status, Status::Refused(reason) if matches!(**reason, Reason::DeadlineTooShort { .. }))
                && !stream.track.is_safety()
            {
                flow.sheds_until = now.fast + THROTTLE_LASTS;
            }
            for (seq, flight) in flow.range_mut(range.start..range.end.min(flow.published)) {
                if let (Some(term), Peer::Node(node)) = (receipt.vouched, from) {
                    let second = flight.voucher.is_some_and(|first| first.0 == term && first.1 != node);
                    if !second || !run.status.is_final() {
                        flight.voucher =
                            Some((term, node)).filter(|_| run.status.is_final()).max(flight.voucher);
                        continue;
                    }
                }
                // The receiver may have forgotten a message this old, and takes it for a new one.
                let forgotten = flight.message.expired() + settle_within <= now.slow;
                let news = if run.status.is_final() {
                    flight.told != Told::Final
                } else {
                    !flight.answered && flight.told == Told::Nothing && run.status != Status::Waitlisted
                };
                (flight.answered, answered_until) = (true, seq);
                if news && !forgotten {
                    if run.status.is_final() {
                        flight.told = Told::Final;
                        flight.message.payload.prefetch();
                    }
                    tell(MessageId { stream, seq }, flight, &run.status);
                }
            }
        }
        let base = flow.base;
        self.bytes -= flow.tidy();
        flow.doubt_hole(answered_until, net.now() + RECEIPTS_CROSS_WITHIN);
        if flow.unanswered > unanswered || flow.base > base {
            (flow.tries, flow.quiet_until) = (0, Instant::LONG_AGO);
        }
        if self.leader.is_none() {
            flow.floor = flow.base;
        }
        flow.throttle.take_if(|throttle| throttle.is_over(net.now()));
        let (end, answered) = (flow.end(), flow.unanswered - unanswered);
        if let Some(throttle) = &mut flow.throttle {
            throttle.adjust(net.now(), end, answered, refused);
        } else if refused.is_some() && !stream.track.is_safety() {
            flow.throttle = Some(Throttle::new(net.now(), stream.track.priority(), unanswered..end));
            if !self.throttled.contains(&stream) {
                self.throttled.push(stream);
            }
        }
        if flow.sent < flow.published && flow.unanswered > unanswered {
            self.list(stream, net.pace.at_once(Lane::Prompt));
        }
        if let Some(wanted) = receipt.wanted {
            self.echoes.note_loss();
            net.retransmissions += 1;
            self.submit(net, stream, wanted, net.pace.at_once(Lane::Prompt), Path::Leader, Vec::new());
        }
        self.schedule_check(stream);
    }

    /// Sends what is due, and chases what is overdue.
    pub(crate) fn advance(&mut self, net: &mut Net, tell: &mut impl FnMut(MessageId, &Flight, &Status)) {
        if self.leader.is_some() {
            // A client's lateness may be its own program's doing, and says nothing of the cluster.
            self.affordable = net.strain.affordable_sends(net.pace.tick);
        }
        self.head_start = (net.lag() * 3)
            .max(net.unease() / 4 - net.pace.tick / 2)
            .min(net.cluster.settings.give_up_after() * 5 / 6);
        while net.pace.on_tick
            && let Some((stream, range)) = self.echoes.poll(net.now())
        {
            if self.flows.get(&stream).is_some_and(|flow| flow.unanswered < range.end) {
                self.submit(net, stream, range, net.pace.within(Span::ZERO), Path::Leader, Vec::new());
            }
        }
        if net.pace.on_tick || self.send_at <= net.now() {
            self.send_at = Instant::NEVER;
            let stops = self.listed.iter().filter(|stream| stream.track.is_safety()).count();
            self.queueing = STREAM_COST * stops as i64;
            if stops >= WIDE_STOP_STREAMS {
                self.wide_until = net.now() + self.queueing * 4;
            }
            for &stream in &self.listed {
                self.prefetch(stream, AHEAD_MAX);
                net.prefetch(stream.party);
            }
            for stream in std::mem::take(&mut self.listed) {
                self.send_if_due(net, stream);
            }
            self.queueing = Span::ZERO;
        }
        for heap in usize::from(!net.pace.on_tick)..2 {
            while let Some(&Reverse((at, stream))) =
                self.checks[heap].peek().filter(|check| check.0.0 <= net.now())
            {
                self.checks[heap].pop();
                if self.flows.get(&stream).is_some_and(|flow| flow.check_at == at) {
                    self.check(net, stream, tell);
                }
            }
        }
    }

    pub(crate) fn next_wake(&self) -> Instant {
        self.checks[1].peek().map_or(Instant::NEVER, |check| check.0.0).min(self.send_at)
    }

    fn check(
        &mut self,
        net: &mut Net,
        stream: StreamKey,
        tell: &mut impl FnMut(MessageId, &Flight, &Status),
    ) {
        let (local, now) = (net.now(), self.timeline.at(net.now()));
        let Some(flow) = self.flows.get_mut(&stream) else { return };
        flow.check_at = Instant::NEVER;
        let mut tell =
            |seq, flight: &Flight, status: &Status| tell(MessageId { stream, seq }, flight, status);
        let ask = flow.review(now + self.head_start, &net.cluster.settings, &mut tell);
        self.bytes -= flow.tidy();
        if self.leader.is_none() {
            flow.floor = flow.base;
        }
        if flow.resend_at <= local {
            let unanswered =
                flow.range_mut(flow.unanswered..flow.sent).filter(|(_, flight)| !flight.answered);
            flow.resend_at = unanswered.map(|(_, flight)| flight.resend_at).min().unwrap_or(Instant::NEVER);
        }
        let resend = flow.resend_at <= local;
        let (due, safety) = ((ask || resend) && flow.quiet_until <= local, stream.track.is_safety());
        // Asking the followers as well costs eight packets. On a busy machine the leader is probably just slow.
        let is_alive = || net.has_heard(stream.party, net.unease() + net.pace.tick * 4);
        let spares_followers = !safety && net.pace.strained && (flow.tries < 2 || is_alive());
        let path = if due && spares_followers { Path::Leader } else { Path::Again };
        if due && !safety && !net.may_retry(stream.track.priority()) {
            flow.quiet_until = local + net.pace.tick * 2 + net.unease() / 2;
        } else if due && safety && local - self.wide_receipt_at < RECEIPTS_PAUSE {
            // Its receipt is probably unread, and each repeat would put three more in front of the rest.
            flow.quiet_until = self.wide_receipt_at + RECEIPTS_PAUSE;
        } else if due {
            let wait = net.round_trip(stream.party)
                + if safety { Span::millis(2) } else { net.pace.tick + net.unease() / 4 };
            flow.quiet_until = local + (wait * (1 << (flow.tries / 2).min(8))).min(RETRY_WAIT_MAX.max(wait));
            if flow.tries == 0 && resend && !safety {
                self.echoes.note_loss();
            }
            flow.tries += 1;
            let (asks, range) =
                (if ask { flow.overdue(now) } else { Vec::new() }, flow.unanswered..flow.sent);
            let stalled = flow.sent < flow.published;
            net.retransmissions += 1;
            self.submit(net, stream, range, net.pace.haste(stream.track.priority(), Span::ZERO), path, asks);
            if stalled {
                self.list(stream, net.pace.within(Span::ZERO));
            }
            if let Party::Shard(shard) = stream.party {
                net.doubt_replicas(shard);
            }
        }
        self.schedule_check(stream);
    }

    /// The messages that have no final outcome yet.
    pub(crate) fn unsettled(&self) -> impl Iterator<Item = (StreamKey, &Flight)> {
        let flights =
            self.flows.iter().flat_map(|(&stream, flow)| flow.flights.iter().map(move |it| (stream, it)));
        flights.filter(|(_, flight)| flight.told != Told::Final)
    }

    /// Drops a stream whose messages have all settled.
    pub(crate) fn forget(&mut self, stream: StreamKey) {
        self.flows.remove(&stream);
        if Track::all().all(|track| !self.flows.contains_key(&StreamKey { track, ..stream })) {
            self.tracks.remove(&stream.party);
        }
    }

    pub(crate) fn schedule_check(&mut self, stream: StreamKey) {
        let Some(flow) = self.flows.get_mut(&stream).filter(|flow| !flow.flights.is_empty()) else { return };
        let chase = if flow.base < flow.closed { Instant::LONG_AGO } else { flow.resend_at };
        let at = self.timeline.when_slow(flow.review_at - self.head_start).min(chase.max(flow.quiet_until));
        if at < flow.check_at {
            flow.check_at = at;
            self.checks[usize::from(stream.track.is_safety())].push(Reverse((at, stream)));
        }
    }
}
