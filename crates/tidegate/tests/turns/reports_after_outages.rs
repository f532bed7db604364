//! A known issue, which is expected to fail.

use tidegate::{NodeId, prelude::*};
use tidegate_sim::{Conditions, Ends};

use crate::site::*;

#[test]
#[should_panic(expected = "drill-9")]
fn a_report_keeps_its_bound_after_a_loss_of_power() {
    let mut site = Site::apart("");
    assert!(site.sim.home(site.at[0]).0 < 3 && site.sim.home(site.at[1]).0 >= 3);
    // Its deadline is 21 s away.
    site.run(0, &[Step::Tell { to: 1, release: 20_000, limited: false }]);
    site.sim.run_for(secs(1));
    (0..3).for_each(|number| site.sim.world().cut_power(NodeId(number)));
    site.sim.run_for(secs(5));
    (0..3).for_each(|number| site.sim.world().restart(NodeId(number)));
    site.sim.run_for(secs(3));
    let (own, other) = (Ends::only((0..3).map(node)), Ends::only((3..6).map(node)));
    site.sim.world().impair(own, other, true, Conditions::CUT);
    site.sim.run_for(secs(13));
    assert_eq!(site.state(0).reports.len(), 1, "drill-9");
}
