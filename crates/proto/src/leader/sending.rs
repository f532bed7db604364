//! Keeps the streams that a leader sends on in step with the outboxes in the shard's state.
//!
//! # Why it is safe
//!
//! A message is pushed on its stream when it enters an outbox, but leaves only once that is committed. It stays in the
//! outbox until its outcome is logged, and the receiver may forget that outcome only once this is committed too. So the
//! next leader finds every message that may have left, and the receiver still knows each that it asks about.
//!
//! A new leader takes on a long backlog to a shard or client in slices, in send order. Until the last, no ordinary
//! message to that party is published or pushed out of turn, and their receipts are dropped like lost packets. A safety
//! message does not wait. It names the last earlier message of each ordinary stream as its predecessor, whatever that
//! one's sender and target, so its receiver lets none of its true predecessors follow it.

use std::{collections::BTreeMap, hash::BuildHasher};

use rustc_hash::{FxBuildHasher, FxHashSet};

use super::{
    LogWriter,
    commits::AfterCommit,
    group::wide_sends::{Settled, WideSends},
};
use crate::{
    Address, Lane, Peer, Priority, Settings, Span, Ticket,
    meter::{CHANGE, Slice},
    net::{
        Net,
        frame::{Leadership, Receipt},
    },
    rules::Rules,
    state::{Op, State, StreamChange},
    stream::{Epoch, Flight, Message, MessageId, Outbound, Party, SEQ_MAX, Sieve, Status, StreamKey, Track},
};

/// No true stream gets this far, and a broken client's word must leave numbers for the rest.
const SKIP_MAX: u64 = SEQ_MAX >> 6;
/// What taking on an inherited message takes.
const RESUME_COST: usize = 2 * CHANGE;
/// So few to one party are taken on for the sake of a safety message, which then need not supersede them.
const OUT_OF_TURN: usize = 128;
/// So many receipts, of so many messages each, are read together. A stop may have to wait for that.
const RECEIPTS_MAX: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Sender {
    wide_sends: WideSends,
    /// The parties whose inherited messages have not all been pushed, the longest backlog first.
    unresumed: Vec<Party>,
    /// The same, less those that have been caught up out of turn.
    resuming: FxHashSet<Party>,
    /// Commands that were withdrawn before they had been pushed.
    withdrawn: FxHashSet<MessageId>,
    /// Those that have arrived since the last step.
    receipts: Vec<(Peer, Receipt)>,
}

impl Sender {
    /// Terms repeat after a restore, but not the nanosecond in which one began.
    pub(super) fn begin_epoch(
        &self,
        log: &mut LogWriter<'_>,
        outbound: &mut Outbound,
        leadership: Leadership,
    ) {
        let seed = (log.step().now, leadership.term, leadership.node);
        let epoch = Epoch((FxBuildHasher.hash_one(seed) as u32).max(1));
        log.record(Op::Stream(StreamChange::Epoch(epoch)));
        outbound.set_epoch(epoch);
    }

    /// Sends again all that is unsettled. Receivers know what they have had.
    pub(super) fn resume(&mut self, log: &mut LogWriter<'_>, outbound: &mut Outbound, settings: &Settings) {
        for (&id, send) in BTreeMap::from_iter(log.state().added.late_sends.iter()) {
            outbound.restore_late(id, send.clone());
        }
        let (mut lengths, mut urgent) = (BTreeMap::<Party, u64>::new(), Vec::new());
        for (stream, outbox) in log.state().outbox.iter().filter(|(_, outbox)| !outbox.is_empty()) {
            *lengths.entry(stream.party).or_default() += outbox.end() - outbox.first();
            if stream.track.is_safety() {
                urgent.push(stream.party);
            }
        }
        self.unresumed = lengths.keys().copied().collect();
        self.resuming = lengths.keys().copied().collect();
        self.unresumed.sort_by_key(|party| std::cmp::Reverse(lengths[party]));
        urgent.into_iter().for_each(|party| self.catch_up(log, outbound, settings, party));
        self.resume_slice(log, outbound, settings);
    }

    /// False if it has left some for the next step.
    pub(super) fn resume_slice(
        &mut self,
        log: &mut LogWriter<'_>,
        outbound: &mut Outbound,
        settings: &Settings,
    ) -> bool {
        let mut left = Slice::begin().room(RESUME_COST);
        while let Some(&party) = self.unresumed.last().filter(|_| left > 0) {
            if self.resuming.contains(&party) {
                left = self.push_inherited(log, outbound, settings, (party, |_| true), left);
            }
            if left > 0 {
                self.unresumed.pop();
                self.resuming.remove(&party);
            }
        }
        self.resuming.is_empty()
    }

