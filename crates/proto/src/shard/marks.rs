//! How a shard's time outlives its leader, when the next one has not heard it.
//!
//! A *mark* is a reading of the shard's clocks on this host's own, taken when the log ended at some entry. Every
//! replica keeps marks, also on disk, where they stay good for as long as the host keeps its boot. In an election
//! of all members, each gives the winner its marks, and so does a member that is out. The winner uses those whose
//! entries it holds.
//!
//! A pair does not wait long for the member that is out, and so may lose the time though that has kept it. Its leader
//! goes on asking for a mark from before the loss, which saves the messages whose senders are silent.
//!
//! # Why it is safe
//!
//! A mark bounds the time since its entry. The two entries' own times bound how much of that had passed when the
//! winner's last entry was made. The difference bounds the time since that last entry, which is all that the new
//! timeline needs. It works out as the mark's reading, with the clocks parted by as much more as they parted
//! between the two entries. So a mark holds its reading with its entry's width taken out, and the winner puts its
//! own last entry's in.

use std::{collections::BTreeMap, hash::BuildHasher};

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::Shard;
use crate::{
    Boot, HORIZON, Instant, Lane, LowerTime, Moment, NodeId, Peer, Position, Role, Span, Timeline,
    brake::untold::FormerWritten,
    codec,
    host::Host,
    net::frame::{Frame, OldMark, Stamp},
    operations::Operation,
    replication::Interregnum,
    state::{Outages, Record},
    timeouts::{BOOT_DOUBT, OUTAGE_JUMP},
};

/// An older mark would add over 2 ms of doubt for the entries since.
const MARK_EVERY: Span = Span::secs(1);
/// How long after its start one of a pair waits for the marks of the member that is out, if it has none itself.
const ABSENT_MARKS_WITHIN: Span = Span::millis(250);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct ClockMark {
    entry: Position,
    made: LowerTime,
    reading: Stamp,
}

#[derive(Debug, Default)]
pub(super) struct Marks {
    latest: Option<ClockMark>,
    /// One whose entry is committed, so that every winner holds it.
    settled: Option<ClockMark>,
    /// This run has written one to the disk.
    has_kept_settled: bool,
    /// The last entry that has been looked at.
    seen: Position,
    /// What others have given it: their latest, and their settled ones.
    given: BTreeMap<(NodeId, bool), (Position, Stamp)>,
    /// The latest and the settled one from before the others lost the time.
    before_loss: [Option<ClockMark>; 2],
    /// The members that have none from before a loss, and which loss.
    lacking: BTreeMap<NodeId, Moment>,
}

fn width(moment: Moment) -> Span {
    Span(moment.upper.0) - Span(moment.lower.0)
}

impl ClockMark {
    /// The same on a clock that is this much ahead.
    fn shifted(self, by: Span) -> Self {
        Self { reading: Stamp { at: self.reading.at + by, ..self.reading }, ..self }
    }

    /// False if the time was lost between its entry and its reading.
    fn is_narrow(self) -> bool {
        Span(self.reading.moment.upper.0) - Span(self.made.0) < HORIZON
    }

    /// Whether its entry is no later than the last before a loss of the time. With its entry's width taken out, a
    /// reading's lower clock is close to that entry's upper one, which the loss makes jump.
    fn is_from_before(self, lost: Moment) -> bool {
        let jump = Span(self.reading.moment.lower.0) - Span(lost.upper.0);
        self.is_narrow() && self.made <= lost.lower && jump < HORIZON
    }
}

impl Marks {
    /// Each with whether it is settled.
    fn own(&self) -> impl Iterator<Item = (bool, (Position, Stamp))> {
        let marks = [(false, self.latest), (true, self.settled)].into_iter();
        marks.filter_map(|(is_settled, mark)| Some((is_settled, (mark?.entry, mark?.reading))))
    }
}

/// The narrowest bounds that these give together. A host that was frozen unseen understates the time, so a
/// reading that `least` or another one contradicts is left out.
fn narrowest(readings: &[Moment], last: Moment, least: LowerTime) -> Option<Moment> {
    let lower = readings.iter().map(|reading| reading.lower).fold(least, LowerTime::max);
    let uppers = readings.iter().map(|reading| reading.upper);
    Some(Moment { upper: uppers.filter(|&upper| upper - last.upper >= lower - last.lower).min()?, lower })
}

impl Shard {
    /// Takes up the marks on the disk, if they were made in this boot of the host, and the untold stops behind them.
    pub(crate) fn recall_marks(&mut self, now: Instant, boot: Boot) {
        let Ok(((id, marks), rest)) =
            postcard::take_from_bytes::<(u128, [Option<ClockMark>; 2])>(self.replica.note())
        else {
            return;
        };
        if let Ok((former, rest)) = postcard::take_from_bytes::<Option<FormerWritten>>(rest)
            && let Some(written) = former.map(Into::into).or_else(|| postcard::from_bytes(rest).ok()?)
        {
            self.untold.recall(now, boot, id, written);
        }
        [self.marks.latest, self.marks.settled] = marks.map(|mark| {
            let mut mark = mark?.shifted(boot.ahead);
            mark.reading.moment = mark.reading.moment.parted(BOOT_DOUBT);
            Some(mark).filter(|mark| id == boot.id && mark.reading.at <= now)
        });
    }

