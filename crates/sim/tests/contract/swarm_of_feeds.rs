//! Feeds repeat their jobs at random, while they, nodes and the whole cluster fail. Each job must run exactly once.

use std::collections::BTreeMap;

use tidegate_proto::*;
use tidegate_sim::{DiskImage, Rng, World, up_to};

use crate::{
    lab::*,
    mayhem::strike,
    puppet::*,
    send_ids::{Feed, black_out},
};

/// Every node's disk, from one full stop.
pub(crate) type Backup = Vec<DiskImage>;

pub(crate) fn back_up(lab: &mut Lab) -> Backup {
    lab.await_settled(Span::secs(30));
    lab.nodes().for_each(|node| lab.kill(Peer::Node(node)));
    let copies = lab.nodes().map(|node| lab.copy_disk(node)).collect();
    lab.nodes().for_each(|node| lab.restart(node));
    copies
}

/// The caller must start its own clients anew.
pub(crate) fn restore(lab: &mut Lab, backup: &Backup) {
    let client = Peer::Client(lab.client);
    lab.kill(client);
    lab.nodes().zip(backup).for_each(|(node, copy)| lab.replace_disk(node, copy.clone().restored()));
    lab.nodes().for_each(|node| lab.restart(node));
    lab.replace_client();
}

/// Kills a node for a while. A stop makes the takeover quick.
pub(crate) fn cause_takeover(lab: &mut Lab, rng: &mut Rng) {
    let (victim, until, client) = (NodeId(rng.u32(..4)), lab.now() + up_to(rng, ms(900)), lab.client);
    lab.kill(Peer::Node(victim));
    let stop = lab.stop(carrier(victim.0, 7));
    World::send(lab, client, [stop], Together::Independent, terms(Priority::Safety, 20));
    lab.at(until, move |world| world.restart(victim));
}

struct Trial<'a> {
    lab: &'a mut Lab,
    rng: Rng,
    feeds: [Feed; 2],
    jobs: Vec<Letter>,
    copy: Option<Backup>,
    /// With its job, and whether it has other content.
    tries: BTreeMap<(ClientId, Ticket), (usize, bool)>,
    /// Each job's reports of success, with their true times.
    delivered: BTreeMap<usize, Vec<(Span, Age)>>,
}

fn actors() -> Vec<ActorId> {
    (0..4).flat_map(|home| [planner(home, 0), planner(home, 1), carrier(home, 0)]).collect()
}

