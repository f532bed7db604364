//! An alarm keeps the time of its raising and its raiser, through every try and hand-over.

use tidegate::{prelude::*, proto::Peer};
use tidegate_sim::Conditions;

use crate::site::*;

const TRIP: &str = "trips = [{ message = 'stop', resume = 'resume' }]";

/// An alarm's `drive` may be a safety command.
const MOVES: &str = "resumes = ['drive']\n";

fn watchdog(otherwise: &str) -> String {
    format!(
        "demand = [{{ after = 'permit', expect = 'permit', within = '200ms', otherwise = {{ {otherwise} }} }}]"
    )
}

fn moving(rules: &str) -> Site {
    Site::under(&(MOVES.to_owned() + &synchronizer("site", "machine/2", rules)))
}

/// How often `machine/2`'s motor is told to drive, if its link fades over a silence and maybe a stop.
fn drives_after_fade(rules: &str, stops: bool) -> (usize, Vec<String>) {
    let mut site = moving(rules);
    assert!(site.passes(2, &Permit::default()));
    if stops {
        site.run(2, &[Step::StopIn(900)]);
    }
    let cut = site.sim.world().partition((0..3).map(node));
    site.sim.run_for(millis(1500));
    site.sim.world().heal(cut);
    let drives =
        site.watch(2, 4000).iter().filter(|(_, command)| command.message::<Drive>().is_some()).count();
    assert_eq!(site.latch(2).stopped, stops);
    (drives, timer_reports(&site.state(2)))
}

#[test]
fn an_alarms_command_does_not_follow_a_later_stop() {
    for (priority, trip) in [("control", TRIP), ("control", ""), ("safety", TRIP), ("safety", "")] {
        let alarm =
            watchdog(&format!("send = 'drive', to = 'motor/2', priority = '{priority}', deadline = '100ms'"));
        let rules = format!("{alarm}\n{trip}");
        assert_eq!(drives_after_fade(&rules, false), (1, vec![]), "{rules}");
        assert_eq!(drives_after_fade(&rules, true), (0, vec!["superseded".into()]), "{rules}");
    }
}

#[test]
fn nor_does_it_follow_a_later_stop_from_another_shard() {
    for (priority, stops_later) in
        [("control", false), ("control", true), ("safety", false), ("safety", true)]
    {
        let alarm = |send, priority| {
            watchdog(&format!("send = '{send}', to = 'gate', priority = '{priority}', deadline = '100ms'"))
        };
        let file = MOVES.to_owned()
            + &synchronizer("a", "machine/0", &alarm("drive", priority))
            + &synchronizer("b", "machine/1", &alarm("stop", "safety"));
        let mut site = Site::apart(&file);
        assert!(site.passes(1, &Permit::default()));
        site.sim.run_for(secs(1));
        assert!(site.passes(0, &Permit::default()));
        let cut = site.sim.world().partition((0..3).map(node));
        site.sim.run_for(millis(500));
        assert!(!stops_later || site.passes(1, &Permit::default()));
        site.sim.run_for(millis(500));
        site.sim.world().heal(cut);
        site.sim.run_for(secs(5));
        let is_drive: Vec<_> =
            site.sim.commands("gate").iter().map(|it| it.message::<Drive>().is_some()).collect();
        assert_eq!(is_drive, [false, !stops_later], "{priority}");
        assert_eq!(timer_reports(&site.state(0)), vec!["superseded"; stops_later.into()], "{priority}");
    }
}

#[test]
fn nor_a_neighbours_stop_of_its_own_endpoint() {
    for priority in ["control", "safety"] {
        let alarm =
            watchdog(&format!("send = 'drive', to = 'motor/2', priority = '{priority}', deadline = '100ms'"));
        let mut site = Site::together(&(MOVES.to_owned() + &synchronizer("site", "machine/2", &alarm)));
        assert!(site.passes(2, &Permit::default()));
        site.run(1, &[later("park", 900, 0, &[Step::StopMotor(2)])]);
        let cut = site.sim.world().partition((0..3).map(node));
        site.sim.run_for(millis(1500));
        site.sim.world().heal(cut);
        let is_drive: Vec<_> =
            site.watch(2, 4000).iter().map(|it| it.1.message::<Drive>().is_some()).collect();
        assert_eq!(is_drive, [false], "{priority}");
    }
}

#[test]
fn nor_one_that_came_before_its_gateway_attached() {
    for (priority, stops_later) in
        [("control", false), ("control", true), ("safety", false), ("safety", true)]
    {
        let alarm = |send, priority| {
            watchdog(&format!("send = '{send}', to = 'gate', priority = '{priority}', deadline = '100ms'"))
        };
        let file = MOVES.to_owned()
            + &synchronizer("a", "machine/0", &alarm("drive", priority))
            + &synchronizer("b", "machine/1", &alarm("stop", "safety"));
        let mut site = Site::apart(&file);
        let gate = site.sim.directory().endpoint("gate").unwrap();
        assert!(site.passes(0, &Permit::default()));
        let cut = site.sim.world().partition((0..3).map(node));
        site.sim.run_for(millis(500));
        assert!(!stops_later || site.passes(1, &Permit::default()));
        site.sim.run_for(millis(500));
        site.sim.session(|it| it.detach(gate));
        site.sim.run_for(secs(2));
        site.sim.session(|it| it.attach(gate));
        site.sim.run_for(secs(1));
        site.sim.world().heal(cut);
        site.sim.run_for(secs(15));
        let drives = site.sim.commands("gate").iter().filter(|it| it.message::<Drive>().is_some()).count();
        assert_eq!(drives, usize::from(!stops_later), "{priority}");
    }
}

