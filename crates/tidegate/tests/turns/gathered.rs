//! A timer or an alarm that is a member of an `atomic` rule stays owed until its group's turn counts.

use tidegate::{NodeId, prelude::*};

use crate::site::*;

const TANDEM: &str = "atomic = [{ members = ['drive', 'drive'], within = '100ms' }]";
const WATCHDOG: &str = "demand = [{ after = 'permit', expect = 'permit', within = '100ms', \
                        otherwise = { send = 'drive', to = 'machine/1', deadline = '100ms' } }]";

fn drives(site: &mut Site) -> [usize; 3] {
    [0, 1, 2].map(|machine| site.state(machine).count("drive"))
}

#[test]
fn a_timer_that_is_cancelled_at_any_moment_of_its_wait_or_its_group_does_not_run_afterwards() {
    let mut ran = [0; 2];
    for after in (0..20_000).step_by(250) {
        let mut site = Site::new(TANDEM);
        site.run(0, &[later("drive", 10, 5000, &[])]);
        site.sim.run_for(millis(500));
        let at = site.at[1];
        site.sim.session(|it| it.sender(5).send(at, &Drive::default(), control(500))).unwrap();
        site.sim.run_for(micros(after));
        site.sim.send(site.at[0], &Park { steps: vec![Step::CancelDrive(1)] }, control(30));
        site.sim.run_for(secs(1));
        let (machine, [own, partner, _]) = (site.state(0), drives(&mut site));
        assert_eq!(machine.turns.last().map(|(kind, _)| kind.as_str()), Some("park"), "at {after} us");
        assert_eq!((own, machine.reports.len()), (partner, 0), "at {after} us");
        ran[own] += 1;
    }
    assert!(ran.iter().all(|&count| count > 0), "{ran:?}");
}

#[test]
fn a_timer_whose_turn_in_a_group_fails_is_reported_once_and_tried_again() {
    let mut site = Site::new(TANDEM);
    site.defects.set("drive", 2);
    (0..2).for_each(|machine| site.run(machine, &[later("drive", 100, 1000, &[])]));
    site.sim.run_for(secs(2));
    assert_eq!(drives(&mut site), [1, 1, 0]);
    let reports = [0, 1].map(|machine| timer_reports(&site.state(machine)));
    assert!(
        reports.iter().all(|it| it.len() <= 1) && reports.concat().contains(&"handler_failed".into()),
        "{reports:?}"
    );
}

#[test]
fn two_timers_run_together_and_once_whenever_a_leader_dies() {
    for after in (95_000..125_000).step_by(250) {
        for full_outage in [false, true] {
            let mut site = Site::new(TANDEM);
            for machine in 0..2 {
                site.sim.send(
                    site.at[machine],
                    &Chat { steps: vec![later("drive", 100, 60_000, &[])] },
                    control(10),
                );
            }
            site.sim.run_for(micros(after));
            if full_outage {
                site.black_out(millis(100));
            } else {
                site.sim.world().cut_power(NodeId(0));
            }
            site.sim.run_for(secs(3));
            assert_eq!(drives(&mut site), [1, 1, 0], "at {after} us, full outage: {full_outage}");
        }
    }
}

#[test]
fn an_alarm_waits_for_its_partner_however_long() {
    let mut site = Site::new(&format!("{TANDEM}\n{WATCHDOG}"));
    assert!(site.passes(0, &Permit::default()));
    site.sim.run_for(secs(13));
    assert!(site.passes(2, &Drive::default()));
    assert!(!site.passes(2, &Drive::default()));
    assert_eq!(drives(&mut site), [0, 1, 1]);
}

#[test]
fn an_alarm_from_another_shard_is_a_member_in_its_raisers_name() {
    let tandem = "atomic = [{ members = [{ kind = 'drive', from = 'machine/0', to = 'machine/1' }, { kind = 'park', to = 'machine/2' }], within = '100ms' }]";
    let mut site = Site::new(&format!("{tandem}\n{WATCHDOG}"));
    assert!(site.passes(0, &Permit::default()));
    site.sim.run_for(secs(1));
    assert_eq!(drives(&mut site), [0; 3]);
    assert!(site.passes(2, &Park::default()));
    assert_eq!(drives(&mut site), [0, 1, 0]);
}

#[test]
fn the_raiser_hears_if_an_alarms_recipient_retires_while_it_waits() {
    let mut site = Site::new(&format!("{TANDEM}\n{WATCHDOG}"));
    assert!(site.passes(0, &Permit::default()));
    site.sim.run_for(secs(1));
    site.run(1, &[Step::Retire]);
    site.sim.run_for(secs(1));
    assert_eq!(timer_reports(&site.state(0)), ["retired"]);
}
