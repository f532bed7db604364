//! When a set is stopped, and what that means for one that joins it.

use tidegate::{Grant, Json, NodeId, Signal, prelude::*, proto::Peer};
use tidegate_sim::Conditions;

use crate::yard::*;

const STOPPED: [&str; 1] = [""];
const FREE: [&str; 0] = [];

fn stopped(yard: &str, rules: &str) -> Port {
    let mut port = Port::new(yard, rules);
    port.broadcast("yard", &Stop::default(), urgent());
    port
}

fn rejected_by(rigs: &[&str]) -> Resume {
    Resume { rejected_by: rigs.iter().map(|&rig| rig.into()).collect(), ..Resume::default() }
}

fn watchdog(send: &str) -> String {
    let otherwise = format!("otherwise = {{ {send}, to = 'yard', deadline = '50ms' }}");
    synchronizer(
        "'rig/0'",
        &format!("demand = [{{ after = 'beat', expect = 'beat', within = '100ms', {otherwise} }}]"),
    )
}

fn trips(port: &mut Port, rig: u32) -> usize {
    port.sim.brakes(&format!("motor/{rig}")).iter().filter(|it| matches!(it, Signal::Trip(_))).count()
}

#[test]
fn an_alarm_resumes_a_set_only_if_it_was_armed_after_the_stop() {
    let rules = trip() + &watchdog("send = 'resume'").replace("100ms", "2s");
    for yard in [YARD, EMPTY_YARD] {
        for is_armed_first in [true, false] {
            let mut port = Port::new(yard, &rules);
            let arm =
                |port: &mut Port| assert!(port.sim.deliver(port.rig(0), &Beat, patient()).is_delivered());
            if is_armed_first {
                arm(&mut port)
            }
            port.broadcast("yard", &Stop::default(), urgent());
            port.sim.run_for(millis(100));
            if !is_armed_first {
                arm(&mut port)
            }
            port.sim.run_for(secs(3));
            assert_eq!(port.enter(1).is_empty(), !is_armed_first, "{yard}");
        }
    }
}

#[test]
fn a_resume_that_any_member_has_not_taken_leaves_the_set_stopped() {
    for rigs in [&["rig/3", "rig/4"][..], &["rig/4"]] {
        let mut port = stopped(YARD, &trip());
        assert_eq!(port.broadcast("yard", &rejected_by(rigs), urgent()), 2 - rigs.len());
        assert_eq!(port.enter(1), STOPPED, "{rigs:?}");
        assert_eq!(port.broadcast("yard", &Resume::default(), urgent()), 3);
        assert_eq!(port.enter(2), FREE, "{rigs:?}");
    }
}

#[test]
fn a_resume_that_a_joiner_has_taken_is_not_undone_by_an_older_answer() {
    let mut seen = std::collections::BTreeSet::new();
    for (wait, others) in (1100..1600).step_by(15).flat_map(|it| [(it, &[][..]), (it, &["rig/4"])]) {
        let mut port = stopped(YARD, &trip());
        port.sim.world().impair_each(|from, to| match (from, to) {
            (Peer::Node(NodeId(3..)), Peer::Node(NodeId(..3))) => {
                Conditions { delay: millis(20).into(), ..Conditions::PERFECT }
            }
            _ => Conditions::PERFECT,
        });
        port.sim.brakes("motor/1");
        port.tell(1, [join("yard")]);
        port.sim.run_for(millis(wait));
        if port.broadcast("yard", &rejected_by(others), urgent()) + others.len() < 3 {
            continue;
        }
        port.sim.run_for(secs(1));
        let was_stopped = !port.sim.brakes("motor/1").is_empty();
        seen.extend(others.is_empty().then_some(was_stopped));
        // One that another member has rejected leaves the set stopped.
        assert!(if others.is_empty() { port.flags(1).is_empty() } else { was_stopped }, "{wait}");
        assert_eq!(port.sim.state(port.rig(1)).joined.len(), 1, "{wait}");
        assert_eq!(port.enter(2).len(), others.len(), "{wait}");
    }
    assert_eq!(seen.len(), 2, "the waits must span the end of the join");
}

