//! Open bugs of rules and times. Each test is expected to fail.

use tidegate::prelude::*;

use crate::site::*;

#[test]
#[should_panic(expected = "known-28")]
fn a_client_cannot_skip_a_wait_by_saying_that_it_sent_earlier() {
    let mut site = Site::new("window = [{ message = 'drive', not_before = '500ms' }]");
    site.sim.send(site.at[1], &Drive::default(), control(2000).backdate(millis(500)));
    site.sim.run_for(millis(200));
    assert_eq!(site.state(1).count("drive"), 0, "known-28");
}
