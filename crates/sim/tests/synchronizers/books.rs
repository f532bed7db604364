//! Holds what was sent and set against the turns that count, and against what each sender was told.

use std::collections::BTreeMap;

use tidegate_proto::{Address, JOINED, Outcome, Reason, Report, START, Span, Ticket};

use crate::{record::*, stage::*};

pub(crate) struct Books<'a> {
    pub(crate) record: &'a Record,
    /// By their start.
    pub(crate) turns: &'a [Run],
    by_id: BTreeMap<usize, &'a Run>,
    by_note: BTreeMap<u32, Vec<&'a Run>>,
    /// What clients and turns that count were told, in order. The runtime's own ticket is told apart by the note.
    told: BTreeMap<(Teller, u64, u32), Vec<Told<'a>>>,
}

/// A report, and when it came if that was to a client.
type Told<'a> = (Span, &'a Report);

/// Whose tickets they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Teller {
    Client(usize),
    Actor(u32),
}

impl<'a> Books<'a> {
    pub(crate) fn new(record: &'a Record, turns: &'a [Run]) -> Self {
        let by_id = turns.iter().map(|run| (run.id, run)).collect();
        let mut books = Self { record, turns, by_id, by_note: BTreeMap::new(), told: BTreeMap::new() };
        turns.iter().for_each(|run| books.by_note.entry(run.note).or_default().push(run));
        for (origin, at, report) in record.heard.iter().filter(|it| it.2.outcome != Outcome::Accepted) {
            let payload = report
                .payload
                .as_deref()
                .filter(|_| report.ticket == Ticket::RUNTIME && report.kind != JOINED);
            let note = payload.and_then(|it| postcard::from_bytes(it).ok()).unwrap_or(NO_NOTE);
            if let Some(teller) = books.teller(*origin) {
                books.told.entry((teller, report.ticket.0, note)).or_default().push((*at, report));
            }
        }
        books
    }

    /// `None` for a run that does not count.
    fn teller(&self, origin: Origin) -> Option<Teller> {
        match origin {
            Origin::Client { client, .. } => Some(Teller::Client(client)),
            Origin::Turn(id) => self.by_id.get(&id).map(|run| Teller::Actor(run.actor)),
        }
    }