#[test]
fn nor_by_a_member_that_the_same_resume_reaches_later() {
    for wait in [600, 1100] {
        let mut port = stopped(YARD, &trip());
        port.tell(1, [join("yard")]);
        port.sim.run_for(millis(wait - 500));
        let (button, yard) = (port.as_client(Grant::everything(), |_| {}), port.sim.set("yard"));
        let cut = port.sim.world().impair_each(move |from, to| match to {
            Peer::Node(NodeId(3..)) if from == button => Conditions::CUT,
            _ => Conditions::PERFECT,
        });
        port.act_as(button, |it| _ = it.broadcast(yard, &Resume::default(), Terms::safety(secs(5))));
        port.sim.run_for(secs(3));
        port.sim.world().heal(cut);
        port.sim.run_for(secs(4));
        assert_eq!([1, 3, 4].map(|rig| port.flags(rig).len()), [0; 3], "{wait}");
        assert_eq!(port.sim.state(port.rig(1)).joined.len(), 1);
    }
}

#[test]
fn nor_by_a_recall_for_an_earlier_stop() {
    for is_resumed in [false, true] {
        let mut port = Port::new(YARD, &trip());
        let (button, yard) = (port.as_client(Grant::everything(), |_| {}), port.sim.set("yard"));
        let cut = port.sim.world().partition([button]);
        port.act_as(button, |it| _ = it.broadcast(yard, &Stop::default(), Terms::safety(secs(9))));
        assert_eq!(port.enter(1), FREE);
        port.sim.world().impair_each(|from, to| match (from, to) {
            (Peer::Node(NodeId(3..)), Peer::Node(NodeId(..3))) => {
                Conditions { delay: millis(400).into(), ..Conditions::PERFECT }
            }
            _ => Conditions::PERFECT,
        });
        port.sim.world().heal(cut);
        assert!((0..300).any(|_| {
            port.sim.run_for(millis(10));
            !port.flags(3).is_empty()
        }));
        port.sim.run_for(millis(300));
        if is_resumed {
            assert_eq!(port.broadcast("yard", &Resume::default(), urgent()), 3);
        }
        port.sim.run_for(secs(2));
        assert_eq!(port.flags(1).is_empty(), is_resumed);
    }
}

/// A reboot sets the clock of the primary owner's host far from that of the joiner's.
#[test]
fn a_recall_stops_a_joiner_whose_last_resume_was_before_the_stop() {
    for (rig, primary_owner) in [(0, 3), (3, 0)] {
        let yard =
            format!("members = ['rig/4', 'rig/5'], may_join = ['rig'], kept_by = ['rig/{primary_owner}']");
        let mut port = Port::new(&yard, &trip());
        port.sim.world().cut_power(NodeId(primary_owner));
        port.start(primary_owner..primary_owner + 1);
        port.enter(rig);
        assert_eq!(port.broadcast("yard", &Resume::default(), urgent()), 3);
        port.tell(rig, [leave("yard")]);
        port.sim.run_for(secs(2));
        let (button, yard) = (port.as_client(Grant::everything(), |_| {}), port.sim.set("yard"));
        let cut = port.sim.world().partition([button]);
        port.act_as(button, |it| _ = it.broadcast(yard, &Stop::default(), Terms::safety(secs(9))));
        assert_eq!(port.enter(rig), FREE);
        port.sim.world().heal(cut);
        port.sim.run_for(secs(3));
        assert_eq!(port.flags(rig), STOPPED, "{rig}");
    }
}

#[test]
fn resumes_that_keep_coming_in_vain_hold_up_no_join_for_good() {
    let mut port = stopped(YARD, &trip());
    port.tell(1, [join("yard")]);
    for _ in 0..100 {
        port.sim.send_broadcast(port.sim.set("yard"), &rejected_by(&["rig/4"]), urgent());
        port.sim.run_for(millis(50));
    }
    assert_eq!(port.sim.state(port.rig(1)).joined.len(), 1);
}