    /// The node's clock has stood still for this long. A follower soon has its leader's time again anyway.
    pub(crate) fn make_up_time(&mut self, lost: Span) {
        if let Some(leader) = &mut self.leader {
            leader.make_up_time(lost);
            self.timeline = Some(leader.timeline);
        }
    }

    /// Call it when the timeline is good for the whole log. The mark shares its entry's sync.
    pub(super) fn mark_time(&mut self, host: &Host) {
        let entry = self.replica.log().last();
        let Some(timeline) = self.timeline.filter(|_| entry != self.marks.seen) else { return };
        let Some(time) =
            self.replica.log().entry(entry.index).and_then(|it| time_of(&it.bytes)).or_else(|| {
                self.catch_up();
                (entry.index > 0).then(|| self.state.time())
            })
        else {
            return;
        };
        self.settle_mark();
        let (marks, now) = (&mut self.marks, host.net.now());
        marks.seen = entry;
        if marks
            .latest
            .is_some_and(|mark| mark.entry.term == entry.term && time.lower - mark.made < MARK_EVERY)
        {
            return;
        }
        let reading = Stamp { at: now, moment: timeline.at(now).parted(Span::ZERO - width(time)) };
        let has_jumped = |old: ClockMark| {
            let age = reading.moment.since(old.reading.timeline(host.net.drift_ppm()).at(now));
            old.is_narrow() && age.least.max(age.most) > HORIZON
        };
        if marks.latest.is_some_and(has_jumped) {
            marks.before_loss = [marks.latest, marks.settled];
        }
        marks.latest = Some(ClockMark { entry, made: time.lower, reading });
        marks.given.clear();
        self.keep_marks(host);
    }

    /// Later marks take the settled one to the disk with them, but a quiet shard may make no other.
    pub(super) fn settle_first_mark(&mut self, host: &Host) {
        if !self.marks.has_kept_settled {
            self.settle_mark();
            self.marks.settled.into_iter().for_each(|_| self.keep_marks(host));
        }
    }

    fn keep_marks(&mut self, host: &Host) {
        self.write_note(host, false);
    }

    /// Writes the marks and the [untold stops](crate::brake::untold), whose times both rest on the host's boot.
    pub(super) fn write_note(&mut self, host: &Host, is_for_stops: bool) {
        let stops = self.untold.for_disk(&host.net, host.boot(), is_for_stops);
        let marks = &mut self.marks;
        marks.has_kept_settled = marks.settled.is_some();
        if let Some(Boot { id, ahead }) = host.boot() {
            let kept =
                [marks.latest, marks.settled].map(|mark| mark.map(|it| it.shifted(Span::ZERO - ahead)));
            self.replica.keep_note(codec::exactly(&(id, kept, None::<FormerWritten>, stops)));
        }
    }

    fn settle_mark(&mut self) {
        let (log, committed) = (self.replica.log(), self.replica.committed());
        // An entry of the log's last term cannot have been undone.
        let is_kept = |entry: Position| log.holds(entry) || entry.term == log.last().term;
        let latest = self.marks.latest.filter(|mark| mark.entry.index <= committed && is_kept(mark.entry));
        self.marks.settled = latest.or(self.marks.settled);
    }

    /// They go ahead of a vote in an election of all members, in the same envelope.
    pub(super) fn give_marks(&mut self, host: &mut Host, to: NodeId) {
        self.settle_mark();
        for (is_settled, (entry, reading)) in self.marks.own() {
            let frame = Frame::Mark { shard: self.id, entry, reading, is_settled };
            host.net.send(Peer::Node(to), host.net.step.at_once(Lane::Prompt), frame);
        }
    }

    pub(super) fn take_mark(&mut self, from: NodeId, entry: Position, reading: Stamp, is_settled: bool) {
        self.marks.given.insert((from, is_settled), (entry, reading));
    }

    /// The member that is out, if this replica may need its marks.
    fn absent_timekeeper(&self) -> Option<NodeId> {
        let lacks_time = || self.timeline.is_none() && self.readings().next().is_none();
        self.replica.seats().out().filter(|_| self.replica.role() == Role::Recovering && lacks_time())
    }

    /// Call it with each probe.
    pub(super) fn ask_for_marks(&self, host: &mut Host) {
        if let Some(node) = self.absent_timekeeper() {
            host.send_operation(Peer::Node(node), self.id, Operation::WantsMarks);
        }
    }

    /// Whether an election had better wait.
    pub(super) fn awaits_marks(&self, now: Instant) -> bool {
        now - self.opened.0 < ABSENT_MARKS_WITHIN && self.absent_timekeeper().is_some()
    }

    /// Call it now and then.
    pub(super) fn ask_for_old_marks(&mut self, host: &mut Host) {
        let Some(lost) = self.awaited_loss() else { return };
        self.take_old_mark(host, host.id(), self.old_mark(lost));
        for node in self.replica.members() {
            if self.awaited_loss().is_some() && self.marks.lacking.get(&node) != Some(&lost) {
                host.send_operation(Peer::Node(node), self.id, Operation::WantsOldMark(lost));
            }
        }
    }

