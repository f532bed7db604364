//! The audit's short forms.

use std::process::Command;

fn audit(arguments: &str) -> String {
    let output =
        Command::new(env!("CARGO_BIN_EXE_audit")).args(arguments.split_whitespace()).output().unwrap();
    let (verdict, errors) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{verdict}{errors}");
    verdict.into()
}

#[test]
fn promises_hold_while_nodes_are_killed_paused_cut_off_wiped_and_rolled_back() {
    audit(
        "run --nodes 4 --loads 2 --seconds 15 --rate 40 --flood 1000 --seed 1 \
         --faults kill,pause,isolate,one-way,wipe,roll-back,add-node",
    );
}

/// The audit cannot see a disk's stalls, so the data is in memory. The kernel counts what a virtual machine's host
/// steals in steps of 10 ms, so a stall of 30 ms can show as less than 20.
#[test]
fn with_no_fault_nothing_that_was_accepted_misses() {
    let verdict = audit(
        "run --orderly --least-stall 1 --nodes 4 --loads 2 --seconds 15 --rate 40 --flood 1000 --data /dev/shm",
    );
    let row = verdict.lines().find_map(|line| line.strip_prefix("accepted_missed")).unwrap();
    assert_ne!(row.split_whitespace().next(), Some("0"), "nothing was accepted: {verdict}");
}
