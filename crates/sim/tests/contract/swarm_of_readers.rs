//! Turns of every sort publish, while readers, nodes and the whole cluster fail or are restored. Each reader must end
//! with the records of exactly the turns that count, in order.

use std::{collections::BTreeMap, sync::Arc};

use tidegate_proto::{history::Gap, topics::Wanted, *};
use tidegate_sim::{DiskImage, Rng, World, up_to};

use crate::{
    lab::*,
    mayhem::strike,
    puppet::*,
    send_ids::black_out,
    swarm_of_feeds::{Backup, back_up, cause_takeover, restore},
    topics::{Found, Reader, all_of, publish},
};

struct Trial<'a> {
    lab: &'a mut Lab,
    rng: Rng,
    readers: Vec<Reader>,
    /// Who would publish each note, and to what.
    notes: BTreeMap<u32, (ActorId, &'static str)>,
    /// Each with the number of restores that it has been through.
    copies: Vec<(Backup, usize)>,
    restores: usize,
}

fn actors() -> Vec<ActorId> {
    (0..4).flat_map(|home| [planner(home, 0), planner(home, 1), carrier(home, 0)]).collect()
}

/// What a reader keeps of a shard, if it deletes what it is told has been lost.
fn kept(reader: &Reader, shard: ShardId) -> Vec<Found> {
    let mut kept = Vec::<(u64, Found)>::new();
    for &(_, mark, found) in reader.stored.borrow().found.get(&shard).into_iter().flatten() {
        match found {
            Err(Gap::Rewritten(_)) => kept.retain(|(next, _)| *next <= mark.next),
            _ => kept.push((mark.next, found)),
        }
    }
    assert!(kept.is_sorted_by(|a, b| a.0 < b.0), "a place came twice");
    kept.into_iter().map(|(_, found)| found).collect()
}

