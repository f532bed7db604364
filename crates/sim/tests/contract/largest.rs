//! No step is long although a group, a turn or the sets are as large as the manual allows.

use std::sync::Arc;

use tidegate_proto::{topics::Published, *};
use tidegate_sim::Processors;

use crate::{
    lab::*,
    puppet::{PLANNER, QUIET, TINY},
    ruled_backlogs::{compiled, send, under},
    send_ids::turns_of,
    slices::Flooder,
    step_work::expect_steps_within,
};

/// That of the steps which are sliced.
const STEP_MAX: u64 = 30_000;
const MEMBERS: u32 = 4_096;

fn with_planners(seed: u64, count: u32, adjust: impl FnOnce(&mut Cluster)) -> Lab {
    Lab::new(seed, |setup| {
        let spec = |slot| ActorSpec { name: format!("planner-{slot}"), actor_type: PLANNER };
        let mut cluster = cluster(NODES);
        cluster.shards[1].actors = (0..count).map(spec).collect();
        adjust(&mut cluster);
        // They go through every member after every step.
        (setup.cluster, setup.checks_invariants) = (Arc::new(cluster), count < MEMBERS);
    })
}

fn members(lab: &mut Lab, count: u32) -> Vec<Letter> {
    lab.run_for(Span::secs(1));
    (0..count).map(|slot| lab.note(planner(0, slot))).collect()
}

fn is_delivered(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Delivered(_))
}

#[test]
fn the_largest_group_is_delivered_in_short_steps() {
    for together in [Together::Atomic, Together::Ordered] {
        let mut lab = with_planners(1, MEMBERS, |_| {});
        let members = members(&mut lab, MEMBERS);
        let sent = lab.send_all(members, together, control(30_000));
        expect_steps_within(&mut lab, Span::secs(5), STEP_MAX);
        assert!(lab.outcomes(&sent).iter().all(is_delivered), "{together:?}");
    }
}

#[test]
fn the_largest_group_fails_whole_in_short_steps() {
    let mut lab = with_planners(1, MEMBERS, |_| {});
    let members = members(&mut lab, MEMBERS);
    lab.script(&members[4_000], |_, _| std::panic::resume_unwind(Box::new("scripted")));
    let sent = lab.send_all(members.clone(), Together::Ordered, control(30_000));
    expect_steps_within(&mut lab, Span::secs(5), STEP_MAX);
    assert!(lab.outcomes(&sent).iter().all(|it| matches!(it, Outcome::Missed(_))));
    assert!(members.iter().step_by(50).all(|it| turns_of(&mut lab, it) == 0));
}

#[test]
fn large_groups_that_share_actors_count_once_and_in_one_order_whenever_their_leader_dies() {
    const COUNT: u32 = 600;
    for seed in 0..24 {
        let lab = &mut with_planners(seed, COUNT, |_| {});
        let groups = [0, 1].map(|_| members(lab, COUNT));
        let (other, together) = (Flooder::new(lab), [Together::Atomic, Together::Ordered][seed as usize % 2]);
        let sent = lab.send_all(groups[0].clone(), together, control(20_000));
        let second = other.send(lab, 0, groups[1][300..].into(), Together::Atomic, control(20_000));
        if seed < 12 {
            lab.run_for(ms(seed as i64 * 7));
        } else {
            // A verdict has then reached only some members.
            let (limit, some) = (lab.now() + Span::secs(5), (seed - 12) * 70);
            while lab.status(NodeId(0)).unwrap().counters.delivered.iter().sum::<u64>() <= some {
                assert!(lab.step(limit));
            }
            (0..seed % 3 * 8).for_each(|_| _ = lab.step(limit));
        }
        lab.kill(node(0));
        lab.run_for(Span::secs(10));
        assert!(lab.outcomes(&sent).iter().all(is_delivered));
        assert_eq!(other.delivered(lab, second), 300);
        assert!(groups[0].iter().chain(&groups[1][300..]).all(|it| turns_of(lab, it) == 1));
        let is_first = |lab: &mut Lab, at: usize| {
            let turns = [0, 1].map(|group| lab.turn_of(&groups[group][at]).unwrap().started);
            turns[0] < turns[1]
        };
        let orders = Vec::from_iter((300..COUNT as usize).step_by(7).map(|at| is_first(lab, at)));
        assert!(orders.iter().all(|&it| it == orders[0]));
    }
}