#[test]
fn a_member_that_missed_the_resume_can_be_resumed_alone_or_leave() {
    for leaves in [false, true] {
        let mut port = stopped(YARD, &trip());
        port.broadcast("yard", &rejected_by(&["rig/4"]), urgent());
        match leaves {
            true => port.tell(4, [leave("yard")]),
            false => _ = port.sim.deliver(port.rig(4), &Resume::default(), urgent()),
        }
        assert_eq!(port.enter(1), FREE);
    }
}

#[test]
fn a_rejected_resume_does_not_count_once_the_members_have_left() {
    let mut port = stopped(YARD, &trip());
    // It has no roll yet, so those that are no members turn the resume away.
    let (client, yard) = (port.sim.world().add_client(Grant::everything()), port.sim.set("yard"));
    let resume = rejected_by(&["rig/3", "rig/4"]);
    port.act_as(Peer::Client(client), |it| _ = it.broadcast(yard, &resume, Terms::safety(secs(1))));
    port.sim.run_for(secs(1));
    [3, 4].into_iter().for_each(|rig| port.tell(rig, [leave("yard")]));
    assert_eq!(port.enter(1), STOPPED);
}

#[test]
fn only_a_key_for_the_whole_set_resumes_it() {
    for (targets, flags) in [(&["rig/3", "rig/4"][..], &STOPPED[..]), (&["yard"], &FREE), (&["rig"], &FREE)] {
        let mut port = stopped(YARD, &trip());
        let (targets, yard) = (Some(targets.iter().map(|&it| it.into()).collect()), port.sim.set("yard"));
        let grant = Grant { targets, ..Grant::everything() };
        port.as_client(grant, |it| _ = it.broadcast(yard, &Resume::default(), urgent()));
        assert_eq!(port.enter(1), flags);
        assert_eq!(port.flags(3), FREE);
    }
}

#[test]
fn an_actors_resume_counts_only_if_it_arrives() {
    let yard = "members = ['rig/3'], may_join = ['rig'], kept_by = ['rig/0']";
    let mut port = stopped(yard, &trip());
    let cut = port.sim.world().impair_each(|from, to| match (from, to) {
        (Peer::Node(NodeId(..3)), Peer::Node(NodeId(3..))) => Conditions::CUT,
        _ => Conditions::PERFECT,
    });
    port.tell(0, [Step::Resume("yard".into())]);
    port.sim.run_for(secs(1));
    port.sim.world().heal(cut);
    port.tell(3, [leave("yard")]);
    assert_eq!(port.enter(1), STOPPED);
    port.tell(0, [Step::Resume("yard".into())]);
    assert_eq!(port.enter(2), FREE);
}

#[test]
fn an_empty_set_is_resumed_by_anyone_who_may() {
    for sender in [None, Some(0), Some(3)] {
        let mut port = stopped(EMPTY_YARD, &trip());
        match sender {
            Some(rig) => port.tell(rig, [Step::Resume("yard".into())]),
            None => _ = port.sim.broadcast(port.sim.set("yard"), &Resume::default(), urgent()),
        }
        assert_eq!(port.enter(1), FREE, "{sender:?}");
    }
}

#[test]
fn a_resume_from_the_future_hides_no_later_stop() {
    let mut port = Port::new(EMPTY_YARD, &trip());
    // The time of sending follows the payload, as two numbers of five bytes. Their top bytes move it 16 s ahead.
    port.sim.world().tamper(|from, _, bytes| {
        if let (Peer::Client(_), Some(at)) = (from, bytes.windows(6).position(|it| it == b"future")) {
            (bytes[at + 10], bytes[at + 15]) = (0x7f, 0x7f);
        }
    });
    port.sim.send_broadcast(port.sim.set("yard"), &rejected_by(&["future"]), urgent());
    port.sim.run_for(millis(500));
    port.broadcast("yard", &Stop::default(), urgent());
    assert_eq!(port.enter(1), STOPPED);
}