    /// Whether all that is in the outboxes has been pushed.
    pub(super) fn knows_all(&self) -> bool {
        self.resuming.is_empty()
    }

    pub(super) fn is_resuming(&self, stream: StreamKey) -> bool {
        !stream.track.is_safety() && self.resuming.contains(&stream.party)
    }

    pub(super) fn withdraw(&mut self, outbound: &mut Outbound, id: MessageId) {
        if self.is_resuming(id.stream) && outbound.end(id.stream) <= id.seq {
            self.withdrawn.insert(id);
        }
        outbound.withdraw(id);
    }

    /// Pushes a party's safety messages, and all the rest if that is little.
    fn catch_up(
        &mut self,
        log: &mut LogWriter<'_>,
        outbound: &mut Outbound,
        settings: &Settings,
        party: Party,
    ) {
        if !self.resuming.contains(&party) {
            return;
        }
        let rest = Track::usual().map(|track| StreamKey { party, track }).filter_map(|stream| {
            Some(log.state().outbox.get(&stream)?.range(outbound.end(stream)..u64::MAX))
        });
        let wanted: fn(Track) -> bool = if rest.flatten().nth(OUT_OF_TURN).is_none() {
            self.resuming.remove(&party);
            |_| true
        } else {
            Track::is_safety
        };
        self.push_inherited(log, outbound, settings, (party, wanted), usize::MAX);
    }

    /// Gives what is left of its allowance of messages. If any is, the `wanted` tracks are all pushed.
    fn push_inherited(
        &mut self,
        log: &mut LogWriter<'_>,
        outbound: &mut Outbound,
        settings: &Settings,
        (party, wanted): (Party, fn(Track) -> bool),
        mut left: usize,
    ) -> usize {
        let state = log.state();
        let streams = Track::usual().filter(|&track| wanted(track)).map(|track| StreamKey { party, track });
        let busy: Vec<_> =
            streams.filter_map(|it| Some((it, state.outbox.get(&it).filter(|it| !it.is_empty())?))).collect();
        let mut rests: Vec<_> = busy
            .iter()
            .map(|&(stream, it)| (stream, it.range(outbound.end(stream)..it.end()).peekable()))
            .collect();
        while left > 0 {
            // One that has settled has no place in the order.
            let heads = rests.iter_mut().filter_map(|(stream, rest)| {
                Some((rest.peek()?.1.as_ref().map_or(0, |it| it.order), *stream, rest))
            });
            let Some((_, stream, rest)) = heads.min_by_key(|&(order, stream, _)| (order, stream)) else {
                break;
            };
            let Some((seq, unsettled)) = rest.next() else { break };
            let id = MessageId { stream, seq };
            outbound.set_epoch(state.sent_epoch(id));
            match unsettled {
                Some(unsettled) => {
                    outbound.push(id, unsettled.outgoing.message.clone(), unsettled.outgoing.ticket, settings)
                }
                None => outbound.push(id, Message::tombstone(), Ticket(0), settings),
            }
            if self.withdrawn.remove(&id) {
                outbound.withdraw(id);
            }
            if let Some(unsettled) = unsettled.as_ref().filter(|_| !Track::usual().all(wanted)) {
                outbound.follow(id, last_before(state, party, unsettled.order));
            }
            if unsettled.as_ref().is_none_or(|unsettled| unsettled.unconfirmed) {
                outbound.restore_told(id, unsettled.is_none(), settings);
            } else if let Some(unsettled) = unsettled {
                self.wide_sends.note_sent(id, &unsettled.outgoing);
            }
            left -= 1;
        }
        drop(rests);
        outbound.set_epoch(state.epoch());
        if left == 0 {
            return 0;
        }
        let busy: Vec<_> =
            busy.into_iter().map(|(stream, it)| (stream, it.first(), it.base, it.end())).collect();
        for (stream, floor, base, end) in busy {
            outbound.pass(stream, base);
            // Their reports fall due whether or not this term has committed anything yet.
            outbound.schedule_check(stream, settings);
            log.after_commit(AfterCommit::Floor { stream, floor });
            log.after_commit(AfterCommit::Publish { stream, end });
        }
        left
    }

