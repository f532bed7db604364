//! Times small equipment writes while the planning pool streams entries and snapshots.
//!
//! `cargo run --release -p tidegate-store --example latency -- DIRECTORY PLANNING_MB_S SNAPSHOT_MB`

use std::{
    env,
    error::Error,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use tidegate_base::{Blob, Entry, Lane, Pool, Position, Rope, ShardId, Snapshot, Term, Write};
use tidegate_store::{Event, Identity, Store};

const EQUIPMENT: ShardId = ShardId(0);
const PLANNING: ShardId = ShardId(1);
const RUN: Duration = Duration::from_secs(5);
const PLANNING_ENTRY_BYTES: usize = 50_000;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, parent, rate, snapshot_mb] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: latency DIRECTORY PLANNING_MB_S SNAPSHOT_MB".into());
    };
    let entries_a_second = rate.parse::<f64>()? * 1e6 / PLANNING_ENTRY_BYTES as f64;
    let snapshot = Rope::from(vec![1; snapshot_mb.parse::<usize>()? * 1_000_000]);
    let (small, large) = (Blob::from(vec![2; 300]), Blob::from(vec![3; PLANNING_ENTRY_BYTES]));
    let position = |index| Position { term: Term(1), index };
    let append =
        |index, bytes: &Blob| Write::Entry(Entry { position: position(index), bytes: bytes.clone() });

    let directory = tempfile::tempdir_in(parent)?;
    let (synced, awaited) = mpsc::channel();
    let identity = Identity { cluster: "latency".into(), node: "a".into(), keys: Vec::new() };
    let opening = Instant::now();
    let (mut store, _) = Store::open(directory.path(), &identity, None, move |event| match event {
        Event::Synced { lane: Lane::Safety, .. } => drop(synced.send(Ok(Instant::now()))),
        Event::Synced { .. } | Event::Compacted { .. } | Event::Stashed(_) | Event::Room(_) => {}
        Event::Failed(error) => drop(synced.send(Err(error))),
    })?;
    let opened = opening.elapsed();

    let (start, mut times, mut planned, mut compacted) = (Instant::now(), Vec::new(), 0, 0);
    while start.elapsed() < RUN {
        while (planned as f64) < start.elapsed().as_secs_f64() * entries_a_second {
            planned += 1;
            store.write(PLANNING, Pool::Planning, planned, Lane::Lazy, append(planned, &large));
        }
        if start.elapsed().as_secs() > compacted && planned > 0 {
            compacted += 1;
            store.compact(PLANNING, Snapshot { position: position(planned), bytes: snapshot.clone() });
        }
        let (index, sent) = (times.len() as u64 + 1, Instant::now());
        store.write(EQUIPMENT, Pool::Equipment, index, Lane::Safety, append(index, &small));
        store.submit();
        times.push(awaited.recv()?? - sent);
        thread::sleep(Duration::from_millis(2));
    }
    drop(store);

    let first = times.remove(0);
    times.sort();
    let [p50, p99, max] = [500, 990, 1000].map(|permille| times[(times.len() - 1) * permille / 1000]);
    let drained = start.elapsed() - RUN;
    println!(
        "p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}; open {opened:.1?}, first {first:.1?}, drain {drained:.1?}"
    );
    Ok(())
}