#[test]
fn a_stop_that_only_tripped_has_stopped_the_set() {
    // Either the replica or the gateway is enough to remember it.
    for replica_forgets in [false, true] {
        let mut port = Port::new("members = ['rig/3'], may_join = ['rig'], kept_by = ['rig/0']", &trip());
        let (yard, motor) = (port.sim.set("yard"), port.sim.directory().endpoint("motor/3").unwrap());
        let button = port.as_client(Grant::everything(), |_| {});
        [3, 4].into_iter().for_each(|it| port.sim.world().kill(node(it)));
        port.act_as(button, |it| _ = it.broadcast(yard, &Stop::default(), urgent()));
        port.sim.run_for(millis(20));
        assert_eq!(trips(&mut port, 3), 1);
        port.sim.world().kill(button);
        match replica_forgets {
            true => port.sim.world().kill(node(5)),
            false => port.sim.session(|it| it.detach(motor)),
        }
        port.tell(1, [join("yard")]);
        port.sim.run_for(secs(3));
        (3..if replica_forgets { 6 } else { 5 }).for_each(|it| port.sim.world().restart(NodeId(it)));
        port.sim.run_for(secs(5));
        assert_eq!(port.flags(1), STOPPED, "{replica_forgets}");
        assert!(replica_forgets || !port.sim.state(port.rig(1)).joined[0].1.is_empty());
    }
}

#[test]
fn a_crashed_gateway_stops_no_set() {
    let mut port = Port::new(YARD, &trip());
    let motor = port.sim.directory().endpoint("motor/3").unwrap();
    port.as_client(Grant::everything(), |it| it.attach(motor));
    assert_eq!(port.enter(1), FREE);
    assert_eq!(port.flags(3), STOPPED);
}

#[test]
fn what_a_rule_raises_to_safety_counts_as_such() {
    let raise =
        |kind| synchronizer("'rig'", &format!("deadline = [{{ message = '{kind}', priority = 'safety' }}]"));
    let rules = trip() + &raise("stop") + &raise("resume");
    for by_actor in [false, true] {
        let mut port = Port::new(YARD, &rules);
        match by_actor {
            true => port.tell(0, [Step::Stop("yard".into())]),
            false => _ = port.broadcast("yard", &Stop::default(), patient()),
        }
        assert_eq!(port.enter(1), STOPPED);
        assert_eq!(trips(&mut port, 3), 1);
        assert_eq!(port.broadcast("yard", &Resume::default(), patient()), 3);
        assert_eq!(port.enter(2), FREE);

        [3, 4].into_iter().for_each(|it| port.sim.world().pause(node(it)));
        port.broadcast("yard", &Stop::default(), Terms::control(millis(500)));
        assert_eq!(trips(&mut port, 3), 1);
    }
}

#[test]
fn a_resume_alarm_counts_with_its_turn() {
    for (with, flags) in [("['rig/3', 'rig/4']", &STOPPED[..]), ("[]", &FREE)] {
        let mut port = stopped(
            YARD,
            &(trip() + &watchdog(&format!("send = 'resume', with = {{ rejected_by = {with} }}"))),
        );
        port.sim.deliver(port.rig(0), &Beat, patient());
        port.sim.run_for(secs(1));
        assert_eq!(port.enter(1), flags);
    }
}

#[test]
fn the_shard_that_adopts_a_stop_alarm_tells_the_primary_owner() {
    let yard = "members = ['rig/1'], may_join = ['rig/3', 'rig/5'], kept_by = ['rig/3']";
    let mut port = Port::new(yard, &(trip() + &watchdog("send = 'stop'")));
    // The alarm's own leader reaches the member, and not the primary owner.
    port.sim.world().impair_each(|from, to| match (from, to) {
        (Peer::Node(NodeId(0)), Peer::Node(NodeId(3..))) => Conditions::CUT,
        _ => Conditions::PERFECT,
    });
    port.sim.deliver(port.rig(0), &Beat, patient());
    port.sim.run_for(millis(300));
    assert_eq!(port.flags(1), STOPPED);
    port.tell(1, [leave("yard")]);
    assert_eq!(port.enter(5), STOPPED);
}

