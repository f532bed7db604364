//! Logs the changes to a shard's [topics](crate::topics). It keeps no state.

use super::context::Context;
use crate::{
    Blob, Span,
    history::WallTime,
    state::{Op, TopicChange, Topics},
};

/// The most that one tick frees.
const DROPPED_BYTES_MAX: usize = 4 << 20;

fn times(cx: &Context) -> (u64, WallTime) {
    (Topics::second(cx.now.lower), cx.host.observer.wall_time(cx.host.net.now()))
}

/// The change by which a turn publishes a record.
pub(super) fn publishing(cx: &mut Context, slot: u32, what: &Blob) -> Op {
    // Readers see it only once it is committed, and its turn may have nothing else that is in a hurry.
    cx.log.seal_by(cx.host.net.step.within(Span::ZERO));
    let (second, at) = times(cx);
    Op::Topic(TopicChange::Publish { second, at, slot, what: what.clone() })
}

/// Call it in the first entry after a restore.
pub(super) fn note_restore(cx: &mut Context) {
    let (second, at) = times(cx);
    cx.log.record(Op::Topic(TopicChange::Restored { second, at }));
}

/// Call it on each tick. Replicas may differ in their settings for a moment, so the leader alone judges.
pub(super) fn drop_old(cx: &mut Context) {
    let (ring, settings) = (&cx.state().added.topics.ring, &cx.host.net.cluster.settings);
    if ring.bytes() == 0 || cx.log.is_draining() {
        return;
    }
    let young = ring.first_from_order(Topics::second(cx.now.lower - settings.keep_records_for));
    let first = ring.first_within(settings.shard_records).max(young);
    if first > ring.start().next {
        let most = ring.first_within(ring.bytes().saturating_sub(DROPPED_BYTES_MAX));
        cx.log.record(Op::Topic(TopicChange::DropBelow(first.min(most))));
    }
}
