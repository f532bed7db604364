//! The latch follows every trip, however gateways come and go, and no machine is stopped for a trip that nobody had.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, World};

use crate::{brakes::*, lab::*, puppet::*};

impl Quay<'_> {
    /// Its program drops the attachment, and asks for another after this long.
    fn retry(&mut self, gap: Span) {
        self.lab.with_client(self.gateway, |client, now| client.detach(now, GATEWAY));
        self.lab.run_for(gap);
        self.lab.with_client(self.gateway, |client, now| client.attach(now, GATEWAY));
        self.lab.run_for(ms(300));
    }

    /// Its process ends, and another asks to attach.
    fn restart_gateway(&mut self) {
        self.lab.kill(Peer::Client(self.gateway));
        self.gateway = self.lab.add_client(Grant::everything());
        self.lab.with_client(self.gateway, |client, now| client.attach(now, GATEWAY));
        self.lab.run_for(ms(300));
    }

    fn leave_only(&mut self, survivor: u32) {
        (0..3).filter(|&it| it != survivor).for_each(|number| self.lab.kill(node(number)));
        self.lab.run_for(ms(100));
    }

    fn end_outage(&mut self) {
        (0..3).for_each(|number| self.lab.restart(NodeId(number)));
        self.lab.run_for(Span::secs(4));
    }

    fn trips(&self) -> usize {
        self.lab.journal(self.gateway).trips.len()
    }
}