    pub(super) fn give_old_mark(&mut self, host: &mut Host, to: NodeId, lost: Moment) {
        let frame = Frame::OldMark(Box::new(self.old_mark(lost)));
        host.net.send(Peer::Node(to), host.net.step.at_once(Lane::Prompt), frame);
    }

    pub(super) fn take_old_mark(
        &mut self,
        host: &mut Host,
        from: NodeId,
        OldMark { lost, mark, .. }: OldMark,
    ) {
        if self.awaited_loss() != Some(lost) {
            return;
        }
        let mark = mark.filter(|&(entry, _, is_settled)| self.replica.log().descends_from(entry, is_settled));
        let old_time = mark.map(|(_, it, _)| Stamp { moment: it.moment.parted(width(lost)), ..it });
        if old_time.is_none() {
            self.marks.lacking.insert(from, lost);
        }
        let all_lack = self.replica.members().iter().all(|node| self.marks.lacking.get(node) == Some(&lost));
        if (old_time.is_some() || all_lack)
            && let Some((router, ref mut cx)) = self.lead(host)
        {
            router.take_old_time(cx, old_time);
        }
    }

    /// The loss of the time whose waiting messages this leader may still save.
    fn awaited_loss(&self) -> Option<Moment> {
        self.leader
            .as_ref()
            .filter(|it| it.router.awaits_old_time())
            .and_then(|_| self.state.outages().time_lost)
    }

    /// A settled one comes first, since the asker is sure to hold its entry.
    fn old_mark(&self, lost: Moment) -> OldMark {
        let Marks { latest, settled, before_loss, .. } = self.marks;
        let marks = [(settled, true), (before_loss[1], true), (latest, false), (before_loss[0], false)];
        let mark = marks.into_iter().find_map(|(mark, is_settled)| {
            mark.filter(|it| it.is_from_before(lost)).map(|it| (it.entry, it.reading, is_settled))
        });
        OldMark { shard: self.id, lost, mark }
    }

    /// Those of all marks that are good for this log.
    fn readings(&self) -> impl Iterator<Item = Stamp> {
        let given = self.marks.given.iter().map(|(&(_, is_settled), &mark)| (is_settled, mark));
        given.chain(self.marks.own()).filter_map(|(is_settled, (entry, reading))| {
            self.replica.log().descends_from(entry, is_settled).then_some(reading)
        })
    }

    /// The time at which a new leader starts, and what it must log of the outage, if there was one.
    ///
    /// A shard that has lost turns gives the time up too, since those turns may have ended any message that still waits.
    pub(super) fn resume_time(
        &mut self,
        host: &Host,
        Interregnum { was_full_stop: after_full_stop, was_restored, .. }: Interregnum,
    ) -> (Moment, Option<Outages>) {
        let (now, drift_ppm, logged) = (host.net.now(), host.net.drift_ppm(), self.state.time());
        let last = self.replica.log().last();
        if last.index == 0 {
            return (logged, None);
        }
        let stopped = Outages { full_stop: Some(logged), ..self.state.outages() };
        if let Some(heard) = self.timeline.map(|timeline| timeline.at(now)).filter(|_| !was_restored) {
            let moment =
                Moment { upper: heard.upper.max(logged.upper), lower: heard.lower.max(logged.lower) };
            return (moment, after_full_stop.then_some(stopped));
        }
        // If its last entry was on the disk already, at least the time since it was read has passed.
        let since = if self.opened.1 == last { self.opened.0 } else { now };
        let least = Timeline::new(since, logged, drift_ppm).at(now).lower;
        let readings: Vec<_> =
            self.readings().map(|it| it.timeline(drift_ppm).at(now).parted(width(logged))).collect();
        // The same disks may be restored twice. Gateways tell safety commands apart by their times, so those must differ.
        let drawn = Span((FxBuildHasher.hash_one(self.replica.term()) % 1_000_000) as i64);
        match narrowest(&readings, logged, least).filter(|_| !was_restored) {
            Some(moment) => (moment, after_full_stop.then_some(stopped)),
            None => (
                Moment { upper: logged.upper + OUTAGE_JUMP + drawn, lower: least },
                Some(Outages { time_lost: Some(logged), ..stopped }),
            ),
        }
    }
}

/// The time at the head of an entry.
fn time_of(entry: &[u8]) -> Option<Moment> {
    postcard::take_from_bytes::<Record<()>>(entry).ok().map(|(record, _)| record.now)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::UpperTime;

    #[test]
    fn a_host_that_was_frozen_is_overruled_by_any_clock_that_shows_more() {
        let moment = |upper, lower| Moment { upper: UpperTime(upper), lower: LowerTime(lower) };
        let (last, frozen, sound, loose) =
            (moment(100, 90), moment(103, 91), moment(160, 140), moment(190, 120));
        assert_eq!(narrowest(&[frozen, loose, sound], last, LowerTime(90)), Some(sound));
        assert_eq!(narrowest(&[frozen], last, LowerTime(95)), None);
    }
}
