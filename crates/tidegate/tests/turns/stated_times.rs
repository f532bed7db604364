//! A client's word on when it sent a message passes no rule.

use tidegate::prelude::*;

use crate::site::*;

#[test]
fn a_client_cannot_skip_a_wait_by_saying_that_it_sent_earlier() {
    for (scope, is_grouped) in [("machine", false), ("machine", true), ("south", false)] {
        for earlier in [0, 300, 500, 1200] {
            let rule = "window = [{ message = 'drive', not_before = '500ms' }]";
            let mut site = Site::with(scope, rule, Defects::default());
            let (terms, drive) = (control(2000).backdate(millis(earlier)), &Drive::default());
            let group = Group::atomic().with(site.at[1], drive).with(site.at[2], &Chat::default());
            match is_grouped {
                true => _ = site.sim.session(|it| it.sender(5).send_group(group, terms)).unwrap(),
                false => _ = site.sim.send(site.at[1], drive, terms),
            }
            site.sim.run_for(millis(450));
            assert_eq!(site.state(1).count("drive"), 0, "{scope} {is_grouped} {earlier}");
            site.sim.run_for(millis(300));
            assert_eq!(site.state(1).count("drive"), 1, "{scope} {is_grouped} {earlier}");
        }
    }
}

/// Sends a drive that is held for 3 s, and claims to be so many seconds old. Then `bind` brings a `not_before` of 10 s.
fn waits_from_arrival(mut site: Site, earlier: u64, bind: impl FnOnce(&mut Site)) {
    let (to, terms) = (site.at[1], control(60_000).backdate(secs(earlier)).release(secs(earlier + 3)));
    let (arrived, ticket) = (
        site.sim.world().now(),
        site.sim.session(|it| it.sender(5).send(to, &Drive::default(), terms)).unwrap(),
    );
    site.sim.run_for(millis(100));
    bind(&mut site);
    let left = secs(10) - (site.sim.world().now() - arrived).to_duration();
    site.sim.run_for(left);
    assert_eq!(site.state(1).count("drive"), 0, "{earlier}");
    site.sim.run_for(secs(3));
    assert!(site.sim.outcome(ticket).is_delivered(), "{earlier}");
}

const TEN_SECONDS: &str = "window = [{ message = 'drive', not_before = '10s' }]";

#[test]
fn nor_the_wait_of_a_rule_that_is_added_meanwhile() {
    for earlier in [0, 5, 30] {
        waits_from_arrival(Site::new(""), earlier, |site| site.edit_rules(TEN_SECONDS, ""));
    }
}

#[test]
fn nor_that_of_a_set_which_its_target_joins_meanwhile() {
    for earlier in [0, 5, 30] {
        let site = Site::with("north", TEN_SECONDS, Defects::default());
        waits_from_arrival(site, earlier, |site| site.run(1, &[Step::Join("north".into())]));
    }
}
