//! What a recording and a key file give away, and the key exchange that ends it.

use proptest::prelude::*;
use ring::{aead, hmac};
use tidegate_base::{Grant, Instant, Lane, Span};
use tidegate_link::*;

use crate::net::*;

const REPLY: u8 = 2;
const REKEY: u8 = 10;

fn type_of(datagram: &Datagram) -> u8 {
    (datagram.bytes[0] ^ 0b1010_0000) >> 2
}

fn mac(key: &[u8], data: &[u8]) -> Vec<u8> {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), data).as_ref().to_vec()
}

fn derive(key: &[u8], purpose: u8, context: &[u8]) -> Vec<u8> {
    mac(key, &[b"tidegate", &[purpose][..], context, &[1]].concat())
}

/// Noise's `HKDF`, written from its specification and not with snow.
fn hkdf(chain: &[u8], input: &[u8]) -> [Vec<u8>; 2] {
    let key = mac(chain, input);
    let first = mac(&key, &[1]);
    let second = mac(&key, &[&first[..], &[2]].concat());
    [first, second]
}

/// The keys that an exchange would give, if its curve added no secret.
fn keys_without_a_curve(key: &[u8], question: &[u8], answer: &[u8]) -> [Vec<u8>; 2] {
    let mut chain = b"Noise_NNpsk0_25519_AESGCM_SHA256".to_vec();
    for input in [&derive(key, 9, &[])[..], &question[..32], &answer[..32], &[0; 32]] {
        [chain, _] = hkdf(&chain, input);
    }
    hkdf(&chain, &[])
}

fn open(key: &[u8], datagram: &Datagram) -> Option<Vec<u8>> {
    let (header, body) = datagram.bytes.split_at_checked(16)?;
    let nonce = aead::Nonce::try_assume_unique_for_key(&[&[header[0] & 3], &header[5..]].concat()).unwrap();
    let key = aead::LessSafeKey::new(aead::UnboundKey::new(&aead::AES_256_GCM, key).unwrap());
    key.open_in_place(nonce, aead::Aad::from(header), &mut body.to_vec()).ok().map(|plain| plain.to_vec())
}

/// The words that can be read in a recording with a client's key file.
fn readable(recording: &[Datagram], key: &ClientKey) -> Vec<String> {
    let file = toml::Table::try_from(key).unwrap();
    let key = hex::decode(file["key"].as_str().unwrap()).unwrap();
    let (mut keys, mut question, mut words) = (Vec::<Vec<u8>>::new(), Vec::new(), Vec::new());
    for datagram in recording {
        match (type_of(datagram), keys.iter().find_map(|key| open(key, datagram))) {
            (REPLY, _) => {
                keys.extend([5, 6].map(|way| derive(&key, way, datagram.bytes.last_chunk::<32>().unwrap())))
            }
            (REKEY, Some(message)) if datagram.to.port() < address(CLIENT).port() => question = message,
            (REKEY, Some(answer)) => keys.extend(keys_without_a_curve(&key, &question, &answer)),
            (_, plain) => {
                words.extend(plain.filter(|it| !it.is_empty()).map(|it| String::from_utf8(it).unwrap()))
            }
        }
    }
    words
}

impl Net {
    /// Both ends say this, and hear it.
    fn talk(&mut self, word: &str) {
        for (from, to) in [(CLIENT, B), (B, CLIENT)] {
            self.send(from, to, Lane::Safety, word.as_bytes());
            self.settle();
            assert_eq!(self.envelopes(to).last(), Some(&word.as_bytes()));
        }
    }

    /// Lets this much time pass with nothing else to do.
    fn idle(&mut self, time: Span) {
        let end = self.now + time;
        while let Some(next) = self.links.iter().map(|it| it.next_rekey(false)).min().filter(|it| *it <= end)
        {
            self.now = self.now.max(next);
            [A, B, CLIENT].into_iter().for_each(|end| self.rekey(end, false));
            self.settle();
        }
        self.now = end;
    }

    fn exchanges(&self) -> [u64; 3] {
        self.links.each_ref().map(|link| link.counters().key_exchanges)
    }
}

fn joined_client() -> (Net, ClientKey) {
    let net = Net::joined(CLIENT, B);
    let key = net.keys.issue("gate", Grant::everything()).unwrap();
    (net, key)
}

#[test]
fn a_key_file_opens_a_recording_only_up_to_the_key_exchange() {
    let (mut net, key) = joined_client();
    net.talk("at once");
    net.idle(Span::millis(60));
    net.talk("later");
    assert_eq!(readable(&net.history, &key), ["at once"; 2]);
    assert_eq!((net.exchanges(), net.sessions(B).len(), net.sessions(CLIENT).len()), ([0, 1, 1], 0, 0));
    assert!(net.links.iter().all(|link| link.next_rekey(false) == Instant::NEVER));
}

#[test]
fn a_further_session_of_the_same_runs_is_protected_from_its_start_at_no_cost() {
    let (mut net, key) = joined_client();
    net.idle(Span::millis(60));
    // More than either end keeps, so the ticket must outlast the session that made it.
    for _ in 0..8 {
        assert!(net.opens(CLIENT, B));
        net.talk("at once");
        net.idle(Span::millis(60));
    }
    assert_eq!((readable(&net.history, &key), net.exchanges()), (vec![], [0, 1, 1]));
}

