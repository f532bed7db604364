//! Pauses that one turn plans, by setting timers for a closing and for its opening.

use super::*;

const TRIP: &str = "trips = [{ message = 'stop', resume = 'resume' }]";

fn pause() -> [Step; 2] {
    [later("permit", 2000, 500, &[]), later("park", 1000, 500, &[])]
}

#[test]
fn a_pause_ends_unless_another_stop_has_come_since_it_was_planned() {
    for rules in ["", LANE, TRIP] {
        for other_stop in [None, Some(0), Some(1)] {
            let mut site = Site::new(rules);
            site.run(1, &[Step::OwnStopIn(1000), Step::ResumeIn(2000)]);
            for part in 0..2 {
                site.sim.run_for(millis(700));
                other_stop.filter(|&at| at == part).inspect(|_| stop(&mut site));
            }
            assert!(site.latch(1).stopped);
            site.sim.run_for(secs(2));
            assert_eq!(site.latch(1).stopped, other_stop.is_some(), "{rules} {other_stop:?}");
            assert_eq!(drives(&mut site), rules != LANE || other_stop.is_none());
        }
    }
}

#[test]
fn it_ends_through_a_takeover_or_a_full_outage_before_or_after_its_stop() {
    for (at, is_full_outage) in [(500, false), (500, true), (1500, false), (1500, true)] {
        let mut site = Site::new(LANE);
        site.run(1, &[Step::OwnStopIn(1000), Step::ResumeIn(2000)]);
        site.sim.run_for(millis(at));
        let leader = site.sim.world().leaders(site.at[1].id().shard)[0];
        match is_full_outage {
            true => site.black_out(secs(5)),
            false => site.sim.world().kill(Peer::Node(leader)),
        }
        assert!(drives(&mut site) && site.latch(1).stops == 1, "{at} {is_full_outage}");
    }
}

#[test]
fn so_does_one_of_any_rule_but_not_after_anothers_closing() {
    for rule in PLACES.into_iter().flat_map(closable) {
        for has_rival in [false, true] {
            let mut site = apart(&rule);
            site.run(1, &pause());
            assert!(!has_rival || site.passes(1, &Park::default()));
            site.sim.run_for(millis(1500));
            assert!(!site.passes(1, &Drive::default()));
            assert_eq!(drives(&mut site), !has_rival, "{rule}");
        }
    }
}

#[test]
fn and_one_whose_timers_are_gathered() {
    for kind in ["park", "permit"] {
        let [rule, ..] = closable(PLACES[0]);
        let mut site =
            Site::new(&format!("{rule}\natomic = [{{ members = ['{kind}', '{kind}'], within = '200ms' }}]"));
        (0..2).for_each(|machine| site.run(machine, &pause()));
        assert!(drives(&mut site) && site.state(1).count("park") == 1, "{kind}");
    }
}

#[test]
fn a_timer_ends_no_pause_that_another_turn_has_planned() {
    for steps in
        [[Step::OwnStopIn(1000), Step::ResumeIn(2000)], [Step::ResumeIn(2000), Step::OwnStopIn(1000)]]
    {
        let mut site = Site::new(LANE);
        steps.into_iter().for_each(|step| site.run(1, &[step]));
        assert!(!drives(&mut site));
        assert_eq!(timer_reports(&site.state(1)), ["superseded"]);
    }
}

#[test]
fn a_late_timer_undoes_no_closing_that_was_planned_with_it_or_after_it() {
    for rule in PLACES.into_iter().flat_map(closable) {
        for closings in [&[1000][..], &[1500], &[500, 1500]] {
            let mut site = apart(&rule);
            site.defects.set("permit", u32::MAX);
            let parks = closings.iter().map(|&at| later("park", at, 500, &[]));
            site.run(1, &Vec::from_iter(parks.chain([later("permit", 1000, 9000, &[])])));
            site.sim.run_for(secs(2));
            site.defects.set("permit", 0);
            assert!(!drives(&mut site), "{rule} {closings:?}");
            assert_eq!(site.state(1).count("park"), closings.len());
        }
    }
}

#[test]
fn nor_does_one_that_has_waited_at_its_owner_since_before_that_closing() {
    let [rule, ..] = closable(PLACES[1]);
    let holds = format!("requires = [{{ message = 'permit', after = 'tick', {} }}]", PLACES[1]);
    let mut site = apart(&format!("{rule}\n{holds}"));
    site.run(1, &[later("permit", 500, 9000, &[]), later("park", 1000, 500, &[])]);
    site.sim.run_for(secs(2));
    assert!(site.passes(0, &Tick::default()) && !drives(&mut site));
    assert_eq!(timer_reports(&site.state(1)), ["superseded"]);
}
