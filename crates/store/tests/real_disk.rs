//! The public interface, with its threads, on real files.

use std::{
    fs,
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use tidegate_base::{Entry, Lane, Pool, Position, ShardId, Snapshot, StoredShard, Term, Write};
use tidegate_faults::DiskFaults;
use tidegate_store::{BACKLOG_BYTES_MAX, DiskError, Event, Identity, OpenError, Store, copy_live, damage};

const CRANES: ShardId = ShardId(0);
const YARD: ShardId = ShardId(1);

struct Node {
    store: Store,
    found: Vec<StoredShard>,
    events: mpsc::Receiver<Event>,
}

fn identity(cluster: &str, node: &str) -> Identity {
    Identity { cluster: cluster.into(), node: node.into(), keys: vec!["ours".into()] }
}

fn position(index: u64) -> Position {
    Position { term: Term(1), index }
}

fn entry(index: u64) -> Entry {
    Entry { position: position(index), bytes: vec![index as u8; 30_000].into() }
}

fn snapshot(index: u64) -> Snapshot {
    Snapshot { position: position(index), bytes: vec![index as u8; 2_500_000].into() }
}

impl Node {
    fn open(path: &Path, faults: Option<&Arc<DiskFaults>>) -> Self {
        let (sender, events) = mpsc::channel();
        let report = move |event| {
            if matches!(event, Event::Synced { .. } | Event::Failed(_)) {
                drop(sender.send(event));
            }
        };
        let (store, found) =
            Store::open(path, &identity("port", "a"), faults.map(DiskFaults::open), report).unwrap();
        Self { store, found, events }
    }

    fn submit(&mut self, shard: ShardId, index: u64) {
        let pool = if shard == CRANES { Pool::Equipment } else { Pool::Planning };
        // So that the equipment's records are spread over both pools' segments.
        let lane = if shard == CRANES && index.is_multiple_of(2) { Lane::Safety } else { Lane::Prompt };
        self.store.write(shard, pool, index, lane, Write::Entry(entry(index)));
        self.store.submit();
    }

    fn next_event(&self) -> Event {
        self.events.recv_timeout(Duration::from_secs(60)).unwrap()
    }

    fn append(&mut self, shard: ShardId, index: u64) {
        self.submit(shard, index);
        let event = self.next_event();
        assert!(matches!(&event, Event::Synced { writes, .. } if writes == &[(shard, index)]), "{event:?}");
    }

    /// The events that come while it shuts down.
    fn close(self) -> Vec<Event> {
        drop(self.store);
        self.events.try_iter().collect()
    }
}

fn refusal(path: &Path, identity: &Identity) -> OpenError {
    Store::open(path, identity, None, |_| {}).err().expect("it opened")
}

#[test]
fn shards_come_back_as_written_on_disk_and_on_tmpfs() {
    for parent in [env!("CARGO_TARGET_TMPDIR"), "/dev/shm"] {
        let scratch = tempfile::tempdir_in(parent).unwrap();
        let path = scratch.path().join("not/yet/there");
        let mut node = Node::open(&path, None);
        assert_eq!(node.found, []);
        (1..=200).for_each(|index| node.submit(YARD, index));
        node.store.compact(YARD, snapshot(150));
        node.store.write(YARD, Pool::Planning, 201, Lane::Lazy, Write::Meta(vec![4, 2].into()));
        node.submit(ShardId(9), 1);
        node.store.forget(ShardId(9));
        node.submit(CRANES, 1);
        node.store.write(CRANES, Pool::Equipment, 2, Lane::Prompt, Write::Install(snapshot(40)));
        node.submit(CRANES, 41);
        node.close();

        let cranes = StoredShard {
            stash: vec![],
            shard: CRANES,
            meta: vec![].into(),
            snapshot: Some(snapshot(40)),
            entries: vec![entry(41)],
        };
        let entries = (151..=200).map(entry).collect();
        let yard = StoredShard {
            shard: YARD,
            meta: vec![4, 2].into(),
            snapshot: Some(snapshot(150)),
            entries,
            stash: vec![],
        };
        for _ in 0..2 {
            assert_eq!(Node::open(&path, None).found, [cranes.clone(), yard.clone()]);
        }
    }
}

#[test]
fn writes_keep_their_order_whether_the_caller_or_the_thread_makes_them() {
    let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut node = Node::open(scratch.path(), None);
    let small = |index| Entry { position: position(index), bytes: vec![index as u8; 100].into() };
    let (mut index, mut made_here) = (0, 0);
    while made_here < 100 {
        index += 1;
        assert!(index < 100_000, "the caller was never offered a write");
        node.store.write(YARD, Pool::Planning, index, Lane::Prompt, Write::Entry(small(index)));
        let offered = node.store.submit().filter(|_| index % 3 > 0);
        let event = offered.and_then(|write| write.run()).inspect(|_| made_here += 1);
        let event = event.unwrap_or_else(|| node.next_event());
        assert!(matches!(&event, Event::Synced { writes, .. } if writes == &[(YARD, index)]), "{event:?}");
    }
    node.close();
    assert_eq!(Node::open(scratch.path(), None).found[0].entries, (1..=index).map(small).collect::<Vec<_>>());
}

#[test]
fn one_submission_gets_one_event_with_its_most_urgent_lane() {
    let scratch = tempfile::tempdir().unwrap();
    let mut node = Node::open(scratch.path(), None);
    node.append(YARD, 1);
    node.append(ShardId(2), 1);
    for (shard, index, lane) in
        [(YARD, 2, Lane::Lazy), (ShardId(2), 2, Lane::Safety), (YARD, 3, Lane::Prompt)]
    {
        node.store.write(shard, Pool::Planning, index, lane, Write::Entry(entry(index)));
    }
    node.store.submit();
    let events = node.close();
    let expected = [(YARD, 3), (ShardId(2), 2)];
    assert!(matches!(&events[..], [Event::Synced { lane: Lane::Safety, writes, .. }] if writes == &expected));
}

#[test]
fn equipment_writes_finish_while_the_planning_thread_is_stuck() {
    assert_eq!(beside_stuck_planning(Lane::Safety, 0), [Ok(YARD), Ok(CRANES)]);
    assert_eq!(beside_stuck_planning(Lane::Prompt, 10), [Ok(YARD), Ok(CRANES)]);
}

/// The shards of the first two events, when an equipment write follows this many entries that planning cannot write.
fn beside_stuck_planning(lane: Lane, backlog: u64) -> [Result<ShardId, mpsc::RecvTimeoutError>; 2] {
    let scratch = tempfile::tempdir().unwrap();
    let (sender, events) = mpsc::channel();
    let gate = Arc::new(std::sync::Barrier::new(2));
    let stuck = gate.clone();
    let report = move |event| {
        let Event::Synced { writes, .. } = event else { panic!("{event:?}") };
        sender.send(writes[0].0).unwrap();
        if writes == [(YARD, 1)] {
            stuck.wait();
        }
    };
    let (mut store, _) = Store::open(scratch.path(), &identity("port", "a"), None, report).unwrap();
    store.write(YARD, Pool::Planning, 1, Lane::Prompt, Write::Entry(entry(1)));
    store.submit();
    let first = events.recv_timeout(Duration::from_secs(60));
    for index in 2..2 + backlog {
        store.write(YARD, Pool::Planning, index, Lane::Prompt, Write::Entry(entry(index)));
    }
    store.write(CRANES, Pool::Equipment, 1, lane, Write::Entry(entry(1)));
    store.submit();
    let second = events.recv_timeout(Duration::from_secs(60));
    gate.wait();
    drop(store);
    [first, second]
}

#[test]
fn a_failed_sync_is_reported_once_and_nothing_more_is_acknowledged_or_kept() {
    let (scratch, faults) = (tempfile::tempdir().unwrap(), Arc::default());
    let mut node = Node::open(scratch.path(), Some(&faults));
    node.append(YARD, 1);
    faults.set_syncs_fail(true);
    node.submit(YARD, 2);
    assert!(matches!(node.next_event(), Event::Failed(DiskError::Io { .. })));
    faults.set_syncs_fail(false);
    node.submit(YARD, 3);
    node.submit(CRANES, 1);
    assert!(node.close().is_empty());
    // Entry 2 was written but not synced, which with faults means that it never left the process.
    let found = Node::open(scratch.path(), None).found;
    assert_eq!(found, [StoredShard { shard: YARD, entries: vec![entry(1)], ..StoredShard::default() }]);
}

#[test]
fn a_write_to_a_full_disk_waits_for_room_or_for_the_stores_end() {
    let (scratch, faults) = (tempfile::tempdir().unwrap(), Arc::default());
    let mut node = Node::open(scratch.path(), Some(&faults));
    node.append(YARD, 1);
    faults.set_full(true);
    node.submit(YARD, 2);
    assert!(node.events.recv_timeout(Duration::from_millis(500)).is_err());
    faults.set_full(false);
    assert!(matches!(node.next_event(), Event::Synced { writes, .. } if writes == [(YARD, 2)]));
    faults.set_full(true);
    node.submit(YARD, 3);
    assert!(matches!(node.close()[..], [Event::Failed(DiskError::Io { .. })]));
    assert_eq!(Node::open(scratch.path(), None).found[0].entries, [entry(1), entry(2)]);
}

#[test]
fn a_sync_delay_holds_back_the_acknowledgement() {
    let (scratch, faults) = (tempfile::tempdir().unwrap(), Arc::default());
    let mut node = Node::open(scratch.path(), Some(&faults));
    node.append(YARD, 1);
    faults.set_sync_delay(Duration::from_millis(200));
    let start = std::time::Instant::now();
    node.append(YARD, 2);
    assert!(start.elapsed() >= Duration::from_millis(200));
}

#[test]
fn an_endless_backlog_is_an_error() {
    let scratch = tempfile::tempdir().unwrap();
    let mut node = Node::open(scratch.path(), None);
    let bytes = entry(1).bytes;
    for number in 0..=BACKLOG_BYTES_MAX / bytes.len() {
        node.store.write(YARD, Pool::Planning, number as u64, Lane::Lazy, Write::Meta(bytes.clone()));
    }
    node.store.submit();
    assert!(matches!(node.next_event(), Event::Failed(DiskError::Backlog)));
}

#[test]
fn a_directory_is_refused_when_in_use_foreign_of_another_version_or_unidentified() {
    let scratch = tempfile::tempdir().unwrap();
    let (path, own) = (scratch.path(), identity("port", "a"));
    let mut node = Node::open(path, None);
    node.append(YARD, 1);
    assert!(matches!(refusal(path, &own), OpenError::Locked(_)));
    node.close();

    for other in [identity("port", "b"), identity("harbour", "a")] {
        let message = refusal(path, &other).to_string();
        assert!(message.ends_with(&format!(r#"of node "a" of cluster "port", not of {other}"#)), "{message}");
    }
    let file = path.join("identity.toml");
    let text = fs::read_to_string(&file).unwrap();
    for key in ["format = ", "state = "] {
        fs::write(&file, text.replace(key, &format!("{key}9"))).unwrap();
        assert!(matches!(refusal(path, &own), OpenError::Version { .. }));
    }
    fs::write(&file, [0xff, 0]).unwrap();
    assert!(matches!(refusal(path, &own), OpenError::Unidentified(_)));
    fs::remove_file(&file).unwrap();
    assert!(matches!(refusal(path, &own), OpenError::Unidentified(_)));

    fs::write(&file, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    assert_eq!(Node::open(path, None).found[0].entries, [entry(1)]);
}

#[test]
fn a_directory_opens_again_while_another_thread_starts_programs() {
    let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
    std::thread::scope(|scope| {
        let opener = scope.spawn(|| (0..50).for_each(|_| drop(Node::open(scratch.path(), None))));
        while !opener.is_finished() {
            assert!(std::process::Command::new("true").status().unwrap().success());
        }
    });
}

#[test]
fn copies_of_a_busy_node_hold_all_that_was_acknowledged_before_them() {
    let scratch = tempfile::tempdir().unwrap();
    let live = scratch.path().join("live");
    let mut node = Node::open(&live, None);
    node.append(CRANES, 1);
    // The writer runs ahead of the copies, but not without bound: on a crowded machine it would fill the disk.
    let (progress, acknowledged) = mpsc::sync_channel(64);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            for index in 2.. {
                node.append(CRANES, index);
                if index % 100 == 0 {
                    node.store.compact(CRANES, snapshot(index - 3));
                }
                if index % 37 == 0 && progress.send(index).is_err() {
                    break;
                }
            }
        });
        // Taking all that waits frees the writer to run through each copy.
        let latest = move || acknowledged.try_iter().take(64).last().or_else(|| acknowledged.recv().ok());
        for index in std::iter::from_fn(latest).take(12) {
            let copy = scratch.path().join(index.to_string());
            copy_live(&live, &copy).unwrap();
            assert!(copy_live(&live, &copy).is_err(), "it overwrote a directory");
            let shard = Node::open(&copy, None).found.remove(0);
            let covered = shard.snapshot.as_ref().map_or(0, |snapshot| snapshot.position.index);
            let last = covered + shard.entries.len() as u64;
            assert!(last >= index);
            assert_eq!(shard.snapshot, (covered > 0).then(|| snapshot(covered)));
            assert_eq!(shard.entries, (covered + 1..=last).map(entry).collect::<Vec<_>>());
            fs::remove_dir_all(copy).unwrap();
        }
    });
}

#[test]
fn a_damaged_directory_opens_with_an_older_log() {
    for seed in 0..6 {
        let scratch = tempfile::tempdir().unwrap();
        let mut node = Node::open(scratch.path(), None);
        (1..=100).for_each(|index| node.append(YARD, index));
        node.close();
        damage(scratch.path(), seed).unwrap();
        let entries = Node::open(scratch.path(), None).found.pop().unwrap_or_default().entries;
        assert!(entries.len() < 100);
        assert_eq!(entries, (1..=entries.len() as u64).map(entry).collect::<Vec<_>>());
    }
}

#[test]
fn with_write_through_a_write_leaves_the_process_before_its_sync() {
    let (scratch, faults) = (tempfile::tempdir().unwrap(), Arc::<DiskFaults>::default());
    faults.set_write_through(true);
    let mut node = Node::open(scratch.path(), Some(&faults));
    node.append(YARD, 1);
    // The test ends without waiting for this sync, and so must not drop the store.
    faults.set_sync_delay(Duration::MAX);
    node.submit(YARD, 2);
    std::mem::forget(node);
    let reached_the_kernel = (0..1000).any(|attempt| {
        std::thread::sleep(Duration::from_millis(20));
        let copy = scratch.path().join(format!("copy-{attempt}"));
        copy_live(scratch.path(), &copy).unwrap();
        Node::open(&copy, None).found[0].entries == [entry(1), entry(2)]
    });
    assert!(reached_the_kernel);
}

#[test]
fn a_directory_of_an_earlier_version_opens_and_is_marked_as_this_one() {
    let scratch = tempfile::tempdir().unwrap();
    let (path, file) = (scratch.path(), scratch.path().join("identity.toml"));
    let mut node = Node::open(path, None);
    node.append(YARD, 1);
    node.close();
    let current = fs::read_to_string(&file).unwrap();
    let earlier = current.replace(&format!("state = {}", tidegate_base::STATE_VERSION), "state = 1");
    let earlier = earlier.replace(&format!("format = {}", tidegate_store::FORMAT_VERSION), "format = 1");
    assert_ne!(earlier, current);
    fs::write(&file, &earlier).unwrap();

    assert!(matches!(refusal(path, &identity("port", "b")), OpenError::Foreign { .. }));
    assert_eq!(fs::read_to_string(&file).unwrap(), earlier);
    let node = Node::open(path, None);
    assert_eq!(fs::read_to_string(&file).unwrap(), current);
    assert_eq!(node.found[0].entries, [entry(1)]);
}

#[test]
fn a_directory_of_another_cluster_with_the_same_names_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let with_keys = |marks: &[&str]| Identity {
        keys: marks.iter().map(|&it| it.into()).collect(),
        ..identity("port", "a")
    };
    for marks in [&["old"][..], &["old", "new"], &["new"]] {
        Store::open(scratch.path(), &with_keys(marks), None, |_| {}).unwrap();
        assert!(matches!(refusal(scratch.path(), &with_keys(&["theirs"])), OpenError::OtherKeys(_)));
    }
}