#[test]
fn a_restarted_node_has_no_ticket_and_exchanges_keys_again() {
    let (mut net, key) = joined_client();
    net.idle(Span::millis(60));
    net.restart(B);
    assert!(net.opens(CLIENT, B));
    net.talk("at once");
    net.idle(Span::millis(60));
    net.talk("later");
    assert_eq!(readable(&net.history, &key), ["at once"; 2]);
}

#[test]
fn the_responder_of_an_exchange_can_call_with_its_ticket() {
    let mut net = Net::joined(A, B);
    net.idle(Span::millis(60));
    assert!(net.opens(B, A));
    net.idle(Span::secs(5));
    assert!(net.carries(A, B) && net.carries(B, A));
    assert_eq!(net.exchanges(), [1, 1, 0]);
}

#[test]
fn an_exchange_outlasts_the_loss_of_any_of_its_datagrams_and_is_counted_until_it_ends() {
    for lost in 0..3 {
        let (mut net, key) = joined_client();
        let awaiting = |net: &mut Net| {
            [B, CLIENT].map(|end| {
                net.links[end].expire(net.now);
                net.links[end].counters().sessions_awaiting_rekey
            })
        };
        assert_eq!(awaiting(&mut net), [1, 1]);
        for end in &[CLIENT, B, CLIENT][..=lost] {
            net.settle();
            net.pass(Span::millis(50));
            net.rekey(*end, false);
        }
        assert_eq!(net.hold().len(), 1);
        // At the last step, any datagram of the client's would stand in for the lost one.
        net.send(B, CLIENT, Lane::Safety, b"meanwhile");
        net.settle();
        assert_eq!(net.envelopes(CLIENT), [b"meanwhile"]);
        net.idle(Span::millis(1100));
        assert_eq!((awaiting(&mut net), net.exchanges()), ([0, 0], [0, 1, 1]));
        net.talk("later");
        assert_eq!(readable(&net.history, &key), ["meanwhile"]);
    }
}

#[test]
fn a_crowd_of_exchanges_is_answered_one_step_at_a_time_and_also_by_a_busy_node() {
    for (is_busy, expected) in [(false, 50), (true, 2)] {
        let mut net = Net::new();
        for _ in 0..100 {
            net.links[CLIENT] = client(&net.keys, "gate", Grant::everything());
            net.connect(CLIENT, B);
            net.settle();
            net.pass(Span::millis(50));
            net.rekey(CLIENT, false);
            net.settle();
        }
        assert_eq!(net.exchanges()[B], 0, "reading a datagram does no work on the curve");
        for _ in 0..1000 {
            net.rekey(B, is_busy);
            net.pass(Span::micros(100));
        }
        assert_eq!(net.exchanges()[B], expected);
    }
}

#[test]
fn no_recording_makes_a_node_work_on_the_curve() {
    let (mut net, _) = joined_client();
    net.idle(Span::secs(2));
    let recording = net.history.clone();
    for _ in 0..2 {
        recording.iter().for_each(|datagram| net.deliver(datagram.clone()));
        assert_eq!(net.links[B].next_rekey(false), Instant::NEVER);
        net.restart(B);
    }
}

#[derive(Clone, Debug)]
enum Step {
    Connect(usize),
    Rekey(usize),
    Send(usize, usize),
    /// Counted back from the newest of the link's own datagrams, so any may be late, lost or repeated.
    Deliver(usize),
    Pass(i64),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        6 => (A..=B).prop_map(Step::Rekey),
        4 => (A..=B, 0..4000_usize).prop_map(|(end, len)| Step::Send(end, len)),
        8 => (0..4_usize).prop_map(Step::Deliver),
        4 => (0..1500_i64).prop_map(Step::Pass),
        1 => (A..=B).prop_map(Step::Connect),
    ]
}

proptest! {
    #[test]
    fn no_course_of_an_exchange_loses_or_repeats_an_envelope(
        steps in prop::collection::vec((step(), any::<bool>()), 0..100),
    ) {
        let (mut net, mut own, mut late) = (Net::joined(A, B), Vec::new(), Vec::new());
        let (mut sent, mut calls) = ([Vec::new(), Vec::new()], 0);
        for (number, (step, is_late)) in steps.into_iter().enumerate() {
            match step {
                // An end keeps four sessions.
                Step::Connect(end) if calls < 3 => {
                    calls += 1;
                    net.connect(end, 1 - end);
                    net.settle();
                }
                Step::Connect(_) => {}
                Step::Rekey(end) => net.rekey(end, false),
                Step::Send(end, len) => {
                    sent[1 - end].push(vec![number as u8; len]);
                    net.send(end, 1 - end, LANES[len % 3], &vec![number as u8; len]);
                    let datagrams = net.in_flight.clone();
                    if is_late { net.hold(); } else { net.settle() }
                    late.extend(datagrams);
                }
                Step::Deliver(back) => own.iter().rev().nth(back).cloned().into_iter().for_each(|it| net.deliver(it)),
                Step::Pass(millis) => net.pass(Span::millis(millis)),
            }
            own.extend(net.hold());
        }
        net.idle(Span::secs(40));
        net.in_flight.extend(late);
        net.settle();
        for end in [A, B] {
            let mut received = net.envelopes(end);
            received.sort();
            sent[end].sort();
            prop_assert!(received == sent[end]);
        }
        prop_assert!(net.carries(A, B) && net.carries(B, A));
        for link in &mut net.links {
            link.expire(net.now);
            prop_assert_eq!((link.counters().sessions_awaiting_rekey, link.next_rekey(false)), (0, Instant::NEVER));
            prop_assert_eq!(link.counters().unauthentic_datagrams, 0);
        }
    }
}
