//! Very many messages wait for one key of a shared rule.

use tidegate_proto::*;

use crate::{cases::under, record::Way, stage::*, trial::Trial};

/// Its owner's leader is on node 3.
fn closed_key() -> Trial {
    let rule = "interlock = { message = 'A', after = 'B', until = 'C', shared = true, kept_by = 'a3' }";
    let mut trial = under(1, "['a0', 'a1']", [rule]);
    assert_eq!(trial.attempt(1, "B", 0), None);
    trial
}

/// Each from a sender of its own. Gives their notes.
fn queue_up(trial: &mut Trial, senders: std::ops::Range<u32>) -> Vec<usize> {
    let post = |sender| {
        trial.world.run_for(Span::micros(200));
        trial.post_as(1_000_000 + sender, Way::Single, vec![(0, "A", 0)], (0, 60_000))
    };
    senders.map(post).collect()
}

fn bytes_in_a_second(trial: &mut Trial) -> u64 {
    trial.world.run_for(Span::millis(300));
    let before = trial.world.totals().bytes;
    trial.world.run_for(Span::secs(1));
    trial.world.totals().bytes - before
}

#[test]
fn a_longer_queue_for_a_key_takes_no_more_renewals() {
    let mut trial = closed_key();
    queue_up(&mut trial, 0..1_000);
    let short = bytes_in_a_second(&mut trial);
    queue_up(&mut trial, 1_000..4_000);
    let long = bytes_in_a_second(&mut trial);
    assert!(long < short * 3 / 2, "{short} bytes became {long}");
}

#[test]
fn a_long_queue_keeps_its_order_and_lets_the_opening_pass() {
    let mut trial = closed_key();
    let notes = queue_up(&mut trial, 0..2_000);
    trial.world.run_for(Span::secs(1));
    assert_eq!(trial.attempt(1, "C", 0), None);
    trial.world.run_for(Span::secs(20));
    let turns = trial.finish().turns();
    let mut run: Vec<_> = turns.iter().filter(|run| run.is("A")).collect();
    run.sort_by_key(|run| run.started);
    assert_eq!(run.len(), notes.len());
    // Its order is that of arrival at the owner. The claims of one tick can take two packets, which the network may swap.
    let mut latest = 0;
    for note in run.iter().map(|run| run.note) {
        latest = note.max(latest);
        assert!(latest - note <= 55, "{note} was overtaken by {latest}, which was sent over a tick later");
    }
}

#[test]
fn a_new_owner_learns_of_a_whole_long_queue() {
    let mut trial = closed_key();
    let notes = queue_up(&mut trial, 0..2_000);
    trial.world.kill(Peer::Node(NodeId(actor(3).shard.0)));
    trial.world.run_for(Span::secs(1));
    assert_eq!(trial.attempt(1, "C", 0), None);
    trial.world.run_for(Span::secs(20));
    assert!(notes.into_iter().all(|note| matches!(trial.outcome(note), Outcome::Delivered(_))));
}
