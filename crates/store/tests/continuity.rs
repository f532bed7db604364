//! Only the directory that a node last ran on passes for that.

use std::{
    fs,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use tempfile::TempDir;
use tidegate_base::{Entry, Lane, NodeId, Pool, Position, ShardId, StoredShard, Write};
use tidegate_replication::{Action, Replica, mark_copy};
use tidegate_store::{Anchor, Identity, OpenError, Opening, Store};

const SHARDS: usize = 4;
const SWAP: &str = "mv node other && mv volume node && mv other volume";

struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn shell(&self, line: &str) {
        assert!(Command::new("sh").args(["-c", line]).current_dir(&self.0).status().unwrap().success());
    }

    fn read(&self, shards: usize) -> Opening {
        self.try_read(shards).unwrap()
    }

    fn try_read(&self, shards: usize) -> Result<Opening, OpenError> {
        let identity = Identity { cluster: "port".into(), node: "a".into(), keys: Vec::new() };
        let (owner, token) = (Default::default(), self.0.path().join("outside/a.token"));
        let anchor =
            Some(Anchor { owner, token, shards, predates_tokens: self.0.path().join("older-key").exists() });
        Opening::read(&self.0.path().join("node"), &identity, anchor, None)
    }

    /// Also gives how many shards are in doubt.
    fn open(&self, shards: usize) -> (Store, Option<usize>) {
        let opening = self.read(shards);
        let doubt = opening.shards_in_doubt();
        (opening.open(&[], |_| {}).unwrap(), doubt)
    }

    /// The node hears that every shard has run.
    fn run(&self) -> Option<usize> {
        let (mut store, doubt) = self.open(SHARDS);
        let bits = Write::Meta(vec![(1 << SHARDS) - 1].into());
        store.write(ShardId::REGISTER, Pool::Planning, 1, Lane::Lazy, bits);
        store.submit();
        doubt
    }

    /// Runs, and leaves these shards sound and with an entry.
    fn hold(&self, shards: &[u32]) {
        let (mut store, _) = self.open(SHARDS);
        let entry =
            Entry { position: Position { index: 1, ..Position::default() }, bytes: Default::default() };
        let mut replica = replica(&StoredShard { entries: vec![entry.clone()], ..StoredShard::default() });
        replica.note_commit();
        let Some(Action::Write(_, meta)) = replica.poll() else { panic!("it wrote no meta") };
        for &shard in shards {
            store.write(ShardId(shard), Pool::Equipment, 1, Lane::Prompt, meta.clone());
            store.write(ShardId(shard), Pool::Equipment, 2, Lane::Prompt, Write::Entry(entry.clone()));
        }
        store.submit();
    }

    /// Those that the next start would find damaged.
    fn blank_shards(&self) -> Vec<u32> {
        let stored = self.read(SHARDS).take_stored();
        let blank = stored.iter().filter(|it| it.shard != ShardId::REGISTER && replica(it).is_blank());
        blank.map(|it| it.shard.0).collect()
    }

    /// Those that the next start would take for copies.
    fn copied_shards(&self) -> Vec<u32> {
        let stored = self.read(SHARDS).take_stored();
        let copies =
            stored.iter().filter(|it| it.shard != ShardId::REGISTER && mark_copy(&it.meta) == it.meta);
        copies.map(|it| it.shard.0).collect()
    }

    fn text(&self, path: &str) -> String {
        fs::read_to_string(self.0.path().join(path)).unwrap()
    }

    /// Until the file outside has none of the tokens that the backup has.
    fn await_renewal(&self) {
        eventually(|| !self.text("backup/token.txt").contains(&self.text("outside/a.token")[..16]));
    }
}

fn replica(stored: &StoredShard) -> Replica {
    Replica::new(NodeId(0), [0, 1, 2].map(NodeId), stored)
}