#[test]
fn a_directory_that_is_copied_back_says_so_in_each_shard() {
    // An epoch and three seats.
    let meta = tidegate_base::Blob::from(vec![1, 0, 1, 2, 0, 0, 0]);
    let marked = tidegate_replication::mark_copy(&meta);
    assert_ne!(marked, meta);
    for (restore, expected) in [
        ("mv node moved && mv moved node", &meta),
        ("rm -r node && mv backup node", &marked),
        ("cp -a backup/. node", &marked),
        ("echo restored > node/created.txt", &marked),
    ] {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("node");
        let shell = |line| {
            // Creation times move in steps of a few milliseconds.
            std::thread::sleep(Duration::from_millis(50));
            let status = std::process::Command::new("sh").args(["-c", line]).current_dir(&scratch).status();
            assert!(status.unwrap().success());
        };
        let mut node = Node::open(&path, None);
        node.store.write(CRANES, Pool::Equipment, 1, Lane::Safety, Write::Meta(meta.clone()));
        node.store.submit();
        node.next_event();
        node.close();
        shell("cp -a node backup");
        assert_eq!(Node::open(&path, None).found[0].meta, meta);
        shell(restore);
        for _ in 0..2 {
            assert_eq!(&Node::open(&path, None).found[0].meta, expected, "{restore}");
        }
    }
}