#[test]
fn a_resume_alarm_that_is_raised_late_does_not_end_a_later_stop_of_an_empty_set() {
    let yard = "members = [], may_join = ['rig/3', 'rig/5'], kept_by = ['rig/3']";
    let mut port = Port::new(yard, &(trip() + &watchdog("send = 'resume'")));
    port.sim.deliver(port.rig(0), &Beat, patient());
    (0..3).for_each(|it| port.sim.world().pause(node(it)));
    port.sim.run_for(secs(2));
    port.broadcast("yard", &Stop::default(), urgent());
    (0..3).for_each(|it| port.sim.world().resume(node(it)));
    port.sim.run_for(secs(3));
    assert_eq!(port.enter(5), STOPPED);
}

#[test]
fn a_key_that_names_those_who_may_join_stops_and_resumes_an_empty_set() {
    let key = |target: &str| Grant { targets: Some(vec![target.into()]), ..Grant::everything() };
    for (target, is_resumed) in [("rig", true), ("rig/1", false)] {
        let mut port = Port::new(EMPTY_YARD, &trip());
        let yard = port.sim.set("yard");
        let button = port.as_client(key(target), |_| {});
        port.tell(3, [Step::Retire]);
        port.tell(0, [Step::Retire]);
        port.sim.run_for(secs(2));
        port.act_as(button, |it| _ = it.broadcast(yard, &Stop::default(), urgent()));
        port.sim.run_for(secs(1));
        assert_eq!(port.enter(1), STOPPED, "{target}");
        port.tell(1, [leave("yard")]);
        port.sim.run_for(secs(2));
        port.act_as(button, |it| _ = it.broadcast(yard, &Resume::default(), urgent()));
        port.sim.run_for(secs(1));
        assert_eq!(port.enter(2).is_empty(), is_resumed, "{target}");
    }
}

#[test]
fn a_stop_to_an_empty_set_is_refused_if_no_member_could_take_it_at_its_priority() {
    let mut port = Port::new(EMPTY_YARD, &trip());
    let yard = port.sim.set("yard");
    let reports = port.sim.broadcast(yard, &Stop::default(), Terms::normal(millis(200)));
    assert_eq!(
        Vec::from_iter(reports.into_iter().map(|it| it.outcome)),
        [Outcome::Refused(Reason::NoHandler)]
    );
    assert!(port.sim.broadcast(yard, &Stop::default(), urgent()).is_empty());
}

#[test]
fn a_member_that_joins_again_gets_the_stop_that_it_has_missed() {
    let mut port =
        Port::new("members = ['rig/0', 'rig/3'], may_join = ['rig'], kept_by = ['rig/3']", &trip());
    assert_eq!(port.enter(0), FREE);
    // With a gateway it would miss nothing, since a fallback node would trip that.
    let motor = port.directory.endpoint("motor/0").unwrap();
    port.sim.session(|it| it.detach(motor));
    port.sim.run_for(secs(1));
    (0..3).for_each(|it| port.sim.world().kill(node(it)));
    assert_eq!(port.broadcast("yard", &Stop::default(), urgent()), 1);
    port.sim.run_for(secs(12));
    port.start(0..3);
    assert_eq!(port.flags(0), STOPPED, "the set has passed it on");
    assert!(port.sim.deliver(port.rig(0), &Resume::default(), urgent()).is_delivered());
    assert_eq!(port.flags(0), FREE);
    assert_eq!(port.enter(0), STOPPED);
}

/// A trip with a default for this zone.
fn own(zone: &str) -> String {
    let trip =
        format!("trips = [{{ message = 'stop', default = {{ zone = '{zone}' }}, resume = 'resume' }}]");
    synchronizer(&format!("'{zone}'"), &trip)
}

/// Rig 1 is in the quay and in the yard, and each has its own default.
fn in_two_zones(more_rules: &str) -> Port {
    let mut port = Port::new(YARD, &(own("quay") + &own("yard") + more_rules));
    port.enter(1);
    for zone in ["quay", "yard"] {
        port.broadcast(zone, &resume_of(zone), urgent());
    }
    port
}

fn resume_of(zone: &str) -> Resume {
    Resume { zone: zone.into(), ..Resume::default() }
}

