//! What stands in for a stop, or for a safety command, bars as much as that would have.

use tidegate::{Grant, prelude::*, proto::EndpointId};

use crate::{
    quay::{self, Quay},
    site::*,
};

#[test]
fn a_default_stop_closes_every_key_until_the_next_resume() {
    for rule in [
        "interlock = [{ message = 'drive', after = 'stop', until = 'resume', key = 'zone' }]",
        "interlock = [{ message = 'drive', after = 'stop', until = 'resume', key = '@sender' }]",
        "requires = [{ message = 'drive', after = 'resume', revoked_by = 'stop', key = 'zone' }]",
        "interlock = [{ message = 'drive', after = 'stop', until = 'resume', key = 'zone', paired_by = '@sender' }]",
        "requires = [{ message = 'drive', after = 'resume', revoked_by = 'stop', key = '@sender' }]",
    ] {
        let mut quay =
            Quay::under(&quay::file(&format!("trips = [{{ message = 'stop', resume = 'resume' }}]\n{rule}")));
        let crane = quay.cranes[0];
        let resume = |quay: &mut Quay| {
            let resume = quay::Resume { zone: 7, knew: 0, number: 0 };
            assert!(quay.sim.deliver(crane, &resume, Terms::safety(secs(1))).is_delivered());
        };
        let drives =
            |quay: &mut Quay| quay.sim.deliver(crane, &quay::Drive { zone: 7 }, control(1000)).is_delivered();
        resume(&mut quay);
        // A gateway that is displaced may have had a trip.
        let successor = quay.sim.world().add_client(Grant::everything());
        quay.sim.world().with_client(successor, |it, now| it.attach(now, EndpointId(0)));
        quay.sim.run_for(secs(3));
        assert!(quay.latch().stops.starts_with(&[0]) && !drives(&mut quay), "{rule}");
        resume(&mut quay);
        assert!(drives(&mut quay), "{rule}");
        quay.black_out(secs(1));
        assert!(drives(&mut quay), "{rule}");
    }
}

#[test]
fn no_older_move_follows_the_call_to_go_safe_of_a_superseded_alarm() {
    let rule = "demand = [{ after = 'permit', expect = 'permit', within = '1s', \
                otherwise = { send = 'fuse', to = 'motor/1', priority = 'safety', deadline = '100ms' } }]";
    let mut site = Site::under(&format!("resumes = ['fuse']\n{}", synchronizer("watch", "machine/1", rule)));
    assert!(site.passes(1, &Permit::default()));
    site.run(1, &[Step::StopMotor(1)]);
    site.sim.run_for(millis(700));
    site.sim.commands("motor/1");
    let slow = Chat { steps: vec![Step::Command, Step::Spend(500)] };
    assert!(site.sim.deliver(site.at[1], &slow, control(2000).unbatched()).is_delivered());
    assert!(site.watch(1, 500).is_empty());
    assert_eq!(timer_reports(&site.state(1)), ["superseded"]);
}
