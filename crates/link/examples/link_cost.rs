//! Prints the CPU time of a handshake, a key exchange and of an envelope, for both ends together and without sockets.

use std::time;

use tidegate_base::{Grant, Instant, Lane, NodeId, Peer, Span, Transmit};
use tidegate_link::{Digest, LANES, Link, MTU_DEFAULT, Network, NodeKeys};

/// Gives the number of sessions and envelopes that arrived.
fn carry(from: &mut Link, to: &mut Link, buffer: &mut Vec<u8>) -> usize {
    let mut arrived = 0;
    for lane in LANES {
        for (address, datagram) in
            from.outbox(lane).bursts().flat_map(|burst| burst.datagrams().map(move |d| (burst.to, d)))
        {
            datagram.clone_into(buffer);
            let received = to.receive(Instant(0), address, buffer);
            arrived += usize::from(received.session.is_some()) + usize::from(received.envelope.is_some());
        }
        from.outbox(lane).clear();
    }
    arrived
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    const ROUNDS: u32 = 10_000;
    let nodes = vec!["127.0.0.1:7000".parse()?];
    let network =
        Network { nodes, host_names: Default::default(), mtu: MTU_DEFAULT, cluster: Digest::default() };
    let (keys, buffer) = (NodeKeys::generate(), &mut Vec::new());
    let key = keys.issue("bench", Grant::everything())?;
    let mut node = Link::node(NodeId(0), network.clone(), keys)?;
    let mut clients =
        (0..ROUNDS).map(|_| Link::client(network.clone(), key.clone())).collect::<Result<Vec<_>, _>>()?;

    let began = time::Instant::now();
    for client in &mut clients {
        client.transmit(Instant(0), Transmit::Connect(NodeId(0)));
        assert_eq!(carry(client, &mut node, buffer) + carry(&mut node, client, buffer), 1);
        assert_eq!(carry(client, &mut node, buffer), 1);
    }
    println!("handshake: {:?}", began.elapsed() / ROUNDS);

    let (began, mut now, mut steps) = (time::Instant::now(), Instant(0), [time::Duration::ZERO; 3]);
    for client in &mut clients {
        now += Span::secs(1);
        let mut step = |number: usize, link: &mut Link| {
            let began = time::Instant::now();
            link.rekey(now + Span::millis(10) * number as i64, false);
            steps[number] += began.elapsed() / ROUNDS;
        };
        step(0, client);
        carry(client, &mut node, buffer);
        step(1, &mut node);
        carry(&mut node, client, buffer);
        step(2, client);
        carry(client, &mut node, buffer);
    }
    assert_eq!(node.counters().key_exchanges, ROUNDS.into());
    println!("key exchange: {:?}, in steps of {steps:?}", began.elapsed() / ROUNDS);

    for len in [100, 1400, 128 << 10] {
        let began = time::Instant::now();
        for _ in 0..ROUNDS {
            let envelope =
                Transmit::Envelope { to: Peer::Node(NodeId(0)), lane: Lane::Lazy, bytes: vec![0; len] };
            clients[0].transmit(Instant(0), envelope);
            assert_eq!(carry(&mut clients[0], &mut node, buffer), 1);
        }
        println!("envelope of {len} bytes: {:?}", began.elapsed() / ROUNDS);
    }
    Ok(())
}