#[test]
fn one_zones_resume_ends_no_stop_of_a_zone_that_has_its_own_flag() {
    let mut port = in_two_zones("");
    port.broadcast("yard", &Stop { zone: "yard".into() }, urgent());
    port.broadcast("quay", &resume_of("quay"), urgent());
    assert!(port.is_shown_stopped(1));
    port.broadcast("yard", &resume_of("yard"), urgent());
    assert!(!port.is_shown_stopped(1));
}

fn by_zone() -> String {
    synchronizer(
        "'rig'",
        "interlock = [{ message = 'load', after = 'stop', until = 'resume', paired_by = 'zone' }]",
    )
}

#[test]
fn one_zones_default_stop_is_not_taken_for_anothers() {
    let mut port = in_two_zones(&by_zone());
    port.broadcast("yard", &Stop { zone: "yard".into() }, urgent());
    let motor = port.directory.endpoint("motor/1").unwrap();
    port.as_client(Grant::everything(), |it| it.attach(motor));
    port.sim.run_for(secs(2));
    assert_eq!(port.flags(1), ["quay", "yard"]);
    for zone in ["quay", "yard"] {
        port.broadcast(zone, &resume_of(zone), urgent());
    }
    assert!(!port.is_shown_stopped(1));
}

#[test]
fn a_stop_at_which_the_handler_fails_stands_under_its_own_fields() {
    let mut port = in_two_zones(&by_zone());
    port.broadcast("yard", &Stop { zone: "bad".into() }, urgent());
    port.sim.run_for(secs(1));
    assert!(port.sim.deliver(port.rig(1), &resume_of("yard"), urgent()).is_delivered());
    assert!(port.flags(1).is_empty() && port.is_shown_stopped(1));
    assert!(port.sim.deliver(port.rig(1), &resume_of("bad"), urgent()).is_delivered());
    assert!(!port.is_shown_stopped(1));
}

#[test]
fn a_late_stop_has_its_turn_beside_another_zones_stop_or_resume() {
    for is_broadcast in [false, true] {
        let mut port = in_two_zones("");
        let [late, prompt] =
            [(); 2].map(|()| port.sim.world().add_client_with_key("watchdog", Grant::everything()));
        port.sim.run_for(secs(2));
        let (cut, rig, yard) =
            (port.sim.world().partition([Peer::Client(late)]), port.rig(1), port.sim.set("yard"));
        let [of_yard, of_quay] = ["yard", "quay"].map(|zone| Stop { zone: zone.into() });
        port.act_as(Peer::Client(late), |it| match is_broadcast {
            true => _ = it.broadcast(yard, &of_yard, urgent()),
            false => _ = it.send(rig, &of_yard, urgent()),
        });
        port.sim.run_for(millis(100));
        match is_broadcast {
            true => _ = port.broadcast("quay", &resume_of("quay"), urgent()),
            false => port.act_as(Peer::Client(prompt), |it| _ = it.send(rig, &of_quay, urgent())),
        }
        port.sim.run_for(secs(11));
        port.sim.world().heal(cut);
        port.sim.run_for(secs(4));
        assert!(port.flags(1).contains(&"yard".into()), "{is_broadcast}");
    }
}

/// Rig 2 is in the fixed sets `yard` and `berth`, and each has its own default.
fn in_two_fixed_zones() -> Port {
    Port::new("members = ['rig/2'] }, { name = 'berth', members = ['rig/2']", &(own("yard") + &own("berth")))
}

#[test]
fn a_fixed_sets_resume_ends_no_stop_of_a_zone_that_has_its_own_flag() {
    let mut port = in_two_fixed_zones();
    assert_eq!(port.broadcast("yard", &Stop { zone: "yard".into() }, urgent()), 1);
    assert_eq!(port.broadcast("berth", &resume_of("berth"), urgent()), 1);
    assert!(port.is_shown_stopped(2));
    port.broadcast("yard", &resume_of("yard"), urgent());
    assert!(!port.is_shown_stopped(2));
}

