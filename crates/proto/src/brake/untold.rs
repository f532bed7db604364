//! The trips' stops that a replica or a fallback node is a witness of, until their shard's log has them.
//!
//! A stop can brake by its trip, or by nothing, and then expire before any leader has seen it. It counts all the same.
//! So the witness keeps the whole stop on its disk, and tells each leader until that is committed, whether or not it has a
//! seat.
//!
//! # What it costs
//!
//! The leader is a witness too, and tells itself first. Its answer goes to all three replicas, so the others seldom tell it
//! anything. A witness tells of a few stops for each machine at a time, and of one while it gets no answer.

mod former;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

pub(crate) use self::former::FormerWritten;
use super::{Shift, relay::Relay};
use crate::{
    Blob, Boot, Instant, Kind, Lane, Moment, NodeId, Peer, SetId, ShardId, Span,
    group::GroupMessage,
    net::{
        Net,
        frame::{Frame, Stamp},
    },
    sets::{StopWord, Stopper},
    stream::{MessageId, Party},
    timeouts::{BOOT_DOUBT, LATE_PAUSE_MAX, LATE_STOPS_AT_ONCE, OUTAGE_JUMP},
    wire::{
        FRAME_BYTES_MAX,
        stop::{Noted, OwedStop, lasted_with},
    },
};

/// The log has nearly every stop sooner than this.
const REPEAT: Span = Span::millis(50);
/// Two logs have nearly every stop sooner than this, so it seldom costs a write of its own.
const KEEP_AFTER: Span = Span::millis(10);
/// Once it has been answered, a witness pauses for this long for each stop that it has told of. So a backlog takes only a
/// part of the leader's time, and its replays share their entries and packets.
const PAUSE_PER_STOP: Span = Span::millis(4);
/// While the leader takes a backlog by itself, the other witnesses wait for up to this long.
const LEFT_TO_LEADER: Span = Span::secs(1);
/// A logged stop does no harm on the disk, so a backlog that only shrinks is written anew this seldom.
const REWRITE_AFTER: Span = Span::millis(500);
const FRAMES_AT_ONCE_MAX: usize = 4;
/// The stops of one sort may differ in their fields or senders so many times. Beyond so many different fields, the oldest stands as nobody's.
const VARIANTS_MAX: usize = 64;
/// Stops beyond so many bytes go to the disk as nobody's, without their fields.
const WRITTEN_BYTES_MAX: usize = 256 << 10;

/// Stops as the disk has them, with the timeline of their times on the clock of the host's boot.
pub(crate) type Written = (Stamp, Vec<OwedStop>);

/// An actor, and a stop's scope, kind and holder.
type Sort = (u32, Option<SetId>, Kind, Stopper);
/// Of the stops of one sort that have the same fields and sender, only the latest is kept.
type Key = (Sort, (Blob, Option<(Party, u32)>));

fn key_of(&OwedStop { id, slot, sender, ref stop, .. }: &OwedStop) -> Key {
    let sender = (stop.from != Stopper::Nobody).then_some((id.stream.party, sender));
    ((slot, stop.scope, stop.kind, stop.from.clone()), (stop.payload.clone(), sender))
}

#[derive(Clone, Debug)]
struct Witnessed {
    owed: OwedStop,
    /// When it came, or the first of those that it has replaced.
    came: Instant,
    told_at: Instant,
    is_on_disk: bool,
}

