//! Restores at random, and then full outages with disks of any past, of which one at most is a member's.

use std::{collections::BTreeSet, sync::Arc};

use fastrand::Rng;
use rayon::prelude::*;
use tidegate_proto::{replication::Seats, *};
use tidegate_sim::DiskImage;

use crate::{lab::*, puppet::STOP, seats::*};

const CRANE: ActorId = ActorId { shard: SHARD, slot: 0 };
const SEEDS: u64 = 100;

/// Rewrites the disks of one history as 0.4.0 would have left them: no term has a stem, and no meta an ancestry.
pub(crate) fn as_of_0_4<'a>(disks: impl IntoIterator<Item = &'a mut DiskImage>) {
    let mut positions = Vec::new();
    for stored in disks.into_iter().flat_map(|disk| disk.shards.values_mut()) {
        type Older = (u64, Seats, bool, Blob, u64);
        if let Ok(meta) = postcard::from_bytes::<Older>(&stored.meta) {
            stored.meta = postcard::to_stdvec(&meta).unwrap().into();
        }
        positions.extend(stored.snapshot.iter_mut().map(|it| &mut it.position));
        positions.extend(stored.entries.iter_mut().map(|it| &mut it.position));
    }
    let terms: BTreeSet<_> = positions.iter().map(|it| it.term).collect();
    for Position { term, .. } in positions.into_iter().filter(|it| it.index > 0) {
        *term = Term(term.epoch() << 40 | (terms.range(..=*term).count() as u64) << 2 | term.0 & 3);
    }
}

/// One shard in one zone. A restore undoes turns, so it ends with no audit.
struct Site {
    lab: Lab,
    random: Rng,
    all: Vec<u32>,
    /// The stops that were delivered in the present history.
    stops: Vec<Letter>,
}

impl Site {
    fn new(seed: u64, replace_after: Span) -> Self {
        let mut random = Rng::with_seed(seed);
        let count = [3, 4, 4, 5, 5, 6][random.usize(..6)];
        let lab = Lab::new(seed, |setup| {
            make_one_zone(setup);
            let cluster = Arc::make_mut(&mut setup.cluster);
            cluster.settings.replace_after = replace_after;
            cluster.nodes.truncate(count);
            cluster.shards.truncate(1);
            cluster.endpoints.clear();
        });
        Self { lab, random, all: (0..count as u32).collect(), stops: Vec::new() }
    }

    fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among[self.random.usize(..among.len())].clone()
    }

    fn pause(&mut self, millis: &[i64]) {
        let millis = self.pick(millis);
        self.lab.run_for(ms(millis));
    }

    /// Starts those that are down, in any order.
    fn boot(&mut self, mut nodes: Vec<u32>) {
        self.random.shuffle(&mut nodes);
        nodes.retain(|&number| !self.lab.is_running(node(number)));
        for number in nodes {
            eprintln!("boot {number}");
            self.lab.restart(NodeId(number));
            self.pause(&[0, 0, 500]);
        }
    }

    fn leader(&self) -> Option<ShardStatus> {
        self.lab.status(*self.lab.leaders(SHARD).first()?)?.shards.pop()
    }

    /// If the shard comes to serve, it must have every stop. It is then given another.
    fn serves(&mut self, patience: Span) -> bool {
        let until = self.lab.now() + patience;
        while self.lab.now() < until {
            // A client of its own has no other reports, and no route from before.
            let old = self.lab.client;
            self.lab.end_client(old);
            self.lab.client = self.lab.add_client(Grant::everything());
            self.lab.run_for(ms(300));
            let stop = self.lab.stop(CRANE);
            self.lab.send(&stop, terms(Priority::Safety, 200));
            self.lab.run_for(ms(200));
            let reports = std::mem::take(&mut self.lab.journal(self.lab.client).reports);
            if reports.iter().any(|(_, it)| it.kind == STOP && matches!(it.outcome, Outcome::Delivered(_))) {
                self.stops.push(stop);
                for stop in &self.stops {
                    assert!(self.lab.turn_of(stop).is_some(), "a stop is forgotten");
                }
                return true;
            }
        }
        false
    }

    fn show(&self) -> String {
        let line = |node| {
            let ShardStatus { members, out, role, wait, waiting_for, .. } =
                self.lab.status(node)?.shards.pop()?;
            Some(format!(
                "\n{node:?}: {role:?} of {members:?}, {out:?} out, waits for {wait:?} {waiting_for:?}"
            ))
        };
        self.lab.nodes().filter_map(line).collect()
    }

    fn settle(&mut self) {
        self.boot(self.all.clone());
        assert!(self.serves(CHANGES * 4), "does not settle {}", self.show());
        let is_whole = |_| {
            self.lab.run_for(CHANGES);
            self.lab.views(SHARD).len() == 3 && self.lab.waits().iter().all(|(_, nodes)| nodes.is_empty())
        };
        assert!((0..3).any(is_whole), "is not whole {}", self.show());
    }

    /// Changes seats, and perhaps has a member die. Gives the members, and every disk.
    fn run_and_halt(&mut self) -> ([u32; 3], Vec<DiskImage>) {
        self.settle();
        for _ in 0..self.random.usize(..3) {
            let members = self.leader().unwrap().members;
            let (old, new) = (self.pick(&members), NodeId(self.pick(&self.all.clone())));
            eprintln!("replace {old:?} {new:?}");
            self.lab.order_as(self.lab.client, SHARD, Order::Replace { old, new });
            self.lab.run_for(CHANGES * 3);
        }
        let members = self.leader().unwrap().members.map(|it| it.0);
        if self.random.bool() {
            let dead = self.pick(&members);
            self.lab.kill(node(dead));
            self.pause(&[0, 2_500, 2_500]);
        }
        assert!(self.serves(CHANGES));
        eprintln!("halt {}", self.show());
        (members, self.lab.halt())
    }

    fn is_in_doubt_on(&self, node: NodeId) -> bool {
        self.lab.waits().iter().any(|(wait, nodes)| *wait == Wait::History && nodes.contains(&node))
    }

    /// Stops it, gives the command's orders, and starts it again with the same disk.
    fn go_on_without_stopped(&mut self, missing: NodeId) {
        self.lab.kill(Peer::Node(missing));
        self.lab.run_for(CHANGES);
        self.lab.insist(Order::GoOnWithout { missing, new: missing });
        eprintln!("stopped {}", self.show());
        assert!(!self.is_in_doubt_on(missing), "the order has no effect");
        let waiting = self.lab.nodes().filter_map(|node| self.lab.status(node)?.shards.pop());
        let waiting: Vec<_> =
            waiting.filter(|it| it.wait == Wait::Replicas && it.waiting_for == [missing]).collect();
        if !waiting.is_empty() && self.lab.waits().iter().all(|(wait, _)| *wait != Wait::History) {
            let ShardStatus { members, out, .. } = self.pick(&waiting);
            let spares = self.lab.nodes().filter(|it| !members.contains(it) || out == Some(*it));
            let spares: Vec<_> = spares.filter(|&it| it != missing).collect();
            if !spares.is_empty() {
                let new = self.pick(&spares);
                eprintln!("seat to {new:?}");
                self.lab.insist(Order::GoOnWithout { missing, new });
            }
        }
        self.serves(CHANGES);
        self.boot(vec![missing.0]);
    }

    /// The nodes that some replica names.
    fn named(&self) -> BTreeSet<u32> {
        let waits = self.lab.waits().into_iter().filter(|(wait, _)| *wait != Wait::Replicas);
        waits.flat_map(|(_, nodes)| nodes).map(|it| it.0).collect()
    }
}

/// With `stops_it`, the operator stops the first node whose history is in doubt before giving that up.
fn restore_and_black_out(seed: u64, is_upgrade: bool, mut stops_it: bool) {
    let mut site = Site::new(seed, Span::secs(3_600));
    let all = site.all.clone();
    let mut pasts = vec![site.run_and_halt().1];
    let stops = site.stops.clone();
    for _ in 0..site.pick(&[1, 1, 2]) {
        pasts.push(site.run_and_halt().1);
    }
    if is_upgrade {
        as_of_0_4(pasts.iter_mut().flatten());
    }
    eprintln!("restore");
    site.lab.put_back(all.clone(), &pasts[0]);
    site.stops = stops;
    let members = if site.random.bool() {
        site.run_and_halt().0
    } else {
        let late = site.pick(&all);
        site.boot(all.iter().copied().filter(|&it| it != late).collect());
        if !site.serves(CHANGES) {
            site.boot(all.clone());
            assert!(site.serves(CHANGES * 4), "the backup does not start {}", site.show());
        }
        site.pause(&[0, 2_000]);
        let members = site.leader().unwrap().members.map(|it| it.0);
        eprintln!("halt {}", site.show());
        site.lab.halt();
        members
    };

    let bad = site.pick(&members);
    let mut wrong = all.clone();
    wrong.retain(|it| *it == bad || !members.contains(it) && site.random.f32() < 0.7);
    for &number in &wrong {
        let past = site.random.usize(..pasts.len() + 3).checked_sub(1).map(|it| it.min(pasts.len() - 1));
        eprintln!("disk {number} {past:?}");
        let disk = past.map(|past| pasts[past][number as usize].clone());
        site.lab.replace_disk(NodeId(number), disk.unwrap_or_default());
    }
    let late: Vec<_> = (0..site.random.usize(..3)).map(|_| site.pick(&all)).collect();
    site.boot(all.iter().copied().filter(|it| !late.contains(it)).collect());
    site.serves(CHANGES);
    site.boot(late);
    // An operator who knows the wrong disks gives up one that is named, each in its turn.
    site.random.shuffle(&mut wrong);
    for round in 0.. {
        if site.serves(CHANGES * 2) {
            break;
        }
        eprintln!("waits {}", site.show());
        assert!(round < 12, "no order helps");
        let next = wrong.iter().position(|it| site.named().contains(it)).expect("a wrong disk is named");
        let missing = NodeId(wrong.remove(next));
        wrong.push(missing.0);
        eprintln!("give up {missing:?}");
        if site.is_in_doubt_on(missing) && std::mem::take(&mut stops_it) {
            site.go_on_without_stopped(missing);
        } else {
            site.lab.insist(Order::GoOnWithout { missing, new: missing });
        }
    }
    site.settle();
    site.lab.halt();
    site.settle();
}

