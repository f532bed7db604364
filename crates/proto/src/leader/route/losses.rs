//! Carries the words about a [loss of turns](crate::leader::losses) to the rules and the streams.

use super::Router;
use crate::{
    Lane, NodeId, Position, ShardId,
    group::GroupMessage,
    leader::{commits::AfterCommit, context::Context, disagreements, losses, stops},
    net::frame::{Leadership, Stamp, Submit},
    rules::across::{Loss, RuleMessage, ToClaimant},
    state::{Lack, Op, StreamChange},
    stream::{MessageId, Party, StreamKey, Track},
};

impl Router {
    pub(super) fn tell_of_loss(&mut self, cx: &mut Context) {
        for shard in self.losses.take_due(cx.state(), cx.host.net.now()) {
            cx.tell(shard, message(cx, Loss::WentBack), true);
        }
        disagreements::report(cx);
    }

    pub(crate) fn hear_of_second_copy(&mut self, cx: &mut Context, node: NodeId, last: Position) {
        stops::note_second_copy(cx, node, last);
        self.answer_restore(cx);
        self.route(cx);
    }

    /// The shard goes on from a copied directory. No shard would notice a client's group that the copies have torn.
    pub(crate) fn note_copy(&mut self, cx: &mut Context) {
        if cx.host.net.cluster.shards.len() > 1 {
            disagreements::note(cx, Lack::Cut, cx.shard);
            self.route(cx);
        }
    }

    /// A floor that comes before its sender's answer would wipe out the sign of lost messages.
    #[inline]
    pub(super) fn tally_before_floor(&mut self, cx: &mut Context, submit: &Submit) {
        let stream = submit.stream.at_receiver();
        if self.losses.is_telling()
            && matches!(stream.party, Party::Shard(from) if losses::is_untold(cx.state(), from))
            && cx.state().tally(stream).passed.is_none()
            && cx.state().received(stream).undecided < submit.floor
        {
            self.record(cx, Op::Stream(StreamChange::TallyPassed(stream)));
        }
    }

    pub(super) fn handle_rule_word(
        &mut self,
        cx: &mut Context,
        from: (ShardId, Leadership),
        stamp: Stamp,
        word: RuleMessage,
    ) {
        match word {
            RuleMessage::Loss(word) => self.handle_loss(cx, from, word),
            // A lost turn may have used this pass. The owner repeats it.
            RuleMessage::ToClaimant(ToClaimant::Pass { claim, .. })
                if claim.term != cx.leadership.term && losses::is_untold(cx.state(), from.0) => {}
            word => self.rules.handle_word(cx, &mut self.schedule, from, stamp, word),
        }
    }

    fn handle_loss(&mut self, cx: &mut Context, (from, leader): (ShardId, Leadership), word: Loss) {
        let stream = |track| StreamKey { party: Party::Shard(from), track };
        match word {
            Loss::WentBack => {
                if self.losses.hear(from, leader.term) {
                    self.rules.doubt_claims_of(cx, from);
                }
                let had = Track::all().map(|track| (track, cx.state().inbox.end(stream(track))));
                let had = had.filter(|&(_, end)| end > 0).collect();
                let state = cx.state();
                let used = Track::all().filter(|&track| state.outbox.end(stream(track)) > 0);
                let sent =
                    used.map(|it| (it, [state.tally(stream(it)).sent, state.sent(stream(it))])).collect();
                let message = Box::new(message(cx, Loss::Heard { told_in: leader.term, had, sent }));
                cx.log.reply_when_committed(AfterCommit::Repeat { shard: from, message });
                cx.log.seal_by(cx.host.net.step.at_once(Lane::Prompt));
            }
            Loss::Heard { told_in, had, sent }
                if told_in == cx.leadership.term && losses::is_untold(cx.state(), from) =>
            {
                // A stream cannot skip ahead before its inherited messages are on it. The shard is told again.
                if had.iter().any(|&(track, _)| self.sender.is_resuming(stream(track))) {
                    return;
                }
                for next in had.into_iter().map(|(track, seq)| MessageId { stream: stream(track), seq }) {
                    if cx.state().outbox.end(next.stream) < next.seq {
                        self.sender.skip_to(&mut cx.log, &mut self.outbound, next);
                        stops::note_later_shard(cx, from);
                    }
                }
                for (stream, [then, now]) in sent.into_iter().map(|(track, sent)| (stream(track), sent)) {
                    let (tally, received) = (cx.state().tally(stream), cx.state().received(stream));
                    if tally.received.lacks(&then) || tally.passed.unwrap_or(received).lacks(&now) {
                        disagreements::note(cx, Lack::Deliveries, from);
                        // The sender's floor closes the gap, so that the next restore does not find it again.
                        let send_by = cx.host.net.step.at_once(Lane::Prompt);
                        self.intake.ask_for(cx.host.net, stream, received.end..received.end, send_by);
                    }
                }
                losses::note_told(cx, from);
            }
            Loss::Heard { .. } => {}
        }
    }
}

fn message(cx: &Context, word: Loss) -> GroupMessage {
    let stamp = Stamp { at: cx.host.net.now(), moment: cx.now };
    GroupMessage::Rule { from: (cx.shard, cx.leadership), stamp, word: RuleMessage::Loss(word) }
}
