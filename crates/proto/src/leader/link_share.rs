//! What messages may add to a log while the link is short.
//!
//! A log commits in order, so urgent work waits for all that is ahead of it there. Less urgent work is therefore
//! kept out while the node has more to send than the link carries in a tick or so. Arrivals are left in their
//! streams, which holds their senders back. New sends are refused, and give way to arrivals, which have
//! already been paid for.

use super::{
    context::{Context, View},
    execute::Plain,
    log::UNIT_BYTES_MAX,
    staged::Staging,
};
use crate::{
    Part, Pool, Priority,
    stream::{Intake, StreamKey},
};

/// Each byte of a log crosses the link this often.
pub(super) const FOLLOWERS: usize = 2;
/// A log that may hold less than this would only let a stream's messages expire.
const TRICKLE_BYTES: usize = 4 << 10;
/// No stop waits in a planning log, so it may hold this much more.
const PLANNING_TIMES: usize = 8;

/// Until the link is short, a burst may take this many times as long, and have this much in any case.
const BURST_TIMES: i64 = 3;
const BURST_BYTES_MIN: usize = 32 << 10;
/// Even heavy loss leaves control messages twice this.
const CONTROL_BYTES_MIN: usize = 24 << 10;
/// By priority, how long all that waits may take to leave.
const QUARTER_TICKS: [i64; 4] = [32, 32, 6, 4];

/// How many more bytes of this priority may be logged, if the link limits that.
fn link_room(cx: &Context, staging: &Staging, priority: Priority, is_arrival: bool) -> Option<usize> {
    let quarters = QUARTER_TICKS[priority as usize] + i64::from(is_arrival);
    // A stop goes out with all that is ahead of it.
    let share = if cx.pool == Pool::Equipment && priority > Priority::Control { 4 } else { 1 };
    let window = &cx.host.net.window;
    let spare = if window.is_short() || is_arrival && cx.pool == Pool::Equipment {
        window.spare(priority, quarters)? / FOLLOWERS / share
    } else if is_arrival {
        return None;
    } else {
        (window.spare(priority, quarters * BURST_TIMES)? / FOLLOWERS).max(BURST_BYTES_MIN)
    };
    let staged = if priority > Priority::Control { staging.turn_bytes() } else { 0 };
    Some(spare.saturating_sub(cx.log.open_bytes() + staged))
}

/// The most that this priority may leave uncommitted, if losses limit that.
fn loss_limit(view: View, priority: Priority) -> Option<usize> {
    let limit = view.host.net.halts.limit(view.host.net.now())?;
    let limit = if priority > Priority::Control { limit } else { limit.max(CONTROL_BYTES_MIN) };
    let limit = if view.pool == Pool::Equipment { limit } else { limit * PLANNING_TIMES };
    Some(if priority == Priority::Bulk { limit } else { limit * 2 })
}

fn loss_room(cx: &Context, priority: Priority) -> Option<usize> {
    Some(loss_limit(cx.view(), priority)?.saturating_sub(cx.log.uncommitted_bytes() + cx.log.open_bytes()))
}

/// Whether losses leave this priority next to no room.
pub(super) fn is_trickling(cx: &Context, priority: Priority) -> bool {
    priority > Priority::Control && loss_limit(cx.view(), priority).is_some_and(|limit| limit < TRICKLE_BYTES)
}

/// Whether a message that will wait no longer for the losses to end must be refused.
pub(super) fn is_lost_on(cx: &Context, priority: Priority, bytes: usize) -> bool {
    is_trickling(cx, priority) && loss_room(cx, priority) < Some(bytes)
}

/// The most of a batch's changes that share an entry. An entry leaves whole, and a stop may have to follow it.
pub(super) fn bundle_bytes(view: View, part: Part) -> usize {
    if part == Part::Body { view.host.net.window.size().min(UNIT_BYTES_MAX) } else { UNIT_BYTES_MAX }
}

pub(super) fn has_link_share(
    cx: &Context,
    intake: &Intake,
    staging: &Staging,
    plain: &Plain,
    stream: StreamKey,
) -> bool {
    let priority = stream.track.priority();
    // Plain messages are in no entry yet, but may all be logged in this very step.
    let is_taken = |room: Option<usize>| room.is_some_and(|room| room <= plain.bytes());
    let is_lossy =
        || loss_limit(cx.view(), priority) >= Some(TRICKLE_BYTES) && is_taken(loss_room(cx, priority));
    priority <= Priority::Control
        || !is_taken(link_room(cx, staging, priority, true)) && !is_lossy()
        || intake.is_awaited(stream)
}

/// The bytes of control, normal and bulk messages that a batch may send, if the link limits that.
pub(super) fn link_budget(cx: &Context, staging: &Staging) -> Option<[usize; 3]> {
    let room =
        |priority| link_room(cx, staging, priority, false).into_iter().chain(loss_room(cx, priority)).min();
    Some([room(Priority::Control)?, room(Priority::Normal)?, room(Priority::Bulk)?])
}
