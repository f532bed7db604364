//! Rules beside a backlog of messages or keys.

use std::sync::Arc;

use tidegate_proto::*;
use tidegate_rules::{ActorTypeInfo, Catalogue, KeyType, KindInfo};

use crate::{
    lab::*,
    puppet::note_of,
    slices::{Flooder, held},
    step_work::expect_steps_within,
};

const ORDINARY: [&str; 5] = ["enter", "leave", "retire", "work", "fail"];
/// What the turns of `work` and `fail` declare and take.
const WORK: Span = Span::micros(100);

fn kind(name: &str) -> Kind {
    Kind(name_hash(name))
}

fn takes_time(of: Kind) -> bool {
    of == kind("work") || of == kind("fail")
}

/// Its kinds have names, and its actors no state.
struct Named;

impl Program for Named {
    fn handler(&self, _: ActorType, of: Kind) -> Option<HandlerSpec> {
        let part = if of == kind("stop") { Part::Latch } else { Part::Body };
        Some(HandlerSpec { part, budget: if takes_time(of) { WORK } else { Span::micros(20) } })
    }

    fn field(&self, _: Kind, _: &str, payload: &[u8]) -> Option<String> {
        Some(note_of(payload).to_string())
    }

    fn load(&self, _: ActorId, _: ActorType, _: Part, _: &[u8]) -> Result<Box<dyn Live>, String> {
        Ok(Box::new(Self))
    }
}

impl Live for Named {
    fn run(&mut self, input: Input<'_>, turn: &mut Turn<'_>) -> Result<(), String> {
        let Input::Message { kind: of, .. } = input else { return Ok(()) };
        if of == kind("retire") {
            turn.retire();
        }
        if takes_time(of) {
            turn.clock().spend(WORK);
        }
        if of == kind("fail") { Err("it was told to fail".into()) } else { Ok(()) }
    }

    fn save(&self, _: &mut Vec<u8>) -> Result<(), String> {
        Ok(())
    }
}

pub(crate) fn compiled(rule: &str) -> (Cluster, rules::Rules) {
    let mut cluster = cluster(NODES);
    for actor in cluster.shards.iter_mut().flat_map(|shard| &mut shard.actors) {
        actor.actor_type = ActorType(name_hash("named"));
    }
    let info = |name: &str| KindInfo {
        name: name.into(),
        fields: vec!["key".into()],
        key_type: |_| KeyType::Text,
        encode: |_| Ok(Vec::new()),
        own_kind: |_| None,
        nameless: None,
    };
    let (ordinary, safety) = (ORDINARY.map(String::from).into(), vec!["stop".into()]);
    let catalogue = Catalogue {
        actor_types: vec![ActorTypeInfo { name: "named".into(), ordinary, safety, spawnable: false }],
        kinds: ORDINARY.into_iter().chain(["stop"]).map(info).collect(),
    };
    let file = format!("[[synchronizer]]\nname = 'rule'\nscope = 'named'\n{rule}\n");
    let rules = tidegate_rules::compile(&file, &cluster, &catalogue).unwrap().rules;
    (cluster, rules)
}

pub(crate) fn under(rule: &str, wake_latency: Span) -> Lab {
    let (cluster, rules) = compiled(rule);
    Lab::new(1, |setup| {
        (setup.cluster, setup.rules, setup.program) = (Arc::new(cluster), Arc::new(rules), Arc::new(Named));
        setup.hardware.wake_latency = wake_latency;
    })
}

pub(crate) fn send(lab: &mut Lab, by: &Flooder, to: ActorId, name: &str, terms: Terms) -> Ticket {
    let letter = lab.letter(Address::Actor(to), kind(name), 4);
    by.send(lab, 0, vec![letter], Together::Independent, terms)
}

/// Each step takes a millisecond or two, so a new leader needs over 100 ms for its backlog.
fn expect_raised_to_pass_a_takeover(name: &str, priority: &str) {
    let rule = format!("deadline = {{ message = '{name}', priority = '{priority}' }}");
    under(&rule, ms(1)).run(|lab| {
        let (flooder, button) = (Flooder::new(lab), Flooder::new(lab));
        flooder.fill(lab, carrier(0, 0), 40_000, |_| held(Span::secs(200)));
        lab.kill(node(0));
        let taken_on = |world: &tidegate_sim::World| {
            (1..3).map(|node| world.status(NodeId(node)).unwrap().counters.peak_backlog).max().unwrap()
        };
        send(lab, &button, carrier(0, 2), "enter", control(500));
        assert!(lab.run_until(Span::secs(1), |world| taken_on(world) > 10_000));
        // The second is ahead of it in its stream, and the first on another stream to the same actor.
        send(lab, &button, carrier(0, 1), "enter", terms(Priority::Bulk, 500));
        send(lab, &button, carrier(0, 2), "enter", terms(Priority::Normal, 500));
        let raised = send(lab, &button, carrier(0, 1), name, terms(Priority::Normal, 60));
        lab.run_for(ms(60));
        assert!(taken_on(lab) < 39_000, "the backlog was too short");
        assert_eq!(button.delivered(lab, raised), 1);
        lab.run_for(Span::secs(1));
        assert_eq!(button.count(lab, |it| matches!(it.outcome, Outcome::Missed(_))), 0);
    });
}

#[test]
fn a_stop_that_a_rule_makes_one_does_not_wait_for_an_inherited_backlog() {
    expect_raised_to_pass_a_takeover("stop", "safety");
}

#[test]
fn nor_does_a_message_that_a_rule_raises_to_control() {
    expect_raised_to_pass_a_takeover("leave", "control");
}

#[test]
fn the_keys_of_a_retired_actor_are_found_among_many_in_slices() {
    under("requires = { message = 'leave', after = 'enter', key = 'key' }", Span::micros(20)).run(|lab| {
        let flooder = Flooder::new(lab);
        for at in 0..40_000 {
            send(lab, &flooder, planner(0, u32::from(at % 10 == 0)), "enter", control(5_000));
            if at % 100 == 0 {
                lab.run_for(ms(10));
            }
        }
        lab.run_for(Span::secs(1));
        let keys =
            |lab: &Lab| lab.status(NodeId(0)).unwrap().shards.iter().map(|it| it.rule_keys).sum::<u64>();
        assert_eq!(keys(lab), 40_000);
        send(lab, &flooder, planner(0, 1), "retire", control(100));
        expect_steps_within(lab, Span::secs(1), 30_000);
        assert_eq!(keys(lab), 36_000);
    });
}
