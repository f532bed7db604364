//! Peers that know less than the cluster file says, or speak other versions.

use tidegate_base::{Grant, NodeId, Span, WIRE_VERSION};
use tidegate_link::*;

use crate::net::*;

fn sessions(net: &Net, end: usize) -> Vec<&NewSession> {
    net.seen[end]
        .iter()
        .filter_map(|seen| if let Seen::Session(it) = seen { Some(it) } else { None })
        .collect()
}

#[test]
fn a_later_release_is_served_in_the_newest_version_that_both_speak() {
    const NOW: u16 = WIRE_VERSION;
    for (ours, theirs, agreed) in [
        (NOW..=NOW + 1, NOW..=NOW, Some(NOW)),
        (NOW..=NOW, NOW..=NOW + 1, Some(NOW)),
        (NOW..=NOW + 2, NOW + 1..=NOW + 3, Some(NOW + 2)),
        (NOW + 1..=NOW + 2, NOW..=NOW, None),
        (NOW..=NOW, NOW + 1..=NOW + 2, None),
    ] {
        for end in [A, CLIENT] {
            let mut net = Net::new();
            net.links[end].speak(ours.clone());
            net.links[B].speak(theirs.clone());
            net.connect(end, B);
            net.settle();
            let versions = [end, B].map(|end| sessions(&net, end).first().map(|session| session.version));
            assert_eq!(
                (versions, net.links[end].refusal()),
                ([agreed; 2], agreed.is_none().then_some(Refusal::Version))
            );
        }
    }
}

#[test]
fn a_client_that_knows_no_layout_gets_a_session_with_no_rights_and_a_node_gets_none() {
    let mut net = Net::new();
    let unknown = Network { nodes: vec![address(B); 2], cluster: Digest::UNKNOWN, ..network() };
    net.links[CLIENT] =
        Link::client(unknown.clone(), net.keys.issue("gate", Grant::everything()).unwrap()).unwrap();
    // It takes the node for number 0.
    net.connect(CLIENT, A);
    net.settle();
    let Grant { targets, endpoints, operator, reads, .. } = &sessions(&net, B)[0].grant;
    assert_eq!((targets, endpoints, *operator || *reads), (&Some(Vec::new()), &Some(Vec::new()), false));

    net.links[A] = node(A, unknown, &net.keys);
    assert!(!net.opens(A, B));
    assert_eq!(net.links[A].refusal(), Some(Refusal::Cluster));
}

#[test]
fn a_named_node_is_looked_for_only_while_it_is_lost_and_is_then_reached() {
    let (mut net, b) = (Net::new(), NodeId(B as u32));
    let nowhere = vec![address(A), ([0, 0, 0, 0], address(B).port()).into()];
    net.links[A] =
        node(A, Network { nodes: nowhere, host_names: [(b, "b:20".into())].into(), ..network() }, &net.keys);
    assert!(!net.opens(A, B) && !net.opens(B, A));
    assert!(net.history.iter().all(|datagram| !datagram.to.ip().is_unspecified()));
    assert_eq!(net.links[A].take_lost_nodes(net.now), [b]);
    net.links[A].move_node(b, address(B));
    assert!(net.opens(A, B));
    net.links[A].take_lost_nodes(net.now);
    net.pass(Span::secs(60));
    assert_eq!(net.links[A].take_lost_nodes(net.now), []);
}

#[test]
fn a_node_that_calls_from_elsewhere_and_hears_no_answer_is_reported() {
    for from in [lane_address(address(A), tidegate_base::Lane::Prompt), ([127, 0, 0, 1], 4000).into()] {
        let (mut net, mut found) = (Net::new(), Vec::new());
        for _ in 0..5 {
            net.connect(A, B);
            net.hold().into_iter().for_each(|hello| net.deliver(Datagram { from, ..hello }));
            net.hold();
            found.push(net.links[B].poll_misrouted().map(|it| it.from));
            net.pass(tidegate_base::Span::secs(1));
        }
        assert_eq!(found, [None, None, None, None, (from.port() == 4000).then_some(from)]);
    }
}

/// Its host forwards the published ports to an old inner address, and only the answers to its own packets to the new.
#[test]
#[should_panic(expected = "known-23")]
fn a_node_whose_published_ports_lead_nowhere_gets_a_session() {
    let (mut net, translated) = (Net::new(), ([127, 0, 0, 1], 4000).into());
    for _ in 0..10 {
        net.connect(A, B);
        while let Some(datagram) = net.in_flight.pop_front() {
            if datagram.to == translated {
                net.deliver(Datagram { to: address(A), ..datagram });
            } else if datagram.to.port() >= address(B).port() {
                net.deliver(Datagram { from: translated, ..datagram });
            }
        }
        net.pass(tidegate_base::Span::secs(1));
    }
    assert!(!net.sessions(B).is_empty(), "known-23");
}
