//! Keeps the [files](TopicFile) of a shard's topics on a replica's disk, and tells the leader which it has.
//!
//! # Why it is safe
//!
//! A file's bytes stay in the replicated state until two replicas have said that they have synced it. Its name is
//! that of one run of records in one history, so whichever disk has that name has those bytes. A replica
//! [fetches](super::file_copies) each file that its state lists and its disk lacks.
//!
//! A replica removes a file only while it is in step with a leader that serves, and neither its state nor what is
//! committed of it lists the file. One that has lost its seat removes none until three members have said that they
//! lack none. And no working member is made to leave while one that stays lacks any.
//!
//! A replica is *whole* only once this run has compared its disk with a current list. Its word says under which seats
//! it did so. Every later file is on two of those seats' disks, so the word of all three frees a former member. A slow
//! *scrub* reads each file in turn, and one that is damaged counts as lacking.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{
    Shard,
    file_chores::{Chore, NAMED_AT_ONCE, Sweep},
    file_copies::FileCopies,
};
use crate::{
    Instant, NodeId, Peer, Priority, ShardId, Span,
    host::Host,
    job::{FileWork, Task},
    observe::Trouble,
    operations::Operation,
    room::{MIB, lowest_within},
    state::{Op, Retained, RetainedChange, TopicChange},
    topics::{FileWord, OnDisk, Survey, Tended, TopicDisk, TopicFile},
};

const RECORDS_INCOMPLETE: Trouble = Trouble::condition(
    "records_incomplete",
    "it copies them from other nodes. Wipe no other disk meanwhile. If the count does not fall, start the nodes that \
     are down, or free space on this one. If a file is lost for good, run `go-on-without` with this node's name",
);

/// With more than this in unfiled files, bulk, normal work and control are refused.
const UNFILED_BYTES_MAX: [u64; 3] = [32 * MIB, 48 * MIB, 64 * MIB];
/// A third replica that has not written a file by then has to fetch it.
const THIRD_AWAITED_FOR: Span = Span::millis(500);
const REPEAT_AFTER: Span = Span::millis(250);
/// The list is compared with the disk at most this often while it changes...
const SURVEY_EVERY: Span = Span::secs(1);
/// ...and the directory is read this often in any case.
const LIST_EVERY: Span = Span::secs(60);
/// How often a former member asks whether its files are still needed.
const ASK_EVERY: Span = Span::secs(5);
/// How long a member's word that it lacks nothing counts.
const WHOLE_FOR: Span = Span::secs(1);
/// One job writes no more of its own files, so that the leader soon hears of them.
const WRITTEN_AT_ONCE: usize = 16;
/// A leader that has lacked files for so long hands over to a member that has them.
const LEADS_LACKING_FOR: Span = Span::secs(3);
const SCRUB_EVERY: Span = Span::secs(1);

#[derive(Default)]
pub(super) struct Filing {
    /// What the disk has, if that is known. A job takes it along.
    on_disk: Option<OnDisk>,
    is_working: bool,
    /// The disk may have files, whether or not the state lists any.
    may_have_files: Option<bool>,
    /// The unfiled files that the disk has, and when the leader was last told.
    written: (Vec<TopicFile>, Option<Instant>),
    /// The edition of the list that the disk was last swept for, unless it was found lacking since.
    swept_for: Option<u64>,
    /// The version of the seats at the last survey, if that was of the present state and found every file.
    whole_under: Option<u32>,
    /// Likewise for the survey that is under way.
    surveying_under: Option<u32>,
    /// Since when each survey has found a file lacking.
    lacking_since: Option<Instant>,
    scrubbed_at: Option<Instant>,
    surveyed_at: Option<Instant>,
    listed_at: Option<Instant>,
    /// Why the disk has last refused, and when.
    refusal: Option<(String, Instant)>,
    /// In a leader: who has each unfiled file, and when it first heard of that.
    holders: BTreeMap<TopicFile, (BTreeSet<NodeId>, Instant)>,
    /// Each node's last word that it is whole: under which seats, and when it came.
    whole: BTreeMap<NodeId, (u32, Instant)>,
    /// In a former member: when it last asked for those.
    asked_at: Option<Instant>,
    pub copies: FileCopies,
}

impl Filing {
    /// Whether it has work in hand.
    pub(super) fn is_busy(&self) -> bool {
        self.copies.is_busy()
    }