    /// The turn that sent it, if one did and counts.
    pub(crate) fn author(&self, post: &Post) -> Option<&'a Run> {
        if let Origin::Turn(id) = post.origin { self.by_id.get(&id).copied() } else { None }
    }

    /// What clients and turns that count have sent, with the notes.
    pub(crate) fn posts(&self) -> impl Iterator<Item = (u32, &'a Post)> {
        (0..).zip(&self.record.posts).filter(|(_, post)| self.teller(post.origin).is_some())
    }

    pub(crate) fn turns_of(&self, note: u32) -> &[&'a Run] {
        self.by_note.get(&note).map_or(&[], |runs| runs)
    }

    pub(crate) fn reports(&self, note: u32) -> &[Told<'a>] {
        let Some(post) = self.record.post(note) else { return &[] };
        let note = if post.way == Way::Timer { note } else { NO_NOTE };
        let told = self.teller(post.origin).and_then(|teller| self.told.get(&(teller, post.ticket.0, note)));
        told.map_or(&[], |reports| reports)
    }

    pub(crate) fn check(&self, tally: &mut Tally) {
        for run in self.turns {
            check!(tally, "a run that failed does not count", !run.failed, "{run:?}");
            let Some(post) = self.record.post(run.note) else { continue };
            let is_real = self.teller(post.origin).is_some();
            check!(tally, "only a turn that counts sends", is_real, "{run:?} for {post:?}");
            let deadline = match post.way {
                Way::Timer => post.deadline.max(run.sent[1] - post.sent + post.deadline - post.release),
                _ => post.deadline,
            };
            let is_timely = run.sent[0] + post.release <= run.started && run.ended - post.sent <= deadline;
            check!(tally, "a turn lies in its window", is_timely, "{run:?} for {post:?}");
            *tally.entry("turns under an alias").or_default() += usize::from(post.is_aliased);
        }
        for (note, post) in self.posts() {
            match &post.way {
                Way::Timer => self.check_timer(note, post, tally),
                Way::Command => {}
                _ => self.check_message(note, post, tally),
            }
        }
        self.check_order(tally);
        self.check_hooks(tally);
    }

    /// A timer's report may blame its handler only if that has failed, and not for its node's pause.
    fn check_blame(&self, note: u32, outcome: &Outcome, tally: &mut Tally) {
        if let Outcome::Missed(Reason::HandlerFailed(_)) = outcome {
            let has_failed = self.record.runs.iter().any(|run| run.note == note && run.failed);
            check!(tally, "only a handler that failed is blamed", has_failed, "{note} is {outcome:?}");
        }
    }

    fn check_timer(&self, note: u32, post: &Post, tally: &mut Tally) {
        let (turns, reports) = (self.turns_of(note), self.reports(note));
        // As a member of a group it is a message, with a deadline to overrun.
        if post.kind != MEMBER {
            reports.iter().for_each(|(_, report)| self.check_blame(note, &report.outcome, tally));
        }
        let is_end = |(_, report): &&(Span, &Report)| match &report.outcome {
            // It is tried again, unless it became a member of a group.
            Outcome::Missed(Reason::HandlerFailed(_)) => false,
            outcome => matches!(outcome, Outcome::Missed(_) | Outcome::Refused(_)),
        };
        let ends = turns.len() + reports.iter().filter(is_end).count();
        let ends_once = ends == 1 || ends == 0 && post.kind == MEMBER && !reports.is_empty();
        check!(tally, "a timer ends once", ends_once, "{note}: {post:?} had {turns:?} and {reports:?}");
    }

    fn check_message(&self, note: u32, post: &Post, tally: &mut Tally) {
        let (turns, reports) = (self.turns_of(note), self.reports(note));
        let recipients = if let Way::Broadcast(_) = post.way { 0..ACTORS } else { post.to..post.to + 1 };
        for to in recipients {
            let ran = turns.iter().filter(|run| run.actor == to).count();
            // An actor hears of a group once.
            let is_whole = matches!((&post.way, post.origin), (Way::Group { .. }, Origin::Turn(_)));
            let own = reports.iter().filter(|(_, it)| is_whole || it.to == Address::Actor(actor(to)));
            let finals: Vec<_> = own.map(|(_, it)| &it.outcome).filter(|it| it.is_final()).collect();
            let agrees = match finals[..] {
                [] => ran == 0 && matches!(post.way, Way::Broadcast(_)),
                [Outcome::Delivered(_)] => ran == 1,
                [Outcome::Missed(_) | Outcome::Refused(_)] => ran == 0,
                _ => false,
            };
            check!(
                tally,
                "a sender is told the truth once",
                agrees,
                "{note}: {post:?} had {turns:?} and {reports:?}"
            );
        }
        if let Way::Group { notes, ordered } = &post.way {
            let members: Vec<&Run> = notes.clone().flat_map(|note| self.turns_of(note)).copied().collect();
            let is_whole = members.is_empty() || members.len() == notes.len();
            let is_in_order = !ordered || members.is_sorted_by(|first, second| first.precedes(second));
            check!(tally, "a group is whole", is_whole && is_in_order, "{post:?} had {members:?}");
        }
    }

    /// Whether one sender sent both, and this one first. A safety turn may run beside an ordinary one.
    pub(crate) fn was_sent_before(&self, first: u32, second: u32) -> bool {
        let [one, other] = [first, second].map(|note| &self.record.posts[note as usize]);
        match self.author(one).zip(self.author(other)) {
            _ if one.origin == other.origin => first < second,
            Some((one, other)) => one.actor == other.actor && one.precedes(other),
            None => false,
        }
    }

    /// An ordinary turn's stop leaves when that turn counts. A safety turn that began before then does not wait for it.
    fn may_pass(&self, later: &Run, stop: &Run) -> bool {
        let author = |run: &Run| self.author(self.record.post(run.note)?);
        let (Some(latch), Some(ordinary)) = (author(later), author(stop)) else { return false };
        let effects = self.turns.iter().filter(|run| author(run).is_some_and(|it| it.id == ordinary.id));
        let reports = self.reports(ordinary.note).iter().filter(|(_, report)| {
            report.to == Address::Actor(actor(ordinary.actor))
                && matches!(report.outcome, Outcome::Delivered(_))
        });
        let mut had_counted_by = effects.map(|run| run.started).chain(reports.map(|(at, _)| *at));
        stop.is(STOP) && latch.is_safety && !ordinary.is_safety && had_counted_by.all(|at| latch.started < at)
    }

    /// A safety message does not wait for what was sent at an ordinary priority and has not arrived, and it ends no stop.
    fn may_pass_on_the_way(&self, later: &Run, stop: &Run) -> bool {
        let is_sent_as_safety = |run: &Run| self.record.posts[run.note as usize].is_safety;
        self.record.has_second_stop && stop.is(RESUME) && !is_sent_as_safety(stop) && is_sent_as_safety(later)
    }

    fn check_order(&self, tally: &mut Tally) {
        let mut pairs = BTreeMap::<_, Vec<&Run>>::new();
        for run in self.turns {
            let Some(post) = self.record.post(run.note).filter(|post| post.way != Way::Timer) else {
                continue;
            };
            let sender = self.author(post).map(|author| author.actor).ok_or(post.origin);
            let earlier = pairs.entry((sender, run.actor)).or_default();
            let ahead = earlier.iter().find(|it| {
                it.precedes(run)
                    && self.was_sent_before(run.note, it.note)
                    && !self.may_pass(it, run)
                    && !self.may_pass_on_the_way(it, run)
            });
            let posts = || ahead.map(|it| (post, self.record.post(it.note)));
            check!(tally, "send order holds", ahead.is_none(), "{run:?} is behind {ahead:?}: {:?}", posts());
            earlier.push(run);
        }
    }

    fn check_hooks(&self, tally: &mut Tally) {
        for number in 0..ACTORS {
            let own = || self.turns.iter().filter(|run| run.actor == number);
            let told = self.told.get(&(Teller::Actor(number), Ticket::RUNTIME.0, NO_NOTE));
            let failures = told.into_iter().flatten().filter(|(_, report)| report.kind == START).count();
            let starts = own().filter(|run| run.kind == START.0).count() + failures;
            check!(tally, "an actor starts once", starts == 1, "a{number} did {starts} times");
            for zone in 0..2 {
                let is_step = |run: &&Run| run.is(JOIN) || run.is(LEAVE) || run.kind == JOINED.0;
                if let Some(last) = own().filter(is_step).rfind(|run| run.key == zone) {
                    check!(tally, "a join ends with its hook", !last.is(JOIN), "nothing followed {last:?}");
                }
            }
        }
    }
}