#[test]
fn a_fixed_sets_resume_voids_only_its_own_late_stop() {
    for resumed in ["berth", "yard"] {
        let mut port = in_two_fixed_zones();
        let (late, yard) = (port.as_client(Grant::everything(), |_| {}), port.sim.set("yard"));
        port.sim.run_for(secs(2));
        let cut = port.sim.world().partition([late]);
        port.act_as(late, |it| _ = it.broadcast(yard, &Stop { zone: "yard".into() }, urgent()));
        port.sim.run_for(secs(1));
        assert_eq!(port.broadcast(resumed, &resume_of(resumed), urgent()), 1);
        port.sim.run_for(secs(11));
        port.sim.world().heal(cut);
        port.sim.run_for(secs(4));
        assert_eq!(port.flags(2).contains(&"yard".into()), resumed == "berth", "{resumed}");
    }
}

#[test]
fn a_crashed_gateway_costs_the_stop_of_each_zone_that_its_actor_is_in() {
    let mut port = Port::new(YARD, &(own("quay") + &own("chargers") + &own("yard")));
    let motor = port.directory.endpoint("motor/0").unwrap();
    port.as_client(Grant::everything(), |it| it.attach(motor));
    port.sim.run_for(secs(2));
    assert_eq!(port.flags(0), ["chargers", "quay"]);
    port.tell(2, [join("quay")]);
    port.sim.run_for(secs(3));
    assert_eq!(port.flags(2), FREE, "it stops no set");
}

#[test]
fn so_does_a_zone_that_it_is_still_joining() {
    let mut port = Port::new(YARD, &(own("quay") + &own("yard")));
    let motor = port.directory.endpoint("motor/1").unwrap();
    port.tell(1, [join("yard")]);
    port.as_client(Grant::everything(), |it| it.attach(motor));
    port.sim.run_for(secs(2));
    assert_eq!(port.flags(1), ["quay", "yard"]);
}

#[test]
fn a_joiner_is_stopped_for_the_zone_that_it_joins() {
    for rules in [own("yard") + &own("quay"), own("quay") + &own("yard"), own("quay"), trip()] {
        let mut port = Port::new(YARD, &rules);
        port.broadcast("yard", &Stop { zone: "yard".into() }, urgent());
        assert_eq!(port.enter(1), ["yard"], "{rules}");
    }

    let mut port = Port::new(YARD, &(own("yard") + &own("quay")));
    port.broadcast("yard", &Stop { zone: "bad".into() }, urgent());
    port.sim.run_for(secs(1));
    assert_eq!(port.flags(3), ["yard"], "that is its gateway's default stop");
}

#[test]
fn a_joiner_gets_the_declared_default_if_it_cannot_take_the_sets_own_stop() {
    let mut port = Port::new(YARD, &trip());
    port.broadcast("yard", &Stop { zone: "bad".into() }, urgent());
    assert_eq!(port.enter(1), STOPPED);
}

#[test]
fn each_resume_ends_the_stop_for_its_own_actors() {
    let rules = synchronizer("'rig/1', 'rig/3'", "trips = [{ message = 'stop', resume = 'resume' }]")
        + &synchronizer("'rig/0', 'rig/2'", "trips = [{ message = 'stop', resume = 'proceed' }]");
    let mut port = stopped(YARD, &rules);
    port.broadcast("yard", &Resume::default(), urgent());
    assert_eq!([port.enter(1), port.enter(2)], [&FREE[..], &STOPPED]);
    port.broadcast("yard", &Proceed, urgent());
    assert_eq!(port.enter(0), FREE);
}

#[test]
fn a_sets_stop_outlasts_an_edit() {
    let pair = |stop: &str, resume: &str| {
        let default = if stop == "brake" { ", default = { on = true }" } else { "" };
        synchronizer("'rig'", &format!("trips = [{{ message = '{stop}', resume = '{resume}'{default} }}]"))
    };
    let edits = [
        (("members = ['rig/3', 'rig/4']", trip()), (YARD, trip())),
        ((YARD, String::new()), (YARD, trip())),
        ((EMPTY_YARD, trip()), (EMPTY_YARD, pair("brake", "resume"))),
        ((EMPTY_YARD, trip()), (EMPTY_YARD, pair("stop", "proceed"))),
        ((EMPTY_YARD, trip()), (EMPTY_YARD, pair("brake", "release"))),
    ];
    for ((yard, rules), next) in edits {
        // Only then was note taken of the stop that is a trip now.
        let is_known = next.1 == pair("stop", "proceed");
        for is_resumed in [false, true] {
            let mut port = stopped(yard, &rules);
            if is_resumed {
                port.broadcast("yard", &Resume::default(), urgent());
            }
            port.edit(next.0, &next.1);
            assert_eq!(port.enter(1).is_empty(), is_resumed && is_known, "{yard} {rules} {next:?}");
            port.broadcast("yard", &Resume::default(), urgent());
            port.broadcast("yard", &Proceed, urgent());
            port.broadcast("yard", &Switch { on: false }, urgent());
            assert_eq!(port.enter(2), FREE, "{yard} {rules} {next:?}");
        }
    }
}

