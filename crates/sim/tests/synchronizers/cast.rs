//! The actors' program. It records each run, and while it is lively it also sends, sets timers and fails at random.

use std::sync::{Arc, Mutex, MutexGuard};

use tidegate_proto::*;
use tidegate_sim::{Rng, TrueClock, up_to};

use crate::{
    judge::DOUBT,
    record::*,
    spec::{Shape, Spec, draw_messages},
    stage::*,
};

/// Which sources of turns a trial has, besides clients' single messages.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Mix {
    pub(crate) lively: bool,
    pub(crate) failing: bool,
    pub(crate) far_deadlines: bool,
}

#[derive(Default)]
pub(crate) struct Backstage {
    pub(crate) record: Record,
    pub(crate) rng: Rng,
    pub(crate) mix: Mix,
    /// The rules whose messages are drawn.
    pub(crate) specs: Vec<Spec>,
    /// Until when all of each actor's turns fail.
    pub(crate) broken: [Span; ACTORS as usize],
}

#[derive(Clone, Default)]
pub(crate) struct Cast {
    backstage: Arc<Mutex<Backstage>>,
    pub(crate) true_clock: TrueClock,
    node: u32,
}

/// A send that is in the record, but has no ticket yet.
pub(crate) struct Draft {
    pub(crate) letters: Vec<Letter>,
    pub(crate) way: Way,
    pub(crate) terms: Terms,
}

impl Draft {
    pub(crate) fn together(&self) -> Together {
        match self.way {
            Way::Group { ordered: true, .. } => Together::Ordered,
            Way::Group { .. } => Together::Atomic,
            _ => Together::Independent,
        }
    }
}

pub(crate) fn terms(kind: &str, release: Span, deadline: Span) -> Terms {
    let priority = if SAFETY.contains(&kind) { Priority::Safety } else { Priority::Control };
    Terms {
        priority,
        deadline,
        release,
        backdate: Span::ZERO,
        report_success: true,
        decided_before: Span::ZERO,
        unbatched: false,
    }
}

impl Backstage {
    pub(crate) fn next_note(&self) -> u32 {
        self.record.posts.len() as u32
    }

