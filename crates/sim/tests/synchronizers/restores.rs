//! One side of a pass goes back to a backup from before its shard's latest terms.

use std::ops::Range;

use tidegate_proto::*;

use crate::{cases::under, record::Way, trial::Trial};

/// These nodes are put back `after` a message to `a0` was sent. Its keeper is on nodes 3 to 5.
fn restored(nodes: Range<u32>, after: Span) -> Trial {
    let rule = "separation = { message = 'A', after = 'A', at_least = '1ms', shared = true, kept_by = 'a3' }";
    let (mut trial, nodes) = (under(1, "['a0', 'a1', 'a4']", [rule]), Vec::from_iter(nodes.map(NodeId)));
    let stop = |trial: &mut Trial| nodes.iter().for_each(|&node| trial.world.kill(Peer::Node(node)));
    let start = |trial: &mut Trial| {
        nodes.iter().for_each(|&node| trial.world.restart(node));
        assert!(trial.world.settle(Span::secs(10)));
        trial.world.run_for(Span::secs(1));
    };
    assert_eq!(trial.attempt(0, "A", 0), None);
    stop(&mut trial);
    let backup = Vec::from_iter(nodes.iter().map(|&node| (node, trial.world.copy_disk(node))));
    for _ in 0..3 {
        start(&mut trial);
        stop(&mut trial);
    }
    start(&mut trial);
    assert_eq!(trial.attempt(0, "A", 0), None);
    trial.post_as(0, Way::Single, vec![(0, "A", 0)], (0, 30));
    trial.world.run_for(after);
    stop(&mut trial);
    backup.into_iter().for_each(|(node, copy)| trial.world.replace_disk(node, copy));
    start(&mut trial);
    trial
}

fn moments() -> impl Iterator<Item = Span> {
    (0..12_000).step_by(400).map(Span::micros)
}

#[test]
fn a_pass_for_a_claim_that_a_restore_has_undone_comes_back() {
    for after in moments() {
        assert_eq!(restored(0..3, after).attempt(4, "A", 0), None, "after {after:?}");
    }
}

#[test]
fn a_pass_whose_loan_a_restore_has_undone_is_not_returned_for_ever() {
    let bytes_at_rest = |after| {
        let mut trial = restored(3..6, after);
        let before = trial.world.totals().bytes;
        trial.world.run_for(Span::secs(4));
        trial.world.totals().bytes - before
    };
    let bytes = Vec::from_iter(moments().map(bytes_at_rest));
    assert!(bytes.iter().all(|&it| it < bytes[0] * 3 / 2), "{bytes:?}");
}
