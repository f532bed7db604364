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
