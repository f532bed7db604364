//! Who gets a session, and who loses one.

use tidegate_base::{Grant, Peer, Priority, Span};
use tidegate_link::*;

use crate::net::*;

fn bulk_only() -> Grant {
    Grant {
        priority: Priority::Bulk,
        targets: Some(vec!["yard".into()]),
        operator: false,
        ..Grant::everything()
    }
}

fn refusal_of(net: &mut Net, end: usize) -> Option<Refusal> {
    assert!(!net.opens(end, B));
    net.links[end].refusal()
}

#[test]
fn a_node_that_disagrees_is_told_why() {
    let other = Digest::of("other");
    let swapped = vec![address(B), address(B), address(A)];
    for (id, network, why) in [
        (A, Network { cluster: other, ..network() }, Refusal::Cluster),
        (2, Network { nodes: swapped, ..network() }, Refusal::WrongNode),
    ] {
        let mut net = Net::new();
        net.links[A] = node(id, network, &net.keys);
        assert_eq!(refusal_of(&mut net, A), Some(why));
    }
}

#[test]
fn another_wire_version_is_told_so() {
    let mut net = Net::new();
    net.connect(A, B);
    net.in_flight[0].bytes[6] += 1;
    net.settle();
    assert_eq!(
        (net.links[A].refusal(), net.links[B].counters().refused_handshakes),
        (Some(Refusal::Version), 1)
    );
}

#[test]
fn another_clusters_keys_open_nothing() {
    let (mut net, foreign) = (Net::new(), NodeKeys::generate());
    net.links[A] = node(A, network(), &foreign);
    net.links[CLIENT] = client(&foreign, "gate", bulk_only());
    assert_eq!([A, CLIENT].map(|end| refusal_of(&mut net, end)), [Some(Refusal::Key); 2]);
}

#[test]
fn a_node_learns_a_clients_id_and_grant_and_asks_no_rules_of_it() {
    let mut net = Net::new();
    let key = net.keys.issue("planner", bulk_only()).unwrap();
    let start = || Link::client(network(), key.clone()).unwrap();
    net.links[CLIENT] = start();
    net.connect(CLIENT, B);
    net.settle();
    let session = net.sessions(B)[0];
    assert_eq!((session.peer, &session.grant), (net.links[CLIENT].id(), &bulk_only()));
    assert!(matches!(session.peer, Peer::Client(_)) && session.peer != start().id());
}

#[test]
fn a_client_that_edits_its_key_file_is_refused() {
    let mut net = Net::new();
    let text = toml::to_string(&net.keys.issue("planner", bulk_only()).unwrap()).unwrap();
    for (old, new) in [("planner", "crane"), ("bulk", "safety"), ("false", "true"), ("yard", "quay")] {
        net.links[CLIENT] =
            Link::client(network(), toml::from_str(&text.replace(old, new)).unwrap()).unwrap();
        assert_eq!(refusal_of(&mut net, CLIENT), Some(Refusal::Key));
    }
    let key = &text.parse::<toml::Table>().unwrap()["key"];
    net.links[A] = node(A, network(), &toml::from_str(&format!("secrets = [{key}]\nrevoked = []")).unwrap());
    assert_eq!(refusal_of(&mut net, A), Some(Refusal::Key));
}

#[test]
fn revoking_a_key_ends_its_session_and_no_other() {
    let mut net = Net::joined(CLIENT, B);
    assert!(net.opens(A, B));
    net.keys.revoked.insert("gate".into());
    assert_eq!(net.links[B].set_keys(net.keys.clone()).unwrap(), [net.links[CLIENT].id()]);
    assert!(!net.carries(CLIENT, B) && !net.carries(B, CLIENT) && net.carries(A, B));
    assert_eq!(refusal_of(&mut net, CLIENT), Some(Refusal::Revoked));
    assert!(matches!(net.keys.issue("gate", bulk_only()), Err(KeyError::Revoked(_))));
}

#[test]
fn revoking_a_key_ends_a_handshake_under_way() {
    let mut net = Net::new();
    net.connect(CLIENT, B);
    net.deliver_next();
    net.keys.revoked.insert("gate".into());
    net.links[B].set_keys(net.keys.clone()).unwrap();
    net.settle();
    assert_eq!(net.seen[B], []);
}