fn eventually(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(60));
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_directory_that_went_back_is_in_doubt_once() {
    for change in [
        "rm -r node",
        // With no creation time to go by, as on a volume that is rolled back.
        "rm -r node backup/created.txt && mv backup node",
        // As a backup by an earlier release is.
        "rm -r node backup/created.txt backup/token.txt && mv backup node",
        "rm -r outside",
        ": > outside/a.token",
        "echo restored > node/created.txt",
    ] {
        let machine = Machine::new();
        assert_eq!(machine.run(), None);
        machine.shell("cp -a node backup");
        assert_eq!(machine.run(), None);
        machine.shell(change);
        assert_eq!([machine.run(), machine.run()], [Some(SHARDS), None], "{change}");
    }
}

#[test]
fn an_upgrade_from_a_release_without_tokens_raises_no_doubt() {
    let machine = Machine::new();
    machine.run();
    machine.shell("rm -r outside node/token.txt");
    assert_eq!([machine.run(), machine.run()], [None, None]);
}

#[test]
fn an_upgrade_after_going_back_is_refused_until_the_files_outside_are_deleted() {
    // Release 0.6.0 kept no token, and 0.7.0 may have kept its own in another place.
    for (run_earlier_release, doubt) in [("rm node/token.txt", None), (":", Some(SHARDS))] {
        let machine = Machine::new();
        machine.hold(&[0]);
        machine.shell("sleep 0.02 && mv outside left");
        machine.run();
        machine.shell(
            "sed -i 's/^format = .*/format = 5/' node/identity.toml && rm -r outside && mv left outside",
        );
        machine.shell(&format!("{run_earlier_release} && mkdir before && cp -a node outside before"));
        for _ in 0..2 {
            assert!(matches!(machine.try_read(SHARDS), Err(OpenError::WentBack(_))));
        }
        machine.shell("diff -r before/node node && diff -r before/outside outside && rm -r outside");
        assert_eq!([machine.run(), machine.run()], [doubt, None]);
    }
}

#[test]
fn a_backup_from_before_the_upgrade_is_only_a_copy() {
    let machine = Machine::new();
    machine.hold(&[0]);
    machine
        .shell("sed -i 's/^format = .*/format = 5/' node/identity.toml && sleep 0.02 && cp -a node backup");
    assert_eq!(machine.run(), None);
    machine.shell("rm -r node && mv backup node");
    assert_eq!([machine.run(), machine.run()], [Some(SHARDS), None]);
}

#[test]
fn a_crash_between_the_two_writes_of_a_token_raises_no_doubt() {
    let machine = Machine::new();
    machine.run();
    machine.shell("sed -i -e '1i 0123456789abcdef' -e 2d node/token.txt");
    assert_eq!(machine.run(), None);
}

#[test]
fn a_node_that_cannot_write_outside_never_has_proof() {
    let machine = Machine::new();
    machine.run();
    machine.shell("rm -r outside && touch outside");
    assert_eq!([machine.run(), machine.run()], [Some(SHARDS); 2]);
}

#[test]
fn shards_that_are_newer_than_the_last_run_are_not_in_doubt() {
    let machine = Machine::new();
    machine.run();
    machine.shell("rm -r node");
    assert_eq!(machine.open(SHARDS + 1).1, Some(SHARDS));
}

#[test]
fn a_full_disk_outside_costs_no_proof() {
    let machine = Machine::new();
    machine.run();
    // No new file can be made there.
    machine.shell("mkdir outside/a.token.draft outside/a.token.probe.draft");
    assert_eq!([machine.run(), machine.run()], [None, None]);
}

#[test]
fn a_start_that_ends_between_the_file_and_its_creation_time_raises_no_doubt() {
    let machine = Machine::new();
    machine.run();
    machine.shell("sleep 0.02");
    let opening = machine.read(SHARDS);
    machine.shell("mkdir node/created.txt.draft");
    assert!(opening.open(&[], |_| {}).is_err());
    machine.shell("rmdir node/created.txt.draft");
    assert_eq!(machine.run(), None);
}

