//! Reports of a shard that has lost the time.

use tidegate::{NodeId, Span, prelude::*};
use tidegate_sim::{Conditions, Ends};

use crate::site::*;

#[test]
fn a_report_keeps_its_bound_after_a_loss_of_power() {
    let mut site = Site::apart("");
    assert!(site.sim.home(site.at[0]).0 < 3 && site.sim.home(site.at[1]).0 >= 3);
    // Its deadline is 21 s away.
    site.run(0, &[Step::Tell { to: 1, release: 20_000, limited: false }]);
    let sent = site.sim.now();
    site.sim.run_for(secs(1));
    (0..3).for_each(|number| site.sim.world().cut_power(NodeId(number)));
    site.sim.run_for(secs(5));
    (0..3).for_each(|number| site.sim.world().restart(NodeId(number)));
    site.sim.run_for(secs(3));
    let (own, other) = (Ends::only((0..3).map(node)), Ends::only((3..6).map(node)));
    site.sim.world().impair(own, other, false, Conditions::CUT);
    // Until the deadline the message may still start, so no report would be true.
    site.sim.run_for(millis(11_800));
    assert!(site.state(0).reports.is_empty());
    site.sim.run_for(sent + millis(21_000 + 50 + 42) - site.sim.now());
    assert_eq!(site.state(0).reports.len(), 1, "drill-9");
}

#[test]
#[should_panic(expected = "outages-1")]
fn a_report_that_fell_due_in_a_full_outage_comes_as_soon_as_its_shard_serves() {
    let mut site = Site::apart("");
    let (own, other) = (Ends::only((0..3).map(node)), Ends::only((3..6).map(node)));
    let cut = site.sim.world().impair(own.clone(), other.clone(), false, Conditions::CUT);
    site.run(0, &[Step::Tell { to: 1, release: 2_000, limited: false }]);
    assert!(site.state(0).reports.is_empty());
    (0..6).for_each(|number| site.sim.world().cut_power(NodeId(number)));
    site.sim.run_for(secs(5));
    let world = site.sim.world();
    world.heal(cut);
    (0..6).for_each(|number| world.restart(NodeId(number)));
    // The target's zone takes a little longer to start.
    (3..6).for_each(|number| world.stall_disk(NodeId(number), Span::millis(200)));
    assert!(world.run_until(Span::secs(5), |world| !world.leaders(tidegate_proto::ShardId(0)).is_empty()));
    world.run_for(Span::millis(50));
    // Reading the state takes time too. A report that still waits for the target must not come meanwhile.
    world.impair(own, other, false, Conditions::CUT);
    assert_eq!(site.state(0).reports.len(), 1, "outages-1");
}
