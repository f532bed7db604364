//! Safety kinds that are sent at an ordinary priority, and that a rule raises.

use tidegate::{prelude::*, proto::Peer};
use tidegate_sim::Conditions;

use crate::site::*;

#[test]
fn a_raised_message_that_is_passed_on_its_way_runs_only_if_it_is_a_stop() {
    let revokes = "requires = [{ message = 'drive', after = 'permit', revoked_by = 'fuse' }]";
    for rule in ["", revokes] {
        let mut site =
            Site::new(&format!("deadline = [{{ message = 'fuse', priority = 'safety' }}]\n{rule}"));
        assert!(site.passes(1, &Permit::default()));
        let cut = site.sim.world().impair_each(|from, _| match from {
            Peer::Client(_) => Conditions::CUT,
            Peer::Node(_) => Conditions::PERFECT,
        });
        let fuse = site.sim.send(site.at[1], &Fuse {}, control(900));
        // A safety message takes along its predecessors only if their stream has little on the way.
        site.sim.send(site.at[1], &Chat { steps: vec![Step::ForgetTurns; 2000] }, control(900));
        site.sim.run_for(millis(35));
        site.sim.world().heal(cut);
        assert!(site.sim.deliver(site.at[1], &Arm(None), safety()).is_delivered());
        let report = site.sim.outcome(fuse);
        if rule == revokes {
            assert!(report.is_delivered() && !site.passes(1, &Drive::default()), "{report:?}");
        } else {
            assert_eq!(report.outcome, Outcome::Missed(Reason::Superseded));
        }
    }
}