#[test]
fn a_turn_that_publishes_or_sends_too_much_fails_and_one_at_the_limit_counts() {
    Lab::new(1, |_| {}).run(|lab| {
        let (json, target) = ("1".repeat(1_000_000), Address::Actor(planner(1, 0)));
        for (records, messages, why) in [(4, 0, None), (5, 0, Some("records")), (0, 34, Some("messages"))] {
            let (order, json) = (lab.note(planner(0, 0)), json.clone());
            let letters = Vec::from_iter((0..messages).map(|_| lab.letter(target, TINY, 1_000_000)));
            lab.script(&order, move |turn, _| {
                (0..records)
                    .for_each(|_| Published { topic: "plans", kind: "plan", json: &json }.publish_in(turn));
                turn.send(letters.clone(), Together::Independent, terms(Priority::Bulk, 9_000));
            });
            let sent = lab.send(&order, terms(Priority::Bulk, 9_000));
            match (lab.outcome(&sent), why) {
                (Outcome::Delivered(_), None) => {}
                (Outcome::Missed(Reason::HandlerFailed(text)), Some(why)) if text.contains(why) => {}
                (outcome, _) => panic!("{records} records and {messages} messages: {outcome:?}"),
            }
        }
    });
}

/// So many sets, each with one first member, that any of so many planners may join.
fn with_sets(sets: u32, planners: u32) -> Lab {
    let mut lab = with_planners(1, planners, |cluster| {
        let candidates = Vec::from_iter((0..planners).map(|slot| planner(0, slot)));
        for at in 0..sets {
            let (founders, owners) = (vec![planner(0, at % planners)], vec![planner(0, 0).shard]);
            let set =
                DynamicSet { name: format!("set-{at}"), founders, candidates: candidates.clone(), owners };
            cluster.dynamic_sets.insert(SetId(at), set);
        }
    });
    lab.run_for(Span::secs(3));
    lab
}

#[test]
fn a_client_s_calls_for_the_roll_of_the_widest_set_are_cheap() {
    let mut lab = with_sets(1, CANDIDATES_MAX as u32);
    lab.take_largest_client_step();
    expect_steps_within(&mut lab, Span::secs(1), 1_000);
    assert!(lab.take_largest_client_step() <= 1_000);
}

#[test]
fn a_new_leader_of_the_most_sets_checks_them_in_short_steps() {
    let mut lab = with_sets(SETS_MAX as u32, MEMBERS);
    lab.kill(node(0));
    expect_steps_within(&mut lab, Span::secs(3), STEP_MAX);
    let sent = lab.send_note(planner(0, 7), control(100));
    lab.expect_delivered(&sent);
}

#[test]
fn messages_that_come_at_one_instant_are_worked_off_in_slices() {
    Lab::new(1, |_| {}).run(|lab| {
        let (flooder, tiny) = (Flooder::new(lab), lab.letter(Address::Actor(planner(0, 0)), TINY, 4));
        let ticket =
            flooder.send(lab, 0, vec![tiny; 40_000], Together::Independent, terms(Priority::Normal, 9_000));
        expect_steps_within(lab, Span::secs(5), STEP_MAX);
        assert_eq!(flooder.delivered(lab, ticket), 40_000);
    });
}

#[test]
#[should_panic(expected = "backlogs-5")]
fn a_turn_s_many_records_are_published_in_short_steps() {
    let mut lab = Lab::new(1, |_| {});
    let order = lab.note(planner(0, 0));
    lab.script(&order, |turn, _| {
        (0..40_000).for_each(|_| Published { topic: "moves", kind: "move", json: "1" }.publish_in(turn))
    });
    let sent = lab.send(&order, control(500));
    expect_short_steps(&mut lab, Span::secs(1), "backlogs-5");
    lab.expect_delivered(&sent);
}

