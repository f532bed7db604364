//! Routes what has waited for a commit, and the outcomes of sends.

use super::Router;
use crate::{
    Lane, Peer, Priority, Reason, Span,
    leader::{commits::AfterCommit, context::Context, group::wide_sends::Settled, losses},
    net::frame::Receipt,
    state::{Op, StreamChange},
    stream::{MessageId, Party, Status},
};

impl Router {
    /// Passes on what has waited for a commit.
    pub(super) fn release_committed(&mut self, cx: &mut Context) {
        let step = cx.host.net.step;
        self.sender.prefetch_committed(&cx.log, &self.outbound);
        while let Some(action) = cx.log.poll_committed() {
            let (outbound, net) = (&mut self.outbound, &mut *cx.host.net);
            match action {
                AfterCommit::Receipt { stream, range, needed } => {
                    self.receipts.owe(step, stream, range, needed - cx.now.upper)
                }
                AfterCommit::Publish { stream, end } => outbound.publish(step, stream, end),
                AfterCommit::Hurry { stream } => {
                    self.receipts.hurry(step, stream);
                    outbound.hurry(net, stream)
                }
                AfterCommit::Floor { stream, floor } => outbound.raise_floor(stream, floor),
                AfterCommit::Sieve { stream, sieve } => outbound.send_sieve(net, stream, *sieve),
                AfterCommit::Group(committed) => self.handle_group_commit(cx, *committed),
                AfterCommit::Send { to, lane, frame } => net.send_to(to, step.at_once(lane), *frame),
                AfterCommit::Gateway(word) => word.send_by_all(net, Lane::Prompt),
                AfterCommit::Witness => {
                    crate::leader::stops::note_witness(cx);
                    self.answer_restore(cx);
                }
                AfterCommit::Node(node, frame) => {
                    net.send(Peer::Node(node), step.at_once(Lane::Prompt), *frame)
                }
                AfterCommit::Repeat { shard, message } => self.tell(cx, shard, *message, true),
            }
        }

        self.receipts.send_due(&cx.log, cx.host.net);
    }

    pub(crate) fn vouch_after(&mut self, cx: &mut Context, index: u64) {
        self.receipts.vouch_after(&cx.log, cx.host.net, index);
        if !self.participant.is_idle() || !self.coordinator.is_empty() {
            crate::leader::group::vouch_after(&cx.log, cx.host.net, (cx.shard, cx.leadership), index);
        }
    }

    pub(super) fn take_receipt(&mut self, cx: &mut Context, from: Peer, receipt: Receipt) {
        if self.sender.keep_receipt(from, receipt) {
            self.read_receipts(cx);
        }
    }

    #[inline]
    pub(super) fn read_receipts(&mut self, cx: &mut Context) {
        if self.sender.has_receipts() {
            let (settled, ahead) = self.sender.read_receipts(&mut cx.log, &mut self.outbound, cx.host.net);
            self.settle(cx, settled);
            for next in ahead {
                self.sender.skip_to(&mut cx.log, &mut self.outbound, next);
                // Any key could say the same, and so stop machines that are none of its own.
                if let crate::stream::Party::Shard(other) = next.stream.party {
                    crate::leader::stops::note_later_shard(cx, other);
                    self.answer_restore(cx);
                }
            }
            self.route(cx);
        }
    }

    pub(super) fn tend_sends(&mut self, cx: &mut Context) {
        self.read_receipts(cx);
        let settled = self.sender.advance(cx.log.state(), &mut self.outbound, cx.host.net);
        self.sender.note_given_up(&mut cx.log, &settled);
        self.settle(cx, settled);
        while let Some(id) = self.outbound.poll_late_extended() {
            self.keep_late_stops(cx, id, 1);
        }
        while let Some(id) = self.outbound.poll_late_ended() {
            cx.log.record(Op::Stream(StreamChange::Late { id, send: None }));
        }
        self.sender.sift(&mut cx.log, &mut self.outbound);
        self.route(cx);
    }

    fn settle(&mut self, cx: &mut Context, settled: Vec<Settled>) {
        let settled = losses::repeat_displaced_stops(cx, settled);
        let settled = expire_lapsed_commands(cx, settled);
        for (first, count, status) in crate::leader::sets::doubt_stale(cx.view(), settled) {
            // Only a failure has a bound on its report.
            if !matches!(status, Status::Delivered { .. }) {
                cx.log.seal_by(cx.host.net.step.within(Span::ZERO));
                cx.traces.note_settled(&cx.log, first, count, &status);
            }
            if let Status::Unconfirmed { .. } = status {
                // Little of the bound is left for the turn that gets the report.
                cx.urgency.hurry();
                cx.urgency.again();
                cx.log.seal_by(cx.host.net.step.send_by(Priority::Control, Span::ZERO));
            }
            if first.stream.track.is_safety() {
                // The actor may be waiting to hear that its stop has landed.
                self.executor.press(cx);
                cx.urgency.again();
                if status.is_final() && !status.settles_stop() {
                    self.keep_late_stops(cx, first, count);
                }
            }
            let settle = Op::Settle { first, count, status: status.clone() };
            cx.log.make_room(settle.bytes());
            cx.recorder.handle_settled(&mut cx.log, &cx.host, (first, count), &status);
            cx.log.append(settle);
            self.route(cx);
        }
    }

    /// These messages are about to leave their outbox, and the next leader must go on repeating the trips' stops among them.
    fn keep_late_stops(&mut self, cx: &mut Context, first: MessageId, count: u32) {
        for id in (first.seq..first.seq + u64::from(count)).map(|seq| MessageId { seq, ..first }) {
            let is_stop = |to, kind, payload: &[u8]| {
                let (trips, kind) = (cx.host.rules.trips(), cx.host.program.true_kind(kind, payload));
                trips.is_stop(kind) == Some(true) || trips.spawned_pairs(to).any(|it| it.0 == kind)
            };
            if let Some(send) = self.outbound.log_late(id, is_stop) {
                cx.log.record(Op::Stream(StreamChange::Late { id, send: Some(Box::new(send)) }));
            }
        }
    }
}

/// A new leader voids each permitted command that has expired, which its gateway cannot tell from one that a rule withdrew.
fn expire_lapsed_commands(cx: &Context, settled: Vec<Settled>) -> Vec<Settled> {
    let is_superseded = |(first, _, status): &Settled| matches!((first.stream.party, status), (Party::Client(_), Status::Missed(why)) if **why == Reason::Superseded);
    if !settled.iter().any(is_superseded) {
        return settled;
    }
    let mut told = Vec::new();
    for run in settled {
        let ids = (run.0.seq..run.0.seq + u64::from(run.1)).map(|seq| MessageId { seq, ..run.0 });
        let has_lapsed = |id| cx.state().has_lapsed(id, cx.now.upper);
        if is_superseded(&run) && ids.clone().any(has_lapsed) {
            let status = |id| if has_lapsed(id) { Status::missed(Reason::Expired) } else { run.2.clone() };
            told.extend(ids.map(|id| (id, 1, status(id))));
        } else {
            told.push(run);
        }
    }
    told
}
