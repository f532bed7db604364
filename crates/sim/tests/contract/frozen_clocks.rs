//! A leader whose clock has stood still, for too short a time to be replaced.

use tidegate_proto::*;

use crate::lab::*;

#[test]
fn no_message_runs_late_once_a_follower_has_shown_that_the_leader_s_clock_froze() {
    for (after, lasts) in [100, 250].into_iter().flat_map(|after| [4, 12, 20, 26].map(|lasts| (after, lasts)))
    {
        let mut lab = Lab::new(1, |_| {});
        let [narrow, wide] = [310, 340].map(|end| lab.send_note(carrier(0, 0), window(300, end)));
        lab.run_for(ms(after));
        lab.pause(node(0));
        lab.set_drift(node(0), Some(-999_000.0));
        lab.run_for(ms(lasts));
        lab.set_drift(node(0), None);
        lab.resume(node(0));
        lab.run_for(Span::secs(1));
        let ran_after = lab.turn_of(&narrow.letters[0]).map(|turn| turn.ended - narrow.at);
        assert!(ran_after.is_none_or(|it| (ms(300)..=ms(310)).contains(&it)), "{lasts} ms: {ran_after:?}");
        assert!(lab.turn_of(&wide.letters[0]).is_some(), "a freeze of {lasts} ms was counted twice");
    }
}
