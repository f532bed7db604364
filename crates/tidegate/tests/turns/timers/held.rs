//! A timer that a rule held at the end of its slack never runs, however late it is looked at.

use tidegate::prelude::*;

use crate::site::*;

const PLACES: [&str; 3] =
    ["shared = false", "shared = true, kept_by = 'machine/0'", "shared = true, kept_by = 'machine/1'"];

/// Whether the timer for `drive` has run. Otherwise it has been missed for a rule.
#[track_caller]
fn has_driven(site: &mut Site) -> bool {
    site.sim.run_for(secs(8));
    let machine = site.state(1);
    let reports = timer_reports(&machine);
    assert!(machine.count("drive") + reports.len() == 1 && reports.iter().all(|it| it.starts_with("site/")));
    reports.is_empty()
}

#[test]
fn a_rule_that_time_opens_lets_no_stale_timer_by() {
    let rules = [
        "window = [{ message = 'drive', after = 'permit', offset = '4s', every = '20s', open_for = '9s', PLACE }]",
        "requires = [{ message = 'drive', after = 'permit', at_least = '4s', PLACE }]",
    ];
    for rule in rules.into_iter().flat_map(|rule| PLACES.map(|place| rule.replace("PLACE", place))) {
        for (due, is_outage) in [(1000, true), (4200, true), (1000, false), (4200, false)] {
            let mut site = Site::new(&rule);
            assert!(site.passes(1, &Permit { steps: vec![later("drive", due, 50, &[])] }));
            site.sim.run_for(millis(300));
            match is_outage {
                true => {
                    (0..3).for_each(|number| site.sim.world().pause(node(number)));
                    site.sim.run_for(millis(4500));
                    (0..3).for_each(|number| site.sim.world().resume(node(number)));
                }
                false => {
                    _ = site.sim.send(site.at[1], &Chat { steps: vec![Step::Spend(4500)] }, control(9000))
                }
            }
            assert_eq!(has_driven(&mut site), due > 4000, "{rule} {due} {is_outage}");
        }
    }
}

#[test]
fn a_timer_whose_slack_may_have_ended_behind_a_stop_in_a_full_outage_is_missed() {
    let rules = [
        "interlock = [{ message = 'drive', after = 'stop', until = 'resume' }]",
        "requires = [{ message = 'drive', after = 'resume', revoked_by = 'stop' }]",
    ];
    for (rule, is_stopped) in rules.into_iter().flat_map(|rule| [(rule, true), (rule, false)]) {
        let mut site = Site::new(rule);
        assert!(site.sim.deliver(site.at[1], &Resume {}, safety()).is_delivered());
        site.run(1, &[later("drive", 5000, 500, &[])]);
        assert!(!is_stopped || site.sim.deliver(site.at[1], &Stop {}, safety()).is_delivered());
        site.black_out(secs(8));
        assert!(site.sim.deliver(site.at[1], &Resume {}, Terms::safety(secs(2))).is_delivered());
        assert_eq!(has_driven(&mut site), !is_stopped, "{rule}");
    }
}

#[test]
fn so_is_one_behind_an_ordinary_closing_whoever_leads_when_it_rings() {
    let rules = [
        "interlock = [{ message = 'drive', after = 'park', until = 'permit', PLACE }]",
        "requires = [{ message = 'drive', after = 'permit', revoked_by = 'park', PLACE }]",
    ];
    for rule in rules.into_iter().flat_map(|rule| PLACES.map(|place| rule.replace("PLACE", place))) {
        for (is_closed, is_taken_over) in [(true, false), (true, true), (false, false), (false, true)] {
            let mut site = Site::new(&rule);
            assert!(site.passes(1, &Permit { steps: vec![later("drive", 5000, 500, &[])] }));
            assert!(!is_closed || site.passes(1, &Park::default()));
            site.sim.run_for(millis(200));
            site.black_out(secs(8));
            assert!(site.sim.deliver(site.at[1], &Permit::default(), control(3000)).is_delivered());
            if is_taken_over {
                let leader = site.sim.world().leaders(site.at[1].id().shard)[0];
                site.sim.world().kill(node(leader.0));
            }
            assert_eq!(has_driven(&mut site), !is_closed, "{rule} {is_closed} {is_taken_over}");
        }
    }
}

