//! Logs the changes to a shard's [topics](crate::topics). It keeps no state.

use smallvec::SmallVec;

use super::context::Context;
use crate::{
    Blob, Retention, Span,
    history::WallTime,
    state::{Listed, Op, Retained, RetainedChange, TopicChange, Topics},
};

/// The ring keeps so much, and for so long, for readers that follow. Others need a thread and the disk.
const RING_BYTES: usize = 256 << 10;
const RING_TIME: Span = Span::secs(10);
/// The most that one tick sorts of what is only old, and of what is too much.
const SORTED_BYTES_MAX: [usize; 2] = [64 << 10, 2 << 20];
/// A topic's open records are sealed once they are so many or so old...
const FILE_BYTES: u64 = 512 << 10;
const FILE_TIME: Span = Span::secs(3600);
/// ...or are this fraction of its retention, which drops only whole files...
const FILES_PER_RETENTION: u64 = 8;
/// ...or are the most, while all topics together have more than this. Each snapshot has them.
const OPEN_BYTES_MAX: u64 = 2 << 20;
/// The most files that one tick drops of a topic.
const DROPPED_FILES_MAX: usize = 64;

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

/// The change that must come just before an actor retires.
pub(super) fn retiring(slot: u32) -> Op {
    Op::Topic(TopicChange::Retiring(slot))
}

/// Call it in the first entry after a restore.
pub(super) fn note_restore(cx: &mut Context) {
    let (second, at) = times(cx);
    cx.log.record(Op::Topic(TopicChange::Restored { second, at }));
}

/// Call it on each tick. Replicas may differ in their settings and programs for a moment, so the leader alone judges.
pub(super) fn tend(cx: &mut Context) {
    if cx.state().added.topics.ring.end().next == 0 || cx.log.is_draining() {
        return;
    }
    if let Some(number) = first_to_stay(cx) {
        let patterns = cx.host.program.retentions().iter().map(|(pattern, _)| pattern.clone()).collect();
        cx.log.record(Op::Topic(TopicChange::SortBelow(number, patterns)));
    }
    for change in due_changes(cx) {
        cx.log.record(Op::Topic(TopicChange::Retained(change)));
    }
}

/// Of the ring, if any row is to leave. About half then do, so that this is seldom.
fn first_to_stay(cx: &Context) -> Option<u64> {
    let ring = &cx.state().added.topics.ring;
    let time = RING_TIME.min(cx.host.net.cluster.settings.keep_records_for / FILES_PER_RETENTION as i64);
    let [for_age, for_size] = SORTED_BYTES_MAX.map(|most| ring.bytes().saturating_sub(most));
    if ring.bytes() > RING_BYTES {
        return Some(ring.first_within(for_size.max(RING_BYTES / 2)));
    }
    let (_, oldest) = ring.rows_from(0).next()?;
    (oldest.order < Topics::second(cx.now.lower - time)).then(|| {
        ring.first_from_order(Topics::second(cx.now.lower - time / 2)).min(ring.first_within(for_age))
    })
}

fn due_changes(cx: &Context) -> Vec<RetainedChange> {
    let (retained, settings) = (&cx.state().added.retained, &cx.host.net.cluster.settings);
    let usual = Retention { time: settings.keep_records_for, bytes: settings.topic_bytes as u64 };
    let is_older = |second, time| second < Topics::second(cx.now.lower - time);
    let (mut changes, mut opens) = (Vec::new(), SmallVec::<[_; 8]>::new());
    for (name, topic) in retained.topics.iter() {
        let Retention { time, bytes } = Retained::retention(name, cx.host.program.retentions(), usual);
        if let Some(open) = &topic.open {
            if open.file.bytes >= FILE_BYTES.min(bytes / FILES_PER_RETENTION)
                || is_older(open.seconds[0], FILE_TIME.min(time / FILES_PER_RETENTION as i64))
            {
                changes.push(RetainedChange::Seal(name.clone()));
            } else {
                opens.push((open.file.bytes, name));
            }
        }
        let mut left = topic.bytes;
        let goes = |listed: &Listed| {
            let is_over = left > bytes;
            left = left.saturating_sub(listed.file.bytes);
            is_over || is_older(listed.second, time)
        };
        let files =
            topic.files.clone().take(DROPPED_FILES_MAX).map_while(|place| retained.file(topic, place));
        let count = files.take_while(goes).count() as u64;
        changes.extend((count > 0).then(|| RetainedChange::Drop(name.clone(), count)));
    }
    // The fullest go first.
    opens.sort_unstable();
    let mut open_bytes: u64 = opens.iter().map(|(bytes, _)| bytes).sum();
    while open_bytes > OPEN_BYTES_MAX
        && let Some((bytes, name)) = opens.pop()
    {
        open_bytes -= bytes;
        changes.push(RetainedChange::Seal(name.clone()));
    }
    changes
}
