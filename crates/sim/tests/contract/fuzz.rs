//! Valid envelopes, log entries and snapshots, mutated. `FUZZ_SEEDS=10000` searches further.
//!
//! Nodes trust each other, so nothing is changed between them.

use std::{
    panic::catch_unwind,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use rayon::prelude::*;
use tidegate_proto::{observe::Question, *};
use tidegate_sim::{DiskImage, Rng, up_to};

use crate::{lab::*, puppet::*};

const SET: SetId = SetId(0);

fn for_each_seed(default_count: u64, test: fn(u64)) {
    let count = std::env::var("FUZZ_SEEDS").map_or(default_count, |count| count.parse().expect("a number"));
    let failed: Vec<u64> =
        (0..count).into_par_iter().filter(|&seed| catch_unwind(|| test(seed)).is_err()).collect();
    assert_eq!(failed, [], "these seeds failed");
}

/// Nearly all of postcard is varints, so most mutations replace a whole one and leave the rest readable.
fn mutate(rng: &mut Rng, bytes: &mut Vec<u8>, donor: &[u8]) {
    for _ in 0..rng.u32(1..3) {
        // Long inputs are mostly padding.
        let reach = if rng.bool() { bytes.len().min(128) } else { bytes.len() };
        let at = rng.usize(..=reach);
        let start = bytes[..at].iter().rposition(|byte| byte & 0x80 == 0).map_or(0, |end| end + 1);
        let (old, rest) = postcard::take_from_bytes::<u64>(&bytes[start..]).unwrap_or_default();
        let end = bytes.len() - rest.len();
        let new = match rng.u32(..10) {
            0 => {
                bytes.truncate(at);
                continue;
            }
            1 => {
                bytes.truncate(start);
                bytes.extend(&donor[rng.usize(..=donor.len().min(32))..]);
                continue;
            }
            2 => old ^ 1 << rng.u32(..64),
            3 => old.wrapping_add_signed(rng.i64(-3..=3)),
            4..7 => rng.u64(..20),
            _ => (u64::MAX >> [0, 0, 1, 32, 48][rng.usize(..5)]) - rng.u64(..3),
        };
        bytes.splice(start..end, postcard::to_stdvec(&new).unwrap());
    }
}

fn lab_with_a_dynamic_set(seed: u64) -> Lab {
    let members = vec![carrier(0, 0), carrier(1, 0)];
    let (name, owners) = ("set".into(), vec![members[0].shard]);
    let set = DynamicSet { name, founders: members.clone(), candidates: members, owners };
    Lab::new(seed, |setup| {
        let cluster = Arc::make_mut(&mut setup.cluster);
        cluster.dynamic_sets.insert(SET, set);
        // The least that a cluster file allows, since one mutated number can fill it.
        cluster.settings.shard_memory = 16 << 20;
    })
}

/// Makes the client use every kind of frame, and the first zone most kinds of log entry.
fn exercise(lab: &mut Lab, rng: &mut Rng, client: ClientId) {
    lab.with_client(client, |client, now| client.attach(now, GATEWAY));
    for _ in 0..150 {
        let (home, bytes) = (rng.u32(..3), if rng.u32(..40) == 0 { 70_000 } else { 4 });
        let (kind, actor) = (kind_with_budget(Span::micros(20)), carrier(home, 0));
        let letter = lab.letter(Address::Actor(actor), kind, bytes);
        let pair = vec![letter.clone(), lab.note(planner((home + 1) % 3, 0))];
        let (timer, wanted) = (lab.note(actor), rng.bool());
        match rng.u32(..6) {
            0 => {
                let command = lab.letter(Address::Endpoint(GATEWAY), kind, bytes);
                lab.relay(&letter, &command, control(100));
            }
            1 => {
                let onward = lab.note(planner(0, 1));
                lab.relay(&letter, &onward, Terms { report_success: true, ..window(50, 200) });
            }
            2 => lab.script(&letter, move |turn, _| {
                turn.set_timer(1, ms(400), ms(1), kind, timer.payload.clone());
                turn.set_membership(SET, wanted);
            }),
            _ => {}
        }
        let ordinary = terms(Priority::ALL[rng.usize(1..4)], 100);
        let (letters, together, terms) = match rng.u32(..6) {
            0 => (vec![lab.stop(actor)], Together::Independent, terms(Priority::Safety, 20)),
            1 => (pair, Together::Atomic, ordinary),
            2 => (pair, Together::Ordered, ordinary),
            3 => (pair, Together::Independent, window(30, 300)),
            _ => (pair, Together::Independent, ordinary),
        };
        lab.with_client(client, |client, now| {
            client.send(now, 0, letters, together, terms);
            match rng.u32(..12) {
                0 => client.ask(now, NodeId(home), Question::Status),
                1 => client.ask(now, NodeId(home), Question::Failures(Default::default())),
                2 => client.order(now, actor.shard, Order::Undrain(NodeId(home))),
                _ => {}
            }
        });
        lab.run_for(up_to(rng, ms(4)));
    }
}

/// Mutates some of the envelopes that `picks` says a client's link carries, and then wants another client
/// served as ever.
fn fuzz_link(seed: u64, picks: fn(Peer, Peer) -> Peer) {
    let (mut lab, mut rng) = (lab_with_a_dynamic_set(seed), Rng::with_seed(seed).fork());
    let client = lab.add_client(Grant::everything());
    lab.await_settled(Span::secs(1));
    let (mut dice, mut donor, one_in) = (rng.fork(), Vec::new(), [2, 10, 50][rng.usize(..3)]);
    lab.tamper(move |from, to, bytes| {
        if dice.u32(..20) == 0 {
            donor.clone_from(bytes);
        }
        if picks(from, to) == Peer::Client(client) && dice.u32(..one_in) == 0 {
            mutate(&mut dice, bytes, &donor);
        }
    });
    exercise(&mut lab, &mut rng, client);
    lab.run_for(ms(300));
    lab.kill(Peer::Client(client));
    lab.await_settled(Span::secs(5));
    lab.keep_stopping(0, ms(30));
}

#[test]
fn nodes_survive_whatever_a_client_sends() {
    for_each_seed(100, |seed| fuzz_link(seed, |from, _| from));
}

#[test]
fn a_client_survives_whatever_nodes_send() {
    for_each_seed(100, |seed| fuzz_link(seed, |_, to| to));
}

/// A shard with a snapshot of a busy moment, and the entries that followed.
fn stored_shard(lab: &mut Lab, rng: &mut Rng) -> StoredShard {
    let (client, now) = (lab.client, lab.now());
    lab.at(now + ms(200), |world| {
        world.replace_disk(NodeId(2), DiskImage::default());
        world.restart(NodeId(2));
    });
    (0..2).for_each(|_| exercise(lab, rng, client));
    let shard = carrier(rng.u32(..2), 0).shard;
    let more = |_| {
        exercise(lab, rng, client);
        lab.copy_disk(NodeId(2)).shards.remove(&shard).unwrap()
    };
    let is_enough = |stored: &StoredShard| stored.snapshot.is_some() && stored.entries.len() > 10;
    (0..20).map(more).find(is_enough).expect("there is too little to mutate")
}

#[test]
fn a_node_reads_or_sets_aside_any_entry_and_snapshot() {
    static REFUSED: AtomicU64 = AtomicU64::new(0);
    for_each_seed(4, |seed| {
        let (mut lab, mut rng) = (lab_with_a_dynamic_set(seed), Rng::with_seed(seed).fork());
        let (stored, cluster) = (stored_shard(&mut lab, &mut rng), Arc::new(lab.cluster().clone()));
        let open = |stored| {
            let program = Arc::new(Puppets::default());
            Node::new(Instant(0), NodeId(2), cluster.clone(), Arc::default(), program, vec![stored])
        };
        let is_set_aside = |stored: StoredShard| {
            let (shard, status) = (stored.shard, open(stored).unwrap().status(Instant(0)));
            status.shards.iter().any(|it| it.shard == shard && it.is_blank && it.committed == 0)
        };
        assert!(!is_set_aside(stored.clone()));
        for _ in 0..5_000 {
            let (mut damaged, entries) = (stored.clone(), stored.entries.len());
            let mut snapshot = stored.snapshot.as_ref().unwrap().bytes.whole().into_owned().into();
            let blob = match rng.u32(..10) {
                0 => &mut damaged.meta,
                1..4 => &mut snapshot,
                _ => &mut damaged.entries[rng.usize(..entries)].bytes,
            };
            let (mut bytes, donor) = (blob.to_vec(), &stored.entries[rng.usize(..entries)].bytes);
            mutate(&mut rng, &mut bytes, donor);
            *blob = bytes.into();
            damaged.snapshot.as_mut().unwrap().bytes = snapshot.to_vec().into();
            REFUSED.fetch_add(is_set_aside(damaged).into(), Relaxed);
        }
    });
    assert!(REFUSED.load(Relaxed) > 0, "no mutation reached a parser");
}