#[test]
fn a_secret_is_rotated_one_node_at_a_time() {
    let mut net = Net::joined(A, B);
    assert!(net.opens(CLIENT, B));
    let (old, new) = (net.keys.secrets[0].clone(), Secret::generate());
    for secrets in [vec![old.clone(), new.clone()], vec![new.clone(), old], vec![new]] {
        assert!(net.carries(CLIENT, B));
        net.keys.secrets = secrets;
        for end in [A, B] {
            net.links[end].set_keys(net.keys.clone()).unwrap();
            assert!(net.opens(A, B) && net.opens(B, A));
        }
    }
    assert!(net.carries(A, B) && !net.carries(CLIENT, B));
    net.links[CLIENT] = client(&net.keys, "gate", bulk_only());
    assert!(net.opens(CLIENT, B));
}

#[test]
fn an_idle_client_is_forgotten_and_can_come_back() {
    let mut net = Net::joined(CLIENT, B);
    assert!(net.opens(A, B) && net.carries(CLIENT, B));
    net.pass(tidegate_base::CLIENT_IDLE_MAX);
    assert_eq!(net.links[B].expire(net.now), []);
    net.pass(Span::secs(1));
    assert_eq!(net.links[B].expire(net.now), [net.links[CLIENT].id()]);
    assert!(net.carries(A, B) && !net.carries(CLIENT, B) && net.carries(CLIENT, B));
}

#[test]
fn a_full_node_refuses_clients_but_not_nodes() {
    let mut net = Net::new();
    // Session ids are random. In one run of thirty two of these clients draw the same, and one must wait.
    for _ in 0..SESSIONS_MAX + 8 {
        net.links[CLIENT] = client(&net.keys, "gate", bulk_only());
        net.connect(CLIENT, B);
        net.settle();
    }
    assert_eq!(net.sessions(B).len(), SESSIONS_MAX);
    net.links[CLIENT] = client(&net.keys, "gate", bulk_only());
    assert_eq!(refusal_of(&mut net, CLIENT), Some(Refusal::Full));
    assert!(net.opens(A, B));
}

#[test]
fn a_client_that_has_grown_is_taken_by_a_node_that_is_behind_and_not_by_one_that_has_lost_the_addition() {
    let [first, added, other] = [network().cluster, Digest::of("added"), Digest::of("other")];
    let lineage = |clusters: &[Digest], rank| Lineage { clusters: clusters.into(), rank };
    for (of_node, is_taken) in [
        (lineage(&[], (0, 1)), true),
        (lineage(&[first, added, other], (0, 5)), true),
        (lineage(&[first, added], (2, 3)), true),
        (lineage(&[], (0, 100_002)), false),
        (lineage(&[], (2, 1)), false),
        (lineage(&[first, other], (0, 3)), false),
    ] {
        let mut net = Net::new();
        net.links[CLIENT].set_lineage(lineage(&[first, added], (0, 3)));
        net.links[B].set_lineage(of_node.clone());
        assert_eq!(net.opens(CLIENT, B), is_taken, "{of_node:?}");
        assert_eq!(net.links[B].poll_stranded_client().is_none(), is_taken, "{of_node:?}");
    }
}

#[test]
fn a_client_that_has_followed_a_move_back_is_refused_by_a_node_that_has_lost_it() {
    let [home, away] = [network().cluster, Digest::of("away")];
    for (of_node, is_taken) in [(&[home, away][..], false), (&[home, away, home, away], true)] {
        let mut net = Net::new();
        net.links[CLIENT].set_lineage(Lineage { clusters: vec![home, away, home], rank: (0, 5) });
        net.links[B].set_lineage(Lineage { clusters: of_node.into(), rank: (0, 100_004) });
        assert_eq!(net.opens(CLIENT, B), is_taken, "{of_node:?}");
    }
}

#[test]
fn a_client_that_insists_on_its_addition_keeps_no_session_with_a_node_that_lacks_it() {
    let mut net = Net::new();
    let clusters = vec![network().cluster, Digest::of("added")];
    net.links[CLIENT].set_lineage(Lineage { clusters: clusters.clone(), rank: (0, 3) });
    net.links[A].set_lineage(Lineage { clusters, rank: (0, 3) });
    assert!(net.opens(CLIENT, A) && net.opens(CLIENT, B));
    net.links[CLIENT].insist_on_own_cluster();
    assert_eq!(refusal_of(&mut net, CLIENT), Some(Refusal::Cluster));
    assert!(net.opens(CLIENT, A));
}