#[test]
fn nor_are_newer_shards_in_doubt_in_a_directory_that_was_moved() {
    let machine = Machine::new();
    machine.run();
    machine.shell("sleep 0.02 && mv node old && cp -a old node");
    assert_eq!(machine.open(SHARDS + 1).1, Some(SHARDS));
}

#[test]
fn a_mark_by_hand_doubts_newer_shards_too() {
    let machine = Machine::new();
    machine.run();
    machine.shell("echo restored > node/created.txt");
    assert_eq!(machine.open(SHARDS + 1).1, Some(SHARDS + 1));
}

#[test]
fn a_volume_that_went_back_within_one_run_is_in_doubt() {
    let machine = Machine::new();
    let running = machine.open(SHARDS);
    machine.shell("mkdir backup && cp -a node/*.t* backup");
    drop(running);
    machine.shell("cp -a backup/* node");
    assert!(machine.run().is_some());
}

#[test]
fn so_it_is_if_the_run_ends_in_a_crash() {
    let machine = Machine::new();
    let running = machine.open(SHARDS);
    machine.shell("mkdir backup && cp -a node/*.t* backup");
    machine.await_renewal();
    machine.shell("cp outside/a.token at-the-crash");
    drop(running);
    machine.shell("cp -a backup/* node && cp at-the-crash outside/a.token");
    assert!(machine.run().is_some());
}

#[test]
fn or_in_a_kill_between_a_stop_and_the_next_token() {
    for (goes_back, is_late) in [(false, false), (true, false), (false, true), (true, true)] {
        let machine = Machine::new();
        machine.hold(&[0]);
        let (mut store, _) = machine.open(SHARDS);
        machine.shell("mkdir backup && cp node/equipment/segment-* backup");
        let stop =
            Entry { position: Position { index: 2, ..Position::default() }, bytes: Default::default() };
        store.write(ShardId(0), Pool::Equipment, 1, Lane::Safety, Write::Entry(stop));
        store.submit();
        eventually(|| fs::read(machine.0.path().join("outside/a.token-stop")).unwrap() != [0; 16]);
        drop(store);
        // The tokens still match, as they would had the node drawn none since the snapshot.
        machine.shell(if goes_back { "cp backup/* node/equipment" } else { ":" });
        if is_late {
            machine.shell("mv node volume");
            machine.run();
            machine.shell(SWAP);
        }
        assert_eq!(machine.copied_shards().len(), usize::from(goes_back));
        assert_eq!([machine.run(), machine.run()], [(goes_back || is_late).then_some(SHARDS), None]);
    }
}

#[test]
fn a_run_that_cannot_renew_its_token_gives_up_its_proof_until_it_can() {
    for is_mended_in_time in [false, true] {
        let machine = Machine::new();
        let mut running = Some(machine.open(SHARDS));
        // The link takes the file's place in one step.
        machine.shell("ln outside/a.token kept && ln -s . link && mv -T link outside/a.token");
        eventually(|| machine.text("node/token.txt")[..16] == machine.text("node/token.txt")[17..33]);
        running.take_if(|_| !is_mended_in_time);
        machine.shell("mv -T kept outside/a.token");
        drop(running);
        assert_eq!(machine.run().is_none(), is_mended_in_time);
    }
}

#[test]
fn a_directory_that_its_node_has_left_is_damaged_in_the_shards_that_were_held_elsewhere() {
    let machine = Machine::new();
    machine.hold(&[0, 1, 2]);
    machine.shell("mv node volume");
    machine.run();
    machine.shell(SWAP);
    assert_eq!(machine.blank_shards(), [0; 0], "the bare mount point took no entry");
    machine.shell(SWAP);
    machine.hold(&[0]);
    machine.hold(&[1]);
    machine.shell(SWAP);
    assert_eq!(machine.blank_shards(), [0, 1]);
    machine.hold(&[0, 1, 2]);
    machine.shell(SWAP);
    machine.run();
    assert_eq!(machine.blank_shards(), [0, 1]);
    machine.shell(SWAP);
    assert_eq!(machine.blank_shards(), [0; 0], "nor did it the second time");
}

