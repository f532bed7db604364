//! Rules hold and remember a timer as they do a message.

mod held;
mod order;

use tidegate::prelude::*;

use crate::site::*;

const INTERLOCK: &str = "interlock = [{ message = 'drive', after = 'stop', until = 'resume' }]";

#[test]
fn a_timer_that_a_rule_holds_past_its_slack_is_missed_and_reported() {
    let forms = [
        ("requires", "requires = [{ message = 'drive', after = 'permit' }]"),
        ("requires", "requires = [{ message = 'drive', after = 'permit', shared = true }]"),
        ("interlock", "interlock = [{ message = 'drive', after = 'park', until = 'permit' }]"),
        ("separation", "separation = [{ message = 'drive', after = 'park', at_least = '1s' }]"),
        ("window", "window = [{ message = 'drive', not_before = '500ms' }]"),
        (
            "window",
            "window = [{ message = 'drive', after = 'park', offset = '1s', every = '5s', open_for = '1s' }]",
        ),
    ];
    for (form, rule) in forms {
        let mut site = Site::new(rule);
        assert!(site.passes(0, &Park::default()));
        site.run(0, &[later("drive", 20, 30, &[Step::Command])]);
        site.sim.run_for(millis(100));
        assert!(site.passes(0, &Permit::default()));
        assert!(site.watch(0, 2000).is_empty(), "{rule}");
        assert_eq!(timer_reports(&site.state(0)), [format!("site/{form}")], "{rule}");
    }
}

#[test]
fn a_timer_runs_if_its_rule_lets_go_within_its_slack() {
    for shared in [false, true] {
        let mut site =
            Site::new(&format!("requires = [{{ message = 'drive', after = 'permit', shared = {shared} }}]"));
        site.run(0, &[later("drive", 10, 500, &[])]);
        site.sim.run_for(millis(200));
        assert!(site.passes(usize::from(shared), &Permit::default()));
        site.sim.run_for(secs(1));
        let machine = site.state(0);
        assert_eq!((machine.count("drive"), machine.reports.len()), (1, 0));
    }
}

#[test]
fn a_timer_with_no_slack_still_gets_its_pass_and_counts_its_own_wait() {
    let rules = [
        "separation = [{ message = 'drive', after = 'park', at_least = '1s', shared = true, kept_by = 'machine/1' }]",
        "window = [{ message = 'drive', not_before = '40ms' }]",
    ];
    for rule in rules {
        let mut site = Site::new(rule);
        site.run(0, &[later("drive", 50, 0, &[])]);
        site.sim.run_for(secs(1));
        assert_eq!(site.state(0).count("drive"), 1, "{rule}");
    }
}

#[test]
fn rules_remember_a_timer() {
    for shared in [false, true] {
        let rule =
            format!("requires = [{{ message = 'drive', after = 'permit', once = true, shared = {shared} }}]");
        let mut site = Site::new(&rule);
        site.run(0, &[later("permit", 10, 10, &[])]);
        site.sim.run_for(millis(100));
        assert!(site.passes(0, &Drive::default()), "the timer has granted a permit");
        assert!(site.passes(0, &Permit::default()));
        site.run(0, &[later("drive", 10, 10, &[])]);
        site.sim.run_for(millis(100));
        assert!(!site.passes(0, &Drive::default()), "the timer has spent the permit");
        assert_eq!(site.state(0).count("drive"), 2);
    }
}

#[test]
fn timers_at_two_actors_do_not_share_a_place_for_one() {
    let mut site = Site::new(
        "interlock = [{ message = 'drive', after = 'drive', until = 'park', at_most = 1, shared = true }]",
    );
    (0..2).for_each(|machine| site.run(machine, &[later("drive", 100, 50, &[])]));
    site.sim.run_for(secs(1));
    assert_eq!([0, 1].map(|machine| site.state(machine).count("drive")), [1, 0]);
}

#[test]
fn a_timer_is_gathered_into_a_group_or_reported() {
    let mut site = Site::new("atomic = [{ members = ['drive', 'drive'], within = '50ms' }]");
    site.run(0, &[later("drive", 10, 10, &[])]);
    site.sim.run_for(secs(1));
    assert_eq!(timer_reports(&site.state(0)), ["site/atomic"]);
    (0..2).for_each(|machine| site.run(machine, &[later("drive", 10, 200, &[])]));
    site.sim.run_for(secs(1));
    assert_eq!([0, 1].map(|machine| site.state(machine).count("drive")), [1, 1]);
}