    /// The replica has another state, of whose list nothing is known.
    pub(super) fn doubt(&mut self) {
        (self.swept_for, self.whole_under, self.surveying_under) = (None, None, None);
    }

    /// A file that it took for granted could not be read.
    pub(super) fn note_lacking(&mut self, file: TopicFile) {
        self.doubt();
        self.copies.want_first(file);
    }
}

fn has_passed(since: Option<Instant>, span: Span, now: Instant) -> bool {
    since.is_none_or(|since| now - since >= span)
}

impl Shard {
    /// The lowest priority that there is memory for, while disks are behind with the files.
    pub(super) fn filing_affords(&self) -> Priority {
        let bytes = self.state.added.retained.unfiled_bytes();
        lowest_within(UNFILED_BYTES_MAX, |most| bytes <= most)
    }

    /// A chore of every replica.
    pub(super) fn tend_files(&mut self, host: &mut Host) {
        let Some(disk) = host.topic_disk().cloned() else { return };
        let may_have_files = *self.filing.may_have_files.get_or_insert_with(|| disk.had_files(self.id));
        if !may_have_files && !self.state.added.retained.has_files() {
            return;
        }
        self.filing.may_have_files = Some(true);
        self.filing.copies.forget_served(host.net.now());
        if self.is_seated() {
            self.filing.asked_at = None;
            self.keep_files(host, disk);
            self.tell_of_files(host);
            self.fetch_files(host);
            self.log_filed(host);
        } else if !self.is_member(host) {
            self.hand_over_files(host, disk);
        }
    }

    /// Whether its log has every entry that counted a moment ago.
    fn is_up_to_date(&self, now: Instant) -> bool {
        let is_in_step = !has_passed(self.following.in_step_at, WHOLE_FOR, now);
        (self.leader.is_some() || is_in_step) && !self.replica.is_blank()
    }

    fn keep_files(&mut self, host: &mut Host, disk: Arc<dyn TopicDisk>) {
        let (now, filing) = (host.net.now(), &self.filing);
        if filing.is_working || !has_passed(filing.refusal.as_ref().map(|it| it.1), SURVEY_EVERY, now) {
            return;
        }
        let lists = has_passed(filing.listed_at, LIST_EVERY, now);
        let is_scrubbing = filing.on_disk.as_ref().is_some_and(|it| it.scrub_from.is_some());
        let scrubs = (lists || is_scrubbing) && has_passed(filing.scrubbed_at, SCRUB_EVERY, now);
        let seats = Some(self.replica.seats().version());
        let has_changed = filing.swept_for != Some(self.state.added.retained.edition());
        let is_known = filing.whole_under == seats || filing.copies.lacking() > 0;
        let pause = if is_known { SURVEY_EVERY } else { REPEAT_AFTER };
        let surveys = lists || (has_changed || !is_known) && has_passed(filing.surveyed_at, pause, now);
        let is_current = surveys && self.is_up_to_date(now);
        if is_current {
            self.catch_up();
        }
        let spared = (is_current && host.net.serves(self.id)).then(|| self.files_of_cut()).flatten();
        let (filing, retained) = (&mut self.filing, &self.state.added.retained);
        let is_new = |file: &TopicFile| filing.on_disk.as_ref().is_none_or(|it| !it.files.contains(file));
        let mut to_write = Vec::from_iter(retained.unfiled.iter().filter(|(file, _)| is_new(file)));
        to_write.sort_unstable_by_key(|(file, _)| **file);
        let to_write = to_write.into_iter().take(WRITTEN_AT_ONCE).map(|(file, it)| (*file, it.clone()));
        let (unreadable, fetched) = filing.copies.take_for_disk();
        let to_write = Vec::from_iter(to_write.chain(fetched));
        if to_write.is_empty() && unreadable.is_empty() && !surveys && !scrubs {
            return;
        }
        let list = surveys.then(|| {
            (retained.clone(), spared.map(|spared| Sweep { committed: self.replica.committed(), spared }))
        });
        filing.surveyed_at = filing.surveyed_at.max(surveys.then_some(now));
        filing.listed_at = filing.listed_at.max(lists.then_some(now));
        filing.scrubbed_at = filing.scrubbed_at.max(scrubs.then_some(now));
        filing.surveying_under = seats.filter(|_| is_current);
        let on_disk = filing.on_disk.take();
        self.start_on_disk(host, disk, Chore { on_disk, lists, scrubs, unreadable, to_write, list });
    }