#[test]
fn a_register_that_is_lost_does_not_pass_for_a_new_one() {
    for lost in [&["planning"][..], &["planning", "equipment"]] {
        let scratch = tempfile::tempdir().unwrap();
        for _ in 0..2 {
            assert_eq!(Node::open(scratch.path(), None).found, []);
        }
        lost.iter().for_each(|pool| fs::remove_dir_all(scratch.path().join(pool)).unwrap());
        let meta = tidegate_base::mark_register_damaged(&Default::default());
        let register = StoredShard { shard: ShardId::REGISTER, meta, ..StoredShard::default() };
        for _ in 0..2 {
            assert_eq!(Node::open(scratch.path(), None).found, std::slice::from_ref(&register));
        }
    }
}

#[test]
fn an_earlier_release_s_first_start_that_was_killed_is_told_from_a_lost_register() {
    let cases = [(false, &["planning"][..]), (false, &["planning", "equipment"]), (true, &["planning"])];
    for (has_run, lacking) in cases {
        let scratch = tempfile::tempdir().unwrap();
        let (path, file) = (scratch.path(), scratch.path().join("identity.toml"));
        let mut node = Node::open(path, None);
        if has_run {
            node.append(CRANES, 1);
        } else {
            fs::remove_file(path.join("equipment/roster")).unwrap();
        }
        node.close();
        let current = format!("format = {}", tidegate_store::FORMAT_VERSION);
        fs::write(&file, fs::read_to_string(&file).unwrap().replace(&current, "format = 3")).unwrap();
        lacking.iter().for_each(|pool| fs::remove_dir_all(path.join(pool)).unwrap());
        for _ in 0..2 {
            let found = Node::open(path, None).found;
            assert_eq!(found.iter().any(|it| it.shard == ShardId::REGISTER), has_run, "{lacking:?}");
        }
    }
}

#[test]
fn the_registers_draft_that_a_killed_first_start_leaves_is_no_lost_register() {
    let scratch = tempfile::tempdir().unwrap();
    let planning = scratch.path().join("planning");
    fs::create_dir(&planning).unwrap();
    fs::write(planning.join(format!("shard-{}.checkpoint.draft", ShardId::REGISTER.0)), "torn").unwrap();
    for _ in 0..2 {
        assert!(Node::open(scratch.path(), None).found.is_empty());
    }
}

#[test]
fn the_holes_of_a_sparse_copy_are_filled() {
    use std::os::unix::fs::MetadataExt;

    let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
    Node::open(scratch.path(), None).close();
    let paths = ["reserve", "equipment/segment-1.log"].map(|name| scratch.path().join(name));
    for path in &paths {
        let file = fs::File::options().write(true).open(path).unwrap();
        [4096, file.metadata().unwrap().len()].into_iter().for_each(|length| file.set_len(length).unwrap());
    }
    assert_eq!(Node::open(scratch.path(), None).found, []);
    for found in paths.map(|path| fs::metadata(path).unwrap()) {
        assert!(found.len() >= 2 << 20 && found.blocks() * 512 >= found.len(), "{found:?}");
    }
}
