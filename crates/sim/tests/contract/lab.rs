//! Two zones of three nodes and a client. Each test ends with an audit of all that the client sent.

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tidegate_proto::*;
use tidegate_sim::{Setup, World};

use crate::puppet::*;

pub(crate) const NODES: u32 = 6;
pub(crate) const SLOTS: u32 = 8;
pub(crate) const GATEWAY: EndpointId = EndpointId(0);
const QUERY_SENDER: u32 = 99;

pub(crate) const fn ms(millis: i64) -> Span {
    Span::millis(millis)
}

pub(crate) fn node(number: u32) -> Peer {
    Peer::Node(NodeId(number))
}

pub(crate) fn carrier(home: u32, slot: u32) -> ActorId {
    ActorId { shard: ShardId(2 * home), slot }
}

pub(crate) fn planner(home: u32, slot: u32) -> ActorId {
    ActorId { shard: ShardId(2 * home + 1), slot }
}

pub(crate) fn terms(priority: Priority, deadline_ms: i64) -> Terms {
    Terms {
        priority,
        deadline: ms(deadline_ms),
        release: Span::ZERO,
        backdate: Span::ZERO,
        report_success: false,
        decided_before: Span::ZERO,
        unbatched: false,
    }
}

pub(crate) fn control(deadline_ms: i64) -> Terms {
    terms(Priority::Control, deadline_ms)
}

pub(crate) fn window(release_ms: i64, deadline_ms: i64) -> Terms {
    Terms { release: ms(release_ms), ..control(deadline_ms) }
}

pub(crate) fn cluster(nodes: u32) -> Cluster {
    let shard = |home: u32, pool, actor_type| ShardSpec {
        pool,
        members: [0, 1, 2].map(|rank| NodeId(home / 3 * 3 + (home + rank) % 3)),
        actors: (0..SLOTS)
            .map(|slot| ActorSpec { name: format!("{pool:?}-{home}-{slot}"), actor_type })
            .collect(),
    };
    let spec = |n| NodeSpec { name: format!("node-{n}"), zone: format!("zone-{}", n / 3), domain: None };
    Cluster {
        nodes: (0..nodes).map(spec).collect(),
        shards: (0..nodes)
            .flat_map(|n| [shard(n, Pool::Equipment, CARRIER), shard(n, Pool::Planning, PLANNER)])
            .collect(),
        endpoints: vec![EndpointSpec {
            name: "gateway".into(),
            shards: (0..3).map(|n| carrier(n, 0).shard).collect(),
            actor: None,
        }],
        ..Cluster::default()
    }
}

/// One send of the lab's client.
#[derive(Clone, Debug)]
pub(crate) struct Sent {
    pub(crate) at: Span,
    pub(crate) letters: Vec<Letter>,
    pub(crate) ticket: Ticket,
    together: Together,
    terms: Terms,
}

pub(crate) struct Lab {
    world: World,
    pub(crate) client: ClientId,
    puppets: Puppets,
    notes: u32,
    sent: Vec<Sent>,
    /// The journal's reports, by letter, with the true time of each.
    reports: BTreeMap<(Ticket, Address), Vec<(Span, Outcome)>>,
}

