//! The duties that recovery rests on: runs of a peer only move forward.

use proptest::prelude::*;
use tidegate_base::{Lane, Span, Transmit};

use crate::net::*;

#[test]
fn a_simultaneous_open_works_both_ways() {
    let mut net = Net::new();
    net.connect(A, B);
    net.connect(B, A);
    net.settle();
    assert!(net.carries(A, B) && net.carries(B, A));
}

#[test]
fn an_envelope_stands_in_for_a_lost_confirmation_and_follows_its_session() {
    let mut net = Net::new();
    net.connect(A, B);
    net.deliver_next();
    net.deliver_next();
    net.hold();
    assert!(net.seen[B].is_empty(), "a Hello alone opens nothing");
    assert!(net.carries(A, B));
    assert!(matches!(net.seen[B][..], [Seen::Session(_), Seen::Envelope(..)]));
}

#[test]
fn a_restarted_node_provokes_a_handshake_with_its_first_answer() {
    for other in [A, CLIENT] {
        let mut net = Net::joined(other, B);
        // While B is down, the wait between Hellos grows to its longest.
        for _ in 0..10 {
            net.pass(Span::millis(200));
            net.connect(other, B);
        }
        net.hold();
        net.restart(B);
        net.pass(Span::millis(5));
        assert!(!net.carries(other, B), "that envelope was for the old run");
        assert_eq!(net.sessions(other)[0].run, net.links[B].run());
        assert!(net.carries(other, B) && net.carries(B, other));
    }
}

#[test]
fn a_storm_for_a_lost_session_gets_one_answer_and_makes_one_hello() {
    let mut net = Net::joined(A, B);
    net.restart(B);
    net.pass(Span::secs(1));
    (0..100).for_each(|_| net.send(A, B, Lane::Lazy, b""));
    net.hold().into_iter().for_each(|datagram| net.deliver(datagram));
    let [answer] = &net.hold()[..] else { panic!("not one answer") };
    (0..100).for_each(|_| net.deliver(answer.clone()));
    assert_eq!(net.in_flight.len(), 1);
}

#[test]
fn a_delayed_handshake_does_not_bring_back_an_older_run() {
    // The old run is the initiator, then the responder. Either way its last word is held up.
    for (initiator, responder, steps) in [(B, A, 2), (A, B, 1)] {
        let mut net = Net::new();
        net.connect(initiator, responder);
        (0..steps).for_each(|_| net.deliver_next());
        let last_word = net.hold();
        net.restart(B);
        assert!(net.opens(B, A));
        net.in_flight.extend(last_word);
        net.settle();
        assert_eq!(net.seen[A], []);
        assert!(net.carries(A, B) && net.carries(B, A));
    }
}

#[test]
fn a_repeated_old_hello_does_not_hide_a_restart() {
    let mut net = Net::joined(A, B);
    net.restart(B);
    net.deliver(net.history[0].clone());
    net.pass(Span::secs(1));
    assert!(!net.carries(A, B));
    assert!(net.carries(A, B));
}

#[test]
fn only_a_new_run_forbids_the_envelopes_made_before_its_session() {
    let mut net = Net::joined(A, B);
    let [for_b, for_client] = [B, CLIENT].map(|end| Transmit::Envelope {
        to: net.links[end].id(),
        lane: Lane::Lazy,
        bytes: vec![],
    });
    net.pass(Span::secs(1));
    net.connect(B, A);
    net.settle();
    net.restart(B);
    net.connect(B, A);
    net.settle();
    let [same_run, new_run] = net.sessions(A)[..] else { panic!("not two sessions") };
    assert!(same_run.allows(&for_b) && !new_run.allows(&for_b) && new_run.allows(&for_client));
}

#[derive(Clone, Debug)]
enum Step {
    Connect(usize),
    Send(usize),
    Rekey(usize),
    Restart(usize),
    /// Counted back from the newest datagram ever sent, so any may be late, lost or repeated.
    Deliver(usize),
    Pass(i64),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (A..=B).prop_map(Step::Connect),
        3 => (A..=B).prop_map(Step::Send),
        3 => (A..=B).prop_map(Step::Rekey),
        1 => (A..=B).prop_map(Step::Restart),
        12 => (0..3_usize).prop_map(Step::Deliver),
        12 => (0..20_usize).prop_map(Step::Deliver),
        3 => prop_oneof![9 => 0..300_i64, 1 => 0..12_000_i64].prop_map(Step::Pass),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn no_network_moves_a_run_backwards_or_keeps_the_ends_apart(steps in prop::collection::vec(step(), 0..300)) {
        let mut net = Net::new();
        let mut runs = [A, B].map(|end| vec![net.links[end].run()]);
        let mut adopted = [None; 2];
        for step in steps {
            match step {
                Step::Connect(end) => net.connect(end, 1 - end),
                Step::Send(end) => {
                    let made_for = adopted[end].map_or(u8::MAX, |run| run as u8);
                    net.send(end, 1 - end, Lane::Prompt, &[runs[end].len() as u8 - 1, made_for]);
                }
                Step::Rekey(end) => net.rekey(end, false),
                Step::Restart(end) => {
                    net.restart(end);
                    runs[end].push(net.links[end].run());
                    adopted[end] = None;
                }
                Step::Deliver(back) => {
                    if let Some(datagram) = net.history.iter().rev().nth(back) {
                        net.deliver(datagram.clone());
                    }
                }
                Step::Pass(millis) => {
                    net.pass(Span::millis(millis));
                    net.links.iter_mut().for_each(|link| _ = link.expire(net.now));
                }
            }
            for end in [A, B] {
                for seen in net.seen[end].drain(..) {
                    match seen {
                        Seen::Session(session) => {
                            let run = runs[1 - end].iter().position(|&run| run == session.run);
                            prop_assert!(run.is_some() && run >= adopted[end], "an older run came back");
                            adopted[end] = run;
                        }
                        Seen::Envelope(_, bytes) => {
                            prop_assert_eq!(Some(usize::from(bytes[0])), adopted[end], "from another run");
                            prop_assert_eq!(usize::from(bytes[1]), runs[end].len() - 1, "for another run");
                        }
                    }
                }
            }
        }
        net.hold();
        for (from, to) in [(A, B), (B, A)] {
            let carries = |_| {
                net.pass(Span::millis(200));
                net.carries(from, to)
            };
            prop_assert!((0..3).any(carries), "sending alone does not repair the link");
        }
    }
}