#[test]
fn a_trip_goes_by_a_messages_true_kind() {
    let rules =
        synchronizer("'rig'", "trips = [{ message = 'brake', default = { on = true }, resume = 'release' }]");
    for (kind, on) in [("release", true), ("brake", false)] {
        let mut port = Port::new(YARD, &rules);
        let json = Json { kind, text: &format!("{{\"on\": {on}}}") };
        port.sim.send_json(port.rig(1).into(), json, urgent());
        port.sim.run_for(secs(1));
        assert_eq!((trips(&mut port, 1), port.flags(1).len()), (usize::from(on), usize::from(on)));
    }
}

/// Node 2 has not heard that `rig/0` has crossed into the yard.
fn with_lagging_replica() -> Port {
    let mut port = Port::new(YARD, &trip());
    port.sim.world().impair_each(|from, to| match (from, to) {
        (Peer::Node(NodeId(2)), Peer::Node(_)) | (Peer::Node(_), Peer::Node(NodeId(2))) => Conditions::CUT,
        _ => Conditions::PERFECT,
    });
    port.tell(0, [join("yard"), leave("chargers")]);
    port.sim.run_for(secs(4));
    port
}

#[test]
fn with_no_roll_either_it_trips_all_who_may_have_joined_unless_a_leader_answers() {
    for is_alone in [false, true] {
        let mut port = with_lagging_replica();
        [0, 1].into_iter().filter(|_| is_alone).for_each(|it| port.sim.world().kill(node(it)));
        // The owner is there.
        (3..6).for_each(|it| port.sim.world().kill(node(it)));
        let targets = Some(vec!["yard".into()]);
        let (grant, yard) = (Grant { targets, ..Grant::everything() }, port.sim.set("yard"));
        port.as_client(grant, |it| _ = it.broadcast(yard, &Stop::default(), urgent()));
        port.sim.run_for(millis(20));
        assert_eq!(trips(&mut port, 0), 1);
        port.sim.run_for(secs(1));
        assert_eq!(trips(&mut port, 1), usize::from(is_alone));
    }
}

#[test]
fn a_replica_that_missed_a_crossing_goes_by_the_senders_roll() {
    let mut port = with_lagging_replica();
    port.broadcast("chargers", &Stop::default(), urgent());
    assert_eq!((trips(&mut port, 0), port.flags(0)), (0, vec![]));

    [0, 1].into_iter().for_each(|it| port.sim.world().kill(node(it)));
    let (grant, yard) =
        (Grant { targets: Some(vec!["yard".into()]), ..Grant::everything() }, port.sim.set("yard"));
    port.as_client(grant, |it| _ = it.broadcast(yard, &Stop::default(), urgent()));
    port.sim.run_for(millis(50));
    assert_eq!((trips(&mut port, 0), trips(&mut port, 1)), (1, 0));
}

#[test]
fn a_joiners_default_stop_is_on_record() {
    let mut port = stopped(YARD, &trip());
    port.enter(1);
    assert!(port.is_shown_stopped(1));
}

#[test]
fn a_new_resume_ends_a_stop_on_record_from_before_it() {
    let mut port = stopped(YARD, "");
    port.edit(YARD, &synchronizer("'rig'", "trips = [{ message = 'stop', resume = 'proceed' }]"));
    assert!(port.is_shown_stopped(3));
    port.broadcast("yard", &Proceed, urgent());
    assert!(!port.is_shown_stopped(3));
}