#[test]
fn no_stale_timer_waits_for_a_resume_through_a_takeover() {
    let mut site = Site::new(INTERLOCK);
    site.run(0, &[later("drive", 100, 100, &[Step::Command])]);
    assert!(site.sim.deliver(site.at[0], &Stop {}, safety()).is_delivered());
    site.sim.run_for(millis(120));
    site.sim.world().kill(node(0));
    site.sim.run_for(secs(2));
    assert!(site.sim.deliver(site.at[0], &Resume {}, safety()).is_delivered());
    assert!(site.watch(0, 500).is_empty());
    assert_eq!(timer_reports(&site.state(0)), ["site/interlock"]);
}

#[test]
fn only_a_deadline_makes_a_timer_miss_in_an_outage() {
    for (rule, deadline, drives) in
        [("", None, 1), ("", Some(50), 0), ("deadline = [{ message = 'drive', within = '50ms' }]", None, 0)]
    {
        let mut site = Site::new(rule);
        site.run(
            0,
            &[Step::Later { kind: "drive".into(), after: 100, slack: 10, deadline, then: Vec::new() }],
        );
        (0..3).for_each(|number| site.sim.world().pause(node(number)));
        site.sim.run_for(secs(2));
        (0..3).for_each(|number| site.sim.world().resume(node(number)));
        site.sim.run_for(secs(3));
        let machine = site.state(0);
        assert_eq!(machine.count("drive"), drives);
        assert_eq!(timer_reports(&machine), vec!["expired"; 1 - drives]);
    }
}

/// How long after a safety timer of 100 ms was set the stop that it raises has braked, while `hold` has its actor.
fn brakes_after(hold: impl FnOnce(&mut Site)) -> u64 {
    let mut site = Site::new("");
    site.sim.send(site.at[0], &Chat { steps: vec![Step::StopIn(100)] }, control(10));
    site.sim.run_for(millis(50));
    hold(&mut site);
    50 + site.watch(2, 1000)[0].0
}

#[test]
fn a_safety_timer_raises_a_stop_beside_a_long_turn_and_an_undecided_group() {
    let slow = Chat { steps: vec![Step::Spend(900)] };
    let alone = brakes_after(|_| ());
    let long = brakes_after(|site| _ = site.sim.send(site.at[0], &slow, control(2000)));
    let held = brakes_after(|site| {
        let group = Group::atomic().with(site.at[0], &Chat::default()).with(site.at[1], &slow);
        site.sim.session(|session| session.send_group(group, control(2000))).unwrap();
    });
    assert!([alone, long, held].iter().all(|ms| (100..110).contains(ms)), "{alone}, {long} and {held} ms");
}

#[test]
fn a_safety_turn_raises_a_stop_while_its_actor_is_in_a_long_turn() {
    let mut site = Site::new("");
    site.sim.send(site.at[0], &Chat { steps: vec![Step::Spend(900)] }, control(2000));
    site.sim.run_for(millis(50));
    site.sim.session(|session| session.sender(5).send(site.at[0], &Shout {}, safety())).unwrap();
    site.sim.run_for(millis(10));
    assert!(site.latch(2).stopped);
}

#[test]
fn a_resume_by_timer_does_not_undo_a_stop_that_came_after_it_was_set() {
    let mut site = Site::new("trips = [{ message = 'stop', resume = 'resume' }]");
    site.run(0, &[Step::ResumeIn(200)]);
    assert!(site.sim.deliver(site.at[0], &Stop {}, safety()).is_delivered());
    site.sim.run_for(secs(1));
    assert!(site.latch(0).stopped);
    assert_eq!(timer_reports(&site.state(0)), ["superseded"]);
    site.run(0, &[Step::ResumeIn(200)]);
    site.sim.run_for(secs(1));
    assert!(!site.latch(0).stopped);
}

