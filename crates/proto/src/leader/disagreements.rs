//! A shard that has [lost turns](super::losses) may lack messages that another still knows of. Only an operator can
//! mend that, so the log keeps each such finding, and the cluster is not healthy until it is released. A shard that goes
//! on from a copied directory cannot even tell what it lacks, which counts as a finding too.

use super::context::Context;
use crate::{
    LowerTime, ShardId,
    observe::Trouble,
    state::{Fact, Lack, Op, SetChange, State, StreamChange},
};

const SHARDS_DISAGREE: Trouble = Trouble::condition(
    "shards_disagree",
    "shards have gone back to different moments, so a group may be half done and a delivered message lost; restore \
     copies that were made while every node was stopped, or check the actors' states and run `tidegate release shards`",
);

const SHARDS_COPIED: Trouble = Trouble::condition(
    "shards_copied",
    "unless all copies were made while every node was stopped, a group may be half done, so check the actors' states; \
     then run `tidegate release shards`",
);

pub(super) fn note(cx: &mut Context, lack: Lack, other: ShardId) {
    if !cx.state().added.disagreements.contains_key(&(lack, other)) {
        cx.log.record(Op::Stream(StreamChange::Disagree { lack, other, stands: true }));
        cx.log.record(Op::Set(SetChange::Fact { fact: Fact::Disagreed, at: Some(cx.now) }));
    }
}

/// When the latest was found, if any stands. Releases before 0.8.0 noted no time.
pub(super) fn found_at(state: &State) -> Option<LowerTime> {
    let at = state.added.set_facts.get(&Fact::Disagreed).copied().unwrap_or_default();
    (!state.added.disagreements.is_empty()).then_some(at.lower)
}

/// Call it on each tick.
pub(super) fn report(cx: &mut Context) {
    let all = &cx.log.state().added.disagreements;
    if all.is_empty() {
        return;
    }
    if all.contains_key(&(Lack::Cut, cx.shard)) {
        let detail = format_args!("shard {} has gone on from a copied directory", cx.shard.0);
        cx.host.report_trouble(SHARDS_COPIED, detail);
        if all.len() == 1 {
            return;
        }
    }
    let detail = std::fmt::from_fn(|out| {
        let mut all = Vec::from_iter(all.keys());
        all.sort_unstable();
        let lacks = all.chunk_by(|a, b| a.0 == b.0).filter_map(|alike| {
            let what = match alike[0].0 {
                Lack::Deliveries => "answered from",
                Lack::Sends => "sent to",
                Lack::Cut => return None,
            };
            let others = Vec::from_iter(alike.iter().map(|(_, other)| other.0.to_string()));
            Some(format!("messages that it {what} shard {}", others.join(", ")))
        });
        write!(out, "shard {} has lost {}", cx.shard.0, Vec::from_iter(lacks).join(", and "))
    });
    cx.host.report_trouble(SHARDS_DISAGREE, detail);
}

pub(super) fn release(cx: &mut Context) {
    for (lack, other) in Vec::from_iter(cx.state().added.disagreements.keys().copied()) {
        cx.log.record(Op::Stream(StreamChange::Disagree { lack, other, stands: false }));
    }
}
