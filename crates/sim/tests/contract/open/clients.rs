//! A client with a very large backlog that fails together.

use tidegate_proto::*;

use crate::{lab::*, puppet::QUIET, slices::Flooder};

/// A zone accepts so many held messages with one deadline, and is paused. Gives the client's largest step after that.
fn fail_together(count: usize) -> u64 {
    let mut lab = Lab::new(1, |setup| setup.checks_invariants = false);
    let flooder = Flooder::new(&mut lab);
    let (letter, due) = (lab.letter(Address::Actor(planner(3, 0)), QUIET, 4), lab.now() + Span::secs(20));
    for _ in 0..count / 500 {
        let deadline = due - lab.now();
        let terms = Terms { release: Span::secs(5), deadline, ..terms(Priority::Normal, 0) };
        flooder.send(&mut lab, 0, vec![letter.clone(); 500], Together::Independent, terms);
        lab.run_for(ms(10));
    }
    lab.run_for(ms(300));
    (3..6).for_each(|number| lab.pause(node(number)));
    lab.take_largest_client_step();
    lab.run_for(Span::secs(21));
    lab.take_largest_client_step()
}

/// A real client holds its lock for a whole step, so its own stops wait for each.
#[test]
#[should_panic(expected = "overload-9")]
fn a_client_s_steps_do_not_grow_with_its_backlog() {
    for (count, case) in [(500, "a small backlog"), (50_000, "overload-9")] {
        let largest = fail_together(count);
        assert!(largest <= 30_000, "{case}: {largest} units of work in one step");
    }
}