#[test]
fn a_resume_timer_that_a_stop_has_superseded_is_no_failed_stop() {
    let mut site = Site::new("trips = [{ message = 'stop', resume = 'resume' }]");
    // The machines' first stops found no gateways, and that trouble stands for a minute.
    site.sim.run_for(secs(65));
    site.run(0, &[Step::ResumeIn(200)]);
    assert!(site.sim.deliver(site.at[0], &Stop {}, safety()).is_delivered());
    site.sim.run_for(secs(1));
    let seen = Vec::from_iter((0..3).filter_map(|node| site.sim.world().observation(tidegate::NodeId(node))));
    assert!(seen.iter().all(|it| it.troubles.iter().all(|trouble| !trouble.stands)), "{seen:?}");
    assert_eq!(seen.iter().map(|it| it.stale_resumes).sum::<u64>(), 1);
}

#[test]
fn no_accepted_message_misses_behind_an_avalanche_of_timers() {
    let mut site = Site::new("");
    site.run(0, &[Step::Many { count: 30_000, after: 1000 }]);
    site.sim.run_for(millis(900));
    let outcomes: Vec<_> =
        (0..40).map(|_| site.sim.deliver(site.at[0], &Park::default(), control(150)).outcome).collect();
    assert!(!outcomes.iter().any(|outcome| matches!(outcome, Outcome::Missed(_))), "{outcomes:?}");
    assert!(outcomes.iter().filter(|outcome| matches!(outcome, Outcome::Delivered(_))).count() > 20);
}

#[test]
fn very_many_timers_of_one_turn_are_set_before_the_next_turn_whenever_the_leader_dies() {
    for after in (0..60).step_by(3) {
        let mut site = Site::new("");
        let many = vec![Step::Many { count: 5000, after: 3000 }, Step::Cancel(7), Step::StopIn(3000)];
        let turns = [many, vec![Step::Cancel(0), Step::Cancel(4999)]];
        turns.into_iter().for_each(|steps| _ = site.sim.send(site.at[0], &Park { steps }, control(900)));
        site.sim.run_for(millis(after));
        site.sim.world().kill(node(0));
        site.sim.run_for(secs(5));
        assert_eq!((site.state(0).chats, site.latch(2).stops), (4997, 1), "killed after {after} ms");
    }
}

#[test]
fn an_avalanche_of_timers_runs_whole_and_holds_up_no_stop() {
    let mut site = Site::new("");
    site.run(0, &[Step::Many { count: 30_000, after: 1000 }]);
    site.sim.run_for(millis(900));
    site.sim.world().kill(node(0));
    for _ in 0..100 {
        assert!(site.sim.deliver(site.at[0], &Stop {}, safety()).is_delivered());
        site.sim.run_for(millis(5));
    }
    site.sim.run_for(secs(3));
    assert_eq!(site.state(0).chats, 30_001);
}

/// The resume is waiting when the shard serves again, so it runs before anyone has looked at the timer.
#[test]
fn a_timer_that_was_held_at_the_end_of_its_slack_is_missed_even_if_nobody_saw_that() {
    let permit = "requires = [{ message = 'drive', after = 'resume', revoked_by = 'stop' }]";
    for (rule, form) in [(INTERLOCK, "site/interlock"), (permit, "site/requires")] {
        let mut site = Site::new(rule);
        site.run(0, &[later("drive", 300, 20, &[Step::Command])]);
        assert!(site.sim.deliver(site.at[0], &Stop {}, safety()).is_delivered());
        resume_twice_in_an_outage(&mut site);
        assert!(site.watch(0, 500).is_empty(), "{rule}");
        assert_eq!(timer_reports(&site.state(0)), [form]);
    }
}

#[test]
fn a_timer_that_only_an_outage_held_runs_whatever_resumes_come_meanwhile() {
    let mut site = Site::new(INTERLOCK);
    site.run(0, &[later("drive", 300, 20, &[])]);
    assert!(site.sim.deliver(site.at[0], &Stop {}, safety()).is_delivered());
    assert!(site.sim.deliver(site.at[0], &Resume {}, safety()).is_delivered());
    resume_twice_in_an_outage(&mut site);
    assert_eq!(site.state(0).count("drive"), 1);
}

fn resume_twice_in_an_outage(site: &mut Site) {
    (0..3).for_each(|number| site.sim.world().pause(node(number)));
    site.sim.run_for(millis(600));
    (0..2).for_each(|_| _ = site.sim.send(site.at[0], &Resume {}, Terms::safety(secs(2))));
    site.sim.run_for(millis(10));
    (0..3).for_each(|number| site.sim.world().resume(node(number)));
    site.sim.run_for(millis(500));
    assert!(!site.latch(0).stopped);
}
