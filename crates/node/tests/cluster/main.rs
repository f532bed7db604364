//! Real nodes, sockets, threads and disks. Deadlines are long, since the machine may be slow.

mod crashes;
mod fixture;
mod restoring;

use fixture::*;
use tidegate_faults::{Impairment, LinkFaults};
use tidegate_node::{link::Refusal, *};
use tidegate_proto::{Role, Span};

#[test]
fn small_and_large_messages_cross_a_bad_network_exactly_once() {
    let site = Site::new();
    let incoming =
        Impairment { delay: Span::micros(250), jitter: Span::millis(1), loss: 0.002, duplicate: 0.05 };
    for faults in &site.faults {
        faults.set_links(move |_, _| LinkFaults { incoming, ..LinkFaults::default() });
    }
    let (nodes, client) = (site.start_all(), site.client());
    for (count, bytes) in (1..).zip([0, 100, 10_000, 300_000, 1]) {
        assert_eq!(client.count(bytes), count);
        client.assert_delivers(STOP, 8);
    }
    assert!(nodes.iter().any(|node| node.status().unwrap().io.link.replayed_datagrams > 0));
}

#[test]
fn a_stopped_leader_is_replaced_and_comes_back() {
    let site = Site::new();
    let (nodes, client) = (site.start_all(), site.client());
    assert_eq!(client.count(0), 1);
    nodes[0].stop().unwrap();
    assert!(nodes[0].status().is_none());
    client.assert_delivers(STOP, 0);
    assert_eq!(client.count(0), 2);
    let home = site.start(0).unwrap();
    eventually("the home leads again", || role(&home) == Role::Leader);
    assert_eq!(client.count(0), 3);
}

#[test]
fn state_outlives_every_node() {
    let site = Site::new();
    for count in 1..=2 {
        let _nodes = site.start_all();
        assert_eq!(site.client().count(0), count);
    }
}

#[test]
fn a_resigned_node_hands_over_and_a_shutdown_ends_it() {
    let site = Site::new();
    let (nodes, client) = (site.start_all(), site.client());
    nodes[0].resign();
    eventually("another node leads", || nodes[1..].iter().any(|node| role(node) == Role::Leader));
    nodes[0].shutdown().unwrap();
    assert_eq!(client.count(0), 1);
}

#[test]
fn a_handler_that_hangs_holds_up_no_stop() {
    let site = Site::new();
    let (nodes, client) = (site.start_all(), site.client());
    client.send(1, HANG, 0);
    site.hangs.recv_timeout(PATIENCE).unwrap();
    assert!(nodes.iter().all(|node| node.status().is_some()));
    client.assert_delivers(STOP, 0);
}

#[test]
fn a_failed_sync_stops_its_node_and_no_other() {
    let site = Site::new();
    let (nodes, client) = (site.start_all(), site.client());
    site.faults[0].disk().set_syncs_fail(true);
    assert_eq!(client.count(0), 1);
    eventually("the node stops", || nodes[0].status().is_none());
    assert!(matches!(nodes[0].wait(), Err(Error::Disk(_))));
    assert_eq!(client.count(0), 2);
}

#[test]
fn a_running_client_is_told_that_its_key_was_revoked() {
    let mut site = Site::new();
    let (nodes, client) = (site.start_all(), site.client());
    site.keys.revoked.insert("gate".into());
    nodes.iter().for_each(|node| node.set_keys(site.keys.clone()).unwrap());
    eventually("the client hears why", || client.handle.refusal() == Some(Refusal::Revoked));
}

#[test]
fn a_node_cannot_be_started_twice() {
    let site = Site::new();
    let _first = site.start(0).unwrap();
    assert!(matches!(site.start(0), Err(Error::Listen { .. })));
}

#[test]
fn a_node_whose_directory_is_taken_away_stops() {
    let site = Site::new();
    let (nodes, client, dir) = (site.start_all(), site.client(), site.dir.path());
    assert_eq!(client.count(0), 1);
    std::fs::rename(dir.join("0"), dir.join("unmounted")).unwrap();
    std::fs::create_dir(dir.join("0")).unwrap();
    std::fs::rename(dir.join("1/equipment"), dir.join("moved")).unwrap();
    for node in &nodes[..2] {
        eventually("the node stops", || node.status().is_none());
        // The store may be the first to miss its files.
        assert!(matches!(node.wait(), Err(Error::Vanished(_) | Error::Disk(_))));
    }
    assert!(nodes[2].status().is_some());
}

#[test]
fn a_restarted_node_recalls_a_client_that_says_nothing() {
    let site = Site::new();
    let mut quiet = site.bare_client();
    let mut node = site.start(0).unwrap();
    quiet.call();
    // The second restart needs the list that the first has renewed.
    for _ in 0..2 {
        let list = || std::fs::read_to_string(site.dir.path().join("0/clients.txt")).unwrap();
        eventually("it has a session", || quiet.answer());
        let session = quiet.session.to_string();
        eventually("the node lists it", || list().split_whitespace().any(|word| word == session));
        node.stop().unwrap();
        node = site.start(0).unwrap();
    }
    eventually("it has a session with the last run", || quiet.answer());
}