impl Trial<'_> {
    fn add_job(&mut self) {
        let rng = &mut self.rng;
        let (to, budget) = (rng.choice(actors()).unwrap(), Span::micros([5, 5, 20, 2_000][rng.usize(..4)]));
        let bytes = if rng.u32(..40) == 0 { rng.usize(10_000..200_000) } else { 4 };
        let job = self.lab.letter(Address::Actor(to), kind_with_budget(budget), bytes);
        let takes = up_to(rng, budget);
        let fails_until = if rng.u32(..20) == 0 { self.lab.now() + up_to(rng, ms(200)) } else { Span::ZERO };
        let clock = self.lab.true_clock();
        self.lab.script(&job, move |turn, _| {
            turn.clock().spend(takes);
            if clock.now() < fails_until {
                std::panic::resume_unwind(Box::new("scripted"));
            }
        });
        self.jobs.push(job);
        self.try_somehow(self.jobs.len() - 1);
    }

    fn try_somehow(&mut self, job: usize) {
        let rng = &mut self.rng;
        let release = if rng.u32(..5) == 0 { up_to(rng, ms(100)) } else { Span::ZERO };
        let terms = terms(Priority::ALL[rng.usize(1..4)], [35, 300, 300, 2_000, 12_000][rng.usize(..5)]);
        let is_other = self.delivered.contains_key(&job) && rng.u32(..4) == 0;
        self.try_job(job, is_other, Terms { release, ..terms });
    }

    fn try_job(&mut self, job: usize, is_other: bool, terms: Terms) {
        let (feed, mut letter) = (self.feeds[self.rng.usize(..2)], self.jobs[job].clone());
        if is_other {
            letter.payload = [&letter.payload[..], b"other"].concat().into();
        }
        self.tries
            .insert((feed.0, feed.send(self.lab, &format!("job-{job}"), &letter, terms)), (job, is_other));
    }

    fn read_reports(&mut self) {
        for feed in self.feeds {
            for (at, report) in self.lab.journal(feed.0).reports.drain(..) {
                let (job, is_other) = self.tries[&(feed.0, report.ticket)];
                match report.outcome {
                    Outcome::Delivered(_) | Outcome::Accepted if is_other => {
                        panic!("job {job} took other content")
                    }
                    Outcome::Delivered(age) => self.delivered.entry(job).or_default().push((at, age)),
                    Outcome::Refused(Reason::IdReused) => assert!(is_other, "job {job} had the same content"),
                    _ => {}
                }
            }
        }
    }

    fn fail_something(&mut self) {
        match self.rng.u32(..12) {
            0 => black_out(self.lab, up_to(&mut self.rng, ms(300))),
            1..4 => {
                let at = self.rng.usize(..2);
                self.lab.kill(Peer::Client(self.feeds[at].0));
                self.feeds[at] = Feed::start(self.lab);
            }
            4..7 => cause_takeover(self.lab, &mut self.rng),
            7 if let Some(copy) = self.copy.take() => {
                self.feeds.iter().for_each(|feed| self.lab.kill(Peer::Client(feed.0)));
                restore(self.lab, &copy);
                // Jobs are lost together with their ids, so those run again and no others.
                self.delivered.clear();
                self.feeds = [Feed::start(self.lab), Feed::start(self.lab)];
            }
            7 => self.copy = Some(back_up(self.lab)),
            _ => strike(self.lab, &mut self.rng),
        }
    }

    fn storm(&mut self) {
        let faults_in_1000 = [0, 6, 25][self.rng.usize(..3)];
        for _ in 0..1000 {
            match (self.rng.u32(..4), self.jobs.len()) {
                (0, count @ 1..) => {
                    let job = self.rng.usize(..count);
                    self.try_somehow(job)
                }
                (1, count @ 1..) => {
                    let job = self.rng.usize(count.saturating_sub(4)..count);
                    self.try_somehow(job)
                }
                _ => self.add_job(),
            }
            self.read_reports();
            if self.rng.u32(..1000) < faults_in_1000 {
                self.fail_something();
            }
            if self.rng.u32(..3) == 0 {
                self.lab.run_for(up_to(&mut self.rng, ms(20)));
            }
        }
    }

    /// One node loses its disk, and then every job is sent until it is delivered once more.
    fn finish(&mut self) {
        self.lab.run_for(Span::secs(1));
        self.lab.await_settled(Span::secs(20));
        let emptied = NodeId(self.rng.u32(..4));
        self.lab.replace_disk(emptied, DiskImage::default());
        self.lab.restart(emptied);
        self.lab.await_settled(Span::secs(20));
        let since = self.lab.now();
        for _ in 0..30 {
            self.read_reports();
            let is_done =
                |job: &usize| self.delivered.get(job).is_some_and(|it| it.iter().any(|(at, _)| *at > since));
            let left: Vec<_> = (0..self.jobs.len()).filter(|job| !is_done(job)).collect();
            if left.is_empty() {
                return;
            }
            left.into_iter().for_each(|job| self.try_job(job, false, control(900)));
            self.lab.run_for(Span::secs(1));
        }
        panic!("some jobs were never delivered");
    }

    fn judge(&mut self) {
        let mut turns = BTreeMap::new();
        for seen in actors().into_iter().flat_map(|actor| self.lab.history(actor).body) {
            if let Cause::Message(note) = seen.cause {
                assert!(turns.insert(note, seen).is_none(), "note {note} has two turns");
            }
        }
        for (job, letter) in self.jobs.iter().enumerate() {
            let turn = turns.get(&note_of(&letter.payload)).unwrap_or_else(|| panic!("job {job} was lost"));
            for &(at, age) in &self.delivered[&job] {
                assert!(
                    at - age.most <= turn.started && turn.ended <= at - age.least,
                    "{at:?} {age:?} {turn:?}"
                );
            }
        }
        let left = self.lab.footprint().growth_since(&Footprint::default());
        assert!(["waiting_ids", "repeats"].iter().all(|table| !left.contains_key(table)), "{left:?}");
    }
}

fn run(seed: u64) {
    Lab::new(seed, |_| {}).run(|lab| {
        let (rng, feeds) = (Rng::with_seed(seed).fork(), [Feed::start(lab), Feed::start(lab)]);
        let (jobs, copy, tries, delivered) = Default::default();
        let mut trial = Trial { lab, rng, feeds, jobs, copy, tries, delivered };
        trial.storm();
        trial.finish();
        trial.judge();
    });
}

/// `FEED_SEEDS="100 5000"` searches further.
#[test]
fn each_job_runs_once_whatever_fails() {
    crate::mayhem::search("FEED_SEEDS", "0 12", run);
}
