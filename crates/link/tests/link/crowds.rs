//! Keys that open more sessions, or begin more envelopes, than a node can hold.

use tidegate_base::{ENVELOPE_BYTES_MAX, Grant, Lane, Priority, Span};
use tidegate_link::{SESSIONS_ASSURED, SESSIONS_MAX};

use crate::net::*;

fn grant(priority: Priority) -> Grant {
    Grant { priority, endpoints: Some(Vec::new()), operator: false, ..Grant::everything() }
}

/// Whether a new run of a program with this key gets a session. It tries twice, since session ids can collide.
fn connects(net: &mut Net, name: &str, grant: &Grant) -> bool {
    (0..2).any(|_| {
        net.links[CLIENT] = client(&net.keys, name, grant.clone());
        net.connect(CLIENT, B);
        net.settle();
        net.history.clear();
        !std::mem::take(&mut net.seen)[B].is_empty()
    })
}

/// Opens sessions until the node refuses, and gives their number.
fn fill(net: &mut Net, name: &str, grant: &Grant) -> usize {
    (0..2 * SESSIONS_MAX).take_while(|_| connects(net, name, grant)).count()
}

#[test]
fn no_key_shuts_out_another() {
    let mut net = Net::new();
    assert_eq!(fill(&mut net, "greedy", &Grant::everything()), SESSIONS_MAX);
    assert!(connects(&mut net, "button", &grant(Priority::Safety)));
    assert!(connects(&mut net, "planner", &grant(Priority::Bulk)));
}

#[test]
fn a_key_whose_envelopes_stay_incomplete_costs_no_other_sender_one() {
    let (mut net, large) = (Net::joined(A, B), vec![1; ENVELOPE_BYTES_MAX]);
    assert!(connects(&mut net, "button", &grant(Priority::Safety)));
    let all_but_first_piece = |net: &mut Net, from| {
        net.send(from, B, Lane::Safety, &large);
        net.deliver_next();
        net.hold()
    };
    let rests = [A, CLIENT].map(|from| all_but_first_piece(&mut net, from));
    for _ in 0..(20 << 20) / ENVELOPE_BYTES_MAX {
        assert!(connects(&mut net, "lossy", &grant(Priority::Bulk)));
        all_but_first_piece(&mut net, CLIENT);
    }
    assert!(net.links[B].counters().incomplete_envelopes > 0);
    rests.into_iter().flatten().for_each(|piece| net.deliver(piece));
    assert_eq!(net.envelopes(B).len(), 2);
}

#[test]
fn no_number_of_ordinary_keys_shuts_out_buttons_gateways_or_operators() {
    let (mut net, normal) = (Net::new(), grant(Priority::Normal));
    assert!((0..100).any(|key| fill(&mut net, &format!("greedy-{key}"), &normal) <= SESSIONS_ASSURED));
    for (name, grant) in [
        ("button", grant(Priority::Safety)),
        ("gateway", Grant { endpoint_names: vec!["hoist/0".into()], ..normal.clone() }),
        ("operator", Grant { operator: true, ..normal }),
    ] {
        assert!((0..=SESSIONS_ASSURED).all(|_| connects(&mut net, name, &grant)), "{name}");
    }
}

#[test]
fn nor_does_any_number_of_safety_keys_shut_out_any_key() {
    let (mut net, safety) = (Net::new(), grant(Priority::Safety));
    (0..20).for_each(|key| _ = fill(&mut net, &format!("greedy-{key}"), &safety));
    for (name, grant) in
        [("button", safety), ("operator", Grant::everything()), ("planner", grant(Priority::Bulk))]
    {
        assert_eq!(fill(&mut net, name, &grant), SESSIONS_ASSURED, "{name}");
    }
}

#[test]
fn a_program_that_connects_for_each_message_does_not_shut_out_its_own_key() {
    let mut net = Net::joined(CLIENT, B);
    let quiet = net.links[CLIENT].id();
    for _ in 0..2 * SESSIONS_MAX {
        assert!(connects(&mut net, "operator", &Grant::everything()));
        net.pass(Span::millis(1));
        assert!(!net.links[B].expire(net.now).contains(&quiet));
    }
}

#[test]
fn a_gateway_is_recalled_before_clients_that_have_gone_or_stop_nothing() {
    let mut net = Net::new();
    (0..100).for_each(|_| assert!(connects(&mut net, "operator", &Grant::everything())));
    net.pass(Span::secs(5));
    (0..100).for_each(|_| assert!(connects(&mut net, "planner", &grant(Priority::Normal))));
    let others = Vec::from_iter(net.links[B].client_sessions(net.now));
    assert!(connects(
        &mut net,
        "gateway",
        &Grant { endpoint_names: vec!["hoist/0".into()], ..grant(Priority::Normal) }
    ));
    assert!(net.links[B].client_sessions(net.now).skip(1).eq(others));
}
