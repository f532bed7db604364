//! Tells the safety lane's upkeep from its stops.
//!
//! Most envelopes on that lane only keep firewalls open and clock bounds narrow. A node that took each for a stop would
//! raise its thread, and on a crowded host hold back its other work, several times as often as stops need.

use crate::{
    brake::FromGateway,
    codec::Reader,
    net::frame::{Frame, Header},
};

/// A longer envelope is not worth decoding to find out.
const ROUTINE_BYTES_MAX: usize = 256;

/// Whether an envelope holds only a gateway's round, or nothing that a stop could wait for.
pub fn is_routine(envelope: &[u8]) -> bool {
    let mut reader = Reader::new(envelope);
    let header = (envelope.len() <= ROUTINE_BYTES_MAX).then(|| reader.read::<Header>());
    let Some(Ok(header)) = header else { return false };
    if reader.rest().is_empty() {
        // A stop on a cold link first asks for a clock sample.
        return !header.wants_reply;
    }
    while !reader.rest().is_empty() {
        match reader.read() {
            Ok(Frame::FromGateway(said)) if matches!(said.word, FromGateway::Here { .. }) => {}
            _ => return false,
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ClientId, EndpointId, Instant, Lane, Moment, ShardId, brake::Addressed, codec, net::frame::Stamp,
    };

    fn envelope(wants_reply: bool, words: &[&FromGateway]) -> Vec<u8> {
        let late = Instant(i64::MAX / 2);
        let header = Header {
            number: [9; 2],
            wants_reply,
            sent: late,
            yours_at_least: Some(late),
            contradicted: false,
            lane: Lane::Safety,
            era: Default::default(),
            yours_waited: Some(([9; 2], u16::MAX)),
        };
        let mut bytes = Vec::new();
        codec::append(&header, &mut bytes);
        for &word in words {
            let said = Addressed {
                shard: ShardId(1000),
                client: ClientId(u64::MAX),
                endpoint: EndpointId(10_000),
                stamp: Stamp { at: late, moment: Moment::default() },
                is_repeat: false,
                word: word.clone(),
            };
            codec::append(&Frame::FromGateway(Box::new(said)), &mut bytes);
        }
        bytes
    }

    #[test]
    fn a_round_is_routine_unless_part_of_a_stop_travels_with_it() {
        let round = FromGateway::Here { epoch: 1, is_deaf: false, is_tripped: false };
        let answer = FromGateway::Tripped { ids: Vec::new(), epoch: Some(1) };
        assert!(is_routine(&envelope(true, &[&round, &round])));
        assert!(!is_routine(&envelope(false, &[&round, &answer])));
    }

    #[test]
    fn an_empty_envelope_is_routine_unless_it_asks_for_a_sample() {
        assert_eq!([false, true].map(|asks| is_routine(&envelope(asks, &[]))), [true, false]);
    }
}