    fn start_on_disk(&mut self, host: &mut Host, disk: Arc<dyn TopicDisk>, chore: Chore) {
        self.filing.is_working = true;
        let shard = self.id;
        self.start_in_background(
            host,
            Task::Files(Box::new(move || FileWork::Tended(chore.run(disk, shard)))),
        );
    }

    pub(super) fn handle_file_work(&mut self, host: &mut Host, work: FileWork) {
        let Tended { on_disk, found_damage, survey, refusal } = match work {
            FileWork::Tended(tended) => tended,
            FileWork::Read(node, file, bytes) => return self.offer_file(host, node, file, bytes),
            FileWork::Page(case, Ok(reply)) => return self.readers.handle_page(case, reply),
            FileWork::Page(case, Err(file)) => {
                // The reader asks again.
                self.readers.forget(case);
                return self.filing.note_lacking(file);
            }
        };
        let (filing, unfiled) = (&mut self.filing, &self.state.added.retained.unfiled);
        let is_written = |file: &&TopicFile| on_disk.as_ref().is_some_and(|it| it.files.contains(file));
        let mut written = Vec::from_iter(unfiled.keys().filter(is_written).copied());
        written.sort_unstable();
        if written != filing.written.0 {
            filing.written = (written, None);
        }
        filing.refusal = refusal.map(|why| (why, host.net.now()));
        if found_damage {
            filing.doubt();
        }
        if let Some(Survey { lacking, swept_for }) = survey {
            let has_all = lacking.0.is_empty();
            filing.whole_under = filing.surveying_under.take().filter(|_| has_all);
            filing.lacking_since = filing.lacking_since.or(Some(host.net.now())).filter(|_| !has_all);
            filing.swept_for = swept_for.filter(|_| filing.whole_under.is_some());
            filing.copies.want(lacking);
        }
        if on_disk.as_ref().is_some_and(|it| it.files.is_empty()) && !self.replica.is_seated() {
            filing.may_have_files = Some(false);
        }
        (filing.on_disk, filing.is_working) = (on_disk, false);
        self.tend_files(host);
    }

    fn tell_of_files(&mut self, host: &mut Host) {
        let (now, filing, shard) = (host.net.now(), &mut self.filing, self.id.0);
        if let Some((why, _)) = &filing.refusal {
            host.report_trouble(
                RECORDS_INCOMPLETE,
                format_args!("shard {shard} cannot keep its records: {why}"),
            );
        } else if let count @ 1.. = filing.copies.lost().len() {
            host.report_trouble(
                RECORDS_INCOMPLETE,
                format_args!("shard {shard} lacks {count} files of records that no running node has"),
            );
        } else if let count @ 1.. = filing.copies.lacking() {
            host.report_trouble(
                RECORDS_INCOMPLETE,
                format_args!("shard {shard} lacks {count} files of records"),
            );
        }
        let (written, told_at) = &mut filing.written;
        written.retain(|file| self.state.added.retained.unfiled.contains_key(file));
        if let Some(leader) = self.replica.leader()
            && !written.is_empty()
            && has_passed(*told_at, REPEAT_AFTER, now)
        {
            *told_at = Some(now);
            say(
                host,
                (leader, self.id),
                FileWord::Holds(written.iter().take(NAMED_AT_ONCE).copied().collect()),
            );
        }
    }

    fn log_filed(&mut self, host: &mut Host) {
        let (now, seats, unfiled) =
            (host.net.now(), self.replica.seats(), &self.state.added.retained.unfiled);
        self.filing.holders.retain(|file, _| self.leader.is_some() && unfiled.contains_key(file));
        let is_safe = |(holders, since): &(BTreeSet<NodeId>, Instant)| {
            let count = seats.seated().filter(|node| holders.contains(node)).count();
            count >= 2 && (count == seats.seated().count() || now - *since >= THIRD_AWAITED_FOR)
        };
        let filed = Vec::from_iter(self.filing.holders.iter().filter(|(_, it)| is_safe(it)).map(|it| *it.0));
        if !self.tail.is_draining()
            && let Some((router, ref mut cx)) = self.lead(host)
        {
            filed.into_iter().for_each(|file| {
                router.record(cx, Op::Topic(TopicChange::Retained(RetainedChange::Filed(file))))
            });
        }
    }