/// Both the gateway and the replica that tripped it ask for a default stop, and the lab's audit allows only one.
fn at_unaudited_quay(test: impl FnOnce(&mut Quay<'_>)) {
    let lab = &mut quay_lab(|_| {}, 1, true);
    let gateway = lab.attach_gateway();
    test(&mut Quay { lab, gateway });
}

#[test]
fn the_last_replica_trips_a_gateway_that_is_still_asking_to_attach() {
    for (survivor, restarts) in (0..3).flat_map(|survivor| [(survivor, false), (survivor, true)]) {
        at_unaudited_quay(|quay| {
            quay.leave_only(survivor);
            if restarts {
                quay.restart_gateway()
            } else {
                quay.retry(ms(50))
            }
            quay.press(STOP);
            quay.lab.run_for(ms(20));
            assert_eq!(quay.trips(), 1, "{survivor} {restarts}");
            quay.end_outage();
        });
    }
}

#[test]
fn an_open_trip_outlives_the_attachment_that_was_handed_it() {
    for gap in [0, 50, 2_000] {
        at_unaudited_quay(|quay| {
            quay.leave_only(2);
            let disk = quay.lab.copy_disk(NodeId(2));
            quay.retry(ms(50));
            quay.press(STOP);
            // No replica repeats the trip after this.
            quay.lab.run_for(Span::secs(11));
            quay.retry(ms(gap));
            // So only the gateway knows of it.
            quay.lab.replace_disk(NodeId(2), disk);
            quay.end_outage();
            assert!(quay.trips() == 1 && quay.late_stops() > 0 && quay.drives(), "{gap}");
        });
    }
}

#[test]
fn an_attachment_that_is_given_up_before_its_welcome_costs_a_stop_only_if_one_was_owed() {
    for (was_owed, patience) in
        [false, true].into_iter().flat_map(|it| [300, 600, 900, 50_000].map(|us| (it, us)))
    {
        quay_lab(|_| {}, 1, true).run(|lab| {
            if was_owed {
                let crashed = lab.attach_gateway();
                lab.kill(Peer::Client(crashed));
            }
            let quitter = lab.add_client(Grant::everything());
            lab.run_for(ms(300));
            (0..3).for_each(|number| lab.stall_disk(NodeId(number), ms(100)));
            lab.with_client(quitter, |client, now| client.attach(now, GATEWAY));
            lab.run_for(Span::micros(patience));
            lab.with_client(quitter, |client, now| client.detach(now, GATEWAY));
            lab.run_for(ms(500));
            let gateway = lab.attach_gateway();
            let mut quay = Quay { lab, gateway };
            assert!(quay.drives());
            assert_eq!(quay.late_stops(), usize::from(was_owed), "after {patience} us");
        });
    }
}

#[test]
fn the_trip_of_a_stop_from_before_an_attachment_undoes_no_later_resume() {
    // A replica that is cut off from the others never learns that the stop has counted.
    for is_cut_off in [false, true] {
        with_trips(|quay| {
            quay.lab.kill(Peer::Client(quay.gateway));
            let others = Ends::only([node(0), node(1)].into_iter().filter(|_| is_cut_off));
            let cut = quay.lab.impair(Ends::only([node(2)]), others, false, Conditions::CUT);
            let stop = quay.lab.stop(MACHINE);
            quay.lab.send(&stop, terms(Priority::Safety, 5_000));
            quay.lab.run_for(ms(300));
            quay.gateway = quay.lab.attach_gateway();
            quay.lab.run_for(Span::secs(1));
            let before = quay.late_stops();
            quay.press(RESUME);
            quay.lab.run_for(ms(50));
            assert!(quay.drives());
            quay.lab.run_for(Span::secs(5));
            assert_eq!(quay.late_stops(), before);
            quay.lab.heal(cut);
        });
    }
}

#[test]
fn the_latch_follows_the_trip_of_a_gateway_that_died_while_it_was_asking_to_attach() {
    for (survivor, restarts) in (0..3).flat_map(|survivor| [(survivor, false), (survivor, true)]) {
        at_quay(1, true, |quay| {
            quay.lab.with_client(quay.gateway, |client, now| client.detach(now, GATEWAY));
            quay.lab.run_for(ms(100));
            quay.leave_only(survivor);
            quay.restart_gateway();
            quay.press(STOP);
            quay.lab.run_for(ms(100));
            assert_eq!(quay.trips(), 1);
            quay.lab.kill(Peer::Client(quay.gateway));
            if restarts {
                quay.lab.cut_power(NodeId(survivor));
            }
            quay.end_outage();
            assert_eq!(quay.late_stops(), 1, "{survivor} {restarts}");
        });
    }
}

#[test]
fn so_does_it_if_the_replica_that_passed_the_trip_has_lost_its_seat() {
    let one_zone = |cluster: &mut Cluster| cluster.nodes.iter_mut().for_each(|it| it.zone = "zone".into());
    let lab = &mut quay_lab(one_zone, 1, true);
    let [gateway, button] = [(); 2].map(|()| lab.add_client(Grant::everything()));
    lab.run_for(ms(300));
    let cut = lab.partition([node(2), Peer::Client(gateway), Peer::Client(button)]);
    lab.with_client(gateway, |client, now| client.attach(now, GATEWAY));
    lab.run_for(ms(300));
    let stop = lab.stop(MACHINE);
    World::send(lab, button, [stop], Together::Independent, terms(Priority::Safety, 20));
    lab.run_for(ms(20));
    assert_eq!(lab.journal(gateway).trips.len(), 1);
    [gateway, button].into_iter().for_each(|client| lab.kill(Peer::Client(client)));
    lab.order_as(lab.client, MACHINE.shard, Order::Drain(NodeId(2)));
    let has_left =
        |world: &mut World| !world.status(NodeId(0)).unwrap().shards[0].members.contains(&NodeId(2));
    assert!(lab.run_until(Span::secs(30), has_left));
    lab.heal(cut);
    lab.run_for(Span::secs(4));
    assert!(Quay { lab, gateway }.late_stops() > 0);
}

#[test]
fn a_default_stop_goes_round_a_leader_that_has_never_met_its_gateway_whatever_the_key() {
    with_trips(|quay| {
        quay.lab.kill(Peer::Client(quay.gateway));
        let grant = Grant {
            targets: Some(Vec::new()),
            operator: false,
            priority: Priority::Normal,
            ..Grant::everything()
        };
        quay.gateway = quay.lab.add_client(grant);
        let gateway = Ends::only([quay.gateway_peer()]);
        quay.lab.impair(gateway, Ends::only([node(0)]), false, Conditions::CUT);
        quay.lab.with_client(quay.gateway, |client, now| client.attach(now, GATEWAY));
        quay.lab.run_for(Span::secs(3));
        assert_eq!((quay.late_stops(), quay.lab.leaders(MACHINE.shard)), (1, vec![NodeId(0)]));
    });
}

#[test]
fn no_further_default_stop_is_asked_for_while_the_command_of_one_waits_for_a_busy_program() {
    with_trips(|quay| {
        quay.lab.kill(Peer::Client(quay.gateway));
        quay.gateway = quay.lab.add_client(Grant::everything());
        quay.hold(true);
        quay.lab.with_client(quay.gateway, |client, now| client.attach(now, GATEWAY));
        quay.lab.run_for(Span::secs(4));
        quay.hold(false);
        assert!(quay.drives());
        assert_eq!(quay.late_stops(), 1);
    });
}

#[test]
fn a_stop_from_before_a_gateway_asked_to_attach_costs_no_default_stop_however_slow_the_welcome() {
    with_trips(|quay| {
        // The follower repeats a trip only if it has applied the attachment, and has not heard that it ended.
        quay.lab.run_for(Span::secs(3));
        let cut =
            quay.lab.impair(Ends::only([node(2)]), Ends::only([node(0), node(1)]), false, Conditions::CUT);
        quay.lab.with_client(quay.gateway, |client, now| client.detach(now, GATEWAY));
        quay.lab.run_for(ms(100));
        quay.press(STOP);
        quay.lab.run_for(Span::secs(1));
        quay.gateway = quay.lab.add_client(Grant::everything());
        let (gateway, slow) =
            (Ends::only([quay.gateway_peer()]), Conditions { delay: ms(80), ..Conditions::PERFECT });
        quay.lab.impair(gateway, Ends::all(), false, slow);
        quay.lab.with_client(quay.gateway, |client, now| client.attach(now, GATEWAY));
        quay.lab.run_for(Span::secs(3));
        quay.lab.heal(cut);
        quay.lab.run_for(Span::secs(3));
        assert_eq!(quay.lab.journal(quay.gateway).attached.len(), 1);
        assert_eq!((quay.trips(), quay.late_stops()), (0, 0));
    });
}

#[test]
fn a_gateway_that_cannot_hear_that_its_default_stop_has_counted_causes_no_other() {
    with_trips(|quay| {
        let stop = quay.lab.stop(MACHINE);
        quay.lab.script(&stop, |_, _| panic!("this stop cannot be read"));
        quay.lab.send(&stop, terms(Priority::Safety, 20));
        quay.lab.run_for(ms(10));
        let deaf = quay.lab.deafen(quay.gateway);
        quay.lab.run_for(ms(3_500));
        quay.lab.heal(deaf);
        quay.lab.run_for(Span::secs(2));
        assert!(quay.drives());
        assert_eq!(quay.late_stops(), 1);
    });
}

/// Has `stop` send one at each moment of a slow attachment. Its deadline must allow for the link, since a command
/// that comes over 50 ms after that rightly costs a default stop.
fn stop_during_attachments(stop: impl Fn(&mut Quay<'_>)) {
    for moment in (0..500).step_by(45) {
        let lab = &mut quay_lab(|_| {}, 1, true);
        let (gateway, slow) =
            (lab.add_client(Grant::everything()), Conditions { delay: ms(80), ..Conditions::PERFECT });
        lab.impair(Ends::only([Peer::Client(gateway)]), Ends::all(), false, slow);
        lab.run_for(Span::secs(1));
        lab.with_client(gateway, |client, now| client.attach(now, GATEWAY));
        lab.run_for(ms(moment));
        let quay = &mut Quay { lab, gateway };
        stop(quay);
        quay.lab.run_for(Span::secs(3));
        assert_eq!(quay.late_stops(), 0, "a stop that had counted ran again, at {moment} ms");
    }
}

#[test]
fn a_client_s_stop_that_counts_while_a_gateway_attaches_is_not_run_again() {
    stop_during_attachments(|quay| {
        let stop = quay.lab.stop(MACHINE);
        quay.lab.send(&stop, terms(Priority::Safety, 500));
    });
}

#[test]
fn nor_is_an_actor_s() {
    stop_during_attachments(|quay| {
        let (trigger, stop) = (quay.lab.note(planner(3, 0)), quay.lab.stop(MACHINE));
        quay.lab.relay(&trigger, &stop, terms(Priority::Safety, 500));
        quay.lab.send(&trigger, control(100));
    });
}

#[test]
fn nor_are_several_whose_leader_ends_before_the_welcome() {
    let lab = &mut quay_lab(|_| {}, 1, true);
    let gateway = lab.add_client(Grant::everything());
    lab.run_for(Span::secs(1));
    // Its first request is heard, so that it gets trips, and its second only after the takeover.
    let deaf = lab.deafen(gateway);
    lab.with_client(gateway, |client, now| client.attach(now, GATEWAY));
    lab.run_for(ms(20));
    let mute = lab.mute([Peer::Client(gateway)]);
    lab.heal(deaf);
    let quay = &mut Quay { lab, gateway };
    for _ in 0..3 {
        quay.press(STOP);
        quay.lab.run_for(ms(30));
    }
    quay.lab.kill(node(0));
    quay.lab.heal(mute);
    quay.lab.run_for(Span::secs(3));
    assert_eq!((quay.trips(), quay.late_stops()), (3, 0));
    assert!(quay.drives());
}

#[test]
fn a_gateway_that_is_deaf_until_its_default_stop_is_given_up_on_causes_no_other() {
    at_unaudited_quay(|quay| {
        let stop = quay.lab.stop(MACHINE);
        quay.lab.script(&stop, |_, _| panic!("this stop cannot be read"));
        quay.lab.send(&stop, terms(Priority::Safety, 20));
        quay.lab.run_for(ms(10));
        let deaf = quay.lab.deafen(quay.gateway);
        quay.lab.run_for(Span::secs(140));
        quay.press(RESUME);
        quay.lab.run_for(Span::secs(1));
        quay.lab.heal(deaf);
        quay.lab.run_for(Span::secs(5));
        assert!(quay.drives());
        assert_eq!(quay.late_stops(), 1);
    });
}

#[test]
fn nor_does_one_that_misses_its_command_among_many_late_ones() {
    at_unaudited_quay(|quay| {
        let stop = quay.lab.stop(MACHINE);
        quay.lab.script(&stop, |_, _| panic!("this stop cannot be read"));
        quay.lab.send(&stop, terms(Priority::Safety, 20));
        quay.lab.run_for(ms(10));
        let deaf = quay.lab.deafen(quay.gateway);
        for _ in 0..8 {
            quay.lab.run_for(ms(200));
            quay.press(RESUME);
        }
        quay.lab.heal(deaf);
        quay.lab.run_for(Span::secs(3));
        assert!(quay.drives());
        assert_eq!(quay.late_stops(), 1);
    });
}

#[test]
fn with_no_quorum_the_latch_follows_any_trip_that_a_first_gateway_is_handed() {
    let mut seen = std::collections::BTreeSet::new();
    for (survivor, lead) in (0..3).cycle().zip([-20_000, -2_000, -500, -100, 0, 100, 500, 2_000, 20_000]) {
        let lab = &mut quay_lab(|_| {}, 1, true);
        let gateway = lab.add_client(Grant::everything());
        lab.run_for(ms(300));
        let quay = &mut Quay { lab, gateway };
        quay.leave_only(survivor);
        let attaches_at = quay.lab.now() + ms(30) + Span::micros(lead);
        quay.lab.at(attaches_at, move |world| world.with_client(gateway, |it, now| it.attach(now, GATEWAY)));
        quay.lab.run_for(ms(30));
        quay.press(STOP);
        quay.lab.run_for(ms(300));
        let is_tripped = quay.trips() > 0;
        assert!(is_tripped || quay.lab.journal(quay.lab.client).braked.is_empty(), "{lead}");
        quay.lab.kill(Peer::Client(gateway));
        quay.end_outage();
        // A leader that survives may still commit the stop's own turn.
        assert!(!is_tripped || !quay.lab.history(MACHINE).latch.is_empty(), "{lead}");
        seen.insert(is_tripped);
    }
    assert_eq!(seen.len(), 2, "the stops must come before and after the gateway asks");
}