impl Trial<'_> {
    fn letter(&mut self, to: ActorId, is_stop: bool) -> Letter {
        let (letter, rng) = (if is_stop { self.lab.stop(to) } else { self.lab.note(to) }, &mut self.rng);
        let topic = if is_stop { "stops" } else { ["moves/quay", "moves/yard", "positions"][rng.usize(..3)] };
        let bytes = if !is_stop && rng.u32(..30) == 0 { rng.usize(..300_000) } else { rng.usize(..900) };
        let (note, panics) = (note_of(&letter.payload), rng.u32(..30) == 0);
        self.notes.insert(note, (to, topic));
        self.lab.script(&letter, move |turn, _| {
            publish(turn, topic, note, bytes);
            if panics {
                std::panic::resume_unwind(Box::new("scripted"));
            }
        });
        letter
    }

    fn send_something(&mut self) {
        let (sort, client) = (self.rng.u32(..12), self.lab.client);
        let mut terms = terms(Priority::ALL[self.rng.usize(1..4)], [35, 300, 2_000][self.rng.usize(..3)]);
        let mut targets = self.rng.choose_multiple(actors(), if sort == 0 { 3 } else { 1 });
        if sort == 1 {
            (targets, terms.priority) = (vec![carrier(self.rng.u32(..4), 0)], Priority::Safety);
        }
        let letters: Vec<_> = targets.into_iter().map(|to| self.letter(to, sort == 1)).collect();
        World::send(
            self.lab,
            client,
            letters,
            if sort == 0 { Together::Atomic } else { Together::Independent },
            terms,
        );
    }

    fn fail_something(&mut self, may_restore: bool) {
        let (lab, rng) = (&mut *self.lab, &mut self.rng);
        let at = rng.usize(..self.readers.len());
        match (rng.u32(..14), rng.choice(&self.copies)) {
            (0, _) => black_out(lab, up_to(rng, ms(300))),
            (1 | 2, _) => self.readers[at].restart(lab),
            (3, _) => {
                let (peer, until) =
                    (Peer::Client(self.readers[at].client), lab.now() + up_to(rng, Span::secs(4)));
                lab.pause(peer);
                lab.at(until, move |world| world.resume(peer));
            }
            (4..7, _) => cause_takeover(lab, rng),
            (7 | 8 | 10, Some((copy, restores))) => {
                restore(lab, copy);
                self.restores = restores + 1;
                self.readers.iter_mut().for_each(|reader| reader.restart(lab));
            }
            (7..10, _) if may_restore => self.copies.push((back_up(lab), self.restores)),
            _ => strike(lab, rng),
        }
    }

    fn storm(&mut self, may_restore: bool) {
        let faults_in_1000 = [2, 10, 25][self.rng.usize(..3)];
        for _ in 0..1000 {
            self.send_something();
            if self.rng.u32(..1000) < faults_in_1000 {
                self.fail_something(may_restore);
            }
            if self.rng.u32(..3) == 0 {
                self.lab.run_for(up_to(&mut self.rng, ms(30)));
            }
        }
    }

    /// Each disk of a zone is lost in turn, so the last reader has only what was handed on.
    fn finish(&mut self) {
        self.lab.run_for(Span::secs(4));
        for node in (0..3).map(NodeId) {
            self.lab.await_settled(Span::secs(20));
            self.lab.replace_disk(node, DiskImage::default());
            self.lab.restart(node);
        }
        self.lab.await_settled(Span::secs(20));
        self.readers.push(Reader::start(self.lab, all_of("*")));
        self.readers.push(Reader::start(self.lab, Wanted { latest_only: true, ..all_of("*") }));
        self.lab.run_for(Span::secs(3));
    }

    fn judge(&mut self, may_drop: bool) {
        let mut counted = BTreeMap::<ShardId, Vec<Vec<u32>>>::new();
        for actor in actors() {
            let History { body, latch, .. } = self.lab.history(actor);
            let note = |seen: Seen| if let Cause::Message(note) = seen.cause { Some(note) } else { None };
            counted
                .entry(actor.shard)
                .or_default()
                .extend([body, latch].map(|it| it.into_iter().filter_map(note).collect()));
        }
        for (reader, (&shard, lists)) in
            self.readers.iter().flat_map(|it| counted.iter().map(move |of| (it, of)))
        {
            let found = kept(reader, shard);
            let given = reader.stored.borrow().found.get(&shard).map_or(0, Vec::len);
            assert!(
                self.restores > 0 || found.len() == given,
                "{shard:?} took records back, with no restore"
            );
            let is_wanted = |note: &u32| topics::matches(&reader.wanted.patterns[0], self.notes[note].1);
            let (notes, all) = (Vec::from_iter(found.iter().flatten().copied()), lists.concat());
            if reader.wanted.latest_only {
                let latest =
                    |notes: &[u32]| BTreeMap::from_iter(notes.iter().map(|&it| (self.notes[&it], it)));
                assert_eq!(latest(&notes), latest(&all), "{shard:?}");
                continue;
            }
            let gaps = |count: fn(Gap) -> u64| {
                found.iter().filter_map(|it| it.err()).map(count).sum::<u64>() as usize
            };
            let dropped = gaps(|gap| if let Gap::Dropped(count) = gap { count } else { 0 });
            assert!(may_drop || dropped == 0);
            let restores = gaps(|gap| u64::from(gap == Gap::Restored));
            let logged = kept(&self.readers[4], shard).iter().filter(|it| **it == Err(Gap::Restored)).count();
            assert!(restores == logged && logged == self.restores, "{shard:?}");
            assert!(
                notes.iter().all(|it| all.contains(it) && is_wanted(it)),
                "{shard:?} gave a record of no turn"
            );
            let missing = all.iter().filter(|it| is_wanted(it) && !notes.contains(it)).count();
            assert!(
                missing == dropped || missing < dropped && reader.wanted != all_of("*"),
                "{shard:?} lost {missing}"
            );
            for list in lists {
                let (read, ran) = (
                    notes.iter().filter(|it| list.contains(it)),
                    list.iter().filter(|it| notes.contains(it)),
                );
                assert!(read.eq(ran), "{shard:?} gave records twice, or out of order");
            }
        }
    }
}

fn run(seed: u64) {
    let may_drop = seed % 4 == 3;
    let lab = Lab::new(seed, |setup| {
        Arc::make_mut(&mut setup.cluster).settings.topic_bytes = if may_drop { 200 << 10 } else { 64 << 20 }
    });
    lab.run(|lab| {
        let wanted =
            [all_of("*"), all_of("*"), all_of("moves/*"), Wanted { latest_only: true, ..all_of("*") }];
        let (rng, readers) = (Rng::with_seed(seed).fork(), wanted.map(|it| Reader::start(lab, it)).into());
        let mut trial = Trial { lab, rng, readers, notes: BTreeMap::new(), copies: Vec::new(), restores: 0 };
        trial.storm(!may_drop);
        trial.finish();
        trial.judge(may_drop);
    });
}

/// `READER_SEEDS="100 5000"` searches further.
#[test]
fn each_reader_has_each_record_once_whatever_fails() {
    crate::mayhem::search("READER_SEEDS", "0 12", run);
}
