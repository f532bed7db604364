//! A key does only what the rules in force allow, nothing once it is revoked, and shuts out no other key.

use std::sync::Arc;

use tidegate_proto::{rules::Rules, *};
use tidegate_sim::{Conditions, Ends, Rng, files_of};

use crate::{
    brakes::MACHINE,
    lab::*,
    layouts::{await_that, await_version, seeds},
    puppet::*,
    slices::Flooder,
};

/// Clients of so many keys send, and hear nothing, so the shard must keep all their outcomes.
fn crowd(lab: &mut Lab, to: ActorId, priority: Priority, keys: usize, clients: usize, each: usize) {
    let letter = lab.letter(Address::Actor(to), TINY, 4);
    let grant = Grant { operator: false, ..Grant::everything() };
    let crowd = Vec::from_iter(
        (0..clients)
            .map(|at| Flooder(lab.add_client_with_key(&format!("crowd-{}", at % keys), grant.clone()))),
    );
    lab.run_for(ms(300));
    let deaf = Ends::only(crowd.iter().map(|it| Peer::Client(it.0)));
    lab.impair(deaf.rest(), deaf, true, Conditions::CUT);
    for client in &crowd {
        client.send(lab, 0, vec![letter.clone(); each], Together::Independent, terms(priority, 9_000));
        lab.run_for(ms(5));
    }
}

#[test]
fn clients_that_acknowledge_no_outcome_leave_room_for_another_key() {
    let mut lab = Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.shard_memory = 1 << 20);
    let (letter, other) = (lab.letter(Address::Actor(planner(0, 0)), TINY, 4), Flooder::new(&mut lab));
    crowd(&mut lab, planner(0, 0), Priority::Control, 1, 100, 500);
    for priority in [Priority::Control, Priority::Normal, Priority::Bulk] {
        let ticket =
            other.send(&mut lab, 0, vec![letter.clone(); 10], Together::Independent, terms(priority, 200));
        lab.run_for(ms(300));
        assert_eq!(other.delivered(&lab, ticket), 10, "{priority:?}");
    }
}

#[test]
fn nor_do_those_of_many_keys_shut_out_a_stop_or_anything_else() {
    let lab = &mut Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.shard_memory = 128 << 10);
    let other = Flooder::new(lab);
    crowd(lab, MACHINE, Priority::Safety, 40, 40, 400);
    for kind in [STOP, RESUME, kind_with_budget(Span::micros(20))] {
        assert!(has_turn(lab, &other, kind), "{kind:?}");
    }
}

#[test]
fn nor_do_their_stops_depose_a_leader_that_has_no_room_for_them() {
    for (keys, clients) in [(1, 16), (4, 24), (30, 30)] {
        let lab =
            &mut Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.shard_memory = 128 << 10);
        let takeovers =
            |lab: &Lab| lab.nodes().map(|node| lab.status(node).unwrap().counters.takeovers).sum::<u64>();
        crowd(lab, MACHINE, Priority::Safety, keys, clients, 400);
        let before = takeovers(lab);
        lab.run_for(Span::secs(3));
        assert_eq!(takeovers(lab), before, "{keys} keys");
    }
}

fn rules(declare_resume: bool) -> Rules {
    let trip = TripSpec {
        actor: MACHINE,
        endpoint: GATEWAY,
        stop: STOP,
        default: [0; 4][..].into(),
        has_default: false,
        resume: RESUME,
        sets: Vec::new(),
        fixed_sets: Vec::new(),
    };
    Rules::default().with_trips(declare_resume.then_some(trip).into_iter().collect())
}

fn has_turn(lab: &mut Lab, client: &Flooder, kind: Kind) -> bool {
    let letter = lab.letter(Address::Actor(MACHINE), kind, 4);
    let priority = if [STOP, RESUME].contains(&kind) { Priority::Safety } else { Priority::Control };
    client.send(lab, 0, vec![letter.clone()], Together::Independent, terms(priority, 1_000));
    for _ in 0..110 {
        if lab.turn_of(&letter).is_some() {
            return true;
        }
        lab.run_for(ms(10));
    }
    false
}

/// Edits of the rules, revocations at one node, power cuts, cut links and a crowd come in any order.
fn storm(seed: u64) {
    let (mut rng, mut is_declared) = (Rng::with_seed(seed), false);
    let lab = &mut Lab::new(seed, |setup| {
        let cluster = Arc::make_mut(&mut setup.cluster);
        cluster.settings.shard_memory = 128 << 10;
        (cluster.endpoints[0].shards, cluster.endpoints[0].actor) = (vec![MACHINE.shard], Some(MACHINE));
    });
    let files = files_of(lab.cluster());
    for number in 0..NODES {
        lab.kill(node(number));
        lab.give_files(NodeId(number), files.clone());
        lab.restart(NodeId(number));
    }
    await_version(lab, 0..NODES, 1);
    // Such a key names no resume of the puppets', so only the rules can bar it from theirs.
    let grant = Grant { kinds: Kinds::AllBut(vec!["resume".into()]), operator: false, ..Grant::everything() };
    let names = ["first", "second", "third"];
    let buttons = names.map(|name| Flooder(lab.add_client_with_key(name, grant.clone())));
    let (operator, mut revoked, crowd_at) = (Flooder::new(lab), [false; 3], rng.u32(3..8));
    for step in 0..6 {
        let (at, some_node) = (rng.usize(..3), NodeId(rng.u32(..NODES)));
        match rng.u32(..3) {
            0 => {
                is_declared = !is_declared;
                lab.set_rules(rules(is_declared));
                (0..NODES).for_each(|number| lab.renew_rules(NodeId(number)));
            }
            1 => {
                revoked[at] = true;
                lab.with_registrar(some_node, |it, now| it.revoke(now, &[names[at].into()].into()));
            }
            _ => {
                let victims = (0..NODES).map(NodeId).filter(|&it| it == some_node || step % 2 == 0);
                victims.clone().for_each(|node| lab.cut_power(node));
                victims.for_each(|node| lab.restart(node));
            }
        }
        await_that(lab, |world| !world.leaders(MACHINE.shard).is_empty());
        lab.run_for(ms(1_500));
        if step == crowd_at {
            crowd(lab, MACHINE, [Priority::Safety, Priority::Control][rng.usize(..2)], 1, 16, 400);
        }
        let ends = [Peer::Client(buttons[at].0), Peer::Node(lab.leaders(MACHINE.shard)[0])];
        let cut = rng
            .bool()
            .then(|| lab.impair(Ends::only([ends[0]]), Ends::only([ends[1]]), false, Conditions::CUT));
        assert_eq!(has_turn(lab, &buttons[at], STOP), !revoked[at], "a button's stop at step {step}");
        let may_resume = !revoked[at] && !is_declared;
        assert_eq!(has_turn(lab, &buttons[at], RESUME), may_resume, "a button's resume at step {step}");
        for kind in [RESUME, kind_with_budget(Span::micros(20))] {
            assert!(has_turn(lab, &operator, kind), "the operator is shut out at step {step}");
        }
        cut.into_iter().for_each(|cut| lab.heal(cut));
    }
}

#[test]
fn a_key_does_only_what_is_allowed_now_and_shuts_out_no_other() {
    seeds(6).for_each(storm);
}