/// If it took an operator's order, gives how many members had no seat when they were copied.
fn restore_copies_made_one_by_one(seed: u64, is_noticed: bool) -> Option<usize> {
    let mut site = Site::new(seed, REPLACE_AFTER);
    site.run_and_halt();
    site.settle();
    let (stops, mut order) = (site.stops.clone(), site.all.clone());
    site.random.shuffle(&mut order);
    let mut copies = vec![DiskImage::default(); order.len()];
    for number in order {
        site.lab.kill(node(number));
        let copy = site.lab.copy_disk(NodeId(number));
        copies[number as usize] = if is_noticed { copy.restored() } else { copy };
        eprintln!("copy {number} {}", site.show());
        site.pause(&[0, 0, 2_000, 3_500, 4_000, 4_500]);
        site.boot(vec![number]);
        assert!(site.lab.settle(CHANGES * 4));
        site.pause(&[0, 0, 0, 500, 2_500, 3_000]);
    }
    site.lab.halt();
    site.lab.put_back(site.all.clone(), &copies);
    site.stops = stops;
    site.boot(site.all.clone());
    let lacking = (!site.serves(CHANGES * 2)).then(|| {
        // To the shard it looks like two lost disks.
        eprintln!("waits {}", site.show());
        let (_, blanks) = site.lab.waits().into_iter().find(|(wait, _)| *wait == Wait::Data).unwrap();
        let missing = site.pick(&blanks);
        (0..3).for_each(|_| site.lab.insist(Order::GoOnWithout { missing, new: missing }));
        let is_seated = |node: NodeId| {
            let meta = copies[node.0 as usize]
                .shards
                .get(&SHARD)
                .map(|it| postcard::from_bytes::<(u64, Seats)>(&it.meta));
            meta.is_some_and(|meta| meta.is_ok_and(|(_, seats)| seats.members.contains(&node)))
        };
        blanks.into_iter().filter(|&it| !is_seated(it)).count()
    });
    site.settle();
    lacking
}

#[test]
fn no_disk_from_before_a_restore_undoes_a_stop_and_a_wait_names_one_to_give_up() {
    (1..=SEEDS).for_each(|seed| restore_and_black_out(seed, false, false));
}

#[test]
fn nor_if_the_operator_stops_a_node_before_giving_it_up() {
    (1..=SEEDS).for_each(|seed| restore_and_black_out(seed, false, true));
}

#[test]
fn nor_does_a_disk_that_0_4_wrote() {
    (1..=SEEDS).for_each(|seed| restore_and_black_out(seed, true, false));
}

#[test]
fn copies_that_were_made_one_by_one_keep_all_from_before_the_first() {
    (1..=SEEDS).for_each(|seed| _ = restore_copies_made_one_by_one(seed, false));
}

#[test]
fn copies_that_were_made_one_by_one_start_by_themselves_if_two_members_have_the_shard() {
    let waits_needlessly =
        |&seed: &u64| restore_copies_made_one_by_one(seed, true).is_some_and(|lacking| lacking < 2);
    let waits: Vec<_> = (1..=10 * SEEDS).into_par_iter().filter(waits_needlessly).collect();
    assert!(waits.is_empty(), "a restored shard waits for an operator in seeds {waits:?}");
}

#[test]
#[should_panic(expected = "seats-3")]
fn so_they_do_if_two_members_were_copied_before_they_had_their_seats() {
    let mut site = (1..).map(|seed| Site::new(seed, REPLACE_AFTER)).find(|it| it.all.len() == 5).unwrap();
    site.settle();
    let spares = [3, 4].map(|it| site.lab.copy_disk(NodeId(it)));
    for (old, new) in [(1, 3), (2, 4)] {
        site.lab.insist(Order::Replace { old: NodeId(old), new: NodeId(new) });
        site.lab.run_for(CHANGES * 3);
    }
    let copies = Vec::from_iter(site.lab.halt().into_iter().take(3).chain(spares).map(DiskImage::restored));
    site.lab.put_back(site.all.clone(), &copies);
    site.boot(site.all.clone());
    assert!(site.serves(CHANGES * 2), "seats-3: {}", site.show());
}