#[test]
fn a_backup_of_a_disk_that_has_been_replaced_is_only_a_copy() {
    let machine = Machine::new();
    machine.hold(&[0]);
    machine.shell("mv node backup");
    machine.hold(&[0]);
    machine.shell("sleep 0.02 && rm -r node && cp -a backup node");
    assert_eq!((machine.blank_shards(), machine.run()), (vec![], Some(SHARDS)));
}

#[test]
fn a_new_node_that_cannot_write_outside_is_refused_and_later_doubts_no_shard() {
    let machine = Machine::new();
    machine.shell("touch outside");
    assert!(matches!(machine.try_read(SHARDS), Err(OpenError::Unanchored(..))));
    machine.shell("rm outside");
    assert_eq!(machine.run(), None);
}

#[test]
fn a_start_alone_does_not_say_that_new_shards_have_run() {
    let machine = Machine::new();
    for known in [0, SHARDS] {
        machine.open(SHARDS + 1);
        machine.shell("rm -r node");
        assert_eq!(machine.open(SHARDS + 1).1, Some(known));
        machine.run();
    }
}

#[test]
fn a_directory_of_an_earlier_release_is_damaged_if_its_node_has_been_upgraded_on_another() {
    let machine = Machine::new();
    machine.hold(&[0]);
    machine.shell("rm -r outside node/token.txt && mv node hidden && sleep 0.02");
    machine.hold(&[0]);
    machine.shell("rm -r node && mv hidden node");
    assert_eq!(machine.blank_shards(), [0]);
}

#[test]
fn a_volume_that_the_upgrade_passed_over_for_older_data_is_not_opened_unless_it_is_marked() {
    let machine = Machine::new();
    for place in ["hidden", "volume"] {
        machine.hold(&[0]);
        machine.shell(&format!("rm -r outside node/token.txt && mv node {place} && sleep 0.02"));
    }
    machine.shell("mv hidden node && cp -a volume before");
    machine.run();
    machine.shell(SWAP);
    assert_eq!(machine.blank_shards(), [0; 0], "the older data has taken no entry");
    machine.shell(SWAP);
    machine.hold(&[0]);
    machine.shell(SWAP);
    assert!(matches!(machine.try_read(SHARDS), Err(OpenError::PassedOver(_))));
    machine.shell("diff -r before node && echo restored > node/created.txt");
    assert_eq!((machine.blank_shards(), machine.copied_shards()), (vec![], vec![0]));
}

#[test]
#[should_panic(expected = "mounts-1")]
fn such_a_directory_is_in_doubt_at_the_upgrade_itself() {
    let machine = Machine::new();
    for place in ["hidden", "volume"] {
        machine.hold(&[0]);
        machine.shell(&format!("rm -r outside node/token.txt && mv node {place}"));
    }
    machine.shell("mv hidden node");
    assert!(machine.run().is_some(), "mounts-1");
}

#[test]
fn a_volume_that_comes_while_its_node_starts_or_runs_is_not_written_to() {
    for is_running in [false, true] {
        let machine = Machine::new();
        machine.hold(&[0]);
        machine.shell("mv node volume && cp -a volume before");
        let (opening, mount) = (machine.read(SHARDS), "mv node hidden && mv volume node");
        if is_running {
            let mut store = opening.open(&[], |_| {}).unwrap();
            machine.shell(mount);
            store.write(ShardId(0), Pool::Equipment, 1, Lane::Prompt, Write::Meta(vec![1].into()));
            store.submit();
        } else {
            machine.shell(mount);
            assert!(opening.open(&[], |_| {}).is_err());
        }
        machine.shell("diff -r before node");
    }
}

