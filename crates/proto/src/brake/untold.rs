//! The stops that a replica or a fallback node is a witness of, until their shard's log has them.
//!
//! A stop can brake by its trip and then expire before any leader has seen it. Its set is stopped all the same. And if
//! the gateway was only asking to attach, no entry says that its successor owes a default stop. So the witness keeps
//! such a stop on its disk, and tells each leader until that is committed, whether or not it has a seat.

use std::collections::BTreeMap;

use super::{Shift, TripWord, relay::Relay};
use crate::{
    Boot, Instant, Kind, Lane, Moment, NodeId, SetId, ShardId, Span,
    group::GroupMessage,
    net::{
        Net,
        frame::{Frame, Stamp},
    },
    sets::{SeenStop, StopWord},
    stream::MessageId,
    timeouts::{BOOT_DOUBT, OUTAGE_JUMP},
};

/// The log has nearly every stop sooner than this.
const REPEAT: Span = Span::millis(50);
/// Two logs have nearly every stop sooner than this, so it seldom costs a write of its own.
const KEEP_AFTER: Span = Span::millis(10);
const TOLD_AT_ONCE_MAX: usize = 512;

/// Stops as the disk has them, with the timeline of their times on the clock of the host's boot.
pub(crate) type Written = (Stamp, Vec<SeenStop>);

impl TripWord {
    pub(crate) fn as_seen(self, needs_latch: bool) -> SeenStop {
        let Self { id, slot, set, kind, sent, .. } = self;
        SeenStop { id, slot, set, kind, sent, needs_latch }
    }
}

#[derive(Clone, Copy, Debug)]
struct Witnessed {
    stop: SeenStop,
    /// When it came, or the first of those that it has replaced.
    came: Instant,
    is_on_disk: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Untold {
    /// The latest of each kind for each actor.
    stops: BTreeMap<(u32, Option<SetId>, Kind), Witnessed>,
    /// What an earlier run left on the disk, with the timeline of its times.
    recalled: Option<(Stamp, Vec<SeenStop>)>,
    /// The disk has a stop that has since been logged or replaced.
    is_disk_stale: bool,
    look_at: Instant,
    tell_at: Instant,
}

impl Untold {
    pub(crate) fn add(&mut self, now: Instant, stop: SeenStop) {
        let new = Witnessed { stop, came: now, is_on_disk: false };
        let known = self.stops.entry((stop.slot, stop.set, stop.kind)).or_insert(new);
        let is_later = match known.stop.id.stream == stop.id.stream {
            true => known.stop.id.seq < stop.id.seq,
            false => known.stop.sent.lower < stop.sent.lower,
        };
        let needs_latch = known.stop.needs_latch || stop.needs_latch;
        if is_later || needs_latch != known.stop.needs_latch {
            self.is_disk_stale |= std::mem::take(&mut known.is_on_disk);
            known.stop = SeenStop { needs_latch, ..if is_later { stop } else { known.stop } };
        }
    }

    /// Takes up what was written in the boot `written_in`. After another boot, nobody knows how old the stops are.
    pub(crate) fn recall(&mut self, now: Instant, boot: Boot, written_in: u128, (stamp, stops): Written) {
        let Stamp { at, moment } = stamp;
        let stamp = match at + boot.ahead {
            at if written_in == boot.id && at <= now => Stamp { at, moment: moment.parted(BOOT_DOUBT) },
            _ => Stamp { at: now, moment: Moment { upper: moment.upper + OUTAGE_JUMP, ..moment } },
        };
        self.recalled = Some((stamp, stops));
    }

    /// When it next has something to write or to tell.
    pub(crate) fn due_at(&self) -> Instant {
        let has_any = !self.stops.is_empty() || self.is_disk_stale || self.recalled.is_some();
        if has_any { self.look_at } else { Instant::NEVER }
    }

    pub(crate) fn is_due(&self, now: Instant) -> bool {
        self.due_at() <= now
    }

    /// Takes the leader's answer.
    pub(crate) fn hear_noted(&mut self, noted: &[(MessageId, bool)]) {
        self.forget(|stop| noted.contains(&(stop.id, stop.needs_latch)));
    }

    pub(crate) fn forget(&mut self, is_logged: impl Fn(&SeenStop) -> bool) {
        for (_, logged) in self.stops.extract_if(.., |_, it| is_logged(&it.stop)) {
            self.is_disk_stale |= logged.is_on_disk;
        }
    }

    /// Whether the disk should be written now. A stop that `may_count` already is given longer to do so.
    pub(crate) fn wants_write(&mut self, net: &Net, may_count: impl Fn(&SeenStop) -> bool) -> bool {
        self.take_up_recalled(net);
        self.look_at = net.now() + KEEP_AFTER / 2;
        let is_overdue =
            |it: &Witnessed| net.now() - it.came >= if may_count(&it.stop) { REPEAT } else { KEEP_AFTER };
        self.is_disk_stale || self.stops.values().any(|it| !it.is_on_disk && is_overdue(it))
    }

    /// What is about to be written to the disk.
    pub(crate) fn for_disk(&mut self, net: &Net, boot: Option<Boot>, wanted: bool) -> Option<Written> {
        self.take_up_recalled(net);
        // A write for another cause takes no new stop along, since taking that off again would cost another.
        let takes_all = std::mem::take(&mut self.is_disk_stale) || wanted;
        self.stops.values_mut().for_each(|it| it.is_on_disk |= takes_all);
        let stops = Vec::from_iter(self.stops.values().filter(|it| it.is_on_disk).map(|it| it.stop));
        let stamp = Stamp { at: net.now() - boot?.ahead, moment: Relay::moment(net) };
        (!stops.is_empty()).then_some((stamp, stops))
    }

    /// Tells the shard's leader of those that are overdue.
    pub(crate) fn tell(&mut self, net: &mut Net, shard: ShardId, by: NodeId) {
        let now = net.now();
        let overdue = self.stops.values().filter(|it| self.tell_at <= now && now - it.came >= REPEAT);
        let stops: Vec<_> = overdue.map(|it| it.stop).take(TOLD_AT_ONCE_MAX).collect();
        if !stops.is_empty() {
            self.tell_at = now + REPEAT;
            let stamp = Stamp { at: now, moment: Relay::moment(net) };
            let message = GroupMessage::SetStop(StopWord::Seen { stops, stamp, by });
            let frame = Frame::Group { to: shard, forwarded: true, message };
            net.send_to_replicas(shard, net.step.at_once(Lane::Prompt), &frame);
        }
    }

    fn take_up_recalled(&mut self, net: &Net) {
        let Some((stamp, stops)) = self.recalled.take() else { return };
        let shift = Shift { theirs: stamp.timeline(net.drift_ppm()).at(net.now()), ours: Relay::moment(net) };
        stops
            .into_iter()
            .for_each(|stop| self.add(net.now(), SeenStop { sent: shift.moment(stop.sent), ..stop }));
        self.is_disk_stale = true;
    }
}