    /// A message has entered an outbox.
    pub(super) fn post(
        &mut self,
        log: &mut LogWriter<'_>,
        outbound: &mut Outbound,
        rules: &Rules,
        settings: &Settings,
        id: MessageId,
    ) {
        if id.stream.track.is_safety() {
            self.catch_up(log, outbound, settings, id.stream.party);
        } else if self.is_resuming(id.stream) {
            return log.seal_by(log.step().at_once(Lane::Prompt));
        }
        let Some(Some(unsettled)) = log.state().outbox.item(id.stream, id.seq) else { return };
        self.wide_sends.note_sent(id, &unsettled.outgoing);
        let (message, ticket) = (unsettled.outgoing.message.clone(), unsettled.outgoing.ticket);
        let (step, priority) = (log.step(), id.stream.track.priority());
        let is_awaited = log.is_waiting(id.stream.party) && !id.stream.track.is_safety();
        let slack = if is_awaited { Span::ZERO } else { message.wanted_by(step.period) - log.now().upper };
        log.seal_by(step.send_by(priority, slack - step.margin));
        // The next stop supersedes a command that is still on its way, however far off its deadline is.
        let is_command = matches!(id.stream.party.address(message.target), Address::Endpoint(_))
            && matches!(priority, Priority::Control | Priority::Normal);
        let perishable = is_command
            || rules.is_perishable(message.kind)
            || outbound.is_urged(id.stream)
            || is_awaited && !step.strained;
        // Catching up takes on all that is in the outbox.
        if outbound.end(id.stream) <= id.seq {
            outbound.push(id, message, ticket, settings);
        }
        log.after_commit(AfterCommit::Publish { stream: id.stream, end: id.seq + 1 });
        if perishable {
            log.seal_by(step.at_once(Lane::Prompt));
            log.after_commit(AfterCommit::Hurry { stream: id.stream });
        }
    }

    /// Each receipt needs a stream, its messages and their payloads, which have all gone cold. So receipts are read
    /// together, and wait for memory three times in all. True if they should be read now.
    pub(super) fn keep_receipt(&mut self, from: Peer, receipt: Receipt) -> bool {
        let is_urgent = receipt.stream.track.is_safety() || matches!(receipt.stream.to, Party::Client(_));
        let is_large = receipt.runs.iter().map(|run| run.count as usize).sum::<usize>() > RECEIPTS_MAX;
        self.receipts.push((from, receipt));
        is_urgent || is_large || self.receipts.len() == RECEIPTS_MAX
    }

    pub(super) fn has_receipts(&self) -> bool {
        !self.receipts.is_empty()
    }

    /// Gives the outcomes that are to be logged, and the streams that must then [skip ahead](Self::skip_to).
    pub(super) fn read_receipts(
        &mut self,
        log: &mut LogWriter<'_>,
        outbound: &mut Outbound,
        net: &mut Net,
    ) -> (Vec<Settled>, Vec<MessageId>) {
        self.prefetch_receipts(log.state(), outbound);
        let (mut settled, mut ahead) = (Vec::with_capacity(self.receipts.len()), Vec::new());
        for (from, receipt) in self.receipts.drain(..) {
            let stream = receipt.stream.at_sender();
            if receipt.wanted.is_some() {
                reopen(log, outbound, stream);
            }
            if receipt.seen.end > log.state().outbox.end(stream) {
                ahead.push(MessageId { stream, seq: receipt.seen.end });
            }
            outbound.handle_receipt(net, from, receipt, &mut collect(log.state(), &mut settled));
        }
        (self.wide_sends.filter(log.state(), settled, self.knows_all()), ahead)
    }

    fn prefetch_receipts(&self, state: &State, outbound: &Outbound) {
        let answered = self.receipts.iter().filter_map(|(_, Receipt { stream, runs, .. })| {
            Some((stream.at_sender(), runs.first()?.first..runs.last()?.range().end))
        });
        for (stream, _) in answered.clone() {
            outbound.prefetch_stream(stream);
            state.outbox.prefetch(stream);
        }
        for (stream, range) in answered.clone() {
            outbound.prefetch_flights(stream, range.clone());
            state.outbox.prefetch_places(stream, range);
        }
        answered.for_each(|(stream, range)| outbound.prefetch_payloads(stream, range));
    }

    /// Sends what is due, and gives the outcomes that are to be logged. [`sift`](Self::sift) must follow them.
    pub(super) fn advance(&mut self, state: &State, outbound: &mut Outbound, net: &mut Net) -> Vec<Settled> {
        let mut settled = Vec::new();
        outbound.advance(net, &mut collect(state, &mut settled));
        self.wide_sends.filter(state, settled, self.knows_all())
    }

    /// Call it before the outcomes that [`advance`](Self::advance) gave are logged. Their failures are its own word.
    pub(super) fn note_given_up(&self, log: &mut LogWriter<'_>, settled: &[Settled]) {
        for runs in settled.chunk_by(|a, b| a.0.stream == b.0.stream) {
            let failed =
                runs.iter().filter(|(.., it)| it.is_final() && !matches!(it, Status::Delivered { .. }));
            let (stream, end) =
                (runs[0].0.stream, failed.map(|(id, count, _)| id.seq + u64::from(*count)).max());
            if let (Party::Shard(_), Some(end)) = (stream.party, end) {
                log.record(Op::Stream(StreamChange::GiveUp { stream, end }));
            }
        }
    }