/// A witness's last word to the leader.
#[derive(Clone, Copy, Debug)]
struct Told {
    at: Instant,
    pause: Span,
    is_answered: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Untold {
    /// Those that have come since the last look. The log has most by then, so they are sorted only if it lacks them.
    fresh: Vec<(Instant, OwedStop)>,
    stops: BTreeMap<Key, Witnessed>,
    /// What an earlier run left on the disk, with the timeline of its times.
    recalled: Option<Written>,
    /// The disk has a stop that has since been logged or replaced.
    is_disk_stale: bool,
    written_at: Instant,
    look_at: Instant,
    told: Option<Told>,
    /// When the leader last noted a stop of which this witness had yet to tell.
    forestalled_at: Option<Instant>,
}

impl Untold {
    pub(crate) fn add(&mut self, now: Instant, owed: OwedStop) {
        self.fresh.push((now, owed));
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

    /// Whether the log may lack a stop that has come here for this actor.
    pub(crate) fn has_any_for(&self, slot: u32) -> bool {
        let recalled = self.recalled.iter().flat_map(|it| &it.1);
        let fresh = self.fresh.iter().map(|it| &it.1);
        fresh.chain(recalled).chain(self.stops.values().map(|it| &it.owed)).any(|it| it.slot == slot)
    }

    /// When it next has something to write or to tell.
    pub(crate) fn due_at(&self) -> Instant {
        let is_idle = self.fresh.is_empty() && self.stops.is_empty() && self.recalled.is_none();
        if is_idle && !self.is_disk_stale { Instant::NEVER } else { self.look_at }
    }

    pub(crate) fn is_due(&self, now: Instant) -> bool {
        self.due_at() <= now
    }

    /// Takes the leader's answer.
    pub(crate) fn hear_noted(&mut self, net: &mut Net, shard: ShardId, noted: &[Noted<MessageId>]) {
        let noted = FxHashMap::from_iter(noted.iter().map(|it| (it.name, it.lasted)));
        let is_noted = |owed: &OwedStop| noted.get(&owed.id).is_some_and(|&lasted| lasted >= owed.lasted);
        for it in self.stops.values().filter(|it| is_noted(&it.owed)) {
            match &mut self.told {
                Some(told) if it.told_at != Instant::LONG_AGO => told.is_answered = true,
                _ => self.forestalled_at = Some(net.now()),
            }
        }
        self.forget(net, shard, is_noted);
    }

    /// Notes those whose messages can have no turn any more. A leader takes those at once.
    pub(crate) fn note_dropped(&mut self, is_dropped: impl Fn(&OwedStop) -> bool) {
        let all =
            self.fresh.iter_mut().map(|it| &mut it.1).chain(self.stops.values_mut().map(|it| &mut it.owed));
        all.filter(|it| !it.is_late).for_each(|it| it.is_late = is_dropped(it));
    }

    /// Drops those that the log has, and tells the senders that are still repeating them.
    pub(crate) fn forget(&mut self, net: &mut Net, shard: ShardId, is_logged: impl Fn(&OwedStop) -> bool) {
        let fresh = self.fresh.extract_if(.., |(_, it)| is_logged(it)).map(|(_, it)| it);
        let older = self.stops.extract_if(.., |_, it| is_logged(&it.owed)).map(|(_, it)| {
            self.is_disk_stale |= it.is_on_disk;
            it.owed
        });
        tell_senders(
            net,
            shard,
            Vec::from_iter(fresh.chain(older).filter(|it| it.is_late).map(|it| it.noted())),
        );
    }

    /// Whether the disk should be written now. A stop that `may_count` already is given longer to do so.
    pub(crate) fn wants_write(&mut self, net: &Net, may_count: impl Fn(&OwedStop) -> bool) -> bool {
        self.take_up_recalled(net);
        std::mem::take(&mut self.fresh).into_iter().for_each(|(came, owed)| self.file(net, came, owed));
        self.look_at = net.now() + KEEP_AFTER / 2;
        let is_overdue =
            |it: &Witnessed| net.now() - it.came >= if may_count(&it.owed) { REPEAT } else { KEEP_AFTER };
        self.is_disk_stale && (self.stops.is_empty() || self.written_at + REWRITE_AFTER <= net.now())
            || self.stops.values().any(|it| !it.is_on_disk && is_overdue(it))
    }

    /// What is about to be written to the disk.
    pub(crate) fn for_disk(&mut self, net: &Net, boot: Option<Boot>, wanted: bool) -> Option<Written> {
        self.take_up_recalled(net);
        // A write for another cause takes no new stop along, since taking that off again would cost another.
        self.written_at = net.now();
        let takes_all = std::mem::take(&mut self.is_disk_stale) || wanted;
        self.stops.values_mut().for_each(|it| it.is_on_disk |= takes_all);
        let (mut stops, mut bytes) = (Vec::new(), 0);
        for Witnessed { owed, .. } in self.stops.values().filter(|it| it.is_on_disk) {
            bytes += owed.stop.payload.len();
            stops.push(if bytes <= WRITTEN_BYTES_MAX { owed.clone() } else { owed.as_nobodys() });
        }
        let stamp = Stamp { at: net.now() - boot?.ahead, moment: Relay::moment(net) };
        (!stops.is_empty()).then_some((stamp, stops))
    }

    /// Tells the shard's leader of those that are overdue, beginning with those that have waited longest for that.
    pub(crate) fn tell(&mut self, net: &mut Net, shard: ShardId, by: NodeId, leads: bool) {
        let now = net.now();
        // Only a stop that it has told of can still be waiting for an answer.
        let is_answered = self.told.is_none_or(|it| it.is_answered)
            || self.stops.values().all(|it| it.told_at == Instant::LONG_AGO);
        if self.told.is_some_and(|it| now < it.at + if is_answered { it.pause } else { it.pause.max(REPEAT) })
        {
            return;
        }
        let most = if is_answered { LATE_STOPS_AT_ONCE } else { 1 };
        let is_forestalled =
            !leads && self.forestalled_at.is_some_and(|at| now - at < LATE_PAUSE_MAX + REPEAT);
        let patience = if is_forestalled { LEFT_TO_LEADER } else { REPEAT };
        let is_overdue = |it: &&mut Witnessed| {
            it.told_at + REPEAT <= now && (leads && it.owed.is_late || now - it.came >= patience)
        };
        let mut overdue = Vec::from_iter(self.stops.values_mut().filter(is_overdue));
        // A sender's latest stop goes first, since its earlier ones may then need no turn.
        overdue.sort_by_key(|it| (it.told_at, std::cmp::Reverse(it.owed.stop.given.lower)));
        let mut counts = FxHashMap::<u32, usize>::default();
        let mut overdue = overdue.into_iter().filter(|it| {
            let count = counts.entry(it.owed.slot).or_default();
            *count += 1;
            *count <= most
        });
        let mut pause = Span::ZERO;
        for _ in 0..FRAMES_AT_ONCE_MAX {
            let (mut stops, mut bytes) = (Vec::new(), 0);
            while bytes < FRAME_BYTES_MAX
                && let Some(next) = overdue.next()
            {
                (next.told_at, bytes) = (now, bytes + next.owed.stop.bytes());
                stops.push(next.owed.clone());
            }
            if stops.is_empty() {
                break;
            }
            pause = (pause + PAUSE_PER_STOP * stops.len() as i64).min(LATE_PAUSE_MAX);
            self.told = Some(Told { at: now, pause, is_answered: false });
            let stamp = Stamp { at: now, moment: Relay::moment(net) };
            let message = GroupMessage::SetStop(StopWord::Seen { stops, stamp, by });
            let frame = Frame::Group { to: shard, forwarded: true, message };
            // A leader that gets no answer from itself may have been deposed.
            match leads && is_answered {
                true => net.send(Peer::Node(by), net.step.at_once(Lane::Prompt), frame),
                false => net.send_to_replicas(shard, net.step.at_once(Lane::Prompt), &frame),
            }
        }
    }

    fn file(&mut self, net: &Net, came: Instant, owed: OwedStop) {
        self.file_under(net, key_of(&owed), came, owed);
    }

    /// If a sort has too many, one goes: first the oldest that has a later one with the same fields.
    fn make_room(&mut self, net: &Net, sort: &Sort) {
        let variants =
            || self.stops.range((sort.clone(), Default::default())..).take_while(|it| it.0.0 == *sort);
        if variants().nth(VARIANTS_MAX).is_none() {
            return;
        }
        let all = Vec::from_iter(variants().map(|(key, it)| (it.owed.stop.given.lower, key)));
        let alike = all.chunk_by(|a, b| a.1.1.0 == b.1.1.0).filter(|it| it.len() > 1);
        let spare = alike.filter_map(|it| Some((it.iter().min()?, it.iter().max()))).min();
        let Some((oldest, heir)) = spare.or_else(|| Some((all.iter().min()?, None))) else { return };
        let (oldest, heir) = (oldest.1.clone(), heir.map(|it| it.1.clone()));
        let Some(Witnessed { owed, came, .. }) = self.stops.remove(&oldest) else { return };
        match heir {
            Some(heir) => self.file_under(net, heir, came, owed),
            None => self.file(net, came, owed.as_nobodys()),
        }
    }

    fn file_under(&mut self, net: &Net, key: Key, came: Instant, owed: OwedStop) {
        let Some(known) = self.stops.get_mut(&key) else {
            let sort = key.0.clone();
            self.stops.insert(key, Witnessed { owed, came, told_at: Instant::LONG_AGO, is_on_disk: false });
            return self.make_room(net, &sort);
        };
        let (old, is_for_actor) = (&mut known.owed, owed.is_for_actor);
        let is_later = match (old.id.stream, old.epoch) == (owed.id.stream, owed.epoch) {
            true => old.id.seq < owed.id.seq,
            false => old.stop.given.lower < owed.stop.given.lower,
        };
        old.is_late |= old.id == owed.id && owed.is_late;
        let is_dynamic = owed.stop.scope.is_some_and(|set| net.cluster.dynamic_sets.contains_key(&set));
        let [known_span, new_span] = [&*old, &owed].map(|it| (it.stop.given, it.lasted));
        let lasted = match is_dynamic && (old.id, old.epoch) != (owed.id, owed.epoch) {
            true if is_later => lasted_with(new_span, known_span),
            true => lasted_with(known_span, new_span),
            false => old.lasted.max(owed.lasted),
        };
        if is_later || lasted > old.lasted {
            self.is_disk_stale |= std::mem::take(&mut known.is_on_disk);
        }
        if is_later {
            // A button that repeats a stop with a long deadline must not put its turn off for ever.
            let expires = old.expires.min(owed.expires);
            *old = OwedStop { expires, is_for_actor: old.is_for_actor, ..owed };
        }
        old.is_for_actor |= is_for_actor;
        old.lasted = lasted;
    }

    fn take_up_recalled(&mut self, net: &Net) {
        let Some((stamp, stops)) = self.recalled.take() else { return };
        let shift = Shift { theirs: stamp.timeline(net.drift_ppm()).at(net.now()), ours: Relay::moment(net) };
        stops.into_iter().for_each(|owed| self.file(net, net.now(), shift.owed(owed)));
        self.is_disk_stale = true;
    }
}

/// Tells the senders of these [late](crate::net::frame::Path::Late) messages that they need not repeat them.
pub(crate) fn tell_senders(net: &mut Net, shard: ShardId, mut settled: Vec<Noted<MessageId>>) {
    settled.sort_unstable();
    for ids in settled.chunk_by(|a, b| a.name.stream == b.name.stream) {
        let (stream, seqs) = (
            ids[0].name.stream,
            ids.iter().map(|it| Noted { name: it.name.seq, lasted: it.lasted }).collect(),
        );
        let stream =
            crate::net::frame::StreamId { from: stream.party, to: Party::Shard(shard), track: stream.track };
        net.send_to(stream.from, net.step.at_once(Lane::Prompt), Frame::Noted { stream, seqs });
    }
}
