//! A timer that full outages put off stays older than the stops that came since.

use super::*;

#[test]
fn a_timer_that_waits_through_full_outages_stays_older_than_a_later_closing() {
    let rules = [
        "interlock = [{ message = 'drive', after = 'park', until = 'permit' }]",
        "requires = [{ message = 'drive', after = 'permit', revoked_by = 'park' }]",
    ];
    for rule in rules {
        let mut site = Site::new(rule);
        site.defects.set("permit", u32::MAX);
        site.run(1, &[later("permit", 200, 20, &[]), later("park", 1200, 20, &[])]);
        for _ in 0..2 {
            site.sim.run_for(secs(2));
            site.black_out(millis(100));
        }
        site.defects.set("permit", 0);
        site.sim.run_for(secs(3));
        assert_superseded(&mut site, rule);
        assert!(!site.passes(1, &Drive::default()), "{rule}");
    }
}

#[test]
fn a_resume_timer_that_a_full_outage_put_off_does_not_undo_a_stop_that_came_since() {
    let rules = [
        "interlock = [{ message = 'drive', after = 'stop', until = 'resume' }]",
        "requires = [{ message = 'drive', after = 'resume', revoked_by = 'stop' }]",
    ];
    for (rule, stops) in rules.into_iter().flat_map(|rule| [(rule, true), (rule, false)]) {
        for restarts in [false, true] {
            let mut site = Site::new(rule);
            assert!(site.sim.deliver(site.at[1], &Stop {}, safety()).is_delivered());
            site.run(1, &[Step::ResumeIn(8000)]);
            site.black_out(secs(20));
            site.sim.run_for(secs(3));
            assert!(!stops || site.sim.deliver(site.at[1], &Stop {}, safety()).is_delivered());
            if restarts {
                restart_for(&mut site, millis(100));
            }
            site.sim.run_for(secs(10));
            assert_eq!(site.passes(1, &Drive::default()), !stops, "{rule} {restarts}");
            assert_eq!(timer_reports(&site.state(1)).len(), usize::from(stops));
        }
    }
}

#[test]
fn a_timer_that_no_leader_has_looked_at_stays_older_than_a_stop_through_a_full_outage_and_a_takeover() {
    for after in (0..60).step_by(10).map(millis) {
        let mut site = Site::new("interlock = [{ message = 'drive', after = 'stop', until = 'permit' }]");
        // It is behind very many that are due before it.
        site.run(1, &[later("permit", 1000, 20_000, &[]), Step::Many { count: 6000, after: 900 }]);
        site.sim.run_for(millis(1010));
        assert!(site.sim.deliver(site.at[1], &Stop {}, safety()).is_delivered());
        (0..3).for_each(|number| site.sim.world().cut_power(NodeId(number)));
        (0..3).for_each(|number| site.sim.world().restart(NodeId(number)));
        let shard = site.at[1].id().shard;
        while site.sim.world().leaders(shard).is_empty() {
            site.sim.run_for(micros(100));
        }
        let leader = site.sim.world().leaders(shard)[0];
        site.sim.run_for(after);
        site.sim.world().kill(node(leader.0));
        site.sim.run_for(secs(5));
        // Restarted members wait for their first leader if it dies before they have caught up with it.
        if after.is_zero() && site.sim.world().leaders(shard).is_empty() {
            site.sim.world().restart(leader);
            site.sim.run_for(secs(5));
        }
        assert_superseded(&mut site, "interlock");
        assert!(!site.passes(1, &Drive::default()), "after {after:?}");
    }
}

#[test]
fn an_ordinary_timer_that_fell_due_in_a_full_outage_does_not_undo_a_stop_that_came_since() {
    let mut site = Site::new("interlock = [{ message = 'drive', after = 'stop', until = 'permit' }]");
    site.run(1, &[later("permit", 8000, 20, &[])]);
    site.black_out(secs(20));
    site.sim.run_for(secs(3));
    assert!(site.sim.deliver(site.at[1], &Stop {}, safety()).is_delivered());
    assert!(!site.passes(1, &Drive::default()));
    site.sim.run_for(secs(10));
    assert_eq!(timer_reports(&site.state(1)), ["superseded"]);
    assert!(!site.passes(1, &Drive::default()), "rests-1: the timer undid the stop");
}

#[test]
fn a_resume_timer_does_not_undo_a_stop_that_came_between_two_full_outages() {
    let mut site = Site::new("interlock = [{ message = 'drive', after = 'stop', until = 'resume' }]");
    site.run(1, &[Step::ResumeIn(8000)]);
    site.black_out(secs(20));
    site.sim.run_for(secs(3));
    assert!(site.sim.deliver(site.at[1], &Stop {}, safety()).is_delivered());
    site.sim.run_for(millis(300));
    site.black_out(secs(1));
    assert!(site.latch(1).stopped && !site.passes(1, &Drive::default()));
    site.sim.run_for(secs(10));
    assert!(site.latch(1).stopped || !site.passes(1, &Drive::default()), "rests-2: the timer undid the stop");
    assert!(site.latch(1).stopped && !site.passes(1, &Drive::default()));
}

#[test]
fn a_timer_whose_turn_two_full_outages_cut_short_stays_older_than_a_later_stop() {
    let mut site = Site::new("interlock = [{ message = 'drive', after = 'stop', until = 'permit' }]");
    site.run(1, &[later("permit", 100, 20, &[Step::Spend(3000)])]);
    site.sim.run_for(millis(300));
    assert!(site.sim.deliver(site.at[1], &Stop {}, safety()).is_delivered());
    for _ in 0..2 {
        site.sim.run_for(millis(300));
        site.black_out(secs(1));
    }
    site.sim.run_for(secs(5));
    assert_eq!(timer_reports(&site.state(1)), ["superseded"]);
    assert!(!site.passes(1, &Drive::default()), "rests-2: the timer undid the stop");
}
