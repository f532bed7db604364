//! A gateway goes safe whenever stops cannot reach it, and stays so until they can.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends};

use crate::{brakes::*, lab::*, puppet::*};

#[test]
fn a_stop_brakes_in_time_though_the_safety_lane_to_its_gateway_is_lost() {
    for (seed, trips) in (1..=6).zip([false, true].into_iter().cycle()) {
        at_quay(seed, trips, |quay| {
            quay.lab.lose_lane(Peer::Client(quay.gateway), Lane::Safety);
            let (stop, _) = quay.press(STOP);
            quay.lab.run_for(ms(200));
            assert!(quay.braked_after(stop.at).is_some_and(|took| took <= ms(20)));
        });
    }
}

#[test]
fn a_gateway_goes_safe_and_moves_no_more_until_stops_can_reach_it_again() {
    let faults: [fn(&mut Lab, Peer) -> _; 3] = [
        |lab, gateway| lab.lose_lane(gateway, Lane::Safety),
        |lab, gateway| lab.mute([gateway]),
        |lab, gateway| lab.partition([gateway, node(2)]),
    ];
    for (seed, fault) in (1..).zip(faults) {
        at_quay(seed, false, |quay| {
            let (at, fault) = (quay.lab.now(), fault(quay.lab, Peer::Client(quay.gateway)));
            quay.lab.run_for(ms(11_500));
            assert!(quay.braked_after(at).is_some());
            quay.press(RESUME);
            quay.lab.run_for(ms(100));
            assert!(!quay.drives() && quay.handed().is_empty());
            quay.lab.heal(fault);
            quay.lab.run_for(ms(1_100));
            assert!(quay.drives());
        });
    }
}

#[test]
fn a_node_that_has_lost_its_seat_or_its_lead_keeps_no_gateway_from_going_safe() {
    let one_zone = |cluster: &mut Cluster| cluster.nodes.iter_mut().for_each(|it| it.zone = "zone".into());
    for companion in 0..3 {
        let lab = &mut quay_lab(one_zone, 1, true);
        let (gateway, at) = (lab.attach_gateway(), lab.now());
        lab.partition([Peer::Client(gateway), node(companion)]);
        lab.run_for(ms(11_500));
        assert!(Quay { lab, gateway }.braked_after(at).is_some(), "with node {companion}");
    }
}

#[test]
fn one_silent_shard_bars_the_moves_of_the_others() {
    let far = carrier(3, 0).shard;
    let lab = Lab::new(1, |setup| std::sync::Arc::make_mut(&mut setup.cluster).endpoints[0].shards.push(far));
    lab.run(|lab| {
        let gateway = lab.attach_gateway();
        let far = Ends::only((3..6).map(node));
        let cut = lab.impair(Ends::only([Peer::Client(gateway)]), far, false, Conditions::CUT);
        let mut quay = Quay { lab, gateway };
        quay.lab.run_for(ms(11_500));
        assert!(!quay.drives());
        quay.lab.heal(cut);
        quay.lab.run_for(ms(1_100));
        assert!(quay.drives());
    });
}

#[test]
fn a_gateway_s_own_pause_does_not_start_its_ten_seconds_anew() {
    at_quay(1, false, |quay| {
        let gateway = quay.gateway_peer();
        quay.lab.partition([gateway]);
        quay.lab.pause(gateway);
        quay.lab.run_for(Span::secs(12));
        quay.lab.resume(gateway);
        let woke = quay.lab.now();
        quay.lab.run_for(ms(2_100));
        assert!(quay.braked_after(woke).is_some());
    });
}
