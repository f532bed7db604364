//! Stops are repeated soon enough under heavy loss.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends};

use crate::{brakes::*, lab::*, puppet::*, slices::Flooder};

#[test]
fn under_loss_with_a_follower_dead_99_of_100_brakes_take_under_5_ms() {
    let mut slow = 0;
    for seed in 1..=6 {
        at_quay(seed, true, |quay| {
            quay.lab.kill(node(1));
            let spell = quay.lab.impair(
                Ends::all(),
                Ends::all(),
                true,
                Conditions { loss: 0.2, ..Conditions::PERFECT },
            );
            let is_slow = |_: &u32| {
                let (stop, _) = quay.press(STOP);
                quay.lab.run_for(ms(100));
                quay.braked_after(stop.at).is_none_or(|took| took > ms(5))
            };
            slow += (0..500).filter(is_slow).count();
            // The lab's audit needs a large answer.
            quay.lab.heal(spell);
        });
    }
    assert!(slow <= 30, "known-39: {slow} of 3,000");
}

#[test]
fn entries_whose_repeat_was_lost_too_are_sent_again_once_the_link_is_whole() {
    let late_beside = |delay: Span| {
        let mut lab = Lab::new(1, |_| {});
        let button = Flooder::new(&mut lab);
        lab.kill(node(2));
        // Only the links between zones are slow, but the leader allows for that queue on every link.
        let slow = Conditions { delay, ..Conditions::PERFECT };
        lab.impair(Ends::only((0..3).map(node)), Ends::only((3..NODES).map(node)), false, slow);
        let cross_zones = |lab: &mut Lab, count| {
            for _ in 0..count {
                for home in 3..NODES {
                    let (trigger, onward) = (lab.stop(carrier(home, 1)), lab.stop(carrier(1, 1)));
                    lab.relay(&trigger, &onward, terms(Priority::Safety, 1_000));
                    lab.send(&trigger, terms(Priority::Safety, 20));
                }
                lab.send_stop([carrier(0, 1)]);
                lab.run_for(ms(5));
            }
        };
        cross_zones(&mut lab, 100);
        let mut late = 0;
        for _ in 0..10 {
            let lossy = Conditions { loss: 0.6, ..Conditions::PERFECT };
            let spell = lab.impair(Ends::only([node(0)]), Ends::only([node(1)]), true, lossy);
            cross_zones(&mut lab, 6);
            lab.heal(spell);
            let stop = vec![lab.stop(carrier(0, 0))];
            let stop = button.send(&mut lab, 0, stop, Together::Independent, terms(Priority::Safety, 50));
            cross_zones(&mut lab, 10);
            late += 1 - button.delivered(&lab, stop);
        }
        late
    };
    assert!(late_beside(Span::ZERO) <= 1);
    let late = late_beside(ms(100));
    assert!(late <= 1, "swarm-5: {late} of 10");
}