#[test]
fn a_window_that_a_later_anchor_has_opened_lets_no_stale_timer_by() {
    for place in PLACES {
        let rule = format!(
            "window = [{{ message = 'drive', after = 'permit', every = '60s', open_for = '9s', {place} }}]"
        );
        for was_open in [false, true] {
            let mut site = Site::new(&rule);
            assert!(!was_open || site.passes(1, &Permit::default()));
            site.run(1, &[later("drive", 1000, 50, &[])]);
            site.sim.send(site.at[1], &Permit { steps: vec![Step::Spend(3000)] }, control(9000));
            assert_eq!(has_driven(&mut site), was_open, "{rule}");
        }
    }
}

#[test]
fn a_pause_ends_no_timer_whose_rule_was_renewed_meanwhile_unless_it_had_lapsed() {
    let rules = [
        "requires = [{ message = 'drive', after = 'permit', at_least = '1ms', within = '400ms', PLACE }]",
        "window = [{ message = 'drive', after = 'permit', offset = '1us', every = '60s', open_for = '400ms', PLACE }]",
        "window = [{ message = 'drive', after = 'permit', every = '60s', open_for = '400ms', PLACE }]",
    ];
    for (rule, lapses) in rules.into_iter().flat_map(|rule| [(rule, false), (rule, true)]) {
        for is_taken_over in [false, true] {
            assert_eq!(drives_after_a_pause(rule, lapses, is_taken_over), !lapses, "{rule} {is_taken_over}");
        }
    }
}

/// The timer's zone pauses for two seconds, while the owner's renews the rule.
fn drives_after_a_pause(rule: &str, lapses: bool, is_taken_over: bool) -> bool {
    let mut site = Site::apart(&synchronizer("site", "machine", &rule.replace("PLACE", PLACES[1])));
    site.run(1, &[later("drive", 1000, 20, &[])]);
    (3..6).for_each(|number| site.sim.world().pause(node(number)));
    for beat in 0..60 {
        if beat == 35 && is_taken_over {
            let leader = site.sim.world().leaders(site.at[0].id().shard)[0];
            site.sim.world().kill(node(leader.0));
        } else if beat == 40 {
            (3..6).for_each(|number| site.sim.world().resume(node(number)));
        }
        if !(lapses && (5..25).contains(&beat)) {
            site.sim.send(site.at[0], &Permit::default(), control(200));
        }
        site.sim.run_for(millis(50));
    }
    has_driven(&mut site)
}

#[test]
fn after_thousands_of_renewals_a_late_timer_is_told_that_the_past_is_unknown() {
    let rule =
        "requires = [{ message = 'drive', after = 'chat', at_least = '1ms', within = '400ms', PLACE }]";
    let drives_after = |renewals| {
        let mut site = Site::apart(&synchronizer("site", "machine", &rule.replace("PLACE", PLACES[1])));
        assert!(site.passes(1, &Tick { steps: vec![later("drive", 200, 20, &[])] }));
        (3..6).for_each(|number| site.sim.world().pause(node(number)));
        (0..renewals).for_each(|_| site.run(0, &[]));
        (3..6).for_each(|number| site.sim.world().resume(node(number)));
        (0..300).for_each(|_| site.run(0, &[]));
        site.sim.run_for(secs(8));
        (site.state(1).count("drive"), timer_reports(&site.state(1)))
    };
    assert_eq!(drives_after(300), (1, vec![]));
    assert_eq!(drives_after(4400), (0, vec!["past_unknown".into()]));
}