    pub(crate) fn draft(
        &mut self,
        (origin, sent): (Origin, Span),
        way: Way,
        messages: &[(u32, &'static str, u32)],
        terms: Terms,
    ) -> Draft {
        let write = |&(to, kind, key): &(u32, &'static str, u32)| {
            let mut letter = letter(to, kind, self.next_note(), key);
            let is_aliased =
                self.mix.lively && !matches!(way, Way::Timer | Way::Command) && self.rng.u8(..6) == 0;
            if is_aliased {
                letter.payload = [&letter.payload[..], &letter.kind.0.to_le_bytes()].concat().into();
                letter.kind = Kind(name_hash(ALIAS));
            }
            let Terms { release, deadline, .. } = terms;
            let (way, is_safety, ticket) = (way.clone(), terms.priority == Priority::Safety, Ticket::RUNTIME);
            let post = Post { origin, way, to, kind, is_safety, is_aliased, sent, release, deadline, ticket };
            self.record.posts.push(post);
            letter
        };
        Draft { letters: messages.iter().map(write).collect(), way, terms }
    }

    /// The latest draft has been sent.
    pub(crate) fn stamp(&mut self, draft: &Draft, ticket: Ticket) {
        self.record.posts.iter_mut().rev().take(draft.letters.len()).for_each(|post| post.ticket = ticket);
    }

    /// This message, alone, in a group or as a broadcast, on any terms.
    pub(crate) fn draft_any(&mut self, from: (Origin, Span), message: (u32, &'static str, u32)) -> Draft {
        let (note, rng, (to, kind, key)) = (self.next_note(), &mut self.rng, message);
        let mut terms = terms(kind, Span::ZERO, Span::millis(rng.i64(20..300)));
        if self.mix.far_deadlines && rng.u8(..12) == 0 {
            terms.deadline += Span::secs(10);
        }
        let is_ordinary = terms.priority != Priority::Safety;
        if is_ordinary {
            terms.priority = rng.choice(Priority::ALL).unwrap().max(Priority::Control);
            terms.release = if rng.u8(..10) == 0 { up_to(rng, Span::millis(100)) } else { Span::ZERO };
            terms.deadline += terms.release;
        } else if kind == RESUME && self.specs.iter().any(|it| matches!(it.shape, Shape::Raise)) && rng.bool()
        {
            terms.priority = Priority::Control;
        }
        match rng.u8(..16) {
            // The judge takes all members with one key for one group.
            _ if kind == MEMBER => self.draft(from, Way::Single, &[message], terms),
            0 => {
                let zone = rng.u32(..2);
                self.draft(from, Way::Broadcast(zone), &[message], terms)
            }
            1 | 2 if is_ordinary => {
                let way = Way::Group { notes: note..note + 2, ordered: rng.bool() };
                let other = ((to + rng.u32(1..ACTORS)) % ACTORS, rng.choice(ORDINARY).unwrap(), key);
                self.draft(from, way, &[message, other], terms)
            }
            _ => self.draft(from, Way::Single, &[message], terms),
        }
    }

    fn command(&mut self, run: &Run, turn: &mut Turn<'_>) {
        let kind = if run.is_safety { STOP } else { COMMAND };
        let terms = terms(kind, Span::ZERO, Span::millis(self.rng.i64(20..1000)));
        let payload = [COMMAND_MARK, &self.next_note().to_le_bytes()].concat().into();
        let draft =
            self.draft((Origin::Turn(run.id), run.started), Way::Command, &[(run.actor, COMMAND, 0)], terms);
        let letter = Letter { to: Address::Endpoint(EndpointId(run.actor)), payload, ..draft.letters[0] };
        self.stamp(&draft, turn.send([letter], Together::Independent, terms));
    }

    fn set_timer(&mut self, run: &Run, message: (u32, &'static str, u32), turn: &mut Turn<'_>) {
        let [after, slack, within] = [200, 100, 100].map(|most| up_to(&mut self.rng, Span::millis(most)));
        let within = (self.rng.u8(..5) == 0).then_some(within);
        let (note, terms) =
            (self.next_note(), terms(message.1, after, within.map_or(NEVER, |it| after + it)));
        let draft = self.draft((Origin::Turn(run.id), run.started), Way::Timer, &[message], terms);
        turn.set_timer(note.into(), after, slack, draft.letters[0].kind, draft.letters[0].payload.clone());
        within.into_iter().for_each(|within| turn.set_timer_deadline(within));
    }

    /// On average a turn causes less than one other, so all dies down.
    fn improvise(&mut self, run: &Run, turn: &mut Turn<'_>) {
        if run.note != NO_NOTE && self.rng.u8(..4) > 0 {
            self.command(run, turn);
        }
        if self.rng.u8(..if run.kind == REPORT.0 { 40 } else { 4 }) > 0 {
            return;
        }
        let fresh = self.next_note();
        for (to, kind, key) in draw_messages(&mut self.rng, &self.specs, fresh) {
            if (to == run.actor || kind != MEMBER) && self.rng.bool() {
                self.set_timer(run, (run.actor, kind, key), turn);
                continue;
            }
            let draft = self.draft_any((Origin::Turn(run.id), run.started), (to, kind, key));
            let first = &draft.letters[0];
            let ticket = match draft.way {
                Way::Broadcast(zone) => turn.broadcast(SetId(zone), first.kind, &first.payload, draft.terms),
                _ => turn.send(draft.letters.clone(), draft.together(), draft.terms),
            };
            self.stamp(&draft, ticket);
        }
    }

    /// What the record says of a message, whatever the runtime calls it.
    fn identify(&self, run: &mut Run, kind: Kind, payload: &[u8]) {
        (run.note, run.key) = postcard::from_bytes(payload).unwrap();
        // An alarm is sent afresh at each try, and a default stop whenever its gateway likes.
        (run.kind, run.sent) = (kind.0, [Span::ZERO, run.started]);
        let Some(post) = self.record.post(run.note) else { return };
        (run.kind, run.sent) = (name_hash(post.kind), [self.record.earliest(post), post.sent]);
        if post.way == Way::Timer {
            // Time that nobody measured does not count towards a timer, and one for a group is sent on.
            let is_unsure = post.kind == MEMBER || self.record.is_upset(post.sent, run.started);
            run.sent[1] = if is_unsure { run.started } else { post.sent + post.release + DOUBT };
        }
    }
}

impl Cast {
    pub(crate) fn on(&self, node: NodeId) -> Self {
        Self { node: node.0, ..self.clone() }
    }

    pub(crate) fn backstage(&self) -> MutexGuard<'_, Backstage> {
        self.backstage.lock().unwrap()
    }
}

impl Program for Cast {
    fn handler(&self, _: ActorType, kind: Kind) -> Option<HandlerSpec> {
        let part = if SAFETY.iter().any(|name| name_hash(name) == kind.0) { Part::Latch } else { Part::Body };
        Some(HandlerSpec { part, budget: Span::micros(300) })
    }

    fn true_kind(&self, kind: Kind, payload: &[u8]) -> Kind {
        let named = payload.last_chunk().filter(|_| kind.0 == name_hash(ALIAS));
        named.map_or(kind, |&bytes| Kind(u32::from_le_bytes(bytes)))
    }

    fn field(&self, _: Kind, _: &str, payload: &[u8]) -> Option<String> {
        postcard::from_bytes(payload).ok().map(|(_, key): (u32, u32)| key.to_string())
    }

    fn load(&self, _: ActorId, _: ActorType, part: Part, saved: &[u8]) -> Result<Box<dyn Live>, String> {
        Ok(Box::new(Player { cast: self.clone(), part, last: decode(saved) }))
    }
}

fn decode(saved: &[u8]) -> Option<usize> {
    postcard::from_bytes(saved).unwrap_or(None)
}

/// Its state is its last run, which names the one before.
struct Player {
    cast: Cast,
    part: Part,
    last: Option<usize>,
}

impl Live for Player {
    fn run(&mut self, input: Input<'_>, turn: &mut Turn<'_>) -> Result<(), String> {
        let (stage, started) = (&mut *self.cast.backstage(), self.cast.true_clock.now());
        let head_start = turn.elapsed() * 101 / 100;
        let (id, actor, is_safety) =
            (stage.record.runs.len(), number_of(turn.actor()), self.part == Part::Latch);
        let (previous, node) = (self.last, self.cast.node);
        let mut run = Run { id, previous, node, actor, is_safety, note: NO_NOTE, ..Run::default() };
        (run.head_start, run.started) = (head_start, started);
        match input {
            Input::Start | Input::Restored => run.kind = START.0,
            Input::Timer { kind: JOINED, payload } => (run.kind, run.key) = (JOINED.0, payload[0].into()),
            Input::Timer { kind, payload } => stage.identify(&mut run, kind, payload),
            Input::Message { from, kind, payload } => {
                run.from = if let Address::Actor(from) = from { Some(number_of(from)) } else { None };
                stage.identify(&mut run, kind, payload);
                // Like a default stop, it is the runtime's own, and no sender is told of it.
                // Only a stop may be given again, so anything else is still judged as its sender's message.
                let is_stop =
                    |it: &Post| it.kind == STOP || matches!(it.way, Way::Broadcast(_)) && it.kind != RESUME;
                if turn.is_replay() && stage.record.post(run.note).is_none_or(is_stop) {
                    (run.note, run.sent) = (DEFAULT_STOP_NOTE, [Span::ZERO, started]);
                }
            }
            Input::Report(report) => {
                run.kind = REPORT.0;
                stage.record.heard.push((Origin::Turn(id), NEVER, report.clone()));
            }
        }
        if run.is(CONFESS) {
            stage.record.confessed[actor as usize] = [self.last, decode(turn.latch())];
            return Ok(());
        } else if run.is(JOIN) || run.is(LEAVE) {
            turn.set_membership(SetId(run.key), run.is(JOIN));
        } else if run.is(CROSS) {
            (0..2).for_each(|zone| turn.set_membership(SetId(zone), zone == run.key));
        }
        if stage.mix.lively {
            stage.improvise(&run, turn);
        }
        turn.clock().spend(Span::micros(20 + i64::from(run.note % 8) * 40));
        run.ended = self.cast.true_clock.now();
        run.failed = started < stage.broken[actor as usize] || stage.mix.failing && stage.rng.u8(..25) == 0;
        stage.record.runs.push(run);
        self.last = Some(id);
        if run.failed { Err("it was made to".into()) } else { Ok(()) }
    }

    fn save(&self, out: &mut Vec<u8>) -> Result<(), String> {
        postcard::to_io(&self.last, out).map(drop).map_err(|error| error.to_string())
    }
}