    pub(super) fn handle_file_word(&mut self, host: &mut Host, from: NodeId, word: FileWord) {
        let now = host.net.now();
        match word {
            FileWord::Holds(files) if self.leader.is_some() => {
                for file in files.into_iter().filter(|it| self.state.added.retained.unfiled.contains_key(it))
                {
                    self.filing.holders.entry(file).or_insert((BTreeSet::new(), now)).0.insert(from);
                }
            }
            // A leader that has only just taken over may ask, though it is too soon to say that it serves.
            FileWord::AskWhole
                if self.is_seated()
                    && self.is_up_to_date(now)
                    && (self.replica.leader() == Some(from) || host.net.serves(self.id)) =>
            {
                self.catch_up();
                if let Some(seats) = self.whole_under() {
                    say(host, (from, self.id), FileWord::Whole(seats))
                }
            }
            FileWord::Whole(seats) => _ = self.filing.whole.insert(from, (seats, now)),
            FileWord::Copy(file, word) => self.handle_copy_word(host, from, file, word),
            FileWord::Holds(_) | FileWord::AskWhole => {}
        }
    }

    fn whole_under(&self) -> Option<u32> {
        match self.state.added.retained.has_filed() {
            true => self.filing.whole_under,
            false => Some(self.replica.seats().version()),
        }
    }

    pub(super) fn lacks_no_file(&self) -> bool {
        self.whole_under().is_some()
    }

    /// Whether it serves readers and backups so badly that it should not lead.
    pub(super) fn has_long_lacked_files(&self, now: Instant) -> bool {
        self.filing.lacking_since.is_some_and(|since| now - since >= LEADS_LACKING_FOR)
    }

    /// A leader knows which members are whole only while it goes on asking.
    pub(super) fn ask_whole(&self, host: &mut Host) {
        if self.leader.is_some() && self.state.added.retained.has_filed() {
            self.replica
                .members()
                .into_iter()
                .for_each(|node| say(host, (node, self.id), FileWord::AskWhole));
        }
    }

    /// Whether a member has lately said that it is whole under the present seats.
    pub(super) fn is_whole(&self, now: Instant, node: NodeId) -> bool {
        let counts =
            |&(seats, at): &(u32, Instant)| seats == self.replica.seats().version() && now - at < WHOLE_FOR;
        !self.state.added.retained.has_filed() || self.filing.whole.get(&node).is_some_and(counts)
    }

    pub(super) fn members_lacking_files(&self, now: Instant) -> Vec<NodeId> {
        self.replica.members().into_iter().filter(|&node| !self.is_whole(now, node)).collect()
    }

    /// Logs that the files which no running node has are lost. True if there are any.
    pub(super) fn give_up_files(&mut self, host: &mut Host) -> bool {
        let lost = Vec::from_iter(self.filing.copies.lost().iter().copied());
        if self.leader.is_none() || lost.is_empty() {
            return false;
        }
        self.record(host, Op::Topic(TopicChange::Retained(RetainedChange::Lose(lost))));
        self.filing.copies.stop_fetching();
        true
    }

    /// For a former member, whose files may be the only ones that a newcomer can still fetch.
    fn hand_over_files(&mut self, host: &mut Host, disk: Arc<dyn TopicDisk>) {
        let (now, filing) = (host.net.now(), &mut self.filing);
        filing.doubt();
        filing.copies.stop_fetching();
        filing.lacking_since = None;
        if filing.whole.len() >= 3
            && filing.asked_at.is_some()
            && !filing.is_working
            && !self.replica.is_learning()
        {
            (filing.whole, filing.asked_at) = Default::default();
            let list = Some((Retained::default(), Some(Sweep::default())));
            self.start_on_disk(host, disk, Chore { list, ..Chore::default() });
        } else if has_passed(filing.asked_at, ASK_EVERY, now) {
            (filing.whole, filing.asked_at) = (BTreeMap::new(), Some(now));
            host.net.confirm_route(self.id);
            host.net
                .replicas(self.id)
                .into_iter()
                .for_each(|it| say(host, (it, self.id), FileWord::AskWhole));
        }
    }
}

pub(super) fn say(host: &mut Host, (to, shard): (NodeId, ShardId), word: FileWord) {
    let frame = crate::net::frame::Frame::Operation { shard, what: Box::new(Operation::Files(word)) };
    host.net.send(Peer::Node(to), host.net.step.at_once(crate::Lane::Prompt), frame);
}
