//! A gateway's answer counts once, for the question that it names. So "braked" and "handed over" are true.

use std::sync::Arc;

use tidegate_proto::{rules::Rules, *};
use tidegate_sim::{Conditions, Ends, World};

use crate::{brakes::*, lab::*, puppet::*};

pub(crate) const TROLLEY: EndpointId = EndpointId(1);

/// The machine has two endpoints, and a trip for both.
pub(crate) fn crane_lab(seed: u64) -> Lab {
    Lab::new(seed, |setup| {
        let endpoint = |name: &str| EndpointSpec {
            name: name.into(),
            shards: vec![MACHINE.shard],
            actor: Some(MACHINE),
        };
        Arc::make_mut(&mut setup.cluster).endpoints = ["hoist", "trolley"].map(endpoint).into();
        let trip = |endpoint| TripSpec {
            actor: MACHINE,
            endpoint,
            stop: STOP,
            default: 0_u32.to_le_bytes()[..].into(),
            has_default: false,
            resume: RESUME,
            sets: Vec::new(),
            fixed_sets: Vec::new(),
        };
        setup.rules =
            Arc::new(Rules::default().with_trips([GATEWAY, TROLLEY].map(trip).into_iter().collect()));
    })
}

fn attach(lab: &mut Lab, endpoint: EndpointId) -> Peer {
    let gateway = lab.add_client(Grant::everything());
    lab.with_client(gateway, |client, now| client.attach(now, endpoint));
    lab.run_for(ms(300));
    Peer::Client(gateway)
}

#[test]
fn a_patient_stop_is_called_braked_when_both_of_its_gateways_have_had_it_and_no_sooner() {
    for is_repeated in [true, false] {
        let lab = &mut crane_lab(1);
        let gateways = [GATEWAY, TROLLEY].map(|endpoint| attach(lab, endpoint));
        let (button, stop) = (lab.add_client(Grant::everything()), lab.stop(MACHINE));
        lab.run_for(ms(300));
        gateways.into_iter().for_each(|gateway| lab.pause(gateway));
        let deaf = is_repeated.then(|| lab.deafen(button));
        World::send(lab, button, [stop], Together::Independent, terms(Priority::Safety, 4_000));
        // Later stops make a replica forget earlier ones.
        for _ in 0..3 {
            lab.run_for(ms(510));
            lab.send_stop([MACHINE]);
        }
        lab.run_for(ms(300));
        deaf.into_iter().for_each(|deaf| lab.heal(deaf));
        for (gateway, is_last) in gateways.into_iter().zip([false, true]) {
            lab.resume(gateway);
            lab.run_for(ms(300));
            assert_eq!(!lab.journal(button).braked.is_empty(), is_last, "{is_repeated}");
        }
    }
}

#[test]
fn a_stop_s_command_brings_its_trip_along() {
    for unheard in [1..2, 2..3, 1..3] {
        with_trips(|quay| {
            let gateway = Ends::only([quay.gateway_peer()]);
            quay.lab.impair(Ends::only(unheard.clone().map(node)), gateway, true, Conditions::CUT);
            let (stop, command) = quay.press(STOP);
            quay.lab.run_for(ms(20));
            let trips: Vec<_> = quay.lab.journal(quay.gateway).trips.iter().map(|it| it.1.ticket).collect();
            assert_eq!((trips, quay.handed()), (vec![stop.ticket], vec![command]));
            assert!(!quay.lab.journal(quay.lab.client).braked.is_empty());
        });
    }
}

/// A restore undoes turns, so this ends with no audit.
fn at_restorable_quay(seed: u64, test: impl FnOnce(&mut Quay<'_>)) {
    let lab = &mut quay_lab(|_| {}, seed, false);
    let gateway = lab.attach_gateway();
    test(&mut Quay { lab, gateway });
}

fn has_braked_or_ended(quay: &Quay<'_>, since: Span) -> bool {
    quay.braked_after(since).is_some() || !quay.lab.journal(quay.gateway).detached.is_empty()
}

/// Its receipt for a lost command could otherwise pass for that of a new stop. The restart's "go safe" has an old number.
#[test]
fn a_gateway_that_has_had_lost_commands_ends_before_any_new_stop_though_no_receipt_of_its_arrives() {
    for (seed, lost_stops) in (1..=3).flat_map(|seed| (0..=3).map(move |lost| (seed, lost))) {
        at_restorable_quay(seed, |quay| {
            // The backup has a command whose answer was lost.
            let mute = quay.lab.mute([Peer::Client(quay.gateway)]);
            quay.press(STOP);
            quay.lab.run_for(ms(50));
            let backup: Vec<_> = (0..3).map(|number| quay.lab.copy_disk(NodeId(number))).collect();
            quay.lab.heal(mute);
            for _ in 0..lost_stops {
                quay.press(STOP);
                quay.lab.run_for(ms(200));
            }
            (0..).zip(backup).for_each(|(number, copy)| quay.lab.replace_disk(NodeId(number), copy));
            (0..2).for_each(|number| quay.lab.restart(NodeId(number)));
            quay.lab.run_for(Span::secs(2));
            assert!(quay.lab.journal(quay.gateway).detached.is_empty());
            let (mute, restarted) = (quay.lab.mute([Peer::Client(quay.gateway)]), quay.lab.now());
            quay.lab.restart(NodeId(2));
            quay.lab.client = quay.lab.add_client(Grant::everything());
            quay.lab.run_for(Span::secs(3));
            let has_ended = !quay.lab.journal(quay.gateway).detached.is_empty();
            assert_eq!(has_ended, lost_stops > 0, "{lost_stops}");
            assert!(has_braked_or_ended(quay, restarted));
            quay.lab.heal(mute);
            if !has_ended {
                let (stop, _) = quay.press(STOP);
                quay.lab.run_for(ms(20));
                assert!(quay.braked_after(stop.at).is_some());
            }
        });
    }
}

/// In the backup the actor has never commanded this shared endpoint, so no "go safe" ends the gateway before the stop.
#[test]
fn a_lone_replica_s_warning_counts_although_a_restore_has_made_it_use_a_number_again() {
    for lost_stops in 1..=3 {
        let lab = &mut Lab::new(1, |_| {});
        let gateway = lab.attach_gateway();
        let quay = &mut Quay { lab, gateway };
        let backup = Vec::from_iter((0..3).map(|number| quay.lab.copy_disk(NodeId(number))));
        for _ in 0..lost_stops {
            quay.press(STOP);
            quay.lab.run_for(ms(50));
        }
        quay.lab.swap_disks(0..3, &backup);
        let cut = quay.lab.partition([Peer::Client(quay.gateway)]);
        let (stop, _) = quay.press(STOP);
        quay.lab.expect_delivered(&stop);
        quay.lab.run_for(ms(5));
        (0..3).for_each(|number| quay.lab.kill(node(number)));
        quay.lab.restart(NodeId(1));
        assert!(!has_braked_or_ended(quay, stop.at), "{lost_stops}");
        quay.lab.heal(cut);
        quay.lab.run_for(Span::secs(2));
        assert!(has_braked_or_ended(quay, stop.at), "{lost_stops}");
    }
}
