//! A client whose address changes, while datagrams from the old one are still on their way.

use std::net::IpAddr;

use tidegate_base::{Lane, Span};

use crate::net::*;

const OLD: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, 9));

fn hold_on_old_path(net: &mut Net) -> Vec<Datagram> {
    let mut held = net.hold();
    held.iter_mut().for_each(|datagram| datagram.from.set_ip(OLD));
    held
}

#[track_caller]
fn expect_stops_at_new_address(net: &mut Net) {
    net.settle();
    net.send(B, CLIENT, Lane::Safety, b"stop");
    assert_eq!(Vec::from_iter(net.hold().iter().map(|it| it.to.ip())), [address(CLIENT).ip()]);
    assert!(net.carries(B, CLIENT));
}

#[test]
fn a_late_datagram_does_not_bring_an_old_address_back() {
    let mut net = Net::joined(CLIENT, B);
    net.send(CLIENT, B, Lane::Safety, b"late");
    let late = hold_on_old_path(&mut net);
    assert!(net.carries(CLIENT, B));
    late.into_iter().for_each(|datagram| net.deliver(datagram));
    assert_eq!(net.envelopes(B), [&b"probe"[..], b"late"]);
    expect_stops_at_new_address(&mut net);
}

#[test]
fn nor_does_one_of_an_earlier_session() {
    let mut net = Net::joined(CLIENT, B);
    net.send(CLIENT, B, Lane::Safety, b"late");
    let late = hold_on_old_path(&mut net);
    assert!(net.opens(CLIENT, B));
    late.into_iter().for_each(|datagram| net.deliver(datagram));
    expect_stops_at_new_address(&mut net);
}

#[test]
fn nor_does_the_late_end_of_an_earlier_handshake() {
    let mut net = Net::new();
    net.connect(CLIENT, B);
    net.deliver_next();
    net.deliver_next();
    let late = hold_on_old_path(&mut net);
    assert!(net.opens(CLIENT, B));
    late.into_iter().for_each(|datagram| net.deliver(datagram));
    expect_stops_at_new_address(&mut net);
}

#[test]
fn a_handshake_that_began_at_the_old_address_ends_at_the_new() {
    let mut net = Net::new();
    net.connect(CLIENT, B);
    hold_on_old_path(&mut net).into_iter().for_each(|datagram| net.deliver(datagram));
    net.hold();
    net.pass(Span::secs(1));
    net.connect(CLIENT, B);
    net.deliver_next();
    assert_eq!(Vec::from_iter(net.in_flight.iter().map(|it| it.to.ip())), [address(CLIENT).ip()]);
    expect_stops_at_new_address(&mut net);
}

#[test]
fn a_client_that_is_calling_heeds_the_recall_of_an_earlier_session() {
    let mut net = Net::joined(CLIENT, B);
    let listed = net.links[B].client_sessions(net.now).next().unwrap();
    assert!(net.opens(CLIENT, B));
    net.pass(Span::secs(1));
    net.connect(CLIENT, B);
    net.hold();
    net.restart(B);
    net.pass(Span::millis(10));
    net.links[B].recall(listed);
    net.connect(B, A);
    net.settle();
    assert!(net.carries(B, CLIENT));
}
