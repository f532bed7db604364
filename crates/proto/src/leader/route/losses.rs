//! Carries the words about a [loss of turns](crate::leader::losses) to the rules and the streams.

use super::Router;
use crate::{
    Lane, ShardId,
    group::GroupMessage,
    leader::{commits::AfterCommit, context::Context, losses, sets},
    net::frame::{Leadership, Stamp},
    rules::across::{Loss, RuleMessage, ToClaimant},
    state::Op,
    stream::{MessageId, Party, StreamKey, Track},
};

impl Router {
    pub(super) fn tell_of_loss(&mut self, cx: &mut Context) {
        for shard in self.losses.take_due(cx.state(), cx.host.net.now()) {
            cx.tell(shard, message(cx, Loss::WentBack), true);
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
            // A lost turn may have used this pass. The keeper repeats it.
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
                let message = Box::new(message(cx, Loss::Heard { told_in: leader.term, had }));
                // A deposed leader might know too little, but it cannot commit even nothing.
                cx.log.record(Op::Nothing);
                cx.log.seal_by(cx.host.net.step.at_once(Lane::Prompt));
                cx.log.after_commit(AfterCommit::Repeat { shard: from, message });
            }
            Loss::Heard { told_in, had }
                if told_in == cx.leadership.term && losses::is_untold(cx.state(), from) =>
            {
                // A stream cannot skip ahead before its inherited messages are on it. The shard is told again.
                if had.iter().any(|&(track, _)| self.sender.is_resuming(stream(track))) {
                    return;
                }
                for next in had.into_iter().map(|(track, seq)| MessageId { stream: stream(track), seq }) {
                    if cx.state().outbox.end(next.stream) < next.seq {
                        self.sender.skip_to(&mut cx.log, &mut self.outbound, next);
                        sets::note_later_shard(cx, from);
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
