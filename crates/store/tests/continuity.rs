//! Only the directory that a node last ran on passes for that.

use std::{fs, process::Command};

use tempfile::TempDir;
use tidegate_store::{Anchor, Identity, LayoutFile, Opening, Store};

const SHARDS: usize = 4;

struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn shell(&self, line: &str) {
        assert!(Command::new("sh").args(["-c", line]).current_dir(&self.0).status().unwrap().success());
    }

    fn read(&self, shards: usize) -> Opening {
        let identity = Identity { cluster: "port".into(), node: "a".into(), keys: Vec::new() };
        let token = LayoutFile { directory: self.0.path().join("outside"), name: "a.token".into() };
        let anchor = Some(Anchor { token, shards });
        Opening::read(&self.0.path().join("node"), &identity, anchor, None).unwrap()
    }

    /// Also gives how many shards are in doubt.
    fn open(&self, shards: usize) -> (Store, Option<usize>) {
        let opening = self.read(shards);
        let doubt = opening.shards_in_doubt();
        (opening.open(&[], |_| {}).unwrap(), doubt)
    }

    fn run(&self) -> Option<usize> {
        self.open(SHARDS).1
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
fn a_crash_between_the_two_writes_of_a_token_raises_no_doubt() {
    let machine = Machine::new();
    machine.run();
    let tokens = machine.0.path().join("node/token.txt");
    fs::write(&tokens, format!("newer\n{}", fs::read_to_string(&tokens).unwrap())).unwrap();
    assert_eq!(machine.run(), None);
}

#[test]
fn a_node_that_cannot_write_outside_never_has_proof() {
    let machine = Machine::new();
    machine.shell("touch outside");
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
#[should_panic(expected = "tokens-1")]
fn a_volume_that_went_back_within_one_run_is_in_doubt() {
    let machine = Machine::new();
    let running = machine.open(SHARDS);
    machine.shell("mkdir backup && cp -a node/*.t* backup");
    drop(running);
    machine.shell("cp -a backup/* node");
    assert!(machine.run().is_some(), "tokens-1");
}

#[test]
#[should_panic(expected = "tokens-2")]
fn an_empty_mount_point_at_the_first_start_with_tokens_is_in_doubt() {
    let machine = Machine::new();
    machine.run();
    machine.shell("rm -r outside/a.token node");
    assert!(machine.run().is_some(), "tokens-2");
}

#[test]
#[should_panic(expected = "tokens-6")]
fn a_new_node_that_could_not_write_outside_at_first_doubts_no_shard() {
    let machine = Machine::new();
    machine.shell("touch outside");
    machine.run();
    machine.shell("rm outside");
    assert!(machine.run().is_none_or(|shards| shards == 0), "tokens-6");
}