/// The bound is that of the steps which are sliced.
pub(crate) fn expect_short_steps(lab: &mut Lab, lasts: Span, bug: &str) {
    lab.take_largest_step();
    lab.run_for(lasts);
    let largest = lab.take_largest_step();
    assert!(largest <= 30_000, "{bug}: {largest} units of work in one step");
}

#[test]
fn the_first_leader_under_edited_rules_goes_through_its_keys_in_slices() {
    let rule = |within| {
        format!("requires = {{ message = 'leave', after = 'enter', key = 'key', within = '{within}' }}")
    };
    let mut lab = under(&rule("1h"), Span::micros(20));
    let flooder = Flooder::new(&mut lab);
    for at in 0..50_000 {
        send(&mut lab, &flooder, planner(0, 0), "enter", control(5_000));
        if at % 100 == 0 {
            lab.run_for(ms(10));
        }
    }
    lab.run_for(Span::secs(1));
    for (within, case) in [("1h", "with no edit"), ("2h", "known-40")] {
        lab.set_rules(compiled(&rule(within)).1);
        lab.nodes().for_each(|node| lab.renew_rules(node));
        expect_short_steps(&mut lab, Span::secs(3), case);
    }
}

/// A zone accepts so many held messages with one deadline, and is paused. Gives the client's largest step after that.
fn fail_together(count: usize) -> u64 {
    let mut lab = Lab::new(1, |setup| setup.checks_invariants = false);
    let flooder = Flooder::new(&mut lab);
    let (letter, due) = (lab.letter(Address::Actor(planner(3, 0)), QUIET, 4), lab.now() + Span::secs(20));
    for _ in 0..count / 500 {
        let deadline = due - lab.now();
        let terms = Terms { release: Span::secs(5), deadline, ..terms(Priority::Normal, 0) };
        flooder.send(&mut lab, 0, vec![letter.clone(); 500], Together::Independent, terms);
        lab.run_for(ms(10));
    }
    lab.run_for(ms(300));
    (3..6).for_each(|number| lab.pause(node(number)));
    lab.take_largest_client_step();
    lab.run_for(Span::secs(21));
    lab.take_largest_client_step()
}

/// A real client holds its lock for a whole step, so its own stops wait for each.
#[test]
fn a_client_s_steps_do_not_grow_with_its_backlog() {
    for (count, case) in [(500, "a small backlog"), (50_000, "overload-9")] {
        let largest = fail_together(count);
        assert!(largest <= 30_000, "{case}: {largest} units of work in one step");
    }
}

#[test]
#[should_panic(expected = "backlogs-5")]
fn a_turn_s_loop_of_sends_is_applied_in_slices() {
    let mut lab = Lab::new(1, |setup| setup.checks_invariants = false);
    let (order, onward) = (lab.note(planner(0, 0)), lab.letter(Address::Actor(planner(1, 0)), TINY, 4));
    lab.script(&order, move |turn, _| {
        for _ in 0..60_000 {
            turn.send([onward.clone()], Together::Independent, terms(Priority::Bulk, 9_000));
        }
    });
    lab.send(&order, control(500));
    expect_short_steps(&mut lab, ms(200), "backlogs-5");
}

#[test]
fn a_burst_of_bulk_deposes_no_live_leader() {
    let takeovers_beside = |burst: usize| {
        let processors = Processors { shared: false, slowdown: 16.0, ..Processors::shared(2) };
        let mut lab = Lab::new(1, |setup| setup.hardware.processors = Some(processors));
        let flooder = Flooder::new(&mut lab);
        let count = |lab: &Lab| lab.nodes().map(|it| lab.status(it).unwrap().counters.takeovers).sum::<u64>();
        let (before, tiny) = (count(&lab), lab.letter(Address::Actor(carrier(0, 0)), TINY, 500));
        for round in 0..800 {
            if round % 100 == 0 {
                flooder.send(
                    &mut lab,
                    0,
                    vec![tiny.clone(); burst],
                    Together::Independent,
                    terms(Priority::Bulk, 2_000),
                );
            }
            lab.send_stop([carrier(0, 1)]);
            lab.run_for(ms(5));
        }
        count(&lab) - before
    };
    assert_eq!(takeovers_beside(1), 0);
    assert_eq!(takeovers_beside(30_000), 0, "strain-9");
}