impl Deref for Lab {
    type Target = World;
    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Lab {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

/// Runs the test under three seeds.
pub(crate) fn in_lab(test: impl Fn(&mut Lab)) {
    (1..=3).for_each(|seed| Lab::new(seed, |_| {}).run(&test));
}

impl Lab {
    pub(crate) fn new(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Self {
        eprintln!("seed {seed}");
        let puppets = Puppets::default();
        let mut setup = Setup::new(seed, Arc::new(cluster(NODES)), Arc::new(puppets.clone()));
        setup.true_clock = puppets.true_clock.clone();
        adjust(&mut setup);
        let mut world = World::new(setup);
        let client = world.add_client(Grant::everything());
        assert!(world.settle(Span::secs(5)), "the cluster did not start");
        // Tests count on where in a tick they begin, however quick the first election is.
        world.run_for(ms(300).max(ms(310) - world.now()));
        Self { world, client, puppets, notes: 0, sent: Vec::new(), reports: BTreeMap::new() }
    }

    /// As most are in a large cluster. These few nodes are all each other's informants.
    pub(crate) fn leave_links_between_zones_unopened(&mut self) {
        for (west, east) in (0..3).flat_map(|west| (3..NODES).map(move |east| (west, east))) {
            self.world.forget_link([NodeId(west), NodeId(east)]);
        }
    }

    /// After a restore, which ends the last client and may undo what that was told. Its sends are not audited.
    pub(crate) fn replace_client(&mut self) {
        (self.client, self.sent, self.reports) =
            (self.add_client(Grant::everything()), Vec::new(), BTreeMap::new());
    }

    pub(crate) fn true_clock(&self) -> tidegate_sim::TrueClock {
        self.puppets.true_clock.clone()
    }

    /// From now on, loading or saving a kibibyte of state takes this long.
    pub(crate) fn slow_states(&self, kib_takes: Span) {
        *self.puppets.kib_takes.lock().unwrap() = kib_takes;
    }

    pub(crate) fn run(mut self, test: impl FnOnce(&mut Lab)) {
        test(&mut self);
        self.audit();
    }

    pub(crate) fn letter(&mut self, to: Address, kind: Kind, bytes: usize) -> Letter {
        self.notes += 1;
        let mut payload = self.notes.to_le_bytes().to_vec();
        payload.resize(bytes, 7);
        Letter { to, kind, payload: payload.into() }
    }

    pub(crate) fn note(&mut self, to: ActorId) -> Letter {
        self.letter(Address::Actor(to), kind_with_budget(Span::micros(20)), 4)
    }

    pub(crate) fn stop(&mut self, to: ActorId) -> Letter {
        self.letter(Address::Actor(to), STOP, 4)
    }

    pub(crate) fn command(&mut self) -> Letter {
        self.letter(Address::Endpoint(GATEWAY), Kind(20), 4)
    }

    /// A letter whose handler declares `budget` and takes `takes`.
    pub(crate) fn work(&mut self, to: ActorId, budget: Span, takes: Span) -> Letter {
        let letter = self.letter(Address::Actor(to), kind_with_budget(budget), 4);
        self.script(&letter, move |turn, _| turn.clock().spend(takes));
        letter
    }

    /// The members of a group whose second takes 15 ms, and whether the first has run.
    pub(crate) fn slow_group(&mut self, quick: ActorId, slow: ActorId) -> (Vec<Letter>, Arc<AtomicBool>) {
        let members = vec![self.note(quick), self.work(slow, ms(20), ms(15))];
        let has_run = Arc::new(AtomicBool::new(false));
        let tell = has_run.clone();
        self.script(&members[0], move |_, _| tell.store(true, Relaxed));
        (members, has_run)
    }

    /// Until the first member of such a group has its turn logged, and the second is still running.
    pub(crate) fn await_hold(&mut self, has_run: Arc<AtomicBool>) {
        assert!(self.run_until(Span::secs(2), |_| has_run.load(Relaxed)));
        self.run_for(ms(8));
    }

    pub(crate) fn script(
        &self,
        letter: &Letter,
        script: impl Fn(&mut Turn<'_>, &mut State) + Send + Sync + 'static,
    ) {
        self.puppets.scripts.lock().unwrap().insert(note_of(&letter.payload), Arc::new(script));
    }

    /// For the turn in which an actor is given this letter back.
    pub(crate) fn script_report(
        &self,
        letter: &Letter,
        script: impl Fn(&mut Turn<'_>, &mut State) + Send + Sync + 'static,
    ) {
        self.puppets.scripts.lock().unwrap().insert(!note_of(&letter.payload), Arc::new(script));
    }

    /// The turn of `letter` sends `onward`.
    pub(crate) fn relay(&self, letter: &Letter, onward: &Letter, terms: Terms) {
        let onward = onward.clone();
        self.script(letter, move |turn, _| _ = turn.send([onward.clone()], Together::Independent, terms));
    }

    pub(crate) fn send_all(&mut self, letters: Vec<Letter>, together: Together, terms: Terms) -> Sent {
        let ticket = self.world.send(self.client, letters.clone(), together, terms);
        let sent = Sent { at: self.now(), letters, ticket, together, terms };
        self.sent.push(sent.clone());
        sent
    }

    pub(crate) fn send(&mut self, letter: &Letter, terms: Terms) -> Sent {
        self.send_all(vec![letter.clone()], Together::Independent, terms)
    }

    pub(crate) fn send_note(&mut self, to: ActorId, terms: Terms) -> Sent {
        let letter = self.note(to);
        self.send(&letter, terms)
    }

    pub(crate) fn send_stop(&mut self, to: impl IntoIterator<Item = ActorId>) -> Sent {
        let letters = to.into_iter().map(|actor| self.stop(actor)).collect();
        self.send_all(letters, Together::Independent, terms(Priority::Safety, 20))
    }

    pub(crate) fn stop_zone(&mut self, zone: u32) -> Sent {
        self.send_stop((3 * zone..3 * zone + 3).flat_map(|home| [carrier(home, 0), carrier(home, 1)]))
    }

    /// Stops the zone every 10 ms for this long, and wants each stop on time.
    #[track_caller]
    pub(crate) fn keep_stopping(&mut self, zone: u32, lasts: Span) {
        let mut stops = Vec::new();
        for _ in 0..lasts.0 / ms(10).0 {
            stops.push(self.stop_zone(zone));
            self.run_for(ms(10));
        }
        for stop in &stops {
            self.expect_on_time(stop);
        }
    }

    /// Every report so far on one letter of a send.
    pub(crate) fn reports(&mut self, sent: &Sent, letter: usize) -> Vec<(Span, Outcome)> {
        for (at, report) in self.world.journal(self.client).reports.drain(..) {
            let failed = matches!(report.outcome, Outcome::Refused(_) | Outcome::Missed(_));
            assert!(!failed || report.payload.is_some(), "the message was not given back: {report:?}");
            self.reports.entry((report.ticket, report.to)).or_default().push((at, report.outcome));
        }
        self.reports.get(&(sent.ticket, sent.letters[letter].to)).cloned().unwrap_or_default()
    }

    /// Waits for one letter's first report other than `Accepted`, which must come within the bound.
    #[track_caller]
    fn first_outcome(&mut self, sent: &Sent, letter: usize) -> (Span, Outcome) {
        let bound = sent.at + sent.terms.deadline + self.cluster().settings.report_bound;
        loop {
            let first =
                self.reports(sent, letter).into_iter().find(|(_, outcome)| *outcome != Outcome::Accepted);
            if let Some((at, outcome)) = first {
                assert!(at <= bound, "{outcome:?} came {:?} past the bound for {sent:?}", at - bound);
                return (at, outcome);
            }
            assert!(self.now() <= bound, "no report within the bound for letter {letter} of {sent:?}");
            self.run_for(Span::micros(200));
        }
    }

    #[track_caller]
    pub(crate) fn outcomes(&mut self, sent: &Sent) -> Vec<Outcome> {
        (0..sent.letters.len()).map(|letter| self.first_outcome(sent, letter).1).collect()
    }

    #[track_caller]
    pub(crate) fn outcome(&mut self, sent: &Sent) -> Outcome {
        self.first_outcome(sent, 0).1
    }

    /// The reason for which it was refused or missed.
    #[track_caller]
    pub(crate) fn failure(&mut self, sent: &Sent) -> Reason {
        match self.outcome(sent) {
            Outcome::Refused(reason) | Outcome::Missed(reason) => reason,
            other => panic!("{other:?} for {sent:?}"),
        }
    }

    #[track_caller]
    pub(crate) fn expect_delivered(&mut self, sent: &Sent) {
        let outcomes = self.outcomes(sent);
        assert!(outcomes.iter().all(|o| matches!(o, Outcome::Delivered(_))), "{outcomes:?} for {sent:?}");
    }

    /// The sender holds `Delivered` for every letter by the deadline.
    #[track_caller]
    pub(crate) fn expect_on_time(&mut self, sent: &Sent) {
        self.expect_delivered(sent);
        for letter in 0..sent.letters.len() {
            let waited = self.first_outcome(sent, letter).0 - sent.at;
            assert!(waited <= sent.terms.deadline, "waited {waited:?} for letter {letter} of {sent:?}");
        }
    }

    #[track_caller]
    pub(crate) fn await_acceptance(&mut self, sent: &Sent) {
        while self.reports(sent, 0).is_empty() && self.now() < sent.at + sent.terms.deadline {
            self.run_for(Span::micros(200));
        }
        assert_eq!(self.reports(sent, 0).first().map(|(_, outcome)| outcome), Some(&Outcome::Accepted));
    }

    #[track_caller]
    pub(crate) fn await_settled(&mut self, patience: Span) {
        assert!(
            self.settle(patience),
            "{:#?}",
            self.nodes().map(|node| self.status(node)).collect::<Vec<_>>()
        );
    }

    #[track_caller]
    pub(crate) fn history(&mut self, actor: ActorId) -> History {
        let (client, query) = (self.client, self.letter(Address::Actor(actor), QUERY, 4));
        let terms = terms(Priority::Normal, 2_000);
        let ticket = self
            .with_client(client, |c, now| c.send(now, QUERY_SENDER, [query], Together::Independent, terms));
        if !self.run_until(Span::secs(5), |world| !world.journal(client).commands.is_empty()) {
            let journal = self.journal(client);
            let reports: Vec<_> =
                journal.reports.iter().filter(|(_, report)| report.ticket == ticket).collect();
            panic!("{actor:?} did not answer: {reports:?}");
        }
        postcard::from_bytes(&self.journal(client).commands.remove(0).1.payload).unwrap()
    }

    /// The counted turn of a letter.
    #[track_caller]
    pub(crate) fn turn_of(&mut self, letter: &Letter) -> Option<Seen> {
        let Address::Actor(actor) = letter.to else { panic!("only actors have turns") };
        let (history, cause) = (self.history(actor), Cause::Message(note_of(&letter.payload)));
        let turns: Vec<_> =
            history.body.into_iter().chain(history.latch).filter(|s| s.cause == cause).collect();
        assert!(turns.len() <= 1, "{turns:?}");
        turns.into_iter().next()
    }

    /// The reports that an actor has had, with the true time of each and the note that it gave back.
    pub(crate) fn reports_to(&mut self, actor: ActorId) -> Vec<(Span, Option<u32>, Outcome)> {
        let report = |seen: Seen| match seen.cause {
            Cause::Report { returned, outcome } => Some((seen.started, returned, outcome)),
            _ => None,
        };
        self.history(actor).body.into_iter().filter_map(report).collect()
    }

    /// Starts a client that is attached as the gateway.
    pub(crate) fn attach_gateway(&mut self) -> ClientId {
        let gateway = self.add_client(Grant::everything());
        self.with_client(gateway, |client, now| client.attach(now, GATEWAY));
        assert!(self.run_until(Span::secs(2), |world| !world.journal(gateway).attached.is_empty()));
        self.run_for(ms(50));
        gateway
    }

    pub(crate) fn handed_to(&self, gateway: ClientId) -> Vec<u32> {
        self.journal(gateway).commands.iter().map(|(_, command)| note_of(&command.payload)).collect()
    }

    /// Holds every report against the turns that counted.
    fn audit(mut self) {
        let sends = std::mem::take(&mut self.sent);
        sends.iter().for_each(|sent| _ = self.outcomes(sent));
        self.run_for(ms(500));
        let turns = self.counted_turns(&sends);
        let mut latest: BTreeMap<Address, Span> = BTreeMap::new();
        for sent in &sends {
            let ran: Vec<_> =
                sent.letters.iter().map(|letter| turns.get(&note_of(&letter.payload))).collect();
            if sent.together != Together::Independent {
                assert!(
                    ran.iter().all(|turn| turn.is_some() == ran[0].is_some()),
                    "torn: {ran:?} of {sent:?}"
                );
            }
            if sent.together == Together::Ordered {
                let turns = ran.iter().flatten();
                assert!(
                    turns.clone().zip(turns.skip(1)).all(|(a, b)| a.ended <= b.started),
                    "out of order: {ran:?}"
                );
            }
            for (index, turn) in ran.into_iter().enumerate() {
                audit_letter(sent, &self.reports(sent, index), turn);
                if let Some(turn) = turn {
                    let before = latest.insert(sent.letters[index].to, turn.started);
                    assert!(before < Some(turn.started), "{sent:?} ran before an earlier message");
                }
            }
        }
    }

    fn counted_turns(&mut self, sends: &[Sent]) -> BTreeMap<u32, Seen> {
        let exists = |actor: &ActorId| self.cluster().shard(actor.shard).is_some() && actor.slot < SLOTS;
        let targets = sends.iter().flat_map(|sent| &sent.letters).filter_map(|letter| match letter.to {
            Address::Actor(actor) => Some(actor).filter(exists),
            _ => None,
        });
        let mut turns = BTreeMap::new();
        for actor in targets.collect::<std::collections::BTreeSet<_>>() {
            let history = self.history(actor);
            assert_eq!(history.body.iter().filter(|seen| seen.cause == Cause::Start).count(), 1);
            for seen in &history.latch {
                let Cause::Replay(note) = seen.cause else { continue };
                let is_its = |it: &&Seen| [Cause::Message(note), Cause::Replay(note)].contains(&it.cause);
                assert_eq!(history.latch.iter().filter(is_its).count(), 1, "stop {note} has had two turns");
            }
            for part in [history.body, history.latch] {
                assert!(
                    part.is_sorted_by_key(|seen| seen.timeline),
                    "the timeline of {actor:?} went backwards"
                );
                for seen in part {
                    if let Cause::Message(note) = seen.cause {
                        assert!(turns.insert(note, seen).is_none(), "note {note} has two turns");
                    }
                }
            }
        }
        turns
    }
}

fn audit_letter(sent: &Sent, reports: &[(Span, Outcome)], turn: Option<&Seen>) {
    let context = || format!("{sent:?}\n{reports:?}\n{turn:?}");
    let ((reported, last), earlier) = reports.split_last().expect("every letter has had a report");
    assert!(last.is_final() && earlier.iter().all(|(_, outcome)| !outcome.is_final()), "{}", context());
    if let Some(turn) = turn {
        let (release, deadline) = (sent.at + sent.terms.release, sent.at + sent.terms.deadline);
        assert!(release <= turn.started && turn.ended <= deadline, "outside its window: {}", context());
    }
    match (last, turn) {
        (Outcome::Delivered(age), Some(turn)) => assert!(
            *reported - age.most <= turn.started && turn.ended <= *reported - age.least,
            "outside the error bar: {}",
            context()
        ),
        (Outcome::Refused(_), None) => {
            assert!(earlier.iter().all(|(_, outcome)| *outcome != Outcome::Accepted), "{}", context());
        }
        (Outcome::Missed(_), None) | (Outcome::Unconfirmed { .. }, _) => {}
        _ => panic!("a false outcome: {}", context()),
    }
}
