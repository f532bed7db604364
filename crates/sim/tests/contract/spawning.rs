//! The limit on a shard's living actors.

use tidegate_proto::*;

use crate::{lab::*, puppet::*};

/// A turn that spawns over half of what a shard may have, and fails if it cannot.
fn spawn_many(lab: &mut Lab, actor: ActorId) -> Letter {
    let letter = lab.work(actor, ms(50), Span::ZERO);
    lab.script(&letter, |turn, _| {
        for _ in 0..SHARD_ACTORS_MAX * 51 / 100 {
            if let Err(error) = turn.spawn(PLANNER, Blob::default()) {
                std::panic::resume_unwind(Box::new(error.to_string()));
            }
        }
    });
    letter
}

fn expect_full(lab: &mut Lab, sent: &Sent) {
    assert!(matches!(lab.failure(sent), Reason::HandlerFailed(why) if why.contains("retire some")));
}

#[test]
fn spawns_that_are_still_being_logged_count_against_the_limit() {
    let mut lab = Lab::new(1, |_| {});
    let [first, second] = [0, 1].map(|slot| {
        let letter = spawn_many(&mut lab, planner(0, slot));
        lab.send(&letter, window(100, 20_000))
    });
    lab.expect_delivered(&first);
    expect_full(&mut lab, &second);
}

#[test]
fn spawns_of_an_undecided_group_count_against_the_limit() {
    let mut lab = Lab::new(1, |_| {});
    let letters = vec![spawn_many(&mut lab, planner(0, 0)), lab.work(planner(3, 0), ms(2_000), ms(1_900))];
    let group = lab.send_all(letters, Together::Ordered, control(20_000));
    lab.run_for(Span::secs(1));
    let late = spawn_many(&mut lab, planner(0, 1));
    let late = lab.send(&late, control(20_000));
    expect_full(&mut lab, &late);
    lab.expect_delivered(&group);
}
