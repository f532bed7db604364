//! The audit's short form.

use std::process::Command;

#[test]
fn promises_hold_while_nodes_are_killed_paused_cut_off_wiped_and_rolled_back() {
    let arguments = "run --nodes 4 --loads 2 --seconds 15 --rate 40 --flood 1000 --seed 1 \
                     --faults kill,pause,isolate,one-way,wipe,roll-back,add-node";
    let output =
        Command::new(env!("CARGO_BIN_EXE_audit")).args(arguments.split_whitespace()).output().unwrap();
    let (verdict, errors) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{verdict}{errors}");
}