#[test]
fn a_volume_that_comes_late_is_a_copy_only_in_the_shards_that_were_held_elsewhere() {
    for (elsewhere, is_wiped) in [(&[][..], false), (&[], true), (&[1], false), (&[1], true)] {
        let machine = Machine::new();
        machine.hold(&[0, 1, 2]);
        // A run that takes no entry leaves the shards as whole as they were.
        machine.run();
        machine.shell("mv node volume");
        machine.hold(elsewhere);
        for _ in 0..6 {
            machine.shell(if is_wiped { "rm -r node" } else { ":" });
            machine.run();
        }
        machine.shell(SWAP);
        assert_eq!(machine.copied_shards(), elsewhere);
        assert_eq!(machine.run(), Some(SHARDS), "it may have heard of other shards meanwhile");
    }
}

#[test]
fn so_it_is_at_the_first_start_after_a_release_without_tokens() {
    let machine = Machine::new();
    machine.hold(&[0, 1]);
    machine.shell("rm -r outside node/token.txt && mv node volume && touch older-key");
    machine.hold(&[1]);
    machine.shell(SWAP);
    assert_eq!(machine.copied_shards(), [1]);
}

#[test]
fn so_it_is_after_a_crash_just_after_a_new_shards_first_entry() {
    let machine = Machine::new();
    let (mut store, _) = machine.open(SHARDS);
    let entry = Entry { position: Position { index: 1, ..Position::default() }, bytes: Default::default() };
    let mut replica = replica(&StoredShard { entries: vec![entry.clone()], ..StoredShard::default() });
    replica.note_commit();
    let Some(Action::Write(_, meta)) = replica.poll() else { panic!("it wrote no meta") };
    store.write(ShardId(1), Pool::Equipment, 1, Lane::Prompt, meta);
    // These are the tokens of a node that dies before it has renewed them for the entry.
    let tokens = || ["outside/a.token", "node/token.txt"].map(|it| (it, machine.text(it)));
    let at_the_crash = (0..100).map(|_| tokens()).find(|it| *it == tokens()).unwrap();
    store.write(ShardId(1), Pool::Equipment, 2, Lane::Prompt, Write::Entry(entry));
    store.submit();
    drop(store);
    for (path, text) in at_the_crash {
        fs::write(machine.0.path().join(path), text).unwrap();
    }
    machine.shell("mv node volume");
    machine.run();
    machine.shell(SWAP);
    assert_eq!(machine.copied_shards(), [0; 0]);
}

#[test]
fn the_file_outside_knows_of_an_entry_elsewhere_before_that_is_written() {
    let machine = Machine::new();
    machine.hold(&[0, 1]);
    machine.shell("mv node volume");
    let (mut store, _) = machine.open(SHARDS);
    let entry = Entry { position: Position { index: 1, ..Position::default() }, bytes: Default::default() };
    store.write(ShardId(1), Pool::Equipment, 1, Lane::Prompt, Write::Entry(entry));
    machine.shell("cp outside/a.token at-the-crash");
    drop(store);
    machine.shell(&format!("cp at-the-crash outside/a.token && {SWAP}"));
    assert_eq!(machine.copied_shards(), [1]);
}

#[test]
fn a_late_mount_makes_no_older_state_of_the_volume_pass() {
    for is_taken_while_away in [false, true] {
        let machine = Machine::new();
        machine.hold(&[0]);
        machine.shell("cp node/token.txt old-token");
        if !is_taken_while_away {
            machine.hold(&[0]);
        }
        machine.shell("mv node volume");
        machine.run();
        machine.shell(SWAP);
        if is_taken_while_away {
            machine.hold(&[0]);
        }
        machine.shell("cp old-token node/token.txt");
        assert_eq!(machine.copied_shards(), [0]);
    }
}

#[test]
fn nor_a_volume_that_is_marked_or_copied() {
    for change in ["echo restored > node/created.txt", "sleep 0.02 && mv node old && cp -a old node"] {
        let machine = Machine::new();
        machine.hold(&[0]);
        machine.shell("mv node volume");
        machine.run();
        machine.shell(&format!("{SWAP} && {change}"));
        assert_eq!(machine.copied_shards(), [0], "{change}");
    }
}