#[test]
fn each_silence_is_handed_once_to_a_gateway_that_cannot_answer() {
    for priority in ["control", "safety"] {
        let alarm =
            watchdog(&format!("send = 'drive', to = 'motor/0', priority = '{priority}', deadline = '200ms'"));
        let mut site = Site::apart(&(MOVES.to_owned() + &synchronizer("site", "machine/0", &alarm)));
        assert!(site.passes(0, &Permit { steps: vec![later("permit", 3000, 0, &[])] }));
        site.sim.run_for(millis(100));
        let is_mute = |from: Peer| matches!(from, Peer::Client(_));
        let cut = site
            .sim
            .world()
            .impair_each(move |from, _| if is_mute(from) { Conditions::CUT } else { Conditions::PERFECT });
        site.sim.run_for(secs(12));
        site.sim.world().heal(cut);
        site.sim.run_for(secs(15));
        assert_eq!(site.sim.commands("motor/0").len(), 2, "{priority}");
        assert!(site.passes(0, &Permit::default()));
        site.sim.run_for(secs(1));
        assert_eq!(site.sim.commands("motor/0").len(), 1, "{priority}");
    }
}

#[test]
fn an_alarm_does_not_supersede_its_own_earlier_raising() {
    let alarm = watchdog("send = 'drive', to = 'motor/2', priority = 'safety', deadline = '100ms'");
    let mut site = moving(&alarm);
    assert!(site.passes(2, &Permit { steps: vec![later("permit", 500, 0, &[])] }));
    let cut = site.sim.world().partition((0..3).map(node));
    site.sim.run_for(millis(1500));
    site.sim.world().heal(cut);
    assert_eq!((site.watch(2, 4000).len(), timer_reports(&site.state(2))), (2, vec![]));
}

#[test]
fn an_alarms_resume_undoes_only_a_stop_that_came_before_its_arming() {
    let alarm = watchdog("send = 'resume', to = 'machine/1', deadline = '50ms'");
    for (stops_later, is_paused) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut site = Site::apart(
            &(synchronizer("brake", "machine", TRIP) + &synchronizer("curtain", "machine/0", &alarm)),
        );
        assert!(site.sim.deliver(site.at[1], &Stop {}, safety()).is_delivered());
        site.sim.run_for(secs(1));
        assert!(site.passes(0, &Permit::default()));
        let cut = site.sim.world().partition((0..3).map(node));
        (0..3).filter(|_| is_paused).for_each(|number| site.sim.world().pause(node(number)));
        site.sim.run_for(secs(3));
        assert!(!stops_later || site.sim.deliver(site.at[1], &Stop {}, safety()).is_delivered());
        site.sim.run_for(secs(1));
        site.sim.world().heal(cut);
        (0..3).filter(|_| is_paused).for_each(|number| site.sim.world().resume(node(number)));
        site.sim.run_for(secs(5));
        assert_eq!(site.latch(1).stopped, stops_later);
        assert_eq!(timer_reports(&site.state(0)), vec!["superseded"; stops_later.into()]);
    }
}

#[test]
fn each_silence_counts_once_at_a_zone_that_cannot_answer() {
    let alarm = watchdog("send = 'park', to = 'machine/1', deadline = '200ms'");
    let mut site = Site::apart(&synchronizer("site", "machine/0", &alarm));
    site.run(0, &[Step::Tell { to: 1, release: 0, limited: false }]);
    assert!(site.passes(0, &Permit { steps: vec![later("permit", 3000, 0, &[])] }));
    site.sim.run_for(millis(100));
    let cut = site.sim.world().mute((3..6).map(node));
    site.sim.run_for(secs(12));
    site.sim.world().heal(cut);
    site.sim.run_for(secs(15));
    assert_eq!(site.state(1).count("park"), 2);
    assert!(site.passes(0, &Permit::default()));
    site.sim.run_for(secs(1));
    assert_eq!(site.state(1).count("park"), 3);
}

#[test]
fn the_raiser_hears_that_a_recipient_in_another_shard_has_retired_meanwhile() {
    let interlock = "interlock = [{ message = 'drive', after = 'stop', until = 'resume' }]";
    let alarm = watchdog("send = 'drive', to = 'machine/1', deadline = '50ms'");
    let mut site = Site::new(&format!("{alarm}\n{interlock}"));
    assert!(site.sim.deliver(site.at[1], &Stop {}, safety()).is_delivered());
    assert!(site.passes(0, &Permit::default()));
    site.sim.run_for(secs(1));
    site.run(1, &[Step::Retire]);
    site.sim.run_for(secs(1));
    assert_eq!(timer_reports(&site.state(0)), ["retired"]);
}