    /// Fetches what the commit is about to touch: all the streams at once, and then their messages.
    pub(super) fn prefetch_committed(&self, log: &LogWriter<'_>, outbound: &Outbound) {
        for action in log.committed_actions() {
            if let AfterCommit::Publish { stream, .. } | AfterCommit::Floor { stream, .. } = *action {
                outbound.prefetch_stream(stream);
            }
        }
        for action in log.committed_actions() {
            if let AfterCommit::Publish { stream, end } = *action {
                outbound.prefetch_flights(stream, end.saturating_sub(1)..end);
            }
        }
    }

    /// A receiver has had a stream up to `seen`. After a restore that can lie ahead, and new messages go on there.
    pub(super) fn skip_to(
        &self,
        log: &mut LogWriter<'_>,
        outbound: &mut Outbound,
        MessageId { stream, seq: seen }: MessageId,
    ) {
        let end = log.state().outbox.end(stream);
        // A forgotten stream to a client starts above all that the client has seen.
        let is_forgotten = end == 0 && matches!(stream.party, Party::Client(_));
        if end < seen && seen < SKIP_MAX && !is_forgotten {
            log.record(Op::Stream(StreamChange::Pass { stream, base: seen }));
            outbound.pass(stream, seen);
            log.after_commit(AfterCommit::Publish { stream, end: seen });
        }
    }

    /// A sieve is made from the state and leaves after its commit, since the next leader may ask for all in that.
    pub(super) fn sift(&self, log: &mut LogWriter<'_>, outbound: &mut Outbound) {
        while let Some((stream, range)) = outbound.poll_unsieved() {
            if log.state().outbox.get(&stream).is_some_and(|outbox| outbox.base < range.end) {
                log.record(Op::Stream(StreamChange::Pass { stream, base: range.end }));
            }
            let Some(outbox) = log.state().outbox.get(&stream) else { continue };
            let sieve = Box::new(Sieve::over(range.clone(), outbox.aside(range).map(|(seq, _)| seq)));
            log.after_commit(AfterCommit::Sieve { stream, sieve });
        }
    }
}

/// A shard asks about a stream that may have been idle since an earlier term. It is then told the floor.
fn reopen(log: &mut LogWriter<'_>, outbound: &mut Outbound, stream: StreamKey) {
    let floor = log.state().outbox.end(stream);
    if matches!(stream.party, Party::Shard(_)) && outbound.open(stream, floor) {
        log.after_commit(AfterCommit::Floor { stream, floor });
    }
}

/// On each ordinary stream to a party, the last message that was sent before this place in the order.
fn last_before(state: &State, party: Party, order: u64) -> impl Iterator<Item = (Track, u64)> {
    Track::usual().filter(|track| !track.is_safety()).filter_map(move |track| {
        // Those set aside have arrived or expired.
        let outbox = state.outbox.get(&StreamKey { party, track })?;
        let (mut low, mut high) = (outbox.base, outbox.end());
        while low < high {
            let middle = low.midpoint(high);
            match outbox.range(middle..high).find_map(|(seq, it)| Some((seq, it.as_ref()?.order))) {
                Some((seq, earlier)) if earlier < order => low = seq + 1,
                _ => high = middle,
            }
        }
        (low > outbox.base).then(|| (track, low - 1))
    })
}

/// Gathers news of sent messages into runs. That one is accepted is no news to an actor.
///
/// Nor is an actor told of a success that it expected, so when those ran does not matter. They settle as one.
fn collect(state: &State, runs: &mut Vec<Settled>) -> impl FnMut(MessageId, &Flight, &Status) {
    let mut is_last_untold = false;
    move |id, _, status| {
        if *status == Status::Accepted {
            return;
        }
        let is_untold = matches!(status, Status::Delivered { .. })
            && matches!(state.outbox.item(id.stream, id.seq), Some(Some(sent)) if sent.expects_success());
        let follows = |(first, count, _): &&mut Settled| {
            (first.stream, first.seq + u64::from(*count)) == (id.stream, id.seq)
        };
        match runs.last_mut().filter(follows) {
            Some((_, count, shared)) if is_untold && is_last_untold => {
                shared.widen(status);
                *count += 1;
            }
            Some((_, count, same)) if same == status => {
                is_last_untold = false;
                *count += 1;
            }
            _ => {
                is_last_untold = is_untold;
                runs.push((id, 1, status.clone()));
            }
        }
    }
}
